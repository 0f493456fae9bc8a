//! Integers in as few bits as their batch needs. Between machines a byte can cost more than all
//! the rest that is done with its row.
//!
//! A run begins with a number of bits. Then come the batch's least value, as a variable-length
//! integer, and what each value has above that, packed. Values that lie too far apart are sent as
//! they are.

use std::ops::Range;

use arrow::buffer::{Buffer, MutableBuffer};
use fearless_simd::{Level, dispatch};
use prost::encoding::{decode_varint, encode_varint};

use super::columns::Run;

/// With no more, a value lies within the eight bytes from its first.
const MAX_BITS: u32 = 56;
const AS_THEY_ARE: u8 = u8::MAX;

/// The values of any type of 1, 2, 4, 8 or 16 bytes, which pass for signed integers.
pub(super) struct Integers {
    width: usize,
    bytes: Buffer,
    /// The least value, and the bits of each, if they are to be packed.
    packing: Option<(i64, u32)>,
}

/// How many values a column has. A reader takes rows in batches, so a row's own values may be sent
/// in no bits at all. The elements of its arrays take a byte each, or a page could stand for any
/// amount of memory.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Count {
    OneForEachRow,
    Unlimited,
}

pub(super) fn is_integer_width(width: usize) -> bool {
    width.is_power_of_two() && width <= size_of::<i128>()
}

/// Evaluates an expression in which `$type` is the signed integer of this width.
macro_rules! with_type {
    ($type:ident of $width:expr, $body:expr) => {
        with_type!($type of $width, $body, 1 i8 2 i16 4 i32 8 i64 16 i128)
    };
    ($type:ident of $width:expr, $body:expr, $($bytes:literal $each:ty)*) => {
        match $width {
            $($bytes => {
                type $type = $each;
                $body
            })*
            other => unreachable!("no integer has {other} bytes"),
        }
    };
}

#[allow(clippy::unnecessary_cast, reason = "each cast is needless for just one of the types")]
impl Integers {
    pub fn new(width: usize, bytes: Buffer, count: Count) -> Integers {
        let (least, greatest, all_fit) = with_type!(T of width, dispatch!(Level::new(), _ => {
            let (mut least, mut greatest, mut all_fit) = (i64::MAX, i64::MIN, true);
            for value in bytes.as_chunks().0.iter().map(|it| T::from_le_bytes(*it)) {
                (least, greatest) = (least.min(value as i64), greatest.max(value as i64));
                all_fit &= value as i64 as T == value;
            }
            (least, greatest, all_fit)
        }));
        let bits = u64::BITS - greatest.abs_diff(least).leading_zeros();
        let bits = if count == Count::OneForEachRow { bits } else { bits.max(u8::BITS) };
        let is_shorter = bits <= MAX_BITS && bits < 8 * width as u32;
        let packing = (all_fit && is_shorter).then_some((least, bits));
        Integers { width, bytes, packing }
    }

    pub fn write(&self, rows: Range<usize>, out: &mut Vec<u8>) {
        let own = &self.bytes[rows.start * self.width..rows.end * self.width];
        let Some((least, bits)) = self.packing else {
            out.push(AS_THEY_ARE);
            return out.extend_from_slice(own);
        };
        out.push(bits as u8);
        encode_varint((least << 1 ^ least >> 63) as u64, out);
        let (start, length) = (out.len(), (rows.len() * bits as usize).div_ceil(8));
        out.resize(start + length + size_of::<u64>(), 0);
        let (packed, mut at, mut pending, mut count) = (&mut out[start..], 0, 0_u64, 0);
        with_type!(T of self.width, for value in own.as_chunks().0 {
            pending |= ((T::from_le_bytes(*value) as i64 - least) as u64) << count;
            packed[at..at + 8].copy_from_slice(&pending.to_le_bytes());
            count += bits;
            (at, pending, count) = (at + count as usize / 8, pending >> (count & !7), count & 7);
        });
        out.truncate(start + length);
    }

    /// Takes the next column from each run. Gives `None` if the bytes are too few.
    pub fn read(runs: &mut [Run], width: usize) -> Option<Buffer> {
        let length = runs.iter().map(|(rows, _)| rows * width).sum();
        let mut values = MutableBuffer::new(length);
        values.resize(length, 0);
        let mut unfilled = values.as_slice_mut();
        for (rows, unread) in runs {
            let own = unfilled.split_off_mut(..*rows * width)?;
            let bits = *unread.split_off_first()?;
            if bits == AS_THEY_ARE {
                own.copy_from_slice(unread.split_off(..own.len())?);
                continue;
            }
            let bits = (u32::from(bits) <= MAX_BITS).then_some(usize::from(bits))?;
            let zigzag = decode_varint(unread).ok()?;
            let (least, packed) = ((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64), *unread);
            unread.split_off(..(*rows * bits).div_ceil(8))?;
            with_type!(T of width, for (value, nth) in own.as_chunks_mut().0.iter_mut().zip(0..) {
                let above = word_at(packed, nth * bits / 8) >> (nth * bits % 8) & !(!0 << bits);
                *value = (least.wrapping_add(above as i64) as T).to_le_bytes();
            });
        }
        Some(values.into())
    }
}

/// Bytes beyond the end are zero.
#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    match bytes[at..].first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes[at..].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}
