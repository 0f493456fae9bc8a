//! Where each node runs now: at the home that the topology gives it, unless the council has seated
//! it elsewhere.
//!
//! A machine keeps the last seats that it heard of, so that it can start while the council is down.
//! They may be out of date. That is harmless, since a node at an old seat can neither register nor
//! vote.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use understudy_council::{Fleet, Roster, Seat, Seats, seats_of_member};
use understudy_host::{SystemId, real};
use understudy_placement::{Layout, NodeId, Site};

use super::{LaterEdits, System, nodes_named_in, ruling_roster};
use crate::error::Result;
use crate::topology::{Machine, NodeLocation, racks};

const FILE: &str = "seats.json";
const REREAD_PERIOD: Duration = Duration::from_millis(200);

/// [`Seats`], with the nodes' names as keys.
#[derive(Serialize, Deserialize)]
struct SavedSeats {
    system: Option<SystemId>,
    version: u64,
    moved: BTreeMap<String, Seat>,
    roster: Option<Roster>,
}

/// A damaged file counts as a missing one, since the council has the seats too.
pub fn saved_in(directory: &Path) -> Option<Seats> {
    let of_member = |node: NodeId| seats_of_member(&*real::disk(&directory.join(node.to_string())));
    in_file(directory).or_else(|| {
        let nodes = nodes_named_in(directory).into_iter();
        nodes.filter(|node| matches!(node, NodeId::Council(_))).find_map(of_member)
    })
}

fn in_file(directory: &Path) -> Option<Seats> {
    let SavedSeats { system, version, moved, roster } =
        serde_json::from_slice(&std::fs::read(directory.join(FILE)).ok()?).ok()?;
    let moved = moved.into_iter().map(|(name, seat)| Some((name.parse().ok()?, seat)));
    Some(Seats { system, version, moved: moved.collect::<Option<_>>()?, roster })
}

impl System {
    pub fn with_seats(&self, seats: Arc<Seats>) -> System {
        self.with_seats_and_edits(seats, &LaterEdits::new())
    }

    /// The topology keeps those of `edits` that it has, whatever a notice in the seats says.
    pub fn with_seats_and_edits(&self, seats: Arc<Seats>, edits: &LaterEdits) -> System {
        let mut system = System { seats, ..self.clone() };
        if let Some(roster) = ruling_roster(&system.seats) {
            system.topology.machines = roster.machines.iter().map(Machine::from).collect();
        }
        system.heed_notice(edits);
        if let Ok(machine) = system.topology.machine(&system.machine.host) {
            system.machine = machine.clone();
        }
        system
    }

    pub fn save_seats(&self) -> Result<()> {
        let Seats { system, version, moved, roster } = Seats::clone(&self.seats);
        let moved = moved.iter().map(|(node, seat)| (node.to_string(), seat.clone())).collect();
        let saved = serde_json::json!(SavedSeats { system, version, moved, roster });
        self.write_file(FILE, &format!("{saved}\n"))?;
        self.save_host()
    }

    pub fn seats_saved_at(&self) -> Option<SystemTime> {
        std::fs::metadata(self.directory.join(FILE)).and_then(|it| it.modified()).ok()
    }

    /// Resolves once the supervisor has saved other seats than these.
    pub async fn until_reseated(&self) -> System {
        loop {
            tokio::time::sleep(REREAD_PERIOD).await;
            let saved = self.with_saved_seats();
            // A member saves the seats before it has asked for the edits since their notice.
            let is_decided = || {
                saved.seats_saved_at().is_some() || matches!(saved.has_unsaved_notice(), Ok(false))
            };
            if saved.seats.version != self.seats.version && is_decided() {
                return saved;
            }
        }
    }

    pub fn with_saved_seats(&self) -> System {
        self.with_seats(saved_in(&self.directory).map_or(self.seats.clone(), Arc::new))
    }

    /// Every node: council members, then gateways, then workers, each in order.
    pub fn locations(&self) -> Vec<NodeLocation<'_>> {
        let mut locations = self.homes();
        for home in &mut locations {
            if let Some(seat) = self.seats.moved.get(&home.node)
                && let Some(machine) = self.topology.machines.get(seat.machine as usize)
                && seat.machine != home.place
            {
                (home.machine, home.place, home.port) = (machine, seat.machine, seat.port);
            }
        }
        locations
    }

    pub fn addresses(&self) -> HashMap<NodeId, String> {
        self.locations().iter().map(|location| (location.node, location.address())).collect()
    }

    /// Where each worker began, which is the same for every process whenever it starts.
    pub fn home_sites(&self) -> Vec<Site> {
        let (machines, homes) = (self.topology.sites(|_| 1), self.homes().into_iter());
        let workers = homes.filter(|home| matches!(home.node, NodeId::Worker(_)));
        workers.map(|home| machines[home.place as usize]).collect()
    }

    pub fn worker_sites(&self) -> Vec<Site> {
        self.sites_of(|node| matches!(node, NodeId::Worker(_)))
    }

    pub fn member_sites(&self) -> Vec<Site> {
        self.sites_of(|node| matches!(node, NodeId::Council(_)))
    }

    fn sites_of(&self, is_wanted: impl Fn(NodeId) -> bool) -> Vec<Site> {
        let (machines, locations) = (self.topology.sites(|_| 1), self.locations().into_iter());
        locations.filter(|it| is_wanted(it.node)).map(|it| machines[it.place as usize]).collect()
    }

    /// A sentence for each way in which one rack's loss would refuse rows.
    pub fn rack_warnings(&self, layout: &Layout) -> Vec<String> {
        let (workers, members) = (self.worker_sites(), self.member_sites());
        let mut warnings = racks::warnings_at(&self.topology, layout, &workers, &members);
        warnings.extend(racks::warning_of_format_8(&self.first_topology(), layout));
        warnings
    }

    pub fn fleet(&self) -> Fleet {
        let hosts = self.topology.machines.iter().map(|machine| machine.host.clone());
        let machines = (0..).zip(hosts.zip(self.topology.sites(|_| 1)));
        Fleet {
            machines: machines.filter(|(place, _)| !self.has_left(*place)).collect(),
            homes: self.homes().iter().map(|home| (home.node, home.place)).collect(),
            heal_after: self.topology.settings.heal_after(),
        }
    }

    /// For how many workers this machine is meant. A spare, which has no nodes at all, is meant to
    /// stand in for any other.
    pub fn planned_workers(&self) -> u32 {
        let most = || self.topology.machines.iter().map(|it| it.workers).max().unwrap_or(0);
        if self.machine.node_count() == 0 { most() } else { self.machine.workers }
    }

    /// Among how many workers this machine's memory and cores are divided.
    pub fn sharing_workers(&self) -> u32 {
        let local = self.local_seats().into_iter();
        let seated = local.filter(|it| matches!(it.node, NodeId::Worker(_))).count();
        self.planned_workers().max(seated as u32)
    }
}
