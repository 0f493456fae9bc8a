//! The versions that an incremental backup stores, in blocks of the real size.

use understudy_storage::Versions;

use super::*;

/// A scan lets a block of which many rows are wanted overtake one of which few are.
#[test]
fn each_version_has_its_own_lifetime_whatever_is_wanted_of_the_other_blocks() {
    let mut sales = Sales::with(Settings::default());
    for (amount, receipts) in [(1, 0..30_000), (2, 5..6), (3, 20_000..30_000)] {
        sales.bulk(BulkAction::Replace, receipts.map(|n| [n, n, amount])).unwrap();
        sales.commit();
    }
    let shape = Arc::new(TableShape { as_of: Some(3), ..(*sales.shape).clone() });
    let view = sales.rows.view(shape, Timestamp(3), None, |_| false).unwrap();
    let mut count = 0;
    for batch in view.versions(Timestamp(1), false).unwrap().batches() {
        let (rows, lifetimes) = batch.unwrap();
        for (row, lifetime) in rows_of(&rows).unwrap().into_iter().zip(lifetimes) {
            let expected = match row[..] {
                [Integer(5), _, Integer(1)] => Timestamp(0)..Timestamp(2),
                [_, _, Integer(1)] => Timestamp(0)..Timestamp(3),
                [_, _, Integer(amount)] => Timestamp(amount as u64)..Versions::NEVER,
                _ => unreachable!(),
            };
            assert_eq!(lifetime, expected, "{row:?}");
            count += 1;
        }
    }
    assert_eq!(count, 2 * 10_001);
}
