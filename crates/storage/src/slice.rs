//! One copy of one slice: a tablet for each table, changed only by [`SliceRows::apply`].
//!
//! This is the state machine that the log drives. [`State`] is the part that is replicated and
//! checkpointed. Everything else in [`SliceRows`] can be derived from it, or belongs to this
//! process alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use understudy_placement::{Outcome, SliceId, Statement, Timestamp, TransactionId};
use understudy_rows::TableId;

use crate::agenda::Agenda;
use crate::change::{Written, paths};
use crate::history_usage::HistoryUsage;
use crate::journal::UndoJournal;
use crate::memory_usage::MemoryUsage;
use crate::part::Body;
use crate::part_id::PartId;
use crate::recent::RunIndex;
use crate::tablet::{Removed, Tablet};
use crate::temporary_usage::TemporaryUsage;
use crate::{Change, Result, StorageError, Store};

/// Writers should wait once this many full runs are waiting to be flushed.
const BACKLOG_RUNS: usize = 8;
/// They should also wait once the runs of all tables take this many times their share of memory.
const BACKLOG_SHARES: usize = 3;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    /// Boxed, since tables arrive in order, which leaves the map's nodes half empty.
    pub tablets: BTreeMap<TableId, Box<Tablet>>,
    pub horizon: Timestamp,
    /// The oldest timestamp that can be read `AS OF`. It is not ahead of the horizon.
    pub history_horizon: Timestamp,
    pub tombstones: Tombstones,
}

/// The tables that were dropped ahead of the history horizon. A read `AS OF` that was planned just
/// before must fail, and not find its table empty.
///
/// There are two generations, the older first. Each has the numbers of its tables, and the horizon
/// at its latest drop, which is past every time at which those tables could be read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tombstones([(RoaringTreemap, Timestamp); 2]);

impl Tombstones {
    fn add(&mut self, table: TableId, horizon: Timestamp) {
        let [_, (numbers, until)] = &mut self.0;
        numbers.insert(table.number());
        *until = horizon;
    }

    fn expire(&mut self, history_horizon: Timestamp) {
        let [older, newer] = &mut self.0;
        if older.1 <= history_horizon {
            *older = std::mem::take(newer);
        }
    }

    fn horizon_of(&self, table: TableId) -> Option<Timestamp> {
        let having = self.0.iter().filter(|(numbers, _)| numbers.contains(table.number()));
        having.map(|(_, until)| *until).max()
    }
}

impl State {
    pub fn tablet(&self, table: TableId) -> Option<&Tablet> {
        self.tablets.get(&table).map(Box::as_ref)
    }

    /// The oldest timestamp at which a table can be read `AS OF`.
    pub fn history_horizon_of(&self, table: TableId) -> Timestamp {
        let cut = self.tablets.get(&table).map(|tablet| tablet.archive.horizon);
        cut.max(self.tombstones.horizon_of(table)).unwrap_or_default().max(self.history_horizon)
    }

    /// The timestamp up to which a table's history has expired, unless it has been cut later.
    pub fn expiry_of(&self, table: TableId) -> Timestamp {
        if table.temporary_owner().is_some() { self.horizon } else { self.history_horizon }
    }

    /// A tablet, for a change. The advances that have passed it by had nothing to take from it, so
    /// it need only learn how far they went.
    fn tablet_mut(&mut self, table: TableId) -> Option<&mut Tablet> {
        let expiry = self.expiry_of(table);
        let tablet = self.tablets.get_mut(&table)?;
        tablet.archive.horizon = tablet.archive.horizon.max(expiry);
        Some(tablet)
    }

    /// The paths of its segments, and of the files of its tablet indexes.
    pub fn files(&self) -> Vec<String> {
        let parts = || self.tablets.values().map(|tablet| &tablet.parts);
        let mut files = paths(parts().flat_map(|it| it.values()).filter_map(|part| part.segment()));
        files.extend(paths(self.tablets.values().flat_map(|tablet| tablet.archive.segments())));
        files.extend(paths(parts().flat_map(|it| it.index().files())));
        files
    }
}

