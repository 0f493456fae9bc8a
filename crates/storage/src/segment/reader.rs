//! Reading a segment's blocks from its file: one descriptor for a whole visit, and large calls.
//!
//! A column's blocks lie end to end. When a reader misses the cache at blocks that follow one
//! another, it reads the next ones in the same call, and keeps them as its *window* on that column.
//! A block is checked and enters the cache only when it is asked for. A long scan would only
//! churn a full cache, so it uses its blocks where they lie in the window.
//!
//! The descriptor lasts no longer than the visit. So a repaired file is seen by the next read, and
//! a deleted one gives up its space.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use understudy_rows::Column;

use super::{Directory, OpenSegment, Segment};
use crate::file::{FileKind, Piece};
use crate::store::{CacheOrDisk, DecodeResult, LazyFile, Store};

/// A window of this size is still in the processor's cache when its blocks are read, and is not
/// mapped afresh by the C library. The disk gets larger requests from prefetching.
const MAX_WINDOW_BYTES: usize = 192 << 10;
/// The windows of one reader take at most this together, however many columns it reads.
const MAX_READER_BYTES: usize = 2 << 20;
/// Misses that are at most this many blocks apart are taken for a scan.
const NEAR_BLOCKS: usize = 2;

/// What one visit to one segment has of its file.
#[derive(Default)]
pub(crate) struct SegmentReader {
    /// The blocks that the visit is known to go through in order, if any.
    expected: Range<usize>,
    passes_by_cache: AtomicBool,
    /// Most visits never need it.
    state: Mutex<Option<Box<State>>>,
}

#[derive(Default)]
struct State {
    file: LazyFile,
    /// One for each column.
    windows: Vec<Window>,
    held_bytes: usize,
    missed_bytes: u64,
}

#[derive(Default)]
struct Window {
    last_miss: Option<usize>,
    offset: u64,
    bytes: Bytes,
}

impl SegmentReader {
    /// Says that these blocks will be read in order, so that even the first miss reads ahead.
    pub fn expect(&mut self, blocks: Range<usize>) {
        self.expected = blocks;
    }

    /// Whether it has missed the cache, as the visit to the next segment then probably will.
    pub fn has_read_disk(&self) -> bool {
        self.state.lock().is_some()
    }

    /// The size of the blocks that were not in the cache.
    pub fn missed_bytes(&self) -> u64 {
        self.state.lock().as_ref().map_or(0, |state| state.missed_bytes)
    }

    /// Says that its blocks are not worth evicting others for.
    pub fn pass_by_cache(&self) {
        self.passes_by_cache.store(true, Ordering::Relaxed);
    }

    pub(super) fn passes_by_cache(&self) -> bool {
        self.passes_by_cache.load(Ordering::Relaxed)
    }

    /// The checked bytes of a block. If they `are_kept`, they have an allocation of their own.
    pub(super) fn block(
        &self,
        open: &OpenSegment<'_>,
        block: usize,
        column: usize,
        are_kept: bool,
    ) -> DecodeResult<Bytes> {
        let (OpenSegment { store, segment, directory, .. }, mut state) = (open, self.state.lock());
        let State { file, windows, held_bytes, missed_bytes } =
            &mut **state.get_or_insert_default();
        if windows.is_empty() {
            // The kernel would read on past the end of a column, through all the others.
            file.open(store, segment.file)?.forgo_read_ahead();
            windows.resize_with(segment.columns.len(), Window::default);
        }
        let (window, piece) = (&mut windows[column], &directory.blocks[block][column].0);
        *missed_bytes += piece.length as u64;
        let is_scan = match window.last_miss.replace(block) {
            Some(last) => block.wrapping_sub(last) <= NEAR_BLOCKS,
            None => !self.expected.is_empty() && block == self.expected.start,
        };
        if window.get(piece).is_none() {
            *held_bytes -= std::mem::take(&mut window.bytes).len();
            let room = MAX_WINDOW_BYTES.min((MAX_READER_BYTES - *held_bytes) / 4);
            let end = match self.expected.contains(&block) {
                // A Parquet file has the other columns between one block and the next.
                _ if !is_scan || segment.file.kind == FileKind::ParquetSegment => block + 1,
                true => self.expected.end,
                false => directory.blocks.len(),
            };
            let length_to = |end| directory.extent(block..end, column).1;
            let fitting = (block + 2..=end).map(length_to).take_while(|&length| length <= room);
            let Some(length) = fitting.last() else {
                return file.piece(store, segment.file, piece);
            };
            window.bytes = file.open(store, segment.file)?.read_at(piece.offset, length)?;
            (window.offset, *held_bytes) = (piece.offset, *held_bytes + length);
        }
        let bytes = window.get(piece).ok_or("blocks are out of order")?;
        piece.checked(match are_kept {
            true => Bytes::copy_from_slice(bytes),
            false => window.bytes.slice_ref(bytes),
        })
    }
}

impl Window {
    fn get(&self, piece: &Piece) -> Option<&[u8]> {
        self.bytes.get(piece.offset.checked_sub(self.offset)? as usize..)?.get(..piece.length)
    }
}

impl Directory {
    /// The offset and the length of some blocks of a column.
    fn extent(&self, blocks: Range<usize>, column: usize) -> (u64, usize) {
        let [first, last] = [blocks.start, blocks.end - 1].map(|it| self.blocks[it][column].0);
        (first.offset, last.offset.saturating_sub(first.offset) as usize + last.length)
    }
}

impl Segment {
    /// Asks the operating system to begin reading these columns, for a scan that will soon come
    /// here. It waits only for the directory. Any error is left for that scan to meet.
    pub fn prefetch<'c>(&self, store: &Store, columns: impl Iterator<Item = &'c Column>) {
        let (Ok(directory), mut file) = (self.directory::<CacheOrDisk>(store), LazyFile::default())
        else {
            return;
        };
        for column in columns.filter_map(|it| self.columns.iter().position(|stored| stored == it)) {
            let (offset, length) = directory.extent(0..directory.blocks.len(), column);
            if self.file.kind == FileKind::Segment
                && !store.is_cached(self.file, offset)
                && let Ok(file) = file.open(store, self.file)
            {
                file.prefetch(offset, length);
            }
        }
    }
}
