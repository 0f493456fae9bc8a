//! Escapes that stand for only a part of a character: a byte of UTF-8, or half of a surrogate pair.
//!
//! `sqlparser` takes each escape for a whole character, and refuses these. So their backslashes are
//! hidden from it behind a mark, and they are read once it has made its tokens.

use sqlparser::tokenizer::{Token, TokenWithSpan};
use understudy_values::primitive::utf8;
use understudy_values::{Result, SqlError};

/// No statement can hold this character.
const MARK: char = '\0';

enum Part {
    Byte(u8),
    Surrogate(u16),
}

/// The part for which the text after a backslash stands, and the rest of that text. A string that
/// begins with `U&` has escapes of its own.
fn part_at(text: &str, is_unicode: bool) -> Option<(Part, &str)> {
    let (digits, radix, is_byte) = match (is_unicode, text.as_bytes().first()?) {
        (true, b'+') => (1..7, 16, false),
        (true, _) => (0..4, 16, false),
        (false, b'u') => (1..5, 16, false),
        (false, b'U') => (1..9, 16, false),
        (false, b'x') => (1..3, 16, true),
        (false, _) => (0..3, 8, true),
    };
    let rest = text.get(digits.end..)?;
    match u32::from_str_radix(text.get(digits)?, radix).ok()? {
        byte @ 0x80..=0xff if is_byte => Some((Part::Byte(byte as u8), rest)),
        unit @ 0xd800..=0xdfff if !is_byte => Some((Part::Surrogate(unit as u16), rest)),
        _ => None,
    }
}

/// A string as it is written, with the mark for the backslash of each such escape.
pub fn with_parts_marked(mut string: &str, is_unicode: bool) -> String {
    let mut marked = String::with_capacity(string.len());
    while let Some((before, after)) = string.split_once('\\') {
        marked.push_str(before);
        marked.push(if part_at(after, is_unicode).is_some() { MARK } else { '\\' });
        let mut rest = after.chars();
        marked.extend(rest.next());
        string = rest.as_str();
    }
    marked + string
}

/// Reads the marked escapes in the tokens' strings.
pub fn join_parts(tokens: &mut [TokenWithSpan]) -> Result<()> {
    for TokenWithSpan { token, .. } in tokens {
        let is_unicode = matches!(token, Token::UnicodeStringLiteral(_));
        if let Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) = token
            && text.contains(MARK)
        {
            *text = joined(text, is_unicode)?;
        }
    }
    Ok(())
}

fn joined(mut text: &str, is_unicode: bool) -> Result<String> {
    understudy_values::reserve(2 * text.len())?;
    let unpaired = || SqlError::syntax("invalid Unicode surrogate pair");
    let mut bytes = Vec::with_capacity(text.len());
    while let Some((before, after)) = text.split_once(MARK) {
        bytes.extend(before.bytes());
        text = match part_at(after, is_unicode).ok_or_else(unpaired)? {
            (Part::Byte(byte), rest) => {
                bytes.push(byte);
                rest
            }
            (Part::Surrogate(high), rest) => {
                let next = rest.strip_prefix(MARK).and_then(|it| part_at(it, is_unicode));
                let Some((Part::Surrogate(low), rest)) = next else { return Err(unpaired()) };
                bytes.extend(String::from_utf16(&[high, low]).map_err(|_| unpaired())?.bytes());
                rest
            }
        };
    }
    bytes.extend(text.bytes());
    utf8(&bytes).map(str::to_owned)
}
