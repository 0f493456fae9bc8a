//! Requests wait for an evicted copy for as long as it makes progress in taking over, or in
//! catching up with a survivor that has no other disk to write to.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use understudy_host::simulated::DiskFaults;
use understudy_host::{Bug, TAKEOVER_TIMEOUT};
use understudy_placement::{Slice, WorkerId};
use understudy_transaction::{BulkAction, TransactionError};

use crate::bulk::{lock_all, many};
use crate::system::*;

/// Account 0's fallback copy is cut off, misses many files, and is given a slow disk. Returns the
/// slice and its third worker.
async fn miss_many_files(system: &System) -> (Slice, WorkerId) {
    let slice = system.slice_of(0);
    let evicted = slice.fallback;
    assert_ne!(evicted, WorkerId(0), "that worker writes the rows");
    system.world.isolate(evicted);
    for batch in 0..40 {
        let mut loader = system.begin(0).await;
        let grant = lock_all(&mut loader).await;
        let rows = many(batch * 200..(batch + 1) * 200, 100);
        system.write_bulk(&grant, BulkAction::Insert, rows).await.unwrap();
        loader.commit().await.unwrap();
    }
    let map = system.gateway(0).council().refresh_map().await.unwrap();
    let third = map.roles(slice.id).third_worker.expect("there is a third worker");
    assert_eq!(map.roles(slice.id).standby, None);
    set_sync_ms(system, evicted, 600);
    (slice, third.worker)
}

/// That copy comes back just as the survivor is lost.
async fn begin_slow_takeover(system: &System) -> (Slice, WorkerId) {
    let (slice, third) = miss_many_files(system).await;
    system.world.cut_power(slice.primary);
    system.world.heal();
    (slice, third)
}

/// That copy comes back just as every possible third worker is lost.
async fn begin_slow_catch_up(system: &System) -> Slice {
    let (slice, _) = miss_many_files(system).await;
    let others = (0..WORKERS).map(WorkerId);
    let others = others.filter(|it| ![slice.primary, slice.fallback].contains(it));
    others.for_each(|worker| system.world.kill(worker));
    set_sync_ms(system, slice.fallback, 1_200);
    system.world.heal();
    slice
}

fn set_sync_ms(system: &System, worker: WorkerId, sync_ms: u64) {
    let faults = DiskFaults { sync_ms: sync_ms..=sync_ms, ..DiskFaults::default() };
    system.world.disk(worker).set_faults(faults);
}

#[test]
fn requests_outwait_a_slow_takeover() {
    transcript(async |system| {
        let (slice, _) = begin_slow_takeover(&system).await;
        let began = Instant::now();
        let writer = system.spawn(0, |transaction| add_and_commit(transaction, vec![(0, 0)]));
        assert_eq!(system.balances(&[0]).await, [100]);
        assert!(began.elapsed() > 2 * TAKEOVER_TIMEOUT, "it took only {:?}", began.elapsed());
        writer.join().await.unwrap();
        set_sync_ms(&system, slice.fallback, 1);
        assert_eq!(system.total().await, 800_000);
    });
}

#[test]
fn requests_do_not_wait_for_the_replay_of_a_record_that_lacks_commits() {
    transcript(async |system| {
        system.world.plant(Bug::CommitAlonePastBudget);
        system.restart_with_budget(system.slice_of(0).primary, 16 << 10).await;
        let (slice, _) = begin_slow_takeover(&system).await;
        let survivor = system.workers().remove(slice.primary.0 as usize).status().fallback;
        assert!(survivor.slices_on_one_disk.contains(&slice.id), "the record was not abandoned");
        let reader = system.spawn(1, async |mut it| it.balances(&[0]).await);
        let outcome = timeout(Duration::from_secs(10), reader.join()).await.unwrap();
        assert_eq!(sqlstate(outcome), "58000");
        set_sync_ms(&system, slice.fallback, 1);
    });
}

#[test]
fn requests_are_refused_once_a_takeover_stops() {
    transcript(async |system| {
        let (slice, third) = begin_slow_takeover(&system).await;
        let mut reader = system.spawn(1, async |mut it| it.balances(&[0]).await);
        for _ in 0..3 {
            reader.assert_waits().await;
        }
        system.world.kill(third);
        let outcome = timeout(Duration::from_secs(10), reader.join()).await.unwrap();
        assert_eq!(sqlstate(outcome), "58000");
        set_sync_ms(&system, slice.fallback, 1);
    });
}

