//! MVCC snapshot reads, and their optimistic validation.
//!
//! A read takes no lock and sees the commits up to the transaction's snapshot. A transaction that
//! only reads is serialized at that snapshot, and is never validated. One that writes is serialized
//! at its commit timestamp, so at commit the slices check that nothing which it read has changed in
//! between (backward validation).
//!
//! Each read is recorded as a filter, and not as a list of rows, so validation also catches
//! phantoms: rows that did not exist when the read was made.
//!
//! Validation is conservative. It fails on any change to a row that passes a filter, even if the
//! columns that were read are unchanged, and it does not search for another serial order. The
//! exceptions are a table in which the transaction has only tested keys, for a foreign key, and the
//! reads of [searches](super::searches).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join;
use indexmap::IndexSet;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep};
use understudy_host::Bug;
use understudy_placement::{Layout, SliceId, Statement, Timestamp};
use understudy_rows::{AS_MEMORY_ALLOWS, Filter, Key, Row, TableId, TableShape};

use super::Transaction;
use super::searches::MAX_SEARCH_TIME;
use crate::protocol::{Answer, LockMode, ReadView, Request, TableReads};
use crate::router::unexpected;
use crate::{Result, TransactionError, sizes};

/// Past this many distinct reads of one table, it counts as read whole.
const MAX_FILTERS: usize = 10_000;
/// Validation looks up no more keys of a table than this, to see whether they are still present.
const MAX_TESTED_KEYS: usize = 2_000;

#[derive(Default)]
pub struct Reads(BTreeMap<TableId, ReadsOfTable>);

#[derive(Clone)]
struct ReadsOfTable {
    shape: Arc<TableShape>,
    filters: IndexSet<Filter>,
    learned: Learned,
    /// The filters of all reads but searches. `None` if there has been no search.
    besides_searches: Option<IndexSet<Filter>>,
}

/// How much some reads have shown of the rows that they found.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Learned {
    Keys,
    Rows,
}

