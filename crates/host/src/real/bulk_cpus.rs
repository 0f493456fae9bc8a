//! Keeps bulk writes to a subset of the cores while short requests are being served.
//!
//! A low priority is not enough. A batch still fills every core, so a short request never finds an
//! idle one, and it shares caches and memory with the batch wherever it runs. Every worker of a
//! machine chooses the same cores, so the kernel does the pacing, and the work of a worker that
//! dies is spread over the same cores.
//!
//! A machine that is starved is exempt. The whole write waits for it, and its reads have gone to
//! other copies.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;

/// The set has one in this many of the cores.
const SHARE: usize = 2;
/// This long after the last short request, bulk writes have the whole machine again.
const QUIET_AFTER: Duration = Duration::from_millis(200);
/// Below this [speed](crate::Speeds) a machine has left most of its reads to healthy peers.
const STARVED_BELOW: f32 = 0.62;

thread_local! {
    static IS_CORNERED: Cell<bool> = const { Cell::new(false) };
}

pub struct BulkCpuSet {
    began: Instant,
    wanted_until_micros: AtomicU64,
    is_starved: AtomicBool,
}

impl BulkCpuSet {
    pub fn new() -> BulkCpuSet {
        let (wanted_until_micros, is_starved) = Default::default();
        BulkCpuSet { began: Instant::now(), wanted_until_micros, is_starved }
    }

    pub fn note_speed(&self, speed: f32) {
        self.is_starved.store(speed < STARVED_BELOW, Relaxed);
    }

    pub fn note_short_request(&self) {
        self.wanted_until_micros
            .store((self.began.elapsed() + QUIET_AFTER).as_micros() as u64, Relaxed);
    }

    /// In the bulk CPU set, steps take turns. Side by side they would all end together, and their
    /// files would reach the network and the disk at once. A step may wait for its node's disk, so
    /// each node has a `turn` of its own.
    pub fn run(&self, turn: &Mutex<()>, step: impl FnOnce()) {
        self.make_way();
        let _turn = IS_CORNERED.get().then(|| turn.lock());
        step();
    }

    /// Moves the calling thread into the bulk CPU set, or out of it.
    pub fn make_way(&self) {
        let is_wanted = (self.began.elapsed().as_micros() as u64)
            < self.wanted_until_micros.load(Relaxed)
            && !self.is_starved.load(Relaxed);
        if IS_CORNERED.replace(is_wanted) != is_wanted {
            keep_to_last_cores(if is_wanted { SHARE } else { 1 });
        }
    }
}

/// For a new thread, which would otherwise stay in the bulk CPU set if the thread that started it
/// was there.
pub fn leave() {
    keep_to_last_cores(1);
}

/// One in `share` of those that the process's first thread may use. A failure costs only time.
fn keep_to_last_cores(share: usize) {
    let Ok(mut cores) = sched_getaffinity(Pid::this()) else { return };
    let allowed: Vec<usize> =
        (0..CpuSet::count()).filter(|&core| cores.is_set(core) == Ok(true)).collect();
    for &core in &allowed[..allowed.len() - allowed.len().div_ceil(share)] {
        _ = cores.unset(core);
    }
    _ = sched_setaffinity(Pid::from_raw(0), &cores);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_work_has_every_core_unless_others_want_them() {
        let cores = || {
            let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap();
            (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).count()
        };
        let (bulk_cpus, all) = (BulkCpuSet::new(), cores());
        let on_another_thread = move || {
            bulk_cpus.make_way();
            assert_eq!(cores(), all);
            bulk_cpus.wanted_until_micros.store(u64::MAX, Relaxed);
            bulk_cpus.make_way();
            assert_eq!(cores(), all.div_ceil(SHARE));
            for (speed, expected) in [(0.5, all), (0.9, all.div_ceil(SHARE))] {
                bulk_cpus.note_speed(speed);
                bulk_cpus.make_way();
                assert_eq!(cores(), expected);
            }
            bulk_cpus.note_short_request();
            std::thread::sleep(QUIET_AFTER);
            bulk_cpus.make_way();
            assert_eq!(cores(), all);
        };
        std::thread::spawn(on_another_thread).join().unwrap();
    }
}
