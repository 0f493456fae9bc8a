//! Fixing the meaning of the SQL that the catalog keeps, and showing it again.
//!
//! A view, default, check or index expression must mean the same to every session, for ever. Three
//! things in its text could make it differ, and each is settled when it is defined:
//!
//! - A literal that depends on the session or the day is replaced by its value, in a spelling that
//!   does not: `'today'` becomes `'2024-06-01'::date`, and a `timestamptz` gets its offset.
//! - A literal that names a relation, as in `nextval('s')`, is replaced by the relation's oid.
//! - The names of tables and columns are stored beside the text, with the ids that they stood for
//!   (see [`Binding`] and [`Check`](catalog::Check)).
//!
//! What PostgreSQL evaluates at each use still is: `now()`, or a cast of a column to `timestamptz`.
//!
//! For people and dumps, oids and old names are turned into present names, so that the text shown
//! defines the same object again.

use std::collections::BTreeMap;

use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use understudy_binder::{Binder, RowTable, SessionLiteral};
use understudy_catalog::error::no_parameter;
use understudy_catalog::{
    self as catalog, Binding, Oid, Relation, decode, is_regclass_cast, is_word, oid_literals,
};
use understudy_parser::SqlText;
use understudy_values::{ColumnEncoder, Format, Result, SqlError, SqlType};

use super::Scope;

impl Scope {
    /// Returns `text` with each literal replaced whose value depends on this session. `bind` must
    /// bind the tree of `text` as it will be used.
    pub fn fix_literals(
        &self,
        text: &SqlText,
        bind: impl FnOnce(&mut Binder) -> Result<()>,
    ) -> Result<SqlText> {
        let scope = self.fork().needing(self.needed());
        let mut binder = Binder::new(&scope, self.context, &[]).noting_literals();
        bind(&mut binder)?;
        scope.with_noted_values(text, binder)
    }

    /// The same, where `binder` has just bound the text in this scope, and noted its literals.
    pub fn with_noted_values(&self, text: &SqlText, binder: Binder) -> Result<SqlText> {
        // The text will be bound among the parameters of other statements.
        if !binder.parameter_types().is_ok_and(|types| types.is_empty()) {
            return Err(no_parameter(1));
        }
        let mut edits = self.contested_calls(text, binder.noted_calls())?;
        let mut literals = binder.session_literals();
        // If a literal is read as several types, the others can also read the spelling with an
        // offset.
        literals
            .sort_by_key(|literal| (literal.span.start, literal.sql_type != SqlType::TimestampTz));
        let tokens = if literals.is_empty() { Vec::new() } else { text.tokens()? };
        for uses in literals.chunk_by(|one, next| one.span == next.span) {
            let (literal, at) =
                (&uses[0], tokens.partition_point(|token| token.span.start < uses[0].span.end));
            let Some(value) = self.fixed_value(literal)? else { continue };
            // The cast keeps the value if a column that it is compared with changes its type.
            let needs_cast = match literal.sql_type {
                SqlType::RegClass => !is_regclass_cast(&tokens[at..]),
                sql_type => {
                    uses.iter().all(|it| it.sql_type == sql_type) && !has_written_type(&tokens, at)
                }
            };
            let value = SqlText::default().literal(&value);
            edits.push((
                literal.span,
                if needs_cast { value.cast(literal.sql_type) } else { value },
            ));
        }
        text.replace(edits)
    }

