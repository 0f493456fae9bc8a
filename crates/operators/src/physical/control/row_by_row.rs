//! Computing one row after another, at the gateway.
//!
//! An expression is computed for a whole batch before the next one is. So in `SELECT nextval('s'),
//! currval('s')` every row would get the last number that its batch drew. Where one call can see
//! the effect of another, the nodes that make them are given one row at a time, and no node above
//! them asks for a second before it has passed on the first.
//!
//! A limit must spare the calls of the rows beyond it. So beneath one, those nodes are given just
//! the rows that it needs, or one row at a time if that number is not known. A sort of rows that
//! are in order already is left out.
//!
//! A node that calls a [subplan](understudy_rewrite::subplan) must also wait for it, which an
//! expression cannot. So the call only notes its arguments and fails. The node runs the subplan,
//! and computes the expression again. Each volatile call in it then gives the value that it has
//! already given for that row, so that none is made twice, and none that the row does not reach.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr, split_conjunction};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use understudy_dispatch::{Batches, unshared};
use understudy_functions::Effects;
use understudy_rewrite::Subplan;
use understudy_values::SqlState;

use crate::environment::provided;
use crate::physical::order::is_sorted;
use crate::physical::{
    Apply, Barrier, Concat, Expression, FragmentRunner, Operation, Plan, effects_of,
    effects_within, with_like_inputs,
};

/// How many of a node's rows are read.
#[derive(Clone, Copy, PartialEq)]
enum Demand {
    All,
    First(usize),
    Unknown,
}

impl Demand {
    /// What a node with this demand asks of its inputs.
    fn beneath(self, node: &Plan) -> Demand {
        if let Some(limit) = node.downcast_ref::<GlobalLimitExec>() {
            // The greatest limit is there only to stop conditions.
            let fetch = limit.fetch().filter(|&rows| rows < i64::MAX as usize);
            let wanted = if let Demand::First(rows) = self { Some(rows) } else { None };
            return match fetch.into_iter().chain(wanted).min() {
                Some(rows) if self != Demand::Unknown => {
                    Demand::First(rows.saturating_add(limit.skip()))
                }
                _ => self,
            };
        }
        let gives_other_rows = node.is::<FilterExec>()
            || node.is::<UnnestExec>()
            || node.is::<BoundedWindowAggExec>()
            || Apply::of(node).is_some()
            || Concat::of(node).is_some();
        match self {
            _ if keeps_rows(node) => self,
            Demand::First(_) | Demand::Unknown if gives_other_rows => Demand::Unknown,
            _ => Demand::All,
        }
    }
}

/// Whether it gives one row for each of its input's. A filter does if it is there only to
/// [keep](understudy_rewrite::nodes::keeping) columns.
fn keeps_rows(node: &Plan) -> bool {
    let is_true = |test: &Expression| {
        let call = test.downcast_ref::<ScalarFunctionExpr>();
        call.is_some_and(|call| call.name() == "unchanged" && call.args()[0].eq(&lit(true)))
    };
    match node.downcast_ref::<FilterExec>() {
        Some(filter) => split_conjunction(filter.predicate()).into_iter().all(is_true),
        None => node.is::<ProjectionExec>() || Barrier::of(node).is_some(),
    }
}

/// For a plan that is about to be run. If it `is_in_turn`, the order of its calls shows.
pub fn with_single_rows(plan: &Plan, is_in_turn: bool) -> Result<Plan> {
    with_rows_for(Demand::All, plan, is_in_turn)
}

