//! What the model test cannot see: costs, layout, and damage.

mod added_columns;
mod expiry;
mod idle_tables;
mod indexes;
mod loads;
mod searches;
#[path = "../support/mod.rs"]
mod support;
mod versions;

use std::fs;
use std::ops::Bound::Included;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use support::{SLICE, transaction};
use tempfile::TempDir;
use understudy_host::real;
use understudy_placement::{Outcome, Statement, Timestamp};
use understudy_rows::Value::{Integer, Text};
use understudy_rows::{
    ColumnId, ColumnType, Condition, Filter, Row, TableId, TableShape, Test, batch_of, rows_of,
};
use understudy_storage::{
    AddedColumn, Admission, Applicant, Attempt, BulkAction, Change, Edit, Maintenance, Operation,
    Operations, Planned, Result, Settings, SliceRows, StorageError, Store, TableView, Write,
    write_as_parquet,
};

/// A table of (receipt, day, amount), keyed by receipt and ordered by day, with nothing cached
/// unless a test asks for that.
struct Sales {
    directory: TempDir,
    store: Arc<Store>,
    shape: Arc<TableShape>,
    rows: SliceRows,
    maintenance: Maintenance,
    now: u64,
}

impl Sales {
    fn new() -> Sales {
        Sales::with(Settings::tiny())
    }

    fn with(settings: Settings) -> Sales {
        Sales::caching(Settings { cache_bytes: 1, ..settings })
    }

    fn caching(settings: Settings) -> Sales {
        let directory = tempfile::tempdir().unwrap();
        let store = support::store(&real::disk(directory.path()), 1, settings);
        let columns = support::columns(&[ColumnType::Int64, ColumnType::Date, ColumnType::Int32]);
        let shape = Arc::new(TableShape {
            id: TableId(1),
            columns,
            key: vec![0],
            distribution: vec![0],
            spread: None,
            as_of: None,
            order: vec![1],
        });
        let rows = SliceRows::new(store.clone(), SLICE);
        Sales { directory, store, shape, rows, maintenance: Maintenance::default(), now: 0 }
    }

    fn bulk(
        &mut self,
        action: BulkAction,
        rows: impl IntoIterator<Item = [i64; 3]>,
    ) -> Result<Planned> {
        let batch = batch_of(&self.shape, &Vec::from_iter(rows.into_iter().map(row)))?;
        let mut write =
            Write::bulk(&self.store, SLICE, self.shape.clone(), Statement(1), action, &[batch])?;
        let planned = support::plan(&self.rows, &mut write, transaction(self.now), None)?;
        self.rows.apply(&planned.change);
        Ok(planned)
    }

    fn put(&mut self, values: [i64; 3]) {
        let mut write =
            Write::edits(self.shape.clone(), vec![(Statement(1), Edit::Put(row(values)))]).unwrap();
        let planned = support::plan(&self.rows, &mut write, transaction(self.now), None).unwrap();
        self.rows.apply(&planned.change);
    }

    /// Says whether the addition to the receipt's amount was admitted.
    fn add(&mut self, adder: u64, receipt: i64, amount: i128) -> bool {
        let columns = vec![AddedColumn { position: 2, bounds: i128::MIN..=i128::MAX }];
        let rows = vec![Operation::Add(vec![Integer(receipt)], vec![amount])];
        let operations = Operations { table: self.shape.clone(), columns, rows };
        let mut lookup = operations.lookup().unwrap();
        loop {
            let (statement, snapshot) = (Statement(1), Timestamp(self.now));
            let applicant = Applicant {
                transaction: transaction(adder),
                statement,
                snapshot,
                ranges: &[],
                heeds_pending_amounts: true,
            };
            match self.rows.plan_operations(&operations, &mut lookup, applicant).unwrap() {
                Attempt::Cold => lookup.fetch().unwrap(),
                Attempt::Ready(Admission::Admitted { change, .. }) => {
                    self.rows.apply(&change);
                    return true;
                }
                Attempt::Ready(_) => return false,
            }
        }
    }

