//! Serving small writes, prepares and undos.
//!
//! A write replaces rows that its transaction has locked. The one thing that it may still have to wait for is
//! another's range that a new row would enter.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_fallback::Ticket;
use understudy_host::{Bug, probe};
use understudy_placement::Statement;
use understudy_rows::{TableId, TableShape};
use understudy_storage::{Attempt, Edit, StorageError, Write};

use super::SliceState;
use super::locks::Place;
use super::state::Step;
use super::visit::{Blocked, FEW_KEYS, Tried, Visit};
use crate::Result;
use crate::protocol::{Answer, Blocker, Caller, WriteRequest};

const BACKLOG_PAUSE: Duration = Duration::from_millis(5);

impl Visit<'_> {
    pub async fn write(&self, request: WriteRequest) -> Result<Answer> {
        let until = Instant::now() + request.caller.patience;
        let edit_count: usize = request.edits.iter().map(|(_, edits)| edits.len()).sum();
        // A request that was logged must be answered as done, even if the disk has filled since.
        if edit_count > 0 && self.primary()?.ledger.is_new(self.slice, &request.caller)? {
            self.room().await?;
            for (table, _) in &request.edits {
                if !self.await_flushes(table.id, until).await? {
                    return Ok(Answer::Waiting(Vec::new()));
                }
            }
        }
        let writes = request.edits.iter().map(|(table, edits)| Write::edits(table.clone(), edits.clone()));
        let mut writes = writes.collect::<Result<Vec<_>, _>>().map_err(|error| self.explain(error))?;
        let ticket = loop {
            match self.try_write(&request, &mut writes)? {
                Tried::Done(ticket) => break ticket,
                Tried::Cold => {
                    let fetch = move || writes.iter_mut().try_for_each(Write::fetch).map(|()| writes);
                    writes = self.read(edit_count <= FEW_KEYS, fetch).await?;
                }
                Tried::Blocked(blocked) => {
                    if let Some(waiting) = blocked.wait(until).await {
                        return Ok(waiting);
                    }
                }
            }
        };
        self.counted(ticket).await?;
        self.participant.charge(self, request.caller.transaction).map(|()| Answer::Done)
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

    fn try_write(&self, request: &WriteRequest, writes: &mut [Write]) -> Result<Tried<Ticket>> {
        let WriteRequest { caller, ref edits, prepare } = *request;
        let mut state = self.primary()?;
        if !state.ledger.is_new(self.slice, &caller)? {
            return Ok(Tried::Done(state.ticket()));
        }
        let (mut blockers, mut unclaimed) = (Vec::new(), Vec::new());
        for (table, edits) in edits {
            let claimed =
                edits.iter().filter(|(_, edit)| is_claimed(&state, &caller, table, edit, &mut blockers));
            if claimed.count() < edits.len() {
                unclaimed.push(table.id);
            }
        }
        if let Some(blocked) = Blocked::by(&mut state, blockers) {
            return Ok(Tried::Blocked(blocked));
        }
        let mut changes = Vec::with_capacity(writes.len());
        for write in writes {
            match state.rows.plan(write, caller.transaction, None) {
                Ok(Attempt::Ready(planned)) => changes.push(planned.change),
                Ok(Attempt::Cold) => return Ok(Tried::Cold),
                Err(StorageError::Pending { by, .. }) => {
                    return Ok(Tried::Blocked(Blocked::behind(&mut state, by, vec![Blocker::holder(by)])));
                }
                Err(error) => return Err(self.explain(error)),
            }
        }
        let step = Step::Write { number: caller.number, changes, unclaimed, prepare };
        Ok(Tried::Done(state.append(step.of(caller.transaction))))
    }

    pub async fn undo(&self, caller: Caller, from: Statement, next: Statement) -> Result<Answer> {
        let from = if self.skips_this_undo() { next } else { from };
        let ticket = {
            let mut state = self.primary()?;
            if state.ledger.is_new(self.slice, &caller)? {
                probe!("transaction: rows are undone");
                state.append(Step::Undo { number: caller.number, from, next }.of(caller.transaction));
            }
            state.ticket()
        };
        self.counted(ticket).await.map(|()| Answer::Done)
    }

    /// The planted bug: one slice in four does not undo.
    pub fn skips_this_undo(&self) -> bool {
        self.host().planted(Bug::SkipOneUndo) && self.slice.0.is_multiple_of(4)
    }
}

/// Whether the edit's key is claimed, and not merely under a range. Adds whoever is in its way to `blockers`.
fn is_claimed(
    state: &SliceState,
    caller: &Caller,
    table: &TableShape,
    edit: &Edit,
    blockers: &mut Vec<Blocker>,
) -> bool {
    let place = match edit {
        Edit::Put(row) => {
            let obstacles = state.locks.obstacles(caller.transaction, caller.birth, table.id);
            blockers.extend(
                obstacles.filter(|(_, range)| range.filter.passes(table, row)).map(|(blocker, _)| blocker),
            );
            state.locks.place(caller.transaction, table.id, &table.key_of(row))
        }
        Edit::Delete(key) => state.locks.place(caller.transaction, table.id, key),
    };
    match place {
        Place::Holding => {}
        // A failover lost the news that those ahead of it have finished, and they are being told again.
        Place::Waiting { holder, .. } => blockers.push(Blocker::holder(holder)),
        Place::Absent { holder } => blockers.extend(holder.map(Blocker::holder)),
    }
    !matches!(place, Place::Absent { .. })
}
