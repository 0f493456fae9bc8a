//! What a worker says about itself.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use understudy_placement::SliceId;

use crate::{Fallback, Machine, Role};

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

/// Measures one copy's catch-up.
#[derive(Clone, Copy, Default)]
pub struct ProgressMeter {
    /// When there was first something to copy.
    began: Option<Instant>,
    copied_bytes: u64,
    bytes_left: u64,
}

impl ProgressMeter {
    pub fn restart(&mut self) {
        *self = ProgressMeter::default();
    }

    pub fn expect(&mut self, bytes_left: u64) {
        self.began.get_or_insert_with(Instant::now);
        self.bytes_left = bytes_left;
    }

    pub fn advance(&mut self, bytes: u64) {
        self.copied_bytes += bytes;
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
    }

    pub fn elapsed(&self) -> Duration {
        self.began.map_or(Duration::ZERO, |began| began.elapsed())
    }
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
            missed_change_bytes: self.node.missed_change_budget.used(),
            third_copy_bytes: self.node.third_copies.lock().bytes(),
            slices_on_one_disk: self
                .copies()
                .filter(|it| it.published.borrow().on_one_disk)
                .map(|it| it.slice())
                .collect(),
            log_bytes: self.node.log.files.bytes(),
            failovers: self.node.failovers.load(Relaxed),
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
