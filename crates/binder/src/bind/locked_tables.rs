//! Which tables `FOR UPDATE` and `FOR SHARE` lock.
//!
//! As in PostgreSQL, they are those in the query's `FROM`, and in that of each subquery or view
//! there. What a `WITH` query, a function or a subquery in an expression reads is only read.

use datafusion::sql::sqlparser::tokenizer::Span;
use understudy_parser::ast;
use understudy_values::{Result, SqlState, identifier};

use super::Binder;

/// Some tables of one query, by where their names are in its text.
#[derive(Clone, Debug, Default)]
pub struct LockedTables(Vec<Span>);

impl LockedTables {
    pub fn all_of(query: &ast::Query) -> LockedTables {
        let mut all = LockedTables::default();
        all.add(from_items(&query.body));
        all
    }

    /// Those that the locking clauses of a query mean. One with `OF` means only what that names.
    pub fn of_clauses(query: &ast::Query, clauses: &[ast::LockClause]) -> Result<LockedTables> {
        let mut locked = LockedTables::default();
        for clause in clauses {
            let Some(name) = clause.of.as_ref().and_then(last_word).map(identifier) else {
                locked = LockedTables::all_of(query);
                continue;
            };
            let (mut pending, mut found) = (from_items(&query.body), Vec::new());
            while let Some(item) = pending.pop() {
                if name_in_query(item).is_some_and(|word| identifier(word) == name) {
                    found.push(item);
                } else if let ast::TableFactor::NestedJoin { table_with_joins, .. } = item {
                    pending.extend(joined_items(table_with_joins));
                }
            }
            if found.is_empty() {
                let message = format!("relation \"{name}\" to be locked not found in FROM clause");
                return Err(SqlState::UNDEFINED_TABLE.error(message));
            }
            locked.add(found);
            understudy_values::checkpoint()?;
        }
        Ok(locked)
    }

    pub(super) fn include(&self, name: &ast::ObjectName) -> bool {
        last_word(name).is_some_and(|word| self.0.contains(&word.span))
    }

    fn add(&mut self, mut pending: Vec<&ast::TableFactor>) {
        while let Some(item) = pending.pop() {
            match item {
                ast::TableFactor::Table { name, args: None, .. } => {
                    self.0.extend(last_word(name).map(|word| word.span))
                }
                ast::TableFactor::Derived { subquery, .. } => {
                    pending.extend(from_items(&subquery.body))
                }
                ast::TableFactor::NestedJoin { table_with_joins, .. } => {
                    pending.extend(joined_items(table_with_joins))
                }
                _ => {}
            }
        }
    }
}

impl Binder<'_> {
    /// Has these tables of the query [found as locked](super::Catalog::relation_to_lock).
    pub fn locking(mut self, tables: LockedTables) -> Self {
        self.locked_tables = tables;
        self
    }
}

fn from_items(body: &ast::SetExpr) -> Vec<&ast::TableFactor> {
    let (mut bodies, mut items) = (vec![body], Vec::new());
    while let Some(body) = bodies.pop() {
        match body {
            ast::SetExpr::Select(select) => items.extend(select.from.iter().flat_map(joined_items)),
            ast::SetExpr::Query(inner) => bodies.push(&inner.body),
            ast::SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, right]),
            _ => {}
        }
    }
    items
}

fn joined_items(joined: &ast::TableWithJoins) -> impl Iterator<Item = &ast::TableFactor> {
    joined.joins.iter().map(|join| &join.relation).chain([&joined.relation])
}

fn name_in_query(item: &ast::TableFactor) -> Option<&ast::Ident> {
    use ast::TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
    let (own_name, alias) = match item {
        Table { name, alias, .. } | Function { name, alias, .. } => (last_word(name), alias),
        Derived { alias, .. } | UNNEST { alias, .. } | NestedJoin { alias, .. } => (None, alias),
        _ => return None,
    };
    alias.as_ref().map(|alias| &alias.name).or(own_name)
}

fn last_word(name: &ast::ObjectName) -> Option<&ast::Ident> {
    name.0.last()?.as_ident()
}
