//! `COPY`, from and to the client, as text, CSV or binary.
//!
//! Coming in, the stream is cut into [`blocks`] of whole rows, each block's [`fields`] are decoded
//! into columns on a thread of its own, and one task hands the batches, in order, to a bulk writer.
//! Only the cutting is serial, and it looks at nothing but line ends and quotes.

mod blocks;
mod fields;
mod inward;
mod outward;

use understudy_dialect::{Result, SqlError, SqlState};

pub use inward::CopyIn;
pub use outward::CopyOut;

/// How binary data begins. Flags and the length of an extension follow, of four bytes each.
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// In the text format, each letter that may follow a backslash, and the byte that they stand for.
const ESCAPES: [(u8, u8); 6] =
    [(b'b', 8), (b'f', 12), (b'n', b'\n'), (b'r', b'\r'), (b't', b'\t'), (b'v', 11)];

fn malformed(message: impl Into<String>) -> SqlError {
    SqlState::BAD_COPY_FILE_FORMAT.error(message)
}

/// For each of the copied columns, whether an option such as `FORCE_QUOTE` names it.
fn named_by(option: &[String], columns: &[&str]) -> Result<Vec<bool>> {
    match option.iter().find(|name| *name != "*" && !columns.contains(&name.as_str())) {
        Some(name) => Err(SqlState::INVALID_COLUMN_REFERENCE
            .error(format!("column \"{name}\" is not referenced by COPY"))),
        None => Ok(columns
            .iter()
            .map(|column| option.iter().any(|name| name == "*" || name == column))
            .collect()),
    }
}
