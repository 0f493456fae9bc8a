//! A statement finishes although workers die more often than it could run from its start.
//!
//! Time is measured in work, so that these tests mean the same on any machine. The stages may pass
//! only a fifth of the statement's rows, and then a worker dies before they may pass more.

use std::pin::pin;

use understudy_placement::WorkerId;

use super::shop;
use super::system::{System, eventually};
use crate::Tuning;

/// Each loses one of its two workers, since none is started again.
const CLUSTERS: u32 = 16;
const DEATHS_IN_A_HEALTHY_RUN: usize = 5;

async fn shop() -> System {
    let mut system = System::start(2 * CLUSTERS as usize, 2).await;
    shop::stock(&mut system, 20_000).await;
    system
}

/// How many rows pass between stages while `statement` runs.
async fn work_of(system: &System, statement: impl Future) -> usize {
    let before = system.rows_allowed.available_permits();
    statement.await;
    before - system.rows_allowed.available_permits()
}

/// Rows that are deposited leave a stage twice. A run from the start still never fits.
fn with_deposits(work: usize) -> usize {
    work * 3 / 2
}

async fn while_workers_die<T>(
    system: &System,
    work: usize,
    statement: impl Future<Output = T>,
) -> T {
    let (allowed, mut statement) = (&system.rows_allowed, pin!(statement));
    allowed.forget_permits(usize::MAX);
    for deaths in 0..CLUSTERS {
        allowed.add_permits(work / DEATHS_IN_A_HEALTHY_RUN);
        tokio::select! {
            outcome = &mut statement => {
                assert!(deaths >= 4, "only {deaths} workers died");
                allowed.add_permits(usize::MAX >> 8);
                return outcome;
            }
            () = eventually("progress", async || allowed.available_permits() == 0) => {}
        }
        // A stride that visits every cluster, and both places in one.
        let victim = WorkerId(deaths * 5 % CLUSTERS * 2 + deaths % 2);
        system.kill(victim);
        let is_evicted = async || {
            let map = system.coordinator.council().refresh_map().await.unwrap();
            let mut copies =
                system.layout.slices_on(victim).flat_map(|it| map.roles(it.id).copies());
            copies.all(|copy| copy.worker != victim)
        };
        eventually("an eviction", is_evicted).await;
    }
    panic!("it had not finished after {CLUSTERS} deaths");
}

#[tokio::test]
async fn a_query_with_two_shuffles() {
    let system = shop().await;
    let engine = system.engine.tuned(Tuning::exchanging());
    let sql = "SELECT customer, count(*), max(note) FROM line JOIN receipt USING (receipt) \
               GROUP BY customer ORDER BY customer";
    system.assert_shuffles(&engine, sql, 2).await;
    let work = work_of(&system, system.check(&engine, sql)).await;
    let found = while_workers_die(&system, work, system.ask(&engine, sql)).await;
    assert_eq!(found.unwrap(), system.expected(sql).await);
}

#[tokio::test]
async fn an_insert_of_rows_that_change_workers() {
    let mut system = shop().await;
    let sql = "SELECT receipt * 4 + number AS id, note, random() AS noise FROM line";
    for table in ["rehearsal", "copy"] {
        system.create_as(table, 1, &[0], &format!("{sql} WHERE receipt < 0")).await;
    }
    let engine = system.engine.tuned(Tuning { min_streams: 256, ..Tuning::exchanging() });
    let work = work_of(&system, system.insert(&engine, "rehearsal", sql)).await;
    let written = while_workers_die(&system, work, system.insert(&engine, "copy", sql)).await;
    assert_eq!(written.unwrap(), 20_000);
    let summary = |rows: &str| format!("SELECT id, note FROM ({rows}) ORDER BY id");
    let found = system.ask(&system.engine, &summary("SELECT * FROM copy")).await.unwrap();
    assert!(found == system.expected(&summary(sql)).await);
}

