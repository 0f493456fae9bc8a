//! The promises in `docs/promises.md`, on real processes. How long anything takes is not judged
//! here.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Command;

use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{System, eventually, fail, refusal, rows, succeed, understudy};

const ROWS: usize = 200_000;
pub const SUMMARY: &str = "SELECT count(*), min(v), max(v) FROM t";

pub async fn load(client: &Client) {
    rows(client, "CREATE TABLE t (k int PRIMARY KEY, v int, note text)").await;
    rows(
        client,
        &format!("INSERT INTO t SELECT n, 0, md5(n::text) FROM generate_series(1, {ROWS}) AS n"),
    )
    .await;
}

/// The summary of a table in which every row has this value.
pub fn all(value: i32) -> [String; 1] {
    [format!("{ROWS} {value} {value}")]
}

/// A key whose two copies are on these workers.
pub async fn key_on(client: &Client, workers: &str) -> usize {
    for key in 1.. {
        let locate =
            format!("SELECT primary_worker, fallback_worker FROM understudy.locate('t', {key})");
        if rows(client, &locate).await == [workers] {
            return key;
        }
    }
    unreachable!()
}

impl System {
    pub fn directory_of(&self, name: &str) -> PathBuf {
        self.node(name)["dir"].as_str().unwrap().into()
    }

    fn pids(&self) -> Vec<i64> {
        self.nodes().iter().filter_map(|node| node["pid"].as_i64()).collect()
    }

    /// Freezes them all first, so that none outlives another for long enough to react.
    fn crash(&self, pids: &[i64]) {
        for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
            pids.iter().for_each(|pid| kill(Pid::from_raw(*pid as i32), signal).unwrap());
        }
        eventually("all have died", || self.nodes().iter().all(|node| node["pid"].is_null()));
    }

    fn launch_all_but(&self, absent: &[&str]) {
        let nodes = self.nodes();
        let names = nodes.iter().map(|node| node["name"].as_str().unwrap());
        succeed(self.command("start").args(names.filter(|name| !absent.contains(name))));
    }

    fn wait_for_all_but(&self, absent: &[&str]) {
        eventually("the others are serving", || {
            self.nodes().iter().all(|node| {
                node["state"] == "serving" || absent.iter().any(|name| node["name"] == *name)
            })
        });
    }
}

fn copy_directory(from: &Path, to: &Path) {
    drop(std::fs::remove_dir_all(to));
    succeed(Command::new("cp").arg("-a").arg(from).arg(to));
}

#[test]
fn the_record_of_clients_under_faults_keeps_every_promise() {
    let faults = "kill-machine,pause-worker,old-disk,flipped-bit,crash-in-undo,kill-everything";
    let directory = tempfile::TempDir::new().unwrap();
    let history = directory.path().join("history.jsonl");
    let bench = [
        "bench",
        "faults",
        "--seed=1",
        "--duration=0s",
        "--clients=2",
        "--batch-rows=20000",
        "--faults",
        faults,
    ];
    let report = succeed(understudy().args(bench).arg("--history").arg(&history));
    assert_eq!(succeed(understudy().args(["bench", "faults", "--recheck"]).arg(&history)), report);
}

#[tokio::test]
async fn open_transactions_and_a_running_query_outlive_a_worker() {
    let system = System::start(&["--workers", "4"]);
    let [reader, committer, quitter] =
        [system.connect().await, system.connect().await, system.connect().await];
    load(&reader).await;
    for (round, (victim, signal)) in
        (1..).zip([("worker-1", Signal::SIGKILL), ("worker-2", Signal::SIGSTOP)])
    {
        // Far more than the sockets and the gateway can hold, so the workers are still scanning.
        let result = reader.simple_query_raw("SELECT k, v, repeat(note, 30) FROM t").await.unwrap();
        let mut result = pin!(result.try_filter_map(async |message| match message {
            SimpleQueryMessage::Row(row) =>
                Ok(Some([0, 1].map(|at| row.get(at).unwrap().parse::<usize>().unwrap()))),
            _ => Ok(None),
        }));
        let mut seen: Vec<_> = result.as_mut().take(100).try_collect().await.unwrap();
        rows(&committer, "BEGIN; UPDATE t SET v = v + 1 WHERE k > 100").await;
        rows(&quitter, "BEGIN").await;
        for key in 1..=50 {
            rows(&committer, &format!("UPDATE t SET v = v + 1 WHERE k = {key}")).await;
            rows(&quitter, &format!("UPDATE t SET v = 9 WHERE k = {}", key + 50)).await;
        }

        system.signal(victim, signal);
        assert_eq!(
            rows(&quitter, "SELECT count(*) FROM t WHERE k <= 100 AND v = 9; ROLLBACK").await,
            ["50"]
        );
        rows(&committer, "UPDATE t SET v = v + 1 WHERE k > 50 AND k <= 100; COMMIT").await;
        seen.extend(result.try_collect::<Vec<_>>().await.unwrap());
        seen.sort_unstable();
        assert!(seen.into_iter().eq((1..=ROWS).map(|key| [key, round - 1])));
        assert_eq!(rows(&reader, SUMMARY).await, all(round as i32));

        if signal == Signal::SIGKILL {
            system.launch(victim)
        } else {
            system.signal(victim, Signal::SIGCONT)
        }
        system.wait_until_serving();
    }
    system.check();
}

