//! The loss of a slice's only current copy, on real processes.

use std::time::Duration;

use futures::StreamExt;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::{AsyncMessage, NoTls};

use crate::faults::{SUMMARY, all, key_on, load};
use crate::support::{System, eventually, fail, refusal, rows, succeed};

impl System {
    pub fn destroy(&self, name: &str) {
        self.kill(name);
        std::fs::remove_dir_all(self.directory_of(name)).unwrap();
    }
}

#[tokio::test]
async fn an_evicted_worker_and_a_third_bring_back_what_a_destroyed_survivor_committed() {
    let system = System::start(&["--workers", "4"]);
    let (client, open) = (system.connect().await, system.connect().await);
    load(&client).await;
    let (own, peers) =
        (key_on(&client, "worker-0 worker-1").await, key_on(&client, "worker-1 worker-0").await);

    // It is evicted though nothing is wrong with its disk, and misses a batch, with its files, and
    // small commits.
    system.signal("worker-0", Signal::SIGSTOP);
    rows(&client, "UPDATE t SET v = 1").await;
    rows(&client, &format!("UPDATE t SET note = 'missed' WHERE k IN ({own}, {peers})")).await;
    rows(&open, &format!("BEGIN; UPDATE t SET note = note || ', then locked' WHERE k = {own}"))
        .await;
    system.destroy("worker-1");
    system.signal("worker-0", Signal::SIGCONT);

    eventually("it has taken over", || system.node("worker-0")["state"] == "serving");
    rows(&open, "COMMIT").await;
    assert_eq!(rows(&client, SUMMARY).await, all(1));
    let notes = rows(&client, "SELECT note FROM t WHERE note LIKE 'missed%' ORDER BY note").await;
    assert_eq!(notes, ["missed", "missed, then locked"]);

    system.launch("worker-1");
    system.wait_until_serving();
    system.check();
}

#[tokio::test]
async fn a_batch_past_the_budget_outlives_the_survivor() {
    let system = System::start(&["--workers", "3", "--set", "missed_change_budget=1MiB"]);
    let client = system.connect().await;
    load(&client).await;
    system.kill("worker-0");
    rows(&client, "UPDATE t SET v = 1, note = md5(note) || md5(note || 'a') || md5(note || 'b')")
        .await;
    assert_eq!(system.node("worker-1")["slices_on_one_disk"], serde_json::json!([]));
    system.destroy("worker-1");
    system.launch("worker-0");
    eventually("it has taken over", || system.node("worker-0")["state"] == "serving");
    assert_eq!(rows(&client, SUMMARY).await, all(1));
}

#[tokio::test]
async fn a_write_that_can_have_no_second_disk_is_refused() {
    let system = System::start(&["--workers", "3"]);
    let client = system.connect().await;
    load(&client).await;
    let key = key_on(&client, "worker-1 worker-0").await;
    let (read, write) = (
        format!("SELECT v FROM t WHERE k = {key}"),
        format!("UPDATE t SET v = v + 1 WHERE k = {key}"),
    );
    system.kill("worker-0");
    rows(&client, &write).await;
    system.kill("worker-2");
    let (code, message) = refusal(&client, &write).await;
    assert!(code == "58000" && message.contains("worker-1 alone"), "{code}: {message}");
    assert_eq!(rows(&client, &read).await, ["1"]);
    system.launch("worker-2");
    eventually("it has a third worker", || {
        system.node("worker-1")["slices_on_one_disk"] == serde_json::json!([])
    });
    rows(&client, &write).await;
    assert_eq!(rows(&client, &read).await, ["2"]);
}

#[tokio::test]
async fn in_a_system_of_two_one_disk_is_shown_and_the_newest_copy_can_be_salvaged() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    load(&client).await;
    let read = format!("SELECT v FROM t WHERE k = {}", key_on(&client, "worker-0 worker-1").await);
    assert!(succeed(&mut system.command("salvage")).contains("nothing to salvage"));

    system.kill("worker-0");
    rows(&client, "UPDATE t SET v = 1, note = md5(note) || md5(note || 'a') || md5(note || 'b')")
        .await;
    assert_eq!(
        system.node("worker-1")["slices_on_one_disk"],
        serde_json::json!(["slice-0", "slice-1"])
    );
    assert!(
        succeed(&mut system.command("status"))
            .contains("slice-0, slice-1 are on one disk only, worker-1's")
    );

    system.launch("worker-0");
    system.wait_until_serving();
    assert_eq!(system.node("worker-1")["slices_on_one_disk"], serde_json::json!([]));

    system.kill("worker-0");
    rows(&client, "UPDATE t SET v = 2").await;
    system.destroy("worker-1");
    system.launch("worker-0");
    eventually("it has started", || system.node("worker-0")["current_copies"] == 0);
    assert_eq!(refusal(&client, &read).await.0, "58000");

    let plan = fail(&mut system.command("salvage"));
    assert!(
        plan.contains("The newest copy is on worker-0") && plan.contains("WOULD BE LOST"),
        "{plan}"
    );
    assert_eq!(refusal(&client, &read).await.0, "58000");
    succeed(system.command("salvage").arg("--yes"));
    assert_eq!(rows(&client, &read).await, ["1"]);

    system.launch("worker-1");
    system.wait_until_serving();
    rows(&client, "UPDATE t SET v = 3").await;
    assert_eq!(rows(&client, SUMMARY).await, all(3));
    system.check();
}

