//! Functions of strings and bytes. Positions and lengths count characters, from one.

use arrow::array::ArrayRef;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use understudy_values::postgres_names::quote_identifier;
use understudy_values::primitive::{hex, parse_hex};
use understudy_values::{Result, SqlError, SqlState, SqlType, checkpoint, reserve};

use super::{Call, Encoding, Library, Returns};

const MAX_LENGTH: usize = 1 << 28;
/// Work on a text of up to this length needs neither a checkpoint nor a prepared search.
const MAX_SHORT_BYTES: usize = 128;
const BASE64_LINE_BYTES: usize = 57;

pub(super) fn declare(library: &mut Library) {
    text_functions! { library, out;
        "lower"(text: &str) { change_case(text, false, out) }
        "upper"(text: &str) { change_case(text, true, out) }
        "initcap"(text: &str) { map_letters(text, |previous| !previous.is_alphanumeric(), out) }
        "concatenate"(left: &str, right: &str) {
            bounded(left.len() + right.len())?;
            out.reserve(left.len() + right.len());
            out.extend([left, right]);
        }
        "lpad"(text: &str, width: i32) { pad(text, width, " ", true, out)? }
        "rpad"(text: &str, width: i32) { pad(text, width, " ", false, out)? }
        "lpad"(text: &str, width: i32, fill: &str) { pad(text, width, fill, true, out)? }
        "rpad"(text: &str, width: i32, fill: &str) { pad(text, width, fill, false, out)? }
        "replace"(text: &str, old: &str, new: &str) { replace(text, old, new, out)? }
        "translate"(text: &str, old: &str, new: &str) { translate(text, old, new, out)? }
        "reverse"(text: &str) { out.extend(text.chars().rev()) }
        "md5"(text: &str) { md5_digits(text.as_bytes(), out) }
        "md5"(bytes: &[u8]) { md5_digits(bytes, out) }
    }
    functions! { library;
        "length" | "char_length" | "character_length"(text: &str) -> i32 { length(text) as i32 }
        "length" | "octet_length"(bytes: &[u8]) -> i32 { bytes.len() as i32 }
        "octet_length"(text: &str) -> i32 { text.len() as i32 }
        "bit_length"(text: &str) -> i32 {
            super::numbers::narrow::<i32>(text.len() as i128 * 8, SqlType::Int4)?
        }
        "concatenate"(left: &[u8], right: &[u8]) -> Vec<u8> {
            bounded(left.len() + right.len()).map(|()| [left, right].concat())?
        }
        "substring" | "substr"(text: &str, start: i32) -> &str {
            &text[offset(text, i64::from(start) - 1)..]
        }
        "substring" | "substr"(text: &str, start: i32, count: i32) -> &str {
            substring(text, start, count)?
        }
        "left"(text: &str, count: i32) -> &str {
            &text[..offset(text, from_start(text, count.into()))]
        }
        "right"(text: &str, count: i32) -> &str {
            &text[offset(text,
                if count < 0 { -i64::from(count) } else { length(text) - i64::from(count) })..]
        }
        "overlay"(text: &str, new: &str, start: i32) -> String {
            overlay(text, new, start, length(new))?
        }
        "overlay"(text: &str, new: &str, start: i32, count: i32) -> String {
            overlay(text, new, start, count.into())?
        }
        "strpos" | "position"(text: &str, sought: &str) -> i32 {
            find(text, sought).map_or(0, |at| length(&text[..at]) as i32 + 1)
        }
        "starts_with"(text: &str, prefix: &str) -> bool { text.starts_with(prefix) }
        "btrim"(text: &str) -> &str { text.trim_matches(' ') }
        "ltrim"(text: &str) -> &str { text.trim_start_matches(' ') }
        "rtrim"(text: &str) -> &str { text.trim_end_matches(' ') }
        "btrim"(text: &str, set: &str) -> &str { trim_end(trim_start(text, set)?, set)? }
        "ltrim"(text: &str, set: &str) -> &str { trim_start(text, set)? }
        "rtrim"(text: &str, set: &str) -> &str { trim_end(text, set)? }
        "repeat"(text: &str, times: i32) -> String {
            bounded(text.len() * times.max(0) as usize)
                .map(|()| text.repeat(times.max(0) as usize))?
        }
        "split_part"(text: &str, delimiter: &str, field: i32) -> &str {
            split_part(text, delimiter, field)?
        }
        "ascii"(text: &str) -> i32 { text.chars().next().map_or(0, |first| first as i32) }
        "chr"(code: i32) -> String {
            if code < 0 {
                return Err(SqlError::invalid_parameter("character number must be positive"));
            }
            let character = char::from_u32(code as u32).filter(|&character| character != '\0');
            character.ok_or_else(|| SqlState::PROGRAM_LIMIT_EXCEEDED.error("requested character \
                is not valid"))?.to_string()
        }
        "to_hex"(value: i32) -> String { format!("{value:x}") }
        "to_hex"(value: i64) -> String { format!("{value:x}") }
        "quote_ident"(text: &str) -> String { quote_identifier(text) }
        "quote_literal"(text: &str) -> String { quote_literal(text) }
        "sha256"(bytes: &[u8]) -> Vec<u8> { <sha2::Sha256 as sha2::Digest>::digest(bytes).to_vec() }
        "sha512"(bytes: &[u8]) -> Vec<u8> { <sha2::Sha512 as sha2::Digest>::digest(bytes).to_vec() }
        "encode"(bytes: &[u8], encoding: &str) -> String {
            if only(encoding, &["base64"]).is_ok() {
                Vec::from_iter(bytes.chunks(BASE64_LINE_BYTES).map(|line| STANDARD.encode(line) +
                    if line.len() == BASE64_LINE_BYTES { "\n" } else { "" })).concat()
            } else {
                only(encoding, &["hex"]).map(|()| hex(bytes))?
            }
        }
        "decode"(text: &str, encoding: &str) -> Vec<u8> {
            if only(encoding, &["base64"]).is_ok() {
                STANDARD.decode(text.replace(char::is_whitespace, ""))
                    .map_err(|_| SqlError::invalid_parameter("invalid base64 sequence"))?
            } else {
                only(encoding, &["hex"]).and_then(|()| parse_hex(text))?
            }
        }
        // The first so many bits of `x` and hexadecimal digits, as a cast through `bit(n)` gives
        // them.
        "leading_bits"(text: &str, count: i32) -> i64 {
            let digits = text.strip_prefix(['x', 'X']).ok_or_else(|| SqlError::unsupported("bits \
                that are not written in hexadecimal"))?;
            let invalid = || SqlState::INVALID_TEXT_REPRESENTATION.error(format!("\"{digits}\" is \
                not hexadecimal"));
            let nibbles = digits.chars().map(|digit| digit.to_digit(16).ok_or_else(invalid))
                .collect::<Result<Vec<_>>>()?;
            let word = nibbles.into_iter().chain([0; 16]).take(16)
                .fold(0, |word, nibble| word << 4 | u64::from(nibble));
            (word >> (64 - count)) as i64
        }
        "low_bits"(bits: i64) -> i32 { bits as i32 }
        "row_count"(count: i64, clause: &str) -> i64 {
            let state = if clause == "LIMIT" {
                SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE
            } else {
                SqlState::INVALID_ROW_COUNT_IN_OFFSET_CLAUSE
            };
            (count >= 0).then_some(count).ok_or_else(|| state.error(format!("{clause} must not be \
                negative")))?
        }
        "convert_to"(text: &str, encoding: &str) -> Vec<u8> {
            Encoding::named(encoding)?.encode(text.as_bytes())?.into_owned()
        }
        "convert_from"(bytes: &[u8], encoding: &str) -> String {
            Encoding::named(encoding)?.decode(bytes)?.into_owned()
        }
    }
    library.internal("join_texts", Returns::Always(SqlType::Text), |call| {
        each_row(call, |separator, texts, out| {
            join(texts.iter().flatten().copied(), separator, out)
        })
    });
    library.internal("format_texts", Returns::Always(SqlType::Text), |call| {
        each_row(call, |template, texts, out| format(template, texts).map(|text| *out = text))
    });
}

