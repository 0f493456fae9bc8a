//! Snapshot reads: the MVCC visibility rule.
//!
//! A part's hidden set describes the newest committed state. To find what one reader sees, a view
//! starts from that set and takes three steps:
//!
//! 1. It undoes the commits after its snapshot, using the part's history and its file's stamps.
//! 2. It redoes the transactions that it has *learned* of: those that committed at or before the
//!    snapshot, but whose decision has not yet been applied to this slice.
//! 3. It redoes the earlier statements of the reader's own transaction.
//!
//! Additions have no versions until they are folded, and are dealt with in `additions`.
//! The unresolved changes of all other transactions need no work, because they are hidden already.
//!
//! The second step exists because of two-phase commit. A transaction that is prepared here may
//! already have committed elsewhere. The view *watches* such transactions and reports those that
//! touch the rows being read. It is the caller that finds out their outcomes.
//!
//! The same sets serve optimistic validation: [`TableView::changed`] runs a read's filter over just
//! the versions that were created or replaced between two timestamps.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use roaring::RoaringBitmap;
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{Column, ColumnId, Condition, Filter, Row, TableShape, Test, Value, rows_of};

use super::{Scan, ScanPlan, Selector, Visible};
use crate::archive::Archive;
use crate::escrow::Escrow;
use crate::file::FileId;
use crate::journal::{Effect, UndoJournal, Union, common};
use crate::part::{Body, Part};
use crate::part_id::PartId;
use crate::parts::Parts;
use crate::segment::{CREATED, REPLACED, Segment};
use crate::slice::{State, check_horizon};
use crate::zone_map::Passing;
use crate::{Result, SliceRows, Store};

/// The id under which a view shows its sums. No tablet has such a part.
const SUMS: PartId = PartId(u64::MAX);

/// One table in one slice, as one reader sees it. Later changes to the slice do not affect it. It
/// is cheap to clone, and is used without the slice's lock.
#[derive(Clone)]
pub struct TableView {
    pub(super) reader: Arc<Reader>,
    pub(super) parts: Parts,
    pub(super) escrow: Escrow,
    /// Only for a read `AS OF` an earlier time.
    pub(super) archive: Option<Box<Archive>>,
    /// The rows that the reader sees with additions which their stored versions lack.
    pub(super) sums: Option<Arc<Part>>,
    /// If present, the only stored versions that it shows.
    pub(super) only: Option<Arc<BTreeMap<PartId, Arc<RoaringBitmap>>>>,
    horizon: Timestamp,
    history_horizon: Timestamp,
    latest_resolved: Timestamp,
    watched: Vec<(TransactionId, Arc<UndoJournal>)>,
}

/// What decides visibility in every part.
#[derive(Clone)]
pub(super) struct Reader {
    pub store: Arc<Store>,
    shape: Arc<TableShape>,
    pub snapshot: Timestamp,
    pub own: Option<(Arc<UndoJournal>, Statement)>,
    /// The transactions that committed at or before the snapshot but are unresolved here, in the
    /// order of their commits.
    pub learned: Vec<(Timestamp, Arc<UndoJournal>)>,
    /// Replaces the stored versions of the rows that have sums.
    pub superseded: BTreeMap<PartId, Effect>,
}

/// One segment, or one run of recent rows, as a view sees it.
#[derive(Clone)]
pub struct PartView {
    reader: Arc<Reader>,
    pub(super) id: PartId,
    part: Arc<Part>,
    /// The positions that it covers, which are whole blocks: all of them, unless it has been split.
    pub(super) positions: Range<u32>,
    /// Whether the tablet index has said that it holds some of the keys that are wanted.
    pub(super) is_located: bool,
    /// If present, the versions that it shows, whichever the reader sees.
    only: Option<Arc<RoaringBitmap>>,
}

/// Which rows of a part some reader saw. It holds the positions of the others.
#[derive(Clone)]
pub struct Seen(pub(super) Arc<RoaringBitmap>);

