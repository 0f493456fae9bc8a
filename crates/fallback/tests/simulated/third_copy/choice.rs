//! Which worker keeps the record, and what is committed while none can.

use std::collections::BTreeSet;

use tokio::time::sleep;
use understudy_fallback::{DiskFull, Role, Settings};
use understudy_host::simulated::DiskFaults;
use understudy_placement::{Layout, Site, WorkerId};

use super::{EVICTED, SURVIVOR, ample_budget};
use crate::system::{milliseconds, run, run_with, seconds};

#[test]
fn with_no_third_worker_left_nothing_is_committed_until_one_returns() {
    run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
        let third = WorkerId(2);
        system.evict_wrongly().await;
        assert_eq!(system.slices_on_one_disk(), BTreeSet::new());
        system.world.pause(third);
        sleep(seconds(3)).await;
        assert!(system.stopped_slices().await.is_superset(&system.shared()));
        assert!(system.slices_on_one_disk().is_superset(&system.shared()));
        system.world.resume(third);
        sleep(seconds(5)).await;
        assert_eq!(system.slices_on_one_disk(), BTreeSet::new());
        system.destroy(SURVIVOR);
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

#[test]
fn a_peer_in_quarantine_is_taken_back_when_no_third_worker_is_left() {
    run(1, (3, 3), async |system| {
        let copies = || system.worker(EVICTED).unwrap().status().current_copies;
        // The third outage in a minute puts it in quarantine, for 5 s at least.
        for is_last in [false, false, true] {
            system.world.pause(EVICTED);
            sleep(seconds(3)).await;
            system.world.resume(EVICTED);
            sleep(milliseconds(if is_last { 1_000 } else { 3_000 })).await;
        }
        assert_eq!(copies(), 0);
        system.world.kill(WorkerId(2));
        sleep(seconds(2)).await;
        let shared = system.shared();
        let worker = system.worker(EVICTED).unwrap();
        assert!(shared.iter().all(|it| *worker.copy(*it).unwrap().role().borrow() != Role::Stale));
        assert!(system.stopped_slices().await.is_disjoint(&shared));
    });
}

/// No position is recorded meanwhile, so the council would grant the claim, and the survivor's open
/// transactions would lose their writes.
#[test]
fn a_survivor_with_no_third_worker_is_left_alone_for_as_long_as_it_lives() {
    run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
        system.evict_wrongly().await;
        system.stop_writing();
        sleep(seconds(2)).await;
        system.world.pause(WorkerId(2));
        for _ in 0..150 {
            sleep(milliseconds(100)).await;
            system.assert_alone(SURVIVOR).await;
        }
        assert!(system.slices_on_one_disk().is_superset(&system.shared()));
        system.world.cut_power(SURVIVOR);
        sleep(seconds(3)).await;
        system.assert_alone(EVICTED).await;
    });
}

#[test]
fn only_a_system_of_two_workers_commits_to_one_disk() {
    run(1, (2, 2), async |system| {
        system.world.kill(EVICTED);
        sleep(seconds(30)).await;
        assert_eq!(system.stopped_slices().await, BTreeSet::new());
        assert!(system.slices_on_one_disk().is_superset(&system.shared()));
        system.recover().await;
        assert_eq!(system.slices_on_one_disk(), BTreeSet::new());
    });
}

#[test]
fn pairs_find_a_third_worker_whichever_worker_of_each_cluster_is_down() {
    for down in 0..16 {
        run(1, (8, 2), async |system| {
            for (number, cluster) in system.layout.clusters().iter().enumerate() {
                system.world.kill(cluster[down >> number & 1]);
            }
            assert_eq!(system.stopped_slices().await, BTreeSet::new());
            assert_eq!(system.slices_on_one_disk(), BTreeSet::new());
        });
    }
}

#[test]
fn a_third_worker_with_a_full_disk_is_replaced_or_else_writes_are_refused() {
    for shape in [(4, 4), (3, 3)] {
        run(1, shape, async |system| {
            system.world.kill(EVICTED);
            sleep(seconds(2)).await;
            let slice = *system.shared().first().unwrap();
            let third = system.third_worker(slice).await;
            let disk = system.world.disk(third);
            disk.set_faults(DiskFaults { capacity_bytes: 0, ..DiskFaults::default() });
            sleep(seconds(5)).await;
            if shape == (3, 3) {
                let copy = system.worker(SURVIVOR).unwrap().copy(slice).unwrap().clone();
                assert_eq!(copy.wait_for_room().await, Err(DiskFull(third)));
                assert!(system.stopped_slices().await.is_superset(&system.shared()));
                disk.set_faults(DiskFaults::default());
                sleep(seconds(3)).await;
            }
            assert!(system.stopped_slices().await.is_disjoint(&system.shared()));
            system.rely_on_the_third_worker().await;
        });
    }
}