/// For functions of any number of texts, which give null only if the first is null.
fn each_row(
    call: &Call,
    write: impl Fn(&str, &[Option<&str>], &mut String) -> Result<()>,
) -> Result<ArrayRef> {
    let readers = (0..call.arguments.len())
        .map(|position| call.argument::<&str>(position))
        .collect::<Result<Vec<_>>>()?;
    let mut texts = Vec::new();
    call.texts_where(None, |row, out| {
        checkpoint()?;
        let each = readers.iter().zip(&call.arguments);
        texts.clear();
        texts.extend(each.map(|(read, argument)| (!argument.is_null(row)).then(|| read(row))));
        Ok(texts[0].map(|first| write(first, &texts[1..], out)).transpose()?.is_some())
    })
}

fn only(encoding: &str, supported: &[&str]) -> Result<()> {
    let known = supported.iter().any(|name| name.eq_ignore_ascii_case(encoding));
    if known { Ok(()) } else { Err(SqlError::unsupported(format!("the encoding \"{encoding}\""))) }
}

pub(super) fn join<'t>(
    mut parts: impl Iterator<Item = &'t str> + Clone,
    separator: &str,
    out: &mut String,
) -> Result<()> {
    let bytes = parts.clone().map(|part| part.len() + separator.len()).sum();
    bounded(bytes)?;
    out.reserve(bytes);
    out.extend(parts.next());
    parts.for_each(|part| out.extend([separator, part]));
    Ok(())
}

