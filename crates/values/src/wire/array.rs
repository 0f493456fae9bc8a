//! The framing of one-dimensional arrays: `{a,"b c",NULL}` as text, and a header and fields in
//! binary.

use std::ops::Range;

use bytes::{Buf, BufMut, BytesMut};

use super::ColumnEncoder;
use crate::{Result, SqlError, SqlState, SqlType};

type Elements = Vec<Option<Vec<u8>>>;

/// PostgreSQL's white space, which unlike Rust's has the vertical tab.
fn is_space(byte: &u8) -> bool {
    byte.is_ascii_whitespace() || *byte == b'\x0b'
}

fn trimmed(text: &[u8]) -> &[u8] {
    let start = text.iter().take_while(|byte| is_space(byte)).count();
    &text[start..text.iter().rposition(|byte| !is_space(byte)).map_or(start, |last| last + 1)]
}

pub fn write_text(elements: &ColumnEncoder, range: Range<usize>, out: &mut BytesMut) {
    out.put_u8(b'{');
    let mut text = BytesMut::new();
    for index in range.clone() {
        if index > range.start {
            out.put_u8(b',');
        }
        if elements.is_null(index) {
            out.put_slice(b"NULL");
            continue;
        }
        text.clear();
        elements.write(index, &mut text);
        let special = |byte: &u8| is_space(byte) || b"{},\"\\".contains(byte);
        let quoted =
            text.is_empty() || text.eq_ignore_ascii_case(b"null") || text.iter().any(special);
        out.put_bytes(b'"', quoted.into());
        for &byte in &text {
            out.put_bytes(b'\\', matches!(byte, b'"' | b'\\').into());
            out.put_u8(byte);
        }
        out.put_bytes(b'"', quoted.into());
    }
    out.put_u8(b'}');
}

/// An `int2vector` is written as its numbers between spaces.
pub fn write_vector(elements: &ColumnEncoder, range: Range<usize>, out: &mut BytesMut) {
    for index in range.clone() {
        out.put_bytes(b' ', (index > range.start).into());
        elements.write(index, out);
    }
}

pub fn split_vector(text: &[u8]) -> Result<Elements> {
    text.split(u8::is_ascii_whitespace)
        .filter(|word| !word.is_empty())
        .map(|word| crate::checkpoint().map(|()| Some(word.to_vec())))
        .collect()
}

pub fn write_binary(
    elements: &ColumnEncoder,
    element: SqlType,
    range: Range<usize>,
    out: &mut BytesMut,
) {
    out.put_i32(i32::from(!range.is_empty()));
    out.put_i32(range.clone().any(|index| elements.is_null(index)).into());
    out.put_u32(element.oid());
    if !range.is_empty() {
        out.put_i32(range.len() as i32);
        out.put_i32(1);
    }
    range.for_each(|index| elements.write_field(index, out));
}

fn several_dimensions() -> SqlError {
    SqlError::unsupported("an array of several dimensions")
}

pub fn split_text(text: &[u8]) -> Result<Elements> {
    let malformed = || {
        let message = format!("malformed array literal: \"{}\"", String::from_utf8_lossy(text));
        SqlState::INVALID_TEXT_REPRESENTATION.error(message)
    };
    if trimmed(text).starts_with(b"[") && text.windows(2).any(|pair| pair == b"]=") {
        return Err(SqlError::unsupported("an array with bounds of its own"));
    }
    let [b'{', inside @ .., b'}'] = trimmed(text) else { return Err(malformed()) };
    if trimmed(inside).is_empty() {
        return Ok(Vec::new());
    }
    let (mut elements, mut element) = (Vec::new(), Vec::new());
    // Spaces are trimmed only beyond `protected`, the end of what was quoted or escaped.
    let (mut in_quotes, mut was_quoted, mut protected) = (false, false, None);
    let mut bytes = inside.iter().copied().chain([b',']);
    while let Some(byte) = bytes.next() {
        match byte {
            // Quotes must enclose a whole element.
            _ if was_quoted && byte != b',' && !is_space(&byte) => return Err(malformed()),
            b'"' if !in_quotes && !element.is_empty() => return Err(malformed()),
            b'\\' => {
                element.push(bytes.next().ok_or_else(malformed)?);
                protected = Some(element.len());
            }
            b'"' => {
                (in_quotes, was_quoted, protected) = (!in_quotes, in_quotes, Some(element.len()))
            }
            _ if in_quotes => element.push(byte),
            b'{' => return Err(several_dimensions()),
            b'}' => return Err(malformed()),
            b',' => {
                crate::checkpoint()?;
                let mut done = std::mem::take(&mut element);
                let spaces = done.iter().rev().take_while(|byte| is_space(byte)).count();
                done.truncate((done.len() - spaces).max(protected.unwrap_or(0)));
                was_quoted = false;
                match protected.take() {
                    None if done.is_empty() => return Err(malformed()),
                    None if done.eq_ignore_ascii_case(b"null") => elements.push(None),
                    _ => elements.push(Some(done)),
                }
            }
            _ if is_space(&byte) && element.is_empty() => {}
            _ => element.push(byte),
        }
    }
    if in_quotes || !element.is_empty() { Err(malformed()) } else { Ok(elements) }
}

/// A vector's subscripts start at zero, and those of any other array must start at one.
pub fn split_binary(mut bytes: &[u8], element: SqlType, is_vector: bool) -> Result<Elements> {
    let malformed =
        || SqlState::INVALID_BINARY_REPRESENTATION.error("incorrect binary data format in array");
    let word = |bytes: &mut &[u8]| bytes.try_get_i32().map_err(|_| malformed());
    let (dimensions, _has_nulls, element_oid) =
        (word(&mut bytes)?, word(&mut bytes)?, word(&mut bytes)?);
    let (count, lower_bound) = match dimensions {
        0 => (0, 1),
        1 => (word(&mut bytes)?, word(&mut bytes)?),
        _ => return Err(several_dimensions()),
    };
    // All kinds of text have one binary form.
    let is_alike =
        |sent: SqlType| sent.oid() == element.oid() || sent.is_text() && element.is_text();
    if let Some(sent) = SqlType::from_oid(element_oid as u32).filter(|sent| !is_alike(*sent)) {
        let message = format!("binary data has array element type {sent} instead of {element}");
        return Err(SqlState::DATATYPE_MISMATCH.error(message));
    } else if lower_bound != 1 && count > 0 && !is_vector {
        return Err(SqlError::unsupported("an array whose subscripts do not start at one"));
    }
    let mut elements = Vec::new();
    for _ in 0..count {
        crate::checkpoint()?;
        elements.push(match usize::try_from(word(&mut bytes)?) {
            Ok(length) => Some(bytes.split_off(..length).ok_or_else(malformed)?.to_vec()),
            Err(_) => None,
        });
    }
    if bytes.is_empty() { Ok(elements) } else { Err(malformed()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binary_array_of_another_type_or_with_other_bounds_is_refused() {
        let split = |element: SqlType, lower_bound: u32| {
            let words = [1, 0, element.oid(), 1, lower_bound, 4, 7].map(u32::to_be_bytes);
            split_binary(words.as_flattened(), SqlType::Int4, false).map_err(|error| error.state)
        };
        assert_eq!(split(SqlType::Int4, 1), Ok(vec![Some(vec![0, 0, 0, 7])]));
        assert_eq!(split(SqlType::Float4, 1), Err(SqlState::DATATYPE_MISMATCH));
        assert_eq!(split(SqlType::Int4, 5), Err(SqlState::FEATURE_NOT_SUPPORTED));
    }
}
