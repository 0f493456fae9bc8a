//! The settings of a machine that has no nodes.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getsid};
use tempfile::NamedTempFile;

use crate::backup::warnings_of;
use crate::fleet::Fleet;
use crate::resizing::{edit, resize, shares};
use crate::support::{eventually, fail, succeed, understudy};

fn up_with(host: &str, file: &NamedTempFile) -> Command {
    let mut command = understudy();
    command.args(["up", "--detach", "--machine", host, "--topology"]).arg(file.path());
    command
}

fn up_spare(file: &NamedTempFile) -> Command {
    up_with("127.0.0.3", file)
}

/// Two machines with workers, which share a file, and a spare that has its own.
fn with_a_spare() -> (Fleet, NamedTempFile) {
    let (fleet, own) = (Fleet::new(2), NamedTempFile::new().unwrap());
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]));
    fs::copy(&fleet.file, &own).unwrap();
    let starting = [fleet.up(0), fleet.up(1), up_spare(&own)].map(|mut it| it.spawn().unwrap());
    starting.into_iter().for_each(|mut it| assert!(it.wait().unwrap().success()));
    (fleet, own)
}

fn saved(fleet: &Fleet, disk: usize) -> PathBuf {
    fleet.disks[disk].directory.path().join("topology.toml")
}

fn set_retention(file: impl Into<PathBuf>, value: &str) {
    let file = file.into();
    let mut topology: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    let settings = topology["settings"].as_table_mut().unwrap();
    settings.insert("history_retention".into(), value.into());
    fs::write(file, topology.to_string()).unwrap();
}

/// Restarts from one machine, and gives the retention that all of them then have.
fn retention_after_restart(fleet: &Fleet, disk: usize) -> String {
    succeed(&mut fleet.disks[disk].command("restart"));
    let [first, second, third] = [0, 1, 2].map(|disk| {
        let topology: toml::Table =
            fs::read_to_string(saved(fleet, disk)).unwrap().parse().unwrap();
        topology["settings"]["history_retention"].as_str().unwrap().to_owned()
    });
    assert_eq!([&first, &first], [&second, &third]);
    first
}

#[test]
fn a_restart_names_an_edit_that_only_a_spare_has_and_does_not_take_it() {
    let (fleet, own) = with_a_spare();
    set_retention(own.path(), "2h");
    assert!(fail(&mut fleet.disks[2].command("restart")).contains("edit of history_retention"));
    set_retention(fleet.file.path(), "2h");
    assert_eq!(retention_after_restart(&fleet, 2), "2h");
    // The gateway has not been restarted, and must not take its old edit for a rival.
    set_retention(saved(&fleet, 1), "3h");
    assert_eq!(retention_after_restart(&fleet, 2), "3h");

    set_retention(own.path(), "2s");
    let said = warnings_of(&mut fleet.disks[0].command("restart")).concat();
    assert!(said.contains("127.0.0.3 is passed over"), "{said}");
    assert_eq!(retention_after_restart(&fleet, 0), "3h");
}

#[test]
fn a_restart_on_a_spare_that_is_stopped_does_not_pass_over_its_edit() {
    let (fleet, own) = with_a_spare();
    fleet.stop([2]);
    set_retention(own.path(), "2h");
    assert!(fail(&mut fleet.disks[2].command("restart")).contains("its file has been edited"));
    succeed(&mut fleet.disks[0].command("restart"));
}

#[test]
fn a_spares_edit_is_not_taken_once_it_has_been_given_a_worker() {
    let (fleet, own) = with_a_spare();
    set_retention(fleet.file.path(), "3h");
    assert_eq!(retention_after_restart(&fleet, 0), "3h");
    set_retention(own.path(), "2s");
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    set_retention(fleet.file.path(), "3h");
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(2), ["worker-1"]);
    assert_eq!(retention_after_restart(&fleet, 0), "3h");
}

