//! How messages become bytes. What is stored goes through [`understudy_formats`] instead.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
pub use understudy_formats::DecodeError;

/// Numbers the encodings of messages, plans included. Nodes refuse peers that have another. Any
/// release that changes a message raises it.
pub const MESSAGE_FORMAT: u32 = 13;

const USUAL_MESSAGE_BYTES: usize = 256;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_io(value, Vec::with_capacity(USUAL_MESSAGE_BYTES))
        .expect("every message has a known length")
        .into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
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