    fn as_parquet(&self, path: &str) -> ParquetRecordBatchReaderBuilder<Bytes> {
        let (segment, mut parquet) = (fs::read(self.directory.path().join(path)), Vec::new());
        write_as_parquet(&segment.unwrap().into(), &mut parquet, Ok).unwrap();
        ParquetRecordBatchReaderBuilder::try_new(parquet.into()).unwrap()
    }

    fn commit(&mut self) {
        self.resolve(Outcome::Committed(Timestamp(self.now + 1)));
    }

    fn resolve(&mut self, outcome: Outcome) {
        self.rows.apply(&Change::Resolve { transaction: transaction(self.now), outcome });
        self.now += 1;
    }

    fn forget_the_past(&mut self) {
        self.rows.apply(&Change::AdvanceHorizon(Timestamp(self.now)));
    }

    fn maintain(&mut self, seconds: u64) {
        while let Some(job) = self
            .maintenance
            .next_job(&self.maintenance.candidates(&self.rows), Duration::from_secs(seconds))
        {
            let finished = job.run().unwrap();
            self.rows.apply(&self.rows.finish(&finished).unwrap());
        }
    }

    fn view(&self, snapshot: u64) -> Result<TableView> {
        self.rows.view(self.shape.clone(), Timestamp(snapshot), None, |_| false)
    }

    fn all(&self, snapshot: u64) -> Result<Vec<Row>> {
        self.view(snapshot)?.rows(&Filter::default())
    }
}

fn row(values: [i64; 3]) -> Row {
    values.map(Integer).to_vec()
}

#[test]
fn rolling_back_a_bulk_update_drops_its_files_and_keeps_the_old_ones() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..200).map(|n| [n, n / 10, 1])).unwrap();
    sales.commit();
    let (files, rows) = (sales.rows.files(), sales.all(1).unwrap());

    sales.bulk(BulkAction::Replace, (0..200).map(|n| [n, n / 10, 2])).unwrap();
    assert_eq!(sales.all(1).unwrap(), rows);
    sales.resolve(Outcome::Aborted);
    assert_eq!((sales.rows.files_in_use(), sales.all(2).unwrap()), (files, rows));
}

#[test]
fn the_before_images_of_a_bulk_update_go_when_the_horizon_passes() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..200).map(|n| [n, n / 10, 1])).unwrap();
    sales.commit();
    let (old_files, old_bytes) = (sales.rows.files(), sales.rows.size(sales.shape.id).bytes);
    sales.bulk(BulkAction::Replace, (0..200).map(|n| [n, n / 10, 2])).unwrap();
    assert!(
        sales.rows.undo_bytes_of(transaction(1)) > old_bytes,
        "pinned segments are accounted for"
    );
    sales.commit();

    sales.forget_the_past();
    assert!(sales.rows.files_in_use().iter().all(|file| !old_files.contains(file)));
    assert_eq!(sales.rows.undo_bytes(), 0);
    assert!(matches!(sales.all(1), Err(StorageError::SnapshotTooOld { .. })));
    assert!(matches!(
        sales.view(2).unwrap().changed(&Filter::default(), Timestamp(1)),
        Err(StorageError::SnapshotTooOld { .. })
    ));
}

#[test]
fn history_that_an_old_snapshot_holds_moves_from_memory_to_disk() {
    let mut sales =
        Sales::with(Settings { segment_rows: 4096, block_rows: 512, ..Settings::tiny() });
    for amount in 0..3000 {
        sales.put([amount % 3, 0, amount]);
        sales.commit();
        sales.maintain(0);
    }
    // A hidden position takes at most two bytes. A commit kept in memory takes two whole sets.
    let (state_bytes, size) =
        (sales.rows.snapshot().encode().bytes().len(), sales.rows.size(sales.shape.id));
    assert!(
        state_bytes < 3000 * 4 && size.segments < 12,
        "{state_bytes} bytes of state for {size:?}"
    );
    assert_eq!(sales.all(1).unwrap(), [row([0, 0, 0])]);
    assert_eq!(sales.all(1503).unwrap(), [row([0, 0, 1500]), row([1, 0, 1501]), row([2, 0, 1502])]);
}

