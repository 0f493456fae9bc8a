//! Conditions that were stored apart from the statement, as those of row-level policies are. Each
//! has its own meanings for names, and may have subqueries.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use understudy_parser::ast;
use understudy_rewrite::markers::{as_marker, has_subquery};
use understudy_values::Result;

use super::scope::{Clause, Scope, ScopeColumn};
use super::table_names::Unaliased;
use super::{Binder, Catalog, Relation, RelationColumn, catch_stop};

/// A condition on one row of a table.
pub struct StoredCondition<'c> {
    pub catalog: &'c dyn Catalog,
    /// The table's name and columns, as the condition knows them.
    pub table: Vec<String>,
    pub columns: Vec<RelationColumn>,
    /// See [`Catalog::new_column_names`].
    pub new_names: Vec<(usize, String)>,
    pub condition: ast::Expr,
}

impl<'a> Binder<'a> {
    /// A plan of a relation's rows, and where it has each of the columns.
    pub fn rows_of(
        &mut self,
        relation: Relation,
        name: &str,
    ) -> Result<(LogicalPlan, Vec<Column>)> {
        let (plan, scope) = self.relation(relation, name)?;
        Ok((plan, scope.columns.into_iter().map(|known| known.column).collect()))
    }

    /// Binds a condition to the columns of a plan that hold the table's row. The result must go
    /// through [`Binder::rows_where`] or [`Binder::rows_for`].
    pub fn stored_condition(
        &mut self,
        stored: StoredCondition<'a>,
        row: &[Column],
    ) -> Result<Expr> {
        let StoredCondition { catalog, table: written, columns, new_names, condition } = stored;
        let label = written.last().cloned().unwrap_or_default();
        let columns = columns.iter().zip(row);
        let scope = Scope {
            columns: columns
                .map(|(it, held)| ScopeColumn::stored(&label, it, held.clone()))
                .collect(),
            unaliased: vec![Unaliased { label, written, has_own_alias: false }],
            names_in_rows: new_names.into_iter().map(|(at, new)| (row[at].clone(), new)).collect(),
            ..Scope::default()
        };
        let own = std::mem::replace(&mut self.catalog, catalog);
        let bind = |binder: &mut Self| binder.row_condition(&condition, "POLICY");
        let bound = catch_stop(|| self.within(scope, Clause::Results, bind));
        self.catalog = own;
        Ok(bound??.0)
    }

    /// The rows that pass. They may have gained columns.
    pub fn rows_where(&mut self, rows: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let restrict = |binder: &mut Self| binder.restrict(rows, condition);
        Ok(catch_stop(|| self.within(Scope::default(), Clause::Results, restrict))??.0)
    }

    /// All the rows, with the columns that `conditions` are rewritten to use for their subqueries.
    pub fn rows_for(&mut self, rows: LogicalPlan, conditions: &mut [Expr]) -> Result<LogicalPlan> {
        let join = |binder: &mut Self| binder.join_subqueries(rows, conditions);
        Ok(catch_stop(|| self.within(Scope::default(), Clause::Results, join))??.0)
    }

    /// Likewise, but each subquery is run for one row at a time. That is slow, but unlike a join it
    /// does not copy the plan of `rows`.
    pub fn rows_one_by_one_for(
        &mut self,
        mut rows: LogicalPlan,
        conditions: &mut [Expr],
    ) -> Result<LogicalPlan> {
        let run = |binder: &mut Self| {
            for condition in conditions.iter_mut().filter(|it| has_subquery(it)) {
                let unjoin = |part: Expr| match as_marker(&part) {
                    Some(_) => Ok(Transformed::yes(binder.as_subplan(&part, &rows)?)),
                    None => Ok(Transformed::no(part)),
                };
                let mut answer = [std::mem::take(condition).transform_up(unjoin)?.data];
                rows = binder.join_subqueries(rows, &mut answer)?;
                let [answer] = answer;
                *condition = binder.add_column(&mut rows, answer)?;
            }
            Ok(rows)
        };
        Ok(catch_stop(|| self.within(Scope::default(), Clause::Results, run))??.0)
    }
}
