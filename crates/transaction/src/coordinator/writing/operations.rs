//! Statements that are sent to their slices as operations, and need one visit to each.
//!
//! An insert, or an update that only adds known amounts, need not see a row to know what to write.
//! So there is no call for locks. Each slice checks the keys, logs one entry, and answers once that
//! is durable. The entry is also a prepare, so a transaction that does nothing else on a slice
//! commits without going there again.
//!
//! A statement that is likely to be followed by another *defers its sync*. It is answered once the
//! standby has received its entry, as a lock is, and so outlives either copy but not both. Its
//! slices are prepared beside the last statement, or else by the commit.
//!
//! Additions share their row, which is what lets a hot row keep up. This is the escrow method: a
//! slice admits an addition only if the row stays within its bounds whichever of the pending ones
//! commit, and so the statement's success depends on none of them.
//!
//! A slice never makes operations wait. If any slice does not admit its share, the statement is
//! *withdrawn* from all, so that it holds nothing while it waits. If it met a lock, it joins the
//! keys' queues in a mode that it shares with other such statements, and is sent again. It thus
//! takes its turn without becoming one more exclusive lock for newcomers to meet. Failing that, the
//! caller locks the rows and writes them, which is also how it finds the reason for an error.
//!
//! The invariants are these:
//!
//! 1. The buffer leaves with the operations or before them, so each slice gets the statements in
//!    their order.
//! 2. A transaction that reads a row that it has added to locks it first. It then sees every
//!    addition that will commit before its own.
//! 3. Such a lock does not wait for those other adders that are queued behind it, or any two of
//!    them would deadlock. So a transaction that has asked for one does not commit without it.
//! 4. Operations whose sync was deferred are durable before the council hears of their positions.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_host::{Bug, probe};
use understudy_placement::SliceId;
use understudy_rows::{Filter, Key, TableId, TableShape};
use understudy_storage::{Applied, Operations};

use super::StatementHistory;
use crate::coordinator::Transaction;
use crate::coordinator::reading::{KeysBySlice, Reads};
use crate::protocol::{Answer, OperationsRequest, Prepared, Request, WriteRequest};
use crate::router::unexpected;
use crate::{Result, TransactionError, sizes};

/// A statement that is sent as operations may wait for a sync, so a transaction of many does better
/// to lock its rows and prepare them all at once. Additions go on for longer than inserts, because
/// their locks would hold up other transactions.
const MAX_STATEMENTS_BEFORE_INSERT: usize = 8;
const MAX_STATEMENTS_BEFORE_ADDITION: usize = 64;

/// A prepared transaction cannot be aborted by a slice to free its undo budget, so it is kept
/// small.
const MAX_ROWS: usize = 20_000;

/// A statement that can be sent as operations.
#[derive(Clone)]
pub(super) struct Operating {
    pub operations: Arc<Operations>,
    pub history: StatementHistory,
}

/// What the slices have made of the statements of one call.
pub(super) struct Admitted {
    applied: Applied,
    /// How many rows each statement has changed.
    pub counts: Vec<u64>,
}

/// One slice's operations on one table, and for each the index of its statement.
struct Share {
    operations: Operations,
    origins: Vec<usize>,
}

/// The operations that a transaction's slices have admitted.
#[derive(Default)]
pub(crate) struct Sent {
    /// Those that were sent together count as one.
    statements: usize,
    rows: usize,
    /// That of the latest statement, until it is known whether another follows.
    latest: Option<StatementHistory>,
    /// Few transactions come back to these rows, so they are indexed only when one may.
    unindexed: Vec<Operating>,
    by_key: BTreeMap<TableId, BTreeMap<Key, SentRow>>,
    /// The keys among them that it has asked to lock, in calls that were cut short.
    pub unfinished_locks: Vec<(Arc<TableShape>, Vec<Key>)>,
}

/// A row that has been sent as an operation, or beside one.
#[derive(Default)]
struct SentRow {
    history: Option<StatementHistory>,
    /// Others may be adding to it too.
    is_shared: bool,
}

impl SentRow {
    fn note_read_back(&self) {
        self.history.iter().for_each(StatementHistory::note_read_back);
    }
}

