//! Segments that are damaged or lost, on real processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use tokio_postgres::Client;

use crate::backup::{backup, warnings_of};
use crate::faults::{SUMMARY, all, load};
use crate::support::{System, eventually, fail, rows, succeed, understudy};

fn files_in(folder: PathBuf) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten();
    let mut files = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    files.sort();
    files
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Asks from the start of a recovery until every node serves. Each answer must be right, and may be
/// a refusal only for the first `seconds`.
async fn read_through_recovery(system: &System, client: &Client, test: &str, seconds: u64) {
    let (start, sql) = (Instant::now(), format!("SELECT count(*), sum(k) FROM t WHERE {test}"));
    loop {
        let has_recovered = system.nodes().iter().all(|node| node["state"] == "serving");
        let answer =
            tokio::time::timeout(Duration::from_secs(seconds), client.query_one(&sql, &[]));
        let (answer, waited) = (answer.await.expect("an answer"), start.elapsed().as_secs());
        match answer {
            Ok(row) => assert_eq!((row.get(0), row.get(1)), (200_000i64, 20_000_100_000i64)),
            Err(error) => {
                let code = error.code().map_or("", |state| state.code());
                assert!(["58000", "XX001"].contains(&code), "{error:?}");
                assert!(waited < seconds && !has_recovered, "after {waited} s: {error:?}");
            }
        }
        if has_recovered {
            return;
        }
        assert!(waited < 180, "some nodes still do not serve");
    }
}

impl System {
    fn segments_in(&self, worker: &str, folder: &str) -> Vec<PathBuf> {
        let mut files = files_in(self.directory_of(worker).join(folder));
        files.retain(|path| path.extension().is_some_and(|it| it == "segment"));
        files
    }

    /// Those of worker-0's own slice.
    fn first_segments(&self) -> Vec<PathBuf> {
        let segments = self.segments_in("worker-0", "slice-0");
        assert!(!segments.is_empty());
        segments
    }

    /// Its file and its offset. `crates/fallback/src/log/format.rs` has the layout.
    fn last_log_batch(&self, worker: &str) -> (PathBuf, usize) {
        let mut last = None;
        for path in files_in(self.directory_of(worker).join("log")) {
            let marker = path.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
            let marker = u64::from_str_radix(marker, 16).unwrap().to_le_bytes();
            let (bytes, mut offset) = (fs::read(&path).unwrap(), 0);
            while let Some(batch) = bytes.get(offset..).filter(|it| it.starts_with(&marker)) {
                last = Some((path.clone(), offset));
                offset += 32 + u32::from_le_bytes(batch[12..16].try_into().unwrap()) as usize;
            }
        }
        last.unwrap()
    }
}

#[tokio::test]
async fn a_copy_that_lacks_files_does_not_replace_the_good_one() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    rows(&client, "INSERT INTO t SELECT n, 1 FROM generate_series(1, 100000) n").await;
    let loaded = system.first_segments();
    rows(&client, "INSERT INTO t SELECT n, 1 FROM generate_series(100001, 200000) n").await;
    let inserted = Instant::now();
    eventually("they are merged and deleted", || !loaded.iter().any(|path| path.exists()));
    assert!(inserted.elapsed() < Duration::from_secs(40));
    sleep(Duration::from_secs(3));

    // Everything stops. The worker whose log is damaged is the first to be back.
    let workers = ["worker-0", "worker-1", "worker-2", "worker-3"];
    workers.iter().for_each(|name| system.signal(name, Signal::SIGKILL));
    eventually("they have gone", || workers.iter().all(|name| system.node(name)["pid"].is_null()));
    let (log, offset) = system.last_log_batch("worker-0");
    flip_bit(&log, offset + 33);
    system.launch("worker-0");
    sleep(Duration::from_secs(8));
    assert_ne!(system.node("worker-0")["state"], "serving");
    workers[1..].iter().for_each(|name| system.launch(name));
    read_through_recovery(&system, &client, "v = 1", 20).await;
    assert_eq!(rows(&client, SUMMARY).await, all(1));
}

#[tokio::test]
async fn a_file_that_is_damaged_on_the_survivor_is_taken_from_the_third_worker() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    system.kill("worker-1");
    load(&client).await;
    assert_eq!(system.node("worker-0")["slices_on_one_disk"], serde_json::json!([]));
    let kept = ["worker-2", "worker-3"].map(|name| system.segments_in(name, "third-copies"));
    assert!(kept.concat().iter().any(|path| path.to_str().unwrap().contains("/slice-0.")));
    system.first_segments().iter().for_each(|path| flip_bit(path, 100));
    system.launch("worker-1");
    read_through_recovery(&system, &client, "note = md5(k::text)", 16).await;
    let every_value = format!("{SUMMARY} WHERE note = md5(k::text)");
    assert_eq!(rows(&client, &every_value).await, all(0));
    system.kill("worker-0");
    assert_eq!(rows(&client, &every_value).await, all(0));
}

