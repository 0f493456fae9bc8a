//! All memory is counted: greedy statements and sessions are refused, and no process outgrows its
//! setting.

use std::process::Command;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::support::{System, connect, refusal, rows, succeed};

const SETTING_MIB: u64 = 256;

pub async fn start() -> (System, Client) {
    start_with(&[]).await
}

async fn start_with(options: &[&str]) -> (System, Client) {
    let [workers, gateways] =
        ["worker", "gateway"].map(|role| format!("{role}_memory={SETTING_MIB}MiB"));
    let system = System::start(
        &[&["--workers", "2", "--set", &workers, "--set", &gateways], options].concat(),
    );
    // If a bound is ever lost, the node dies, and the machine does not. This counts unused stacks
    // too.
    for name in ["gateway-0", "worker-0", "worker-1"] {
        let pid = system.node(name)["pid"].to_string();
        succeed(Command::new("prlimit").args(["--data=8000000000", "--pid", &pid]));
    }
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, \"when\" int)").await;
    rows(&client, "INSERT INTO t SELECT n, n FROM generate_series(1, 20000) n").await;
    (system, client)
}

impl System {
    /// Goes by the kernel's high-water mark, which misses no moment. That includes the program's
    /// own pages, which all nodes share, so those are taken off.
    pub fn assert_within_memory(&self, after: &str) {
        self.assert_each_within_memory(&["gateway-0", "worker-0", "worker-1"], after);
    }

    pub fn assert_each_within_memory(&self, names: &[&str], after: &str) {
        self.assert_each_within(SETTING_MIB, names, after);
    }

    pub fn assert_each_within(&self, setting_mebibytes: u64, names: &[&str], after: &str) {
        for name in names {
            let status =
                std::fs::read_to_string(format!("/proc/{}/status", self.node(name)["pid"]));
            let status = status.unwrap_or_else(|_| panic!("{name} died of {after:.200}"));
            let mebibytes = |field: &str| {
                let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
                value.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
            };
            let most = mebibytes("VmHWM:").saturating_sub(mebibytes("RssFile:"));
            assert!(
                most <= setting_mebibytes * 5 / 4,
                "{name} reached {most} MiB with {after:.200}"
            );
        }
    }
}

pub fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

const LONG_ARRAY: &str =
    "(SELECT count(*) % 2 AS k, array_agg(n) AS a FROM generate_series(1::int8, 1000000) n) long";

