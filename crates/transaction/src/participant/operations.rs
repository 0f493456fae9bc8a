//! Serving a statement that is sent as [operations](crate::Transaction::try_operations).
//!
//! It takes no key locks for the rows that it finds or inserts. An uncommitted row acts as its own
//! lock, and so does a pending addition. Only a key that has no row to add to needs one.

use tokio::time::Instant;
use understudy_fallback::Ticket;
use understudy_host::Bug;
use understudy_storage::{Admission, Applicant, Applied, Attempt, Lookup, Operations};

use super::SliceState;
use super::slice_request::SliceRequest;
use super::state::Step;
use crate::Result;
use crate::protocol::{Answer, OperationsRequest};

/// Operations that are in the log.
struct Logged {
    ticket: Ticket,
    applied: Applied,
    /// Whether the slice had any read set then.
    meets_read_sets: bool,
}

impl SliceRequest<'_> {
    pub async fn operate(&self, request: OperationsRequest) -> Result<Answer> {
        let OperationsRequest { caller, operations, .. } = &request;
        let until = Instant::now() + caller.max_wait;
        // A request that was logged must be answered as done, even if the disk has filled since.
        if self.is_new(&self.primary()?.transactions, caller)? {
            self.room().await?;
            if operations.rows.iter().any(|operation| operation.new_row().is_some()) {
                self.check_summary_budget(operations.table.id, false)?;
            }
            if !self.await_flushes(operations.table.id, until).await? {
                return Ok(Answer::Waiting(Vec::new()));
            }
        }
        let mut lookup = operations.lookup().map_err(|error| self.explain(error))?;
        let Logged { ticket, applied, meets_read_sets } = loop {
            match self.try_operations(&request, &mut lookup)? {
                Attempt::Ready(Ok(logged)) => break logged,
                Attempt::Ready(Err(declined)) => return Ok(declined),
                Attempt::Cold => lookup = self.fetch(lookup, operations.rows.len()).await?,
            }
        };
        drop(lookup);
        let position = match request.defers_sync {
            true => self.received(ticket).await.map(|()| ticket.position())?,
            false => self.committed(ticket).await?,
        };
        self.participant.charge(self, caller.transaction)?;
        if meets_read_sets {
            Box::pin(self.abort_invalidated_readers(caller)).await?;
        }
        Ok(Answer::Applied(applied, position))
    }

    /// Logs the operations, or gives the answer that has their statement withdrawn.
    fn try_operations(
        &self,
        request: &OperationsRequest,
        lookup: &mut Lookup,
    ) -> Result<Attempt<Result<Logged, Answer>>> {
        let OperationsRequest { caller, snapshot, ref operations, prepare, queued_as, .. } =
            *request;
        let (transaction, table) = (caller.transaction, operations.table.id);
        let mut state = self.primary()?;
        if self.is_new(&state.transactions, &caller)? {
            if !self.host().planted(Bug::AddPastLocks) && state.meets_key_lock(request) {
                return Ok(Attempt::Ready(Err(Answer::Obstructed)));
            }
            let ranges = state.locks.blocking_ranges(transaction, caller.start_order, table);
            let ranges = ranges.filter(|_| !self.host().planted(Bug::OperatePastRanges));
            let ranges = &Vec::from_iter(ranges.map(|(_, range)| &range.filter));
            let heeds_pending_amounts = !self.host().planted(Bug::SkipEscrowTest);
            let applicant = Applicant {
                transaction,
                statement: prepare.statement,
                snapshot,
                ranges,
                heeds_pending_amounts,
            };
            let planned = state.rows.plan_operations(operations, lookup, applicant);
            let (change, applied, absent) = match planned.map_err(|error| self.explain(error))? {
                Attempt::Cold => return Ok(Attempt::Cold),
                Attempt::Ready(Admission::Admitted { change, applied, absent })
                    if absent.iter().all(|key| state.locks.is_alone(transaction, table, key)) =>
                {
                    (change, applied, absent)
                }
                Attempt::Ready(Admission::Refused) => {
                    return Ok(Attempt::Ready(Err(Answer::Refused)));
                }
                Attempt::Ready(_) => return Ok(Attempt::Ready(Err(Answer::Obstructed))),
            };
            let number = caller.number;
            let step = Step::Operate { number, prepare, change, applied, table, absent, queued_as };
            match request.defers_sync {
                true => state.append_lazily(step.of(transaction)),
                false => state.append_in_group(step.of(transaction), self.group),
            };
        }
        let applied = state.transactions.open[&transaction].applied.unwrap_or_default();
        let meets_read_sets = !state.transactions.read_sets.is_empty();
        Ok(Attempt::Ready(Ok(Logged { ticket: state.ticket(), applied, meets_read_sets })))
    }
}

impl SliceState {
    /// Whether another transaction holds or is waiting for an exclusive lock that comes before the
    /// operations.
    fn meets_key_lock(&self, request: &OperationsRequest) -> bool {
        let (transaction, Operations { table, rows, .. }) =
            (request.caller.transaction, &request.operations);
        self.locks.has_queues(table.id)
            && rows.iter().map(|operation| operation.key(table)).any(|key| {
                // Those who are queued for a row that it is adding to are waiting for it.
                let is_awaited = !self.locks.is_queued(transaction, table.id, &key)
                    && self.rows.is_adding_to(transaction, table.id, &key);
                !is_awaited
                    && self.locks.ahead_of(transaction, table.id, &key, true).next().is_some()
            })
    }
}
