//! Segments that are deleted whole.

use super::*;

/// Only the statements tell the deleted segments from the updated ones, and a commit forgets those.
#[test]
fn a_checkpoint_keeps_which_segments_are_outside_the_undo_budget() {
    let mut sales = Sales::new();
    sales.bulk(BulkAction::Insert, (0..256).map(|n| [n, n / 128, 1])).unwrap();
    sales.commit();
    sales.forget_the_past();
    let before = sales.all(1).unwrap();

    sales.bulk(BulkAction::Replace, (128..256).map(|n| [n, 1, 2])).unwrap();
    let test = Test::one_of(vec![Integer(0)]);
    let first_day = Filter { conditions: vec![Condition { column: ColumnId(1), test }] };
    let writer = (transaction(1), Statement(2));
    let planned = sales.rows.plan_segment_deletes(&sales.shape, &first_day, writer, Timestamp(1));
    sales.rows.apply(&planned.unwrap().change);
    sales.commit();
    let emptied_bytes = |sales: &Sales| sales.rows.emptied_segments().map(|it| it.1).sum::<u64>();
    let (emptied, all) = (emptied_bytes(&sales), sales.rows.undo_bytes());
    assert!(0 < emptied && emptied < all / 2, "{emptied} of {all}");

    let checkpoint = sales.rows.snapshot().encode();
    sales.rows = SliceRows::restore(sales.store.clone(), SLICE, &checkpoint).unwrap();
    assert_eq!((emptied_bytes(&sales), sales.rows.undo_bytes()), (emptied, all));
    assert_eq!(sales.all(1).unwrap(), before);
}
