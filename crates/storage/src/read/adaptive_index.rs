//! Adaptive indexes: for a column of a segment that scans keep searching for a few values.
//!
//! One product's sales today are scattered through all of today's rows, so finding them would cost
//! more as the day goes on. Once a segment has been searched often enough to have paid for it, it
//! gets a hash index from the column's values to their positions. That lives in the cache, where it
//! competes with blocks. It costs writers nothing, and cannot go stale.
//!
//! An index that is evicted must be earned again, and a scan builds at most one. So however small
//! the cache is, indexing never takes much longer than the scans that it was meant to save.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};

use arrow::array::AsArray;
use roaring::RoaringBitmap;
use understudy_rows::{Test, Value};
use xxhash_rust::xxh3::xxh3_64;

use super::ScanPlan;
use crate::Result;
use crate::column::stored_value;
use crate::encoding::{Shape, StoredColumn};
use crate::part::Part;
use crate::store::{CacheOrDisk, Decoded};
use crate::zone_map::Passing;

/// Building an index takes about as long as this many searches without it.
const SEARCHES: i32 = 12;
/// After an index has proved useless, this many times as many are needed.
const BACKOFF: i32 = 32;
const MAX_LISTED: usize = 16;
/// If the index finds more than one row in this many, testing every row is as quick.
const ROWS_PER_CANDIDATE: usize = 512;
const FEW_CANDIDATES: usize = 8;
/// A scan has indexes built for one row in so many bytes of the cache, so that they and the blocks
/// to which they lead can all stay there.
const CACHE_BYTES_PER_ROW: u64 = 32;
const ROWS_PER_BUCKET: usize = 16;

/// The cache's keys for a column count down from these, which are the offsets of no piece.
const INDEX_KEY: u64 = u64::MAX - (1 << 32);
const DEMAND_KEY: u64 = u64::MAX - (2 << 32);

/// How often a column has been searched without an index.
struct Demand(AtomicI32);

impl Decoded for Demand {
    fn memory_bytes(&self) -> usize {
        size_of::<Demand>()
    }
}

struct Index {
    /// Where each bucket's entries end. The high bits of a hash choose its bucket.
    ends: Vec<u32>,
    /// One for each row: the low bits of its hash, and then its position.
    entries: Vec<u32>,
    position_bits: u32,
}

impl Decoded for Index {
    fn memory_bytes(&self) -> usize {
        size_of_val(&self.ends[..]) + size_of_val(&self.entries[..])
    }
}

impl ScanPlan {
    /// The only positions of a segment that can pass, if an adaptive index knows. Hashes can
    /// collide, so the rows must still be tested.
    pub(super) fn adaptive_candidates(&self, part: &Arc<Part>) -> Result<Option<RoaringBitmap>> {
        let Some(segment) = part.segment().filter(|it| it.rows > it.block_rows) else {
            return Ok(None);
        };
        for (column, test) in &self.tests {
            if let Test::OneOf(listed) = test
                && listed.len() <= MAX_LISTED
                && let Some(index) = segment.columns.iter().position(|stored| stored == column)
                && !segment.zone_maps[index].ascending
                && segment.zone_maps[index].passing(test) == Passing::Some
                && let Some(hashes) = listed.iter().map(hash_of).collect::<Option<Vec<_>>>()
                && let Some(found) = self.look_up(part, index, &hashes)?
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    fn look_up(
        &self,
        part: &Arc<Part>,
        column: usize,
        hashes: &[u32],
    ) -> Result<Option<RoaringBitmap>> {
        let (store, file) = (&self.store, part.segment().expect("it is a segment").file);
        let [index_key, demand_key] = [INDEX_KEY, DEMAND_KEY].map(|key| key - column as u64);
        let searched = self.searched_rows.fetch_add(part.rows().into(), Ordering::Relaxed);
        if let Some(index) = store.in_cache::<Index>(file, index_key) {
            return Ok(index.find(hashes));
        } else if self.cached_only || searched * CACHE_BYTES_PER_ROW > store.settings.cache_bytes {
            return Ok(None);
        }
        let demand = store.cached::<CacheOrDisk, _>(file, demand_key, || Ok(Demand(0.into())))?;
        if demand.0.fetch_add(1, Ordering::Relaxed) < SEARCHES
            || self.has_built_index.swap(true, Ordering::Relaxed)
        {
            return Ok(None);
        }
        demand.0.store(-BACKOFF * SEARCHES, Ordering::Relaxed);
        if !self.examines_at_least(part, part.rows() as usize / 2)? {
            return Ok(None);
        }
        let (blocks, mut all) = (self.blocks(part)?, Vec::with_capacity(part.rows() as usize));
        while let Some(block) = blocks.containing(all.len() as u32) {
            all.extend(hashes_of(&*self.column(block, column)?)?);
        }
        // A common value, such as a kind of payment, would gain nothing.
        let matching = all.iter().filter(|hash| hashes.contains(hash)).count();
        if matching > most_candidates(all.len()) {
            return Ok(None);
        }
        demand.0.store(0, Ordering::Relaxed);
        Ok(store.keep((file, index_key), Index::of(&all)).find(hashes))
    }
}

fn most_candidates(rows: usize) -> usize {
    (rows / ROWS_PER_CANDIDATE).max(FEW_CANDIDATES)
}

fn hash_of_integer(integer: i64) -> u32 {
    ((integer as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS) as u32
}

fn hash_of(value: &Value) -> Option<u32> {
    match value {
        Value::Integer(integer) => Some(hash_of_integer(*integer)),
        Value::Text(text) => Some(xxh3_64(text.as_bytes()) as u32),
        _ => None,
    }
}

/// That of a null may be any.
fn hashes_of(column: &StoredColumn) -> Result<Vec<u32>> {
    if let Shape::Integers(integers) = column.shape() {
        return Ok(integers.map(0..column.len(), hash_of_integer));
    }
    let array = column.slice(0..column.len())?;
    Ok(match array.as_string_view_opt() {
        Some(texts) => texts.bytes_iter().map(|text| xxh3_64(text) as u32).collect(),
        None => {
            (0..array.len()).map(|row| hash_of(&stored_value(&array, row)).unwrap_or(0)).collect()
        }
    })
}

fn bucket_of(hash: u32, buckets: usize) -> usize {
    (hash as usize * buckets) >> u32::BITS
}

impl Index {
    /// A counting sort of the rows by their buckets.
    fn of(hashes: &[u32]) -> Index {
        let buckets = hashes.len().div_ceil(ROWS_PER_BUCKET);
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
        Index { ends, entries, position_bits }
    }

    /// Gives `None` if they are too many to help.
    fn find(&self, hashes: &[u32]) -> Option<RoaringBitmap> {
        let (mut found, most) = (Vec::new(), most_candidates(self.entries.len()));
        for &hash in hashes {
            let bucket = bucket_of(hash, self.ends.len());
            let start = bucket.checked_sub(1).map_or(0, |before| self.ends[before]);
            let entries = &self.entries[start as usize..self.ends[bucket] as usize];
            let positions = entries.iter().map(|entry| entry ^ hash << self.position_bits);
            found.extend(positions.filter(|it| it >> self.position_bits == 0).take(most + 1));
        }
        (found.len() <= most).then(|| found.into_iter().collect())
    }
}
