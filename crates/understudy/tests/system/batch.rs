//! A batch beside other transactions, and through the loss of a worker or of its client.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Error};

use crate::support::{System, eventually, refusal, rows};

pub const ROWS: u64 = 100_000;

/// Gives the client back, with the number of rows that the statement changed.
fn in_background(client: Client, sql: &str) -> JoinHandle<(Client, u64)> {
    let sql = sql.to_owned();
    tokio::spawn(async move {
        let count =
            client.execute(&sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
        (client, count)
    })
}

pub async fn load(client: &Client) {
    rows(
        client,
        "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE staged (k int, v int) \
         DISTRIBUTED BY (k)",
    )
    .await;
    rows(client, &format!("INSERT INTO t SELECT n, 0 FROM generate_series(1, {ROWS}) AS n")).await;
}

impl System {
    /// Of one of the workers' figures.
    pub fn total(&self, fact: &str) -> u64 {
        self.nodes().iter().filter_map(|node| node[fact].as_u64()).sum()
    }

    fn undo_bytes(&self) -> u64 {
        self.total("undo_bytes")
    }

    pub fn log_of(&self, name: &str) -> String {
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
        "INSERT INTO t SELECT k, sum(v) FROM staged GROUP BY k ON CONFLICT (k) DO UPDATE SET v = \
         t.v + 1",
        "INSERT INTO t SELECT * FROM staged ON CONFLICT DO NOTHING",
    ];
    // A few scattered keys, with a free one among them; then a long range, with a free one just
    // past it.
    for (keys, free) in [("100, 90000, 100", 150), ("100, 20000", 20_001)] {
        rows(
            &batch,
            &format!("TRUNCATE staged; INSERT INTO staged SELECT generate_series({keys}), 1"),
        )
        .await;
        for statement in statements {
            rows(&batch, &format!("BEGIN; {statement}")).await;
            rows(&feed, &format!("UPDATE t SET v = v + 1 WHERE k = {free}")).await;
            rows(&feed, "BEGIN; INSERT INTO t VALUES (-1, 0); DELETE FROM t WHERE k = -1; COMMIT")
                .await;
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
    assert_eq!(
        rows(&feed, "SELECT v FROM t WHERE k IN (200, 50000) ORDER BY k").await,
        ["11", "5"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_waits_for_a_batch_only_if_they_share_a_row() {
    let system = System::start(&["--workers", "4"]);
    let (batch, till) = (system.connect().await, system.connect().await);
    rows(
        &batch,
        "CREATE TABLE line (receipt int, n int, day int, PRIMARY KEY (receipt, n)) DISTRIBUTED BY \
         (receipt);
         INSERT INTO line SELECT k / 10, k % 10, k / 1000 FROM generate_series(0, 9999) AS k",
    )
    .await;
    for client in [&batch, &till] {
        rows(client, "SET lock_timeout = '200ms'").await;
    }
    let expire = "DELETE FROM line WHERE day < 3";
    rows(&till, "BEGIN; DELETE FROM line WHERE receipt = 5").await;
    assert_eq!(refusal(&batch, expire).await.0, "55P03");
    rows(&till, "ROLLBACK; BEGIN; SELECT * FROM line WHERE receipt = 5 FOR UPDATE").await;
    assert_eq!(refusal(&batch, expire).await.0, "55P03");

    rows(&till, "ROLLBACK; BEGIN; DELETE FROM line WHERE receipt = 900").await;
    rows(&batch, &format!("BEGIN; {expire}; SELECT count(*) FROM line WHERE day = 4")).await;
    rows(&till, "COMMIT; DELETE FROM line WHERE receipt = 901").await;
    for entering_or_inside in [
        "DELETE FROM line WHERE receipt = 5",
        "DELETE FROM line WHERE receipt = 450",
        "UPDATE line SET day = 4 WHERE receipt = 902",
    ] {
        assert_eq!(refusal(&till, entering_or_inside).await.0, "55P03", "{entering_or_inside}");
    }
    rows(&till, "BEGIN; SELECT * FROM line WHERE receipt = 5000 FOR UPDATE").await;
    assert_eq!(
        refusal(&batch, "INSERT INTO line SELECT 5000, n, 1 FROM generate_series(1, 9) n").await.0,
        "55P03"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_and_small_statements_make_one_transaction_with_savepoints() {
    let system = System::start(&["--workers", "4"]);
    let (client, other) = (system.connect().await, system.connect().await);
    load(&client).await;
    let summary = "SELECT count(*), sum(v) FROM t";
    rows(&client, "BEGIN; UPDATE t SET v = 1; UPDATE t SET v = v + 9 WHERE k = 7; SAVEPOINT one")
        .await;
    rows(
        &client,
        "CREATE TABLE twin AS SELECT * FROM t; DELETE FROM t WHERE k > 10; SAVEPOINT two",
    )
    .await;
    rows(&client, "TRUNCATE t; INSERT INTO t SELECT -k, v FROM twin; DELETE FROM t WHERE k = -1")
        .await;
    assert_eq!(rows(&client, summary).await, [format!("{} {}", ROWS - 1, ROWS + 8)]);
    rows(&client, "ROLLBACK TO two").await;
    assert_eq!(rows(&client, summary).await, ["10 19"]);
    rows(&client, "ROLLBACK TO one").await;
    assert_eq!(rows(&other, summary).await, [format!("{ROWS} 0")]);
    rows(&client, "COMMIT").await;
    assert_eq!(rows(&other, summary).await, [format!("{ROWS} {}", ROWS + 9)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_bad_row_is_named_and_changes_nothing() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, "ALTER TABLE t ADD CHECK (v < 10); ALTER TABLE t ALTER v SET NOT NULL").await;
    for (statement, state) in [
        ("UPDATE t SET v = CASE k WHEN 77777 THEN 10 ELSE 1 END", "23514"),
        ("UPDATE t SET v = nullif(k, 77777) * 0 + 1", "23502"),
        ("INSERT INTO t SELECT CASE k WHEN 77777 THEN k ELSE -k END, 1 FROM t", "23505"),
        ("UPDATE t SET v = 1 / (k - 77777)", "22012"),
        ("INSERT INTO t SELECT -k, (k = 77777)::int * 4000000000 FROM t", "22003"),
    ] {
        let error = client.batch_execute(statement).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert!(
            error.code().code() == state && error.detail().unwrap().contains("77777)"),
            "{error}"
        );
        assert_eq!(rows(&client, "SELECT count(*), max(v) FROM t").await, [format!("{ROWS} 0")]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_in_stored_order_matches_every_row_once() {
    const MANY: u64 = 6 * ROWS;
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    for (table, step) in [("t", 2), ("staged", 3)] {
        rows(&client, &format!("CREATE TABLE {table} (a int, b int, v int, PRIMARY KEY (a, b))"))
            .await;
        let series = format!("generate_series(0, {MANY} - 1, {step}) AS n");
        rows(
            &client,
            &format!("INSERT INTO {table} SELECT n / 100 - 50, n % 100, 1 FROM {series}"),
        )
        .await;
    }
    let merge = "MERGE INTO t USING staged s ON s.a = t.a AND s.b = t.b \
                 WHEN MATCHED THEN UPDATE SET v = t.v + 1 WHEN NOT MATCHED THEN INSERT VALUES \
                 (s.a, s.b, 5)";
    assert_eq!(client.execute(merge, &[]).await.unwrap(), MANY / 3);
    let update =
        "UPDATE t SET v = t.v + 10 FROM staged s WHERE s.a = t.a AND s.b = t.b AND t.v % 5 > 0";
    assert_eq!(client.execute(update, &[]).await.unwrap(), MANY / 6);
    let delete =
        "DELETE FROM t WHERE NOT EXISTS (SELECT FROM staged s WHERE s.a = t.a AND s.b = t.b)";
    assert_eq!(client.execute(delete, &[]).await.unwrap(), MANY / 3);
    let counts = rows(&client, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(counts, [format!("5 {ROWS}"), format!("12 {ROWS}")]);
}

/// Kills a worker when it has written a part of its share of the statement, and gives the
/// statement's count.
///
/// The statement must read only rows of `t` with `v >= 0`, and write a negative `v` to every row.
/// It then cannot finish while another transaction has those values locked, as the one here does
/// for a single slice.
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
    rows(
        &obstacle,
        &format!("BEGIN; SELECT * FROM t WHERE k BETWEEN {key} AND {key} AND v < 0 FOR SHARE"),
    )
    .await;
    eventually("nothing is left to undo", || system.undo_bytes() == 0);
    let running = in_background(client, statement);
    eventually("the worker has written rows", || {
        system.node("worker-1")["undo_bytes"].as_u64() > Some(0)
    });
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
    // Were the statement to start over, or the share to be planned anew, rows would get different
    // offsets.
    let update = "UPDATE t SET v = t.v - staged.v - (SELECT floor(random() * 1e9)::int) FROM \
                  staged \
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
async fn a_merge_that_inserts_in_place_redoes_only_that_share_too() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, &format!("INSERT INTO staged SELECT generate_series(1, 2 * {ROWS}), 1")).await;
    let merge = "MERGE INTO t USING staged ON staged.k = t.k AND t.v >= 0 \
                 WHEN MATCHED THEN UPDATE SET v = t.v - 1 WHEN NOT MATCHED THEN INSERT VALUES \
                 (staged.k, -2)";
    assert_eq!(with_a_worker_killed(&system, client, merge).await, 2 * ROWS);
    assert!(system.log_of("gateway-0").contains("redoes one task's share"));
    let counts =
        rows(&system.connect().await, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(counts, [format!("-2 {ROWS}"), format!("-1 {ROWS}")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_merge_that_moves_rows_between_workers_outlives_one() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, &format!("INSERT INTO staged SELECT generate_series(1, 2 * {ROWS}), 1")).await;
    let merge = "MERGE INTO t USING staged ON staged.k = t.k AND t.v >= 0 \
                 WHEN MATCHED THEN UPDATE SET v = t.v - 1 WHEN NOT MATCHED THEN INSERT VALUES \
                 (-staged.k, -2)";
    assert_eq!(with_a_worker_killed(&system, client, merge).await, 2 * ROWS);
    let counts =
        rows(&system.connect().await, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(counts, [format!("-2 {ROWS}"), format!("-1 {ROWS}")]);
}

/// Sends wide rows, enough that the gateway must pass some on, and calls `midway` between the two
/// halves.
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
    rows(&client, "BEGIN; CREATE TABLE kept AS SELECT * FROM t; TRUNCATE t; DROP TABLE staged")
        .await;
    rows(&client, "CREATE TABLE notes (k int PRIMARY KEY, note text)").await;
    let kill = || {
        eventually("rows have arrived", || {
            system.node("worker-1")["undo_bytes"].as_u64() > Some(0)
        });
        system.kill("worker-1");
    };
    assert_eq!(copy(&client, "notes", kill).await.unwrap(), ROWS);
    rows(&client, "ALTER TABLE kept ADD CHECK (v = 0); COMMIT").await;
    let counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM kept), count(DISTINCT k) \
                  FROM notes";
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

    // And while a statement is running.
    let endless = "INSERT INTO t SELECT -n, 0 FROM generate_series(1, 2000000000) AS n";
    let mut psql =
        std::process::Command::new("psql").args([&system.url(), "-c", endless]).spawn().unwrap();
    eventually("rows have arrived", || system.total("undecided_bytes") > 0);
    psql.kill().and_then(|()| psql.wait()).unwrap();
    eventually("its rows are gone", || {
        ["undecided_bytes", "open_transactions", "unswept_files"]
            .iter()
            .all(|fact| system.total(fact) == 0)
    });
    assert_eq!(rows(&other, "SELECT count(*), min(k) FROM t").await, [format!("{ROWS} 1")]);
}
