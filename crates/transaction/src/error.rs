//! Why a transaction could not go on, in terms that a SQL client knows.

use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};
use understudy_council::CouncilError;
use understudy_placement::{GatewayId, SliceId, Timestamp, WorkerId};
use understudy_rows::{FetchTooLarge, Key, TableId, ValueError};

/// A result whose error is a [`TransactionError`] unless another is named.
pub type Result<T, E = TransactionError> = std::result::Result<T, E>;

/// Why a statement or a commit failed. After any of these but `OutcomeUnknown`, the transaction has
/// not committed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TransactionError {
    /// Validation failed: a row that the transaction read has changed since.
    #[error(
        "could not serialize access: a concurrent transaction changed rows that this one had read"
    )]
    Conflict {
        /// The table of the changed row.
        table: TableId,
    },
    /// The transaction was taken for an orphan, or both copies of a slice restarted and forgot its
    /// locks.
    #[error("the transaction was rolled back, because {0} lost touch with it")]
    Lost(SliceId),
    /// The transaction was chosen as the victim of a deadlock.
    #[error("deadlock detected")]
    Deadlock,
    /// A wait for another transaction outlasted the session's `lock_timeout`.
    #[error("canceling statement due to lock timeout")]
    LockTimeout,
    /// A bulk insert gave a key that exists already, or gave one key twice.
    #[error("duplicate key")]
    DuplicateKey {
        /// The table that was being loaded.
        table: TableId,
        /// One of the keys that clashed.
        key: Key,
    },
    /// A bulk statement gave two new values for one row.
    #[error("one statement cannot change the same row twice")]
    ChangedTwice {
        /// The statement's target.
        table: TableId,
    },
    /// Neither worker of a slice can serve it.
    #[error("the rows of {slice} have no current copy up: they are on {primary} and {fallback}")]
    Unavailable {
        /// The slice that the request needed.
        slice: SliceId,
        /// The slice's primary worker in the layout.
        primary: WorkerId,
        /// The worker that holds its fallback copy.
        fallback: WorkerId,
    },
    /// The slice has one current copy, and no other worker is up to store a write as well.
    #[error(
        "a write to {slice} would be on the disk of {worker} alone: no other worker is up for it"
    )]
    NoSecondDisk {
        /// The slice that the request needed.
        slice: SliceId,
        /// The worker that has its only current copy.
        worker: WorkerId,
    },
    /// This copy cannot serve the request, for example because it is no longer the primary. The
    /// caller should ask the other copy, or ask again under a newer map.
    #[error("{worker} cannot serve {slice} just now")]
    TryOtherCopy {
        /// The slice that the request needed.
        slice: SliceId,
        /// The worker that refused.
        worker: WorkerId,
    },
    /// A bulk writer lost contact with its coordinator.
    #[error("{0}, which runs the transaction, does not answer")]
    GatewayUnreachable(GatewayId),
    /// The commit was proposed and no decision came back. It may or may not take effect.
    #[error("the outcome of the commit could not be learned: {0}")]
    OutcomeUnknown(Box<TransactionError>),
    /// The transaction was aborted to bring this worker back within its undo budget.
    #[error(
        "the undo journal of {0} is full, and this transaction uses most of it: raise undo_budget"
    )]
    UndoBudget(WorkerId),
    /// The call has taken no lock on this slice. A client sees this only if its user may not lock
    /// the whole table instead.
    #[error("the transaction's locks take too much of the memory of {0}: raise worker_memory")]
    LockBudget(WorkerId),
    /// The versions that a read needs have been discarded.
    #[error(
        "snapshot {snapshot} is too old: {worker} has dropped its before-images to stay in \
         undo_budget, or its copy has been salvaged"
    )]
    SnapshotTooOld {
        /// The timestamp at which the read was made.
        snapshot: Timestamp,
        /// The worker that discarded them.
        worker: WorkerId,
    },
    /// The owner of a temporary table may store no more on this worker.
    #[error(
        "this user's temporary tables have filled temporary_quota on {0}: drop some, or raise it. \
         A dropped table counts until the transactions that were open then have ended"
    )]
    TemporaryQuota(WorkerId),
    /// The write would use up the space that this worker keeps in reserve.
    #[error("the disk of {0} is too full for this write: free some space, or lower disk_reserve")]
    DiskFull(WorkerId),
    /// A stored file is corrupt or unwritable. A corrupt one is repaired from the other copy.
    #[error("{worker} cannot use its stored rows: {reason}")]
    Damaged {
        /// The worker that holds the file.
        worker: WorkerId,
        /// What storage reported.
        reason: String,
        /// The first attempt to repair it has not ended, so there is no reason yet to give up.
        is_being_repaired: bool,
    },
    /// The call has had no effect beyond taking locks, so the statement may go on in bulk instead.
    #[error("{FetchTooLarge}")]
    FetchTooLarge,
    /// A request or its answer is more than the network carries at once.
    #[error("the rows are too large: one message between nodes holds at most 1 GiB")]
    MessageTooLarge,
    /// The request belongs to a statement that has already ended.
    #[error("the statement was cancelled")]
    Cancelled,
    /// The council refused the commit, or could not be reached.
    #[error(transparent)]
    Council(#[from] CouncilError),
    /// The caller broke a rule of this crate's interface, or a node one of its protocol.
    #[error("internal error: {0}")]
    Misuse(String),
    /// The summaries of the segments on this worker have used up their share of its memory.
    #[error(
        "{0} has no memory for the summaries of more segments: drop tables or delete rows, or \
         raise worker_memory"
    )]
    SummaryBudget(WorkerId),
    /// The transaction was aborted, since its undo journal had outgrown its share of memory.
    #[error(
        "the transaction's undo journal takes too much of the memory of {0}: commit more often, or \
         raise worker_memory"
    )]
    JournalMemory(WorkerId),
    /// A worker has too little memory to take this row in.
    #[error("row is too big: size {bytes}, maximum size {max_bytes}; raise worker_memory")]
    RowTooLarge {
        /// Its size, in which a key counts twice.
        bytes: usize,
        /// See [`Coordinator::limit_rows`](crate::Coordinator::limit_rows).
        max_bytes: usize,
    },
    /// The transaction needs rows that are newer than a snapshot which it may not leave.
    #[error(
        "could not serialize access: rows have changed since the snapshot that this transaction \
         has exported or imported"
    )]
    FixedSnapshot,
}

