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

/// The calls for timestamps that are under way. One may be overtaken by any number of later ones.
#[derive(Default)]
pub(super) struct TimestampCalls {
    newest: Mutex<Timestamp>,
    /// For each, the newest timestamp that had come when it began. Its own will be above that.
    floors: Holds,
}

impl TimestampCalls {
    /// Keep the result until the call's timestamps have come.
    pub fn begin(&self) -> Hold {
        self.floors.hold(*self.newest.lock())
    }

    pub fn note(&self, timestamp: Timestamp) {
        let mut newest = self.newest.lock();
        *newest = timestamp.max(*newest);
    }

    /// No timestamp that has yet to come is below this.
    pub fn least_to_come(&self) -> Timestamp {
        let newest = self.newest.lock();
        self.floors.oldest().unwrap_or(*newest)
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
