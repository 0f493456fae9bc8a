//! Why a read or a plan can fail. Applying a change cannot.

use std::io;

use arrow::error::ArrowError;
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::{Key, ValueError};

pub type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("a row with key {key:?} already exists")]
    DuplicateKey { key: Key },
    #[error("the row with key {key:?} was changed at {at}, after the snapshot")]
    ChangedSince { key: Key, at: Timestamp },
    #[error("the row with key {key:?} is being changed by transaction {by}")]
    Pending { key: Key, by: TransactionId },
    #[error("snapshot {snapshot} is too old: history is kept from {horizon}")]
    SnapshotTooOld { snapshot: Timestamp, horizon: Timestamp },
    /// The file is missing, unreadable or fails a checksum. Once it has been replaced by the other copy's,
    /// the same call can be made again.
    #[error("file {path} is damaged: {problem}")]
    Damaged { path: String, problem: String },
    #[error("could not write file {path}: {source}")]
    Unwritable { path: String, source: io::Error },
    #[error("a snapshot of a slice cannot be decoded: {0}")]
    Undecodable(#[from] postcard::Error),
    #[error("rows do not fit their table: {0}")]
    Value(#[from] ValueError),
    #[error("rows do not fit their table: {0}")]
    Arrow(#[from] ArrowError),
}
