//! A table as one reader sees it.
//!
//! A part's hidden versions are those of the newest committed state. A view undoes the commits after its
//! snapshot, then redoes those that it has learned of but that are not yet resolved here, then its own
//! transaction's earlier statements. Nobody else's unresolved changes need any work: they are hidden already.

use std::ops::Bound;
use std::sync::Arc;

use roaring::RoaringBitmap;
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{Column, ColumnId, Filter, Row, TableShape, Test, Value, rows_of};

use super::{Scan, ScanPlan, Visible};
use crate::file::FileId;
use crate::journal::{Effect, UndoJournal, common};
use crate::part::Part;
use crate::part_id::PartId;
use crate::parts::Parts;
use crate::segment::{CREATED, REPLACED};
use crate::slice::{State, check_horizon};
use crate::{Result, SliceRows, Store};

/// Immutable, cheap to clone, and used off the lock.
#[derive(Clone)]
pub struct TableView {
    reader: Arc<Reader>,
    parts: Parts,
    horizon: Timestamp,
    latest_resolved: Timestamp,
    watched: Vec<(TransactionId, Arc<UndoJournal>)>,
}

/// What decides visibility in every part.
#[derive(Clone)]
struct Reader {
    store: Arc<Store>,
    shape: Arc<TableShape>,
    snapshot: Timestamp,
    own: Option<(Arc<UndoJournal>, Statement)>,
    /// Committed by the snapshot, though unresolved here. In the order of their commits.
    learned: Vec<(Timestamp, Arc<UndoJournal>)>,
}

/// One segment, or one run of recent rows, as a view sees it.
#[derive(Clone)]
pub struct PartView {
    reader: Arc<Reader>,
    id: PartId,
    part: Arc<Part>,
}

/// A file, and the set of commits that have been applied to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartIdentity(FileId, u64);

impl SliceRows {
    /// The table at `snapshot`, with the changes of `own` transaction's statements before the given one.
    /// Other unresolved transactions are invisible; those that `watch` picks (the prepared ones) can be asked
    /// about and learned of.
    pub fn view(
        &self,
        shape: Arc<TableShape>,
        snapshot: Timestamp,
        own: Option<(TransactionId, Statement)>,
        watch: impl Fn(TransactionId) -> bool,
    ) -> Result<TableView> {
        let journals = self.tablet(shape.id).into_iter().flat_map(|tablet| &tablet.journals);
        let mut view = TableView::committed(&self.store, &self.state, shape, snapshot)?;
        for (&transaction, journal) in journals {
            match own {
                Some((own, statement)) if own == transaction => {
                    Arc::make_mut(&mut view.reader).own = Some((journal.clone(), statement));
                }
                _ if watch(transaction) => view.watched.push((transaction, journal.clone())),
                _ => {}
            }
        }
        Ok(view)
    }
}

impl TableView {
    pub(crate) fn committed(
        store: &Arc<Store>,
        state: &State,
        shape: Arc<TableShape>,
        snapshot: Timestamp,
    ) -> Result<TableView> {
        check_horizon(snapshot, state.horizon)?;
        let tablet = state.tablets.get(&shape.id);
        let parts = tablet.map(|tablet| tablet.parts.clone()).unwrap_or_default();
        let latest_resolved = tablet.map_or(Timestamp(0), |tablet| tablet.latest_commit);
        let reader =
            Arc::new(Reader { store: store.clone(), shape, snapshot, own: None, learned: Vec::new() });
        Ok(TableView { reader, parts, horizon: state.horizon, latest_resolved, watched: Vec::new() })
    }

    pub fn shape(&self) -> &Arc<TableShape> {
        &self.reader.shape
    }

    /// The watched transactions, not yet learned of, that wrote or replaced a row that passes `filter`.
    pub fn undecided(&self, filter: &Filter) -> Result<Vec<TransactionId>> {
        let mut undecided = Vec::new();
        if !self.watched.is_empty() {
            let query = self.query(&[], filter);
            for (transaction, journal) in &self.watched {
                if self.touches(journal, &query)? {
                    undecided.push(*transaction);
                }
            }
        }
        Ok(undecided)
    }

