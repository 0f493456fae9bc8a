//! A whole file's contents, between the number of their format and a checksum.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{DecodeError, Format, Stored};

/// Encodes the whole contents of a file.
pub fn seal(value: &impl Stored) -> Bytes {
    seal_as(Format::CURRENT.0, value)
}

/// Reads what any release has sealed.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (number, body) = unseal_any(bytes)?;
    Format(number).check()?.decode(body)
}

/// Seals a value under a number that the caller keeps.
pub fn seal_as(number: u32, value: &impl Serialize) -> Bytes {
    let bytes = postcard::to_extend(value, number.to_le_bytes().to_vec());
    let mut bytes = bytes.expect("every stored list has a known length");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes.into()
}

/// The number and the bytes that were sealed. This envelope is the same in every release.
pub fn unseal_any(bytes: &[u8]) -> Result<(u32, &[u8]), DecodeError> {
    let (covered, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Checksum)?;
    if crc32fast::hash(covered) != u32::from_le_bytes(*checksum) {
        return Err(DecodeError::Checksum);
    }
    let (number, body) = covered.split_first_chunk().ok_or(DecodeError::Checksum)?;
    Ok((u32::from_le_bytes(*number), body))
}
