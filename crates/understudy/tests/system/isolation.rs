//! Rows and the catalog are one snapshot, DDL deadlocks with nobody, and no aborted value is acted
//! on.

use std::pin::pin;

use nix::sys::signal::Signal;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{System, connect, rows, until};

const BLOCKED_SESSIONS: &str =
    "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";

const TABLES: &str = "
    DROP TABLE IF EXISTS a, b, spare, fresh CASCADE;
    CREATE TABLE a (k int PRIMARY KEY, v int);
    CREATE TABLE b (k int PRIMARY KEY, v int);
    CREATE TABLE spare (k int PRIMARY KEY, v int);
    INSERT INTO a VALUES (1, 0), (2, 0);
    INSERT INTO b VALUES (1, 0);
    INSERT INTO spare VALUES (1, 1);
    GRANT ALL ON a, b, spare TO ann";

/// DDL, a query, and the query's answer after the DDL. Before it, the answer is another.
const CHANGES: [(&str, &str, &str); 10] = [
    ("TRUNCATE b; INSERT INTO b VALUES (1, 1)", "SELECT v FROM b WHERE k = 1 FOR UPDATE", "1"),
    ("TRUNCATE b", "UPDATE b SET v = v + 1 WHERE k = 1", "0 rows"),
    ("TRUNCATE b", "SELECT count(*) FROM b", "0"),
    (
        "ALTER TABLE b RENAME TO fresh; ALTER TABLE spare RENAME TO b",
        "SELECT v FROM b WHERE k = 1 FOR UPDATE",
        "1",
    ),
    (
        "ALTER TABLE b ALTER v TYPE bigint USING v + 1",
        "SELECT v FROM b WHERE k = 1 FOR UPDATE",
        "1",
    ),
    ("ALTER TABLE b ADD w int DEFAULT 7", "SELECT * FROM b WHERE k = 1 FOR SHARE", "1 0 7"),
    ("CREATE TABLE fresh (k int)", "SELECT count(*) FROM pg_class WHERE relname = 'fresh'", "1"),
    ("CREATE TABLE fresh (k int)", "SELECT to_regclass('fresh') IS NULL", "f"),
    ("DROP TABLE b", "SELECT v FROM b WHERE k = 1 FOR UPDATE", "42P01"),
    ("REVOKE ALL ON b FROM ann", "SELECT v FROM b WHERE k = 1 FOR UPDATE", "42501"),
];

/// Statements that lock row 1 of `a` and show its value: by key, by range, and by changing it.
const LOCKS: [&str; 3] = [
    "SELECT v FROM a WHERE k = 1 FOR UPDATE",
    "SELECT v FROM a WHERE k < 2 FOR UPDATE",
    "UPDATE a SET v = v WHERE k = 1 RETURNING v",
];

/// The statement's first row, or else its row count, or else its SQLSTATE.
async fn answer(client: &Client, sql: &str) -> String {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        Err(error) => return error.code().expect(sql).code().to_owned(),
    };
    let describe = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join(" "))
        }
        SimpleQueryMessage::CommandComplete(count) => Some(format!("{count} rows")),
        _ => None,
    };
    messages.iter().find_map(describe).expect(sql)
}

/// The administrator on one gateway, and the user `ann` on another.
async fn start() -> (System, Client, Client) {
    let system = System::start(&["--workers", "4", "--gateways", "2"]);
    let administrator = system.connect().await;
    rows(&administrator, "CREATE USER ann").await;
    let url = system.status()["sql"][1].as_str().unwrap().replacen("understudy@", "ann@", 1);
    (system, administrator, connect(&url).await)
}

#[tokio::test]
async fn whoever_sees_the_rows_of_a_transaction_sees_its_ddl() {
    let (system, changer, locker) = start().await;
    let watcher = system.connect().await;
    for ((ddl, query, expected), lock) in
        CHANGES.into_iter().flat_map(|it| LOCKS.map(|lock| (it, lock)))
    {
        rows(&changer, TABLES).await;
        // This also leaves the query's plan in the gateway's cache.
        assert_ne!(answer(&locker, query).await, expected, "{query}");
        rows(&changer, &format!("BEGIN; UPDATE a SET v = 1 WHERE k = 1; {ddl}")).await;
        rows(&locker, "BEGIN").await;
        let commit = async {
            until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
            rows(&changer, "COMMIT").await
        };
        assert_eq!(tokio::join!(answer(&locker, lock), commit).0, "1", "{lock}");
        assert_eq!(answer(&locker, query).await, expected, "after {ddl} and {lock}");
        rows(&locker, "COMMIT").await;
    }
}

