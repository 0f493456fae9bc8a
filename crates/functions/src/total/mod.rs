//! Aggregates that fold a group with one associative operation, so that merging is folding too.
//!
//! They stand in for DataFusion's wherever those would answer differently from PostgreSQL: its sums
//! wrap around or become infinite, and over a moving frame it subtracts the rows that leave, which
//! cannot undo a NaN or a rounding. Nothing here is ever subtracted.

mod frames;
mod long_frame;

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type};
use datafusion_common::{Result as EngineResult, ScalarValue};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::utils::AggregateOrderSensitivity;
use datafusion_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion_functions_aggregate::sum::sum_udaf;
use understudy_values::decimal::within_38_digits;
use understudy_values::interval::Interval;
use understudy_values::{Numeric, Result, SqlError, SqlState};

use super::distinct_values::Texts;
use super::moments::Moments;
use super::numbers::check_float;
use super::{Input, Output};
use frames::Folded;
pub use frames::{Arguments, FramePart, OverFrames, over_frames};
pub use long_frame::Parking;

/// A frame or a batch of up to so many floats is folded from its first value to its last, and so
/// has exactly the digits that PostgreSQL gives. It covers a year of days.
const MAX_ROWS_IN_ORDER: usize = 400;

/// It has the types of DataFusion's sum of integers or decimals, and so can take its place.
pub const CHECKED_SUM: &str = "checked_sum";
/// Likewise for its count, but only where partial counts are merged.
pub const CHECKED_COUNT: &str = "checked_count";

const NAMES: [&str; 10] = [
    CHECKED_SUM,
    CHECKED_COUNT,
    "exact_sum",
    "moments",
    "paired_moments",
    "least_interval",
    "greatest_interval",
    "frame_bit_and",
    "frame_bit_or",
    "frame_bit_xor",
];

pub static FOLDS: LazyLock<[Arc<AggregateUDF>; NAMES.len()]> = LazyLock::new(|| {
    let signature = Signature::variadic_any(Volatility::Immutable);
    NAMES.map(|name| {
        Arc::new(AggregateUDF::new_from_impl(Folding { name, signature: signature.clone() }))
    })
});

