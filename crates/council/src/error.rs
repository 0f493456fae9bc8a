//! Why a call to the council failed.

use understudy_placement::{CouncilId, NodeId, SliceId, Timestamp, TransactionId};

use crate::limits::{MAX_ENTRY_BYTES, MAX_TOTAL_BYTES, MAX_USER_BYTES};

/// Why the council refused a request, or did not answer it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum CouncilError {
    /// No leader answered in time (SQLSTATE 58000). A write may still have taken effect, or take it
    /// later.
    #[error("the council has no majority: {}", describe(down))]
    Unavailable {
        /// The members that do not answer pings.
        down: Vec<CouncilId>,
    },
    /// Another transaction changed this catalog entry after the snapshot (40001).
    #[error("a concurrent transaction changed the catalog entry \"{key}\"")]
    Conflict {
        /// The first changed key that was found.
        key: String,
    },
    /// The transaction was given up for dead before it had committed (40001).
    #[error("transaction {0} was aborted while its gateway was silent")]
    Aborted(TransactionId),
    /// A slice came back without writes that it had acknowledged, and that no commit relied on yet
    /// (40001).
    #[error("the transaction was rolled back, because {0} recovered without some of its writes")]
    WritesLost(SliceId),
    /// The transaction's reads have been overwritten, and it cannot commit at its snapshot (40001).
    #[error(
        "could not serialize access: rows that this transaction read have changed, and another \
         transaction may have used a table that it writes"
    )]
    TargetUsed,
    /// A backdated commit came in behind the transaction while it validated its reads (40001).
    #[error(
        "could not serialize access: a concurrent transaction changed a table that this one used"
    )]
    Overtaken,
    /// Every participant has logged this transaction's outcome: look at the slice again.
    #[error("the outcome of transaction {0} is no longer kept")]
    Forgotten(TransactionId),
    /// The catalog's history no longer reaches back this far (72000).
    #[error("snapshot {snapshot} is older than the horizon, {horizon}")]
    SnapshotTooOld {
        /// The timestamp that was asked for.
        snapshot: Timestamp,
        /// The oldest timestamp that can be read.
        horizon: Timestamp,
    },
    /// One entry of the catalog would be too large (54000).
    #[error(
        "a definition or comment of {bytes} bytes is too large: the limit is {MAX_ENTRY_BYTES}"
    )]
    EntryTooLarge {
        /// The size of the entry's value.
        bytes: u64,
    },
    /// The user has been charged all that one may be (53400).
    #[error(
        "this user's definitions have filled the {} MiB of the catalog that one user may take. \
         A dropped or replaced one counts until the transactions that were open then have ended",
        MAX_USER_BYTES >> 20
    )]
    UserQuota,
    /// The users together have been charged all that they may be (53400).
    #[error("users' definitions have filled the {} MiB of the catalog that they may \
             take", MAX_TOTAL_BYTES >> 20)]
    CatalogFull,
    /// The node's layout of workers and clusters differs from the council's, so it must not join.
    #[error("{0} was started with another topology than the council's")]
    WrongTopology(NodeId),
    /// The node's directory and the council have different identities.
    #[error(
        "the directory of {0} belongs to another system than the council's. Put the right one in \
         its place, or an empty one"
    )]
    OtherSystem(NodeId),
    /// The council lacks some of what it had told this node (58000).
    #[error(
        "the council has gone back: it has lost changes that {0} has seen, and answers nothing. \
         Start its members on their latest directories, or restore a backup into a new system"
    )]
    WentBack(NodeId),
    /// The council has another identity than this worker, and half of them all (58000).
    #[error(
        "the council belongs to another system than {0} and at least half of the workers, and \
         answers nothing. Start its members on their latest directories, or restore a backup into \
         a new system"
    )]
    FoundedAgain(NodeId),
    /// One table's history has been cut short to make room (72000).
    #[error("the table's history no longer reaches back this far")]
    HistoryCut {
        /// The earliest time at which it can be read, in microseconds since 1970.
        earliest: Option<i64>,
    },
    /// The process was started at a seat that its node does not have.
    #[error("the council has seated {0} elsewhere, so this process must not run")]
    Reseated(NodeId),
    /// A writer has used a copy that the transaction replaces, and the new one is stale (40001).
    #[error(
        "could not serialize access: a concurrent transaction acted on the old rows of a \
         materialized view, whose sources have changed during this refresh"
    )]
    OldCopyUsed,
}

fn describe(down: &[CouncilId]) -> String {
    if down.is_empty() {
        return "its members cannot reach each other".to_owned();
    }
    let names: Vec<_> = down.iter().map(CouncilId::to_string).collect();
    format!("{} down or still recovering", names.join(", "))
}
