//! Deleting by the segment, as when a table's oldest month is expired.
//!
//! If a segment's zone maps show that all its rows pass a filter, they can be deleted without a
//! look at the file: no row is read, and no key is searched for. The change is an ordinary one,
//! which journals the rows' positions. So commits, rollbacks, readers and compaction know no
//! difference.
//!
//! This is only ever a first step. It may leave any segment alone, and the caller then deletes
//! whatever still passes the filter by its key.

use std::collections::BTreeSet;
use std::sync::Arc;

use roaring::RoaringBitmap;
use understudy_host::miniature::Shortcut;
use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::{Condition, Filter, TableShape};

use super::Planned;
use super::plan::WriteBuilder;
use crate::segment::Segment;
use crate::slice::check_horizon;
use crate::zone_map::Passing;
use crate::{Result, SliceRows};

impl SliceRows {
    /// Plans to delete, on behalf of a transaction's statement, the current rows of the segments
    /// that lie wholly within `filter`. It passes over a segment that has changed since `snapshot`,
    /// that another transaction is changing, or that has a row in escrow.
    pub fn plan_segment_deletes(
        &self,
        shape: &Arc<TableShape>,
        filter: &Filter,
        (transaction, statement): (TransactionId, Statement),
        snapshot: Timestamp,
    ) -> Result<Planned> {
        check_horizon(snapshot, self.horizon())?;
        let tablet = self.tablet(shape.id);
        let (mut builder, mut affected) = (WriteBuilder::new(tablet, 0), 0);
        if let Some(tablet) = tablet {
            let in_escrow = tablet.escrow.rows.values().map(|row| row.address.0);
            let in_escrow = BTreeSet::from_iter(in_escrow);
            for (&id, part) in tablet.parts.iter() {
                if !part.segment().is_some_and(|segment| segment.lies_within(shape, filter))
                    || part.has_stamps_after(snapshot)
                    || part.history.commits.outline_after(snapshot).len > 0
                    || tablet.entries_of(id).any(|(writer, _)| writer != transaction)
                    || in_escrow.contains(&id)
                {
                    continue;
                }
                let mut hidden = RoaringBitmap::clone(&part.hidden);
                tablet.entries_of(id).for_each(|(_, own)| own.total.redo(&mut hidden));
                let mut current = RoaringBitmap::new();
                current.insert_range(0..part.rows());
                current -= hidden;
                current.optimize();
                if !current.is_empty() {
                    understudy_host::probe!("storage: a segment is deleted whole");
                    Shortcut::WholeSegmentDeleted.note();
                    affected += current.len();
                    builder.effect(id, statement).replaced = current;
                }
            }
        }
        let change = builder.into_change(shape.clone(), transaction);
        Ok(Planned { change, affected, repeated: 0, absent: 0 })
    }
}

impl Segment {
    /// Whether every version that it stores is known to pass.
    fn lies_within(&self, shape: &TableShape, filter: &Filter) -> bool {
        filter.conditions.iter().all(|Condition { column, test }| {
            let Some(position) = shape.position_of(*column) else { return false };
            match self.zone_map_of(&shape.columns[position]) {
                Some(zone_map) => zone_map.passing(test) == Passing::All,
                None => test.passes(&shape.columns[position].missing),
            }
        })
    }
}
