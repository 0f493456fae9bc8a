//! Reads of what differs between two timestamps.
//!
//! Each of the two is read by a scan of its own, which may leave out the rows that the other has
//! too. Such a scan's shape is `as_of` the later timestamp, since that is what its reader must wait
//! for. It has one column more, which no file holds, and whose value is the earlier timestamp.

use crate::{Column, ColumnId, ColumnType, TableShape, Value};

/// The ids of that column, for the scan of the later rows and for that of the earlier.
const MARKS: [ColumnId; 2] = [ColumnId(u32::MAX - 2), ColumnId(u32::MAX - 3)];

/// What a shape says of such a scan.
#[derive(Clone, Copy)]
pub struct Comparison {
    pub earlier: u64,
    /// Whether it gives the rows of that timestamp, and not those of the later one.
    pub reads_earlier: bool,
}

impl TableShape {
    /// For the rows at one timestamp. Those that the `other` has too are left out of both scans, or
    /// of neither.
    pub fn compared(&self, own: u64, other: u64) -> TableShape {
        let mut shape = TableShape { as_of: Some(own.max(other)), ..self.clone() };
        shape.columns.push(Column {
            id: MARKS[usize::from(own < other)],
            column_type: ColumnType::Int64,
            missing: Value::Integer(own.min(other) as i64),
        });
        shape
    }

    pub fn comparison(&self) -> Option<Comparison> {
        match self.as_of.and(self.columns.last())? {
            &Column { id, missing: Value::Integer(earlier), .. } if MARKS.contains(&id) => {
                Some(Comparison { earlier: earlier as u64, reads_earlier: id == MARKS[1] })
            }
            _ => None,
        }
    }
}
