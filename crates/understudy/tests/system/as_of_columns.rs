//! `AS OF` gives old rows the values that `ALTER TABLE` gave, or would have given, to them.

use tokio_postgres::Client;

use crate::as_of::as_of_now;
use crate::support::{System, refusal, rows};

/// No row is changed but by these statements, so every earlier time must show today's rows.
async fn assert_past_follows(client: &Client, changes: &[&str]) {
    let mut times = Vec::new();
    for change in changes {
        times.push(as_of_now(client).await);
        rows(client, change).await;
        let today = rows(client, "SELECT * FROM t ORDER BY 1").await;
        for (nth, time) in times.iter().enumerate() {
            let past = rows(client, &format!("SELECT * FROM t {time} ORDER BY 1")).await;
            assert_eq!(past, today, "before change {nth}, after {change}");
        }
    }
}

#[tokio::test]
async fn old_rows_go_through_every_conversion_since_their_time() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let table = "CREATE TABLE t (k int PRIMARY KEY, a int, b int, at timestamp);
        INSERT INTO t VALUES (1, 250, 7, '2020-6-1 12:00:00.6'), (2, NULL, 8, NULL)";
    rows(&client, table).await;
    assert_past_follows(
        &client,
        &[
            "ALTER TABLE t ALTER a TYPE numeric(8, 2) USING a / 100.0",
            "ALTER TABLE t ALTER a TYPE int",
            "ALTER TABLE t ALTER a TYPE numeric(8, 2)",
            "ALTER TABLE t ALTER b TYPE int USING b * 100",
            "ALTER TABLE t ALTER a TYPE int USING t.b, ALTER b TYPE int USING public.t.a",
            "ALTER TABLE t RENAME b TO c; ALTER TABLE t RENAME a TO b",
            "ALTER TABLE t ADD d int DEFAULT 5, ADD e int",
            "ALTER TABLE t ALTER d TYPE bigint USING d * b, ALTER e TYPE text USING coalesce(e, k)",
            "ALTER TABLE t DROP b, ALTER c TYPE int USING coalesce(c, b)",
            "ALTER TABLE t ADD b int DEFAULT 1",
            "ALTER TABLE t ALTER b DROP DEFAULT, ALTER b TYPE int[] USING ARRAY[b, c]",
            "ALTER TABLE t SET DISTRIBUTED BY (k) ORDER BY (c)",
            "BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo';
            ALTER TABLE t ALTER at TYPE timestamptz(0); END",
            "ALTER TABLE t ALTER at TYPE timestamptz USING coalesce(at, now())",
            "ALTER TABLE t ALTER k TYPE text USING CASE WHEN k IN (1, 3) THEN 'a' ELSE 'b' END",
            "ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER e TYPE text USING u::text;
            ALTER TABLE u RENAME TO t",
            "BEGIN; ALTER TABLE t ALTER d TYPE int USING 0; ROLLBACK",
        ],
    )
    .await;
}

#[tokio::test]
async fn a_conversion_reaches_deleted_rows_views_and_its_own_transaction() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(
        &client,
        "CREATE TABLE t (k int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 250), (2, 5)",
    )
    .await;
    let then = as_of_now(&client).await;
    rows(&client, "TRUNCATE t").await;
    let change =
        "ALTER TABLE t ALTER a TYPE numeric(8, 2) USING a / 100.0, ALTER k TYPE int USING 0";
    let own = format!("BEGIN; {change}; SELECT a FROM t {then} WHERE a > 1");
    assert_eq!(rows(&client, &own).await, ["2.50"]);
    rows(&client, "COMMIT; CREATE VIEW v AS SELECT k, sum(a) FROM t GROUP BY k").await;
    assert_eq!(rows(&client, &format!("SELECT * FROM v {then}")).await, ["0 2.55"]);
}

#[tokio::test]
async fn a_conversion_that_cannot_be_repeated_is_refused_for_its_columns_alone() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE TABLE t (k int, a int, b int, c int, d int, e int, f int);
        INSERT INTO t VALUES (1, 1, 1, 1, 1, 1, 1); CREATE SEQUENCE s;
        CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql RETURN 2 * n";
    rows(&client, setup).await;
    let then = as_of_now(&client).await;
    for change in [
        "a TYPE int USING random() * 100",
        "b TYPE int USING nextval('s')",
        "c TYPE int USING twice(c)",
        "d TYPE text USING current_user",
        "e TYPE int USING a + e",
    ] {
        rows(&client, &format!("ALTER TABLE t ALTER {change}")).await;
        let query = format!("SELECT {} FROM t {then}", &change[..1]);
        assert_eq!(refusal(&client, &query).await.0, "0A000", "{change}");
    }
    assert_eq!(rows(&client, &format!("SELECT k, f FROM t {then}")).await, ["1 1"]);

    // Only the latest conversions are kept.
    let mut times = Vec::new();
    for _ in 0..40 {
        times.push(as_of_now(&client).await);
        rows(&client, "ALTER TABLE t ALTER f TYPE int USING f + f / f").await;
    }
    assert_eq!(rows(&client, &format!("SELECT f FROM t {}", times[10])).await, ["41"]);
    assert_eq!(refusal(&client, &format!("SELECT f FROM t {}", times[0])).await.0, "0A000");
    assert_eq!(refusal(&client, &format!("SELECT a FROM t {then}")).await.0, "0A000");
    assert_eq!(rows(&client, &format!("SELECT k FROM t {then}")).await, ["1"]);
}
