//! How far a transaction has got, and what that means to a reader.

use understudy_council::{Client, Placed};
use understudy_placement::{Outcome, Timestamp, TransactionId};

use crate::protocol::Fate;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Open,
    /// Its slices may have it prepared.
    Preparing,
    /// The council will stamp it and decide it in one step.
    Proposed,
    /// It is asking for a timestamp at which to check its reads.
    Stamping,
    Stamped(Timestamp),
    Ended(Outcome),
}

impl Stage {
    /// `None` if a newer timestamp from the council would tell.
    pub fn fate(self, council: &Client, transaction: TransactionId, snapshot: Timestamp) -> Option<Fate> {
        Some(match self {
            Stage::Open | Stage::Preparing => Fate::Later,
            Stage::Proposed => match council.place(transaction, snapshot) {
                Placed::Committed(timestamp) => Fate::Ended(Outcome::Committed(timestamp)),
                Placed::Later => Fate::Later,
                Placed::Unheard => return None,
            },
            Stage::Stamping => Fate::Stamping,
            Stage::Stamped(timestamp) if timestamp > snapshot => Fate::Later,
            Stage::Stamped(timestamp) => Fate::Stamped(timestamp),
            Stage::Ended(outcome) => Fate::Ended(outcome),
        })
    }
}
