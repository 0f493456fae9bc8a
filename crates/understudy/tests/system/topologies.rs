//! Racks, and edits of a topology.

use std::fs;

use crate::fleet::{Entry, Fleet, entries, in_racks_of};
use crate::support::{fail, succeed, understudy};

const SALES: &str = "CREATE TABLE sale AS SELECT generate_series(1, 1000) AS n";
const CHANGE_ALL: &str = "UPDATE sale SET n = n + 1; SELECT count(*) FROM sale";

#[test]
fn a_whole_rack_may_stop() {
    // The racks alternate, so that peers from far apart in the file would share one.
    let (fleet, mut entries) = (Fleet::new(2), entries(&[1, 1, 1, 0, 0, 0]));
    entries.iter_mut().for_each(|entry| entry.rack = Some(entry.host % 3));
    fleet.start(&entries);
    fleet.psql(SALES);
    let (status, node) = (fleet.disks[0].status(), fleet.disks[0].node("worker-4"));
    assert!(node["machine"] == "127.0.0.5" && node["rack"] == "r1", "{node}");
    assert_eq!(status["rack_warnings"], serde_json::json!([]));
    fleet.stop([1, 4]);
    let machines = fleet.disks[0].status()["machines"].clone();
    let hosts = [0, 1, 2, 3].map(|nth| machines[nth]["host"].clone());
    assert_eq!(hosts, ["127.0.0.1", "127.0.0.4", "127.0.0.2", "127.0.0.5"], "they go by rack");
    assert!(machines[3]["serving"] == 0 && machines[3]["free_disk_bytes"].is_null(), "{machines}");
    crate::support::eventually("the table has a line for each machine", || {
        let table = fleet.disks[0].command("status").output().unwrap().stdout;
        let table = String::from_utf8(table).unwrap();
        table.contains(" free\n worker-3 ")
            && table.contains(".5 in rack r1: no answer\n worker-4 ")
    });
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");
}

#[test]
fn a_system_keeps_its_layout_when_racks_are_named_and_a_new_machine_learns_it() {
    let (fleet, plain) = (Fleet::new(2), entries(&[1, 1, 1, 0]));
    // This is how format 8 left a machine's directory, and it paired neighbours.
    fleet.write(&plain);
    for (host, disk) in fleet.disks[..4].iter().enumerate() {
        let directory = disk.directory.path();
        fs::copy(&fleet.file, directory.join("topology.toml")).unwrap();
        fs::write(directory.join("machine"), format!("127.0.0.{}\n", host + 1)).unwrap();
        fleet.make_old_worker(host);
    }
    fleet.start(&plain);
    fleet.psql(SALES);
    let mut racked = in_racks_of(2, &plain);
    succeed(&mut fleet.replace(&racked));
    let status = succeed(&mut fleet.disks[3].command("status"));
    assert!(status.contains("rack r1 holds both copies of some rows, in cluster 1"), "{status}");
    assert!(status.contains("rack r0 holds a majority of the council"), "{status}");

    // The new machine starts first, while nobody can tell it that the system is not new.
    fleet.stop(0..4);
    racked[2] = Entry { host: 4, disk: 4, ..racked[2] };
    fleet.write(&racked);
    let mut new = fleet.up(4).spawn().unwrap();
    let log = fleet.disks[4].directory.path().join("logs/council-2.log");
    let is_waiting = || fs::read_to_string(&log).is_ok_and(|it| it.contains("clusters are formed"));
    crate::support::eventually("it waits", is_waiting);
    let others = [0, 1, 3].map(|host| fleet.up(host).spawn().unwrap());
    assert!(others.into_iter().all(|mut command| command.wait().unwrap().success()));
    assert!(new.wait().unwrap().success());
    assert_eq!(fleet.clusters(4), [0, 0, 1, 1]);
    fleet.stop([3]);
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");
}

#[test]
fn the_nodes_directories_are_all_that_a_system_needs_to_keep_its_layout() {
    let (fleet, plain) = (Fleet::new(2), entries(&[1, 1, 1, 0]));
    let mut racked = plain.clone();
    racked.iter_mut().zip([0, 1, 0, 1]).for_each(|(entry, rack)| entry.rack = Some(rack));
    fleet.start(&racked);
    fleet.psql(SALES);
    let clusters = fleet.clusters(0);
    assert_ne!(clusters, [0, 1, 0, 1], "that is what the plain topology would give");
    fleet.stop(0..4);
    for disk in &fleet.disks[..4] {
        for lost in ["clusters.json", "topology.toml", "topology-source.toml", "machine"] {
            fs::remove_file(disk.directory.path().join(lost)).unwrap();
        }
    }
    fleet.start(&plain);
    assert_eq!(fleet.clusters(0), clusters);
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");
}

