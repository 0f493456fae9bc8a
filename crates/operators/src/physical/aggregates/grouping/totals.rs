//! The state of one aggregate function, for every group.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Int64Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::Count;
use datafusion::functions_aggregate::min_max::{Max, Min};
use datafusion::functions_aggregate::sum::Sum;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::expressions::{CaseExpr, Column, Literal};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, AggregateMode};
use datafusion::physical_plan::udaf::AggregateFunctionExpr;
use understudy_dispatch::{Failure, is_frugal};
use understudy_functions::{GATHER, OrderStatistic};
use understudy_host::miniature::Shortcut;
use understudy_rows::{ColumnType, Value, array_of, value_at};
use understudy_storage::{Chosen, Codes, Extremes, Narrow, Zone};
use understudy_values::decimal::within_38_digits;
use understudy_values::{SqlError, SqlType, held_bytes, reserve};

use super::sums;
use super::tally::Summand;
use crate::physical::reading::best::scanned_as;
use crate::physical::reading::numerics::as_summand;
use crate::physical::reading::ranking::{Ranking, is_ranked};
use crate::physical::reading::rows::{Rows, Values};
use crate::physical::reading::steps::scan_of_blocks;
use crate::physical::{Expression, Operation, Scan};

#[derive(Clone, Debug)]
pub(super) struct Function {
    kind: Kind,
    call: Arc<AggregateFunctionExpr>,
    arguments: Vec<Expression>,
    filter: Option<Expression>,
    pub state: Vec<FieldRef>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    CountOfRows,
    /// With the position of its argument in the scan's projection, if it is a stored column.
    Count(Option<usize>),
    /// Of integers or decimals.
    Sum,
    SumOfCounts,
    /// The least or the greatest of a stored column, over all the rows.
    Extreme {
        column: usize,
        column_type: ColumnType,
        is_greatest: bool,
    },
    /// It is left to its own accumulator.
    Other,
    /// Likewise, but its arguments are partial states.
    Merge,
}

impl Function {
    /// The function as it takes rows, if its state is a few values however many rows there are, or
    /// if a frugal attempt is to complete its groups.
    pub fn of(aggregate: &AggregateExec, nth: usize) -> Option<Function> {
        let (call, filter) = (&aggregate.aggr_expr()[nth], aggregate.filter_expr()[nth].clone());
        let (own, input) = (call.fun().inner(), aggregate.input());
        let (keys, mut arguments) = (aggregate.group_expr().expr().len(), call.expressions());
        let gathers = *call.fun() == **GATHER || OrderStatistic::of(call.fun()).is_some();
        if gathers {
            // DataFusion spills in sorted runs, and needs room for a large group in each of them.
            let suits = is_frugal()
                && *aggregate.mode() != AggregateMode::Partial
                && call.groups_accumulator_supported();
            arguments.extend(call.order_bys().iter().map(|key| key.expr.clone()));
            let (kind, state) = (Kind::Other, call.state_fields().ok()?);
            return suits.then(|| Function { kind, call: call.clone(), arguments, filter, state });
        } else if call.is_distinct() || !call.order_bys().is_empty() {
            return None;
        }
        let counts = own.is::<Count>() && arguments.len() == 1;
        let sums = own.is::<Sum>()
            && matches!(call.field().data_type(), DataType::Int64 | DataType::Decimal128(..));
        let first = arguments.first()?;
        let stored = || {
            (aggregate.mode().input_mode() == AggregateInputMode::Raw).then_some(())?;
            let scan = Scan::of(scan_of_blocks(input)?)?;
            let column = scanned_as(input, first.downcast_ref::<Column>()?.index())?;
            Some((column, scan.table.columns[scan.projection[column]].column_type))
        };
        let kind = if sums {
            Kind::Sum
        } else if counts {
            match first.downcast_ref::<Literal>() {
                Some(constant) if !constant.value().is_null() => Kind::CountOfRows,
                _ => Kind::Count(stored().map(|(column, _)| column)),
            }
        } else if (own.is::<Min>() || own.is::<Max>())
            && keys == 0
            && filter.is_none()
            && let Some((column, column_type)) = stored().filter(|it| is_ranked(&it.1.arrow()))
        {
            Kind::Extreme { column, column_type, is_greatest: own.is::<Max>() }
        } else {
            Kind::Other
        };
        if call.fun().name() == "exact_sum" {
            arguments[0] = as_summand(&arguments[0]);
        }
        let state = call.state_fields().ok()?;
        let is_small = state.iter().all(|it| !it.data_type().is_nested())
            && (!matches!(kind, Kind::Other) || call.groups_accumulator_supported());
        is_small.then(|| Function { kind, call: call.clone(), arguments, filter, state })
    }

