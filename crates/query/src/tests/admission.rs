//! A query waits among the large ones only if it is large.

use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use understudy_placement::WorkerId;

use super::shop;
use super::system::{System, eventually, text_of};
use crate::{Queueing, Tuning};

/// A third of the lines have product 7, and the planner expects as many of any other.
const SHAPES: [&str; 3] = [
    "SELECT count(*), max(n) FROM (SELECT rank() OVER (ORDER BY receipt, number) AS n FROM line \
     WHERE sku = $)",
    "SELECT region, sum(amount) FROM line JOIN store USING (store) WHERE sku = $ GROUP BY 1",
    "SELECT count(DISTINCT note || receipt) FROM line WHERE sku = $",
];

/// The query waits while the `slots` are held, and ends once they are freed.
async fn assert_waits_for<Slot>(slots: Vec<Slot>, system: &System, query: &str) {
    let queueing = Queueing::default();
    let (rows, _transaction) = system.open(&system.engine.watched(&queueing), query).await;
    let mut answer = tokio::spawn(rows.try_collect::<Vec<_>>());
    tokio::select! {
        () = eventually("it waits", async || queueing.is_waiting()) => drop(slots),
        _ = &mut answer => panic!("it was taken for a short query"),
    }
    answer.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_query_that_is_only_estimated_to_be_large_passes_those_that_are() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 400_000).await;
    let engine = &system.engine.tuned(Tuning { gather_rows: 50_000.0, ..Tuning::default() });
    system.assert_shuffles(engine, &SHAPES[2].replace('$', "31"), 1).await;
    for shape in SHAPES {
        let (queueing, large) = (Queueing::default(), shape.replace('$', "7"));
        let slots = engine.take_large_slots();
        let (rows, _transaction) = system.open(&engine.watched(&queueing), &large).await;
        let mut answer = tokio::spawn(rows.try_collect::<Vec<_>>());
        eventually("the large query waits", async || queueing.is_waiting()).await;
        // The later runs reuse the plan.
        for _ in 0..3 {
            system.check(engine, &shape.replace('$', "31")).await;
        }
        assert!(queueing.is_waiting() && (&mut answer).now_or_never().is_none(), "{shape}");
        drop(slots);
        let (mut found, mut expected) =
            (text_of(&answer.await.unwrap().unwrap()), system.expected(&large).await);
        found.sort();
        expected.sort();
        assert_eq!(found, expected);
    }
}

#[tokio::test]
async fn a_lookup_joined_to_a_cached_table_needs_no_slot() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 80_000).await;
    let lookup = "SELECT amount, name FROM line JOIN product ON price = number \
                  WHERE store = 1 AND receipt = 1";
    // The first run fills the cache with the products' columns.
    system.check(&system.engine, &format!("{lookup} AND product.sku > 2")).await;
    let (queueing, _slots) = (Queueing::default(), system.engine.take_short_slots());
    let (engine, other) =
        (system.engine.watched(&queueing), format!("{lookup} AND product.sku > 3"));
    tokio::select! {
        () = eventually("it ends", async || queueing.is_waiting()) => panic!("it waits for a slot"),
        _ = system.check(&engine, &other) => {}
    }
}

#[tokio::test]
async fn a_report_that_was_cancelled_still_waits_among_the_large() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 400_000).await;
    let (engine, report) = (&system.engine, "SELECT store, sum(amount) FROM line GROUP BY 1");
    system.explain(engine, report, false).await;
    let free_slots = || engine.take_large_slots().len();
    let (all, (plan, view, _transaction)) = (free_slots(), system.prepare(report).await);

    let paused = [0, 1].map(|worker| system.pause(WorkerId(worker)));
    let cancelled = tokio::spawn(engine.run(plan, view).try_collect::<Vec<_>>());
    eventually("it runs", async || free_slots() < all).await;
    cancelled.abort();
    assert!(cancelled.await.is_err());
    eventually("it has ended", async || free_slots() == all).await;
    drop(paused);

    assert_waits_for(engine.take_large_slots(), &system, report).await;
}

#[tokio::test]
async fn a_search_waits_among_the_large_for_the_rows_that_it_must_examine() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 1_500_000).await;
    let (engine, slots) = (&system.engine, system.engine.take_large_slots());
    // Both give a few rows, but only the first is found by the table's order.
    system.check(engine, "SELECT amount FROM line WHERE store = 1 AND receipt < 10").await;
    let search = "SELECT amount FROM line WHERE note = 'a note that is not inline 7'";
    assert_waits_for(slots, &system, search).await;
}

#[tokio::test]
async fn a_brief_scan_of_many_rows_waits_among_the_large_until_it_proves_to_be_slight() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 400_000).await;
    let (queueing, _slots) = (Queueing::default(), system.engine.take_large_slots());
    system.engine.suppose_brief(Duration::from_millis(5));
    let report = "SELECT sum(amount) FROM line";
    let (rows, _transaction) = system.open(&system.engine.watched(&queueing), report).await;
    let mut answer = tokio::spawn(rows.try_collect::<Vec<_>>());
    let outcome = tokio::time::timeout(Duration::from_secs(1), &mut answer).await;
    assert!(outcome.is_err(), "it was taken for a short query");
    eventually("it waits", async || queueing.is_waiting()).await;
    system.engine.suppose_brief(Duration::ZERO);
    assert_eq!(text_of(&answer.await.unwrap().unwrap()), system.expected(report).await);
}
