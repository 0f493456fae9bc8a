//! One test for each fault that has a promise of its own.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::time::{advance, sleep, timeout};
use understudy_fallback::{
    CompareError, Comparison, DiskFull, Role, Settings, fail_over_from, room_on_other_copy,
};
use understudy_host::simulated::{self, DiskFaults, DiskImage};
use understudy_host::{Bug, Service};
use understudy_placement::{CouncilId, Epoch, Layout, SliceId, WorkerId};

use crate::ledger::FILES_KEPT;
use crate::system::{COUNCIL, System, milliseconds, run, run_with, seconds, small_settings};

const A: WorkerId = WorkerId(0);
const B: WorkerId = WorkerId(1);
const C: WorkerId = WorkerId(2);

/// Workers, and the size of their clusters. The third worker is in the cluster, or outside it while
/// that has one down, or there is none.
const SHAPES: [(usize, usize); 4] = [(4, 4), (6, 3), (4, 2), (2, 2)];

fn in_every_shape<Scenario: Future<Output = ()>>(scenario: impl Fn(System) -> Scenario) {
    for (seed, shape) in (0..).zip(SHAPES.repeat(2)) {
        println!("seed {seed}, shape {shape:?}");
        run(seed, shape, &scenario);
    }
}

/// What a last copy writes is on its disk alone, as if its third worker were lost together with it.
pub fn run_with_no_third_copy<Scenario: Future<Output = ()>>(
    seed: u64,
    (workers, cluster_size): (usize, usize),
    scenario: impl FnOnce(System) -> Scenario,
) {
    let settings = Settings { missed_change_budget: 0, ..small_settings() };
    simulated::run(seed, async |world| {
        world.plant(Bug::CommitAlonePastBudget);
        let system = System::new(world, Layout::even(workers, cluster_size).unwrap(), settings);
        system.start().await;
        scenario(system).await
    });
}

fn in_every_shape_with_no_third_copy<Scenario: Future<Output = ()>>(
    scenario: impl Fn(System) -> Scenario,
) {
    for (seed, shape) in (0..).zip(SHAPES.repeat(2)) {
        run_with_no_third_copy(seed, shape, &scenario);
    }
}

async fn assert_all_slices_work(system: &System) {
    assert_eq!(system.stopped_slices().await, BTreeSet::new());
}

#[test]
fn a_new_system_takes_one_change_of_roles_for_each_slice_and_then_none() {
    in_every_shape(async |system| {
        sleep(seconds(20)).await;
        let epochs = system.known_epochs();
        assert!(epochs.values().all(|epoch| *epoch == Epoch(1)), "{epochs:?}");
        system.verify().await;
    });
}

#[test]
fn a_killed_worker_is_failed_over_at_once_and_catches_up() {
    let scenario = async |system: System, has_room: bool| {
        let missed = || system.worker(B).unwrap().status().missed_change_bytes;
        system.world.kill(A);
        let record_begins = async {
            sleep(milliseconds(500)).await;
            assert!(missed() > 0);
        };
        tokio::join!(assert_all_slices_work(&system), record_begins);
        // The small budget can be used up by now, and the record is then abandoned.
        assert!(missed() > 0 || !has_room);
        system.boot(A);
        system.until_serving().await;
        let stall = system.longest_stall();
        assert!(stall < milliseconds(300), "{stall:?}");
        system.verify().await;
    };
    in_every_shape(|system| scenario(system, false));
    for (seed, (workers, cluster_size)) in (0..).zip(SHAPES.repeat(2)) {
        // It is little more than is needed, so that a record which is abandoned early is noticed.
        let settings = Settings { missed_change_budget: 64 << 10, ..small_settings() };
        let layout = Layout::even(workers, cluster_size).unwrap();
        run_with(seed, layout, settings, |system| scenario(system, true));
    }
}

