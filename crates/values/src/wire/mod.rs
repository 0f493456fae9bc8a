//! Values as they travel to and from clients, in PostgreSQL's text and binary formats.
//!
//! Casts to and from text use the same code, so a value reads and prints alike everywhere.

mod array;
mod decode;
mod encode;

pub use decode::{ColumnDecoder, decode, decode_value};
pub use encode::{ColumnEncoder, display_value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Format {
    Text,
    Binary,
}

/// What comes before the text of a `jsonb` in the binary format.
const JSONB_VERSION: u8 = 1;
