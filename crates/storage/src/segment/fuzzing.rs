//! The decoders of a segment's pieces, for the fuzzer. Their checksums are taken to match.

use understudy_host::codec::exercise;

use super::{Directory, index};
use crate::file::is_intact;

pub fn pieces(bytes: &[u8]) {
    is_intact(bytes);
    exercise::<Directory>(bytes);
    _ = index::decode_page(bytes);
}
