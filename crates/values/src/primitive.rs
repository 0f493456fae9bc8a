//! The text of booleans, integers, floats, strings and bytes.

use std::fmt::Write;
use std::num::{IntErrorKind, ParseIntError};
use std::str::FromStr;
use std::sync::LazyLock;

use bytes::{BufMut, BytesMut};

use crate::{Result, SqlError, SqlState, SqlType};

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let invalid = |byte: u8| {
        let message = format!("invalid byte sequence for encoding \"UTF8\": {byte:#04x}");
        SqlState::CHARACTER_NOT_IN_REPERTOIRE.error(message)
    };
    if bytes.contains(&0) {
        return Err(invalid(0));
    }
    std::str::from_utf8(bytes).map_err(|error| invalid(bytes[error.valid_up_to()]))
}

pub fn parse_bool(text: &str) -> Result<bool> {
    let word = text.trim_ascii().to_ascii_lowercase();
    let begins = |full: &str| !word.is_empty() && full.starts_with(&word);
    match word.as_str() {
        "1" | "on" => Ok(true),
        "0" | "of" | "off" => Ok(false),
        _ if begins("true") || begins("yes") => Ok(true),
        _ if begins("false") || begins("no") => Ok(false),
        _ => Err(SqlError::invalid_text("boolean", text)),
    }
}

pub fn parse_integer<N>(bytes: &[u8], sql_type: SqlType) -> Result<N>
where
    N: FromStr<Err = ParseIntError> + TryFrom<i64>,
{
    if (1..=18).contains(&bytes.len()) && bytes.iter().all(u8::is_ascii_digit) {
        let value = bytes.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0'));
        if let Ok(value) = N::try_from(value) {
            return Ok(value);
        }
    }
    let text = utf8(bytes)?;
    text.trim_ascii().parse().map_err(|error: ParseIntError| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => {
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE
                .error(format!("value \"{text}\" is out of range for type {sql_type}"))
        }
        _ => SqlError::invalid_text(sql_type, text),
    })
}

pub fn parse_float<F: FromStr + Into<f64> + Copy>(text: &str, sql_type: SqlType) -> Result<F> {
    let trimmed = text.trim_ascii();
    // A NaN with its sign bit set would sort first.
    let trimmed = if trimmed.eq_ignore_ascii_case("-nan") { "nan" } else { trimmed };
    let value: F = trimmed.parse().map_err(|_| SqlError::invalid_text(sql_type, text))?;
    let has_digits = || {
        trimmed
            .bytes()
            .take_while(|byte| byte | 0x20 != b'e')
            .any(|byte| matches!(byte, b'1'..=b'9'))
    };
    if (value.into().is_infinite() || value.into() == 0.0) && has_digits() {
        let message = format!("\"{text}\" is out of range for type {sql_type}");
        return Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error(message));
    }
    Ok(value)
}

