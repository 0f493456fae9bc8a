//! Dividing a hash join's left side by the slices of the table that it is joined to.
//!
//! One index of a million rows is far larger than a core's cache, and only one thread can build it.
//! But if the join's keys include the distribution key of the table on its right, then a row of one
//! slice can match only those left rows that would be stored in that slice too. So each slice gets
//! an index of its own. The thread that first reads the slice builds it, and finds it still cached.
//!
//! The premises are that every stored row is in the slice of its hash, and that the join gives no
//! left row alone. Left rows of slices that the task does not read can then be dropped.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use understudy_dispatch::{Shuffle, Skew, Sorter};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_kernels::Arrival;
use understudy_placement::{Hashing, SliceId};

use super::merging::arrival_of;
use crate::environment::provided;
use crate::physical::joins::pairing::{Pairing, is_stored_as_compared};
use crate::physical::reading::steps::stored_column;
use crate::physical::{Plan, RunningTask};

/// The index of fewer rows stays in the cache as it is.
const MIN_ROWS: usize = 48 << 10;

/// How the slice of a left row's matches follows from its keys.
pub(super) struct Placing {
    /// Which of the join's keys make the table's distribution key.
    keys: Vec<usize>,
    hashing: Hashing,
    arrival: Arrival,
    running: Arc<RunningTask>,
}

impl Placing {
    /// The right of these `sides` must be read as blocks.
    pub fn of(pairing: &Pairing, sides: &[Plan], context: &TaskContext) -> Option<Placing> {
        let running = provided::<RunningTask>(context).ok()?;
        if running.task.slices.len() < 2 || pairing.gives_any_alone(0) {
            return None;
        }
        let stored = Vec::from_iter(pairing.on.iter().map(|(ours, theirs)| {
            let column = theirs.downcast_ref::<Column>()?.index();
            let (scan, position) = stored_column(&sides[1], column)?;
            let stored = scan.table.columns[position].column_type;
            let is_alike = ours.data_type(&sides[0].schema()).is_ok_and(|it| it == stored.arrow());
            (is_alike && is_stored_as_compared(stored)).then_some((scan, position))
        }));
        let (scan, _) = stored.iter().flatten().next()?;
        let key =
            |&wanted: &usize| stored.iter().position(|it| it.is_some_and(|it| it.1 == wanted));
        let keys = scan.table.distribution.iter().map(key).collect::<Option<Vec<_>>>()?;
        let (hashing, arrival) = (Hashing::of(&scan.table), arrival_of(pairing, &sides[1]));
        (!keys.is_empty()).then_some(Placing { keys, hashing, arrival, running })
    }

    fn slices(&self) -> Vec<SliceId> {
        self.running.task.slices.iter().map(|(slice, _)| *slice).collect()
    }

    /// Its consumers are the task's slices, and then one for all others.
    fn sorter(&self, key_places: &[usize], width: usize) -> Sorter {
        let (layout, own) = (self.running.caller.node.council.map().layout.clone(), self.slices());
        let others = layout.slices().iter().map(|slice| (slice.first_bucket, own.len()));
        let mut ranges = Vec::from_iter(others);
        own.iter().enumerate().for_each(|(nth, slice)| ranges[slice.0 as usize].1 = nth);
        let keys = self.keys.iter().map(|&nth| key_places[nth]).collect();
        let shuffle = Shuffle { keys, hashing: self.hashing, ranges, width, skew: Skew::default() };
        Sorter::new(shuffle, layout, 0)
    }
}

/// The parts of each column of some rows.
pub(super) type Piece = Vec<Vec<ArrayRef>>;

/// Takes a left side's batches, and divides them once they have proved many.
pub(super) struct Divider<'k> {
    placing: Option<Placing>,
    /// Which columns of a batch are the join's keys.
    key_places: &'k [usize],
    width: usize,
    rows: usize,
    undivided: Vec<RecordBatch>,
    divided: Option<(Sorter, Vec<Piece>)>,
}

impl<'k> Divider<'k> {
    pub fn new(placing: Option<Placing>, key_places: &'k [usize], width: usize) -> Self {
        Divider { placing, key_places, width, rows: 0, undivided: Vec::new(), divided: None }
    }

    pub fn add(&mut self, batch: RecordBatch) -> Result<()> {
        self.rows += batch.num_rows();
        self.undivided.push(batch);
        let Some(placing) = self.placing.as_ref().filter(|_| self.rows >= scaled(MIN_ROWS)) else {
            return Ok(());
        };
        let (sorter, pieces) = self.divided.get_or_insert_with(|| {
            Shortcut::JoinBySlice.note();
            let pieces = vec![vec![Vec::new(); self.width]; placing.running.task.slices.len()];
            (placing.sorter(self.key_places, self.width), pieces)
        });
        for batch in self.undivided.drain(..) {
            let ((sorted, ends), mut start) = (sorter.sort(&batch)?, 0);
            for (piece, end) in pieces.iter_mut().zip(ends) {
                if start < end {
                    let columns = piece.iter_mut().zip(&sorted);
                    columns
                        .for_each(|(parts, column)| parts.push(column.slice(start, end - start)));
                }
                start = end;
            }
        }
        Ok(())
    }

    /// How right rows will come to each piece. An undivided one is passed by each slice in turn, so
    /// merging would go through it many times.
    pub fn arrival(&self) -> Arrival {
        let placing = self.placing.as_ref().filter(|_| self.divided.is_some());
        placing.map_or(Arrival::Unordered, |it| it.arrival)
    }

    /// The slices with a piece for each, or else one piece of all the rows.
    pub fn finish(self) -> (Option<Vec<SliceId>>, Vec<Piece>) {
        if let Some((_, pieces)) = self.divided {
            return (self.placing.map(|it| it.slices()), pieces);
        }
        let parts = |column| self.undivided.iter().map(|it| it.column(column).clone()).collect();
        (None, vec![(0..self.width).map(parts).collect()])
    }
}
