//! Floating-point numbers as integers.
//!
//! Most floats that people store were decimals first, such as 12.5 or 0.07. As in ALP, a block of
//! those is scaled by a power of ten. Any other block keeps its bits. Either way every bit comes
//! back, with the sign of a zero and the payload of a NaN.

use super::input::Input;
use crate::store::DecodeResult;

const POWERS: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];

/// What a block's integers are divided by, or `None` if they are the floats' bits.
#[derive(Clone, Copy)]
pub struct Divisor(Option<f64>);

pub(super) trait Float: Copy + Into<f64> {
    fn narrow(wide: f64) -> Self;

    fn bits(self) -> i64;

    fn of_bits(bits: i64) -> Self;
}

impl Float for f32 {
    fn narrow(wide: f64) -> f32 {
        wide as f32
    }

    fn bits(self) -> i64 {
        self.to_bits().into()
    }

    fn of_bits(bits: i64) -> f32 {
        f32::from_bits(bits as u32)
    }
}

impl Float for f64 {
    fn narrow(wide: f64) -> f64 {
        wide
    }

    fn bits(self) -> i64 {
        self.to_bits() as i64
    }

    fn of_bits(bits: i64) -> f64 {
        f64::from_bits(bits as u64)
    }
}

impl Divisor {
    /// Appends the divisor that suits `values`, and returns their integers.
    pub(super) fn write<F: Float>(values: &[F], into: &mut Vec<u8>) -> Vec<i64> {
        for (exponent, power) in POWERS.into_iter().enumerate() {
            let scale = |&value: &F| {
                let scaled = value.into() * power;
                let integer = (scaled + 0.5_f64.copysign(scaled)) as i64;
                (Divisor(Some(power)).apply::<F>(integer).bits() == value.bits()).then_some(integer)
            };
            if let Some(integers) = values.iter().map(scale).collect() {
                into.push(exponent as u8);
                return integers;
            }
        }
        into.push(POWERS.len() as u8);
        values.iter().map(|value| value.bits()).collect()
    }

    pub(super) fn read(input: &mut Input) -> DecodeResult<Divisor> {
        Ok(Divisor(POWERS.get(input.count(POWERS.len())?).copied()))
    }

    pub(super) fn apply<F: Float>(self, integer: i64) -> F {
        match self.0 {
            Some(power) => F::narrow(integer as f64 / power),
            None => F::of_bits(integer),
        }
    }
}
