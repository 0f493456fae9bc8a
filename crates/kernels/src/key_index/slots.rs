//! A hash table from codes to rows, with a Bloom filter in front of it.
//!
//! A slot holds a whole code beside its row, so a search reads nothing else. The filter is a tenth
//! of the table's size, and spares most rows that have no match from reading the table at all.

use fearless_simd::{Level, dispatch};

use super::NO_ROW;
use super::coding::NO_CODE;
use crate::{CACHED_BYTES, ROWS_FETCHED, place_of, scrambled, select, select_few};

const EMPTY: u64 = 0;
const KEYS_IN_A_WORD: usize = 5;
/// The filter is used for a batch if it stops over half of so many of its rows.
const SAMPLED_ROWS: usize = 32;

pub(super) struct Slots {
    /// Each is a code, and beneath it one more than a row. Fewer than half are in use.
    slots: Vec<u64>,
    row_bits: u32,
    filter: Vec<u64>,
}

/// Three bits of one word, so that a test touches memory once.
#[inline(always)]
fn bits_of(hash: u64) -> u64 {
    1 << (hash >> 14 & 63) | 1 << (hash >> 20 & 63) | 1 << (hash >> 26 & 63)
}

/// How many of a slot's bits are not its code's.
pub(super) fn row_bits(rows: usize) -> u32 {
    usize::BITS - rows.leading_zeros()
}

impl Slots {
    pub fn max_bytes(rows: usize) -> usize {
        (2 * rows + rows / KEYS_IN_A_WORD + 2) * size_of::<u64>()
    }

    pub fn new(rows: usize) -> Slots {
        let filter = vec![0; rows / KEYS_IN_A_WORD + 1];
        Slots { slots: vec![EMPTY; 2 * rows + 1], row_bits: row_bits(rows), filter }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots) + size_of_val(&*self.filter)
    }

    /// That of an empty slot is [`NO_ROW`].
    #[inline(always)]
    fn row_in(&self, slot: u64) -> u32 {
        ((slot & ((1 << self.row_bits) - 1)) as u32).wrapping_sub(1)
    }

    #[inline(always)]
    fn home(&self, code: u64) -> usize {
        place_of(scrambled(code), self.slots.len())
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// The first slot on the code's way that is empty, or that has it with a row which `suits`.
    #[inline(always)]
    fn search(&self, code: u64, suits: impl Fn(u32) -> bool) -> usize {
        let has_it =
            |slot| slot >> self.row_bits == code && (slot == EMPTY || suits(self.row_in(slot)));
        let stops = |slot| (slot == EMPTY) | has_it(slot);
        let mut at = self.home(code);
        while !stops(self.slots[at]) {
            at = self.after(at);
        }
        at
    }

    /// A row that has this code and `suits`.
    pub fn find_one(&self, code: u64, suits: impl Fn(u32) -> bool) -> u32 {
        self.row_in(self.slots[self.search(code, suits)])
    }

    /// The same, but `row` is added and given if there is none.
    #[inline(always)]
    pub fn insert_one(&mut self, code: u64, row: u32, suits: impl Fn(u32) -> bool) -> u32 {
        let at = self.search(code, suits);
        let (old, new) = (self.slots[at], code << self.row_bits | u64::from(row + 1));
        self.slots[at] = if old == EMPTY { new } else { old };
        self.row_in(self.slots[at])
    }

    /// Takes the rows that follow those of `firsts`, and adds the first row that has each's code.
    pub fn insert(&mut self, codes: &[u64], firsts: &mut Vec<u32>) {
        let filter = &mut self.filter[..];
        for hash in codes.iter().filter(|&&code| code < NO_CODE).map(|&code| scrambled(code)) {
            filter[place_of(hash, filter.len())] |= bits_of(hash);
        }
        for codes in codes.chunks(ROWS_FETCHED) {
            if self.bytes() > CACHED_BYTES {
                let homes = codes.iter().map(|&code| self.slots[self.home(code)]);
                std::hint::black_box(homes.fold(0, |all, slot| all ^ slot));
            }
            for &code in codes {
                let row = firsts.len() as u32;
                let has_code = code < NO_CODE;
                firsts.push(if has_code { self.insert_one(code, row, |_| true) } else { NO_ROW });
            }
        }
    }

    /// A bit for each code, which is one if it passes the filter.
    fn may_have(&self, codes: &[u64]) -> Vec<u64> {
        let mut verdicts = vec![0; codes.len().div_ceil(64)];
        dispatch!(Level::new(), _ => {
            // A loop is vectorized only if it writes nothing, and plainly stays within the filter.
            let filter = &self.filter[..];
            let (Some(last), words) = (filter.len().checked_sub(1), filter.len() as u32) else {
                return;
            };
            for (verdicts, codes) in verdicts.iter_mut().zip(codes.chunks(64)) {
                let mut passing = 0;
                for (nth, &code) in codes.iter().enumerate() {
                    let hash = scrambled(code);
                    let (word, bits) = (place_of(hash, words as usize).min(last), bits_of(hash));
                    passing |= u64::from((filter[word] & bits == bits) & (code < NO_CODE)) << nth;
                }
                *verdicts = passing;
            }
        });
        verdicts
    }

    /// The positions of the codes that may be here, and for each the first row with it, if any.
    pub fn find(&self, codes: &[u64]) -> [Vec<u32>; 2] {
        let sample = Vec::from_iter(codes.iter().copied().step_by(codes.len() / SAMPLED_ROWS + 1));
        let passing = self.may_have(&sample).first().map_or(0, |it| it.count_ones() as usize);
        let rows = match 2 * passing < sample.len() {
            true => select_few(&self.may_have(codes)),
            false => select(codes.len(), |row| codes[row] < NO_CODE),
        };

        // In each round, every row that is still searching looks at one slot.
        let mut firsts = vec![NO_ROW; rows.len()];
        let start = |(nth, &row): (u32, &u32)| (nth, self.home(codes[row as usize]) as u32);
        let mut searching = Vec::from_iter((0..rows.len() as u32).zip(&rows).map(start));
        while !searching.is_empty() {
            let mut kept = 0;
            for turn in 0..searching.len() {
                let (nth, at) = searching[turn];
                let slot = self.slots[at as usize];
                let is_other = slot >> self.row_bits != codes[rows[nth as usize] as usize];
                firsts[nth as usize] = self.row_in(slot);
                searching[kept] = (nth, self.after(at as usize) as u32);
                kept += usize::from(is_other & (slot != EMPTY));
            }
            searching.truncate(kept);
        }
        [rows, firsts]
    }
}
