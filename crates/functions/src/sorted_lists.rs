//! `array_agg` with `ORDER BY` or `DISTINCT`, for all of a grouping's groups at once.
//!
//! Rows are kept in columns as they come, each with its group's number, and are sorted only when
//! their group is emitted. A partial state is a list of values and a list for each key, unsorted.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, ListArray, UInt32Array,
    new_empty_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{SortOptions, concat, take};
use arrow::datatypes::{DataType, Field};
use arrow::row::{RowConverter, SortField};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::AccumulatorArgs;
use datafusion_expr::{Accumulator, EmitTo, GroupsAccumulator};
use understudy_values::error::checkpoint_or_unwind;
use understudy_values::{SqlError, held_bytes};

use super::row_format::encoded_rows;
use super::total::absent;

/// Repeats are dropped whenever the rows have doubled, and take at least this much.
const MIN_DEDUPLICATED_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub struct SortedLists {
    /// Of the value, and then of each key.
    types: Vec<DataType>,
    order: Vec<SortOptions>,
    is_distinct: bool,
    batches: Vec<Vec<ArrayRef>>,
    group_of_row: Vec<u32>,
    groups: usize,
    bytes: usize,
    deduplicated_bytes: usize,
    known: KnownTexts,
}

/// The first texts that were kept, each followed by its group's number. A repeat of one of these is
/// dropped before it is copied. Any other repeat is found later.
#[derive(Debug, Default)]
struct KnownTexts {
    entries: foldhash::HashSet<Box<[u8]>>,
    bytes: usize,
    sought: Vec<u8>,
}

impl KnownTexts {
    const MAX_BYTES: usize = 2 << 20;
    const MAX_TEXT_BYTES: usize = 1 << 10;
    const BYTES_PER_ENTRY: usize = 48;

    fn is_repeat(&mut self, text: &[u8], group: usize) -> bool {
        if text.len() > Self::MAX_TEXT_BYTES {
            return false;
        }
        text.clone_into(&mut self.sought);
        self.sought.extend_from_slice(&group.to_le_bytes());
        let is_repeat = self.entries.contains(&self.sought[..]);
        if !is_repeat && self.bytes < Self::MAX_BYTES {
            self.bytes += text.len() + Self::BYTES_PER_ENTRY;
            self.entries.insert(self.sought[..].into());
        }
        is_repeat
    }
}

/// The bytes of a column whose values are equal just if those are.
fn as_bytes(column: &ArrayRef) -> Option<BinaryViewArray> {
    let texts = column.as_string_view_opt().map(|texts| texts.clone().to_binary_view());
    texts.or_else(|| column.as_binary_view_opt().cloned())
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

fn encoded(columns: &[ArrayRef], order: &[SortOptions]) -> Result<BinaryViewArray> {
    let fields = columns
        .iter()
        .zip(order)
        .map(|(it, &order)| SortField::new_with_options(it.data_type().clone(), order));
    Ok(encoded_rows(&RowConverter::new(fields.collect())?, columns)?)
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
            rows.map(|(row, group)| (row as u32, group as u32)).unzip();
        let batch = copied(columns, rows)?;
        self.bytes += batch.iter().map(|column| held_bytes(column)).sum::<usize>();
        self.batches.push(batch);
        self.group_of_row.extend(groups);
        Ok(())
    }

    /// Keeps rows that have just come.
    fn take_in(
        &mut self,
        columns: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<()> {
        let texts = as_bytes(&columns[0]).filter(|_| self.is_distinct);
        let mut known = std::mem::take(&mut self.known);
        let may_be_new = |&(row, group): &(usize, usize)| {
            texts
                .as_ref()
                .is_none_or(|it| it.is_null(row) || !known.is_repeat(it.value(row), group))
        };
        self.keep(columns, rows.filter(may_be_new))?;
        self.known = known;
        self.deduplicate_past(MIN_DEDUPLICATED_BYTES.max(2 * self.deduplicated_bytes))
    }

    /// Removes all the rows, and gives them with their groups.
    fn drain(&mut self) -> Result<(Vec<ArrayRef>, Vec<u32>)> {
        let batches = std::mem::take(&mut self.batches);
        let column = |(at, data_type): (usize, _)| match batches.is_empty() {
            true => Ok(new_empty_array(data_type)),
            false => concat(&Vec::from_iter(batches.iter().map(|batch| batch[at].as_ref()))),
        };
        let columns = self.types.iter().enumerate().map(column).collect::<Result<_, _>>()?;
        (self.bytes, self.deduplicated_bytes) = (0, 0);
        Ok((columns, std::mem::take(&mut self.group_of_row)))
    }

    fn deduplicate_past(&mut self, bytes: usize) -> Result<()> {
        if self.is_distinct && self.bytes >= bytes {
            let (columns, groups) = self.drain()?;
            let encode = || encoded(&columns[..1], &[SortOptions::default()]);
            let values = as_bytes(&columns[0]).map_or_else(encode, Ok)?;
            let value = |row| values.is_valid(row).then(|| values.value(row));
            let mut seen = foldhash::HashSet::default();
            let rows = groups.iter().map(|&group| group as usize).enumerate();
            self.keep(&columns, rows.filter(|&(row, group)| seen.insert((group, value(row)))))?;
            self.deduplicated_bytes = self.bytes;
        }
        Ok(())
    }

    fn emit(&mut self, emit_to: EmitTo, is_final: bool) -> Result<Vec<ArrayRef>> {
        // The groups that stay get other numbers.
        self.known = KnownTexts::default();
        self.deduplicate_past(0)?;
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
        let (mut rows, mut next) = (vec![0; offsets[count] as usize], offsets.to_vec());
        for (row, group) in emitted {
            rows[next[group] as usize] = row as u32;
            next[group] += 1;
        }
        if is_final && !self.order.is_empty() {
            let (keys, mut comparisons) = (encoded(&columns[1..], &self.order)?, 0_u16);
            let mut compare = |left: &u32, right: &u32| {
                comparisons = comparisons.wrapping_add(1);
                if comparisons == 0 {
                    checkpoint_or_unwind();
                }
                keys.value(*left as usize).cmp(keys.value(*right as usize))
            };
            let sort =
                |ends: &[i32]| rows[ends[0] as usize..ends[1] as usize].sort_by(&mut compare);
            understudy_budget::catch_stop(|| offsets.windows(2).for_each(sort))
                .map_err(SqlError::from)?;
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
        self.take_in(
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
        self.take_in(&Vec::from_iter(states.iter().map(elements)), rows.enumerate())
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
        2 * (self.bytes + size_of_val(&self.group_of_row[..]))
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
