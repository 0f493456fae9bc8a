//! What a node may propose to the state machine, and the answers that it gets: a change to a slice's
//! roles, or the commit of a transaction.

use serde::{Deserialize, Serialize};
use understudy_placement::{Epoch, Outcome, Roles, SliceId, Timestamp, TransactionId};
use understudy_rows::TableId;

use super::Resource;
use crate::{CatalogChange, CouncilError};

/// New roles for one slice, if its epoch is still `from_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub slice: SliceId,
    pub from_epoch: Epoch,
    /// The council sets the epoch to the one after `from_epoch`.
    pub roles: Roles,
}

/// What became of one [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeResult {
    /// The slice's roles now.
    pub roles: Roles,
    /// `None` if the change was made, by this request or by an earlier copy of it.
    pub refusal: Option<Refusal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The slice has left `from_epoch`.
    Epoch,
    /// The sender, or a member that the change brings in, has restarted since.
    StaleIncarnation,
    /// The sender's worker holds none of the slice's current copies, or the roles name a stranger.
    NotCurrent,
    /// A restarted sender would serve alone, from a floor below what is known to have counted.
    OldDisk,
    /// The accused worker is alive, and the council has not, or not yet, taken the accuser's side.
    Uncorroborated,
}

/// A request to commit a transaction that is prepared on all its participants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub transaction: TransactionId,
    pub participants: Vec<SliceId>,
    /// What it has read or written. No later commit to these may be backdated to before this one.
    pub used: Vec<Resource>,
    pub when: When,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum When {
    /// No row that it read can change before it is decided, so the council chooses the timestamp.
    Now {
        snapshot: Timestamp,
        /// It conflicts if one of these entries has changed since its snapshot.
        catalog_keys: Vec<String>,
        /// Installed with the commit. These entries too must be unchanged since its snapshot.
        catalog_changes: Vec<CatalogChange>,
        /// Who is charged for those changes.
        author: crate::Author,
        /// It has built on their rows, and commits only after them.
        lenders: Vec<TransactionId>,
        /// Every table that it has written to.
        written: Vec<TableId>,
    },
    /// It has checked its reads at this timestamp. It cannot change the catalog, which later
    /// snapshots may have read already.
    At(Timestamp),
    /// It is backdated to its snapshot, if nobody has used the targets that it has reserved. The
    /// other fields are as in `Now`.
    AtSnapshot {
        snapshot: Timestamp,
        catalog_keys: Vec<String>,
        catalog_changes: Vec<CatalogChange>,
        author: crate::Author,
        written: Vec<TableId>,
    },
}

/// Kept until every participant has logged it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub timestamp: Timestamp,
    pub participants: Vec<SliceId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitDecision {
    Committed(Timestamp),
    /// It is aborted.
    Refused(CouncilError),
    /// It is still undecided: a lender is not on record as committed.
    Deferred,
    /// Another process has taken the gateway's place, and the outcome is no longer kept.
    Forgotten,
}

/// What the council knows of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Undecided,
    Decided(Outcome),
    /// It did not commit, or else every participant has logged that it did: look at the slice again.
    Forgotten,
}
