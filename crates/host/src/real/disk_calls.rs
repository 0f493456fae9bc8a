//! The calls that a disk has yet to answer. A hung disk reports no error, so their age is the only
//! sign of it.
//!
//! The heartbeats' thread reads this while threads of any priority write it, so it has no lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::DOWN_AFTER;

/// Further calls go unrecorded. If so many are waiting, the oldest is among the recorded ones.
const SLOTS: usize = 128;
/// Linux numbers threads below 2^22.
const THREAD_BITS: u32 = 22;
/// A younger call is not worth the look at its thread.
const SLOW_CALL: Duration = Duration::from_millis(100);

thread_local! {
    static THREAD: u64 = nix::unistd::gettid().as_raw() as u64;
}

pub struct DiskCalls {
    origin: Instant,
    /// Each is zero, or holds the millisecond at which a call began, and its thread in the low
    /// bits.
    slots: [AtomicU64; SLOTS],
    /// The record of the last call that was seen asleep after [`DOWN_AFTER`]. It counts until it
    /// returns, even if its thread wakes now and then to try the device again.
    hung: AtomicU64,
}

struct Claim<'a>(&'a AtomicU64);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.store(0, Relaxed);
    }
}

impl DiskCalls {
    pub fn new() -> DiskCalls {
        let slots = [const { AtomicU64::new(0) }; SLOTS];
        DiskCalls { origin: Instant::now(), slots, hung: AtomicU64::new(0) }
    }

    pub fn timed<T>(&self, call: impl FnOnce() -> T) -> T {
        let thread = THREAD.with(|thread| *thread);
        let record = (self.origin.elapsed().as_millis() as u64) << THREAD_BITS | thread;
        let mut slots = (0..SLOTS).map(|step| &self.slots[(thread as usize + step) % SLOTS]);
        let claimed = slots.find(|slot| slot.compare_exchange(0, record, Relaxed, Relaxed).is_ok());
        let _claim = claimed.map(Claim);
        call()
    }

    pub fn longest_wait(&self) -> Duration {
        let now = self.origin.elapsed();
        let wait = |slot: &AtomicU64| {
            let record = Some(slot.load(Relaxed)).filter(|record| *record != 0)?;
            let age = now.saturating_sub(Duration::from_millis(record >> THREAD_BITS));
            let is_waiting = age >= SLOW_CALL
                && (self.hung.load(Relaxed) == record || !is_runnable(record % (1 << THREAD_BITS)))
                && slot.load(Relaxed) == record;
            if is_waiting && age >= DOWN_AFTER {
                self.hung.store(record, Relaxed);
            }
            is_waiting.then_some(age)
        };
        self.slots.iter().filter_map(wait).max().unwrap_or_default()
    }
}

/// A thread that was starved or paused in the middle of a call is waiting for the processor, and
/// not for the disk.
fn is_runnable(thread: u64) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread}/stat"));
    status.is_ok_and(|it| it.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with('R')))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_whose_thread_sleeps_is_held_against_the_disk() {
        let calls = DiskCalls::new();
        calls.timed(|| {
            std::thread::sleep(2 * SLOW_CALL);
            assert_eq!(calls.longest_wait(), Duration::ZERO, "this thread is running");
            std::thread::scope(|scope| {
                scope.spawn(|| while calls.longest_wait() < 2 * SLOW_CALL {});
            });
        });
        assert!(calls.slots.iter().all(|slot| slot.load(Relaxed) == 0));
    }

    #[test]
    fn a_call_that_has_hung_counts_until_it_returns() {
        let calls = DiskCalls::new();
        calls.timed(|| {
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    while calls.longest_wait() < DOWN_AFTER {
                        std::thread::sleep(SLOW_CALL);
                    }
                });
            });
            assert!(calls.longest_wait() >= DOWN_AFTER, "although this thread is running");
        });
        assert_eq!(calls.longest_wait(), Duration::ZERO);
    }
}
