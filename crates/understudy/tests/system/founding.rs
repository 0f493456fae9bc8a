//! Machines with empty directories found no system beside one that they have not heard of.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use tempfile::NamedTempFile;

use crate::fleet::{Entry, Fleet};
use crate::resizing::{edit, resize, shares};
use crate::support::{eventually, fail, succeed};

pub const ANSWER: &str = "CREATE TABLE answer AS SELECT 42";

/// Runs `up` until it says that it is waiting, and why.
pub fn up_until(fleet: &Fleet, host: usize, reason: &str) -> Child {
    let mut up = fleet.up(host).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(up.stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains(reason)), "it never said: {reason}");
    up
}

#[test]
fn a_new_machine_finds_the_only_old_one_in_a_long_file() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 2)]));
    let mut entries = shares(&[(1, 1, 2), (0, 0, 0)]);
    let spare = entries[1];
    entries.extend((2..17).map(|host| Entry { host, disk: 2, ..spare }));
    fleet.write(&entries);
    succeed(&mut fleet.up(1));
    assert!(!fleet.has_directory(1, "council-0"));
    assert_eq!(fleet.disks[1].node("council-0")["machine"], "127.0.0.1");
}

#[test]
fn a_new_machine_with_the_whole_council_waits_for_an_old_one_that_is_stopped() {
    let (mut fleet, old) = (Fleet::new(2), shares(&[(0, 1, 2)]));
    fleet.start(&old);
    fleet.stop([0]);
    fleet.write(&shares(&[(1, 1, 2), (0, 0, 0)]));
    let mut up = up_until(&fleet, 1, "these have not: 127.0.0.1");
    let _its_file = std::mem::replace(&mut fleet.file, NamedTempFile::new().unwrap());
    fleet.start(&old);
    assert!(up.wait().unwrap().success());
    assert_eq!(fleet.disks[1].node("council-0")["machine"], "127.0.0.1");
}

#[test]
fn the_operator_may_found_a_system_without_a_broken_machine() {
    let fleet = Fleet::new(3);
    fleet.write(&shares(&[(0, 1, 3), (1, 0, 0)]));
    let mut up = up_until(&fleet, 0, "understudy vouch");
    succeed(&mut fleet.disks[0].command("vouch"));
    assert!(up.wait().unwrap().success());
    fleet.psql(ANSWER);
}

#[test]
fn the_operator_may_found_a_system_beside_the_gateway_of_an_earlier_one() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 0, 0), (1, 1, 1), (2, 0, 1)]));
    fleet.psql(ANSWER);
    fleet.stop([0]);
    (1..3).for_each(|disk| fleet.destroy(disk));
    let gateway = fleet.up(0).spawn().unwrap();
    // The machine that has not answered might have its data.
    let member = up_until(&fleet, 1, "exists already");
    assert!(fail(&mut fleet.disks[1].command("vouch")).contains("exists already"));
    let worker = up_until(&fleet, 2, "127.0.0.1 remembers a system");
    succeed(&mut fleet.disks[1].command("vouch"));
    assert!([gateway, member, worker].iter_mut().all(|up| up.wait().unwrap().success()));
    fleet.psql(ANSWER);
}

/// The workers that have their data are too few to stop a second council.
#[test]
fn a_machine_whose_disk_is_not_mounted_founds_no_second_council() {
    let (fleet, entries) = (Fleet::new(3), shares(&[(0, 1, 2), (1, 0, 1)]));
    fleet.start(&entries);
    fleet.destroy(0);
    let mut up = up_until(&fleet, 0, "the system exists already, as 127.0.0.2 knows");
    assert!(fail(&mut fleet.disks[0].command("vouch")).contains("exists already"));
    fail(Command::new("psql").args([&fleet.disks[0].url(), "-c", "SELECT"]));
    up.kill().and_then(|()| up.wait()).unwrap();
}

#[test]
fn nobody_heeds_a_council_that_was_founded_again_before_the_workers_have_started() {
    let (fleet, entries) = (Fleet::new(2), shares(&[(0, 1, 0), (1, 0, 2), (2, 0, 0)]));
    fleet.start(&entries[..2]);
    fleet.write(&entries);
    succeed(&mut fleet.up(2));
    let [first, spare] = [0, 2].map(|disk| fleet.disks[disk].directory.path());
    fleet.stop(0..3);
    let seats = fs::read_to_string(spare.join("seats.json")).unwrap();
    ["council-0", "gateway-0"].iter().for_each(|it| fs::remove_dir_all(first.join(it)).unwrap());
    succeed(&mut fleet.up(2));
    let mut up = fleet.up(0).spawn().unwrap();
    let has_said =
        |words| fs::read_to_string(first.join("logs/gateway-0.log")).unwrap().contains(words);
    eventually("the council runs", || fleet.disks[0].node("council-0")["leader"] == true);
    fail(Command::new("psql").args([&fleet.disks[0].url(), "-c", "SELECT"]));
    fail(&mut fleet.up(1));
    assert!(!up.wait().unwrap().success() && has_said("the council belongs to another system"));
    assert_eq!(fs::read_to_string(spare.join("seats.json")).unwrap(), seats);
}

