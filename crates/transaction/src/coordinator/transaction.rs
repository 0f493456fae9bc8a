//! One transaction's state on its gateway, and the steps that all its operations share.
//!
//! Any future here may be dropped at any `await`. So whatever a request might do to a slice is
//! noted before the request is sent, and a rollback then reaches every slice that could have been
//! affected.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use tokio::time::Instant;
use understudy_council::{CatalogEntry, Hold, Positions};
use understudy_placement::{MapVersion, SliceId, Statement, Timestamp, TransactionId};
use understudy_rows::{Filter, TableId, TableShape};

use super::backdating::Backdating;
use super::listings::Listings;
use super::provisional::Provisional;
use super::reading::Reads;
use super::writing::buffer::Buffer;
use super::writing::operations::Sent;
use super::writing::read_points::LastChanges;
use super::{Catalog, Coordinator};
use crate::protocol::{Advice, Answer, Caller, LockMode, LockOrder, Request, RequestNumber};
use crate::{Result, TransactionError};

/// A request that is kept waiting reports back, which starts a search for deadlock. It does so less
/// and less often, or a long queue would spend more on reporting than on moving.
const MIN_WAIT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// One transaction, rolled back if dropped. Any of its futures may be dropped half way; after that,
/// or after an error, roll back: wholly, or to a savepoint.
pub struct Transaction {
    pub(super) coordinator: Coordinator,
    /// Given when it first locks or writes, and taken by whatever ends it.
    pub(super) id: Option<TransactionId>,
    pub(super) start_order: LockOrder,
    pub(super) session: Option<i32>,

    pub(super) snapshot: Timestamp,
    /// Keeps the first snapshot readable, since a cursor may still be using it after the snapshot
    /// has moved.
    pub(super) hold: Option<Hold>,
    pub(super) provisional: Option<Provisional>,
    /// It has locked a range whose rows may be newer than the snapshot, which must then move before
    /// the next read.
    pub(super) snapshot_is_behind: bool,
    /// The positions of the writes that slices have acknowledged, and the council has not recorded.
    pub(super) unrecorded: Positions,
    /// Some of those are bulk writes. They are not numbered, so a slice that had lost one could not
    /// tell that from the transaction's next request.
    pub(super) has_unrecorded_batches: bool,
    /// The positions of its other writes, which only a salvage can lose.
    pub(super) recorded: Positions,
    /// What it read without a lock.
    pub(super) reads: Reads,
    pub(super) ranges: Vec<(Arc<TableShape>, Filter, LockMode)>,
    /// The tables that it has locked whole, for want of memory for the locks of their keys.
    pub(super) escalated: BTreeSet<TableId>,
    /// Its reads take shared locks where they may, because it has written in bulk and would be
    /// costly to abort.
    pub(super) reads_lock: bool,
    pub(super) backdating: Backdating,
    pub(super) lock_timeout: Option<Duration>,

    /// The statement number that the next write carries. It may advance several times within one
    /// SQL statement.
    pub(super) statement: Statement,
    /// Queries see the writes from before this.
    pub(super) statement_began: Statement,
    pub(super) has_savepoint: bool,
    pub(super) buffer: Buffer,
    pub(super) sent: Sent,
    /// It has locked a range, or a row that had just changed, so others are likely to wait for it.
    pub(super) is_contended: bool,
    pub(super) slices: BTreeMap<SliceId, SliceProgress>,
    /// The version of the map under which it last knew that it had lost no lock.
    pub(super) locks_confirmed: MapVersion,
    pub(super) last_request: RequestNumber,
    /// A lock call that has not completed, and the slices that it went to.
    pub(super) open_call: Option<(RequestNumber, Vec<SliceId>)>,
    /// A flush or an undo was cut short, so the slices' statements from this one on are in doubt.
    pub(super) doubtful_from: Option<Statement>,
    pub(super) granted_bulk: bool,
    /// The ranges of keys that bulk inserts found vacant, and that only their rows keep so.
    pub(super) vacancies: Vec<(Statement, Arc<TableShape>, Filter)>,
    /// See [`watch_writes`](Self::watch_writes).
    pub(super) watched: Option<(TableId, Statement)>,
    /// It has changed rows or entries that others may have read since its snapshot.
    pub(super) wrote_shared: bool,
    /// The keys of the new entries that others may have found missing.
    pub(super) new_entries: BTreeSet<String>,
    pub(super) written: BTreeSet<TableId>,
    /// Shared with the savepoints, which restore it.
    pub(super) last_changes: Arc<LastChanges>,
    /// It has asked the council for a timestamp at which to validate its reads.
    pub(super) has_early_stamp: bool,

