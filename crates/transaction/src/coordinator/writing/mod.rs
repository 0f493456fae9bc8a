//! Writing rows, and undoing writes.
//!
//! Every written row carries a statement number, and a savepoint is just such a number. The number
//! advances after each flush of the buffer, so buffered rows always belong to later statements than
//! those which the slices have acknowledged. A flush that was cut short can therefore be undone by
//! number and made again, like any other statement.

mod buffer;
mod findings;
mod history;
mod operations;
mod read_points;
mod together;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use understudy_council::Positions;
use understudy_placement::{SliceId, Statement};
use understudy_rows::{Key, Row, TableId, TableShape};

use self::buffer::Buffer;
pub use self::findings::Findings;
pub use self::history::StatementHistory;
use self::operations::Sent;
use self::read_points::LastChanges;
pub use self::read_points::ReadPoint;
pub use self::together::{Joining, Together};
use super::Transaction;
use super::catalog::OwnChanges;
use super::registry::{ActiveTransaction, BulkStatement};
use crate::protocol::{
    Prepared, ReadSet, ReadView, Request, RequestNumber, TableEdits, TableReads, WriteRequest,
};
use crate::{BulkGrant, Result, TransactionError, sizes};

#[derive(Default)]
pub(super) struct Writes {
    /// The statement number that the next write carries. It may advance several times within one
    /// SQL statement.
    statement: Statement,
    /// Queries see the writes from before this.
    statement_began: Statement,
    has_savepoint: bool,
    pub buffer: Buffer,
    pub sent: Sent,
    /// A flush or an undo was cut short, so the slices' statements from this one on are in doubt.
    doubtful_from: Option<Statement>,
    has_open_grant: bool,
    had_grant: bool,
    tables: BTreeSet<TableId>,
    are_shared: bool,
    /// Shared with the savepoints, which restore it.
    last_changes: Arc<LastChanges>,
}

impl Writes {
    pub fn statement(&self) -> Statement {
        self.statement
    }

    pub fn statement_began(&self) -> Statement {
        self.statement_began
    }

    pub fn has_savepoint(&self) -> bool {
        self.has_savepoint
    }

    pub fn begin_statement(&mut self) {
        self.statement_began = self.advance_statement();
    }

    fn advance_statement(&mut self) -> Statement {
        self.statement = self.statement.next();
        self.statement
    }

    /// Those that it has begun to write, even if that has been rolled back.
    pub fn tables(&self) -> Vec<TableId> {
        self.tables.iter().copied().collect()
    }

    pub fn touch(&self, table: TableId) -> bool {
        self.tables.contains(&table)
    }

    /// Whether one of those tables is not private.
    pub fn are_shared(&self) -> bool {
        self.are_shared
    }
}

/// A place in a transaction to roll back to. It can be used many times.
#[derive(Clone, Debug)]
pub struct Savepoint {
    statement: Statement,
    catalog: OwnChanges,
    last_changes: Arc<LastChanges>,
}

impl Transaction {
    /// Fails if one of the rows is too large to be written.
    pub fn require_storable(&self, table: &TableShape, rows: &[Row]) -> Result<()> {
        let max_bytes = self.coordinator.max_row_bytes();
        rows.iter().try_for_each(|row| {
            sizes::require_storable(table, |position| row[position].heap_bytes(), max_bytes)
        })
    }

    /// Inserts or replaces a row that is locked, by key or by an exclusive `lock_where`. It is only
    /// buffered.
    pub fn put(&mut self, table: &Arc<TableShape>, row: Row) {
        self.note_write(table.id);
        self.writes.buffer.set(table, self.writes.statement, table.key_of(&row), Some(row));
    }

    /// Deletes the row, if any, whose key is locked. It is only buffered.
    pub fn delete(&mut self, table: &Arc<TableShape>, key: Key) {
        self.note_write(table.id);
        self.note_removal(table.id);
        self.writes.buffer.set(table, self.writes.statement, key, None);
    }

    /// Lets any node write to `table` in bulk, until the next statement. Call it *before*
    /// [`view`](Self::view): from now on the transaction's reads lock what they read, where they
    /// may, unless it writes only private tables.
    pub async fn bulk_grant(&mut self, table: &Arc<TableShape>) -> Result<BulkGrant> {
        self.require_snapshot()?;
        self.confirm_snapshot().await?;
        self.claim(table.id).await?;
        self.declare_inserts(table.id).await?;
        self.flush().await?;
        self.note_write(table.id);
        self.locks.cover_reads |= self.wrote_shared() && !self.sources.are_copied();
        self.writes.had_grant = true;
        if self.snapshot.is_behind || self.snapshot.is_pinned() {
            self.refresh_snapshot().await?;
        }
        let tracks_keys = self.writes.has_savepoint && !self.definitions.is_private(table.id);
        self.open_grant(table.clone(), false, tracks_keys).await
    }