/// The rows of every table in one copy of a slice. The caller keeps it behind the slice's lock, and
/// none of its methods touches the disk.
pub struct SliceRows {
    pub(crate) store: Arc<Store>,
    pub(crate) slice: SliceId,
    pub(crate) state: State,
    pub(crate) run_indexes: BTreeMap<(TableId, PartId), RunIndex>,
    /// The tables in which each unresolved transaction may have a journal.
    written: BTreeMap<TransactionId, BTreeSet<TableId>>,
    /// The tables that have changed since maintenance last looked. This is not replicated state.
    pub(crate) changed_tables: Mutex<BTreeSet<TableId>>,
    pub(crate) agenda: Agenda,
    pub(crate) history_usage: Mutex<HistoryUsage>,
    work: u64,
    temporary_usage: TemporaryUsage,
    pub(crate) recent_usage: MemoryUsage,
    summary_usage: MemoryUsage,
    /// An open run that is being flushed to free memory. Writes are planned as if it were full,
    /// since a flush is wasted if its run grows.
    pub(crate) closing_run: Mutex<Option<(TableId, PartId)>>,
}

/// The size of one table in one copy of a slice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSize {
    /// The rows that the newest committed state shows.
    pub rows: u64,
    /// The bytes of files on disk and of runs in memory, hidden versions included.
    pub bytes: u64,
    /// The number of files.
    pub segments: u64,
    /// The versions that are in memory and have yet to be flushed.
    pub recent_rows: u64,
}

/// The space that a copy spends on rollback and on old snapshots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoSpace {
    /// The memory of the undo journals of open transactions, and of the histories of commits ahead
    /// of the horizon.
    pub journal_bytes: u64,
    /// The before-images that those journals and histories refer to, and so keep from being
    /// reclaimed.
    pub pinned_bytes: u64,
    /// The new versions of open transactions.
    pub undecided_bytes: u64,
    /// Versions that no reader can see, and that take up space until their part is compacted.
    pub dead_rows: u64,
}

impl std::ops::AddAssign for UndoSpace {
    fn add_assign(&mut self, other: UndoSpace) {
        self.journal_bytes += other.journal_bytes;
        self.pinned_bytes += other.pinned_bytes;
        self.undecided_bytes += other.undecided_bytes;
        self.dead_rows += other.dead_rows;
    }
}

impl SliceRows {
    /// An empty slice, whose files will be kept in `store`.
    pub fn new(store: Arc<Store>, slice: SliceId) -> SliceRows {
        SliceRows::from_state(store, slice, State::default())
    }

    pub(crate) fn from_state(store: Arc<Store>, slice: SliceId, state: State) -> SliceRows {
        let (mut run_indexes, mut written) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for (table, tablet) in &state.tablets {
            for (id, part) in tablet.parts.iter() {
                match &part.body {
                    Body::Recent(run) => {
                        drop(run_indexes.insert((*table, *id), RunIndex::of(&tablet.shape, run)))
                    }
                    Body::Segment(segment) => store.note_user(segment),
                }
            }
            tablet.archive.segments().for_each(|segment| store.note_user(segment));
            tablet.parts.index().files().for_each(|file| store.note_user(file));
            for transaction in tablet.journals.keys() {
                written.entry(*transaction).or_default().insert(*table);
            }
        }
        let changed_tables = Mutex::new(state.tablets.keys().copied().collect());
        let mut temporary_usage = TemporaryUsage::default();
        state
            .tablets
            .iter()
            .for_each(|(&table, tablet)| temporary_usage.recount(table, Some(&**tablet)));
        let (recent_usage, summary_usage, closing_run) = Default::default();
        let mut rows = SliceRows {
            store,
            slice,
            state,
            run_indexes,
            written,
            changed_tables,
            agenda: Agenda::default(),
            history_usage: Mutex::default(),
            work: 0,
            temporary_usage,
            recent_usage,
            summary_usage,
            closing_run,
        };
        for table in rows.tables() {
            rows.recount_runs(table);
            rows.recount(table);
        }
        rows
    }

