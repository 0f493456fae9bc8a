//! A hash table that numbers keys, a batch at a time.
//!
//! A slot has 32 bits of a key's hash and the number of its group. Each row is first given the
//! group whose hash it has. The [keys](words) are then compared a column at a time, and the few
//! rows that differ are sought again one by one. No loop waits for one row's memory before it asks
//! for the next row's.

mod words;

use std::fmt;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use understudy_values::{Result, reserve};

use words::{Kept, Layout};

const EMPTY: u64 = 0;
const MAX_BATCH_ROWS: usize = 8192;
/// So many rows' slots are fetched together, if the table has more slots than stay in the cache.
const ROWS_FETCHED: usize = 256;
const CACHED_SLOTS: usize = 32 << 10;

pub struct KeyTable {
    layout: Layout,
    /// A power of two, of which at most half are in use. A search starts at the slot that the
    /// highest bits of its hash name.
    slots: Vec<u64>,
    kept: Kept,
}

fn slot_of(hash: u32, group: usize) -> u64 {
    u64::from(hash) << 32 | (group as u64 + 1)
}

/// The first slot on a hash's way that is empty, or that `stops` accepts.
#[inline(always)]
fn search(slots: &[u64], hash: u32, mut stops: impl FnMut(u64) -> bool) -> usize {
    let mut at = home(slots, hash);
    while !stops(slots[at]) && slots[at] != EMPTY {
        at = (at + 1) & (slots.len() - 1);
    }
    at
}

#[inline(always)]
fn home(slots: &[u64], hash: u32) -> usize {
    (hash as usize * slots.len()) >> 32
}

impl KeyTable {
    /// There is at least one key.
    pub fn new(types: impl Iterator<Item = DataType>) -> Result<KeyTable> {
        Ok(KeyTable { layout: Layout::new(types)?, slots: Vec::new(), kept: Kept::default() })
    }

    /// Each value is the key of the group that has its position.
    pub fn of_distinct(keys: ArrayRef) -> Result<KeyTable> {
        let mut table = KeyTable::new([keys.data_type().clone()].into_iter())?;
        let (count, words) = (keys.len(), table.layout.words_of(&[keys])?);
        table.grow(count)?;
        for (group, hash) in words.hashes(0).into_iter().enumerate() {
            let at = search(&table.slots, hash, |_| false);
            table.slots[at] = slot_of(hash, group);
        }
        table.kept.push(&words, &Vec::from_iter(0..count as u32))?;
        Ok(table)
    }

    pub fn len(&self) -> usize {
        self.kept.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + self.kept.memory_bytes() * self.layout.copies_to_decode()
    }

    /// A hash of each row, for dividing the rows. Those of different seeds are independent, and the
    /// table's own is zero.
    pub fn hashes(&self, keys: &[ArrayRef], seed: u64) -> Result<Vec<u32>> {
        Ok(self.layout.words_of(keys)?.hashes(seed))
    }

    /// The group of each row.
    pub fn find(&mut self, keys: &[ArrayRef]) -> Result<Vec<u32>> {
        let rows = keys[0].len();
        if rows <= MAX_BATCH_ROWS {
            return self.find_batch(keys);
        }
        let mut groups = Vec::with_capacity(rows);
        for start in (0..rows).step_by(MAX_BATCH_ROWS) {
            let part = keys.iter().map(|key| key.slice(start, MAX_BATCH_ROWS.min(rows - start)));
            groups.extend(self.find_batch(&Vec::from_iter(part))?);
        }
        Ok(groups)
    }

    fn find_batch(&mut self, keys: &[ArrayRef]) -> Result<Vec<u32>> {
        let words = self.layout.words_of(keys)?;
        let hashes = words.hashes(0);
        self.grow(self.len() + hashes.len())?;
        let (slots, kept) = (&mut self.slots[..], &mut self.kept);
        let (mut groups, mut new_rows) = (vec![0; hashes.len()], Vec::new());
        let mut row = 0;
        for (hashes, groups) in hashes.chunks(ROWS_FETCHED).zip(groups.chunks_mut(ROWS_FETCHED)) {
            if slots.len() > CACHED_SLOTS {
                std::hint::black_box(
                    hashes.iter().fold(0, |all, &it| all ^ slots[home(slots, it)]),
                );
            }
            for (&hash, group) in hashes.iter().zip(groups) {
                let slot = &mut slots[search(slots, hash, |slot| (slot >> 32) as u32 == hash)];
                if *slot == EMPTY {
                    *slot = slot_of(hash, kept.len + new_rows.len());
                    new_rows.push(row);
                }
                (*group, row) = (*slot as u32 - 1, row + 1);
            }
        }
        kept.push(&words, &new_rows)?;
        for row in kept.differing(&words, 0, &groups) {
            let at = search(slots, hashes[row], |slot| {
                slot != EMPTY
                    && (slot >> 32) as u32 == hashes[row]
                    && kept.differing(&words, row, &[slot as u32 - 1]).is_empty()
            });
            if slots[at] == EMPTY {
                slots[at] = slot_of(hashes[row], kept.len);
                kept.push(&words, &[row as u32])?;
            }
            groups[row] = slots[at] as u32 - 1;
        }
        Ok(groups)
    }

