//! The values of one group, as a sorted list of distinct values with their counts.

use std::fmt::Debug;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The most buckets that a coarse histogram keeps. If values are spread evenly, one bucket holds at
/// most a 4,096th of them.
const MAX_BUCKETS: usize = 8192;

/// Values are sorted into the list once this many are waiting, or as many as it already has.
const MIN_UNSORTED: usize = 4096;

/// A value in Arrow's row format, whose bytes compare as the values do.
pub trait Key: Ord + Clone + Debug + Default + Send + Sync + Serialize + DeserializeOwned {
    fn from_row(row: &[u8]) -> Self;

    /// `width` is that of the type, if it has one.
    fn to_row(&self, width: Option<usize>) -> Vec<u8>;

    /// How many leading bits two different keys have in common.
    fn common_bits(&self, other: &Self) -> u32;

    fn heap_bytes(&self) -> usize {
        0
    }
}

/// What the row format puts before a value of fixed width that is not null.
const PRESENT: u8 = 1;

macro_rules! fixed_keys {
    ($($type:ty),*) => {$(
        impl Key for $type {
            #[inline]
            fn from_row(row: &[u8]) -> Self {
                match row[1..].try_into() {
                    Ok(bytes) => Self::from_be_bytes(bytes),
                    Err(_) => row[1..].iter().fold(0, |key, &byte| key << 8 | Self::from(byte)),
                }
            }

            fn to_row(&self, width: Option<usize>) -> Vec<u8> {
                let unused = size_of::<Self>() - width.expect("the type has a fixed width");
                [&[PRESENT], &self.to_be_bytes()[unused..]].concat()
            }

            fn common_bits(&self, other: &Self) -> u32 {
                (self ^ other).leading_zeros()
            }
        }
    )*};
}

fixed_keys!(u64, u128);

impl Key for Box<[u8]> {
    fn from_row(row: &[u8]) -> Self {
        row.into()
    }

    fn to_row(&self, _: Option<usize>) -> Vec<u8> {
        self.to_vec()
    }

    fn common_bits(&self, other: &Self) -> u32 {
        let bytes = self.iter().zip(other).take_while(|(ours, theirs)| ours == theirs).count();
        let differing = self.get(bytes).zip(other.get(bytes)).map(|(ours, theirs)| ours ^ theirs);
        8 * bytes as u32 + differing.map_or(0, u8::leading_zeros)
    }

    fn heap_bytes(&self) -> usize {
        self.len()
    }
}

/// A range that is known to hold the answer. Both ends are inclusive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bounds<K> {
    pub low: K,
    pub high: Option<K>,
}

/// While it is exact, a bucket is one value. Once it is coarse, a bucket is all the values that
/// begin with the same bits, and is named by the least of them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Histogram<K> {
    buckets: Vec<(K, u64)>,
    /// How many of the buckets are in order and distinct. The others have just been added.
    #[serde(skip)]
    sorted: usize,
    /// How many leading bits tell buckets apart, if not all do.
    precision: Option<u32>,
    /// The counts of the values that were outside the bounds, and so were not kept.
    below: u64,
    above: u64,
    #[serde(skip)]
    key_bytes: usize,
}

impl<K: Key> Histogram<K> {
    #[inline]
    pub fn add(&mut self, key: K, count: u64, bounds: Option<&Bounds<K>>) {
        match bounds {
            Some(bounds) if key < bounds.low => self.below += count,
            Some(Bounds { high: Some(high), .. }) if key > *high => self.above += count,
            _ => {
                self.key_bytes += key.heap_bytes();
                self.buckets.push((key, count));
            }
        }
    }

    pub fn merge(&mut self, other: Histogram<K>) {
        other.buckets.into_iter().for_each(|(key, count)| self.add(key, count, None));
        self.precision = self.precision.into_iter().chain(other.precision).min();
        self.below += other.below;
        self.above += other.above;
    }

    /// Whether enough has been added that sorting it costs a constant for each value.
    #[inline]
    pub fn is_due(&self) -> bool {
        self.buckets.len() - self.sorted >= self.sorted.max(MIN_UNSORTED)
    }

