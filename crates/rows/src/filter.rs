//! Pushed-down predicates: conjunctions of tests on single columns.
//!
//! A filter is the part of a SQL condition that the layers below the query engine understand. It
//! has four uses: pruning slices, skipping segments, defining the range that a bulk statement
//! locks, and validating a read at commit. In all four it is safe for the filter to pass more rows
//! than the condition that it came from, and never safe for it to pass fewer.

use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use crate::{ColumnId, Key, TableShape, Value};

/// One long value is copied into each combination that it is part of.
const MAX_COMBINED_BYTES: usize = 16 << 20;

/// Passes the rows that meet every condition. The default passes all rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filter {
    pub conditions: Vec<Condition>,
}

/// A test of one column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Condition {
    pub column: ColumnId,
    pub test: Test,
}

/// A test against values of the column's own type. Null passes none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    /// The value is in this list, which must be sorted, distinct and free of nulls. Build it with
    /// [`Test::one_of`].
    OneOf(Vec<Value>),
    /// The value lies between a lower and an upper bound.
    Between(Bound<Value>, Bound<Value>),
}

impl Test {
    /// The test for `IN (values)`. The values may repeat and come in any order.
    pub fn one_of(mut values: Vec<Value>) -> Test {
        values.retain(|value| !value.is_null());
        values.sort();
        values.dedup();
        Test::OneOf(values)
    }

    /// Whether `value` passes.
    pub fn passes(&self, value: &Value) -> bool {
        match self {
            _ if value.is_null() => false,
            Test::OneOf(values) => values.binary_search(value).is_ok(),
            Test::Between(low, high) => (low.as_ref(), high.as_ref()).contains(value),
        }
    }

    /// Whether some value from `least` to `greatest` might pass.
    pub fn may_pass_within(&self, least: &Value, greatest: &Value) -> bool {
        match self {
            Test::OneOf(values) => values
                .get(values.partition_point(|value| value < least))
                .is_some_and(|value| value <= greatest),
            Test::Between(low, high) => {
                leaves_room(low.as_ref(), Bound::Included(greatest))
                    && leaves_room(Bound::Included(least), high.as_ref())
            }
        }
    }

    /// Whether every value from `least` to `greatest` passes.
    pub fn passes_all_within(&self, least: &Value, greatest: &Value) -> bool {
        let convex = matches!(self, Test::Between(..)) || least == greatest;
        convex && self.passes(least) && self.passes(greatest)
    }

    fn may_overlap(&self, other: &Test) -> bool {
        match (self, other) {
            (Test::OneOf(values), test) | (test, Test::OneOf(values)) => {
                values.iter().any(|value| test.passes(value))
            }
            (Test::Between(low, high), Test::Between(other_low, other_high)) => {
                leaves_room(low.as_ref(), other_high.as_ref())
                    && leaves_room(other_low.as_ref(), high.as_ref())
            }
        }
    }
}

/// Whether some value might lie between the bounds. It assumes that there is always a value between
/// two different ones, which errs on the safe side.
fn leaves_room(low: Bound<&Value>, high: Bound<&Value>) -> bool {
    match (low, high) {
        (Bound::Unbounded, _) | (_, Bound::Unbounded) => true,
        (Bound::Included(low), Bound::Included(high)) => low <= high,
        (
            Bound::Included(low) | Bound::Excluded(low),
            Bound::Included(high) | Bound::Excluded(high),
        ) => low < high,
    }
}

impl Filter {
    /// A filter that passes the row with this key. Null passes no test, so a null in the key gives
    /// no condition, and other rows may then pass too.
    pub fn for_key(shape: &TableShape, key: &[Value]) -> Filter {
        let condition = |(&position, value): (&usize, &Value)| Condition {
            column: shape.columns[position].id,
            test: Test::one_of(vec![value.clone()]),
        };
        let known = shape.key.iter().zip(key).filter(|(_, value)| !value.is_null());
        Filter { conditions: known.map(condition).collect() }
    }

    /// Whether the filter has no conditions.
    pub fn passes_all(&self) -> bool {
        self.conditions.is_empty()
    }