impl Reads {
    pub fn of_keys<'k>(table: &Arc<TableShape>, keys: impl IntoIterator<Item = &'k Key>) -> Reads {
        let mut reads = Reads::default();
        keys.into_iter().for_each(|key| reads.add(table, Filter::for_key(table, key)));
        reads
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn first_table(&self) -> Option<TableId> {
        self.0.keys().next().copied()
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.keys().copied()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.0.contains_key(&table)
    }

    /// Those of one table.
    pub fn of(&self, table: TableId) -> Reads {
        Reads(self.0.get(&table).map(|reads| (table, reads.clone())).into_iter().collect())
    }

    pub fn remove(&mut self, table: TableId) {
        self.0.remove(&table);
    }

    pub fn merge(&mut self, other: Reads) {
        for ReadsOfTable { shape: table, filters, .. } in other.0.into_values() {
            filters.into_iter().for_each(|filter| self.add(&table, filter));
        }
    }

    pub fn add(&mut self, table: &Arc<TableShape>, filter: Filter) {
        self.add_showing((Learned::Rows, false), table, filter);
    }

    /// The keys of the table, if they are few, and all that was learned of it is which are present.
    fn tested_keys(&self, table: TableId) -> Option<(Arc<TableShape>, Vec<Key>)> {
        let ReadsOfTable { shape, filters, learned: Learned::Keys, .. } = self.0.get(&table)?
        else {
            return None;
        };
        let mut keys = Vec::new();
        for filter in filters {
            keys.extend(filter.combinations(shape, &shape.key, MAX_TESTED_KEYS - keys.len())?);
        }
        Some((shape.clone(), keys))
    }

    /// Those of one table that were not made by searches, if it has been searched.
    fn besides_searches(&self, table: TableId) -> Option<Reads> {
        let (ReadsOfTable { shape, besides_searches, .. }, mut rest) =
            (self.0.get(&table)?, Reads::default());
        besides_searches.clone()?.into_iter().for_each(|filter| rest.add(shape, filter));
        Some(rest)
    }

    fn add_showing(
        &mut self,
        (shown, is_search): (Learned, bool),
        table: &Arc<TableShape>,
        filter: Filter,
    ) {
        let reads = self.0.entry(table.id).or_insert_with(|| ReadsOfTable {
            shape: table.clone(),
            filters: IndexSet::new(),
            learned: shown,
            besides_searches: None,
        });
        reads.learned = shown.max(reads.learned);
        // After a change of columns, no one shape need have all those that the filters name.
        let is_whole = filter.passes_all() || reads.shape != *table;
        let add = |filters: &mut IndexSet<Filter>, filter| {
            if is_whole || filters.len() >= MAX_FILTERS {
                *filters = IndexSet::from([Filter::default()]);
            } else if !filters.first().is_some_and(Filter::passes_all) {
                filters.insert(filter);
            }
        };
        if is_search {
            reads.besides_searches.get_or_insert_with(|| reads.filters.clone());
        } else if let Some(others) = &mut reads.besides_searches {
            add(others, filter.clone());
        }
        add(&mut reads.filters, filter);
    }

    /// A table whose filters would take them all past `max_bytes` counts as read whole.
    fn by_slice(
        &self,
        layout: &Layout,
        mut max_bytes: usize,
    ) -> BTreeMap<SliceId, Vec<TableReads>> {
        let mut slices = BTreeMap::<SliceId, Vec<TableReads>>::new();
        for ReadsOfTable { shape, filters, .. } in self.0.values() {
            let (bytes, whole) = (filters.iter().map(sizes::of_filter).sum(), Filter::default());
            let fits = max_bytes.checked_sub(bytes).inspect(|left| max_bytes = *left).is_some();
            for filter in filters.iter().filter(|_| fits).chain((!fits).then_some(&whole)) {
                for slice in layout.slices_for_filter(shape, filter) {
                    let tables = slices.entry(slice).or_default();
                    match tables.last_mut() {
                        Some((last, filters)) if last.id == shape.id => {
                            filters.push(filter.clone())
                        }
                        _ => tables.push((shape.clone(), vec![filter.clone()])),
                    }
                }
            }
        }
        slices
    }
}

/// A list of keys, partitioned by the slices that hold them.
pub struct KeysBySlice<'k> {
    keys: &'k [Key],
    positions: BTreeMap<SliceId, Vec<usize>>,
}

impl<'k> KeysBySlice<'k> {
    pub fn new(layout: &Layout, table: &TableShape, keys: &'k [Key]) -> KeysBySlice<'k> {
        let mut positions = BTreeMap::<SliceId, Vec<usize>>::new();
        for (position, key) in keys.iter().enumerate() {
            positions.entry(layout.slice_for_key(table, key)).or_default().push(position);
        }
        KeysBySlice { keys, positions }
    }

    pub fn parts(&self) -> impl Iterator<Item = (SliceId, Vec<Key>)> {
        self.positions.keys().map(|&slice| (slice, self.keys_of(slice).cloned().collect()))
    }

    pub fn keys_of(&self, slice: SliceId) -> impl Iterator<Item = &Key> {
        self.positions[&slice].iter().map(|&position| &self.keys[position])
    }

    pub fn slice_count(&self) -> usize {
        self.positions.len()
    }

    /// Puts one slice's rows where their keys were.
    pub fn copy_rows(&self, slice: SliceId, found: Vec<Option<Row>>, rows: &mut [Option<Row>]) {
        self.positions[&slice].iter().zip(found).for_each(|(&position, row)| rows[position] = row);
    }
}

/// Any number of reads may be fetching this much, from all their slices.
const SMALL_READ_BYTES: usize = 32 << 10;
const MIN_BYTES_FOR_A_SLICE: usize = 2 << 10;
pub(super) const MAX_LARGE_READS: usize = 16;
/// A worker that has no room for a large read is asked again after each of these pauses.
pub(super) const PAUSES_FOR_ROOM_MS: [u64; 6] = [0, 20, 40, 80, 160, 320];

/// What each of so many slices may give to a small read.
pub(super) fn small_share(slices: usize) -> usize {
    (SMALL_READ_BYTES / slices.max(1)).max(MIN_BYTES_FOR_A_SLICE)
}

impl super::Coordinator {
    /// Waits for the turn of a large read that has had so many already, and gives the limit to ask
    /// with. A worker may stay full, so the last has no limit. Only two of those are in flight.
    pub(super) async fn large_read(&self, earlier: usize) -> (SemaphorePermit<'_>, Option<usize>) {
        let pause = PAUSES_FOR_ROOM_MS.get(earlier);
        if let Some(&milliseconds @ 1..) = pause {
            sleep(Duration::from_millis(milliseconds)).await;
        }
        let places = if pause.is_some() { 1 } else { MAX_LARGE_READS as u32 / 2 };
        let turn = self.0.large_reads.acquire_many(places).await.expect("it is never closed");
        (turn, pause.map(|_| AS_MEMORY_ALLOWS))
    }

