//! How many threads carry a node's messages. The reasons are in `journal/threads.md`.

use std::io;

use tokio::runtime::Runtime;
use understudy_budget::MAX_THREADS;
use understudy_host::real::home_core::Place;
use understudy_host::real::{Carriers, Life, ThreadKind};
use understudy_placement::NodeId;

use crate::system::System;

/// Linux may allow only 32,768 threads in all.
const DISK_THREADS_ON_A_MACHINE: usize = 4096;
/// On a machine more crowded than this, a second thread for each worker would only cost memory.
const WORKERS_PER_CORE: usize = 4;
const MANY_PROCESSES: usize = 100;

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// On all the machines.
fn worker_processes(system: &System) -> usize {
    let most = system.topology.settings.workers_per_process();
    system.topology.machines.iter().map(|it| (it.workers as usize).div_ceil(most)).sum()
}

/// Whether this machine has so many workers that their timers alone would keep its cores busy. A
/// worker that is being written to spends 0.3% of a core on them, and an idle one half as much.
pub fn is_crowded(system: &System) -> bool {
    const CROWDED_WORKERS_PER_CORE: usize = 16;
    system.sharing_workers() as usize > CROWDED_WORKERS_PER_CORE * cores()
}

/// Whether each worker can afford threads for its queries' messages and its large ones.
fn has_room(system: &System) -> bool {
    system.sharing_workers() as usize <= WORKERS_PER_CORE * cores()
}

/// For the process of `node`, which is to have so many workers if it is shared.
pub fn carriers(system: &System, node: NodeId, sharers: Option<usize>) -> Carriers {
    match sharers {
        Some(sharers) => Carriers::Shared { cores: cores_for(system, sharers) },
        None if matches!(node, NodeId::Worker(_)) && has_room(system) => Carriers::Divided,
        None => Carriers::Undivided,
    }
}

/// The [home cores](understudy_host::real::home_core) of the shared process of `node`. It has them
/// only among several, since the threads of a lone process have few other cores to be woken on.
pub fn home_of(system: &System, node: NodeId) -> Option<Place> {
    let processes =
        system.worker_processes().ok().filter(|it| (2..=cores()).contains(&it.len()))?;
    let nth = processes.iter().position(|workers| workers.iter().any(|&it| node == it.into()))?;
    Some(Place { nth, processes: processes.len() })
}

/// The part of the machine's cores that falls to so many of its workers.
fn cores_for(system: &System, workers: usize) -> usize {
    (cores() * workers).div_ceil(system.sharing_workers().max(1) as usize).clamp(1, cores())
}

/// The runtime of a node's own tasks. If it has no threads, the caller's drives it.
pub fn of_node(system: &System, life: &Life, is_shared: bool) -> io::Result<Runtime> {
    let (node, id) = (life.node(), life.id());
    let for_disk = || Some((DISK_THREADS_ON_A_MACHINE / system.sharing_workers() as usize).max(2));
    let (kind, threads, on_demand) = match node {
        NodeId::Gateway(_) => {
            (ThreadKind::GatewayProtocol, (cores() / 2).clamp(2, 16), Some(MAX_THREADS))
        }
        // Further threads add half to its processor time, and are needed only among many processes.
        NodeId::Council(_) if worker_processes(system) > MANY_PROCESSES => {
            (ThreadKind::Protocol, cores().min(4), None)
        }
        NodeId::Worker(_) if is_shared || has_room(system) => (ThreadKind::Protocol, 0, for_disk()),
        NodeId::Worker(_) => (ThreadKind::CrowdedProtocol, 0, for_disk()),
        NodeId::Council(_) | NodeId::Operator => (ThreadKind::Protocol, 0, None),
    };
    kind.runtime(threads, on_demand, move || id.adopt())
}
