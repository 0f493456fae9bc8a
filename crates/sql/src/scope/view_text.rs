//! The names of tables in a view's text.
//!
//! A view's text keeps the names that it was written with. What is shown for it must define the
//! same view today, so a table that has been renamed, moved or hidden is shown by its present name,
//! with its old name as an alias. If a change to its columns would alter the query, a subquery that
//! gives the old columns takes its place.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};
use foldhash::{HashMap, HashSet};
use understudy_dialect::{Result, SqlText, ast, identifier, name_parts};

use super::Scope;
use super::sql_functions::called_name;
use super::stored_sql::full_name;
use crate::catalog::{Binding, ColumnDefinition, Relation, ViewDefinition};
use crate::syntax::Name;

/// A name in `FROM` that is not that of a `WITH` query.
struct TableReference {
    name: Name,
    span: Span,
    has_alias: bool,
    /// Its own, or those of a join that it is part of.
    has_column_aliases: bool,
}

#[derive(Default)]
struct References {
    found: Vec<TableReference>,
    spans: HashSet<Span>,
    /// For each enclosing query, its `WITH` queries and the place from which each is in scope.
    common_tables: Vec<Vec<(String, Location)>>,
    /// How many of the enclosing joins have column aliases.
    renaming_joins: usize,
}

impl ast::Visitor for References {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let names = query.with.iter().flat_map(|with| {
            with.cte_tables.iter().map(|table| {
                let start = if with.recursive {
                    Location::empty()
                } else {
                    table.closing_paren_token.0.span.end
                };
                (identifier(&table.alias.name), start)
            })
        });
        self.common_tables.push(names.collect());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.common_tables.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        self.renaming_joins -= usize::from(is_renaming_join(factor));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        self.renaming_joins += usize::from(is_renaming_join(factor));
        if let ast::TableFactor::Table { name, alias, args: None, .. } = factor {
            let span =
                Span::union_iter(name.0.iter().filter_map(|part| Some(part.as_ident()?.span)));
            let name = name_parts(name);
            let mut in_scope =
                self.common_tables.iter().flatten().filter(|(_, start)| *start <= span.start);
            if !in_scope.any(|(common, _)| name == [common.as_str()]) && self.spans.insert(span) {
                let has_column_aliases = self.renaming_joins > 0
                    || alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
                self.found.push(TableReference {
                    name,
                    span,
                    has_alias: alias.is_some(),
                    has_column_aliases,
                });
            }
        }
        ControlFlow::Continue(())
    }
}

fn is_renaming_join(factor: &ast::TableFactor) -> bool {
    matches!(factor, ast::TableFactor::NestedJoin { alias: Some(it), .. } if !it.columns.is_empty())
}

fn references(text: &SqlText) -> Result<References> {
    let mut references = References::default();
    let _ = ast::Visit::visit(&*text.query()?, &mut references);
    Ok(references)
}

impl Scope {
    /// Adds the schema to the name of each system table that only this session's search path finds.
    /// Such a table has no oid in the catalog by which to bind it.
    pub fn qualify_system_tables(&self, query: &SqlText) -> Result<SqlText> {
        let mut edits = Vec::new();
        for TableReference { name, span, .. } in references(query)?.found {
            if let ([bare], Some(schema)) = (&name[..], self.system_schema_of(&name)?)
                && schema != "pg_catalog"
            {
                edits.push((span, SqlText::default().name(schema).syntax(".").name(bare)));
            }
        }
        query.replace(edits)
    }

    /// A query that would define the same view in this session.
    pub(super) fn view_text(&self, view: &ViewDefinition) -> Result<SqlText> {
        let mut changed = HashMap::default();
        for binding in view.bindings.iter().filter(|binding| binding.is_read()) {
            if let Some(relation) = self.peek_relation(binding.oid)?
                && !(self.still_names(binding, &relation)
                    && relation.column_names() == binding.columns)
            {
                changed.entry(&binding.written).or_insert((binding, relation));
            }
        }
        let mut edits = Vec::new();
        if !changed.is_empty() {
            let words = Words::of(view.query.tokens()?);
            for reference in references(&view.query)?.found {
                if let Some((binding, relation)) = changed.get(&reference.name) {
                    edits.extend(self.present_form(&reference, binding, relation, &words));
                }
            }
        }
        edits.extend(self.qualified_calls(view)?);
        self.with_relation_names(&view.query.replace(edits)?)
    }

