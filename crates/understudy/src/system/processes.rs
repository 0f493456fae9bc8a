//! Which of a machine's nodes share a process, and the files by which such a process is told what
//! to do. Nothing that is stored depends on either, and no other machine needs to know.
//!
//! ```text
//! run/process-PID    locked by a process that workers may share
//! run/NODE.join-PID  asks that process to run the node; whoever removes it decides if it does
//! run/NODE.ended     holds the exit status of a node whose process may have outlived it
//! run/NODE.stopped   exists from `understudy stop` until `understudy start`
//! ```

use std::collections::BTreeMap;
use std::path::PathBuf;

use nix::sys::signal::Signal;
use nix::unistd::Pid;
use understudy_placement::{Layout, NodeId, WorkerId};

use super::System;
use crate::error::Result;

/// Has a shared process look at its files. One that has yet to listen for it comes to no harm.
pub const LOOK: Signal = Signal::SIGURG;

/// What a process reports for a worker that it will not run.
pub const REFUSED_STATUS: i32 = 75;

impl System {
    /// Whether the node runs in a process that others may join.
    pub fn shares_process(&self, node: NodeId) -> bool {
        matches!(node, NodeId::Worker(_)) && self.topology.settings.workers_per_process() > 1
    }

    /// This machine's workers, as they would share processes if all started now.
    pub fn worker_processes(&self) -> Result<Vec<Vec<WorkerId>>> {
        let worker = |node| if let NodeId::Worker(id) = node { Some(id) } else { None };
        let workers = self.local_nodes().into_iter().filter_map(worker).collect();
        Ok(deal(workers, &self.layout()?, self.topology.settings.workers_per_process()))
    }

    /// For how many workers the process of this one should be sized. On a machine that is still
    /// being filled, that is more than it has yet.
    pub fn workers_planned_beside(&self, node: NodeId) -> Result<usize> {
        if !self.shares_process(node) {
            return Ok(1);
        }
        let (processes, all) = (self.worker_processes()?, self.sharing_workers() as usize);
        let own = processes.iter().find(|it| it.iter().any(|&worker| node == worker.into()));
        let count = all.div_ceil(self.topology.settings.workers_per_process()).max(processes.len());
        Ok(own.map_or(1, Vec::len).max(all / count.max(1)))
    }

    pub fn is_shared_process(&self, process: Pid) -> bool {
        self.pid_of(shared_process_name(process)) == Some(process)
    }

    pub fn offer_of(&self, node: NodeId, process: Pid) -> PathBuf {
        self.run_file(&format!("{node}.join-{process}"))
    }

    /// The nodes that have been offered to any process, and neither taken nor withdrawn.
    pub fn offers(&self) -> Vec<(NodeId, Pid)> {
        let offer = |name: &str| {
            let (node, process) = name.split_once(".join-")?;
            Some((node.parse().ok()?, Pid::from_raw(process.parse().ok()?)))
        };
        let entries = std::fs::read_dir(self.directory.join("run")).into_iter().flatten().flatten();
        entries.filter_map(|entry| offer(entry.file_name().to_str()?)).collect()
    }

    pub fn end_report(&self, node: NodeId) -> PathBuf {
        self.run_file(&format!("{node}.ended"))
    }

    pub fn stop_mark(&self, node: NodeId) -> PathBuf {
        self.run_file(&format!("{node}.stopped"))
    }

    /// Removes the files that are named after a process which has ended, or after any.
    pub fn forget_processes(&self, process: Option<Pid>) {
        if let Some(name) = process.map(shared_process_name) {
            let names = [format!("{name}.culprit"), name];
            return names.iter().for_each(|name| _ = std::fs::remove_file(self.run_file(name)));
        }
        let entries = std::fs::read_dir(self.directory.join("run")).into_iter().flatten().flatten();
        let named = entries.filter(|it| it.file_name().to_string_lossy().starts_with("process-"));
        named.for_each(|entry| _ = std::fs::remove_file(entry.path()));
    }
}

/// Whether a signal or a debugger has stopped it.
pub fn is_paused(process: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    status.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with(['T', 't']))
}

pub fn shared_process_name(process: Pid) -> String {
    format!("process-{process}")
}

/// As few processes as can be, of nearly one size. A cluster's workers are dealt one after another,
/// and so to different ones.
fn deal(workers: Vec<WorkerId>, layout: &Layout, most: usize) -> Vec<Vec<WorkerId>> {
    let mut clusters = BTreeMap::<_, Vec<_>>::new();
    workers.iter().for_each(|&it| clusters.entry(layout.cluster_of(it)).or_default().push(it));
    let peers = clusters.values().map(Vec::len).max().unwrap_or(0);
    let mut processes = vec![Vec::new(); workers.len().div_ceil(most).max(peers)];
    for (worker, place) in clusters.into_values().flatten().zip((0..processes.len()).cycle()) {
        processes[place].push(worker);
    }
    processes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_process_has_two_workers_of_a_cluster_or_more_than_it_may() {
        for (workers, size, most, step) in (2..40).flat_map(|workers| {
            [(2, 2, 1), (3, 8, 1), (4, 1, 1), (4, 3, 2), (4, 16, 4), (16, 5, 1)]
                .map(|(size, most, step)| (workers, size, most, step))
        }) {
            let layout = Layout::even(workers, size).unwrap();
            let local = Vec::from_iter(layout.workers().step_by(step));
            let processes = deal(local.clone(), &layout, most);
            let mut dealt = processes.concat();
            dealt.sort();
            assert_eq!(dealt, local);
            for process in &processes {
                let clusters = BTreeSet::from_iter(process.iter().map(|&it| layout.cluster_of(it)));
                assert!((1..=most).contains(&process.len()) && clusters.len() == process.len());
            }
        }
    }

    #[test]
    fn processes_are_as_few_as_they_can_be() {
        let layout = Layout::even(128, 4).unwrap();
        let count =
            |step, most| deal(layout.workers().step_by(step).collect(), &layout, most).len();
        assert_eq!([count(1, 1), count(1, 8), count(1, 128), count(8, 16)], [128, 16, 4, 1]);
    }
}