    /// An answer in flight is outside every budget, both at its worker and here, and nobody knows
    /// its size beforehand. So each slice is first asked for a small one. A read that proves larger
    /// asks again once it has a turn, by when it has no decision left to wait for.
    async fn read_rows(
        &self,
        mut requests: BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let allow = |requests: &mut BTreeMap<SliceId, Request>, bytes| {
            for request in requests.values_mut() {
                if let Request::Get { max_bytes, .. } | Request::Scan { max_bytes, .. } = request {
                    *max_bytes = bytes;
                }
            }
        };
        let share = small_share(requests.len());
        allow(&mut requests, Some(share));
        let mut answers = self.router().gather(&requests).await?;
        let is_refused = |(_, answer): &(SliceId, Answer)| matches!(answer, Answer::Refused);
        for earlier in 0..=PAUSES_FOR_ROOM_MS.len() {
            if !answers.iter().any(is_refused) {
                break;
            }
            answers.retain(|answer| !is_refused(answer));
            answers.iter().for_each(|(slice, _)| drop(requests.remove(slice)));
            let (_turn, max_bytes) = Box::pin(self.large_read(earlier)).await;
            allow(&mut requests, max_bytes);
            answers.extend(Box::pin(self.router().gather(&requests)).await?);
        }
        Ok(answers)
    }
}

impl Transaction {
    /// The two halves of keys that are too much for one call. A worker holds what it is to search
    /// for several times over, as it does a row.
    pub(super) fn halves_of<'k>(&self, keys: &'k [Key]) -> Result<Option<(&'k [Key], &'k [Key])>> {
        match keys.len() {
            _ if sizes::of_keys(keys) <= self.coordinator.max_search_bytes() => Ok(None),
            1 => Err(TransactionError::FetchTooLarge),
            count => Ok(Some(keys.split_at(count / 2))),
        }
    }

    pub(super) fn is_too_long(&self, filter: &Filter) -> bool {
        sizes::of_filter(filter) > self.coordinator.max_search_bytes()
    }

    /// The rows with these keys at the snapshot, under all of this transaction's changes so far.
    pub async fn get(&mut self, table: &Arc<TableShape>, keys: &[Key]) -> Result<Vec<Option<Row>>> {
        self.require_snapshot()?;
        if let Some((first, second)) = self.halves_of(keys)? {
            let mut rows = Box::pin(self.get(table, first)).await?;
            rows.extend(Box::pin(self.get(table, second)).await?);
            return Ok(rows);
        }
        if self.locks.cover_reads
            && !self.is_source(table.id)
            && !self.is_guarded(table.id, &Filter::default(), LockMode::Shared)
            && self.may_lock(table.id)
        {
            return self.lock(table, keys).await;
        }
        if let Some(rows) = self.writes.buffer.all_of(table.id, keys) {
            return Ok(rows);
        }
        // A lock on a row that it has sent costs less than validation, and cannot fail it.
        let locked = self.writes.sent.among(table.id, keys);
        if !locked.is_empty() {
            let rows = Box::pin(self.lock(table, &locked)).await?;
            if locked.len() == keys.len() {
                return Ok(rows);
            }
        }
        let mut rows = self.read_keys(table, keys).await?;
        self.writes.buffer.overlay(table.id, keys, &mut rows)?;
        Ok(rows)
    }

