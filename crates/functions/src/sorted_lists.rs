//! `array_agg` with `ORDER BY` or `DISTINCT`, for all of a grouping's groups at once.
//!
//! Rows are kept in columns as they come, each with its group's number, and are sorted only when
//! their group is emitted. A partial state is a list of values and a list for each key, unsorted.
//!
//! With `DISTINCT` the rows are the keys of a hash table, so a repeat is never copied. SQL then
//! allows no order but by the value, so the keys of the order are not kept.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, ListArray, UInt32Array, new_empty_array,
    new_null_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{SortOptions, concat, take};
use arrow::datatypes::{DataType, Field, Int32Type};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::AccumulatorArgs;
use datafusion_expr::{Accumulator, EmitTo, GroupsAccumulator};
use understudy_values::held_bytes;

use super::total::absent;
use super::{KeyTable, sorted_positions};

/// What a row takes while it is sorted.
const SORTING_BYTES: usize = 12;

#[derive(Debug, Default)]
pub struct SortedLists {
    /// Of the value, and then of each key.
    types: Vec<DataType>,
    order: Vec<SortOptions>,
    is_distinct: bool,
    batches: Vec<Vec<ArrayRef>>,
    group_of_row: Vec<i32>,
    groups: usize,
    bytes: usize,
    /// The pairs of a group and a value, in place of the batches.
    distinct: Option<KeyTable>,
}

/// Copies the texts too, so that the rows do not keep the larger buffers that they came from.
fn copied(columns: &[ArrayRef], rows: Vec<u32>) -> Result<Vec<ArrayRef>> {
    let rows = UInt32Array::from(rows);
    let own = |taken: ArrayRef| -> ArrayRef {
        match taken.data_type() {
            DataType::Utf8View => Arc::new(taken.as_string_view().gc()),
            DataType::BinaryView => Arc::new(taken.as_binary_view().gc()),
            _ => taken,
        }
    };
    columns
        .iter()
        .map(|column| {
            let taken = take(column, &rows, None)?;
            understudy_values::reserve(held_bytes(&taken))?;
            Ok(own(taken))
        })
        .collect()
}

impl SortedLists {
    pub fn new(call: &AccumulatorArgs, groups: usize) -> Result<SortedLists> {
        let keys = call.order_bys.iter().map(|key| key.expr.data_type(call.schema));
        let value = Ok(call.expr_fields[0].data_type().clone());
        let types = [value].into_iter().chain(keys).collect::<Result<_>>()?;
        let order = call.order_bys.iter().map(|key| key.options).collect();
        Ok(SortedLists { types, order, is_distinct: call.is_distinct, groups, ..Self::default() })
    }