#[test]
fn directories_of_format_8_keep_their_layout_on_machines_that_have_nothing_else() {
    let fleet = Fleet::new(2);
    (0..4).for_each(|host| fleet.make_old_worker(host));
    fleet.start(&entries(&[1, 1, 1, 0]));
    assert_eq!(fleet.clusters(0), [0, 0, 1, 1]);
}

#[test]
fn no_node_opens_its_directory_under_another_layout() {
    let (fleet, plain) = (Fleet::new(2), entries(&[1, 1, 1, 0]));
    fleet.start(&plain);
    fleet.psql(SALES);
    fleet.stop(0..4);
    let file = fleet.disks[0].directory.path().join("clusters.json");
    fs::write(&file, "[[0,1],[2,3]]").unwrap();
    let refusal = fail(fleet.disks[0].command("node").arg("council-0"));
    assert!(refusal.contains("council-0 has other clusters than"), "{refusal}");
    // A file that is damaged is made good from the nodes' copies.
    fs::write(&file, "[[0,").unwrap();
    assert_eq!(fleet.clusters(0), [0, 1, 0, 1]);
    fleet.start(&plain);
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");
}

#[test]
fn an_edit_that_would_part_nodes_from_their_data_is_refused() {
    let (fleet, original) = (Fleet::new(2), entries(&[1, 1, 1, 0]));
    let edited = |edit: fn(&mut Vec<Entry>)| {
        let mut entries = original.clone();
        edit(&mut entries);
        entries
    };
    fleet.start(&original);
    fleet.psql(SALES);
    assert_eq!(fleet.clusters(0), [0, 1, 0, 1]);
    let one_cluster = edited(|it| {
        it[1] = Entry { host: 4, disk: 4, ..it[1] };
        it[3] = Entry { host: 5, disk: 5, ..it[3] };
    });
    assert!(fail(&mut fleet.replace(&one_cluster)).contains("would have no copy"));
    assert!(fail(&mut fleet.replace(&edited(|it| it.swap(1, 2)))).contains("keep its place"));
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");

    fleet.stop(0..4);
    for (entries, complaint) in [
        (edited(|it| it.rotate_left(1)), "keep its place"),
        (edited(|it| it.swap(2, 3)), "keep its place"),
        (edited(|it| (it[0].disk, it[1].disk) = (1, 0)), "has the nodes of 127.0.0.2"),
        (edited(|it| (it[1].workers, it[2].workers) = (2, 0)), "had 1 workers"),
        (edited(|it| (it[0].councils, it[3].councils) = (0, 1)), "Move one at a time"),
        (edited(|it| (it[1].disk, it[3].disk) = (4, 5)), "both copies of some rows"),
        (edited(|it| (it[1].disk, it[2].disk) = (4, 5)), "a majority of the council"),
        (one_cluster, "both copies of some rows"),
    ] {
        fleet.write(&entries);
        let said = fail(&mut fleet.up(0));
        assert!(said.contains(complaint), "{said}");
    }
    // The copy in the machine's directory is edited, so there is no earlier list to compare with.
    let copy = fleet.disks[0].directory.path().join("topology.toml");
    let saved = fs::read(&copy).unwrap();
    fleet.write(&edited(|it| it.rotate_left(1)));
    fs::copy(&fleet.file, &copy).unwrap();
    assert!(fail(fleet.disks[0].command("up").arg("--detach")).contains("would start empty"));
    fs::write(&copy, saved).unwrap();

    // A machine may change its address, and then a member may move. Together they are a majority.
    fleet.start(&edited(|it| it[1].host = 6));
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");
    fleet.stop(0..4);
    fleet.start(&edited(|it| (it[1].host, it[2].councils, it[3].councils) = (6, 0, 1)));
    assert_eq!(fleet.psql(CHANGE_ALL), "1000\n");
}

#[test]
fn a_plan_keeps_clusters_and_the_council_apart_by_rack() {
    let plan = |racks: &str| {
        let size = ["--machines", "24", "--workers", "96", "--data", "1TB"];
        succeed(understudy().arg("plan").args(size).args(["--racks", racks]))
    };
    let roomy = plan("6");
    assert!(roomy.contains("clusters of 4, shared") && !roomy.contains("Warning"), "{roomy}");
    assert_eq!(roomy.matches("rack = \"rack-5\"").count(), 4);
    assert!(roomy.contains("`resize` can reach 96 machines"), "{roomy}");
    let tight = plan("2");
    assert!(tight.contains("clusters of 2") && !tight.contains("both copies"), "{tight}");
    assert!(tight.contains("holds a majority of the council"), "{tight}");
}
