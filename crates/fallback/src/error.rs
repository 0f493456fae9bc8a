//! The errors that this crate returns.

use std::io;

use understudy_council::CouncilError;
use understudy_placement::{SliceId, WorkerId};

use crate::machine::FilePath;

/// The copy is not the acting primary, so the caller should ask again under newer roles. An entry
/// that was being awaited may still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this worker is not the acting primary of {0}")]
pub struct NotPrimary(pub SliceId);

/// The copy is stale, or has not heard of the caller's epoch. The caller should try the other copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this worker's copy of {0} is not known to be current")]
pub struct NotCurrent(pub SliceId);

/// This worker's disk has too little room for new writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the disk of {0} is full")]
pub struct DiskFull(pub WorkerId);

/// Why a file could not be made durable, shipped or repaired.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// One of the two disks has no room for the file.
    #[error(transparent)]
    DiskFull(#[from] DiskFull),
    /// This worker's disk failed for another reason than lack of room.
    #[error("cannot read or write {path}: {source}")]
    Disk {
        /// The file that could not be used.
        path: FilePath,
        /// What the operating system reported.
        source: io::Error,
    },
    /// The file could not be moved between this worker and another.
    #[error("cannot get {path} from {peer}: {reason}")]
    Peer {
        /// The file that was being moved.
        path: FilePath,
        /// The worker at the other end.
        peer: WorkerId,
        /// What went wrong, in words for the log.
        reason: String,
    },
    /// The council could not say whether the files must be set aside.
    #[error(transparent)]
    Council(#[from] CouncilError),
}

/// Why a worker cannot start. Damaged data is not a reason, since the other copy makes it good.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The directory could not be read or written at all.
    #[error("cannot recover the log: {0}")]
    Disk(#[from] io::Error),
    /// The directory belongs to another worker, another system or another version of the format.
    #[error("this directory cannot be used: {0}")]
    Foreign(String),
}

/// Why a worker could not give up its copies.
#[derive(Debug, thiserror::Error)]
pub enum DrainError {
    /// Stopping the worker would take a slice out of service.
    #[error("it has the only current copy of {slice}, which it shares with {peer}")]
    LastCopy {
        /// The first such slice.
        slice: SliceId,
        /// The worker that must catch up first.
        peer: WorkerId,
    },
    /// The worker's copy is stale, but the slice can come back only from it.
    #[error("{slice} needs its copy, since {peer}, which has the only current one, is not serving")]
    PeerIsLost {
        /// The first such slice.
        slice: SliceId,
        /// The worker that had the only current copy.
        peer: WorkerId,
    },
    /// The worker's record, which it keeps as a third worker, may be the only one of some commits.
    #[error(
        "{slice} may need the commits that it keeps as a third worker, since {survivor}, which has \
         the only current copy, is not serving"
    )]
    SurvivorIsLost {
        /// The first such slice.
        slice: SliceId,
        /// The worker that had the only current copy.
        survivor: WorkerId,
    },
    /// The worker's record is the second copy of some commits.
    #[error("no other worker has yet fetched the commits to {0} that it keeps as a third worker")]
    RecordNotRelieved(SliceId),
    /// The worker still had current copies when the time ran out.
    #[error("its peers have not taken over, as happens when the council has no majority")]
    NotRelieved,
    /// Another drain of this worker has started and not failed.
    #[error("it is being drained already")]
    Underway,
}

/// Why a copy was not assessed or salvaged. Nothing has been lost.
#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    /// The files that may hold lost rows cannot be set aside.
    #[error("{0}")]
    Disk(String),
    /// The layout puts neither copy of the slice on this worker.
    #[error("the worker holds no copy of the slice")]
    NoCopy,
    /// The epoch or the copy is no longer as it was, so the operator must assess it again.
    #[error("the slice has changed since it was assessed, and may have recovered by itself")]
    Changed,
    /// The council, which knows part of the evidence, could not be asked.
    #[error(transparent)]
    Council(#[from] CouncilError),
}

/// Why two copies could not be compared. It does not mean that they differ.
#[derive(Debug, thiserror::Error)]
pub enum CompareError {
    /// Only the acting primary can start a comparison.
    #[error(transparent)]
    NotPrimary(#[from] NotPrimary),
    /// There is no standby to compare with.
    #[error("{0} has only one current copy")]
    OneCopy(SliceId),
    /// One copy could not be digested, or had damaged files.
    #[error("the copy on {worker} could not be read: {reason}")]
    Unreadable {
        /// The worker whose copy gave no digest.
        worker: WorkerId,
        /// What went wrong, in words for the operator.
        reason: String,
    },
}
