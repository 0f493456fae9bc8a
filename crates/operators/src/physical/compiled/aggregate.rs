//! An aggregate over one batch, with the accumulators that DataFusion's operator would use.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateOutputMode, aggregate_expressions,
};

use super::groups::groups_of;
use super::program::{Formula, MAX_KEYS, batch_of, is_flat};
use crate::physical::Plan;
use crate::physical::aggregates::overflow::with_checked_totals;
use crate::physical::parameters::{bound_call, has_parameter};

pub(super) struct Aggregate {
    takes_states: bool,
    gives_states: bool,
    keys: Vec<Formula>,
    /// Whether the keys are the first columns of its input, in order.
    keys_come_first: bool,
    key_schema: SchemaRef,
    calls: Vec<Call>,
    schema: SchemaRef,
}

struct Call {
    function: Arc<AggregateFunctionExpr>,
    has_parameter: bool,
    /// The function's own arguments, or the columns of its states.
    arguments: Vec<Formula>,
    filter: Option<Formula>,
}

impl Aggregate {
    pub fn of(node: &Plan) -> Result<Option<Aggregate>> {
        let node = with_checked_totals(node.clone())?;
        let Some(aggregate) = node.downcast_ref::<AggregateExec>() else { return Ok(None) };
        let (mode, groups, functions) =
            (aggregate.mode(), aggregate.group_expr(), aggregate.aggr_expr());
        let (keys, key_schema) =
            (groups.input_exprs(), groups.group_schema(&aggregate.input().schema())?);
        if groups.has_grouping_set()
            || keys.len() > MAX_KEYS
            || aggregate.limit_options().is_some()
            || functions.iter().any(|function| !function.order_bys().is_empty())
            || !key_schema.fields().iter().all(|key| is_flat(key.data_type()))
        {
            return Ok(None);
        }
        let takes_states = mode.input_mode() == AggregateInputMode::Partial;
        let arguments = aggregate_expressions(functions, mode, keys.len())?;
        let calls = (functions.iter().zip(arguments).zip(aggregate.filter_expr())).map(
            |((function, arguments), filter)| Call {
                function: function.clone(),
                has_parameter: function.expressions().iter().any(has_parameter),
                arguments: arguments.iter().map(Formula::new).collect(),
                filter: filter.as_ref().filter(|_| !takes_states).map(Formula::new),
            },
        );
        let mut positions =
            keys.iter().map(|key| key.downcast_ref().map(Column::index)).enumerate();
        Ok(Some(Aggregate {
            takes_states,
            gives_states: mode.output_mode() == AggregateOutputMode::Partial,
            keys_come_first: positions.all(|(nth, position)| position == Some(nth)),
            keys: keys.iter().map(Formula::new).collect(),
            key_schema,
            calls: calls.collect(),
            schema: node.schema(),
        }))
    }

    /// Takes on the work of `next`, if that only merges these same groups. Over one batch each
    /// group comes out once, so there would be nothing to merge.
    pub fn absorb(&mut self, next: &Aggregate) -> bool {
        let is_same = |(ours, theirs): (&Call, &Call)| {
            let (ours, theirs) = (&ours.function, &theirs.function);
            // Counts are merged by a function of their own, which checks for overflow.
            let is_count = ours.fun().name() == "count"
                && theirs.fun().name() == understudy_functions::CHECKED_COUNT;
            (ours.fun() == theirs.fun() || is_count)
                && ours.is_distinct() == theirs.is_distinct()
                && ours.expressions() == theirs.expressions()
        };
        let absorbs = self.gives_states
            && next.takes_states
            && next.keys_come_first
            && (next.keys.len(), next.calls.len()) == (self.keys.len(), self.calls.len())
            && self.calls.iter().zip(&next.calls).all(is_same);
        if absorbs {
            (self.gives_states, self.schema) = (next.gives_states, next.schema.clone());
        }
        absorbs
    }

    pub fn compute(&self, rows: &RecordBatch, values: &[ScalarValue]) -> Result<RecordBatch> {
        if self.keys.is_empty() {
            return self.totals(rows, values);
        } else if rows.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let (groups, mut columns) =
            groups_of(&evaluate_all(&self.keys, rows, values)?, &self.key_schema)?;
        let count = columns[0].len();
        for call in &self.calls {
            let mut accumulator = call.accumulator_of_groups(values)?;
            let arguments = evaluate_all(&call.arguments, rows, values)?;
            let passing = call.filter.as_ref().map(|it| it.test(rows, values)).transpose()?;
            match self.takes_states {
                true => accumulator.merge_batch(&arguments, &groups, count)?,
                false => accumulator.update_batch(&arguments, &groups, passing.as_ref(), count)?,
            }
            match self.gives_states {
                true => columns.extend(accumulator.state(EmitTo::All)?),
                false => columns.push(accumulator.evaluate(EmitTo::All)?),
            }
        }
        batch_of(&self.schema, columns, count)
    }

    /// The one row of an aggregate that has no keys.
    fn totals(&self, rows: &RecordBatch, values: &[ScalarValue]) -> Result<RecordBatch> {
        let mut columns = Vec::with_capacity(self.schema.fields().len());
        for call in &self.calls {
            let mut accumulator = call.function(values)?.create_accumulator()?;
            let passing = match &call.filter {
                Some(filter) if rows.num_rows() > 0 => {
                    &filter_record_batch(rows, &filter.test(rows, values)?)?
                }
                _ => rows,
            };
            if passing.num_rows() > 0 {
                let arguments = evaluate_all(&call.arguments, passing, values)?;
                match self.takes_states {
                    true => accumulator.merge_batch(&arguments)?,
                    false => accumulator.update_batch(&arguments)?,
                }
            }
            let results = match self.gives_states {
                true => accumulator.state()?,
                false => vec![accumulator.evaluate()?],
            };
            for result in results {
                columns.push(result.to_array()?);
            }
        }
        batch_of(&self.schema, columns, 1)
    }
}

fn evaluate_all(
    formulas: &[Formula],
    rows: &RecordBatch,
    values: &[ScalarValue],
) -> Result<Vec<ArrayRef>> {
    formulas.iter().map(|formula| formula.evaluate(rows, values)).collect()
}

impl Call {
    /// An accumulator may read its constant arguments when it is made.
    fn function(&self, values: &[ScalarValue]) -> Result<Arc<AggregateFunctionExpr>> {
        match self.has_parameter {
            true => bound_call(&self.function, values),
            false => Ok(self.function.clone()),
        }
    }

    fn accumulator_of_groups(&self, values: &[ScalarValue]) -> Result<Box<dyn GroupsAccumulator>> {
        let function = self.function(values)?;
        match function.groups_accumulator_supported() {
            true => function.create_groups_accumulator(),
            false => {
                Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())))
            }
        }
    }
}
