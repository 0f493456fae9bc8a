//! The table that a qualifier means, as in `t.a` or `staging.t.*`.
//!
//! A bare qualifier means the nearest table of that name, and is refused if one `FROM` has two. One
//! with a schema passes over any other schema's table, and anything that has the name only as an
//! alias.

use datafusion::sql::sqlparser::tokenizer::Span;
use understudy_parser::ast;
use understudy_values::{Result, SqlError, SqlState};

use super::Binder;
use super::scope::{Scope, ScopeColumn};

/// A table or view of the catalog that goes by its own name in `FROM`.
#[derive(Clone)]
pub struct Unaliased {
    /// The [`ScopeColumn::table`] of its columns.
    pub label: String,
    pub written: Vec<String>,
    /// Whether it has that name as an alias. So has the target of a change.
    pub has_own_alias: bool,
}

/// A place where a query names a table that has no alias, for a column, a star or a whole row.
pub struct TableMention {
    pub span: Span,
    /// The table's name in `FROM`.
    pub written: Vec<String>,
    /// Whether its bare name would mean a nearer alias or `WITH` query there.
    pub passes_an_alias: bool,
}

/// A table that a qualifier has found.
pub struct FoundTable<'s> {
    /// From within how many subqueries.
    pub distance: usize,
    pub scope: &'s Scope,
    pub label: String,
}

impl<'s> FoundTable<'s> {
    pub fn columns(&self) -> impl Iterator<Item = &'s ScopeColumn> {
        self.scope.columns.iter().filter(|it| it.table.as_ref() == Some(&self.label))
    }

    /// Its column, if it is a function that gives values and not rows.
    pub fn lone_value(&self) -> Option<&'s ScopeColumn> {
        let mut columns = self.columns();
        let first = columns.next().filter(|it| self.scope.lone_values.contains(&it.column));
        first.filter(|_| columns.next().is_none())
    }
}

fn twice(name: &str) -> SqlError {
    SqlState::DUPLICATE_ALIAS.error(format!("table name \"{name}\" specified more than once"))
}

impl Scope {
    /// How `FROM` names the table with this label, unless it has an alias.
    fn written_name(&self, label: &str) -> Option<&[String]> {
        let table = self.unaliased.iter().find(|it| it.label == label && !it.has_own_alias)?;
        Some(&table.written)
    }

    /// Fails if two parts of one `FROM` use the same name. Two schemas' tables may, and then get
    /// labels that only a qualifier with a schema can reach.
    pub(super) fn part_namesakes(&mut self, other: &mut Scope) -> Result<()> {
        let mut names = Vec::from_iter(other.columns.iter().filter_map(|it| it.table.as_deref()));
        names.dedup();
        let shared = names.into_iter().filter(|name| self.has_table(name));
        for name in Vec::from_iter(shared.map(str::to_owned)) {
            let table = |scope: &Scope| {
                scope
                    .unaliased
                    .iter()
                    .find(|it| it.label == name)
                    .cloned()
                    .ok_or_else(|| twice(&name))
            };
            let tables = [table(self)?, table(other)?];
            if tables.iter().all(|it| it.has_own_alias) {
                return Err(twice(&name));
            }
            let pairs = [&mut *self, other].into_iter().zip(tables);
            for (scope, table) in pairs.filter(|(_, table)| !table.has_own_alias) {
                // No name has this character.
                let label = table.written.join("\0") + "\0";
                let of_columns = scope.columns.iter_mut().filter_map(|it| it.table.as_mut());
                let uses = of_columns.chain(&mut scope.padded);
                let uses = uses.chain(scope.unaliased.iter_mut().map(|it| &mut it.label));
                uses.filter(|it| **it == name).for_each(|it| it.clone_from(&label));
            }
        }
        Ok(())
    }
}

impl Binder<'_> {
    /// Fails if two parts of one `FROM` have the same table under its own name, however written.
    pub(super) fn refuse_repeated_table(&self, left: &Scope, right: &Scope) -> Result<()> {
        for Unaliased { written: ours, .. } in &left.unaliased {
            let theirs = right.unaliased.iter().map(|it| &it.written);
            for theirs in theirs.filter(|it| it.last() == ours.last()) {
                let (one, qualified) = if ours.len() > 1 { (theirs, ours) } else { (ours, theirs) };
                if one == qualified || self.catalog.is_same_relation(one, qualified)? {
                    return Err(twice(ours.last().map_or("", String::as_str)));
                }
            }
        }
        Ok(())
    }

    /// Where the query names its tables. The queries of views and functions are left out.
    pub fn table_mentions(mut self, query: &ast::Query) -> Result<Vec<TableMention>> {
        self.table_mentions = Some(Default::default());
        self.query(query)?;
        Ok(self.table_mentions.unwrap_or_default().into_inner())
    }

    /// Called for each qualifier, and each name that stands for a whole row.
    pub(super) fn mention_table<'i>(
        &self,
        parts: impl IntoIterator<Item = &'i ast::Ident>,
    ) -> Result<()> {
        let Some(mentions) = self.table_mentions.as_ref().filter(|_| self.calls.is_empty()) else {
            return Ok(());
        };
        let (qualifier, spans): (Vec<_>, Vec<_>) =
            parts.into_iter().map(|part| (understudy_values::identifier(part), part.span)).unzip();
        let (Some(name), Some(found)) = (qualifier.last(), self.table_named(&qualifier)?) else {
            return Ok(());
        };
        let is_alias = |scope: &Scope| scope.has_table(name) && scope.written_name(name).is_none();
        // A reference that the binder has made up has no place in the text.
        if let Some(written) = found.scope.written_name(&found.label)
            && !spans.contains(&Span::empty())
        {
            mentions.borrow_mut().push(TableMention {
                span: Span::union_iter(spans),
                written: written.to_vec(),
                passes_an_alias: self.scopes.iter().rev().take(found.distance).any(is_alias),
            });
        }
        Ok(())
    }

    pub(super) fn table_named(&self, qualifier: &[String]) -> Result<Option<FoundTable<'_>>> {
        let Some(name) = qualifier.last() else { return Ok(None) };
        let scopes = || self.scopes.iter().rev().enumerate();
        if qualifier.len() == 1 {
            for (distance, scope) in scopes() {
                if scope.unaliased.iter().filter(|it| it.written.last() == Some(name)).count() > 1 {
                    let message = format!("table reference \"{name}\" is ambiguous");
                    return Err(SqlState::new("42P09").error(message));
                } else if scope.has_table(name) {
                    return Ok(Some(FoundTable { distance, scope, label: name.clone() }));
                }
            }
            return Ok(None);
        }
        let mut by_alias = None;
        for (distance, scope) in scopes() {
            for Unaliased { label, written, has_own_alias } in &scope.unaliased {
                if written.last() == Some(name)
                    && (written == qualifier
                        || self.catalog.is_same_relation(written, qualifier)?)
                {
                    let table = Some(FoundTable { distance, scope, label: label.clone() });
                    if !has_own_alias {
                        return Ok(table);
                    }
                    // The target of a change is outermost.
                    by_alias = table;
                }
            }
        }
        Ok(by_alias)
    }
}
