//! What a salvage says, and what it leaves of the past.

use std::fs;
use std::path::{Path, PathBuf};

use super::{Aged, contents};
use crate::identity::copy;
use crate::support::{System, eventually, fail, refusal, rows, succeed, understudy};

const KEYED: &str = "k int PRIMARY KEY, n int";

#[tokio::test]
async fn as_of_gives_the_same_rows_after_a_salvage_or_none() {
    let tables = [("busy", KEYED), ("idle", KEYED)];
    let (aged, client) = Aged::with(&tables).await;
    let now = async || rows(&client, "SELECT clock_timestamp()").await.remove(0);
    let read =
        |table, time: &str| format!("SELECT sum(n) FROM {table} FOR SYSTEM_TIME AS OF '{time}'");
    let (before, original) = (now().await, rows(&client, "SELECT sum(n) FROM busy").await);
    rows(&client, "UPDATE busy SET n = 1").await;
    let between = now().await;
    assert_eq!(rows(&client, &read("busy", &between)).await, ["600"]);
    aged.salvage(0);
    let (after, half) = (now().await, rows(&client, "SELECT sum(n) FROM busy").await);
    assert!(half != original && half != ["600"]);
    rows(&client, "UPDATE idle SET n = 0; TRUNCATE busy").await;

    let (state, message) = refusal(&client, &read("busy", &between)).await;
    assert!(state == "72000" && message.contains("salvage"), "{message}");
    assert_eq!(rows(&client, &read("busy", &before)).await, original);
    assert_eq!(rows(&client, &read("idle", &between)).await, original);
    assert_eq!(rows(&client, &read("busy", &after)).await, half);
}

#[tokio::test]
async fn a_salvage_names_no_table_that_has_lost_nothing() {
    let small = |nth| format!("CREATE TABLE small_{nth} AS SELECT {nth} AS k, 0 AS n;");
    let (aged, client) =
        Aged::after(&[("t", KEYED)], &String::from_iter((0..8).map(small)), &[]).await;
    rows(&client, "UPDATE t SET n = 1").await;
    let said = aged.salvage(0);
    assert!(said.contains("may lose changes: public.t.") && !said.contains("small_"), "{said}");

    for nth in 0..8 {
        rows(&client, &format!("ALTER TABLE small_{nth} ALTER n TYPE bigint")).await;
    }
    let said = aged.salvage(1);
    assert!(!said.contains("may lack rows"), "{said}");
    for nth in 0..8 {
        assert_eq!(rows(&client, &format!("TABLE small_{nth}")).await, [format!("{nth} 0")]);
    }
}

