//! The storage engine: multi-version concurrency control (MVCC) over a log-structured column store.
//!
//! This crate holds the rows of one copy of one slice. It is synchronous and deterministic.
//!
//! # Versions and before-images
//!
//! A table's rows in one slice form a *tablet*, and a tablet consists of *parts*. A part is either
//! a *run* of recent rows in memory (a memtable) or an immutable *segment* on disk. Each version of
//! a row is written once, at an *address* that consists of a part and a position in it, and is
//! never overwritten.
//!
//! Changing a row appends the new version and records two addresses in the transaction's *undo
//! journal*: that of the new version, and that of the version it replaces, which is called its
//! *before-image*. The before-image itself is not copied, because it is still where it was.
//!
//! Each part has a *hidden set*: the positions that the newest committed state does not show. A new
//! version starts in that set. Commit takes the transaction's new versions out of it, puts the
//! before-images in, and keeps both sets in the part's *history* under the commit timestamp.
//! Rollback only forgets the journal. A reader at an older snapshot starts from the hidden set and
//! undoes the later commits, which a `timeline` gives it as a few sums.
//!
//! ```text
//!                        position 0    position 1    hidden    journal or history
//! committed at 10        (k, 'old')                  {}
//! T updates k            (k, 'old')    (k, 'new')    {1}       T:  created {1}, replaced {0}
//! T commits at 20        (k, 'old')    (k, 'new')    {0}       20: created {1}, replaced {0}
//! a reader at 15 undoes commit 20, and so hides      {1}
//! the horizon passes 20  garbage       (k, 'new')    {0}
//! ```
//!
//! The *horizon* is the oldest snapshot that may still be read. History behind it is discarded, and
//! compaction then reclaims the versions that only that history could show. Those that
//! `FOR SYSTEM_TIME AS OF` may still want go to the `archive`, which other readers never look at.
//!
//! A change that only adds to some columns of a row is journaled as the amounts, and gets its
//! version when it commits. Any number of transactions can therefore add to one row at once. The
//! `escrow` module explains that.
//!
//! # Invariants
//!
//! 1. A version is hidden from the moment that it is written until its transaction commits. No
//!    failure during a rollback can therefore expose it.
//! 2. A transaction creates a position at most once, and replaces it at most once.
//! 3. A commit replaces only versions that the committed state shows. Changes to one key therefore
//!    commit in the order in which they were made.
//! 4. A flush or a compaction changes the addresses of versions, and never what a reader sees.
//! 5. The id of a part and the name of a file are never reused.
//!
//! The `tablet` and `journal` modules assert the first three, the row count that the fourth
//! implies, and the order of part ids. The model test in `tests/model` checks what readers see.
//!
//! # Two rules for callers
//!
//! - The state changes only through [`SliceRows::apply`], which is deterministic and cannot fail.
//!   The acting primary makes every choice beforehand, in [`SliceRows::plan`] or
//!   [`SliceRows::finish`], and both copies apply the resulting [`Change`].
//! - The methods of [`SliceRows`] run under the slice's lock, so they never touch the disk.
//!   Whatever may read or write a file is a method of a value that outlives the lock:
//!   [`Lookup::fetch`], [`Write::bulk`], [`Write::fetch`], [`Job::run`], and everything on a
//!   [`TableView`].
//!
//! # What is left to others
//!
//! The write-ahead log, replication, and the syncing and deleting of files belong to the `fallback`
//! crate. Locks, two-phase commit and the choice of the horizon belong to `transaction`.
//! `docs/design/storage.md` gives the overview.

#![warn(missing_docs)]

mod agenda;
mod archive;
mod change;
mod column;
mod derived;
mod encoding;
mod error;
mod escrow;
mod file;
mod history;
mod history_usage;
mod interned;
mod journal;
mod key;
mod maintenance;
mod memory_usage;
mod old_formats;
mod part;
mod part_id;
mod parts;
mod read;
mod recent;
mod recent_export;
mod retired;
mod segment;
mod settings;
mod slice;
mod snapshot;
mod sorting;
mod store;
mod subjects;
mod tablet;
mod tablet_index;
mod temporary_usage;
mod timeline;
mod vectors;
mod write;
mod zone_map;

pub use change::{Change, Indexed, Rewritten, Written};
pub use encoding::{Integers, Lanes, Packed, Shape, StoredColumn};
pub use error::{Result, StorageError};
pub use history_usage::{HistoryPiece, HistoryWeight};
pub use maintenance::{DroppedColumns, Erasure, FinishedJob, Job, Maintenance};
pub use read::{
    Allowance, Chosen, Coded, Codes, Concatenator, Few, Lifetime, Narrow, PartIdentity, PartView,
    Scan, Seen, Selection, Selector, TableView, Versions, Zone, passing, sums_of_runs,
};
pub use recent_export::RecentVersions;
pub use segment::{fuzzing, write_as_parquet};
pub use settings::Settings;
pub use slice::{SliceRows, TableSize, UndoSpace};
pub use snapshot::{Digest, StateSnapshot};
pub use store::Store;
pub use vectors::{vectorized, with_vectors};
pub use write::{
    AddedColumn, Admission, Applicant, Applied, Attempt, BulkAction, Current, Edit, Lookup,
    Operation, Operations, Planned, Write,
};
pub use zone_map::{Extent, Extremes, bounds_of};
