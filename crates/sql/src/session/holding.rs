//! Holding back the changes that have arrived together, so that they go to their slices together.
//!
//! The caller [holds](Session::hold) each statement in place of running it, and then
//! [releases](Session::release) them all. That either gives every statement's tag, or has no
//! effect, and the caller then runs them in turn. So a statement that fails for its own reasons
//! always fails on the ordinary path, after those before it and with none of those after it run.
//! Only an error that could befall any of them, such as a cancel or an outage, is the first one's.
//!
//! While any is held, the session may prepare and bind, but may not run anything or commit.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use understudy_host::probe;
use understudy_syntax::Parsed;
use understudy_transaction::Joining;
use understudy_values::{Result, ResultColumn, SqlState};

use super::run::{Execution, Retries, lifted_shortcut};
use super::{Prepared, Session};
use crate::context::StatementContext;
use crate::statements::{Candidate, Held, current_plan, shared_candidate};

/// The statements that a session holds.
pub(super) struct Holding {
    held: Held,
    /// When the first of them arrived.
    arrived: Instant,
    /// They must be run in turn, as when the transaction has been restarted, or has taken another
    /// catalog, since they were planned.
    is_outdated: bool,
}

impl Session {
    /// Evaluates a statement of a simple query, and holds it if it can go with those that are held.
    /// Otherwise it has had no effect. An error is to be reported once the others are released.
    pub async fn hold(&mut self, parsed: &Parsed) -> Result<Joining> {
        let returns_rows = parsed.command.change().is_some_and(|it| !it.returning.is_empty());
        match parsed.truncated_names.is_empty() && !returns_rows {
            true => self.hold_execution(Execution::of(parsed)).await,
            false => Ok(Joining::Alone),
        }
    }

    /// The same in place of [`execute`](Self::execute).
    pub async fn hold_prepared(
        &mut self,
        prepared: &Prepared,
        values: &[ScalarValue],
    ) -> Result<Joining> {
        self.hold_execution(prepared.with(values)).await
    }

    /// The rows that the statement which has just been held returns, and their columns. They must
    /// not reach the client unless the release gives its tag.
    pub fn take_held_rows(&mut self) -> Option<(RecordBatch, Arc<[ResultColumn]>)> {
        let held = &mut self.holding.as_mut()?.held;
        held.shown.take().zip(held.statements.last()?.1.columns.clone())
    }

    /// Has the release send nothing, so that the statements are run in turn.
    pub fn give_up_held(&mut self) {
        self.holding.iter_mut().for_each(|holding| holding.is_outdated = true);
    }

    /// Whether so much is held that it should be released now.
    pub fn holds_enough(&self) -> bool {
        self.holding.as_ref().is_some_and(|holding| holding.held.is_full())
    }

    async fn hold_execution(&mut self, execution: Execution<'_>) -> Result<Joining> {
        let Execution { statement, prepared, .. } = execution;
        if !statement.may_be_held() || !self.client.open_rows.is_empty() {
            return Ok(Joining::Alone);
        }
        let interrupt = self.start_statement(statement)?;
        prepared.into_iter().for_each(|prepared| self.resume(prepared));
        let mut holding = self.holding.take().unwrap_or_else(|| {
            self.client.moments.draws.lock().clear();
            let arrived = *self.client.moments.last_request.lock();
            Box::new(Holding { held: Held::default(), arrived, is_outdated: false })
        });
        // Each would otherwise ask the council whether a sequence has been set since it came. None
        // is answered before the release, which asks once for all that they have drawn.
        *self.client.moments.last_request.lock() = holding.arrived;
        let joining = interrupt.guard(pin!(self.evaluate(&execution, &mut holding.held))).await;
        match holding.held.statements.is_empty() {
            true => holding.held.forget(self.services.counters(), &self.client),
            false => self.holding = Some(holding),
        }
        Ok(self.unless_retried(statement, joining)?.unwrap_or(Joining::Alone))
    }

    async fn evaluate(&mut self, execution: &Execution<'_>, held: &mut Held) -> Result<Joining> {
        self.heed_revocations(&execution.statement.command);
        self.start_provisionally()?;
        let context = &mut match self.statement_context().await {
            Ok(context) => context,
            Err(error) => return Box::pin(self.confirm(Err(error), false)).await,
        };
        match add(context, execution, held).await {
            // Its own error will come again when it is run, but these would be waited for twice.
            Err(error)
                if ![SqlState::QUERY_CANCELED, SqlState::SYSTEM_ERROR].contains(&error.state) =>
            {
                Ok(Joining::Alone)
            }
            joining => joining,
        }
    }

    /// Runs the statements that are held, and gives their tags. `None` means that they have had no
    /// effect, and must be run in turn. An error is that of the first, and the rest have not run.
    pub async fn release(&mut self) -> Result<Option<Vec<String>>> {
        let Holding { mut held, is_outdated, .. } =
            *self.holding.take().expect("something is held");
        let (first, plan) = held.statements[0].clone();
        let mut outcome = Ok(None);
        if !is_outdated {
            self.start_clock();
            self.show_running(&first);
            self.activity().set_plan(&plan);
            let interrupt = self.client.interrupt.clone();
            let sent = interrupt.guard(pin!(self.send(&mut held))).await;
            outcome = self.unless_retried(&first, sent).map(Option::flatten);
        }
        if let Ok(Some(tags)) = outcome {
            match (tags.len(), self.request.is_script) {
                (1, _) => {}
                (_, true) => probe!("sql: the statements of a text go together"),
                (_, false) => probe!("sql: the statements of a pipeline go together"),
            }
            for (statement, plan) in &held.statements[1..] {
                self.show_running(statement);
                self.activity().set_plan(plan);
            }
            self.activity().end_statement(&self.registry, None);
            return self.end_statement(Ok(Some(tags)));
        }
        if outcome.is_ok() && !is_outdated {
            probe!("sql: held statements are run in turn");
            self.activity().forget_statement();
        }
        held.forget(self.services.counters(), &self.client);
        outcome
    }

    async fn send(&mut self, held: &mut Held) -> Result<Option<Vec<String>>> {
        match async { held.send(&mut self.statement_context().await?).await }.await {
            Ok(None) => Ok(None),
            outcome => self.confirm(outcome, true).await,
        }
    }

    /// `None` after a failure that running the statement again can hide.
    fn unless_retried<T>(&mut self, statement: &Parsed, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Ok(answer) => Ok(Some(answer)),
            Err(error) if self.may_retry(&statement.command, &error, &mut Retries::default()) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

/// Adds the statement with the first candidate that it has. A later one would not be keyed.
async fn add(
    context: &mut StatementContext<'_>,
    execution: &Execution<'_>,
    held: &mut Held,
) -> Result<Joining> {
    let Execution { statement, prepared, values, .. } = *execution;
    let parameters = (prepared.map_or(&[][..], Prepared::parameter_types), values);
    let lifted = lifted_shortcut(context, execution);
    if let Some(shortcut) = statement.shortcut.as_ref().or(lifted.as_ref())
        && let Some(candidate) = shared_candidate(context, shortcut, parameters).await?
    {
        return held.add(context, statement, candidate).await;
    }
    let written = context.as_written(statement)?;
    let plan = current_plan(context, &written, prepared.and_then(Prepared::plan)).await?;
    // A plan that lists the catalog is made again when it is run.
    context.transaction.dismiss_listing();
    let command = &written.command;
    held.add(context, statement, Candidate { command, plan, values: values.into(), repetitions: 1 })
        .await
}
