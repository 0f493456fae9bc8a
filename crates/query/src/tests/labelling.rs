//! Joins that look up a small table's keys give the rows that hash joins do.

use futures::TryStreamExt;
use understudy_planner::BoundPlan;

use super::shop;
use super::system::{System, text_of};
use crate::Tuning;

const TOTALS: &str = "count(*), count(l.sku), sum(amount), min(day), max(l.receipt)";
const WITH_PRODUCT: &str = "line l JOIN product p ON p.sku = l.sku";

fn lookups() -> [String; 7] {
    [
        format!("SELECT category, {TOTALS} FROM {WITH_PRODUCT} GROUP BY 1"),
        format!("SELECT p.sku, name, {TOTALS} FROM {WITH_PRODUCT} GROUP BY 1, 2"),
        format!("SELECT count(category), sum(price), max(price), {TOTALS} FROM {WITH_PRODUCT}"),
        format!(
            "SELECT region, number, {TOTALS} FROM {WITH_PRODUCT} JOIN store s ON s.store = l.store
             WHERE price < 20 GROUP BY 1, 2"
        ),
        format!(
            "SELECT {TOTALS} FROM line l WHERE sku IN (SELECT sku FROM product WHERE price > 9)"
        ),
        format!("SELECT note, name, price FROM {WITH_PRODUCT} WHERE number = 1"),
        // Products have this price, but none of those that these lines name.
        format!(
            "SELECT 100 / (price - 8), count(*) FROM {WITH_PRODUCT}
             WHERE (l.sku + number * 50) % 50 <> 8 GROUP BY 1"
        ),
    ]
}

#[tokio::test]
async fn lookups_give_the_same_rows_on_blocks_and_on_batches() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 60_000).await;
    let at_gateway = system.engine.tuned(Tuning { pushback_rows: 1 << 20, ..Tuning::default() });
    let on_workers = [Tuning { pushback_rows: 0, ..Tuning::default() }, Tuning::runtime_filters()];
    for sql in lookups() {
        let before = system.engine.kept_label_indexes();
        system.check(&at_gateway, &sql).await;
        assert!(system.engine.kept_label_indexes() > before, "{sql}");
        for tuning in on_workers.clone() {
            system.check(&system.engine.tuned(tuning), &sql).await;
        }
    }
}

#[tokio::test]
async fn a_reused_plan_looks_labels_up_beneath_a_cached_aggregate_and_a_runtime_filter() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 5_000).await;
    let engine = system.engine.tuned(Tuning::runtime_filters());
    let sql = format!("SELECT sum(price * number)::bigint FROM {WITH_PRODUCT}");
    let shown = system.explain(&engine, &sql, false).await;
    assert!(
        shown.contains("Cached for each segment") && shown.contains("Runtime filter"),
        "{shown}"
    );
    let plan = BoundPlan::from(system.prepare(&sql).await.0);
    let before: i64 = system.expected(&sql).await[0].parse().unwrap();
    for run in 1..=6 {
        // No cache has this line, whose product costs 7.
        let line = format!(
            "SELECT store, receipt + {run}000000, number, sku, day, amount, note FROM line
             WHERE receipt = 0 AND number = 3"
        );
        assert_eq!(system.insert(&system.engine, "line", &line).await.unwrap(), 1);
        let (_, view, _transaction) = system.prepare(&sql).await;
        let rows: Vec<_> = engine.run(plan.clone(), view).try_collect().await.unwrap();
        assert_eq!(text_of(&rows), [(before + 7 * 3 * run).to_string()]);
        let looked_up = system.workers.iter().filter(|it| it.take_label_indexes()).count();
        assert!(looked_up > 0, "in run {run}");
    }
}

#[tokio::test]
async fn a_key_that_repeats_is_left_to_the_hash_join() {
    let mut system = System::patient(2, 2).await;
    shop::stock(&mut system, 5_000).await;
    let engine = system.engine.tuned(Tuning { pushback_rows: 1 << 20, ..Tuning::default() });
    let sql = "SELECT category, sum(price * number) FROM line l JOIN product ON price = l.sku \
               GROUP BY 1";
    system.check(&engine, sql).await;
    assert_eq!(system.engine.kept_label_indexes(), 0);
}
