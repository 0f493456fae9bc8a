//! What is replicated: a deterministic state machine, and the immutable files that it names.
//!
//! Two machines that start from one snapshot and apply the same entries must name the same files
//! and give the same digest. A machine may also keep state that is not replicated, such as queues
//! of waiting requests.

use understudy_formats::{Encoded, Stored};
use understudy_placement::SliceId;

/// The path of an immutable file, in [`directory_of`] its slice. A path is never used for other
/// contents.
pub type FilePath = String;

/// Where a slice's machine keeps its files. Whatever is in there and is not named or pinned gets
/// deleted.
pub fn directory_of(slice: SliceId) -> String {
    slice.to_string()
}

/// The slice in whose directory the file is.
pub(crate) fn slice_of_file(file: &str) -> Option<SliceId> {
    file.strip_prefix("slice-")?.split_once('/')?.0.parse().ok().map(SliceId)
}

/// What this process's copy of a slice may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Not known to be current: it serves nothing, and its machine may be replaced.
    Stale,
    /// Current, and following the acting primary. It serves snapshot reads.
    Standby,
    /// The acting primary.
    Acting,
}

/// Any error of a machine's. This crate only reports it.
pub type MachineError = Box<dyn std::error::Error + Send + Sync>;

/// The state of one slice. Both copies apply the same entries in the same order.
pub trait Machine: Sized + Send + 'static {
    /// What all the machines of one worker share, such as a cache.
    type Context: Send + Sync + 'static;
    /// One change to the state. It is logged and sent in its serialized form.
    type Entry: Stored + Send + 'static;
    /// The replicated state at one moment.
    type Snapshot: Send + 'static;

    /// The state before the first entry.
    fn new(context: &Self::Context, slice: SliceId) -> Self;

    /// Applies one entry, which may not be committed yet. It runs under the slice's lock, and must
    /// open no file, because a copy that is catching up fetches files afterwards.
    fn apply(&mut self, entry: Self::Entry);

    /// What replaying the entries since it was made, restored or checkpointed would cost, in steps
    /// of a few microseconds. A machine whose entries cost no more than their size can say nothing.
    fn replay_work(&self) -> u64 {
        0
    }

    /// Tells the machine that a checkpoint has saved so much of that work.
    fn forget_replay_work(&mut self, _work: u64) {}

    /// The files that `entry` adds to the state.
    fn files_of_entry(entry: &Self::Entry) -> Vec<FilePath>;

    /// The files that the state names, any that a reader may yet open, and any being written
    /// without a pin.
    fn files_in_use(&self) -> Vec<FilePath>;

    /// Captures the replicated state. It runs under the slice's lock, so it must be cheap.
    fn snapshot(&self) -> Self::Snapshot;

    /// The files that a copy must have in order to serve from `snapshot`.
    fn files_of_snapshot(snapshot: &Self::Snapshot) -> Vec<FilePath>;

    /// Serializes a snapshot, for a checkpoint or for the other copy. It runs without the lock, and
    /// may be slow.
    fn encode(snapshot: Self::Snapshot) -> Encoded;

    /// The inverse of [`encode`](Self::encode). Like [`apply`](Self::apply), it opens no file.
    fn restore(
        context: &Self::Context,
        slice: SliceId,
        encoded: Encoded,
    ) -> Result<Self, MachineError>;

    /// A hash of everything in the snapshot, the contents of its files included. Runs off the lock.
    fn digest(context: &Self::Context, snapshot: Self::Snapshot) -> Result<u64, MachineError>;

    /// Whether what is stored at `path` is `file`, whole and undamaged. Runs off the lock, and
    /// reads all of it. It fails if the disk does, which says nothing of the contents.
    fn is_intact(context: &Self::Context, file: &str, path: &str) -> std::io::Result<bool>;

    /// Tells the machine of its new role. It runs under the slice's lock, before anything is served
    /// in that role. A machine starts as stale.
    fn role_changed(&mut self, _role: Role) {}
}
