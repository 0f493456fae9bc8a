//! A hash table from codes to rows.
//!
//! A slot holds a whole code beside its row, so a search reads nothing else.

use super::NO_ROW;
use super::coding::NO_CODE;
use crate::{CACHED_BYTES, ROWS_FETCHED, place_of, scrambled, select};

const EMPTY: u64 = 0;

pub(super) struct Slots {
    /// Each is a code, and beneath it one more than a row. Fewer than half are in use.
    slots: Vec<u64>,
    row_bits: u32,
}

/// How many of a slot's bits are not its code's.
pub(super) fn row_bits(rows: usize) -> u32 {
    usize::BITS - rows.leading_zeros()
}

impl Slots {
    pub fn max_bytes(rows: usize) -> usize {
        (2 * rows + 1) * size_of::<u64>()
    }

    pub fn new(rows: usize) -> Slots {
        Slots { slots: vec![EMPTY; 2 * rows + 1], row_bits: row_bits(rows) }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots)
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

    /// For each code the first row that has it, if any does.
    pub fn find(&self, codes: &[u64]) -> Vec<u32> {
        // In each round, every row that is still searching looks at one slot.
        let mut firsts = vec![NO_ROW; codes.len()];
        let coded = select(codes.len(), |row| codes[row] < NO_CODE).into_iter();
        let mut searching =
            Vec::from_iter(coded.map(|it| (it, self.home(codes[it as usize]) as u32)));
        while !searching.is_empty() {
            let mut kept = 0;
            for turn in 0..searching.len() {
                let (row, at) = searching[turn];
                let slot = self.slots[at as usize];
                let is_other = slot >> self.row_bits != codes[row as usize];
                firsts[row as usize] = self.row_in(slot);
                searching[kept] = (row, self.after(at as usize) as u32);
                kept += usize::from(is_other & (slot != EMPTY));
            }
            searching.truncate(kept);
        }
        firsts
    }
}
