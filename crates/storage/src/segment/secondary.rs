//! Secondary indexes: hash indexes from the values of one column to their positions in a segment.
//!
//! An index is built from the column when a scan first asks for it, and is kept in a [derived
//! file](crate::derived) of this worker's own. It therefore costs writers nothing and is never
//! logged or copied. It cannot go stale, because a segment never changes. A lookup reads one page.
//!
//! ```text
//! pages ... | page list | its length
//! ```

use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{OpenSegment, Segment, SegmentReader};
use crate::encoding::{Input, Integers, MAX_ROWS};
use crate::file::{Piece, append_footer, read_footer};
use crate::key::{Keys, put_number};
use crate::store::{CacheOrDisk, DecodeResult, Decoded, ReadMode, Store};

/// If the index finds more than one row in this many, testing every row is quicker.
const ROWS_PER_CANDIDATE: usize = 64;
/// An absent value has the hash of a present one about once in two to this power.
const SPARE_HASH_BITS: u32 = 10;
/// The size of a page, in entries for each key in a page of a key index.
const ENTRIES_PER_INDEX_KEY: usize = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct PageList {
    /// The checksum of the segment's directory, and the position of the column. They tell this file
    /// from any other that may have come to lie under its name.
    source: (u64, usize),
    /// Each page, after the last hash in it.
    pages: Vec<(u32, Piece)>,
}

/// Hashes in ascending order, each with the position of a row that has it.
pub(super) struct Page {
    entries: usize,
    hashes: Integers,
    positions: Integers,
    pinned_bytes: usize,
}

impl Page {
    /// Each entry has its hash in the high half, and its position in the low.
    fn write(entries: &[u64], into: &mut Vec<u8>) {
        put_number(entries.len() as u64, into);
        for shift in [u32::BITS, 0] {
            let halves = entries.iter().map(|entry| i64::from((entry >> shift) as u32));
            Integers::write(&Vec::from_iter(halves), into);
        }
    }

    pub fn read(bytes: Bytes) -> DecodeResult<Page> {
        let input = &mut Input::new(bytes);
        let entries = input.count(MAX_ROWS)?;
        let (hashes, positions) =
            (Integers::read(input, entries)?, Integers::read(input, entries)?);
        Ok(Page { entries, hashes, positions, pinned_bytes: input.pinned_bytes() })
    }

    pub fn positions_of(&self, hash: u32) -> Vec<u32> {
        let first = self.hashes.partition_point(0..self.entries, |it| it < hash.into());
        let end = self.hashes.partition_point(first..self.entries, |it| it <= hash.into());
        self.positions.map(first..end, |position| position as u32)
    }
}

impl Decoded for Page {
    fn memory_bytes(&self) -> usize {
        let unpacked = self.hashes.heap_bytes() + self.positions.heap_bytes();
        size_of::<Page>() + self.pinned_bytes + unpacked
    }
}

impl Decoded for PageList {
    fn memory_bytes(&self) -> usize {
        size_of_val(self.pages.as_slice())
    }
}

impl Segment {
    /// The positions at which the stored `column` may have one of `values`, or `None` if they are
    /// too many to help or there is no index yet. Hashes can collide, so the caller must still test
    /// the rows.
    pub fn find_values<R: ReadMode>(
        &self,
        store: &Store,
        column: usize,
        values: &Keys,
    ) -> Result<Option<RoaringBitmap>, R::Failure> {
        store.derived.note_request(self.rows.into());
        // An index that is missing and one that is damaged are both built afresh.
        let build_and_search = || {
            let Some(file) = store.derived.begin(self.file, column, self.rows.into()) else {
                return Ok(None);
            };
            file.write(&self.index_file(store, column)?);
            Ok(self.search::<CacheOrDisk>(store, column, values).unwrap_or(None))
        };
        self.search::<R>(store, column, values).or_else(|_| R::miss(build_and_search))
    }

    fn hash(&self, value: &[u8]) -> u32 {
        let bits = (self.rows.max(1).ilog2() + SPARE_HASH_BITS).min(u32::BITS);
        (xxh3_64(value) >> (u64::BITS - bits)) as u32
    }

    fn search<R: ReadMode>(
        &self,
        store: &Store,
        column: usize,
        values: &Keys,
    ) -> Result<Option<RoaringBitmap>, R::Failure> {
        let most = (self.rows as usize).div_ceil(ROWS_PER_CANDIDATE);
        if values.len() > most {
            return Ok(None);
        }
        // They are cached as pieces of the segment, far past its end, and so go when it does.
        let cached_at = |number: usize| 1 << 63 | (column as u64) << u32::BITS | number as u64;
        let mut opened = None;
        let mut open = || match &opened {
            Some(file) => Ok(Arc::clone(file)),
            None => store.derived.open(self.file, column).inspect(|it| opened = Some(it.clone())),
        };
        let list = store.cached::<R, _>(self.file, cached_at(0), || {
            let file = open()?;
            let list: PageList = read_footer(file.size()?, |at, length| file.read_at(at, length))?;
            let is_ours = list.source == (self.directory.checksum, column);
            Ok(is_ours.then_some(list).ok_or("the index is another segment's")?)
        })?;
        let mut found = Vec::new();
        let mut hashes = Vec::from_iter(values.iter().map(|value| self.hash(value)));
        hashes.sort_unstable();
        for hash in hashes {
            let first = list.pages.partition_point(|&(last, _)| last < hash);
            for (number, (last, piece)) in list.pages.iter().enumerate().skip(first) {
                let page = store.cached::<R, _>(self.file, cached_at(1 + number), || {
                    Page::read(piece.checked(open()?.read_at(piece.offset, piece.length)?)?)
                })?;
                found.extend(page.positions_of(hash));
                if found.len() > most {
                    return Ok(None);
                } else if *last > hash {
                    break;
                }
            }
        }
        Ok(Some(found.into_iter().collect()))
    }

    fn index_file(&self, store: &Store, column: usize) -> crate::Result<Vec<u8>> {
        let (directory, reader) =
            (&*self.directory::<CacheOrDisk>(store)?, &SegmentReader::default());
        let open = OpenSegment { store, segment: self, directory, reader };
        let mut entries = Vec::with_capacity(self.rows as usize);
        for block in 0..directory.blocks.len() {
            let (rows, start) = (self.rows_in_block(block), block * self.block_rows as usize);
            let array = open.column::<CacheOrDisk>(block, column)?.slice(0..rows)?;
            let (values, nulls) = (Keys::of_columns([&array], rows), array.nulls());
            let present = (0..rows).filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row)));
            let hash = |row| u64::from(self.hash(values.get(row)));
            entries.extend(present.map(|row| hash(row) << u32::BITS | (start + row) as u64));
        }
        entries.sort_unstable();
        let (mut file, mut pages) = (Vec::new(), Vec::new());
        for page in entries.chunks(ENTRIES_PER_INDEX_KEY * store.settings.index_page_keys) {
            let last = (page[page.len() - 1] >> u32::BITS) as u32;
            pages.push((last, Piece::append(&mut file, |into| Page::write(page, into))));
        }
        append_footer(&mut file, &PageList { source: (self.directory.checksum, column), pages });
        Ok(file)
    }
}
