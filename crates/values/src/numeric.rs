//! Unconstrained `numeric`: any number of digits, and a display scale that belongs to each value.
//!
//! Sums, differences and products are exact. A quotient has the scale that PostgreSQL would choose
//! for those two operands, which is why no fixed-scale Arrow type can hold the result of a
//! division.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};

use crate::{Result, SqlError, SqlState};

#[derive(Clone, Debug)]
pub enum Numeric {
    /// `unscaled / 10^scale`.
    Finite {
        unscaled: BigInt,
        scale: u32,
    },
    Infinity {
        negative: bool,
    },
    NaN,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Floor,
    Ceiling,
}

pub(super) const SIGNIFICANT_DIGITS: i32 = 16;
pub(super) const MAX_CHOSEN_SCALE: i32 = 1000;
pub(super) const MAX_SCALE: u32 = 16_383;
const MAX_WHOLE_DIGITS: u64 = 131_000;

pub(super) fn power_of_ten(exponent: u32) -> BigInt {
    10u128.checked_pow(exponent).map_or_else(|| BigInt::from(10).pow(exponent), BigInt::from)
}

pub(super) fn overflow() -> SqlError {
    SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("value overflows numeric format")
}

fn quotient(dividend: &BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let truncated = dividend / divisor;
    let remainder = dividend - &truncated * divisor;
    let negative = dividend.sign() != divisor.sign();
    let away = match rounding {
        _ if remainder.sign() == Sign::NoSign => false,
        Rounding::HalfAwayFromZero => remainder.magnitude() * 2u8 >= *divisor.magnitude(),
        Rounding::TowardZero => false,
        Rounding::Floor => negative,
        Rounding::Ceiling => !negative,
    };
    truncated + if away { 1 - 2 * i32::from(negative) } else { 0 }
}

impl Numeric {
    pub fn new(unscaled: impl Into<BigInt>, scale: u32) -> Numeric {
        Numeric::Finite { unscaled: unscaled.into(), scale }
    }

    pub(super) fn checked(unscaled: BigInt, scale: u32) -> Result<Numeric> {
        if unscaled.bits() * 30_103 / 100_000 > MAX_WHOLE_DIGITS + u64::from(scale) {
            return Err(overflow());
        }
        let exact = Numeric::new(unscaled, scale);
        Ok(if scale > MAX_SCALE { exact.round(MAX_SCALE as i32) } else { exact })
    }

    pub fn parse(text: &str) -> Result<Numeric> {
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
        Ok(Numeric::new(if negative { -unscaled } else { unscaled }, scale.max(0) as u32))
    }

    /// Keeps as many digits as a float of that width can be trusted for.
    pub fn from_float(value: f64, significant_digits: usize) -> Result<Numeric> {
        Ok(Numeric::parse(&format!("{value:.*e}", significant_digits - 1))?.trim_scale())
    }

    pub fn to_f64(&self) -> f64 {
        self.to_string().parse().expect("Rust reads every form that a numeric is shown in")
    }

    /// The value times `10^scale`, if that is finite and fits.
    pub fn to_unscaled(&self, scale: u32, rounding: Rounding) -> Option<i128> {
        match self.rescale(scale as i32, rounding) {
            Numeric::Finite { unscaled, .. } => i128::try_from(unscaled).ok(),
            _ => None,
        }
    }

    pub fn to_integer<N: TryFrom<i128>>(&self, type_name: &str) -> Result<N> {
        if !self.is_finite() {
            return Err(SqlError::unsupported(format!("converting {self} to {type_name}")));
        }
        (self.to_unscaled(0, Rounding::HalfAwayFromZero).and_then(|whole| N::try_from(whole).ok()))
            .ok_or_else(|| SqlError::out_of_range(type_name))
    }

    pub fn is_finite(&self) -> bool {
        matches!(self, Numeric::Finite { .. })
    }

    pub fn scale(&self) -> u32 {
        if let Numeric::Finite { scale, .. } = self { *scale } else { 0 }
    }

    /// -1, 0 or 1. NaN is greater than every number, so it counts as positive.
    pub fn signum(&self) -> i32 {
        match self {
            Numeric::Finite { unscaled, .. } => unscaled.sign().cmp(&Sign::NoSign) as i32,
            Numeric::Infinity { negative: true } => -1,
            _ => 1,
        }
    }

    /// A negative scale rounds to tens, hundreds and so on.
    pub fn rescale(&self, target: i32, rounding: Rounding) -> Numeric {
        let Numeric::Finite { unscaled, scale } = self else { return self.clone() };
        let target = target.clamp(-(MAX_WHOLE_DIGITS as i32), MAX_SCALE as i32);
        let unscaled = match target - *scale as i32 {
            0 => unscaled.clone(),
            shift @ 1.. => unscaled * power_of_ten(shift as u32),
            shift => quotient(unscaled, &power_of_ten(-shift as u32), rounding),
        };
        match u32::try_from(target) {
            Ok(scale) => Numeric::new(unscaled, scale),
            Err(_) => Numeric::new(unscaled * power_of_ten(-target as u32), 0),
        }
    }