    /// Returns an expression over `tables` with a cast on each literal that is read as one of
    /// `types`, or as an array of it. Its value then no longer depends on any column's type.
    pub fn with_literals_cast(
        &self,
        text: &SqlText,
        tables: &[RowTable],
        types: &[SqlType],
    ) -> Result<SqlText> {
        let scope = self.fork();
        let mut binder = Binder::new(&scope, self.context, &[]).noting_literals();
        binder.expression(&text.expression()?, tables, None)?;
        let (mut literals, tokens) = (binder.typed_literals(), text.tokens()?);
        let kind = |it: &SqlType| it.element().unwrap_or(*it).unconstrained();
        literals.retain(|it| types.iter().any(|old| kind(old) == kind(&it.sql_type)));
        literals.sort_by_key(|literal| literal.span.start);
        literals.dedup_by_key(|literal| literal.span);
        let mut edits = Vec::new();
        for SessionLiteral { span, text, sql_type } in literals {
            let after = tokens.partition_point(|token| token.span.start < span.end);
            let mut typed = SqlText::default().literal(&text).cast(sql_type.unconstrained());
            if tokens.get(after).is_some_and(|next| is_word(next, &["collate"])) {
                typed = SqlText::of("(").text(&typed).syntax(")");
            }
            edits.extend((!has_written_type(&tokens, after)).then_some((span, typed)));
            if matches!(sql_type, SqlType::Char(_)) {
                edits.extend(list_as_array(&tokens, after - 1).into_iter().flatten());
            }
        }
        text.replace(edits)
    }

    /// Returns an expression with a cast on each value that is sought in a list of constants, and
    /// that is a `character(n)` in the `old` table but a `varchar` in the `new`. The constants
    /// would otherwise follow it to a type in which trailing spaces count.
    pub fn with_sought_values_cast(
        &self,
        text: &SqlText,
        old: RowTable,
        new: RowTable,
    ) -> Result<SqlText> {
        let (scope, tokens) = (self.fork(), text.tokens()?);
        let lists = |table| {
            let mut binder = Binder::new(&scope, self.context, &[]).noting_literals();
            binder.expression(&text.expression()?, &[table], None).map(|_| binder.noted_lists())
        };
        let mut padded = lists(old)?;
        padded.retain(|list| matches!(list.sought, SqlType::Char(_)));
        let mut edits = BTreeMap::new();
        for list in if padded.is_empty() { Vec::new() } else { lists(new)? } {
            if !matches!(list.sought, SqlType::Varchar(_))
                || padded.iter().all(|it| it.span != list.span)
            {
                continue;
            }
            let before = &tokens[..tokens.partition_point(|it| it.span.start < list.span.start)];
            let word = before.iter().rposition(|token| is_word(token, &["in"]));
            let Some(at) = word.filter(|_| !list.has_varying_text) else {
                return Err(SqlError::unsupported("changing char to varchar under this IN list")
                    .with_detail(format!("The list is in {text}."))
                    .with_hint("Drop the check or the index, and make it again afterwards."));
            };
            let (at, words) = match is_word(&tokens[at - 1], &["not"]) {
                true => (at - 1, "::bpchar NOT"),
                false => (at, "::bpchar IN"),
            };
            let span = Span::new(tokens[at - 1].span.end, tokens[at].span.end);
            edits.insert(at, (span, SqlText::of(words)));
        }
        text.replace(edits.into_values().collect())
    }

    /// What the names in a text have meant, once that has been bound in this scope.
    pub fn take_bindings(&self, text: &SqlText) -> Result<Vec<Binding>> {
        let mut bindings = std::mem::take(&mut self.notes.lock().bindings);
        for (_, oid) in oid_literals(text)? {
            if let Some(relation) = self.find_oid(oid)? {
                self.ensure_reachable(&relation)?;
                bindings.push(Binding { written: Vec::new(), oid, columns: Vec::new() });
            }
        }
        let mut seen = foldhash::HashSet::default();
        bindings.retain(|binding| seen.insert((binding.written.clone(), binding.oid)));
        Ok(bindings)
    }

    /// Returns `None` for the name of an index or a system table, which has no entry of its own.
    fn fixed_value(
        &self,
        SessionLiteral { text, sql_type, .. }: &SessionLiteral,
    ) -> Result<Option<String>> {
        if *sql_type == SqlType::RegClass {
            let name = understudy_parser::parse_name(text)?;
            return Ok(match text.parse::<u64>() {
                Ok(oid) => Some(oid.to_string()),
                Err(_) if self.system_schema_of(&name)?.is_some() => None,
                Err(_) => match self.find(&name)? {
                    Some(relation) => Some(relation.oid.0.to_string()),
                    None if self.inventory()?.has_relation(&name)? => None,
                    None => Some(self.require(&name)?.oid.0.to_string()),
                },
            });
        }
        let value = understudy_values::decode(
            Some(text.as_bytes()),
            *sql_type,
            Format::Text,
            self.context,
        )?;
        let mut spelling = bytes::BytesMut::new();
        ColumnEncoder::new(&value.to_array()?, *sql_type, Format::Text, self.context.time_zone)?
            .write(0, &mut spelling);
        Ok(Some(String::from_utf8_lossy(&spelling).into_owned()))
    }

