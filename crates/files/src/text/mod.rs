//! The formats of PostgreSQL's `COPY`: text, CSV and binary. Clients' streams use them too.
//!
//! Data is cut into blocks of whole rows, in UTF-8, by a [`BlockSplitter`]. Past the first bytes it
//! looks at nothing but line ends and quotes. The [`Fields`] of each block can then be read on any
//! thread.

mod blocks;
mod encoder;
mod fields;
mod header;
mod reader;
mod signatures;

use serde::{Deserialize, Serialize};
use understudy_values::{Format, Result, SqlError, SqlState};

pub use blocks::{BlockSplitter, Origin, TextBlock};
pub use encoder::Encoder;
pub use fields::{Field, Fields};
pub use header::Header;
pub use reader::{FileBlock, TextReader};
pub use understudy_functions::Encoding;

/// One of the formats of PostgreSQL's `COPY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

/// The options of a format. They have been checked, and have the format's defaults filled in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
    pub header: Header,
    pub encoding: Encoding,
    /// Lists of columns, in which `*` is every column.
    pub force_quote: Vec<String>,
    pub force_not_null: Vec<String>,
    pub force_null: Vec<String>,
}

impl CopyOptions {
    /// A format's defaults.
    pub fn of(format: CopyFormat) -> CopyOptions {
        CopyOptions {
            format,
            delimiter: if format == CopyFormat::Csv { b',' } else { b'\t' },
            quote: b'"',
            escape: b'"',
            null: if format == CopyFormat::Text { "\\N" } else { "" }.to_owned(),
            header: Header::Absent,
            encoding: Encoding::Utf8,
            force_quote: Vec::new(),
            force_not_null: Vec::new(),
            force_null: Vec::new(),
        }
    }
}

impl CopyFormat {
    /// How it writes each value.
    pub fn of_values(self) -> Format {
        if self == CopyFormat::Binary { Format::Binary } else { Format::Text }
    }
}

/// How binary data begins. Flags and the length of an extension follow, of four bytes each.
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// In the text format, each letter that may follow a backslash, and the byte that they stand for.
const ESCAPES: [(u8, u8); 6] =
    [(b'b', 8), (b'f', 12), (b'n', b'\n'), (b'r', b'\r'), (b't', b'\t'), (b'v', 11)];

/// `22P04`: the data does not follow its format.
pub fn malformed(message: impl Into<String>) -> SqlError {
    SqlState::BAD_COPY_FILE_FORMAT.error(message)
}

/// For each of the copied columns, whether an option such as `FORCE_QUOTE` names it.
pub fn named_by(option: &[String], columns: &[&str]) -> Result<Vec<bool>> {
    match option.iter().find(|name| *name != "*" && !columns.contains(&name.as_str())) {
        Some(name) => Err(SqlState::INVALID_COLUMN_REFERENCE
            .error(format!("column \"{name}\" is not referenced by COPY"))),
        None => Ok(columns
            .iter()
            .map(|column| option.iter().any(|name| name == "*" || name == column))
            .collect()),
    }
}