#[test]
fn after_a_resize_a_machine_with_a_new_disk_may_start_first() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 2), (1, 0, 2)]));
    fleet.psql(ANSWER);
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 2)]));
    succeed(&mut fleet.up(2));
    succeed(&mut resize(&fleet));
    fleet.stop(0..3);
    fleet.destroy(1);
    // By this order the file gives it the worker that has stayed on the first machine.
    let stayed = fleet.disks[0]
        .nodes()
        .into_iter()
        .find(|it| it["role"] == "worker" && it["host"] == "127.0.0.1");
    let stayed = stayed.unwrap()["name"].as_str().unwrap().to_owned();
    if stayed == "worker-0" {
        fleet.write(&shares(&[(1, 0, 1), (0, 1, 1), (2, 0, 2)]));
    }
    let mut up = up_until(&fleet, 1, "these have not");
    assert!(fleet.has_directory(1, &stayed));
    let others = [0, 2].map(|host| fleet.up(host).spawn().unwrap());
    assert!(others.into_iter().all(|mut up| up.wait().unwrap().success()));
    assert!(up.wait().unwrap().success());
    fleet.disks[0].wait_until_serving();
    assert_eq!(fleet.psql("TABLE answer"), "42\n");
}

#[test]
fn a_mistaken_member_that_has_saved_the_seats_does_not_stop_the_real_one() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 2, 2), (1, 1, 0)]));
    fleet.write(&shares(&[(1, 1, 0), (0, 2, 2), (2, 0, 0)]));
    succeed(&mut fleet.up(2));
    fleet.destroy(1);
    let [real, mistaken] = [0, 1].map(|disk| fleet.disks[disk].directory.path().join("council-0"));
    fs::create_dir(&mistaken).unwrap();
    eventually("it has them", || fs::copy(real.join("seats"), mistaken.join("seats")).is_ok());
    succeed(&mut fleet.up(1));
    assert_eq!(fleet.disks[1].node("council-2")["state"], "serving");
}

#[test]
fn a_node_that_began_on_the_port_that_its_file_gave_it_moves_to_that_of_the_roster() {
    let (fleet, machines) = (Fleet::new(2), shares(&[(0, 1, 1), (1, 0, 1)]));
    fleet.write(&machines);
    edit(fleet.file.path(), "gateways = 0", "gateways = 1");
    let starting = [0, 1].map(|host| fleet.up(host).spawn().unwrap());
    assert!(starting.into_iter().all(|mut up| up.wait().unwrap().success()));
    fleet.write(&machines);
    succeed(&mut resize(&fleet));
    fleet.destroy(1);
    fleet.psql(ANSWER);
    fleet.stop([0]);
    // Without `up`, only the supervisor is left to notice the mistake.
    let mut up = up_until(&fleet, 1, "these have not");
    up.kill().and_then(|()| up.wait()).unwrap();
    succeed(&mut fleet.up(0));
    fleet.disks[0].wait_until_serving();
    assert_eq!(fleet.psql("TABLE answer"), "42\n");
}

#[test]
fn a_machine_that_missed_the_upgrade_keeps_its_layout_under_other_shares() {
    let fleet = Fleet::new(2);
    (0..4).for_each(|host| fleet.make_old_worker(host));
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 1), (3, 0, 1)]));
    assert_eq!(fleet.clusters(0), [0, 0, 1, 1]);
    assert!(fleet.disks[0].status()["rack_warnings"].to_string().contains("Name the racks"));
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 0), (2, 0, 1), (3, 0, 2)]));
    succeed(&mut resize(&fleet));
    assert_eq!(fleet.nodes_on(2), ["worker-2"]);
    fleet.destroy(2);
    fleet.make_old_worker(2);
    succeed(&mut fleet.up(2));
    assert_eq!(fleet.clusters(2), [0, 0, 1, 1]);
    // An earlier release stops unless this file holds just a host.
    for disk in [0, 2, 3].map(|it| fleet.disks[it].directory.path()) {
        let host = || fs::read_to_string(disk.join("machine")).unwrap();
        eventually("the machine is closed", || host().contains("need disk format 10"));
    }
}

#[test]
fn a_machine_without_data_takes_the_councils_layout_whatever_it_has_run() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 1), (1, 0, 1), (2, 0, 1), (3, 0, 1)]));
    assert_eq!(fleet.clusters(0), [0, 1, 0, 1]);
    let disk = fleet.disks[2].directory.path();
    fleet.destroy(2);
    fs::create_dir_all(disk.join("worker-2/format-8")).unwrap();
    succeed(&mut fleet.up(2));
    assert_eq!(fleet.clusters(2), [0, 1, 0, 1]);

    fleet.stop([2]);
    let other = crate::support::System::start(&["--workers", "4", "--cluster-size", "4"]);
    fs::remove_dir_all(disk.join("worker-2")).unwrap();
    fs::copy(other.directory.path().join("clusters.json"), disk.join("clusters.json")).unwrap();
    succeed(&mut fleet.up(2));
    assert_eq!(fleet.clusters(2), [0, 1, 0, 1]);
}

#[test]
fn a_first_start_that_was_cut_short_leaves_no_layout() {
    let fleet = Fleet::new(2);
    fleet.write(&shares(&[(0, 1, 0), (1, 0, 1), (2, 0, 1)]));
    for mut up in [0, 1].map(|host| up_until(&fleet, host, "127.0.0.3")) {
        up.kill().and_then(|()| up.wait()).unwrap();
    }
    let layout = fs::read_to_string(fleet.disks[1].directory.path().join("clusters.json"));
    assert_eq!(layout.unwrap(), "null\n");
}
