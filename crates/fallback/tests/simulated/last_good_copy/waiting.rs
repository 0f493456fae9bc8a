//! Requests wait for a slow takeover for as long as it gets further.

use std::time::Duration;

use tokio::time::sleep;
use understudy_fallback::Settings;
use understudy_host::TAKEOVER_TIMEOUT;
use understudy_host::simulated::Scheduling;
use understudy_placement::{Epoch, NodeId};

use super::{A, B, C, SLICE, fold_a_file, idle, idle_with, stored};
use crate::ledger::{FILES_KEPT, Line};
use crate::system::{System, milliseconds, seconds, small_settings};

impl System {
    /// Restarts `B` out of the other workers' reach. Each of its computations takes `step`.
    async fn boot_slow_and_apart(&self, step: Duration) {
        let step_ms = step.as_millis() as u64;
        for other in [A, C] {
            self.world.cut_one_way(B, other);
            self.world.cut_one_way(other, B);
        }
        self.world.set_scheduling(Scheduling { late_percent: 0, compute_ms: step_ms..=step_ms });
        self.boot(B);
        self.world.set_scheduling(Scheduling::default());
        while self.worker(B).is_none() {
            sleep(seconds(1)).await;
        }
    }
}

/// A long transaction is open. Before it a compaction has replaced a file, or else one is damaged.
fn assert_requests_wait_for_a_long_trial(needs_snapshot: bool, ends_whole: bool) {
    let settings = Settings { missed_change_budget: 64 << 20, ..small_settings() };
    idle_with(3, settings, async |system| {
        fold_a_file(&system, needs_snapshot).await;
        for number in (1..=FILES_KEPT).filter(|_| ends_whole) {
            system.add_file(number).await;
        }
        let earlier = system.files(A);
        let last = system.add_file(FILES_KEPT + 1).await;
        for _ in 0..40 {
            let line = Line { number: 3, file: None, padding: vec![7; 50_000].into() };
            let ticket = system.copy_on(A).primary(Epoch::default()).unwrap().append(line);
            system.copy_on(A).committed(ticket).await.unwrap();
        }
        sleep(seconds(10)).await;
        let files = if ends_whole { system.files(A) } else { earlier };
        if !ends_whole {
            system.world.disk(C).flip_bit(&stored(&last), 99);
        }
        system.world.kill(A);
        system.world.set_reply_rate(150_000);
        system.boot(B);
        sleep(seconds(1)).await;
        let took = system.assert_requests_wait().await;
        // The end of the record is read for the trial, and again if it is then followed.
        let readings = if ends_whole { 2 } else { 1 };
        assert!(took > readings * TAKEOVER_TIMEOUT, "it took only {took:?}");
        assert_eq!(system.files(B), files);
    });
}

#[test]
fn requests_wait_while_the_end_of_a_long_record_is_tried() {
    assert_requests_wait_for_a_long_trial(true, true);
}

#[test]
fn a_record_that_was_tried_from_its_snapshot_is_not_tried_again() {
    assert_requests_wait_for_a_long_trial(false, true);
}

#[test]
fn requests_wait_while_a_long_record_that_ends_in_damage_is_tried() {
    assert_requests_wait_for_a_long_trial(true, false);
}

#[test]
fn requests_wait_for_a_takeover_whose_every_step_is_slow() {
    for is_last_damaged in [false, true] {
        idle(3, async |system| {
            fold_a_file(&system, true).await;
            system.boot_slow_and_apart(TAKEOVER_TIMEOUT + seconds(1)).await;
            let files = system.files(A);
            if is_last_damaged {
                system.world.disk(C).flip_bit(&stored(&system.add_file(1).await), 99);
            }
            system.world.kill(A);
            system.world.heal();
            let took = system.assert_requests_wait().await;
            assert!(took > 2 * TAKEOVER_TIMEOUT, "it took only {took:?}");
            assert_eq!(system.files(B), files);
        });
    }
}

/// Each attempt fetches the damaged file again.
#[test]
fn requests_do_not_wait_for_slow_attempts_that_get_no_further() {
    idle(3, async |system| {
        let needed = fold_a_file(&system, false).await;
        system.commit_without_a_file().await;
        system.boot_slow_and_apart(seconds(2)).await;
        system.world.disk(C).flip_bit(&stored(&needed), 99);
        system.world.kill(A);
        system.world.heal();
        let observer = system.hosts.lock()[&C].clone();
        for tenth in 0..900 {
            let is_down = observer.is_slice_down(&system.council().map(), SLICE);
            assert!(is_down || tenth < 600, "not refused after {} s", tenth / 10);
            sleep(milliseconds(100)).await;
        }
    });
}

/// It runs for a twentieth of the time, and is never silent for long enough to count as down.
#[test]
fn requests_wait_for_a_takeover_by_a_worker_that_is_mostly_paused() {
    idle(3, async |system| {
        fold_a_file(&system, true).await;
        system.boot_slow_and_apart(milliseconds(100)).await;
        system.world.kill(A);
        system.world.heal();
        let throttle = async {
            loop {
                system.world.pause(B);
                sleep(milliseconds(2_850)).await;
                system.world.resume(B);
                sleep(milliseconds(150)).await;
            }
        };
        tokio::select! {
            biased;
            took = system.assert_requests_wait() => assert!(took > TAKEOVER_TIMEOUT),
            () = throttle => {}
        }
        system.world.resume(B);
    });
}

/// A worker that seems stuck answers no pings, unless it is taking over.
#[test]
fn requests_wait_for_a_takeover_that_holds_the_workers_thread() {
    idle(3, async |system| {
        fold_a_file(&system, true).await;
        system.boot_slow_and_apart(TAKEOVER_TIMEOUT).await;
        system.world.kill(A);
        system.world.heal();
        let hold = async {
            sleep(seconds(5)).await;
            system.world.hold(B);
            sleep(seconds(30)).await;
            system.world.resume(B);
        };
        let (took, ()) = tokio::join!(system.assert_requests_wait(), hold);
        assert!(took > seconds(35), "it took only {took:?}");
    });
}

#[test]
fn requests_do_not_wait_for_a_last_copy_whose_thread_is_stuck() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(5)).await;
        let observer = system.world.boot(NodeId::Operator);
        system.world.hold(A);
        for tenth in 0..200 {
            let is_down = observer.is_slice_down(&system.council().map(), SLICE);
            assert!(is_down || tenth < 150, "not refused after {} s", tenth / 10);
            assert!(!is_down || tenth > 80, "refused after {} s", tenth / 10);
            sleep(milliseconds(100)).await;
        }
        system.world.resume(A);
    });
}
