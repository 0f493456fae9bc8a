//! What sessions are doing, for those who watch or stop them.
//!
//! Each session keeps its own [`Activity`] up to date, under a lock that only a watcher ever
//! contends for. A gateway knows only its own sessions. The [`SystemMonitor`] gathers the other
//! nodes' [`Report`]s into system tables.

mod registry;
mod report;
mod waits;

use std::sync::Arc;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use understudy_files::progress::Meter;
use understudy_query::{BoundPlan, Queueing};

pub use registry::{CancelKey, SessionRegistry};
pub use report::{CopyReport, Report, SessionReport, gateway_of, process_id};
pub use waits::{Histogram, LatencyHistograms};

use crate::interrupt::Interrupt;
use crate::plan::Plan;
use crate::scope::Identity;
use crate::syntax::{Command, Parsed};
use crate::variables::Variables;

pub(crate) struct Activity {
    pub identity: Arc<Identity>,
    pub interrupt: Arc<Interrupt>,
    pub termination: CancellationToken,
    pub queueing: Queueing,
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
    timed: Option<(Kind, Instant)>,
    plan: Option<Arc<Plan>>,
    /// The same with its values, if it is a query's.
    query: Option<BoundPlan>,
    /// Of a `COPY` with files: what it is, and the meter that says how far it has got.
    copy: Option<(CopyReport, Meter)>,
    variables: Variables,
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
        let (connected, (termination, queueing)) = (now(), Default::default());
        let state = Mutex::new(State {
            idle_status: Some(TransactionStatus::Idle),
            changed: connected,
            transaction_began: None,
            statement: None,
            timed: None,
            plan: None,
            query: None,
            copy: None,
            variables,
        });
        Activity { identity, interrupt, termination, queueing, connected, state }
    }

    pub fn begin_statement(
        &self,
        statement: &Parsed,
        transaction_began: Option<i64>,
        waits: &LatencyHistograms,
    ) {
        self.end_statement(waits);
        let kind = match &*statement.command {
            Command::Select { .. } | Command::CopyTo { .. } | Command::Export(_) => {
                Some(Kind::Query)
            }
            Command::Change(_)
            | Command::Templated(_)
            | Command::ModifyingWith(_)
            | Command::CopyFrom { .. }
            | Command::Load(_) => Some(Kind::Change),
            _ => None,
        };
        let (now, state) = (now(), &mut *self.state.lock());
        (state.idle_status, state.changed) = (None, now);
        state.transaction_began = transaction_began.or(Some(now));
        state.statement = Some((statement.text.clone(), now));
        state.timed = kind.map(|kind| (kind, Instant::now()));
    }

    pub fn set_plan(&self, plan: &Arc<Plan>) {
        self.state.lock().plan = Some(plan.clone());
    }

    pub fn set_query(&self, query: &BoundPlan) {
        self.state.lock().query = Some(query.clone());
    }

    pub fn set_copy(&self, copy: CopyReport, meter: Meter) {
        self.state.lock().copy = Some((copy, meter));
    }

    /// A statement's rows are sent after it has been run, so it lasts until whatever the session
    /// does next.
    pub fn end_statement(&self, waits: &LatencyHistograms) {
        let state = &mut *self.state.lock();
        (state.plan, state.query) = (None, None);
        state.copy = None;
        match state.timed.take() {
            Some((Kind::Query, began)) => waits.queries.record(began.elapsed()),
            Some((Kind::Change, began)) => waits.changes.record(began.elapsed()),
            None => {}
        }
    }

    pub fn become_idle(&self, status: TransactionStatus, variables: &Variables) {
        let state = &mut *self.state.lock();
        if state.idle_status.replace(status) != Some(status) {
            (state.changed, state.variables) = (now(), variables.clone());
            state.transaction_began =
                state.transaction_began.filter(|_| status != TransactionStatus::Idle);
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
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
}
