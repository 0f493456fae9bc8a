//! The messages that coordinators send to slices, and that anybody may send to a coordinator.
//!
//! Every request is idempotent: it may be sent again, to the same copy or to its successor, with
//! the same effect. No request blocks for long. One that must wait for another transaction is
//! answered with the names of its blockers, and the caller then sends it again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_council::{GatewayProcess, Outcomes, Positions, Resource};
use understudy_fallback::SyncGroup;
use understudy_host::Service;
use understudy_placement::{
    Epoch, Incarnation, Member, Outcome, Position, SliceId, Statement, Timestamp, TransactionId,
    Watermark,
};
use understudy_rows::{Filter, Key, Row, TableId, TableShape};
use understudy_storage::{Applied, BulkAction, Edit, Operations};

/// All that a worker needs, beside a slice and its epoch, to show a statement the right rows. Take
/// the epochs from the gateway's map *after* getting the view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadView {
    /// Whether the transaction may hold locks. It decides only the priority of the read.
    pub holds_locks: bool,
    /// The read sees the commits at or before this timestamp.
    pub snapshot: Timestamp,
    /// If the transaction has written: it sees its own changes from before this statement.
    pub own: Option<(TransactionId, Statement)>,
    /// The transactions up to the snapshot whose outcomes some slice may not have logged.
    pub outcomes: Outcomes,
    /// Tables that are read at this earlier timestamp instead.
    pub earlier: Option<(Timestamp, Vec<TableId>)>,
}

impl ReadView {
    /// The same view for a task that reads no other slices, and so needs few of the outcomes.
    pub fn for_slices(&self, slices: &[(SliceId, Epoch)]) -> ReadView {
        let outcomes = self.outcomes.for_slices(slices.iter().map(|(slice, _)| *slice));
        ReadView { outcomes, ..self.clone() }
    }
}

/// The strength of a range lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    /// Keeps out writers, and is compatible with other shared locks.
    Shared,
    /// Conflicts with every other lock on the same rows.
    Exclusive,
}

/// The value of a logical clock, by which lock calls are queued. Each gateway keeps such a clock,
/// and timestamps keep the clocks roughly in step. Only progress depends on that, and safety does
/// not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOrder(pub u64);

/// Counts a transaction's logged requests. A lock call is named by the number of its first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestNumber(pub u64);

/// Requests for the slices of one worker. Another worker that gets them passes them on.
#[derive(Serialize, Deserialize)]
pub struct Envelope<R> {
    /// A process that restarted has forgotten what was merely received, and so must not get old
    /// requests.
    pub to: Member,
    pub requests: Vec<(SliceId, Epoch, SyncGroup, R)>,
}

