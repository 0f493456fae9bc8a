//! Writing the versions that a saved state has in no segment as Parquet, as
//! [`write_as_parquet`](crate::write_as_parquet) does a segment's.

use std::error::Error;
use std::io::{self, Write};

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use understudy_formats::Encoded;
use understudy_rows::{Column, TableId, array_of};

use crate::part::Body;
use crate::segment::export::{schema_of, write};
use crate::slice::State;

/// Writes each table that has any to what `create` gives, and returns their counts. `state` is
/// from [`encode`](crate::StateSnapshot::encode).
pub fn write_recent_as_parquet<To: Write + Send>(
    state: &Encoded,
    mut create: impl FnMut(TableId) -> io::Result<To>,
    present: fn(RecordBatch) -> Result<RecordBatch, ArrowError>,
) -> Result<Vec<usize>, Box<dyn Error>> {
    let mut counts = Vec::new();
    for (table, tablet) in state.decode::<State>()?.tablets {
        let (columns, mut rows) = (tablet.widest_shape().columns, Vec::new());
        for part in tablet.parts.values() {
            if let Body::Recent(run) = &part.body {
                rows.extend((0..run.rows).map(|position| run.row(&columns, position)));
            }
        }
        if !rows.is_empty() {
            let array = |(at, it): (usize, &Column)| {
                array_of(it.column_type, rows.iter().map(|row| &row[at]))
            };
            let arrays = columns.iter().enumerate().map(array).collect::<Result<_, _>>()?;
            write(present(RecordBatch::try_new(schema_of(&columns), arrays)?)?, create(table)?)?;
            counts.push(rows.len());
        }
    }
    Ok(counts)
}
