//! The shape of a statement: its syntax tree, with parameters in place of the constants that are
//! [lifted](Lifter) out of it.
//!
//! Statements that differ only in the literals within those constants have one shape, and so share
//! a tree and a plan. The invariant is that every other literal is part of the shape's *key*,
//! exactly as it was written. A literal therefore never needs to be recognized as one whose value
//! matters to planning. It is left out of the key only if it is known to have left the tree.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion_common::ScalarValue;
use sqlparser::tokenizer::{Location, Span};
use understudy_binder::{Binder, Lifter, parameter_number};
use understudy_parser::ast::{self, Value, ValueWithSpan};
use understudy_parser::walk;
use understudy_values::SqlType;

use super::lexer::{Lexed, Literal};
use super::{Action, Change, Command, Effect, Parsed};

/// A statement with more is rarely sent twice with the same number.
const MAX_CONSTANTS: usize = 1024;

#[derive(Debug)]
pub struct Shape {
    /// The tree. Its text is the key, which no client's statement can equal.
    pub statement: Parsed,
    /// For each literal, whether it is part of the key.
    is_in_key: Vec<bool>,
    /// For each of the client's own parameters, whether the tree still has it.
    pub keeps_parameter: Vec<bool>,
    constants: Vec<Constant>,
}

/// A lifted constant, as the first statement of its shape had it.
#[derive(Debug)]
struct Constant {
    expr: ast::Expr,
    /// Which of the statement's literals each of its values is, in the order of a visit.
    literals: Vec<Option<usize>>,
}

/// One statement, as a shape and its own literals.
#[derive(Clone, Debug)]
pub struct Lifted {
    pub shape: Arc<Shape>,
    pub text: Arc<str>,
    pub literals: Arc<[Literal]>,
}

impl Shape {
    /// `parsed` must be a tree of `lexed.text` that nobody else holds. Gives `None` for a statement
    /// that is not a query or a possibly keyed change, or that the lexer and the parser read
    /// differently.
    pub fn of(lexed: &Lexed, parsed: Parsed) -> Option<Shape> {
        let mut command =
            Arc::into_inner(parsed.command).filter(|_| parsed.truncated_names.is_empty())?;
        let (mut lifter, mut left_in_tree) = (Lifter::new(lexed.parameters), Vec::new());
        match &mut command {
            Command::Select { query, .. } => {
                lifter.query(query);
                left_in_tree = values_in(query);
            }
            Command::Change(change) => lift_change(&mut lifter, change, &mut left_in_tree)?,
            _ => return None,
        }
        let positions = positions_of(lexed);
        let find = |value: &ValueWithSpan| match &value.value {
            Value::Number(content, _) | Value::SingleQuotedString(content) => {
                let position = *positions.get(&value.span)?;
                (lexed.literals[position].content(lexed.text) == *content).then_some(Some(position))
            }
            _ => Some(None),
        };
        let (mut is_in_key, mut constants) = (vec![true; lexed.literals.len()], Vec::new());
        for mut expr in lifter.into_constants() {
            let literals = values_in(&mut expr).iter().map(find).collect::<Option<Vec<_>>>()?;
            literals.iter().flatten().for_each(|&position| is_in_key[position] = false);
            constants.push(Constant { expr, literals });
        }
        let mut keeps_parameter = vec![false; lexed.parameters];
        for value in &left_in_tree {
            find(value)?.into_iter().for_each(|position| is_in_key[position] = true);
            let own = parameter_number(&value.value).and_then(|number| number.checked_sub(1));
            own.and_then(|own| keeps_parameter.get_mut(own)).into_iter().for_each(|it| *it = true);
        }
        let statement = Parsed::new(key(lexed, &is_in_key), command);
        (constants.len() <= MAX_CONSTANTS).then_some(Shape {
            statement,
            is_in_key,
            keeps_parameter,
            constants,
        })
    }

    /// The key of another statement with this skeleton. It has this shape if that is this shape's.
    pub fn key_of(&self, lexed: &Lexed) -> String {
        key(lexed, &self.is_in_key)
    }
}

