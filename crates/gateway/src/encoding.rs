//! Clients whose `client_encoding` is not UTF-8. Their text is converted as it comes and goes, so
//! that nothing past the protocol sees another encoding.
//!
//! Every such encoding has one byte for each character, and agrees with ASCII. So a value in the
//! text format can be converted whole, whatever its type.

use std::borrow::Cow;

use bytes::{BufMut, BytesMut};
use understudy_sql::Encoding;
use understudy_values::{Format, Result, SqlState, SqlType};

/// A message from the client, with the names or the statement that it starts with in UTF-8.
pub fn decoded_message(message: BytesMut, encoding: Encoding) -> Result<BytesMut> {
    let texts = match message[0] {
        b'Q' | b'C' | b'D' | b'E' | b'f' => 1,
        b'P' | b'B' => 2,
        _ => return Ok(message),
    };
    if encoding == Encoding::Utf8 {
        // The library would quietly replace bad bytes, and they would be stored that way.
        let mut parts = message[5..].split(|&byte| byte == 0).take(texts);
        return parts.try_for_each(|part| encoding.decode(part).map(drop)).map(|()| message);
    }
    let mut decoded = BytesMut::from(&message[..5]);
    for (nth, part) in message[5..].splitn(texts + 1, |&byte| byte == 0).enumerate() {
        decoded.put_bytes(0, usize::from(nth > 0));
        match nth < texts {
            true => decoded.put_slice(encoding.decode(part)?.as_bytes()),
            false => decoded.put_slice(part),
        }
    }
    let length = decoded.len() as u32 - 1;
    decoded[1..5].copy_from_slice(&length.to_be_bytes());
    Ok(decoded)
}

/// Where a parameter or a result has text.
#[derive(Clone, Copy)]
pub enum TextIn {
    Nothing,
    Whole,
    /// The elements of an array in the binary format.
    Elements,
}

impl TextIn {
    pub fn of(sql_type: SqlType, format: Format, encoding: Encoding) -> TextIn {
        use SqlType::{Json, Jsonb, Letter, Unknown};
        let is_text =
            |it: SqlType| matches!(it, Json | Jsonb | Unknown) || (it.is_text() && it != Letter);
        match sql_type.element() {
            _ if encoding == Encoding::Utf8 => TextIn::Nothing,
            _ if format == Format::Text || is_text(sql_type) => TextIn::Whole,
            Some(element) if is_text(element) => TextIn::Elements,
            _ => TextIn::Nothing,
        }
    }

    pub fn decode(self, value: &[u8], encoding: Encoding) -> Result<Cow<'_, [u8]>> {
        self.convert(value, |text| Ok(encoding.decode(text)?.into_owned().into_bytes()))
    }

    pub fn encode(self, value: &[u8], encoding: Encoding) -> Result<Cow<'_, [u8]>> {
        self.convert(value, |text| Ok(encoding.encode(text)?.into_owned()))
    }

    fn convert(
        self,
        value: &[u8],
        of_text: impl Fn(&[u8]) -> Result<Vec<u8>>,
    ) -> Result<Cow<'_, [u8]>> {
        match self {
            TextIn::Nothing => Ok(value.into()),
            TextIn::Whole => of_text(value).map(Cow::from),
            TextIn::Elements => convert_elements(value, of_text).map(Cow::from),
        }
    }
}

/// An array has a header of three words, and two more for each dimension. Each element then follows
/// its length, which is negative for a null.
fn convert_elements(
    mut array: &[u8],
    of_text: impl Fn(&[u8]) -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let short = || SqlState::PROTOCOL_VIOLATION.error("insufficient data left in message");
    let word =
        |bytes: &[u8]| bytes.first_chunk().map(|it| i32::from_be_bytes(*it)).ok_or_else(short);
    let header = 12 + 8 * word(array)?.max(0) as usize;
    let mut converted = array.split_off(..header).ok_or_else(short)?.to_vec();
    while !array.is_empty() {
        let length = word(array.split_off(..4).ok_or_else(short)?)?;
        let Ok(length) = usize::try_from(length) else {
            converted.put_i32(length);
            continue;
        };
        let element = of_text(array.split_off(..length).ok_or_else(short)?)?;
        converted.put_i32(element.len() as i32);
        converted.extend(element);
    }
    Ok(converted)
}
