//! Transaction blocks, savepoints, and what an error does to them.
//!
//! Every statement runs in a [`SessionTransaction`]. One that `BEGIN` did not start is implicit,
//! and commits at the next [`Session::sync`]. An error rolls back an implicit transaction. It
//! leaves a block in the failed state, which accepts only a rollback, in whole or to a savepoint. A
//! rollback restores variables and closes cursors as well as undoing changes to rows.
//!
//! This module keeps PostgreSQL's rules for blocks. Snapshots, locks and two-phase commit belong to
//! [`Transaction`], in the `transaction` crate.

use std::sync::atomic::Ordering;
use std::time::Instant;

use futures::{FutureExt, TryFutureExt};
use understudy_catalog::error::{failed, failed_to_commit, suggest_sources};
use understudy_compiler::scope::{ExportedSnapshots, PastTimes};
use understudy_syntax::variables::{ROLE_VARIABLES, Variables};
use understudy_syntax::{Command, Control};
use understudy_transaction::{Savepoint, Transaction};
use understudy_values::{Result, SqlError, SqlState};

use super::Session;
use super::cursors::Cursor;
use crate::activity::{TransactionStatus, now};
use crate::context::{ClientState, Rewrite, StatementContext};
use crate::statements::before_commit;

const READ_ONLY: &str = "transaction_read_only";

/// A transaction, with the session state that ends or is restored with it.
pub(super) struct SessionTransaction {
    pub cursors: Vec<Cursor>,
    pub transaction: Transaction,
    /// The value of `now()`.
    pub started: i64,
    is_block: bool,
    has_failed: bool,
    has_snapshot: bool,
    /// Whether a statement has ended since the snapshot was taken, so that the client may rely on
    /// it.
    has_answered: bool,
    /// See [`Session::heed_revocations`].
    may_lack_revocations: bool,
    savepoints: Vec<NamedSavepoint>,
    variables_before: Variables,
    /// The variables that a commit leaves in force: the present ones without the effects of `SET
    /// LOCAL`.
    variables_to_keep: Variables,
}

/// Counts all the savepoints that a session has made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SavepointNumber(u64);

/// What tells a portal whether it has been rolled back.
#[derive(Default)]
pub(super) struct SavepointMarks {
    last: SavepointNumber,
    /// See [`Session::take_ended`].
    ended_from: Option<SavepointNumber>,
}

struct NamedSavepoint {
    name: String,
    number: SavepointNumber,
    savepoint: Savepoint,
    variables: Variables,
    variables_to_keep: Variables,
    rewrites: Vec<Rewrite>,
}

impl SessionTransaction {
    pub fn is_unseen(&self) -> bool {
        !self.has_answered && self.savepoints.is_empty()
    }

    pub fn has_snapshot(&self) -> bool {
        self.has_snapshot
    }

    pub fn depth(&self) -> usize {
        self.savepoints.len()
    }

    fn find(&self, name: &str) -> Result<usize> {
        (self.savepoints.iter().rposition(|saved| saved.name == name)).ok_or_else(|| {
            SqlState::INVALID_SAVEPOINT_SPECIFICATION
                .error(format!("savepoint \"{name}\" does not exist"))
        })
    }
}

impl Session {
    pub fn status(&self) -> TransactionStatus {
        match &self.open {
            Some(open) if open.has_failed => TransactionStatus::Failed,
            Some(open) if open.is_block => TransactionStatus::InTransaction,
            _ => TransactionStatus::Idle,
        }
    }

    /// The number with which to mark a portal, when it is bound and again when it starts to run.
    pub fn last_savepoint(&self) -> SavepointNumber {
        self.marks.last
    }

    /// If a transaction has ended or been rolled back to a savepoint since the last call, the
    /// portals that are marked with this number or a later one must be closed.
    pub fn take_ended(&mut self) -> Option<SavepointNumber> {
        self.marks.ended_from.take()
    }

    pub(super) fn note_ended(&mut self, from: SavepointNumber) {
        self.marks.ended_from =
            Some(self.marks.ended_from.map_or(from, |earlier| earlier.min(from)));
    }

