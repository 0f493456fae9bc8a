//! What stays on a machine when one of its nodes is made again on another.

use std::sync::Arc;

use understudy_placement::NodeId;

use super::process::Process;
use super::{SimulatedDisk, World};
use crate::Disk;

/// A node's former disk, and the process that ran on it. That still makes calls in the node's name,
/// but only those who [keep its address](World::keep_old_address) can call it.
pub struct LeftBehind {
    disk: SimulatedDisk,
    process: Option<Arc<Process>>,
}

impl LeftBehind {
    pub fn resume(&self) {
        self.process.iter().for_each(|process| process.resume());
    }

    pub fn kill(&self) {
        self.process.iter().for_each(|process| process.kill());
    }

    pub fn cut_power(&self) {
        self.kill();
        self.disk.lose_unsynced();
    }
}

/// Some nodes that have missed the move of another.
pub(super) struct OldAddress {
    node: NodeId,
    former: Arc<Process>,
    kept_by: Vec<NodeId>,
}

impl World {
    /// The nodes of `kept_by` talk to the former process of `node`, and not to its successor. The
    /// other nodes do the opposite.
    pub fn keep_old_address(&self, node: NodeId, left: &LeftBehind, kept_by: Vec<NodeId>) {
        let former = left.process.clone().inspect(|process| process.accept_calls_again());
        self.state.lock().old_address = former.map(|former| OldAddress { node, former, kept_by });
    }

    pub fn forget_old_address(&self) {
        self.state.lock().old_address = None;
    }

    pub(super) fn has_old_address(&self, caller: NodeId, of: NodeId) -> bool {
        let state = self.state.lock();
        state.old_address.as_ref().is_some_and(|it| it.node == of && it.kept_by.contains(&caller))
    }

    /// The process that takes a call which `caller` makes now, in the name of `from`.
    pub(super) fn listener(
        &self,
        caller: &Arc<Process>,
        from: NodeId,
        to: NodeId,
    ) -> Option<Arc<Process>> {
        if let Some(OldAddress { node, former, kept_by }) = &self.state.lock().old_address {
            if to == *node && kept_by.contains(&from) {
                return Some(former.clone());
            } else if from == *node && Arc::ptr_eq(caller, former) != kept_by.contains(&to) {
                return None;
            }
        }
        self.process(to)
    }

    /// An empty disk that the running process of `writer` can fill, for some node to take later.
    pub fn spare_disk(&self, writer: NodeId) -> (LeftBehind, Arc<dyn Disk>) {
        let disk = SimulatedDisk::new(self.dice.clone());
        let mounted = disk.mount(self.process(writer).expect("the writer has been booted"));
        (LeftBehind { disk, process: None }, mounted)
    }

    /// A former disk, as the running process of `reader` sees it.
    pub fn mount(&self, left: &LeftBehind, reader: NodeId) -> Arc<dyn Disk> {
        left.disk.mount(self.process(reader).expect("the reader has been booted"))
    }

    /// Pauses the node's process, and leaves the node with none, and with an empty disk.
    pub fn leave_behind(&self, node: NodeId) -> LeftBehind {
        self.process(node).inspect(|process| process.leave_behind());
        let left = LeftBehind { disk: self.disk(node), process: self.process(node) };
        let mut state = self.state.lock();
        state.disks.remove(&node);
        state.processes.remove(&node);
        state.left_behind.extend(left.process.clone());
        left
    }

    /// Gives a former disk back to a node that has no process.
    pub fn take_back(&self, node: NodeId, left: LeftBehind) {
        left.kill();
        self.state.lock().disks.insert(node, left.disk);
    }
}
