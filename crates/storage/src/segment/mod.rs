//! Segments: immutable columnar files, sorted by the table's sort order and then by key.
//!
//! ```text
//! header | column | column ... | key index pages | filter pages | key index | directory | footer
//! ```
//!
//! The rows are cut into *blocks*. Each column holds its blocks end to end, each in an
//! [encoding](crate::encoding) of its own, so a scan [reads](reader) a column in one call.
//!
//! Only the summary, [`Segment`], stays in memory. It locates the [`Directory`], which locates the
//! blocks and the [`KeyIndex`]. The footer serves only to [export] a file that has no summary.
//! Segments of earlier releases are [Parquet](parquet) files, which are read until rewritten.
//!
//! A segment may hold several versions of a row. It then has two extra columns of *stamps*,
//! [`CREATED`] and [`REPLACED`], which say which snapshots see each version. A snapshot from
//! `newest_stamp` on has no need to read them.
//!
//! # Invariants
//!
//! - A file never changes after it is written. Deleting a row changes only the part's hidden set.
//! - No byte is decoded before it has been checked. The replicated summary holds the checksum of
//!   the directory, and the directory holds those of the other pieces. A damaged file therefore
//!   gives an error and never a wrong row.
//! - The key index has exactly one entry for each stored version.

mod build;
pub(crate) mod export;
mod filter;
pub mod fuzzing;
mod index;
mod index_page;
mod parquet;
mod reader;
mod secondary;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::{Column, ColumnId, ColumnType, Row, Value};

pub(crate) use build::{Built, Stamps, Unsorted, build};
pub(crate) use export::Footer;
pub use export::write_as_parquet;
pub(crate) use index::{Hit, KeyIndex};
pub(crate) use parquet::ParquetDirectory;
pub(crate) use reader::SegmentReader;
pub(crate) use secondary::PageList;

use crate::encoding::{Input, StoredColumn};
use crate::file::{FileId, FileKind, Piece};
use crate::key::Keys;
use crate::store::{Decoded, FileUser, ReadMode, Store};
use crate::zone_map::{ZoneMap, ZoneMaps};

/// The timestamp at which a version was committed. It is zero if that was behind the horizon, or
/// had not happened when the file was written.
pub(crate) const CREATED: Column = stamp_column(u32::MAX);
/// The timestamp at which a version's successor or deletion was committed. It is zero if that had
/// not happened when the file was written.
pub(crate) const REPLACED: Column = stamp_column(u32::MAX - 1);

const fn stamp_column(id: u32) -> Column {
    Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Integer(0) }
}

/// The summary of a segment file, which is kept in memory and is part of the replicated state.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Segment {
    pub file: FileId,
    pub file_bytes: u64,
    pub rows: u32,
    pub decoded_bytes: usize,
    pub block_rows: u32,
    #[serde(deserialize_with = "crate::interned::decode")]
    pub columns: Arc<Vec<Column>>,
    pub zone_maps: ZoneMaps,
    /// Bounds on the index keys, which are the least and the greatest unless those are long.
    key_range: Keys,
    /// The sort keys of a few evenly spaced rows, from which compaction estimates how much segments
    /// overlap.
    pub quantiles: Keys,
    pub newest_stamp: Timestamp,
    /// How many versions have a [`REPLACED`] stamp.
    pub before_images: u32,
    directory: Piece,
}

/// The location and checksum of a segment's blocks and of its key index.
#[derive(Serialize, Deserialize)]
#[serde(rename = "BlockDirectory")]
pub(crate) struct Directory {
    /// For each block, an entry for each column.
    pub blocks: Vec<Vec<(Piece, ZoneMap)>>,
    key_index: Piece,
}

impl Decoded for Directory {
    fn memory_bytes(&self) -> usize {
        self.blocks.iter().map(|block| size_of_val(block.as_slice())).sum::<usize>()
    }
}

/// A segment whose directory has been loaded.
pub(crate) struct OpenSegment<'a> {
    pub store: &'a Store,
    pub segment: &'a Segment,
    pub directory: &'a Directory,
    pub reader: &'a SegmentReader,
}

understudy_rows::checked_when_decoded!(Segment);

impl FileUser for Segment {
    fn file(&self) -> FileId {
        self.file
    }

