//! Strict two-phase locking, on many slices at once.
//!
//! A transaction locks *keys*, or *ranges*: predicate locks on all the rows that pass a filter. It
//! holds them until it ends.
//!
//! A call for keys joins the queues on all its slices in one round trip, and carries a
//! [`LockOrder`](crate::protocol::LockOrder). A slice queues it only behind calls of an earlier
//! order, so calls cannot wait for each other in a cycle. A call that arrives out of order releases
//! what it took and starts again with a new order. A call that meets a range lock also releases
//! what it took, and waits holding nothing. It thus neither deadlocks with the range nor holds up
//! transactions that share no rows with the range.
//!
//! A call for a range asks every slice for the lock. If any has conflicting holders, the call turns
//! its locks into *barriers* on all the slices. A barrier stops younger transactions and lets older
//! ones finish, so the way is soon clear and the call asks again.
//!
//! The invariants are these:
//!
//! 1. Every key's queue is sorted by lock order.
//! 2. A call never holds part of a range while it waits for the rest.
//! 3. A transaction that has lost a lock, for example with both copies of a slice, cannot prepare.
//!
//! This prevents deadlock only between single calls. Transactions that make several calls can still
//! deadlock, which `deadlock` detects. The only shared key locks are those with which `operations`
//! wait for their turn.
//!
//! A slice has only so much memory for locks. A call that it refuses is *escalated*: the whole
//! table is locked instead, after which the transaction needs no other lock on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use understudy_host::{Bug, probe};
use understudy_placement::{MapVersion, SliceId, Timestamp};
use understudy_rows::{Filter, Key, Row, TableId, TableShape};

use super::reading::{KeysBySlice, PAUSES_FOR_ROOM_MS, Reads, small_share};
use super::{ReadPoint, Transaction};
use crate::protocol::{
    Answer, KeyLock, LockMode, Range, RangeRequest, Request, RequestNumber, is_narrow,
};
use crate::router::unexpected;
use crate::{Result, TransactionError};

/// Calls are numbered from 1, so releasing this one gives nothing back.
const NO_CALL: RequestNumber = RequestNumber(0);

#[derive(Default)]
pub(super) struct Locks {
    ranges: Vec<(Arc<TableShape>, Filter, LockMode)>,
    /// The tables that it has locked whole, for want of memory for the locks of their keys.
    escalated: BTreeSet<TableId>,
    /// The version of the map under which it last knew that it had lost no lock.
    confirmed: MapVersion,
    /// A lock call that has not completed, and the slices that it went to.
    pub open_call: Option<(RequestNumber, Vec<SliceId>)>,
    /// It has locked a range, or a row that had just changed, so others are likely to wait for it.
    pub are_contended: bool,
    /// Its reads take shared locks where they may, because it has written in bulk and would be
    /// costly to abort.
    pub cover_reads: bool,
    pub timeout: Option<Duration>,
    /// The tables that it has locked and not written since their definitions were last checked.
    pub unchecked: Vec<TableId>,
}

impl Locks {
    pub fn new(confirmed: MapVersion) -> Locks {
        Locks { confirmed, ..Locks::default() }
    }

    pub fn is_escalated(&self, table: TableId) -> bool {
        self.escalated.contains(&table)
    }

    fn note_granted(&mut self, table: TableId) {
        if !self.unchecked.contains(&table) {
            self.unchecked.push(table);
        }
    }

    /// Whether it has locked any range of the table.
    pub fn cover(&self, table: TableId) -> bool {
        self.ranges.iter().any(|(locked, ..)| locked.id == table)
    }

    /// Some of the locked ranges, as reads to validate.
    pub fn ranges(&self, test: impl Fn(TableId, LockMode) -> bool) -> Reads {
        let mut reads = Reads::default();
        let ranges = self.ranges.iter().filter(|(table, _, mode)| test(table.id, *mode));
        ranges.for_each(|(table, filter, _)| reads.add(table, filter.clone()));
        reads
    }
}

impl Transaction {
    /// Locks these keys, present or absent, until the transaction ends, and gives their newest rows
    /// under all of this transaction's changes so far. Keys may repeat. Pass all of a statement's
    /// keys in one call: such calls never deadlock each other, unless their keys take megabytes.
    pub async fn lock(
        &mut self,
        table: &Arc<TableShape>,
        keys: &[Key],
    ) -> Result<Vec<Option<Row>>> {
        self.lock_keys(table, keys, self.planted(Bug::LockLikeAnInsert)).await
    }

    /// Like [`lock`](Self::lock), for a statement that will fill each key that it finds vacant or
    /// else fail, and that makes no use of the rows that it finds. It conflicts with less.
    pub async fn lock_to_insert(
        &mut self,
        table: &Arc<TableShape>,
        keys: &[Key],
    ) -> Result<Vec<Option<Row>>> {
        self.lock_keys(table, keys, true).await
    }

