//! The one form to which every answer is reduced.
//!
//! Each query returns a few rows, each with a key and up to three exact numbers. The numbers are
//! chosen to be additive: the answer after some transactions is the answer over the loaded data
//! plus the effect of each transaction. That lets the checker verify an answer without holding the
//! tables.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Sub, SubAssign};

/// The numbers of one row. For sales they are lines, quantity and cents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals(pub [i64; 3]);

/// Rows by key. A key that is absent has totals of zero.
pub type Rows = BTreeMap<i64, Totals>;

impl Totals {
    pub const ZERO: Self = Self([0; 3]);

    pub fn lines(self) -> i64 {
        self.0[0]
    }

    pub fn quantity(self) -> i64 {
        self.0[1]
    }

    pub fn cents(self) -> i64 {
        self.0[2]
    }

    pub fn combine(self, other: Self, operation: impl Fn(i64, i64) -> i64) -> Self {
        Self(std::array::from_fn(|column| operation(self.0[column], other.0[column])))
    }
}

/// Adds up rows that share a key, and drops those that come to nothing, as `GROUP BY` would.
pub fn grouped<K: Into<i64>>(rows: impl IntoIterator<Item = (K, Totals)>) -> Rows {
    let mut groups = Rows::new();
    for (key, totals) in rows {
        *groups.entry(key.into()).or_default() += totals;
    }
    groups.retain(|_, totals| *totals != Totals::ZERO);
    groups
}

/// Keys rows by their position, for answers whose order is the point.
pub fn listed(rows: impl IntoIterator<Item = Totals>) -> Rows {
    grouped((0i64..).zip(rows))
}

// The arithmetic wraps because a wrong answer may hold any number, and must be reported, not
// crashed on.
impl Add for Totals {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        self.combine(other, i64::wrapping_add)
    }
}

impl Sub for Totals {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.combine(other, i64::wrapping_sub)
    }
}

impl Mul<i64> for Totals {
    type Output = Self;
    fn mul(self, factor: i64) -> Self {
        self.combine(Self([factor; 3]), i64::wrapping_mul)
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Totals {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::ZERO, Add::add)
    }
}