    /// Commits the implicit transaction, if there is one. Call it at `Sync`, and in a simple query
    /// before sending the last statement's tag. An error here has already rolled back.
    pub async fn sync(&mut self) -> Result<()> {
        self.client.interrupt.go_idle();
        if let Err(refusal) = self.apply_pending_settings() {
            self.fail().await;
            return Err(refusal);
        }
        match self.status() {
            TransactionStatus::Idle => {
                self.start_clock();
                let outcome = self.commit().await;
                self.client.interrupt.go_idle();
                self.end_advisory_locks().await;
                outcome
            }
            _ => Ok(()),
        }
    }

    /// The client is being told of an error: rolls back an implicit transaction, or fails an
    /// explicit one.
    pub async fn fail(&mut self) {
        self.client.interrupt.go_idle();
        self.request.copy = None;
        self.client.pending_settings.take();
        match &mut self.open {
            Some(open) if open.is_block => {
                open.has_failed = true;
                // Without a savepoint it can only be rolled back, so its locks are released at
                // once.
                if open.savepoints.is_empty() {
                    open.cursors.clear();
                    self.client.identity.exported.clear();
                    std::mem::replace(&mut open.transaction, self.services.coordinator().begin())
                        .rollback();
                    self.end_advisory_locks().await;
                }
            }
            _ => {
                self.roll_back();
                self.end_advisory_locks().await;
            }
        }
    }

    /// Releases those of the transaction that has ended, before its client is told.
    async fn end_advisory_locks(&self) {
        let Some(locks) = &self.client.identity.advisory else { return };
        locks.release_those_of_transaction();
        if locks.is_unsettled() {
            Box::pin(locks.settle()).await;
        }
    }

    /// Fails with `25P02` in a failed block, unless the command ends the block or rolls it back.
    pub(super) fn ensure_not_aborted(&self, command: &Command) -> Result<()> {
        use Control::{Commit, Rollback, RollbackTo};
        let is_allowed = matches!(
            command,
            Command::Empty | Command::Control(Commit { .. } | Rollback { .. } | RollbackTo(_))
        );
        if self.status() == TransactionStatus::Failed && !is_allowed {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(SqlState::IN_FAILED_SQL_TRANSACTION.error(message));
        }
        Ok(())
    }

    pub(super) fn open(&mut self) -> Result<&mut SessionTransaction> {
        let open = match self.open.take() {
            Some(open) => open,
            None => self.begin()?,
        };
        Ok(self.open.insert(open))
    }

    fn begin(&mut self) -> Result<SessionTransaction> {
        *self.client.moments.as_of.lock() = PastTimes::from_now();
        let variables = self.client.variables.clone();
        if variables.is_on("default_transaction_read_only") {
            self.client.variables.set(READ_ONLY, "on")?;
        }
        Ok(SessionTransaction {
            cursors: Vec::new(),
            transaction: self.services.coordinator().begin_for(self.client.identity.process_id),
            started: now(),
            is_block: false,
            has_failed: false,
            has_snapshot: false,
            has_answered: false,
            may_lack_revocations: false,
            savepoints: Vec::new(),
            variables_before: variables.clone(),
            variables_to_keep: variables,
        })
    }

    /// The open transaction, for a statement that makes no sense outside `BEGIN` or a call.
    fn block(&mut self, what: &str) -> Result<&mut SessionTransaction> {
        if self.client.calls.depth > 0 {
            return self.open();
        }
        self.open.as_mut().filter(|open| open.is_block).ok_or_else(|| {
            SqlState::NO_ACTIVE_SQL_TRANSACTION
                .error(format!("{what} can only be used in transaction blocks"))
        })
    }

    /// Refuses a statement whose effect would end as soon as it does. The statements of one query
    /// string share a transaction even without `BEGIN`.
    pub(super) fn expect_more_statements(&mut self, what: &str) -> Result<()> {
        if self.request.is_script { Ok(()) } else { self.block(what).map(drop) }
    }

