//! What a query's filters say of the names and oids that it wants of a system table.
//!
//! A [`Condition`] may let through more values than its filter does, and never fewer. The query
//! still applies the filter itself.

use std::collections::BTreeSet;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use understudy_binder::RelationColumn;
use understudy_values::SqlType;

use crate::{Inventory, Oid, directory::Heading};

/// What a column of a system table tells of the relation that its row comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Key {
    /// The oid of the relation, or of a part of it.
    Oid,
    /// The name of the relation, or of one of its indexes or constraints.
    Name,
    /// The name or the oid of its schema.
    Schema,
    /// Zero, or the oid of a table that it refers to.
    Referenced,
}

/// The values that a column may have, as their texts.
pub struct Condition {
    pub(crate) column: usize,
    pub(crate) values: BTreeSet<String>,
    patterns: Vec<Pattern>,
}

/// How a text begins. `None` stands for any one character.
struct Pattern {
    start: Vec<Option<char>>,
    is_whole: bool,
    /// The text is first put in lower case.
    is_of_lower_case: bool,
}

impl Pattern {
    fn exact(text: &str) -> Pattern {
        Pattern { start: text.chars().map(Some).collect(), is_whole: true, is_of_lower_case: false }
    }

    fn of_like(pattern: &str) -> Pattern {
        let (mut start, mut rest) = (Vec::new(), pattern.chars());
        let is_whole = loop {
            match rest.next() {
                None => break true,
                Some('%') => break false,
                Some('_') => start.push(None),
                Some('\\') => start.push(rest.next()),
                plain => start.push(plain),
            }
        };
        Pattern { start, is_whole, is_of_lower_case: false }
    }

    /// The forms that `psql` and `pg_dump` make of a name: `^(name)$` and `^(start.*)$`.
    fn of_regular_expression(pattern: &str) -> Option<Pattern> {
        let whole = pattern.strip_prefix("^(")?.strip_suffix(")$")?;
        let start = whole.strip_suffix(".*").unwrap_or(whole);
        let is_plain = start.chars().all(|it| it.is_alphanumeric() || "_ -".contains(it));
        is_plain.then(|| Pattern { is_whole: start == whole, ..Pattern::exact(start) })
    }

    fn admits(&self, text: &str) -> bool {
        let lower = |it: char| if self.is_of_lower_case { it.to_ascii_lowercase() } else { it };
        let mut rest = text.chars().map(lower);
        let fits = |wanted: &Option<char>| rest.next().is_some_and(|it| wanted.unwrap_or(it) == it);
        self.start.iter().all(fits) && (!self.is_whole || rest.next().is_none())
            || self.is_of_lower_case && !text.is_ascii()
    }

    /// What all the texts that it admits begin with.
    fn prefix(&self) -> String {
        self.start.iter().map_while(|it| it.filter(|_| !self.is_of_lower_case)).collect()
    }
}

/// `None` unless it is a text or a whole number. The inner `None` is null.
pub(crate) fn constant(expr: &Expr) -> Option<Option<String>> {
    match expr {
        Expr::Alias(alias) => constant(&alias.expr),
        Expr::Literal(ScalarValue::Int64(number), _) => Some(number.map(|it| it.to_string())),
        Expr::Literal(value, _) => value.try_as_str().map(|text| text.map(str::to_owned)),
        _ => None,
    }
}

/// The only argument, if it is a call of this function.
pub(crate) fn argument_of<'e>(function: &str, expr: &'e Expr) -> Option<&'e Expr> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == function && call.args.len() == 1 => {
            call.args.first()
        }
        _ => None,
    }
}

pub(crate) fn is_comparable(column: &RelationColumn) -> bool {
    matches!(column.sql_type, SqlType::Oid | SqlType::Name)
}

