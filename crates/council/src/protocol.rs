//! What clients and the council say to each other.

use serde::{Deserialize, Serialize};
use understudy_placement::{CouncilId, Epoch, MapVersion, Outcome, Roles, SliceId, Timestamp};

use crate::CatalogVersion;

/// A timestamp, and how new the map and the catalog were when it was issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub timestamp: Timestamp,
    pub map_version: MapVersion,
    pub catalog_version: CatalogVersion,
}

/// New roles for one slice, if its epoch is still `from_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub slice: SliceId,
    pub from_epoch: Epoch,
    /// The council sets the epoch to the one after `from_epoch`, and never lowers the floor.
    pub roles: Roles,
}

/// What became of one [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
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
    /// The sender has restarted, and the floor that it gives is below what is known to have counted.
    OldDisk,
    /// The accused worker is alive, and the council has not, or not yet, taken the accuser's side.
    Uncorroborated,
}

/// What the council knows of a transaction whose home it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Undecided,
    Decided(Outcome),
    /// Every participant has logged the outcome: look at the slice again.
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// Comparing its disk with the others'. It does not vote yet.
    Recovering,
    Following,
    Leading,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub state: MemberState,
    pub leader: Option<CouncilId>,
    pub term: u64,
    /// How many entries of the council's log it has applied.
    pub applied: u64,
}
