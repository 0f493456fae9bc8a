//! A wrong eviction is harmless: the evicted copy and a third worker's record bring the slice back
//! without the survivor.
//!
//! The system's reader checks all the while that no current copy lacks an entry that was committed.

use std::collections::BTreeSet;

use tokio::time::{Instant, sleep};
use understudy_fallback::{Assessment, DiskFull, Role, SalvageError, Settings};
use understudy_host::MachineId;
use understudy_host::simulated::{DiskFaults, DiskImage, PacketLoss};
use understudy_placement::{Epoch, Layout, NodeId, Roles, Site, SliceId, WorkerId};

use crate::ledger::Line;
use crate::scenarios::run_with_no_third_copy;
use crate::system::{System, milliseconds, run, run_with, seconds, small_settings};

/// The copy that is wrongly evicted, and the survivor. Each is the home primary of one of their two
/// slices.
const EVICTED: WorkerId = WorkerId(0);
const SURVIVOR: WorkerId = WorkerId(1);

/// Logs are still checkpointed and trimmed every few seconds, but no record outgrows the
/// budget.
fn ample_budget() -> Settings {
    Settings { missed_change_budget: 16 << 20, ..small_settings() }
}

fn with_a_third_worker<Scenario: Future<Output = ()>>(scenario: impl Fn(System) -> Scenario) {
    for (seed, (workers, cluster_size)) in (0..).zip([(3, 3), (4, 4), (6, 3)].repeat(2)) {
        println!("seed {seed}, {workers} workers in clusters of {cluster_size}");
        run_with(seed, Layout::even(workers, cluster_size).unwrap(), ample_budget(), &scenario);
    }
}

impl System {
    fn shared(&self) -> BTreeSet<SliceId> {
        self.slices_between(EVICTED, SURVIVOR)
    }

    pub async fn roles(&self, slice: SliceId) -> Roles {
        *self.council().refresh_map().await.unwrap().roles(slice)
    }

    pub async fn third_worker(&self, slice: SliceId) -> WorkerId {
        self.roles(slice).await.third_worker.expect("the slice has a third worker").worker
    }

    /// The evicted copy stays healthy, and cannot catch up. Where it was the primary, it has gone
    /// on writing in vain.
    pub async fn evict_wrongly(&self) {
        self.world.isolate(EVICTED);
        sleep(seconds(3)).await;
        self.world.heal();
        self.world.cut(EVICTED, SURVIVOR);
        sleep(seconds(3)).await;
        self.assert_alone(SURVIVOR).await;
    }

    async fn assert_alone(&self, worker: WorkerId) {
        for slice in self.shared() {
            let roles = self.roles(slice).await;
            assert_eq!((roles.acting.worker, roles.standby), (worker, None), "{slice}");
        }
    }

    fn destroy(&self, worker: WorkerId) {
        self.world.cut_power(worker);
        self.world.disk(worker).restore(DiskImage::default());
    }

    /// Well within the time for which a gateway waits.
    async fn assert_takes_over(&self, worker: WorkerId) {
        let is_acting = |slice: &SliceId| {
            self.worker(worker)
                .is_some_and(|it| *it.copy(*slice).unwrap().role().borrow() == Role::Acting)
        };
        let began = Instant::now();
        while !self.shared().iter().all(is_acting) {
            assert!(began.elapsed() < seconds(3), "{worker} has not taken over");
            sleep(milliseconds(10)).await;
        }
        sleep(milliseconds(500)).await;
        assert!(self.stopped_slices().await.is_disjoint(&self.shared()));
    }

    async fn rely_on_the_third_worker(&self) {
        self.destroy(SURVIVOR);
        self.boot(EVICTED);
        self.assert_takes_over(EVICTED).await;
    }

    /// For [`small_settings`].
    fn assert_logs_are_bounded(&self) {
        for worker in self.layout.workers().filter_map(|worker| self.worker(worker)) {
            assert!(worker.status().log_bytes < 256 << 10, "{:?}", worker.status());
        }
    }