#[tokio::test]
async fn in_a_system_of_two_a_commit_to_one_disk_comes_with_a_warning() {
    let system = System::start(&["--workers", "2"]);
    let (client, mut connection) = tokio_postgres::connect(&system.url(), NoTls).await.unwrap();
    let (sender, notices) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
        while let Some(Ok(AsyncMessage::Notice(notice))) = messages.next().await {
            _ = sender.send(format!("{}: {}", notice.severity(), notice.message()));
        }
    });
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    assert_eq!(notices.try_iter().count(), 0);

    system.kill("worker-0");
    // It needs both slices, so the gateway has heard of the failover by its end.
    rows(&client, "INSERT INTO t SELECT generate_series(2, 100)").await;
    let warning = notices.try_recv().unwrap();
    assert!(warning.starts_with("WARNING: this commit may be on one disk only, worker-1's"));
    rows(&client, "SELECT count(*) FROM t").await;
    assert_eq!(notices.try_iter().count(), 0);
}

#[tokio::test]
async fn in_a_system_of_two_a_salvage_keeps_a_commit_from_just_before_its_copy_stopped() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY)").await;
    // Asking for it later would give the commit time to be settled.
    let pid = Pid::from_raw(system.node("worker-0")["pid"].as_i64().unwrap() as i32);
    rows(&client, "INSERT INTO t VALUES (1), (2), (3), (4)").await;
    kill(pid, Signal::SIGKILL).unwrap();
    // The survivor logs the outcome, and later commits carry the gateway's reports to the council.
    for _ in 0..10 {
        rows(&client, "INSERT INTO t SELECT max(k) + 1 FROM t").await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    system.destroy("worker-1");
    system.launch("worker-0");
    eventually("it has started", || system.node("worker-0")["current_copies"] == 0);
    succeed(system.command("salvage").arg("--yes"));
    assert_eq!(rows(&client, "SELECT k FROM t ORDER BY k").await, ["1", "2", "3", "4"]);
}

#[tokio::test]
async fn no_gateway_keeps_in_its_cache_the_rows_that_a_salvage_gave_up() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store AS SELECT n AS id, 0 AS v FROM generate_series(1, 100) n;
        CREATE TABLE sale AS SELECT n % 100 + 1 AS id FROM generate_series(1, 100000) n; ANALYZE";
    rows(&client, tables).await;
    system.kill("worker-0");
    rows(&client, "UPDATE store SET v = 1").await;
    let join = "SELECT max(v) FROM sale JOIN store USING (id)";
    for _ in 0..3 {
        assert_eq!(rows(&client, join).await, ["1"]);
    }
    system.destroy("worker-1");
    system.launch("worker-0");
    eventually("it has started", || system.node("worker-0")["current_copies"] == 0);
    succeed(system.command("salvage").arg("--yes"));
    assert_eq!(rows(&client, join).await, ["0"]);
}

#[tokio::test]
async fn a_read_that_is_waiting_for_its_slice_is_answered_after_a_salvage() {
    let system = System::start(&["--workers", "2"]);
    let (client, earlier) = (system.connect().await, system.connect().await);
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)").await;
    rows(&client, "INSERT INTO t SELECT generate_series(2, 100), 0").await;
    system.kill("worker-0");
    rows(&client, "UPDATE t SET v = 1").await;
    let read = "SELECT v FROM t WHERE k = 1";
    assert_eq!(rows(&earlier, &format!("BEGIN; {read}")).await, ["1"]);
    system.destroy("worker-1");
    system.launch("worker-0");
    eventually("it has started", || system.node("worker-0")["current_copies"] == 0);

    let salvage = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        succeed(system.command("salvage").arg("--yes"));
    };
    match tokio::join!(client.query_one(read, &[]), salvage).0 {
        Ok(row) => assert_eq!(row.get::<_, i32>(0), 0),
        // On a slow machine it gives up before the salvage.
        Err(error) => assert_eq!(error.code().unwrap().code(), "58000", "{error:?}"),
    }
    let (state, message) = refusal(&earlier, read).await;
    assert!(state == "72000" && message.contains("salvaged"), "{message}");
}

#[tokio::test]
async fn a_streamed_query_that_is_waiting_for_its_slices_is_answered_after_a_salvage() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT n AS k, 0 AS v FROM generate_series(1, 100000) n")
        .await;
    system.kill("worker-0");
    rows(&client, "UPDATE t SET v = 1").await;
    system.destroy("worker-1");
    system.launch("worker-0");
    eventually("it has started", || system.node("worker-0")["current_copies"] == 0);

    let salvage = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        succeed(system.command("salvage").arg("--yes"));
    };
    match tokio::join!(client.query_one("SELECT count(*), max(v) FROM t", &[]), salvage).0 {
        Ok(row) => assert_eq!((row.get::<_, i64>(0), row.get::<_, i32>(1)), (100_000, 0)),
        // On a slow machine it gives up before the salvage.
        Err(error) => assert_eq!(error.code().unwrap().code(), "58000", "{error:?}"),
    }
}
