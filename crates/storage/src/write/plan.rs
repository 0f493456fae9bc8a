//! From a request to write to a [`Change`].
//!
//! Whatever is slow happens first, off the lock: checking types, sorting keys, building segments. Planning
//! then finds the before-images, and refuses to replace one that the writer has no right to. It changes
//! nothing, so a write that is refused leaves no trace but its unlogged files.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_empty_array};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::Decimal128Type;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use understudy_placement::{SliceId, Statement, Timestamp, TransactionId};
use understudy_rows::{ColumnType, Key, Row, TableShape, Value, ValueError};

use super::Attempt;
use super::search::{Findings, Search};
use crate::change::paths;
use crate::column::{decoded_bytes, stored_value};
use crate::journal::Effect;
use crate::key::{self, Keys};
use crate::part::PartId;
use crate::recent::SharedRow;
use crate::segment::{self, Segment, Unsorted};
use crate::settings::weight;
use crate::slice::check_horizon;
use crate::tablet::Tablet;
use crate::{Change, Result, SliceRows, StorageError, Store, Written};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Inserts the row, or replaces the one with its key.
    Put(Row),
    /// Deletes the row with this key, if there is one.
    Delete(Key),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkAction {
    /// Fails with [`StorageError::DuplicateKey`] if a key exists or is given twice.
    Insert,
    /// Inserts or replaces. Of two rows with one key the later wins.
    Replace,
    /// The batches hold only the key columns, in the key's order.
    Delete,
}

/// A write to one table on its way to becoming a [`Change`]. Keep it until that is applied.
pub struct Write {
    shape: Arc<TableShape>,
    search: Search,
    content: Content,
}

enum Content {
    Edits(Vec<KeyedEdit>),
    Bulk(Bulk),
}

struct KeyedEdit {
    statement: Statement,
    /// An index into the search's keys.
    key: u32,
    after: After,
}

enum After {
    Row(SharedRow),
    Deleted(Key),
}

struct Bulk {
    statement: Statement,
    action: BulkAction,
    /// The key columns as given, and the row of each of the search's keys, to name one in an error.
    key_arrays: Vec<ArrayRef>,
    by_key: Vec<u32>,
    /// The new versions are one or the other, as they are few or many.
    rows: Vec<SharedRow>,
    segments: Vec<Arc<Segment>>,
    repeated: u64,
}

#[derive(Debug)]
pub struct Planned {
    /// Apply it before releasing the lock, and before planning another write to the same table.
    pub change: Change,
    /// For a bulk write, the rows inserted, replaced or deleted, each key counted once a statement.
    pub affected: u64,
    /// The rows of a bulk `Replace` whose key the same statement had already written.
    pub repeated: u64,
}

impl Write {
    /// Edits in the order in which they were made. Cheap.
    pub fn edits(shape: Arc<TableShape>, edits: Vec<(Statement, Edit)>) -> Result<Write> {
        let (columns, mut keys) = (key::index_columns(&shape), Keys::default());
        for (_, edit) in &edits {
            match edit {
                Edit::Put(row) => {
                    check(row, shape.columns.iter().map(|column| column.column_type))?;
                    keys.push_values(columns.iter().map(|&position| &row[position]));
                }
                Edit::Delete(key) => {
                    check(key, shape.key.iter().map(|&position| shape.columns[position].column_type))?;
                    keys.push_values(columns.iter().filter_map(|&position| shape.key_value(key, position)));
                }
            }
        }
        let (distinct, places) = keys.distinct();
        let keyed = edits.into_iter().zip(places).map(|((statement, edit), key)| match edit {
            Edit::Put(row) => KeyedEdit { statement, key, after: After::Row(row.into()) },
            Edit::Delete(values) => KeyedEdit { statement, key, after: After::Deleted(values) },
        });
        Ok(Write { shape, search: Search::new(distinct), content: Content::Edits(keyed.collect()) })
    }

