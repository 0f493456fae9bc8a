//! What an operator and their scripts rely on: exit codes, changed settings, interrupted commands,
//! health checks, metrics and logs.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::{NamedTempFile, TempDir};

use crate::roles::url_for;
use crate::support::{
    System, connect, eventually, fail, free_port, refusal, rows, succeed, understudy,
};

const TABLE: &str =
    "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)";

/// The body of a page of the console.
pub fn fetch(system: &System, path: &str) -> String {
    let url = format!("{}{path}", system.status()["console"].as_str().unwrap());
    succeed(Command::new("curl").args(["-s", "--noproxy", "*", &url]))
}

#[tokio::test]
async fn status_and_health_fail_while_rows_are_refused_and_say_what_to_start() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let is_served = || system.command("status").output().unwrap().status.success();
    rows(&client, TABLE).await;
    system.kill("worker-0");
    rows(&client, "INSERT INTO t SELECT generate_series(1001, 2000)").await;
    eventually("status succeeds", is_served);
    eventually("it is healthy", || fetch(&system, "/health") == "ok\n");

    system.kill("worker-1");
    eventually("status names the worker that died last", || {
        fail(&mut system.command("status")).contains("worker-0 and worker-1. Start worker-1 first.")
    });
    eventually("it is unhealthy", || fetch(&system, "/health") == "unavailable\n");
    eventually("the gateway is of use", || fetch(&system, "/health/gateway") == "ok\n");
    system.launch("worker-1");
    eventually("status succeeds", is_served);
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["2000"]);

    succeed(&mut system.command("down"));
    assert!(fail(&mut system.command("status")).contains("the council has no majority"));
    for (arguments, code) in [(&["--json"][..], 0), (&[], 1)] {
        let (_, closed) = std::io::pipe().unwrap();
        let mut status = system.command("status");
        status.args(arguments).stdout(closed.try_clone().unwrap()).stderr(closed);
        assert_eq!(status.status().unwrap().code(), Some(code));
    }
}

/// Only the whole system's check may ask a worker, or wait for one that is silent.
#[test]
fn a_gateways_health_is_told_before_a_silent_node_is_given_up() {
    let system = System::start(&["--workers", "4"]);
    let console = system.status()["console"].as_str().unwrap().to_owned();
    let check = |path: &str| {
        let mut curl = Command::new("curl");
        curl.args(["-sf", "--noproxy", "*", &format!("{console}{path}")]).stdout(Stdio::null());
        curl
    };
    let pid = |name| Pid::from_raw(system.node(name)["pid"].as_i64().unwrap() as i32);
    let [worker, member, other_member] = ["worker-1", "council-1", "council-2"].map(pid);
    [worker, member].into_iter().for_each(|it| kill(it, Signal::SIGSTOP).unwrap());
    eventually("it is answered while a poll of all the nodes still waits", || {
        // Longer than either answer is kept.
        std::thread::sleep(std::time::Duration::from_millis(1100));
        let mut of_system = check("/health").spawn().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
        succeed(&mut check("/health/gateway"));
        std::thread::sleep(std::time::Duration::from_millis(300));
        let is_first = of_system.try_wait().unwrap().is_none();
        of_system.wait().unwrap();
        is_first
    });

    kill(other_member, Signal::SIGSTOP).unwrap();
    eventually("it is of no use", || !check("/health/gateway").status().unwrap().success());
}

#[tokio::test]
async fn a_restart_takes_changed_settings_or_says_why_not() {
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let machine = format!(
        "[[machine]]\nhost = \"127.0.0.1\"\ndirectory = {:?}\ncouncils = 1\ngateways = 1\n\
         workers = 2\nsql_port = {}\nnode_port = {}\nconsole_port = {}",
        system.directory.path(),
        system.port,
        system.port + 1,
        system.port + 6,
    );
    let file = NamedTempFile::new().unwrap();
    let write = |name: &str, settings: &str| {
        fs::write(&file, format!("name = \"{name}\"\n[settings]\n{settings}\n{machine}")).unwrap();
    };
    write("shop", "lock_timeout = \"1min\"");
    let up =
        ["up", "--detach", "--machine", "127.0.0.1", "--set", "lock_timeout=2min", "--topology"];
    succeed(understudy().args(up).arg(file.path()));

    write("renamed", "lock_timeout = \"1min\"");
    assert!(fail(&mut system.command("restart")).contains("name has changed"));
    write("shop", "lock_timeout = \"1min\"\nstatement_timeout = \"7min\"");
    assert!(fail(&mut system.command("restart")).contains("Add --gateways"));
    succeed(system.command("restart").arg("--gateways"));
    let client = system.connect().await;
    assert_eq!(rows(&client, "SHOW statement_timeout; SHOW lock_timeout").await, ["7min", "2min"]);

    // The copy in the system's directory may be edited too.
    let copy = system.directory.path().join("topology.toml");
    let text = fs::read_to_string(&copy).unwrap();
    fs::write(&copy, text.replace("[settings]", "[settings]\nundo_budget = \"5MiB\"")).unwrap();
    assert!(succeed(&mut system.command("restart")).contains("Setting undo_budget to 5MiB"));
    assert_eq!(
        rows(&client, "SELECT DISTINCT undo_budget FROM understudy.journals").await,
        ["5242880"]
    );
}