impl Sent {
    /// Tells the latest statement whether its sync could have waited for another's.
    pub fn conclude_latest(&mut self, is_followed: bool) {
        self.latest.take().inspect(|it| it.note_followed(self.statements - 1, is_followed));
    }

    fn rows_of(&mut self, table: TableId) -> Option<&mut BTreeMap<Key, SentRow>> {
        let of_table = self.unindexed.extract_if(.., |it| it.operations.table.id == table);
        for Operating { operations: sent, history } in of_table {
            let rows = self.by_key.entry(table).or_default();
            for operation in &sent.rows {
                let row = rows.entry(operation.key(&sent.table)).or_default();
                row.history = Some(history.clone());
                row.is_shared |= !sent.columns.is_empty();
            }
        }
        self.by_key.get_mut(&table)
    }

    /// Those of `keys` whose rows the transaction has sent, and is now coming back to.
    pub fn among(&mut self, table: TableId, keys: &[Key]) -> Vec<Key> {
        let Some(rows) = self.rows_of(table) else { return Vec::new() };
        let revisited = |key: &&Key| rows.get(*key).inspect(|row| row.note_read_back()).is_some();
        keys.iter().filter(revisited).cloned().collect()
    }
}

impl Transaction {
    /// Tries to run a statement in one visit to each of its slices. `None` means that it has had no
    /// effect, and that the caller must [`lock`](Self::lock) the rows and write them instead. That
    /// is so whenever the statement might fail.
    pub async fn try_operations(
        &mut self,
        operations: &Arc<Operations>,
        history: &StatementHistory,
    ) -> Result<Option<Applied>> {
        self.require_snapshot()?;
        let statement = [Operating { operations: operations.clone(), history: history.clone() }];
        if !self.should_operate(&statement) {
            return Ok(None);
        }
        Ok(self.operate(&statement).await?.map(|admitted| admitted.applied))
    }

    pub(super) fn should_operate(&self, statements: &[Operating]) -> bool {
        self.may_send(statements.iter().map(|it| &*it.operations))
            && !statements.iter().any(|it| it.history.expects_read_back())
    }

    /// Sends statements that can go [together](super::Together). `None` if they are withdrawn.
    pub(super) async fn operate(&mut self, statements: &[Operating]) -> Result<Option<Admitted>> {
        let last = statements.last().expect("there is a statement");
        for of_table in statements.chunk_by(|a, b| a.operations.table.id == b.operations.table.id) {
            let Operations { table, columns, .. } = &*of_table[0].operations;
            self.claim(table.id).await?;
            match columns.is_empty() {
                true => self.declare_inserts(table.id).await?,
                false => self.declare_reads(&[table.id]).await?,
            }
        }
        let defers_sync = last.history.was_followed(self.writes.sent.statements)
            && self.writes.buffer.first_statement().is_none();
        let mut answer = self.send_operations(statements, defers_sync).await?;
        if let ([only], Err(Answer::Obstructed)) = (statements, &answer)
            && !only.operations.columns.is_empty()
        {
            answer = Box::pin(self.send_in_turn(only, defers_sync)).await?;
        }
        let Ok(admitted) = answer else { return Ok(None) };
        let sent = &mut self.writes.sent;
        sent.conclude_latest(true);
        sent.latest = Some(last.history.clone());
        sent.statements += 1;
        sent.rows += statements.iter().map(|it| it.operations.rows.len()).sum::<usize>();
        sent.unindexed.extend_from_slice(statements);
        if let Some(newest) = admitted.applied.changed_by
            && !self.planted(Bug::KeepSnapshotOnAdding)
            && let Err(error) = Box::pin(self.move_snapshot_past(newest)).await
        {
            let mut newer = Reads::default();
            for Operations { table, rows, .. } in statements.iter().map(|it| &*it.operations) {
                rows.iter().for_each(|it| newer.add(table, Filter::for_key(table, &it.key(table))));
            }
            return Err(Box::pin(self.explain_failed_move(error, newer)).await);
        }
        Ok(Some(admitted))
    }

