//! The ways in which a copy declines.

use std::io;

use understudy_council::CouncilError;
use understudy_placement::{SliceId, WorkerId};

use crate::machine::FilePath;

/// The caller should ask again under a newer map. An entry that was being awaited may still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this worker is not the acting primary of {0}")]
pub struct NotPrimary(pub SliceId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this worker's copy of {0} is not known to be current")]
pub struct NotCurrent(pub SliceId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the disk of {0} is full")]
pub struct DiskFull(pub WorkerId);

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error(transparent)]
    DiskFull(#[from] DiskFull),
    #[error("cannot read or write {path}: {source}")]
    Disk { path: FilePath, source: io::Error },
    #[error("cannot get {path} from {peer}: {reason}")]
    Peer { path: FilePath, peer: WorkerId, reason: String },
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot recover the log: {0}")]
    Disk(#[from] io::Error),
    #[error("this directory cannot be used: {0}")]
    Foreign(String),
}

#[derive(Debug, thiserror::Error)]
pub enum DrainError {
    #[error("it has the only current copy of {slice}, which it shares with {peer}")]
    LastCopy { slice: SliceId, peer: WorkerId },
    #[error("its peers have not taken over, as happens when the council has no majority")]
    NotRelieved,
    #[error("it is being drained already")]
    Underway,
}

/// Why a copy was not assessed or salvaged. Nothing has been lost.
#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    #[error("the worker holds no copy of the slice")]
    NoCopy,
    #[error("the slice has changed since it was assessed, and may have recovered by itself")]
    Changed,
    #[error(transparent)]
    Council(#[from] CouncilError),
}

#[derive(Debug, thiserror::Error)]
pub enum CompareError {
    #[error(transparent)]
    NotPrimary(#[from] NotPrimary),
    #[error("{0} has only one current copy")]
    OneCopy(SliceId),
    #[error("the copy on {worker} could not be read: {reason}")]
    Unreadable { worker: WorkerId, reason: String },
}
