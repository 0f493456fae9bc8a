//! The statements that look for violations, and those that carry out a foreign key's action.
//!
//! They are built as trees, with values as parameters. A user who may change a table need not be able
//! to read it, nor the tables that refer to it, so each statement carries the privileges that it
//! needs on its own one or two tables. It has no others.

use std::sync::Arc;

use arrow::array::AsArray;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use understudy_dialect::ast::{self, BinaryOperator, Expr};
use understudy_dialect::{Result, SqlError, SqlType};
use understudy_rows::{ColumnId, Value, array_of};

use super::Touch;
use crate::access::Privileges;
use crate::catalog::{ForeignKey, Index, Oid, Table};
use crate::plan::{Plan, Route};
use crate::syntax::{Action, Assignment, Change, Command, Effect, build};
use crate::work::Work;

const CHILD: &str = "child";
const PARENT: &str = "parent";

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

    /// The bounds on the columns that the table still has.
    fn within<'b>(&'b self, table: &'b Table) -> impl Iterator<Item = &'b Bound> {
        self.0.iter().filter(|bound| table.definition.columns.iter().any(|column| column.id == bound.column))
    }
}

/// An internal query or change.
pub(super) struct Statement {
    command: Command,
    parameters: Parameters,
    /// It runs as the owner of this table, who wrote the defaults and checks that it evaluates.
    table: Oid,
    privileges: Vec<(Oid, Privileges)>,
}

#[derive(Default)]
struct Parameters {
    types: Vec<Option<SqlType>>,
    values: Vec<ScalarValue>,
}

impl Parameters {
    fn add(&mut self, value: &Value, sql_type: SqlType) -> Result<Expr> {
        self.values.push(ScalarValue::try_from_array(&array_of(sql_type.column_type()?, [value])?, 0)?);
        self.types.push(Some(sql_type));
        Ok(build::parameter(self.values.len()))
    }

    fn add_all(&mut self, bound: &Bound) -> Result<Vec<Expr>> {
        bound.values.iter().map(|value| self.add(value, bound.sql_type)).collect()
    }
}

/// Selects the text of `shown` for one row of `table`, or with `duplicated` for one group of several.
fn first_row(table: &Table, shown: Vec<Expr>, tests: Vec<Expr>, duplicated: bool) -> Command {
    let separator = Expr::value(ast::Value::SingleQuotedString(", ".to_owned()));
    let text = build::call("concat_ws", [separator].into_iter().chain(shown.clone()));
    let mut query = build::select(vec![text], vec![table.reference(CHILD)], build::all(tests));
    if duplicated && let ast::SetExpr::Select(select) = query.body.as_mut() {
        // A number in `GROUP BY` would be taken for a position in the select list.
        let group = |key| {
            if matches!(build::unnested(&key), Expr::Value(_)) { build::call("concat", [key]) } else { key }
        };
        select.group_by = ast::GroupByExpr::Expressions(shown.into_iter().map(group).collect(), Vec::new());
        let count = build::call("count", [build::number(1)]);
        select.having = Some(build::binary(count, BinaryOperator::Gt, build::number(1)));
    }
    query.limit_clause = Some(ast::LimitClause::LimitOffset {
        limit: Some(build::number(1)),
        offset: None,
        limit_by: Vec::new(),
    });
    Command::Select { query, lock: None, never_waits: false }
}

/// Gives the text of one value that the index would hold twice.
pub(super) fn duplicates(table: &Table, index: &Index, bounds: &Bounds) -> Result<Statement> {
    let (keys, predicate) = table.index_expressions(index, CHILD)?;
    let (mut parameters, mut tests) = (Parameters::default(), Vec::from_iter(predicate));
    tests.extend(keys.iter().filter(|_| index.nulls_are_distinct).cloned().map(build::is_not_null));
    for bound in bounds.within(table) {
        tests.push(build::is_in(table.column_with_id(CHILD, bound.column), parameters.add_all(bound)?));
    }
    Ok(Statement {
        command: first_row(table, keys, tests, true),
        parameters,
        table: table.oid,
        privileges: vec![(table.oid, Privileges::SELECT)],
    })
}

/// The rows of `child`, within `bounds`, that refer to no row of `parent`.
pub(super) struct Orphans<'o> {
    pub child: &'o Table,
    pub key: &'o ForeignKey,
    pub parent: &'o Table,
    pub bounds: &'o Bounds,
}

