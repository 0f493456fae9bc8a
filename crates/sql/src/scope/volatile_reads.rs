//! What a statement reads within volatile functions written in SQL.
//!
//! In PostgreSQL each call of one takes a new look at the tables, and so sees the rows that its own
//! statement has written so far. Here the whole statement has one view. So it is refused if it
//! changes, in more than one row, what such a function reads.

use std::collections::HashSet;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use understudy_query::StoredTable;
use understudy_rewrite::subplan::visit_with_subplans;
use understudy_rows::{ColumnId, TableId};
use understudy_values::{Result, SqlError};

use super::Scope;
use crate::catalog::Oid;

/// For each scan, its table and the columns that are used.
#[derive(Clone, Debug, Default)]
pub struct VolatileReads(Vec<(TableId, Vec<ColumnId>)>);

impl VolatileReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `assigned` is `None` for a change that adds or removes rows.
    pub fn would_see(&self, table: TableId, assigned: Option<&[ColumnId]>) -> bool {
        let is_assigned = |column| assigned.is_some_and(|assigned| assigned.contains(column));
        let mut scans = self.0.iter().filter(|(read, _)| *read == table);
        scans.any(|(_, columns)| assigned.is_none() || columns.iter().any(is_assigned))
    }

    pub fn refusal(changer: &str) -> SqlError {
        SqlError::unsupported(format!("a volatile function that reads what {changer}")).with_hint(
            "Declare the function STABLE, if it is to see the rows as they were when the statement \
             began.",
        )
    }
}

impl Scope {
    pub(super) fn note_volatile_reads(&self, function: Oid, body: &LogicalPlan) -> Result<()> {
        // A function that is being made has no entry yet.
        let declared = self.peek_relation(function)?;
        if declared.as_ref().and_then(|it| it.function()).is_none_or(|it| it.volatility != 'v') {
            return Ok(());
        }
        let (mut used, mut tables) = (HashSet::new(), Vec::new());
        visit_with_subplans(body, &mut |node| {
            if let LogicalPlan::TableScan(scan) = node {
                tables.extend(StoredTable::scanned_by(scan).cloned());
            }
            node.apply_expressions(|expr| {
                // A column that is only passed on may never be used.
                if !matches!(node, LogicalPlan::Projection(_)) || expr.try_as_col().is_none() {
                    used.extend(expr.column_refs().into_iter().map(|it| it.name.clone()));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        let reads = tables.iter().filter(|table| table.shape().as_of.is_none()).map(|table| {
            let columns = used.iter().filter_map(|name| Some(table.column_named(name)?.id));
            (table.shape().id, columns.collect())
        });
        self.notes.lock().dependencies.volatile_reads.0.extend(reads);
        Ok(())
    }
}
