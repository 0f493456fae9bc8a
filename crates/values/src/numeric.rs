//! Unconstrained `numeric`: any number of digits, and a display scale that belongs to each value.
//!
//! Sums, differences and products are exact. A quotient has the scale that PostgreSQL would choose
//! for those two operands, which is why no fixed-scale Arrow type can hold the result of a
//! division.
//!
//! Each operation first tries [128 bits](Short), inlined into its caller's loop over the rows.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};

pub use crate::numeric_short::Rounding;
use crate::numeric_short::{Short, parse_short};
use crate::{Result, SqlError, SqlState};

#[derive(Clone, Debug)]
pub enum Numeric {
    Short(Short),
    /// `unscaled / 10^scale`.
    Long {
        unscaled: BigInt,
        scale: u32,
    },
    Infinity {
        negative: bool,
    },
    NaN,
}

pub(super) const SIGNIFICANT_DIGITS: i32 = 16;
pub(super) const MAX_CHOSEN_SCALE: i32 = 1000;
pub(super) const MAX_SCALE: u32 = 16_383;
pub(super) const MAX_WHOLE_DIGITS: u64 = 131_000;

pub(super) fn power_of_ten(exponent: u32) -> BigInt {
    10u128.checked_pow(exponent).map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

pub(super) fn overflow() -> SqlError {
    SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("value overflows numeric format")
}

/// Enough for sixteen significant digits, by an estimate from the operands' leading groups of four,
/// and no less than either operand's scale.
#[inline(always)]
pub(super) fn quotient_scale(dividend: (i32, u16), divisor: (i32, u16), least: u32) -> u32 {
    let weight = dividend.0 - divisor.0 - i32::from(dividend.1 <= divisor.1);
    (SIGNIFICANT_DIGITS - weight * 4).max(least as i32).min(MAX_CHOSEN_SCALE) as u32
}

fn quotient(dividend: &BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let truncated = dividend / divisor;
    let remainder = dividend - &truncated * divisor;
    let negative = dividend.sign() != divisor.sign();
    let away = remainder.sign() != Sign::NoSign
        && rounding.goes_away(negative, remainder.magnitude() * 2u8 >= *divisor.magnitude());
    truncated + if away { 1 - 2 * i32::from(negative) } else { 0 }
}

impl Numeric {
    #[inline(always)]
    pub fn new(unscaled: impl Into<i128>, scale: u32) -> Numeric {
        let unscaled = unscaled.into();
        match Short::new(unscaled, scale) {
            Some(short) => Numeric::Short(short),
            None => Numeric::from_big(unscaled.into(), scale),
        }
    }

    pub(super) fn from_big(unscaled: BigInt, scale: u32) -> Numeric {
        let short = i128::try_from(&unscaled).ok().and_then(|it| Short::new(it, scale));
        short.map_or(Numeric::Long { unscaled, scale }, Numeric::Short)
    }

    /// The value times ten to its own scale, if it is finite.
    pub(super) fn to_big(&self) -> Option<BigInt> {
        match self {
            Numeric::Short(short) => Some(short.unscaled.into()),
            Numeric::Long { unscaled, .. } => Some(unscaled.clone()),
            _ => None,
        }
    }

    pub(super) fn checked(unscaled: BigInt, scale: u32) -> Result<Numeric> {
        if unscaled.bits() * 30_103 / 100_000 > MAX_WHOLE_DIGITS + u64::from(scale) {
            return Err(overflow());
        }
        let exact = Numeric::from_big(unscaled, scale);
        Ok(if scale > MAX_SCALE { exact.round(MAX_SCALE as i32) } else { exact })
    }

    pub fn parse(text: &str) -> Result<Numeric> {
        if let Some((unscaled, scale)) = parse_short(text.as_bytes()) {
            return Ok(Numeric::new(unscaled, scale as u32));
        }
        let invalid = || SqlError::invalid_text("numeric", text);
        let trimmed = text.trim_ascii();
        let negative = trimmed.starts_with('-');
        let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
        if trimmed.eq_ignore_ascii_case("nan") {
            return Ok(Numeric::NaN);
        }
        if unsigned.eq_ignore_ascii_case("infinity") || unsigned.eq_ignore_ascii_case("inf") {
            return Ok(Numeric::Infinity { negative });
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let scale =
            fraction.len() as i64 - i64::from(exponent.parse::<i32>().map_err(|_| invalid())?);
        if scale > MAX_SCALE.into() || digits.len() as i64 - scale > MAX_WHOLE_DIGITS as i64 {
            return Err(overflow());
        }
        let mut unscaled: BigInt = digits.parse().map_err(|_| invalid())?;
        if scale < 0 {
            unscaled *= power_of_ten(-scale as u32);
        }
        Ok(Numeric::from_big(if negative { -unscaled } else { unscaled }, scale.max(0) as u32))
    }

    /// Keeps as many digits as a float of that width can be trusted for.
    pub fn from_float(value: f64, significant_digits: usize) -> Result<Numeric> {
        if let Some(short) = Short::from_float(value, significant_digits) {
            return Ok(Numeric::Short(short.trim_scale()));
        }
        Ok(Numeric::parse(&format!("{value:.*e}", significant_digits - 1))?.trim_scale())
    }

    #[inline]
    pub fn to_f64(&self) -> f64 {
        if let Numeric::Short(short) = self
            && let Some(float) = short.to_f64()
        {
            return float;
        }
        self.to_string().parse().expect("Rust reads every form that a numeric is shown in")
    }

    /// The value times `10^scale`, if that is finite and fits.
    #[inline(always)]
    pub fn to_unscaled(&self, scale: u32, rounding: Rounding) -> Option<i128> {
        match self.rescale(scale as i32, rounding) {
            Numeric::Short(short) => Some(short.unscaled),
            Numeric::Long { unscaled, .. } => i128::try_from(unscaled).ok(),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn to_integer<N: TryFrom<i128>>(&self, type_name: &str) -> Result<N> {
        if !self.is_finite() {
            return Err(SqlError::unsupported(format!("converting {self} to {type_name}")));
        }
        (self.to_unscaled(0, Rounding::HalfAwayFromZero).and_then(|whole| N::try_from(whole).ok()))
            .ok_or_else(|| SqlError::out_of_range(type_name))
    }

    #[inline(always)]
    pub fn is_finite(&self) -> bool {
        matches!(self, Numeric::Short(_) | Numeric::Long { .. })
    }

    #[inline(always)]
    pub fn scale(&self) -> u32 {
        match self {
            Numeric::Short(Short { scale, .. }) | Numeric::Long { scale, .. } => *scale,
            _ => 0,
        }
    }

    /// -1, 0 or 1. NaN is greater than every number, so it counts as positive.
    #[inline(always)]
    pub fn signum(&self) -> i32 {
        match self {
            Numeric::Short(short) => short.unscaled.signum() as i32,
            Numeric::Long { unscaled, .. } => unscaled.sign().cmp(&Sign::NoSign) as i32,
            Numeric::Infinity { negative: true } => -1,
            _ => 1,
        }
    }

    /// A negative scale rounds to tens, hundreds and so on.
    #[inline(always)]
    pub fn rescale(&self, target: i32, rounding: Rounding) -> Numeric {
        if let Numeric::Short(short) = self
            && target >= 0
            && let Some(rescaled) = short.rescale(target as u32, rounding)
        {
            return Numeric::Short(rescaled);
        }
        self.long_rescale(target, rounding)
    }

    fn long_rescale(&self, target: i32, rounding: Rounding) -> Numeric {
        let Some(unscaled) = self.to_big() else { return self.clone() };
        let target = target.clamp(-(MAX_WHOLE_DIGITS as i32), MAX_SCALE as i32);
        let unscaled = match target - self.scale() as i32 {
            0 => unscaled,
            shift @ 1.. => unscaled * power_of_ten(shift as u32),
            shift => quotient(&unscaled, &power_of_ten(-shift as u32), rounding),
        };
        match u32::try_from(target) {
            Ok(scale) => Numeric::from_big(unscaled, scale),
            Err(_) => Numeric::from_big(unscaled * power_of_ten(-target as u32), 0),
        }
    }

    #[inline(always)]
    pub fn round(&self, scale: i32) -> Numeric {
        self.rescale(scale, Rounding::HalfAwayFromZero)
    }

    pub fn trim_scale(mut self) -> Numeric {
        if let Numeric::Short(short) = self {
            return Numeric::Short(short.trim_scale());
        }
        while let Numeric::Long { unscaled, scale: scale @ 1.. } = &mut self
            && (&*unscaled % 10u8).sign() == Sign::NoSign
        {
            *unscaled /= 10u8;
            *scale -= 1;
        }
        self
    }

    #[inline(always)]
    pub fn negate(self) -> Numeric {
        match self {
            Numeric::Short(short) => Numeric::Short(Short { unscaled: -short.unscaled, ..short }),
            Numeric::Long { unscaled, scale } => Numeric::Long { unscaled: -unscaled, scale },
            Numeric::Infinity { negative } => Numeric::Infinity { negative: !negative },
            Numeric::NaN => Numeric::NaN,
        }
    }

    #[inline(always)]
    pub fn abs(self) -> Numeric {
        if self.signum() < 0 { self.negate() } else { self }
    }

    /// Both values as integers of one scale, if both are finite.
    fn aligned(&self, other: &Numeric) -> Option<(BigInt, BigInt, u32)> {
        let scale = self.scale().max(other.scale());
        let widened = |value: &Numeric| Some(value.to_big()? * power_of_ten(scale - value.scale()));
        Some((widened(self)?, widened(other)?, scale))
    }

    /// Where an operand is infinite or NaN, the rules are those of floats and only signs matter.
    fn beyond_finite(&self, other: &Numeric, operation: fn(f64, f64) -> f64) -> Result<Numeric> {
        let stand_in = |value: &Numeric| {
            if value.is_finite() { value.signum().into() } else { value.to_f64() }
        };
        Numeric::from_float(operation(stand_in(self), stand_in(other)), 1)
    }

    /// Like [`plus`](Self::plus), in place.
    #[inline(always)]
    pub fn add(&mut self, other: &Numeric) -> Result<()> {
        if let (Numeric::Short(left), Numeric::Short(right)) = (&mut *self, other)
            && let Some(sum) = left.plus(*right)
        {
            *left = sum;
        } else {
            *self = self.long_plus(other)?;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn plus(&self, other: &Numeric) -> Result<Numeric> {
        if let (Numeric::Short(left), Numeric::Short(right)) = (self, other)
            && let Some(sum) = left.plus(*right)
        {
            return Ok(Numeric::Short(sum));
        }
        self.long_plus(other)
    }

    fn long_plus(&self, other: &Numeric) -> Result<Numeric> {
        match self.aligned(other) {
            Some((left, right, scale)) => Numeric::checked(left + right, scale),
            None => self.beyond_finite(other, |left, right| left + right),
        }
    }

    #[inline(always)]
    pub fn minus(&self, other: &Numeric) -> Result<Numeric> {
        self.plus(&other.clone().negate())
    }

    #[inline(always)]
    pub fn times(&self, other: &Numeric) -> Result<Numeric> {
        if let (Numeric::Short(left), Numeric::Short(right)) = (self, other)
            && let Some(product) = left.times(*right)
        {
            return Ok(Numeric::Short(product));
        }
        self.long_times(other)
    }

    fn long_times(&self, other: &Numeric) -> Result<Numeric> {
        match (self.to_big(), other.to_big()) {
            (Some(left), Some(right)) => {
                Numeric::checked(left * right, self.scale() + other.scale())
            }
            _ => self.beyond_finite(other, |left, right| left * right),
        }
    }

    #[inline(always)]
    pub fn divide(&self, divisor: &Numeric) -> Result<Numeric> {
        self.divide_to(divisor, self.quotient_scale(divisor), Rounding::HalfAwayFromZero)
    }

    #[inline(always)]
    pub(super) fn quotient_scale(&self, divisor: &Numeric) -> u32 {
        let least = self.scale().max(divisor.scale());
        quotient_scale(self.leading_group(), divisor.leading_group(), least)
    }

    #[inline(always)]
    pub fn divide_to(&self, divisor: &Numeric, scale: u32, rounding: Rounding) -> Result<Numeric> {
        if divisor.signum() == 0 && !matches!(self, Numeric::NaN) {
            return Err(SqlError::division_by_zero());
        }
        if let (Numeric::Short(left), Numeric::Short(right)) = (self, divisor)
            && let Some(quotient) = left.divide_to(*right, scale, rounding)
        {
            return Ok(Numeric::Short(quotient));
        }
        self.long_divide_to(divisor, scale, rounding)
    }

    fn long_divide_to(&self, divisor: &Numeric, scale: u32, rounding: Rounding) -> Result<Numeric> {
        match self.aligned(divisor) {
            Some((left, right, _)) => {
                Numeric::checked(quotient(&(left * power_of_ten(scale)), &right, rounding), scale)
            }
            None => self.beyond_finite(divisor, |left, right| left / right),
        }
    }

    pub fn remainder(&self, divisor: &Numeric) -> Result<Numeric> {
        if divisor.signum() == 0 && !matches!(self, Numeric::NaN) {
            return Err(SqlError::division_by_zero());
        }
        if let (Numeric::Short(left), Numeric::Short(right)) = (self, divisor)
            && let Some((left, right, scale)) = left.aligned(*right)
        {
            return Ok(Numeric::new(left % right, scale));
        }
        Ok(match (self.aligned(divisor), divisor) {
            (Some((left, right, scale)), _) => Numeric::from_big(left % right, scale),
            (None, Numeric::Infinity { .. }) if self.is_finite() => self.clone(),
            (None, _) => Numeric::NaN,
        })
    }

    pub fn compare(&self, other: &Numeric) -> Ordering {
        if let (Numeric::Short(left), Numeric::Short(right)) = (self, other)
            && let Some((left, right, _)) = left.aligned(*right)
        {
            return left.cmp(&right);
        }
        match self.aligned(other) {
            Some((left, right, _)) => left.cmp(&right),
            None => self.to_bytes().cmp(&other.to_bytes()),
        }
    }
}

impl From<i64> for Numeric {
    fn from(whole: i64) -> Numeric {
        Numeric::new(whole, 0)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.signum() < 0 { "-" } else { "" };
        let scale = self.scale() as usize;
        let mut finite = |digits: &str| match digits.split_at(digits.len().saturating_sub(scale)) {
            (whole, "") => write!(formatter, "{sign}{whole}"),
            (whole, fraction) => write!(formatter, "{sign}{whole:0>1}.{fraction:0>scale$}"),
        };
        match self {
            Numeric::NaN => formatter.write_str("NaN"),
            Numeric::Infinity { .. } => write!(formatter, "{sign}Infinity"),
            Numeric::Short(short) => finite(itoa::Buffer::new().format(short.magnitude())),
            Numeric::Long { unscaled, .. } => finite(&unscaled.magnitude().to_string()),
        }
    }
}
