//! Reads that are taken as of a snapshot, with no lock, and that seldom need validation.
//!
//! A *source* is a table that is read in this way. There are two reasons for it.
//!
//! - A *copy*, such as a materialized view, is known to show the past.
//! - A session may ask for every table that its transaction does not write to be read as of the
//!   start. The snapshot may still move, for the sake of the tables that it does write.
//!
//! Every such read is noted, with its kind and its timestamp. [`Transaction::binding_reads`] alone
//! decides which of them must hold after all. Those are *adopted*: they become plain reads.
//!
//! The invariants are these:
//!
//! 1. A source is declared like any read, so no commit is backdated to before one that missed it.
//! 2. The tables that are read as of the start are all read at one timestamp.
//! 3. What the transaction has learned of a table that it locks or writes is validated, even if it
//!    learned that through a copy. So no update is lost.
//! 4. The check of a constraint has no sources, and its locks leave a source a source.
//! 5. A copy replaces another unvalidated only if no writer has used the old one meanwhile. Such a
//!    writer comes before the new copy in the serial order, which must then not lack its changes.
//!    So does one that has used the rows which the transaction changed before it read its copy.
//! 6. Nor may a copy lack a commit that is older than rows which its transaction overwrites.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use understudy_council::{CouncilError, Resource};
use understudy_host::{Bug, probe};
use understudy_placement::Timestamp;
use understudy_rows::{Filter, TableId, TableShape};

use super::reading::Reads;
use super::snapshot::Moment;
use super::{ReadPoint, Transaction};
use crate::{Result, TransactionError};

/// What a transaction's reads are for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadsFor {
    /// The statement that its client wrote.
    #[default]
    Statement,
    /// The check of a constraint, or a foreign key's action.
    Constraint,
    /// Such a check that learns nothing of this table but which primary keys it has.
    KeysOf(TableId),
    /// The rows of this table, which is being made a [copy](Transaction::begin_copy).
    Copy(TableId),
}

#[derive(Default)]
pub(super) struct Sources {
    reads_for: ReadsFor,
    are_as_of_start: bool,
    /// The timestamp of invariant 2.
    start: Option<Moment>,
    /// The reads that have not been adopted.
    reads: BTreeMap<Occasion, Reads>,
    /// The key of the catalog entry that owned each source.
    keys: BTreeMap<TableId, String>,
    /// The tables that are no sources, since they have been locked or are about to be written.
    targets: BTreeSet<TableId>,
    /// In the order in which they were begun.
    copies: Vec<CopiedRows>,
    /// The tables that it has written, other than by making copies.
    written: BTreeSet<TableId>,
    /// The tables that constraints have read.
    checked: BTreeSet<TableId>,
    /// The committed copies that it has locked, as it does before it replaces or renames one.
    old_copies: BTreeSet<TableId>,
    /// The keys of the entries that it has changed, perhaps to lead to one of its copies.
    redirections: BTreeSet<String>,
    /// The rows that it has locked for a change since it began its first copy.
    locked: Reads,
    /// Its snapshot after the latest lock, and so the newest that those rows can be.
    pub locked_upto: Timestamp,
    /// The council has found that a writer used a copy which this transaction replaces.
    old_copy_was_used: bool,
    /// The snapshot could not move, because of a table that might have been a source.
    pub were_overwritten: bool,
}

/// When and why some sources were read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Occasion {
    at: Timestamp,
    is_as_of_start: bool,
    /// Without one, the rows were shown to the transaction itself.
    copy: Option<TableId>,
}

struct CopiedRows {
    table: TableId,
    /// The earlier copies that its query read.
    origins: BTreeSet<TableId>,
    is_read: bool,
    /// It was made while sources were read as of the start.
    is_as_of_start: bool,
    /// What the transaction has changed since it began this copy, other than by making copies.
    written_since: BTreeSet<TableId>,
    is_followed_by_definition: bool,
}

impl Sources {
    /// Whether the snapshot had better stay, so that all the transaction's reads show one state.
    pub fn hold_snapshot(&self) -> bool {
        self.start.is_some() || !self.copies.is_empty()
    }

    pub fn has_targets(&self) -> bool {
        !self.targets.is_empty()
    }

    pub fn are_copied(&self) -> bool {
        matches!(self.reads_for, ReadsFor::Copy(_))
    }

    pub fn are_checked(&self) -> bool {
        matches!(self.reads_for, ReadsFor::Constraint | ReadsFor::KeysOf(_))
    }

    pub fn tests_keys_of(&self, table: TableId) -> bool {
        self.reads_for == ReadsFor::KeysOf(table)
    }

