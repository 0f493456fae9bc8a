//! Transactions that outlive workers, and workers that outlive gateways.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use understudy_host::Bug;
use understudy_host::simulated::{DiskFaults, DiskImage, Firewall};
use understudy_placement::{CouncilId, GatewayId, NodeId, Slice, WorkerId};
use understudy_rows::{ColumnType, Filter, TableShape, Value};
use understudy_transaction::{BulkAction, Transaction, TransactionError};

use crate::locking::tills;
use crate::system::*;

#[test]
fn an_open_transaction_keeps_its_locks_and_rows_through_a_failover() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut transaction = system.begin(0).await;
        transaction.add(&[(1, -10)]).await.unwrap();
        assert_eq!(transaction.total(&Filter::default()).await.unwrap(), 990);
        transaction.add(&[(2, 10)]).await.unwrap();
        let mut rival =
            system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 1), (2, -1)]));

        for lost in
            [system.slice_of(1).primary, system.slice_of(1).fallback, system.slice_of(2).primary]
        {
            system.world.cut_power(lost);
            rival.assert_waits().await;
            assert_eq!(transaction.balances(&[1, 2]).await.unwrap(), [90, 110]);
            system.start_worker(lost).await;
            system.await_serving().await;
        }
        transaction.commit().await.unwrap();
        rival.join().await.unwrap();
        assert_eq!(system.balances(&[1, 2]).await, [91, 109]);
    });
}

#[test]
fn the_feed_sees_no_error_while_workers_fail_one_at_a_time() {
    transcript(async |system| {
        system.open(0..10).await;
        let tills = tills(&system, 6, 60);
        for fault in 0..6 {
            sleep(Duration::from_millis(system.world.roll(50..=500))).await;
            let worker = WorkerId(system.world.roll(0..=u64::from(WORKERS) - 1) as u32);
            match fault % 3 {
                0 => system.world.cut_power(worker),
                1 => system.world.pause(worker),
                _ => system.world.isolate(worker),
            }
            for _ in 0..10 {
                assert_eq!(system.total().await, 1_000);
                sleep(Duration::from_millis(250)).await;
            }
            system.world.heal();
            system.world.resume(worker);
            if !system.world.is_running(worker) {
                system.start_worker(worker).await;
            }
            sleep(Duration::from_secs(1)).await;
            system.await_serving().await;
        }
        for till in tills {
            till.join().await.unwrap();
        }
        assert_eq!(system.total().await, 1_000);
    });
}

#[test]
fn locks_that_die_with_both_copies_never_lose_an_update() {
    transcript(async |system| {
        system.open(0..2).await;
        let mut transaction = system.begin(0).await;
        transaction.add(&[(1, 1)]).await.unwrap();
        let slice = system.slice_of(1);
        [slice.primary, slice.fallback]
            .into_iter()
            .for_each(|worker| system.world.cut_power(worker));
        system.start_worker(slice.primary).await;
        system.start_worker(slice.fallback).await;
        system.await_serving().await;
        let rival = system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 10)]));
        sleep(Duration::from_secs(1)).await;
        let committed = transaction.commit().await.is_ok();
        rival.join().await.unwrap();
        assert_eq!(system.balances(&[1]).await, [110 + i64::from(committed)]);
    });
}

#[test]
fn two_down_refuses_only_the_rows_on_both() {
    transcript(async |system| {
        system.open(0..40).await;
        let lost = system.slice_of(0);
        let spared = (1..40)
            .find(|id| ![lost.primary, lost.fallback].contains(&system.slice_of(*id).primary))
            .unwrap();
        system.world.kill(lost.primary);
        system.world.pause(lost.fallback);
        let reading = async { system.begin(0).await.balances(&[0]).await };
        let error = timeout(Duration::from_secs(10), reading).await.unwrap().unwrap_err();
        assert_eq!(error.sqlstate(), "58000");
        assert!(
            [lost.primary, lost.fallback]
                .iter()
                .all(|worker| error.to_string().contains(&worker.to_string()))
        );
        add_and_commit(system.begin(0).await, vec![(spared, 1)]).await.unwrap();
    });
}

