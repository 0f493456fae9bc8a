//! A bound on the rows that one request copies out as values.
//!
//! Requests for rows by key run on the path that carries commits, outside any statement's memory
//! budget. A limit on the number of keys does not bound them, since one row may be megabytes wide
//! and a key may be repeated.

use crate::Value;

/// The most that one request fetches, apart from its last row.
pub const MAX_FETCHED_BYTES: usize = 8 << 20;
/// Nor may it fetch more than this fraction of the node's free memory. Answers that are in flight
/// use up that memory, so the bound falls as they pile up and leaves room to encode them.
const FREE_MEMORY_SHARE: usize = 128;
/// This much is allowed however little is free, so that the feed goes on.
const ALWAYS_ALLOWED_BYTES: usize = 128 << 10;
/// As a requester's own limit, it asks for rows of any size once the node has room for them.
pub const AS_MEMORY_ALLOWS: usize = usize::MAX;
/// Such rows may take this fraction of its free memory.
const SPARE_MEMORY_SHARE: usize = 8;
/// Every value takes room, even a null. The limits on keys and rows bound this many for each row.
const UNCOUNTED_COLUMNS: usize = 32;

/// The rows are too large to be fetched by key. A query can still read them, in batches.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "rows that are fetched by key may hold at most {MAX_FETCHED_BYTES} bytes, or less if memory \
     is short"
)]
pub struct FetchTooLarge;

/// Counts the bytes that one request has fetched.
#[derive(Debug, Default)]
pub struct FetchedBytes(pub usize);

impl FetchedBytes {
    /// What one row counts for.
    pub fn of(row: &[Value]) -> usize {
        row.len().saturating_sub(UNCOUNTED_COLUMNS) * size_of::<Value>()
            + row.iter().map(Value::heap_bytes).sum::<usize>()
    }

    /// Fails if the earlier rows have passed the limit, so a single row of any size is allowed.
    pub fn add(&mut self, row: &[Value]) -> Result<(), FetchTooLarge> {
        if self.0 > MAX_FETCHED_BYTES || self.exceed_share(FREE_MEMORY_SHARE) {
            return Err(FetchTooLarge);
        }
        self.0 += Self::of(row);
        Ok(())
    }

    /// Whether the rows so far have passed a limit of the requester's own.
    pub fn exceed(&self, max_bytes: Option<usize>) -> bool {
        match max_bytes {
            Some(AS_MEMORY_ALLOWS) => self.exceed_share(SPARE_MEMORY_SHARE),
            _ => max_bytes.is_some_and(|max_bytes| self.0 > max_bytes),
        }
    }

    fn exceed_share(&self, of_free_memory: usize) -> bool {
        self.0 > ALWAYS_ALLOWED_BYTES
            && self.0 > understudy_budget::free_memory_bytes() / of_free_memory
    }
}
