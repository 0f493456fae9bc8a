//! The workers that are kept out of their slices although they run.
//!
//! A worker on a lossy or flapping machine catches up within moments of being evicted. If it were
//! let back in, every commit would wait for it again. So the council quarantines it: its peers
//! carry on without it, and take it back only once it has been released.
//!
//! Safety does not depend on any of this. A quarantined worker that has the only current copy of a
//! slice goes on serving it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_placement::WorkerId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Quarantine {
    /// Counts the changes, so that updates may arrive in any order.
    pub version: u64,
    pub workers: BTreeSet<WorkerId>,
}

impl Quarantine {
    pub fn set(&mut self, workers: Vec<WorkerId>, quarantined: bool) {
        for worker in workers {
            let changed = if quarantined {
                self.workers.insert(worker)
            } else {
                self.workers.remove(&worker)
            };
            self.version += u64::from(changed);
        }
    }
}
