//! A tablet: one table's rows in one slice, with the undo journals of the transactions that are
//! changing them.
//!
//! This is where the MVCC state changes. A write adds hidden versions and journals them. A commit
//! applies the journal to the hidden sets and moves it into the parts' histories. A rollback
//! forgets the journal. A rewrite exchanges some parts for others.
//!
//! Everything here is shared by pointer and copied on write, so a reader's view or a checkpoint
//! costs only a few reference counts.
//!
//! # Invariants
//!
//! - Every part that a journal names exists, and a new part's id is greater than every earlier one.
//! - A transaction's new versions stay hidden until it commits.
//! - A commit replaces only versions that are not hidden.
//! - A rewrite leaves the number of committed rows unchanged.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::{Column, ColumnId, TableShape};

use crate::archive::Archive;
use crate::change::{Rewritten, Written};
use crate::column::narrowed;
use crate::escrow::{Escrow, EscrowRow, FoldedVersion};
use crate::interned::intern;
use crate::journal::{Effect, Entries, UndoJournal, common, insert_all};
use crate::part::{Body, Part};
use crate::part_id::PartId;
use crate::parts::Parts;
use crate::recent::Run;
use crate::segment::Segment;

/// The parts that a change took out of a tablet.
pub(crate) type Removed = Vec<(PartId, Arc<Part>)>;

#[derive(Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Tablet {
    /// The shape of the latest write, from which maintenance learns the key and the order.
    #[serde(deserialize_with = "crate::interned::decode")]
    pub shape: Arc<TableShape>,
    pub parts: Parts,
    pub journals: BTreeMap<TransactionId, Arc<UndoJournal>>,
    pub escrow: Escrow,
    pub archive: Archive,
    pub next_part: PartId,
    /// The only run that may still grow.
    pub open_run: Option<PartId>,
    /// Counts writes, so that maintenance can tell when they have stopped.
    pub writes: u64,
    /// The greatest timestamp of any commit. Unlike the parts' histories, it is kept when the
    /// horizon passes it.
    pub latest_commit: Timestamp,
    /// A job compares this pointer to tell whether the tablet is the one that it started on, and
    /// not one that has since been restored from a checkpoint with the same part ids.
    #[serde(skip)]
    pub instance: Arc<()>,
}

understudy_rows::checked_when_decoded!(Tablet);

