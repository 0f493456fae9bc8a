//! Preparing a write, before the slice's lock is taken.
//!
//! Whatever is slow and does not depend on the slice's state is done here: checking types, sorting
//! keys, finding keys that are given twice, and building segments.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_empty_array};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::Decimal128Type;
use serde::{Deserialize, Serialize};
use understudy_placement::{SliceId, Statement};
use understudy_rows::{ColumnType, Key, Row, TableShape, Value, ValueError};

use super::bounds::KeyBounds;
use super::search::Search;
use crate::change::paths;
use crate::column::{check_types, decoded_bytes, stored_value};
use crate::key::{self, Keys};
use crate::recent::SharedRow;
use crate::segment::{self, Segment, Unsorted};
use crate::settings::weight;
use crate::sorting::keys_in_order;
use crate::{Result, StorageError, Store};

/// A change to one row, which is identified by its primary key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Inserts the row, or replaces the one with its key.
    Put(Row),
    /// Deletes the row with this key, if there is one.
    Delete(Key),
}

/// What a bulk write does with the rows in its batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkAction {
    /// Inserts them. It fails with [`StorageError::DuplicateKey`] if a key exists or is given
    /// twice.
    Insert,
    /// Inserts or replaces. Of two rows with one key the later wins.
    Replace,
    /// Deletes the rows with these keys. The batches hold only the key columns, in the key's order.
    Delete,
}

/// A write to one table, from which [`SliceRows::plan`](crate::SliceRows::plan) makes a
/// [`Change`](crate::Change). Keep it until that has been applied, because it keeps its new files
/// in use.
pub struct Write {
    pub(super) shape: Arc<TableShape>,
    pub(super) search: Search,
    pub(super) content: Content,
}

pub(super) enum Content {
    Edits(Vec<KeyedEdit>),
    Bulk(Bulk),
}

pub(super) struct KeyedEdit {
    pub statement: Statement,
    /// An index into the search's keys.
    pub key: u32,
    pub after: After,
}

pub(super) enum After {
    Row(SharedRow),
    Deleted(Key),
}

pub(super) struct Bulk {
    pub statement: Statement,
    pub action: BulkAction,
    /// The key columns as they were given, so that an error can name a key.
    key_arrays: Vec<ArrayRef>,
    /// For each of the search's keys, its row in the arrays.
    pub by_key: Vec<u32>,
    /// The new versions are in `rows` if they are few, and in `segments` if they are many.
    pub rows: Vec<SharedRow>,
    pub segments: Vec<Arc<Segment>>,
    pub repeated: u64,
}

impl Write {
    /// A write of single rows, given in the order in which they were changed. It touches no file.
    pub fn edits(shape: Arc<TableShape>, edits: Vec<(Statement, Edit)>) -> Result<Write> {
        let (columns, mut keys) = (key::index_columns(&shape), Keys::default());
        for (_, edit) in &edits {
            match edit {
                Edit::Put(row) => {
                    check_types(row, shape.columns.iter().map(|column| column.column_type))?;
                    keys.push_values(columns.iter().map(|&position| &row[position]));
                }
                Edit::Delete(key) => {
                    check_types(
                        key,
                        shape.key.iter().map(|&position| shape.columns[position].column_type),
                    )?;
                    keys.push_values(
                        columns.iter().filter_map(|&position| shape.key_value(key, position)),
                    );
                }
            }
        }
        let (distinct, key_indexes) = keys.distinct();
        let table = &*shape;
        let bounds = KeyBounds::of_values(table, |position| {
            edits.iter().filter_map(move |(_, edit)| match edit {
                Edit::Put(row) => row.get(position),
                Edit::Delete(key) => table.key_value(key, position),
            })
        });
        let keyed = edits.into_iter().zip(key_indexes).map(|((statement, edit), key)| match edit {
            Edit::Put(row) => KeyedEdit { statement, key, after: After::Row(row.into()) },
            Edit::Delete(values) => KeyedEdit { statement, key, after: After::Deleted(values) },
        });
        Ok(Write {
            shape,
            search: Search::new(distinct, bounds),
            content: Content::Edits(keyed.collect()),
        })
    }