fn greedy_statements() -> Vec<String> {
    vec![
        format!(
            "SELECT max(length(greatest({}))) FROM t",
            list(24, |n| format!("repeat(id::text, {})", 3000 + n))
        ),
        format!(
            "SELECT length(greatest({})) FROM t WHERE id = 1",
            list(24, |n| format!("repeat(id::text, {})", 50_000_000 + n))
        ),
        format!("SELECT {}", list(16, |n| format!("repeat('{n}', 100000000)"))),
        format!("SELECT 1{}", " ".repeat(50 << 20)),
        format!("SELECT count(*) FROM t WHERE id IN ({})", list(3_000_000, |n| n.to_string())),
        format!("SELECT length('{}')", "x".repeat(150 << 20)),
        // Huge groups, which must be put together again after they have spilled.
        "SELECT length(string_agg(repeat('x', 20000) || id, ',')) FROM t GROUP BY id % \
         2"
        .to_owned(),
        "SELECT cardinality(array_agg(DISTINCT repeat('x', 20000) || id)) FROM t GROUP BY id % \
         2"
        .to_owned(),
        // One value, copied for each of many rows in a single step.
        format!(
            "SELECT max(cardinality(a) + n) FROM (SELECT a, unnest(a) AS n FROM {LONG_ARRAY}) \
                 each"
        ),
        format!("SELECT max(cardinality(a) + id) FROM t JOIN {LONG_ARRAY} ON k = id % 2"),
        format!("SELECT max(cardinality(a) + id) FROM t, {LONG_ARRAY}"),
        "SELECT first_value(repeat('x', CASE id WHEN 1 THEN 5000000 ELSE 1 END)) OVER (ORDER BY \
         id) FROM t"
            .to_owned(),
        format!(
            "SELECT ARRAY[{}]::text FROM (SELECT repeat(id::text, 1000000) AS w FROM t WHERE id < \
             2 OFFSET 0) x",
            list(3000, |_| "w".to_owned())
        ),
        format!(
            "SELECT count(*) FROM t WHERE id = \
                 ANY('{{{}}}')",
            list(500_000, |n| n.to_string())
        ),
        "SELECT array_to_string(string_to_array(repeat(',', 20000) || id, ',', ''), '', \
         repeat('x', 10000)) \
         FROM t WHERE id < 2"
            .to_owned(),
        "SELECT set_config('a.b', repeat('x', 100000), false); \
         SELECT max(length(current_setting('a.b' || left(n::text, 0)))) FROM generate_series(1, \
         9000) n"
            .to_owned(),
        format!(
            "SELECT to_json(x) FROM (SELECT {} FROM t WHERE id < 2) x",
            list(200, |n| format!("id::text::char(1000000) AS c{n}"))
        ),
        format!(
            "UPDATE t SET \"when\" = 1 FROM unnest('{{{0}}}'::int[]) s(n) WHERE id = ANY \
             ('{{{0}}}')",
            list(20_000, |n| n.to_string())
        ),
        // Padding, which takes no room until the row is written out.
        format!(
            "SELECT {} FROM t WHERE id < \
                 2",
            list(100, |_| "id::text::char(10000000)".to_owned())
        ),
        // One text, taken apart into very many values.
        "SELECT ('{' || repeat('1,', 10000000) || id || '}')::text[] FROM t WHERE id < \
         2"
        .to_owned(),
        "SELECT ('[' || repeat('1,', 10000000) || id || ']')::jsonb FROM t WHERE id < 2".to_owned(),
        "SELECT string_to_array(repeat(',', 20000000) || id, ',') FROM t WHERE id < 2".to_owned(),
        "WITH RECURSIVE s(x) AS (SELECT 'a' UNION ALL SELECT x || x FROM s) SELECT max(length(x)) \
         FROM s"
            .to_owned(),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_greedy_statement_is_refused() {
    let (system, client) = start().await;
    for sql in greedy_statements() {
        let error =
            client.batch_execute(&sql).await.err().unwrap_or_else(|| panic!("{sql:.200} ran"));
        let error = error.as_db_error().unwrap_or_else(|| panic!("{sql:.200}: {error:?}"));
        let is_named = error.code().code() == "53200" && error.message().contains("_memory");
        assert!(is_named, "{sql:.200}: {error:?}");
        system.assert_within_memory(&sql);
    }
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["20000"]);
}

#[tokio::test]
async fn a_long_value_that_many_aggregates_or_keys_would_keep_is_refused() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE one AS SELECT 1 AS n, repeat('x', 3000000) AS long").await;
    let many = |call: &str| list(200, |nth| format!("{call} FILTER (WHERE n > -{nth})"));
    let cube = format!("CUBE({})", list(8, |nth| format!("n + {nth}")));
    let keys = list(200, |nth| format!("CASE WHEN n > -{nth} THEN long END"));
    for sql in [
        format!("SELECT {} FROM one", many("max(long)")),
        format!("SELECT {} FROM one GROUP BY n", many("count(DISTINCT long)")),
        format!("SELECT {} FROM one", many("array_agg(n ORDER BY long)")),
        format!("SELECT count(*) FROM one GROUP BY long, {cube}"),
        format!("SELECT max(upper(long)) FROM one GROUP BY {cube}"),
        format!("SELECT max(repeat('x', 3000000)) FROM one GROUP BY {cube}"),
        format!("SELECT rank() OVER (PARTITION BY {keys}) FROM one"),
    ] {
        assert_eq!(refusal(&client, &sql).await.0, "53200", "{sql:.200}");
        system.assert_within_memory(&sql);
    }
    // These keep little of it.
    rows(&client, &format!("SELECT {} FROM one", many("count(long)"))).await;
    rows(&client, &format!("SELECT {} FROM one", many("max(left(long, 3))"))).await;
}

