//! What sessions see of each other, and statements with parameters.

use futures::future::join_all;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::support::{System, refusal, rows, until};

async fn run(client: &Client, sql: &str) {
    client.batch_execute(sql).await.unwrap();
}

#[tokio::test]
async fn parameters_take_their_types_from_the_columns_on_both_paths() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    run(&client, "CREATE TABLE t (k bigint PRIMARY KEY, n int, s varchar(3))").await;
    let expected = [
        ("INSERT INTO t VALUES ($1, $2, $3)", vec![Type::INT8, Type::INT4, Type::VARCHAR]),
        ("UPDATE t SET n = n + $1 WHERE k = $2", vec![Type::INT4, Type::INT8]),
        ("UPDATE t SET s = $1 WHERE n > $2", vec![Type::VARCHAR, Type::INT4]),
        ("DELETE FROM t WHERE k = ANY ($1)", vec![Type::INT8_ARRAY]),
    ];
    for (sql, types) in expected {
        assert_eq!(client.prepare(sql).await.unwrap().params(), types, "{sql}");
    }

    let located =
        client.query_one("SELECT * FROM understudy.locate($1, $2)", &[&"t", &"7"]).await.unwrap();
    assert_eq!(
        rows(&client, "SELECT primary_worker FROM understudy.locate('t', 7)").await,
        [located.get::<_, &str>(0)]
    );

    let (keys, changes) = (vec![1i64, 2, 3], vec![10, 20, 30]);
    let insert = "INSERT INTO t (k, n) SELECT k, $2::int FROM unnest($1::bigint[]) k";
    assert_eq!(client.execute(insert, &[&keys, &5]).await.unwrap(), 3);
    let update =
        "UPDATE t SET n = t.n + u.n FROM unnest($1::bigint[], $2::int[]) u (k, n) WHERE t.k = u.k";
    assert_eq!(client.execute(update, &[&keys, &changes]).await.unwrap(), 3);
    let plan = client.query(&format!("EXPLAIN {update}"), &[&keys, &changes]).await.unwrap();
    assert_eq!(plan[0].get::<_, &str>(0), "Keyed UPDATE on t");
    let returned =
        client.query("DELETE FROM t WHERE n > $1 RETURNING n + $2", &[&30, &1]).await.unwrap();
    assert_eq!(returned[0].get::<_, i32>(0), 36);
    assert_eq!(rows(&client, "SELECT sum(n) FROM t WHERE k IN (1, 2)").await, ["40"]);
}

#[tokio::test]
async fn keyed_and_bulk_writers_of_one_row_queue_and_lose_nothing() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    run(&client, "CREATE TABLE t (k int PRIMARY KEY, n int)").await;
    let statements = [
        "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1",
        "INSERT INTO t SELECT 1, 1 ON CONFLICT (k) DO UPDATE SET n = t.n + 1",
        "UPDATE t SET n = n + 1 WHERE k = 1",
        "UPDATE t SET n = n + 1 WHERE n > 0",
        "UPDATE t SET n = n + 1 RETURNING n",
    ];
    run(&client, statements[0]).await;
    let writer = async |sql| {
        let client = system.connect().await;
        for _ in 0..20 {
            run(&client, sql).await;
        }
    };
    join_all(statements.iter().chain(&statements).map(|sql| writer(sql))).await;
    assert_eq!(rows(&client, "SELECT n FROM t").await, ["201"]);
}

