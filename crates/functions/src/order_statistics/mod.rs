//! Percentiles and the mode, as aggregates whose state is a histogram of the group's values.
//!
//! Each task sorts and counts its own values, and sends only the distinct ones. That is enough for
//! prices and quantities. Where a group has too many distinct values to hold, the planner first
//! computes [bounds](OrderStatistic::bounds) on the answer in a pass of bounded memory, and gives
//! them to the aggregate, which then only counts the values outside them.

mod histogram;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float32Type, Float64Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use datafusion_common::{Result as EngineResult, ScalarValue};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::utils::AggregateOrderSensitivity;
use datafusion_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use serde::{Deserialize, Serialize};
use understudy_values::{Result, SqlError};

use super::arrays::fraction;
use super::total::{absent, each_present};
use histogram::{Bounds, Histogram, Key};

/// Each takes a value, a fraction (which the mode ignores), whether the order is descending, and
/// optionally the bounds. All but the value must be the same throughout a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OrderStatistic {
    /// `percentile_cont` of floats.
    Continuous,
    /// `percentile_disc`.
    Discrete,
    /// The least value of the bucket that holds the discrete percentile, in a coarse histogram.
    Approximate,
    Mode,
    /// Bounds on either kind of percentile, from a coarse histogram. It narrows any that it takes.
    PercentileBounds,
    /// Bounds that hold only the mode. It takes each distinct value once, with its count in place
    /// of the fraction.
    ModeBounds,
}

use OrderStatistic::{Approximate, Continuous, Discrete, Mode, ModeBounds, PercentileBounds};

pub static ORDER_STATISTICS: LazyLock<[Arc<AggregateUDF>; 6]> = LazyLock::new(|| {
    [Continuous, Discrete, Approximate, Mode, PercentileBounds, ModeBounds].map(|statistic| {
        let signature = Signature::variadic_any(Volatility::Immutable);
        Arc::new(AggregateUDF::new_from_impl(Function { statistic, signature }))
    })
});

impl OrderStatistic {
    /// The statistic that an aggregate function computes, if it is one of these.
    pub fn of(function: &AggregateUDF) -> Option<OrderStatistic> {
        function.inner().downcast_ref::<Function>().map(|function| function.statistic)
    }

    pub fn function(self) -> Arc<AggregateUDF> {
        ORDER_STATISTICS[self as usize].clone()
    }