    /// The methods that read the histogram need this to have been called.
    pub fn sort(&mut self) {
        self.buckets.sort_by(|(one, _), (other, _)| one.cmp(other));
        let precision = self.precision;
        self.buckets.dedup_by(|(later, more), (least, count)| {
            let is_same =
                later == least || precision.is_some_and(|bits| later.common_bits(least) >= bits);
            *count += if is_same { *more } else { 0 };
            is_same
        });
        self.note_sorted();
    }

    fn note_sorted(&mut self) {
        self.sorted = self.buckets.len();
        self.key_bytes = self.buckets.iter().map(|(key, _)| key.heap_bytes()).sum();
    }

    /// Keeps the greatest precision at which the buckets are few enough. That depends only on the
    /// values, so the result is the same however they were divided between tasks.
    pub fn coarsen(&mut self) {
        if self.buckets.len() > MAX_BUCKETS {
            let mut boundaries: Vec<u32> =
                self.buckets.windows(2).map(|pair| pair[0].0.common_bits(&pair[1].0)).collect();
            self.precision = Some(*boundaries.select_nth_unstable(MAX_BUCKETS - 1).1);
            self.sort();
        }
    }

    /// Drops all but the commonest value, which is the first of a tie in the given direction.
    pub fn keep_commonest(&mut self, descending: bool) {
        let commonest = self.commonest(descending).cloned();
        self.buckets.retain(|(key, _)| Some(key) == commonest.as_ref());
        self.note_sorted();
    }

    pub fn commonest(&self, descending: bool) -> Option<&K> {
        let (buckets, count) = (self.buckets.iter(), |(_, count): &&(K, u64)| *count);
        let last_of_tie =
            if descending { buckets.max_by_key(count) } else { buckets.rev().max_by_key(count) };
        last_of_tie.map(|(key, _)| key)
    }

    pub fn count(&self) -> u64 {
        self.below + self.buckets.iter().map(|(_, count)| count).sum::<u64>() + self.above
    }

    /// The value with this many before it, unless that was outside the bounds.
    pub fn at(&self, rank: u64) -> Option<&K> {
        Some(&self.buckets[self.bucket_of(rank)?].0)
    }

    /// A range that holds the values of these ranks, however coarse the buckets are.
    pub fn bounds(&self, first: u64, last: u64) -> Option<Bounds<K>> {
        let next = self.buckets.get(self.bucket_of(last)? + 1);
        Some(Bounds { low: self.at(first)?.clone(), high: next.map(|(key, _)| key.clone()) })
    }

    fn bucket_of(&self, rank: u64) -> Option<usize> {
        let (rank, mut through) = (rank.checked_sub(self.below)?, 0);
        self.buckets.iter().position(|(_, count)| {
            through += count;
            rank < through
        })
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.buckets.capacity() * size_of::<(K, u64)>() + self.key_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn coarse(values: impl IntoIterator<Item = u64>) -> Histogram<u64> {
        let mut histogram = Histogram::default();
        values.into_iter().for_each(|value| histogram.add(value, 1, None));
        histogram.sort();
        histogram.coarsen();
        histogram
    }

    #[test]
    fn a_coarse_histogram_is_the_same_however_its_values_were_divided() {
        let values = || (0..100_000u64).map(|nth| nth * nth % 1_000_003 * (nth % 7));
        let (whole, mut merged) = (coarse(values()), Histogram::default());
        for part in 0..5 {
            merged.merge(coarse(values().skip(part * 20_000).take(20_000)));
        }
        merged.sort();
        merged.coarsen();
        assert!((MAX_BUCKETS / 2..=MAX_BUCKETS).contains(&whole.buckets.len()));
        assert_eq!(whole.buckets, merged.buckets);
    }

    #[test]
    fn a_second_pass_within_the_bounds_keeps_few_values_and_finds_the_right_one() {
        let values = || (0..200_000u64).map(|nth| (1 << 50) + nth * 7919 % 200_000);
        for rank in [0, 1, 99_999, 199_999] {
            let (bounds, mut exact) = (coarse(values()).bounds(rank, rank), Histogram::default());
            values().for_each(|value| exact.add(value, 1, bounds.as_ref()));
            exact.sort();
            assert_eq!(exact.at(rank), Some(&((1 << 50) + rank)));
            assert!(exact.buckets.len() < 100);
        }
    }
}
