//! A batch beside other transactions, and through the loss of a worker or of its client.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Error};

use crate::support::{System, eventually, refusal, rows};

const ROWS: u64 = 100_000;

/// Gives the client back, with the number of rows that the statement changed.
fn in_background(client: Client, sql: &str) -> JoinHandle<(Client, u64)> {
    let sql = sql.to_owned();
    tokio::spawn(async move {
        let count = client.execute(&sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
        (client, count)
    })
}

async fn load(client: &Client) {
    rows(
        client,
        "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE staged (k int, v int) DISTRIBUTED BY (k)",
    )
    .await;
    rows(client, &format!("INSERT INTO t SELECT n, 0 FROM generate_series(1, {ROWS}) AS n")).await;
}

impl System {
    fn undo_bytes(&self) -> u64 {
        self.nodes().iter().filter_map(|node| node["undo_bytes"].as_u64()).sum()
    }

    fn log_of(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(format!("logs/{name}.log"))).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_holds_up_only_those_who_share_its_rows() {
    let system = System::start(&["--workers", "4"]);
    let (batch, feed) = (system.connect().await, system.connect().await);
    load(&batch).await;
    rows(&feed, "SET lock_timeout = '200ms'").await;
    let statements = [
        "UPDATE t SET v = t.v + staged.v FROM staged WHERE staged.k = t.k",
        "UPDATE t SET v = v + 1 WHERE k IN (SELECT k FROM staged)",
        "DELETE FROM t USING staged WHERE staged.k = t.k",
        "MERGE INTO t USING staged ON staged.k = t.k WHEN MATCHED THEN UPDATE SET v = t.v + 1 \
         WHEN NOT MATCHED THEN INSERT VALUES (staged.k, 1)",
        "INSERT INTO t SELECT k, sum(v) FROM staged GROUP BY k ON CONFLICT (k) DO UPDATE SET v = t.v + 1",
        "INSERT INTO t SELECT * FROM staged ON CONFLICT DO NOTHING",
    ];
    // A few scattered keys, with a free one among them; then a long range, with a free one just past it.
    for (keys, free) in [("100, 90000, 100", 150), ("100, 20000", 20_001)] {
        rows(&batch, &format!("TRUNCATE staged; INSERT INTO staged SELECT generate_series({keys}), 1")).await;
        for statement in statements {
            rows(&batch, &format!("BEGIN; {statement}")).await;
            rows(&feed, &format!("UPDATE t SET v = v + 1 WHERE k = {free}")).await;
            rows(&feed, "BEGIN; INSERT INTO t VALUES (-1, 0); DELETE FROM t WHERE k = -1; COMMIT").await;
            assert_eq!(
                refusal(&feed, "UPDATE t SET v = v + 1 WHERE k = 200").await.0,
                "55P03",
                "{statement}"
            );
            rows(&batch, "ROLLBACK").await;
        }
    }

    rows(&batch, &format!("BEGIN; {}", statements[0])).await;
    let sharing = in_background(system.connect().await, "UPDATE t SET v = v + 10 WHERE k = 200");
    assert_eq!(refusal(&feed, "INSERT INTO staged VALUES (50000, 1)").await.0, "55P03");
    rows(&feed, "UPDATE t SET v = 5 WHERE k = 50000").await;
    rows(&batch, "COMMIT").await;
    assert_eq!(sharing.await.unwrap().1, 1);
    assert_eq!(rows(&feed, "SELECT v FROM t WHERE k IN (200, 50000) ORDER BY k").await, ["11", "5"]);
}

/// Kills a worker when it has written a part of its share of the statement, and gives the statement's count.
///
/// The statement must read only rows of `t` with `v >= 0`, and write a negative `v` to every row. It then cannot
/// finish while another transaction has those values locked, as the one here does for a single slice.
async fn with_a_worker_killed(system: &System, client: Client, statement: &str) -> u64 {
    let mut key = 0;
    for candidate in 1.. {
        key = candidate;
        if rows(&client, &format!("SELECT primary_worker FROM understudy.locate('t', {key})")).await
            == ["worker-1"]
        {
            break;
        }
    }
    let obstacle = system.connect().await;
    rows(&obstacle, &format!("BEGIN; SELECT * FROM t WHERE k BETWEEN {key} AND {key} AND v < 0 FOR SHARE"))
        .await;
    eventually("nothing is left to undo", || system.undo_bytes() == 0);
    let running = in_background(client, statement);
    eventually("the worker has written rows", || system.node("worker-1")["undo_bytes"].as_u64() > Some(0));
    system.kill("worker-1");
    assert!(!running.is_finished());
    rows(&obstacle, "COMMIT").await;
    running.await.unwrap().1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_in_place_redoes_only_the_share_of_a_dead_worker() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, "INSERT INTO staged SELECT k, k FROM t").await;
    // Were the statement to start over, or the share to be planned anew, rows would get different offsets.
    let update = "UPDATE t SET v = t.v - staged.v - (SELECT floor(random() * 1e9)::int) FROM staged \
                  WHERE staged.k = t.k AND t.v >= 0";
    assert_eq!(with_a_worker_killed(&system, client, update).await, ROWS);
    assert!(system.log_of("gateway-0").contains("redoes one task's share"));

    let summary = "SELECT count(*), count(DISTINCT k + v), count(*) FILTER (WHERE v < 0) FROM t";
    assert_eq!(rows(&system.connect().await, summary).await, [format!("{ROWS} 1 {ROWS}")]);
    system.launch("worker-1");
    system.wait_until_serving();
    system.check();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_merge_that_moves_rows_between_workers_outlives_one() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, &format!("INSERT INTO staged SELECT generate_series(1, 2 * {ROWS}), 1")).await;
    let merge = "MERGE INTO t USING staged ON staged.k = t.k AND t.v >= 0 \
                 WHEN MATCHED THEN UPDATE SET v = t.v - 1 WHEN NOT MATCHED THEN INSERT VALUES (-staged.k, -2)";
    assert_eq!(with_a_worker_killed(&system, client, merge).await, 2 * ROWS);
    let counts = rows(&system.connect().await, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(counts, [format!("-2 {ROWS}"), format!("-1 {ROWS}")]);
}

/// Sends wide rows, enough that the gateway must pass some on, and calls `midway` between the two halves.
async fn copy(client: &Client, table: &str, midway: impl FnOnce()) -> Result<u64, Error> {
    let mut sink = pin!(client.copy_in(&format!("COPY {table} FROM STDIN")).await?);
    let (note, mut midway) = ("x".repeat(2000), Some(midway));
    for key in 0..ROWS {
        sink.feed(Bytes::from(format!("{key}\t{note}\n"))).await?;
        midway.take_if(|_| key == ROWS / 2).into_iter().for_each(|midway| midway());
    }
    sink.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn definitions_and_a_copy_outlive_a_worker() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, "BEGIN; CREATE TABLE kept AS SELECT * FROM t; TRUNCATE t; DROP TABLE staged").await;
    rows(&client, "CREATE TABLE notes (k int PRIMARY KEY, note text)").await;
    let kill = || {
        eventually("rows have arrived", || system.node("worker-1")["undo_bytes"].as_u64() > Some(0));
        system.kill("worker-1");
    };
    assert_eq!(copy(&client, "notes", kill).await.unwrap(), ROWS);
    rows(&client, "ALTER TABLE kept ADD CHECK (v = 0); COMMIT").await;
    let counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM kept), count(DISTINCT k) FROM notes";
    assert_eq!(rows(&client, counts).await, [format!("0 {ROWS} {ROWS}")]);
    system.launch("worker-1");
    system.wait_until_serving();
    system.check();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_client_goes_away_leaves_nothing() {
    let system = System::start(&["--workers", "4"]);
    let (batch, other) = (system.connect().await, system.connect().await);
    load(&batch).await;
    rows(&batch, "BEGIN; UPDATE t SET v = 1; DELETE FROM t WHERE k % 2 = 0").await;
    assert!(system.undo_bytes() > 0);
    drop(batch);
    eventually("nothing is left to undo", || system.undo_bytes() == 0);
    assert_eq!(other.execute("UPDATE t SET v = 2 WHERE v = 0", &[]).await.unwrap(), ROWS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_joins_tables_that_are_larger_than_memory() {
    const MANY: u64 = 30 * ROWS;
    let system = System::start(&["--workers", "2", "--set", "worker_memory=64MiB"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k bigint PRIMARY KEY, v int, note text)").await;
    rows(&client, &format!("INSERT INTO t SELECT n, 0, md5(n::text) FROM generate_series(1, {MANY}) AS n"))
        .await;
    rows(&client, "CREATE TABLE staged DISTRIBUTED BY (k) AS SELECT k + 10 AS k, note FROM t").await;
    let update = "UPDATE t SET v = v + 1, note = staged.note FROM staged WHERE staged.k = t.k";
    assert_eq!(client.execute(update, &[]).await.unwrap(), MANY - 10);
    let upsert = "INSERT INTO t SELECT k, 5, note FROM staged ON CONFLICT (k) DO UPDATE SET v = t.v + 1";
    assert_eq!(client.execute(upsert, &[]).await.unwrap(), MANY);
    let counts = rows(&client, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(counts, ["0 10".to_owned(), format!("2 {}", MANY - 10), "5 10".to_owned()]);
}
