//! Choosing how many rows of a backup's row group to decode at once.
//!
//! A group's size says little, since it is compressed and its wide rows may all lie together. The
//! offset index has the decoded size of each page of texts. It is read here and not by the library,
//! which would allocate whatever a forged one claims.

use parquet::file::metadata::RowGroupMetaData;
use understudy_values::Result;

use super::thrift::Shape::{self, List, Long, Struct};
use super::thrift::{Input, Value};
use crate::Source;
use crate::text::malformed;

const BATCH_ROWS: usize = 8192;
const BATCH_BYTES: usize = 4 << 20;
const VALUE_BYTES: usize = 16;
/// A backup's writer ends a group at about a million rows.
const MAX_GROUP_ROWS: usize = 4 << 20;

const PAGES: i16 = 1;
const DECODED_BYTES: i16 = 2;
const FIRST_ROW: i16 = 3;
const OFFSET_INDEX: Shape =
    Struct(&[(PAGES, List(&Struct(&[(FIRST_ROW, Long)]))), (DECODED_BYTES, List(&Long))]);

pub(super) fn batch_rows(source: &Source, group: &RowGroupMetaData) -> Result<usize> {
    let rows = group.num_rows() as usize;
    if rows > MAX_GROUP_ROWS {
        return Err(malformed(format!("a row group claims {rows} rows")));
    }
    let mut widths = vec![group.num_columns() * VALUE_BYTES; rows];
    for column in group.columns() {
        let Some((start, length)) = column.offset_index_offset().zip(column.offset_index_length())
        else {
            continue;
        };
        let (start, length) = (start as u64, length as u64);
        if start.saturating_add(length) > source.size() {
            return Err(malformed("an offset index lies outside it"));
        }
        let bytes = source.bytes_at(start, length)?;
        let index = Input(&bytes).value(OFFSET_INDEX)?;
        let starts = index.list(PAGES).iter().map(|page| Ok(page.count(FIRST_ROW)? as usize));
        let starts = starts.collect::<Result<Vec<_>>>()?;
        let ends = starts.iter().copied().skip(1).chain([rows]);
        for ((&start, end), size) in starts.iter().zip(ends).zip(index.list(DECODED_BYTES)) {
            let (Some(page), &Value::Number(_, bytes)) = (widths.get_mut(start..end), size) else {
                return Err(malformed("an offset index does not fit its row group"));
            };
            // No page holds more than this, and the sums below must not overflow.
            let each = bytes.clamp(0, u32::MAX.into()) as usize / page.len().max(1);
            page.iter_mut().for_each(|width| *width += each);
        }
    }
    // One huge row has to be decoded anyway, and should not slow down all the others.
    let limit = BATCH_BYTES + widths.iter().max().unwrap_or(&0);
    let fits = |rows: &usize| widths.chunks(*rows).all(|it| it.iter().sum::<usize>() <= limit);
    Ok((0..=BATCH_ROWS.ilog2()).map(|halvings| BATCH_ROWS >> halvings).find(fits).unwrap_or(1))
}
