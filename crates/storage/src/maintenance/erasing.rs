//! The rewrites of `VACUUM FULL`, after which no part of a tablet stores a row that had been
//! deleted, or a column that had been dropped.
//!
//! Any rewrite drops the versions that both horizons have passed. So once they have, it is enough
//! to rewrite the parts that have replaced versions at that moment, unless other jobs do so first.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_rows::{ColumnId, TableId};

use super::Job;
use super::job::Kind;
use super::rewrite::Rewrite;
use crate::part::Part;
use crate::part_id::PartId;
use crate::slice::State;
use crate::{Change, SliceRows, StateSnapshot};

/// The columns that a table has had, and that no snapshot can read any more.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DroppedColumns {
    /// The ids from this one on may be those of new columns.
    pub below: u32,
    /// The ones below it that the table still has.
    pub except: BTreeSet<ColumnId>,
}

impl DroppedColumns {
    pub(super) fn include(&self, column: ColumnId) -> bool {
        column.0 < self.below && !self.except.contains(&column)
    }

    fn are_in(&self, part: &Part) -> bool {
        part.columns().iter().any(|column| self.include(column.id))
    }
}

/// Chooses those jobs for one tablet. They take turns with those of
/// [`Maintenance`](crate::Maintenance), and none of either may be under way when it is asked.
pub struct Erasure {
    table: TableId,
    dropped: DroppedColumns,
    /// The parts that are left, or `None` before the first job.
    due: Option<Vec<PartId>>,
}

impl Erasure {
    /// The slice's horizon, and the table's history horizon, must have passed the deletions.
    pub fn new(table: TableId, dropped: DroppedColumns) -> Erasure {
        Erasure { table, dropped, due: None }
    }

    /// A snapshot to pass to [`next_job`](Self::next_job). Writes then leave the open run alone.
    pub fn candidates(&self, rows: &SliceRows) -> StateSnapshot {
        let mut state = State { horizon: rows.horizon(), ..State::default() };
        if let Some(mut tablet) = rows.state.tablets.get(&self.table).cloned() {
            tablet.archive.horizon = tablet.archive.horizon.max(rows.state.expiry_of(self.table));
            let is_next = |run: &PartId| self.due.as_ref().and_then(|it| it.last()) == Some(run);
            *rows.closing_run.lock() = tablet.open_run.filter(is_next).map(|run| (self.table, run));
            state.tablets.insert(self.table, tablet);
        }
        StateSnapshot { store: rows.store.clone(), slice: rows.slice, state }
    }

    /// Call it without the slice's lock. A job that is discarded is given again.
    pub fn next_job(&mut self, rows: &StateSnapshot) -> Option<Job> {
        let tablet = rows.state.tablet(self.table)?;
        let is_first = self.due.is_none();
        let due = self.due.get_or_insert_default();
        while due.pop_if(|id| !tablet.parts.contains_key(id)).is_some() {}
        if due.is_empty() {
            // Other jobs keep the dropped columns, and so may have put them in new parts.
            let is_due = |(id, part): &(&PartId, &Arc<Part>)| {
                let uncommitted = tablet.entries_of(**id).map(|(_, it)| it.total.created.len());
                is_first && part.hidden.len() > uncommitted.sum() || self.dropped.are_in(part)
            };
            due.extend(tablet.parts.iter().filter(is_due).map(|(id, _)| *id));
        }
        let rewrite = Rewrite::new(rows, tablet, &[*due.last()?]).without(self.dropped.clone());
        Some(Job(Kind::Rewrite(rewrite)))
    }

    /// What is left to do after the jobs, if the table has not been written since a column's drop.
    pub fn last_change(&self, rows: &SliceRows) -> Option<Change> {
        let all = rows.tablet(self.table)?.shape.columns.iter().map(|column| column.id);
        let columns = Vec::from_iter(all.filter(|id| self.dropped.include(*id)));
        (!columns.is_empty()).then_some(Change::ForgetColumns { table: self.table, columns })
    }
}
