//! Every kind of thread that a node has, with its priority. All of them are started here.
//!
//! The reasons for the kinds are in `journal/threads.md`.

use std::io;

use tokio::runtime::{Builder, Runtime};
use tokio::time::Instant;

use super::{Priority, core_leases, home_core};
use crate::coarse_time::count_slots_from;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadKind {
    /// Pings and their answers.
    Heartbeats,
    /// Replication and commits, and calls to the disk.
    Protocol,
    /// The same on a worker that shares its process, and so cannot have the first thread.
    Worker,
    /// The same on a worker that has no [`Streams`](Self::Streams) thread.
    CrowdedProtocol,
    /// The same on a gateway, with its sessions and planning.
    GatewayProtocol,
    /// The messages of commits, in a process that workers share. Each worker's own thread acts on
    /// them.
    Links,
    /// A worker's messages for queries, and the start of its briefest tasks.
    Streams,
    /// Its messages of megabytes: segment files, catch-up and bulk rows.
    Transfers,
    /// The priority pools of queries.
    QuickPool,
    SteadyPool,
    HeavyPool,
    LockingPool,
    BulkPool,
    /// Flushes, compaction and catch-up.
    Compute,
    /// The steps of large writes. They are apart because they may be kept to the bulk CPU set.
    Bulk,
    /// One for each load, export or backup of a file, which may be on a hung mount.
    Files,
    /// Connections to object stores, whose TLS must not run on the threads that carry commits.
    ObjectStore,
}

/// What Rust gives a thread unless it is told otherwise.
const USUAL_STACK: usize = 2 << 20;
/// What Linux gives a process's first thread.
const FIRST_STACK: usize = 8 << 20;
/// Plans and expressions are trees, and are walked by recursion.
const PLAN_STACK: usize = 16 << 20;
/// So are statements, whose depth the parser bounds.
const STATEMENT_STACK: usize = 32 << 20;

/// What a runtime's threads wait for.
#[derive(Clone, Copy)]
enum Events {
    Sockets,
    /// By default a busy thread runs 61 tasks between looks at its sockets. With bulk rows to move
    /// and a small share of a core, that leaves small requests waiting for seconds.
    SocketsOften,
    /// Work from other threads, which must not wait while earlier work takes turn after turn.
    Work,
}

impl ThreadKind {
    fn row(self) -> (&'static str, Priority, usize, Events) {
        use {Events::*, ThreadKind::*};
        match self {
            Heartbeats => ("heartbeats", Priority::Heartbeats, USUAL_STACK, Sockets),
            Protocol => ("protocol", Priority::Protocol, USUAL_STACK, Sockets),
            Worker => ("protocol", Priority::Protocol, FIRST_STACK, Sockets),
            CrowdedProtocol => ("protocol", Priority::Protocol, USUAL_STACK, SocketsOften),
            GatewayProtocol => ("protocol", Priority::Protocol, STATEMENT_STACK, Sockets),
            Links => ("links", Priority::Protocol, USUAL_STACK, Sockets),
            Streams => ("streams", Priority::Quick, PLAN_STACK, Sockets),
            Transfers => ("transfers", Priority::Quick, PLAN_STACK, Sockets),
            QuickPool => ("quick-pool", Priority::Quick, PLAN_STACK, Work),
            SteadyPool => ("steady-pool", Priority::Long, PLAN_STACK, Work),
            HeavyPool => ("heavy-pool", Priority::Long, PLAN_STACK, Work),
            LockingPool => ("locking-pool", Priority::Compute, PLAN_STACK, Work),
            BulkPool => ("bulk-pool", Priority::Compute, PLAN_STACK, Work),
            Compute => ("compute", Priority::Compute, USUAL_STACK, Work),
            Bulk => ("bulk", Priority::Compute, USUAL_STACK, Work),
            Files => ("files", Priority::Compute, PLAN_STACK, Work),
            ObjectStore => ("s3", Priority::Compute, USUAL_STACK, Sockets),
        }
    }

    /// A runtime with so many `workers`, and up to `on_demand` more threads for work that blocks,
    /// which go when they are idle. With no workers, its tasks run on whichever thread drives it.
    /// Each of its threads first calls `prepare`.
    pub fn runtime(
        self,
        workers: usize,
        on_demand: Option<usize>,
        prepare: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Runtime> {
        let (name, priority, stack_bytes, events) = self.row();
        let mut builder = Builder::new_current_thread();
        if workers > 0 {
            builder = Builder::new_multi_thread();
            builder.worker_threads(workers);
        }
        if let Some(threads) = on_demand {
            builder.max_blocking_threads(threads);
        }
        match events {
            Events::Sockets => builder.enable_all(),
            Events::SocketsOften => builder.enable_all().global_queue_interval(7).event_interval(7),
            Events::Work => builder.enable_time().global_queue_interval(1).event_interval(4),
        };
        let origin = Instant::now();
        if workers == 0 && priority == Priority::Protocol {
            // The calling thread is the one that drives it.
            count_slots_from(origin);
        }
        builder.thread_name(name).thread_stack_size(stack_bytes).on_thread_start(move || {
            priority.adopt();
            count_slots_from(origin);
            if self == ThreadKind::Links {
                home_core::join();
            }
            prepare();
        });
        builder.on_thread_park(|| {
            core_leases::before_sleep();
            home_core::before_sleep();
        });
        priority.starting(move || builder.build())
    }

    /// Does `work` on one of the threads that a runtime of this kind starts on demand.
    pub(super) fn run_on_demand(self, runtime: &Runtime, work: impl FnOnce() + Send + 'static) {
        let ((_, priority, ..), runtime) = (self.row(), runtime.handle().clone());
        priority.starting(move || drop(runtime.spawn_blocking(work)));
    }

    /// Starts a thread that does nothing but `work`.
    pub fn spawn(self, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let (name, priority, stack_bytes, _) = self.row();
        let builder = std::thread::Builder::new().name(name.to_owned()).stack_size(stack_bytes);
        let run = move || {
            priority.adopt();
            work();
        };
        priority.starting(move || builder.spawn(run).map(drop))
    }
}