    fn root(&self) -> Piece {
        self.directory
    }
}

impl Segment {
    fn flaw(&self) -> Option<&'static str> {
        if self.block_rows == 0 {
            Some("a segment's blocks hold no rows")
        } else if self.zone_maps.iter().len() != self.columns.len() {
            Some("a segment lacks a zone map for each column")
        } else {
            None
        }
    }

    pub fn directory<R: ReadMode>(&self, store: &Store) -> Result<Arc<Directory>, R::Failure> {
        store.load::<R, _>(self.file, &self.directory, |bytes| match self.file.kind {
            FileKind::ParquetSegment => {
                let ParquetDirectory { blocks, .. } = self.file.format.decode(&bytes)?;
                Ok(Directory { blocks, key_index: self.directory })
            }
            _ => Ok(self.file.format.decode(&bytes)?),
        })
    }

    /// Its columns, without the stamps.
    pub fn table_columns(&self) -> &[Column] {
        self.columns.strip_suffix(&[CREATED, REPLACED]).unwrap_or(&self.columns)
    }

    pub fn zone_map_of(&self, column: &Column) -> Option<&ZoneMap> {
        Some(&self.zone_maps[self.columns.iter().position(|stored| stored == column)?])
    }

    /// What this summary takes, apart from its columns, which are shared.
    pub fn memory_bytes(&self) -> usize {
        /// With its part, and its entries in the lists of parts and of files.
        const FIXED_BYTES: usize = 640;
        let keys = self.key_range.memory_bytes() + self.quantiles.memory_bytes();
        FIXED_BYTES + self.zone_maps.memory_bytes() + keys
    }

    pub fn rows_in_block(&self, block: usize) -> usize {
        (self.rows as usize - block * self.block_rows as usize).min(self.block_rows as usize)
    }

    pub fn row<R: ReadMode>(
        &self,
        store: &Store,
        columns: &[Column],
        position: u32,
    ) -> Result<Row, R::Failure> {
        let (directory, reader) = (&*self.directory::<R>(store)?, &SegmentReader::default());
        let open = OpenSegment { store, segment: self, directory, reader };
        let (block, offset) =
            ((position / self.block_rows) as usize, (position % self.block_rows) as usize);
        let value = |column: &Column| match self.columns.iter().position(|stored| stored == column)
        {
            Some(index) => {
                open.column::<R>(block, index)?.value(offset).or_else(|it| R::miss(|| Err(it)))
            }
            None => Ok(column.missing.clone()),
        };
        columns.iter().map(value).collect()
    }
}

/// A query asks for room before it reads a block of this size, which no budget will count.
const MIN_RESERVED_BLOCK_BYTES: usize = 1 << 20;

impl OpenSegment<'_> {
    pub fn column<R: ReadMode>(
        &self,
        block: usize,
        index: usize,
    ) -> Result<Arc<StoredColumn>, R::Failure> {
        let OpenSegment { store, segment, directory, reader } = self;
        let (column, rows) = (&segment.columns[index], segment.rows_in_block(block));
        let Piece { offset, length, .. } = directory.blocks[block][index].0;
        let is_kept = || !reader.passes_by_cache() || store.has_spare_room();
        let stored = store.cached_if::<R, _>(segment.file, offset, is_kept, |is_kept| {
            if length >= MIN_RESERVED_BLOCK_BYTES {
                understudy_budget::reserve_or_unwind(length);
            }
            // Decoded texts refer to these bytes, and may outlive the scan.
            let has_texts = matches!(column.column_type, ColumnType::Text | ColumnType::Bytes);
            let bytes = reader.block(self, block, index, is_kept || has_texts)?;
            if segment.file.kind == FileKind::ParquetSegment {
                let array =
                    parquet::decode(bytes, column, segment.zone_maps[index].has_nulls, rows);
                return Ok(StoredColumn::plain(column.column_type, array?));
            }
            StoredColumn::read(&mut Input::new(bytes), column.column_type, rows)
        })?;
        if !stored.is_worth_expanding() || !store.has_spare_room() {
            return Ok(stored);
        }
        let expanded = R::miss(|| stored.slice(0..rows));
        let keep =
            |it| store.keep((segment.file, offset), StoredColumn::plain(column.column_type, it));
        Ok(expanded.map_or(stored, keep))
    }
}
