//! A bound on the rows that one request copies out as values.
//!
//! Requests for rows by key run on the path that carries commits, outside any statement's memory
//! budget. A limit on the number of keys does not bound them, since one row may be megabytes wide
//! and a key may be repeated.

use crate::Value;

/// The most text and binary data that one request fetches, apart from its last row.
pub const MAX_FETCHED_BYTES: usize = 8 << 20;
/// The same while the node's memory is full, as many large fetches at once can make it.
const MAX_FETCHED_BYTES_WHEN_FULL: usize = 128 << 10;

/// The rows are too large to be fetched by key. A query can still read them, in batches.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "rows that are fetched by key may hold at most {MAX_FETCHED_BYTES} bytes, or less if memory \
     is full"
)]
pub struct FetchTooLarge;

/// Counts the bytes that one request has fetched.
#[derive(Debug, Default)]
pub struct FetchedBytes(usize);

impl FetchedBytes {
    /// Fails if the earlier rows have passed the limit, so a single row of any size is allowed.
    pub fn add(&mut self, row: &[Value]) -> Result<(), FetchTooLarge> {
        if self.0 > MAX_FETCHED_BYTES_WHEN_FULL
            && (self.0 > MAX_FETCHED_BYTES || understudy_budget::is_memory_full())
        {
            return Err(FetchTooLarge);
        }
        self.0 += row.iter().map(Value::heap_bytes).sum::<usize>();
        Ok(())
    }
}
