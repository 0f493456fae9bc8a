//! The path of a statement, from its text to its answer.
//!
//! ```text
//! parse     text -> statements, each with a shortcut if its shape or its template is known
//! answer    loop {
//!   attempt     for each candidate, the most widely shared first { run its plan, or pass }
//!               confirm that the client may be told the outcome, even if that is an error
//!             } while the failure is one that another attempt can hide
//! ```
//!
//! A [candidate](crate::statements::Candidate) that passes has changed nothing. The last is the
//! statement as it was written, so its errors are always those of its own text.
//!
//! A statement that fails with a serialization error is retried here if the client cannot tell the
//! difference, which is usually because it was the transaction's first. So is a first statement
//! whose snapshot has been given up before it has any rows. Any other retry is the client's to
//! make.

use std::pin::pin;
use std::time::Duration;

use datafusion::common::ScalarValue;
use understudy_catalog::error::failed;
use understudy_catalog::sequences::DrawnFor;
use understudy_syntax::{Command, Discard, Parsed, Shortcut};
use understudy_transaction::MAX_RESTARTS;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::{Prepared, Session};
use crate::context::StatementContext;
use crate::statements::{
    BindPoint, Response, current_plan, declared, execute, find_plan, make_generic, plan_as_bound,
    run_candidate, shared_candidate,
};

/// Two workers share two slices, and the salvage of each ends the snapshots of those who wait.
const MAX_SNAPSHOT_RESTARTS: usize = 2;
/// Each is for another commit of DDL, of which dbt may have one under way in each of its threads.
const MAX_DEFINITION_RESTARTS: usize = 8;
/// A `CREATE TABLE AS` that locks its source stops all who write to it. One chance listing of the
/// catalog must not bring that about, though a tool that keeps listing it has to.
const MAX_UNLOCKED_FAILURES: usize = 2;

/// A statement, and what it is to be run with.
#[derive(Clone, Copy)]
pub(super) struct Execution<'e> {
    pub statement: &'e Parsed,
    /// How it, or the `EXPLAIN` or `DECLARE` that holds it, was prepared.
    pub prepared: Option<&'e Prepared>,
    /// The types of the values, for a statement of a procedure.
    pub types: &'e [SqlType],
    pub values: &'e [ScalarValue],
    pub bound_at: Option<&'e BindPoint>,
    /// See [`Session::start_early`].
    pub is_early: bool,
}

impl Execution<'_> {
    pub fn of(statement: &Parsed) -> Execution<'_> {
        Execution {
            statement,
            prepared: None,
            types: &[],
            values: &[],
            bound_at: None,
            is_early: false,
        }
    }
}

/// What a statement's failed attempts leave to the next.
#[derive(Default)]
pub(super) struct Retries {
    failures: usize,
    lost_snapshots: usize,
    /// How often a `CREATE TABLE AS` has failed for not locking what it reads.
    unlocked_failures: usize,
}

impl Retries {
    fn locks_sources(&self) -> bool {
        self.unlocked_failures >= MAX_UNLOCKED_FAILURES
    }
}

impl Session {
    /// Splits and parses a query string. Gives at least one statement, which may be the empty one.
    pub fn parse(&mut self, sql: &str) -> Result<Vec<Parsed>> {
        self.activity().end_statement(&self.registry, None);
        self.start_clock();
        let statements = self.plans.statements(sql, self.client.variables.plan_cache_mode())?;
        self.client.memory.use_trees(statements.iter().map(|statement| statement.bytes).sum());
        self.request.is_script = statements.len() > 1;
        Ok(statements)
    }

    /// Runs a statement of a simple query: `prepare` and `execute` in one, and cheaper.
    pub async fn run(&mut self, parsed: &Parsed) -> Result<Response> {
        self.client.report_truncation(&parsed.truncated_names);
        self.answer(Execution::of(parsed), Retries::default()).await
    }

    /// Runs the last statement of a simple query, and commits it too if it is DDL by itself.
    pub async fn run_last(&mut self, parsed: &Parsed) -> Result<Response> {
        let is_alone = self.is_first_definition(parsed);
        let response = self.run(parsed).await?;
        if is_alone {
            Box::pin(self.commit_definition(parsed, response)).await
        } else {
            Ok(response)
        }
    }

    /// Whether the statement is DDL that will begin a transaction.
    pub fn is_first_definition(&self, parsed: &Parsed) -> bool {
        self.open.is_none() && matches!(*parsed.command, Command::Define(_))
    }

