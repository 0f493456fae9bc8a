//! A table's past, which is partly in the [history](super::history) and partly still in the
//! catalog: where its rows were, who is charged for them, and how they are given up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::TableId;

use super::{Backdated, Resource, State};
use crate::catalog::{CatalogChange, CatalogEntry, Replacement};
use crate::{CouncilError, HistoryAccount, fair_cuts};

/// One write of a backdated commit is remembered for this much of the history's room, or else the
/// least number. Past that, whoever has most of them loses the history of the oldest.
const ROOM_PER_BACKDATED: u64 = 128;
pub(super) const LEAST_BACKDATED: usize = 100_000;

/// Where the rows are that a table had at some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastTable {
    /// The entry that owns them.
    pub entry: Option<CatalogEntry>,
    /// The timestamp at which to read them.
    pub at: Timestamp,
    /// The earlier commits whose rows are to be left out, in order. From the first of them on, the
    /// table has had only inserts.
    pub without: Vec<Timestamp>,
    /// Which commits those rows show.
    pub place: SerialPlace,
    /// The slices on which a salvage may since have changed them.
    pub salvaged: Vec<SliceId>,
}

impl PastTable {
    /// For a table that had no rows.
    pub fn absent(at: Timestamp) -> PastTable {
        let (without, place, salvaged) = Default::default();
        PastTable { entry: None, at, without, place, salvaged }
    }
}

/// Where a table's rows of some time stand in the serial order. A backdated commit does not show
/// until its decision, although commits that are ordered after it do.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SerialPlace {
    /// The backdated commits to the table that were undecided at that time.
    hidden: BTreeSet<Timestamp>,
    /// The rows show no later commit.
    latest: Timestamp,
}

impl SerialPlace {
    /// False if one table may show a commit that follows one which only the other lacks.
    pub fn agrees_with(&self, other: &SerialPlace) -> bool {
        let is_behind = |one: &SerialPlace, other: &SerialPlace| {
            one.hidden.difference(&other.hidden).any(|&hidden| hidden < other.latest)
        };
        !is_behind(self, other) && !is_behind(other, self)
    }
}

impl State {
    /// See [`Client::history_accounts`](crate::Client::history_accounts).
    pub fn history_accounts(
        &self,
        tables: &BTreeSet<TableId>,
    ) -> BTreeMap<TableId, HistoryAccount> {
        let account = |key: &str, author| HistoryAccount { author, key: key.to_owned() };
        let former = self.history.former().filter(|it| tables.contains(&it.table));
        let replaced = self.catalog.replacements().filter(|it| tables.contains(&it.table));
        let current = self.catalog.tables().filter(|(table, ..)| tables.contains(table));
        (former.map(|it| (it.table, it.account.clone())))
            .chain(replaced.map(|it| (it.table, account(&it.key, it.author))))
            .chain(current.map(|(table, key, author)| (table, account(key, author))))
            .collect()
    }

    pub(super) fn cut_history(&mut self, cuts: Vec<(TableId, Timestamp)>) {
        let mut accounts = self.history_accounts(&cuts.iter().map(|(table, _)| *table).collect());
        let mut by_key = Vec::new();
        for (table, before) in cuts.into_iter().filter(|(it, _)| !self.dropped.contains(*it)) {
            // The present must stay readable, and it has this timestamp.
            let before = before.min(Timestamp(self.timestamps.floor));
            self.history.cut_table(table, before);
            by_key.extend(accounts.remove(&table).map(|account| (account.key, before)));
        }
        self.dropped.extend(self.history.cut_keys(by_key));
    }

