//! Statements that a standby answers for, while the primary's answer is still on its way.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::simulated::DiskFaults;
use understudy_host::{Bug, MachineId, Service};
use understudy_placement::WorkerId;
use understudy_transaction::{StatementHistory, Transaction};

use crate::deferred_syncs::{add_one, cut_all_power};
use crate::old_disks::{come_back_on, image};
use crate::rounds::count_messages;
use crate::system::*;

const ROUND_TRIP_MS: u64 = 8;
const SLOW_SYNC_MS: u64 = 80;

fn set_sync_time(system: &System, ms: u64) {
    let faults = DiskFaults { sync_ms: ms..=ms, ..DiskFaults::default() };
    (0..WORKERS).for_each(|it| system.world.disk(WorkerId(it)).set_faults(faults.clone()));
}

/// Gives each worker a machine, and lets the gateway find that its rounds are long.
async fn move_apart(system: &System) {
    (0..WORKERS).for_each(|it| system.world.place(WorkerId(it), MachineId(it.into())));
    system.world.set_latency_ms(ROUND_TRIP_MS / 2..=ROUND_TRIP_MS / 2);
    sleep(Duration::from_secs(15)).await;
    for _ in 0..10 {
        system.gateway(0).timestamp().await.unwrap();
    }
}

/// Its statement has been answered sooner than the primary could have, with so slow a sync.
async fn adder_with_receipt(system: &System) -> Transaction {
    move_apart(system).await;
    set_sync_time(system, SLOW_SYNC_MS);
    let (mut adder, began) = (system.begin(0).await, Instant::now());
    adder.expect_client_to_pause(true);
    add_one(&mut adder, 0, &StatementHistory::default()).await;
    assert!(began.elapsed() < Duration::from_millis(SLOW_SYNC_MS), "it took {:?}", began.elapsed());
    adder
}

#[test]
fn a_statement_takes_a_round_and_a_half_and_is_prepared_during_the_clients_round() {
    transcript(async |system| {
        system.open(0..10).await;
        move_apart(&system).await;
        set_sync_time(&system, ROUND_TRIP_MS / 2);
        let mut adder = system.begin(0).await;
        adder.next_statement().await.unwrap();
        adder.expect_client_to_pause(true);
        for (id, history) in [(0, StatementHistory::always_followed()), (1, Default::default())] {
            let began = Instant::now();
            add_one(&mut adder, id, &history).await;
            assert_eq!(began.elapsed().as_millis() as u64, ROUND_TRIP_MS * 3 / 2);
            sleep(Duration::from_millis(ROUND_TRIP_MS)).await;
        }
        let began = Instant::now();
        let prepared = adder.prepare().await.unwrap();
        // A simulated reply sets out only once it is awaited. A new request would take a round.
        assert_eq!(began.elapsed().as_millis() as u64, ROUND_TRIP_MS / 2);
        prepared.commit().await.unwrap();
        assert_eq!(system.balances(&[0, 1]).await, [101, 101]);
    });
}

#[test]
fn no_receipt_is_asked_for_if_the_commit_follows_at_once() {
    transcript(async |system| {
        system.open(0..10).await;
        move_apart(&system).await;
        for (will_pause, messages) in [(false, 2), (true, 4)] {
            let mut adder = system.begin(0).await;
            adder.expect_client_to_pause(will_pause);
            let take_counts = count_messages(&system, [Service::Transaction]);
            add_one(&mut adder, 0, &StatementHistory::default()).await;
            adder.commit().await.unwrap();
            assert_eq!(take_counts(), [messages]);
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn in_a_large_system_a_statement_is_synced_behind_its_receipt_and_holds_up_no_other() {
    transcript_with(Options { supposed_workers: 3_200, ..Options::default() }, async |system| {
        system.open(0..10).await;
        move_apart(&system).await;
        set_sync_time(&system, SLOW_SYNC_MS);
        let other = (1..10).find(|&it| system.slice_of(it).id != system.slice_of(0).id).unwrap();
        let mut adder = system.begin(0).await;
        adder.next_statement().await.unwrap();
        adder.expect_client_to_pause(true);
        let (take_counts, began) =
            (count_messages(&system, [Service::Transaction]), Instant::now());
        add_one(&mut adder, 0, &StatementHistory::always_followed()).await;
        add_one(&mut adder, other, &StatementHistory::default()).await;
        assert_eq!(began.elapsed().as_millis() as u64, 3 * ROUND_TRIP_MS);
        adder.commit().await.unwrap();
        assert_eq!(take_counts(), [8], "a request and a question for each, and their answers");
    });
}

#[test]
fn the_answer_to_one_statement_is_no_prepare_of_the_next() {
    catches(Bug::PrepareByEarlierAnswer, (true, false), async |system| {
        system.open(0..10).await;
        let mut adder = adder_with_receipt(&system).await;
        sleep(Duration::from_millis(2 * SLOW_SYNC_MS)).await;
        add_one(&mut adder, 0, &StatementHistory::default()).await;
        let answered = Instant::now();
        adder.commit().await.unwrap();
        let has_waited = answered.elapsed() >= Duration::from_millis(SLOW_SYNC_MS);
        cut_all_power(&system).await == Some(vec![102]) && has_waited
    });
}

#[test]
fn it_outlives_either_copy() {
    for victim in [0, 1] {
        transcript(async |system| {
            system.open(0..10).await;
            let (adder, slice) = (adder_with_receipt(&system).await, system.slice_of(0));
            system.world.cut_power([slice.primary, slice.fallback][victim]);
            adder.commit().await.unwrap();
            assert_eq!(system.balances(&[0]).await, [101]);
        });
    }
}

#[test]
fn it_is_not_sent_again_if_both_copies_lose_it() {
    transcript(async |system| {
        let (image, adder) = (image(&system).await, adder_with_receipt(&system).await);
        come_back_on(&system, image).await;
        assert_eq!(sqlstate(adder.commit().await), "40001");
        assert_eq!(system.balances(&[0]).await, [100]);
    });
}

#[test]
fn it_is_durable_before_its_commit_is_acknowledged() {
    catches(Bug::CommitOnReceipts, (true, false), async |system| {
        system.open(0..10).await;
        let (adder, answered) = (adder_with_receipt(&system).await, Instant::now());
        adder.commit().await.unwrap();
        // A write that is not synced may outlast the power by chance.
        let has_waited = answered.elapsed() >= Duration::from_millis(SLOW_SYNC_MS);
        cut_all_power(&system).await == Some(vec![101]) && has_waited
    });
}
