//! Why a read or a plan can fail. Applying a change cannot.

use std::io;

use arrow::error::ArrowError;
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::{Key, ValueError};

/// The result of a read, or of planning a write.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Why storage refused a request. No error leaves the stored state changed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// An insert met a row with the same key, either stored or earlier in the same write.
    #[error("a row with key {key:?} already exists")]
    DuplicateKey {
        /// The primary key of both rows.
        key: Key,
    },
    /// A write would overwrite a commit that its transaction has not seen.
    #[error("the row with key {key:?} was changed at {at}, after the snapshot")]
    ChangedSince {
        /// The primary key of the row.
        key: Key,
        /// The timestamp of the newest such commit.
        at: Timestamp,
    },
    /// Another transaction has an unresolved change to the row. The write can be planned again once
    /// that transaction has ended.
    #[error("the row with key {key:?} is being changed by transaction {by}")]
    Pending {
        /// The primary key of the row.
        key: Key,
        /// The transaction to wait for.
        by: TransactionId,
    },
    /// The history that the snapshot needs has been discarded.
    #[error("snapshot {snapshot} is too old: history is kept from {horizon}")]
    SnapshotTooOld {
        /// The snapshot that was asked for.
        snapshot: Timestamp,
        /// The oldest snapshot that can still be read.
        horizon: Timestamp,
    },
    /// A file is missing, is unreadable or fails a checksum. Once the other copy's file has been
    /// put in its place, the same call can be made again.
    #[error("file {path} is damaged: {problem}")]
    Damaged {
        /// The file to repair, relative to the worker's disk.
        path: String,
        /// What was wrong with it, for the log.
        problem: String,
    },
    /// The process lacks a descriptor or memory to read a file, which may well be intact.
    #[error("could not read file {path} just now: {source}")]
    Exhausted {
        /// The file, relative to the worker's disk.
        path: String,
        /// The system's error.
        source: io::Error,
    },
    /// A new segment could not be written, usually because the disk is full.
    #[error("could not write file {path}: {source}")]
    Unwritable {
        /// The file, which storage has tried to remove again.
        path: String,
        /// The disk's error.
        source: io::Error,
    },
    /// A read that was kept from the disk needs it. It can be made again with leave to.
    #[error("a piece of a segment is not in the cache")]
    NotCached,
    /// The bytes given to [`SliceRows::restore`](crate::SliceRows::restore) are not a valid state.
    #[error("a snapshot of a slice cannot be decoded: {0}")]
    Undecodable(#[from] understudy_formats::DecodeError),
    /// A limited [`Lookup`](crate::Lookup) found too many bytes.
    #[error(transparent)]
    FetchTooLarge(#[from] understudy_rows::FetchTooLarge),
    /// A row has the wrong number of values, or a value of the wrong type.
    #[error("rows do not fit their table: {0}")]
    Value(#[from] ValueError),
    /// A batch cannot be cast to the table's types, or cannot be encoded.
    #[error("rows do not fit their table: {0}")]
    Arrow(#[from] ArrowError),
}
