//! Distributed query execution: from an optimized logical plan to a stream of batches.
//!
//! DataFusion's operators do the computing. This crate decides where they run, carries rows between
//! them, and keeps a query alive while workers fail. A gateway calls [`Engine`], and each worker
//! calls [`serve`].
//!
//! A plan is cut into *fragments* wherever rows must move between nodes. A fragment runs as several
//! *tasks* at once, each on one worker and over slices of which that worker holds a copy. One try
//! at planning and running a query is an *attempt*.
//!
//! # The path of one query
//!
//! 1. [`Engine::run`] starts the query, in the priority pool for short work or on the caller's
//!    own thread.
//! 2. `gateway/query.rs` starts an attempt, and `planner` turns the logical plan into fragments,
//!    or fills in those of an earlier run.
//! 3. `gateway/attempt.rs` waits for admission, and runs the top of the plan on the gateway. Each
//!    `Gather` operator at its leaves stands for a fragment.
//! 4. `gateway/direct.rs` routes that fragment's tasks, and `dispatch/scatter.rs` sends them.
//!    Where rows are few, `gateway/pushback.rs` only asks for them, and runs the fragment itself.
//! 5. Otherwise `worker` decodes each task's plan and runs it. `operators/scan.rs` reads the
//!    slices, and the reply is the first page of rows.
//! 6. `gateway/delivery.rs` passes the result to the client.
//!
//! # Layers
//!
//! Each layer uses only those below it in this list.
//!
//! - `gateway` and `worker` are the two halves of execution. Neither imports the other.
//! - `planner` orders joins and cuts plans into fragments.
//! - `operators` holds the plan nodes that this crate adds to DataFusion's.
//! - `exchange` carries rows from the tasks of one stage to those of another.
//! - `dispatch` starts tasks on other workers, and `task_registry` tracks those that run on this
//!   one.
//! - `node` holds what all queries share on one gateway or worker.
//! - `transport` has the messages and the failure detector, `pools` the threads, and `memory`,
//!   `spill`, `spool` and `deposit` the space.

mod batches;
mod deposit;
mod dispatch;
mod environment;
mod exchange;
mod failure;
pub mod fuzzing;
mod gateway;
mod label_index;
mod memory;
mod node;
mod operators;
mod planner;
mod pools;
mod row_functions;
mod row_index;
mod spill;
mod spool;
mod task_registry;
#[cfg(test)]
mod tests;
mod transport;
mod worker;

pub use gateway::{
    Edge, Engine, Explanation, MessageTurn, Queueing, Reuse, Rows, Step, Usage, WriteError,
    milliseconds,
};
pub use memory::Setbacks;
pub use node::Settings;
pub use operators::{Output, exported_files, exporting};
pub use planner::{
    BoundPlan, GenericPlan, IncrementalView, StoredTable, Tuning, Views, filter_of, reads,
};
pub use row_functions::{new_row_id, require, required_value, row_ids};
pub use spill::KeptOnDisk;
pub use spool::Spool;
pub use understudy_budget::UserId;
pub use worker::{Serving, serve};
