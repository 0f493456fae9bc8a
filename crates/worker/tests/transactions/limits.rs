//! Running out of undo budget or of disk, damage on the disk, and getting space back.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use understudy_host::Bug;
use understudy_host::simulated::DiskFaults;
use understudy_placement::{GatewayId, WorkerId};
use understudy_rows::{ColumnId, ColumnType, Condition, Filter, TableId, TableShape, Test, Value};
use understudy_transaction::{
    AddedColumn, BulkAction, Catalog, CatalogEntry, LockMode, LockPolicy, Operation, Operations,
    StatementHistory, Transaction,
};

use crate::bulk::{load, lock_all, many};
use crate::system::*;

const SMALL_BUDGET: Options = Options {
    is_spread: false,
    members: None,
    cluster_size: None,
    workers: None,
    supposed_workers: 0,
    undo_budget: Some(48 << 10),
    lock_budget: None,
    write_memory: None,
    journal_memory: None,
    summary_bytes: None,
    temporary_quota: None,
    scrub_rest: None,
    bug: None,
    history_retention: Duration::ZERO,
};

#[test]
fn a_full_undo_budget_fails_the_transaction_that_fills_it() {
    transcript_with(SMALL_BUDGET, async |system| {
        load(&system, 300).await;
        let mut bystander = system.begin(1).await;
        bystander.add(&[(1, 1)]).await.unwrap();
        bystander.total(&in_branch(1)).await.unwrap();

        let mut hog = system.begin(0).await;
        let grant = hog.bulk_grant(&accounts()).await.unwrap();
        let error = system
            .write_bulk(&grant, BulkAction::Insert, many(1_000..30_000, 1))
            .await
            .unwrap_err();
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
fn a_journal_that_outgrows_its_memory_fails_its_own_transaction() {
    let options = Options { journal_memory: Some(1 << 20), ..Options::default() };
    transcript_with(options, async |system| {
        system.open(0..10).await;
        let (mut hog, mut bystander) = (system.begin(0).await, system.begin(1).await);
        bystander.add(&[(2, 1)]).await.unwrap();
        let mut outcome = Ok(());
        for _ in 0..2_000 {
            let write = async {
                hog.next_statement().await?;
                hog.add(&[(1, 1)]).await?;
                hog.total(&Filter::default()).await.map(drop)
            };
            outcome = write.await;
            if outcome.is_err() {
                break;
            }
        }
        assert_eq!(outcome.unwrap_err().sqlstate(), "53200");
        hog.rollback();
        bystander.commit().await.unwrap();
        assert_eq!(system.total().await, 1_001);
    });
}

#[test]
fn a_snapshot_is_given_up_when_its_history_fills_the_memory() {
    let options = Options { journal_memory: Some(100), ..Options::default() };
    transcript_with(options, async |system| {
        load(&system, 600).await;
        sleep(Duration::from_secs(20)).await;
        let mut reader = system.begin(0).await;
        reader.total(&Filter::default()).await.unwrap();
        // Too little changes for any segment to be rewritten.
        add_and_commit(system.begin(1).await, vec![(1, 1)]).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert_eq!(reader.total(&Filter::default()).await.unwrap_err().sqlstate(), "72000");
    });
}

/// A transaction whose source has changed, so that its snapshot cannot move, and a key for it to
/// fill. The key's slice has given up that snapshot, and the source's still has it.
async fn late_fill(system: &System) -> (Transaction, Arc<TableShape>, i64) {
    load(system, 600).await;
    sleep(Duration::from_secs(20)).await;
    let workers = |id| [system.slice_of(id).primary, system.slice_of(id).fallback];
    let far = (2..).find(|&id| workers(id).iter().all(|it| !workers(1).contains(it))).unwrap();
    let target = Arc::new(TableShape { id: TableId(1_001), ..TableShape::clone(&accounts()) });
    let mut filler = system.begin(0).await;
    filler.balances(&[1]).await.unwrap();
    add_and_commit(system.begin(1).await, vec![(far, 1)]).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    add_and_commit(system.begin(1).await, vec![(1, 1)]).await.unwrap();
    (filler, target, far)
}

#[test]
fn a_fill_whose_snapshot_was_given_up_is_told_so() {
    // A small write is backdated only for a user who may not lock its source.
    let no_locks: LockPolicy = Arc::new(|_: &Catalog, _: &str| false);
    let options = Options { journal_memory: Some(100), ..Options::default() };
    transcript_with(options, async |system| {
        let (mut filler, target, id) = late_fill(&system).await;
        let grant = filler.bulk_grant(&target).await.unwrap();
        system.write_bulk(&grant, BulkAction::Insert, many(id..id + 1, 1)).await.unwrap();
        assert_eq!(sqlstate(filler.confirm_bulk_inserts().await), "72000");
    });
    transcript_with(options, async |system| {
        let (mut filler, target, id) = late_fill(&system).await;
        filler.restrict_locks(&no_locks);
        assert_eq!(sqlstate(filler.lock(&target, &[key(id)]).await), "72000");
    });
    transcript_with(options, async |system| {
        let (mut filler, table, id) = late_fill(&system).await;
        filler.restrict_locks(&no_locks);
        let rows = vec![Operation::InsertOrAdd(account(id, 1), vec![1])];
        let columns = vec![AddedColumn { position: 2, bounds: 0..=100 }];
        let insert = Arc::new(Operations { table, columns, rows });
        let inserted = filler.try_operations(&insert, &StatementHistory::default()).await;
        assert_eq!(sqlstate(inserted), "72000");
    });
}

#[test]
fn too_many_locks_on_one_slice_become_a_lock_on_the_table() {
    let options = Options { lock_budget: Some(300 << 10), ..Options::default() };
    transcript_with(options, async |system| {
        // These would fit their primary's budget. But its peer is the standby of others too.
        let slice = system.slice_of(1);
        let ids = Vec::from_iter((1..).filter(|id| system.slice_of(*id) == slice).take(300));
        let (first, last) = (ids[0], ids[299]);
        let mut hog = system.begin(0).await;
        // This is later than its snapshot, and must not be overwritten.
        add_and_commit(system.begin(1).await, vec![(last, 10)]).await.unwrap();
        for (nth, some) in ids.chunks(10).enumerate() {
            if nth == 20 {
                system.world.kill(slice.primary);
            }
            hog.add(&Vec::from_iter(some.iter().map(|id| (*id, 1)))).await.unwrap();
        }
        hog.add(&[(first, 1), (last, 1)]).await.unwrap();

        let other = system.spawn(1, |it| add_and_commit(it, vec![(0, 1_000)]));
        sleep(Duration::from_secs(3)).await;
        assert_eq!(system.total().await, 10);
        hog.commit().await.unwrap();
        other.join().await.unwrap();
        assert_eq!(system.balances(&[first, last]).await, [2, 12]);
        assert_eq!(system.total().await, 1_312);
    });
}

#[test]
fn the_locks_of_many_modest_transactions_are_limited_too() {
    let options = Options { lock_budget: Some(300 << 10), ..Options::default() };
    transcript_with(options, async |system| {
        let slice = system.slice_of(1);
        let mut ids = (1..).filter(|id| system.slice_of(*id) == slice);
        let mut holders = Vec::new();
        loop {
            let mut holder = system.begin(0).await;
            holder.set_lock_timeout(Some(Duration::from_millis(100)));
            let keys = Vec::from_iter(ids.by_ref().take(30).map(key));
            if let Err(error) = holder.lock(&accounts(), &keys).await {
                assert_eq!(error.sqlstate(), "55P03", "it waits for the whole table");
                break;
            }
            holders.push(holder);
            assert!(holders.len() < 10, "nothing limits them");
        }
        add_and_commit(system.begin(1).await, vec![(ids.next().unwrap(), 1)]).await.unwrap();
    });
}

#[test]
fn too_many_range_locks_become_a_lock_on_the_table() {
    let options = Options { lock_budget: Some(0), ..Options::default() };
    transcript_with(options, async |system| {
        let mut hog = system.begin(0).await;
        for branch in 100..300 {
            hog.lock_where(&accounts(), &in_branch(branch), LockMode::Shared).await.unwrap();
        }
        assert!(hog.is_guarded(accounts().id, &Filter::default(), LockMode::Shared));
        hog.commit().await.unwrap();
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

/// While gateway 0 is paused, fills and drops one table after another, for over two minutes.
async fn churn_tables(system: &System, id_of: impl Fn(u64) -> TableId) {
    system.world.pause(GatewayId(0));
    sleep(Duration::from_secs(30)).await;
    for number in 2_000..2_040 {
        let table = Arc::new(TableShape { id: id_of(number), ..(*accounts()).clone() });
        let mut filling = system.begin(1).await;
        let entry = CatalogEntry { value: "".into(), table: Some(table.id) };
        filling.change_catalog("scratch".to_owned(), Some(entry));
        let grant = filling.bulk_grant(&table).await.unwrap();
        system.write_bulk(&grant, BulkAction::Insert, many(0..300, 1)).await.unwrap();
        filling.commit().await.unwrap();
        sleep(Duration::from_secs(3)).await;
    }
}

#[test]
fn a_silent_gateway_uses_up_nobodys_temporary_quota() {
    let options = Options { temporary_quota: Some(64 << 10), ..Options::default() };
    transcript_with(options, async |system| {
        churn_tables(&system, |number| TableId::temporary(number, 7)).await;
    });
}

#[test]
fn a_silent_gateway_keeps_its_snapshots_until_a_disk_begins_to_fill() {
    transcript(async |system| {
        let set_capacity = |capacity_bytes| {
            let faults = DiskFaults { capacity_bytes, ..DiskFaults::default() };
            system.world.disk(WorkerId(0)).set_faults(faults)
        };
        set_capacity(1 << 30);
        let council = system.workers()[0].council().clone();
        churn_tables(&system, TableId).await;
        assert!(!council.is_dropped(TableId(2_000)));
        set_capacity(1 << 29);
        sleep(Duration::from_secs(5)).await;
        assert!(council.is_dropped(TableId(2_000)));
    });
}

#[test]
fn a_silent_gateway_leaves_the_undo_budget_to_the_others() {
    transcript_with(SMALL_BUDGET, async |system| {
        load(&system, 300).await;
        system.world.pause(GatewayId(0));
        sleep(Duration::from_secs(30)).await;
        for round in 0..40 {
            let mut batch = system.begin(1).await;
            let grant = lock_all(&mut batch).await;
            system.write_bulk(&grant, BulkAction::Replace, many(0..300, round)).await.unwrap();
            batch.commit().await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        sleep(Duration::from_secs(10)).await;
        assert!(system.workers().iter().all(|worker| worker.status().undo_bytes == 0));
    });
}

#[test]
fn a_table_that_was_never_committed_is_dropped() {
    transcript(async |system| {
        let mut transaction = system.begin(0).await;
        let id = transaction.create_table().await.unwrap();
        let table = Arc::new(TableShape { id, ..TableShape::clone(&accounts()) });
        let grant = transaction.bulk_grant(&table).await.unwrap();
        system.write_bulk(&grant, BulkAction::Insert, many(0..300, 1)).await.unwrap();
        transaction.rollback();
        sleep(Duration::from_secs(20)).await;
        assert!(system.workers().iter().all(|worker| worker.status().stored_bytes == 0));
    });
}

#[test]
fn one_full_disk_fails_no_write_and_its_worker_returns_when_it_has_room() {
    transcript(async |system| {
        system.open(0..10).await;
        let full = system.slice_of(1).primary;
        system
            .world
            .disk(full)
            .set_faults(DiskFaults { capacity_bytes: 32 << 20, ..DiskFaults::default() });
        // From before the disk has been noticed until after the failover.
        for _ in 0..30 {
            add_and_commit(system.begin(0).await, vec![(1, 1), (2, 1)]).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        let has_copy = async || {
            let map = system.gateway(0).council().refresh_map().await.unwrap();
            map.roles(system.slice_of(1).id).copies().any(|copy| copy.worker == full)
        };
        assert!(!has_copy().await);

        // Above the reserve, but not by enough to be worth catching up.
        system
            .world
            .disk(full)
            .set_faults(DiskFaults { capacity_bytes: 112 << 20, ..DiskFaults::default() });
        sleep(Duration::from_secs(10)).await;
        assert!(!has_copy().await);

        system.world.disk(full).set_faults(DiskFaults::default());
        system.await_serving().await;
        assert_eq!(system.total().await, 1_060);
    });
}

/// An open bug: see `journal/bugs/full-disk-refuses-beside-a-second-fault.md`.
#[test]
#[should_panic(expected = "DiskFull(WorkerId(0))")]
fn one_full_disk_refuses_no_write_while_other_workers_are_drained() {
    transcript_with(Options { cluster_size: Some(2), ..Options::default() }, async |system| {
        system.open(0..20).await;
        // The clusters are workers 0 and 1, and workers 2 and 3.
        let on_worker_3 = (0..20).find(|&id| system.slice_of(id).primary == WorkerId(3)).unwrap();
        for worker in system.workers().drain(1..=2) {
            let host = worker.host().clone();
            on(&host, async move { worker.drain().await }).join().await.unwrap();
        }
        let written = add_and_commit(system.begin(0).await, vec![(on_worker_3, 1)]).await;
        assert!(written.is_ok(), "the drains alone refuse nothing");

        let disk = system.world.disk(WorkerId(0));
        disk.set_faults(DiskFaults { capacity_bytes: 32 << 20, ..DiskFaults::default() });
        sleep(Duration::from_secs(3)).await;
        add_and_commit(system.begin(0).await, vec![(on_worker_3, 1)]).await.unwrap();
        disk.set_faults(DiskFaults::default());
    });
}

#[test]
fn history_leaves_the_memory_of_summaries_to_new_rows() {
    let history_retention = Duration::from_secs(3600);
    let options =
        Options { history_retention, summary_bytes: Some(16 << 10), ..Options::default() };
    for is_skewed in [false, true] {
        transcript_with(options, async |system| {
            let write = async |action, ids: std::ops::Range<i64>, balance| {
                let ids = ids.filter(|&id| !is_skewed || system.slice_of(id) == system.slice_of(0));
                let mut batch = system.begin(0).await;
                let grant = lock_all(&mut batch).await;
                let rows = ids.map(|id| account(id, balance)).collect();
                system.write_bulk(&grant, action, rows).await.unwrap();
                batch.commit().await.unwrap();
            };
            write(BulkAction::Insert, 0..300, 100).await;
            for round in 0..30 {
                write(BulkAction::Replace, 0..300, round).await;
                sleep(Duration::from_secs(2)).await;
            }
            write(BulkAction::Insert, 300..600, 1).await;
        });
    }
}

#[test]
fn a_worker_that_returns_with_an_old_undo_budget_discards_no_history() {
    for bug in [None, Some(Bug::CutHistoryAlone)] {
        let history_retention = Duration::from_secs(3600);
        transcript_with(Options { history_retention, bug, ..Options::default() }, async |system| {
            load(&system, 300).await;
            let mut batch = system.begin(0).await;
            let grant = lock_all(&mut batch).await;
            system.write_bulk(&grant, BulkAction::Replace, many(0..300, 1)).await.unwrap();
            batch.commit().await.unwrap();
            sleep(Duration::from_secs(20)).await;
            let earliest = || system.workers()[3].council().history_horizon_of(accounts().id);
            let (before, mut stale) = (earliest(), system.clone());
            stale.settings.undo_budget = 8 << 10;
            system.world.kill(WorkerId(0));
            stale.start_worker(WorkerId(0)).await;
            sleep(Duration::from_secs(20)).await;
            assert_eq!(earliest() == before, bug.is_none());
        });
    }
}

#[test]
fn history_is_given_up_for_room_only_when_no_copy_has_any() {
    let options = Options { history_retention: Duration::from_secs(3600), ..Options::default() };
    transcript_with(options, async |system| {
        load(&system, 300).await;
        let mut batch = system.begin(0).await;
        let grant = lock_all(&mut batch).await;
        system.write_bulk(&grant, BulkAction::Replace, many(0..300, 1)).await.unwrap();
        batch.commit().await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let workers = system.workers();
        let kept = workers[3].council().history_horizon_of(accounts().id);

        // Another program leaves only so much room on some disks, for a while.
        let squeeze = async |disks: usize, free: u64| {
            let set = |nth: usize, capacity_bytes| {
                let faults = DiskFaults { capacity_bytes, ..DiskFaults::default() };
                system.world.disk(workers[nth].id()).set_faults(faults);
            };
            let whole = DiskFaults::default().capacity_bytes;
            for (nth, worker) in workers.iter().enumerate().take(disks) {
                set(nth, whole - worker.host().disk.free_bytes().unwrap() + free);
            }
            sleep(Duration::from_secs(20)).await;
            (0..disks).for_each(|nth| set(nth, whole));
            sleep(Duration::from_secs(5)).await;
            system.await_serving().await;
            workers[3].council().history_horizon_of(accounts().id)
        };
        let (full, four_reserves) = (30 << 20, 256 << 20);
        assert_eq!(squeeze(1, full).await, kept);
        assert_eq!(squeeze(1, four_reserves).await, kept);
        assert_eq!(squeeze(4, full).await, kept, "all of it would make no room");
        assert!(squeeze(4, four_reserves).await > kept);
    });
}

#[test]
fn two_nearly_full_disks_refuse_writes_and_still_serve_reads() {
    transcript(async |system| {
        system.open(0..10).await;
        let disks = [system.slice_of(1).primary, system.slice_of(1).fallback]
            .map(|it| system.world.disk(it));
        let nearly_full = DiskFaults { capacity_bytes: 32 << 20, ..DiskFaults::default() };
        disks.iter().for_each(|disk| disk.set_faults(nearly_full.clone()));
        sleep(Duration::from_secs(3)).await;
        let error = add_and_commit(system.begin(0).await, vec![(1, 1), (2, 1)]).await.unwrap_err();
        assert_eq!(error.sqlstate(), "53100");
        assert_eq!(system.total().await, 1_000);

        disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
        sleep(Duration::from_secs(3)).await;
        add_and_commit(system.begin(0).await, vec![(1, 1), (2, 1)]).await.unwrap();
    });
}

#[test]
fn damaged_segments_are_read_from_the_other_copy_and_replaced() {
    transcript(async |system| {
        load(&system, 600).await;
        sleep(Duration::from_secs(30)).await;
        // A restart empties the cache.
        system.start_worker(WorkerId(1)).await;
        system.await_serving().await;
        let disk = system.world.disk(WorkerId(1));
        for (path, bytes) in disk.image().0.iter().filter(|(path, _)| path.ends_with(".segment")) {
            disk.flip_bit(path, system.world.roll(0..=bytes.len() as u64 - 1) as usize);
        }
        assert_eq!(system.total().await, 60_000);
        add_and_commit(system.begin(0).await, (0..600).map(|id| (id, 1)).collect()).await.unwrap();
        assert_eq!(system.total().await, 60_600);
    });
}

#[test]
fn an_idle_writer_does_not_make_the_slices_remember_every_later_transaction() {
    const LATER_TRANSACTIONS: u64 = 1_500;
    transcript(async |system| {
        system.open(0..20).await;
        let elsewhere =
            (2..20).find(|&id| system.slice_of(id).id != system.slice_of(0).id).unwrap();
        let mut idle = system.begin(0).await;
        idle.add(&[(0, 1)]).await.unwrap();
        for _ in 0..LATER_TRANSACTIONS {
            let mut later = system.begin(0).await;
            later.add(&[(elsewhere, 1)]).await.unwrap();
        }
        for worker in system.workers() {
            let remembered = worker.status().remembered_transactions;
            assert!(remembered < LATER_TRANSACTIONS / 3, "{} remembers {remembered}", worker.id());
        }
        // A slice that it has not visited yet does not take it for finished.
        idle.add(&[(elsewhere, -1)]).await.unwrap();
        idle.commit().await.unwrap();
    });
}

#[test]
fn a_large_write_is_not_timed_out_by_a_holder_that_has_ended() {
    transcript_with(Options::default(), async |system| {
        let slice = system.slice_of(1);
        let ids = Vec::from_iter((1..).filter(|id| system.slice_of(*id) == slice).take(900));
        let changes = Vec::from_iter(ids.iter().map(|id| (*id, 1)));
        add_and_commit(system.begin(1).await, changes.clone()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let mut writer = system.begin(1).await;
        writer.set_lock_timeout(Some(Duration::from_millis(1)));
        writer.add(&changes).await.unwrap();
        let mut holder = system.begin(0).await;
        let test = Test::one_of(vec![Value::Integer(2)]);
        let new_rows = Filter { conditions: vec![Condition { column: ColumnId(2), test }] };
        holder.lock_where(&accounts(), &new_rows, LockMode::Shared).await.unwrap();
        let release = async {
            sleep(Duration::from_millis(40)).await;
            holder.commit().await.unwrap();
        };
        tokio::join!(writer.commit(), release).0.unwrap();
    });
}

#[test]
fn a_deadlock_is_broken_while_others_take_most_turns() {
    let options = Options { write_memory: Some(1), ..Options::default() };
    transcript_with(options, async |system| {
        let mut table = TableShape { key: vec![0, 1], ..TableShape::clone(&accounts()) };
        table.columns[1].column_type = ColumnType::Text;
        let table = &Arc::new(table);
        let key = |n: usize| [vec![Value::Integer(1), Value::Text("x".repeat((64 << 10) + n))]];
        let (mut one, mut other) = (system.begin(0).await, system.begin(1).await);
        one.lock(table, &key(0)).await.unwrap();
        other.lock(table, &key(1)).await.unwrap();
        let system = &system;
        let flood = async |n| {
            loop {
                system.begin(0).await.lock(table, &key(n)).await.unwrap();
            }
        };
        let cross = async move |mut transaction: understudy_transaction::Transaction, n| {
            sleep(Duration::from_millis(100)).await;
            transaction.lock(table, &key(n)).await.err().map(|error| error.sqlstate())
        };
        let crossing = timeout(Duration::from_secs(10), join_all([cross(one, 1), cross(other, 0)]));
        let mut states = tokio::select! {
            _ = join_all((2..10).map(flood)) => unreachable!(),
            states = crossing => states.expect("the deadlock is not broken"),
        };
        states.sort();
        assert_eq!(states, [None, Some("40P01")]);
    });
}
