//! What a worker keeps between statements: the summaries of segments, recent rows and locks.

use crate::memory::{list, start};
use crate::roles::url_for;
use crate::support::{connect, eventually, rows};

#[tokio::test]
async fn long_keys_are_not_kept_in_memory_and_are_still_found() {
    let (system, client) = start().await;
    let key = |suffix: &str| format!("repeat('x', 1000000) || {suffix}");
    for table in 0..12 {
        let files = system.segment_files();
        let fill = format!("SELECT {} FROM generate_series(1, 4) n", key("n"));
        rows(&client, &format!("CREATE TABLE t{table} (k text PRIMARY KEY)")).await;
        rows(&client, &format!("INSERT INTO t{table} {fill}")).await;
        eventually("the rows are in a segment", || system.segment_files() > files);
    }
    for (suffix, count) in [("0", "0"), ("1", "1"), ("4", "1"), ("5", "0")] {
        let query = format!("SELECT count(*) FROM t0 WHERE k = {}", key(suffix));
        assert_eq!(rows(&client, &query).await, [count]);
    }
    system.assert_within_memory("long keys");
}

#[tokio::test]
async fn many_small_tables_are_flushed() {
    let (system, client) = start().await;
    // Each has too little in each slice to be flushed for its own sake.
    for hundred in 0..16 {
        let make = |nth| {
            let table = format!("t{hundred}_{nth}");
            format!(
                "CREATE TABLE {table} (id int PRIMARY KEY, v text);
                INSERT INTO {table} VALUES (1, repeat('x', 120000)), (3, repeat('y', 120000));"
            )
        };
        rows(&client, &String::from_iter((0..100).map(make))).await;
    }
    system.assert_within_memory("many small tables");
    assert_eq!(rows(&client, "SELECT sum(length(v)) FROM t0_0").await, ["240000"]);
    system.check();
}

#[tokio::test]
async fn one_transactions_locks_are_limited_and_leave_room_for_others() {
    let ((system, other), padding) = (start().await, "x".repeat(2000));
    let setup = "CREATE TABLE names (k text PRIMARY KEY); CREATE VIEW shown AS SELECT k FROM names;
        CREATE USER ann; GRANT ALL ON shown TO ann";
    rows(&other, setup).await;
    let keys = |turn: usize| list(200, |nth| format!("'{turn}-{nth}-{padding}'"));
    // She has no right to the table itself, and so may not lock all of it instead.
    let client = connect(&url_for(&system, "ann")).await;
    // The second round shows that the first gave its memory back.
    for _ in 0..2 {
        rows(&client, "BEGIN").await;
        for turn in 1.. {
            let lock = format!("SELECT FROM shown WHERE k IN ({}) FOR UPDATE", keys(turn));
            if let Err(error) = client.simple_query(&lock).await {
                assert_eq!(error.code().unwrap().code(), "53200");
                assert!(turn > 20);
                break;
            }
            rows(&other, &format!("DELETE FROM names WHERE k IN ({})", keys(0))).await;
            assert!(turn < 200, "nothing limits the locks");
        }
        rows(&client, "ROLLBACK").await;
    }
    system.assert_within_memory("many locks");
}

#[tokio::test]
async fn a_transaction_may_write_more_keys_than_it_can_lock() {
    let ((system, client), padding) = (start().await, "x".repeat(2000));
    rows(&client, "CREATE TABLE names (k text PRIMARY KEY, n int)").await;
    let insert = |turn: usize| {
        let values = list(200, |nth| format!("('{turn}-{nth}-{padding}', 1)"));
        format!("INSERT INTO names VALUES {values} ON CONFLICT (k) DO UPDATE SET n = names.n * 2")
    };
    rows(&client, "BEGIN").await;
    for turn in (0..100).chain([0, 99]) {
        rows(&client, &insert(turn)).await;
    }
    rows(&client, "COMMIT").await;
    assert_eq!(rows(&client, "SELECT count(*), sum(n) FROM names").await, ["20000 20400"]);
    system.assert_within_memory("many keys");
}
