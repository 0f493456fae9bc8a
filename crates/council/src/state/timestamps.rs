//! The timestamp oracle's durable state: the range that the leader may issue from memory.
//!
//! A commit gets a timestamp above the whole range at the moment that its log entry is applied, and
//! a new range then opens above it. So no snapshot is ever later than a commit that is still on its
//! way through the log, and no reader waits for one.

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

/// Enough for seconds of snapshots while the log's disk stalls, and few enough that 64 bits last
/// for centuries.
pub(super) const TIMESTAMP_RANGE_SIZE: u64 = 1 << 18;
/// For timestamps that carry the [clock](super::chronology). A range then stands for 32 µs, which
/// the next entry would have to wait for, if any log were that fast.
pub(super) const TIMED_RANGE_SIZE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TimestampRange {
    /// The last timestamp that the log gave out. The range begins after it.
    pub floor: u64,
    /// No timestamp above this has been issued.
    pub ceiling: u64,
}

impl TimestampRange {
    /// A timestamp above all that any leader can have issued. It leaves the range empty.
    pub fn stamp(&mut self) -> Timestamp {
        self.ceiling += 1;
        self.floor = self.ceiling;
        Timestamp(self.floor)
    }

    /// Makes the next stamp at least `first`.
    pub fn skip_to(&mut self, first: Timestamp) {
        self.ceiling = self.ceiling.max(first.0.saturating_sub(1));
    }

    /// Ends a log entry that began with the range `before`. That goes on, unless the entry has
    /// issued a stamp.
    pub fn reopen(&mut self, before: TimestampRange, size: u64) {
        let goes_on = self.floor == before.floor && before.ceiling > before.floor;
        self.ceiling = if goes_on { before.ceiling } else { self.floor + size };
    }

    pub fn middle(&self) -> u64 {
        self.floor.midpoint(self.ceiling)
    }
}