    /// Whether `row` meets every condition. One on a column that `shape` lacks is taken to be met.
    pub fn passes(&self, shape: &TableShape, row: &[Value]) -> bool {
        self.passes_known(shape, |position| Some(&row[position]))
    }

    /// Whether a row with this key might pass, whatever its other columns hold.
    pub fn may_pass_key(&self, shape: &TableShape, key: &[Value]) -> bool {
        self.passes_known(shape, |position| shape.key_value(key, position))
    }

    fn passes_known<'v>(
        &self,
        shape: &TableShape,
        known: impl Fn(usize) -> Option<&'v Value>,
    ) -> bool {
        self.conditions.iter().all(|Condition { column, test }| {
            shape.position_of(*column).and_then(&known).is_none_or(|value| test.passes(value))
        })
    }

    /// Whether some row might pass both filters.
    pub fn may_overlap(&self, other: &Filter) -> bool {
        self.conditions.iter().all(|ours| {
            other
                .conditions
                .iter()
                .all(|theirs| ours.column != theirs.column || ours.test.may_overlap(&theirs.test))
        })
    }

    /// Every combination of values that a passing row can have in the columns at `positions`.
    /// Returns `None` unless the filter lists values for each of those columns, and they make at
    /// most `limit` combinations. The limit is lower if the values are very long.
    pub fn combinations(
        &self,
        shape: &TableShape,
        positions: &[usize],
        limit: usize,
    ) -> Option<Vec<Key>> {
        let lists =
            positions.iter().map(|&position| self.listed_values(shape.columns[position].id));
        // Count the combinations first, so that nothing is built only to be thrown away.
        let longest = |values: &[Value]| values.iter().map(Value::heap_bytes).max().unwrap_or(0);
        let widest: usize = lists.clone().flatten().map(longest).sum();
        let limit = limit.min(MAX_COMBINED_BYTES.div_ceil(widest.max(1)));
        let within_limit = |count: &usize| *count <= limit;
        lists.clone().try_fold(1_usize, |count, values| {
            count.checked_mul(values?.len()).filter(within_limit)
        })?;
        let mut combinations = vec![Key::new()];
        for values in lists.flatten() {
            combinations = (combinations.iter())
                .flat_map(|start| {
                    values.iter().map(move |value| start.iter().chain([value]).cloned().collect())
                })
                .collect();
        }
        Some(combinations)
    }

    fn listed_values(&self, column: ColumnId) -> Option<&[Value]> {
        self.conditions.iter().find_map(|condition| match &condition.test {
            Test::OneOf(values) if condition.column == column => Some(values.as_slice()),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn every_test() -> Vec<Test> {
        let bounds = || {
            (0..4)
                .map(Value::Integer)
                .flat_map(|v| [Bound::Included(v.clone()), Bound::Excluded(v)])
                .chain([Bound::Unbounded])
        };
        let ranges =
            bounds().flat_map(|low| bounds().map(move |high| Test::Between(low.clone(), high)));
        let lists = (0..16).map(|bits| {
            Test::one_of((0..4).filter(|n| bits >> n & 1 == 1).map(Value::Integer).collect())
        });
        ranges.chain(lists).collect()
    }

    #[test]
    fn estimates_never_rule_out_a_value_that_passes() {
        for test in every_test() {
            assert!(!test.passes(&Value::Null));
            for (least, greatest) in
                (0..4).flat_map(|least| (least..4).map(move |greatest| (least, greatest)))
            {
                let passing: Vec<bool> =
                    (least..=greatest).map(|n| test.passes(&Value::Integer(n))).collect();
                let (least, greatest) = (Value::Integer(least), Value::Integer(greatest));
                assert!(test.may_pass_within(&least, &greatest) || !passing.contains(&true));
                assert!(!test.passes_all_within(&least, &greatest) || !passing.contains(&false));
            }
            for other in every_test() {
                let shared = (-1..5)
                    .map(Value::Integer)
                    .any(|value| test.passes(&value) && other.passes(&value));
                assert!(test.may_overlap(&other) || !shared, "{test:?} and {other:?}");
            }
        }
    }
}
