//! The two binary forms of a [`Numeric`], both in PostgreSQL's groups of four decimal digits.
//!
//! The held form is a class byte, the weight of the first group, the groups, a terminator, and last
//! the display scale. Its bytes sort as the numbers do, except that equal numbers may differ in
//! that last field. With the field zeroed ([`Numeric::key_bytes`]) equal numbers have equal bytes,
//! and still decode.

use arrow::array::{Array, BinaryViewArray, NullBufferBuilder, make_view};
use bytes::{BufMut, BytesMut};
use num_bigint::{BigInt, BigUint, Sign};

use super::numeric::{MAX_SCALE, Numeric, Rounding, power_of_ten};
use super::numeric_short::{POWERS_OF_TEN, Short, shifted};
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

/// The four groups of a number below 10^16, with 16 bits for each.
#[inline(always)]
fn four_groups(number: u64) -> u64 {
    let two = |half: u32| u64::from((half / 10_000) << 16 | (half % 10_000));
    two((number / 100_000_000) as u32) << 32 | two((number % 100_000_000) as u32)
}

impl Short {
    /// The weight, the number of groups, and the groups from the highest bits down, if there are at
    /// most eight.
    #[inline(always)]
    fn groups(self) -> Option<(i32, usize, u128)> {
        const UNIT: u64 = 10_u64.pow(16);
        let fraction_groups = self.scale.div_ceil(4);
        let padded = shifted(self.magnitude(), fraction_groups * 4 - self.scale)?;
        let groups = if padded == 0 {
            return Some((0, 0, 0));
        } else if padded < UNIT.into() {
            four_groups(padded as u64).into()
        } else {
            // The unit is a multiple of 2^16, which brings a usual quotient within 64 bits.
            let high = match u64::try_from(padded >> 16) {
                Ok(narrow) => narrow / (UNIT >> 16),
                Err(_) => u64::try_from(padded / u128::from(UNIT)).ok().filter(|&it| it < UNIT)?,
            };
            let low = (padded as u64).wrapping_sub(high.wrapping_mul(UNIT));
            u128::from(four_groups(high)) << 64 | u128::from(four_groups(low))
        };
        let (before, after) = (groups.leading_zeros() / 16, groups.trailing_zeros() / 16);
        let weight = 7 - before as i32 - fraction_groups as i32;
        Some((weight, (8 - before - after) as usize, groups << (16 * before)))
    }

    /// Gives `None` for a null too.
    #[inline(always)]
    pub(crate) fn at(column: &BinaryViewArray, row: usize) -> Option<Short> {
        match Short::from_view(column.views()[row]) {
            None if column.is_valid(row) => Short::from_bytes(column.value(row)),
            found => found,
        }
    }

    /// Reads a value of one or two groups from its view, in registers. A second group that is
    /// missing is the terminator, which reads as zero.
    #[inline(always)]
    fn from_view(view: u128) -> Option<Short> {
        let (length, bytes) = (view as u32, view.swap_bytes());
        if length | 2 != 11 {
            return None;
        }
        let flip = -i64::from((bytes >> 88) as u8 == NEGATIVE);
        let words = (bytes >> 40) as u64 ^ flip as u64;
        let group = |word: u64| u32::from(word as u16).saturating_sub(1);
        let digits = group(words >> 16) * 10_000 + group(words);
        let weight = i32::from(((words >> 32) as u16 ^ 0x8000) as i16);
        let scale = (bytes as u64 >> (96 - 8 * length)) as u16;
        let zeros @ -7..=10 = i32::from(scale) + 4 * (weight - 1) else { return None };
        let unit = POWERS_OF_TEN[(-zeros).max(0) as usize] as u32;
        let magnitude = i64::from(digits / unit) * POWERS_OF_TEN[zeros.max(0) as usize] as i64;
        // A key has no scale, and so may have digits beyond it.
        Short::new(((magnitude ^ flip) - flip).into(), scale.into())
            .filter(|_| digits.is_multiple_of(unit))
    }