impl Tablet {
    fn flaw(&self) -> Option<&'static str> {
        let mut journaled = self.journals.values().flat_map(|journal| journal.parts.keys());
        let is_run = |id: PartId| self.parts.get(&id).is_some_and(|part| part.segment().is_none());
        if !journaled.all(|id| self.parts.contains_key(id)) {
            Some("a journal names a part that does not exist")
        } else if !self.is_escrow_sound() {
            Some("the rows in escrow are not those that the journals add to")
        } else if !self.open_run.is_none_or(is_run) {
            Some("the open run is not a run")
        } else if !self.parts.index().is_whole() {
            Some("a section of a tablet index lacks a file")
        } else if self.parts.keys().any(|id| *id >= self.next_part) {
            Some("a part has an id that is yet to be given out")
        } else if self
            .parts
            .values()
            .any(|part| part.hidden.max().is_some_and(|last| last >= part.rows()))
        {
            Some("a part hides a row that it lacks")
        } else {
            None
        }
    }

    fn is_escrow_sound(&self) -> bool {
        let is_counted = |(transaction, journal): (_, &Arc<UndoJournal>)| {
            let mut rows = journal.additions.iter().map(|it| self.escrow.rows.get(&it.key));
            rows.all(|row| row.is_some_and(|row| row.adders.contains(transaction)))
        };
        let exists = |row: &Arc<EscrowRow>| {
            row.values.len() == row.shape.columns.len()
                && self.parts.get(&row.address.0).is_some_and(|part| row.address.1 < part.rows())
        };
        self.journals.iter().all(is_counted) && self.escrow.rows.values().all(exists)
    }

    pub fn new(shape: Arc<TableShape>) -> Tablet {
        let (parts, journals, escrow, next_part, instance) = Default::default();
        Tablet {
            shape: intern(shape),
            parts,
            journals,
            escrow,
            archive: Archive::default(),
            next_part,
            open_run: None,
            writes: 0,
            latest_commit: Timestamp(0),
            instance,
        }
    }

    /// About what its summaries take, on a worker whose `copies` of slices share its columns.
    pub fn summary_bytes(&self, copies: usize) -> usize {
        let archived = self.archive.parts.len() + self.archive.late_files.len();
        let each_archived = self.archive.segments().next().map_or(0, |it| it.memory_bytes());
        self.parts.summary_bytes + archived * each_archived + self.column_bytes(copies)
    }

    pub fn column_bytes(&self, copies: usize) -> usize {
        // The shape has a list of them, and the segments another.
        2 * self.shape.columns.len() * size_of::<Column>() / copies
    }

    /// Whether it keeps nothing for a rollback or a snapshot, so that no horizon can trim it.
    pub fn is_at_rest(&self, horizon: Timestamp) -> bool {
        let is_settled = |(id, part): (PartId, &Arc<Part>)| {
            part.history.len() == 0
                && part.retained_before_images(horizon) == 0
                && !self.is_dead(id, horizon)
        };
        self.journals.is_empty()
            && self.escrow.late_bytes() == 0
            && self.parts.active().all(is_settled)
    }

    pub fn write(&mut self, written: &Written) {
        self.writes += 1;
        if self.shape != written.shape {
            self.shape = intern(written.shape.clone());
        }
        self.open_run.take_if(|_| written.closes_run);
        if let Some((id, rows)) = &written.recent {
            self.run_mut(*id).append(&written.shape.columns, rows);
        }
        for (id, segment) in &written.segments {
            self.add(*id, Part::new(Body::Segment(segment.clone())));
        }
        for (id, statement, effect) in &written.entries {
            let last = effect.created.max().max(effect.replaced.max());
            assert!(
                last < Some(self.parts[id].rows()),
                "a write journals a version that does not exist"
            );
            if !effect.created.is_empty() {
                insert_all(Arc::make_mut(&mut self.parts.change(*id).hidden), &effect.created);
            }
            self.journal_mut(written.transaction).record(*id, *statement, effect);
        }
        for (addition, version) in &written.additions {
            let row = |(address, row)| EscrowRow::new(written.shape.clone(), row, address);
            self.escrow.deposit(
                written.transaction,
                addition,
                &written.bounds,
                version.clone().map(row),
            );
            self.journal_mut(written.transaction).additions.push(addition.clone());
        }
    }

    /// Turns the additions of a transaction that is about to [commit](Self::commit) into committed
    /// versions. Gives the run to which those were appended, and the versions in their order.
    pub fn fold(
        &mut self,
        transaction: TransactionId,
        at: Timestamp,
    ) -> Option<(PartId, Vec<FoldedVersion>)> {
        let journal = self.journals.get(&transaction)?.clone();
        let additions = Vec::from_iter(self.escrow.effective(&journal, None));
        if additions.is_empty() {
            return None;
        }
        self.writes += 1;
        let id = self.open_run.unwrap_or(self.next_part);
        let first = (id, self.run_mut(id).rows);
        let folded = self.escrow.fold(transaction, at, additions, first);
        let run = self.run_mut(id);
        for (shape, row) in &folded.versions {
            run.append(&shape.columns, std::slice::from_ref(row));
        }
        for ((at, id), effect) in folded.effects {
            self.record_commit(id, at, &effect);
        }
        Some((id, folded.versions))
    }

    pub fn commit(
        &mut self,
        transaction: TransactionId,
        at: Timestamp,
        horizon: Timestamp,
    ) -> Removed {
        self.latest_commit = self.latest_commit.max(at);
        let journal = self.journals.remove(&transaction).unwrap_or_default();
        for id in Vec::from_iter(self.emptied_by(&journal)) {
            self.parts.change(id).was_emptied = true;
        }
        for (&id, Entries { total, .. }) in &journal.parts {
            assert!(
                common(&total.created, &self.parts[&id].hidden).len() == total.created.len(),
                "a version was visible before transaction {transaction} committed it"
            );
            self.record_commit(id, at, &total.net());
        }
        journal.additions.iter().for_each(|addition| self.escrow.release(transaction, addition));
        self.remove_dead_parts(journal.parts.keys().copied().collect(), horizon)
    }

    fn record_commit(&mut self, id: PartId, at: Timestamp, effect: &Effect) {
        let part = self.parts.change(id);
        assert!(
            common(&effect.replaced, &part.hidden).is_empty(),
            "the commit at {at} replaced a version that is not the committed one"
        );
        effect.redo(Arc::make_mut(&mut part.hidden));
        part.history.record(at, effect.net());
    }

    /// Undoes the statements from `from` on. Their versions are hidden already, and become garbage
    /// once no journal names them. Their additions stay in escrow, but will not be folded.
    pub fn undo(
        &mut self,
        transaction: TransactionId,
        from: Statement,
        horizon: Timestamp,
    ) -> Removed {
        let Some(mut journal) = self.journals.remove(&transaction) else { return Removed::new() };
        let touched: Vec<PartId> = journal.parts.keys().copied().collect();
        if from > Statement(0) {
            Arc::make_mut(&mut journal).undo_from(from);
            if !journal.parts.is_empty() || !journal.additions.is_empty() {
                self.journals.insert(transaction, journal);
            }
        }
        self.remove_dead_parts(touched, horizon)
    }

    /// Like [`undo`](Self::undo), but the additions leave escrow too.
    pub fn withdraw(
        &mut self,
        transaction: TransactionId,
        from: Statement,
        horizon: Timestamp,
    ) -> Removed {
        let journal = self.journals.get_mut(&transaction);
        if let Some(journal) = journal.filter(|journal| !journal.additions.is_empty()) {
            let additions = &mut Arc::make_mut(journal).additions;
            for addition in additions.extract_if(.., |addition| addition.statement >= from) {
                self.escrow.release(transaction, &addition);
            }
        }
        self.undo(transaction, from, horizon)
    }

    /// Advances the history horizon, and gives the files of the archive that are dropped. Call it
    /// before [`trim_history`](Self::trim_history).
    pub fn expire(&mut self, history_horizon: Timestamp) -> Vec<Arc<Segment>> {
        if history_horizon <= self.archive.horizon {
            return Vec::new();
        }
        // This visits every part, but the history horizon moves only a few times in its period.
        if self.archive.oldest_retired.take_if(|oldest| *oldest <= history_horizon).is_some() {
            let having = self.parts.iter().filter(|(_, part)| part.history.retired.is_some());
            for id in Vec::from_iter(having.map(|(id, _)| *id)) {
                let retired = &mut self.parts.change(id).history.retired;
                retired.iter_mut().for_each(|retired| retired.expire(history_horizon));
                retired.take_if(|retired| retired.len() == 0);
                self.note_retired(id);
            }
        }
        self.archive.expire(history_horizon)
    }

    fn note_retired(&mut self, id: PartId) {
        let oldest = self.parts[&id].history.retired.as_ref().and_then(|retired| retired.oldest());
        self.archive.oldest_retired = oldest.into_iter().chain(self.archive.oldest_retired).min();
    }

    pub fn trim_history(&mut self, horizon: Timestamp) -> Removed {
        let ids: Vec<PartId> = self.parts.active().map(|(id, _)| id).collect();
        for id in &ids {
            if self.parts[id].history.reaches_back_to(horizon) {
                let part = self.parts.change(*id);
                part.history.trim(horizon, self.archive.horizon);
                if part.hidden.is_empty() {
                    part.hidden = Arc::default();
                }
                self.note_retired(*id);
            }
        }
        let late = self.escrow.trim(horizon);
        self.archive.late.extend(late.into_iter().filter(|(at, _)| *at > self.archive.horizon));
        self.parts.forget_inactive(horizon);
        // It may now rest for good, and a collection that has been emptied keeps its memory.
        if self.journals.is_empty() {
            self.journals = BTreeMap::new();
        }
        self.remove_dead_parts(ids, horizon)
    }

    pub fn rewrite(&mut self, rewritten: &Rewritten) -> Removed {
        assert_eq!(
            rewritten.inputs.iter().map(|id| self.parts[id].live_rows()).sum::<u64>(),
            rewritten.outputs.iter().map(|(_, part)| part.live_rows()).sum::<u64>(),
            "a rewrite changed the number of committed rows"
        );
        for journal in self.journals.values_mut() {
            if rewritten.inputs.iter().any(|id| journal.parts.contains_key(id)) {
                Arc::make_mut(journal).parts.retain(|id, _| !rewritten.inputs.contains(id));
            }
        }
        for (transaction, id, statement, effect) in &rewritten.entries {
            self.journal_mut(*transaction).record(*id, *statement, effect);
        }
        for (key, address) in &rewritten.in_escrow {
            self.escrow.row_mut(key).address = *address;
        }
        for (id, part) in &rewritten.outputs {
            self.add(*id, part.clone());
        }
        for (id, part) in &rewritten.archived {
            self.next_part = PartId(id.0 + 1);
            self.archive.parts.push_back((*id, Arc::new(part.clone())));
        }
        self.archive.late_files.extend(rewritten.late_files.iter().cloned());
        self.archive.forget_late(rewritten.late_upto);
        let merged = Vec::from_iter(rewritten.merged.iter().map(|id| self.archive.remove(*id)));
        rewritten.inputs.iter().map(|id| self.remove(*id)).chain(merged).collect()
    }

    /// What each unresolved transaction has done to a part.
    pub fn entries_of(&self, id: PartId) -> impl Iterator<Item = (TransactionId, &Entries)> {
        self.journals
            .iter()
            .filter_map(move |(transaction, journal)| Some((*transaction, journal.parts.get(&id)?)))
    }

    /// The memory that one of its journals takes, with its rows in escrow.
    pub fn memory_of(&self, journal: &UndoJournal) -> u64 {
        let rows = journal.additions.iter().map(|it| self.escrow.rows[&it.key].memory_bytes());
        rows.chain(journal.parts.values().map(Entries::memory_bytes)).sum()
    }

    /// The same, together with the before-images that the journal retains, but for those of the
    /// segments that it has [emptied](Self::emptied_by).
    pub fn undo_bytes_of(&self, journal: &UndoJournal) -> u64 {
        let retained = |id| self.parts[&id].bytes_of(journal.parts[&id].total.replaced.len());
        self.memory_of(journal) + journal.parts.keys().copied().map(retained).sum::<u64>()
            - self.emptied_by(journal).map(retained).sum::<u64>()
    }

    /// The segments that a transaction has left without rows, mostly by a statement that wrote no
    /// new versions. Like a table that is truncated, they take no more disk than they did, and will
    /// be dropped whole. So they do not count against the undo budget.
    pub fn emptied_by(&self, journal: &UndoJournal) -> impl Iterator<Item = PartId> {
        let mut creating = None;
        journal.parts.iter().filter_map(move |(id, Entries { total, by_statement })| {
            let part = self.parts.get(id).filter(|it| it.segment().is_some())?;
            let is_empty = total.replaced.len() == part.live_rows() + total.created.len();
            let took_most = |(_, it): &&(_, Effect)| 2 * it.replaced.len() > total.replaced.len();
            let (statement, _) = is_empty.then(|| by_statement.iter().find(took_most))??;
            let creating = creating.get_or_insert_with(|| journal.creating_statements());
            (!creating.contains(statement)).then_some(*id)
        })
    }

    /// The memory that the commits ahead of the horizon take.
    pub fn history_memory(&self) -> u64 {
        let parts = self.parts.active().map(|(_, part)| part.history.memory_bytes);
        parts.sum::<u64>() + self.escrow.late_bytes()
    }

    pub fn forget_columns(&mut self, columns: &[ColumnId]) {
        let is_kept = |position: usize| !columns.contains(&self.shape.columns[position].id);
        self.shape = intern(Arc::new(narrowed(&self.shape, is_kept)));
    }

    /// The latest shape, widened to every column that any part stores. Only an erasure tells a
    /// worker that a column was dropped, and until then an old snapshot may still read it.
    pub fn widest_shape(&self) -> TableShape {
        let mut shape = TableShape::clone(&self.shape);
        let mut known = HashSet::<_, FixedState>::from_iter(&self.shape.columns);
        let stored = self.parts.values().flat_map(|part| part.columns());
        shape.columns.extend(stored.filter(|column| known.insert(column)).cloned());
        shape
    }

    /// Removes those of `candidates` that hold nothing but garbage. This is how the files of an
    /// aborted bulk insert, and the old files of a committed bulk update, are reclaimed without a
    /// compaction. One that `AS OF` may still read goes to the archive, or else stays until a
    /// rewrite has put its versions there.
    fn remove_dead_parts(&mut self, mut candidates: Vec<PartId>, horizon: Timestamp) -> Removed {
        candidates.retain(|&id| self.is_dead(id, horizon));
        let removed: Removed = candidates.into_iter().map(|id| self.remove(id)).collect();
        let horizon = self.archive.horizon;
        let wanted = removed.iter().filter(|(_, part)| part.newest_change() > horizon);
        self.archive.parts.extend(wanted.map(|(id, part)| {
            let mut part = Part::clone(part);
            Arc::make_mut(&mut part.hidden).optimize();
            (*id, Arc::new(part))
        }));
        removed
    }

    fn is_dead(&self, id: PartId, horizon: Timestamp) -> bool {
        let part = &self.parts[&id];
        part.hidden.len() == u64::from(part.rows())
            && part.retained_before_images(horizon) == 0
            && self.entries_of(id).next().is_none()
            && (part.newest_change() <= self.archive.horizon || can_be_archived(part))
    }

    /// The run with this id, which is started unless it is the open one.
    fn run_mut(&mut self, id: PartId) -> &mut Run {
        if self.open_run.replace(id) != Some(id) {
            self.add(id, Part::new(Body::Recent(Run::default())));
        }
        let Body::Recent(run) = &mut self.parts.change(id).body else {
            panic!("{id:?} is not a run")
        };
        run
    }

    fn add(&mut self, id: PartId, part: Part) {
        assert!(id >= self.next_part, "a change was applied to a state that it was not planned on");
        self.next_part = PartId(id.0 + 1);
        self.parts.add(id, Arc::new(part));
    }

    fn remove(&mut self, id: PartId) -> (PartId, Arc<Part>) {
        self.open_run.take_if(|open| *open == id);
        (id, self.parts.remove(id))
    }

    fn journal_mut(&mut self, transaction: TransactionId) -> &mut UndoJournal {
        Arc::make_mut(self.journals.entry(transaction).or_default())
    }
}

/// An archived part may never be rewritten, so it must hold little in memory.
fn can_be_archived(part: &Part) -> bool {
    const MAX_RETIRED: usize = 64;
    let retired = part.history.retired.as_ref().map_or(0, |retired| retired.len());
    part.segment().is_some() && retired <= MAX_RETIRED
}