impl Orphans<'_> {
    /// Unless `only_orphans`, they pass every row that refers to anything within the bounds.
    fn tests(&self, parameters: &mut Parameters, only_orphans: bool) -> Result<Vec<Expr>> {
        let ours = |id| self.child.column_with_id(CHILD, id);
        let theirs = |id| self.parent.column_with_id(PARENT, id);
        let pairs = || self.key.columns.iter().copied().zip(self.key.referenced.iter().copied());
        let mut tests: Vec<_> = pairs().map(|(id, _)| build::is_not_null(ours(id))).collect();
        let mut matches: Vec<_> =
            pairs().map(|(id, other)| build::binary(theirs(other), BinaryOperator::Eq, ours(id))).collect();
        for bound in self.bounds.within(self.child) {
            let list = parameters.add_all(bound)?;
            let referenced = pairs().filter(|(id, _)| *id == bound.column);
            matches.extend(referenced.map(|(_, other)| build::is_in(theirs(other), list.clone())));
            tests.push(build::is_in(ours(bound.column), list));
        }
        if only_orphans {
            let parents = vec![self.parent.reference(PARENT)];
            let subquery = build::select(vec![build::number(1)], parents, build::all(matches));
            tests.push(Expr::Exists { subquery, negated: true });
        }
        Ok(tests)
    }

    fn statement(&self, command: Command, parameters: Parameters, on_child: Privileges) -> Statement {
        let privileges = vec![(self.child.oid, on_child), (self.parent.oid, Privileges::SELECT)];
        Statement { command, parameters, table: self.child.oid, privileges }
    }

    /// Gives the text of one row's reference.
    pub fn select(&self, only_orphans: bool) -> Result<Statement> {
        let mut parameters = Parameters::default();
        let shown = self.key.columns.iter().map(|&id| self.child.column_with_id(CHILD, id)).collect();
        let command = first_row(self.child, shown, self.tests(&mut parameters, only_orphans)?, false);
        Ok(self.statement(command, parameters, Privileges::SELECT))
    }

    pub fn delete(&self) -> Result<Statement> {
        self.change(Parameters::default(), Effect::Delete)
    }

    /// Sets each column of the key to `value`.
    pub fn assign(&self, value: Expr) -> Result<Statement> {
        self.update(Parameters::default(), vec![value; self.key.columns.len()])
    }

    pub fn repoint(&self, new: &[(Value, SqlType)]) -> Result<Statement> {
        let mut parameters = Parameters::default();
        let values =
            new.iter().map(|(value, sql_type)| parameters.add(value, *sql_type)).collect::<Result<_>>()?;
        self.update(parameters, values)
    }

    fn update(&self, parameters: Parameters, values: Vec<Expr>) -> Result<Statement> {
        let assignment =
            |(&id, value)| Assignment { column: self.child.definition.name_of(id).to_owned(), value };
        self.change(parameters, Effect::Update(self.key.columns.iter().zip(values).map(assignment).collect()))
    }

    fn change(&self, mut parameters: Parameters, effect: Effect) -> Result<Statement> {
        let condition = build::all(self.tests(&mut parameters, true)?);
        let change = Change {
            with: None,
            table: self.child.full_name(),
            alias: CHILD.to_owned(),
            action: Action::Search { effect, from: Vec::new(), condition },
            returning: Vec::new(),
        };
        let needed = change.privileges();
        Ok(self.statement(Command::Change(Box::new(change)), parameters, needed))
    }
}

impl Work<'_> {
    async fn plan_internal(&mut self, statement: Statement) -> Result<(Command, Route)> {
        let Statement { command, parameters: Parameters { types, values }, table, privileges } = statement;
        self.next_statement().await?;
        let scope = self.scope();
        let scope = scope.as_owner_of(&scope.relation_of(table)?)?.confined_to(privileges);
        let planning = move || Ok((Plan::general(&scope, &command, &types, Some(&values))?, command));
        let (plan, command) = self.database.plan_aside(planning).await?;
        plan.dependencies.declare_private(self.transaction);
        Ok((command, plan.route))
    }

    pub(super) async fn first_text(&mut self, statement: Statement) -> Result<Option<String>> {
        let (_, Route::Query(query)) = self.plan_internal(statement).await? else {
            return Err(SqlError::internal("a search for violations is not a query"));
        };
        let batches: Vec<_> = self.stream(&query).await?.try_collect().await?;
        let found = batches.iter().find(|batch| batch.num_rows() > 0);
        Ok(found.map(|batch| batch.column(0).as_string_view().value(0).to_owned()))
    }

    pub(super) async fn run_action(&mut self, statement: Statement) -> Result<Touch> {
        let (command, route) = self.plan_internal(statement).await?;
        let (Some(change), Route::Bulk(write)) = (command.change(), route) else {
            return Err(SqlError::internal("a foreign key's reaction is not a change"));
        };
        let table = Arc::clone(write.table());
        write.run(self).await.map_err(|error| self.quoting(&table, error))?;
        Ok(Touch::of(table, change, None))
    }
}
