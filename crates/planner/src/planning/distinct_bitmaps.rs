//! Distinct counts of integers and dates, as the number of bits in each group's bitmaps.
//!
//! Each task makes [bitmaps](DistinctBits) of all the arguments in one reading of its rows. Their
//! words are merged by an ordinary grouping, which can shuffle and spill, and another adds up their
//! bits. So a word moves where up to 64 values would have.

use std::sync::Arc;

use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::Result;
use datafusion::functions_aggregate::bit_and_or_xor::bit_or_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_operators::{BIT_COUNT, DistinctBits, Expression, Plan};

use super::aggregation::{aggregate, call, group_by};
use super::lineage::column_of;

/// More keys of varying length would need the guards that are put around a grouping.
const MAX_LONG_KEYS: usize = 4;

/// Whether the distinct values of `value` in these groups can be counted in this way.
pub(super) fn suits(rows: &Plan, groups: &PhysicalGroupBy, value: &Expression) -> bool {
    let schema = rows.schema();
    let keys = groups.expr().iter().map(|(key, _)| key.return_field(&schema));
    let Ok(keys) = keys.collect::<Result<Vec<FieldRef>>>() else { return false };
    groups.is_single()
        && value.data_type(&schema).is_ok_and(|it| DistinctBits::can_count(&it))
        && keys.iter().all(|key| !key.data_type().is_nested() && !key.data_type().is_null())
        && keys.iter().filter(|key| !key.data_type().is_primitive()).count() <= MAX_LONG_KEYS
}

/// The keys of each group, and then a count for each of `arguments`, which are positions in
/// `values`. A count of none may be null.
pub(super) fn counts(
    rows: Plan,
    keys: &[Expression],
    values: Vec<Expression>,
    arguments: impl Iterator<Item = usize>,
) -> Result<Plan> {
    let (width, is_alone) = (keys.len(), values.len() == 1);
    let columns = keys.iter().cloned().chain(values).enumerate();
    let columns = columns.map(|(nth, column)| (column, format!("column_{nth}")));
    let bits = DistinctBits { keys: width }.over(Arc::new(ProjectionExec::try_new(columns, rows)?));
    let first = |count, plan: &Plan| Vec::from_iter((0..count).map(|it| column_of(plan, it)));

    let merging = call(bit_or_udaf(), vec![column_of(&bits, width + 2)], "bits", &bits)?;
    let (mode, words, schema) =
        (AggregateMode::Single, group_by(&first(width + 2, &bits)), bits.schema());
    let merged: Plan =
        Arc::new(AggregateExec::try_new(mode, words, vec![merging], vec![None], bits, schema)?);

    let (word, schema) = (vec![column_of(&merged, width + 2)], merged.schema());
    let ones: Expression =
        Arc::new(ScalarFunctionExpr::try_new(BIT_COUNT.clone(), word, &schema, Arc::default())?);
    let count = |(nth, argument): (usize, usize)| {
        let is_own = BinaryExpr::new(column_of(&merged, width), Operator::Eq, lit(argument as i32));
        let total = call(sum_udaf(), vec![ones.clone()], &format!("count_{nth}"), &merged)?;
        Ok((total, (!is_alone).then(|| Arc::new(is_own) as Expression)))
    };
    let calls = arguments.enumerate().map(count).collect::<Result<_>>()?;
    aggregate(merged.clone(), group_by(&first(width, &merged)), calls)
}