#[test]
fn a_paused_or_isolated_worker_is_failed_over_and_returns() {
    in_every_shape(async |system| {
        system.world.pause(A);
        sleep(seconds(5)).await;
        system.world.resume(A);
        system.until_serving().await;
        system.world.isolate(B);
        sleep(seconds(7)).await;
        system.world.heal();
        system.until_serving().await;
        let stall = system.longest_stall();
        assert!(stall < milliseconds(2200), "{stall:?}");
        system.verify().await;
    });
}

#[test]
fn when_two_peers_cannot_hear_each_other_one_of_them_carries_on() {
    in_every_shape(async |system| {
        system.world.cut_one_way(A, B);
        sleep(seconds(3)).await;
        assert_all_slices_work(&system).await;
        system.world.heal();
        system.verify().await;
    });
}

#[test]
fn one_worker_of_every_cluster_can_die_at_once() {
    in_every_shape(async |system| {
        system.layout.clusters().iter().for_each(|cluster| system.world.kill(cluster[1]));
        assert_all_slices_work(&system).await;
        system.layout.clusters().iter().for_each(|cluster| system.boot(cluster[1]));
        system.verify().await;
    });
}

#[test]
fn with_two_down_only_the_slices_on_both_stop() {
    run(1, (4, 4), async |system| {
        [A, B].into_iter().for_each(|worker| system.world.cut_power(worker));
        sleep(seconds(1)).await;
        assert_eq!(system.stopped_slices().await, system.slices_between(A, B));
        system.boot(A);
        sleep(seconds(4)).await;
        assert_all_slices_work(&system).await;
        system.boot(B);
        system.verify().await;
    });
}

#[test]
fn everything_loses_power_and_one_worker_never_returns() {
    in_every_shape(async |system| {
        system.nodes().into_iter().for_each(|node| system.world.cut_power(node));
        system
            .nodes()
            .into_iter()
            .filter(|node| *node != A.into())
            .for_each(|node| system.boot(node));
        sleep(seconds(8)).await;
        assert_all_slices_work(&system).await;
        system.world.disk(A).restore(DiskImage::default());
        system.boot(A);
        system.verify().await;
    });
}

/// The entries that the slow copy lacks must outlive their checkpoint on the other, or the slice
/// would come back with one copy. The small budget forces that checkpoint.
#[test]
fn a_copy_that_lagged_through_a_checkpoint_comes_back_with_its_peer() {
    let settings =
        Settings { log_bytes: 4 << 10, missed_change_budget: 1 << 10, ..small_settings() };
    for seed in 0..8 {
        run_with(seed, Layout::even(4, 4).unwrap(), settings.clone(), async |system| {
            let stalled = DiskFaults { sync_ms: 30_000..=30_000, ..DiskFaults::default() };
            system.world.disk(A).set_faults(stalled);
            sleep(milliseconds(1_500)).await;
            system.nodes().into_iter().for_each(|node| system.world.cut_power(node));
            system.world.disk(A).set_faults(DiskFaults::default());
            system.nodes().into_iter().for_each(|node| system.boot(node));
            for _ in 0..1_000 {
                let map = system.council().refresh_map().await.unwrap();
                assert!(system.slices().all(|slice| map.roles(slice).standby.is_some()));
                sleep(milliseconds(1)).await;
            }
            system.verify().await;
        });
    }
}

#[test]
fn everything_loses_power_twice_and_one_worker_of_every_cluster_never_returns() {
    for (seed, shape) in (0..).zip(SHAPES.repeat(10)) {
        run(seed, shape, async |system| {
            let lost: Vec<_> =
                system.layout.clusters().iter().map(|cluster| cluster[seed as usize % 2]).collect();
            system.nodes().into_iter().for_each(|node| system.world.cut_power(node));
            system.nodes().into_iter().for_each(|node| system.boot(node));
            // The second time is just as the first slice comes back.
            let is_acting = |slice| {
                system.copies(slice).iter().any(|copy| *copy.role().borrow() == Role::Acting)
            };
            while !system.slices().any(is_acting) {
                sleep(milliseconds(1)).await;
            }
            sleep(milliseconds(system.world.roll(0..=10))).await;
            system.nodes().into_iter().for_each(|node| system.world.cut_power(node));
            let is_left = |node: &_| lost.iter().all(|&worker| *node != worker.into());
            system.nodes().into_iter().filter(is_left).for_each(|node| system.boot(node));
            sleep(seconds(8)).await;
            assert_eq!(system.stopped_slices().await, BTreeSet::new(), "seed {seed}");
        });
    }
}

