//! What long queues for locks cost, counted in calls between gateways.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{Bug, REFUSAL_DUE, Service};
use understudy_placement::{CouncilId, GatewayId, NodeId};
use understudy_rows::Filter;
use understudy_transaction::{LockMode, Result, Transaction};

use crate::operations::deposit;
use crate::system::*;

const GATEWAYS: u32 = 8;

async fn start_gateways(system: &System) {
    for id in 2..GATEWAYS {
        system.start_gateway(id).await;
    }
}

/// Over four seconds, once every waiter has settled into reporting once a second.
async fn calls_between_gateways(system: &System) -> u32 {
    sleep(Duration::from_secs(3)).await;
    let calls = Arc::new(AtomicU32::new(0));
    let counted = calls.clone();
    system.world.filter_calls(move |from, _, service, _| {
        if matches!((from, service), (NodeId::Gateway(_), Service::Coordinator)) {
            counted.fetch_add(1, Ordering::Relaxed);
        }
        true
    });
    sleep(Duration::from_secs(4)).await;
    calls.load(Ordering::Relaxed)
}

/// Transaction `n` holds account `n`, and its gateway is not that of its neighbours.
async fn holders(system: &System, count: i64) -> Vec<Transaction> {
    let mut holders = Vec::new();
    for id in 0..count {
        let mut transaction = system.begin(id as u32 % GATEWAYS).await;
        transaction.add(&[(id, 1)]).await.unwrap();
        holders.push(transaction);
    }
    holders
}

fn ask_for(system: &System, transaction: Transaction, id: i64) -> Task<Result<()>> {
    let gateway = system.gateway(transaction.id().unwrap().gateway.0);
    on(gateway.host(), add_and_commit(transaction, vec![(id, 1)]))
}

fn queue_for(system: &System, id: i64, count: u32) -> Vec<Task<Result<()>>> {
    let waiter = |n| system.spawn(n % GATEWAYS, move |it| add_and_commit(it, vec![(id, 1)]));
    (0..count).map(waiter).collect()
}

async fn outcomes(tasks: Vec<Task<Result<()>>>) -> Vec<&'static str> {
    join_all(tasks.into_iter().map(Task::join)).await.into_iter().map(sqlstate).collect()
}

#[test]
fn a_waiter_in_a_long_queue_costs_one_call_a_second() {
    transcript(async |system| {
        start_gateways(&system).await;
        // The holder of the hot row is at the end of a chain of waits itself.
        let mut chain = holders(&system, 6).await;
        let idle = chain.remove(0);
        let links = chain.into_iter().zip(0..).map(|(it, id)| ask_for(&system, it, id));
        let mut tasks = Vec::from_iter(links);
        tasks.extend(queue_for(&system, 5, 100));
        let calls = calls_between_gateways(&system).await;
        assert!((100..=5 * 105).contains(&calls), "{calls} calls");
        drop(idle);
        assert_eq!(outcomes(tasks).await, ["00000"; 105]);
        assert_eq!(system.balances(&[5]).await, [101]);
    });
}

/// Enough waiters for account 0 that those of gateways 0 and 1 rest.
async fn crowd(system: &System) -> Vec<Task<Result<()>>> {
    let waiter = |n: u32| system.spawn(n % 2, |it| add_and_commit(it, vec![(0, 1)]));
    let crowd = (0..100).map(waiter).collect();
    sleep(Duration::from_millis(500)).await;
    crowd
}

#[test]
fn a_waiter_in_a_crowd_reports_once_in_four_seconds() {
    transcript(async |system| {
        start_gateways(&system).await;
        let mut holder = system.begin(2).await;
        holder.add(&[(0, 1)]).await.unwrap();
        let crowd = crowd(&system).await;
        let calls = calls_between_gateways(&system).await;
        assert!((50..=105).contains(&calls), "{calls} calls");
        for gateway in 0..2 {
            let open = system.gateway(gateway).open_transactions();
            assert_eq!(open.iter().filter(|it| it.blockers.len() == 1).count(), 50);
        }
        drop(holder);
        assert_eq!(outcomes(crowd).await, ["00000"; 100]);
    });
}

#[test]
fn a_deadlock_through_a_waiter_that_rests_is_found_at_once() {
    catches(Bug::RestThroughSearches, (true, false), async |system| {
        start_gateways(&system).await;
        let mut holders = holders(&system, 3).await;
        let crowd = crowd(&system).await;
        let (third, second) = (holders.remove(2), holders.remove(1));
        let rests = ask_for(&system, second, 2);
        sleep(Duration::from_millis(500)).await;
        let began = Instant::now();
        let mut pair = outcomes(vec![rests, ask_for(&system, third, 1)]).await;
        let is_prompt = began.elapsed() < Duration::from_secs(1);
        pair.sort();
        assert_eq!(pair, ["00000", "40P01"]);
        drop(holders);
        assert_eq!(outcomes(crowd).await, ["00000"; 100]);
        is_prompt
    });
}