    /// The statistic that finds bounds for this one, if this one's state can grow without them.
    pub fn bounds(self) -> Option<OrderStatistic> {
        match self {
            Continuous | Discrete => Some(PercentileBounds),
            Mode => Some(ModeBounds),
            Approximate | PercentileBounds | ModeBounds => None,
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    statistic: OrderStatistic,
    signature: Signature,
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        match self.statistic {
            Continuous => "continuous_percentile",
            Discrete => "discrete_percentile",
            Approximate => "approximate_percentile",
            Mode => "commonest_value",
            PercentileBounds => "percentile_bounds",
            ModeBounds => "mode_bounds",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> EngineResult<DataType> {
        Ok(match self.statistic {
            PercentileBounds | ModeBounds => DataType::BinaryView,
            _ => types[0].clone(),
        })
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> EngineResult<Vec<FieldRef>> {
        let name = format!("{}[histogram]", arguments.name);
        Ok(vec![Arc::new(Field::new(name, DataType::BinaryView, true))])
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> EngineResult<Box<dyn Accumulator>> {
        Ok(Box::new(OneGroup {
            groups: self.create_groups_accumulator(arguments)?.into(),
            most_bytes: AtomicUsize::new(0),
        }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> EngineResult<Box<dyn GroupsAccumulator>> {
        let data_type = arguments.expr_fields[0].data_type();
        Ok(match data_type.primitive_width() {
            Some(..=8) => Box::new(Groups::<u64>::new(self.statistic, data_type)?),
            Some(16) => Box::new(Groups::<u128>::new(self.statistic, data_type)?),
            _ => Box::new(Groups::<Box<[u8]>>::new(self.statistic, data_type)?),
        })
    }
}

/// The state of one group. What is asked travels with it, since the last step sees only states.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Group<K> {
    histogram: Histogram<K>,
    /// `None` until the group has a value.
    fraction: Option<f64>,
    descending: bool,
    bounds: Option<Bounds<K>>,
}

impl<K: Key> Group<K> {
    fn settle(&mut self, statistic: OrderStatistic) {
        self.histogram.sort();
        match statistic {
            Approximate | PercentileBounds => self.histogram.coarsen(),
            ModeBounds => self.histogram.keep_commonest(self.descending),
            Continuous | Discrete | Mode => {}
        }
    }

    /// The ascending ranks of the discrete percentile and of the two values between which the
    /// continuous one lies, and how far it is from the first of those.
    fn ranks(&self, share: f64) -> Result<([u64; 3], f64)> {
        let (share, last) = (fraction(share)?, self.histogram.count() - 1);
        let discrete = ((share * (last + 1) as f64).ceil() as u64).saturating_sub(1);
        let place = share * last as f64;
        let ranks = [discrete, place.floor() as u64, place.ceil() as u64];
        Ok((ranks.map(|rank| if self.descending { last - rank } else { rank }), place.fract()))
    }

    fn at(&self, rank: u64) -> Result<&K> {
        let outside = || SqlError::internal("a percentile is outside the bounds found for it");
        self.histogram.at(rank).ok_or_else(outside)
    }
}

struct Groups<K> {
    statistic: OrderStatistic,
    data_type: DataType,
    converter: RowConverter,
    groups: Vec<Group<K>>,
    heap_bytes: usize,
}

impl<K: Key> Groups<K> {
    fn new(statistic: OrderStatistic, data_type: &DataType) -> EngineResult<Groups<K>> {
        let converter = RowConverter::new(vec![SortField::new(data_type.clone())])?;
        let data_type = data_type.clone();
        Ok(Groups { statistic, data_type, converter, groups: Vec::new(), heap_bytes: 0 })
    }

    #[inline]
    fn change(&mut self, group: usize, change: impl FnOnce(&mut Group<K>)) {
        let group = &mut self.groups[group];
        self.heap_bytes -= group.histogram.heap_bytes();
        change(group);
        if group.histogram.is_due() {
            group.settle(self.statistic);
        }
        self.heap_bytes += group.histogram.heap_bytes();
    }

    fn take(&mut self, emit_to: EmitTo) -> Result<Vec<Group<K>>> {
        let mut taken = emit_to.take_needed(&mut self.groups);
        for group in &mut taken {
            understudy_values::checkpoint()?;
            self.heap_bytes -= group.histogram.heap_bytes();
            group.settle(self.statistic);
        }
        Ok(taken)
    }

    /// The value that `choose` picks from each group that has any, given its fraction.
    fn values(
        &self,
        groups: &[Group<K>],
        choose: impl for<'g> Fn(&'g Group<K>, f64) -> Result<Option<&'g K>>,
    ) -> EngineResult<ArrayRef> {
        let null = arrow::array::new_null_array(&self.data_type, 1);
        let (null, parser) = (self.converter.convert_columns(&[null])?, self.converter.parser());
        let mut rows = self.converter.empty_rows(groups.len(), 0);
        for group in groups {
            match group.fraction.map(|share| choose(group, share)).transpose()?.flatten() {
                Some(key) => rows.push(parser.parse(&key.to_row(self.data_type.primitive_width()))),
                None => rows.push(null.row(0)),
            }
        }
        Ok(self.converter.convert_rows(&rows)?.remove(0))
    }

    fn interpolated(&self, groups: &[Group<K>]) -> EngineResult<ArrayRef> {
        let neighbours = |nth: usize| {
            self.values(groups, |group, share| group.at(group.ranks(share)?.0[nth]).map(Some))
        };
        let (firsts, seconds) = (neighbours(1)?, neighbours(2)?);
        let between = |(row, group): (usize, &Group<K>)| {
            let Some(share) = group.fraction else { return Ok(None) };
            let [first, second] =
                [&firsts, &seconds].map(|values| values.as_primitive::<Float64Type>().value(row));
            let part = group.ranks(share)?.1;
            Ok(Some(if part == 0.0 { first } else { first + part * (second - first) }))
        };
        let results = groups.iter().enumerate().map(between).collect::<Result<Float64Array>>()?;
        Ok(with_one_nan(&(Arc::new(results) as ArrayRef)))
    }

    fn bounds(&self, group: &Group<K>) -> Option<Bounds<K>> {
        if self.statistic == ModeBounds {
            let mode = group.histogram.commonest(group.descending)?;
            return Some(Bounds { low: mode.clone(), high: Some(mode.clone()) });
        }
        // A fraction that is out of range is reported by the aggregate that uses these bounds.
        let (ranks, _) = group.ranks(group.fraction?).ok()?;
        let Bounds { low, high } =
            group.histogram.bounds(*ranks.iter().min()?, *ranks.iter().max()?)?;
        // The last bucket ends where the bounds of an earlier pass do.
        Some(Bounds { low, high: high.or_else(|| group.bounds.as_ref()?.high.clone()) })
    }
}

impl<K: Key + 'static> GroupsAccumulator for Groups<K> {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> EngineResult<()> {
        self.groups.resize_with(count, Group::default);
        let rows = self.converter.convert_columns(&[with_one_nan(&arguments[0])])?;
        let (counts, fractions) = (
            arguments[1].as_primitive_opt::<Int64Type>(),
            arguments[1].as_primitive_opt::<Float64Type>(),
        );
        let bounds = arguments.get(3).map(|bounds| bounds.as_binary_view());
        Ok(each_present(absent(&arguments[..2], filter), groups.len(), |row| {
            let (group, count) =
                (&mut self.groups[groups[row]], counts.map_or(1, |it| it.value(row) as u64));
            if count > 0 && group.fraction.is_none() {
                group.fraction = Some(fractions.map_or(0.0, |fractions| fractions.value(row)));
                group.descending = arguments[2].as_boolean().value(row);
                let bounds = bounds.filter(|bounds| bounds.is_valid(row));
                group.bounds = bounds.map(|bounds| decode(bounds.value(row))).transpose()?;
            }
            if count > 0 {
                let key = K::from_row(rows.row(row).as_ref());
                self.change(groups[row], |it| it.histogram.add(key, count, it.bounds.as_ref()));
            }
            Ok(())
        })?)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        count: usize,
    ) -> EngineResult<()> {
        self.groups.resize_with(count, Group::default);
        Ok(each_present(absent(states, None), groups.len(), |row| {
            understudy_values::checkpoint()?;
            let other: Group<K> = decode(states[0].as_binary_view().value(row))?;
            self.change(groups[row], |group| {
                (group.fraction, group.descending) = (other.fraction, other.descending);
                group.bounds = other.bounds;
                group.histogram.merge(other.histogram);
            });
            Ok(())
        })?)
    }

    fn state(&mut self, emit_to: EmitTo) -> EngineResult<Vec<ArrayRef>> {
        let needs_bounds = self.statistic == PercentileBounds;
        let lean = |it: Group<K>| Group { bounds: it.bounds.filter(|_| needs_bounds), ..it };
        let groups = self.take(emit_to)?.into_iter().map(lean);
        Ok(vec![encoded(groups.map(|group| group.fraction.is_some().then_some(group)))])
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> EngineResult<Vec<ArrayRef>> {
        let mut each_row = Groups::<K>::new(self.statistic, &self.data_type)?;
        let rows = arguments[0].len();
        each_row.update_batch(arguments, &Vec::from_iter(0..rows), filter, rows)?;
        each_row.state(EmitTo::All)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> EngineResult<ArrayRef> {
        let groups = self.take(emit_to)?;
        match self.statistic {
            Continuous => self.interpolated(&groups),
            Discrete | Approximate => {
                self.values(&groups, |group, share| group.at(group.ranks(share)?.0[0]).map(Some))
            }
            Mode => {
                self.values(&groups, |group, _| Ok(group.histogram.commonest(group.descending)))
            }
            PercentileBounds | ModeBounds => Ok(encoded(groups.iter().map(|it| self.bounds(it)))),
        }
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<Group<K>>() + self.heap_bytes
    }
}

/// Arrow puts a NaN whose sign bit is set before every number, and PostgreSQL puts all after.
fn with_one_nan(values: &ArrayRef) -> ArrayRef {
    macro_rules! normalized {
        ($arrow:ty, $float:ty) => {{
            let normalize = |it: $float| if it.is_nan() { <$float>::NAN } else { it };
            Arc::new(values.as_primitive::<$arrow>().unary::<_, $arrow>(normalize))
        }};
    }
    match values.data_type() {
        DataType::Float32 => normalized!(Float32Type, f32),
        DataType::Float64 => normalized!(Float64Type, f64),
        _ => values.clone(),
    }
}

fn encoded(values: impl Iterator<Item = Option<impl Serialize>>) -> ArrayRef {
    let encode = |value| postcard::to_stdvec(&value).expect("a vector takes any value");
    Arc::new(values.map(|value| value.map(encode)).collect::<BinaryViewArray>())
}

fn decode<'b, T: Deserialize<'b>>(bytes: &'b [u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| SqlError::internal(format!("a damaged histogram: {error}")))
}

/// An aggregation without keys. DataFusion wants an accumulator that is `Sync`, hence the mutex.
struct OneGroup {
    groups: std::sync::Mutex<Box<dyn GroupsAccumulator>>,
    /// The size that it reports. DataFusion reserves each growth and gives nothing back, so a
    /// histogram that is cut back again and again would seem to grow with its rows.
    most_bytes: AtomicUsize,
}

impl OneGroup {
    fn groups(&self) -> std::sync::MutexGuard<'_, Box<dyn GroupsAccumulator>> {
        self.groups.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Makes sure that the group exists, since it has a row even if it had no input.
    fn complete(&mut self) -> EngineResult<std::sync::MutexGuard<'_, Box<dyn GroupsAccumulator>>> {
        self.merge_batch(&[arrow::array::new_empty_array(&DataType::BinaryView)])?;
        Ok(self.groups())
    }
}

impl std::fmt::Debug for OneGroup {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("OneGroup")
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> EngineResult<()> {
        self.groups().update_batch(arguments, &vec![0; arguments[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> EngineResult<()> {
        self.groups().merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> EngineResult<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&self.complete()?.state(EmitTo::All)?[0], 0)?])
    }

    fn evaluate(&mut self) -> EngineResult<ScalarValue> {
        ScalarValue::try_from_array(&self.complete()?.evaluate(EmitTo::All)?, 0)
    }

    fn size(&self) -> usize {
        let bytes = self.groups().size();
        self.most_bytes.fetch_max(bytes, Relaxed).max(bytes)
    }
}