#[test]
fn damage_that_was_made_good_does_not_count_against_a_later_start() {
    let scenario = async |system: System| {
        sleep(seconds(2)).await;
        system.world.kill(A);
        let image = system.world.disk(A).image();
        for path in image.0.keys().filter(|path| path.starts_with("log/")) {
            system.world.disk(A).flip_bit(path, 2000);
        }
        system.boot(A);
        while !system.worker(A).is_some_and(|worker| worker.status().serving) {
            sleep(milliseconds(10)).await;
        }
        sleep(milliseconds(200)).await;
        // The damage has yet to be trimmed away, and the third worker of a slice of A and B is
        // lost.
        system.nodes().into_iter().for_each(|node| system.world.cut_power(node));
        system
            .nodes()
            .into_iter()
            .filter(|node| *node != C.into())
            .for_each(|node| system.boot(node));
        sleep(seconds(8)).await;
        assert_all_slices_work(&system).await;
    };
    // It matters only if the power cut leaves A's log shorter than its peer's.
    (0..16).for_each(|seed| run(seed, (4, 4), scenario));
}

#[test]
fn a_copy_that_missed_writes_does_not_serve_when_the_survivor_dies() {
    in_every_shape_with_no_third_copy(async |system| {
        system.world.kill(A);
        sleep(seconds(2)).await;
        system.world.kill(B);
        system.boot(A);
        sleep(seconds(10)).await;
        assert_eq!(system.stopped_slices().await, system.slices_between(A, B));
        assert!(!system.worker(A).unwrap().status().serving);
        system.boot(B);
        system.verify().await;
    });
}

#[test]
fn an_old_disk_is_not_believed_even_if_it_is_the_last() {
    in_every_shape(async |system| {
        let old = system.world.disk(A).image();
        sleep(milliseconds(500)).await;
        [A, B].into_iter().for_each(|worker| system.world.kill(worker));
        system.world.disk(A).restore(old);
        system.boot(A);
        sleep(seconds(10)).await;
        assert_eq!(system.stopped_slices().await, system.slices_between(A, B));
        system.boot(B);
        system.verify().await;
    });
}

/// Their logs are equal, so nothing but the council's record tells that they are old.
#[test]
fn two_old_disks_are_not_believed_although_they_agree() {
    in_every_shape(async |system| {
        let (disks, shared) = ([A, B].map(|it| system.world.disk(it)), system.slices_between(A, B));
        system.quiet.lock().extend(&shared);
        sleep(seconds(2)).await;
        let old = disks.each_ref().map(|disk| disk.image());
        system.quiet.lock().clear();
        sleep(seconds(1)).await;
        let restart_on = |images: [DiskImage; 2]| {
            [A, B].into_iter().for_each(|worker| system.world.kill(worker));
            disks.iter().zip(images).for_each(|(disk, image)| disk.restore(image));
            [A, B].into_iter().for_each(|worker| system.boot(worker));
        };
        let current = disks.each_ref().map(|disk| disk.image());
        restart_on(old);
        sleep(seconds(10)).await;
        for copy in shared.iter().flat_map(|&slice| system.copies(slice)) {
            assert!(copy.current(Epoch::default()).is_err(), "{} is served", copy.slice());
        }
        restart_on(current);
        system.verify().await;
    });
}

