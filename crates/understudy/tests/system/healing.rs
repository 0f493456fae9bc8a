//! Machines that fall silent while nobody is there.

use std::fs;
use std::net::TcpStream;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getsid};
use serde_json::{Value, json};

use crate::fleet::{Entry, Fleet, entries, in_racks_of};
use crate::resizing::edit;
use crate::support::{eventually, fail, succeed};
use crate::upkeep::under_load;

const SALES: &str =
    "CREATE TABLE sale AS SELECT n, md5(n::text) AS note FROM generate_series(1, 300000) n";
const TOTAL: &str = "SELECT count(*), count(DISTINCT note) FROM sale";

fn healing(fleet: &Fleet) -> Value {
    fleet.disks[0].status()["healing"].clone()
}

/// Three machines with a member each, and an empty one.
fn with_spare(workers: u32) -> Vec<Entry> {
    let entry = |it: Entry| Entry { workers: workers * it.councils, ..it };
    entries(&[1, 1, 1, 0]).into_iter().map(entry).collect()
}

/// Its supervisor and its one worker.
fn processes_of_third_machine(fleet: &Fleet) -> [Pid; 2] {
    let worker = Pid::from_raw(fleet.disks[2].node("worker-2")["pid"].as_i64().unwrap() as i32);
    [getsid(Some(worker)).unwrap(), worker]
}

#[test]
fn a_destroyed_machines_workers_and_member_are_made_again() {
    let fleet = Fleet { settings: "heal_after = \"3s\"\n", ..Fleet::new(3) };
    fleet.start(&with_spare(2));
    fleet.psql(SALES);
    let (first, lost) = (&fleet.disks[0], fleet.nodes_on(2));
    let until_on = |host, nodes: &[String]| {
        eventually("they have moved", || fleet.nodes_on(host) == nodes);
        eventually("they are whole", || healing(&fleet)["rebuilds"] == json!([]));
        first.wait_until_serving();
    };
    under_load(first, || {
        fleet.destroy(2);
        until_on(3, &lost);
        succeed(&mut first.command("restart"));

        // The machine comes back as the spare, and the rebuilt nodes are needed for the next loss.
        succeed(&mut fleet.up(2));
        let lost = fleet.nodes_on(1);
        fleet.destroy(1);
        until_on(2, &lost);
    });

    // The members' directories are enough to find the seats again.
    fleet.stop([0, 2, 3]);
    for disk in [0, 2, 3] {
        fs::remove_file(fleet.disks[disk].directory.path().join("seats.json")).unwrap();
    }
    let starting = [0, 2, 3].map(|host| fleet.up(host).spawn().unwrap());
    assert_eq!(starting.map(|mut command| command.wait().unwrap().success()), [true; 3]);
    first.wait_until_serving();
    assert_eq!(fleet.psql(TOTAL), "300000|300000\n");
}

#[test]
fn a_machine_that_was_only_cut_off_saves_the_rows_of_a_peer_that_is_destroyed() {
    let settings = "heal_after = \"3s\"\nrebuild_rate = \"64KiB\"\n";
    let (fleet, mut entries) = (Fleet { settings, ..Fleet::new(3) }, with_spare(1));
    entries[1..].iter_mut().for_each(|entry| entry.councils = 0);
    fleet.start(&entries);
    fleet.psql(SALES);
    let processes @ [_, worker] = processes_of_third_machine(&fleet);
    // An open file stays with its process, whose number a busy machine soon gives to another.
    let old_process = fs::File::open(format!("/proc/{worker}/stat")).unwrap();
    processes.into_iter().for_each(|pid| kill(pid, Signal::SIGSTOP).unwrap());
    let rebuild = json!([{"node": "worker-2", "from": "127.0.0.3", "to": "127.0.0.4"}]);
    eventually("it is being rebuilt", || healing(&fleet)["rebuilds"] == rebuild);
    eventually("it has fetched something", || {
        fleet.disks[0].node("worker-2")["catch_up"]["copied_bytes"].as_u64() > Some(0)
    });
    fleet.psql("INSERT INTO sale SELECT n, n::text FROM generate_series(1, 100) n");

    fleet.destroy(1);
    eventually("the operator is told where the rows are", || {
        healing(&fleet)["alerts"].to_string().contains("former directory on 127.0.0.3")
    });
    // Only the first rebuild had to be slow.
    for disk in &fleet.disks[2..4] {
        let file = disk.directory.path().join("topology.toml");
        fs::write(&file, fs::read_to_string(&file).unwrap().replace("65536", "\"1GiB\"")).unwrap();
    }
    processes.into_iter().for_each(|pid| _ = kill(pid, Signal::SIGCONT));
    fleet.disks[0].wait_until_serving();
    assert_eq!(fleet.psql(TOTAL), "300100|300100\n");
    assert_eq!([fleet.nodes_on(2), fleet.nodes_on(3)], [["worker-2"], ["worker-1"]]);
    assert!(std::io::read_to_string(old_process).is_err(), "the old process lives on");
    eventually("the half-built directory is deleted", || !fleet.has_directory(3, "worker-2"));
    fleet.disks[0].check();
}

