//! Reaching very many workers through a few of them.
//!
//! With many machines, a message to each worker is too much for a gateway. It then asks one worker
//! of each machine, which acts as an *intermediate aggregator*: it asks its group of workers, and
//! combines what they return. If an aggregator fails, the gateway asks that group itself.

use datafusion::common::Result;
use understudy_dispatch::{Assignment, Copies, TaskRequest, WORKERS_PER_MACHINE, Work};
use understudy_placement::NodeId;

use super::Attempt;

/// Among more machines than this, a group has several.
const MAX_GROUPS: usize = 64;

/// The size of the [groups](understudy_dispatch::Machines) through which the gateway reaches so
/// many workers, unless it asks each of them itself.
pub(super) fn group_size(attempt: &Attempt, workers: usize) -> Option<usize> {
    let most = attempt.context.tuning.max_direct_tasks;
    // Where groups keep most messages off the network, they pay much sooner.
    let spares_network = || {
        let machines = attempt.node().peers.machines();
        !machines.is_single && machines.size >= WORKERS_PER_MACHINE / 2
    };
    let all = attempt.context.layout.worker_count();
    let size = all.isqrt().clamp(2, WORKERS_PER_MACHINE).max(all.div_ceil(MAX_GROUPS));
    (workers > most || (workers > most / 4 && spares_network())).then(|| size.next_power_of_two())
}

/// A request for each assignment or process or, if they are too many, for each group of them.
/// `instruct` is given the copies of a group's slices.
pub(super) fn in_groups<W: Work>(
    attempt: &Attempt,
    work: &W,
    mut assignments: Vec<Assignment>,
    instruct: impl Fn(Copies) -> Result<W::ForAggregator>,
) -> Result<Vec<TaskRequest<W>>> {
    if work.spans_workers() {
        assignments = attempt.retry_state.by_process(attempt.node(), assignments);
    }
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
