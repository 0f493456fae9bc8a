//! The longest that a small transaction waits when faults come together, in simulated time.
//!
//! Each of four machines has a worker, and the first three have a council member. Clients of both
//! gateways lock the same few rows, so the clients of one also wait for what the other leaves
//! behind.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};
use understudy_host::simulated::{Firewall, World};
use understudy_placement::{CouncilId, GatewayId, NodeId, WorkerId};
use understudy_transaction::Transaction;

use crate::system::*;

const ACCOUNTS: u64 = 24;
const AFTER_A_KILL: Duration = Duration::from_secs(1);
const AFTER_SILENCE: Duration = Duration::from_secs(3);

/// The nodes of one machine. Gateway 0 is with the council's leader, and gateway 1, whose clients
/// are timed, is on the fourth machine.
fn machine(number: u32, leader: CouncilId) -> Vec<NodeId> {
    let mut nodes = vec![WorkerId(number).into()];
    nodes.extend((number < 3).then_some(NodeId::from(CouncilId(number))));
    nodes.extend((number == leader.0).then_some(NodeId::from(GatewayId(0))));
    nodes.extend((number == 3).then_some(NodeId::from(GatewayId(1))));
    nodes
}

fn cut_one_way(world: &World, from: &[NodeId], to: &[NodeId]) {
    from.iter().for_each(|&from| to.iter().for_each(|&to| world.cut_one_way(from, to)));
}

fn cut(world: &World, one: &[NodeId], other: &[NodeId]) {
    cut_one_way(world, one, other);
    cut_one_way(world, other, one);
}

fn all_but(world: &World, nodes: &[NodeId]) -> Vec<NodeId> {
    world.running().into_iter().filter(|node| !nodes.contains(node)).collect()
}

fn assert_stall_is_under(limit: Duration, fault: impl Fn(&World, CouncilId)) {
    assert_stall_with(Options::default(), limit, fault);
}

/// The limit must also hold for workers that have the health budget of a large system.
fn assert_stall_with(options: Options, limit: Duration, fault: impl Fn(&World, CouncilId)) {
    assert_stall_among(options, limit, &fault);
    assert_stall_among(Options { supposed_workers: 3_200, ..options }, limit, &fault);
}

fn assert_stall_among(options: Options, limit: Duration, fault: impl Fn(&World, CouncilId)) {
    transcript_with(options, async |system| {
        system.open(0..ACCOUNTS as i64).await;
        let (end, longest) = (Instant::now() + Duration::from_secs(6), Arc::<Mutex<_>>::default());
        let client = |id| {
            let (gateway, world, longest) =
                (system.gateway(id), system.world.clone(), longest.clone());
            on(system.gateway(id).host(), async move {
                while Instant::now() < end {
                    let (began, from) = (Instant::now(), world.roll(0..=ACCOUNTS - 2) as i64);
                    let sold =
                        add_and_commit(gateway.begin(), vec![(from, -1), (from + 1, 1)]).await;
                    if id == 1 {
                        sold.unwrap();
                        let longest: &mut Duration = &mut longest.lock().unwrap();
                        *longest = began.elapsed().max(*longest);
                    }
                    sleep(Duration::from_millis(20)).await;
                }
            })
        };
        let clients = [0, 0, 0, 0, 1, 1, 1, 1].map(client);
        sleep(Duration::from_millis(system.world.roll(500..=900))).await;
        let status = system.gateway(1).council().status().await;
        fault(&system.world, status[0].unwrap().leader.unwrap());
        for client in clients.into_iter().skip(4) {
            client.join().await;
        }
        let longest = *longest.lock().unwrap();
        println!("the longest took {longest:?}");
        assert!(longest < limit, "{longest:?}");
    });
}

#[test]
fn a_worker_is_killed() {
    assert_stall_is_under(AFTER_A_KILL, |world, _| world.kill(WorkerId(1)));
}

#[test]
fn the_leader_and_a_gateway_are_cut_off_together() {
    assert_stall_is_under(AFTER_SILENCE, |world, leader| {
        let nodes = [leader.into(), GatewayId(0).into()];
        cut(world, &nodes, &all_but(world, &nodes));
    });
}

#[test]
fn the_leaders_machine_is_cut_off() {
    assert_stall_is_under(AFTER_SILENCE, |world, leader| {
        let nodes = machine(leader.0, leader);
        cut(world, &nodes, &all_but(world, &nodes));
    });
}

#[test]
fn the_leaders_machine_can_send_but_not_hear() {
    assert_stall_is_under(AFTER_SILENCE, |world, leader| {
        let nodes = machine(leader.0, leader);
        cut_one_way(world, &all_but(world, &nodes), &nodes);
    });
}

#[test]
fn any_two_machines_lose_touch() {
    for (one, other) in [(0, 1), (1, 2), (0, 3), (1, 3)] {
        assert_stall_is_under(AFTER_SILENCE, |world, leader| {
            let nth = |nth| machine(if nth == 3 { 3 } else { (leader.0 + nth) % 3 }, leader);
            cut(world, &nth(one), &nth(other));
        });
    }
}

