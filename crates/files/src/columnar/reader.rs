//! Reading some row groups of a Parquet file, which may be damaged or hostile.
//!
//! The library is given only a [footer](super::footer) and [pages](super::pages) that have been
//! checked, and whose memory the current budget has room for. It still panics at some kinds of
//! damage, which fails only the reading of the file.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef, TimeUnit};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::Type;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::schema::types::ColumnDescriptor;
use understudy_values::{Result, SqlError, SqlState, checkpoint, reserve};

use super::annotations::{Annotation, has_arrow_schema, with_intervals_as_bytes};
use super::footer::read_footer;
use super::habits::Habits;
use super::offset_index;
use super::pages::CheckedRowGroup;
use crate::{Source, cut_by_size};

const BATCH_ROWS: usize = 8192;
/// Wide rows go in shorter batches.
const BATCH_BYTES: usize = 1 << 20;
/// A row group for whose batches there was no room is read again in batches so many times shorter.
const SHORTENING: usize = 16;

/// A file whose footer has been read.
pub struct ParquetReader {
    source: Source,
    footer: ArrowReaderMetadata,
    fields: Fields,
    pub(super) habits: Habits,
    is_backup: bool,
    /// For each row group of a backup, by its [offset index](super::offset_index).
    pub(super) max_batch_rows: Vec<usize>,
}

/// Consecutive rows of a file.
pub struct ParquetBatch {
    pub columns: Vec<ArrayRef>,
    pub rows_before: u64,
    /// About how much of the file they took.
    pub bytes: u64,
}

impl ParquetReader {
    /// Reads the columns as the types that the file gives them.
    pub fn new(source: Source) -> Result<ParquetReader> {
        let (footer, fields, habits) = decoding(&source, || {
            let mut footer = read_footer(&source).map_err(|error| source.fail(error))?;
            let habits = Habits::of(footer.file_metadata()).map_err(|error| source.fail(error))?;
            let annotations = Annotation::of_columns(&footer);
            if annotations.contains(&Some(Annotation::Interval)) {
                footer = with_intervals_as_bytes(&footer)?;
            }
            let is_int96 = columns_with(&footer, |leaf| leaf.physical_type() == Type::INT96);
            let has_arrow_schema = has_arrow_schema(&footer);
            let plain = ArrowReaderMetadata::try_new(footer.into(), ArrowReaderOptions::new())?;
            let fields = plain.schema().fields().iter().zip(is_int96.iter().copied());
            let fields =
                fields.map(|(field, is_int96)| preferred(field, is_int96, has_arrow_schema));
            let schema = Schema::new(fields.collect::<Fields>());
            let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
            let footer = ArrowReaderMetadata::try_new(plain.metadata().clone(), options)?;
            let annotated = annotations.into_iter().zip(footer.schema().fields()).zip(is_int96);
            let fields = annotated.map(|((annotation, field), is_int96)| {
                Annotation::note(annotation.or(habits.annotation(field, is_int96)), field)
            });
            Ok((footer.clone(), fields.collect(), habits))
        })?;
        Ok(ParquetReader {
            source,
            footer,
            fields,
            habits,
            is_backup: false,
            max_batch_rows: Vec::new(),
        })
    }

    /// For a file of a backup. Fails unless its columns can be read as those of `schema`.
    pub fn with_schema(source: Source, schema: SchemaRef) -> Result<ParquetReader> {
        let footer = decoding(&source, || {
            let footer = read_footer(&source).map_err(|error| source.fail(error))?;
            let options = ArrowReaderOptions::new().with_schema(schema.clone());
            ArrowReaderMetadata::try_new(footer.into(), options)
        })?;
        let max_batch_rows = decoding(&source, || {
            let groups = footer.metadata().row_groups().iter();
            let limits = groups.map(|group| offset_index::batch_rows(&source, group));
            limits.collect::<Result<_>>().map_err(|error| source.fail(error))
        })?;
        let fields = schema.fields().clone();
        Ok(ParquetReader {
            source,
            footer,
            fields,
            habits: Habits::default(),
            is_backup: true,
            max_batch_rows,
        })
    }

