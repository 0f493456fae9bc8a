//! Reading a segment's file with nothing but its own bytes, and turning it into Parquet.
//!
//! This is for a file that no state refers to any longer, such as one that a salvage has set aside.
//! The file ends with a [`Footer`] and that footer's length, which nothing else reads.

use std::error::Error;
use std::io::Write;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};
use understudy_formats::Format;
use understudy_rows::Column;

use super::Directory;
use super::parquet::{COMPRESSION, field_of};
use crate::encoding::{Input, StoredColumn};
use crate::file::{Piece, read_footer};

#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    pub format: Format,
    pub columns: Vec<Column>,
    pub rows: u32,
    pub block_rows: u32,
    pub directory: Piece,
}

/// Writes every version in a segment's file as Parquet, and returns how many there are. The file
/// does not say which of them were committed, or were later replaced. `present` gives the
/// columns the forms that other programs know, which storage does not.
pub fn write_as_parquet(
    file: &Bytes,
    to: impl Write + Send,
    present: fn(RecordBatch) -> Result<RecordBatch, ArrowError>,
) -> Result<u32, Box<dyn Error>> {
    if file.starts_with(b"PAR1") && file.ends_with(b"PAR1") {
        return Err("it is a Parquet file already".into());
    }
    let Footer { format, columns, rows, block_rows, directory } =
        read_footer(file.len() as u64, |at, length| Ok(file.slice(at as usize..).slice(..length)))?;
    let checked = |piece: &Piece| {
        piece.checked(file.slice_ref(piece.within(file).ok_or("a piece lies outside the file")?))
    };
    let directory: Directory = format.decode(&checked(&directory)?)?;

    let schema = schema_of(&columns);
    let (mut left, mut blocks) = (rows, Vec::new());
    for block in &directory.blocks {
        let (count, mut arrays) = (left.min(block_rows) as usize, Vec::new());
        for (column, (piece, _)) in columns.iter().zip(block) {
            let mut input = Input::new(checked(piece)?);
            arrays
                .push(StoredColumn::read(&mut input, column.column_type, count)?.slice(0..count)?);
        }
        blocks.push(RecordBatch::try_new(schema.clone(), arrays)?);
        left -= count as u32;
    }
    write(present(concat_batches(&schema, &blocks)?)?, to)?;
    Ok(rows - left)
}

pub(crate) fn schema_of(columns: &[Column]) -> Arc<Schema> {
    let field = |it: &Column| field_of(it, true).with_data_type(it.column_type.arrow());
    Arc::new(Schema::new(Vec::from_iter(columns.iter().map(field))))
}

pub(crate) fn write(all: RecordBatch, to: impl Write + Send) -> Result<(), Box<dyn Error>> {
    let properties = WriterProperties::builder().set_compression(COMPRESSION).build();
    let mut writer = ArrowWriter::try_new(to, all.schema(), Some(properties))?;
    writer.write(&all)?;
    writer.close()?;
    Ok(())
}