    /// For any table. Whether others can notice the write is known only at the commit.
    pub fn note_write(&mut self, table: TableId) {
        if !self.are_copied() {
            self.written.insert(table);
            self.copies.iter_mut().for_each(|copy| _ = copy.written_since.insert(table));
        }
    }

    /// For rows that are locked in order to be overwritten.
    pub fn note_lock(&mut self, table: &Arc<TableShape>, filters: impl Iterator<Item = Filter>) {
        if !self.copies.is_empty() {
            filters.for_each(|filter| self.locked.add(table, filter));
        }
    }

    /// For a change to the catalog that others can notice.
    pub fn note_definition(&mut self) {
        if !self.are_copied() {
            self.copies.iter_mut().for_each(|copy| copy.is_followed_by_definition = true);
        }
    }

    /// The copies that pass `test`, and all those that they were made from.
    fn copies_behind(&self, test: impl Fn(&CopiedRows) -> bool) -> BTreeSet<TableId> {
        let mut found = BTreeSet::new();
        for copy in self.copies.iter().rev() {
            if found.contains(&copy.table) || test(copy) {
                found.extend(copy.origins.iter().chain([&copy.table]));
            }
        }
        found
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
        self.sources.start.get_or_insert(self.snapshot.moment()).at
    }

    /// The moment at which the tables that it does not write are now read.
    pub(super) fn moment_of_sources(&self) -> Moment {
        let start = self.sources.start.filter(|_| self.sources.are_as_of_start);
        start.unwrap_or(self.snapshot.moment())
    }

    /// A time for which `AS OF` shows what has just been read for this copy, in microseconds since
    /// 1970. There may be none, because `AS OF` hides a backdated commit until its decision.
    pub async fn time_of_sources(&self, copy: TableId) -> Result<Option<i64>> {
        let (Moment { at, time }, council) = (self.moment_of_sources(), self.council());
        let mut reads = Reads::default();
        for (occasion, table) in self.unadopted_reads().filter(|(it, _)| it.copy == Some(copy)) {
            reads.merge(self.sources.reads[&occasion].of(table));
        }
        if !council.hides_commits_at(reads.tables().collect(), at).await? {
            return Ok(Some(match time {
                Some(time) => time,
                None => council.time_of(at).await?.unwrap_or_else(|| council.time_of_day()),
            }));
        }
        let now = self.coordinator.moment().await?;
        let keys = Vec::from_iter(reads.tables().filter_map(|it| self.sources.keys.get(&it)));
        let latest = council.catalog_at(now.at)?;
        if keys.iter().any(|key| latest.get(key) != self.catalog.committed.get(key)) {
            return Ok(None);
        }
        match self.check_unchanged(&reads, at, now.at).await {
            Err(TransactionError::Conflict { .. }) => Ok(None),
            checked => checked.map(|()| now.time),
        }
    }

    /// Says what the reads from now on are for, and gives what they were for until now.
    pub fn read_for(&mut self, purpose: ReadsFor) -> ReadsFor {
        std::mem::replace(&mut self.sources.reads_for, purpose)
    }

    /// Says that the rest of the statement makes a [new table](Self::create_table) a copy of what
    /// it reads.
    pub async fn begin_copy(&mut self, table: TableId) -> Result<()> {
        // No time of day tells one commit from the others of its log entry.
        if self.snapshot.is_shared() && !self.snapshot.is_fixed() && self.reads.is_empty() {
            Box::pin(self.move_snapshot(self.coordinator.moment().await?)).await?;
        }
        self.sources.copies.push(CopiedRows {
            table,
            origins: BTreeSet::new(),
            is_read: false,
            is_as_of_start: self.sources.are_as_of_start,
            written_since: BTreeSet::new(),
            is_followed_by_definition: false,
        });
        self.sources.reads_for = ReadsFor::Copy(table);
        Ok(())
    }

    /// Says that this table is a copy, whose place one of the transaction's own may take.
    pub fn note_old_copy(&mut self, table: TableId) {
        self.sources.old_copies.insert(table);
    }

    /// Says that the transaction changes an entry that decides which tables others read, such as a
    /// name, a plain view or a function. One of its copies may thereby take another's place.
    pub fn note_redirection(&mut self, key: &str) {
        self.sources.redirections.insert(key.to_owned());
    }

    /// Fails if a copy's catalog entry has changed since the sources were as they are now read. To
    /// make the copy again would then take its rows back in time.
    pub fn check_copy_is_older(&self, key: &str) -> Result<()> {
        self.check_entry_was_the_same(key, self.moment_of_sources().at)
    }

