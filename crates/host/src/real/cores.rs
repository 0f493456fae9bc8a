//! Keeping each worker's protocol threads on cores of their own.
//!
//! On a busy machine Linux stops looking for an idle core when it wakes a thread, and tends to put it beside its
//! waker. Two workers' threads then wait for each other while a report has a core to itself.

use std::sync::OnceLock;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// What the process was given, once some of its threads have been confined.
static ALL: OnceLock<(CpuSet, usize)> = OnceLock::new();

/// How many the process may use, whichever thread asks.
pub fn cores() -> usize {
    ALL.get().map_or_else(|| std::thread::available_parallelism().map_or(1, usize::from), |(_, count)| *count)
}

/// Confines the calling thread, and those that it starts, to the `nth` of so many equal `shares` of the cores. A
/// failure costs only time.
pub fn confine(nth: usize, shares: usize) {
    let (Ok(all), count) = (sched_getaffinity(THIS_THREAD), cores()) else { return };
    let allowed: Vec<_> = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true)).collect();
    let mut share = CpuSet::new();
    for &core in &allowed[nth * allowed.len() / shares..(nth + 1) * allowed.len() / shares] {
        _ = share.set(core);
    }
    ALL.get_or_init(|| (all, count));
    _ = sched_setaffinity(THIS_THREAD, &share);
}

/// Gives the calling thread every core again.
pub(super) fn roam() {
    if let Some((all, _)) = ALL.get() {
        _ = sched_setaffinity(THIS_THREAD, all);
    }
}
