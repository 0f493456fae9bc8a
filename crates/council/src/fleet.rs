//! What the council is told about the machines, and what it says of their healing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::{NodeId, Site, WorkerId};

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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attendance {
    /// The machine's host. One that the topology no longer has is given no node.
    pub host: String,
    /// The version of the seats that the council last gave it.
    pub known: Option<u64>,
    /// Measured only while the council [wants it](Instructions::wants_room).
    pub room: Option<Room>,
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
}

/// The answer to an [`Attendance`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Instructions {
    /// Given unless the supervisor has them. They always name their system.
    pub seats: Option<Seats>,
    /// Some node may soon need another machine.
    pub wants_room: bool,
}

/// What the leader has found. A new leader begins with nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The silent machines that have workers or members, and for how long each has been so.
    pub silent: BTreeMap<u32, Duration>,
    /// Each reason why healing needs an operator, as a sentence.
    pub alerts: Vec<String>,
}
