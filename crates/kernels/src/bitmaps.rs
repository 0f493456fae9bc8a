//! Sets of integers, as bitmaps.
//!
//! While all the sets' values lie in a small range, their words are an array that stays in the
//! cache. After that the words that are not zero are kept in a hash table, where a value that
//! repeats the one before it costs no search. Either way, values that lie close together share a
//! word, so there is far less to send than a row for each.

use arrow::buffer::NullBuffer;

use crate::{CACHED_BYTES, ROWS_FETCHED, place_of, scrambled, select};

const MAX_ARRAY_WORDS: usize = 128 << 10;

/// Any number of sets, which are numbered.
pub struct Bitmaps(Form);

enum Form {
    Array(Array),
    Hashed(Hashed),
}

/// For each set in turn, so many words from the `first` position on.
#[derive(Default)]
struct Array {
    first: i64,
    width: usize,
    words: Vec<u64>,
}

#[derive(Default)]
struct Hashed {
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

impl Default for Bitmaps {
    fn default() -> Bitmaps {
        Bitmaps(Form::Array(Array::default()))
    }
}

impl Bitmaps {
    pub fn bytes(&self) -> usize {
        match &self.0 {
            Form::Array(array) => size_of_val(&*array.words),
            Form::Hashed(hashed) => size_of_val(&*hashed.slots),
        }
    }

    /// Adds each value that is not null to the set of its row.
    pub fn add(&mut self, sets: &[u32], values: &[i64], nulls: Option<&NullBuffer>) {
        assert_eq!(sets.len(), values.len(), "each row has a set");
        let row = |row: usize| (sets[row], values[row]);
        let is_added = match (&mut self.0, nulls) {
            (Form::Hashed(hashed), _) => return hashed.add(sets, values, nulls),
            (Form::Array(array), Some(nulls)) => array.add(|| nulls.valid_indices().map(row)),
            (Form::Array(array), None) => {
                array.add(|| sets.iter().copied().zip(values.iter().copied()))
            }
        };
        if !is_added {
            let mut hashed = Hashed::of(std::mem::take(self).into_words());
            hashed.add(sets, values, nulls);
            self.0 = Form::Hashed(hashed);
        }
    }

    /// Each word that is not zero, once.
    pub fn into_words(self) -> Words {
        match self.0 {
            Form::Array(Array { first, width, words }) => {
                let used = select(words.len(), |at| words[at] != 0);
                let used = used.iter().map(|&at| at as usize);
                Words {
                    sets: used.clone().map(|at| (at / width) as u32).collect(),
                    positions: used.clone().map(|at| first + (at % width) as i64).collect(),
                    bits: used.map(|at| words[at] as i64).collect(),
                }
            }
            Form::Hashed(Hashed { slots, .. }) => {
                let used = select(slots.len(), |at| slots[at].bits != 0);
                let slots = used.iter().map(|&at| &slots[at as usize]);
                Words {
                    sets: slots.clone().map(|slot| slot.set).collect(),
                    positions: slots.clone().map(|slot| slot.position).collect(),
                    bits: slots.map(|slot| slot.bits as i64).collect(),
                }
            }
        }
    }
}

impl Array {
    /// Adds nothing, and says so, if it would become too large.
    fn add<Rows: Iterator<Item = (u32, i64)>>(&mut self, rows: impl Fn() -> Rows) -> bool {
        let widen = |(last_set, least, greatest): (u32, i64, i64), (set, value): (u32, i64)| {
            (last_set.max(set), least.min(value), greatest.max(value))
        };
        let (last_set, least, greatest) = rows().fold((0, i64::MAX, i64::MIN), widen);
        if least <= greatest && !self.cover(last_set as usize + 1, least >> 6, greatest >> 6) {
            return false;
        }
        let (first, width, words) = (self.first, self.width, &mut self.words[..]);
        for (set, value) in rows() {
            words[set as usize * width + ((value >> 6) - first) as usize] |= 1 << (value & 63);
        }
        true
    }

    /// Grows to have so many sets, with the words at these positions, if it may.
    fn cover(&mut self, sets: usize, least: i64, greatest: i64) -> bool {
        if self.words.is_empty() {
            self.first = least;
        }
        let (old_first, old_end) = (self.first, self.first + self.width as i64);
        // With some room to spare, values that keep rising do not move the words for each batch.
        let spare = self.width as i64 / 4;
        let first = if least < old_first { least - spare } else { old_first };
        let end = if greatest >= old_end { greatest + 1 + spare } else { old_end };
        let (width, sets) =
            ((end - first) as usize, sets.max(self.words.len() / self.width.max(1)));
        if width.saturating_mul(sets) > MAX_ARRAY_WORDS {
            return false;
        } else if width > self.width {
            let mut words = vec![0; sets * width];
            for (new, old) in words.chunks_mut(width).zip(self.words.chunks(self.width.max(1))) {
                new[(old_first - first) as usize..][..old.len()].copy_from_slice(old);
            }
            *self = Array { first, width, words };
        }
        self.words.resize(sets * width, 0);
        true
    }
}

impl Hashed {
    fn of(Words { sets, positions, bits }: Words) -> Hashed {
        let mut hashed = Hashed { slots: Vec::new(), used: sets.len() };
        hashed.grow(sets.len());
        for ((set, position), bits) in sets.into_iter().zip(positions).zip(bits) {
            let at = search(&hashed.slots, set, position);
            hashed.slots[at] = Slot { bits: bits as u64, position, set };
        }
        hashed
    }

    fn add(&mut self, sets: &[u32], values: &[i64], nulls: Option<&NullBuffer>) {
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
}
