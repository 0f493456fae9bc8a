//! The vocabulary of stored data, shared by every layer: column types, values, the shape of a table,
//! and the simple filters that storage can evaluate without a query engine.

mod arrays;
mod checked;
mod filter;
mod shape;
mod value;

pub use arrays::{ValueError, array_of, batch_of, rows_of, value_at};
pub use filter::{Condition, Filter, Test};
pub use shape::{Column, ColumnId, ColumnType, TableId, TableShape};
pub use value::{Float, Interval, Key, Row, Value};
