//! One client's connection: its prepared statements, its variables and the state of its
//! transaction.
//!
//! A session is driven by one task, and runs one statement at a time. For each statement it starts
//! the clock of `statement_timeout`, opens a transaction if none is open, and calls the function in
//! `statements` that runs it. A query's rows are a stream, which the caller reads afterwards.
//!
//! A statement that fails with a serialization error is retried here if the client cannot tell the
//! difference, which is usually because it was the transaction's first. So is a first statement
//! whose snapshot has been given up before it has any rows. Any other retry is the client's to
//! make. The wire protocol, including portals, belongs to the `gateway` crate.

mod cursors;
mod literal_rows;
mod transactions;
mod utility;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use datafusion::common::ScalarValue;
use foldhash::HashMap;
use understudy_budget::{Budget, Charge};
use understudy_query::{MessageTurn, UserId};
use understudy_transaction::MAX_RESTARTS;
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlState, SqlType, checkpoint};

pub use transactions::SavepointNumber;
use transactions::SessionTransaction;

use crate::activity::{Activity, CancelKey, SessionRegistry, TransactionStatus, now};
use crate::context::ClientState;
use crate::interrupt::Interrupt;
use crate::plan::{Plan, PlanCache};
use crate::results::{Notice, Tag};
use crate::scope::Identity;
use crate::services::Services;
use crate::statements::{BindPoint, CopyIn, Response, sweep_schemas};
use crate::syntax::{Command, Parsed};
use crate::variables::Variables;

/// Two workers share two slices, and the salvage of each ends the snapshots of those who wait.
const MAX_SNAPSHOT_RESTARTS: usize = 2;
/// Each is for another commit of DDL, of which dbt may have one under way in each of its threads.
const MAX_DEFINITION_RESTARTS: usize = 8;
const DATA_EXCEPTION_CLASS: &str = "22";

/// How a statement is to be run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Manner {
    Usual,
    /// See [`Session::run_last`].
    LockingSources,
    /// See [`Session::start_early`].
    Early,
}

/// The state of one connection. Dropping it, even in the middle of a call, rolls back its
/// transaction.
pub struct Session {
    services: Services,
    plans: Arc<PlanCache>,
    registry: Arc<SessionRegistry>,
    cancel_key: CancelKey,
    client: ClientState,
    /// The values that `RESET` restores: the defaults, overridden by the login's parameters.
    initial_variables: Variables,
    reported_variables: Option<Variables>,
    statements: HashMap<String, Prepared>,
    copy: Option<CopyIn>,
    open: Option<SessionTransaction>,
    /// The client's present request is a query string of several statements.
    is_in_script: bool,
    /// When the latest statement began. One that opens a transaction takes its start instead.
    statement_start: i64,
    /// The `WITH HOLD` cursors that have outlived their transactions.
    held_cursors: Vec<cursors::Cursor>,
    last_savepoint: SavepointNumber,
    /// See [`Session::take_ended`].
    ended_from: Option<SavepointNumber>,
    /// See [`Session::may_have_committed`].
    may_have_committed: Arc<AtomicBool>,
}

/// A statement whose parameters and results are known. Cheap to clone; planned again when the
/// catalog changes.
#[derive(Clone, Debug)]
pub struct Prepared {
    statement: Parsed,
    parameter_types: Arc<[SqlType]>,
    columns: Option<Arc<[ResultColumn]>>,
    reads_rows: bool,
    gains_by_early_start: bool,
    /// The plan of the query or change, or of the one inside an `EXPLAIN` or `DECLARE`. A statement
    /// that was described by its shape has none.
    plan: Option<Arc<Plan>>,
    /// Charges its syntax tree and plan to the session, from when it is named until its last portal
    /// is closed.
    charge: Option<Arc<Charge>>,
    /// The time and time zone in which it was prepared, which give literals their values.
    context: Context,
}

impl Prepared {
    pub fn parsed(&self) -> &Parsed {
        &self.statement
    }

    /// Whether it is a query that takes no locks, and [gains](Plan::gains_by_early_start) by that.
    pub fn may_start_early(&self) -> bool {
        self.gains_by_early_start
            && matches!(*self.statement.command, Command::Select { lock: None, .. })
    }

    pub fn parameter_types(&self) -> &[SqlType] {
        &self.parameter_types
    }

    /// `None` for a statement that gives no rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.columns.as_deref()
    }
}

