//! The two binary forms of a [`Numeric`], both in PostgreSQL's groups of four decimal digits.
//!
//! The held form is a class byte, the weight of the first group, the groups, a terminator, and last
//! the display scale. Its bytes sort as the numbers do, except that equal numbers may differ in
//! that last field. With the field zeroed ([`Numeric::key_bytes`]) equal numbers have equal bytes,
//! and still decode.

use bytes::{BufMut, BytesMut};
use num_bigint::{BigInt, BigUint, Sign};

use super::numeric::{MAX_SCALE, Numeric, Rounding, power_of_ten};
use crate::{Result, SqlState};

const BASE: u16 = 10_000;

const NEGATIVE_INFINITY: u8 = 0;
const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
const INFINITY: u8 = 4;
const NAN: u8 = 5;

const WIRE_NEGATIVE: u16 = 0x4000;
const WIRE_NAN: u16 = 0xC000;
const WIRE_INFINITY: u16 = 0xD000;
const WIRE_NEGATIVE_INFINITY: u16 = 0xF000;

fn words(bytes: &[u8]) -> impl ExactSizeIterator<Item = u16> + Clone {
    bytes.chunks_exact(2).map(|pair| u16::from_be_bytes([pair[0], pair[1]]))
}

impl Numeric {
    /// The power of 10,000 that the first group stands for, and the groups without zeros at either
    /// end.
    fn groups(&self) -> (i32, Vec<u16>) {
        let Numeric::Finite { unscaled, scale } = self else { return (0, Vec::new()) };
        let fraction_groups = scale.div_ceil(4);
        let digits =
            (unscaled.magnitude() * 10u32.pow(fraction_groups * 4 - scale)).to_radix_be(100);
        let group =
            |pair: &[u8]| pair.iter().fold(0, |group, &digit| group * 100 + u16::from(digit));
        let mut groups: Vec<u16> = digits.rchunks(2).rev().map(group).collect();
        let weight = groups.len() as i32 - 1 - fraction_groups as i32;
        while groups.last() == Some(&0) {
            groups.pop();
        }
        (if groups.is_empty() { 0 } else { weight }, groups)
    }

    pub(super) fn leading_group(&self) -> (i32, u16) {
        let (weight, groups) = self.groups();
        (weight, groups.first().copied().unwrap_or(0))
    }

    /// Shows at least `scale` decimals, and more if the groups need them.
    fn from_groups(
        negative: bool,
        weight: i32,
        groups: impl ExactSizeIterator<Item = u16>,
        scale: u32,
    ) -> Numeric {
        let held_scale = (groups.len() as i32 - 1 - weight) * 4;
        let magnitude = if groups.len() <= 9 {
            groups.fold(0u128, |sum, group| sum * u128::from(BASE) + u128::from(group)).into()
        } else {
            groups.fold(BigUint::ZERO, |sum, group| sum * BASE + group)
        };
        let unscaled =
            BigInt::from_biguint(if negative { Sign::Minus } else { Sign::Plus }, magnitude);
        if held_scale <= scale as i32 {
            return Numeric::new(
                unscaled * power_of_ten((scale as i32 - held_scale) as u32),
                scale,
            );
        }
        let trimmed = Numeric::new(unscaled, held_scale as u32).trim_scale();
        if trimmed.scale() < scale { trimmed.round(scale as i32) } else { trimmed }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(24);
        let (class, flip) = match (self, self.signum()) {
            (Numeric::NaN, _) => (NAN, 0),
            (Numeric::Infinity { negative }, _) => {
                (if *negative { NEGATIVE_INFINITY } else { INFINITY }, 0)
            }
            (_, 0) => (ZERO, 0),
            (_, 1) => (POSITIVE, 0),
            _ => (NEGATIVE, u16::MAX),
        };
        bytes.push(class);
        if let POSITIVE | NEGATIVE = class {
            let (weight, groups) = self.groups();
            bytes.put_u16((weight as u16 ^ 0x8000) ^ flip);
            groups.iter().for_each(|group| bytes.put_u16((group + 1) ^ flip));
            bytes.put_u16(flip);
        }
        bytes.put_u16(self.scale() as u16);
        bytes
    }

