//! `json` is held as it was written, and `jsonb` as the one text that PostgreSQL prints for it. Any
//! part of such a text is again one, so the same functions look into both. They take valid text.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;

use serde_json::value::RawValue;
use understudy_budget::{catch_stop, or_unwind, reserve};

use crate::json_parts::{Parts, unquoted};
use crate::{Numeric, Result, SqlState};

const MAX_DEPTH: usize = 200;
/// As in PostgreSQL. A number can grow ten thousand times when its exponent is written out.
const MAX_BYTES: usize = 256 << 20;
/// What a value takes in memory while its container is put together, besides its text.
const BYTES_PER_VALUE: usize = 32;

/// A shorter container takes little memory, however many members it has.
const MIN_RESERVING_BYTES: usize = 64 << 10;
const MIN_FREE_STACK_BYTES: usize = 64 << 10;

/// Every loop and every recursion over JSON takes containers apart, so one checkpoint here bounds
/// them all.
fn before_taking_apart(json: &str) {
    crate::error::keep_stack_or_unwind(MIN_FREE_STACK_BYTES);
    if json.len() >= MIN_RESERVING_BYTES {
        let values = memchr::memchr_iter(b',', json.as_bytes()).count();
        or_unwind(reserve(values * 2 * BYTES_PER_VALUE));
    }
}

fn invalid(error: impl std::fmt::Display) -> crate::SqlError {
    SqlState::INVALID_TEXT_REPRESENTATION
        .error("invalid input syntax for type json")
        .with_detail(error.to_string())
}

/// The value without the space around it, if the text is valid.
pub fn checked(text: &str) -> Result<&str> {
    serde_json::from_str::<&RawValue>(text).map(RawValue::get).map_err(invalid)
}

pub fn kind(json: &str) -> &'static str {
    match json.trim_ascii_start().as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

/// Of several members with one name the last counts.
pub fn members(json: &str) -> Option<BTreeMap<String, &str>> {
    let mut members = BTreeMap::new();
    members.extend(pairs(json)?);
    Some(members)
}

/// The members as they were written: in order, and with any that share a name.
pub fn pairs(json: &str) -> Option<Vec<(String, &str)>> {
    before_taking_apart(json);
    let pairs = Parts::within(json, '{')?.in_pairs();
    pairs.map(|(name, value)| Some((unquoted(name)?.into_owned(), value))).collect()
}

pub fn elements(json: &str) -> Option<Vec<&str>> {
    before_taking_apart(json);
    Some(Parts::within(json, '[')?.collect())
}

/// The values of the members with this name. The last counts, and `jsonb` has at most one.
#[inline]
pub fn members_named<'j>(json: &'j str, name: &str) -> impl Iterator<Item = &'j str> {
    let mut pairs = Parts::within(json, '{').map(Parts::in_pairs);
    // An escape is longer than what it stands for.
    let is_named =
        move |it: &str| it.len() >= name.len() + 2 && unquoted(it).is_some_and(|it| it == name);
    std::iter::from_fn(move || Some(pairs.as_mut()?.find(|(it, _)| is_named(it))?.1))
}

pub fn member<'j>(json: &'j str, name: &str) -> Option<&'j str> {
    members_named(json, name).last()
}

/// A negative index counts from the end.
pub fn element(json: &str, index: i32) -> Option<&str> {
    let mut elements = Parts::within(json, '[')?;
    let from = if index < 0 { elements.clone().count() } else { 0 };
    elements.nth(from.checked_add_signed(index as isize)?)
}

pub fn at_path<'j>(json: &'j str, path: &[Option<String>]) -> Option<&'j str> {
    // PostgreSQL keeps the space before a scalar that is the whole text.
    let is_container = matches!(kind(json), "object" | "array");
    let whole = if is_container { json.trim() } else { json.trim_end() };
    path.iter().try_fold(whole, |json, step| {
        crate::error::checkpoint_or_unwind();
        match (kind(json), step.as_deref()?) {
            ("array", index) => element(json, index.trim_ascii_start().parse().ok()?),
            (_, name) => member(json, name),
        }
    })
}

/// A string without its quotes, no text for null, and anything else as it is.
#[inline]
pub fn text_within(json: &str) -> Option<Cow<'_, str>> {
    (json.trim_ascii() != "null").then(|| unquoted(json).unwrap_or(Cow::Borrowed(json)))
}

/// A copy of [`text_within`].
pub fn as_text(json: &str) -> Option<String> {
    text_within(json).map(Cow::into_owned)
}

pub fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// The text of the `jsonb` value, from text that need not be valid.
pub fn normalized(text: &str) -> Result<String> {
    catch_stop(|| normalized_within(checked(text)?, 0, &Cell::new(0)))?
}

fn normalized_within(json: &str, depth: usize, spent: &Cell<usize>) -> Result<String> {
    crate::checkpoint()?;
    if depth > MAX_DEPTH {
        return Err(crate::error::too_deep());
    }
    if spent.replace(spent.get() + BYTES_PER_VALUE) > MAX_BYTES {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error("the jsonb value is too large"));
    }
    let inner = |json| normalized_within(json, depth + 1, spent);
    let string = |text: &str| match text.contains('\0') {
        true => Err(SqlState::new("22P05").error("unsupported Unicode escape sequence")),
        false => Ok(quoted(text)),
    };
    Ok(match kind(json) {
        "object" => {
            let mut members = Vec::from_iter(
                members(json).ok_or_else(|| invalid("a name is not valid Unicode"))?,
            );
            members.sort_by_key(|(name, _)| name.len());
            let members = members
                .into_iter()
                .map(|(name, value)| Ok(format!("{}: {}", string(&name)?, inner(value)?)));
            format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(", "))
        }
        "array" => {
            let elements = elements(json).unwrap_or_default().into_iter().map(inner);
            format!("[{}]", elements.collect::<Result<Vec<_>>>()?.join(", "))
        }
        "string" => string(&serde_json::from_str::<String>(json).map_err(invalid)?)?,
        "number" => {
            let digits = Numeric::parse(json)?.to_string();
            spent.set(spent.get() + digits.len());
            digits
        }
        _ => json.to_owned(),
    })
}

/// `@>`, of two `jsonb` values.
pub fn contains(whole: &str, part: &str) -> bool {
    match (kind(whole), kind(part)) {
        ("array", "string" | "number" | "boolean" | "null") => holds(whole, &format!("[{part}]")),
        _ => holds(whole, part),
    }
}

fn holds(whole: &str, part: &str) -> bool {
    fn number(text: &str) -> &str {
        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
    }
    let both = |bracket| {
        let both = Parts::within(whole, bracket).zip(Parts::within(part, bracket));
        both.inspect(|_| crate::error::keep_stack_or_unwind(MIN_FREE_STACK_BYTES))
    };
    if let Some((ours, theirs)) = both('{') {
        // Both have their names in the same order, and spell them alike.
        let mut ours = ours.in_pairs();
        theirs.in_pairs().all(|(name, part)| {
            ours.find(|(own, _)| *own == name).is_some_and(|(_, whole)| holds(whole, part))
        })
    } else if let Some((ours, mut theirs)) = both('[') {
        theirs.all(|part| {
            crate::error::checkpoint_or_unwind();
            ours.clone().any(|whole| holds(whole, part))
        })
    } else {
        whole == part || [kind(whole), kind(part)] == ["number"; 2] && number(whole) == number(part)
    }
}
