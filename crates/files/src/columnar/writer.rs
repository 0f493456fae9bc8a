//! Writing a query's rows as a Parquet file that any program can read.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, StringViewBuilder};
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use bytes::BytesMut;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use understudy_budget::{free_memory_bytes, heap_bytes, uncounted};
use understudy_values::{
    ColumnEncoder, Format, Result, ResultColumn, SqlError, SqlType, TimeZone, checkpoint,
};

use super::types::{as_exported, interval_parts, map_elements, split_intervals};
use crate::Target;
use crate::batches::{reserve_copies, sized_parts};

/// A row of over this fraction of the node's memory must ask for room. No table holds such a row.
const HUGE_ROW_SHARE: usize = 8;
/// A row group ends early once it has this fraction of the free memory, and at least so many bytes.
const FREE_SHARE: usize = 4;
const MIN_GROUP_BYTES: usize = 8 << 20;

pub(crate) struct ParquetWriter {
    writer: ArrowWriter<Target>,
    schema: SchemaRef,
    types: Vec<SqlType>,
    /// A row group is held in memory until it has this size.
    group_bytes: usize,
}

impl ParquetWriter {
    pub fn new(
        target: Target,
        columns: &[ResultColumn],
        compression: Compression,
        group_bytes: usize,
    ) -> Result<ParquetWriter> {
        let field = |it: &ResultColumn| Field::new(&it.name, stored_type(it.sql_type), true);
        let schema = Arc::new(Schema::new(columns.iter().map(field).collect::<Fields>()));
        let properties = WriterProperties::builder().set_compression(compression).build();
        // Arrow's own schema would name view types, which older readers refuse.
        let options =
            ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
        let writer = ArrowWriter::try_new_with_options(target, schema.clone(), options)
            .map_err(Target::explain)?;
        let types = columns.iter().map(|column| column.sql_type).collect();
        Ok(ParquetWriter { writer, schema, types, group_bytes })
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let stored = |(values, &sql_type): (&ArrayRef, _)| match stored_type(sql_type) {
            data_type if data_type == *values.data_type() => Ok(map_elements(values, as_exported)),
            DataType::Struct(_) => Ok(split_intervals(values)?),
            DataType::Utf8View => as_text(values, sql_type),
            data_type => Ok(arrow::compute::cast(values, &data_type)?),
        };
        let columns = batch.columns().iter().zip(&self.types).map(stored).collect::<Result<_>>()?;
        let batch = RecordBatch::try_new(self.schema.clone(), columns)?;
        // The library may put all that it is given in one page, which a reader must hold whole.
        for (part, bytes) in sized_parts(batch.columns(), 0..batch.num_rows()) {
            checkpoint()?;
            let node_bytes = free_memory_bytes().saturating_add(heap_bytes());
            if bytes > node_bytes / HUGE_ROW_SHARE {
                reserve_copies(bytes)?;
            }
            // The buffers shrink when memory is short, so the export need not fail for their sake.
            uncounted(|| self.write_part(&batch.slice(part.start, part.len())))?;
        }
        Ok(())
    }

    fn write_part(&mut self, part: &RecordBatch) -> Result<()> {
        self.writer.write(part).map_err(Target::explain)?;
        let room = (free_memory_bytes() / FREE_SHARE).max(MIN_GROUP_BYTES);
        if self.writer.memory_size() > self.group_bytes.min(room) {
            self.writer.flush().map_err(Target::explain)?;
        }
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.writer.bytes_written() as u64
    }

    pub fn finish(self) -> Result<Target> {
        self.writer.into_inner().map_err(Target::explain)
    }
}

fn stored_type(sql_type: SqlType) -> DataType {
    match sql_type.element().unwrap_or(sql_type) {
        SqlType::Interval if sql_type == SqlType::Interval => DataType::Struct(interval_parts()),
        // A `numeric` without a precision has a scale for each value, and Parquet one for all.
        SqlType::Numeric | SqlType::Uuid | SqlType::Interval => DataType::Utf8View,
        SqlType::Decimal { precision, scale } if !(0..=precision as i8).contains(&scale) => {
            DataType::Utf8View
        }
        _ => sql_type.arrow(),
    }
}

fn as_text(values: &ArrayRef, sql_type: SqlType) -> Result<ArrayRef> {
    let encoder = ColumnEncoder::new(values, sql_type, Format::Text, TimeZone::default())?;
    let (mut texts, mut text) = (StringViewBuilder::new(), BytesMut::new());
    for row in 0..values.len() {
        checkpoint()?;
        text.clear();
        if encoder.is_null(row) {
            texts.append_null();
        } else {
            encoder.write(row, &mut text);
            texts.append_value(std::str::from_utf8(&text).map_err(SqlError::internal)?);
        }
    }
    Ok(Arc::new(texts.finish()))
}
