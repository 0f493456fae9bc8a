//! The types of stored data, which every layer shares.
//!
//! - A [`TableShape`] is a table's physical schema: all that a worker needs to know about it.
//! - A [`Value`] is one value, for the paths that handle a few rows. Bulk paths use Arrow arrays,
//!   and [`array_of`] and [`value_at`] convert between the two.
//! - A [`Filter`] is a predicate simple enough to be evaluated without the query engine.

mod arrays;
mod checked;
mod comparison;
mod fetch_limit;
mod filter;
mod shape;
mod value;

pub use arrays::{ValueError, array_of, batch_of, rows_of, split_batch, value_at};
pub use comparison::Comparison;
pub use fetch_limit::{AS_MEMORY_ALLOWS, FetchTooLarge, FetchedBytes, MAX_FETCHED_BYTES};
pub use filter::{Condition, Filter, Test};
pub use shape::{Column, ColumnId, ColumnType, Spread, TableId, TableShape};
pub use value::{Float, Interval, Key, Row, Value};
