//! Joins and distinct counts neither meet on one node, nor need all their rows in memory.

use super::plans::moved;
use super::system::{System, exchanging};
use crate::Tuning;

/// Four cards in five are null, and three rows in four have the product 7.
async fn with_sales(workers: usize, memory_bytes: usize, rows: usize) -> System {
    let mut system = System::with_memory(workers, 2, memory_bytes).await;
    let sales = format!(
        "SELECT n AS id, CASE WHEN n % 5 = 0 THEN n / 5 END AS card, CASE WHEN n % 4 = 0 THEN n \
         ELSE 7 END AS sku, rpad(n::text, 100, '.') AS note, n % 3 AS till \
         FROM (SELECT value AS n FROM generate_series(1, {rows}))"
    );
    system.create_as("sale", 1, &[0], &sales).await;
    system
}

/// Each of these has ten thousand million pairs, and a left side of several blocks.
#[tokio::test]
async fn a_join_without_keys_tests_few_pairs_and_spills() {
    let system = with_sales(2, 24 << 20, 100_000).await;
    for (kind, on, expected) in [
        ("INNER", "b.id = a.id * 2 OR b.id = a.card", "70000|70000|70000"),
        ("LEFT", "b.id BETWEEN a.card AND a.card + 1", "120000|120000|40000"),
        ("RIGHT", "b.id BETWEEN a.card AND a.card + 1", "119999|40000|119999"),
        ("FULL", "b.id = ANY (ARRAY[a.card, a.card * 2])", "190000|120000|110000"),
    ] {
        let sql = format!(
            "SELECT count(*), count(a.id), count(b.id) FROM sale a {kind} JOIN sale b ON {on}"
        );
        assert_eq!(system.ask(&system.engine, &sql).await.unwrap(), [expected], "{sql}");
    }
    for (test, expected) in [
        ("(id, card) NOT IN (SELECT id * 2, id FROM sale)", "60000"),
        ("(card, card) NOT IN (SELECT id * 2, id * 2 FROM sale)", "10000"),
        ("EXISTS (SELECT FROM sale b WHERE b.id > a.id AND b.sku > a.id)", "99999"),
        ("NOT EXISTS (SELECT FROM sale b WHERE a.id IN (b.card, b.sku))", "60000"),
    ] {
        let sql = format!("SELECT count(*) FROM sale a WHERE {test}");
        assert_eq!(system.ask(&system.engine, &sql).await.unwrap(), [expected], "{sql}");
    }
}

#[tokio::test]
async fn the_rows_of_one_key_need_not_fit_in_memory() {
    let system = with_sales(2, 24 << 20, 250_000).await;
    for (key, expected) in [("sku", "437499|250000|437499"), ("card", "450000|250000|250000")] {
        let sql = format!(
            "SELECT count(*), count(a.note), count(b.note || b.sku) FROM sale a FULL JOIN sale b \
             ON a.{key} = b.id"
        );
        assert_eq!(system.ask(&system.engine, &sql).await.unwrap(), [expected], "{sql}");
    }
}

#[tokio::test]
async fn null_and_popular_keys_are_spread() {
    let system = with_sales(4, 256 << 20, 4_000).await;
    for tuning in [exchanging(), Tuning::relaying(), Tuning::spooling()] {
        let engine = &system.engine.tuned(tuning);
        for (key, spread) in [("card", "spreading nulls"), ("sku", "spreading popular keys")] {
            let sql = format!(
                "SELECT a.{key}, count(*), max(b.note) FROM sale a LEFT JOIN sale b ON b.id = \
                 a.{key} AND b.id < 3000 GROUP BY 1"
            );
            system.check(engine, &sql).await;
            let plan = system.explain(engine, &sql, false).await;
            assert!(plan.contains(spread), "{plan}");
        }
    }
}

