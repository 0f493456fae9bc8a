//! Work is done where the rows are, and what must move goes between workers.

use crate::{Reuse, Tuning};

use super::shop;
use super::system::{System, exchanging};

/// The rows that each edge of this kind moved.
pub(super) fn moved(plan: &str, edge: &str) -> Vec<u64> {
    let lines = plan.lines().filter(|line| line.trim_start().starts_with(edge));
    lines
        .map(|line| {
            line.split(" rows moved").next().unwrap().rsplit(' ').next().unwrap().parse().unwrap()
        })
        .collect()
}

#[tokio::test]
async fn a_scalar_subquery_becomes_a_condition_on_the_scan() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 8_000).await;
    let last = "(SELECT max(receipt) FROM receipt)";
    for sql in [
        format!("SELECT sum(amount) FROM line WHERE receipt = {last}"),
        format!("SELECT sum(amount) FROM line WHERE {last} - 7 < receipt"),
        format!("SELECT count(*) FROM line LEFT JOIN store USING (store) WHERE receipt >= {last}"),
    ] {
        let plan = system.explain(&system.engine, &sql, true).await;
        let scan = plan.lines().find(|line| line.contains("Scan line")).unwrap();
        assert!(scan.contains("where receipt"), "{plan}");
    }
}

#[tokio::test]
async fn few_rows_move() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 8_000).await;
    let usual = &system.engine.tuned(Tuning { pushback_rows: 0, ..Tuning::default() });
    let exchanging = &system.engine.tuned(exchanging());

    let sql = "SELECT max(total) FROM (SELECT sum(amount) AS total FROM line JOIN receipt USING \
               (store, receipt) GROUP BY store, receipt)";
    let plan = system.explain(exchanging, sql, true).await;
    assert_eq!(moved(&plan, "Gather"), [4], "{plan}");
    assert!(
        !["Shuffle", "Broadcast", "broadcast from the gateway"]
            .iter()
            .any(|edge| plan.contains(edge)),
        "{plan}"
    );

    let plan = system.explain(usual, "SELECT * FROM line ORDER BY amount LIMIT 5", true).await;
    assert_eq!(moved(&plan, "Gather"), [4 * 5], "{plan}");

    let plan = system
        .explain(usual, "SELECT sum(amount) FROM line WHERE store = 3 AND receipt = 26", true)
        .await;
    assert!(plan.contains("from 1 worker") && plan.contains("4 rows read"), "{plan}");

    let plan = system
        .explain(
            usual,
            "SELECT note FROM line JOIN store USING (store) WHERE region = 'region 1'",
            true,
        )
        .await;
    assert!(
        plan.contains("broadcast from the gateway")
            && plan.contains("where store in (1, 5, 9, 13, 17)"),
        "{plan}"
    );
}

#[tokio::test]
async fn the_keys_of_a_small_side_filter_the_large_one() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 8_000).await;
    let engine = &system
        .engine
        .tuned(Tuning { gather_rows: 0.0, ..Tuning::runtime_filters() })
        .with_reuse(Reuse::Forbidden);

    let sql = "SELECT price, total FROM product JOIN (SELECT sku, sum(amount) AS total FROM line \
               GROUP BY sku) USING (sku) WHERE category = 'category 3'";
    system.check(engine, sql).await;
    let unfiltered = &engine.tuned(Tuning { gather_rows: 0.0, ..Tuning::default() });
    let (plan, plain) =
        (system.explain(engine, sql, true).await, system.explain(unfiltered, sql, true).await);
    assert!(moved(&plan, "Shuffle")[0] * 3 < moved(&plain, "Shuffle")[0], "{plan}");

    let sql = "SELECT note FROM line JOIN product USING (sku) WHERE category = 'category 3'";
    system.check(engine, sql).await;
    let plan = system.explain(engine, sql, true).await;
    assert!(plan.contains("Runtime filter") && !plan.contains("Join"), "{plan}");
}

#[tokio::test]
async fn a_scan_is_large_by_the_workers_that_it_visits() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 8_000).await;
    let sales = "SELECT store % 4 AS store, receipt, number, sku FROM line";
    system.create_as("sale", 3, &[0], sales).await;
    // A store has about 2,000 rows, which would be few if all four workers shared them.
    let tuning = Tuning { large_scan_rows: 1000.0, ..Tuning::runtime_filters() };
    let engine = &system.engine.tuned(tuning).with_reuse(Reuse::Forbidden);
    let sql = "SELECT receipt FROM sale JOIN product USING (sku) WHERE store = 1 AND price < 30";
    system.check(engine, sql).await;
    let plan = system.explain(engine, sql, false).await;
    assert!(plan.contains("from 1 worker") && plan.contains("Runtime filter"), "{plan}");
}

/// Shuffled by DataFusion's hash, the receipts would miss most of the lines that are stored by
/// ours.
#[tokio::test]
async fn a_shuffle_meets_stored_rows_by_the_storage_hash() {
    let mut system = System::patient(6, 3).await;
    shop::stock(&mut system, 8_000).await;
    let engine = &system.engine.tuned(exchanging());
    let sql = "SELECT count(*) FROM line a JOIN line b ON a.store = b.receipt % 23 AND a.receipt \
               = b.receipt AND a.number = b.number";
    assert_eq!(system.ask(engine, sql).await.unwrap(), ["8000"]);
    let plan = system.explain(engine, sql, true).await;
    assert_eq!((moved(&plan, "Shuffle").len(), moved(&plan, "Gather")), (1, vec![6]), "{plan}");
}

