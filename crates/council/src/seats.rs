//! Seats: which machine runs each node.
//!
//! A node begins on its *home*, the machine that the topology gives it, and the council lists only
//! those that it has moved since. So a system that has never healed has no list, whatever release
//! made it. Machines are known by their places in the topology.
//!
//! The invariants are these:
//!
//! 1. Each move raises the seat's *generation*. A process keeps the generation under which it was
//!    started, and only one of the newest can register, or be heard as a member of the council.
//! 2. A directory that a node has left is kept, and the node can return to it, until the node is
//!    whole again. Its machine may only have been cut off, and it is then, together with the third
//!    worker's record, the second copy of the node's slices.
//! 3. Every list was once the council's committed state. So it may be learned from anybody, and of
//!    two lists the one with the higher version is the later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use understudy_formats::{DecodeError, Encoded};
use understudy_host::SystemId;
use understudy_placement::{NodeId, SliceId};

use crate::roster::Roster;

/// The seats of all the nodes that have ever been moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// Whose they are. It need not be known while there are none.
    pub system: Option<SystemId>,
    /// Counts the moves, the releases and the changes of the roster.
    pub version: u64,
    /// Any other node is at home, in generation zero.
    pub moved: BTreeMap<NodeId, Seat>,
    /// The machines, if they are no longer those of the topology that made the system.
    pub roster: Option<Roster>,
}

/// Where one node runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The machine's place in the topology.
    pub machine: u32,
    /// Where it listens, unless the machine is its home, where it has a port of its own.
    pub port: u16,
    /// Counts the node's moves.
    pub generation: u64,
    /// The directories that it has left and may still need, the oldest first.
    pub former: Vec<FormerSeat>,
}

/// A directory that a node has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerSeat {
    /// The machine's place in the topology.
    pub machine: u32,
    /// The slices of which the worker's copy was last current in that directory. They dwindle with
    /// no change of version, so only the council's own list is sure to be up to date.
    pub slices: BTreeSet<SliceId>,
}

/// Seats a node on another machine, by compare-and-swap on its generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// A worker, or a member of the council.
    pub node: NodeId,
    /// The generation of the seat that it leaves.
    pub generation: u64,
    /// The machine of that seat.
    pub from: u32,
    /// Its new machine.
    pub to: u32,
    /// A port that is free there.
    pub port: u16,
}

impl Seats {
    /// Builds of format 9 from before there were rosters stored only the other fields. Seats are
    /// always the last thing in their bytes.
    pub(crate) fn from_stored(bytes: &Encoded) -> Result<Seats, DecodeError> {
        let ((system, version, moved), rest) = bytes.decode_first()?;
        let roster = if rest.bytes().is_empty() { None } else { rest.decode()? };
        Ok(Seats { system, version, moved, roster })
    }

    /// The generation of the node's seat.
    pub fn generation(&self, node: NodeId) -> u64 {
        self.moved.get(&node).map_or(0, |seat| seat.generation)
    }

    /// The machine that runs a node whose home is `home`.
    pub fn machine(&self, node: NodeId, home: u32) -> u32 {
        self.moved.get(&node).map_or(home, |seat| seat.machine)
    }

    /// The directories that the node has left and may still need.
    pub fn former(&self, node: NodeId) -> &[FormerSeat] {
        self.moved.get(&node).map_or(&[], |seat| &seat.former)
    }

    /// Whether the node has been moved, and has not been whole since.
    pub fn is_rebuilding(&self, node: NodeId) -> bool {
        !self.former(node).is_empty()
    }

    /// All such nodes.
    pub fn rebuilding(&self) -> impl Iterator<Item = (NodeId, &Seat)> {
        self.moved.iter().filter(|(_, seat)| !seat.former.is_empty()).map(|(it, seat)| (*it, seat))
    }

    /// Whether the node has no more use for a directory on `machine`.
    pub fn has_given_up(&self, node: NodeId, machine: u32) -> bool {
        self.moved.get(&node).is_some_and(|seat| {
            seat.machine != machine && seat.former.iter().all(|it| it.machine != machine)
        })
    }

    /// Whether some node has been given this port of `machine`, though it may not listen yet.
    pub fn has_given_out(&self, machine: u32, port: u16) -> bool {
        let entry = self.roster.as_ref().and_then(|it| it.machines.get(machine as usize));
        self.moved.values().any(|seat| (seat.machine, seat.port) == (machine, port))
            || entry.is_some_and(|it| it.homes.iter().any(|home| home.1 == port))
    }

    /// Whether this is a later list than `known`, and not another system's.
    pub fn supersedes(&self, known: &Seats) -> bool {
        self.version > known.version && (known.version == 0 || self.system == known.system)
    }

    /// Replaces the list in `known`, if this one [supersedes](Self::supersedes) it.
    pub fn publish(self: Arc<Seats>, known: &watch::Sender<Arc<Seats>>) {
        known.send_if_modified(|known| self.supersedes(known).then(|| *known = self).is_some());
    }
}