    /// The file's columns.
    pub fn fields(&self) -> &Fields {
        &self.fields
    }

    /// Passes to `consume` these columns of the row groups that belong to a range of the file's
    /// bytes. Ranges that cover the file give each row once, however they are chosen.
    pub fn read<E: From<SqlError>>(
        &self,
        columns: &[usize],
        range: Range<u64>,
        memory_bytes: usize,
        mut consume: impl FnMut(ParquetBatch) -> Result<(), E>,
    ) -> Result<(), E> {
        self.source.read_ahead(columns.len(), memory_bytes);
        let groups = self.footer.metadata().row_groups();
        let all_rows: u128 = groups.iter().map(|group| group.num_rows() as u128).sum();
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
            let max_rows = self.max_batch_rows.get(index).copied().unwrap_or(BATCH_ROWS);
            self.read_group(group, columns, max_rows, |arrays| {
                let arrays = Vec::from_iter(ranks.iter().map(|&rank| arrays[rank].clone()));
                // The library checks only what is marked as plain text, and in some encodings only
                // a page's texts together, so that one may end in the middle of a character.
                if !arrays.iter().all(|values| is_utf8(values)) {
                    return Err(self.source.explain("a text is not UTF-8").into());
                }
                let rows = arrays[0].len() as u64;
                rows_before += rows;
                let (rows_before, bytes) = (rows_before - rows, bytes_of(rows));
                consume(ParquetBatch { columns: arrays, rows_before, bytes })
            })?;
        }
        Ok(())
    }

    fn read_group<E: From<SqlError>>(
        &self,
        group: &RowGroupMetaData,
        columns: &[usize],
        max_rows: usize,
        mut consume: impl FnMut(Vec<ArrayRef>) -> Result<(), E>,
    ) -> Result<(), E> {
        let wanted = ProjectionMask::roots(self.footer.parquet_schema(), columns.iter().copied());
        // A value of fixed length takes all its room even if it is null.
        let leaves = self.footer.parquet_schema().columns().iter().enumerate();
        let fixed = leaves.filter(|(index, leaf)| {
            wanted.leaf_included(*index) && leaf.physical_type() == Type::FIXED_LEN_BYTE_ARRAY
        });
        let fixed_bytes: usize = fixed.map(|(_, leaf)| leaf.type_length().max(0) as usize).sum();
        let rows = group.num_rows() as usize;
        let row_bytes = (group.total_byte_size().max(0) as usize / rows).max(fixed_bytes).max(1);
        let mut batch_rows = (BATCH_BYTES / row_bytes).clamp(1, max_rows).min(rows);
        let (mut reader, mut rows_read, mut rows_given) = (None, 0, 0);
        loop {
            let next = decoding(&self.source, || {
                reserve(batch_rows * fixed_bytes).map_err(|error| self.source.fail(error))?;
                let reader = match &mut reader {
                    Some(reader) => reader,
                    None => reader.insert(self.open_group(group, &wanted, batch_rows)?),
                };
                Ok(reader.next().transpose()?)
            });
            let batch = match next {
                // The footer gives only the rows' average size.
                Err(error) if error.state == SqlState::OUT_OF_MEMORY && batch_rows > 1 => {
                    (reader, rows_read, batch_rows) = (None, 0, batch_rows.div_ceil(SHORTENING));
                    continue;
                }
                Ok(None) if rows_read == rows => return Ok(()),
                Ok(Some(batch)) if rows_read + batch.num_rows() <= rows => batch,
                Ok(_) => {
                    let complaint = "a row group does not have the rows that it claims";
                    return Err(self.source.explain(complaint).into());
                }
                Err(error) => return Err(error.into()),
            };
            let repeated = (rows_given - rows_read).min(batch.num_rows());
            rows_read += batch.num_rows();
            rows_given = rows_given.max(rows_read);
            for part in cut_by_size(batch.columns(), repeated..batch.num_rows()) {
                let part = part.map_err(|error| self.source.blame(error))?;
                if part.len() == batch.num_rows() {
                    consume(batch.columns().to_vec())?;
                } else {
                    // A slice of a list would bring along the elements of all the other rows.
                    let indices = UInt32Array::from_iter_values(part.map(|row| row as u32));
                    let arrays = take_arrays(batch.columns(), &indices, None);
                    consume(arrays.map_err(|error| self.source.explain(error))?)?;
                }
            }
        }
    }

    fn open_group(
        &self,
        group: &RowGroupMetaData,
        wanted: &ProjectionMask,
        batch_rows: usize,
    ) -> Result<ParquetRecordBatchReader, ParquetError> {
        let (schema, hint) = (self.footer.parquet_schema(), self.footer.schema().fields());
        let levels = parquet_to_arrow_field_levels(schema, wanted.clone(), Some(hint))?;
        let (source, footer) = (&self.source, &**self.footer.metadata());
        let pages =
            CheckedRowGroup { source, footer, group, batch_rows, is_backup: self.is_backup };
        ParquetRecordBatchReader::try_new_with_row_groups(&levels, &pages, batch_rows, None)
    }
}

