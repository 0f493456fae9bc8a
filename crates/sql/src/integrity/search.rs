//! The statements that look for violations, and those that mend them. They run whatever the user's privileges are.

use std::sync::Arc;

use arrow::array::AsArray;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use understudy_dialect::{Result, SqlError, SqlType, quote_identifier};
use understudy_rows::{ColumnId, Value, array_of};

use super::Touch;
use crate::catalog::{ForeignKey, Index, Table};
use crate::plan::{Plan, Route};
use crate::syntax::{self, Command};
use crate::work::Work;

/// Only the rows that meet all of these need be looked at.
#[derive(Clone, Default, PartialEq)]
pub struct Bounds(pub(super) Vec<Bound>);

#[derive(Clone, PartialEq)]
pub(super) struct Bound {
    pub column: ColumnId,
    pub sql_type: SqlType,
    pub values: Vec<Value>,
}

impl Bounds {
    /// Whether they pass just the values that they were made from, in so many columns, and no other pairing of them.
    pub(super) fn are_exact(&self, columns: usize) -> bool {
        self.0.len() == columns && self.0.iter().filter(|bound| bound.values.len() > 1).count() <= 1
    }
}

#[derive(Default)]
pub(super) struct Statement {
    text: String,
    types: Vec<Option<SqlType>>,
    values: Vec<ScalarValue>,
}

impl Statement {
    fn parameter(&mut self, value: &Value, sql_type: SqlType) -> Result<String> {
        self.values.push(ScalarValue::try_from_array(&array_of(sql_type.column_type()?, [value])?, 0)?);
        self.types.push(Some(sql_type));
        Ok(format!("${}", self.values.len()))
    }

    fn list(&mut self, bound: &Bound) -> Result<String> {
        let items = bound.values.iter().map(|value| self.parameter(value, bound.sql_type));
        Ok(items.collect::<Result<Vec<_>>>()?.join(", "))
    }
}

fn full_name(table: &Table) -> String {
    format!("{}.{}", quote_identifier(&table.schema), quote_identifier(&table.name))
}

/// The bounds on the columns that the table still has.
fn bounds_in<'b>(bounds: &'b Bounds, table: &'b Table) -> impl Iterator<Item = &'b Bound> {
    bounds.0.iter().filter(|bound| table.definition.columns.iter().any(|column| column.id == bound.column))
}

/// Gives the text of one value that the index would hold twice.
pub(super) fn duplicates(table: &Table, index: &Index, bounds: &Bounds) -> Result<Statement> {
    let (mut statement, keys) = (Statement::default(), table.definition.keys_of(index));
    let mut tests = vec![format!("({})", index.predicate.as_deref().unwrap_or("true"))];
    tests.extend(keys.iter().filter(|_| index.nulls_are_distinct).map(|key| format!("({key}) IS NOT NULL")));
    for bound in bounds_in(bounds, table) {
        tests.push(format!("{} IN ({})", table.definition.list(&[bound.column]), statement.list(bound)?));
    }
    let (keys, table, tests) = (keys.join(", "), full_name(table), tests.join(" AND "));
    let text = format!(
        "SELECT concat_ws(', ', {keys}) FROM {table} WHERE {tests} GROUP BY {keys} HAVING count(*) > 1 LIMIT 1"
    );
    Ok(Statement { text, ..statement })
}

/// The rows of `child`, within `bounds`, that refer to no row of `parent`.
pub(super) struct Orphans<'o> {
    pub child: &'o Table,
    pub key: &'o ForeignKey,
    pub parent: &'o Table,
    pub bounds: &'o Bounds,
}

