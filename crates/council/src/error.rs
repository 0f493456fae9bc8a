//! Why a call to the council failed.

use understudy_placement::{CouncilId, NodeId, Timestamp, TransactionId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum CouncilError {
    /// No leader answered in time (SQLSTATE 58000). A write may still have taken effect, or take it later.
    #[error("the council has no majority: {}", describe(down))]
    Unavailable { down: Vec<CouncilId> },
    /// Another transaction changed this catalog entry after the snapshot (40001).
    #[error("a concurrent transaction changed the catalog entry \"{key}\"")]
    Conflict { key: String },
    /// The transaction was given up for dead before it had committed (40001).
    #[error("transaction {0} was aborted while its gateway was silent")]
    Aborted(TransactionId),
    /// Every participant has logged this transaction's outcome: look at the slice again.
    #[error("the outcome of transaction {0} is no longer kept")]
    Forgotten(TransactionId),
    /// The catalog's history no longer reaches back this far (72000).
    #[error("snapshot {snapshot} is older than the horizon, {horizon}")]
    SnapshotTooOld { snapshot: Timestamp, horizon: Timestamp },
    #[error("{0} was started with another topology than the council's")]
    WrongTopology(NodeId),
}

fn describe(down: &[CouncilId]) -> String {
    if down.is_empty() {
        return "its members cannot reach each other".to_owned();
    }
    let names: Vec<_> = down.iter().map(CouncilId::to_string).collect();
    format!("{} down or still recovering", names.join(", "))
}
