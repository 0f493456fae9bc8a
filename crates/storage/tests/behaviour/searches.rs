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
