//! A blocked Bloom filter over a segment's index keys and their distribution prefixes.
//!
//! All the bits of a key fall in one word, so a probe costs one cache miss, and reads one page. The
//! filter lets the check for a duplicate skip a segment whose range of keys happens to cover a new
//! key.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::file::{FileId, Piece};
use crate::store::{Decoded, LazyFile, ReadMode, Store};

const KEYS_PER_WORD: usize = 4;
const BITS_PER_KEY: u32 = 5;
const WORD_BYTES: usize = size_of::<u64>();

/// Where a filter lies in its file. All the pages but the last have the same length, which is a
/// power of two.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyFilter {
    words: usize,
    pages: Vec<Piece>,
}

struct Page(Bytes);

impl KeyFilter {
    pub fn hash(key: &[u8]) -> u64 {
        xxh3_64(key)
    }

    pub fn write(hashes: &[u64], page_words: usize, file: &mut Vec<u8>) -> KeyFilter {
        let mut words = vec![0_u64; hashes.len() / KEYS_PER_WORD + 1];
        for &hash in hashes {
            let (word, bits) = locate(hash, words.len());
            words[word] |= bits;
        }
        let write = |page: &[u64]| {
            Piece::append(file, |into| into.extend(page.iter().flat_map(|it| it.to_le_bytes())))
        };
        let pages = words.chunks(page_words.next_power_of_two()).map(write).collect();
        KeyFilter { words: words.len(), pages }
    }

    pub fn in_one_page(page: Piece) -> KeyFilter {
        KeyFilter { words: page.length / WORD_BYTES, pages: vec![page] }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.pages.as_slice())
    }

    /// Prepares to look for about so many keys.
    pub fn probe<'a>(&'a self, store: &'a Store, file: FileId, keys: usize) -> Probe<'a> {
        let held = if keys > self.pages.len() { vec![None; self.pages.len()] } else { Vec::new() };
        let page_bits = (self.pages[0].length / WORD_BYTES).next_power_of_two().ilog2();
        Probe { store, file, filter: self, page_bits, held }
    }
}

pub(super) struct Probe<'a> {
    store: &'a Store,
    file: FileId,
    filter: &'a KeyFilter,
    /// How many bits of a word's number give its place in a page.
    page_bits: u32,
    /// The pages that a search for many keys has used. It is empty in any other search.
    held: Vec<Option<Arc<Page>>>,
}

impl Probe<'_> {
    #[inline]
    pub fn may_hold<R: ReadMode>(
        &mut self,
        opened: &mut LazyFile,
        key: &[u8],
    ) -> Result<bool, R::Failure> {
        let KeyFilter { words, pages } = self.filter;
        let (word, bits) = locate(KeyFilter::hash(key), *words);
        let (number, word) = (word >> self.page_bits, word & ((1 << self.page_bits) - 1));
        let has_bits = |page: &Page| u64::from_le_bytes(page.0.as_chunks().0[word]) & bits == bits;
        if let Some(Some(page)) = self.held.get(number) {
            return Ok(has_bits(page));
        }
        let piece = &pages[number];
        let page = self.store.load_from::<R, _>(opened, self.file, piece, |it| Ok(Page(it)))?;
        if let Some(slot) = self.held.get_mut(number) {
            *slot = Some(page.clone());
        }
        Ok(has_bits(&page))
    }
}

/// The hash's high half picks the word, and its low half the bits.
fn locate(hash: u64, words: usize) -> (usize, u64) {
    let word = ((hash >> 32) * words as u64) >> 32;
    (word as usize, (0..BITS_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)))
}

impl Decoded for Page {
    fn memory_bytes(&self) -> usize {
        self.0.len()
    }
}
