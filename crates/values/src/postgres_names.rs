//! What PostgreSQL 15 has, so that what we lack is refused as unsupported and not called unknown.
//!
//! `scripts/list-postgres-names` writes the lists in `catalog/` from a running PostgreSQL.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

const FUNCTIONS: &str = include_str!("../catalog/functions.txt");
pub const OPERATORS: &str = include_str!("../catalog/operators.txt");
const KEYWORDS: &str = include_str!("../catalog/keywords.txt");
const TYPES: &str = include_str!("../catalog/types.txt");
const RELATIONS: &str = include_str!("../catalog/relations.txt");
const SETTINGS: &str = include_str!("../catalog/settings.txt");

/// What follows the name on its line. The lists are read only on the way to an error.
pub fn entry(list: &'static str, name: &str) -> Option<&'static str> {
    list.lines().find_map(|line| match line.strip_prefix(name)? {
        "" => Some(""),
        rest => rest.strip_prefix(' '),
    })
}

/// Whether there is some place where the word must be quoted to be a name.
fn is_keyword(word: &str) -> bool {
    static WORDS: LazyLock<BTreeSet<&str>> = LazyLock::new(|| KEYWORDS.lines().collect());
    WORDS.contains(word)
}

/// A name as it must be written in a statement.
pub fn quote_identifier(name: &str) -> String {
    let plain = name.starts_with(|c| matches!(c, 'a'..='z' | '_'))
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'))
        && !is_keyword(name);
    if plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

pub fn has_type(name: &str) -> bool {
    entry(TYPES, name).is_some()
}

/// Whether `pg_catalog` has this table or view or, if it is so qualified, `information_schema`.
pub fn has_relation(name: &str) -> bool {
    entry(RELATIONS, name.trim_start_matches("pg_catalog.")).is_some()
}

/// A name comes once for each of its signatures.
pub fn function_names<'a>() -> impl Iterator<Item = &'a str> {
    FUNCTIONS.lines().filter_map(|line| line.split(' ').next())
}

pub fn has_function_named(name: &str) -> bool {
    signatures_of(name).is_some()
}

/// The function's [`entry`], found quickly.
pub fn signatures_of(name: &str) -> Option<&'static str> {
    static ENTRIES: LazyLock<BTreeMap<&str, &str>> = LazyLock::new(|| {
        FUNCTIONS.lines().map(|line| line.split_once(' ').unwrap_or((line, ""))).collect()
    });
    ENTRIES.get(name).copied()
}

/// One of PostgreSQL's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PostgresSetting {
    /// It tunes plans or memory, and cannot change an answer.
    Tuning { default: &'static str },
    /// A session may set it, and something would then behave differently.
    Session,
    /// No session may set it.
    Server,
}

impl PostgresSetting {
    /// Each with its name in lower case.
    pub fn all() -> impl Iterator<Item = (&'static str, PostgresSetting)> {
        SETTINGS.lines().filter_map(|line| {
            let mut words = line.splitn(3, ' ');
            let (name, kind) = (words.next()?, words.next()?);
            let setting = match kind {
                "tuning" => PostgresSetting::Tuning { default: words.next()? },
                "session" => PostgresSetting::Session,
                _ => PostgresSetting::Server,
            };
            Some((name, setting))
        })
    }

    pub fn named(name: &str) -> Option<PostgresSetting> {
        PostgresSetting::all()
            .find(|(known, _)| known.eq_ignore_ascii_case(name))
            .map(|(_, setting)| setting)
    }
}