    /// Commits such a statement, which has just given `response` and is all of its transaction. It
    /// runs again if other DDL gets in first, or if somebody looks for the name of a new table at
    /// the last moment.
    pub async fn commit_definition(
        &mut self,
        parsed: &Parsed,
        mut response: Response,
    ) -> Result<Response> {
        let mut unlocked_failures = 0;
        for _ in 0..MAX_DEFINITION_RESTARTS {
            let is_unlocked =
                self.open.as_ref().is_some_and(|open| open.transaction.is_unlocked_creation());
            match self.sync().await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                committed => return committed.map(|()| response),
            }
            unlocked_failures += usize::from(is_unlocked);
            let retries = Retries { unlocked_failures, ..Retries::default() };
            let locks_sources = retries.locks_sources();
            response = Box::pin(self.answer(Execution::of(parsed), retries)).await?;
            if locks_sources {
                break;
            }
        }
        Ok(response)
    }

    /// Runs one statement, and runs it again after a failure where that is safe.
    pub(super) async fn answer(
        &mut self,
        execution: Execution<'_>,
        mut retries: Retries,
    ) -> Result<Response> {
        let Execution { statement, prepared, .. } = execution;
        assert!(self.holding.is_none(), "statements run in their order");
        self.start_statement(statement)?;
        prepared.into_iter().for_each(|prepared| self.resume(prepared));
        self.show_running(statement);
        if let Command::Control(control) = &*statement.command {
            return self.control(control).await.map(|tag| Response::Done(tag.to_owned()));
        } else if let Command::Call(call) = &*statement.command {
            return Box::pin(self.call_for_client(call, &execution)).await;
        }
        self.attempt_until_told(execution, &mut retries).await
    }

    /// Runs a statement that has been started, as often as it takes for an outcome to be final.
    pub(super) async fn attempt_until_told(
        &mut self,
        execution: Execution<'_>,
        retries: &mut Retries,
    ) -> Result<Response> {
        let (statement, interrupt) = (execution.statement, self.client.interrupt.clone());
        self.has_used_advisory_locks();
        loop {
            // Pinned here, since the guard would otherwise copy the large future and hold it twice.
            let outcome = interrupt.guard(pin!(self.attempt(&execution, retries))).await;
            match outcome {
                Err(error) if self.may_retry(&statement.command, &error, retries) => {}
                // A later error in the pipeline must not bring the last user's state back.
                Ok(done) if matches!(*statement.command, Command::Discard(Discard::All)) => {
                    return Box::pin(self.sync()).await.map(|()| done);
                }
                outcome => return self.end_statement(outcome),
            }
        }
    }

    pub(super) fn show_running(&self, statement: &Parsed) {
        let transaction_began = self.open.as_ref().map(|open| open.started);
        self.activity().begin_statement(statement, transaction_began, &self.registry);
    }

    async fn attempt(
        &mut self,
        execution: &Execution<'_>,
        retries: &mut Retries,
    ) -> Result<Response> {
        let command = &*execution.statement.command;
        self.heed_revocations(command);
        if retries.failures == 0 && matches!(command, Command::Change(_)) {
            self.start_provisionally()?;
        }
        self.client.moments.draws.lock().clear();
        if retries.locks_sources() {
            self.open()?.transaction.lock_sources();
        }
        let outcome = self.dispatch(execution).await;
        let may_store_draws = !matches!(command, Command::Select { .. } | Command::Define(_));
        let mut response = self.confirm(outcome, may_store_draws).await?;
        self.fail_early(execution, &mut response, retries).await?;
        if matches!(command, Command::Define(_)) {
            let (counters, draws) = (self.services.counters(), &self.client.moments.draws);
            Box::pin(counters.check(draws, DrawnFor::Result)).await?;
        }
        Ok(response)
    }

    /// Brings forward a failure that would come later, while it can still be hidden.
    async fn fail_early(
        &mut self,
        execution: &Execution<'_>,
        response: &mut Response,
        retries: &mut Retries,
    ) -> Result<()> {
        let Some(open) = self.open.as_mut().filter(|open| open.is_unseen()) else { return Ok(()) };
        match (&*execution.statement.command, response) {
            (Command::Define(_), _) if !retries.locks_sources() => {
                let checked = Box::pin(open.transaction.check_creation()).await;
                checked.map_err(failed).inspect_err(|_| retries.unlocked_failures += 1)?
            }
            // A streamed query reads nothing until its rows are asked for. The caller would ask
            // next in any case, unless the columns are no longer those that were prepared.
            (Command::Select { .. } | Command::Execute { .. }, Response::Rows(rows))
                if !execution.is_early
                    && execution.prepared.is_none_or(|it| it.columns() == Some(rows.columns())) =>
            {
                rows.await_first().await?
            }
            (_, Response::CopyOut(copy)) => copy.rows.await_first().await?,
            _ => {}
        }
        Ok(())
    }

    /// Runs a query or a change with the first candidate that suits it, and anything else as a
    /// utility statement.
    pub(super) async fn dispatch(&mut self, execution: &Execution<'_>) -> Result<Response> {
        let Execution { statement, prepared, values, bound_at, .. } = *execution;
        if !statement.command.has_plan() {
            // A dump turns this off.
            if let Some(error) = &statement.invalid_form
                && self.client.variables.get("check_function_bodies")?.1 == "on"
            {
                return Err(SqlError::clone(error));
            }
            // Boxed, so that the futures of the common statements stay small.
            return Box::pin(self.utility(execution)).await;
        }
        let bound_at = bound_at.filter(|point| self.has_changed_since(point));
        let context = &mut self.statement_context().await?;
        if let Command::Select { never_waits: true, .. } = *statement.command {
            context.transaction.set_lock_timeout(Some(Duration::ZERO));
        }
        let own_plan = prepared.and_then(Prepared::plan);
        let parameters = (prepared.map_or(&[][..], Prepared::parameter_types), values);

        let lifted = lifted_shortcut(context, execution);
        if let Some(shortcut) = statement.shortcut.as_ref().or(lifted.as_ref())
            && bound_at.is_none()
            && let Some(mut candidate) = shared_candidate(context, shortcut, parameters).await?
        {
            if let Some(response) = run_candidate(context, &candidate).await? {
                return Ok(response);
            }
            if make_generic(context, statement, shortcut, parameters, &mut candidate).await?
                && let Some(response) = run_candidate(context, &candidate).await?
            {
                return Ok(response);
            }
        }
        let written = context.as_written(statement)?;
        let plan = match bound_at {
            Some(point) => Box::pin(plan_as_bound(context, &written, parameters, point)).await?,
            None if !execution.types.is_empty() => {
                find_plan(context, &written, declared(execution.types), None).await?
            }
            None => current_plan(context, &written, own_plan).await?,
        };
        execute(context, &written, plan, values).await
    }

    /// Passes on an outcome once the client may be told it. Even a statement that reads no rows, or
    /// fails, tells its client something about the catalog or about the keys that it inserted, and
    /// that must be serializable too.
    pub(super) async fn confirm<T>(
        &mut self,
        outcome: Result<T>,
        may_store_draws: bool,
    ) -> Result<T> {
        let Some(open) = &mut self.open else { return outcome };
        let (transaction, draws) = (&mut open.transaction, &self.client.moments.draws);
        transaction.confirm_snapshot().await.map_err(failed)?;
        transaction.confirm_bulk_inserts().await.map_err(failed)?;
        transaction.declare_catalog_reads().await.map_err(failed)?;
        // A number that is used twice may have shown as a duplicate key.
        let is_duplicate = |error: &SqlError| error.state == SqlState::UNIQUE_VIOLATION;
        if may_store_draws
            && !draws.lock().is_empty()
            && outcome.as_ref().err().is_none_or(is_duplicate)
        {
            let is_stored = outcome.is_err() || transaction.has_written();
            let purpose = if is_stored { DrawnFor::Table } else { DrawnFor::Result };
            Box::pin(self.services.counters().check(draws, purpose)).await?;
        }
        outcome
    }

    /// Since the last call. A statement that has cannot be run again.
    fn has_used_advisory_locks(&self) -> bool {
        self.client.identity.advisory.as_ref().is_some_and(|locks| locks.take_use())
    }

    /// Whether a failed statement is to be run again. If so, its transaction is ready for that.
    pub(super) fn may_retry(
        &mut self,
        command: &Command,
        error: &SqlError,
        retries: &mut Retries,
    ) -> bool {
        retries.failures += 1;
        self.holding.iter_mut().for_each(|holding| holding.is_outdated = true);
        match error.state {
            _ if retries.failures > MAX_RESTARTS || self.has_used_advisory_locks() => false,
            SqlState::SNAPSHOT_TOO_OLD => {
                retries.lost_snapshots += 1;
                retries.lost_snapshots <= MAX_SNAPSHOT_RESTARTS && self.restart_transaction()
            }
            // A query keeps its snapshot if it can, since a new one could meet yet another
            // backdated commit.
            SqlState::SERIALIZATION_FAILURE => {
                matches!(command, Command::Select { .. }) && self.can_repeat(command)
                    || self.restart_transaction()
                    || self.can_repeat(command)
            }
            _ => false,
        }
    }
}

/// A prepared statement needs its shape only if its own plan is not ready to run.
pub(super) fn lifted_shortcut(
    context: &StatementContext,
    execution: &Execution,
) -> Option<Shortcut> {
    execution.prepared?.plan().filter(|plan| !plan.is_ready())?;
    context.plans.lift(&execution.statement.text, context.client.variables.plan_cache_mode())
}
