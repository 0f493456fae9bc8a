//! Making one `jsonb` value from another, and ordering them. Both take and give the text that
//! `jsonb` is held as.

use std::collections::BTreeMap;

use super::json::{as_text, elements, kind, members, pairs, quoted};
use crate::{Numeric, Result, SqlError, SqlState};

fn object<V: AsRef<str>>(members: BTreeMap<String, V>) -> String {
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|(name, _)| name.len());
    let members =
        members.iter().map(|(name, value)| format!("{}: {}", quoted(name), value.as_ref()));
    format!("{{{}}}", Vec::from_iter(members).join(", "))
}

fn array(elements: &[&str]) -> String {
    format!("[{}]", elements.join(", "))
}

/// `||`.
pub fn joined(left: &str, right: &str) -> String {
    if let (Some(mut ours), Some(theirs)) = (members(left), members(right)) {
        ours.extend(theirs);
        return object(ours);
    }
    let as_elements = |json| elements(json).unwrap_or_else(|| vec![json]);
    array(&[as_elements(left), as_elements(right)].concat())
}

/// Without the members, or the strings of an array, that `is_unwanted` names.
pub fn without(json: &str, is_unwanted: impl Fn(&str) -> bool) -> Result<String> {
    if let Some(mut members) = members(json) {
        members.retain(|name, _| !is_unwanted(name));
        return Ok(object(members));
    }
    let mut elements =
        elements(json).ok_or_else(|| SqlError::invalid_parameter("cannot delete from scalar"))?;
    elements.retain(|item| {
        kind(item) != "string" || !as_text(item).is_some_and(|text| is_unwanted(&text))
    });
    Ok(array(&elements))
}

#[derive(Clone, Copy)]
pub enum Edit<'e> {
    Remove,
    Replace(&'e str),
    /// Replaces, or adds where only the path's last step is missing.
    Put(&'e str),
}

pub fn edited(json: &str, path: &[Option<String>], edit: Edit) -> Result<String> {
    match kind(json) {
        "object" | "array" => edit_within(json, path, edit),
        _ => Err(SqlError::invalid_parameter("cannot change a path in a scalar")),
    }
}

fn edit_within(json: &str, path: &[Option<String>], edit: Edit) -> Result<String> {
    let Some((step, rest)) = path.split_first() else { return Ok(json.to_owned()) };
    let step = step
        .as_ref()
        .ok_or_else(|| SqlState::NULL_VALUE_NOT_ALLOWED.error("a path element is null"))?;
    let changed = |old: Option<&str>| match (old, rest, edit) {
        (Some(old), [_, ..], _) => edit_within(old, rest, edit).map(Some),
        (Some(_), [], Edit::Replace(new)) | (_, [], Edit::Put(new)) => Ok(Some(new.to_owned())),
        _ => Ok(None),
    };
    if let Some(mut members) = members(json) {
        let new = changed(members.remove(step))?;
        members.extend(new.as_deref().map(|new| (step.clone(), new)));
        return Ok(object(members));
    }
    let Some(mut elements) = elements(json) else { return Ok(json.to_owned()) };
    let not_an_index = |_| {
        SqlState::INVALID_TEXT_REPRESENTATION
            .error(format!("path element \"{step}\" is not an integer"))
    };
    let (index, count) = (
        i64::from(step.trim_ascii_start().parse::<i32>().map_err(not_an_index)?),
        elements.len() as i64,
    );
    let index = if index < 0 { index + count } else { index };
    let at = index.clamp(0, count) as usize;
    let new = changed((0..count).contains(&index).then(|| elements.remove(at)))?;
    elements.splice(at..at, new.as_deref());
    Ok(array(&elements))
}

pub fn without_nulls(json: &str) -> String {
    if let Some(members) = members(json) {
        let kept = members.into_iter().filter(|(_, value)| *value != "null");
        return object(kept.map(|(name, value)| (name, without_nulls(value))).collect());
    }
    let Some(elements) = elements(json) else { return json.to_owned() };
    format!("[{}]", Vec::from_iter(elements.into_iter().map(without_nulls)).join(", "))
}

pub fn pretty(json: &str, depth: usize) -> String {
    let inner = |json| pretty(json, depth + 1);
    let (lines, (open, close)): (Vec<_>, _) = match (pairs(json), elements(json)) {
        (Some(pairs), _) => (
            pairs
                .into_iter()
                .map(|(name, value)| format!("{}: {}", quoted(&name), inner(value)))
                .collect(),
            ('{', '}'),
        ),
        (_, Some(elements)) => (elements.into_iter().map(inner).collect(), ('[', ']')),
        _ => return json.to_owned(),
    };
    let margin = format!("\n{}", "    ".repeat(depth));
    let lines = Vec::from_iter(lines.iter().map(|line| format!("{margin}    {line}")));
    format!("{open}{}{margin}{close}", lines.join(","))
}

/// Bytes that compare as the values do: by kind, then a container by its size, and then by its
/// parts.
pub fn sort_key(json: &str) -> Result<Vec<u8>> {
    let mut key = Vec::new();
    // An empty array comes before every scalar, unless it is within something.
    if json != "[]" {
        write_key(json, &mut key)?;
    }
    Ok(key)
}

fn write_key(json: &str, key: &mut Vec<u8>) -> Result<()> {
    let terminated = |bytes: &[u8], key: &mut Vec<u8>| {
        key.extend(
            bytes
                .iter()
                .flat_map(|&byte| [byte, 0xff].into_iter().take(1 + usize::from(byte == 0))),
        );
        key.extend([0, 0]);
    };
    let kinds = ["null", "string", "number", "boolean", "array", "object"];
    key.extend(kinds.iter().position(|known| *known == kind(json)).map(|rank| rank as u8));
    match kind(json) {
        "string" => terminated(as_text(json).unwrap_or_default().as_bytes(), key),
        "number" => terminated(&Numeric::key_bytes(&Numeric::parse(json)?.to_bytes()), key),
        "array" => {
            let elements = elements(json).unwrap_or_default();
            key.extend((elements.len() as u32).to_be_bytes());
            elements.into_iter().try_for_each(|element| write_key(element, key))?;
        }
        "object" => {
            let pairs = pairs(json).unwrap_or_default();
            key.extend((pairs.len() as u32).to_be_bytes());
            for (name, value) in pairs {
                terminated(name.as_bytes(), key);
                write_key(value, key)?;
            }
        }
        _ => key.push(u8::from(json == "true")),
    }
    Ok(())
}
