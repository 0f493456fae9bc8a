//! Secondary indexes: hash indexes from the values of one column to their positions in a segment.
//!
//! An index is built from the column when a scan first asks for it, and lives in the cache beside
//! the decoded blocks. It therefore costs writers nothing and is never logged or copied. It cannot
//! go stale, because a segment never changes.

use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_64;

use super::{OpenSegment, Segment, SegmentReader};
use crate::key::Keys;
use crate::store::{CacheOrDisk, Decoded, ReadMode, Store};

/// If the index finds more than one row in this many, testing every row is quicker.
const ROWS_PER_CANDIDATE: usize = 64;

/// A sorted list with a word for each row: 32 bits of its value's hash, and then its position.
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
    /// The positions at which the stored `column` may have one of `values`, or `None` if they are
    /// too many to help. Hashes can collide, so the caller must still test the rows.
    pub fn find_values<R: ReadMode>(
        &self,
        store: &Store,
        column: usize,
        values: &Keys,
    ) -> Result<Option<RoaringBitmap>, R::Failure> {
        let most = (self.rows as usize).div_ceil(ROWS_PER_CANDIDATE);
        if values.len() > most {
            return Ok(None);
        }
        let postings = store.cached::<R, _>(self.file, u64::MAX - 1 - column as u64, || {
            Ok(self.postings(store, column)?)
        })?;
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

    fn postings(&self, store: &Store, column: usize) -> crate::Result<Postings> {
        let (directory, mut postings) =
            (self.directory::<CacheOrDisk>(store)?, Vec::with_capacity(self.rows as usize));
        let reader = &SegmentReader::default();
        let open = OpenSegment { store, segment: self, directory: &directory, reader };
        for block in 0..directory.blocks.len() {
            let array =
                open.column::<CacheOrDisk>(block, column)?.slice(0..self.rows_in_block(block))?;
            let (values, start) = (Keys::of_columns([&array], array.len()), postings.len() as u64);
            postings
                .extend(values.iter().zip(start..).map(|(value, position)| hash(value) | position));
        }
        postings.sort_unstable();
        Ok(Postings(postings))
    }
}
