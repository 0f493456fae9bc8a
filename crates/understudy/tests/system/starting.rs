//! A node that cannot start is reported, and leaves the other nodes of its machine running.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::support::{System, fail, rows, succeed, understudy};

/// A stopped system that has rows, and a plain file where one worker's directory should be.
async fn with_an_unusable_directory() -> System {
    let system = System::start(&["--workers", "4"]);
    let fill = "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)";
    rows(&system.connect().await, fill).await;
    succeed(&mut system.command("down"));
    let directory = system.directory.path().join("worker-2");
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::write(&directory, "not a directory").unwrap();
    system
}

fn assert_names_the_worker_and_the_cause(complaint: &str) {
    assert!(
        complaint.contains("worker-2 stopped as it started: cannot use the directory"),
        "{complaint}"
    );
    assert!(
        complaint.contains("worker-2 could not start. The other nodes are running"),
        "{complaint}"
    );
}

async fn assert_serves_and_takes_the_worker_back(system: &System) {
    let change = "UPDATE t SET k = k + 1000; SELECT count(*), min(k) FROM t";
    assert_eq!(rows(&system.connect().await, change).await, ["1000 1001"]);
    assert_eq!(system.node("worker-2")["state"], "down");
    std::fs::remove_file(system.directory.path().join("worker-2")).unwrap();
    system.wait_until_serving();
    system.check();
}

#[tokio::test]
async fn a_detached_system_runs_without_a_worker_that_cannot_start() {
    let system = with_an_unusable_directory().await;
    assert_names_the_worker_and_the_cause(&fail(system.command("up").arg("--detach")));
    assert_serves_and_takes_the_worker_back(&system).await;
}

#[tokio::test]
async fn a_system_in_the_foreground_runs_without_a_worker_that_cannot_start() {
    let system = with_an_unusable_directory().await;
    let mut up = system.command("up").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut errors, mut complaint) = (BufReader::new(up.stderr.take().unwrap()), String::new());
    while !complaint.contains("could not start") && errors.read_line(&mut complaint).unwrap() > 0 {}
    assert_names_the_worker_and_the_cause(&complaint);
    assert_serves_and_takes_the_worker_back(&system).await;
    assert_eq!(up.try_wait().unwrap(), None);
    succeed(&mut system.command("down"));
    up.wait().unwrap();
}

#[test]
fn up_gives_the_cause_if_no_node_can_start_and_none_is_restarted() {
    let system = System::start(&["--workers", "2"]);
    let nodes = ["council-0", "council-1", "council-2", "gateway-0", "worker-0", "worker-1"];
    succeed(&mut system.command("down"));
    for node in nodes {
        std::fs::write(system.directory.path().join(node).join("format-1"), "").unwrap();
    }
    let complaint = fail(system.command("up").args(["--detach", "--no-restart"]));
    assert!(complaint.contains("was written in format 1"), "{complaint}");
    let complaint = fail(system.command("up").arg("--detach"));
    assert!(complaint.contains("no node could start"), "{complaint}");
}

#[test]
fn a_plan_has_a_council_of_five_wherever_there_are_five_machines() {
    for (machines, members) in [("2", 1), ("4", 3), ("5", 5), ("8", 5)] {
        let shape = ["--machines", machines, "--workers", "40", "--data", "1TB"];
        let plan = succeed(understudy().arg("plan").args(shape));
        assert_eq!(plan.matches("councils = 1").count(), members, "{plan}");
        assert!(plan.contains(&format!("A council of {members}")), "{plan}");
    }
}

#[test]
fn a_plan_has_gateways_on_only_some_of_many_machines() {
    for (machines, gateways) in [("5", 5), ("40", 16)] {
        let shape = ["--machines", machines, "--workers", "40", "--data", "1TB"];
        let plan = succeed(understudy().arg("plan").args(shape));
        assert_eq!(plan.matches("gateways = 1").count(), gateways, "{plan}");
    }
}

#[test]
fn a_plan_gives_the_workers_of_each_machine_one_process() {
    let shape = ["--machines", "6", "--workers", "40", "--data", "1TB"];
    let plan = succeed(understudy().arg("plan").args(shape));
    assert!(plan.contains("\nworkers_per_process = 7\n"), "{plan}");
}

/// Once the file `SLOW_IF` exists, a worker takes 12 s to reach its `main`.
const SLOW_START: &str = r#"
    #include <stdlib.h>
    #include <string.h>
    #include <unistd.h>
    __attribute__((constructor)) static void start(int count, char **words) {
        if (count > 1 && !strcmp(words[1], "node") && !access(getenv("SLOW_IF"), F_OK)) sleep(12);
    }"#;

fn assert_start_waits_for_a_slow_node(is_supervised: bool) {
    let built = tempfile::TempDir::new().unwrap();
    let [source, library, slow] = ["slow.c", "slow.so", "slow"].map(|it| built.path().join(it));
    std::fs::write(&source, SLOW_START).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(&source));
    let environment =
        [("LD_PRELOAD", library.display().to_string()), ("SLOW_IF", slow.display().to_string())];
    let system = System::start_in(&environment, &["--workers", "2", "--no-restart"]);
    system.kill("worker-1");
    if !is_supervised {
        // Its lock goes with its file, as far as `start` can tell.
        std::fs::remove_file(system.directory.path().join("run/supervisor")).unwrap();
    }
    std::fs::write(slow, "").unwrap();
    succeed(system.command("start").arg("worker-1").envs(environment));
    system.wait_until_serving();
}

#[test]
fn start_waits_for_a_slow_node_that_the_supervisor_launches() {
    assert_start_waits_for_a_slow_node(true);
}

#[test]
fn start_waits_for_a_slow_node_that_it_launches_itself() {
    assert_start_waits_for_a_slow_node(false);
}