impl PartialEq for Seen {
    fn eq(&self, other: &Seen) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl Seen {
    /// An estimate.
    pub fn memory_bytes(&self) -> usize {
        self.0.serialized_size()
    }
}

/// Identifies the visible rows of a part, within one process. It is the key under which results
/// computed from those rows can be cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartIdentity(Identity);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Identity {
    /// Its file, and the set of commits that have changed it.
    Segment(FileId, u64),
    /// The chunk's serial number, and a hash of its hidden positions.
    Chunk(u64, u128),
}

impl PartIdentity {
    /// A value that is equal for all views of one segment, whichever of its rows they see.
    pub fn of_any_rows(self) -> PartIdentity {
        match self.0 {
            Identity::Segment(file, _) => PartIdentity(Identity::Segment(file, 0)),
            Identity::Chunk(..) => self,
        }
    }

    /// A segment lasts for minutes at least, and a chunk of recent rows for seconds.
    pub fn is_lasting(&self) -> bool {
        matches!(self.0, Identity::Segment(..))
    }
}

impl SliceRows {
    /// The table at `snapshot`, together with the changes that the `own` transaction made before
    /// the given statement. A shape with [`as_of`](TableShape::as_of) is read at that timestamp
    /// instead, and without those changes.
    ///
    /// Other unresolved transactions are invisible. Those for which `watch` is true, which should
    /// be the prepared ones, can be passed to [`TableView::learn`].
    pub fn view(
        &self,
        shape: Arc<TableShape>,
        snapshot: Timestamp,
        own: Option<(TransactionId, Statement)>,
        watch: impl Fn(TransactionId) -> bool,
    ) -> Result<TableView> {
        let journals = self.tablet(shape.id).into_iter().flat_map(|tablet| &tablet.journals);
        let own = own.filter(|_| shape.as_of.is_none());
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

    /// The table with every commit that this copy has applied, which need not be any snapshot's
    /// rows. The shape must not be of an earlier time.
    pub fn latest_view(&self, shape: Arc<TableShape>) -> TableView {
        let latest = self.tablet(shape.id).map(|tablet| tablet.latest_commit);
        let snapshot = latest.unwrap_or_default().max(self.state.horizon);
        TableView::committed(&self.store, &self.state, shape, snapshot).expect("it is not too old")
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
        let tablet = state.tablet(shape.id);
        let as_of = shape.as_of.map(Timestamp);
        // Zero stands for a time that was never looked up.
        let earliest = || state.history_horizon_of(shape.id).max(Timestamp(1));
        as_of.map_or(Ok(()), |it| check_horizon(it, earliest()))?;
        let history_horizon = as_of.map_or(snapshot, |_| earliest());
        let archive = as_of.and(tablet).map(|tablet| Box::new(tablet.archive.clone()));
        let snapshot = as_of.map_or(snapshot, |as_of| as_of.min(snapshot));
        let parts = tablet.map(|tablet| tablet.parts.clone()).unwrap_or_default();
        let latest_resolved = tablet.map_or(Timestamp(0), |tablet| tablet.latest_commit);
        let reader = Arc::new(Reader {
            store: store.clone(),
            shape,
            snapshot,
            own: None,
            learned: Vec::new(),
            superseded: BTreeMap::new(),
        });
        Ok(TableView {
            reader,
            parts,
            escrow: tablet.map(|tablet| tablet.escrow.clone()).unwrap_or_default(),
            archive,
            sums: None,
            only: None,
            horizon: state.horizon,
            history_horizon,
            latest_resolved,
            watched: Vec::new(),
        })
    }

    /// This view of the past at an earlier timestamp. Its amounts have yet to be added.
    pub(super) fn rewound(&self, snapshot: Timestamp) -> Result<TableView> {
        check_horizon(snapshot, self.history_horizon)?;
        let mut reader = Reader::clone(&self.reader);
        reader.snapshot = reader.snapshot.min(snapshot);
        reader.learned.retain(|(at, _)| *at <= snapshot);
        reader.superseded.clear();
        Ok(TableView { reader: Arc::new(reader), sums: None, ..self.clone() })
    }

    /// The columns that the reader asked for, which need not be those that the rows were written
    /// with.
    pub fn shape(&self) -> &Arc<TableShape> {
        &self.reader.shape
    }

    /// The watched transactions whose outcomes the reader must learn before it scans with `filter`,
    /// because they created or replaced a row that passes it, or add to one that may.
    pub fn undecided(&self, filter: &Filter) -> Result<Vec<TransactionId>> {
        let mut undecided = Vec::new();
        if !self.watched.is_empty() {
            let query = self.query(&[], filter);
            for (transaction, journal) in &self.watched {
                if self.adds_within(journal, filter) || self.touches(journal, &query)? {
                    undecided.push(*transaction);
                }
            }
        }
        Ok(undecided)
    }

    /// Records the outcome of a watched transaction. Its changes become visible if it committed at
    /// or before the snapshot.
    pub fn learn(&mut self, transaction: TransactionId, outcome: Outcome) {
        let Some(index) = self.watched.iter().position(|(watched, _)| *watched == transaction)
        else {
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

    /// Whether a row that passes `filter` was created or replaced by a commit later than `after`
    /// and no later than the view's snapshot. Commits that the view has learned of count too.
    pub fn changed(&self, filter: &Filter, after: Timestamp) -> Result<bool> {
        check_horizon(after, self.horizon)?;
        Ok(self.stored_changed(filter, after)? || self.changed_by_additions(filter, after)?)
    }

    pub(super) fn stored_changed(&self, filter: &Filter, after: Timestamp) -> Result<bool> {
        let (query, Reader { store, snapshot, learned, .. }) =
            (self.query(&[], filter), &*self.reader);
        for (_, journal) in learned.iter().filter(|(at, _)| *at > after) {
            if self.touches(journal, &query)? {
                return Ok(true);
            }
        }
        for (_, part, is_located) in query.possible_among(&self.parts) {
            // Testing a few changed versions is quicker than a search of the key index.
            let candidates = match part.is_far_ahead_of(after) {
                true => query.candidates_in(part, is_located)?,
                false => None,
            };
            let scope = Scope { span: 0..part.rows(), candidates: candidates.as_ref() };
            let touched = commits_between(store, part, &scope, after, *snapshot)?.touched();
            let touched = candidates.iter().fold(touched, |touched, it| common(it, &touched));
            if query.matches_any(part, touched)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An upper bound on the timestamps of the commits that the view shows. It may be later than
    /// the snapshot.
    pub fn latest_commit(&self) -> Timestamp {
        self.reader.learned.iter().map(|(at, _)| *at).fold(self.latest_resolved, Timestamp::max)
    }

    /// The first timestamp from which it can give the table's [versions](Self::versions).
    pub fn earliest(&self) -> Timestamp {
        self.history_horizon.min(self.reader.snapshot)
    }

    /// The parts that may hold rows that pass `filter`. It reads no segment.
    pub fn parts(&self, filter: &Filter) -> Vec<PartView> {
        self.parts_for(&self.query(&[], filter))
    }

    /// The visible rows of the whole table that pass `filter`, as [`PartView::scan`] gives them for
    /// one part.
    pub fn scan(&self, projection: &[usize], filter: &Filter) -> Scan {
        let query = self.query(projection, filter);
        let parts = self.parts_for(&query);
        Scan::new(query, parts)
    }

    /// Whether any visible row passes `filter`.
    pub fn has_any(&self, filter: &Filter) -> Result<bool> {
        let mut counts = self.scan(&[], filter).map(|batch| batch.map(|batch| batch.num_rows()));
        counts.find(|count| !matches!(count, Ok(0))).transpose().map(|found| found.is_some())
    }

    /// The visible rows that pass `filter`, as values. It is meant for reads of a few rows.
    pub fn rows(&self, filter: &Filter) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for batch in self.scan(&Vec::from_iter(0..self.shape().columns.len()), filter) {
            rows.extend(rows_of(&batch?)?);
        }
        Ok(rows)
    }

    pub(super) fn query(&self, projection: &[usize], filter: &Filter) -> ScanPlan {
        ScanPlan::new(&self.reader.store, self.shape(), projection, filter)
    }

    pub(super) fn parts_for(&self, query: &ScanPlan) -> Vec<PartView> {
        self.parts_since(query, self.reader.snapshot)
    }

    /// One of its tablet's present parts.
    pub(super) fn part(&self, id: PartId) -> PartView {
        self.view_of((id, &self.parts[&id], false))
    }

    /// These of its tablet's present parts, and its sums.
    pub(super) fn listed_parts(&self, ids: &[PartId]) -> Vec<PartView> {
        let sums = self.sums.iter().map(|sums| self.view_of((SUMS, sums, false)));
        ids.iter().map(|&id| self.part(id)).chain(sums).collect()
    }

    fn view_of(&self, (id, part, is_located): (PartId, &Arc<Part>, bool)) -> PartView {
        let (reader, positions) = (self.reader.clone(), 0..part.rows());
        let only = self.only.as_ref().and_then(|only| only.get(&id).cloned());
        PartView { reader, positions, id, part: part.clone(), is_located, only }
    }

    /// With the archived parts that any snapshot from `earliest` on may see.
    pub(super) fn parts_since(&self, query: &ScanPlan, earliest: Timestamp) -> Vec<PartView> {
        let possible = query.possible_among(&self.parts);
        let archived = self
            .archive
            .iter()
            .flat_map(|archive| &archive.parts)
            .filter(|(_, part)| part.newest_change() > earliest && query.may_match(part));
        possible
            .chain(archived.map(|(id, part)| (*id, part, false)))
            .filter(|(id, ..)| self.only.as_ref().is_none_or(|only| only.contains_key(id)))
            .chain(self.sums.iter().map(|sums| (SUMS, sums, false)))
            .map(|it| self.view_of(it))
            .collect()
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
    /// A value that is equal for two views only if they see the same rows in this part, in the same
    /// order. It is `None` where that cannot be told cheaply.
    pub fn identity(&self) -> Option<PartIdentity> {
        let run = match &self.part.body {
            _ if self.reader.shape.as_of.is_some() || self.only.is_some() => return None,
            Body::Recent(run) => run,
            Body::Segment(_) if self.needs_stamps() || self.unresolved().next().is_some() => {
                return None;
            }
            Body::Segment(segment) => {
                let commits = self.part.history.fingerprint_at(self.reader.snapshot);
                return Some(PartIdentity(Identity::Segment(segment.file, commits)));
            }
        };
        let chunk = run.chunk_containing(self.positions.start);
        let chunk = chunk.filter(|chunk| chunk.rows == self.positions.len())?;
        let Ok(Visible::AllBut(hidden)) = self.visible(self.positions.clone(), None) else {
            return None;
        };
        Some(PartIdentity(Identity::Chunk(chunk.serial, chunk.hash_of(&hidden))))
    }

    /// The segment, if it shows all that its reader sees of one.
    pub(super) fn whole_segment(&self) -> Option<&Arc<Segment>> {
        let is_whole = self.only.is_none() && self.positions == (0..self.part.rows());
        self.part.segment().filter(|_| is_whole)
    }

    /// The columns that its reader asked for.
    pub fn shape(&self) -> &TableShape {
        &self.reader.shape
    }

    /// Whether a segment's zone map shows that every row meets the condition.
    pub fn passes_all(&self, condition: &Condition) -> bool {
        let shape = &self.reader.shape;
        let column = shape.position_of(condition.column).map(|it| &shape.columns[it]);
        let zone_map = self.part.segment().zip(column).and_then(|(it, of)| it.zone_map_of(of));
        zone_map.is_some_and(|it| it.passing(&condition.test) == Passing::All)
    }

    /// Views that between them show the same rows. A run as a whole changes with every commit, but
    /// its older chunks seldom do. So each of at least `min_rows` gets a view, and an identity, of
    /// its own. That is not done if the run's rows are often replaced.
    pub fn split(self, min_rows: usize) -> Vec<PartView> {
        const ROWS_PER_REPLACEMENT: u64 = 16;
        let is_stable =
            self.part.history.before_images * ROWS_PER_REPLACEMENT <= self.part.rows().into();
        let is_whole = self.positions == (0..self.part.rows());
        let Body::Recent(run) = &self.part.body else { return vec![self] };
        let large = run.chunks.iter().take_while(|it| is_stable && is_whole && it.rows >= min_rows);
        let mut spans = Vec::from_iter(large.map(|it| it.start..it.start + it.rows as u32));
        spans.push(spans.last().map_or(self.positions.start, |last| last.end)..self.positions.end);
        spans.retain(|span| !span.is_empty());
        spans.into_iter().map(|positions| PartView { positions, ..self.clone() }).collect()
    }

    /// How many of its rows the newest committed state shows.
    pub fn live_rows(&self) -> usize {
        self.stored_rows() - self.part.hidden.range_cardinality(self.positions.clone()) as usize
    }

    /// An upper bound on the visible rows.
    pub fn stored_rows(&self) -> usize {
        self.positions.len()
    }

    /// The least and greatest values stored in a column, if this is a segment and its summary has
    /// them.
    pub fn bounds(&self, column: ColumnId) -> Option<(&Value, &Value)> {
        let index = self.part.columns().iter().position(|stored| stored.id == column)?;
        self.part.segment()?.zone_maps[index].bounds()
    }

    /// Exactly the visible rows that pass `filter`, with the schema `shape.schema_of(projection)`.
    /// An empty projection gives row counts.
    pub fn scan(&self, projection: &[usize], filter: &Filter) -> Scan {
        Scan::new(
            ScanPlan::new(&self.reader.store, &self.reader.shape, projection, filter),
            vec![self.clone()],
        )
    }

    /// What finds the same rows block by block, in this part and in others. `indexed` is as for
    /// [`Scan::indexed_by`].
    pub fn selector(
        &self,
        projection: &[usize],
        filter: &Filter,
        indexed: &[ColumnId],
    ) -> Selector {
        let mut query = ScanPlan::new(&self.reader.store, &self.reader.shape, projection, filter);
        query.use_indexes(indexed);
        Selector::new(query)
    }

    /// Which of its rows the reader sees, if that can be found out.
    pub fn seen(&self) -> Option<Seen> {
        match self.visible(self.positions.clone(), None) {
            Ok(Visible::AllBut(hidden)) => Some(Seen(hidden)),
            _ => None,
        }
    }

    /// A view of the rows that `one` reader of this part saw and the `other` did not, with their
    /// number. It has no identity.
    pub fn difference(&self, one: &Seen, other: &Seen) -> (PartView, usize) {
        let only = Arc::new(&*other.0 - &*one.0);
        (PartView { only: Some(only.clone()), ..self.clone() }, only.len() as usize)
    }

    /// Whether a scan with `filter` would still have at least `rows` rows to examine after using
    /// zone maps and binary search. Of recent rows, only those that pass are counted.
    pub fn examines_at_least(&self, rows: usize, filter: &Filter) -> Result<bool> {
        if self.part.segment().is_none() {
            let counts = self.scan(&[], filter).map(|batch| Ok(batch?.num_rows()));
            return Ok(counts.sum::<Result<usize>>()? >= rows);
        }
        ScanPlan::new(&self.reader.store, &self.reader.shape, &[], filter)
            .examines_at_least(&self.part, rows)
    }

    /// A view of just these versions, whichever of them the reader sees.
    pub(super) fn showing(&self, versions: Arc<RoaringBitmap>) -> PartView {
        PartView { only: Some(versions), ..self.clone() }
    }

    /// The same part, as another view of the table sees it.
    pub(super) fn seen_by(&self, other: &TableView) -> PartView {
        PartView { reader: other.reader.clone(), ..self.clone() }
    }

    /// Whether its file must be read to find out which rows are visible.
    fn needs_stamps(&self) -> bool {
        self.part.has_stamps_after(self.reader.snapshot)
    }

    /// Whether the reader has much to undo in it.
    pub(super) fn is_far_behind(&self) -> bool {
        self.part.is_far_ahead_of(self.reader.snapshot)
    }

    pub(super) fn store(&self) -> &Arc<Store> {
        &self.reader.store
    }

    pub(super) fn part(&self) -> &Arc<Part> {
        &self.part
    }

    /// The versions that the reader sees, limited to `candidates` if those are given. It is right
    /// only within `span`, which is whole blocks.
    pub(super) fn visible(
        &self,
        span: Range<u32>,
        candidates: Option<RoaringBitmap>,
    ) -> Result<Visible> {
        if let Some(only) = &self.only {
            let both = candidates.map(|candidates| common(&candidates, only));
            return Ok(Visible::Only(both.unwrap_or_else(|| RoaringBitmap::clone(only))));
        }
        let Reader { store, snapshot, .. } = &*self.reader;
        let mut hidden = match &candidates {
            Some(candidates) => Arc::new(common(candidates, &self.part.hidden)),
            None => self.part.hidden.clone(),
        };
        let scope = Scope { span, candidates: candidates.as_ref() };
        let too_new = commits_between(store, &self.part, &scope, *snapshot, Timestamp(u64::MAX))?;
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

    /// Keeps those of some `rows` that the reader sees. They are in order of their positions, which
    /// lie within `span`.
    pub(super) fn keep_visible(
        &self,
        span: Range<u32>,
        rows: &mut Vec<u32>,
        position: impl Fn(u32) -> u32 + Copy,
    ) -> Result<()> {
        // Many commits are undone more quickly for a few rows than for all.
        let among = self.is_far_behind().then(|| rows.iter().copied().map(position).collect());
        if !rows.is_empty() {
            self.visible(span, among)?.retain(rows, position);
        }
        Ok(())
    }

    /// The unresolved changes to this part that the reader sees.
    fn unresolved(&self) -> impl Iterator<Item = Effect> {
        let Reader { own, learned, superseded, .. } = &*self.reader;
        let learned = learned
            .iter()
            .filter_map(|(_, journal)| Some(journal.parts.get(&self.id)?.total.clone()));
        learned
            .chain(
                own.iter().filter_map(|(journal, before)| {
                    Some(journal.parts.get(&self.id)?.before(*before))
                }),
            )
            .chain(superseded.get(&self.id).cloned())
    }
}

/// The only versions of a part that matter to a read.
pub(super) struct Scope<'s> {
    /// Whole blocks.
    pub span: Range<u32>,
    pub candidates: Option<&'s RoaringBitmap>,
}

/// The combined effect on a part of the commits later than `after` and no later than `upto`, from
/// its history, its retired commits and its file's stamps. It is right only within `scope`.
pub(super) fn commits_between(
    store: &Arc<Store>,
    part: &Arc<Part>,
    scope: &Scope<'_>,
    after: Timestamp,
    upto: Timestamp,
) -> Result<Effect> {
    let (stamped, mut union);
    union = Union::among(scope.candidates);
    if part.has_stamps_after(after) {
        let stamp = |at: Timestamp| Value::Integer(i64::try_from(at.0).unwrap_or(i64::MAX));
        let between = Test::Between(Bound::Excluded(stamp(after)), Bound::Included(stamp(upto)));
        let passing = |column: Column| {
            ScanPlan::testing(store, column, between.clone()).positions(part, scope)
        };
        stamped = Effect { created: passing(CREATED)?, replaced: passing(REPLACED)? };
        union.add(&stamped);
    }
    part.history.commits.add_between(after, upto, &mut union);
    if let Some(retired) = &part.history.retired {
        retired.add_between(after, upto, &mut union);
    }
    Ok(union.finish())
}
