//! Pushback: a worker that finds only a few rows sends them as they are, and the gateway runs the
//! fragment once over the rows of all such workers.
//!
//! Pushing a plan down to the rows pays when they are many. For a few dozen, starting the plan's
//! operators costs ten times what reading the rows does, and that cost is paid on every worker. So
//! unless a fragment is expected to be large, the gateway first sends only its scans. A worker
//! answers with their rows, or says that they are too many, and only then is it sent the plan.
//!
//! This gives the same answer because a task may cover any set of slices. The gateway simply acts
//! as the task for all the slices whose rows it was sent. Each slice is still covered exactly
//! once, and at the same snapshot.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::TryStreamExt;
use understudy_dispatch::{
    Assignment, Batches, Count, PriorityPool, Read, Scanned, ScannedRows, Scatter,
};
use understudy_host::codec;
use understudy_host::miniature::Shortcut;
use understudy_operators::compiled::Compiled;
use understudy_operators::{
    Concat, Fragment, GatewayBroadcast, Kept, Operation, PerPart, Plan, Scan, is_light, nodes_of,
    over_rows,
};
use xxhash_rust::xxh3::xxh3_64;

use super::Attempt;
use super::groups::in_groups;

/// Among more tasks than this each may send fewer rows, so that the gateway gets no more in all.
const FULL_SHARES: usize = 16;
/// A share is cut no further than to this fraction, since a few workers may hold all the rows.
const SMALLEST_SHARE: usize = 32;

/// The planner takes a value to be its column's most common one, so most scans find far fewer rows
/// than it expects.
const OVERESTIMATE: f64 = 32.0;

/// Pushback is not tried again for the same scans if one task in this many declines.
const MAX_DECLINING: usize = 4;

/// Longer lists of values are not worth sending twice.
pub(super) const MAX_SCAN_BYTES: usize = 16 << 10;

/// A fragment for which pushback is worth trying.
pub(super) struct Pushback {
    read: Read,
    /// Stands for the scans, with their values.
    fingerprint: u64,
}

impl Pushback {
    pub fn of(attempt: &Attempt, fragment: &Fragment, tasks: usize) -> Option<Pushback> {
        let tuning = &attempt.context.tuning;
        let max_rows = tuning.pushback_rows * FULL_SHARES
            / tasks.clamp(FULL_SHARES, FULL_SHARES * SMALLEST_SHARE);
        // The gateway cannot know in advance whether it will stand for the task that leads.
        let has_one_producer = |node| GatewayBroadcast::of(node).is_some_and(|it| it.once);
        let is_promising = max_rows > 0
            && fragment.rows <= (tasks * max_rows) as f64 * OVERESTIMATE
            && attempt.expected_pool() <= PriorityPool::Steady
            && nodes_of(&fragment.plan)
                .all(|node| suits_gateway(node) && is_light(node) && !has_one_producer(node));
        let scans = Vec::from_iter(nodes_of(&fragment.plan).filter_map(Scan::of));
        // Workers would look at the rows, which are far more than the groups that were estimated.
        // A glance costs a process little more, once for all its workers, and is never declined.
        let suits_glances = || {
            Kept::is_wholly_compiled(&fragment.plan) && attempt.workers_for(fragment) > 2 * tasks
        };
        if !is_promising
            || suits_glances()
            || scans.is_empty()
            || scans.iter().any(|it| it.groups.is_some())
        {
            return None;
        }
        let (view, scans) = (attempt.view.clone(), codec::encode(&scans));
        let read = Read { view, scans, max_rows, tasks };
        let fingerprint = xxh3_64(&read.scans);
        let is_hopeless = read.scans.len() > MAX_SCAN_BYTES
            || attempt.gateway.feedback.were_too_many(fingerprint)
            || Kept::pushback_of(&fragment.plan).is_some_and(|lately| lately.skips_run());
        (!is_hopeless).then_some(Pushback { read, fingerprint })
    }

    /// Asks each worker for its rows. Gives the fragment's result for those that sent them, if any
    /// did, and the assignments of those that must run it themselves.
    pub async fn run(
        self,
        attempt: &Attempt,
        fragment: &Fragment,
        assignments: Vec<Assignment>,
        context: Arc<TaskContext>,
    ) -> Result<(Option<Batches>, Vec<Assignment>)> {
        let scans = Vec::from_iter(nodes_of(&fragment.plan).filter(|it| Scan::of(it).is_some()));
        let mut pieces =
            Vec::from_iter(scans.iter().map(|_| Vec::with_capacity(assignments.len())));
        let tasks = assignments.len();
        let (caller, requests) =
            (attempt.caller.clone(), in_groups::<Read>(attempt, assignments, Ok)?);
        let answers = Scatter::start(caller, self.read, None, requests, &attempt.retry_state);
        let mut declined = Vec::new();
        for answer in answers.try_concat().await? {
            let (workers, scanned) = match answer {
                Scanned::Rows(workers, scanned) => (workers, scanned),
                Scanned::TooMany(worker, slices) => {
                    declined.push((worker, slices));
                    continue;
                }
            };
            assert_eq!(scanned.len(), scans.len(), "a worker answers for every scan");
            let rows = scanned.iter().map(|piece| piece.rows as u64).sum();
            let count = Count { rows_read: rows, rows_sent: rows, ..Count::default() };
            attempt.caller.row_counts.add([((fragment.id, workers[0]), count)]);
            attempt.caller.note_task(fragment.id, workers);
            pieces.iter_mut().zip(scanned).for_each(|(pieces, piece)| pieces.push(piece));
        }
        // Groups are formed from workers in order.
        declined.sort_unstable_by_key(|(worker, _)| *worker);
        let has_failed = declined.len() * MAX_DECLINING >= tasks;
        Kept::pushback_of(&fragment.plan).inspect(|lately| lately.note(has_failed));
        if has_failed {
            attempt.gateway.feedback.note_too_many(self.fingerprint);
        }
        if pieces[0].is_empty() {
            return Ok((None, declined));
        }
        Shortcut::Pushback.note();
        let decode = |(scan, pieces): (&Plan, Vec<_>)| ScannedRows::decode(&pieces, scan.schema());
        let rows = scans.into_iter().zip(pieces).map(decode).collect::<Result<_>>()?;
        let plan = over_rows(&fragment.plan, rows)?;
        Ok((Some(attempt.start(&fragment.plan, plan, context)?), declined))
    }
}

/// Whether the gateway can run the node in a task's place.
pub(super) fn suits_gateway(node: &Plan) -> bool {
    Scan::of(node).is_some()
        || node.is::<AggregateExec>()
        || node.is::<ProjectionExec>()
        || node.is::<FilterExec>()
        || node.is::<CooperativeExec>()
        || node.is::<HashJoinExec>()
        || node.is::<NestedLoopJoinExec>()
        || node.is::<CrossJoinExec>()
        || node.is::<UnnestExec>()
        || node.is::<SortExec>()
        || node.is::<LocalLimitExec>()
        || node.is::<WindowAggExec>()
        || node.is::<BoundedWindowAggExec>()
        || Compiled::of(node).is_some()
        || Kept::of(node).is_some()
        || PerPart::of(node).is_some()
        || Concat::of(node).is_some()
        || GatewayBroadcast::of(node).is_some()
}
