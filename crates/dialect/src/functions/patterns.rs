//! Regular expressions, `SIMILAR TO`, and the escapes of `LIKE`.
//!
//! Patterns run on the `regex` crate, in linear time. It has no back-references or look-around, which are
//! refused by name, and among alternatives it prefers the first where PostgreSQL prefers the longest.

use std::cell::RefCell;
use std::ops::Range;

use arrow::array::ArrayRef;
use memchr::memmem::Finder;
use regex::{Captures, Regex, RegexBuilder};

use super::arrays::Texts;
use super::text::bounded;
use super::{Call, Kernel, Library, Returns};
use crate::{Result, SqlError, SqlState, SqlType};

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "regexp_like"(text: &str, pattern: &str) -> bool { with(pattern, "", |regex| regex.is_match(text))? }
        "regexp_like"(text: &str, pattern: &str, flags: &str) -> bool { with(pattern, flags, |regex| regex.is_match(text))? }
        "regexp_count"(text: &str, pattern: &str) -> i32 { with(pattern, "", |regex| regex.find_iter(text).count() as i32)? }
        "regexp_substr"(text: &str, pattern: &str) -> &str { with(pattern, "", |regex| Some(regex.find(text)?.as_str()))? }
        "substring"(text: &str, pattern: &str) -> &str {
            with(pattern, "", |regex| Some(regex.captures(text)?.get(usize::from(regex.captures_len() > 1))?.as_str()))?
        }
        "regexp_replace"(text: &str, pattern: &str, new: &str) -> String { replace(text, pattern, new, "")? }
        "regexp_replace"(text: &str, pattern: &str, new: &str, flags: &str) -> String { replace(text, pattern, new, flags)? }
        "regexp_match"(text: &str, pattern: &str) -> Texts { with(pattern, "", |regex| regex.captures(text).map(groups))? }
        "regexp_match"(text: &str, pattern: &str, flags: &str) -> Texts { with(pattern, flags, |regex| regex.captures(text).map(groups))? }
        "regexp_split_to_array"(text: &str, pattern: &str) -> Texts { with(pattern, "", |regex| split(text, regex))?? }
        "regexp_split_to_array"(text: &str, pattern: &str, flags: &str) -> Texts { with(pattern, flags, |regex| split(text, regex))?? }
        // Each match is written as an array, for the planner to make a row of.
        "regexp_matches "(text: &str, pattern: &str, flags: &str) -> Texts {
            let most = if flags.contains('g') { usize::MAX } else { 1 };
            with(pattern, flags, |regex| Texts(regex.captures_iter(text).take(most).map(|it| Some(groups(it).literal())).collect()))?
        }
        "regexp_count"(text: &str, pattern: &str, start: i32) -> i32 { matches_from(text, pattern, start, "")?.len() as i32 }
        "regexp_count"(text: &str, pattern: &str, start: i32, flags: &str) -> i32 { matches_from(text, pattern, start, flags)?.len() as i32 }
        "regexp_substr"(text: &str, pattern: &str, start: i32) -> &str { nth_match(text, pattern, start, 1, "")?.map(|at| &text[at]) }
        "regexp_substr"(text: &str, pattern: &str, start: i32, nth: i32) -> &str { nth_match(text, pattern, start, nth, "")?.map(|at| &text[at]) }
        "regexp_substr"(text: &str, pattern: &str, start: i32, nth: i32, flags: &str) -> &str {
            nth_match(text, pattern, start, nth, flags)?.map(|at| &text[at])
        }
        "regexp_instr"(text: &str, pattern: &str) -> i32 { place(text, nth_match(text, pattern, 1, 1, "")?) }
        "regexp_instr"(text: &str, pattern: &str, start: i32) -> i32 { place(text, nth_match(text, pattern, start, 1, "")?) }
        "regexp_instr"(text: &str, pattern: &str, start: i32, nth: i32) -> i32 { place(text, nth_match(text, pattern, start, nth, "")?) }
        "similar_to_escape"(pattern: &str, escape: &str) -> String { similar(&with_backslashes(pattern, escape)?) }
        "like_escape"(pattern: &str, escape: &str) -> String { with_backslashes(pattern, escape)? }
    }
    library.add(Kernel::new(LIKE_PIECES.to_owned(), Returns::Always(SqlType::Bool), like_pieces).strict());
}