    /// The same functions as they take partial states, which follow so many keys.
    pub fn merging(functions: &[Function], keys: usize) -> Vec<Function> {
        let mut columns = (keys..).map(|it| Arc::new(Column::new("", it)) as Expression);
        let merging = |function: &Function| {
            let kind = match function.kind {
                Kind::CountOfRows | Kind::Count(_) | Kind::SumOfCounts => Kind::SumOfCounts,
                Kind::Sum => Kind::Sum,
                Kind::Extreme { .. } | Kind::Other | Kind::Merge => Kind::Merge,
            };
            let arguments = columns.by_ref().take(function.state.len()).collect();
            Function { kind, arguments, filter: None, ..function.clone() }
        };
        functions.iter().map(merging).collect()
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Expression> {
        self.arguments.iter().chain(&self.filter)
    }

    /// Whether it is a sum or a count that takes every row, as far as their zone tells.
    pub fn may_be_tallied(&self, zone: Option<&Zone<'_>>) -> bool {
        self.filter.is_none() && (matches!(self.kind, Kind::Sum) || counts_all(self, zone))
    }

    /// What it adds for each row, unless some is null or wide. It must be one that may be tallied.
    pub fn summand(&self, rows: &Rows) -> Result<Option<Summand>> {
        let Kind::Sum = self.kind else { return Ok(Some(Summand::Constant(1))) };
        let argument = rows.without_groups(&self.arguments[0]);
        if let Some(&ScalarValue::Int64(value)) = argument.downcast_ref().map(Literal::value) {
            return Ok(value.map(Summand::Constant));
        }
        let narrow = match rows.evaluate_as_number(argument)? {
            Values::Narrow(narrow) => Some(narrow),
            other => Narrow::of(&other.into_array()?),
        };
        let has_no_nulls = |it: &Narrow| it.nulls.iter().all(|nulls| nulls.null_count() == 0);
        Ok(narrow.filter(has_no_nulls).map(Summand::Each))
    }

    /// The order in which it would soonest meet its result, if it is an extreme.
    pub fn ranking(&self) -> Option<Ranking> {
        let Kind::Extreme { column, is_greatest, .. } = self.kind else { return None };
        let options = SortOptions { descending: is_greatest, nulls_first: false };
        Some(Ranking { keys: vec![(column, options)], is_complete: true })
    }

    /// For an extreme, that of some of a zone's `rows` if it is beyond `best`. The outer `None`
    /// means that they must be read.
    fn beyond<'z>(
        &self,
        best: &Value,
        zone: &'z Zone<'_>,
        rows: &dyn Fn() -> Option<usize>,
    ) -> Option<Option<&'z Value>> {
        let Kind::Extreme { column, is_greatest, .. } = self.kind else { return None };
        let bound = zone.extent(column)?.bounds.map(|it| if is_greatest { it.1 } else { it.0 });
        if !bound.is_some_and(|bound| self.prefers(bound, best)) {
            return Some(None);
        }
        let Extremes { least, greatest } = zone.extremes(column, rows()?)?;
        Some(Some(if is_greatest { greatest } else { least }))
    }

    fn prefers(&self, value: &Value, best: &Value) -> bool {
        let is_greatest = matches!(self.kind, Kind::Extreme { is_greatest: true, .. });
        let is_beyond = if is_greatest { value > best } else { value < best };
        !value.is_null() && (best.is_null() || is_beyond)
    }
}

pub(super) enum Total {
    /// `None` for as long as it has counted every row.
    Count(Option<Vec<i64>>),
    Sum {
        totals: Vec<i128>,
        /// Which groups have had a value. `None` for as long as every row has had one.
        valid: Option<Vec<bool>>,
    },
    SumOfCounts(Vec<i64>),
    Extreme(ColumnType, Value),
    OfAll(Box<dyn Accumulator>),
    OfEach(Box<dyn GroupsAccumulator>),
}

impl Total {
    pub fn new(function: &Function, has_keys: bool) -> Result<Total> {
        Ok(match function.kind {
            Kind::CountOfRows | Kind::Count(_) => Total::Count(None),
            Kind::Sum => Total::Sum { totals: Vec::new(), valid: None },
            Kind::Extreme { column_type, .. } => Total::Extreme(column_type, Value::Null),
            Kind::SumOfCounts => Total::SumOfCounts(Vec::new()),
            _ if !has_keys => Total::OfAll(function.call.create_accumulator()?),
            _ => Total::OfEach(function.call.create_groups_accumulator()?),
        })
    }

