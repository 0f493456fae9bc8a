//! Queries: from an optimized logical plan to a stream of batches.

mod conditions;
mod table;

pub use conditions::filter_of;
pub use table::{StoredTable, reads};