    #[inline(always)]
    fn from_bytes(bytes: &[u8]) -> Option<Short> {
        let (&class, rest) = bytes.split_first()?;
        let [weight, groups @ .., last, _, scale] = rest.as_chunks::<2>().0 else {
            let scale = u16::from_be_bytes(*rest.first_chunk()?);
            return Short::new(0, scale.into()).filter(|_| class == ZERO);
        };
        if groups.len() > 8 {
            return None;
        }
        let flip = if class == NEGATIVE { u16::MAX } else { 0 };
        let group = |word: &[u8; 2]| u32::from(u16::from_be_bytes(*word) ^ flip) - 1;
        let weight = (u16::from_be_bytes(*weight) ^ flip ^ 0x8000) as i16;
        let (last, scale) = (group(last), u16::from_be_bytes(*scale));
        let head = groups.iter().fold(0, |sum, word| sum * 10_000 + u128::from(group(word)));
        let magnitude = match i32::from(scale) - (groups.len() as i32 - i32::from(weight)) * 4 {
            zeros @ 0.. => shifted(head * 10_000 + u128::from(last), zeros as u32)?,
            // The scale ends within the last group. That of a key, which is zero, never does.
            excess @ -3..0 => {
                let kept: u32 = [10, 100, 1000][(excess + 3) as usize];
                head * u128::from(kept) + u128::from(last * kept / 10_000)
            }
            _ => return None,
        };
        Short::signed(class == NEGATIVE, magnitude, scale.into())
    }
}

/// Arrow keeps a value of up to so many bytes in its view, after 32 bits of length.
const MAX_INLINE_BYTES: usize = 12;

/// Builds a column of the held form, with no allocation for a short value. The caller keeps
/// [`bytes`](Self::bytes) within 32 bits.
pub struct NumericColumn {
    views: Vec<u128>,
    data: Vec<u8>,
    nulls: NullBufferBuilder,
}

impl NumericColumn {
    pub fn with_capacity(rows: usize) -> NumericColumn {
        let nulls = NullBufferBuilder::new(rows);
        NumericColumn { views: Vec::with_capacity(rows), data: Vec::new(), nulls }
    }

    /// Of the values that are too long for their views.
    pub fn bytes(&self) -> usize {
        self.data.len()
    }

    #[inline(always)]
    pub fn push(&mut self, value: Option<&Numeric>) {
        let view = match value {
            Some(Numeric::Short(short)) if let Some(view) = self.short_view(*short) => view,
            Some(other) => self.view(&other.to_bytes()),
            None => 0,
        };
        self.views.push(view);
        self.nulls.append(value.is_some());
    }

    fn view(&mut self, bytes: &[u8]) -> u128 {
        let start = self.data.len();
        if bytes.len() > MAX_INLINE_BYTES {
            self.data.extend_from_slice(bytes);
        }
        make_view(bytes, 0, start as u32)
    }

    /// Puts together in registers what [`Numeric::to_bytes`] gives, with its first byte lowest.
    #[inline(always)]
    fn short_view(&mut self, short: Short) -> Option<u128> {
        const ONES: u128 = u128::MAX / 0xFFFF;
        let (weight, count, groups) = short.groups()?;
        let scale = u32::from((short.scale as u16).swap_bytes());
        if count == 0 {
            return Some(3 | u128::from(u32::from(ZERO) | scale << 8) << 32);
        }
        let (class, flip) = if short.unscaled < 0 { (NEGATIVE, u128::MAX) } else { (POSITIVE, 0) };
        let weight = (weight as u16 ^ 0x8000 ^ flip as u16).swap_bytes();
        let groups = ((groups + ONES) ^ flip).swap_bytes();
        let head = u64::from(class) | u64::from(weight) << 8 | (groups as u64) << 24;
        let (tail, tail_at) = (u32::from(flip as u16) | scale << 16, 3 + 2 * count);
        let length = tail_at + 4;
        if length <= MAX_INLINE_BYTES {
            let head = u128::from(head & ((1 << (8 * tail_at)) - 1));
            return Some(length as u128 | (head | u128::from(tail) << (8 * tail_at)) << 32);
        }
        let start = self.data.len();
        self.data.extend_from_slice(&[0; 24]);
        let bytes = &mut self.data[start..start + 24];
        bytes[..8].copy_from_slice(&head.to_le_bytes());
        bytes[3..19].copy_from_slice(&groups.to_le_bytes());
        bytes[tail_at..length].copy_from_slice(&tail.to_le_bytes());
        self.data.truncate(start + length);
        Some(length as u128 | u128::from(head as u32) << 32 | (start as u128) << 96)
    }

