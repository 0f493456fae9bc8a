//! What a new topology changes: the roster, and the nodes that must move. No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use understudy_council::{Room, Roster, RosterEntry, Seats, Standing};
use understudy_placement::moves::plan_moves;
use understudy_placement::{CouncilId, GatewayId, Layout, NodeId, Site, WorkerId};

use crate::system::System;
use crate::topology::changes::{Conflict, require_same_nodes};
use crate::topology::{Machine, Topology};

/// A move that has yet to be made. Machines are named by their places.
#[derive(Clone, Copy, PartialEq)]
pub struct Step {
    pub node: NodeId,
    pub from: u32,
    pub to: u32,
}

/// The system's roster with the shares and the racks of `file`.
pub fn roster_for(system: &System, layout: &Layout, file: &Topology) -> Result<Roster, Conflict> {
    require_same_nodes(&system.topology, layout, file)?;
    let mut roster = system.roster();
    if file.machines.iter().all(|machine| roster.place_of(&machine.host).is_none()) {
        return Err(Conflict::NoOldMachine);
    }
    for entry in &mut roster.machines {
        (entry.share, entry.standing) = ([0; 3], entry.standing.max(Standing::Leaving));
    }
    for machine in &file.machines {
        let place = roster.place_of(&machine.host).filter(|&it| !system.has_left(it as u32));
        let entry = &mut roster.machines[place.ok_or(Conflict::NotJoined(machine.host.clone()))?];
        if !machine.is_found_as(&Machine::from(&*entry)) {
            return Err(Conflict::Readdressed(machine.host.clone()));
        }
        *entry = RosterEntry { homes: entry.homes.clone(), ..machine.into() };
    }
    // A member starts empty on its new machine, and recovers from the others.
    if let [only] = system.member_sites()[..]
        && let machine = Machine::from(&roster.machines[only.machine as usize])
        && machine.councils == 0
    {
        return Err(Conflict::OnlyMember(machine.host));
    }
    roster.is_resizing |= roster != system.roster() || !steps(system, layout).is_empty();
    Ok(roster)
}

/// The hosts on which the moves for `roster` would bring together the two copies of some slice.
pub fn hosts_that_join_copies(
    system: &System,
    layout: &Layout,
    roster: &Roster,
) -> BTreeSet<String> {
    let seats = Seats { roster: Some(roster.clone()), ..Seats::clone(&system.seats) };
    let wanted = system.with_seats(Arc::new(seats));
    let now = Vec::from_iter(wanted.worker_sites().iter().map(|site| site.machine));
    let mut then = now.clone();
    for step in steps(&wanted, layout) {
        if let NodeId::Worker(worker) = step.node {
            then[worker.0 as usize] = step.to;
        }
    }
    let joined = layout.slices().iter().filter_map(|slice| {
        let [one, other] = [slice.primary, slice.fallback].map(|it| it.0 as usize);
        (now[one] != now[other] && then[one] == then[other]).then_some(then[one])
    });
    joined.map(|place| wanted.topology.machines[place as usize].host.clone()).collect()
}

/// The moves that are left. They are worked out again only if some node is not where they would
/// have it, as after healing, since another plan might not use the files that have been copied.
#[derive(Default)]
pub struct Itinerary {
    pub steps: Vec<Step>,
    places: BTreeMap<NodeId, u32>,
}

impl Itinerary {
    pub fn follow(&mut self, system: &System, layout: &Layout) {
        let movable =
            system.locations().into_iter().filter(|it| !matches!(it.node, NodeId::Gateway(_)));
        let places = BTreeMap::from_iter(movable.map(|it| (it.node, it.place)));
        let made = self.steps.extract_if(.., |step| places[&step.node] == step.to);
        self.places.extend(made.map(|step| (step.node, step.to)));
        if places != self.places {
            *self = Itinerary { steps: steps(system, layout), places };
        }
    }
}

/// The moves after which each machine has its share of members and of workers.
fn steps(system: &System, layout: &Layout) -> Vec<Step> {
    let sites = system.topology.sites(|_| 1);
    let of_kind = |groups: &[Vec<usize>],
                   at: Vec<Site>,
                   share: fn(&Machine) -> u32,
                   id: fn(u32) -> NodeId| {
        let present = Vec::from_iter(at.iter().map(|site| site.machine as usize));
        let wanted = Vec::from_iter(system.topology.machines.iter().map(share));
        let moves = plan_moves(groups, &present, &sites, &wanted).into_iter();
        moves.map(move |(nth, to)| Step {
            node: id(nth as u32),
            from: at[nth].machine,
            to: to as u32,
        })
    };
    let council = [(0..system.topology.council_size() as usize).collect()];
    let numbers = |cluster: &Vec<WorkerId>| cluster.iter().map(|it| it.0 as usize).collect();
    let clusters = Vec::from_iter(layout.clusters().iter().map(numbers));
    of_kind(&council, system.member_sites(), |it| it.councils, |it| CouncilId(it).into())
        .chain(of_kind(&clusters, system.worker_sites(), |it| it.workers, |it| WorkerId(it).into()))
        .collect()
}

/// Gives the machines the gateways that they lack, as far as they have offered ports.
pub fn with_new_gateways(system: &System, rooms: &BTreeMap<u32, Room>) -> Roster {
    let (mut roster, locations) = (system.roster(), system.locations());
    let names = (0..).map(|number| NodeId::from(GatewayId(number)));
    let mut unused = names.filter(|&name| locations.iter().all(|it| it.node != name));
    for (place, entry) in (0..).zip(&mut roster.machines) {
        let has = entry.homes.iter().filter(|home| matches!(home.0, NodeId::Gateway(_))).count();
        let lacks = (Machine::from(&*entry).gateways as usize).saturating_sub(has);
        let offered = rooms.get(&place).into_iter().flat_map(|room| room.ports.iter().copied());
        let free = offered.filter(|&port| !system.seats.has_given_out(place, port));
        entry.homes.extend(free.take(lacks).zip(&mut unused).map(|(port, name)| (name, port)));
    }
    roster
}

/// Takes from the machines the gateways beyond their shares.
pub fn without_old_gateways(system: &System) -> Roster {
    let mut roster = system.roster();
    for entry in &mut roster.machines {
        let mut kept = 0..Machine::from(&*entry).gateways;
        entry.homes.retain(|home| !matches!(home.0, NodeId::Gateway(_)) || kept.next().is_some());
    }
    roster
}
