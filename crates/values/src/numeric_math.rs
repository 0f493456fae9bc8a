//! Roots, logarithms, powers and variance of [`Numeric`]s. Each is computed with guard digits and
//! rounded once, to the scale that PostgreSQL 15 chooses from an estimate of the result's size.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::{BigInt, Sign};

use super::numeric::{
    MAX_CHOSEN_SCALE, MAX_WHOLE_DIGITS, Numeric, Rounding, SIGNIFICANT_DIGITS, overflow,
    power_of_ten,
};
use crate::{Result, SqlState};

const GUARD_DIGITS: u32 = 30;
const MAX_EXPONENT: f64 = 6000.0;

/// The scale for a result whose first digit is expected at `10^weight`.
fn scale_for(weight: i32, operands: &[&Numeric]) -> u32 {
    let least = operands.iter().map(|operand| operand.scale()).max().unwrap_or(0);
    (SIGNIFICANT_DIGITS - weight).max(least as i32).min(MAX_CHOSEN_SCALE) as u32
}

impl Numeric {
    fn fixed(&self, scale: u32) -> BigInt {
        self.round(scale as i32).to_big().unwrap_or_default()
    }

    pub fn sqrt(&self) -> Result<Numeric> {
        if self.signum() < 0 {
            let state = SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION;
            return Err(state.error("cannot take square root of a negative number"));
        }
        Ok(self.sqrt_to(scale_for(self.leading_group().0 * 2 + 1, &[self])))
    }

    fn sqrt_to(&self, scale: u32) -> Numeric {
        if !self.is_finite() {
            return self.clone();
        }
        let working = scale + GUARD_DIGITS;
        Numeric::from_big(self.fixed(2 * working).sqrt(), working).round(scale as i32)
    }

    /// The natural logarithm as a float, for values beyond a float's range too.
    fn rough_ln(&self) -> f64 {
        let digits = self.fixed(self.scale()).magnitude().to_string();
        let leading = &digits[..digits.len().min(17)];
        let shift = (digits.len() - leading.len()) as f64 - f64::from(self.scale());
        leading.parse::<f64>().unwrap_or(1.0).ln() + shift * LN_10
    }

    /// The decimal place at which the logarithm's first digit is expected.
    fn ln_weight(&self) -> Result<i32> {
        if self.signum() <= 0 {
            let what = if self.signum() == 0 { "zero" } else { "a negative number" };
            return Err(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM
                .error(format!("cannot take logarithm of {what}")));
        }
        let excess = self.minus(&1.into())?.abs();
        if excess.compare(&Numeric::new(1, 1)).is_gt() {
            return Ok(self.rough_ln().abs().log10() as i32);
        }
        let (weight, group) = excess.leading_group();
        Ok(weight * 4 + group.checked_ilog10().unwrap_or(0) as i32)
    }

    /// Takes square roots until the value is near one, then sums the series of the inverse
    /// hyperbolic tangent.
    fn ln_to(&self, scale: u32) -> Result<Numeric> {
        let working = scale + self.scale() + GUARD_DIGITS;
        let one = power_of_ten(working);
        let (mut value, mut roots) = (self.fixed(working), 0u32);
        while (&value - &one).magnitude() * 10u8 > *one.magnitude() {
            crate::checkpoint()?;
            value = (value * &one).sqrt();
            roots += 1;
        }
        let mut power = (&value - &one) * &one / (&value + &one);
        let square = &power * &power / &one;
        let (mut sum, mut odd) = (BigInt::ZERO, 1u32);
        while power.sign() != Sign::NoSign {
            crate::checkpoint()?;
            sum += &power / odd;
            power = power * &square / &one;
            odd += 2;
        }
        Ok(Numeric::from_big(sum << (roots + 1), working).round(scale as i32))
    }

    pub fn ln(&self) -> Result<Numeric> {
        let scale = scale_for(self.ln_weight()?, &[self]);
        Ok(if self.is_finite() { self.ln_to(scale)? } else { self.clone() })
    }

    pub fn log(&self, base: &Numeric) -> Result<Numeric> {
        if matches!((self, base), (Numeric::NaN, _) | (_, Numeric::NaN)) {
            return Ok(Numeric::NaN);
        }
        let (weight, base_weight) = (self.ln_weight()?, base.ln_weight()?);
        match (self.is_finite(), base.is_finite()) {
            (false, false) => return Ok(Numeric::NaN),
            (false, true) => return Ok(self.clone()),
            (true, false) => return Ok(0.into()),
            (true, true) => {}
        }
        let scale = scale_for(weight - base_weight, &[self, base]);
        let working = scale + GUARD_DIGITS + 2 * base_weight.unsigned_abs();
        self.ln_to(working)?.divide_to(&base.ln_to(working)?, scale, Rounding::HalfAwayFromZero)
    }

