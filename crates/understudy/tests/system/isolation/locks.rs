//! Who waits for whose locks, and what a statement may learn from another's writes.

use std::pin::pin;

use nix::sys::signal::Signal;

use super::{BLOCKED_SESSIONS, TABLES, answer, start};
use crate::support::{System, rows, until};

/// Holds up the commit of each of `writers` once it has prepared row 1 of `t`, and runs `statement`
/// behind them. Then the first `committing` of them commit, and the rest abort. Gives the
/// statement's answer.
async fn behind_writers(
    system: &System,
    writers: &[&str],
    committing: usize,
    statement: &str,
) -> String {
    let (obstacle, watcher, follower) =
        (system.connect().await, system.connect().await, system.connect().await);
    let tables = "
        DROP TABLE IF EXISTS t, parent, gate, doomed;
        CREATE TABLE parent (k int PRIMARY KEY);
        CREATE TABLE t (k int PRIMARY KEY, balance int CHECK (balance >= 0), required int NOT NULL,
            optional int, code int UNIQUE, parent int REFERENCES parent);
        CREATE TABLE gate (k int PRIMARY KEY, v int);
        CREATE TABLE doomed (k int);
        INSERT INTO t VALUES (1, 0, 0, NULL, 1, NULL), (2, 0, 0, NULL, 2, NULL);
        INSERT INTO gate SELECT k, 0 FROM generate_series(1, 20) k";
    rows(&watcher, tables).await;
    rows(&obstacle, "BEGIN; SELECT * FROM gate WHERE v = -1 FOR SHARE; DROP TABLE doomed").await;
    let home = rows(&watcher, "SELECT * FROM understudy.locate('t', 1)").await;
    let (mut commits, mut gate_keys) = (Vec::new(), 1..=20);
    for (nth, change) in writers.iter().enumerate() {
        let elsewhere = loop {
            let key = gate_keys.next().expect("the rows are spread over several slices");
            if rows(&watcher, &format!("SELECT * FROM understudy.locate('gate', {key})")).await
                != home
            {
                break key;
            }
        };
        // The council will refuse a commit that relies on the dropped table.
        let reliance = if nth < committing { "" } else { "EXPLAIN SELECT k FROM doomed;" };
        let writer = system.connect().await;
        rows(
            &writer,
            &format!("BEGIN; {reliance} {change}; UPDATE gate SET v = -1 WHERE k = {elsewhere}"),
        )
        .await;
        commits.push(tokio::spawn(async move { writer.batch_execute("COMMIT").await.is_ok() }));
        until(&watcher, BLOCKED_SESSIONS, &[&commits.len().to_string()]).await;
    }

    // After its first statement, a transaction is no longer restarted to hide a 40001.
    rows(&follower, "BEGIN; SELECT 1").await;
    let (mut answering, one_more) =
        (pin!(answer(&follower, statement)), (commits.len() + 1).to_string());
    let all_blocked = [&*one_more];
    let early = tokio::select! {
        early = &mut answering => Some(early),
        () = until(&watcher, BLOCKED_SESSIONS, &all_blocked) => None,
    };
    rows(&obstacle, "COMMIT").await;
    for (nth, commit) in commits.into_iter().enumerate() {
        assert_eq!(commit.await.unwrap(), nth < committing);
    }
    match early {
        Some(early) => format!("{early} at once"),
        None => answering.await,
    }
}

