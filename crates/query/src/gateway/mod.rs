//! Seeing a query through, whatever happens to the workers.
//!
//! Every task reads one snapshot, which either copy of a slice can serve, so anything can be run again. There are
//! two levels at which that happens:
//!
//! - A task that talks only to the gateway, and of whose rows none has been used, is replaced by itself (`scatter`).
//! - Otherwise the whole query starts a new `attempt`, which avoids the lost worker. `delivery` makes sure that the
//!   client still gets each row once.
//!
//! If workers keep failing, new attempts might never catch up with the client. So from the third on, the gateway uses no
//! row of a task before it has them all. A failure then costs only the task that it struck.
//!
//! A task that writes is replaced by itself only if its rows can be undone apart from the others' (`redo`).

mod admission;
mod attempt;
mod cache_validation;
mod delivery;
mod direct;
mod engine;
mod explain;
mod fair_queue;
mod feedback;
mod query;
mod redo;
mod sizes;
mod staged;
mod wide;

use admission::Admission;
pub use admission::Queueing;
use attempt::Attempt;
use engine::Gateway;
pub use engine::{Engine, Reuse, Rows, WriteError};
use feedback::CardinalityFeedback;
use query::Query;
use sizes::Sizes;
