//! Sets of integers, as bitmaps of which only the words that are not zero are kept.
//!
//! Values that lie close together share a word, so the table is often small enough for the cache,
//! and there is far less to send than a row for each value. Values that lie far apart cost what any
//! hash table does. A value that repeats the one before it costs no search at all.

use arrow::buffer::NullBuffer;

use crate::{CACHED_BYTES, ROWS_FETCHED, place_of, scrambled, select};

/// Any number of sets, which are numbered.
#[derive(Default)]
pub struct Bitmaps {
    /// A power of two, of which at most half are in use.
    slots: Vec<Slot>,
    used: usize,
}

/// It is empty if it has no bits.
#[derive(Clone, Copy, Default)]
struct Slot {
    bits: u64,
    position: i64,
    set: u32,
}

/// If bit `n` of a word's `bits` is one, then its set has the value `64 * position + n`.
#[derive(Default)]
pub struct Words {
    pub sets: Vec<u32>,
    pub positions: Vec<i64>,
    pub bits: Vec<i64>,
}

#[inline(always)]
fn home(slots: &[Slot], set: u32, position: i64) -> usize {
    place_of(scrambled(position as u64 ^ u64::from(set).rotate_right(24)), slots.len())
}

/// The word's slot, or the empty one that it would get.
#[inline(always)]
fn search(slots: &[Slot], set: u32, position: i64) -> usize {
    let is_other = |it: &Slot| ((it.position != position) | (it.set != set)) & (it.bits != 0);
    let mut at = home(slots, set, position);
    while is_other(&slots[at]) {
        at = (at + 1) & (slots.len() - 1);
    }
    at
}

impl Bitmaps {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// Adds each value that is not null to the set of its row.
    pub fn add(&mut self, sets: &[u32], values: &[i64], nulls: Option<&NullBuffer>) {
        assert_eq!(sets.len(), values.len(), "each row has a set");
        let rows = match nulls {
            Some(nulls) => nulls.inner().set_indices_u32().collect(),
            None => select(values.len(), |row| {
                row == 0 || (values[row] != values[row - 1]) | (sets[row] != sets[row - 1])
            }),
        };
        for rows in rows.chunks(ROWS_FETCHED) {
            self.grow(self.used + rows.len());
            let (slots, mut added) = (&mut self.slots[..], 0);
            let each = rows.iter().map(|&row| (sets[row as usize], values[row as usize]));
            if size_of_val(slots) > CACHED_BYTES {
                let homes = each.clone().map(|(set, value)| slots[home(slots, set, value >> 6)]);
                std::hint::black_box(homes.fold(0, |all, slot| all ^ slot.bits));
            }
            for (set, value) in each {
                let slot = &mut slots[search(slots, set, value >> 6)];
                added += usize::from(slot.bits == 0);
                *slot = Slot { bits: slot.bits | 1 << (value & 63), position: value >> 6, set };
            }
            self.used += added;
        }
    }

    fn grow(&mut self, words: usize) {
        if 2 * words > self.slots.len() {
            let mut slots = vec![Slot::default(); (2 * words).next_power_of_two()];
            for slot in self.slots.iter().filter(|slot| slot.bits != 0) {
                let at = search(&slots, slot.set, slot.position);
                slots[at] = *slot;
            }
            self.slots = slots;
        }
    }

    /// Each word once.
    pub fn into_words(self) -> Words {
        let used = select(self.slots.len(), |at| self.slots[at].bits != 0);
        let slots = used.iter().map(|&at| &self.slots[at as usize]);
        Words {
            sets: slots.clone().map(|slot| slot.set).collect(),
            positions: slots.clone().map(|slot| slot.position).collect(),
            bits: slots.map(|slot| slot.bits as i64).collect(),
        }
    }
}
