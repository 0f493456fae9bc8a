//! The names of tables in a view's text.
//!
//! A view's text keeps the names that it was written with. What is shown for it must define the
//! same view today, so a table that has been renamed, moved or hidden is shown by its present name,
//! with its old name as an alias. If a change to its columns would alter the query, a subquery that
//! gives the old columns takes its place. In a query that groups, the table gets column aliases
//! instead, and each `*` that stands for its columns is written out. Where that cannot be done, the
//! subquery is [marked](FORMER_COLUMNS) as one that keeps the table's key.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};
use foldhash::{HashMap, HashSet};
use understudy_binder::{FORMER_COLUMNS, FORMER_ROWS, NEWER_ROW};
use understudy_catalog::{
    Binding, ColumnDefinition, Relation, ViewDefinition, is_word, with_places,
};
use understudy_parser::{SqlText, ast, is_table_with_clauses, name_parts, walk};
use understudy_rows::ColumnId;
use understudy_syntax::Name;
use understudy_values::{Result, identifier};

use super::Scope;
use super::namesakes::Aliases;
use super::stored_sql::full_name;

/// A name in `FROM` that is not that of a `WITH` query.
struct TableReference {
    name: Name,
    span: Span,
    /// Whether `FOR SYSTEM_TIME AS OF` and a time follow the name.
    has_time: bool,
    /// Where the name and any such time end.
    end: Location,
    has_alias: bool,
    /// Its own, or those of a join that it is part of.
    has_column_aliases: bool,
    stars: Stars,
}

/// The stars in a select list that take the columns of one table in its `FROM`.
#[derive(Default)]
struct Stars {
    /// Those that take no other table's.
    own: Vec<Span>,
    are_shared: bool,
}

#[derive(Default)]
struct References {
    found: Vec<TableReference>,
    spans: HashSet<Span>,
    /// For each enclosing query, its `WITH` queries and the place from which each is in scope.
    common_tables: Vec<Vec<(String, Location)>>,
    /// How many of the enclosing joins have column aliases.
    renaming_joins: usize,
    /// For the tables that are yet to be visited, by where their names start.
    stars: HashMap<Location, Stars>,
}

impl References {
    fn note_stars(&mut self, select: &ast::Select) {
        use ast::SelectItem::{QualifiedWildcard, Wildcard};
        use ast::SelectItemQualifiedWildcardKind::ObjectName;
        let (mut bare, mut qualified) = (Vec::new(), HashMap::<_, Vec<_>>::default());
        for item in &select.projection {
            match item {
                Wildcard(star) => bare.push(star.wildcard_token.0.span),
                QualifiedWildcard(ObjectName(name), star) => {
                    qualified.entry(name_parts(name)).or_default().push(star.wildcard_token.0.span)
                }
                _ => {}
            }
        }
        let is_alone = matches!(&select.from[..], [only] if only.joins.is_empty());
        // Each is paired with whether it is within a join that has a name of its own.
        let mut pending = Vec::from_iter(select.from.iter().map(|joined| (joined, false)));
        let mut is_first = true;
        while let Some((joined, is_hidden)) = pending.pop() {
            for factor in joined.joins.iter().map(|join| &join.relation).chain([&joined.relation]) {
                match factor {
                    ast::TableFactor::NestedJoin { table_with_joins, alias } => {
                        pending.push((table_with_joins, is_hidden || alias.is_some()))
                    }
                    ast::TableFactor::Table { name, alias, .. } => {
                        let mut idents = name.0.iter().filter_map(|part| part.as_ident());
                        let Some(first) = idents.next() else { continue };
                        let called = alias.as_ref().map(|it| &it.name).or(idents.next_back());
                        let called = vec![identifier(called.unwrap_or(first))];
                        let mut own = qualified.get(&called).cloned().unwrap_or_default();
                        let are_shared = match is_alone && is_first {
                            true => {
                                own.extend(&bare);
                                false
                            }
                            false => !bare.is_empty() || is_hidden,
                        };
                        self.stars.insert(first.span.start, Stars { own, are_shared });
                    }
                    _ => {}
                }
            }
            is_first = false;
        }
    }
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
        let mut bodies = vec![&*query.body];
        while let Some(body) = bodies.pop() {
            match body {
                ast::SetExpr::Select(select) => self.note_stars(select),
                ast::SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, right]),
                _ => {}
            }
        }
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
        if let ast::TableFactor::Table { name, alias, args: None, version, .. } = factor {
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
                    has_time: version.is_some(),
                    end: span.end,
                    has_alias: alias.is_some(),
                    has_column_aliases,
                    stars: self.stars.remove(&span.start).unwrap_or_default(),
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
    let _ = walk::visit(&*text.query()?, &mut references);
    Ok(references)
}

