//! Serving lock calls.
//!
//! A lock is granted once the standby has received it, without waiting for a disk. It then outlives
//! either copy, and if it dies with both, the transaction's next request here shows that it is
//! missing.

use std::sync::Arc;

use tokio::time::Instant;
use understudy_fallback::Ticket;
use understudy_host::{Bug, probe};
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::{FetchedBytes, Filter, Key, TableId, TableShape};
use understudy_storage::{Attempt, Current, Lookup, TableView};

use super::SliceState;
use super::locks::{QueuePosition, bytes_of_keys, bytes_of_range, covers};
use super::slice_request::{Blocked, FEW_KEYS, SliceRequest, StepResult};
use super::state::{END_OF_TIME, Step};
use crate::protocol::{Answer, Blocker, Caller, KeyLock, Range, RangeRequest, RequestNumber};
use crate::{Result, TransactionError, sizes};

/// A range copies the keys that others hold in it. Beyond this much, one range at a time may.
const FREELY_COPIED_BYTES: usize = 256 << 10;

/// The transactions that may keep a range from being granted, as of one moment.
struct RangeConflicts {
    holders: Vec<Blocker>,
    /// Each is in the way if some row passes its filter.
    possible_conflicts: Vec<(Blocker, Filter)>,
    /// Watches every other transaction's undecided rows.
    view: TableView,
}

