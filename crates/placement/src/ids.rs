//! A type for every name and counter, so that one is never passed for another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! numbered {
    ($($(#[$doc:meta])* $name:ident($number:ty) = $prefix:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    WorkerId(u32) = "worker-";
    GatewayId(u32) = "gateway-";
    CouncilId(u32) = "council-";
    ClusterId(u32) = "cluster-";
    SliceId(u32) = "slice-";
    /// One run of a node's process. The council numbers them from 1; zero is a node that never started.
    Incarnation(u64) = "";
    /// Counts the changes to one slice's [`Roles`](crate::Roles).
    Epoch(u64) = "";
    /// Counts the changes to the whole [`Map`](crate::Map).
    MapVersion(u64) = "";
    /// A place in the serial order of transactions, issued by the council. Unrelated to any clock.
    Timestamp(u64) = "";
    /// Orders the statements of one transaction. A statement sees the changes of earlier ones only.
    Statement(u32) = "";
}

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
