//! The rows of one copy of a slice: recent rows, segments and the undo journal.
//!
//! A table's rows lie in *parts*: runs of recent rows in memory, and immutable segments on disk. A version
//! of a row is written once, at an address (part, position), and never overwritten. Changing a row appends a
//! new version and notes the address of the old one, its *before-image*, in the transaction's undo journal.
//! Commit, rollback, snapshot reads and the check at commit are all arithmetic on those sets of addresses.
//!
//! Two rules shape the interface:
//!
//! - State changes only by [`SliceRows::apply`], which is deterministic and cannot fail. The acting primary
//!   does the thinking beforehand ([`SliceRows::plan`], [`SliceRows::finish`]) and both copies apply the
//!   resulting [`Change`].
//! - Methods of [`SliceRows`] run under the slice's lock and never touch the disk. Whatever may is a method
//!   of a value that outlives the lock: [`Lookup::fetch`], [`Write::bulk`], [`Write::fetch`], [`Job::run`]
//!   and everything on a [`TableView`].
//!
//! There is no log here, and no locks, prepares or decisions. `docs/design/storage.md` gives the tour.

mod change;
mod column;
mod error;
mod file;
mod journal;
mod key;
mod maintenance;
mod part;
mod part_id;
mod parts;
mod read;
mod recent;
mod segment;
mod settings;
mod slice;
mod snapshot;
mod store;
mod tablet;
mod write;
mod zone_map;

pub use change::{Change, Rewritten, Written};
pub use error::{Result, StorageError};
pub use maintenance::{FinishedJob, Job, Maintenance};
pub use read::{PartIdentity, PartView, Scan, TableView, passing};
pub use segment::fuzzing;
pub use settings::Settings;
pub use slice::{SliceRows, TableSize, UndoSpace};
pub use snapshot::{Digest, StateSnapshot};
pub use store::Store;
pub use write::{Attempt, BulkAction, Current, Edit, Lookup, Planned, Write};
