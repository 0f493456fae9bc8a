//! The tablet index: a log-structured hash index from keys to the segments that hold them.
//!
//! If a table's key is unrelated to its order, every segment's zone maps cover every key, and a
//! search would have to read a Bloom filter for each segment. That cannot be done for thousands. So
//! all but the newest segments of such a tablet are listed in a few *sections*, each of which
//! covers consecutive parts, and a search reads one page of each section.
//!
//! ```text
//! parts     0 ..................... 4095 | 4096 ..... 4351 | 4352 .. 4367 | 4368 ... 4390
//! sections  256 files, by range of hash  | 16 files        | 1 file       | not yet indexed
//! ```
//!
//! An entry is 40 bits of the hash of an index key, or of its distribution prefix, and the number
//! of a segment. It only says where to look, so a collision costs a wasted search, and an entry for
//! a segment that has gone is ignored. Writers and compactions therefore never touch the index:
//! [jobs of its own](crate::maintenance) add sections and merge them, a file at a time.
//!
//! # Invariants
//!
//! - Every part up to [`TabletIndex::last_covered`] is a segment, and one section lists all of its
//!   keys. This stays true because a segment never changes, and a new part has a higher id.
//! - Sections are in order of id, and do not overlap.
//! - The files are replicated, checked and repaired as segments are.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::SliceId;
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::file::{FileId, FileKind, HEADER_BYTES, Piece};
use crate::key::{put_number, take_number};
use crate::part_id::PartId;
use crate::store::{DecodeResult, Decoded, FileUser, ReadMode, Store};

/// With a billion keys in a section, about one search in a thousand meets a collision.
const HASH_BITS: u32 = 40;
const NUMBER_BITS: u32 = u64::BITS - HASH_BITS;
/// An entry is this much smaller than one of a segment's key index, so a page holds more.
const ENTRIES_PER_INDEX_KEY: usize = 4;

/// The sections of one tablet. Most tablets have none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TabletIndex {
    pub sections: Vec<Arc<Section>>,
    /// A section whose files are not all written. Until they are, searches use those that it will
    /// replace.
    pub unfinished: Option<Section>,
    /// How many steps have been applied, by which a job can tell that it has been overtaken.
    pub steps: u64,
}

/// The keys of the segments in one range of ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    pub ids: RangeInclusive<PartId>,
    /// The segments that the range had when the section was begun, in order. An entry names one by
    /// its place here.
    pub segments: Vec<PartId>,
    /// The hashes are divided equally among this many files.
    pub file_count: usize,
    pub files: Vec<Arc<IndexFile>>,
}

/// Sorted entries, in pages, and then a table of the pages.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IndexFile {
    pub file: FileId,
    pub file_bytes: u64,
    pub entries: usize,
    page_table: Piece,
}

/// One change to a tablet index. A section that has no segments needs no file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    pub begins: Option<Section>,
    pub file: Option<Arc<IndexFile>>,
}

/// A hash, and below it the number of a segment within its section.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry(u64);

/// Each page, after the hash of its last entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct PageTable(Vec<(u64, Piece)>);

struct Page(Vec<Entry>);

/// The part of the hash of an index key, or of a prefix of one, that the index keeps.
pub(crate) fn hash(key: &[u8]) -> u64 {
    xxh3_64(key) >> NUMBER_BITS
}

impl Entry {
    pub fn new(hash: u64, number: usize) -> Entry {
        assert!(number < 1 << NUMBER_BITS, "a section has too many segments");
        Entry(hash << NUMBER_BITS | number as u64)
    }

    pub fn hash(self) -> u64 {
        self.0 >> NUMBER_BITS
    }

    pub fn number(self) -> usize {
        (self.0 & ((1 << NUMBER_BITS) - 1)) as usize
    }
}

impl TabletIndex {
    /// Parts with higher ids must be searched without the index.
    pub fn last_covered(&self) -> Option<PartId> {
        self.sections.last().map(|section| *section.ids.end())
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<IndexFile>> {
        self.sections.iter().map(Arc::as_ref).chain(&self.unfinished).flat_map(|it| &it.files)
    }

    /// Returns the files that are no longer needed.
    pub fn apply(&mut self, step: &Step) -> Vec<FileId> {
        self.steps += 1;
        assert!(step.begins.is_none() || self.unfinished.is_none(), "sections are built in turn");
        let section = step.begins.clone().or(self.unfinished.take());
        let mut section = section.expect("a file belongs to a section that has been begun");
        section.files.extend(step.file.clone());
        if section.files.len() < section.file_count {
            self.unfinished = Some(section);
            return Vec::new();
        }
        let first = self.sections.partition_point(|it| it.ids.end() < section.ids.start());
        let end = self.sections.partition_point(|it| it.ids.start() <= section.ids.end());
        let kept = (section.file_count > 0).then(|| Arc::new(section));
        let replaced = Vec::from_iter(self.sections.splice(first..end, kept));
        replaced.iter().flat_map(|it| &it.files).map(|it| it.file).collect()
    }

    /// Whether every finished section has all its files, as a search assumes.
    pub fn is_whole(&self) -> bool {
        self.sections.iter().all(|it| it.file_count > 0 && it.files.len() == it.file_count)
    }

    /// The covered segments that may hold each of `keys`, which is given by its place among them.
    /// The pairs are sorted and distinct. Some may name segments that have gone.
    pub fn locate<'k, R: ReadMode>(
        &self,
        store: &Store,
        keys: impl Iterator<Item = &'k [u8]>,
    ) -> Result<Vec<(PartId, u32)>, R::Failure> {
        if self.sections.is_empty() {
            return Ok(Vec::new());
        }
        let mut hashes = Vec::from_iter(keys.map(hash).zip(0..));
        hashes.sort_unstable();
        let mut found = Vec::new();
        for section in &self.sections {
            let mut reader = section.reader(store);
            for &(hash, key) in &hashes {
                reader.visit::<R>(hash..=hash, |_, segment| found.push((segment, key)))?;
            }
        }
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }
}

