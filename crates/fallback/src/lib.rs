//! Keeps the two copies of each slice equal, and keeps the slice in service when one of them fails.

#![allow(clippy::todo, unused_variables, dead_code)]

mod error;
mod machine;

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use understudy_host::Host;
use understudy_placement::{Epoch, Incarnation, Layout, Position, SliceId};

pub use error::{CompareError, DiskFull, FileError, NotCurrent, NotPrimary, StartError};
pub use machine::{FilePath, Machine, MachineError, Role, directory_of};

#[derive(Clone, Debug)]
pub struct Settings {
    /// Disk that one worker may spend on what its absent peers have missed.
    pub missed_change_budget: u64,
    /// The log is trimmed by checkpoints once it holds about this much.
    pub log_bytes: u64,
    /// A peer that answers nothing for this long is reported to the council.
    pub silence: Duration,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { missed_change_budget: 1 << 30, log_bytes: 128 << 20, silence: Duration::from_secs(1) }
    }
}

/// One worker's copies of its slices. Clones share everything.
pub struct Fallback<M: Machine>(PhantomData<fn() -> M>);

impl<M: Machine> Clone for Fallback<M> {
    fn clone(&self) -> Self {
        todo!()
    }
}

impl<M: Machine> Fallback<M> {
    /// Recovers every copy from the disk, and serves `Ping`, `Replication` and `Transfer`. The copies are
    /// stale on return, and become current by themselves. `incarnation` is what the council's `register` gave.
    pub async fn start(
        host: Host,
        council: impl Send, // understudy_council::Client
        incarnation: Incarnation,
        layout: Arc<Layout>,
        settings: Settings,
        context: Arc<M::Context>,
    ) -> Result<Fallback<M>, StartError> {
        todo!()
    }

    /// `None` if the layout gives this worker no copy of the slice.
    pub fn copy(&self, slice: SliceId) -> Option<&Arc<SliceCopy<M>>> {
        todo!()
    }

    pub fn copies(&self) -> impl Iterator<Item = &Arc<SliceCopy<M>>> {
        std::iter::empty()
    }

    pub fn status(&self) -> Status {
        todo!()
    }
}

/// Names an appended entry, and with it all earlier ones, to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// This worker's copy of one slice: its machine and its log, under one lock.
pub struct SliceCopy<M: Machine>(PhantomData<fn() -> M>);

impl<M: Machine> SliceCopy<M> {
    pub fn slice(&self) -> SliceId {
        todo!()
    }

    /// Follows the copy's role. [`Machine::role_changed`] hears of the same changes under the lock.
    pub fn role(&self) -> watch::Receiver<Role> {
        todo!()
    }

    /// Waits, briefly, until this copy has heard of `epoch` and any change of roles under way is over. A
    /// request may know of a failover before the worker does. Returns at once in the usual case.
    pub async fn reach(&self, epoch: Epoch) {
        todo!()
    }

    /// Locks the copy, if it is current in `epoch` or a later one.
    pub fn current(&self, epoch: Epoch) -> Result<Locked<'_, M>, NotCurrent> {
        todo!()
    }

    /// Locks the copy, if it is the acting primary in `epoch` or a later one.
    pub fn primary(&self, epoch: Epoch) -> Result<Primary<'_, M>, NotPrimary> {
        todo!()
    }

    /// Locks the copy whatever its role: for statistics and housekeeping, never for an answer.
    pub fn inspect(&self) -> Locked<'_, M> {
        todo!()
    }

    /// Waits until the standby holds the entry in memory, so that it outlives the loss of either copy.
    pub async fn received(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        todo!()
    }

    /// Waits until the entry counts: it is durable on every current copy, and witnessed. Hurries a lazy entry.
    pub async fn counted(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        todo!()
    }

    /// Like [`counted`](Self::counted), but lets a lazy entry wait for a sync that happens anyway.
    pub async fn counted_eventually(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        todo!()
    }

    /// Proves that this copy was the acting primary at some moment after the call, and that all that it had
    /// applied before the call counts.
    pub async fn confirm(&self) -> Result<(), NotPrimary> {
        todo!()
    }

    /// To be awaited before taking on new writes, though not before finishing old ones. It waits while too
    /// much of the log has yet to count, and fails while a current copy's disk is nearly full.
    pub async fn room(&self) -> Result<(), DiskFull> {
        todo!()
    }

    /// Keeps files from being deleted. Pin a file before creating it, and until an entry has named it.
    pub fn pin(&self, files: Vec<FilePath>) -> Pinned {
        todo!()
    }

    /// Makes pinned, fully written files durable here and on the standby, so that an entry may name them.
    pub async fn ship(&self, files: &[FilePath]) -> Result<(), FileError> {
        todo!()
    }

    /// Replaces a damaged or missing file with the other copy's. It must then be opened anew.
    pub async fn repair(&self, file: &str) -> Result<(), FileError> {
        todo!()
    }

    /// On the acting primary: digests both copies at one position of the log.
    pub async fn compare(&self) -> Result<Comparison, CompareError> {
        todo!()
    }
}

/// A locked copy. Only state that is not replicated may be changed through it.
pub struct Locked<'c, M: Machine>(parking_lot::MutexGuard<'c, M>);

impl<M: Machine> Locked<'_, M> {
    pub fn role(&self) -> Role {
        todo!()
    }

    pub fn epoch(&self) -> Epoch {
        todo!()
    }

    /// The last entry that the machine has applied.
    pub fn position(&self) -> Position {
        todo!()
    }
}

impl<M: Machine> Deref for Locked<'_, M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.0
    }
}

impl<M: Machine> DerefMut for Locked<'_, M> {
    fn deref_mut(&mut self) -> &mut M {
        &mut self.0
    }
}

/// The locked acting primary: plan against the machine, then append.
pub struct Primary<'c, M: Machine>(parking_lot::MutexGuard<'c, M>);

impl<M: Machine> Primary<'_, M> {
    /// Logs the entry, applies it here, and sends it on its way to counting.
    pub fn append(&mut self, entry: M::Entry) -> Ticket {
        todo!()
    }

    /// Like [`append`](Self::append), but causes no sync of its own for some milliseconds.
    pub fn append_lazily(&mut self, entry: M::Entry) -> Ticket {
        todo!()
    }

    /// Covers everything applied so far: what a repeated request waits for.
    pub fn ticket(&self) -> Ticket {
        todo!()
    }

    pub fn epoch(&self) -> Epoch {
        todo!()
    }

    /// The last entry that the machine has applied.
    pub fn position(&self) -> Position {
        todo!()
    }
}

impl<M: Machine> Deref for Primary<'_, M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.0
    }
}

impl<M: Machine> DerefMut for Primary<'_, M> {
    fn deref_mut(&mut self) -> &mut M {
        &mut self.0
    }
}

/// Keeps files from being deleted until it is dropped.
pub struct Pinned(());

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    pub slice: SliceId,
    pub position: Position,
    pub acting_digest: u64,
    pub standby_digest: u64,
}

impl Comparison {
    pub fn agrees(&self) -> bool {
        self.acting_digest == self.standby_digest
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Every copy on this worker is current, so any peer may now die.
    pub serving: bool,
    pub copies: usize,
    pub current_copies: usize,
    pub acting_copies: usize,
    pub missed_change_bytes: u64,
    pub log_bytes: u64,
    /// Failovers in which this process survived its peer.
    pub failovers: u64,
    /// Present until the worker is serving.
    pub catch_up: Option<Progress>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub time_left: Option<Duration>,
}
