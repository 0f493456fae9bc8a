//! Primary-backup replication: keeps the two copies of each slice equal, and keeps the slice in
//! service when one of them fails.
//!
//! A slice is a deterministic [`Machine`] driven by one ordered log. This crate knows nothing of
//! rows or transactions. The council, which is a Raft group, gives out each slice's *roles*: an
//! acting primary, and either a standby or a third worker. Every change of roles starts a new
//! *epoch*. The acting primary appends to the log through its [`SliceCopy`], and each entry goes
//! through three stages:
//!
//! | the entry is | once |
//! | --- | --- |
//! | *received* | the standby holds it in memory |
//! | *replicated* | it is durable on every current copy |
//! | *committed* | it is replicated and, if there is no standby, durable on the third worker too |
//!
//! "Committed" always describes a log entry here, and never a transaction. A copy is *current* if
//! the roles name its process as the acting primary or the standby, and otherwise it is *stale*. A
//! process is known by its worker and its *incarnation*, a number that rises with each start, so a
//! copy is always stale after a restart.
//!
//! The crate promises that a committed entry outlives the loss of any one worker, and that a stale
//! copy answers nothing. If the caller then has the council *record* the entry's position, no copy
//! that lacks the entry is ever made current, whatever disks come back. None of this depends on a
//! clock or on failures being detected correctly.
//!
//! # Layers
//!
//! Each module uses only those in the rows below it, or later in its own row.
//!
//! | modules | what they do |
//! | --- | --- |
//! | `service` | starts everything, and answers other workers' requests |
//! | `purge` | rids the disk of all that the copies' present states do not need |
//! | `former_directory` | says when a directory that a worker has left may be deleted |
//! | `catch_up`, `last_copy` | make a stale copy current, with or without a current one to copy from |
//! | `failover` | asks the council to change a slice's roles |
//! | `replication` | sends and receives log entries |
//! | `housekeeping`, `recovery` | write checkpoints, trim the log, and read both after a restart |
//! | `third_worker`, `files` | store another worker's missed-change record; move and delete files |
//! | `stored_entries` | reads a slice's entries back from the write-ahead log |
//! | `copy` | one copy of one slice: its lock, and the state under that lock |
//! | `node` | what a worker's copies share, including its failure detector |
//! | `messages`, `log`, `third_copy` | the wire format, the write-ahead log, and what a third worker stores |
//! | `missed_changes`, `entry` and the rest | plain types |
//!
//! To follow one entry until it is committed, read `copy::access`, `copy::primary_state` and
//! `replication`, in that order.

#![warn(missing_docs)]

mod bad_sectors;
mod catch_up;
mod copy;
mod durable;
mod entry;
mod error;
mod failover;
mod files;
mod former_directory;
pub mod fuzzing;
mod housekeeping;
mod last_copy;
mod log;
mod machine;
mod messages;
mod missed_changes;
mod node;
mod old_formats;
mod purge;
mod recovery;
mod remains;
mod replication;
mod scrub;
mod service;
mod settings;
mod stored_entries;
mod sync_group;
mod third_copy;
mod third_worker;

pub use copy::SliceCopy;
pub use copy::access::{Locked, Primary, Ticket};
pub use copy::file_set::Pinned;
pub use error::{
    CompareError, DiskFull, DrainError, FileError, NotCurrent, NotPrimary, SalvageError, StartError,
};
pub use failover::full_disk::{fail_over_from, note_failed_write, room_on_other_copy};
pub use files::compare::{Comparison, compare};
pub use files::repair::{repair, repair_with_progress};
pub use files::seed::{FileCheck, SEED_PREFIX, Seeder, seed_folder};
pub use files::sweep::{SET_ASIDE, finish_setting_aside, unswept_files};
pub use files::transfer::{room_for, ship};
pub use former_directory::{Examination, FormerDirectory, Need};
pub use last_copy::salvage::{Assessment, Loss, assess, salvage};
pub use machine::{FilePath, Machine, MachineError, Role, directory_of};
pub use purge::Obstacle;
pub use remains::Remains;
pub use service::Fallback;
pub use service::status::{Progress, Status};
pub use settings::Settings;
pub use sync_group::{SyncGroup, SyncGroups};