    /// Locks the rows that the transaction has added to and that a scan may find. Otherwise any
    /// other addition to them would fail its validation.
    pub(crate) async fn lock_added_rows(
        &mut self,
        table: &Arc<TableShape>,
        filter: &Filter,
    ) -> Result<()> {
        let rows = self.writes.sent.rows_of(table.id).into_iter().flatten();
        let rows = rows.filter(|(key, row)| row.is_shared && filter.may_pass_key(table, key));
        let keys = Vec::from_iter(rows.map(|(key, row)| {
            row.note_read_back();
            row.is_shared = false;
            key.clone()
        }));
        if keys.is_empty() {
            return Ok(());
        }
        self.writes.sent.unfinished_locks.push((table.clone(), keys));
        Box::pin(self.finish_locks()).await
    }

    /// Takes the locks that the transaction still needs on rows that it has added to.
    pub(crate) async fn finish_locks(&mut self) -> Result<()> {
        while let Some((table, mut keys)) = self.writes.sent.unfinished_locks.last().cloned() {
            let locked = self.take_locks(&table, &keys).await;
            let is_too_large = locked == Err(TransactionError::FetchTooLarge) && keys.len() > 1;
            if !is_too_large {
                locked?;
            }
            self.writes.sent.unfinished_locks.pop();
            if is_too_large {
                let half = keys.split_off(keys.len() / 2);
                self.writes.sent.unfinished_locks.extend([(table.clone(), half), (table, keys)]);
            }
        }
        Ok(())
    }

    /// A prepare that will do for the commit, unless that has reads to validate.
    pub(crate) fn early_prepare(&self) -> Prepared {
        Prepared { takes_early_stamp: false, statement: self.writes.statement }
    }

