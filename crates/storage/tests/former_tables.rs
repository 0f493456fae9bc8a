//! What former tables are charged, against what a counting allocator says that they take.

#[allow(dead_code)]
mod support;

use std::alloc::System;
use std::sync::Arc;

use roaring::RoaringTreemap;
use support::{SLICE, transaction};
use understudy_budget::{Counting, measured};
use understudy_host::real;
use understudy_placement::{Outcome, Statement, Timestamp};
use understudy_rows::{ColumnType, TableId, TableShape, Value, batch_of};
use understudy_storage::{BulkAction, Change, HistoryWeight, Settings, SliceRows, Write};

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

/// A day of hourly reloads of 120 tables.
const TABLES: u64 = 2_880;

/// The smallest worker that the manual advises, in a cluster of four.
fn small_worker() -> Settings {
    let mut settings = Settings::default();
    settings.fit_to(256 << 20, 6);
    settings
}

/// What so many former tables of `row_count` rows are charged, and what they take.
fn reload(settings: Settings, row_count: i64) -> (HistoryWeight, u64) {
    let directory = tempfile::tempdir().unwrap();
    let store = support::store(&real::disk(directory.path()), 1, settings);
    let ((_rows, weight), taken) = measured(|| {
        let mut rows = SliceRows::new(store.clone(), SLICE);
        for nth in 1..=TABLES {
            let shape = Arc::new(TableShape {
                id: TableId(nth),
                columns: support::columns(&[ColumnType::Int64; 2]),
                key: vec![0],
                distribution: vec![0],
                spread: None,
                as_of: None,
                order: vec![0],
            });
            let values = Vec::from_iter((0..row_count).map(|n| vec![Value::Integer(n); 2]));
            let batches = [batch_of(&shape, &values).unwrap()];
            let write =
                Write::bulk(&store, SLICE, shape, Statement(1), BulkAction::Insert, &batches);
            let (transaction, now) = (transaction(nth), Timestamp(nth));
            rows.apply(
                &support::plan(&rows, &mut write.unwrap(), transaction, None).unwrap().change,
            );
            rows.apply(&Change::Resolve { transaction, outcome: Outcome::Committed(now) });
            rows.apply(&Change::AdvanceHorizons { horizon: now, history_horizon: Timestamp(0) });
        }
        let weight = rows.history_weight(RoaringTreemap::from_iter(1..=TABLES));
        (rows, weight)
    });
    (weight, taken as u64)
}

#[test]
fn a_former_table_is_charged_about_what_it_takes() {
    // Two rows make a file. One stays in memory with its index, and those count as recent rows.
    for (row_count, as_recent_rows) in [(2, 0), (1, 512)] {
        let (weight, taken) = reload(Settings { bulk_rows: 2, ..Settings::default() }, row_count);
        let (charged, taken) = ((weight.summaries + weight.tablets) / TABLES, taken / TABLES);
        println!("{row_count}: {charged} for {taken}");
        assert!(
            taken <= charged + as_recent_rows && charged <= taken * 3 / 2,
            "{charged} for {taken}"
        );
    }
}

#[test]
fn a_small_worker_has_memory_for_a_day_of_reloads() {
    let (weight, _) = reload(small_worker(), 25);
    assert!(weight.tablets <= small_worker().former_bytes as u64, "{weight:?}");
}