fn saved_setting(fleet: &Fleet, disk: usize, name: &str) -> Option<String> {
    let topology: toml::Table = fs::read_to_string(saved(fleet, disk)).unwrap().parse().unwrap();
    topology["settings"].get(name).map(|value| value.as_str().unwrap().to_owned())
}

#[test]
fn a_machine_that_was_healed_away_takes_the_edits_of_the_restart_that_it_missed() {
    let mut fleet = Fleet::new(2);
    fleet.settings = "heal_after = \"3s\"\n";
    let entries = shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 0)]);
    fleet.start(&entries);
    let worker = Pid::from_raw(fleet.disks[1].node("worker-1")["pid"].as_i64().unwrap() as i32);
    let processes = [getsid(Some(worker)).unwrap(), worker];
    processes.iter().for_each(|&it| kill(it, Signal::SIGSTOP).unwrap());
    eventually("it is healed", || fleet.nodes_on(2) == ["worker-1"]);
    fleet.disks[0].wait_until_serving();
    fleet.settings = "heal_after = \"3s\"\nundo_budget = \"1024MiB\"\n";
    fleet.write(&entries);
    succeed(&mut fleet.disks[0].command("restart"));
    assert_eq!(saved_setting(&fleet, 1, "undo_budget"), None);

    processes.iter().for_each(|&it| _ = kill(it, Signal::SIGCONT));
    eventually("it has become a spare", || !fleet.has_directory(1, "worker-1"));
    fleet.destroy(2);
    eventually("it is given the worker again", || fleet.nodes_on(1) == ["worker-1"]);
    fleet.disks[0].wait_until_serving();
    assert_eq!(saved_setting(&fleet, 1, "undo_budget").unwrap(), "1024MiB");
}

#[test]
fn a_spare_is_given_no_node_with_a_shorter_retention_than_the_councils() {
    let (fleet, own) = with_a_spare();
    set_retention(fleet.file.path(), "3h");
    assert_eq!(retention_after_restart(&fleet, 0), "3h");
    fleet.stop([2]);
    set_retention(own.path(), "2s");
    succeed(&mut up_spare(&own));
    assert_eq!(saved_setting(&fleet, 2, "history_retention").unwrap(), "2s");
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    set_retention(fleet.file.path(), "3h");
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(2), ["worker-1"]);
    assert_eq!(saved_setting(&fleet, 2, "history_retention").unwrap(), "3h");
}

#[test]
fn a_spare_takes_the_retention_of_members_that_differ_in_other_settings() {
    let mut fleet = Fleet::new(2);
    fleet.settings = "history_retention = \"3h\"\n";
    fleet.write(&shares(&[(0, 1, 1), (1, 1, 1), (2, 0, 0), (3, 1, 0)]));
    let [own, larger] = [(); 2].map(|()| NamedTempFile::new().unwrap());
    [&own, &larger].iter().for_each(|it| _ = fs::copy(&fleet.file, it).unwrap());
    set_retention(own.path(), "2s");
    edit(larger.path(), "256MiB", "512MiB");
    let commands = [fleet.up(0), fleet.up(1), up_spare(&own), up_with("127.0.0.4", &larger)];
    let starting = commands.map(|mut it| it.spawn().unwrap());
    starting.into_iter().for_each(|mut it| assert!(it.wait().unwrap().success()));
    assert_eq!(saved_setting(&fleet, 3, "worker_memory").unwrap(), "512MiB");
    assert_eq!(saved_setting(&fleet, 2, "history_retention").unwrap(), "2s");

    fleet.write(&shares(&[(0, 1, 1), (1, 1, 0), (2, 0, 1), (3, 1, 0)]));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(2), ["worker-1"]);
    assert_eq!(saved_setting(&fleet, 2, "history_retention").unwrap(), "3h");
}

#[test]
fn an_edit_that_was_made_before_a_spare_got_a_worker_is_taken_by_the_next_restart() {
    let (fleet, own) = with_a_spare();
    set_retention(own.path(), "900h");
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1)]));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(2), ["worker-1"]);
    assert_eq!(retention_after_restart(&fleet, 0), "900h");
}