fn spread() -> Options {
    Options { is_spread: true, ..Options::default() }
}

fn block_calls(world: &World, from: &[NodeId], to: &[NodeId], how: Firewall) {
    from.iter().for_each(|&from| to.iter().for_each(|&to| world.block_calls(from, to, how)));
}

#[test]
fn the_leaders_machine_can_call_but_not_be_called() {
    for how in [Firewall::Drops, Firewall::Refuses] {
        assert_stall_with(spread(), AFTER_SILENCE, |world, leader| {
            let nodes = machine(leader.0, leader);
            block_calls(world, &all_but(world, &nodes), &nodes, how);
        });
    }
}

#[test]
fn a_machine_can_be_called_but_can_call_nobody() {
    for (how, nth) in
        [Firewall::Drops, Firewall::Refuses].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        assert_stall_with(spread(), AFTER_SILENCE, |world, leader| {
            let nodes = machine((leader.0 + nth) % 3, leader);
            block_calls(world, &nodes, &all_but(world, &nodes), how);
        });
    }
}

/// A transaction of gateway 0, and the row that it has locked on each of three workers.
async fn lock_on_three_workers(system: &System) -> (Transaction, [i64; 3]) {
    system.open(0..100).await;
    let row_on = |n| (0..100).find(|&id| system.slice_of(id).primary == WorkerId(n)).unwrap();
    let (mut holder, rows) = (system.begin(0).await, [0, 1, 2].map(row_on));
    holder.lock(&accounts(), &rows.map(key)).await.unwrap();
    sleep(Duration::from_millis(500)).await;
    (holder, rows)
}

#[test]
fn a_gateway_that_can_call_nobody_is_not_found_out_anew_for_each_waiter() {
    // A sweep, a brief test and the abort, which is less than a full test alone.
    const ONCE_FOUND_OUT: Duration = Duration::from_millis(500);
    for (how, delay) in [Firewall::Drops, Firewall::Refuses]
        .into_iter()
        .flat_map(|it| [(it, Duration::ZERO), (it, AFTER_SILENCE)])
    {
        transcript_with(Options { supposed_workers: 3_200, ..spread() }, async |system| {
            let (_holder, rows) = lock_on_three_workers(&system).await;
            let (gateway, blocked_at) = ([GatewayId(0).into()], Instant::now());
            block_calls(&system.world, &gateway, &all_but(&system.world, &gateway), how);
            sleep(delay).await;
            let mut waiter = system.begin(1).await;
            for (nth, row) in rows.into_iter().enumerate() {
                let began = Instant::now();
                waiter.lock(&accounts(), &[key(row)]).await.unwrap();
                let is_first = nth == 0 && delay.is_zero();
                let limit = if is_first { AFTER_SILENCE } else { ONCE_FOUND_OUT };
                assert!(began.elapsed() < limit, "{:?} for row {nth}", began.elapsed());
                assert!(blocked_at.elapsed() > Duration::from_secs(1), "the row was not locked");
            }
            system.world.heal();
        });
    }
}

#[test]
fn a_gateway_without_the_council_keeps_its_locks_on_the_workers_that_it_can_call() {
    transcript_with(Options { supposed_workers: 3_200, ..spread() }, async |system| {
        let (_holder, [lost, kept, _]) = lock_on_three_workers(&system).await;
        let mut blocked = Vec::from([0, 1, 2].map(|it| NodeId::from(CouncilId(it))));
        blocked.push(system.slice_of(lost).primary.into());
        block_calls(&system.world, &[GatewayId(0).into()], &blocked, Firewall::Drops);
        let mut waiter = system.begin(1).await;
        waiter.lock(&accounts(), &[key(lost)]).await.unwrap();
        let waited = timeout(AFTER_SILENCE, waiter.lock(&accounts(), &[key(kept)])).await;
        assert!(waited.is_err(), "the lock is lost");
        system.world.heal();
    });
}

#[test]
fn a_gateways_silence_is_not_held_against_a_transaction_that_it_began_meanwhile() {
    transcript(async |system| {
        system.open(0..100).await;
        let beside = (2..100).find(|&id| system.slice_of(id).id == system.slice_of(1).id).unwrap();
        let mut earlier = system.begin(0).await;
        earlier.lock(&accounts(), &[key(beside)]).await.unwrap();
        let callers = system.world.running();
        callers
            .into_iter()
            .for_each(|it| system.world.block_calls(it, GatewayId(0), Firewall::Drops));
        let waiter = system.spawn(1, move |waiter| add_and_commit(waiter, vec![(beside, 1)]));
        sleep(Duration::from_millis(1_500)).await;

        let mut later = system.begin(0).await;
        later.lock(&accounts(), &[key(1)]).await.unwrap();
        later.put(&accounts(), account(1, 0));
        let second_waiter = system.spawn(1, |waiter| add_and_commit(waiter, vec![(1, 1)]));
        sleep(Duration::from_millis(1_500)).await;
        system.world.heal();
        later.commit().await.unwrap();
        drop(earlier);
        waiter.join().await.unwrap();
        second_waiter.join().await.unwrap();
    });
}