impl Orphans<'_> {
    fn ours(&self, id: ColumnId) -> String {
        format!("child.{}", self.child.definition.list(&[id]))
    }

    /// Unless `only_orphans`, it passes every row that refers to anything within the bounds.
    fn condition(&self, statement: &mut Statement, only_orphans: bool) -> Result<String> {
        let theirs = |id: ColumnId| format!("parent.{}", self.parent.definition.list(&[id]));
        let pairs = || self.key.columns.iter().copied().zip(self.key.referenced.iter().copied());
        let mut tests: Vec<_> = pairs().map(|(id, _)| format!("{} IS NOT NULL", self.ours(id))).collect();
        let mut matches: Vec<_> =
            pairs().map(|(id, other)| format!("{} = {}", theirs(other), self.ours(id))).collect();
        for bound in bounds_in(self.bounds, self.child) {
            let list = statement.list(bound)?;
            tests.push(format!("{} IN ({list})", self.ours(bound.column)));
            matches.extend(
                pairs()
                    .filter(|(id, _)| *id == bound.column)
                    .map(|(_, other)| format!("{} IN ({list})", theirs(other))),
            );
        }
        let (parent, matches) = (full_name(self.parent), matches.join(" AND "));
        tests.extend(
            only_orphans.then(|| format!("NOT EXISTS (SELECT FROM {parent} AS parent WHERE {matches})")),
        );
        Ok(tests.join(" AND "))
    }

    /// Gives the text of one row's reference.
    pub fn select(&self, only_orphans: bool) -> Result<Statement> {
        let mut statement = Statement::default();
        let (columns, child) = (self.child.definition.list(&self.key.columns), full_name(self.child));
        let condition = self.condition(&mut statement, only_orphans)?;
        let text =
            format!("SELECT concat_ws(', ', {columns}) FROM {child} AS child WHERE {condition} LIMIT 1");
        Ok(Statement { text, ..statement })
    }

    pub fn delete(&self) -> Result<Statement> {
        let mut statement = Statement::default();
        let text = format!(
            "DELETE FROM {} AS child WHERE {}",
            full_name(self.child),
            self.condition(&mut statement, true)?
        );
        Ok(Statement { text, ..statement })
    }

    pub fn assign(&self, value: &str) -> Result<Statement> {
        self.update(Statement::default(), vec![value.to_owned(); self.key.columns.len()])
    }

    pub fn repoint(&self, new: &[(Value, SqlType)]) -> Result<Statement> {
        let mut statement = Statement::default();
        let values = new
            .iter()
            .map(|(value, sql_type)| statement.parameter(value, *sql_type))
            .collect::<Result<_>>()?;
        self.update(statement, values)
    }

    fn update(&self, mut statement: Statement, values: Vec<String>) -> Result<Statement> {
        let (child, columns) = (full_name(self.child), self.child.definition.list(&self.key.columns));
        let condition = self.condition(&mut statement, true)?;
        let text =
            format!("UPDATE {child} AS child SET ({columns}) = ({}) WHERE {condition}", values.join(", "));
        Ok(Statement { text, ..statement })
    }
}

impl Work<'_> {
    async fn plan_unchecked(
        &mut self,
        Statement { text, types, values }: Statement,
    ) -> Result<(Arc<Command>, Route)> {
        self.next_statement().await?;
        let scope = self.scope();
        scope.notes.lock().is_privileged = true;
        let planning = self.database.plan_aside(move || {
            let command = syntax::parse(&text)?.remove(0).command;
            Ok((Plan::general(&scope, &command, &types, Some(&values))?, command))
        });
        let (plan, command) = planning.await?;
        plan.dependencies.declare_private(self.transaction);
        Ok((command, plan.route))
    }

    pub(super) async fn first_text(&mut self, statement: Statement) -> Result<Option<String>> {
        let (_, Route::Query(query)) = self.plan_unchecked(statement).await? else {
            return Err(SqlError::internal("a search for violations is not a query"));
        };
        let batches: Vec<_> = self.stream(&query).await?.try_collect().await?;
        let found = batches.iter().find(|batch| batch.num_rows() > 0);
        Ok(found.map(|batch| batch.column(0).as_string_view().value(0).to_owned()))
    }

    pub(super) async fn change_unchecked(&mut self, statement: Statement) -> Result<Touch> {
        let (command, route) = self.plan_unchecked(statement).await?;
        let (Some(change), Route::Bulk(write)) = (command.change(), route) else {
            return Err(SqlError::internal("a foreign key's reaction is not a change"));
        };
        write.run(self).await?;
        Ok(Touch::of(write.table().clone(), change, None))
    }
}
