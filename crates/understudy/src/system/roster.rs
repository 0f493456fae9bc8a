//! The council's roster in a topology's terms.
//!
//! Once there is a roster, it replaces the machines of whatever topology a [`System`] was given.
//! Their shares then say how many nodes each is meant for, and no longer which.

use understudy_council::{Roster, RosterEntry, Standing};
use understudy_placement::NodeId;

use super::{System, ruling_roster};
use crate::topology::{Machine, NodeLocation, Topology};

impl From<&RosterEntry> for Machine {
    fn from(entry: &RosterEntry) -> Machine {
        let [node_port, sql_port, console_port] = entry.ports;
        let [councils, gateways, workers] = entry.share;
        Machine {
            host: entry.host.clone(),
            node_host: entry.node_host.clone(),
            rack: entry.rack.clone(),
            directory: entry.directory.clone(),
            councils,
            gateways,
            workers,
            node_port,
            sql_port,
            console_port,
        }
    }
}

/// The entry of a machine that is no node's home.
impl From<&Machine> for RosterEntry {
    fn from(machine: &Machine) -> RosterEntry {
        let Machine { host, node_host, rack, directory, .. } = machine.clone();
        let ports = [machine.node_port, machine.sql_port, machine.console_port];
        let share = [machine.councils, machine.gateways, machine.workers];
        RosterEntry { host, node_host, rack, directory, ports, share, ..Default::default() }
    }
}

impl System {
    /// The council's roster, or else the one that would change nothing.
    pub fn roster(&self) -> Roster {
        ruling_roster(&self.seats).cloned().unwrap_or_else(|| {
            let mut machines = Vec::from_iter(self.topology.machines.iter().map(RosterEntry::from));
            for home in self.topology.homes() {
                machines[home.place as usize].homes.push((home.node, home.port));
            }
            let revision = self.notice_revision();
            Roster { revision, machines, is_resizing: false }
        })
    }

    /// Whether a resize has removed the machine at this place.
    pub fn has_left(&self, place: u32) -> bool {
        self.standing_of(place) == Standing::Left
    }

    pub fn standing_of(&self, place: u32) -> Standing {
        let entry = self.seats.roster.as_ref().and_then(|it| it.machines.get(place as usize));
        entry.map_or(Standing::Joined, |entry| entry.standing)
    }

    /// Whether this is one of the system's machines.
    pub fn is_enrolled(&self) -> bool {
        !self.is_replaced() && !self.has_left(self.place() as u32)
    }

    /// For a machine that has been in the system, whether another has taken its place.
    pub fn is_replaced(&self) -> bool {
        self.place() == self.topology.machines.len()
    }

    /// Whether the node has no more use for a directory on the machine at this place.
    pub fn has_given_up(&self, node: NodeId, place: u32) -> bool {
        let entry = self.seats.roster.as_ref().and_then(|it| it.machines.get(place as usize));
        match (node, entry) {
            // The seats say nothing of a machine that has been replaced.
            _ if place as usize >= self.topology.machines.len() => false,
            (NodeId::Gateway(_), Some(entry)) => entry.homes.iter().all(|home| home.0 != node),
            _ => self.seats.has_given_up(node, place),
        }
    }

    /// Where each node is unless it has been moved, in the order of the nodes.
    pub(super) fn homes(&self) -> Vec<NodeLocation<'_>> {
        let Some(roster) = ruling_roster(&self.seats) else { return self.topology.homes() };
        let machines = (0..).zip(&self.topology.machines).zip(&roster.machines);
        let mut homes = Vec::from_iter(
            machines.flat_map(|((place, it), entry)| it.locate(place, entry.homes.iter().copied())),
        );
        homes.sort_by_key(|home| home.node);
        homes
    }

    /// The topology with the shares of workers that numbered them, whatever they are now.
    pub fn first_topology(&self) -> Topology {
        let mut topology = self.topology.clone();
        topology.machines.iter_mut().for_each(|machine| machine.workers = 0);
        self.home_sites().iter().for_each(|it| topology.machines[it.machine as usize].workers += 1);
        topology
    }

    /// The ports for nodes that are moved to this machine, the lowest first.
    pub fn spare_ports(&self) -> impl Iterator<Item = u16> {
        let mut homes = self.homes();
        homes.retain(|home| self.is_local(home));
        self.machine.node_ports().filter(move |&port| homes.iter().all(|home| home.port != port))
    }
}