#[tokio::test]
async fn a_volatile_long_value_that_many_aggregates_would_keep_is_refused() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE one AS SELECT 1 AS n, repeat('x', 3000000) AS long").await;
    let value = |nth: usize| format!("CASE WHEN random() > -{nth} THEN long END");
    let many = list(200, |nth| format!("max({})", value(nth)));
    let cube = format!("CUBE({})", list(8, |nth| format!("n + {nth}")));
    for sql in [
        format!("SELECT {many} FROM one"),
        format!("SELECT {many} FROM one GROUP BY n"),
        format!("SELECT max(repeat('x', 3000000 + random()::int)) FROM one GROUP BY {cube}"),
    ] {
        assert_eq!(refusal(&client, &sql).await.0, "53200", "{sql:.200}");
        system.assert_within_memory(&sql);
    }
    let short = list(200, |nth| format!("max(left({}, 3))", value(nth)));
    rows(&client, &format!("SELECT {short} FROM one")).await;
}

#[tokio::test]
async fn volatile_values_far_longer_than_their_rows_are_computed_a_few_at_a_time() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE words AS SELECT 'word' AS word FROM t WHERE id <= 8000").await;
    let many =
        list(40, |nth| format!("length(max(repeat(word, {} + (random() / 4)::int)))", 500 + nth));
    let sql = format!("SELECT greatest({many}) FROM words");
    assert_eq!(rows(&client, &sql).await, ["2156"]);
    system.assert_within_memory(&sql);
}

#[tokio::test]
async fn large_arrays_are_compared_a_few_at_a_time() {
    let (system, client) = start().await;
    let array = "array_agg((n % 30000)::int2) AS a FROM generate_series(1, 500000) n";
    rows(&client, &format!("CREATE TABLE one AS SELECT {array}")).await;
    let (key, source) = ("CASE WHEN id > 0 THEN a END", "t, one WHERE id <= 100");
    for sql in [
        format!("SELECT count(DISTINCT {key}) FROM {source}"),
        format!("SELECT 1 FROM {source} GROUP BY {key}"),
        format!("SELECT id FROM {source} ORDER BY {key}, id LIMIT 1"),
    ] {
        match client.batch_execute(&sql).await {
            Ok(()) => {}
            Err(error) => assert_eq!(error.code().map(|it| it.code()), Some("53200"), "{sql}"),
        }
        system.assert_within_memory(&sql);
    }
    let longer = format!("SELECT max(cardinality(a || id::int2)) FROM {source}");
    assert_eq!(rows(&client, &longer).await, ["500001"]);
    system.assert_within_memory(&longer);
}

#[tokio::test]
async fn an_export_keeps_to_the_memory_however_its_rows_grow() {
    let (system, client, _folder, path) = start_with_files().await;
    let null = "n".repeat(400_000);
    for (value, options) in
        [("id::text::char(400000)", String::new()), ("NULL", format!(", NULL '{null}'"))]
    {
        let query = format!("SELECT {value} FROM generate_series(1, 1000) id");
        let sql = format!("COPY ({query}) TO '{path}/out.zst' (FORMAT text{options})");
        assert_eq!(client.execute(&sql, &[]).await.unwrap(), 1000);
        system.assert_within_memory(&sql);
    }
    let nulls = list(1000, |_| "NULL".to_owned());
    let sql = format!("COPY (SELECT {nulls}) TO '{path}/out.zst' (NULL '{null}')");
    assert_eq!(refusal(&client, &sql).await.0, "53200");
    system.assert_within_memory(&sql);
}

#[tokio::test]
async fn a_huge_array_under_rollup_keeps_to_the_memory() {
    let (system, client) = start().await;
    let gather = |count| {
        let source = format!("generate_series(1, {count}) a GROUP BY ROLLUP (a % 2)");
        format!("SELECT cardinality(array_agg((a % 100)::int2)) FROM {source} ORDER BY 1")
    };
    assert_eq!(rows(&client, &gather(2_000_000)).await, ["1000000", "1000000", "2000000"]);
    assert_eq!(rows(&client, &gather(5_000_000)).await, ["2500000", "2500000", "5000000"]);
    assert_eq!(refusal(&client, &gather(10_000_000)).await.0, "53200");
    system.assert_within_memory("a huge array");
}