    /// Sorts the rows and, if they are many, writes them to segments (unsynced). Slow.
    pub fn bulk(
        store: &Store,
        slice: SliceId,
        shape: Arc<TableShape>,
        statement: Statement,
        action: BulkAction,
        batches: &[RecordBatch],
    ) -> Result<Write> {
        let given =
            if action == BulkAction::Delete { shape.key.clone() } else { (0..shape.columns.len()).collect() };
        let arrays = join(batches, given.iter().map(|&position| shape.columns[position].column_type))?;
        let array_of = |position: &usize| {
            &arrays[given.iter().position(|given| given == position).expect("a key column")]
        };
        let key_arrays: Vec<ArrayRef> = shape.key.iter().map(array_of).cloned().collect();
        let keys = Keys::of_columns(key::index_columns(&shape).iter().map(array_of), arrays[0].len());

        let (mut distinct, mut by_key) = (Keys::default(), Vec::with_capacity(keys.len()));
        let sorted = keys.sort(0..keys.len() as u32);
        for same in sorted.chunk_by(|&left, &right| keys.get(left as usize) == keys.get(right as usize)) {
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
                let unsorted =
                    Unsorted { shape: &shape, arrays: &arrays, keys: &keys, by_key: &by_key, stamps: &[] };
                segments = segment::build(store, slice, &unsorted)?.segments;
            }
        }
        let repeated = if action == BulkAction::Replace { (keys.len() - by_key.len()) as u64 } else { 0 };
        let bulk = Bulk { statement, action, key_arrays, by_key, rows, segments, repeated };
        Ok(Write { shape, search: Search::new(distinct), content: Content::Bulk(bulk) })
    }

    /// The files that must be synced on both copies before the change is logged.
    pub fn files(&self) -> Vec<String> {
        match &self.content {
            Content::Edits(_) => Vec::new(),
            Content::Bulk(bulk) => paths(&bulk.segments),
        }
    }

    pub fn fetch(&mut self) -> Result<()> {
        self.search.fetch()
    }

    fn refuse_conflicts(&self, findings: &Findings) -> Result<()> {
        let inserting = matches!(self.content, Content::Bulk(Bulk { action: BulkAction::Insert, .. }));
        if let Some(&(key, by)) = findings.pending.first() {
            Err(StorageError::Pending { key: self.key_values(key), by })
        } else if let Some((_, hit)) = findings.current.first().filter(|_| inserting) {
            Err(StorageError::DuplicateKey { key: self.key_values(hit.key) })
        } else if let Some(&(key, at)) = findings.changed.iter().max_by_key(|(_, at)| at) {
            Err(StorageError::ChangedSince { key: self.key_values(key), at })
        } else {
            Ok(())
        }
    }

    fn key_values(&self, key: u32) -> Key {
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

impl SliceRows {
    /// Fails with [`StorageError::Pending`] if another transaction has an unresolved change to one of the
    /// keys, and with [`StorageError::ChangedSince`] if one was changed after `unchanged_since`. A failed
    /// write can be planned again.
    pub fn plan(
        &self,
        write: &mut Write,
        transaction: TransactionId,
        unchanged_since: Option<Timestamp>,
    ) -> Result<Attempt<Planned>> {
        let snapshot = unchanged_since.unwrap_or(Timestamp(u64::MAX));
        check_horizon(snapshot, self.horizon())?;
        let Some(findings) = write.search.attempt(self, write.shape.id, transaction, snapshot) else {
            return Ok(Attempt::Cold);
        };
        write.refuse_conflicts(&findings)?;

        let tablet = self.tablet(write.shape.id);
        let mut draft = Draft::new(tablet, self.store.settings.flush_rows);
        let (affected, repeated) = match &write.content {
            Content::Edits(edits) => {
                draft.edit(edits, write.search.keys.len(), &findings);
                (edits.len() as u64, 0)
            }
            Content::Bulk(bulk) => {
                draft.bulk(bulk, &findings);
                bulk.counts(&findings, tablet.map_or(0, |tablet| draft.rewritten(tablet, transaction)))
            }
        };
        Ok(Attempt::Ready(Planned {
            change: draft.into_change(write.shape.clone(), transaction),
            affected,
            repeated,
        }))
    }
}

impl Bulk {
    /// The rows affected and repeated, given how many of the before-images this same statement created.
    fn counts(&self, findings: &Findings, rewritten: u64) -> (u64, u64) {
        match self.action {
            BulkAction::Delete => (findings.current.len() as u64, 0),
            _ => (self.by_key.len() as u64 - rewritten, self.repeated + rewritten),
        }
    }
}

/// A [`Written`] in the making.
struct Draft {
    next_part: PartId,
    /// The run that takes new rows, and the position of the first.
    run: (PartId, u32),
    rows: Vec<SharedRow>,
    segments: Vec<(PartId, Arc<Segment>)>,
    entries: BTreeMap<(PartId, Statement), Effect>,
}

impl Draft {
    fn new(tablet: Option<&Tablet>, flush_rows: usize) -> Draft {
        let next_part = tablet.map_or(PartId(0), |tablet| tablet.next_part);
        let open = tablet.and_then(|tablet| tablet.open_run.map(|id| (id, &tablet.parts[&id])));
        let run = open
            .filter(|(_, run)| run.weight() < flush_rows)
            .map_or((next_part, 0), |(id, run)| (id, run.rows()));
        Draft { next_part, run, rows: Vec::new(), segments: Vec::new(), entries: BTreeMap::new() }
    }

    fn edit(&mut self, edits: &[KeyedEdit], keys: usize, findings: &Findings) {
        let mut addresses = vec![None; keys];
        for (id, hit) in &findings.current {
            addresses[hit.key as usize] = Some((*id, hit.position));
        }
        for KeyedEdit { statement, key, after } in edits {
            if let Some((id, position)) = addresses[*key as usize].take() {
                self.effect(id, *statement).replaced.insert(position);
            }
            if let After::Row(row) = after {
                addresses[*key as usize] = Some(self.append(*statement, row));
            }
        }
    }

    fn bulk(&mut self, bulk: &Bulk, findings: &Findings) {
        for in_part in findings.current.chunk_by(|(left, _), (right, _)| left == right) {
            let positions = RoaringBitmap::from_sorted_iter(in_part.iter().map(|(_, hit)| hit.position));
            self.effect(in_part[0].0, bulk.statement).replaced = positions.expect("findings are in order");
        }
        for row in &bulk.rows {
            self.append(bulk.statement, row);
        }
        for (number, segment) in (self.next_part.0..).zip(&bulk.segments) {
            self.effect(PartId(number), bulk.statement).created.insert_range(0..segment.rows);
            self.segments.push((PartId(number), segment.clone()));
        }
    }

    fn append(&mut self, statement: Statement, row: &SharedRow) -> (PartId, u32) {
        let (run, position) = (self.run.0, self.run.1 + self.rows.len() as u32);
        self.rows.push(row.clone());
        self.effect(run, statement).created.insert(position);
        (run, position)
    }

    fn effect(&mut self, part: PartId, statement: Statement) -> &mut Effect {
        self.entries.entry((part, statement)).or_default()
    }

    /// How many of its before-images were created by an earlier write of the same statement.
    fn rewritten(&self, tablet: &Tablet, transaction: TransactionId) -> u64 {
        let count = |((id, statement), effect): (&(PartId, Statement), &Effect)| {
            let earlier = tablet.journals.get(&transaction)?.parts.get(id)?.by_statement.get(statement)?;
            Some(earlier.created.intersection_len(&effect.replaced))
        };
        self.entries.iter().filter_map(count).sum()
    }

    fn into_change(self, shape: Arc<TableShape>, transaction: TransactionId) -> Change {
        let recent = (!self.rows.is_empty()).then_some((self.run.0, self.rows));
        let entries =
            self.entries.into_iter().map(|((id, statement), effect)| (id, statement, effect)).collect();
        Change::Write(Box::new(Written { shape, transaction, recent, segments: self.segments, entries }))
    }
}

fn values_at<Values: FromIterator<Value>>(arrays: &[ArrayRef], row: u32) -> Values {
    arrays.iter().map(|array| stored_value(array, row as usize)).collect()
}

/// The batches' columns, each as one array of its stored type.
fn join(batches: &[RecordBatch], types: impl ExactSizeIterator<Item = ColumnType>) -> Result<Vec<ArrayRef>> {
    if let Some(batch) = batches.iter().find(|batch| batch.num_columns() != types.len()) {
        return Err(ValueError::WrongWidth { found: batch.num_columns(), expected: types.len() }.into());
    }
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let column = |(index, column_type): (usize, ColumnType)| {
        let stored = column_type.arrow();
        let pieces = batches.iter().map(|batch| cast_with_options(batch.column(index), &stored, &strictly));
        let pieces = pieces.collect::<std::result::Result<Vec<_>, _>>()?;
        if pieces.is_empty() {
            return Ok(new_empty_array(&stored));
        }
        let joined = concat(&pieces.iter().map(Arc::as_ref).collect::<Vec<_>>())?;
        // A segment keeps only the digits that the type allows.
        if let Some(numerics) = joined.as_primitive_opt::<Decimal128Type>() {
            numerics.validate_decimal_precision(numerics.precision())?;
        }
        Ok(joined)
    };
    types.enumerate().map(column).collect()
}

/// Applying a change cannot fail, so a value that an array could not hold is refused here.
fn check(values: &[Value], types: impl ExactSizeIterator<Item = ColumnType>) -> Result<()> {
    use ColumnType::*;
    if values.len() != types.len() {
        return Err(ValueError::WrongWidth { found: values.len(), expected: types.len() }.into());
    }
    let fits = |value: &Value, column_type: ColumnType| match (value, column_type) {
        (Value::Integer(integer), Int16) => i16::try_from(*integer).is_ok(),
        (Value::Integer(integer), Int32 | Date) => i32::try_from(*integer).is_ok(),
        (Value::Numeric(unscaled), Numeric { precision, .. }) => {
            10_u128.checked_pow(precision.into()).is_none_or(|limit| unscaled.unsigned_abs() < limit)
        }
        (Value::Null, _)
        | (Value::Integer(_), Int64 | Time | Timestamp | TimestampTz)
        | (Value::Boolean(_), Boolean)
        | (Value::Float(_), Float32 | Float64)
        | (Value::Text(_), Text)
        | (Value::Bytes(_), Bytes)
        | (Value::Interval(_), Interval) => true,
        _ => false,
    };
    match values.iter().zip(types).find(|(value, column_type)| !fits(value, *column_type)) {
        Some((value, column_type)) => Err(ValueError::WrongType { value: value.clone(), column_type }.into()),
        None => Ok(()),
    }
}