    /// Halves the exponent until it is small, sums the series, and squares back.
    fn exp_to(&self, scale: u32) -> Result<Numeric> {
        let rough = self.to_f64();
        if rough.abs() >= MAX_EXPONENT {
            return if rough < 0.0 { Ok(Numeric::new(0, scale)) } else { Err(overflow()) };
        }
        let working = scale + GUARD_DIGITS + (rough * LOG10_E) as u32;
        let one = power_of_ten(working);
        let halvings = (rough.abs() as u32 + 1).ilog2() + 5;
        let small = self.fixed(working) / (1u32 << halvings);
        let (mut sum, mut term, mut index) = (BigInt::ZERO, one.clone(), 1u32);
        while term.sign() != Sign::NoSign {
            crate::checkpoint()?;
            sum += &term;
            term = term * &small / &one / index;
            index += 1;
        }
        let result = (0..halvings).fold(sum, |root, _| &root * &root / &one);
        Ok(Numeric::from_big(result, working).round(scale as i32))
    }

    pub fn exp(&self) -> Result<Numeric> {
        if !self.is_finite() {
            return Numeric::from_float(self.to_f64().exp(), 1);
        }
        self.exp_to(scale_for((self.to_f64() * LOG10_E).clamp(-2000.0, 2000.0) as i32, &[self]))
    }

    pub fn power(&self, exponent: &Numeric) -> Result<Numeric> {
        let undefined = |message| Err(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION.error(message));
        let whole = exponent.clone().trim_scale().scale() == 0;
        match self.signum() {
            0 if exponent.signum() < 0 => {
                return undefined("zero raised to a negative power is undefined");
            }
            -1 if !whole => {
                return undefined(
                    "a negative number raised to a non-integer power yields a complex result",
                );
            }
            _ if !self.is_finite() || !exponent.is_finite() => {
                return self.power_beyond_finite(exponent);
            }
            0 => {
                return Ok(Numeric::from(i64::from(exponent.signum() == 0)).round(scale_for(
                    0,
                    &[self],
                )
                    as i32));
            }
            _ => {}
        }
        let digits = self.rough_ln() * exponent.to_f64() * LOG10_E;
        let weight = digits.clamp(-3000.0, 3000.0) as i32;
        let scale =
            if whole { scale_for(0, &[self]) } else { scale_for(weight, &[self, exponent]) };
        if let (true, Ok(count)) =
            (whole && self.scale() < 200, exponent.to_integer::<i8>("integer"))
        {
            let times = u32::from(count.unsigned_abs());
            let exact =
                Numeric::checked(self.fixed(self.scale()).pow(times), self.scale() * times)?;
            return match count {
                0.. => Ok(exact.round(scale as i32)),
                _ => Numeric::from(1).divide_to(&exact, scale, Rounding::HalfAwayFromZero),
            };
        }
        let magnitude = match exponent.to_integer::<i32>("integer") {
            Ok(count) if whole && digits > 0.0 => {
                self.clone().abs().raised(count, digits, scale)?
            }
            _ => {
                let working = scale + GUARD_DIGITS + weight.max(0) as u32;
                self.clone().abs().ln_to(working)?.times(exponent)?.exp_to(scale)?
            }
        };
        let negative = self.signum() < 0 && exponent.remainder(&2.into())?.signum() != 0;
        Ok(if negative { magnitude.negate() } else { magnitude })
    }

    /// A whole power that is above one and has about so many whole `digits`, by repeated squaring.
    /// It may be far greater than any exponential.
    fn raised(&self, count: i32, digits: f64, scale: u32) -> Result<Numeric> {
        if digits > MAX_WHOLE_DIGITS as f64 {
            return Err(overflow());
        }
        let working = scale + GUARD_DIGITS + digits as u32;
        let one = power_of_ten(working);
        let (written, unit) = (self.fixed(self.scale()), power_of_ten(self.scale()));
        let base = if count < 0 { unit * &one / written } else { written * &one / unit };
        let (times, mut result) = (count.unsigned_abs(), base.clone());
        for bit in (0..times.ilog2()).rev() {
            crate::checkpoint()?;
            result = &result * &result / &one;
            if times >> bit & 1 == 1 {
                result = result * &base / &one;
            }
        }
        Ok(Numeric::from_big(result, working).round(scale as i32))
    }

    /// A power with an operand that is not finite. Of the other, all that counts is its sign, and
    /// how a base compares with one or whether an exponent is odd. Rounding to a float loses those.
    fn power_beyond_finite(&self, exponent: &Numeric) -> Result<Numeric> {
        let stand_in = |value: &Numeric, size: f64| match value.is_finite() {
            true => f64::from(value.signum()) * size,
            false => value.to_f64(),
        };
        let base = stand_in(self, 2_f64.powi(self.clone().abs().compare(&1.into()) as i32));
        let is_odd = exponent.is_finite() && exponent.remainder(&2.into())?.signum() != 0;
        Numeric::from_float(base.powf(stand_in(exponent, if is_odd { 1.0 } else { 2.0 })), 1)
    }

    /// The variance of `count` values, or its root; null where there are too few.
    pub fn variance(
        count: i64,
        sum: &Numeric,
        squares: &Numeric,
        sample: bool,
        root: bool,
    ) -> Result<Option<Numeric>> {
        let degrees = count - i64::from(sample);
        if degrees <= 0 {
            return Ok(None);
        }
        let spread = squares.times(&count.into())?.minus(&sum.times(sum)?)?;
        if spread.signum() <= 0 {
            return Ok(Some(0.into()));
        }
        let variance = spread.divide(&Numeric::new(i128::from(count) * i128::from(degrees), 0))?;
        Ok(Some(if root { variance.sqrt_to(variance.scale()) } else { variance }))
    }
}
