//! The query engine: from an optimized logical plan to a stream of batches.
//!
//! A gateway calls [`Engine`], and each worker calls [`serve`]. They join the three crates beneath:
//! [`understudy_planner`] decides what runs where, [`understudy_operators`] computes, and
//! [`understudy_dispatch`] carries tasks and rows. This crate admits a query, and keeps it alive
//! while workers fail.
//!
//! A plan is cut into *fragments* wherever rows must move between nodes. A fragment runs as several
//! *tasks* at once, each on one worker and over slices of which that worker holds a copy. One try
//! at planning and running a query is an *attempt*.
//!
//! # The path of one query
//!
//! 1. [`Engine::run`] starts the query, in the priority pool for short work or on the caller's
//!    own thread.
//! 2. `gateway/query.rs` starts an attempt, and the planner turns the logical plan into fragments,
//!    or fills in those of an earlier run.
//! 3. `gateway/attempt.rs` waits for admission, and runs the top of the plan on the gateway. Each
//!    `Gather` operator at its leaves stands for a fragment.
//! 4. `gateway/direct.rs` routes that fragment's tasks, and dispatch's `Scatter` sends them.
//!    Where rows are few, `gateway/pushback.rs` only asks for them, and runs the fragment itself.
//! 5. Otherwise `worker` decodes each task's plan and runs it. The `Scan` operator reads the
//!    slices, and the reply is the first page of rows.
//! 6. `gateway/delivery.rs` passes the result to the client.
//!
//! `gateway` and `worker` are the two halves of execution. Neither imports the other.

pub mod fuzzing;
mod gateway;
#[cfg(test)]
mod tests;
mod worker;

pub use gateway::{
    Edge, Engine, Explanation, MessageTurn, Queueing, Reuse, Rows, Sharing, Step, Usage,
    WriteError, milliseconds,
};
pub use understudy_budget::UserId;
pub use understudy_dispatch::{KeptOnDisk, Setbacks, Settings, Spool};
pub use understudy_operators::{
    Output, exported_files, exporting, new_row_id, require, required_value, row_ids,
};
pub use understudy_planner::{
    BoundPlan, GenericPlan, IncrementalView, StoredTable, Tuning, Views, filter_of, reads,
};
pub use worker::{Executor, Serving, serve};
