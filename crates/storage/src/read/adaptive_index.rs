//! Adaptive indexes: for a column of a segment that scans keep searching for a few values.
//!
//! One product's sales today are scattered through all of today's rows, so finding them would cost
//! more as the day goes on. Once a segment has been searched often enough to have paid for it, it
//! gets a hash index from the column's values to their positions. That lives in the cache, where it
//! competes with blocks. It costs writers nothing, and cannot go stale. What it finds is read as an
//! [excerpt](super::excerpt).
//!
//! An index that is evicted must be earned again. So however small the cache is, indexing never
//! takes much longer than the scans that it was meant to save.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use arrow::array::AsArray;
use smallvec::SmallVec;
use understudy_host::miniature::Shortcut;
use understudy_rows::{Test, Value};
use xxhash_rust::xxh3::xxh3_64;

use super::ScanPlan;
use super::excerpt::Excerpt;
use crate::column::stored_value;
use crate::encoding::{Shape, StoredColumn};
use crate::file::FileId;
use crate::part::Part;
use crate::segment::Segment;
use crate::store::{CacheOrDisk, Decoded};
use crate::zone_map::{Passing, ZoneMap};
use crate::{Result, Store};

/// Building an index takes about as long as this many searches without it.
const SEARCHES: usize = 8;
/// After something has proved useless, it must be earned this many times over.
const BACKOFF: i64 = 32;
const MAX_LISTED: usize = 16;
/// If the index finds more than one row in this many, testing every row is as quick.
const ROWS_PER_CANDIDATE: usize = 8;
const FEW_CANDIDATES: usize = 8;
/// A scan has indexes built for one row in so many bytes of the cache, so that they and the blocks
/// to which they lead can all stay there.
const CACHE_BYTES_PER_ROW: u64 = 24;
const ROWS_PER_BUCKET: usize = 16;
/// Half of what a bucket and a tag can tell apart.
const EXACT_RANGE: u64 = (1 << 31) / ROWS_PER_BUCKET as u64;

/// The cache's keys for a column count down from these, which are the offsets of no piece.
const INDEX_KEY: u64 = u64::MAX - (1 << 32);
const DEMAND_KEY: u64 = u64::MAX - (2 << 32);

type Hashes = SmallVec<[u32; 4]>;

/// How much work has been done for want of something that could be built.
pub(super) struct Demand {
    spent: AtomicI64,
    /// The price is raised by so many 256ths. Segments that are always read together thus earn
    /// theirs at different times, and no one scan builds them all.
    surcharge: u8,
}

impl Decoded for Demand {
    fn memory_bytes(&self) -> usize {
        size_of::<Demand>()
    }
}

impl Demand {
    pub fn of(store: &Store, file: FileId, key: u64) -> Result<Arc<Demand>> {
        let surcharge = xxh3_64(&(file.number ^ key).to_le_bytes()) as u8;
        store.cached::<CacheOrDisk, _>(file, key, || Ok(Demand { spent: 0.into(), surcharge }))
    }

    /// Adds some work. One caller is told that it has reached the price, and no other is for a long
    /// time unless that one [renews](Self::renew) it.
    pub fn is_met_by(&self, work: usize, price: usize) -> bool {
        let (work, price) = (work as i64, (price * (256 + self.surcharge as usize) / 256) as i64);
        let add = |spent| Some(if spent >= price { -BACKOFF * price } else { spent + work });
        self.spent.try_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok_and(|it| it >= price)
    }

    pub fn renew(&self) {
        self.spent.store(0, Ordering::Relaxed);
    }
}

pub(super) struct Index {
    /// Which of the segment's columns it is of.
    pub column: usize,
    /// Where each bucket's entries end. The high bits of a hash choose its bucket.
    ends: Vec<u32>,
    /// A slot for each row: the low bits of its hash, and then its position.
    entries: Vec<u32>,
    position_bits: u32,
}

impl Decoded for Index {
    fn memory_bytes(&self) -> usize {
        size_of_val(&self.ends[..]) + size_of_val(&self.entries[..])
    }
}

impl ScanPlan {
    /// The only rows of a segment that can pass, hidden ones too, if an adaptive index knows.
    pub(super) fn adaptive_candidates(&self, part: &Arc<Part>) -> Result<Option<Excerpt>> {
        let Some(segment) = part.segment() else { return Ok(None) };
        for (column, test, hashes) in self.searches_of(segment) {
            if let Some(index) = self.index_of(part, column, &hashes)?
                && let Some(slots) = index.find(&hashes)
            {
                Shortcut::AdaptiveIndex.note();
                let is_exact = cannot_collide(&segment.zone_maps[column], &self.tests[test].1);
                return Ok(Some(Excerpt { index, slots, passed_test: is_exact.then_some(test) }));
            }
        }
        Ok(None)
    }

