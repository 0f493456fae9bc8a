//! Reading one file, in any order.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use understudy_values::{Result, SqlError, SqlState, reserve};

use super::StoredFile;
use super::local::{self, At};
use super::s3::{self, Object};
use crate::Location;

const MIN_BLOCK_BYTES: usize = 64 << 10;
const MAX_BLOCK_BYTES: usize = 8 << 20;

/// An open file. Each clone has a position of its own, from which it implements [`Read`].
#[derive(Clone)]
pub struct Source {
    file: Arc<OpenFile>,
    position: u64,
}

struct OpenFile {
    location: Location,
    bytes: u64,
    version: String,
    medium: Medium,
    /// Decoders turn errors into text, so the last failure to read is kept here.
    failure: Mutex<Option<SqlError>>,
}

enum Medium {
    Local(File),
    Store { object: Object, tag: Option<String>, cache: Mutex<BlockCache> },
}

/// A request to a store takes tens of milliseconds, so whole blocks are fetched and kept.
struct BlockCache {
    block_bytes: u64,
    capacity: usize,
    /// By their offsets, with the most recently used last.
    blocks: VecDeque<(u64, Bytes)>,
}

impl Source {
    pub(super) fn open(location: &Location) -> Result<Source> {
        let (medium, StoredFile { location, bytes, version }) = if location.is_local() {
            local::open(location).map(|(file, described)| (Medium::Local(file), described))?
        } else {
            let object = Object::at(location)?;
            let described = object.describe()?;
            let (block_bytes, blocks) = (MIN_BLOCK_BYTES as u64, VecDeque::new());
            let cache = Mutex::new(BlockCache { block_bytes, capacity: 1, blocks });
            let stored = s3::stored(location.clone(), &described);
            (Medium::Store { object, tag: described.e_tag, cache }, stored)
        };
        let file = OpenFile { location, bytes, version, medium, failure: None.into() };
        Ok(Source { file: Arc::new(file), position: 0 })
    }

    /// The size of the file.
    pub fn size(&self) -> u64 {
        self.file.bytes
    }

    /// Fails unless this is the file that was found, and nothing has been written to it since.
    pub fn ensure_is(&self, found: &StoredFile) -> Result<()> {
        let OpenFile { location, bytes, version, medium, .. } = &*self.file;
        let is_same = match medium {
            Medium::Local(file) => {
                let now = local::describe_open(file, location)?;
                (now.bytes, &now.version) == (found.bytes, &found.version)
            }
            // Each read names the tag, so the store itself notices a later change.
            Medium::Store { .. } => (*bytes, version) == (found.bytes, &found.version),
        };
        let changed = || format!("\"{location}\" changed while it was being read");
        if is_same { Ok(()) } else { Err(SqlState::IO_ERROR.error(changed())) }
    }

    /// Fails if the file has been written to since it was opened.
    pub fn ensure_unchanged(&self) -> Result<()> {
        let OpenFile { location, bytes, version, .. } = &*self.file;
        self.ensure_is(&StoredFile {
            location: location.clone(),
            bytes: *bytes,
            version: version.clone(),
        })
    }

    /// Says that so many parts of the file are about to be read side by side, each in order, and
    /// how much memory may be used to read ahead of them.
    pub fn read_ahead(&self, streams: usize, memory_bytes: usize) {
        if let Medium::Store { cache, .. } = &self.file.medium {
            let capacity = 2 * streams.max(1);
            let block_bytes = (memory_bytes / capacity).clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
            *cache.lock() =
                BlockCache { block_bytes: block_bytes as u64, capacity, blocks: VecDeque::new() };
        }
    }

    /// The error for a decoder's complaint: the failure to read, if that was its cause.
    pub fn explain(&self, complaint: impl std::fmt::Display) -> SqlError {
        self.file.failure.lock().take().unwrap_or_else(|| {
            SqlState::BAD_COPY_FILE_FORMAT
                .error(format!("could not decode \"{}\": {complaint}", self.file.location))
        })
    }

    /// Names the file in an error that is about its contents, or the memory that they need.
    pub fn blame(&self, mut error: SqlError) -> SqlError {
        if [SqlState::BAD_COPY_FILE_FORMAT, SqlState::OUT_OF_MEMORY].contains(&error.state) {
            error.message =
                format!("could not decode \"{}\": {}", self.file.location, error.message);
        }
        error
    }

    /// Passes an error through the library, to come out of [`explain`](Self::explain) as it was.
    pub(crate) fn fail(&self, error: SqlError) -> ParquetError {
        let complaint = ParquetError::General(error.message.clone());
        *self.file.failure.lock() = Some(self.blame(error));
        complaint
    }

    /// The range must lie within the file.
    pub(crate) fn bytes_at(&self, start: u64, length: u64) -> Result<Bytes> {
        reserve(length as usize)?;
        let mut bytes = vec![0; length as usize];
        self.from(start).read_exact(&mut bytes).map_err(|error| self.explain(error))?;
        Ok(bytes.into())
    }

    fn read_some(&self, into: &mut [u8]) -> Result<usize> {
        let (OpenFile { location, bytes, medium, .. }, at) = (&*self.file, self.position);
        match medium {
            _ if at >= *bytes => Ok(0),
            Medium::Local(file) => {
                let length = into.len().min((bytes - at) as usize);
                file.read_exact_at(&mut into[..length], at).at(location).map(|()| length)
            }
            Medium::Store { object, tag, cache } => {
                let BlockCache { block_bytes, capacity, blocks } = &mut *cache.lock();
                let start = at - at % *block_bytes;
                let known = blocks.iter().position(|(offset, _)| *offset == start);
                let block = match known.and_then(|index| blocks.remove(index)) {
                    Some((_, block)) => block,
                    None => object.read(start..(start + *block_bytes).min(*bytes), tag.clone())?,
                };
                if blocks.len() == *capacity {
                    blocks.pop_front();
                }
                blocks.push_back((start, block.clone()));
                block.get((at - start) as usize..).unwrap_or_default().read(into).at(location)
            }
        }
    }

    pub(crate) fn from(&self, position: u64) -> Source {
        Source { file: self.file.clone(), position }
    }
}

impl Read for Source {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = self.read_some(into).map_err(|error| {
            *self.file.failure.lock() = Some(error.clone());
            io::Error::other(error)
        })?;
        self.position += length as u64;
        Ok(length)
    }
}

impl Length for Source {
    fn len(&self) -> u64 {
        self.size()
    }
}

/// Only for a file that is known to be sound, since the library checks little of what it reads.
impl ChunkReader for Source {
    type T = BufReader<Source>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(BufReader::new(self.from(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        if start.saturating_add(length as u64) > self.size() {
            return Err(ParquetError::EOF("the file is cut short".to_owned()));
        }
        self.bytes_at(start, length as u64).map_err(|error| self.fail(error))
    }
}
