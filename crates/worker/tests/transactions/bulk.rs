//! Bulk statements, among small ones and among failures.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use understudy_placement::WorkerId;
use understudy_rows::{ColumnType, Filter, Row, TableShape, Value, batch_of};
use understudy_transaction::{BulkAction, BulkGrant, LockMode, Transaction, TransactionError};

use crate::system::*;

pub fn many(ids: std::ops::Range<i64>, balance: i64) -> Vec<Row> {
    ids.map(|id| account(id, balance)).collect()
}

pub async fn load(system: &System, count: i64) {
    let mut loader = system.begin(0).await;
    let grant = loader.bulk_grant(&accounts()).await.unwrap();
    assert_eq!(
        system.write_bulk(&grant, BulkAction::Insert, many(0..count, 100)).await,
        Ok(count as u64)
    );
    loader.commit().await.unwrap();
}

pub async fn lock_all(transaction: &mut Transaction) -> BulkGrant {
    transaction.next_statement().await.unwrap();
    transaction.lock_where(&accounts(), &Filter::default(), LockMode::Exclusive).await.unwrap();
    transaction.bulk_grant(&accounts()).await.unwrap()
}

#[test]
fn a_batch_is_seen_whole_or_not_at_all() {
    transcript(async |system| {
        load(&system, 600).await;
        for commits in [false, true] {
            let mut batch = system.begin(0).await;
            let grant = lock_all(&mut batch).await;
            system.write_bulk(&grant, BulkAction::Replace, many(0..600, 7)).await.unwrap();
            let grant = lock_all(&mut batch).await;
            assert_eq!(
                system.write_bulk(&grant, BulkAction::Delete, many(500..700, 0)).await,
                Ok(100)
            );
            batch.add(&[(1, 1)]).await.unwrap();
            assert_eq!(batch.total(&Filter::default()).await.unwrap(), 3_501);
            assert_eq!(system.total().await, 60_000);

            let mut basket =
                system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 5), (2, -5)]));
            basket.assert_waits().await;
            if commits {
                batch.commit().await.unwrap();
            } else {
                batch.rollback();
            }
            basket.join().await.unwrap();
        }
        assert_eq!(system.total().await, 3_501);
        assert_eq!(system.balances(&[1, 2]).await, [13, 2]);
    });
}

#[test]
fn a_duplicate_key_fails_the_statement_and_changes_nothing() {
    transcript(async |system| {
        system.open(590..591).await;
        let mut loader = system.begin(0).await;
        loader.add(&[(1_000, 1)]).await.unwrap();
        let savepoint = loader.savepoint();
        let grant = loader.bulk_grant(&accounts()).await.unwrap();
        let failed = system.write_bulk(&grant, BulkAction::Insert, many(0..600, 1)).await;
        assert_eq!(
            failed,
            Err(TransactionError::DuplicateKey { table: accounts().id, key: key(590) })
        );
        loader.rollback_to(&savepoint).await.unwrap();
        assert_eq!(
            sqlstate(system.write_bulk(&grant, BulkAction::Insert, many(0..5, 1)).await),
            "57014"
        );
        loader.commit().await.unwrap();
        assert_eq!(system.total().await, 101);
    });
}

#[test]
fn a_load_and_a_basket_wait_for_each_other_only_over_a_shared_key() {
    transcript(async |system| {
        let mut loader = system.begin(0).await;
        let grant = loader.bulk_grant(&accounts()).await.unwrap();
        system.write_bulk(&grant, BulkAction::Insert, many(0..200, 1)).await.unwrap();
        add_and_commit(system.begin(1).await, vec![(1_000, 1)]).await.unwrap();
        let mut late = system.spawn(1, |transaction| add_and_commit(transaction, vec![(5, 1)]));
        late.assert_waits().await;

        let mut early = system.begin(1).await;
        early.add(&[(250, 1)]).await.unwrap();
        let give_up = async {
            sleep(Duration::from_secs(3)).await;
            early.rollback();
        };
        let (written, ()) =
            tokio::join!(system.write_bulk(&grant, BulkAction::Insert, many(200..300, 1)), give_up);
        assert_eq!(written, Ok(100));
        loader.commit().await.unwrap();
        late.join().await.unwrap();
        assert_eq!(system.total().await, 302);
    });
}