    fn slices_on_one_disk(&self) -> BTreeSet<SliceId> {
        let running = self.layout.workers().filter_map(|worker| self.worker(worker));
        running.flat_map(|worker| worker.status().slices_on_one_disk).collect()
    }

    /// Ends every fault. Nothing that was committed is lost, and no third worker stores anything in
    /// the end.
    async fn recover(&self) {
        self.world.heal();
        self.nodes().into_iter().for_each(|node| self.world.resume(node));
        self.nodes()
            .into_iter()
            .filter(|node| !self.world.is_running(*node))
            .for_each(|node| self.boot(node));
        self.verify().await;
        for worker in self.layout.workers() {
            assert_eq!(self.worker(worker).unwrap().status().third_copy_bytes, 0);
            assert!(
                self.world
                    .disk(worker)
                    .image()
                    .0
                    .keys()
                    .all(|path| !path.starts_with("third-copies/"))
            );
        }
    }
}

#[test]
fn the_evicted_copy_takes_over_however_the_survivor_is_lost() {
    let losses: [fn(&System); 6] = [
        |system| system.world.kill(SURVIVOR),
        |system| system.world.cut_power(SURVIVOR),
        |system| system.destroy(SURVIVOR),
        |system| {
            system.destroy(SURVIVOR);
            system.boot(SURVIVOR);
        },
        |system| system.world.pause(SURVIVOR),
        |system| system.world.isolate(SURVIVOR),
    ];
    for lose in losses {
        with_a_third_worker(async |system| {
            system.evict_wrongly().await;
            lose(&system);
            system.assert_takes_over(EVICTED).await;
            system.recover().await;
        });
    }
}

#[test]
fn a_survivor_whose_disk_stalls_is_taken_over_from() {
    with_a_third_worker(async |system| {
        system.evict_wrongly().await;
        system
            .world
            .disk(SURVIVOR)
            .set_faults(DiskFaults { sync_ms: 30_000..=30_000, ..DiskFaults::default() });
        system.world.heal();
        sleep(seconds(6)).await;
        assert_eq!(system.stopped_slices().await, BTreeSet::new());
        system.world.disk(SURVIVOR).set_faults(DiskFaults::default());
        system.recover().await;
    });
}

#[test]
fn the_survivor_may_be_destroyed_at_any_moment_after_the_eviction() {
    for (seed, delay_ms) in (0..).zip([0, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144].repeat(2)) {
        run_with(seed, Layout::even(4, 4).unwrap(), ample_budget(), async |system| {
            // The third workers hear both copies, but the evicted one cannot defend itself before
            // the council.
            let council =
                system.nodes().into_iter().filter(|node| matches!(node, NodeId::Council(_)));
            council.chain([SURVIVOR.into()]).for_each(|node| system.world.cut(EVICTED, node));
            system
                .layout
                .workers()
                .skip(2)
                .for_each(|other| system.world.cut_one_way(EVICTED, other));
            let survivor = system.worker(SURVIVOR).unwrap();
            while survivor.status().failovers == 0 {
                sleep(milliseconds(1)).await;
            }
            sleep(milliseconds(delay_ms)).await;
            system.destroy(SURVIVOR);
            system.world.heal();
            system.assert_takes_over(EVICTED).await;
            system.recover().await;
        });
    }
}

