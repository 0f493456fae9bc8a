//! Zone maps: the least and greatest values of one column in some rows.
//!
//! A zone map often shows that none of the rows can pass a filter, or that all of them do, so that
//! the column need not be read. There is one for each column of each block, of each segment, and of
//! each group of segments.

use std::ops::Index;

use arrow::array::Array;
use arrow::buffer::NullBuffer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use understudy_rows::{Test, Value};

use crate::column::{Native, stored_value};
use crate::vectors::ends_of;

/// Longer bounds are not kept, because a segment's summary stays in memory and must not grow with
/// the width of its rows.
const MAX_BOUND_BYTES: usize = 128;
/// For the same reason a summary has bounds only for so many of the first columns, and for those of
/// the key and the order. A block has them for all.
pub(crate) const SUMMARIZED_COLUMNS: usize = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ZoneMap {
    bounds: Bounds,
    pub has_nulls: bool,
    /// No value is null or less than the one before it, so a range can be found by binary search.
    pub ascending: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Bounds {
    OnlyNulls,
    Between(Value, Value),
    Unknown,
}

/// What a zone map says of any of the rows that it was made from.
pub struct Extent<'z> {
    /// No value lies outside these, and there are none if all are null. They need not be among the
    /// values, so no result may be taken from them. [`Extremes`] are for that.
    pub bounds: Option<(&'z Value, &'z Value)>,
    /// Whether any may be null.
    pub has_nulls: bool,
}

/// What a zone map says of exactly the rows that it was made from.
pub struct Extremes<'z> {
    /// The least value that one of them has.
    pub least: &'z Value,
    /// The greatest.
    pub greatest: &'z Value,
}

/// A zone map for each column of a segment, in which a column without bounds takes four bytes. It
/// is encoded as a plain list.
#[derive(Debug)]
pub(crate) struct ZoneMaps {
    /// For each column, a position in `distinct`.
    slots: Box<[u32]>,
    distinct: Box<[ZoneMap]>,
}

impl ZoneMaps {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &ZoneMap> {
        self.slots.iter().map(|&slot| &self.distinct[slot as usize])
    }

    pub fn memory_bytes(&self) -> usize {
        let bounds = self.distinct.iter().filter_map(ZoneMap::bounds);
        let of_values: usize =
            bounds.map(|(one, other)| one.heap_bytes() + other.heap_bytes()).sum();
        size_of_val(&*self.slots) + size_of_val(&*self.distinct) + of_values
    }
}

impl Index<usize> for ZoneMaps {
    type Output = ZoneMap;

    fn index(&self, column: usize) -> &ZoneMap {
        &self.distinct[self.slots[column] as usize]
    }
}

impl FromIterator<ZoneMap> for ZoneMaps {
    fn from_iter<I: IntoIterator<Item = ZoneMap>>(zone_maps: I) -> ZoneMaps {
        let (mut distinct, mut without_bounds) = (Vec::new(), Vec::<usize>::new());
        let slot_of = |zone_map: ZoneMap| {
            let known = without_bounds.iter().copied().find(|&slot| distinct[slot] == zone_map);
            known.unwrap_or_else(|| {
                without_bounds.extend(zone_map.bounds().is_none().then_some(distinct.len()));
                distinct.push(zone_map);
                distinct.len() - 1
            }) as u32
        };
        let slots = zone_maps.into_iter().map(slot_of).collect();
        ZoneMaps { slots, distinct: distinct.into() }
    }
}

impl Serialize for ZoneMaps {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for ZoneMaps {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ZoneMaps, D::Error> {
        Vec::<ZoneMap>::deserialize(deserializer).map(ZoneMaps::from_iter)
    }
}

/// How many of the values pass a test. `Some` means that they must be read to find out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Passing {
    None,
    Some,
    All,
}

impl Passing {
    pub fn all_or_none(passes: bool) -> Passing {
        if passes { Passing::All } else { Passing::None }
    }
}

/// The least and the greatest of the values, unless one is null or they are too long to keep.
pub fn bounds_of(array: &dyn Array) -> Option<(Value, Value)> {
    match ZoneMap::of(array) {
        ZoneMap { bounds: Bounds::Between(least, greatest), has_nulls: false, .. } => {
            Some((least, greatest))
        }
        _ => None,
    }
}

impl ZoneMap {
    pub const UNKNOWN: ZoneMap =
        ZoneMap { bounds: Bounds::Unknown, has_nulls: true, ascending: false };

    pub fn bounds(&self) -> Option<(&Value, &Value)> {
        match &self.bounds {
            Bounds::Between(least, greatest) => Some((least, greatest)),
            Bounds::OnlyNulls | Bounds::Unknown => None,
        }
    }

