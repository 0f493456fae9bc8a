//! All work can be stopped, judged by the nodes' processor time and not by what the client is told.
//!
//! Each statement here would compute for many minutes at least. It is stopped once it is well under
//! way, and the nodes may then use only a little more processor time before they fall idle. That is
//! counted from the request, so one that is only answered when the work has ended does not pass. A
//! slow machine passes later.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::time::sleep;
use tokio_postgres::{Client, NoTls};

use crate::roles::url_for;
use crate::support::{System, allow_many_sockets, connect, rows, succeed, until};

/// The processor time by which a statement is taken to be under way.
const UNDER_WAY: Duration = Duration::from_millis(400);
/// For all the nodes together, from the cancel or the deadline until the client hears of it.
const MAX_UNTIL_TOLD: Duration = Duration::from_secs(5);
/// The same, from when the client knows that the statement has ended.
const MAX_AFTERWARDS: Duration = Duration::from_secs(2);
/// The kernel counts processor time in hundredths of a second.
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
enum Way {
    Cancel,
    Timeout,
    Disconnect,
}

/// The gateway and the workers.
pub struct Nodes(Vec<i64>);

/// The fields of a `stat` file that follow the name, which begin with the state.
fn stat(path: &str) -> Vec<String> {
    let text = std::fs::read_to_string(format!("{path}/stat")).unwrap_or_default();
    text.rsplit_once(") ").map_or("", |(_, fields)| fields).split(' ').map(str::to_owned).collect()
}

impl Nodes {
    pub fn of(system: &System) -> Nodes {
        let nodes = system.nodes().into_iter();
        let computing = nodes.filter(|node| !node["name"].as_str().unwrap().starts_with("council"));
        Nodes(computing.map(|node| node["pid"].as_i64().unwrap()).collect())
    }

    fn processor_time(&self) -> Duration {
        let ticks = |pid| {
            stat(&format!("/proc/{pid}"))[11..13]
                .iter()
                .flat_map(|it| it.parse::<u32>())
                .sum::<u32>()
        };
        TICK * self.0.iter().map(ticks).sum::<u32>()
    }

    fn runnable_threads(&self) -> BTreeSet<String> {
        let threads =
            self.0.iter().flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/task")).unwrap());
        let paths = threads.flatten().map(|thread| thread.path().display().to_string());
        paths.filter(|path| stat(path)[0] == "R").collect()
    }

    /// Watches for a moment. A thread that is waiting for a core all that while counts as busy too.
    pub async fn are_idle(&self) -> bool {
        let (before, mut always_runnable) = (self.processor_time(), self.runnable_threads());
        for _ in 0..4 {
            sleep(Duration::from_millis(50)).await;
            always_runnable = &always_runnable & &self.runnable_threads();
        }
        always_runnable.is_empty() && self.processor_time() - before <= 3 * TICK
    }

    async fn use_up(&self, time: Duration) {
        let before = self.processor_time();
        while self.processor_time() - before < time {
            sleep(TICK).await;
        }
    }
}

/// A timeout that strikes before the statement is under way shows little, so a longer one follows.
async fn stops(system: &System, nodes: &Nodes, way: Way, setup: &str, sql: &str) {
    let mut timeout = Duration::from_millis(500);
    while stop_once(system, nodes, (way, timeout), setup, sql).await < UNDER_WAY {
        timeout *= 2;
        assert!(timeout < Duration::from_secs(120), "{sql:.200} waits instead of computing");
    }
}

