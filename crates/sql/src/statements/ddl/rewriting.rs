//! Copying a table's rows into a new stored table, and [recording](Copying) that for a salvage.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use understudy_catalog::{AddedWith, ColumnDefinition, Copying, Relation, Table, TableDefinition};
use understudy_placement::Timestamp;
use understudy_transaction::{ReadPoint, Transaction};
use understudy_values::Result;

use super::create::fill_columns;
use super::refilling::table_at;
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
    let (table, from) = (old.oid, old.shape.id);
    let earlier = context.client.at_commit.rewrites.iter().find(|it| it.to == from).cloned();
    let earlier = earlier.unwrap_or(Rewrite {
        table,
        from,
        to: from,
        filled: ReadPoint::default(),
        has_other_writes: false,
        is_rekeyed: false,
        next_column: old.definition.next_column,
    });
    let is_rekeyed = earlier.is_rekeyed || old.identifying_columns().ne(new.identifying_columns());
    let rewrite = with_later_writes(Rewrite { is_rekeyed, ..earlier }, context.transaction);

    let position = |at: usize| new.definition.position_of(old.definition.columns[at].id);
    let given = copied_columns(old, &new.definition).into_iter().map(position).collect();
    fill_columns(context, new.clone(), Some(given), rows).await?;
    if let Some(rewrite) = rewrite.filter(|_| !old.is_temporary) {
        let (to, filled) = (new.shape.id, context.transaction.read_point());
        context.client.at_commit.rewrites.push(Rewrite { to, filled, ..rewrite });
    }
    Ok(())
}

/// Takes in what has been written since it was filled. Gives nothing if a row of `from` may no
/// longer be found in `to` by the key that it had.
fn with_later_writes(mut rewrite: Rewrite, transaction: &Transaction) -> Option<Rewrite> {
    rewrite.has_other_writes |= transaction.has_written_since(&rewrite.filled, rewrite.to);
    let may_lose_keys = transaction.has_removed_since(&rewrite.filled, rewrite.to)
        || rewrite.has_other_writes && rewrite.is_rekeyed;
    (!may_lose_keys).then_some(rewrite)
}

/// Call it when a column has been given another default. If it was added with values that are not
/// kept, a refill would draw them from that default, so the rewrites of rows that lacked the column
/// are forgotten.
pub(super) async fn note_new_default(
    context: &mut StatementContext<'_>,
    relation: &Relation,
    name: &str,
) -> Result<()> {
    let Some(table) = relation.table() else { return Ok(()) };
    let was_drawn = |it: &&ColumnDefinition| matches!(table.first_value_of(it), AddedWith::Unknown);
    let column = table.columns.iter().find(|it| it.name == name && it.default.is_some());
    let Some(&ColumnDefinition { id, .. }) = column.filter(was_drawn) else { return Ok(()) };
    let pending = &mut context.client.at_commit.rewrites;
    pending.retain(|it| it.table != relation.oid || id < it.next_column);

    let mut all = Copying::all_of(context.transaction.catalog(), relation.oid)?;
    for (nth, &(_, date)) in all.items.iter().enumerate().rev() {
        let before = table_at(context, relation.oid, Timestamp(date.0 - 1)).await;
        if !before.is_ok_and(|it| it.definition.columns.iter().any(|column| column.id == id)) {
            all.items.drain(..=nth);
            all.store(context.transaction);
            break;
        }
    }
    Ok(())
}

/// Records those of the transaction's rewrites that are about to commit with every former key.
pub fn record_rewrites(context: &mut StatementContext<'_>) -> Result<()> {
    for rewrite in std::mem::take(&mut context.client.at_commit.rewrites) {
        let Some(Rewrite { table, from, to, .. }) = with_later_writes(rewrite, context.transaction)
        else {
            continue;
        };
        let relation = context.scope().find_oid(table)?;
        if relation.is_some_and(|it| it.table().is_some_and(|it| it.id == to)) {
            let all = Copying::all_of(context.transaction.catalog(), table)?;
            let horizon = context.services.council().history_horizon();
            Copying::Rewrite { from, to }.add_to(all, context.transaction, horizon);
        }
    }
    Ok(())
}
