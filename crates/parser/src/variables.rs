//! The variables of a procedure, as one of its statements names them.
//!
//! Only the binder can tell whether such a name is also a column's. So it stays an identifier, and
//! is marked with the number of the parameter that has the variable's value. The mark is in its
//! span, where no text can put one. The stored SQL that the statement brings in has no marks, and
//! so sees no variable.
//!
//! Of a record, only the fields can be parameters. Any other use of its name is noted here, and
//! [refused](Variables::check_records) before the binder can take it for a table's.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Span, Token};
use understudy_values::{Result, SqlError, SqlState, identifier};

use super::walk;
use crate::ast::{Expr, Ident, TableFactor, VisitorMut};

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
    /// The positions among the names of the records.
    records: Vec<usize>,
    /// Each with the position of its record.
    other_uses: Vec<(usize, RecordUse)>,
    /// The names by which the statement knows its tables, in whichever of its scopes.
    tables: BTreeSet<String>,
}

/// A use of a record's name that is not for one of its fields.
#[derive(Clone, Debug)]
enum RecordUse {
    /// `r`.
    Whole,
    /// `r.*`.
    Star,
    MissingField(String),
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
    /// Of equal names the first counts. `records` has the positions of those that are records.
    pub fn new(
        names: Vec<Vec<String>>,
        records: Vec<usize>,
        numbered: usize,
        yield_to_columns: bool,
    ) -> Variables {
        Variables { names, records, numbered, yield_to_columns, ..Variables::default() }
    }

    /// For a table that is not in a tree: the target of a change.
    pub fn note_table(&mut self, name: &str) {
        if !self.records.is_empty() {
            self.tables.insert(name.to_owned());
        }
    }

    /// Fails unless the statement names only the fields of its records. If variables yield to
    /// columns, a table of the record's name may be meant instead.
    pub fn check_records(&self) -> Result<()> {
        for (record, used) in &self.other_uses {
            let spelling = &self.names[*record];
            let (name, written) = (&spelling[spelling.len() - 1], spelling.join("."));
            let is_table = self.tables.contains(&written);
            let is_field = |it: &Vec<String>| it.len() > spelling.len() && it.starts_with(spelling);
            return Err(match used {
                RecordUse::Star | RecordUse::MissingField(_)
                    if is_table && self.yield_to_columns =>
                {
                    continue;
                }
                RecordUse::MissingField(_) if !self.names.iter().any(is_field) => {
                    unassigned_record(name)
                }
                RecordUse::MissingField(field) => missing_field(name, field),
                _ if !is_table || self.yield_to_columns => whole_record(name),
                RecordUse::Whole => ambiguous_variable(&written),
                RecordUse::Star => ambiguous_variable(&format!("{written}.*")),
            });
        }
        Ok(())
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

    /// The parser has just read the tree, from its token at `start`.
    pub(crate) fn mark_in(&mut self, tree: &mut impl walk::Tree, parser: &Parser, start: usize) {
        if self.names.is_empty() {
            return;
        }
        let _ = walk::visit_mut(tree, &mut Marking(self));
        if !self.records.is_empty() {
            self.note_stars((start..parser.index()).map(|at| &parser.token_at(at).token));
        }
    }

    /// A star has several forms in a tree, and no visitor is shown that of `RETURNING`.
    fn note_stars<'t>(&mut self, tokens: impl Iterator<Item = &'t Token>) {
        let (mut qualifier, mut follows_period) = (Vec::new(), false);
        for token in tokens {
            if !follows_period && *token != Token::Period {
                qualifier.clear();
            }
            match token {
                Token::Word(word) => qualifier.push(identifier(&word.to_ident(Span::empty()))),
                Token::Mul => self.note_use(&qualifier, RecordUse::Star),
                _ => {}
            }
            follows_period = *token == Token::Period;
        }
    }

    fn note_use(&mut self, name: &[String], used: RecordUse) {
        let record = self.records.iter().find(|&&at| self.names[at] == name);
        self.other_uses.extend(record.map(|&at| (at, used)));
    }

    fn mark(&mut self, parts: &mut [Ident]) {
        let mut written = Vec::from_iter(parts.iter().map(identifier));
        let Some(at) = self.names.iter().position(|name| *name == written) else {
            let field = written.pop().unwrap_or_default();
            return self.note_use(&written, RecordUse::MissingField(field));
        };
        if self.records.contains(&at) {
            return self.other_uses.push((at, RecordUse::Whole));
        }
        if !self.used.contains(&at) {
            self.used.push(at);
        }
        let earlier = self.used.iter().take_while(|&&it| it != at).count();
        let line = if self.yield_to_columns { YIELDS } else { CONTENDS };
        parts[0].span.end = Location { line, column: (self.numbered + earlier) as u64 };
    }
}

struct Marking<'v>(&'v mut Variables);

impl VisitorMut for Marking<'_> {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(name) => self.0.mark(std::slice::from_mut(name)),
            Expr::CompoundIdentifier(parts) => self.0.mark(parts),
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        let name = match table {
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), .. }
            | TableFactor::Function { alias: Some(alias), .. }
            | TableFactor::UNNEST { alias: Some(alias), .. }
            | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(identifier(&alias.name)),
            TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
                crate::name_parts(name).pop()
            }
            _ => None,
        };
        name.inspect(|name| self.0.note_table(name));
        ControlFlow::Continue(())
    }
}

pub fn ambiguous_variable(written: &str) -> SqlError {
    SqlState::AMBIGUOUS_COLUMN
        .error(format!("column reference \"{written}\" is ambiguous"))
        .with_detail("It could refer to either a PL/pgSQL variable or a table column.")
}

pub fn whole_record(name: &str) -> SqlError {
    SqlError::unsupported(format!("the whole record \"{name}\" as a value"))
        .with_hint("Name its fields.")
}

pub fn unassigned_record(name: &str) -> SqlError {
    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
        .error(format!("record \"{name}\" is not assigned yet"))
}

pub fn missing_field(record: &str, field: &str) -> SqlError {
    SqlState::UNDEFINED_COLUMN.error(format!("record \"{record}\" has no field \"{field}\""))
}
