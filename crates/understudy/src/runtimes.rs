//! How many threads carry a node's messages. The reasons are in `journal/threads.md`.

use std::io;

use tokio::runtime::{Handle, Runtime};
use understudy_budget::MAX_THREADS;
use understudy_host::real::{ThreadKind, core_leases};
use understudy_placement::NodeId;

use crate::system::System;

/// Linux may allow only 32,768 threads in all.
const DISK_THREADS_ON_A_MACHINE: usize = 4096;
/// On a machine more crowded than this, a second thread for each worker would only cost memory.
const WORKERS_PER_CORE: usize = 4;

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
    system.sharing_workers() as usize > CROWDED_WORKERS_PER_CORE * cores()
}

impl NodeRuntimes {
    pub fn start(system: &System, node: NodeId) -> io::Result<NodeRuntimes> {
        let workers = system.sharing_workers() as usize;
        let has_room = workers <= WORKERS_PER_CORE * cores();
        if let Err(error) = core_leases::join(&system.directory) {
            tracing::warn!(%error, "cannot use /dev/shm, so long queries may delay short ones");
        }
        let has_streams = has_room && matches!(node, NodeId::Worker(_));
        let for_disk = || Some((DISK_THREADS_ON_A_MACHINE / workers).max(2));
        let (kind, threads, on_demand) = match node {
            NodeId::Gateway(_) => {
                (ThreadKind::GatewayProtocol, (cores() / 2).clamp(2, 16), Some(MAX_THREADS))
            }
            NodeId::Council(_) if system.has_own_session(node) => {
                (ThreadKind::Protocol, cores().min(4), None)
            }
            NodeId::Worker(_) if has_streams => (ThreadKind::Protocol, 0, for_disk()),
            NodeId::Worker(_) => (ThreadKind::CrowdedProtocol, 0, for_disk()),
            NodeId::Council(_) | NodeId::Operator => (ThreadKind::Protocol, 0, None),
        };
        let streams = has_streams.then(|| ThreadKind::Streams.runtime(1, None, || ()));
        let protocol = kind.runtime(threads, on_demand, || ())?;
        Ok(NodeRuntimes { protocol, streams: streams.transpose()? })
    }

    pub fn streams(&self) -> Handle {
        self.streams.as_ref().unwrap_or(&self.protocol).handle().clone()
    }
}
