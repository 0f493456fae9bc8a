//! The missed-change record: what a copy that writes alone keeps for its absent peer.
//!
//! The record is the slice's entries since the last one that both copies had made durable. They are
//! in the physical log already, synced with each commit, so keeping the record means not trimming
//! them. It needs no files: a returning copy replays the entries, and then fetches only the files
//! that its state still names.
//!
//! A third worker stores the record too, with its files, in case this copy is lost: see
//! `third_copy`.
//!
//! Past its budget the record is abandoned. That fails nothing: the peer takes a snapshot
//! instead, and again only the files that it lacks.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use understudy_host::probe;
use understudy_placement::Position;

/// Logged with every entry, so that it outlives a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissedChanges {
    /// The peer has the entries up to `after`. The later ones that were written alone come to
    /// `bytes`.
    Kept {
        after: Position,
        bytes: u64,
    },
    Abandoned,
}

/// Shared by the records of all of a worker's slices.
pub struct Budget {
    pub limit: u64,
    used: AtomicU64,
}

impl Budget {
    pub fn new(limit: u64, recovered: impl Iterator<Item = MissedChanges>) -> Budget {
        Budget { limit, used: AtomicU64::new(recovered.map(MissedChanges::bytes).sum()) }
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }
}

impl MissedChanges {
    pub fn nothing_after(position: Position) -> MissedChanges {
        MissedChanges::Kept { after: position, bytes: 0 }
    }

    /// The last position that the peer is known to have synced, unless the record is abandoned.
    pub fn base(self) -> Option<Position> {
        match self {
            MissedChanges::Kept { after, .. } => Some(after),
            MissedChanges::Abandoned => None,
        }
    }

    fn bytes(self) -> u64 {
        match self {
            MissedChanges::Kept { bytes, .. } => bytes,
            MissedChanges::Abandoned => 0,
        }
    }

    /// Notes an entry that the peer is missing.
    pub fn add(&mut self, entry_bytes: u64, budget: &Budget) {
        let MissedChanges::Kept { bytes, .. } = self else { return };
        let charge = |used| Some(used + entry_bytes).filter(|used| *used <= budget.limit);
        match budget.used.try_update(Relaxed, Relaxed, charge) {
            Ok(_) => *bytes += entry_bytes,
            Err(_) => self.abandon(budget),
        }
    }

    pub fn abandon(&mut self, budget: &Budget) {
        probe!("the missed-change record outgrows its budget");
        self.replace(MissedChanges::Abandoned, budget);
    }

    /// The peer is current, and has made the entries up to `position` durable.
    pub fn clear(&mut self, position: Position, budget: &Budget) {
        self.replace(MissedChanges::nothing_after(position), budget);
    }

    fn replace(&mut self, empty: MissedChanges, budget: &Budget) {
        let released = std::mem::replace(self, empty).bytes();
        if released > 0 {
            let used = budget.used.fetch_sub(released, Relaxed);
            assert!(used >= released, "a record releases more of the budget than it was charged");
        }
    }
}
