//! Hot rows, deadlocks, and locks on ranges.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use understudy_rows::Filter;
use understudy_transaction::{LockMode, Result, Transaction};

use crate::system::*;

/// Tills on both gateways that each commit baskets which move money among a few hot accounts.
pub fn tills(system: &System, count: u32, baskets: u32) -> Vec<Task<Result<()>>> {
    let till = |number: u32| {
        let (coordinator, world) = (system.gateway(number % 2), system.world.clone());
        on(&coordinator.host().clone(), async move {
            for _ in 0..baskets {
                let ids: BTreeSet<i64> = (0..4).map(|_| world.roll(1..=8) as i64).collect();
                let mut amounts: Vec<_> = ids.iter().map(|id| (*id, 1)).collect();
                amounts.push((0, -(ids.len() as i64)));
                add_and_commit(coordinator.begin(), amounts).await?;
            }
            Ok(())
        })
    };
    (0..count).map(till).collect()
}

#[test]
fn baskets_on_hot_rows_queue_and_never_fail() {
    transcript(async |system| {
        system.open(0..10).await;
        let tills = tills(&system, 12, 15);
        for _ in 0..50 {
            assert_eq!(system.total().await, 1_000);
        }
        for till in tills {
            till.join().await.unwrap();
        }
        assert_eq!(system.total().await, 1_000);
        assert!(system.balances(&[0]).await[0] <= 100 - 12 * 15);
    });
}

#[test]
fn a_deadlock_costs_one_transaction_and_never_the_heavy_one() {
    transcript(async |system| {
        system.open(0..10).await;
        let (mut light, mut heavy) = (system.begin(0).await, system.begin(1).await);
        light.add(&[(1, 1)]).await.unwrap();
        heavy.lock_where(&accounts(), &in_branch(2), LockMode::Exclusive).await.unwrap();
        let (light, heavy) =
            tokio::join!(add_and_commit(light, vec![(2, 1)]), add_and_commit(heavy, vec![(1, 5)]));
        assert_eq!([sqlstate(light), sqlstate(heavy)], ["40P01", "00000"]);

        let mut ring = Vec::new();
        for id in 3..6 {
            let mut transaction = system.begin(id as u32 % 2).await;
            transaction.add(&[(id, 1)]).await.unwrap();
            ring.push(add_and_commit(transaction, vec![(3 + (id + 1) % 3, 1)]));
        }
        let mut outcomes: Vec<_> =
            futures::future::join_all(ring).await.into_iter().map(sqlstate).collect();
        outcomes.sort();
        assert_eq!(outcomes, ["00000", "00000", "40P01"]);
    });
}

#[test]
fn a_range_holds_up_only_those_who_share_its_rows() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut batch = system.begin(0).await;
        batch.lock_where(&accounts(), &in_branch(3), LockMode::Shared).await.unwrap();
        let mut update =
            system.spawn(1, |transaction| add_and_commit(transaction, vec![(3, 1), (4, 1)]));
        let mut insert = system.spawn(1, |transaction| add_and_commit(transaction, vec![(13, 1)]));
        update.assert_waits().await;
        insert.assert_waits().await;
        // Not even for the update that is waiting, and that wants account 4 as well.
        add_and_commit(system.begin(1).await, vec![(4, 1), (14, 1)]).await.unwrap();
        assert_eq!(batch.total(&in_branch(3)).await.unwrap(), 100);
        add_and_commit(batch, vec![(9, 100)]).await.unwrap();
        update.join().await.unwrap();
        insert.join().await.unwrap();
        assert_eq!(system.balances(&[3, 4, 13]).await, [101, 102, 1]);
    });
}

async fn sweep_branch(mut transaction: Transaction) -> Result<()> {
    transaction.next_statement().await?;
    transaction.lock_where(&accounts(), &Filter::default(), LockMode::Exclusive).await?;
    assert_eq!(transaction.total(&Filter::default()).await?, 1_000);
    let balances = transaction.balances(&[1, 9]).await?;
    transaction.put(&accounts(), account(1, 0));
    transaction.put(&accounts(), account(9, balances[0] + balances[1]));
    transaction.commit().await.map(drop)
}

#[test]
fn ranges_are_not_starved_by_the_feed_and_fail_nobody() {
    transcript(async |system| {
        system.open(0..10).await;
        let tills = tills(&system, 8, 30);
        sleep(Duration::from_millis(100)).await;
        for batch in [
            system.spawn(0, sweep_branch),
            system.spawn(1, sweep_branch),
            system.spawn(0, sweep_branch),
        ] {
            batch.join().await.unwrap();
        }
        assert!(
            system.balances(&[0]).await[0] > 100 - 8 * 30,
            "the ranges waited for the feed to end"
        );
        for till in tills {
            till.join().await.unwrap();
        }
        assert_eq!(system.total().await, 1_000);
    });
}

#[test]
fn an_older_transaction_finishes_while_a_range_waits_for_it() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut upload = system.begin(1).await;
        upload.add(&[(1, -5)]).await.unwrap();
        let mut batch = system.spawn(0, sweep_branch);
        batch.assert_waits().await;
        add_and_commit(upload, vec![(2, 2), (3, 3)]).await.unwrap();
        batch.join().await.unwrap();
        assert_eq!(system.balances(&[1, 9]).await, [0, 195]);
    });
}

#[test]
fn a_statement_can_be_cancelled_at_any_moment() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut transaction = system.begin(0).await;
        for milliseconds in 0..30 {
            transaction.add(&[(0, 1)]).await.unwrap();
            let savepoint = transaction.savepoint();
            let statements = async {
                transaction
                    .add(&[(0, 1_000), (milliseconds + 10, 1_000), (milliseconds + 50, 1_000)])
                    .await?;
                transaction.total(&Filter::default()).await
            };
            _ = timeout(Duration::from_millis(milliseconds as u64), statements).await;
            transaction.rollback_to(&savepoint).await.unwrap();
        }
        transaction.commit().await.unwrap();
        assert_eq!(system.total().await, 1_030);
    });
}

#[test]
fn a_cancelled_wait_leaves_the_queue() {
    transcript(async |system| {
        let (mut holder, mut waiter) = (system.begin(0).await, system.begin(1).await);
        holder.add(&[(1, 1)]).await.unwrap();
        let savepoint = waiter.savepoint();
        assert!(timeout(Duration::from_secs(1), waiter.add(&[(1, 1), (2, 1)])).await.is_err());
        waiter.rollback_to(&savepoint).await.unwrap();
        drop(holder);
        add_and_commit(system.begin(0).await, vec![(1, 7), (2, 7)]).await.unwrap();
        waiter.commit().await.unwrap();
        assert_eq!(system.balances(&[1, 2]).await, [7, 7]);
    });
}
