//! Which nodes must change machines, if each machine is to have a given number of them.
//!
//! Nodes belong to *groups*, such as clusters, whose members should not fail together. An
//! arrangement is better if fewer pairs of a group share a machine, then if fewer share a rack, and
//! then if fewer nodes move. The surplus is dealt out greedily, and nodes that are still crowded
//! then exchange places with others. So nothing but the surplus moves unless that parts a pair, but
//! an improvement that needs three nodes to change places at once is not found.

use crate::sites::{Crowding, Site};

/// The moves, as a node and its new machine, that leave `wanted[machine]` nodes on each machine.
///
/// Nodes are indexes into `present`, which has each one's machine, and machines are indexes into
/// `sites`. The total of `wanted` must be the number of nodes. A group's moves are in the order in
/// which to make them, and none goes to a machine that another of the group has yet to leave.
pub fn plan_moves(
    groups: &[Vec<usize>],
    present: &[usize],
    sites: &[Site],
    wanted: &[u32],
) -> Vec<(usize, usize)> {
    let mut group_of = vec![&[][..]; present.len()];
    groups.iter().for_each(|group| group.iter().for_each(|&node| group_of[node] = group));
    let mut arrangement = Arrangement { group_of, present, sites, target: present.to_vec() };
    // Whole groups move together, so that a machine goes on sharing its groups with few others.
    let nodes = Vec::from_iter(groups.iter().rev().flatten().copied());
    arrangement.deal_surplus(&nodes, wanted);
    while nodes.iter().filter(|&&node| arrangement.exchange(node)).count() > 0 {}
    groups.iter().flat_map(|group| arrangement.moves_of(group)).collect()
}

struct Arrangement<'a> {
    group_of: Vec<&'a [usize]>,
    present: &'a [usize],
    sites: &'a [Site],
    target: Vec<usize>,
}

