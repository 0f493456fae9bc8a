//! A table with only the columns that it once had, as the text shown for an older view spells it:
//! `(SELECT k, b AS a FROM t AS "former columns") AS t`.
//!
//! SQL can hide a column only by a subquery, but the view may need what only a table has: a primary
//! key to group by, its whole present row, or a sample. So a subquery of just this form is bound as
//! the table itself. Any other has no key, as in PostgreSQL.
//!
//! `(SELECT * FROM t AS "former rows") AS t` is the table too, but its whole rows have only what
//! the star gives. A restore writes that into views from when every whole row was so.

use std::collections::HashSet;

use datafusion::common::Column;
use understudy_parser::ast::{self, SelectItem, TableFactor};
use understudy_values::{Result, identifier};

use super::Binder;
use super::from::Source;
use super::scope::{Scope, ScopeColumn};

/// The alias that marks such a subquery.
pub const FORMER_COLUMNS: &str = "former columns";
/// The alias that marks one whose whole rows gain no columns.
pub const FORMER_ROWS: &str = "former rows";

impl Binder<'_> {
    /// `None` if the subquery is not of this form.
    pub(super) fn former_columns(&mut self, query: &ast::Query) -> Result<Option<Source>> {
        let Some(select) = query.body.as_select() else { return Ok(None) };
        let [from] = &select.from[..] else { return Ok(None) };
        let (TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. }) =
            &from.relation
        else {
            return Ok(None);
        };
        let is_marked = |mark| alias.as_ref().is_some_and(|it| identifier(&it.name) == mark);
        let items =
            || Vec::from_iter(select.projection.iter().map(SelectItem::to_string)).join(", ");
        // A query has many clauses, and printing it shows whether it has any of them.
        let selects_only =
            |items: &str| query.to_string() == format!("SELECT {items} FROM {}", from.relation);
        if is_marked(FORMER_ROWS) && selects_only("*") {
            let (plan, mut table) = self.joined_tables(from, &Scope::default())?;
            table.names_in_rows.clear();
            table.unaliased.clear();
            return Ok(Some((plan, table)));
        } else if !is_marked(FORMER_COLUMNS) || !selects_only(&items()) {
            return Ok(None);
        }
        let Some(items) = select.projection.iter().map(renaming).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let (plan, mut table) = self.joined_tables(from, &Scope::default())?;
        let mut columns = Vec::new();
        for (present, name) in items {
            columns.push(match present {
                None => ScopeColumn::dropped(FORMER_COLUMNS, self.fresh(&name), name),
                Some(present) => {
                    let Some(column) = table.find(None, &present)? else { return Ok(None) };
                    self.use_column(column)?;
                    ScopeColumn { name, ..column.clone() }
                }
            });
        }
        let listed = HashSet::<Column>::from_iter(columns.iter().map(|it| it.column.clone()));
        for column in table.columns.drain(..).filter(|it| !it.dropped) {
            if !column.hidden {
                table.names_in_rows.entry(column.column.clone()).or_insert(column.name.clone());
            }
            if !listed.contains(&column.column) {
                columns.push(ScopeColumn { hidden: true, declared: true, ..column });
            }
        }
        let all =
            Vec::from_iter(columns.iter().filter(|it| !it.dropped).map(|it| it.column.clone()));
        let keys = table.keys.drain(..).map(|(key, _)| (key, all.clone())).collect();
        Ok(Some((plan, Scope { columns, keys, ..table })))
    }
}

/// A column's present name, or `None` for the `NULL` in a dropped one's place, and its former name.
fn renaming(item: &SelectItem) -> Option<(Option<String>, String)> {
    let (expr, former) = match item {
        SelectItem::UnnamedExpr(expr @ ast::Expr::Identifier(name)) => (expr, name),
        SelectItem::ExprWithAlias { expr, alias } => (expr, alias),
        _ => return None,
    };
    match expr {
        ast::Expr::Identifier(present) => Some((Some(identifier(present)), identifier(former))),
        ast::Expr::Value(it) if it.value == ast::Value::Null => Some((None, identifier(former))),
        _ => None,
    }
}
