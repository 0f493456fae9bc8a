//! Unsigned integers as they are stored.
//!
//! ```text
//! width | 0 | values                                                      used in place
//! width | transform | narrow width | residues | count | rows | residues   expanded when read
//! ```
//!
//! The second form is for lists that it makes much smaller. A *residue* is a value, or its
//! difference from the one before it. Most residues fit the narrow width, and the others are listed
//! apart as *exceptions*. So one outlier does not widen a whole block, and a list that mostly
//! ascends is nearly as small as one that always does.

use arrow::datatypes::ArrowNativeTypeOp;

use super::input::Input;
use super::packed::{Lane, Packed, VECTOR, Vectors, greatest_of, pack_vector};
use crate::file::pad;
use crate::key::put_number;
use crate::store::DecodeResult;
use crate::vectors::vectorized;

/// The form is chosen from about this many values.
const SAMPLE: usize = 96;
const IN_PLACE: u8 = 0;

/// How residues are made from values. The arithmetic wraps at the list's width.
#[derive(Clone, Copy, PartialEq)]
enum Transform {
    None = 1,
    Difference = 2,
    /// A list that counts up by one has only zeros.
    DifferenceLessOne = 3,
}

impl Transform {
    const ALL: [Transform; 3] = [Self::None, Self::Difference, Self::DifferenceLessOne];

    fn residue<L: Lane + ArrowNativeTypeOp>(self, before: L, value: L, width: usize) -> L {
        let expected = match self {
            Transform::None => L::ZERO,
            Transform::Difference => before,
            Transform::DifferenceLessOne => before.add_wrapping(L::ONE),
        };
        value.sub_wrapping(expected) & L::truncate(greatest_of(width))
    }
}

pub(super) fn width_of(value: u64) -> usize {
    (u64::BITS - value.leading_zeros()) as usize
}

/// Appends `values`, of which none may exceed `greatest`. Their number is not stored.
pub(super) fn write(values: impl ExactSizeIterator<Item = u64>, greatest: u64, into: &mut Vec<u8>) {
    let width = width_of(greatest);
    into.push(width as u8);
    match width {
        0 => {}
        1..=8 => write_lanes::<u8>(&vectorized(values.map(Lane::truncate)), width, into),
        9..=16 => write_lanes::<u16>(&vectorized(values.map(Lane::truncate)), width, into),
        17..=32 => write_lanes::<u32>(&vectorized(values.map(Lane::truncate)), width, into),
        _ => write_lanes(&vectorized(values), width, into),
    }
}

pub(super) fn read(input: &mut Input, rows: usize) -> DecodeResult<Packed> {
    match input.count(u64::BITS as usize)? {
        0 => Ok(u8::packed(Vectors::new(0, rows.div_ceil(VECTOR), None, Vec::new()))),
        width @ 1..=8 => read_lanes::<u8>(input, rows, width),
        width @ 9..=16 => read_lanes::<u16>(input, rows, width),
        width @ 17..=32 => read_lanes::<u32>(input, rows, width),
        width => read_lanes::<u64>(input, rows, width),
    }
}

fn write_lanes<L: Lane + ArrowNativeTypeOp>(values: &[L], width: usize, into: &mut Vec<u8>) {
    let row_width = width_of(values.len() as u64);
    if let Some((transform, narrow)) = choose(values, width) {
        let mut residues = vec![transform.residue(L::ZERO, values[0], width)];
        let pairs = values.iter().zip(&values[1..]);
        residues.extend(pairs.map(|(&before, &value)| transform.residue(before, value, width)));
        let (most, mut rows, mut exceptions) = (greatest_of(narrow), Vec::new(), Vec::new());
        for (row, residue) in (0_u16..).zip(&mut residues) {
            if (*residue).into() > most {
                rows.push(row);
                exceptions.push(std::mem::take(residue));
            }
        }
        // The sample may have missed most of the exceptions.
        if rows.len() * (row_width + width) < values.len() * (width - narrow) {
            into.extend([transform as u8, narrow as u8]);
            write_bits(&residues, narrow, into);
            put_number(rows.len() as u64, into);
            write_bits(&rows, row_width, into);
            return write_bits(&exceptions, width, into);
        }
    }
    into.push(IN_PLACE);
    write_bits(values, width, into);
}