/// Spells out `TABLE t` and drops each `ONLY`, after which no subquery may stand.
fn with_plain_references(query: &SqlText) -> Result<SqlText> {
    let (tokens, mut edits) = (query.tokens()?, Vec::new());
    let is = |at: usize, words: &[&str]| {
        matches!(tokens.get(at), Some(token @ TokenWithSpan { token: Token::Word(word), .. })
            if word.quote_style.is_none() && is_word(token, words))
    };
    for at in usize::from(!is_table_with_clauses(&tokens, 0))..tokens.len() {
        let begins_query = is_table_with_clauses(&tokens, at)
            || tokens[at - 1].token == Token::LParen
            || is(at - 1, &["union", "intersect", "except", "all"]);
        if begins_query && is(at, &["table"]) {
            edits.push((tokens[at].span, SqlText::of("SELECT * FROM")));
        } else if is(at, &["only"]) && is(at - 1, &["from", "join", "table"]) {
            let mut dropped = vec![&tokens[at]];
            if tokens.get(at + 1).is_some_and(|next| next.token == Token::LParen) {
                dropped.push(&tokens[at + 1]);
                dropped.extend(tokens[at..].iter().find(|it| it.token == Token::RParen));
            }
            edits.extend(dropped.into_iter().map(|token| (token.span, SqlText::of(" "))));
        }
    }
    query.replace(edits)
}

/// The names in `FROM` that are not those of `WITH` queries, each with the end of its time.
fn timed_references(query: &SqlText) -> Result<Vec<TableReference>> {
    let (tokens, mut found) = (query.tokens()?, references(query)?.found);
    let mut timed = Vec::from_iter(found.iter_mut().filter(|it| it.has_time));
    timed.sort_by_key(|reference| reference.end);
    // Four words come before the time.
    let start = |end| tokens[tokens.partition_point(|it| it.span.start < end) + 4].span.start;
    let starts = Vec::from_iter(timed.iter().map(|reference| start(reference.end)));
    for (reference, end) in timed.into_iter().zip(query.ends_of_expressions(&starts)?) {
        reference.end = end;
    }
    Ok(found)
}