/// Left to itself, the library would run these in one task, or give each branch only some of the
/// workers.
#[tokio::test]
async fn every_scan_visits_all_of_its_slices() {
    let mut system = System::patient(4, 2).await;
    shop::stock(&mut system, 2_000).await;
    let engine = &system.engine.tuned(exchanging());
    for sql in [
        "SELECT count(*) FROM line WHERE sku NOT IN (SELECT price FROM product)",
        "SELECT count(*) FROM product a FULL JOIN store b ON a.sku < b.store",
        "SELECT sku, count(*) FROM (SELECT sku FROM line UNION ALL SELECT sku FROM product) GROUP \
         BY sku",
    ] {
        system.check(engine, sql).await;
        let plan = system.explain(engine, sql, false).await;
        assert!(
            plan.lines()
                .filter(|line| line.contains(" from "))
                .all(|line| line.contains("from 4 workers")),
            "{plan}"
        );
    }
}

#[tokio::test]
async fn an_error_keeps_its_code_from_any_stage() {
    let mut system = System::patient(3, 3).await;
    shop::stock(&mut system, 2_000).await;
    let engine = &system.engine.tuned(exchanging());
    for (sql, code) in [
        ("SELECT 1 / (sku - 7) FROM line", "22012"),
        ("SELECT note, sum(1 / (sku - 7)) FROM line GROUP BY note", "22012"),
        ("SELECT sku FROM product WHERE sku = (SELECT store FROM store)", "21000"),
    ] {
        assert_eq!(system.ask(engine, sql).await.unwrap_err().state.code(), code, "{sql}");
    }
}

#[tokio::test]
async fn rows_that_pass_through_relays_are_counted_once() {
    let mut system = System::patient(4, 4).await;
    shop::stock(&mut system, 2_000).await;
    let sql =
        "SELECT count(*) FROM line JOIN (SELECT receipt + 1 AS next FROM line) ON receipt = next";
    for tuning in [Tuning::relaying(), Tuning::spooling()] {
        let engine = system.engine.tuned(tuning);
        system.check(&engine, sql).await;
        let plan = system.explain(&engine, sql, true).await;
        let mut shuffles = plan.lines().filter(|line| line.contains("Shuffle")).peekable();
        assert!(shuffles.peek().is_some(), "{plan}");
        assert!(shuffles.all(|line| line.contains(": 2000 rows read")), "{plan}");
    }
}

#[tokio::test]
async fn a_long_list_that_workers_keep_is_not_met_by_a_shuffle() {
    let mut system = System::patient(16, 4).await;
    let series = |rows: usize| format!("FROM (SELECT value AS n FROM generate_series(1, {rows}))");
    let stores = format!("SELECT n AS store, 'region ' || (n % 8) AS region {}", series(20_000));
    system.create_as("store", 1, &[0], &stores).await;
    let sales = format!("SELECT n, n * 7 % 20000 AS store, n % 90 AS amount {}", series(60_000));
    system.create_as("sale", 1, &[0], &sales).await;
    let sql = "SELECT region, sum(amount) FROM sale JOIN store USING (store) GROUP BY region";
    system.check(&system.engine, sql).await;
    let plan = system.explain(&system.engine, sql, false).await;
    assert!(plan.contains("broadcast from the gateway") && !plan.contains("Shuffle"), "{plan}");
}

#[tokio::test]
async fn null_is_not_taken_for_the_commonest_value() {
    let mut system = System::patient(2, 2).await;
    let sales = "SELECT value AS id, CASE WHEN value % 4 <> 0 THEN value END AS card, \
                 CASE WHEN value % 10 = 0 THEN 'c' || value END AS coupon \
                 FROM generate_series(1, 40000)";
    system.create_as("sale", 1, &[0], sales).await;
    for condition in ["card = 7", "coupon = 'c70'"] {
        let sql = format!("SELECT id FROM sale WHERE {condition}");
        let plan = system.explain(&system.engine, &sql, false).await;
        let rows = plan.rsplit("estimated rows=").next().unwrap().trim_end_matches(')');
        assert!(rows.parse::<u64>().unwrap() <= 12, "{plan}");
    }
}

#[tokio::test]
async fn a_function_of_a_date_becomes_a_range_of_its_scan() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 8_000).await;
    for (condition, range) in [
        ("date_trunc('month', day) = DATE '2026-02-01'", ">= 2026-02-01 and <= 2026-02-28"),
        ("date_trunc('week', day::timestamp) < '2026-01-12'", "<= 2026-01-11"),
        ("date_trunc('quarter', day)::date > '2026-01-01'", ">= 2026-04-01"),
        ("extract(year FROM day) = 2026", ">= 2026-01-01 and <= 2026-12-31"),
        ("'2026-01-05 12:00' < day::timestamp", ">= 2026-01-06"),
    ] {
        let sql = format!("SELECT count(*), sum(amount) FROM line WHERE {condition}");
        system.check(&system.engine, &sql).await;
        let plan = system.explain(&system.engine, &sql, false).await;
        assert!(plan.contains(&format!("where day {range}")), "{plan}");
    }
}
