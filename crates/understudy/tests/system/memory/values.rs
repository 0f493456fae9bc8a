//! Greedy statements, whose values are long or are repeated many times.

use futures::TryStreamExt;
use futures::future::join_all;

use super::{list, start};
use crate::support::{refusal, rows};

const LONG_ARRAY: &str =
    "(SELECT count(*) % 2 AS k, array_agg(n) AS a FROM generate_series(1::int8, 1000000) n) long";

fn greedy_statements() -> Vec<String> {
    vec![
        format!(
            "SELECT max(length(greatest({}))) FROM t",
            list(24, |n| format!("repeat(id::text, {})", 3000 + n))
        ),
        format!(
            "SELECT length(greatest({})) FROM t WHERE id = 1",
            list(24, |n| format!("repeat(id::text, {})", 50_000_000 + n))
        ),
        format!("SELECT {}", list(16, |n| format!("repeat('{n}', 100000000)"))),
        format!("SELECT 1{}", " ".repeat(50 << 20)),
        format!("SELECT count(*) FROM t WHERE id IN ({})", list(3_000_000, |n| n.to_string())),
        format!("SELECT length('{}')", "x".repeat(150 << 20)),
        // Huge groups, which must be put together again after they have spilled.
        "SELECT length(string_agg(repeat('x', 20000) || id, ',')) FROM t GROUP BY id % \
         2"
        .to_owned(),
        "SELECT cardinality(array_agg(DISTINCT repeat('x', 20000) || id)) FROM t GROUP BY id % \
         2"
        .to_owned(),
        // One value, copied for each of many rows in a single step.
        format!(
            "SELECT max(cardinality(a) + n) FROM (SELECT a, unnest(a) AS n FROM {LONG_ARRAY}) \
                 each"
        ),
        format!("SELECT max(cardinality(a) + id) FROM t JOIN {LONG_ARRAY} ON k = id % 2"),
        format!("SELECT max(cardinality(a) + id) FROM t, {LONG_ARRAY}"),
        "SELECT first_value(repeat('x', CASE id WHEN 1 THEN 5000000 ELSE 1 END)) OVER (ORDER BY \
         id) FROM t"
            .to_owned(),
        format!(
            "SELECT ARRAY[{}]::text FROM (SELECT repeat(id::text, 1000000) AS w FROM t WHERE id < \
             2 OFFSET 0) x",
            list(3000, |_| "w".to_owned())
        ),
        format!(
            "SELECT count(*) FROM t WHERE id = \
                 ANY('{{{}}}')",
            list(500_000, |n| n.to_string())
        ),
        "SELECT array_to_string(string_to_array(repeat(',', 20000) || id, ',', ''), '', \
         repeat('x', 10000)) \
         FROM t WHERE id < 2"
            .to_owned(),
        "SELECT set_config('a.b', repeat('x', 100000), false); \
         SELECT max(length(current_setting('a.b' || left(n::text, 0)))) FROM generate_series(1, \
         9000) n"
            .to_owned(),
        format!(
            "SELECT to_json(x) FROM (SELECT {} FROM t WHERE id < 2) x",
            list(200, |n| format!("id::text::char(1000000) AS c{n}"))
        ),
        format!(
            "UPDATE t SET \"when\" = 1 FROM unnest('{{{0}}}'::int[]) s(n) WHERE id = ANY \
             ('{{{0}}}')",
            list(20_000, |n| n.to_string())
        ),
        // Padding, which takes no room until the row is written out.
        format!(
            "SELECT {} FROM t WHERE id < \
                 2",
            list(100, |_| "id::text::char(10000000)".to_owned())
        ),
        // One text, taken apart into very many values.
        "SELECT ('{' || repeat('1,', 10000000) || id || '}')::text[] FROM t WHERE id < \
         2"
        .to_owned(),
        "SELECT ('[' || repeat('1,', 10000000) || id || ']')::jsonb FROM t WHERE id < 2".to_owned(),
        "SELECT string_to_array(repeat(',', 20000000) || id, ',') FROM t WHERE id < 2".to_owned(),
        "WITH RECURSIVE s(x) AS (SELECT 'a' UNION ALL SELECT x || x FROM s) SELECT max(length(x)) \
         FROM s"
            .to_owned(),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_greedy_statement_is_refused() {
    let (system, client) = start().await;
    for sql in greedy_statements() {
        let error =
            client.batch_execute(&sql).await.err().unwrap_or_else(|| panic!("{sql:.200} ran"));
        let error = error.as_db_error().unwrap_or_else(|| panic!("{sql:.200}: {error:?}"));
        let is_named = error.code().code() == "53200" && error.message().contains("_memory");
        assert!(is_named, "{sql:.200}: {error:?}");
        system.assert_within_memory(&sql);
    }
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["20000"]);
}

#[tokio::test]
async fn a_long_value_that_many_aggregates_or_keys_would_keep_is_refused() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE one AS SELECT 1 AS n, repeat('x', 3000000) AS long").await;
    let many = |call: &str| list(200, |nth| format!("{call} FILTER (WHERE n > -{nth})"));
    let cube = format!("CUBE({})", list(8, |nth| format!("n + {nth}")));
    let keys = list(200, |nth| format!("CASE WHEN n > -{nth} THEN long END"));
    for sql in [
        format!("SELECT {} FROM one", many("max(long)")),
        format!("SELECT {} FROM one GROUP BY n", many("count(DISTINCT long)")),
        format!("SELECT {} FROM one", many("array_agg(n ORDER BY long)")),
        format!("SELECT count(*) FROM one GROUP BY long, {cube}"),
        format!("SELECT max(upper(long)) FROM one GROUP BY {cube}"),
        format!("SELECT max(repeat('x', 3000000)) FROM one GROUP BY {cube}"),
        format!("SELECT rank() OVER (PARTITION BY {keys}) FROM one"),
    ] {
        assert_eq!(refusal(&client, &sql).await.0, "53200", "{sql:.200}");
        system.assert_within_memory(&sql);
    }
    // These keep little of it.
    rows(&client, &format!("SELECT {} FROM one", many("count(long)"))).await;
    rows(&client, &format!("SELECT {} FROM one", many("max(left(long, 3))"))).await;
}

