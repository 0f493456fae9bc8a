//! The topology file: which machines there are, and which nodes each begins with.
//!
//! Nodes are numbered in the order of their machines, so a machine can change its address, and keep
//! its nodes, by keeping its place in the file. A system on one machine has a topology too, which
//! `up` writes. Once a machine has been added or removed, the council's roster numbers the nodes.

pub mod changes;
mod clusters;
pub mod racks;
pub mod risk;

use std::collections::{BTreeSet, HashMap};
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use understudy_placement::sites::{clusters_apart, scatter};
use understudy_placement::{CouncilId, GatewayId, Layout, LayoutError, NodeId, Site, WorkerId};

pub use clusters::PeerPlacement;

use crate::settings::{SettingError, Settings};

const DEFAULT_CLUSTER_SIZE: usize = 4;
pub const DEFAULT_SQL_PORT: u16 = 5439;
pub const DEFAULT_CONSOLE_PORT: u16 = 8439;
const DEFAULT_NODE_PORT: u16 = 7400;

#[derive(Debug, thiserror::Error)]
pub enum TopologyError {
    #[error("cannot read {}: {source}", path.display())]
    Unreadable { path: PathBuf, source: std::io::Error },
    #[error("{} is not a topology: {source}", path.display())]
    Malformed { path: PathBuf, source: Box<toml::de::Error> },
    #[error("a council has 1, 3 or 5 members, not {0}")]
    CouncilSize(u32),
    #[error("a system needs at least one gateway")]
    NoGateway,
    #[error("the ports of {0} must lie between 1 and 65535")]
    Ports(String),
    #[error("the topology has no machine \"{0}\"")]
    UnknownMachine(String),
    #[error("the topology has two machines \"{0}\"")]
    RepeatedMachine(String),
    #[error("the rack of {0} has an empty name")]
    EmptyRack(String),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(transparent)]
    Setting(#[from] SettingError),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// Tells this system from any other that can reach its ports.
    pub name: String,
    #[serde(default = "defaults::cluster_size")]
    pub cluster_size: usize,
    #[serde(default)]
    pub spread: PeerPlacement,
    /// On every machine, a copy of the directory that `understudy credentials` made.
    pub credentials: Option<PathBuf>,
    #[serde(default)]
    pub settings: Settings,
    #[serde(rename = "machine")]
    pub machines: Vec<Machine>,
    /// Only in the copy that a machine keeps. `up` ignores any that its file has.
    #[serde(default, skip_serializing_if = "Replacements::is_empty")]
    pub replacements: Replacements,
}

/// The logged replacements of which a topology's machines take account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replacements {
    /// That of the latest.
    pub revision: u64,
    pub former: BTreeSet<FormerHost>,
}

impl Replacements {
    fn is_empty(&self) -> bool {
        self.revision == 0
    }
}

/// A host that has lost this place in the list to another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormerHost {
    pub place: usize,
    pub host: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub host: String,
    /// Where other nodes reach it, if not at `host` as clients do.
    pub node_host: Option<String>,
    /// Machines with the same name here may fail together.
    pub rack: Option<String>,
    /// Holds a directory for each of the machine's nodes.
    pub directory: PathBuf,
    #[serde(default)]
    pub councils: u32,
    #[serde(default)]
    pub gateways: u32,
    #[serde(default)]
    pub workers: u32,
    /// The machine's nodes listen for each other on consecutive ports from this one.
    #[serde(default = "defaults::node_port")]
    pub node_port: u16,
    /// Its gateways listen for clients on consecutive ports from this one.
    #[serde(default = "defaults::sql_port")]
    pub sql_port: u16,
    #[serde(default = "defaults::console_port")]
    pub console_port: u16,
}

mod defaults {
    pub fn cluster_size() -> usize {
        super::DEFAULT_CLUSTER_SIZE
    }
    pub fn node_port() -> u16 {
        super::DEFAULT_NODE_PORT
    }
    pub fn sql_port() -> u16 {
        super::DEFAULT_SQL_PORT
    }
    pub fn console_port() -> u16 {
        super::DEFAULT_CONSOLE_PORT
    }
}

