//! The rows of a list in their written order, without the sort that would wait for all of them.
//!
//! The binder sorts the union of a list's rows by their places. But a `LIMIT` must not wait for a
//! later row's subquery or fail with it, and a series may be too long to read to its end.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, stream};
use understudy_dispatch::Batches;
use understudy_rewrite::PLACE_IN_LIST;

use crate::physical::{Concat, MaterializedScan, Operation, Plan, Scan, nodes_of, relabel};

/// All rows of the first input, then those of the next. It runs only at the gateway.
#[derive(Debug)]
pub struct InTurn;

impl InTurn {
    /// What can stand for `node`, if it is the sort of a list that need not be read whole.
    pub fn for_sort(node: &Plan) -> Option<Plan> {
        let sort = node.downcast_ref::<SortExec>()?;
        Concat::of(sort.input())?;
        let keys = sort.expr().iter().map(|key| key.expr.downcast_ref::<Column>());
        let keys = keys.collect::<Option<Vec<_>>>()?;
        let inputs = Vec::from_iter(sort.input().children().into_iter().cloned());
        let has_series = || nodes_of(node).any(|it| it.is::<LazyMemoryExec>());
        let has_one_place = |input| keys.iter().all(|key| is_constant(key, input));
        let applies = keys[0].name().starts_with(PLACE_IN_LIST)
            && (sort.fetch().is_some() || has_series())
            && inputs.iter().all(|input| has_one_place(input) || is_made_in_order(input));
        applies.then(|| {
            let rows = InTurn.plan(node.schema(), inputs);
            match sort.fetch() {
                Some(fetch) => Arc::new(GlobalLimitExec::new(rows, 0, Some(fetch))),
                None => rows,
            }
        })
    }
}

/// DataFusion may add projections to a union's inputs, to make their columns alike.
fn is_constant(column: &Column, plan: &Plan) -> bool {
    plan.downcast_ref::<ProjectionExec>().is_some_and(|projection| {
        let sources = collect_columns(&projection.expr()[column.index()].expr);
        sources.iter().all(|source| is_constant(source, projection.input()))
    })
}

/// Whether the rows are made at the gateway, and nothing mixes them after they are numbered.
fn is_made_in_order(input: &Plan) -> bool {
    nodes_of(input).all(|node| {
        node.children().len() <= 1
            && Scan::of(node).is_none()
            && MaterializedScan::of(node).is_none()
    })
}

impl Operation for InTurn {
    const NAME: &str = "In turn";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let streams = inputs.iter().map(|input| input.execute(0, context.clone()));
        let firsts = streams.map(|it| Ok(it?.into_future())).collect::<Result<Vec<_>>>()?;
        // Subqueries overlap, which cannot show, since a list with effects has no sort.
        let started = stream::iter(firsts).buffered(inputs.len());
        let batches = started.flat_map(|(first, rest)| match first {
            Some(first) => stream::iter([first]).chain(rest).left_stream(),
            None => stream::empty().right_stream(),
        });
        Ok(batches.map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for InTurn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