    pub(super) catalog: Catalog,
    pub(super) catalog_changed: bool,
    pub(super) listings: Listings,
    pub(super) private: BTreeSet<TableId>,
    pub(super) created: BTreeSet<TableId>,
}

/// Who can notice a change to a catalog entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Even somebody who only lists the catalog.
    Everybody,
    /// Only those who use the entry, as when `TRUNCATE` gives a table new storage.
    Users,
    /// No other session, as with a temporary table.
    OwnSession,
}

/// A slice that may hold the transaction's locks or rows.
#[derive(Default)]
pub(super) struct SliceProgress {
    pub acknowledged: RequestNumber,
    /// No rows of a later statement were sent to it.
    pub written_upto: Option<Statement>,
    /// The last thing that it was sent was a prepare, and it has acknowledged that.
    pub is_prepared: bool,
}

impl Transaction {
    pub(super) fn new(coordinator: Coordinator) -> Transaction {
        Transaction {
            locks_confirmed: coordinator.council().map().version,
            coordinator,
            id: None,
            session: None,
            start_order: LockOrder::default(),
            snapshot: Timestamp::default(),
            hold: None,
            provisional: None,
            snapshot_is_behind: false,
            unrecorded: Positions::default(),
            has_unrecorded_batches: false,
            recorded: Positions::default(),
            reads: Reads::default(),
            ranges: Vec::new(),
            escalated: BTreeSet::new(),
            reads_lock: false,
            backdating: Backdating::default(),
            lock_timeout: None,
            statement: Statement::default(),
            statement_began: Statement::default(),
            has_savepoint: false,
            buffer: Buffer::default(),
            sent: Sent::default(),
            is_contended: false,
            slices: BTreeMap::new(),
            last_request: RequestNumber::default(),
            open_call: None,
            doubtful_from: None,
            granted_bulk: false,
            vacancies: Vec::new(),
            watched: None,
            wrote_shared: false,
            new_entries: BTreeSet::new(),
            written: BTreeSet::new(),
            last_changes: Arc::default(),
            has_early_stamp: false,
            catalog: Catalog::default(),
            catalog_changed: false,
            listings: Listings::default(),
            private: BTreeSet::new(),
            created: BTreeSet::new(),
        }
    }

    /// Starts a statement, or a further step of one that must see the steps before. Call it before
    /// anything else. Only the first call costs a round trip.
    pub async fn next_statement(&mut self) -> Result<()> {
        self.has_opaque_listing();
        if self.hold.is_none() {
            let snapshot = self.coordinator.timestamp().await?;
            let hold = self.coordinator.council().hold(snapshot);
            self.catalog.advance(self.coordinator.council(), snapshot, None)?;
            (self.snapshot, self.hold) = (snapshot, Some(hold));
        }
        self.close_grants();
        self.confirm_bulk_inserts().await?;
        if self.has_unrecorded_batches {
            Box::pin(self.record_writes()).await?;
        }
        // Buffered rows have the columns that their table had when they were written.
        if self.catalog_changed || self.buffer.is_full() {
            self.flush().await?;
            self.catalog_changed = false;
        }
        // A statement that follows `LOCK TABLE` is best planned under the catalog that it will run
        // in.
        if self.snapshot_is_behind && self.reads.is_empty() {
            Box::pin(self.refresh_snapshot()).await?;
        }
        self.statement_began = self.advance_statement();
        Ok(())
    }

    /// Limits each later wait for another transaction. The limit is noticed within a tenth of a
    /// second.
    pub fn set_lock_timeout(&mut self, timeout: Option<Duration>) {
        self.lock_timeout = timeout;
    }

