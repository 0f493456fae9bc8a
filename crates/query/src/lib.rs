//! Queries: from an optimized logical plan to a stream of batches.
#![allow(clippy::todo, unused)]

mod conditions;
mod engine;
mod table;

pub use conditions::filter_of;
pub use engine::*;
pub use table::{StoredTable, reads};
