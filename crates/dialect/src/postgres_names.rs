//! What PostgreSQL 15 has, so that what we lack is refused as unsupported and not called unknown.
//!
//! `scripts/list-postgres-names` writes the lists in `catalog/` from a running PostgreSQL.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use crate::SqlType;

const FUNCTIONS: &str = include_str!("../catalog/functions.txt");
const OPERATORS: &str = include_str!("../catalog/operators.txt");
const KEYWORDS: &str = include_str!("../catalog/keywords.txt");
const TYPES: &str = include_str!("../catalog/types.txt");
const RELATIONS: &str = include_str!("../catalog/relations.txt");
const SETTINGS: &str = include_str!("../catalog/settings.txt");

/// What follows the name on its line. The lists are read only on the way to an error.
fn entry(list: &'static str, name: &str) -> Option<&'static str> {
    list.lines().find_map(|line| match line.strip_prefix(name)? {
        "" => Some(""),
        rest => rest.strip_prefix(' '),
    })
}

/// Whether there is some place where the word must be quoted to be a name.
pub fn is_keyword(word: &str) -> bool {
    static WORDS: LazyLock<BTreeSet<&str>> = LazyLock::new(|| KEYWORDS.lines().collect());
    WORDS.contains(word)
}

pub fn has_type(name: &str) -> bool {
    entry(TYPES, name).is_some()
}

/// Whether `pg_catalog` has this table or view or, if it is so qualified, `information_schema`.
pub fn has_relation(name: &str) -> bool {
    entry(RELATIONS, name.trim_start_matches("pg_catalog.")).is_some()
}

pub fn has_function_named(name: &str) -> bool {
    static NAMES: LazyLock<BTreeSet<&str>> =
        LazyLock::new(|| FUNCTIONS.lines().filter_map(|line| line.split(' ').next()).collect());
    NAMES.contains(name)
}

/// Whether a value of the first type converts to the second without being asked to.
pub type Converts = fn(SqlType, SqlType) -> bool;

pub fn has_function(name: &str, arguments: &[SqlType], converts: Converts) -> bool {
    entry(FUNCTIONS, name).is_some_and(|signatures| any_accepts(signatures, arguments, converts))
}

pub fn has_operator(symbol: &str, operands: &[SqlType], converts: Converts) -> bool {
    entry(OPERATORS, symbol).is_some_and(|signatures| any_accepts(signatures, operands, converts))
}

/// A signature is written as `(text,int4?,any*)`: `?` has a default, and `*` may be repeated.
fn any_accepts(signatures: &str, arguments: &[SqlType], converts: Converts) -> bool {
    signatures.split(' ').filter(|signature| !signature.is_empty()).any(|signature| {
        let parameters = Vec::from_iter(signature.trim_matches(['(', ')']).split_terminator(','));
        let required = parameters.iter().filter(|parameter| !parameter.ends_with('?')).count();
        let repeated = parameters.last().filter(|last| last.ends_with('*'));
        let mut wanted = parameters.iter().chain(repeated.into_iter().cycle());
        let mut common = None;
        arguments.len() >= required
            && arguments.iter().all(|&given| {
                let name = wanted.next().map(|name| name.trim_end_matches(['?', '*']));
                name.is_some_and(|name| accepts(name, given, &mut common, converts))
            })
    })
}

/// The polymorphic parameters of one call must agree on a `common` type.
fn accepts(parameter: &str, given: SqlType, common: &mut Option<SqlType>, converts: Converts) -> bool {
    if given == SqlType::Unknown || parameter == "any" || (given, parameter) == (SqlType::Time, "timetz") {
        return true;
    }
    let element = match parameter {
        "anyarray" | "anycompatiblearray" => given.element(),
        "anynonarray" => Some(given).filter(|given| given.element().is_none()),
        "anyelement" | "anycompatible" => Some(given),
        _ => {
            let is_named = |known: &SqlType| match parameter.strip_prefix('_') {
                Some(element) => matches!(known, SqlType::Array(_)) && known.name() == element,
                None => !matches!(known, SqlType::Array(_)) && known.name() == parameter,
            };
            return SqlType::all().find(is_named).is_some_and(|wanted| converts(given, wanted));
        }
    };
    element.is_some_and(|ours| {
        let theirs = *common.get_or_insert(ours);
        ours == theirs
            || (parameter.starts_with("anycompatible") && (converts(ours, theirs) || converts(theirs, ours)))
    })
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
        PostgresSetting::all().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, setting)| setting)
    }
}
