//! The timestamp oracle's durable state: the range that the leader may issue from memory.
//!
//! A commit gets a timestamp above the whole range at the moment that its log entry is applied, and
//! a new range then opens above it. So no snapshot is ever later than a commit that is still on its
//! way through the log, and no reader waits for one.

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

/// Enough for seconds of snapshots while the log's disk stalls, and few enough that 64 bits last
/// for centuries.
pub(crate) const TIMESTAMP_RANGE_SIZE: u64 = 1 << 18;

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

    pub fn reopen(&mut self) {
        self.ceiling = self.floor + TIMESTAMP_RANGE_SIZE;
    }
}
