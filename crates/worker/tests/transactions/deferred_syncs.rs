//! Statements that are answered from the memory of both copies, and synced with a later one.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use understudy_host::Bug;
use understudy_host::simulated::DiskFaults;
use understudy_placement::WorkerId;
use understudy_transaction::{AddedColumn, Operation, Operations, StatementHistory, Transaction};

use crate::old_disks::{come_back_on, image};
use crate::sync_groups::syncs_awaited;
use crate::system::*;

pub async fn add_one(transaction: &mut Transaction, id: i64, history: &StatementHistory) {
    let columns = vec![AddedColumn { position: 2, bounds: 0..=i128::MAX }];
    let rows = vec![Operation::Add(key(id), vec![1])];
    let operations = Arc::new(Operations { table: accounts(), columns, rows });
    transaction.next_statement().await.unwrap();
    transaction.try_operations(&operations, history).await.unwrap().expect("they are admitted");
}

async fn deferring_adder(system: &System) -> Transaction {
    let mut adder = system.begin(0).await;
    add_one(&mut adder, 0, &StatementHistory::always_followed()).await;
    adder
}

#[test]
fn a_transaction_waits_for_one_sync_once_its_shape_is_known() {
    transcript(async |system| {
        system.open(0..10).await;
        let (history, mut syncs) = (StatementHistory::default(), Vec::new());
        for statements in [4, 4, 2, 2] {
            let run = async {
                let mut adder = system.begin(0).await;
                for id in 0..statements {
                    add_one(&mut adder, id, &history).await;
                }
                adder.prepare().await.unwrap();
            };
            syncs.push(syncs_awaited(&system, run).await);
        }
        assert_eq!(syncs, [4, 1, 1, 1]);
    });
}

#[test]
fn it_outlives_either_copy() {
    for victim in [0, 1] {
        transcript(async |system| {
            system.open(0..10).await;
            let (adder, slice) = (deferring_adder(&system).await, system.slice_of(0));
            system.world.cut_power([slice.primary, slice.fallback][victim]);
            adder.commit().await.unwrap();
            assert_eq!(system.balances(&[0]).await, [101]);
        });
    }
}

#[test]
fn its_transaction_fails_if_both_copies_lose_it() {
    transcript(async |system| {
        let (image, adder) = (image(&system).await, deferring_adder(&system).await);
        come_back_on(&system, image).await;
        assert_eq!(sqlstate(adder.commit().await), "40001");
        assert_eq!(system.balances(&[0]).await, [100]);
    });
}

/// The balance of account 0, if the workers lose power the moment that `last` has ended.
async fn after_power_cut(system: System, last: impl AsyncFn(Transaction)) -> Option<Vec<i64>> {
    system.open(0..10).await;
    sleep(Duration::from_secs(3)).await;
    let slow = DiskFaults { sync_ms: 50..=50, ..DiskFaults::default() };
    (0..WORKERS).for_each(|it| system.world.disk(WorkerId(it)).set_faults(slow.clone()));
    last(deferring_adder(&system).await).await;
    cut_all_power(&system).await
}

/// Gives the balance of account 0 afterwards.
pub async fn cut_all_power(system: &System) -> Option<Vec<i64>> {
    let workers = (0..WORKERS).map(WorkerId);
    workers.clone().for_each(|it| system.world.cut_power(it));
    for worker in workers {
        system.start_worker(worker).await;
    }
    system.begin(1).await.balances(&[0]).await.ok()
}

#[test]
fn it_is_durable_before_its_commit_is_acknowledged() {
    let commit = async |adder: Transaction| _ = adder.commit().await.unwrap();
    catches(Bug::CommitDeferredSync, (Some(vec![101]), None), |it| after_power_cut(it, commit));
}

#[test]
fn it_is_durable_before_a_read_has_its_position_recorded() {
    let read = async |mut adder: Transaction| _ = adder.balances(&[1]).await.unwrap();
    catches(Bug::RecordDeferredSync, (Some(vec![100]), None), |it| after_power_cut(it, read));
}
