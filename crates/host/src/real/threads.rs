//! Tasks on the node's runtime, heavy work on threads that yield to it, and heartbeats on a thread
//! apart.
//!
//! On a saturated machine one turn through the runtime's ready tasks can take seconds. A thread
//! that wants only microseconds is still run promptly, so a busy node is not taken for a dead one.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::{Handle, Runtime};
use tokio::task::AbortHandle;
use understudy_placement::NodeId;

use super::bulk_cpus::BulkCpuSet;
use super::{OpenError, ThreadKind, core_leases};
use crate::Tasks;
use crate::network::Channel;

/// Linux may allow only 32,768 threads in all.
const COMPUTE_THREADS_ON_A_MACHINE: usize = 1024;

pub struct Threads {
    protocol: Handle,
    /// Only its pool of blocking threads is used, which starts them on demand and lets them go when
    /// idle.
    compute: Option<Runtime>,
    /// Likewise.
    bulk: Option<Runtime>,
    bulk_cpus: Arc<BulkCpuSet>,
    heartbeats: Option<Runtime>,
    transfers: Option<Runtime>,
}

/// Where connections are served. The same runtime may stand for several.
pub struct RuntimeHandles {
    protocol: Handle,
    heartbeats: Handle,
    streams: Handle,
    transfers: Handle,
}

impl RuntimeHandles {
    pub fn of(&self, channel: Channel) -> &Handle {
        match channel {
            Channel::Heartbeats => &self.heartbeats,
            // Queries must not wait for commits, and neither must wait for megabytes.
            Channel::Queries => &self.streams,
            Channel::Bulk => &self.transfers,
            Channel::Council | Channel::Commits => &self.protocol,
        }
    }
}

impl Threads {
    pub fn start(
        node: NodeId,
        nodes_on_machine: usize,
        is_divided: bool,
    ) -> Result<Threads, OpenError> {
        let cores = std::thread::available_parallelism().map_or(2, |cores| cores.get().max(2));
        let sharers = if matches!(node, NodeId::Worker(_)) { nodes_on_machine.max(1) } else { 1 };
        let threads = (COMPUTE_THREADS_ON_A_MACHINE / sharers).clamp(1, cores);
        let pool = |kind: ThreadKind| {
            kind.runtime(0, Some(threads), || ()).map(Some).map_err(OpenError::Threads)
        };
        let (compute, bulk) = (pool(ThreadKind::Compute)?, pool(ThreadKind::Bulk)?);
        let bulk_cpus = Arc::new(BulkCpuSet::new());
        let apart = || ThreadKind::Heartbeats.runtime(1, None, || ());
        let heartbeats =
            (node != NodeId::Operator).then(apart).transpose().map_err(OpenError::Threads)?;
        let transfers = is_divided.then(|| ThreadKind::Transfers.runtime(1, None, || ()));
        let transfers = transfers.transpose().map_err(OpenError::Threads)?;
        Ok(Threads { protocol: Handle::current(), compute, bulk, bulk_cpus, heartbeats, transfers })
    }

    fn run_in(&self, kind: ThreadKind, work: impl FnOnce() + Send + 'static) {
        let protocol = self.protocol.clone();
        let pool = if kind == ThreadKind::Bulk { &self.bulk } else { &self.compute };
        kind.run_on_demand(pool.as_ref().expect("taken only when dropped"), move || {
            let _timers_and_tasks = protocol.enter();
            work();
        });
    }

    pub fn runtimes(&self, streams: Handle) -> RuntimeHandles {
        RuntimeHandles {
            protocol: self.protocol.clone(),
            heartbeats: self.heartbeats().clone(),
            transfers: self.transfers.as_ref().map_or(&streams, Runtime::handle).clone(),
            streams,
        }
    }

    pub fn heartbeats(&self) -> &Handle {
        self.heartbeats.as_ref().map_or(&self.protocol, Runtime::handle)
    }
}

impl Tasks for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        spawn_or_halt(&self.protocol, task)
    }

    fn spawn_heartbeats(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        spawn_or_halt(self.heartbeats(), task)
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.run_in(ThreadKind::Compute, work);
    }

    fn compute_in_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        let bulk_cpus = self.bulk_cpus.clone();
        self.run_in(ThreadKind::Bulk, move || bulk_cpus.run(work));
    }

    fn note_short_request(&self) {
        self.bulk_cpus.note_short_request();
        core_leases::note_short_request();
    }

    fn make_way(&self) {
        self.bulk_cpus.make_way();
    }

    fn halt(&self, has_panicked: bool) {
        std::process::exit(if has_panicked { PANIC_STATUS } else { HALT_STATUS })
    }
}

fn spawn_or_halt(runtime: &Handle, task: BoxFuture<'static, ()>) -> AbortHandle {
    runtime
        .spawn(AssertUnwindSafe(task).catch_unwind().map(|ended| ended.unwrap_or_else(|_| halt())))
        .abort_handle()
}

/// The exit status of a node that has halted after a panic.
pub const PANIC_STATUS: i32 = 70;
/// That of one which has halted for another reason, such as a failing disk.
const HALT_STATUS: i32 = 74;

/// A panic in protocol code may have left its state half changed, and a node that limps on with a
/// dead task is worse than one that its peers can replace.
pub fn halt() -> ! {
    std::process::exit(PANIC_STATUS)
}

impl Drop for Threads {
    fn drop(&mut self) {
        let runtimes =
            [&mut self.compute, &mut self.bulk, &mut self.heartbeats, &mut self.transfers];
        runtimes.into_iter().filter_map(Option::take).for_each(Runtime::shutdown_background);
    }
}
