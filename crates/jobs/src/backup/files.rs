//! A worker's part: one slice of a table into a Parquet file, or one file into a table.
//!
//! The files are for other tools too. They have the columns' names and plain Parquet types, and no
//! hidden row id, which a restore makes anew. Parquet's interval is too coarse, so one is stored as
//! its three parts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;
use parking_lot::Mutex;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc, oneshot};
use understudy_budget::free_memory_bytes;
use understudy_files::columnar::{ParquetReader, interval_parts, join_intervals, split_intervals};
use understudy_files::{Location, aside, aside_with_budget, cut_by_size, written_bytes};
use understudy_host::{Service, SystemId};
use understudy_placement::{Epoch, SliceId};
use understudy_query::Setbacks;
use understudy_rows::{ColumnType, Filter};
use understudy_transaction::{BulkAction, BulkGrant, ReadView, TransactionError};
use understudy_values::{SqlError, SqlState};
use understudy_worker::Worker;

use super::checksum::{CheckedFile, Summary};
use super::image::NamedTable;
use super::manifest::seal;
use super::numerics::{from_texts, with_texts};
use super::versions::{Layer, LayerStart, RECEIPT_ENDING, Receipt, Selection, next_layer};
use super::{At, Result};
use crate::{TRY_AGAIN, task_failure};

/// The rest of a worker's cores are left to its clients.
const FILES_AT_ONCE: usize = 2;
const BUFFER_BYTES: usize = 64 << 20;
/// A restore buffers at most this fraction of the free memory, because a slice holds each row
/// several times over while it sorts and encodes it.
const BUFFER_SHARE: usize = 32;
/// A backup buffers at most this fraction of it for each file. Smaller row groups would make the
/// footer large, which a restore must hold whole.
const SAVING_SHARE: usize = 4;
/// About what Zstandard keeps for each column, outside the heap that is counted.
const CODEC_BYTES: usize = 512 << 10;
/// A row is large if it takes this fraction of the most that a restore accepts.
const LARGE_ROW_SHARE: usize = 8;
/// About the most that one batch of rows takes.
const BATCH_BYTES: usize = 4 << 20;
/// Another file is begun after so many bytes. An upload to a store can have at most 160 GB.
const MAX_FILE_BYTES: usize = 8 << 30;

#[derive(Serialize, Deserialize)]
pub struct FileTask {
    pub path: Location,
    pub table: NamedTable,
    pub direction: Direction,
}