    async fn lock_keys(
        &mut self,
        table: &Arc<TableShape>,
        keys: &[Key],
        inserts: bool,
    ) -> Result<Vec<Option<Row>>> {
        self.require_snapshot()?;
        if let Some((first, second)) = self.halves_of(keys)? {
            let mut rows = Box::pin(self.lock_keys(table, first, inserts)).await?;
            rows.extend(Box::pin(self.lock_keys(table, second, inserts)).await?);
            return Ok(rows);
        }
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        if self.writes.buffer.is_full() {
            self.flush().await?;
        }
        self.claim(table.id).await?;
        match inserts {
            true => self.declare_inserts(table.id).await?,
            false => {
                self.declare_reads(&[table.id]).await?;
                self.sources.note_lock(table, keys.iter().map(|key| Filter::for_key(table, key)));
            }
        }
        let (revisited, unfinished) =
            (self.writes.sent.among(table.id, keys), &mut self.writes.sent.unfinished_locks);
        let earlier = unfinished.len();
        unfinished.extend((!revisited.is_empty()).then(|| (table.clone(), revisited)));
        let mut rows = self.take_locks(table, keys).await?;
        if !inserts {
            self.sources.locked_upto = self.snapshot();
        }
        if !self.definitions.is_private(table.id)
            && !self.has_written_since(&ReadPoint::default(), table.id)
        {
            self.locks.note_granted(table.id);
        }
        self.writes.sent.unfinished_locks.truncate(earlier);
        self.writes.buffer.overlay(table.id, keys, &mut rows)?;
        Ok(rows)
    }

    pub(super) async fn take_locks(
        &mut self,
        table: &Arc<TableShape>,
        keys: &[Key],
    ) -> Result<Vec<Option<Row>>> {
        if self.locks.is_escalated(table.id) {
            return Box::pin(self.read_keys(table, keys)).await;
        }
        let keys_by_slice = KeysBySlice::new(&self.council().map().layout, table, keys);
        let mut locked = vec![None; keys.len()];
        let mut newest = None;
        let share = small_share(keys_by_slice.slice_count());
        let mut answers = self.queue_for(table, &keys_by_slice, false, Some(share)).await;
        let lacks_rows = |(_, answer): &(_, Answer)| matches!(answer, Answer::LockedWithoutRows);
        for earlier in 0..=PAUSES_FOR_ROOM_MS.len() {
            if !answers.as_ref().is_ok_and(|answers| answers.iter().any(lacks_rows)) {
                break;
            }
            // Large rows take a turn, as those of a snapshot read do. The keys are held by now, so
            // the turn is not spent waiting for them.
            probe!("transaction: a lock call asks again for its large rows");
            drop(answers);
            let coordinator = self.coordinator.clone();
            let (_turn, max_bytes) = Box::pin(coordinator.large_read(earlier)).await;
            answers = Box::pin(self.queue_for(table, &keys_by_slice, false, max_bytes)).await;
        }
        match answers {
            // The statement goes on, so it must not keep its place in the queues of these keys.
            Err(TransactionError::FetchTooLarge) => self.release_open_call().await?,
            Err(TransactionError::LockBudget(_)) if self.may_lock(table.id) => {
                Box::pin(self.escalate(table, LockMode::Exclusive)).await?;
                self.locks.escalated.insert(table.id);
                return Box::pin(self.read_keys(table, keys)).await;
            }
            _ => {}
        }
        for (slice, answer) in answers? {
            let Answer::Locked { rows, changed_by } = answer else {
                return Err(unexpected(answer));
            };
            keys_by_slice.copy_rows(slice, rows, &mut locked);
            newest = newest.max(changed_by);
        }
        assert!(self.locks.open_call.is_none(), "a lock call is complete before its rows are used");
        if let Some(newest) = newest.filter(|_| !self.definitions.is_private(table.id)) {
            self.locks.are_contended = true;
            if let Err(error) = self.move_snapshot_past(newest).await {
                let newer = Reads::of_keys(table, keys);
                return Err(Box::pin(self.explain_failed_move(error, newer)).await);
            }
        }
        Ok(locked)
    }