impl Condition {
    pub(crate) fn of(filter: &Expr, columns: &[RelationColumn]) -> Option<Condition> {
        let position = |expr: &Expr| {
            let name = &expr.try_as_col()?.name;
            columns.iter().position(|it| it.name == *name && is_comparable(it))
        };
        let matching = |text: &Expr, pattern: Pattern| {
            let lowered = argument_of("lower_text", text);
            let patterns = vec![Pattern { is_of_lower_case: lowered.is_some(), ..pattern }];
            let column = position(lowered.unwrap_or(text))?;
            Some(Condition { column, values: BTreeSet::new(), patterns })
        };
        let among = |column: &Expr, list: &[Expr]| {
            let values = list.iter().map(constant).collect::<Option<Vec<_>>>()?;
            let values = values.into_iter().flatten().collect();
            Some(Condition { column: position(column)?, values, patterns: Vec::new() })
        };
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
                let (column, value) =
                    if constant(left).is_some() { (right, left) } else { (left, right) };
                among(column, std::slice::from_ref(value))
                    .or_else(|| matching(column, Pattern::exact(&constant(value)??)))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                let (mut one, other) =
                    (Condition::of(left, columns)?, Condition::of(right, columns)?);
                one.values.extend(other.values);
                one.patterns.extend(other.patterns);
                (one.column == other.column).then_some(one)
            }
            Expr::InList(list) if !list.negated => among(&list.expr, &list.list),
            Expr::Like(like)
                if !like.negated && !like.case_insensitive && like.escape_char.is_none() =>
            {
                matching(&like.expr, Pattern::of_like(&constant(&like.pattern)??))
            }
            Expr::ScalarFunction(call) if call.name() == "regexp_like_text_text" => {
                matching(&call.args[0], Pattern::of_regular_expression(&constant(&call.args[1])??)?)
            }
            _ => None,
        }
    }

    pub(crate) fn admits(&self, text: &str) -> bool {
        self.values.contains(text) || self.patterns.iter().any(|pattern| pattern.admits(text))
    }

    /// Whether it admits no value but these.
    pub(crate) fn is_within(&self, values: &BTreeSet<String>) -> bool {
        self.patterns.is_empty() && self.values.is_subset(values)
    }

    fn oids(&self) -> impl Iterator<Item = Oid> {
        self.values.iter().filter_map(|text| text.parse().ok())
    }
}

impl Inventory {
    /// The relations from which a row that meets the conditions can come. `None` stands for any,
    /// and for more than `most`.
    pub(crate) fn relations_meeting(
        &self,
        conditions: &[(Key, &Condition)],
        most: usize,
    ) -> Option<BTreeSet<Oid>> {
        let (mut relations, mut schemas) = (None::<BTreeSet<Oid>>, None::<BTreeSet<&str>>);
        for &(key, condition) in conditions {
            let directory = self.directory();
            let oid = |heading: &Heading| heading.oid;
            let found: BTreeSet<_> = match key {
                Key::Oid => {
                    condition.oids().filter_map(|it| directory.holder(it)).map(oid).collect()
                }
                Key::Referenced if condition.values.contains("0") => continue,
                Key::Referenced => {
                    condition.oids().flat_map(|it| directory.linked_to(it)).map(oid).collect()
                }
                Key::Name => {
                    let mut found = BTreeSet::new();
                    for name in &condition.values {
                        let same = directory.names_from(name).take_while(|it| it.0 == name);
                        found.extend(same.map(|(_, oid)| oid));
                    }
                    for pattern in &condition.patterns {
                        let prefix = pattern.prefix();
                        let names = directory.names_from(&prefix);
                        found.extend(names.filter(|it| pattern.admits(it.0)).map(|(_, oid)| oid));
                    }
                    found
                }
                Key::Schema => {
                    let admitted = self.schemas().values().filter(|it| {
                        (condition.admits(&it.name) || condition.admits(&it.oid.to_string()))
                            && schemas.as_ref().is_none_or(|known| known.contains(&*it.name))
                    });
                    schemas = Some(admitted.map(|it| &*it.name).collect());
                    continue;
                }
            };
            relations = Some(relations.map_or_else(|| found.clone(), |known| &known & &found));
        }
        let relations = match (relations, schemas) {
            (Some(mut relations), Some(schemas)) => {
                let holder = |&oid: &Oid| self.directory().holder(oid);
                relations.retain(|oid| holder(oid).is_some_and(|it| schemas.contains(&*it.schema)));
                relations
            }
            (None, Some(schemas)) => {
                let members = schemas.iter().flat_map(|it| self.directory().members_of(it));
                members.take(most.saturating_add(1)).collect()
            }
            (relations, None) => relations?,
        };
        (relations.len() <= most).then_some(relations)
    }
}