    /// About how many those are, if the index exists already.
    pub(super) fn adaptive_count(&self, segment: &Segment) -> Option<usize> {
        self.searches_of(segment).find_map(|(column, _, hashes)| {
            let index = self.store.in_cache::<Index>(segment.file, INDEX_KEY - column as u64)?;
            Some(index.count(&hashes)).filter(|&it| it <= most_candidates(index.entries.len()))
        })
    }

    /// The columns for which an index could help, each with the number of its test and the values
    /// that are wanted.
    fn searches_of(&self, segment: &Segment) -> impl Iterator<Item = (usize, usize, Hashes)> {
        self.tests.iter().enumerate().filter_map(|(nth, (column, test))| {
            let Test::OneOf(listed) = test else { return None };
            let index = segment.columns.iter().position(|stored| stored == column)?;
            let is_search = segment.rows > segment.block_rows
                && listed.len() <= MAX_LISTED
                && !segment.zone_maps[index].ascending
                && segment.zone_maps[index].passing(test) == Passing::Some;
            let hash_of = |value| Hasher::for_rows(segment.rows as usize).of(value);
            Some((
                index,
                nth,
                is_search.then(|| listed.iter().map(hash_of).collect::<Option<_>>())??,
            ))
        })
    }

    fn index_of(
        &self,
        part: &Arc<Part>,
        column: usize,
        hashes: &[u32],
    ) -> Result<Option<Arc<Index>>> {
        let (store, file) = (&self.store, part.segment().expect("it is a segment").file);
        let [index_key, demand_key] = [INDEX_KEY, DEMAND_KEY].map(|key| key - column as u64);
        let searched = self.searched_rows.fetch_add(part.rows().into(), Ordering::Relaxed);
        if let Some(index) = store.in_cache::<Index>(file, index_key) {
            return Ok(Some(index));
        } else if self.cached_only || searched * CACHE_BYTES_PER_ROW > store.settings.cache_bytes {
            return Ok(None);
        }
        // A search that other tests confine to a few blocks pays only for those.
        let (blocks, span) = self.blocks_and_span(part)?;
        let (demand, rows) = (Demand::of(store, file, demand_key)?, part.rows() as usize);
        if span.len() < rows / 2 || !demand.is_met_by(span.len(), SEARCHES * rows) {
            return Ok(None);
        }
        let mut all = Vec::with_capacity(rows);
        while let Some(block) = blocks.containing(all.len() as u32) {
            all.extend(Hasher::for_rows(rows).of_each(&*self.column(block, column)?)?);
        }
        let index = Index::of(column, &all);
        // A column of common values, such as the kind of payment, would gain nothing.
        if index.find(hashes).is_none() && !index.has_many_rare_values() {
            return Ok(None);
        }
        demand.renew();
        Ok(Some(store.keep((file, index_key), index)))
    }
}

fn most_candidates(rows: usize) -> usize {
    (rows / ROWS_PER_CANDIDATE).max(FEW_CANDIDATES)
}

/// Hashes values for the index of one segment. A hash has a bucket in its high bits and a *tag* in
/// its low ones. The tag is the next bits of an integer after the lowest, and given those the
/// bucket tells the lowest. So integers less than [`EXACT_RANGE`] apart never collide.
#[derive(Clone, Copy)]
struct Hasher {
    bucket_bits: u32,
}

impl Hasher {
    fn for_rows(rows: usize) -> Hasher {
        Hasher { bucket_bits: rows.div_ceil(ROWS_PER_BUCKET).next_power_of_two().ilog2() }
    }

    fn of_integer(self, integer: i64) -> u32 {
        let high = (integer >> self.bucket_bits) as u64;
        let scattering = (high.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS) as u32;
        let bucket = (integer as u32).wrapping_add(scattering);
        bucket.unbounded_shl(u32::BITS - self.bucket_bits)
            | high as u32 & u32::MAX >> self.bucket_bits
    }

    fn of_text(self, text: &[u8]) -> u32 {
        self.of_integer(xxh3_64(text) as i64)
    }

