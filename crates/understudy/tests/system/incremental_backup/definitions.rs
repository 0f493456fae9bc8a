//! A restored time has its own catalog, and what the next backup needs is kept for it.

use std::time::Duration;

use super::*;
use crate::roles::url_for;
use crate::support::connect;

#[tokio::test]
async fn a_time_has_its_own_tables_columns_sequences_and_grants() {
    let (old, new) = (System::start(&["--workers", "2"]), System::start(&["--workers", "2"]));
    let (client, restored, series) =
        (old.connect().await, new.connect().await, TempDir::new().unwrap());
    let tables = "CREATE TABLE staff (id serial PRIMARY KEY, pay int); CREATE SEQUENCE ticket;
        CREATE TABLE sale (id serial, seller int REFERENCES staff, price int); CREATE USER ann";
    rows(&client, tables).await;
    succeed(&mut add(&old, &series));
    let before = "INSERT INTO staff (pay) VALUES (90); INSERT INTO sale VALUES (DEFAULT, 1, -5);
        SELECT nextval('ticket'); CREATE TABLE passing AS SELECT 7 AS n;
        CREATE TEMP TABLE own (n serial, m int DEFAULT nextval('ticket'));
        COMMENT ON TABLE own IS 'mine'; CREATE TEMP VIEW paid AS SELECT id FROM staff";
    rows(&client, before).await;
    let time = now(&client).await;
    for change in [
        "DROP VIEW paid; DROP TABLE own",
        "TRUNCATE passing",
        "DROP TABLE passing",
        "ALTER TABLE staff DROP pay; GRANT SELECT ON staff TO ann",
        "ALTER TABLE staff RENAME TO crew",
        "ALTER TABLE sale ALTER seller TYPE bigint",
        "TRUNCATE sale RESTART IDENTITY",
        "ALTER TABLE sale ADD CHECK (price > 0); SELECT setval('ticket', 1, false)",
    ] {
        rows(&client, change).await;
    }
    succeed(restore(&old, series.path()).args(["--table", "sale", "--as", "old_sale"]));
    assert_eq!(warnings_of(&mut add(&old, &series)), [""; 0]);

    assert_eq!(warnings_of(restore(&new, series.path()).args(["--at", &time])), [""; 0]);
    let all = "TABLE staff; TABLE sale; TABLE passing; SELECT nextval('ticket') > 1;
        INSERT INTO sale (price) VALUES (-1) RETURNING id > 1";
    assert_eq!(rows(&restored, all).await, ["1 90", "1 1 -5", "7", "t", "t"]);
    assert_eq!(refusal(&connect(&url_for(&new, "ann")).await, "TABLE staff").await.0, "42501");
    // It is empty again only if nothing of the temporary objects came with it.
    rows(&restored, "DROP TABLE staff, sale, passing; DROP SEQUENCE ticket; DROP USER ann").await;
    succeed(&mut restore(&new, series.path()));

    // Neither of these leaves a gap in the series.
    for (name, copy) in [("staff", "a"), ("crew", "b")] {
        succeed(restore(&old, series.path()).args(["--at", &time, "--table", name, "--as", copy]));
        assert_eq!(contents(&client, copy).await, ["1 90"]);
    }
    assert_eq!(warnings_of(&mut add(&old, &series)), [""; 0]);
}

#[tokio::test]
async fn history_and_dropped_tables_are_held_for_the_next_backup_and_no_longer() {
    let system = System::start(&["--workers", "2", "--set", "history_retention=1s"]);
    let (client, series) = (system.connect().await, TempDir::new().unwrap());
    rows(&client, "CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE gone (n int)").await;
    succeed(&mut add(&system, &series));
    rows(&client, "UPDATE t SET n = 1; INSERT INTO gone VALUES (1)").await;
    let time = now(&client).await;
    rows(&client, "DROP TABLE gone").await;
    for _ in 0..20 {
        rows(&client, "UPDATE t SET n = n + 1").await;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    let expired = format!("SELECT * FROM t FOR SYSTEM_TIME AS OF '{time}'");
    assert_eq!(refusal(&client, &expired).await.0, "72000");
    assert_eq!(warnings_of(&mut add(&system, &series)), [""; 0]);
    rows(&client, "DROP TABLE t").await;
    succeed(restore(&system, series.path()).args(["--at", &time]));
    assert_eq!(rows(&client, "TABLE t; TABLE gone").await, ["1", "1"]);

    succeed(add(&system, &series).arg("--new-chain"));
    succeed(without_system("--prune", series.path()).args(["--keep", "1"]));
    assert!(fail(restore(&system, series.path()).args(["--at", &time])).contains(" cover 20"));
}

#[tokio::test]
async fn a_restore_names_the_views_that_came_after_its_time() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (n int)").await;
    let time = now(&client).await;
    rows(&client, "CREATE VIEW v AS SELECT n FROM t").await;
    succeed(&mut add(&system, &series));
    rows(&client, "DROP TABLE t CASCADE").await;
    let said = warnings_of(restore(&system, series.path()).args(["--at", &time]));
    assert!(matches!(&said[..], [only] if only.ends_with("not restored: public.v")), "{said:?}");
}

#[tokio::test]
async fn a_restored_time_has_no_default_that_draws_from_a_temporary_sequence() {
    let (old, new) = (System::start(&["--workers", "2"]), System::start(&["--workers", "2"]));
    let (client, restored, series) =
        (old.connect().await, new.connect().await, TempDir::new().unwrap());
    succeed(&mut add(&old, &series));
    let objects = "CREATE TEMP SEQUENCE passing;
        CREATE TABLE t (n int, lasting serial, drawn bigint DEFAULT nextval('passing'))";
    rows(&client, objects).await;
    let time = now(&client).await;
    rows(&client, "DROP SEQUENCE passing CASCADE").await;
    succeed(&mut add(&old, &series));
    succeed(restore(&new, series.path()).args(["--at", &time]));
    let insert = "INSERT INTO t VALUES (1) RETURNING lasting IS NOT NULL AND drawn IS NULL";
    assert_eq!(rows(&restored, insert).await, ["t"]);
}
