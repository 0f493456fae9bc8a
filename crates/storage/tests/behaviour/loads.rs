//! What an uncommitted load holds in memory, and the segments that it leaves.

use super::*;

const SEGMENT_ROWS: i64 = 16 << 10;
const SEGMENTS: i64 = 8;

/// Loads batches that each cover the whole range of days, and lets them be merged and sorted.
fn loaded(batch_rows: i64, has_many_statements: bool) -> Sales {
    let mut sales = Sales::with(Settings { segment_rows: 16 << 10, ..Settings::default() });
    for nth in 0..SEGMENTS * SEGMENT_ROWS / batch_rows {
        let rows = Vec::from_iter((0..batch_rows).map(|n| row([nth * batch_rows + n, n, 0])));
        let (shape, batch) = (sales.shape.clone(), batch_of(&sales.shape, &rows).unwrap());
        let (statement, action) =
            (Statement(if has_many_statements { 1 + nth as u32 } else { 1 }), BulkAction::Insert);
        let mut write =
            Write::bulk(&sales.store, SLICE, shape, statement, action, &[batch]).unwrap();
        let planned = support::plan(&sales.rows, &mut write, transaction(0), None).unwrap();
        sales.rows.apply(&planned.change);
    }
    sales.maintain(1);
    sales
}

#[test]
fn a_load_takes_no_memory_for_each_row_before_its_commit_or_after() {
    let one_bit_a_row = (SEGMENTS * SEGMENT_ROWS / 8) as u64;
    for (batches_a_segment, has_many_statements) in [(1, false), (4, false), (1, true)] {
        let mut sales = loaded(SEGMENT_ROWS / batches_a_segment, has_many_statements);
        let journal = sales.rows.journal_memory_of(transaction(0));
        assert!(journal < one_bit_a_row / 4, "{journal}");
        // That is an estimate. The size of a checkpoint shows how the sets are really held.
        let size = |sales: &Sales| sales.rows.snapshot().encode().bytes().len();
        let uncommitted = size(&sales);
        sales.commit();
        assert!(sales.rows.history_memory() < one_bit_a_row / 8);
        sales.forget_the_past();
        assert!(((uncommitted - size(&sales)) as u64) < one_bit_a_row / 8);
        assert_eq!(sales.rows.size(sales.shape.id).rows as i64, SEGMENTS * SEGMENT_ROWS);
    }
}

#[test]
fn an_order_that_brings_the_wide_rows_together_does_not_put_them_in_one_segment() {
    const FULL: usize = 256;
    const BODY_BYTES: usize = 8 << 10;
    let mut sales = Sales::with(Settings { segment_rows: FULL, ..Settings::tiny() });
    Arc::make_mut(&mut sales.shape).columns[2].column_type = ColumnType::Text;
    let message = |id: i64| {
        let body = "x".repeat(if id % 50 == 19 { BODY_BYTES } else { 1 });
        vec![Integer(id), Integer(id % 50), Text(body)]
    };
    for first in (0..8_000).step_by(200) {
        let rows = Vec::from_iter((first..first + 200).map(message));
        let (shape, batch) = (sales.shape.clone(), batch_of(&sales.shape, &rows).unwrap());
        let write =
            Write::bulk(&sales.store, SLICE, shape, Statement(1), BulkAction::Insert, &[batch]);
        let planned = support::plan(&sales.rows, &mut write.unwrap(), transaction(sales.now), None);
        sales.rows.apply(&planned.unwrap().change);
        sales.commit();
        sales.maintain(0);
    }
    sales.maintain(10);
    let wide_rows_in = |path: &String| {
        let batches = sales.as_parquet(path).build().unwrap();
        let rows = batches.flat_map(|batch| rows_of(&batch.unwrap()).unwrap());
        rows.filter(|row| row[1] == Integer(19)).count()
    };
    let files = sales.rows.files();
    let wide = Vec::from_iter(files.iter().filter(|path| !is_index(path)).map(wide_rows_in));
    assert_eq!(wide.iter().sum::<usize>(), 160);
    assert!(wide.iter().all(|rows| rows * BODY_BYTES <= 2 * FULL * 128), "{wide:?}");
}

/// Loads batches of 16 receipts, each of which is a day of its own, and gives each segment's days.
fn days_after_loading(days: impl Iterator<Item = i64>) -> Vec<Vec<i64>> {
    let mut sales = Sales::with(Settings { segment_rows: 128, ..Settings::tiny() });
    for day in days {
        sales.bulk(BulkAction::Insert, (0..16).map(|n| [day * 16 + n, day, 0])).unwrap();
        sales.maintain(0);
    }
    let days_in = |path: &String| {
        let batches = sales.as_parquet(path).build().unwrap();
        let rows = batches.flat_map(|batch| rows_of(&batch.unwrap()).unwrap());
        let day = |row: Row| if let Integer(day) = row[1] { day } else { unreachable!() };
        rows.step_by(16).map(day).collect()
    };
    sales.rows.files().iter().map(days_in).collect()
}

#[test]
fn the_ranges_of_several_writers_are_not_mixed() {
    for writers in [1, 2, 4, 6] {
        let days = (0..80).flat_map(|step| (0..writers).map(move |writer| writer * 80 + step));
        let segments = days_after_loading(days);
        assert!(segments.iter().all(|days| days.is_sorted_by(|day, next| day + 1 == *next)));
        assert_eq!(segments.iter().filter(|days| days.len() == 8).count() as i64, 9 * writers);
    }
}

#[test]
fn a_load_from_the_last_day_back_does_not_pile_up_small_segments() {
    let segments = days_after_loading((0..400).rev());
    assert!(segments.iter().all(|days| days.is_sorted_by(|day, next| day + 1 == *next)));
    assert!(segments.iter().filter(|days| days.len() < 4).count() < 80);
}

#[test]
fn a_batch_that_zone_maps_can_place_does_not_read_the_tablet_index() {
    let mut sales = Sales::new();
    for day in 0..40 {
        sales.bulk(BulkAction::Insert, scattered(day)).unwrap();
        if day == 3 {
            sales.bulk(BulkAction::Insert, (-64..0).map(|n| [2 * n, -1, 0])).unwrap();
        }
        sales.commit();
        sales.maintain(0);
    }
    let files = sales.rows.files();
    assert!(files.iter().any(|path| is_index(&path)));
    for path in files.iter().filter(is_index) {
        fs::remove_file(sales.directory.path().join(path)).unwrap();
    }
    let duplicate = sales.bulk(BulkAction::Insert, (-200..-127).map(|n| [n, 0, 0]));
    assert!(matches!(duplicate, Err(StorageError::DuplicateKey { key }) if key == [Integer(-128)]));
    sales.bulk(BulkAction::Insert, (-64..0).map(|n| [2 * n + 1, 0, 0])).unwrap();
}
