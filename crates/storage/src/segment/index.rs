//! A segment's primary key index: the index key of every version, in order, with its position.
//!
//! A search first checks the segment's range of keys, then its Bloom filter, and only then reads a
//! page of the index. Among the versions of one key, those that have not been replaced come first
//! and the rest follow from newest to oldest. A writer can therefore stop early, however many old
//! versions a row has.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::{ColumnType, TableShape};

use super::filter::{KeyFilter, Probe};
use super::index_page::{Entry, Page};
use super::{ParquetDirectory, Segment, parquet};
use crate::file::{FileId, FileKind, Piece};
use crate::key::{self, Keys};
use crate::store::{CacheOrDisk, Decoded, LazyFile, ReadMode, Store};

/// A prefix with more pages than this is found sooner by scanning its columns.
const MAX_PAGES_PER_PREFIX: usize = 4;

/// The offset under which a segment's [`KeyIndex`] is cached, so that a search that finds it there
/// has no need of the directory.
const CACHED_AT: u64 = u64::MAX;

/// The location and checksum of the pages of a key index and of its filter.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyIndex {
    pub(super) key_types: Vec<ColumnType>,
    pub(super) pages: Vec<Piece>,
    pub(super) last_key_of_page: Keys,
    pub(super) filter: KeyFilter,
    /// If the filter holds only distribution prefixes, the number of their columns.
    pub(super) filtered_columns: Option<usize>,
}

impl Decoded for KeyIndex {
    fn memory_bytes(&self) -> usize {
        size_of::<KeyIndex>()
            + size_of_val(&*self.pages)
            + self.last_key_of_page.memory_bytes()
            + self.filter.memory_bytes()
    }
}

/// A version of one of the keys searched for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hit {
    pub key: u32,
    pub position: u32,
    /// The timestamp of its latest change that is recorded in a file, or zero.
    pub stamp: Timestamp,
}

impl Segment {
    fn key_index<R: ReadMode>(&self, store: &Store) -> Result<Arc<KeyIndex>, R::Failure> {
        store.cached::<R, _>(self.file, CACHED_AT, || {
            let piece = self.directory::<CacheOrDisk>(store)?.key_index;
            let bytes = LazyFile::default().piece(store, self.file, &piece)?;
            Ok(match self.file.kind {
                FileKind::ParquetSegment => {
                    self.file.format.decode::<ParquetDirectory>(&bytes)?.into()
                }
                _ => self.file.format.decode(&bytes)?,
            })
        })
    }

    /// Which of some sorted keys, or prefixes of keys, fall within this segment's range.
    pub fn within_range(&self, keys: &Keys) -> Range<usize> {
        let (least, greatest) = (self.key_range.get(0), self.key_range.get(1));
        keys.count_while(|key| key < least && !least.starts_with(key))
            ..keys.count_while(|key| key <= greatest)
    }

    /// The versions of some sorted, distinct keys that can matter to a writer, in order of
    /// position. They are the versions that the file does not record as replaced, and the newest
    /// one that it does.
    ///
    /// If the tablet index has `located` some of the keys here, only those are looked for, and the
    /// Bloom filter is not read.
    pub fn find_keys<R: ReadMode>(
        &self,
        store: &Store,
        keys: &Keys,
        located: Option<&[u32]>,
    ) -> Result<Vec<Hit>, R::Failure> {
        let key_index = self.key_index::<R>(store)?;
        let in_range = if located.is_none() { self.within_range(keys) } else { 0..0 };
        let mut cursor = Cursor::new(store, self.file, &key_index, in_range.len());
        let mut hits = Vec::new();
        for index in in_range.chain(located.into_iter().flatten().map(|&index| index as usize)) {
            let key = keys.get(index);
            // When the previous key was found, this one probably will be too, so the Bloom filter
            // would only add to the cost.
            let previous_was_found =
                hits.last().is_some_and(|last: &Hit| last.key as usize + 1 == index);
            if previous_was_found || located.is_some() || cursor.may_hold::<R>(key)? {
                cursor.visit::<R>(key, |Entry { position, replaced, stamp }| {
                    hits.push(Hit { key: index as u32, position, stamp });
                    !replaced
                })?;
            }
        }
        hits.sort_unstable_by_key(|hit| hit.position);
        Ok(hits)
    }

    /// The positions of all versions whose keys start with one of some sorted prefixes, or `None`
    /// if they are too many for the index to help. Each prefix has at least `filtered_columns`
    /// columns. The Bloom filter is not worth reading if the tablet index has already led here.
    pub fn find_prefixes<R: ReadMode>(
        &self,
        store: &Store,
        prefixes: &Keys,
        filtered_columns: usize,
        uses_filter: bool,
    ) -> Result<Option<Vec<u32>>, R::Failure> {
        let (key_index, in_range) = (self.key_index::<R>(store)?, self.within_range(prefixes));
        let mut cursor = Cursor::new(store, self.file, &key_index, in_range.len());
        let mut positions = Vec::new();
        for prefix in in_range.map(|index| prefixes.get(index)) {
            if uses_filter && !cursor.may_hold::<R>(key::prefix(prefix, filtered_columns))? {
                continue;
            }
            let last_keys = &key_index.last_key_of_page;
            let far_page = last_keys.count_while(|last| last < prefix) + MAX_PAGES_PER_PREFIX;
            if far_page < last_keys.len() && last_keys.get(far_page).starts_with(prefix) {
                return Ok(None);
            }
            cursor.visit::<R>(prefix, |entry| {
                positions.push(entry.position);
                true
            })?;
        }
        Ok(Some(positions))
    }