impl SliceRequest<'_> {
    pub async fn lock_keys(&self, request: &KeyLock) -> Result<Answer> {
        self.require_room_for_lock().await?;
        let until = Instant::now() + request.caller.max_wait;
        let mut lookup = Lookup::new(request.table.clone(), &request.keys).limited();
        let ticket = loop {
            // Others may have taken the room while it fetched.
            self.participant.admit_locks(self, &request.caller, bytes_of_keys(&request.keys))?;
            match self.join_queues(request, &mut lookup)? {
                Attempt::Ready(Ok(ticket)) => break ticket,
                Attempt::Ready(Err(give_way)) => return Ok(give_way),
                Attempt::Cold => lookup = self.fetch(lookup, request.keys.len()).await?,
            }
        };
        loop {
            match self.take_keys(request, &mut lookup)? {
                StepResult::Done(answer) => {
                    lookup.release_rows();
                    return self.received(ticket).await.map(|()| answer);
                }
                StepResult::Cold => lookup = self.fetch(lookup, request.keys.len()).await?,
                StepResult::Blocked(blocked) => {
                    lookup.release_rows();
                    if let Some(waiting) = self.wait(blocked, until).await {
                        return Ok(waiting);
                    }
                }
            }
        }
    }

    /// Gives the ticket of the log entry that queued the call, or the answer that tells the call to
    /// start again.
    fn join_queues(
        &self,
        request: &KeyLock,
        lookup: &mut Lookup,
    ) -> Result<Attempt<Result<Ticket, Answer>>> {
        let KeyLock {
            caller: Caller { transaction, number, .. },
            lock_order,
            ref table,
            ref keys,
            is_shared,
            ..
        } = *request;
        let mut state = self.primary()?;
        if !self.is_new(&state.transactions, &request.caller)? {
            return Ok(Attempt::Ready(Ok(state.ticket())));
        }
        let Attempt::Ready(obstructions) = self.obstructions(&state, request, lookup)? else {
            return Ok(Attempt::Cold);
        };
        Ok(Attempt::Ready(if !obstructions.is_empty() {
            Err(Answer::Obstructed)
        } else if let Some(later) =
            state.locks.later_in_queue(transaction, lock_order, table.id, keys)
        {
            Err(Answer::OutOfOrder(later))
        } else {
            let mut keys = keys.clone();
            // It needs no turn to add to a row again.
            keys.retain(|key| !is_shared || !state.rows.is_adding_to(transaction, table.id, key));
            let step = Step::LockKeys { number, lock_order, table: table.id, keys, is_shared };
            Ok(state.append_lazily(step.of(transaction)))
        }))
    }

    /// The transactions whose ranges or unlocked rows cover the keys that the caller does not hold
    /// yet.
    fn obstructions(
        &self,
        state: &SliceState,
        request: &KeyLock,
        lookup: &mut Lookup,
    ) -> Result<Attempt<Vec<Blocker>>> {
        let KeyLock {
            caller: Caller { transaction, start_order, .. }, ref table, ref keys, ..
        } = *request;
        let blocking_ranges = || state.locks.blocking_ranges(transaction, start_order, table.id);
        if blocking_ranges().next().is_none()
            && !state
                .rows
                .writers(table.id)
                .into_iter()
                .any(|it| state.transactions.has_operated(it))
            && !state.transactions.has_bulk_rows_of_others(table.id, transaction)
        {
            return Ok(Attempt::Ready(Vec::new()));
        }
        let Attempt::Ready(found) = self.look_up(state, lookup, transaction, END_OF_TIME)? else {
            return Ok(Attempt::Cold);
        };
        let is_queued = |writer, key| state.locks.is_queued(writer, table.id, key);
        let mut blockers = Vec::new();
        for (key, current) in keys.iter().zip(found) {
            if is_queued(transaction, key) {
                continue;
            }
            blockers.extend(
                current.pending.filter(|writer| !is_queued(*writer, key)).map(Blocker::holder),
            );
            let over = blocking_ranges()
                .filter(|(_, range)| covers(&range.filter, table, key, current.row.as_ref()));
            blockers.extend(over.map(|(blocker, _)| blocker));
        }
        Ok(Attempt::Ready(blockers))
    }

    fn take_keys(&self, request: &KeyLock, lookup: &mut Lookup) -> Result<StepResult<Answer>> {
        let transaction = request.caller.transaction;
        let mut state = self.primary()?;
        if self.is_new(&state.transactions, &request.caller)? {
            // This copy was deposed, and has since been given the other's log.
            return Err(self.try_other_copy());
        }
        let KeyLock { ref table, ref keys, is_shared, .. } = *request;
        let queued = keys.iter().filter(|key| state.locks.is_queued(transaction, table.id, key));
        let ahead = |key| state.locks.ahead_of(transaction, table.id, key, is_shared);
        if let Some(next) = queued.clone().rev().find_map(|key| ahead(key).last()) {
            // Nobody in between is named, or each search for deadlock would walk the whole queue.
            let holders = |key| holders_of(&state, (table.id, key), ahead(key).next(), transaction);
            let blockers = queued.flat_map(holders).collect();
            return Ok(StepResult::Blocked(Blocked::behind(&mut state, next, blockers)));
        }
        if is_shared {
            return Ok(StepResult::Done(Answer::Done));
        }
        let since = request.snapshot.max(state.rows.horizon());
        let Attempt::Ready(found) = self.look_up(&state, lookup, transaction, since)? else {
            return Ok(StepResult::Cold);
        };
        // A transaction that was ahead in the queue may have written the row in bulk, and released
        // only its key lock.
        let mut writers = Vec::from_iter(found.iter().filter_map(|current| current.pending));
        for (key, current) in keys.iter().zip(&found) {
            for &adder in &current.adders {
                if state.locks.is_queued(adder, table.id, key) {
                    // It cannot commit until it has had its turn, which comes after this one.
                    probe!("transaction: a lock passes an adder that is queued behind it");
                } else if !self.host().planted(Bug::LockPastAdditions) {
                    writers.push(adder);
                }
            }
        }
        if let Some(blocked) =
            Blocked::by(&mut state, writers.into_iter().map(Blocker::holder).collect())
        {
            return Ok(StepResult::Blocked(blocked));
        }
        let sizes = found.iter().filter_map(|current| current.row.as_deref()).map(FetchedBytes::of);
        if FetchedBytes(sizes.sum()).exceed(request.max_bytes) {
            return Ok(StepResult::Done(Answer::LockedWithoutRows));
        }
        let forgotten = Some(since).filter(|since| *since > request.snapshot);
        let changed_by = found.iter().filter_map(|current| current.changed_at).max().or(forgotten);
        let rows = found.into_iter().map(|current| current.row).collect();
        Ok(StepResult::Done(Answer::Locked { rows, changed_by }))
    }

    pub async fn await_keys(&self, request: &KeyLock) -> Result<Answer> {
        let until = Instant::now() + request.caller.max_wait;
        let mut lookup = Lookup::new(request.table.clone(), &request.keys).limited();
        loop {
            let tried = {
                let mut state = self.primary()?;
                state.transactions.require_live(self.slice, request.caller.transaction)?;
                match self.obstructions(&state, request, &mut lookup)? {
                    Attempt::Ready(blockers) => Blocked::by(&mut state, blockers)
                        .map_or(StepResult::Done(()), StepResult::Blocked),
                    Attempt::Cold => StepResult::Cold,
                }
            };
            match tried {
                StepResult::Done(()) => return Ok(Answer::Done),
                StepResult::Cold => lookup = self.fetch(lookup, request.keys.len()).await?,
                StepResult::Blocked(blocked) => {
                    lookup.release_rows();
                    if let Some(waiting) = self.wait(blocked, until).await {
                        return Ok(waiting);
                    }
                }
            }
        }
    }

    /// Logs the range first, and looks for transactions inside it afterwards. Nobody can enter a
    /// range that blocks all, so if nobody is found there, the lock is granted. A request for such
    /// a range does not wait, but a request for a barrier does.
    pub async fn lock_range(&self, request: &RangeRequest) -> Result<Answer> {
        self.require_room_for_lock().await?;
        let RangeRequest { caller, table, range } = request;
        let until = Instant::now() + request.caller.max_wait;
        // A lock on the whole table is what a transaction takes when others have been refused.
        if !range.filter.passes_all() {
            self.participant.admit_locks(self, caller, bytes_of_range(range))?;
        }
        let (ticket, as_asked) = {
            let mut state = self.primary()?;
            if self.is_new(&state.transactions, caller)? {
                let blocks_all = range.blocks_all
                    && state
                        .locks
                        .conflicts((caller.transaction, caller.start_order), table, range)
                        .is_empty();
                let step = Step::Range {
                    number: caller.number,
                    table: table.id,
                    range: Range { blocks_all, ..range.clone() },
                };
                state.append_lazily(step.of(caller.transaction));
            }
            (
                state.ticket(),
                state.locks.range(caller.transaction, table.id, range.call) == Some(range),
            )
        };
        if !as_asked {
            return Ok(Answer::Waiting(Vec::new()));
        }
        loop {
            let mut inside = self.found_inside(request).await?;
            if inside.is_empty() {
                return self.received(ticket).await.map(|()| Answer::Done);
            }
            if range.blocks_all {
                return Ok(Answer::Waiting(inside));
            }
            let blocked = {
                let mut state = self.primary()?;
                inside.retain(|blocker| state.transactions.open.contains_key(&blocker.transaction));
                Blocked::by(&mut state, inside)
            };
            if let Some(blocked) = blocked
                && let Some(waiting) = self.wait(blocked, until).await
            {
                return Ok(waiting);
            }
        }
    }

    /// The other transactions that have a conflicting range, hold a key in this one, or have
    /// changed a row of it.
    async fn found_inside(&self, request: &RangeRequest) -> Result<Vec<Blocker>> {
        let RangeRequest { caller, table, range } = request;
        let mut turn = None;
        let keys: Vec<Key> = loop {
            {
                let state = self.primary()?;
                let conflicts =
                    state.locks.conflicts((caller.transaction, caller.start_order), table, range);
                if !range.blocks_all && !conflicts.is_empty() {
                    return Ok(conflicts);
                }
                let held = state.locks.held_by_others(caller.transaction, table.id);
                let held = held.map(|(key, _)| key);
                let held = Vec::from_iter(held.filter(|key| range.filter.may_pass_key(table, key)));
                if turn.is_some()
                    || sizes::of_values(held.iter().copied().flatten()) <= FREELY_COPIED_BYTES
                {
                    break held.into_iter().cloned().collect();
                }
            }
            turn = Some(self.participant.0.copying_keys.lock().await);
        };
        // Wide rows are tested a few at a time. The range is already locked, so a row can enter it
        // meanwhile only by an earlier change, which the last view shows.
        let (mut rest, mut at_once, mut earlier) = (&keys[..], keys.len(), Vec::new());
        let RangeConflicts { mut holders, possible_conflicts, view } = loop {
            let (some, later) = rest.split_at(at_once.min(rest.len()));
            match self.conflicts_among(request, some).await {
                Ok(found) if later.is_empty() => break found,
                Ok(found) => {
                    earlier.extend(found.holders);
                    rest = later;
                }
                Err(TransactionError::FetchTooLarge) if some.len() > 1 => {
                    at_once = some.len().div_ceil(4);
                }
                Err(error) => return Err(error),
            }
            tokio::task::yield_now().await;
        };
        drop((keys, turn));
        holders.extend(earlier);
        let (filter, is_small) = (range.filter.clone(), self.has_only_small_writes(table.id)?);
        self.read(is_small && possible_conflicts.is_empty(), move || {
            holders.extend(view.undecided(&filter)?.into_iter().map(Blocker::holder));
            for (rival, shared) in possible_conflicts {
                holders.extend(view.has_any(&shared)?.then_some(rival));
            }
            Ok(holders)
        })
        .await
    }

    async fn conflicts_among(
        &self,
        request: &RangeRequest,
        keys: &[Key],
    ) -> Result<RangeConflicts> {
        let mut lookup = Lookup::new(request.table.clone(), keys).limited();
        loop {
            match self.range_conflicts(request, &request.table, keys, &mut lookup)? {
                Attempt::Ready(range_conflicts) => return Ok(range_conflicts),
                Attempt::Cold => lookup = self.fetch(lookup, keys.len()).await?,
            }
        }
    }

    fn range_conflicts(
        &self,
        request: &RangeRequest,
        table: &Arc<TableShape>,
        keys: &[Key],
        lookup: &mut Lookup,
    ) -> Result<Attempt<RangeConflicts>> {
        let transaction = request.caller.transaction;
        let state = self.primary()?;
        if self.is_new(&state.transactions, &request.caller)? {
            return Err(self.try_other_copy());
        }
        let Attempt::Ready(found) = self.look_up(&state, lookup, transaction, END_OF_TIME)? else {
            return Ok(Attempt::Cold);
        };
        let inside = |(key, current): &(&Key, Current)| {
            covers(&request.range.filter, table, key, current.row.as_ref())
        };
        let holders =
            |(key, _): (&Key, _)| match state.locks.queue_position(transaction, table.id, key) {
                QueuePosition::Absent { holder } => {
                    holders_of(&state, (table.id, key), holder, transaction)
                }
                QueuePosition::Holding | QueuePosition::Waiting { .. } => Vec::new(),
            };
        let holders = keys.iter().zip(found).filter(inside).flat_map(holders).collect();
        let possible_conflicts = state.locks.possible_conflicts(
            (transaction, request.caller.start_order),
            table,
            &request.range,
        );
        let view =
            state.rows.view(table.clone(), END_OF_TIME, None, |writer| writer != transaction);
        Ok(Attempt::Ready(RangeConflicts {
            holders,
            possible_conflicts,
            view: view.map_err(|error| self.explain(error))?,
        }))
    }

    pub async fn release(&self, caller: Caller, call: RequestNumber) -> Result<Answer> {
        let ticket = {
            let mut state = self.primary()?;
            if self.is_new(&state.transactions, &caller)? {
                state.append_lazily(
                    Step::Release { number: caller.number, call }.of(caller.transaction),
                );
            }
            state.ticket()
        };
        self.received(ticket).await.map(|()| Answer::Done)
    }

    pub fn look_up(
        &self,
        state: &SliceState,
        lookup: &mut Lookup,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Result<Attempt<Vec<Current>>, TransactionError> {
        state.rows.look_up(lookup, transaction, snapshot).map_err(|error| self.explain(error))
    }

    pub async fn fetch(&self, mut lookup: Lookup, keys: usize) -> Result<Lookup> {
        self.read(keys <= FEW_KEYS, move || lookup.fetch().map(|()| lookup)).await
    }
}

/// Whom `waiter` waits for, if it is behind `first` in a key's queue. Adders hold the row without
/// being queued. Until they end, `first` only waits too, and aborting it would break no deadlock.
fn holders_of(
    state: &SliceState,
    (table, key): (TableId, &Key),
    first: Option<TransactionId>,
    waiter: TransactionId,
) -> Vec<Blocker> {
    let Some(first) = first else { return Vec::new() };
    let adders = state.rows.adders_to(table, key).iter().copied();
    let adders = adders.filter(|&it| it != waiter && !state.locks.is_queued(it, table, key));
    let adders = Vec::from_iter(adders.map(Blocker::holder));
    if adders.is_empty() { vec![Blocker::holder(first)] } else { adders }
}
