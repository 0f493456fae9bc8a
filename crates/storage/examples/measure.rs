//! Measures one slice's storage, on one thread, at the size that the `box` profile gives it.
//!
//! `cargo run --release -p understudy-storage --example measure`

#[path = "../tests/support/mod.rs"]
mod support;

use std::hint::black_box;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{SLICE, transaction};
use understudy_host::{Disk, real};
use understudy_placement::{Outcome, Statement, Timestamp};
use understudy_rows::ColumnType::{Date, Int16, Int32, Int64, Numeric, Timestamp as Moment};
use understudy_rows::Value::{Integer, Numeric as Cents};
use understudy_rows::{ColumnId, Condition, Filter, Row, TableId, TableShape, Test, batch_of};
use understudy_storage::{
    BulkAction, Change, Edit, Maintenance, Settings, SliceRows, Store, Write,
};

/// The `understudy` binary's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECEIPTS: i64 = 210_000;
const LINES: i64 = 10;
const DAYS: i64 = 730;
const STORES: i64 = 400;
const PRODUCTS: i64 = 50_000;
const STOCK_ROWS: i64 = 416_000;
const LOAD_BATCH_ROWS: usize = 64 << 10;

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let mut slice = Slice::new(real::disk(directory.path()));
    let money = Numeric { precision: 12, scale: 2 };
    let columns = support::columns(&[Int64, Int16, Date, Moment, Int32, Int32, Int32, money]);
    let sales = Arc::new(TableShape {
        id: TableId(1),
        columns,
        key: vec![0, 1],
        distribution: vec![0],
        spread: None,
        as_of: None,
        order: vec![2, 4],
    });
    let columns = support::columns(&[Int32, Int32, Int32, Moment]);
    let stock = Arc::new(TableShape {
        id: TableId(2),
        columns,
        key: vec![0, 1],
        distribution: vec![0, 1],
        spread: None,
        as_of: None,
        order: vec![0, 1],
    });

    // A stride that shares no factor with the count visits every receipt, far out of order.
    let shuffled: Vec<Row> =
        (0..RECEIPTS).flat_map(|nth| slice.receipt(nth * 100_003 % RECEIPTS)).collect();
    slice.load("load unsorted sale lines", &sales, BulkAction::Insert, &shuffled);
    slice.load(
        "load stock",
        &stock,
        BulkAction::Insert,
        &Vec::from_iter((0..STOCK_ROWS).map(stock_row)),
    );
    slice.settle("compact after the load");
    slice.describe(&sales);

    slice.feed(&sales, &stock);
    slice.describe(&sales);
    slice.describe(&stock);
    slice.reads(&sales, &stock);
    slice.load(
        "replace every stock row",
        &stock,
        BulkAction::Replace,
        &Vec::from_iter((0..STOCK_ROWS).map(stock_row)),
    );

    let started = Instant::now();
    let encoded = slice.rows.snapshot().encode();
    println!(
        "{:44} {:10.1?} for {} bytes",
        "encode a snapshot",
        started.elapsed(),
        encoded.bytes().len()
    );
}

fn stock_row(nth: i64) -> Row {
    vec![Integer(nth % STORES), Integer(nth / STORES * 48), Integer(nth * 7919 % 500), Integer(0)]
}

struct Slice {
    disk: Arc<dyn Disk>,
    store: Arc<Store>,
    rows: SliceRows,
    maintenance: Maintenance,
    random: ChaCha8Rng,
    clock: u64,
    seconds: u64,
}

impl Slice {
    fn new(disk: Arc<dyn Disk>) -> Slice {
        let store = support::store(&disk, 1, Settings::default());
        let (rows, random) = (SliceRows::new(store.clone(), SLICE), ChaCha8Rng::seed_from_u64(1));
        Slice {
            disk,
            store,
            rows,
            maintenance: Maintenance::default(),
            random,
            clock: 0,
            seconds: 0,
        }
    }

    fn zipf(&mut self, count: i64) -> i64 {
        (count as f64).powf(self.random.random()) as i64 - 1
    }

    fn receipt(&mut self, nth: i64) -> Vec<Row> {
        let (day, store) = ((nth * DAYS / RECEIPTS).min(DAYS), self.zipf(STORES));
        let moment = (day * 86_400 + self.random.random_range(0..86_400)) * 1_000_000;
        let line = |line| {
            let (product, quantity) = (self.zipf(PRODUCTS), self.random.random_range(1..6));
            let integers = [nth * 48, line, day, moment, store, product, quantity].map(Integer);
            integers.into_iter().chain([Cents((quantity * (product * 37 % 2000)).into())]).collect()
        };
        (0..LINES).map(line).collect()
    }