#[test]
fn a_load_in_no_order_ends_up_in_order() {
    const SEGMENTS: i64 = 40;
    let mut sales =
        Sales::with(Settings { segment_rows: 1024, block_rows: 256, ..Settings::tiny() });
    for batch in 0..SEGMENTS * 4 {
        sales
            .bulk(
                BulkAction::Insert,
                (batch * 256..(batch + 1) * 256).map(|n| [n, n * 7919 % 730, 0]),
            )
            .unwrap();
        sales.maintain(0);
    }
    sales.commit();
    sales.maintain(10);

    let view = sales.view(1).unwrap();
    let segments_with = |day| {
        let test = Test::Between(Included(Integer(day)), Included(Integer(day)));
        view.parts(&Filter { conditions: vec![Condition { column: ColumnId(1), test }] }).len()
    };
    let most = (0..730).map(segments_with).max().unwrap();
    assert!(most <= 5, "one day is spread over {most} of {SEGMENTS} segments");
}

#[test]
fn among_hundreds_of_segments_every_row_is_found_through_changes_and_a_restart() {
    const ROWS: i64 = 400 * 64;
    let mut sales = Sales::new();
    for batch in 0..ROWS / 64 {
        sales
            .bulk(BulkAction::Insert, (batch * 64..(batch + 1) * 64).map(|n| [n, n / 100, 0]))
            .unwrap();
        // Leaves runs among the segments, whose rows belong with none of their neighbours'.
        if batch % 9 == 0 {
            sales.put([batch * 31, 1000 + batch, 1]);
        }
        sales.commit();
    }
    for step in 0..3 {
        let everything = sales.all(sales.now).unwrap();
        assert_eq!(everything.len() as i64, ROWS);
        let view = sales.view(sales.now).unwrap();
        for row in everything
            .iter()
            .filter(|row| row[2] == Integer(1))
            .chain(everything.iter().step_by(499))
        {
            let is = |at: u32| Condition {
                column: ColumnId(at),
                test: Test::OneOf(vec![row[at as usize].clone()]),
            };
            assert_eq!(
                view.rows(&Filter { conditions: vec![is(0), is(1)] }).unwrap(),
                std::slice::from_ref(row)
            );
        }
        for receipt in (0..ROWS).step_by(31 * 9) {
            let again = sales.bulk(BulkAction::Insert, [[receipt, 5000, 0]]);
            assert!(matches!(again, Err(StorageError::DuplicateKey { .. })), "{receipt}");
        }
        if step == 0 {
            sales.forget_the_past();
            sales.maintain(0);
        } else {
            sales.rows =
                SliceRows::restore(sales.store.clone(), SLICE, &sales.rows.snapshot().encode())
                    .unwrap();
        }
    }
}

#[test]
fn a_key_beyond_all_others_is_checked_without_reading_a_segment() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..200).map(|n| [n, n / 10, 1])).unwrap();
    sales.commit();
    fs::remove_dir_all(sales.directory.path().join(SLICE.to_string())).unwrap();
    let found = support::look_up(
        &sales.rows,
        &sales.shape,
        &[vec![Integer(200)]],
        transaction(1),
        Timestamp(1),
    );
    assert_eq!(found.unwrap()[0].row, None);
}

