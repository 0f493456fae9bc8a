//! Reaching very many workers through a few of them.
//!
//! With very many processes, a message to each is too much for a gateway. It then asks one worker
//! of each machine, which acts as an *intermediate aggregator*: it asks its group of workers, and
//! combines what they return. If an aggregator fails, the gateway asks that group itself.

use datafusion::common::Result;
use understudy_dispatch::{Assignment, Copies, TaskRequest, WORKERS_PER_MACHINE, Work};
use understudy_placement::NodeId;

use super::Attempt;

/// Among more machines than this, a group has several.
const MAX_GROUPS: usize = 64;

/// The size of the [groups](understudy_dispatch::Machines) through which the gateway reaches so
/// many tasks, unless it asks each of them itself.
pub(super) fn group_size(attempt: &Attempt, tasks: usize) -> Option<usize> {
    let (all, tuning) = (attempt.context.layout.worker_count(), &attempt.context.tuning);
    let size = all.isqrt().clamp(2, WORKERS_PER_MACHINE).max(all.div_ceil(MAX_GROUPS));
    let needs_groups = attempt.node().peers.machines().needs_groups(tasks, tuning.max_direct_tasks);
    needs_groups.then(|| size.next_power_of_two())
}

/// A request for each assignment or, if they are too many, for each group of them. `instruct` is
/// given the copies of a group's slices.
pub(super) fn in_groups<W: Work>(
    attempt: &Attempt,
    assignments: Vec<Assignment>,
    instruct: impl Fn(Copies) -> Result<W::ForAggregator>,
) -> Result<Vec<TaskRequest<W>>> {
    let Some(size) = group_size(attempt, assignments.len()) else {
        return Ok(assignments.into_iter().map(TaskRequest::from).collect());
    };
    let (node, map) = (attempt.node(), attempt.node().council.map());
    // A gateway keeps to one aggregator in each group, so that its requests share a connection, and
    // a write if they are ready together. Other gateways choose others, to spread the work.
    let turn = if let NodeId::Gateway(gateway) = node.host.node { gateway.0 as usize } else { 0 };
    let through_aggregator = |group: &[Assignment]| {
        if let [only] = group {
            return Ok(only.clone().into());
        }
        let slices: Vec<_> = group.iter().flat_map(|(_, slices)| slices).copied().collect();
        let copies = attempt.retry_state.copies(&map, slices.iter().map(|&(slice, _)| slice));
        let (worker, _) = group[turn % group.len()];
        Ok(TaskRequest { assignment: (worker, slices), for_aggregator: Some(instruct(copies)?) })
    };
    node.peers.machines().groups(size, &assignments).map(through_aggregator).collect()
}
