//! Every query gives the right rows in every shape that its plan can take.

use futures::TryStreamExt;

use crate::{Reuse, Tuning};

use super::shop;
use super::system::{System, exchanging, relaying, text_of, through_aggregators};

const QUERIES: &[&str] = &[
    "SELECT 1 + 1",
    "SELECT * FROM line",
    "SELECT count(*) FROM line",
    "SELECT count(*), sum(id), min(other) FROM nothing",
    "SELECT count(*), max(amount) FROM line WHERE store = NULL",
    "SELECT * FROM line WHERE store = 3 AND receipt IN (3, 26, 49, 50)",
    "SELECT * FROM line WHERE (store = 3 AND receipt = 26) OR (store = 4 AND receipt = 4)",
    "SELECT count(*) FROM line WHERE amount > 100.125 AND amount <= 200 AND sku < 300.5 AND day \
     >= TIMESTAMP '2026-01-07 10:00:00'",
    "SELECT count(*) FROM line WHERE sku < 3000000000 AND amount <> 5 AND note > 'a note that is \
     not inline 5'",
    "SELECT name FROM tag WHERE NOT fresh",
    "SELECT note FROM line ORDER BY amount DESC, receipt, number",
    "SELECT note FROM line ORDER BY amount DESC, receipt, number LIMIT 7 OFFSET 3",
    "SELECT count(*) FROM (SELECT * FROM line LIMIT 1234)",
    "SELECT day, count(*), sum(amount), avg(amount), min(note) FROM line GROUP BY day ORDER BY day",
    "SELECT sku, count(*) FILTER (WHERE number = 1), max(day) FROM line GROUP BY sku",
    "SELECT store, receipt, sum(amount) FROM line GROUP BY store, receipt",
    "SELECT receipt, count(*) FROM line WHERE store = 5 GROUP BY receipt",
    "SELECT receipt % 7, count(*) FROM line GROUP BY 1",
    "SELECT count(DISTINCT sku), count(DISTINCT note) FROM line",
    "SELECT day, count(DISTINCT sku) FROM line GROUP BY day",
    "SELECT DISTINCT note, number FROM line",
    "SELECT store, number, sum(amount) FROM line GROUP BY ROLLUP (store, number)",
    "SELECT id, count(*) FROM nothing GROUP BY ROLLUP (id)",
    "SELECT sku, array_agg(receipt ORDER BY receipt DESC), (array_agg(day ORDER BY receipt))[1] \
     FROM line GROUP BY sku",
    "SELECT DISTINCT ON (sku) sku, receipt FROM line ORDER BY sku, receipt",
    "SELECT receipt, number, sum(amount) OVER (PARTITION BY store, receipt ORDER BY number) FROM \
     line",
    "SELECT receipt, number, rank() OVER (PARTITION BY sku ORDER BY amount), count(*) OVER \
     (PARTITION BY day) FROM line",
    "SELECT receipt, number, row_number() OVER (PARTITION BY store ORDER BY receipt, number) FROM \
     line WHERE store = 2",
    "SELECT receipt, number, lag(sku) OVER (ORDER BY receipt, number) FROM line",
    "SELECT region, count(*), sum(amount), avg(amount) FROM line JOIN store USING (store) GROUP \
     BY region",
    "SELECT count(*), sum(amount) FROM line JOIN product USING (sku) WHERE category = 'category 3'",
    "SELECT count(*), sum(amount) FROM line JOIN product USING (sku) WHERE category = 'none'",
    "SELECT day, count(*) FROM line JOIN product ON line.sku = price GROUP BY day",
    "SELECT region, category, number, sum(amount) FROM line, product, store WHERE line.sku = \
     product.sku AND line.store = store.store GROUP BY 1, 2, 3",
    "SELECT customer, fresh, sum(price) FROM tag, line, receipt, product WHERE line.sku = \
     product.sku AND tag.name = product.name AND line.store = receipt.store AND line.receipt = \
     receipt.receipt AND customer > price GROUP BY 1, 2",
    "SELECT region, sum(amount), count(*) FROM line JOIN store USING (store) WHERE receipt = 26 \
     GROUP BY region",
    "SELECT note, sum(price), count(*) FROM line JOIN product USING (sku) GROUP BY note",
    "SELECT count(*) FROM store, product, nothing",
    "SELECT count(*) FROM store a, store b, tag",
    "SELECT a.sku, b.sku FROM product a JOIN product b ON a.price = b.sku + 1",
    "SELECT count(*) FROM line a JOIN product b ON a.sku IS NOT DISTINCT FROM nullif(b.sku, 9)",
    "SELECT sku FROM product WHERE sku NOT IN (SELECT sku FROM line)",
    "SELECT sku FROM product WHERE sku NOT IN (SELECT sku FROM line WHERE sku > 100)",
    "SELECT receipt FROM receipt WHERE customer NOT IN (SELECT sku FROM product)",
    "SELECT receipt FROM receipt WHERE customer NOT IN (SELECT id FROM nothing)",
    "SELECT a.store, b.store FROM store a FULL JOIN store b ON a.store > b.store + 15",
    "SELECT sku FROM product WHERE price = 3 OR sku IN (SELECT sku FROM line WHERE number = 1)",
    "SELECT sku FROM line UNION ALL SELECT sku FROM product UNION ALL SELECT -1",
    "SELECT sku, count(*) FROM (SELECT sku FROM line WHERE store = 1 AND receipt = 1 UNION ALL \
     SELECT max(sku) FROM product UNION ALL SELECT count(*) FROM line GROUP BY day) GROUP BY sku",
    "SELECT sku FROM line UNION ALL SELECT a.store FROM store a FULL JOIN store b ON a.store > \
     b.store + 15",
    "SELECT count(*) FROM line WHERE store = 3 AND receipt = 26 GROUP BY ROLLUP (sku) UNION ALL \
     SELECT sku FROM product",
    "SELECT sku FROM line EXCEPT SELECT sku FROM product",
    "SELECT sku FROM line INTERSECT SELECT price FROM product",
    "SELECT count(*) FROM line WHERE day = (SELECT max(day) FROM line WHERE sku < (SELECT \
     avg(sku) FROM product))",
    "SELECT name, (SELECT count(*) FROM line WHERE line.sku = product.sku), (SELECT max(id) FROM \
     nothing) FROM product",
    "SELECT n, count(sku) FROM (VALUES (7), (8), (-1)) wanted (n) LEFT JOIN line ON sku = n GROUP \
     BY n",
    "SELECT unnest(ARRAY[store, store * 2]) FROM store",
    "WITH RECURSIVE chain (sku, depth) AS (SELECT sku, 0 FROM product WHERE sku > 590 UNION ALL \
     SELECT price, depth + 1 FROM chain JOIN product USING (sku) WHERE depth < 3) SELECT * FROM \
     chain",
];

