//! A `SELECT` of one table's rows by key, perhaps ordered by its columns.

use std::cmp::Ordering;

use understudy_catalog::Table;
use understudy_parser::ast;
use understudy_rows::{Row, Value};
use understudy_syntax::build;
use understudy_transaction::{LockMode, Transaction};
use understudy_values::Result;

use super::KeyedResult;
use super::lookup::{Access, Lookup};
use super::projection::Projection;
use crate::expression::{Arguments, Compiler, Inputs};

#[derive(Debug)]
pub struct Select {
    pub lookup: Lookup,
    pub list: Projection,
    lock: Option<LockMode>,
    order: Vec<SortKey>,
    /// How many of its rows a procedure reads, if not all.
    limit: Option<usize>,
}

#[derive(Debug)]
struct SortKey {
    position: usize,
    descending: bool,
}

impl Select {
    pub fn compile(
        compiler: &mut Compiler,
        query: &ast::Query,
        lock: Option<LockMode>,
    ) -> Result<Option<Select>> {
        if let Some((rows, query)) = build::without_added_limit(query) {
            let select = Select::compile(compiler, &query, lock)?;
            return Ok(select.map(|select| Select { limit: Some(rows), ..select }));
        }
        let Some(ast::SetExpr::Select(select)) = build::bare_body(query) else { return Ok(None) };
        let ([from], Some(condition)) = (select.from.as_slice(), &select.selection) else {
            return Ok(None);
        };
        let Some((name, alias)) = build::plain_table(from).filter(|_| build::is_plain(select))
        else {
            return Ok(None);
        };
        let relation = compiler.scope.require(&name)?;
        let table = Table::new(relation.clone())?;
        compiler.scope.may_read(&relation)?;
        if lock.is_some() {
            compiler.scope.note_locked(&compiler.scope.identity.role, &relation)?;
        }
        if !table.definition.is_populated
            || table.definition.is_incremental
            || !compiler.scope.sees_all_of(table.oid)
        {
            return Ok(None);
        }
        // A parameter takes its type from its first use, and the list comes before the condition.
        if build::has_parameter(&select.projection) {
            Projection::compile(compiler, &select.projection, &[table.called(&alias)])?;
        }
        let Some(lookup) = Lookup::compile(compiler, (table, &alias), None, Some(condition))?
        else {
            return Ok(None);
        };
        let Some(list) = Projection::compile(compiler, &select.projection, &lookup.tables())?
        else {
            return Ok(None);
        };
        let order = match query.order_by.as_ref().map(|order_by| &order_by.kind) {
            None => Some(Vec::new()),
            Some(ast::OrderByKind::Expressions(keys)) => {
                keys.iter().map(|key| SortKey::new(key, &lookup, &list)).collect()
            }
            Some(ast::OrderByKind::All(_)) => None,
        };
        Ok(order.map(|order| Select { lookup, list, lock, order, limit: None }))
    }

    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
    ) -> Result<Option<KeyedResult>> {
        let access = self.lock.map_or(Access::Read, Access::Lock);
        let Some(mut rows) = self.lookup.run(transaction, access, arguments).await? else {
            return Ok(None);
        };
        rows.sort_by(|left, right| {
            self.order
                .iter()
                .fold(Ordering::Equal, |tie, key| tie.then_with(|| key.compare(left, right)))
        });
        rows.truncate(self.limit.unwrap_or(usize::MAX));
        Ok(Some(KeyedResult {
            count: rows.len() as u64,
            changed_rows: None,
            rows: Some(self.list.batch(Inputs::Rows(&rows), arguments)?),
        }))
    }
}

impl SortKey {
    /// Only for a plain column whose stored values order as in SQL, with nulls where they go by
    /// default.
    fn new(key: &ast::OrderByExpr, lookup: &Lookup, list: &Projection) -> Option<SortKey> {
        let position = lookup.column(&key.expr)?;
        let column = &lookup.table.columns[position];
        let descending = key.options.asc == Some(false);
        // A bare name means a column of the result before one of the table.
        let mut same_name = list
            .columns
            .iter()
            .zip(&list.expressions)
            .filter(|(result, _)| result.name == column.name);
        let is_simple = column.sql_type.sorts_as_stored()
            && key.options.nulls_first.is_none_or(|nulls_first| nulls_first == descending)
            && same_name.all(|(_, compiled)| compiled.as_column() == Some(position));
        is_simple.then_some(SortKey { position, descending })
    }

    fn compare(&self, left: &Row, right: &Row) -> Ordering {
        let ordering = Value::cmp(&left[self.position], &right[self.position]);
        if self.descending { ordering.reverse() } else { ordering }
    }
}
