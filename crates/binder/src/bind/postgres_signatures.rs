//! Whether PostgreSQL has a function or an operator for some argument types, which decides whether
//! a call that we cannot bind is unsupported or simply wrong.

use understudy_values::SqlType;
use understudy_values::postgres_names::{OPERATORS, entry, signatures_of};

/// Whether a value of the first type converts to the second without being asked to.
pub type Converts = fn(SqlType, SqlType) -> bool;

pub fn has_function(name: &str, arguments: &[SqlType], converts: Converts) -> bool {
    signatures_of(name).is_some_and(|signatures| any_accepts(signatures, arguments, converts))
}

/// A type as a signature has it.
pub fn spelled(sql_type: SqlType) -> String {
    match sql_type {
        SqlType::Array(_) => format!("_{}", sql_type.name()),
        _ => sql_type.name().to_owned(),
    }
}

/// Whether one of that name has parameters of these very types.
pub fn has_signature(name: &str, parameters: &[SqlType]) -> bool {
    let wanted =
        format!("({})", Vec::from_iter(parameters.iter().map(|&it| spelled(it))).join(","));
    signatures_of(name).is_some_and(|signatures| signatures.split(' ').any(|it| it == wanted))
}

/// For each function of that name that takes so many arguments, the type that it wants for each.
pub fn parameter_lists(name: &str, count: usize) -> impl Iterator<Item = Vec<&'static str>> {
    lists_in(signatures_of(name).unwrap_or_default(), count)
}

/// Likewise for an operator.
pub fn operand_lists(symbol: &str, count: usize) -> impl Iterator<Item = Vec<&'static str>> {
    lists_in(entry(OPERATORS, symbol).unwrap_or_default(), count)
}

pub fn has_operator(symbol: &str, operands: &[SqlType], converts: Converts) -> bool {
    entry(OPERATORS, symbol).is_some_and(|signatures| any_accepts(signatures, operands, converts))
}

fn any_accepts(signatures: &str, arguments: &[SqlType], converts: Converts) -> bool {
    lists_in(signatures, arguments.len()).any(|wanted| accepts_all(&wanted, arguments, converts))
}

/// A signature is written as `(text,int4?,any*)`: `?` has a default, and `*` may be repeated.
fn lists_in(signatures: &str, count: usize) -> impl Iterator<Item = Vec<&str>> {
    signatures.split(' ').filter(|signature| !signature.is_empty()).filter_map(move |signature| {
        let parameters = Vec::from_iter(signature.trim_matches(['(', ')']).split_terminator(','));
        let required = parameters.iter().filter(|parameter| !parameter.ends_with('?')).count();
        let repeated = parameters.last().filter(|last| last.ends_with('*'));
        let wanted = parameters.iter().chain(repeated.into_iter().cycle()).take(count);
        let wanted = Vec::from_iter(wanted.map(|name| name.trim_end_matches(['?', '*'])));
        (count >= required && wanted.len() == count).then_some(wanted)
    })
}

pub fn accepts_all(parameters: &[impl AsRef<str>], given: &[SqlType], converts: Converts) -> bool {
    let mut common = None;
    let mut pairs = parameters.iter().zip(given);
    pairs.all(|(wanted, &given)| accepts(wanted.as_ref(), given, &mut common, converts))
}

/// The polymorphic parameters of one call must agree on a `common` type.
fn accepts(
    parameter: &str,
    given: SqlType,
    common: &mut Option<SqlType>,
    converts: Converts,
) -> bool {
    if given == SqlType::Unknown
        || parameter == "any"
        || (given, parameter) == (SqlType::Time, "timetz")
    {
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
            || (parameter.starts_with("anycompatible")
                && (converts(ours, theirs) || converts(theirs, ours)))
    })
}