    pub fn extent(&self) -> Option<Extent<'_>> {
        let is_known = !matches!(self.bounds, Bounds::Unknown);
        is_known.then(|| Extent { bounds: self.bounds(), has_nulls: self.has_nulls })
    }

    pub fn of(array: &dyn Array) -> ZoneMap {
        let has_nulls = array.null_count() > 0;
        let nulls = array.nulls().filter(|_| has_nulls);
        let (ends, ascending) = match Native::of(array) {
            Native::I16(values) => measure_numbers(values, nulls, |n| Value::Integer(n.into())),
            Native::I32(values) => measure_numbers(values, nulls, |n| Value::Integer(n.into())),
            Native::I64(values) => measure_numbers(values, nulls, Value::Integer),
            Native::I128(values) => measure_numbers(values, nulls, Value::Numeric),
            Native::Text(texts) => measure(&texts.iter().flatten().collect::<Vec<_>>(), |text| {
                Value::Text(text.to_owned())
            }),
            Native::Bytes(values) => measure(&Vec::from_iter(values.iter().flatten()), |bytes| {
                Value::Bytes(bytes.into())
            }),
            _ => {
                let present = (0..array.len()).filter(|&index| array.is_valid(index));
                measure(
                    &present.map(|index| stored_value(array, index)).collect::<Vec<_>>(),
                    |value| value,
                )
            }
        };
        let bounds = match ends {
            None => Bounds::OnlyNulls,
            Some((least, greatest)) if is_long(&least) || is_long(&greatest) => Bounds::Unknown,
            Some((least, greatest)) => Bounds::Between(least, greatest),
        };
        ZoneMap { bounds, has_nulls, ascending: ascending && !has_nulls }
    }

    pub fn without_bounds(self) -> ZoneMap {
        match self.bounds {
            Bounds::Between(..) => ZoneMap { bounds: Bounds::Unknown, ..self },
            Bounds::OnlyNulls | Bounds::Unknown => self,
        }
    }

    /// The zone map of these values followed by `next`.
    pub fn followed_by(&self, next: &ZoneMap) -> ZoneMap {
        let (bounds, in_order) = match (&self.bounds, &next.bounds) {
            (Bounds::Between(least, greatest), Bounds::Between(next_least, next_greatest)) => (
                Bounds::Between(least.min(next_least).clone(), greatest.max(next_greatest).clone()),
                greatest <= next_least,
            ),
            (Bounds::OnlyNulls, bounds) | (bounds, Bounds::OnlyNulls) => (bounds.clone(), false),
            _ => (Bounds::Unknown, false),
        };
        ZoneMap {
            bounds,
            has_nulls: self.has_nulls || next.has_nulls,
            ascending: self.ascending && next.ascending && in_order,
        }
    }

    pub fn passing(&self, test: &Test) -> Passing {
        match &self.bounds {
            Bounds::OnlyNulls => Passing::None,
            Bounds::Between(least, greatest) if !test.may_pass_within(least, greatest) => {
                Passing::None
            }
            Bounds::Between(least, greatest)
                if !self.has_nulls && test.passes_all_within(least, greatest) =>
            {
                Passing::All
            }
            _ => Passing::Some,
        }
    }
}

/// The least and greatest of `values`, and whether they are in ascending order.
fn measure<T: Ord + Clone>(
    values: &[T],
    wrap: impl Fn(T) -> Value,
) -> (Option<(Value, Value)>, bool) {
    let ascending = values.is_sorted();
    let ends = if ascending {
        values.first().cloned().zip(values.last().cloned())
    } else {
        values.iter().cloned().min().zip(values.iter().cloned().max())
    };
    (ends.map(|(least, greatest)| (wrap(least), wrap(greatest))), ascending)
}

/// The same for those of some numbers that are not null.
fn measure_numbers<T: Ord + Copy>(
    values: &[T],
    nulls: Option<&NullBuffer>,
    wrap: impl Fn(T) -> Value,
) -> (Option<(Value, Value)>, bool) {
    let present = nulls.map(|it| Vec::from_iter(it.valid_indices().map(|row| values[row])));
    let values = present.as_deref().unwrap_or(values);
    (ends_of(values).map(|ends| ends.map(wrap).into()), values.is_sorted())
}

fn is_long(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.len() > MAX_BOUND_BYTES,
        Value::Bytes(bytes) => bytes.len() > MAX_BOUND_BYTES,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int32Array;

    use super::*;

    #[test]
    fn columns_without_bounds_take_little_memory_and_are_encoded_as_a_list() {
        let of_column = |nth: i32| {
            let values = [(nth % 3 != 0).then_some(nth), (nth % 2 != 0).then_some(7)];
            let zone_map = ZoneMap::of(&Int32Array::from_iter(values));
            if nth < 10 { zone_map } else { zone_map.without_bounds() }
        };
        let list = Vec::from_iter((0..1500).map(of_column));
        let encoded = postcard::to_stdvec(&list).unwrap();
        let zone_maps: ZoneMaps = postcard::from_bytes(&encoded).unwrap();
        assert!(zone_maps.iter().eq(&list) && zone_maps.memory_bytes() < 8 << 10);
        assert_eq!(postcard::to_stdvec(&zone_maps).unwrap(), encoded);
    }
}