    /// Applies one log record. Copies that apply the same changes in the same order reach the same
    /// state.
    ///
    /// # Panics
    ///
    /// If the change was planned on a different state, or would break one of the crate's
    /// invariants. To carry on would be to give wrong answers.
    pub fn apply(&mut self, change: &Change) {
        change.segments().into_iter().for_each(|segment| self.store.note_user(segment));
        self.work += 1;
        let horizon = self.state.horizon;
        match *change {
            Change::Write(ref written) => self.write(written),
            Change::Rewrite(ref rewritten) => {
                self.alter(rewritten.table, |tablet| tablet.rewrite(rewritten))
            }
            Change::Index(ref indexed) => {
                indexed.step.file.iter().for_each(|file| self.store.note_user(file));
                let mut replaced = Vec::new();
                self.alter(indexed.table, |tablet| {
                    replaced = tablet.parts.index_mut().apply(&indexed.step);
                    Removed::new()
                });
                self.store.note_dropped(replaced.into_iter());
            }
            Change::Resolve { transaction, outcome } => {
                for table in self.written.remove(&transaction).unwrap_or_default() {
                    if let Outcome::Committed(at) = outcome {
                        self.fold(table, transaction, at);
                    }
                    self.alter(table, |tablet| match outcome {
                        Outcome::Committed(at) => tablet.commit(transaction, at, horizon),
                        Outcome::Aborted => tablet.withdraw(transaction, Statement(0), horizon),
                    });
                }
            }
            Change::Undo { transaction, from } => {
                for table in self.written.get(&transaction).cloned().unwrap_or_default() {
                    self.alter(table, |tablet| tablet.undo(transaction, from, horizon));
                }
            }
            Change::Withdraw { transaction, from } => {
                for table in self.written.get(&transaction).cloned().unwrap_or_default() {
                    self.alter(table, |tablet| tablet.withdraw(transaction, from, horizon));
                }
            }
            Change::AdvanceHorizon(to) => self.advance_horizons(to, to),
            Change::AdvanceHorizons { horizon, history_horizon } => {
                self.advance_horizons(horizon, history_horizon)
            }
            Change::CutHistory { table, before } => {
                let mut expired = Vec::new();
                self.alter(table, |tablet| {
                    expired = tablet.expire(before.min(horizon));
                    // A rewrite that began before the last cut may have added files behind it.
                    expired.extend(tablet.archive.expire(tablet.archive.horizon));
                    tablet.trim_history(horizon)
                });
                self.store.note_dropped(expired.iter().map(|segment| segment.file));
            }
            Change::ForgetColumns { table, ref columns } => self.alter(table, |tablet| {
                tablet.forget_columns(columns);
                Removed::new()
            }),
            Change::DropTable(table) => {
                self.changed_tables.get_mut().remove(&table);
                if let Some(tablet) = self.state.tablets.remove(&table) {
                    if table.temporary_owner().is_none() && horizon > self.state.history_horizon {
                        self.state.tombstones.add(table, horizon);
                    }
                    self.store.note_dropped(tablet.archive.segments().map(|it| it.file));
                    self.store.note_dropped(tablet.parts.index().files().map(|it| it.file));
                    self.retire(
                        table,
                        tablet.parts.iter().map(|(id, part)| (*id, part.clone())).collect(),
                    );
                }
            }
        }
    }

    fn advance_horizons(&mut self, horizon: Timestamp, history_horizon: Timestamp) {
        let horizon = horizon.max(self.state.horizon);
        let history_horizon = history_horizon.min(horizon).max(self.state.history_horizon);
        (self.state.horizon, self.state.history_horizon) = (horizon, history_horizon);
        self.state.tombstones.expire(history_horizon);
        for table in self.agenda.due_at(history_horizon) {
            let expiry = self.state.expiry_of(table);
            let tablet = self.state.tablets.get_mut(&table).expect("the agenda has only tablets");
            self.work += 1 + tablet.parts.active().count() as u64;
            if tablet.parts.active().any(|(_, part)| part.history.reaches_back_to(horizon)) {
                self.changed_tables.get_mut().insert(table);
            }
            let expired = tablet.expire(expiry);
            self.store.note_dropped(expired.iter().map(|segment| segment.file));
            let removed = tablet.trim_history(horizon);
            self.retire(table, removed);
        }
    }

