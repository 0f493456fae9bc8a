//! PostgreSQL's dialect on DataFusion: its types, errors, wire formats, typing rules and functions.
//!
//! DataFusion optimises and executes; it does not decide what a statement means. [`parse`] turns text into
//! statements, and [`Planner`] binds a query's names and types by PostgreSQL's rules and emits a logical
//! plan in which every coercion is explicit. Wherever DataFusion's operator would answer differently, the
//! plan calls one of the functions that [`install`] registers, by name, on gateways and workers alike.
//! [`ColumnEncoder`] and [`ColumnDecoder`] carry values to and from the client.

#![allow(unused, clippy::todo)]

mod api;
mod error;
mod types;

pub use api::*;
pub use datafusion::sql::sqlparser::ast;
pub use error::{Result, SqlError, SqlState};
pub use types::{Element, SqlType};