    /// A write of whole batches. It sorts the rows and, if they are many, writes them to segments
    /// that are not yet synced, so call it without the slice's lock.
    pub fn bulk(
        store: &Store,
        slice: SliceId,
        shape: Arc<TableShape>,
        statement: Statement,
        action: BulkAction,
        batches: &[RecordBatch],
    ) -> Result<Write> {
        let given = if action == BulkAction::Delete {
            shape.key.clone()
        } else {
            (0..shape.columns.len()).collect()
        };
        let arrays =
            join(batches, given.iter().map(|&position| shape.columns[position].column_type))?;
        let array_of = |position: &usize| {
            &arrays[given.iter().position(|given| given == position).expect("a key column")]
        };
        let key_arrays: Vec<ArrayRef> = shape.key.iter().map(array_of).cloned().collect();
        let index_arrays = Vec::from_iter(key::index_columns(&shape).iter().map(array_of));
        let (keys, sorted) = keys_in_order(&index_arrays);

        let (mut distinct, mut by_key) = (Keys::default(), Vec::with_capacity(keys.len()));
        for same in
            sorted.chunk_by(|&left, &right| keys.get(left as usize) == keys.get(right as usize))
        {
            let last = same[same.len() - 1];
            if same.len() > 1 && action == BulkAction::Insert {
                return Err(StorageError::DuplicateKey { key: values_at(&key_arrays, last) });
            }
            distinct.push(keys.get(last as usize));
            by_key.push(last);
        }

        let bytes = arrays.iter().map(|array| decoded_bytes(array)).sum();
        let (mut rows, mut segments) = (Vec::new(), Vec::new());
        match action {
            BulkAction::Delete => {}
            _ if weight(by_key.len(), bytes) < store.settings.bulk_rows => {
                rows = by_key.iter().map(|&row| values_at(&arrays, row)).collect();
            }
            _ => {
                let unsorted = Unsorted {
                    horizon: Default::default(),
                    shape: &shape,
                    arrays: &arrays,
                    keys: &keys,
                    by_key: &by_key,
                    stamps: &[],
                };
                segments = segment::build(store, slice, &unsorted)?.segments;
            }
        }
        let bounds = KeyBounds::of_arrays(&shape, |position| array_of(&position));
        let repeated = (keys.len() - by_key.len()) as u64;
        let bulk = Bulk { statement, action, key_arrays, by_key, rows, segments, repeated };
        Ok(Write { shape, search: Search::new(distinct, bounds), content: Content::Bulk(bulk) })
    }

    /// The files that must be synced on both copies before the change is logged.
    pub fn files(&self) -> Vec<String> {
        match &self.content {
            Content::Edits(_) => Vec::new(),
            Content::Bulk(bulk) => paths(&bulk.segments),
        }
    }

    /// Whether it changes the row with this key.
    pub fn has_key(&self, key: &Key) -> bool {
        let mut encoded = Keys::default();
        let columns = key::index_columns(&self.shape);
        encoded.push_values(
            columns.iter().filter_map(|&position| self.shape.key_value(key, position)),
        );
        self.search.keys.position(encoded.get(0)).is_some()
    }

    /// Reads from disk what the last attempt to plan it lacked. Call it without the slice's lock.
    pub fn fetch(&mut self) -> Result<()> {
        self.search.fetch()
    }

    pub(super) fn key_values(&self, key: u32) -> Key {
        match &self.content {
            Content::Bulk(bulk) => values_at(&bulk.key_arrays, bulk.by_key[key as usize]),
            Content::Edits(edits) => {
                match &edits.iter().find(|edit| edit.key == key).expect("an edit's key").after {
                    After::Row(row) => self.shape.key_of(row),
                    After::Deleted(key) => key.clone(),
                }
            }
        }
    }
}

fn values_at<Values: FromIterator<Value>>(arrays: &[ArrayRef], row: u32) -> Values {
    arrays.iter().map(|array| stored_value(array, row as usize)).collect()
}

/// The batches' columns, each as one array of its stored type.
fn join(
    batches: &[RecordBatch],
    types: impl ExactSizeIterator<Item = ColumnType>,
) -> Result<Vec<ArrayRef>> {
    if let Some(batch) = batches.iter().find(|batch| batch.num_columns() != types.len()) {
        return Err(
            ValueError::WrongWidth { found: batch.num_columns(), expected: types.len() }.into()
        );
    }
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let column = |(index, column_type): (usize, ColumnType)| {
        let stored = column_type.arrow();
        let pieces =
            batches.iter().map(|batch| cast_with_options(batch.column(index), &stored, &strictly));
        let pieces = pieces.collect::<std::result::Result<Vec<_>, _>>()?;
        if pieces.is_empty() {
            return Ok(new_empty_array(&stored));
        }
        let joined = concat(&pieces.iter().map(Arc::as_ref).collect::<Vec<_>>())?;
        // Readers rely on a value having only the digits that its type allows.
        if let Some(numerics) = joined.as_primitive_opt::<Decimal128Type>() {
            numerics.validate_decimal_precision(numerics.precision())?;
        }
        Ok(joined)
    };
    types.enumerate().map(column).collect()
}
