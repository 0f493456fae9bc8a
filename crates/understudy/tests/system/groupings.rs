//! Groupings whose groups are several times the memory of their workers.

use crate::support::{System, rows};

#[tokio::test]
async fn a_cube_of_long_keys_spills() {
    let memory = ["--set", "worker_memory=128MiB", "--set", "gateway_memory=128MiB"];
    let system = System::start(&[&["--workers", "2"], &memory[..]].concat());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, a text, b text, c text)").await;
    let values = "n, md5(n::text), 'b' || n % 1000, repeat(md5((n % 50000)::text), 4)";
    rows(&client, &format!("INSERT INTO t SELECT {values} FROM generate_series(1, 500000) n"))
        .await;
    let cube = "SELECT count(*), sum(n) FROM (SELECT count(*) n FROM t GROUP BY CUBE (a, b, c)) s";
    assert_eq!(rows(&client, cube).await, ["2101001 4000000"]);
}

#[tokio::test]
async fn lists_keep_the_order_of_their_rows_through_a_spill() {
    let system = System::start(&["--workers", "2", "--set", "gateway_memory=128MiB"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT n FROM generate_series(0, 599999) n").await;
    let lists = "SELECT k, array_agg(n) numbers, string_agg(lpad(n::text, 60), '') texts
        FROM (SELECT n % 1000 k, n FROM t ORDER BY n DESC) s GROUP BY k";
    let in_order = format!(
        "SELECT count(*) FROM ({lists}) l WHERE numbers[1] = k + 599000 AND numbers[600] = k
        AND left(texts, 60)::int = k + 599000 AND right(texts, 60)::int = k"
    );
    assert_eq!(rows(&client, &in_order).await, ["1000"]);
}

#[tokio::test]
async fn a_repeated_grouping_does_not_fail_if_no_row_needs_it() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT generate_series(0, 9) n").await;
    rows(&client, "SET force_plan_shape = exchanging").await;
    let query = "WITH m AS (SELECT n, sum(1 / n) FROM t GROUP BY n)
        SELECT * FROM m a FULL JOIN m b USING (n) WHERE (SELECT count(*) FROM t) = 0";
    assert!(rows(&client, query).await.is_empty());
}

/// The conditions are thought to leave a few hundred rows, and leave them all.
#[tokio::test]
async fn underestimated_groups_are_planned_again_unless_that_would_draw_a_number_twice() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT generate_series(1, 2000000) n").await;
    rows(&client, "CREATE SEQUENCE s").await;
    let all = Vec::from_iter((1..8).map(|it| format!("n + {it} > n / 2"))).join(" AND ");
    let count = format!("SELECT count(*) FROM (SELECT DISTINCT n FROM t WHERE {all}) d");
    for (explain, shuffles) in [("EXPLAIN", false), ("EXPLAIN ANALYZE", true)] {
        let plan = rows(&client, &format!("{explain} {count}")).await.join("\n");
        assert_eq!(plan.contains("Shuffle"), shuffles, "{plan}");
    }
    let drawing = format!("SELECT nextval('s') UNION ALL {count}");
    assert_eq!(rows(&client, &drawing).await, ["1", "2000000"]);
}
