//! A trial of three ways to change one column of many rows and stay able to undo it, on one slice and one thread.
//!
//! `cargo run --release -p understudy-storage --example before_images`
//!
//! Only the first is what storage does. The other two are built from its parts, as far as is needed to time them,
//! with real files that are synced. None has a log or a second copy.

#[allow(dead_code)]
#[path = "../tests/support/mod.rs"]
mod support;

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::Int32Type;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roaring::RoaringBitmap;
use support::{SLICE, transaction};
use tempfile::TempDir;
use understudy_host::real;
use understudy_placement::{Outcome, Statement, Timestamp};
use understudy_rows::ColumnType::{Int32, Text};
use understudy_rows::{Filter, Row, TableId, TableShape, Value, batch_of};
use understudy_storage::{BulkAction, Change, Settings, SliceRows, Store, Write};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: i64 = 416_000;
const ON_HAND: usize = 3;
const RUNS: usize = 7;

struct Trial {
    change: Duration,
    written_bytes: u64,
    journal_bytes: u64,
    pinned_bytes: u64,
    /// Of the changed column, by the transaction itself.
    scan: Duration,
    rollback: Duration,
}

fn main() {
    for (extra_columns, every) in [(0, 1), (0, 10), (12, 1), (12, 10)] {
        println!("{} columns, one row in {every} changed; for each changed row:", 4 + extra_columns);
        let ways: [(&str, fn(&mut Slice) -> Trial); 3] =
            [("by reference", by_reference), ("by value", by_value), ("changed column", changed_column)];
        for (name, way) in ways {
            let trials: Vec<_> = (0..RUNS).map(|_| way(&mut Slice::new(extra_columns, every))).collect();
            let median = |time: fn(&Trial) -> Duration| {
                let mut times: Vec<_> = trials.iter().map(time).collect();
                times.sort();
                times[RUNS / 2]
            };
            let (Trial { written_bytes, journal_bytes, pinned_bytes, .. }, rows) = (&trials[0], ROWS / every);
            let [written, journal, pinned] =
                [written_bytes, journal_bytes, pinned_bytes].map(|bytes| *bytes as f64 / rows as f64);
            println!(
                "  {name:15} {:5} ns, bytes written {written:5.1}, journal {journal:5.2}, pinned {pinned:5.1}; in all: scan {:8.1?}, rollback {:8.1?}",
                median(|trial| trial.change).as_nanos() / rows as u128,
                median(|trial| trial.scan),
                median(|trial| trial.rollback),
            );
        }
    }
}

fn by_reference(slice: &mut Slice) -> Trial {
    let (change, written_bytes) = timed(|| {
        let new = slice.restocked(&slice.chosen(&slice.all_columns()));
        slice.write(BulkAction::Replace, new)
    });
    let space = slice.rows.undo_space();
    let scan = slice.time_scan();
    let (rollback, ()) = timed(|| slice.resolve(Outcome::Aborted));
    Trial {
        change,
        written_bytes,
        journal_bytes: space.journal_bytes,
        pinned_bytes: space.pinned_bytes,
        scan,
        rollback,
    }
}

/// The old rows are copied to a file, so their segments need not be kept, and a rollback writes them back.
fn by_value(slice: &mut Slice) -> Trial {
    let (change, (journal_bytes, new_bytes)) = timed(|| {
        let old = slice.chosen(&slice.all_columns());
        (slice.save("journal", &old), slice.write(BulkAction::Replace, slice.restocked(&old)))
    });
    slice.commit();
    let scan = slice.time_scan();
    let (rollback, ()) = timed(|| {
        slice.write(BulkAction::Replace, slice.read("journal"));
        slice.commit();
    });
    Trial { change, written_bytes: journal_bytes + new_bytes, journal_bytes, pinned_bytes: 0, scan, rollback }
}

