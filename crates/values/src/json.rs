//! `json` is held as it was written, and `jsonb` as the one text that PostgreSQL prints for it. Any
//! part of such a text is again one, so the same functions look into both. They take valid text.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use understudy_budget::{catch_stop, or_unwind, reserve};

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
    match json.trim_start().as_bytes().first() {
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
    before_taking_apart(json);
    let members: BTreeMap<String, &RawValue> = serde_json::from_str(json).ok()?;
    Some(members.into_iter().map(|(name, value)| (name, value.get())).collect())
}

/// The members as they were written: in order, and with any that share a name.
pub fn pairs(json: &str) -> Option<Vec<(String, &str)>> {
    struct Pairs;

    impl<'j> Visitor<'j> for Pairs {
        type Value = Vec<(String, &'j str)>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<M: MapAccess<'j>>(self, mut map: M) -> Result<Self::Value, M::Error> {
            let entries = std::iter::from_fn(|| map.next_entry::<String, &RawValue>().transpose());
            entries.map(|entry| entry.map(|(name, value)| (name, value.get()))).collect()
        }
    }
    before_taking_apart(json);
    serde_json::Deserializer::from_str(json).deserialize_map(Pairs).ok()
}

pub fn elements(json: &str) -> Option<Vec<&str>> {
    before_taking_apart(json);
    Some(
        serde_json::from_str::<Vec<&RawValue>>(json).ok()?.into_iter().map(RawValue::get).collect(),
    )
}

pub fn member<'j>(json: &'j str, name: &str) -> Option<&'j str> {
    members(json)?.remove(name)
}

/// A negative index counts from the end.
pub fn element(json: &str, index: i32) -> Option<&str> {
    let elements = elements(json)?;
    let from = if index < 0 { elements.len() } else { 0 };
    elements.get(from.checked_add_signed(index as isize)?).copied()
}

pub fn at_path<'j>(json: &'j str, path: &[Option<String>]) -> Option<&'j str> {
    path.iter().try_fold(json.trim(), |json, step| match (kind(json), step.as_deref()?) {
        ("array", index) => element(json, index.parse().ok()?),
        (_, name) => member(json, name),
    })
}

/// A string without its quotes, no text for null, and anything else as it is.
pub fn as_text(json: &str) -> Option<String> {
    serde_json::from_str(json).unwrap_or_else(|_| Some(json.to_owned()))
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
    crate::error::checkpoint_or_unwind();
    let number = |text: &str| {
        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
            .to_owned()
    };
    match (kind(whole), kind(part)) {
        ("object", "object") => {
            let ours = members(whole).unwrap_or_default();
            members(part)
                .into_iter()
                .flatten()
                .all(|(name, part)| ours.get(&name).is_some_and(|whole| holds(whole, part)))
        }
        ("array", "array") => {
            let ours = elements(whole).unwrap_or_default();
            elements(part)
                .into_iter()
                .flatten()
                .all(|part| ours.iter().any(|whole| holds(whole, part)))
        }
        ("number", "number") => number(whole) == number(part),
        _ => whole == part,
    }
}
