//! A blocked Bloom filter over a segment's index keys and their distribution prefixes.
//!
//! All the bits of a key fall in one word, so a probe costs one cache miss. The filter lets the
//! check for a duplicate skip a segment whose range of keys happens to cover a new key.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::store::Decoded;

const KEYS_PER_WORD: usize = 4;
const BITS_PER_KEY: u32 = 5;

pub(super) struct KeyFilter(pub Bytes);

impl KeyFilter {
    pub fn hash(key: &[u8]) -> u64 {
        xxh3_64(key)
    }

    pub fn of(hashes: &[u64]) -> KeyFilter {
        let mut words = vec![0_u64; hashes.len() / KEYS_PER_WORD + 1];
        for &hash in hashes {
            let (word, bits) = locate(hash, words.len());
            words[word] |= bits;
        }
        KeyFilter(words.iter().flat_map(|word| word.to_le_bytes()).collect())
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        let (words, _) = self.0.as_chunks();
        let (word, bits) = locate(KeyFilter::hash(key), words.len());
        u64::from_le_bytes(words[word]) & bits == bits
    }
}

/// The hash's high half picks the word, and its low half the bits.
fn locate(hash: u64, words: usize) -> (usize, u64) {
    let word = ((hash >> 32) * words as u64) >> 32;
    (word as usize, (0..BITS_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)))
}

impl Decoded for KeyFilter {
    fn memory_bytes(&self) -> usize {
        self.0.len()
    }
}