impl Session {
    pub(crate) fn new(
        services: Services,
        plans: Arc<PlanCache>,
        registry: Arc<SessionRegistry>,
        identity: Identity,
        parameters: &[(String, String)],
        cancel_key: CancelKey,
        interrupt: Arc<Interrupt>,
    ) -> Result<Session> {
        let client = ClientState::new(identity, parameters, interrupt)?;
        Ok(Session {
            services,
            plans,
            registry,
            cancel_key,
            initial_variables: client.variables.clone(),
            client,
            reported_variables: None,
            statements: HashMap::default(),
            copy: None,
            open: None,
            is_in_script: false,
            statement_start: 0,
            held_cursors: Vec::new(),
            last_savepoint: SavepointNumber::default(),
            ended_from: None,
            may_have_committed: Arc::default(),
        })
    }

    pub fn cancel_key(&self) -> CancelKey {
        self.cancel_key
    }

    /// Ends when somebody has terminated the session, which should then be dropped.
    pub fn terminated(&self) -> impl Future<Output = ()> + use<> {
        self.activity().termination.clone().cancelled_owned()
    }

    /// Gives a test of whether the client's present request has got as far as proposing a commit.
    /// If it has, an error that ends the session must not claim that the request failed.
    pub fn may_have_committed(&self) -> impl Fn() -> bool + use<> {
        let flag = self.may_have_committed.clone();
        move || flag.load(Ordering::Relaxed)
    }

    /// The session's memory and cancellation budget. Make every call on the session under it, or
    /// the call can be neither stopped nor charged for its memory.
    pub fn budget(&self) -> Budget {
        self.client.memory.budget.clone()
    }

    /// Waits until the gateway has room to work on a large message. A session that holds locks does
    /// not wait, since those ahead of it may be waiting for them.
    pub async fn turn_for_message(&mut self, bytes: usize) -> Option<MessageTurn> {
        if self.open.as_ref().is_some_and(|open| open.may_hold_locks()) {
            return None;
        }
        let user = UserId(self.client.identity.role.oid.0);
        self.services.engine().turn_for_message(user, bytes).await
    }

    /// Gives a way to learn that the client has gone, for a statement that is too busy to read its
    /// socket.
    pub fn watch_connection(&self, has_hung_up: impl Fn() -> bool + Send + Sync + 'static) {
        self.client.interrupt.watch_connection(has_hung_up);
    }

    /// Call this before decoding parameters. It fails if the session has no room for another
    /// portal.
    pub fn start_binding(&mut self, portal: &str, prepared: &Prepared) -> Result<()> {
        self.activity().end_statement(&self.registry, None);
        self.start_clock();
        if portal.is_empty() && prepared.statement.command.may_free_memory() {
            Ok(())
        } else {
            self.client.memory.check()
        }
    }

    /// Call this when telling the client that it may send its next request.
    pub fn become_idle(&mut self) {
        self.is_in_script = false;
        self.may_have_committed.store(false, Ordering::Relaxed);
        self.client.memory.become_idle();
        self.activity().end_statement(&self.registry, None);
        self.activity().become_idle(self.status(), &self.client.variables);
    }

    /// What the session kept when that was last noted.
    pub fn counted_bytes(&self) -> usize {
        self.client.memory.counted_bytes()
    }

    /// Notes what the session keeps now, which limits what the others may.
    pub fn recount_memory(&mut self) {
        self.client.memory.count();
    }

    /// Enters a failure in the history of queries. If no statement was running, it is that of one
    /// that could not be parsed or prepared, and `excerpt` gives what may be shown of its text and
    /// of the error's message.
    pub fn note_failure(&self, error: &SqlError, excerpt: (&str, &str)) {
        if !self.activity().end_statement(&self.registry, Some((error.state, &error.message))) {
            self.activity().note_refusal(&self.registry, excerpt.0, (error.state, excerpt.1));
        }
    }

    /// How long the client may now be silent before the session is ended.
    pub fn idle_timeout(&self) -> Option<std::time::Duration> {
        self.client
            .variables
            .idle_in_transaction_timeout
            .filter(|_| self.status() != TransactionStatus::Idle)
    }

    pub(crate) fn activity(&self) -> &Arc<Activity> {
        &self.client.activity
    }

    /// The reported parameters that changed since the last call; all of them at the first.
    pub fn take_parameter_changes(&mut self) -> Vec<(&'static str, String)> {
        let told = self.reported_variables.replace(self.client.variables.clone());
        self.client.variables.reported_since(told.as_ref())
    }

