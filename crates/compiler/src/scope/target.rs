//! The table that a statement changes, and what its user may do to it.
//!
//! A change is lowered to a query that selects the whole old row. If a policy or a privilege keeps
//! a part of the table from the user, that query reads a *guarded target* instead, which has every
//! column twice. The hidden copies are for the lowering. The user's own expressions can name only
//! the others, which are as restricted as in any query.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, when};
use understudy_binder::RelationColumn;
use understudy_catalog::{Body, Relation, Table};
use understudy_syntax::{Action, Change, Effect, Kind, Privileges};
use understudy_values::{Result, SqlError};

use super::checks::denied_for;
use super::policies::{Policies, RowTest, rows_of};
use super::{Concealment, Reading, Scope, computed};

/// The name by which it is [provided](understudy_syntax::build::provided).
pub const GUARDED_TARGET: &str = "guarded target";

/// What is kept from the user of a change.
#[derive(Clone)]
pub struct Guard {
    relation: Relation,
    policies: Option<Policies>,
    /// The positions of the columns that the user's expressions may not read.
    denied: Vec<usize>,
    /// Whether they read any. As in PostgreSQL, the policies for `SELECT` apply only then.
    pub reads: bool,
}

impl Scope {
    fn changeable(&self, name: &[String]) -> Result<Relation> {
        match self.require(name)? {
            Relation { body: Body::View(_), .. } => {
                Err(SqlError::unsupported("changing rows through a view"))
            }
            table => table.expect_kind(Kind::Table).map(|()| table),
        }
    }

    /// A table whose rows are to be changed by something that knows nothing of guards.
    pub fn writable_table(&self, name: &[String], needed: Privileges) -> Result<Arc<Table>> {
        let relation = self.changeable(name)?;
        self.may_use(&relation, needed)?;
        self.without_policies(relation)
    }

    /// The target of a `COPY` into these columns.
    pub fn loadable_table(&self, name: &[String], columns: &[String]) -> Result<Arc<Table>> {
        let table = Table::new(self.changeable(name)?)?;
        self.may_assign(&table, Privileges::INSERT, table.positions(columns)?)?;
        self.without_policies(self.relation_of(table.oid)?)
    }

    fn without_policies(&self, relation: Relation) -> Result<Arc<Table>> {
        match self.own_policies(&relation)? {
            Some(_) => Err(SqlError::unsupported("COPY FROM with row-level security")
                .with_hint("Use INSERT statements instead.")),
            None => Table::new(relation),
        }
    }

    /// Fails unless the user may insert into, or update, the columns at these positions.
    pub fn may_assign(
        &self,
        table: &Table,
        needed: Privileges,
        positions: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        let ids = positions.into_iter().map(|at| Some(table.definition.columns[at].id));
        self.may_use_columns(&self.relation_of(table.oid)?, needed, ids)
    }

    /// The table of a change, for a caller that heeds the guard, and that
    /// [checks](Self::may_assign) the columns which it assigns.
    pub fn target_of(&self, change: &Change) -> Result<(Arc<Table>, Option<Guard>)> {
        let relation = self.changeable(&change.table)?;
        self.may_use_columns(&relation, change.privileges(), [])?;
        let table = Table::new(relation.clone())?;
        let Some(actor) = self.limited_reader(&self.identity.role)? else {
            return Ok((table, None));
        };
        let (policies, denied) =
            (self.own_policies(&relation)?, self.denied_columns(&actor, &relation)?);
        if policies.is_none() && (denied.is_empty() || change.privileges() == Privileges::INSERT) {
            return Ok((table, None));
        }
        self.notes.lock().dependencies.has_guarded_target = true;
        Ok((table, Some(Guard { relation, policies, denied, reads: true })))
    }
}

impl Guard {
    /// For a change that reads no column of its table. One that does read any is refused.
    pub fn blind(&self) -> Guard {
        let denied = Vec::from_iter(0..self.relation.column_names().len());
        Guard { denied, reads: false, ..self.clone() }
    }

