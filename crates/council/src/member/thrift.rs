//! Thrifty replication: only as many followers as a majority needs are sent each entry at once.
//!
//! A follower whose acknowledgement came after enough others *rests* for some milliseconds, and is
//! then sent all that it has missed in one message, for one sync. If one of the others has stalled
//! meanwhile, the rested follower's acknowledgement is needed again, and it takes that one's place.
//! So a stall costs commits one rest at most. To Raft a rest is only a slow message.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_placement::CouncilId;

use crate::raft::LogId;

pub(super) const REST: Duration = Duration::from_millis(10);

/// The last entry that each follower has acknowledged.
pub(super) struct Acknowledged {
    /// How many followers make a majority with the leader.
    needed: usize,
    last: BTreeMap<CouncilId, Option<LogId>>,
}

impl Acknowledged {
    pub fn among(members: u32) -> Acknowledged {
        Acknowledged { needed: members as usize / 2, last: BTreeMap::new() }
    }

    /// Notes an acknowledgement, and says whether a majority could do without it.
    pub fn is_spare(&mut self, follower: CouncilId, last: Option<LogId>) -> bool {
        self.last.insert(follower, last);
        self.last.values().filter(|other| **other >= last).count() > self.needed
    }
}