/// Identifies a request, so that a slice can recognize a duplicate or a gap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Caller {
    pub transaction: TransactionId,
    /// A slice logs a request only if its number is above all that it has logged for the
    /// transaction.
    pub number: RequestNumber,
    /// The last request that this slice acknowledged. If it has not got that, it has lost locks.
    pub after: RequestNumber,
    /// The lock order at which the transaction began. Barriers with a later order do not stop it.
    pub start_order: LockOrder,
    /// How long to wait for other transactions before saying so.
    pub max_wait: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Answer::Locked`], or with the reason why the call must release its keys and
    /// start again.
    LockKeys(KeyLock),
    /// Waits until `LockKeys` would no longer be obstructed, and takes nothing.
    AwaitKeys(KeyLock),
    LockRange(RangeRequest),
    /// Gives back what one lock call took.
    Release {
        caller: Caller,
        call: RequestNumber,
    },
    Write(WriteRequest),
    /// Answered with [`Answer::Applied`], or with the reason why the statement must be withdrawn.
    Operate(OperationsRequest),
    /// To a standby, beside that. Answered with [`Answer::Received`] once it has logged them.
    Receipt(Caller),
    Bulk(BulkRequest),
    /// Undoes the statements in `from..next`.
    Undo {
        caller: Caller,
        from: Statement,
        next: Statement,
        /// The `Operate` request that is being withdrawn, and so is to leave no lock behind.
        withdraws: Option<RequestNumber>,
    },
    /// With the mark of a council that has decided these outcomes.
    Settle(Settlement, Option<understudy_council::Mark>),
    /// This and `Scan` are answered with `Refused` if their rows hold more than `max_bytes`.
    Get {
        view: ReadView,
        table: Arc<TableShape>,
        keys: Vec<Key>,
        max_bytes: Option<usize>,
    },
    Scan {
        view: ReadView,
        table: Arc<TableShape>,
        filter: Filter,
        limit: usize,
        max_bytes: Option<usize>,
    },
    /// Fails if another transaction changed what these filters pass in `(after, upto]`.
    Check {
        checker: Option<TransactionId>,
        after: Timestamp,
        upto: Timestamp,
        outcomes: Outcomes,
        reads: Vec<TableReads>,
        /// It fails too if another transaction has prepared a change to those rows.
        counts_prepared: bool,
    },
}

impl Request {
    pub fn is_large_read(&self) -> bool {
        matches!(self, Self::Get { max_bytes, .. } | Self::Scan { max_bytes, .. }
            if max_bytes.is_none_or(|it| it == understudy_rows::AS_MEMORY_ALLOWS))
    }

    /// Whether either current copy can answer.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Get { .. } | Self::Scan { .. } | Self::Check { .. })
    }

    /// Whether it waits for something, and is not logged.
    pub fn only_waits(&self) -> bool {
        matches!(self, Self::AwaitKeys(_))
    }

    /// Whether the slice has the transaction prepared once it has acknowledged this.
    pub fn prepares(&self) -> bool {
        self.joins_sync_group() && !matches!(self, Self::Write(WriteRequest { prepare: None, .. }))
    }

    /// Whether it logs one entry, which is synced with those of the same call on other slices.
    pub fn joins_sync_group(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Operate(OperationsRequest { defers_sync: false, .. }))
    }

    pub fn service(&self) -> Service {
        match self {
            Self::Bulk(_) => Service::Bulk,
            // A worker serves these beside its queries, so that they never wait for its disk.
            Self::Get { .. } | Self::Scan { .. } => Service::Lookup,
            _ => Service::Transaction,
        }
    }

    pub fn caller(&mut self) -> Option<&mut Caller> {
        match self {
            Self::LockKeys(KeyLock { caller, .. })
            | Self::AwaitKeys(KeyLock { caller, .. })
            | Self::LockRange(RangeRequest { caller, .. })
            | Self::Write(WriteRequest { caller, .. })
            | Self::Operate(OperationsRequest { caller, .. })
            | Self::Release { caller, .. }
            | Self::Undo { caller, .. } => Some(caller),
            _ => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct KeyLock {
    pub caller: Caller,
    pub lock_order: LockOrder,
    pub snapshot: Timestamp,
    pub table: Arc<TableShape>,
    pub keys: Vec<Key>,
    /// It only wants its turn to send operations, which it may share with others that do.
    pub is_shared: bool,
    /// Larger rows are left out of the answer.
    pub max_bytes: Option<usize>,
}

/// A lock on the rows that pass a filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub call: RequestNumber,
    pub lock_order: LockOrder,
    pub filter: Filter,
    pub mode: LockMode,
    /// True for a lock that stops every other transaction. Otherwise the range is a *barrier*,
    /// which stops only the transactions that began after its `lock_order`.
    pub blocks_all: bool,
}

/// Whether a range names its rows by a few values of the distribution columns, as a small
/// statement's does.
pub fn is_narrow(filter: &Filter, table: &TableShape) -> bool {
    const MAX_BUCKETS: usize = 32;
    filter.combinations(table, &table.distribution, MAX_BUCKETS).is_some()
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RangeRequest {
    pub caller: Caller,
    pub table: Arc<TableShape>,
    pub range: Range,
}

pub type TableReads = (Arc<TableShape>, Vec<Filter>);
pub type TableEdits = (Arc<TableShape>, Vec<(Statement, Edit)>);

#[derive(Debug, Serialize, Deserialize)]
pub struct WriteRequest {
    pub caller: Caller,
    pub edits: Vec<TableEdits>,
    pub prepare: Option<Prepared>,
    /// Only with a prepare: plain reads that the slice is to keep valid until the commit is
    /// decided.
    pub read_set: Option<ReadSet>,
}

/// One slice's share of the operations of one or more statements. It is also a prepare.
#[derive(Debug, Serialize, Deserialize)]
pub struct OperationsRequest {
    pub caller: Caller,
    pub snapshot: Timestamp,
    /// No table occurs twice. They are admitted all together or not at all.
    pub operations: Vec<Operations>,
    pub prepare: Prepared,
    /// The lock call with which it has waited for its turn, and which it now gives back.
    pub queued_as: Option<RequestNumber>,
    /// It is answered once the standby has it in memory, and is durable only with a later request.
    pub defers_sync: bool,
}

/// What a transaction read of one slice without locks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSet {
    pub snapshot: Timestamp,
    pub tables: Vec<TableReads>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    /// It will validate its reads at an undecided stamp, so readers may have to wait for it.
    pub takes_early_stamp: bool,
    /// The transaction's present statement. Bulk rows of earlier ones would now come too late.
    pub statement: Statement,
}

/// Tells a slice what became of its transactions.
#[derive(Debug, Serialize, Deserialize)]
pub struct Settlement {
    pub outcomes: Vec<(TransactionId, Outcome)>,
    /// Which other transactions of the sending gateway are over.
    pub watermark: Option<(GatewayProcess, Watermark)>,
}

/// Names one batch of one bulk writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    pub writer: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BulkRequest {
    pub transaction: TransactionId,
    pub statement: Statement,
    pub batch: BatchId,
    pub start_order: LockOrder,
    pub snapshot: Timestamp,
    pub table: Arc<TableShape>,
    pub action: BulkAction,
    pub once_only: bool,
    pub is_restoring: bool,
    pub rows: BulkRows,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BulkRows {
    /// An Arrow stream.
    Listed(Bytes),
    /// For a delete: those of any segments that lie wholly within the filter.
    SegmentsWithin(Filter),
}

/// The positions in the table of a batch's columns.
pub(crate) fn columns_of(table: &TableShape, action: BulkAction) -> Vec<usize> {
    if action == BulkAction::Delete {
        table.key.clone()
    } else {
        (0..table.columns.len()).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// The request is durable in the slice's log, at or before this position.
    Durable(Position),
    /// If any of the rows is newer than the snapshot, none is newer than `changed_by`.
    Locked {
        rows: Vec<Option<Row>>,
        changed_by: Option<Timestamp>,
    },
    /// The keys are locked, but their rows are larger than the call allows.
    LockedWithoutRows,
    /// Ask again.
    Waiting(Vec<Blocker>),
    /// A call with this later lock order is in the queue already.
    OutOfOrder(LockOrder),
    /// The keys lie under a range lock or an uncommitted row, which may last long. For operations,
    /// any lock is an obstruction.
    Obstructed,
    /// `skipped` has the indexes of the operations that changed nothing, counted through all the
    /// request's tables.
    Applied {
        applied: Applied,
        skipped: Vec<u32>,
        position: Position,
    },
    /// The same from a standby, which may have them only in memory.
    Received {
        applied: Applied,
        skipped: Vec<u32>,
    },
    /// The operations might fail, or cannot be applied without seeing the rows.
    /// For a read, the rows are larger than it allows.
    Refused,
    Found(Vec<Option<Row>>),
    /// `None` if there are more than the limit.
    Scanned(Option<Vec<Row>>),
    /// What a batch did, and the position at which it is durable.
    Written(BatchOutcome, Position),
    /// A batch of inserts was refused. The key has been taken since the snapshot, or else since
    /// `changed_by`.
    Taken {
        key: Key,
        changed_by: Option<Timestamp>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BatchOutcome {
    pub affected: u64,
    /// It inserted a key that may not have been vacant at the snapshot.
    pub is_after_snapshot: bool,
}

/// What a bulk insert has learned of its keys. This is a read, and the client is told of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// Keys were vacant, all of which pass this filter. So do those that a
    /// [watched](crate::Transaction::watch_writes) writer has replaced or deleted.
    Vacant(Arc<TableShape>, Filter),
    /// See [`BatchOutcome::is_after_snapshot`].
    AfterSnapshot(Arc<TableShape>),
    /// See [`Answer::Taken`].
    Taken { table: Arc<TableShape>, key: Key, changed_by: Option<Timestamp> },
}

impl Answer {
    /// Whether its call is about to give back what it took on other slices.
    pub fn gives_way(&self) -> bool {
        matches!(self, Self::OutOfOrder(_) | Self::Obstructed | Self::Refused)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blocker {
    pub transaction: TransactionId,
    /// It has only a barrier there, which the waiter may pass if that breaks a deadlock.
    pub barrier: bool,
}

/// A question to a gateway about its transactions.
#[derive(Debug, Serialize, Deserialize)]
pub enum GatewayRequest {
    /// Answered, for each, with whether the gateway will still see it through. The answer is `None`
    /// if the gateway can call nobody, and so can see nothing through.
    Knows(Vec<TransactionId>),
    /// Somebody is waiting for these, so they are to be settled as soon as they have ended.
    Hurry(Vec<TransactionId>),
    /// Answered with a bound on the snapshots at which others have read these resources through
    /// this run of the gateway, or with nothing if that is unknown.
    LastRead { incarnation: Incarnation, resources: BTreeSet<Resource>, except: TransactionId },
    /// Answered with an optional [`Waiter`] for each.
    Waits(Vec<TransactionId>),
    /// A bulk writer is about to send rows to these slices, each of which comes with the number of
    /// its rows that are inserts. Answered with the snapshot, or with nothing if the statement is
    /// over.
    Enlist {
        transaction: TransactionId,
        statement: Statement,
        table: TableId,
        slices: Vec<(SliceId, u64)>,
        rows: u64,
    },
    /// A bulk writer's rows so far are durable at these positions. Answered with whether the
    /// statement is still running.
    Delivered {
        transaction: TransactionId,
        statement: Statement,
        positions: Positions,
        findings: Vec<Finding>,
    },
    /// A bulk writer is held up, or with no blockers, no longer is. Answered with an [`Advice`],
    /// or with the error that is to end the wait.
    Blocked { transaction: TransactionId, writer: u64, blockers: Vec<Blocker>, waited: Duration },
    /// Answered with the changes that a listing would show if the transaction were backdated, or
    /// with nothing if it is over. With them comes whether it goes on trial with this listing.
    ListedChanges(TransactionId, Option<ListingId>),
    /// The transaction now has other changes than it showed. Answered with the number of the
    /// gateway's listings that were shown the old ones, and hold with the new ones too.
    SpareAgain(TransactionId),
    /// The transaction is about to be backdated. Answered with whether the listing spares it.
    EndTrial(ListingId, TransactionId),
}

/// Names a listing among those that one gateway has kept. The older ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListingId(pub(crate) Timestamp, pub(crate) Incarnation, pub(crate) u64);

/// A transaction that is waiting for others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiter {
    /// How costly it would be to abort, if it has locked wide ranges or written in bulk. This is
    /// the logarithm of its count of rows, so that it seldom changes between two searches.
    pub weight: Option<u32>,
    pub start_order: LockOrder,
    pub blockers: Vec<Blocker>,
    /// How long ago the wait was last reported.
    pub age: Duration,
}

/// What the deadlock detector tells a waiting request to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Advice {
    Wait,
    /// It may be in a deadlock.
    AskAgainSoon,
    PassBarriers,
    GiveUp,
}