    /// Adds rows whose groups are `ids`, of `groups` in all. `counted` is how many rows each group
    /// had before them.
    pub fn add(
        &mut self,
        function: &Function,
        all: &Rows,
        ids: &Codes,
        groups: usize,
        counted: &[i64],
    ) -> Result<()> {
        let (mut rows, mut ids) = (Cow::Borrowed(all), Cow::Borrowed(ids));
        if let Some(passing) = function.filter.as_ref().map(|it| all.passing(it)).transpose()? {
            rows.to_mut().retain(&passing);
            ids = Cow::Owned(ids.narrowed(&passing));
        }
        let arrays = || -> Result<Vec<_>> {
            let values = |it: &Expression| match it.is::<CaseExpr>() {
                true => rows.evaluate_as_number(it),
                false => rows.evaluate(it),
            };
            let arrays = function.arguments.iter().map(|it| values(it)?.into_array());
            let arrays = arrays.collect::<Result<Vec<_>>>()?;
            // An accumulator may copy them.
            reserve(arrays.iter().map(|array| held_bytes(array)).sum())?;
            Ok(arrays)
        };
        let merges = matches!(function.kind, Kind::Merge);
        let (zone, is_empty) = (rows.zone(), rows.len() == 0);
        match self {
            Total::Count(own) => {
                if !is_empty
                    && !counts_all(function, zone.as_ref())
                    && let Some(valid) = arrays()?[0].logical_nulls()
                {
                    ids = Cow::Owned(ids.narrowed(&Chosen::masked(0, valid.into_inner())));
                }
                if own.is_some() || ids.rows() < all.len() {
                    sums::count(own.get_or_insert_with(|| counted.to_vec()), &ids, groups);
                }
            }
            Total::Sum { totals, valid } => {
                let earlier = totals.len();
                totals.resize(groups, 0);
                if !is_empty {
                    add_up(totals, &mut ids, &function.arguments[0], &rows)?;
                }
                if valid.is_some() || ids.rows() < all.len() {
                    let valid = valid.get_or_insert_with(|| vec![true; earlier]);
                    valid.resize(groups, false);
                    ids.codes.iter().for_each(|&id| valid[id as usize] = true);
                }
            }
            Total::SumOfCounts(counts) => {
                counts.resize(groups, 0);
                sums::add_counts(counts, &ids, arrays()?[0].as_primitive())?;
            }
            Total::Extreme(_, best) => {
                let count = || Some(rows.len());
                let value = match zone.as_ref().and_then(|it| function.beyond(best, it, &count)) {
                    Some(None) => return Ok(()),
                    Some(Some(end)) => end.clone(),
                    None => {
                        let mut extreme = function.call.create_accumulator()?;
                        extreme.update_batch(&arrays()?)?;
                        value_at(&extreme.evaluate()?.to_array()?, 0).map_err(Failure::internal)?
                    }
                };
                if function.prefers(&value, best) {
                    *best = value;
                }
            }
            Total::OfAll(_) if is_empty => {}
            Total::OfAll(accumulator) if merges => accumulator.merge_batch(&arrays()?)?,
            Total::OfAll(accumulator) => accumulator.update_batch(&arrays()?)?,
            Total::OfEach(accumulator) => {
                let ids = Vec::from_iter(ids.of_each_row().iter().map(|&id| id as usize));
                if merges {
                    return accumulator.merge_batch(&arrays()?, &ids, groups);
                }
                // With no filter, an accumulator takes every new group to have one of these rows.
                let all = |_| BooleanArray::new(BooleanBuffer::new_set(ids.len()), None);
                let filter = function.filter.as_ref().map(all);
                accumulator.update_batch(&arrays()?, &ids, filter.as_ref(), groups)?;
            }
        }
        Ok(())
    }

    /// Adds the counts and sums of a tally, whose combinations are of the groups `ids`.
    pub fn add_tallied(&mut self, ids: &[u32], groups: usize, counts: &[i64], sums: &[i128]) {
        match self {
            Total::Count(None) => {}
            Total::Count(Some(own)) => sums::add_each(own, groups, ids, counts),
            Total::Sum { totals, valid } => {
                sums::add_each(totals, groups, ids, sums);
                if let Some(valid) = valid {
                    valid.resize(groups, false);
                    ids.iter().for_each(|&id| valid[id as usize] = true);
                }
            }
            _ => unreachable!("only counts and sums are tallied"),
        }
    }

    /// Whether a zone that gives so many `rows` of the one group can be added without reading it.
    pub fn can_settle(
        &self,
        function: &Function,
        zone: &Zone<'_>,
        rows: &dyn Fn() -> Option<usize>,
    ) -> bool {
        match self {
            Total::Count(_) => {
                function.filter.is_none() && counts_all(function, Some(zone)) && rows().is_some()
            }
            Total::Extreme(_, best) => function.beyond(best, zone, rows).is_some(),
            _ => false,
        }
    }

