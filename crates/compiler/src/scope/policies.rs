//! Applying a table's row-level policies.
//!
//! To its reader, such a table is a view under a [`Barrier`], whose condition is made of the
//! policies. That is all part of the plan, so no cache of plans or results needs to know of them.
//! A statement that policies bind never takes the keyed path.

use datafusion::common::Column;
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use understudy_binder::{self as binder, Binder, StoredCondition};
use understudy_catalog::access::{Actor, Policy, RoleId};
use understudy_catalog::{Binding, Relation, Table, ViewDefinition, as_known};
use understudy_parser::ast;
use understudy_placement::Timestamp;
use understudy_rewrite::{Barrier, nodes};
use understudy_syntax::{Privileges, build};
use understudy_values::{Result, SqlError, SqlState};

use super::views::{MAX_VIEW_DEPTH, names_in_policy};
use super::{Concealment, Scope};

/// The policies of one table that bind one role.
#[derive(Clone)]
pub(super) struct Policies {
    table: Relation,
    list: Vec<Policy>,
    actor: Actor,
    /// As for a view, with the role last.
    owners: Vec<RoleId>,
    as_of: Option<Timestamp>,
}

/// How the subqueries of policies are planned. Each kind makes a smaller plan than the one before.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum PolicyTests {
    /// Each is spared the rows that other policies have decided, and so copies their plans.
    #[default]
    Sparing,
    /// Each copies only the plan of the rows, which has the tests of a change's earlier steps.
    OfAllRows,
    RowByRow,
}

/// A question for the policies: may `command` touch this row?
pub struct RowTest {
    /// Where a plan has each of the table's columns.
    pub row: Vec<Column>,
    pub command: Privileges,
    /// Whether `WITH CHECK` decides, where a policy has one.
    pub is_new: bool,
}

impl RowTest {
    pub(super) fn of_existing(row: &[Column], commands: &[Privileges]) -> Vec<RowTest> {
        commands
            .iter()
            .map(|&command| RowTest { row: row.to_vec(), command, is_new: false })
            .collect()
    }
}

impl Scope {
    /// `None` unless `reader`, who is `actor`, is bound by policies.
    pub(super) fn policies_for(
        &self,
        actor: &Actor,
        table: &Relation,
        (reader, owners): (&RoleId, &[RoleId]),
        as_of: Option<Timestamp>,
    ) -> Result<Option<Policies>> {
        let Some(list) = actor.policies_on(self, table.oid)? else { return Ok(None) };
        let name = &table.name;
        if self.environment.refuses_policies {
            let message = format!(
                "query would be affected by row-level security policy for table \"{name}\""
            );
            return Err(SqlState::INSUFFICIENT_PRIVILEGE.error(message));
        } else if owners.len() > MAX_VIEW_DEPTH {
            let message = format!("infinite recursion detected in policy for relation \"{name}\"");
            return Err(SqlState::new("42P17").error(message));
        }
        let owners = [owners, std::slice::from_ref(reader)].concat();
        Ok(Some(Policies { table: table.clone(), list, actor: actor.clone(), owners, as_of }))
    }

    /// Calls `plan` with each kind of [`PolicyTests`] in turn, until it is within the limits.
    pub fn with_policies_that_fit<T>(&self, plan: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            let error = match plan() {
                Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => error,
                planned => return planned,
            };
            let notes = &mut *self.notes.lock();
            let may_have_policies = notes.dependencies.concealment == Concealment::Everything;
            notes.policy_tests = match notes.policy_tests {
                PolicyTests::Sparing if may_have_policies => PolicyTests::OfAllRows,
                PolicyTests::OfAllRows => PolicyTests::RowByRow,
                _ => return Err(error),
            };
        }
    }

    /// Those that bind the statement's own user.
    pub(super) fn own_policies(&self, table: &Relation) -> Result<Option<Policies>> {
        let user = &self.identity.role;
        let Some(actor) = self.limited_reader(user)? else { return Ok(None) };
        self.policies_for(&actor, table, (user, &[]), None)
    }
}

/// The table as a condition knows it, and the condition itself.
pub(super) fn parts_of(view: &ViewDefinition) -> Result<(&Binding, ast::Expr)> {
    let query = view.query.query()?;
    let parts = query.body.as_select().and_then(|select| {
        let (name, _) = build::plain_table(select.from.first()?)?;
        view.bindings.iter().find(|it| it.written == name).zip(select.selection.clone())
    });
    parts.ok_or_else(|| SqlError::internal("a policy has no condition"))
}

impl Policies {
    /// The rows of the whole table that all of `commands` may touch.
    pub fn visible(
        &self,
        scope: &Scope,
        whole: binder::Relation,
        commands: &[Privileges],
    ) -> Result<binder::Relation> {
        let binder::Relation::Table { columns, primary_key, .. } = whole.clone() else {
            return Err(SqlError::internal("only a table has policies"));
        };
        let source = provider_as_source(std::sync::Arc::new(ViewTable::new(
            self.passing(scope, rows_of(scope, whole, &self.table)?, commands)?,
            None,
        )));
        Ok(binder::Relation::Table { source, columns, primary_key })
    }