#[tokio::test]
async fn no_answer_depends_on_a_value_that_is_then_aborted() {
    let system = System::start(&["--workers", "4"]);
    let deposit = "UPDATE t SET balance = 1000, optional = 1 WHERE k = 1";
    for (writer, statement, expected) in [
        (deposit, "UPDATE t SET balance = balance - 900 WHERE k = 1", "23514"),
        (deposit, "UPDATE t SET required = optional WHERE k = 1", "23502"),
        (deposit, "UPDATE t SET required = 1 / balance WHERE k = 1", "22012"),
        (deposit, "UPDATE t SET balance = balance + 2147483000 WHERE k = 1", "1 rows"),
        (deposit, "UPDATE t SET required = 1 WHERE k = 1 AND balance > 0", "0 rows"),
        (
            deposit,
            "UPDATE t SET code = CASE balance WHEN 0 THEN 2 ELSE code END WHERE k = 1",
            "23505",
        ),
        (deposit, "UPDATE t SET parent = CASE balance WHEN 0 THEN 9 END WHERE k = 1", "23503"),
        (deposit, "UPDATE t SET k = balance + 2 WHERE k = 1", "23505"),
        (deposit, "DELETE FROM t WHERE k = 1 AND balance > 0", "0 rows"),
        (
            deposit,
            "INSERT INTO t VALUES (1, 0, 0) ON CONFLICT (k) DO UPDATE SET balance = t.balance - \
             900",
            "23514",
        ),
        (
            deposit,
            "UPDATE t SET balance = balance - n FROM (VALUES (2, 0), (1, 900)) AS s (k, n) WHERE \
             t.k = s.k",
            "23514",
        ),
        ("DELETE FROM t WHERE k = 1", "UPDATE t SET balance = 1 WHERE k = 1", "1 rows"),
    ] {
        assert_eq!(behind_writers(&system, &[writer], 0, statement).await, expected, "{statement}");
    }

    // Either deposit, or both, may commit. Here the one that would allow it does not.
    let deposits = [5, 7].map(|it| format!("UPDATE t SET balance = balance + {it} WHERE k = 1"));
    let withdrawal = "UPDATE t SET balance = balance - 6 WHERE k = 1";
    assert_eq!(
        behind_writers(&system, &[&deposits[0], &deposits[1]], 1, withdrawal).await,
        "23514"
    );
}

#[tokio::test]
async fn an_addition_waits_for_others_only_if_they_decide_its_answer() {
    let system = System::start(&["--workers", "4"]);
    let deposits = ["UPDATE t SET balance = balance + 500 WHERE k = 1"; 2];
    let update = async |change| {
        behind_writers(
            &system,
            &deposits,
            2,
            &format!("UPDATE t SET balance = balance {change} WHERE k = 1"),
        )
        .await
    };
    assert_eq!(update("+ 1").await, "1 rows at once");
    assert_eq!(update("- 900").await, "1 rows");
}

#[tokio::test]
async fn the_usual_ways_to_add_share_a_row_and_keep_each_others_conditions() {
    let system = System::start(&["--workers", "4"]);
    let (first, second) = (system.connect().await, system.connect().await);
    let table = "
        CREATE TABLE t (k varchar(9) PRIMARY KEY, n int CHECK (n >= 0), price numeric(9, 2));
        INSERT INTO t VALUES ('a', 100, 0)";
    rows(&first, table).await;
    rows(&first, "BEGIN; UPDATE t SET n = n - 10 WHERE k = 'a' AND n >= 50").await;
    rows(&second, "SET lock_timeout = 1").await;
    for (statement, expected) in [
        ("UPDATE t SET n = n - 1, price = 0.25 + price WHERE k = 'a'", "1 rows"),
        ("UPDATE t SET n = n - d FROM (VALUES ('a', 1), ('b', 1)) v (s, d) WHERE k = s", "1 rows"),
        (
            "INSERT INTO t VALUES ('a', 1) ON CONFLICT (k) DO UPDATE SET n = t.n - excluded.n",
            "1 rows",
        ),
        ("INSERT INTO t VALUES ('a', 1) ON CONFLICT DO NOTHING", "0 rows"),
        ("UPDATE t SET n = n - 47 WHERE k = 'a' AND n >= 47", "1 rows"),
        // If this committed first, the other's condition would no longer hold.
        ("UPDATE t SET n = n - 1 WHERE k = 'a'", "55P03"),
        ("DELETE FROM t WHERE k = 'a'", "55P03"),
    ] {
        assert_eq!(answer(&second, statement).await, expected, "{statement}");
    }
    rows(&first, "COMMIT").await;
    assert_eq!(rows(&second, "SELECT n + price FROM t").await, ["40.25"]);
}

