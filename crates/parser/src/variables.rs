//! The variables of a procedure, as one of its statements names them.
//!
//! Only the binder can tell whether such a name is also a column's. So it stays an identifier, and
//! is marked with the number of the parameter that has the variable's value. The mark is in its
//! span, where no text can put one. The stored SQL that the statement brings in has no marks, and
//! so sees no variable.

use std::ops::ControlFlow;

use sqlparser::tokenizer::Location;
use understudy_values::identifier;

use super::walk;
use crate::ast::{Expr, Ident};

/// The lines that stand for the two kinds of mark.
const CONTENDS: u64 = u64::MAX;
const YIELDS: u64 = u64::MAX - 1;

/// The variables that a statement may name, and those that it has named so far.
#[derive(Clone, Debug, Default)]
pub struct Variables {
    names: Vec<Vec<String>>,
    /// How many parameters the statement has before those for its variables.
    numbered: usize,
    yield_to_columns: bool,
    used: Vec<usize>,
}

/// What an identifier's mark says.
#[derive(Clone, Copy)]
pub struct Variable {
    /// Counted from zero.
    pub parameter: usize,
    /// Whether a column of the same name hides it. Otherwise that is an error.
    pub yields_to_column: bool,
}

impl Variable {
    /// Takes the first part of a name.
    pub fn named_by(name: &Ident) -> Option<Variable> {
        let Location { line, column } = name.span.end;
        (line >= YIELDS)
            .then_some(Variable { parameter: column as usize, yields_to_column: line == YIELDS })
    }
}

impl Variables {
    pub fn new(names: Vec<Vec<String>>, numbered: usize, yield_to_columns: bool) -> Variables {
        Variables { names, numbered, yield_to_columns, used: Vec::new() }
    }

    /// The positions among the names of those that have become parameters, in their order.
    pub fn used(&self) -> &[usize] {
        &self.used
    }

    /// What tells the statement from one with the same text and other variables. It is empty if
    /// none has been named, and otherwise has a byte that no client's text can.
    pub fn signature(&self) -> String {
        let names = Vec::from_iter(self.used.iter().map(|&at| &self.names[at]));
        match names.is_empty() {
            true => String::new(),
            false => format!("\0{} {} {names:?}", self.numbered, self.yield_to_columns),
        }
    }

    pub(crate) fn mark_in(&mut self, tree: &mut impl walk::Tree) {
        if self.names.is_empty() {
            return;
        }
        let _ = walk::visit_expressions_mut(tree, |part| {
            match part {
                Expr::Identifier(name) => self.mark(std::slice::from_mut(name)),
                Expr::CompoundIdentifier(parts) => self.mark(parts),
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }

    fn mark(&mut self, parts: &mut [Ident]) {
        let written = Vec::from_iter(parts.iter().map(identifier));
        let Some(at) = self.names.iter().position(|name| *name == written) else { return };
        if !self.used.contains(&at) {
            self.used.push(at);
        }
        let earlier = self.used.iter().take_while(|&&it| it != at).count();
        let line = if self.yield_to_columns { YIELDS } else { CONTENDS };
        parts[0].span.end = Location { line, column: (self.numbered + earlier) as u64 };
    }
}