/// Gives the processor time that the nodes had used when the client heard.
async fn stop_once(
    system: &System,
    nodes: &Nodes,
    (way, timeout): (Way, Duration),
    setup: &str,
    sql: &str,
) -> Duration {
    let shown = format!("{way:?} of {setup}; {sql:.200}");
    let (client, connection) = tokio_postgres::connect(&system.url(), NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    rows(&client, setup).await;
    if let Way::Timeout = way {
        rows(&client, &format!("SET statement_timeout = {}", timeout.as_millis())).await;
    }
    let at_start = nodes.processor_time();
    let stopping = async {
        match way {
            Way::Timeout => sleep(timeout).await,
            _ => nodes.use_up(UNDER_WAY).await,
        }
        match way {
            Way::Cancel => client.cancel_token().cancel_query(NoTls).await.unwrap(),
            Way::Timeout => {}
            Way::Disconnect => connection.abort(),
        }
        nodes.use_up(MAX_UNTIL_TOLD).await;
    };
    let error = tokio::select! {
        biased;
        outcome = client.batch_execute(sql) => outcome.expect_err(&shown),
        () = stopping => panic!("the nodes go on computing after {shown}"),
    };
    match way {
        Way::Disconnect => assert!(error.is_closed(), "{shown}: {error:?}"),
        _ => assert_eq!(error.code().map(|code| code.code()), Some("57014"), "{shown}: {error:?}"),
    }
    let before = nodes.processor_time();
    while !nodes.are_idle().await {
        assert!(
            nodes.processor_time() - before < MAX_AFTERWARDS,
            "the nodes are still busy after {shown}"
        );
    }
    before - at_start
}

/// `r` has many rows with few values, and `kv` has a long text under one key.
async fn start() -> (System, Client, Nodes) {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE r AS SELECT i, i % 6 AS q FROM generate_series(1, 1000000) i")
        .await;
    rows(&client, "CREATE TABLE kv (k int PRIMARY KEY, v text); INSERT INTO kv VALUES (1, 'a')")
        .await;
    let nodes = Nodes::of(&system);
    while !nodes.are_idle().await {}
    (system, client, nodes)
}

/// Each statement is stopped in one of the ways, in turn.
async fn all_stop(system: &System, nodes: &Nodes, setup: &str, statements: &[impl AsRef<str>]) {
    for (sql, way) in
        statements.iter().zip([Way::Cancel, Way::Timeout, Way::Disconnect].iter().cycle())
    {
        stops(system, nodes, *way, setup, sql.as_ref()).await;
    }
}

/// No pair of rows passes it. It calls none of our functions, which have checkpoints of their own.
/// Nor can an index answer it, so every pair is tested.
const NEVER: &str = "((a.i < b.i) = (b.i <= a.i))";
/// Each of a million letters is found only at the end of a list of a million.
const SLOW: &str = "translate(repeat(v, 1000000), repeat('é', 1000000) || 'ab', '')";

/// The earlier runs leave the plan compiled on the workers. Each worker has too many of the rows
/// for pushback, and few enough for a glance.
#[tokio::test]
async fn a_slow_function_stops_in_a_plan_that_has_often_been_quick() {
    let system = System::start(&["--workers", "2"]);
    let (client, nodes) = (system.connect().await, Nodes::of(&system));
    for setup in [
        "CREATE TABLE note (id int PRIMARY KEY, body text)",
        "INSERT INTO note SELECT i, repeat('a', CASE i WHEN 50000 THEN 200000 ELSE 1 END)
         FROM generate_series(1, 100000) i",
        // A glance reads only what is in memory.
        "SELECT * FROM note",
    ] {
        rows(&client, setup).await;
    }
    let count = |end| format!("count(*) FILTER (WHERE body ILIKE '%{}_{end}')", "a".repeat(800));
    let counts = Vec::from_iter(('b'..='i').map(count)).join(", ");
    let query =
        |id: u32| format!("SELECT {counts} FROM note WHERE id BETWEEN {id} AND {}", id + 5000);
    for id in 30_000..30_040 {
        rows(&client, &query(id)).await;
    }
    stops(&system, &nodes, Way::Timeout, "SELECT 1", &query(48_000)).await;
}

/// Where the timeout strikes is a matter of chance, so it is tried several times.
#[tokio::test]
async fn a_timeout_among_many_foreign_keys_is_not_blamed_on_their_types() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let keys = String::from_iter((0..1500).map(|n| format!(", c{n} int REFERENCES t")));
    let sql = format!("CREATE TABLE t (k int PRIMARY KEY{keys})");
    for _ in 0..10 {
        rows(&client, "BEGIN; SET LOCAL statement_timeout = '300ms'").await;
        if let Err(error) = client.batch_execute(&sql).await {
            assert_eq!(error.code().map(|code| code.code()), Some("57014"), "{error:?}");
        }
        rows(&client, "ROLLBACK").await;
    }
}