    /// Starts a statement that needs the catalog or rows. The first one takes the transaction's
    /// snapshot.
    pub(super) async fn statement_context(&mut self) -> Result<StatementContext<'_>> {
        let open = self.open()?;
        open.has_snapshot = true;
        if std::mem::take(&mut open.may_lack_revocations) {
            Box::pin(self.services.council().timestamp()).await.map_err(failed)?;
        }
        let mut context = self.running_statement()?;
        let StatementContext { transaction, client, .. } = &mut context;
        transaction.set_lock_timeout(client.variables.lock_timeout);
        transaction.set_sources_as_of_start(client.variables.is_on("sources_as_of_start"));
        context.next_statement().await?;
        context.follow_access()?;
        Ok(context)
    }

    /// Has a statement that takes no snapshot ask the council for the newest rules of access, if it
    /// comes to need the catalog. A change that returns no rows is spared the round trip, since its
    /// commit is checked against them.
    pub(super) fn heed_revocations(&mut self, command: &Command) {
        let ClientState { identity, variables, .. } = &self.client;
        if let Some(open) = self.open.as_mut() {
            let is_exempt = matches!(command, Command::Change(it) if it.returning.is_empty())
                || identity.is_administrator() && identity.is_as_at_login(variables);
            open.may_lack_revocations = open.has_snapshot && !is_exempt;
        }
    }

    /// Fails unless the session may give this value to one of the [`ROLE_VARIABLES`]. Like any
    /// `SET`, it takes no snapshot.
    pub(super) async fn check_role(&mut self, name: &str, value: &[String]) -> Result<()> {
        let (identity, council) = (&self.client.identity, self.services.council());
        let mut trial = self.client.variables.clone();
        trial.set_list(name, value)?;
        if let Some(open) = self.open.as_ref().filter(|open| open.has_snapshot) {
            return identity.following(&trial, open.transaction.catalog()).map(drop);
        }
        council.timestamp().await.map_err(failed)?;
        identity.following(&trial, &council.latest_catalog()).map(drop)
    }

    /// `SET TRANSACTION SNAPSHOT`. A reader is serialized at its snapshot, so it may share one.
    fn import_snapshot(&mut self, name: &str) -> Result<()> {
        let exporter =
            ExportedSnapshots::session_of(name).and_then(|it| self.registry.activity(it));
        let is_read_only = self.client.variables.is_on(READ_ONLY);
        let open = self.block("SET TRANSACTION SNAPSHOT")?;
        if open.has_snapshot || open.depth() > 0 {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlState::ACTIVE_SQL_TRANSACTION.error(message));
        } else if !is_read_only {
            return Err(SqlError::unsupported("importing a snapshot without READ ONLY"));
        }
        let start = |snapshot| open.transaction.import_snapshot(snapshot);
        let started = exporter.and_then(|it| it.identity.exported.import(name, start));
        let unknown = || {
            SqlError::invalid_parameter(format!("invalid snapshot identifier: \"{name}\""))
                .with_hint("Its transaction must still be open, and on the same gateway.")
        };
        started.ok_or_else(unknown)?.map_err(failed)?;
        (open.has_snapshot, open.has_answered) = (true, true);
        Ok(())
    }

    /// The context of the statement that has been started, for one that spans several messages.
    pub(super) fn running_statement(&mut self) -> Result<StatementContext<'_>> {
        let evaluation = self.context();
        let Session { services, plans, client, open, .. } = self;
        let open = open.as_mut().ok_or_else(|| SqlError::internal("no statement is running"))?;
        Ok(StatementContext {
            services,
            can_restart: open.is_unseen(),
            transaction: &mut open.transaction,
            client,
            plans,
            evaluation,
        })
    }

    /// Lets a write that begins a transaction go ahead while its timestamp is fetched. That needs a
    /// transaction which can be [restarted](Self::restart_transaction).
    pub(super) fn start_provisionally(&mut self) -> Result<()> {
        let is_script = self.request.is_script;
        let open = self.open()?;
        open.transaction.expect_client_to_pause(open.is_block && !is_script);
        if !open.has_snapshot && open.savepoints.is_empty() {
            open.transaction.start_provisionally();
        }
        Ok(())
    }

    /// Replaces the transaction with a new one if the client has seen nothing from it, and returns
    /// whether it did.
    pub(super) fn restart_transaction(&mut self) -> bool {
        let unseen = self.open.as_mut().filter(|open| open.is_unseen());
        let session = self.client.identity.process_id;
        unseen
            .inspect(|_| self.client.identity.exported.clear())
            .map(|open| open.transaction = self.services.coordinator().begin_for(session))
            .is_some()
    }

    /// Whether a statement that conflicted can be run again in the same transaction. It can if it
    /// has changed nothing, and failed only because a backdated commit (one made at its own,
    /// earlier snapshot) had replaced a table that it was about to read.
    pub(super) fn can_repeat(&mut self, command: &Command) -> bool {
        let only_reads = matches!(command, Command::Select { .. } | Command::Declare { .. });
        self.open.as_mut().is_some_and(|SessionTransaction { transaction, .. }| {
            transaction.take_catalog_refresh() && (only_reads || !transaction.has_written())
        })
    }

    /// Notes that the client is about to be told a statement's outcome, and warns it if the
    /// statement loaded rows very unevenly. A conflict names the setting that would have avoided
    /// it, if one would.
    pub(super) fn end_statement<T>(&mut self, outcome: Result<T>) -> Result<T> {
        let Some(open) = &mut self.open else { return outcome };
        open.has_answered = open.has_snapshot;
        let exported =
            self.client.identity.exported.complete(|| open.transaction.export_snapshot());
        let outcome = outcome.and_then(|answer| exported.map(|()| answer).map_err(failed));
        if open.transaction.has_written() {
            let layout = self.services.council().map().layout.clone();
            for warning in crate::statements::skew_warnings(&mut open.transaction, &layout)? {
                self.client.warn(warning);
            }
        }
        outcome.map_err(|error| {
            let is_conflict = error.state == SqlState::SERIALIZATION_FAILURE;
            let is_avoidable = is_conflict && open.transaction.has_avoidable_conflict();
            if is_avoidable { suggest_sources(error) } else { error }
        })
    }

    pub(super) async fn control(&mut self, control: &Control) -> Result<&'static str> {
        Ok(match control {
            Control::Begin { tag, read_only } => {
                if std::mem::replace(&mut self.open()?.is_block, true) {
                    self.client.warn(
                        SqlState::ACTIVE_SQL_TRANSACTION
                            .error("there is already a transaction in progress"),
                    );
                }
                read_only.map_or(Ok(()), |read_only| self.set_read_only(read_only))?;
                tag
            }
            Control::SetTransaction { read_only: Some(read_only), for_session: true } => {
                self.change_variables(false, |variables| {
                    variables.set("default_transaction_read_only", &read_only.to_string())
                })?;
                "SET"
            }
            Control::SetTransaction { read_only, .. } => {
                read_only.map_or(Ok(()), |read_only| self.set_read_only(read_only))?;
                "SET"
            }
            Control::SetSnapshot(name) => self.import_snapshot(name).map(|()| "SET")?,
            Control::Commit { chain } => {
                self.end(self.status() != TransactionStatus::Failed, *chain).await?
            }
            Control::Rollback { chain } => self.end(false, *chain).await?,
            Control::Savepoint(name) => {
                let variables = self.client.variables.clone();
                let rewrites = self.client.at_commit.rewrites.clone();
                self.marks.last.0 += 1;
                let number = self.marks.last;
                let open = self.block("SAVEPOINT")?;
                let (savepoint, variables_to_keep) =
                    (open.transaction.savepoint(), open.variables_to_keep.clone());
                open.savepoints.push(NamedSavepoint {
                    name: name.clone(),
                    number,
                    savepoint,
                    variables,
                    variables_to_keep,
                    rewrites,
                });
                "SAVEPOINT"
            }
            Control::Release(name) => {
                let open = self.block("RELEASE SAVEPOINT")?;
                let depth = open.find(name)?;
                let was_read_only = open.savepoints[depth].variables.is_on(READ_ONLY);
                open.savepoints.truncate(depth);
                open.cursors.iter_mut().for_each(|cursor| cursor.depth = cursor.depth.min(depth));
                // As in PostgreSQL, this one setting ends with its subtransaction.
                self.client.variables.set(READ_ONLY, &was_read_only.to_string())?;
                "RELEASE"
            }
            Control::RollbackTo(name) => self.roll_back_to(name).await.map(|()| "ROLLBACK")?,
        })
    }

    async fn end(&mut self, commit: bool, chain: bool) -> Result<&'static str> {
        if chain {
            self.block("AND CHAIN")?;
        } else if self.status() == TransactionStatus::Idle {
            self.client.warn(
                SqlState::NO_ACTIVE_SQL_TRANSACTION.error("there is no transaction in progress"),
            );
        }
        self.end_transaction(commit, chain).await?;
        if chain {
            self.open()?.is_block = true;
        }
        Ok(if commit { "COMMIT" } else { "ROLLBACK" })
    }

    /// With `chain`, another begins that is as read-only as this one.
    pub(super) async fn end_transaction(&mut self, commit: bool, chain: bool) -> Result<()> {
        let (read_only, mut outcome) = (self.client.variables.is_on(READ_ONLY), Ok(()));
        if commit {
            outcome = self.commit().await;
        } else {
            self.roll_back();
        }
        self.end_advisory_locks().await;
        outcome.and_then(|()| if chain { self.set_read_only(read_only) } else { Ok(()) })
    }

    /// Runs the deferred checks and then commits. It can be cancelled or time out until it is
    /// proposed, and not afterwards, since that would leave its outcome unknown.
    async fn commit(&mut self) -> Result<()> {
        assert!(self.holding.is_none(), "every statement has run before the commit");
        let interrupt = self.client.interrupt.clone();
        if self.open.is_some() && !self.client.at_commit.is_empty() {
            let checks = async { before_commit(&mut self.statement_context().await?).await };
            if let Err(error) = Box::pin(interrupt.guard(checks)).await {
                self.roll_back();
                return Err(error);
            }
            self.discard_at_commit();
        }
        let Some(SessionTransaction {
            cursors,
            mut transaction,
            variables_before,
            variables_to_keep,
            ..
        }) = self.open.take()
        else {
            return Ok(());
        };
        self.client.identity.exported.clear();
        self.note_ended(SavepointNumber::default());
        // The last statement may have had `NOWAIT`.
        transaction.set_lock_timeout(self.client.variables.lock_timeout);
        let mut held = Vec::from_iter(cursors.into_iter().filter(|cursor| cursor.is_held));
        self.activity().count_wait(&self.registry.waits);
        let began = Instant::now();
        let avoidable = transaction.avoidable_reads();
        let failed = |error| failed_to_commit(error, &avoidable);
        let outcome = async {
            for cursor in &mut held {
                Box::pin(interrupt.guard(cursor.settle_draws().map(Ok))).await?;
            }
            let locks = self.client.identity.advisory.as_ref();
            if let Some(locks) =
                locks.filter(|it| it.needs_confirming() && transaction.has_written())
            {
                Box::pin(interrupt.guard(locks.confirm())).await?;
            }
            let preparing = std::pin::pin!(transaction.prepare());
            let prepared = interrupt.guard(preparing.map_err(failed)).await?;
            self.request.may_have_committed.fetch_or(prepared.has_changes(), Ordering::Relaxed);
            prepared.commit().await.map_err(failed)
        };
        let outcome = outcome.await;
        if outcome.as_ref().is_ok_and(Option::is_some) {
            self.registry.waits.commits.record(began.elapsed());
            self.warn_of_one_disk();
        }
        self.held_cursors.extend(held.into_iter().filter(|_| outcome.is_ok()));
        self.client.variables = if outcome.is_ok() { variables_to_keep } else { variables_before };
        outcome.map(drop)
    }

    /// A system of two workers has no third to store what one of them misses. Any larger one
    /// refuses a write that it cannot put on two disks.
    fn warn_of_one_disk(&mut self) {
        let map = self.services.council().map();
        if map.layout.worker_count() > 2 {
            return;
        }
        let mut roles = map.layout.slices().iter().map(|slice| map.roles(slice.id));
        if let Some(alone) = roles.find(|roles| roles.standby.is_none()) {
            self.client.warn(SqlState::WARNING.error(format!(
                "this commit may be on one disk only, {}'s, until the other worker has caught up",
                alone.acting.worker
            )));
        }
    }

    pub(super) fn discard_at_commit(&mut self) {
        let counters = std::mem::take(&mut self.client.at_commit).counters;
        counters.into_iter().for_each(|(_, counter)| self.services.counters().forget(counter));
    }

    fn roll_back(&mut self) {
        self.client.identity.exported.clear();
        self.note_ended(SavepointNumber::default());
        self.discard_at_commit();
        if let Some(SessionTransaction { transaction, variables_before, .. }) = self.open.take() {
            self.client.variables = variables_before;
            transaction.rollback();
        }
    }

    async fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let open = self.block("ROLLBACK TO SAVEPOINT")?;
        let index = open.find(name)?;
        let number = open.savepoints[index].number;
        self.note_ended(number);
        let open = self.open()?;
        open.savepoints.truncate(index + 1);
        open.cursors.retain(|cursor| cursor.depth <= index);
        let saved = &open.savepoints[index];
        open.transaction.rollback_to(&saved.savepoint).await.map_err(failed)?;
        (open.has_failed, open.variables_to_keep) = (false, saved.variables_to_keep.clone());
        let (catalog, rewrites) = (open.transaction.catalog().clone(), saved.rewrites.clone());
        self.client.variables = saved.variables.clone();
        self.client.at_commit.rewrites = rewrites;
        self.client.moments.draws.lock().note_rollback(&catalog);
        Ok(())
    }

    fn set_read_only(&mut self, read_only: bool) -> Result<()> {
        let open = self.open()?;
        let has_begun = open.has_snapshot || open.depth() > 0;
        if has_begun && !read_only && self.client.variables.is_on(READ_ONLY) {
            let message = "transaction read-write mode must be set before any query";
            return Err(SqlState::ACTIVE_SQL_TRANSACTION.error(message));
        }
        self.client.variables.set(READ_ONLY, &read_only.to_string())
    }

    /// `None` resets the variable.
    pub(super) fn set(&mut self, name: &str, value: Option<&[String]>, local: bool) -> Result<()> {
        if name == READ_ONLY {
            let read_only = value.map_or(Some(false), |value| {
                understudy_syntax::variables::boolean(&value.concat())
            });
            return self
                .set_read_only(read_only.ok_or_else(|| {
                    SqlError::syntax(format!("{name} requires a Boolean value"))
                })?);
        }
        if value.is_some() && understudy_syntax::variables::has_no_effect(name) {
            self.client.notice(format!(
                "{name} has no effect, since plans and memory are managed for all sessions together"
            ));
        }
        let initial = self.initial_variables.clone();
        self.change_variables(local, |variables| match value {
            Some(values) => variables.set_list(name, values),
            None => variables.reset(name, &initial),
        })
    }

    /// Applies the changes that calls of `set_config` asked for while the last statement ran.
    pub(super) fn apply_pending_settings(&mut self) -> Result<()> {
        self.client.pending_settings.take().into_iter().try_for_each(|((name, local), value)| {
            self.client.calls.may_set(&name)?;
            match name == READ_ONLY {
                true => self.set(&name, Some(&[value]), local),
                false => self.change_variables(local, |variables| variables.set(&name, &value)),
            }
        })
    }

    /// As in PostgreSQL, the role stays.
    pub(super) fn reset_all(&mut self) -> Result<()> {
        let (initial, read_only) =
            (self.initial_variables.clone(), self.client.variables.is_on(READ_ONLY));
        let reset = |variables: &mut Variables| {
            let before = std::mem::replace(variables, initial.clone());
            ROLE_VARIABLES.iter().try_for_each(|name| variables.reset(name, &before))
        };
        reset(&mut self.open()?.variables_to_keep)?;
        reset(&mut self.client.variables)?;
        if read_only { self.set_read_only(true) } else { Ok(()) }
    }

    fn change_variables(
        &mut self,
        local: bool,
        change: impl Fn(&mut Variables) -> Result<()>,
    ) -> Result<()> {
        let open = self.open()?;
        if !local {
            change(&mut open.variables_to_keep)?;
        }
        change(&mut self.client.variables)?;
        self.client.memory.check()
    }
}