    /// Panics on bytes that neither [`Numeric::to_bytes`] nor [`Numeric::key_bytes`] made.
    pub fn from_bytes(bytes: &[u8]) -> Numeric {
        let word = |at: usize| u16::from_be_bytes([bytes[at], bytes[at + 1]]);
        let scale = word(bytes.len() - 2).into();
        match bytes[0] {
            NAN => Numeric::NaN,
            class @ (INFINITY | NEGATIVE_INFINITY) => {
                Numeric::Infinity { negative: class != INFINITY }
            }
            ZERO => Numeric::new(0, scale),
            class => {
                let flip = if class == NEGATIVE { u16::MAX } else { 0 };
                let weight = (word(1) ^ flip ^ 0x8000) as i16;
                let groups = words(&bytes[3..bytes.len() - 4]).map(|word| (word ^ flip) - 1);
                Numeric::from_groups(class == NEGATIVE, weight.into(), groups, scale)
            }
        }
    }

    pub fn key_bytes(bytes: &[u8]) -> Vec<u8> {
        [&bytes[..bytes.len() - 2], &[0, 0]].concat()
    }

    pub fn write_wire(&self, out: &mut BytesMut) {
        let (weight, groups) = self.groups();
        let sign = match self {
            Numeric::NaN => WIRE_NAN,
            Numeric::Infinity { negative: true } => WIRE_NEGATIVE_INFINITY,
            Numeric::Infinity { negative: false } => WIRE_INFINITY,
            _ if self.signum() < 0 => WIRE_NEGATIVE,
            _ => 0,
        };
        let header = [groups.len() as u16, weight as u16, sign, self.scale() as u16];
        header.into_iter().chain(groups).for_each(|word| out.put_u16(word));
    }

    pub fn from_wire(bytes: &[u8]) -> Result<Numeric> {
        let invalid =
            || SqlState::INVALID_BINARY_REPRESENTATION.error("invalid external \"numeric\" value");
        let mut groups = words(bytes);
        let mut header = || groups.next().ok_or_else(invalid);
        let (count, weight, sign, scale) =
            (header()?, header()? as i16, header()?, u32::from(header()?));
        if bytes.len() != 8 + 2 * usize::from(count)
            || scale > MAX_SCALE
            || groups.clone().any(|group| group >= BASE)
        {
            return Err(invalid());
        }
        Ok(match sign {
            WIRE_NAN => Numeric::NaN,
            WIRE_INFINITY | WIRE_NEGATIVE_INFINITY => {
                Numeric::Infinity { negative: sign != WIRE_INFINITY }
            }
            0 | WIRE_NEGATIVE => Numeric::from_groups(sign != 0, weight.into(), groups, scale)
                .rescale(scale as i32, Rounding::TowardZero),
            _ => return Err(invalid()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASCENDING: &str = "-Infinity -1e50 -10000.5 -10000 -9999.99990 -1.0001 -1 -0.00001 \
                             0.000 1e-60 0.00001 \
        0.5 1.00 1.0001 1.00010001 9999 10000 123456789012345678901234567890123456789012.50 \
        Infinity NaN";

    #[test]
    fn bytes_keep_order_value_and_scale() {
        let numbers: Vec<Numeric> =
            ASCENDING.split(' ').map(|text| Numeric::parse(text).unwrap()).collect();
        assert!(numbers.is_sorted_by(|low, high| low.to_bytes() < high.to_bytes()));
        for number in numbers {
            assert_eq!(Numeric::from_bytes(&number.to_bytes()).to_string(), number.to_string());
            let key = Numeric::key_bytes(&number.to_bytes());
            assert_eq!(key, Numeric::key_bytes(&number.round(70).to_bytes()));
            assert!(Numeric::from_bytes(&key).compare(&number).is_eq());
            let mut wire = BytesMut::new();
            number.write_wire(&mut wire);
            assert_eq!(Numeric::from_wire(&wire).unwrap().to_string(), number.to_string());
        }
    }
}