#[tokio::test]
async fn only_totals_are_gathered() {
    let system = with_sales(4, 256 << 20, 2_000).await;
    let engine = &system.engine.tuned(exchanging());
    for sql in [
        "SELECT count(DISTINCT card), count(DISTINCT note), sum(sku) FROM sale",
        "SELECT count(DISTINCT note) FROM sale GROUP BY ROLLUP (id % 2)",
        "SELECT count(*) FROM sale a JOIN sale b ON a.card = b.id OR (a.card IS NULL AND b.id IS \
         NULL)",
        "SELECT max(note) FROM sale JOIN (SELECT id FROM sale ORDER BY id LIMIT 3) top USING (id)",
    ] {
        system.check(engine, sql).await;
        let plan = system.explain(engine, sql, true).await;
        assert!(
            plan.contains("Shuffle") && moved(&plan, "Gather").iter().all(|&it| it <= 36),
            "{plan}"
        );
    }
}

#[tokio::test]
async fn a_range_within_a_common_key_is_looked_up() {
    let system = with_sales(2, 256 << 20, 3_000).await;
    let sql = "SELECT count(*) FROM sale a JOIN sale b ON a.till = b.till AND b.id BETWEEN a.card \
               AND a.card + 9";
    system.check(&system.engine, sql).await;
    let plan = system.explain(&system.engine, sql, false).await;
    assert!(plan.contains("With an index"), "{plan}");
}

#[tokio::test]
async fn a_grouping_is_computed_once_if_its_copies_are_the_same() {
    let system = with_sales(2, 256 << 20, 1_000).await;
    let engine = &system.engine.tuned(Tuning { max_recomputed_rows: 0.0, ..Tuning::default() });
    let totals =
        |call: &str, rest: &str| format!("(SELECT sku, {call} AS n FROM sale {rest} GROUP BY 1)");
    for (call, rest, scans) in [
        ("sum(id + 1)", "WHERE id > 9", 1),
        ("sum(id + 2)", "WHERE id > 9", 2),
        ("sum(id + 1)", "WHERE id > 8", 2),
        ("sum(card + 1)", "WHERE id > 9", 2),
        ("sum(id + 1) FILTER (WHERE id > 99)", "WHERE id > 9", 2),
    ] {
        let (first, second) = (totals("sum(id + 1)", "WHERE id > 9"), totals(call, rest));
        let sql = format!("SELECT a.n, b.n FROM {first} a FULL JOIN {second} b USING (sku)");
        system.check(engine, &sql).await;
        let plan = system.explain(engine, &sql, false).await;
        assert_eq!(plan.matches("Scan sale").count(), scans, "{plan}");
    }
}

#[tokio::test]
async fn distinct_integers_move_as_bitmaps_or_not_at_all() {
    let system = with_sales(4, 256 << 20, 6_400).await;
    let engine = &system.engine.tuned(exchanging());
    for (sql, most_shuffled) in [
        ("SELECT count(DISTINCT id), count(*) FROM sale", 0),
        ("SELECT till, count(DISTINCT id + 1), count(DISTINCT card) FROM sale GROUP BY 1", 3_000),
    ] {
        system.check(engine, sql).await;
        let plan = system.explain(engine, sql, true).await;
        assert_eq!(plan.matches("Bitmaps").count(), 1, "{plan}");
        assert!(moved(&plan, "Shuffle").iter().all(|&it| it <= most_shuffled), "{plan}");
    }
}

/// Each would have five thousand million pairs.
#[tokio::test]
async fn only_the_nearest_matches_are_found() {
    let system = with_sales(2, 24 << 20, 100_000).await;
    for (sql, expected) in [
        (
            "SELECT count(*), max(id - m) FROM (SELECT a.id, max(b.id) AS m FROM sale a \
             JOIN sale b ON b.id < a.id GROUP BY 1)",
            "99999|1",
        ),
        (
            "SELECT count(*), max(gap) FROM (SELECT b.id - a.id AS gap, row_number() OVER \
             (PARTITION BY a.id ORDER BY b.id) AS r FROM sale a JOIN sale b ON b.till = a.till \
             AND b.id > a.id) WHERE r <= 2",
            "199991|6",
        ),
    ] {
        let plan = system.explain(&system.engine, sql, false).await;
        assert!(plan.contains("for the nearest"), "{plan}");
        assert_eq!(system.ask(&system.engine, sql).await.unwrap(), [expected], "{sql}");
    }
}