fn with_rows_for(demand: Demand, plan: &Plan, is_in_turn: bool) -> Result<Plan> {
    if let Some(sort) = plan.downcast_ref::<SortExec>()
        && is_sorted(sort.input(), &sort.expr().clone().into())
        && effects_within([sort.input()]).is_observable()
    {
        let first: Plan = Arc::new(GlobalLimitExec::new(sort.input().clone(), 0, sort.fetch()));
        return with_rows_for(demand, &first, is_in_turn);
    }
    let beneath = demand.beneath(plan);
    let inputs = plan.children().into_iter().map(|input| with_rows_for(beneath, input, is_in_turn));
    let mut inputs = inputs.collect::<Result<Vec<_>>>()?;
    if let (Demand::First(rows), [input]) = (beneath, &mut inputs[..])
        && effects_of(plan).is_observable()
    {
        *input = Arc::new(GlobalLimitExec::new(input.clone(), 0, Some(rows)));
    }
    let (projection, filter) =
        (plan.downcast_ref::<ProjectionExec>(), plan.downcast_ref::<FilterExec>());
    let expressions = match (projection, filter) {
        (Some(projection), _) => projection.expr().iter().map(|it| it.expr.clone()).collect(),
        (_, filter) => Vec::from_iter(filter.map(|it| it.predicate().clone())),
    };
    let is_subplan = |part: &Expression| {
        Ok(part
            .downcast_ref::<ScalarFunctionExpr>()
            .is_some_and(|it| Subplan::of(it.fun()).is_some()))
    };
    let waits = expressions.iter().any(|it| matches!(it.exists(is_subplan), Ok(true)));
    let shows = |effects: Effects| match demand {
        Demand::All => effects.uses_sequences(),
        _ => effects.is_observable(),
    };
    // A filter would join the rows into batches again.
    let has_turn = (is_in_turn || beneath == Demand::Unknown)
        && match filter {
            Some(_) => shows(effects_within([plan])),
            None => projection.is_some() && shows(effects_of(plan)),
        };
    if waits || has_turn {
        return Ok(RowByRow { expressions, is_filter: filter.is_some() }.in_place_of(plan, inputs));
    } else if plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return Ok(plan.clone());
    }
    if plan.is::<AggregateExec>() || plan.is::<SortExec>() {
        // It takes in all its rows anyway, and is far quicker with batches, which a filter makes.
        return with_like_inputs(
            plan,
            vec![Arc::new(FilterExec::try_new(lit(true), inputs[0].clone())?)],
        );
    }
    with_like_inputs(plan, inputs)
}

/// Each is a copy, since whoever keeps a slice is charged for its whole batch.
pub(super) fn single_rows(input: &Plan, context: Arc<TaskContext>) -> Result<Batches> {
    let rows = |batch: RecordBatch| {
        stream::iter((0..batch.num_rows()).map(move |at| unshared(batch.slice(at, 1))))
    };
    Ok(input.execute(0, context)?.map_ok(rows).try_flatten().boxed())
}

/// A projection, or a filter with its one condition.
#[derive(Debug)]
pub(crate) struct RowByRow {
    pub expressions: Vec<Expression>,
    is_filter: bool,
}

impl Operation for RowByRow {
    const NAME: &str = "RowByRow";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let resumable =
            self.expressions.iter().map(|it| Resumable::new(it, &inputs[0].schema(), &context));
        let (expressions, is_filter) = (resumable.collect::<Result<Arc<[_]>>>()?, self.is_filter);
        let rows = single_rows(&inputs[0], context.clone())?;
        let compute = move |row: RecordBatch| {
            let (expressions, schema, context) =
                (expressions.clone(), schema.clone(), context.clone());
            async move {
                let mut values = Vec::new();
                for expression in &*expressions {
                    values.push(expression.value(&row, &context).await?);
                }
                if is_filter {
                    return Ok((values[0].as_boolean().true_count() > 0).then_some(row));
                }
                let one_row = RecordBatchOptions::new().with_row_count(Some(1));
                Ok(Some(RecordBatch::try_new_with_options(schema, values, &one_row)?))
            }
        };
        Ok(rows.try_filter_map(compute).boxed())
    }
}

impl fmt::Display for RowByRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// An expression that can be computed again for one row, from where it had to stop.
struct Resumable {
    expression: Expression,
    calls: Vec<Call>,
}

