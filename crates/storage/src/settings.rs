//! The sizes that storage aims for.
//!
//! They guide plans and never `apply`, so two copies need not agree on them. Wide rows count as several (see
//! [`weight`]), so each limit on rows is also a limit on memory.

#[derive(Clone, Debug)]
pub struct Settings {
    /// The budget for decoded columns, directories and key indexes.
    pub cache_bytes: u64,
    /// The rows of a segment that are decoded, cached and skipped together.
    pub block_rows: usize,
    /// The entries of a key index that are decoded together.
    pub index_page_keys: usize,
    /// A run of recent rows is closed and flushed at this size.
    pub flush_rows: usize,
    /// A bulk write of this many rows bypasses the log and the recent rows.
    pub bulk_rows: usize,
    /// The size of a full-grown segment. A compaction holds about four in memory.
    pub segment_rows: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            cache_bytes: 256 << 20,
            block_rows: 8 << 10,
            index_page_keys: 512,
            flush_rows: 16 << 10,
            bulk_rows: 2 << 10,
            segment_rows: 256 << 10,
        }
    }
}

impl Settings {
    /// Half of a worker's memory is the cache, less what any process needs. Where it has little, segments are small
    /// enough for the compactions of several slices to fit beside that.
    pub fn fit_to(&mut self, worker_bytes: u64) {
        const BYTES_PER_SEGMENT_ROW: u64 = 4 << 10;
        /// Threads, connections and the allocator's partly used pages, as measured.
        const OVERHEAD_BYTES: u64 = 40 << 20;
        let affordable = (worker_bytes / BYTES_PER_SEGMENT_ROW) as usize;
        self.cache_bytes = (worker_bytes / 2).saturating_sub(OVERHEAD_BYTES).max(worker_bytes / 16);
        self.segment_rows = affordable.clamp(self.block_rows, self.segment_rows);
        self.flush_rows = self.flush_rows.min(self.segment_rows / 4);
    }

    /// Sizes at which a few dozen rows exercise flushes, segments, compaction and eviction.
    pub fn tiny() -> Settings {
        Settings {
            cache_bytes: 64 << 10,
            block_rows: 8,
            index_page_keys: 4,
            flush_rows: 16,
            bulk_rows: 8,
            segment_rows: 64,
        }
    }
}

/// The size of some rows, in rows of ordinary width.
pub(crate) fn weight(rows: usize, decoded_bytes: usize) -> usize {
    const ORDINARY_ROW_BYTES: usize = 128;
    rows.max(decoded_bytes / ORDINARY_ROW_BYTES)
}
