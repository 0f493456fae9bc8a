//! Memory is bounded, and work that nobody wants any more stops and gives it back.

use crate::Tuning;
use futures::TryStreamExt;
use understudy_placement::GatewayId;

use super::shop;
use super::system::{System, eventually, exchanging, text_of};

const ENDLESS: &str =
    "SELECT a.note, max(a.sku + b.sku + c.sku) FROM line a, line b, product c GROUP BY 1";

#[tokio::test]
async fn sorts_groupings_and_joins_spill_and_the_rest_is_refused() {
    let mut system = System::with_memory(2, 2, 24 << 20).await;
    shop::stock(&mut system, 1_000_000).await;
    let engine = &system.engine.tuned(exchanging());
    system.check(engine, "SELECT note FROM line ORDER BY note, amount, receipt, number").await;
    system
        .check(
            engine,
            "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM line GROUP BY note || \
             receipt)",
        )
        .await;

    let sql = "SELECT max(a.note || b.note) FROM line a JOIN line b USING (store, receipt, number)";
    system.check(engine, sql).await;

    let sql = "SELECT array_agg(note || receipt ORDER BY note) FROM line";
    let error = system.ask(engine, sql).await.unwrap_err();
    assert_eq!(error.state.code(), "53200");
    assert!(error.message.contains("worker_memory"), "{error}");
    eventually("the memory comes back", async || system.memory_in_use() == 0).await;
}

#[tokio::test]
async fn dropping_the_rows_stops_the_workers() {
    let mut system = System::start(3, 3).await;
    shop::stock(&mut system, 40_000).await;
    for tuning in [Tuning::default(), exchanging()] {
        let running = system.open(&system.engine.tuned(tuning), ENDLESS).await;
        eventually("the query starts", async || system.memory_in_use() > 500_000).await;
        system.check(&system.engine, "SELECT count(*) FROM line").await;
        drop(running);
        eventually("the query stops", async || system.memory_in_use() == 0).await;
    }
}

#[tokio::test]
async fn the_death_of_the_gateway_stops_the_workers() {
    let mut system = System::start(3, 3).await;
    shop::stock(&mut system, 40_000).await;
    let _running = system.open(&system.engine.tuned(exchanging()), ENDLESS).await;
    eventually("the query starts", async || system.memory_in_use() > 500_000).await;
    system.kill(GatewayId(0));
    eventually("the query stops", async || system.memory_in_use() == 0).await;
}

#[tokio::test]
async fn stalled_readers_give_back_their_memory_and_still_get_every_row() {
    const MEMORY: usize = 32 << 20;
    let mut system = System::with_memory(2, 2, MEMORY).await;
    shop::stock(&mut system, 200_000).await;
    let sql = "SELECT note, receipt FROM line ORDER BY note, receipt";
    let mut stalled = Vec::new();
    // Together they would hold more than both workers have.
    for _ in 0..8 {
        let (mut rows, transaction) = system.open(&system.engine, sql).await;
        let first = rows.try_next().await.unwrap().unwrap();
        stalled.push((first, rows, transaction));
        eventually("half of the memory is free", async || system.memory_in_use() <= MEMORY).await;
    }
    let expected = system.expected(sql).await;
    for (first, rows, _transaction) in stalled {
        let rest: Vec<_> = rows.try_collect().await.unwrap();
        assert!(text_of(&[vec![first], rest].concat()) == expected);
    }
}

