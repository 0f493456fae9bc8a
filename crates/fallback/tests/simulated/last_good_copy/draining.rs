//! A worker is not drained or moved while it has something that no other has.

use tokio::time::sleep;
use understudy_fallback::{DrainError, Role, Settings};
use understudy_host::simulated::{DiskFaults, DiskImage};
use understudy_placement::Layout;

use super::{A, B, SLICE, idle};
use crate::system::{milliseconds, run_with, seconds};

#[test]
fn a_restarted_worker_with_the_only_current_copy_is_not_drained() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        system.boot(A);
        while system.worker(A).is_none() {
            sleep(milliseconds(1)).await;
        }
        assert_eq!(system.role_of(A), Role::Stale);
        assert!(system.worker(A).unwrap().drain().await.is_err());
    });
}

#[test]
fn an_evicted_worker_whose_survivor_is_lost_is_not_drained() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        system.world.kill(A);
        system.boot(B);
        while system.worker(B).is_none() {
            sleep(milliseconds(1)).await;
        }
        assert!(system.worker(B).unwrap().drain().await.is_err());
    });
}

#[test]
fn a_third_worker_whose_survivor_is_lost_is_not_drained() {
    run_with(1, Layout::even(4, 2).unwrap(), Settings::default(), async |system| {
        system.world.kill(B);
        sleep(seconds(3)).await;
        let third = system.third_worker(SLICE).await;
        system.world.kill(A);
        let outcome = system.worker(third).unwrap().drain().await;
        assert!(matches!(outcome, Err(DrainError::SurvivorIsLost { .. })), "{outcome:?}");
    });
}

#[test]
fn a_third_worker_that_is_to_move_waits_until_another_has_its_record() {
    run_with(1, Layout::even(4, 2).unwrap(), Settings::default(), async |system| {
        system.stop_writing();
        system.world.kill(B);
        sleep(seconds(3)).await;
        system.compact(A).await;
        let (third, files) = (system.third_worker(SLICE).await, system.files(A));
        let next = system.layout.slices_on(third).next().unwrap().peer_of(third);
        let slow = DiskFaults { sync_ms: 100..=100, ..DiskFaults::default() };
        system.world.disk(next).set_faults(slow);
        system.worker(third).unwrap().drain_for_move().await.unwrap();
        for lost in [third, A] {
            system.world.kill(lost);
            system.world.disk(lost).restore(DiskImage::default());
        }
        [A, B, third].into_iter().for_each(|worker| system.boot(worker));
        system.assert_both_have(&files).await;
    });
}