    pub fn finish(mut self) -> BinaryViewArray {
        self.data.shrink_to_fit();
        let buffers = Vec::from_iter((!self.data.is_empty()).then(|| self.data.into()));
        BinaryViewArray::new(self.views.into(), buffers, self.nulls.finish())
    }

    /// The [`Numeric::key_bytes`] of each value.
    pub fn keys(values: &BinaryViewArray) -> BinaryViewArray {
        let mut keys = NumericColumn::with_capacity(values.len());
        for (row, &view) in values.views().iter().enumerate() {
            let key = match view as u32 as usize {
                _ if values.is_null(row) => 0,
                length @ ..=MAX_INLINE_BYTES => view & ((1 << (16 + 8 * length)) - 1),
                _ => {
                    let key = keys.view(values.value(row));
                    let end = keys.data.len();
                    keys.data[end - 2..].fill(0);
                    key
                }
            };
            keys.views.push(key);
        }
        values.nulls().inspect(|nulls| keys.nulls.append_buffer(nulls));
        keys.finish()
    }
}

impl Numeric {
    /// The power of 10,000 that the first group stands for, and the groups without zeros at either
    /// end.
    fn groups(&self) -> (i32, Vec<u16>) {
        if let Numeric::Short(short) = self
            && let Some((weight, count, groups)) = short.groups()
        {
            return (weight, words(&groups.to_be_bytes()).take(count).collect());
        }
        let (Some(unscaled), scale) = (self.to_big(), self.scale()) else { return (0, Vec::new()) };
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

    #[inline(always)]
    pub(super) fn leading_group(&self) -> (i32, u16) {
        if let Numeric::Short(short) = self {
            return short.leading_group();
        }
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
            return Numeric::from_big(
                unscaled * power_of_ten((scale as i32 - held_scale) as u32),
                scale,
            );
        }
        let trimmed = Numeric::from_big(unscaled, held_scale as u32).trim_scale();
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
    #[inline(always)]
    pub fn from_bytes(bytes: &[u8]) -> Numeric {
        match Short::from_bytes(bytes) {
            Some(short) => Numeric::Short(short),
            None => Numeric::from_any_bytes(bytes),
        }
    }

    /// The value of a row that is not null.
    #[inline(always)]
    pub fn at(column: &BinaryViewArray, row: usize) -> Numeric {
        match Short::at(column, row) {
            Some(short) => Numeric::Short(short),
            None => Numeric::from_any_bytes(column.value(row)),
        }
    }

    /// `None` unless [`Numeric::to_bytes`] could have made the bytes.
    pub fn if_stored(bytes: &[u8]) -> Option<Numeric> {
        let (&class, rest) = bytes.split_first()?;
        let (digits, scale) = rest.split_last_chunk()?;
        let flip = if class == NEGATIVE { u16::MAX } else { 0 };
        let digits = Vec::from_iter(words(digits).map(|word| word ^ flip));
        let is_readable = match (class, &digits[..]) {
            (POSITIVE | NEGATIVE, [_, groups @ .., 0]) => {
                !groups.is_empty() && groups.iter().all(|group| (1..=10_000).contains(group))
            }
            (NAN | INFINITY | NEGATIVE_INFINITY | ZERO, []) => true,
            _ => false,
        };
        let number = (is_readable && u16::from_be_bytes(*scale) < 1 << 14)
            .then(|| Numeric::from_any_bytes(bytes));
        number.filter(|it| it.to_bytes() == bytes)
    }

    fn from_any_bytes(bytes: &[u8]) -> Numeric {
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
