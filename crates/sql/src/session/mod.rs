//! One client's connection: its prepared statements, its variables and the state of its
//! transaction.
//!
//! A session is driven by one task, and runs one statement at a time, by the path in [`run`]. A
//! query's rows are a stream, which the caller reads afterwards. The wire protocol, including
//! portals, belongs to the `gateway` crate.

mod binding;
mod calls;
mod cursors;
mod holding;
mod hosting;
mod prepared;
mod run;
mod transactions;
mod utility;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use understudy_budget::Budget;
use understudy_compiler::plan::PlanCache;
use understudy_compiler::scope::Identity;
use understudy_compiler::services::Services;
use understudy_functions::Encoding;
use understudy_query::{MessageTurn, UserId};
use understudy_syntax::Parsed;
use understudy_syntax::variables::Variables;
use understudy_values::{Context, Result, SqlError, SqlState, checkpoint};

pub use binding::{changed_result, is_changed_result};
pub use prepared::Prepared;
pub use transactions::SavepointNumber;
use transactions::{SavepointMarks, SessionTransaction};

use crate::activity::{Activity, CancelKey, SessionRegistry, TransactionStatus, now};
use crate::context::ClientState;
use crate::interrupt::Interrupt;
use crate::results::Notice;
use crate::statements::{CopyIn, sweep_schemas};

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
    open: Option<SessionTransaction>,
    /// The `WITH HOLD` cursors that have outlived their transactions.
    held_cursors: Vec<cursors::Cursor>,
    holding: Option<Box<holding::Holding>>,
    marks: SavepointMarks,
    request: Request,
}

