//! Rules whose races are too narrow for random faults to hit. Each is forced here, once with the
//! rule and once with a planted bug in its place, and the bug must show in what a client gets.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use understudy_council::fuzzing::is_bare_proposal;
use understudy_host::Bug;
use understudy_host::simulated::{DiskFaults, DiskImage};
use understudy_placement::{CouncilId, GatewayId, NodeId, Slice, WorkerId};
use understudy_rows::Filter;
use understudy_transaction::{Operation, Transaction};

use crate::old_disks::{come_back_on, image};
use crate::operations::{deposit, operate};
use crate::system::*;

async fn open_and_settle(system: &System) -> Slice {
    system.open(0..10).await;
    sleep(Duration::from_secs(2)).await;
    system.slice_of(0)
}

async fn balance_of(system: &System, id: i64) -> Result<i64, &'static str> {
    let balances = system.begin(1).await.balances(&[id]).await;
    balances.map(|balances| balances[0]).map_err(|error| error.sqlstate())
}

/// The deposed primary may ask what became of a transaction, and neither it nor the reader, which
/// is at gateway 1, hears any more.
async fn read_at_deposed(system: &System, deposed: NodeId, mut reader: Transaction) -> i64 {
    let unaware = NodeId::from(GatewayId(1));
    system.world.heal();
    system.world.filter_calls(move |from, to, _, request| match to {
        NodeId::Gateway(_) if from == deposed => true,
        NodeId::Council(_) if from == deposed => is_bare_proposal(request),
        _ if from == unaware => to == deposed,
        _ => from != deposed && to != deposed,
    });
    sleep(Duration::from_secs(10)).await;
    reader.balances(&[0]).await.unwrap()[0]
}

#[test]
fn a_deposed_primary_does_not_take_a_forgotten_commit_for_an_abort() {
    catches(Bug::AbortWithoutConfirming, (101, 100), async |system| {
        // A sound gateway would keep this commit listed, and so hide the worker's mistake. This one
        // does not, since it hears of the commit only after the eviction.
        system.world.plant(Bug::ExcuseByLaterMap);
        system.world.kill(GatewayId(0));
        system.start_gateway(0).await;
        let deposed = NodeId::from(open_and_settle(&system).await.primary);
        let mut writer = system.begin(0).await;
        deposit(&mut writer, &[(0, 1)]).await;
        (0..3).for_each(|id| system.world.cut_one_way(CouncilId(id), GatewayId(0)));
        let commit = on(system.gateway(0).host(), writer.commit());
        sleep(Duration::from_millis(50)).await;
        system.world.isolate(deposed);
        let (reader, unaware) = (system.begin(1).await, NodeId::from(GatewayId(1)));
        system.world.isolate(unaware);
        system.world.isolate(GatewayId(0));
        sleep(Duration::from_secs(4)).await;
        system.world.heal();
        [deposed, unaware].into_iter().for_each(|node| system.world.isolate(node));
        commit.join().await.unwrap();
        sleep(Duration::from_secs(11)).await;
        read_at_deposed(&system, deposed, reader).await
    });
}

#[test]
fn a_deposed_primary_shows_a_commit_that_is_still_listed_for_it() {
    transcript(async |system| {
        let deposed = NodeId::from(open_and_settle(&system).await.primary);
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        system.world.isolate(deposed);
        let reader = system.begin(1).await;
        system.world.isolate(GatewayId(1));
        sleep(Duration::from_secs(15)).await;
        assert_eq!(read_at_deposed(&system, deposed, reader).await, 101);
    });
}

#[test]
fn a_transaction_is_not_shown_a_table_without_the_row_that_it_has_inserted() {
    catches(Bug::ReadUnrecordedWrites, (Err("40001"), Ok(1_000)), async |system| {
        let image = image(&system).await;
        let id = (10..).find(|&id| system.slice_of(id) == system.slice_of(0)).unwrap();
        let mut inserter = system.begin(0).await;
        operate(&mut inserter, vec![Operation::Insert(account(id, 5))]).await.unwrap();
        come_back_on(&system, image).await;
        inserter.total(&Filter::default()).await.map_err(|error| error.sqlstate())
    });
}

#[test]
fn a_slice_that_has_lost_a_lock_refuses_the_write_that_relied_on_it() {
    catches(Bug::IgnoreLostRequests, (("40001", Ok(110)), ("00000", Ok(101))), async |system| {
        let image = image(&system).await;
        let mut unaware = system.begin(0).await;
        unaware.add(&[(0, 1)]).await.unwrap();
        come_back_on(&system, image).await;
        add_and_commit(system.begin(1).await, vec![(0, 10)]).await.unwrap();
        (sqlstate(unaware.commit().await), balance_of(&system, 0).await)
    });
}

#[test]
fn a_disk_that_lacks_the_settlement_of_a_forgotten_commit_is_not_believed() {
    catches(Bug::SettleWithoutPositions, (Err("58000"), Ok(100)), async |system| {
        let primary = open_and_settle(&system).await.primary;
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        let image = system.world.disk(primary).image();
        sleep(Duration::from_secs(1)).await;
        come_back_on(&system, image).await;
        sleep(Duration::from_secs(3)).await;
        balance_of(&system, 0).await
    });
}

