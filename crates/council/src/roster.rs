//! The roster: the machines of a system that has been resized.
//!
//! A topology numbers the nodes by the order and the shares of its machines, so it cannot say where
//! they are once those have changed. From the first change on, the council has the list instead. It
//! is part of the [`Seats`](crate::Seats), so nobody hears of a seat on a machine that they do not
//! know.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use understudy_placement::NodeId;

/// Every machine that the system has ever had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Counts its changes, each of which is a compare-and-swap on this.
    pub revision: u64,
    /// Seats name a machine by its place here, so one that has left keeps its entry.
    pub machines: Vec<RosterEntry>,
    /// A resize has begun, and none has been finished since.
    pub is_resizing: bool,
}

/// One machine. All but the last two fields are as in a topology.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// Its name, by which clients reach it.
    pub host: String,
    /// Where other nodes reach it, if not at `host`.
    pub node_host: Option<String>,
    /// Machines with the same name here may fail together.
    pub rack: Option<String>,
    /// Holds a directory for each of its nodes.
    pub directory: PathBuf,
    /// The first of its ports for nodes, for SQL and for consoles.
    pub ports: [u16; 3],
    /// How many members, gateways and workers it is to have.
    pub share: [u32; 3],
    /// The nodes whose home it is, with their ports. A gateway is always at home, so this is also
    /// how gateways are added and removed. They are in the order of their ports for SQL.
    pub homes: Vec<(NodeId, u16)>,
    /// Whether it is still one of the system's.
    pub standing: Standing,
}

/// How far a machine's removal has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It has joined, and no resize has left it out since.
    #[default]
    Joined,
    /// It is being emptied.
    Leaving,
    /// All its nodes are whole elsewhere.
    Left,
}

impl Roster {
    /// Ends a resize, once every node is whole where it belongs.
    #[must_use]
    pub fn finished(mut self) -> Roster {
        let leaving = self.machines.iter_mut().filter(|it| it.standing == Standing::Leaving);
        leaving.for_each(|machine| machine.standing = Standing::Left);
        Roster { is_resizing: false, ..self }
    }

    /// The place of the machine with this host.
    pub fn place_of(&self, host: &str) -> Option<usize> {
        self.machines.iter().position(|machine| machine.host == host)
    }
}