#[test]
fn a_statement_counts_each_key_once_and_an_insert_names_its_duplicate() {
    let mut sales = Sales::new();
    let first = sales.bulk(BulkAction::Replace, [[1, 0, 0], [2, 0, 0], [1, 0, 9]]).unwrap();
    let second = sales.bulk(BulkAction::Replace, [[2, 0, 9], [3, 0, 9]]).unwrap();
    assert_eq!([first.affected, first.repeated, second.affected, second.repeated], [2, 1, 1, 1]);
    let duplicate = sales.bulk(BulkAction::Insert, (3..100).map(|n| [n, 0, 0]));
    assert!(matches!(duplicate, Err(StorageError::DuplicateKey { key }) if key == [Integer(3)]));
    sales.commit();
    assert_eq!(sales.all(1).unwrap(), [row([1, 0, 9]), row([2, 0, 9]), row([3, 0, 9])]);
}

#[test]
fn rows_that_do_not_fit_are_refused_before_they_can_be_logged() {
    let shape = Sales::new().shape;
    for bad in
        [vec![Integer(1)], row([1, 0, 1 << 40]), vec![Text("1".into()), Integer(0), Integer(0)]]
    {
        assert!(matches!(
            Write::edits(shape.clone(), vec![(Statement(1), Edit::Put(bad))]),
            Err(StorageError::Value(_))
        ));
    }
}

#[test]
fn damage_to_any_byte_is_named_and_never_gives_a_wrong_row() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..20).map(|n| [n, n / 10, n * n])).unwrap();
    sales.commit();
    let keys = Vec::from_iter((0..20).map(|n| vec![Integer(n)]));
    let read = || {
        Ok((
            sales.all(1)?,
            support::look_up(&sales.rows, &sales.shape, &keys, transaction(1), Timestamp(1))?,
        ))
    };
    let (file, expected) = (sales.rows.files().remove(0), read().unwrap());
    let on_disk = sales.directory.path().join(&file);
    let intact = fs::read(&on_disk).unwrap();

    for offset in 0..intact.len() {
        let mut damaged = intact.clone();
        damaged[offset] ^= 0x10;
        fs::write(&on_disk, damaged).unwrap();
        assert!(!sales.store.is_intact(&file, &file).unwrap());
        match read() {
            Ok(rows) => assert_eq!(rows, expected),
            Err(StorageError::Damaged { path, .. }) => assert_eq!(path, file),
            Err(other) => panic!("{other}"),
        }
    }
    fs::write(&on_disk, intact).unwrap();
    assert!(sales.store.is_intact(&file, &file).unwrap());
    assert!(!sales.store.is_intact("slice-0/another.segment", &file).unwrap());
    assert_eq!(read().unwrap(), expected);
}

#[test]
fn another_systems_file_of_the_same_name_is_damaged() {
    let [ours, theirs] = [1, 7].map(|amount| {
        let mut sales = Sales::new();
        sales.bulk(BulkAction::Insert, (0..20).map(|n| [n, n / 10, amount])).unwrap();
        sales.commit();
        sales
    });
    let file = ours.rows.files().remove(0);
    assert!(ours.store.is_intact(&file, &file).unwrap());
    fs::copy(theirs.directory.path().join(&file), ours.directory.path().join(&file)).unwrap();
    assert!(!ours.store.is_intact(&file, &file).unwrap());
}

#[test]
fn a_segment_becomes_parquet_with_nothing_but_its_file() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..20).map(|n| [n, 20 - n, 0])).unwrap();
    let batches = sales.as_parquet(&sales.rows.files()[0]).build().unwrap();
    let rows: Vec<Row> = batches.flat_map(|batch| rows_of(&batch.unwrap()).unwrap()).collect();
    assert_eq!(rows, Vec::from_iter((0..20).rev().map(|n| row([n, 20 - n, 0]))));
}

/// Receipts in no order, so that each day's segment covers nearly the whole range of keys.
fn scattered(day: i64) -> impl Iterator<Item = [i64; 3]> {
    (day * 64..(day + 1) * 64).map(move |n| [n * 7919 % 1_000_003, day, 1])
}