impl Lifted {
    /// The value and the type of each lifted constant, unless one has [none](Binder::constant).
    pub fn constants(&self, binder: &mut Binder) -> Option<Vec<(ScalarValue, SqlType)>> {
        let evaluate = |Constant { expr, literals }: &Constant| {
            let (mut expr, mut literals) = (expr.clone(), literals.iter());
            for_each_value(&mut expr, |value| {
                if let (
                    Some(&Some(position)),
                    Value::Number(it, _) | Value::SingleQuotedString(it),
                ) = (literals.next(), &mut value.value)
                {
                    *it = self.literals[position].content(&self.text);
                }
            });
            binder.constant(&expr)
        };
        self.shape.constants.iter().map(evaluate).collect()
    }
}

fn key(lexed: &Lexed, is_in_key: &[bool]) -> String {
    let mut key = lexed.skeleton.clone() + "\0\0";
    for (literal, &is_in_key) in lexed.literals.iter().zip(is_in_key) {
        key.extend([if is_in_key { &lexed.text[literal.span.clone()] } else { "" }, "\0"]);
    }
    key
}

/// Only the keyed path runs a change without knowing its values, so only its forms are lifted.
fn lift_change(
    lifter: &mut Lifter,
    change: &mut Change,
    left_in_tree: &mut Vec<ValueWithSpan>,
) -> Option<()> {
    let (effect, condition) = match &mut change.action {
        _ if change.with.is_some() => return None,
        Action::Insert { source, conflict, .. } => {
            lift_rows(lifter, source.as_mut()?)?;
            left_in_tree.extend(values_in(source));
            let arm = conflict.as_mut().map(|conflict| &mut conflict.arm);
            arm.map(|arm| (&mut arm.effect, &mut arm.condition)).unzip()
        }
        Action::Search { effect, from, condition } => {
            for table in &mut *from {
                match &mut table.relation {
                    ast::TableFactor::Derived { subquery, .. } => lift_rows(lifter, subquery)?,
                    ast::TableFactor::UNNEST { array_exprs, .. } => {
                        array_exprs.iter_mut().for_each(|array| lifter.value(array));
                    }
                    _ => return None,
                }
            }
            left_in_tree.extend(values_in(from));
            (Some(effect), Some(condition))
        }
        Action::Merge { .. } => return None,
    };
    if let Some(Effect::Update(assignments)) = effect {
        for assignment in assignments {
            lifter.assignment(&mut assignment.value);
            left_in_tree.extend(values_in(&mut assignment.value));
        }
    }
    if let Some(condition) = condition {
        lifter.condition(condition);
        left_in_tree.extend(values_in(condition));
    }
    left_in_tree.extend(values_in(&mut change.returning));
    Some(())
}

fn lift_rows(lifter: &mut Lifter, query: &mut ast::Query) -> Option<()> {
    let ast::SetExpr::Values(values) = &mut *query.body else { return None };
    values.rows.iter_mut().flat_map(|row| &mut row.content).for_each(|cell| lifter.value(cell));
    Some(())
}

/// The literals, by the lines and columns that the parser gives them.
fn positions_of(lexed: &Lexed) -> HashMap<Span, usize> {
    let (mut location, mut offset) = (Location::new(1, 1), 0);
    let mut advance = |to: usize| {
        for character in lexed.text[offset..to].chars() {
            location = match character {
                '\n' => Location::new(location.line + 1, 1),
                _ => Location::new(location.line, location.column + 1),
            };
        }
        offset = to;
        location
    };
    let span =
        |literal: &Literal| Span::new(advance(literal.span.start), advance(literal.span.end));
    lexed.literals.iter().map(span).zip(0..).collect()
}

fn values_in(tree: &mut impl walk::Tree) -> Vec<ValueWithSpan> {
    let mut values = Vec::new();
    for_each_value(tree, |value| values.push(value.clone()));
    values
}

fn for_each_value(tree: &mut impl walk::Tree, visit: impl FnMut(&mut ValueWithSpan)) {
    struct Values<F>(F);
    impl<F: FnMut(&mut ValueWithSpan)> ast::VisitorMut for Values<F> {
        type Break = ();

        fn pre_visit_value(&mut self, value: &mut ValueWithSpan) -> ControlFlow<()> {
            self.0(value);
            ControlFlow::Continue(())
        }
    }
    let _ = walk::visit_mut(tree, &mut Values(visit));
}
