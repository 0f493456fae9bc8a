//! What sessions are doing, for those who watch or stop them.
//!
//! Each session keeps its own [`Activity`] up to date, under a lock that only a watcher ever
//! contends for. A gateway knows only its own sessions. The [`SystemMonitor`] gathers the other
//! nodes' [`Report`]s into system tables.

mod history;
mod registry;
mod report;
mod waits;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use understudy_budget::uncounted;
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_compiler::scope::{CONCEALED_PLAN, Concealment, HiddenRows, Identity};
use understudy_files::progress::Meter;
use understudy_query::{BoundPlan, Queueing, Usage};
use understudy_syntax::variables::Variables;
use understudy_syntax::{Change, Command, Definition, Parsed};
use understudy_values::SqlState;

pub use history::PastStatement;
pub use registry::{CancelKey, SessionRegistry};
pub use report::{CopyReport, Report, SessionReport, gateway_of, process_id};
pub use waits::{Histogram, LatencyHistograms};

use crate::interrupt::Interrupt;
use history::{Class, Ending};

/// An idle session keeps only so much of its latest statement, which may have been megabytes.
const MAX_IDLE_TEXT_BYTES: usize = 16 << 10;

pub(crate) struct Activity {
    pub identity: Arc<Identity>,
    pub interrupt: Arc<Interrupt>,
    pub termination: CancellationToken,
    pub queueing: Queueing,
    pub hidden_rows: HiddenRows,
    connected: i64,
    state: Mutex<State>,
}

/// Times are in microseconds since 1970.
#[derive(Clone)]
struct State {
    /// `None` while the client is waiting for an answer.
    idle_status: Option<TransactionStatus>,
    changed: i64,
    transaction_began: Option<i64>,
    /// The text of the latest statement, and when it began.
    statement: Option<(Arc<str>, i64)>,
    /// Present until the latest statement has been entered in the history.
    running: Option<Running>,
    usage: Option<Arc<Usage>>,
    plan: Option<Arc<Plan>>,
    /// The same with its values, if it is a query's.
    query: Option<BoundPlan>,
    /// Of a `COPY` with files: what it is, and the meter that says how far it has got.
    copy: Option<(CopyReport, Meter)>,
    variables: Variables,
}

#[derive(Clone)]
struct Running {
    began: Instant,
    /// The histogram in which its wait has yet to be counted.
    timed: Option<Kind>,
    class: Option<Class>,
    verb: &'static str,
    /// What the history shows in place of a text that may hold a password.
    disguise: Option<String>,
}

#[derive(Clone, Copy)]
enum Kind {
    Query,
    Change,
}

impl Activity {
    pub fn new(
        identity: Arc<Identity>,
        interrupt: Arc<Interrupt>,
        variables: Variables,
    ) -> Activity {
        let (connected, termination, timer) = (now(), Default::default(), interrupt.clone());
        let queueing = Queueing::default().until(move || timer.deadline());
        let state = Mutex::new(State {
            idle_status: Some(TransactionStatus::Idle),
            changed: connected,
            transaction_began: None,
            statement: None,
            running: None,
            usage: None,
            plan: None,
            query: None,
            copy: None,
            variables,
        });
        let hidden_rows = HiddenRows::default();
        Activity { identity, interrupt, termination, queueing, hidden_rows, connected, state }
    }

    pub fn begin_statement(
        &self,
        statement: &Parsed,
        transaction_began: Option<i64>,
        registry: &SessionRegistry,
    ) {
        self.end_statement(registry, None);
        let kind = match &*statement.command {
            Command::Select { .. } | Command::CopyTo { .. } | Command::Export(_) => {
                Some(Kind::Query)
            }
            Command::Change(_)
            | Command::ModifyingWith(_)
            | Command::CopyFrom { .. }
            | Command::Load(_) => Some(Kind::Change),
            _ => None,
        };
        let (class, disguise) = match (&*statement.command, kind) {
            (_, Some(Kind::Query)) | (Command::Explain { .. } | Command::Execute { .. }, _) => {
                (Some(Class::Query), None)
            }
            (Command::Define(definition), _) => {
                let is_about_roles = matches!(**definition, Definition::Access(_));
                (Some(Class::Change), is_about_roles.then(|| definition.tag()))
            }
            (_, kind) => (kind.map(|_| Class::Change), None),
        };
        let verb = statement.command.change().map_or("SELECT", Change::verb);
        let (now, state) = (now(), &mut *self.state.lock());
        (state.idle_status, state.changed) = (None, now);
        state.transaction_began = transaction_began.or(Some(now));
        state.statement = Some((statement.text.clone(), now));
        state.running = Some(Running { began: Instant::now(), timed: kind, class, verb, disguise });
    }