    /// Keeps the given rows of the columns, each for the group that comes with it.
    fn keep(
        &mut self,
        columns: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<()> {
        let (rows, groups): (Vec<_>, Vec<_>) =
            rows.map(|(row, group)| (row as u32, group as i32)).unzip();
        if self.is_distinct {
            let values = take(&columns[0], &UInt32Array::from(rows), None)?;
            let table = match &mut self.distinct {
                Some(table) => table,
                none => none.insert(KeyTable::new(
                    [DataType::Int32, values.data_type().clone()].into_iter(),
                )?),
            };
            table.find(&[Arc::new(Int32Array::from(groups)), values])?;
            return Ok(());
        }
        let batch = copied(columns, rows)?;
        self.bytes += batch.iter().map(|column| held_bytes(column)).sum::<usize>();
        self.batches.push(batch);
        self.group_of_row.extend(groups);
        Ok(())
    }

    /// Removes all the rows, and gives them with their groups.
    fn drain(&mut self) -> Result<(Vec<ArrayRef>, Vec<i32>)> {
        if let Some(table) = self.distinct.take() {
            let pairs = table.into_keys()?;
            let keys = self.types[1..].iter().map(|it| new_null_array(it, pairs[1].len()));
            let groups = pairs[0].as_primitive::<Int32Type>().values().to_vec();
            return Ok(([pairs[1].clone()].into_iter().chain(keys).collect(), groups));
        }
        let batches = std::mem::take(&mut self.batches);
        let column = |(at, data_type): (usize, _)| match batches.is_empty() {
            true => Ok(new_empty_array(data_type)),
            false => concat(&Vec::from_iter(batches.iter().map(|batch| batch[at].as_ref()))),
        };
        let columns = self.types.iter().enumerate().map(column).collect::<Result<_, _>>()?;
        self.bytes = 0;
        Ok((columns, std::mem::take(&mut self.group_of_row)))
    }

    fn emit(&mut self, emit_to: EmitTo, is_final: bool) -> Result<Vec<ArrayRef>> {
        let count = if let EmitTo::First(count) = emit_to { count } else { self.groups };
        let (columns, groups) = self.drain()?;
        let all = groups.iter().map(|&group| group as usize).enumerate();
        self.keep(
            &columns,
            all.clone().filter_map(|(row, group)| Some((row, group.checked_sub(count)?))),
        )?;
        self.groups -= count;

        let (emitted, mut lengths) = (all.filter(|&(_, group)| group < count), vec![0; count]);
        emitted.clone().for_each(|(_, group)| lengths[group] += 1);
        let nulls = NullBuffer::from_iter(lengths.iter().map(|&length| length > 0));
        let offsets = OffsetBuffer::<i32>::from_lengths(lengths);
        let mut rows = vec![0; offsets[count] as usize];
        if is_final && !self.order.is_empty() {
            let keys = if self.is_distinct { &columns[..1] } else { &columns[1..] };
            let keys = keys.iter().cloned().zip(self.order.iter().copied());
            let by_group: ArrayRef = Arc::new(Int32Array::from(groups.clone()));
            let keys = [(by_group, SortOptions::default())].into_iter().chain(keys);
            rows = sorted_positions(groups.len() as u32, keys)?;
            rows.truncate(offsets[count] as usize);
        } else {
            let mut next = offsets.to_vec();
            for (row, group) in emitted {
                rows[next[group] as usize] = row as u32;
                next[group] += 1;
            }
        }
        let rows = UInt32Array::from(rows);
        let list = |column: &ArrayRef| -> Result<ArrayRef> {
            let field = Arc::new(Field::new_list_field(column.data_type().clone(), true));
            let values = take(column, &rows, None)?;
            Ok(Arc::new(ListArray::try_new(field, offsets.clone(), values, Some(nulls.clone()))?))
        };
        columns.iter().take(if is_final { 1 } else { columns.len() }).map(list).collect()
    }
}

impl GroupsAccumulator for SortedLists {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.groups = count;
        let (rows, rejected) = (groups.iter().copied().enumerate(), absent(&[], filter));
        self.keep(
            values,
            rows.filter(|&(row, _)| rejected.as_ref().is_none_or(|it| it.is_valid(row))),
        )
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups = count;
        let elements = |state: &ArrayRef| {
            let lists = state.as_list::<i32>();
            let [start, end] = [0, lists.len()].map(|row| lists.offsets()[row] as usize);
            lists.values().slice(start, end - start)
        };
        // A state that is null has no elements.
        let lengths = states[0].as_list::<i32>().offsets().lengths().zip(groups);
        let rows = lengths.flat_map(|(length, &group)| std::iter::repeat_n(group, length));
        self.keep(&Vec::from_iter(states.iter().map(elements)), rows.enumerate())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(self.emit(emit_to, true)?.remove(0))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.emit(emit_to, false)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let mut each = SortedLists { types: self.types.clone(), ..Self::default() };
        let groups = Vec::from_iter(0..values[0].len());
        GroupsAccumulator::update_batch(&mut each, values, &groups, filter, groups.len())?;
        each.emit(EmitTo::All, false)
    }

    /// Emitting the rows makes a copy of them.
    fn size(&self) -> usize {
        let of_table = self.distinct.as_ref().map_or(0, KeyTable::memory_bytes);
        2 * (self.bytes + SORTING_BYTES * self.group_of_row.len()) + of_table
    }
}

/// For one group. No window has an ordered aggregate, so it is evaluated only once.
impl Accumulator for SortedLists {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.emit(EmitTo::All, true)?[0], 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.emit(EmitTo::All, false)?.iter().map(|it| ScalarValue::try_from_array(it, 0)).collect()
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