#[tokio::test]
async fn a_batch_that_read_a_locked_range_as_it_was_commits_no_orphan() {
    let (system, batch, _) = start().await;
    let (till, other) = (system.connect().await, system.connect().await);
    let tables = "CREATE TABLE stock (k int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 5);
        CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE child (k int PRIMARY KEY, parent int REFERENCES parent)";
    rows(&other, tables).await;
    rows(&batch, "BEGIN; SELECT count(*) FROM stock WHERE n < 0").await;
    // While one addition is pending and another has committed, that read looks overwritten.
    let addition = "UPDATE stock SET n = n + 1 WHERE k = 1";
    rows(&till, &format!("BEGIN; {addition}")).await;
    rows(&other, addition).await;
    rows(&other, "DELETE FROM parent WHERE k = 1").await;
    answer(&batch, "INSERT INTO child SELECT i, 1 FROM generate_series(1, 3) i").await;
    // Once the additions have been folded, it no longer does. The lock waits for that.
    rows(&till, "COMMIT").await;
    rows(&other, "SELECT * FROM stock WHERE k = 1 FOR UPDATE").await;
    answer(&batch, "COMMIT").await;
    assert_eq!(rows(&other, "SELECT count(*) FROM child").await, ["0"]);
}

#[tokio::test]
async fn a_commit_that_waits_for_a_lock_can_be_stopped_and_then_never_happens() {
    let (system, batch, _) = start().await;
    let watcher = system.connect().await;
    rows(&batch, TABLES).await;
    // The row is free to lock, and enters the batch's range only when it is prepared.
    let update = "UPDATE b SET v = 7 WHERE k = 1";
    for (function, state) in [("pg_terminate_backend", "57P01"), ("pg_cancel_backend", "57014")] {
        rows(&batch, "BEGIN; UPDATE b SET v = v + 1 WHERE v > 5").await;
        let small = system.connect().await;
        let pid = answer(&small, "SELECT pg_backend_pid()").await;
        let stop = async {
            until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
            rows(&watcher, &format!("SELECT {function}({pid})")).await
        };
        assert_eq!(tokio::join!(answer(&small, update), stop).0, state);
        rows(&batch, "ROLLBACK").await;
        assert_eq!(answer(&watcher, "SELECT v FROM b WHERE k = 1 FOR UPDATE").await, "0");
    }
    rows(&batch, "BEGIN; UPDATE b SET v = v + 1 WHERE v > 5").await;
    rows(&watcher, "SET statement_timeout = '300ms'").await;
    assert_eq!(answer(&watcher, update).await, "57014");
}

#[tokio::test]
async fn nowait_does_not_last_into_the_commit() {
    let (system, batch, _) = start().await;
    let (small, watcher) = (system.connect().await, system.connect().await);
    rows(&batch, TABLES).await;
    rows(&batch, "BEGIN; UPDATE b SET v = v + 1 WHERE v > 5").await;
    rows(&small, "BEGIN; UPDATE b SET v = 7 WHERE k = 1").await;
    rows(&small, "SELECT v FROM a WHERE k = 1 FOR UPDATE NOWAIT").await;
    let release = async {
        until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
        rows(&batch, "ROLLBACK").await
    };
    tokio::join!(rows(&small, "COMMIT"), release);
}

