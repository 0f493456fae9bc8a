//! Reads that are taken as of a snapshot, with no lock and no validation.
//!
//! A *source* is a table that is read in this way. There are two reasons for it.
//!
//! - A *copy*, such as a materialized view, is known to show the past. Its query's reads are no
//!   reads of the transaction, unless that goes on to read the copy and to write something else.
//! - A session may ask for every table that its transaction does not write to be read as of the
//!   start. The snapshot may still move, for the sake of the tables that it does write.
//!
//! The invariants are these:
//!
//! 1. A source is declared like any read, so no commit is backdated to before one that missed it.
//! 2. The tables that are read as of the start are all read at one timestamp.
//! 3. Before the transaction locks or writes such a table, its reads of it are validated from that
//!    timestamp, and become plain reads. So no update is lost.
//! 4. The check of a constraint has no sources.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use understudy_council::Resource;
use understudy_host::{Bug, probe};
use understudy_placement::Timestamp;
use understudy_rows::{Filter, TableId, TableShape};

use super::Transaction;
use super::reading::Reads;
use crate::Result;

/// What a transaction's reads are for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadsFor {
    /// The statement that its client wrote.
    #[default]
    Statement,
    /// The check of a constraint, or a foreign key's action.
    Constraint,
    /// The rows of the [copy](Transaction::begin_copy) that is being made.
    Copy,
}

#[derive(Default)]
pub(super) struct Sources {
    reads_for: ReadsFor,
    are_as_of_start: bool,
    /// The timestamp of invariant 2, and what has been read at it.
    start: Option<Timestamp>,
    started: Option<Instant>,
    reads: Reads,
    /// The tables that are no sources, since they have been locked or are about to be written.
    targets: BTreeSet<TableId>,
    copies: Vec<CopiedRows>,
    /// The tables that constraints have read.
    checked: BTreeSet<TableId>,
    /// The snapshot could not move, because of a table that might have been a source.
    pub were_overwritten: bool,
}

struct CopiedRows {
    table: TableId,
    at: Timestamp,
    reads: Reads,
    is_read: bool,
    is_followed_by_write: bool,
}

impl Sources {
    /// Whether the snapshot had better stay, so that all the transaction's reads show one state.
    pub fn hold_snapshot(&self) -> bool {
        self.start.is_some() || !self.copies.is_empty()
    }

    pub fn are_copied(&self) -> bool {
        self.reads_for == ReadsFor::Copy
    }

    /// For a change that others can notice.
    pub fn note_write(&mut self) {
        if !self.are_copied() {
            self.copies.iter_mut().for_each(|copy| copy.is_followed_by_write = true);
        }
    }
}

impl Transaction {
    /// Says how the statement that is about to start reads the tables that the transaction does not
    /// write: as of the start, or serializably.
    pub fn set_sources_as_of_start(&mut self, is_on: bool) {
        (self.sources.are_as_of_start, self.sources.reads_for) = (is_on, ReadsFor::Statement);
        if is_on && self.snapshot.is_taken() && self.provisional.is_none() {
            self.fix_start();
        }
    }

    fn fix_start(&mut self) -> Timestamp {
        let snapshot = self.snapshot();
        self.sources.started = self.sources.started.or(self.snapshot.taken());
        *self.sources.start.get_or_insert(snapshot)
    }

    /// About how long ago the sources were as they are now read.
    pub fn age_of_sources(&self) -> Duration {
        let started = self.sources.started.filter(|_| self.sources.are_as_of_start);
        started.or(self.snapshot.taken()).map(|it| it.elapsed()).unwrap_or_default()
    }

    /// Says what the reads from now on are for, and gives what they were for until now.
    pub fn read_for(&mut self, purpose: ReadsFor) -> ReadsFor {
        std::mem::replace(&mut self.sources.reads_for, purpose)
    }

    /// Says that the rest of the statement makes a [new table](Self::create_table) a copy of what
    /// it reads.
    pub fn begin_copy(&mut self, table: TableId) {
        let (at, reads) = (self.snapshot(), Reads::default());
        let copy = CopiedRows { table, at, reads, is_read: false, is_followed_by_write: false };
        self.sources.copies.push(copy);
        self.sources.reads_for = ReadsFor::Copy;
    }

    /// Fails if a copy's catalog entry has changed since the sources were as they are now read. To
    /// make the copy again would then take its rows back in time.
    pub fn check_copy_is_older(&self, key: &String) -> Result<()> {
        match self.sources.start.filter(|_| self.sources.are_as_of_start) {
            Some(start) => Ok(self.council().check_catalog([key], start, self.snapshot())?),
            None => Ok(()),
        }
    }

    /// Whether a read of the table would now take no lock, and would not be validated.
    pub fn is_source(&self, table: TableId) -> bool {
        self.is_read_at_start(table)
            || self.sources.are_copied() && !self.definitions.is_private(table)
    }

    fn is_read_at_start(&self, table: TableId) -> bool {
        self.sources.are_as_of_start
            && self.sources.reads_for != ReadsFor::Constraint
            && !self.sources.targets.contains(&table)
            && !self.definitions.is_private(table)
            && !self.writes.touch(table)
    }

