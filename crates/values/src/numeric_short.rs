//! The values of `numeric` that fit in 128 bits, which nearly all do.
//!
//! Each operation gives exactly the value and the scale that it would with big integers, or `None`
//! if any step does not fit. `Numeric` then does it again with big integers.

pub const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Floor,
    Ceiling,
}

impl Rounding {
    /// Whether a quotient that leaves a remainder is rounded away from zero.
    #[inline(always)]
    pub(super) fn goes_away(self, negative: bool, leaves_half: bool) -> bool {
        match self {
            Rounding::HalfAwayFromZero => leaves_half,
            Rounding::TowardZero => false,
            Rounding::Floor => negative,
            Rounding::Ceiling => !negative,
        }
    }
}

/// The usual case: a sign, at most eighteen digits, and perhaps a point.
pub(super) fn parse_short(text: &[u8]) -> Option<(i64, i8)> {
    let unsigned = text.strip_prefix(b"-").unwrap_or(text);
    if unsigned.is_empty() || unsigned.len() > 18 || unsigned == b"." {
        return None;
    }
    let (mut value, mut scale) = (0i64, None);
    for (index, &byte) in unsigned.iter().enumerate() {
        match byte {
            b'0'..=b'9' => value = value * 10 + i64::from(byte - b'0'),
            b'.' if scale.is_none() => scale = Some(unsigned.len() - index - 1),
            _ => return None,
        }
    }
    Some((if unsigned.len() < text.len() { -value } else { value }, scale.unwrap_or(0) as i8))
}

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

/// One instruction, with no branch on a sign, if both factors fit in 64 bits.
#[inline(always)]
fn narrow_product(left: i128, right: i128) -> Option<i128> {
    Some(i128::from(i64::try_from(left).ok()?) * i128::from(i64::try_from(right).ok()?))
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
        if self.scale == other.scale {
            return Some((self.unscaled, other.unscaled, self.scale));
        }
        let scale = self.scale.max(other.scale);
        let widened =
            |it: Short| narrow_product(it.unscaled, POWERS_OF_TEN[(scale - it.scale) as usize]);
        if let (Some(left), Some(right)) = (widened(self), widened(other)) {
            return Some((left, right, scale));
        }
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
        if let Some(product) = narrow_product(self.unscaled, other.unscaled) {
            return Short::new(product, self.scale + other.scale);
        }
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
