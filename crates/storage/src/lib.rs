//! The rows of one copy of a slice: recent rows, segments and the undo journal.
//!
//! Methods of [`SliceRows`] are called under the slice's lock and never touch the disk. Whatever may is a
//! method of a value that outlives the lock: [`Lookup::fetch`], [`Write::fetch`], [`Write::bulk`],
//! [`Job::run`] and everything on a [`TableView`].
#![allow(unused_variables, dead_code, clippy::todo)]

mod error;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use understudy_host::Disk;
use understudy_placement::{Incarnation, Outcome, Statement, Timestamp, TransactionId, WorkerId};
use understudy_rows::{Filter, Key, Row, TableId, TableShape};

pub use error::{Result, StorageError};

/// The directory of a worker's disk that holds the segments of all its slices.
pub const SEGMENT_DIRECTORY: &str = "segments";

/// Sizes. They guide plans only, so two copies need not agree on them.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub cache_bytes: u64,
}

impl Settings {
    /// Sizes at which a few dozen rows exercise flushes, segments and compaction.
    pub fn tiny() -> Settings {
        todo!()
    }
}

/// A worker's segment files and its one cache, shared by its slices.
pub struct Store;

impl Store {
    pub fn new(
        disk: Arc<dyn Disk>,
        worker: WorkerId,
        incarnation: Incarnation,
        settings: Settings,
    ) -> Arc<Store> {
        todo!()
    }
    /// Whether any state, snapshot, view, write or job in this process still needs the file.
    pub fn is_in_use(&self, path: &str) -> bool {
        todo!()
    }
    /// Reads a whole file from disk and checks it. Fails with [`StorageError::Damaged`].
    pub fn verify(&self, path: &str) -> Result<()> {
        todo!()
    }
}

/// The only way in which rows change. Logged, and applied alike by both copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// From [`SliceRows::plan`].
    Write(Box<Written>),
    /// From [`SliceRows::finish`].
    Rewrite(Box<Rewritten>),
    /// Commits or aborts. Does nothing if the transaction has nothing pending here.
    Resolve {
        transaction: TransactionId,
        outcome: Outcome,
    },
    /// Undoes the statements numbered `from` and above.
    Undo {
        transaction: TransactionId,
        from: Statement,
    },
    /// Gives up the history that only snapshots older than this need. Never moves back.
    AdvanceHorizon(Timestamp),
    DropTable(TableId),
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written;
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewritten;

impl Change {
    /// The paths of the new files that it names.
    pub fn files(&self) -> Vec<String> {
        todo!()
    }
}

/// The answer to a call made under the slice's lock.
#[must_use]
#[derive(Debug)]
pub enum Attempt<T> {
    Ready(T),
    /// Segments must be read: release the lock, `fetch`, and call again. What was fetched is kept.
    Cold,
}

/// A search for the current rows of some keys, which may take several [`Attempt`]s.
pub struct Lookup;

impl Lookup {
    pub fn new(shape: Arc<TableShape>, keys: &[Key]) -> Lookup {
        todo!()
    }
    pub fn fetch(&mut self) -> Result<()> {
        todo!()
    }
}

/// What a key holds now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Current {
    /// The asking transaction's own latest version, or else the newest committed one.
    pub row: Option<Row>,
    /// The newest commit that inserted, changed or deleted the row, if it came after the given snapshot.
    pub changed_at: Option<Timestamp>,
    /// Another transaction that has changed the row and is not yet resolved here.
    pub pending: Option<TransactionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Inserts the row, or replaces the one with its key.
    Put(Row),
    /// Deletes the row with this key, if there is one.
    Delete(Key),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkAction {
    /// Fails with [`StorageError::DuplicateKey`] if a key exists or is given twice.
    Insert,
    /// Inserts or replaces. Of two rows with one key the later wins.
    Replace,
    /// The batches hold only the key columns, in the key's order.
    Delete,
}

