//! A machine that has been replaced stays out, and one that is needed is not replaced.

use std::fs;

use crate::fleet::{Fleet, entries, in_racks_of};
use crate::founding::{ANSWER, up_until};
use crate::resizing::{edit, resize, shares};
use crate::support::{eventually, fail, succeed, understudy};

#[test]
fn neither_an_old_file_nor_a_join_brings_a_replaced_machine_back() {
    let (fleet, old) = (Fleet::new(3), entries(&[1, 1, 1]));
    let new = shares(&[(0, 1, 1), (1, 1, 1), (3, 1, 1), (2, 0, 0), (4, 0, 0)]);
    fleet.start(&old);
    succeed(&mut fleet.replace(&new[..3]));
    succeed(&mut fleet.up(3));
    let log = fleet.disks[2].directory.path().join("logs/supervisor.log");
    eventually("the old machine stops", || fs::read_to_string(&log).unwrap().contains("has left"));
    assert!(fleet.has_directory(2, "worker-2"));

    fleet.write(&old);
    fleet.stop([1, 2]);
    succeed(&mut fleet.up(1));
    assert_eq!(fleet.disks[1].node("council-2")["machine"], "127.0.0.4");
    assert!(fail(&mut fleet.up(2)).contains("has been replaced"));
    fleet.write(&new);
    succeed(&mut fleet.up(4));
    assert_eq!(fleet.nodes_on(3), ["council-2", "worker-2"]);
    fleet.disks[0].wait_until_serving();
}

#[test]
fn a_third_worker_that_has_the_only_record_of_some_commits_is_not_replaced() {
    let fleet = Fleet::new(2);
    fleet.start(&entries(&[1, 0, 0, 0]));
    assert_eq!(fleet.clusters(0), [0, 1, 0, 1]);
    succeed(fleet.disks[0].command("drain").arg("worker-0"));
    fleet.psql("CREATE TABLE sale AS SELECT generate_series(1, 100) AS n");
    fleet.destroy(2);
    let said = fail(&mut fleet.replace(&shares(&[(0, 1, 1), (4, 0, 1), (2, 0, 1), (3, 0, 1)])));
    assert!(said.contains("the rows on worker-0 and worker-2 may never come back"), "{said}");
}

#[test]
fn a_dead_machine_that_a_resize_has_failed_to_remove_can_be_replaced() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 0, 2), (1, 1, 0), (2, 1, 0), (4, 3, 0)]));
    fleet.stop([1, 2]);
    fleet.write(&shares(&[(0, 0, 2), (4, 5, 0)]));
    let mut running = resize(&fleet).spawn().unwrap();
    eventually("they are leaving", || fleet.disks[0].status()["machines"][1]["leaving"] == true);
    running.kill().and_then(|()| running.wait()).unwrap();
    succeed(&mut fleet.replace(&shares(&[(0, 0, 2), (3, 1, 0), (2, 1, 0), (4, 3, 0)])));
    succeed(&mut fleet.up(3));
    assert_eq!(fleet.nodes_on(3), ["council-0"]);
}

fn wait_until_saved(fleet: &Fleet, disk: usize, host: &str) {
    let path = fleet.disks[disk].directory.path().join("seats.json");
    eventually("it has heard", || fs::read_to_string(&path).is_ok_and(|it| it.contains(host)));
}

#[test]
fn most_of_the_council_can_be_replaced_after_an_earlier_replacement() {
    let fleet = Fleet::new(2);
    fleet.start(&shares(&[(0, 1, 2), (1, 1, 0), (2, 1, 0)]));
    fleet.psql(ANSWER);
    fleet.destroy(2);
    succeed(&mut fleet.replace(&shares(&[(0, 1, 2), (1, 1, 0), (3, 1, 0)])));
    succeed(&mut fleet.up(3));
    // While one member is away, the one that is to survive must have every commit.
    fleet.destroy(1);
    fleet.psql("INSERT INTO answer VALUES (42)");
    fleet.destroy(3);
    succeed(&mut fleet.replace(&shares(&[(0, 1, 2), (4, 1, 0), (2, 1, 0)])));
    let mut new = [4, 2].map(|host| fleet.up(host).spawn().unwrap());
    eventually("the new members serve", || {
        fleet.disks[0].command("vouch").output().unwrap();
        new.iter_mut().all(|up| up.try_wait().unwrap().is_some())
    });
    assert!(new.iter_mut().all(|up| up.wait().unwrap().success()));
    assert_eq!(fleet.psql("TABLE answer"), "42\n42\n");
}

#[test]
fn edits_of_the_file_are_taken_after_a_replacement() {
    let fleet = Fleet::new(2);
    fleet.start(&entries(&[1, 0]));
    fleet.psql(ANSWER);
    fleet.destroy(1);
    succeed(&mut fleet.replace(&shares(&[(0, 1, 1), (2, 0, 1)])));
    succeed(&mut fleet.up(2));
    wait_until_saved(&fleet, 0, "127.0.0.3");
    fleet.stop([0, 2]);

    fleet.write(&shares(&[(0, 1, 1), (3, 0, 1)]));
    edit(fleet.file.path(), "gateways = 0", "gateways = 1");
    // It hears of the replacement only once it has started.
    let mut new = up_until(&fleet, 3, "these have not");
    succeed(&mut fleet.up(0));
    assert!(new.wait().unwrap().success());
    fleet.disks[0].wait_until_serving();
    assert_eq!(fleet.nodes_on(3), ["gateway-1", "worker-1"]);
    assert_eq!(fleet.psql("TABLE answer"), "42\n");
}