impl Resumable {
    fn new(expression: &Expression, input: &SchemaRef, context: &TaskContext) -> Result<Resumable> {
        let mut calls = Vec::new();
        let remembering = expression.clone().transform_up(|part| {
            let volatile = part.downcast_ref::<ScalarFunctionExpr>();
            let Some(written) = volatile.filter(|it| Effects::of_function(it.fun()).is_volatile)
            else {
                return Ok(Transformed::no(part));
            };
            let call = Call { function: Arc::new(written.fun().clone()), state: Arc::default() };
            calls.push(call.clone());
            let (result, options) =
                (written.return_field(input)?, context.session_config().options());
            let (name, arguments) = (written.name(), written.args().to_vec());
            let call = ScalarFunctionExpr::new(
                name,
                Arc::new(call.into()),
                arguments,
                result,
                options.clone(),
            );
            Ok(Transformed::yes(Arc::new(call) as Expression))
        })?;
        Ok(Resumable { expression: remembering.data, calls })
    }

    async fn value(&self, row: &RecordBatch, context: &Arc<TaskContext>) -> Result<ArrayRef> {
        self.calls.iter().for_each(|call| *call.state.lock() = State::NotMade);
        loop {
            let outcome = self.expression.evaluate(row).and_then(|value| value.into_array(1));
            let waiting = self.calls.iter().find_map(|call| match &*call.state.lock() {
                State::Waiting(arguments) => Some((call, arguments.clone())),
                _ => None,
            });
            let Some((call, arguments)) = waiting else { return outcome };
            let runner = provided::<FragmentRunner>(context)?.0.clone();
            let rows = runner.run_subplan(&call.function, arguments, context)?;
            let value = only_value(rows, &call.function.return_type(&[])?).await?;
            *call.state.lock() = State::Made(ColumnarValue::Array(value));
        }
    }
}

async fn only_value(mut rows: Batches, data_type: &DataType) -> Result<ArrayRef> {
    let mut value = None;
    while let Some(batch) = rows.try_next().await? {
        if usize::from(value.is_some()) + batch.num_rows() > 1 {
            let message = "more than one row returned by a subquery used as an expression";
            return Err(SqlState::CARDINALITY_VIOLATION.error(message).into());
        }
        value = value.or((batch.num_rows() > 0).then(|| batch.column(0).clone()));
    }
    Ok(value.unwrap_or_else(|| datafusion::arrow::array::new_null_array(data_type, 1)))
}

/// One volatile call in a [`Resumable`] expression.
#[derive(Clone, Debug)]
struct Call {
    function: Arc<ScalarUDF>,
    state: Arc<Mutex<State>>,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    NotMade,
    Waiting(Vec<ScalarValue>),
    Made(ColumnarValue),
}

impl ScalarUDFImpl for Call {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut state = self.state.lock();
        if call.number_rows == 0 {
            return Ok(datafusion::arrow::array::new_empty_array(call.return_type()).into());
        } else if let State::Made(value) = &*state {
            return Ok(value.clone());
        } else if Subplan::of(&self.function).is_some() {
            *state = State::Waiting(call.args.iter().map(scalar).collect::<Result<_>>()?);
            return Err(DataFusionError::Execution("a subplan has yet to be run".to_owned()));
        }
        let value = self.function.invoke_with_args(call)?;
        *state = State::Made(value.clone());
        Ok(value)
    }
}

/// The value for a single row.
pub(super) fn scalar(value: &ColumnarValue) -> Result<ScalarValue> {
    ScalarValue::try_from_array(&value.to_array(1)?, 0)
}

impl PartialEq for Call {
    fn eq(&self, other: &Call) -> bool {
        Arc::ptr_eq(&self.state, &other.state)
    }
}

impl Eq for Call {}

impl Hash for Call {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.state).hash(state);
    }
}
