//! What is known of some values of one column without reading them, so that a filter can skip them all or
//! pass them all.

use arrow::array::Array;
use serde::{Deserialize, Serialize};
use understudy_rows::{Test, Value};

use crate::column::{Native, stored_value};

/// Longer bounds would make a segment's summary grow with the width of its rows.
const LONGEST_BOUND_BYTES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    span: Span,
    pub has_nulls: bool,
    /// No value is null or less than the one before it, so a range can be found by binary search.
    pub ascending: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Span {
    OnlyNulls,
    Between(Value, Value),
    Unknown,
}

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

impl Extent {
    pub const UNKNOWN: Extent = Extent { span: Span::Unknown, has_nulls: true, ascending: false };

    pub fn bounds(&self) -> Option<(&Value, &Value)> {
        match &self.span {
            Span::Between(least, greatest) => Some((least, greatest)),
            Span::OnlyNulls | Span::Unknown => None,
        }
    }

    pub fn of(array: &dyn Array) -> Extent {
        let has_nulls = array.null_count() > 0;
        let (ends, ascending) = match Native::of(array) {
            Native::I16(values) if !has_nulls => measure(values, |n| Value::Integer(n.into())),
            Native::I32(values) if !has_nulls => measure(values, |n| Value::Integer(n.into())),
            Native::I64(values) if !has_nulls => measure(values, Value::Integer),
            Native::I128(values) if !has_nulls => measure(values, Value::Numeric),
            Native::Text(texts) => {
                measure(&texts.iter().flatten().collect::<Vec<_>>(), |text| Value::Text(text.to_owned()))
            }
            _ => {
                let present = (0..array.len()).filter(|&index| array.is_valid(index));
                measure(&present.map(|index| stored_value(array, index)).collect::<Vec<_>>(), |value| value)
            }
        };
        let span = match ends {
            None => Span::OnlyNulls,
            Some((least, greatest)) if is_long(&least) || is_long(&greatest) => Span::Unknown,
            Some((least, greatest)) => Span::Between(least, greatest),
        };
        Extent { span, has_nulls, ascending: ascending && !has_nulls }
    }

    /// The extent of these values followed by `next`.
    pub fn followed_by(&self, next: &Extent) -> Extent {
        let (span, in_order) = match (&self.span, &next.span) {
            (Span::Between(least, greatest), Span::Between(next_least, next_greatest)) => (
                Span::Between(least.min(next_least).clone(), greatest.max(next_greatest).clone()),
                greatest <= next_least,
            ),
            (Span::OnlyNulls, span) | (span, Span::OnlyNulls) => (span.clone(), false),
            _ => (Span::Unknown, false),
        };
        Extent {
            span,
            has_nulls: self.has_nulls || next.has_nulls,
            ascending: self.ascending && next.ascending && in_order,
        }
    }

    pub fn passing(&self, test: &Test) -> Passing {
        match &self.span {
            Span::OnlyNulls => Passing::None,
            Span::Between(least, greatest) if !test.may_pass_within(least, greatest) => Passing::None,
            Span::Between(least, greatest) if !self.has_nulls && test.passes_all_within(least, greatest) => {
                Passing::All
            }
            _ => Passing::Some,
        }
    }
}

fn measure<T: Ord + Clone>(values: &[T], wrap: impl Fn(T) -> Value) -> (Option<(Value, Value)>, bool) {
    let ascending = values.is_sorted();
    let ends = if ascending {
        values.first().cloned().zip(values.last().cloned())
    } else {
        values.iter().cloned().min().zip(values.iter().cloned().max())
    };
    (ends.map(|(least, greatest)| (wrap(least), wrap(greatest))), ascending)
}

fn is_long(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.len() > LONGEST_BOUND_BYTES,
        Value::Bytes(bytes) => bytes.len() > LONGEST_BOUND_BYTES,
        _ => false,
    }
}