#[tokio::test]
async fn a_session_that_is_ended_in_its_commit_is_told_so_and_leaves_no_temporary_table() {
    let system = System::start(&["--workers", "2"]);
    let (client, watcher) = (system.connect().await, system.connect().await);
    let pid = answer(&client, "SELECT pg_backend_pid()").await;
    // No listing shows another session's temporary table, but its oid is not unknown.
    let exists_after = async |table| {
        let probe = format!("SELECT nextval('{table}'::regclass::oid::bigint + 1)");
        answer(&watcher, &probe).await != "42P01"
    };
    rows(&client, "CREATE TABLE earlier (k int); CREATE TEMP TABLE own (k int)").await;
    assert!(exists_after("earlier").await);
    rows(&client, "BEGIN; CREATE TABLE kept (k int); CREATE TEMP TABLE scratch (k int)").await;
    // With its snapshot taken, it needs no council.
    rows(&watcher, "BEGIN; SELECT count(*) FROM pg_stat_activity").await;
    let council = |signal| (0..3).for_each(|it| system.signal(&format!("council-{it}"), signal));
    council(Signal::SIGSTOP);
    let terminate = async {
        until(&watcher, "SELECT count(*) FROM pg_stat_activity WHERE query = 'COMMIT'", &["1"])
            .await;
        rows(&watcher, &format!("SELECT pg_terminate_backend({pid})")).await
    };
    let (told, _) = tokio::join!(answer(&client, "COMMIT"), terminate);
    council(Signal::SIGCONT);
    assert_eq!(told, "40003");
    rows(&watcher, "ROLLBACK").await;
    until(&watcher, "SELECT relname FROM pg_class WHERE relname = 'kept'", &["kept"]).await;
    let is_swept = async { while exists_after("kept").await {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), is_swept).await.unwrap();
}

#[tokio::test]
async fn what_a_bulk_insert_learns_of_its_keys_is_a_read() {
    let (system, loader, _) = start().await;
    let other = system.connect().await;
    let insert =
        |key: i32| format!("INSERT INTO a SELECT i, 0 FROM generate_series({key}, {key}) i");
    // The insert is rolled back, and what it found then changes or does not.
    for (key, found, change, outcome) in [
        (1, "23505", "DELETE FROM a WHERE k = 1", "40001"),
        (1, "23505", "DELETE FROM a WHERE k = 2", "0 rows"),
        (7, "1 rows", "INSERT INTO a VALUES (7, 0)", "40001"),
        (7, "1 rows", "INSERT INTO a VALUES (8, 0)", "0 rows"),
    ] {
        rows(&other, TABLES).await;
        rows(&loader, "BEGIN; SAVEPOINT s").await;
        assert_eq!(answer(&loader, &insert(key)).await, found);
        rows(&loader, "ROLLBACK TO s; INSERT INTO b VALUES (2, 0)").await;
        rows(&other, change).await;
        assert_eq!(answer(&loader, "COMMIT").await, outcome, "{change}");
    }
    // The key changes between the snapshot and the insert.
    for (key, change, unread) in
        [(1, "DELETE FROM a WHERE k = 1", "1 rows"), (7, "INSERT INTO a VALUES (7, 0)", "23505")]
    {
        for (table, outcome) in [("a", "40001"), ("b", unread)] {
            rows(&other, TABLES).await;
            rows(&loader, &format!("BEGIN; SELECT * FROM {table} WHERE k = {key}")).await;
            rows(&other, change).await;
            assert_eq!(answer(&loader, &insert(key)).await, outcome, "{change}");
            rows(&loader, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn a_batch_wins_a_deadlock_against_an_older_writer_of_a_few_rows_in_bulk() {
    let (system, batch, small) = start().await;
    let watcher = system.connect().await;
    rows(&batch, TABLES).await;
    rows(&small, "BEGIN; UPDATE b SET v = 1 WHERE v = 0").await;
    rows(&batch, "BEGIN; UPDATE a SET v = 1; INSERT INTO a SELECT generate_series(3, 1000)").await;
    let closing = async {
        until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
        answer(&small, "UPDATE a SET v = 2 WHERE k = 1").await
    };
    let told = tokio::join!(answer(&batch, "UPDATE b SET v = 2 WHERE k = 1"), closing);
    assert_eq!([told.0, told.1], ["1 rows", "40P01"]);
}
