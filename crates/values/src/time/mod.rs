//! Dates, times, intervals and time zones.

pub mod calendar;
mod calendar_fields;
pub mod calendar_input;
pub mod calendar_text;
pub mod clock;
pub mod interval;
pub mod interval_input;
pub mod zone;
