//! Encoding values in Arrow's row format, whose bytes compare as the values do.
//!
//! Arrow encodes all that it is given in one step, and an array then takes up to ten times its
//! size. So it is given few rows at a time, and only once there is room for them.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder};
use arrow::row::RowConverter;
use understudy_values::{Result, held_bytes, reserve};

const MAX_PART_BYTES: usize = 8 << 20;
/// An element's offset, and the padding around it.
const ELEMENT_BYTES: usize = 16;

/// About what it takes to encode these values. An array's elements are encoded twice: each by
/// itself, and then together.
pub fn encoding_bytes(values: &dyn Array) -> usize {
    let Some(lists) = values.as_list_opt::<i32>() else { return held_bytes(values) };
    let elements = (lists.offsets()[lists.len()] - lists.offsets()[0]) as usize;
    2 * held_bytes(values) + elements * ELEMENT_BYTES
}

/// Gives `visit` the encoding of each row of the `columns`, in order.
pub fn for_each_encoded_row(
    converter: &RowConverter,
    columns: &[ArrayRef],
    mut visit: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let mut waiting = Vec::from_iter(columns.first().map(|column| 0..column.len()));
    while let Some(rows) = waiting.pop() {
        let part = Vec::from_iter(columns.iter().map(|it| it.slice(rows.start, rows.len())));
        let bytes: usize = part.iter().map(|column| encoding_bytes(column)).sum();
        if bytes > MAX_PART_BYTES && rows.len() > 1 {
            let middle = rows.start + rows.len() / 2;
            waiting.extend([middle..rows.end, rows.start..middle]);
        } else {
            reserve(bytes)?;
            converter.convert_columns(&part)?.iter().try_for_each(|row| visit(row.data()))?;
        }
    }
    Ok(())
}

/// The encoding of each row, as a `bytea`.
pub(super) fn encoded_rows(
    converter: &RowConverter,
    columns: &[ArrayRef],
) -> Result<BinaryViewArray> {
    let mut rows = BinaryViewBuilder::with_capacity(columns.first().map_or(0, |it| it.len()));
    for_each_encoded_row(converter, columns, |row| {
        if row.len() > MAX_PART_BYTES {
            reserve(row.len())?;
        }
        rows.append_value(row);
        Ok(())
    })?;
    Ok(rows.finish())
}
