//! The replicated state machine of a slice: its rows, its locks and its transaction table, and the
//! log entries that change them.
//!
//! The acting primary has made every choice by the time that an entry is logged, so applying one
//! cannot fail. Only a settlement changes what readers see, and it logs only outcomes
//! that are final. So a copy that applies one and then loses it in a failover has told
//! nobody anything false.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use understudy_fallback::{FilePath, Machine, MachineError, Remains, Role};
use understudy_formats::Encoded;
use understudy_host::codec;
use understudy_placement::{Outcome, SliceId, Statement, Timestamp, TransactionId};
use understudy_rows::{Key, TableId};
use understudy_storage::{Applied, Change, RecentVersions, SliceRows, Store};
use xxhash_rust::xxh3::xxh3_64;

use super::locks::{Locks, QueuedLock};
use super::transaction_table::TransactionTable;
use crate::TransactionError;
use crate::protocol::{
    BatchId, BatchOutcome, LockOrder, Prepared, Range, ReadSet, RequestNumber, Settlement,
};

/// Everything that the two copies of a slice keep identical, by applying the same log.
pub struct SliceState {
    pub(super) rows: SliceRows,
    pub(super) locks: Locks,
    pub(super) transactions: TransactionTable,
    /// For each transaction that somebody is waiting for. Dropping a sender wakes its waiters. Not
    /// replicated.
    awaited: BTreeMap<TransactionId, watch::Sender<()>>,
}

/// An entry of a slice's log.
#[derive(Serialize, Deserialize)]
pub struct Entry(Body);

#[derive(Serialize, Deserialize)]
enum Body {
    Housekeeping(Change),
    Transaction(TransactionId, Step),
    Settlement(Settlement),
    Salvage { lost: Vec<TransactionId>, change: Change },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    LockKeys {
        number: RequestNumber,
        lock_order: LockOrder,
        table: TableId,
        keys: Vec<Key>,
        is_shared: bool,
    },
    Range {
        number: RequestNumber,
        table: TableId,
        range: Range,
    },
    Release {
        number: RequestNumber,
        call: RequestNumber,
    },
    Write {
        number: RequestNumber,
        changes: Vec<Change>,
        without_key_locks: Vec<TableId>,
        prepare: Option<Prepared>,
        read_set: Option<ReadSet>,
    },
    Operate {
        number: RequestNumber,
        prepare: Prepared,
        /// One for each table.
        #[serde(deserialize_with = "super::old_formats::changes")]
        change: Vec<Change>,
        applied: Applied,
        table: TableId,
        /// The keys of `table` that had no row to add to, and are locked instead.
        absent: Vec<Key>,
        queued_as: Option<RequestNumber>,
        #[serde(deserialize_with = "super::old_formats::skipped")]
        skipped: Vec<u32>,
    },
    Bulk {
        batch: BatchId,
        table: TableId,
        change: Change,
        outcome: BatchOutcome,
    },
    Undo {
        number: RequestNumber,
        from: Statement,
        next: Statement,
        withdraws: Option<RequestNumber>,
    },
    MustAbort(TransactionError),
}

impl Step {
    pub fn of(self, transaction: TransactionId) -> Entry {
        Entry(Body::Transaction(transaction, self))
    }
}

impl Entry {
    /// A change that belongs to no transaction, such as a flush.
    pub fn housekeeping(change: Change) -> Entry {
        Entry(Body::Housekeeping(change))
    }

    /// Undoes what the slice has of the `lost` commits, and makes a change that names no file.
    pub fn salvage(lost: Vec<TransactionId>, change: Change) -> Entry {
        Entry(Body::Salvage { lost, change })
    }

    pub(super) fn settlement(settlement: Settlement) -> Entry {
        Entry(Body::Settlement(settlement))
    }
}

impl SliceState {
    /// The slice's storage, to read. It can be changed only by logging an [`Entry`].
    pub fn rows(&self) -> &SliceRows {
        &self.rows
    }

