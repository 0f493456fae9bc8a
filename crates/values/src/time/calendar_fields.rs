//! Splits the text of a date, a time or an interval into fields, as PostgreSQL's manual describes
//! in its appendix "Date/Time Input Interpretation".

use super::calendar::{HOUR, MINUTE, MONTHS, SECOND};

const MAX_FIELDS: usize = 25;

/// Why a text is no value. The caller knows the type and the text, and so makes the error.
#[derive(Debug)]
pub enum Fault {
    Malformed,
    OutOfRange,
    Other(crate::SqlError),
}

impl From<crate::SqlError> for Fault {
    fn from(error: crate::SqlError) -> Fault {
        Fault::Other(error)
    }
}

pub fn require(holds: bool, otherwise: Fault) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(otherwise) }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Digits, perhaps with a fraction.
    Number,
    /// Digits with colons.
    Clock,
    /// Parts joined by `-`, `/` or `.`: a date, or the name of a zone.
    Joined,
    /// A sign and digits.
    Signed,
    Word,
}

pub fn month_named(word: &str) -> Option<i64> {
    let position = MONTHS.iter().position(|name| is_name_of(name, word));
    position.map(|index| index as i64 + 1).or((word == "sept").then_some(9))
}

/// Whether `word` is the name in full, or its first three letters.
pub fn is_name_of(name: &str, word: &str) -> bool {
    word.eq_ignore_ascii_case(name) || word.eq_ignore_ascii_case(&name[..3])
}

/// The words that end before a digit. Any other goes on, as `est5edt` does.
fn is_keyword(word: &str) -> bool {
    const WORDS: &str = "ad allballs am at bc d dow doy dst epoch fri friday h infinity isodow \
                         isoyear j jd \
        julian m mm mon monday now on pm s sat saturday sun sunday t thu thur thurs thursday today \
        tomorrow tue tues tuesday wed wednesday weds y yesterday";
    month_named(word).is_some() || WORDS.split(' ').any(|known| known == word)
}

/// The fields, in lower case.
pub fn split(text: &str) -> Result<Vec<(Kind, String)>, Fault> {
    let lower = text.to_ascii_lowercase();
    let bytes = lower.as_bytes();
    let byte = |at: usize| bytes.get(at).copied().unwrap_or(0);
    let run = |from: usize, goes_on: &dyn Fn(u8) -> bool| {
        from + bytes[from..].iter().take_while(|&&it| goes_on(it)).count()
    };
    let digits = |from| run(from, &|it| it.is_ascii_digit());
    let letters = |from| run(from, &|it| it.is_ascii_alphabetic());
    let is_space = |it: u8| it.is_ascii_whitespace() || it == 0x0B;
    let (mut fields, mut start) = (Vec::new(), 0);
    while start < bytes.len() {
        let (kind, end) = match byte(start) {
            b'0'..=b'9' => match (digits(start), byte(digits(start))) {
                (at, b':') => (Kind::Clock, run(at, &|it| matches!(it, b'0'..=b':' | b'.'))),
                (at, joint @ (b'-' | b'/' | b'.')) => match digits(at + 1) {
                    end if end == at + 1 => {
                        (Kind::Joined, run(end, &|it| it.is_ascii_alphanumeric() || it == joint))
                    }
                    end if byte(end) == joint => {
                        (Kind::Joined, run(end, &|it| it.is_ascii_digit() || it == joint))
                    }
                    end => (if joint == b'.' { Kind::Number } else { Kind::Joined }, end),
                },
                (at, _) => (Kind::Number, at),
            },
            b'.' => (Kind::Number, digits(start + 1)),
            b'a'..=b'z' => match (letters(start), byte(letters(start))) {
                (end, b'+' | b'0'..=b'9') if is_keyword(&lower[start..end]) => (Kind::Word, end),
                (end, b'+' | b'-' | b'/' | b'.' | b'0'..=b'9') => (
                    Kind::Joined,
                    run(end, &|it| it.is_ascii_alphanumeric() || b"+-/_.:".contains(&it)),
                ),
                (end, _) => (Kind::Word, end),
            },
            b'+' | b'-' => match run(start + 1, &is_space) {
                at if byte(at).is_ascii_digit() => {
                    (Kind::Signed, run(at, &|it| matches!(it, b'0'..=b':' | b'.' | b'-')))
                }
                at if byte(at).is_ascii_alphabetic() => (Kind::Word, letters(at)),
                _ => return Err(Fault::Malformed),
            },
            other => {
                require(is_space(other) || other.is_ascii_punctuation(), Fault::Malformed)?;
                start += 1;
                continue;
            }
        };
        require(fields.len() < MAX_FIELDS, Fault::Malformed)?;
        fields.push((kind, lower[start..end].replace(char::is_whitespace, "")));
        start = end;
    }
    Ok(fields)
}

/// The integer that the text begins with, which is zero if there is none, and what follows it.
pub fn leading_integer(text: &str) -> Result<(i64, &str), Fault> {
    let sign = usize::from(text.starts_with(['+', '-']));
    match text[sign..].bytes().take_while(u8::is_ascii_digit).count() {
        0 => Ok((0, text)),
        count => Ok((
            text[..sign + count].parse().map_err(|_| Fault::OutOfRange)?,
            &text[sign + count..],
        )),
    }
}

/// A point and digits, or nothing.
pub fn fraction(text: &str) -> Result<f64, Fault> {
    match text.strip_prefix('.') {
        None if text.is_empty() => Ok(0.0),
        Some(digits) if digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            format!("0.{digits}0").parse().map_err(|_| Fault::Malformed)
        }
        _ => Err(Fault::Malformed),
    }
}

pub fn fraction_of_second(text: &str) -> Result<i64, Fault> {
    Ok((fraction(text)? * 1e6).round_ties_even() as i64)
}

/// Hours, and the microseconds after them, from `h:m`, `h:m:s[.fraction]` or `m:s.fraction`. With
/// `minutes_first`, two plain numbers are minutes and seconds.
pub fn clock(text: &str, minutes_first: bool) -> Result<(i64, i64), Fault> {
    let (first, rest) = leading_integer(text)?;
    let (second, rest) = leading_integer(rest.strip_prefix(':').ok_or(Fault::Malformed)?)?;
    let (hours, minutes, (seconds, rest)) = match rest.strip_prefix(':') {
        Some(rest) => (first, second, leading_integer(rest)?),
        None if rest.is_empty() && !minutes_first => (first, second, (0, rest)),
        None => (0, first, (second, rest)),
    };
    let microseconds = fraction_of_second(rest)?;
    require((0..60).contains(&minutes) && (0..=60).contains(&seconds), Fault::OutOfRange)?;
    require(hours < i64::MAX / HOUR - 1, Fault::OutOfRange)?;
    Ok((hours, minutes * MINUTE + seconds * SECOND + microseconds))
}
