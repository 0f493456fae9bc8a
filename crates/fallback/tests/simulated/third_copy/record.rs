//! The record outlives the loss of its third worker, a power cut and the trimming of logs.

use std::collections::BTreeSet;

use tokio::time::sleep;
use understudy_placement::{Epoch, Layout, WorkerId};

use super::{EVICTED, SURVIVOR, ample_budget, with_a_third_worker};
use crate::ledger::Line;
use crate::system::{milliseconds, run, run_with, seconds};

#[test]
fn a_lost_third_worker_is_replaced_and_its_successor_is_given_the_whole_record() {
    for (seed, (workers, cluster_size)) in (0..).zip([(4, 4), (6, 3)].repeat(2)) {
        run_with(
            seed,
            Layout::even(workers, cluster_size).unwrap(),
            ample_budget(),
            async |system| {
                system.world.cut_power(EVICTED);
                sleep(seconds(15)).await;
                let slice = *system.shared().first().unwrap();
                let third = system.third_worker(slice).await;
                system.world.kill(third);
                sleep(seconds(1)).await;
                assert!(system.stopped_slices().await.is_disjoint(&system.shared()));
                assert!(system.slices_on_one_disk().is_disjoint(&system.shared()));
                system.destroy(SURVIVOR);
                system.boot(EVICTED);
                system.assert_takes_over(EVICTED).await;
            },
        );
    }
}

#[test]
fn a_third_worker_keeps_its_record_through_a_power_cut_of_everything() {
    with_a_third_worker(async |system| {
        system.world.kill(EVICTED);
        sleep(seconds(15)).await;
        system.nodes().into_iter().for_each(|node| system.world.cut_power(node));
        system.destroy(SURVIVOR);
        system.nodes().into_iter().for_each(|node| system.boot(node));
        sleep(seconds(4)).await;
        assert!(system.stopped_slices().await.is_disjoint(&system.shared()));
    });
}

#[test]
fn a_third_worker_on_an_old_disk_does_not_let_the_evicted_copy_serve() {
    for survivor_restarts in [false, true] {
        run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
            let third = WorkerId(2);
            system.world.kill(EVICTED);
            sleep(seconds(1)).await;
            let old = system.world.disk(third).image();
            sleep(seconds(1)).await;
            [SURVIVOR, third].into_iter().for_each(|worker| system.world.kill(worker));
            system.world.disk(third).restore(old);
            [EVICTED, third].into_iter().for_each(|worker| system.boot(worker));
            if survivor_restarts {
                system.boot(SURVIVOR);
                system.world.cut(SURVIVOR, third);
            }
            sleep(seconds(8)).await;
            // The survivor's own disk is good, and the council can tell.
            let stopped = system.stopped_slices().await;
            assert!(system.shared().iter().all(|it| stopped.contains(it) != survivor_restarts));
        });
    }
}

#[test]
fn a_lock_that_was_waiting_for_the_evicted_copy_goes_on_to_wait_for_the_third_worker() {
    run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
        let slice = *system.shared().last().unwrap();
        let survivor = system.worker(SURVIVOR).unwrap().copy(slice).unwrap().clone();
        system.world.isolate(EVICTED);
        system.world.cut(SURVIVOR, WorkerId(2));
        sleep(milliseconds(300)).await;
        let ticket = survivor.primary(Default::default()).unwrap().ticket();
        let waiting = survivor.clone();
        let locking = tokio::spawn(async move { waiting.received(ticket).await });
        while system.roles(slice).await.standby.is_some() {
            sleep(milliseconds(10)).await;
        }
        sleep(milliseconds(50)).await;
        assert!(!locking.is_finished());
    });
}

#[test]
fn past_the_budget_and_in_a_cluster_of_two_commits_outlive_the_survivor() {
    for shape in [(3, 3), (4, 4), (4, 2)] {
        run(1, shape, async |system| {
            system.world.kill(EVICTED);
            for _ in 0..30 {
                assert_eq!(system.stopped_slices().await, BTreeSet::new());
                assert_eq!(system.slices_on_one_disk(), BTreeSet::new());
                system.assert_logs_are_bounded();
            }
            system.rely_on_the_third_worker().await;
            system.recover().await;
        });
    }
}

