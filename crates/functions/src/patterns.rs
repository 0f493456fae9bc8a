//! The functions of regular expressions, `SIMILAR TO`, and the escapes of `LIKE`.

use std::ops::Range;

use understudy_values::regexp::{Groups, Regexp, Search};
use understudy_values::{Result, SqlError, SqlState};

use super::Library;
use super::arrays::Texts;
use super::columns::check_batch;
use super::compiled_patterns::with;
use super::text::bounded;

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "regexp_like"(text: &str, pattern: &str) -> bool {
            with(pattern, "", |regexp| regexp.is_match(text))?
        }
        "regexp_like"(text: &str, pattern: &str, flags: &str) -> bool {
            with(pattern, once(flags)?, |regexp| regexp.is_match(text))?
        }
        "substring"(text: &str, pattern: &str) -> &str { substring(text, pattern)? }
        "substring"(text: &str, pattern: &str, escape: &str) -> &str {
            substring(text, &similar(pattern, escape)?)?
        }
        "regexp_replace"(text: &str, pattern: &str, new: &str) -> String {
            replace(text, pattern, new, 1, None, "")?
        }
        "regexp_replace"(text: &str, pattern: &str, new: &str, flags: &str) -> String {
            replace(text, pattern, new, 1, None, flags)?
        }
        "regexp_replace"(text: &str, pattern: &str, new: &str, start: i32) -> String {
            replace(text, pattern, new, start, None, "")?
        }
        "regexp_replace"(text: &str, pattern: &str, new: &str, start: i32, nth: i32) -> String {
            replace(text, pattern, new, start, Some(nth), "")?
        }
        "regexp_replace"(text: &str, pattern: &str, new: &str, start: i32, nth: i32, flags: &str)
            -> String {
            replace(text, pattern, new, start, Some(nth), flags)?
        }
        "regexp_match"(text: &str, pattern: &str) -> Texts {
            with(pattern, "", |regexp| next_groups(&mut regexp.search(text, 0), text))?
        }
        "regexp_match"(text: &str, pattern: &str, flags: &str) -> Texts {
            with(pattern, once(flags)?, |regexp| next_groups(&mut regexp.search(text, 0), text))?
        }
        "regexp_split_to_array"(text: &str, pattern: &str) -> Texts {
            with(pattern, "", |regexp| split(text, regexp))?
        }
        "regexp_split_to_array"(text: &str, pattern: &str, flags: &str) -> Texts {
            with(pattern, once(flags)?, |regexp| split(text, regexp))?
        }
        // Each match is written as an array, for the planner to make a row of.
        "regexp_matches "(text: &str, pattern: &str, flags: &str) -> Texts {
            all_groups(text, pattern, flags)?
        }
        "regexp_count"(text: &str, pattern: &str) -> i32 { count(text, pattern, 1, "")? }
        "regexp_count"(text: &str, pattern: &str, start: i32) -> i32 {
            count(text, pattern, start, "")?
        }
        "regexp_count"(text: &str, pattern: &str, start: i32, flags: &str) -> i32 {
            count(text, pattern, start, flags)?
        }
        "regexp_substr"(text: &str, pattern: &str) -> &str {
            nth_match(text, pattern, 1, 1, "", 0)?.map(|at| &text[at])
        }
        "regexp_substr"(text: &str, pattern: &str, start: i32) -> &str {
            nth_match(text, pattern, start, 1, "", 0)?.map(|at| &text[at])
        }
        "regexp_substr"(text: &str, pattern: &str, start: i32, nth: i32) -> &str {
            nth_match(text, pattern, start, nth, "", 0)?.map(|at| &text[at])
        }
        "regexp_substr"(text: &str, pattern: &str, start: i32, nth: i32, flags: &str) -> &str {
            nth_match(text, pattern, start, nth, flags, 0)?.map(|at| &text[at])
        }
        "regexp_substr"(text: &str, pattern: &str, start: i32, nth: i32, flags: &str, group: i32)
            -> &str {
            nth_match(text, pattern, start, nth, flags, group)?.map(|at| &text[at])
        }
        "regexp_instr"(text: &str, pattern: &str) -> i32 {
            place(text, nth_match(text, pattern, 1, 1, "", 0)?, 0)?
        }
        "regexp_instr"(text: &str, pattern: &str, start: i32) -> i32 {
            place(text, nth_match(text, pattern, start, 1, "", 0)?, 0)?
        }
        "regexp_instr"(text: &str, pattern: &str, start: i32, nth: i32) -> i32 {
            place(text, nth_match(text, pattern, start, nth, "", 0)?, 0)?
        }
        "regexp_instr"(text: &str, pattern: &str, start: i32, nth: i32, end: i32) -> i32 {
            place(text, nth_match(text, pattern, start, nth, "", 0)?, end)?
        }
        "regexp_instr"(text: &str, pattern: &str, start: i32, nth: i32, end: i32, flags: &str)
            -> i32 {
            place(text, nth_match(text, pattern, start, nth, flags, 0)?, end)?
        }
        "regexp_instr"(text: &str, pattern: &str, start: i32, nth: i32, end: i32, flags: &str,
            group: i32) -> i32 {
            place(text, nth_match(text, pattern, start, nth, flags, group)?, end)?
        }
        "similar_to_escape"(pattern: &str) -> String { similar(pattern, "\\")? }
        "similar_to_escape"(pattern: &str, escape: &str) -> String { similar(pattern, escape)? }
        "like_escape"(pattern: &str, escape: &str) -> String { with_backslashes(pattern, escape)? }
    }
}