    /// Shows a watched transaction's changes if it committed by the snapshot.
    pub fn learn(&mut self, transaction: TransactionId, outcome: Outcome) {
        let Some(index) = self.watched.iter().position(|(watched, _)| *watched == transaction) else {
            return;
        };
        let (_, journal) = self.watched.remove(index);
        if let Outcome::Committed(at) = outcome
            && at <= self.reader.snapshot
        {
            let learned = &mut Arc::make_mut(&mut self.reader).learned;
            learned.insert(learned.partition_point(|(earlier, _)| *earlier < at), (at, journal));
        }
    }

    /// Whether a commit after `after` and by the view's snapshot, learned ones included, wrote or replaced a
    /// row that passes `filter`.
    pub fn changed(&self, filter: &Filter, after: Timestamp) -> Result<bool> {
        check_horizon(after, self.horizon)?;
        let (query, Reader { store, snapshot, learned, .. }) = (self.query(&[], filter), &*self.reader);
        for (_, journal) in learned.iter().filter(|(at, _)| *at > after) {
            if self.touches(journal, &query)? {
                return Ok(true);
            }
        }
        for (_, part) in query.possible_among(&self.parts) {
            if query.matches_any(part, commits_between(store, part, after, *snapshot)?.touched())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// No commit that the view shows is later than this. It may itself be later than the snapshot.
    pub fn latest_commit(&self) -> Timestamp {
        self.reader.learned.iter().map(|(at, _)| *at).fold(self.latest_resolved, Timestamp::max)
    }

    /// The parts that may hold rows that pass `filter`. Reads nothing.
    pub fn parts(&self, filter: &Filter) -> Vec<PartView> {
        self.parts_for(&self.query(&[], filter))
    }

    /// Every part's [`PartView::scan`], one after another.
    pub fn scan(&self, projection: &[usize], filter: &Filter) -> Scan {
        let query = self.query(projection, filter);
        let parts = self.parts_for(&query);
        Scan::new(query, parts)
    }

    pub fn has_any(&self, filter: &Filter) -> Result<bool> {
        let mut counts = self.scan(&[], filter).map(|batch| batch.map(|batch| batch.num_rows()));
        counts.find(|count| !matches!(count, Ok(0))).transpose().map(|found| found.is_some())
    }

    /// Whole rows, for reads of a few.
    pub fn rows(&self, filter: &Filter) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for batch in self.scan(&Vec::from_iter(0..self.shape().columns.len()), filter) {
            rows.extend(rows_of(&batch?)?);
        }
        Ok(rows)
    }

    fn query(&self, projection: &[usize], filter: &Filter) -> ScanPlan {
        ScanPlan::new(&self.reader.store, self.shape(), projection, filter)
    }

    fn parts_for(&self, query: &ScanPlan) -> Vec<PartView> {
        let possible = query.possible_among(&self.parts);
        possible.map(|(&id, part)| PartView { reader: self.reader.clone(), id, part: part.clone() }).collect()
    }

    fn touches(&self, journal: &UndoJournal, query: &ScanPlan) -> Result<bool> {
        for (id, entries) in &journal.parts {
            let (part, total) = (&self.parts[id], &entries.total);
            if query.may_match(part) && query.matches_any(part, &total.created ^ &total.replaced)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl PartView {
    /// Stays equal for as long as the visible rows do. `None` where that cannot be told cheaply.
    pub fn identity(&self) -> Option<PartIdentity> {
        let snapshot = self.reader.snapshot;
        let settled = !self.part.has_stamps_after(snapshot) && self.unresolved().next().is_none();
        let segment = self.part.segment().filter(|_| settled)?;
        Some(PartIdentity(segment.file, self.part.history.fingerprint_at(snapshot)))
    }

    /// How many of its rows the newest committed state shows.
    pub fn live_rows(&self) -> usize {
        self.stored_rows().saturating_sub(self.part.hidden.len() as usize)
    }

    /// An upper bound on the visible rows.
    pub fn stored_rows(&self) -> usize {
        self.part.rows() as usize
    }

    /// The least and greatest values stored in a column, if this is a segment and its summary has them.
    pub fn bounds(&self, column: ColumnId) -> Option<(&Value, &Value)> {
        let index = self.part.columns().iter().position(|stored| stored.id == column)?;
        self.part.segment()?.zone_maps[index].bounds()
    }

    /// Exactly the visible rows that pass `filter`, with the schema `shape.schema_of(projection)`. An empty
    /// projection gives row counts.
    pub fn scan(&self, projection: &[usize], filter: &Filter) -> Scan {
        Scan::new(
            ScanPlan::new(&self.reader.store, &self.reader.shape, projection, filter),
            vec![self.clone()],
        )
    }

    /// Several parts of one table as one [`scan`](Self::scan), which joins their small batches.
    pub fn scan_all(parts: Vec<PartView>, projection: &[usize], filter: &Filter) -> Option<Scan> {
        let Reader { store, shape, .. } = &*parts.first()?.reader;
        Some(Scan::new(ScanPlan::new(store, shape, projection, filter), parts))
    }

    /// Whether so many rows are left for a scan to look at, once zone maps and binary searches have done their work.
    pub fn examines_at_least(&self, rows: usize, filter: &Filter) -> Result<bool> {
        ScanPlan::new(&self.reader.store, &self.reader.shape, &[], filter).examines_at_least(&self.part, rows)
    }

    pub(super) fn part(&self) -> &Arc<Part> {
        &self.part
    }

    /// The visible versions, out of `candidates` if there are any.
    pub(super) fn visible(&self, candidates: Option<RoaringBitmap>) -> Result<Visible> {
        let Reader { store, snapshot, .. } = &*self.reader;
        let mut hidden = match &candidates {
            Some(candidates) => Arc::new(common(candidates, &self.part.hidden)),
            None => self.part.hidden.clone(),
        };
        let too_new = commits_between(store, &self.part, *snapshot, Timestamp(u64::MAX))?;
        if !too_new.is_empty() {
            too_new.undo(Arc::make_mut(&mut hidden));
        }
        for effect in self.unresolved() {
            effect.redo(Arc::make_mut(&mut hidden));
        }
        Ok(match candidates {
            Some(candidates) => Visible::Only(candidates - &*hidden),
            None => Visible::AllBut(hidden),
        })
    }

    /// The unresolved changes to this part that the reader sees.
    fn unresolved(&self) -> impl Iterator<Item = Effect> {
        let Reader { own, learned, .. } = &*self.reader;
        let learned =
            learned.iter().filter_map(|(_, journal)| Some(journal.parts.get(&self.id)?.total.clone()));
        learned.chain(
            own.iter().filter_map(|(journal, before)| Some(journal.parts.get(&self.id)?.before(*before))),
        )
    }
}

/// What the commits after `after` and by `upto` did to a part, from its history and its file's stamps.
fn commits_between(
    store: &Arc<Store>,
    part: &Arc<Part>,
    after: Timestamp,
    upto: Timestamp,
) -> Result<Effect> {
    let mut sum = Effect::default();
    if part.has_stamps_after(after) {
        let stamp = |at: Timestamp| Value::Integer(i64::try_from(at.0).unwrap_or(i64::MAX));
        let between = Test::Between(Bound::Excluded(stamp(after)), Bound::Included(stamp(upto)));
        let stamped = |column: Column| ScanPlan::testing(store, column, between.clone()).positions(part);
        sum = Effect { created: stamped(CREATED)?, replaced: stamped(REPLACED)? };
    }
    part.history.after(after).take_while(|(at, _)| *at <= upto).for_each(|(_, effect)| sum.add(effect));
    Ok(sum)
}
