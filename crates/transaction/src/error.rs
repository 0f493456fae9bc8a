//! Why a transaction could not go on, in terms that a SQL client knows.

use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};
use understudy_council::CouncilError;
use understudy_placement::{GatewayId, SliceId, Timestamp, WorkerId};
use understudy_rows::{Key, TableId, ValueError};

pub type Result<T, E = TransactionError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TransactionError {
    #[error("could not serialize access: a concurrent transaction changed rows that this one had read")]
    Conflict { table: TableId },
    /// The transaction was taken for an orphan, or both copies of a slice restarted and forgot its locks.
    #[error("the transaction was rolled back, because {0} lost touch with it")]
    Lost(SliceId),
    #[error("could not serialize access: the last writer of a row failed in its commit")]
    LenderAborted,
    #[error("deadlock detected")]
    Deadlock,
    #[error("canceling statement due to lock timeout")]
    LockTimeout,
    #[error("duplicate key")]
    DuplicateKey { table: TableId, key: Key },
    /// A bulk statement gave two new values for one row.
    #[error("one statement cannot change the same row twice")]
    ChangedTwice { table: TableId },
    #[error("the rows of {slice} have no current copy up: they are on {primary} and {fallback}")]
    Unavailable { slice: SliceId, primary: WorkerId, fallback: WorkerId },
    /// Only from a worker's own copy of a slice: ask the other copy, or ask again under a newer map.
    #[error("{worker} cannot serve {slice} just now")]
    TryOtherCopy { slice: SliceId, worker: WorkerId },
    #[error("{0}, which runs the transaction, does not answer")]
    GatewayUnreachable(GatewayId),
    #[error("the outcome of the commit could not be learned: {0}")]
    OutcomeUnknown(Box<TransactionError>),
    #[error("the undo journal of {0} is full, and this transaction uses most of it: raise undo_budget")]
    UndoBudget(WorkerId),
    #[error("snapshot {snapshot} is too old: {worker} has dropped its before-images to stay in undo_budget")]
    SnapshotTooOld { snapshot: Timestamp, worker: WorkerId },
    #[error(
        "this user's temporary tables have filled temporary_quota on {0}: drop some, or raise it. \
         A dropped table counts until the transactions that were open then have ended"
    )]
    TemporaryQuota(WorkerId),
    #[error("the disk of {0} is too full for this write: free some space, or lower disk_reserve")]
    DiskFull(WorkerId),
    #[error("{worker} cannot use its stored rows: {reason}")]
    Damaged { worker: WorkerId, reason: String },
    #[error("the statement was cancelled")]
    Cancelled,
    #[error(transparent)]
    Council(#[from] CouncilError),
    /// The caller broke a rule of this crate's interface.
    #[error("internal error: {0}")]
    Misuse(String),
}

impl TransactionError {
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::Conflict { .. } | Self::Lost(_) | Self::LenderAborted => "40001",
            Self::Deadlock => "40P01",
            Self::LockTimeout => "55P03",
            Self::DuplicateKey { .. } => "23505",
            Self::ChangedTwice { .. } => "21000",
            Self::Unavailable { .. } | Self::TryOtherCopy { .. } | Self::GatewayUnreachable(_) => "58000",
            Self::OutcomeUnknown(_) => "40003",
            Self::UndoBudget(_) | Self::TemporaryQuota(_) => "53400",
            Self::SnapshotTooOld { .. } => "72000",
            Self::DiskFull(_) => "53100",
            Self::Damaged { .. } => "XX001",
            Self::Cancelled => "57014",
            Self::Council(
                CouncilError::Conflict { .. }
                | CouncilError::Aborted(_)
                | CouncilError::TargetUsed
                | CouncilError::Overtaken,
            ) => "40001",
            Self::Council(CouncilError::SnapshotTooOld { .. }) => "72000",
            Self::Council(CouncilError::EntryTooLarge { .. }) => "54000",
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