/// Whether a text of this length may be made.
#[inline]
pub(super) fn bounded(bytes: usize) -> Result<()> {
    if bytes <= MAX_SHORT_BYTES {
        Ok(())
    } else if bytes <= MAX_LENGTH {
        reserve(bytes)
    } else {
        Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error("requested length too large"))
    }
}

fn length(text: &str) -> i64 {
    (if text.is_ascii() { text.len() } else { text.chars().count() }) as i64
}

/// The byte at which the character after the first `count` begins, kept within the text.
fn offset(text: &str, count: i64) -> usize {
    let count = (count.max(0) as usize).min(text.len());
    if text.as_bytes()[..count].is_ascii() {
        count
    } else {
        text.char_indices().nth(count).map_or(text.len(), |(at, _)| at)
    }
}

fn from_start(text: &str, count: i64) -> i64 {
    if count < 0 { length(text) + count } else { count }
}

/// As `str::find`, which takes longer to prepare than a short text does to search.
#[inline]
fn find(text: &str, sought: &str) -> Option<usize> {
    let bytes = text.as_bytes();
    match sought.as_bytes() {
        [only] => memchr::memchr(*only, bytes),
        [first, rest @ ..] if bytes.len() <= MAX_SHORT_BYTES => {
            memchr::memchr_iter(*first, bytes).find(|at| bytes[at + 1..].starts_with(rest))
        }
        _ => text.find(sought),
    }
}

/// As `str::split`, for a delimiter that is not empty.
fn split<'t>(text: &'t str, delimiter: &str) -> impl Iterator<Item = &'t str> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let text = rest?;
        let end = find(text, delimiter);
        rest = end.map(|end| &text[end + delimiter.len()..]);
        Some(&text[..end.unwrap_or(text.len())])
    })
}

fn replace(text: &str, old: &str, new: &str, out: &mut String) -> Result<()> {
    if old.is_empty() {
        out.push_str(text);
        return Ok(());
    }
    if new.len() > old.len() {
        bounded((split(text, old).count() - 1) * new.len())?;
    }
    let mut parts = split(text, old);
    out.extend(parts.next());
    parts.for_each(|part| out.extend([new, part]));
    Ok(())
}

fn md5_digits(bytes: &[u8], out: &mut String) {
    let digest = <md5::Md5 as md5::Digest>::digest(bytes);
    let digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    let digits = <[u8; 16]>::from(digest).map(|byte| [digit(byte >> 4), digit(byte & 15)]);
    out.push_str(str::from_utf8(digits.as_flattened()).expect("they are digits"));
}

#[inline]
fn change_case(text: &str, is_upper: bool, out: &mut String) {
    if !text.is_ascii() {
        return map_letters(text, |_| is_upper, out);
    }
    out.push_str(text);
    // With whole vectors to work on, the loop has no remainder to take a byte at a time.
    out.push_str("                                ");
    let padded = &mut out[..text.len().next_multiple_of(32)];
    if is_upper {
        padded.make_ascii_uppercase()
    } else {
        padded.make_ascii_lowercase()
    }
    out.truncate(text.len());
}

/// One character for one, in upper case where `is_upper` of the character before it says so.
fn map_letters(text: &str, is_upper: impl Fn(char) -> bool, out: &mut String) {
    let mut previous = ' ';
    let mapped = |letter: char| match (
        is_upper(std::mem::replace(&mut previous, letter)),
        letter.is_ascii(),
    ) {
        (true, true) => letter.to_ascii_uppercase(),
        (false, true) => letter.to_ascii_lowercase(),
        (true, false) if letter.to_uppercase().len() > 1 => letter,
        (true, false) => letter.to_uppercase().next().unwrap_or(letter),
        (false, false) => letter.to_lowercase().next().unwrap_or(letter),
    };
    out.extend(text.chars().map(mapped));
}

fn translate(text: &str, old: &str, new: &str, out: &mut String) -> Result<()> {
    let mut is_listed = [false; 256];
    old.bytes().for_each(|byte| is_listed[usize::from(byte)] = true);
    let mut copied = 0;
    for (at, byte) in text.bytes().enumerate() {
        if is_listed[usize::from(byte)]
            && let Some(character) = text.get(at..).and_then(|rest| rest.chars().next())
        {
            if text.len().max(old.len()) > MAX_SHORT_BYTES {
                checkpoint()?;
            }
            out.push_str(&text[copied..at]);
            let position = old.chars().position(|listed| listed == character);
            out.extend(position.map_or(Some(character), |position| new.chars().nth(position)));
            copied = at + character.len_utf8();
        }
    }
    out.push_str(&text[copied..]);
    Ok(())
}

