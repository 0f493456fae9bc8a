//! One run of a simulated node: a set of tasks that stop and die together.

use std::any::Any;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Sleep, sleep};
use understudy_placement::NodeId;

use super::Dice;
use crate::{Handler, Service, SystemId, Tasks};

/// Where a task's panic goes, to be raised again by the run. The runtime's own way of stopping at a
/// panic aborts the whole process if a task's destructor then wakes another.
pub type Panics = mpsc::Sender<Box<dyn Any + Send>>;

thread_local! {
    static RUNNING: Cell<Option<NodeId>> = const { Cell::new(None) };
}

/// The node whose code is running on this thread, so that a log shared by all can say who wrote
/// each line.
pub fn current_node() -> Option<NodeId> {
    RUNNING.get()
}

pub struct Process {
    node: NodeId,
    pub identity: OnceLock<SystemId>,
    /// The nodes that it has called on an urgent channel.
    pub callees: Mutex<BTreeSet<NodeId>>,
    state: Mutex<State>,
    panics: Panics,
    scheduling: Scheduling,
    dice: Dice,
    /// When the simulation began, which its clocks take for 1970.
    epoch: tokio::time::Instant,
}

/// How far a node's tasks stray from running at once and in order, as they would on several busy
/// threads.
#[derive(Clone, Debug)]
pub struct Scheduling {
    /// The share of wake-ups in which a task is held back for a moment.
    pub late_percent: u64,
    pub compute_ms: RangeInclusive<u64>,
}

impl Default for Scheduling {
    fn default() -> Scheduling {
        Scheduling { late_percent: 0, compute_ms: 1..=1 }
    }
}

/// Runs `task`, and sends its panic, if any, to the run.
pub fn reporting(panics: Panics, task: impl Future<Output = ()>) -> impl Future<Output = ()> {
    AssertUnwindSafe(task).catch_unwind().unwrap_or_else(move |panic| _ = panics.try_send(panic))
}

#[derive(Clone, Copy, PartialEq)]
enum Thread {
    Main,
    Heartbeats,
}

#[derive(Default)]
struct State {
    dead: bool,
    paused: bool,
    /// Only the heartbeats' tasks run.
    held: bool,
    clock_error_micros: i64,
    /// Its node has another address now.
    is_left_behind: bool,
    frozen: Vec<Waker>,
    tasks: Vec<AbortHandle>,
    handlers: BTreeMap<Service, Handler>,
}

impl Process {
    pub(super) fn new(
        node: NodeId,
        panics: Panics,
        scheduling: Scheduling,
        dice: Dice,
        epoch: tokio::time::Instant,
    ) -> Arc<Process> {
        let (identity, callees, state) = Default::default();
        Arc::new(Process { node, identity, callees, state, panics, scheduling, dice, epoch })
    }

    pub fn enter<T>(&self, code: impl FnOnce() -> T) -> T {
        let outer = RUNNING.replace(Some(self.node));
        let result = code();
        RUNNING.set(outer);
        result
    }

    pub fn set_clock_error(&self, micros: i64) {
        self.state.lock().clock_error_micros = micros;
    }

    pub fn is_alive(&self) -> bool {
        !self.state.lock().dead
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().paused
    }

    pub fn kill(&self) {
        let last =
            std::mem::replace(&mut *self.state.lock(), State { dead: true, ..State::default() });
        last.tasks.iter().for_each(AbortHandle::abort);
        last.frozen.into_iter().for_each(Waker::wake);
    }

    pub fn pause(&self) {
        self.state.lock().paused = true;
    }

    pub fn hold(&self) {
        self.state.lock().held = true;
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        (state.paused, state.held) = (false, false);
        state.frozen.drain(..).for_each(Waker::wake);
    }

    pub fn leave_behind(&self) {
        let mut state = self.state.lock();
        (state.paused, state.is_left_behind) = (true, true);
        state.frozen.iter().for_each(Waker::wake_by_ref);
    }

    /// Some nodes have its address after all.
    pub fn accept_calls_again(&self) {
        self.state.lock().is_left_behind = false;
    }

    /// Gives false if the process is left behind first, which breaks the connections to it.
    pub async fn unpaused(&self) -> bool {
        poll_fn(|context| match self.freezes(Thread::Heartbeats, context.waker()) {
            _ if self.state.lock().is_left_behind => Poll::Ready(false),
            true => Poll::Pending,
            false => Poll::Ready(true),
        })
        .await
    }

    fn lateness(&self) -> Option<Duration> {
        let percent = self.scheduling.late_percent;
        (percent > 0 && self.dice.roll(1..=100) <= percent).then(|| self.dice.delay(1..=4))
    }

    fn freezes(&self, thread: Thread, waker: &Waker) -> bool {
        let mut state = self.state.lock();
        let freezes = state.paused || (state.held && thread == Thread::Main);
        if freezes {
            state.frozen.push(waker.clone());
        }
        freezes
    }

    fn spawn_on(self: &Arc<Self>, thread: Thread, mut task: BoxFuture<'static, ()>) -> AbortHandle {
        let process = self.clone();
        let mut held: Option<Pin<Box<Sleep>>> = None;
        let gated = poll_fn(move |context| {
            held = held.take().or_else(|| process.lateness().map(|delay| Box::pin(sleep(delay))));
            if let Some(delay) = &mut held {
                ready!(delay.poll_unpin(context));
                held = None;
            }
            match process.is_alive() {
                false => Poll::Ready(()),
                true if process.freezes(thread, context.waker()) => Poll::Pending,
                true => process.enter(|| task.as_mut().poll(context)),
            }
        });
        let handle = tokio::spawn(reporting(self.panics.clone(), gated)).abort_handle();
        let mut state = self.state.lock();
        if state.tasks.len() == state.tasks.capacity() {
            state.tasks.retain(|task| !task.is_finished());
            let live = state.tasks.len();
            state.tasks.reserve(live);
        }
        state.tasks.push(handle.clone());
        handle
    }

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.state.lock().handlers.get(&service).cloned()
    }

    pub fn serve(&self, service: Service, handler: Handler) {
        let mut state = self.state.lock();
        if !state.dead {
            state.handlers.insert(service, handler);
        }
    }
}

impl Tasks for Arc<Process> {
    fn time_of_day(&self) -> i64 {
        self.epoch.elapsed().as_micros() as i64 + self.state.lock().clock_error_micros
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.spawn_on(Thread::Main, task)
    }

    fn spawn_heartbeats(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.spawn_on(Thread::Heartbeats, task)
    }

    /// The work takes a moment, so that other things can happen between its start and its end.
    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        let range = self.scheduling.compute_ms.clone();
        let takes = if range.start() == range.end() {
            Duration::from_millis(*range.end())
        } else {
            self.dice.delay(range)
        };
        self.spawn(Box::pin(async move {
            sleep(takes).await;
            work();
        }));
    }

    fn halt(&self, _: bool) {
        self.kill();
    }
}
