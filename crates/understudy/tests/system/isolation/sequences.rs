//! Statements that draw numbers while their sequence is set.

use super::{BLOCKED_SESSIONS, TABLES, answer, start};
use crate::support::{rows, until};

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
