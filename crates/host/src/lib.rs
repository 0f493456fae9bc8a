//! Everything that a node gets from its machine: a disk, a network, tasks and randomness.
//!
//! Code that takes these from a [`Host`], and time from `tokio::time`, runs unchanged on a real
//! machine and in the seeded simulator. No protocol here depends on a clock for safety. The time of
//! day serves only to find the timestamp that a user means.

mod coarse_time;
pub mod codec;
mod disk;
mod health_budget;
mod in_step;
mod inquiries;
mod latency;
mod leisure;
mod links;
mod liveness;
pub mod miniature;
mod network;
pub mod real;
mod retry;
mod self_check;
#[cfg(feature = "simulated")]
pub mod simulated;
mod speeds;
mod testing;
mod timing;

use std::future::Future;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;
use understudy_placement::NodeId;

pub use coarse_time::coarsely;
pub use disk::{Disk, File, is_exhaustion, outlast_exhaustion};
pub use health_budget::Backoff;
pub use inquiries::Crash;
pub use latency::{SLOW_ROUND_TRIP, allowance_for, sleep_out};
pub use links::{STALL, Unanswered};
pub use liveness::{PingReply, WaitTimer};
pub use network::{Handler, MachineId, Network, NetworkError, Pong, ProcessId, Service, SystemId};
pub use retry::{MAX_CRASHES, Obstacle, Retry, Setback};
pub use speeds::{SpeedReport, Speeds};
pub use testing::{Bug, note_probe};
pub use timing::*;

/// Runs a node's tasks. The simulator's kills and pauses them with their node.
pub trait Tasks: Send + Sync {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle;

    /// For a task that only sends pings, and must not queue behind the node's work. Nor do their
    /// answers.
    fn spawn_heartbeats(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.spawn(task)
    }

    /// For a task that only waits for the council. If the node has neighbours, it runs where
    /// theirs do, and their questions leave together. It must not wait for the node's disk.
    fn spawn_routine(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.spawn(task)
    }

    /// Runs `work` where it cannot delay the tasks.
    fn compute(&self, work: Box<dyn FnOnce() + Send>);

    fn compute_in_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        self.compute(work);
    }

    fn note_short_request(&self) {}

    fn make_way(&self) {}

    /// See [`Host::time_of_day`].
    fn time_of_day(&self) -> i64 {
        std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
    }

    /// Ends the node, as a crash would. A statement may be to blame only if it `has_panicked`.
    fn halt(&self, has_panicked: bool);

    /// See [`Host::has_ended`].
    fn has_ended(&self) -> bool {
        false
    }
}

/// One run of one node. Clones share everything.
#[derive(Clone)]
pub struct Host {
    pub node: NodeId,
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    tasks: Arc<dyn Tasks>,
    random: Arc<Mutex<ChaCha8Rng>>,
    watches: liveness::Watches,
    latencies: latency::Latencies,
    self_check: self_check::SelfCheck,
    beat: Arc<in_step::Beat>,
    speeds: speeds::SharedSpeeds,
    bulk_steps: Arc<Semaphore>,
    /// When any node of the process last began one of a write.
    bulk_step_at: Arc<Mutex<Option<Instant>>>,
    planted: Option<Bug>,
}

