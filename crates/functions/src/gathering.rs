//! DataFusion's `array_agg`, made to own up to its memory.
//!
//! It counts 16 bytes for a text of any length, so a `string_agg` could grow without the pool's
//! knowing. As a window function it is counted by nobody, and gives every row a copy of its frame.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion_common::{Result, ScalarValue, resources_err};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::utils::AggregateOrderSensitivity;
use datafusion_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
};
use datafusion_functions_aggregate::array_agg::ArrayAgg;
use understudy_budget::free_memory_bytes;
use understudy_values::{VIEW_BYTES, held_bytes};

use super::copies::fit_to_keep;
use super::list_pieces::{Pieces, with_turn};
use super::sorted_lists::SortedLists;

pub static GATHER: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Gather::function(false));
pub static GATHER_FRAME: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Gather::function(true));

/// For the arrays of all the rows that share a frame.
const MAX_FRAME_COPIES_BYTES: usize = 512 << 20;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Gather {
    inner: ArrayAgg,
    is_window: bool,
}

impl Gather {
    fn function(is_window: bool) -> Arc<AggregateUDF> {
        Arc::new(AggregateUDF::new_from_impl(Gather { inner: ArrayAgg::default(), is_window }))
    }
}

impl AggregateUDFImpl for Gather {
    fn name(&self) -> &str {
        if self.is_window { "gather_frame" } else { "gather" }
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(types)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if !arguments.is_distinct && arguments.ordering_fields.is_empty() {
            let turn = Field::new(format!("{}[turn]", arguments.name), DataType::UInt32, true);
            return Ok([self.inner.state_fields(arguments)?, vec![Arc::new(turn)]].concat());
        }
        let list = |(position, field): (usize, &FieldRef)| {
            let lists = DataType::new_list(field.data_type().clone(), true);
            Arc::new(Field::new(format!("{}[{position}]", arguments.name), lists, true))
        };
        let columns = arguments.input_fields[..1].iter().chain(arguments.ordering_fields);
        Ok(columns.enumerate().map(list).collect())
    }

    /// It is given its keys, and needs no sort beneath it.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        _: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if is_sorted(&arguments) {
            return Ok(Box::new(SortedLists::new(&arguments, 1)?));
        }
        let inner = self.inner.accumulator(arguments)?;
        Ok(Box::new(OneGroup { inner, is_window: self.is_window, rows: 0, bytes: 0 }))
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        is_sorted(&arguments) || self.inner.groups_accumulator_supported(arguments)
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        if is_sorted(&arguments) {
            return Ok(Box::new(SortedLists::new(&arguments, 0)?));
        }
        let element_bytes =
            arguments.expr_fields[0].data_type().primitive_width().unwrap_or(VIEW_BYTES);
        let inner = self.inner.create_groups_accumulator(arguments)?;
        let (pieces, turn, groups, bytes, elements) = Default::default();
        Ok(Box::new(Groups { inner, pieces, turn, groups, bytes, elements, element_bytes }))
    }
}

fn is_sorted(arguments: &AccumulatorArgs) -> bool {
    arguments.is_distinct || !arguments.order_bys.is_empty()
}

#[derive(Debug)]
struct OneGroup {
    inner: Box<dyn Accumulator>,
    is_window: bool,
    rows: usize,
    bytes: usize,
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.rows += values[0].len();
        self.bytes += held_bytes(&values[0]);
        // A window keeps its rows anyway.
        let kept = if self.is_window { values[0].clone() } else { fit_to_keep(&values[0])? };
        self.inner.update_batch(&[kept])
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.rows = self.rows.saturating_sub(values[0].len());
        self.bytes = self.bytes.saturating_sub(held_bytes(&values[0]));
        self.inner.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.bytes += held_bytes(&states[0]);
        self.inner.merge_batch(&[fit_to_keep(&states[0])?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.is_window && self.rows.saturating_mul(self.bytes) > MAX_FRAME_COPIES_BYTES {
            return resources_err!(
                "a frame of {} rows is too large to gather for each of them",
                self.rows
            );
        }
        self.inner.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok([self.inner.state()?, vec![0_u32.into()]].concat())
    }

    /// The inner count is of the views, and stands here for the copy that is made of them at the
    /// end.
    fn size(&self) -> usize {
        self.inner.size() + self.bytes
    }
}

struct Groups {
    inner: Box<dyn GroupsAccumulator>,
    /// The states that it was given. `inner` gets them when their groups are complete.
    pieces: Pieces,
    turn: u32,
    groups: usize,
    bytes: usize,
    elements: usize,
    element_bytes: usize,
}

fn elements_of(lists: &ArrayRef) -> usize {
    let offsets = lists.as_list::<i32>().offsets();
    (offsets[lists.len()] - offsets[0]) as usize
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        (self.groups, self.bytes) = (count, self.bytes + held_bytes(&values[0]));
        self.elements += filter.map_or(groups.len(), BooleanArray::true_count);
        self.inner.update_batch(&[fit_to_keep(&values[0])?], groups, filter, count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        (self.groups, self.bytes) = (count, self.bytes + held_bytes(&states[0]));
        self.elements += elements_of(&states[0]);
        self.pieces.add(&[fit_to_keep(&states[0])?, states[1].clone()], groups)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let count = if let EmitTo::First(count) = emit_to { count } else { self.groups };
        for piece in self.pieces.take_first(count)? {
            self.inner.merge_batch(&[piece.lists], &piece.groups, self.groups)?;
        }
        // DataFusion lists the place of every element, and then copies them all. That memory is
        // soon freed, and a spill needs it too, so it is refused only if the node does not have it.
        let needed = self.elements * (size_of::<(usize, usize)>() + self.element_bytes);
        if needed > free_memory_bytes() {
            understudy_values::reserve(needed)?;
        }
        let emitted = self.inner.evaluate(emit_to)?;
        self.elements = self.elements.saturating_sub(elements_of(&emitted));
        self.groups = self.groups.saturating_sub(emitted.len());
        self.bytes =
            if self.groups == 0 { 0 } else { self.bytes.saturating_sub(held_bytes(&emitted)) };
        Ok(emitted)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let turn = self.turn;
        self.turn += 1;
        Ok(with_turn(self.evaluate(emit_to)?, turn))
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        // Rows pass ungrouped only after all the groups have been given up.
        Ok(with_turn(self.inner.convert_to_state(values, filter)?.remove(0), u32::MAX))
    }

    fn size(&self) -> usize {
        // The elements that wait are counted as `inner` will count them.
        let waiting = if self.pieces.lists() == 0 { 0 } else { self.elements };
        let of_pieces = self.pieces.lists() * size_of::<(usize, i32)>()
            + waiting * (size_of::<(u32, u32)>() + self.element_bytes);
        self.inner.size() + self.bytes + of_pieces
    }
}
