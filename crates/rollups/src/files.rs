//! The names and the contents of a worker's files of rollups.
//!
//! ```text
//! ROLLUP.definition                checksum | the definition and its classes
//! ROLLUP.STRETCH.BYTES.UNSEEN      checksum | each segment's unseen positions | the groups
//! ```
//!
//! A listing therefore tells all that there is. The groups are sorted by their keys, in Arrow's
//! stream format with LZ4. An empty file says that its stretch has been refused groups.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortColumn, lexsort_to_indices, take_record_batch};
use arrow::error::ArrowError;
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use understudy_host::{Disk, codec};
use understudy_storage::Seen;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::classes::Classes;
use crate::definition::Definition;

pub(crate) const FOLDER: &str = "rollups";
const DEFINITION: &str = "definition";

/// The groups of a stretch, and which rows of each of its segments they are of.
pub(crate) struct Groups {
    pub seen: Vec<Seen>,
    pub batch: RecordBatch,
}

/// What the name of a stretch's file says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Filed {
    pub bytes: u64,
    /// How many of the stretch's rows were left out.
    pub unseen: u64,
}

pub(crate) enum FileName {
    Definition,
    Stretch(u128, Filed),
}

impl Filed {
    pub fn has_groups(self) -> bool {
        self.bytes > 0
    }
}

impl FileName {
    pub fn path(&self, rollup: u128) -> String {
        match self {
            FileName::Definition => format!("{FOLDER}/{rollup:x}.{DEFINITION}"),
            FileName::Stretch(stretch, Filed { bytes, unseen }) => {
                format!("{FOLDER}/{rollup:x}.{stretch:x}.{bytes}.{unseen}")
            }
        }
    }

    /// Also gives the rollup's name.
    pub fn parse(name: &str) -> Option<(u128, FileName)> {
        let hash = |text| u128::from_str_radix(text, 16).ok();
        match Vec::from_iter(name.split('.'))[..] {
            [rollup, DEFINITION] => Some((hash(rollup)?, FileName::Definition)),
            [rollup, stretch, bytes, unseen] => {
                let filed = Filed { bytes: bytes.parse().ok()?, unseen: unseen.parse().ok()? };
                Some((hash(rollup)?, FileName::Stretch(hash(stretch)?, filed)))
            }
            _ => None,
        }
    }
}

/// It covers the path and the build too, so no file passes for another.
fn checksum_of(path: &str, build: u64, body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, xxh3_64(path.as_bytes()) ^ build).to_le_bytes()
}

/// False if it failed. An empty body makes an empty file.
pub(crate) fn write(disk: &dyn Disk, path: &str, build: u64, body: &[u8]) -> bool {
    let written = disk.create(path).and_then(|file| match body {
        [] => Ok(()),
        _ => file.write_at(0, &[&checksum_of(path, build, body), body].concat()),
    });
    written.inspect_err(|_| _ = disk.remove(path)).is_ok()
}

/// The body, unless the file is lost, damaged, or of another build.
pub(crate) fn read(disk: &dyn Disk, path: &str, build: u64) -> Option<Bytes> {
    let bytes = disk.read(path).ok()??;
    let (checksum, body) = bytes.split_first_chunk()?;
    (*checksum == checksum_of(path, build, body)).then(|| bytes.slice(checksum.len()..))
}

pub(crate) fn encode_definition(definition: &Definition, classes: &[Arc<Classes>]) -> Bytes {
    codec::encode(&(definition, classes))
}

pub(crate) fn decode_definition(body: &[u8]) -> Option<(Arc<Definition>, Vec<Arc<Classes>>)> {
    codec::decode(body).ok()
}

impl Groups {
    pub fn memory_bytes(&self) -> usize {
        let of_rows: usize = self.seen.iter().map(Seen::memory_bytes).sum();
        self.batch.get_array_memory_size() + size_of_val(&self.seen[..]) + of_rows
    }

    /// So many of the first columns are the keys.
    pub fn encode(&self, keys: usize) -> Result<Vec<u8>, ArrowError> {
        let mut body = Vec::new();
        self.seen.iter().for_each(|seen| seen.write(&mut body));
        let by = |values: &_| SortColumn { values: Arc::clone(values), options: None };
        let sorted = match &Vec::from_iter(self.batch.columns()[..keys].iter().map(by))[..] {
            [] => self.batch.clone(),
            keys => take_record_batch(&self.batch, &lexsort_to_indices(keys, None)?)?,
        };
        let options =
            IpcWriteOptions::default().try_with_compression(Some(CompressionType::LZ4_FRAME))?;
        let mut writer = StreamWriter::try_new_with_options(body, sorted.schema_ref(), options)?;
        writer.write(&sorted)?;
        writer.into_inner()
    }

    pub fn decode(mut body: &[u8], segments: usize) -> Option<Groups> {
        let seen = (0..segments).map(|_| Seen::read(&mut body)).collect::<Option<_>>()?;
        Some(Groups { seen, batch: StreamReader::try_new(body, None).ok()?.next()?.ok()? })
    }
}
