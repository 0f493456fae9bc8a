//! The PostgreSQL protocol's corners, and garbage on every port.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use rand::{Rng, SeedableRng};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::support::{System, refusal, rows, until};

const STARTUP: &[u8] = b"\0\0\0\x19\0\x03\0\0user\0understudy\0\0";

fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn send(address: &str, bytes: &[u8]) -> Vec<u8> {
    let mut socket = TcpStream::connect(address).unwrap();
    let mut reply = Vec::new();
    drop(
        socket
            .write_all(bytes)
            .and_then(|()| socket.shutdown(Shutdown::Write))
            .and_then(|()| socket.read_to_end(&mut reply)),
    );
    reply
}

#[tokio::test]
async fn garbage_on_any_port_kills_nothing() {
    let system = System::start(&["--workers", "2"]);
    let pids = || system.nodes().iter().map(|node| node["pid"].clone()).collect::<Vec<_>>();
    let before = pids();
    let topology = std::fs::read_to_string(system.directory.path().join("topology.toml")).unwrap();
    let topology: toml::Table = toml::from_str(&topology).unwrap();
    let port = |name: &str| topology["machine"][0][name].as_integer().unwrap();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut garbage = |length: usize| {
        (0..length).map(|_| random.random::<u8>() >> random.random_range(0..8)).collect::<Vec<_>>()
    };
    let node_host = topology["machine"][0]["node_host"].as_str().unwrap();
    let nodes = (port("node_port")..).take(6).map(|port| format!("{node_host}:{port}"));
    for address in
        nodes.chain(["sql_port", "console_port"].map(|name| format!("127.0.0.1:{}", port(name))))
    {
        (0..50).for_each(|length| drop(send(&address, &garbage(length * 7))));
    }
    let sql = format!("127.0.0.1:{}", system.port);
    for (&kind, length) in
        b"QPBDECSHdcfp?".iter().flat_map(|kind| (0..24).map(move |length| (kind, length)))
    {
        send(
            &sql,
            &[STARTUP, &[kind], &(length as u32 + 4).to_be_bytes(), &garbage(length)].concat(),
        );
    }
    assert!(String::from_utf8_lossy(&send(&sql, b"GET / HT")).contains("08P01"));
    assert_eq!(pids(), before);
    assert_eq!(rows(&system.connect().await, "SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn a_portal_gives_its_rows_a_few_at_a_time() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    rows(
        &client,
        "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series FROM \
                   generate_series(1, 10)",
    )
    .await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT k FROM t WHERE k > $1 ORDER BY k", &[&3]).await.unwrap();
    for expected in [&[4, 5, 6][..], &[7, 8, 9], &[10], &[]] {
        let fetched = transaction.query_portal(&portal, 3).await.unwrap();
        assert_eq!(fetched.iter().map(|row| row.get(0)).collect::<Vec<i32>>(), expected);
    }
}

#[tokio::test]
async fn a_locking_portal_refuses_only_a_row_that_has_changed_before_it_is_fetched() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    rows(&client, "INSERT INTO t SELECT generate_series(1, 3), 0").await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT * FROM t ORDER BY k FOR UPDATE", &[]).await.unwrap();
    for (fetched, changed) in [(1, 1), (2, 3)] {
        let row = transaction.query_portal(&portal, 1).await.unwrap();
        assert_eq!(row[0].get::<_, i32>(0), fetched);
        transaction.execute("UPDATE t SET v = v + 1 WHERE k = $1", &[&changed]).await.unwrap();
    }
    let error = transaction.query_portal(&portal, 1).await.expect_err("its row has changed");
    assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
}

#[tokio::test]
async fn a_list_calls_its_volatile_functions_each_time_that_it_is_run() {
    let system = System::start(&["--workers", "2"]);
    let (client, mut seen) = (system.connect().await, std::collections::BTreeSet::new());
    for _ in 0..6 {
        seen.extend(rows(&client, "VALUES (gen_random_uuid()), (gen_random_uuid())").await);
    }
    assert_eq!(seen.len(), 12);
}

