//! What the loss of one rack would cost a system, in words for its operator.

use std::collections::{BTreeMap, BTreeSet};

use understudy_placement::sites::{rack_with_majority, slices_in_one_rack};
use understudy_placement::{Layout, Site};

use super::Topology;

/// So that a warning stays one line among hundreds of machines.
const MAX_NAMED: usize = 4;

/// A sentence for each way in which one rack's loss would refuse rows, in a new system.
pub fn warnings(topology: &Topology, layout: &Layout) -> Vec<String> {
    let (workers, members) = (topology.sites(|it| it.workers), topology.sites(|it| it.councils));
    warnings_at(topology, layout, &workers, &members)
}

/// The same for one whose nodes are at these sites.
pub fn warnings_at(
    topology: &Topology,
    layout: &Layout,
    workers: &[Site],
    members: &[Site],
) -> Vec<String> {
    let name = |rack: u32| topology.machines[rack as usize].rack.as_deref().unwrap_or_default();
    let mut clusters_by_rack = BTreeMap::new();
    for (slice, rack) in slices_in_one_rack(layout, workers) {
        clusters_by_rack.entry(rack).or_insert_with(BTreeSet::new).insert(slice.cluster.0);
    }
    let two_copies = |(rack, clusters): (u32, BTreeSet<u32>)| {
        let plural = if clusters.len() == 1 { "" } else { "s" };
        let (rack, clusters) = (name(rack), first_few(clusters));
        format!("rack {rack} holds both copies of some rows, in cluster{plural} {clusters}")
    };
    let council = rack_with_majority(members)
        .map(|rack| format!("rack {} holds a majority of the council", name(rack)));
    clusters_by_rack.into_iter().map(two_copies).chain(council).collect()
}

/// That format paired neighbours in the file, which are likely to share a rack. Once racks are
/// named, the other warnings say whether they do.
pub fn warning_of_format_8(first: &Topology, layout: &Layout) -> Option<String> {
    let is_it = |chosen: Result<Layout, _>| chosen.is_ok_and(|it| it == *layout);
    let is_at_risk = first.machines.iter().all(|machine| machine.rack.is_none())
        && first.machines.iter().filter(|machine| machine.workers > 0).count() > first.cluster_size
        && is_it(first.layout_of_format_8())
        && !is_it(first.choose_layout());
    let warning = "an earlier release formed the clusters from neighbouring machines, so one rack \
                   may hold both copies of some rows. Name the racks, and resize";
    is_at_risk.then(|| warning.to_owned())
}

pub fn first_few(all: impl IntoIterator<Item = impl ToString>) -> String {
    let mut all = all.into_iter();
    let named = Vec::from_iter(all.by_ref().take(MAX_NAMED).map(|it| it.to_string())).join(", ");
    match all.count() {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