/// Calls the library.
fn decoding<T>(source: &Source, work: impl FnOnce() -> Result<T, ParquetError>) -> Result<T> {
    checkpoint().map_err(|error| source.blame(error))?;
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(outcome) => outcome.map_err(|error| source.explain(error)),
        Err(_) => Err(source.explain("its contents are damaged")),
    }
}

/// For each of the file's columns, whether any of its leaves passes the test.
fn columns_with(footer: &ParquetMetaData, test: impl Fn(&ColumnDescriptor) -> bool) -> Vec<bool> {
    let schema = footer.file_metadata().schema_descr();
    let mut found = vec![false; schema.root_schema().get_fields().len()];
    for (index, leaf) in schema.columns().iter().enumerate() {
        found[schema.get_column_root_idx(index)] |= test(leaf);
    }
    found
}

/// The field with a type in which a value takes little room however often it is repeated, and a
/// null list none.
fn preferred(field: &FieldRef, is_int96: bool, has_arrow_schema: bool) -> Field {
    let data_type = match field.data_type() {
        DataType::Dictionary(_, values) => values,
        other => other,
    };
    Field::clone(field).with_data_type(match data_type {
        // Views point into the pages, so texts are not copied.
        DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
        // In nanoseconds, Spark's timestamps outside 1677 to 2262 would wrap round.
        DataType::Timestamp(_, zone) if is_int96 => {
            // They are in UTC. Only Arrow's schema can say that one is a local time.
            let zone = if has_arrow_schema { zone.clone() } else { Some("+00:00".into()) };
            DataType::Timestamp(TimeUnit::Microsecond, zone)
        }
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::FixedSizeList(element, _) => {
            DataType::List(preferred(element, is_int96, has_arrow_schema).into())
        }
        other => other.clone(),
    })
}