impl TransactionError {
    /// The code by which a PostgreSQL client decides whether to retry.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::Conflict { .. } | Self::Lost(_) | Self::FixedSnapshot => "40001",
            Self::Deadlock => "40P01",
            Self::LockTimeout => "55P03",
            Self::DuplicateKey { .. } => "23505",
            Self::ChangedTwice { .. } => "21000",
            Self::Unavailable { .. }
            | Self::NoSecondDisk { .. }
            | Self::TryOtherCopy { .. }
            | Self::GatewayUnreachable(_) => "58000",
            Self::OutcomeUnknown(_) => "40003",
            Self::UndoBudget(_) | Self::TemporaryQuota(_) => "53400",
            Self::LockBudget(_) | Self::SummaryBudget(_) | Self::JournalMemory(_) => "53200",
            Self::SnapshotTooOld { .. } => "72000",
            Self::DiskFull(_) => "53100",
            Self::Damaged { .. } => "XX001",
            Self::Cancelled => "57014",
            Self::Council(
                CouncilError::Conflict { .. }
                | CouncilError::Aborted(_)
                | CouncilError::WritesLost(_)
                | CouncilError::TargetUsed
                | CouncilError::OldCopyUsed
                | CouncilError::Overtaken,
            ) => "40001",
            Self::Council(
                CouncilError::SnapshotTooOld { .. } | CouncilError::HistoryCut { .. },
            ) => "72000",
            Self::FetchTooLarge
            | Self::MessageTooLarge
            | Self::RowTooLarge { .. }
            | Self::Council(CouncilError::EntryTooLarge { .. }) => "54000",
            Self::Council(CouncilError::UserQuota | CouncilError::CatalogFull) => "53400",
            Self::Council(_) => "58000",
            Self::Misuse(_) => "XX000",
        }
    }

    /// Whether the slice's other copy may well answer the same read.
    pub fn try_other_copy(&self) -> bool {
        matches!(self, Self::TryOtherCopy { .. } | Self::Damaged { .. })
    }
}

impl From<FetchTooLarge> for TransactionError {
    fn from(_: FetchTooLarge) -> Self {
        Self::FetchTooLarge
    }
}

impl From<ValueError> for TransactionError {
    fn from(error: ValueError) -> Self {
        Self::Misuse(error.to_string())
    }
}

impl From<ArrowError> for TransactionError {
    fn from(error: ArrowError) -> Self {
        Self::Misuse(format!("rows do not fit their table: {error}"))
    }
}
