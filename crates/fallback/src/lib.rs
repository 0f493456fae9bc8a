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

mod catch_up;
mod copy;
mod durable;
mod entry;
mod error;
mod failover;
mod files;
pub mod fuzzing;
mod housekeeping;
mod last_copy;
mod log;
mod machine;
mod messages;
mod missed_changes;
mod node;
mod recovery;
mod replication;
mod service;
mod settings;
mod third_worker;
mod witness;

pub use copy::SliceCopy;
pub use copy::access::{Locked, Primary, Ticket};
pub use copy::file_set::Pinned;
pub use error::{
    CompareError, DiskFull, DrainError, FileError, NotCurrent, NotPrimary, SalvageError, StartError,
};
pub use failover::full_disk::fail_over_from;
pub use files::compare::{Comparison, compare};
pub use files::sweep::unswept_files;
pub use files::transfer::{repair, room_for, ship};
pub use last_copy::salvage::{Assessment, assess, salvage};
pub use machine::{FilePath, Machine, MachineError, Role, directory_of};
pub use service::Fallback;
pub use service::status::{Progress, Status};
pub use settings::Settings;