    /// The rows with these keys at the snapshot, under the changes that the slices have been sent.
    pub(super) async fn read_keys(
        &mut self,
        table: &Arc<TableShape>,
        keys: &[Key],
    ) -> Result<Vec<Option<Row>>> {
        self.ready_snapshot_for(&[table.id]).await?;
        keys.iter().for_each(|key| self.note_read(table, &Filter::for_key(table, key), false));
        self.fetch(table, keys, |slice| self.view_of(slice, table.id)).await
    }

    async fn fetch(
        &self,
        table: &Arc<TableShape>,
        keys: &[Key],
        view_of: impl Fn(SliceId) -> ReadView,
    ) -> Result<Vec<Option<Row>>> {
        let keys_by_slice = KeysBySlice::new(&self.council().map().layout, table, keys);
        let get = |(slice, keys)| {
            let view = view_of(slice);
            (slice, Request::Get { view, table: table.clone(), keys, max_bytes: None })
        };
        let requests = keys_by_slice.parts().map(get).collect();
        let mut rows = vec![None; keys.len()];
        for (slice, answer) in self.coordinator.read_rows(requests).await? {
            let Answer::Found(found) = answer else { return Err(unexpected(answer)) };
            keys_by_slice.copy_rows(slice, found, &mut rows);
        }
        Ok(rows)
    }

    /// The rows that pass `filter`, in no order, under all of this transaction's changes so far.
    /// For filters that name a few slices: `None` means that one slice has more than `limit` such
    /// rows, or that they or the filter are too large.
    pub async fn scan(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        limit: usize,
    ) -> Result<Option<Vec<Row>>> {
        if self.is_too_long(filter) {
            return Ok(None);
        }
        self.ready_to_scan(table, filter).await?;
        self.ready_snapshot_for(&[table.id]).await?;
        self.check_later_salvages(table).await?;
        self.note_read(table, filter, false);
        let slices = self.council().map().layout.slices_for_filter(table, filter);
        let scan = |slice| {
            (
                slice,
                Request::Scan {
                    view: self.view_of(slice, table.id),
                    table: table.clone(),
                    filter: filter.clone(),
                    limit,
                    max_bytes: None,
                },
            )
        };
        let requests = slices.into_iter().map(scan).collect();
        let mut rows = Vec::new();
        for (_, answer) in self.coordinator.read_rows(requests).await? {
            match answer {
                Answer::Scanned(Some(found)) => rows.extend(found),
                Answer::Scanned(None) => return Ok(None),
                other => return Err(unexpected(other)),
            }
        }
        Ok(Some(rows))
    }

    /// Readies a query that reads no more than `reads`. It sees the changes of earlier statements
    /// only.
    pub async fn view(&mut self, reads: &[(Arc<TableShape>, Filter)]) -> Result<ReadView> {
        self.view_noting(reads, false).await
    }

    pub(super) async fn view_noting(
        &mut self,
        reads: &[(Arc<TableShape>, Filter)],
        is_search: bool,
    ) -> Result<ReadView> {
        for (table, filter) in reads {
            self.ready_to_scan(table, filter).await?;
        }
        let tables = Vec::from_iter(reads.iter().map(|(table, _)| table.id));
        self.ready_snapshot_for(&tables).await?;
        for (table, _) in reads {
            self.check_later_salvages(table).await?;
        }
        reads.iter().for_each(|(table, filter)| self.note_read(table, filter, is_search));
        Ok(self.view_before(self.writes.statement_began(), None, &tables))
    }