/// Pairs of inputs, with the condition that joins them. `a.k` and `b.k` are always there.
const JOINS: &[(&str, &str, &str)] = &[
    (
        "SELECT store, receipt AS k FROM line",
        "SELECT store, receipt AS k FROM receipt",
        "a.store = b.store AND a.k = b.k",
    ),
    ("SELECT receipt AS k FROM line", "SELECT receipt AS k FROM receipt", "a.k = b.k"),
    (
        "SELECT receipt AS k FROM line WHERE store = 3",
        "SELECT receipt AS k FROM receipt WHERE store = 3",
        "a.k = b.k",
    ),
    (
        "SELECT receipt AS k FROM line WHERE store = 3",
        "SELECT receipt + 1 AS k FROM receipt WHERE store = 2",
        "a.k = b.k",
    ),
    ("SELECT sku AS k FROM line", "SELECT sku AS k FROM product", "a.k = b.k"),
    (
        "SELECT sku AS k, number FROM line",
        "SELECT sku AS k, price FROM product WHERE sku IN (7, 62, 599)",
        "a.k = b.k AND number < price",
    ),
    ("SELECT name AS k FROM product", "SELECT name AS k FROM tag", "a.k = b.k"),
    (
        "SELECT sku AS k FROM product",
        "SELECT value AS k FROM generate_series(590::bigint, 610) AS value",
        "a.k = b.k",
    ),
    (
        "SELECT sku AS k FROM line GROUP BY sku",
        "SELECT customer AS k FROM receipt GROUP BY customer",
        "a.k = b.k",
    ),
    ("SELECT sku AS k FROM product", "SELECT id AS k FROM nothing", "a.k = b.k"),
    ("SELECT sku AS k FROM product", "SELECT store AS k FROM store", "a.k < b.k - 10"),
];

