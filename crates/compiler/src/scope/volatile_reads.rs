//! What a statement reads within volatile functions written in SQL.
//!
//! In PostgreSQL each call of one takes a new look at the tables, and so sees the rows that its own
//! statement has written so far. Here the whole statement has one view. So it is refused if it
//! changes, in more than one row, what such a function reads.

use std::collections::HashSet;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, TableReference};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use understudy_catalog::Oid;
use understudy_query::StoredTable;
use understudy_rewrite::subplan::visit_with_subplans;
use understudy_rows::{ColumnId, TableId};
use understudy_values::{Result, SqlError};

use super::Scope;

#[derive(Clone, Debug, Default)]
pub struct VolatileReads(Vec<Scan>);

#[derive(Clone, Debug)]
struct Scan {
    table: TableId,
    used: Vec<ColumnId>,
    /// Whether it finds just the row that the statement's first scan of that table has come to.
    is_of_own_row: bool,
}

impl VolatileReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `assigned` is `None` for a change that adds or removes rows.
    pub fn would_see(&self, table: TableId, assigned: Option<&[ColumnId]>) -> bool {
        let is_assigned = |column| assigned.is_some_and(|assigned| assigned.contains(column));
        let mut scans = self.0.iter().filter(|scan| scan.table == table);
        scans.any(|scan| assigned.is_none() || scan.used.iter().any(is_assigned))
    }

    /// Those that matter to the `UPDATE` or `DELETE` that makes the calls. Its first scan is of its
    /// target, and a row's calls come before that row's change.
    pub fn of_other_rows(&self) -> VolatileReads {
        VolatileReads(self.0.iter().filter(|scan| !scan.is_of_own_row).cloned().collect())
    }

    pub fn refusal(changer: &str) -> SqlError {
        SqlError::unsupported(format!("a volatile function that reads what {changer}")).with_hint(
            "Declare the function STABLE, if it is to see the rows as they were when the statement \
             began.",
        )
    }
}

impl Scope {
    pub(super) fn note_volatile_reads(
        &self,
        function: Oid,
        body: &LogicalPlan,
        is_in_view: bool,
    ) -> Result<()> {
        // A function that is being made has no entry yet.
        let declared = self.peek_relation(function)?;
        if declared.as_ref().and_then(|it| it.function()).is_none_or(|it| it.volatility != 'v') {
            return Ok(());
        }
        let (mut used, mut tables, mut equal) = (HashSet::new(), Vec::new(), Vec::new());
        visit_with_subplans(body, &mut |node| {
            if let LogicalPlan::TableScan(scan) = node {
                tables.extend(
                    StoredTable::scanned_by(scan).map(|it| (scan.table_name.clone(), it.clone())),
                );
            } else if let LogicalPlan::Filter(filter) = node {
                equal.extend(
                    split_conjunction(&filter.predicate).into_iter().filter_map(correlation),
                );
            }
            node.apply_expressions(|expr| {
                // A column that is only passed on may never be used.
                if !matches!(node, LogicalPlan::Projection(_)) || expr.try_as_col().is_none() {
                    used.extend(expr.column_refs().into_iter().map(|it| it.name.clone()));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        let is_scanned_once = |name| tables.iter().filter(|(other, _)| other == name).count() == 1;
        for (name, table) in tables.iter().filter(|(_, table)| table.shape().as_of.is_none()) {
            let shape = table.shape();
            // Only the first scan of a table has its name.
            let is_own = |(inner, outer): &(Column, Column), key: ColumnId| {
                inner.relation.as_ref() == Some(name)
                    && *outer == Column::new(Some(TableReference::bare(table.name())), &inner.name)
                    && table.column_named(&inner.name).is_some_and(|column| column.id == key)
            };
            let is_matched = |&at: &usize| equal.iter().any(|it| is_own(it, shape.columns[at].id));
            self.notes.lock().dependencies.volatile_reads.0.push(Scan {
                table: shape.id,
                used: used.iter().filter_map(|name| Some(table.column_named(name)?.id)).collect(),
                is_of_own_row: !is_in_view
                    && is_scanned_once(name)
                    && shape.key.iter().all(is_matched),
            });
        }
        Ok(())
    }
}

/// The column and the outer column that a test sets equal.
fn correlation(test: &Expr) -> Option<(Column, Column)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { return None };
    let bare = |side: &Expr| match side {
        Expr::Cast(cast) if cast.field.data_type().is_integer() => (*cast.expr).clone(),
        other => other.clone(),
    };
    match (bare(left), bare(right)) {
        (Expr::Column(inner), Expr::OuterReferenceColumn(_, outer))
        | (Expr::OuterReferenceColumn(_, outer), Expr::Column(inner)) => Some((inner, outer)),
        _ => None,
    }
}
