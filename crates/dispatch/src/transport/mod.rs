//! How plans reach workers and rows come back, over the nodes' ordinary network.
//!
//! Rows are *pulled*, a page at a time, so a slow reader holds back its producers and nothing
//! queues without bound. The reply to a plan is its first page: for a short query that is the whole
//! conversation.

mod broadcast_cache;
mod census;
mod columns;
mod handout;
mod hedge_budget;
mod integers;
mod laggards;
mod machines;
mod pages;
mod peers;
pub mod plan_bytes;
mod protocol;
mod scanned;
mod stages;
mod tally;

pub(crate) use broadcast_cache::BroadcastCache;
pub use broadcast_cache::{BroadcastHash, CachedBroadcast};
pub(crate) use columns::{ColumnWriter, Run, read_runs};
pub(crate) use handout::{Handouts, Pinned};
pub(crate) use hedge_budget::HedgeBudget;
pub use machines::{Machines, WORKERS_PER_MACHINE};
pub use pages::{PAGE_BYTES, decode_batches, encode_batches, paginate};
pub(crate) use peers::Peers;
pub use peers::{ProbeTurn, answer_probe};
pub use protocol::*;
pub use scanned::ScannedRows;
pub use stages::*;
pub use tally::Tally;