fn is_utf8(values: &dyn Array) -> bool {
    match values.data_type() {
        DataType::List(_) => is_utf8(values.as_list::<i32>().values()),
        DataType::Utf8View => values
            .as_string_view()
            .bytes_iter()
            .all(|text| text.is_ascii() || std::str::from_utf8(text).is_ok()),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use arrow::array::{Float64Array, ListArray, RecordBatch, StringArray};
    use arrow::datatypes::Int32Type;
    use parquet::arrow::ArrowWriter;
    use parquet::basic::Compression;
    use parquet::file::properties::{WriterProperties, WriterVersion};
    use understudy_budget::{Budget, MemoryLimit, set_memory_limit};

    use super::*;
    use crate::Location;

    fn sound_file(version: WriterVersion, compression: Compression) -> Vec<u8> {
        let rows = || (0..40).map(|row| (row % 7 > 0).then_some(row % 11));
        let lists = rows().map(|row| Some(rows().take(row? as usize)));
        let columns: [(_, ArrayRef); 3] = [
            ("t", Arc::new(StringArray::from_iter(rows().map(|row| Some(row?.to_string()))))),
            ("f", Arc::new(Float64Array::from_iter(rows().map(|row| row.map(f64::from))))),
            ("l", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists))),
        ];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let properties = WriterProperties::builder()
            .set_writer_version(version)
            .set_dictionary_enabled(version == WriterVersion::PARQUET_1_0)
            .set_compression(compression);
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }

    #[test]
    fn a_forged_file_of_a_backup_is_not_believed() {
        const ROWS: i32 = 77;
        let values: ArrayRef = Arc::new(arrow::array::Int32Array::from_iter_values(0..ROWS));
        let batch = RecordBatch::try_from_iter([("n", values)]).unwrap();
        let mut sound = Vec::new();
        let mut writer = ArrowWriter::try_new(&mut sound, batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        let footer = writer.close().unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        let open = |bytes: &[u8]| {
            std::fs::write(file.path(), bytes).unwrap();
            let source = Location::parse(file.path().to_str().unwrap()).unwrap().open().unwrap();
            ParquetReader::with_schema(source, batch.schema()).err().map(|error| error.message)
        };
        assert_eq!(open(&sound), None);

        let mut bytes = sound.clone();
        let index = footer.row_group(0).column(0).offset_index_offset().unwrap() as usize;
        bytes[index + 1..index + 7].copy_from_slice(&[0xfc, 0xff, 0xff, 0xff, 0xff, 0x07]);
        assert!(open(&bytes).unwrap().contains("claims 2147483647 elements"));

        let group = footer.row_group(0).clone().into_builder().set_num_rows(1 << 40);
        let forged = footer.into_builder().set_row_groups(vec![group.build().unwrap()]);
        let forged = forged.set_column_index(None).set_offset_index(None).build();
        let mut bytes = sound.clone();
        parquet::file::metadata::ParquetMetaDataWriter::new(&mut bytes, &forged).finish().unwrap();
        assert!(open(&bytes).unwrap().contains("a row group claims"));
    }

    /// The fuzzer fails at any panic, and the library's are expected here.
    #[test]
    fn a_damaged_file_gives_rows_or_an_error_that_blames_it() {
        let (node, setting) = ("a node".to_owned(), "its memory");
        set_memory_limit(MemoryLimit { bytes: 256 << 20, node, setting, trim_above: |_| {} });
        let (file, budget) = (tempfile::NamedTempFile::new().unwrap(), Budget::until_dropped());
        let location = Location::parse(file.path().to_str().unwrap()).unwrap();
        let read = || {
            let reader = ParquetReader::new(location.open()?)?;
            let all = Vec::from_iter(0..reader.fields().len());
            match all.is_empty() {
                true => Ok(()),
                false => reader.read(&all, 0..u64::MAX, 1 << 20, |_| Ok::<_, SqlError>(())),
            }
        };
        let files = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0].map(|it| {
            [Compression::UNCOMPRESSED, Compression::SNAPPY].map(|how| sound_file(it, how))
        });
        for (turn, sound) in (0..20_000).zip(files.iter().flatten().cycle()) {
            let random = |nth| BuildHasherDefault::<DefaultHasher>::new().hash_one((turn, nth));
            let mut bytes = sound.clone();
            for nth in 1..=random(0) % 3 + 1 {
                let (at, length) = (random(nth) as usize % bytes.len(), bytes.len());
                match random(nth + 8) % 4 {
                    0 => bytes[at..length.min(at + 4)].fill(0xff),
                    _ => bytes[at] = random(nth + 16) as u8,
                }
            }
            std::fs::write(file.path(), bytes).unwrap();
            if let Err(error) = budget.budget().run(read) {
                assert!(
                    ["22P04", "53200", "0A000"].contains(&error.state.code()),
                    "{turn}: {error}"
                );
            }
        }
    }
}