#[tokio::test]
async fn whoever_has_seen_the_catalog_before_some_ddl_is_not_shown_its_rows() {
    let (_system, changer, locker) = start().await;
    for ((ddl, query, _), lock) in CHANGES.into_iter().flat_map(|it| LOCKS.map(|lock| (it, lock))) {
        rows(&changer, TABLES).await;
        // Planning reads the catalog and locks nothing, so the DDL does not have to wait.
        rows(&locker, &format!("BEGIN; EXPLAIN {query}")).await;
        rows(&changer, &format!("BEGIN; UPDATE a SET v = 1 WHERE k = 1; {ddl}; COMMIT")).await;
        assert_eq!(answer(&locker, lock).await, "40001", "{query}, then {ddl} and {lock}");
        rows(&locker, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_tool_that_lists_tables_and_then_changes_one_is_not_failed_by_unrelated_ddl() {
    let (system, other, _) = start().await;
    let tool = system.connect().await;
    rows(&other, TABLES).await;
    rows(&tool, "BEGIN; SELECT relname FROM pg_class").await;
    rows(&other, "CREATE TABLE fresh (k int); UPDATE a SET v = 1 WHERE k = 1").await;
    rows(&tool, "ALTER TABLE b ALTER v TYPE bigint; INSERT INTO b VALUES (2, 2); DROP TABLE spare")
        .await;
    rows(&tool, "COMMIT").await;
    assert_eq!(rows(&other, "SELECT sum(v) FROM b").await, ["2"]);
}

#[tokio::test]
async fn of_ddl_and_a_writer_that_read_each_others_tables_exactly_one_commits() {
    let (_system, ddl, writer) = start().await;
    rows(&ddl, TABLES).await;
    for _ in 0..20 {
        rows(&ddl, "BEGIN; SELECT sum(v) FROM a; TRUNCATE b; INSERT INTO b VALUES (1, 1)").await;
        rows(&writer, "BEGIN; SELECT sum(v) FROM b; UPDATE a SET v = v + 1 WHERE k = 1").await;
        let outcomes = tokio::join!(ddl.batch_execute("COMMIT"), writer.batch_execute("COMMIT"));
        let failures = Vec::from_iter([outcomes.0, outcomes.1].into_iter().filter_map(Result::err));
        let [failure] = &failures[..] else { panic!("{failures:?}") };
        // A commit that is ended by a timeout is told that its gateway was silent instead.
        let message = failure.as_db_error().unwrap().message();
        assert!(message.contains("a concurrent transaction changed"), "{message}");
    }
}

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
async fn ddl_conflicts_with_the_ddl_that_its_search_of_the_catalog_missed() {
    let (system, first, _) = start().await;
    let second = system.connect().await;
    let pairs = [
        ("CREATE INDEX i ON a (k)", "CREATE INDEX i ON b (k)"),
        ("CREATE INDEX i ON a (k)", "CREATE TABLE i (k int)"),
        ("ALTER INDEX a_pkey RENAME TO i", "ALTER TABLE b RENAME CONSTRAINT b_pkey TO i"),
        ("CREATE INDEX i ON a (k)", "CREATE TABLE c (k int CONSTRAINT i PRIMARY KEY)"),
        ("DROP SEQUENCE s", "CREATE TABLE c (k int DEFAULT nextval('s'))"),
        ("DROP TABLE a", "ALTER SEQUENCE s OWNED BY a.k"),
        ("DROP TABLE a", "COMMENT ON COLUMN a.k IS 'key'"),
        ("DROP TABLE a", "GRANT SELECT ON ALL TABLES IN SCHEMA own TO ann"),
        ("DROP ROLE team", "GRANT team TO ann"),
    ];
    for client in [&first, &second] {
        rows(client, "SET search_path = own").await;
    }
    for (one, other) in pairs.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]) {
        let objects = "DROP SCHEMA IF EXISTS own CASCADE; DROP ROLE IF EXISTS team;
            CREATE SCHEMA own; CREATE ROLE team; CREATE SEQUENCE s;
            CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY)";
        rows(&first, objects).await;
        rows(&first, &format!("BEGIN; {one}")).await;
        rows(&second, other).await;
        assert_eq!(answer(&first, "COMMIT").await, "40001", "{one}, after {other}");
    }
}