/// `LIKE` with a constant pattern whose only wildcard is `%`, and which has at least one.
pub const LIKE_PIECES: &str = "like_pieces";

/// Searching for each piece in turn is several times quicker than the regular expression that Arrow would build.
fn like_pieces(call: &Call) -> Result<ArrayRef> {
    let (text, pattern) = (call.argument::<&str>(0)?, call.argument::<&str>(1)?(0));
    let (start, rest) = pattern.split_once('%').unwrap_or((pattern, ""));
    let (middle, end) = rest.rsplit_once('%').unwrap_or(("", rest));
    let pieces: Vec<_> = middle.split('%').filter(|piece| !piece.is_empty()).map(Finder::new).collect();
    let matches = |text: &str| {
        let text = if start.is_empty() { text } else { text.strip_prefix(start)? };
        let text = if end.is_empty() { text } else { text.strip_suffix(end)? };
        let after = |from: usize, piece: &Finder| {
            Some(from + piece.find(&text.as_bytes()[from..])? + piece.needle().len())
        };
        pieces.iter().try_fold(0, after)
    };
    call.rows(|row| Ok(Some(matches(text(row)).is_some())))
}

/// Compiles the pattern unless it is the one that this thread used last, as it is throughout a batch.
fn with<T>(pattern: &str, flags: &str, action: impl FnOnce(&Regex) -> T) -> Result<T> {
    thread_local!(static LAST: RefCell<Option<(String, String, Regex)>> = const { RefCell::new(None) });
    LAST.with_borrow_mut(|last| match last {
        Some((known, known_flags, regex)) if known == pattern && known_flags == flags => Ok(action(regex)),
        _ => Ok(action(&last.insert((pattern.to_owned(), flags.to_owned(), compile(pattern, flags)?)).2)),
    })
}

fn compile(pattern: &str, flags: &str) -> Result<Regex> {
    if let Some(flag) = flags.chars().find(|flag| !"gicnm".contains(*flag)) {
        return Err(SqlError::unsupported(format!("the regular expression option \"{flag}\"")));
    }
    let (mut translated, mut characters) = (String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        translated.push(character);
        match (character == '\\').then(|| characters.next()).flatten() {
            Some('y') => translated.push('b'),
            Some('Y') => translated.push('B'),
            Some('m') => translated.push('<'),
            Some('M') => translated.push('>'),
            Some('Z') => translated.push('z'),
            Some(literal @ ('b' | 'B' | '<' | '>')) => {
                let code = match literal {
                    'b' => 8,
                    'B' => b'\\',
                    other => other as u8,
                };
                translated.push_str(&format!("x{code:02x}"));
            }
            other => translated.extend(other),
        }
    }
    let by_line = flags.contains(['n', 'm']);
    let mut builder = RegexBuilder::new(&translated);
    builder
        .case_insensitive(flags.rfind('i') > flags.rfind('c'))
        .multi_line(by_line)
        .dot_matches_new_line(!by_line);
    builder.build().map_err(|error| {
        let text = error.to_string();
        let reason = text.rsplit("error: ").next().unwrap_or(&text);
        let state = if reason.contains("not supported") {
            SqlState::FEATURE_NOT_SUPPORTED
        } else {
            SqlState::INVALID_REGULAR_EXPRESSION
        };
        state.error(format!("invalid regular expression: {reason}"))
    })
}

fn groups(captures: Captures) -> Texts {
    let skipped = usize::from(captures.len() > 1);
    Texts(captures.iter().skip(skipped).map(|group| Some(group?.as_str().to_owned())).collect())
}