#[test]
fn a_gateway_cut_off_from_one_worker_goes_through_a_peer() {
    transcript(async |system| {
        system.world.cut(GatewayId(0), system.slice_of(1).primary);
        add_and_commit(system.begin(0).await, vec![(1, 1)]).await.unwrap();
        assert_eq!(system.begin(0).await.balances(&[1]).await.unwrap(), [1]);
    });
}

#[test]
fn a_gateway_that_dies_at_any_moment_of_a_commit_leaves_all_or_nothing() {
    transcript(async |system| {
        system.open(0..10).await;
        let transfer = || (0..10).map(|id| (id, if id < 5 { 1 } else { -1 })).collect::<Vec<_>>();
        for milliseconds in (0..40).step_by(2) {
            let amounts = transfer();
            let _doomed = system.spawn(0, |transaction| add_and_commit(transaction, amounts));
            sleep(Duration::from_millis(milliseconds)).await;
            system.world.kill(GatewayId(0));
            assert_eq!(system.total().await, 1_000);
            let next = add_and_commit(system.begin(1).await, transfer());
            timeout(Duration::from_secs(3), next).await.unwrap().unwrap();
            system.start_gateway(0).await;
        }
        assert_eq!(system.total().await, 1_000);
    });
}

#[test]
fn a_gateway_that_wakes_up_reports_what_really_happened() {
    transcript(async |system| {
        let mut committed = 0;
        for milliseconds in (0..40).step_by(3) {
            let sleeper = system
                .spawn(0, |transaction| add_and_commit(transaction, vec![(1, 1), (2, 1), (3, 1)]));
            sleep(Duration::from_millis(milliseconds)).await;
            system.world.pause(GatewayId(0));
            add_and_commit(system.begin(1).await, vec![(1, 0), (2, 0), (3, 0)]).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            system.world.resume(GatewayId(0));
            match sqlstate(sleeper.join().await) {
                "00000" => committed += 1,
                failed => assert_eq!(failed, "40001"),
            }
            assert_eq!(system.balances(&[1, 2, 3]).await, [committed; 3]);
        }
    });
}

#[test]
fn an_idle_transaction_of_a_live_gateway_is_left_alone() {
    transcript(async |system| {
        let mut idle = system.begin(0).await;
        idle.add(&[(1, 1)]).await.unwrap();
        let waiter = system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 1)]));
        sleep(Duration::from_secs(90)).await;
        idle.commit().await.unwrap();
        waiter.join().await.unwrap();
        assert_eq!(system.balances(&[1]).await, [2]);
    });
}

#[test]
fn a_reader_skips_a_transaction_that_is_stuck_half_prepared() {
    transcript(async |system| {
        system.open(0..40).await;
        let stuck_on = system.slice_of(0).primary;
        let apart = |id: &i64| {
            ![system.slice_of(*id).primary, system.slice_of(*id).fallback].contains(&stuck_on)
        };
        let elsewhere = (1..40).find(apart).unwrap();
        let mut writer = system.begin(0).await;
        writer.add(&[(0, -1), (elsewhere, 1)]).await.unwrap();
        system.world.pause(stuck_on);
        let committing = on(system.gateway(0).host(), writer.commit());
        sleep(Duration::from_millis(50)).await;
        // Well before the paused worker can be given up.
        assert_eq!(timeout(Duration::from_millis(400), system.total()).await, Ok(4_000));
        committing.join().await.unwrap();
        assert_eq!(system.balances(&[0, elsewhere]).await, [99, 101]);
    });
}

#[test]
fn slow_disks_fail_neither_a_commit_nor_its_readers() {
    transcript(async |system| {
        system.open(0..10).await;
        let mut writer = system.begin(0).await;
        writer.add(&[(1, -10)]).await.unwrap();
        let set_disks = |faults: DiskFaults| {
            (0..WORKERS)
                .for_each(|worker| system.world.disk(WorkerId(worker)).set_faults(faults.clone()));
        };
        set_disks(DiskFaults { sync_ms: 5_000..=5_000, ..DiskFaults::default() });
        let committing = on(system.gateway(0).host(), writer.commit());
        for _ in 0..100 {
            assert!([990, 1_000].contains(&system.total().await));
            sleep(Duration::from_millis(200)).await;
        }
        committing.join().await.unwrap();
        set_disks(DiskFaults::default());
    });
}

