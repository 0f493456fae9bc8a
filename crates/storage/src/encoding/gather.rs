//! One array from a few rows of each of many blocks.

use arrow::array::{Array, ArrayRef, new_empty_array};
use arrow::buffer::NullBuffer;
use arrow::compute::interleave;
use understudy_rows::ColumnType;

use super::{Shape, StoredColumn, widen};
use crate::Result;
use crate::column::Native;

/// An index into a list of blocks, and a row of that block.
type Place = (usize, usize);

/// The values at `places`, which must ascend and name every block. It makes no array for a block
/// where it can avoid that, since an array costs as much as dozens of values.
pub(crate) fn gather(
    column_type: ColumnType,
    blocks: &[&StoredColumn],
    places: &[Place],
) -> Result<ArrayRef> {
    if places.is_empty() {
        return Ok(new_empty_array(&column_type.arrow()));
    }
    if let Some(integers) = integers_at(blocks, places) {
        let is_valid = |&(at, row): &Place| blocks[at].nulls().is_none_or(|it| it.is_valid(row));
        let has_nulls = blocks.iter().any(|block| block.nulls.is_some());
        let nulls = has_nulls.then(|| NullBuffer::from_iter(places.iter().map(is_valid)));
        return Ok(widen(column_type, integers, nulls));
    }
    let (mut arrays, mut places) = (Vec::with_capacity(blocks.len()), places.to_vec());
    for (block, places) in blocks.iter().zip(places.chunk_by_mut(|one, next| one.0 == next.0)) {
        arrays.push(match &block.shape {
            Shape::Plain(array) => array.clone(),
            Shape::Dictionary { codes, values } if block.nulls.is_none() => {
                places.iter_mut().for_each(|(_, row)| *row = codes.get(*row) as usize);
                values.clone()
            }
            _ => {
                let renumber =
                    |(nth, (_, row)): (_, &mut Place)| std::mem::replace(row, nth) as u32;
                block.take(&Vec::from_iter(places.iter_mut().enumerate().map(renumber)))?
            }
        });
    }
    Ok(interleave(&Vec::<&dyn Array>::from_iter(arrays.iter().map(AsRef::as_ref)), &places)?)
}

/// `None` unless they are all integers of up to 64 bits.
fn integers_at(blocks: &[&StoredColumn], places: &[Place]) -> Option<Vec<i64>> {
    const FEW: usize = 4;
    let mut all = Vec::with_capacity(places.len());
    for (block, places) in blocks.iter().zip(places.chunk_by(|one, next| one.0 == next.0)) {
        let (rows, span) = (places.iter().map(|it| it.1), places[0].1..places.last()?.1 + 1);
        match &block.shape {
            Shape::Integers(values) if span.len() == rows.len() && rows.len() > FEW => {
                all.extend(values.map(span, |value| value))
            }
            Shape::Integers(values) => all.extend(rows.map(|row| values.get(row))),
            Shape::Plain(array) => match Native::of(array) {
                Native::I16(values) => all.extend(rows.map(|row| i64::from(values[row]))),
                Native::I32(values) => all.extend(rows.map(|row| i64::from(values[row]))),
                Native::I64(values) => all.extend(rows.map(|row| values[row])),
                Native::I128(values) => {
                    for row in rows {
                        all.push(values[row].try_into().ok()?);
                    }
                }
                _ => return None,
            },
            _ => return None,
        }
    }
    Some(all)
}