#[tokio::test]
async fn definitions_are_transactional_and_temporary_tables_are_private() {
    let system = System::start(&["--workers", "2"]);
    let (first, second) = (system.connect().await, system.connect().await);
    run(&first, "BEGIN; CREATE TABLE t (k int PRIMARY KEY, n int)").await;
    assert_eq!(refusal(&second, "SELECT * FROM t").await.0, "42P01");
    run(&first, "COMMIT").await;

    // A row that was checked against the old definition must not get in under the new one.
    run(&second, "BEGIN; SELECT * FROM t WHERE k = 0").await;
    run(&first, "ALTER TABLE t ADD CHECK (n > 0)").await;
    assert_eq!(refusal(&second, "INSERT INTO t VALUES (1, -1); COMMIT").await.0, "40001");
    // The `INSERT` may be what finds the conflict, and then the block is still open.
    run(&second, "ROLLBACK").await;

    // A reader keeps the table that it started with.
    run(&first, "INSERT INTO t VALUES (1, 1)").await;
    run(&second, "BEGIN; SELECT * FROM t").await;
    run(&first, "TRUNCATE t").await;
    assert_eq!(rows(&second, "SELECT count(*) FROM t").await, ["1"]);
    run(&second, "COMMIT").await;

    // The same text, and so the same cached plan if it were wrongly shared.
    run(&first, "CREATE TEMP TABLE t AS SELECT generate_series(1, 2)").await;
    assert_eq!(rows(&first, "SELECT count(*) FROM t").await, ["2"]);
    assert_eq!(rows(&second, "SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn a_scratch_table_neither_conflicts_with_the_feed_nor_holds_it_up() {
    let system = System::start(&["--workers", "2"]);
    let (analyst, feed) = (system.connect().await, system.connect().await);
    run(&feed, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)").await;
    run(&analyst, "CREATE TEMP TABLE earlier (k int, n int)").await;
    run(
        &analyst,
        "BEGIN; CREATE TABLE scratch AS SELECT * FROM t; INSERT INTO earlier SELECT * FROM t",
    )
    .await;
    run(&feed, "UPDATE t SET n = 2 WHERE k = 1").await;
    run(&analyst, "COMMIT").await;
    assert_eq!(rows(&analyst, "SELECT scratch.n + earlier.n FROM scratch, earlier").await, ["2"]);
}

#[tokio::test]
async fn nothing_outlives_what_it_depends_on_whichever_commits_first() {
    let system = System::start(&["--workers", "2"]);
    let (first, second) = (system.connect().await, system.connect().await);
    let races = [
        ("DROP TABLE s.t", "CREATE VIEW v AS SELECT n FROM s.t"),
        ("ALTER TABLE s.t DROP COLUMN n", "CREATE VIEW v AS SELECT n FROM s.t"),
        ("DROP SCHEMA s CASCADE", "CREATE TABLE s.other (k int)"),
    ];
    for (earlier, later) in races.into_iter().flat_map(|(one, other)| [(one, other), (other, one)])
    {
        run(&first, "CREATE SCHEMA s; CREATE TABLE s.t (k int PRIMARY KEY, n int)").await;
        run(&second, &format!("BEGIN; {later}")).await;
        run(&first, earlier).await;
        assert_eq!(refusal(&second, "COMMIT").await.0, "40001", "{earlier}, then {later}");
        run(&first, "DROP SCHEMA IF EXISTS s CASCADE").await;
    }

    run(&first, "CREATE TABLE t (k int)").await;
    run(&second, "BEGIN; CREATE VIEW one AS SELECT * FROM t").await;
    run(&first, "CREATE VIEW other AS SELECT * FROM t").await;
    run(&second, "COMMIT").await;
}

#[tokio::test]
async fn a_writer_waits_for_truncate_and_then_writes_to_the_new_table() {
    let system = System::start(&["--workers", "2"]);
    let [owner, keyed, bulk] =
        [system.connect().await, system.connect().await, system.connect().await];
    run(&owner, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)").await;
    run(&owner, "BEGIN; TRUNCATE t; INSERT INTO t VALUES (2, 2)").await;
    let commit = async {
        // This waits as long as they do, so by the time that it gives up they have met the lock.
        let impatient = system.connect().await;
        assert_eq!(refusal(&impatient, "SET lock_timeout = '2s'; DELETE FROM t").await.0, "55P03");
        run(&owner, "COMMIT").await;
    };
    tokio::join!(
        run(&keyed, "INSERT INTO t VALUES (1, 10)"),
        run(&bulk, "UPDATE t SET n = 20 WHERE n < 5"),
        commit
    );
    assert_eq!(rows(&owner, "SELECT n FROM t ORDER BY k").await, ["10", "20"]);
}

#[tokio::test]
async fn altering_a_table_waits_for_its_writers() {
    let system = System::start(&["--workers", "2"]);
    let (owner, writer) = (system.connect().await, system.connect().await);
    run(&owner, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)").await;
    run(&writer, "BEGIN; UPDATE t SET n = 2 WHERE k = 1").await;
    assert_eq!(
        refusal(&owner, "SET lock_timeout = '100ms'; ALTER TABLE t ADD m int").await.0,
        "55P03"
    );
    tokio::join!(run(&owner, "ALTER TABLE t ADD m int DEFAULT 5"), run(&writer, "COMMIT"));
    assert_eq!(rows(&owner, "SELECT n + m FROM t").await, ["7"]);
}

#[tokio::test]
async fn an_idle_transaction_is_ended_if_its_session_asks_and_frees_its_rows() {
    let system = System::start(&["--workers", "2"]);
    let (idler, other) = (system.connect().await, system.connect().await);
    run(
        &idler,
        "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)",
    )
    .await;
    run(
        &idler,
        "BEGIN; UPDATE counter SET n = 5 WHERE id = 1; SET idle_in_transaction_session_timeout = \
         100",
    )
    .await;
    assert_eq!(rows(&other, "UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n").await, ["1"]);
    assert!(idler.batch_execute("COMMIT").await.is_err());
}

#[tokio::test]
async fn nowait_is_refused_only_what_another_holds() {
    let system = System::start(&["--workers", "2"]);
    let (holder, other) = (system.connect().await, system.connect().await);
    run(&holder, "CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1), (2)").await;
    run(&holder, "BEGIN; SELECT * FROM seat WHERE id = 1 FOR UPDATE").await;
    assert_eq!(
        refusal(&other, "SELECT * FROM seat WHERE id = 1 FOR UPDATE NOWAIT").await.0,
        "55P03"
    );
    assert_eq!(refusal(&other, "BEGIN; LOCK TABLE seat NOWAIT").await.0, "55P03");
    run(&other, "ROLLBACK").await;
    assert_eq!(rows(&other, "SELECT * FROM seat WHERE id = 2 FOR UPDATE NOWAIT").await, ["2"]);
}

#[tokio::test]
async fn deep_plans_and_expressions_reach_the_workers() {
    let system = System::start(&["--workers", "3"]);
    let client = system.connect().await;
    run(
        &client,
        "CREATE TABLE link AS SELECT n AS id, n % 10 + 1 AS next FROM generate_series(1, 10) n",
    )
    .await;
    let joins = (0..30).map(|n| format!("LEFT JOIN link l{} ON l{0}.id = l{n}.next ", n + 1));
    let chain = format!("SELECT sum(l0.id * l30.id) FROM link l0 {}", String::from_iter(joins));
    let key = format!(
        "SELECT max(length({})) FROM link GROUP BY next % 1",
        ["id::text"; 70].join(" || ")
    );
    for shape in ["none", "exchanging"] {
        run(&client, &format!("SET force_plan_shape = {shape}")).await;
        assert_eq!(rows(&client, &chain).await, ["385"]);
        assert_eq!(rows(&client, &key).await, ["140"]);
    }
}

#[tokio::test]
async fn a_default_goes_with_its_temporary_sequence() {
    let system = System::start(&["--workers", "2"]);
    let (client, other) = (system.connect().await, system.connect().await);
    rows(&other, "CREATE TEMP SEQUENCE s; CREATE TABLE t (v int, n int DEFAULT nextval('s'))")
        .await;
    drop(other);
    until(&client, "SELECT count(*) FROM pg_attrdef", &["0"]).await;
    assert_eq!(rows(&client, "INSERT INTO t VALUES (1) RETURNING n").await, ["NULL"]);
}
