//! Reading the segments of earlier releases, which are Parquet files.
//!
//! ```text
//! header | row groups ... | key index pages ... | key filter | directory | Parquet footer
//! ```
//!
//! A column chunk is decoded from its own bytes alone, as if it were a file of one column and one
//! row group. That spares us parsing and caching the footer, and lets the bytes be checksummed
//! before they are trusted.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray};
use arrow::buffer::{Buffer, ScalarBuffer};
use arrow::datatypes::{DataType, Field, IntervalMonthDayNano, Schema};
use bytes::Bytes;
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Compression;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData,
};
use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::{Column, ColumnType};

use super::KeyIndex;
use super::filter::KeyFilter;
use super::index_page::{Entry, Page};
use crate::file::Piece;
use crate::key::{Keys, take_number};
use crate::store::DecodeResult;
use crate::zone_map::ZoneMap;

pub(super) const COMPRESSION: Compression = Compression::LZ4_RAW;
/// Parquet's own interval keeps only milliseconds, so ours is stored as its bytes.
const INTERVAL_BYTES: i32 = size_of::<IntervalMonthDayNano>() as i32;

/// Holds what a newer segment has in its directory and in its [`KeyIndex`].
#[derive(Serialize, Deserialize)]
#[serde(rename = "Directory")]
pub(crate) struct ParquetDirectory {
    pub(super) blocks: Vec<Vec<(Piece, ZoneMap)>>,
    index_pages: Vec<Piece>,
    last_key_of_page: Keys,
    filter: Piece,
}

impl From<ParquetDirectory> for KeyIndex {
    fn from(directory: ParquetDirectory) -> KeyIndex {
        KeyIndex {
            key_types: Vec::new(),
            pages: directory.index_pages,
            last_key_of_page: directory.last_key_of_page,
            filter: KeyFilter::in_one_page(directory.filter),
            filtered_columns: None,
        }
    }
}

/// The keys have prefix compression, and the positions delta encoding.
pub(super) fn decode_page(mut bytes: &[u8]) -> DecodeResult<Page> {
    let (mut page, mut key, mut position) = (Page::default(), Vec::new(), 0);
    while !bytes.is_empty() {
        key.truncate(take_number(&mut bytes)? as usize);
        let flagged = take_number(&mut bytes)?;
        key.extend_from_slice(
            bytes.split_off(..(flagged >> 2) as usize).ok_or("a key is cut short")?,
        );
        let step = take_number(&mut bytes)? as i64;
        position = i64::wrapping_add(position, step >> 1 ^ -(step & 1));
        let stamp = Timestamp(if flagged & 1 == 1 { take_number(&mut bytes)? } else { 0 });
        page.keys.push(&key);
        page.entries.push(Entry { position: position as u32, replaced: flagged & 2 == 2, stamp });
    }
    Ok(page)
}

pub(super) fn decode(
    chunk: Bytes,
    column: &Column,
    nullable: bool,
    rows: usize,
) -> DecodeResult<ArrayRef> {
    let schema = Arc::new(Schema::new(vec![field_of(column, nullable)]));
    let descriptor = Arc::new(ArrowSchemaConverter::new().convert(&schema)?);
    let chunk_metadata = ColumnChunkMetaData::builder(descriptor.column(0))
        .set_compression(COMPRESSION)
        .set_total_compressed_size(chunk.len() as i64)
        .set_num_values(rows as i64)
        .build()?;
    let group = RowGroupMetaData::builder(descriptor.clone())
        .set_num_rows(rows as i64)
        .set_column_metadata(vec![chunk_metadata])
        .build()?;
    let file = ParquetMetaData::new(
        FileMetaData::new(1, rows as i64, None, None, descriptor, None),
        vec![group],
    );
    let metadata = ArrowReaderMetadata::try_new(
        Arc::new(file),
        ArrowReaderOptions::new().with_schema(schema),
    )?;
    let mut reader = ParquetRecordBatchReaderBuilder::new_with_metadata(chunk, metadata)
        .with_batch_size(rows)
        .build()?;
    let batch = reader
        .next()
        .transpose()?
        .filter(|batch| batch.num_rows() == rows)
        .ok_or("a column is cut short")?;
    Ok(bytes_to_intervals(batch.column(0)))
}

pub(super) fn field_of(column: &Column, nullable: bool) -> Field {
    let data_type = match column.column_type {
        ColumnType::Interval => DataType::FixedSizeBinary(INTERVAL_BYTES),
        other => other.arrow(),
    };
    // The type is in the name because an id can recur, after the addition of a column is rolled
    // back.
    Field::new(format!("c{} {:?}", column.id.0, column.column_type), data_type, nullable)
}

fn bytes_to_intervals(array: &ArrayRef) -> ArrayRef {
    let Some(bytes) = array.as_fixed_size_binary_opt() else { return array.clone() };
    let aligned = ScalarBuffer::from(Buffer::from_slice_ref(bytes.value_data()));
    Arc::new(IntervalMonthDayNanoArray::new(aligned, bytes.nulls().cloned()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::put_number;

    #[test]
    fn a_damaged_page_whose_positions_overflow_causes_no_panic() {
        // Two empty keys, each a step of `i64::MAX` after the one before.
        let mut page = Vec::new();
        [0, 0, u64::MAX - 1].repeat(2).into_iter().for_each(|number| put_number(number, &mut page));
        assert_eq!(decode_page(&page).unwrap().entries.len(), 2);
    }
}
