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
use super::definitions::{Definitions, Kept};
use crate::{CatalogChange, CatalogEntry};

/// Every snapshot of the council's state holds all of them, so only this fraction of the history's
/// [room](super::History::room) is spent on them, unless a backup is waiting for them.
const UNHELD_FRACTION: u64 = 8;
/// A backup saves each definition whole. Counted so, they may take this many times their memory.
const TIMES_IN_A_BACKUP: u64 = 4;
/// What they may take however small the room is.
const LEAST_BYTES: u64 = 4 << 20;
pub const LEAST_HELD_BYTES: u64 = 32 << 20;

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

/// A [`Superseded`], as it is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packed {
    key: String,
    entry: Option<Kept>,
    leased: u64,
    until: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CatalogHistory {
    /// It has every change after this.
    pub known_from: Timestamp,
    #[serde(deserialize_with = "crate::old_formats::packed")]
    changes: VecDeque<Packed>,
    /// What those would take if each were whole.
    bytes: usize,
    /// `None` until the room has been set, as for the former tables.
    #[serde(deserialize_with = "crate::old_formats::absent_before_room")]
    definitions: Option<Definitions>,
}

impl From<Superseded> for Packed {
    fn from(Superseded { key, entry, leased, until }: Superseded) -> Packed {
        Packed { key, entry: entry.map(Kept::Whole), leased, until }
    }
}

impl Packed {
    const OVERHEAD_BYTES: usize = 96;

    fn whole_bytes(&self) -> usize {
        Packed::OVERHEAD_BYTES + self.key.len() + self.entry.as_ref().map_or(0, Kept::len)
    }

    fn share(&mut self, definitions: &mut Definitions) {
        if let Some(kept) = &mut self.entry {
            *kept = definitions.keep(&self.key, Definitions::entry(None, kept));
        }
    }
}

impl CatalogHistory {
    pub fn after(known_from: Timestamp) -> CatalogHistory {
        CatalogHistory { known_from, changes: VecDeque::new(), bytes: 0, definitions: None }
    }

    pub fn share_definitions(&mut self) {
        if self.definitions.is_none() {
            let definitions = self.definitions.insert(Definitions::default());
            self.changes.iter_mut().for_each(|change| change.share(definitions));
        }
    }

    fn push(&mut self, change: Superseded) {
        let mut change = Packed::from(change);
        self.bytes += change.whole_bytes();
        self.definitions.iter_mut().for_each(|definitions| change.share(definitions));
        self.changes.push_back(change);
    }

    /// A copy of the changes after a timestamp, which is good only for [`unpack`](Self::unpack).
    pub fn since(&self, after: Timestamp) -> CatalogHistory {
        let later = self.changes.range(self.changes.partition_point(|it| it.until <= after)..);
        let entries = later.clone().filter_map(|change| change.entry.as_ref());
        let definitions = self.definitions.as_ref().map(|it| it.excerpt(entries));
        CatalogHistory { changes: later.cloned().collect(), definitions, ..Self::after(after) }
    }

    pub fn unpack(self) -> impl Iterator<Item = Superseded> {
        self.changes.into_iter().map(move |Packed { key, entry, leased, until }| {
            let entry = entry.map(|kept| Definitions::entry(self.definitions.as_ref(), &kept));
            Superseded { key, entry, leased, until }
        })
    }

    /// Forgets the changes up to `horizon`, and more if there are too many. A backup needs those
    /// after `held_from`.
    pub fn trim(&mut self, horizon: Timestamp, held_from: Timestamp, room: u64) {
        while let Some(oldest) = self.changes.front() {
            let allowed = match oldest.until > held_from {
                true => room.max(LEAST_HELD_BYTES),
                false => (room / UNHELD_FRACTION).max(LEAST_BYTES),
            };
            if oldest.until > horizon && self.charge() <= allowed {
                break;
            }
            self.bytes -= oldest.whole_bytes();
            self.known_from = oldest.until;
            if let (Some(definitions), Some(kept)) = (&mut self.definitions, &oldest.entry) {
                definitions.release(kept);
            }
            self.changes.pop_front();
        }
    }

    fn charge(&self) -> u64 {
        let whole = self.bytes as u64;
        let Some(definitions) = &self.definitions else { return whole };
        let in_memory = definitions.bytes + (self.changes.len() * Packed::OVERHEAD_BYTES) as u64;
        in_memory.min(whole).max(whole / TIMES_IN_A_BACKUP)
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
            history.trim(Timestamp(horizon), Timestamp(held_from), 0);
            assert_eq!(history.known_from, Timestamp(known_from));
            assert_eq!(history.since(Timestamp(0)).unpack().count() as u64, 100 - known_from);
        }
    }

    #[test]
    fn the_reloads_of_a_table_share_its_definition_and_their_limit_follows_the_room() {
        let entry = |nth: u64| {
            let value = [&[7; 999_992][..], &nth.to_le_bytes()].concat().into();
            Some(CatalogEntry { value, table: Some(understudy_rows::TableId(nth)) })
        };
        let mut history = CatalogHistory::after(Timestamp(0));
        history.share_definitions();
        for until in (1..=200).map(Timestamp) {
            history.push(Superseded {
                key: String::new(),
                entry: entry(until.0),
                leased: 0,
                until,
            });
        }
        assert!(understudy_host::codec::encode(&history.since(Timestamp(0))).len() < 1_010_000);
        for (room, known_from) in [(64 << 20, 0), (32 << 20, 66)] {
            history.trim(Timestamp(0), Timestamp(0), room);
            assert_eq!(history.known_from, Timestamp(known_from));
        }
        let last = history.since(Timestamp(197)).unpack().map(|it| it.entry);
        assert!(last.eq((198..=200).map(entry)));
    }
}
