//! Decides which nodes to move, and where. No I/O happens here.
//!
//! - The nodes of a machine that has been silent for `heal_after` move, unless a rack or many
//!   machines are silent. Those are likely to return, and moving them would swamp the rest.
//! - A worker moves only if each of its slices has a current copy that answers. A member moves only
//!   if enough of the others answer for it to recover.
//! - No node joins another of its *group*, which is its cluster or the council, on one machine. It
//!   joins one in a rack only if no machine that is up would avoid that. Among the machines that
//!   are left and have room, the one with fewest workers is taken.
//! - A worker goes back to a former directory if a slice that was last current there has lost its
//!   other copy, or if a slice of which that has a third worker's record cannot come back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use understudy_placement::{Member, NodeId, Roles, Site, SliceId};

use super::ABSENT_AFTER;
use crate::member::recovery::answers_needed;
use crate::state::State;
use crate::{Fleet, FormerSeat, KeptDirectory, Move, Room};

/// Healing stops if more machines than this are silent, or more than a quarter and more than one.
const MAX_SILENT: usize = 3;
/// How long a supervisor that attends is given to start its nodes, however short `heal_after` is.
const TIME_TO_START: Duration = Duration::from_secs(10);
/// A worker needs one part in this many more than its size, for its log and its compactions.
const HEADROOM: u64 = 4;

/// What the leader has just seen of the machines.
#[derive(Default)]
pub struct Survey {
    /// For each machine that has nodes, whether any of them answers.
    pub answers: BTreeMap<u32, bool>,
    /// For how long each that has workers or members has not.
    pub silent: BTreeMap<u32, Duration>,
    /// The nodes that have started, in the groups of those that are silent or being rebuilt.
    pub ready: BTreeSet<NodeId>,
    /// The machines whose supervisors attend.
    pub attending: BTreeMap<u32, Option<Room>>,
    /// The directories that have been given up and not deleted, each with its machine.
    pub kept: Vec<(u32, KeptDirectory)>,
}

#[derive(Debug, Default)]
pub struct Plan {
    pub moves: Vec<Move>,
    /// The nodes that need their former directories no longer.
    pub whole: Vec<NodeId>,
    pub alerts: Vec<String>,
    /// Some nodes are due to move, but too many machines are silent.
    pub is_stopped: bool,
}

pub fn plan(fleet: &Fleet, state: &State, survey: &Survey) -> Plan {
    let mut planner = Planner { fleet, state, survey, plan: Plan::default() };
    state.seats.rebuilding().for_each(|(node, _)| planner.review_rebuild(node));
    survey.kept.iter().for_each(|(machine, kept)| planner.review_kept(*machine, kept));
    let is_due = |machine: u32| {
        let attends = survey.attending.contains_key(&machine);
        let limit = fleet.heal_after.max(if attends { TIME_TO_START } else { ABSENT_AFTER });
        !fleet.heal_after.is_zero() && survey.silent.get(&machine).is_some_and(|it| *it >= limit)
    };
    let mut due = Vec::from_iter(fleet.homes.keys().copied());
    due.retain(|&node| !matches!(node, NodeId::Gateway(_)) && is_due(planner.machine_of(node)));
    match planner.reason_to_stop().filter(|_| !due.is_empty()) {
        Some(reason) => {
            planner.plan.alerts.push(format!("nothing is moved while {reason}"));
            planner.plan.is_stopped = true;
        }
        None => due.into_iter().for_each(|node| planner.heal(node)),
    }
    planner.plan
}

/// The node's cluster, or the council. It includes the node.
pub fn group_of(fleet: &Fleet, state: &State, node: NodeId) -> Vec<NodeId> {
    let layout = state.slices.layout();
    match node {
        NodeId::Worker(worker) => {
            layout.members(layout.cluster_of(worker)).iter().map(|&it| it.into()).collect()
        }
        NodeId::Council(_) => {
            fleet.homes.keys().copied().filter(|it| matches!(it, NodeId::Council(_))).collect()
        }
        NodeId::Gateway(_) | NodeId::Operator => Vec::new(),
    }
}

pub fn host_of(fleet: &Fleet, machine: u32) -> &str {
    fleet.machines.get(&machine).map_or("an unknown machine", |(host, _)| host)
}

struct Planner<'a> {
    fleet: &'a Fleet,
    state: &'a State,
    survey: &'a Survey,
    plan: Plan,
}