    fn of(self, value: &Value) -> Option<u32> {
        match value {
            Value::Integer(integer) => Some(self.of_integer(*integer)),
            Value::Text(text) => Some(self.of_text(text.as_bytes())),
            _ => None,
        }
    }

    /// That of a null may be any.
    fn of_each(self, column: &StoredColumn) -> Result<Vec<u32>> {
        if let Shape::Integers(integers) = column.shape() {
            return Ok(integers.map(0..column.len(), move |it| self.of_integer(it)));
        }
        let array = column.slice(0..column.len())?;
        Ok(match array.as_string_view_opt() {
            Some(texts) => texts.bytes_iter().map(|text| self.of_text(text)).collect(),
            None => (0..array.len())
                .map(|row| self.of(&stored_value(&array, row)).unwrap_or(0))
                .collect(),
        })
    }
}

/// Whether no value in the zone can collide with one that the test lists.
fn cannot_collide(zone_map: &ZoneMap, test: &Test) -> bool {
    let (Some((least, greatest)), Test::OneOf(listed)) = (zone_map.bounds(), test) else {
        return false;
    };
    let are_near = |one: &Value, other: &Value| match (one, other) {
        (Value::Integer(one), Value::Integer(other)) => one.abs_diff(*other) < EXACT_RANGE,
        _ => false,
    };
    !zone_map.has_nulls && listed.iter().all(|it| are_near(it, least) && are_near(it, greatest))
}

fn bucket_of(hash: u32, buckets: usize) -> usize {
    (hash as usize * buckets) >> u32::BITS
}

impl Index {
    /// A counting sort of the rows by their buckets.
    fn of(column: usize, hashes: &[u32]) -> Index {
        let buckets = 1 << Hasher::for_rows(hashes.len()).bucket_bits;
        let (mut ends, mut entries, mut total) = (vec![0; buckets], vec![0; hashes.len()], 0);
        hashes.iter().for_each(|&hash| ends[bucket_of(hash, buckets)] += 1);
        for end in &mut ends {
            total += std::mem::replace(end, total);
        }
        let position_bits = hashes.len().next_power_of_two().ilog2();
        for (position, &hash) in (0..).zip(hashes) {
            let end = &mut ends[bucket_of(hash, buckets)];
            entries[*end as usize] = hash << position_bits | position;
            *end += 1;
        }
        Index { column, ends, entries, position_bits }
    }

    /// That of the row in a slot.
    pub fn position(&self, slot: u32) -> u32 {
        self.entries[slot as usize] & !(u32::MAX << self.position_bits)
    }

    /// That of the row in each slot.
    pub fn positions(&self) -> impl ExactSizeIterator<Item = u32> {
        (0..self.entries.len() as u32).map(|slot| self.position(slot))
    }

    fn slots_of(&self, bucket: usize) -> Range<u32> {
        bucket.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[bucket]
    }

    fn has_many_rare_values(&self) -> bool {
        let sizes = (0..self.ends.len()).map(|bucket| self.slots_of(bucket).len());
        let most = most_candidates(self.entries.len());
        sizes.filter(|&size| size <= most).sum::<usize>() > self.entries.len() / 4
    }

    /// An upper bound on the rows that have these hashes.
    fn count(&self, hashes: &[u32]) -> usize {
        hashes.iter().map(|&hash| self.slots_of(bucket_of(hash, self.ends.len())).len()).sum()
    }

    /// Their slots, in order of position. Gives `None` if they are too many to help.
    fn find(&self, hashes: &[u32]) -> Option<Vec<u32>> {
        let most = most_candidates(self.entries.len());
        let mut found = Vec::with_capacity(self.count(hashes).min(most));
        for &hash in hashes {
            let (slots, tag) =
                (self.slots_of(bucket_of(hash, self.ends.len())), hash << self.position_bits);
            let entries = &self.entries[slots.start as usize..slots.end as usize];
            let is_ours = |entry: &u32| (entry ^ tag) >> self.position_bits == 0;
            let ours = entries.iter().filter(|entry| is_ours(entry)).count();
            if found.len() + ours > most {
                return None;
            } else if ours == entries.len() {
                found.extend(slots);
            } else if ours > 0 {
                found
                    .extend(slots.zip(entries).filter(|(_, it)| is_ours(it)).map(|(slot, _)| slot));
            }
        }
        if hashes.len() > 1 {
            found.sort_by_key(|&slot| self.position(slot));
            found.dedup();
        }
        Some(found)
    }
}
