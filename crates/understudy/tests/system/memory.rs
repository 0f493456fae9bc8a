//! All memory is counted: greedy statements and sessions are refused, and no process outgrows its setting.

use futures::future::join_all;
use tokio_postgres::Client;

use crate::support::{System, refusal, rows};

const SETTING_MIB: u64 = 256;

async fn start() -> (System, Client) {
    let [workers, gateways] = ["worker", "gateway"].map(|role| format!("{role}_memory={SETTING_MIB}MiB"));
    let system = System::start(&["--workers", "2", "--set", &workers, "--set", &gateways]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, \"when\" int)").await;
    rows(&client, "INSERT INTO t SELECT n, n FROM generate_series(1, 20000) n").await;
    (system, client)
}

impl System {
    /// Goes by the kernel's high-water mark, which misses no moment. That includes the program's own pages, which
    /// all nodes share, so those are taken off.
    fn assert_within_memory(&self, after: &str) {
        for name in ["gateway-0", "worker-0", "worker-1"] {
            let status = std::fs::read_to_string(format!("/proc/{}/status", self.node(name)["pid"]));
            let status = status.unwrap_or_else(|_| panic!("{name} died of {after:.200}"));
            let mebibytes = |field: &str| {
                let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
                value.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
            };
            let most = mebibytes("VmHWM:").saturating_sub(mebibytes("RssFile:"));
            assert!(most <= SETTING_MIB * 5 / 4, "{name} reached {most} MiB with {after:.200}");
        }
    }
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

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
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_greedy_statement_is_refused() {
    let (system, client) = start().await;
    for sql in greedy_statements() {
        let error = client.batch_execute(&sql).await.err().unwrap_or_else(|| panic!("{sql:.200} ran"));
        let error = error.as_db_error().unwrap_or_else(|| panic!("{sql:.200}: {error:?}"));
        let is_named = error.code().code() == "53200" && error.message().contains("_memory");
        assert!(is_named, "{sql:.200}: {error:?}");
        system.assert_within_memory(&sql);
    }
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["20000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn many_greedy_sessions_share_one_limit() {
    let (system, _client) = start().await;
    for sql in greedy_statements().into_iter().filter(|sql| sql.len() < 30 << 20) {
        let ask = async |_| system.connect().await.batch_execute(&sql).await.unwrap_err();
        for error in join_all((0..8).map(ask)).await {
            assert_eq!(error.code().map(|code| code.code()), Some("53200"), "{sql:.200}: {error:?}");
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
        ("", &|n| format!("PREPARE p{n} AS INSERT INTO t VALUES {values}, (-{n}, 0)"), "DEALLOCATE ALL"),
        (
            "BEGIN",
            &|n| format!("SELECT length(set_config('my.v{n}', repeat('x', 1000000), false))"),
            "ROLLBACK",
        ),
        ("BEGIN", &|n| format!("SET application_name = '{n}'; {}", "SAVEPOINT s;".repeat(5000)), "ROLLBACK"),
        (
            "",
            &|n| format!("DECLARE c{n} CURSOR WITH HOLD FOR SELECT repeat(id::text, 50) FROM t"),
            "CLOSE ALL",
        ),
        (
            "BEGIN",
            &|n| {
                format!(
                    "DECLARE c{n} CURSOR FOR SELECT repeat(n::text, 100) FROM generate_series(1, 100000) n; FETCH c{n}"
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