/// One node, and where it runs.
#[derive(Clone, Copy, Debug)]
pub struct NodeLocation<'t> {
    pub node: NodeId,
    pub machine: &'t Machine,
    /// The machine's place in the topology.
    pub place: u32,
    pub port: u16,
    /// For a gateway, how many of its machine's come before it.
    nth_gateway: Option<u16>,
}

impl NodeLocation<'_> {
    pub fn address(&self) -> String {
        self.machine.node_address(self.port)
    }

    /// For a gateway, where it listens for SQL clients and for browsers.
    pub fn client_addresses(&self) -> Option<(String, String)> {
        let (machine, nth) = (self.machine, self.nth_gateway?);
        Some((machine.address(machine.sql_port + nth), machine.address(machine.console_port + nth)))
    }
}

impl Machine {
    /// With no nodes yet, and the usual ports.
    pub fn new(host: String, directory: PathBuf) -> Machine {
        let (node_port, sql_port, console_port) =
            (DEFAULT_NODE_PORT, DEFAULT_SQL_PORT, DEFAULT_CONSOLE_PORT);
        let (councils, gateways, workers) = (0, 0, 0);
        Machine {
            host,
            node_host: None,
            rack: None,
            directory,
            councils,
            gateways,
            workers,
            node_port,
            sql_port,
            console_port,
        }
    }

    /// Whether its nodes are the same, and are found in the same way. Its rack has no part in that.
    pub fn runs_as(&self, other: &Machine) -> bool {
        Machine { rack: other.rack.clone(), ..self.clone() } == *other
    }

    /// Whether nodes are found on it in the same way, whichever those are.
    pub fn is_found_as(&self, other: &Machine) -> bool {
        self.with_shares_of(other).runs_as(other)
    }

    pub fn with_shares_of(&self, other: &Machine) -> Machine {
        let Machine { councils, gateways, workers, .. } = *other;
        Machine { councils, gateways, workers, ..self.clone() }
    }

    /// The locations of all the nodes whose home it is, from their ports.
    pub fn locate(
        &self,
        place: u32,
        homes: impl Iterator<Item = (NodeId, u16)>,
    ) -> impl Iterator<Item = NodeLocation<'_>> {
        let mut gateways = 0..;
        homes.map(move |(node, port)| {
            let nth_gateway = matches!(node, NodeId::Gateway(_)).then(|| gateways.next()).flatten();
            NodeLocation { node, machine: self, place, port, nth_gateway }
        })
    }

    pub fn node_count(&self) -> u32 {
        self.councils.saturating_add(self.gateways).saturating_add(self.workers)
    }

    pub fn address(&self, port: u16) -> String {
        join(&self.host, port)
    }

    pub fn node_address(&self, port: u16) -> String {
        join(self.node_host.as_ref().unwrap_or(&self.host), port)
    }

    /// The ports that its nodes may have, the lowest first.
    pub fn node_ports(&self) -> impl Iterator<Item = u16> {
        let is_for_clients = |port: u16| {
            let nth = [self.sql_port, self.console_port].map(|first| port.wrapping_sub(first));
            nth.into_iter().any(|nth| u32::from(nth) < self.gateways)
        };
        (self.node_port..=u16::MAX).filter(move |port| !is_for_clients(*port))
    }

    pub fn is_loopback(&self) -> bool {
        let is_loopback = |address: &String| {
            address.to_socket_addrs().is_ok_and(|mut found| found.all(|one| one.ip().is_loopback()))
        };
        [self.address(0), self.node_address(0)].iter().all(is_loopback)
    }
}

