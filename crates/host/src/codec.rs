//! How values become bytes, on the wire and on disk.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Raised whenever any message or file changes its encoding. Nodes refuse peers and files of another version.
pub const FORMAT_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed bytes: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the checksum does not match")]
    Checksum,
    #[error("written in format {0}, and this build reads only format {FORMAT_VERSION}")]
    Version(u32),
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_stdvec(value).expect("every message has a known length").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Encodes the whole contents of a file, between the format's version and a checksum.
pub fn seal<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let version = FORMAT_VERSION.to_le_bytes().to_vec();
    let mut bytes = postcard::to_extend(value, version).expect("every file has a known length");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes.into()
}

pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (covered, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Checksum)?;
    if crc32fast::hash(covered) != u32::from_le_bytes(*checksum) {
        return Err(DecodeError::Checksum);
    }
    let (version, body) = covered.split_first_chunk().ok_or(DecodeError::Checksum)?;
    match u32::from_le_bytes(*version) {
        FORMAT_VERSION => decode(body),
        other => Err(DecodeError::Version(other)),
    }
}