/// An empty match at either end, or right after another match, splits nothing.
fn split(text: &str, regex: &Regex) -> Result<Texts> {
    let (mut start, end) = (0, text.len());
    let part_before = |found: Option<Range<usize>>| match found {
        Some(found) if found.is_empty() && (found.start <= start || found.start == end) => None,
        Some(found) => Some(&text[std::mem::replace(&mut start, found.end)..found.start]),
        None => Some(&text[start..]),
    };
    Texts::of(regex.find_iter(text).map(|found| Some(found.range())).chain([None]).filter_map(part_before))
}

/// Counted from zero, where SQL counts from one.
fn ordinal(number: i32) -> Result<usize> {
    usize::try_from(i64::from(number) - 1)
        .map_err(|_| SqlError::invalid_parameter(format!("invalid value for a position: {number}")))
}

/// The matches from the `start`th character on.
fn matches_from(text: &str, pattern: &str, start: i32, flags: &str) -> Result<Vec<Range<usize>>> {
    let boundaries =
        |from: usize| text[from..].char_indices().map(move |(at, _)| from + at).chain([text.len()]);
    let mut next = boundaries(0).nth(ordinal(start)?);
    with(pattern, flags, |regex| {
        Vec::from_iter(std::iter::from_fn(|| {
            let found = regex.find_at(text, next?)?;
            next = boundaries(found.end()).nth(usize::from(found.is_empty()));
            Some(found.range())
        }))
    })
}

fn nth_match(text: &str, pattern: &str, start: i32, nth: i32, flags: &str) -> Result<Option<Range<usize>>> {
    Ok(matches_from(text, pattern, start, flags)?.into_iter().nth(ordinal(nth)?))
}

fn place(text: &str, found: Option<Range<usize>>) -> i32 {
    found.map_or(0, |found| text[..found.start].chars().count() as i32 + 1)
}

fn replace(text: &str, pattern: &str, new: &str, flags: &str) -> Result<String> {
    let expand = |captures: &Captures, expanded: &mut String| {
        let mut characters = new.chars().peekable();
        while let Some(character) = characters.next() {
            bounded(expanded.len())?;
            match characters.next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                None | Some('\\') => expanded.push(character),
                Some(group) => expanded.extend(
                    captures.get(group.to_digit(10).unwrap_or(0) as usize).map(|found| found.as_str()),
                ),
            }
        }
        Ok::<_, SqlError>(())
    };
    with(pattern, flags, |regex| {
        let (mut replaced, mut copied) = (String::new(), 0);
        for captures in regex.captures_iter(text).take(if flags.contains('g') { usize::MAX } else { 1 }) {
            let found = captures.get_match();
            replaced.push_str(&text[copied..found.start()]);
            expand(&captures, &mut replaced)?;
            copied = found.end();
        }
        Ok(replaced + &text[copied..])
    })?
}

/// The same pattern with a backslash as its escape, before only the characters that need one.
fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let invalid = |message| SqlState::INVALID_ESCAPE_SEQUENCE.error(message);
    if escape.chars().count() > 1 {
        return Err(invalid("invalid escape string"));
    }
    let (mut result, mut characters) = (String::new(), pattern.chars());
    while let Some(mut character) = characters.next() {
        let escaped = escape.starts_with(character);
        if escaped {
            character = characters
                .next()
                .ok_or_else(|| invalid("LIKE pattern must not end with escape character"))?;
        }
        if character == '\\' || (escaped && character.is_ascii_punctuation()) {
            result.push('\\');
        }
        result.push(character);
    }
    Ok(result)
}

fn similar(pattern: &str) -> String {
    let (mut result, mut characters, mut in_class) = (String::from("^(?:"), pattern.chars(), false);
    while let Some(character) = characters.next() {
        match character {
            '\\' => result.extend([Some('\\'), characters.next()].into_iter().flatten()),
            '%' if !in_class => result.push_str(".*"),
            '_' if !in_class => result.push('.'),
            '.' | '^' | '$' if !in_class => result.extend(['\\', character]),
            _ => result.push(character),
        }
        in_class = (in_class || character == '[') && character != ']';
    }
    result + ")$"
}
