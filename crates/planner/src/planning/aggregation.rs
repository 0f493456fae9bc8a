//! Constructors for the passes that make several aggregations of one.

use std::sync::Arc;

use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::{case, is_null, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::udaf::AggregateFunctionExpr;
use understudy_operators::{Expression, Plan};

use super::lineage::column_of;

/// The id of a grouping set has a bit for each key, and a pass may add a key.
pub(super) const MAX_KEYS_OF_SETS: usize = 32;

/// An aggregate function with its `FILTER`.
pub(super) type Call = (Arc<AggregateFunctionExpr>, Option<Expression>);

/// Every row of `rows`, followed by the results of its group. `groups` begins with the keys.
pub(super) fn beside_groups(rows: Plan, groups: Plan, keys: &[Expression]) -> Result<Plan> {
    let width = groups.schema().fields().len();
    let joined: Plan = if keys.is_empty() {
        Arc::new(CrossJoinExec::new(groups, rows))
    } else {
        let on = (0..keys.len()).map(|nth| (column_of(&groups, nth), keys[nth].clone())).collect();
        let (mode, nulls) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNull);
        let kind = &JoinType::Right;
        Arc::new(HashJoinExec::try_new(groups, rows, on, None, kind, None, mode, nulls, false)?)
    };
    let schema = joined.schema();
    let columns = (width..schema.fields().len()).chain(keys.len()..width);
    let columns = columns.map(|at| (column_of(&joined, at), schema.field(at).name().clone()));
    Ok(Arc::new(ProjectionExec::try_new(columns, joined.clone())?))
}

/// A count, or `padding` where an outer join or a sum of no rows has made it null.
pub(super) fn or_else(count: Expression, padding: i64) -> Result<Expression> {
    case(None, vec![(is_null(count.clone())?, lit(padding))], Some(count))
}

pub(super) fn group_by(keys: &[Expression]) -> PhysicalGroupBy {
    let named = keys.iter().enumerate().map(|(nth, key)| (key.clone(), format!("key_{nth}")));
    PhysicalGroupBy::new_single(named.collect())
}

pub(super) fn call(
    function: Arc<AggregateUDF>,
    arguments: Vec<Expression>,
    name: &str,
    input: &Plan,
) -> Result<Arc<AggregateFunctionExpr>> {
    let builder = AggregateExprBuilder::new(function, arguments);
    Ok(Arc::new(builder.schema(input.schema()).alias(name).build()?))
}

/// An aggregation in two steps, as DataFusion would have planned it.
pub(super) fn aggregate(input: Plan, groups: PhysicalGroupBy, calls: Vec<Call>) -> Result<Plan> {
    let ((functions, filters), schema): ((Vec<_>, Vec<_>), _) =
        (calls.into_iter().unzip(), input.schema());
    let step = |mode, groups, input| -> Result<Plan> {
        let (functions, filters, schema) = (functions.clone(), filters.clone(), schema.clone());
        Ok(Arc::new(AggregateExec::try_new(mode, groups, functions, filters, input, schema)?))
    };
    step(AggregateMode::Final, groups.as_final(), step(AggregateMode::Partial, groups, input)?)
}
