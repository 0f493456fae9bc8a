//! Reading some row groups of a Parquet file.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, TimeUnit};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;
use understudy_dialect::Result;

use super::annotations::{Annotation, with_intervals_as_bytes};
use crate::Source;

const BATCH_ROWS: usize = 8192;
/// Wide rows go in shorter batches.
const BATCH_BYTES: usize = 1 << 20;

/// A file whose footer has been read.
pub struct ParquetReader {
    source: Source,
    footer: ArrowReaderMetadata,
    fields: Fields,
}

/// Consecutive rows of a file.
pub struct ParquetBatch {
    pub columns: Vec<ArrayRef>,
    pub rows_before: u64,
    /// About how much of the file they took.
    pub bytes: u64,
}

impl ParquetReader {
    pub fn new(source: Source) -> Result<ParquetReader> {
        let plain = ArrowReaderMetadata::load(&source, ArrowReaderOptions::new())
            .map_err(|error| source.explain(error))?;
        let annotations = Annotation::of_columns(plain.metadata());
        let plain = match annotations.contains(&Some(Annotation::Interval)) {
            true => with_intervals_as_bytes(plain.metadata())
                .and_then(|it| ArrowReaderMetadata::try_new(it.into(), ArrowReaderOptions::new()))
                .map_err(|error| source.explain(error))?,
            false => plain,
        };
        let leaves = plain.parquet_schema().columns();
        let preferred = |field: &FieldRef| {
            let mut own =
                leaves.iter().filter(|leaf| leaf.path().parts() == [field.name().clone()]);
            let data_type = match field.data_type() {
                // Views point into the pages, so texts are not copied.
                DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
                DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
                // In nanoseconds, Spark's timestamps outside 1677 to 2262 would wrap round.
                DataType::Timestamp(_, zone) if own.any(|it| it.physical_type() == Type::INT96) => {
                    DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
                }
                other => other.clone(),
            };
            Field::clone(field).with_data_type(data_type)
        };
        let schema = Schema::new(plain.schema().fields().iter().map(preferred).collect::<Fields>());
        let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
        let footer = ArrowReaderMetadata::try_new(plain.metadata().clone(), options)
            .map_err(|error| source.explain(error))?;
        let annotated = annotations.into_iter().zip(footer.schema().fields());
        let fields = annotated.map(|(annotation, it)| Annotation::note(annotation, it)).collect();
        Ok(ParquetReader { source, footer, fields })
    }

    /// The file's columns.
    pub fn fields(&self) -> &Fields {
        &self.fields
    }

    /// Passes to `consume` these columns of the row groups that belong to a range of the file's
    /// bytes. Ranges that cover the file give each row once, however they are chosen.
    pub fn read<E: From<understudy_dialect::SqlError>>(
        &self,
        columns: &[usize],
        range: Range<u64>,
        memory_bytes: usize,
        mut consume: impl FnMut(ParquetBatch) -> Result<(), E>,
    ) -> Result<(), E> {
        self.source.read_ahead(columns.len(), memory_bytes);
        let groups = self.footer.metadata().row_groups();
        let all_rows: u128 = groups.iter().map(|group| group.num_rows().max(0) as u128).sum();
        let bytes_of = |rows: u64| (rows as u128 * self.source.size() as u128 / all_rows) as u64;
        // The reader gives the columns in the file's order.
        let rank = |column: &usize| columns.iter().filter(|other| *other < column).count();
        let ranks: Vec<_> = columns.iter().map(rank).collect();
        let mut end = 0;
        for (index, group) in groups.iter().enumerate().filter(|(_, it)| it.num_rows() > 0) {
            let (rows, mut rows_before) = (group.num_rows() as u64, end);
            end += rows;
            if !range.contains(&bytes_of(rows_before + rows / 2)) {
                continue;
            }
            let row_bytes = (group.total_byte_size().max(0) as u64 / rows).max(1) as usize;
            let batch_rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS);
            for batch in self.row_group(index, columns, batch_rows)? {
                let batch = batch.map_err(|error| self.source.explain(error))?;
                let rows = batch.num_rows() as u64;
                let columns = ranks.iter().map(|&rank| batch.column(rank).clone()).collect();
                consume(ParquetBatch { columns, rows_before, bytes: bytes_of(rows) })?;
                rows_before += rows;
            }
            if rows_before != end {
                return Err(self.source.explain("a row group lacks some of its rows").into());
            }
        }
        Ok(())
    }

    fn row_group(
        &self,
        index: usize,
        columns: &[usize],
        batch_rows: usize,
    ) -> Result<ParquetRecordBatchReader> {
        let wanted = ProjectionMask::roots(self.footer.parquet_schema(), columns.iter().copied());
        ParquetRecordBatchReaderBuilder::new_with_metadata(self.source.clone(), self.footer.clone())
            .with_projection(wanted)
            .with_row_groups(vec![index])
            .with_batch_size(batch_rows)
            .build()
            .map_err(|error| self.source.explain(error))
    }
}