#[test]
fn no_reader_waits_for_a_commit_that_is_on_its_way_to_the_councils_disks() {
    transcript(async |system| {
        system.open(0..10).await;
        let members =
            system.world.running().into_iter().filter(|node| matches!(node, NodeId::Council(_)));
        let disks: Vec<_> = members.map(|member| system.world.disk(member)).collect();
        disks.iter().for_each(|disk| {
            disk.set_faults(DiskFaults { sync_ms: 400..=400, ..DiskFaults::default() })
        });
        let began = Instant::now();
        let writer =
            system.spawn(0, |transaction| add_and_commit(transaction, vec![(1, -10), (2, 10)]));
        sleep(Duration::from_millis(150)).await;
        for gateway in 0..2 {
            assert_eq!(system.begin(gateway).await.balances(&[1, 2]).await.unwrap(), [100, 100]);
        }
        assert!(began.elapsed() < Duration::from_millis(400));
        writer.join().await.unwrap();
        disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
        assert_eq!(system.balances(&[1, 2]).await, [90, 110]);
    });
}

#[test]
fn a_worker_whose_calls_to_a_live_gateway_are_refused_aborts_nothing() {
    transcript(async |system| {
        system.open(0..10).await;
        system.world.block_calls(system.slice_of(1).primary, GatewayId(0), Firewall::Refuses);
        let mut transaction = system.begin(0).await;
        transaction.add(&[(1, -10), (2, 10)]).await.unwrap();
        let mut rival = system.spawn(1, |transaction| add_and_commit(transaction, vec![(1, 1)]));
        rival.assert_waits().await;
        transaction.commit().await.unwrap();
        rival.join().await.unwrap();
        assert_eq!(system.balances(&[1, 2]).await, [91, 110]);
    });
}

#[test]
fn a_gateway_that_can_call_everybody_but_refuses_all_calls_keeps_its_transactions() {
    transcript(async |system| {
        system.open(0..10).await;
        for node in system.world.running() {
            system.world.block_calls(node, GatewayId(0), Firewall::Refuses);
        }
        let mut transaction = system.begin(0).await;
        transaction.add(&[(1, -10), (2, 10)]).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        transaction.commit().await.expect("it was taken for dead");
    });
}

/// An open bug: see `journal/bugs/refusal-taken-for-a-death.md`.
#[test]
#[should_panic(expected = "it was taken for silent")]
fn a_gateway_that_refuses_all_calls_keeps_a_transaction_that_another_waits_for() {
    transcript(async |system| {
        system.open(0..10).await;
        for node in system.world.running() {
            system.world.block_calls(node, GatewayId(0), Firewall::Refuses);
        }
        let mut transaction = system.begin(0).await;
        transaction.add(&[(1, -10), (2, 10)]).await.unwrap();
        let rival = system.spawn(1, |it| add_and_commit(it, vec![(1, 1)]));
        sleep(Duration::from_secs(5)).await;
        transaction.commit().await.expect("it was taken for silent");
        rival.join().await.unwrap();
    });
}

#[test]
fn without_a_council_nobody_waits_for_ever_behind_a_commit_in_doubt() {
    transcript(async |system| {
        let mut holder = system.begin(0).await;
        holder.add(&[(1, 1), (2, 1)]).await.unwrap();
        let (mut writer, mut loader) = (system.begin(1).await, system.begin(1).await);
        writer.add(&[(3, 1)]).await.unwrap();
        let grant = loader.bulk_grant(&accounts()).await.unwrap();
        let members = [0, 1].map(CouncilId);
        members.into_iter().for_each(|member| system.world.pause(member));

        let loading = system.write_bulk(&grant, BulkAction::Insert, vec![account(2, 0)]);
        let all = async { tokio::join!(holder.commit(), writer.add(&[(1, 1)]), loading) };
        let (committed, written, loaded) = timeout(Duration::from_secs(10), all).await.unwrap();
        assert_eq!(
            [sqlstate(committed), sqlstate(written), sqlstate(loaded)],
            ["40003", "58000", "58000"]
        );
        members.into_iter().for_each(|member| system.world.resume(member));
    });
}