    /// A call that `is_shared` is left open, for the operations that follow to give back.
    pub(super) async fn queue_for(
        &mut self,
        table: &Arc<TableShape>,
        keys_by_slice: &KeysBySlice<'_>,
        is_shared: bool,
        max_bytes: Option<usize>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        self.ensure_id();
        let (mut times_out_of_order, mut met_range) = (0, false);
        loop {
            let (lock_order, snapshot) = (self.coordinator.next_lock_order(), self.snapshot());
            let key_lock = |caller, keys| KeyLock {
                caller,
                lock_order,
                snapshot,
                table: table.clone(),
                keys,
                is_shared,
                max_bytes,
            };
            let requests = self.make_requests(keys_by_slice.parts(), |caller, keys| {
                Request::LockKeys(key_lock(caller, keys))
            });
            let call = self.participants.last_request();
            self.locks.open_call = Some((call, requests.keys().copied().collect()));
            let answers = self.send_until_granted(requests).await?;
            match answers.last() {
                Some(&(_, Answer::OutOfOrder(by))) => {
                    probe!("transaction: a lock call arrives out of order");
                    times_out_of_order += 1;
                    self.release_open_call().await?;
                    self.coordinator.advance_lock_order_past(by, times_out_of_order);
                }
                Some(&(slice, Answer::Obstructed)) => {
                    probe!("transaction: a lock call waits for a range");
                    met_range = true;
                    self.release_open_call().await?;
                    let part = keys_by_slice.parts().filter(|(other, _)| *other == slice);
                    let requests = self.make_requests(part, |caller, keys| {
                        Request::AwaitKeys(key_lock(caller, keys))
                    });
                    self.send_until_granted(requests).await?;
                }
                _ => {
                    self.locks.open_call.take_if(|_| !is_shared);
                    if met_range {
                        // The range's owner may have changed the table's definition. If so, failing
                        // now wastes less work than failing at commit.
                        self.check_catalog(self.coordinator.timestamp().await?)?;
                    }
                    return Ok(answers);
                }
            }
        }
    }

    /// Fails if a slice has dropped the transaction's locks. What it read under them might then be
    /// older than the commits `upto`, which it is about to see. Its own commit would fail in any
    /// case, so this only spares the client an inconsistent view before then.
    ///
    /// This nearly always sends nothing. A lock is lost only when a slice aborts its holder or
    /// changes roles. Either event advances the map's version before anybody else can have the row,
    /// and so before the timestamp of any change to it.
    pub(super) async fn confirm_locks(&mut self, upto: Timestamp) -> Result<()> {
        if self.coordinator.newest_timestamp() < upto {
            self.coordinator.timestamp().await?;
        }
        let map_version = self.council().map().version;
        if map_version == self.locks.confirmed {
            return Ok(());
        }
        let locked = self.participants.such_that(|it| it.acknowledged > NO_CALL);
        self.tell_each(&locked, |caller| Request::Release { caller, call: NO_CALL }).await?;
        self.locks.confirmed = map_version;
        Ok(())
    }

    /// Gives back the locks that the calls after `earlier` have taken, which were all for these
    /// keys. Nothing may have been made of their rows. A table that has been locked instead stays
    /// so.
    pub(super) async fn release_keys_since(
        &mut self,
        earlier: RequestNumber,
        table: &TableShape,
        keys: &[Key],
    ) -> Result<()> {
        if self.locks.is_escalated(table.id) {
            return Ok(());
        }
        let keys_by_slice = KeysBySlice::new(&self.council().map().layout, table, keys);
        let slices = Vec::from_iter(keys_by_slice.parts().map(|(slice, _)| slice));
        for call in (earlier.0 + 1..=self.participants.last_request().0).map(RequestNumber) {
            self.tell_each(&slices, |caller| Request::Release { caller, call }).await?;
        }
        Ok(())
    }

    pub(super) async fn release_open_call(&mut self) -> Result<()> {
        let Some((call, slices)) = self.locks.open_call.clone() else { return Ok(()) };
        self.tell_each(&slices, |caller| Request::Release { caller, call }).await?;
        self.locks.open_call = None;
        Ok(())
    }

    /// Locks every row that passes `filter`, now or later, until the transaction ends. Later reads
    /// see the newest of them. Bulk `Replace` and `Delete` need an exclusive lock on the rows that
    /// they change. A shared lock that the [policy](Self::restrict_locks) forbids is not taken:
    /// reads of those rows are then validated like any that no lock covers.
    pub async fn lock_where(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        mode: LockMode,
    ) -> Result<()> {
        self.lock_rows(table, filter, mode, false).await
    }

    /// The same for a lock that the client has asked for, and may have. The policy can then only
    /// keep it from being escalated.
    pub async fn lock_as_asked(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        mode: LockMode,
    ) -> Result<()> {
        self.lock_rows(table, filter, mode, true).await
    }

