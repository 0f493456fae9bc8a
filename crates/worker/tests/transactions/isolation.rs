//! What transactions see of each other, and of themselves.

use understudy_host::Bug;
use understudy_rows::{Filter, TableShape};
use understudy_transaction::CatalogEntry;

use crate::system::*;

#[test]
fn a_reader_keeps_its_snapshot_and_never_conflicts() {
    transcript(async |system| {
        system.open(0..20).await;
        let (mut reader, mut writer) = (system.begin(0).await, system.begin(1).await);
        writer.add(&[(1, -30), (2, 30)]).await.unwrap();
        assert_eq!(writer.balances(&[1, 2]).await.unwrap(), [70, 130]);
        assert_eq!(writer.total(&in_branch(1)).await.unwrap(), 170);
        assert_eq!(system.balances(&[1, 2]).await, [100, 100]);
        writer.commit().await.unwrap();
        assert_eq!(system.balances(&[1, 2]).await, [70, 130]);
        assert_eq!(reader.balances(&[1, 2]).await.unwrap(), [100, 100]);
        assert_eq!(reader.commit().await, Ok(None));
    });
}

async fn write_skew(system: &System) -> [&'static str; 2] {
    system.open(0..2).await;
    let (mut one, mut other) = (system.begin(0).await, system.begin(1).await);
    assert_eq!(one.balances(&[0, 1]).await.unwrap(), other.balances(&[0, 1]).await.unwrap());
    one.add(&[(0, -200)]).await.unwrap();
    other.add(&[(1, -200)]).await.unwrap();
    let (one, other) = tokio::join!(one.commit(), other.commit());
    [sqlstate(one), sqlstate(other)]
}

#[test]
fn write_skew_fails() {
    transcript(async |system| assert!(write_skew(&system).await.contains(&"40001")));
}

#[test]
fn write_skew_passes_without_the_read_check() {
    let options = Options { bug: Some(Bug::SkipReadCheck), ..Options::default() };
    transcript_with(options, async |system| assert_eq!(write_skew(&system).await, ["00000"; 2]));
}

#[test]
fn a_phantom_fails_the_check_and_a_row_outside_the_filter_does_not() {
    transcript(async |system| {
        system.open(0..10).await;
        for (inserted, outcome) in [(13, "40001"), (14, "00000")] {
            let mut auditor = system.begin(0).await;
            let total = auditor.total(&in_branch(3)).await.unwrap();
            auditor.add(&[(99, total)]).await.unwrap();
            add_and_commit(system.begin(1).await, vec![(inserted, 5)]).await.unwrap();
            assert_eq!(sqlstate(auditor.commit().await), outcome);
        }
    });
}

#[test]
fn the_snapshot_moves_only_if_earlier_reads_still_hold() {
    transcript(async |system| {
        system.open(0..4).await;
        let (mut unaffected, mut affected) = (system.begin(0).await, system.begin(0).await);
        unaffected.balances(&[0]).await.unwrap();
        affected.balances(&[2]).await.unwrap();
        add_and_commit(system.begin(1).await, vec![(1, -10), (2, 10)]).await.unwrap();

        unaffected.add(&[(1, -1)]).await.unwrap();
        assert_eq!(unaffected.balances(&[1, 2]).await.unwrap(), [89, 110]);
        unaffected.commit().await.unwrap();
        assert_eq!(sqlstate(affected.add(&[(1, -1)]).await), "40001");
    });
}

#[test]
fn savepoints_undo_buffered_and_flushed_writes() {
    transcript(async |system| {
        system.open(0..4).await;
        let mut transaction = system.begin(0).await;
        transaction.add(&[(0, 1)]).await.unwrap();
        let savepoint = transaction.savepoint();
        for flush in [false, true, true] {
            transaction.add(&[(0, 10), (1, 10), (50, 10)]).await.unwrap();
            transaction.lock(&accounts(), &[key(2)]).await.unwrap();
            transaction.delete(&accounts(), key(2));
            if flush {
                assert_eq!(transaction.total(&Filter::default()).await.unwrap(), 331);
            }
            transaction.rollback_to(&savepoint).await.unwrap();
            assert_eq!(transaction.balances(&[0, 1, 2, 50]).await.unwrap(), [101, 100, 100, 0]);
        }
        transaction.commit().await.unwrap();
        assert_eq!(system.total().await, 401);
    });
}

#[test]
fn a_skipped_undo_shows() {
    let options = Options { bug: Some(Bug::SkipOneUndo), ..Options::default() };
    transcript_with(options, async |system| {
        let mut transaction = system.begin(0).await;
        let savepoint = transaction.savepoint();
        for round in 0..5 {
            transaction
                .add(&(0..50).map(|id| (50 * round + id, 1)).collect::<Vec<_>>())
                .await
                .unwrap();
            transaction.total(&Filter::default()).await.unwrap();
            transaction.rollback_to(&savepoint).await.unwrap();
        }
        transaction.commit().await.unwrap();
        assert_ne!(system.total().await, 0);
    });
}

#[test]
fn a_new_table_is_filled_from_a_changing_one_without_conflict() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut analyst = system.begin(0).await;
        let id = analyst.create_table().await.unwrap();
        let scratch = std::sync::Arc::new(TableShape { id, ..TableShape::clone(&accounts()) });
        analyst.change_catalog(
            "scratch".into(),
            Some(CatalogEntry { value: "".into(), table: Some(id) }),
        );
        let total = analyst.total(&Filter::default()).await.unwrap();
        add_and_commit(system.begin(1).await, vec![(1, 5)]).await.unwrap();
        analyst.lock(&scratch, &[key(0)]).await.unwrap();
        analyst.put(&scratch, account(0, total));
        assert!(system.begin(1).await.catalog().get("scratch").is_none());
        analyst.commit().await.unwrap();

        let mut reader = system.begin(1).await;
        assert!(reader.catalog().get("scratch").is_some());
        assert_eq!(reader.get(&scratch, &[key(0)]).await.unwrap(), [Some(account(0, 1_000))]);

        // A writer that relied on the entry fails once it is dropped.
        reader.add(&[(2, 1)]).await.unwrap();
        let mut dropper = system.begin(0).await;
        dropper.change_catalog("scratch".into(), None);
        dropper.commit().await.unwrap();
        assert_eq!(sqlstate(reader.commit().await), "40001");
    });
}
