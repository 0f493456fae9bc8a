//! Choosing between users' functions and the built-in ones of the same name, by PostgreSQL's steps.
//!
//! The contest is with all of PostgreSQL's signatures, also those that we lack, so that a call
//! never goes to a user's function only because the better one is missing here. Types are therefore
//! given by their names.

use understudy_values::{Result, SqlState, SqlType};

use super::overloads::converts;
use super::postgres_signatures::{accepts_all, parameter_lists, spelled};

/// A user's function or procedure that a call may mean.
pub struct Overload<'o> {
    pub schema: &'o str,
    /// Whether it hides a built-in function with the same name and parameters.
    pub precedes_built_ins: bool,
    /// Those that the call has arguments for, in the order of the arguments.
    pub parameters: Vec<SqlType>,
}

struct Candidate {
    parameters: Vec<String>,
    /// Its position among the users' functions. `None` for a built-in one.
    position: Option<usize>,
}

impl Candidate {
    fn built_in(parameters: Vec<&str>) -> Candidate {
        Candidate {
            parameters: parameters.into_iter().map(str::to_owned).collect(),
            position: None,
        }
    }
}

/// The position of the function that gets the call, unless a built-in one does or none can.
/// `name` is as the call has it, and `functions` are in the order of the search path.
pub fn choose_overload(
    name: &str,
    functions: &[Overload],
    given: &[SqlType],
) -> Result<Option<usize>> {
    let written = |precedes_built_ins: bool| {
        let numbered = functions.iter().enumerate();
        numbered.filter(move |(_, it)| it.precedes_built_ins == precedes_built_ins).map(
            |(position, function)| Candidate {
                parameters: function.parameters.iter().map(|&it| spelled(it)).collect(),
                position: Some(position),
            },
        )
    };
    let built_in = parameter_lists(name, given.len()).map(Candidate::built_in);
    let mut candidates = Vec::<Candidate>::new();
    for next in written(true).chain(built_in).chain(written(false)) {
        // Two of one schema can look alike by their defaults, and then neither hides the other.
        let schema = |candidate: &Candidate| Some(functions[candidate.position?].schema);
        let is_hidden = candidates.iter().any(|earlier| {
            earlier.parameters == next.parameters
                && (next.position.is_none() || schema(earlier) != schema(&next))
        });
        if !is_hidden && accepts_all(&next.parameters, given, converts) {
            candidates.push(next);
        }
    }
    // A type's name as a function is a cast through text, unless some function fits exactly.
    if let &[from] = given
        && let Some(to) = SqlType::all().find(|it| it.name() == name)
        && (from == SqlType::Unknown || from.is_text() || to.is_text())
    {
        candidates.retain(|candidate| candidate.parameters[0] == spelled(from));
    }
    keep_best_for_known(&mut candidates, given);
    keep_best_for_unknown(&mut candidates, given);
    match &candidates[..] {
        [only] => Ok(only.position),
        several if several.iter().all(|it| it.position.is_none()) => Ok(None),
        _ => {
            let types = Vec::from_iter(given.iter().map(SqlType::to_string)).join(", ");
            Err(SqlState::AMBIGUOUS_FUNCTION
                .error(format!("function {name}({types}) is not unique")))
        }
    }
}

/// The type that each argument is converted to, by whichever of the built-in parameter `lists` gets
/// the call. It is `None` if that cannot be told.
pub fn wanted_types(lists: Vec<Vec<&str>>, given: &[SqlType]) -> Vec<Option<String>> {
    let accepting = lists.into_iter().filter(|list| accepts_all(list, given, converts));
    let mut candidates = Vec::from_iter(accepting.map(Candidate::built_in));
    keep_best_for_known(&mut candidates, given);
    keep_best_for_unknown(&mut candidates, given);
    let wanted = |candidate: &Candidate, at: usize| match &*candidate.parameters[at] {
        "anycompatible" => {
            let pairs = candidate.parameters.iter().zip(given);
            let alike = pairs.filter(|(wanted, _)| wanted.starts_with("anycompatible"));
            spelled(widest(alike.map(|(_, &given)| given.element().unwrap_or(given))))
        }
        name if name.starts_with("any") => spelled(given[at]),
        name => name.to_owned(),
    };
    let agreed = |at| {
        let mut names = candidates.iter().map(|candidate| wanted(candidate, at));
        names.next().filter(|first| names.all(|other| other == *first))
    };
    (0..given.len()).map(agreed).collect()
}

/// The type that the others convert to.
pub fn widest(types: impl Iterator<Item = SqlType>) -> SqlType {
    let wider = |known, next| if converts(next, known) { known } else { next };
    types.reduce(wider).unwrap_or(SqlType::Unknown)
}

/// The most exact matches win, and then the most conversions to a category's preferred type.
fn keep_best_for_known(candidates: &mut Vec<Candidate>, given: &[SqlType]) {
    let given = Vec::from_iter(given.iter().map(|&it| spelled(it)));
    let steps: [fn(&str, &str) -> bool; 2] = [
        |given, wanted| given == wanted,
        |given, wanted| given == wanted || preferred_for(given) == wanted,
    ];
    for counts in steps {
        let score = |candidate: &Candidate| {
            let pairs = given.iter().zip(&candidate.parameters);
            pairs.filter(|(given, wanted)| *given != "unknown" && counts(given, wanted)).count()
        };
        let top = candidates.iter().map(score).max();
        candidates.retain(|candidate| Some(score(candidate)) == top);
    }
}

/// An argument of unknown type is taken for a string if any candidate wants one, or else for what
/// all of them want. Failing that, it is tried as the type that all the other arguments have.
fn keep_best_for_unknown(candidates: &mut Vec<Candidate>, given: &[SqlType]) {
    let guess = |at: usize| {
        let wanted = || candidates.iter().map(|candidate| &*candidate.parameters[at]);
        let category = match wanted().any(|it| preferred_for(it) == "text") {
            true => "text",
            false => Some(preferred_for(wanted().next()?))
                .filter(|&first| wanted().all(|it| preferred_for(it) == first))?,
        };
        Some((at, category.to_owned(), wanted().any(|it| it == category)))
    };
    let unknown = (0..given.len()).filter(|&at| given[at] == SqlType::Unknown);
    if let Some(guesses) = unknown.map(guess).collect::<Option<Vec<_>>>() {
        keep_if_any(candidates, |candidate| {
            guesses.iter().all(|(at, category, has_preferred)| {
                let wanted = &*candidate.parameters[*at];
                wanted == category || (!has_preferred && preferred_for(wanted) == category)
            })
        });
    }
    let mut known = given.iter().filter(|&&it| it != SqlType::Unknown);
    if let Some(&first) = known.next()
        && known.all(|&it| it == first)
    {
        keep_if_any(candidates, |it| {
            accepts_all(&it.parameters, &vec![first; given.len()], converts)
        });
    }
}

fn keep_if_any(candidates: &mut Vec<Candidate>, test: impl Fn(&Candidate) -> bool) {
    if candidates.iter().any(&test) {
        candidates.retain(test);
    }
}

/// The preferred type of a type's category, which also stands for the category.
fn preferred_for(type_name: &str) -> &str {
    match type_name {
        "int2" | "int4" | "int8" | "numeric" | "float4" | "money" => "float8",
        "varchar" | "bpchar" | "name" => "text",
        "date" | "time" | "timetz" | "timestamp" => "timestamptz",
        other => other,
    }
}
