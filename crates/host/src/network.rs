//! Calls between nodes: a request of bytes, and a reply.
//!
//! The calls from one node to one service of another reach its handler in the order in which they
//! were made, except that a broken connection loses some. A call has no deadline of its own, so one
//! to a paused or cut-off node waits until its caller gives up. A call that failed or was dropped
//! may still have run, or run later.

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use understudy_placement::NodeId;

use crate::{Host, codec};

/// What a call is for. A node has one handler for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Liveness: heartbeats between peers, and probes. To an empty request a worker replies with
    /// its incarnation.
    Ping,
    /// Between council members.
    Raft,
    /// From everyone else to the council.
    Council,
    /// A slice's log, from its acting primary to its standby or third worker.
    Replication,
    /// Segment files and catch-up.
    Transfer,
    /// Locks, writes and commits, from coordinators to workers.
    Transaction,
    /// Reads of a few rows by key.
    Lookup,
    /// Batches of rows to be written.
    Bulk,
    /// Questions to a gateway about the transactions that it coordinates.
    Coordinator,
    /// Query plans and their results.
    Query,
    /// Status, checks and metrics.
    Admin,
    /// To a worker, files to load. To a gateway, the progress of a `COPY`.
    Files,
    /// The culprits of a worker's recent crashes. See [`Retry`](crate::Retry).
    Crashes,
    /// To a worker, a file of a backup to write or to restore.
    Backup,
    /// To a worker, a step of `VACUUM FULL`.
    Erasure,
    /// Clients' cancel requests, from the gateway that they reached to their sessions'.
    Cancel,
    /// Slots for costly queries, from the gateway that keeps them.
    Admission,
    /// A ping of all the nodes of one process. The network answers it itself.
    RollCall,
    /// To a worker, the usual machine's spare time. It replies with a [`crate::SpeedReport`].
    Speed,
}

/// The services that share a connection, and a thread at each end of it. A heartbeat thus never
/// queues behind a commit, nor a commit behind a segment, and one process opens no more than five
/// connections to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Channel {
    Heartbeats,
    /// Its calls wait long by design, and are sent again if they wait longer.
    Council,
    Commits,
    Queries,
    /// Its messages are megabytes long.
    Bulk,
}

impl Channel {
    pub(crate) const ALL: [Channel; 5] = {
        use Channel::*;
        [Heartbeats, Council, Commits, Queries, Bulk]
    };

    /// Whether a small write waits for its calls. Those are sent again if the connection breaks.
    pub(crate) fn is_urgent(self) -> bool {
        matches!(self, Channel::Heartbeats | Channel::Council | Channel::Commits)
    }
}

