//! Many hosts in one thread, with every delay and fault drawn from one seed.
//!
//! The tasks of all nodes share a tokio runtime whose clock is paused, so time passes only when
//! every task is waiting, and a minute of a quiet system takes milliseconds. The same seed gives
//! the same run.

mod disk;
mod left_behind;
mod network;
mod process;
mod tcp;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{mpsc, watch};
use understudy_placement::NodeId;

pub use disk::{DiskFaults, DiskImage, SimulatedDisk};
pub use left_behind::LeftBehind;
pub use process::{Scheduling, current_node};

use crate::leisure::leisure_among;
use crate::{Bug, Host, MachineId, Service};
use network::SimulatedNetwork;
use process::{Panics, Process};

/// Runs `scenario` to its end in a new world. A panic in any task fails the run.
pub fn run<Scenario: Future>(
    seed: u64,
    scenario: impl FnOnce(World) -> Scenario,
) -> Scenario::Output {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder
        .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    let runtime = builder
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O always builds");
    let (panics, mut panicked) = mpsc::channel(1);
    // Outside the runtime, the world's epoch would come from the real clock.
    let _context = runtime.enter();
    let world = World::new(seed, panics);
    let output = runtime.block_on(async {
        tokio::select! {
            biased;
            Some(panic) = panicked.recv() => Err(panic),
            output = AssertUnwindSafe(scenario(world.clone())).catch_unwind() => output,
        }
    });
    // Handlers hold their hosts and hosts hold the world, so a world whose nodes live is never
    // freed.
    world.running().into_iter().for_each(|node| world.kill(node));
    let left_behind = std::mem::take(&mut world.state.lock().left_behind);
    left_behind.iter().for_each(|process| process.kill());
    output.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The machines and the wires between them. Clones share everything.
#[derive(Clone)]
pub struct World {
    epoch: tokio::time::Instant,
    state: Arc<Mutex<State>>,
    dice: Dice,
    panics: Panics,
    /// The pairs for which what the first sends does not reach the second.
    cuts: watch::Sender<BTreeSet<(NodeId, NodeId)>>,
}

struct State {
    disks: BTreeMap<NodeId, SimulatedDisk>,
    processes: BTreeMap<NodeId, Arc<Process>>,
    left_behind: Vec<Arc<Process>>,
    old_address: Option<left_behind::OldAddress>,
    latency_ms: RangeInclusive<u64>,
    loss_percent: u64,
    reply_bytes_per_second: Option<u64>,
    /// A node that is not here is on machine 0.
    machines: BTreeMap<NodeId, MachineId>,
    packet_loss: BTreeMap<MachineId, PacketLoss>,
    distances: BTreeMap<MachineId, Duration>,
    /// By caller and callee.
    firewalls: BTreeMap<(NodeId, NodeId), Firewall>,
    filter: Option<CallFilter>,
    scheduling: Scheduling,
    supposed_workers: usize,
    leisure: Duration,
    unhurried_calls: u64,
    held_until: BTreeMap<(NodeId, Service), tokio::time::Instant>,
    planted: Option<Bug>,
    eavesdropper: Option<Eavesdropper>,
}

/// The share of packets that one machine loses on their way to and from other machines.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketLoss {
    /// Of those that it sends.
    pub outgoing_percent: u64,
    /// Of those that are sent to it.
    pub incoming_percent: u64,
}

/// What becomes of one node's calls to another. Calls the other way still get their replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Firewall {
    Drops,
    Refuses,
}

type CallFilter = Box<dyn Fn(NodeId, NodeId, Service, &Bytes) -> bool + Send>;
type Eavesdropper = Box<dyn FnMut(Service, &Bytes) + Send>;

#[derive(Clone)]
struct Dice(Arc<Mutex<ChaCha8Rng>>);

impl Dice {
    fn roll(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    fn delay(&self, milliseconds: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.roll(milliseconds))
    }
}