/// The aggregate with this name, which the planner's own code supplies. Only the sum of a plain
/// `numeric` takes `DISTINCT`.
pub fn fold(name: &str) -> Arc<AggregateUDF> {
    FOLDS
        .iter()
        .find(|known| known.name() == name)
        .unwrap_or_else(|| panic!("no fold is named {name}"))
        .clone()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Folding {
    name: &'static str,
    signature: Signature,
}

/// Evaluates `$make` with `$fold` standing for the operation that a call asks for.
macro_rules! with_fold {
    ($name:expr, $data_type:expr, $fold:ident => $make:expr) => {
        with_fold!(@ ($name, $data_type), $fold, $make;
            (CHECKED_SUM | CHECKED_COUNT, DataType::Int64) => Sum<i64>,
            ("exact_sum" | CHECKED_SUM, DataType::Decimal128(..)) => Sum<i128>,
            ("exact_sum", DataType::Interval(_)) => Sum<Interval>,
            ("exact_sum", DataType::Float32) => Sum<f32>,
            ("exact_sum", DataType::Float64) => Sum<f64>,
            ("exact_sum", _) => Sum<Numeric>,
            ("moments", _) => Dispersion<false>,
            ("paired_moments", _) => Dispersion<true>,
            ("least_interval", _) => Extreme<false>,
            ("greatest_interval", _) => Extreme<true>,
            ("frame_bit_and", _) => Bits<'&'>,
            ("frame_bit_or", _) => Bits<'|'>,
            _ => Bits<'^'>)
    };
    (@ $call:expr, $fold:ident, $make:expr; $($pattern:pat => $type:ty),*) => {
        match $call {
            $($pattern => {
                type $fold = $type;
                Box::new($make)
            })*
        }
    };
}

/// Gives `None` unless the function is one of these.
pub(super) fn fold_over_frames(
    function: &AggregateUDF,
    result: &DataType,
    slides: bool,
) -> Option<Box<dyn OverFrames>> {
    let name = function.inner().downcast_ref::<Folding>()?.name;
    Some(with_fold!(name, result, F => Folded::<F>::new(result, slides)))
}

impl AggregateUDFImpl for Folding {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> EngineResult<DataType> {
        Ok(match types[0] {
            _ if self.name.ends_with("moments") => DataType::BinaryView,
            _ if self.name == CHECKED_COUNT => DataType::Int64,
            _ if self.name == CHECKED_SUM => sum_udaf().return_type(types)?,
            DataType::Decimal128(_, scale) => DataType::Decimal128(38, scale),
            _ => types[0].clone(),
        })
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> EngineResult<Vec<FieldRef>> {
        if arguments.is_distinct {
            return Ok(Texts::state_fields(&arguments));
        }
        let total = arguments.return_field.as_ref().clone();
        Ok(vec![Arc::new(total.with_name(format!("{}[value]", arguments.name)))])
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> EngineResult<Box<dyn Accumulator>> {
        let data_type = arguments.return_type().clone();
        if arguments.is_distinct {
            if (self.name, &data_type) != ("exact_sum", &DataType::BinaryView) {
                return Err(
                    SqlError::internal(format!("{} cannot take DISTINCT", self.name)).into()
                );
            }
            let total = Totals::<Sum<Numeric>> { data_type, totals: vec![None] };
            return Ok(Box::new(Texts::folded_by(Box::new(total))));
        }
        if self.name == CHECKED_COUNT {
            return Ok(Box::new(Totals::<Sum<i64>> { data_type, totals: vec![Some(0)] }));
        }
        Ok(with_fold!(self.name, &data_type, F => Totals::<F> { data_type, totals: vec![None] }))
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> EngineResult<Box<dyn Accumulator>> {
        let data_type = arguments.return_type().clone();
        Ok(with_fold!(self.name, &data_type, F => Frame::<F>::new(data_type)))
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> EngineResult<Box<dyn GroupsAccumulator>> {
        let data_type = arguments.return_type().clone();
        Ok(with_fold!(self.name, &data_type, F => Totals::<F> { data_type, totals: Vec::new() }))
    }
}

pub(super) trait Fold: Debug + 'static {
    type Value: for<'a> Input<'a> + Output + Clone + Debug + Send + Sync;
    /// Whether the order in which values are combined can change the last digits.
    const ROUNDS: bool = false;

    fn combine(earlier: &Self::Value, later: &Self::Value) -> Result<Self::Value>;

    /// Reads the arguments, or the partial results.
    fn reader(columns: &[ArrayRef]) -> Result<impl Fn(usize) -> Self::Value> {
        Self::Value::reader(&columns[0])
    }

    /// The total of a whole column, if there is a quicker way to it than value by value.
    fn at_once(_: &ArrayRef) -> Option<Self::Value> {
        None
    }

    fn scalar(mut value: Option<Self::Value>, data_type: &DataType) -> EngineResult<ScalarValue> {
        ScalarValue::try_from_array(&Self::Value::collect(1, data_type, |_| Ok(value.take()))?, 0)
    }

    #[inline]
    fn add(total: &mut Option<Self::Value>, value: Self::Value) -> Result<()> {
        match total {
            Some(total) => *total = Self::combine(total, &value)?,
            None => *total = Some(value),
        }
        Ok(())
    }
}

#[derive(Debug)]
struct Sum<T>(std::marker::PhantomData<T>);

impl Fold for Sum<i64> {
    type Value = i64;
    fn combine(earlier: &i64, later: &i64) -> Result<i64> {
        let overflow = || SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("bigint out of range");
        earlier.checked_add(*later).ok_or_else(overflow)
    }

    fn scalar(value: Option<i64>, _: &DataType) -> EngineResult<ScalarValue> {
        Ok(value.into())
    }
}

impl Fold for Sum<i128> {
    type Value = i128;
    fn combine(earlier: &i128, later: &i128) -> Result<i128> {
        within_38_digits(earlier.checked_add(*later))
    }
}

impl Fold for Sum<Numeric> {
    type Value = Numeric;
    fn combine(earlier: &Numeric, later: &Numeric) -> Result<Numeric> {
        earlier.plus(later)
    }

    #[inline(always)]
    fn add(total: &mut Option<Numeric>, value: Numeric) -> Result<()> {
        match total {
            Some(total) => total.add(&value)?,
            None => *total = Some(value),
        }
        Ok(())
    }
}

impl Fold for Sum<Interval> {
    type Value = Interval;
    fn combine(earlier: &Interval, later: &Interval) -> Result<Interval> {
        earlier.plus(*later)
    }
}

macro_rules! float_sums {
    ($($float:ty: $arrow:ty),*) => {$(
        impl Fold for Sum<$float> {
            type Value = $float;
            const ROUNDS: bool = true;
            #[inline]
            fn combine(earlier: &$float, later: &$float) -> Result<$float> {
                let sum = earlier + later;
                if sum.is_infinite() {
                    check_float(sum.into(), earlier.is_finite() && later.is_finite(), false)?;
                }
                Ok(sum)
            }

            /// A total that is not finite is computed again, to learn whether it overflowed.
            fn at_once(column: &ArrayRef) -> Option<$float> {
                let long = Some(column.as_primitive::<$arrow>())
                    .filter(|values| values.len() > MAX_ROWS_IN_ORDER);
                arrow::compute::sum(long?).filter(|sum| sum.is_finite())
            }

            fn scalar(value: Option<$float>, _: &DataType) -> EngineResult<ScalarValue> {
                Ok(value.map(|sum| if sum.is_nan() { <$float>::NAN } else { sum }).into())
            }
        }
    )*};
}

float_sums!(f32: Float32Type, f64: Float64Type);

#[derive(Debug)]
struct Dispersion<const IS_PAIRED: bool>;

impl<const IS_PAIRED: bool> Fold for Dispersion<IS_PAIRED> {
    type Value = Moments;
    const ROUNDS: bool = true;

    fn combine(earlier: &Moments, later: &Moments) -> Result<Moments> {
        earlier.merge::<IS_PAIRED>(later)
    }

    fn reader(columns: &[ArrayRef]) -> Result<impl Fn(usize) -> Moments> {
        let is_partial = *columns[0].data_type() == DataType::BinaryView;
        let partial = is_partial.then(|| Moments::reader(&columns[0])).transpose()?;
        let floats = |column| (!is_partial).then(|| f64::reader(column)).transpose();
        let (y, x) = (floats(&columns[0])?, floats(&columns[columns.len() - 1])?);
        Ok(move |row| match (&partial, &x, &y) {
            (Some(partial), ..) => partial(row),
            (_, Some(x), Some(y)) => Moments::of(x(row), y(row)),
            _ => unreachable!("the columns are either partial results or floats"),
        })
    }
}

/// Of equal intervals, such as `1 day` and `24:00`, PostgreSQL keeps the later.
#[derive(Debug)]
struct Extreme<const IS_GREATEST: bool>;

impl<const IS_GREATEST: bool> Fold for Extreme<IS_GREATEST> {
    type Value = Interval;
    fn combine(earlier: &Interval, later: &Interval) -> Result<Interval> {
        let order = earlier.total_microseconds().cmp(&later.total_microseconds());
        Ok(if order.is_ne() && order.is_gt() == IS_GREATEST { *earlier } else { *later })
    }
}

#[derive(Debug)]
struct Bits<const OPERATOR: char>;

impl<const OPERATOR: char> Fold for Bits<OPERATOR> {
    type Value = i64;
    fn combine(earlier: &i64, later: &i64) -> Result<i64> {
        Ok(match OPERATOR {
            '&' => earlier & later,
            '|' => earlier | later,
            _ => earlier ^ later,
        })
    }
}

/// The rows to leave out: those with a null argument, and those for which the filter is not true.
pub(super) fn absent(columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    let rejected = filter.and_then(|filter| {
        NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls())
    });
    columns
        .iter()
        .fold(rejected, |absent, column| NullBuffer::union(absent.as_ref(), column.nulls()))
}

pub(super) fn each_present(
    absent: Option<NullBuffer>,
    length: usize,
    each: impl FnMut(usize) -> Result<()>,
) -> Result<()> {
    match absent {
        Some(absent) => absent.valid_indices().try_for_each(each),
        None => (0..length).try_for_each(each),
    }
}

/// A total for each group; none until the group has a value.
#[derive(Debug)]
struct Totals<F: Fold> {
    data_type: DataType,
    totals: Vec<Option<F::Value>>,
}

impl<F: Fold> GroupsAccumulator for Totals<F> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> EngineResult<()> {
        self.totals.resize(count, None);
        let value = F::reader(values)?;
        Ok(each_present(absent(values, filter), groups.len(), |row| {
            F::add(&mut self.totals[groups[row]], value(row))
        })?)
    }

    fn merge_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        count: usize,
    ) -> EngineResult<()> {
        GroupsAccumulator::update_batch(self, values, groups, None, count)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> EngineResult<ArrayRef> {
        let mut emitted = emit_to.take_needed(&mut self.totals);
        Ok(F::Value::collect(emitted.len(), &self.data_type, |group| Ok(emitted[group].take()))?)
    }

    fn state(&mut self, emit_to: EmitTo) -> EngineResult<Vec<ArrayRef>> {
        Ok(vec![GroupsAccumulator::evaluate(self, emit_to)?])
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> EngineResult<Vec<ArrayRef>> {
        let (value, absent) = (F::reader(values)?, absent(values, filter));
        let present =
            |row| Ok(absent.as_ref().is_none_or(|absent| absent.is_valid(row)).then(|| value(row)));
        Ok(vec![F::Value::collect(values[0].len(), &self.data_type, present)?])
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Option<F::Value>>()
    }
}

impl<F: Fold> Accumulator for Totals<F> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> EngineResult<()> {
        if let Some(total) = F::at_once(&values[0]) {
            return Ok(F::add(&mut self.totals[0], total)?);
        }
        let (value, mut total) = (F::reader(values)?, self.totals[0].take());
        each_present(absent(values, None), values[0].len(), |row| F::add(&mut total, value(row)))?;
        self.totals[0] = total;
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> EngineResult<()> {
        Accumulator::update_batch(self, states)
    }

    fn evaluate(&mut self) -> EngineResult<ScalarValue> {
        F::scalar(self.totals[0].clone(), &self.data_type)
    }

    fn state(&mut self) -> EngineResult<Vec<ScalarValue>> {
        Ok(vec![Accumulator::evaluate(self)?])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<Option<F::Value>>()
    }
}

/// The values in a moving window frame, folded in constant amortized time as a queue of two stacks.
#[derive(Debug)]
pub(super) struct Frame<F: Fold> {
    data_type: DataType,
    values: VecDeque<F::Value>,
    /// For the oldest values: the last entry is the total of all of them, and each earlier entry
    /// leaves out one more of the oldest. `None` once a value has left that was not among them.
    older: Option<Vec<F::Value>>,
    /// The total of the values after those, up to the position `counted`.
    newer: Option<F::Value>,
    counted: usize,
}

impl<F: Fold> Frame<F> {
    pub fn new(data_type: DataType) -> Frame<F> {
        Frame { data_type, values: VecDeque::new(), older: None, newer: None, counted: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.values.len()
    }

    #[inline]
    pub fn push(&mut self, value: F::Value) {
        self.values.push_back(value);
    }

    #[inline]
    pub fn drop_oldest(&mut self, leaving: usize) {
        (0..leaving).for_each(|_| drop(self.values.pop_front()));
        self.counted = self.counted.saturating_sub(leaving);
        match &mut self.older {
            Some(older) if leaving <= older.len() => older.truncate(older.len() - leaving),
            older => *older = None,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let entries = self.values.capacity() + self.older.as_ref().map_or(0, Vec::capacity);
        entries * size_of::<F::Value>()
    }

    /// The total of some earlier values, which is given, and of its own.
    #[inline]
    pub fn total_after(&mut self, mut total: Option<F::Value>) -> Result<Option<F::Value>> {
        understudy_values::checkpoint()?;
        if F::ROUNDS && self.values.len() <= MAX_ROWS_IN_ORDER {
            self.values.iter().try_for_each(|value| F::add(&mut total, value.clone()))?;
            return Ok(total);
        }
        if self.older.is_none() {
            let mut older: Vec<F::Value> = Vec::with_capacity(self.values.len());
            for value in self.values.iter().rev() {
                older.push(
                    older
                        .last()
                        .map_or_else(|| Ok(value.clone()), |later| F::combine(value, later))?,
                );
            }
            (self.counted, self.older, self.newer) = (older.len(), Some(older), None);
        }
        self.values
            .range(self.counted..)
            .try_for_each(|value| F::add(&mut self.newer, value.clone()))?;
        self.counted = self.values.len();
        let parts = self.older.iter().filter_map(|older| older.last()).chain(&self.newer);
        parts.cloned().try_for_each(|part| F::add(&mut total, part))?;
        Ok(total)
    }
}

impl<F: Fold> Accumulator for Frame<F> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> EngineResult<()> {
        let value = F::reader(values)?;
        Ok(each_present(absent(values, None), values[0].len(), |row| {
            self.values.push_back(value(row));
            Ok(())
        })?)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> EngineResult<()> {
        let leaving =
            values[0].len() - absent(values, None).map_or(0, |absent| absent.null_count());
        self.drop_oldest(leaving);
        Ok(())
    }

    fn evaluate(&mut self) -> EngineResult<ScalarValue> {
        F::scalar(self.total_after(None)?, &self.data_type)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> EngineResult<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> EngineResult<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.memory_bytes()
    }
}
