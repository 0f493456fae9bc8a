//! Copying a table's rows into a new stored table, and [recording](Copying) that for a salvage.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use understudy_transaction::ReadPoint;
use understudy_values::Result;

use super::create::fill_columns;
use crate::catalog::{Copying, Table, TableDefinition};
use crate::context::{Rewrite, StatementContext};

/// The positions in `old` of the columns that `new` has too. A row keeps its hidden key, by which
/// it can be found in both.
pub(super) fn copied_columns(old: &Table, new: &TableDefinition) -> Vec<usize> {
    let is_kept = |&at: &usize| new.columns.iter().any(|it| it.id == old.definition.columns[at].id);
    (0..old.columns.len()).filter(is_kept).collect()
}

/// Fills `new` with `rows`, which are the [`copied_columns`] of every row of `old`.
pub(super) async fn copy_rows(
    context: &mut StatementContext<'_>,
    old: &Table,
    new: Arc<Table>,
    rows: LogicalPlan,
) -> Result<()> {
    let earlier = context.client.at_commit.rewrites.iter().find(|it| it.to == old.shape.id);
    let (from, since) =
        earlier.map_or((old.shape.id, ReadPoint::default()), |it| (it.from, it.filled.clone()));
    let was_changed = context.transaction.has_written_since(&since, old.shape.id);

    let position = |at: usize| new.definition.position_of(old.definition.columns[at].id);
    let given = copied_columns(old, &new.definition).into_iter().map(position).collect();
    fill_columns(context, new.clone(), Some(given), rows).await?;
    if !was_changed && !old.is_temporary {
        let (to, filled) = (new.shape.id, context.transaction.read_point());
        context.client.at_commit.rewrites.push(Rewrite { table: old.oid, from, to, filled });
    }
    Ok(())
}

/// Records those of the transaction's rewrites whose rows it is about to commit unchanged.
pub fn record_rewrites(context: &mut StatementContext<'_>) -> Result<()> {
    for rewrite in std::mem::take(&mut context.client.at_commit.rewrites) {
        let Rewrite { table, from, to, filled } = rewrite;
        let relation = context.scope().find_oid(table)?;
        if relation.is_some_and(|it| it.table().is_some_and(|it| it.id == to))
            && !context.transaction.has_written_since(&filled, to)
        {
            let all = Copying::all_of(context.transaction.catalog(), table)?;
            let horizon = context.services.council().history_horizon();
            Copying::Rewrite { from, to }.add_to(all, context.transaction, horizon);
        }
    }
    Ok(())
}
