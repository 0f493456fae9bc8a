//! An entry point through which the fuzzer reaches the private decoders of a segment's pieces.

use understudy_host::codec::exercise;

use super::{Directory, index};
use crate::file::is_intact;

/// Decodes `bytes` as each kind of piece, as if their checksums had matched. It must never panic.
pub fn pieces(bytes: &[u8]) {
    is_intact("", bytes);
    exercise::<Directory>(bytes);
    _ = index::decode_page(bytes);
    crate::tablet_index::exercise(bytes);
}