/// The survivor is cut off, so that no snapshot can take the place of the record's entries.
#[test]
fn a_quiet_record_outlives_the_trimming_of_the_third_workers_log() {
    run(1, (4, 4), async |system| {
        system.world.kill(EVICTED);
        sleep(milliseconds(500)).await;
        let third = system.third_worker(*system.shared().first().unwrap()).await;
        let log_files = || {
            let paths = system.world.disk(third).image().0.into_keys();
            paths.filter(|path| path.starts_with("log/")).collect::<BTreeSet<_>>()
        };
        system.destroy(SURVIVOR);
        let holding_the_record = log_files();
        while !log_files().is_disjoint(&holding_the_record) {
            sleep(seconds(1)).await;
            system.assert_logs_are_bounded();
        }
        system.world.cut_power(third);
        [third, EVICTED].into_iter().for_each(|worker| system.boot(worker));
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

/// The survivor's log has none of the slice's entries any more. With a restart, only its checkpoint
/// says what the evicted copy has.
#[test]
fn a_new_third_worker_is_given_a_snapshot_of_what_the_survivor_has_trimmed() {
    for survivor_restarts in [false, true] {
        run(1, (4, 4), async |system| {
            system.world.kill(EVICTED);
            sleep(seconds(5)).await;
            system.quiet.lock().extend(system.shared());
            sleep(seconds(60)).await;
            if survivor_restarts {
                system.boot(SURVIVOR);
                sleep(seconds(5)).await;
            }
            let third = system.third_worker(*system.shared().first().unwrap()).await;
            system.destroy(third);
            system.boot(third);
            sleep(seconds(5)).await;
            system.quiet.lock().clear();
            system.rely_on_the_third_worker().await;
        });
    }
}

/// The survivor is lost before its record, which stays tiny, has been given a snapshot.
#[test]
fn a_diverged_tail_can_be_truncated_after_the_log_that_held_it_has_been_trimmed() {
    for restarts in [false, true] {
        run(1, (6, 3), async |system| {
            // The record goes outside the cluster, and the evicted copy hears only of other slices.
            system.world.cut(SURVIVOR, WorkerId(2));
            system.quiet.lock().extend(system.shared());
            sleep(seconds(4)).await;
            system.world.isolate(EVICTED);
            let worker = system.worker(EVICTED).unwrap();
            for slice in system.shared() {
                if let Ok(mut primary) = worker.copy(slice).unwrap().primary(Epoch::default()) {
                    primary.append(Line { number: 1, file: None, padding: Default::default() });
                }
            }
            sleep(seconds(3)).await;
            system.world.heal();
            system.world.cut(SURVIVOR, WorkerId(2));
            [1, 3, 4, 5].into_iter().for_each(|other| system.world.cut(EVICTED, WorkerId(other)));
            system.quiet.lock().clear();
            sleep(seconds(1)).await;
            system.destroy(SURVIVOR);
            sleep(seconds(40)).await;
            system.assert_logs_are_bounded();
            if restarts {
                system.boot(EVICTED);
            }
            system.world.heal();
            system.assert_takes_over(EVICTED).await;
        });
    }
}

#[test]
fn a_third_worker_deletes_the_files_that_were_compacted_away() {
    run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
        system.world.kill(EVICTED);
        sleep(seconds(40)).await;
        system.stop_writing();
        sleep(seconds(12)).await;
        let image = system.world.disk(WorkerId(2)).image();
        let stored = image.0.keys().filter(|path| path.starts_with("third-copies/"));
        let (snapshots, files): (Vec<_>, Vec<_>) = stored.partition(|it| it.contains("snapshot"));
        assert_eq!(files.len(), system.shared().len() * crate::ledger::FILES_KEPT);
        assert_eq!(snapshots.len(), system.shared().len());
    });
}