#[derive(Serialize, Deserialize)]
pub enum Direction {
    Write {
        slice: SliceId,
        epoch: Epoch,
        view: ReadView,
        even_if_empty: bool,
    },
    WriteLayer {
        slice: SliceId,
        epoch: Epoch,
        view: ReadView,
        start: LayerStart,
        system: SystemId,
        parent: Option<u64>,
    },
    /// `alone_from` is how many rows are stored already, if the file has a turn of its own.
    Read {
        expected: Summary,
        grant: BulkGrant,
        alone_from: Option<u64>,
        /// For a file of a layer.
        selection: Option<Selection>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    /// The files, whose names are [`numbered`]. There is none if there were no rows to write.
    Written(Vec<Summary>),
    Layer(Layer),
    /// The file has been read.
    Done,
    /// So many rows are stored, and the rest need a turn of their own.
    NeedsTurn(u64),
}

/// Rows to store. Their reader may wait for the second part to be dropped, once they are stored.
type Delivery = (RecordBatch, Option<oneshot::Sender<()>>);

/// Where the rows of a file go. Clones share the count.
#[derive(Clone)]
struct Outlet {
    deliveries: mpsc::Sender<Delivery>,
    /// How many of the file's rows have been sent, by any attempt.
    sent: Arc<AtomicU64>,
    large_row_bytes: usize,
    is_alone: bool,
}

struct FileWork {
    worker: Worker,
    turns: Semaphore,
    overdraft: tokio::sync::Mutex<()>,
    /// Held while a backup encodes a large row, which the library copies several times.
    encoding: Arc<Mutex<()>>,
}

/// Runs the tasks of backups and restores on `worker`, for as long as its host lives.
pub fn serve(worker: Worker) {
    let (host, (overdraft, encoding)) = (worker.host().clone(), Default::default());
    let work =
        Arc::new(FileWork { worker, turns: Semaphore::new(FILES_AT_ONCE), overdraft, encoding });
    host.serve(Service::Backup, move |_, task| {
        let work = work.clone();
        async move { work.run(task).await }
    });
}

impl FileWork {
    /// Calls `read_rest` until it has the memory to finish, waiting for running statements as a
    /// query would. A file that matches its checksum may be the last copy of its rows, so as a last
    /// resort one that `is_alone` is read without a budget. That takes a few copies of one batch or
    /// of one row, and fails only at a value for which the whole worker has no room.
    async fn within_memory(
        &self,
        is_alone: bool,
        read_rest: impl FnOnce() -> Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        let mut setbacks = Setbacks::default();
        loop {
            let error = match aside_with_budget(read_rest.clone()).await {
                Err(error) if error.state == SqlState::OUT_OF_MEMORY => error,
                outcome => return outcome,
            };
            let Some(more) = setbacks.after(&error) else {
                if !is_alone {
                    return Err(error);
                }
                let _alone = self.overdraft.lock().await;
                tracing::warn!(%error, "a restore goes on beyond its budget");
                return aside(read_rest).await;
            };
            setbacks = more;
            let pause = setbacks.pause(|| self.worker.host().random());
            tokio::time::sleep(pause.unwrap_or_default()).await;
        }
    }