    /// Likewise, from a plan that has the table's columns.
    pub fn passing(
        &self,
        scope: &Scope,
        rows: LogicalPlan,
        commands: &[Privileges],
    ) -> Result<LogicalPlan> {
        let row = rows.schema().columns();
        let rows = self.bind(
            scope,
            rows,
            &RowTest::of_existing(&row, commands),
            |binder, rows, mut verdicts| {
                verdicts.dedup();
                binder.rows_where(rows, verdicts.into_iter().fold(lit(true), Expr::and))
            },
        )?;
        Ok(Barrier::over(
            LogicalPlanBuilder::new(rows).project(row.into_iter().map(Expr::Column))?.build()?,
        ))
    }

    /// The answer to each test, which is never null, and `rows` with what those need.
    pub fn verdicts(
        &self,
        scope: &Scope,
        rows: LogicalPlan,
        tests: &[RowTest],
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        self.bind(scope, rows, tests, |binder, rows, mut verdicts| {
            let rows = binder.rows_for(rows, &mut verdicts)?;
            Ok((rows, verdicts.into_iter().map(Expr::is_true).collect()))
        })
    }

    /// Calls `finish` with the rows, and an expression for each test. Those may have subqueries.
    fn bind<T>(
        &self,
        scope: &Scope,
        mut rows: LogicalPlan,
        tests: &[RowTest],
        finish: impl FnOnce(&mut Binder, LogicalPlan, Vec<Expr>) -> Result<T>,
    ) -> Result<T> {
        scope.conceal(Concealment::Everything);
        let (table, mut conditions) = (Table::new(self.table.clone())?, Vec::new());
        for (nth, test) in tests.iter().enumerate() {
            for policy in self.list.iter().filter(|it| it.commands.include(test.command)) {
                let check = policy.check.as_ref().filter(|_| test.is_new);
                let Some(view) = check.or(policy.using.as_ref()) else { continue };
                conditions.push((
                    nth,
                    policy.is_permissive,
                    view,
                    scope.within_view(view, Some(&table.schema))?,
                ));
            }
        }
        let names = Vec::from_iter(conditions.iter().map(|(.., view, scope)| {
            names_in_policy(scope, &view.bindings, &self.owners, self.as_of)
        }));
        let mut binder = Binder::new(scope, scope.context, &[]);
        let (mut permitted, mut required) =
            (vec![None; tests.len()], vec![Vec::new(); tests.len()]);
        // A subquery may double the plan, so a condition is bound only once for each row.
        let mut known: Vec<(&ViewDefinition, &[Column], Expr)> = Vec::new();
        let mut bind = |view, row, catalog| -> Result<Expr> {
            if let Some((.., bound)) = known.iter().find(|it| (it.0, it.1) == (view, row)) {
                return Ok(bound.clone());
            }
            let (own, condition) = parts_of(view)?;
            for other in view.own_reads()?.into_iter().filter(|&oid| oid != table.oid) {
                scope.may_use_as(&self.actor, &scope.relation_of(other)?, Privileges::SELECT)?;
            }
            let ids = table.definition.columns.iter().map(|column| column.id);
            let columns = as_known(table.columns.clone(), ids, &own.columns);
            let (table, new_names) = (own.written.clone(), own.new_column_names(&self.table));
            let stored = StoredCondition { catalog, table, columns, new_names, condition };
            let bound = binder.stored_condition(stored, row)?;
            known.push((view, row, bound.clone()));
            Ok(bound)
        };
        scope.bind_restriction(None, || {
            for (&(nth, is_permissive, view, _), catalog) in conditions.iter().zip(&names) {
                let bound = bind(view, &tests[nth].row[..], catalog as &dyn binder::Catalog)?;
                match is_permissive {
                    true => {
                        permitted[nth] =
                            permitted[nth].take().into_iter().chain([bound]).reduce(Expr::or)
                    }
                    false => required[nth].push(bound),
                }
            }
            Ok(())
        })?;
        scope.notes.lock().dependencies.is_single_use |= binder.is_momentary();
        let verdicts = permitted
            .into_iter()
            .zip(required)
            .map(|(any, all)| all.into_iter().fold(any.unwrap_or(lit(false)), Expr::and));
        let mut verdicts = Vec::from_iter(verdicts);
        let kind = scope.notes.lock().policy_tests;
        if kind != PolicyTests::Sparing {
            let conditions = Vec::from_iter(known.into_iter().map(|(.., bound)| bound));
            let mut answers = conditions.clone();
            rows = match kind {
                PolicyTests::RowByRow => binder.rows_one_by_one_for(rows, &mut answers)?,
                _ => binder.rows_for(rows, &mut answers)?,
            };
            let pairs = Vec::from_iter(conditions.into_iter().zip(answers));
            nodes::rewrite_each(&mut verdicts, |verdict| nodes::substitute(verdict, &pairs))?;
        }
        finish(&mut binder, rows, verdicts)
    }
}

/// A plan of the whole of a table, with its columns in their order.
pub(super) fn rows_of(
    scope: &Scope,
    whole: binder::Relation,
    table: &Relation,
) -> Result<LogicalPlan> {
    let (rows, columns) = Binder::new(scope, scope.context, &[]).rows_of(whole, &table.name)?;
    let named = columns.into_iter().zip(table.column_names());
    let named =
        named.map(|(column, (id, _))| Expr::Column(column).alias(format!("column {}", id.0)));
    Ok(LogicalPlanBuilder::new(rows).project(named)?.build()?)
}