#[tokio::test]
async fn an_unknown_url_is_refused_and_a_failed_backup_can_be_retried() {
    let (system, saved) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    for (command, option) in [("backup", "--to"), ("restore", "--from")] {
        let complaint =
            fail(system.command(command).args([option, "gs://bucket/x"]).current_dir(&saved));
        assert!(complaint.contains("or begin with s3:"), "{complaint}");
    }
    let backup = || {
        let mut command = system.command("backup");
        command.arg("--to").arg(saved.path());
        command
    };
    rows(&system.connect().await, TABLE).await;
    system.kill("worker-0");
    system.kill("worker-1");
    fail(&mut backup());
    assert_eq!(saved.path().read_dir().unwrap().count(), 0);
    system.launch("worker-0");
    system.launch("worker-1");
    system.wait_until_serving();

    // Files that may be somebody else's are kept. Those of a backup whose gateway died are not.
    fs::create_dir_all(saved.path().join("tables/public.t")).unwrap();
    assert!(fail(&mut backup()).contains("not empty"));
    fs::create_dir(saved.path().join("unfinished")).unwrap();
    let lock = File::create(saved.path().join("unfinished/lock")).unwrap();
    lock.lock().unwrap();
    assert!(fail(&mut backup()).contains("another backup"));
    lock.unlock().unwrap();
    assert!(succeed(&mut backup()).contains("1,000 rows"));
    assert_eq!(saved.path().read_dir().unwrap().count(), 2);
}

#[test]
fn an_interrupted_demo_stops_its_nodes() {
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let mut demo = system.command("demo");
    demo.args(["--duration", "1h", "--port", &system.port.to_string()]);
    let mut demo = demo.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(demo.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    eventually("a node runs", || system.nodes().iter().any(|node| !node["pid"].is_null()));
    kill(Pid::from_raw(demo.id() as i32), Signal::SIGINT).unwrap();
    let output = demo.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("have been stopped"), "{output:?}");
    assert!(system.nodes().iter().all(|node| node["pid"].is_null()));
}

#[tokio::test]
async fn failures_are_counted_and_logged_within_bounds_and_without_passwords() {
    const FLOOD: usize = 1000;
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    rows(&root, "CREATE USER ann").await;
    let ann = connect(&url_for(&system, "ann")).await;
    for _ in 0..FLOOD {
        refusal(&ann, &format!("SELECT missing {}", "/* padding */".repeat(200))).await;
    }
    let secrets = [
        "ALTER USER nobody PASSWORD 'hunter2'",
        "ALTER ROLE ann PASWORD 'hunter2'",
        "ALTER USR ann PASSWORD hunter2",
        &format!("SELECT 1 {}; SELECT password 'x' 'hunter2'", " ".repeat(300)),
    ];
    for statement in secrets {
        refusal(&root, statement).await;
    }
    let division = root.prepare("SELECT 1 / $1::int").await.unwrap();
    rows(&root, "SELECT 1").await;
    root.query(&division, &[&0]).await.unwrap_err();

    let log = fs::read_to_string(system.directory.path().join("logs/gateway-0.log")).unwrap();
    assert!(!log.contains("hunter2"), "{log}");
    let failures = |user: &str| -> Vec<serde_json::Value> {
        let lines = log.lines().filter(|line| line.contains("a statement failed"));
        let lines = lines.inspect(|line| assert!(line.len() < 1000, "{line}"));
        let entries = lines.map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        entries.filter(|entry| entry["user"] == user).collect()
    };
    assert!((100..FLOOD).contains(&failures("ann").len()));
    let last = &failures("understudy")[secrets.len()];
    assert!(last["sqlstate"] == "22012" && last["statement"] == "SELECT 1 / $1::int", "{last}");

    eventually("the metrics cover every node and the error", || {
        let metrics = fetch(&system, "/metrics");
        let count = |name| metrics.matches(&format!("understudy_{name}{{node=")).count();
        ["cpu_seconds_total", "memory_bytes", "free_disk_bytes"].map(count) == [6; 3]
            && metrics.contains("understudy_errors_total{node=\"gateway-0\",class=\"22\"} 1\n")
    });
}
