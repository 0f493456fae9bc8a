//! What a tablet keeps behind the horizon, for `FOR SYSTEM_TIME AS OF`.
//!
//! Holding the horizon back would keep every old version among the current ones, where each scan
//! and each search for a key would meet it. So there are two horizons. Parts are flushed, cleaned
//! and dropped by the first, as if no history were kept. What they give up stays in the *archive*
//! until the *history horizon* passes it, and only a read `AS OF` an earlier time looks there.
//!
//! | what passes the horizon | where it goes |
//! | --- | --- |
//! | a commit in a part's history | the part's [retired](crate::retired) commits, until the part is rewritten |
//! | a replaced version, when its part is rewritten | a segment of the archive, with its stamps |
//! | a segment whose versions have all been replaced | the archive, whole and without a copy |
//! | a [late addition](crate::escrow) | a list, which rewrites move into files |
//!
//! An archived part is an ordinary [`Part`] that hides all its versions, so the usual rule of
//! visibility finds those that a snapshot sees. Small ones are merged, and each is dropped whole.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray, Int64Array};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{Column, ColumnId, ColumnType, TableId, TableShape, Value};

use crate::escrow::LateAddition;
use crate::key::Keys;
use crate::part::Part;
use crate::part_id::PartId;
use crate::segment::{self, Segment, Stamps, Unsorted};
use crate::{Result, Store};

/// A late addition, and the timestamp at which it was folded.
pub(crate) type Late = (Timestamp, Arc<LateAddition>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Archive {
    /// The history horizon. Nothing is kept that only earlier snapshots could see. It lags behind
    /// the slice's while the tablet is [at rest](crate::agenda).
    pub horizon: Timestamp,
    pub parts: Vector<(PartId, Arc<Part>)>,
    /// No part of the tablet has a retired commit that is older than this.
    pub oldest_retired: Option<Timestamp>,
    pub late: Vector<Late>,
    /// How many late additions have left the front of that list.
    pub late_removed: u64,
    pub late_files: Vector<Arc<Segment>>,
}

impl Archive {
    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.parts.iter().filter_map(|(_, part)| part.segment()).chain(&self.late_files)
    }

    /// Each file, after the history horizon at which it can be dropped.
    pub fn files(&self) -> impl Iterator<Item = (Timestamp, &Arc<Segment>)> {
        let parts =
            self.parts.iter().filter_map(|(_, it)| Some((it.newest_change(), it.segment()?)));
        parts.chain(self.late_files.iter().map(|file| (file.newest_stamp, file)))
    }

    /// The next history horizon at which anything of the tablet's expires.
    pub fn next_expiry(&self) -> Option<Timestamp> {
        let in_memory = self.late.front().map(|(at, _)| *at).into_iter().chain(self.oldest_retired);
        let oldest = self.files().map(|(until, _)| until).chain(in_memory).min()?;
        Some(oldest.max(Timestamp(self.horizon.0.saturating_add(1))))
    }

    /// Advances the history horizon, and gives the segments that are dropped.
    pub fn expire(&mut self, horizon: Timestamp) -> Vec<Arc<Segment>> {
        self.horizon = horizon;
        while self.late.front().is_some_and(|(folded_at, _)| *folded_at <= horizon) {
            self.forget_late(self.late_removed + 1);
        }
        if self.files().all(|(until, _)| until > horizon) {
            return Vec::new();
        }
        let (kept, old): (Vector<_>, Vector<_>) = (std::mem::take(&mut self.parts).into_iter())
            .partition(|(_, part)| part.newest_change() > horizon);
        let (late_files, old_files): (Vector<_>, Vector<_>) =
            (self.late_files.iter().cloned()).partition(|file| file.newest_stamp > horizon);
        (self.parts, self.late_files) = (kept, late_files);
        old.iter().filter_map(|(_, part)| part.segment().cloned()).chain(old_files).collect()
    }

    /// Takes out a part that has been merged into another.
    pub fn remove(&mut self, id: PartId) -> (PartId, Arc<Part>) {
        let index = self.parts.iter().rposition(|(other, _)| *other == id);
        self.parts.remove(index.expect("a merge finishes only if its inputs are there"))
    }

    /// Takes late additions off the list, until so many have left it in all.
    pub fn forget_late(&mut self, upto: u64) {
        while self.late_removed < upto && self.late.pop_front().is_some() {
            self.late_removed += 1;
        }
    }

    /// Whether a snapshot may need some of its late additions.
    pub fn has_late_after(&self, snapshot: Timestamp) -> bool {
        !self.late.is_empty() || self.late_files.iter().any(|file| file.newest_stamp > snapshot)
    }
}

/// A number, and an encoded [`LateAddition`]. Its stamps say which snapshots must add it.
pub(crate) fn late_shape() -> TableShape {
    let column = |id, column_type| Column { id: ColumnId(id), column_type, missing: Value::Null };
    TableShape {
        id: TableId(0),
        columns: vec![column(0, ColumnType::Int64), column(1, ColumnType::Bytes)],
        key: vec![0],
        distribution: vec![0],
        spread: None,
        order: vec![0],
        as_of: None,
    }
}

/// Writes files for [`Archive::late_files`].
pub(crate) fn write_late(
    store: &Store,
    slice: SliceId,
    late: &Vector<Late>,
) -> Result<Vec<Arc<Segment>>> {
    let encode = |(_, late): &Late| Encoded::of(&**late).bytes().to_vec();
    let arrays: [ArrayRef; 2] = [
        Arc::new(Int64Array::from_iter_values(0..late.len() as i64)),
        Arc::new(BinaryViewArray::from_iter_values(late.iter().map(encode))),
    ];
    let stamps = |(at, late): &Late| Stamps { created: late.committed_at, replaced: *at };
    let rows = Unsorted {
        shape: &late_shape(),
        arrays: &arrays,
        keys: &Keys::of_columns(&arrays[..1], late.len()),
        by_key: &Vec::from_iter(0..late.len() as u32),
        stamps: &Vec::from_iter(late.iter().map(stamps)),
        horizon: Timestamp(u64::MAX),
    };
    Ok(segment::build(store, slice, &rows)?.segments)
}