    /// `None` until the transaction first locks or writes.
    pub fn id(&self) -> Option<TransactionId> {
        self.id
    }

    /// The timestamp at which it reads. It may yet move forward.
    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    /// The catalog at the snapshot, with this transaction's changes. Reads of it are validated too.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Sets or removes a catalog entry. Of two transactions that change one, the later to commit
    /// gets 40001.
    pub fn change_catalog(&mut self, key: String, entry: Option<CatalogEntry>) {
        self.change_catalog_for(Audience::Everybody, key, entry);
    }

    /// Like [`change_catalog`](Self::change_catalog), for a change that fewer transactions can
    /// notice, and that therefore causes fewer conflicts.
    pub fn change_catalog_for(
        &mut self,
        audience: Audience,
        key: String,
        entry: Option<CatalogEntry>,
    ) {
        match (audience, self.catalog.committed.get(&key)) {
            (Audience::OwnSession, _) => {}
            (_, Some(_)) => self.wrote_shared = true,
            (_, None) => _ = self.new_entries.insert(key.clone()),
        }
        if audience == Audience::Everybody && self.catalog.peek(&key) != entry.as_ref() {
            self.backdating.listed_changes.insert(key.clone());
        }
        self.catalog.rely_on(&key);
        Arc::make_mut(&mut self.catalog.own).insert(key, entry);
        self.catalog_changed = true;
    }

    /// Whether all that others can notice of it is new entries, as with `CREATE TABLE AS`.
    pub(super) fn only_creates(&self) -> bool {
        !self.wrote_shared && self.catalog.changed_keys().any(|key| self.new_entries.contains(key))
    }

    /// If not, it is serialized at its snapshot like a reader, and its reads need no validation.
    pub(super) fn is_noticeable(&self) -> bool {
        self.wrote_shared || self.only_creates()
    }

    /// Charges the transaction's catalog changes to a user's quota. By default nobody is charged.
    pub fn charge_catalog_to(&mut self, author: understudy_council::Author) {
        self.catalog.author = author;
    }

    /// An id that no table has had. The table is private to this transaction, and its rows are
    /// discarded unless the transaction commits a catalog entry that owns them.
    pub async fn create_table(&mut self) -> Result<TableId> {
        self.create_table_for(None).await
    }

    /// As [`create_table`](Self::create_table). With an owner, the table is temporary, and its rows
    /// count against that user's quota.
    pub async fn create_table_for(&mut self, temporary_owner: Option<u64>) -> Result<TableId> {
        let number = self.coordinator.council().allocate_ids(1).await?.start;
        let table =
            temporary_owner.map_or(TableId(number), |owner| TableId::temporary(number, owner));
        self.created.insert(table);
        self.private.insert(table);
        Ok(table)
    }

    /// Declares that nobody else can see this table, as with a temporary one. Its reads are not
    /// checked, and a transaction that writes only private tables never conflicts.
    pub fn mark_private(&mut self, table: TableId) {
        self.private.insert(table);
    }

    /// Fails unless there is a snapshot, and all that has been read of the catalog agrees with it.
    pub(super) fn require_snapshot(&self) -> Result<()> {
        let misuse =
            || TransactionError::Misuse("a transaction was used before its first statement".into());
        self.hold.as_ref().ok_or_else(misuse)?;
        self.check_catalog(self.snapshot)
    }

    /// The horizon stays at or below this for as long as the transaction runs.
    pub(super) fn first_snapshot(&self) -> Timestamp {
        self.hold.as_ref().map_or(self.snapshot, Hold::snapshot)
    }

    pub(super) fn advance_statement(&mut self) -> Statement {
        self.statement = self.statement.next();
        self.statement
    }

    pub(super) fn ensure_id(&mut self) -> TransactionId {
        *self.id.get_or_insert_with(|| {
            self.start_order = self.coordinator.next_lock_order();
            self.coordinator.registry().enter(self.start_order, self.session)
        })
    }

    pub(super) fn next_request(&mut self) -> RequestNumber {
        self.last_request.0 += 1;
        self.last_request
    }

