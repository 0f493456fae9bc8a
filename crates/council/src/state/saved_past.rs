//! What a backup keeps of the [history](super::history), so that it can be read as `AS OF` would
//! read the system that it came from.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::catalog_history::CatalogHistory;
use super::changes::Changes;
use super::chronology::Chronology;
use super::dropped::Dropped;
use super::{Backdated, SalvagedSlice, State, Superseded};
use crate::CatalogEntry;

/// All that the council knows of the past.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Past {
    /// What each time means.
    pub times: PastTimes,
    /// The first timestamp whose catalog it gives.
    pub known_from: Timestamp,
    /// The changes to the catalog since then, oldest first. The counters follow, as they are now,
    /// with an `until` that never comes.
    pub superseded: Vec<Superseded>,
    /// Those changes, until they are [unpacked](Past::unpack).
    packed: Option<CatalogHistory>,
    /// The salvages that lost commits, in order. Those from before the history may be left out.
    pub salvages: Vec<SalvagedSlice>,
    /// The last salvage of which it is not known what it lost.
    pub unmeasured_salvage: Timestamp,
    cuts: BTreeMap<TableId, Timestamp>,
    changes: Changes,
    dropped: Dropped,
}

/// Turns a time of day into the commits that `AS OF` shows for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastTimes {
    chronology: Chronology,
    backdated: Vec<Backdated>,
}

impl State {
    /// See [`Client::past`](crate::Client::past).
    pub fn past(&self, after: Timestamp) -> Past {
        let history = &self.history;
        let known_from = history.catalog_known_from().max(after);
        let counters = self.counters.keys().filter_map(|key| {
            let entry = self.catalog.latest().get(key)?.clone();
            let (leased, until) = (self.counters.leased(key, &entry.value), Timestamp(u64::MAX));
            Some(Superseded { key: key.clone(), entry: Some(entry), leased, until })
        });
        let (chronology, backdated) = (history.chronology.clone(), history.backdated.clone());
        Past {
            times: PastTimes { chronology, backdated },
            known_from,
            superseded: counters.collect(),
            packed: history.catalog.as_ref().map(|it| it.since(known_from)),
            salvages: self.salvages.done.clone(),
            unmeasured_salvage: match self.salvages.done.is_empty() {
                true => self.changes.salvaged,
                false => self.salvages.unmeasured,
            },
            cuts: history.cuts_since(0).into_iter().collect(),
            changes: self.changes.clone(),
            dropped: self.dropped.clone(),
        }
    }
}

impl Past {
    /// The client does this, so that the council sends a definition only once.
    pub(crate) fn unpack(mut self) -> Past {
        let changes = self.packed.take().into_iter().flat_map(CatalogHistory::unpack);
        self.superseded.splice(..0, changes);
        self
    }

    /// The stored table's history has been given up below this.
    pub fn cut_of(&self, table: TableId) -> Timestamp {
        self.cuts.get(&table).copied().unwrap_or_default()
    }

    /// Whether the workers may have removed the table, and would then show it as empty.
    pub fn is_dropped(&self, table: TableId) -> bool {
        self.dropped.contains(table)
    }

    /// The table's rows have not changed after this.
    pub fn last_change(&self, table: TableId) -> Timestamp {
        self.changes.latest(table)
    }

    /// What each key that has changed since `known_from` held then. The counters are left out.
    pub fn former_entries(&self) -> BTreeMap<String, Option<CatalogEntry>> {
        let changes = self.superseded.iter().filter(|it| it.until < Timestamp(u64::MAX));
        // Each key's first change is inserted last.
        changes.rev().map(|it| (it.key.clone(), it.entry.clone())).collect()
    }

    /// No commit has written the table after this. A salvage may still have changed its rows.
    pub fn last_commit(&self, table: TableId) -> Timestamp {
        self.changes.last_commit(table)
    }

    /// When the last salvage was, which may have given up any earlier commit.
    pub fn salvaged(&self) -> Timestamp {
        self.changes.salvaged
    }
}

impl PastTimes {
    /// The timestamp of a time that was final when this was taken, unless it has none or several.
    /// One that was taken later may give a greater timestamp, which shows the same commits.
    pub fn timestamp_at(&self, time: i64) -> Option<Timestamp> {
        let mut chronology = self.chronology.clone();
        chronology.note_asked(time);
        chronology.at(time)
    }

    /// The first timestamp and the first time of each period in which the clock did not jump.
    pub fn periods(&self) -> impl Iterator<Item = (Timestamp, i64)> {
        self.chronology.beginnings()
    }

    /// The first timestamp of each of those in which it is known to have shown this time.
    pub fn occasions(&self, time: i64) -> impl Iterator<Item = Timestamp> {
        self.chronology.occasions(time)
    }

    /// The earliest time that the clock has shown at `timestamp` or since.
    pub fn earliest_from(&self, timestamp: Timestamp) -> Option<i64> {
        self.chronology.earliest_from(timestamp)
    }

    /// When every commit to the table up to `timestamp` had been decided. From then on, no read of
    /// it [goes back](Self::hide_undecided) behind that timestamp.
    pub fn decided_upto(&self, table: TableId, timestamp: Timestamp) -> Timestamp {
        let own = self.backdated.iter().filter(|it| it.table == table).map(|it| &it.undecided);
        own.filter(|it| it.start <= timestamp).map(|it| it.end).fold(timestamp, Timestamp::max)
    }

    /// See [`Backdated::hide`].
    pub fn hide_undecided(
        &self,
        table: TableId,
        asked: Timestamp,
        snapshot: Timestamp,
    ) -> Result<Vec<Timestamp>, Timestamp> {
        Backdated::hide(&self.backdated, Some(table), asked, snapshot)
    }
}
