//! The sizes that storage aims for.
//!
//! They affect only how changes are planned and never how they are applied, so two copies need not
//! agree on them. A wide row counts as several (see [`weight`]), so each limit on rows is also a
//! limit on memory.

use understudy_budget::plan::{cache_bytes_beside, worker};
use understudy_host::miniature::scaled;

/// The sizes of one worker's cache, blocks, runs and segments.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The most that blocks, directories and key indexes may take.
    pub cache_bytes: u64,
    /// The number of rows in a block, which is the unit in which a segment is decoded, cached and
    /// skipped. It may be at most 32,768.
    pub block_rows: usize,
    /// The number of entries in a page of a key index, which is decoded as a unit.
    pub index_page_keys: usize,
    /// A run of recent rows is closed and flushed at this size.
    pub flush_rows: usize,
    /// The memory for the runs of all tables in one copy of a slice. Past it the largest are
    /// flushed, however small they are.
    pub recent_bytes: usize,
    /// The memory for the summaries of all segments in one copy of a slice. They cannot be flushed
    /// or evicted, so as it runs out new rows are refused.
    pub summary_bytes: usize,
    /// The memory for the tablets of former tables in one copy of a slice, beside their summaries.
    pub former_bytes: usize,
    /// How many copies of slices the worker holds.
    pub copies: usize,
    /// A bulk write of at least this many rows goes straight to segments, so that its rows pass
    /// through neither the log nor a run.
    pub bulk_rows: usize,
    /// The size of a full segment. A compaction holds about four of them in memory.
    pub segment_rows: usize,
    /// How many segments make a new section of a tablet index, and how many sections are merged at
    /// once. It must be at least two.
    pub index_segments: usize,
    /// The most rows for which lookups build secondary indexes at once, which takes a few seconds.
    pub indexed_at_once: u64,
    /// The free space that the worker keeps on its disk. Secondary indexes stay well clear of it.
    pub disk_reserve: u64,
    /// Tells this program from every other, whose functions may give other results. It uses only
    /// those rollups that it has computed itself.
    pub build: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            cache_bytes: 256 << 20,
            block_rows: scaled(8 << 10),
            index_page_keys: 512,
            flush_rows: scaled(16 << 10),
            recent_bytes: 64 << 20,
            summary_bytes: usize::MAX,
            former_bytes: usize::MAX,
            copies: 1,
            bulk_rows: scaled(2 << 10),
            segment_rows: scaled(256 << 10),
            index_segments: 16,
            indexed_at_once: 128 << 20,
            disk_reserve: 0,
            build: 0,
        }
    }
}

impl Settings {
    /// Scales the sizes to a worker's memory, of which its `copies` have equal shares. On a small
    /// worker the segments shrink, so that the compactions of several slices fit beside the cache.
    pub fn fit_to(&mut self, worker_bytes: usize, copies: usize) {
        const BYTES_PER_SEGMENT_ROW: usize = 4 << 10;
        let affordable = worker_bytes / BYTES_PER_SEGMENT_ROW;
        self.cache_bytes = cache_bytes_beside(worker_bytes, 0) as u64;
        self.segment_rows = affordable.clamp(self.block_rows, self.segment_rows);
        self.flush_rows = self.flush_rows.min(self.segment_rows / 4);
        self.copies = copies.max(1);
        self.recent_bytes =
            self.recent_bytes.min(worker::RECENT_ROWS.of(worker_bytes) / self.copies);
        self.summary_bytes = worker::SUMMARIES.of(worker_bytes) / self.copies;
        self.former_bytes = worker::FORMER_TABLES.of(worker_bytes) / self.copies;
    }

    /// Sizes at which a few dozen rows exercise flushes, segments, compaction and eviction.
    pub fn tiny() -> Settings {
        Settings {
            cache_bytes: 64 << 10,
            block_rows: 8,
            index_page_keys: 4,
            flush_rows: 16,
            recent_bytes: 1 << 20,
            summary_bytes: usize::MAX,
            former_bytes: usize::MAX,
            copies: 1,
            bulk_rows: 8,
            segment_rows: 64,
            index_segments: 2,
            indexed_at_once: 128 << 20,
            disk_reserve: 0,
            build: 0,
        }
    }
}

pub(crate) const ORDINARY_ROW_BYTES: usize = 128;

/// The size of some rows for the purpose of [`Settings`]: their number, or if they are wide, the
/// number of ordinary rows that would take as much memory.
pub(crate) fn weight(rows: usize, decoded_bytes: usize) -> usize {
    rows.max(decoded_bytes / ORDINARY_ROW_BYTES)
}
