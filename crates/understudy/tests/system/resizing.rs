//! Machines that are added and removed while the system serves.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::fleet::{Entry, Fleet, entries};
use crate::support::{connect, eventually, fail, rows, succeed};
use crate::upkeep::under_load;

pub const SALES: &str =
    "CREATE TABLE sale AS SELECT n, md5(n::text) AS note FROM generate_series(1, 300000) n";
pub const TOTAL: &str = "SELECT count(*), count(DISTINCT note) FROM sale";
pub const ALL_SALES: &str = "300000|300000\n";

/// Each machine's host, members and workers.
pub fn shares(machines: &[(usize, u32, u32)]) -> Vec<Entry> {
    let entry =
        |&(host, councils, workers)| Entry { host, disk: host, councils, workers, rack: None };
    machines.iter().map(entry).collect()
}

pub fn resize(fleet: &Fleet) -> Command {
    let mut command = fleet.disks[0].command("resize");
    command.arg("--topology").arg(fleet.file.path());
    command
}

pub fn edit(path: &std::path::Path, old: &str, new: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(path, text.replacen(old, new, 1)).unwrap();
}

fn workers_on(fleet: &Fleet, host: usize) -> usize {
    fleet.nodes_on(host).iter().filter(|name| name.starts_with("worker")).count()
}

fn moves(fleet: &Fleet) -> Value {
    fleet.disks[0].status()["healing"]["moves"].clone()
}

#[test]
fn two_machines_become_four_and_two_again_under_load() {
    let fleet = Fleet::new(2);
    let small = shares(&[(0, 1, 2), (1, 0, 2)]);
    // The order of the machines no longer matters.
    let large = shares(&[(3, 0, 1), (0, 1, 1), (2, 0, 1), (1, 0, 1)]);
    fleet.start(&small);
    fleet.psql(SALES);
    let resize_to = |entries: &[Entry], new: &[usize], counts: [usize; 4]| {
        fleet.write(entries);
        let joining = Vec::from_iter(new.iter().map(|&host| fleet.up(host).spawn().unwrap()));
        joining.into_iter().for_each(|mut up| assert!(up.wait().unwrap().success()));
        let said = succeed(&mut resize(&fleet));
        assert_eq!([0, 1, 2, 3].map(|host| workers_on(&fleet, host)), counts, "{said}");
        said
    };
    under_load(&fleet.disks[0], || {
        resize_to(&large, &[2, 3], [1; 4]);
        let log = format!("logs/{}.log", fleet.nodes_on(2)[0]);
        let log = fs::read_to_string(fleet.disks[2].directory.path().join(log)).unwrap();
        assert!(log.contains("files were seeded"), "{log}");
        assert!(!resize_to(&large, &[], [1; 4]).contains("Moved"));
        succeed(&mut fleet.disks[0].command("restart"));
        assert!(resize_to(&small, &[], [2, 2, 0, 0]).contains("may be switched off"));
        fleet.stop([2, 3]);
        resize_to(&large, &[2, 3], [1; 4]);
    });

    fleet.stop(0..4);
    fleet.start(&large);
    fleet.destroy(3);
    succeed(&mut fleet.up(3));
    fleet.disks[0].wait_until_serving();
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

#[test]
fn a_dead_machine_and_a_live_one_leave_with_their_members_and_the_gateway() {
    let fleet = Fleet::new(3);
    fleet.start(&entries(&[1, 1, 1]));
    fleet.psql(SALES);
    under_load(&fleet.disks[0], || {
        fleet.destroy(2);
        fleet.write(&shares(&[(0, 1, 1), (1, 1, 1), (3, 1, 1)]));
        succeed(&mut fleet.up(3));
        succeed(&mut resize(&fleet));
    });
    assert_eq!(fleet.nodes_on(3), ["council-2", "worker-2"]);

    fleet.write(&shares(&[(4, 1, 1), (1, 1, 1), (3, 1, 1)]));
    edit(fleet.file.path(), "gateways = 0", "gateways = 1");
    succeed(&mut fleet.up(4));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(4), ["council-0", "gateway-1", "worker-0"]);
    assert!(fleet.nodes_on(0).is_empty());
    for node in ["council-0", "gateway-0", "worker-0"] {
        eventually("the old directory is deleted", || !fleet.has_directory(0, node));
    }
    fleet.destroy(0);
    let url = fleet.disks[4].status()["sql"][0].as_str().unwrap().to_owned();
    let psql = |sql| succeed(Command::new("psql").args([&url, "-qAtc", sql]));
    psql("UPDATE account SET balance = 1; CREATE TABLE other AS TABLE account");
    assert_eq!(psql(TOTAL) + &psql("SELECT sum(balance) FROM other"), "300000|300000\n1000\n");
}

