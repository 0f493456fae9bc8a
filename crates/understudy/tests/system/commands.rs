//! `up`, `status`, `start`, `down` and `check`, and what they say when misused.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::support::{System, eventually, fail, free_port, refusal, rows, succeed, understudy};

const TABLE: &str = "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t SELECT n, n FROM \
                     generate_series(1, 1000) AS n";

#[tokio::test]
async fn a_system_is_reopened_with_its_rows() {
    let system = System::start(&["--workers", "5", "--gateways", "2"]);
    let status = system.status();
    assert_eq!(status["sql"][0], system.url());
    assert_eq!(status["sql"].as_array().unwrap().len(), 2);
    assert_eq!(system.nodes().len(), 3 + 2 + 5);
    assert_eq!(system.nodes().iter().filter(|node| node["leader"] == true).count(), 1);
    assert_eq!(system.node("worker-4")["cluster"], 1);
    rows(&system.connect().await, TABLE).await;

    assert!(fail(&mut system.command("up")).contains("is in use"));
    system.signal("worker-0", Signal::SIGSTOP);
    assert_eq!(system.node("worker-0")["state"], "down");
    succeed(&mut system.command("down"));
    assert!(system.nodes().iter().all(|node| node["pid"].is_null() && node["state"] == "down"));

    assert!(fail(system.command("up").args(["--workers", "6"])).contains("worker count of 5"));
    succeed(system.command("up").arg("--detach"));
    assert_eq!(
        rows(&system.connect().await, "SELECT count(*), sum(v) FROM t").await,
        ["1000 500500"]
    );
    system.check();
}

#[test]
fn a_node_that_dies_is_restarted() {
    let system = System::start_restarting(&["--workers", "2"]);
    for name in ["worker-1", "gateway-0", "council-2"] {
        let before = system.node(name)["pid"].clone();
        system.signal(name, Signal::SIGKILL);
        eventually("it has a new process", || {
            system.node(name)["pid"].as_i64().is_some_and(|pid| before != pid)
        });
        system.wait_until_serving();
    }
}

#[test]
fn a_node_waits_for_what_its_dying_predecessor_still_holds() {
    let system = System::start(&["--workers", "2"]);
    system.kill("gateway-0");
    let mut port = None;
    eventually("the port is free", || {
        port = TcpListener::bind(("127.0.0.1", system.port)).ok();
        port.is_some()
    });
    system.launch("gateway-0");
    // Its console is the last thing that it starts before it wants the port.
    let console = system.status()["console"].as_str().unwrap().replace("http://", "");
    eventually("it has come that far", || TcpStream::connect(&console).is_ok());
    std::thread::sleep(Duration::from_secs(1));
    drop(port);
    system.wait_until_serving();
}

#[tokio::test]
async fn a_worker_returns_on_its_own_disk_and_on_an_empty_one() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, TABLE).await;
    system.kill("worker-1");
    rows(&client, "UPDATE t SET v = v + 1").await;
    assert!(system.node("worker-0")["missed_change_bytes"].as_u64().unwrap() > 0);
    assert!(fail(&mut system.command("check")).contains("worker-1"));
    system.launch("worker-1");
    system.wait_until_serving();

    system.kill("worker-2");
    std::fs::remove_dir_all(system.node("worker-2")["dir"].as_str().unwrap()).unwrap();
    rows(&client, "DELETE FROM t WHERE k > 500").await;
    system.launch("worker-2");
    system.wait_until_serving();
    system.check();

    system.kill("worker-0");
    assert_eq!(rows(&client, "SELECT count(*), sum(v) FROM t").await, ["500 125750"]);
}

#[tokio::test]
async fn two_down_in_a_cluster_refuses_only_the_rows_on_both() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, TABLE).await;
    system.kill("worker-0");
    system.kill("worker-1");
    let mut refused = false;
    for key in 1..=60 {
        let workers = rows(
            &client,
            &format!("SELECT primary_worker, fallback_worker FROM understudy.locate('t', {key})"),
        )
        .await;
        let update = format!("UPDATE t SET v = v + 1 WHERE k = {key} RETURNING v");
        if !(workers[0].contains("worker-0") && workers[0].contains("worker-1")) {
            assert_eq!(rows(&client, &update).await, [(key + 1).to_string()]);
        } else if !std::mem::replace(&mut refused, true) {
            let (state, message) = refusal(&client, &update).await;
            assert!(
                state == "58000" && message.contains("worker-0") && message.contains("worker-1"),
                "{message}"
            );
        }
    }
    assert!(refused);
    assert_eq!(refusal(&client, "SELECT count(*) FROM t").await.0, "58000");
}

#[tokio::test]
async fn with_two_down_a_query_needs_only_the_rows_of_a_small_table_that_it_names() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, TABLE).await;
    rows(&client, "CREATE TABLE sale (k int, n int, PRIMARY KEY (k, n)) DISTRIBUTED BY (k)").await;
    rows(&client, "INSERT INTO sale SELECT n % 40, n FROM generate_series(1, 400000) n").await;
    let mut elsewhere = None;
    for key in 1..40 {
        let located = format!("SELECT primary_worker FROM understudy.locate('t', {key})");
        if rows(&client, &located).await == ["worker-3"] {
            elsewhere = Some(key);
        }
    }
    let key = elsewhere.unwrap();
    system.kill("worker-0");
    system.kill("worker-1");
    let both =
        format!("SELECT (SELECT v FROM t WHERE k = {key}), count(*) FROM sale WHERE k = {key}");
    assert_eq!(rows(&client, &both).await, [format!("{key} 10000")]);
}

/// The kernel's count cannot be raised, so the test lowers the one that was last accounted for.
#[test]
fn a_kill_for_memory_that_takes_the_supervisor_too_is_noted_as_a_crash() {
    let system = System::start(&["--workers", "2"]);
    let run_file = |name| system.directory.path().join("run").join(name);
    succeed(&mut system.command("down"));
    assert!(!run_file("worker-0.crashes").exists());
    std::fs::write(run_file("memory-kills"), "-1").unwrap();
    succeed(system.command("up").arg("--detach"));
    assert!(run_file("worker-0.crashes").exists());
}

#[test]
fn misuse_is_named() {
    let directory = TempDir::new().unwrap();
    let complaint =
        |arguments: &[&str]| fail(understudy().args(arguments).arg("--dir").arg(directory.path()));
    let taken = TcpListener::bind(("127.0.0.1", free_port())).unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    assert!(
        complaint(&["up", "--port", &port]).contains(&format!("cannot listen on 127.0.0.1:{port}"))
    );
    assert!(
        complaint(&["up", "--set", "undo_budgie=1GiB"]).contains("unknown setting \"undo_budgie\"")
    );
    assert!(
        complaint(&["up", "--set", "undo_budget=1KiB"]).contains("undo_budget must be at least")
    );
    assert!(
        complaint(&["up", "--set", "worker_memory=lots"]).contains("worker_memory must be a size")
    );
    assert!(complaint(&["up", "--workers", "1"]).contains("at least 2 workers"));
    assert!(complaint(&["up", "--cluster-size", "17"]).contains("2 to 16"));
    assert!(complaint(&["start", "worker"]).contains("not a node's name"));
    assert!(complaint(&["status"]).contains("there is no system"));
}