/// How far the client's present request has got.
#[derive(Default)]
struct Request {
    /// Whether it is a query string of several statements.
    is_script: bool,
    /// When the latest statement began. One that opens a transaction takes its start instead.
    statement_start: i64,
    copy: Option<CopyIn>,
    /// See [`Session::may_have_committed`].
    may_have_committed: Arc<AtomicBool>,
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
            open: None,
            held_cursors: Vec::new(),
            holding: None,
            marks: SavepointMarks::default(),
            request: Request::default(),
        })
    }

    pub fn cancel_key(&self) -> CancelKey {
        self.cancel_key
    }

    /// Ends when somebody has terminated the session, which should then be dropped.
    pub fn terminated(&self) -> impl Future<Output = ()> + use<> {
        self.activity().termination.clone().cancelled_owned()
    }

    /// Gives a test of whether the client's present request has got as far as proposing a commit,
    /// or as an export's last step. If it has, an error that ends the session must not claim that
    /// the request failed.
    pub fn may_have_committed(&self) -> impl Fn() -> bool + use<> {
        let flag = self.request.may_have_committed.clone();
        let interrupt = self.client.interrupt.clone();
        move || flag.load(Ordering::Relaxed) || interrupt.forbid_last_step()
    }

    /// The session's memory and cancellation budget. Make every call on the session under it, or
    /// the call can be neither stopped nor charged for its memory.
    pub fn budget(&self) -> Budget {
        self.client.memory.budget.clone()
    }

    /// Waits until the gateway has room to work on a large message. A session that holds locks does
    /// not wait, since those ahead of it may be waiting for them. Fails at `statement_timeout`.
    pub async fn turn_for_message(&mut self, bytes: usize) -> Result<Option<MessageTurn>> {
        if self.open.as_ref().is_some_and(|open| open.transaction.may_hold_locks()) {
            return Ok(None);
        }
        let user = UserId(self.client.identity.login.oid.0);
        let limit = self.client.variables.statement_timeout.unwrap_or(std::time::Duration::MAX);
        let turn =
            tokio::time::timeout(limit, self.services.engine().turn_for_message(user, bytes));
        turn.await.map_err(|_| {
            let error =
                SqlState::QUERY_CANCELED.error("canceling statement due to statement timeout");
            error.with_detail("It was waiting behind other large messages.")
        })
    }

    /// Gives a way to learn that the client has gone, for a statement that is too busy to read its
    /// socket.
    pub fn watch_connection(&self, has_hung_up: impl Fn() -> bool + Send + Sync + 'static) {
        self.client.interrupt.watch_connection(has_hung_up);
    }

    /// Ends a wait for the client if the running statement is cancelled or times out.
    pub fn unless_interrupted<Wait: Future>(
        &self,
        wait: Wait,
    ) -> impl Future<Output = Result<Wait::Output>> + use<Wait> {
        let interrupt = self.client.interrupt.clone();
        async move { interrupt.guard(async { Ok(wait.await) }).await }
    }

    /// Call this once a statement has given all its rows. What it has asked of `set_config` then
    /// holds for the client's next message.
    pub fn complete_statement(&mut self) -> Result<()> {
        self.apply_pending_settings()
    }

    /// Call this when the client is given all that it has asked for, although its request is not
    /// over. A cancel then finds nothing to stop.
    pub fn await_client(&self) {
        self.client.interrupt.go_idle();
    }

    /// Call this when telling the client that it may send its next request.
    pub fn become_idle(&mut self) {
        self.request.is_script = false;
        self.request.may_have_committed.store(false, Ordering::Relaxed);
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

    /// A gateway that hears no other machine cannot tell whether they are down or it is cut off, so
    /// an error that blames them says both.
    pub fn qualify(&self, mut error: SqlError) -> SqlError {
        let host = self.services.host();
        let blames_others = [SqlState::SYSTEM_ERROR, SqlState::STATEMENT_COMPLETION_UNKNOWN];
        if blames_others.contains(&error.state) && host.may_have_been_cut_off() {
            let (node, message) = (host.node, &error.message);
            error.message = format!("{message} (as seen from {node}, which may itself be cut off)");
            error.hint.get_or_insert_with(|| "Try another gateway.".to_owned());
        }
        error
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

    /// The encoding of all the text that the client sends and gets.
    pub fn encoding(&self) -> Encoding {
        self.client.variables.client_encoding
    }

    pub fn take_notices(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.client.notices)
    }

    /// The time zone and the transaction's start time, on which decoding parameters and encoding
    /// results depend.
    pub fn context(&self) -> Context {
        let now = self.open.as_ref().map_or_else(now, |open| open.started);
        let Variables { time_zone, is_day_first, .. } = self.client.variables;
        Context {
            time_zone,
            is_day_first,
            now,
            statement_start: match self.client.calls.depth {
                0 => self.request.statement_start.max(now),
                _ => self.request.statement_start,
            },
        }
    }

    /// Checks that the statement may run now, and starts its timeout.
    fn start_statement(&mut self, parsed: &Parsed) -> Result<Arc<Interrupt>> {
        self.client.prepared_in = None;
        self.request.statement_start = now();
        self.request.may_have_committed.store(false, Ordering::Relaxed);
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
        let mut copy = self.request.copy.take().ok_or_else(no_copy)?;
        self.note_request();
        let interrupt = self.client.interrupt.clone();
        let feeding = async {
            match copy.feed(&mut self.running_statement()?, chunk).await {
                Err(error) => self.confirm(Err(error), false).await,
                fed => fed,
            }
        };
        interrupt.guard(feeding).await?;
        self.request.copy = Some(copy);
        Ok(())
    }

    /// Ends a `COPY FROM`, and returns the command tag.
    pub async fn copy_done(&mut self) -> Result<String> {
        let copy = self.request.copy.take().ok_or_else(no_copy)?;
        self.note_request();
        let interrupt = self.client.interrupt.clone();
        let finishing = async {
            let count = copy.finish(&mut self.running_statement()?).await;
            self.confirm(count, true).await
        };
        let count = interrupt.guard(Box::pin(finishing)).await?;
        self.end_statement(Ok(format!("COPY {count}")))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let cut_short = (SqlState::new("08006"), "the session ended before the statement did");
        self.activity().end_statement(&self.registry, Some(cut_short));
        self.registry.disconnect(self.cancel_key);
        self.client.identity.exported.clear();
        self.client.identity.advisory.iter().for_each(|locks| locks.close());
        (self.request.copy, self.open) = (None, None);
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
