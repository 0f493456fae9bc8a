//! Vectorized evaluation of a filter's tests. These loops are where a selective scan spends its
//! time.

use std::ops::{Bound, Range, RangeBounds};

use arrow::array::{Array, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray, make_view};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Float32Type, Float64Type};
use understudy_rows::{Float, Test, Value};

use crate::column::{Native, bits, stored_value};
use crate::vectors::vectorized;

/// Up to this many values, comparing with each is quicker than a binary search.
const SHORT_LIST: usize = 8;

/// A bit for each value of the array, which is set if the value passes. Null passes no test.
pub fn passing(array: &dyn Array, test: &Test) -> BooleanBuffer {
    let specialised = match Native::of(array) {
        Native::I16(values) => passing_integers(values, test, i16::MIN, i16::MAX),
        Native::I32(values) => passing_integers(values, test, i32::MIN, i32::MAX),
        Native::I64(values) => passing_integers(values, test, i64::MIN, i64::MAX),
        Native::I128(values) => passing_integers(values, test, i128::MIN, i128::MAX),
        Native::Text(texts) => passing_texts(texts, test),
        Native::Bytes(_) => None,
        Native::Other => passing_booleans(array, test).or_else(|| passing_floats(array, test)),
    };
    match (specialised, array.nulls()) {
        (Some(passing), Some(nulls)) => &passing & nulls.inner(),
        (Some(passing), None) => passing,
        (None, _) => BooleanBuffer::collect_bool(array.len(), |index| {
            test.passes(&stored_value(array, index))
        }),
    }
}

/// The same for some of the array's values, without slicing it if they are plain integers.
pub(super) fn passing_within(array: &dyn Array, rows: Range<usize>, test: &Test) -> BooleanBuffer {
    let plain = match Native::of(array) {
        _ if array.nulls().is_some() => None,
        Native::I32(values) => passing_integers(&values[rows.clone()], test, i32::MIN, i32::MAX),
        Native::I64(values) => passing_integers(&values[rows.clone()], test, i64::MIN, i64::MAX),
        _ => None,
    };
    plain.unwrap_or_else(|| passing(&array.slice(rows.start, rows.len()), test))
}

/// Binary search in an ascending array. Returns the range of `within` outside which no value
/// passes, and whether every value inside it does.
pub(super) fn search_sorted(
    array: &dyn Array,
    test: &Test,
    within: Range<usize>,
) -> (Range<usize>, bool) {
    let (low, high, exact) = match test {
        Test::Between(low, high) => (low.as_ref(), high.as_ref(), true),
        Test::OneOf(values) => match (values.first(), values.last()) {
            (Some(first), Some(last)) => {
                (Bound::Included(first), Bound::Included(last), values.len() == 1)
            }
            _ => return (0..0, true),
        },
    };
    if let Some(found) = search_integers(array, low, high, &within) {
        return (found, exact);
    }
    let first_where = |mut range: Range<usize>, holds: &dyn Fn(&Value) -> bool| {
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            if holds(&stored_value(array, middle)) {
                range.end = middle
            } else {
                range.start = middle + 1
            }
        }
        range.start
    };
    let start = first_where(within.clone(), &|value| (low, Bound::Unbounded).contains(value));
    let end = first_where(start..within.end, &|value| !(Bound::Unbounded, high).contains(value));
    (start..end, exact)
}

/// The same search without building a [`Value`] at each step, if the array holds integers.
fn search_integers(
    array: &dyn Array,
    low: Bound<&Value>,
    high: Bound<&Value>,
    within: &Range<usize>,
) -> Option<Range<usize>> {
    let inclusive = |bound: Bound<&Value>, inward: i64, end: i64| match bound {
        Bound::Included(Value::Integer(integer)) => Some(*integer),
        Bound::Excluded(Value::Integer(integer)) => integer.checked_add(inward),
        Bound::Unbounded => Some(end),
        _ => None,
    };
    fn between<T: Copy + Into<i64>>(values: &[T], low: i64, high: i64) -> Range<usize> {
        let start = values.partition_point(|&value| value.into() < low);
        start..start + values[start..].partition_point(|&value| value.into() <= high)
    }
    let (low, high) = (inclusive(low, 1, i64::MIN)?, inclusive(high, -1, i64::MAX)?);
    let found = match Native::of(array) {
        Native::I16(values) => between(&values[within.clone()], low, high),
        Native::I32(values) => between(&values[within.clone()], low, high),
        Native::I64(values) => between(&values[within.clone()], low, high),
        _ => return None,
    };
    Some(within.start + found.start..within.start + found.end)
}

/// `None` if the test holds something other than integers that fit the type.
fn passing_integers<T: Copy + Ord + TryFrom<i128> + Into<i128>>(
    values: &[T],
    test: &Test,
    min: T,
    max: T,
) -> Option<BooleanBuffer> {
    let native = |value: &Value, step: i128| match *value {
        Value::Integer(integer) => T::try_from(i128::from(integer) + step).ok(),
        Value::Numeric(unscaled) => T::try_from(unscaled.checked_add(step)?).ok(),
        _ => None,
    };
    let inclusive = |bound: &Bound<Value>, inward: i128, end: T| match bound {
        Bound::Included(value) => native(value, 0),
        Bound::Excluded(value) => native(value, inward),
        Bound::Unbounded => Some(end),
    };
    Some(match test {
        Test::Between(low, high) => {
            let (low, high) = (inclusive(low, 1, min)?, inclusive(high, -1, max)?);
            bits(values, |value| (low <= value) & (value <= high))
        }
        Test::OneOf(listed) if listed.len() == 1 => {
            let only = native(&listed[0], 0)?;
            bits(values, |value| value == only)
        }
        Test::OneOf(listed) => {
            let listed: Vec<T> =
                listed.iter().map(|value| native(value, 0)).collect::<Option<_>>()?;
            if listed.len() <= SHORT_LIST {
                listed
                    .iter()
                    .map(|&one| bits(values, |value| value == one))
                    .reduce(|all, one| &all | &one)?
            } else if let Some(passing) = passing_by_table(values, &listed) {
                passing
            } else {
                bits(values, |value| listed.binary_search(&value).is_ok())
            }
        }
    })
}