    /// The versions that a worker's file has in no segment.
    pub fn versions_in(remains: &Remains) -> Result<RecentVersions, MachineError> {
        let mut versions = RecentVersions::default();
        if let Some(snapshot) = &remains.snapshot {
            versions.add_state(&snapshot.decode_first::<BesideRows>()?.1)?;
        }
        for entry in &remains.entries {
            match entry.decode::<Entry>()?.0 {
                Body::Transaction(
                    _,
                    Step::Write { changes, .. } | Step::Operate { change: changes, .. },
                ) => changes.iter().for_each(|change| versions.add_change(change)),
                Body::Transaction(_, Step::Bulk { change, .. }) => versions.add_change(&change),
                _ => {}
            }
        }
        Ok(versions)
    }

    /// The transactions that have locked or written here, and have not been resolved.
    pub fn open_transactions(&self) -> impl Iterator<Item = TransactionId> {
        self.transactions.open.keys().copied()
    }

    /// How many transactions the slice keeps an individual record of, though they are not open
    /// here.
    pub fn remembered_transactions(&self) -> u64 {
        self.transactions.remembered()
    }

    /// Fires when the transaction takes or gives up anything, or this copy changes its role.
    pub(super) fn watch(&mut self, transaction: TransactionId) -> watch::Receiver<()> {
        self.awaited.entry(transaction).or_default().subscribe()
    }

    /// For a transaction that may never come here, and so never be resolved.
    pub(super) fn forget_watch(&mut self, transaction: TransactionId) {
        if !self.transactions.open.contains_key(&transaction) {
            self.awaited.remove(&transaction);
        }
    }

    pub(super) fn is_awaited(&self, transaction: TransactionId) -> bool {
        self.awaited.contains_key(&transaction)
    }

    fn enqueue(&mut self, lock: QueuedLock, call: RequestNumber, table: TableId, keys: Vec<Key>) {
        let is_adding = |adder, key: &Key| self.rows.is_adding_to(adder, table, key);
        self.locks.enqueue(lock, call, table, keys, is_adding);
    }

    fn take_step(&mut self, transaction: TransactionId, step: Step) {
        if !matches!(step, Step::Bulk { .. } | Step::MustAbort(_)) {
            self.awaited.remove(&transaction);
        }
        match step {
            Step::LockKeys { number, lock_order, table, keys, is_shared } => {
                self.transactions.record(transaction).last_request = number;
                self.enqueue(
                    QueuedLock { transaction, lock_order, is_shared },
                    number,
                    table,
                    keys,
                );
            }
            Step::Range { number, table, range } => {
                self.transactions.record(transaction).last_request = number;
                self.locks.set_range(transaction, table, range);
            }
            Step::Release { number, call } => {
                self.transactions.record(transaction).last_request = number;
                self.locks.release(transaction, Some(call));
            }
            Step::Write { number, changes, without_key_locks, prepare, read_set } => {
                self.transactions
                    .read_sets
                    .extend(read_set.map(|read_set| (transaction, read_set)));
                self.transactions
                    .bulk_writers
                    .extend(without_key_locks.into_iter().map(|table| (table, transaction)));
                self.transactions.record(transaction).note_write(number, prepare);
                changes.iter().for_each(|change| self.rows.apply(change));
            }
            Step::Operate {
                number,
                prepare,
                change,
                applied,
                table,
                absent,
                queued_as,
                skipped,
            } => {
                let record = self.transactions.record(transaction);
                record.note_write(number, Some(prepare));
                (record.applied, record.skipped) = (Some(applied), skipped);
                queued_as.inspect(|&call| self.locks.release(transaction, Some(call)));
                let lock_order = LockOrder::default();
                self.enqueue(
                    QueuedLock { transaction, lock_order, is_shared: false },
                    number,
                    table,
                    absent,
                );
                change.iter().for_each(|change| self.rows.apply(change));
            }
            Step::Bulk { batch, table, change, outcome } => {
                let record = self.transactions.record(transaction);
                record.note_batch(batch, outcome);
                record.prepared = None;
                self.transactions.bulk_writers.insert((table, transaction));
                self.rows.apply(&change);
            }
            Step::Undo { number, from, next, withdraws } => {
                let record = self.transactions.record(transaction);
                (record.last_request, record.first_live_statement) = (number, next);
                if withdraws.is_some() {
                    self.locks.release(transaction, withdraws);
                    self.rows.apply(&Change::Withdraw { transaction, from });
                } else {
                    self.rows.apply(&Change::Undo { transaction, from });
                }
            }
            Step::MustAbort(reason) => {
                _ = self.transactions.must_abort.entry(transaction).or_insert(reason)
            }
        }
    }