#[test]
fn a_session_is_not_done_with_while_its_commit_is_in_doubt() {
    transcript(async |system| {
        let mut writer = system.gateway(0).begin_for(7);
        writer.next_statement().await.unwrap();
        writer.add(&[(1, 1)]).await.unwrap();
        let members = [0, 1].map(CouncilId);
        members.into_iter().for_each(|member| system.world.pause(member));
        assert_eq!(sqlstate(writer.commit().await), "40003");
        assert!(system.gateway(0).may_yet_commit(7) && !system.gateway(0).may_yet_commit(8));
        members.into_iter().for_each(|member| system.world.resume(member));
        sleep(Duration::from_secs(30)).await;
        assert!(!system.gateway(0).may_yet_commit(7));
    });
}

#[test]
fn a_large_state_reaches_a_returning_copy_in_pieces() {
    transcript(async |system| {
        let mut notes = TableShape { key: vec![0, 2], ..TableShape::clone(&accounts()) };
        notes.columns[2].column_type = ColumnType::Text;
        let (notes, slice) = (Arc::new(notes), system.slice_of(1));
        let mut holder = system.begin(0).await;
        for letter in ["a", "b", "c", "d", "e"] {
            let key = vec![Value::Integer(1), Value::Text(letter.repeat(1 << 20))];
            holder.lock(&notes, &[key]).await.unwrap();
        }
        system.world.kill(slice.fallback);
        system.world.disk(slice.fallback).restore(DiskImage::default());
        sleep(Duration::from_secs(3)).await;

        let largest = Arc::new(AtomicUsize::new(0));
        let seen = largest.clone();
        system.world.eavesdrop(move |_, message| _ = seen.fetch_max(message.len(), Relaxed));
        system.start_worker(slice.fallback).await;
        system.await_serving().await;
        assert!((4 << 20..5 << 20).contains(&largest.load(Relaxed)), "{largest:?}");

        // The locks have arrived, or the transaction could not go on.
        system.world.kill(slice.primary);
        holder.add(&[(1, 1)]).await.unwrap();
        holder.commit().await.unwrap();
    });
}

#[test]
fn a_copy_catches_up_although_each_piece_of_the_snapshot_takes_long() {
    transcript(async |system| {
        let mut notes = TableShape { key: vec![0, 2], ..TableShape::clone(&accounts()) };
        notes.columns[2].column_type = ColumnType::Text;
        let (notes, slice) = (Arc::new(notes), system.slice_of(1));
        let mut holder = system.begin(0).await;
        for letter in ["a", "b", "c", "d", "e"] {
            let key = vec![Value::Integer(1), Value::Text(letter.repeat(1 << 20))];
            holder.lock(&notes, &[key]).await.unwrap();
        }
        system.world.kill(slice.fallback);
        system.world.disk(slice.fallback).restore(DiskImage::default());
        sleep(Duration::from_secs(3)).await;

        // A whole piece takes 16 s.
        system.world.set_reply_rate(256 << 10);
        system.start_worker(slice.fallback).await;
        sleep(Duration::from_secs(30)).await;
        system.await_serving().await;
        holder.rollback();
    });
}

/// Gateway 0's commit to account 1, which is stuck, and a reader that must wait for its decision.
async fn read_behind_an_early_stamp(system: &System) -> (Task<bool>, Transaction) {
    system.open(0..10).await;
    let mut writer = system.begin(0).await;
    writer.add(&[(1, 1)]).await.unwrap();
    let is_apart =
        |read: Slice| ![read.primary, read.fallback].contains(&system.slice_of(1).primary);
    let other = (2..).find(|&id| is_apart(system.slice_of(id))).unwrap();
    // With a plain read it takes an early stamp, and is then kept from validating the read.
    writer.balances(&[other]).await.unwrap();
    let (id, council) = (writer.id().unwrap(), system.gateway(1).council().clone());
    let read = system.slice_of(other);
    for copy in [read.primary, read.fallback] {
        system.world.block_calls(GatewayId(0), copy, Firewall::Drops);
    }
    let committing = on(system.gateway(0).host(), async { writer.commit().await.is_ok() });
    let reader = loop {
        let reader = system.begin(1).await;
        if let Some(stamp) = council.outcomes(None, reader.snapshot()).of(id) {
            assert!(!stamp.is_decided);
            break reader;
        }
    };
    (committing, reader)
}

