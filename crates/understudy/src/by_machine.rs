//! The nodes' states, summed up for each machine.

use std::collections::HashMap;

use serde::Serialize;
use understudy_council::Standing;
use understudy_placement::NodeId;

use crate::polling::{Node, State};
use crate::system::System;
use crate::usage::Usage;

#[derive(Default, Serialize)]
pub struct MachineSummary {
    pub host: String,
    pub rack: Option<String>,
    /// A resize is emptying it.
    pub leaving: bool,
    pub nodes: Vec<String>,
    /// How many of those are.
    pub serving: usize,
    pub stored_bytes: u64,
    /// On the fullest of its nodes' file systems. `None` if no node answers.
    pub free_disk_bytes: Option<u64>,
}

/// The system's machines, rack by rack.
pub fn summarize(
    system: &System,
    nodes: &[Node],
    usage: &[(NodeId, Usage)],
) -> Vec<MachineSummary> {
    let free: HashMap<_, _> = usage
        .iter()
        .filter_map(|(node, it)| Some((node.to_string(), it.free_disk_bytes?)))
        .collect();
    let mut by_host = HashMap::<&str, MachineSummary>::new();
    for node in nodes {
        let sum = by_host.entry(&node.machine).or_default();
        sum.nodes.push(node.name.clone());
        sum.serving += usize::from(node.state == State::Serving);
        sum.stored_bytes += node.worker.as_ref().map_or(0, |it| it.stored_bytes);
        sum.free_disk_bytes = sum.free_disk_bytes.iter().chain(free.get(&node.name)).min().copied();
    }
    let mut machines =
        Vec::from_iter(system.topology.sites(|_| 1).into_iter().zip(&system.topology.machines));
    machines.retain(|(site, _)| !system.has_left(site.machine));
    machines.sort_by_key(|(site, _)| site.rack);
    let summaries = machines.into_iter().map(|(site, machine)| MachineSummary {
        host: machine.host.clone(),
        rack: machine.rack.clone(),
        leaving: system.standing_of(site.machine) == Standing::Leaving,
        ..by_host.remove(machine.host.as_str()).unwrap_or_default()
    });
    summaries.collect()
}
