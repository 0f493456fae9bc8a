//! Queries: from an optimized logical plan to a stream of batches.
//!
//! A gateway's [`Engine`] takes a plan through these parts, and [`serve`] is the workers' half.
//!
//! - `planning` turns it into a tree of *fragments*. A fragment is a piece of the plan that several *tasks*
//!   run at once, each on one worker and over slices of which that worker holds a copy.
//! - `operators` are the nodes that this crate adds to DataFusion's: scans, the edges between fragments,
//!   and the sink of a bulk write.
//! - `running` routes the tasks and sees the query through failures. A fragment that needs nothing from other
//!   workers is sent straight to them; one that does runs as stages of `datafusion-distributed`.
//! - `transport` carries plans out and pages of rows back, and notices workers that have gone silent.
//! - `serving` runs tasks on a worker.
//!
//! On both sides all computing happens in `pools`, which keep short queries ahead of long ones, and within
//! the pool of `memory`.

mod batches;
mod dispatch;
mod failure;
pub mod fuzzing;
mod gateway;
mod memory;
mod node;
mod operators;
mod planner;
mod pools;
mod row_functions;
mod spill;
mod spool;
mod task_registry;
#[cfg(test)]
mod tests;
mod transport;
mod users;
mod worker;

pub use gateway::{Engine, Queueing, Reuse, Rows, WriteError};
pub use node::Settings;
pub use operators::Output;
pub use planner::{StoredTable, Tuning, filter_of, reads};
pub use row_functions::{new_row_id, require, required_value, row_ids};
pub use spool::Spool;
pub use users::UserId;
pub use worker::{Serving, serve};