    /// About how many rows bulk writers have inserted in each slice of each table, since this was
    /// last called. Rows that had to be sent again count again.
    pub fn take_bulk_inserts(&mut self) -> BTreeMap<TableId, BTreeMap<SliceId, u64>> {
        self.update_bulk(|it| std::mem::take(&mut it.bulk_inserts)).unwrap_or_default()
    }

    /// Reaches what the registry has for its bulk writers, if it has had any.
    pub(super) fn update_bulk<T>(&self, f: impl FnOnce(&mut ActiveTransaction) -> T) -> Option<T> {
        let id = self.id.filter(|_| self.writes.had_grant)?;
        self.coordinator.registry().update(id, f)
    }

    pub(super) fn note_write(&mut self, table: TableId) {
        self.writes.are_shared |= !self.definitions.is_private(table);
        self.sources.note_write(table);
        // The commit checks the definition of a table that is written.
        self.locks.unchecked.retain(|&it| it != table);
        self.writes.tables.insert(table);
        Arc::make_mut(&mut self.writes.last_changes).writes.insert(table, self.writes.statement);
    }

    async fn open_grant(
        &mut self,
        table: Arc<TableShape>,
        once_only: bool,
        tracks_keys: bool,
    ) -> Result<BulkGrant> {
        // Batches are not numbered, so a slice that had lost an earlier write or undo would judge
        // them by the wrong rows.
        self.record_writes().await?;
        let (transaction, statement) = (self.ensure_id(), self.writes.advance_statement());
        self.writes.advance_statement();
        self.writes.has_open_grant = true;
        self.coordinator.registry().update(transaction, |active| {
            active.heavy = true;
            let enlisted = BTreeMap::new();
            active.bulk.get_or_insert(BulkStatement {
                first: statement,
                snapshot: self.snapshot(),
                enlisted,
                positions: Positions::default(),
                rows: 0,
            });
        });
        let map_version = self.council().map().version;
        let (start_order, lock_timeout) = (self.start_order, self.locks.timeout);
        Ok(BulkGrant {
            lists_values: self.watches_writes(table.id),
            table,
            once_only,
            tracks_keys,
            max_row_bytes: self.coordinator.max_row_bytes(),
            is_restoring: false,
            transaction,
            statement,
            start_order,
            map_version,
            lock_timeout,
        })
    }

    /// Refuses further bulk writers, and learns where those so far have sent rows.
    pub(super) fn close_grants(&mut self) {
        if !std::mem::take(&mut self.writes.has_open_grant) {
            return;
        }
        let bulk = self.update_bulk(|active| {
            active.waits.clear();
            active.bulk.take()
        });
        let Some(BulkStatement { enlisted, positions, .. }) = bulk.flatten() else { return };
        for (slice, statement) in enlisted {
            self.participants.note_rows_sent(slice, statement);
        }
        self.participants.note_batches(&positions);
    }

    /// Undoes what the current statement has written in bulk, so that it can run again from the
    /// start after the loss of a node that was producing rows. Gives the grant and the view to run
    /// it with.
    pub async fn restart_statement(
        &mut self,
        grant: &BulkGrant,
        view: ReadView,
    ) -> Result<(BulkGrant, ReadView)> {
        self.undo(grant.statement, None).await?;
        Ok((self.open_grant(grant.table.clone(), grant.once_only, grant.tracks_keys).await?, view))
    }

    /// Undoes what the statement that began with `grant` has written to these slices, and gives the
    /// grant with which to write them again. They refuse older grants from now on, while the other
    /// slices go on taking them, so no writer that is still wanted may have rows for these.
    pub async fn restart_slices(
        &mut self,
        grant: &BulkGrant,
        slices: &[SliceId],
    ) -> Result<BulkGrant> {
        let (from, next) = (grant.statement, self.writes.advance_statement());
        // If this is cut short, the rollback must go there too, and so make a late copy of this
        // request stale.
        slices.iter().for_each(|&slice| self.participants.note_rows_sent(slice, from));
        self.tell_each(slices, |caller| Request::Undo { caller, from, next, withdraws: None })
            .await?;
        self.open_grant(grant.table.clone(), grant.once_only, grant.tracks_keys).await
    }

    /// Marks the present point, for [`rollback_to`](Self::rollback_to). This sends nothing.
    pub fn savepoint(&mut self) -> Savepoint {
        self.writes.has_savepoint = true;
        self.retry_point()
    }

    /// The same for [`retry_from`](Self::retry_from) alone, which leaves no key vacant for good. So
    /// later inserts conflict with less.
    pub fn retry_point(&mut self) -> Savepoint {
        self.close_grants();
        Savepoint {
            statement: self.writes.advance_statement(),
            catalog: self.catalog.own.clone(),
            last_changes: self.writes.last_changes.clone(),
        }
    }