    fn resolve(&mut self, transaction: TransactionId, outcome: Outcome) {
        if let Outcome::Committed(timestamp) = outcome {
            // The simulator learns from this line what became of a commit whose client was not
            // told.
            tracing::trace!(%transaction, committed_at = timestamp.0);
        }
        self.awaited.remove(&transaction);
        self.rows.apply(&Change::Resolve { transaction, outcome });
        self.locks.release(transaction, None);
        self.transactions.finish(transaction);
    }
}

pub struct Snapshot {
    rows: understudy_storage::StateSnapshot,
    locks: Locks,
    transactions: TransactionTable,
}

/// What comes before the rows in an encoded [`Snapshot`].
#[derive(Serialize, Deserialize)]
pub(super) struct BesideRows {
    locks: Locks,
    transactions: TransactionTable,
}

impl Machine for SliceState {
    type Context = Arc<Store>;
    type Entry = Entry;
    type Snapshot = Snapshot;

    fn new(store: &Arc<Store>, slice: SliceId) -> SliceState {
        let rows = SliceRows::new(store.clone(), slice);
        SliceState {
            rows,
            locks: Locks::default(),
            transactions: TransactionTable::default(),
            awaited: BTreeMap::new(),
        }
    }

    fn apply(&mut self, entry: Entry) {
        match entry.0 {
            Body::Housekeeping(change) => self.rows.apply(&change),
            Body::Transaction(transaction, step) => self.take_step(transaction, step),
            Body::Salvage { lost, change } => {
                lost.into_iter().for_each(|commit| self.resolve(commit, Outcome::Aborted));
                self.rows.apply(&change);
            }
            Body::Settlement(Settlement { outcomes, watermark }) => {
                for (transaction, outcome) in outcomes {
                    self.resolve(transaction, outcome);
                }
                if let Some((process, watermark)) = watermark {
                    self.transactions.advance_watermark(process, &watermark);
                }
            }
        }
    }

    fn replay_work(&self) -> u64 {
        self.rows.work()
    }

    fn forget_replay_work(&mut self, work: u64) {
        self.rows.forget_work(work)
    }

    fn files_of_entry(entry: &Entry) -> Vec<FilePath> {
        match &entry.0 {
            Body::Housekeeping(change) | Body::Transaction(_, Step::Bulk { change, .. }) => {
                change.files()
            }
            Body::Transaction(..) | Body::Settlement(..) | Body::Salvage { .. } => Vec::new(),
        }
    }

    fn files_in_use(&self) -> Vec<FilePath> {
        self.rows.files_in_use()
    }

    fn snapshot(&self) -> Snapshot {
        Snapshot {
            rows: self.rows.snapshot(),
            locks: self.locks.clone(),
            transactions: self.transactions.clone(),
        }
    }

    fn files_of_snapshot(snapshot: &Snapshot) -> Vec<FilePath> {
        snapshot.rows.files()
    }

    fn encode(snapshot: Snapshot) -> Encoded {
        let Snapshot { rows, locks, transactions } = snapshot;
        rows.encode_after(Encoded::of(&BesideRows { locks, transactions }))
    }

    fn restore(
        store: &Arc<Store>,
        slice: SliceId,
        encoded: Encoded,
    ) -> Result<SliceState, MachineError> {
        let (BesideRows { locks, transactions }, rows) = encoded.decode_first()?;
        Ok(SliceState {
            rows: SliceRows::restore(store.clone(), slice, &rows)?,
            locks,
            transactions,
            awaited: BTreeMap::new(),
        })
    }

    fn digest(_store: &Arc<Store>, snapshot: Snapshot) -> Result<u64, MachineError> {
        let Snapshot { rows, locks, transactions } = snapshot;
        Ok(xxh3_64(&codec::encode(&(rows.digests(END_OF_TIME)?, locks, transactions.open))))
    }

    fn is_intact(store: &Arc<Store>, file: &str, path: &str) -> std::io::Result<bool> {
        store.is_intact(file, path)
    }

    fn role_changed(&mut self, _role: Role) {
        self.awaited.clear();
    }
}

/// A snapshot that sees every commit.
pub(super) const END_OF_TIME: Timestamp = Timestamp(u64::MAX >> 2);