#[tokio::test]
async fn an_old_disk_is_not_believed_even_if_it_is_the_last() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    let read = format!("SELECT v FROM t WHERE k = {}", key_on(&client, "worker-0 worker-1").await);
    let (disk, old) = (system.directory_of("worker-0"), system.directory.path().join("old"));
    system.signal("worker-0", Signal::SIGSTOP);
    copy_directory(&disk, &old);
    system.signal("worker-0", Signal::SIGCONT);
    system.wait_until_serving();
    rows(&client, "UPDATE t SET v = 1").await;

    // Nobody sees it fail, so the council still names the old disk's worker as current.
    system.crash(&system.pids());
    copy_directory(&old, &disk);
    system.launch_all_but(&["worker-1"]);
    system.wait_for_all_but(&["worker-0", "worker-1"]);
    let client = system.connect().await;
    assert_eq!(refusal(&client, &read).await.0, "58000");
    assert_eq!(system.node("worker-0")["state"], "catching_up");

    system.launch("worker-1");
    system.wait_until_serving();
    system.check();
    system.kill("worker-1");
    assert_eq!(rows(&client, SUMMARY).await, all(1));
}

#[tokio::test]
async fn a_worker_that_missed_writes_waits_for_the_peer_that_has_them() {
    // A system of two has no third worker that could supply them.
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    load(&client).await;
    let read = format!("SELECT v FROM t WHERE k = {}", key_on(&client, "worker-0 worker-1").await);
    system.kill("worker-0");
    rows(&client, "UPDATE t SET v = 1").await;
    system.kill("worker-1");
    system.launch("worker-0");
    let (state, message) = refusal(&client, &read).await;
    assert!(state == "58000" && message.contains("worker-1"), "{message}");

    system.launch("worker-1");
    system.wait_until_serving();
    assert_eq!(rows(&client, SUMMARY).await, all(1));
    system.check();
}

#[tokio::test]
async fn everything_crashes_in_a_batch_in_its_rollback_and_after_its_commit() {
    let system = System::start(&["--workers", "4"]);
    load(&system.connect().await).await;
    for (ending, value) in [("", 0), ("ROLLBACK", 0), ("COMMIT", 1)] {
        let client = system.connect().await;
        let pids = system.pids();
        rows(&client, "BEGIN; UPDATE t SET v = v + 1; DELETE FROM t WHERE k % 2 = 0").await;
        rows(&client, &format!("INSERT INTO t SELECT -k, v, note FROM t; {ending}")).await;
        system.crash(&pids);
        system.launch_all_but(&[]);
        system.crash(&system.pids());

        // One worker never comes back with its disk.
        std::fs::remove_dir_all(system.directory_of("worker-3")).unwrap();
        system.launch_all_but(&["worker-3"]);
        system.wait_for_all_but(&["worker-3"]);
        let client = system.connect().await;
        assert_eq!(rows(&client, SUMMARY).await, all(value));
        assert_eq!(
            rows(&client, "SELECT count(*) FROM t WHERE k < 0").await,
            [(value as usize * ROWS / 2).to_string()]
        );
        rows(&client, "UPDATE t SET note = 'no lock was left behind'").await;
        system.launch("worker-3");
        system.wait_until_serving();
        system.check();
    }
}

/// Changes a value in a worker's log and mends the checksum, as a bug would and a failing disk
/// would not.
fn forge(worker: &Path, original: &[u8], forged: &[u8]) {
    for file in std::fs::read_dir(worker.join("log")).unwrap() {
        let path = file.unwrap().path();
        let mut log = std::fs::read(&path).unwrap();
        while let Some(at) = log.windows(original.len()).position(|bytes| bytes == original) {
            log[at..at + forged.len()].copy_from_slice(forged);
            // A batch starts with the file's marker, its checksum and its length, in a header of 32
            // bytes.
            let batch = log[..at].windows(8).rposition(|bytes| bytes == &log[..8]).unwrap();
            let length =
                u32::from_le_bytes(log[batch + 12..batch + 16].try_into().unwrap()) as usize;
            let checksum =
                crc32fast::hash(&[&log[..8], &log[batch + 12..batch + 32 + length]].concat());
            log[batch + 8..batch + 12].copy_from_slice(&checksum.to_le_bytes());
        }
        std::fs::write(path, log).unwrap();
    }
}