    fn write(&mut self, written: &Written) {
        if written.entries.is_empty() && written.additions.is_empty() {
            return;
        }
        let table = written.shape.id;
        let new = || Box::new(Tablet::new(written.shape.clone()));
        self.state.tablets.entry(table).or_insert_with(new);
        self.state.tablet_mut(table).expect("it has just been made").write(written);
        self.temporary_usage.recount(table, self.state.tablet(table));
        self.recount(table);
        self.changed_tables.get_mut().insert(table);
        self.written.entry(written.transaction).or_default().insert(table);
        if let Some((run, rows)) = &written.recent {
            self.run_indexes.entry((table, *run)).or_default().append(&written.shape, rows);
            self.recount_runs(table);
        }
    }

    fn fold(&mut self, table: TableId, transaction: TransactionId, at: Timestamp) {
        let tablet = self.state.tablets.get_mut(&table);
        let Some((run, versions)) = tablet.and_then(|it| it.fold(transaction, at)) else { return };
        let index = self.run_indexes.entry((table, run)).or_default();
        versions.iter().for_each(|(shape, row)| index.append(shape, std::slice::from_ref(row)));
        self.recount_runs(table);
    }

    fn alter(&mut self, table: TableId, alter: impl FnOnce(&mut Tablet) -> Removed) {
        let Some(removed) = self.state.tablet_mut(table).map(alter) else { return };
        self.changed_tables.get_mut().insert(table);
        self.retire(table, removed);
    }

    /// Releases what this process holds for parts that have left the state.
    fn retire(&mut self, table: TableId, removed: Removed) {
        self.recount(table);
        let tablet = self.state.tablet(table);
        if !removed.is_empty() || tablet.is_none() {
            self.temporary_usage.recount(table, tablet);
        }
        let mut had_runs = false;
        for (id, part) in removed {
            had_runs |= self.run_indexes.remove(&(table, id)).is_some();
            self.store.note_dropped(part.segment().map(|segment| segment.file).into_iter());
        }
        if had_runs {
            self.recount_runs(table);
        }
    }

    /// Updates what is derived from a tablet that has been made, changed or dropped.
    fn recount(&mut self, table: TableId) {
        let (tablet, copies) = (self.state.tablet(table), self.store.settings.copies);
        self.summary_usage.set(table, tablet.map_or(0, |it| it.summary_bytes(copies)));
        self.agenda.note(table, tablet, self.state.horizon);
        self.history_usage.get_mut().changed.insert(table);
    }

    fn recount_runs(&mut self, table: TableId) {
        let indexes = self.run_indexes.range((table, PartId(0))..=(table, PartId(u64::MAX)));
        let bytes =
            indexes.filter_map(|((_, id), index)| match &self.tablet(table)?.parts.get(id)?.body {
                Body::Recent(run) => Some(run.memory_bytes() + index.memory_bytes),
                Body::Segment(_) => None,
            });
        self.recent_usage.set(table, bytes.sum());
    }

    /// The weight at which the table's open run takes no more writes.
    pub(crate) fn full_run_rows(&self, table: TableId) -> usize {
        let open = self.tablet(table).and_then(|tablet| Some((table, tablet.open_run?)));
        let is_closing = open.is_some() && open == *self.closing_run.lock();
        if is_closing { 0 } else { self.store.settings.flush_rows }
    }

    /// The oldest snapshot that can be read.
    pub fn horizon(&self) -> Timestamp {
        self.state.horizon
    }

    /// The latest timestamp that any change has named, of a commit or of the horizon.
    pub fn latest_timestamp(&self) -> Timestamp {
        let commits = self.state.tablets.values().map(|tablet| tablet.latest_commit);
        commits.fold(self.state.horizon, Timestamp::max)
    }

    /// The oldest timestamp that can be read `AS OF`.
    pub fn history_horizon(&self) -> Timestamp {
        self.state.history_horizon
    }

    /// Whether advancing the history horizon could free anything.
    pub fn has_history(&self) -> bool {
        self.tables_changed_after(self.state.history_horizon).next().is_some()
    }

    /// Whether [`Change::CutHistory`] could free anything.
    pub fn has_history_before(&self, table: TableId, before: Timestamp) -> bool {
        self.tablet(table).is_some_and(|Tablet { archive, latest_commit, .. }| {
            let before = before.min(self.horizon());
            archive.horizon < before.min(*latest_commit)
                || archive.files().any(|(until, _)| until <= before)
        })
    }