#[test]
fn a_write_with_no_second_disk_leaves_time_for_the_waits_before_it() {
    transcript(async |system| {
        system.open(0..3).await;
        let survivor = system.slice_of(1).fallback;
        let others = (0..WORKERS).map(WorkerId).filter(|worker| *worker != survivor);
        others.clone().for_each(|worker| system.world.pause(worker));
        let began = Instant::now();
        let mut writer = system.begin(0).await;
        writer.balances(&[1]).await.unwrap();
        // A statement that starts afresh on a newer catalog has lost a second, and a failover
        // from a paused worker takes over two.
        sleep_until(began + Duration::from_millis(3_300)).await;
        assert_eq!(sqlstate(add_and_commit(writer, vec![(1, 1)]).await), "58000");
        assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
        others.for_each(|worker| system.world.resume(worker));
    });
}

#[test]
fn a_gateway_whose_connections_all_stall_for_a_while_does_not_blame_the_council() {
    transcript_with(spread(), async |system| {
        system.open(0..3).await;
        let mut writer = system.begin(0).await;
        writer.add(&[(1, 1)]).await.unwrap();
        system.world.isolate(GatewayId(0));
        let commit = on(system.gateway(0).host(), writer.commit());
        sleep(Duration::from_millis(6_500)).await;
        system.world.heal();
        commit.join().await.expect("the write is refused");
    });
}

#[test]
fn a_gateway_that_hears_no_other_machine_still_refuses_in_time() {
    transcript_with(spread(), async |system| {
        system.open(0..3).await;
        let mut writer = system.begin(0).await;
        writer.add(&[(1, 1)]).await.unwrap();
        system.world.isolate(GatewayId(0));
        let began = Instant::now();
        let mut reader = system.gateway(0).begin();
        let (written, read) = futures::join!(writer.commit(), reader.next_statement());
        assert_eq!([sqlstate(written), sqlstate(read)], ["58000"; 2]);
        assert!(began.elapsed() < Duration::from_secs(9), "{:?}", began.elapsed());
    });
}

#[test]
fn a_gateway_that_cannot_be_called_and_then_stops_holds_nobody_up_for_three_seconds() {
    for stop_after_ms in (700..1_500).step_by(100) {
        transcript(async |system| {
            system.open(0..100).await;
            let beside =
                (2..100).find(|&id| system.slice_of(id).id == system.slice_of(1).id).unwrap();
            let mut earlier = system.begin(0).await;
            earlier.lock(&accounts(), &[key(beside)]).await.unwrap();
            for caller in system.world.running() {
                system.world.block_calls(caller, GatewayId(0), Firewall::Drops);
            }
            let waiter = system.spawn(1, move |waiter| add_and_commit(waiter, vec![(beside, 1)]));
            sleep(Duration::from_millis(stop_after_ms)).await;
            let mut later = system.begin(0).await;
            later.lock(&accounts(), &[key(1)]).await.unwrap();
            system.world.pause(GatewayId(0));

            let began = Instant::now();
            add_and_commit(system.begin(1).await, vec![(1, 1)]).await.unwrap();
            assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
            waiter.join().await.unwrap();
            system.world.heal();
            system.world.resume(GatewayId(0));
        });
    }
}

#[test]
fn a_last_copy_that_answers_through_a_peer_is_not_taken_for_down() {
    transcript_with(spread(), async |system| {
        let (writer, _) = reach_a_last_copy_only_through_a_peer(&system).await;
        // The way through the peer stalls too, as any connection of a lossy machine may.
        (0..WORKERS).for_each(|worker| system.world.cut(GatewayId(0), WorkerId(worker)));
        let commit = on(system.gateway(0).host(), writer.commit());
        sleep(Duration::from_secs(3)).await;
        system.world.heal();
        commit.join().await.expect("the write is refused");
    });
}

#[test]
fn a_last_copy_that_has_answered_through_a_peer_is_still_found_down_in_time() {
    transcript_with(spread(), async |system| {
        let (writer, survivor) = reach_a_last_copy_only_through_a_peer(&system).await;
        system.world.pause(survivor);
        let began = Instant::now();
        assert_eq!(sqlstate(on(system.gateway(0).host(), writer.commit()).join().await), "58000");
        assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
    });
}

/// Account 1 has one copy left, which has long answered gateway 0's requests but none of its pings.
/// Returns a writer that has yet to commit, and that copy's worker.
async fn reach_a_last_copy_only_through_a_peer(system: &System) -> (Transaction, WorkerId) {
    system.open(0..3).await;
    let slice = system.slice_of(1);
    system.world.kill(slice.fallback);
    sleep(Duration::from_secs(3)).await;
    system.world.cut(GatewayId(0), slice.primary);
    let until = Instant::now() + Duration::from_secs(8);
    while Instant::now() < until {
        system.spawn(0, |writer| add_and_commit(writer, vec![(1, 1)])).join().await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    let mut writer = system.begin(0).await;
    writer.add(&[(1, 1)]).await.unwrap();
    (writer, slice.primary)
}