    /// Adds the schema to each call of a function that is not in this session's search path.
    fn qualified_calls(&self, view: &ViewDefinition) -> Result<Vec<(Span, SqlText)>> {
        let mut schemas = HashMap::default();
        for binding in &view.bindings {
            if let Some([name]) = called_name(binding)
                && let Some(function) = self.peek_relation(binding.oid)?
                && !self.is_visible(&function)
            {
                schemas.entry(name).or_insert(function.schema);
            }
        }
        if schemas.is_empty() {
            return Ok(Vec::new());
        }
        let qualified = |around: &[TokenWithSpan]| {
            let is_call = around[0].token != Token::Period && around[2].token == Token::LParen;
            let name = name_of(&around[1]).filter(|_| is_call)?;
            let schema = SqlText::default().name(schemas.get(&name)?);
            Some((around[1].span, schema.syntax(".").name(&name)))
        };
        Ok(view.query.tokens()?.windows(3).filter_map(qualified).collect())
    }

    fn still_names(&self, binding: &Binding, relation: &Relation) -> bool {
        match &binding.written[..] {
            [name] => *name == relation.name && self.is_visible(relation),
            [.., schema, name] => *name == relation.name && *schema == relation.schema,
            [] => false,
        }
    }

    fn present_form(
        &self,
        reference: &TableReference,
        binding: &Binding,
        relation: &Relation,
        words: &Words,
    ) -> Option<(Span, SqlText)> {
        let old_name = binding.written.last()?;
        let present = relation.column_names();
        // The name is qualified, because a `WITH` query may have the table's new name.
        let table = if columns_matter(reference, binding, relation, words) {
            let known = binding.columns.iter().filter(|(_, name)| name != ColumnDefinition::ROW_ID);
            let columns = known.filter_map(|(id, old)| {
                let Some((_, new)) = present.iter().find(|(other, _)| other == id) else {
                    // Aliases go by position, so a dropped column must keep its place.
                    return reference.has_column_aliases.then(|| SqlText::of("NULL AS ").name(old));
                };
                let column = SqlText::default().name(new);
                Some(if new == old { column } else { column.syntax(" AS ").name(old) })
            });
            SqlText::of("(SELECT ")
                .list(columns)
                .syntax(" FROM ")
                .text(&full_name(relation))
                .syntax(")")
        } else if self.still_names(binding, relation) {
            return None;
        } else if *old_name == relation.name {
            return Some((reference.span, full_name(relation)));
        } else {
            full_name(relation)
        };
        Some((
            reference.span,
            if reference.has_alias { table } else { table.syntax(" AS ").name(old_name) },
        ))
    }
}

fn name_of(token: &TokenWithSpan) -> Option<String> {
    let Token::Word(word) = &token.token else { return None };
    Some(identifier(&word.to_ident(Span::empty())))
}

/// What a query's text holds. It is gathered once, since the query may name thousands of tables,
/// and everybody who lists the catalog waits for this.
struct Words {
    tokens: Vec<TokenWithSpan>,
    /// For each name, how often it is not followed by a period.
    unqualifying: HashMap<String, usize>,
    takes_all_columns: bool,
}

impl Words {
    fn of(tokens: Vec<TokenWithSpan>) -> Words {
        let mut words =
            Words { tokens, unqualifying: HashMap::default(), takes_all_columns: false };
        for (at, token) in words.tokens.iter().enumerate() {
            let is_argument = at > 0 && words.tokens[at - 1].token == Token::LParen;
            words.takes_all_columns |= token.token == Token::Mul && !is_argument;
            if let Some(name) = name_of(token) {
                let uses = usize::from(!words.is_qualifier(at));
                *words.unqualifying.entry(name).or_default() += uses;
            }
        }
        words.takes_all_columns |= words.unqualifying.contains_key("natural");
        words
    }

    fn is_qualifier(&self, at: usize) -> bool {
        self.tokens.get(at + 1).is_some_and(|next| next.token == Token::Period)
    }
}

/// Whether the query might mean something else over the relation's present columns. It errs toward
/// true, which costs only a longer text.
fn columns_matter(
    reference: &TableReference,
    binding: &Binding,
    relation: &Relation,
    words: &Words,
) -> bool {
    let (present, known) = (relation.column_names(), HashSet::from_iter(&binding.columns));
    let present = HashSet::from_iter(&present);
    let mut changed = present.symmetric_difference(&known).map(|(_, name)| name).peekable();
    let name_at = |at: usize| name_of(words.tokens.get(at)?);
    // What the query calls the table: its alias, or else its own name.
    let after = words.tokens.partition_point(|token| token.span.start < reference.span.end);
    let alias_at = match reference.has_alias {
        true => after + usize::from(name_at(after).as_deref() == Some("as")),
        false => after - 1,
    };
    let takes_whole_row = name_at(alias_at).is_none_or(|alias| {
        words.unqualifying[&alias] > usize::from(!words.is_qualifier(alias_at))
    });
    changed.peek().is_some()
        && (reference.has_column_aliases
            || words.takes_all_columns
            || takes_whole_row
            || changed.any(|name| words.unqualifying.contains_key(name)))
}