#[tokio::test]
async fn a_function_that_finds_a_row_and_calls_random_is_joined() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    let body = "SELECT v * random() FROM t WHERE k = n";
    let head = "CREATE FUNCTION f(n int) RETURNS float8 LANGUAGE sql";
    rows(&client, &format!("{head} AS '{body}'")).await;
    for query in ["f(v) FROM t", "k FROM t WHERE f(v) > 1", "v, sum(f(v)) FROM t GROUP BY v"] {
        let plan = rows(&client, &format!("EXPLAIN SELECT {query}")).await.concat();
        assert!(plan.contains("Join") && !plan.contains("subplan"), "{plan}");
    }
}

#[tokio::test]
async fn a_portal_ends_with_the_changes_that_it_could_show() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY)").await;
    let query = "SELECT k FROM t UNION ALL VALUES (8), (9)";
    for ending in ["ROLLBACK TO s", "ROLLBACK AND CHAIN", "ROLLBACK; BEGIN"] {
        let transaction = client.transaction().await.unwrap();
        let earlier = transaction.bind(query, &[]).await.unwrap();
        let started_later = transaction.bind("SELECT k FROM t FOR UPDATE", &[]).await.unwrap();
        transaction.query_portal(&earlier, 1).await.unwrap();
        let change = "SAVEPOINT s; SAVEPOINT inner_one; INSERT INTO t VALUES (1), (2), (3)";
        transaction.batch_execute(change).await.unwrap();
        let only_bound = transaction.bind(query, &[]).await.unwrap();
        transaction.query_portal(&started_later, 1).await.unwrap();
        transaction.batch_execute(&format!("RELEASE inner_one; {ending}")).await.unwrap();
        let survives = transaction.query_portal(&earlier, 0).await.is_ok();
        assert_eq!(survives, ending == "ROLLBACK TO s");
        for portal in [started_later, only_bound] {
            let error = transaction.query_portal(&portal, 0).await.expect_err(ending);
            assert_eq!(error.code(), Some(&SqlState::INVALID_CURSOR_NAME), "{ending}");
        }
    }
}

#[tokio::test]
async fn a_portal_gives_the_rows_as_they_were_when_it_was_bound() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    rows(&client, "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)").await;
    let changes = ["DELETE FROM t", "UPDATE t SET v = v + 9 WHERE k = 1", "TRUNCATE t"];
    let undone = ("SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; UPDATE t SET v = 0", true);
    let in_both_protocols = changes.into_iter().flat_map(|it| [(it, true), (it, false)]);
    for (change, is_simple) in in_both_protocols.chain([undone]) {
        let transaction = client.transaction().await.unwrap();
        let all = transaction.bind("SELECT v FROM t ORDER BY k", &[]).await.unwrap();
        let by_key = transaction.bind("SELECT v FROM t WHERE k = $1", &[&1]).await.unwrap();
        match is_simple {
            true => transaction.batch_execute(change).await.unwrap(),
            false => drop(transaction.execute(change, &[]).await.unwrap()),
        }
        for (portal, expected) in [(all, &[1, 2, 3][..]), (by_key, &[1])] {
            let found = transaction.query_portal(&portal, 0).await.unwrap();
            let found = Vec::from_iter(found.iter().map(|row| row.get::<_, i32>(0)));
            assert_eq!(found, expected, "{change}");
        }
    }
}

/// Binds a query, runs the change, and gives the portal's first column or its error's code.
async fn bound_before(client: &mut Client, query: &str, change: &str) -> String {
    let transaction = client.transaction().await.unwrap();
    transaction.batch_execute("UPDATE t SET v = 20 WHERE k = 2").await.unwrap();
    let portal = transaction.bind(query, &[]).await.unwrap();
    transaction.batch_execute(change).await.expect(change);
    match transaction.query_portal(&portal, 0).await {
        Ok(found) => format!("{:?}", Vec::from_iter(found.iter().map(|it| it.get::<_, i32>(0)))),
        Err(error) => error.code().unwrap().code().to_owned(),
    }
}

