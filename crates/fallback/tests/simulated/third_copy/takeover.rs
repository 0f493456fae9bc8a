//! When the evicted copy takes over, and when the survivor is left alone.

use std::collections::BTreeSet;

use tokio::time::sleep;
use understudy_fallback::{Assessment, Role, SET_ASIDE, SalvageError, Settings};
use understudy_host::MachineId;
use understudy_host::simulated::{DiskFaults, PacketLoss};
use understudy_placement::{Layout, NodeId, Site, WorkerId};

use super::{EVICTED, SURVIVOR, ample_budget, with_a_third_worker};
use crate::scenarios::run_with_no_third_copy;
use crate::system::{System, milliseconds, run, run_with, seconds};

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
                    understudy_fallback::salvage(&copy, hopeful, Default::default(), |_, _| None)
                        .await,
                    Err(SalvageError::Changed)
                ));
                system.forget_what_counted(slice);
                understudy_fallback::salvage(&copy, assessment, Default::default(), |_, _| None)
                    .await
                    .unwrap();
            }
            system.assert_takes_over(EVICTED).await;
            system.recover().await;
        });
    }
}

#[test]
fn a_third_worker_that_returns_after_a_salvage_sets_its_record_aside() {
    // It is either appointed again, or finds that the slices have two copies.
    for has_two_copies in [false, true] {
        run_with(1, Layout::even(3, 3).unwrap(), ample_budget(), async |system| {
            let third = WorkerId(2);
            system.world.kill(EVICTED);
            sleep(seconds(3)).await;
            system.world.kill(third);
            system.destroy(SURVIVOR);
            system.boot(EVICTED);
            sleep(seconds(3)).await;
            for slice in system.shared() {
                let copy = system.worker(EVICTED).unwrap().copy(slice).unwrap().clone();
                let agreed = understudy_fallback::assess(&copy).await.unwrap();
                assert!(agreed.missing_entries() > 0, "{agreed:?}");
                system.forget_what_counted(slice);
                let salvaging =
                    understudy_fallback::salvage(&copy, agreed, Default::default(), |_, _| None);
                salvaging.await.unwrap();
            }
            if has_two_copies {
                system.boot(SURVIVOR);
                sleep(seconds(5)).await;
            }
            system.boot(third);
            sleep(seconds(10)).await;
            let aside = Vec::from_iter(system.world.disk(third).image().0.into_keys());
            for slice in system.shared() {
                let is_its = |it: &String| it.starts_with(&format!("{SET_ASIDE}/{slice}."));
                let is_kept = aside.iter().any(|it| is_its(it) && it.ends_with(".checkpoint"));
                assert!(is_kept, "{slice}: {aside:?}");
            }
            system.recover().await;
        });
    }
}
