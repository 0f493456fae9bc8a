//! A small table that the gateway has cached saves a round trip, and is never shown to a snapshot
//! that it does not fit.

use crate::{Engine, Reuse, Tuning};
use futures::TryStreamExt;
use understudy_placement::WorkerId;

use super::shop;
use super::system::{System, text_of, through_aggregators};

/// Lines of stores 21 and 22 have no store, until a test adds one.
const LABELLED: &str = "SELECT count(*), count(DISTINCT region) FROM line JOIN store USING (store)";

async fn shop() -> System {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 9_200).await;
    system
}

/// Asks until the gateway has cached the stores, which shows as their being fetched from nobody.
async fn warm(system: &System, engine: &Engine, sql: &str) {
    system.ask(engine, sql).await.unwrap();
    let plan = system.explain(engine, sql, true).await;
    assert!(
        plan.contains("broadcast from the gateway") && plan.contains("from no worker"),
        "{plan}"
    );
}

async fn add_store(system: &System, store: i32) {
    let row = format!("SELECT {store}::int, region || ' annex' FROM store WHERE store = 0");
    assert_eq!(system.insert(&system.engine, "store", &row).await.unwrap(), 1);
}

#[tokio::test]
async fn a_commit_is_seen_at_once_however_the_query_runs() {
    let system = shop().await;
    let sums = "SELECT region, count(*) FROM line JOIN store USING (store) GROUP BY region";
    let summing = system.engine.tuned(Tuning::default());
    warm(&system, &summing, sums).await;
    let rows = "SELECT receipt, number, region FROM line JOIN store USING (store)";
    let staged = Tuning { always_staged: true, ..Tuning::default() };
    let mut askers = Vec::new();
    for tuning in [Tuning::default(), through_aggregators(), staged] {
        // Each has an engine to itself, so that none learns of the change from another.
        let (counting, listing) =
            (system.engine.tuned(tuning.clone()), system.engine.tuned(tuning));
        warm(&system, &counting, LABELLED).await;
        warm(&system, &listing, rows).await;
        assert_eq!(system.ask(&counting, LABELLED).await.unwrap(), ["8400|4"]);
        askers.push((counting, listing));
    }
    add_store(&system, 21).await;
    assert_eq!(system.ask(&summing, sums).await.unwrap().len(), 5);
    for (counting, listing) in &askers {
        assert_eq!(system.ask(counting, LABELLED).await.unwrap(), ["8800|5"]);
        assert_eq!(system.ask(listing, rows).await.unwrap().len(), 8800);
    }
}

/// The query does not visit the slice that holds the store.
#[tokio::test]
async fn a_query_of_one_slice_sees_a_commit_on_another() {
    let system = shop().await;
    let sql =
        "SELECT count(*) FROM line JOIN store USING (store) WHERE line.store = 22 AND receipt = 22";
    warm(&system, &system.engine, sql).await;
    assert_eq!(system.ask(&system.engine, sql).await.unwrap(), ["0"]);
    add_store(&system, 22).await;
    assert_eq!(system.ask(&system.engine, sql).await.unwrap(), ["4"]);
}

#[tokio::test]
async fn an_old_snapshot_does_not_see_newer_cached_rows() {
    let system = shop().await;
    let (plan, old_view, _holder) = system.prepare(LABELLED).await;
    add_store(&system, 21).await;
    warm(&system, &system.engine, LABELLED).await;
    let old: Vec<_> = system.engine.run(plan, old_view).try_collect().await.unwrap();
    assert_eq!(text_of(&old), ["8400|4"]);
    // The old snapshot's rows have now been cached, and are not shown to a new one either.
    assert_eq!(system.ask(&system.engine, LABELLED).await.unwrap(), ["8800|5"]);
}

#[tokio::test]
async fn a_commit_is_seen_while_a_worker_is_dead() {
    // Only a patient system is sure to have cached the rows, and only the other hedges.
    for patient in [true, false] {
        let mut system =
            if patient { System::patient(4, 4).await } else { System::start(4, 4).await };
        shop::stock(&mut system, 9_200).await;
        let unaware = system.engine.tuned(Tuning::default());
        for engine in [&system.engine, &unaware] {
            match patient {
                true => warm(&system, engine, LABELLED).await,
                false => system.check(engine, LABELLED).await,
            }
        }
        system.kill(WorkerId(1));
        assert_eq!(system.ask(&system.engine, LABELLED).await.unwrap(), ["8400|4"]);
        add_store(&system, 21).await;
        assert_eq!(system.ask(&unaware, LABELLED).await.unwrap(), ["8800|5"]);
    }
}

#[tokio::test]
async fn a_large_system_answers_for_a_small_table_without_its_workers_and_sees_each_commit() {
    let system = shop().await;
    let engine = system.engine.tuned(through_aggregators());
    let some = "SELECT count(*), max(store) FROM store WHERE store > 3 AND region <> ''";
    system.check(&engine, "SELECT store, region FROM store").await;
    let before = system.expected(some).await;
    let paused: Vec<_> = (0..4).map(|worker| system.pause(WorkerId(worker))).collect();
    assert_eq!(system.ask(&engine, some).await.unwrap(), before);
    drop(paused);
    add_store(&system, 21).await;
    assert_eq!(system.ask(&engine, some).await.unwrap(), ["18|21"]);
}

