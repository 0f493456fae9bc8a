//! Failure domains: the rules that keep copies on different machines and in different racks.
//!
//! Everything here is a pure function of [`Site`]s, so it serves alike to lay out a new system, to
//! judge an existing one, and to compare the places to which one worker could move.

use std::collections::HashMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Layout, LayoutError, Slice, WorkerId, even_clusters};

/// How often each worker is offered another cluster when clusters are scattered.
const SCATTERING_PASSES: u64 = 16;

/// Where a node runs. Machines and racks may be numbered in any way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Site {
    pub machine: u32,
    /// A machine whose rack is not known is taken to share it with no other.
    pub rack: Option<u32>,
}

/// How many of a node's peers can fail with it. Less is better, and machines count first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crowding {
    pub on_machine: usize,
    /// Includes those on its machine.
    pub in_rack: usize,
}

impl Site {
    /// On a machine whose rack is not known.
    pub fn on_machine(machine: u32) -> Site {
        Site { machine, rack: None }
    }

    pub fn shares_rack(self, other: Site) -> bool {
        self.machine == other.machine || self.rack.is_some() && self.rack == other.rack
    }

    /// For a node here whose peers, such as the rest of its cluster, are at those sites.
    pub fn crowding(self, peers: impl IntoIterator<Item = Site>) -> Crowding {
        peers.into_iter().fold(Crowding::default(), |sum, peer| Crowding {
            on_machine: sum.on_machine + usize::from(self.machine == peer.machine),
            in_rack: sum.in_rack + usize::from(self.shares_rack(peer)),
        })
    }
}

/// The slices whose two copies are in one named rack, with that rack. `sites` has each worker's.
pub fn slices_in_one_rack<'a>(
    layout: &'a Layout,
    sites: &'a [Site],
) -> impl Iterator<Item = (&'a Slice, u32)> {
    let rack = |worker: WorkerId| sites[worker.0 as usize].rack;
    layout.slices().iter().filter_map(move |slice| {
        Some((slice, rack(slice.primary).filter(|it| Some(*it) == rack(slice.fallback))?))
    })
}

/// A named rack without which a council whose members are at these sites has no majority.
pub fn rack_with_majority(members: &[Site]) -> Option<u32> {
    let is_vital = |site: &&Site| 2 * site.crowding(members.to_vec()).in_rack >= members.len();
    members.iter().filter(is_vital).find_map(|site| site.rack)
}

/// The indexes of `count` of the `machines`, which share racks as little as they can, and otherwise
/// lie evenly through the list.
pub fn choose_apart(machines: &[Site], count: usize) -> Vec<usize> {
    let mut chosen: Vec<usize> = Vec::new();
    for nth in 0..count {
        let ideal = nth * machines.len() / count;
        let rank = |&index: &usize| {
            (machines[index].crowding(chosen.iter().map(|&it| machines[it])), index.abs_diff(ideal))
        };
        chosen.extend((0..machines.len()).min_by_key(rank));
    }
    chosen
}

/// Clusters of up to `size` for workers at these sites, which are listed machine by machine.
///
/// The workers are lined up rack by rack, and dealt to the clusters like cards. The workers of a
/// rack, or of a machine, are neighbours in the line, so they go to different clusters. If they
/// outnumber the clusters, no cluster gets more of them than some cluster must. A cluster's workers
/// are also far apart in the list, which is the best guess where no racks are named. Neighbours get
/// neighbours as their peers, so a machine shares its clusters with few others.
pub fn clusters_apart(sites: &[Site], size: usize) -> Result<Vec<Vec<WorkerId>>, LayoutError> {
    let mut clusters = even_clusters(sites.len(), size)?;
    if sites.iter().all(|site| site.machine == sites[0].machine) {
        return Ok(clusters);
    }
    let mut first_in_rack = HashMap::new();
    let mut line: Vec<(u32, WorkerId)> = (0..)
        .zip(sites)
        .map(|(number, site)| {
            let first = site.rack.map(|rack| *first_in_rack.entry(rack).or_insert(number));
            (first.unwrap_or(number), WorkerId(number))
        })
        .collect();
    line.sort();
    let count = clusters.len();
    for (nth, cluster) in clusters.iter_mut().enumerate() {
        *cluster = line.iter().skip(nth).step_by(count).map(|(_, worker)| *worker).collect();
        cluster.sort();
    }
    Ok(clusters)
}

