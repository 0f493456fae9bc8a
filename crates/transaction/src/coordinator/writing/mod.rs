//! Writing rows, and undoing writes.
//!
//! Every written row carries a statement number, and a savepoint is just such a number. The number
//! advances after each flush of the buffer, so buffered rows always belong to later statements than
//! those which the slices have acknowledged. A flush that was cut short can therefore be undone by
//! number and made again, like any other statement.

pub mod buffer;
mod findings;
pub mod operations;
pub mod read_points;

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_council::Positions;
use understudy_placement::{SliceId, Statement};
use understudy_rows::{Key, Row, TableId, TableShape};

use self::buffer::Buffer;
use self::read_points::LastChanges;
use super::Transaction;
use super::catalog::OwnChanges;
use super::registry::BulkStatement;
use crate::protocol::{
    Prepared, ReadSet, ReadView, Request, RequestNumber, TableEdits, TableReads, WriteRequest,
};
use crate::{BulkGrant, Result, TransactionError, sizes};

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
        self.buffer.set(table, self.statement, table.key_of(&row), Some(row));
    }

    /// Deletes the row, if any, whose key is locked. It is only buffered.
    pub fn delete(&mut self, table: &Arc<TableShape>, key: Key) {
        self.note_write(table.id);
        self.buffer.set(table, self.statement, key, None);
    }

    /// Lets any node write to `table` in bulk, until the next statement. Call it *before*
    /// [`view`](Self::view): from now on the transaction's reads lock what they read, where they
    /// may, unless it writes only private tables.
    pub async fn bulk_grant(&mut self, table: &Arc<TableShape>) -> Result<BulkGrant> {
        self.require_snapshot()?;
        self.confirm_snapshot().await?;
        // An insert reads its keys.
        self.declare_reads(&[table.id]).await?;
        self.flush().await?;
        self.note_write(table.id);
        self.reads_lock |= self.wrote_shared;
        self.backdating.wrote_in_bulk = true;
        if self.snapshot_is_behind || self.backdating.is_pinned {
            self.refresh_snapshot().await?;
        }
        let tracks_keys = self.has_savepoint && !self.private.contains(&table.id);
        self.open_grant(table.clone(), false, tracks_keys).await
    }

    /// About how many rows bulk writers have inserted in each slice of each table, since this was
    /// last called. Rows that had to be sent again count again.
    pub fn take_bulk_inserts(&mut self) -> BTreeMap<TableId, BTreeMap<SliceId, u64>> {
        let take =
            |id| self.coordinator.registry().update(id, |it| std::mem::take(&mut it.bulk_inserts));
        self.id.filter(|_| self.backdating.wrote_in_bulk).and_then(take).unwrap_or_default()
    }

    pub(super) fn note_write(&mut self, table: TableId) {
        self.wrote_shared |= !self.private.contains(&table);
        self.written.insert(table);
        Arc::make_mut(&mut self.last_changes).writes.insert(table, self.statement);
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
        let (transaction, statement) = (self.ensure_id(), self.advance_statement());
        self.advance_statement();
        self.granted_bulk = true;
        self.coordinator.registry().update(transaction, |active| {
            active.heavy = true;
            let enlisted = BTreeMap::new();
            active.bulk.get_or_insert(BulkStatement {
                first: statement,
                snapshot: self.snapshot,
                enlisted,
                positions: Positions::default(),
                rows: 0,
            });
        });
        let map_version = self.coordinator.council().map().version;
        let Transaction { start_order, lock_timeout, .. } = *self;
        Ok(BulkGrant {
            lists_values: self.watches_writes(table.id),
            table,
            once_only,
            tracks_keys,
            max_row_bytes: self.coordinator.max_row_bytes(),
            transaction,
            statement,
            start_order,
            map_version,
            lock_timeout,
        })
    }

    /// Refuses further bulk writers, and learns where those so far have sent rows.
    pub(super) fn close_grants(&mut self) {
        let Some(id) = self.id.filter(|_| std::mem::take(&mut self.granted_bulk)) else { return };
        let bulk = self.coordinator.registry().update(id, |active| {
            active.waits.clear();
            active.bulk.take()
        });
        let Some(BulkStatement { enlisted, positions, .. }) = bulk.flatten() else { return };
        for (slice, statement) in enlisted {
            self.note_rows_sent(slice, statement);
        }
        self.has_unrecorded_batches |= !positions.is_empty();
        self.unrecorded.merge(&positions);
    }

    /// Has the council record the positions of the writes so far, so that no copy which lacks one
    /// can serve the transaction. That also brings a map in which no such copy is current.
    pub(super) async fn record_writes(&mut self) -> Result<()> {
        if !self.unrecorded.is_empty() {
            self.coordinator.council().record(self.unrecorded.clone()).await?;
            self.recorded.merge(&self.unrecorded);
            (self.unrecorded, self.has_unrecorded_batches) = Default::default();
        }
        Ok(())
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
        let (from, next) = (grant.statement, self.advance_statement());
        // If this is cut short, the rollback must go there too, and so make a late copy of this
        // request stale.
        slices.iter().for_each(|&slice| self.note_rows_sent(slice, from));
        let slices = slices.iter().map(|&slice| (slice, ()));
        let requests = self.make_requests(slices, |caller, ()| Request::Undo {
            caller,
            from,
            next,
            withdraws: None,
        });
        self.send_until_granted(requests).await?;
        self.open_grant(grant.table.clone(), grant.once_only, grant.tracks_keys).await
    }

    /// Marks the present point, for [`rollback_to`](Self::rollback_to). This sends nothing.
    pub fn savepoint(&mut self) -> Savepoint {
        self.close_grants();
        self.has_savepoint = true;
        Savepoint {
            statement: self.advance_statement(),
            catalog: self.catalog.own.clone(),
            last_changes: self.last_changes.clone(),
        }
    }

    /// Undoes all changes since the savepoint. Locks are kept, since the client has seen what they
    /// guard.
    pub async fn rollback_to(&mut self, savepoint: &Savepoint) -> Result<()> {
        self.close_grants();
        self.remember_findings(savepoint.statement);
        self.watched = None;
        self.retry_from(savepoint).await
    }

    /// Like [`rollback_to`](Self::rollback_to), for changes that the client has not heard of and
    /// that are about to be made again.
    pub async fn retry_from(&mut self, savepoint: &Savepoint) -> Result<()> {
        self.catalog_changed |= !Arc::ptr_eq(&self.catalog.own, &savepoint.catalog);
        self.catalog.own = savepoint.catalog.clone();
        self.last_changes = savepoint.last_changes.clone();
        self.undo(savepoint.statement, None).await
    }

    pub(super) async fn undo(
        &mut self,
        from: Statement,
        withdraws: Option<RequestNumber>,
    ) -> Result<()> {
        self.close_grants();
        self.buffer.undo(from);
        let from = self.doubtful_from.map_or(from, |doubtful| doubtful.min(from));
        self.doubtful_from = Some(from);
        let next = self.advance_statement();
        let written =
            self.slices.iter().filter(|(_, progress)| progress.written_upto >= Some(from));
        let written: Vec<_> = written.map(|(&slice, _)| (slice, ())).collect();
        if !written.is_empty() {
            let requests = self.make_requests(written, |caller, ()| Request::Undo {
                caller,
                from,
                next,
                withdraws,
            });
            self.send_until_granted(requests).await?;
        }
        self.doubtful_from = None;
        self.release_open_call().await
    }

    /// Whether it has begun to write any rows, or has changed the catalog.
    pub fn has_written(&self) -> bool {
        !self.written.is_empty() || !self.catalog.own.is_empty()
    }

    /// Whether it has asked for a [grant](Self::bulk_grant).
    pub fn has_written_in_bulk(&self) -> bool {
        self.backdating.wrote_in_bulk
    }

    pub(super) fn has_sent_rows(&self) -> bool {
        self.slices.values().any(|progress| progress.written_upto.is_some())
    }

    pub(super) fn note_rows_sent(&mut self, slice: SliceId, statement: Statement) {
        let progress = self.slices.entry(slice).or_default();
        progress.written_upto = progress.written_upto.max(Some(statement));
        progress.is_prepared = false;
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
        if self.doubtful_from.is_some() {
            return Err(TransactionError::Misuse("a failed statement was not rolled back".into()));
        }
        let edits = self.buffer.by_slice(&self.coordinator.council().map().layout);
        edits.keys().for_each(|&slice| self.note_rows_sent(slice, self.statement));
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
        self.doubtful_from = self.buffer.first_statement();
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
        let snapshot = self.snapshot;
        let parts = edits.into_iter().map(|(slice, edits)| {
            (slice, (edits, read_sets.remove(&slice).map(|tables| ReadSet { snapshot, tables })))
        });
        let requests = self.make_requests(parts, |caller, (edits, read_set)| {
            Request::Write(WriteRequest { caller, edits, prepare, read_set })
        });
        self.send_until_granted(requests).await?;
        (self.buffer, self.doubtful_from) = (Buffer::default(), None);
        self.advance_statement();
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