    async fn ready_to_scan(&mut self, table: &Arc<TableShape>, filter: &Filter) -> Result<()> {
        self.require_snapshot()?;
        if let Some(timestamp) = table.as_of {
            return Box::pin(self.ready_to_read_as_of(table, filter, Timestamp(timestamp))).await;
        }
        self.lock_added_rows(table, filter).await?;
        if self.locks.cover_reads && !self.is_source(table.id) {
            self.lock_where(table, filter, LockMode::Shared).await?;
        }
        if self.writes.buffer.holds(table.id) {
            self.flush().await?;
        }
        Ok(())
    }

    /// History needs no lock, and shows none of the transaction's own changes. But a transaction
    /// sees nothing later than its snapshot, so that has to move if it is earlier. A move fails if
    /// other reads have been overwritten, so it is left out if the snapshot has the same rows.
    async fn ready_to_read_as_of(
        &mut self,
        table: &TableShape,
        filter: &Filter,
        timestamp: Timestamp,
    ) -> Result<()> {
        self.confirm_snapshot().await?;
        if timestamp <= self.snapshot() {
            return Ok(());
        }
        let now = self.coordinator.moment().await?;
        if (!self.reads.is_empty() || self.snapshot.is_fixed())
            && self.check_catalog(timestamp).is_ok()
        {
            let mut wanted = Reads::default();
            wanted.add(&Arc::new(TableShape { as_of: None, ..table.clone() }), filter.clone());
            match self.check_unchanged(&wanted, self.snapshot(), timestamp).await {
                Err(TransactionError::Conflict { .. }) => {}
                checked => return checked,
            }
        }
        self.move_snapshot(now).await
    }

    async fn ready_snapshot_for(&mut self, tables: &[TableId]) -> Result<()> {
        self.confirm_snapshot().await?;
        let (sources, others): (Vec<_>, Vec<_>) =
            tables.iter().partition(|&&it| self.is_source(it));
        self.prepare_snapshot_for(&others).await?;
        if self.snapshot.is_behind {
            self.refresh_snapshot().await?;
        }
        if tables.iter().any(|&table| self.writes.touch(table))
            && !self.planted(Bug::ReadUnrecordedWrites)
        {
            Box::pin(self.record_writes()).await?;
        }
        self.declare_reads(&others).await?;
        if sources.is_empty() { Ok(()) } else { Box::pin(self.declare_sources(&sources)).await }
    }

    fn view_of(&self, slice: SliceId, table: TableId) -> ReadView {
        self.view_before(self.writes.statement().next(), Some(slice), &[table])
    }

    /// A view of one slice, or of all. It must be taken after the reads are declared, which may
    /// bring news of a backdated commit.
    fn view_before(
        &self,
        statement: Statement,
        slice: Option<SliceId>,
        tables: &[TableId],
    ) -> ReadView {
        let own = self.id.filter(|_| self.participants.has_sent_rows()).map(|id| (id, statement));
        let outcomes = self.council().outcomes(slice, self.snapshot());
        let (holds_locks, earlier) = (self.may_hold_locks(), self.earlier_tables(tables));
        ReadView { holds_locks, snapshot: self.snapshot(), own, outcomes, earlier }
    }

    fn note_read(&mut self, table: &Arc<TableShape>, filter: &Filter, is_search: bool) {
        if table.as_of.is_none() && !self.note_source(table, filter) {
            let shown =
                if self.sources.tests_keys_of(table.id) { Learned::Keys } else { Learned::Rows };
            self.note_unless_locked((shown, is_search), table, filter);
        }
    }

    pub(super) fn note_plain_read(&mut self, table: &Arc<TableShape>, filter: &Filter) {
        self.note_unless_locked((Learned::Rows, false), table, filter);
    }

    fn note_unless_locked(
        &mut self,
        shown: (Learned, bool),
        table: &Arc<TableShape>,
        filter: &Filter,
    ) {
        // A lock keeps rows as they were when it was taken, which may be after a pinned snapshot.
        let is_safe = match self.snapshot.is_pinned() {
            true => self.definitions.is_private(table.id),
            false => self.is_guarded(table.id, filter, LockMode::Shared),
        };
        if !is_safe {
            self.reads.add_showing(shown, table, filter.clone());
        }
    }