#[tokio::test]
async fn a_volatile_long_value_that_many_aggregates_would_keep_is_refused() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE one AS SELECT 1 AS n, repeat('x', 3000000) AS long").await;
    let value = |nth: usize| format!("CASE WHEN random() > -{nth} THEN long END");
    let many = list(200, |nth| format!("max({})", value(nth)));
    let cube = format!("CUBE({})", list(8, |nth| format!("n + {nth}")));
    for sql in [
        format!("SELECT {many} FROM one"),
        format!("SELECT {many} FROM one GROUP BY n"),
        format!("SELECT max(repeat('x', 3000000 + random()::int)) FROM one GROUP BY {cube}"),
    ] {
        assert_eq!(refusal(&client, &sql).await.0, "53200", "{sql:.200}");
        system.assert_within_memory(&sql);
    }
    let short = list(200, |nth| format!("max(left({}, 3))", value(nth)));
    rows(&client, &format!("SELECT {short} FROM one")).await;
}

#[tokio::test]
async fn volatile_values_far_longer_than_their_rows_are_computed_a_few_at_a_time() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE words AS SELECT 'word' AS word FROM t WHERE id <= 8000").await;
    let many =
        list(40, |nth| format!("length(max(repeat(word, {} + (random() / 4)::int)))", 500 + nth));
    let sql = format!("SELECT greatest({many}) FROM words");
    assert_eq!(rows(&client, &sql).await, ["2156"]);
    system.assert_within_memory(&sql);
}

#[tokio::test]
async fn large_arrays_are_compared_a_few_at_a_time() {
    let (system, client) = start().await;
    let array = "array_agg((n % 30000)::int2) AS a FROM generate_series(1, 500000) n";
    rows(&client, &format!("CREATE TABLE one AS SELECT {array}")).await;
    let (key, source) = ("CASE WHEN id > 0 THEN a END", "t, one WHERE id <= 100");
    for sql in [
        format!("SELECT count(DISTINCT {key}) FROM {source}"),
        format!("SELECT 1 FROM {source} GROUP BY {key}"),
        format!("SELECT id FROM {source} ORDER BY {key}, id LIMIT 1"),
    ] {
        match client.batch_execute(&sql).await {
            Ok(()) => {}
            Err(error) => assert_eq!(error.code().map(|it| it.code()), Some("53200"), "{sql}"),
        }
        system.assert_within_memory(&sql);
    }
    let longer = format!("SELECT max(cardinality(a || id::int2)) FROM {source}");
    assert_eq!(rows(&client, &longer).await, ["500001"]);
    system.assert_within_memory(&longer);
}

#[tokio::test]
async fn a_huge_array_under_rollup_keeps_to_the_memory() {
    let (system, client) = start().await;
    let gather = |count| {
        let source = format!("generate_series(1, {count}) a GROUP BY ROLLUP (a % 2)");
        format!("SELECT cardinality(array_agg((a % 100)::int2)) FROM {source} ORDER BY 1")
    };
    assert_eq!(rows(&client, &gather(2_000_000)).await, ["1000000", "1000000", "2000000"]);
    assert_eq!(rows(&client, &gather(5_000_000)).await, ["2500000", "2500000", "5000000"]);
    assert_eq!(refusal(&client, &gather(10_000_000)).await.0, "53200");
    system.assert_within_memory("a huge array");
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_counts_the_padding_that_it_writes() {
    let (system, client) = start().await;
    let sql = "COPY (SELECT id::text::char(10000000) FROM t WHERE id < 200) TO STDOUT";
    let copy = client.copy_out(sql).await.unwrap();
    let error = copy.try_for_each(async |_| Ok(())).await.unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("53200"));
    system.assert_within_memory(sql);
}

