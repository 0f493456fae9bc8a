//! A filter's tests on a column in the shape in which it is stored.

use std::ops::{Bound, Range};

use arrow::buffer::BooleanBuffer;
use understudy_rows::{Test, Value};

use super::select;
use crate::Result;
use crate::column::bits;
use crate::encoding::{Integers, Shape, StoredColumn};

/// Up to this many values, comparing packed values with each is quicker than decoding them.
const SHORT_LIST: usize = 4;

/// A bit for each of `rows`, which is set if its value passes. Null passes no test.
pub(super) fn passing(
    column: &StoredColumn,
    rows: Range<usize>,
    test: &Test,
) -> Result<BooleanBuffer> {
    let narrow = match column.shape() {
        Shape::Plain(array) => return Ok(select::passing_within(array, rows, test)),
        Shape::Integers(integers) => passing_integers(integers, &rows, test),
        Shape::Dictionary { codes, values } if values.len() <= rows.len() => {
            Some(passing_codes(codes, &rows, &select::passing(values, test)))
        }
        _ => None,
    };
    Ok(match (narrow, column.nulls()) {
        (Some(passing), Some(nulls)) => &passing & &nulls.inner().slice(rows.start, rows.len()),
        (Some(passing), None) => passing,
        (None, _) => select::passing(&column.slice(rows)?, test),
    })
}

/// As [`select::search_sorted`].
pub(super) fn search_sorted(
    column: &StoredColumn,
    test: &Test,
    within: Range<usize>,
) -> Result<(Range<usize>, bool)> {
    Ok(match (column.shape(), bounds(test)) {
        (Shape::Plain(array), _) => select::search_sorted(array, test, within),
        (Shape::Integers(integers), Some((low, high))) => {
            let is_exact = !matches!(test, Test::OneOf(listed) if listed.len() > 1);
            (search(integers, low, high, within), is_exact)
        }
        // Codes are given out in order of appearance, so they and their values both ascend.
        (Shape::Dictionary { codes, values }, _) => {
            let (found, is_exact) = select::search_sorted(values, test, 0..values.len());
            (search(codes, found.start as i64, found.end as i64 - 1, within), is_exact)
        }
        _ => {
            let (array, start) = (column.slice(within.clone())?, within.start);
            let (found, is_exact) = select::search_sorted(&array, test, 0..within.len());
            (start + found.start..start + found.end, is_exact)
        }
    })
}

fn search(integers: &Integers, low: i64, high: i64, within: Range<usize>) -> Range<usize> {
    let start = integers.partition_point(within.clone(), |value| value < low);
    start..integers.partition_point(start..within.end, |value| value <= high)
}

/// The value as [`Shape::Integers`] would hold it.
pub(super) fn narrow(value: &Value) -> Option<i64> {
    match *value {
        Value::Boolean(boolean) => Some(boolean.into()),
        Value::Integer(integer) => Some(integer),
        Value::Numeric(unscaled) => unscaled.try_into().ok(),
        _ => None,
    }
}

/// The least and the greatest integer that can pass.
fn bounds(test: &Test) -> Option<(i64, i64)> {
    let inclusive = |bound: &Bound<Value>, inward: i64, end: i64| match bound {
        Bound::Included(value) => narrow(value),
        Bound::Excluded(value) => narrow(value)?.checked_add(inward),
        Bound::Unbounded => Some(end),
    };
    match test {
        Test::Between(low, high) => inclusive(low, 1, i64::MIN).zip(inclusive(high, -1, i64::MAX)),
        Test::OneOf(listed) => narrow(listed.first()?).zip(narrow(listed.last()?)),
    }
}

fn passing_integers(values: &Integers, rows: &Range<usize>, test: &Test) -> Option<BooleanBuffer> {
    let between = |(low, high)| values.between(rows.clone(), low, high);
    match test {
        Test::Between(..) => bounds(test).map(between),
        Test::OneOf(listed) if listed.len() <= SHORT_LIST => {
            let each = listed.iter().map(|value| narrow(value).map(|it| between((it, it))));
            each.reduce(|all, one| Some(&all? | &one?))?
        }
        Test::OneOf(_) => None,
    }
}

fn passing_codes(codes: &Integers, rows: &Range<usize>, passed: &BooleanBuffer) -> BooleanBuffer {
    let ranges = Vec::from_iter(passed.set_slices().take(SHORT_LIST + 1));
    if ranges.len() > SHORT_LIST {
        let table = Vec::from_iter(passed);
        return bits(&codes.map(rows.clone(), |code| table[code as usize]), |passes| passes);
    }
    let each = ranges.iter().map(|it| codes.between(rows.clone(), it.0 as i64, it.1 as i64 - 1));
    each.reduce(|all, one| &all | &one).unwrap_or_else(|| BooleanBuffer::new_unset(rows.len()))
}