#[test]
fn a_supervisor_outlives_its_last_node_and_keeps_a_directory_that_may_be_the_last_copy() {
    let fleet = Fleet { settings: "heal_after = \"3s\"\n", ..Fleet::new(3) };
    let mut entries = with_spare(1);
    entries[1..].iter_mut().for_each(|entry| entry.councils = 0);
    fleet.write(&entries);
    let start = |hosts: &[usize]| {
        let up = |&host| fleet.up(host).arg("--no-restart").spawn().unwrap();
        let starting = Vec::from_iter(hosts.iter().map(up));
        starting.into_iter().for_each(|mut command| assert!(command.wait().unwrap().success()));
    };
    start(&[0, 1, 2, 3]);
    let [supervisor, worker] = processes_of_third_machine(&fleet);
    kill(supervisor, Signal::SIGSTOP).and_then(|()| kill(worker, Signal::SIGKILL)).unwrap();
    eventually("it has moved", || fleet.nodes_on(3) == ["worker-2"]);
    eventually("it is whole", || healing(&fleet)["rebuilds"] == json!([]));

    fleet.stop([1, 3]);
    kill(supervisor, Signal::SIGCONT).unwrap();
    let log = fleet.disks[2].directory.path().join("logs/supervisor.log");
    eventually("the supervisor has decided", || {
        fs::read_to_string(&log).unwrap().contains("directory of worker-2")
    });
    assert!(fleet.has_directory(2, "worker-2"));
    start(&[1, 3]);
    eventually("the directory is deleted", || !fleet.has_directory(2, "worker-2"));
}

#[test]
fn a_spare_hears_of_a_replaced_machine_and_of_new_settings() {
    let mut fleet = Fleet::new(3);
    let mut entries = with_spare(1);
    fleet.start(&entries);
    fleet.psql(SALES);
    fleet.destroy(2);
    (entries[2].host, entries[2].disk) = (4, 4);
    succeed(&mut fleet.replace(&entries));
    succeed(&mut fleet.up(4));
    fleet.disks[0].wait_until_serving();
    fleet.settings = "heal_after = \"3s\"\n";
    fleet.write(&entries);
    succeed(&mut fleet.disks[0].command("restart"));

    fleet.destroy(1);
    fleet.disks[0].wait_until_serving();
    assert_eq!(fleet.nodes_on(3), ["council-1", "worker-1"]);
    assert_eq!(fleet.psql(TOTAL), "300000|300000\n");
    let topology = fs::read_to_string(fleet.disks[3].directory.path().join("topology.toml"));
    assert!(topology.unwrap().contains("heal_after"));
}

#[test]
fn a_silent_rack_is_left_to_the_operator_and_the_other_clusters_can_be_restarted() {
    let fleet = Fleet { settings: "heal_after = \"3s\"\n", ..Fleet::new(2) };
    fleet.start(&in_racks_of(2, &entries(&[1, 0, 0, 0, 0, 0])));
    fleet.stop([4, 5]);
    eventually("there is an alert", || healing(&fleet)["alerts"] != json!([]));
    let status = succeed(&mut fleet.disks[0].command("status"));
    assert!(status.contains("Alert:    nothing is moved while"), "{status}");
    assert_eq!(fleet.nodes_on(4), ["worker-4"]);

    let said = fail(&mut fleet.disks[0].command("restart"));
    assert!(
        said.contains("Restarting worker-3") && said.contains("not worker-1, worker-2"),
        "{said}"
    );

    // With one machine left silent, the restart waits for it to be healed.
    succeed(&mut fleet.up(4));
    eventually("the alert has ended", || healing(&fleet)["alerts"] == json!([]));
    succeed(&mut fleet.disks[0].command("restart"));
    assert!(fleet.nodes_on(5).is_empty());
    assert_eq!(
        fleet.disks[0].status()["rack_warnings"],
        json!(["rack r0 holds a majority of the council"])
    );
}

#[test]
fn a_machine_that_was_healed_away_causes_no_warning_and_its_successor_keeps_its_port() {
    let fleet = Fleet { settings: "heal_after = \"3s\"\n", ..Fleet::new(3) };
    fleet.start(&with_spare(1));
    fleet.stop([2]);
    eventually("they have moved", || fleet.nodes_on(3) == ["council-2", "worker-2"]);
    eventually("they are whole", || healing(&fleet)["rebuilds"] == json!([]));
    succeed(&mut fleet.up(2));
    let first_port = ("127.0.0.3", fleet.disks[2].port + 2);
    eventually("the empty machine answers", || TcpStream::connect(first_port).is_ok());

    // This directory has only the first topology.
    let desk = &fleet.disks[7];
    fs::copy(&fleet.file, desk.directory.path().join("topology.toml")).unwrap();
    fs::write(desk.directory.path().join("machine"), "127.0.0.1").unwrap();
    assert_eq!(String::from_utf8(desk.command("status").output().unwrap().stderr).unwrap(), "");

    fleet.stop([3]);
    edit(fleet.file.path(), "workers = 0\ngateways = 0", "workers = 0\ngateways = 2");
    assert!(fail(&mut fleet.up(3)).contains("would both listen on"));
}
