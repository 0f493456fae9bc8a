//! A table's past, which is partly in the [history](super::history) and partly still in the
//! catalog: where its rows were, who is charged for them, and how they are given up.

use std::collections::{BTreeMap, BTreeSet};

use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::State;
use crate::catalog::{CatalogEntry, Replacement};
use crate::{CouncilError, HistoryAccount, fair_cuts};

/// How many writes of backdated commits are remembered, at about 16 bytes each. Past this, whoever
/// has most of them loses the history of the oldest.
pub(super) const MAX_BACKDATED: usize = 100_000;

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
    ) -> Result<(Option<CatalogEntry>, Timestamp), CouncilError> {
        // A restore can give a new table the key of one that was dropped.
        let mut removals = self.catalog.replacements().filter(|it| !it.has_successor);
        if removals.any(|it| it.key == key && snapshot < it.until && it.until <= seen_at) {
            return Ok((None, snapshot));
        }
        let (horizon, asked) = (self.history.horizon, snapshot);
        while snapshot >= horizon {
            self.history.check_cut(key, snapshot)?;
            let is_later = |it: &Replacement| it.key == key && it.until > snapshot;
            let entry = (self.history.former_entry(key, snapshot).cloned())
                .or_else(|| self.catalog.replacements().find(is_later).map(|it| it.entry))
                .or_else(|| self.catalog.latest().get(key).cloned());
            let table = entry.as_ref().and_then(|entry| entry.table);
            // A commit that had been decided by the time that was asked for is not left out.
            let earlier = table.and_then(|table| self.history.before_backdated(table, asked));
            match earlier.filter(|&earlier| earlier < snapshot) {
                Some(earlier) => snapshot = earlier,
                None => return Ok((entry, snapshot)),
            }
        }
        Err(CouncilError::SnapshotTooOld { snapshot, horizon })
    }

    /// Until when `AS OF` is to leave out a commit that is backdated `now`. That is until now,
    /// unless a later one has inserted into one of its tables: to hide it would then hide that one
    /// too. So it is shown as soon as the earlier ones are. `None` if that is later in another
    /// table, since it would be shown in part.
    pub(super) fn hidden_until(
        &self,
        written: &[TableId],
        snapshot: Timestamp,
        now: Timestamp,
    ) -> Option<Timestamp> {
        let shown = |&table: &TableId| self.history.shown_from(table, snapshot);
        let shared = written.iter().filter(|&&it| self.usage.has_inserts_after(it, snapshot));
        let Some(earliest) = shared.map(shown).min() else { return Some(now) };
        written.iter().all(|table| shown(table) <= earliest).then_some(earliest)
    }

    pub(super) fn limit_backdated(&mut self) {
        if self.history.backdated.len() <= MAX_BACKDATED {
            return;
        }
        self.history.backdated.retain(|(table, _)| !self.dropped.contains(*table));
        let all = &self.history.backdated;
        let accounts = self.history_accounts(&all.iter().map(|(table, _)| *table).collect());
        let nobody = HistoryAccount::default();
        let pieces = all.iter().map(|(table, undecided)| {
            (accounts.get(table).unwrap_or(&nobody), (undecided.end, *table), 1)
        });
        // A little more than need be, so that this is not done for every commit.
        let excess = fair_cuts(pieces, (MAX_BACKDATED - MAX_BACKDATED / 64) as u64);
        // Each table's pieces come oldest first, so its last is what stays in the map.
        let cuts = BTreeMap::from_iter(excess.into_iter().map(|(end, table)| (table, end)));
        self.history
            .backdated
            .retain(|(table, it)| cuts.get(table).is_none_or(|cut| it.end > *cut));
        self.cut_history(cuts.into_iter().collect());
    }
}
