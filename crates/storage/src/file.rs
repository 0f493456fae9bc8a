//! The names and checksums of files.
//!
//! A file has two kinds of checksum. The one in its header covers the whole file, and is used to
//! check a file without knowing anything else about it. Each [`Piece`] also has its own, so that a
//! read need fetch and check only what it uses.

use std::{fmt, io};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use understudy_formats::{Format, Stored, seal, unseal};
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
    #[serde(deserialize_with = "crate::old_formats::file_kind")]
    pub kind: FileKind,
    /// That of the file's contents, which stay as they were written.
    #[serde(deserialize_with = "understudy_formats::being_read")]
    pub format: Format,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum FileKind {
    /// A segment as earlier releases wrote it.
    ParquetSegment,
    TabletIndex,
    Segment,
}

impl FileKind {
    fn extension(self) -> &'static str {
        match self {
            FileKind::ParquetSegment => "parquet",
            FileKind::TabletIndex => "index",
            FileKind::Segment => "segment",
        }
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FileId { slice, worker, incarnation, number, kind, .. } = self;
        let extension = kind.extension();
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

    /// Makes a piece of what `write` adds to `file`.
    pub fn append(file: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> Piece {
        pad(file);
        let offset = file.len();
        write(file);
        Piece::new(offset, &file[offset..])
    }

    pub fn within<'f>(&self, file: &'f [u8]) -> Option<&'f [u8]> {
        file.get(self.offset as usize..)?.get(..self.length)
    }

    pub fn is_in(&self, file: &[u8]) -> bool {
        self.within(file).is_some_and(|bytes| xxh3_64(bytes) == self.checksum)
    }

    /// Gives back the bytes if they are the piece's.
    pub fn checked(&self, bytes: Bytes) -> Result<Bytes, Box<dyn std::error::Error>> {
        match xxh3_64(&bytes) == self.checksum {
            true => Ok(bytes),
            false => Err(format!("the checksum at offset {} does not match", self.offset).into()),
        }
    }
}

/// Packed words lie at a multiple of this from the start of their piece, and are used in place.
pub(crate) const ALIGNMENT: usize = align_of::<u64>();

pub(crate) fn pad(bytes: &mut Vec<u8>) {
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
}

/// Ends a file with a value that can be found and checked with no other knowledge of the file.
pub(crate) fn append_footer(file: &mut Vec<u8>, footer: &impl Stored) {
    let sealed = seal(footer);
    file.extend(&sealed);
    file.extend((sealed.len() as u32).to_le_bytes());
}

/// `read` takes an offset and a length, which lie within the file's `size`.
pub(crate) fn read_footer<T: Stored>(
    size: u64,
    read: impl Fn(u64, usize) -> io::Result<Bytes>,
) -> Result<T, Box<dyn std::error::Error>> {
    let before = |end: u64, length| end.checked_sub(length as u64).ok_or("it has no whole footer");
    let end = before(size, size_of::<u32>())?;
    let length = read(end, size_of::<u32>())?.get_u32_le() as usize;
    Ok(unseal(&read(before(end, length)?, length)?)?)
}

/// The header holds a magic number, and then a checksum of all that follows the header.
pub(crate) const HEADER_BYTES: usize = size_of::<u32>() + size_of::<u64>();

/// The checksum covers the name too, or one file's contents would pass under another's name.
pub(crate) fn header_for(name: &str, body: &[u8]) -> Vec<u8> {
    let magic = if name.ends_with(FileKind::Segment.extension()) { b"USEG" } else { b"PAR1" };
    [&magic[..], &xxh3_64_with_seed(body, xxh3_64(name.as_bytes())).to_le_bytes()].concat()
}

pub(crate) fn is_intact(name: &str, file: &[u8]) -> bool {
    file.split_at_checked(HEADER_BYTES)
        .is_some_and(|(header, body)| header == header_for(name, body))
}