#[test]
fn an_old_disk_and_an_empty_one_serve_nothing() {
    run(1, (3, 3), async |system| {
        let old = system.world.disk(A).image();
        sleep(seconds(1)).await;
        [A, B, C].into_iter().for_each(|worker| system.world.kill(worker));
        system.world.disk(A).restore(old);
        system.world.disk(C).restore(DiskImage::default());
        [A, C].into_iter().for_each(|worker| system.boot(worker));
        sleep(seconds(10)).await;
        assert_eq!(system.worker(A).unwrap().status().current_copies, 0);
    });
}

#[test]
fn a_last_copy_needs_no_other_disk_to_confirm_its_own() {
    run_with_no_third_copy(1, (3, 3), async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        [A, C].into_iter().for_each(|worker| system.world.cut_power(worker));
        system.world.disk(C).restore(DiskImage::default());
        [A, B, C].into_iter().for_each(|worker| system.boot(worker));
        sleep(seconds(10)).await;
        // C was the last copy of these.
        assert_eq!(system.stopped_slices().await, system.slices_between(B, C));
    });
}

#[test]
fn a_last_copy_that_comes_back_empty_is_refused() {
    in_every_shape_with_no_third_copy(async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        system.world.kill(A);
        system.world.disk(A).restore(DiskImage::default());
        [A, B].into_iter().for_each(|worker| system.boot(worker));
        sleep(seconds(10)).await;
        assert_eq!(system.stopped_slices().await, system.slices_between(A, B));
    });
}

#[test]
fn an_evicted_copy_that_missed_nothing_rescues_a_survivor_that_lost_its_disk() {
    in_every_shape(async |system| {
        system.stop_writing();
        sleep(seconds(1)).await;
        let before = system.copies(SliceId(0))[0].inspect().numbers.clone();
        system.world.kill(B);
        sleep(seconds(1)).await;
        system.world.kill(A);
        system.world.disk(A).restore(DiskImage::default());
        [A, B].into_iter().for_each(|worker| system.boot(worker));
        sleep(seconds(10)).await;
        for copy in system.copies(SliceId(0)) {
            assert_eq!(copy.current(Epoch(2)).unwrap().numbers, before);
        }
    });
}

#[test]
fn a_worker_that_is_away_past_the_budget_fails_nothing() {
    run(1, (4, 4), async |system| {
        system.world.kill(A);
        for _ in 0..20 {
            assert_all_slices_work(&system).await;
            let status = system.worker(B).unwrap().status();
            assert!(
                status.missed_change_bytes <= 48 << 10 && status.log_bytes < 256 << 10,
                "{status:?}"
            );
        }
        system.boot(A);
        system.verify().await;
    });
}

#[test]
fn a_failed_sync_halts_the_worker() {
    in_every_shape(async |system| {
        system.world.disk(A).set_faults(DiskFaults { syncs_fail: true, ..DiskFaults::default() });
        assert_all_slices_work(&system).await;
        assert!(!system.world.is_running(A));
        system.world.disk(A).set_faults(DiskFaults::default());
        system.boot(A);
        system.verify().await;
    });
}

#[test]
fn a_stalled_disk_is_left_behind() {
    in_every_shape(async |system| {
        system
            .world
            .disk(A)
            .set_faults(DiskFaults { sync_ms: 20_000..=20_000, ..DiskFaults::default() });
        sleep(seconds(6)).await;
        for _ in 0..20 {
            assert_all_slices_work(&system).await;
        }
        system.world.disk(A).set_faults(DiskFaults::default());
        system.verify().await;
    });
}

#[test]
fn a_stalled_disk_is_soon_left_behind_by_a_peer_whose_own_has_just_recovered() {
    run(1, (4, 4), async |system| {
        let stall = DiskFaults { sync_ms: 6_000..=6_000, ..DiskFaults::default() };
        system.world.disk(A).set_faults(stall.clone());
        sleep(seconds(5)).await;
        system.world.disk(A).set_faults(DiskFaults::default());
        system.until_serving().await;
        sleep(seconds(2)).await;

        system.world.disk(B).set_faults(stall);
        let before = system.worker(A).unwrap().status().failovers;
        sleep(seconds(3)).await;
        assert!(system.worker(A).unwrap().status().failovers > before);
    });
}