    fn write(&mut self, mut write: Write) {
        let planned = support::plan(
            &self.rows,
            &mut write,
            transaction(self.clock),
            Some(Timestamp(self.clock)),
        );
        self.rows.apply(&planned.unwrap().change);
    }

    fn commit(&mut self) {
        let outcome = Outcome::Committed(Timestamp(self.clock + 1));
        self.rows.apply(&Change::Resolve { transaction: transaction(self.clock), outcome });
        self.clock += 1;
    }

    fn load(&mut self, name: &str, shape: &Arc<TableShape>, action: BulkAction, rows: &[Row]) {
        let (mut building, mut planning) = (Duration::ZERO, Duration::ZERO);
        for batch in rows.chunks(LOAD_BATCH_ROWS).map(|rows| batch_of(shape, rows).unwrap()) {
            let started = Instant::now();
            let write =
                Write::bulk(&self.store, SLICE, shape.clone(), Statement(0), action, &[batch])
                    .unwrap();
            let built = Instant::now();
            self.write(write);
            (building, planning) = (building + (built - started), planning + built.elapsed());
        }
        let (undo, started) = (self.rows.undo_bytes(), Instant::now());
        self.commit();
        let (rows, committing) = (rows.len(), started.elapsed());
        println!(
            "{name:44} {rows} rows: build {building:.0?}, search {planning:.0?}, \
             commit {committing:.0?}, undo {undo} bytes"
        );
    }

    /// Runs the jobs that are due. Returns how many there were and the longest that one held the
    /// lock.
    fn maintain(&mut self) -> (u32, Duration) {
        let (mut jobs, mut longest) = (0, Duration::ZERO);
        while let Some(job) = self
            .maintenance
            .next_job(&self.maintenance.candidates(&self.rows), Duration::from_secs(self.seconds))
        {
            let (finished, started) = (job.run().unwrap(), Instant::now());
            self.rows.apply(&self.rows.finish(&finished).unwrap());
            (jobs, longest) = (jobs + 1, longest.max(started.elapsed()));
        }
        (jobs, longest)
    }

    fn settle(&mut self, name: &str) {
        let (started, before) = (Instant::now(), self.bytes_written());
        self.rows.apply(&Change::AdvanceHorizon(Timestamp(self.clock)));
        let busy = self.maintain().0;
        self.seconds += 10;
        let (jobs, written) = (busy + self.maintain().0, self.bytes_written() - before);
        println!(
            "{name:44} {:10.1?} for {jobs} jobs, writing {written} bytes after {before}",
            started.elapsed()
        );
    }

    /// No file is ever deleted here, so this is what the directory holds.
    fn bytes_written(&self) -> u64 {
        let size =
            |name: &String| self.disk.open(&format!("{SLICE}/{name}")).unwrap().size().unwrap();
        self.disk.list(&SLICE.to_string()).unwrap().iter().map(size).sum()
    }

    fn describe(&self, shape: &TableShape) {
        println!("{:44} {:?}", shape.id.to_string(), self.rows.size(shape.id));
    }

    /// Twenty minutes of baskets, with a horizon that trails by five seconds.
    fn feed(&mut self, sales: &Arc<TableShape>, stock: &Arc<TableShape>) {
        const BASKETS_A_SECOND: i64 = 52;
        const BASKETS: i64 = 1200 * BASKETS_A_SECOND;
        let (mut writing, mut maintaining, mut longest) = Default::default();
        let (before, add) =
            (self.bytes_written(), |sum: &mut Duration, since: Instant| *sum += since.elapsed());
        for nth in 0..BASKETS {
            let lines = self.receipt(RECEIPTS + nth);
            let levels: Vec<Row> = (0..LINES).map(|_| stock_row(self.zipf(STOCK_ROWS))).collect();
            let keys: Vec<_> = levels.iter().map(|row| stock.key_of(row)).collect();
            let started = Instant::now();
            black_box(
                support::look_up(&self.rows, stock, &keys, transaction(0), Timestamp(self.clock))
                    .unwrap(),
            );
            for (shape, rows) in [(sales, lines), (stock, levels)] {
                let edits = rows.into_iter().map(|row| (Statement(0), Edit::Put(row)));
                self.write(Write::edits(shape.clone(), edits.collect()).unwrap());
            }
            self.commit();
            add(&mut writing, started);
            if nth % BASKETS_A_SECOND == 0 {
                let started = Instant::now();
                self.seconds += 1;
                self.rows.apply(&Change::AdvanceHorizon(Timestamp(
                    self.clock.saturating_sub(5 * BASKETS_A_SECOND as u64),
                )));
                longest = self.maintain().1.max(longest);
                add(&mut maintaining, started);
            }
        }
        let (each, written) = (writing / BASKETS as u32, self.bytes_written() - before);
        println!("{:44} {each:10.1?}", "a basket: 10 lookups, 20 puts, commit");
        println!(
            "{:44} {maintaining:10.1?}, {written} bytes, lock held {longest:.1?} at most",
            "maintenance for 20 minutes of baskets"
        );
    }

