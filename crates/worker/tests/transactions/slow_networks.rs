//! Delays between machines cost time while they last, and nothing afterwards.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::{HUNG_AFTER, MachineId, Service};
use understudy_placement::{CouncilId, WorkerId};

use crate::bulk::load;
use crate::system::*;

const ACCOUNTS: i64 = 24;

async fn write_to_every_slice(system: &System) {
    let amounts = Vec::from_iter((0..ACCOUNTS).map(|id| (id, 1)));
    system.spawn(0, |it| add_and_commit(it, amounts)).join().await.unwrap();
}

fn failovers(system: &System) -> u64 {
    system.workers().iter().map(|worker| worker.status().fallback.failovers).sum()
}

#[test]
fn late_heartbeats_evict_a_worker_only_if_it_answers_nothing_else_or_they_stay_late() {
    for (late_ms, is_written_to, is_evicted) in
        [(2_700, true, false), (2_700, false, true), (6_000, true, true)]
    {
        transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
            system.open(0..200).await;
            sleep(Duration::from_secs(2)).await;
            let (before, late_by) = (failovers(&system), Duration::from_millis(late_ms));
            system.world.hold_calls(WorkerId(1), Service::Ping, late_by);
            let end = Instant::now() + late_by + Duration::from_secs(1);
            while Instant::now() < end {
                if is_written_to {
                    let amounts = Vec::from_iter((0..200).map(|id| (id, 1)));
                    system.spawn(0, |it| add_and_commit(it, amounts)).join().await.unwrap();
                }
                sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(failovers(&system) > before, is_evicted, "{late_ms} ms, {is_written_to}");
        });
    }
}

#[test]
fn a_queue_that_grows_on_one_machines_link_evicts_it_only_if_no_bulk_write_explains_it() {
    for (rest, is_evicted) in [(0, false), (15, true)] {
        transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
            load(&system, 600).await;
            sleep(Duration::from_secs(rest)).await;
            let (before, machine) = (failovers(&system), system.world.machine_of(WorkerId(3)));
            for (one_way, seconds) in [(200, 2), (500, 5), (0, 2)] {
                system.world.set_distance_ms(machine, one_way);
                sleep(Duration::from_secs(seconds)).await;
            }
            assert_eq!(failovers(&system) > before, is_evicted, "after {rest} s");
        });
    }
}

#[test]
fn a_bulk_write_excuses_no_silence_on_a_quick_link_and_no_long_one_on_a_slow_link() {
    for (one_way, limit_ms) in [(0, 2_500), (300, 4_000)] {
        transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
            load(&system, 600).await;
            system.world.set_distance_ms(system.world.machine_of(WorkerId(3)), one_way);
            sleep(Duration::from_secs(2)).await;
            let before = failovers(&system);
            system.world.pause(WorkerId(3));
            sleep(Duration::from_millis(limit_ms)).await;
            assert!(failovers(&system) > before, "at {one_way} ms");
            system.world.set_distance_ms(system.world.machine_of(WorkerId(3)), 0);
            system.world.resume(WorkerId(3));
        });
    }
}

#[test]
fn a_request_behind_a_long_backlog_is_given_up_only_if_its_messages_keep_being_lost() {
    for (losses, expected) in [(3, "00000"), (u32::MAX, "58000")] {
        let scenario = async |system: System| {
            system.open(0..1).await;
            let (mut reader, calls) = (system.begin(1).await, AtomicU32::new(0));
            system.world.filter_calls(move |_, _, service, _| {
                service != Service::Lookup || calls.fetch_add(1, Relaxed) >= losses
            });
            if losses < u32::MAX {
                let backlog = HUNG_AFTER + Duration::from_secs(10);
                (0..WORKERS).for_each(|it| {
                    system.world.hold_calls(WorkerId(it), Service::Lookup, backlog);
                });
            }
            let began = Instant::now();
            assert_eq!(sqlstate(reader.balances(&[0]).await), expected);
            assert!(began.elapsed() >= HUNG_AFTER);
            system.world.heal();
        };
        once_with(Options::default(), |_| (), scenario);
    }
}

