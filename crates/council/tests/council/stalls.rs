//! How long clients wait, in simulated time, when something happens to the leader.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::MachineId;
use understudy_host::simulated::DiskFaults;
use understudy_placement::{CouncilId, GatewayId};

use crate::{System, seconds, simulate};

/// The longest that a timestamp and a write together take after `fault`, over many seeds.
fn longest_stall(name: &str, fault: fn(&System, [CouncilId; 3])) -> Duration {
    let stall = |seed| {
        simulate(seed, 3, |system| async move {
            let (gateway, _) = system.gateway(0).await;
            sleep(Duration::from_millis(system.world.roll(1_000..=2_000))).await;
            fault(&system, system.ranks().await);
            let (end, mut longest) = (Instant::now() + seconds(10), Duration::ZERO);
            while Instant::now() < end {
                let asked = Instant::now();
                gateway.timestamp().await.unwrap();
                gateway.allocate_ids(1).await.unwrap();
                longest = longest.max(asked.elapsed());
                sleep(Duration::from_millis(50)).await;
            }
            longest
        })
    };
    let mut stalls: Vec<_> = (0..40).map(stall).collect();
    stalls.sort();
    println!("{name}: median {:?}, longest {:?}", stalls[20], stalls[39]);
    stalls[39]
}

#[test]
fn losing_the_leader_stalls_clients_for_under_three_seconds() {
    let limit = seconds(3);
    assert!(longest_stall("killed", |system, [leader, ..]| system.world.kill(leader)) < limit);
    assert!(longest_stall("restarted", |system, [leader, ..]| system.start(leader)) < limit);
    assert!(longest_stall("paused", |system, [leader, ..]| system.world.pause(leader)) < limit);
    assert!(longest_stall("isolated", |system, [leader, ..]| system.world.isolate(leader)) < limit);
    let deaf: fn(&System, _) = |system, [leader, one, other]: [CouncilId; 3]| {
        system.world.cut_one_way(one, leader);
        system.world.cut_one_way(other, leader);
    };
    assert!(longest_stall("deaf", deaf) < limit);
}

#[test]
fn a_partial_partition_is_hardly_noticed() {
    let limit = Duration::from_millis(500);
    assert!(
        longest_stall("follower cut", |system, [leader, one, _]| system.world.cut(leader, one))
            < limit
    );
    assert!(
        longest_stall("client cut", |system, [leader, ..]| system.world.cut(leader, GatewayId(0)))
            < limit
    );
}

/// Every commit passes through the log, so the writes here come fast enough to fill any queue in
/// front of the disk.
#[test]
fn one_stalled_disk_stalls_clients_for_under_three_seconds() {
    for rank in 0..2 {
        simulate(rank as u64, 3, |system| async move {
            let (gateway, _) = system.gateway(0).await;
            let stalled = DiskFaults { sync_ms: 30_000..=30_000, ..DiskFaults::default() };
            system.world.disk(system.ranks::<3>().await[rank]).set_faults(stalled);
            for _ in 0..5_000 {
                let asked = Instant::now();
                gateway.allocate_ids(1).await.unwrap();
                assert!(asked.elapsed() < seconds(3), "{:?}", asked.elapsed());
            }
        });
    }
}

fn slow_down(system: &System) {
    system.world.set_latency_ms(0..=100);
    for member in system.members() {
        system
            .world
            .disk(member)
            .set_faults(DiskFaults { sync_ms: 100..=1_200, ..DiskFaults::default() });
    }
}

#[test]
fn slow_disks_and_wires_cause_no_election() {
    simulate(1, 3, |system| async move {
        let (gateway, _) = system.gateway(0).await;
        let before = term(&system).await;
        slow_down(&system);
        for _ in 0..300 {
            gateway.timestamp().await.unwrap();
            gateway.allocate_ids(1).await.unwrap();
        }
        assert_eq!(term(&system).await, before);
    });
}

#[test]
fn an_election_ends_even_if_a_sync_outlasts_its_timeout() {
    for seed in 0..10 {
        simulate(seed, 3, |system| async move {
            let leader = system.leader().await;
            slow_down(&system);
            system.world.kill(leader);
            system.leader().await;
            system.operator.timestamp().await.unwrap();
        });
    }
}

#[test]
fn a_follower_that_no_majority_needs_takes_its_entries_in_batches() {
    for slow in [0, 1, 2] {
        simulate(1, 3, |system| async move {
            let ((gateway, _), ranks) = (system.gateway(0).await, system.ranks::<3>().await);
            let disk = |rank: usize| system.world.disk(ranks[rank]);
            let take = |rank, ms| {
                disk(rank).set_faults(DiskFaults { sync_ms: ms..=ms, ..DiskFaults::default() });
            };
            let write_entries = async || {
                let (before, began) = (disk(1).syncs() + disk(2).syncs(), Instant::now());
                for _ in 0..200 {
                    gateway.allocate_ids(1).await.unwrap();
                }
                (disk(1).syncs() + disk(2).syncs() - before, began.elapsed())
            };
            system.world.set_latency_ms(0..=0);
            (0..3).for_each(|rank| take(rank, 1));
            let (syncs, usual) = write_entries().await;
            assert!(syncs < 300, "{syncs}");
            take(slow, 80);
            let (_, without_one) = write_entries().await;
            assert!(without_one < usual * 3 / 2, "{without_one:?} against {usual:?}");
        });
    }
}

