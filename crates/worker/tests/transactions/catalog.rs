//! Rows and the catalog are one snapshot, and a commit that changes the catalog delays nobody.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use understudy_placement::GatewayId;
use understudy_rows::Filter;
use understudy_transaction::{CatalogEntry, LockMode, Transaction};

use crate::system::*;

/// Far more than a few round trips, and far less than any timeout.
const PROMPTLY: Duration = Duration::from_millis(500);

fn define(transaction: &mut Transaction, name: &str) {
    transaction
        .change_catalog(name.to_owned(), Some(CatalogEntry { value: Bytes::new(), table: None }));
}

/// One commit that adds 1 to account 1 and defines `table/new`.
async fn change_a_row_and_the_catalog(system: &System) {
    let mut change = system.begin(1).await;
    change.add(&[(1, 1)]).await.unwrap();
    define(&mut change, "table/new");
    change.commit().await.unwrap();
}

/// Has read account 1 without a lock, and has changed account 2 and the catalog.
async fn ddl_with_a_plain_read(system: &System) -> Transaction {
    let mut ddl = system.begin(0).await;
    ddl.balances(&[1]).await.unwrap();
    ddl.add(&[(2, 1)]).await.unwrap();
    define(&mut ddl, "table/new");
    ddl
}

#[test]
fn locking_a_newer_row_moves_the_catalog_too() {
    transcript(async |system| {
        system.open(0..3).await;
        let mut locker = system.begin(0).await;
        change_a_row_and_the_catalog(&system).await;
        assert_eq!(locker.lock(&accounts(), &[key(1)]).await.unwrap(), [Some(account(1, 101))]);
        assert!(locker.catalog().get("table/new").is_some());
        locker.put(&accounts(), account(1, 0));
        locker.commit().await.unwrap();
    });
}

#[test]
fn a_snapshot_does_not_move_past_a_change_to_what_was_read_of_the_catalog() {
    let reads: [fn(&mut Transaction); 3] = [
        |reader| assert!(reader.catalog().get("table/new").is_none()),
        |reader| reader.catalog().note_listing("table/"),
        |reader| define(reader, "table/new"),
    ];
    for (read, by_range) in reads.into_iter().flat_map(|read| [(read, false), (read, true)]) {
        transcript(async |system| {
            system.open(0..3).await;
            let mut locker = system.begin(0).await;
            read(&mut locker);
            change_a_row_and_the_catalog(&system).await;
            if by_range {
                locker.lock_where(&accounts(), &in_branch(1), LockMode::Shared).await.unwrap();
                assert_eq!(sqlstate(locker.total(&in_branch(1)).await), "40001");
            } else {
                assert_eq!(sqlstate(locker.lock(&accounts(), &[key(1)]).await), "40001");
            }
        });
    }
}

#[test]
fn a_view_of_the_catalog_that_outlives_a_move_is_not_trusted() {
    transcript(async |system| {
        system.open(0..3).await;
        let mut locker = system.begin(0).await;
        let old_view = locker.catalog().clone();
        change_a_row_and_the_catalog(&system).await;
        locker.add(&[(1, 1)]).await.unwrap();
        assert!(old_view.get("table/new").is_none());
        assert_eq!(sqlstate(locker.balances(&[2]).await), "40001");
        assert_eq!(sqlstate(locker.commit().await), "40001");
    });
}

#[test]
fn listing_the_catalog_fails_nobody_who_locks_only_unchanged_rows() {
    transcript(async |system| {
        system.open(0..3).await;
        let mut tool = system.begin(0).await;
        tool.catalog().note_listing("table/");
        change_a_row_and_the_catalog(&system).await;
        tool.lock_where(&accounts(), &in_branch(2), LockMode::Exclusive).await.unwrap();
        assert_eq!(tool.total(&in_branch(2)).await, Ok(100));
        assert!(tool.catalog().peek("table/new").is_none());
        tool.add(&[(2, 1)]).await.unwrap();
        tool.commit().await.unwrap();
    });
}

