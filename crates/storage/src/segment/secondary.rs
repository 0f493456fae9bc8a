//! Secondary indexes: where in a segment each value of one column lies.
//!
//! An index is derived from the column when a scan first asks for it, and lives in the cache beside the decoded blocks.
//! So it costs writers nothing, is never logged or copied, and cannot go stale, since a segment never changes.

use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_64;

use super::Segment;
use crate::Result;
use crate::key::Keys;
use crate::store::{CacheOrDisk, Decoded, Store};

/// Where more than one row in so many is found, testing them all is quicker.
const ROWS_PER_CANDIDATE: usize = 64;

/// For each row, half of its value's hash and then its position. Sorted.
struct Postings(Vec<u64>);

impl Decoded for Postings {
    fn memory_bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }
}

fn hash(value: &[u8]) -> u64 {
    xxh3_64(value) << u32::BITS
}

impl Segment {
    /// Positions that include all at which the stored `column` has one of `values`, unless those are too many to help.
    pub fn find_values(&self, store: &Store, column: usize, values: &Keys) -> Result<Option<RoaringBitmap>> {
        let most = (self.rows as usize).div_ceil(ROWS_PER_CANDIDATE);
        if values.len() > most {
            return Ok(None);
        }
        let postings = store.derive(self.file, column, || self.postings(store, column))?;
        let mut found = Vec::new();
        for hash in values.iter().map(hash) {
            let later = &postings.0[postings.0.partition_point(|&posting| posting < hash)..];
            let count = later.partition_point(|&posting| posting <= hash | u64::from(u32::MAX));
            if found.len() + count > most {
                return Ok(None);
            }
            found.extend(later[..count].iter().map(|&posting| posting as u32));
        }
        Ok(Some(found.into_iter().collect()))
    }

    fn postings(&self, store: &Store, column: usize) -> Result<Postings> {
        let (directory, mut postings) =
            (self.directory::<CacheOrDisk>(store)?, Vec::with_capacity(self.rows as usize));
        for block in 0..directory.blocks.len() {
            let array = self.open(store, &directory).column::<CacheOrDisk>(block, column)?;
            let (values, start) = (Keys::of_columns([&*array], array.len()), postings.len() as u64);
            postings.extend(values.iter().zip(start..).map(|(value, position)| hash(value) | position));
        }
        postings.sort_unstable();
        Ok(Postings(postings))
    }
}
