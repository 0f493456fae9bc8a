//! Running out of undo budget, and getting space back.

use std::time::Duration;

use tokio::time::sleep;
use understudy_rows::{Filter, TableShape};
use understudy_transaction::BulkAction;

use crate::bulk::{load, lock_all, many};
use crate::system::*;

const SMALL_BUDGET: Options = Options { undo_budget: Some(48 << 10), bug: None };

#[test]
fn a_full_undo_budget_fails_the_transaction_that_fills_it() {
    transcript_with(SMALL_BUDGET, async |system| {
        load(&system, 300).await;
        let mut bystander = system.begin(1).await;
        bystander.add(&[(1, 1)]).await.unwrap();
        bystander.total(&in_branch(1)).await.unwrap();

        let mut hog = system.begin(0).await;
        let grant = hog.bulk_grant(&accounts()).await.unwrap();
        let error = system.write_bulk(&grant, BulkAction::Insert, many(1_000..30_000, 1)).await.unwrap_err();
        assert_eq!(error.sqlstate(), "53400");
        assert!(error.to_string().contains("worker-") && error.to_string().contains("undo_budget"));
        hog.rollback();

        bystander.commit().await.unwrap();
        assert_eq!(system.total().await, 30_001);
        sleep(Duration::from_secs(20)).await;
        assert!(system.workers().iter().all(|worker| worker.status().undo_bytes == 0));
    });
}

#[test]
fn a_snapshot_that_outlives_the_budget_gets_an_error() {
    transcript_with(SMALL_BUDGET, async |system| {
        load(&system, 300).await;
        let mut old = system.begin(1).await;
        for round in 0..40 {
            let mut batch = system.begin(0).await;
            let grant = lock_all(&mut batch).await;
            system.write_bulk(&grant, BulkAction::Replace, many(0..300, round)).await.unwrap();
            batch.commit().await.unwrap();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(system.total().await, 300 * round);
        }
        assert_eq!(sqlstate(old.total(&Filter::default()).await), "72000");
    });
}

#[test]
fn a_table_that_was_never_committed_is_dropped() {
    transcript(async |system| {
        let mut transaction = system.begin(0).await;
        let id = transaction.create_table().await.unwrap();
        let table = std::sync::Arc::new(TableShape { id, ..TableShape::clone(&accounts()) });
        let grant = transaction.bulk_grant(&table).await.unwrap();
        system.write_bulk(&grant, BulkAction::Insert, many(0..300, 1)).await.unwrap();
        transaction.rollback();
        sleep(Duration::from_secs(20)).await;
        assert!(system.workers().iter().all(|worker| worker.status().stored_bytes == 0));
    });
}

#[test]
fn a_few_slices_give_a_fair_estimate_of_size() {
    transcript(async |system| {
        load(&system, 1_200).await;
        sleep(Duration::from_secs(1)).await;
        assert!((900..1_500).contains(&system.gateway(1).estimate(accounts().id).await.rows));
    });
}
