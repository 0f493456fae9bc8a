//! The values of `numeric` that fit in 128 bits, which nearly all do.
//!
//! Each operation gives exactly the value and the scale that it would with big integers, or `None`
//! if any step does not fit. [`Numeric`](crate::Numeric) then does it again with big integers.

use crate::decimal::POWERS_OF_TEN;
use crate::numeric::Rounding;

/// `unscaled / 10^scale`. Both the power and the negated value fit in 128 bits.
#[derive(Clone, Copy, Debug)]
pub struct Short {
    pub(crate) unscaled: i128,
    pub(crate) scale: u32,
}

#[inline(always)]
pub(crate) fn shifted(magnitude: u128, digits: u32) -> Option<u128> {
    magnitude.checked_mul(*POWERS_OF_TEN.get(digits as usize)? as u128)
}

/// A division of 64 bits is one instruction, and one of 128 is a call.
#[inline(always)]
fn truncated(dividend: u128, divisor: u128) -> u128 {
    match (dividend | divisor) >> 64 {
        0 => (dividend as u64 / divisor as u64).into(),
        _ => dividend / divisor,
    }
}

#[inline(always)]
fn quotient(dividend: u128, divisor: u128, negative: bool, rounding: Rounding) -> u128 {
    let whole = truncated(dividend, divisor);
    let rest = dividend - whole * divisor;
    whole + u128::from((rest != 0) & rounding.goes_away(negative, rest >= divisor - rest))
}

impl Short {
    #[inline(always)]
    pub(crate) fn new(unscaled: i128, scale: u32) -> Option<Short> {
        let fits = unscaled != i128::MIN && (scale as usize) < POWERS_OF_TEN.len();
        fits.then_some(Short { unscaled, scale })
    }

    #[inline(always)]
    pub(crate) fn signed(negative: bool, magnitude: u128, scale: u32) -> Option<Short> {
        let magnitude = i128::try_from(magnitude).ok()?;
        Short::new(if negative { -magnitude } else { magnitude }, scale)
    }

    #[inline(always)]
    pub(crate) fn magnitude(self) -> u128 {
        self.unscaled.unsigned_abs()
    }

    #[inline(always)]
    pub(crate) fn rescale(self, scale: u32, rounding: Rounding) -> Option<Short> {
        let negative = self.unscaled < 0;
        let magnitude = match scale.checked_sub(self.scale) {
            Some(0) => return Some(self),
            Some(more) => shifted(self.magnitude(), more)?,
            None => {
                let unit = POWERS_OF_TEN[(self.scale - scale) as usize] as u128;
                quotient(self.magnitude(), unit, negative, rounding)
            }
        };
        Short::signed(negative, magnitude, scale)
    }

    /// Both values as integers of one scale.
    #[inline(always)]
    pub(crate) fn aligned(self, other: Short) -> Option<(i128, i128, u32)> {
        let scale = self.scale.max(other.scale);
        let left = self.rescale(scale, Rounding::TowardZero)?;
        Some((left.unscaled, other.rescale(scale, Rounding::TowardZero)?.unscaled, scale))
    }

    #[inline(always)]
    pub(crate) fn plus(self, other: Short) -> Option<Short> {
        let (left, right, scale) = self.aligned(other)?;
        Short::new(left.checked_add(right)?, scale)
    }

    #[inline(always)]
    pub(crate) fn times(self, other: Short) -> Option<Short> {
        let magnitude = self.magnitude().checked_mul(other.magnitude())?;
        Short::signed(self.unscaled ^ other.unscaled < 0, magnitude, self.scale + other.scale)
    }

    /// The divisor is not zero.
    #[inline(always)]
    pub(crate) fn divide_to(self, divisor: Short, scale: u32, rounding: Rounding) -> Option<Short> {
        let (above, below) = match (scale + divisor.scale) as i32 - self.scale as i32 {
            shift @ 0.. => (shifted(self.magnitude(), shift as u32)?, divisor.magnitude()),
            shift => (self.magnitude(), shifted(divisor.magnitude(), shift.unsigned_abs())?),
        };
        let negative = self.unscaled ^ divisor.unscaled < 0;
        Short::signed(negative, quotient(above, below, negative, rounding), scale)
    }

    /// The first group of four digits that is not zero, and its power of 10,000.
    #[inline(always)]
    pub(crate) fn leading_group(self) -> (i32, u16) {
        let magnitude = self.magnitude();
        let later_digits = match u64::try_from(magnitude) {
            Ok(0) => return (0, 0),
            Ok(narrow) => narrow.ilog10(),
            Err(_) => magnitude.ilog10(),
        };
        let weight = (later_digits as i32 - self.scale as i32) >> 2;
        let group = match weight * 4 + self.scale as i32 {
            dropped @ 1.. => truncated(magnitude, POWERS_OF_TEN[dropped as usize] as u128) as u16,
            added => magnitude as u16 * POWERS_OF_TEN[-added as usize] as u16,
        };
        (weight, group)
    }

    pub(crate) fn trim_scale(self) -> Short {
        let (mut magnitude, mut scale) = (self.magnitude(), self.scale);
        while scale > 0 && truncated(magnitude, 10) * 10 == magnitude {
            (magnitude, scale) = (truncated(magnitude, 10), scale - 1);
        }
        Short { unscaled: magnitude as i128 * self.unscaled.signum(), scale }
    }