#[test]
fn an_evicted_copy_that_was_down_all_along_takes_over_after_a_restart() {
    with_a_third_worker(async |system| {
        // Its tail diverges, and then its other slices' writes ask for checkpoints and trim its
        // log.
        system.world.isolate(EVICTED);
        sleep(seconds(3)).await;
        system.world.cut_power(EVICTED);
        system.world.heal();
        sleep(seconds(30)).await;
        system.destroy(SURVIVOR);
        system.boot(EVICTED);
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

#[test]
fn a_diverged_tail_stays_out_of_checkpoints() {
    run_with(1, Layout::even(4, 4).unwrap(), ample_budget(), async |system| {
        system.world.isolate(EVICTED);
        sleep(seconds(3)).await;
        // It reaches neither the survivor nor the third worker, and is busy with the slices that it
        // shares with another.
        let slice = *system.shared().first().unwrap();
        let third = system.third_worker(slice).await;
        system.world.heal();
        [SURVIVOR, third].into_iter().for_each(|other| system.world.cut(EVICTED, other));
        sleep(seconds(40)).await;
        system.destroy(SURVIVOR);
        system.world.heal();
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

#[test]
fn a_copy_that_is_half_caught_up_takes_over() {
    for (seed, delay_ms) in (0..).zip((0..400).step_by(20)) {
        run_with(seed, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
            system.world.isolate(EVICTED);
            sleep(seconds(8)).await;
            system.world.cut_power(EVICTED);
            system.world.heal();
            system.world.set_latency_ms(10..=20);
            system.boot(EVICTED);
            while system.worker(EVICTED).is_none() {
                sleep(milliseconds(1)).await;
            }
            sleep(milliseconds(delay_ms)).await;
            system.destroy(SURVIVOR);
            system.world.set_latency_ms(0..=2);
            system.assert_takes_over(EVICTED).await;
            system.recover().await;
        });
    }
}

#[test]
fn the_slice_may_change_hands_again_and_again_without_ever_having_two_copies() {
    with_a_third_worker(async |system| {
        system.evict_wrongly().await;
        for (lost, other) in [(SURVIVOR, EVICTED), (EVICTED, SURVIVOR)].repeat(2) {
            system.world.isolate(lost);
            system.assert_takes_over(other).await;
            system.world.heal();
            system.world.cut(EVICTED, SURVIVOR);
            sleep(seconds(3)).await;
        }
        system.destroy(SURVIVOR);
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

#[test]
fn a_survivor_that_the_third_worker_hears_is_left_alone() {
    with_a_third_worker(async |system| {
        system.evict_wrongly().await;
        let before = system.known_epochs();
        sleep(seconds(20)).await;
        assert_eq!(system.known_epochs(), before);
        system.recover().await;
    });
}

#[test]
fn a_survivor_that_was_only_cut_off_acknowledges_nothing_and_serves_no_newer_reader() {
    with_a_third_worker(async |system| {
        system.evict_wrongly().await;
        let slice = *system.shared().first().unwrap();
        let deposed = system.worker(SURVIVOR).unwrap().copy(slice).unwrap().clone();
        system.world.isolate(SURVIVOR);
        system.assert_takes_over(EVICTED).await;
        assert_eq!(*deposed.role().borrow(), Role::Acting, "it has heard nothing");
        assert!(deposed.current(system.roles(slice).await.epoch).is_err());
        let ticket = deposed.primary(Default::default()).unwrap().ticket();
        let locking = tokio::spawn(async move { deposed.received(ticket).await });
        sleep(seconds(1)).await;
        system.recover().await;
        assert!(locking.await.unwrap().is_err(), "it grants no lock either");
    });
}

#[test]
fn a_survivor_that_hears_no_worker_does_not_go_on_alone() {
    with_a_third_worker(async |system| {
        system.evict_wrongly().await;
        // It still reaches the council, which knows that the others are up.
        system.layout.workers().for_each(|other| system.world.cut(SURVIVOR, other));
        for _ in 0..100 {
            assert!(system.slices_on_one_disk().is_disjoint(&system.shared()));
            sleep(milliseconds(100)).await;
        }
        system.destroy(SURVIVOR);
        system.assert_takes_over(EVICTED).await;
        system.recover().await;
    });
}

/// The council hears both, and each suspects only the other.
#[test]
fn of_a_pair_that_cannot_hear_each_other_the_one_that_hears_a_third_worker_goes_on() {
    for seed in 0..6 {
        for (cut_off, healthy) in [(EVICTED, SURVIVOR), (SURVIVOR, EVICTED)] {
            run(seed, (4, 2), async |system| {
                system.longest_stall();
                system.layout.workers().for_each(|other| system.world.cut(cut_off, other));
                sleep(seconds(8)).await;
                let stall = system.longest_stall();
                assert!(stall < seconds(3), "{stall:?}");
                system.assert_alone(healthy).await;
            });
        }
    }
}

/// The survivor's heartbeats go on retransmitting for up to 3 s after the machine is back, while
/// the connections that were idle work at once.
#[test]
fn a_returning_copy_is_not_promoted_only_to_be_evicted_for_heartbeats_that_are_still_stalled() {
    for outage_ms in (6_000..9_000).step_by(200) {
        run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
            let (machine, nothing_passes) =
                (MachineId(1), PacketLoss { outgoing_percent: 100, incoming_percent: 100 });
            system.world.place(EVICTED, machine);
            system.world.kill(EVICTED);
            sleep(seconds(1)).await;
            system.world.set_packet_loss(machine, nothing_passes);
            sleep(milliseconds(outage_ms)).await;
            let failovers = || system.worker(SURVIVOR).unwrap().status().failovers;
            let before = failovers();
            system.world.set_packet_loss(machine, PacketLoss::default());
            system.boot(EVICTED);
            sleep(seconds(5)).await;
            assert_eq!(failovers(), before, "after {outage_ms} ms");
            system.until_serving().await;
        });
    }
}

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

#[test]
fn a_whole_machine_may_evict_its_peers_and_then_be_destroyed() {
    // Three machines with a worker of each cluster on each.
    let settings = Settings { sites: [0, 1, 2].map(Site::on_machine).repeat(3), ..ample_budget() };
    run_with(1, Layout::even(9, 3).unwrap(), settings, async |system| {
        let on = |machine: u32| (0..3).map(move |cluster| WorkerId(3 * cluster + machine));
        on(0).for_each(|evicted| system.world.isolate(evicted));
        sleep(seconds(3)).await;
        system.world.heal();
        on(0).zip(on(1)).for_each(|(evicted, survivor)| system.world.cut(evicted, survivor));
        sleep(seconds(3)).await;
        on(1).for_each(|survivor| system.destroy(survivor));
        sleep(seconds(2)).await;
        assert_eq!(system.stopped_slices().await, BTreeSet::new());
        system.recover().await;
    });
}

#[test]
fn a_last_copy_that_returns_on_an_old_disk_is_completed_from_the_record() {
    with_a_third_worker(async |system| {
        system.world.kill(EVICTED);
        sleep(seconds(1)).await;
        let old = system.world.disk(SURVIVOR).image();
        sleep(seconds(3)).await;
        system.world.kill(SURVIVOR);
        system.world.disk(SURVIVOR).restore(old);
        system.boot(SURVIVOR);
        system.assert_takes_over(SURVIVOR).await;
    });
}

#[test]
fn salvage_acts_only_on_what_was_agreed_and_overrules_a_newer_disk_that_returns() {
    for shape in [(3, 3), (2, 2)] {
        run_with_no_third_copy(1, shape, async |system| {
            system.world.kill(EVICTED);
            sleep(seconds(2)).await;
            system.world.kill(SURVIVOR);
            system.boot(EVICTED);
            sleep(seconds(3)).await;
            for slice in system.shared() {
                let copy = system.worker(EVICTED).unwrap().copy(slice).unwrap().clone();
                let assessment = understudy_fallback::assess(&copy).await.unwrap();
                assert!(assessment.missing_entries() > 0, "{assessment:?}");
                let hopeful = Assessment { known: assessment.last, ..assessment };
                assert!(matches!(
                    understudy_fallback::salvage(&copy, hopeful, |_, _| None).await,
                    Err(SalvageError::Changed)
                ));
                system.forget_what_counted(slice);
                understudy_fallback::salvage(&copy, assessment, |_, _| None).await.unwrap();
            }
            system.assert_takes_over(EVICTED).await;
            system.recover().await;
        });
    }
}