    pub(super) fn by_slice(&self, reads: &Reads) -> BTreeMap<SliceId, Vec<TableReads>> {
        reads.by_slice(&self.council().map().layout, self.coordinator.max_search_bytes())
    }

    pub(super) async fn check_reads(&mut self, upto: Timestamp) -> Result<()> {
        let deadline = Instant::now() + MAX_SEARCH_TIME;
        let mut checked = self.check_unchanged(&self.reads, self.snapshot(), upto).await;
        let mut rest = None;
        while let Err(TransactionError::Conflict { table }) = checked
            && (Box::pin(self.has_same_keys(table, upto)).await?
                || Box::pin(self.has_same_findings(table, upto, deadline)).await?)
        {
            let rest = rest.get_or_insert_with(|| Reads(self.reads.0.clone()));
            rest.remove(table);
            checked = Box::pin(self.check_unchanged(rest, self.snapshot(), upto)).await;
        }
        if let Err(TransactionError::Conflict { table }) = &checked {
            self.sources.were_overwritten |= self.avoidable_reads().contains(table);
        }
        checked
    }

    /// Whether only searches have read the table's changed rows, and they still find nothing.
    async fn has_same_findings(
        &self,
        table: TableId,
        upto: Timestamp,
        deadline: Instant,
    ) -> Result<bool> {
        let others = self.searches.as_ref().and_then(|_| self.reads.besides_searches(table));
        let Some(others) = others else { return Ok(false) };
        match self.check_unchanged(&others, self.snapshot(), upto).await {
            Ok(()) => Ok(self.searches_hold(table, upto, deadline).await),
            Err(TransactionError::Conflict { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whether it has only tested keys of the table, and would find the same at `upto`.
    async fn has_same_keys(&self, table: TableId, upto: Timestamp) -> Result<bool> {
        let Some((table, keys)) = self.reads.tested_keys(table) else { return Ok(false) };
        // At its early stamp, a read of its own rows would wait for its own decision.
        if self.writes.touch(table.id) || !matches!(self.halves_of(&keys), Ok(None)) {
            return Ok(false);
        }
        let present_at = |snapshot| {
            let view = move |slice| {
                let outcomes = self.council().outcomes(Some(slice), snapshot);
                let holds_locks = self.may_hold_locks();
                ReadView { holds_locks, snapshot, own: None, outcomes, earlier: None }
            };
            self.fetch(&table, &keys, view)
                .map_ok(|rows| Vec::from_iter(rows.iter().map(Option::is_some)))
        };
        match try_join(present_at(self.snapshot()), present_at(upto)).await {
            Err(TransactionError::FetchTooLarge) => Ok(false),
            found => found.map(|(before, after)| before == after),
        }
    }

    pub(super) async fn check_unchanged(
        &self,
        reads: &Reads,
        after: Timestamp,
        upto: Timestamp,
    ) -> Result<()> {
        self.check_on_slices(reads, after, upto, false).await
    }

    /// Whether forward validation of its reads would pass at once, if nothing changed after `now`.
    pub(super) async fn could_validate_forward(&self, now: Timestamp) -> bool {
        self.check_on_slices(&self.reads, self.snapshot(), now, true).await.is_ok()
    }

    async fn check_on_slices(
        &self,
        reads: &Reads,
        after: Timestamp,
        upto: Timestamp,
        counts_prepared: bool,
    ) -> Result<()> {
        let check = |(slice, reads)| {
            let (checker, outcomes) = (self.id, self.council().outcomes(Some(slice), upto));
            (slice, Request::Check { checker, after, upto, outcomes, reads, counts_prepared })
        };
        let reads = self.by_slice(reads);
        self.coordinator.router().gather(&reads.into_iter().map(check).collect()).await.map(drop)
    }

    /// Fails if a catalog entry that the transaction relies on has changed by `upto`.
    pub(super) fn check_catalog(&self, upto: Timestamp) -> Result<()> {
        Ok(self.catalog.check_used(self.council(), &self.keys_of_mere_sources(), upto)?)
    }
}