const BOUND_QUERY_SCHEMA: &str = "
    CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 9);
    CREATE TABLE t (k int PRIMARY KEY REFERENCES parent ON DELETE CASCADE, v int);
    INSERT INTO t VALUES (1, 1), (2, 2);
    CREATE SCHEMA other; CREATE TABLE other.t AS SELECT 1 AS k, 7 AS v;
    CREATE SEQUENCE s; SELECT nextval('s');
    CREATE VIEW numbered AS SELECT k, v, currval('s') FROM t;
    CREATE FUNCTION mark(n int) RETURNS bigint LANGUAGE sql AS 'SELECT setval(''s'', n)';
    CREATE FUNCTION most() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(v) FROM t';
    CREATE FUNCTION most_now() RETURNS int LANGUAGE sql AS 'SELECT max(v) FROM t'";

#[tokio::test]
async fn a_portal_with_an_effect_reads_as_of_its_bind_and_acts_at_its_execute() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    client.batch_execute(BOUND_QUERY_SCHEMA).await.unwrap();
    for (query, expected) in [
        ("SELECT v, currval('s') FROM t ORDER BY k", "[1, 20]"),
        ("SELECT setval('s', max(v))::int FROM t", "[20]"),
        ("SELECT v, set_config('application_name', 'a', true) FROM t WHERE k = 2", "[20]"),
        ("SELECT (SELECT max(v) FROM t), pg_sleep(0)", "[20]"),
        ("SELECT v FROM numbered ORDER BY k", "[1, 20]"),
        ("SELECT mark(v)::int FROM t ORDER BY k", "[1, 20]"),
        ("SELECT v FROM t WHERE k = 2", "[20]"),
    ] {
        for change in [
            "UPDATE t SET v = v + 5 WHERE k = 2",
            "UPDATE t SET v = v * 3",
            "INSERT INTO t VALUES (3, 30)",
            "DELETE FROM parent",
            "SAVEPOINT a; DELETE FROM t; ROLLBACK TO a; UPDATE t SET v = 4",
            "TRUNCATE t",
            "ALTER TABLE t ADD w int DEFAULT 1; UPDATE t SET v = 4",
            "DROP TABLE t CASCADE",
            "CREATE OR REPLACE VIEW numbered AS SELECT k, 0 AS v, currval('s') FROM t",
            "SET search_path = other, public",
        ] {
            let found = bound_before(&mut client, query, change).await;
            assert_eq!(found, expected, "{query}; {change}");
        }
    }

    let query = "SELECT nextval('s')::int, currval('s') FROM t WHERE k = 1";
    let change = "ALTER SEQUENCE s RESTART 100; DELETE FROM t";
    assert_eq!(bound_before(&mut client, query, change).await, "[100]");

    // The tables are found by the old path, but a function that asks for the path gets the new.
    let change = "CREATE SCHEMA new; SET search_path = new, other";
    for path in ["current_schema() = 'new'", "current_schemas(false)::text = '{new,other}'"] {
        let query = format!("SELECT v, currval('public.s') FROM t WHERE k = 2 AND {path}");
        assert_eq!(bound_before(&mut client, &query, change).await, "[20]", "{query}");
    }
}

