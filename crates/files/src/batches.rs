//! Cutting batches by what their rows will take once they are written out.
//!
//! Rows may share one long value, from a file's dictionary or from a default. Such a batch is small
//! until a writer copies it, which it does outside the reader's budget.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use understudy_values::{Result, held_bytes, reserve};

pub(crate) const MAX_PART_BYTES: usize = 8 << 20;
/// A writer gathers a row's values, and then encodes them.
const COPIES: usize = 2;

/// Divides these rows into parts of a few megabytes, or of one row. Each is given only if there is
/// room to copy it.
pub fn cut_by_size(
    columns: &[ArrayRef],
    rows: Range<usize>,
) -> impl Iterator<Item = Result<Range<usize>>> {
    sized_parts(columns, rows).map(|(part, bytes)| reserve_copies(bytes).map(|()| part))
}

pub(crate) fn reserve_copies(bytes: usize) -> Result<()> {
    reserve(bytes.saturating_mul(COPIES))
}

/// The parts of [`cut_by_size`] with their bytes, whether or not there is room for them.
pub(crate) fn sized_parts(
    columns: &[ArrayRef],
    rows: Range<usize>,
) -> impl Iterator<Item = (Range<usize>, usize)> {
    let mut waiting = Vec::from_iter((!rows.is_empty()).then_some(rows));
    std::iter::from_fn(move || {
        let mut part = waiting.pop()?;
        loop {
            let slices = columns.iter().map(|column| column.slice(part.start, part.len()));
            let bytes: usize = slices.map(|slice| written_bytes(&slice)).sum();
            if bytes <= MAX_PART_BYTES || part.len() == 1 {
                return Some((part, bytes));
            }
            let middle = part.start + part.len() / 2;
            waiting.push(middle..part.end);
            part.end = middle;
        }
    })
}

/// How many rows like these make one part.
pub fn rows_that_fit(columns: &[ArrayRef]) -> usize {
    let row_bytes = columns.iter().map(|column| written_bytes(column) / column.len().max(1));
    (MAX_PART_BYTES / row_bytes.sum::<usize>().max(1)).max(1)
}

/// About what the values take once each is written out, however many of them share a buffer.
pub fn written_bytes(values: &dyn Array) -> usize {
    match values.data_type() {
        DataType::FixedSizeBinary(width) => values.len() * *width as usize,
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            let [start, end] = [0, lists.len()].map(|row| lists.offsets()[row] as usize);
            written_bytes(&lists.values().slice(start, end - start))
        }
        _ => held_bytes(values),
    }
}
