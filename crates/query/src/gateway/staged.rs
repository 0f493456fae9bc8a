//! A fragment that reads from other workers, and everything below it, as stages of
//! `datafusion-distributed`.
//!
//! The library's planner is not used, since it does not know where rows are stored. Each fragment
//! becomes a stage with its tasks already routed, and each exchange one of the library's
//! boundaries. The library hands out the plans, connects the stages and buffers between them.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use datafusion_distributed::{
    BroadcastExec, DistributedExec, DistributedExt, NetworkBoundary, NetworkBroadcastExec,
    NetworkCoalesceExec, NetworkShuffleExec, RouteTasksEvent, RouteTasksEventResponse, Stage,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::mpsc;
use understudy_placement::Hashing;
use uuid::Uuid;

use super::Attempt;
use crate::batches::Batches;
use crate::dispatch::{Assignment, Channels, StageTasks, url_of};
use crate::failure::Failure;
use crate::operators::{
    Codec, Exchange, Expression, Fragment, Gather, Operation, Plan, Routes, RowPartitioning,
    Sealed, StageHead, nodes_of,
};
use crate::pools::PriorityPool;
use crate::transport::Task;

pub(super) fn gather(attempt: Arc<Attempt>, gather: &Gather) -> Result<Batches> {
    // The library's tasks are never demoted, so a wrong estimate must not leave them beside the
    // short queries.
    let (node, pool) = (attempt.node().clone(), attempt.expected_pool().max(PriorityPool::Steady));
    let run = Uuid::from_u64_pair(attempt.caller.query.number, node.host.random());
    let mut lowering = Lowering { attempt: &attempt, run, pool, stages: HashMap::new() };
    let (top, tasks) = lowering.stage(&gather.fragment, Vec::new(), None)?;
    let gathered =
        lowering.numbered(&NetworkCoalesceExec::try_new(top, tasks, 1)?, &gather.fragment)?;
    let plan = DistributedExec::new(match gather.order.clone() {
        Some(order) => Arc::new(SortPreservingMergeExec::new(order, gathered)),
        None => Arc::new(CoalescePartitionsExec::new(gathered)),
    });

    let stages = Arc::new(lowering.stages);
    let (undelivered, mut failures) = mpsc::channel(1);
    let channels = Channels::for_gateway(attempt.caller.clone(), pool, stages.clone(), undelivered);
    let route = move |event: RouteTasksEvent| {
        let tasks =
            &stages.get(&(nodes_of(event.plan).find_map(StageHead::of)?.fragment as usize))?.tasks;
        Some(Ok(RouteTasksEventResponse::new(
            tasks.iter().map(|(worker, _)| url_of(*worker)).collect(),
        )))
    };
    let config = (node.config().with_distributed_user_codec(Codec::Whole))
        .with_distributed_channel_resolver(channels)
        .with_distributed_route_tasks_handler(route);
    let context = node.context(config);

    let batches = async move {
        let mut batches = plan.execute(0, context)?;
        Result::<_>::Ok(futures::stream::poll_fn(move |context| {
            match failures.poll_recv(context) {
                std::task::Poll::Ready(Some(failure)) => Some(Err(failure.into())).into(),
                _ => batches.poll_next_unpin(context),
            }
        }))
    };
    // What the library spawns stays in the pool in which it is started.
    Ok(node
        .pools
        .stream(pool, batches.try_flatten_stream().map_err(Failure::from))
        .err_into()
        .boxed())
}

struct Lowering<'a> {
    attempt: &'a Attempt,
    run: Uuid,
    pool: PriorityPool,
    stages: HashMap<usize, StageTasks>,
}

