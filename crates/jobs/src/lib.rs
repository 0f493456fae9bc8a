//! Long jobs, which a gateway hands out to workers as tasks, and which outlive those workers.
//!
//! A job decides nothing about when to give up: that is [`understudy_host::Retry`]. Nor does it
//! know SQL. The `sql` crate gives it a transaction and tables, and decodes the rows of a load.

pub mod backup;
pub mod erasure;
pub mod export;
pub mod pieces;
mod rounds;
mod workers;

pub use rounds::{Rounds, TASKS_PER_WORKER};
use workers::council_failure;
pub use workers::{TRY_AGAIN, Workers, task_failure};