/// A write to one table on its way to becoming a [`Change`]. Keep it until that is applied.
pub struct Write;

impl Write {
    /// Edits in the order in which they were made. Cheap.
    pub fn edits(shape: Arc<TableShape>, edits: Vec<(Statement, Edit)>) -> Result<Write> {
        todo!()
    }
    /// Sorts the rows and, if they are many, writes them to segments (unsynced). Slow.
    pub fn bulk(
        store: &Arc<Store>,
        shape: Arc<TableShape>,
        statement: Statement,
        action: BulkAction,
        batches: &[RecordBatch],
    ) -> Result<Write> {
        todo!()
    }
    /// The files that must be synced on both copies before the change is logged.
    pub fn files(&self) -> Vec<String> {
        todo!()
    }
    pub fn fetch(&mut self) -> Result<()> {
        todo!()
    }
}

#[derive(Debug)]
pub struct Planned {
    /// Apply it before releasing the lock, and before planning another write to the same table.
    pub change: Change,
    /// For a bulk write, the rows inserted, replaced or deleted, each key counted once a statement.
    pub affected: u64,
    /// The rows of a bulk `Replace` whose key the same statement had already written.
    pub repeated: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSize {
    /// Committed rows.
    pub rows: u64,
    /// Segments on disk and recent rows in memory.
    pub bytes: u64,
    pub segments: u64,
    pub recent_rows: u64,
}

/// One copy of one slice.
pub struct SliceRows;

impl SliceRows {
    pub fn new(store: Arc<Store>) -> SliceRows {
        todo!()
    }
    pub fn apply(&mut self, change: &Change) {
        todo!()
    }

    /// What each of the lookup's keys holds, in their order.
    pub fn look_up(
        &self,
        lookup: &mut Lookup,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Result<Attempt<Vec<Current>>> {
        todo!()
    }

    /// Fails with [`StorageError::Pending`] if another transaction has an unresolved change to one of the keys, and with
    /// [`StorageError::ChangedSince`] if one was changed after `unchanged_since`. A failed write can be planned again.
    pub fn plan(
        &self,
        write: &mut Write,
        transaction: TransactionId,
        unchanged_since: Option<Timestamp>,
    ) -> Result<Attempt<Planned>> {
        todo!()
    }

    /// The table at `snapshot`, with the changes of `own` transaction's statements before the given one. Other unresolved
    /// transactions are invisible; those that `watch` picks (the prepared ones) can be asked about and learned of.
    pub fn view(
        &self,
        shape: Arc<TableShape>,
        snapshot: Timestamp,
        own: Option<(TransactionId, Statement)>,
        watch: impl Fn(TransactionId) -> bool,
    ) -> Result<TableView> {
        todo!()
    }

    /// The transactions with unresolved changes to a table.
    pub fn writers(&self, table: TableId) -> Vec<TransactionId> {
        todo!()
    }
    /// Turns a job's work into a change to apply at once, or `None` if it has been overtaken.
    pub fn finish(&self, job: &FinishedJob) -> Option<Change> {
        todo!()
    }
    pub fn horizon(&self) -> Timestamp {
        todo!()
    }
    /// The bytes of journal and retained before-images, for all transactions and snapshots.
    pub fn undo_bytes(&self) -> u64 {
        todo!()
    }
    pub fn undo_bytes_of(&self, transaction: TransactionId) -> u64 {
        todo!()
    }
    /// Whether flushes have fallen so far behind that writers to the table should wait.
    pub fn is_backlogged(&self, table: TableId) -> bool {
        todo!()
    }
    pub fn tables(&self) -> Vec<TableId> {
        todo!()
    }
    pub fn size(&self, table: TableId) -> TableSize {
        todo!()
    }
    /// The paths of the files that the state names.
    pub fn files(&self) -> Vec<String> {
        todo!()
    }
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }
    /// The inverse of [`Snapshot::encode`]. Reads no segment.
    pub fn restore(store: Arc<Store>, encoded: &[u8]) -> Result<SliceRows> {
        todo!()
    }
}

/// The whole state at one moment. Cheap to take; encode it off the lock.
#[derive(Clone)]
pub struct Snapshot;

impl Snapshot {
    pub fn encode(&self) -> Vec<u8> {
        todo!()
    }
    pub fn files(&self) -> Vec<String> {
        todo!()
    }
    pub fn files_in(encoded: &[u8]) -> Result<Vec<String>> {
        todo!()
    }
    /// Reads every row committed by `at`. Tables without any are left out.
    pub fn digests(&self, at: Timestamp) -> Result<BTreeMap<TableId, Digest>> {
        todo!()
    }
}

/// Equal for equal rows, however they are laid out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    pub hash: u64,
}

