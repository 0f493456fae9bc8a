//! A pass: the worker brings one rollup's files up to date with all its copies of the table.
//!
//! So a fallback has its groups before it is read, and so has a segment that a flush, a compaction
//! or a catch-up has brought. Any rows will do, since a file says which it is of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use understudy_host::probe;
use understudy_rows::TableShape;
use understudy_storage::TableView;

use crate::rollup::Rollup;
use crate::stretch::{Segment, in_order, name_of, pieces, stored_rows, unseen_rows};

/// A file is written again once one of its rows in this many has been deleted. Each reader who
/// finds it out of the cache has to subtract those.
const ROWS_PER_DRIFT: u64 = 512;

/// The work that one rollup needs. It is [planned](Self::plan), and then done in short steps.
pub struct Pass {
    rollup: Arc<Rollup>,
    /// Then it only deletes.
    is_idle: bool,
    /// The stretches that had files before any view was opened. Later ones may be of segments that
    /// the views lack.
    filed: BTreeSet<u128>,
    segments: Vec<Segment>,
    /// Those that need files, each after its pieces.
    due: std::vec::IntoIter<Range<usize>>,
    /// The [bands](crate::Band) that readers have asked for, by their keys.
    bands: BTreeMap<u128, Vec<Segment>>,
}

impl Pass {
    pub(crate) fn new(rollup: Arc<Rollup>, is_idle: bool) -> Pass {
        let (filed, (segments, due)) = (rollup.stretches(), Default::default());
        let bands = std::mem::take(&mut rollup.bands.lock().due);
        Pass { rollup, is_idle, filed, segments, due, bands }
    }

    /// The table of which it needs views, unless the rollup cannot be computed.
    pub fn table(&self) -> Option<Arc<TableShape>> {
        Some(self.rollup.grouper().ok()?.table())
    }

    /// Takes a view of each copy, with whether its files may be read. Deletes what none of them
    /// needs, and gives how many segments they have.
    pub fn plan(&mut self, copies: &[(TableView, bool)]) -> usize {
        let mut due = Vec::new();
        for (view, is_readable) in copies {
            let (full, small) = in_order(Segment::all_of(view));
            let mut own = Vec::new();
            for stretch in [&full[..]].into_iter().chain(small.chunks(1)) {
                self.visit(stretch, self.segments.len(), &mut own);
                self.segments.extend_from_slice(stretch);
            }
            due.extend(own.into_iter().filter(|_| *is_readable));
        }
        std::mem::take(&mut self.filed).into_iter().for_each(|unused| self.rollup.forget(unused));
        let (demand, is_declared) =
            (self.rollup.demand.lock().clone(), self.rollup.definition.view.is_some());
        let is_wanted = |segment: &Segment| is_declared || demand.covers(segment);
        due.retain(|span| self.segments[span.clone()].iter().all(is_wanted));
        // Making the files costs about what scans of so many rows have, or would have.
        let wanted = self.segments.chunks(1).filter(|it| is_wanted(&it[0]));
        let is_repaid = demand.rows >= wanted.map(stored_rows).sum::<usize>().max(1) as u64;
        if !self.is_idle && (is_repaid || self.rollup.is_ordered.load(Relaxed)) {
            self.due = due.into_iter();
            self.rollup.has_had_pass.fetch_or(self.due.len() == 0, Relaxed);
        }
        self.segments.len()
    }

    fn visit(&mut self, stretch: &[Segment], start: usize, due: &mut Vec<Range<usize>>) {
        let mut next = start;
        for piece in pieces(stretch) {
            self.visit(piece, next, due);
            next += piece.len();
        }
        let (name, allowed) = (name_of(stretch), stored_rows(stretch) as u64 / ROWS_PER_DRIFT);
        self.filed.remove(&name);
        let drift = self.rollup.filed(name).map(|it| it.unseen.abs_diff(unseen_rows(stretch)));
        if !stretch.is_empty() && drift.is_none_or(|rows| rows > allowed) {
            due.push(start..start + stretch.len());
        }
    }

    /// Whether any step is left.
    pub fn has_steps(&self) -> bool {
        self.due.len() + self.bands.len() > 0
    }

    /// Makes one band or file. A file that cannot be made now is tried again by the next pass.
    pub fn step(&mut self) {
        if let Some((key, segments)) = self.bands.pop_first() {
            return self.rollup.make_band(key, segments);
        }
        match self.due.next().filter(|_| self.rollup.has_room()) {
            Some(span) => {
                if self.rollup.refresh(&self.segments[span]).is_ok() {
                    probe!("a rollup's file is made ahead of its readers");
                }
            }
            None => self.due = Default::default(),
        }
        self.rollup.has_had_pass.fetch_or(!self.has_steps(), Relaxed);
    }
}
