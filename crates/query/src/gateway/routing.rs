//! How many tasks a fragment has, and where they run.
//!
//! A process has one task over the slices of all its workers, and that takes as many threads as
//! its scans can use. Not all work can be shared among threads: a hash table is built by one, and
//! so are a final aggregate and the parcels of an exchange. So a process has a few tasks if they
//! have many rows each, as long as the fragment's messages stay few.

use understudy_dispatch::{Assignment, Division, PriorityPool};
use understudy_host::miniature::scaled;
use understudy_operators::{Fragment, Operation, Sink, suits_threads};

use super::Attempt;

/// A process has a further task for a fragment without exchanges if each then has so many rows.
const ROWS_PER_LONG_TASK: f64 = 200e3;
const MAX_LONG_TASKS: usize = 512;

impl Attempt {
    /// A fragment's tasks, in order of their workers. Between them they hold each slice once.
    pub(super) fn route(&self, fragment: &Fragment, staged: bool) -> Vec<Assignment> {
        self.route_by(fragment, staged, self.division_for(fragment, staged))
    }

    pub(super) fn route_by(
        &self,
        fragment: &Fragment,
        staged: bool,
        division: Division,
    ) -> Vec<Assignment> {
        let (node, map) = (self.node(), self.node().council.map());
        let workers = map.layout.worker_count();
        let most = match self.caller.query.is_frugal {
            // A shuffle has buffers for each pair of tasks.
            true => workers,
            false => self.context.tasks_for(fragment.rows, staged),
        };
        let slices = fragment.slices(&map.layout);
        if slices.is_empty() {
            let wanted = self.context.tuning.readers_for(fragment.rows, &node.peers.machines());
            let chosen = self.retry_state.pick(node, &map, wanted.clamp(1, most), division);
            return chosen.into_iter().map(|worker| (worker, Vec::new())).collect();
        }
        let assignments = self.retry_state.divide(node, &map, slices, division);
        let has_only_own = |(worker, slices): &Assignment| {
            slices.iter().all(|it| map.layout.slice(it.0).cluster == map.layout.cluster_of(*worker))
        };
        if most <= workers || !assignments.iter().all(has_only_own) {
            return assignments;
        }
        let singly = |(worker, slices): Assignment| {
            slices.into_iter().map(move |slice| (worker, vec![slice]))
        };
        assignments.into_iter().flat_map(singly).collect()
    }

    /// About how many workers hold the slices that a fragment reads.
    pub(super) fn workers_for(&self, fragment: &Fragment) -> usize {
        let layout = &self.context.layout;
        fragment.slices(layout).len().clamp(1, layout.worker_count())
    }

    /// Whether one task may stand for several workers. It then has the temporary files of all on
    /// one worker's disk, and its operators hold the rows of all.
    pub(super) fn may_span_workers(&self) -> bool {
        !self.caller.query.is_frugal && !self.retry_state.has_lacked_disk()
    }

    fn division_for(&self, fragment: &Fragment, staged: bool) -> Division {
        let tuning = &self.context.tuning;
        // It writes to the disks of the workers that it reads.
        let writes_in_place = || !fragment.slices(&self.context.layout).is_empty();
        if !self.may_span_workers() || (Sink::of(&fragment.plan).is_some() && writes_in_place()) {
            return Division::ByWorker;
        }
        let most_tasks = if staged {
            let worthwhile = (fragment.rows / tuning.rows_per_task) as usize;
            // The rows of its own scans fill no stream that comes to it.
            let received = fragment.exchanges().map(|it| it.rows).reduce(f64::max);
            let streamed = received.filter(|_| suits_threads(&fragment.plan));
            worthwhile.min(tuning.max_exchanging_tasks(streamed.unwrap_or(fragment.rows)))
        } else if self.first_pool(fragment) == PriorityPool::Quick || suits_threads(&fragment.plan)
        {
            0
        } else {
            ((fragment.rows / scaled(ROWS_PER_LONG_TASK)) as usize).min(MAX_LONG_TASKS)
        };
        Division::ByProcess { most_tasks }
    }
}