#[tokio::test]
async fn a_listing_is_validated_if_its_transaction_changes_something_shared() {
    let (system, tool, _) = start().await;
    let other = system.connect().await;
    for (own, others, outcome) in [
        (
            "CREATE TABLE job_a (k int)",
            "SELECT 1 FROM pg_tables; CREATE TABLE job_b (k int)",
            "40001",
        ),
        ("INSERT INTO a VALUES (3, 0)", "DELETE FROM a WHERE k = 1; DROP TABLE spare", "40001"),
        // It can be ordered first, since the other has not used what it writes.
        ("INSERT INTO a VALUES (3, 0)", "DROP TABLE spare", "0 rows"),
        (
            "INSERT INTO a VALUES (3, 0)",
            "DELETE FROM a WHERE k = 1; TRUNCATE b; CREATE TEMP TABLE t (k serial)",
            "0 rows",
        ),
        ("CREATE TEMP TABLE t (k serial)", "DROP TABLE spare", "0 rows"),
    ] {
        rows(&other, TABLES).await;
        rows(&tool, &format!("BEGIN; SELECT count(*) FROM pg_tables; {own}")).await;
        rows(&other, others).await;
        assert_eq!(answer(&tool, "COMMIT").await, outcome, "{own}, after {others}");
    }
}

#[tokio::test]
async fn a_new_table_is_missing_for_nobody_who_sees_a_later_state_of_its_source() {
    let (system, administrator, ann) = start().await;
    let feed = system.connect().await;
    rows(&feed, "GRANT CREATE ON SCHEMA public TO ann; SET lock_timeout = 1").await;
    for (look, outcome) in [
        ("SELECT count(*) FROM b, pg_stat_activity, pg_settings, pg_type", "0 rows"),
        ("DROP TABLE IF EXISTS fresh", "40001"),
        ("SELECT to_regclass('fresh')", "40001"),
    ] {
        for copier in [&administrator, &ann] {
            rows(&administrator, TABLES).await;
            rows(copier, "BEGIN; CREATE TABLE fresh AS SELECT * FROM a").await;
            rows(&feed, "UPDATE a SET v = 1 WHERE k = 1").await;
            rows(&feed, look).await;
            assert_eq!(answer(copier, "COMMIT").await, outcome, "{look}");
        }
    }
}

