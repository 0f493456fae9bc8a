//! Serving bulk writes.
//!
//! A batch is sorted, written to segments and shipped to the other copy before the slice's mutex is
//! taken, so small transactions carry on meanwhile. It takes no key locks, because an uncommitted
//! row acts as its own lock. The batch is logged once no other transaction has locked any of its
//! keys, and none of its rows would enter another's range.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use tokio::time::{Instant, timeout};
use understudy_fallback::{FileError, Ticket};
use understudy_host::{Bug, probe};
use understudy_placement::TransactionId;
use understudy_rows::{Condition, Filter, TableShape, Test, value_at};
use understudy_storage::{Attempt, BulkAction, StorageError, Write};

use super::SliceState;
use super::slice_request::{Blocked, SliceRequest, StepResult};
use super::state::Step;
use crate::protocol::{
    Answer, BatchOutcome, Blocker, BulkRequest, BulkRows, RequestNumber, columns_of,
};
use crate::{Result, TransactionError};

/// Longer than a small request's, because a batch that is asked for again is built again.
const MAX_BULK_TIMEOUT: Duration = Duration::from_secs(1);
/// One that is cheap to build reports its wait as soon as a small request does, since it may be in
/// a deadlock.
const MIN_BULK_TIMEOUT: Duration = Duration::from_millis(100);
const WAITING_PER_BUILDING: u32 = 10;
const SHIPPING_TIMEOUT: Duration = Duration::from_secs(60);
/// A smaller batch may use the disk as far as a small transaction may.
const LARGE_BATCH_BYTES: usize = 32 << 10;

/// A batch's ticket and outcome, or the answer for one that was not logged.
type Logged = Result<(Ticket, BatchOutcome), Answer>;

/// A batch, ready to be compared with other transactions' locks.
struct Footprint {
    table: Arc<TableShape>,
    /// By position in the table. A delete has only the key's.
    columns: BTreeMap<usize, ArrayRef>,
    rows: usize,
    /// Whether any row passes each range met so far. `None` until it has been tested, which is done
    /// outside the mutex.
    enters: BTreeMap<(TransactionId, RequestNumber), (Filter, Option<bool>)>,
}