#[test]
fn a_machine_that_starts_first_keeps_an_edit_that_is_later_than_a_replacement_it_has_missed() {
    for is_emptied in [true, false] {
        let fleet = Fleet::new(2);
        let with = |host, disk| {
            let mut machines = shares(&[(0, 1, 2), (5, 2, 0), (1, 1, 0), (host, 1, 0)]);
            machines[3].disk = disk;
            machines
        };
        fleet.start(&with(2, 2));
        fleet.psql(ANSWER);
        fleet.destroy(2);
        if is_emptied {
            fleet.destroy(1)
        } else {
            fleet.stop([1])
        }
        succeed(&mut fleet.replace(&with(3, 3)));
        succeed(&mut fleet.up(3));
        wait_until_saved(&fleet, 0, "127.0.0.4");
        fleet.stop([0, 5, 3]);

        fleet.write(&with(4, 3));
        let log = fleet.disks[1].directory.path().join("logs/council-3.log");
        _ = fs::remove_file(&log);
        let mut starting = vec![fleet.up(1).spawn().unwrap()];
        eventually("it has started alone", || log.exists());
        starting.extend([0, 5, 4].map(|host| fleet.up(host).spawn().unwrap()));
        wait_until_saved(&fleet, 1, "127.0.0.4");
        assert_eq!(fleet.disks[1].node("council-4")["machine"], "127.0.0.5");
        assert!(starting.iter_mut().all(|up| up.wait().unwrap().success()));
        assert_eq!(fleet.psql("TABLE answer"), "42\n");
    }
}

#[test]
fn a_member_that_has_rebooted_with_the_new_file_holds_up_no_replacement_or_join() {
    let (fleet, mut machines) =
        (Fleet::new(2), shares(&[(0, 1, 2), (1, 3, 0), (2, 1, 0), (3, 0, 0)]));
    fleet.start(&machines);
    // The command runs on the first machine.
    for (rebooted, dead, new) in [(2, 3, 4), (0, 4, 5)] {
        fleet.destroy(dead);
        (machines[3].host, machines[3].disk) = (new, new);
        fleet.write(&machines);
        fleet.stop([rebooted]);
        succeed(&mut fleet.up(rebooted));
        let host = format!("127.0.0.{}", new + 1);
        assert!(succeed(&mut fleet.replace(&machines)).contains(&host));
        (0..3).for_each(|disk| wait_until_saved(&fleet, disk, &host));
        succeed(&mut fleet.up(new));
    }
    fleet.write(&in_racks_of(1, &machines));
    fleet.stop([2]);
    succeed(&mut fleet.up(2));
    machines.extend(shares(&[(6, 0, 0)]));
    fleet.write(&in_racks_of(1, &machines));
    succeed(&mut fleet.up(6));
    wait_until_saved(&fleet, 0, "127.0.0.7");
}

#[test]
fn machines_may_keep_their_disks_under_new_hosts() {
    let (fleet, mut machines) = (Fleet::new(3), entries(&[1, 0, 0]));
    fleet.start(&machines);
    fleet.psql("CREATE TABLE sale AS SELECT generate_series(1, 100) AS n");
    for (has_roster, hosts) in [(false, (3, 4)), (true, (5, 6))] {
        if has_roster {
            machines.extend(shares(&[(7, 0, 0)]));
            fleet.write(&machines);
            succeed(&mut fleet.up(7));
        }
        fleet.stop([1, 2]);
        (machines[1].host, machines[2].host) = hosts;
        succeed(&mut fleet.replace(&machines));
        let mut swapped = machines.clone();
        (swapped[1].disk, swapped[2].disk) = (2, 1);
        fleet.write(&swapped);
        assert!(fail(&mut fleet.up(hosts.0)).contains("has the nodes of"));
        fleet.write(&machines);
        let mut starting = [hosts.0, hosts.1].map(|host| fleet.up(host).spawn().unwrap());
        assert!(starting.iter_mut().all(|up| up.wait().unwrap().success()));
        assert_eq!(fleet.psql("SELECT count(*) FROM sale"), "100\n");
    }
}

/// An earlier release changed the saved topologies, and kept no other record of a replacement.
#[test]
fn a_file_that_has_missed_an_unrecorded_replacement_does_not_undo_it() {
    let (fleet, old) = (Fleet::new(3), entries(&[1, 1, 1]));
    let mut new = old.clone();
    new[2].host = 3;
    fleet.start(&old);
    fleet.stop(0..3);
    let saved = fleet.disks[0].directory.path().join("topology.toml");
    let replaced = fs::read_to_string(&saved).unwrap().replace("127.0.0.3", "127.0.0.4");
    fs::write(&saved, replaced).unwrap();
    let stale = tempfile::NamedTempFile::new().unwrap();
    fs::copy(&fleet.file, &stale).unwrap();
    fleet.destroy(2);
    fleet.write(&new);

    let mut first = understudy();
    first.args(["up", "--detach", "--machine", "127.0.0.1", "--topology"]).arg(stale.path());
    let starting = [first, fleet.up(1), fleet.up(3)].map(|mut it| it.spawn().unwrap());
    starting.into_iter().for_each(|mut it| assert!(it.wait().unwrap().success()));
    assert_eq!(fleet.nodes_on(3), ["council-2", "worker-2"]);
}
