//! What long queues for locks cost, counted in calls between gateways.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{Bug, Service};
use understudy_placement::{GatewayId, NodeId};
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
