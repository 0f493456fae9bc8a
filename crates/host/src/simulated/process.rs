//! One run of a simulated node: a set of tasks that stop and die together.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::AbortHandle;

use crate::{Handler, Service, Tasks};

#[derive(Default)]
pub struct Process(Mutex<State>);

#[derive(Default)]
struct State {
    dead: bool,
    paused: bool,
    frozen: Vec<Waker>,
    tasks: Vec<AbortHandle>,
    handlers: BTreeMap<Service, Handler>,
}

impl Process {
    pub fn new() -> Arc<Process> {
        Arc::default()
    }

    pub fn is_alive(&self) -> bool {
        !self.0.lock().dead
    }

    pub fn kill(&self) {
        let last = std::mem::replace(&mut *self.0.lock(), State { dead: true, ..State::default() });
        last.tasks.iter().for_each(AbortHandle::abort);
        last.frozen.into_iter().for_each(Waker::wake);
    }

    pub fn pause(&self) {
        self.0.lock().paused = true;
    }

    pub fn resume(&self) {
        let mut state = self.0.lock();
        state.paused = false;
        state.frozen.drain(..).for_each(Waker::wake);
    }

    pub async fn unpaused(&self) {
        poll_fn(|context| if self.freezes(context.waker()) { Poll::Pending } else { Poll::Ready(()) }).await;
    }

    fn freezes(&self, waker: &Waker) -> bool {
        let mut state = self.0.lock();
        if state.paused {
            state.frozen.push(waker.clone());
        }
        state.paused
    }

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.0.lock().handlers.get(&service).cloned()
    }

    pub fn serve(&self, service: Service, handler: Handler) {
        let mut state = self.0.lock();
        if !state.dead {
            state.handlers.insert(service, handler);
        }
    }
}

impl Tasks for Arc<Process> {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) -> AbortHandle {
        let process = self.clone();
        let gated = poll_fn(move |context| match process.is_alive() {
            false => Poll::Ready(()),
            true if process.freezes(context.waker()) => Poll::Pending,
            true => task.as_mut().poll(context),
        });
        let handle = tokio::spawn(gated).abort_handle();
        let mut state = self.0.lock();
        if state.tasks.len() == state.tasks.capacity() {
            state.tasks.retain(|task| !task.is_finished());
            let live = state.tasks.len();
            state.tasks.reserve(live);
        }
        state.tasks.push(handle.clone());
        handle
    }

    /// The work takes a moment, so that other things can happen between its start and its end.
    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            work();
        }));
    }

    fn halt(&self) {
        self.kill();
    }
}
