//! Choosing among the functions or operators of one name, by the steps that PostgreSQL documents:
//! those that the arguments convert to implicitly, then the most exact matches, then the most
//! preferred types, and last a guess for arguments of unknown type.

use understudy_functions::{self as functions, Overload};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::casts::{Coercion, can_cast, digits};
use super::{Binder, Typed};

fn listed(arguments: &[Typed]) -> Vec<String> {
    arguments.iter().map(|argument| argument.sql_type.unconstrained().to_string()).collect()
}

fn types_of(arguments: &[Typed]) -> Vec<SqlType> {
    arguments.iter().map(|argument| argument.sql_type.unconstrained()).collect()
}

pub fn converts(from: SqlType, to: SqlType) -> bool {
    can_cast(from, to, Coercion::Implicit)
}

/// Whether one of PostgreSQL's functions of this name accepts the arguments.
fn postgres_accepts(name: &str, arguments: &[Typed]) -> bool {
    super::postgres_signatures::has_function(name, &types_of(arguments), converts)
}

/// `0A000` if PostgreSQL has such a function, and otherwise `42883`.
pub fn no_function(name: &str, arguments: &[Typed]) -> SqlError {
    if postgres_accepts(name, arguments) {
        return SqlError::unsupported(format!(
            "the function {name}({})",
            listed(arguments).join(", ")
        ));
    }
    let error = SqlState::UNDEFINED_FUNCTION
        .error(format!("function {name}({}) does not exist", listed(arguments).join(", ")))
        .with_hint(
            "No function matches the given name and argument types. You might need to add \
                    explicit type casts.",
        )
        .about(&Vec::from_iter(name.split('.').map(str::to_owned)));
    if understudy_values::postgres_names::has_function_named(name) {
        return error;
    }
    // PostgreSQL's grammar reads these itself, so they are not in its catalog.
    let known = ["coalesce", "nullif", "greatest", "least"]
        .into_iter()
        .chain(understudy_values::postgres_names::function_names());
    error.suggesting("function", name, known.map(|known| (None, known)))
}

pub fn no_operator(symbol: &str, operands: &[Typed]) -> SqlError {
    let mut words = listed(operands);
    words.insert(words.len() - 1, symbol.to_owned());
    if super::postgres_signatures::has_operator(symbol, &types_of(operands), converts) {
        return SqlError::unsupported(format!("the operator {}", words.join(" ")));
    }
    SqlState::UNDEFINED_FUNCTION
        .error(format!(
            "operator does not exist: \
        {}",
            words.join(" ")
        ))
        .with_hint(
            "No operator matches the given name and argument types. You might need to add explicit \
         type casts.",
        )
}

fn is_preferred(sql_type: SqlType) -> bool {
    matches!(sql_type, SqlType::Float8 | SqlType::Text | SqlType::TimestampTz | SqlType::Interval)
}

/// The candidates that remain after every step; one, if the call is good.
fn best(name: &str, types: &[SqlType]) -> Vec<&'static Overload> {
    let accepts = |overload: &&Overload| {
        overload.parameters.len() == types.len()
            && types
                .iter()
                .zip(&overload.parameters)
                .all(|(&given, &wanted)| can_cast(given, wanted, Coercion::Implicit))
    };
    let mut candidates: Vec<&Overload> =
        functions::overloads(name).iter().filter(accepts).collect();
    let steps: [fn(SqlType, SqlType) -> bool; 4] = [
        |given, wanted| given == wanted,
        |given, wanted| given != SqlType::Unknown && given != wanted && is_preferred(wanted),
        |given, wanted| given == SqlType::Unknown && wanted == SqlType::Text,
        |given, wanted| given == SqlType::Unknown && is_preferred(wanted),
    ];
    for counts in steps {
        let score = |overload: &Overload| {
            types
                .iter()
                .zip(&overload.parameters)
                .filter(|&(&given, &wanted)| counts(given, wanted))
                .count()
        };
        let top = candidates.iter().map(|overload| score(overload)).max();
        candidates.retain(|overload| Some(score(overload)) == top);
    }
    candidates
}

impl Binder<'_> {
    /// `None` if no function of this name accepts the arguments.
    pub(super) fn overloaded(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let arguments: Vec<Typed> =
            arguments.iter().map(|argument| self.refreshed(argument.clone())).collect();
        let types: Vec<SqlType> =
            arguments.iter().map(|argument| argument.sql_type.unconstrained()).collect();
        let overload = match best(name, &types).as_slice() {
            [] => return Ok(None),
            [overload] => *overload,
            _ => {
                let message =
                    format!("function {name}({}) is not unique", listed(&arguments).join(", "));
                return Err(SqlState::AMBIGUOUS_FUNCTION.error(message));
            }
        };
        let mut exprs = Vec::new();
        for (argument, &wanted) in arguments.into_iter().zip(&overload.parameters) {
            let is_read_directly =
                wanted == SqlType::Numeric && digits(argument.sql_type).is_some();
            exprs.push(if is_read_directly {
                argument.expr
            } else {
                self.coerce(argument, wanted)?.expr
            });
        }
        exprs.extend(overload.takes_zone.then(|| self.zone()));
        Ok(Some(Typed::new(overload.function.apply(exprs), overload.returns)))
    }

    pub(super) fn call(&mut self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        self.overloaded(name, arguments)?.ok_or_else(|| no_function(name, arguments))
    }

    /// An operand of unknown type is first tried as the other's type.
    pub(super) fn operator(
        &mut self,
        name: &str,
        symbol: &str,
        operands: Vec<Typed>,
    ) -> Result<Typed> {
        let mut operands: Vec<Typed> =
            operands.into_iter().map(|operand| self.refreshed(operand)).collect();
        // The other operand could be days, an interval or a time, and `'30'` is valid as two.
        if let ("add", [SqlType::Date, SqlType::Unknown] | [SqlType::Unknown, SqlType::Date]) =
            (name, &types_of(&operands)[..])
        {
            let message = format!("operator is not unique: {}", listed(&operands).join(" + "));
            return Err(SqlState::AMBIGUOUS_FUNCTION.error(message));
        }
        if let [left, right] = operands.as_mut_slice()
            && let (SqlType::Unknown, other) | (other, SqlType::Unknown) =
                (left.sql_type.unconstrained(), right.sql_type.unconstrained())
            && functions::overloads(name)
                .iter()
                .any(|overload| overload.parameters == [other, other])
        {
            let unknown = if left.sql_type == SqlType::Unknown { left } else { right };
            *unknown = self.coerce(unknown.clone(), other)?;
        }
        match self.arithmetic(name, &operands)? {
            Some(result) => Ok(result),
            None => self.overloaded(name, &operands)?.ok_or_else(|| no_operator(symbol, &operands)),
        }
    }
}