    pub fn settle(
        &mut self,
        function: &Function,
        zone: &Zone<'_>,
        rows: &dyn Fn() -> Option<usize>,
    ) {
        Shortcut::ZoneMapAsAnswer.note();
        match self {
            Total::Count(Some(own)) => sums::count_one_group(own, rows().unwrap_or(0)),
            Total::Extreme(_, best) => {
                if let Some(end) = function.beyond(best, zone, rows).flatten() {
                    *best = end.clone();
                }
            }
            _ => {}
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Total::Count(own) => own.as_deref().map_or(0, size_of_val),
            Total::Sum { totals, .. } => totals.capacity() * (size_of::<i128>() + 1),
            Total::SumOfCounts(counts) => counts.capacity() * size_of::<i64>(),
            Total::Extreme(_, best) => best.heap_bytes(),
            Total::OfAll(accumulator) => accumulator.size(),
            Total::OfEach(accumulator) => accumulator.size(),
        }
    }

    /// Its result, or its partial state. `data_type` is that of the first column, and `counted` is
    /// how many rows each group has.
    pub fn finish(
        self,
        is_final: bool,
        data_type: &DataType,
        groups: usize,
        counted: &[i64],
    ) -> Result<Vec<ArrayRef>> {
        Ok(match self {
            Total::Count(own) => {
                let mut counts = own.unwrap_or_else(|| counted.to_vec());
                counts.resize(groups, 0);
                vec![Arc::new(Int64Array::from(counts))]
            }
            Total::SumOfCounts(mut counts) => {
                counts.resize(groups, 0);
                vec![Arc::new(Int64Array::from(counts))]
            }
            // The one group of an aggregate without keys may have had no rows.
            Total::Sum { totals, .. } if totals.is_empty() => {
                vec![sums_as(data_type, vec![0; groups], Some(NullBuffer::new_null(groups)))?]
            }
            Total::Sum { totals, valid } => {
                vec![sums_as(data_type, totals, valid.map(Into::into))?]
            }
            Total::Extreme(of, best) => vec![array_of(of, [&best]).map_err(Failure::internal)?],
            Total::OfAll(mut it) if is_final => vec![it.evaluate()?.to_array()?],
            Total::OfEach(mut it) if is_final => vec![it.evaluate(EmitTo::All)?],
            Total::OfAll(mut accumulator) => {
                accumulator.state()?.iter().map(|it| it.to_array()).collect::<Result<_>>()?
            }
            Total::OfEach(mut accumulator) => accumulator.state(EmitTo::All)?,
        })
    }
}

/// Whether a count's argument is known not to be null.
fn counts_all(function: &Function, zone: Option<&Zone<'_>>) -> bool {
    match (function.kind, zone) {
        (Kind::Count(Some(column)), Some(it)) => it.extent(column).is_some_and(|it| !it.has_nulls),
        (kind, _) => matches!(kind, Kind::CountOfRows),
    }
}

/// Leaves `ids` with those of the rows that had a value.
fn add_up(
    totals: &mut [i128],
    ids: &mut Cow<'_, Codes>,
    argument: &Expression,
    rows: &Rows,
) -> Result<()> {
    if rows.add_up(argument, ids, totals)? {
        return Ok(());
    }
    let (nulls, mut values) = match rows.evaluate_as_number(argument)? {
        Values::Narrow(narrow) => (narrow.nulls.clone(), Values::Narrow(narrow)),
        other => other.into_array().map(|array| (array.logical_nulls(), Values::Array(array)))?,
    };
    if let Some(valid) = nulls.filter(|nulls| nulls.null_count() > 0) {
        let valid = Chosen::masked(0, valid.into_inner());
        (*ids, values) = (Cow::Owned(ids.narrowed(&valid)), values.narrowed(&valid));
    }
    if let Values::Narrow(narrow) = &values {
        sums::add_narrow(totals, ids, narrow);
        return Ok(());
    }
    let array = values.into_array()?;
    match array.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => sums::add_wide(totals, ids, decimals.values())?,
        None => sums::add_narrow(totals, ids, &Narrow::of(&array).expect("they are integers")),
    }
    Ok(())
}

fn sums_as(data_type: &DataType, totals: Vec<i128>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    if *data_type == DataType::Int64 {
        let totals =
            totals.iter().map(|&total| i64::try_from(total)).collect::<Result<Vec<_>, _>>();
        let totals = totals.map_err(|_| SqlError::out_of_range(SqlType::Int8))?;
        return Ok(Arc::new(Int64Array::new(totals.into(), nulls)));
    }
    totals.iter().try_for_each(|&total| within_38_digits(Some(total)).map(drop))?;
    Ok(Arc::new(Decimal128Array::new(totals.into(), nulls).with_data_type(data_type.clone())))
}
