//! How values become bytes, on the wire and on disk.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// Raised whenever any message or file changes its encoding. Nodes refuse peers and files of
/// another version.
pub const FORMAT_VERSION: u32 = 8;

const USUAL_MESSAGE_BYTES: usize = 256;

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
    postcard::to_io(value, Vec::with_capacity(USUAL_MESSAGE_BYTES))
        .expect("every message has a known length")
        .into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes the value at the front of `bytes`, and gives what follows it too.
pub fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// For `#[serde(deserialize_with)]` on a map from `imbl`, which would reserve room for as many
/// entries as the bytes claim. A map is encoded like a list of pairs, and a list is not so
/// trusting.
pub fn untrusting_map<'de, D, Key, Value, Map>(deserializer: D) -> Result<Map, D::Error>
where
    D: Deserializer<'de>,
    (Key, Value): Deserialize<'de>,
    Map: From<Vec<(Key, Value)>> + IntoIterator<Item = (Key, Value)>,
{
    Vec::deserialize(deserializer).map(Map::from)
}

/// Decodes bytes that may be anything, for the fuzzer. Whatever they turn out to hold must encode
/// again.
pub fn exercise<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    _ = decode::<T>(bytes).map(|value| encode(&value));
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