#[tokio::test]
async fn a_portal_is_refused_only_if_it_needs_both_the_old_rows_and_the_new() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    client.batch_execute(BOUND_QUERY_SCHEMA).await.unwrap();
    let (locking, by_key) =
        ("SELECT v FROM t ORDER BY k FOR UPDATE", "SELECT v FROM t WHERE k = 3 FOR UPDATE");
    let (stable, volatile) = ("SELECT most(), currval('s')", "SELECT most_now(), currval('s')");
    let (insert, elsewhere) = ("INSERT INTO t VALUES (3, 30)", "UPDATE other.t SET v = 8");
    let undone = "SAVEPOINT a; DELETE FROM t; ROLLBACK TO a; DELETE FROM other.t";
    for (query, change, expected) in [
        (locking, insert, "[1, 20]"),
        (by_key, insert, "[]"),
        (locking, elsewhere, "[1, 20]"),
        (locking, undone, "[1, 20]"),
        (locking, "UPDATE t SET v = 0 WHERE v = 99", "[1, 20]"),
        (locking, "UPDATE t SET v = 0 WHERE k = 1", "0A000"),
        (locking, "UPDATE t SET v = 0", "0A000"),
        (locking, "DELETE FROM parent WHERE k = 1", "0A000"),
        (stable, insert, "[20]"),
        (stable, "TRUNCATE t", "0A000"),
        (volatile, elsewhere, "[20]"),
        (volatile, undone, "[20]"),
        (volatile, insert, "0A000"),
        ("SELECT most()", "SET search_path = other, public; DELETE FROM t", "0A000"),
    ] {
        assert_eq!(bound_before(&mut client, query, change).await, expected, "{query}; {change}");
    }
}

#[tokio::test]
async fn a_portal_that_a_rollback_has_closed_fails_no_later_statement() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    let transaction = client.transaction().await.unwrap();
    transaction.batch_execute("SAVEPOINT a; CREATE TABLE t AS SELECT 1 AS v").await.unwrap();
    let _portal = transaction.bind("SELECT v FROM t", &[]).await.unwrap();
    transaction.batch_execute("ROLLBACK TO a; CREATE TABLE u (k int)").await.unwrap();
}

#[tokio::test]
async fn a_portal_has_no_effect_error_or_cost_until_it_is_executed() {
    let system = System::start(&["--workers", "2"]);
    let mut client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE SEQUENCE s").await;
    rows(&client, "INSERT INTO t VALUES (1, 0)").await;
    let failing = "SELECT 1 / v FROM t WHERE k = 1";
    for query in [
        "SELECT setval('s', 50)",
        "SELECT setval('s', 50) FROM t",
        "SELECT set_config('application_name', 'early', false) FROM t WHERE k = 1",
        "SELECT pg_sleep(100000)",
        "SELECT count(*) FROM generate_series(1, 1e15::bigint) g, t WHERE g % 7 = k",
        failing,
    ] {
        let transaction = client.transaction().await.unwrap();
        let portal = transaction.bind(query, &[]).await.unwrap();
        transaction.batch_execute("SAVEPOINT a; UPDATE t SET v = 1").await.expect(query);
        let effects = "SELECT is_called OR current_setting('application_name') = 'early' FROM s";
        assert!(!transaction.query_one(effects, &[]).await.unwrap().get::<_, bool>(0), "{query}");
        if query == failing {
            let error = transaction.query_portal(&portal, 0).await.unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::DIVISION_BY_ZERO));
        }
    }

    let transaction = client.transaction().await.unwrap();
    let query = "SELECT current_setting('application_name') FROM t";
    let portal = transaction.bind(query, &[]).await.unwrap();
    transaction.batch_execute("SET application_name = 'later'").await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 0).await.unwrap()[0].get::<_, &str>(0), "later");
}