#[test]
fn nobody_is_evicted_when_all_disks_are_slow() {
    in_every_shape(async |system| {
        let slow = DiskFaults { sync_ms: 1_500..=6_000, ..DiskFaults::default() };
        system
            .layout
            .workers()
            .for_each(|worker| system.world.disk(worker).set_faults(slow.clone()));
        sleep(seconds(120)).await;
        assert!(
            system
                .layout
                .workers()
                .all(|worker| system.worker(worker).unwrap().status().failovers == 0)
        );
    });
}

#[test]
fn a_full_disk_is_left_behind_and_returns_when_it_has_room() {
    in_every_shape(async |system| {
        system.world.disk(B).set_faults(DiskFaults { capacity_bytes: 0, ..DiskFaults::default() });
        sleep(seconds(2)).await;
        assert_eq!(system.worker(B).unwrap().status().current_copies, 0);
        assert_all_slices_work(&system).await;
        system.world.disk(B).set_faults(DiskFaults::default());
        system.verify().await;
    });
}

#[test]
fn full_disks_refuse_new_writes_by_name_and_evict_nobody_until_they_have_room() {
    run(1, (4, 4), async |system| {
        let set_all = |faults: DiskFaults| {
            system
                .layout
                .workers()
                .for_each(|worker| system.world.disk(worker).set_faults(faults.clone()));
        };
        set_all(DiskFaults { capacity_bytes: 0, ..DiskFaults::default() });
        sleep(seconds(30)).await;
        let primary = system.copies(SliceId(0))[0].clone();
        assert_eq!(primary.wait_for_room().await, Err(DiskFull(A)));
        assert_eq!(fail_over_from(&primary, DiskFull(A)).await, Err(DiskFull(A)));
        assert!(
            system
                .layout
                .workers()
                .all(|worker| system.worker(worker).unwrap().status().failovers == 0)
        );
        set_all(DiskFaults::default());
        sleep(seconds(1)).await;
        system.verify().await;
    });
}

/// Fills both disks of a slice, and has just given them room again when it returns.
async fn fill_and_mend_both_disks(system: &System) {
    let set_both = |faults: DiskFaults| {
        [A, B].into_iter().for_each(|worker| system.world.disk(worker).set_faults(faults.clone()));
    };
    set_both(DiskFaults { capacity_bytes: 0, ..DiskFaults::default() });
    sleep(milliseconds(5_100)).await;
    set_both(DiskFaults::default());
}

#[test]
fn a_write_is_sent_again_if_the_disk_that_refused_it_was_given_room_during_a_pause() {
    run(1, (2, 2), async |system| {
        fill_and_mend_both_disks(&system).await;
        advance(seconds(20)).await;
        sleep(milliseconds(100)).await;
        let primary = system.copies(SliceId(0))[0].clone();
        for full in [A, B] {
            assert_eq!(fail_over_from(&primary, DiskFull(full)).await, Ok(()));
        }
    });
}

#[test]
fn a_write_that_was_refused_on_a_heartbeat_from_before_a_pause_is_sent_again() {
    run(1, (2, 2), async |system| {
        fill_and_mend_both_disks(&system).await;
        // Each worker finds that it has room, before any heartbeat tells the other.
        let copies = system.copies(SliceId(0));
        for copy in &copies {
            room_on_other_copy(copy).await.unwrap();
        }
        assert_eq!(copies[0].wait_for_room().await, Err(DiskFull(B)));
        let judged = fail_over_from(&copies[0], DiskFull(B));
        assert_eq!(futures::join!(judged, advance(seconds(20))).0, Ok(()));
    });
}