#[test]
fn without_a_council_no_reader_waits_for_ever_for_a_decision() {
    transcript(async |system| {
        let (committing, mut reader) = read_behind_an_early_stamp(&system).await;
        system.world.pause(GatewayId(0));
        let members = [0, 1].map(CouncilId);
        members.into_iter().for_each(|member| system.world.pause(member));

        let read = timeout(Duration::from_secs(10), reader.balances(&[1])).await.unwrap();
        assert_eq!(sqlstate(read), "58000");
        members.into_iter().for_each(|member| system.world.resume(member));
        system.world.resume(GatewayId(0));
        _ = committing.join().await;
    });
}

#[test]
fn workers_that_are_cut_off_from_the_council_fail_no_reader_that_is_not() {
    catches(Bug::RelayCouncilOutage, ("00000", "58000"), async |system| {
        let (committing, mut reader) = read_behind_an_early_stamp(&system).await;
        let copies = [system.slice_of(1).primary, system.slice_of(1).fallback].map(NodeId::from);
        let beside = [copies[0], copies[1], GatewayId(1).into()];
        for other in system.world.running().into_iter().filter(|it| !beside.contains(it)) {
            copies.into_iter().for_each(|copy| system.world.cut(copy, other));
        }
        let healing = async {
            sleep(Duration::from_secs(15)).await;
            system.world.heal();
        };
        let (read, ()) = tokio::join!(reader.balances(&[1]), healing);
        assert!(!committing.join().await);
        sqlstate(read.map(|balances| assert_eq!(balances, [100])))
    });
}

#[test]
fn a_bulk_writer_that_can_call_nobody_blames_neither_the_council_nor_a_slice() {
    transcript_with(Options { is_spread: true, ..Options::default() }, async |system| {
        let elsewhere = (0..).find(|&id| system.slice_of(id).primary != WorkerId(0)).unwrap();
        let mut loader = system.begin(0).await;
        let grant = loader.bulk_grant(&accounts()).await.unwrap();
        let block = |node| system.world.block_calls(WorkerId(0), node, Firewall::Refuses);
        // The gateway is lost last, once the writer has enlisted the slice there.
        let spared = [NodeId::from(WorkerId(0)), CouncilId(0).into(), GatewayId(0).into()];
        system.world.running().into_iter().filter(|it| !spared.contains(it)).for_each(block);
        let loading = system.write_bulk(&grant, BulkAction::Insert, vec![account(elsewhere, 0)]);
        let striking = async {
            sleep(Duration::from_millis(500)).await;
            block(GatewayId(0).into());
        };
        let (loaded, ()) = tokio::join!(loading, striking);
        assert_eq!(loaded, Err(TransactionError::GatewayUnreachable(GatewayId(0))));
    });
}

#[test]
fn the_silence_of_a_gateway_is_not_held_against_its_next_incarnation() {
    // The new transaction must arrive while a question to the old incarnation is under way.
    for silent_ms in (4_000..6_000).step_by(500) {
        transcript(async |system| {
            system.open(0..10).await;
            let mut idle = system.begin(0).await;
            idle.add(&[(1, 1)]).await.unwrap();
            system.world.isolate(GatewayId(0));
            system.world.cut_power(GatewayId(0));
            sleep(Duration::from_millis(silent_ms)).await;
            system.world.heal();
            system.start_gateway(0).await;
            let mut fresh = system.begin(0).await;
            fresh.add(&[(2, 1)]).await.unwrap();
            let mut rival = system.spawn(1, |it| add_and_commit(it, vec![(2, 1)]));
            rival.assert_waits().await;
            fresh.commit().await.unwrap();
            rival.join().await.unwrap();
        });
    }
}