#[tokio::test(flavor = "multi_thread")]
async fn many_greedy_sessions_share_one_limit() {
    let (system, _client) = start().await;
    for sql in greedy_statements().into_iter().filter(|sql| sql.len() < 30 << 20) {
        let ask = async |_| system.connect().await.batch_execute(&sql).await.unwrap_err();
        for error in join_all((0..8).map(ask)).await {
            // A session that holds too much while it waits is ended, perhaps before it has sent its
            // whole text.
            let is_refused = error.as_db_error().is_none_or(|error| error.code().code() == "53200");
            assert!(is_refused, "{sql:.200}: {error:?}");
        }
        system.assert_within_memory(&sql);
    }
}

/// These stand for far more memory than they need to have at once.
#[tokio::test(flavor = "multi_thread")]
async fn repeated_values_go_a_few_rows_at_a_time() {
    let (system, client) = start().await;
    let doubling = list(40, |n| format!("c{} AS (SELECT x = x AS x FROM c{n})", n + 1));
    let cases = [
        (
            "SELECT count(DISTINCT CASE WHEN id > 0 THEN repeat('x', 50000) END) FROM \
          t"
            .to_owned(),
            "1",
        ),
        (
            "SELECT count(*) FROM t WHERE cardinality((string_to_array(repeat('a,', 20000), \
          ','))[id:id]) = 1"
                .to_owned(),
            "20000",
        ),
        (
            format!(
                "SELECT max(cardinality(ARRAY[{}])) FROM \
                  t",
                list(2000, |_| "id".to_owned())
            ),
            "2000",
        ),
        (
            format!(
                "SELECT count(*) FROM (SELECT FROM t WHERE id <= 4000 GROUP BY CUBE({})) \
                  sets",
                list(11, |n| format!("id / {}", 10000 + n))
            ),
            "2048",
        ),
        (
            format!(
                "WITH c0 AS (SELECT id > 1 AS x FROM t), {doubling} SELECT count(*) FROM c40 \
                  WHERE x"
            ),
            "20000",
        ),
    ];
    for (sql, answer) in cases {
        assert_eq!(rows(&client, &sql).await, [answer]);
        system.assert_within_memory(&sql);
    }
    rows(
        &client,
        "CREATE TEMP TABLE wide AS SELECT id, repeat('x', 50000) AS long FROM t WHERE id <= 10000",
    )
    .await;
    system.assert_within_memory("a write of one long text for each row");
}

#[tokio::test]
async fn ordered_aggregates_of_text_take_little_for_a_small_group() {
    let (system, client) = start().await;
    let create = "CREATE TABLE word AS SELECT n, n / 2 AS pair, md5(n::text) AS word
        FROM generate_series(0, 99999) n";
    rows(&client, create).await;
    for gathered in [
        "string_agg(word, ',' ORDER BY n)",
        "array_agg(DISTINCT word)",
        "array_agg(n ORDER BY word)",
    ] {
        let sql = format!("SELECT count(x) FROM (SELECT {gathered} x FROM word GROUP BY pair) s");
        assert_eq!(rows(&client, &sql).await, ["50000"]);
        system.assert_within_memory(&sql);
    }
}

#[tokio::test]
async fn gathering_or_counting_texts_takes_little_for_a_small_group() {
    let (system, client) = start().await;
    let create = "CREATE TABLE word AS SELECT n, n / 3 AS trio, md5((n / 2)::text) AS word
        FROM generate_series(0, 239999) n";
    rows(&client, create).await;
    for (computed, total) in [
        ("count(DISTINCT word) + count(*)", 400_000),
        ("count(DISTINCT word::bytea) + count(DISTINCT nullif(word, word))", 160_000),
        ("cardinality(array_agg(word))", 240_000),
        ("length(string_agg(word, ''))", 240_000 * 32),
        ("json_array_length(json_agg(word))", 240_000),
    ] {
        let sql = format!("SELECT sum(x) FROM (SELECT {computed} x FROM word GROUP BY trio) s");
        assert_eq!(rows(&client, &sql).await, [total.to_string()]);
        system.assert_within_memory(&sql);
    }
}

#[tokio::test]
async fn a_window_asks_for_the_memory_of_its_answers() {
    let (system, client) = start().await;
    let over = |function: &str, rows: u32| {
        format!("SELECT max(w) FROM (SELECT {function} w FROM generate_series(1, {rows}) g) s")
    };
    for function in ["count(*)", "last_value(g)"] {
        let function = format!(
            "{function} OVER (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
        );
        assert_eq!(rows(&client, &over(&function, 1_000_000)).await, ["1000000"]);
        _ = client.simple_query(&over(&function, 4_000_000)).await;
        system.assert_within_memory(&function);
    }
    let tiles = Vec::from_iter((1..100).map(|count| format!("ntile({count}) OVER (ORDER BY g)")));
    _ = client.simple_query(&over(&tiles.join(" + "), 1_000_000)).await;
    system.assert_within_memory("many functions");
    assert_eq!(rows(&client, &over("count(*) OVER ()", 4_000_000)).await, ["4000000"]);
}