fn of_receipt(receipt: i64) -> Filter {
    let test = Test::one_of(vec![Integer(receipt)]);
    Filter { conditions: vec![Condition { column: ColumnId(0), test }] }
}

fn is_index(path: &&String) -> bool {
    path.ends_with(".index")
}

#[test]
fn a_key_that_is_unrelated_to_the_order_is_found_without_reading_most_segments() {
    let mut sales = Sales::with(Settings { index_segments: 4, ..Settings::tiny() });
    for day in 0..150 {
        sales.bulk(BulkAction::Insert, scattered(day)).unwrap();
        sales.commit();
        sales.maintain(0);
    }
    let mut segments = sales.rows.files();
    segments.retain(|path| !is_index(&path));
    assert_eq!(segments.len(), 150);
    // Whatever read one of these would now fail.
    let kept = 70;
    for (_, path) in segments[..140].iter().enumerate().filter(|(day, _)| *day != kept) {
        fs::remove_file(sales.directory.path().join(path)).unwrap();
    }
    let [receipt, ..] = scattered(kept as i64).nth(5).unwrap();
    let duplicate = sales.bulk(BulkAction::Insert, [[receipt, 0, 0]]);
    assert!(matches!(duplicate, Err(StorageError::DuplicateKey { .. })));
    sales.bulk(BulkAction::Insert, scattered(150)).unwrap();
    sales.put([receipt, 150, 2]);
    sales.commit();
    let rows = |snapshot| sales.view(snapshot).unwrap().rows(&of_receipt(receipt)).unwrap();
    assert_eq!([rows(150), rows(151)], [[row([receipt, 70, 1])], [row([receipt, 150, 2])]]);
}

#[test]
fn a_tablet_index_is_built_only_where_it_helps_and_goes_with_its_segments() {
    let index_files = |sales: &Sales| sales.rows.files().iter().filter(is_index).count();
    let (mut ordered, mut unordered) = (Sales::new(), Sales::new());
    for day in 0..40 {
        ordered.bulk(BulkAction::Insert, (0..64).map(|n| [day * 64 + n, day, 1])).unwrap();
        unordered.bulk(BulkAction::Insert, scattered(day)).unwrap();
        for sales in [&mut ordered, &mut unordered] {
            sales.commit();
            sales.maintain(0);
        }
    }
    assert_eq!(index_files(&ordered), 0);
    assert!(index_files(&unordered) > 10);

    let (path, first) = (unordered.directory.path().to_owned(), scattered(0).next().unwrap());
    let files =
        Vec::from_iter(unordered.rows.files().iter().filter(is_index).map(|it| path.join(it)));
    let saved = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    files.iter().zip(&saved).for_each(|(file, it)| fs::write(file, vec![0; it.len()]).unwrap());
    let damaged = unordered.bulk(BulkAction::Insert, [first]);
    assert!(matches!(damaged, Err(StorageError::Damaged { path, .. }) if is_index(&&path)));
    assert_eq!(unordered.view(40).unwrap().rows(&of_receipt(first[0])).unwrap(), [row(first)]);
    files.iter().zip(&saved).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());

    let in_order = (0..40).flat_map(scattered).map(|[receipt, ..]| [receipt, receipt, 1]);
    unordered.bulk(BulkAction::Replace, in_order).unwrap();
    unordered.commit();
    unordered.forget_the_past();
    unordered.maintain(0);
    assert_eq!(index_files(&unordered), 0);
}