    /// The slots are nearly in the order of their hashes, so they move in one sweep.
    fn grow(&mut self, groups: usize) -> Result<()> {
        let wanted = (2 * groups).next_power_of_two();
        if wanted > self.slots.len() {
            reserve(wanted * size_of::<u64>())?;
            let mut slots = vec![EMPTY; wanted];
            for &slot in &self.slots {
                if slot != EMPTY {
                    let at = search(&slots, (slot >> 32) as u32, |_| false);
                    slots[at] = slot;
                }
            }
            self.slots = slots;
        }
        Ok(())
    }

    pub fn into_keys(self) -> Result<Vec<ArrayRef>> {
        drop(self.slots);
        self.layout.arrays_of(self.kept)
    }
}

impl fmt::Debug for KeyTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} keys", self.len())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use arrow::array::*;
    use arrow::compute::{take, take_arrays};
    use arrow::datatypes::Int32Type;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn check(batches: &[Vec<ArrayRef>], distinct: usize) -> Result<()> {
        let mut table = KeyTable::new(batches[0].iter().map(|it| it.data_type().clone()))?;
        let groups = batches.iter().map(|keys| table.find(keys)).collect::<Result<Vec<_>>>()?;
        assert_eq!(table.len(), distinct);
        let kept = table.into_keys()?;
        for (keys, groups) in batches.iter().zip(groups) {
            assert_eq!(*keys, take_arrays(&kept, &UInt32Array::from(groups), None)?);
        }
        Ok(())
    }

    #[test]
    fn any_three_keys_have_one_group_for_each_distinct_row() -> Result<()> {
        let texts = ["", "abcd", "a text\0", "a text of some length", "a text of some lengtH"];
        let lists = [vec![], vec![None], vec![Some(0)], vec![Some(1), None], vec![Some(1)]];
        let samples: [ArrayRef; 7] = [
            Arc::new(BooleanArray::from(vec![false, true])),
            Arc::new(UInt8Array::from(vec![0, 255])),
            Arc::new(Date32Array::from(vec![0, -1, i32::MIN, i32::MAX])),
            Arc::new(Float64Array::from(vec![0.0, f64::NAN, -1.0])),
            Arc::new(Decimal128Array::from(vec![0, -1, u64::MAX.into(), 1 << 64, i128::MIN])),
            Arc::new(StringViewArray::from_iter_values(texts)),
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists.map(Some))),
        ];
        let mut random = StdRng::seed_from_u64(1);
        for choice in 0..7 * 7 * 7 {
            let (mut batches, mut distinct) = (Vec::new(), HashSet::new());
            let samples = [choice / 49, choice / 7 % 7, choice % 7].map(|nth| &samples[nth]);
            // Words that were zero in every row come into use, and go out of it again.
            for variety in [1, 2, 6, 1, 3] {
                let picks = samples.map(|sample| {
                    let picks = (0..40).map(|_| random.random_range(0..variety));
                    Vec::from_iter(picks.map(|it| Some(it).filter(|&it| it < sample.len() as u32)))
                });
                distinct.extend((3..40).map(|row| picks.each_ref().map(|it| it[row])));
                let key = |(it, picks): (&ArrayRef, _)| {
                    take(it, &UInt32Array::from(picks), None).unwrap().slice(3, 37)
                };
                batches.push(samples.into_iter().zip(picks).map(key).collect());
            }
            check(&batches, distinct.len())?;
        }
        Ok(())
    }

    #[test]
    fn keys_with_equal_hashes_stay_apart() -> Result<()> {
        let all = (0..400_000).map(|number| format!("a text of some length: {number}"));
        let all: ArrayRef = Arc::new(StringViewArray::from_iter_values(all));
        let words =
            Layout::new([DataType::Utf8View].into_iter())?.words_of(&[all.slice(0, 400_000)])?;
        assert!(HashSet::<u32>::from_iter(words.hashes(0)).len() < all.len());
        let batches = (0..8).map(|nth| vec![all.slice(nth % 4 * 100_000, 100_000)]);
        check(&Vec::from_iter(batches), all.len())
    }
}
