//! What a salvage says, and what it leaves of the past.

use std::fs;

use super::{Aged, contents};
use crate::identity::copy;
use crate::support::{refusal, rows, succeed, understudy};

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
    let is_of = |path: &&std::path::PathBuf, kind| path.extension().is_some_and(|it| it == kind);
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
