//! A network that behaves as the real one does over TCP: each connection keeps its order, a cut
//! holds messages back until it heals or the connection gives up, and a dead process refuses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use understudy_placement::{NodeId, WorkerId};

use super::process::{Process, reporting};
use super::tcp::{self, Connection, Delivery, Direction};
use super::{Firewall, World};
use crate::{Handler, MachineId, Network, NetworkError, Service, SystemId, Tasks};

const MAX_QUEUED_CALLS: usize = 32_768;
const CUT_LIMIT: Duration = Duration::from_secs(5);

type Reply = Result<Bytes, NetworkError>;

pub struct SimulatedNetwork {
    world: World,
    node: NodeId,
    process: Arc<Process>,
    connections: Mutex<BTreeMap<(NodeId, Service), Wire>>,
    replies: Arc<Mutex<BTreeMap<NodeId, u64>>>,
    /// That of the calls which are being gathered.
    patience: Mutex<Duration>,
}

/// The way to one service of one node.
#[derive(Clone)]
struct Wire {
    calls: mpsc::Sender<Call>,
    tcp: Arc<Mutex<Connection>>,
    /// Changes with each call that leaves at once, and so takes the unhurried ones along.
    departures: watch::Sender<()>,
}

/// The wait of an unhurried call, which is lost if its process dies meanwhile.
struct Ride {
    until: Instant,
    departures: watch::Receiver<()>,
    caller: Arc<Process>,
}

struct Call {
    ride: Option<Ride>,
    arrival: Instant,
    /// Packet loss breaks the connection before the call arrives.
    is_lost: bool,
    /// The process that was listening when the call was made. Its successor never gets the call.
    listener: Option<Arc<Process>>,
    identity: Option<SystemId>,
    request: Bytes,
    caller: oneshot::Sender<Reply>,
}

impl SimulatedNetwork {
    pub fn new(world: World, node: NodeId, process: Arc<Process>) -> Arc<SimulatedNetwork> {
        let (connections, replies, patience) = Default::default();
        Arc::new(SimulatedNetwork { world, node, process, connections, replies, patience })
    }
}

impl Network for SimulatedNetwork {
    fn call(&self, to: NodeId, service: Service, request: Bytes) -> BoxFuture<'static, Reply> {
        if !self.process.is_alive() {
            return Box::pin(std::future::pending());
        }
        let (world, from) = (self.world.clone(), self.node);
        world.overhear(service, &request);
        let (caller, reply) = oneshot::channel();
        let connect = || {
            if service.channel_to(to).is_urgent() {
                self.process.callees.lock().insert(to);
            }
            let (connection, calls) = mpsc::channel(MAX_QUEUED_CALLS);
            // The wire belongs to the world: what a process sent still arrives after it has died.
            tokio::spawn(reporting(
                world.panics.clone(),
                carry(world.clone(), from, to, service, calls),
            ));
            Wire { calls: connection, tcp: Arc::default(), departures: watch::Sender::new(()) }
        };
        let Wire { calls, tcp, departures } =
            self.connections.lock().entry((to, service)).or_insert_with(connect).clone();
        let delivery = deliver(&world, &tcp, Direction::Request, from, to);
        let arrival = delivery.unwrap_or_else(|broken_at| broken_at) + world.latency(from, to);
        let patience = Some(*self.patience.lock()).filter(|it| !it.is_zero());
        world.state.lock().unhurried_calls += u64::from(patience.is_some());
        let ride = patience.map(|patience| Ride {
            until: arrival + patience,
            departures: departures.subscribe(),
            caller: self.process.clone(),
        });
        if ride.is_none() {
            departures.send_replace(());
        }
        let call = Call {
            ride,
            arrival,
            is_lost: delivery.is_err(),
            listener: world.listener(&self.process, from, to),
            identity: self.process.identity.get().copied(),
            request,
            caller,
        };
        let (queued, replies) = (calls.try_send(call).is_ok(), self.replies.clone());
        Box::pin(async move {
            if !queued {
                return Err(NetworkError::Congested(to));
            }
            let reply = reply.await.unwrap_or(Err(NetworkError::Broken(to)));
            reply.iter().for_each(|reply| world.overhear(service, reply));
            if let Some(patience) = patience {
                sleep(world.dice.delay(0..=patience.as_millis() as u64)).await;
            }
            let rate = world.state.lock().reply_bytes_per_second;
            if let (Ok(reply), Some(rate)) = (&reply, rate) {
                sleep(Duration::from_millis(reply.len() as u64 * 1000 / rate)).await;
            }
            let delivery = deliver(&world, &tcp, Direction::Reply, to, from);
            sleep_until(delivery.unwrap_or_else(|broken_at| broken_at) + world.latency(to, from))
                .await;
            let arrives = delivery.is_ok() && passes(&world, to, from, Instant::now()).await;
            *replies.lock().entry(to).or_default() += u64::from(arrives && reply.is_ok());
            if arrives { reply } else { Err(NetworkError::Broken(to)) }
        })
    }

    fn gather_unhurried(&self, patience: Duration, calls: &mut dyn FnMut()) {
        *self.patience.lock() = patience;
        calls();
        *self.patience.lock() = Duration::ZERO;
    }

    fn leisure(&self) -> Duration {
        self.world.state.lock().leisure
    }

    fn serve(&self, service: Service, handler: Handler) {
        self.process.serve(service, handler);
    }

    fn join(&self, system: SystemId) {
        _ = self.process.identity.set(system);
    }

    fn is_called_by(&self, node: NodeId) -> bool {
        let firewall = self.world.state.lock().firewalls.get(&(node, self.node)).copied();
        firewall != Some(Firewall::Refuses)
            && self
                .world
                .process(node)
                .is_some_and(|caller| caller.callees.lock().contains(&self.node))
    }

    fn replies_from(&self, node: NodeId) -> u64 {
        self.replies.lock().get(&node).copied().unwrap_or_default()
    }

    fn askers(&self) -> usize {
        let state = self.world.state.lock();
        let last_before = |end| state.processes.range(..end).next_back().map(|(node, _)| *node);
        match (self.node, last_before(NodeId::Operator), last_before(WorkerId(0).into())) {
            (NodeId::Worker(_), Some(NodeId::Worker(last)), _) => {
                state.supposed_workers.max(last.0 as usize + 1)
            }
            (NodeId::Gateway(_), _, Some(NodeId::Gateway(last))) => last.0 as usize + 1,
            _ => 1,
        }
    }

    fn workers(&self) -> usize {
        let state = self.world.state.lock();
        let workers = state.processes.keys().filter(|it| matches!(it, NodeId::Worker(_)));
        state.supposed_workers.max(workers.count())
    }

    fn nodes(&self) -> Vec<NodeId> {
        self.world
            .state
            .lock()
            .processes
            .keys()
            .copied()
            .filter(|node| *node != NodeId::Operator)
            .collect()
    }

    fn machine_of(&self, node: NodeId) -> MachineId {
        self.world.machine_of(node)
    }
}

