//! What an uncommitted load holds in memory.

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