    /// Correctly rounded.
    #[inline]
    pub(crate) fn to_f64(self) -> Option<f64> {
        let (magnitude, unit) = (self.magnitude(), POWERS_OF_TEN[self.scale as usize]);
        // When both operands are exact as floats, their quotient is rounded once.
        if magnitude < 1 << f64::MANTISSA_DIGITS && self.scale <= 18 {
            return Some(self.unscaled as i64 as f64 / unit as i64 as f64);
        }
        // Otherwise a quotient of at least 63 bits is, whose last bit stands for any remainder.
        let fives = u128::from(u64::try_from(unit >> self.scale).ok()?);
        let shift = magnitude.leading_zeros();
        let dividend = magnitude.checked_shl(shift)?;
        let whole = dividend / fives;
        let twos = f64::from_bits(u64::from(1023 - shift - self.scale) << 52);
        let size = (whole | u128::from(whole * fives != dividend)) as f64 * twos;
        Some(if self.unscaled < 0 { -size } else { size })
    }

    /// Rounds the float's exact value to so many digits, half to even as printing it does.
    pub(crate) fn from_float(value: f64, digits: usize) -> Option<Short> {
        if !(1e-7..1e15).contains(&value.abs()) {
            return Short::new(0, 0).filter(|_| value == 0.0);
        }
        let bits = value.abs().to_bits();
        let (mantissa, shift) = (bits & ((1 << 52) - 1) | 1 << 52, 1075 - (bits >> 52));
        let scale = u32::try_from(digits as i32 - 1 - value.abs().log10().floor() as i32).ok()?;
        let exact = shifted(mantissa.into(), scale)?;
        let (whole, rest) = (exact >> shift, exact & ((1 << shift) - 1));
        // The logarithm may be off by one beside a power of ten.
        if !(POWERS_OF_TEN[digits - 1]..POWERS_OF_TEN[digits]).contains(&(whole as i128)) {
            return None;
        }
        let rounded = whole + u128::from(rest + (whole & 1) > 1 << (shift - 1));
        Short::signed(value < 0.0, rounded, scale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Numeric, NumericColumn};

    const ROUNDINGS: [Rounding; 4] =
        [Rounding::HalfAwayFromZero, Rounding::TowardZero, Rounding::Floor, Rounding::Ceiling];

    /// Values beside every limit of the short form, each also as a big integer.
    fn edges() -> Vec<(Numeric, Numeric)> {
        let tens = POWERS_OF_TEN.iter().flat_map(|&power| [power, power / 2, power / 7]);
        let twos = [53, 63, 64, 80, 126].map(|bits| 1 << bits);
        let sizes = tens.chain(twos).chain([i128::MAX - 1]).flat_map(|it| [it - 1, it, it + 1]);
        let both = |unscaled: i128, scale| {
            (Numeric::new(unscaled, scale), Numeric::Long { unscaled: unscaled.into(), scale })
        };
        let values = sizes.flat_map(|size| [size, -size]).chain([i128::MIN]);
        let scales = [0, 1, 2, 3, 4, 16, 19, 27, 28, 38, 39];
        values.flat_map(|value| scales.map(|scale| both(value, scale))).collect()
    }

    #[test]
    fn conversions_agree_with_big_integers() {
        let (edges, mut column) = (edges(), NumericColumn::with_capacity(0));
        edges.iter().for_each(|(short, _)| column.push(Some(short)));
        let column = column.finish();
        let keys = NumericColumn::keys(&column);
        for (row, (short, long)) in edges.into_iter().enumerate() {
            let text = long.to_string();
            assert_eq!(short.to_string(), text);
            assert_eq!(column.value(row), long.to_bytes(), "{text}");
            assert_eq!(keys.value(row), Numeric::key_bytes(&long.to_bytes()), "{text}");
            assert_eq!(Numeric::from_bytes(column.value(row)).to_string(), text);
            assert_eq!(short.leading_group(), long.leading_group(), "{text}");
            assert_eq!(short.to_f64(), text.parse::<f64>().unwrap(), "{text}");
            for rounding in ROUNDINGS {
                for scale in [-2, 0, 1, 3, 18, 38, 40] {
                    let rescaled = |it: &Numeric| it.rescale(scale, rounding).to_string();
                    assert_eq!(rescaled(&short), rescaled(&long));
                }
            }
            let trimmed = long.trim_scale().to_string();
            assert_eq!(short.trim_scale().to_string(), trimmed);
            assert_eq!(Numeric::from_bytes(keys.value(row)).to_string(), trimmed);
        }
    }

    #[test]
    fn arithmetic_agrees_with_big_integers() {
        let edges = edges();
        for round in 0..40_000 {
            let (left, right) = (&edges[round % edges.len()], &edges[round * 79 / 3 % edges.len()]);
            let answers = |left: &Numeric, right: &Numeric| {
                let mut sum = left.clone();
                let results = [
                    sum.add(right).map(|()| sum),
                    left.minus(right),
                    left.times(right),
                    left.divide(right),
                    left.remainder(right),
                    left.divide_to(right, 0, ROUNDINGS[round % 4]),
                ];
                (results.map(|result| result.map(|it| it.to_string())), left.compare(right))
            };
            assert_eq!(answers(&left.0, &right.0), answers(&left.1, &right.1));
        }
    }

    #[test]
    fn a_float_is_rounded_as_it_is_printed() {
        let ties = [100_000.5, 100_001.5, 100_000_000_000_000.5, 100_000_000_000_001.5, f64::NAN];
        for float in edges().iter().map(|(short, _)| short.to_f64()).chain(ties) {
            for value in [float.next_down(), float, float.next_up()] {
                for digits in [1, 6, 15] {
                    let printed = Numeric::parse(&format!("{value:.*e}", digits - 1)).unwrap();
                    let converted = Numeric::from_float(value, digits).unwrap();
                    assert_eq!(converted.to_string(), printed.trim_scale().to_string());
                }
            }
        }
    }
}