fn deliver(
    world: &World,
    tcp: &Mutex<Connection>,
    direction: Direction,
    from: NodeId,
    to: NodeId,
) -> Delivery {
    match world.packet_loss(from, to) {
        Some(loss) => tcp.lock().send(&world.dice, direction, loss),
        None => {
            *tcp.lock() = Connection::default();
            Ok(Instant::now())
        }
    }
}

async fn passes(world: &World, from: NodeId, to: NodeId, since: Instant) -> bool {
    if !world.cuts.borrow().contains(&(from, to)) {
        return !world.loses_message();
    }
    let mut cuts = world.cuts.subscribe();
    timeout_at(since + CUT_LIMIT, cuts.wait_for(|cuts| !cuts.contains(&(from, to)))).await.is_ok()
}

async fn carry(
    world: World,
    from: NodeId,
    to: NodeId,
    service: Service,
    mut calls: mpsc::Receiver<Call>,
) {
    while let Some(Call { ride, arrival, is_lost, listener, identity, request, caller }) =
        calls.recv().await
    {
        if let Some(Ride { until, mut departures, caller }) = ride {
            _ = timeout_at(until, departures.changed()).await;
            if !caller.is_alive() {
                continue;
            }
        }
        let held_until = world.state.lock().held_until.get(&(to, service)).copied();
        sleep_until(held_until.map_or(arrival, |it| it.max(arrival))).await;
        if is_lost || !passes(&world, from, to, arrival).await {
            continue;
        }
        let verdict = world.state.lock().filter.as_ref().map(|it| it(from, to, service, &request));
        if verdict == Some(false) {
            continue;
        }
        let firewall = world.state.lock().firewalls.get(&(from, to)).copied();
        if firewall == Some(Firewall::Drops) {
            sleep_until(arrival + tcp::DATA_LIMIT).await;
            continue;
        }
        let Some(listener) = listener.filter(|_| firewall.is_none()) else {
            drop(caller.send(Err(NetworkError::Refused(to))));
            continue;
        };
        if !listener.unpaused().await
            || service.channel_to(to).is_foreign(identity, listener.identity.get().copied())
        {
            continue;
        }
        match listener.handler(service) {
            Some(handler) => {
                let replying = listener.enter(|| handler(from, request));
                let answering = Box::pin(async move {
                    drop(caller.send(replying.await.ok_or(NetworkError::Garbled(to))));
                });
                match service {
                    Service::Ping => listener.spawn_heartbeats(answering),
                    _ => listener.spawn(answering),
                };
            }
            None if listener.is_alive() => drop(caller.send(Err(NetworkError::Starting(to)))),
            None => drop(caller),
        }
    }
}