impl Lowering<'_> {
    /// A fragment's stage, and how many tasks it has. With `routes`, it labels each row by the hash
    /// of `keys`.
    fn stage(
        &mut self,
        fragment: &Fragment,
        keys: Vec<Expression>,
        routes: Option<(Hashing, Routes)>,
    ) -> Result<(Plan, usize)> {
        let assignments = self.attempt.route(fragment, true);
        let width = fragment.plan.schema().fields().len();
        let (plan, keys) = with_key_columns(fragment.plan.clone(), keys)?;
        let lower = |node: Plan| match Exchange::of(&node) {
            Some(exchange) => self.boundary(exchange, &assignments).map(Transformed::yes),
            None => Ok(Transformed::no(node)),
        };
        let plan = Sealed::if_deep(&plan)?.transform_up(lower).data()?;

        assert!(nodes_of(&plan).all(|node| node.output_partitioning().partition_count() == 1));

        let count = assignments.len();
        let (view, pool) = (&self.attempt.view, self.pool);
        let task = |(nth, (worker, slices))| {
            (
                worker,
                Task { fragment: fragment.id, view: view.clone(), slices, leads: nth == 0, pool },
            )
        };
        let tasks = assignments.into_iter().enumerate().map(task).collect();
        let replaced = self
            .stages
            .insert(fragment.id as usize, StageTasks { tasks, encoded: OnceLock::new() });
        assert!(replaced.is_none(), "a fragment is read in one place");
        let head = StageHead {
            fragment: fragment.id,
            shuffle: routes.map(|(hashing, routes)| (keys, hashing, routes)),
        };
        Ok((head.over(plan, width), count))
    }

    /// Each boundary is made for one reader. The library multiplies its partitions by the number
    /// that there are.
    fn boundary(&mut self, exchange: &Exchange, readers: &[Assignment]) -> Result<Plan> {
        let Exchange { fragment, partitioning } = exchange;
        let RowPartitioning::Shuffle(keys, hashing) = partitioning else {
            let (stage, tasks) = self.stage(fragment, Vec::new(), None)?;
            let broadcast = Arc::new(BroadcastExec::new(stage, 1));
            return self.numbered(&NetworkBroadcastExec::try_new(broadcast, tasks)?, fragment);
        };
        let (stage, tasks) =
            self.stage(fragment, keys.clone(), Some((*hashing, self.routes(readers)?)))?;
        let width = fragment.plan.schema().fields().len();
        let by_token = Partitioning::Hash(vec![Arc::new(Column::new(StageHead::TOKEN, width))], 1);
        let partitioned = Arc::new(RepartitionExec::try_new(stage, by_token)?);
        let shuffled =
            self.numbered(&NetworkShuffleExec::try_new(partitioned, tasks)?, fragment)?;
        Ok(Arc::new(ProjectionExec::try_new(first_columns(&shuffled, width), shuffled)?))
    }

    /// A slice's buckets go to the task that scans it. Those of a slice that none scans may go to
    /// any, so long as every exchange into the fragment agrees.
    fn routes(&self, readers: &[Assignment]) -> Result<Routes> {
        let scanning = readers
            .iter()
            .enumerate()
            .flat_map(|(task, (_, slices))| slices.iter().map(move |&(slice, _)| (slice, task)));
        let scanning: HashMap<_, _> = scanning.collect();
        if scanning.is_empty() {
            return Routes::even(readers.len());
        }
        let slices = self.attempt.context.layout.slices().iter().enumerate();
        let ranges = slices.map(|(nth, slice)| {
            (slice.first_bucket, scanning.get(&slice.id).copied().unwrap_or(nth % readers.len()))
        });
        Routes::new(readers.len(), ranges)
    }

    fn numbered(&self, boundary: &dyn NetworkBoundary, fragment: &Fragment) -> Result<Plan> {
        let Stage::Local(mut stage) = boundary.input_stage().clone() else {
            return internal_err!("a new stage has not been sent anywhere");
        };
        (stage.query_id, stage.num) = (self.run, fragment.id as usize);
        Ok(boundary.with_input_stage(Stage::Local(stage))?)
    }
}

/// `plan`, with a further column for each key that is not one already, and the keys' columns.
pub(super) fn with_key_columns(
    mut plan: Plan,
    keys: Vec<Expression>,
) -> Result<(Plan, Vec<usize>)> {
    let (width, mut computed) = (plan.schema().fields().len(), Vec::new());
    let mut column_for = |key: Expression| match key.downcast_ref::<Column>() {
        Some(column) => column.index(),
        None => {
            computed.push((key, format!("key_{}", computed.len())));
            width + computed.len() - 1
        }
    };
    let keys: Vec<_> = keys.into_iter().map(&mut column_for).collect();
    if !computed.is_empty() {
        plan = Arc::new(ProjectionExec::try_new(
            first_columns(&plan, width).into_iter().chain(computed),
            plan,
        )?);
    }

    Ok((plan, keys))
}

fn first_columns(plan: &Plan, count: usize) -> Vec<(Expression, String)> {
    let schema = plan.schema();
    let column = |index: usize| {
        let name = schema.field(index).name();
        (Arc::new(Column::new(name, index)) as Expression, name.clone())
    };
    (0..count).map(column).collect()
}
