//! The first bytes of files that are not text, by which a refusal can say what they are.
//!
//! Left to the decoder, such a file may pass for a header with no rows after it. That is likeliest
//! through psql, which drops the rest of each line from its first zero byte. So no signature here
//! relies on a zero, except to tell UTF-32 from UTF-16, and a tar archive from text.

use understudy_values::{Result, SqlState};

pub(super) const GZIP: &[u8] = b"\x1f\x8b";
const ZSTD: &[u8] = b"\x28\xb5\x2f\xfd";

const UNPACK: &str = "Unpack it first. A workbook must be saved as CSV.";
const DECOMPRESS: &str = "Decompress it first, or let the server read the file.";
const CONVERT: &str = "Save it as UTF-8.";

/// Each signature, what it stands for, and what to do about that.
const NOT_TEXT: [(&[u8], &str, &str); 13] = [
    (GZIP, "compressed with gzip", DECOMPRESS),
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

/// Where a tar archive has its signature, after the name of its first member.
const TAR_OFFSET: usize = 257;

/// Whether data begins with a frame of zstd. `pzstd` begins with one of those that are skipped.
pub(super) fn is_zstd(start: &[u8]) -> bool {
    start.starts_with(ZSTD) || matches!(start, [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..])
}

/// What data that begins so is, and what to do about that, if it is known not to be text.
fn recognize(start: &[u8]) -> Option<(&'static str, &'static str)> {
    let in_header = start.get(TAR_OFFSET..).unwrap_or_default();
    if is_zstd(start) {
        return Some(("compressed with zstd", DECOMPRESS));
    } else if in_header.starts_with(b"ustar\0") || in_header.starts_with(b"ustar  \0") {
        return Some(("a tar archive", UNPACK));
    }
    let known = NOT_TEXT.iter().find(|(signature, ..)| start.starts_with(signature));
    known.map(|&(_, what, hint)| (what, hint))
}

/// Whether a load would take a line for something else, if the data began with it.
pub(super) fn could_mislead(line: &[u8]) -> bool {
    encoding_rs::Encoding::for_bom(line).is_some() || recognize(line).is_some()
}

/// Fails if data that begins so is known not to be text.
pub(super) fn ensure_text(start: &[u8]) -> Result<()> {
    recognize(start).map_or(Ok(()), |(what, hint)| {
        Err(SqlState::CHARACTER_NOT_IN_REPERTOIRE
            .error(format!("the data is {what}"))
            .with_hint(hint))
    })
}