#[test]
fn an_addition_that_arrives_again_after_its_commit_is_not_made_twice() {
    catches(Bug::AcceptLateRequests, (Ok(101), Ok(102)), async |system| {
        let primary = open_and_settle(&system).await.primary;
        // The request is held up on its way, and a second one goes through a peer.
        system.world.cut_one_way(GatewayId(0), primary);
        let mut adder = system.begin(0).await;
        deposit(&mut adder, &[(0, 1)]).await.unwrap();
        adder.commit().await.unwrap();
        // The commit stays on the council's list.
        (0..3).for_each(|member| system.world.cut(GatewayId(0), CouncilId(member)));
        while system.workers()[primary.0 as usize].status().open_transactions > 0 {
            sleep(Duration::from_millis(1)).await;
        }
        system.world.heal();
        (0..3).for_each(|member| system.world.cut(GatewayId(0), CouncilId(member)));
        sleep(Duration::from_millis(20)).await;
        balance_of(&system, 0).await
    });
}

#[test]
fn a_copy_that_returns_has_the_commits_that_it_missed() {
    catches(Bug::SkipBacklog, (Ok(101), Ok(100)), async |system| {
        let primary = open_and_settle(&system).await.primary;
        system.world.kill(primary);
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        system.start_worker(primary).await;
        system.await_serving().await;
        sleep(Duration::from_secs(5)).await;
        balance_of(&system, 0).await
    });
}

/// What became of a commit to account 0 whose slice then lost its acting primary for good.
#[derive(Debug, PartialEq)]
enum Fate {
    NotAcknowledged,
    Kept,
    /// The council knows that the remaining copy lacks it. So that slice is refused, although the
    /// other slice of the same two workers is served.
    Lost,
}

async fn fate_of_acknowledged(system: &System) -> Fate {
    let Slice { primary, fallback, .. } = system.slice_of(0);
    let is_on_sibling = |&id: &i64| {
        (system.slice_of(id).primary, system.slice_of(id).fallback) == (fallback, primary)
    };
    sleep(Duration::from_secs(5)).await;
    balance_of(system, (1..).find(is_on_sibling).unwrap()).await.unwrap();
    match balance_of(system, 0).await {
        Ok(101) => Fate::Kept,
        Err("58000") => Fate::Lost,
        other => panic!("{other:?}"),
    }
}

fn destroy(system: &System, worker: WorkerId) {
    system.world.cut_power(worker);
    system.world.disk(worker).restore(DiskImage::default());
}

/// A lock is acknowledged from the standby's memory, and so overtakes the sync of an earlier write.
#[test]
fn a_commit_waits_for_the_standbys_disk_although_a_later_lock_does_not() {
    let bug = Bug::AcknowledgeWhatFallbackReceived;
    catches(bug, (Fate::NotAcknowledged, Fate::Lost), async |system| {
        let slice @ Slice { primary, fallback, .. } = open_and_settle(&system).await;
        let neighbour = (1..).find(|&id| system.slice_of(id) == slice).unwrap();
        let disk = system.world.disk(fallback);
        let synced = disk.image();
        disk.set_faults(DiskFaults { sync_ms: 1_000..=1_000, ..DiskFaults::default() });
        let commit = system.spawn(0, |writer| add_and_commit(writer, vec![(0, 1)]));
        sleep(Duration::from_millis(100)).await;
        system.begin(1).await.add(&[(neighbour, 0)]).await.unwrap();
        if timeout(Duration::from_millis(300), commit.join()).await.is_err() {
            disk.set_faults(DiskFaults::default());
            return Fate::NotAcknowledged;
        }
        destroy(&system, primary);
        system.world.cut_power(fallback);
        disk.restore(synced);
        disk.set_faults(DiskFaults::default());
        system.start_worker(fallback).await;
        fate_of_acknowledged(&system).await
    });
}

#[test]
fn a_survivors_commit_waits_for_the_third_worker() {
    let bug = Bug::AcknowledgeBeforeThirdCopy;
    catches(bug, (Fate::NotAcknowledged, Fate::Lost), async |system| {
        let Slice { primary: evicted, fallback: survivor, .. } = open_and_settle(&system).await;
        system.world.kill(evicted);
        sleep(Duration::from_secs(2)).await;
        let mut writer = system.begin(0).await;
        writer.add(&[(0, 1)]).await.unwrap();
        (0..WORKERS).for_each(|other| system.world.cut(survivor, WorkerId(other)));
        let commit = on(system.gateway(0).host(), writer.commit());
        if timeout(Duration::from_millis(300), commit.join()).await.is_err() {
            return Fate::NotAcknowledged;
        }
        destroy(&system, survivor);
        system.start_worker(evicted).await;
        fate_of_acknowledged(&system).await
    });
}
