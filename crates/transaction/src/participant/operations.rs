//! Serving statements that are sent as [operations](crate::Transaction::try_operations).
//!
//! They take no key locks for the rows that they find or insert. An uncommitted row acts as its own
//! lock, and so does a pending addition. Only a key that has no row to add to needs one.

use tokio::time::{Instant, timeout_at};
use understudy_fallback::{Role, Ticket};
use understudy_host::{Bug, probe};
use understudy_placement::TransactionId;
use understudy_storage::{Admission, Applicant, Applied, Attempt, Lookup, Operations};

use super::SliceState;
use super::slice_request::SliceRequest;
use super::state::Step;
use crate::Result;
use crate::protocol::{Answer, Caller, OperationsRequest};

/// Operations that are in the log.
struct Logged {
    ticket: Ticket,
    applied: Applied,
    skipped: Vec<u32>,
    /// Whether the slice had any read set then.
    meets_read_sets: bool,
}

/// Why a request's operations have not been logged.
enum Hindrance {
    /// Segments must be read for the table at this index.
    Cold(usize),
    /// This answer has them withdrawn.
    Declined(Answer),
}

impl SliceRequest<'_> {
    pub async fn operate(&self, request: OperationsRequest) -> Result<Answer> {
        let OperationsRequest { caller, operations, .. } = &request;
        let until = Instant::now() + caller.max_wait;
        // A request that was logged must be answered as done, even if the disk has filled since.
        if self.is_new(&self.primary()?.transactions, caller)? {
            self.room().await?;
            for Operations { table, rows, .. } in operations {
                if rows.iter().any(|operation| operation.new_row().is_some()) {
                    self.check_summary_budget(table.id, false)?;
                }
                if !self.await_flushes(table.id, until).await? {
                    return Ok(Answer::Waiting(Vec::new()));
                }
            }
        }
        let lookups = operations.iter().map(|it| it.lookup().map_err(|error| self.explain(error)));
        let mut lookups = lookups.collect::<Result<Vec<_>>>()?;
        let Logged { ticket, applied, skipped, meets_read_sets } = loop {
            match self.try_operations(&request, &mut lookups)? {
                Ok(logged) => break logged,
                Err(Hindrance::Declined(answer)) => return Ok(answer),
                Err(Hindrance::Cold(nth)) => {
                    let fetched = self.fetch(lookups.remove(nth), operations[nth].rows.len());
                    lookups.insert(nth, fetched.await?);
                }
            }
        };
        drop(lookups);
        let position = match request.defers_sync {
            true => self.received(ticket).await.map(|()| ticket.position())?,
            false => self.committed(ticket).await?,
        };
        self.participant.charge(self, caller.transaction)?;
        if meets_read_sets {
            Box::pin(self.abort_invalidated_readers(caller)).await?;
        }
        Ok(Answer::Applied { applied, skipped, position })
    }

    /// Waits until this standby has logged the caller's operations, and says what they found.
    pub async fn receipt(&self, caller: Caller) -> Result<Answer> {
        let until = Instant::now() + caller.max_wait;
        loop {
            let mut change = {
                let mut state = self.current()?;
                // Operations that a primary has logged may be on no other copy.
                if state.role() != Role::Standby {
                    return Err(self.try_other_copy());
                }
                let is_logged = !self.is_new(&state.transactions, &caller)?
                    || self.host().planted(Bug::ReceiptForEarlierRequest);
                if let Some(record) = state.transactions.open.get(&caller.transaction)
                    && let Some(applied) = record.applied.filter(|_| is_logged)
                {
                    return Ok(Answer::Received { applied, skipped: record.skipped.clone() });
                }
                state.watch(caller.transaction)
            };
            if timeout_at(until, change.changed()).await.is_err() {
                drop(change);
                self.current()?.forget_watch(caller.transaction);
                return Ok(Answer::Waiting(Vec::new()));
            }
        }
    }

    /// Logs the operations, unless that has been done already.
    fn try_operations(
        &self,
        request: &OperationsRequest,
        lookups: &mut [Lookup],
    ) -> Result<Result<Logged, Hindrance>> {
        let (mut state, transaction) = (self.primary()?, request.caller.transaction);
        let is_new = self.is_new(&state.transactions, &request.caller)?;
        if is_new {
            let entry = match self.plan_operations(&state, request, lookups)? {
                Ok(step) => step.of(transaction),
                Err(hindrance) => return Ok(Err(hindrance)),
            };
            match request.defers_sync {
                true => state.append_lazily(entry),
                false => state.append_in_group(entry, self.group),
            };
        }
        let record = &state.transactions.open[&transaction];
        let (applied, mut skipped) = (record.applied.unwrap_or_default(), record.skipped.clone());
        if !is_new && self.host().planted(Bug::ForgetSkippedOperations) {
            skipped.clear();
        }
        let meets_read_sets = !state.transactions.read_sets.is_empty();
        Ok(Ok(Logged { ticket: state.ticket(), applied, skipped, meets_read_sets }))
    }

    /// The tables are distinct, so each is planned without regard to the others' changes.
    fn plan_operations(
        &self,
        state: &SliceState,
        request: &OperationsRequest,
        lookups: &mut [Lookup],
    ) -> Result<Result<Step, Hindrance>> {
        let OperationsRequest { caller, snapshot, ref operations, prepare, queued_as, .. } =
            *request;
        let (transaction, statement) = (caller.transaction, prepare.statement);
        let declined = |answer| Ok(Err(Hindrance::Declined(answer)));
        let (mut change, mut applied, mut skipped) = (Vec::new(), Applied::default(), Vec::new());
        let (mut vacancies, mut rows_before) = (None, 0);
        for (nth, (of_table, lookup)) in operations.iter().zip(lookups).enumerate() {
            let table = of_table.table.id;
            assert!(operations[..nth].iter().all(|it| it.table.id != table), "tables are distinct");
            let ignores_locks = self.host().planted(Bug::AddPastLocks)
                || (nth > 0 && self.host().planted(Bug::CheckLocksOfFirstTable));
            if !ignores_locks && state.meets_key_lock(transaction, of_table) {
                return declined(Answer::Obstructed);
            }
            let ranges = state.locks.blocking_ranges(transaction, caller.start_order, table);
            let ranges = ranges.filter(|_| !self.host().planted(Bug::OperatePastRanges));
            let ranges = &Vec::from_iter(ranges.map(|(_, range)| &range.filter));
            let heeds_pending_amounts = !self.host().planted(Bug::SkipEscrowTest);
            let applicant =
                Applicant { transaction, statement, snapshot, ranges, heeds_pending_amounts };
            let planned = state.rows.plan_operations(of_table, lookup, applicant);
            match planned.map_err(|error| self.explain(error))? {
                Attempt::Cold => return Ok(Err(Hindrance::Cold(nth))),
                Attempt::Ready(Admission::Admitted {
                    change: planned,
                    applied: found,
                    absent,
                    skipped: unchanged,
                }) if absent.iter().all(|key| state.locks.is_alone(transaction, table, key)) => {
                    // The locks of one call are all on one table.
                    if !absent.is_empty() && vacancies.replace((table, absent)).is_some() {
                        return declined(Answer::Refused);
                    }
                    change.push(planned);
                    applied += found;
                    skipped.extend(unchanged.into_iter().map(|index| rows_before + index));
                }
                Attempt::Ready(Admission::Refused) => return declined(Answer::Refused),
                Attempt::Ready(_) => return declined(Answer::Obstructed),
            }
            rows_before += of_table.rows.len() as u32;
        }
        if change.len() > 1 {
            probe!("transaction: one entry has the operations of several tables");
        }
        let (table, absent) = vacancies.unwrap_or((operations[0].table.id, Vec::new()));
        let number = caller.number;
        Ok(Ok(Step::Operate {
            number,
            prepare,
            change,
            applied,
            table,
            absent,
            queued_as,
            skipped,
        }))
    }
}

impl SliceState {
    /// Whether another transaction holds or is waiting for an exclusive lock that comes before the
    /// operations.
    fn meets_key_lock(&self, transaction: TransactionId, operations: &Operations) -> bool {
        let Operations { table, rows, .. } = operations;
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