#[test]
fn one_late_heartbeat_in_a_bulk_write_excuses_no_silence() {
    for rested_ms in [100, 300, 600] {
        transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
            load(&system, 600).await;
            sleep(Duration::from_secs(2)).await;
            let before = failovers(&system);
            system.world.pause(WorkerId(3));
            sleep(Duration::from_millis(700)).await;
            system.world.resume(WorkerId(3));
            sleep(Duration::from_millis(rested_ms)).await;
            assert_eq!(failovers(&system), before);
            system.world.pause(WorkerId(3));
            sleep(Duration::from_millis(2_000)).await;
            assert!(failovers(&system) > before, "after {rested_ms} ms");
            system.world.resume(WorkerId(3));
        });
    }
}

fn pause_a_worker_as_the_network_heals(machines: [u64; WORKERS as usize]) {
    for (one_way, healed_for) in [(300, 0), (500, 0), (500, 500), (700, 100), (700, 900)] {
        transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
            system.open(0..ACCOUNTS).await;
            (0..)
                .zip(machines)
                .for_each(|(it, on)| system.world.place(WorkerId(it), MachineId(on)));
            system.world.set_latency_ms(one_way..=one_way);
            sleep(Duration::from_secs(15)).await;
            write_to_every_slice(&system).await;
            // In some runs, the workers are idle by then.
            sleep(Duration::from_millis(system.world.roll(5_000..=30_000))).await;
            system.world.set_latency_ms(0..=2);
            sleep(Duration::from_millis(healed_for)).await;
            let (before, began) = (failovers(&system), Instant::now());
            system.world.pause(WorkerId(1));
            write_to_every_slice(&system).await;
            let took = began.elapsed();
            assert!(took < Duration::from_secs(3), "{took:?} at {one_way} and {healed_for} ms");
            assert!(failovers(&system) > before);
        });
    }
}

#[test]
fn a_worker_that_is_paused_as_a_slow_network_heals_holds_up_no_write_for_three_seconds() {
    pause_a_worker_as_the_network_heals([0, 1, 2, 3]);
}

#[test]
fn nor_does_one_whose_peers_call_no_other_machine() {
    pause_a_worker_as_the_network_heals([0, 1, 0, 0]);
}

#[test]
fn a_deadlock_between_two_gateways_is_broken_on_a_slow_network() {
    for one_way in [150, 400, 700] {
        transcript(async |system| {
            system.open(0..2).await;
            let (mut one, mut other) = (system.begin(0).await, system.begin(1).await);
            one.add(&[(0, 1)]).await.unwrap();
            other.add(&[(1, 1)]).await.unwrap();
            system.world.set_latency_ms(one_way..=one_way);
            let ends = tokio::join!(
                add_and_commit(one, vec![(1, 1)]),
                add_and_commit(other, vec![(0, 1)])
            );
            let mut states = [ends.0, ends.1].map(sqlstate);
            states.sort_unstable();
            assert_eq!(states, ["00000", "40P01"]);
            system.world.set_latency_ms(0..=2);
        });
    }
}

#[test]
fn two_near_machines_and_three_distant_ones_fail_no_write() {
    for distant in [[2, 3, 4], [0, 1, 2]] {
        let options = Options { is_spread: true, members: Some(5), ..Options::default() };
        transcript_with(options, async |system| {
            let move_to = |ms| distant.map(|it| system.world.set_distance_ms(MachineId(it), ms));
            system.open(0..ACCOUNTS).await;
            move_to(700);
            for _ in 0..4 {
                write_to_every_slice(&system).await;
            }
            system.await_serving().await;

            system.world.kill(WorkerId(2));
            system.world.pause(CouncilId(2));
            write_to_every_slice(&system).await;
            system.world.resume(CouncilId(2));
            system.start_worker(WorkerId(2)).await;
            system.await_serving().await;
            assert_eq!(system.total().await, ACCOUNTS * 105);
            move_to(0);
        });
    }
}
