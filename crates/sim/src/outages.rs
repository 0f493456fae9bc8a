//! What was really out of service, and when. It is read off the simulated world, and owes nothing
//! to the system's own detection of failures, so the checker can tell a refusal that had a cause.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;
use understudy_host::Service;
use understudy_host::simulated::World;
use understudy_placement::{NodeId, SliceId, WorkerId};

/// A sample is also taken at each crash, restart, failure of syncs and failed transaction.
pub const SAMPLE_PERIOD: Duration = Duration::from_millis(50);
const HEAVY_LOSS_PERCENT: u64 = 30;
/// Enough on a slow network, where fewer pings fit into the time for which a node may be silent.
const LOSS_PERCENT: u64 = 5;
/// A question through a peer, and its answer, may then take longer than a gateway may be silent.
const LONG_LATENCY_MS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outage {
    /// The gateway can reach no majority of sound members that can all reach each other.
    Council { gateway: NodeId },
    /// The gateway can reach no current copy that is sound and can itself reach the council.
    Slice { gateway: NodeId, slice: SliceId },
    /// The acting primary can reach no other sound worker.
    SecondDisk(SliceId),
    /// The gateway is dead or paused, is cut off from several nodes, or has a very bad network.
    Gateway(NodeId),
    /// The gateway is dead or paused.
    StoppedGateway(NodeId),
    /// The worker's disk is full, failing, stalled or damaged.
    Disk(WorkerId),
}

#[derive(Default)]
pub struct Outages {
    spans: BTreeMap<Outage, Vec<RangeInclusive<Instant>>>,
    /// The nodes whose disks have stalled, or have been tampered with, in this round.
    pub unfit: BTreeSet<NodeId>,
}

impl Outages {
    pub fn note(&mut self, outage: Outage, at: Instant) {
        let spans = self.spans.entry(outage).or_default();
        match spans.last_mut().filter(|last| at <= *last.end() + 2 * SAMPLE_PERIOD) {
            Some(last) => *last = *last.start()..=at,
            None => spans.push(at..=at),
        }
    }

    /// Every outage that had a moment in common with `during`.
    pub fn during(&self, during: &RangeInclusive<Instant>) -> BTreeSet<Outage> {
        let met = self.spans.iter().filter(|(_, spans)| spans.iter().any(|it| meet(it, during)));
        met.map(|(&outage, _)| outage).collect()
    }
}

pub fn meet(one: &RangeInclusive<Instant>, other: &RangeInclusive<Instant>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

/// The system at one moment.
pub struct Sample<'a> {
    pub world: &'a World,
    pub members: Vec<NodeId>,
    pub workers: Vec<WorkerId>,
    pub gateways: Vec<NodeId>,
    /// For each slice, its acting primary and the workers whose copies are current.
    pub slices: Vec<(SliceId, WorkerId, Vec<WorkerId>)>,
}

impl Sample<'_> {
    pub fn note_in(&self, outages: &mut Outages) {
        let Sample { world, members, workers, gateways, slices } = self;
        let unfit = outages.unfit.clone();
        let has_bad_disk = |node| world.disk(node).is_failing() || unfit.contains(&node);
        // A council member answers pings only once it may vote.
        let is_up = |node| world.is_serving(node, Service::Ping);
        let is_sound = |node| is_up(node) && !has_bad_disk(node);
        let is_slow = world.longest_latency_ms() >= LONG_LATENCY_MS;
        // Several pings in a row may then be lost, on any link.
        let is_lossy =
            world.loss_percent() >= if is_slow { LOSS_PERCENT } else { HEAVY_LOSS_PERCENT };
        let are_linked =
            |one, other| !is_lossy && !world.is_cut(one, other) && !world.is_cut(other, one);
        let sound_members = Vec::from_iter(members.iter().copied().filter(|&it| is_sound(it)));
        let reaches_council = |node| {
            let reached = sound_members.iter().copied().filter(|&it| are_linked(node, it));
            has_linked_group(&Vec::from_iter(reached), members.len() / 2 + 1, &are_linked)
        };
        let mut usable = BTreeSet::from_iter(workers.iter().copied());
        usable.retain(|&worker| is_sound(worker.into()) && reaches_council(worker.into()));

        let now = Instant::now();
        let mut note = |is_out: bool, outage| _ = is_out.then(|| outages.note(outage, now));
        for &worker in workers {
            note(has_bad_disk(worker.into()), Outage::Disk(worker));
        }
        for &(slice, acting, _) in slices {
            let is_second = |&it: &WorkerId| it != acting && are_linked(acting.into(), it.into());
            note(!usable.iter().any(is_second), Outage::SecondDisk(slice));
        }
        for &gateway in gateways {
            let others = members.iter().copied().chain(workers.iter().map(|&it| it.into()));
            let cut_links = others.filter(|&other| !are_linked(gateway, other)).count();
            note(!is_up(gateway) || cut_links > 1 || is_slow, Outage::Gateway(gateway));
            note(!is_up(gateway), Outage::StoppedGateway(gateway));
            note(!reaches_council(gateway), Outage::Council { gateway });
            for (slice, _, current) in slices {
                let serves =
                    |&it: &WorkerId| usable.contains(&it) && are_linked(gateway, it.into());
                note(!current.iter().any(serves), Outage::Slice { gateway, slice: *slice });
            }
        }
    }
}

/// Whether `size` of the nodes are all linked to each other.
fn has_linked_group(
    nodes: &[NodeId],
    size: usize,
    are_linked: &impl Fn(NodeId, NodeId) -> bool,
) -> bool {
    let starts_group = |(nth, &first): (usize, &NodeId)| {
        let rest = nodes[nth + 1..].iter().copied().filter(|&it| are_linked(first, it));
        has_linked_group(&Vec::from_iter(rest), size - 1, are_linked)
    };
    size == 0 || nodes.iter().enumerate().any(starts_group)
}
