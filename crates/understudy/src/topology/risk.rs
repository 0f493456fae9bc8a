//! What a choice of clusters costs when machines fail, by arithmetic and by simulation.
//!
//! Machines fail independently, in two ways: an outage keeps the disks and a loss does not. Two
//! machines are *partners* if some slice has a copy on each. Rows are refused when a machine fails
//! while a partner is away. Rows are lost when that second failure is a loss, because the survivor
//! held the only current copy.

use std::collections::BTreeMap;

use rand::Rng;
use rand_distr::{Distribution, Exp};
use understudy_placement::Layout;

const HOURS_A_YEAR: f64 = 8_766.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Failures {
    /// Outages of one machine in a year, after which its disks are intact
    #[arg(long, default_value_t = 2.0, value_parser = positive)]
    pub outages_a_year: f64,
    /// How long an outage lasts, catch-up included
    #[arg(long, default_value_t = 0.25, value_parser = positive)]
    pub outage_hours: f64,
    /// Failures of one machine in a year that lose its disks
    #[arg(long, default_value_t = 0.03, value_parser = positive)]
    pub losses_a_year: f64,
    /// How long it takes to put a new machine in its place
    #[arg(long, default_value_t = 4.0, value_parser = positive)]
    pub replacement_hours: f64,
    /// Megabytes a second that a worker can spare for rebuilding a peer
    #[arg(long, default_value_t = 100.0, value_parser = positive)]
    pub sending_rate: f64,
    /// Megabytes a second that a worker being rebuilt can take in
    #[arg(long, default_value_t = 300.0, value_parser = positive)]
    pub receiving_rate: f64,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("must be a number above zero")
}

/// The chances of its happening at least once in a year.
#[derive(Clone, Copy, Debug)]
pub struct Chances {
    pub refused: f64,
    pub lost: f64,
}

pub struct Risk {
    failures: Failures,
    /// For each machine, its partners, and how many workers' worth of its load each would take on.
    partners: Vec<BTreeMap<usize, f64>>,
    workers: Vec<u32>,
    pub rebuild_hours: f64,
}

impl Risk {
    /// `workers` is how many each machine has.
    pub fn new(layout: &Layout, workers: &[u32], data_bytes: u64, failures: Failures) -> Risk {
        let machine_of: Vec<usize> = (0..)
            .zip(workers)
            .flat_map(|(machine, &count)| vec![machine; count as usize])
            .collect();
        let mut partners = vec![BTreeMap::new(); workers.len()];
        for slice in layout.slices() {
            let (primary, fallback) =
                (machine_of[slice.primary.0 as usize], machine_of[slice.fallback.0 as usize]);
            *partners[primary].entry(fallback).or_default() +=
                1.0 / (layout.members(slice.cluster).len() - 1) as f64;
        }
        let peers = layout.clusters().iter().map(|cluster| cluster.len() - 1).min().unwrap_or(1);
        let bytes_a_second =
            1e6 * failures.receiving_rate.min(failures.sending_rate * peers as f64);
        let both_copies_bytes = 2.0 * data_bytes as f64 / layout.worker_count() as f64;
        Risk {
            failures,
            partners,
            workers: workers.to_vec(),
            rebuild_hours: both_copies_bytes / bytes_a_second / 3_600.0,
        }
    }

    /// Whether some slice has both copies on one machine, in which case the chances mean nothing.
    pub fn has_both_copies_together(&self) -> bool {
        self.partners.iter().enumerate().any(|(machine, partners)| partners.contains_key(&machine))
    }

    pub fn most_partners(&self) -> usize {
        self.partners.iter().map(BTreeMap::len).max().unwrap_or(0)
    }

    /// The share by which a machine's death can raise another's load.
    pub fn extra_load(&self) -> f64 {
        let shares = self
            .partners
            .iter()
            .flatten()
            .map(|(&partner, load)| load / f64::from(self.workers[partner]));
        shares.fold(0.0, f64::max)
    }

    fn years_away(&self, lost_disks: bool) -> f64 {
        let hours = if lost_disks {
            self.failures.replacement_hours + self.rebuild_hours
        } else {
            self.failures.outage_hours
        };
        hours / HOURS_A_YEAR
    }

    /// Good while a machine is seldom away, since it counts each pair of partners by itself.
    pub fn chances(&self) -> Chances {
        let Failures { outages_a_year, losses_a_year, .. } = self.failures;
        let away = outages_a_year * self.years_away(false) + losses_a_year * self.years_away(true);
        let exposure = away * self.partners.iter().map(BTreeMap::len).sum::<usize>() as f64;
        let chance = |second_failures: f64| -(-exposure * second_failures).exp_m1();
        Chances { refused: chance(outages_a_year + losses_a_year), lost: chance(losses_a_year) }
    }

    /// The same, by living through many years.
    pub fn simulate(&self, years: u32, random: &mut impl Rng) -> Chances {
        let Failures { outages_a_year, losses_a_year, .. } = self.failures;
        let (machines, failures_a_year) = (self.partners.len(), outages_a_year + losses_a_year);
        let gaps = Exp::new(failures_a_year * machines as f64).expect("the rates are positive");
        let (mut refused_years, mut lost_years) = (0, 0);
        for _ in 0..years {
            let (mut back_at, mut refused, mut lost) = (vec![0.0; machines], false, false);
            let mut now = gaps.sample(random);
            while now < 1.0 {
                let (machine, loss) = (
                    random.random_range(0..machines),
                    random.random_bool(losses_a_year / failures_a_year),
                );
                if self.partners[machine].keys().any(|&partner| back_at[partner] > now) {
                    refused = true;
                    lost |= loss;
                }
                back_at[machine] = f64::max(back_at[machine], now + self.years_away(loss));
                now += gaps.sample(random);
            }
            refused_years += u32::from(refused);
            lost_years += u32::from(lost);
        }
        Chances {
            refused: f64::from(refused_years) / f64::from(years),
            lost: f64::from(lost_years) / f64::from(years),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::topology::{Machine, PeerPlacement, Topology};

    #[test]
    fn the_arithmetic_agrees_with_simulation() {
        let failures = Failures {
            outages_a_year: 2.0,
            outage_hours: 0.5,
            losses_a_year: 0.3,
            replacement_hours: 4.0,
            sending_rate: 100.0,
            receiving_rate: 300.0,
        };
        for (size, spread) in
            [(4, PeerPlacement::Shared), (4, PeerPlacement::Scattered), (16, PeerPlacement::Shared)]
        {
            let machines =
                vec![Machine { workers: 8, ..Machine::new(String::new(), ".".into()) }; 48];
            let topology =
                Topology { cluster_size: size, spread, ..Topology::new(String::new(), machines) };
            let layout = topology.choose_layout().unwrap();
            let risk = Risk::new(&layout, &[8; 48], 72e12 as u64, failures);
            let (reckoned, lived) = (
                risk.chances(),
                risk.simulate(100_000, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1)),
            );
            for ratio in [reckoned.refused / lived.refused, reckoned.lost / lived.lost] {
                assert!(
                    (0.93..1.07).contains(&ratio),
                    "{size} {spread:?}: {reckoned:?} and {lived:?}"
                );
            }
        }
    }
}