/// One consumer gets nearly all the rows, and the others wait for the end of theirs.
#[tokio::test]
async fn a_skewed_shuffle_with_a_stalled_reader_keeps_little_in_memory_and_loses_no_row() {
    const MEMORY: usize = 16 << 20;
    let mut system = System::with_memory(3, 3, MEMORY).await;
    shop::stock(&mut system, 60_000).await;
    let sql = "SELECT wide, number, name FROM (SELECT note || rpad('', 600, 'x') AS wide, number, \
               (receipt / 14990) AS lot FROM line) l FULL JOIN (SELECT sku, category AS name FROM \
               product) p ON lot = sku";
    let mut expected = system.expected(sql).await;
    expected.sort();
    for tuning in [exchanging(), Tuning::relaying(), Tuning::spooling()] {
        let (mut rows, _transaction) = system.open(&system.engine.tuned(tuning), sql).await;
        let mut found = Vec::new();
        while let Some(batch) = rows.try_next().await.unwrap() {
            if found.is_empty() {
                tokio::time::sleep(std::time::Duration::from_millis(300)).await;
            }
            assert!(system.memory_in_use() < MEMORY, "the rows take twice as much");
            found.extend(text_of(&[batch]));
        }
        found.sort();
        assert!(found == expected, "{} rows for {}", found.len(), expected.len());
        eventually("the memory comes back", async || system.memory_in_use() == 0).await;
    }
}

/// The keys fill their share of memory many times over, and so are forgotten as often.
#[tokio::test]
async fn a_subquery_with_nulls_keeps_its_keys_when_memory_is_short() {
    let system = System::with_memory(2, 2, 24 << 20).await;
    for key in ["g", "g::text"] {
        let sql = format!(
            "SELECT count(*) FROM (SELECT {key} AS k FROM generate_series(1, 150000) g) a WHERE k \
             IN (SELECT CASE WHEN g % 7 <> 0 THEN {key} END FROM generate_series(1, 140000) g)"
        );
        assert_eq!(system.ask(&system.engine, &sql).await.unwrap(), ["120000"], "{sql}");
    }
}

/// The groups fit in memory, but each batch of them is a slice of one buffer.
#[tokio::test]
async fn a_join_without_an_equality_keeps_all_the_groups_of_an_outer_join() {
    let mut system = System::with_memory(2, 2, 48 << 20).await;
    let multiples = "SELECT value * 500 AS id FROM generate_series(1, 400000)";
    system.create_as("refund", 1, &[0], multiples).await;
    let sql = "SELECT count(*), sum(n)::int FROM (SELECT g, count(id) AS n FROM \
               generate_series(1, 200000) g LEFT JOIN refund ON id = g GROUP BY g) z JOIN (SELECT \
               id FROM refund WHERE id + 0 = 500) r ON n < r.id AND g > -r.id";
    assert_eq!(system.ask(&system.engine, sql).await.unwrap(), ["200000|400"]);
}

/// Whatever the size of a batch, one of these ends with the batch that no longer fits.
#[tokio::test]
async fn an_outer_join_without_an_equality_keeps_its_unmatched_rows() {
    let mut system = System::with_memory(2, 2, 2 << 20).await;
    let points = "SELECT value - 5 AS x FROM generate_series(1, 10000)";
    system.create_as("point", 1, &[0], points).await;
    for rows in (1..40).map(|batches| 8192 * batches) {
        let sql = format!(
            "SELECT count(*), count(low) FROM (SELECT x FROM point WHERE x + 0 <= 1) p LEFT JOIN \
             (SELECT g AS low, g + 1 AS high FROM generate_series(1, {rows}) g) r ON x >= low AND \
             x < high"
        );
        assert_eq!(system.ask(&system.engine, &sql).await.unwrap(), ["6|1"], "{sql}");
    }
}

#[tokio::test]
async fn a_query_of_no_table_sends_no_row_twice_when_memory_is_short() {
    let system = System::with_memory(2, 2, 8 << 20).await;
    let sql = "SELECT g FROM generate_series(11, 13) g UNION ALL SELECT a FROM generate_series(1, \
               3000000) a JOIN generate_series(1, 3000000) b ON a * 7919::bigint = b * \
               7919::bigint WHERE a < 0 OR a + b = 2";
    let (mut rows, _transaction) = system.open(&system.engine, sql).await;
    let mut found = Vec::new();
    let error = loop {
        match rows.try_next().await {
            Ok(batch) => found.extend(text_of(&[batch.expect("the join does not fit")])),
            Err(error) => break error,
        }
    };
    assert_eq!(error.state.code(), "53200");
    assert_eq!(found, ["11", "12", "13"]);
}
