//! A column of numerics that all have one scale and fit 64 bits, as amounts of money do.
//!
//! Their sums and products then have one scale too. A bound on the values' size is carried through
//! each operation, which is refused if that bound overflows, so no row needs a test of its own.

use crate::numeric_short::{Rounding, Short};

/// A value for each row, or one constant for all.
pub(crate) struct Uniform {
    pub unscaled: Vec<i64>,
    pub scale: u32,
    /// No value is further from zero.
    bound: i64,
}

impl Uniform {
    fn new(unscaled: Vec<i64>, scale: u32, bound: i64) -> Option<Uniform> {
        Short::new(0, scale).map(|_| Uniform { unscaled, scale, bound })
    }

    /// Gives `None` if a value is missing or too large.
    #[inline(always)]
    pub fn of(rows: usize, scale: u32, value: impl Fn(usize) -> Option<i128>) -> Option<Uniform> {
        let (mut unscaled, mut bits) = (vec![0; rows], 0);
        for (row, slot) in unscaled.iter_mut().enumerate() {
            *slot = i64::try_from(value(row)?).ok()?;
            bits |= slot.unsigned_abs();
        }
        Uniform::new(unscaled, scale, bits.try_into().ok()?)
    }

    #[inline(always)]
    fn zip<T>(&self, other: &Uniform, combine: impl Fn(i64, i64) -> T) -> Vec<T> {
        match (&self.unscaled[..], &other.unscaled[..]) {
            (ours, &[theirs]) => ours.iter().map(move |&it| combine(it, theirs)).collect(),
            (&[ours], theirs) => theirs.iter().map(move |&it| combine(ours, it)).collect(),
            (ours, theirs) => ours.iter().zip(theirs).map(move |(&a, &b)| combine(a, b)).collect(),
        }
    }

    /// What brings the values to a scale that is no less than theirs, and their bound then.
    fn factor(&self, scale: u32) -> Option<(i64, i64)> {
        let factor = 10_i64.checked_pow(scale - self.scale)?;
        Some((factor, self.bound.checked_mul(factor)?))
    }

    /// `sign` is 1 or -1.
    pub fn plus(&self, other: &Uniform, sign: i64) -> Option<Uniform> {
        let scale = self.scale.max(other.scale);
        let ((ours, our_bound), (theirs, their_bound)) =
            (self.factor(scale)?, other.factor(scale)?);
        let (bound, theirs) = (our_bound.checked_add(their_bound)?, theirs * sign);
        Uniform::new(self.zip(other, move |left, right| left * ours + right * theirs), scale, bound)
    }

    pub fn times(&self, other: &Uniform) -> Option<Uniform> {
        let bound = self.bound.checked_mul(other.bound)?;
        Uniform::new(self.zip(other, |left, right| left * right), self.scale + other.scale, bound)
    }

    /// The operation makes no value larger.
    pub fn map(&self, operation: impl Fn(i64) -> i64) -> Uniform {
        Uniform { unscaled: self.unscaled.iter().map(|&it| operation(it)).collect(), ..*self }
    }

    pub fn rescale(&self, scale: u32, rounding: Rounding) -> Option<Uniform> {
        let Some(dropped @ 1..) = self.scale.checked_sub(scale) else {
            let (factor, bound) = self.factor(scale)?;
            return Uniform::new(self.map(|it| it * factor).unscaled, scale, bound);
        };
        let unit = 10_i64.checked_pow(dropped)?;
        let bound = self.bound.checked_add(unit)? / unit;
        let [if_positive, if_negative] = match rounding {
            Rounding::HalfAwayFromZero => [unit / 2, -unit / 2],
            Rounding::TowardZero => [0, 0],
            Rounding::Floor => [0, 1 - unit],
            Rounding::Ceiling => [unit - 1, 0],
        };
        let rounded = self.map(|it| (it + if it < 0 { if_negative } else { if_positive }) / unit);
        Uniform::new(rounded.unscaled, scale, bound)
    }
}
