//! Bounding the lanes of an exchange by its rows.
//!
//! A shuffle has a lane from each producer to each consumer, which among 3,200 workers would be
//! ten million. So either side may be divided into groups of neighbouring tasks, each with a
//! *relay*. A *combining* relay reads all the rows of its group of producers, and a *spreading*
//! relay passes rows to its group of consumers. Only the relays then talk to each other.
//!
//! ```text
//! producers   combining    spreading   consumers
//!     0 ─┬──▶     0 ──────▶    0  ──┬──▶ 0
//!     1 ─┘          ╲    ╱          └──▶ 1
//!     2 ─┬──▶     1 ──────▶    1  ──┬──▶ 2
//!     3 ─┘                          └──▶ 3
//! ```
//!
//! A group is one machine, so that a row crosses the network only once, and two machines have one
//! connection each way. If even that would leave too few rows for each lane, it is several.

use understudy_dispatch::{Assignment, Bounds, Machines};
use understudy_planner::Tuning;

/// Relays between machines send each row over the network twice more. So tasks that are not many
/// to a machine do without them until their streams have this fraction of the usual rows.
const THINNEST_STREAMS: f64 = 8.0;
/// A side with more relays than this has at most one for each machine.
const FEW_RELAYS: usize = 32;

/// The groups that share a relay on each side of an exchange, if that side has relays.
pub(super) struct Relays {
    pub producers: Option<Bounds>,
    pub consumers: Option<Bounds>,
}

impl Relays {
    /// The tasks of each side are in order of their workers.
    pub fn between(
        [producers, consumers]: [&[Assignment]; 2],
        rows: f64,
        machines: &Machines,
        tuning: &Tuning,
    ) -> Relays {
        let most = tuning.max_exchanging_tasks(rows);
        let is_spread =
            |tasks: &[Assignment]| 2 * machines.groups(machines.size, tasks).count() > tasks.len();
        if !machines.is_single()
            && [producers, consumers].into_iter().all(is_spread)
            && producers.len() * consumers.len()
                <= tuning.max_exchanging_tasks(rows * THINNEST_STREAMS).pow(2)
        {
            return Relays { producers: None, consumers: None };
        }
        let grouped = |tasks: &[Assignment], others: usize| {
            // Beside a single task, relays only add lanes.
            if tasks.len() <= if others > 1 { most } else { most.max(tuning.max_direct_tasks) } {
                return None;
            }
            // Each relay has a page on its way from every other, and all share the machine's link.
            let most = most.min(machines.count().max(FEW_RELAYS));
            let mut size = machines.size.min(tasks.len().isqrt().next_power_of_two());
            while machines.groups(size, tasks).count() > most {
                size *= 2;
            }
            Some(Bounds::of_sizes(machines.groups(size, tasks).map(<[_]>::len)))
        };
        Relays {
            producers: grouped(producers, consumers.len()),
            consumers: grouped(consumers, producers.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_host::MachineId;
    use understudy_placement::WorkerId;

    use super::*;

    /// The lanes between the two sides, or their relays, with eight workers on a machine.
    fn crossing(producers: usize, consumers: usize, rows: f64) -> usize {
        let machines = Machines::new(&Vec::from_iter((0..9600).map(|it| MachineId(it / 8))));
        let tasks = Vec::from_iter((0..9600).map(|it| (WorkerId(it), Vec::new())));
        let sides = [&tasks[..producers], &tasks[..consumers]];
        let relays = Relays::between(sides, rows, &machines, &Tuning::default());
        relays.producers.map_or(producers, |it| it.groups())
            * relays.consumers.map_or(consumers, |it| it.groups())
    }

    #[test]
    fn streams_follow_the_rows_and_never_the_square_of_the_workers() {
        let sizes = [1, 2, 16, 32, 33, 64, 400, 3192, 3200, 9600];
        for (producers, consumers) in sizes.iter().flat_map(|&p| sizes.map(|c| (p, c))) {
            assert!(crossing(producers, consumers, 0.0) <= 1024);
            assert!(crossing(producers, consumers, 1e7) <= 1024);
            assert!(crossing(producers, consumers, 1e12) <= 160_000);
        }
        assert_eq!(crossing(32, 32, 0.0), 32 * 32);
        assert_eq!(crossing(128, 128, 1e8), 16 * 16);
        assert_eq!(crossing(400, 400, 1e9), 50 * 50);
        assert_eq!(crossing(3200, 3200, 4e9), 400 * 400);
    }

    #[test]
    fn a_machine_of_many_workers_has_one_relay_for_each_side() {
        let machines = Machines::new(&Vec::from_iter((0..3200).map(|it| MachineId(it / 16))));
        let tasks = Vec::from_iter((0..3200).map(|it| (WorkerId(it), Vec::new())));
        let relays = Relays::between([&tasks, &tasks], 4e9, &machines, &Tuning::default());
        assert_eq!([relays.producers, relays.consumers].map(|it| it.unwrap().groups()), [200; 2]);
    }

    #[test]
    fn a_task_on_each_machine_needs_relays_only_for_few_rows() {
        let machines = Machines::new(&Vec::from_iter((0..3200).map(|it| MachineId(it / 16))));
        let tasks = Vec::from_iter((0..200).map(|it| (WorkerId(16 * it), Vec::new())));
        let has_relays = |consumers: usize, rows| {
            let sides = [&tasks[..], &tasks[..consumers]];
            Relays::between(sides, rows, &machines, &Tuning::default()).producers.is_some()
        };
        assert!(!has_relays(200, 2e8) && !has_relays(4, 2e5) && has_relays(200, 1e6));
    }
}