    async fn lock_rows(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        mode: LockMode,
        is_asked_for: bool,
    ) -> Result<()> {
        if table.as_of.is_none() && !self.sources.are_checked() {
            self.claim(table.id).await?;
        }
        let whole = Filter::default();
        let filter = if self.is_too_long(filter) { &whole } else { filter };
        // Otherwise the range would deadlock with each of those who are queued for these rows.
        if table.as_of.is_none() {
            Box::pin(self.lock_added_rows(table, filter)).await?;
        }
        if mode == LockMode::Shared && !is_asked_for && !self.may_lock(table.id) {
            return self.require_snapshot();
        }
        match self.lock_range(table, filter, mode).await {
            Err(TransactionError::LockBudget(_)) if self.may_lock(table.id) => {
                Box::pin(self.escalate(table, mode)).await
            }
            locked => locked,
        }
    }

    /// Gives up a call that a slice has no memory for, and locks the whole table.
    async fn escalate(&mut self, table: &Arc<TableShape>, mode: LockMode) -> Result<()> {
        self.release_open_call().await?;
        self.lock_range(table, &Filter::default(), mode).await
    }

    async fn lock_range(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
        mode: LockMode,
    ) -> Result<()> {
        self.require_snapshot()?;
        if table.as_of.is_some() || self.is_guarded(table.id, filter, mode) {
            return Ok(());
        }
        let id = self.ensure_id();
        self.locks.are_contended = true;
        self.coordinator.registry().update(id, |active| active.heavy |= !is_narrow(filter, table));
        let slices = self.council().map().layout.slices_for_filter(table, filter);
        let (call, lock_order) =
            (self.participants.next_request(), self.coordinator.next_lock_order());
        self.locks.open_call = Some((call, slices.clone()));
        let range =
            |blocks_all| Range { call, lock_order, filter: filter.clone(), mode, blocks_all };
        for round in 0_u64.. {
            let requests = self.range_requests(table, &slices, range(true));
            if self.try_once(requests).await? {
                break;
            }
            probe!("transaction: a range waits behind barriers");
            let requests = self.range_requests(table, &slices, range(false));
            self.send_until_granted(requests).await?;
            if round > 0 {
                // Two old transactions pass each other's barriers, and could collide in step for
                // ever.
                sleep(Duration::from_millis(self.coordinator.host().random() % round.min(50)))
                    .await;
            }
        }
        self.locks.open_call = None;
        self.locks.ranges.push((table.clone(), filter.clone(), mode));
        if mode == LockMode::Exclusive {
            self.sources.note_lock(table, std::iter::once(filter).cloned());
        }
        self.locks.note_granted(table.id);
        self.snapshot.is_behind = true;
        Ok(())
    }

    /// A lock is on a table's storage, and keeps nobody out if that had been replaced when it was
    /// granted. `now` must have been asked for since then.
    pub(super) fn check_locked_tables(&mut self, now: Timestamp) -> Result<()> {
        let mut outcome = Ok(());
        for table in std::mem::take(&mut self.locks.unchecked) {
            let key = self.catalog.key_of_table(table);
            if let Err(changed) = self.council().check_catalog(&key, self.snapshot(), now) {
                // A statement that asks again, after a rollback to a savepoint, must fail again.
                self.locks.ranges.retain(|(locked, ..)| locked.id != table);
                outcome = Err(changed.into());
            }
        }
        outcome
    }

    fn range_requests(
        &mut self,
        table: &Arc<TableShape>,
        slices: &[SliceId],
        range: Range,
    ) -> BTreeMap<SliceId, Request> {
        self.make_requests(slices.iter().map(|&slice| (slice, range.clone())), |caller, range| {
            Request::LockRange(RangeRequest { caller, table: table.clone(), range })
        })
    }

    /// Whether every slice granted its request at once.
    async fn try_once(&mut self, mut requests: BTreeMap<SliceId, Request>) -> Result<bool> {
        let answers = self.coordinator.router().gather(&requests).await?;
        let granted = answers.iter().all(|(_, answer)| matches!(answer, Answer::Done));
        if granted {
            answers
                .into_iter()
                .for_each(|(slice, _)| self.acknowledge(slice, requests.remove(&slice)));
        }
        Ok(granted)
    }

    /// Whether nobody else can change the rows that pass `filter`, or for `Exclusive`, lock them.
    pub fn is_guarded(&self, table: TableId, filter: &Filter, mode: LockMode) -> bool {
        let covers = |(locked, wider, held): &(Arc<TableShape>, Filter, LockMode)| {
            locked.id == table
                && *held >= mode
                && wider.conditions.iter().all(|condition| filter.conditions.contains(condition))
        };
        self.definitions.is_private(table) || self.locks.ranges.iter().any(covers)
    }

    /// Whether the transaction has sent any request to lock or write, so that others may be waiting
    /// for it.
    pub fn may_hold_locks(&self) -> bool {
        self.id.is_some()
    }
}
