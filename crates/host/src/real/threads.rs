//! A node's tasks on its own runtime, heavy work on threads that yield to it, and heartbeats on a
//! thread apart.
//!
//! On a saturated machine one turn through the runtime's ready tasks can take seconds. A thread
//! that wants only microseconds is still run promptly, so a busy node is not taken for a dead one.
//!
//! A node's tasks and its heavy work wait for its disk, so it shares their threads with no other.
//! The threads that carry messages belong to the process.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use tokio::task::AbortHandle;
use understudy_placement::NodeId;

use super::bulk_cpus::BulkCpuSet;
use super::{Life, OpenError, ThreadKind, core_leases};
use crate::Tasks;
use crate::network::Channel;

/// Linux may allow only 32,768 threads in all.
const COMPUTE_THREADS_ON_A_MACHINE: usize = 1024;
const BULK_THREADS_PER_CORE: usize = 4;

/// Which threads carry a process's messages. Heartbeats always have one to themselves.
pub enum Carriers {
    /// Those of the caller's runtime, which are its one node's.
    Undivided,
    /// Queries and large messages each get a thread. The caller's runtime then serves only commits,
    /// and so may wait for the log's syncs itself. If they shared, each would keep waking the
    /// other.
    Divided,
    /// For a process that may have several workers, and has about so many cores. No message is
    /// carried on a thread of any one worker's.
    Shared { cores: usize },
}

/// The threads that all the nodes of a process use.
pub struct ProcessThreads {
    pub handles: RuntimeHandles,
    owned: Vec<Runtime>,
}

/// Where connections are served. The same runtime may stand for several.
#[derive(Clone)]
pub struct RuntimeHandles {
    commits: Handle,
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
            Channel::Council | Channel::Commits => &self.commits,
        }
    }
}

impl ProcessThreads {
    pub fn start(carriers: &Carriers, has_heartbeats: bool) -> Result<ProcessThreads, OpenError> {
        let [commits, streams, transfers] = match *carriers {
            Carriers::Undivided => [0, 0, 0],
            Carriers::Divided => [0, 1, 1],
            Carriers::Shared { cores } => [cores.div_ceil(4), cores, cores.div_ceil(2)],
        };
        let mut owned = Vec::new();
        let mut start = |kind: ThreadKind, threads: usize| {
            if threads == 0 {
                return Ok(Handle::current());
            }
            let runtime = kind.runtime(threads, None, || ()).map_err(OpenError::Threads)?;
            let handle = runtime.handle().clone();
            owned.push(runtime);
            Ok(handle)
        };
        let mut start_all = || {
            Ok(RuntimeHandles {
                commits: start(ThreadKind::Links, commits)?,
                heartbeats: start(ThreadKind::Heartbeats, has_heartbeats.into())?,
                streams: start(ThreadKind::Streams, streams)?,
                transfers: start(ThreadKind::Transfers, transfers)?,
            })
        };
        match start_all() {
            Ok(handles) => Ok(ProcessThreads { handles, owned }),
            Err(error) => {
                owned.into_iter().for_each(Runtime::shutdown_background);
                Err(error)
            }
        }
    }
}

impl Drop for ProcessThreads {
    fn drop(&mut self) {
        self.owned.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// One node's.
pub struct Threads {
    life: Life,
    process: Arc<ProcessThreads>,
    protocol: Handle,
    /// Only its pool of blocking threads is used, which starts them on demand and lets them go when
    /// idle.
    compute: Option<Runtime>,
    /// Likewise.
    bulk: Option<Runtime>,
    bulk_cpus: Arc<BulkCpuSet>,
    bulk_turn: Arc<Mutex<()>>,
}

impl Threads {
    /// The node's tasks will run on the caller's runtime.
    pub fn start(
        life: Life,
        process: Arc<ProcessThreads>,
        bulk_cpus: Arc<BulkCpuSet>,
        nodes_on_machine: usize,
    ) -> io::Result<Threads> {
        let cores = std::thread::available_parallelism().map_or(2, |cores| cores.get().max(2));
        let is_worker = matches!(life.node(), NodeId::Worker(_));
        let sharers = if is_worker { nodes_on_machine.max(1) } else { 1 };
        let (threads, id) = ((COMPUTE_THREADS_ON_A_MACHINE / sharers).clamp(1, cores), life.id());
        let pool = |kind: ThreadKind, most| kind.runtime(0, Some(most), move || id.adopt());
        // A large write keeps all the workers busy at once, and the allocator keeps megabytes for
        // each thread.
        let for_bulk = (BULK_THREADS_PER_CORE * cores).div_ceil(sharers).max(2).min(threads);
        let compute = Some(pool(ThreadKind::Compute, threads)?);
        let bulk = Some(pool(ThreadKind::Bulk, for_bulk)?);
        let (protocol, bulk_turn) = (Handle::current(), Arc::default());
        Ok(Threads { life, process, protocol, compute, bulk, bulk_cpus, bulk_turn })
    }

    fn run_in(&self, kind: ThreadKind, work: impl FnOnce() + Send + 'static) {
        let protocol = self.protocol.clone();
        let pool = if kind == ThreadKind::Bulk { &self.bulk } else { &self.compute };
        kind.run_on_demand(pool.as_ref().expect("taken only when dropped"), move || {
            let _timers_and_tasks = protocol.enter();
            work();
        });
    }

    /// The task, for as long as the node lives. Its panic halts the node.
    fn guarded(&self, task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + use<> {
        let life = self.life.clone();
        async move {
            if let Some(Err(_)) = life.run(AssertUnwindSafe(task).catch_unwind()).await {
                life.halt(true);
            }
        }
    }
}

impl Tasks for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.protocol.spawn(self.guarded(task)).abort_handle()
    }

    fn spawn_heartbeats(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.process.handles.heartbeats.spawn(self.guarded(task)).abort_handle()
    }

    fn spawn_routine(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.process.handles.of(Channel::Council).spawn(self.guarded(task)).abort_handle()
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.run_in(ThreadKind::Compute, work);
    }

    fn compute_in_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        let (bulk_cpus, turn) = (self.bulk_cpus.clone(), self.bulk_turn.clone());
        self.run_in(ThreadKind::Bulk, move || bulk_cpus.run(&turn, work));
    }

    fn note_short_request(&self) {
        self.bulk_cpus.note_short_request();
        core_leases::note_short_request();
    }

    fn make_way(&self) {
        self.bulk_cpus.make_way();
    }

    fn halt(&self, has_panicked: bool) {
        self.life.halt(has_panicked);
    }

    fn has_ended(&self) -> bool {
        self.life.has_ended()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        let runtimes = [&mut self.compute, &mut self.bulk];
        runtimes.into_iter().filter_map(Option::take).for_each(Runtime::shutdown_background);
    }
}
