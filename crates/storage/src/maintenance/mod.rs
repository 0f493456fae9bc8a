//! Flushes and compactions, as in a log-structured merge tree.
//!
//! Both are the same operation: read some parts, and write the versions that are still needed as
//! sorted segments. [`Maintenance`] chooses the parts and a [`Job`] rewrites them. Only the acting
//! primary does either. The other copy receives the files and applies the same log record, so both
//! copies have the same parts. The files of a [tablet index](crate::tablet_index) are made in the
//! same way.

mod column_union;
mod erasing;
mod indexing;
mod job;
mod merging;
mod policy;
mod rewrite;

pub use erasing::{DroppedColumns, Erasure};
pub use job::{FinishedJob, Job};
pub use policy::Maintenance;
