//! `exact_sum`: the sum of wide decimals, unconstrained numerics and intervals.
//!
//! DataFusion's own sum wraps around, so the planner uses it only where the result's type leaves ten digits
//! to spare. This one fails instead. A partial sum has the type of its inputs, so merging is adding.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result as EngineResult, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use super::{Input, Output};
use crate::values::decimal::Shape;
use crate::values::interval::Interval;
use crate::{Numeric, Result};

pub static EXACT_SUM: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(AggregateUDF::new_from_impl(ExactSum(Signature::any(1, Volatility::Immutable))))
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct ExactSum(Signature);

impl AggregateUDFImpl for ExactSum {
    fn name(&self) -> &str {
        "exact_sum"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> EngineResult<DataType> {
        Ok(if let DataType::Decimal128(_, scale) = types[0] {
            DataType::Decimal128(38, scale)
        } else {
            types[0].clone()
        })
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> EngineResult<Box<dyn Accumulator>> {
        let data_type = arguments.return_type().clone();
        Ok(match data_type {
            DataType::Decimal128(..) => Box::new(Totals::<i128> { data_type, totals: vec![None] }),
            DataType::Interval(_) => Box::new(Totals::<Interval> { data_type, totals: vec![None] }),
            _ => Box::new(Totals::<Numeric> { data_type, totals: vec![None] }),
        })
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> EngineResult<Box<dyn Accumulator>> {
        let data_type = arguments.return_type().clone();
        Ok(match data_type {
            DataType::Decimal128(..) => Box::new(Frame::<i128>::new(data_type)),
            DataType::Interval(_) => Box::new(Frame::<Interval>::new(data_type)),
            _ => Box::new(Frame::<Numeric>::new(data_type)),
        })
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> EngineResult<Box<dyn GroupsAccumulator>> {
        let data_type = arguments.return_type().clone();
        Ok(match data_type {
            DataType::Decimal128(..) => Box::new(Totals::<i128> { data_type, totals: Vec::new() }),
            DataType::Interval(_) => Box::new(Totals::<Interval> { data_type, totals: Vec::new() }),
            _ => Box::new(Totals::<Numeric> { data_type, totals: Vec::new() }),
        })
    }
}

trait Summand: for<'a> Input<'a> + Output + Clone + Debug + Send + Sync + 'static {
    fn add(&mut self, other: Self) -> Result<()>;

    /// `None` for a value that adding cannot take away again.
    fn opposite(self) -> Option<Self>;

    fn scale(&self) -> u32 {
        0
    }

    fn with_scale(self, _: u32) -> Self {
        self
    }
}

impl Summand for i128 {
    fn opposite(self) -> Option<i128> {
        self.checked_neg()
    }
    fn add(&mut self, other: i128) -> Result<()> {
        Shape { precision: 38, scale: 0 }.check(self.checked_add(other)).map(|sum| *self = sum)
    }
}

impl Summand for Numeric {
    fn opposite(self) -> Option<Numeric> {
        self.is_finite().then(|| self.negate())
    }

    fn scale(&self) -> u32 {
        Numeric::scale(self)
    }

    fn with_scale(self, scale: u32) -> Numeric {
        if Numeric::scale(&self) == scale { self } else { self.round(scale as i32) }
    }
    fn add(&mut self, other: Numeric) -> Result<()> {
        self.plus(&other).map(|sum| *self = sum)
    }
}

impl Summand for Interval {
    fn opposite(self) -> Option<Interval> {
        self.negate().ok()
    }
    fn add(&mut self, other: Interval) -> Result<()> {
        self.plus(other).map(|sum| *self = sum)
    }
}

/// A total for each group; none until the group has a value.
#[derive(Debug)]
struct Totals<T> {
    data_type: DataType,
    totals: Vec<Option<T>>,
}

impl<T: Summand> Totals<T> {
    fn add(&mut self, values: &ArrayRef, groups: impl Iterator<Item = usize>) -> Result<()> {
        let (value, nulls) = (T::reader(values)?, values.nulls());
        for (row, group) in
            groups.enumerate().filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row)))
        {
            match &mut self.totals[group] {
                Some(total) => total.add(value(row))?,
                empty => *empty = Some(value(row)),
            }
        }
        Ok(())
    }