    /// Shows `visitor` the index key of every version, in order.
    pub fn for_each_key(&self, store: &Store, mut visitor: impl FnMut(&[u8])) -> crate::Result<()> {
        let key_index = self.key_index::<CacheOrDisk>(store)?;
        let mut cursor = Cursor::new(store, self.file, &key_index, 0);
        for number in 0..key_index.pages.len() {
            cursor.page::<CacheOrDisk>(number)?.keys.iter().for_each(&mut visitor);
        }
        Ok(())
    }

    /// Whether a search would have to read this segment's Bloom filter for some key of `other`.
    pub fn may_share_keys(&self, other: &Segment, shape: &TableShape) -> bool {
        let overlaps = |&position: &usize| {
            let column = &shape.columns[position];
            let [ours, theirs] = [self, other].map(|it| it.zone_map_of(column)?.bounds());
            ours.zip(theirs).is_none_or(|(ours, theirs)| ours.0 <= theirs.1 && theirs.0 <= ours.1)
        };
        let [ours, theirs] = [&self.key_range, &other.key_range];
        ours.get(0) <= theirs.get(1)
            && theirs.get(0) <= ours.get(1)
            && shape.key.iter().all(overlaps)
    }
}

/// Moves forward through the index as it is given ascending keys, so that a search for very many
/// keys becomes a merge.
struct Cursor<'a> {
    store: &'a Store,
    file: FileId,
    opened: LazyFile,
    index: &'a KeyIndex,
    probe: Probe<'a>,
    /// The prefix that the filter was last asked about, and its answer.
    last_probe: Option<(&'a [u8], bool)>,
    page: Option<(usize, Arc<Page>)>,
    /// The page and entry at which the last search began. Everything before is less than the next
    /// key.
    start: (usize, usize),
}

impl<'a> Cursor<'a> {
    /// It expects to look for about so many `keys` in the filter.
    fn new(store: &'a Store, file: FileId, index: &'a KeyIndex, keys: usize) -> Cursor<'a> {
        let (opened, probe) = (LazyFile::default(), index.filter.probe(store, file, keys));
        Cursor { store, file, opened, index, probe, last_probe: None, page: None, start: (0, 0) }
    }

    /// Asks the filter about a whole key or a distribution prefix.
    fn may_hold<R: ReadMode>(&mut self, key: &'a [u8]) -> Result<bool, R::Failure> {
        let Some(columns) = self.index.filtered_columns else {
            return self.probe.may_hold::<R>(&mut self.opened, key);
        };
        if let Some((_, answer)) = self.last_probe.filter(|(prefix, _)| key.starts_with(prefix)) {
            return Ok(answer);
        }
        let prefix = key::prefix(key, columns);
        Ok(self.last_probe.insert((prefix, self.probe.may_hold::<R>(&mut self.opened, prefix)?)).1)
    }

    /// Shows `visitor` the entries whose keys start with `prefix`, for as long as it returns true.
    fn visit<R: ReadMode>(
        &mut self,
        prefix: &[u8],
        mut visitor: impl FnMut(Entry) -> bool,
    ) -> Result<(), R::Failure> {
        let last_keys = &self.index.last_key_of_page;
        let first_page = match self.page {
            Some(_) => last_keys.gallop_while(self.start.0, |last| last < prefix),
            None => last_keys.count_while(|last| last < prefix),
        };
        if first_page == last_keys.len() {
            return Ok(());
        }
        let passed = (self.start.0 == first_page && self.page.is_some()).then_some(self.start.1);
        let keys = &self.page::<R>(first_page)?.keys;
        let mut first = match passed {
            Some(passed) => keys.gallop_while(passed, |key| key < prefix),
            None => keys.count_while(|key| key < prefix),
        };
        self.start = (first_page, first);
        for number in first_page..last_keys.len() {
            let page = self.page::<R>(number)?;
            for index in std::mem::take(&mut first)..page.keys.len() {
                if !page.keys.get(index).starts_with(prefix) || !visitor(page.entries[index]) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn page<R: ReadMode>(&mut self, number: usize) -> Result<&Page, R::Failure> {
        let (file, KeyIndex { pages, key_types, .. }) = (self.file, self.index);
        let decode = |bytes: Bytes| match file.kind {
            FileKind::ParquetSegment => parquet::decode_page(&bytes),
            _ => Page::read(bytes, key_types),
        };
        let page = match self.page.take() {
            Some((held, page)) if held == number => page,
            _ => self.store.load_from::<R, _>(&mut self.opened, file, &pages[number], decode)?,
        };
        Ok(&self.page.insert((number, page)).1)
    }
}
