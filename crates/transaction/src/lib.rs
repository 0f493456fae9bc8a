//! Serializable transactions over any number of slices.
#![allow(clippy::todo, unused_variables, dead_code)]

mod error;
mod coordinator {
    pub mod catalog;
}

use std::sync::Arc;

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{Incarnation, Statement, Timestamp, TransactionId};
use understudy_rows::{Filter, Key, Row, TableId, TableShape};

pub use coordinator::catalog::Catalog;
pub use error::{Result, TransactionError};
pub use understudy_council::{CatalogEntry, CatalogVersion};
pub use understudy_storage::TableSize;

/// All that a worker needs, beside a slice and its epoch, to show a statement the right rows. Take the epochs
/// from the gateway's map *after* getting the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadView {
    pub snapshot: Timestamp,
    /// If the transaction has written: it sees its own changes from before this statement.
    pub own: Option<(TransactionId, Statement)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
}

/// Runs one gateway's transactions. Clones share everything.
#[derive(Clone)]
pub struct Coordinator {}

impl Coordinator {
    /// Serves `Service::Coordinator`. `incarnation` is what the council's `register` gave.
    pub fn start(host: Host, council: Client, incarnation: Incarnation) -> Coordinator {
        todo!()
    }

    /// Sends nothing: the snapshot is taken by the first statement.
    pub fn begin(&self) -> Transaction {
        todo!()
    }

    /// A table's size over all slices, from a sample of them. Cached, and zero if none answers soon.
    pub async fn estimate(&self, table: TableId) -> understudy_storage::TableSize {
        todo!()
    }

    pub fn host(&self) -> &Host {
        todo!()
    }

    pub fn council(&self) -> &Client {
        todo!()
    }
}

/// A place in a transaction to roll back to. It can be used many times.
#[derive(Clone, Debug)]
pub struct Savepoint {}

/// One transaction, rolled back if dropped. Any of its futures may be dropped half way; after that, or after
/// an error, roll back: wholly, or to a savepoint.
pub struct Transaction {}

impl Transaction {
    /// Starts a statement, or a further step of one that must see the steps before. Call it before anything
    /// else. Only the first call costs a round trip.
    pub async fn next_statement(&mut self) -> Result<()> {
        todo!()
    }

    pub fn catalog(&self) -> &Catalog {
        todo!()
    }

    /// Sets or removes a catalog entry. Of two transactions that change one, the later to commit gets 40001.
    pub fn change_catalog(&mut self, key: String, entry: Option<CatalogEntry>) {
        todo!()
    }

    /// An id that no table has had. The table is private to this transaction, and its rows are discarded if
    /// the transaction rolls back.
    pub async fn create_table(&mut self) -> Result<TableId> {
        todo!()
    }

    /// Declares that nobody else can see this table, as with a temporary one. Its reads are not checked, and a
    /// transaction that writes only private tables never conflicts.
    pub fn mark_private(&mut self, table: TableId) {
        todo!()
    }

    /// The rows with these keys at the snapshot, under all of this transaction's changes so far.
    pub async fn get(&mut self, table: &Arc<TableShape>, keys: &[Key]) -> Result<Vec<Option<Row>>> {
        todo!()
    }

    /// The rows that pass `filter`, in no order, under all of this transaction's changes so far. For filters
    /// that name a few slices: `None` means that one slice has more than `limit` such rows.
    pub async fn scan(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        limit: usize,
    ) -> Result<Option<Vec<Row>>> {
        todo!()
    }

    /// Locks these keys, present or absent, until the transaction ends, and gives their newest rows under all of
    /// this transaction's changes so far. Keys may repeat. Pass all of a statement's keys in one call: such
    /// calls never deadlock each other.
    pub async fn lock(&mut self, table: &Arc<TableShape>, keys: &[Key]) -> Result<Vec<Option<Row>>> {
        todo!()
    }

    /// Inserts or replaces a row that is locked, by key or by an exclusive `lock_where`. It is only buffered.
    pub fn put(&mut self, table: &Arc<TableShape>, row: Row) {
        todo!()
    }

    /// Deletes the row, if any, whose key is locked. It is only buffered.
    pub fn delete(&mut self, table: &Arc<TableShape>, key: Key) {
        todo!()
    }

    /// Locks every row that passes `filter`, now or later, until the transaction ends. Later reads see the
    /// newest of them. Bulk `Replace` and `Delete` need an exclusive lock on the rows that they change.
    pub async fn lock_where(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        mode: LockMode,
    ) -> Result<()> {
        todo!()
    }

    /// Lets any node write to `table` in bulk, until the next statement. Call it *before* [`view`](Self::view):
    /// from now on the transaction's reads lock what they read, unless the table is private.
    pub async fn bulk_grant(&mut self, table: &Arc<TableShape>) -> Result<BulkGrant> {
        todo!()
    }

    /// Readies a query that reads no more than `reads`. It sees the changes of earlier statements only.
    pub async fn view(&mut self, reads: &[(Arc<TableShape>, Filter)]) -> Result<ReadView> {
        todo!()
    }

    /// Undoes what the current statement has written in bulk, so that it can run again from the start after the
    /// loss of a node that was producing rows. Gives the grant and the view to run it with.
    pub async fn restart_statement(
        &mut self,
        grant: &BulkGrant,
        view: ReadView,
    ) -> Result<(BulkGrant, ReadView)> {
        todo!()
    }

    pub fn savepoint(&mut self) -> Savepoint {
        todo!()
    }

    /// Undoes all changes since the savepoint. Locks are kept, since the client has seen what they guard.
    pub async fn rollback_to(&mut self, savepoint: &Savepoint) -> Result<()> {
        todo!()
    }

    /// Once polled, runs to its end even if dropped. An error other than 40003 means rolled back. Gives the
    /// transaction's place in the serial order, if it wrote.
    pub async fn commit(self) -> Result<Option<Timestamp>> {
        todo!()
    }

    /// Takes effect at once for readers. The locks are freed a round trip later.
    pub fn rollback(self) {
        todo!()
    }
}

/// One statement's leave to write one table, to be sent to the nodes that produce its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkGrant {
    pub table: Arc<TableShape>,
    /// Set this to make a second `Replace` of one key an error (21000), as `MERGE` and `ON CONFLICT` need.
    pub once_only: bool,
}

/// What a batch asks of each of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BulkAction {
    /// Whole rows, whose keys must be new (23505). Deletes of the same statement and writer go first only if
    /// they were flushed first.
    Insert,
    /// Whole rows that take the place of those with the same keys.
    Replace,
    /// The key columns only, in the key's order.
    Delete,
}

/// Sends one producer's rows to their slices. A statement may have any number of writers, on any nodes, but
/// each row must be given to one of them once: if one is lost, use [`Transaction::restart_statement`].
pub struct BulkWriter {}

impl BulkWriter {
    /// Holds back about `memory_bytes` of rows at most, so as to send them in large batches.
    pub fn new(host: Host, council: Client, grant: BulkGrant, memory_bytes: usize) -> BulkWriter {
        todo!()
    }

    /// The columns must have the table's Arrow types; their names do not matter.
    pub async fn write(&mut self, action: BulkAction, batch: RecordBatch) -> Result<()> {
        todo!()
    }

    /// Returns once every row given so far is durable on its slice.
    pub async fn flush(&mut self) -> Result<()> {
        todo!()
    }

    /// Flushes, and gives the number of rows written.
    pub async fn finish(self) -> Result<u64> {
        todo!()
    }
}
