//! A Bloom filter in front of a hash table. It is a tenth of the table's size, and spares most rows
//! that have no match from being coded or looked up at all.
//!
//! It takes *sketches*, which are hashes of 32 bits. Any processor computes eight of those at once.

use fearless_simd::{Level, dispatch};

use crate::LISTED_AT_ONCE;

const BITS_PER_KEY: usize = 16;

pub(super) struct Filter(Vec<u32>);

/// A sketch of some keys and one more value. Close values have sketches that lie far apart.
#[inline(always)]
pub(super) fn with_value(sketch: u32, value: i64) -> u32 {
    // It is zero for any value of 32 bits, and so is not computed for those.
    let high = (value.wrapping_add(1 << 31) >> 32) as u32;
    let value = (value as u32).wrapping_add(high.wrapping_mul(0x85EB_CA6B));
    let mixed = (sketch ^ value).wrapping_mul(0x9E37_79B1);
    mixed ^ mixed >> 15
}

/// Three bits of one word, so that a test touches memory once. There are `2^(32 - shift)` words.
#[inline(always)]
fn place_of(sketch: u32, shift: u32) -> (usize, u32) {
    let bits = sketch.wrapping_mul(0x27D4_EB2F);
    let bits = 1 << (bits >> 27) | 1 << (bits >> 22 & 31) | 1 << (bits >> 17 & 31);
    ((sketch.wrapping_mul(0xC2B2_AE35) >> shift) as usize, bits)
}

impl Filter {
    pub fn bytes_for(keys: usize) -> usize {
        (keys * BITS_PER_KEY / 8 * 3 / 4).next_power_of_two().max(2 * size_of::<u32>())
    }

    pub fn new(keys: usize) -> Filter {
        Filter(vec![0; Filter::bytes_for(keys) / size_of::<u32>()])
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    pub fn insert(&mut self, sketches: &[u32]) {
        let (shift, words) = (u32::BITS - self.0.len().ilog2(), &mut self.0[..]);
        for (word, bits) in sketches.iter().map(|&sketch| place_of(sketch, shift)) {
            words[word] |= bits;
        }
    }

    /// The positions of the sketches that may have been inserted. It is quickest if those are few.
    pub fn passing(&self, sketches: &[u32]) -> Vec<u32> {
        let mut verdicts = vec![0; sketches.len().div_ceil(32)];
        dispatch!(Level::new(), _ => {
            // A loop is vectorized only if it writes nothing, and plainly stays within the filter.
            let words = &self.0[..];
            let Some(last) = words.len().checked_sub(1) else { return Vec::new() };
            let shift = u32::BITS - words.len().ilog2();
            for (verdicts, sketches) in verdicts.iter_mut().zip(sketches.chunks(32)) {
                let mut passing = 0;
                for (nth, &sketch) in sketches.iter().enumerate() {
                    let (word, bits) = place_of(sketch, shift);
                    passing |= u32::from(words[word.min(last)] & bits == bits) << nth;
                }
                *verdicts = passing;
            }
            positions_of_ones(&verdicts)
        })
    }
}

#[inline(always)]
fn positions_of_ones(words: &[u32]) -> Vec<u32> {
    let count = words.iter().fold(0, |count, word| count + word.count_ones() as usize);
    let (mut positions, mut kept) = (vec![0; count + LISTED_AT_ONCE], 0);
    for (first, pair) in (0..).step_by(64).zip(words.chunks(2)) {
        let mut bits = pair.iter().rev().fold(0, |bits, &word| bits << 32 | u64::from(word));
        let end = kept + bits.count_ones() as usize;
        loop {
            for position in &mut positions[kept..][..LISTED_AT_ONCE] {
                *position = first + bits.trailing_zeros();
                bits &= bits.wrapping_sub(1);
            }
            kept = end.min(kept + LISTED_AT_ONCE);
            if bits == 0 {
                break;
            }
        }
    }
    positions.truncate(count);
    positions
}