    /// The entries are compared, since a backdated change may have been decided at any time.
    fn check_entry_was_the_same(&self, key: &str, at: Timestamp) -> Result<()> {
        if at < self.snapshot()
            && self.council().catalog_at(at)?.get(key) != self.catalog.committed.get(key)
        {
            return Err(CouncilError::Conflict { key: key.to_owned() }.into());
        }
        Ok(())
    }

    /// Whether a read of the table would now take no lock, and would not be validated.
    pub fn is_source(&self, table: TableId) -> bool {
        self.is_read_at_start(table)
            || self.sources.are_copied() && !self.definitions.is_private(table)
    }

    fn is_read_at_start(&self, table: TableId) -> bool {
        self.sources.are_as_of_start
            && !self.sources.are_checked()
            && !self.definitions.is_private(table)
            && !self.is_target(table)
    }

    fn is_target(&self, table: TableId) -> bool {
        self.sources.targets.contains(&table) || self.writes.touch(table)
    }

    fn has_become_target(&self, source: TableId) -> bool {
        self.with_successor(source).any(|it| self.is_target(it))
    }

    /// The source, and the storage that its catalog entry owns at the snapshot.
    fn with_successor(&self, source: TableId) -> impl Iterator<Item = TableId> {
        let entry = self.sources.keys.get(&source).and_then(|key| self.catalog.committed.get(key));
        entry.and_then(|entry| entry.table).into_iter().chain([source])
    }

    /// Makes sure that the table is no source from now on. Locking or writing it does this too.
    pub async fn claim(&mut self, table: TableId) -> Result<()> {
        self.sources.targets.insert(table);
        if self.sources.reads.is_empty() {
            return Ok(());
        }
        // The table is about to be read at the snapshot, which must agree with what has been seen.
        let mut binding = self.binding_reads();
        binding.retain(|&(occasion, source)| {
            occasion.is_as_of_start && self.with_successor(source).any(|it| it == table)
        });
        self.adopt(binding).await
    }

    /// Adopts the reads that must hold at the commit, and checks those that must hold before it.
    pub(super) async fn adopt_binding_reads(&mut self) -> Result<()> {
        if self.sources.reads.is_empty() {
            // A query that has read no shared rows has still read definitions.
            let matters = |copy| self.is_acted_on(copy) || self.may_decide_commit(copy);
            if self.sources.copies.iter().any(matters) {
                self.catalog.tighten();
            }
            return Ok(());
        }
        self.adopt(self.binding_reads()).await?;
        Box::pin(self.check_copies_against_overwrites()).await
    }

    /// Adopts more, once the council has found that [an old copy](Self::replaced_copies) was used.
    pub(super) async fn adopt_copied_reads(&mut self) -> Result<()> {
        self.sources.old_copy_was_used = true;
        self.adopt(self.binding_reads()).await
    }

    /// The reads of sources that must hold, given all that the transaction has done.
    fn binding_reads(&self) -> Vec<(Occasion, TableId)> {
        let sources = &self.sources;
        let seen = sources.copies_behind(|copy| copy.is_read);
        let current = sources.copies_behind(|copy| {
            // For invariant 3. Such a copy has read only the transaction's targets at the snapshot.
            copy.is_as_of_start && copy.is_read
                || self.is_acted_on(copy)
                || sources.old_copy_was_used && self.is_kept(copy)
        });
        let is_binding = |&(occasion, table): &(Occasion, TableId)| match occasion {
            Occasion { is_as_of_start: true, copy, .. } => {
                copy.is_none_or(|copy| seen.contains(&copy))
                    && self.has_become_target(table)
                    && !self.planted(Bug::WriteUnvalidatedSource)
            }
            Occasion { copy, .. } => copy.is_some_and(|copy| current.contains(&copy)),
        };
        self.unadopted_reads().filter(is_binding).collect()
    }

    /// An earlier change of rows is left to invariant 5, if the copy is kept.
    fn is_acted_on(&self, copy: &CopiedRows) -> bool {
        let is_followed = copy.is_followed_by_definition
            || copy.written_since.iter().any(|&it| self.definitions.is_shown(it));
        (copy.is_read && is_followed || self.may_decide_commit(copy) && !self.is_kept(copy))
            && !self.planted(Bug::ActOnUnvalidatedCopy)
    }

    /// Whether the client may commit a change of rows because of what the copy has shown.
    fn may_decide_commit(&self, copy: &CopiedRows) -> bool {
        copy.is_read && self.changed_tables().next().is_some()
    }

