//! The gateway's half of execution: admission, retries, and exactly-once delivery of rows.
//!
//! Every task reads at one snapshot, which either copy of a slice can serve. So any read can be run
//! again elsewhere, without waiting for the council to evict a worker. That happens at two levels.
//!
//! - A task that talks only to the gateway, and none of whose rows has been used, is retried or
//!   hedged by itself. See [`understudy_dispatch::Scatter`].
//! - Otherwise `query` starts a new `attempt`, which avoids the failed worker. It does the same
//!   when memory runs out.
//!
//! The invariants:
//!
//! - All attempts at a query read at the same snapshot.
//! - The client gets each row exactly once, however many attempts it takes. See `delivery`.
//! - A task that writes runs again only after its rows have been undone. Where they can be told
//!   from other tasks' rows, `redo` undoes them alone. Otherwise the whole statement is undone.
//! - Dropping an attempt stops its tasks on every worker, even if no message reaches them.
//!
//! If workers kept failing, new attempts might never catch up with the client. So after two
//! failures the gateway uses no row of a task until it has them all, and a further failure costs
//! only that task. Tasks that exchange rows then do the same for each other. See `stages`.
//!
//! A query does not survive the loss of its gateway.

mod admission;
mod attempt;
mod costs;
mod crowd;
mod delivery;
mod demand;
mod direct;
mod engine;
mod explain;
mod feedback;
mod groups;
mod growth;
mod large_messages;
mod pushback;
mod query;
mod redo;
mod routing;
mod shared_slots;
mod sizes;
mod small_tables;
mod stages;
mod subplans;
mod timed_queue;
mod usage;

use admission::Admission;
pub use admission::{Queueing, Sharing};
use attempt::Attempt;
use engine::Gateway;
pub use engine::{Engine, Reuse, Rows, WriteError};
pub use explain::{Edge, Explanation, Step, milliseconds};
use feedback::CardinalityFeedback;
pub use large_messages::MessageTurn;
use query::Query;
use sizes::Sizes;
pub use usage::Usage;