    pub fn take_notices(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.client.notices)
    }

    /// The time zone and the transaction's start time, on which decoding parameters and encoding
    /// results depend.
    pub fn context(&self) -> Context {
        let now = self.open.as_ref().map_or_else(now, |open| open.started);
        let Variables { time_zone, is_day_first, .. } = self.client.variables;
        Context { time_zone, is_day_first, now, statement_start: self.statement_start.max(now) }
    }

    /// Splits and parses a query string. Gives at least one statement, which may be the empty one.
    pub fn parse(&mut self, sql: &str) -> Result<Vec<Parsed>> {
        self.activity().end_statement(&self.registry, None);
        self.start_clock();
        let statements = self.plans.statements(sql, self.client.variables.plan_cache_mode())?;
        self.client.memory.use_trees(statements.iter().map(|statement| statement.bytes).sum());
        self.is_in_script = statements.len() > 1;
        Ok(statements)
    }

    /// Infers the parameter types that the client left open, and the result's columns.
    pub async fn prepare(
        &mut self,
        parsed: &Parsed,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let interrupt = self.start_statement(parsed)?;
        self.client.report_truncation(&parsed.truncated_names);
        let preparing = async {
            loop {
                let refusal = match self.describe(parsed, declared).await {
                    Err(refusal) => refusal,
                    prepared => return prepared,
                };
                // The error may say that a table is missing, which is a read of the catalog.
                match self.confirm_answer().await {
                    Err(_) if self.can_repeat(&parsed.command) => {}
                    confirmed => return confirmed.and(Err(refusal)),
                }
            }
        };
        interrupt.guard(preparing).await
    }

    /// Runs a statement of a simple query: `prepare` and `execute` in one, and cheaper.
    pub async fn run(&mut self, parsed: &Parsed) -> Result<Response> {
        self.client.report_truncation(&parsed.truncated_names);
        self.answer(parsed, None, &[], None, Manner::Usual).await
    }

    /// Runs the last statement of a simple query. If that is DDL in a transaction of its own it is
    /// also committed, so that it can run again if other DDL gets in first, or if somebody looks
    /// for the name of a new table at the last moment.
    pub async fn run_last(&mut self, parsed: &Parsed) -> Result<Response> {
        let is_alone = self.open.is_none() && matches!(*parsed.command, Command::Define(_));
        let mut response = self.run(parsed).await?;
        for _ in (0..MAX_DEFINITION_RESTARTS).filter(|_| is_alone) {
            let is_creation = self.is_unlocked_creation();
            match self.sync().await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                committed => return committed.map(|()| response),
            }
            let manner = if is_creation { Manner::LockingSources } else { Manner::Usual };
            response = Box::pin(self.answer(parsed, None, &[], None, manner)).await?;
            if is_creation {
                break;
            }
        }
        Ok(response)
    }

    /// What a query that is bound now must later be executed with. As in PostgreSQL, any other
    /// statement sees all that precedes its execution.
    pub fn bind_point(&self, prepared: &Prepared) -> Option<BindPoint> {
        let is_query = matches!(*prepared.statement.command, Command::Select { .. });
        (is_query && prepared.reads_rows).then(|| BindPoint {
            changes: self.open.as_ref().map(SessionTransaction::read_point).unwrap_or_default(),
            search_path: self.client.variables.search_path.clone(),
        })
    }

    fn has_changed_since(&self, point: &BindPoint) -> bool {
        self.client.variables.search_path != point.search_path
            || self.open.as_ref().is_some_and(|open| open.has_changed_since(&point.changes))
    }

    /// Outside `BEGIN`, this opens an implicit transaction that lasts until [`Session::sync`].
    pub async fn execute(
        &mut self,
        prepared: &Prepared,
        values: &[ScalarValue],
        bound_at: Option<&BindPoint>,
    ) -> Result<Response> {
        self.answer(&prepared.statement, Some(prepared), values, bound_at, Manner::Usual).await
    }

    /// Fixes what a query will see, as `DECLARE` does, without waiting for its rows. They may never
    /// be asked for, so an error in computing them is kept in their place.
    pub async fn start_early(
        &mut self,
        query: &Prepared,
        values: &[ScalarValue],
        bound_at: Option<&BindPoint>,
    ) -> Result<Response> {
        match self.answer(&query.statement, Some(query), values, bound_at, Manner::Early).await {
            Err(error)
                if error.state.code().starts_with(DATA_EXCEPTION_CLASS)
                    || error.state == SqlState::FEATURE_NOT_SUPPORTED =>
            {
                let columns = query.columns.clone().unwrap_or_default();
                let batches = Box::pin(futures::stream::iter([Err(error)]));
                Ok(Response::Rows(self.client.rows(columns, batches, Tag::Counting("SELECT"))))
            }
            started => started,
        }
    }

    /// Runs one statement, and retries it after a serialization failure where that is safe.
    async fn answer(
        &mut self,
        parsed: &Parsed,
        prepared: Option<&Prepared>,
        values: &[ScalarValue],
        bound_at: Option<&BindPoint>,
        manner: Manner,
    ) -> Result<Response> {
        let mut locks_sources = manner == Manner::LockingSources;
        let interrupt = self.start_statement(parsed)?;
        let plan = prepared.and_then(|prepared| self.resume(prepared));
        let transaction_began = self.open.as_ref().map(|open| open.started);
        self.activity().begin_statement(parsed, transaction_began, &self.registry);
        if let Command::Control(control) = &*parsed.command {
            return self.control(control).await.map(|tag| Response::Done(tag.to_owned()));
        }
        let (mut restarts, mut snapshot_restarts) = (0..MAX_RESTARTS, 0..MAX_SNAPSHOT_RESTARTS);
        loop {
            let may_start_early = restarts.start == 0
                && matches!(*parsed.command, Command::Change(_) | Command::Templated(_));
            let answering = async {
                if may_start_early {
                    self.start_provisionally()?;
                }
                self.client.moments.draws.lock().clear();
                if locks_sources {
                    self.lock_sources()?;
                }
                let answer = match prepared.zip(bound_at) {
                    Some((query, point)) if self.has_changed_since(point) => {
                        Box::pin(self.dispatch_as_bound(query, values, point)).await
                    }
                    _ => self.dispatch(parsed, plan, values).await,
                };
                self.confirm_snapshot().await?;
                let mut answer = self.confirm_answer().await.and(answer)?;
                match *parsed.command {
                    Command::Define(_) if !locks_sources => {
                        let checked = Box::pin(self.check_creation()).await;
                        checked.inspect_err(|_| locks_sources = true)?
                    }
                    Command::Define(_) | Command::Select { .. } => {}
                    _ => self.check_draws().await?,
                }
                if manner != Manner::Early {
                    self.await_first_rows(&parsed.command, prepared, &mut answer).await?;
                }
                Ok::<_, SqlError>(answer)
            };
            let answer = interrupt.guard(answering).await;
            let failed_with = |state| answer.as_ref().is_err_and(|error| error.state == state);
            // A salvage ends the snapshots of those who were waiting for it.
            if failed_with(SqlState::SNAPSHOT_TOO_OLD)
                && snapshot_restarts.next().is_some()
                && restarts.next().is_some()
                && self.restart_transaction()
            {
                continue;
            }
            let conflicts = failed_with(SqlState::SERIALIZATION_FAILURE);
            // A query keeps its snapshot if it can, since a new one could meet yet another
            // backdated commit.
            let is_query = matches!(*parsed.command, Command::Select { .. });
            if !(conflicts
                && restarts.next().is_some()
                && (is_query && self.can_repeat(&parsed.command)
                    || self.restart_transaction()
                    || self.can_repeat(&parsed.command)))
            {
                self.note_answer();
                return self.warn_of_skew().and(answer.map_err(|it| self.explain_conflict(it)));
            }
        }
    }

    /// A streamed query reads nothing until its rows are asked for, so this asks while the
    /// transaction can still be restarted. The caller would ask next in any case, unless the
    /// columns are no longer those that were prepared.
    async fn await_first_rows(
        &mut self,
        command: &Command,
        prepared: Option<&Prepared>,
        answer: &mut Response,
    ) -> Result<()> {
        let rows = match (command, answer) {
            (Command::Select { .. } | Command::Execute { .. }, Response::Rows(rows))
                if prepared.is_none_or(|it| it.columns() == Some(rows.columns())) =>
            {
                rows
            }
            (_, Response::CopyOut(copy)) => &mut copy.rows,
            _ => return Ok(()),
        };
        match self.open.as_ref().is_some_and(|open| open.is_unseen()) {
            true => rows.await_first().await,
            false => Ok(()),
        }
    }

    /// Makes the running statement's literals keep the values that they had when it was prepared,
    /// and returns the plan that it was prepared with.
    fn resume<'p>(&mut self, prepared: &'p Prepared) -> Option<&'p Arc<Plan>> {
        let has_moved = prepared.context.time_zone != self.client.variables.time_zone
            || prepared.context.is_day_first != self.client.variables.is_day_first;
        let keeps_values = match &prepared.plan {
            Some(it) => it.has_session_literals && (has_moved || it.dependencies.is_single_use),
            None => prepared.statement.lifted.is_some() && has_moved,
        };
        if keeps_values {
            self.client.prepared_in = Some(prepared.context);
        }
        prepared.plan.as_ref()
    }

    /// Checks that the statement may run now, and starts its timeout.
    fn start_statement(&mut self, parsed: &Parsed) -> Result<Arc<Interrupt>> {
        self.client.prepared_in = None;
        self.statement_start = now();
        self.may_have_committed.store(false, Ordering::Relaxed);
        self.ensure_not_aborted(&parsed.command)?;
        self.apply_pending_settings()?;
        self.start_clock();
        // A session that is over its memory limit must still be able to run what frees memory.
        if !parsed.command.may_free_memory() {
            checkpoint()?;
            self.client.memory.check()?;
        }
        Ok(self.client.interrupt.clone())
    }

    fn note_request(&self) {
        *self.client.moments.last_request.lock() = Instant::now();
    }

    fn start_clock(&self) {
        self.note_request();
        self.client.interrupt.start_statement(self.client.variables.statement_timeout);
    }

    pub async fn copy_data(&mut self, chunk: Bytes) -> Result<()> {
        let mut copy = self.copy.take().ok_or_else(no_copy)?;
        self.note_request();
        let interrupt = self.client.interrupt.clone();
        let feeding = async {
            match copy.feed(&mut self.running_statement()?, chunk).await {
                Err(error) => self.confirm_answer().await.and(Err(error)),
                fed => fed,
            }
        };
        interrupt.guard(feeding).await?;
        self.copy = Some(copy);
        Ok(())
    }

    /// Ends a `COPY FROM`, and returns the command tag.
    pub async fn copy_done(&mut self) -> Result<String> {
        let copy = self.copy.take().ok_or_else(no_copy)?;
        self.note_request();
        let interrupt = self.client.interrupt.clone();
        let finishing = async {
            let count = copy.finish(&mut self.running_statement()?).await;
            let count = self.confirm_answer().await.and(count)?;
            self.check_draws().await.map(|()| count)
        };
        let count = interrupt.guard(Box::pin(finishing)).await?;
        self.warn_of_skew()?;
        Ok(format!("COPY {count}"))
    }

    /// Names a statement. The protocol and `PREPARE` share these names; only the empty one may be
    /// reused.
    pub fn name_statement(&mut self, name: &str, mut prepared: Prepared) -> Result<()> {
        if !name.is_empty() && self.statements.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlState::DUPLICATE_PREPARED_STATEMENT.error(message));
        }
        self.statements.remove(name);
        if !(name.is_empty() && prepared.statement.command.may_free_memory()) {
            let bytes =
                prepared.statement.bytes + prepared.plan.as_ref().map_or(0, |plan| plan.bytes);
            prepared.charge = Some(self.client.memory.keep(bytes)?);
        }
        self.statements.insert(name.to_owned(), prepared);
        Ok(())
    }

    /// `26000` if there is none.
    pub fn named_statement(&self, name: &str) -> Result<Prepared> {
        self.statements.get(name).cloned().ok_or_else(|| {
            SqlState::INVALID_SQL_STATEMENT_NAME
                .error(format!("prepared statement \"{name}\" does not exist"))
        })
    }

    pub fn close_statement(&mut self, name: &str) {
        self.statements.remove(name);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let cut_short = (SqlState::new("08006"), "the session ended before the statement did");
        self.activity().end_statement(&self.registry, Some(cut_short));
        self.registry.disconnect(self.cancel_key);
        (self.copy, self.open) = (None, None);
        self.discard_at_commit();
        if self.client.has_temporary_schema {
            let own = self.client.identity.temporary_schema.clone();
            sweep_schemas(&self.services, Some(self.client.identity.process_id), move |schema| {
                *schema == *own
            });
        }
    }
}

fn no_copy() -> SqlError {
    SqlState::PROTOCOL_VIOLATION.error("no COPY is in progress")
}