#[tokio::test]
async fn an_insert_of_a_joins_rows_into_a_table_without_a_key() {
    let mut system = shop().await;
    let sql = "SELECT note, customer FROM line JOIN receipt USING (receipt)";
    for table in ["rehearsal", "copy"] {
        let empty = format!("SELECT X'00' AS id, * FROM ({sql}) WHERE customer < 0");
        system.create_as(table, 1, &[0], &empty).await;
    }
    let engine = system.engine.tuned(Tuning::exchanging());
    system.assert_shuffles(&engine, sql, 1).await;
    let work = work_of(&system, system.insert(&engine, "rehearsal", sql)).await;
    while_workers_die(&system, work, system.insert(&engine, "copy", sql)).await.unwrap();
    let sorted = |rows: &str| format!("SELECT note, customer FROM ({rows}) ORDER BY 1, 2");
    let found = system.ask(&system.engine, &sorted("SELECT * FROM copy")).await.unwrap();
    assert!(found == system.expected(&sorted(sql)).await);
}

#[tokio::test]
async fn an_insert_with_random_keys() {
    let mut system = shop().await;
    let sql = "SELECT random() AS id, receipt * 4 + number AS line, note FROM line";
    for table in ["rehearsal", "copy"] {
        system.create_as(table, 2, &[0], &format!("{sql} WHERE receipt < 0")).await;
    }
    let engine = system.engine.tuned(Tuning { min_streams: 256, ..Tuning::exchanging() });
    let work = work_of(&system, system.insert(&engine, "rehearsal", sql)).await;
    let inserting = system.insert(&engine, "copy", sql);
    let written = while_workers_die(&system, with_deposits(work), inserting).await;
    assert_eq!(written.unwrap(), 20_000);
    let summary = |rows: &str| format!("SELECT line, note FROM ({rows}) ORDER BY line");
    let found = system.ask(&system.engine, &summary("SELECT * FROM copy")).await.unwrap();
    assert!(found == system.expected(&summary(sql)).await);
}

/// The answer is the same in every run, although the rows that lead to it are not.
async fn outlives_workers(sql: &str) {
    let system = shop().await;
    let engine = system.engine.tuned(Tuning::exchanging());
    let work = work_of(&system, system.ask(&engine, sql)).await;
    let found = while_workers_die(&system, with_deposits(work), system.ask(&engine, sql)).await;
    assert_eq!(found.unwrap(), ["20000|20000"]);
}

#[tokio::test]
async fn a_query_that_shuffles_by_a_random_key() {
    outlives_workers(
        "SELECT count(*), count(DISTINCT id::text) FROM (SELECT receipt * 4 + number AS id, \
         (random() * 99)::int AS lot FROM line) a JOIN (SELECT DISTINCT receipt % 100 AS lot \
         FROM receipt) b USING (lot)",
    )
    .await;
}

/// Each value has a word of its own, so there are as many rows to shuffle as without bitmaps.
#[tokio::test]
async fn a_count_by_bitmaps_of_rows_that_are_shuffled_by_a_random_key() {
    outlives_workers(
        "SELECT count(*), count(DISTINCT id * 640) FROM (SELECT receipt * 4 + number AS id, \
         (random() * 99)::int AS lot FROM line) a JOIN (SELECT DISTINCT receipt % 100 AS lot \
         FROM receipt) b USING (lot)",
    )
    .await;
}

#[tokio::test]
async fn a_query_that_reads_random_rows_twice() {
    outlives_workers(
        "WITH drawn AS (SELECT receipt * 4 + number AS id, random() AS noise FROM line) \
         SELECT count(*), count(DISTINCT a.id) FROM drawn a JOIN drawn b USING (id, noise)",
    )
    .await;
}

#[tokio::test]
async fn rows_that_might_go_elsewhere_are_never_computed_twice() {
    let mut system = System::start(2, 2).await;
    shop::stock(&mut system, 100).await;
    for (repeats, sql) in [
        (true, "SELECT sku, sum(amount::float8), random() FROM line GROUP BY 1 ORDER BY 2 LIMIT 3"),
        (false, "SELECT count(*) FROM line GROUP BY (random() * 10)::int"),
        (false, "SELECT note FROM line JOIN product ON (line.sku * random())::int = product.sku"),
        (
            false,
            "SELECT n, count(*) FROM (SELECT row_number() OVER (PARTITION BY sku) + receipt AS n \
             FROM line) GROUP BY n",
        ),
    ] {
        let (plan, ..) = system.prepare(sql).await;
        assert_eq!(understudy_planner::exchanges_repeat(&plan, None).unwrap(), repeats, "{sql}");
    }
}