    /// The tables that have been written here and not dropped, in order of id.
    pub fn tables(&self) -> Vec<TableId> {
        self.state.tablets.keys().copied().collect()
    }

    /// Their [numbers](TableId::number).
    pub fn table_numbers(&self) -> &RoaringTreemap {
        &self.agenda.numbers
    }

    /// The table that has one of those numbers.
    pub fn table_numbered(&self, number: u64) -> TableId {
        self.agenda.table_numbered(number)
    }

    /// The tables that have a commit after `timestamp`.
    pub fn tables_changed_after(&self, timestamp: Timestamp) -> impl Iterator<Item = TableId> {
        let is_changed = move |table: &_| self.state.tablets[table].latest_commit > timestamp;
        self.agenda.maybe_changed_after(timestamp).filter(is_changed)
    }

    /// What it has cost to apply the changes since it was made, restored or
    /// [checkpointed](Self::forget_work): one for each change, and for each tablet and part that an
    /// advance of the horizons has visited.
    pub fn work(&self) -> u64 {
        self.work
    }

    /// Notes that a checkpoint has saved so much of that work.
    pub fn forget_work(&mut self, work: u64) {
        self.work = self.work.saturating_sub(work);
    }

    /// The transactions with unresolved changes to a table.
    pub fn writers(&self, table: TableId) -> Vec<TransactionId> {
        self.tablet(table)
            .map(|tablet| tablet.journals.keys().copied().collect())
            .unwrap_or_default()
    }

    /// Measures a table from what is in memory. A table that was never written here has size zero.
    pub fn size(&self, table: TableId) -> TableSize {
        let mut size = TableSize::default();
        for part in self.tablet(table).into_iter().flat_map(|tablet| tablet.parts.values()) {
            size.rows += part.live_rows();
            size.bytes += part.stored_bytes();
            match part.body {
                Body::Recent(_) => size.recent_rows += u64::from(part.rows()),
                Body::Segment(_) => size.segments += 1,
            }
        }
        let index = self.tablet(table).into_iter().flat_map(|tablet| tablet.parts.index().files());
        size.bytes += index.map(|file| file.file_bytes).sum::<u64>();
        size
    }

    /// The bytes that one user's temporary tables take, before-images included.
    pub fn temporary_bytes_of(&self, owner: u64) -> u64 {
        self.temporary_usage.of_owner(owner)
    }

    /// Whether there is memory for the summaries of more of the table's rows. A table may hold only
    /// a multiple of what is still free, so that the largest is refused first. Anybody may create
    /// temporary tables, so they must leave half for the others.
    pub fn has_room_for_summaries(&self, table: TableId) -> bool {
        const TIMES_FREE: usize = 8;
        let limit =
            self.store.settings.summary_bytes >> u32::from(table.temporary_owner().is_some());
        let free = limit.saturating_sub(self.summary_usage.total_bytes);
        self.summary_usage.of(table) < free.saturating_mul(TIMES_FREE)
    }

    /// The same for rows of a backup. They must fit wherever they once did, although their tables
    /// come in another order, and their segments have yet to be merged.
    pub fn has_room_for_restored_summaries(&self) -> bool {
        let limit = self.store.settings.summary_bytes;
        self.summary_usage.total_bytes < limit.saturating_add(limit / 4)
    }

    /// Whether flushes have fallen so far behind that writers to the table should wait.
    pub fn is_backlogged(&self, table: TableId) -> bool {
        let runs = self.run_indexes.range((table, PartId(0))..=(table, PartId(u64::MAX)));
        runs.count() > BACKLOG_RUNS
            || self.recent_usage.total_bytes > BACKLOG_SHARES * self.store.settings.recent_bytes
    }

    /// What counts against the undo budget: the journals, the histories, and the before-images that
    /// they retain.
    pub fn undo_bytes(&self) -> u64 {
        self.undo_bytes_by_table().map(|(_, bytes)| bytes).sum()
    }

    fn unsettled(&self) -> impl Iterator<Item = (TableId, &Tablet)> {
        self.agenda.unsettled.iter().map(|table| (*table, &*self.state.tablets[table]))
    }