impl Planner<'_> {
    fn review_rebuild(&mut self, node: NodeId) {
        let Planner { fleet, state, survey, .. } = *self;
        if survey.ready.contains(&node) && state.has_two_copies_of_all(node) {
            return self.plan.whole.push(node);
        }
        let is_refused = |roles: Roles| !roles.copies().any(|copy| self.is_ready(copy));
        let is_needed = |former: &&FormerSeat| {
            former.slices.iter().filter_map(|&slice| state.slices.roles(slice)).any(is_refused)
        };
        let needed = Vec::from_iter(state.seats.former(node).iter().filter(is_needed));
        let way_back = needed.iter().find_map(|former| {
            self.room_on(former.machine).filter(|room| room.directories.contains(&node))?;
            Some((former.machine, self.free_port(former.machine)?))
        });
        match (way_back.filter(|_| !self.is_relied_on(node)), needed.first()) {
            (Some((machine, port)), _) => self.add_move(node, machine, port),
            (None, Some(former)) => self.plan.alerts.push(format!(
                "{node} has lost a peer from which it was being rebuilt. Its former directory on \
                 {} has those rows, so start that machine or the peer",
                host_of(fleet, former.machine)
            )),
            (None, None) => {}
        }
    }

    fn review_kept(&mut self, machine: u32, kept: &KeptDirectory) {
        let (Planner { fleet, state, survey, .. }, node) = (&*self, kept.node);
        // The evicted copy would have taken over, if it had found every commit.
        let is_stuck = |&slice: &SliceId| {
            let (Some(roles), Some(slice)) =
                (state.slices.roles(slice), state.slices.layout().slices().get(slice.0 as usize))
            else {
                return false;
            };
            roles.standby.is_none()
                && !self.is_ready(roles.acting)
                && survey.ready.contains(&slice.peer_of(roles.acting.worker).into())
        };
        let is_wanted = kept.records.iter().any(is_stuck)
            && fleet.homes.contains_key(&node)
            && state.seats.has_given_up(node, machine)
            && !state.seats.is_rebuilding(node)
            && self.move_of(node).is_none()
            && !self.is_relied_on(node)
            && group_of(fleet, state, node).into_iter().all(|it| self.machine_of(it) != machine);
        let alert = kept.alert_on(host_of(fleet, machine));
        match self.free_port(machine).filter(|_| is_wanted) {
            Some(port) => self.add_move(node, machine, port),
            None => self.plan.alerts.extend(alert),
        }
    }

    fn reason_to_stop(&self) -> Option<String> {
        let Planner { fleet, survey, .. } = *self;
        if survey.silent.len() > (fleet.machines.len() / 4).clamp(1, MAX_SILENT) {
            return Some(format!("{} machines are silent", survey.silent.len()));
        }
        let has_lost_its_rack = |machine: &&u32| {
            let is_beside = |other: &u32| self.site(*other).shares_rack(self.site(**machine));
            let rack = Vec::from_iter(self.machines().filter(is_beside));
            rack.len() > 1 && !rack.into_iter().any(|it| self.is_up(it))
        };
        let machine = survey.silent.keys().find(has_lost_its_rack)?;
        Some(format!("the whole rack of {} is silent", host_of(fleet, *machine)))
    }

    fn heal(&mut self, node: NodeId) {
        let (seats, group) = (&self.state.seats, group_of(self.fleet, self.state, node));
        let peers = Vec::from_iter(group.iter().copied().filter(|it| *it != node));
        let obstacle = if let NodeId::Council(_) = node {
            if peers.iter().any(|&it| seats.is_rebuilding(it) || self.move_of(it).is_some()) {
                return;
            }
            let ready = peers.iter().filter(|it| self.survey.ready.contains(it)).count();
            (ready < answers_needed(group.len() as u32, false))
                .then_some("too few of the other members are up")
        } else {
            let has_sources = self.state.slices_of(node).all(|it| self.can_spare(it.1, node));
            (!has_sources || self.is_relied_on(node))
                .then_some("some of the rows on it have no current copy that is up")
        };
        match obstacle.map_or_else(|| self.choose(node, &peers), Err) {
            Ok((machine, port)) => self.add_move(node, machine, port),
            Err(reason) => {
                let host = host_of(self.fleet, self.machine_of(node));
                self.plan.alerts.push(format!("{node} cannot be moved from {host}: {reason}"));
            }
        }
    }

    /// A machine for the node, and a port there.
    fn choose(&self, node: NodeId, peers: &[NodeId]) -> Result<(u32, u16), &'static str> {
        let seats = &self.state.seats;
        let sites = Vec::from_iter(peers.iter().map(|&it| self.site(self.machine_of(it))));
        let crowding = |machine| self.site(machine).crowding(sites.iter().copied());
        // A peer may yet have to go back to a directory that it has left.
        let is_kept_for_peer = |machine| {
            let mut former = peers.iter().flat_map(|&it| seats.former(it));
            former.any(|it| it.machine == machine && !it.slices.is_empty())
        };
        let mut apart = Vec::from_iter(self.machines().filter(|&it| self.is_up(it)));
        apart.retain(|&it| crowding(it).on_machine == 0 && !is_kept_for_peer(it));
        let least = (apart.iter().map(|&it| crowding(it).in_rack).min())
            .ok_or("every machine that is up has one of its peers")?;
        let allowed = least.max(crowding(self.machine_of(node)).in_rack);

        let mut workers = BTreeMap::<u32, Vec<NodeId>>::new();
        for worker in self.state.slices.layout().workers().map(NodeId::from) {
            workers.entry(self.machine_of(worker)).or_default().push(worker);
        }
        let workers_on = |machine| workers.get(&machine).map_or(&[][..], Vec::as_slice);
        let has_failed_there = |machine| {
            seats.former(node).iter().any(|it| it.machine == machine && it.slices.is_empty())
        };
        apart.retain(|&it| crowding(it).in_rack <= allowed);
        apart.retain(|&it| {
            self.room_on(it).is_some_and(|room| self.fits(node, room, workers_on(it)))
        });
        apart.sort_by_key(|&it| (crowding(it), has_failed_there(it), workers_on(it).len()));
        (apart.into_iter().find_map(|it| Some((it, self.free_port(it)?))))
            .ok_or("no machine that is apart from its peers has the disk and the memory for it")
    }

    fn fits(&self, node: NodeId, room: &Room, workers: &[NodeId]) -> bool {
        let stored = |node: NodeId| {
            let NodeId::Worker(worker) = node else { return None };
            self.room_on(self.machine_of(node))?.stored_bytes.get(&worker).copied()
        };
        // The workers of a cluster have about the same size.
        let bytes_to_come = |node: NodeId| {
            let group = group_of(self.fleet, self.state, node);
            let size = group.into_iter().filter_map(stored).max().unwrap_or(0);
            (size + size / HEADROOM).saturating_sub(stored(node).unwrap_or(0))
        };
        let is_growing =
            |it: &NodeId| self.state.seats.is_rebuilding(*it) || self.move_of(*it).is_some();
        let growing = workers.iter().copied().filter(is_growing).chain([node]);
        let has_memory =
            matches!(node, NodeId::Council(_)) || workers.len() < room.max_workers as usize;
        has_memory && growing.map(bytes_to_come).sum::<u64>() < room.free_bytes
    }

    /// The machine may have been measured before the nodes that it was last given had started.
    fn free_port(&self, machine: u32) -> Option<u16> {
        let is_planned =
            |port| self.plan.moves.iter().any(|it| (it.to, it.port) == (machine, port));
        let mut offered = self.room_on(machine)?.ports.iter().copied();
        offered.find(|&port| !is_planned(port) && !self.state.seats.has_given_out(machine, port))
    }

    /// Whether some slice could not go on without what the worker's present directory holds.
    fn is_relied_on(&self, node: NodeId) -> bool {
        let State { slices, seats, .. } = self.state;
        let mut all =
            slices.layout().slices().iter().filter_map(|it| Some((it.id, slices.roles(it.id)?)));
        all.any(|(slice, roles)| {
            let is_here = seats.former(node).iter().all(|it| !it.slices.contains(&slice));
            // A third worker that has restarted still has its record.
            roles
                .copies()
                .filter(|_| is_here)
                .chain(roles.third_worker)
                .any(|it| node == it.worker.into())
                && !self.can_spare(roles, node)
        })
    }

    fn can_spare(&self, roles: Roles, node: NodeId) -> bool {
        roles.copies().any(|copy| node != copy.worker.into() && self.is_ready(copy))
    }

    /// A worker that has restarted may have done so on an empty disk.
    fn is_ready(&self, copy: Member) -> bool {
        self.survey.ready.contains(&copy.worker.into()) && self.state.nodes.is_newest(copy)
    }

    fn is_up(&self, machine: u32) -> bool {
        let Survey { answers, attending, .. } = self.survey;
        answers.get(&machine).copied().unwrap_or(attending.contains_key(&machine))
    }

    fn room_on(&self, machine: u32) -> Option<&Room> {
        self.survey.attending.get(&machine)?.as_ref()
    }

    fn add_move(&mut self, node: NodeId, to: u32, port: u16) {
        let (generation, from) = (self.state.seats.generation(node), self.machine_of(node));
        self.plan.moves.push(Move { node, generation, from, to, port });
    }

    fn move_of(&self, node: NodeId) -> Option<&Move> {
        self.plan.moves.iter().find(|it| it.node == node)
    }

    /// After the moves that have been planned so far.
    fn machine_of(&self, node: NodeId) -> u32 {
        let seated = || self.state.seats.machine(node, self.fleet.homes[&node]);
        self.move_of(node).map_or_else(seated, |it| it.to)
    }

    fn machines(&self) -> impl Iterator<Item = u32> {
        self.fleet.machines.keys().copied()
    }

    fn site(&self, machine: u32) -> Site {
        self.fleet.machines.get(&machine).map_or(Site::on_machine(machine), |it| it.1)
    }
}
