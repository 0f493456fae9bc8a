//! What a worker says about itself.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::SliceId;

use crate::copy::progress::ProgressMeter;
use crate::machine::{Machine, Role};
use crate::service::Fallback;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Every copy on this worker is current, so any peer may now die.
    pub serving: bool,
    pub copies: usize,
    pub current_copies: usize,
    pub acting_copies: usize,
    pub missed_change_bytes: u64,
    /// The missed-change records that it stores for other workers, with their files.
    pub third_copy_bytes: u64,
    /// The slices whose latest commits are on this worker's disk and no other.
    pub slices_on_one_disk: Vec<SliceId>,
    pub log_bytes: u64,
    /// How often one of its copies has been left alone by a failover.
    pub failovers: u64,
    /// Present until the worker is serving.
    pub catch_up: Option<Progress>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub time_left: Option<Duration>,
}

impl<M: Machine> Fallback<M> {
    /// Takes no slice's lock.
    pub fn status(&self) -> Status {
        let copies: Vec<_> = self.copies().map(|copy| (*copy.role.borrow(), *copy.progress.lock())).collect();
        let count = |role| copies.iter().filter(|(held, _)| *held == role).count();
        let serving = count(Role::Stale) == 0;
        Status {
            serving,
            copies: copies.len(),
            current_copies: copies.len() - count(Role::Stale),
            acting_copies: count(Role::Acting),
            missed_change_bytes: self.local.node.missed_change_budget.used(),
            third_copy_bytes: self.local.node.third_copies.lock().bytes(),
            slices_on_one_disk: self
                .copies()
                .filter(|it| it.published.borrow().on_one_disk)
                .map(|it| it.slice())
                .collect(),
            log_bytes: self.local.node.log.files.bytes(),
            failovers: self.local.node.failovers.load(Relaxed),
            catch_up: (!serving).then(|| progress(&copies)),
        }
    }
}

fn progress(copies: &[(Role, ProgressMeter)]) -> Progress {
    let stale = || copies.iter().filter(|(role, _)| *role == Role::Stale).map(|(_, progress)| progress);
    let copied_bytes: u64 = copies.iter().map(|(_, progress)| progress.copied_bytes).sum();
    let bytes_left: u64 = stale().map(|progress| progress.bytes_left).sum();
    let elapsed = stale().map(ProgressMeter::elapsed).max().unwrap_or_default();
    let is_known = copied_bytes > 0 && stale().all(|progress| progress.began.is_some());
    let time_left = is_known.then(|| elapsed.mul_f64(bytes_left as f64 / copied_bytes as f64));
    Progress { copied_bytes, total_bytes: copied_bytes + bytes_left, time_left }
}