#[tokio::test]
async fn a_manifest_that_has_grown_huge_is_not_read_whole() {
    let (system, _client) = start().await;
    let saved = tempfile::TempDir::new().unwrap();
    std::fs::File::create(saved.path().join("manifest.json")).unwrap().set_len(500 << 20).unwrap();
    let mut restore = crate::support::understudy();
    restore
        .arg("restore")
        .arg("--dir")
        .arg(system.directory.path())
        .arg("--from")
        .arg(saved.path());
    let complaint = crate::support::fail(&mut restore);
    assert!(complaint.contains("manifest.json is unreadable"), "{complaint}");
    system.assert_within_memory("a restore");
}

#[tokio::test]
async fn a_file_that_lies_in_thousands_of_folders_is_not_sought() {
    let (system, client, _folder, path) = start_with_files().await;
    for (folders, direction) in [(4000, "FROM"), (200, "TO")] {
        let sql = format!("COPY t {direction} '{path}/{}'", "a/".repeat(folders));
        assert_eq!(refusal(&client, &sql).await.0, "42501");
        system.assert_within_memory(&sql);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_counts_the_padding_that_it_writes() {
    let (system, client) = start().await;
    let sql = "COPY (SELECT id::text::char(10000000) FROM t WHERE id < 200) TO STDOUT";
    let copy = client.copy_out(sql).await.unwrap();
    let error = copy.try_for_each(async |_| Ok(())).await.unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("53200"));
    system.assert_within_memory(sql);
}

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
async fn many_greedy_sessions_share_one_limit() {
    let (system, _client) = start().await;
    for sql in greedy_statements().into_iter().filter(|sql| sql.len() < 30 << 20) {
        let ask = async |_| system.connect().await.batch_execute(&sql).await.unwrap_err();
        for error in join_all((0..8).map(ask)).await {
            // A session that holds too much while it waits is ended, perhaps before it has sent its
            // whole text.
            let is_refused = error.as_db_error().is_none_or(|error| error.code().code() == "53200");
            assert!(is_refused, "{sql:.200}: {error:?}");
        }
        system.assert_within_memory(&sql);
    }
}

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

/// These stand for far more memory than they need to have at once.
#[tokio::test(flavor = "multi_thread")]
async fn repeated_values_go_a_few_rows_at_a_time() {
    let (system, client) = start().await;
    let doubling = list(40, |n| format!("c{} AS (SELECT x = x AS x FROM c{n})", n + 1));
    let cases = [
        (
            "SELECT count(DISTINCT CASE WHEN id > 0 THEN repeat('x', 50000) END) FROM \
          t"
            .to_owned(),
            "1",
        ),
        (
            "SELECT count(*) FROM t WHERE cardinality((string_to_array(repeat('a,', 20000), \
          ','))[id:id]) = 1"
                .to_owned(),
            "20000",
        ),
        (
            format!(
                "SELECT max(cardinality(ARRAY[{}])) FROM \
                  t",
                list(2000, |_| "id".to_owned())
            ),
            "2000",
        ),
        (
            format!(
                "SELECT count(*) FROM (SELECT FROM t WHERE id <= 4000 GROUP BY CUBE({})) \
                  sets",
                list(11, |n| format!("id / {}", 10000 + n))
            ),
            "2048",
        ),
        (
            format!(
                "WITH c0 AS (SELECT id > 1 AS x FROM t), {doubling} SELECT count(*) FROM c40 \
                  WHERE x"
            ),
            "20000",
        ),
    ];
    for (sql, answer) in cases {
        assert_eq!(rows(&client, &sql).await, [answer]);
        system.assert_within_memory(&sql);
    }
    rows(
        &client,
        "CREATE TEMP TABLE wide AS SELECT id, repeat('x', 50000) AS long FROM t WHERE id <= 10000",
    )
    .await;
    system.assert_within_memory("a write of one long text for each row");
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

#[tokio::test(flavor = "multi_thread")]
async fn no_statement_overflows_a_stack() {
    let (system, client) = start().await;
    let nested = |open: &str, middle: &str, close: &str| {
        [open.repeat(4000), middle.to_owned(), close.repeat(4000)].concat()
    };
    let joins = String::from_iter((0..2400).map(|n| format!("JOIN t t{n} ")));
    let chain = list(2400, |n| format!("c{} AS (SELECT x + 1 AS x FROM c{n})", n + 1));
    let statements = [
        format!("SELECT {}'1'", "interval ".repeat(6000)),
        format!("SELECT {}(1{} +)", "interval ".repeat(1200), " + 1".repeat(8000)),
        format!("SELECT 1{} FROM t", format!("{}+t.when", "+1".repeat(5000)).repeat(30)),
        format!(
            "SELECT 1{}",
            format!("{}+CASE WHEN true THEN 1 END", "+1".repeat(5000)).repeat(30)
        ),
        format!("SELECT FROM t {}ON true", "JOIN t ".repeat(4900)),
        format!("SELECT FROM t {joins}{}", "ON true ".repeat(2400)),
        format!("SELECT FROM {}", nested("(", "t", ")")),
        format!("SELECT {}", nested("ARRAY[", "1", "]")),
        format!("SELECT NULL::{}", nested("array<", "int", ">")),
        format!("SELECT 1{}", "::int".repeat(4900)),
        format!("{}SELECT 1", "EXPLAIN ".repeat(50000)),
        format!("WITH c0 AS (SELECT id AS x FROM t), {chain} SELECT max(x) FROM c2400"),
        "SELECT (repeat('[', 100000) || repeat(']', 100000))::jsonb".to_owned(),
        "SELECT 'a' ~ (repeat('(', 100000) || 'a' || repeat(')', 100000))".to_owned(),
    ];
    for sql in statements {
        let error = client.batch_execute(&sql).await.unwrap_err();
        let code = error.code().map(|code| code.code());
        assert!(matches!(code, Some("54001" | "42601" | "0A000")), "{sql:.100}: {error:?}");
        system.assert_within_memory(&sql);
    }
}

/// No part of these is deep as it is written, so the parser's limit does not stop them.
#[tokio::test(flavor = "multi_thread")]
async fn an_expression_that_substitution_would_deepen_overflows_no_stack() {
    let (system, client) = start().await;
    let tests = " IS TRUE".repeat(150);
    rows(&client, &format!("CREATE FUNCTION f(x bool) RETURNS bool RETURN x{tests}")).await;
    let calls = format!("SELECT {}id = 1{} FROM t", "f(".repeat(45), ")".repeat(45));
    assert_eq!(refusal(&client, &calls).await.0, "54001");

    let chained = |length, rest: &str| {
        let chain = list(length, |n| format!("c{} AS (SELECT x{tests} AS x FROM c{n})", n + 1));
        format!("WITH c0 AS (SELECT id = 1 AS x FROM t), {chain} SELECT x FROM c{length} {rest}")
    };
    for rest in ["", "WHERE x", "GROUP BY x", "JOIN t ON x"] {
        assert_eq!(refusal(&client, &chained(60, rest)).await.0, "54001", "{rest}");
    }
    assert_eq!(rows(&client, &chained(3, "WHERE x")).await, ["t"]);

    rows(&client, "CREATE VIEW v0 AS SELECT id = 1 AS x FROM t").await;
    for n in 0..22 {
        rows(&client, &format!("CREATE VIEW v{} AS SELECT x{tests} AS x FROM v{n}", n + 1)).await;
    }
    assert_eq!(refusal(&client, "SELECT x FROM v22 WHERE x").await.0, "54001");
    system.assert_within_memory("deep expressions");
}

/// Each would keep DataFusion in one call for minutes.
#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_is_too_wide_is_refused() {
    let (_system, client) = start().await;
    let statements = [
        format!(
            "WITH c0 AS (SELECT * FROM t), {} SELECT FROM c30",
            list(30, |n| format!("c{} AS (SELECT *, * FROM c{n})", n + 1))
        ),
        format!("SELECT id FROM t ORDER BY {}", list(3000, |n| format!("id + {n}"))),
        format!(
            "SELECT rank() OVER w5000 FROM t WINDOW w0 AS (), {}",
            list(5000, |n| format!("w{} AS (w{n})", n + 1))
        ),
    ];
    for sql in statements {
        assert_eq!(refusal(&client, &sql).await.0, "54011", "{sql:.100}");
    }
    let sorted = |count| {
        let (keys, places) =
            (list(count, |n| format!("id % {} AS c{n}", n + 2)), list(count, |n| format!("c{n}")));
        let forms = list(count, |n| format!("c{n}, c{n}::int8"));
        format!("SELECT {forms} FROM (SELECT {keys} FROM t ORDER BY {places} LIMIT 1) sorted")
    };
    assert_eq!(refusal(&client, &sorted(24)).await.0, "54001");
    // The first row is 2,520, which every number up to ten divides.
    assert_eq!(rows(&client, &sorted(10)).await, [["0"; 18].join(" ") + " 1 1"]);
}

/// A system that may use one folder, which holds the files of `make_hostile_files.py`.
async fn start_with_files() -> (System, Client, tempfile::TempDir, String) {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap().to_owned();
    let script = crate::support::repository().join("tests/clients/make_hostile_files.py");
    succeed(crate::files::python().arg(script).arg(&path));
    let (system, client) = start_with(&["--set", &format!("file_locations={path}")]).await;
    (system, client, folder, path)
}

#[tokio::test]
async fn a_parquet_file_that_claims_too_much_fails_only_its_load() {
    let (system, client, _folder, path) = start_with_files().await;
    // The gateway reads the files for a table that needs a sequence.
    rows(&client, "CREATE TABLE plain (a text); CREATE TABLE numbered (a text, n serial)").await;
    rows(&client, &format!("COPY plain FROM '{path}/sound.parquet'")).await;
    for state in ["22P04", "53200"] {
        for file in std::fs::read_dir(format!("{path}/{state}")).unwrap() {
            let file = file.unwrap().path().to_str().unwrap().to_owned();
            for table in ["plain", "numbered"] {
                let (found, message) =
                    refusal(&client, &format!("COPY {table} (a) FROM '{file}'")).await;
                assert!(found == state && message.contains(&file), "{file}: {found} {message}");
            }
            system.assert_within_memory(&file);
        }
    }
    assert_eq!(rows(&client, "SELECT a FROM plain UNION ALL SELECT a FROM numbered").await, ["x"]);
}

#[tokio::test]
async fn a_load_that_repeats_a_long_value_goes_a_few_rows_at_a_time() {
    let (system, client, _folder, path) = start_with_files().await;
    let long = "x".repeat(100_000);
    for (column, source) in [
        ("text".to_owned(), "(a) FROM 'DIR/dictionary.parquet'"),
        ("text".to_owned(), "(a) FROM 'DIR/uneven.parquet'"),
        (format!("text DEFAULT '{long}'"), "(n) FROM 'DIR/ones.txt'"),
    ] {
        let source = source.replace("DIR", &path);
        rows(&client, &format!("CREATE TABLE wide (n int, a {column})")).await;
        rows(&client, &format!("COPY wide {source}")).await;
        system.assert_within_memory(&source);
        rows(&client, "DROP TABLE wide").await;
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

#[tokio::test]
async fn ordered_aggregates_of_text_take_little_for_a_small_group() {
    let (system, client) = start().await;
    let create = "CREATE TABLE word AS SELECT n, n / 2 AS pair, md5(n::text) AS word
        FROM generate_series(0, 99999) n";
    rows(&client, create).await;
    for gathered in [
        "string_agg(word, ',' ORDER BY n)",
        "array_agg(DISTINCT word)",
        "array_agg(n ORDER BY word)",
    ] {
        let sql = format!("SELECT count(x) FROM (SELECT {gathered} x FROM word GROUP BY pair) s");
        assert_eq!(rows(&client, &sql).await, ["50000"]);
        system.assert_within_memory(&sql);
    }
}

#[tokio::test]
async fn gathering_or_counting_texts_takes_little_for_a_small_group() {
    let (system, client) = start().await;
    let create = "CREATE TABLE word AS SELECT n, n / 3 AS trio, md5((n / 2)::text) AS word
        FROM generate_series(0, 239999) n";
    rows(&client, create).await;
    for (computed, total) in [
        ("count(DISTINCT word) + count(*)", 400_000),
        ("count(DISTINCT word::bytea) + count(DISTINCT nullif(word, word))", 160_000),
        ("cardinality(array_agg(word))", 240_000),
        ("length(string_agg(word, ''))", 240_000 * 32),
        ("json_array_length(json_agg(word))", 240_000),
    ] {
        let sql = format!("SELECT sum(x) FROM (SELECT {computed} x FROM word GROUP BY trio) s");
        assert_eq!(rows(&client, &sql).await, [total.to_string()]);
        system.assert_within_memory(&sql);
    }
}

async fn start_small_workers() -> (System, Client) {
    let system = System::start(&["--workers", "4", "--set", "worker_memory=128MiB"]);
    let client = system.connect().await;
    (system, client)
}

#[tokio::test]
async fn a_window_over_small_partitions_of_wide_rows_spills_with_a_worker_down() {
    let (system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, g int, note text)").await;
    let pairs = "SELECT i, i % 150000, repeat(md5(i::text), 8) FROM generate_series(1, 300000) i";
    rows(&client, &format!("INSERT INTO t {pairs}")).await;
    system.kill("worker-3");
    let ranked = "SELECT count(*), max(r), length(max(note))
        FROM (SELECT note, rank() OVER (PARTITION BY g ORDER BY id) r FROM t) s";
    for _ in 0..3 {
        assert_eq!(rows(&client, ranked).await, ["300000 2 256"]);
    }
}

#[tokio::test]
async fn a_sort_with_a_large_offset_or_limit_spills() {
    let (_system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    let notes = "SELECT i, repeat(md5(i::text), 16) FROM generate_series(1, 400000) i";
    rows(&client, &format!("INSERT INTO t {notes}")).await;
    let sorted = "SELECT id, note FROM t ORDER BY -id";
    let page = format!("SELECT id, length(note) FROM ({sorted} OFFSET 300000 LIMIT 2) s");
    assert_eq!(rows(&client, &page).await, ["100000 512", "99999 512"]);
    let first = format!("SELECT count(note), min(id) FROM ({sorted} LIMIT 90000) s");
    assert_eq!(rows(&client, &first).await, ["90000 310001"]);
}

#[tokio::test]
async fn a_grouping_by_wide_keys_spills() {
    let (_system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    let notes = "SELECT i, repeat(md5((i % 300000)::text), 16) FROM generate_series(1, 400000) i";
    rows(&client, &format!("INSERT INTO t {notes}")).await;
    let groups = "SELECT note, count(*) AS n FROM t GROUP BY note";
    let page = format!("SELECT n FROM ({groups} ORDER BY n DESC, note OFFSET 99999 LIMIT 2) s");
    assert_eq!(rows(&client, &page).await, ["2", "1"]);
}

#[tokio::test]
async fn an_ordered_aggregate_of_many_small_groups_spills() {
    let (_system, client) = start_small_workers().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    rows(&client, "INSERT INTO t SELECT n, 1 FROM generate_series(1, 400000) n").await;
    let firsts = "SELECT (array_agg(v ORDER BY k % 5 DESC, v))[1] AS first FROM t GROUP BY k";
    assert_eq!(rows(&client, &format!("SELECT sum(first) FROM ({firsts}) s")).await, ["400000"]);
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
    JOIN generate_series(1, 1000000) a ON (b % 1000000) * 1000003::int8 = a * 1000003::int8";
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

#[tokio::test]
async fn a_load_waits_for_the_memory_that_its_other_tasks_have() {
    let (_system, client, _folder, path) = start_with_files().await;
    // Each file is a task, whose first row needs over a third of a worker for its check.
    let note = "x".repeat(999);
    for file in 0..4 {
        let others =
            String::from_iter((1..5000).map(|row| format!("{}\t{note}\n", row * 4 + file)));
        std::fs::write(format!("{path}/part{file}"), format!("{file}\tx{note}\n{others}")).unwrap();
    }
    let check = "CASE WHEN length(v) < 1000 THEN true ELSE md5(repeat(v, 52000)) <> '' END";
    rows(&client, &format!("CREATE TABLE notes (k int PRIMARY KEY, v text CHECK ({check}))")).await;
    rows(&client, &format!("COPY notes FROM '{path}/part*'")).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM notes").await, ["20000"]);
}

#[tokio::test]
async fn a_window_asks_for_the_memory_of_its_answers() {
    let (system, client) = start().await;
    let over = |function: &str, rows: u32| {
        format!("SELECT max(w) FROM (SELECT {function} w FROM generate_series(1, {rows}) g) s")
    };
    for function in ["count(*)", "last_value(g)"] {
        let function = format!(
            "{function} OVER (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
        );
        assert_eq!(rows(&client, &over(&function, 1_000_000)).await, ["1000000"]);
        _ = client.simple_query(&over(&function, 4_000_000)).await;
        system.assert_within_memory(&function);
    }
    let tiles = Vec::from_iter((1..100).map(|count| format!("ntile({count}) OVER (ORDER BY g)")));
    _ = client.simple_query(&over(&tiles.join(" + "), 1_000_000)).await;
    system.assert_within_memory("many functions");
    assert_eq!(rows(&client, &over("count(*) OVER ()", 4_000_000)).await, ["4000000"]);
}

#[tokio::test]
async fn parts_that_are_copied_for_each_item_or_level_keep_to_the_memory() {
    let (system, client) = start().await;
    let arms =
        (1..400).map(|nth| format!("WHEN MATCHED AND g = -{nth} THEN UPDATE SET id = g / 2"));
    let arms = Vec::from_iter(arms).join(" ");
    let changes =
        list(400, |nth| format!("c{nth} AS (INSERT INTO t VALUES (-{nth}) RETURNING id)"));
    rows(&client, &format!("CREATE TABLE wide ({})", list(1500, |nth| format!("c{nth} int"))))
        .await;
    let stars = list(3000, |_| "*".to_owned());
    for sql in [
        format!("MERGE INTO t USING generate_series(1, 3) g ON id = g {arms}"),
        format!("WITH {changes} SELECT 1"),
        format!("SELECT {stars} FROM wide"),
        format!("INSERT INTO wide DEFAULT VALUES RETURNING {stars}"),
    ] {
        _ = client.simple_query(&sql).await;
        system.assert_within_memory(&sql);
    }
    let nested =
        |inner: &str, level: &str| (0..30).fold(inner.to_owned(), |it, _| level.replace('#', &it));
    let sums = nested(
        "SELECT t.id, 0 * t.id a, 0 * u.id b FROM t JOIN t u ON u.id = t.\"when\"",
        "SELECT id, a + b a, a - b b FROM (#) s",
    );
    let tests = nested("SELECT id > 0 p, id < 3 q FROM t", "SELECT p AND q p, p OR q q FROM (#) s");
    let periods = nested(
        "date '2024-01-01' + id",
        "CASE WHEN (#, date '2030-01-01') OVERLAPS (date '2024-01-01', date '2024-01-04') \
         THEN date '2024-01-01' END",
    );
    rows(&client, "SET statement_timeout = '120s'").await;
    for (sql, expected) in [
        (format!("SELECT max(a) FROM ({sums}) s"), "0"),
        (format!("SELECT count(*) FROM ({tests} OFFSET 0) s WHERE p"), "2"),
        (format!("SELECT count({periods}) FROM t WHERE id < 3"), "2"),
    ] {
        assert_eq!(rows(&client, &sql).await, [expected]);
        system.assert_within_memory(&sql);
    }
}

/// The plans pile up only if they are made faster than they run, as on a busy machine.
#[tokio::test]
async fn hundreds_of_large_plans_keep_to_the_memory() {
    let system = System::start(&["--workers=2", "--set=gateway_memory=512MiB"]);
    let table = "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')";
    rows(&system.connect().await, table).await;
    let answered = tokio::sync::Notify::new();
    let query = async |nth| {
        let sums = list(60, |n| format!("sum(k + {n}) OVER (PARTITION BY k % {})", nth + n + 2));
        match system.connect().await.simple_query(&format!("SELECT {sums} FROM t")).await {
            Ok(_) => answered.notify_one(),
            Err(error) => {
                assert!(error.code().is_some_and(|it| it.code().starts_with("53")), "{error:?}")
            }
        }
    };
    let long_enough = async {
        tokio::time::sleep(std::time::Duration::from_secs(40)).await;
        answered.notified().await
    };
    tokio::select! {
        _ = join_all((0..260).map(query)) => {
            futures::FutureExt::now_or_never(answered.notified()).expect("some were answered")
        }
        () = long_enough => {}
    }
    system.assert_each_within(512, &["gateway-0"], "hundreds of large plans");
}
