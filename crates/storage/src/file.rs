//! The names and checksums of files.
//!
//! A file has two kinds of checksum. The one in its header covers the whole file, and is used to
//! check a file without knowing anything else about it. Each [`Piece`] also has its own, so that a
//! read need fetch and check only what it uses.

use std::fmt;

use serde::{Deserialize, Serialize};
use understudy_formats::Format;
use understudy_placement::{Incarnation, SliceId, WorkerId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Names a file by its slice and by the process that wrote it, so that two processes never choose
/// the same name. It displays as its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub slice: SliceId,
    pub worker: WorkerId,
    pub incarnation: Incarnation,
    pub number: u64,
    /// Whether it belongs to a tablet index. Any other file is a segment.
    pub is_index: bool,
    /// That of the file's contents, which stay as they were written.
    #[serde(deserialize_with = "understudy_formats::being_read")]
    pub format: Format,
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FileId { slice, worker, incarnation, number, is_index, .. } = self;
        let extension = if *is_index { "index" } else { "parquet" };
        write!(formatter, "{slice}/{}-{incarnation}-{number:06}.{extension}", worker.0)
    }
}

/// A range of a file's bytes that is read, checked, decoded and cached as a unit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub offset: u64,
    pub length: usize,
    pub checksum: u64,
}

impl Piece {
    pub fn new(offset: usize, bytes: &[u8]) -> Piece {
        Piece { offset: offset as u64, length: bytes.len(), checksum: xxh3_64(bytes) }
    }

    pub fn is_in(&self, file: &[u8]) -> bool {
        let bytes = file.get(self.offset as usize..).and_then(|rest| rest.get(..self.length));
        bytes.is_some_and(|bytes| xxh3_64(bytes) == self.checksum)
    }
}

pub(crate) const MAGIC: &[u8] = b"PAR1";
/// The header holds Parquet's magic number, and then a checksum of all that follows the header.
pub(crate) const HEADER_BYTES: usize = MAGIC.len() + size_of::<u64>();

/// The checksum covers the name too, or one file's contents would pass under another's name.
pub(crate) fn header_for(name: &str, body: &[u8]) -> Vec<u8> {
    [MAGIC, &xxh3_64_with_seed(body, xxh3_64(name.as_bytes())).to_le_bytes()].concat()
}

pub(crate) fn is_intact(name: &str, file: &[u8]) -> bool {
    file.split_at_checked(HEADER_BYTES)
        .is_some_and(|(header, body)| header == header_for(name, body))
}
