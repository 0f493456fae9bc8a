//! A `uuid` is held as its sixteen bytes, which also give its order.

use super::primitive::hex;
use crate::{Result, SqlState};

/// Hexadecimal digits, perhaps in braces, with a hyphen allowed after any group of four.
pub fn parse(text: &str) -> Result<Vec<u8>> {
    let bare = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let is_grouped = bare.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0);
    let digits = bare.replace('-', "");
    let is_valid =
        is_grouped && digits.len() == 32 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    let number = u128::from_str_radix(&digits, 16).ok().filter(|_| is_valid);
    number.map(|number| number.to_be_bytes().to_vec()).ok_or_else(|| {
        SqlState::INVALID_TEXT_REPRESENTATION
            .error(format!("invalid input syntax for type uuid: \"{text}\""))
    })
}

pub fn text(bytes: &[u8]) -> String {
    let group = |range: std::ops::Range<usize>| hex(bytes.get(range).unwrap_or_default());
    [0..4, 4..6, 6..8, 8..10, 10..16].map(group).join("-")
}

/// Of version 4.
pub fn random() -> Vec<u8> {
    let mut bytes: [u8; 16] = rand::random();
    (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
    bytes.to_vec()
}