/// Each of these statements needs a thread of its own, and there are more of them than a gateway
/// has threads. The first is slow to plan, and the others to run.
#[tokio::test(flavor = "multi_thread")]
async fn hundreds_of_slow_statements_leave_the_gateway_to_another_user() {
    const SESSIONS: usize = 600;
    allow_many_sockets();
    let (system, root, nodes) = start().await;
    let setup = "CREATE USER ann; CREATE SEQUENCE s; GRANT ALL ON kv, s TO ann";
    rows(&root, setup).await;
    let slow = |v| format!("translate(repeat({v}, 100000), repeat('é', 100000) || 'ab', '')");
    for (turn, sql) in [
        format!("SELECT count(*) FROM kv WHERE v = {}", slow("'a'")),
        format!("SELECT {} FROM kv WHERE k = 1", slow("v")),
        format!("INSERT INTO kv VALUES (2, {})", slow("chr(97 + nextval('s')::int % 2)")),
    ]
    .into_iter()
    .enumerate()
    {
        let mut clients = Vec::new();
        for _ in 0..SESSIONS {
            clients.push(connect(&url_for(&system, "ann")).await);
        }
        let mut running = tokio::task::JoinSet::new();
        for client in clients {
            let sql = sql.clone();
            running.spawn(async move { client.batch_execute(&sql).await });
        }
        nodes.use_up(Duration::from_secs(8)).await;

        let other = system.connect().await;
        let unplanned = format!("SELECT count(*) AS turn_{turn} FROM kv WHERE v < 'b'");
        assert_eq!(rows(&other, &unplanned).await, ["1"]);
        let ann = "FROM pg_stat_activity WHERE usename = 'ann'";
        rows(&other, &format!("SELECT pg_terminate_backend(pid) {ann}")).await;
        while let Some(outcome) = running.join_next().await {
            outcome.unwrap().expect_err(&sql);
        }
    }
}

/// No user has more than a share of the threads, but together they want more than there are. The
/// statements take hours between them, and share the cores, so none of them can end soon.
#[tokio::test(flavor = "multi_thread")]
async fn the_slow_statements_of_many_users_leave_the_gateway_to_another() {
    const USERS: usize = 8;
    const SESSIONS: usize = 560;
    allow_many_sockets();
    // A login waits while the refusals take their processor time, however slow the machine is.
    let system =
        System::start(&["--workers=2", "--set=gateway_memory=256MiB", "--set=login_timeout=3min"]);
    let root = system.connect().await;
    rows(&root, "CREATE TABLE kv (k int PRIMARY KEY, v text); INSERT INTO kv VALUES (1, 'a')")
        .await;
    for user in 0..USERS {
        rows(&root, &format!("CREATE USER u{user}; GRANT SELECT ON kv TO u{user}")).await;
    }
    let mut clients = Vec::new();
    for nth in 0..SESSIONS {
        clients.push(connect(&url_for(&system, &format!("u{}", nth % USERS))).await);
    }
    let slow =
        "SELECT translate(repeat(v, 50000), repeat('é', 50000) || 'ab', '') FROM kv WHERE k = 1";
    let mut running = tokio::task::JoinSet::new();
    for client in clients {
        running.spawn(async move { client.batch_execute(slow).await });
    }
    // The first to end is one for which no thread was left.
    let refusal = running.join_next().await.unwrap().unwrap().unwrap_err();
    assert_eq!(refusal.code().map(|code| code.code()), Some("53000"), "{refusal:?}");

    let other = system.connect().await;
    assert_eq!(rows(&other, "SELECT count(*) FROM kv WHERE v < 'b'").await, ["1"]);
    let theirs = "FROM pg_stat_activity WHERE usename LIKE 'u_'";
    let ended = rows(&other, &format!("SELECT pg_terminate_backend(pid) {theirs}")).await;
    assert!(!ended.is_empty());
    while let Some(outcome) = running.join_next().await {
        outcome.unwrap().unwrap_err();
    }
}