#[tokio::test]
async fn a_waiting_statement_can_be_cancelled_and_a_vanished_client_is_rolled_back() {
    let system = System::start(&["--workers", "2"]);
    let (holder, waiter) = (system.connect().await, system.connect().await);
    rows(&holder, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)").await;
    rows(&holder, "BEGIN; UPDATE t SET v = 100 WHERE k = 1").await;
    let update = "UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v";
    let cancelling = async {
        let (watcher, waits) =
            (system.connect().await, "SELECT count(*) FROM understudy.lock_waits");
        until(&watcher, waits, &["1"]).await;
        waiter.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (result, ()) = tokio::join!(waiter.simple_query(update), cancelling);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    drop(holder);
    assert_eq!(rows(&waiter, update).await, ["1"]);
}

#[tokio::test]
async fn any_number_of_inserted_rows_are_returned_in_the_order_of_their_array() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (id serial PRIMARY KEY, sku int UNIQUE)").await;
    for (count, clause) in [(50_000, ""), (70_000, "ON CONFLICT (sku) DO UPDATE SET id = t.id")] {
        let sent = Vec::from_iter((0..count).map(|n: i32| n * 7919 % count));
        let sql =
            format!("INSERT INTO t (sku) SELECT * FROM unnest($1::int[]) {clause} RETURNING sku");
        let returned = client.query(&sql, &[&sent]).await.unwrap();
        assert!(returned.iter().map(|row| row.get::<_, i32>(0)).eq(sent), "{sql}");
    }
}

/// Such a list is too long to have a node for each item.
#[tokio::test]
async fn a_value_is_compared_with_a_quarter_of_a_million_constants() {
    let system = System::start(&["--workers", "2"]);
    let client = crate::support::connect(&system.url()).await;
    let table = "CREATE TABLE t AS SELECT generate_series(1, 1000) AS v UNION ALL SELECT NULL";
    client.batch_execute(table).await.unwrap();
    let even = Vec::from_iter((100..250_100).rev().map(|half| Some(2 * half)));
    let with_null = [&even[..], &[None]].concat();
    // How many rows give true, and how many give true or false.
    let counts = |test: &str| {
        format!("SELECT count(*) FILTER (WHERE r), count(r) FROM (SELECT v {test} AS r FROM t) s")
    };
    for (test, array, expected) in [
        ("= ANY ($1)", &even, (401, 1000)),
        ("= ANY ($1)", &with_null, (401, 401)),
        ("<> ALL ($1)", &even, (599, 1000)),
        ("> ANY ($1)", &even, (800, 1000)),
        ("<= ALL ($1)", &with_null, (0, 800)),
    ] {
        let row = client.query_one(&counts(test), &[array as &Vec<Option<i32>>]).await.unwrap();
        assert_eq!((row.get::<_, i64>(0), row.get::<_, i64>(1)), expected, "{test}");
    }
    let list = Vec::from_iter(even.iter().flatten().map(i32::to_string)).join(",");
    let row = client.query_one(&counts(&format!("NOT IN ({list}, v / 2 * 2 + 1)")), &[]).await;
    assert_eq!(row.unwrap().get::<_, i64>(0), 99);
}

#[tokio::test]
async fn a_char_is_one_byte_in_the_binary_format() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    for (byte, text) in [(0, ""), (65, "A"), (-61i8, "\\303")] {
        let row = client.query_one(r#"SELECT $1::"char", $1::text"#, &[&byte]).await.unwrap();
        assert_eq!((row.get::<_, i8>(0), row.get::<_, &str>(1)), (byte, text));
    }
}

#[test]
fn a_session_answers_after_a_copy_whose_messages_were_too_large() {
    let system = System::start(&["--workers", "2", "--set", "gateway_memory=256MiB"]);
    let (start, data) = (b"CREATE TABLE t (v text); COPY t FROM STDIN\0", vec![b'\n'; 130 << 20]);
    let (start, data) = (message(b'Q', start), message(b'd', &data));
    let rest = [message(b'c', b""), message(b'Q', b"ROLLBACK\0"), message(b'X', b"")].concat();
    let mut socket = TcpStream::connect(("127.0.0.1", system.port)).unwrap();
    for bytes in [STARTUP, &start, &data, &data, &rest] {
        socket.write_all(bytes).unwrap();
    }
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).unwrap();
    let reply = String::from_utf8_lossy(&reply);
    assert!(reply.matches("C53200").count() == 1 && reply.contains("ROLLBACK"), "{reply}");
}