#[test]
fn a_batch_outlives_a_worker_and_writes_each_row_once() {
    transcript(async |system| {
        let mut loader = system.begin(0).await;
        let grant = loader.bulk_grant(&accounts()).await.unwrap();
        let fault = async {
            sleep(Duration::from_millis(system.world.roll(0..=150))).await;
            system.world.cut_power(WorkerId(2));
        };
        let (written, ()) =
            tokio::join!(system.write_bulk(&grant, BulkAction::Insert, many(0..1_000, 1)), fault);
        assert_eq!(written, Ok(1_000));
        loader.commit().await.unwrap();
        assert_eq!(system.total().await, 1_000);
    });
}

#[test]
fn a_statement_can_start_over() {
    transcript(async |system| {
        let mut loader = system.begin(0).await;
        let first = loader.bulk_grant(&accounts()).await.unwrap();
        let view = loader.view(&[]).await.unwrap();
        system.write_bulk(&first, BulkAction::Insert, many(0..150, 1)).await.unwrap();
        let (second, _) = loader.restart_statement(&first, view).await.unwrap();
        assert_eq!(
            sqlstate(system.write_bulk(&first, BulkAction::Insert, many(150..300, 1)).await),
            "57014"
        );
        system.write_bulk(&second, BulkAction::Insert, many(0..300, 1)).await.unwrap();
        loader.commit().await.unwrap();
        assert_eq!(system.total().await, 300);
    });
}

#[test]
fn one_large_batch_is_sent_in_messages_that_fit_the_writers_memory() {
    transcript(async |system| {
        let mut notes = TableShape::clone(&accounts());
        notes.columns[2].column_type = ColumnType::Text;
        let note =
            |id| vec![Value::Integer(id), Value::Integer(0), Value::Text("x".repeat(1 << 20))];
        let batch = batch_of(&notes, &Vec::from_iter((0..48).map(note))).unwrap();
        let largest = Arc::new(AtomicUsize::new(0));
        let seen = largest.clone();
        system.world.eavesdrop(move |_, message| _ = seen.fetch_max(message.len(), Relaxed));

        let mut loader = system.begin(0).await;
        let grant = loader.bulk_grant(&Arc::new(notes)).await.unwrap();
        let worker = system.workers().remove(0);
        let mut writer = worker.bulk_writer(grant, 1 << 20);
        let writing = async move {
            writer.write(BulkAction::Insert, batch).await?;
            writer.finish().await
        };
        assert_eq!(on(worker.host(), writing).join().await, Ok(48));
        assert!(largest.load(Relaxed) < 5 << 20, "{largest:?}");
    });
}

#[test]
fn a_batch_for_a_workers_own_slice_waits_for_a_third_worker() {
    transcript(async |system| {
        let (own, others) = (WorkerId(0), (1..WORKERS).map(WorkerId));
        let id = (0..).find(|&id| system.slice_of(id).primary == own).unwrap();
        let third = others.clone().find(|&it| it != system.slice_of(id).fallback).unwrap();
        others.for_each(|worker| system.world.kill(worker));
        sleep(Duration::from_secs(10)).await;
        let mut loader = system.begin(0).await;
        let grant = loader.bulk_grant(&accounts()).await.unwrap();
        let writing = system.write_bulk(&grant, BulkAction::Insert, many(id..id + 1, 100));
        let returning = async {
            sleep(Duration::from_secs(2)).await;
            system.start_worker(third).await;
        };
        assert_eq!(tokio::join!(writing, returning).0, Ok(1));
        loader.rollback();
    });
}
