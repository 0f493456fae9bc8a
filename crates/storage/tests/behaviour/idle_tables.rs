//! Tables that nobody writes cost nothing, however many there are.

use roaring::RoaringTreemap;

use super::*;

const TABLES: u64 = 300;

impl Sales {
    fn turn_to(&mut self, table: u64) {
        self.shape = Arc::new(TableShape { id: TableId(table), ..TableShape::clone(&self.shape) });
    }

    /// Gives the work that it took.
    fn advance(&mut self, history_horizon: u64) -> u64 {
        let (before, horizon) = (self.rows.work(), Timestamp(self.now));
        let history_horizon = Timestamp(history_horizon);
        self.rows.apply(&Change::AdvanceHorizons { horizon, history_horizon });
        self.rows.work() - before
    }

    /// Table `n` is filled at `2n - 1`, and its rows are replaced at `2n`.
    fn with_idle_tables() -> Sales {
        let mut sales = Sales::new();
        for table in 1..=TABLES {
            sales.turn_to(table);
            for action in [BulkAction::Insert, BulkAction::Replace] {
                sales.bulk(action, (0..10).map(|n| [n, 1, 1])).unwrap();
                sales.commit();
            }
        }
        assert!(sales.advance(0) > TABLES);
        sales
    }
}

#[test]
fn an_advance_visits_only_what_has_been_written_even_after_a_restart() {
    let mut sales = Sales::with_idle_tables();
    for amount in 0..4 {
        sales.put([0, 1, amount]);
        sales.commit();
        assert_eq!(sales.rows.undo_bytes_by_table().count(), 1);
        let work = sales.advance(0);
        assert!((2..=4).contains(&work), "{work}");
        assert_eq!((sales.advance(0), sales.rows.undo_bytes_by_table().count()), (1, 0));
        let checkpoint = sales.rows.snapshot().encode();
        sales.rows = SliceRows::restore(sales.store.clone(), SLICE, &checkpoint).unwrap();
    }
}

#[test]
fn an_idle_table_is_visited_when_its_history_expires() {
    let mut sales = Sales::with_idle_tables();
    for table in 1..=TABLES {
        assert!(sales.rows.has_history());
        assert_eq!(sales.rows.archived_files().count() as u64, TABLES + 1 - table);
        let work = sales.advance(2 * table);
        assert!((2..=4).contains(&work), "{work}");
    }
    assert!(!sales.rows.has_history());
    assert_eq!(sales.rows.files_in_use().len() as u64, TABLES);
}

#[test]
fn history_weighs_whole_blocks_and_follows_what_is_replaced_and_dropped() {
    let mut sales = Sales::with_idle_tables();
    let files = |sales: &Sales, former: &[u64]| {
        sales.rows.history_weight(RoaringTreemap::from_iter(former)).bytes as f64 / 4096.0
    };
    assert_eq!((files(&sales, &[]), files(&sales, &[1, 2])), (300.0, 302.0));
    sales.rows.apply(&Change::DropTable(TableId(1)));
    assert_eq!(files(&sales, &[2]), 300.0);
    sales.advance(2 * TABLES);
    assert_eq!(files(&sales, &[2]), 1.0);
    assert_eq!(sales.rows.tables_with_history(), [TableId(2)]);
}
