//! Tasks on the node's runtime, heavy work on threads that yield to it, and heartbeats on a thread apart.
//!
//! On a saturated machine one turn through the runtime's ready tasks can take seconds. A thread that wants only
//! microseconds is still run promptly, so a busy node is not taken for a dead one.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::AbortHandle;
use understudy_placement::NodeId;

use super::{OpenError, Priority};
use crate::Tasks;

pub struct Threads {
    protocol: Handle,
    /// Only its pool of blocking threads is used, which starts them on demand and lets them go when idle.
    compute: Option<Runtime>,
    heartbeats: Option<Runtime>,
}

impl Threads {
    pub fn start(node: NodeId) -> Result<Threads, OpenError> {
        let compute = Builder::new_current_thread()
            .max_blocking_threads(std::thread::available_parallelism().map_or(2, |cores| cores.get().max(2)))
            .thread_name("compute")
            .on_thread_start(|| Priority::Compute.adopt())
            .build()
            .map_err(OpenError::Threads)?;
        let apart =
            || Builder::new_multi_thread().worker_threads(1).thread_name("heartbeats").enable_all().build();
        let heartbeats = (node != NodeId::Operator).then(apart).transpose().map_err(OpenError::Threads)?;
        Ok(Threads { protocol: Handle::current(), compute: Some(compute), heartbeats })
    }

    pub fn heartbeats(&self) -> Handle {
        self.heartbeats.as_ref().map_or(&self.protocol, Runtime::handle).clone()
    }
}

impl Tasks for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        spawn_or_halt(&self.protocol, task)
    }

    fn spawn_heartbeats(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        spawn_or_halt(&self.heartbeats(), task)
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        let protocol = self.protocol.clone();
        self.compute.as_ref().expect("taken only when dropped").spawn_blocking(move || {
            let _timers_and_tasks = protocol.enter();
            work();
        });
    }

    fn halt(&self) {
        halt();
    }
}

fn spawn_or_halt(runtime: &Handle, task: BoxFuture<'static, ()>) -> AbortHandle {
    runtime
        .spawn(AssertUnwindSafe(task).catch_unwind().map(|ended| ended.unwrap_or_else(|_| halt())))
        .abort_handle()
}

/// A panic in protocol code may have left its state half changed, and a node that limps on with a dead task
/// is worse than one that its peers can replace.
pub fn halt() -> ! {
    std::process::exit(70)
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.compute.take().into_iter().chain(self.heartbeats.take()).for_each(Runtime::shutdown_background);
    }
}