impl SliceRequest<'_> {
    pub async fn write_bulk(&self, request: BulkRequest) -> Result<Answer> {
        let logged = {
            let state = self.primary()?;
            self.already_logged(&state, &request)?.map(|outcome| (state.ticket(), outcome))
        };
        let (ticket, outcome) = match (logged, &request.rows) {
            (Some(logged), _) => logged,
            (None, BulkRows::SegmentsWithin(filter)) => {
                self.delete_segments(&request, filter).await?
            }
            (None, BulkRows::Listed(rows)) => match self.log_batch(&request, rows.clone()).await? {
                Ok(logged) => logged,
                Err(answer) => return Ok(answer),
            },
        };
        let position = self.committed(ticket).await?;
        self.participant
            .charge(self, request.transaction)
            .map(|()| Answer::Written(outcome, position))
    }

    fn already_logged(
        &self,
        state: &SliceState,
        request: &BulkRequest,
    ) -> Result<Option<BatchOutcome>> {
        state.transactions.require_live(self.slice, request.transaction)?;
        let Some(record) = state.transactions.open.get(&request.transaction) else {
            return Ok(None);
        };
        if request.statement < record.first_live_statement {
            probe!("transaction: a batch outlives its statement");
            return Err(TransactionError::Cancelled);
        }
        record.outcome_of(request.batch)
    }

    /// It waits for nobody, since nobody else is in the range that the transaction has locked. It
    /// is logged even if it deletes nothing, or a late copy of the request might delete something.
    async fn delete_segments(
        &self,
        request: &BulkRequest,
        filter: &Filter,
    ) -> Result<(Ticket, BatchOutcome)> {
        let BulkRequest { transaction, statement, batch, snapshot, ref table, .. } = *request;
        self.room().await?;
        let mut state = self.primary()?;
        if let Some(outcome) = self.already_logged(&state, request)? {
            return Ok((state.ticket(), outcome));
        }
        // A lock is lost if both copies lose power, and others may then have locked those rows.
        let nothing = Condition { column: table.columns[0].id, test: Test::OneOf(Vec::new()) };
        let filter = &match state.locks.guards(transaction, table.id, filter) {
            _ if self.host().planted(Bug::DeleteAnySegment) => Filter::default(),
            true => filter.clone(),
            false => Filter { conditions: vec![nothing] },
        };
        let planned =
            state.rows.plan_segment_deletes(table, filter, (transaction, statement), snapshot);
        let planned = planned.map_err(|error| self.explain(error))?;
        let outcome = BatchOutcome { affected: planned.affected, is_after_snapshot: false };
        let step = Step::Bulk { batch, table: table.id, change: planned.change, outcome };
        Ok((state.append(step.of(transaction)), outcome))
    }

    async fn log_batch(&self, request: &BulkRequest, rows: Bytes) -> Result<Logged> {
        self.room().await?;
        if request.action != BulkAction::Delete {
            self.participant.check_temporary_quota(request.table.id)?;
            self.check_summary_budget(request.table.id, request.is_restoring)?;
        }
        // A delete writes no file, and is the way to make room.
        if request.action != BulkAction::Delete && rows.len() >= LARGE_BATCH_BYTES {
            self.room_for(rows.len() as u64).await?;
        }
        if !self.await_flushes(request.table.id, Instant::now() + MAX_BULK_TIMEOUT).await? {
            return Ok(Err(Answer::Waiting(Vec::new())));
        }
        let (store, table) = (self.participant.0.store.clone(), request.table.clone());
        let (slice, &BulkRequest { statement, action, .. }) = (self.slice, request);
        let build = move || {
            let batch = decode(rows.into())?;
            let footprint = Footprint::new(table.clone(), action, &batch);
            Ok((Write::bulk(&store, slice, table, statement, action, &[batch])?, footprint))
        };
        let began = Instant::now();
        let built = self.host().write_in_bulk(build).await;
        let (mut write, mut footprint) =
            built.map_err(|error| self.explain_bulk(request, error))?;
        let _pinned = self.copy.pin(write.files());
        self.ship(&write.files()).await?;

        let max_wait =
            (WAITING_PER_BUILDING * began.elapsed()).clamp(MIN_BULK_TIMEOUT, MAX_BULK_TIMEOUT);
        let until = Instant::now() + max_wait;
        loop {
            match self.try_batch(request, &mut write, &mut footprint)? {
                StepResult::Done(logged) => return Ok(logged),
                StepResult::Cold => {
                    let fetch = move || {
                        footprint.test_ranges();
                        write.fetch().map(|()| (write, footprint))
                    };
                    let fetched = self.host().write_in_bulk(fetch).await;
                    (write, footprint) = fetched.map_err(|error| self.explain(error))?;
                }
                StepResult::Blocked(blocked) => {
                    if let Some(waiting) = self.wait(blocked, until).await {
                        return Ok(Err(waiting));
                    }
                }
            }
        }
    }

    async fn ship(&self, files: &[String]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        match timeout(SHIPPING_TIMEOUT, understudy_fallback::ship(self.copy, files)).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(FileError::DiskFull(full))) => Err(TransactionError::DiskFull(full.0)),
            Ok(Err(_)) | Err(_) => Err(self.try_other_copy()),
        }
    }

    fn try_batch(
        &self,
        request: &BulkRequest,
        write: &mut Write,
        footprint: &mut Footprint,
    ) -> Result<StepResult<Logged>> {
        let BulkRequest { transaction, batch, action, ref table, .. } = *request;
        let mut state = self.primary()?;
        if let Some(outcome) = self.already_logged(&state, request)? {
            return Ok(StepResult::Done(Ok((state.ticket(), outcome))));
        }
        let Attempt::Ready(blockers) = footprint.blockers(&state, request, write) else {
            return Ok(StepResult::Cold);
        };
        if let Some(blocked) = Blocked::by(&mut state, blockers) {
            return Ok(StepResult::Blocked(blocked));
        }
        // A replacement or a delete holds a range, under which nothing has changed since the
        // snapshot. An insert holds none. It goes by the newest rows, and reports that they are
        // newer, which it must assume if they may have changed before the horizon.
        let (inserts, horizon) = (action == BulkAction::Insert, state.rows.horizon());
        let mut changed_by = Some(horizon).filter(|&horizon| inserts && horizon > request.snapshot);
        let mut planned =
            state.rows.plan(write, transaction, changed_by.or(Some(request.snapshot)));
        if let (true, Err(StorageError::ChangedSince { at, .. })) = (inserts, &planned) {
            changed_by = Some(*at);
            planned = state.rows.plan(write, transaction, None);
        }
        match planned {
            // The statement found its rows under a lock, so one that is gone was deleted by the
            // statement itself.
            Ok(Attempt::Ready(planned))
                if request.once_only
                    && action != BulkAction::Insert
                    && planned.repeated + planned.absent > 0 =>
            {
                Err(TransactionError::ChangedTwice { table: table.id })
            }
            Ok(Attempt::Ready(planned)) => {
                let outcome = BatchOutcome {
                    affected: planned.affected,
                    is_after_snapshot: changed_by.is_some(),
                };
                let step = Step::Bulk { batch, table: table.id, change: planned.change, outcome };
                Ok(StepResult::Done(Ok((state.append(step.of(transaction)), outcome))))
            }
            Err(StorageError::DuplicateKey { key }) => {
                Ok(StepResult::Done(Err(Answer::Taken { key, changed_by })))
            }
            Ok(Attempt::Cold) => Ok(StepResult::Cold),
            Err(StorageError::Pending { by, .. }) => {
                Ok(StepResult::Blocked(Blocked::behind(&mut state, by, vec![Blocker::holder(by)])))
            }
            Err(error) => Err(self.explain_bulk(request, error)),
        }
    }

    fn explain_bulk(&self, request: &BulkRequest, error: StorageError) -> TransactionError {
        match error {
            StorageError::DuplicateKey { key } => {
                TransactionError::DuplicateKey { table: request.table.id, key }
            }
            StorageError::ChangedSince { .. } => {
                TransactionError::Conflict { table: request.table.id }
            }
            other => self.explain(other),
        }
    }
}

