//! A checkpoint for each row that a window answers by itself.
//!
//! DataFusion answers a whole partition, or a whole group of peers, in one call. All that it calls
//! for each row is an accumulator or an evaluator, so those are wrapped.

use std::any::Any;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, LimitEffect, PartitionEvaluator, Signature,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
    StandardWindowFunctionExpr,
};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use understudy_values::checkpoint;

use crate::physical::{Expression, Plan};

/// The same window with checkpoints. It is left as it is if its input has since been replaced by
/// one from which it would learn other keys.
pub(crate) fn stoppable(plan: &Plan) -> Result<Plan> {
    let input = plan.children()[0].clone();
    let wrapped = |functions: &[Arc<dyn WindowExpr>]| {
        functions.iter().map(|it| with_checkpoint(it, input.schema())).collect::<Result<Vec<_>>>()
    };
    if let Some(old) = plan.downcast_ref::<WindowAggExec>() {
        let new = WindowAggExec::try_new(wrapped(old.window_expr())?, input.clone(), false)?;
        if new.partition_by_sort_keys().ok() == Some(old.partition_by_sort_keys()?) {
            return Ok(Arc::new(new));
        }
    } else if let Some(old) = plan.downcast_ref::<BoundedWindowAggExec>() {
        let (functions, mode) = (wrapped(old.window_expr())?, old.input_order_mode.clone());
        let new = BoundedWindowAggExec::try_new(functions, input.clone(), mode, false)?;
        if new.partition_by_sort_keys().ok() == Some(old.partition_by_sort_keys()?) {
            return Ok(Arc::new(new));
        }
    }
    Ok(plan.clone())
}

/// The binder gives no window's aggregate a filter, but nulls its argument instead.
fn with_checkpoint(call: &Arc<dyn WindowExpr>, schema: SchemaRef) -> Result<Arc<dyn WindowExpr>> {
    let (keys, order, frame) =
        (call.partition_by(), call.order_by(), call.get_window_frame().clone());
    let checked = |aggregate: &AggregateFunctionExpr| {
        let function = Arc::new(AggregateUDF::new_from_impl(CheckedAggregate(aggregate.clone())));
        let builder = AggregateExprBuilder::new(function, aggregate.expressions());
        builder.schema(schema).alias(aggregate.name()).build().map(Arc::new)
    };
    Ok(if let Some(plain) = call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        let aggregate = checked(plain.get_aggregate_expr())?;
        Arc::new(PlainAggregateWindowExpr::new(aggregate, keys, order, frame, None))
    } else if let Some(sliding) = call.as_any().downcast_ref::<SlidingAggregateWindowExpr>() {
        let aggregate = checked(sliding.get_aggregate_expr())?;
        Arc::new(SlidingAggregateWindowExpr::new(aggregate, keys, order, frame, None))
    } else if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>()
        && standard.get_standard_func_expr().create_evaluator()?.uses_window_frame()
    {
        let function = Arc::new(Checked(standard.get_standard_func_expr().clone()));
        Arc::new(StandardWindowExpr::new(function, keys, order, frame))
    } else {
        call.clone()
    })
}

#[derive(Debug, PartialEq)]
struct CheckedAggregate(AggregateFunctionExpr);

impl Eq for CheckedAggregate {}

impl Hash for CheckedAggregate {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.name().hash(state);
    }
}

impl AggregateUDFImpl for CheckedAggregate {
    fn name(&self) -> &str {
        self.0.fun().name()
    }

    fn signature(&self) -> &Signature {
        self.0.fun().signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.field().data_type().clone())
    }

    fn return_field(&self, _: &[FieldRef]) -> Result<FieldRef> {
        Ok(self.0.field())
    }

    fn is_nullable(&self) -> bool {
        self.0.is_nullable()
    }

    /// The answer for an empty frame.
    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Checked(self.0.create_accumulator()?)))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Checked(self.0.create_sliding_accumulator()?)))
    }
}

#[derive(Debug)]
struct Checked<T>(T);

impl Accumulator for Checked<Box<dyn Accumulator>> {
    fn evaluate(&mut self) -> Result<ScalarValue> {
        checkpoint()?;
        self.0.evaluate()
    }

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

impl StandardWindowFunctionExpr for Checked<Arc<dyn StandardWindowFunctionExpr>> {
    fn create_evaluator(&self) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Checked(self.0.create_evaluator()?)))
    }

    fn as_any(&self) -> &dyn Any {
        self
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn field(&self) -> Result<FieldRef> {
        self.0.field()
    }

    fn expressions(&self) -> Vec<Expression> {
        self.0.expressions()
    }

    fn limit_effect(&self) -> LimitEffect {
        self.0.limit_effect()
    }
}

/// Only for an evaluator that uses the frame.
impl PartitionEvaluator for Checked<Box<dyn PartitionEvaluator>> {
    fn evaluate(&mut self, values: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        checkpoint()?;
        self.0.evaluate(values, frame)
    }

    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        self.0.memoize(state)
    }

    fn is_causal(&self) -> bool {
        self.0.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.0.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        true
    }

    fn include_rank(&self) -> bool {
        self.0.include_rank()
    }
}
