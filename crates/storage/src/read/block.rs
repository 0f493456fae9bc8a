//! One interface to a part's blocks, whether they are row groups on disk, chunks in memory or the
//! tail of a run.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use understudy_rows::Column;

use crate::Store;
use crate::part::{Body, Part};
use crate::recent::{Chunk, Run};
use crate::segment::{Directory, Segment};
use crate::store::ReadMode;
use crate::zone_map::ZoneMap;

/// A part, with its directory if it has one.
pub(super) struct Blocks {
    part: Arc<Part>,
    directory: Option<Arc<Directory>>,
}

#[derive(Clone, Copy)]
pub(super) enum Block<'a> {
    Stored { segment: &'a Segment, directory: &'a Directory, number: usize },
    Chunk(&'a Chunk),
    Tail(&'a Run),
}

impl Blocks {
    pub fn open<R: ReadMode>(store: &Store, part: &Arc<Part>) -> Result<Blocks, R::Failure> {
        let directory = part.segment().map(|segment| segment.directory::<R>(store)).transpose()?;
        Ok(Blocks { part: part.clone(), directory })
    }

    /// The block that holds `position`, unless that is past the end.
    pub fn containing(&self, position: u32) -> Option<Block<'_>> {
        if position >= self.part.rows() {
            return None;
        }
        Some(match &self.part.body {
            Body::Segment(segment) => {
                let number = (position / segment.block_rows) as usize;
                Block::Stored { segment, directory: self.directory.as_deref()?, number }
            }
            Body::Recent(run) => {
                run.chunk_containing(position).map_or(Block::Tail(run), Block::Chunk)
            }
        })
    }
}

impl<'a> Block<'a> {
    pub fn positions(self) -> Range<u32> {
        let (start, rows) = match self {
            Block::Stored { segment, number, .. } => {
                (number as u32 * segment.block_rows, segment.rows_in_block(number))
            }
            Block::Chunk(chunk) => (chunk.start, chunk.rows),
            Block::Tail(run) => (run.tail_start(), run.tail.len()),
        };
        start..start + rows as u32
    }

    /// Which of the block's arrays holds `column`, if its rows were written with it.
    pub fn index_of(self, column: &Column) -> Option<usize> {
        let stored: &[Column] = match self {
            Block::Stored { segment, .. } => &segment.columns,
            Block::Chunk(chunk) => &chunk.columns,
            Block::Tail(run) => &run.tail_columns,
        };
        stored.iter().position(|stored| stored == column)
    }

    pub fn zone_map(self, index: usize) -> &'a ZoneMap {
        static UNKNOWN: ZoneMap = ZoneMap::UNKNOWN;
        match self {
            Block::Stored { directory, number, .. } => &directory.blocks[number][index].1,
            Block::Chunk(chunk) => &chunk.zone_maps[index],
            Block::Tail(_) => &UNKNOWN,
        }
    }

    pub fn array<R: ReadMode>(self, store: &Store, index: usize) -> Result<ArrayRef, R::Failure> {
        Ok(match self {
            Block::Stored { segment, directory, number } => {
                ArrayRef::clone(&*segment.open(store, directory).column::<R>(number, index)?)
            }
            Block::Chunk(chunk) => chunk.arrays[index].clone(),
            Block::Tail(run) => run.tail_array(index),
        })
    }
}
