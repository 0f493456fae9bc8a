//! Bytes that one layer keeps for another, with their format.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Format, Stored};

const USUAL_BYTES: usize = 256;

/// A value's encoding. It keeps the format of the program that made it, through any later file or
/// message that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded {
    #[serde(deserialize_with = "crate::being_read")]
    format: Format,
    bytes: Bytes,
}

impl Encoded {
    /// The value in the current format.
    pub fn of(value: &impl Stored) -> Encoded {
        Encoded::from(Vec::with_capacity(USUAL_BYTES)).followed_by(value)
    }

    /// Bytes whose format was kept beside them in some other way.
    pub fn in_format(format: Format, bytes: Bytes) -> Encoded {
        Encoded { format, bytes }
    }

    /// Appends a value to bytes of the current format.
    pub fn followed_by(self, value: &impl Stored) -> Encoded {
        assert_eq!(self.format, Format::CURRENT, "bytes have one format");
        let bytes = postcard::to_io(value, Vec::from(self.bytes));
        bytes.expect("every stored list has a known length").into()
    }

    /// Decodes all the bytes.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, DecodeError> {
        self.format.decode(&self.bytes)
    }

    /// The inverse of [`followed_by`](Self::followed_by).
    pub fn decode_first<T: DeserializeOwned>(&self) -> Result<(T, Encoded), DecodeError> {
        let (value, rest) = self.format.decode_first(&self.bytes)?;
        Ok((value, Encoded::in_format(self.format, self.bytes.slice_ref(rest))))
    }

    /// The format in which the bytes were written.
    pub fn format(&self) -> Format {
        self.format
    }

    /// The bytes alone, to be measured, or read as text.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// For bytes that this program has just made, such as text.
impl<B: Into<Bytes>> From<B> for Encoded {
    fn from(bytes: B) -> Encoded {
        Encoded::in_format(Format::CURRENT, bytes.into())
    }
}

impl Default for Encoded {
    fn default() -> Encoded {
        Bytes::new().into()
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserializer;

    use super::*;
    use crate::changed_in;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Sale {
        #[serde(deserialize_with = "till")]
        till: u8,
        price: u8,
    }

    impl Stored for Sale {}
    impl Stored for Encoded {}

    fn till<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        changed_in(Format(9), from, |()| 1)
    }

    #[test]
    fn nested_bytes_keep_their_format_when_what_holds_them_is_rewritten() {
        let nested: Encoded = Format(8).decode(&[1, 50]).unwrap();
        let rewritten: Encoded = Encoded::of(&nested).decode().unwrap();
        assert_eq!(rewritten.decode::<Sale>().unwrap(), Sale { till: 1, price: 50 });
        let new = Sale { till: 7, price: 50 };
        assert_eq!(Encoded::of(&new).decode::<Sale>().unwrap(), new);
    }

    #[test]
    fn a_later_format_and_bytes_that_are_left_over_are_refused() {
        let later = Format(Format::CURRENT.0 + 1);
        assert!(matches!(later.decode::<Sale>(&[7, 50]), Err(DecodeError::Format(_))));
        assert!(matches!(Format(8).decode::<Sale>(&[7, 50]), Err(DecodeError::LeftOver(1))));
    }
}
