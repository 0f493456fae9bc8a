//! The frames that a temporary file is made of.
//!
//! ```text
//! checksum (8 bytes) | length (4 bytes) | content
//! ```
//!
//! A checksum is seeded by the file and by the frame's offset, so it also fails for a sound frame
//! in the wrong place.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The frame in which a read ends must be read again, so frames are far smaller than reads.
pub(super) const MAX_CONTENT_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = size_of::<u64>() + size_of::<u32>();

fn checksum_of(content: &[u8], seed: u64, offset: u64) -> [u8; 8] {
    xxh3_64_with_seed(content, seed.wrapping_add(offset)).to_le_bytes()
}

/// The frames that hold `bytes` from `offset` on.
pub(super) fn wrap(bytes: &[u8], seed: u64, offset: u64) -> Vec<u8> {
    let contents = bytes.chunks(MAX_CONTENT_BYTES);
    let mut framed = Vec::with_capacity(bytes.len() + contents.len() * HEADER_BYTES);
    for content in contents {
        framed.extend(checksum_of(content, seed, offset + framed.len() as u64));
        framed.extend((content.len() as u32).to_le_bytes());
        framed.extend(content);
    }
    framed
}

/// Replaces `bytes`, which were read at `offset`, with the contents of their whole frames. Gives
/// the offset at which those end, or `None` if one is damaged.
pub(super) fn unwrap(bytes: &mut Vec<u8>, seed: u64, offset: u64) -> Option<u64> {
    let (mut read, mut kept) = (0, 0);
    while let Some((checksum, rest)) = bytes[read..].split_first_chunk()
        && let Some((length, rest)) = rest.split_first_chunk()
        && let Some(content) = rest.get(..u32::from_le_bytes(*length) as usize)
    {
        if *checksum != checksum_of(content, seed, offset + read as u64) {
            return None;
        }
        let content = read + HEADER_BYTES..read + HEADER_BYTES + content.len();
        bytes.copy_within(content.clone(), kept);
        (read, kept) = (content.end, kept + content.len());
    }
    bytes.truncate(kept);
    Some(offset + read as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_byte_and_no_misplaced_frame_is_read() {
        let content = Vec::from_iter((0..MAX_CONTENT_BYTES + 100).map(|nth| nth as u8));
        let framed = wrap(&content, 7, 1000);
        let read = |mut bytes: Vec<u8>, seed, offset| {
            let is_whole = unwrap(&mut bytes, seed, offset) == Some(offset + framed.len() as u64);
            is_whole.then_some(bytes)
        };
        assert_eq!(read(framed.clone(), 7, 1000), Some(content));
        assert_eq!(read(framed.clone(), 8, 1000), None);
        assert_eq!(read(framed.clone(), 7, 0), None);
        assert_eq!(read(vec![0; framed.len()], 7, 1000), None);
        for position in (0..200).chain(framed.len() - 200..framed.len()) {
            let mut changed = framed.clone();
            changed[position] ^= 1;
            assert_eq!(read(changed, 7, 1000), None, "at {position}");
        }
    }
}