    /// Returns `text` with the present name of each relation that it names by oid.
    pub(super) fn with_relation_names(&self, text: &SqlText) -> Result<SqlText> {
        let mut edits = Vec::new();
        for (span, oid) in oid_literals(text)? {
            if let Some(relation) = self.peek_relation(oid)? {
                edits.push((
                    span,
                    SqlText::default().literal(&self.shortest_name(&relation).to_string()),
                ));
            }
        }
        text.replace(edits)
    }

    /// Finds a relation without making the transaction rely on it, as is right for display.
    pub(super) fn peek_relation(&self, oid: Oid) -> Result<Option<Relation>> {
        self.catalog.peek(&catalog::relation_key(oid)).map(|entry| decode(&entry.value)).transpose()
    }

    /// Whether the relation's bare name finds it in this session.
    pub(super) fn is_visible(&self, relation: &Relation) -> bool {
        let has_name =
            |schema: &&str| self.catalog.peek(&catalog::name_key(schema, &relation.name)).is_some();
        let is_searched = |schema: &&str| self.may_search(&self.catalog, schema);
        self.relation_path().filter(has_name).find(is_searched) == Some(&relation.schema)
    }

    pub(super) fn shortest_name(&self, relation: &Relation) -> SqlText {
        if self.is_visible(relation) {
            SqlText::default().name(&relation.name)
        } else {
            full_name(relation)
        }
    }
}

pub(super) fn full_name(relation: &Relation) -> SqlText {
    SqlText::default().name(&relation.schema).syntax(".").name(&relation.name)
}

/// The default of a `serial` or an identity column.
pub fn next_value_of(sequence: Oid) -> SqlText {
    SqlText::of("nextval(").literal(&sequence.0.to_string()).cast(SqlType::RegClass).syntax(")")
}

/// Whether the literal that ends before `tokens[after]` has a type's name before it, or `::` after
/// it.
fn has_written_type(tokens: &[TokenWithSpan], after: usize) -> bool {
    let before = after.checked_sub(2).map(|at| &tokens[at]);
    tokens.get(after).is_some_and(|next| next.token == Token::DoubleColon)
        || before.is_some_and(|before| {
            before.token == Token::RParen
                || is_word(before, &["date", "time", "timestamp", "timestamptz", "zone"])
        })
}

/// If the token at `first` begins the list of an `IN`, the edits that make an array of the list.
/// An array keeps its type, where a list would be converted to that of the other side.
fn list_as_array(tokens: &[TokenWithSpan], first: usize) -> Option<[(Span, SqlText); 2]> {
    let [.., before, word, opening] = &tokens[..first] else { return None };
    if !is_word(word, &["in"]) || opening.token != Token::LParen {
        return None;
    }
    // PostgreSQL too makes one only of constants.
    let items = tokens[first..].as_chunks::<2>().0.iter();
    let is_constant =
        |it: &TokenWithSpan| !matches!(it.token, Token::Word(_)) || is_word(it, &["null"]);
    let mut separators = items.take_while(|[item, _]| is_constant(item)).map(|[_, next]| next);
    let closing =
        separators.find(|it| it.token != Token::Comma).filter(|it| it.token == Token::RParen)?;
    let (start, comparison) = match is_word(before, &["not"]) {
        true => (before, SqlText::of("<> ALL (ARRAY[")),
        false => (word, SqlText::of("= ANY (ARRAY[")),
    };
    Some([(start.span.union(&opening.span), comparison), (closing.span, SqlText::of("])"))])
}
