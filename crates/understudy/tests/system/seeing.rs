//! System tables, stopping another's statement, the metrics and the console.

use std::process::Command;

use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio_postgres::Client;

use crate::access::credentials;
use crate::roles::url_for;
use crate::support::{System, connect, free_port, refusal, repository, rows, succeed, until};

const STOCK: &str = "CREATE TABLE stock (sku int PRIMARY KEY, on_hand int);
    INSERT INTO stock SELECT n, 10 FROM generate_series(1, 5000) n";
const RESTOCK: &str = "UPDATE stock SET on_hand = on_hand + 5 WHERE on_hand < 20";

async fn pid_of(client: &Client) -> String {
    rows(client, "SELECT pg_backend_pid()").await.remove(0)
}

/// Gives the SQLSTATE with which the statement ends.
fn start_restocking(client: Client) -> JoinHandle<String> {
    tokio::spawn(async move { refusal(&client, RESTOCK).await.0 })
}

/// The status and the body.
pub fn fetch(url: &str, options: &[&str]) -> (String, String) {
    let text = succeed(
        Command::new("curl")
            .args(["-s", "--noproxy", "*", "-w", "%{http_code}", url])
            .args(options),
    );
    let (body, status) = text.split_at(text.len() - 3);
    (status.to_owned(), body.to_owned())
}

