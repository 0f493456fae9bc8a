//! A node whose calls to its disk block, while it goes on answering pings. The simulator cannot
//! block a thread.

use std::fs;
use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;
use tokio::time::timeout;
use tokio_postgres::{Client, NoTls};

use crate::faults::{SUMMARY, all, load};
use crate::shared_processes::SHARED;
use crate::support::{System, eventually, fail, keep_to_one_core, refusal, rows, succeed};

/// Blocks a kind of call to one node's files for as long as a file of that name is in `SWITCHES`.
/// One named `failure` fails worker 0's next write to its log. Some other writes are only retried.
const LIBRARY: &str = r#"
    #define _GNU_SOURCE
    #include <errno.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    static int is_of(int file, const char *node) {
        char link[64], path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        return readlink(link, path, sizeof path - 1) >= 0 && strstr(path, node);
    }
    static void hang(int file, const char *kind, const char *node) {
        char flag[4096];
        snprintf(flag, sizeof flag, "%s/%s", getenv("SWITCHES"), kind);
        if (access(flag, F_OK) != 0 || !is_of(file, node)) return;
        while (access(flag, F_OK) == 0) usleep(20000);
    }
    ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
        hang(file, "reads", "/worker-0/");
        hang(file, "neighbour", "/worker-3/");
        return syscall(SYS_pread64, file, bytes, length, offset);
    }
    // Nothing is ever in the page cache.
    ssize_t preadv2(int file, const void *places, int count, off_t offset, int flags) {
        return errno = EAGAIN, -1;
    }
    ssize_t write(int file, const void *bytes, size_t length) {
        hang(file, "gateway", "/gateway-0/spill/");
        return syscall(SYS_write, file, bytes, length);
    }
    ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
        char flag[4096];
        snprintf(flag, sizeof flag, "%s/failure", getenv("SWITCHES"));
        if (is_of(file, "/worker-0/log/") && unlink(flag) == 0) return errno = EIO, -1;
        hang(file, "writes", "/worker-0/");
        hang(file, "council", "/council-0/");
        return syscall(SYS_pwrite64, file, bytes, length, offset);
    }"#;

/// Far longer than any of these statements takes, so that one which hangs fails its test.
const PATIENCE: Duration = Duration::from_secs(90);

/// The folder comes first, so that the calls are released before the system is stopped.
struct Setup {
    folder: TempDir,
    system: System,
    client: Client,
    _library: TempDir,
}

impl Setup {
    async fn start() -> Setup {
        Setup::with_workers("3").await
    }

    async fn with_workers(count: &str) -> Setup {
        Setup::with(&["--workers", count]).await
    }

    async fn with(options: &[&str]) -> Setup {
        let (folder, built) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let (source, library) = (built.path().join("hang.c"), built.path().join("hang.so"));
        fs::write(&source, LIBRARY).unwrap();
        succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(&source));
        let path = folder.path().display().to_string();
        let locations = format!("file_locations={path}");
        let environment = [("LD_PRELOAD", library.display().to_string()), ("SWITCHES", path)];
        let system = System::start_in(&environment, &[options, &["--set", &locations]].concat());
        let client = system.connect().await;
        load(&client).await;
        Setup { folder, system, client, _library: built }
    }

    /// A restart empties the worker's cache, so that it must read its disk.
    fn hang_reads(&self) {
        let pid = self.system.node("worker-0")["pid"].clone();
        self.system.signal("worker-0", nix::sys::signal::Signal::SIGKILL);
        eventually("it has restarted", || {
            let now = &self.system.node("worker-0")["pid"];
            !now.is_null() && *now != pid
        });
        self.system.wait_until_serving();
        self.hang("reads");
    }

    fn hang(&self, calls: &str) {
        fs::write(self.folder.path().join(calls), "").unwrap();
    }

    async fn rows(&self, sql: &str) -> Vec<String> {
        timeout(PATIENCE, rows(&self.client, sql)).await.expect("the statement hangs")
    }
}

