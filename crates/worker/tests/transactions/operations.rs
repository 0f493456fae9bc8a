//! Inserts and additions that are sent whole, and rows that their additions share.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_rows::Filter;
use understudy_transaction::{
    AddedColumn, LockMode, Operation, Operations, Result, StatementHistory, Transaction,
};

use crate::system::*;

/// Sends the operations under `CHECK (balance >= 0)`. Gives how many rows existed, if they were
/// admitted.
pub async fn operate(transaction: &mut Transaction, rows: Vec<Operation>) -> Result<Option<u64>> {
    let adds = rows.iter().any(|row| !matches!(row, Operation::Insert(_)));
    let columns =
        Vec::from_iter(adds.then_some(AddedColumn { position: 2, bounds: 0..=i128::MAX }));
    let operations = Arc::new(Operations { table: accounts(), columns, rows });
    transaction.next_statement().await?;
    let applied = transaction.try_operations(&operations, &StatementHistory::default()).await?;
    Ok(applied.map(|applied| applied.existing))
}

pub async fn deposit(transaction: &mut Transaction, amounts: &[(i64, i128)]) -> Option<u64> {
    let rows = amounts.iter().map(|&(id, amount)| Operation::Add(key(id), vec![amount]));
    operate(transaction, rows.collect()).await.unwrap()
}

/// An open transaction that has added to account 1.
async fn adder(system: &System, gateway: u32, amount: i128) -> Transaction {
    let mut transaction = system.begin(gateway).await;
    assert_eq!(deposit(&mut transaction, &[(1, amount)]).await, Some(1));
    transaction
}

#[test]
fn additions_share_a_row_and_outlive_its_primary() {
    transcript(async |system| {
        system.open(0..10).await;
        let (first, second) = (adder(&system, 0, 1).await, adder(&system, 1, 20).await);
        let third = adder(&system, 0, 300).await;
        assert_eq!(system.balances(&[1]).await, [100]);
        system.world.cut_power(system.slice_of(1).primary);
        third.commit().await.unwrap();
        second.rollback();
        assert_eq!(system.balances(&[1]).await, [400]);
        first.commit().await.unwrap();
        assert_eq!(system.total().await, 1_301);
    });
}

#[test]
fn an_addition_is_admitted_only_if_it_succeeds_whichever_others_commit() {
    transcript(async |system| {
        system.open(0..10).await;
        let _pending = (adder(&system, 0, -60).await, adder(&system, 1, 500).await);
        let mut third = system.begin(1).await;
        assert_eq!(deposit(&mut third, &[(2, 7), (3, 7), (1, -41)]).await, None);
        assert_eq!(deposit(&mut third, &[(1, -40)]).await, Some(1));
        third.commit().await.unwrap();
        assert_eq!(system.balances(&[1, 2, 3]).await, [60, 100, 100]);
    });
}

#[test]
fn a_snapshot_between_two_commits_sees_the_first_although_it_was_settled_last() {
    transcript(async |system| {
        system.open(0..10).await;
        let (first, second) = (adder(&system, 0, 1).await, adder(&system, 1, 20).await);
        let (home, gateway) = (system.slice_of(1), system.gateway(0).host().node);
        system.world.cut(gateway, home.primary);
        system.world.cut(gateway, home.fallback);
        first.commit().await.unwrap();
        let mut between = system.begin(1).await;
        second.commit().await.unwrap();
        for _ in 0..2 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(between.balances(&[1]).await.unwrap(), [101]);
            assert_eq!(system.balances(&[1]).await, [121]);
            system.world.heal();
        }
    });
}

#[test]
fn a_lock_waits_for_additions_and_later_ones_wait_for_it_together() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut first = adder(&system, 0, 1).await;
        let mut locker = system.spawn(1, |it| add_and_commit(it, vec![(1, 20)]));
        locker.assert_waits().await;
        let newcomer = |amount| {
            system.spawn(0, async move |mut transaction| {
                assert_eq!(deposit(&mut transaction, &[(2, 1), (1, amount)]).await, Some(2));
                transaction
            })
        };
        let (mut second, third) = (newcomer(300), newcomer(4_000));
        second.assert_waits().await;
        assert_eq!(deposit(&mut first, &[(1, 1)]).await, Some(1), "it is not a newcomer");
        first.commit().await.unwrap();
        locker.join().await.unwrap();
        for transaction in [second.join().await, third.join().await] {
            transaction.commit().await.unwrap();
        }
        assert_eq!(system.balances(&[1, 2]).await, [4_422, 102]);
    });
}

