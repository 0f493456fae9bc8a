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

fn copy(nodes: &[&str], from: &Path, to: &Path) {
    for node in nodes {
        _ = std::fs::remove_dir_all(to.join(node));
        succeed(Command::new("cp").arg("-a").arg(from.join(node)).arg(to));
    }
}

fn up(system: &System) -> Command {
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

#[tokio::test]
async fn a_salvage_keeps_the_rows_of_the_tables_that_were_only_rewritten() {
    let system = System::start(&["--workers", "4", "--cluster-size", "2"]);
    let (client, old, nodes) = (system.connect().await, TempDir::new().unwrap(), system.nodes());
    let peers = nodes.iter().filter(|node| node["cluster"] == 0);
    let peers = Vec::from_iter(peers.map(|node| node["name"].as_str().unwrap()));
    let numbers = "SELECT n % 7 AS n FROM generate_series(1, 2000) n";
    let keyed = "k int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int";
    for (table, columns) in [
        ("a", keyed),
        ("heap", "n int, j json DEFAULT '{ }'"),
        ("purged", keyed),
        ("emptied", keyed),
    ] {
        rows(&client, &format!("CREATE TABLE {table} ({columns})")).await;
        rows(&client, &format!("INSERT INTO {table} (n) {numbers}")).await;
    }
    let later_parent = "CREATE TABLE parent (k int PRIMARY KEY, n int);
        INSERT INTO parent SELECT * FROM a; ALTER TABLE a ADD FOREIGN KEY (k) REFERENCES parent";
    rows(&client, later_parent).await;
    succeed(&mut system.command("down"));
    copy(&peers, system.directory.path(), old.path());
    succeed(&mut up(&system));
    let client = system.connect().await;
    for change in [
        "ALTER TABLE a ALTER n TYPE bigint USING n * 10",
        "ALTER TABLE a RENAME TO \"B c\"",
        "ALTER TABLE \"B c\" ALTER n TYPE text",
        "ALTER TABLE heap ALTER n TYPE bigint; ALTER TABLE parent ALTER n TYPE bigint",
        "ALTER TABLE purged ALTER n TYPE bigint; DELETE FROM purged WHERE k > 100",
        "TRUNCATE emptied",
    ] {
        rows(&client, change).await;
    }
    let all = "SELECT * FROM \"B c\" ORDER BY k; SELECT * FROM heap ORDER BY n; TABLE emptied;
        SELECT * FROM purged WHERE k > 100";
    let expected = rows(&client, all).await;
    peers.iter().for_each(|worker| system.kill(worker));
    copy(&peers, old.path(), system.directory.path());
    peers.iter().for_each(|worker| system.launch(worker));
    eventually("both slices are described", || {
        fail(&mut system.command("salvage")).matches("other copy").count() == 2
    });
    let said = succeed(system.command("salvage").arg("--yes"));
    assert!(rows(&client, all).await == expected, "{said}");
    assert!(said.contains("public.purged may lack rows"), "{said}");
}
