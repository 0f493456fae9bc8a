//! A copy of a slice's whole state at one moment, for checkpoints, for catch-up and for comparing
//! copies.
//!
//! It holds the recent rows and the undo journals by value, and the segments by name.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{Filter, TableId, TableShape};
use xxhash_rust::xxh3::xxh3_64;

use crate::column::stored_value;
use crate::slice::State;
use crate::{Result, SliceRows, Store, TableView, key};

/// The state of a [`SliceRows`] at one point in its log, uncommitted changes included. It shares
/// its memory with the slice, so it is cheap to take under the lock. Encode it after releasing the
/// lock.
#[derive(Clone)]
pub struct StateSnapshot {
    pub(crate) store: Arc<Store>,
    pub(crate) slice: SliceId,
    pub(crate) state: State,
}

/// A checksum of a table's rows. It is equal for equal rows, however they are divided among parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The number of rows.
    pub rows: u64,
    /// The sum of their hashes.
    pub hash: u64,
}

impl SliceRows {
    /// Captures the current state. Its files stay in use for as long as the result lives.
    pub fn snapshot(&self) -> StateSnapshot {
        StateSnapshot { store: self.store.clone(), slice: self.slice, state: self.state.clone() }
    }

    /// The inverse of [`StateSnapshot::encode`]. Reads no segment.
    pub fn restore(store: Arc<Store>, slice: SliceId, encoded: &Encoded) -> Result<SliceRows> {
        Ok(SliceRows::from_state(store, slice, encoded.decode()?))
    }
}

impl StateSnapshot {
    /// The bytes from which [`SliceRows::restore`] rebuilds the state, given the same
    /// [`files`](Self::files).
    pub fn encode(&self) -> Encoded {
        Encoded::of(&self.state)
    }

    /// Appends those bytes to others, which saves copying them.
    pub fn encode_after(&self, others: Encoded) -> Encoded {
        others.followed_by(&self.state)
    }

    /// How many segments and runs it has.
    pub fn parts(&self) -> usize {
        self.state.tablets.values().map(|tablet| tablet.parts.len()).sum()
    }

    /// The paths of the files that must be kept, or sent, with the encoded state.
    pub fn files(&self) -> Vec<String> {
        self.state.files()
    }

    /// The digest of each table at the snapshot `at`. It reads every row. Tables that have no rows
    /// are left out.
    pub fn digests(&self, at: Timestamp) -> Result<BTreeMap<TableId, Digest>> {
        let mut digests = BTreeMap::<_, Digest>::new();
        for (table, tablet) in &self.state.tablets {
            let shape = Arc::new(tablet.widest_shape());
            let mut view = TableView::committed(&self.store, &self.state, shape.clone(), at)?;
            view.add_amounts(&[Filter::default()])?;
            for batch in view.scan(&Vec::from_iter(0..shape.columns.len()), &Filter::default()) {
                digests.entry(*table).or_default().add(&shape, &batch?);
            }
        }
        Ok(digests)
    }
}

impl Digest {
    /// Sums make the order of rows and of columns irrelevant. A column's missing value is left out,
    /// because whether it is stored depends on what has been compacted with what.
    fn add(&mut self, shape: &TableShape, batch: &RecordBatch) {
        let (mut row_hashes, mut bytes) = (vec![0_u64; batch.num_rows()], Vec::new());
        for (column, array) in shape.columns.iter().zip(batch.columns()) {
            if column.missing.is_null() && array.null_count() == array.len() {
                continue;
            }
            for (row, hash) in row_hashes.iter_mut().enumerate() {
                let value = stored_value(array, row);
                if value != column.missing {
                    bytes.clear();
                    bytes.extend(column.id.0.to_le_bytes());
                    key::encode(&value, &mut bytes);
                    *hash = hash.wrapping_add(xxh3_64(&bytes));
                }
            }
        }
        self.rows += row_hashes.len() as u64;
        self.hash = row_hashes
            .iter()
            .fold(self.hash, |sum, hash| sum.wrapping_add(xxh3_64(&hash.to_le_bytes())));
    }
}

#[cfg(test)]
mod tests {
    use understudy_rows::{Column, ColumnId, ColumnType, Value};

    use super::*;
    use crate::part::{Body, Part};
    use crate::part_id::PartId;
    use crate::tablet::Tablet;

    fn is_refused(spoil: fn(&mut Tablet)) -> bool {
        let column =
            |id| Column { id: ColumnId(id), column_type: ColumnType::Int32, missing: Value::Null };
        let (id, columns) = (TableId(1), vec![column(0), column(1)]);
        let shape = TableShape {
            id,
            columns,
            key: vec![0],
            distribution: vec![0],
            spread: None,
            as_of: None,
            order: vec![1],
        };
        let mut tablet = Tablet { next_part: PartId(1), ..Tablet::new(Arc::new(shape)) };
        tablet.parts.add(PartId(0), Arc::new(Part::new(Body::Recent(Default::default()))));
        spoil(&mut tablet);
        let state = State { tablets: [(id, Box::new(tablet))].into(), ..State::default() };
        postcard::from_bytes::<State>(&postcard::to_stdvec(&state).unwrap()).is_err()
    }

    /// The fuzzer found the first of these cases. It is built in code, because a file of its bytes
    /// would stop testing anything as soon as the format changed.
    #[test]
    fn a_state_that_names_what_it_lacks_is_not_decoded() {
        assert!(!is_refused(|_| {}));
        assert!(is_refused(|tablet| Arc::make_mut(&mut tablet.shape).key.push(157)));
        assert!(is_refused(|tablet| Arc::make_mut(&mut tablet.shape).key.clear()));
        assert!(is_refused(|tablet| Arc::make_mut(&mut tablet.shape).order.push(2)));
        assert!(is_refused(|tablet| Arc::make_mut(&mut tablet.shape).distribution.push(1)));
        assert!(is_refused(|tablet| tablet.open_run = Some(PartId(1))));
        assert!(is_refused(|tablet| tablet.next_part = PartId(0)));
        assert!(is_refused(|tablet| {
            Arc::make_mut(&mut tablet.parts.change(PartId(0)).hidden).insert(0);
        }));
    }
}