/// Exchanges workers between clusters, so that a machine shares its clusters with many others. No
/// exchange crowds a worker more. Workers whose racks are not known stay at least half as far apart
/// in the list as [`clusters_apart`] put them.
pub fn scatter(clusters: &mut [Vec<WorkerId>], sites: &[Site]) {
    let site = |worker: &WorkerId| sites[worker.0 as usize];
    if sites.iter().all(|it| it.machine == sites[0].machine) {
        return;
    }
    let min_gap = (clusters.len() / 2) as u32;
    let cost = |worker: WorkerId, cluster: &[WorkerId], except: WorkerId| {
        let peers = || cluster.iter().filter(|peer| **peer != except);
        let is_near = |peer: &&WorkerId| {
            site(peer).rack.and(site(&worker).rack).is_none() && peer.0.abs_diff(worker.0) < min_gap
        };
        let Crowding { on_machine, in_rack } = site(&worker).crowding(peers().map(site));
        [on_machine, in_rack, peers().filter(is_near).count()]
    };
    let places: Vec<(usize, usize)> = (clusters.iter().enumerate())
        .flat_map(|(cluster, members)| (0..members.len()).map(move |nth| (cluster, nth)))
        .collect();
    for pass in 0..SCATTERING_PASSES {
        for (number, &(here, nth)) in (0u64..).zip(&places) {
            let drawn = xxh3_64_with_seed(&number.to_le_bytes(), pass) % places.len() as u64;
            let (there, other_nth) = places[drawn as usize];
            let (one, other) = (clusters[here][nth], clusters[there][other_nth]);
            let may_move = |worker, from: usize, to: usize, replaced| {
                let before = cost(worker, &clusters[from], worker);
                cost(worker, &clusters[to], replaced).iter().zip(before).all(|(a, b)| *a <= b)
            };
            if may_move(one, here, there, other) && may_move(other, there, here, one) {
                (clusters[here][nth], clusters[there][other_nth]) = (other, one);
            }
        }
    }
    clusters.iter_mut().for_each(|cluster| cluster.sort());
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Each machine has a rack and a number of workers.
    fn sites(machines: impl IntoIterator<Item = (Option<u32>, usize)>) -> Vec<Site> {
        let of_machine = |(machine, (rack, workers))| vec![Site { machine, rack }; workers];
        (0..).zip(machines).flat_map(of_machine).collect()
    }

    /// Shared, and then scattered.
    fn layouts(sites: &[Site], size: usize) -> [Layout; 2] {
        let shared = clusters_apart(sites, size).unwrap();
        let mut scattered = shared.clone();
        scatter(&mut scattered, sites);
        [shared, scattered].map(|clusters| clusters.try_into().unwrap())
    }

    #[test]
    fn no_cluster_has_more_of_a_rack_or_a_machine_than_some_cluster_must() {
        for seed in 0..500 {
            let draw = |what: u64, below: u64| xxh3_64_with_seed(&what.to_le_bytes(), seed) % below;
            let (racks, size) = (1 + draw(0, 7), 2 + draw(1, 5) as usize);
            let sites = sites((0..2 + draw(2, 20)).map(|machine| {
                let rack = draw(100 + machine, racks + 1).checked_sub(1).map(|rack| rack as u32);
                (rack, 1 + draw(200 + machine, 6) as usize)
            }));
            for layout in layouts(&sites, size) {
                let count = layout.clusters().len();
                for (worker, site) in layout.workers().zip(&sites) {
                    let members = layout.members(layout.cluster_of(worker));
                    let here = site.crowding(members.iter().map(|it| sites[it.0 as usize]));
                    let all = site.crowding(sites.clone());
                    assert!(here.on_machine <= all.on_machine.div_ceil(count), "seed {seed}");
                    assert!(here.in_rack <= all.in_rack.div_ceil(count), "seed {seed}");
                }
            }
        }
    }

    #[test]
    fn without_names_racks_that_are_listed_together_are_still_kept_apart() {
        let unnamed = sites([(None, 8); 400]);
        let real = sites((0..400).map(|machine| (Some(machine / 40), 8)));
        for layout in layouts(&unnamed, 4) {
            assert_eq!(slices_in_one_rack(&layout, &real).count(), 0);
        }
        assert_eq!(slices_in_one_rack(&Layout::even(3200, 4).unwrap(), &real).count(), 9600);
    }

    #[test]
    fn one_machine_has_consecutive_clusters() {
        for layout in layouts(&sites([(None, 8)]), 4) {
            assert_eq!(Ok(layout), Layout::even(8, 4));
        }
    }

    #[test]
    fn scattering_decides_how_many_machines_share_a_failure() {
        for racks in [None, Some(20)] {
            let sites = sites((0..400).map(|machine| (racks.map(|racks| machine % racks), 8)));
            let [shared, scattered] = layouts(&sites, 4).map(|layout| {
                let peers = (0..8).flat_map(|it| layout.members(layout.cluster_of(WorkerId(it))));
                BTreeSet::from_iter(peers.map(|it| sites[it.0 as usize].machine)).len() - 1
            });
            assert!(shared == 3 && scattered > 20, "{shared} and {scattered}");
        }
    }

    #[test]
    fn no_rack_has_the_councils_majority_if_there_are_three() {
        let council = |racks: &[u32], members| {
            let machines = sites(racks.iter().map(|rack| (Some(*rack), 1)));
            Vec::from_iter(choose_apart(&machines, members).into_iter().map(|it| machines[it]))
        };
        assert_eq!(rack_with_majority(&council(&[0, 0, 0, 0, 0, 0, 0, 1, 1, 2], 5)), None);
        assert_eq!(rack_with_majority(&council(&[0, 0, 0, 0, 1, 2], 3)), None);
        assert_eq!(rack_with_majority(&council(&[7, 7, 7, 1], 3)), Some(7));
        assert_eq!(choose_apart(&sites([(None, 1); 400]), 5), [0, 80, 160, 240, 320]);
    }
}