    /// Each table's share of [`undo_bytes`](Self::undo_bytes). It may leave out those of zero.
    pub fn undo_bytes_by_table(&self) -> impl Iterator<Item = (TableId, u64)> {
        self.unsettled().map(|(table, tablet)| {
            let committed = tablet
                .parts
                .active()
                .map(|(_, part)| part.bytes_of(part.retained_before_images(self.horizon())));
            let open = tablet.journals.values().map(|journal| tablet.undo_bytes_of(journal));
            (table, tablet.history_memory() + committed.chain(open).sum::<u64>())
        })
    }

    /// For each segment that was deleted whole: a timestamp by which it had all its rows, and its
    /// part of [`undo_bytes`](Self::undo_bytes).
    pub fn emptied_segments(&self) -> impl Iterator<Item = (Timestamp, u64)> {
        let parts = self.unsettled().flat_map(|(_, tablet)| tablet.parts.active());
        parts.filter(|(_, part)| part.was_emptied).map(|(_, part)| {
            (part.filled_by(), part.bytes_of(part.retained_before_images(self.horizon())))
        })
    }

    /// The part of [`undo_bytes`](Self::undo_bytes) that old snapshots keep in memory.
    pub fn history_memory(&self) -> u64 {
        self.unsettled().map(|(_, tablet)| tablet.history_memory()).sum()
    }

    /// The memory that an unresolved transaction's undo journals take.
    pub fn journal_memory_of(&self, transaction: TransactionId) -> u64 {
        self.journals_of(transaction).map(|(tablet, journal)| tablet.memory_of(journal)).sum()
    }

    fn journals_of(
        &self,
        transaction: TransactionId,
    ) -> impl Iterator<Item = (&Tablet, &UndoJournal)> {
        self.written.get(&transaction).into_iter().flatten().filter_map(move |table| {
            let tablet = self.tablet(*table)?;
            Some((tablet, &**tablet.journals.get(&transaction)?))
        })
    }

    /// A breakdown of [`undo_bytes`](Self::undo_bytes) for an operator, together with uncommitted
    /// and dead versions. It visits every part.
    pub fn undo_space(&self) -> UndoSpace {
        let mut space = UndoSpace::default();
        for tablet in self.state.tablets.values() {
            for (&id, part) in tablet.parts.iter() {
                let retained = part.retained_before_images(self.horizon());
                let mut dead_rows = part.hidden.len().saturating_sub(retained);
                space.journal_bytes += part.history.memory_bytes;
                space.pinned_bytes += part.bytes_of(retained);
                for (_, entries) in tablet.entries_of(id) {
                    let created = entries.total.created.len();
                    space.journal_bytes += entries.memory_bytes();
                    space.pinned_bytes += part.bytes_of(entries.total.replaced.len());
                    space.undecided_bytes += part.bytes_of(created);
                    dead_rows = dead_rows.saturating_sub(created);
                }
                space.dead_rows += dead_rows;
            }
            for journal in tablet.journals.values() {
                let replaced = |id| journal.parts[&id].total.replaced.len();
                let emptied = tablet.emptied_by(journal);
                space.pinned_bytes -=
                    emptied.map(|id| tablet.parts[&id].bytes_of(replaced(id))).sum::<u64>();
            }
        }
        space
    }

    /// One unresolved transaction's share of [`undo_bytes`](Self::undo_bytes).
    pub fn undo_bytes_of(&self, transaction: TransactionId) -> u64 {
        self.journals_of(transaction).map(|(tablet, journal)| tablet.undo_bytes_of(journal)).sum()
    }

    /// The paths of the files in the current state.
    pub fn files(&self) -> Vec<String> {
        self.state.files()
    }

    /// The paths of the slice's files that must not be deleted yet. See [`Store::files_in_use`].
    pub fn files_in_use(&self) -> Vec<String> {
        self.store.files_in_use(self.slice)
    }

    pub(crate) fn tablet(&self, table: TableId) -> Option<&Tablet> {
        self.state.tablet(table)
    }
}

pub(crate) fn check_horizon(snapshot: Timestamp, horizon: Timestamp) -> Result<()> {
    if snapshot < horizon {
        Err(StorageError::SnapshotTooOld { snapshot, horizon })
    } else {
        Ok(())
    }
}
