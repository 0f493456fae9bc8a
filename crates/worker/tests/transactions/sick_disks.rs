//! One disk that stalls, fails or has too little room fails no bulk write, though no sync of the
//! log shows the fault.

use std::io::ErrorKind;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use understudy_host::simulated::DiskFaults;
use understudy_placement::WorkerId;
use understudy_rows::batch_of;
use understudy_transaction::{BulkAction, LockMode, Transaction, TransactionError};

use crate::bulk::many;
use crate::system::*;

const ROWS: i64 = 20_000;
/// Worker 0 sends the rows.
const SICK: WorkerId = WorkerId(1);

/// Every slice gets one batch, which is large enough to need a file and a second reserve.
async fn load_in_large_batches(system: &System) -> Result<(), TransactionError> {
    let mut loader = system.begin(0).await;
    let grant = loader.bulk_grant(&accounts()).await?;
    let worker = system.workers().remove(0);
    let mut writer = worker.bulk_writer(grant, 64 << 20);
    let writing = async move {
        writer.write(BulkAction::Insert, batch_of(&accounts(), &many(0..ROWS, 1)).unwrap()).await?;
        writer.finish().await
    };
    let written = timeout(Duration::from_secs(20), on(worker.host(), writing).join()).await;
    written.expect("the load hangs")?;
    loader.commit().await.map(drop)
}

fn loads_in_spite_of(faults: DiskFaults) {
    transcript(async |system| {
        system.world.disk(SICK).set_faults(faults.clone());
        load_in_large_batches(&system).await.unwrap();
        assert_eq!(system.total().await, ROWS);
        system.world.disk(SICK).set_faults(DiskFaults::default());
    });
}

#[test]
fn a_disk_that_hangs_under_a_segment_is_left_behind() {
    loads_in_spite_of(DiskFaults { sync_ms: 25_000..=25_000, ..DiskFaults::default() });
}

#[test]
fn a_disk_that_cannot_create_a_segment_is_left_behind() {
    for error in [ErrorKind::Other, ErrorKind::StorageFull, ErrorKind::QuotaExceeded] {
        loads_in_spite_of(DiskFaults { creating_fails: Some(error), ..DiskFaults::default() });
    }
}

#[test]
fn a_worker_that_lacks_the_means_to_open_a_file_is_left_behind_and_keeps_running() {
    transcript(async |system| {
        let creating_fails = Some(ErrorKind::OutOfMemory);
        system.world.disk(SICK).set_faults(DiskFaults { creating_fails, ..DiskFaults::default() });
        load_in_large_batches(&system).await.unwrap();
        assert!(system.world.is_running(SICK));
        assert!(system.workers().iter().any(|worker| worker.status().fallback.failovers > 0));
        system.world.disk(SICK).set_faults(DiskFaults::default());
    });
}