/// The rows are found by key as always. Their new values go to a file of one column, which scans lay over the old.
fn changed_column(slice: &mut Slice) -> Trial {
    let positions: RoaringBitmap = (0..ROWS as u32).step_by(slice.every as usize).collect();
    let (change, file_bytes) = timed(|| {
        let old = slice.chosen(&[0, 1, ON_HAND]);
        slice.write(BulkAction::Delete, old.project(&[0, 1]).unwrap());
        slice.save("column", &RecordBatch::try_from_iter([("on_hand", more(old.column(2)))]).unwrap())
    });
    let journal_bytes = slice.rows.undo_space().journal_bytes;
    slice.resolve(Outcome::Aborted);
    let new = slice.read("column");
    let (scan, _) = timed(|| {
        let mut values = slice.scan(&[ON_HAND]).column(0).as_primitive::<Int32Type>().values().to_vec();
        for (position, value) in positions.iter().zip(new.column(0).as_primitive::<Int32Type>().values()) {
            values[position as usize] = *value;
        }
        black_box(values)
    });
    let (rollback, ()) = timed(|| std::fs::remove_file(slice.directory.path().join("column")).unwrap());
    Trial {
        change,
        written_bytes: file_bytes + journal_bytes,
        journal_bytes,
        pinned_bytes: 0,
        scan,
        rollback,
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (Duration, T) {
    let (began, outcome) = (Instant::now(), work());
    (began.elapsed(), outcome)
}

fn more(on_hand: &ArrayRef) -> ArrayRef {
    let values = on_hand.as_primitive::<Int32Type>().values().iter();
    Arc::new(Int32Array::from_iter_values(values.map(|value| value + value % 47 + 1)))
}

struct Slice {
    directory: TempDir,
    store: Arc<Store>,
    rows: SliceRows,
    shape: Arc<TableShape>,
    every: i64,
    clock: u64,
}

impl Slice {
    fn new(extra_columns: usize, every: i64) -> Slice {
        let is_text = |column: usize| column > ON_HAND && column.is_multiple_of(4);
        let types =
            Vec::from_iter((0..4 + extra_columns).map(|column| if is_text(column) { Text } else { Int32 }));
        let (columns, key) = (support::columns(&types), vec![0, 1]);
        let shape =
            TableShape { id: TableId(1), columns, distribution: key.clone(), order: key.clone(), key };
        let directory = tempfile::tempdir().unwrap();
        let store = support::store(&real::disk(directory.path()), 1, Settings::default());
        let rows = SliceRows::new(store.clone(), SLICE);
        let mut slice = Slice { directory, store, rows, shape: Arc::new(shape), every, clock: 0 };

        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut value = |nth: i64, column: usize| match column {
            0 => Value::Integer(nth / 416),
            1 => Value::Integer(nth % 416 * 48 + random.random_range(0..48)),
            2 => Value::Integer(random.random_range(1..25)),
            _ if is_text(column) => Value::Text(format!("supplier number {}", random.random_range(0..5000))),
            _ => Value::Integer(random.random_range(50..500)),
        };
        let rows: Vec<Row> =
            (0..ROWS).map(|nth| (0..types.len()).map(|at| value(nth, at)).collect()).collect();
        slice.write(BulkAction::Insert, batch_of(&slice.shape, &rows).unwrap());
        slice.commit();
        // Every way starts with the columns and the index in the cache.
        slice.write(BulkAction::Delete, slice.scan(&slice.all_columns()).project(&[0, 1]).unwrap());
        slice.resolve(Outcome::Aborted);
        slice
    }

    fn all_columns(&self) -> Vec<usize> {
        (0..self.shape.columns.len()).collect()
    }

    fn scan(&self, projection: &[usize]) -> RecordBatch {
        let own = Some((transaction(self.clock), Statement(1)));
        let view = self.rows.view(self.shape.clone(), Timestamp(self.clock), own, |_| false).unwrap();
        let batches: Vec<_> = view.scan(projection, &Filter::default()).map(Result::unwrap).collect();
        concat_batches(batches[0].schema_ref(), &batches).unwrap()
    }

    fn time_scan(&self) -> Duration {
        self.scan(&[ON_HAND]);
        timed(|| black_box(self.scan(&[ON_HAND]))).0
    }

    fn chosen(&self, projection: &[usize]) -> RecordBatch {
        let is_chosen = BooleanArray::from(Vec::from_iter((0..ROWS).map(|nth| nth % self.every == 0)));
        filter_record_batch(&self.scan(projection), &is_chosen).unwrap()
    }

    fn restocked(&self, old: &RecordBatch) -> RecordBatch {
        let mut columns = old.columns().to_vec();
        columns[ON_HAND] = more(&columns[ON_HAND]);
        RecordBatch::try_new(old.schema(), columns).unwrap()
    }

    /// Gives the bytes of the new segments.
    fn write(&mut self, action: BulkAction, batch: RecordBatch) -> u64 {
        let mut write =
            Write::bulk(&self.store, SLICE, self.shape.clone(), Statement(0), action, &[batch]).unwrap();
        let sync = |path: String| {
            let file = std::fs::File::open(self.directory.path().join(path)).unwrap();
            file.sync_data().and_then(|()| file.metadata()).unwrap().len()
        };
        let bytes = write.files().into_iter().map(sync).sum();
        let planned =
            support::plan(&self.rows, &mut write, transaction(self.clock), Some(Timestamp(self.clock)));
        self.rows.apply(&planned.unwrap().change);
        bytes
    }

    fn resolve(&mut self, outcome: Outcome) {
        self.rows.apply(&Change::Resolve { transaction: transaction(self.clock), outcome });
        self.clock += 1;
    }

    fn commit(&mut self) {
        self.resolve(Outcome::Committed(Timestamp(self.clock + 1)));
        self.rows.apply(&Change::AdvanceHorizon(Timestamp(self.clock)));
    }

    /// Encoded as a segment's columns are, with no key index.
    fn save(&self, name: &str, batch: &RecordBatch) -> u64 {
        let mut properties = WriterProperties::builder().set_compression(Compression::LZ4_RAW);
        for field in batch.schema_ref().fields().iter().filter(|field| field.data_type().is_integer()) {
            properties = properties
                .set_column_dictionary_enabled(field.name().as_str().into(), false)
                .set_column_encoding(field.name().as_str().into(), Encoding::DELTA_BINARY_PACKED);
        }
        let file = std::fs::File::create(self.directory.path().join(name)).unwrap();
        let mut writer = ArrowWriter::try_new(file, batch.schema(), Some(properties.build())).unwrap();
        writer.write(batch).unwrap();
        let file = writer.into_inner().unwrap();
        file.sync_data().and_then(|()| file.metadata()).unwrap().len()
    }

    fn read(&self, name: &str) -> RecordBatch {
        let file = std::fs::File::open(self.directory.path().join(name)).unwrap();
        ParquetRecordBatchReader::try_new(file, ROWS as usize).unwrap().next().unwrap().unwrap()
    }
}
