//! Subsets of the rows of a block, and picking their values out of the block's.

use std::ops::Range;
use std::sync::OnceLock;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::filter;
use roaring::RoaringBitmap;

use crate::Result;
use crate::column::take;
use crate::encoding::{Integers, StoredColumn};

/// If no more than one row in this many is left out, the others are copied a stretch at a time.
const ROWS_PER_GAP: usize = 32;

/// Some rows, in ascending order. They are a range, or a bit for each row of a range, or a list. A
/// list is made only when it is needed, so rows that are just counted are never listed.
#[derive(Clone, Debug)]
pub struct Chosen {
    span: Range<usize>,
    len: usize,
    mask: Option<BooleanBuffer>,
    listed: OnceLock<ScalarBuffer<u32>>,
}

impl Chosen {
    pub(crate) fn range(span: Range<usize>) -> Chosen {
        Chosen { len: span.len(), span, mask: None, listed: OnceLock::new() }
    }

    /// The rows from `start` on whose bits are set.
    pub fn masked(start: usize, mask: BooleanBuffer) -> Chosen {
        let (span, len) = (start..start + mask.len(), mask.count_set_bits());
        Chosen { mask: (len < span.len()).then_some(mask), span, len, listed: OnceLock::new() }
    }

    /// The rows must ascend strictly.
    pub fn listed(rows: impl Into<ScalarBuffer<u32>>) -> Chosen {
        let rows = rows.into();
        let ends = rows.first().zip(rows.last());
        let span = ends.map_or(0..0, |(&first, &last)| first as usize..last as usize + 1);
        Chosen { span, len: rows.len(), mask: None, listed: rows.into() }
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// A range that includes them all.
    pub(super) fn span(&self) -> Range<usize> {
        self.span.clone()
    }

    fn is_range(&self) -> bool {
        self.len == self.span.len()
    }

    /// A bit for each row of the span, if nearly all of them are set.
    fn nearly_all(&self) -> Option<&BooleanBuffer> {
        self.mask.as_ref().filter(|mask| (mask.len() - self.len) * ROWS_PER_GAP <= mask.len())
    }

    /// The rows of the span that are left out, if those are few.
    pub(super) fn gaps(&self) -> Option<Chosen> {
        let gaps = self.nearly_all().map(|mask| Chosen::masked(self.span.start, !mask));
        gaps.or(self.is_range().then(|| Chosen::range(0..0)))
    }

    pub(super) fn rows(&self) -> &ScalarBuffer<u32> {
        let (start, end) = (self.span.start as u32, self.span.end as u32);
        self.listed.get_or_init(|| {
            let mut rows = Vec::with_capacity(self.len);
            match &self.mask {
                Some(mask) => rows.extend(mask.set_indices_u32().map(|bit| start + bit)),
                None => rows.extend(start..end),
            }
            rows.into()
        })
    }

    /// A bit for each of the first `rows`, which must include them all.
    pub fn to_mask(&self, rows: usize) -> BooleanBuffer {
        let mut mask = BooleanBufferBuilder::new(rows);
        mask.resize(rows);
        self.rows().iter().for_each(|&row| mask.set_bit(row as usize, true));
        mask.finish()
    }

    /// Those of them whose numbers among them are in `among`.
    pub(super) fn narrowed(&self, among: &Chosen) -> Chosen {
        let start = self.span.start + among.span.start;
        match &among.mask {
            Some(mask) if self.is_range() => Chosen::masked(start, mask.clone()),
            _ if self.is_range() && self.span.start == 0 => among.clone(),
            // Counting the few gaps before each spares listing the many rows.
            _ if let Some(gaps) = self.gaps().filter(|_| among.mask.is_none()) => {
                let mut gaps = gaps.rows().iter().peekable();
                let mut offset = self.span.start as u32;
                Chosen::listed(Vec::from_iter(among.rows().iter().map(|nth| {
                    while gaps.next_if(|&&gap| gap <= nth + offset).is_some() {
                        offset += 1;
                    }
                    nth + offset
                })))
            }
            _ => Chosen::listed(among.pick(self.rows())),
        }
    }

    /// Those of them whose bits are set, given a bit for each row of the span.
    pub(super) fn and(&self, passing: BooleanBuffer) -> Chosen {
        let start = self.span.start;
        let passes = |row: &u32| passing.value(*row as usize - start);
        match &self.mask {
            Some(mask) => Chosen::masked(start, mask & &passing),
            None if self.is_range() => Chosen::masked(start, passing),
            None => Chosen::listed(Vec::from_iter(self.rows().iter().copied().filter(passes))),
        }
    }

    /// The first `count` rows, and the others if there are any.
    pub(super) fn split_at(self, count: usize) -> (Chosen, Option<Chosen>) {
        if self.len <= count {
            return (self, None);
        }
        let others = self.rows().slice(count, self.len - count);
        (Chosen::listed(self.rows().slice(0, count)), Some(Chosen::listed(others)))
    }

    /// Adds them to a set of positions, if their block begins at `start`.
    pub(super) fn insert_in(&self, positions: &mut RoaringBitmap, start: u32) {
        /// For more rows than this, it is quicker to set plain bits and convert them all at once.
        const FEW_ROWS: usize = 64;
        if self.is_range() {
            positions.insert_range(start + self.span.start as u32..start + self.span.end as u32);
        } else if self.len <= FEW_ROWS {
            positions.extend(self.rows().iter().map(|row| start + row));
        } else {
            let mask = self.to_mask(self.span.end);
            *positions |= RoaringBitmap::from_lsb0_bytes(start, mask.values());
        }
    }

    /// Given where some runs of all the rows end, says where they end among these rows. A run that
    /// has none of them is left out, and so is its entry in `codes`.
    pub(super) fn pick_runs(
        &self,
        runs: impl Iterator<Item = (usize, u32)>,
    ) -> (Vec<u32>, Vec<u32>) {
        /// Counting a run's bits takes as long as passing so many listed rows.
        const ROWS_PER_COUNT: usize = 8;
        let runs_hint = runs.size_hint().0;
        let room = || Vec::with_capacity(runs_hint.min(self.len));
        let (mut ends, mut codes, mut row, mut before) = (room(), room(), self.span.start, 0);
        for (end, code) in runs {
            let end = end.clamp(self.span.start, self.span.end);
            let count = match &self.mask {
                _ if self.is_range() => end - row,
                Some(mask) if self.len > ROWS_PER_COUNT * runs_hint => {
                    let first = mask.offset() + row - self.span.start;
                    mask.inner().count_set_bits_offset(first, end - row)
                }
                _ => self.rows()[before..].iter().take_while(|&&it| (it as usize) < end).count(),
            };
            (row, before) = (end, before + count);
            if count > 0 {
                ends.push(before as u32);
                codes.push(code);
            }
        }
        (ends, codes)
    }

    pub(super) fn pick<T: Copy>(&self, all: &[T]) -> Vec<T> {
        match self.nearly_all().is_some() || self.is_range() {
            true => self.close_gaps(all[self.span()].to_vec()),
            false => self.rows().iter().map(|&row| all[row as usize]).collect(),
        }
    }

    /// Their values, out of an array that has one for every row.
    pub fn pick_array(&self, all: &ArrayRef) -> ArrayRef {
        match self.nearly_all().is_some() || self.is_range() {
            true => self.without_gaps(all.slice(self.span.start, self.span.len())),
            false => take(all, &UInt32Array::new(self.rows().clone(), None)),
        }
    }

    pub(super) fn decode(&self, all: &StoredColumn) -> Result<ArrayRef> {
        match self.nearly_all().is_some() || self.is_range() {
            true => Ok(self.without_gaps(all.slice(self.span())?)),
            false => all.take(self.rows()),
        }
    }

    pub(super) fn unpack<T: Copy>(&self, all: &Integers, to: impl Fn(i64) -> T + Copy) -> Vec<T> {
        match self.nearly_all().is_some() || self.is_range() {
            true => self.close_gaps(all.map(self.span(), to)),
            false => all.take(self.rows(), to),
        }
    }

    fn close_gaps<T: Copy>(&self, mut of_span: Vec<T>) -> Vec<T> {
        let mut kept = 0;
        for (start, end) in self.mask.iter().flat_map(BooleanBuffer::set_slices) {
            of_span.copy_within(start..end, kept);
            kept += end - start;
        }
        of_span.truncate(self.len);
        of_span
    }

    fn without_gaps(&self, of_span: ArrayRef) -> ArrayRef {
        let Some(mask) = self.mask.clone() else { return of_span };
        filter(&of_span, &BooleanArray::new(mask, None)).expect("it has a bit for each row")
    }
}
