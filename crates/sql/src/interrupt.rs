//! Ending a statement early, on a client's request or at `statement_timeout`.
//!
//! A statement is stopped by dropping its future, wherever it waits. Every layer below allows that,
//! provided that the transaction is then rolled back, as after any error. A commit is guarded only
//! until it is proposed, so a cancel cannot leave its outcome in doubt.
//!
//! A statement that is computing does not wait, so its [checkpoints](understudy_budget) ask here
//! too.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use understudy_budget::Stopped;
use understudy_values::{Result, SqlError};

/// A client may send its last statement and close without waiting, so a short one is allowed to
/// finish.
pub const HANG_UP_GRACE: Duration = Duration::from_millis(250);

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
        *state = State { timeout, running: Some(Running { deadline, is_cancelled }) };
    }

    pub fn go_idle(&self) {
        self.state.lock().running = None;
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
        match running {
            Some(Running { is_cancelled: true, .. }) => Some(Stopped::Cancelled),
            Some(Running { deadline: Some(deadline), .. }) if deadline <= Instant::now() => {
                Some(Stopped::TimedOut)
            }
            _ if time_computing > HANG_UP_GRACE && self.has_hung_up.get()?() => {
                Some(Stopped::Abandoned)
            }
            _ => None,
        }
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
        let State { timeout, running } = &mut *self.state.lock();
        *running.get_or_insert_with(|| Running {
            deadline: timeout.map(|timeout| Instant::now() + timeout),
            is_cancelled: false,
        })
    }
}
