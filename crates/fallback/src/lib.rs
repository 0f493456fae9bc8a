//! Keeps the two copies of each slice equal, and keeps the slice in service when one of them fails.
//!
//! A slice is a [`Machine`] driven by one ordered log. The acting primary appends to the log through its
//! [`SliceCopy`], and an entry *counts* once it is durable on every current copy and on a witness. An entry
//! that has counted is never lost, and no copy answers anything unless the council names it as current.
//!
//! | to follow | read |
//! | --- | --- |
//! | an entry, until it counts | `access`, `copy`, `tenure`, `sending`, `receiving`, `witness`, `log` |
//! | a failover | `health`, `failover`, `steward`, `missed_changes`; `drain` for a planned one |
//! | the loss of the last current copy | `third_copy`, `third_worker`, then `takeover` and `truncation`; `salvage` |
//! | a worker's return | `recovery`, then `catch_up` and `backlog`, or `claim` if no current copy is left |
//! | a file | `transfer`, `files` |
//! | the disk being freed | `housekeeping`, `checkpoint` |

mod access;
mod backlog;
mod catch_up;
mod checkpoint;
mod claim;
mod compare;
mod copy;
mod disk_space;
mod drain;
mod durable;
mod entry;
mod error;
mod failover;
mod files;
pub mod fuzzing;
mod health;
mod housekeeping;
mod lateness;
mod levelling;
mod log;
mod machine;
mod messages;
mod missed_changes;
mod node;
mod receiving;
mod recovery;
mod requests;
mod rhythm;
mod salvage;
mod scrub;
mod sending;
mod settings;
mod start;
mod status;
mod steward;
mod stream;
mod takeover;
mod tenure;
mod third_copy;
mod third_worker;
mod transfer;
mod truncation;
mod witness;

pub use access::{Locked, Primary, Ticket};
pub use compare::Comparison;
pub use copy::SliceCopy;
pub use error::{
    CompareError, DiskFull, DrainError, FileError, NotCurrent, NotPrimary, SalvageError, StartError,
};
pub use files::Pinned;
pub use machine::{FilePath, Machine, MachineError, Role, directory_of};
pub use salvage::Assessment;
pub use settings::Settings;
pub use start::Fallback;
pub use status::{Progress, Status};