    /// The tables that others can see and that it writes or discards, apart from copies.
    fn changed_tables(&self) -> impl Iterator<Item = TableId> {
        let Sources { written, old_copies, .. } = &self.sources;
        let discarded = self.catalog.changed_keys().filter_map(|key| {
            let old = self.catalog.committed.get(key)?.table?;
            (self.catalog.peek(key).and_then(|it| it.table) != Some(old)).then_some(old)
        });
        let changed = discarded.filter(|it| !old_copies.contains(it)).chain(written.clone());
        changed.filter(|&table| self.definitions.is_shown(table))
    }

    fn unadopted_reads(&self) -> impl Iterator<Item = (Occasion, TableId)> {
        let all = self.sources.reads.iter();
        all.flat_map(|(&occasion, reads)| reads.tables().map(move |table| (occasion, table)))
    }

    /// Makes plain reads of these, if they still hold at the snapshot. After a failure they are
    /// still binding, whatever is rolled back.
    async fn adopt(&mut self, binding: Vec<(Occasion, TableId)>) -> Result<()> {
        for (occasion, table) in binding {
            if occasion.is_as_of_start {
                probe!("transaction: a source is written");
            } else {
                probe!("transaction: a copy's sources are validated");
                self.catalog.tighten();
            }
            self.sources.keys.get(&table).into_iter().for_each(|key| self.catalog.rely_on(key));
            self.check_catalog(self.snapshot())?;
            Box::pin(self.check_read(occasion, table, self.snapshot())).await?;
            self.reads.merge(self.sources.reads[&occasion].of(table));
            self.sources.reads.entry(occasion).and_modify(|reads| reads.remove(table));
        }
        Ok(())
    }

    /// Fails unless what was read of a source is the same at `upto`.
    async fn check_read(
        &mut self,
        occasion: Occasion,
        table: TableId,
        upto: Timestamp,
    ) -> Result<()> {
        if let Some(key) = self.sources.keys.get(&table) {
            self.check_entry_was_the_same(key, occasion.at)?;
        }
        self.declare_reads(&[table]).await?;
        if occasion.at < upto {
            let reads = self.sources.reads[&occasion].of(table);
            self.check_unchanged(&reads, occasion.at, upto).await?;
        }
        Ok(())
    }

    /// Whether the copy has been neither rolled back nor replaced.
    fn is_kept(&self, copy: &CopiedRows) -> bool {
        self.catalog.own.values().flatten().any(|entry| entry.table == Some(copy.table))
    }

    /// The unadopted reads behind the copies that it keeps.
    fn copied_reads(&self) -> impl Iterator<Item = (Occasion, TableId)> {
        let behind = self.sources.copies_behind(|copy| self.is_kept(copy));
        self.unadopted_reads().filter(move |(it, _)| it.copy.is_some_and(|it| behind.contains(&it)))
    }

    /// Whether the transaction changes or removes the committed entry that owns the table.
    fn redefines(&self, table: TableId) -> bool {
        let mut entries =
            self.catalog.changed_keys().filter_map(|it| self.catalog.committed.get(it));
        entries.any(|entry| entry.table == Some(table))
    }

    /// For invariant 5: what it replaces, with the time after which no writer may have used it.
    pub(super) fn replaced_copies(&self) -> Vec<(Resource, Timestamp)> {
        let reads = self.copied_reads().filter(|(it, _)| !it.is_as_of_start);
        let Some(read_at) = reads.map(|(it, _)| it.at).min() else { return Vec::new() };
        let replaced = self.sources.old_copies.iter().filter(|&&old| self.redefines(old));
        let keys = self.catalog.changed_keys().filter(|&it| self.sources.redirections.contains(it));
        let is_any_read = self.sources.copies.iter().any(|copy| copy.is_read);
        let tables = replaced.copied().chain(self.changed_tables().filter(|_| is_any_read));
        let all = tables.map(Resource::table).chain(keys.map(Resource::catalog_key));
        all.map(|old| (old, read_at)).collect()
    }

    /// The sources that its commit counts as used, so that a writer which has missed the
    /// transaction's changes cannot be backdated to before them, and so escape invariant 5.
    pub(super) fn decisive_sources(&self) -> impl Iterator<Item = TableId> {
        let is_decisive = self.sources.copies.iter().any(|copy| self.may_decide_commit(copy));
        let reads = is_decisive.then(|| self.copied_reads()).into_iter().flatten();
        reads.filter(|(it, _)| !it.is_as_of_start).map(|(_, table)| table)
    }

