//! What is known of the order of rows. Nothing that DataFusion infers about it is trusted.
//!
//! DataFusion derives orderings, constants, equal columns and unique keys for every node. It then
//! skips a sort that seems needless, and emits a group as soon as its key seems to have passed.
//! Many of those inferences are false: through outer joins, joins of two sorted inputs, grouping
//! sets, aggregates that spill, running aggregates, and conditions on columns with nulls.
//!
//! Only three kinds of node give other rows because of them, and so those are where they are
//! stopped. [`known_order`] is the one source of truth for all three.
//!
//! - A window gets a sort beneath it when it is planned, unless its input [`is_sorted`].
//! - A sort, and an aggregate that expects its groups one after another, are cut off from the
//!   inferences by [`without_assumed_order`]. That happens on the node that runs them, since a
//!   worker infers everything afresh when it decodes a plan.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexRequirement, PhysicalSortExpr, PhysicalSortRequirement};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

use super::compiled::Compiled;
use super::{Gather, Operation, Plan, with_inputs, with_like_inputs};

/// The keys by which a sort has ordered the rows, if they have since passed only through nodes that
/// neither move, repeat nor pad any of them.
pub(super) fn known_order(plan: &Plan) -> Vec<PhysicalSortExpr> {
    if let Some(compiled) = Compiled::of(plan) {
        return compiled.known_order().to_vec();
    }
    let merged = Gather::of(plan).and_then(|gather| gather.order.as_ref());
    if let Some(order) = plan.downcast_ref::<SortExec>().map(SortExec::expr).or(merged) {
        return order.iter().take_while(|key| !is_volatile(&key.expr)).cloned().collect();
    }
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        let as_output = |key: PhysicalSortExpr| {
            let position = projection.expr().iter().position(|it| it.expr.eq(&key.expr))?;
            let column = Column::new(&projection.expr()[position].alias, position);
            Some(PhysicalSortExpr::new(Arc::new(column), key.options))
        };
        return known_order(projection.input()).into_iter().map_while(as_output).collect();
    }
    // These also leave each column in its position.
    let keeps_order = plan.downcast_ref::<FilterExec>().is_some_and(|it| it.projection().is_none())
        || plan.is::<GlobalLimitExec>()
        || plan.is::<LocalLimitExec>()
        || plan.is::<WindowAggExec>()
        || plan.is::<BoundedWindowAggExec>();
    if keeps_order { known_order(plan.children()[0]) } else { Vec::new() }
}

/// Whether the rows of `plan` are sure to come in this order.
pub fn is_sorted(plan: &Plan, required: &LexRequirement) -> bool {
    let known = known_order(plan);
    let meets = |(key, wanted): (&PhysicalSortExpr, &PhysicalSortRequirement)| {
        key.expr.eq(&wanted.expr) && wanted.options.is_none_or(|options| options == key.options)
    };
    required.len() <= known.len() && known.iter().zip(required.iter()).all(meets)
}

/// For a plan that is about to be run.
pub(super) fn without_assumed_order(plan: &Plan) -> Result<Plan> {
    let inputs =
        plan.children().into_iter().map(without_assumed_order).collect::<Result<Vec<_>>>()?;
    if may_assume_order(plan) {
        let input = Opaque.plan(inputs[0].schema(), inputs);
        // `EXPLAIN ANALYZE` knows a node by its properties, which have just been replaced.
        return Ok(Opaque.in_place_of(plan, vec![with_inputs(plan, vec![input])?]));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// Whether the node could rely on an order that its input is not known to have.
fn may_assume_order(node: &Plan) -> bool {
    if let Some(sort) = node.downcast_ref::<SortExec>() {
        return !is_sorted(sort.input(), &sort.expr().clone().into());
    }
    let Some(aggregate) = node.downcast_ref::<AggregateExec>() else { return false };
    match aggregate.input_order_mode() {
        InputOrderMode::Linear => false,
        InputOrderMode::PartiallySorted(_) => true,
        InputOrderMode::Sorted => {
            let mut unsorted = aggregate.group_expr().input_exprs();
            for key in known_order(aggregate.input()) {
                let Some(position) = unsorted.iter().position(|it| it.eq(&key.expr)) else { break };
                unsorted.swap_remove(position);
            }
            !unsorted.is_empty()
        }
    }
}

/// Passes on the rows of its input, and nothing of what DataFusion has inferred about them.
#[derive(Debug)]
struct Opaque;

impl Operation for Opaque {
    const NAME: &str = "Opaque";
}

impl fmt::Display for Opaque {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{AsArray, Int32Array, RecordBatch};
    use datafusion::arrow::datatypes::Int32Type;
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::execution::TaskContext;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_expr::expressions::col;
    use datafusion::physical_plan::aggregates::{AggregateMode, PhysicalGroupBy};
    use futures::TryStreamExt;

    use super::*;
    use crate::physical::for_running;

    /// The aggregate sorts its spills by customer, although it promises its input's order.
    #[tokio::test]
    async fn groups_of_sorted_rows_are_sorted_again_after_a_spill() -> Result<()> {
        const ROWS: i32 = 200_000;
        let batch = |start: i32| {
            let customers = Int32Array::from_iter_values((start..start + 1000).rev().map(|it| -it));
            let years = Int32Array::from_value(start / (ROWS / 2), 1000);
            let columns = [("customer", Arc::new(customers) as _), ("year", Arc::new(years) as _)];
            RecordBatch::try_from_iter(columns).unwrap()
        };
        let batches = Vec::from_iter((0..ROWS).step_by(1000).map(batch));
        let schema = batches[0].schema();
        let by_year = || [PhysicalSortExpr::new_default(col("year", &schema).unwrap())];
        let source = MemorySourceConfig::try_new(&[batches], schema.clone(), None)?
            .try_with_sort_information(vec![by_year().into()])?;
        let source = datafusion::datasource::memory::DataSourceExec::from_data_source(source);
        let keys = ["customer", "year"].map(|name| (col(name, &schema).unwrap(), name.to_owned()));
        let (mode, keys) = (AggregateMode::Single, PhysicalGroupBy::new_single(keys.into()));
        let groups = AggregateExec::try_new(mode, keys, vec![], vec![], source, schema.clone())?;
        let first = SortExec::new(by_year().into(), Arc::new(groups)).with_fetch(Some(1));

        let runtime = RuntimeEnvBuilder::new().with_memory_limit(2 << 20, 1.0).build_arc()?;
        let context = Arc::new(TaskContext::default().with_runtime(runtime));
        let rows = for_running(&(Arc::new(first) as Plan))?.execute(0, context)?;
        let rows: Vec<_> = rows.try_collect().await?;
        assert_eq!(rows[0].column(1).as_primitive::<Int32Type>().values(), &[0]);
        Ok(())
    }
}
