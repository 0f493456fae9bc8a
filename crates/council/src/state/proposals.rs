//! What a node may propose to the state machine, and the answers that it gets: a change to a
//! slice's roles, or the commit of a transaction.

use serde::{Deserialize, Serialize};
use understudy_placement::{Epoch, Outcome, Roles, SliceId, Timestamp, TransactionId, Watermark};
use understudy_rows::TableId;

use super::{Claim, GatewayProcess, Positions, Resource};
use crate::catalog::Catalog;
use crate::{CatalogChange, CouncilError};

/// A thousand proposals of this size are as much as one user's largest.
const MAX_SMALL_BYTES: usize = 32 << 10;

/// New roles for one slice, if its epoch is still `from_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The slice whose roles are to change.
    pub slice: SliceId,
    /// The epoch that the sender believes to be current.
    pub from_epoch: Epoch,
    /// The council sets the epoch to the one after `from_epoch`.
    pub roles: Roles,
    /// Given by a sender that is not a current copy. Without it, its log is taken to be empty.
    pub claim: Option<Claim>,
}

/// What became of one [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeResult {
    /// The slice's roles now.
    pub roles: Roles,
    /// `None` if the change was made, by this request or by an earlier copy of it.
    pub refusal: Option<Refusal>,
}

/// Why a [`Change`] was not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The slice has left `from_epoch`.
    Epoch,
    /// The sender, or a member that the change brings in, has restarted since.
    StaleIncarnation,
    /// The sender's worker holds none of the slice's current copies, or the roles name a stranger.
    NotCurrent,
    /// The sender is not a current copy, and its log ends before the slice's recorded position.
    OldDisk,
    /// The suspect is alive, and the leader has not, or not yet, accepted the suspicion.
    Uncorroborated,
}

/// A request to commit a transaction that is prepared on all its participants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The transaction to decide. A repeated proposal gets the first decision again.
    pub transaction: TransactionId,
    /// The slices that must log the outcome before the council takes it off its list.
    pub participants: Vec<SliceId>,
    /// Where its writes are in their logs, unless that has been recorded already.
    pub positions: Positions,
    /// Where its other writes are. It is refused if a salvage has given up one of them.
    pub recorded: Positions,
    /// What it has read or written. No later commit to these may be backdated to before this one.
    pub used: Vec<Resource>,
    /// The copies that it replaces with rows which were read at an earlier timestamp, each with
    /// that timestamp. It is refused if a later commit has used one.
    #[serde(deserialize_with = "crate::old_formats::replaced")]
    pub replaced: Vec<(Resource, Timestamp)>,
    /// How its timestamp is chosen.
    pub when: When,
}

/// Where a transaction is to stand in the serial order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum When {
    /// No row that it read can change before it is decided, so the council chooses the timestamp.
    Now {
        /// The latest timestamp at which the catalog is known to be as it was read.
        snapshot: Timestamp,
        /// It conflicts if one of these entries has changed since its snapshot.
        catalog_keys: Vec<String>,
        /// Installed with the commit. These entries too must be unchanged since its snapshot.
        catalog_changes: Vec<CatalogChange>,
        /// Who is charged for those changes.
        author: crate::Author,
        /// Every table that it has written to.
        written: Vec<TableId>,
    },
    /// It needs a timestamp at which to check its reads, and is to be listed there as undecided.
    Early {
        /// Every table that it has written to.
        written: Vec<TableId>,
    },
    /// It has checked its reads at this timestamp, its early stamp. It cannot change the catalog,
    /// which later snapshots may have read already.
    At(Timestamp),
    /// It is backdated to its snapshot, if nobody has used the targets that it has reserved.
    AtSnapshot {
        /// The timestamp at which it read everything, and at which it commits.
        snapshot: Timestamp,
        /// It conflicts if one of these entries has changed since its snapshot.
        catalog_keys: Vec<String>,
        /// Installed with the commit, and visible from its snapshot on.
        catalog_changes: Vec<CatalogChange>,
        /// Who is charged for those changes.
        author: crate::Author,
        /// Every table that it has written to.
        written: Vec<TableId>,
    },
}

impl When {
    /// The size of what it says of the catalog, if that is enough to hold up other commits. Such
    /// proposals take turns, at their gateways and again at the leader.
    pub(crate) fn large_size(&self) -> Option<usize> {
        let (When::Now { catalog_keys, catalog_changes, .. }
        | When::AtSnapshot { catalog_keys, catalog_changes, .. }) = self
        else {
            return None;
        };
        let size = |it: &CatalogChange| {
            it.key.len() + it.entry.as_ref().map_or(0, |it| it.value.bytes().len())
        };
        let sizes = catalog_changes.iter().map(size).chain(catalog_keys.iter().map(String::len));
        Some(sizes.sum()).filter(|&bytes| bytes > MAX_SMALL_BYTES)
    }

    /// Fails if an entry that the proposal has read or would change is newer than its snapshot, or
    /// if its changes are over quota. A proposal that brings its own timestamp has been checked
    /// there by its gateway.
    pub(crate) fn check_against(&self, catalog: &Catalog) -> Result<(), CouncilError> {
        let (When::Now { snapshot, catalog_keys, catalog_changes, author, .. }
        | When::AtSnapshot { snapshot, catalog_keys, catalog_changes, author, .. }) = self
        else {
            return Ok(());
        };
        if catalog_keys.is_empty() && catalog_changes.is_empty() {
            return Ok(());
        }
        let keys = catalog_keys.iter().chain(catalog_changes.iter().map(|change| &change.key));
        catalog.check(keys, *snapshot, Timestamp(u64::MAX))?;
        catalog.check_quota(catalog_changes, *author)
    }
}

/// A gateway's report that every participant of some transactions has logged their outcomes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    /// The process that told the participants.
    pub by: GatewayProcess,
    /// Those that are its own are forgotten, and it will propose nothing more for them. The others
    /// are commits that it has adopted.
    pub transactions: Vec<TransactionId>,
    /// Where the outcomes are in the participants' logs. The report is refused if one is lost.
    pub positions: Positions,
    /// It will propose nothing more for these either.
    pub watermark: Watermark,
}

/// The council's answer to a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitDecision {
    /// It is durably committed, at this timestamp.
    Committed(Timestamp),
    /// It is still undecided, and has this early stamp.
    Stamped(Timestamp),
    /// It is aborted, for this reason. Only one that changes the catalog, and merely cannot be
    /// backdated, is left undecided, as is one that has listed a catalog which has since changed,
    /// or whose [old copy](Proposal::replaced) has been used.
    Refused(CouncilError),
    /// Another process has taken the gateway's place, and the outcome is no longer kept.
    Forgotten,
}

/// What the council knows of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// Nothing is recorded, so it may yet commit or abort.
    Undecided,
    /// This outcome is final.
    Decided(Outcome),
    /// It did not commit, or else every participant has logged that it did: look at the slice
    /// again.
    Forgotten,
}