    async fn run(&self, FileTask { path, table, direction }: FileTask) -> Result<Outcome> {
        let (_turn, worker) = (self.turns.acquire().await, self.worker.clone());
        match direction {
            Direction::Write { slice, epoch, view, even_if_empty } => {
                let all = Filter::default();
                let view = worker.open_view(slice, epoch, view, table.shape.clone(), &all).await;
                let (view, encoding) = (view.map_err(unreadable)?, self.encoding.clone());
                aside(move || {
                    let positions: Vec<_> =
                        table.saved.iter().map(|(position, _)| *position).collect();
                    let batches = view.scan(&positions, &all);
                    let batches = batches.flat_map(|batch| {
                        let (columns, failure) = match batch {
                            Ok(batch) => (Some(batch.columns().to_vec()), None),
                            Err(error) => {
                                (None, Some(unreadable(worker.scan_failed(slice, error))))
                            }
                        };
                        let pieces = columns.map(|it| with_texts(it, &table.numerics, BATCH_BYTES));
                        pieces.into_iter().flatten().map(Ok).chain(failure.map(Err))
                    });
                    write_all(&path, &table, batches, even_if_empty, MAX_FILE_BYTES, &encoding)
                        .map(Outcome::Written)
                })
                .await
            }
            Direction::WriteLayer { slice, epoch, view, start, system, parent } => {
                let (all, snapshot) = (Filter::default(), view.snapshot);
                let view = worker.open_view(slice, epoch, view, table.shape.clone(), &all).await;
                let (view, encoding) = (view.map_err(unreadable)?, self.encoding.clone());
                aside(move || {
                    let failed = |error| unreadable(worker.scan_failed(slice, error));
                    let (mut layer, versions) =
                        next_layer(&view, slice, start, snapshot).map_err(failed)?;
                    let batches = versions.batches().map(|batch| {
                        let (rows, lifetimes) = batch.map_err(failed)?;
                        layer.stamp(&table.shape, &rows, &lifetimes).at(&path)
                    });
                    let columns = table.columns();
                    let stamped = table.of_versions(&columns);
                    let files =
                        write_all(&path, &stamped, batches, false, MAX_FILE_BYTES, &encoding)?;
                    layer.files = (0..).map(|nth| numbered(path.name(), nth)).zip(files).collect();
                    let receipt = Receipt { system, parent, table: table.shape.id, columns, layer };
                    if !receipt.layer.files.is_empty() {
                        let name = format!("{}{RECEIPT_ENDING}", path.name());
                        path.parent().join(&name).claim(&seal(&receipt)?)?;
                    }
                    Ok(Outcome::Layer(receipt.layer))
                })
                .await
            }
            Direction::Read { expected, grant, alone_from, selection } => {
                let shape = table.shape.clone();
                let table =
                    selection.as_ref().map(|it| table.of_versions(&it.columns)).unwrap_or(table);
                let (deliveries, mut batches) = mpsc::channel(2);
                let (is_alone, earlier) = (alone_from.is_some(), alone_from.unwrap_or(0));
                let (summary, sent) = (expected.clone(), Arc::new(AtomicU64::new(earlier)));
                let large_row_bytes = grant.max_row_bytes / LARGE_ROW_SHARE;
                let outlet = Outlet { deliveries, sent, large_row_bytes, is_alone };
                let buffer_bytes =
                    (free_memory_bytes() / BUFFER_SHARE).clamp(BATCH_BYTES, BUFFER_BYTES);
                let read_rest = move || read(&path, &table, &summary, buffer_bytes, &outlet);
                let reading = self.within_memory(is_alone, read_rest);
                let mut writer = worker.bulk_writer(grant, buffer_bytes);
                let revoked = writer.until_revoked();
                let writing = async move {
                    let mut unwanted = 0;
                    while let Some((batch, stored)) = batches.recv().await {
                        let count = batch.num_rows();
                        let (action, rows) = match &selection {
                            Some(selection) => (selection.action, selection.apply(&batch, &shape)?),
                            None => (BulkAction::Insert, batch),
                        };
                        unwanted += (count - rows.num_rows()) as u64;
                        writer.write(action, rows).await.map_err(task_failure)?;
                        if stored.is_some() {
                            writer.flush().await.map_err(task_failure)?;
                        }
                    }
                    writer.finish().await.map(|written| written + unwanted).map_err(task_failure)
                };
                let (read, written) = tokio::select! {
                    biased;
                    both = futures::future::join(reading, writing) => both,
                    reason = revoked => return Err(task_failure(reason)),
                };
                let (rows, listed) = (earlier + written?, expected.rows);
                match read {
                    Err(error) if error.state == SqlState::OUT_OF_MEMORY && !is_alone => {
                        Ok(Outcome::NeedsTurn(rows))
                    }
                    Ok(()) if rows != listed => {
                        Err(SqlError::internal(format!("{rows} of a file's {listed} rows arrived")))
                    }
                    read => read.map(|()| Outcome::Done),
                }
            }
        }
    }
}

fn unreadable(error: TransactionError) -> SqlError {
    match error {
        TransactionError::Damaged { is_being_repaired: false, .. } => task_failure(error),
        _ if error.try_other_copy() || error.sqlstate() == "58000" => {
            TRY_AGAIN.error(error.to_string())
        }
        _ => task_failure(error),
    }
}

/// The name of a task's file, when `first` is that of its first.
pub fn numbered(first: &str, nth: usize) -> String {
    match first.strip_suffix(".parquet") {
        _ if nth == 0 => first.to_owned(),
        Some(stem) => format!("{stem}-{nth}.parquet"),
        None => format!("{first}-{nth}"),
    }
}

/// Writes as many files as the rows need.
fn write_all(
    first: &Location,
    table: &NamedTable,
    batches: impl Iterator<Item = Result<Vec<ArrayRef>>>,
    even_if_empty: bool,
    max_bytes: usize,
    encoding: &Mutex<()>,
) -> Result<Vec<Summary>> {
    let (mut batches, mut files) = (batches.fuse().peekable(), Vec::new());
    while batches.peek().is_some() || (even_if_empty && files.is_empty()) {
        let path = first.parent().join(&numbered(first.name(), files.len()));
        files.push(write(&path, table, &mut batches, max_bytes, encoding)?);
    }
    Ok(files)
}

/// Takes batches until the file has `max_bytes`.
fn write(
    path: &Location,
    table: &NamedTable,
    batches: impl Iterator<Item = Result<Vec<ArrayRef>>>,
    max_bytes: usize,
    encoding: &Mutex<()>,
) -> Result<Summary> {
    let compression = match table.saved.len() * CODEC_BYTES > free_memory_bytes() {
        true => Compression::LZ4_RAW,
        false => Compression::ZSTD(ZstdLevel::default()),
    };
    let properties = WriterProperties::builder().set_compression(compression);
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let file = CheckedFile::create(path)?;
    let schema = table.file_schema();
    let mut writer = ArrowWriter::try_new_with_options(file, schema.clone(), options).at(path)?;
    let mut rows = 0;
    for batch in batches {
        let batch = batch?;
        let arrays = batch.iter().zip(schema.fields());
        let arrays = arrays.map(|(array, field)| convert(array, field.data_type()).at(path));
        let stored =
            RecordBatch::try_new(schema.clone(), arrays.collect::<Result<_>>()?).at(path)?;
        // The library may put all that it is given in one page, which a restore must hold whole.
        for part in cut_by_size(stored.columns(), 0..stored.num_rows()) {
            let part = part.map(|part| stored.slice(part.start, part.len()))?;
            let _turn = (size_of_rows(&part) > BATCH_BYTES).then(|| encoding.lock());
            writer.write(&part).at(path)?;
            let room = (free_memory_bytes() / SAVING_SHARE).clamp(2 * BATCH_BYTES, BUFFER_BYTES);
            if writer.memory_size() > room {
                writer.flush().at(path)?;
                // A backup that has ended or failed takes its unfinished files away, which is the
                // word to stop.
                if path.is_local() {
                    path.open()?;
                }
            }
        }
        rows += stored.num_rows() as u64;
        if writer.bytes_written() + writer.in_progress_size() >= max_bytes {
            break;
        }
    }
    writer.into_inner().at(path)?.finish(rows)
}

fn size_of_rows(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|column| written_bytes(column)).sum()
}

