//! Single values, for the paths that touch a few rows. Bulk paths use Arrow arrays instead.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

/// One value of a column. What it means depends on the column's [`ColumnType`](crate::ColumnType):
/// dates and times are integers, and a numeric is an integer without its scale. The values of one
/// column are ordered as in SQL, with null last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Boolean(bool),
    Integer(i64),
    Float(Float),
    Numeric(i128),
    Text(String),
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    Interval(Interval),
    Null,
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// What a copy of the value allocates.
    pub fn heap_bytes(&self) -> usize {
        match self {
            Value::Text(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
    }
}

/// A value for every column of a [`TableShape`](crate::TableShape), in its order.
pub type Row = Vec<Value>;

/// A value for every key column of a [`TableShape`](crate::TableShape), in the key's order.
pub type Key = Vec<Value>;

/// A float that compares as in PostgreSQL: the two zeros are equal, and NaN equals itself and is
/// greatest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Float(pub f64);

impl Float {
    /// The same number, with one bit pattern for both zeros and one for every NaN, so that it can
    /// be hashed or encoded.
    pub fn canonical(self) -> f64 {
        if self.0.is_nan() { f64::NAN } else { self.0 + 0.0 }
    }
}

impl Ord for Float {
    fn cmp(&self, other: &Self) -> Ordering {
        self.canonical().total_cmp(&other.canonical())
    }
}

impl PartialOrd for Float {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Float {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Float {}

impl Hash for Float {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.canonical().to_bits().hash(state);
    }
}

/// A SQL interval. Its derived order is not that of SQL, in which a month equals thirty days, so
/// intervals are never keys and never appear in a [`Filter`](crate::Filter).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub nanoseconds: i64,
}
