//! Lets the entries of one call to many slices share one sync on each worker.
//!
//! Such a call reaches a worker in several messages: the caller's own, and one from each primary
//! whose standby the worker is. Syncing for each in turn would cost several syncs, one after
//! another, and the caller waits for the last in any case. So the caller says how many entries each
//! worker will log, and the worker holds its sync until it has them all.
//!
//! This decides only when a sync begins. A held entry is a lazy one, so if the rest of its group
//! never comes it is synced a few milliseconds late.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use understudy_placement::{Roles, WorkerId};

/// Older groups are forgotten. Those are the ones that will never be complete.
const MAX_INCOMPLETE: usize = 256;

/// Tells a slice's two workers how many entries each will log for a call, this one included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncGroup {
    pub(crate) call: u32,
    pub(crate) on_primary: u32,
    pub(crate) on_standby: u32,
}

impl SyncGroup {
    /// For an entry whose sync waits for no other.
    pub const ALONE: SyncGroup = SyncGroup { call: 0, on_primary: 1, on_standby: 1 };
}

/// The groups of one call, as its caller works them out. By default each entry is alone.
#[derive(Default)]
pub struct SyncGroups {
    call: u32,
    entries: BTreeMap<WorkerId, u32>,
}

impl SyncGroups {
    /// For a call that logs and syncs one entry on each of these slices. `call` should be random.
    pub fn of<'r>(call: u32, slices: impl Iterator<Item = &'r Roles>) -> SyncGroups {
        let mut entries = BTreeMap::new();
        slices.flat_map(Roles::copies).for_each(|it| *entries.entry(it.worker).or_default() += 1);
        SyncGroups { call, entries }
    }

    /// What goes with the request to one of those slices.
    pub fn of_slice(&self, roles: &Roles) -> SyncGroup {
        let on = |worker| self.entries.get(&worker).copied().unwrap_or(0);
        let on_standby = roles.standby.map_or(0, |standby| on(standby.worker));
        SyncGroup { call: self.call, on_primary: on(roles.acting.worker), on_standby }
    }
}

/// The groups of which a worker has logged only some entries.
#[derive(Default)]
pub struct IncompleteGroups {
    /// Each call, and how many of its entries have come.
    arrived: VecDeque<(u32, u32)>,
    /// The last record of the worker's log whose sync has been held.
    pub last_held: u64,
}

impl IncompleteGroups {
    /// Counts one of a call's `size` entries, and says whether it was the last.
    pub fn count(&mut self, call: u32, size: u32) -> bool {
        let known = self.arrived.iter().rposition(|(other, _)| *other == call);
        let earlier = known.and_then(|nth| self.arrived.remove(nth)).map_or(0, |(_, count)| count);
        if earlier + 1 >= size {
            return true;
        }
        if self.arrived.len() == MAX_INCOMPLETE {
            self.arrived.pop_front();
        }
        self.arrived.push_back((call, earlier + 1));
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_counted_apart_and_those_that_never_complete_are_forgotten() {
        let mut groups = IncompleteGroups::default();
        assert!((1..1_000).all(|call| !groups.count(call, 2)));
        assert_eq!(groups.arrived.len(), MAX_INCOMPLETE);
        let arrivals = [(5_000, 3), (6_000, 2), (0, 0), (5_000, 3), (6_000, 2), (5_000, 3)];
        let completed = arrivals.map(|(call, size)| groups.count(call, size));
        assert_eq!(completed, [false, false, true, false, true, true]);
    }
}
