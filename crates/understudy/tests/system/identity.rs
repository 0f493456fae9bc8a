//! A node on another system's directory, and a council on old ones, are refused with the reason.

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::support::{System, eventually, fail, rows, succeed};

const MEMBERS: [&str; 3] = ["council-0", "council-1", "council-2"];

async fn stopped_with(value: &str) -> System {
    let system = System::start(&["--workers", "2"]);
    let fill = format!("CREATE TABLE t AS SELECT k, '{value}' AS v FROM generate_series(1, 100) k");
    rows(&system.connect().await, &fill).await;
    succeed(&mut system.command("down"));
    system
}

pub fn copy(nodes: &[&str], from: &Path, to: &Path) {
    for node in nodes {
        _ = std::fs::remove_dir_all(to.join(node));
        succeed(Command::new("cp").arg("-a").arg(from.join(node)).arg(to));
    }
}

pub fn up(system: &System) -> Command {
    let mut command = system.command("up");
    command.args(["--detach", "--no-restart"]);
    command
}

async fn is_refused_on_another_systems_directory(node: &str) {
    let (other, system) = (stopped_with("theirs").await, stopped_with("ours").await);
    copy(&[node], other.directory.path(), system.directory.path());
    let complaint = fail(&mut up(&system));
    assert!(complaint.contains(&format!("directory of {node} belongs to another")), "{complaint}");
    let [theirs, copied] = [&other, &system].map(|it| it.directory.path().join(node));
    succeed(Command::new("diff").arg("-r").arg(theirs).arg(copied));
    let answer = rows(&system.connect().await, "SELECT v, count(*) FROM t GROUP BY v").await;
    assert_eq!(answer, ["ours 100"]);
}

#[tokio::test]
async fn a_worker_does_not_start_on_another_systems_directory() {
    is_refused_on_another_systems_directory("worker-0").await;
}

#[tokio::test]
async fn another_systems_log_is_refused_even_without_the_file_of_its_identity() {
    let (other, system) = (stopped_with("theirs").await, stopped_with("ours").await);
    std::fs::remove_file(other.directory.path().join("worker-0/identity")).unwrap();
    copy(&["worker-0"], other.directory.path(), system.directory.path());
    let complaint = fail(&mut up(&system));
    assert!(complaint.contains("its log belongs to another system"), "{complaint}");
    let answer = rows(&system.connect().await, "SELECT v, count(*) FROM t GROUP BY v").await;
    assert_eq!(answer, ["ours 100"]);
}

#[tokio::test]
async fn another_systems_checkpoints_are_refused_beside_a_workers_own_log() {
    let (other, system) = (stopped_with("theirs").await, stopped_with("ours").await);
    // A copy that catches up from nothing is given a snapshot, and keeps it as its checkpoint.
    // Ours does so twice, or the other's epochs might give it away.
    for each in [&other, &system, &system] {
        std::fs::remove_dir_all(each.directory.path().join("worker-0")).unwrap();
        succeed(&mut up(each));
        succeed(&mut each.command("down"));
    }
    let [from, to] = [&other, &system].map(|it| it.directory.path().join("worker-0"));
    copy(&["checkpoints"], &from, &to);
    let complaint = fail(&mut up(&system));
    assert!(complaint.contains("belongs to another system"), "{complaint}");
    let answer = rows(&system.connect().await, "SELECT v, count(*) FROM t GROUP BY v").await;
    assert_eq!(answer, ["ours 100"]);
}

#[tokio::test]
async fn a_member_does_not_start_on_another_systems_directory() {
    is_refused_on_another_systems_directory("council-0").await;
}

#[tokio::test]
async fn nothing_starts_on_an_old_council_and_all_is_there_once_the_right_one_is_back() {
    let system = stopped_with("ours").await;
    let (live, old, current) =
        (system.directory.path(), TempDir::new().unwrap(), TempDir::new().unwrap());
    copy(&MEMBERS, live, old.path());
    succeed(&mut up(&system));
    rows(&system.connect().await, "CREATE TABLE later AS SELECT 42").await;
    succeed(&mut system.command("down"));
    copy(&MEMBERS, live, current.path());

    copy(&MEMBERS, old.path(), live);
    let complaint = fail(&mut up(&system));
    assert!(complaint.contains("the council has gone back"), "{complaint}");
    assert_eq!(system.node("gateway-0")["state"], "down");

    succeed(&mut system.command("down"));
    copy(&MEMBERS, current.path(), live);
    succeed(&mut up(&system));
    assert_eq!(rows(&system.connect().await, "TABLE later").await, ["42"]);
}

#[tokio::test]
async fn a_salvage_of_old_directories_names_the_tables_that_lose_rows() {
    const WORKERS: [&str; 2] = ["worker-0", "worker-1"];
    let (system, old) = (stopped_with("ours").await, TempDir::new().unwrap());
    succeed(&mut up(&system));
    rows(&system.connect().await, "CREATE TABLE stock AS TABLE t; CREATE TABLE idle (k int)").await;
    succeed(&mut system.command("down"));
    copy(&WORKERS, system.directory.path(), old.path());
    succeed(&mut up(&system));
    for change in ["UPDATE t SET v = ''", "ALTER TABLE stock ALTER k TYPE bigint"] {
        rows(&system.connect().await, change).await;
    }
    WORKERS.iter().for_each(|worker| system.kill(worker));
    copy(&WORKERS, old.path(), system.directory.path());
    WORKERS.iter().for_each(|worker| system.launch(worker));
    let mut said = String::new();
    eventually("both slices are described", || {
        said = fail(&mut system.command("salvage"));
        said.matches("newest copy").count() == 2
    });
    assert!(said.contains("public.t") && !said.contains("public.idle"), "{said}");
    assert!(said.lines().any(|it| it.contains("ALL") && it.contains("public.stock")), "{said}");
}