#[tokio::test]
async fn truncating_a_table_that_lacks_a_file_lets_the_peer_catch_up() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    load(&client).await;
    system.destroy("worker-1");
    // No merge may replace a file between the listing and its deletion.
    system.signal("worker-0", Signal::SIGSTOP);
    system.first_segments().iter().for_each(|path| fs::remove_file(path).unwrap());
    system.signal("worker-0", Signal::SIGCONT);
    system.launch("worker-1");
    truncate_and_recover(&system, &client).await;
}

/// The table must be empty throughout, and every node must serve within 30 s.
async fn truncate_and_recover(system: &System, client: &Client) {
    rows(client, "TRUNCATE t").await;
    let truncated = Instant::now();
    loop {
        let has_recovered = system.nodes().iter().all(|node| node["state"] == "serving");
        assert_eq!(rows(client, "SELECT count(*) FROM t").await, ["0"]);
        assert!(truncated.elapsed() < Duration::from_secs(30));
        if has_recovered {
            return;
        }
    }
}

#[tokio::test]
async fn an_incremental_backup_does_without_the_history_that_lacks_a_file_and_says_so() {
    backs_up_after("TRUNCATE t").await;
}

#[tokio::test]
async fn an_incremental_backup_does_without_a_dropped_table_that_lacks_a_file() {
    backs_up_after("DROP TABLE t").await;
}

async fn backs_up_after(cure: &str) {
    let (system, series) = (System::start(&["--workers", "2"]), tempfile::tempdir().unwrap());
    let (client, mut add) = (system.connect().await, backup(&system, series.path()));
    succeed(add.arg("--incremental"));
    load(&client).await;
    system.destroy("worker-1");
    for path in system.first_segments() {
        _ = fs::metadata(&path).and_then(|it| fs::write(&path, vec![0; it.len() as usize]));
    }
    rows(&client, cure).await;
    let said = warnings_of(&mut add).concat();
    assert!(said.contains("not covered, because the history of public.t"), "{said}");
}

#[tokio::test]
async fn a_converted_segment_loads_back_into_its_table() {
    let folder = tempfile::tempdir().unwrap();
    let files = format!("file_locations={}", folder.path().display());
    let system = System::start(&["--workers", "2", "--set", &files]);
    let client = system.connect().await;
    let table = "CREATE TABLE t (k int PRIMARY KEY, amount numeric, span interval, scan bytea);
        INSERT INTO t SELECT k, (k - 9) / 8.0, k * interval '1 mon 1 s', k::text::bytea
        FROM generate_series(1, 100000) k; CREATE TABLE copy (LIKE t)";
    rows(&client, table).await;
    succeed(
        understudy().arg("convert").args(system.first_segments()).arg("--to").arg(folder.path()),
    );
    let load = format!("COPY copy (k, amount, span, scan) FROM '{}/'", folder.path().display());
    rows(&client, &format!("{load} (FORMAT parquet)")).await;
    let counts =
        "SELECT count(*) > 0 FROM copy; SELECT count(*) FROM (TABLE copy EXCEPT TABLE t) x";
    assert_eq!(rows(&client, counts).await, ["t", "0"]);
}

#[tokio::test]
async fn so_it_does_after_a_salvage_and_a_segment_can_be_read_without_its_system() {
    let system = System::start(&["--workers", "2"]);
    let (client, folder) = (system.connect().await, tempfile::tempdir().unwrap());
    load(&client).await;
    system.kill("worker-0");
    rows(&client, "INSERT INTO t SELECT -n, 0, '' FROM generate_series(1, 100) n").await;
    system.destroy("worker-1");

    let (segments, mut convert) = (system.first_segments(), understudy());
    convert.arg("convert").args(&segments).arg("--to").arg(folder.path());
    assert_eq!(succeed(&mut convert).matches(".parquet: ").count(), segments.len());
    assert!(fail(&mut convert).contains("exists"));
    for parquet in files_in(folder.path().to_owned()) {
        assert!(fs::read(parquet).unwrap().ends_with(b"PAR1"));
    }

    let of_its_peer = system.segments_in("worker-0", "slice-1");
    segments.iter().chain(&of_its_peer).for_each(|path| fs::remove_file(path).unwrap());
    system.launch("worker-0");
    eventually("it is salvaged", || {
        let output = system.command("salvage").arg("--yes").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("truncated")
    });
    system.launch("worker-1");
    truncate_and_recover(&system, &client).await;
}
