//! Flushes and compactions. They are one operation: read some parts, and write what is still needed of them
//! as sorted segments. [`Maintenance`] picks the parts and a [`Job`] rewrites them.

mod job;
mod policy;

pub use job::{FinishedJob, Job};
pub use policy::Maintenance;