#[tokio::test]
async fn a_query_outlives_a_disk_whose_reads_hang() {
    let setup = Setup::start().await;
    setup.hang_reads();
    assert_eq!(setup.rows("SELECT count(*) FROM t a JOIN t b USING (note)").await, ["200000"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_outlives_a_disk_whose_reads_hang() {
    let setup = Setup::start().await;
    setup.hang_reads();
    let mut backup = setup.system.command("backup");
    backup.arg("--to").arg(setup.folder.path().join("backup"));
    let saved = tokio::task::spawn_blocking(move || succeed(&mut backup));
    timeout(PATIENCE, saved).await.expect("the backup hangs").unwrap();
}

#[tokio::test]
async fn a_load_outlives_a_disk_whose_writes_hang() {
    let setup = Setup::start().await;
    let files = format!("'{}/rows/' (FORMAT parquet)", setup.folder.path().display());
    setup.rows(&format!("COPY t TO {files}")).await;
    setup.rows("TRUNCATE t").await;
    setup.hang("writes");
    setup.rows(&format!("COPY t FROM {files}")).await;
    assert_eq!(setup.rows(SUMMARY).await, all(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_waits_for_its_gateways_disk_can_be_stopped_and_holds_up_no_other() {
    // Each pool then has few threads.
    keep_to_one_core();
    let setup = Setup::start().await;
    setup.hang("gateway");
    let spills = setup.system.directory.path().join("gateway-0/spill");
    for files in 1..=3 {
        let session = setup.system.connect().await;
        let token = session.cancel_token();
        let large = "SELECT repeat(note, 20) FROM t LIMIT 100000";
        let waiting = tokio::spawn(async move { refusal(&session, large).await.0 });
        eventually("it writes", || fs::read_dir(&spills).is_ok_and(|it| it.count() == files));
        token.cancel_query(NoTls).await.unwrap();
        assert_eq!(waiting.await.unwrap(), "57014");
    }
    let grouping = "SELECT count(*) FROM (SELECT DISTINCT k % 50000 FROM t) s";
    assert_eq!(setup.rows(grouping).await, ["50000"]);
}

/// The log of a fast disk is synced by the thread for commits itself. A worker that was only found
/// to be stuck would hold up writes for twice as long.
#[tokio::test]
async fn a_disk_that_blocks_the_thread_for_commits_is_known_for_what_it_is() {
    let setup = Setup::start().await;
    let update = async |key| setup.rows(&format!("UPDATE t SET v = 1 WHERE k = {key}")).await;
    for key in 0..300 {
        update(key).await;
    }
    setup.hang("writes");
    for key in 0..30 {
        update(key).await;
    }
    let log = setup.system.directory.path().join("logs/worker-1.log");
    eventually("the disk is blamed", || {
        fs::read_to_string(&log).unwrap().contains("worker-0, which reports that its disk has")
    });
}

/// An operator who believed it to be serving would stop another member, and with it the council.
#[tokio::test]
async fn a_council_member_whose_disk_hangs_is_shown_as_down() {
    let setup = Setup::start().await;
    setup.hang("council");
    setup.rows("UPDATE t SET v = 1 WHERE k = 1").await;
    eventually("it is down", || setup.system.node("council-0")["state"] == "down");
    assert_eq!(setup.system.node("council-0")["leader"], false);
    assert!(fail(&mut setup.system.command("restart")).contains("council-0"));
}

/// A statement that has met three crashes is ended, and one failing disk halts many workers.
#[tokio::test]
async fn a_halt_for_a_failing_disk_is_not_noted_as_a_crash() {
    let setup = Setup::start().await;
    let pid = setup.system.node("worker-0")["pid"].clone();
    fs::write(setup.folder.path().join("failure"), "").unwrap();
    for key in 0..100 {
        setup.rows(&format!("UPDATE t SET v = 1 WHERE k = {key}")).await;
    }
    eventually("it has restarted", || {
        let now = &setup.system.node("worker-0")["pid"];
        !now.is_null() && *now != pid
    });
    assert!(!setup.system.directory.path().join("run/worker-0.crashes").exists());
}

#[tokio::test]
async fn salvage_does_not_give_up_the_copy_of_a_worker_that_is_still_reading_its_log() {
    let setup = Setup::with_workers("2").await;
    let system = &setup.system;
    succeed(system.command("drain").arg("worker-1"));
    eventually("it has stopped", || system.node("worker-1")["pid"].is_null());
    fs::remove_dir_all(system.directory_of("worker-1")).unwrap();
    setup.rows("UPDATE t SET v = 1").await;
    setup.hang("reads");
    system.signal("worker-0", nix::sys::signal::Signal::SIGKILL);
    eventually("it is starting", || system.node("worker-0")["state"] == "catching_up");
    system.launch("worker-1");
    eventually("it has started", || system.node("worker-1")["log_bytes"] != 0);

    let complaint = fail(system.command("salvage").arg("--yes"));
    assert!(complaint.contains("worker-0 is running"), "{complaint}");
    fs::remove_file(setup.folder.path().join("reads")).unwrap();
    system.wait_until_serving();
    assert_eq!(setup.rows(SUMMARY).await, all(1));
}

/// Worker 3 shares the process of worker 0, and is left with the only copies of some slices.
#[tokio::test(flavor = "multi_thread")]
async fn a_hung_disk_stalls_no_other_worker_of_its_process() {
    // Each pool then has few threads.
    keep_to_one_core();
    let setup = Setup::with(&SHARED).await;
    let system = &setup.system;
    setup.hang_reads();
    let pid = system.node("worker-0")["pid"].clone();
    assert_eq!(system.node("worker-3")["pid"], pid);
    succeed(system.command("stop").arg("worker-4"));
    let notes = "SELECT count(*) FROM t WHERE length(note) = 32";
    let sessions = futures::future::join_all((0..6).map(|_| system.connect())).await;
    let asking = futures::future::join_all(sessions.iter().map(|session| rows(session, notes)));
    assert_eq!(timeout(PATIENCE, asking).await.expect("they hang"), [["200000"]; 6]);
    setup.hang("writes");
    setup.rows("UPDATE t SET v = 1").await;
    assert_eq!(setup.rows(SUMMARY).await, all(1));
    assert_ne!(system.node("worker-0")["state"], "serving");

    succeed(system.command("stop").arg("worker-0"));
    succeed(system.command("start").args(["worker-0", "worker-4"]));
    for calls in ["reads", "writes"] {
        fs::remove_file(setup.folder.path().join(calls)).unwrap();
    }
    system.wait_until_serving();
    assert_eq!([0, 3].map(|it| system.node(&format!("worker-{it}"))["pid"] == pid), [true; 2]);
    system.check();
}

#[tokio::test]
async fn a_halt_for_a_failing_disk_ends_only_that_worker_of_its_process() {
    let setup = Setup::with(&SHARED).await;
    let before = setup.system.processes();
    fs::write(setup.folder.path().join("failure"), "").unwrap();
    setup.rows("UPDATE t SET v = 1").await;
    let log = setup.system.directory.path().join("logs/supervisor.log");
    eventually("it has halted", || {
        fs::read_to_string(&log).unwrap().contains("worker-0 ended with exit status: 74")
    });
    setup.system.wait_until_serving();
    assert_eq!(setup.system.processes(), before);
    assert_eq!(fs::read_to_string(&log).unwrap().matches("ended with").count(), 1);
    assert_eq!(setup.rows(SUMMARY).await, all(1));
}

#[tokio::test]
async fn a_task_for_a_whole_process_outlives_the_hung_disk_of_one_of_its_workers() {
    outlives_a_neighbours_disk("SELECT count(*) FROM t WHERE length(note) = 32").await;
}

#[tokio::test]
async fn a_stage_for_a_whole_process_outlives_the_hung_disk_of_one_of_its_workers() {
    let notes = "SET force_plan_shape = exchanging;
        SELECT sum(n) FROM (SELECT length(note), count(*) n FROM t GROUP BY 1 LIMIT 5) s";
    outlives_a_neighbours_disk(notes).await;
}

/// The task is sent to worker 0, which answers its probes and is never evicted.
async fn outlives_a_neighbours_disk(notes: &str) {
    let setup = Setup::with(&SHARED).await;
    let system = &setup.system;
    // A restart empties its cache.
    succeed(system.command("stop").arg("worker-3"));
    system.launch("worker-3");
    system.wait_until_serving();
    setup.hang("neighbour");
    // Until its slices have been handed back, nothing reads its disk.
    let began = std::time::Instant::now();
    while system.node("worker-3")["state"] == "serving" {
        assert!(began.elapsed() < PATIENCE, "its disk is never read");
        assert_eq!(setup.rows(notes).await, ["200000"]);
    }
    assert_eq!(setup.rows(notes).await, ["200000"]);
    assert_eq!(system.node("worker-0")["state"], "serving");
}
