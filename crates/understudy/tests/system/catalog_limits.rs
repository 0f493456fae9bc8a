//! No user can fill the catalog or, with temporary tables, the disks.

use tokio_postgres::Client;

use crate::support::{System, connect, refusal, rows, succeed};

async fn log_in(system: &System, user: &str) -> Client {
    connect(&system.url().replace("understudy@", &format!("{user}@"))).await
}

async fn with_two_users(settings: &[&str]) -> (System, [Client; 2]) {
    let system = System::start(&[&["--workers", "2", "--gateways", "2"], settings].concat());
    rows(&system.connect().await, "CREATE USER ann; CREATE USER bob").await;
    let users = [log_in(&system, "ann").await, log_in(&system, "bob").await];
    (system, users)
}

/// Repeats a statement that is refused until the space of what was dropped has been reclaimed.
async fn once_there_is_room(client: &Client, sql: &str) {
    while let Err(error) = client.simple_query(sql).await {
        assert_eq!(error.code().map(|state| state.code()), Some("53400"), "{error:?}");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn temporary_tables_have_a_quota_for_each_user() {
    let (system, [ann, bob]) = with_two_users(&["--set", "temporary_quota=1MiB"]).await;
    let endless = "CREATE TEMP TABLE t AS SELECT md5(i::text) FROM generate_series(1, 1000000000000) i";
    let (state, message) = refusal(&ann, endless).await;
    assert!(state == "53400" && message.contains("temporary_quota"), "{state} {message}");

    // The quota covers a user's other sessions, small writes, and a table's rows after TRUNCATE.
    let other = log_in(&system, "ann").await;
    rows(&other, "CREATE TEMP TABLE small (x int); TRUNCATE small").await;
    rows(&ann, "CREATE TEMP TABLE t (x text)").await;
    let fill = "INSERT INTO t SELECT md5(random()::text) FROM generate_series(1, 5000)";
    let insert = "INSERT INTO small VALUES (1), (2), (3), (4), (5), (6), (7), (8)";
    while other.simple_query(insert).await.is_ok() {
        _ = ann.simple_query(fill).await;
    }

    rows(&bob, "CREATE TEMP TABLE t (x text)").await;
    rows(&bob, fill).await;
    rows(&ann, "DROP TABLE t").await;
    once_there_is_room(&other, insert).await;
}

#[tokio::test]
async fn a_table_with_the_longest_name_is_backed_up() {
    let system = System::start(&["--workers", "2"]);
    let (schema, table) = ("/".repeat(260), "?".repeat(62));
    let create = format!(
        r#"CREATE SCHEMA "{schema}";
           CREATE TABLE "{schema}"."{table}a" AS SELECT 1 x; CREATE TABLE "{schema}"."{table}b" AS SELECT 2 x"#
    );
    rows(&system.connect().await, &create).await;
    let backup = system.directory.path().join("backup");
    succeed(system.command("backup").arg("--to").arg(&backup));

    let restored = System::start(&["--workers", "2"]);
    succeed(restored.command("restore").arg("--from").arg(&backup));
    assert_eq!(rows(&restored.connect().await, &format!(r#"TABLE "{schema}"."{table}b""#)).await, ["2"]);
}