#[test]
fn a_worker_that_had_a_full_disk_and_is_now_lost_is_not_blamed_for_its_disk() {
    run(1, (3, 3), async |system| {
        let (slice, third) = (*system.shared().first().unwrap(), WorkerId(2));
        system.world.kill(EVICTED);
        let full = DiskFaults { capacity_bytes: 0, ..DiskFaults::default() };
        system.world.disk(third).set_faults(full);
        sleep(seconds(5)).await;
        system.world.isolate(third);
        sleep(seconds(5)).await;
        let copy = system.worker(SURVIVOR).unwrap().copy(slice).unwrap().clone();
        assert_eq!((copy.wait_for_room().await, copy.is_stranded()), (Ok(()), true));
    });
}

#[test]
fn a_large_write_moves_the_record_to_a_worker_with_room_for_it_or_else_is_refused() {
    for shape in [(4, 4), (3, 3)] {
        run(1, shape, async |system| {
            system.world.kill(EVICTED);
            sleep(seconds(2)).await;
            let slice = *system.shared().first().unwrap();
            let third = system.third_worker(slice).await;
            let faults = DiskFaults { capacity_bytes: 4 << 20, ..DiskFaults::default() };
            system.world.disk(third).set_faults(faults);
            let copy = system.worker(SURVIVOR).unwrap().copy(slice).unwrap().clone();
            let full = understudy_fallback::room_for(&copy, 4 << 20).await.unwrap_err();
            let outcome = understudy_fallback::fail_over_from(&copy, full).await;
            assert_eq!(outcome, if shape == (3, 3) { Err(DiskFull(third)) } else { Ok(()) });
            assert_eq!(system.stopped_slices().await, BTreeSet::new(), "small writes go on");
        });
    }
}

#[test]
fn the_third_worker_is_on_another_machine_than_the_survivor() {
    // The only other worker of the cluster shares the survivor's machine.
    let settings =
        Settings { sites: [0, 1, 1, 2, 3, 4].map(Site::on_machine).into(), ..ample_budget() };
    run_with(1, Layout::even(6, 3).unwrap(), settings, async |system| {
        system.evict_wrongly().await;
        [SURVIVOR, WorkerId(2)].into_iter().for_each(|worker| system.destroy(worker));
        system.assert_takes_over(EVICTED).await;
    });
}

#[test]
fn the_third_worker_is_in_another_rack_than_the_survivor() {
    // The rest of the cluster is in the survivor's rack, and so are the next workers after it.
    let racks = [0, 1, 1, 1, 1, 1, 2, 2, 2];
    let sites = (0..).zip(racks).map(|(machine, rack)| Site { machine, rack: Some(rack) });
    let settings = Settings { sites: sites.collect(), ..ample_budget() };
    run_with(1, Layout::even(9, 3).unwrap(), settings, async |system| {
        system.evict_wrongly().await;
        (1..6).for_each(|worker| system.destroy(WorkerId(worker)));
        system.assert_takes_over(EVICTED).await;
    });
}

/// As on a machine that loses packets. The council reaches every worker.
#[test]
fn a_survivor_that_hears_only_its_own_machine_commits_nothing_that_would_be_lost_with_it() {
    let settings = Settings { sites: [0, 1, 2].map(Site::on_machine).repeat(2), ..ample_budget() };
    run_with(1, Layout::even(6, 3).unwrap(), settings, async |system| {
        let neighbour = WorkerId(4);
        system.evict_wrongly().await;
        [2, 3, 5].into_iter().for_each(|other| system.world.cut(SURVIVOR, WorkerId(other)));
        // The evicted copy cannot take over meanwhile.
        system.world.pause(EVICTED);
        sleep(seconds(10)).await;
        [SURVIVOR, neighbour].into_iter().for_each(|worker| system.destroy(worker));
        system.world.resume(EVICTED);
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

#[test]
fn the_third_worker_shares_the_survivors_machine_while_all_others_are_down() {
    for (workers, cluster_size) in [(4, 2), (8, 2)] {
        let settings =
            Settings { sites: [0, 1].map(Site::on_machine).repeat(workers / 2), ..ample_budget() };
        let layout = Layout::even(workers, cluster_size).unwrap();
        run_with(1, layout, settings, async |system| {
            let lost = || system.layout.workers().step_by(2);
            system.longest_stall();
            lost().for_each(|worker| system.world.kill(worker));
            sleep(seconds(5)).await;
            let stall = system.longest_stall();
            assert!(stall < seconds(1), "{stall:?}");
            system.recover().await;

            sleep(seconds(1)).await;
            system.longest_stall();
            lost().for_each(|worker| system.world.isolate(worker));
            sleep(seconds(8)).await;
            let stall = system.longest_stall();
            assert!(stall < seconds(3), "{stall:?}");
            system.recover().await;
        });
    }
}