#[test]
fn a_takeover_goes_on_through_a_restart_of_the_third_worker() {
    transcript(async |system| {
        let (slice, third) = begin_slow_takeover(&system).await;
        let mut reader = system.spawn(1, async |mut it| it.balances(&[0]).await);
        for _ in 0..3 {
            reader.assert_waits().await;
        }
        system.world.kill(third);
        system.start_worker(third).await;
        set_sync_ms(&system, slice.fallback, 1);
        assert_eq!(reader.join().await.unwrap(), [100]);
        assert_eq!(system.total().await, 800_000);
    });
}

#[test]
fn a_write_with_no_second_disk_outwaits_a_slow_catch_up() {
    transcript(async |system| {
        let slice = begin_slow_catch_up(&system).await;
        let began = Instant::now();
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        assert!(began.elapsed() > 2 * TAKEOVER_TIMEOUT, "it took only {:?}", began.elapsed());
        set_sync_ms(&system, slice.fallback, 1);
        assert_eq!(system.balances(&[0]).await, [101]);
    });
}

#[test]
fn a_write_with_no_second_disk_is_refused_once_the_catch_up_stops() {
    let stops: [fn(&System, WorkerId); 4] = [
        |system, evicted| system.world.kill(evicted),
        |system, evicted| system.world.pause(evicted),
        |system, evicted| set_sync_ms(system, evicted, 25_000),
        |system, evicted| {
            let full = DiskFaults { capacity_bytes: 0, ..DiskFaults::default() };
            system.world.disk(evicted).set_faults(full);
        },
    ];
    let runs = Cell::new(0);
    transcript(async |system| {
        let stop = stops[runs.replace(runs.get() + 1) % stops.len()];
        let slice = begin_slow_catch_up(&system).await;
        let mut writer = system.spawn(0, |it| add_and_commit(it, vec![(0, 1)]));
        for _ in 0..3 {
            writer.assert_waits().await;
        }
        stop(&system, slice.fallback);
        let outcome = timeout(Duration::from_secs(10), writer.join()).await.unwrap();
        assert_eq!(sqlstate(outcome), "58000");
        set_sync_ms(&system, slice.fallback, 1);
    });
}

#[test]
fn a_copy_that_dies_during_its_takeover_does_not_put_off_a_refusal() {
    transcript(async |system| {
        let (slice, _) = miss_many_files(&system).await;
        system.world.pause(slice.primary);
        system.world.heal();
        let mut writer = system.spawn(0, |it| add_and_commit(it, vec![(0, 1)]));
        for _ in 0..2 {
            writer.assert_waits().await;
        }
        let others = (0..WORKERS).map(WorkerId).filter(|it| *it != slice.primary);
        others.for_each(|worker| system.world.kill(worker));
        system.world.resume(slice.primary);
        let outcome =
            timeout(Duration::from_secs(10), writer.join()).await.expect("it still waits");
        assert_eq!(sqlstate(outcome), "58000");
        set_sync_ms(&system, slice.fallback, 1);
    });
}

#[test]
fn a_slow_network_is_not_taken_for_the_lack_of_a_third_worker() {
    transcript(async |system| {
        system.open(0..1).await;
        system.world.set_latency_ms(0..=900);
        system.world.kill(system.slice_of(0).fallback);
        for _ in 0..5 {
            // The gateway may be taken for silent on such a network, which is another matter.
            let outcome = system.spawn(0, |it| add_and_commit(it, vec![(0, 1)])).join().await;
            assert!(!matches!(outcome, Err(TransactionError::NoSecondDisk { .. })), "{outcome:?}");
        }
        system.world.set_latency_ms(0..=2);
    });
}

#[test]
fn a_write_on_a_slow_network_succeeds_with_one_worker_down() {
    // Only some runs show it, so there are enough that this does not depend on one of them.
    for longest_ms in 900..910 {
        transcript(async |system| {
            system.open(0..1).await;
            system.world.set_latency_ms(0..=longest_ms);
            system.world.kill(system.slice_of(0).fallback);
            let outcome = system.spawn(0, |it| add_and_commit(it, vec![(0, 1)])).join().await;
            assert!(!matches!(outcome, Err(TransactionError::Unavailable { .. })), "{outcome:?}");
            system.world.set_latency_ms(0..=2);
        });
    }
}