fn tunings() -> [Tuning; 13] {
    let few_gateway_broadcasts = Tuning { gateway_broadcast_bytes: 1000.0, ..exchanging() };
    [
        // Every worker sends its rows, then only some do, and then none.
        Tuning { pushback_rows: 1 << 20, ..Tuning::default() },
        Tuning { pushback_rows: 100, ..Tuning::default() },
        Tuning { pushback_rows: 0, ..Tuning::default() },
        Tuning::runtime_filters(),
        // These tables are small enough to be read from the cache, unless pushback is off.
        through_aggregators(),
        Tuning { pushback_rows: 100, max_direct_tasks: 1, ..Tuning::default() },
        Tuning { pushback_rows: 0, ..through_aggregators() },
        exchanging(),
        Tuning::relaying(),
        relaying(),
        Tuning::spooling(),
        few_gateway_broadcasts,
        Tuning { always_staged: true, ..Tuning::default() },
    ]
}

#[tokio::test]
async fn queries_of_every_kind() {
    let mut system = System::start(5, 3).await;
    shop::stock(&mut system, 8_000).await;
    for tuning in tunings() {
        let engine = system.engine.tuned(tuning);
        for sql in QUERIES {
            system.check(&engine, sql).await;
        }
    }
}

/// Grouping by each side's key afterwards catches a join that claims its rows lie where they do
/// not.
#[tokio::test]
async fn joins_of_every_kind() {
    let mut system = System::start(4, 4).await;
    shop::stock(&mut system, 4_000).await;
    for tuning in tunings() {
        let engine = system.engine.tuned(tuning);
        for (a, b, on) in JOINS {
            let with = format!("WITH a AS ({a}), b AS ({b})");
            for (kind, side) in ["INNER", "LEFT", "RIGHT", "FULL"]
                .into_iter()
                .flat_map(|kind| [(kind, "a"), (kind, "b")])
            {
                let sql = format!(
                    "{with} SELECT {side}.k, count(a.k), count(b.k) FROM a {kind} JOIN b ON {on} \
                     GROUP BY 1"
                );
                system.check(&engine, &sql).await;
            }
            for (outer, inner) in [("a", "b"), ("b", "a")] {
                for not in ["", "NOT"] {
                    let sql = format!(
                        "{with} SELECT k FROM {outer} WHERE {not} EXISTS (SELECT FROM {inner} \
                         WHERE {on})"
                    );
                    system.check(&engine, &sql).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn cached_aggregates_follow_the_table() {
    let mut system = System::start(2, 2).await;
    shop::stock(&mut system, 60_000).await;
    let (engine, sql) = (
        &system.engine,
        "SELECT region, count(*) FROM line JOIN store USING (store) GROUP BY 1 ORDER BY 1",
    );
    for _ in 0..3 {
        system.check(engine, sql).await;
    }
    let plan = system.explain(engine, sql, true).await;
    assert!(
        plan.lines().any(|line| line.contains("Gather") && line.contains(": 0 rows read")),
        "{plan}"
    );

    let total = "SELECT count(*) FROM line";
    for added in 0..3 {
        assert_eq!(system.ask(engine, total).await.unwrap(), [(60_000 + added).to_string()]);
        let row = format!(
            "SELECT store, {added}::bigint - 10, number, sku, day, amount, note FROM line WHERE \
             receipt = 1 AND number = 1"
        );
        assert_eq!(system.insert(engine, "line", &row).await.unwrap(), 1);
    }
}

/// Loads of this size go to runs, whose chunks then merge, and larger ones to segments.
#[tokio::test]
async fn cached_aggregates_follow_recent_rows_and_new_segments() {
    let mut system = System::start(2, 2).await;
    shop::stock(&mut system, 12_000).await;
    let sql =
        "SELECT store, count(*), sum(amount) FROM line WHERE number < 9 GROUP BY 1 ORDER BY 1";
    let (engine, uncached) = (
        system.engine.tuned(Tuning { pushback_rows: 0, ..Tuning::default() }),
        system.engine.clone().with_reuse(Reuse::Forbidden),
    );
    let mut earlier = Vec::new();
    for (load, receipts) in (1..).zip([700, 700, 3_000, 700, 3_000, 700, 700, 1]) {
        let rows = format!(
            "SELECT store, receipt + {load}00000, number, sku, day, amount, note FROM line WHERE \
             receipt < {receipts}"
        );
        system.insert(&engine, "line", &rows).await.unwrap();
        let expected = system.ask(&uncached, sql).await.unwrap();
        for _ in 0..3 {
            assert_eq!(system.ask(&engine, sql).await.unwrap(), expected);
        }
        earlier.push((system.prepare(sql).await, expected));
    }
    for ((plan, view, _holder), expected) in earlier {
        let rows: Vec<_> = engine.run(plan, view).try_collect().await.unwrap();
        assert_eq!(text_of(&rows), expected);
    }
}
