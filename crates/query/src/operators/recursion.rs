//! Dropping the repeated rows of a recursive `UNION`.
//!
//! DataFusion takes a row for new only if its key's number is higher than all before it. But a key
//! whose hash collides is numbered after the rest of its batch, whose new rows would then be lost.
//! So the query is run as a `UNION ALL`, and both of its terms drop what either has given before.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use futures::StreamExt;
use parking_lot::Mutex;

use super::deduplicate::SeenRows;
use super::{Operation, Plan, with_like_inputs};
use crate::batches::Batches;

/// For a plan that is about to be run.
pub(super) fn with_distinct_unions(plan: &Plan) -> Result<Plan> {
    let inputs =
        plan.children().into_iter().map(with_distinct_unions).collect::<Result<Vec<_>>>()?;
    if let Some(query) = plan.downcast_ref::<RecursiveQueryExec>().filter(|it| it.is_distinct()) {
        return Ok(RecursiveUnion { name: query.name().to_owned() }.in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

#[derive(Debug)]
struct RecursiveUnion {
    /// That by which the recursive term reads the last round's rows.
    name: String,
}

impl Operation for RecursiveUnion {
    const NAME: &str = "RecursiveUnion";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        // Within another recursive query this one is run once a round, and starts afresh each time.
        let seen = Arc::new(Mutex::new(SeenRows::new(&schema, &context)?));
        let [first, next] = [&inputs[0], &inputs[1]]
            .map(|term| NewRows(seen.clone()).plan(term.schema(), vec![term.clone()]));
        let query = RecursiveQueryExec::try_new(self.name.clone(), schema, first, next, false)?;
        Ok(query.execute(0, context)?)
    }
}

impl fmt::Display for RecursiveUnion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// Passes on the rows of one term that have not been seen.
struct NewRows(Arc<Mutex<SeenRows>>);

impl Operation for NewRows {
    const NAME: &str = "NewRows";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let batches = inputs[0].execute(0, context)?;
        Ok(batches.map(move |batch| self.0.lock().keep_new(&batch?)).boxed())
    }
}

impl fmt::Display for NewRows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Debug for NewRows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
