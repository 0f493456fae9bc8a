//! Single values of the types whose arithmetic or text is PostgreSQL's own. Nothing here knows of
//! plans.

pub mod calendar;
mod calendar_fields;
pub mod calendar_input;
pub mod calendar_text;
pub mod decimal;
pub mod foreign;
pub mod interval;
pub mod interval_input;
pub mod json;
pub mod json_edits;
pub mod numeric;
mod numeric_bytes;
mod numeric_math;
pub mod precision;
pub mod primitive;
pub mod uuid;
pub mod zone;