#[tokio::test]
async fn check_reports_a_planted_difference() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, note text)").await;
    rows(&client, "INSERT INTO t VALUES (1, 'the original')").await;
    system.check();
    system.kill("worker-1");
    forge(&system.directory_of("worker-1"), b"the original", b"the imposter");
    system.launch("worker-1");
    system.wait_until_serving();
    assert!(fail(&mut system.command("check")).contains("the copies differ"));
}

#[tokio::test]
async fn a_full_undo_budget_fails_the_batch_and_no_bystander() {
    let system = System::start(&["--workers", "2", "--set", "undo_budget=1MiB"]);
    let (batch, bystander) = (system.connect().await, system.connect().await);
    load(&batch).await;
    rows(&bystander, "CREATE TABLE small (k int PRIMARY KEY)").await;
    rows(&bystander, "BEGIN; INSERT INTO small VALUES (1), (2), (3), (4)").await;
    assert_eq!(rows(&bystander, "SELECT count(*) FROM small").await, ["4"]);

    let (state, message) = refusal(&batch, "UPDATE t SET v = 1").await;
    assert!(
        state == "53400" && message.contains("undo_budget") && message.contains("worker-"),
        "{message}"
    );
    rows(&bystander, "INSERT INTO small VALUES (5); COMMIT").await;
    assert_eq!(rows(&batch, "SELECT count(*) FROM small").await, ["5"]);
    assert_eq!(rows(&batch, SUMMARY).await, all(0));
    rows(&batch, "UPDATE t SET v = 1 WHERE k <= 100").await;
}

#[tokio::test]
async fn a_full_missed_change_budget_fails_nothing() {
    let system = System::start(&["--workers", "2", "--set", "missed_change_budget=1MiB"]);
    let client = system.connect().await;
    load(&client).await;
    system.kill("worker-1");
    rows(&client, "UPDATE t SET v = 1").await;
    for key in 1..=300 {
        rows(&client, &format!("UPDATE t SET note = repeat(note, 300) WHERE k = {key}")).await;
    }
    eventually("the record is within its budget", || {
        system.node("worker-0")["missed_change_bytes"]
            .as_u64()
            .is_some_and(|bytes| bytes <= 1 << 20)
    });

    system.launch("worker-1");
    system.wait_until_serving();
    system.check();
    system.kill("worker-0");
    assert_eq!(rows(&client, SUMMARY).await, all(1));
    assert_eq!(rows(&client, "SELECT count(*) FROM t WHERE length(note) > 32").await, ["300"]);
}

#[tokio::test]
async fn with_two_down_a_subquery_needs_only_the_keys_of_its_query() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    load(&client).await;
    let [lost, key] =
        [key_on(&client, "worker-0 worker-1").await, key_on(&client, "worker-2 worker-3").await];
    system.kill("worker-0");
    system.kill("worker-1");
    assert_eq!(refusal(&client, &format!("SELECT FROM t WHERE k = {lost}")).await.0, "58000");
    for query in [
        "SELECT v FROM t a WHERE k = {} AND EXISTS (SELECT FROM t WHERE k = a.k)",
        "SELECT v FROM t a WHERE k = {} AND NOT EXISTS (SELECT FROM t WHERE k = a.k AND v > 0)",
        "SELECT v FROM t WHERE k = {} AND k IN (SELECT k FROM t)",
        "SELECT (SELECT max(v) FROM t WHERE k = a.k) FROM t a WHERE k = {}",
        "SELECT b.v FROM t a, LATERAL (SELECT v FROM t WHERE k = a.k LIMIT 1) b WHERE k = {}",
        "SELECT v FROM t JOIN (VALUES ({})) wanted (k) USING (k)",
        "SELECT v FROM t WHERE k IN (VALUES ({}::bigint), ({}))",
        "SELECT v FROM t WHERE k IN (SELECT unnest(ARRAY[{}, {}]))",
        "UPDATE t a SET v = 0 WHERE k = {} AND EXISTS (SELECT FROM t WHERE k = a.k) RETURNING v",
    ] {
        // A query that is repeated gets a plan for any constants.
        for _ in 0..4 {
            assert_eq!(rows(&client, &query.replace("{}", &key.to_string())).await, ["0"]);
        }
    }
}
