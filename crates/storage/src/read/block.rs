//! One interface to a part's blocks, whether they are on disk, chunks in memory, the tail of a run
//! or pieces of an [excerpt](super::excerpt).

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use understudy_rows::{Column, Test, Value};

use super::excerpt::Excerpt;
use crate::Store;
use crate::encoding::StoredColumn;
use crate::part::{Body, Part};
use crate::recent::{Chunk, Run};
use crate::segment::{Directory, OpenSegment, Segment, SegmentReader};
use crate::store::ReadMode;
use crate::zone_map::ZoneMap;

/// A part, with its directory if it has one.
pub(super) struct Blocks {
    part: Arc<Part>,
    directory: Option<Arc<Directory>>,
    reader: SegmentReader,
    /// If present, these are the only rows, and their positions count from zero.
    excerpt: Option<Excerpt>,
}

#[derive(Clone, Copy)]
pub(super) enum Block<'a> {
    Stored {
        segment: &'a Segment,
        directory: &'a Directory,
        reader: &'a SegmentReader,
        number: usize,
    },
    Excerpted {
        segment: &'a Segment,
        blocks: &'a Blocks,
        start: u32,
        rows: usize,
    },
    Chunk(&'a Chunk),
    Tail(&'a Run),
}

impl Blocks {
    pub fn open<R: ReadMode>(store: &Store, part: &Arc<Part>) -> Result<Blocks, R::Failure> {
        let directory = part.segment().map(|segment| segment.directory::<R>(store)).transpose()?;
        Ok(Blocks {
            part: part.clone(),
            directory,
            reader: SegmentReader::default(),
            excerpt: None,
        })
    }

    pub fn excerpted(self, excerpt: Excerpt) -> Blocks {
        Blocks { excerpt: Some(excerpt), ..self }
    }

    pub fn excerpt(&self) -> Option<(&Segment, &Excerpt)> {
        let excerpt = self.excerpt.as_ref()?;
        Some((self.part.segment()?, excerpt))
    }

    /// Says that the blocks of these positions will be read in order.
    pub fn expect(&mut self, positions: &Range<u32>) {
        if let Some(rows) = self.part.segment().map(|segment| segment.block_rows) {
            self.reader.expect((positions.start / rows) as _..positions.end.div_ceil(rows) as _);
        }
    }

    pub fn reader(&self) -> &SegmentReader {
        &self.reader
    }

    /// Whether a column's values in the last block are all at or beyond those in the first, in the
    /// given direction. Rows that have not been flushed are taken to rise.
    pub fn ends_beyond_start(&self, column: &Column, rises: bool) -> bool {
        let bounds = |position| {
            let block = self.containing(position)?;
            block.zone_map(block.index_of(column)?).bounds()
        };
        match bounds(0).zip(bounds(self.part.rows().saturating_sub(1))) {
            Some((first, last)) if rises => first.1 <= last.0,
            Some((first, last)) => last.1 < first.0,
            None => rises && self.part.segment().is_none(),
        }
    }

    pub fn has_read_disk(&self) -> bool {
        self.reader.has_read_disk()
    }

    /// The positions of the only blocks in which `column` can pass `test`. Where a segment is in
    /// order of that column they are found by binary search, which leaves most zone maps unread.
    pub fn span_for(&self, column: &Column, test: &Test) -> Range<u32> {
        let everything = 0..self.part.rows();
        let (Some(segment), Some(directory)) = (self.part.segment(), &self.directory) else {
            return everything;
        };
        let index = segment.columns.iter().position(|stored| stored == column);
        let is_ordered = |&index: &usize| segment.zone_maps[index].ascending;
        let Some(index) = index.filter(is_ordered) else { return everything };
        let Some((least, greatest)) = segment.zone_maps[index].bounds() else { return everything };
        // The bounds of a block of long values are not kept, which would mislead the search.
        if matches!(least, Value::Text(_) | Value::Bytes(_))
            || test.passes_all_within(least, greatest)
        {
            return everything;
        }
        let blocks = &directory.blocks;
        let first = blocks.partition_point(|block| {
            block[index].1.bounds().is_some_and(|(_, last)| !test.may_pass_within(least, last))
        });
        let count = blocks[first..].partition_point(|block| {
            block[index].1.bounds().is_none_or(|(first, _)| test.may_pass_within(first, greatest))
        });
        let start_of =
            |block: usize| (block as u32).saturating_mul(segment.block_rows).min(segment.rows);
        start_of(first)..start_of(first + count)
    }

    /// The block that holds `position`, unless that is past the end.
    pub fn containing(&self, position: u32) -> Option<Block<'_>> {
        let Some((segment, excerpt)) = self.excerpt() else { return self.stored(position) };
        let (start, all) = (position - position % segment.block_rows, excerpt.slots.len() as u32);
        let rows = || (all - start).min(segment.block_rows) as usize;
        (position < all).then(|| Block::Excerpted { segment, blocks: self, start, rows: rows() })
    }

    /// The same, of the whole part even if there is an excerpt.
    pub fn stored(&self, position: u32) -> Option<Block<'_>> {
        if position >= self.part.rows() {
            return None;
        }
        Some(match &self.part.body {
            Body::Segment(segment) => {
                let number = (position / segment.block_rows) as usize;
                let directory = self.directory.as_deref()?;
                Block::Stored { segment, directory, reader: &self.reader, number }
            }
            Body::Recent(run) => {
                run.chunk_containing(position).map_or(Block::Tail(run), Block::Chunk)
            }
        })
    }
}

