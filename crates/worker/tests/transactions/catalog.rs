//! Rows and the catalog are one snapshot, and a commit that changes the catalog delays nobody.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use understudy_host::Service;
use understudy_placement::{GatewayId, WorkerId};
use understudy_rows::{Filter, TableShape};
use understudy_transaction::{Audience, BulkAction, CatalogEntry, LockMode, Transaction};

use crate::system::*;

/// Far more than a few round trips, and far less than any timeout.
const PROMPTLY: Duration = Duration::from_millis(500);

fn define(transaction: &mut Transaction, name: &str) {
    transaction
        .change_catalog(name.to_owned(), Some(CatalogEntry { value: "".into(), table: None }));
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

/// The statement is run as a session runs it: again, if its provisional snapshot is not confirmed.
#[test]
fn a_write_that_began_on_an_old_catalog_does_not_wait_twice_to_be_refused() {
    transcript(async |system| {
        system.open(0..3).await;
        let survivor = system.slice_of(1).primary;
        let others = || (0..WORKERS).map(WorkerId).filter(|worker| *worker != survivor);
        others().for_each(|worker| system.world.kill(worker));
        sleep(Duration::from_secs(3)).await;
        drop(system.begin(0).await);
        system.world.isolate(GatewayId(0));
        let mut change = system.begin(1).await;
        define(&mut change, "table/new");
        change.commit().await.unwrap();

        let (began, mut first) = (Instant::now(), system.gateway(0).begin());
        first.start_provisionally();
        system.world.heal();
        first.next_statement().await.unwrap();
        assert!(first.lock(&accounts(), &[key(1)]).await.is_err());
        assert_eq!(sqlstate(first.confirm_snapshot().await), "40001");
        drop(first);
        assert_eq!(sqlstate(system.begin(0).await.lock(&accounts(), &[key(1)]).await), "58000");
        assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
    });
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
        let mut other = system.begin(1).await;
        other.add(&[(1, 1)]).await.unwrap();
        let entry = CatalogEntry { value: "".into(), table: None };
        // As for `TRUNCATE`. Any other change would make the tool's commit depend on backdating.
        other.change_catalog_for(Audience::Users, "table/new".to_owned(), Some(entry));
        other.commit().await.unwrap();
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

#[test]
fn a_writer_fails_if_what_it_listed_has_changed() {
    for has_plain_read in [false, true] {
        transcript(async |system| {
            system.open(0..3).await;
            let mut tool = system.begin(0).await;
            tool.catalog().note_listing("table/");
            if has_plain_read {
                tool.balances(&[0]).await.unwrap();
            }
            tool.add(&[(2, 1)]).await.unwrap();
            change_a_row_and_the_catalog(&system).await;
            assert_eq!(sqlstate(tool.commit().await), "40001");
        });
    }
}

/// `CREATE TABLE AS`, which has yet to commit.
async fn copy_accounts(system: &System) -> Transaction {
    let mut copier = system.begin(0).await;
    let id = copier.create_table().await.unwrap();
    let entry = CatalogEntry { value: "".into(), table: Some(id) };
    copier.change_catalog("table/new".to_owned(), Some(entry));
    let copy = TableShape { id, ..(*accounts()).clone() }.into();
    copier.bulk_grant(&copy).await.unwrap();
    let total = copier.total(&Filter::default()).await.unwrap();
    let grant = copier.bulk_grant(&copy).await.unwrap();
    system.write_bulk(&grant, BulkAction::Insert, vec![account(0, total)]).await.unwrap();
    copier
}

#[test]
fn a_copy_of_a_changing_table_fails_only_if_somebody_finds_it_missing() {
    let looks: [(fn(&Transaction), _); 4] = [
        (|reader| reader.catalog().rely_on("table/other"), "00000"),
        (|reader| reader.catalog().rely_on("table/new"), "40001"),
        (|reader| reader.catalog().rely_on_all("table/"), "40001"),
        (|reader| reader.catalog().note_listing("table/"), "40001"),
    ];
    for (look, expected) in looks {
        transcript(async |system| {
            system.open(0..3).await;
            let copier = copy_accounts(&system).await;
            add_and_commit(system.begin(1).await, vec![(1, 1)]).await.unwrap();
            let mut reader = system.begin(1).await;
            look(&reader);
            assert_eq!(reader.balances(&[1]).await.unwrap(), [101]);
            assert_eq!(sqlstate(copier.commit().await), expected);
        });
    }
}

#[test]
fn a_copy_of_a_changing_table_outlives_another_gateway_and_a_worker() {
    transcript(async |system| {
        system.open(0..3).await;
        let copier = copy_accounts(&system).await;
        add_and_commit(system.begin(1).await, vec![(1, 1)]).await.unwrap();
        system.world.kill(GatewayId(1));
        system.world.kill(WorkerId(0));
        copier.commit().await.unwrap();
        system.start_gateway(1).await;
        system.start_worker(WorkerId(0)).await;
    });
}

#[test]
fn a_copy_of_a_still_table_commits_whenever_somebody_looks_for_it() {
    for delay_ms in 0..30 {
        transcript(async |system| {
            system.open(0..3).await;
            let copier = copy_accounts(&system).await;
            let mut reader = system.begin(1).await;
            let look = async {
                sleep(Duration::from_millis(delay_ms)).await;
                reader.catalog().rely_on("table/new");
                _ = reader.declare_catalog_reads().await;
            };
            tokio::join!(copier.commit(), look).0.unwrap();
        });
    }
}

/// Only one of them can commit, whether it is the quota that stops the others or a conflict.
#[test]
fn large_changes_that_are_bound_to_be_refused_are_not_sent_to_the_council() {
    for (keys_differ, refusal) in [(true, "53400"), (false, "40001")] {
        transcript(async |system| {
            let (value, mut writers) = (Bytes::from(vec![1; 1 << 20]), Vec::new());
            for nth in 0..5 {
                let mut writer = system.begin(0).await;
                writer.charge_catalog_to(Some(7));
                for number in 0..17 {
                    let key = format!("comment/{}/{number}", if keys_differ { nth } else { 0 });
                    let entry = CatalogEntry { value: value.clone().into(), table: None };
                    writer.change_catalog(key, Some(entry));
                }
                writers.push(writer);
            }
            let replicated = Arc::new(AtomicUsize::new(0));
            let noted = replicated.clone();
            system.world.eavesdrop(move |service, message| {
                if service == Service::Raft {
                    noted.fetch_add(message.len(), Relaxed);
                }
            });
            let outcomes = futures::future::join_all(writers.into_iter().map(Transaction::commit));
            let outcomes = Vec::from_iter(outcomes.await.into_iter().map(sqlstate));
            assert_eq!(outcomes.iter().filter(|it| **it == refusal).count(), 4, "{outcomes:?}");
            // Once to each of two followers.
            assert!(replicated.load(Relaxed) < 3 * (17 << 20), "{replicated:?}");
        });
    }
}