#[test]
fn a_full_disk_is_left_behind_by_peers_that_have_less_than_two_reserves() {
    transcript(async |system| {
        system.open(0..10).await;
        let disks = Vec::from_iter((0..WORKERS).map(|it| system.world.disk(WorkerId(it))));
        disks.iter().for_each(|disk| disk.set_faults(nearly_full()));
        let full = DiskFaults { capacity_bytes: 32 << 20, ..DiskFaults::default() };
        system.world.disk(system.slice_of(1).primary).set_faults(full);
        for _ in 0..30 {
            add_and_commit(system.begin(0).await, vec![(1, 1)]).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        assert!(system.workers().iter().any(|worker| worker.status().fallback.failovers > 0));
        disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
    });
}

#[test]
fn a_disk_whose_syncs_take_under_two_seconds_holds_up_no_write_for_three() {
    transcript(async |system| {
        system.open(0..12).await;
        let disk = system.world.disk(SICK);
        disk.set_faults(DiskFaults { sync_ms: 1_800..=1_800, ..DiskFaults::default() });
        let end = Instant::now() + Duration::from_secs(20);
        let till = async |id| {
            while Instant::now() < end {
                let began = Instant::now();
                add_and_commit(system.begin(0).await, vec![(id, 1)]).await.unwrap();
                assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
                sleep(Duration::from_millis(500)).await;
            }
        };
        futures::future::join_all((0..12).map(till)).await;
        disk.set_faults(DiskFaults::default());
    });
}

/// With between one and two reserves free.
fn nearly_full() -> DiskFaults {
    DiskFaults { capacity_bytes: 112 << 20, ..DiskFaults::default() }
}

#[test]
fn a_disk_with_no_room_for_a_large_write_is_left_behind() {
    loads_in_spite_of(nearly_full());
}

#[test]
fn a_large_write_goes_to_peers_that_have_room_for_it_and_less_than_a_reserve_more() {
    transcript(async |system| {
        let disks = Vec::from_iter((0..WORKERS).map(|it| system.world.disk(WorkerId(it))));
        let roomier = DiskFaults { capacity_bytes: 170 << 20, ..DiskFaults::default() };
        disks.iter().for_each(|disk| disk.set_faults(roomier.clone()));
        system.world.disk(SICK).set_faults(nearly_full());
        load_in_large_batches(&system).await.unwrap();
        assert!(system.workers().iter().any(|worker| worker.status().fallback.failovers > 0));
        disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
    });
}

#[test]
fn disks_that_fill_together_fail_the_large_write_and_keep_their_copies() {
    // The others have room for the write, and anything less than a sixteenth of a reserve more.
    for capacity_bytes in [130 << 20, 131 << 20, 132 << 20] {
        transcript(async |system| {
            set_capacity_beside_the_sick(&system, capacity_bytes);
            for _ in 0..3 {
                assert_eq!(
                    load_in_large_batches(&system).await,
                    Err(TransactionError::DiskFull(SICK))
                );
                sleep(Duration::from_secs(10)).await;
            }
            assert!(system.workers().iter().all(|worker| worker.status().fallback.failovers == 0));
        });
    }
}

#[test]
fn disks_that_fill_one_after_another_do_not_take_turns_at_leaving_each_other_behind() {
    transcript(async |system| {
        let failovers =
            || Vec::from_iter(system.workers().iter().map(|it| it.status().fallback.failovers));
        set_capacity_beside_the_sick(&system, 170 << 20);
        load_in_large_batches(&system).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let before = failovers();
        assert!(before[SICK.0 as usize] == 0 && before.iter().any(|&it| it > 0), "{before:?}");

        set_capacity_beside_the_sick(&system, nearly_full().capacity_bytes);
        assert_eq!(sqlstate(load_in_large_batches(&system).await), "53100");
        sleep(Duration::from_secs(10)).await;
        assert_eq!(failovers(), before);
        assert!(system.workers().iter().all(|worker| worker.status().fallback.serving));
        assert_eq!(system.total().await, ROWS);
    });
}

fn set_capacity_beside_the_sick(system: &System, capacity_bytes: u64) {
    let roomier = DiskFaults { capacity_bytes, ..DiskFaults::default() };
    (0..WORKERS).for_each(|it| system.world.disk(WorkerId(it)).set_faults(roomier.clone()));
    system.world.disk(SICK).set_faults(nearly_full());
}

#[test]
fn a_last_copy_that_has_just_been_given_room_takes_writes() {
    transcript(async |system| {
        system.open(0..10).await;
        let slice = system.slice_of(1);
        let disk = system.world.disk(slice.primary);
        system.world.kill(slice.fallback);
        sleep(Duration::from_secs(3)).await;
        disk.set_faults(DiskFaults { capacity_bytes: 32 << 20, ..DiskFaults::default() });
        sleep(Duration::from_secs(3)).await;
        disk.set_faults(DiskFaults::default());
        add_and_commit(system.begin(0).await, vec![(1, 1)]).await.unwrap();
    });
}

#[test]
fn a_disk_that_runs_out_in_the_middle_of_a_file_is_left_behind() {
    const RESERVE: u64 = 2 << 10;
    transcript(async |mut system| {
        system.settings.fallback.disk_reserve = RESERVE;
        system.restart_with_budget(SICK, system.settings.fallback.missed_change_budget).await;
        // The file is larger than this. Once it is removed, the reserve is free again.
        let disk = system.world.disk(SICK);
        let used: usize = disk.image().0.values().map(Vec::len).sum();
        let capacity_bytes = used as u64 + 2 * RESERVE - 1;
        disk.set_faults(DiskFaults { capacity_bytes, ..DiskFaults::default() });

        let mut loader = system.begin(0).await;
        let worker = system.workers().remove(0);
        let mut writer = worker.bulk_writer(loader.bulk_grant(&accounts()).await.unwrap(), 1 << 20);
        let slice = (0..).map(|id| system.slice_of(id)).find(|it| it.primary == SICK).unwrap();
        let ids = (0..).filter(|&id| system.slice_of(id).id == slice.id).take(1_000);
        let rows =
            Vec::from_iter(ids.map(|id| account(id, id.wrapping_mul(0x2545_f491_4f6c_dd1d))));
        let writing = async move {
            writer.write(BulkAction::Insert, batch_of(&accounts(), &rows).unwrap()).await?;
            writer.finish().await
        };
        on(worker.host(), writing).join().await.unwrap();
        loader.commit().await.unwrap();
        disk.set_faults(DiskFaults::default());
    });
}

/// Account 1's slice has lost a copy, one candidate for its third worker is full, and only the
/// survivor cannot hear the other. Returns a writer that has yet to commit, the full candidate and
/// the other.
async fn leave_no_third_worker_in_sight(system: &System) -> (Transaction, WorkerId, WorkerId) {
    system.open(0..10).await;
    // The lock is taken first, so that it is the write that meets the faults.
    let mut writer = system.begin(0).await;
    writer.lock(&accounts(), &[key(1)]).await.unwrap();
    writer.put(&accounts(), account(1, 0));
    let slice = system.slice_of(1);
    let others = (0..WORKERS).map(WorkerId);
    let others = Vec::from_iter(others.filter(|it| ![slice.primary, slice.fallback].contains(it)));
    let (full, unheard) = (others[0], others[1]);
    system.world.kill(slice.fallback);
    system.world.disk(full).set_faults(DiskFaults { capacity_bytes: 0, ..DiskFaults::default() });
    sleep(Duration::from_secs(5)).await;
    system.world.cut(slice.primary, unheard);
    sleep(Duration::from_secs(5)).await;
    (writer, full, unheard)
}

#[test]
fn a_write_waits_for_a_third_worker_that_only_the_survivor_cannot_hear() {
    transcript(async |system| {
        let (writer, full, _) = leave_no_third_worker_in_sight(&system).await;
        let mut writer = on(system.gateway(0).host(), writer.commit());
        writer.assert_waits().await;
        system.world.heal();
        writer.join().await.unwrap();
        system.world.disk(full).set_faults(DiskFaults::default());
    });
}

#[test]
fn a_write_is_refused_once_the_only_third_worker_with_room_is_down_for_all() {
    transcript(async |system| {
        let (writer, full, unheard) = leave_no_third_worker_in_sight(&system).await;
        system.world.pause(unheard);
        let writer = on(system.gateway(0).host(), writer.commit());
        let outcome = timeout(Duration::from_secs(5), writer.join()).await.unwrap();
        assert_eq!(outcome, Err(TransactionError::DiskFull(full)));
        system.world.disk(full).set_faults(DiskFaults::default());
    });
}

#[test]
fn a_write_that_locks_first_is_told_that_no_third_worker_has_room() {
    transcript(async |system| {
        system.open(0..10).await;
        let slice = system.slice_of(1);
        system.world.kill(slice.fallback);
        let others = (0..WORKERS).map(WorkerId).filter(|it| *it != slice.primary);
        let disks = Vec::from_iter(others.map(|it| system.world.disk(it)));
        let full = DiskFaults { capacity_bytes: 0, ..DiskFaults::default() };
        disks.iter().for_each(|disk| disk.set_faults(full.clone()));
        sleep(Duration::from_secs(5)).await;
        let began = Instant::now();
        assert_eq!(sqlstate(add_and_commit(system.begin(0).await, vec![(1, 1)]).await), "53100");
        let mut writer = system.begin(0).await;
        let locked = writer.lock_where(&accounts(), &in_branch(1), LockMode::Exclusive).await;
        assert_eq!(sqlstate(locked), "53100");
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
        drop(writer);
        assert_eq!(system.balances(&[1]).await, [100]);

        disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
        sleep(Duration::from_secs(5)).await;
        add_and_commit(system.begin(0).await, vec![(1, 1)]).await.unwrap();
    });
}

#[test]
fn a_survivor_that_wakes_does_not_refuse_a_write_for_disks_that_have_room_again() {
    transcript(async |system| {
        system.open(0..10).await;
        let slice = system.slice_of(1);
        system.world.kill(slice.fallback);
        let others = (0..WORKERS).map(WorkerId).filter(|it| *it != slice.primary);
        let disks = Vec::from_iter(others.map(|it| system.world.disk(it)));
        let full = DiskFaults { capacity_bytes: 0, ..DiskFaults::default() };
        disks.iter().for_each(|disk| disk.set_faults(full.clone()));
        sleep(Duration::from_secs(5)).await;
        system.world.pause(slice.primary);
        disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
        sleep(Duration::from_secs(20)).await;
        let writer = system.spawn(0, |writer| add_and_commit(writer, vec![(1, 1)]));
        sleep(Duration::from_millis(100)).await;
        system.world.resume(slice.primary);
        writer.join().await.expect("the write is refused");
    });
}
