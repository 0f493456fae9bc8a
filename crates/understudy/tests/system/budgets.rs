//! The disk and the memory that a batch may use: how they are shown, what fails when they run out,
//! and their return.

use std::path::Path;
use std::process::Command;

use futures::future::join_all;
use nix::sys::statvfs::statvfs;

use crate::batch::{ROWS, load};
use crate::stopping::Nodes;
use crate::support::{System, eventually, refusal, rows, succeed};

/// A setting by which more than the reserve is free, and less than twice it.
pub fn two_thirds_reserved() -> String {
    let disk = statvfs(&std::env::temp_dir()).unwrap();
    format!("disk_reserve={}", disk.blocks_available() * disk.fragment_size() / 3 * 2)
}

impl System {
    pub fn segment_files(&self) -> usize {
        self.segment_sizes().len()
    }

    pub fn segment_sizes(&self) -> Vec<u64> {
        fn sizes(path: &Path) -> Vec<u64> {
            match std::fs::read_dir(path) {
                Ok(entries) => entries.flatten().flat_map(|entry| sizes(&entry.path())).collect(),
                Err(_) if path.extension().is_some_and(|extension| extension == "segment") => {
                    Vec::from_iter(path.metadata().map(|file| file.len()))
                }
                Err(_) => Vec::new(),
            }
        }
        sizes(self.directory.path())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_space_of_a_batch_is_shown_and_comes_back() {
    let system = System::start(&["--workers", "2", "--set", "history_retention=0"]);
    let (batch, watcher) = (system.connect().await, system.connect().await);
    load(&batch).await;
    let is_tidy = || {
        system.total("undo_bytes") == 0 && system.segment_files() as u64 == system.total("segments")
    };
    eventually("the load has settled", is_tidy);
    let stored_bytes = system.total("stored_bytes");

    rows(&batch, "BEGIN; UPDATE t SET v = 1").await;
    let shown = format!(
        "SELECT sum(journal_bytes) BETWEEN 1 AND {ROWS}, sum(pinned_bytes), min(undecided_bytes) \
         > 0, \
         bool_and(undo_bytes = journal_bytes + pinned_bytes), min(log_bytes) > 0 FROM \
         understudy.journals"
    );
    assert_eq!(rows(&watcher, &shown).await, [format!("t {stored_bytes} t t t")]);

    rows(&batch, "ROLLBACK").await;
    eventually("undo is under way or over", || system.total("unswept_bytes") > 0 || is_tidy());
    eventually("the files are gone", is_tidy);
    let left = "SELECT sum(files_left), sum(bytes_left), sum(dead_rows) FROM understudy.cleanup";
    assert_eq!(rows(&watcher, left).await, ["0 0 0"]);
    assert_eq!(system.total("stored_bytes"), stored_bytes);

    rows(&batch, "UPDATE t SET v = 1").await;
    eventually("the before-images are gone", is_tidy);
    assert!(system.total("stored_bytes") < stored_bytes * 3 / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filling_disk_fails_the_batch_and_no_bystander() {
    let system = System::start(&["--workers", "2", "--set", &two_thirds_reserved()]);
    let (batch, bystander) = (system.connect().await, system.connect().await);
    rows(&bystander, "CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    rows(&bystander, "BEGIN; INSERT INTO t SELECT -n, 0 FROM generate_series(1, 100) n").await;

    rows(&batch, "BEGIN; INSERT INTO t VALUES (0, 0)").await;
    let (state, message) =
        refusal(&batch, &format!("INSERT INTO t SELECT generate_series(1, {ROWS}), 0")).await;
    assert!(
        state == "53100" && message.contains("disk_reserve") && message.contains("worker-"),
        "{message}"
    );
    rows(&bystander, "INSERT INTO t VALUES (0, 1); COMMIT").await;
    assert_eq!(rows(&batch, "ROLLBACK; SELECT count(*), sum(v) FROM t").await, ["101 1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_joins_tables_that_are_larger_than_memory() {
    const MANY: u64 = 30 * ROWS;
    let system = System::start(&["--workers", "2", "--set", "worker_memory=64MiB"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k bigint PRIMARY KEY, v int, note text)").await;
    rows(
        &client,
        &format!("INSERT INTO t SELECT n, 0, md5(n::text) FROM generate_series(1, {MANY}) AS n"),
    )
    .await;
    rows(&client, "CREATE TABLE staged DISTRIBUTED BY (k) AS SELECT k + 10 AS k, note FROM t")
        .await;
    let update = "UPDATE t SET v = v + 1, note = staged.note FROM staged WHERE staged.k = t.k";
    assert_eq!(client.execute(update, &[]).await.unwrap(), MANY - 10);
    let upsert =
        "INSERT INTO t SELECT k, 5, note FROM staged ON CONFLICT (k) DO UPDATE SET v = t.v + 1";
    assert_eq!(client.execute(upsert, &[]).await.unwrap(), MANY);
    let counts = rows(&client, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(counts, ["0 10".to_owned(), format!("2 {}", MANY - 10), "5 10".to_owned()]);
}

#[tokio::test]
async fn gathered_texts_and_windows_are_charged_to_memory() {
    let memory = ["--set", "worker_memory=64MiB", "--set", "gateway_memory=64MiB"];
    let system = System::start(&[&["--workers", "2"], &memory[..]].concat());
    let client = system.connect().await;
    let texts = "(SELECT n, repeat('x', 200) || n AS s FROM generate_series(1, 1000000) n) texts";
    for result in [
        "length(string_agg(s, ','))",
        "last_value(s) OVER (ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW)",
        "array_agg(n) OVER (PARTITION BY n / 50000)",
    ] {
        assert_eq!(
            refusal(&client, &format!("SELECT {result} FROM {texts}")).await.0,
            "53200",
            "{result}"
        );
    }
    // Only one partition need be held, and a percentile is not copied for each row that it is
    // compared with.
    let sql = "SELECT min(size) FROM (SELECT count(*) OVER (PARTITION BY (n - 1) / 1000) AS size \
        FROM generate_series(1, 3000000) n) sizes";
    assert_eq!(rows(&client, sql).await, ["1000"]);
    let sql = "WITH numbers AS (SELECT n FROM generate_series(1, 50000) n) \
        SELECT count(*) FROM numbers WHERE n > (SELECT percentile_disc(0.9) WITHIN GROUP (ORDER \
        BY n) FROM numbers)";
    assert_eq!(rows(&client, sql).await, ["5000"]);
}

#[tokio::test]
async fn percentiles_and_modes_of_more_values_than_fit_in_memory() {
    let memory = ["--set", "worker_memory=64MiB", "--set", "gateway_memory=64MiB"];
    let system = System::start(&[&["--workers", "2"], &memory[..]].concat());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k bigint PRIMARY KEY, v bigint)").await;
    let values = "SELECT n, n * 7919 % 4000000 FROM generate_series(1::bigint, 4000001) n";
    rows(&client, &format!("INSERT INTO t {values}")).await;
    for (aggregate, expected) in [
        ("percentile_cont(0.5)", "1999999"),
        ("percentile_disc(0.75)", "2999999"),
        ("mode()", "7919"),
    ] {
        let sql = format!("SELECT {aggregate} WITHIN GROUP (ORDER BY v) FROM t");
        assert_eq!(rows(&client, &sql).await, [expected], "{aggregate}");
    }
}

const SELF_JOIN: &str = "SELECT count(*), max(a.note || b.note) FROM t a JOIN t b USING (k)";

async fn load_notes(system: &System, count: u64) {
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k bigint PRIMARY KEY, note text)").await;
    rows(
        &client,
        &format!("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, {count}) AS n"),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_of_large_joins_queues_and_spills_with_few_descriptors() {
    const MANY: u64 = 10 * ROWS;
    let system = System::start(&["--workers", "2", "--set", "worker_memory=48MiB"]);
    load_notes(&system, MANY).await;
    for worker in ["worker-0", "worker-1"] {
        let pid = system.node(worker)["pid"].to_string();
        succeed(Command::new("prlimit").args(["--nofile=128", "--pid", &pid]));
    }
    let ask = async |_| rows(&system.connect().await, SELF_JOIN).await;
    for answer in join_all((0..12).map(ask)).await {
        assert!(answer[0].starts_with(&format!("{MANY} ffff")), "{answer:?}");
    }
    eventually("the spilled rows are gone", || {
        std::fs::read_dir(system.directory.path().join("worker-0/spill")).unwrap().next().is_none()
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_would_spill_into_the_reserve_is_refused_and_no_bystander() {
    let system = System::start(&["--workers", "2", "--set", "worker_memory=48MiB"]);
    load_notes(&system, 10 * ROWS).await;
    succeed(&mut system.command("down"));
    let port = system.port.to_string();
    succeed(system.command("up").args([
        "--detach",
        "--port",
        &port,
        "--set",
        &two_thirds_reserved(),
    ]));

    let client = system.connect().await;
    let (state, message) = refusal(&client, SELF_JOIN).await;
    assert!(
        state == "53100" && message.contains("disk_reserve") && message.contains("worker-"),
        "{message}"
    );
    rows(&client, "INSERT INTO t VALUES (0, 'there is room for this')").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_cannot_spill_on_one_worker_runs_on_the_others() {
    const MANY: u64 = 10 * ROWS;
    let system = System::start(&["--workers", "2", "--set", "worker_memory=48MiB"]);
    load_notes(&system, MANY).await;
    let client = system.connect().await;
    let block = |worker: &str| {
        let spills = system.directory.path().join(worker).join("spill");
        _ = std::fs::remove_dir_all(&spills);
        std::fs::write(spills, "no directory can be made here").unwrap();
    };
    block("worker-0");
    let answer = rows(&client, SELF_JOIN).await;
    assert!(answer[0].starts_with(&format!("{MANY} ffff")), "{answer:?}");
    block("worker-1");
    assert_eq!(refusal(&client, SELF_JOIN).await.0, "58030");
}

/// Changes one bit in the next long read of a file whose path has the target of the link `FLIP` in
/// it, and then removes the link.
const FLIPPING: &str = r#"
    #define _GNU_SOURCE
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    static ssize_t flipped(int file, char *bytes, ssize_t length) {
        char link[64], part[64] = {0}, path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        if (length > 4096 && readlink(getenv("FLIP"), part, 63) > 0
            && readlink(link, path, 4095) > 0 && strstr(path, part) && !unlink(getenv("FLIP")))
            bytes[length / 2] ^= 1;
        return length;
    }
    ssize_t read(int file, void *bytes, size_t length) {
        return flipped(file, bytes, syscall(SYS_read, file, bytes, length));
    }
    ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
        return flipped(file, bytes, syscall(SYS_pread64, file, bytes, length, offset));
    }"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_temporary_file_costs_only_another_attempt() {
    const MANY: u64 = 10 * ROWS;
    let folder = tempfile::tempdir().unwrap();
    let [source, library, link] = ["flip.c", "flip.so", "link"].map(|it| folder.path().join(it));
    std::fs::write(&source, FLIPPING).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(&source));
    let environment = [("LD_PRELOAD", &library), ("FLIP", &link)];
    let system = System::start_in(
        &environment.map(|(name, path)| (name, path.display().to_string())),
        &["--workers", "2", "--set", "worker_memory=48MiB"],
    );
    load_notes(&system, MANY).await;
    let client = system.connect().await;
    let is_intact = "count(*) FILTER (WHERE note = md5(k::text))";
    let joined = "SELECT k, greatest(a.note, b.note) AS note FROM t a JOIN t b USING (k)";
    let drawn = "WITH d AS (SELECT *, random() AS r FROM t)
        SELECT * FROM d WHERE r < 0.5 UNION ALL SELECT * FROM d WHERE r >= 0.5";
    // A join's partitions, materialized rows, and those rows deposited at the gateway.
    for (node, shape, query) in [
        ("worker-0", "none", joined),
        ("worker-1", "none", drawn),
        ("gateway-0", "spooling", drawn),
    ] {
        rows(&client, &format!("SET force_plan_shape = {shape}")).await;
        std::os::unix::fs::symlink(format!("/{node}/spill/"), &link).unwrap();
        let intact = rows(&client, &format!("SELECT {is_intact} FROM ({query}) found")).await;
        assert!(!link.is_symlink(), "{node} read no temporary file");
        assert_eq!(intact, [MANY.to_string()], "on {node}");
    }
}

/// Only one worker has a row of the join's first side. Half of the second side is for that row, and
/// most of the rest, some 75 MB, is for workers that have no use for it.
#[tokio::test(flavor = "multi_thread")]
async fn rows_are_not_spilled_for_tasks_that_have_ended_without_reading_them() {
    let system = System::start(&["--workers", "4", "--set", "worker_memory=128MiB"]);
    load_notes(&system, 200_000).await;
    let client = system.connect().await;
    let spilled = || -> u64 {
        let folders = (0..4).map(|n| system.directory.path().join(format!("worker-{n}/spill")));
        let files = folders.filter_map(|folder| std::fs::read_dir(folder).ok()).flatten();
        files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
    };
    let declare = "DECLARE c NO SCROLL CURSOR FOR
        SELECT wide FROM (SELECT k FROM t WHERE md5(note) = md5(md5('1'))) a LEFT JOIN
        (SELECT greatest(k * (k % 2), 1) AS k, repeat(note, 32) AS wide FROM t OFFSET 0) b
        USING (k)";
    for shape in ["exchanging", "relaying"] {
        rows(&client, &format!("SET force_plan_shape = {shape}")).await;
        rows(&client, &format!("BEGIN; {declare}; MOVE 1 IN c")).await;
        // The other three tasks end meanwhile.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let nodes = Nodes::of(&system);
        let settled = async { while !nodes.are_idle().await {} };
        tokio::time::timeout(std::time::Duration::from_secs(60), settled).await.unwrap();
        let before = spilled();
        rows(&client, "MOVE 75000 IN c").await;
        let after = spilled();
        assert!(after < before + (20 << 20), "{shape}: {before} bytes grew to {after}");
        assert!(after < 40 << 20, "{shape}: {after} bytes in all");
        assert_eq!(rows(&client, "FETCH ALL FROM c; COMMIT").await.len(), 25_000);
    }
}
