//! Ending a statement early, on a client's request or at `statement_timeout`.
//!
//! A statement is stopped by dropping its future, wherever it waits. Every layer below allows that,
//! provided that the transaction is then rolled back, as after any error. A commit is guarded only
//! until it is proposed, so a cancel cannot leave its outcome in doubt. An export has such a
//! [`LastStep`] too, but a store may never answer, so that holds a cancel back only for a time.
//!
//! A statement that is computing does not wait, so its [checkpoints](understudy_budget) ask here
//! too.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use understudy_budget::Stopped;
use understudy_values::{Result, SqlError, SqlState};

/// A client may send its last statement and close without waiting, so a short one is allowed to
/// finish.
pub const HANG_UP_GRACE: Duration = Duration::from_millis(250);

/// For how long after its beginning a [`LastStep`] holds an interruption back.
const LAST_STEP_GRACE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Interrupt {
    state: Mutex<State>,
    requests: Notify,
    has_hung_up: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

#[derive(Default)]
struct State {
    timeout: Option<Duration>,
    /// `None` while the session is idle, when a cancel has nothing to stop and is forgotten.
    running: Option<Running>,
    last_step: Option<LastStep>,
}

/// The step by which a statement changes something outside the system. It cannot be taken back, and
/// may take effect after the statement has been dropped. So either it never begins, or the client
/// is not told that the statement was cancelled although the step may have taken effect.
#[derive(Clone, Default)]
pub struct LastStep(Arc<Mutex<Phase>>);

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Ahead,
    Forbidden,
    BegunAt(Instant),
}

impl LastStep {
    /// Fails if the statement has been interrupted. Any thread may call it, and more than once.
    pub fn begin(&self) -> Result<()> {
        match &mut *self.0.lock() {
            Phase::Forbidden => return Err(Stopped::Abandoned.into()),
            phase @ Phase::Ahead => *phase = Phase::BegunAt(Instant::now()),
            Phase::BegunAt(_) => {}
        }
        Ok(())
    }

    /// Until when an interruption must wait, or `None` if the step will now never begin.
    fn forbid(&self) -> Option<Instant> {
        let mut phase = self.0.lock();
        if let Phase::BegunAt(at) = *phase {
            return Some(at + LAST_STEP_GRACE);
        }
        *phase = Phase::Forbidden;
        None
    }
}

#[derive(Clone, Copy)]
struct Running {
    deadline: Option<Instant>,
    is_cancelled: bool,
}

impl Interrupt {
    /// Starts the clock again. A cancel that came between two statements of one request stops the
    /// second.
    pub fn start_statement(&self, timeout: Option<Duration>) {
        let mut state = self.state.lock();
        let is_cancelled = state.running.is_some_and(|running| running.is_cancelled);
        let deadline = timeout.map(|timeout| Instant::now() + timeout);
        let running = Some(Running { deadline, is_cancelled });
        *state = State { timeout, running, last_step: None };
    }

    /// When the running statement will time out.
    pub fn deadline(&self) -> Option<Instant> {
        self.state.lock().running?.deadline
    }

    pub fn go_idle(&self) {
        let mut state = self.state.lock();
        (state.running, state.last_step) = (None, None);
    }

    /// Gives the running statement a last step.
    pub fn last_step(&self) -> LastStep {
        self.state.lock().last_step.insert(LastStep::default()).clone()
    }

    /// Tells whether that comes too late, as the step has begun.
    pub fn forbid_last_step(&self) -> bool {
        self.held_until().is_some()
    }

    /// For a statement that is to be stopped: the time for which that must wait, if any.
    fn held_until(&self) -> Option<Instant> {
        self.state.lock().last_step.as_ref()?.forbid()
    }

    pub fn cancel(&self) {
        if let Some(running) = &mut self.state.lock().running {
            running.is_cancelled = true;
        }
        self.requests.notify_waiters();
    }

    /// Only the first call counts.
    pub fn watch_connection(&self, has_hung_up: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_hung_up.get_or_init(|| Box::new(has_hung_up));
    }

    /// For a statement that has computed for so long without waiting.
    pub fn reason_to_stop(&self, time_computing: Duration) -> Option<Stopped> {
        let running = self.state.lock().running;
        let reason = match running {
            Some(Running { is_cancelled: true, .. }) => Some(Stopped::Cancelled),
            Some(Running { deadline: Some(deadline), .. }) if deadline <= Instant::now() => {
                Some(Stopped::TimedOut)
            }
            _ if time_computing > HANG_UP_GRACE && self.has_hung_up.get()?() => {
                Some(Stopped::Abandoned)
            }
            _ => None,
        };
        reason.filter(|_| !self.forbid_last_step())
    }

    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            // First, so that work which is always ready can still be stopped.
            biased;
            reason = self.interruption() => Err(reason),
            outcome = work => outcome,
        }
    }

    async fn interruption(&self) -> SqlError {
        let reason = self.request().await;
        let Some(until) = self.held_until() else { return reason };
        // Boxed, since it is rare and every statement's future holds this one.
        Box::pin(sleep_until(until)).await;
        SqlState::STATEMENT_COMPLETION_UNKNOWN
            .error(format!("the outcome of the export is unknown: {}", reason.message))
            .with_detail("Its files may be in place, or may yet appear.")
    }

    async fn request(&self) -> SqlError {
        loop {
            let request = self.requests.notified();
            match self.running() {
                Running { is_cancelled: true, .. } => return Stopped::Cancelled.into(),
                Running { deadline: None, .. } => request.await,
                Running { deadline: Some(deadline), .. } => tokio::select! {
                    () = request => {}
                    () = sleep_until(deadline) => return Stopped::TimedOut.into(),
                },
            }
        }
    }

    /// A suspended portal that is read again starts anew.
    fn running(&self) -> Running {
        let State { timeout, running, .. } = &mut *self.state.lock();
        *running.get_or_insert_with(|| Running {
            deadline: timeout.map(|timeout| Instant::now() + timeout),
            is_cancelled: false,
        })
    }
}