/// A gateway that may open no file cannot call itself, any more than one that is too busy.
#[tokio::test]
async fn a_gateway_lists_its_own_sessions_without_a_call() {
    let system = System::start(&["--workers=2"]);
    let (client, _other) = (system.connect().await, system.connect().await);
    // With its snapshot taken, the transaction needs no new connection to the council.
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY)").await;
    rows(&client, "BEGIN READ ONLY; SELECT * FROM t").await;
    let pid = system.node("gateway-0")["pid"].to_string();
    succeed(Command::new("prlimit").args(["--nofile=3:", "--pid", &pid]));
    let listed = rows(&client, "SELECT count(*) FROM pg_stat_activity").await;
    succeed(Command::new("prlimit").args(["--nofile=1024:", "--pid", &pid]));
    assert_eq!(listed, ["2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn joins_that_give_no_rows_stop() {
    let (system, _client, nodes) = start().await;
    let mut statements =
        vec!["SELECT count(*) FROM r a, r b WHERE (a.q + b.q) * (a.q + b.q) % 4 = 2".to_owned()];
    for condition in [NEVER.to_owned(), format!("a.q = b.q AND {NEVER}")] {
        for kind in ["INNER", "LEFT", "RIGHT", "FULL"] {
            statements.push(format!(
                "SELECT count(a.i), count(b.i) FROM r a {kind} JOIN r b ON {condition}"
            ));
        }
        for test in ["EXISTS", "NOT EXISTS", "a.q = 9 OR EXISTS"] {
            statements.push(format!(
                "SELECT count(*) FROM r a WHERE {test} (SELECT FROM r b WHERE {condition})"
            ));
        }
    }
    statements.push("SELECT count(*) FROM r a, r b, r c".to_owned());
    statements.push(format!("CREATE TABLE pairs AS SELECT a.i FROM r a, r b WHERE {NEVER}"));
    statements.push(format!("UPDATE r a SET q = 0 FROM r b WHERE {NEVER}"));
    statements.push(format!("EXPLAIN ANALYZE SELECT a.i FROM r a, r b WHERE {NEVER}"));
    let long = "(SELECT repeat(v, 30000000) AS w FROM kv OFFSET 0)";
    statements
        .push(format!("SELECT count(*) FROM {long} x, {long} y, r WHERE (x.w < y.w) <> (i < 0)"));
    all_stop(&system, &nodes, "", &statements).await;
    // These run in the tasks of stages.
    all_stop(&system, &nodes, "SET force_plan_shape = exchanging", &statements[4..7]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_other_operator_stops() {
    let (system, _client, nodes) = start().await;
    let endless = "generate_series(1, 1000000000000) n";
    let statements = [
        format!("SELECT n FROM {endless} WHERE n < 0"),
        format!("SELECT n % 1000, count(*) FROM {endless} GROUP BY 1"),
        format!("SELECT DISTINCT n % 7 FROM {endless}"),
        format!("SELECT n FROM {endless} ORDER BY -n LIMIT 1"),
        format!("SELECT n FROM {endless} ORDER BY -n OFFSET 1000000000000"),
        format!("SELECT max(place) FROM (SELECT row_number() OVER () AS place FROM {endless}) \
                 places"),
        format!("SELECT n % 2 FROM {endless} EXCEPT SELECT n % 2 FROM {endless}"),
        "WITH RECURSIVE t(n) AS (SELECT 1::int8 UNION ALL SELECT n + 1 FROM t) SELECT max(n) FROM t"
            .to_owned(),
        "SELECT count(*) FROM r, generate_series(1, 1000000 + q) n WHERE n < 0".to_owned(),
        "SELECT count(*) FROM r, unnest(string_to_array(repeat(q || ',', 1000), ',')) x, r \
         b".to_owned(),
        format!("SELECT {SLOW} FROM kv"),
        format!("SELECT k FROM kv ORDER BY {SLOW}"),
        format!("SELECT count(*) FROM kv a JOIN (SELECT {SLOW} AS w FROM kv) b ON a.v = b.w"),
        "SELECT count(*) FROM r WHERE md5(repeat('x', 10000 + q)) = md5(repeat('y', 10000 + \
         q))".to_owned(),
        "SELECT count(('1e' || 130000 - q)::numeric) FROM r".to_owned(),
        "SELECT max(ln(q + 2 + 1e-16000)) FROM r".to_owned(),
    ];
    all_stop(&system, &nodes, "", &statements).await;
    let setup =
        format!("BEGIN; DECLARE c CURSOR FOR SELECT n FROM {endless} WHERE n < 0; SAVEPOINT s");
    stops(&system, &nodes, Way::Cancel, &setup, "FETCH c").await;
}

/// Only the arguments of the first have many digits, and only the results of the second.
#[tokio::test(flavor = "multi_thread")]
async fn work_on_numerics_of_few_bytes_and_many_digits_stops() {
    let (system, _client, nodes) = start().await;
    let statements = ["1e130000 % i", "round(i, 16000)", "sqrt(1e130000 * i)"]
        .map(|value| format!("SELECT max({value}) FROM r"));
    all_stop(&system, &nodes, "", &statements).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn like_with_a_long_pattern_stops() {
    let (system, client, nodes) = start().await;
    let statements = [
        "SELECT repeat(v, 3000000) LIKE '%' || repeat('a_', 30000) || 'b%' FROM kv",
        "SELECT repeat(v, 3000000) ILIKE '%' || repeat('A', 60000) || 'b%' FROM kv",
        "SELECT repeat(v, 3000000) LIKE '%' || repeat(v || '_', 30000) || 'b%' FROM kv",
    ];
    all_stop(&system, &nodes, "", &statements).await;
    let huge = "SELECT repeat(v, 1000000) ILIKE repeat('A_', 500000) FROM kv";
    assert_eq!(rows(&client, huge).await, ["t"]);

    // A parameter is as good as a constant to the optimizer.
    rows(&client, "PREPARE p(text) AS SELECT count(*) FROM kv WHERE v LIKE $1").await;
    assert_eq!(rows(&client, "EXECUTE p('_%')").await, ["1"]);
    let plan = client.query("EXPLAIN SELECT v FROM kv WHERE v LIKE $1", &[&"_%"]).await.unwrap();
    let plan = Vec::from_iter(plan.iter().map(|line| line.get::<_, String>(0))).join("\n");
    assert!(plan.contains("LIKE") && !plan.contains("like_any_pattern"), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_own_computing_stops() {
    let (system, _client, nodes) = start().await;
    let constant = SLOW.replace("(v,", "('a',");
    for way in [Way::Cancel, Way::Timeout, Way::Disconnect] {
        stops(&system, &nodes, way, "", &format!("SELECT {SLOW} FROM kv WHERE k = 1")).await;
        stops(&system, &nodes, way, "", &format!("SELECT {constant}")).await;
    }
    let statements = [
        format!("UPDATE kv SET v = {SLOW} WHERE k = 1"),
        format!("INSERT INTO kv VALUES (2, {constant})"),
        format!("PREPARE p(text) AS SELECT $1; EXECUTE p({constant})"),
        format!(
            "CREATE TABLE checked (v text CHECK ({SLOW} <> '')); INSERT INTO checked VALUES \
                 ('a')"
        ),
        format!("ALTER TABLE kv ADD w text DEFAULT {constant}"),
        format!("CREATE VIEW slow AS SELECT {constant}"),
        "SELECT string_to_array(repeat('a,', 500000) || 'b', ',') @> string_to_array(repeat('b,', \
         500000) || 'b', ',')"
            .to_owned(),
        "SELECT ('[' || repeat('0,', 300000) || '1]')::jsonb @> ('[' || repeat('1,', 300000) || \
         '1]')::jsonb"
            .to_owned(),
        // The binder compares each aggregate with all the others.
        format!(
            "SELECT {} FROM r",
            Vec::from_iter((0..100_000).map(|n| format!(
                "max(i + \
            {n})"
            )))
            .join(", ")
        ),
        format!(
            "GRANT SELECT ON {}kv TO \
                 {}public",
            "kv, ".repeat(100_000),
            "public, ".repeat(100_000)
        ),
        "SELECT ltrim(repeat('a', 3000000), repeat('é', 3000000) || 'a')".to_owned(),
    ];
    all_stop(&system, &nodes, "", &statements).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_search_for_a_free_name_stops() {
    let (system, _client, nodes) = start().await;
    let sql = format!("CREATE TABLE u (a int{})", ", UNIQUE (a)".repeat(8000));
    all_stop(&system, &nodes, "", &[&sql, &sql, &sql]).await;
}

#[tokio::test]
async fn hundreds_of_window_aggregates_are_planned() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let create = "CREATE TABLE t AS SELECT n, n % 2 g FROM generate_series(1, 4) n";
    client.batch_execute(create).await.unwrap();
    // Each call gives its number, and this much more for each row.
    for (call, count, excess) in [
        ("max(n + #) OVER (ORDER BY -n)", 450, [4, 4, 4, 4]),
        ("min(n + #) OVER (PARTITION BY g ORDER BY n)", 450, [1, 2, 1, 2]),
        ("avg(n::float8 + #) OVER (PARTITION BY g)", 120, [2, 3, 2, 3]),
        // These give no order.
        ("max(n + #) OVER ()", 500, [4, 4, 4, 4]),
        ("sum(n + # * (n = 1)::int) OVER (ORDER BY n)", 500, [1, 3, 6, 10]),
    ] {
        let calls =
            (0..count).map(|nth| format!("{} - {nth}", call.replace('#', &nth.to_string())));
        let calls = Vec::from_iter(calls).join(", ");
        let query = format!(
            "SELECT (SELECT string_agg(DISTINCT a::text, ' ') FROM unnest(calls) a) FROM \
             (SELECT n, ARRAY[{calls}] calls FROM t) s ORDER BY n"
        );
        assert_eq!(rows(&client, &query).await, excess.map(|it| it.to_string()), "{call}");
    }
    // Fewer are not computed in steps, each of which would hold a partition in memory.
    let calls = crate::memory::list(70, |nth| format!("max(n + {nth}) OVER (PARTITION BY g)"));
    let plan = rows(&client, &format!("EXPLAIN SELECT {calls} FROM t")).await;
    assert_eq!(plan.join("\n").matches("Window ").count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_window_over_one_partition_stops() {
    let (system, _client, nodes) = start().await;
    // Each function walks the whole partition, and all of them are computed in one call. That is
    // DataFusion's operator, which gets the ranges of floats.
    let statements = ["count", "max", "last_value"].map(|function| {
        let frame = |nth| format!("RANGE BETWEEN {nth} PRECEDING AND UNBOUNDED FOLLOWING");
        let call = |nth| format!("{function}(i) OVER (ORDER BY i::float8 {})", frame(nth));
        let sum = Vec::from_iter((1..100).map(call)).join(" + ");
        format!("SELECT max(s) FROM (SELECT {sum} s FROM r WHERE i < 300000) x")
    });
    all_stop(&system, &nodes, "", &statements).await;
    // Our own adds up a short frame of floats afresh for each row.
    let call = |nth| format!("sum(i::float8 + {nth}) OVER (ORDER BY i ROWS 399 PRECEDING)");
    let sum = Vec::from_iter((1..100).map(call)).join(" + ");
    let statement = format!("SELECT max(s) FROM (SELECT {sum} s FROM r) x");
    all_stop(&system, &nodes, "", &[&statement; 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disconnect_is_seen_behind_more_requests_than_are_read_ahead() {
    let (system, _client, nodes) = start().await;
    let (client, connection) = tokio_postgres::connect(&system.url(), NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    let (endless, long) =
        (format!("SELECT count(*) FROM r a, r b WHERE {NEVER}"), " ".repeat(270_000));
    let disconnect = async {
        nodes.use_up(UNDER_WAY).await;
        connection.abort();
    };
    let (outcome, ..) =
        futures::join!(client.batch_execute(&endless), client.batch_execute(&long), disconnect);
    assert!(outcome.is_err_and(|error| error.is_closed()));
    let before = nodes.processor_time();
    while !nodes.are_idle().await {
        assert!(nodes.processor_time() - before < 2 * MAX_AFTERWARDS, "the nodes are still busy");
    }
}

/// More such statements than there are threads, so that none would be left if each kept one.
#[tokio::test(flavor = "multi_thread")]
async fn statements_that_never_yield_hold_up_no_login_commit_or_query() {
    let (system, client, nodes) = start().await;
    let threads = std::thread::available_parallelism().unwrap().get();
    let constant = SLOW.replace("(v,", "('a',");
    let mut connections = Vec::new();
    for sql in [
        format!("SELECT {SLOW} FROM kv WHERE k = 1"),
        format!("SELECT {SLOW} FROM kv"),
        format!("SELECT {constant} FROM r"),
    ] {
        for _ in 0..=threads {
            let (hog, connection) = tokio_postgres::connect(&system.url(), NoTls).await.unwrap();
            let sql = sql.clone();
            connections.push(tokio::spawn(connection));
            tokio::spawn(async move { hog.batch_execute(&sql).await });
        }
    }
    let active = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT translate%'";
    until(&client, active, &[&connections.len().to_string()]).await;
    nodes.use_up(UNDER_WAY).await;

    let newcomer = system.connect().await;
    rows(&newcomer, "UPDATE kv SET v = 'b' WHERE k = 1").await;
    assert_eq!(rows(&newcomer, "SELECT max(v) FROM kv").await, ["b"]);

    connections.iter().for_each(|connection| connection.abort());
    until(&client, active, &["0"]).await;
    let before = nodes.processor_time();
    while !nodes.are_idle().await {
        assert!(nodes.processor_time() - before < MAX_AFTERWARDS * threads as u32);
    }
}

/// Sends `signal` to whichever worker runs an endless query, at most twelve times. Gives how often,
/// and the query's error if it has ended.
async fn strike_whoever_runs_a_query(signal: Signal) -> (usize, Option<tokio_postgres::Error>) {
    let (system, client, _) = start().await;
    let sql = format!("SELECT {SLOW} FROM kv WHERE v <> ''");
    let query = tokio::spawn(async move { client.batch_execute(&sql).await });
    let mut deaths = 0;
    while !query.is_finished() {
        for name in ["worker-0", "worker-1"] {
            let worker = Nodes(vec![system.node(name)["pid"].as_i64().unwrap()]);
            let before = worker.processor_time();
            while !worker.are_idle().await && worker.processor_time() - before < UNDER_WAY {}
            if worker.processor_time() - before >= UNDER_WAY {
                if deaths == 12 {
                    return (deaths, None);
                }
                system.end_by(name, signal);
                system.launch(name);
                system.wait_until_serving();
                deaths += 1;
            }
        }
    }
    (deaths, query.await.unwrap().err())
}

/// The test plays the part of a query that overflows the stack of whichever worker runs it.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_under_which_workers_keep_crashing_is_given_up() {
    let (deaths, error) = strike_whoever_runs_a_query(Signal::SIGABRT).await;
    let error = error.expect("the query is still being tried");
    let error = error.as_db_error().unwrap();
    assert!(
        error.code().code() == "58000" && error.message().contains("have crashed 3 times"),
        "{error:?}"
    );
    assert!(deaths >= 3, "it was given up after {deaths} failovers");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_outlives_any_number_of_deaths_that_it_has_not_caused() {
    let (deaths, error) = strike_whoever_runs_a_query(Signal::SIGKILL).await;
    assert!(deaths == 12 && error.is_none(), "after {deaths} deaths: {error:?}");
}

/// Has the worker abort if it asks for 100 MB more, whatever its budgets allow.
fn leave_little_memory(system: &System, name: &str) {
    let pid = system.node(name)["pid"].to_string();
    let mapped: u64 = stat(&format!("/proc/{pid}"))[20].parse().unwrap();
    let limit = format!("--as={}", mapped + 100_000_000);
    succeed(Command::new("prlimit").args([&limit, "--core=0", "--pid", &pid]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_is_not_blamed_for_the_crashes_that_another_causes() {
    // Below a gibibyte the C library's allocator is used, which maps memory only as it needs it.
    let system = System::start(&["--workers", "2", "--set", "worker_memory=1000MiB"]);
    let (client, bystander) = (system.connect().await, system.connect().await);
    rows(&client, "CREATE TABLE kv (k int PRIMARY KEY, v text)").await;
    rows(&client, "INSERT INTO kv SELECT k, 'a' FROM generate_series(1, 16) k").await;
    let endless = format!("SELECT {SLOW} FROM kv WHERE v <> ''");
    let endless = tokio::spawn(async move { bystander.batch_execute(&endless).await });
    let mut crashes = 0;
    while crashes < 12 {
        for name in ["worker-0", "worker-1"] {
            assert!(!endless.is_finished(), "after {crashes} crashes: {:?}", endless.await);
            let worker = Nodes(vec![system.node(name)["pid"].as_i64().unwrap()]);
            let before = worker.processor_time();
            while !worker.are_idle().await && worker.processor_time() - before < UNDER_WAY {}
            if worker.processor_time() - before < UNDER_WAY {
                continue;
            }
            leave_little_memory(&system, name);
            // One of the rows is the worker's. The other worker has room for it, and stands in.
            for key in (1..=16).cycle().take_while(|_| !system.node(name)["pid"].is_null()) {
                let text = format!("repeat(v, (k = {key})::int * 150000000)");
                let greedy = format!("SELECT count(*) FROM kv WHERE {text} = ''");
                assert_eq!(rows(&client, &greedy).await, ["15"]);
            }
            system.launch(name);
            system.wait_until_serving();
            crashes += 1;
        }
    }
}
