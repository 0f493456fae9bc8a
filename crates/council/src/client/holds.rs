//! The snapshots that a gateway still reads at.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use understudy_placement::Timestamp;

#[derive(Clone, Debug, Default)]
pub(super) struct Holds(Arc<Mutex<BTreeMap<Timestamp, usize>>>);

/// Keeps the horizon at or below a snapshot until it is dropped.
#[derive(Debug)]
pub struct Hold {
    holds: Holds,
    snapshot: Timestamp,
}

impl Holds {
    pub fn hold(&self, snapshot: Timestamp) -> Hold {
        *self.0.lock().entry(snapshot).or_default() += 1;
        Hold { holds: self.clone(), snapshot }
    }

    pub fn oldest(&self) -> Option<Timestamp> {
        self.0.lock().keys().next().copied()
    }
}

impl Hold {
    /// The snapshot that is held.
    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Entry::Occupied(mut holders) = self.holds.0.lock().entry(self.snapshot) {
            *holders.get_mut() -= 1;
            if *holders.get() == 0 {
                holders.remove();
            }
        }
    }
}
