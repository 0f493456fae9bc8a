//! Sorts, windows and groupings that spill on small workers.

use tokio_postgres::Client;

use crate::support::{System, rows};

async fn start_small_workers() -> (System, Client) {
    let system = System::start(&["--workers", "4", "--set", "worker_memory=128MiB"]);
    let client = system.connect().await;
    (system, client)
}

#[tokio::test]
async fn a_window_over_small_partitions_of_wide_rows_spills_with_a_worker_down() {
    let (system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, g int, note text)").await;
    let pairs = "SELECT i, i % 150000, repeat(md5(i::text), 8) FROM generate_series(1, 300000) i";
    rows(&client, &format!("INSERT INTO t {pairs}")).await;
    system.kill("worker-3");
    let ranked = "SELECT count(*), max(r), length(max(note))
        FROM (SELECT note, rank() OVER (PARTITION BY g ORDER BY id) r FROM t) s";
    for _ in 0..3 {
        assert_eq!(rows(&client, ranked).await, ["300000 2 256"]);
    }
}

#[tokio::test]
async fn a_sort_with_a_large_offset_or_limit_spills() {
    let (_system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    let notes = "SELECT i, repeat(md5(i::text), 16) FROM generate_series(1, 400000) i";
    rows(&client, &format!("INSERT INTO t {notes}")).await;
    let sorted = "SELECT id, note FROM t ORDER BY -id";
    let page = format!("SELECT id, length(note) FROM ({sorted} OFFSET 300000 LIMIT 2) s");
    assert_eq!(rows(&client, &page).await, ["100000 512", "99999 512"]);
    let first = format!("SELECT count(note), min(id) FROM ({sorted} LIMIT 90000) s");
    assert_eq!(rows(&client, &first).await, ["90000 310001"]);
}

#[tokio::test]
async fn a_grouping_by_wide_keys_spills() {
    let (_system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    let notes = "SELECT i, repeat(md5((i % 300000)::text), 16) FROM generate_series(1, 400000) i";
    rows(&client, &format!("INSERT INTO t {notes}")).await;
    let groups = "SELECT note, count(*) AS n FROM t GROUP BY note";
    let page = format!("SELECT n FROM ({groups} ORDER BY n DESC, note OFFSET 99999 LIMIT 2) s");
    assert_eq!(rows(&client, &page).await, ["2", "1"]);
}

#[tokio::test]
async fn an_ordered_aggregate_of_many_small_groups_spills() {
    let (_system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    rows(&client, "INSERT INTO t SELECT n, 1 FROM generate_series(1, 400000) n").await;
    let firsts = "SELECT (array_agg(v ORDER BY k % 5 DESC, v))[1] AS first FROM t GROUP BY k";
    assert_eq!(rows(&client, &format!("SELECT sum(first) FROM ({firsts}) s")).await, ["400000"]);
}
