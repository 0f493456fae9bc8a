//! Which rows are in each row's frame.

use std::ops::Range;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Schema, TimeUnit, TimestampMicrosecondType,
};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use understudy_values::interval::Interval;

use super::places::{Place, Places, Tail};

/// One end of a frame. An offset is negative if it precedes the row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Bound {
    Unbounded,
    Rows(isize),
    Groups(isize),
    /// A distance from the row's key, which is a decimal or a timestamp.
    Distance(i128),
}

impl Bound {
    /// Gives `None` for an offset that is not a fixed, exact distance: a float, or months.
    pub fn both(
        frame: &WindowFrame,
        order: &[PhysicalSortExpr],
        input: &Schema,
    ) -> Option<[Bound; 2]> {
        let bound = |bound: &WindowFrameBound| {
            let (sign, offset) = match (bound, frame.units) {
                _ if bound.is_unbounded() => return Some(Bound::Unbounded),
                (WindowFrameBound::CurrentRow, WindowFrameUnits::Rows) => {
                    return Some(Bound::Rows(0));
                }
                (WindowFrameBound::CurrentRow, _) => return Some(Bound::Groups(0)),
                (WindowFrameBound::Preceding(offset), _) => (-1, offset),
                (WindowFrameBound::Following(offset), _) => (1, offset),
            };
            let count = || Some(sign * isize::try_from(u64::try_from(offset.clone()).ok()?).ok()?);
            let key_type = || order.first()?.expr.data_type(input).ok();
            let distance = match (frame.units, offset) {
                (WindowFrameUnits::Rows, _) => return count().map(Bound::Rows),
                (WindowFrameUnits::Groups, _) => return count().map(Bound::Groups),
                (_, &ScalarValue::Decimal128(distance, _, scale)) => {
                    let suits = matches!(key_type()?, DataType::Decimal128(_, it) if it == scale);
                    distance.filter(|_| suits)?
                }
                (_, &ScalarValue::IntervalMonthDayNano(span)) => {
                    let suits = key_type()? == DataType::Timestamp(TimeUnit::Microsecond, None);
                    Interval::from(span.filter(|it| suits && it.months == 0)?).total_microseconds()
                }
                _ => return None,
            };
            Some(Bound::Distance(sign as i128 * distance))
        };
        Some([bound(&frame.start_bound)?, bound(&frame.end_bound)?])
    }
}

/// The frames of one definition, which several calls may share.
pub(super) struct Framing {
    pub bounds: [Bound; 2],
    /// Present if a bound is a distance.
    key: Option<PhysicalSortExpr>,
    /// Each row's key as a number that ascends. A null is the least or the greatest of all.
    measures: Tail<i128>,
    /// Where each bound was for the latest row that was answered.
    latest: [usize; 2],
}

impl Framing {
    pub fn new(bounds: [Bound; 2], order: &[PhysicalSortExpr]) -> Framing {
        let has_distance = bounds.iter().any(|it| matches!(it, Bound::Distance(_)));
        let key = order.first().filter(|_| has_distance).cloned();
        Framing { bounds, key, measures: Tail::default(), latest: [0; 2] }
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let Some(PhysicalSortExpr { expr, options }) = &self.key else { return Ok(()) };
        let keys = expr.evaluate(batch)?.into_array(batch.num_rows())?;
        let measure = |key: Option<i128>| match key {
            Some(key) if options.descending => -key,
            Some(key) => key,
            None if options.nulls_first => i128::MIN,
            None => i128::MAX,
        };
        match keys.as_primitive_opt::<Decimal128Type>() {
            Some(decimals) => self.measures.items.extend(decimals.iter().map(measure)),
            None => {
                let moments = keys.as_primitive::<TimestampMicrosecondType>().iter();
                self.measures.items.extend(moments.map(|it| measure(it.map(i128::from))));
            }
        }
        Ok(())
    }

    /// The first row of the frame if `END` is 0, and the first after it if that is 1. It is known
    /// not to be before `least`.
    #[inline(always)]
    fn edge<const END: usize>(&self, place: Place, places: &Places, least: usize) -> usize {
        let Place { at, start, end } = place;
        let moved = |from: usize, offset| (from + END).saturating_add_signed(offset);
        match self.bounds[END] {
            Bound::Unbounded => [start.row, end.row][END],
            Bound::Rows(offset) => moved(at.row, offset).max(start.row).min(end.row),
            Bound::Groups(offset) => {
                places.start_of_group(moved(at.group, offset).max(start.group).min(end.group))
            }
            Bound::Distance(distance) => {
                let measure = |row| self.measures.get(row).expect("the row has come");
                let target = match measure(at.row) {
                    null @ (i128::MIN | i128::MAX) => null,
                    key => key.saturating_add(distance).clamp(i128::MIN + 1, i128::MAX - 1),
                };
                let rows = least.max(start.row)..end.row.min(places.rows);
                let is_before = |row| measure(row) < target || END == 1 && measure(row) == target;
                first_that_is_not(is_before, rows).unwrap_or(end.row)
            }
        }
    }

    /// Whether all the rows of this one's frame are known.
    pub fn is_settled(&self, place: Place, places: &Places) -> bool {
        self.edge::<1>(place, places, self.latest[1]) <= places.rows
    }

    /// The frames of the next rows, which are settled.
    pub fn frames(&mut self, rows: Range<usize>, places: &Places) -> Vec<Range<usize>> {
        let [mut start, mut end] = self.latest;
        let frames = Vec::from_iter(places.of(rows.clone()).map(|place| {
            start = self.edge::<0>(place, places, start).min(places.rows);
            end = self.edge::<1>(place, places, end);
            start.min(end)..end
        }));
        self.latest = [start, end];
        let searched = self.bounds.iter().zip(self.latest);
        let searched = searched.filter(|(bound, _)| matches!(bound, Bound::Distance(_)));
        self.measures.forget_before(searched.fold(rows.end, |first, (_, row)| first.min(row)));
        frames
    }

    pub fn memory_bytes(&self) -> usize {
        self.measures.memory_bytes()
    }
}

/// A search that is quickest if the answer is near the start. The test holds up to some row.
fn first_that_is_not(test: impl Fn(usize) -> bool, rows: Range<usize>) -> Option<usize> {
    let (mut row, mut step) = (rows.start, 1);
    while step > 0 {
        if row + step <= rows.end && test(row + step - 1) {
            (row, step) = (row + step, step * 2);
        } else {
            step /= 2;
        }
    }
    (row < rows.end).then_some(row)
}
