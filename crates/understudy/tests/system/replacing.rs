//! A machine that has been replaced stays out, and one that is needed is not replaced.

use std::fs;

use crate::fleet::{Fleet, entries};
use crate::resizing::{resize, shares};
use crate::support::{eventually, fail, succeed};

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
