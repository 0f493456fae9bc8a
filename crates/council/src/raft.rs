//! OpenRaft on a [`Host`]: its types, and a runtime that takes tasks and randomness from the host.
//!
//! OpenRaft asks for both through static functions, so the host travels as a task-local value.
//! Under the simulator, Raft's tasks then die and pause with their node, and its elections replay
//! from the seed.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::{AsyncRuntime, EmptyNode, TokioRuntime};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use understudy_formats::Encoded;
use understudy_host::Host;

use crate::state::Command;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Commands,
        R = Vec<Bytes>,
        NodeId = u32,
        Node = EmptyNode,
        AsyncRuntime = DeterministicRng<HostRuntime>,
);

pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Encoded>;

/// One entry of the log: all the commands that were waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Commands(pub Vec<Command>);

impl fmt::Display for Commands {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.0.len())
    }
}

tokio::task_local! {
    static HOST: Host;
}

/// Runs `work`, which calls into Raft, with `host` as the source of Raft's tasks and randomness.
pub(crate) fn on_host<Work: Future>(
    host: &Host,
    work: Work,
) -> impl Future<Output = Work::Output> + use<Work> {
    HOST.scope(host.clone(), DeterministicRng::<HostRuntime>::scope(host.random(), work))
}

/// Tokio's runtime in everything but `spawn`.
#[derive(Debug)]
pub(crate) struct HostRuntime(TokioRuntime);

impl AsyncRuntime for HostRuntime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = <TokioRuntime as AsyncRuntime>::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = <TokioRuntime as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R> + Send> = <TokioRuntime as AsyncRuntime>::Timeout<R, T>;
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(
        task: T,
    ) -> Self::JoinHandle<T::Output> {
        let (sender, handle) = oneshot::channel();
        let host = HOST.with(Host::clone);
        host.spawn(HOST.scope(host.clone(), async move { drop(sender.send(task.await)) }));
        handle
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(
        duration: Duration,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: Self::Instant,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    /// A task that ended without a result panicked, or died with its node.
    fn is_panic(_: &Self::JoinError) -> bool {
        true
    }

    /// Never called: [`DeterministicRng`] answers first.
    fn thread_rng() -> Self::ThreadLocalRng {
        TokioRuntime::thread_rng()
    }

    fn new(threads: usize) -> Self {
        HostRuntime(TokioRuntime::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