    pub(super) fn may_send<'o>(&self, all: impl Iterator<Item = &'o Operations> + Clone) -> bool {
        let is_worthwhile = if all.clone().all(|it| it.columns.is_empty()) {
            // With reads to validate it will be prepared again, which an insert may as well join.
            self.writes.sent.statements < MAX_STATEMENTS_BEFORE_INSERT && self.reads.is_empty()
        } else {
            self.writes.sent.statements < MAX_STATEMENTS_BEFORE_ADDITION
        };
        let rows = all.clone().flat_map(|it| &it.rows);
        // Once a new row is rolled back to a savepoint, only a lock keeps its key vacant.
        let needs_locks =
            self.writes.has_savepoint && rows.clone().any(|row| row.new_row().is_some());
        let is_apart = |table| self.definitions.is_private(table) || self.locks.is_escalated(table);
        is_worthwhile
            && !needs_locks
            && (1..=MAX_ROWS - self.writes.sent.rows).contains(&rows.count())
            && all.clone().map(sizes::of_operations).sum::<usize>() <= sizes::MAX_WRITE_BYTES
            && self.catalog.own.is_empty()
            && !all.clone().any(|it| is_apart(it.table.id))
            && !self.writes.had_grant
            && self.writes.doubtful_from.is_none()
    }

    fn shares_of(&self, statements: &[Operating]) -> BTreeMap<SliceId, Vec<Share>> {
        let (layout, mut shares) = (&self.council().map().layout, BTreeMap::<_, Vec<_>>::new());
        for (origin, statement) in statements.iter().enumerate() {
            let Operations { table, columns, rows } = &*statement.operations;
            for operation in rows {
                let slice = layout.slice_for_key(table, &operation.key(table));
                let of_slice = shares.entry(slice).or_default();
                let is_of_table = |share: &Share| share.operations.table.id == table.id;
                let nth = of_slice.iter().position(is_of_table).unwrap_or_else(|| {
                    let (table, columns) = (table.clone(), columns.clone());
                    let operations = Operations { table, columns, rows: Vec::new() };
                    of_slice.push(Share { operations, origins: Vec::new() });
                    of_slice.len() - 1
                });
                of_slice[nth].operations.rows.push(operation.clone());
                of_slice[nth].origins.push(origin);
            }
        }
        shares
    }

    /// Gives what was applied on all the slices together, or else withdraws the statements and
    /// gives the answer of a slice that did not admit them.
    async fn send_operations(
        &mut self,
        statements: &[Operating],
        defers_sync: bool,
    ) -> Result<Result<Admitted, Answer>> {
        let mut shares = self.shares_of(statements);
        let defers_sync = defers_sync && !self.syncs_behind_receipts(shares.keys());
        statements.iter().for_each(|it| self.note_write(it.operations.table.id));
        // The rest of the transaction is prepared meanwhile, so that the commit has nothing to do.
        let mut edits = self.buffered_edits()?;
        for (table, key) in self.writes.buffer.keys() {
            self.writes.sent.by_key.entry(table).or_default().entry(key.clone()).or_default();
        }
        for slice in self.participants.such_that(|it| it.needs_prepare()) {
            if !defers_sync && !shares.contains_key(&slice) {
                edits.entry(slice).or_default();
            }
        }
        if edits.keys().any(|slice| shares.contains_key(slice)) {
            let prepare = Some(self.early_prepare());
            Box::pin(self.send_edits(std::mem::take(&mut edits), prepare, BTreeMap::new())).await?;
        }
        let (statement, prepare) = (self.writes.advance_statement(), self.early_prepare());
        shares.keys().for_each(|&slice| self.participants.note_rows_sent(slice, statement));
        if defers_sync {
            probe!("transaction: a statement defers its sync");
            shares.keys().for_each(|&slice| self.participants.note_deferred_sync(slice));
        }
        self.writes.doubtful_from = self.writes.buffer.first_statement().or(Some(statement));
        let (snapshot, queued_as) =
            (self.snapshot(), self.locks.open_call.as_ref().map(|(call, _)| *call));
        let mut requests = self.make_requests(edits, |caller, edits| {
            Request::Write(WriteRequest { caller, edits, prepare: Some(prepare), read_set: None })
        });
        let take_origins = |(&slice, of_slice): (_, &mut Vec<Share>)| {
            (slice, Vec::from_iter(of_slice.iter_mut().flat_map(|it| it.origins.drain(..))))
        };
        let origins = BTreeMap::<SliceId, _>::from_iter(shares.iter_mut().map(take_origins));
        requests.append(&mut self.make_requests(shares, |caller, of_slice| {
            let operations = of_slice.into_iter().map(|share| share.operations).collect();
            Request::Operate(OperationsRequest {
                caller,
                snapshot,
                operations,
                prepare,
                queued_as,
                defers_sync,
            })
        }));
        let (call, mut total) = (self.participants.last_request(), Applied::default());
        let answers = match self.send_for_receipts(requests).await {
            Err(TransactionError::FetchTooLarge) => vec![(SliceId(0), Answer::Refused)],
            answers => answers?,
        };
        let mut counts =
            Vec::from_iter(statements.iter().map(|it| it.operations.rows.len() as u64));
        for (slice, answer) in answers {
            match answer {
                Answer::Durable(_) => {}
                Answer::Applied { applied, skipped, .. }
                | Answer::Received { applied, skipped } => {
                    total += applied;
                    skipped.into_iter().for_each(|it| counts[origins[&slice][it as usize]] -= 1);
                }
                Answer::Obstructed | Answer::Refused => {
                    probe!("transaction: a statement's operations are withdrawn");
                    Box::pin(self.undo(statement, Some(call))).await?;
                    return Ok(Err(answer));
                }
                other => return Err(unexpected(other)),
            }
        }
        (self.writes.buffer, self.writes.doubtful_from, self.locks.open_call) = Default::default();
        self.writes.advance_statement();
        Ok(Ok(Admitted { applied: total, counts }))
    }

    /// Waits in the keys' queues, and then sends the operations again.
    async fn send_in_turn(
        &mut self,
        statement: &Operating,
        defers_sync: bool,
    ) -> Result<Result<Admitted, Answer>> {
        probe!("transaction: additions wait for their turn");
        let operations = &statement.operations;
        let (table, layout) = (&operations.table, &self.council().map().layout);
        let keys = Vec::from_iter(operations.rows.iter().map(|operation| operation.key(table)));
        match self.queue_for(table, &KeysBySlice::new(layout, table, &keys), true, None).await {
            Ok(_) => self.send_operations(std::slice::from_ref(statement), defers_sync).await,
            Err(TransactionError::LockBudget(_)) => {
                self.release_open_call().await.map(|()| Err(Answer::Refused))
            }
            Err(error) => Err(error),
        }
    }
}
