//! What a worker keeps between statements: the summaries of segments, recent rows and locks.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_postgres::Client;

use crate::memory::{list, start};
use crate::roles::url_for;
use crate::support::{System, connect, eventually, refusal, rows};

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
async fn a_row_that_is_too_large_for_a_worker_is_refused() {
    let (system, client) = start().await;
    let setup = "CREATE TABLE big (k text PRIMARY KEY, v text);
        INSERT INTO big VALUES ('a', repeat('x', 16000000))";
    rows(&client, setup).await;
    let long = "repeat('x', 17000000)";
    for sql in [
        format!("INSERT INTO big VALUES ('b', {long})"),
        "INSERT INTO big SELECT id, repeat('x', 17000000 + id) FROM t WHERE \"when\" = 1"
            .to_owned(),
        format!("UPDATE big SET v = {long} WHERE k = 'a'"),
        format!(
            "MERGE INTO big USING (VALUES ('b')) s (n) ON k = n
            WHEN NOT MATCHED THEN INSERT VALUES (n, {long})"
        ),
        "INSERT INTO big VALUES (repeat('x', 9000000))".to_owned(),
    ] {
        assert_eq!(refusal(&client, &sql).await.0, "54000", "{sql}");
    }
    assert_eq!(rows(&client, "SELECT length(v) FROM big WHERE k = 'a'").await, ["16000000"]);
    system.assert_within_memory("large rows");
}

#[tokio::test]
async fn the_largest_row_can_be_changed_by_key_and_in_bulk() {
    let (_system, client) = beside_a_large_gateway().await;
    let setup = "CREATE TABLE big (k int PRIMARY KEY, n int, v text);
        INSERT INTO big VALUES (1, 1, repeat('x', 16777216))";
    rows(&client, setup).await;
    rows(&client, "UPDATE big SET n = 2 WHERE n = 1").await;
    assert_eq!(rows(&client, "UPDATE big SET n = n + 1 WHERE k = 1 RETURNING n").await, ["3"]);
}

#[tokio::test]
async fn large_rows_that_come_all_at_once_take_turns() {
    let (system, client) = beside_a_large_gateway().await;
    rows(&client, "CREATE TABLE big (k int PRIMARY KEY, v text)").await;
    let row = |key| format!("({key}, repeat('{}', 1000000))", key % 10);
    let insert = async |key| {
        rows(&system.connect().await, &format!("INSERT INTO big VALUES {}", row(key))).await;
    };
    join_all((300..600).map(insert)).await;
    system.assert_each_within_memory(&["worker-0", "worker-1"], "many sessions");
    let statement = format!("INSERT INTO big VALUES {}", list(200, row));
    rows(&client, &format!("BEGIN; SAVEPOINT s; {statement}; SELECT 1; ROLLBACK TO s")).await;
    rows(&client, &format!("{statement}; COMMIT")).await;
    system.assert_each_within_memory(&["worker-0", "worker-1"], "one statement");
    let check = "SELECT sum((left(v, 1)::int = k % 10)::int) FROM big";
    assert_eq!(rows(&client, check).await, ["500"]);
    system.check();
}

/// Neither a read by key, a read of a few rows nor a sample has a budget.
#[tokio::test]
async fn large_rows_that_are_read_all_at_once_wait_for_room() {
    let memory = ["--set", "worker_memory=128MiB", "--set", "gateway_memory=4GiB"];
    let system = System::start(&[&["--workers", "2"][..], &memory].concat());
    let client = system.connect().await;
    let table = "CREATE TABLE big (g int, k int, v bytea, PRIMARY KEY (g, k)) DISTRIBUTED BY (g)";
    rows(&client, table).await;
    // It cannot be compressed.
    let mut value = vec![0u8; 8_000_000];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut value);
    for key in 0..24i32 {
        client.execute("INSERT INTO big VALUES (1, $1, $2)", &[&key, &value]).await.unwrap();
    }
    let assert_within = |after| system.assert_each_within(128, &["worker-0", "worker-1"], after);
    assert_eq!(rows(&client, "SELECT sum(length(v)) FROM big WHERE g = 1").await, ["192000000"]);
    assert_within("one query");
    for locking in ["", "FOR UPDATE"] {
        let read = async |key| {
            let sql = format!("SELECT length(v) FROM big WHERE g = 1 AND k = {key} {locking}");
            assert_eq!(rows(&system.connect().await, &sql).await, ["8000000"]);
        };
        join_all((0..24).map(read)).await;
    }
    assert_within("many reads by key");
}