#[test]
fn two_copies_in_one_rack_are_parted() {
    let (fleet, mut entries) = (Fleet::new(2), entries(&[1, 0, 0, 0]));
    fleet.start(&entries);
    let clusters = fleet.clusters(0);
    entries.iter_mut().zip(&clusters).for_each(|(it, &cluster)| it.rack = Some(cluster as usize));
    fleet.write(&entries);
    under_load(&fleet.disks[0], || drop(succeed(&mut resize(&fleet))));
    let warnings = fleet.disks[0].status()["rack_warnings"].clone();
    assert_eq!(warnings, json!(["rack r0 holds a majority of the council"]));
    let has_moved = |host: &usize| !fleet.nodes_on(*host).contains(&format!("worker-{host}"));
    assert_eq!((0..4).filter(has_moved).count(), 2);
}

#[test]
fn copies_that_are_apart_are_put_on_one_machine_only_on_request() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1)]));
    fleet.write(&shares(&[(0, 1, 2)]));
    let said = fail(&mut resize(&fleet));
    assert!(said.contains("would put both copies of some rows on 127.0.0.1"), "{said}");
    assert_eq!(fleet.nodes_on(1), ["worker-1"]);
    assert!(!succeed(&mut fleet.disks[0].command("status")).contains("resize"));

    succeed(resize(&fleet).arg("--accept-copies-together"));
    assert_eq!(workers_on(&fleet, 0), 2);
    // Those that are together already may stay so.
    succeed(&mut resize(&fleet));
}

#[test]
fn a_wrong_topology_a_full_disk_and_an_interruption_lose_nothing() {
    let fleet = Fleet::new(3);
    fleet.start(&shares(&[(0, 1, 3)]));
    fleet.psql(SALES);
    for (machines, complaint) in [
        ([(0, 1, 2), (1, 0, 2)], "a worker count of 3, and the file has 4"),
        ([(0, 1, 2), (1, 2, 1)], "a council of 1, and the file has 3"),
    ] {
        fleet.write(&shares(&machines));
        assert!(fail(&mut fleet.up(1)).contains(complaint));
        assert!(fail(&mut resize(&fleet)).contains(complaint));
    }
    let wanted = shares(&[(0, 1, 2), (1, 0, 1)]);
    fleet.write(&wanted);
    assert!(fail(&mut resize(&fleet)).contains("127.0.0.2 has not joined"));

    succeed(fleet.up(1).args(["--set", "disk_reserve=1PiB"]));
    fleet.write(&shares(&[(0, 0, 2), (1, 1, 1)]));
    assert!(fail(&mut resize(&fleet)).contains("only member cannot be moved"));
    fleet.write(&wanted);
    let said = fail(&mut resize(&fleet));
    assert!(said.contains("127.0.0.2 cannot take worker-2: its disk is too full"), "{said}");

    // At this rate the files take over a minute.
    fleet.stop([1]);
    succeed(fleet.up(1).args(["--set", "rebuild_rate=64KiB"]));
    let mut running: Child =
        resize(&fleet).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // Copying may have begun for the last attempt, so it does not show that this one is running.
    let mut progress = BufReader::new(running.stdout.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("Moves left")));
    eventually("some bytes are copied", || moves(&fleet)[0]["copied_bytes"].as_u64() > Some(0));
    kill(Pid::from_raw(running.id() as i32), Signal::SIGINT).unwrap();
    let mut said = String::new();
    running.stderr.take().unwrap().read_to_string(&mut said).unwrap();
    assert!(!running.wait().unwrap().success() && said.contains("it was interrupted"), "{said}");
    eventually("the operator is told", || {
        succeed(&mut fleet.disks[0].command("status")).contains("a resize is not finished")
    });

    fleet.stop([1]);
    succeed(&mut fleet.up(1));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(1), ["worker-2"]);
    fleet.disks[0].check();
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

#[test]
fn a_new_machine_that_cannot_reach_the_old_ones_founds_no_second_system() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 2)]));
    let pids = fleet.disks[0].nodes().into_iter().map(|node| node["pid"].as_i64().unwrap() as i32);
    let signal = |signal| pids.clone().for_each(|pid| kill(Pid::from_raw(pid), signal).unwrap());
    fleet.write(&shares(&[(0, 0, 0), (1, 1, 2)]));
    edit(fleet.file.path(), "shop", "shoq");
    assert!(fail(&mut fleet.up(1)).contains("these machines do not answer: 127.0.0.1"));
    edit(fleet.file.path(), "shoq", "shop");

    signal(Signal::SIGSTOP);
    let mut up = fleet.up(1).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(up.stderr.take().unwrap()).lines();
    let first = said.next().unwrap().unwrap();
    assert!(first.contains("whether the system exists already"), "{first}");
    signal(Signal::SIGCONT);
    assert!(up.wait().unwrap().success());
    assert!(!fleet.has_directory(1, "council-0"));
    assert_eq!(fleet.disks[1].node("council-0")["machine"], "127.0.0.1");
}