    /// Makes sure that the table is no source from now on. Locking or writing it does this too.
    pub async fn claim(&mut self, table: TableId) -> Result<()> {
        if let Some(start) = self.sources.start {
            if let Some(key) = self.catalog.key_of_table(table) {
                self.catalog.tighten(|it| it == key);
            }
            let reads = self.sources.reads.of(table);
            if !reads.is_empty() && !self.planted(Bug::WriteUnvalidatedSource) {
                probe!("transaction: a source is written");
                Box::pin(self.adopt_reads(reads, start)).await?;
            }
            self.sources.reads.remove(table);
        }
        if self.sources.are_as_of_start || self.reads.has(table) {
            self.sources.targets.insert(table);
        }
        Ok(())
    }

    /// Makes plain reads of those that were made at `made_at`, if they still hold at the snapshot.
    async fn adopt_reads(&mut self, reads: Reads, made_at: Timestamp) -> Result<()> {
        self.check_catalog(self.snapshot())?;
        self.declare_reads(&Vec::from_iter(reads.tables())).await?;
        if made_at < self.snapshot() {
            self.check_unchanged(&reads, made_at, self.snapshot()).await?;
        }
        self.reads.merge(reads);
        Ok(())
    }

    /// Adopts the reads behind each copy that the transaction may have acted on.
    pub(super) async fn adopt_used_copies(&mut self) -> Result<()> {
        let mut copied_from = BTreeSet::new();
        while let Some(copy) = self.sources.copies.pop() {
            if (copy.is_read && copy.is_followed_by_write || copied_from.contains(&copy.table))
                && !self.planted(Bug::ActOnUnvalidatedCopy)
            {
                probe!("transaction: a copy's sources are validated");
                copied_from.extend(copy.reads.tables());
                self.catalog.tighten(|_| true);
                let mut shared = copy.reads;
                let private = shared.tables().filter(|&it| self.definitions.is_private(it));
                Vec::from_iter(private).into_iter().for_each(|table| shared.remove(table));
                Box::pin(self.adopt_reads(shared, copy.at)).await?;
            }
        }
        Ok(())
    }

    /// Must be called before the transaction reads these sources, once its snapshot is ready.
    pub(super) async fn declare_sources(&mut self, tables: &[TableId]) -> Result<()> {
        for &table in tables {
            let at = match self.is_read_at_start(table) {
                true => self.fix_start(),
                false => self.snapshot(),
            };
            self.declare_at(&[Resource::table(table)], at).await?;
            let Some(key) = self.catalog.key_of_table(table) else { continue };
            // Storage that the table has been given since then has none of the rows that it had.
            self.council().check_catalog([&key], at, self.snapshot())?;
            if !(self.reads.has(table) || self.writes.touch(table) || self.locks.cover(table)) {
                self.catalog.loosen(&key);
            }
        }
        Ok(())
    }

    /// Those of the tables that are to be read at an earlier timestamp than the snapshot.
    pub(super) fn earlier_tables(&self, tables: &[TableId]) -> Option<(Timestamp, Vec<TableId>)> {
        let start = self.sources.start.filter(|&start| start < self.snapshot())?;
        let earlier =
            Vec::from_iter(tables.iter().copied().filter(|&it| self.is_read_at_start(it)));
        if earlier.is_empty() || self.planted(Bug::MoveSourcesAlong) {
            return None;
        }
        probe!("transaction: a source is read at the start of a snapshot that has moved");
        Some((start, earlier))
    }

    /// Notes any read, and says whether it is one of a source.
    pub(super) fn note_source(&mut self, table: &Arc<TableShape>, filter: &Filter) -> bool {
        let (is_at_start, at) = (self.is_read_at_start(table.id), self.snapshot());
        let Sources { reads_for, are_as_of_start, reads, copies, checked, .. } = &mut self.sources;
        match reads_for {
            ReadsFor::Constraint => _ = checked.insert(table.id),
            ReadsFor::Statement if is_at_start => reads.add(table, filter.clone()),
            _ if *are_as_of_start => {}
            ReadsFor::Statement => {
                copies.iter_mut().for_each(|it| it.is_read |= it.table == table.id)
            }
            ReadsFor::Copy => {
                let copy = copies.last_mut().expect("a copy has been begun");
                copy.at = if copy.reads.is_empty() { at } else { copy.at };
                copy.reads.add(table, filter.clone());
            }
        }
        self.is_source(table.id)
    }

    /// The tables that its commit may validate, and would not if sources were read as of the start.
    pub fn avoidable_reads(&self) -> Vec<TableId> {
        let Sources { are_as_of_start, copies, checked, targets, .. } = &self.sources;
        let is_any_read = copies.iter().any(|it| it.is_read);
        let copied = copies.iter().filter(|_| is_any_read).flat_map(|it| it.reads.tables());
        let is_avoidable = |table: &TableId| {
            let is_target = self.writes.touch(*table) || targets.contains(table);
            !(*are_as_of_start || is_target || checked.contains(table))
        };
        self.reads.tables().chain(copied).filter(is_avoidable).collect()
    }

    /// Whether one of those has been found changed.
    pub fn has_avoidable_conflict(&self) -> bool {
        self.sources.were_overwritten
    }
}