fn join(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

impl Topology {
    pub fn new(name: String, machines: Vec<Machine>) -> Topology {
        let (spread, settings, replacements) = Default::default();
        Topology {
            name,
            cluster_size: DEFAULT_CLUSTER_SIZE,
            spread,
            credentials: None,
            settings,
            machines,
            replacements,
        }
    }

    pub fn read(path: &Path) -> Result<Topology, TopologyError> {
        let text = std::fs::read_to_string(path);
        let text =
            text.map_err(|source| TopologyError::Unreadable { path: path.to_owned(), source })?;
        let malformed =
            |source| TopologyError::Malformed { path: path.to_owned(), source: Box::new(source) };
        let topology: Topology = toml::from_str(&text).map_err(malformed)?;
        topology.validate()?;
        Ok(topology)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a topology holds only what TOML can")
    }

    pub fn validate(&self) -> Result<(), TopologyError> {
        self.settings.validate()?;
        let mut hosts = std::collections::HashSet::new();
        for machine in &self.machines {
            let fits = |first: u16, count: u32| {
                first > 0 && u64::from(first) + u64::from(count) <= 1 << 16
            };
            if !fits(machine.node_port, machine.node_count())
                || !fits(machine.sql_port, machine.gateways)
                || !fits(machine.console_port, machine.gateways)
            {
                return Err(TopologyError::Ports(machine.host.clone()));
            }
            if machine.rack.as_ref().is_some_and(|rack| rack.trim().is_empty()) {
                return Err(TopologyError::EmptyRack(machine.host.clone()));
            }
            if !hosts.insert(&machine.host) {
                return Err(TopologyError::RepeatedMachine(machine.host.clone()));
            }
        }
        if ![1, 3, 5].contains(&self.council_size()) {
            return Err(TopologyError::CouncilSize(self.council_size()));
        }
        if self.machines.iter().all(|machine| machine.gateways == 0) {
            return Err(TopologyError::NoGateway);
        }
        Ok(understudy_placement::even_clusters(self.worker_count(), self.cluster_size).map(drop)?)
    }

    pub fn council_size(&self) -> u32 {
        self.machines.iter().map(|machine| machine.councils).sum()
    }

    pub fn worker_count(&self) -> usize {
        self.machines.iter().map(|machine| machine.workers as usize).sum()
    }

    pub fn machine(&self, host: &str) -> Result<&Machine, TopologyError> {
        let found = self.machines.iter().find(|machine| machine.host == host);
        found.ok_or_else(|| TopologyError::UnknownMachine(host.to_owned()))
    }

    /// Where every node begins: council members, then gateways, then workers, each in order.
    pub fn homes(&self) -> Vec<NodeLocation<'_>> {
        let (mut councils, mut gateways, mut workers) = (0.., 0.., 0..);
        let mut locations = Vec::new();
        for (place, machine) in (0..).zip(&self.machines) {
            let nodes = (councils
                .by_ref()
                .take(machine.councils as usize)
                .map(|n| NodeId::from(CouncilId(n))))
            .chain(gateways.by_ref().take(machine.gateways as usize).map(|n| GatewayId(n).into()))
            .chain(workers.by_ref().take(machine.workers as usize).map(|n| WorkerId(n).into()));
            locations.extend(machine.locate(place, nodes.zip(machine.node_port..=u16::MAX)));
        }
        locations.sort_by_key(|location| location.node);
        locations
    }

    /// The site of each node of one kind, of which a machine has `count`. A machine's number is its
    /// place in the list, and a rack's is that of its first machine.
    pub fn sites(&self, count: impl Fn(&Machine) -> u32) -> Vec<Site> {
        let mut racks = HashMap::new();
        let of_machine = |(place, machine): (u32, &Machine)| {
            let rack = machine.rack.clone().map(|name| *racks.entry(name).or_insert(place));
            std::iter::repeat_n(Site { machine: place, rack }, count(machine) as usize)
        };
        (0..).zip(&self.machines).flat_map(of_machine).collect()
    }

    /// The layout for a new system. One that exists has its own, in `System::layout`.
    pub fn choose_layout(&self) -> Result<Layout, TopologyError> {
        let sites = self.sites(|machine| machine.workers);
        let mut clusters = clusters_apart(&sites, self.cluster_size)?;
        if self.spread == PeerPlacement::Scattered {
            scatter(&mut clusters, &sites);
        }
        Ok(clusters.try_into()?)
    }

    /// The layout of a system that was made in format 8.
    pub fn layout_of_format_8(&self) -> Result<Layout, TopologyError> {
        let workers: Vec<u32> = self.machines.iter().map(|machine| machine.workers).collect();
        Ok(clusters::across_machines(&workers, self.cluster_size, self.spread)?.try_into()?)
    }
}
