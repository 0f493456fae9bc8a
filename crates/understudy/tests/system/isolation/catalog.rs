//! Rows and the catalog are one snapshot, and what was read of the catalog is validated.

use super::{BLOCKED_SESSIONS, LOCKS, TABLES, answer, start};
use crate::support::{rows, until};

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
    // Its first two attempts each run until a sequence is set to a negative number.
    let copy = "BEGIN; CREATE TABLE fresh AS SELECT k, v FROM a,
        (SELECT 1 FROM generate_series(1, 1000000000000)
            WHERE CASE (SELECT nextval('attempts'))
                WHEN 1 THEN nextval('gate1') ELSE nextval('gate2') END < 0
            LIMIT 1) g";
    for copier in [&administrator, &ann] {
        rows(&feed, TABLES).await;
        for name in ["attempts", "gate1", "gate2"] {
            rows(&feed, &format!("CREATE SEQUENCE {name} MINVALUE -1000000000 START 1")).await;
            rows(&feed, &format!("GRANT ALL ON {name} TO ann")).await;
        }
        rows(&feed, "REVOKE ALL ON a FROM ann; GRANT SELECT ON a TO ann").await;
        let interfere = async {
            for attempt in [1, 2] {
                until(&feed, &format!("SELECT is_called FROM gate{attempt}"), &["t"]).await;
                rows(&feed, &format!("UPDATE a SET v = {attempt} WHERE k = 1")).await;
                assert_eq!(answer(&feed, "SELECT to_regclass('fresh')").await, "NULL");
                rows(&feed, &format!("SELECT setval('gate{attempt}', -1000000000)")).await;
            }
        };
        tokio::join!(rows(copier, copy), interfere);
        if std::ptr::eq(copier, &administrator) {
            // The third attempt has locked the source, so nothing can fail it again.
            let update = "SET LOCAL lock_timeout = 1; UPDATE a SET v = 3 WHERE k = 1";
            assert_eq!(answer(&feed, update).await, "55P03");
        }
        rows(copier, "COMMIT").await;
        assert_eq!(answer(&feed, "SELECT sum(v) FROM fresh").await, "2");
        rows(&feed, "DROP SEQUENCE attempts, gate1, gate2").await;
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
