//! What the council is told about the machines, and what it says of their healing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::{NodeId, Site, SliceId, WorkerId};

use crate::seats::Seats;

/// The machines, as the topology has them.
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    /// Each machine's host and site, by its place.
    pub machines: BTreeMap<u32, (String, Site)>,
    /// The machine on which each node began.
    pub homes: BTreeMap<NodeId, u32>,
    /// How long a machine may be silent before its nodes are made again elsewhere. Zero is for
    /// ever.
    pub heal_after: Duration,
}

/// A supervisor's word that it is there, and will run whatever is seated on its machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attendance {
    /// The machine's host. One that the topology no longer has is given no node.
    pub host: String,
    /// The version of the seats that the council last gave it.
    pub known: Option<u64>,
    /// Measured only while the council [wants it](Instructions::wants_room).
    pub room: Option<Room>,
    /// What it has not deleted, under those seats.
    pub kept: Vec<KeptDirectory>,
}

/// A directory that a node has given up, and that is still there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptDirectory {
    /// The node after which it is named.
    pub node: NodeId,
    /// The system may yet take rows from it, so its machine must keep running.
    pub may_be_needed: bool,
    /// Why it stays, if an operator should know.
    pub alert: Option<String>,
    /// The slices for which it has a third worker's record.
    pub records: BTreeSet<SliceId>,
}

impl KeptDirectory {
    /// The alert as a sentence.
    pub fn alert_on(&self, host: &str) -> Option<String> {
        let (node, reason) = (self.node, self.alert.as_ref()?);
        Some(format!("the former directory of {node} on {host} is kept, because {reason}"))
    }
}

/// What a machine could take on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Room {
    /// The disk that more workers may fill.
    pub free_bytes: u64,
    /// For how many workers it has memory, with those that it runs.
    pub max_workers: u32,
    /// Some ports on which more nodes could listen.
    pub ports: Vec<u16>,
    /// The nodes of which it has a directory.
    pub directories: BTreeSet<NodeId>,
    /// The size of each worker that it runs, which tells that of a silent peer.
    pub stored_bytes: BTreeMap<WorkerId, u64>,
    /// The workers whose files it has been [told to copy](Instructions::seed).
    pub seeds: BTreeMap<WorkerId, SeedProgress>,
    /// The [command](Intent::command) for which it copies them.
    pub command: Option<u64>,
}

/// The answer to an [`Attendance`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Instructions {
    /// Given unless the supervisor has them. They always name their system.
    pub seats: Option<Seats>,
    /// Some node may soon need another machine.
    pub wants_room: bool,
    /// The workers that are about to move to this machine, and whose files it is to copy.
    pub seed: BTreeSet<WorkerId>,
    /// The [command](Intent::command) that asks for this. Another begins afresh, since the operator
    /// may have removed the cause of a failure.
    pub command: Option<u64>,
    /// As in [`Findings`]. A supervisor heeds no other council.
    pub is_established: bool,
}

/// What the leader has found. A new leader begins with nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The silent machines that have workers or members, and for how long each has been so.
    pub silent: BTreeMap<u32, Duration>,
    /// Each reason why healing needs an operator, as a sentence.
    pub alerts: Vec<String>,
    /// What a running `resize` has yet to do. `None` if there is none.
    pub moves: Option<Vec<(PlannedMove, Option<SeedProgress>)>>,
    /// Most of the workers have registered. So this is not a council that was founded again in the
    /// place of one whose data they have.
    pub is_established: bool,
}

/// What a `resize` is about to do. The leader remembers it only for as long as it is repeated, so
/// copying stops soon after the command does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    /// A random number that tells one command from another.
    pub command: u64,
    /// Those that have yet to be made.
    pub moves: Vec<PlannedMove>,
}

/// A move that a `resize` has yet to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMove {
    /// A worker, or a member of the council.
    pub node: NodeId,
    /// Its new machine.
    pub to: u32,
    /// It is the next of its cluster, so that machine is to copy its files.
    pub is_next: bool,
}

/// The answer to an [`Intent`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prospects {
    /// The leader's.
    pub seats: Seats,
    /// The machines whose supervisors attend.
    pub attending: BTreeSet<u32>,
    /// Of those that have been measured since the command began.
    pub rooms: BTreeMap<u32, Room>,
    /// What is kept by each machine that has looked at its directories under these seats.
    pub kept: BTreeMap<u32, Vec<KeptDirectory>>,
}

/// How far a machine has come with copying the files of a worker that is to move there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedProgress {
    /// Of the files that the worker has now.
    pub copied_bytes: u64,
    /// The size of all those files.
    pub total_bytes: u64,
    /// So little is new that the worker would catch up there in seconds.
    pub is_ready: bool,
    /// Why the machine has given up.
    pub failure: Option<String>,
}