/// Chooses one slice's flushes and compactions. Only the acting primary needs one, and runs one job at a time.
#[derive(Default)]
pub struct Maintenance;

impl Maintenance {
    /// `now` counts from any fixed moment; it only tells which tables have gone quiet.
    pub fn next_job(&mut self, rows: &SliceRows, now: Duration) -> Option<Job> {
        todo!()
    }
}

pub struct Job;

impl Job {
    pub fn is_flush(&self) -> bool {
        todo!()
    }
    /// Writes new segments (unsynced). Slow.
    pub fn run(self) -> Result<FinishedJob> {
        todo!()
    }
}

/// Keep it until its change is applied.
pub struct FinishedJob;

impl FinishedJob {
    /// The files that must be synced on both copies before [`SliceRows::finish`].
    pub fn files(&self) -> Vec<String> {
        todo!()
    }
}

/// A table as one reader sees it. Immutable, cheap to clone, and used off the lock.
#[derive(Clone)]
pub struct TableView;

impl TableView {
    pub fn shape(&self) -> &Arc<TableShape> {
        todo!()
    }
    /// The watched transactions, not yet learned of, that wrote or replaced a row that passes `filter`.
    pub fn undecided(&self, filter: &Filter) -> Result<Vec<TransactionId>> {
        todo!()
    }
    /// Shows a watched transaction's changes if it committed by the snapshot.
    pub fn learn(&mut self, transaction: TransactionId, outcome: Outcome) {
        todo!()
    }
    /// Whether a commit after `after` and by the view's snapshot, learned ones included, wrote or replaced a row that passes `filter`.
    pub fn changed(&self, filter: &Filter, after: Timestamp) -> Result<bool> {
        todo!()
    }
    /// The parts that may hold rows that pass `filter`. Reads nothing.
    pub fn parts(&self, filter: &Filter) -> Vec<PartView> {
        todo!()
    }
    /// Every part's [`PartView::scan`], one after another.
    pub fn scan(&self, projection: &[usize], filter: &Filter) -> Scan {
        todo!()
    }
    /// Whole rows, for reads of a few.
    pub fn rows(&self, filter: &Filter) -> Result<Vec<Row>> {
        todo!()
    }
}

/// One segment, or one run of recent rows, as a view sees it.
#[derive(Clone)]
pub struct PartView;

impl PartView {
    /// Stays equal for as long as the visible rows do. `None` where that cannot be told cheaply.
    pub fn identity(&self) -> Option<PartIdentity> {
        todo!()
    }
    /// An upper bound on the visible rows.
    pub fn stored_rows(&self) -> usize {
        todo!()
    }
    /// Exactly the visible rows that pass `filter`, with the schema `shape.schema_of(projection)`. An empty projection gives row counts.
    pub fn scan(&self, projection: &[usize], filter: &Filter) -> Scan {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartIdentity;

/// Non-empty batches. `Send + 'static`; each step may read the disk.
pub struct Scan;

impl Iterator for Scan {
    type Item = Result<RecordBatch>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}