/// The best transform and narrow width, if they save enough to pay for expanding the list.
fn choose<L: Lane + ArrowNativeTypeOp>(values: &[L], width: usize) -> Option<(Transform, usize)> {
    const MIN_SAVED_BITS: usize = 2;
    let stride = (values.len() / SAMPLE).max(1);
    let sampled = values.len().checked_sub(1)? / stride;
    // Even steps could fall in with a period of the data.
    let jitter = |nth: usize| ((nth as u32).wrapping_mul(0x9e37_79b9) as usize * stride) >> 32;
    let mut of_width = [[0_u16; u64::BITS as usize + 1]; Transform::ALL.len()];
    for row in (0..sampled).map(|nth| nth * stride + jitter(nth)) {
        for (transform, counts) in Transform::ALL.iter().zip(&mut of_width) {
            counts[width_of(transform.residue(values[row], values[row + 1], width).into())] += 1;
        }
    }
    let exception_bits = width_of(values.len() as u64) + width;
    let worthwhile = (sampled * width * 2 / 3).min(sampled * width.saturating_sub(MIN_SAVED_BITS));
    let mut best = (worthwhile, None);
    for (transform, counts) in Transform::ALL.into_iter().zip(&of_width) {
        let mut exceptions = sampled;
        for (narrow, &count) in counts[..width].iter().enumerate() {
            exceptions -= usize::from(count);
            let bits = sampled * narrow + exceptions * exception_bits;
            if bits < best.0 {
                best = (bits, Some((transform, narrow)));
            }
        }
    }
    best.1
}

fn read_lanes<L: Lane + ArrowNativeTypeOp>(
    input: &mut Input,
    rows: usize,
    width: usize,
) -> DecodeResult<Packed> {
    let Some(transform) = input.count(Transform::ALL.len())?.checked_sub(1) else {
        return read_bits(input, rows, width).map(L::packed);
    };
    let (transform, narrow) = (Transform::ALL[transform], input.count(width)?);
    let mut values = read_bits::<L>(input, rows, narrow)?.into_unpacked();
    let count = input.count(rows)?;
    let exceptional = read_bits::<u16>(input, count, width_of(rows as u64))?.into_unpacked();
    for (row, residue) in exceptional.iter().zip(read_bits(input, count, width)?.into_unpacked()) {
        *values.get_mut(usize::from(*row)).ok_or("an exception lies past the end")? = residue;
    }
    if transform != Transform::None {
        let rise = if transform == Transform::Difference { L::ZERO } else { L::ONE };
        let (mut sum, mask) = (L::ZERO, L::truncate(greatest_of(width)));
        for value in &mut values {
            sum = sum.add_wrapping(value.add_wrapping(rise));
            *value = sum & mask;
        }
    }
    Ok(L::packed(Vectors::new(width, 0, None, values)))
}

/// Whole vectors come first. The values after them follow one another, lowest bit first.
fn write_bits<L: Lane>(values: &[L], width: usize, into: &mut Vec<u8>) {
    let (vectors, rest) = values.as_chunks::<VECTOR>();
    if !vectors.is_empty() {
        pad(into);
    }
    vectors.iter().for_each(|vector| pack_vector(vector, width, into));
    let (mut pending, mut bits) = (0_u128, 0);
    for &value in rest {
        pending |= u128::from(value.into()) << bits;
        bits += width;
        if bits >= 64 {
            into.extend((pending as u64).to_le_bytes());
            (pending, bits) = (pending >> 64, bits - 64);
        }
    }
    into.extend(&pending.to_le_bytes()[..bits.div_ceil(8)]);
}

fn read_bits<L: Lane>(input: &mut Input, rows: usize, width: usize) -> DecodeResult<Vectors<L>> {
    let (vectors, rest) = (rows / VECTOR, rows % VECTOR);
    let mut words = None;
    if vectors > 0 {
        input.align()?;
        words = Some(input.shared(vectors * VECTOR * width / 8)?);
    }
    let bytes = [input.bytes((rest * width).div_ceil(8))?, &[0; size_of::<u128>()]].concat();
    let mask = greatest_of(width);
    let value = |bit: usize| {
        let window = bytes[bit / 8..].first_chunk().expect("the bytes are padded");
        let window = u128::from_le_bytes(*window);
        // A narrow value lies within the low word, which is much quicker to shift.
        let window =
            if size_of::<L>() < size_of::<u64>() { u128::from(window as u64) } else { window };
        L::truncate((window >> (bit % 8)) as u64 & mask)
    };
    Ok(Vectors::new(width, vectors, words, (0..rest).map(|row| value(row * width)).collect()))
}