#[test]
fn of_ddl_and_a_writer_that_read_each_other_exactly_one_commits_at_once() {
    for head_start_ms in 0..12 {
        transcript(async |system| {
            system.open(0..3).await;
            let ddl = ddl_with_a_plain_read(&system).await;
            let mut writer = system.begin(1).await;
            writer.catalog().get("table/new");
            writer.balances(&[0]).await.unwrap();
            writer.add(&[(1, 1)]).await.unwrap();

            let began = Instant::now();
            let late_writer = async {
                sleep(Duration::from_millis(head_start_ms)).await;
                writer.commit().await
            };
            let outcomes = tokio::join!(ddl.commit(), late_writer);
            let mut states = [sqlstate(outcomes.0), sqlstate(outcomes.1)];
            states.sort();
            assert_eq!(states, ["00000", "40001"]);
            assert!(began.elapsed() < PROMPTLY, "they took {:?}", began.elapsed());
        });
    }
}

#[test]
fn ddl_does_not_wait_for_an_open_writer_of_what_it_read() {
    transcript(async |system| {
        system.open(0..3).await;
        let ddl = ddl_with_a_plain_read(&system).await;
        let mut writer = system.begin(1).await;
        writer.add(&[(1, 1)]).await.unwrap();
        writer.total(&in_branch(1)).await.unwrap();
        let (first, second) = (ddl.commit().await.unwrap(), writer.commit().await.unwrap());
        assert!(first < second);
    });
}

#[test]
fn ddl_fails_if_what_it_read_has_changed() {
    transcript(async |system| {
        system.open(0..3).await;
        let ddl = ddl_with_a_plain_read(&system).await;
        add_and_commit(system.begin(1).await, vec![(1, 1)]).await.unwrap();
        assert_eq!(sqlstate(ddl.commit().await), "40001");
        assert!(system.begin(1).await.catalog().get("table/new").is_none());
    });
}

#[test]
fn a_gateway_that_falls_silent_in_a_ddl_commit_delays_no_reader_and_no_writer_of_what_it_read() {
    for pause_after_ms in (0..30).step_by(3) {
        transcript(async |system| {
            system.open(0..3).await;
            let commit =
                on(system.gateway(0).host(), ddl_with_a_plain_read(&system).await.commit());
            sleep(Duration::from_millis(pause_after_ms)).await;
            system.world.pause(GatewayId(0));

            let began = Instant::now();
            assert_eq!(system.balances(&[0, 1]).await, [100, 100]);
            let mut writer = system.begin(1).await;
            writer.add(&[(1, 1)]).await.unwrap();
            let written_at = writer.commit().await.unwrap();
            assert!(began.elapsed() < PROMPTLY, "they took {:?}", began.elapsed());

            system.world.resume(GatewayId(0));
            match commit.join().await {
                Ok(defined_at) => assert!(defined_at < written_at),
                Err(error) => assert_eq!(error.sqlstate(), "40001"),
            }
        });
    }
}

#[test]
fn a_deadlock_through_a_read_set_is_detected() {
    transcript(async |system| {
        system.open(0..10).await;
        let new =
            (13..).step_by(10).find(|&id| system.slice_of(id).id != system.slice_of(1).id).unwrap();
        let mut ddl = ddl_with_a_plain_read(&system).await;
        ddl.lock_where(&accounts(), &in_branch(3), LockMode::Shared).await.unwrap();
        // It prepares account 1, which the DDL has read, and waits for the DDL's range elsewhere.
        let mut writer =
            system.spawn(1, move |writer| add_and_commit(writer, vec![(1, 1), (new, -1)]));
        writer.assert_waits().await;
        ddl.commit().await.unwrap();
        assert_eq!(sqlstate(writer.join().await), "40P01");
        assert_eq!(system.begin(1).await.total(&Filter::default()).await, Ok(1_001));
    });
}
