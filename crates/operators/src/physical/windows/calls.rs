//! The window functions that are not aggregates, and what each call needs of its window.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, Float64Array, UInt32Builder, UInt64Array, new_null_array,
};
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::WindowUDFExpr;
use understudy_functions::{
    Arguments, Exclusion, FramePart, OverFrames, aggregate_behind, over_frames,
};
use understudy_values::{Result, checkpoint, held_bytes, reserve};

use super::framing::Bound;
use super::places::{Place, Places};
use crate::physical::Expression;
use crate::physical::bounds::repetition::widest_value;

pub(super) struct Call {
    pub function: Function,
    pub arguments: Vec<Expression>,
    /// The rows that must have come before a row is answered.
    pub bounds: [Bound; 2],
    exclusion: Option<Exclusion>,
}

pub(super) enum Function {
    OfPlace(Ranking),
    OfFrame(Box<dyn OverFrames>),
}

impl Call {
    /// The binder gives no call `FILTER`, `DISTINCT` or `IGNORE NULLS`, and none is ever reversed.
    pub fn of(call: &dyn WindowExpr, input: &Schema) -> Option<Call> {
        let frame = || Bound::both(call.get_window_frame(), call.order_by(), input);
        let (any, result) = (call.as_any(), call.field().ok()?.data_type().clone());
        let folding = |aggregate: &AggregateUDF, arguments, exclusion| {
            let bounds = frame()?;
            let function = over_frames(aggregate, &result, bounds[0] != Bound::Unbounded)?;
            Some(Call { function: Function::OfFrame(function), arguments, bounds, exclusion })
        };
        let Some(standard) = any.downcast_ref::<StandardWindowExpr>() else {
            let plain = any.downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
            let sliding = any.downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr);
            let aggregate = plain.or(sliding)?;
            return folding(aggregate.fun(), aggregate.expressions(), None);
        };
        let own = standard.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>()?;
        if let Some(aggregate) = aggregate_behind(own.fun()) {
            let (number, arguments) = own.args().split_first()?;
            let &ScalarValue::UInt8(number) = number.downcast_ref::<Literal>()?.value() else {
                return None;
            };
            return folding(aggregate, arguments.to_vec(), Some(Exclusion::numbered(number?)?));
        }
        let count = |given: &[Expression]| match given {
            [] => Some(1),
            [count] => {
                let count = i64::try_from(count.downcast_ref::<Literal>()?.value().clone());
                i32::try_from(count.ok()?).ok().map(|count| count as isize)
            }
            _ => None,
        };
        let positive = |given| usize::try_from(count(given)?).ok().filter(|&count| count > 0);
        let ranking = |ranking, bound| {
            let function = Function::OfPlace(ranking);
            Some(Call { function, arguments: Vec::new(), bounds: [bound; 2], exclusion: None })
        };
        let picking = |value: &Expression, nth, bounds: [Bound; 2]| {
            let stays = bounds[0] == Bound::Unbounded;
            let function = Function::OfFrame(Box::new(Pick::new(nth, stays, result.clone())));
            Some(Call { function, arguments: vec![value.clone()], bounds, exclusion: None })
                .filter(|_| value.data_type(input).is_ok_and(|it| it == result))
        };
        match (own.fun().name(), own.args()) {
            ("row_number", []) => ranking(Ranking::RowNumber, Bound::Rows(0)),
            ("rank", []) => ranking(Ranking::Rank, Bound::Rows(0)),
            ("dense_rank", []) => ranking(Ranking::DenseRank, Bound::Rows(0)),
            ("percent_rank", []) => ranking(Ranking::PercentRank, Bound::Unbounded),
            ("cume_dist", []) => ranking(Ranking::Cumulative, Bound::Unbounded),
            ("ntile", tiles) => ranking(Ranking::Tile(positive(tiles)?), Bound::Unbounded),
            ("lag", [value, by @ ..]) => picking(value, Some(0), [Bound::Rows(-count(by)?); 2]),
            ("lead", [value, by @ ..]) => picking(value, Some(0), [Bound::Rows(count(by)?); 2]),
            ("first_value" | "nth_value", [value, nth @ ..]) => {
                picking(value, Some(positive(nth)? - 1), frame()?)
            }
            ("last_value", [value]) => picking(value, None, frame()?),
            _ => None,
        }
    }

    pub fn asks_about_peers(&self) -> bool {
        match self.function {
            Function::OfPlace(ranking) => !matches!(ranking, Ranking::RowNumber | Ranking::Tile(_)),
            Function::OfFrame(_) => {
                self.bounds.iter().any(|it| matches!(it, Bound::Groups(_)))
                    || self.exclusion.is_some_and(|it| it != Exclusion::CurrentRow)
            }
        }
    }

    /// Which of the [parts](Exclusion::parts) of its frames can have rows. It reads its arguments
    /// once for each.
    pub fn parts(&self) -> &'static [usize] {
        match (&self.function, self.exclusion) {
            (Function::OfPlace(_), _) => &[],
            (_, None) => &[0],
            (_, Some(Exclusion::CurrentRow | Exclusion::Group)) => &[0, 2],
            (_, Some(Exclusion::Ties)) => &[0, 1, 2],
        }
    }

    /// Each of those parts of these rows' frames.
    pub fn split<'f>(
        &self,
        frames: &'f [Range<usize>],
        rows: Range<usize>,
        places: &Places,
    ) -> Vec<Cow<'f, [Range<usize>]>> {
        let Some(exclusion) = self.exclusion else { return vec![frames.into()] };
        let split = |(frame, Place { at, .. })| {
            let peers = places.start_of_group(at.group)..places.start_of_group(at.group + 1);
            exclusion.parts(frame, at.row, peers)
        };
        let all = Vec::from_iter(frames.iter().zip(places.of(rows)).map(split));
        self.parts().iter().map(|&part| all.iter().map(|it| it[part].clone()).collect()).collect()
    }
}