#[tokio::test]
async fn a_prepared_query_meets_no_conflict_beside_changes_of_its_policy() {
    let system = System::start(&["--workers", "2"]);
    let owner = system.connect().await;
    let setup = "CREATE TABLE t AS SELECT 1 AS k; CREATE USER ann; GRANT SELECT ON t TO ann;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (k < 1)";
    rows(&owner, setup).await;
    let ann = crate::support::connect(&system.url().replace("//understudy", "//ann")).await;
    // This takes a snapshot, from which the client has seen nothing when the policy changes.
    ann.batch_execute("BEGIN").await.unwrap();
    let query = ann.prepare("SELECT k FROM t").await.unwrap();
    rows(&owner, "ALTER POLICY p ON t USING (k < 2)").await;
    rows(&owner, "TABLE t").await;
    assert_eq!(ann.query(&query, &[]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_client_that_reads_nothing_loses_its_locks() {
    let system = System::start(&["--workers", "2"]);
    let other = system.connect().await;
    rows(&other, "CREATE TABLE t AS SELECT generate_series(1, 3000) AS n").await;
    let idle = "SET idle_in_transaction_session_timeout = 100";
    for beginning in ["SELECT 1", "BEGIN", &format!("{idle}; BEGIN; LOCK t; SAVEPOINT s")] {
        let query = format!("{beginning}; UPDATE t SET n = -n RETURNING repeat('~', 20000)\0");
        let mut socket = TcpStream::connect(("127.0.0.1", system.port)).unwrap();
        socket.write_all(&[STARTUP, &message(b'Q', query.as_bytes())].concat()).unwrap();
        socket.read_exact(&mut [0; 4096]).unwrap();
        // Meanwhile the rows fill the socket.
        let waiting = "SET LOCAL lock_timeout = 500; LOCK t";
        assert_eq!(refusal(&other, waiting).await.0, "55P03");
        let cancel =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
        rows(&other, cancel).await;
        let least = "SET LOCAL lock_timeout = '60s'; LOCK t; SELECT min(n) FROM t";
        assert_eq!(rows(&other, least).await, ["1"], "{beginning}");
        if !beginning.starts_with(idle) {
            let mut rest = Vec::new();
            socket.write_all(&message(b'X', b"")).unwrap();
            socket.read_to_end(&mut rest).unwrap();
            assert!(String::from_utf8_lossy(&rest).contains("C57014"));
        }
    }
}

#[tokio::test]
async fn so_does_one_that_asks_for_a_row_at_a_time() {
    let system = System::start(&["--workers", "2"]);
    let other = system.connect().await;
    rows(&other, "CREATE TABLE t AS SELECT generate_series(1, 3000) AS n").await;
    let start = [
        message(b'Q', b"SET statement_timeout = '5s'\0"),
        message(b'P', b"\0UPDATE t SET n = -n RETURNING repeat('~', 8000)\0\0\0"),
        message(b'B', &[0; 8]),
    ];
    let steps = [message(b'E', &[0, 0, 0, 0, 1]), message(b'H', b"")].concat().repeat(3000);
    let mut socket = TcpStream::connect(("127.0.0.1", system.port)).unwrap();
    socket.write_all(&[STARTUP, &start.concat(), &steps].concat()).unwrap();
    // The first row, or on a very slow machine the timeout.
    let mut reply = Vec::new();
    while !reply.ends_with(b"~~~~~~") && !reply.ends_with(b"C57014") {
        assert_eq!((&socket).take(1).read_to_end(&mut reply).unwrap(), 1);
    }
    let least = "SET lock_timeout = '60s'; LOCK t; SELECT min(n) FROM t";
    assert_eq!(rows(&other, least).await, ["1"]);
}