impl Arrangement<'_> {
    fn peers(&self, node: usize) -> impl Iterator<Item = usize> {
        self.group_of[node].iter().filter(move |it| **it != node).map(|&it| self.target[it])
    }

    fn crowding(&self, node: usize, machine: usize) -> Crowding {
        self.sites[machine].crowding(self.peers(node).map(|it| self.sites[it]))
    }

    /// What the node adds to the three measures by being on `machine`. It costs no move if it can
    /// stand for a node of its group that is there now.
    fn cost(&self, node: usize, machine: usize) -> [isize; 3] {
        let Crowding { on_machine, in_rack } = self.crowding(node, machine);
        let there = self.group_of[node].iter().filter(|&&it| self.present[it] == machine).count();
        [on_machine as isize, in_rack as isize, isize::from(on_machine >= there)]
    }

    fn deal_surplus(&mut self, nodes: &[usize], wanted: &[u32]) {
        let mut room = Vec::from_iter(wanted.iter().map(|&count| i64::from(count)));
        self.present.iter().for_each(|&machine| room[machine] -= 1);
        let passes: [fn(&Crowding, &Crowding) -> bool; 3] =
            [Crowding::lt, Crowding::le, |_, _| true];
        for is_acceptable in passes {
            for &node in nodes {
                let from = self.target[node];
                let open = (0..room.len()).filter(|&it| room[it] > 0);
                if room[from] < 0
                    && let Some(to) = open.min_by_key(|&it| self.crowding(node, it))
                    && is_acceptable(&self.crowding(node, to), &self.crowding(node, from))
                {
                    self.target[node] = to;
                    room[from] += 1;
                    room[to] -= 1;
                }
            }
        }
    }

    /// Makes the best exchange for a crowded node, if any improves the arrangement.
    fn exchange(&mut self, node: usize) -> bool {
        let here = self.target[node];
        if self.crowding(node, here) == Crowding::default() {
            return false;
        }
        let change = |other: usize| {
            let there = self.target[other];
            let [a, b] = [self.cost(node, there), self.cost(other, here)];
            let [c, d] = [self.cost(node, here), self.cost(other, there)];
            ([0, 1, 2].map(|nth| a[nth] + b[nth] - c[nth] - d[nth]), other)
        };
        let others = (0..self.target.len()).filter(|it| !self.group_of[node].contains(it));
        let best = others.map(change).min().filter(|(change, _)| *change < [0; 3]);
        best.inspect(|&(_, other)| self.target.swap(node, other)).is_some()
    }

    /// The nodes of a group are alike, so any that is on one of the group's machines stays.
    fn moves_of(&self, group: &[usize]) -> Vec<(usize, usize)> {
        let mut open = Vec::from_iter(group.iter().map(|&it| self.target[it]));
        let mut now = Vec::from_iter(group.iter().map(|&it| self.present[it]));
        let mut leaving = Vec::from_iter(0..group.len());
        leaving.retain(|&nth| {
            open.iter().position(|it| *it == now[nth]).map(|it| open.remove(it)).is_none()
        });
        let mut moves = Vec::new();
        loop {
            let crowding = |&(one, place): &(usize, usize)| {
                let peers = (0..now.len()).filter(|it| *it != leaving[one]);
                self.sites[open[place]].crowding(peers.map(|it| self.sites[now[it]]))
            };
            let pairs = (0..leaving.len()).flat_map(|one| (0..open.len()).map(move |it| (one, it)));
            let Some((one, place)) = pairs.min_by_key(crowding) else { return moves };
            let (nth, to) = (leaving.remove(one), open.remove(place));
            now[nth] = to;
            moves.push((group[nth], to));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::sites::clusters_apart;

    struct Fleet {
        groups: Vec<Vec<usize>>,
        present: Vec<usize>,
        sites: Vec<Site>,
    }

    /// Clusters of four on the first `used` machines, laid out before any rack was named.
    fn fleet(used: usize, each: usize, racks: impl IntoIterator<Item = u32>) -> Fleet {
        let present = Vec::from_iter((0..used * each).map(|node| node / each));
        let plain = Vec::from_iter(present.iter().map(|&it| Site::on_machine(it as u32)));
        let clusters = clusters_apart(&plain, 4).unwrap().into_iter();
        let groups = clusters.map(|it| it.iter().map(|id| id.0 as usize).collect()).collect();
        let site = |(machine, rack)| Site { machine, rack: Some(rack) };
        Fleet { groups, present, sites: (0..).zip(racks).map(site).collect() }
    }

    impl Fleet {
        /// Makes the moves, of which none may put two of a cluster on one machine, and counts them.
        fn resize(&mut self, wanted: &[u32]) -> usize {
            let moves = plan_moves(&self.groups, &self.present, &self.sites, wanted);
            for &(node, to) in &moves {
                let group = self.groups.iter().find(|it| it.contains(&node)).unwrap();
                assert!(group.iter().all(|&it| self.present[it] != to), "{wanted:?}");
                self.present[node] = to;
            }
            let mut counts = vec![0; wanted.len()];
            self.present.iter().for_each(|&machine| counts[machine] += 1);
            assert_eq!(counts, wanted);
            assert_eq!(plan_moves(&self.groups, &self.present, &self.sites, wanted), []);
            moves.len()
        }

        fn are_racks_apart(&self) -> bool {
            let rack = |node: &usize| self.sites[self.present[*node]].rack;
            self.groups.iter().all(|it| BTreeSet::from_iter(it.iter().map(rack)).len() == it.len())
        }
    }

    #[test]
    fn only_the_surplus_moves_and_machines_gain_no_partners() {
        let mut fleet = fleet(400, 8, 0..800);
        assert_eq!(fleet.resize(&[4; 800]), 1_600);
        let machines = |it: &Vec<usize>| BTreeSet::from_iter(it.iter().map(|&n| fleet.present[n]));
        assert_eq!(BTreeSet::from_iter(fleet.groups.iter().map(machines)).len(), 200);
        assert_eq!(fleet.resize(&[[8; 400], [0; 400]].concat()), 1_600);
    }

    #[test]
    fn any_shares_that_allow_it_keep_a_cluster_on_different_machines() {
        let mut fleet = fleet(4, 3, 0..6);
        for digits in 0..4_u32.pow(6) {
            let wanted = [0, 1, 2, 3, 4, 5].map(|nth| digits / 4_u32.pow(nth) % 4);
            if wanted.iter().sum::<u32>() == 12 {
                fleet.resize(&wanted);
            }
        }
    }

    #[test]
    fn two_copies_in_one_rack_are_parted() {
        let mut fleet = fleet(8, 2, [0, 1, 0, 1, 2, 3, 2, 3]);
        assert!(!fleet.are_racks_apart());
        assert_eq!(fleet.resize(&[2; 8]), 8);
        assert!(fleet.are_racks_apart());
    }

    #[test]
    fn nothing_moves_for_racks_that_are_too_few() {
        assert_eq!(fleet(4, 2, [0, 0, 1, 1]).resize(&[2; 4]), 0);
    }
}
