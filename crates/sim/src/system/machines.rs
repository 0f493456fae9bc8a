//! The machines of a run that heals, and their supervisors.
//!
//! These are more careless than real ones. A process whose node has been moved runs on until the
//! round ends, and no address keeps it out. A node starts with the seats under which it was seated,
//! however much has changed since. The supervisors share the operator's line to the council, so
//! each is taken to be cut off from any member that one of its machine's nodes is cut off from.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use understudy_council::{Attendance, Fleet, MemberAddress, Room, Seating, Seats};
use understudy_host::simulated::LeftBehind;
use understudy_host::{MachineId, Service};
use understudy_placement::{NodeId, Site};
use understudy_worker::FormerDirectory;

use crate::observer;
use crate::plan::Plan;
use crate::system::{System, run_on};

const IDLE_PAUSE: Duration = Duration::from_millis(100);

pub struct Machines {
    pub fleet: Arc<Fleet>,
    pub worker_sites: watch::Sender<Vec<Site>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest that any supervisor has heard of.
    seats: Arc<Seats>,
    seated_under: BTreeMap<NodeId, Arc<Seats>>,
    /// What the latest process of each member knows.
    known_to: BTreeMap<NodeId, watch::Receiver<Arc<Seats>>>,
    /// The addresses that each member's topology has for them all.
    lists: BTreeMap<NodeId, Vec<MemberAddress>>,
    /// The machines whose supervisors do not attend.
    away: BTreeSet<u32>,
    /// By machine and node.
    former: BTreeMap<(u32, NodeId), LeftBehind>,
    /// The directories that have been filled ahead of a move, likewise.
    seeded: BTreeMap<(u32, NodeId), LeftBehind>,
    /// Those whose directories count as deleted.
    given_up: Vec<LeftBehind>,
}

impl Machines {
    pub fn new(plan: &Plan) -> Machines {
        let worker_sites = watch::Sender::new(plan.worker_settings().fallback.sites);
        Machines { fleet: Arc::new(plan.fleet()), worker_sites, state: Mutex::default() }
    }

    pub fn seats(&self) -> Arc<Seats> {
        self.state.lock().seats.clone()
    }

    pub fn seating_of(&self, member: NodeId) -> Seating {
        let seats = self.state.lock().seated_under.get(&member).cloned().unwrap_or_default();
        let (seats, known) = watch::channel(seats);
        self.state.lock().known_to.insert(member, known);
        Seating {
            seats,
            fleet: watch::Sender::new(self.fleet.clone()),
            members: watch::Sender::new(self.list_of(member)),
        }
    }

    /// It is empty unless one has been given.
    pub fn list_of(&self, member: NodeId) -> Vec<MemberAddress> {
        self.state.lock().lists.get(&member).cloned().unwrap_or_default()
    }

    /// The member will start with these addresses.
    pub fn give_list(&self, member: NodeId, list: &[MemberAddress]) {
        self.state.lock().lists.insert(member, list.to_vec());
    }

    /// The member will start under these seats.
    pub fn give_seats(&self, member: NodeId, seats: Seats) {
        self.state.lock().seated_under.insert(member, Arc::new(seats));
    }

    pub fn machine_of(&self, node: NodeId) -> u32 {
        self.seats().machine(node, self.fleet.homes[&node])
    }

    pub fn nodes_on(&self, machine: u32) -> Vec<NodeId> {
        self.fleet.homes.keys().copied().filter(|&it| self.machine_of(it) == machine).collect()
    }

    pub fn keep_seeded(&self, machine: u32, node: NodeId, directory: LeftBehind) {
        self.state.lock().seeded.insert((machine, node), directory);
    }

    pub fn take_away(&self, machine: u32) {
        self.state.lock().away.insert(machine);
    }

    /// Its supervisor attends again, and the processes that were left on it wake up.
    pub fn bring_back(&self, machine: u32) {
        let mut state = self.state.lock();
        state.away.remove(&machine);
        state.former.iter().filter(|(key, _)| key.0 == machine).for_each(|(_, it)| it.resume());
    }

