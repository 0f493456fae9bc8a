//! The encoding of a segment's columns, which is Parquet's. Nothing else in the crate knows that.
//!
//! A column chunk is decoded from its own bytes alone, as if it were a file of one column and one
//! row group. That spares us parsing and caching the footer, and lets the bytes be checksummed
//! before they are trusted.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryArray, IntervalMonthDayNanoArray, RecordBatch,
};
use arrow::buffer::{Buffer, ScalarBuffer};
use arrow::datatypes::{
    DataType, Field, IntervalMonthDayNano, IntervalMonthDayNanoType, Schema, SchemaRef,
};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use understudy_rows::{Column, ColumnType};

use crate::file::{HEADER_BYTES, MAGIC, Piece};
use crate::store::DecodeResult;

const COMPRESSION: Compression = Compression::LZ4_RAW;
/// Parquet's own interval keeps only milliseconds, so ours is stored as its bytes.
const INTERVAL_BYTES: i32 = size_of::<IntervalMonthDayNano>() as i32;

/// Assembles a file in memory.
pub(super) struct FileWriter {
    schema: SchemaRef,
    writer: ArrowWriter<Vec<u8>>,
}

impl FileWriter {
    /// Each column comes with whether it has nulls. `key` has the positions of the key's columns.
    pub fn new<'c>(
        columns: impl Iterator<Item = (&'c Column, bool)>,
        key: &[usize],
    ) -> Result<FileWriter> {
        let mut properties = WriterProperties::builder()
            .set_compression(COMPRESSION)
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_offset_index_disabled(true);
        let mut fields = Vec::new();
        for (position, (column, nullable)) in columns.enumerate() {
            let field = field_of(column, nullable);
            let path = ColumnPath::from(field.name().as_str());
            properties = match column.column_type {
                // A dictionary of a whole key would have an entry for every row.
                ColumnType::Text | ColumnType::Bytes => {
                    properties.set_column_dictionary_enabled(path, key != [position])
                }
                ColumnType::Boolean
                | ColumnType::Float32
                | ColumnType::Float64
                | ColumnType::Interval => properties,
                ColumnType::Numeric { precision: 19.., .. } => properties,
                _ => properties.set_column_encoding(path, Encoding::DELTA_BINARY_PACKED),
            };
            fields.push(field);
        }
        let schema = Arc::new(Schema::new(fields));
        let mut writer =
            ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties.build()))?;
        writer.write_all(&[0; HEADER_BYTES - MAGIC.len()])?;
        Ok(FileWriter { schema, writer })
    }

    /// Writes a row group, and returns where each of its columns went.
    pub fn write_block(&mut self, arrays: &[ArrayRef]) -> Result<Vec<Piece>> {
        let arrays = arrays.iter().map(intervals_to_bytes).collect();
        self.writer.write(&RecordBatch::try_new(self.schema.clone(), arrays)?)?;
        self.writer.flush()?;
        self.writer.sync()?;
        let group = self.writer.flushed_row_groups().last().expect("a row group was just flushed");
        let piece = |chunk: &ColumnChunkMetaData| {
            let (offset, length) = chunk.byte_range();
            Piece::new(offset as usize, &self.writer.inner()[offset as usize..][..length as usize])
        };
        Ok(group.columns().iter().map(piece).collect())
    }

    /// Writes bytes that a Parquet reader will pass over.
    pub fn write_piece(&mut self, bytes: &[u8]) -> Result<Piece> {
        let piece = Piece::new(self.writer.bytes_written(), bytes);
        self.writer.write_all(bytes)?;
        Ok(piece)
    }

    pub fn finish(self) -> Result<Vec<u8>> {
        self.writer.into_inner()
    }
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

fn field_of(column: &Column, nullable: bool) -> Field {
    let data_type = match column.column_type {
        ColumnType::Interval => DataType::FixedSizeBinary(INTERVAL_BYTES),
        other => other.arrow(),
    };
    // The type is in the name because an id can recur, after the addition of a column is rolled
    // back.
    Field::new(format!("c{} {:?}", column.id.0, column.column_type), data_type, nullable)
}

fn intervals_to_bytes(array: &ArrayRef) -> ArrayRef {
    let Some(spans) = array.as_primitive_opt::<IntervalMonthDayNanoType>() else {
        return array.clone();
    };
    Arc::new(FixedSizeBinaryArray::new(
        INTERVAL_BYTES,
        spans.values().inner().clone(),
        spans.nulls().cloned(),
    ))
}

fn bytes_to_intervals(array: &ArrayRef) -> ArrayRef {
    let Some(bytes) = array.as_fixed_size_binary_opt() else { return array.clone() };
    let aligned = ScalarBuffer::from(Buffer::from_slice_ref(bytes.value_data()));
    Arc::new(IntervalMonthDayNanoArray::new(aligned, bytes.nulls().cloned()))
}
