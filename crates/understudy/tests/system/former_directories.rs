//! What a supervisor deletes of a directory that a worker has left, and what it keeps.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use nix::sys::signal::{SIGSTOP, kill};
use nix::unistd::{Pid, getsid};
use serde_json::json;
use tempfile::TempDir;

use crate::fleet::Fleet;
use crate::resizing::{ALL_SALES, SALES, TOTAL, resize, shares};
use crate::support::{eventually, succeed};

fn directory_of(fleet: &Fleet, disk: usize, node: &str) -> PathBuf {
    fleet.disks[disk].directory.path().join(node)
}

fn alerts(fleet: &Fleet) -> String {
    fleet.disks[0].status()["healing"]["alerts"].to_string()
}

/// The segments in `directory` of which `peer` has the other copy.
fn shared_segments(directory: &Path, peer: &Path) -> Vec<PathBuf> {
    let within =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
    let is_shared = |path: &PathBuf| {
        path.extension().is_some_and(|it| it == "segment")
            && peer.join(path.strip_prefix(directory).unwrap()).exists()
    };
    within(directory.to_owned()).flat_map(within).filter(is_shared).collect()
}

#[test]
fn a_machine_that_returns_after_healing_repairs_a_file_that_only_it_has_intact() {
    let fleet = Fleet { settings: "heal_after = \"3s\"\n", ..Fleet::new(3) };
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 1), (3, 0, 0)]));
    fleet.psql(SALES);
    fleet.stop([2]);
    let shared =
        shared_segments(&directory_of(&fleet, 1, "worker-1"), &directory_of(&fleet, 2, "worker-2"));
    let path = shared.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let intact = fs::read(path).unwrap();
    let mut damaged = intact.clone();
    damaged[intact.len() / 2] ^= 1;
    fs::write(path, &damaged).unwrap();
    eventually("it has moved", || fleet.nodes_on(3) == ["worker-2"]);
    eventually("it is whole", || fleet.disks[0].status()["healing"]["rebuilds"] == json!([]));
    assert!(fs::read(path).unwrap() == damaged);

    succeed(&mut fleet.up(2));
    eventually("the directory is deleted", || !fleet.has_directory(2, "worker-2"));
    assert!(fs::read(path).unwrap() == intact);
    fleet.disks[0].check();
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

/// Two workers and a spare. A file that only the history of `sale` has is damaged in both copies.
fn with_a_lost_file() -> Fleet {
    let fleet = Fleet::new(2);
    let machines = shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]);
    fleet.start(&machines);
    fleet.psql(SALES);
    fleet.stop(0..3);
    let [one, other] = [0, 1].map(|it| directory_of(&fleet, it, &format!("worker-{it}")));
    for path in [shared_segments(&one, &other), shared_segments(&other, &one)].concat() {
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    fleet.start(&machines);
    fleet.psql("TRUNCATE sale; INSERT INTO sale SELECT generate_series(1, 100)");
    fleet
}

#[test]
fn a_worker_moves_although_a_file_is_damaged_in_both_copies_and_its_directory_stays() {
    let fleet = with_a_lost_file();
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(2), ["worker-1"]);
    assert_eq!(fleet.psql("SELECT count(*) FROM sale"), "100\n");
    eventually("the operator is told", || alerts(&fleet).contains("is not intact"));
    assert!(fleet.has_directory(1, "worker-1/log"));
}

#[test]
fn a_worker_moves_back_to_a_directory_that_is_kept_for_a_damaged_file() {
    let fleet = with_a_lost_file();
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    succeed(&mut resize(&fleet));
    eventually("it is kept", || alerts(&fleet).contains("is not intact"));
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(1), ["worker-1"]);
    assert_eq!(fleet.psql("SELECT count(*) FROM sale"), "100\n");
}

#[test]
fn a_worker_that_is_down_moves_back_to_a_directory_that_is_kept_until_it_serves() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]));
    fleet.psql(SALES);
    fleet.stop([1]);
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    succeed(&mut resize(&fleet));
    fleet.destroy(2);
    succeed(&mut fleet.up(1));
    let log = directory_of(&fleet, 1, "logs/supervisor.log");
    eventually("it is kept", || fs::read_to_string(&log).unwrap().contains("two current copies"));
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 1)]));
    succeed(&mut resize(&fleet));
    fleet.disks[0].check();
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

#[test]
fn a_machine_leaves_with_a_warning_if_it_keeps_a_directory_only_for_a_lost_file() {
    let fleet = with_a_lost_file();
    fleet.write(&shares(&[(0, 1, 1), (2, 0, 1)]));
    let output = resize(&fleet).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && said.contains("is not intact"), "{said}");
    assert!(fleet.has_directory(1, "worker-1/log"));
}

#[test]
fn a_link_that_is_left_behind_costs_no_other_worker_its_files() {
    let (fleet, disk) = (Fleet::new(3), TempDir::new().unwrap());
    let link = |node| symlink(disk.path(), directory_of(&fleet, 1, node)).unwrap();
    link("worker-1");
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 1), (3, 0, 0)]));
    fleet.psql(SALES);
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1), (3, 0, 1)]));
    succeed(&mut resize(&fleet));
    eventually("the disk is emptied", || fs::read_dir(&disk).unwrap().next().is_none());

    link("worker-2");
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0), (3, 0, 1)]));
    succeed(&mut resize(&fleet));
    eventually("the operator is told", || alerts(&fleet).contains("holds the files of worker-2"));
    fleet.disks[0].check();
    assert_eq!(fleet.psql(TOTAL), ALL_SALES);
}

#[test]
fn a_move_keeps_the_files_that_were_set_aside_and_those_of_the_operator() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]));
    let directory = directory_of(&fleet, 1, "worker-1");
    let kept = ["set-aside/slice-0.1-1-1.segment", "notes.txt"].map(|it| directory.join(it));
    fs::create_dir(directory.join("set-aside")).unwrap();
    kept.iter().for_each(|path| fs::write(path, "rows").unwrap());
    fleet.write(&shares(&[(0, 1, 1), (2, 0, 1)]));
    let output = resize(&fleet).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && said.contains("files that were set aside"), "{said}");
    assert!(kept.iter().all(|path| path.exists()));
    assert_eq!(fs::read_dir(directory).unwrap().count(), kept.len());
}

#[test]
fn a_directory_is_deleted_although_the_seats_cannot_be_saved() {
    move_while_the_seats_cannot_be_saved(|_| {});
}

/// The others refuse its address as soon as it has moved, so they may never tell it.
#[test]
fn a_worker_that_has_not_heard_of_its_move_is_ended_although_the_seats_cannot_be_saved() {
    move_while_the_seats_cannot_be_saved(|worker| kill(worker, SIGSTOP).unwrap());
}

fn move_while_the_seats_cannot_be_saved(before_move: fn(Pid)) {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]));
    // This is in the way of the supervisor's temporary file, as a full disk would be.
    let worker = Pid::from_raw(fleet.disks[1].node("worker-1")["pid"].as_i64().unwrap() as i32);
    let temporary = format!("seats.json.{}", getsid(Some(worker)).unwrap());
    fs::create_dir(directory_of(&fleet, 1, &temporary)).unwrap();
    before_move(worker);
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    let mut running = resize(&fleet).spawn().unwrap();
    eventually("the directory is deleted", || !fleet.has_directory(1, "worker-1/log"));
    running.kill().and_then(|()| running.wait()).unwrap();
    assert!(!fleet.has_directory(1, "seats.json"));
}
