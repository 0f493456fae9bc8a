//! No user can fill the catalog or, with temporary tables, the disks.

use std::time::Duration;

use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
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
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn temporary_tables_have_a_quota_for_each_user() {
    let (system, [ann, bob]) = with_two_users(&["--set", "temporary_quota=1MiB"]).await;
    let endless =
        "CREATE TEMP TABLE t AS SELECT md5(i::text) FROM generate_series(1, 1000000000000) i";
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
           CREATE TABLE "{schema}"."{table}a" AS SELECT 1 x;
           CREATE TABLE "{schema}"."{table}b" AS SELECT 2 x"#
    );
    rows(&system.connect().await, &create).await;
    let backup = system.directory.path().join("backup");
    succeed(system.command("backup").arg("--to").arg(&backup));

    let restored = System::start(&["--workers", "2"]);
    succeed(restored.command("restore").arg("--from").arg(&backup));
    assert_eq!(
        rows(&restored.connect().await, &format!(r#"TABLE "{schema}"."{table}b""#)).await,
        ["2"]
    );
}

#[tokio::test]
async fn an_entry_of_the_catalog_is_bounded() {
    let (_system, [ann, _]) = with_two_users(&[]).await;
    rows(&ann, "CREATE TEMP TABLE t (x text)").await;
    let long = "x".repeat(1_100_000);
    for statement in [
        format!("ALTER TABLE t ADD c text DEFAULT '{long}'"),
        format!("COMMENT ON TABLE t IS '{long}'"),
        format!("CREATE TEMP VIEW v AS SELECT '{long}' x"),
    ] {
        let (state, message) = refusal(&ann, &statement).await;
        assert!(state == "54000" && message.contains("1048576"), "{state} {message}");
    }
}

/// The system tables count these in `smallint`s, so one such relation would fail everybody's
/// listing.
#[tokio::test]
async fn indexes_and_views_have_no_more_columns_than_in_postgres() {
    let (_system, [ann, _]) = with_two_users(&[]).await;
    rows(&ann, "CREATE TEMP TABLE t (x int)").await;
    let index = |keys| format!("CREATE INDEX ON t ({})", vec!["x"; keys].join(", "));
    rows(&ann, &index(32)).await;
    assert_eq!(refusal(&ann, &index(33)).await.0, "54011");
    let columns = Vec::from_iter((0..1601).map(|n| format!("1 AS c{n}"))).join(", ");
    assert_eq!(refusal(&ann, &format!("CREATE TEMP VIEW v AS SELECT {columns}")).await.0, "54011");
}

#[tokio::test]
async fn another_sessions_temporary_definitions_are_not_listed() {
    let (_system, [ann, bob]) = with_two_users(&[]).await;
    rows(&ann, "CREATE TEMP TABLE t (x int CHECK (x > 0)); ALTER TABLE t RENAME x TO y").await;
    let shown =
        "SELECT pg_get_constraintdef(oid) LIKE '%y > 0%' FROM pg_constraint WHERE contype = 'c'";
    assert_eq!(rows(&ann, shown).await, ["t"]);
    assert!(rows(&bob, shown).await.is_empty());
}

/// Showing a text means parsing it, so a listing that shows none must not take as much processor
/// time as one that does.
#[tokio::test]
async fn stored_sql_is_parsed_only_for_a_query_that_shows_it() {
    let (system, [ann, _]) = with_two_users(&[]).await;
    let gateway = Pid::from_raw(system.node("gateway-0")["pid"].as_i64().unwrap() as i32);
    let used = || Duration::from(clock_getcpuclockid(gateway).unwrap().now().unwrap());
    let long = format!("length(ARRAY['f'::regclass::int{}]::text)", ",1".repeat(20_000));
    rows(&ann, "CREATE TEMP SEQUENCE f").await;
    for number in 0..4 {
        let objects = format!(
            "CREATE TEMP VIEW v{number} AS SELECT {long} x;
            CREATE TEMP TABLE t{number} (x int DEFAULT {long})"
        );
        rows(&ann, &objects).await;
    }
    let best_time = async |query| {
        let mut best = Duration::MAX;
        for _ in 0..5 {
            let before = used();
            rows(&ann, query).await;
            best = best.min(used() - before);
        }
        best
    };
    let plain = best_time("SELECT count(*) FROM pg_class").await;
    let texts = "SELECT length(definition) FROM pg_views
        UNION ALL SELECT length(adbin) FROM pg_attrdef";
    let shown = best_time(texts).await;
    assert!(3 * plain < shown, "{plain:?} without the texts, and {shown:?} with them");
}

#[tokio::test]
async fn a_long_default_is_written_out_at_once_and_counts_towards_the_quota() {
    let (_system, [ann, _]) = with_two_users(&["--set", "temporary_quota=1MiB"]).await;
    rows(
        &ann,
        "CREATE TEMP TABLE few AS SELECT 1 n; ALTER TABLE few ADD c text DEFAULT repeat('x', 5000)",
    )
    .await;
    assert_eq!(rows(&ann, "SELECT length(c) FROM few").await, ["5000"]);

    rows(&ann, "CREATE TEMP TABLE t AS SELECT generate_series(1, 2000) n").await;
    rows(&ann, "ALTER TABLE t ADD short text DEFAULT repeat('x', 1000)").await;
    let noise =
        rows(&ann, "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 10000) n").await;
    assert_eq!(
        refusal(&ann, &format!("ALTER TABLE t ADD long text DEFAULT '{}'", noise[0])).await.0,
        "53400"
    );
}

#[tokio::test]
async fn a_password_is_bounded() {
    let (_system, [ann, _]) = with_two_users(&[]).await;
    let change = format!("ALTER ROLE ann PASSWORD 'a{}'", "\u{301}\u{316}".repeat(1000));
    assert_eq!(refusal(&ann, &change).await.0, "54000");
}

#[tokio::test]
async fn a_user_is_charged_for_every_version_that_a_snapshot_can_see() {
    let (system, [ann, bob]) = with_two_users(&[]).await;
    let reader = log_in(&system, "ann").await;
    rows(&reader, "BEGIN; SELECT count(*) FROM pg_class").await;
    rows(&ann, "CREATE TEMP TABLE t (x text); CREATE TEMP TABLE u (x text)").await;
    let comment = format!("COMMENT ON TABLE t IS '{}'", "x".repeat(1_000_000));
    for _ in 0..33 {
        rows(&ann, &comment).await;
    }
    let (state, message) = refusal(&ann, &comment).await;
    assert!(state == "53400" && message.contains("32 MiB"), "{state} {message}");

    rows(&ann, "DROP TABLE u").await;
    rows(&bob, "CREATE TEMP TABLE t (x text)").await;
    rows(&bob, &comment).await;
    rows(&reader, "COMMIT").await;
    once_there_is_room(&ann, &comment).await;
}

#[tokio::test]
async fn setval_is_charged_to_its_user_but_nextval_is_not() {
    let (system, [ann, _]) = with_two_users(&[]).await;
    let (root, reader) = (system.connect().await, log_in(&system, "ann").await);
    rows(&root, "CREATE SEQUENCE s; GRANT ALL ON SEQUENCE s TO ann").await;
    rows(&reader, "BEGIN; SELECT count(*) FROM pg_class").await;
    rows(&ann, "CREATE TEMP TABLE t (x text)").await;
    // This leaves room for a few dozen calls.
    for bytes in [1_000_000, 100_000, 10_000] {
        let comment = format!("COMMENT ON TABLE t IS '{}'", "x".repeat(bytes));
        while ann.simple_query(&comment).await.is_ok() {}
    }
    let calls = "SELECT count(setval('s', n)) FROM generate_series(1, 100) n";
    assert_eq!(refusal(&ann, calls).await.0, "53400");

    assert_eq!(rows(&root, calls).await, ["100"]);
    assert_eq!(rows(&ann, "SELECT nextval('s')").await, ["101"]);
    rows(&reader, "COMMIT").await;
    once_there_is_room(&ann, calls).await;
}

#[tokio::test]
async fn sessions_cannot_pass_a_users_quota_together() {
    let (system, _) = with_two_users(&[]).await;
    let text = "x".repeat(1_000_000);
    let mut sessions = Vec::new();
    for _ in 0..2 {
        let session = log_in(&system, "ann").await;
        rows(&session, "BEGIN").await;
        for number in 0..20 {
            rows(
                &session,
                &format!(
                    "CREATE TEMP TABLE t{number} (x int); COMMENT ON TABLE t{number} IS '{text}'"
                ),
            )
            .await;
        }
        sessions.push(session);
    }
    rows(&sessions[0], "COMMIT").await;
    assert_eq!(refusal(&sessions[1], "COMMIT").await.0, "53400");
}

#[tokio::test]
async fn held_cursors_count_against_the_temporary_quota() {
    let (system, [ann, bob]) = with_two_users(&["--set", "temporary_quota=40MiB"]).await;
    // The first 16 MiB stay in memory.
    let declare = "DECLARE c CURSOR WITH HOLD FOR
        SELECT g || repeat('x', 1000) FROM generate_series(1, 40000) g";
    rows(&ann, declare).await;
    let other = log_in(&system, "ann").await;
    let (state, message) = refusal(&other, declare).await;
    assert!(state == "53400" && message.contains("temporary_quota"), "{state} {message}");
    rows(&bob, declare).await;
    rows(&ann, "CLOSE c").await;
    rows(&other, declare).await;
    assert_eq!(rows(&other, "FETCH ALL c").await.len(), 40000);
}
