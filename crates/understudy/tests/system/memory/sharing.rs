//! Sessions and queries share a node's memory, and take turns when it is short.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use super::{list, start};
use crate::support::{System, connect, refusal, rows};

#[tokio::test(flavor = "multi_thread")]
async fn a_session_keeps_only_its_share_and_can_give_it_back() {
    let (system, client) = start().await;
    let values = list(2000, |n| format!("({n}, 0)"));
    type Hoard<'h> = &'h dyn Fn(usize) -> String;
    let hoards: [(&str, Hoard, &str); 5] = [
        (
            "",
            &|n| format!("PREPARE p{n} AS INSERT INTO t VALUES {values}, (-{n}, 0)"),
            "DEALLOCATE ALL",
        ),
        (
            "BEGIN",
            &|n| format!("SELECT length(set_config('my.v{n}', repeat('x', 1000000), false))"),
            "ROLLBACK",
        ),
        (
            "BEGIN",
            &|n| format!("SET application_name = '{n}'; {}", "SAVEPOINT s;".repeat(5000)),
            "ROLLBACK",
        ),
        (
            "",
            &|n| format!("DECLARE c{n} CURSOR WITH HOLD FOR SELECT repeat(id::text, 50) FROM t"),
            "CLOSE ALL",
        ),
        (
            "BEGIN",
            &|n| {
                format!(
                    "DECLARE c{n} CURSOR FOR SELECT repeat(n::text, 100) FROM generate_series(1, \
                     100000) n; FETCH c{n}"
                )
            },
            "ROLLBACK",
        ),
    ];
    for (setup, hoard, release) in hoards {
        rows(&client, setup).await;
        let mut count = 0;
        let error = loop {
            match client.batch_execute(&hoard(count)).await {
                Ok(()) => count += 1,
                Err(error) => break error,
            }
            assert!(count < 250, "{:.100} was never refused", hoard(0));
        };
        let error = error.as_db_error().unwrap();
        let is_named = error.code().code() == "54000" && error.message().contains("gateway_memory");
        assert!(count > 1 && is_named, "{:.100}, {count} times: {error:?}", hoard(0));
        system.assert_within_memory(&hoard(0));
        assert_eq!(rows(&system.connect().await, "SELECT id FROM t WHERE id = 1").await, ["1"]);
        rows(&client, release).await;
        assert_eq!(rows(&client, "SELECT id FROM t WHERE id = 1").await, ["1"]);
    }
    assert_eq!(refusal(&client, "EXECUTE p0").await.0, "26000");
}

#[tokio::test(flavor = "multi_thread")]
async fn many_different_statements_do_not_fill_the_plan_cache() {
    let (system, client) = start().await;
    let values = list(150, |n| format!("({n}, $1::int + {n})"));
    for n in 0..600 {
        client.prepare(&format!("INSERT INTO t VALUES {values}, (-{n}, 0)")).await.unwrap();
    }
    system.assert_within_memory("600 statements");
}

/// Logs in, and sends all but the last mebibyte of a query.
async fn stall_in_message(system: &System, mebibytes: u32) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", system.port)).await.unwrap();
    let login = b"\0\x03\0\0user\0understudy\0database\0understudy\0\0";
    socket.write_all(&[&(login.len() as u32 + 4).to_be_bytes()[..], login].concat()).await.unwrap();
    socket.write_all(&[&b"Q"[..], &(mebibytes << 20).to_be_bytes()].concat()).await.unwrap();
    _ = socket.write_all(&vec![b' '; (mebibytes as usize - 1) << 20]).await;
    socket
}

async fn last_words(mut socket: TcpStream) -> String {
    let mut said = Vec::new();
    _ = socket.read_to_end(&mut said).await;
    String::from_utf8_lossy(&said).into_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_stall_with_large_messages_lose_their_memory() {
    let (system, client) = start().await;
    let mut stalled = FuturesUnordered::new();
    // Each size fits in what the earlier ones have left, and together they would leave nearly
    // nothing. But a message is skipped, and takes no memory, if it comes while the one before it
    // still has room reserved for its copy. So they keep coming until a client is thrown out.
    let mut sizes = [60, 50, 36, 26, 20, 15, 11, 8, 6, 5].into_iter().cycle();
    let said = loop {
        tokio::select! {
            biased;
            Some(said) = stalled.next() => break said,
            socket = stall_in_message(&system, sizes.next().unwrap()) => {
                stalled.push(last_words(socket));
            }
        }
    };
    assert!(said.contains("53200") && said.contains("gateway_memory"), "{said}");
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["20000"]);
    system.assert_within_memory("stalled messages");
}

/// Sixteen at once, each of which needs over a third of every worker.
async fn run_reports_through(gateways: u16) {
    let options = ["--workers", "4", "--set", "worker_memory=128MiB", "--gateways"];
    let system = System::start(&[&options[..], &[&gateways.to_string()]].concat());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, customer int, note text)").await;
    let sales = "SELECT i, i % 300000, md5(i::text) FROM generate_series(1, 1500000) i";
    rows(&client, &format!("INSERT INTO t {sales}")).await;
    let report = async |n: u16| {
        let url = format!("postgresql://understudy@127.0.0.1:{}", system.port + n % gateways);
        let groups = format!("SELECT note, count(*) FROM t WHERE id <> -{n} GROUP BY note");
        rows(&connect(&url).await, &format!("SELECT count(*) FROM ({groups}) g")).await
    };
    assert_eq!(report(0).await, ["1500000"]);
    assert_eq!(join_all((0..16).map(report)).await, [["1500000"]; 16]);
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_that_fit_one_at_a_time_wait_for_each_other() {
    run_reports_through(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_wait_for_those_of_other_gateways() {
    run_reports_through(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hundreds_of_large_inserts_at_once_take_turns() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE notes (k int PRIMARY KEY, note text)").await;
    let (sessions, note) =
        (join_all((0..150).map(|_| system.connect())).await, "x".repeat(1 << 20));
    let insert = async |(k, session)| {
        let sql = format!("INSERT INTO notes VALUES ({k}, '{note}')");
        Client::batch_execute(session, &sql).await.unwrap();
    };
    join_all(sessions.iter().enumerate().map(insert)).await;
    let bind = async |(k, session): (usize, &Client)| {
        let sql = format!("INSERT INTO notes VALUES (1000 + {k}, $1)");
        session.query_typed(&sql, &[(&note, Type::TEXT)]).await.unwrap();
    };
    join_all(sessions.iter().enumerate().map(bind)).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM notes").await, ["300"]);
}

/// Keeps a hash table of tens of megabytes at the gateway, and never ends.
const ENDLESS_JOIN: &str = "FROM generate_series(1, 1000000000000) b
    JOIN generate_series(1, 2200000) a ON (b % 1000000) * 1000003::int8 = a * 1000003::int8";
/// It fits the gateway alone, and not beside that.
const LONG_TEXT: &str =
    "SELECT length(string_agg(repeat(md5(g::text), 32), '')) FROM generate_series(1, 39936) g";

#[tokio::test]
async fn a_query_does_not_wait_for_the_memory_of_an_idle_cursor() {
    let (system, client) = start().await;
    assert_eq!(rows(&client, LONG_TEXT).await, ["40894464"]);
    let idle = system.connect().await;
    rows(&idle, &format!("BEGIN; DECLARE c CURSOR FOR SELECT a, b {ENDLESS_JOIN}; FETCH c")).await;
    // Only a query that has given up on running statements blames those.
    let (state, message) = refusal(&client, LONG_TEXT).await;
    assert!(state == "53200" && message.contains("idle cursors"), "{state} {message}");
}