/// Each condition is thought to pass a few rows in ten, and passes all.
#[tokio::test]
async fn rows_that_were_thought_few_do_not_all_come_to_the_gateway() {
    let mut system = with_sales(4, 256 << 20, 20_000).await;
    system.create_as("copy", 1, &[0], "SELECT 0::bigint AS id, 0::bigint AS total").await;
    let tuning = Tuning {
        gather_rows: 100.0,
        gather_bytes: 1e3,
        gateway_broadcast_bytes: 1e3,
        exchange_bytes: 1e3,
        ..Tuning::default()
    };
    let engine = system.engine.tuned(tuning);
    let all = Vec::from_iter((1..10).map(|it| format!("id + {it} > till"))).join(" AND ");
    let few = format!("(SELECT id + 1 AS id, sku FROM sale WHERE {all}) few");
    let groups = format!("SELECT id, sum(sku)::bigint AS total FROM {few} GROUP BY id");
    let some_groups = format!("(SELECT id % 500 AS id, count(*) FROM {few} GROUP BY 1) few");
    for (sql, attempts) in [
        (format!("SELECT count(*), max(total) FROM ({groups}) groups"), 2),
        (format!("SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY id) r FROM {few}) r"), 2),
        (format!("SELECT count(note) FROM {few} JOIN sale USING (id)"), 1),
        (format!("SELECT count(note), count(few.id) FROM {few} FULL JOIN sale USING (id)"), 1),
        (format!("SELECT count(*) FROM sale WHERE id NOT IN (SELECT id FROM {few})"), 1),
        (format!("SELECT count(note) FROM {some_groups} JOIN sale USING (id)"), 2),
    ] {
        let before = engine.plans_made();
        system.check(&engine, &sql).await;
        assert!((1..=attempts).contains(&(engine.plans_made() - before)), "{sql}");
        let plan = system.explain(&engine, &sql, true).await;
        assert!(plan.contains("Shuffle") || plan.contains("Broadcast"), "{sql}\n{plan}");
    }
    let before = engine.plans_made();
    assert_eq!(system.insert(&engine, "copy", &groups).await.unwrap(), 20_000);
    assert_eq!(engine.plans_made() - before, 2);
}

/// Each task hashes over 48,000 rows, and reads three slices.
#[tokio::test]
async fn a_large_join_on_the_distribution_key_is_made_slice_by_slice() {
    let mut system = System::start(4, 4).await;
    let numbers = |count| format!("FROM (SELECT value AS n FROM generate_series(1, {count}))");
    let stock =
        format!("SELECT n / 900 AS store, n % 900 AS sku, n % 7 AS aisle {}", numbers(400_000));
    system.create_as("stock", 2, &[1, 0], &stock).await;
    let sales = format!(
        "SELECT n AS id, nullif(n * 7 % 450, 3) AS store, CASE WHEN n % 9 = 0 THEN 5 \
         ELSE n * n % 1009 END AS sku, 'a note on the sale ' || n AS note {}",
        numbers(240_000)
    );
    system.create_as("sale", 1, &[0], &sales).await;
    let on = "(l.store, l.sku) = (k.store, k.sku)";
    for tuning in [Tuning::default(), exchanging()] {
        let engine = system.engine.tuned(tuning);
        for sql in [
            format!(
                "SELECT aisle, count(*), sum(l.id) FROM sale l JOIN stock k ON {on} GROUP BY 1"
            ),
            format!(
                "SELECT count(*), sum(k.sku), max(note) FROM sale l RIGHT JOIN stock k ON {on}"
            ),
            format!("SELECT count(*), count(aisle) FROM sale l LEFT JOIN stock k ON {on}"),
            format!("SELECT sum(l.id) FROM sale l JOIN stock k ON {on} AND l.id % 7 < aisle"),
            format!("SELECT sum(aisle) FROM stock k WHERE EXISTS (SELECT FROM sale l WHERE {on})"),
            format!(
                "SELECT sum(sku) FROM stock k WHERE NOT EXISTS (SELECT FROM sale l WHERE {on})"
            ),
        ] {
            system.check(&engine, &sql).await;
        }
    }
}