    /// Makes a request for each slice, all with one new number.
    pub(super) fn make_requests<T>(
        &mut self,
        parts: impl IntoIterator<Item = (SliceId, T)>,
        request: impl Fn(Caller, T) -> Request,
    ) -> BTreeMap<SliceId, Request> {
        let (transaction, number) = (self.ensure_id(), self.next_request());
        let addressed = |(slice, part)| {
            let progress = self.slices.entry(slice).or_default();
            let after = progress.acknowledged;
            progress.is_prepared = false;
            (
                slice,
                request(
                    Caller {
                        transaction,
                        number,
                        after,
                        start_order: self.start_order,
                        max_wait: MIN_WAIT_TIMEOUT,
                    },
                    part,
                ),
            )
        };
        parts.into_iter().map(addressed).collect()
    }

    /// Sends the requests until none is still waiting for another transaction, and gives the
    /// answers. An answer that tells a lock call to give way ends it early, and comes last.
    pub(super) async fn send_until_granted(
        &mut self,
        requests: BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let outdated = OptionFuture::from(self.until_outdated());
        tokio::select! {
            biased;
            answers = self.send_and_wait(requests) => answers,
            Some(error) = outdated => Err(error),
        }
    }

    async fn send_and_wait(
        &mut self,
        mut requests: BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let (id, coordinator) = (self.ensure_id(), self.coordinator.clone());
        let mut answered = Vec::with_capacity(requests.len());
        let (mut waiting, mut max_wait) = (None, MIN_WAIT_TIMEOUT);
        let began = Instant::now();
        loop {
            let (round_began, mut blockers, mut gives_way) = (answered.len(), Vec::new(), false);
            let mut answers = coordinator.router().ask_all(&requests);
            while !gives_way && let Some((slice, answer)) = answers.next().await {
                match answer? {
                    Answer::Waiting(more) => blockers.extend(more),
                    answer => {
                        if let Answer::Durable(position) | Answer::Applied(_, position) = answer {
                            self.unrecorded.note(slice, position);
                        }
                        gives_way = answer.gives_way();
                        answered.push((slice, answer));
                    }
                }
            }
            drop(answers);
            if gives_way {
                return Ok(answered);
            }
            for (slice, _) in &answered[round_began..] {
                self.acknowledge(*slice, requests.remove(slice));
            }
            if requests.is_empty() {
                return Ok(answered);
            }
            let time_left =
                self.lock_timeout.map(|timeout| timeout.saturating_sub(began.elapsed()));
            if time_left == Some(Duration::ZERO) && !blockers.is_empty() {
                return Err(TransactionError::LockTimeout);
            }
            waiting.get_or_insert_with(|| Waiting(&coordinator, id));
            match coordinator.advise(id, None, blockers, began.elapsed()).await? {
                Advice::Wait => max_wait = MAX_WAIT_TIMEOUT.min(2 * max_wait),
                Advice::AskAgainSoon => max_wait = MIN_WAIT_TIMEOUT,
                Advice::GiveUp => return Err(TransactionError::Deadlock),
                Advice::PassBarriers => self.start_order = LockOrder::default(),
            }
            max_wait = time_left.map_or(max_wait, |left| left.clamp(MIN_WAIT_TIMEOUT, max_wait));
            for caller in requests.values_mut().filter_map(Request::caller) {
                (caller.start_order, caller.max_wait) = (self.start_order, max_wait);
            }
        }
    }

    pub(super) fn acknowledge(&mut self, slice: SliceId, request: Option<Request>) {
        let mut logged = request.filter(|request| !request.only_waits());
        let is_prepared = logged.as_ref().is_some_and(Request::prepares);
        if let Some(caller) = logged.as_mut().and_then(Request::caller) {
            let progress = self.slices.entry(slice).or_default();
            (progress.acknowledged, progress.is_prepared) = (caller.number, is_prepared);
        }
    }
}

/// Takes a wait off the record however it ends, so that it cannot be mistaken for part of a
/// deadlock.
struct Waiting<'c>(&'c Coordinator, TransactionId);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.stop_waiting(self.1, None);
    }
}