    fn reads(&mut self, sales: &Arc<TableShape>, stock: &Arc<TableShape>) {
        let is = |column, value| Condition {
            column: ColumnId(column),
            test: Test::one_of(vec![Integer(value)]),
        };
        let days = |from, count| Condition {
            column: ColumnId(2),
            test: Test::Between(Included(Integer(from)), Excluded(Integer(from + count))),
        };
        let now = Timestamp(self.clock);
        let look_up = |rows: &SliceRows, shape, key| {
            support::look_up(rows, shape, &[key], transaction(0), now).unwrap().len()
        };
        let scan = |rows: &SliceRows, shape: &Arc<TableShape>, projection: &[usize], conditions| {
            let view = rows.view(shape.clone(), now, None, |_| false).unwrap();
            view.scan(projection, &Filter { conditions })
                .map(|batch| batch.unwrap().num_rows())
                .sum()
        };
        let whole = Vec::from_iter(0..sales.columns.len());

        self.time("look up a stock row", |rows, nth| {
            look_up(rows, stock, stock.key_of(&stock_row(nth % STOCK_ROWS)))
        });
        self.time("look up a new sale line", |rows, nth| {
            look_up(rows, sales, vec![Integer((1 << 40) + nth), Integer(0)])
        });
        self.time("read a stock row", |rows, nth| {
            scan(rows, stock, &[2], vec![is(0, nth % STORES), is(1, nth % 1000 * 48)])
        });
        self.time("read the hottest stock row", |rows, _| {
            scan(rows, stock, &[2], vec![is(0, 0), is(1, 0)])
        });
        self.time("read a receipt", |rows, nth| {
            scan(rows, sales, &whole, vec![is(0, nth % RECEIPTS * 48)])
        });
        self.time("one store's week", |rows, nth| {
            scan(rows, sales, &[6, 7], vec![is(4, nth % STORES), days(nth % 700, 7)])
        });
        self.time("one store today", |rows, nth| {
            scan(rows, sales, &[6, 7], vec![is(4, nth % STORES), days(DAYS, 1)])
        });
        self.time("one product today", |rows, nth| {
            scan(rows, sales, &[6, 7], vec![is(5, nth % 5000), days(DAYS, 1)])
        });
        self.time("one product's quarter", |rows, nth| {
            scan(rows, sales, &[6, 7], vec![is(5, nth % 5000), days(nth % 600, 90)])
        });
        self.time("all sale lines, two columns", |rows, _| scan(rows, sales, &[6, 7], vec![]));
        self.time("all stock, two columns", |rows, _| scan(rows, stock, &[0, 2], vec![]));

        let uncached =
            support::store(&self.disk, 2, Settings { cache_bytes: 1, ..Settings::default() });
        let uncached = SliceRows::restore(uncached, SLICE, &self.rows.snapshot().encode()).unwrap();
        self.time("uncached: read a receipt", |_, nth| {
            scan(&uncached, sales, &whole, vec![is(0, nth % RECEIPTS * 48)])
        });
        self.time("uncached: all sale lines, two columns", |_, _| {
            scan(&uncached, sales, &[6, 7], vec![])
        });
    }

    /// Prints the median time of `work`, after a first pass has warmed the cache, and its mean
    /// count of rows.
    fn time(&self, name: &str, work: impl Fn(&SliceRows, i64) -> usize) {
        let argument = |nth: i64| nth * 7_368_787;
        let started = Instant::now();
        let calls = (0..20_000)
            .take_while(|&nth| {
                black_box(work(&self.rows, argument(nth))) < usize::MAX
                    && started.elapsed().as_millis() < 500
            })
            .count();
        let timed = |nth| {
            let started = Instant::now();
            let rows = work(&self.rows, argument(nth));
            (started.elapsed(), rows)
        };
        let (mut times, rows): (Vec<_>, Vec<_>) = (0..=calls as i64).map(timed).unzip();
        times.sort();
        println!(
            "{name:44} {:10.1?} for {} rows",
            times[calls / 2],
            rows.iter().sum::<usize>() / rows.len()
        );
    }
}