#[tokio::test]
async fn a_deadlock_of_writes_that_take_turns_is_broken() {
    let (system, _) = beside_a_large_gateway().await;
    let clients = [system.connect().await, system.connect().await];
    let setup = "CREATE TABLE big (k int, side int, n int, v text, PRIMARY KEY (k, side))
        DISTRIBUTED BY (k); INSERT INTO big VALUES (1, 0, 9), (1, 1, 9)";
    rows(&clients[0], setup).await;
    for (side, client) in clients.iter().enumerate() {
        let lock = format!("DELETE FROM big WHERE n = {}", 1 - side);
        rows(client, &format!("SET statement_timeout = '60s'; BEGIN; {lock}")).await;
    }
    let write = async |side: usize| {
        let change = "UPDATE big SET n = side, v = repeat('x', 9000000) WHERE k = 1";
        let done =
            clients[side].batch_execute(&format!("{change} AND side = {side}; SELECT 1")).await;
        done.err().map(|error| error.code().unwrap().code().to_owned())
    };
    let mut states = join_all([write(0), write(1)]).await;
    states.sort();
    assert_eq!(states, [None, Some("40P01".to_owned())]);
}

async fn beside_a_large_gateway() -> (System, Client) {
    let memory = ["--set", "worker_memory=256MiB", "--set", "gateway_memory=4GiB"];
    let system = System::start(&[&["--workers", "2"][..], &memory].concat());
    let client = system.connect().await;
    (system, client)
}

#[tokio::test]
async fn a_search_for_values_that_are_too_large_for_a_worker_is_refused() {
    let (system, client) = beside_a_large_gateway().await;
    rows(&client, "CREATE TABLE big (k text PRIMARY KEY, v text)").await;
    rows(&client, "INSERT INTO big SELECT n, n FROM generate_series(1, 6000) n").await;
    for sql in [
        "DELETE FROM big WHERE k = $",
        "DELETE FROM big WHERE v = $",
        "SELECT v FROM big WHERE k = $",
        "SELECT v FROM big WHERE k > $",
        "SELECT count(*) FROM big WHERE strpos($, v) > 0",
    ] {
        let sql = sql.replace('$', "repeat('x', 100000000)");
        assert_eq!(refusal(&client, &sql).await.0, "54000", "{sql}");
    }
    system.assert_each_within_memory(&["worker-0", "worker-1"], "searches");
}

#[tokio::test]
async fn reads_of_many_long_keys_are_validated_within_memory() {
    let (system, client) = beside_a_large_gateway().await;
    let key = |n| format!("repeat('x', 2000000) || {n}");
    rows(&client, "CREATE TABLE big (k text PRIMARY KEY); CREATE TABLE other (k int)").await;
    for is_overwritten in [false, true] {
        rows(&client, "BEGIN").await;
        for n in 0..80 {
            rows(&client, &format!("SELECT 1 FROM big WHERE k = {}", key(n))).await;
        }
        rows(
            &client,
            "INSERT INTO big VALUES (random()); ALTER TABLE other ALTER k SET DEFAULT random()",
        )
        .await;
        if is_overwritten {
            rows(&system.connect().await, &format!("INSERT INTO big VALUES ({})", key(7))).await;
            assert_eq!(refusal(&client, "COMMIT").await.0, "40001");
        } else {
            rows(&client, "COMMIT").await;
        }
    }
    system.assert_each_within_memory(&["worker-0", "worker-1"], "reads");
}