#[tokio::test]
async fn whatever_shows_a_definition_is_validated() {
    let (system, tool, _) = start().await;
    let other = system.connect().await;
    let objects = "CREATE MATERIALIZED VIEW m AS SELECT * FROM b WITH NO DATA;
        CREATE VIEW w AS SELECT * FROM b";
    for (look, change) in [
        ("SELECT ispopulated FROM pg_matviews", "REFRESH MATERIALIZED VIEW m"),
        ("SELECT table_name FROM understudy.table_skew", "DROP TABLE spare"),
        ("SELECT reloptions FROM pg_class", "ALTER VIEW w SET (security_barrier = true)"),
    ] {
        // The second write has to move the snapshot.
        for write in ["INSERT INTO a VALUES (3, 0)", "UPDATE a SET v = 2 WHERE k = 1"] {
            rows(&other, TABLES).await;
            rows(&other, objects).await;
            rows(&tool, &format!("BEGIN; {look}")).await;
            rows(&other, &format!("UPDATE a SET v = 1 WHERE k = 1; {change}")).await;
            let told = answer(&tool, &format!("{write}; COMMIT")).await;
            assert_eq!(told, "40001", "{look}; {write}");
            rows(&tool, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn sweeping_dead_counters_fails_nobody_who_has_listed_the_catalog() {
    let (system, tool, _) = start().await;
    let other = system.connect().await;
    rows(&other, "CREATE SEQUENCE dead; CREATE SEQUENCE s").await;
    rows(&other, "DROP SEQUENCE dead").await;
    rows(&tool, "BEGIN; SELECT count(*) FROM pg_tables; CREATE TABLE fresh (k int)").await;
    // The first use of a sequence starts the sweep, whose end no client can see.
    rows(&other, "SELECT nextval('s'), count(*) FROM pg_tables").await;
    rows(&other, "SELECT pg_sleep(0.5)").await;
    assert_eq!(answer(&tool, "COMMIT").await, "0 rows");
}

#[tokio::test]
async fn a_copy_that_was_found_missing_is_made_again_from_its_new_source() {
    let (system, administrator, ann) = start().await;
    let feed = system.connect().await;
    rows(&feed, "GRANT CREATE ON SCHEMA public TO ann").await;
    // It runs until the sequence is set to a negative number.
    let copy = "BEGIN; CREATE TABLE fresh AS SELECT k, v FROM a,
        (SELECT 1 FROM generate_series(1, 1000000000000) WHERE nextval('gate') < 0 LIMIT 1) g";
    for copier in [&administrator, &ann] {
        rows(&feed, TABLES).await;
        rows(&feed, "CREATE SEQUENCE gate MINVALUE -1000000000 START 1").await;
        rows(&feed, "GRANT ALL ON gate TO ann; REVOKE ALL ON a FROM ann; GRANT SELECT ON a TO ann")
            .await;
        let interfere = async {
            until(&feed, "SELECT is_called FROM gate", &["t"]).await;
            rows(&feed, "UPDATE a SET v = 1 WHERE k = 1").await;
            assert_eq!(answer(&feed, "SELECT to_regclass('fresh')").await, "NULL");
            rows(&feed, "SELECT setval('gate', -1000000000)").await
        };
        tokio::join!(rows(copier, copy), interfere);
        if std::ptr::eq(copier, &administrator) {
            // The second attempt has locked the source, so nothing can fail it again.
            let update = "SET LOCAL lock_timeout = 1; UPDATE a SET v = 2 WHERE k = 1";
            assert_eq!(answer(&feed, update).await, "55P03");
        }
        rows(copier, "COMMIT").await;
        assert_eq!(answer(&feed, "SELECT sum(v) FROM fresh").await, "1");
        rows(&feed, "DROP SEQUENCE gate").await;
    }
}

#[tokio::test]
async fn an_insert_that_waits_for_its_table_keeps_no_number_from_before_setval() {
    let (system, administrator, ann) = start().await;
    let watcher = system.connect().await;
    for key in ["", "PRIMARY KEY"] {
        for source in ["VALUES (2)", "SELECT 2 FROM generate_series(1, 3)"] {
            let table = format!("CREATE TABLE t (k serial {key}, v int); GRANT ALL ON t TO ann");
            rows(&administrator, &table).await;
            rows(&ann, "INSERT INTO t (v) VALUES (1)").await;
            rows(&administrator, "BEGIN; LOCK TABLE t").await;
            let reset = async {
                until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
                rows(&administrator, "SELECT setval('t_k_seq', max(k)) FROM t; COMMIT").await
            };
            let insert = format!("INSERT INTO t (v) {source}");
            tokio::join!(rows(&ann, &insert), reset);
            rows(&administrator, "INSERT INTO t (v) SELECT 3 FROM generate_series(1, 40)").await;
            let repeats = "SELECT count(*) - count(DISTINCT k) FROM t";
            assert_eq!(answer(&administrator, repeats).await, "0", "{key}, {source}");
            rows(&administrator, "DROP TABLE t").await;
        }
    }
}

#[tokio::test]
async fn no_lock_is_granted_on_storage_that_has_been_replaced() {
    let (system, changer, locker) = start().await;
    let watcher = system.connect().await;
    let update = "SET LOCAL lock_timeout = 1; UPDATE a SET v = 2 WHERE k = 1";
    for change in ["TRUNCATE a; INSERT INTO a VALUES (1, 1)", "ALTER TABLE a ALTER v TYPE bigint"] {
        for lock in ["LOCK TABLE a IN EXCLUSIVE MODE", LOCKS[0], LOCKS[1]] {
            rows(&changer, TABLES).await;
            rows(&changer, &format!("BEGIN; {change}")).await;
            rows(&locker, "BEGIN").await;
            let commit = async {
                until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
                rows(&changer, "COMMIT").await
            };
            tokio::join!(rows(&locker, lock), commit);
            assert_eq!(answer(&changer, update).await, "55P03", "{change}; {lock}");

            rows(&locker, "COMMIT; BEGIN; SELECT * FROM b").await;
            rows(&changer, "TRUNCATE a").await;
            assert_eq!(answer(&locker, lock).await, "40001", "{lock}");
            rows(&locker, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn an_insert_that_waits_for_its_table_keeps_no_number_that_setval_has_passed() {
    let (system, administrator, ann) = start().await;
    let watcher = system.connect().await;
    let load = "INSERT INTO t SELECT max(k) + 1 FROM t; SELECT setval('t_k_seq', max(k)) FROM t";
    for key in ["", "PRIMARY KEY"] {
        for source in ["VALUES (2)", "SELECT generate_series(2, 2)"] {
            let table = format!("CREATE TABLE t (k serial {key}, v int); GRANT ALL ON t TO ann");
            rows(&administrator, &table).await;
            rows(&ann, "INSERT INTO t (v) VALUES (1)").await;
            rows(&administrator, "BEGIN; LOCK TABLE t").await;
            let loading = async {
                until(&watcher, BLOCKED_SESSIONS, &["1"]).await;
                rows(&administrator, &format!("{load}; COMMIT")).await
            };
            let insert = format!("INSERT INTO t (v) {source}");
            tokio::join!(rows(&ann, &insert), loading);
            let keys = rows(&administrator, "SELECT k FROM t ORDER BY k; DROP TABLE t").await;
            assert_eq!(keys, ["1", "2", "3"], "{key}, {source}");
        }
    }
}

#[tokio::test]
async fn a_statement_fails_if_its_sequence_is_set_back_while_it_draws() {
    let (system, drawer, _) = start().await;
    let setter = system.connect().await;
    rows(&setter, &format!("{TABLES}; CREATE SEQUENCE other")).await;
    // It runs until the sequence is set to a negative number.
    let query = "SELECT 1 FROM generate_series(1, 1000000000000) WHERE nextval('gate') < 0 LIMIT 1";
    for statement in [
        query,
        &format!("CREATE TABLE kept AS {query}"),
        &format!("WITH none AS (DELETE FROM a WHERE k = 9) {query}"),
        &format!("SELECT setval('other', n) FROM ({query}) drawn (n)"),
        &format!("DECLARE c CURSOR FOR {query}; FETCH 1 c"),
    ] {
        rows(&setter, "CREATE SEQUENCE gate MINVALUE -1000000000 START 1").await;
        rows(&drawer, "BEGIN; SELECT 1").await;
        let setting = async {
            until(&setter, "SELECT last_value > 100 FROM gate", &["t"]).await;
            rows(&setter, "SELECT setval('gate', -1000000000)").await
        };
        assert_eq!(tokio::join!(answer(&drawer, statement), setting).0, "40001", "{statement}");
        rows(&drawer, "ROLLBACK; DROP SEQUENCE gate").await;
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

#[tokio::test]
async fn a_lock_fails_whenever_its_own_table_has_been_replaced_and_for_no_other() {
    let (_system, changer, locker) = start().await;
    rows(&changer, TABLES).await;
    rows(&locker, "BEGIN; SELECT * FROM a; SAVEPOINT s").await;
    rows(&changer, "TRUNCATE a").await;
    assert_eq!(answer(&locker, "SELECT v FROM b WHERE k = 1 FOR UPDATE").await, "0");
    answer(&locker, "INSERT INTO a VALUES (5, 5)").await;
    for lock in [LOCKS[0], "LOCK TABLE a", "LOCK TABLE a"] {
        rows(&locker, "ROLLBACK TO s").await;
        assert_eq!(answer(&locker, lock).await, "40001", "{lock}");
    }
}

#[tokio::test]
async fn a_cursor_does_not_answer_for_the_draws_of_later_statements() {
    let (system, reader, _) = start().await;
    let setter = system.connect().await;
    rows(&setter, "CREATE SEQUENCE own; CREATE SEQUENCE other").await;
    rows(&reader, "BEGIN; DECLARE c CURSOR FOR SELECT nextval('own') FROM generate_series(1, 3)")
        .await;
    assert_eq!(rows(&reader, "FETCH 1 c").await, ["1"]);
    rows(&reader, "SELECT nextval('other')").await;
    rows(&setter, "SELECT setval('other', 1, false)").await;
    assert_eq!(rows(&reader, "FETCH ALL c").await, ["2", "3"]);
}