impl Section {
    /// The hashes that belong in one of its files.
    pub fn hashes_of(&self, file: usize) -> RangeInclusive<u64> {
        let first = |file| ((file as u128) << HASH_BITS).div_ceil(self.file_count as u128) as u64;
        first(file)..=first(file + 1) - 1
    }

    fn file_of(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.file_count as u128) >> HASH_BITS) as usize
    }

    pub fn reader<'s>(&'s self, store: &'s Store) -> Reader<'s> {
        Reader { store, section: self, table: None, page: None }
    }
}

/// Reads one section. It keeps the last page that it used, so that a search for very many ascending
/// hashes reads each page once.
pub(crate) struct Reader<'s> {
    store: &'s Store,
    section: &'s Section,
    table: Option<(FileId, Arc<PageTable>)>,
    page: Option<((FileId, u64), Arc<Page>)>,
}

impl Reader<'_> {
    /// Shows `visitor` the hash and the segment of each entry in a range of hashes.
    pub fn visit<R: ReadMode>(
        &mut self,
        hashes: RangeInclusive<u64>,
        mut visitor: impl FnMut(u64, PartId),
    ) -> Result<(), R::Failure> {
        let (Reader { store, section, table, page }, (first, last)) = (self, hashes.into_inner());
        for file in &section.files[section.file_of(first)..=section.file_of(last)] {
            let PageTable(pages) = held(table, file.file, || {
                store.load::<R, _>(file.file, &file.page_table, |it| {
                    Ok(file.file.format.decode(&it)?)
                })
            })?;
            for (last_in_page, piece) in &pages[pages.partition_point(|(end, _)| *end < first)..] {
                let Page(entries) = held(page, (file.file, piece.offset), || {
                    store.load::<R, _>(file.file, piece, |bytes| decode_page(&bytes))
                })?;
                let later = &entries[entries.partition_point(|entry| entry.hash() < first)..];
                for entry in later.iter().take_while(|entry| entry.hash() <= last) {
                    visitor(entry.hash(), section.segments[entry.number()]);
                }
                if *last_in_page > last {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// What `slot` holds, after loading it unless it is there under `key` already.
fn held<K: PartialEq, T, E>(
    slot: &mut Option<(K, Arc<T>)>,
    key: K,
    load: impl FnOnce() -> Result<Arc<T>, E>,
) -> Result<&T, E> {
    let value = match slot.take() {
        Some((held, value)) if held == key => value,
        _ => load()?,
    };
    Ok(&slot.insert((key, value)).1)
}

impl IndexFile {
    /// Writes the entries, which may come in any order, to a new file that is not yet synced.
    pub fn write(store: &Store, slice: SliceId, mut entries: Vec<Entry>) -> Result<Arc<IndexFile>> {
        entries.sort_unstable();
        entries.dedup();
        let (mut bytes, mut pages) = (vec![0; HEADER_BYTES], Vec::new());
        for page in entries.chunks(ENTRIES_PER_INDEX_KEY * store.settings.index_page_keys) {
            let (offset, mut previous) = (bytes.len(), 0);
            for entry in page {
                put_number(entry.hash() - previous, &mut bytes);
                put_number(entry.number() as u64, &mut bytes);
                previous = entry.hash();
            }
            pages.push((previous, Piece::new(offset, &bytes[offset..])));
        }
        let table = Encoded::of(&PageTable(pages));
        let page_table = Piece::new(bytes.len(), table.bytes());
        bytes.extend(table.bytes());
        let file = FileId { kind: FileKind::TabletIndex, ..store.new_file(slice) };
        let (file_bytes, entries) = (bytes.len() as u64, entries.len());
        store.write(IndexFile { file, file_bytes, entries, page_table }, bytes)
    }
}

/// Each entry is the difference of its hash from the one before, and then its number.
fn decode_page(mut bytes: &[u8]) -> DecodeResult<Page> {
    let (mut entries, mut hash) = (Vec::with_capacity(bytes.len() / 4), 0_u64);
    while !bytes.is_empty() {
        hash = hash.wrapping_add(take_number(&mut bytes)?);
        entries.push(Entry(hash << NUMBER_BITS | take_number(&mut bytes)?));
    }
    Ok(Page(entries))
}

/// For the fuzzer: decodes `bytes` as each kind of piece.
pub(crate) fn exercise(bytes: &[u8]) {
    understudy_host::codec::exercise::<PageTable>(bytes);
    _ = decode_page(bytes);
}

impl FileUser for IndexFile {
    fn file(&self) -> FileId {
        self.file
    }

    fn root(&self) -> Piece {
        self.page_table
    }
}

impl Decoded for PageTable {
    fn memory_bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }
}

impl Decoded for Page {
    fn memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Entry>()
    }
}
