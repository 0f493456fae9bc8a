//! How far a transaction has got in two-phase commit, and what that means to a reader.

use understudy_council::{Client, ProposalVisibility};
use understudy_placement::{Outcome, Timestamp, TransactionId};

use crate::protocol::Visibility;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Open,
    /// Its slices may have it prepared.
    Preparing,
    /// The council will assign its timestamp and decide it in one step.
    Proposed,
    /// It is asking for a timestamp at which to check its reads.
    AwaitingTimestamp,
    /// It will commit at this timestamp, unless validation or the council refuses it.
    Timestamped(Timestamp),
    Ended(Outcome),
}

impl Phase {
    /// `None` if a newer timestamp from the council would tell.
    pub fn visibility(
        self,
        council: &Client,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Option<Visibility> {
        Some(match self {
            Phase::Open | Phase::Preparing => Visibility::Later,
            Phase::Proposed => match council.visibility_of(transaction, snapshot) {
                ProposalVisibility::Committed(timestamp) => {
                    Visibility::Ended(Outcome::Committed(timestamp))
                }
                ProposalVisibility::Later => Visibility::Later,
                ProposalVisibility::Unknown => return None,
            },
            Phase::AwaitingTimestamp => Visibility::AwaitingTimestamp,
            Phase::Timestamped(timestamp) if timestamp > snapshot => Visibility::Later,
            Phase::Timestamped(timestamp) => Visibility::Timestamped(timestamp),
            Phase::Ended(outcome) => Visibility::Ended(outcome),
        })
    }
}
