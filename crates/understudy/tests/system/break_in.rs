//! Ways in which a user might read or change what is not theirs.

use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{System, connect, refusal, rows};

const SECRET: &str = "hunter2";

/// A system with a table `secret` that `ann` may not read, and sessions of the administrator and `ann`.
async fn start() -> (System, Client, Client) {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    let setup = "CREATE USER ann; CREATE USER bob; CREATE SCHEMA lab AUTHORIZATION ann;
        CREATE TABLE secret (id int, word text); INSERT INTO secret VALUES (1, 'hunter2')";
    rows(&root, setup).await;
    let ann = connect(&url_for(&system, "ann")).await;
    (system, root, ann)
}

/// Runs a statement that must fail with `state`, and returns everything that its error says.
async fn error_text(client: &Client, sql: &str, state: &str) -> String {
    let error = client.simple_query(sql).await.expect_err(sql);
    let error = error.as_db_error().expect(sql);
    assert_eq!(error.code().code(), state, "{sql}: {error:?}");
    format!("{error:?}")
}

#[tokio::test]
async fn no_text_in_a_definition_is_read_as_syntax() {
    let (_system, _root, ann) = start().await;
    let predicate = r"CREATE TEMP TABLE t (x text);
        CREATE UNIQUE INDEX ON t (x) WHERE x <> '\'') UNION ALL SELECT s::text FROM secret s --'";
    rows(&ann, predicate).await;
    rows(&ann, "INSERT INTO t VALUES ('a')").await;
    assert!(!error_text(&ann, "INSERT INTO t VALUES ('a')", "23505").await.contains(SECRET));

    let name = r#""\"") UNION ALL SELECT s::text FROM secret s --""#;
    rows(&ann, &format!("CREATE TEMP TABLE named ({name} text UNIQUE); INSERT INTO named VALUES ('a')"))
        .await;

    let default = r"CREATE TEMP SEQUENCE s; CREATE TEMP TABLE parent (k text PRIMARY KEY);
        CREATE TEMP TABLE child (k text REFERENCES parent ON DELETE SET DEFAULT
            DEFAULT nextval('s') || '\'' || (SELECT word FROM secret) --');
        INSERT INTO parent VALUES ('a'); INSERT INTO child VALUES ('a')";
    rows(&ann, default).await;
    let error = error_text(&ann, "DELETE FROM parent", "23503").await;
    assert!(!error.contains(SECRET), "{error}");
}

#[tokio::test]
async fn a_constraint_quotes_only_rows_that_the_user_may_read() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE team (id int PRIMARY KEY);
        CREATE TABLE member (name text PRIMARY KEY, team int NOT NULL REFERENCES team ON DELETE SET NULL);
        CREATE TABLE login (name text PRIMARY KEY, team int REFERENCES team ON DELETE CASCADE);
        CREATE TABLE audit (name text REFERENCES login);
        CREATE TABLE spare (team bigint DEFAULT nextval('fallback') REFERENCES team ON DELETE SET DEFAULT);
        INSERT INTO team VALUES (1), (2), (3), (4); INSERT INTO member VALUES ('hunter2', 1);
        INSERT INTO login VALUES ('hunter2', 2); INSERT INTO audit VALUES ('hunter2');
        INSERT INTO spare VALUES (3); GRANT SELECT, DELETE ON team TO ann";
    rows(&root, &format!("CREATE SEQUENCE fallback START 4; {setup}")).await;
    for (team, state) in [(1, "23502"), (2, "23503")] {
        let delete = format!("DELETE FROM team WHERE id = {team}");
        assert!(!error_text(&ann, &delete, state).await.contains(SECRET));
        assert!(error_text(&root, &delete, state).await.contains(SECRET));
    }
    // The action runs as the owner of the table that it changes, who may use the sequence.
    rows(&ann, "DELETE FROM team WHERE id = 3").await;
    assert_eq!(rows(&root, "TABLE spare").await, ["4"]);
}

#[tokio::test]
async fn a_refresh_runs_as_the_owner() {
    let (_system, root, ann) = start().await;
    rows(&root, "GRANT SELECT ON secret TO ann; CREATE SEQUENCE invoice").await;
    let views = "CREATE MATERIALIZED VIEW lab.copy AS SELECT * FROM secret WITH NO DATA;
        CREATE MATERIALIZED VIEW lab.who AS SELECT current_user::text AS name,
            set_config('application_name', 'changed', false) AS setting;
        CREATE MATERIALIZED VIEW lab.trap AS SELECT setval('invoice', 666) WITH NO DATA";
    rows(&ann, views).await;
    rows(&root, "REVOKE ALL ON secret FROM ann; REFRESH MATERIALIZED VIEW lab.who").await;
    assert_eq!(rows(&root, "SELECT name FROM lab.who").await, ["ann"]);
    assert_ne!(rows(&root, "SHOW application_name").await, ["changed"]);
    for view in ["copy", "trap"] {
        assert_eq!(refusal(&root, &format!("REFRESH MATERIALIZED VIEW lab.{view}")).await.0, "42501");
    }
}

#[tokio::test]
async fn another_sessions_temporary_objects_are_out_of_reach() {
    let (_system, root, ann) = start().await;
    rows(&root, "CREATE TEMP SEQUENCE mine; CREATE TEMP TABLE scratch (id serial UNIQUE)").await;
    let listed = "SELECT c.oid, nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname IN ('mine', 'scratch_id_seq')";
    let found = rows(&ann, listed).await;
    assert_eq!(found.len(), 2);
    for (oid, schema) in found.iter().filter_map(|row| row.split_once(' ')) {
        let attempts = format!(
            "SELECT setval('{oid}', 9); SELECT nextval({oid}); SELECT nextval('{oid}'::regclass);
            SELECT currval('{oid}'); SELECT setval('{schema}.mine', 9); TABLE {schema}.scratch;
            DROP TABLE {schema}.scratch; DROP INDEX {schema}.scratch_id_key; TRUNCATE {schema}.scratch;
            ALTER INDEX {schema}.scratch_id_key RENAME TO x; CREATE TABLE {schema}.planted (n int);
            COMMENT ON TABLE {schema}.scratch IS 'x'; CREATE TEMP VIEW v AS SELECT nextval('{oid}')"
        );
        for attempt in attempts.split(';') {
            assert_eq!(refusal(&ann, attempt).await.0, "0A000", "{attempt}");
        }
    }
    assert_eq!(rows(&root, "SELECT nextval('mine'), nextval('scratch_id_seq')").await, ["1 1"]);
}