    pub fn provide_target(&self, scope: &Scope, table: &Table, action: &Action) -> Result<()> {
        if matches!(action, Action::Insert { conflict: None, .. }) {
            return Ok(());
        }
        // A join by the hidden copies may put their values in a runtime filter.
        scope.conceal(Concealment::Execution);
        let whole = scope.describe_whole(
            self.relation.clone(),
            &self.relation.column_names(),
            &[],
            Reading::Plain,
            &[],
        )?;
        let mut rows = rows_of(scope, whole, &self.relation)?;
        let row = rows.schema().columns();
        let mut values = Vec::from_iter(row.iter().cloned().map(Expr::Column));
        let with_select = |command| {
            Vec::from_iter([command].into_iter().chain(self.reads.then_some(Privileges::SELECT)))
        };
        match (&self.policies, action) {
            (Some(it), Action::Search { effect: Effect::Delete, .. }) => {
                rows = it.passing(scope, rows, &with_select(Privileges::DELETE))?
            }
            (Some(it), Action::Search { .. }) => {
                rows = it.passing(scope, rows, &with_select(Privileges::UPDATE))?
            }
            (Some(it), Action::Merge { .. }) if self.reads => {
                rows = it.passing(scope, rows, &[Privileges::SELECT])?
            }
            // A row that may not be read conflicts too. Updating it is an error, and until that
            // is raised the user's expressions find only nulls in it.
            (Some(it), Action::Insert { conflict: Some(conflict), .. })
                if self.reads && !matches!(conflict.arm.effect, Effect::Nothing) =>
            {
                let verdicts;
                let tests = RowTest::of_existing(&row, &[Privileges::SELECT]);
                (rows, verdicts) = it.verdicts(scope, rows, &tests)?;
                let is_shown = verdicts.into_iter().reduce(Expr::and).expect("there is a test");
                for value in &mut values {
                    *value = when(is_shown.clone(), value.clone()).end()?;
                }
            }
            _ => {}
        }
        // The first hidden column tells whether an outer join found the row, so it is never null.
        let never_null = *table.shape.key.last().expect("a key has columns");
        let copied = [never_null].into_iter().chain((0..row.len()).filter(|&at| at != never_null));
        let hidden = |at: usize| {
            (
                Expr::Column(row[at].clone()),
                RelationColumn { hidden: true, ..table.columns[at].clone() },
            )
        };
        let (mut all, mut denied) = (Vec::from_iter(copied.map(hidden)), Vec::new());
        for (at, column) in table.columns.iter().enumerate().filter(|(_, it)| !it.hidden) {
            denied.extend(self.denied.contains(&at).then_some(all.len()));
            all.push((values[at].clone(), column.clone()));
        }
        let (values, columns): (Vec<_>, _) = all.into_iter().unzip();
        let named =
            values.into_iter().enumerate().map(|(nth, it)| it.alias(format!("target {nth}")));
        let target = computed(LogicalPlanBuilder::new(rows).project(named)?.build()?, columns);
        let target = target.without(denied, denied_for(&self.relation));
        scope.notes.lock().provided.insert(GUARDED_TARGET.to_owned(), target);
        Ok(())
    }

    /// Fails if any column that may not be read `is_read`, by its position.
    pub fn may_read(&self, is_read: impl Fn(usize) -> bool) -> Result<()> {
        match self.denied.iter().any(|&position| is_read(position)) {
            true => Err(denied_for(&self.relation)),
            false => Ok(()),
        }
    }

    pub fn has_policies(&self) -> bool {
        self.policies.is_some()
    }

    /// The policies' answer to each test, and `rows` with what those need.
    pub fn verdicts(
        &self,
        scope: &Scope,
        rows: LogicalPlan,
        tests: &[RowTest],
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        match &self.policies {
            Some(policies) => policies.verdicts(scope, rows, tests),
            None => Ok((rows, Vec::new())),
        }
    }
}