    /// Undoes all changes since the savepoint. Locks are kept, since the client has seen what they
    /// guard.
    pub async fn rollback_to(&mut self, savepoint: &Savepoint) -> Result<()> {
        self.close_grants();
        self.remember_findings(savepoint.statement);
        self.retry_from(savepoint).await
    }

    /// Like [`rollback_to`](Self::rollback_to), for changes that the client has not heard of and
    /// that are about to be made again.
    pub async fn retry_from(&mut self, savepoint: &Savepoint) -> Result<()> {
        self.definitions.are_fresh |= !Arc::ptr_eq(&self.catalog.own, &savepoint.catalog);
        self.catalog.own = savepoint.catalog.clone();
        self.forget_searches();
        self.writes.last_changes = savepoint.last_changes.clone();
        self.undo(savepoint.statement, None).await
    }

    pub(super) async fn undo(
        &mut self,
        from: Statement,
        withdraws: Option<RequestNumber>,
    ) -> Result<()> {
        self.close_grants();
        self.writes.buffer.undo(from);
        let from = self.writes.doubtful_from.map_or(from, |doubtful| doubtful.min(from));
        self.writes.doubtful_from = Some(from);
        let next = self.writes.advance_statement();
        let written = self.participants.such_that(|it| it.written_upto >= Some(from));
        self.tell_each(&written, |caller| Request::Undo { caller, from, next, withdraws }).await?;
        self.writes.doubtful_from = None;
        self.release_open_call().await
    }

    /// Whether it has begun to write any rows, or has changed the catalog.
    pub fn has_written(&self) -> bool {
        !self.writes.tables.is_empty() || !self.catalog.own.is_empty()
    }

    /// Whether it has asked for a [grant](Self::bulk_grant).
    pub fn has_written_in_bulk(&self) -> bool {
        self.writes.had_grant
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        let edits = self.buffered_edits()?;
        if edits.is_empty() {
            return Ok(());
        }
        self.send_edits(edits, None, BTreeMap::new()).await
    }

    /// The buffer's edits, by slice. They stay in the buffer until they are acknowledged.
    pub(super) fn buffered_edits(&mut self) -> Result<BTreeMap<SliceId, Vec<TableEdits>>> {
        if self.writes.doubtful_from.is_some() {
            return Err(TransactionError::Misuse("a failed statement was not rolled back".into()));
        }
        let edits = self.writes.buffer.by_slice(&self.council().map().layout);
        let statement = self.writes.statement;
        edits.keys().for_each(|&slice| self.participants.note_rows_sent(slice, statement));
        Ok(edits)
    }

    pub(super) async fn send_edits(
        &mut self,
        mut edits: BTreeMap<SliceId, Vec<TableEdits>>,
        prepare: Option<Prepared>,
        mut read_sets: BTreeMap<SliceId, Vec<TableReads>>,
    ) -> Result<()> {
        assert!(
            prepare.is_some() || read_sets.is_empty(),
            "a read set leaves only with the prepare"
        );
        self.writes.doubtful_from = self.writes.buffer.first_statement();
        loop {
            let excess =
                edits.iter_mut().filter_map(|(&slice, it)| Some((slice, take_excess(it)?)));
            let excess = Vec::from_iter(excess);
            if excess.is_empty() {
                break;
            }
            let requests = self.make_requests(excess, |caller, edits| {
                Request::Write(WriteRequest { caller, edits, prepare: None, read_set: None })
            });
            Box::pin(self.send_until_granted(requests)).await?;
        }
        let snapshot = self.snapshot();
        let parts = edits.into_iter().map(|(slice, edits)| {
            (slice, (edits, read_sets.remove(&slice).map(|tables| ReadSet { snapshot, tables })))
        });
        let requests = self.make_requests(parts, |caller, (edits, read_set)| {
            Request::Write(WriteRequest { caller, edits, prepare, read_set })
        });
        self.send_until_granted(requests).await?;
        (self.writes.buffer, self.writes.doubtful_from) = (Buffer::default(), None);
        self.writes.advance_statement();
        Ok(())
    }
}

/// Takes a request's worth of edits off the front, if there are too many for one.
fn take_excess(tables: &mut Vec<TableEdits>) -> Option<Vec<TableEdits>> {
    let mut bytes = 0;
    let (nth, first_left) = tables.iter().enumerate().find_map(|(nth, (_, edits))| {
        let is_left = |(_, edit): &(_, _)| {
            let earlier = bytes;
            bytes += sizes::of_edit(edit);
            earlier > 0 && bytes > sizes::MAX_WRITE_BYTES
        };
        Some((nth, edits.iter().position(is_left)?))
    })?;
    let mut taken = Vec::from_iter(tables.drain(..nth));
    let (table, edits) = &mut tables[0];
    taken.extend((first_left > 0).then(|| (table.clone(), edits.drain(..first_left).collect())));
    Some(taken)
}
