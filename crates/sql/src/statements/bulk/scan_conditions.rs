//! A runtime filter for a bulk change, which restricts its locks to the rows that its join can
//! match.
//!
//! The join's other input, the source, is locked first, and so cannot change. Then each of its join
//! keys is read: as a list of values if they are few, and otherwise as a minimum and a maximum.
//! That becomes a condition on the scan of the target. The lock is derived from the scan as usual,
//! so the statement still reads nothing that it has not locked.

use std::collections::VecDeque;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit};
use futures::TryStreamExt;
use understudy_catalog::error::failed;
use understudy_compiler::query::Query;
use understudy_rows::{Filter, TableId};
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError};

use super::matching::{Match, is_scan_of, matches};
use crate::context::StatementContext;

/// The list is sent to every slice and written to its log, so it must stay small.
const MAX_VALUES: usize = 4096;
const MAX_BYTES: usize = 2 << 20;
/// A short list beats a range even if it has no gaps, since it can rule out whole slices.
const FEW_VALUES: usize = 16;
/// Distinct values are sought among more rows than this only if their range shows that they must be
/// few.
const MAX_ROWS_LISTED: i64 = 200_000;

const VALUE: &str = "value";

pub async fn add_scan_conditions(
    context: &mut StatementContext<'_>,
    query: &Query,
    table: TableId,
) -> Result<Query> {
    if context.transaction.is_guarded(table, &Filter::default(), LockMode::Exclusive) {
        return Ok(query.clone());
    }
    context.transaction.claim(table).await.map_err(failed)?;
    let mut by_scan = VecDeque::new();
    for own in matches(&query.plan, table)? {
        let mut conditions = Vec::new();
        for found in own {
            conditions.extend(condition_from_keys(context, found).await?);
        }
        by_scan.push_back(conditions);
    }
    if by_scan.iter().all(Vec::is_empty) {
        return Ok(query.clone());
    }
    let restrict = |node| match node {
        LogicalPlan::TableScan(mut scan) if is_scan_of(&scan, table) => {
            scan.filters.extend(by_scan.pop_front().expect("every scan has its matches"));
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        other => Ok(Transformed::no(other)),
    };
    let plan = query.plan.clone().transform_up(restrict).data()?;
    Ok(Query { reads: understudy_query::reads(&plan), plan })
}

/// A condition that every row with a partner meets, unless its values are too long.
async fn condition_from_keys(
    context: &mut StatementContext<'_>,
    found: Match<'_>,
) -> Result<Option<Expr>> {
    let column = Expr::Column(found.column);
    let values =
        LogicalPlanBuilder::new(found.source.clone()).project([found.value.alias(VALUE)])?;
    let known = context.services.engine().state().aggregate_functions();
    let summaries = ["min", "max", "count"].map(|name| known[name].call(vec![ident(VALUE)]));
    let summary = values.clone().aggregate(Vec::<Expr>::new(), summaries)?.build()?;
    let Ok([least, greatest, ScalarValue::Int64(Some(rows))]) =
        <[_; 3]>::try_from(read_locked(context, summary).await?)
    else {
        return Err(SqlError::internal("a summary of join keys is not one row"));
    };

    if least.size() + greatest.size() > MAX_BYTES {
        return Ok(None);
    }
    let is_whole = found.value_type.is_integer() || matches!(least, ScalarValue::Date32(_));
    let width =
        is_whole.then(|| whole(&greatest)?.checked_sub(whole(&least)?)?.checked_add(1)).flatten();
    if rows <= MAX_ROWS_LISTED || width.is_some_and(|width| width <= MAX_VALUES as i64) {
        let distinct = values
            .filter(ident(VALUE).is_not_null())?
            .distinct()?
            .limit(0, Some(MAX_VALUES + 1))?;
        let listed = read_locked(context, distinct.build()?).await?;
        let has_gaps = width != Some(listed.len() as i64);
        if listed.len() <= if has_gaps { MAX_VALUES } else { FEW_VALUES }
            && listed.iter().map(ScalarValue::size).sum::<usize>() <= MAX_BYTES
        {
            return Ok(Some(column.in_list(listed.into_iter().map(lit).collect(), false)));
        }
    }
    Ok(Some(column.between(lit(least), lit(greatest))))
}

fn whole(value: &ScalarValue) -> Option<i64> {
    match *value {
        ScalarValue::Int16(number) => number.map(i64::from),
        ScalarValue::Int32(number) | ScalarValue::Date32(number) => number.map(i64::from),
        ScalarValue::Int64(number) => number,
        _ => None,
    }
}

/// All the values of a small result, which stays true until the transaction ends.
async fn read_locked(
    context: &mut StatementContext<'_>,
    plan: LogicalPlan,
) -> Result<Vec<ScalarValue>> {
    let query = context.optimize(plan).await?;
    context.next_statement().await?;
    for (table, filter) in &query.reads {
        if !context.transaction.is_source(table.id) {
            context
                .transaction
                .lock_where(table, filter, LockMode::Shared)
                .await
                .map_err(failed)?;
        }
    }
    let (mut batches, mut values) = (context.stream(&query).await?, Vec::new());
    while let Some(batch) = batches.try_next().await? {
        for column in batch.columns() {
            for row in 0..column.len() {
                values.push(ScalarValue::try_from_array(column, row)?);
            }
        }
    }
    Ok(values)
}
