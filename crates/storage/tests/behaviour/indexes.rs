//! The files of secondary indexes, and of the groups of incremental views.

use std::path::PathBuf;

use super::*;

const ROWS: i64 = 1024;
/// No zone map rules out the amount of this receipt.
const MIDDLE: i64 = ROWS / 2;

impl Sales {
    /// Segments of 64 rows, in which the amounts are distinct and in no order.
    fn with_amounts(settings: Settings) -> Sales {
        let mut sales = Sales::with(settings);
        sales.bulk(BulkAction::Insert, (0..ROWS).map(|n| [n, n, n * 389 % ROWS])).unwrap();
        sales.commit();
        sales
    }

    fn check_lookup(&self, receipt: i64) {
        let test = Test::one_of(vec![Integer(receipt * 389 % ROWS)]);
        let filter = Filter { conditions: vec![Condition { column: ColumnId(2), test }] };
        let scan = self.view(1).unwrap().scan(&[0], &filter).indexed_by(&[ColumnId(2)]);
        let found = Vec::from_iter(scan.flat_map(|batch| rows_of(&batch.unwrap()).unwrap()));
        assert_eq!(found, [[Integer(receipt)]]);
    }

    fn derived_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join("derived")).into_iter().flatten();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

#[test]
fn an_index_that_no_cache_holds_spares_a_lookup_the_other_segments() {
    let sales = Sales::with_amounts(Settings::tiny());
    sales.check_lookup(MIDDLE);
    for path in &sales.rows.files()[1..] {
        fs::remove_file(sales.directory.path().join(path)).unwrap();
    }
    sales.check_lookup(7);
}

#[test]
fn an_index_that_is_damaged_or_is_another_segments_is_built_again() {
    let sales = Sales::with_amounts(Settings { segment_rows: 512, ..Settings::tiny() });
    sales.check_lookup(MIDDLE);
    let [one, other] = &sales.derived_files()[..] else { panic!("there are two segments") };
    let intact = fs::read(one).unwrap();
    let mut flipped = intact.clone();
    flipped[5] ^= 1;
    for damaged in [Vec::new(), intact[..99].to_vec(), flipped, fs::read(other).unwrap()] {
        fs::write(one, damaged).unwrap();
        (0..ROWS).for_each(|receipt| sales.check_lookup(receipt));
        assert!(fs::read(one).unwrap() == intact);
    }
}

#[test]
fn a_large_table_is_indexed_a_share_at_a_time() {
    let sales = Sales::with_amounts(Settings { indexed_at_once: 256, ..Settings::tiny() });
    let counts = (0..13).map(|_| {
        sales.check_lookup(MIDDLE);
        sales.derived_files().len()
    });
    assert_eq!(Vec::from_iter(counts), Vec::from_iter(4..=16));
}

#[test]
fn an_index_goes_with_its_segment_and_takes_no_room_that_rows_need() {
    let mut sales = Sales::with_amounts(Settings::tiny());
    sales.check_lookup(MIDDLE);
    sales.store.sweep_derived_files();
    assert_eq!(sales.derived_files().len(), 16);
    sales.rows.apply(&Change::DropTable(sales.shape.id));
    sales.store.sweep_derived_files();
    assert!(sales.derived_files().is_empty() && !sales.store.may_have_derived_files());

    let cramped = Sales::with_amounts(Settings { disk_reserve: u64::MAX, ..Settings::tiny() });
    cramped.check_lookup(MIDDLE);
    assert!(cramped.derived_files().is_empty());
}