fn trim_start<'t>(mut text: &'t str, set: &str) -> Result<&'t str> {
    while let Some(rest) = text.strip_prefix(|character| set.contains(character)) {
        checkpoint()?;
        text = rest;
    }
    Ok(text)
}

fn trim_end<'t>(mut text: &'t str, set: &str) -> Result<&'t str> {
    while let Some(rest) = text.strip_suffix(|character| set.contains(character)) {
        checkpoint()?;
        text = rest;
    }
    Ok(text)
}

fn negative_length() -> SqlError {
    SqlState::SUBSTRING_ERROR.error("negative substring length not allowed")
}

fn substring(text: &str, start: i32, count: i32) -> Result<&str> {
    if count < 0 {
        return Err(negative_length());
    }
    let skipped = i64::from(start) - 1;
    Ok(&text[offset(text, skipped)..offset(text, skipped + i64::from(count))])
}

fn overlay(text: &str, new: &str, start: i32, count: i64) -> Result<String> {
    if start <= 0 {
        return Err(negative_length());
    }
    let kept = i64::from(start) - 1;
    Ok([&text[..offset(text, kept)], new, &text[offset(text, kept + count)..]].concat())
}

fn pad(text: &str, width: i32, fill: &str, before: bool, out: &mut String) -> Result<()> {
    let fill_bytes = fill.chars().map(char::len_utf8).max().unwrap_or(1);
    bounded(width.max(0) as usize)?;
    // The text, and then its copy in the column.
    reserve(2 * fill_bytes * width.max(0) as usize)?;
    let kept = &text[..offset(text, width.into())];
    let padding = fill.chars().cycle().take((i64::from(width) - length(kept)).max(0) as usize);
    out.push_str(if before { "" } else { kept });
    out.extend(padding);
    out.push_str(if before { kept } else { "" });
    Ok(())
}

fn split_part<'t>(text: &'t str, delimiter: &str, field: i32) -> Result<&'t str> {
    let part = match field {
        0 => return Err(SqlError::invalid_parameter("field position must not be zero")),
        _ if delimiter.is_empty() => Some(text).filter(|_| field.unsigned_abs() == 1),
        1.. => split(text, delimiter).nth(field as usize - 1),
        _ => {
            let position =
                split(text, delimiter).count().checked_sub(field.unsigned_abs() as usize);
            position.and_then(|position| split(text, delimiter).nth(position))
        }
    };
    Ok(part.unwrap_or(""))
}

fn quote_literal(text: &str) -> String {
    format!(
        "{}'{}'",
        if text.contains('\\') { "E" } else { "" },
        text.replace('\'', "''").replace('\\', "\\\\")
    )
}

fn format(template: &str, arguments: &[Option<&str>]) -> Result<String> {
    let (mut result, mut rest, mut next) = (String::new(), template, 0);
    let digits = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
    while let Some((before, mut after)) = rest.split_once('%') {
        result.push_str(before);
        if let Some(after) = after.strip_prefix('%') {
            result.push('%');
            rest = after;
            continue;
        }
        if let (position, Some(later)) =
            (&after[..digits(after)], after[digits(after)..].strip_prefix('$'))
        {
            (next, after) = (position.parse().unwrap_or(0usize).wrapping_sub(1), later);
        }
        let (is_left, after) = (after.starts_with('-'), after.trim_start_matches('-'));
        let (width, after) = after.split_at(digits(after));
        let argument = *arguments
            .get(next)
            .ok_or_else(|| SqlError::invalid_parameter("too few arguments for format()"))?;
        let text = match after.chars().next() {
            Some('s') => argument.unwrap_or("").to_owned(),
            Some('L') => argument.map_or("NULL".to_owned(), quote_literal),
            Some('I') => quote_identifier(argument.ok_or_else(|| {
                SqlState::NULL_VALUE_NOT_ALLOWED
                    .error("null values cannot be formatted as an SQL identifier")
            })?),
            _ => {
                return Err(SqlError::unsupported(
                    "a format() specifier other than %s, %I, %L and %%",
                ));
            }
        };
        let width = width.parse().unwrap_or(0).max(length(&text) as i32);
        pad(&text, width, " ", !is_left, &mut result)?;
        bounded(result.len())?;
        (rest, next) = (&after[1..], next + 1);
    }
    Ok(result + rest)
}
