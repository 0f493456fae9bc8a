//! The inner loops of joins and distinct counts. They take arrays, and know nothing of plans.
//!
//! Their tables are often larger than the processor's caches. So each loop does one thing to a
//! whole batch, and does not branch on what it has just loaded. Many rows' misses then overlap.

mod bitmaps;
mod key_index;

use fearless_simd::{Level, dispatch};

pub use bitmaps::{Bitmaps, Words};
pub use key_index::{Found, KeyIndex};

/// Every bit of the upper half depends on every bit of `number`.
#[inline(always)]
fn scrambled(number: u64) -> u64 {
    let mixed = number.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (mixed ^ mixed >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93)
}

/// One of so many places, which must be no more than 2^32, in the order of the hashes.
#[inline(always)]
fn place_of(hash: u64, places: usize) -> usize {
    (((hash >> 32) * places as u64) >> 32) as usize
}

/// The positions below `count` that pass. It has no branch on the outcome of a test.
#[inline(always)]
fn select(count: usize, mut passes: impl FnMut(usize) -> bool) -> Vec<u32> {
    let (mut passing, mut kept) = (vec![0; count], 0);
    for position in 0..count {
        passing[kept] = position as u32;
        kept += usize::from(passes(position));
    }
    passing.truncate(kept);
    passing
}

/// The same, where few pass. The tests are made by vector instructions.
#[inline(always)]
fn select_few(codes: &[u64], passes: impl Fn(u64) -> bool + Copy) -> Vec<u32> {
    let mut verdicts = vec![0_u8; codes.len().next_multiple_of(64)];
    dispatch!(Level::new(), _ => {
        for (verdict, &code) in verdicts.iter_mut().zip(codes) {
            *verdict = u8::from(passes(code));
        }
    });
    // The product has the lowest bit of each byte in its highest byte.
    let as_bits = |bytes: &[u8; 8]| u64::from_le_bytes(*bytes).wrapping_mul(0x0102_0408_1020_4080);
    let mut passing = Vec::with_capacity(codes.len() / 8);
    for (first, verdicts) in (0..).step_by(64).zip(verdicts.as_chunks::<64>().0) {
        let bytes = verdicts.as_chunks().0.iter().rev();
        let mut bits = bytes.fold(0, |bits, bytes| bits << 8 | as_bits(bytes) >> 56);
        while bits != 0 {
            passing.push(first + bits.trailing_zeros());
            bits &= bits - 1;
        }
    }
    passing
}

/// A loop that must branch first touches the slots of so many rows.
const ROWS_FETCHED: usize = 256;
/// It need not if its table is smaller than this.
const CACHED_BYTES: usize = 256 << 10;
