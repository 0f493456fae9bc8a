//! Finding the string literals whose value depends on who reads them, and when.
//!
//! `'2024-01-01'` is another instant in each time zone, `'today'` another date each day, and
//! `'orders'::regclass` another table under each search path. PostgreSQL converts such a literal
//! once, when a view or a default is defined. Only binding tells which type a literal takes, so the
//! binder can be asked to note them. It then labels each string with its number, in the metadata of
//! its expression, until the string is given a type.

use std::collections::BTreeMap;

use datafusion::common::metadata::FieldMetadata;
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::tokenizer::Span;
use understudy_parser::ast;
use understudy_values::{Context, SqlType};

use super::{Binder, Typed};

const LABEL: &str = "literal";

/// A string literal, and the type as which it was read.
#[derive(Clone, Debug)]
pub struct SessionLiteral {
    pub span: Span,
    pub text: String,
    pub sql_type: SqlType,
}

/// A list of `IN` with several constants, which take the type that they have in common with the
/// value that is sought.
#[derive(Clone, Copy)]
pub struct ConstantList {
    /// Within the first item, or empty if the parser has kept no place.
    pub span: Span,
    pub sought: SqlType,
    /// Whether one of its other items is `text`.
    pub has_varying_text: bool,
}

#[derive(Default)]
pub(super) struct LiteralNotes {
    /// Of every string literal, by its label.
    spans: Vec<Span>,
    found: Vec<SessionLiteral>,
    calls: Vec<(Span, String)>,
    pub lists: Vec<ConstantList>,
}

impl Binder<'_> {
    /// Reads literals as they were read at another time or in another zone. A prepared statement is
    /// bound again for new values of its parameters, and must keep the values of its literals.
    pub fn reading_literals_in(self, literal_context: Context) -> Self {
        Binder { literal_context, ..self }
    }

    /// Whether any literal that was bound might have had another value in another [`Context`].
    pub fn has_session_literals(&self) -> bool {
        self.has_session_literals
    }

    /// Makes the binder collect [`Binder::session_literals`]. Its plans must then not be run.
    pub fn noting_literals(self) -> Self {
        Binder { literal_notes: Some(LiteralNotes::default()), ..self }
    }

    /// The literals that were read as a date, a time, a relation's name, or an array of times.
    pub fn session_literals(self) -> Vec<SessionLiteral> {
        use SqlType::{Date, RegClass, Time, Timestamp, TimestampTz};
        let mut literals = self.typed_literals();
        literals.retain(|&SessionLiteral { sql_type, .. }| {
            let plain = sql_type.element().unwrap_or(sql_type);
            sql_type == RegClass || matches!(plain, Date | Time | Timestamp | TimestampTz)
        });
        literals
    }

    /// A literal that was bound several times, as the operand of `BETWEEN` is, is listed for each.
    pub fn typed_literals(self) -> Vec<SessionLiteral> {
        self.literal_notes.map(|notes| notes.found).unwrap_or_default()
    }

    /// While literals are noted, so is each call of a user's function by a bare name: where the
    /// name is, and the schema in which it was found.
    pub fn noted_calls(&self) -> &[(Span, String)] {
        self.literal_notes.as_ref().map_or(&[], |notes| &notes.calls)
    }

    /// So is each list of constants that has a `character(n)` or an untyped literal.
    pub fn noted_lists(self) -> Vec<ConstantList> {
        self.literal_notes.map(|notes| notes.lists).unwrap_or_default()
    }

    /// Whether places in the text are noted, so that it can be edited. An expression that repeats
    /// an earlier one must then be bound too, although it takes that one's value.
    pub(super) fn notes_places(&self) -> bool {
        self.literal_notes.is_some() || (self.table_mentions.is_some() && self.calls.is_empty())
    }

    pub(super) fn note_call(&mut self, name: &ast::ObjectName, schema: &str) {
        if let (Some(notes), [ast::ObjectNamePart::Identifier(bare)]) =
            (&mut self.literal_notes, &name.0[..])
        {
            notes.calls.push((bare.span, schema.to_owned()));
        }
    }

    pub(super) fn label_literal(&mut self, mut value: Typed, span: Span) -> Typed {
        if let (Some(notes), Expr::Literal(constant, metadata)) =
            (&mut self.literal_notes, &mut value.expr)
            && value.sql_type == SqlType::Unknown
            && !constant.is_null()
        {
            let label = BTreeMap::from([(LABEL.to_owned(), notes.spans.len().to_string())]);
            *metadata = Some(FieldMetadata::new(label));
            notes.spans.push(span);
        }
        value
    }

    /// Call it when `value` is given a type. It removes the label, so that two equal expressions
    /// compare as equal again, which `GROUP BY` needs.
    pub(super) fn note_literal(&mut self, value: &mut Typed, sql_type: SqlType) {
        let (Some(notes), Expr::Literal(constant, metadata)) =
            (&mut self.literal_notes, &mut value.expr)
        else {
            return;
        };
        let label =
            metadata.take().and_then(|metadata| metadata.inner().get(LABEL)?.parse::<usize>().ok());
        if let (Some(label), Some(text)) = (label, constant.try_as_str().flatten()) {
            notes.found.push(SessionLiteral {
                span: notes.spans[label],
                text: text.to_owned(),
                sql_type,
            });
        }
    }
}