/// Nothing is decoded until the whole file has matched its checksum.
fn read(
    path: &Location,
    table: &NamedTable,
    expected: &Summary,
    buffer_bytes: usize,
    outlet: &Outlet,
) -> Result<()> {
    let file = path.open()?;
    expected.check(file.clone(), path)?;
    let all = Vec::from_iter(0..table.saved.len());
    let reader = ParquetReader::with_schema(file.clone(), table.file_schema())?;
    reader.read(&all, 0..u64::MAX, buffer_bytes / 2, |batch| {
        outlet.send(table.whole_rows(&batch.columns).at(path)?, batch.rows_before)
    })?;
    // Otherwise what was decoded may not be what matched the checksum.
    file.ensure_unchanged()
}

impl Outlet {
    /// Leaves out the rows that have been sent before.
    fn send(&self, rows: RecordBatch, rows_before: u64) -> Result<()> {
        let (count, sent) = (rows.num_rows(), self.sent.load(Ordering::Relaxed));
        let repeated = count.min((sent - rows_before) as usize);
        if repeated == count {
            return Ok(());
        }
        // The reader gives a row of over a few megabytes by itself.
        let is_large = count == 1 && size_of_rows(&rows) > self.large_row_bytes;
        if is_large && !self.is_alone {
            return Err(SqlState::OUT_OF_MEMORY.error("a large row needs a turn"));
        }
        self.sent.store(rows_before + count as u64, Ordering::Relaxed);
        let (stored, until_stored) = oneshot::channel();
        let delivery = (rows.slice(repeated, count - repeated), is_large.then_some(stored));
        // The writer stops listening only when it has failed, and its own error is then reported.
        let delivered = self.deliveries.blocking_send(delivery);
        delivered.map_err(|_| SqlState::QUERY_CANCELED.error("the restore has stopped"))?;
        if is_large {
            _ = until_stored.blocking_recv();
        }
        Ok(())
    }
}

