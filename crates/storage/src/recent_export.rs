//! Writing the versions that saved states and changes have in no segment as Parquet, as
//! [`write_as_parquet`](crate::write_as_parquet) does a segment's.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, Write};

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use understudy_formats::{DecodeError, Encoded};
use understudy_rows::{Column, Row, TableId, Value, array_of};

use crate::Change;
use crate::part::Body;
use crate::recent::project;
use crate::segment::export::{schema_of, write};
use crate::slice::State;

/// The versions of each table, and every column that any was written with.
#[derive(Default)]
pub struct RecentVersions(BTreeMap<TableId, (Vec<Column>, Vec<Row>)>);

impl RecentVersions {
    /// `state` is from [`encode`](crate::StateSnapshot::encode).
    pub fn add_state(&mut self, state: &Encoded) -> Result<(), DecodeError> {
        for (table, tablet) in state.decode::<State>()?.tablets {
            let columns = tablet.widest_shape().columns;
            for part in tablet.parts.values() {
                if let Body::Recent(run) = &part.body {
                    (0..run.rows).for_each(|at| self.add(table, &columns, &run.row(&columns, at)));
                }
            }
        }
        Ok(())
    }

    /// Adds the versions that it makes, whether or not they were ever committed.
    pub fn add_change(&mut self, change: &Change) {
        if let Change::Write(written) = change
            && let Some((_, rows)) = &written.recent
        {
            rows.iter().for_each(|row| self.add(written.shape.id, &written.shape.columns, row));
        }
    }

    fn add(&mut self, table: TableId, stored: &[Column], row: &[Value]) {
        let (columns, rows) = self.0.entry(table).or_default();
        for column in stored {
            if !columns.contains(column) {
                columns.push(column.clone());
            }
        }
        rows.push(project(stored, columns, |index| row[index].clone()));
    }

    /// Writes each table to what `create` gives, and returns their counts.
    pub fn write_as_parquet<To: Write + Send>(
        self,
        mut create: impl FnMut(TableId) -> io::Result<To>,
        present: fn(RecordBatch) -> Result<RecordBatch, ArrowError>,
    ) -> Result<Vec<usize>, Box<dyn Error>> {
        let mut counts = Vec::new();
        for (table, (columns, rows)) in self.0 {
            // A row is shorter if it came before a column was known.
            let array = |(at, it): (usize, &Column)| {
                array_of(it.column_type, rows.iter().map(|row| row.get(at).unwrap_or(&it.missing)))
            };
            let arrays = columns.iter().enumerate().map(array).collect::<Result<_, _>>()?;
            write(present(RecordBatch::try_new(schema_of(&columns), arrays)?)?, create(table)?)?;
            counts.push(rows.len());
        }
        Ok(counts)
    }
}
