//! Requests wait for an evicted copy for as long as it makes progress in taking over.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use understudy_host::simulated::DiskFaults;
use understudy_host::{Bug, TAKEOVER_TIMEOUT};
use understudy_placement::{Slice, WorkerId};
use understudy_transaction::BulkAction;

use crate::bulk::{lock_all, many};
use crate::system::*;

/// Account 0's fallback copy misses many files, and comes back with a slow disk just as the
/// survivor is lost. Returns the slice and its third worker.
async fn begin_slow_takeover(system: &System) -> (Slice, WorkerId) {
    let slice = system.slice_of(0);
    let (survivor, evicted) = (slice.primary, slice.fallback);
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
    system.world.cut_power(survivor);
    system.world.heal();
    (slice, third.worker)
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
