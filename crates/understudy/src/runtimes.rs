//! How many threads carry a node's messages. The reasons are in `journal/threads.md`.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use understudy_host::real::Priority;
use understudy_placement::NodeId;

use crate::system::System;

/// Planning and the query engine recurse over statements, whose depth the parser bounds.
const GATEWAY_STACK_BYTES: usize = 32 << 20;
/// Brief tasks of queries start on this thread, and recurse over their plans.
const STREAMS_STACK_BYTES: usize = 16 << 20;
/// Linux may allow only 32,768 threads in all.
const DISK_THREADS_ON_A_MACHINE: usize = 4096;
/// On a machine more crowded than this, a second thread for each worker would only cost memory.
const WORKERS_PER_CORE: usize = 4;
const TASKS_BETWEEN_POLLS: u32 = 7;

pub struct NodeRuntimes {
    pub protocol: Runtime,
    /// A worker's two threads divide the services between them. If they shared, each would keep
    /// waking the other.
    streams: Option<Runtime>,
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Whether this machine has so many workers that their timers alone would keep its cores busy. A
/// worker that is being written to spends 0.3% of a core on them, and an idle one half as much.
pub fn is_crowded(system: &System) -> bool {
    const CROWDED_WORKERS_PER_CORE: usize = 16;
    system.machine.workers as usize > CROWDED_WORKERS_PER_CORE * cores()
}

impl NodeRuntimes {
    pub fn start(system: &System, node: NodeId) -> io::Result<NodeRuntimes> {
        let (mut protocol, mut streams) = (Builder::new_current_thread(), None);
        match node {
            NodeId::Gateway(_) => {
                protocol = Builder::new_multi_thread();
                protocol
                    .worker_threads((cores() / 2).clamp(2, 16))
                    .max_blocking_threads(understudy_budget::MAX_THREADS)
                    .thread_stack_size(GATEWAY_STACK_BYTES);
            }
            NodeId::Council(_) if system.has_own_session(node) => {
                protocol = Builder::new_multi_thread();
                protocol.worker_threads(cores().min(4));
            }
            NodeId::Worker(_) => {
                let workers = system.machine.workers as usize;
                protocol.max_blocking_threads((DISK_THREADS_ON_A_MACHINE / workers).max(2));
                if workers <= WORKERS_PER_CORE * cores() {
                    streams = Some(
                        Builder::new_multi_thread()
                            .worker_threads(1)
                            .thread_name("streams")
                            .thread_stack_size(STREAMS_STACK_BYTES)
                            .on_thread_start(|| Priority::Quick.adopt())
                            .enable_all()
                            .build()?,
                    );
                } else {
                    // By default a busy thread runs 61 tasks between looks at its sockets. With
                    // bulk rows to move and a small share of a core, that leaves small requests
                    // waiting for seconds.
                    protocol
                        .event_interval(TASKS_BETWEEN_POLLS)
                        .global_queue_interval(TASKS_BETWEEN_POLLS);
                }
            }
            NodeId::Council(_) | NodeId::Operator => {}
        }
        Ok(NodeRuntimes {
            protocol: protocol.thread_name("protocol").enable_all().build()?,
            streams,
        })
    }

    pub fn streams(&self) -> Handle {
        self.streams.as_ref().unwrap_or(&self.protocol).handle().clone()
    }
}
