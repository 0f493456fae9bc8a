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