impl Host {
    fn new(
        node: NodeId,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
        tasks: Arc<dyn Tasks>,
        seed: u64,
    ) -> Host {
        let random = Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed)));
        let bulk_steps = Arc::new(Semaphore::new(Semaphore::MAX_PERMITS));
        let (watches, latencies, self_check, beat, speeds, bulk_step_at) = Default::default();
        Host {
            node,
            disk,
            network,
            tasks,
            random,
            watches,
            latencies,
            self_check,
            beat,
            speeds,
            bulk_steps,
            bulk_step_at,
            planted: None,
        }
    }

    /// Starts a task that lives until it ends, is aborted, or the node dies.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        self.tasks.spawn(Box::pin(task))
    }

    /// See [`Tasks::spawn_heartbeats`].
    pub fn spawn_heartbeats(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        self.tasks.spawn_heartbeats(Box::pin(task))
    }

    /// See [`Tasks::spawn_routine`].
    pub fn spawn_routine(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        self.tasks.spawn_routine(Box::pin(task))
    }

    /// For a check whose findings all the nodes of this process use. If this node ends first,
    /// `abandon` is called, so that the next to ask can begin another.
    fn spawn_check(
        &self,
        check: impl Future<Output = ()> + Send + 'static,
        abandon: impl FnOnce(&Host) + Send + 'static,
    ) {
        struct Unfinished<Abandon: FnOnce(&Host)>(Host, Option<Abandon>);
        impl<Abandon: FnOnce(&Host)> Drop for Unfinished<Abandon> {
            fn drop(&mut self) {
                if let Some(abandon) = self.1.take().filter(|_| self.0.has_ended()) {
                    abandon(&self.0);
                }
            }
        }
        let unfinished = Unfinished(self.clone(), Some(abandon));
        self.spawn_heartbeats(async move {
            let mut unfinished = unfinished;
            check.await;
            unfinished.1.take();
        });
    }

    /// Runs work that takes more than a fraction of a millisecond, such as building a segment.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.result_of(work, |work| self.tasks.compute(work)).await
    }

    /// For work that goes once through so many items, and is not worth another thread if they are
    /// few.
    pub async fn compute_over<T: Send + 'static>(
        &self,
        items: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        const FEW: usize = 500;
        if items <= FEW { work() } else { self.compute(work).await }
    }

    /// Like [`compute_in_bulk`](Self::compute_in_bulk), for a step of a large write, whose rows may
    /// [fill the links](Self::allowance_for_backlog).
    pub async fn write_in_bulk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        *self.bulk_step_at.lock() = Some(Instant::now());
        self.compute_in_bulk(work).await
    }

    /// Like [`compute`](Self::compute), for a step of a large job, which [makes
    /// way](Self::make_way).
    pub async fn compute_in_bulk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.bulk_steps.clone().acquire_owned().await;
        self.result_of(move || (work(), turn).0, |work| self.tasks.compute_in_bulk(work)).await
    }

    /// How many such steps may run at once, since each holds its rows several times over. Call it
    /// before the first.
    pub fn limit_bulk_steps(&self, most: usize) {
        self.bulk_steps.forget_permits(self.bulk_steps.available_permits().saturating_sub(most));
    }

    /// Tells large writes that somebody is waiting for a quick answer, and that more such will
    /// probably follow.
    pub fn note_short_request(&self) {
        self.tasks.note_short_request();
    }

    /// Keeps the calling thread to a few of the machine's cores while short requests are arriving.
    /// Only for a thread that does nothing but large writes, which calls it before each step.
    pub fn make_way(&self) {
        self.tasks.make_way();
    }

    async fn result_of<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
        start: impl FnOnce(Box<dyn FnOnce() + Send>),
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        start(Box::new(move || drop(sender.send(work()))));
        match receiver.await {
            Ok(result) => result,
            Err(_) => {
                tracing::error!(node = %self.node, reason = "background work panicked", "halting");
                self.tasks.halt(true);
                std::future::pending().await
            }
        }
    }

    /// Ends the node because it cannot safely go on, as after a failed fsync. Its peers take over,
    /// and its next incarnation believes only what it finds on disk.
    pub async fn halt<T>(&self, reason: impl std::fmt::Display) -> T {
        // A node that has been stopped finds that every call to its disk fails.
        if !self.has_ended() {
            tracing::error!(node = %self.node, %reason, "halting");
            self.tasks.halt(false);
        }
        std::future::pending().await
    }

    /// Whether this run of the node is over. Only another node of its process can find that it is.
    pub fn has_ended(&self) -> bool {
        self.tasks.has_ended()
    }

    /// Microseconds since 1970. It may jump either way, and differs between machines.
    pub fn time_of_day(&self) -> i64 {
        self.tasks.time_of_day()
    }

    pub fn random(&self) -> u64 {
        self.random.lock().next_u64()
    }

    /// Whether the simulator planted this bug, to show that its checkers catch it. Only a simulated
    /// host can have one, and in a build without the `simulated` feature the guarded code is
    /// compiled out.
    pub fn planted(&self, bug: Bug) -> bool {
        cfg!(feature = "simulated") && self.planted == Some(bug)
    }
}
