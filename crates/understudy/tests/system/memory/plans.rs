//! Statements whose plans are too deep or too large.

use futures::future::join_all;

use super::{list, start};
use crate::support::{System, refusal, rows};

#[tokio::test(flavor = "multi_thread")]
async fn no_statement_overflows_a_stack() {
    let (system, client) = start().await;
    let nested = |open: &str, middle: &str, close: &str| {
        [open.repeat(4000), middle.to_owned(), close.repeat(4000)].concat()
    };
    let joins = String::from_iter((0..2400).map(|n| format!("JOIN t t{n} ")));
    let chain = list(2400, |n| format!("c{} AS (SELECT x + 1 AS x FROM c{n})", n + 1));
    let statements = [
        format!("SELECT {}'1'", "interval ".repeat(6000)),
        format!("SELECT {}(1{} +)", "interval ".repeat(1200), " + 1".repeat(8000)),
        format!("SELECT 1{} FROM t", format!("{}+t.when", "+1".repeat(5000)).repeat(30)),
        format!(
            "SELECT 1{}",
            format!("{}+CASE WHEN true THEN 1 END", "+1".repeat(5000)).repeat(30)
        ),
        format!("SELECT FROM t {}ON true", "JOIN t ".repeat(4900)),
        format!("SELECT FROM t {joins}{}", "ON true ".repeat(2400)),
        format!("SELECT FROM {}", nested("(", "t", ")")),
        format!("SELECT {}", nested("ARRAY[", "1", "]")),
        format!("SELECT NULL::{}", nested("array<", "int", ">")),
        format!("SELECT 1{}", "::int".repeat(4900)),
        format!("{}SELECT 1", "EXPLAIN ".repeat(50000)),
        format!("WITH c0 AS (SELECT id AS x FROM t), {chain} SELECT max(x) FROM c2400"),
        "SELECT (repeat('[', 100000) || repeat(']', 100000))::jsonb".to_owned(),
        "SELECT 'a' ~ (repeat('(', 100000) || 'a' || repeat(')', 100000))".to_owned(),
    ];
    for sql in statements {
        let error = client.batch_execute(&sql).await.unwrap_err();
        let code = error.code().map(|code| code.code());
        assert!(matches!(code, Some("54001" | "42601" | "0A000")), "{sql:.100}: {error:?}");
        system.assert_within_memory(&sql);
    }
}

/// No part of these is deep as it is written, so the parser's limit does not stop them.
#[tokio::test(flavor = "multi_thread")]
async fn an_expression_that_substitution_would_deepen_overflows_no_stack() {
    let (system, client) = start().await;
    let tests = " IS TRUE".repeat(150);
    rows(&client, &format!("CREATE FUNCTION f(x bool) RETURNS bool RETURN x{tests}")).await;
    let calls = format!("SELECT {}id = 1{} FROM t", "f(".repeat(45), ")".repeat(45));
    assert_eq!(refusal(&client, &calls).await.0, "54001");

    let chained = |length, rest: &str| {
        let chain = list(length, |n| format!("c{} AS (SELECT x{tests} AS x FROM c{n})", n + 1));
        format!("WITH c0 AS (SELECT id = 1 AS x FROM t), {chain} SELECT x FROM c{length} {rest}")
    };
    for rest in ["", "WHERE x", "GROUP BY x", "JOIN t ON x"] {
        assert_eq!(refusal(&client, &chained(60, rest)).await.0, "54001", "{rest}");
    }
    assert_eq!(rows(&client, &chained(3, "WHERE x")).await, ["t"]);

    rows(&client, "CREATE VIEW v0 AS SELECT id = 1 AS x FROM t").await;
    for n in 0..22 {
        rows(&client, &format!("CREATE VIEW v{} AS SELECT x{tests} AS x FROM v{n}", n + 1)).await;
    }
    assert_eq!(refusal(&client, "SELECT x FROM v22 WHERE x").await.0, "54001");
    system.assert_within_memory("deep expressions");
}