    pub fn end_former_processes(&self) {
        let state = self.state.lock();
        state.former.values().chain(&state.given_up).for_each(LeftBehind::kill);
    }

    pub fn has_former_directories(&self, machine: u32) -> bool {
        self.state.lock().former.keys().any(|key| key.0 == machine)
    }

    fn is_away(&self, machine: u32) -> bool {
        self.state.lock().away.contains(&machine)
    }

    /// Deletes those of the machine's directories that are given up and `may_go`, and describes it.
    fn tidy(&self, machine: u32, may_go: impl Fn(NodeId) -> bool) -> Room {
        let State { seats, former, given_up, .. } = &mut *self.state.lock();
        let is_given_up = |&(on, node): &_, _: &mut _| {
            on == machine && seats.has_given_up(node, on) && may_go(node)
        };
        given_up.extend(former.extract_if(.., is_given_up).map(|(_, left)| left));
        Room {
            free_bytes: u64::MAX,
            max_workers: u32::MAX,
            ports: (0..16).collect(),
            directories: former.keys().filter(|it| it.0 == machine).map(|it| it.1).collect(),
            ..Room::default()
        }
    }
}

impl System {
    /// Runs every machine's supervisor, for ever.
    pub async fn supervise(self: &Arc<System>) -> Infallible {
        let machines = self.machines.fleet.machines.iter();
        join_all(machines.map(|(&machine, (host, _))| self.supervise_one(machine, host))).await;
        std::future::pending().await
    }

    async fn supervise_one(self: &Arc<System>, machine: u32, host: &str) {
        let mut known = None;
        loop {
            sleep(IDLE_PAUSE).await;
            if self.machines.is_away(machine) || self.seats_in_reach_of(machine).is_empty() {
                continue;
            }
            let redundant = self.redundant_directories(machine).await;
            let may_go = |node| !matches!(node, NodeId::Worker(_)) || redundant.contains(&node);
            let room = Some(self.machines.tidy(machine, may_go));
            let attendance = Attendance { host: host.into(), known, room, kept: Vec::new() };
            let Ok(answer) = self.operator.attend(attendance).await else {
                self.ask_members(machine);
                continue;
            };
            if let Some(seats) = answer.seats {
                known = Some(seats.version);
                self.follow(Arc::new(seats));
            }
        }
    }

    /// A real supervisor does so while there is no majority, which may need a member to be moved.
    /// It acts only if a node has come to its own machine. All the moves are then followed.
    fn ask_members(self: &Arc<System>, machine: u32) {
        for seats in self.seats_in_reach_of(machine) {
            let before = self.machines.seats();
            let has_come = |(&node, &home): (&NodeId, &u32)| {
                seats.generation(node) != before.generation(node)
                    && seats.machine(node, home) == machine
            };
            if seats.supersedes(&before) && self.machines.fleet.homes.iter().any(has_come) {
                observer::count("healing: a supervisor hears of a move without a majority");
                self.follow(seats);
            }
        }
    }

    /// What each member knows that would answer the machine's supervisor now.
    fn seats_in_reach_of(&self, machine: u32) -> Vec<Arc<Seats>> {
        let (world, machines) = (&self.world, &self.machines);
        let mut callers = machines.nodes_on(machine);
        callers.push(NodeId::Operator);
        let answers = |&member: &NodeId| {
            let is_cut =
                |&caller: &NodeId| world.is_cut(caller, member) || world.is_cut(member, caller);
            let home = machines.machine_of(member);
            world.is_serving(member, Service::Council)
                && (home == machine || !machines.is_away(home) && !callers.iter().any(is_cut))
        };
        let known_to = machines.state.lock().known_to.clone();
        known_to.iter().filter(|it| answers(it.0)).map(|it| it.1.borrow().clone()).collect()
    }