#[derive(Clone, Copy)]
pub(super) enum Ranking {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    Cumulative,
    Tile(usize),
}

impl Ranking {
    pub fn answer(self, rows: Range<usize>, places: &Places) -> ArrayRef {
        fn from_one(numbers: impl Iterator<Item = usize>) -> ArrayRef {
            Arc::new(UInt64Array::from(Vec::from_iter(numbers.map(|it| it as u64 + 1))))
        }
        let each = places.of(rows);
        let before = |it: Place, group| places.start_of_group(group) - it.start.row;
        let size = |it: Place| it.end.row - it.start.row;
        match self {
            Ranking::RowNumber => from_one(each.map(|it| it.at.row - it.start.row)),
            Ranking::Rank => from_one(each.map(|it| before(it, it.at.group))),
            Ranking::DenseRank => from_one(each.map(|it| it.at.group - it.start.group)),
            Ranking::PercentRank => Arc::new(Float64Array::from_iter_values(
                each.map(|it| before(it, it.at.group) as f64 / (size(it) - 1).max(1) as f64),
            )),
            Ranking::Cumulative => Arc::new(Float64Array::from_iter_values(
                each.map(|it| before(it, it.at.group + 1) as f64 / size(it) as f64),
            )),
            // The rows that are left over go to the first tiles, one to each.
            Ranking::Tile(tiles) => from_one(each.map(|it| {
                let (row, small, spare) =
                    (it.at.row - it.start.row, size(it) / tiles, size(it) % tiles);
                if row < spare * (small + 1) { row / (small + 1) } else { (row - spare) / small }
            })),
        }
    }
}

/// The value of one row of the frame.
struct Pick {
    /// It counts from zero. `None` is for the last.
    nth: Option<usize>,
    /// Whether it is the same row throughout a partition, so that those after it are not needed.
    stays: bool,
    data_type: DataType,
    /// The only batch that has been read and may still be needed, and the number of its first row.
    values: ArrayRef,
    first: usize,
    /// How many rows have been read, and how many answered.
    read: usize,
    answered: usize,
}