#[tokio::test]
async fn cached_columns_serve_any_value_and_follow_the_table() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 60_000).await;
    let of_store = |store| {
        format!(
            "SELECT s.region, l.lines FROM store s LEFT JOIN (SELECT store, count(*) AS lines FROM \
             line GROUP BY store) l USING (store) WHERE s.store IN ({store}, 20) AND s.region > 'r'"
        )
    };
    for store in [1, 2, 3, 21] {
        system.check(&system.engine, &of_store(store)).await;
    }
    let plan = system.explain(&system.engine, &of_store(4), true).await;
    let asked = plan.lines().filter(|line| line.contains("Gather from"));
    assert_eq!(asked.filter(|line| !line.contains("from no worker")).count(), 1, "{plan}");

    let (plan, old_view, _holder) = system.prepare(&of_store(21)).await;
    add_store(&system, 21).await;
    assert_eq!(system.ask(&system.engine, &of_store(21)).await.unwrap().len(), 2);
    let old: Vec<_> = system.engine.run(plan, old_view).try_collect().await.unwrap();
    assert_eq!(text_of(&old).len(), 1);
}

/// The sum takes a column from each table, so it cannot be moved beneath the joins.
#[tokio::test]
async fn a_cached_aggregate_of_a_join_follows_every_table() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 60_000).await;
    let sql = "SELECT region, count(*), sum(number * price) FROM line JOIN store USING (store) \
               JOIN product USING (sku) GROUP BY 1 ORDER BY 1";
    let uncached = system.engine.clone().with_reuse(Reuse::Forbidden);
    let changes = [
        ("store", "SELECT 21::int, region || ' annex' FROM store WHERE store = 0"),
        ("product", "SELECT 14::bigint, name, category, price FROM product WHERE sku = 15"),
        (
            "line",
            "SELECT store, -1::bigint, number, sku, day, amount, note FROM line WHERE receipt = 1",
        ),
    ];
    system.check(&uncached, sql).await;
    let mut before = system.ask(&uncached, sql).await.unwrap();
    for (table, rows) in changes {
        for _ in 0..3 {
            assert_eq!(system.ask(&system.engine, sql).await.unwrap(), before);
        }
        let plan = system.explain(&system.engine, sql, true).await;
        assert!(plan.contains("from 2 workers (worker-0, worker-1): 0 rows read"), "{plan}");
        system.insert(&system.engine, table, rows).await.unwrap();
        let after = system.ask(&uncached, sql).await.unwrap();
        assert_ne!(std::mem::replace(&mut before, after), before);
    }
    assert_eq!(system.ask(&system.engine, sql).await.unwrap(), before);
}

/// These hash the same broadcast in different ways, and the last would mark its rows.
#[tokio::test]
async fn a_kept_hash_table_serves_only_joins_like_its_own_and_follows_the_table() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 60_000).await;
    let product = "(SELECT sku, price FROM product) p";
    let joins = [
        format!("line l JOIN {product} ON p.sku = l.sku"),
        format!("line l JOIN {product} ON p.price = l.sku"),
        format!("line l JOIN {product} ON p.sku = l.store"),
        format!("line l LEFT JOIN {product} ON p.sku = l.sku"),
        format!("line l RIGHT JOIN {product} ON p.sku = l.sku"),
    ];
    let sum = |join: &str, store: usize| {
        format!(
            "SELECT count(*), sum(p.sku * p.price + l.number + l.store + l.sku) FROM {}",
            join.replace("line l", &format!("(SELECT * FROM line WHERE store <> {store}) l"))
        )
    };
    let uncached = system.engine.clone().with_reuse(Reuse::Forbidden);
    let engines = [0, 1 << 20].map(|pushback_rows| {
        let tuning = Tuning { pushback_rows, min_cached_broadcast_bytes: 0, ..Tuning::default() };
        system.engine.tuned(tuning)
    });
    for store in 0..3 {
        for (engine, join) in engines.iter().flat_map(|it| joins.iter().map(move |join| (it, join)))
        {
            system.check(engine, &sum(join, store)).await;
        }
    }
    let plan = system.explain(&engines[1], &sum(&joins[0], 0), true).await;
    assert!(system.engine.kept_hash_tables() >= 3, "{plan}");

    let row = "SELECT 14::bigint, name, category, price FROM product WHERE sku = 15";
    system.insert(&system.engine, "product", row).await.unwrap();
    let sql = sum(&joins[0], 0);
    let after = system.ask(&uncached, &sql).await.unwrap();
    assert_ne!(after, system.expected(&sql).await);
    for engine in &engines {
        assert_eq!(system.ask(engine, &sql).await.unwrap(), after);
    }
}