#[test]
fn two_adders_that_read_the_row_back_take_turns() {
    transcript(async |system| {
        system.open(0..10).await;
        let (mut first, mut second) = (adder(&system, 0, 1).await, adder(&system, 1, 20).await);
        let mut locker = system.spawn(1, |it| add_and_commit(it, vec![(1, 300)]));
        locker.assert_waits().await;
        let read = async move { (first.balances(&[1]).await.unwrap(), first) };
        let mut first = on(system.gateway(0).host(), read);
        first.assert_waits().await;
        let read = async move { (second.balances(&[1]).await.unwrap(), second.commit().await) };
        let mut second = on(system.gateway(1).host(), read);
        let (seen, first) = first.join().await;
        assert_eq!(seen, [101]);
        second.assert_waits().await;
        first.commit().await.unwrap();
        let (seen, committed) = second.join().await;
        assert_eq!((seen, sqlstate(committed)), (vec![121], "00000"));
        locker.join().await.unwrap();
        assert_eq!(system.balances(&[1]).await, [421]);
    });
}

#[test]
fn a_range_waits_only_for_the_additions_that_may_enter_it() {
    transcript(async |system| {
        system.open(0..10).await;
        let pending = adder(&system, 0, 1).await;
        let lock = |filter: Filter| {
            system.spawn(1, async move |mut transaction| {
                transaction.next_statement().await.unwrap();
                transaction.lock_where(&accounts(), &filter, LockMode::Shared).await.unwrap();
            })
        };
        lock(in_branch(2)).join().await;
        let mut of_the_balance = in_branch(101);
        of_the_balance.conditions[0].column = accounts().columns[2].id;
        let mut waiting = lock(of_the_balance);
        waiting.assert_waits().await;
        pending.commit().await.unwrap();
        waiting.join().await;
    });
}

#[test]
fn a_scan_of_a_row_that_was_added_to_locks_it_and_so_passes_validation() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut reader = adder(&system, 0, 5).await;
        let mut filter = in_branch(105);
        filter.conditions[0].column = accounts().columns[2].id;
        assert_eq!(reader.total(&filter).await.unwrap(), 105);
        let mut other = system.spawn(1, async |mut transaction| {
            deposit(&mut transaction, &[(1, 1)]).await;
            transaction.commit().await
        });
        other.assert_waits().await;
        reader.commit().await.unwrap();
        other.join().await.unwrap();
    });
}

#[test]
fn a_key_that_had_no_row_to_add_to_stays_vacant() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut first = system.begin(0).await;
        assert_eq!(deposit(&mut first, &[(1, 1), (11, 1)]).await, Some(1));
        let mut second = system.begin(1).await;
        let insert = vec![Operation::Insert(account(11, 5))];
        assert_eq!(operate(&mut second, insert).await.unwrap(), None);
        let mut second = on(system.gateway(1).host(), add_and_commit(second, vec![(11, 5)]));
        second.assert_waits().await;
        first.commit().await.unwrap();
        second.join().await.unwrap();
    });
}

#[test]
fn an_addition_that_is_rolled_back_to_a_savepoint_still_guards_its_row() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut first = system.begin(0).await;
        let savepoint = first.savepoint();
        assert_eq!(deposit(&mut first, &[(1, -100)]).await, Some(1));
        first.rollback_to(&savepoint).await.unwrap();
        assert_eq!(deposit(&mut system.begin(1).await, &[(1, -1)]).await, None);
        first.commit().await.unwrap();
        assert_eq!(system.balances(&[1]).await, [100]);
    });
}

#[test]
fn a_statement_whose_row_was_read_back_takes_locks_for_a_while() {
    transcript(async |system| {
        system.open(0..10).await;
        let columns = vec![AddedColumn { position: 2, bounds: 0..=i128::MAX }];
        let rows = vec![Operation::Add(key(1), vec![1])];
        let (operations, read_back) = (
            Arc::new(Operations { table: accounts(), columns, rows }),
            StatementHistory::default(),
        );
        let mut sent = Vec::new();
        for run in 0..36 {
            let mut transaction = system.begin(0).await;
            let applied = transaction.try_operations(&operations, &read_back).await.unwrap();
            sent.extend(applied.map(|_| run));
            if run == 1 {
                transaction.balances(&[1]).await.unwrap();
            }
        }
        assert_eq!(sent, [0, 1, 34, 35]);
    });
}

/// The time is simulated. A batch is settled after 20 ms, so twenty waits for one would take 400.
#[test]
fn a_lock_does_not_wait_for_a_batch_of_settlements() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut waited = Duration::ZERO;
        for _ in 0..20 {
            adder(&system, 0, 1).await.commit().await.unwrap();
            let (mut locker, began) = (system.begin(1).await, Instant::now());
            locker.add(&[(1, 1)]).await.unwrap();
            waited += began.elapsed();
            locker.commit().await.unwrap();
        }
        assert!(waited < Duration::from_millis(300), "{waited:?}");
    });
}