    /// See [`Client::table_entry_at`](crate::Client::table_entry_at).
    pub fn table_entry_at(
        &self,
        key: &str,
        mut snapshot: Timestamp,
        seen_at: Timestamp,
    ) -> Result<PastTable, CouncilError> {
        // A restore can give a new table the key of one that was dropped.
        let mut removals = self.catalog.replacements().filter(|it| !it.has_successor);
        if removals.any(|it| it.key == key && snapshot < it.until && it.until <= seen_at) {
            return Ok(PastTable::absent(snapshot));
        }
        let (horizon, asked) = (self.history.horizon, snapshot);
        let mut hidden = BTreeSet::new();
        while snapshot >= horizon {
            self.history.check_cut(key, None, snapshot)?;
            let is_later = |it: &Replacement| it.key == key && it.until > snapshot;
            let entry = (self.history.former_entry(key, snapshot))
                .or_else(|| self.catalog.replacements().find(is_later).map(|it| it.entry))
                .or_else(|| self.catalog.latest().get(key).cloned());
            let table = entry.as_ref().and_then(|entry| entry.table);
            let undecided = self.history.backdated.iter().filter(|it| it.is_hidden(table, asked));
            hidden.extend(undecided.map(|it| it.undecided.start));
            let without = match Backdated::hide(&self.history.backdated, table, asked, snapshot) {
                Ok(without) => without,
                Err(earlier) => {
                    snapshot = earlier;
                    continue;
                }
            };
            let earliest = without.first().map_or(snapshot, |it| Timestamp(it.0.saturating_sub(1)));
            if earliest < horizon {
                return Err(CouncilError::SnapshotTooOld { snapshot: earliest, horizon });
            }
            self.history.check_cut(key, table, earliest)?;
            let replacements = self.catalog.replacements().filter(|it| it.key == key);
            let former = self.history.former().filter(|it| it.account.key == key);
            let changes = (replacements.map(|it| it.until).chain(former.map(|it| it.until)))
                .filter(|&replaced| replaced <= snapshot)
                .chain(table.map(|table| self.changes.latest(table).min(snapshot)));
            let place = SerialPlace { hidden, latest: changes.max().unwrap_or_default() };
            let salvages = self.salvages.done.iter().filter(|it| it.has_changed(snapshot));
            let salvages = salvages.filter(|it| table.is_some_and(|table| it.may_affect(table)));
            let salvaged = salvages.map(|it| it.slice).collect();
            return Ok(PastTable { entry, at: snapshot, without, place, salvaged });
        }
        Err(CouncilError::SnapshotTooOld { snapshot, horizon })
    }

    /// Has `AS OF` leave out a commit until its decision. Its uses must not have been noted yet.
    pub(super) fn note_backdated(
        &mut self,
        written: &[TableId],
        catalog_changes: &[CatalogChange],
        undecided: Range<Timestamp>,
    ) {
        let latest = self.catalog.latest();
        let made = catalog_changes.iter().filter_map(|change| {
            let before = latest.get(&change.key).and_then(|entry| entry.table);
            change.entry.as_ref()?.table.filter(|table| Some(*table) != before)
        });
        let write = |table| Backdated {
            table,
            undecided: undecided.clone(),
            is_overtaken: self.usage.has_inserts_after(table, undecided.start),
        };
        let writes = Vec::from_iter(made.chain(written.iter().copied()).map(write));
        // An inserter that is waiting at an early stamp would be hidden too, in that table alone.
        let hidden = writes.iter().filter(|it| !it.is_overtaken && written.contains(&it.table));
        self.usage.refuse_uses_before(hidden.map(|it| Resource::inserts(it.table)), undecided.end);
        self.history.note_backdated(writes);
    }

    pub(super) fn limit_backdated(&mut self) {
        let limit = LEAST_BACKDATED.max((self.history.room / ROOM_PER_BACKDATED) as usize);
        if self.history.backdated.len() <= limit {
            return;
        }
        self.history.backdated.retain(|it| !self.dropped.contains(it.table));
        let all = &self.history.backdated;
        let accounts = self.history_accounts(&all.iter().map(|it| it.table).collect());
        let nobody = HistoryAccount::default();
        let pieces = all.iter().map(|Backdated { table, undecided, .. }| {
            (accounts.get(table).unwrap_or(&nobody), (undecided.end, *table), 1)
        });
        // A little more than need be, so that this is not done for every commit.
        let excess = fair_cuts(pieces, (limit - limit / 64) as u64);
        // Each table's pieces come oldest first, so its last is what stays in the map.
        let cuts = BTreeMap::from_iter(excess.into_iter().map(|(end, table)| (table, end)));
        self.history
            .backdated
            .retain(|it| cuts.get(&it.table).is_none_or(|cut| it.undecided.end > *cut));
        self.cut_history(cuts.into_iter().collect());
    }
}