/// The flags of a function to which `g` means nothing.
fn once(flags: &str) -> Result<&str> {
    match flags.contains('g') {
        true => {
            Err(SqlError::invalid_parameter("this function does not support the \"global\" option"))
        }
        false => Ok(flags),
    }
}

fn at_least(least: i32, value: i32, parameter: &str) -> Result<usize> {
    match value >= least {
        true => Ok(value as usize),
        false => Err(SqlError::invalid_parameter(format!(
            "invalid value for parameter \"{parameter}\": {value}"
        ))),
    }
}

/// The byte at which the `start`th character begins. Beyond the end, nothing can match.
fn start_byte(text: &str, start: i32) -> Result<usize> {
    let mut boundaries = text.char_indices().map(|(at, _)| at).chain([text.len()]);
    Ok(boundaries.nth(at_least(1, start, "start")? - 1).unwrap_or(text.len() + 1))
}

/// The first group if the pattern has one, and otherwise the whole match.
fn substring<'t>(text: &'t str, pattern: &str) -> Result<Option<&'t str>> {
    Ok(nth_match(text, pattern, 1, 1, "", 1)?.map(|at| &text[at]))
}

fn next_groups(search: &mut Search, text: &str) -> Result<Option<Texts>> {
    let Some(found) = search.next_match()? else { return Ok(None) };
    let groups = search.groups(found)?;
    check_batch(groups.iter().flatten().map(Range::len).sum())?;
    let skipped = usize::from(groups.len() > 1);
    Ok(Some(Texts(
        groups.into_iter().skip(skipped).map(|group| Some(text[group?].to_owned())).collect(),
    )))
}

fn all_groups(text: &str, pattern: &str, flags: &str) -> Result<Texts> {
    with(pattern, flags, |regexp| {
        let (mut search, mut matches, mut bytes) = (regexp.search(text, 0), Vec::new(), 0);
        while (matches.is_empty() || flags.contains('g'))
            && let Some(groups) = next_groups(&mut search, text)?
        {
            let written = groups.literal();
            bytes += written.len() + 2 * size_of::<String>();
            check_batch(bytes)?;
            matches.push(Some(written));
        }
        Ok(Texts(matches))
    })
}

/// An empty match at either end, or right after another match, splits nothing.
fn split(text: &str, regexp: &Regexp) -> Result<Texts> {
    let (mut search, mut start, mut failure) = (regexp.search(text, 0), 0, None);
    let matches =
        std::iter::from_fn(|| search.next_match().map_err(|error| failure = Some(error)).ok()?);
    let part_before = |found: Option<Range<usize>>| match found {
        Some(found) if found.end <= start || found.start == text.len() => None,
        Some(found) => Some(&text[std::mem::replace(&mut start, found.end)..found.start]),
        None => Some(&text[start..]),
    };
    let parts = Texts::of(matches.map(Some).chain([None]).filter_map(part_before));
    failure.map_or(parts, Err)
}

fn count(text: &str, pattern: &str, start: i32, flags: &str) -> Result<i32> {
    let start = start_byte(text, start)?;
    with(pattern, once(flags)?, |regexp| {
        let (mut search, mut count) = (regexp.search(text, start), 0);
        while search.next_match()?.is_some() {
            count += 1;
        }
        Ok(count)
    })
}

