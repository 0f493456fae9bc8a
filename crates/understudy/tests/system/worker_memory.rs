//! What a worker keeps between statements: the summaries of segments, recent rows and locks.

use crate::memory::{list, start};
use crate::support::{eventually, rows};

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
    let ((system, client), padding) = (start().await, "x".repeat(2000));
    rows(&client, "CREATE TABLE names (k text PRIMARY KEY)").await;
    let delete = |turn: usize| {
        let keys = list(200, |nth| format!("'{turn}-{nth}-{padding}'"));
        format!("DELETE FROM names WHERE k IN ({keys})")
    };
    let other = system.connect().await;
    // The second round shows that the first gave its memory back.
    for _ in 0..2 {
        rows(&client, "BEGIN").await;
        for turn in 1.. {
            if let Err(error) = client.simple_query(&delete(turn)).await {
                assert_eq!(error.code().unwrap().code(), "53200");
                assert!(turn > 20);
                break;
            }
            rows(&other, &delete(0)).await;
            assert!(turn < 200, "nothing limits the locks");
        }
        rows(&client, "ROLLBACK").await;
    }
    system.assert_within_memory("many locks");
}