impl World {
    fn new(seed: u64, panics: Panics) -> World {
        let state = State {
            disks: BTreeMap::new(),
            processes: BTreeMap::new(),
            left_behind: Vec::new(),
            old_address: None,
            latency_ms: 0..=2,
            loss_percent: 0,
            reply_bytes_per_second: None,
            machines: BTreeMap::new(),
            packet_loss: BTreeMap::new(),
            distances: BTreeMap::new(),
            firewalls: BTreeMap::new(),
            filter: None,
            scheduling: Scheduling::default(),
            supposed_workers: 0,
            leisure: Duration::ZERO,
            unhurried_calls: 0,
            held_until: BTreeMap::new(),
            planted: None,
            eavesdropper: None,
        };
        let dice = Dice(Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))));
        World {
            state: Arc::new(Mutex::new(state)),
            dice,
            panics,
            cuts: watch::Sender::default(),
            epoch: tokio::time::Instant::now(),
        }
    }

    /// Starts a process for `node` on whatever its disk holds, killing any that was running. Start
    /// the node's code inside [`Host::spawn`], so that it dies and pauses with the process.
    pub fn boot(&self, node: impl Into<NodeId>) -> Host {
        let node = node.into();
        self.kill(node);
        let scheduling = self.state.lock().scheduling.clone();
        let process =
            Process::new(node, self.panics.clone(), scheduling, self.dice.clone(), self.epoch);
        let disk = self.disk(node).mount(process.clone());
        let network = SimulatedNetwork::new(self.clone(), node, process.clone());
        let mut host =
            Host::new(node, disk, network, Arc::new(process.clone()), self.roll(0..=u64::MAX));
        let mut state = self.state.lock();
        host.planted = state.planted;
        state.processes.insert(node, process);
        host
    }

    /// Ends the process. What it wrote without syncing is still in the page cache, and still not
    /// durable.
    pub fn kill(&self, node: impl Into<NodeId>) {
        self.process(node.into()).inspect(|process| process.kill());
    }

    /// Ends the process, and loses or tears some of what it had not synced.
    pub fn cut_power(&self, node: impl Into<NodeId>) {
        let node = node.into();
        self.kill(node);
        self.disk(node).lose_unsynced();
    }

    pub fn pause(&self, node: impl Into<NodeId>) {
        self.process(node.into()).inspect(|process| process.pause());
    }

    /// Like a pause, but the heartbeats go on, as when one long step holds the main thread.
    pub fn hold(&self, node: impl Into<NodeId>) {
        self.process(node.into()).inspect(|process| process.hold());
    }

    pub fn resume(&self, node: impl Into<NodeId>) {
        self.process(node.into()).inspect(|process| process.resume());
    }

    /// Puts the running process's time of day this far ahead of the true time.
    pub fn set_clock_error(&self, node: impl Into<NodeId>, seconds: i64) {
        self.set_clock_error_in_micros(node, seconds * 1_000_000);
    }

    pub fn set_clock_error_in_micros(&self, node: impl Into<NodeId>, micros: i64) {
        self.process(node.into()).inspect(|process| process.set_clock_error(micros));
    }

    /// False once the node has been killed or has halted itself.
    pub fn is_running(&self, node: impl Into<NodeId>) -> bool {
        self.process(node.into()).is_some()
    }

    /// Whether the node would take a call to the service now.
    pub fn is_serving(&self, node: impl Into<NodeId>, service: Service) -> bool {
        self.process(node.into()).is_some_and(|it| !it.is_paused() && it.handler(service).is_some())
    }

    pub fn longest_latency_ms(&self) -> u64 {
        *self.state.lock().latency_ms.end()
    }

    pub fn loss_percent(&self) -> u64 {
        self.state.lock().loss_percent
    }

    /// Whether a call from the one's present process cannot reach the other's.
    pub fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.cuts.borrow().contains(&(from, to)) || self.has_old_address(from, to)
    }

    pub fn running(&self) -> Vec<NodeId> {
        let state = self.state.lock();
        state
            .processes
            .iter()
            .filter(|(_, process)| process.is_alive())
            .map(|(node, _)| *node)
            .collect()
    }

    /// Stops what `from` sends from reaching `to`.
    pub fn cut_one_way(&self, from: impl Into<NodeId>, to: impl Into<NodeId>) {
        self.cuts.send_modify(|cuts| _ = cuts.insert((from.into(), to.into())));
    }

    pub fn cut(&self, one: impl Into<NodeId>, other: impl Into<NodeId>) {
        let (one, other) = (one.into(), other.into());
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Cuts `node` off from every other that has ever been booted.
    pub fn isolate(&self, node: impl Into<NodeId>) {
        let node = node.into();
        let others: Vec<_> =
            self.state.lock().processes.keys().copied().filter(|other| *other != node).collect();
        others.into_iter().for_each(|other| self.cut(node, other));
    }

    pub fn block_calls(&self, from: impl Into<NodeId>, to: impl Into<NodeId>, how: Firewall) {
        self.state.lock().firewalls.insert((from.into(), to.into()), how);
    }

    /// Breaks every call but those that `passes` accepts, given its caller, callee and contents.
    pub fn filter_calls(
        &self,
        passes: impl Fn(NodeId, NodeId, Service, &Bytes) -> bool + Send + 'static,
    ) {
        self.state.lock().filter = Some(Box::new(passes));
    }

    /// No call to one service of the node arrives for so long. None is lost.
    pub fn hold_calls(&self, to: impl Into<NodeId>, service: Service, time: std::time::Duration) {
        let until = tokio::time::Instant::now() + time;
        self.state.lock().held_until.insert((to.into(), service), until);
    }

    pub fn heal(&self) {
        self.state.lock().filter = None;
        self.state.lock().firewalls.clear();
        self.cuts.send_modify(BTreeSet::clear);
    }

    pub fn set_latency_ms(&self, one_way: RangeInclusive<u64>) {
        self.state.lock().latency_ms = one_way;
    }

    /// Makes each reply take time by its size, as on a slow link.
    pub fn set_reply_rate(&self, bytes_per_second: u64) {
        self.state.lock().reply_bytes_per_second = Some(bytes_per_second);
    }

    /// Loses this share of requests and of replies, as connections that keep breaking would.
    pub fn set_loss_percent(&self, percent: u64) {
        self.state.lock().loss_percent = percent;
    }

    /// Puts `node` on a machine. Until then all nodes share one.
    pub fn place(&self, node: impl Into<NodeId>, machine: MachineId) {
        self.state.lock().machines.insert(node.into(), machine);
    }

    /// The machine on which `node` has been placed.
    pub fn machine_of(&self, node: impl Into<NodeId>) -> MachineId {
        self.state.lock().machines.get(&node.into()).copied().unwrap_or_default()
    }

    /// Makes a machine lose packets, which its connections to other machines feel as TCP would.
    pub fn set_packet_loss(&self, machine: MachineId, loss: PacketLoss) {
        self.state.lock().packet_loss.insert(machine, loss);
    }

    /// Delays every message between `machine` and another. If both are distant, the longer delay
    /// counts.
    pub fn set_distance_ms(&self, machine: MachineId, one_way: u64) {
        self.state.lock().distances.insert(machine, Duration::from_millis(one_way));
    }

    /// Has each worker keep to the share of health traffic that it would have among so many, and
    /// gives every node the leisure of such a system.
    pub fn suppose_workers(&self, count: usize) {
        self.state.lock().supposed_workers = count;
        self.set_leisure(leisure_among(count));
    }

    /// See [`Network::leisure`](crate::Network::leisure).
    pub fn set_leisure(&self, leisure: Duration) {
        self.state.lock().leisure = leisure;
    }

    /// How many calls so far have been [unhurried](crate::Network::gather_unhurried).
    pub fn unhurried_calls(&self) -> u64 {
        self.state.lock().unhurried_calls
    }

    /// For every node booted from now on.
    pub fn set_scheduling(&self, scheduling: Scheduling) {
        self.state.lock().scheduling = scheduling;
    }

    pub fn disk(&self, node: impl Into<NodeId>) -> SimulatedDisk {
        self.state
            .lock()
            .disks
            .entry(node.into())
            .or_insert_with(|| SimulatedDisk::new(self.dice.clone()))
            .clone()
    }

    /// Plants `bug` in every node booted from now on.
    pub fn plant(&self, bug: Bug) {
        self.state.lock().planted = Some(bug);
    }

    /// Shows `listen` every request and reply from now on.
    pub fn eavesdrop(&self, listen: impl FnMut(Service, &Bytes) + Send + 'static) {
        self.state.lock().eavesdropper = Some(Box::new(listen));
    }

    pub fn roll(&self, range: RangeInclusive<u64>) -> u64 {
        self.dice.roll(range)
    }

    fn overhear(&self, service: Service, message: &Bytes) {
        self.state.lock().eavesdropper.iter_mut().for_each(|listen| listen(service, message));
    }

    fn process(&self, node: NodeId) -> Option<Arc<Process>> {
        self.state.lock().processes.get(&node).filter(|process| process.is_alive()).cloned()
    }

    fn loses_message(&self) -> bool {
        let percent = self.state.lock().loss_percent;
        percent > 0 && self.roll(1..=100) <= percent
    }

    /// `None` if no packet between the two is lost.
    fn packet_loss(&self, from: NodeId, to: NodeId) -> Option<tcp::Loss> {
        let (from, to) = (self.machine_of(from), self.machine_of(to));
        let state = self.state.lock();
        let [sender, receiver] =
            [from, to].map(|it| state.packet_loss.get(&it).copied().unwrap_or_default());
        let forward_percent = sender.outgoing_percent.max(receiver.incoming_percent);
        let backward_percent = receiver.outgoing_percent.max(sender.incoming_percent);
        (from != to && forward_percent + backward_percent > 0)
            .then_some(tcp::Loss { forward_percent, backward_percent })
    }

    fn latency(&self, from: NodeId, to: NodeId) -> Duration {
        let (from, to) = (self.machine_of(from), self.machine_of(to));
        let state = self.state.lock();
        let distance = state.distances.get(&from).max(state.distances.get(&to));
        let distance = distance.filter(|_| from != to).copied().unwrap_or_default();
        distance + self.dice.delay(state.latency_ms.clone())
    }
}
