//! Identifiers and counters. Each has a type of its own, so that one cannot be passed for another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! numbered {
    ($($(#[$doc:meta])* $name:ident($number:ty) = $prefix:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, concat!($prefix, "{}"), self.0)
            }
        }
    )*};
}

numbered! {
    /// A node that stores rows and runs the parts of queries that read them.
    WorkerId(u32) = "worker-";
    /// A node that accepts SQL connections, plans queries and coordinates transactions.
    GatewayId(u32) = "gateway-";
    /// A member of the council, the Raft group that holds the map and the catalog.
    CouncilId(u32) = "council-";
    /// A small group of workers that hold one another's fallback copies.
    ClusterId(u32) = "cluster-";
    /// The rows that share a primary worker and a fallback worker.
    SliceId(u32) = "slice-";
    /// Identifies one run of a node's process. The council numbers the runs from 1, so zero stands
    /// for a node that has never started.
    Incarnation(u64) = "";
    /// Counts the changes to one slice's [`Roles`](crate::Roles). Like a term in Raft, it lets a
    /// copy refuse messages from a primary that has been replaced.
    Epoch(u64) = "";
    /// Counts the changes to the whole [`Map`](crate::Map).
    MapVersion(u64) = "";
    /// A logical time, issued by the council, that orders commits and snapshots. It is unrelated to
    /// any clock.
    Timestamp(u64) = "";
    /// Orders the statements of one transaction. A statement sees the changes of earlier ones only.
    Statement(u32) = "";
}

/// Any process that takes part in the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    Council(CouncilId),
    Gateway(GatewayId),
    Worker(WorkerId),
    /// A command such as `status`, which calls nodes and is never called.
    Operator,
}

impl From<CouncilId> for NodeId {
    fn from(id: CouncilId) -> Self {
        NodeId::Council(id)
    }
}

impl From<GatewayId> for NodeId {
    fn from(id: GatewayId) -> Self {
        NodeId::Gateway(id)
    }
}

impl From<WorkerId> for NodeId {
    fn from(id: WorkerId) -> Self {
        NodeId::Worker(id)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            NodeId::Council(id) => id.fmt(formatter),
            NodeId::Gateway(id) => id.fmt(formatter),
            NodeId::Worker(id) => id.fmt(formatter),
            NodeId::Operator => formatter.write_str("operator"),
        }
    }
}

/// Text that could not be parsed as a [`NodeId`].
#[derive(Debug, thiserror::Error)]
#[error("\"{0}\" is not a node's name, such as worker-3, gateway-0 or council-1")]
pub struct NodeNameError(String);

impl FromStr for NodeId {
    type Err = NodeNameError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name.split_once('-').map(|(role, number)| (role, number.parse())) {
            Some(("council", Ok(number))) => Ok(CouncilId(number).into()),
            Some(("gateway", Ok(number))) => Ok(GatewayId(number).into()),
            Some(("worker", Ok(number))) => Ok(WorkerId(number).into()),
            _ => Err(NodeNameError(name.to_owned())),
        }
    }
}

/// Names a transaction, and the gateway process that coordinates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub gateway: GatewayId,
    pub incarnation: Incarnation,
    pub sequence: u64,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.gateway.0, self.incarnation, self.sequence)
    }
}

/// How a transaction ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Timestamp),
    Aborted,
}