#[test]
fn a_machine_joins_a_system_that_was_stopped_or_is_known_only_by_an_empty_machine() {
    let (mut fleet, old) = (Fleet::new(2), shares(&[(0, 1, 2)]));
    fleet.start(&old);
    fleet.psql(SALES);
    fleet.stop([0]);
    let wanted = shares(&[(0, 1, 1), (1, 0, 1)]);
    fleet.write(&wanted);
    let mut up = fleet.up(1).spawn().unwrap();
    eventually("it has started the file's nodes", || fleet.has_directory(1, "worker-1"));
    let _its_file = std::mem::replace(&mut fleet.file, NamedTempFile::new().unwrap());
    fleet.start(&old);
    assert!(up.wait().unwrap().success());

    fleet.write(&shares(&[(1, 0, 0), (2, 1, 2)]));
    edit(fleet.file.path(), "gateways = 0", "gateways = 1");
    let first_port = ("127.0.0.2", fleet.disks[1].port + 2);
    eventually("the empty machine answers", || TcpStream::connect(first_port).is_ok());
    succeed(&mut fleet.up(2));
    assert!(!fleet.has_directory(2, "council-0"));

    fleet.write(&wanted);
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(1), ["worker-1"]);
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

#[test]
fn a_destination_that_is_destroyed_halfway_costs_no_request() {
    let fleet = Fleet::new(3);
    fleet.start(&entries(&[1, 0, 0]));
    fleet.psql(SALES);
    under_load(&fleet.disks[0], || {
        fleet.write(&shares(&[(0, 1, 1), (1, 0, 1), (3, 0, 1)]));
        succeed(fleet.up(3).args(["--set", "rebuild_rate=64KiB"]));
        let mut running = resize(&fleet).spawn().unwrap();
        eventually("some bytes are copied", || moves(&fleet)[0]["copied_bytes"].as_u64() > Some(0));
        fleet.destroy(3);
        succeed(&mut fleet.up(3));
        assert!(running.wait().unwrap().success());

        fleet.destroy(1);
        succeed(&mut fleet.replace(&shares(&[(0, 1, 1), (4, 0, 1), (3, 0, 1)])));
        succeed(&mut fleet.up(4));
    });
    assert_eq!([3, 4].map(|host| fleet.nodes_on(host)), [["worker-2"], ["worker-1"]]);
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

#[test]
fn a_gateway_that_was_paused_while_the_whole_council_moved_serves_again() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 0, 2), (1, 3, 0), (2, 0, 0)]));
    let gateway = fleet.disks[0].node("gateway-0")["pid"].as_i64().unwrap() as i32;
    kill(Pid::from_raw(gateway), Signal::SIGSTOP).unwrap();
    fleet.write(&shares(&[(0, 0, 2), (1, 0, 0), (2, 3, 0)]));
    let mut running = resize(&fleet).spawn().unwrap();
    eventually("the members have moved", || fleet.nodes_on(1).is_empty());
    eventually("they have ended", || {
        !(0..3).any(|it| fleet.has_directory(1, &format!("council-{it}")))
    });
    kill(Pid::from_raw(gateway), Signal::SIGCONT).unwrap();
    assert!(running.wait().unwrap().success());
    let mut create = Command::new("psql");
    create.args([&fleet.disks[0].url(), "-c", "CREATE TABLE IF NOT EXISTS sale (n int)"]);
    eventually("it serves", || create.output().unwrap().status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_temporary_tables_of_a_gateway_that_is_removed_are_dropped() {
    let (fleet, entries) = (Fleet::new(2), entries(&[1, 0]));
    fleet.start(&entries);
    fleet.psql("CREATE TABLE sale (n int)");
    edit(fleet.file.path(), "gateways = 0", "gateways = 1");
    succeed(&mut resize(&fleet));
    let staying = fleet.disks[0].connect().await;
    rows(&staying, "CREATE TEMP TABLE own AS SELECT 42").await;
    let leaving = connect(&fleet.disks[0].url().replace("127.0.0.1", "127.0.0.2")).await;
    rows(&leaving, "CREATE TEMP VIEW own AS SELECT n FROM sale").await;
    let mut drop = Command::new("psql");
    fail(drop.args([&fleet.disks[0].url(), "-c", "DROP TABLE sale"]));

    fleet.write(&entries);
    succeed(&mut resize(&fleet));
    eventually("the view is gone", || drop.output().unwrap().status.success());
    assert_eq!(rows(&staying, "TABLE own").await, ["42"]);
}