#[test]
fn a_row_that_never_leaves_escrow_is_flushed_compacted_and_restored_like_any_other() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..200).map(|n| [n, n / 10, 0])).unwrap();
    sales.commit();
    assert!(sales.add(1_000, 7, 10_000));
    for _ in 0..500 {
        assert!(sales.add(sales.now, 7, 1));
        sales.commit();
        sales.maintain(0);
    }
    let recent_rows = sales.rows.size(sales.shape.id).recent_rows;
    assert!(recent_rows <= Settings::tiny().flush_rows as u64, "{recent_rows}");

    let outcome = Outcome::Committed(Timestamp(100));
    sales.rows.apply(&Change::Resolve { transaction: transaction(1_000), outcome });
    let saved = sales.rows.snapshot();
    sales.rows = SliceRows::restore(sales.store.clone(), SLICE, &saved.encode()).unwrap();
    for (snapshot, amount) in [(99, 98), (100, 10_099), (500, 10_499), (501, 10_500)] {
        let mut view = sales.view(snapshot).unwrap();
        view.add_amounts(&[Filter::default()]).unwrap();
        let mut rows = view.rows(&Filter::default()).unwrap();
        rows.sort();
        assert_eq!((rows.len(), &rows[7]), (200, &row([7, 0, amount])));

        let shape = TableShape { as_of: Some(u64::MAX), ..TableShape::clone(&sales.shape) };
        let mut view = sales.rows.view(shape.into(), Timestamp(snapshot), None, |_| false).unwrap();
        view.add_amounts(&[Filter::default()]).unwrap();
        let (versions, mut alive) = (view.versions(Timestamp(50), false).unwrap(), Vec::new());
        for (batch, lifetimes) in versions.batches().map(Result::unwrap) {
            let all = rows_of(&batch).unwrap().into_iter().zip(lifetimes);
            alive.extend(all.filter(|it| it.1.contains(&Timestamp(snapshot))).map(|it| it.0));
        }
        assert_eq!(alive, [row([7, 0, amount])]);
    }
    // No stored version has this amount, but a reader at 200 saw it, and it has changed since.
    let test = Test::one_of(vec![Integer(10_199)]);
    let seen = Filter { conditions: vec![Condition { column: ColumnId(2), test }] };
    assert!(sales.view(201).unwrap().changed(&seen, Timestamp(200)).unwrap());
    assert!(!sales.view(200).unwrap().changed(&seen, Timestamp(200)).unwrap());
    sales.forget_the_past();
    assert_eq!(sales.rows.undo_bytes(), 0);
}

#[test]
fn an_addition_is_refused_if_a_fold_could_overflow_or_lose_a_column() {
    let mut sales = Sales::new();
    sales.put([1, 0, 0]);
    sales.commit();
    assert!(sales.add(1, 1, i32::MAX.into()) && sales.add(2, 1, -5));
    assert!(!sales.add(3, 1, 1) && !sales.add(3, 1, i128::MIN));
    let wider = support::columns(&[ColumnType::Text; 4]).remove(3);
    Arc::make_mut(&mut sales.shape).columns.push(wider);
    assert!(!sales.add(3, 1, -1));
}

#[test]
fn a_long_history_takes_few_files_and_current_reads_open_none_of_them() {
    let mut sales = Sales::with(Settings { segment_rows: 1024, ..Settings::tiny() });
    let advance = |sales: &mut Sales, history_horizon| {
        let (horizon, history_horizon) = (Timestamp(sales.now), Timestamp(history_horizon));
        sales.rows.apply(&Change::AdvanceHorizons { horizon, history_horizon });
        sales.maintain(sales.now);
    };
    for round in 1..=300 {
        sales.bulk(BulkAction::Replace, (0..10).map(|n| [n, n, round])).unwrap();
        sales.commit();
        advance(&mut sales, 0);
    }
    assert!(sales.rows.archived_files().count() < 30);
    assert_eq!(sales.view(300).unwrap().parts(&Filter::default()).len(), 1);
    for round in 1..=300 {
        let earlier = Arc::new(TableShape { as_of: Some(round), ..(*sales.shape).clone() });
        let view = sales.rows.view(earlier, Timestamp(300), None, |_| false).unwrap();
        let mut rows = view.rows(&Filter::default()).unwrap();
        rows.sort();
        assert_eq!(rows, Vec::from_iter((0..10).map(|n| row([n, n, round as i64]))));
    }
    advance(&mut sales, 300);
    assert_eq!(sales.rows.files_in_use().len(), 1);
}

