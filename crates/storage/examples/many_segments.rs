//! Measures a tablet of very many segments whose key is unrelated to its order, before and after
//! its tablet index is built. The cache is small, as it is beside a full-size worker's rows.
//!
//! `cargo run --release -p understudy-storage --example many_segments [SEGMENTS [ROWS_EACH [N]]]`
//!
//! N is how many sections are merged at once.

#[path = "../tests/support/mod.rs"]
mod support;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use support::{SLICE, transaction};
use understudy_host::real;
use understudy_placement::{Outcome, Statement, Timestamp};
use understudy_rows::Value::Integer;
use understudy_rows::{ColumnId, ColumnType, Condition, Filter, TableId, TableShape, Test};
use understudy_storage::{BulkAction, Change, Maintenance, Settings, SliceRows, Store, Write};

/// The `understudy` binary's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TIME_FOR_EACH: Duration = Duration::from_secs(3);

/// An odd multiplier gives each row a different key, in no order.
fn key_of(nth: i64) -> i64 {
    nth.wrapping_mul(0x1e37_79b9_7f4a_7c15)
}

struct Tablet {
    store: Arc<Store>,
    shape: Arc<TableShape>,
    rows: SliceRows,
    count: i64,
    clock: u64,
}

fn main() {
    let argument =
        |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().unwrap());
    let (segments, segment_rows, index_segments) =
        (argument(1, 19_000), argument(2, 2048), argument(3, 16));
    let directory = tempfile::tempdir().unwrap();
    let settings =
        Settings { segment_rows, index_segments, cache_bytes: 8 << 20, ..Settings::default() };
    let store = support::store(&real::disk(directory.path()), 1, settings);
    let shape = Arc::new(TableShape {
        id: TableId(1),
        columns: support::columns(&[ColumnType::Int64; 2]),
        key: vec![0],
        distribution: vec![0],
        spread: None,
        as_of: None,
        order: vec![1],
    });
    let rows = SliceRows::new(store.clone(), SLICE);
    let mut tablet = Tablet { store, shape, rows, count: 0, clock: 0 };
    tablet.insert((segments * segment_rows) as i64);
    tablet.measure();

    let (mut maintenance, started, mut jobs, mut written) =
        (Maintenance::default(), Instant::now(), 0, 0);
    while let Some(job) =
        maintenance.next_job(&maintenance.candidates(&tablet.rows), Duration::ZERO)
    {
        let finished = job.run().unwrap();
        let bytes = |path: &String| directory.path().join(path).metadata().unwrap().len();
        (jobs, written) = (jobs + 1, written + finished.files().iter().map(bytes).sum::<u64>());
        tablet.rows.apply(&tablet.rows.finish(&finished).unwrap());
    }
    println!("{jobs} jobs wrote {written} bytes in {:.1?}", started.elapsed());
    tablet.measure();
}

impl Tablet {
    fn insert(&mut self, count: i64) {
        let numbers = self.count..self.count + count;
        let columns =
            [numbers.clone().map(key_of).collect(), Int64Array::from_iter_values(numbers)];
        let columns = columns.map(|column| Arc::new(column) as ArrayRef).into();
        let batch = RecordBatch::try_new(self.shape.schema(), columns).unwrap();
        let (shape, by) = (self.shape.clone(), transaction(self.clock));
        let write =
            Write::bulk(&self.store, SLICE, shape, Statement(1), BulkAction::Insert, &[batch]);
        let planned = support::plan(&self.rows, &mut write.unwrap(), by, None).unwrap();
        (self.count, self.clock) = (self.count + count, self.clock + 1);
        let now = Timestamp(self.clock);
        self.rows.apply(&planned.change);
        self.rows.apply(&Change::Resolve { transaction: by, outcome: Outcome::Committed(now) });
        self.rows.apply(&Change::AdvanceHorizon(now));
    }

    fn measure(&mut self) {
        println!("{:?}", self.rows.size(self.shape.id));
        self.time("insert a row", |tablet, _| tablet.insert(1));
        self.time("insert 1,000 rows", |tablet, _| tablet.insert(1000));
        self.time("look up an old row, to change it", |tablet, key| {
            let Tablet { rows, shape, clock, .. } = tablet;
            let found = support::look_up(
                rows,
                shape,
                &[vec![Integer(key)]],
                transaction(*clock),
                Timestamp(*clock),
            );
            assert!(found.unwrap()[0].row.is_some());
        });
        self.time("read an old row", |tablet, key| {
            let test = Test::one_of(vec![Integer(key)]);
            let filter = Filter { conditions: vec![Condition { column: ColumnId(0), test }] };
            let view =
                tablet.rows.view(tablet.shape.clone(), Timestamp(tablet.clock), None, |_| false);
            assert_eq!(view.unwrap().rows(&filter).unwrap().len(), 1);
        });
    }

    /// `work` is given the key of some old row.
    fn time(&mut self, label: &str, work: impl Fn(&mut Tablet, i64)) {
        let (started, mut done, old) = (Instant::now(), 0, self.count);
        while started.elapsed() < TIME_FOR_EACH && done < 200 {
            work(self, key_of(i64::from(done) * 1_000_003 % old));
            done += 1;
        }
        println!("{label:36} {:10.1?}", started.elapsed() / done);
    }
}