/// A group of the `nth` match. A pattern without groups counts as its own first group.
fn nth_match(
    text: &str,
    pattern: &str,
    start: i32,
    nth: i32,
    flags: &str,
    group: i32,
) -> Result<Option<Range<usize>>> {
    let (start, nth, group) =
        (start_byte(text, start)?, at_least(1, nth, "n")?, at_least(0, group, "subexpr")?);
    with(pattern, once(flags)?, |regexp| {
        let mut search = regexp.search(text, start);
        for _ in 1..nth {
            if search.next_match()?.is_none() {
                return Ok(None);
            }
        }
        match search.next_match()? {
            Some(found) if group == 0 || (group == 1 && regexp.group_count() == 0) => {
                Ok(Some(found))
            }
            Some(found) => Ok(search.groups(found)?.get(group).cloned().flatten()),
            None => Ok(None),
        }
    })
}

/// The position of a match's first character or, if `end` is 1, of the one after its last.
fn place(text: &str, found: Option<Range<usize>>, end: i32) -> Result<i32> {
    if !matches!(end, 0 | 1) {
        return Err(SqlError::invalid_parameter(format!(
            "invalid value for parameter \"endoption\": {end}"
        )));
    }
    Ok(found.map_or(0, |found| {
        text[..if end == 0 { found.start } else { found.end }].chars().count() as i32 + 1
    }))
}

/// Replaces the `nth` match, or every match if that is zero. Without it, the flag `g` decides.
fn replace(
    text: &str,
    pattern: &str,
    new: &str,
    start: i32,
    nth: Option<i32>,
    flags: &str,
) -> Result<String> {
    let start = start_byte(text, start)?;
    let nth = at_least(0, nth.unwrap_or_else(|| (!flags.contains('g')).into()), "n")?;
    let has_escapes = new.contains('\\');
    with(pattern, flags, |regexp| {
        let (mut search, mut replaced, mut copied, mut seen) =
            (regexp.search(text, start), String::new(), 0, 0);
        while (nth == 0 || seen < nth)
            && let Some(found) = search.next_match()?
        {
            seen += 1;
            if seen < nth {
                continue;
            }
            replaced.push_str(&text[copied..found.start]);
            copied = found.end;
            match has_escapes {
                true => expand(new, text, &search.groups(found)?, &mut replaced)?,
                false => bounded(replaced.len() + new.len()).map(|()| replaced.push_str(new))?,
            }
        }
        Ok(replaced + &text[copied..])
    })
}

fn expand(new: &str, text: &str, groups: &Groups, expanded: &mut String) -> Result<()> {
    let mut characters = new.chars().peekable();
    while let Some(character) = characters.next() {
        match characters.next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\'))
        {
            None | Some('\\') => expanded.push(character),
            Some(group) => {
                let found = groups.get(group.to_digit(10).unwrap_or(0) as usize).cloned().flatten();
                expanded.extend(found.map(|found| &text[found]));
            }
        }
        bounded(expanded.len())?;
    }
    Ok(())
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

/// The regular expression for a pattern of `SIMILAR TO`. Two escaped double quotes enclose its only
/// group, and what comes before them matches as little as it can.
fn similar(pattern: &str, escape: &str) -> Result<String> {
    if escape.chars().count() > 1 {
        return Err(SqlState::INVALID_ESCAPE_SEQUENCE.error("invalid escape string"));
    }
    let (mut result, mut characters) = (String::from("^(?:"), pattern.chars());
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    // How many brackets are open, and where the outermost one's first member goes, which may be
    // `]`.
    let (mut depth, mut first_member) = (0, 0);
    while let Some(character) = characters.next() {
        match character {
            _ if escape.starts_with(character) => match characters.next() {
                Some('"') if depth == 0 => result.push_str(separators.next().ok_or_else(|| {
                    SqlState::new("2200C").error(
                        "SQL regular expression may not contain more than two escape-double-quote \
                         separators",
                    )
                })?),
                escaped => result.extend(escaped.into_iter().flat_map(|escaped| ['\\', escaped])),
            },
            '\\' => result.push_str("\\\\"),
            _ if depth > 0 => {
                match character {
                    ']' if result.len() > first_member => depth -= 1,
                    '[' => depth += 1,
                    '^' if result.len() == first_member && result.ends_with('[') => {
                        first_member += 1
                    }
                    _ => {}
                }
                result.push(character);
            }
            '[' => {
                result.push('[');
                (depth, first_member) = (1, result.len());
            }
            '%' => result.push_str(".*"),
            '_' => result.push('.'),
            '(' => result.push_str("(?:"),
            '.' | '^' | '$' => result.extend(['\\', character]),
            _ => result.push(character),
        }
    }
    Ok(result + ")$")
}