#[test]
fn a_crowd_is_refused_in_time_without_a_council() {
    transcript(async |system| {
        let _holder = holders(&system, 1).await;
        let crowd = crowd(&system).await;
        let members = [0, 1].map(CouncilId);
        members.into_iter().for_each(|member| system.world.pause(member));
        let refused = timeout(REFUSAL_DUE, outcomes(crowd)).await;
        assert_eq!(refused.unwrap(), ["58000"; 100]);
        members.into_iter().for_each(|member| system.world.resume(member));
    });
}

#[test]
fn a_crowd_follows_its_row_to_the_other_copy() {
    transcript(async |system| {
        let holder = holders(&system, 1).await;
        let crowd = crowd(&system).await;
        let primary = system.slice_of(0).primary;
        system.world.pause(primary);
        drop(holder);
        assert_eq!(timeout(REFUSAL_DUE, outcomes(crowd)).await.unwrap(), ["00000"; 100]);
        system.world.resume(primary);
    });
}

#[test]
fn a_long_chain_of_waits_is_not_walked_at_every_report() {
    transcript(async |system| {
        start_gateways(&system).await;
        let mut chain = holders(&system, 101).await;
        let idle = chain.remove(0);
        let tasks = chain.into_iter().zip(0..).map(|(it, id)| ask_for(&system, it, id)).collect();
        // Walking it takes 50 calls on average.
        let calls = calls_between_gateways(&system).await;
        assert!((100..=4 * 100 * 25).contains(&calls), "{calls} calls");
        drop(idle);
        assert_eq!(outcomes(tasks).await, ["00000"; 100]);
    });
}

/// How many of a ring of waits, and of a queue for one of its rows, have failed within `limit`.
async fn victims_of_ring(system: &System, length: i64, limit: Duration) -> Option<(usize, usize)> {
    start_gateways(system).await;
    let ring = holders(system, length).await;
    let queue = queue_for(system, 0, 20);
    sleep(Duration::from_millis(500)).await;
    let ring = ring.into_iter().zip(1..).map(|(it, next)| ask_for(system, it, next % length));
    let failures = |all: Vec<&str>| all.iter().filter(|it| **it != "00000").count();
    let ring = timeout(limit, outcomes(ring.collect())).await.ok()?;
    Some((failures(ring), failures(outcomes(queue).await)))
}

#[test]
fn a_deadlock_behind_a_queue_is_found_promptly_and_costs_the_queue_nothing() {
    catches(Bug::SearchOneStep, (Some((1, 0)), None), async |system| {
        victims_of_ring(&system, 4, Duration::from_secs(3)).await
    });
}

async fn lock_all_and_commit(mut transaction: Transaction) -> Result<()> {
    transaction.lock_where(&accounts(), &Filter::default(), LockMode::Exclusive).await?;
    transaction.commit().await.map(drop)
}

/// A transaction that has added to account 1, and the queue that waits to lock that.
async fn adder_and_queue(system: &System) -> (Transaction, Vec<Task<Result<()>>>) {
    let mut adder = system.begin(0).await;
    assert_eq!(deposit(&mut adder, &[(1, 1)]).await, Some(1));
    let queue = queue_for(system, 1, 5);
    sleep(Duration::from_millis(500)).await;
    (adder, queue)
}

#[test]
fn a_deadlock_behind_an_addition_costs_its_queue_nothing() {
    transcript(async |system| {
        start_gateways(&system).await;
        system.open(0..2).await;
        let other = holders(&system, 1).await.remove(0);
        let (adder, queue) = adder_and_queue(&system).await;
        let mut pair = outcomes(vec![ask_for(&system, adder, 0), ask_for(&system, other, 1)]).await;
        pair.sort();
        assert_eq!(pair, ["00000", "40P01"]);
        assert_eq!(outcomes(queue).await, ["00000"; 5]);

        // Nor does an adder that goes on to lock a range deadlock with that queue.
        let (adder, mut tasks) = adder_and_queue(&system).await;
        tasks.push(on(system.gateway(0).host(), lock_all_and_commit(adder)));
        assert_eq!(outcomes(tasks).await, ["00000"; 6]);
    });
}

#[test]
fn a_deadlock_of_many_is_found() {
    transcript(async |system| {
        assert_eq!(victims_of_ring(&system, 40, Duration::from_secs(15)).await, Some((1, 0)));
    });
}

#[test]
fn a_lock_that_is_granted_during_a_search_is_used_at_once() {
    transcript(async |system| {
        system.world.set_latency_ms(1..=1);
        let mut holder = system.begin(0).await;
        holder.add(&[(1, 1)]).await.unwrap();
        // The search asks about the holder, and has no answer for 250 ms.
        system.world.cut(GatewayId(0), GatewayId(1));
        let waiter = system.spawn(1, async |mut it| it.add(&[(1, 1)]).await);
        sleep(Duration::from_millis(130)).await;
        drop(holder);
        let released = Instant::now();
        waiter.join().await.unwrap();
        assert!(released.elapsed() < Duration::from_millis(100), "{:?}", released.elapsed());
    });
}