#[tokio::test]
async fn calls_for_long_keys_wait_without_them() {
    let (system, client) = beside_a_large_gateway().await;
    rows(&client, "CREATE TABLE big (k text PRIMARY KEY)").await;
    rows(&client, "BEGIN; DELETE FROM big").await;
    let delete = async |n| {
        let sql = format!("DELETE FROM big WHERE k = repeat('x', 2000000) || {n}");
        rows(&system.connect().await, &sql).await;
    };
    let release = async {
        let (watcher, mut have_waited) = (system.connect().await, BTreeSet::new());
        let began = std::time::Instant::now();
        while have_waited.len() < 100 {
            assert!(began.elapsed().as_secs() < 300, "only {} have waited", have_waited.len());
            have_waited.extend(rows(&watcher, "SELECT pid FROM understudy.lock_waits").await);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        tokio::time::sleep(Duration::from_secs(4)).await;
        rows(&client, "COMMIT").await;
    };
    tokio::join!(join_all((0..100).map(delete)), release);
    system.assert_each_within_memory(&["worker-0", "worker-1"], "waiting calls");
}

#[tokio::test]
async fn a_statement_may_lock_more_long_keys_than_one_call_takes() {
    let (_system, client) = beside_a_large_gateway().await;
    rows(&client, "CREATE TABLE big (k text PRIMARY KEY)").await;
    rows(&client, "INSERT INTO big VALUES ('a'), ('b'), ('c')").await;
    rows(&client, "UPDATE big SET k = repeat(k, 6000000) WHERE k IN ('a', 'b', 'c')").await;
    assert_eq!(rows(&client, "SELECT sum(length(k)) FROM big").await, ["18000000"]);
    let keys = list(20, |n| format!("(repeat('x', 2000000 + {n}))"));
    for added in [20, 0] {
        let insert = format!("INSERT INTO big VALUES {keys} ON CONFLICT DO NOTHING");
        assert_eq!(client.execute(&insert, &[]).await.unwrap(), added);
    }
}

#[tokio::test]
async fn wide_rows_are_too_large_to_be_broadcast() {
    let (system, client) = beside_a_large_gateway().await;
    rows(&client, "CREATE TABLE big (k int PRIMARY KEY, v text)").await;
    rows(&client, "INSERT INTO big SELECT generate_series(1, 50000), 'x'").await;
    let wide = "SELECT n, repeat('x', 1000000 + n) AS w FROM generate_series(1, 150) n";
    let join = format!("SELECT count(*) FROM big JOIN ({wide}) s ON n = k AND strpos(w, v) > 0");
    assert_eq!(rows(&client, &join).await, ["150"]);
    system.assert_each_within_memory(&["worker-0", "worker-1"], "a broadcast");
}

#[tokio::test]
async fn a_staged_row_may_be_larger_than_a_stored_one() {
    let (system, client) = beside_a_large_gateway().await;
    let setup = "CREATE TABLE big (k int PRIMARY KEY, n int, v text);
        INSERT INTO big VALUES (1, 1, repeat('x', 16777216))";
    rows(&client, setup).await;
    let merge = "MERGE INTO big USING (SELECT * FROM big) s ON s.k = big.k
        WHEN MATCHED THEN UPDATE SET n = 2 RETURNING length(s.v)";
    assert_eq!(rows(&client, merge).await, ["16777216"]);
    let grow = "UPDATE big SET v = v || 'x' WHERE n = 2 RETURNING n";
    assert_eq!(refusal(&client, grow).await.0, "54000");
    system.assert_each_within_memory(&["worker-0", "worker-1"], "a staged row");
}

#[tokio::test]
async fn a_condition_that_many_wide_rows_pass_is_answered() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE big (k int PRIMARY KEY, v text)").await;
    for k in 0..400 {
        rows(&client, &format!("INSERT INTO big VALUES ({k}, repeat('{}', 1000000))", k % 10))
            .await;
    }
    let count = "SELECT count(*) FROM big WHERE left(v, 1) = (k % 10)::text";
    assert_eq!(rows(&client, count).await, ["400"]);
    assert_eq!(rows(&client, "SELECT max(left(v, 2)) FROM big WHERE k % 2 = 0").await, ["88"]);
    system.assert_within_memory("wide rows");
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

#[tokio::test]
async fn the_summaries_of_wide_tables_are_small_and_limited() {
    let system = System::start(&["--workers", "2", "--set", "worker_memory=48MiB"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE narrow (k int PRIMARY KEY); INSERT INTO narrow VALUES (1)").await;
    let columns = list(1500, |nth| format!("c{nth} int2"));
    let mut tables = 0;
    let error = loop {
        assert!(tables < 100, "nothing limits them");
        let fill = format!(
            "CREATE TEMP TABLE t{tables} (k int PRIMARY KEY, {columns});
            INSERT INTO t{tables} (k, c1400) VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6)"
        );
        match client.batch_execute(&fill).await {
            Ok(()) => tables += 1,
            Err(error) => break error.as_db_error().unwrap().clone(),
        }
    };
    assert!(error.code().code() == "53200" && error.message().contains("summaries"), "{error}");
    assert_eq!(rows(&client, "SELECT k FROM t0 WHERE c1400 = 5").await, ["5"]);
    rows(&client, "INSERT INTO narrow SELECT generate_series(2, 10000); DELETE FROM t0").await;

    // An insert that is alone in its transaction takes another path.
    for nth in 0.. {
        assert!(nth < 200, "nothing limits them");
        rows(&client, &format!("CREATE TABLE p{nth} (k int PRIMARY KEY, {columns})")).await;
        let fill = format!("INSERT INTO p{nth} (k) VALUES {}", list(6, |key| format!("({key})")));
        if let Err(error) = client.batch_execute(&fill).await {
            assert!(error.as_db_error().unwrap().message().contains("summaries"), "{error:?}");
            break;
        }
    }
}

#[tokio::test]
async fn a_column_that_a_summary_leaves_out_is_filtered_by_its_blocks() {
    let (system, client) = start().await;
    let columns = list(150, |nth| format!("c{nth} int"));
    rows(&client, &format!("CREATE TABLE wide ({columns}, k int PRIMARY KEY)")).await;
    let values = "SELECT n, n, nullif(n % 3, 0) FROM generate_series(1, 30000) n";
    rows(&client, &format!("INSERT INTO wide (k, c120, c130) {values}")).await;
    assert!(system.segment_files() > 0);
    let counts = ["c120 > 29990", "c120 < 0", "c120 > 0", "c130 IS NULL", "c130 > 0", "c140 > 0"];
    for (test, count) in counts.into_iter().zip(["10", "0", "30000", "10000", "20000", "0"]) {
        assert_eq!(
            rows(&client, &format!("SELECT count(*) FROM wide WHERE {test}")).await,
            [count]
        );
    }
    system.check();
}
