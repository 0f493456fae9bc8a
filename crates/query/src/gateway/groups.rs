//! Reaching very many workers through a few of them.
//!
//! With thousands of workers, even one message to each is too much for a gateway. It then asks a
//! few that act as *intermediate aggregators*: each asks a group of workers, and combines what they
//! return. If an aggregator fails, the gateway asks that group itself.

use datafusion::common::Result;

use super::Attempt;
use crate::dispatch::{Assignment, TaskRequest, Work};
use crate::transport::Copies;

/// How many workers of a group take turns as its aggregator, since that is more work than a task
/// is. Each keeps a connection to all the others.
const AGGREGATORS_PER_GROUP: usize = 8;

/// The size of the [groups](crate::transport::Machines) through which the gateway reaches so many
/// workers, unless it asks each of them itself.
pub(super) fn group_size(attempt: &Attempt, workers: usize) -> Option<usize> {
    let all = attempt.context.layout.worker_count();
    (workers > attempt.context.tuning.max_direct_tasks).then(|| 2 << (all.ilog2().max(2) / 2 - 1))
}

/// A request for each assignment or, if they are too many, for each group of them. `instruct` is
/// given the copies of a group's slices.
pub(super) fn in_groups<W: Work>(
    attempt: &Attempt,
    assignments: Vec<Assignment>,
    instruct: impl Fn(Copies) -> Result<W::ForAggregator>,
) -> Result<Vec<TaskRequest<W>>> {
    if assignments.len() <= attempt.context.tuning.max_direct_tasks {
        return Ok(assignments.into_iter().map(TaskRequest::from).collect());
    }
    let map = attempt.node().council.map();
    let turn = attempt.caller.query.number as usize % AGGREGATORS_PER_GROUP;
    let through_aggregator = |group: &[Assignment]| {
        let slices: Vec<_> = group.iter().flat_map(|(_, slices)| slices).copied().collect();
        let copies = slices.iter().map(|&(slice, _)| (slice, *map.roles(slice))).collect();
        let (worker, _) = group[turn * group.len() / AGGREGATORS_PER_GROUP];
        Ok(TaskRequest { assignment: (worker, slices), for_aggregator: Some(instruct(copies)?) })
    };
    // Groups go by the workers' numbers, so that they stay the same when some are absent and
    // connections stay few.
    let size = attempt.context.layout.worker_count().isqrt() as u32;
    let groups = assignments.chunk_by(|(one, _), (other, _)| one.0 / size == other.0 / size);
    groups.map(through_aggregator).collect()
}
