//! The clusters of a system that was made in format 8, which did not store them in each machine's
//! directory. The rule is part of that format, and must never change.
//!
//! Each cluster takes one worker from each of the machines that have most left.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;

use serde::{Deserialize, Serialize};
use understudy_placement::{LayoutError, WorkerId, even_clusters};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Which machines a machine's clusters share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerPlacement {
    /// The same few. A dead machine's load falls heavily on them, but few second failures refuse
    /// any rows.
    #[default]
    Shared,
    /// As many as may be. That cut the worst peer's extra load from 35% to 20%, but scans gained
    /// only 4%. It is not the default because it makes losing rows about eight times as likely. Use
    /// it only if peers cannot carry a third more load. See `journal/cluster-size.md`.
    Scattered,
}

impl fmt::Display for PeerPlacement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == PeerPlacement::Shared { "shared" } else { "scattered" })
    }
}

/// Clusters for machines with these numbers of workers, which are numbered machine by machine.
pub fn across_machines(
    workers: &[u32],
    size: usize,
    spread: PeerPlacement,
) -> Result<Vec<Vec<WorkerId>>, LayoutError> {
    let mut clusters = even_clusters(workers.iter().sum::<u32>() as usize, size)?;
    // A machine is known by the number just past its last worker.
    let candidate = |end: u32, left: u32| {
        let tie = match spread {
            PeerPlacement::Shared => 0,
            PeerPlacement::Scattered => xxh3_64_with_seed(&end.to_le_bytes(), left.into()),
        };
        (left > 0).then_some((left, tie, Reverse(end)))
    };
    let ends = workers.iter().scan(0, |end, &count| {
        *end += count;
        Some((*end, count))
    });
    let mut machines: BinaryHeap<_> = ends.filter_map(|(end, left)| candidate(end, left)).collect();
    for cluster in &mut clusters {
        let mut used = Vec::new();
        for member in cluster.iter_mut() {
            if machines.is_empty() {
                machines.extend(used.drain(..));
            }
            let (left, _, Reverse(end)) =
                machines.pop().expect("there are as many workers as places");
            *member = WorkerId(end - left);
            used.extend(candidate(end, left - 1));
        }
        machines.extend(used);
        cluster.sort();
    }
    Ok(clusters)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use understudy_placement::Layout;

    use super::*;

    /// For each cluster, the machines of its workers.
    fn machines_of(workers: &[u32], size: usize, spread: PeerPlacement) -> Vec<BTreeSet<usize>> {
        let machine_by_worker: Vec<usize> = workers
            .iter()
            .enumerate()
            .flat_map(|(machine, &count)| vec![machine; count as usize])
            .collect();
        let layout = Layout::try_from(across_machines(workers, size, spread).unwrap()).unwrap();
        let machines = |cluster: &Vec<WorkerId>| {
            cluster.iter().map(|id| machine_by_worker[id.0 as usize]).collect()
        };
        layout.clusters().iter().map(machines).collect()
    }

    #[test]
    fn no_cluster_has_two_workers_on_one_machine_when_that_can_be_avoided() {
        for spread in [PeerPlacement::Shared, PeerPlacement::Scattered] {
            for workers in [&[8; 400][..], &[8; 5], &[1, 1, 4, 4, 0, 4, 1, 1], &[2; 4]] {
                assert!(
                    machines_of(workers, 4, spread).iter().all(|machines| machines.len() == 4),
                    "{workers:?}"
                );
            }
        }
    }

    #[test]
    fn one_machine_has_consecutive_clusters() {
        assert_eq!(across_machines(&[8], 4, PeerPlacement::Shared), even_clusters(8, 4));
    }

    #[test]
    fn the_spread_decides_how_many_machines_share_a_failure() {
        let peers = |spread| {
            let clusters = machines_of(&[8; 400], 4, spread).into_iter();
            clusters
                .filter(|machines| machines.contains(&0))
                .flatten()
                .collect::<BTreeSet<_>>()
                .len()
                - 1
        };
        assert_eq!(peers(PeerPlacement::Shared), 3);
        assert!(peers(PeerPlacement::Scattered) > 20);
    }
}
