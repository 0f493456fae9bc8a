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
