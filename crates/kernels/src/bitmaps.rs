//! Sets of integers, as bitmaps.
//!
//! While all the sets' values lie in a small range, their words are an array that stays in the
//! cache. After that the words that are not zero are kept in a hash table, where a value that
//! repeats the one before it costs no search. Either way, values that lie close together share a
//! word, so there is far less to send than a row for each.

use arrow::buffer::NullBuffer;
use fearless_simd::{Level, dispatch};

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

impl Words {
    /// Puts them in the order of so many sets, and gives where the words of each end.
    pub fn sort_by_set(&mut self, sets: usize) -> Vec<usize> {
        let (mut next, mut total) = (vec![0; sets], 0);
        self.sets.iter().for_each(|&set| next[set as usize] += 1);
        next.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        let mut sorted =
            Words { sets: vec![0; total], positions: vec![0; total], bits: vec![0; total] };
        for (set, position, bits) in self.each() {
            let at = next[set as usize];
            (sorted.sets[at], sorted.positions[at], sorted.bits[at]) = (set, position, bits as i64);
            next[set as usize] += 1;
        }
        *self = sorted;
        next
    }

    fn each(&self) -> impl Iterator<Item = (u32, i64, u64)> {
        let numbers = self.positions.iter().zip(&self.bits);
        self.sets.iter().zip(numbers).map(|(&set, (&position, &bits))| (set, position, bits as u64))
    }
}

/// How many sets it takes to have all of these, and the least and the greatest number.
fn extent_of(sets: &[u32], numbers: &[i64]) -> Option<(usize, i64, i64)> {
    dispatch!(Level::new(), _ => {
        let (mut last, mut least, mut greatest) = (0, *numbers.first()?, i64::MIN);
        for (&set, &number) in sets.iter().zip(numbers) {
            (last, least, greatest) = (last.max(set), least.min(number), greatest.max(number));
        }
        Some((last as usize + 1, least, greatest))
    })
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
        let Form::Array(array) = &mut self.0 else { return self.hashed().add(sets, values, nulls) };
        if let Some(nulls) = nulls {
            let valid = nulls.valid_indices().map(|row| (sets[row], values[row]));
            let (sets, values): (Vec<_>, Vec<_>) = valid.unzip();
            return self.add(&sets, &values, None);
        }
        let Some((count, least, greatest)) = extent_of(sets, values) else { return };
        if !array.cover((count, least >> 6, greatest >> 6)) {
            return self.hashed().add(sets, values, None);
        }
        let (first, width, words) = (array.first, array.width, &mut array.words[..]);
        for (&set, &value) in sets.iter().zip(values) {
            words[set as usize * width + ((value >> 6) - first) as usize] |= 1 << (value & 63);
        }
    }

    /// Whether its words lie close together.
    pub fn is_dense(&self) -> bool {
        matches!(self.0, Form::Array(_))
    }

    /// Adds all the values of some words.
    pub fn add_words(&mut self, words: &Words) {
        let Some(covering) = extent_of(&words.sets, &words.positions) else { return };
        if let Form::Array(array) = &mut self.0
            && array.cover(covering)
        {
            for (set, position, bits) in words.each() {
                *array.word(set, position) |= bits;
            }
        } else {
            self.hashed().add_words(words);
        }
    }

    fn hashed(&mut self) -> &mut Hashed {
        if self.is_dense() {
            let mut hashed = Hashed::default();
            hashed.add_words(&std::mem::take(self).into_words());
            self.0 = Form::Hashed(hashed);
        }
        let Form::Hashed(hashed) = &mut self.0 else { unreachable!("it has just been hashed") };
        hashed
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
    fn word(&mut self, set: u32, position: i64) -> &mut u64 {
        &mut self.words[set as usize * self.width + (position - self.first) as usize]
    }

    /// Grows to have so many sets, with the words at these positions, if it may.
    fn cover(&mut self, (sets, least, greatest): (usize, i64, i64)) -> bool {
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
    fn add_words(&mut self, words: &Words) {
        self.grow(self.used + words.sets.len());
        for (set, position, bits) in words.each() {
            let at = search(&self.slots, set, position);
            self.used += usize::from(self.slots[at].bits == 0);
            self.slots[at] = Slot { bits: self.slots[at].bits | bits, position, set };
        }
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