#[test]
fn a_damaged_file_is_found_by_comparison_and_repaired() {
    run(1, (2, 2), async |system| {
        sleep(seconds(5)).await;
        system.stop_writing();
        sleep(seconds(1)).await;
        let copies = system.copies(SliceId(0));
        let file = copies[1].inspect().files[0].clone();
        system.world.disk(B).flip_bit(&file, 10);
        assert!(!understudy_fallback::compare(&copies[0]).await.unwrap().agrees());
        understudy_fallback::repair(&copies[1], &file).await.unwrap();
        assert!(understudy_fallback::compare(&copies[0]).await.unwrap().agrees());
    });
}

/// Leaves files on both copies, and nothing for them to ask of each other.
async fn write_and_settle(system: &System) {
    sleep(seconds(5)).await;
    system.stop_writing();
    sleep(seconds(1)).await;
}

/// Compares the first slice's copies, while the first `lost` calls for the standby's digest break.
async fn compare_losing_calls(system: &System, lost: usize) -> Result<Comparison, CompareError> {
    let calls = AtomicUsize::new(0);
    system.world.filter_calls(move |from, _, service, _| {
        from != A.into() || service != Service::Transfer || calls.fetch_add(1, Relaxed) >= lost
    });
    let primary = &system.copies(SliceId(0))[0];
    timeout(seconds(3), understudy_fallback::compare(primary)).await.expect("it ends soon")
}

#[test]
fn a_comparison_outlives_a_broken_connection() {
    run(1, (2, 2), async |system| {
        write_and_settle(&system).await;
        assert!(compare_losing_calls(&system, 1).await.unwrap().agrees());
    });
}

#[test]
fn a_comparison_that_loses_a_call_still_reports_differences_and_damage() {
    run(1, (2, 2), async |system| {
        write_and_settle(&system).await;
        let file = system.copies(SliceId(0))[0].inspect().files[0].clone();
        for damaged in [A, B] {
            system.world.disk(damaged).flip_bit(&file, 1_000);
            let error = compare_losing_calls(&system, 1).await.unwrap_err().to_string();
            assert!(error.contains(&format!("{damaged} could not be read: damaged")), "{error}");
        }
        system.world.disk(B).flip_bit(&file, 10);
        assert!(!compare_losing_calls(&system, 1).await.unwrap().agrees());
    });
}

#[test]
fn a_comparison_soon_gives_up_on_a_standby_that_gives_no_digest() {
    run(1, (2, 2), async |system| {
        write_and_settle(&system).await;
        let outcome = compare_losing_calls(&system, usize::MAX).await;
        assert!(matches!(outcome, Err(CompareError::Unreadable { worker: B, .. })), "{outcome:?}");

        // The standby dies after the first call, and no council is there to evict it.
        (0..COUNCIL).for_each(|member| system.world.pause(CouncilId(member)));
        let (outcome, ()) = tokio::join!(compare_losing_calls(&system, usize::MAX), async {
            sleep(milliseconds(100)).await;
            system.world.kill(B);
        });
        assert!(matches!(outcome, Err(CompareError::Unreadable { worker: B, .. })), "{outcome:?}");
    });
}

#[test]
fn files_that_nothing_names_are_deleted() {
    run(1, (2, 2), async |system| {
        sleep(seconds(20)).await;
        system.stop_writing();
        sleep(seconds(8)).await;
        for worker in [A, B] {
            let image = system.world.disk(worker).image();
            assert_eq!(
                image.0.keys().filter(|path| path.starts_with("slice-")).count(),
                2 * FILES_KEPT
            );
        }
    });
}

#[test]
fn a_deposed_primary_cannot_confirm() {
    in_every_shape(async |system| {
        let deposed = system.copies(SliceId(0))[0].clone();
        system.world.isolate(A);
        sleep(seconds(3)).await;
        assert_eq!(*deposed.role().borrow(), Role::Acting, "it has heard nothing");
        let confirming = tokio::spawn(async move { deposed.confirm_primary().await });
        sleep(seconds(1)).await;
        system.world.heal();
        assert!(confirming.await.unwrap().is_err());
        system.verify().await;
    });
}