    pub fn round(&self, scale: i32) -> Numeric {
        self.rescale(scale, Rounding::HalfAwayFromZero)
    }

    pub fn trim_scale(mut self) -> Numeric {
        while let Numeric::Finite { unscaled, scale: scale @ 1.. } = &mut self
            && (&*unscaled % 10u8).sign() == Sign::NoSign
        {
            *unscaled /= 10u8;
            *scale -= 1;
        }
        self
    }

    pub fn negate(self) -> Numeric {
        match self {
            Numeric::Finite { unscaled, scale } => Numeric::new(-unscaled, scale),
            Numeric::Infinity { negative } => Numeric::Infinity { negative: !negative },
            Numeric::NaN => Numeric::NaN,
        }
    }

    pub fn abs(self) -> Numeric {
        if self.signum() < 0 { self.negate() } else { self }
    }

    /// Both values as integers of one scale, if both are finite.
    fn aligned(&self, other: &Numeric) -> Option<(BigInt, BigInt, u32)> {
        let scale = self.scale().max(other.scale());
        match (self.round(scale as i32), other.round(scale as i32)) {
            (Numeric::Finite { unscaled: left, .. }, Numeric::Finite { unscaled: right, .. }) => {
                Some((left, right, scale))
            }
            _ => None,
        }
    }

    /// Where an operand is infinite or NaN, the rules are those of floats and only signs matter.
    fn beyond_finite(&self, other: &Numeric, operation: fn(f64, f64) -> f64) -> Result<Numeric> {
        let stand_in = |value: &Numeric| {
            if value.is_finite() { value.signum().into() } else { value.to_f64() }
        };
        Numeric::from_float(operation(stand_in(self), stand_in(other)), 1)
    }

    pub fn plus(&self, other: &Numeric) -> Result<Numeric> {
        match self.aligned(other) {
            Some((left, right, scale)) => Numeric::checked(left + right, scale),
            None => self.beyond_finite(other, |left, right| left + right),
        }
    }

    pub fn minus(&self, other: &Numeric) -> Result<Numeric> {
        self.plus(&other.clone().negate())
    }

    pub fn times(&self, other: &Numeric) -> Result<Numeric> {
        match (self, other) {
            (Numeric::Finite { unscaled: left, .. }, Numeric::Finite { unscaled: right, .. }) => {
                Numeric::checked(left * right, self.scale() + other.scale())
            }
            _ => self.beyond_finite(other, |left, right| left * right),
        }
    }

    pub fn divide(&self, divisor: &Numeric) -> Result<Numeric> {
        self.divide_to(divisor, self.quotient_scale(divisor), Rounding::HalfAwayFromZero)
    }

    /// Enough for sixteen significant digits, by an estimate in groups of four, and no less than
    /// either operand's scale.
    pub(super) fn quotient_scale(&self, divisor: &Numeric) -> u32 {
        let ((our_weight, ours), (their_weight, theirs)) =
            (self.leading_group(), divisor.leading_group());
        let weight = our_weight - their_weight - i32::from(ours <= theirs);
        let least = self.scale().max(divisor.scale()) as i32;
        (SIGNIFICANT_DIGITS - weight * 4).max(least).min(MAX_CHOSEN_SCALE) as u32
    }

    pub fn divide_to(&self, divisor: &Numeric, scale: u32, rounding: Rounding) -> Result<Numeric> {
        if divisor.signum() == 0 && !matches!(self, Numeric::NaN) {
            return Err(SqlError::division_by_zero());
        }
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
        Ok(match (self.aligned(divisor), divisor) {
            (Some((left, right, scale)), _) => Numeric::new(left % right, scale),
            (None, Numeric::Infinity { .. }) if self.is_finite() => self.clone(),
            (None, _) => Numeric::NaN,
        })
    }

    pub fn compare(&self, other: &Numeric) -> Ordering {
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
        match self {
            Numeric::NaN => formatter.write_str("NaN"),
            Numeric::Infinity { .. } => write!(formatter, "{sign}Infinity"),
            Numeric::Finite { unscaled, scale: 0 } => write!(formatter, "{unscaled}"),
            Numeric::Finite { unscaled, scale } => {
                let digits = format!("{:01$}", unscaled.magnitude(), *scale as usize + 1);
                let (whole, fraction) = digits.split_at(digits.len() - *scale as usize);
                write!(formatter, "{sign}{whole}.{fraction}")
            }
        }
    }
}