pub fn console_of(system: &System) -> String {
    system.status()["console"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn sessions_are_seen_and_stopped_across_gateways_by_those_who_may() {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let far = |user: &str| {
        system.status()["sql"][1].as_str().unwrap().replace("understudy@", &format!("{user}@"))
    };
    let (root, holder) = (system.connect().await, system.connect().await);
    rows(&root, STOCK).await;
    rows(&root, "CREATE USER ann; CREATE USER bob; GRANT ALL ON stock TO ann").await;
    let (ann, bob) =
        (connect(&url_for(&system, "ann")).await, connect(&url_for(&system, "bob")).await);
    let waiter = connect(&far("ann")).await;
    let (holding, waiting) = (pid_of(&holder).await, pid_of(&waiter).await);

    rows(
        &holder,
        "BEGIN; UPDATE stock SET on_hand = 0 WHERE sku = 7; ALTER USER bob PASSWORD 'hunter2'",
    )
    .await;
    let restocking = start_restocking(waiter);
    let waits = "SELECT pid, blocking_pid, blocking_query FROM understudy.lock_waits";
    until(&root, waits, &[&format!("{waiting} {holding} ALTER ROLE bob ...")]).await;
    let queries = format!(
        "SELECT gateway, user_name, state, query FROM understudy.queries WHERE pid = {waiting}"
    );
    assert_eq!(rows(&ann, &queries).await, [format!("gateway-1 ann waiting for a lock {RESTOCK}")]);
    assert_eq!(
        rows(&bob, &queries).await,
        ["gateway-1 ann waiting for a lock <insufficient privilege>"]
    );
    let activity = format!(
        "SELECT usename, state, xact_start <= query_start FROM pg_stat_activity WHERE pid = \
         {holding}"
    );
    assert_eq!(rows(&bob, &activity).await, ["understudy idle in transaction t"]);
    let writers = "SELECT count(transaction_id) FROM understudy.transactions";
    assert_eq!(rows(&root, writers).await, ["2"]);

    assert_eq!(refusal(&bob, &format!("SELECT pg_cancel_backend({waiting})")).await.0, "42501");
    assert_eq!(refusal(&ann, &format!("SELECT pg_terminate_backend({holding})")).await.0, "42501");
    assert_eq!(
        rows(&root, "SELECT pg_cancel_backend(999), pg_cancel_backend(77000001)").await,
        ["f f"]
    );
    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    assert_eq!(rows(&ann, cancel).await, ["t"]);
    assert_eq!(restocking.await.unwrap(), "57014");

    assert_eq!(rows(&root, &format!("SELECT pg_terminate_backend({holding})")).await, ["t"]);
    rows(&ann, RESTOCK).await;
    assert!(holder.simple_query("COMMIT").await.is_err());
    assert_eq!(rows(&root, "SELECT on_hand FROM stock WHERE sku = 7").await, ["15"]);

    let skew =
        "SELECT table_name, workers_counted, row_count, skew < 1.2 FROM understudy.table_skew";
    until(&ann, skew, &["stock 2 5000 t"]).await;
    assert!(rows(&bob, skew).await.is_empty());
}

#[tokio::test]
async fn a_long_bulk_statement_shows_its_progress() {
    let system = System::start(&["--workers", "2"]);
    let (root, loader) = (system.connect().await, system.connect().await);
    let endless = "CREATE TABLE endless AS SELECT n FROM generate_series(1, 100000000000) n";
    let loading = tokio::spawn(async move { refusal(&loader, endless).await.0 });
    until(
        &root,
        "SELECT pg_cancel_backend(pid) FROM understudy.queries WHERE rows_written > 0",
        &["t"],
    )
    .await;
    assert_eq!(loading.await.unwrap(), "57014");
}

#[tokio::test]
async fn a_failure_shows_in_the_tables_the_metrics_and_the_browser() {
    let system = System::start(&[]);
    let (root, holder, console) =
        (system.connect().await, system.connect().await, console_of(&system));
    rows(&root, STOCK).await;
    system.kill("worker-5");
    rows(&root, RESTOCK).await;
    let workers =
        "SELECT worker, cluster, state, row_count FROM understudy.workers WHERE state <> 'serving'";
    until(&root, workers, &["worker-5 1 down NULL"]).await;
    let slices = "SELECT live_copies, count(*) FROM understudy.slices GROUP BY 1 ORDER BY 1";
    until(&root, slices, &["1 6", "2 18"]).await;
    until(&root, "SELECT count(*) FROM understudy.journals WHERE missed_change_bytes > 0", &["3"])
        .await;
    assert!(rows(&root, "SELECT * FROM understudy.catch_up").await.is_empty());

    let (_, metrics) = fetch(&format!("{console}/metrics"), &[]);
    for line in [
        "understudy_serving{node=\"worker-5\"} 0",
        "understudy_clusters{cover=\"one_copy\"} 1",
        "understudy_commit_wait_seconds_count{node=\"gateway-0\"} 2",
        "understudy_query_wait_seconds_bucket{le=\"+Inf\",node=\"gateway-0\"}",
    ] {
        assert!(metrics.contains(line), "no {line} in\n{metrics}");
    }
    assert_eq!(fetch(&format!("{console}/api/sessions/1/cancel"), &["-X", "POST"]).0, "403");
    assert_eq!(
        fetch(&format!("{console}/api/activity"), &["-H", "Host: rebound.example.com"]).0,
        "403"
    );

    rows(&holder, "BEGIN; UPDATE stock SET on_hand = 0 WHERE sku = 7").await;
    let restocking = start_restocking(system.connect().await);
    let mut python = Command::new(repository().join("target/clients/bin/python"));
    python.arg(repository().join("tests/clients/with_browser.py")).arg(console);
    tokio::task::spawn_blocking(move || succeed(&mut python)).await.unwrap();
    assert_eq!(restocking.await.unwrap(), "57014");
}

#[test]
fn with_credentials_the_console_needs_tls_and_a_password_and_no_log_holds_one() {
    let made = credentials();
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let mut up = system.command("up");
    up.args(["--detach", "--workers", "2", "--port", &system.port.to_string(), "--credentials"]);
    succeed(up.arg(made.path()).env("UNDERSTUDY_LOG", "trace"));
    let password = std::fs::read_to_string(made.path().join("password")).unwrap().trim().to_owned();
    let create =
        "CREATE USER ann PASSWORD 'hunter2'; CREATE USER bob; CREATE ROLE staff PASSWORD 'hunter2'";
    succeed(Command::new("psql").args([&system.url(), "-c", create]).env("PGPASSWORD", &password));

    let (console, authority) = (console_of(&system), made.path().join("authority.pem"));
    let status = |path: &str, options: &[&str]| {
        fetch(
            &format!("{console}{path}"),
            &[&["--cacert", authority.to_str().unwrap()], options].concat(),
        )
        .0
    };
    for path in ["/", "/metrics", "/api/map", "/api/activity"] {
        assert_eq!(status(path, &[]), "401");
        assert_eq!(status(path, &["-u", &format!("understudy:{password}")]), "200");
        assert_eq!(status(path, &["-u", "ann:hunter2"]), "200");
    }
    for stranger in
        ["understudy:guess", "ann:guess", "bob:", "staff:hunter2", &format!("nobody:{password}")]
    {
        assert_eq!(status("/metrics", &["-u", stranger]), "401", "{stranger}");
    }
    assert!(
        !Command::new("curl")
            .args(["-sf", &console.replace("https", "http")])
            .status()
            .unwrap()
            .success()
    );

    for log in system.directory.path().join("logs").read_dir().unwrap() {
        let log = std::fs::read_to_string(log.unwrap().path()).unwrap();
        assert!(
            ["hunter2", &password, "SCRAM-SHA-256$"].iter().all(|secret| !log.contains(secret))
        );
    }
}
