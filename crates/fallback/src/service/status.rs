//! What a worker says about itself.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::SliceId;

use crate::copy::progress::ProgressMeter;
use crate::machine::{Machine, Role};
use crate::service::Fallback;

/// The state of replication on one worker, as operators see it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Every copy on this worker is current, so any peer may now die.
    pub serving: bool,
    /// How many slices the layout gives this worker a copy of.
    pub copies: usize,
    /// How many of those copies may answer reads.
    pub current_copies: usize,
    /// How many of them are acting primaries.
    pub acting_copies: usize,
    /// The size of the missed-change records that it keeps for its absent peers.
    pub missed_change_bytes: u64,
    /// The missed-change records that it stores for other workers, with their files.
    pub third_copy_bytes: u64,
    /// The slices whose latest commits are on this worker's disk and no other that is up.
    pub slices_on_one_disk: Vec<SliceId>,
    /// The size of its write-ahead log on disk.
    pub log_bytes: u64,
    /// How often one of its copies has been left alone by a failover.
    pub failovers: u64,
    /// Present until the worker is serving.
    pub catch_up: Option<Progress>,
}

/// How far a worker has got in catching up, over all its copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The entries, snapshots and files that it has fetched so far.
    pub copied_bytes: u64,
    /// That, and what is known to be left. It grows as copies find out what they lack.
    pub total_bytes: u64,
    /// An estimate from the rate so far. It is absent until every stale copy has begun.
    pub time_left: Option<Duration>,
}

impl<M: Machine> Fallback<M> {
    /// Describes the worker. It takes no slice's lock, so it answers even if one is stuck.
    pub fn status(&self) -> Status {
        let copies: Vec<_> =
            self.copies().map(|copy| (*copy.role.borrow(), *copy.progress.lock())).collect();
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
    let stale =
        || copies.iter().filter(|(role, _)| *role == Role::Stale).map(|(_, progress)| progress);
    let copied_bytes: u64 = copies.iter().map(|(_, progress)| progress.copied_bytes).sum();
    let bytes_left: u64 = stale().map(|progress| progress.bytes_left).sum();
    let elapsed = stale().map(ProgressMeter::elapsed).max().unwrap_or_default();
    let is_known = copied_bytes > 0 && stale().all(|progress| progress.began.is_some());
    let time_left = is_known.then(|| elapsed.mul_f64(bytes_left as f64 / copied_bytes as f64));
    Progress { copied_bytes, total_bytes: copied_bytes + bytes_left, time_left }
}
