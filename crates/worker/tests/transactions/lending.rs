//! A hot row passes to the next writer while the last is still committing.

use std::time::Duration;

use tokio::time::sleep;
use understudy_rows::Filter;
use understudy_transaction::{LockMode, Result, Transaction};

use crate::system::*;

/// Starts a commit that adds 10 to account 1 and opens another, which it cannot prepare while the
/// returned transaction holds that account's branch.
async fn lender_held_up(
    system: &System,
    lock_timeout: Option<Duration>,
) -> (Task<Result<()>>, Transaction) {
    system.open(0..10).await;
    let new =
        (12..).step_by(10).find(|&id| system.slice_of(id).id != system.slice_of(1).id).unwrap();
    let mut obstacle = system.begin(1).await;
    obstacle.lock_where(&accounts(), &in_branch(2), LockMode::Shared).await.unwrap();
    let mut lender = system.spawn(0, move |mut transaction| {
        transaction.set_lock_timeout(lock_timeout);
        add_and_commit(transaction, vec![(1, 10), (new, -10)])
    });
    lender.assert_waits().await;
    (lender, obstacle)
}

#[test]
fn a_borrower_goes_ahead_but_commits_only_after_its_lender() {
    transcript(async |system| {
        let (lender, obstacle) = lender_held_up(&system, None).await;
        let mut borrower = system.begin(0).await;
        borrower.add(&[(1, 1)]).await.unwrap();
        let mut borrower = on(system.gateway(0).host(), borrower.commit());
        borrower.assert_waits().await;
        assert_eq!(system.balances(&[1]).await, [100]);

        system.world.cut_power(system.slice_of(1).primary);
        obstacle.rollback();
        lender.join().await.unwrap();
        borrower.join().await.unwrap();
        assert_eq!(system.balances(&[1]).await, [111]);
    });
}

#[test]
fn a_borrowed_row_is_shown_only_once_it_is_committed() {
    transcript(async |system| {
        let (lender, obstacle) = lender_held_up(&system, None).await;
        let mut borrower = system.begin(0).await;
        borrower.add(&[(1, 1)]).await.unwrap();
        let mut reading =
            on(system.gateway(0).host(), async move { borrower.balances(&[1]).await });
        reading.assert_waits().await;
        obstacle.rollback();
        lender.join().await.unwrap();
        assert_eq!(reading.join().await.unwrap(), [111]);
    });
}

#[test]
fn a_lender_that_aborts_takes_its_borrowers_with_it() {
    for prepares_first in [false, true] {
        transcript(async |system| {
            let (lender, obstacle) = lender_held_up(&system, Some(Duration::from_secs(30))).await;
            let mut borrower = system.begin(0).await;
            borrower.add(&[(1, 1)]).await.unwrap();
            let delay = Duration::from_secs(if prepares_first { 0 } else { 40 });
            let borrower = on(system.gateway(0).host(), async move {
                sleep(delay).await;
                borrower.commit().await
            });
            assert_eq!(sqlstate(lender.join().await), "55P03");
            assert_eq!(sqlstate(borrower.join().await), "40001");
            obstacle.rollback();
            assert_eq!(system.begin(1).await.total(&Filter::default()).await.unwrap(), 1_000);
        });
    }
}

#[test]
fn a_row_that_is_being_inserted_is_not_lent() {
    transcript(async |system| {
        system.open(0..10).await;
        let new = (12..)
            .step_by(10)
            .find(|&id| system.slice_of(id).id != system.slice_of(11).id)
            .unwrap();
        let mut obstacle = system.begin(1).await;
        obstacle.lock_where(&accounts(), &in_branch(2), LockMode::Shared).await.unwrap();
        let mut first = system
            .spawn(0, move |transaction| add_and_commit(transaction, vec![(11, 5), (new, 0)]));
        first.assert_waits().await;
        let mut second = system.spawn(0, async |mut transaction| transaction.add(&[(11, 1)]).await);
        second.assert_waits().await;
        obstacle.rollback();
        first.join().await.unwrap();
        second.join().await.unwrap();
    });
}