    /// Where the query engine is to note the running statement's processor time and plan.
    pub fn usage(&self) -> Arc<Usage> {
        let state = &mut *self.state.lock();
        let wants_plan = state.plan.as_ref().is_none_or(|plan| plan.shown.get().is_none());
        state.usage.get_or_insert_with(|| uncounted(|| Arc::new(Usage::new(wants_plan)))).clone()
    }

    pub fn set_plan(&self, plan: &Arc<Plan>) {
        // The plan may have been bound for an earlier statement.
        if plan.dependencies.concealment >= Concealment::Execution {
            self.hidden_rows.mark();
        }
        self.state.lock().plan = Some(plan.clone());
    }

    pub fn set_query(&self, query: &BoundPlan) {
        self.state.lock().query = Some(query.clone());
    }

    pub fn set_copy(&self, copy: CopyReport, meter: Meter) {
        self.state.lock().copy = Some((copy, meter));
    }

    /// Counts the running statement's wait so far in its histogram, which leaves out any commit.
    pub fn count_wait(&self, waits: &LatencyHistograms) {
        self.state.lock().running.iter_mut().for_each(|running| running.count_wait(waits));
    }

    /// Enters the running statement in the history, and returns whether there was one. Its rows are
    /// sent after it has been run, so unless it fails it lasts until whatever the session does
    /// next.
    pub fn end_statement(
        &self,
        registry: &SessionRegistry,
        failure: Option<(SqlState, &str)>,
    ) -> bool {
        let state = &mut *self.state.lock();
        let (plan, usage) = (state.plan.take(), state.usage.take());
        (state.query, state.copy) = (None, None);
        let shows_own_plan = !self.hidden_rows.take();
        let (Some(mut running), Some((text, began))) = (state.running.take(), &state.statement)
        else {
            return false;
        };
        running.count_wait(&registry.waits);
        let is_concealed =
            plan.as_ref().is_some_and(|it| it.dependencies.concealment >= Concealment::Execution);
        let shared = |plan: Arc<Plan>| {
            let first = || match &plan.path {
                _ if is_concealed => Some(CONCEALED_PLAN.into()),
                Some(ExecutionPath::Keyed(keyed)) => {
                    Some(keyed.explanation(running.verb).lines().join("\n").into())
                }
                _ => usage.as_ref().filter(|_| shows_own_plan)?.plan(),
            };
            let shown = match plan.shown.get() {
                Some(shown) => shown,
                None => uncounted(first).map(|text| plan.shown.get_or_init(|| text))?,
            };
            Some((shown.clone(), is_concealed || plan.is_keyed()))
        };
        let shared = plan.and_then(shared);
        let is_disguised = running.disguise.is_some();
        registry.history.add(Ending {
            identity: &self.identity,
            class: running.class,
            text: running.disguise.as_deref().unwrap_or(text),
            began: *began,
            wait: running.began.elapsed(),
            usage,
            plan: shared,
            shows_own_plan,
            failure: failure
                .map(|(state, message)| (state, if is_disguised { "" } else { message })),
        });
        true
    }

    /// For a statement that has had no effect, and will begin again.
    pub fn forget_statement(&self) {
        self.state.lock().running = None;
    }

    /// Enters in the history a statement that failed before it could run.
    pub fn note_refusal(&self, registry: &SessionRegistry, text: &str, failure: (SqlState, &str)) {
        registry.history.add(Ending {
            identity: &self.identity,
            class: None,
            text,
            began: now(),
            wait: Duration::ZERO,
            usage: None,
            plan: None,
            shows_own_plan: false,
            failure: Some(failure),
        });
    }

    pub fn become_idle(&self, status: TransactionStatus, variables: &Variables) {
        let state = &mut *self.state.lock();
        if let Some((text, _)) = &mut state.statement
            && text.len() > MAX_IDLE_TEXT_BYTES
        {
            *text = text[..text.floor_char_boundary(MAX_IDLE_TEXT_BYTES)].into();
        }
        if state.idle_status.replace(status) != Some(status) {
            (state.changed, state.variables) = (now(), variables.clone());
            state.transaction_began =
                state.transaction_began.filter(|_| status != TransactionStatus::Idle);
        }
    }
}

impl Running {
    fn count_wait(&mut self, waits: &LatencyHistograms) {
        match self.timed.take() {
            Some(Kind::Query) => waits.queries.record(self.began.elapsed()),
            Some(Kind::Change) => waits.changes.record(self.began.elapsed()),
            None => {}
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    InTransaction,
    Failed,
}

pub fn now() -> i64 {
    understudy_values::clock::now()
}