/// Looks each value up in a table with a byte for every integer from the first listed to the last,
/// unless clearing that would take longer than binary searches would.
fn passing_by_table<T: Copy + Into<i128>>(values: &[T], listed: &[T]) -> Option<BooleanBuffer> {
    const SLOTS_PER_VALUE: usize = 16;
    let first: i128 = (*listed.first()?).into();
    let slot = |value: T| usize::try_from(value.into().checked_sub(first)?).ok();
    let last = slot(*listed.last()?).filter(|&last| last < SLOTS_PER_VALUE * values.len())?;
    let mut table = vec![false; last + 1];
    listed.iter().filter_map(|&value| slot(value)).for_each(|slot| table[slot] = true);
    Some(bits(values, |value| slot(value).and_then(|slot| table.get(slot)) == Some(&true)))
}

fn passing_booleans(array: &dyn Array, test: &Test) -> Option<BooleanBuffer> {
    let values = array.as_boolean_opt()?.values();
    Some(match [false, true].map(|value| test.passes(&Value::Boolean(value))) {
        [false, false] => BooleanBuffer::new_unset(values.len()),
        [false, true] => values.clone(),
        [true, false] => !values,
        [true, true] => BooleanBuffer::new_set(values.len()),
    })
}

/// Tests integers that are in the order of the floats, with NaN last and the two zeros equal.
fn passing_floats(array: &dyn Array, test: &Test) -> Option<BooleanBuffer> {
    fn rank(float: f64) -> i64 {
        let bits = Float(float).canonical().to_bits() as i64;
        bits ^ ((bits >> 63) & i64::MAX)
    }
    let ranks = match array.as_primitive_opt::<Float32Type>() {
        Some(floats) => vectorized(floats.values().iter().map(|&it| rank(it.into()))),
        None => {
            vectorized(array.as_primitive_opt::<Float64Type>()?.values().iter().map(|&it| rank(it)))
        }
    };
    let ranked = |value: &Value| match value {
        Value::Float(float) => Value::Integer(rank(float.0)),
        _ => Value::Null,
    };
    let test = match test {
        Test::Between(low, high) => {
            Test::Between(low.as_ref().map(ranked), high.as_ref().map(ranked))
        }
        Test::OneOf(listed) => Test::OneOf(listed.iter().map(ranked).collect()),
    };
    passing_integers(&ranks, &test, i64::MIN, i64::MAX)
}

fn passing_texts(texts: &StringViewArray, test: &Test) -> Option<BooleanBuffer> {
    fn text(value: &Value) -> Option<&str> {
        if let Value::Text(text) = value { Some(text) } else { None }
    }
    fn bound(bound: &Bound<Value>) -> Option<Bound<&str>> {
        Some(match bound {
            Bound::Included(value) => Bound::Included(text(value)?),
            Bound::Excluded(value) => Bound::Excluded(text(value)?),
            Bound::Unbounded => Bound::Unbounded,
        })
    }
    let rows = texts.len();
    Some(match test {
        Test::Between(low, high) => {
            let range = (bound(low)?, bound(high)?);
            BooleanBuffer::collect_bool(rows, |index| {
                RangeBounds::<&str>::contains(&range, &texts.value(index))
            })
        }
        Test::OneOf(listed) => match &listed.iter().map(text).collect::<Option<Vec<_>>>()?[..] {
            listed if listed.len() <= 2 * SHORT_LIST => {
                listed.iter().map(|one| equal_texts(texts, one)).reduce(|all, one| &all | &one)?
            }
            listed => BooleanBuffer::collect_bool(rows, |index| {
                listed.binary_search(&texts.value(index)).is_ok()
            }),
        },
    })
}

/// Compares Arrow's 16-byte string views without following them where it can. A view holds all of a
/// short text. Of a long one it holds the length, the first four bytes and the location.
fn equal_texts(texts: &StringViewArray, wanted: &str) -> BooleanBuffer {
    let (views, ours) = (texts.views(), make_view(wanted.as_bytes(), 0, 0));
    if wanted.len() <= MAX_INLINE_VIEW_LEN as usize {
        return bits(views, |view| view == ours);
    }
    let alike = bits(views, |view| view as u64 == ours as u64);
    let Some(first) = alike.set_indices().find(|&row| texts.value(row) == wanted) else {
        return BooleanBuffer::new_unset(views.len());
    };
    // Equal texts that were decoded from a dictionary share one location, and so have equal views.
    let same_place = bits(views, |view| view == views[first]);
    if same_place == alike {
        return alike;
    }
    BooleanBuffer::collect_bool(views.len(), |row| {
        same_place.value(row) || (alike.value(row) && texts.value(row) == wanted)
    })
}
