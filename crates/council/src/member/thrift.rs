//! Thrifty replication: only as many followers as a majority needs are sent each entry at once.
//!
//! A follower whose acknowledgement came after enough others *rests* for some milliseconds, and is
//! then sent all that it has missed in one message, for one sync. If one of the others has stalled
//! meanwhile, the rested follower's acknowledgement is needed again, and it takes that one's place.
//! So a stall costs commits one rest at most. To Raft a rest is only a slow message.
//!
//! Where rounds are long, nobody rests. Few appends then fit in a second, so little would be saved,
//! and such rounds vary so much that the follower which is needed keeps changing.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_placement::CouncilId;

use crate::raft::LogId;

pub(super) const REST: Duration = Duration::from_millis(10);
/// For an append to another machine, with its sync.
const LONG_ROUND: Duration = Duration::from_millis(2);

/// The last entry that each follower has acknowledged.
pub(super) struct Acknowledged {
    /// How many followers make a majority with the leader.
    needed: usize,
    last: BTreeMap<CouncilId, Option<LogId>>,
    /// The last acknowledgement that a majority needed was slow to come.
    are_rounds_long: bool,
}

impl Acknowledged {
    pub fn among(members: u32) -> Acknowledged {
        Acknowledged { needed: members as usize / 2, last: BTreeMap::new(), are_rounds_long: false }
    }

    /// Notes an acknowledgement, and says whether its follower is to rest. `round` is the time that
    /// it took, if it came from another machine.
    pub fn is_spare(
        &mut self,
        follower: CouncilId,
        last: Option<LogId>,
        round: Option<Duration>,
    ) -> bool {
        self.last.insert(follower, last);
        let is_needed = self.last.values().filter(|other| **other >= last).count() <= self.needed;
        if is_needed {
            self.are_rounds_long = round.is_some_and(|it| it >= LONG_ROUND);
        }
        !is_needed && !self.are_rounds_long
    }
}