#[tokio::test]
async fn a_lone_distinct_count_of_many_integers_is_made_of_bitmaps() {
    let system = with_sales(4, 256 << 20, 300_000).await;
    for sql in [
        "SELECT count(DISTINCT card) FROM sale",
        "SELECT till, count(DISTINCT sku * 1000) FROM sale GROUP BY till",
        "SELECT till, count(DISTINCT CASE WHEN till > 0 THEN card END) FROM sale GROUP BY 1",
    ] {
        let plan = system.explain(&system.engine, sql, false).await;
        assert!(plan.contains("Bitmaps"), "{plan}");
        system.check(&system.engine, sql).await;
    }
}

#[tokio::test]
async fn totals_of_few_groups_do_not_move_the_rows_that_they_are_of() {
    let mut system = with_sales(4, 256 << 20, 300_000).await;
    system.create_as("till", 1, &[0], "SELECT value AS till FROM generate_series(1, 5)").await;
    let windows = "sum(card) OVER w AS total, count(card) OVER w AS cards, max(sku) OVER w AS top";
    let over = |keys| {
        format!(
            "SELECT sum(total), sum(cards), count(*) FILTER (WHERE sku * 2 > top) \
             FROM (SELECT sku, {windows} FROM sale WINDOW w AS ({keys})) totals"
        )
    };
    let totals = "count(*), count(card), sum(card), min(sku)";
    for sql in [
        over(""),
        over("PARTITION BY nullif(till, 1)"),
        format!("SELECT t.till, {totals} FROM till t LEFT JOIN sale s USING (till) GROUP BY 1"),
        format!("SELECT s.till, {totals} FROM sale s RIGHT JOIN till t USING (till) GROUP BY 1"),
    ] {
        let plan = system.explain(&system.engine, &sql, true).await;
        let edges = ["Gather", "Shuffle", "Broadcast"].into_iter();
        assert!(edges.flat_map(|it| moved(&plan, it)).all(|rows| rows < 1000), "{plan}");
        system.check(&system.engine, &sql).await;
    }
}

/// The till that has no sales would divide by zero.
#[tokio::test]
async fn a_join_raises_no_error_for_a_row_without_a_match() {
    let mut system = with_sales(2, 256 << 20, 50_000).await;
    let tills = "SELECT value AS till, 3 - value AS share FROM generate_series(0, 3)";
    system.create_as("till", 1, &[0], tills).await;
    for bound in ["30000 / share", "9000 * (share + 1)"] {
        let sql = format!("SELECT count(*) FROM sale JOIN till USING (till) WHERE id > {bound}");
        system.check(&system.engine, &sql).await;
    }
}

/// They are thought too many to broadcast, so the gateway deposits them.
#[tokio::test]
async fn rows_at_the_gateway_may_prove_to_be_none() {
    let system = with_sales(4, 256 << 20, 20_000).await;
    let sizes = Tuning { gateway_broadcast_bytes: 1e3, exchange_bytes: 1e3, ..Tuning::default() };
    let engine = system.engine.tuned(Tuning { gather_bytes: 1e3, round_bytes: 0.0, ..sizes });
    let none = "(SELECT id FROM (SELECT id, rank() OVER (ORDER BY id) AS place FROM sale) ranked \
        WHERE place < 0) few";
    for kind in ["INNER", "LEFT", "FULL"] {
        let sql = format!("SELECT count(note) FROM {none} {kind} JOIN sale USING (id)");
        system.check(&engine, &sql).await;
    }
}

/// Nine million rows are thought to be a few hundred, so one of the four workers is sent them all.
#[tokio::test]
async fn rows_that_were_thought_few_do_not_all_come_to_one_worker() {
    let system = with_sales(4, 1 << 30, 3_000).await;
    let engine = system.engine.tuned(Tuning { gather_rows: 0.0, ..Tuning::default() });
    let all = Vec::from_iter((1..5).map(|it| format!("id + {it} > till"))).join(" AND ");
    let few = format!("(SELECT id FROM sale WHERE {all})");
    let sql = format!(
        "SELECT count(*) FROM (SELECT DISTINCT a.id, b.id FROM {few} a CROSS JOIN {few} b) pairs"
    );
    let before = engine.plans_made();
    assert_eq!(system.ask(&engine, &sql).await.unwrap(), ["9000000"]);
    assert_eq!(engine.plans_made() - before, 2);
}