impl Footprint {
    fn new(table: Arc<TableShape>, action: BulkAction, batch: &RecordBatch) -> Footprint {
        let columns =
            columns_of(&table, action).into_iter().zip(batch.columns().iter().cloned()).collect();
        Footprint { table, columns, rows: batch.num_rows(), enters: BTreeMap::new() }
    }

    fn blockers(
        &mut self,
        state: &SliceState,
        request: &BulkRequest,
        write: &Write,
    ) -> Attempt<Vec<Blocker>> {
        let BulkRequest { transaction, start_order, action, ref table, .. } = *request;
        // The rows that it replaces are in nobody else's range if they are in its own.
        let old_rows_are_safe =
            action == BulkAction::Insert || state.locks.has_exclusive_range(transaction, table.id);
        let (mut blockers, mut cold) = (Vec::new(), false);
        for (blocker, range) in state.locks.blocking_ranges(transaction, start_order, table.id) {
            if !old_rows_are_safe {
                blockers.push(blocker);
            } else if action != BulkAction::Delete {
                let untested = || (range.filter.clone(), None);
                let (_, enters) =
                    self.enters.entry((blocker.transaction, range.call)).or_insert_with(untested);
                cold |= enters.is_none();
                blockers.extend((*enters == Some(true)).then_some(blocker));
            }
        }
        let held =
            state.locks.held_by_others(transaction, table.id).filter(|(key, _)| write.has_key(key));
        blockers.extend(held.map(|(_, holder)| Blocker::holder(holder)));
        if cold && blockers.is_empty() { Attempt::Cold } else { Attempt::Ready(blockers) }
    }

    fn test_ranges(&mut self) {
        for (filter, enters) in self.enters.values_mut().filter(|(_, enters)| enters.is_none()) {
            let column = |id| self.columns.get(&self.table.position_of(id)?);
            let tests: Vec<_> = filter
                .conditions
                .iter()
                .filter_map(|on| Some((column(on.column)?, &on.test)))
                .collect();
            let passes = |row| {
                tests.iter().all(|(column, test)| {
                    value_at(*column, row).ok().is_none_or(|value| test.passes(&value))
                })
            };
            *enters = Some((0..self.rows).any(passes));
        }
    }
}

fn decode(mut stream: Buffer) -> Result<RecordBatch, ArrowError> {
    StreamDecoder::new()
        .decode(&mut stream)?
        .ok_or_else(|| ArrowError::IpcError("no rows were sent".into()))
}