impl Service {
    pub(crate) fn channel_to(self, node: NodeId) -> Channel {
        match self {
            Service::Ping | Service::RollCall => Channel::Heartbeats,
            Service::Council => Channel::Council,
            // Every worker calls a gateway, and none with anything urgent.
            Service::Coordinator if matches!(node, NodeId::Gateway(_)) => Channel::Queries,
            Service::Raft | Service::Replication | Service::Transaction | Service::Coordinator => {
                Channel::Commits
            }
            Service::Query
            | Service::Lookup
            | Service::Admission
            | Service::Admin
            | Service::Crashes
            | Service::Speed
            | Service::Cancel => Channel::Queries,
            Service::Bulk
            | Service::Transfer
            | Service::Files
            | Service::Backup
            | Service::Erasure => Channel::Bulk,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkError {
    /// Nothing listens at the node's address, or a firewall says so. It takes the word of other
    /// nodes to tell which.
    #[error("{0} refused the connection")]
    Refused(NodeId),
    #[error("the connection to {0} broke")]
    Broken(NodeId),
    /// The node is alive, but has not started this service yet.
    #[error("{0} is still starting")]
    Starting(NodeId),
    #[error("too many calls to {0} are waiting")]
    Congested(NodeId),
    #[error("a message to or from {0} could not be understood")]
    Garbled(NodeId),
    /// The request or its reply fits in no frame, so it is of no use to send it again.
    #[error("a message to or from {0} is larger than 1 GiB")]
    TooLarge(NodeId),
}

/// Is called in order of arrival, on the connection's task, and so must not block. The future that
/// it returns runs to its end even if the caller goes away. `None` means that the request was
/// garbled.
pub type Handler = Arc<dyn Fn(NodeId, Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

/// Tells whether two nodes share a machine, and so a network interface and a power supply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(pub u64);

/// Tells whether two nodes share a process. It is drawn at random as the process starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

/// A random number that a council draws when it is founded. Unlike the topology's name, it tells a
/// system from one that was made again in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SystemId(pub u64);

impl std::fmt::Display for SystemId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl Channel {
    /// Whether a node must not take these calls from that caller. Questions for the council are let
    /// through, since it compares identities itself and can tell the caller what is wrong.
    pub(crate) fn is_foreign(self, caller: Option<SystemId>, callee: Option<SystemId>) -> bool {
        self != Channel::Council && caller.zip(callee).is_some_and(|(theirs, ours)| theirs != ours)
    }
}

/// A node's answer to a ping, which may have come with those of its neighbours.
pub struct Pong {
    pub reply: Bytes,
    /// How long ago it came.
    pub age: Duration,
    /// How many nodes answered the one ping.
    pub nodes: u32,
}

impl Pong {
    pub(crate) fn of_ping(
        call: BoxFuture<'static, Result<Bytes, NetworkError>>,
    ) -> BoxFuture<'static, Result<Pong, NetworkError>> {
        Box::pin(async { Ok(Pong { reply: call.await?, age: Duration::ZERO, nodes: 1 }) })
    }
}

pub trait Network: Send + Sync {
    /// Queues the request before returning: it is sent whether or not the reply is awaited.
    fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>>;

    /// Runs `calls`, whose requests may then leave together. It must not wait for anything. Their
    /// replies may wait some milliseconds for each other, so the caller should need them all.
    fn gather(&self, calls: &mut dyn FnMut()) {
        self.gather_unhurried(Duration::ZERO, calls);
    }

    /// The same, but each request and then its reply may wait up to `patience`, to share a packet
    /// with any other message. They keep their order.
    fn gather_unhurried(&self, _patience: Duration, calls: &mut dyn FnMut()) {
        calls();
    }

    fn serve(&self, service: Service, handler: Handler);

    /// An empty call of [`Service::Ping`]. If `node` shares its process, the answer may be one that
    /// the whole process has given up to `max_age` ago.
    fn ping(
        &self,
        node: NodeId,
        _max_age: Duration,
    ) -> BoxFuture<'static, Result<Pong, NetworkError>> {
        Pong::of_ping(self.call(node, Service::Ping, Bytes::new()))
    }

    /// From now on this node greets others as part of `system`, and refuses those that greet it as
    /// part of another. Only the first call counts.
    fn join(&self, system: SystemId);

    /// Whether `node` has a connection open to this one, on a channel that is read promptly. The
    /// death of its process would have closed that, but the loss of its machine would not.
    fn is_called_by(&self, node: NodeId) -> bool;

    /// Rises with every reply that `node` gives to any of this node's calls.
    fn replies_from(&self, node: NodeId) -> u64;

    /// The same for all the nodes of its process, none of which can be paused without the others.
    fn replies_from_process_of(&self, node: NodeId) -> u64 {
        self.replies_from(node)
    }

    /// How many nodes of this one's kind the system has. They all may have the same question for
    /// one node. A command counts as one of a kind that every machine has.
    fn askers(&self) -> usize;

    /// What that is for a worker.
    fn workers(&self) -> usize {
        self.nodes().iter().filter(|it| matches!(it, NodeId::Worker(_))).count()
    }

    /// How long the work that nobody waits for may be put off, so as to share a packet or a sync.
    /// It is zero in a small system.
    fn leisure(&self) -> Duration {
        Duration::ZERO
    }

    /// About how many processes the askers are in.
    fn asking_processes(&self) -> usize {
        self.askers()
    }

    /// The system's council members, gateways and workers, in order.
    fn nodes(&self) -> Vec<NodeId>;

    /// The machine on which `node` runs.
    fn machine_of(&self, node: NodeId) -> MachineId;

    /// The process in which `node` was when a connection was last opened to that. It may have left.
    fn process_of(&self, _node: NodeId) -> Option<ProcessId> {
        None
    }
}

impl Host {
    /// [`Network::call`] with typed messages.
    pub fn call<Request: Serialize, Reply: DeserializeOwned>(
        &self,
        to: NodeId,
        service: Service,
        request: &Request,
    ) -> impl Future<Output = Result<Reply, NetworkError>> + Send + use<Request, Reply> {
        let reply = self.network.call(to, service, codec::encode(request));
        async move { codec::decode(&reply.await?).map_err(|_| NetworkError::Garbled(to)) }
    }

    /// [`Network::serve`] with typed messages.
    pub fn serve<Request: DeserializeOwned, Reply: Serialize, Replying>(
        &self,
        service: Service,
        handler: impl Fn(NodeId, Request) -> Replying + Send + Sync + 'static,
    ) where
        Replying: Future<Output = Reply> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |from, request| {
            let replying = codec::decode(&request).ok().map(|request| handler(from, request));
            Box::pin(async move { Some(codec::encode(&replying?.await)) })
        });
        self.network.serve(service, handler);
    }
}
