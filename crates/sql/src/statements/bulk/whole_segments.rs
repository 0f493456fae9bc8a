//! The first step of a large `DELETE`, in which each slice deletes the segments that match whole.
//!
//! The statement's query runs afterwards as it always does. It no longer sees those rows, and so
//! finds only the ones in other segments.

use datafusion::logical_expr::{Expr, LogicalPlan};
use understudy_compiler::bulk::{BulkWrite, RepeatedKey};
use understudy_compiler::query::Query;
use understudy_query::StoredTable;
use understudy_rows::{Condition, Filter, TableShape, Test};
use understudy_transaction::{BulkAction, BulkWriter};
use understudy_values::Result;

use crate::context::StatementContext;

/// `query` is that of `write`, and its rows must have been locked. Gives the count of deleted rows.
pub(super) async fn delete_whole_segments(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    query: &Query,
) -> Result<u64> {
    let (table, outputs) = (write.table(), &write.lowered.outputs[..]);
    let only_deletes = write.lowered.repeated_key == RepeatedKey::Impossible
        && matches!(outputs, [only] if only.action == BulkAction::Delete && only.when.is_none());
    let filter = only_deletes.then(|| exact_filter(&query.plan, &table.shape)).flatten();
    let Some(filter) = filter.filter(|it| !lists_keys(it, &table.shape)) else { return Ok(0) };
    context.next_statement().await?;
    let (grant, services) = (context.bulk_grant(table).await?, context.services);
    let writer = BulkWriter::new(services.host().clone(), services.council().clone(), grant, 0);
    let deleted = writer.delete_segments(&filter).await;
    deleted.map_err(|error| table.failure(error, context.evaluation.time_zone))
}

/// The filter, if the plan gives just the rows of `target` that pass one, and computes nothing.
fn exact_filter(plan: &LogicalPlan, target: &TableShape) -> Option<Filter> {
    let is_column = |it: &Expr| matches!(it.clone().unalias_nested().data, Expr::Column(_));
    match plan {
        LogicalPlan::SubqueryAlias(alias) => exact_filter(&alias.input, target),
        LogicalPlan::Projection(projection) if projection.expr.iter().all(is_column) => {
            exact_filter(&projection.input, target)
        }
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => {
            let table = StoredTable::scanned_by(scan).filter(|it| **it.shape() == *target)?;
            table.exact_filter(&scan.filters)
        }
        _ => None,
    }
}

/// Whether it lists values of a key column by which the rows are not sorted. Such a filter, as for
/// the lines of one receipt, hardly ever covers a segment.
fn lists_keys(filter: &Filter, table: &TableShape) -> bool {
    filter.conditions.iter().any(|Condition { column, test }| {
        let is_scattered = |at| table.key.contains(&at) && table.order.first() != Some(&at);
        matches!(test, Test::OneOf(_)) && table.position_of(*column).is_some_and(is_scattered)
    })
}