fn with_aliases(query: SqlText, aliases: &Aliases) -> Result<SqlText> {
    if aliases.is_empty() {
        return Ok(query);
    }
    let edit = |table: TableReference| {
        let alias = aliases.get(&table.name).filter(|_| !table.has_alias)?;
        Some((Span::new(table.end, table.end), SqlText::of(" AS ").text(alias)))
    };
    query.replace(timed_references(&query)?.into_iter().filter_map(edit).collect())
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
        with_places(self.present_text(view)?, self.unsearched_places(view)?)
    }

    /// Where the bare names in the bodies of a view's functions are, if this session would not look
    /// there.
    fn unsearched_places(&self, view: &ViewDefinition) -> Result<BTreeSet<(String, String)>> {
        let (mut found, mut words) = (BTreeSet::new(), HashSet::default());
        if view.bindings.iter().all(|binding| binding.called_name().is_none()) {
            return Ok(found);
        }
        for binding in view.bindings.iter().filter(|it| it.is_read() || it.called_name().is_some())
        {
            let Some(relation) = self.peek_relation(binding.oid)? else { continue };
            if let Some(function) = relation.function().filter(|it| !it.keeps_names) {
                words.extend(function.body.tokens()?.iter().filter_map(name_of));
            }
            if let [bare] = binding.called_name().unwrap_or(&binding.written) {
                found.insert((relation.schema, bare.clone()));
            }
        }
        found.retain(|(_, bare)| words.contains(bare));
        for (schema, bare) in view.bindings.iter().filter_map(Binding::place) {
            // A table in that place comes before one that has been moved from there.
            if self.has_name(schema, bare) {
                found.retain(|(_, other)| other != bare);
                found.insert((schema.clone(), bare.clone()));
            }
        }
        found.retain(|(schema, _)| self.search_path().all(|searched| searched != schema));
        Ok(found)
    }

    /// The text of a view or of a function's body, with all its names as they are now.
    pub(super) fn present_text(&self, view: &ViewDefinition) -> Result<SqlText> {
        self.with_relation_names(&self.with_present_names(view, self.qualified_calls(view)?)?)
    }

    /// The view's text, with the edits in `calls` and those that its tables and columns need.
    pub(super) fn with_present_names(
        &self,
        view: &ViewDefinition,
        calls: Vec<(Span, SqlText)>,
    ) -> Result<SqlText> {
        let mut changed = HashMap::default();
        for binding in view.bindings.iter().filter(|binding| binding.is_read()) {
            if let Some(relation) = self.peek_relation(binding.oid)?
                && !(self.still_names(binding, &relation)
                    && relation.column_names() == binding.columns)
            {
                changed.entry(&binding.written).or_insert((binding, relation));
            }
        }
        let (aliases, mut renamed) = match changed.is_empty() {
            true => Default::default(),
            false => self.aliases_for_namesakes(view)?,
        };
        renamed.extend(calls);
        let (mut query, mut edits) = (view.query.replace(renamed)?, Vec::new());
        if !changed.is_empty() {
            query = with_aliases(with_plain_references(&query)?, &aliases)?;
            let found = timed_references(&query)?;
            let mut words = Words::of(query.tokens()?, &found);
            words.count_table_names(&found);
            // For each bare name, the tables that have it, and whether any is shown otherwise.
            let mut namesakes = HashMap::<_, (HashSet<_>, bool)>::default();
            let oids = HashMap::from_iter(view.bindings.iter().map(|it| (&it.written, it.oid)));
            for reference in found.iter() {
                let count = edits.len();
                if let Some((binding, relation)) = changed.get(&reference.name) {
                    edits.extend(self.present_form(reference, binding, relation, &words));
                }
                if let (Some(name), false) = (reference.name.last(), reference.has_alias) {
                    let (tables, is_edited) = namesakes.entry(name).or_default();
                    tables.insert(oids.get(&reference.name));
                    *is_edited |= edits.len() > count;
                }
            }
            let is_alias = |name: &String| {
                namesakes.get(name).is_some_and(|(tables, edited)| *edited && tables.len() == 1)
            };
            let schemas = words.schemas_of_columns(&found, is_alias);
            edits.extend(schemas.map(|span| (span, SqlText::default())));
        }
        query.replace(edits)
    }

    /// A text for a view whose whole rows have only the columns that it was made with, by the names
    /// that they had. `None` if they have no others as it is. A star gives just those columns, so
    /// each such table is put in a subquery, which is marked so that it keeps the table's keys.
    pub fn with_former_rows(&self, view: &ViewDefinition) -> Result<Option<SqlText>> {
        if !self.uses_field(view, NEWER_ROW)? {
            return Ok(None);
        }
        let query = with_plain_references(&view.query)?;
        let found = timed_references(&query)?;
        let mut words = Words::of(query.tokens()?, &found);
        words.count_table_names(&found);
        let (mut edits, mut aliases) = (Vec::new(), HashSet::default());
        for reference in found.iter().filter(|it| words.take_whole_row_of(it)) {
            let binding = view.bindings.iter().find(|it| it.written == reference.name);
            let (Some(binding), Some(name)) = (binding, reference.name.last()) else { continue };
            if binding.new_column_names(&self.relation_of(binding.oid)?).is_empty()
                && !reference.has_column_aliases
            {
                continue;
            }
            let (start, end) = (reference.span.start, reference.end);
            let mut closing = SqlText::of(" AS ").name(FORMER_ROWS).syntax(")");
            if !reference.has_alias {
                closing = closing.syntax(" AS ").name(name);
                aliases.insert(name);
            }
            edits.push((Span::new(start, start), SqlText::of(" (SELECT * FROM ")));
            edits.push((Span::new(end, end), closing));
        }
        // The row is in a function's body, which has always seen the present columns.
        if edits.is_empty() {
            return Ok(None);
        }
        let schemas = words.schemas_of_columns(&found, |name| aliases.contains(name));
        edits.extend(schemas.map(|span| (span, SqlText::default())));
        query.replace(edits).map(Some)
    }

    /// Whether the view writes a column with its schema, where the table's name alone would be
    /// taken for another's.
    pub fn needs_schemas_of_columns(&self, view: &ViewDefinition) -> Result<bool> {
        let found = references(&view.query)?.found;
        let words = Words::of(view.query.tokens()?, &found);
        Ok(words.schemas_of_columns(&found, |_| true).next().is_some()
            && !self.aliases_for_namesakes(view)?.0.is_empty())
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
    ) -> Vec<(Span, SqlText)> {
        let Some(old_name) = binding.written.last() else { return Vec::new() };
        let present = relation.column_names();
        let is_shown = |(_, name): &&(ColumnId, String)| name != ColumnDefinition::ROW_ID;
        let known = || binding.columns.iter().filter(is_shown);
        let old_names = HashMap::from_iter(binding.columns.iter().map(|(id, name)| (id, name)));
        let aliased = |text: SqlText| match reference.has_alias {
            true => text,
            false => text.syntax(" AS ").name(old_name),
        };
        let (at, none, end) = (|place| Span::new(place, place), SqlText::default, reference.end);
        // Aliases can give columns their old names, but cannot hide one that was added.
        let has_grown = present.iter().any(|(id, _)| !old_names.contains_key(id));
        let aliases_suffice = !reference.has_column_aliases
            && !words.take_whole_row_of(reference)
            && (!has_grown || words.can_list_columns_of(reference));
        let needs_table =
            ["group", "tablesample"].iter().any(|it| words.unqualifying.contains_key(*it));
        // The name is qualified, because a `WITH` query may have the table's new name.
        let mut edits = vec![(reference.span, full_name(relation))];
        if !columns_matter(reference, binding, relation, words) {
            if self.still_names(binding, relation) {
                edits.clear();
            } else if *old_name != relation.name {
                edits.push((at(end), aliased(none())));
            }
        } else if aliases_suffice && needs_table {
            // A subquery has no primary key, by which the query may group, and cannot be sampled.
            // An added column's name must be unlike any other table's, for the sake of `NATURAL`.
            // Without that word it need not be, and the copies of a repeated subquery stay alike.
            let mention = words.unqualifying.get("natural").map_or(0, |_| words.first_from(end));
            let name = |(id, _): &(ColumnId, String)| match old_names.get(id) {
                Some(old) => none().name(old),
                None => none().name(&format!("added column {mention}.{}", id.0)),
            };
            let names =
                SqlText::of(" (").list(present.iter().filter(is_shown).map(name)).syntax(")");
            let place = words.tokens[words.alias_at(reference)].span.end.max(end);
            edits.push((at(place), aliased(none()).text(&names)));
            let alias = name_of(&words.tokens[words.alias_at(reference)]).unwrap_or_default();
            for &star in reference.stars.own.iter().filter(|_| has_grown) {
                // The first takes over any qualifier that the star has.
                let column = |(nth, (_, old)): (usize, &(ColumnId, String))| match nth {
                    0 => none().name(old),
                    _ => none().name(&alias).syntax(".").name(old),
                };
                let kept = known().filter(|(id, _)| present.iter().any(|(other, _)| other == id));
                edits.push((star, none().list(kept.enumerate().map(column))));
            }
        } else {
            let columns = known().filter_map(|(id, old)| {
                let Some((_, new)) = present.iter().find(|(other, _)| other == id) else {
                    // Aliases go by position, so a dropped column must keep its place.
                    return reference.has_column_aliases.then(|| SqlText::of("NULL AS ").name(old));
                };
                let column = none().name(new);
                Some(if new == old { column } else { column.syntax(" AS ").name(old) })
            });
            edits[0].1 = SqlText::of("(SELECT ").list(columns).syntax(" FROM ").text(&edits[0].1);
            let is_marked = needs_table
                || words.take_whole_row_of(reference)
                || words.unqualifying.contains_key(FORMER_COLUMNS);
            let mark = if is_marked { SqlText::of(" AS ").name(FORMER_COLUMNS) } else { none() };
            edits.push((at(end), aliased(mark.syntax(")"))));
        }
        edits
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
    /// The qualifiers of the stars that are not some table's [own](Stars::own).
    starred: HashSet<String>,
    /// For each name, how often it is that of a table in `FROM`, or its alias.
    table_names: HashMap<String, usize>,
}