/// A table whose rows have had the amounts 1, 2 and 3, from the timestamps of those numbers.
fn with_three_versions() -> Sales {
    let mut sales = Sales::new();
    for round in 1..=3 {
        sales.bulk(BulkAction::Replace, (0..10).map(|n| [n, n, round])).unwrap();
        sales.commit();
    }
    sales
        .rows
        .apply(&Change::AdvanceHorizons { horizon: Timestamp(3), history_horizon: Timestamp(0) });
    sales
}

fn rows_as_of(sales: &Sales, timestamp: u64) -> Result<Vec<Row>> {
    let earlier = Arc::new(TableShape { as_of: Some(timestamp), ..(*sales.shape).clone() });
    sales.rows.view(earlier, Timestamp(sales.now), None, |_| false)?.rows(&Filter::default())
}

#[test]
fn history_that_has_been_cut_or_dropped_is_refused_and_never_found_empty() {
    let mut sales = with_three_versions();
    let (table, before) = (sales.shape.id, Timestamp(2));
    assert_eq!(sales.rows.archived_files().count(), 2);
    assert!(sales.rows.has_history_before(table, before));
    sales.rows.apply(&Change::CutHistory { table, before });
    assert!(!sales.rows.has_history_before(table, before));
    assert_eq!(sales.rows.archived_files().count(), 1);
    assert!(matches!(rows_as_of(&sales, 1), Err(StorageError::SnapshotTooOld { .. })));
    assert_eq!(rows_as_of(&sales, 2).unwrap().len(), 10);

    sales.rows.apply(&Change::DropTable(table));
    for history_horizon in [1, 1, 2, 2].map(Timestamp) {
        sales.rows.apply(&Change::AdvanceHorizons { horizon: Timestamp(3), history_horizon });
        assert!(matches!(rows_as_of(&sales, 2), Err(StorageError::SnapshotTooOld { .. })));
    }
}

#[test]
fn short_histories_of_many_segments_leave_memory_under_an_old_snapshot() {
    let mut sales = Sales::with(Settings { recent_bytes: 4 << 10, ..Settings::tiny() });
    sales.bulk(BulkAction::Insert, (0..1280).map(|n| [n, n, 0])).unwrap();
    sales.commit();
    for n in (0..1280).step_by(8) {
        sales.put([n, n, 1]);
        sales.commit();
        sales.maintain(1);
    }
    assert!(sales.rows.history_memory() < 12 << 10, "{}", sales.rows.history_memory());
    let mut rows = sales.view(1).unwrap().rows(&Filter::default()).unwrap();
    rows.sort();
    assert_eq!(rows, Vec::from_iter((0..1280).map(|n| row([n, n, 0]))));
}

/// The first table has a full run to flush whenever a job is chosen.
#[test]
fn a_busy_table_does_not_keep_another_from_being_flushed() {
    let mut sales = Sales::new();
    let busy = sales.shape.clone();
    let other = Arc::new(TableShape { id: TableId(2), ..(*busy).clone() });
    for round in 0..40 {
        for shape in [&busy, &other] {
            sales.shape = shape.clone();
            (0..Settings::tiny().flush_rows as i64)
                .for_each(|n| sales.put([round * 100 + n, 0, 0]));
        }
        sales.commit();
        let candidates = sales.maintenance.candidates(&sales.rows);
        let job = sales.maintenance.next_job(&candidates, Duration::ZERO).unwrap();
        sales.rows.apply(&sales.rows.finish(&job.run().unwrap()).unwrap());
        assert!(!sales.rows.is_backlogged(other.id), "in round {round}");
    }
}
