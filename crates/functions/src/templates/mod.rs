//! Formatting and reading by template: `to_char`, `to_date`, `to_timestamp` and `to_number`.
//!
//! A pattern that PostgreSQL knows and this module does not is refused, never copied out as if it
//! were text.

mod moments;
mod numbers;
mod reading;

use arrow::array::ArrayRef;
use understudy_values::calendar::{Date, Instant, Timestamp};
use understudy_values::interval::Interval;
use understudy_values::{Numeric, Result, SqlError, SqlType, TimeZone};

use super::{Call, Library};
use moments::{Piece, pieces, show_interval, show_moment};
use numbers::{Number, read_number, show_number};
use reading::read_moment;

pub(super) fn declare(library: &mut Library) {
    use SqlType::{Text, Unknown};
    library.overload(&["to_char"], &[SqlType::Timestamp, Text], Text, |call| {
        let local = call.argument::<Timestamp>(0)?;
        by_template(call, |row, pieces, out| show_moment(local(row), None, pieces, out))
    });
    library.overload(&["to_char"], &[SqlType::TimestampTz, Text, Unknown], Text, |call| {
        let (instant, zone) = (call.argument::<Instant>(0)?, call.argument::<TimeZone>(2)?(0));
        by_template(call, |row, pieces, out| {
            show_moment(zone.local(instant(row)), Some((instant(row), zone)), pieces, out)
        })
    });
    library.overload(&["to_char"], &[SqlType::Interval, Text], Text, |call| {
        let span = call.argument::<Interval>(0)?;
        by_template(call, |row, pieces, out| show_interval(span(row), pieces, out))
    });
    functions! { library;
        "to_char"(value: Numeric, template: &str) -> String {
            show_number(Number::Exact(value), template)?
        }
        "to_char"(value: i64, template: &str) -> String {
            show_number(Number::Exact(value.into()), template)?
        }
        "to_char"(value: i32, template: &str) -> String {
            show_number(Number::Exact(i64::from(value).into()), template)?
        }
        "to_char"(value: f64, template: &str) -> String {
            show_number(Number::Float(value, f64::DIGITS), template)?
        }
        "to_char"(value: f32, template: &str) -> String {
            show_number(Number::Float(value.into(), f32::DIGITS), template)?
        }
        "to_date"(text: &str, template: &str) -> Date { read_moment(text, template)?.date }
        "to_timestamp"(text: &str, template: &str, zone: TimeZone) -> Instant {
            read_moment(text, template)?.instant(zone)?
        }
        "to_number"(text: &str, template: &str) -> Numeric { read_number(text, template)? }
    }
}

/// The second argument is a template of dates and times, which is taken apart only when it changes.
fn by_template(
    call: &Call,
    show: impl Fn(usize, &[Piece], &mut String) -> Result<bool>,
) -> Result<ArrayRef> {
    let (template, mut latest, mut parsed) = (call.argument::<&str>(1)?, "", Vec::new());
    call.texts(|row, out| {
        let template = template(row);
        if !std::ptr::eq(template, latest) && template != latest {
            (latest, parsed) = (template, pieces(template)?);
        }
        Ok(!template.is_empty() && show(row, &parsed, out)?)
    })
}

const MAX_TEMPLATE_BYTES: usize = 64 << 10;

/// A template is taken apart into pieces that are far larger than its characters.
fn check_length(template: &str) -> Result<()> {
    understudy_values::checkpoint()?;
    match template.len() <= MAX_TEMPLATE_BYTES {
        true => Ok(()),
        false => Err(SqlError::unsupported(format!(
            "a template of more than {MAX_TEMPLATE_BYTES} bytes"
        ))),
    }
}

fn refused(pattern: &str) -> SqlError {
    SqlError::unsupported(format!("the template pattern \"{pattern}\" here"))
}

/// Steps over `word` if it comes next in upper or in lower case, and gives it as it was written.
fn take<'t>(rest: &mut &'t str, word: &str) -> Option<&'t str> {
    let (head, tail) = rest.split_at_checked(word.len())?;
    let is_lower = || head.bytes().eq(word.bytes().map(|byte| byte.to_ascii_lowercase()));
    (head == word || is_lower()).then(|| {
        *rest = tail;
        head
    })
}

/// Steps over one character that is no pattern, or over text in double quotes, and gives each
/// character to `each` with whether it was quoted.
fn take_text(rest: &mut &str, mut each: impl FnMut(char, bool)) {
    let mut characters = rest.chars();
    match characters.next() {
        Some('"') => {
            while let Some(character) = characters.next().filter(|&character| character != '"') {
                each(
                    if character == '\\' { characters.next().unwrap_or('\\') } else { character },
                    true,
                );
            }
        }
        Some('\\') if characters.as_str().starts_with('"') => {
            characters.next().into_iter().for_each(|quote| each(quote, false))
        }
        other => other.into_iter().for_each(|character| each(character, false)),
    }
    *rest = characters.as_str();
}

/// The English ending for the ordinal of these digits, in the case of the pattern `TH`.
fn ordinal(digits: &str, written: &str) -> String {
    let ending = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    in_case(ending, written)
}

/// A capitalized word, in the case in which its pattern was written.
fn in_case(word: &str, written: &str) -> String {
    match written {
        _ if !written.contains(char::is_lowercase) => word.to_uppercase(),
        _ if written.starts_with(char::is_lowercase) => word.to_lowercase(),
        _ => word.to_owned(),
    }
}

/// For a number from 1 to 3999.
fn roman(number: i64) -> String {
    let digit = |value: i64, [one, five, ten]: [&str; 3]| match value as usize {
        4 => [one, five].concat(),
        9 => [one, ten].concat(),
        value => five.repeat(value / 5) + &one.repeat(value % 5),
    };
    let places = [
        (1000, ["M", "", ""]),
        (100, ["C", "D", "M"]),
        (10, ["X", "L", "C"]),
        (1, ["I", "V", "X"]),
    ];
    places.into_iter().map(|(unit, letters)| digit(number / unit % 10, letters)).collect()
}
