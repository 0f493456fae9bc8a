//! PostgreSQL's types, values and errors: their arithmetic, their text and their wire formats.
//!
//! Nothing here knows of plans. [`ColumnEncoder`] and [`ColumnDecoder`] carry values to and from
//! the client.

mod compaction;
pub mod decimal;
pub mod error;
pub mod foreign;
pub mod json;
pub mod json_edits;
mod json_parts;
mod names;
pub mod numeric;
mod numeric_batch;
mod numeric_bytes;
mod numeric_math;
mod numeric_short;
#[cfg(test)]
mod numeric_tests;
mod numeric_uniform;
pub mod postgres_names;
pub mod precision;
pub mod primitive;
pub mod regexp;
mod sizes;
mod time;
pub mod types;
mod unknown_name;
pub mod uuid;
mod wire;

pub use compaction::compact_column;
pub use error::{Result, SqlError, SqlState, blame, checkpoint, reserve};
pub use foreign::admit_column;
pub use names::{MAX_NAME_BYTES, clip_name, identifier};
pub use numeric::Numeric;
pub use numeric_batch::NumericBatch;
pub use numeric_bytes::NumericColumn;
pub use postgres_names::{PostgresSetting, quote_identifier};
pub use precision::{round_column, round_microseconds};
pub use sizes::{VIEW_BYTES, held_bytes};
pub use time::zone::TimeZone;
pub use time::{calendar, calendar_input, calendar_text, clock, interval, interval_input, zone};
pub use types::{Element, SqlType};
pub use wire::{ColumnDecoder, ColumnEncoder, Format, decode, decode_value, display_value};

/// What the meaning of a statement or of a value's text depends on, besides the catalog.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Context {
    pub time_zone: TimeZone,
    /// Whether `03/04/2026` is the third of April, as under `DateStyle = DMY`.
    pub is_day_first: bool,
    /// When the transaction began, in microseconds since 1970: the value of `now()`.
    pub now: i64,
    /// When the statement began, likewise.
    pub statement_start: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ResultColumn {
    /// Not necessarily unique, so not always the name of the plan's field.
    pub name: String,
    pub sql_type: SqlType,
}
