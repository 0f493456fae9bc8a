//! A day of `TRUNCATE` and reloading keeps its history.

use tokio_postgres::Client;

use crate::as_of::as_of_now;
use crate::support::{System, eventually, refusal, rows};

/// Enough to reach every slice of four workers.
const ROWS: &str = "SELECT n, 0 FROM generate_series(1, 100) n";

/// Returns once every worker has weighed all that has been replaced so far, and cut what it would.
async fn await_weighing(system: &System, client: &Client) {
    let filling = "INSERT INTO marker SELECT n, md5(n::text) FROM generate_series(1, 100000) n";
    rows(client, &format!("CREATE TABLE marker (k int PRIMARY KEY, v text); {filling}")).await;
    // A small worker also flushes its former tables, to files that are far smaller.
    let has_marker = || system.segment_sizes().iter().any(|&bytes| bytes > 16 << 10);
    assert!(has_marker());
    rows(client, "DROP TABLE marker").await;
    eventually("the horizon has passed them", || !has_marker());
}

#[tokio::test]
async fn hourly_reloads_of_many_small_tables_keep_their_history() {
    let system = System::start(&["--workers", "4", "--set", "worker_memory=256MiB"]);
    let client = system.connect().await;
    let for_all = |each: fn(u32) -> String| Vec::from_iter((0..120).map(each)).join(";");
    let create =
        |n| format!("CREATE TABLE t{n} (k int PRIMARY KEY, v int); INSERT INTO t{n} {ROWS}");
    rows(&client, &for_all(create)).await;
    let start = as_of_now(&client).await;
    for _ in 0..24 {
        rows(&client, &for_all(|n| format!("TRUNCATE t{n}; INSERT INTO t{n} {ROWS}"))).await;
    }
    await_weighing(&system, &client).await;
    for n in 0..120 {
        assert_eq!(rows(&client, &format!("SELECT count(*) FROM t{n} {start}")).await, ["100"]);
    }
}

#[tokio::test]
async fn a_wide_table_that_is_rebuilt_each_minute_keeps_its_history() {
    // The least room that the council can have.
    let settings = ["--workers=2", "--set=worker_memory=2GiB", "--set=undo_budget=64MiB"];
    let system = System::start(&settings);
    let client = system.connect().await;
    let columns = Vec::from_iter((0..400).map(|n| format!("measure_number_{n} numeric(12, 2)")));
    let create = format!(
        "CREATE TABLE latest (k int PRIMARY KEY, {}); CREATE INDEX ON latest (measure_number_7);
         INSERT INTO latest (k) VALUES (0);
         CREATE MATERIALIZED VIEW copied AS SELECT * FROM latest",
        columns.join(", ")
    );
    rows(&client, &create).await;
    let mut times = Vec::new();
    for k in 1..=500 {
        times.push(as_of_now(&client).await);
        let reload = format!("TRUNCATE latest; INSERT INTO latest (k) VALUES ({k})");
        rows(&client, &format!("{reload}; REFRESH MATERIALIZED VIEW copied")).await;
    }
    await_weighing(&system, &client).await;
    for (k, time) in times.iter().enumerate().step_by(83) {
        for table in ["latest", "copied"] {
            let query = format!("SELECT k FROM {table} {time}");
            assert_eq!(rows(&client, &query).await, [k.to_string()]);
        }
    }
}

#[tokio::test]
async fn former_tables_that_fill_their_share_of_memory_are_given_up_and_the_hint_says_so() {
    let system = System::start(&["--workers", "4", "--set", "worker_memory=64MiB"]);
    let client = system.connect().await;
    rows(&client, &format!("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t {ROWS}"))
        .await;
    let mut times = Vec::new();
    for _ in 0..900 {
        times.push(as_of_now(&client).await);
        rows(&client, &format!("TRUNCATE t; INSERT INTO t {ROWS}")).await;
    }
    let oldest = format!("SELECT count(*) FROM t {}", times[0]);
    await_weighing(&system, &client).await;
    assert_eq!(refusal(&client, &oldest).await.0, "72000");
    let error = client.simple_query(&oldest).await.unwrap_err();
    assert!(error.as_db_error().unwrap().hint().unwrap().contains("worker_memory"));
    assert_eq!(rows(&client, &format!("SELECT count(*) FROM t {}", times[300])).await, ["100"]);
}