#[test]
fn where_rounds_are_long_a_follower_that_pauses_delays_nothing() {
    for (seed, rank) in (0..10).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        simulate(seed, 3, |system| async move {
            let (gateway, _) = system.gateway(0).await;
            // A client that first reached the leader through a follower keeps that way for a while.
            sleep(seconds(4)).await;
            let ranks = system.ranks::<3>().await;
            system.world.set_latency_ms(2..=2);
            for (rank, member) in (0..).zip(ranks) {
                system.world.place(member, MachineId(rank + 1));
                let faults = DiskFaults { sync_ms: 1..=1, ..DiskFaults::default() };
                system.world.disk(member).set_faults(faults);
            }
            let longest_of = async |count| {
                let mut longest = Duration::ZERO;
                for _ in 0..count {
                    let asked = Instant::now();
                    gateway.allocate_ids(1).await.unwrap();
                    gateway.timestamp().await.unwrap();
                    longest = longest.max(asked.elapsed());
                }
                longest
            };
            longest_of(system.world.roll(20..=40)).await;
            let usual = longest_of(5).await;
            system.world.pause(ranks[rank]);
            assert_eq!(longest_of(20).await, usual, "seed {seed}");
        });
    }
}

async fn term(system: &System) -> Option<u64> {
    system.operator.status().await.into_iter().flatten().map(|status| status.term).max()
}

/// A member's status is not waited for, so the delays stop for the moment that it takes.
async fn term_on_a_slow_network(system: &System, one_way: &RangeInclusive<u64>) -> u64 {
    system.world.set_latency_ms(0..=0);
    let term = term(system).await.unwrap();
    system.world.set_latency_ms(one_way.clone());
    term
}

#[test]
fn a_slow_network_keeps_its_leader() {
    for (seed, one_way) in (0..).zip([150..=150, 300..=300, 500..=500, 900..=900, 0..=900]) {
        simulate(seed, 3, |system| async move {
            let (gateway, _) = system.gateway(0).await;
            let first = term_on_a_slow_network(&system, &one_way).await;
            // The delays may cost a few elections before they have been measured.
            sleep(seconds(20)).await;
            let settled = term_on_a_slow_network(&system, &one_way).await;
            assert!(settled - first <= 3, "{} elections at {one_way:?}", settled - first);
            for _ in 0..20 {
                let asked = Instant::now();
                gateway.allocate_ids(1).await.unwrap();
                assert!(asked.elapsed() < seconds(10), "{:?} at {one_way:?}", asked.elapsed());
            }
            assert_eq!(term_on_a_slow_network(&system, &one_way).await, settled, "at {one_way:?}");
        });
    }
}

#[test]
fn on_a_slow_network_members_recover_and_leaders_are_replaced() {
    for seed in 0..8 {
        simulate(seed, 3, |system| async move {
            let ((gateway, _), ranks) = (system.gateway(0).await, system.ranks::<3>().await);
            system.world.set_latency_ms(if seed % 2 == 0 { 700..=700 } else { 0..=900 });
            for member in ranks {
                system.world.kill(member);
                let asked = Instant::now();
                gateway.allocate_ids(1).await.unwrap();
                assert!(asked.elapsed() < seconds(30), "{:?}", asked.elapsed());
                system.start(member);
                sleep(seconds(30)).await;
            }
        });
    }
}

#[test]
fn a_network_that_was_slow_does_not_slow_a_later_failover() {
    for seed in 0..8 {
        simulate(seed, 3, |system| async move {
            let (gateway, _) = system.gateway(0).await;
            system.world.set_latency_ms(500..=500);
            sleep(seconds(20)).await;
            system.world.set_latency_ms(0..=2);
            sleep(seconds(2)).await;
            system.world.pause(system.leader().await);
            let asked = Instant::now();
            gateway.allocate_ids(1).await.unwrap();
            assert!(asked.elapsed() < seconds(3), "{:?}", asked.elapsed());
        });
    }
}

#[test]
fn very_slow_disks_commit_and_replace_a_dead_leader() {
    for (seed, sync_ms) in (0..16).zip([1_000, 1_500, 3_500, 7_000].into_iter().cycle()) {
        simulate(seed, 3, |system| async move {
            let ((gateway, _), ranks) = (system.gateway(0).await, system.ranks::<3>().await);
            let slow = DiskFaults { sync_ms: sync_ms..=sync_ms, ..DiskFaults::default() };
            // In half of the runs, one follower's disk stays quick.
            for &member in &ranks[..if seed < 8 { 3 } else { 2 }] {
                system.world.disk(member).set_faults(slow.clone());
            }
            let write_within = async |syncs: u64| {
                let asked = Instant::now();
                gateway.allocate_ids(1).await.unwrap();
                let limit = seconds(3) + Duration::from_millis(syncs * sync_ms);
                assert!(asked.elapsed() < limit, "{:?} at {sync_ms} ms", asked.elapsed());
            };
            for _ in 0..3 {
                write_within(3).await;
            }
            let before = term(&system).await.unwrap();
            system.world.kill(ranks[0]);
            // Two votes and three entries, each of which may queue behind another sync.
            write_within(12).await;
            assert_eq!(term(&system).await, Some(before + 1), "seed {seed}");
        });
    }
}
