//! One node's trouble fails no request, and holds none up for longer than is promised.

use std::time::{Duration, Instant};

use futures::future::join_all;
use nix::libc;
use nix::sys::signal::Signal;
use tokio_postgres::error::SqlState;

use crate::backup::{backup, restore};
use crate::support::{System, eventually, fail, rows, succeed, until};

/// Gives the limit that the process had.
#[allow(unsafe_code)]
pub fn limit_descriptors(process: i32, most: u64) -> u64 {
    let mut old = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the kernel reads one limit and writes the other, and both outlive the calls.
    unsafe {
        assert_eq!(libc::prlimit(process, libc::RLIMIT_NOFILE, std::ptr::null(), &mut old), 0);
        let new = libc::rlimit { rlim_cur: most, ..old };
        assert_eq!(libc::prlimit(process, libc::RLIMIT_NOFILE, &new, &mut old), 0);
    }
    old.rlim_cur
}

#[tokio::test]
async fn a_worker_that_is_out_of_file_descriptors_is_left_behind_until_it_has_some() {
    let system = System::start(&["--workers=3"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE stock (k int PRIMARY KEY, n int)").await;
    rows(&client, "INSERT INTO stock SELECT k, 0 FROM generate_series(1, 60000) k").await;
    let process = process_of(&system, "worker-1");
    let usual = limit_descriptors(process, 3);
    rows(&client, "UPDATE stock SET n = n + 1").await;
    assert_eq!(rows(&client, "SELECT sum(n) FROM stock").await, ["60000"]);
    eventually("it is left behind", || system.node("worker-1")["state"] != "serving");
    limit_descriptors(process, usual);
    system.wait_until_serving();
}

#[tokio::test]
async fn the_rows_of_a_last_copy_without_file_descriptors_are_refused_until_it_has_some() {
    let system = System::start(&["--workers=4"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE stock (k int PRIMARY KEY, t text)").await;
    rows(&client, "INSERT INTO stock SELECT k, md5(k::text) FROM generate_series(1, 300000) k")
        .await;
    let process = process_of(&system, "worker-1");
    system.signal("worker-2", Signal::SIGSTOP);
    rows(&client, "CREATE TABLE till AS SELECT k FROM generate_series(1, 200) k").await;
    let usual = limit_descriptors(process, 3);
    rows(&client, "SET statement_timeout = '60s'").await;
    let update = "UPDATE stock SET t = t || 'a'";
    let error = client.batch_execute(update).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::SYSTEM_ERROR), "{error:?}");
    limit_descriptors(process, usual);
    system.signal("worker-2", Signal::SIGCONT);
    system.wait_until_serving();
    rows(&client, update).await;
}

pub fn process_of(system: &System, node: &str) -> i32 {
    system.node(node)["pid"].as_i64().unwrap() as i32
}

/// The statement begins before the worker has been evicted, and needs a descriptor there.
async fn outlives_a_lack_of_descriptors(statement: &str) {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap();
    let locations = format!("--set=file_locations={path}");
    let system = System::start(&["--workers=4", "--set=worker_memory=128MiB", &locations]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, x text); CREATE TABLE loaded (LIKE t)").await;
    rows(&client, "INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, 600000) k").await;
    rows(&client, &format!("COPY t TO '{path}/in/' (FORMAT parquet)")).await;
    rows(&client, "SET statement_timeout = '180s'").await;
    limit_descriptors(process_of(&system, "worker-1"), 3);
    assert_eq!(client.execute(&statement.replace("FOLDER", path), &[]).await.unwrap(), 600_000);
}

#[tokio::test]
async fn a_shuffle_outlives_a_lack_of_descriptors() {
    outlives_a_lack_of_descriptors("SELECT count(*) FROM t GROUP BY repeat(x, 20)").await;
}

#[tokio::test]
async fn a_load_outlives_a_lack_of_descriptors() {
    outlives_a_lack_of_descriptors("COPY loaded FROM 'FOLDER/in/' (FORMAT parquet)").await;
}

#[tokio::test]
async fn an_export_outlives_a_lack_of_descriptors() {
    outlives_a_lack_of_descriptors("COPY t TO 'FOLDER/out/' (FORMAT parquet)").await;
}

#[tokio::test]
async fn the_history_of_queries_waits_no_longer_for_a_silent_gateway_than_other_tables_do() {
    let system = System::start(&["--workers=2", "--gateways=2"]);
    let client = system.connect().await;
    let history = "SELECT count(*) FROM understudy.query_history";
    rows(&client, history).await;
    system.signal("gateway-1", Signal::SIGSTOP);
    // A busy machine may delay some attempts. Each used to take five seconds.
    let mut quickest = Duration::MAX;
    for _ in 0..3 {
        let began = Instant::now();
        rows(&client, history).await;
        quickest = quickest.min(began.elapsed());
    }
    system.signal("gateway-1", Signal::SIGCONT);
    assert!((Duration::from_secs(1)..Duration::from_secs(5)).contains(&quickest), "{quickest:?}");
}

#[tokio::test]
async fn a_large_message_waits_for_its_turn_no_longer_than_its_statement_may_take() {
    let system = System::start(&["--workers=2", "--set=gateway_memory=256MiB"]);
    let client = system.connect().await;
    let comment = "x".repeat(1 << 20);
    let mut ahead = tokio::task::JoinSet::new();
    for session in join_all((0..100).map(|_| system.connect())).await {
        let sql = format!("SELECT pg_sleep(600) /* {comment} */");
        ahead.spawn(async move { session.batch_execute(&sql).await });
    }
    let sleepers = "SELECT count(*) >= 4 FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'";
    until(&client, sleepers, &["t"]).await;
    rows(&client, "SET statement_timeout = '1s'").await;
    let error = client.batch_execute(&format!("SELECT 1 /* {comment} */")).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED));
    assert!(error.as_db_error().unwrap().detail().unwrap().contains("large messages"));
    rows(&client, "RESET statement_timeout").await;
}

#[test]
fn a_worker_that_may_open_too_few_files_says_so() {
    let system = System::start(&["--workers=2"]);
    system.kill("worker-1");
    let mut node = std::process::Command::new("sh");
    node.args(["-c", "ulimit -n 20 && exec \"$@\"", "sh", env!("CARGO_BIN_EXE_understudy")]);
    node.args(["node", "worker-1", "--dir"]).arg(system.directory.path());
    assert!(fail(&mut node).contains("the limit on open files is 20"));
}

#[tokio::test]
async fn a_restore_does_not_say_that_workers_without_file_descriptors_have_died() {
    let system = System::start(&["--workers=8", "--cluster-size=2"]);
    let saved = tempfile::TempDir::new().unwrap();
    let client = system.connect().await;
    rows(&client, "CREATE TABLE stock AS SELECT generate_series(1, 600000) k").await;
    succeed(&mut backup(&system, saved.path()));
    rows(&client, "DROP TABLE stock").await;
    let processes = Vec::from_iter((0..8).map(|nth| process_of(&system, &format!("worker-{nth}"))));
    processes.into_iter().for_each(|process| _ = limit_descriptors(process, 3));
    let complaint = fail(&mut restore(&system, saved.path()));
    assert!(!complaint.contains("dying"), "{complaint}");
}