    /// The workers that have given up directories there, which pass a real supervisor's test.
    async fn redundant_directories(&self, machine: u32) -> Vec<NodeId> {
        let (host, seats) = (&self.operator_host, self.machines.seats());
        let directory = |(&(on, node), left): (&(u32, NodeId), &LeftBehind)| {
            let NodeId::Worker(worker) = node else { return None };
            (on == machine && seats.has_given_up(node, on)).then(|| FormerDirectory {
                host: host.clone(),
                council: self.operator.clone(),
                system: seats.system,
                worker,
                disk: self.world.mount(left, host.node),
            })
        };
        let directories =
            Vec::from_iter(self.machines.state.lock().former.iter().filter_map(directory));
        let mut redundant = Vec::new();
        for directory in directories {
            let node = NodeId::from(directory.worker);
            let examining =
                async { understudy_worker::examine(directory).await?.require_redundant().await };
            redundant.extend((run_on(host, examining).await == Ok(Ok(()))).then_some(node));
        }
        redundant
    }

    fn follow(self: &Arc<System>, seats: Arc<Seats>) {
        let (machines, before) = (&self.machines, self.machines.seats());
        if !seats.supersedes(&before) {
            return;
        }
        machines.state.lock().seats = seats.clone();
        let site = |worker| Site::on_machine(machines.machine_of(worker));
        machines.worker_sites.send_replace(self.worker_nodes().into_iter().map(site).collect());
        for (&node, &home) in &machines.fleet.homes {
            if seats.generation(node) == before.generation(node) {
                continue;
            }
            let (from, to) = (before.machine(node, home), seats.machine(node, home));
            // Its former process may halt when it finds out.
            observer::excuse(node);
            let left = self.world.leave_behind(node);
            if !machines.is_away(from) {
                left.resume();
            }
            let mut state = machines.state.lock();
            state.former.insert((from, node), left);
            state.seated_under.insert(node, seats.clone());
            if let Some(former) = state.former.remove(&(to, node)) {
                observer::count("healing: a node goes back to a former directory");
                self.world.take_back(node, former);
            } else if let Some(seeded) = state.seeded.remove(&(to, node)) {
                self.world.take_back(node, seeded);
            }
            drop(state);
            self.world.place(node, MachineId(to.into()));
            self.boot(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;
    use understudy_council::Move;
    use understudy_host::simulated;

    use super::*;
    use crate::dice::Dice;
    use crate::plan::FIRST_HEALING_SEED;

    /// No supervisor runs until the member has been moved and the majority has gone.
    #[test]
    fn without_a_majority_a_move_is_heard_of_from_a_member_that_can_be_reached() {
        observer::begin();
        simulated::run(0, async |world| {
            let plan = Plan::of_seed(FIRST_HEALING_SEED, &Dice::new(&world));
            let system = System::start(world.clone(), plan, crate::clients::start);
            system.until_whole().await.unwrap();
            let members = system.council_nodes();
            let (survivor, node, spare) = (members[0], members[1], system.plan.machines);
            let from = system.machines.machine_of(node);
            world.kill(node);
            let wanted = Move { node, generation: 0, from, to: spare, port: 0 };
            assert!(system.operator.reseat(wanted).await.unwrap());
            sleep(Duration::from_secs(2)).await;
            members[2..].iter().for_each(|&member| world.kill(member));
            let is_started = async || {
                _ = timeout(Duration::from_secs(30), system.supervise()).await;
                world.is_running(node)
            };

            world.cut(survivor, NodeId::Operator);
            assert!(!is_started().await);
            world.heal();
            world.pause(survivor);
            assert!(!is_started().await);
            world.resume(survivor);
            system.machines.take_away(spare);
            assert!(!is_started().await);
            // The survivor then knows of the move only from its disk.
            world.kill(survivor);
            system.boot(survivor);
            system.machines.bring_back(spare);
            assert!(is_started().await);
            assert_eq!(system.machines.machine_of(node), spare);
        });
    }
}
