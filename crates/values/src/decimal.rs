//! `numeric(precision, scale)`: an unscaled 128-bit integer, read and written without allocating.

use bytes::{BufMut, BytesMut};

use super::numeric::{Numeric, Rounding};
pub use super::numeric_short::POWERS_OF_TEN;
use super::numeric_short::parse_short;
use crate::{Result, SqlError, SqlState};

#[derive(Clone, Copy)]
pub struct Shape {
    pub precision: u8,
    pub scale: i8,
}

impl Shape {
    /// The least unscaled value that is too large.
    pub fn limit(self) -> i128 {
        POWERS_OF_TEN[usize::from(self.precision)]
    }

    #[inline]
    pub fn check(self, unscaled: Option<i128>) -> Result<i128> {
        unscaled
            .filter(|value| value.unsigned_abs() < self.limit() as u128)
            .ok_or_else(|| self.overflow())
    }

    #[cold]
    fn overflow(self) -> SqlError {
        let Shape { precision, scale } = self;
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value \
             less than 10^{}.",
            precision as i8 - scale
        ))
    }

    #[inline]
    pub fn fit(self, value: &Numeric) -> Result<i128> {
        if let Numeric::NaN = value {
            return Err(SqlError::unsupported("NaN in a numeric with a precision"));
        }
        self.check(value.to_unscaled(self.scale as u32, Rounding::HalfAwayFromZero))
    }

    /// Fits a value that has `scale` decimals.
    #[inline]
    pub fn refit(self, unscaled: i128, scale: i8) -> Result<i128> {
        self.check(match self.scale - scale {
            0 => Some(unscaled),
            shift @ 1.. => unscaled.checked_mul(POWERS_OF_TEN[shift as usize]),
            shift => Some(drop_digits(unscaled, -shift as usize)),
        })
    }

    pub fn parse(self, text: &[u8]) -> Result<i128> {
        match parse_short(text) {
            Some((unscaled, scale)) => self.refit(unscaled.into(), scale),
            None => self.fit(&Numeric::parse(super::primitive::utf8(text)?)?),
        }
    }
}

/// Sums and products are computed in 128 bits, where PostgreSQL has no limit.
#[inline]
pub fn within_38_digits(unscaled: Option<i128>) -> Result<i128> {
    #[cold]
    fn too_wide() -> SqlError {
        SqlError::unsupported("a result of more than 38 digits from numeric(p, s) values")
            .with_hint("Cast an operand to numeric, which has no such limit.")
    }
    unscaled.filter(|value| value.unsigned_abs() < POWERS_OF_TEN[38] as u128).ok_or_else(too_wide)
}

/// Rounds half away from zero.
fn drop_digits(unscaled: i128, digits: usize) -> i128 {
    let unit = POWERS_OF_TEN[digits];
    (unscaled + unscaled.signum() * (unit / 2)) / unit
}

pub fn write(unscaled: i128, scale: i8, out: &mut BytesMut) {
    if unscaled < 0 {
        out.put_u8(b'-');
    }
    let mut buffer = itoa::Buffer::new();
    let digits = match u64::try_from(unscaled.unsigned_abs()) {
        Ok(short) => buffer.format(short),
        Err(_) => buffer.format(unscaled.unsigned_abs()),
    };
    let scale = scale.max(0) as usize;
    let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
    out.put_slice(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.put_u8(b'.');
        out.put_bytes(b'0', scale - fraction.len());
        out.put_slice(fraction);
    }
}

/// Correctly rounded.
#[inline]
pub fn to_f64(unscaled: i128, scale: i8) -> f64 {
    Numeric::new(unscaled, scale as u32).to_f64()
}