impl Words {
    fn of(tokens: Vec<TokenWithSpan>, references: &[TableReference]) -> Words {
        let own = HashSet::from_iter(references.iter().flat_map(|it| &it.stars.own));
        let qualifier = |three: &[TokenWithSpan]| {
            let is_star = three[1].token == Token::Period && three[2].token == Token::Mul;
            name_of(&three[0]).filter(|_| is_star && !own.contains(&three[2].span))
        };
        let starred = tokens.windows(3).filter_map(qualifier).collect();
        let mut words = Words {
            tokens,
            unqualifying: HashMap::default(),
            takes_all_columns: false,
            starred,
            table_names: HashMap::default(),
        };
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

    fn count_table_names(&mut self, references: &[TableReference]) {
        let places = |it: &TableReference| [self.first_from(it.span.end) - 1, self.alias_at(it)];
        for at in HashSet::from_iter(references.iter().flat_map(places)) {
            if let Some(name) = self.tokens.get(at).and_then(name_of) {
                *self.table_names.entry(name).or_default() += 1;
            }
        }
    }

    fn first_from(&self, place: Location) -> usize {
        self.tokens.partition_point(|token| token.span.start < place)
    }

    /// The token by which the query calls a table: its alias, or else its own name.
    fn alias_at(&self, reference: &TableReference) -> usize {
        if !reference.has_alias {
            return self.first_from(reference.span.end) - 1;
        }
        let after = self.first_from(reference.end);
        after + usize::from(self.tokens.get(after).and_then(name_of).as_deref() == Some("as"))
    }

    /// Whether the query may use, without naming them, all the columns that a table had. A whole
    /// row has the present ones, unless it is that of a join with an alias.
    fn take_all_of(&self, reference: &TableReference) -> bool {
        let alias = self.tokens.get(self.alias_at(reference)).and_then(name_of);
        self.takes_all_columns
            || reference.stars.are_shared
            || alias.is_none_or(|alias| self.starred.contains(&alias))
    }

    fn take_whole_row_of(&self, reference: &TableReference) -> bool {
        let at = self.alias_at(reference);
        self.tokens.get(at).and_then(name_of).is_none_or(|alias| {
            alias == FORMER_ROWS
                || self.starred.contains(&alias)
                || self.unqualifying[&alias] > self.table_names[&alias]
        })
    }

    /// Whether each star that takes a table's columns can be written out.
    fn can_list_columns_of(&self, reference: &TableReference) -> bool {
        let is_written = |star: &Span| {
            self.tokens.get(self.first_from(star.start)).is_some_and(|it| it.token == Token::Mul)
        };
        reference.stars.own.iter().all(is_written) && !reference.stars.are_shared
    }

    /// Each `s.` of an `s.t.column` whose table passes the test. An alias has no schema.
    fn schemas_of_columns(
        &self,
        references: &[TableReference],
        test: impl Fn(&String) -> bool,
    ) -> impl Iterator<Item = Span> {
        let tables = HashSet::from_iter(references.iter().map(|it| it.span.start));
        self.tokens.windows(4).filter_map(move |four| {
            let is_column = [&four[1], &four[3]].iter().all(|it| it.token == Token::Period)
                && !tables.contains(&four[0].span.start);
            (is_column && name_of(&four[2]).is_some_and(|name| test(&name)))
                .then(|| four[0].span.union(&four[1].span))
        })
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
    changed.peek().is_some()
        && (reference.has_column_aliases
            || words.take_all_of(reference)
            || changed.any(|name| words.unqualifying.contains_key(name)))
}
