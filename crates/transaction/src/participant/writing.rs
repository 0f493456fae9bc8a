//! Serving small writes, prepares and undos.
//!
//! A write replaces rows that its transaction has locked. The one thing that it may still have to
//! wait for is another transaction's range lock that would cover one of its new rows.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_fallback::Ticket;
use understudy_host::{Bug, probe};
use understudy_placement::Statement;
use understudy_rows::{TableId, TableShape};
use understudy_storage::{Attempt, Edit, StorageError, Write};

use super::SliceState;
use super::locks::QueuePosition;
use super::slice_request::{Blocked, FEW_KEYS, SliceRequest, StepResult};
use super::state::Step;
use super::validation::coarsen;
use crate::protocol::{Answer, Blocker, Caller, RequestNumber, WriteRequest};
use crate::{Result, TransactionError};

const BACKLOG_PAUSE: Duration = Duration::from_millis(5);

impl SliceRequest<'_> {
    pub async fn write(&self, request: WriteRequest) -> Result<Answer> {
        let until = Instant::now() + request.caller.max_wait;
        let edit_count: usize = request.edits.iter().map(|(_, edits)| edits.len()).sum();
        // A request that was logged must be answered as done, even if the disk has filled since.
        if edit_count > 0 && self.is_new(&self.primary()?.transactions, &request.caller)? {
            self.room().await?;
            for (table, edits) in &request.edits {
                if edits.iter().any(|(_, edit)| matches!(edit, Edit::Put(_))) {
                    self.participant.check_temporary_quota(table.id)?;
                    self.check_summary_budget(table.id, false)?;
                }
                if !self.await_flushes(table.id, until).await? {
                    return Ok(Answer::Waiting(Vec::new()));
                }
            }
        }
        let writes =
            request.edits.iter().map(|(table, edits)| Write::edits(table.clone(), edits.clone()));
        let mut writes =
            writes.collect::<Result<Vec<_>, _>>().map_err(|error| self.explain(error))?;
        let (ticket, meets_read_sets) = loop {
            match self.try_write(&request, &mut writes)? {
                StepResult::Done(logged) => break logged,
                StepResult::Cold => {
                    let fetch =
                        move || writes.iter_mut().try_for_each(Write::fetch).map(|()| writes);
                    writes = self.read(edit_count <= FEW_KEYS, fetch).await?;
                }
                StepResult::Blocked(blocked) => {
                    if let Some(waiting) = self.wait(blocked, until).await {
                        return Ok(waiting);
                    }
                }
            }
        };
        let position = self.committed(ticket).await?;
        self.participant.charge(self, request.caller.transaction)?;
        if meets_read_sets
            && request.prepare.is_some()
            && let Some(waiting) = Box::pin(self.validate_prepare(&request, until)).await?
        {
            return Ok(waiting);
        }
        Ok(Answer::Durable(position))
    }

    /// Refuses new rows whose segments there would be no memory to keep track of.
    pub fn check_summary_budget(&self, table: TableId, is_restoring: bool) -> Result<()> {
        let rows = &self.primary()?.rows;
        match rows.has_room_for_summaries(table)
            || (is_restoring && rows.has_room_for_restored_summaries())
        {
            true => Ok(()),
            false => Err(TransactionError::SummaryBudget(self.participant.0.member.worker)),
        }
    }

    /// Whether the table's flushes have caught up by `until`.
    pub async fn await_flushes(&self, table: TableId, until: Instant) -> Result<bool> {
        while self.primary()?.rows.is_backlogged(table) {
            if Instant::now() >= until {
                return Ok(false);
            }
            sleep(BACKLOG_PAUSE).await;
        }
        Ok(true)
    }

    /// Gives the entry's ticket, and whether the slice has any read set.
    fn try_write(
        &self,
        request: &WriteRequest,
        writes: &mut [Write],
    ) -> Result<StepResult<(Ticket, bool)>> {
        let WriteRequest { caller, ref edits, prepare, ref read_set } = *request;
        let mut state = self.primary()?;
        if !self.is_new(&state.transactions, &caller)? {
            return Ok(StepResult::Done((
                state.ticket(),
                !state.transactions.read_sets.is_empty(),
            )));
        }
        let (mut blockers, mut without_key_locks) = (Vec::new(), Vec::new());
        for (table, edits) in edits {
            let key_locked = edits
                .iter()
                .filter(|(_, edit)| has_key_lock(&state, &caller, table, edit, &mut blockers));
            if key_locked.count() < edits.len() {
                without_key_locks.push(table.id);
            }
        }
        if let Some(blocked) = Blocked::by(&mut state, blockers) {
            return Ok(StepResult::Blocked(blocked));
        }
        let mut changes = Vec::with_capacity(writes.len());
        for write in writes {
            match state.rows.plan(write, caller.transaction, None) {
                Ok(Attempt::Ready(planned)) => changes.push(planned.change),
                Ok(Attempt::Cold) => return Ok(StepResult::Cold),
                Err(StorageError::Pending { by, .. }) => {
                    return Ok(StepResult::Blocked(Blocked::behind(
                        &mut state,
                        by,
                        vec![Blocker::holder(by)],
                    )));
                }
                Err(error) => return Err(self.explain(error)),
            }
        }
        let read_set = read_set.as_ref().map(coarsen);
        let step =
            Step::Write { number: caller.number, changes, without_key_locks, prepare, read_set };
        let ticket = state.append_in_group(step.of(caller.transaction), self.group);
        Ok(StepResult::Done((ticket, !state.transactions.read_sets.is_empty())))
    }

    pub async fn undo(
        &self,
        caller: Caller,
        from: Statement,
        next: Statement,
        withdraws: Option<RequestNumber>,
    ) -> Result<Answer> {
        let from = if self.skips_this_undo() { next } else { from };
        let ticket = {
            let mut state = self.primary()?;
            if self.is_new(&state.transactions, &caller)? {
                probe!("transaction: rows are undone");
                state.append(
                    Step::Undo { number: caller.number, from, next, withdraws }
                        .of(caller.transaction),
                );
            }
            state.ticket()
        };
        self.committed(ticket).await.map(Answer::Durable)
    }

    /// The planted bug: one slice in four does not undo.
    pub fn skips_this_undo(&self) -> bool {
        self.host().planted(Bug::SkipOneUndo) && self.slice.0.is_multiple_of(4)
    }
}

/// Whether the edit's key has a key lock, and is not merely under a range. Adds whoever is in its
/// way to `blockers`.
fn has_key_lock(
    state: &SliceState,
    caller: &Caller,
    table: &TableShape,
    edit: &Edit,
    blockers: &mut Vec<Blocker>,
) -> bool {
    let key = match edit {
        Edit::Put(row) => {
            let blocking_ranges =
                state.locks.blocking_ranges(caller.transaction, caller.start_order, table.id);
            blockers.extend(
                blocking_ranges
                    .filter(|(_, range)| range.filter.passes(table, row))
                    .map(|(blocker, _)| blocker),
            );
            &table.key_of(row)
        }
        Edit::Delete(key) => key,
    };
    let queue_position = state.locks.queue_position(caller.transaction, table.id, key);
    match queue_position {
        QueuePosition::Holding => {}
        // A failover lost the entries that resolved those ahead of it. They are being sent again.
        QueuePosition::Waiting { holder } => blockers.push(Blocker::holder(holder)),
        QueuePosition::Absent { holder } => blockers.extend(holder.map(Blocker::holder)),
    }
    !matches!(queue_position, QueuePosition::Absent { .. })
}
