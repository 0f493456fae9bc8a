//! What it costs to search a column that is in no order.

use understudy_storage::{Allowance, Few};

use super::*;

#[test]
fn a_column_that_is_searched_often_is_no_longer_tested_row_by_row() {
    let mut sales =
        Sales::caching(Settings { segment_rows: 1 << 16, block_rows: 512, ..Settings::default() });
    let amount = |receipt: i64| receipt * 7919 % 50_021;
    sales.bulk(BulkAction::Insert, (0..50_000).map(|n| [n, 0, amount(n)])).unwrap();
    sales.commit();
    let views = [sales.view(1).unwrap()];
    let filter = |receipt| {
        let test = Test::one_of(vec![Integer(amount(receipt))]);
        Filter { conditions: vec![Condition { column: sales.shape.columns[2].id, test }] }
    };
    let is_quick = || {
        let mut allowance = Allowance { rows: 10, tests: 10_000, may_read_disk: false };
        let few = TableView::read_few(&views, &[], &filter(777), &[], &mut allowance);
        matches!(few.unwrap(), Few::Found { rows: 1, .. })
    };
    for receipt in 1..20 {
        assert_eq!(views[0].rows(&filter(receipt)).unwrap(), [row([receipt, 0, amount(receipt)])]);
        assert!(receipt > 5 || !is_quick());
    }
    assert!(is_quick());
}

#[test]
fn values_that_share_their_low_bits_are_told_apart() {
    for step in [1, 1 << 9, 1 << 18, 1 << 25] {
        let mut sales = Sales::caching(Settings {
            segment_rows: 1 << 13,
            block_rows: 64,
            ..Settings::default()
        });
        let line = |receipt: i64| [receipt, 0, (receipt * 37 % 101 - 50) * step];
        sales.bulk(BulkAction::Insert, (0..5_000).map(line)).unwrap();
        sales.commit();
        let view = sales.view(1).unwrap();
        for (amount, count) in (-52..52).map(|nth| nth * step).zip([1, 3].into_iter().cycle()) {
            let listed = &[amount, amount + (1 << 28), amount - (1 << 27)][..count];
            let test = Test::one_of(listed.iter().copied().map(Integer).collect());
            let conditions = vec![Condition { column: sales.shape.columns[2].id, test }];
            let expected = (0..5_000).map(line).filter(|it| listed.contains(&it[2])).map(row);
            let mut found = view.rows(&Filter { conditions }).unwrap();
            found.sort();
            assert_eq!(found, Vec::from_iter(expected));
        }
    }
}

#[test]
fn a_day_that_is_often_searched_takes_one_visit_and_follows_every_change() {
    let mut sales =
        Sales::caching(Settings { segment_rows: 1 << 10, block_rows: 64, ..Settings::default() });
    for load in 0..8 {
        sales.bulk(BulkAction::Insert, (0..3_000).map(|n| [load * 3_000 + n, n % 30, n])).unwrap();
        sales.commit();
    }
    let ids = [1, 2].map(|it| sales.shape.columns[it].id);
    let count = |sales: &Sales, snapshot, amount, tests| {
        let wanted = ids.into_iter().zip([7, amount].map(|it| Test::one_of(vec![Integer(it)])));
        let conditions = wanted.map(|(column, test)| Condition { column, test }).collect();
        let allowance = &mut Allowance { rows: 100, tests, may_read_disk: true };
        let views = [sales.view(snapshot).unwrap()];
        match TableView::read_few(&views, &[0], &Filter { conditions }, &[], allowance).unwrap() {
            Few::Found { rows, .. } => Some(rows),
            _ => None,
        }
    };
    // A visit to each load's segment would take twice as many.
    const FEW_TESTS: usize = 8_000;
    assert_eq!(count(&sales, 8, 37, FEW_TESTS), None);
    (0..4).for_each(|nth| assert_eq!(count(&sales, 8, 7 + 30 * nth, usize::MAX), Some(8)));
    assert_eq!([37, 38].map(|it| count(&sales, 8, it, FEW_TESTS)), [Some(8), Some(0)]);

    sales.put([37, 8, 37]);
    assert_eq!(count(&sales, 8, 37, usize::MAX), Some(8));
    sales.commit();
    sales.bulk(BulkAction::Insert, (24_000..27_000).map(|n| [n, n % 30, n % 1_500])).unwrap();
    sales.commit();
    let by_snapshot = [3, 8, 9, 10].map(|it| count(&sales, it, 37, usize::MAX));
    assert_eq!(by_snapshot, [3, 8, 7, 9].map(Some));
}
