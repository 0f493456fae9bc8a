//! Learning which parents a bulk change refers to, while some slices are down.
//!
//! The table cannot tell the changed rows from their neighbours, whose parents may be down. So the
//! change is staged, and its references are read from the staged rows.

use std::collections::BTreeSet;

use datafusion::logical_expr::{Expr, LogicalPlanBuilder, lit};
use futures::TryStreamExt;
use understudy_compiler::bulk::BulkWrite;
use understudy_compiler::expression::values_of;
use understudy_transaction::BulkAction;
use understudy_values::Result;

use super::table_change::{MAX_VALUES_IN_OUTAGE, TableChange, can_be_bounded};
use crate::context::{Bound, StatementContext};
use crate::statements::bulk::{Staged, Written, run_bulk_write};
use crate::statements::outage::is_outage;

/// Runs a bulk change, and adds to `change` the references that it wrote, if that is called for.
pub async fn write_for_checks(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    change: Option<&mut TableChange>,
) -> Result<Written> {
    let change = change.filter(|change| !positions_to_list(context, change).is_empty());
    let written = run_bulk_write(context, write, change.is_some()).await?;
    if let Some((change, staged)) = change.zip(written.staged.as_ref()) {
        note_referred(context, write, staged, change).await?;
    }
    Ok(written)
}

/// Adds to `change` the values of each referring column that has few in the staged rows. A
/// row that keeps its references needs no check, and is left out, unless an action wrote it or
/// its deferred check may be still to come.
pub async fn note_referred(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    staged: &Staged,
    change: &mut TableChange,
) -> Result<()> {
    let is_deferred =
        context.client.at_commit.foreign_key_checks.iter().any(|it| it.child == change.table.oid);
    for position in positions_to_list(context, change) {
        let needs_check =
            if change.is_action || is_deferred { lit(true) } else { write.may_refer_anew() };
        let outputs = write.lowered.outputs.iter().filter(|it| it.action != BulkAction::Delete);
        let sources = BTreeSet::from_iter(outputs.map(|output| output.columns[position]));
        let [source] = Vec::from_iter(sources)[..] else { continue };
        let value = Expr::Column(staged.scan.schema().columns().swap_remove(source));
        let distinct = LogicalPlanBuilder::new(staged.scan.clone())
            .filter(value.clone().is_not_null().and(needs_check))?
            .project([value])?
            .distinct()?
            .limit(0, Some(MAX_VALUES_IN_OUTAGE + 1))?;
        let query = context.optimize(distinct.build()?).await?;
        context.next_statement().await?;
        let batches: Vec<_> = context.stream(&query).await?.try_collect().await?;
        let values = batches.iter().map(|batch| values_of(batch.column(0)));
        let values = values.collect::<Result<Vec<_>>>()?.concat();
        if values.len() <= MAX_VALUES_IN_OUTAGE {
            let column = change.table.definition.columns[position].id;
            let sql_type = change.table.columns[position].sql_type;
            change.referred.push(Bound { column, sql_type, values });
        }
    }
    Ok(())
}

/// The referring columns that will be checked. The writers report the distribution columns.
fn positions_to_list(context: &StatementContext<'_>, change: &TableChange) -> BTreeSet<usize> {
    let (table, definition) = (&change.table, &change.table.definition);
    let keys = definition.foreign_keys.iter().filter(|key| change.new_references(key).is_some());
    let positions: BTreeSet<_> = (keys.flat_map(|key| &key.columns))
        .map(|&id| definition.position_of(id))
        .filter(|at| !table.shape.distribution.contains(at))
        .filter(|&at| can_be_bounded(table.columns[at].sql_type))
        .collect();
    if !positions.is_empty() && is_outage(context.services) { positions } else { BTreeSet::new() }
}