#[tokio::test]
async fn a_newer_disk_that_returns_is_set_aside() {
    let tables = [("t", KEYED)];
    let (aged, client) = Aged::with(&tables).await;
    let (system, newer) = (&aged.system, tempfile::TempDir::new().unwrap());
    rows(&client, "CREATE TABLE loaded AS SELECT k FROM generate_series(1, 400000) k").await;
    let notes = Vec::from_iter((0..40).map(|it| format!("({it})"))).join(", ");
    rows(&client, &format!("CREATE TABLE note (f float8); INSERT INTO note VALUES {notes}")).await;
    system.check();
    let worker = &*aged.clusters[0][0];
    aged.clusters[0].iter().for_each(|it| system.kill(it));
    copy(&[worker], system.directory.path(), newer.path());
    aged.clusters[0].iter().for_each(|it| system.launch(it));
    system.wait_until_serving();
    aged.salvage(0);
    let count = async || rows(&client, "SELECT count(*) FROM loaded").await;
    let (expected, left) = (contents(&client, &tables).await, count().await);
    let aside = system.directory.path().join(worker).join("set-aside");
    assert!(!aside.exists());

    system.kill(worker);
    copy(&[worker], newer.path(), system.directory.path());
    system.launch(worker);
    system.wait_until_serving();
    system.check();
    assert!(contents(&client, &tables).await == expected && count().await == left);
    let files = Vec::from_iter(fs::read_dir(&aside).unwrap().map(|it| it.unwrap().path()));
    let folder = tempfile::TempDir::new().unwrap();
    let is_of = |path: &&PathBuf, kind| path.extension().is_some_and(|it| it == kind);
    assert_eq!(files.iter().filter(|it| is_of(it, "checkpoint")).count(), 2, "{files:?}");
    let with_rows = files.iter().filter(|it| is_of(it, "segment") || is_of(it, "checkpoint"));
    let said = succeed(understudy().arg("convert").args(with_rows).arg("--to").arg(folder.path()));
    // The type of its only column is in no other table.
    let is_of_notes = |it: &Vec<u8>| it.windows(7).any(|it| it == b"Float64");
    let converted = fs::read_dir(&folder).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    assert_eq!(converted.filter(is_of_notes).count(), 2, "{said}");
    let rows_in = |line: &str| line.rsplit(' ').nth(1).unwrap().parse::<u64>().unwrap();
    let saved: u64 = said.lines().map(rows_in).sum();
    assert!(saved + left[0].parse::<u64>().unwrap() >= 400_000, "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn as_of_gives_no_other_rows_to_a_statement_that_waits_for_a_lock_across_a_salvage() {
    let (aged, client) = Aged::with(&[("busy", KEYED), ("locked", KEYED)]).await;
    rows(&client, "UPDATE busy SET n = 1").await;
    let time = rows(&client, "SELECT clock_timestamp()").await.remove(0);
    let (mut holders, mut waiters) = (Vec::new(), Vec::new());
    for k in 1..=8 {
        let (holder, waiter) = (aged.system.connect().await, aged.system.connect().await);
        rows(&holder, &format!("BEGIN; UPDATE locked SET n = 5 WHERE k = {k}")).await;
        let sql = format!(
            "UPDATE locked SET n = (SELECT sum(n) FROM busy FOR SYSTEM_TIME AS OF '{time}')
             WHERE k = {k}"
        );
        holders.push(holder);
        waiters.push(tokio::spawn(async move { waiter.batch_execute(&sql).await }));
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(!waiters.iter().any(|it| it.is_finished()));
    aged.salvage(0);
    for holder in holders {
        // Those on the salvaged slices have lost their locks.
        _ = holder.batch_execute("COMMIT").await;
    }
    let mut codes = Vec::new();
    for waiter in waiters {
        let error = waiter.await.unwrap().expect_err("it has read half of a transaction");
        codes.push(error.code().unwrap().code().to_owned());
    }
    assert!(codes.iter().any(|it| it == "72000"), "{codes:?}");
}

/// The rows that `convert` finds in those of the directory's files whose names have `part`.
fn converted(directory: &Path, part: &str) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(files);
    files.retain(|it| it.file_name().unwrap().to_str().unwrap().contains(part));
    files.retain(|it| it.extension().is_none_or(|it| it != "partial"));
    if files.is_empty() {
        return 0;
    }
    let folder = tempfile::TempDir::new().unwrap();
    let said = succeed(understudy().arg("convert").args(files).arg("--to").arg(folder.path()));
    said.lines().map(|line| line.rsplit(' ').nth(1).unwrap().parse::<u64>().unwrap()).sum()
}

#[tokio::test]
async fn a_third_worker_that_returns_keeps_what_only_it_has() {
    let system = System::start(&["--workers", "3"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE loaded (k int PRIMARY KEY); CREATE TABLE note (k int)").await;
    system.check();
    let [survivor, third] = ["worker-1", "worker-2"].map(|it| system.directory_of(it));
    system.kill("worker-0");
    rows(&client, "INSERT INTO loaded SELECT generate_series(1, 600000)").await;
    let notes = Vec::from_iter((0..90).map(|it| format!("({it})"))).join(", ");
    rows(&client, &format!("INSERT INTO note VALUES {notes}")).await;
    system.kill("worker-2");
    system.kill("worker-1");
    // As in a directory that is kept after its worker has moved.
    let logged = converted(&survivor.join("log"), "0000");
    assert!(logged + converted(&survivor.join("checkpoints"), "slice") >= 90);
    fs::remove_dir_all(survivor).unwrap();

    system.launch("worker-0");
    eventually("its slices are described", || {
        fail(&mut system.command("salvage")).matches("newest copy is on worker-0").count() == 4
    });
    // The slices of the other two are left for worker 2.
    fail(system.command("salvage").arg("--yes"));
    system.launch("worker-2");
    system.launch("worker-1");
    system.wait_until_serving();
    let aside = third.join("set-aside");
    let left = rows(&client, "SELECT count(*) FROM loaded; SELECT count(*) FROM note").await;
    let lost = 600_090 - left.iter().map(|it| it.parse::<u64>().unwrap()).sum::<u64>();
    assert!(lost > 300_000);
    eventually("every row that was lost has been set aside", || {
        converted(&aside, ".segment") + converted(&aside, ".checkpoint") >= lost
    });
}