    /// For invariant 6. The sources may go on changing after those rows, as beside any copy.
    async fn check_copies_against_overwrites(&mut self) -> Result<()> {
        let mut overwritten = Reads::default();
        for table in self.sources.locked.tables() {
            if self.has_overwritten_since(&ReadPoint::default(), table) || self.redefines(table) {
                overwritten.merge(self.sources.locked.of(table));
            }
        }
        if overwritten.is_empty() {
            return Ok(());
        }
        let upto = match self.snapshot.is_behind {
            true => self.coordinator.timestamp().await?,
            false => self.sources.locked_upto,
        };
        for (occasion, table) in Vec::from_iter(self.copied_reads()) {
            if occasion.at >= upto || occasion.is_as_of_start && !self.has_become_target(table) {
                continue;
            }
            match self.check_unchanged(&overwritten, occasion.at, upto).await {
                Err(TransactionError::Conflict { .. }) => {
                    self.check_read(occasion, table, upto).await?
                }
                checked => checked?,
            }
        }
        Ok(())
    }

    /// The catalog entries that may be given new storage meanwhile, since the transaction has used
    /// their rows only as sources.
    pub(super) fn keys_of_mere_sources(&self) -> BTreeSet<&str> {
        let is_relied_on = |it| self.is_target(it) || self.reads.has(it) || self.locks.cover(it);
        let (mut mere, mut relied_on) = (BTreeSet::new(), BTreeSet::new());
        for (&table, key) in &self.sources.keys {
            match self.with_successor(table).any(is_relied_on) {
                true => relied_on.insert(key.as_str()),
                false => mere.insert(key.as_str()),
            };
        }
        &mere - &relied_on
    }

    /// Must be called before the transaction reads these sources, once its snapshot is ready.
    pub(super) async fn declare_sources(&mut self, tables: &[TableId]) -> Result<()> {
        for &table in tables {
            let at = self.timestamp_for(table);
            self.declare_at(&[Resource::table(table)], at).await?;
            let Some(key) = self.catalog.key_of_table(table) else { continue };
            // Storage that the table has been given since then has none of the rows that it had.
            self.check_entry_was_the_same(&key, at)?;
            self.catalog.note_source(&key);
            self.sources.keys.insert(table, key);
        }
        Ok(())
    }

    fn timestamp_for(&mut self, source: TableId) -> Timestamp {
        if self.is_read_at_start(source) { self.fix_start() } else { self.snapshot() }
    }

    /// Those of the tables that are to be read at an earlier timestamp than the snapshot.
    pub(super) fn earlier_tables(&self, tables: &[TableId]) -> Option<(Timestamp, Vec<TableId>)> {
        let start = self.sources.start.map(|it| it.at).filter(|&start| start < self.snapshot())?;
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
        let Sources { reads_for, copies, checked, .. } = &mut self.sources;
        let mut copy = None;
        match *reads_for {
            ReadsFor::Constraint | ReadsFor::KeysOf(_) => _ = checked.insert(table.id),
            ReadsFor::Statement => {
                copies.iter_mut().for_each(|it| it.is_read |= it.table == table.id)
            }
            ReadsFor::Copy(made) => {
                copy = Some(made);
                let origin = copies.iter().map(|it| it.table).find(|&it| it == table.id);
                let made = copies.iter_mut().filter(|it| it.table == made);
                made.for_each(|it| it.origins.extend(origin));
            }
        }
        if !self.is_source(table.id) {
            return false;
        }
        let (at, is_as_of_start) = (self.timestamp_for(table.id), self.is_read_at_start(table.id));
        let reads = self.sources.reads.entry(Occasion { at, is_as_of_start, copy }).or_default();
        reads.add(table, filter.clone());
        true
    }

    /// The tables that its commit may validate, and would not if sources were read as of the start.
    pub fn avoidable_reads(&self) -> Vec<TableId> {
        let Sources { are_as_of_start, copies, checked, .. } = &self.sources;
        let is_any_read = copies.iter().any(|it| it.is_read);
        let copied = self.unadopted_reads().filter(|(it, _)| is_any_read && !it.is_as_of_start);
        let is_avoidable = |table: &TableId| {
            !(*are_as_of_start || self.is_target(*table) || checked.contains(table))
        };
        self.reads.tables().chain(copied.map(|(_, table)| table)).filter(is_avoidable).collect()
    }

    /// Whether one of those has been found changed.
    pub fn has_avoidable_conflict(&self) -> bool {
        self.sources.were_overwritten
    }
}
