//! The first bytes of files that are not text, by which a refusal can say what they are.
//!
//! Left to the decoder, such a file may pass for a header with no rows after it. That is likeliest
//! through psql, which drops the rest of each line from its first zero byte. So no signature here
//! relies on a zero, except to tell UTF-32 from UTF-16.

use understudy_values::{Result, SqlState};

pub(super) const GZIP: &[u8] = b"\x1f\x8b";
pub(super) const ZSTD: &[u8] = b"\x28\xb5\x2f\xfd";

const UNPACK: &str = "Unpack it first. A workbook must be saved as CSV.";
const DECOMPRESS: &str = "Decompress it first, or let the server read the file.";
const CONVERT: &str = "Save it as UTF-8.";

/// Each signature, what it stands for, and what to do about that.
const NOT_TEXT: [(&[u8], &str, &str); 14] = [
    (GZIP, "compressed with gzip", DECOMPRESS),
    (ZSTD, "compressed with zstd", DECOMPRESS),
    (b"BZh91AY&SY", "compressed with bzip2", UNPACK),
    (b"\xfd7zXZ", "compressed with xz", UNPACK),
    (b"\x04\x22\x4d\x18", "compressed with LZ4", UNPACK),
    (b"PK\x03\x04", "a zip archive or a workbook", UNPACK),
    (b"PK\x05\x06", "a zip archive", UNPACK),
    (b"7z\xbc\xaf\x27\x1c", "a 7z archive", UNPACK),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook", "Save it as CSV."),
    (b"PAR1\x15", "in the Parquet format", "Let the server read the file, with FORMAT parquet."),
    (b"PGCOPY\n\xff", "in the binary format of COPY", "Use FORMAT binary."),
    (b"\xff\xfe\0\0", "in UTF-32", CONVERT),
    (b"\0\0\xfe\xff", "in UTF-32", CONVERT),
    (b"Obj\x01", "in the Avro format", "Save it as CSV or Parquet."),
];

/// Fails if data that begins so is known not to be text.
pub(super) fn ensure_text(start: &[u8]) -> Result<()> {
    match NOT_TEXT.iter().find(|(signature, ..)| start.starts_with(signature)) {
        Some((_, what, hint)) => Err(SqlState::CHARACTER_NOT_IN_REPERTOIRE
            .error(format!("the data is {what}"))
            .with_hint(*hint)),
        None => Ok(()),
    }
}