impl NamedTable {
    fn file_schema(&self) -> SchemaRef {
        let field = |(index, (position, name)): (usize, &(usize, String))| {
            let stored = match self.shape.columns[*position].column_type {
                _ if self.numerics.contains(&index) => DataType::Utf8View,
                ColumnType::Interval => DataType::Struct(interval_parts()),
                // Parquet allows no scale below zero or beyond the precision.
                ColumnType::Numeric { precision, scale }
                    if !(0..=precision as i8).contains(&scale) =>
                {
                    DataType::Decimal128(38, scale.max(0))
                }
                other => other.arrow(),
            };
            Field::new(name, stored, true)
        };
        Arc::new(Schema::new(self.saved.iter().enumerate().map(field).collect::<Fields>()))
    }

    fn whole_rows(&self, saved: &[ArrayRef]) -> std::result::Result<RecordBatch, ArrowError> {
        let arrays = self.shape.columns.iter().enumerate().map(|(position, column)| {
            match self.saved.iter().position(|(saved, _)| *saved == position) {
                Some(index) if self.numerics.contains(&index) => {
                    from_texts(&saved[index]).map_err(|error| ArrowError::ParseError(error.message))
                }
                Some(index) => convert(&saved[index], &column.column_type.arrow()),
                None => Ok(understudy_query::row_ids(saved[0].len())),
            }
        });
        RecordBatch::try_new(self.shape.schema(), arrays.collect::<std::result::Result<_, _>>()?)
    }
}

fn convert(array: &ArrayRef, to: &DataType) -> std::result::Result<ArrayRef, ArrowError> {
    match array.data_type() {
        DataType::Interval(_) => split_intervals(array),
        DataType::Struct(_) => Ok(join_intervals(array.as_struct())),
        _ => cast(array, to),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use arrow::array::Int64Array;
    use understudy_rows::{Column, ColumnId, TableId, TableShape, Value};

    use super::*;

    #[test]
    fn a_file_that_changes_after_its_checksum_was_taken_is_not_restored() {
        let key = Column { id: ColumnId(0), column_type: ColumnType::Int64, missing: Value::Null };
        let shape = Arc::new(TableShape {
            id: TableId(1),
            columns: vec![key],
            key: vec![0],
            distribution: vec![0],
            spread: None,
            order: vec![0],
            as_of: None,
        });
        let table = NamedTable {
            schema: "s".to_owned(),
            name: "t".to_owned(),
            shape,
            saved: vec![(0, "k".to_owned())],
            numerics: Vec::new(),
        };
        let folder = tempfile::TempDir::new().unwrap();
        let name = folder.path().join("slice.parquet");
        let path = Location::parse(name.to_str().unwrap()).unwrap();
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..100_000));
        let batches = [Ok(vec![keys.clone()]), Ok(vec![keys.slice(0, 7)])].into_iter();
        let files = write_all(&path, &table, batches, false, 1_000, &Mutex::new(())).unwrap();
        let [summary, overflow] = <[Summary; 2]>::try_from(files).unwrap();
        assert_eq!((summary.rows, overflow.rows), (100_000, 7));
        assert!(folder.path().join("slice-1.parquet").exists());

        let (deliveries, mut batches) = mpsc::channel(1);
        let (sent, large_row_bytes) = (Arc::default(), usize::MAX);
        let outlet = Outlet { deliveries, sent, large_row_bytes, is_alone: false };
        let reading =
            std::thread::spawn(move || read(&path, &table, &summary, BATCH_BYTES, &outlet));
        batches.blocking_recv().unwrap();
        std::fs::File::options().append(true).open(name).unwrap().write_all(b"more").unwrap();
        while batches.blocking_recv().is_some() {}
        assert!(reading.join().unwrap().unwrap_err().to_string().contains("changed while"));
    }
}