impl Pick {
    fn new(nth: Option<usize>, start_stays: bool, data_type: DataType) -> Pick {
        let (stays, values) = (start_stays && nth.is_some(), new_null_array(&data_type, 0));
        Pick { nth, stays, data_type, values, first: 0, read: 0, answered: 0 }
    }

    /// Reads a batch, and keeps it unless it begins after the `wanted` row.
    fn read_batch(&mut self, wanted: usize, unread: &mut dyn Arguments) -> Result<()> {
        checkpoint()?;
        let (first, values) = (self.read, unread.next_batch()?.remove(0));
        self.read += values.len();
        if first <= wanted {
            (self.first, self.values) = (first, values);
        }
        Ok(())
    }

    /// It may be outside the frame. It never moves back from one frame to the next.
    #[inline(always)]
    fn wanted(&self, frame: &Range<usize>) -> usize {
        self.nth.map_or(frame.end.saturating_sub(1), |nth| frame.start + nth)
    }

    #[inline(always)]
    fn picked(&self, frame: &Range<usize>) -> Option<usize> {
        Some(self.wanted(frame)).filter(|row| frame.contains(row))
    }

    /// The answers for as many of the first frames as pick from one batch.
    fn of_one_batch(
        &mut self,
        frames: &[Range<usize>],
        unread: &mut dyn Arguments,
    ) -> Result<ArrayRef> {
        let Some(first) = frames.iter().find_map(|it| self.picked(it)) else {
            return Ok(new_null_array(&self.data_type, frames.len()));
        };
        while self.read <= first {
            self.read_batch(first, unread)?;
        }
        let (rows, values) = (self.first..self.first + self.values.len(), &self.values);
        assert!(rows.contains(&first), "a frame has moved back");
        let picks = frames.iter().map(|it| self.picked(it));
        let mut positions = UInt32Builder::with_capacity(frames.len());
        for pick in picks.take_while(|pick| pick.is_none_or(|row| row < rows.end)) {
            positions.append_option(pick.map(|row| (row - rows.start) as u32));
        }
        let positions = positions.finish();
        // Each row gets a copy of an array, whereas a text is shared.
        if self.data_type.is_nested() {
            let picked = Vec::from_iter(positions.iter().flatten());
            let repeats = picked.windows(2).filter(|pair| pair[0] == pair[1]).count();
            reserve(2 * (held_bytes(values) + repeats * widest_value(values)))?;
        }
        Ok(take(values, &positions, None)?)
    }
}

impl OverFrames for Pick {
    fn answer(&mut self, whole: FramePart, later: &mut [FramePart]) -> Result<ArrayRef> {
        assert!(later.is_empty(), "DataFusion picks from a frame with a hole");
        let FramePart { frames, unread } = whole;
        let (mut parts, mut rest) = (Vec::new(), frames);
        while !rest.is_empty() {
            let part = self.of_one_batch(rest, unread)?;
            rest = &rest[part.len()..];
            parts.push(part);
        }
        self.answered += frames.len();
        // Batches from which nothing will be picked must not pile up.
        let wanted = frames.last().map_or(0, |frame| self.wanted(frame));
        while self.read < self.answered && (self.stays || self.read <= wanted) {
            self.read_batch(wanted, unread)?;
        }
        // Whatever keeps the rows makes a copy of a shared text for each.
        reserve(parts.iter().map(|part| held_bytes(part)).sum())?;
        Ok(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
    }

    fn memory_bytes(&self) -> usize {
        // Until their own rows have left, the values are mostly counted as a column of those.
        let is_left_behind = self.first + self.values.len() <= self.answered;
        if is_left_behind { held_bytes(&self.values) } else { 0 }
    }
}
