//! The files of an incremental backup: the versions that a slice's rows had, with their lifetimes.
//!
//! A file has every stored column, named by its id, and then two timestamps. A version that began
//! before its layer has a start of zero. Outside a base that makes it a *removal*, of which only
//! the key is kept, since an earlier layer has the row.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, nullif, take};
use arrow::datatypes::Int64Type;
use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};
use understudy_host::SystemId;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{Column, ColumnId, ColumnType, TableId, TableShape, Value, array_of};
use understudy_storage::{Lifetime, StorageError, TableView, Versions};
use understudy_transaction::BulkAction;
use understudy_values::{Result, SqlError};

use super::checksum::Summary;
use super::image::NamedTable;

/// A receipt is named after the first file of its layer, with this added.
pub const RECEIPT_ENDING: &str = ".json";

/// The columns that a table had when a layer was written.
pub type Columns = Vec<(ColumnId, ColumnType)>;

/// What happened to one slice of a stored table between two timestamps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Layer {
    pub slice: SliceId,
    pub after: Timestamp,
    pub end: LayerEnd,
    /// It has the rows that did not change too, and so needs no earlier layer.
    pub is_base: bool,
    pub has_removals: bool,
    /// No version in it begins or ends later than this, if it is known.
    #[serde(default)]
    pub newest_change: Option<Timestamp>,
    /// By their names in their backup's folder.
    pub files: Vec<(String, Summary)>,
}

/// Where the next layer must begin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LayerEnd {
    pub at: Timestamp,
    pub rows: u64,
}

/// Lies beside a finished layer, so that another attempt at the same backup can use it.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub system: SystemId,
    /// The id of the backup that its own was to follow.
    pub parent: Option<u64>,
    pub table: TableId,
    pub columns: Columns,
    pub layer: Layer,
}

/// Where a layer is to begin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum LayerStart {
    /// There, if the slice still knows every change since. Otherwise it is like `Earliest`.
    After(LayerEnd),
    /// It is a base with all the history.
    Earliest,
    /// It is a base with none.
    Snapshot,
}

/// The layer has no files yet.
pub fn next_layer(
    view: &TableView,
    slice: SliceId,
    start: LayerStart,
    snapshot: Timestamp,
) -> Result<(Layer, Versions), StorageError> {
    let layer = |after, is_base, versions: Versions| {
        let end = LayerEnd { at: snapshot, rows: versions.rows_after };
        let (has_removals, newest_change, files) = (false, Some(Timestamp(0)), Vec::new());
        (Layer { slice, after, end, is_base, has_removals, newest_change, files }, versions)
    };
    if let LayerStart::After(LayerEnd { at, rows }) = start
        && view.earliest().min(view.latest_commit()) <= at
        && let changes = view.versions(at, false)?
        && changes.rows_before == rows
    {
        return Ok(layer(at, false, changes));
    }
    let after = if let LayerStart::Snapshot = start { snapshot } else { view.earliest() };
    Ok(layer(after, true, view.versions(after, true)?))
}

impl NamedTable {
    pub(super) fn columns(&self) -> Columns {
        self.shape.columns.iter().map(|column| (column.id, column.column_type)).collect()
    }

    /// Describes a file of this table's versions, as if that were a table.
    pub(super) fn of_versions(&self, columns: &Columns) -> NamedTable {
        let names = columns.iter().map(|(id, _)| format!("column_{}", id.0));
        let saved = names.chain(["start", "end"].map(str::to_owned)).enumerate().collect();
        let stamps = [u32::MAX, u32::MAX - 1].map(|id| (ColumnId(id), ColumnType::Int64));
        let column = |&(id, column_type): &_| Column { id, column_type, missing: Value::Null };
        let columns = columns.iter().chain(&stamps).map(column).collect();
        let shape = Arc::new(TableShape { columns, ..TableShape::clone(&self.shape) });
        NamedTable { shape, saved, numerics: Vec::new(), ..self.clone() }
    }
}

impl Layer {
    /// The columns with which these versions are written.
    pub fn stamp(
        &mut self,
        shape: &TableShape,
        rows: &RecordBatch,
        lifetimes: &[Lifetime],
    ) -> Result<Vec<ArrayRef>, ArrowError> {
        let mut arrays = rows.columns().to_vec();
        let is_removal = |it: &Lifetime| it.start == Timestamp(0);
        if !self.is_base && lifetimes.iter().any(is_removal) {
            self.has_removals = true;
            let removals = BooleanArray::from(Vec::from_iter(lifetimes.iter().map(is_removal)));
            for position in (0..arrays.len()).filter(|it| !shape.key.contains(it)) {
                arrays[position] = nullif(&arrays[position], &removals)?;
            }
        }
        let last = |it: &Lifetime| if it.end == Versions::NEVER { it.start } else { it.end };
        self.newest_change = self.newest_change.max(lifetimes.iter().map(last).max());
        let starts = Int64Array::from_iter_values(lifetimes.iter().map(|it| it.start.0 as i64));
        let ends = Int64Array::from_iter_values(lifetimes.iter().map(|it| it.end.0 as i64));
        arrays.extend([Arc::new(starts) as ArrayRef, Arc::new(ends)]);
        Ok(arrays)
    }
}

/// Which of a file's versions a restore wants, and what it does with them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Selection {
    pub columns: Columns,
    /// If present, the table has the versions that had begun by then, and they are removals.
    pub held_at: Option<Timestamp>,
    pub at: Timestamp,
    /// The commits whose rows are left out. They only inserted, as did all after them.
    pub without: Vec<Timestamp>,
    /// `Delete` takes the removals, and `Insert` the other versions.
    pub action: BulkAction,
}

impl Selection {
    /// What a bulk writer of `shape` is to be given for these rows of the file.
    pub fn apply(&self, versions: &RecordBatch, shape: &TableShape) -> Result<RecordBatch> {
        let [starts, ends] = [0, 1].map(|nth| {
            let stamps = versions.column(self.columns.len() + nth).as_primitive::<Int64Type>();
            stamps.values().iter().map(|&stamp| Timestamp(stamp as u64))
        });
        let deletes = self.action == BulkAction::Delete;
        let is_wanted = |(start, end)| match self.held_at.filter(|&held| start <= held) {
            Some(held) => deletes && held < end && end <= self.at,
            None => !deletes && (start..end).contains(&self.at) && !self.without.contains(&start),
        };
        let wanted = BooleanArray::from(Vec::from_iter(starts.zip(ends).map(is_wanted)));
        let rows = filter_record_batch(versions, &wanted).map_err(SqlError::internal)?;
        let positions =
            if deletes { shape.key.clone() } else { Vec::from_iter(0..shape.columns.len()) };
        let array = |&position: &usize| {
            let Column { id, column_type, missing } = &shape.columns[position];
            match self.columns.iter().position(|stored| *stored == (*id, *column_type)) {
                Some(index) => Ok(rows.column(index).clone()),
                None => {
                    let first = UInt32Array::from_value(0, rows.num_rows());
                    let value = array_of(*column_type, [missing])?;
                    take(&value, &first, None).map_err(SqlError::internal)
                }
            }
        };
        let arrays = positions.iter().map(array).collect::<Result<_>>()?;
        RecordBatch::try_new(shape.schema_of(positions), arrays).map_err(SqlError::internal)
    }
}