    fn array(&self, totals: &[Option<T>]) -> Result<ArrayRef> {
        T::collect(totals.len(), &self.data_type, |group| Ok(totals[group].clone()))
    }
}

/// The values, with null wherever the filter is not true.
fn filtered(values: &ArrayRef, filter: Option<&BooleanArray>) -> EngineResult<ArrayRef> {
    let Some(filter) = filter else { return Ok(values.clone()) };
    let kept =
        filter.nulls().map_or_else(|| filter.values().clone(), |nulls| filter.values() & nulls.inner());
    Ok(arrow::compute::nullif(values, &BooleanArray::new(!&kept, None))?)
}

impl<T: Summand> GroupsAccumulator for Totals<T> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> EngineResult<()> {
        self.totals.resize(count, None);
        Ok(self.add(&filtered(&values[0], filter)?, groups.iter().copied())?)
    }

    fn merge_batch(&mut self, values: &[ArrayRef], groups: &[usize], count: usize) -> EngineResult<()> {
        GroupsAccumulator::update_batch(self, values, groups, None, count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> EngineResult<ArrayRef> {
        let emitted = emit_to.take_needed(&mut self.totals);
        Ok(self.array(&emitted)?)
    }

    fn state(&mut self, emit_to: EmitTo) -> EngineResult<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, emit_to)?])
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> EngineResult<Vec<ArrayRef>> {
        Ok(vec![arrow::compute::cast(&filtered(&values[0], filter)?, &self.data_type)?])
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Option<T>>()
    }
}

impl<T: Summand> Accumulator for Totals<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> EngineResult<()> {
        Ok(self.add(&values[0], std::iter::repeat_n(0, values[0].len()))?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> EngineResult<()> {
        Accumulator::update_batch(self, states)
    }

    fn evaluate(&mut self) -> EngineResult<ScalarValue> {
        ScalarValue::try_from_array(&self.array(&self.totals)?, 0)
    }

    fn state(&mut self) -> EngineResult<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<Option<T>>()
    }
}

/// The values in a moving window frame, and their sum.
#[derive(Debug)]
struct Frame<T> {
    data_type: DataType,
    values: VecDeque<T>,
    /// Of the first `counted` values. It starts again where one that leaves cannot be subtracted.
    total: Option<T>,
    counted: usize,
    /// How many values have each scale. The sum's is the greatest of those now in the frame.
    scales: BTreeMap<u32, usize>,
}

impl<T> Frame<T> {
    fn new(data_type: DataType) -> Frame<T> {
        Frame { data_type, values: VecDeque::new(), total: None, counted: 0, scales: BTreeMap::new() }
    }
}

impl<T: Summand> Accumulator for Frame<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> EngineResult<()> {
        let present = (0..values[0].len()).filter(|&row| values[0].is_valid(row));
        for value in present.map(T::reader(&values[0])?) {
            *self.scales.entry(value.scale()).or_default() += 1;
            self.values.push_back(value);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> EngineResult<()> {
        for value in self.values.drain(..values[0].len() - values[0].null_count()) {
            self.scales.entry(value.scale()).and_modify(|count| *count -= 1);
            let is_subtracted = self.counted > 1
                && value
                    .opposite()
                    .zip(self.total.as_mut())
                    .is_some_and(|(opposite, total)| total.add(opposite).is_ok());
            (self.total, self.counted) =
                if is_subtracted { (self.total.take(), self.counted - 1) } else { (None, 0) };
        }
        Ok(())
    }

    fn evaluate(&mut self) -> EngineResult<ScalarValue> {
        for value in self.values.range(self.counted..).cloned() {
            match &mut self.total {
                Some(total) => total.add(value)?,
                none => *none = Some(value),
            }
        }
        self.counted = self.values.len();
        self.scales.retain(|_, count| *count > 0);
        let mut total = self
            .total
            .clone()
            .zip(self.scales.keys().next_back())
            .map(|(total, &scale)| total.with_scale(scale));
        ScalarValue::try_from_array(&T::collect(1, &self.data_type, |_| Ok(total.take()))?, 0)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> EngineResult<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> EngineResult<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<T>()
    }
}