/// The shortest digits that read back the same, with an exponent below 0.0001 and from
/// `10^plain_digits` up.
pub fn write_float<F: ryu::Float + Into<f64> + std::str::FromStr>(
    value: F,
    plain_digits: i32,
    out: &mut BytesMut,
) {
    let wide: f64 = value.into();
    if wide.is_nan() {
        return out.put_slice(b"NaN");
    }
    if wide.is_infinite() {
        return out.put_slice(if wide < 0.0 { b"-Infinity" } else { b"Infinity" });
    }
    // The standard library breaks a tie between two shortest forms the other way, so `ryu` gives
    // all digits.
    let mut buffer = ryu::Buffer::new();
    let text = buffer.format_finite(value);
    let text = text.strip_suffix(".0").unwrap_or(text);
    if wide == 0.0 || (1e-3..1e5).contains(&wide.abs()) {
        return out.put_slice(text.as_bytes());
    }
    let (mantissa, shift) =
        text.trim_start_matches('-').split_once('e').unwrap_or((text.trim_start_matches('-'), "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = [whole, fraction].concat();
    let zeros = all.len() - all.trim_start_matches('0').len();
    let exponent = shift.parse::<i32>().expect("an exponent is an integer") + whole.len() as i32
        - zeros as i32
        - 1;
    if (-4..plain_digits).contains(&exponent) {
        return out.put_slice(text.as_bytes());
    }
    // PostgreSQL never writes a number that lies exactly halfway to the next float, as `1e23` does.
    let (mut all, mut exponent) = (all.trim_matches('0').to_owned(), exponent);
    let reads_back = |text: String| text.parse::<F>().is_ok_and(|read| read.into() == wide.abs());
    while let Ok(trailing @ 1..=24) = usize::try_from(exponent + 1 - all.len() as i32)
        && let Ok(whole) = all.parse::<u64>()
        && !(reads_back(format!("{whole}{}.001", "0".repeat(trailing)))
            && reads_back(format!("{}{}.999", whole - 1, "9".repeat(trailing))))
    {
        let longer = format!("{:.1$e}", wide.abs(), all.len());
        let (digits, power) = longer.split_once('e').expect("the exponential form has an exponent");
        (all, exponent) =
            (digits.replace('.', ""), power.parse().expect("an exponent is an integer"));
    }
    let (sign, (first, rest)) =
        (if wide < 0.0 { "-" } else { "" }, all.trim_matches('0').split_at(1));
    put(
        out,
        format_args!(
            "{sign}{first}{}{rest}e{exponent:+03}",
            if rest.is_empty() { "" } else { "." }
        ),
    );
}

pub fn put(out: &mut BytesMut, text: std::fmt::Arguments<'_>) {
    out.write_fmt(text).expect("the buffer grows");
}

/// A string as its type holds it. Of a type with a declared length, only an `explicit` cast may cut
/// off more than spaces.
pub fn fit_text(text: &str, sql_type: SqlType, explicit: bool) -> Result<&str> {
    match sql_type {
        SqlType::Name => return Ok(&text[..text.floor_char_boundary(crate::MAX_NAME_BYTES)]),
        SqlType::Letter => return Ok(letter(text)),
        _ => {}
    }
    let mut kept = text;
    if let SqlType::Varchar(Some(limit)) | SqlType::Char(Some(limit)) = sql_type
        && text.len() > limit as usize
        && let Some((end, _)) = text.char_indices().nth(limit as usize)
    {
        if !explicit && text[end..].bytes().any(|byte| byte != b' ') {
            return Err(SqlState::STRING_DATA_RIGHT_TRUNCATION
                .error(format!("value too long for type {sql_type}")));
        }
        kept = &text[..end];
    }
    Ok(if let SqlType::Char(Some(_)) = sql_type { kept.trim_end_matches(' ') } else { kept })
}

/// A `"char"` is one byte. Beyond ASCII it is written, and held, as a backslash and octal digits.
fn letter(text: &str) -> &'static str {
    letter_of_byte(byte_of_letter(text))
}

pub fn letter_of_byte(byte: u8) -> &'static str {
    static SPELLINGS: LazyLock<[String; 256]> = LazyLock::new(|| {
        std::array::from_fn(|byte| match byte {
            0 => String::new(),
            1..128 => char::from(byte as u8).into(),
            _ => format!("\\{byte:o}"),
        })
    });
    &SPELLINGS[usize::from(byte)]
}

pub fn byte_of_letter(text: &str) -> u8 {
    match text.as_bytes() {
        [b'\\', digits @ ..] if matches!(digits, [b'0'..=b'7', b'0'..=b'7', b'0'..=b'7']) => {
            digits.iter().fold(0, |byte, digit| byte << 3 | (digit - b'0'))
        }
        bytes => bytes.first().copied().unwrap_or(0),
    }
}

/// A text that sorts as the `"char"` does: the character whose code is its byte.
pub fn letter_rank(letter: &str) -> String {
    char::from(byte_of_letter(letter)).into()
}

pub fn letter_of_rank(rank: &str) -> String {
    letter_of_byte(rank.chars().next().map_or(0, |code| code as u8)).to_owned()
}

pub fn hex(bytes: &[u8]) -> String {
    let digit = |nibble: u8| char::from(b"0123456789abcdef"[usize::from(nibble)]);
    bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect()
}

pub fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let digits: Option<Vec<u32>> =
        text.chars().filter(|c| !c.is_ascii_whitespace()).map(|c| c.to_digit(16)).collect();
    let digits = digits.filter(|digits| digits.len() % 2 == 0);
    let digits = digits.ok_or_else(|| SqlError::invalid_parameter("invalid hexadecimal data"))?;
    Ok(digits.chunks(2).map(|pair| (pair[0] << 4 | pair[1]) as u8).collect())
}

pub fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return parse_hex(digits);
    }
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    loop {
        let (byte, after) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', after @ ..] => (b'\\', after),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', after @ ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, after)
            }
            [b'\\', ..] => return Err(SqlError::invalid_text("bytea", text)),
            [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}