/// Each would keep DataFusion in one call for minutes.
#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_is_too_wide_is_refused() {
    let (_system, client) = start().await;
    let statements = [
        format!(
            "WITH c0 AS (SELECT * FROM t), {} SELECT FROM c30",
            list(30, |n| format!("c{} AS (SELECT *, * FROM c{n})", n + 1))
        ),
        format!("SELECT id FROM t ORDER BY {}", list(3000, |n| format!("id + {n}"))),
        format!(
            "SELECT rank() OVER w5000 FROM t WINDOW w0 AS (), {}",
            list(5000, |n| format!("w{} AS (w{n})", n + 1))
        ),
    ];
    for sql in statements {
        assert_eq!(refusal(&client, &sql).await.0, "54011", "{sql:.100}");
    }
    let sorted = |count| {
        let (keys, places) =
            (list(count, |n| format!("id % {} AS c{n}", n + 2)), list(count, |n| format!("c{n}")));
        let forms = list(count, |n| format!("c{n}, c{n}::int8"));
        format!("SELECT {forms} FROM (SELECT {keys} FROM t ORDER BY {places} LIMIT 1) sorted")
    };
    assert_eq!(refusal(&client, &sorted(24)).await.0, "54001");
    // The first row is 2,520, which every number up to ten divides.
    assert_eq!(rows(&client, &sorted(10)).await, [["0"; 18].join(" ") + " 1 1"]);
}

#[tokio::test]
async fn parts_that_are_copied_for_each_item_or_level_keep_to_the_memory() {
    let (system, client) = start().await;
    let arms =
        (1..400).map(|nth| format!("WHEN MATCHED AND g = -{nth} THEN UPDATE SET id = g / 2"));
    let arms = Vec::from_iter(arms).join(" ");
    let changes =
        list(400, |nth| format!("c{nth} AS (INSERT INTO t VALUES (-{nth}) RETURNING id)"));
    rows(&client, &format!("CREATE TABLE wide ({})", list(1500, |nth| format!("c{nth} int"))))
        .await;
    let stars = list(3000, |_| "*".to_owned());
    for sql in [
        format!("MERGE INTO t USING generate_series(1, 3) g ON id = g {arms}"),
        format!("WITH {changes} SELECT 1"),
        format!("SELECT {stars} FROM wide"),
        format!("INSERT INTO wide DEFAULT VALUES RETURNING {stars}"),
    ] {
        _ = client.simple_query(&sql).await;
        system.assert_within_memory(&sql);
    }
    let nested =
        |inner: &str, level: &str| (0..30).fold(inner.to_owned(), |it, _| level.replace('#', &it));
    let sums = nested(
        "SELECT t.id, 0 * t.id a, 0 * u.id b FROM t JOIN t u ON u.id = t.\"when\"",
        "SELECT id, a + b a, a - b b FROM (#) s",
    );
    let tests = nested("SELECT id > 0 p, id < 3 q FROM t", "SELECT p AND q p, p OR q q FROM (#) s");
    let periods = nested(
        "date '2024-01-01' + id",
        "CASE WHEN (#, date '2030-01-01') OVERLAPS (date '2024-01-01', date '2024-01-04') \
         THEN date '2024-01-01' END",
    );
    rows(&client, "SET statement_timeout = '120s'").await;
    for (sql, expected) in [
        (format!("SELECT max(a) FROM ({sums}) s"), "0"),
        (format!("SELECT count(*) FROM ({tests} OFFSET 0) s WHERE p"), "2"),
        (format!("SELECT count({periods}) FROM t WHERE id < 3"), "2"),
    ] {
        assert_eq!(rows(&client, &sql).await, [expected]);
        system.assert_within_memory(&sql);
    }
}

/// The plans pile up only if they are made faster than they run, as on a busy machine.
#[tokio::test]
async fn hundreds_of_large_plans_keep_to_the_memory() {
    let system = System::start(&["--workers=2", "--set=gateway_memory=512MiB"]);
    let table = "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')";
    rows(&system.connect().await, table).await;
    let answered = tokio::sync::Notify::new();
    let query = async |nth| {
        let sums = list(60, |n| format!("sum(k + {n}) OVER (PARTITION BY k % {})", nth + n + 2));
        match system.connect().await.simple_query(&format!("SELECT {sums} FROM t")).await {
            Ok(_) => answered.notify_one(),
            Err(error) => {
                assert!(error.code().is_some_and(|it| it.code().starts_with("53")), "{error:?}")
            }
        }
    };
    let long_enough = async {
        tokio::time::sleep(std::time::Duration::from_secs(40)).await;
        answered.notified().await
    };
    tokio::select! {
        _ = join_all((0..260).map(query)) => {
            futures::FutureExt::now_or_never(answered.notified()).expect("some were answered")
        }
        () = long_enough => {}
    }
    system.assert_each_within(512, &["gateway-0"], "hundreds of large plans");
}
