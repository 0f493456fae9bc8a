//! What the catalog's entries held before they were changed, so that an incremental backup can give
//! the catalog of any time that it covers.
//!
//! These are before-images, in the order of their decisions. The catalog at a timestamp is any
//! later catalog with the changes since then undone. Temporary relations are in no backup, and
//! would crowd out the rest, so their entries are left out.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

use super::State;
use crate::{CatalogChange, CatalogEntry};

/// Every snapshot of the council's state holds all of them, so few are kept unless a backup is
/// waiting for them.
const MAX_BYTES: usize = 4 << 20;
pub const MAX_HELD_BYTES: usize = 32 << 20;

/// What a key of the catalog had until a commit changed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Superseded {
    /// The key that was set or removed.
    pub key: String,
    /// `None` if that commit made the entry.
    pub entry: Option<CatalogEntry>,
    /// If the entry is the origin of a [counter](crate::Counter), how much was leased from it.
    pub leased: u64,
    /// When the commit was decided.
    pub until: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CatalogHistory {
    /// It has every change after this.
    pub known_from: Timestamp,
    changes: VecDeque<Superseded>,
    bytes: usize,
}

impl Superseded {
    /// Roughly, in memory.
    fn bytes(&self) -> usize {
        96 + self.key.len() + self.entry.as_ref().map_or(0, |entry| entry.value.bytes().len())
    }
}

impl CatalogHistory {
    pub fn after(known_from: Timestamp) -> CatalogHistory {
        CatalogHistory { known_from, changes: VecDeque::new(), bytes: 0 }
    }

    fn push(&mut self, change: Superseded) {
        self.bytes += change.bytes();
        self.changes.push_back(change);
    }

    pub fn since(&self, after: Timestamp) -> impl Iterator<Item = &Superseded> {
        self.changes.range(self.changes.partition_point(|it| it.until <= after)..)
    }

    /// Forgets the changes up to `horizon`, and more if there are too many. A backup needs those
    /// after `held_from`.
    pub fn trim(&mut self, horizon: Timestamp, held_from: Timestamp) {
        while let Some(oldest) = self.changes.pop_front_if(|it| {
            let allowed = if it.until > held_from { MAX_HELD_BYTES } else { MAX_BYTES };
            it.until <= horizon || self.bytes > allowed
        }) {
            self.bytes -= oldest.bytes();
            self.known_from = oldest.until;
        }
    }
}

impl State {
    /// Call it before the catalog gets the changes, which are decided at `until`.
    pub(super) fn note_superseded(&mut self, changes: &[CatalogChange], until: Timestamp) {
        let is_wanted = !changes.is_empty() && !self.history.retention.is_zero();
        let Some(kept) = self.history.catalog.as_mut().filter(|_| is_wanted) else { return };
        for CatalogChange { key, entry, is_temporary, .. } in changes {
            let before = self.catalog.latest().get(key);
            if before != entry.as_ref() && !is_temporary && !key.starts_with(CatalogChange::DATED) {
                let leased = before.map_or(0, |entry| self.counters.leased(key, &entry.value));
                kept.push(Superseded { key: key.clone(), entry: before.cloned(), leased, until });
            }
        }
        self.history.trim_catalog();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_bounded_and_says_how_far_back_it_reaches() {
        let mut history = CatalogHistory::after(Timestamp(0));
        for until in (1..=100).map(Timestamp) {
            let entry = Some(CatalogEntry { value: vec![0; 1_000_000].into(), table: None });
            history.push(Superseded { key: String::new(), entry, leased: 0, until });
        }
        for (horizon, held_from, known_from) in [(0, 0, 67), (0, 80, 80), (0, 99, 96), (98, 99, 98)]
        {
            history.trim(Timestamp(horizon), Timestamp(held_from));
            assert_eq!(history.known_from, Timestamp(known_from));
            assert_eq!(history.since(Timestamp(0)).count() as u64, 100 - known_from);
        }
    }
}