impl<'a> Block<'a> {
    /// All of a run's, in order.
    pub fn of_run(run: &'a Run) -> impl Iterator<Item = Block<'a>> {
        let tail = (!run.tail.is_empty()).then_some(Block::Tail(run));
        run.chunks.iter().map(|chunk| Block::Chunk(chunk)).chain(tail)
    }

    pub fn positions(self) -> Range<u32> {
        let (start, rows) = match self {
            Block::Stored { segment, number, .. } => {
                (number as u32 * segment.block_rows, segment.rows_in_block(number))
            }
            Block::Excerpted { start, rows, .. } => (start, rows),
            Block::Chunk(chunk) => (chunk.start, chunk.rows),
            Block::Tail(run) => (run.tail_start(), run.tail.len()),
        };
        start..start + rows as u32
    }

    /// The position in the whole part of one of its rows.
    pub fn position_of(self, row: u32) -> u32 {
        let nth = self.positions().start + row;
        let Block::Excerpted { blocks, .. } = self else { return nth };
        blocks.excerpt.as_ref().map_or(nth, |it| it.index.position(it.slots[nth as usize]))
    }

    /// Which of the scan's tests all of its rows are known to pass.
    pub fn passed_test(self) -> Option<usize> {
        let Block::Excerpted { blocks, .. } = self else { return None };
        blocks.excerpt.as_ref()?.passed_test
    }

    /// How many stored blocks may have to be visited for its rows.
    pub fn visits(self) -> usize {
        let Block::Excerpted { segment, rows, .. } = self else { return 1 };
        rows.min(segment.rows.div_ceil(segment.block_rows) as usize)
    }

    fn columns(self) -> &'a [Column] {
        match self {
            Block::Stored { segment, .. } | Block::Excerpted { segment, .. } => &segment.columns,
            Block::Chunk(chunk) => &chunk.columns,
            Block::Tail(run) => &run.tail_columns,
        }
    }

    /// Which of the block's arrays holds `column`, if its rows were written with it.
    pub fn index_of(self, column: &Column) -> Option<usize> {
        self.columns().iter().position(|stored| stored.id == column.id && stored == column)
    }

    /// How many versions its zone maps were made from. An excerpt has those of its whole segment.
    pub fn mapped_rows(self) -> usize {
        match self {
            Block::Excerpted { segment, .. } => segment.rows as usize,
            Block::Stored { .. } | Block::Chunk(_) | Block::Tail(_) => self.positions().len(),
        }
    }

    pub fn zone_map(self, index: usize) -> &'a ZoneMap {
        static UNKNOWN: ZoneMap = ZoneMap::UNKNOWN;
        match self {
            Block::Stored { directory, number, .. } => &directory.blocks[number][index].1,
            Block::Excerpted { segment, .. } => &segment.zone_maps[index],
            Block::Chunk(chunk) => &chunk.zone_maps[index],
            Block::Tail(_) => &UNKNOWN,
        }
    }

    /// A column of recent rows, if it is an array already.
    pub fn array(self, index: usize) -> Option<&'a ArrayRef> {
        match self {
            Block::Chunk(chunk) => Some(&chunk.arrays[index]),
            Block::Tail(run) => run.kept_tail_array(index),
            Block::Stored { .. } | Block::Excerpted { .. } => None,
        }
    }

    pub fn column<R: ReadMode>(
        self,
        store: &Store,
        index: usize,
    ) -> Result<Arc<StoredColumn>, R::Failure> {
        let array = match self {
            Block::Stored { segment, directory, reader, number } => {
                return OpenSegment { store, segment, directory, reader }
                    .column::<R>(number, index);
            }
            Block::Excerpted { .. } => unreachable!("a scan reads an excerpt by itself"),
            Block::Chunk(chunk) => chunk.arrays[index].clone(),
            Block::Tail(run) => run.tail_array(index),
        };
        Ok(Arc::new(StoredColumn::plain(self.columns()[index].column_type, array)))
    }
}
