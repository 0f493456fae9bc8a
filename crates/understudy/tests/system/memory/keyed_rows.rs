//! Wide rows that are read, locked or changed by their keys.

use futures::future::join_all;

use super::{list, start};
use crate::support::{refusal, rows};

/// Rows that are fetched by key are copied outside any budget, so large fetches run as queries.
#[tokio::test(flavor = "multi_thread")]
async fn wide_rows_and_repeated_keys_leave_the_keyed_path() {
    let (system, client) = start().await;
    let create = "CREATE TABLE wide (d int, k int, v text, PRIMARY KEY (d, k)) DISTRIBUTED BY (d);
        INSERT INTO wide SELECT 1, n, repeat('x', 100000) FROM generate_series(1, 100) n";
    rows(&client, create).await;
    let repeated = format!("d = 1 AND k = ANY ('{{{}}}')", list(8000, |_| "1".to_owned()));
    let all = format!("d = 1 AND k IN ({})", list(101, |n| n.to_string()));
    let again = list(101, |n| format!("(1, {n}, '')"));
    let long_keys = format!("a = repeat('x', 500000) AND k IN ({})", list(2000, |n| n.to_string()));
    let buffered = "BEGIN; UPDATE wide SET v = repeat('y', 100000) WHERE d = 1 AND k = 1";
    for (before, sql, count) in [
        ("", format!("SELECT k FROM wide WHERE {repeated}"), 1),
        ("", format!("SELECT k FROM wide WHERE {repeated} FOR UPDATE"), 1),
        (buffered, format!("SELECT k FROM wide WHERE {repeated}"), 1),
        ("", format!("UPDATE wide SET v = v || 'y' WHERE {repeated}"), 1),
        ("COMMIT", "SELECT k FROM wide WHERE d = 1".to_owned(), 100),
        ("", format!("SELECT k FROM wide WHERE {all}"), 100),
        ("", format!("UPDATE wide SET v = v || 'y' WHERE {all}"), 100),
        ("", format!("INSERT INTO wide VALUES {again} ON CONFLICT DO NOTHING"), 1),
        (
            "",
            format!(
                "UPDATE wide SET v = v FROM (VALUES (repeat('x', 100000))) s(a) WHERE {repeated}"
            ),
            1,
        ),
        (
            "CREATE TABLE pairs (a text, k int, PRIMARY KEY (a, k))",
            format!("SELECT FROM pairs WHERE {long_keys}"),
            0,
        ),
        ("", format!("DELETE FROM wide WHERE {all}"), 101),
    ] {
        rows(&client, before).await;
        assert_eq!(client.execute(&sql, &[]).await.unwrap(), count, "{sql:.200}");
        system.assert_within_memory(&sql);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn many_reads_of_wide_rows_by_key_take_turns() {
    let (system, client) = start().await;
    let create = "CREATE TABLE wide (k int PRIMARY KEY, v text);
        INSERT INTO wide VALUES (1, repeat('x', 2000000))";
    rows(&client, create).await;
    let mut readers = Vec::new();
    for _ in 0..400 {
        readers.push(system.connect().await);
    }
    let sql = "SELECT length(v) FROM wide WHERE k = 1";
    for _ in 0..2 {
        let reads = readers.iter().map(|reader| rows(reader, sql));
        assert!(futures::future::join_all(reads).await.iter().all(|found| found == &["2000000"]));
    }
    system.assert_within_memory(sql);
}

#[tokio::test(flavor = "multi_thread")]
async fn many_locks_of_wide_rows_by_key_take_turns() {
    let (system, client) = start().await;
    let create = "CREATE TABLE wide (k int PRIMARY KEY, v text);
        INSERT INTO wide SELECT n, repeat('x', 2000000) FROM generate_series(1, 300) n";
    rows(&client, create).await;
    let mut lockers = Vec::new();
    for key in 1..=300 {
        let sql = format!("SELECT length(v) FROM wide WHERE k = {key} FOR UPDATE");
        lockers.push((system.connect().await, sql));
    }
    let reads = lockers.iter().map(|(locker, sql)| rows(locker, sql));
    assert!(join_all(reads).await.iter().all(|found| found == &["2000000"]));
    system.assert_within_memory("locks of wide rows");
    // A row that had to be asked for again is locked like any other.
    let (locker, sql) = &lockers[0];
    rows(locker, "BEGIN").await;
    rows(locker, sql).await;
    assert_eq!(refusal(&client, &format!("{sql} NOWAIT")).await.0, "55P03");
}

#[tokio::test]
async fn an_addition_to_a_wide_row_locks_it() {
    let (system, first) = start().await;
    let create = "CREATE TABLE wide (k int PRIMARY KEY, n int, v text);
        INSERT INTO wide VALUES (1, 0, repeat('x', 2000000))";
    rows(&first, create).await;
    let (second, add) = (system.connect().await, "UPDATE wide SET n = n + 1 WHERE k = 1");
    rows(&first, "BEGIN").await;
    rows(&first, add).await;
    rows(&second, "SET lock_timeout = '100ms'").await;
    assert_eq!(refusal(&second, add).await.0, "55P03");
    rows(&first, "COMMIT").await;
    assert_eq!(rows(&second, "SELECT n FROM wide").await, ["1"]);
}

#[tokio::test]
async fn a_row_of_many_columns_is_not_copied_for_each_mention_of_its_key() {
    let (system, client) = start().await;
    let columns = list(1500, |n| format!("c{n} int"));
    rows(&client, &format!("CREATE TABLE wide (k int PRIMARY KEY, {columns})")).await;
    rows(&client, "INSERT INTO wide VALUES (1)").await;
    let keys = list(15000, |_| "(1)".to_owned());
    let update = format!("UPDATE wide SET c1 = 7 FROM (VALUES {keys}) v(n) WHERE k = n");
    // It goes on in bulk, within its budget.
    if let Err(error) = client.batch_execute(&update).await {
        assert_eq!(error.code().map(|state| state.code()), Some("53200"));
    }
    system.assert_within_memory("a repeated key");
}

#[tokio::test]
async fn a_range_lock_tests_wide_locked_rows_a_few_at_a_time() {
    let (system, holder) = start().await;
    let create = "CREATE TABLE wide (d int, k int, kind int, v text, PRIMARY KEY (d, k))
        DISTRIBUTED BY (d)";
    rows(&holder, create).await;
    for first in (0..1000).step_by(20) {
        let values = "SELECT 1, n, n, n || repeat('x', 300000) FROM generate_series";
        rows(&holder, &format!("INSERT INTO wide {values}({first}, {first} + 19) n")).await;
    }
    rows(&holder, "BEGIN").await;
    for key in 0..1000 {
        rows(&holder, &format!("SELECT k FROM wide WHERE d = 1 AND k = {key} FOR UPDATE")).await;
    }
    let other = system.connect().await;
    rows(&other, "UPDATE wide SET kind = -2 WHERE kind = -1").await;
    system.assert_within_memory("a range lock");
    // The first of the rows counts as much as the last.
    rows(&other, "SET lock_timeout = '100ms'").await;
    assert_eq!(refusal(&other, "UPDATE wide SET kind = -2 WHERE kind = 0").await.0, "55P03");
}
