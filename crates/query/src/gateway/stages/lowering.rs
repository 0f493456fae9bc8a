//! Turning fragments into stages whose tasks are routed, and exchanges into the lanes between them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_dispatch::{
    Assignment, Bounds, CachedBroadcast, Division, EncodedStage, FragmentId, Lanes, PAGE_BYTES,
    Shuffle, Sources, Stage, StageWork, Wiring,
};
use understudy_host::codec;
use understudy_operators::{
    Codec, Exchange, Expression, Fragment, GatewayBroadcast, Gather, Operation, Plan, Receive,
    RowPartitioning, Sink, check_stage,
};
use understudy_placement::{BUCKETS, Bucket};
use understudy_planner::merge_again;
use understudy_rows::Filter;

use super::coordinator::RoutedStage;
use super::relays::Relays;
use crate::gateway::Attempt;
use crate::gateway::groups::group_size;

/// About how much waits at one end of an exchange, in a page for each of its lanes.
const BYTES_IN_FLIGHT: usize = 2 << 20;
/// Tasks that stand for several workers have the shares of up to so many.
const MAX_SHARES_IN_FLIGHT: usize = 8;
/// A query that is short of memory has pages of this fraction of the size.
const FRUGAL_FRACTION: usize = 8;

pub(super) struct Lowering<'a> {
    attempt: &'a Attempt,
    spools: bool,
    pub stages: Vec<RoutedStage>,
}

/// A stage whose tasks are routed, but whose readers are not yet known.
struct Producer {
    id: FragmentId,
    work: StageWork,
    tasks: Vec<Assignment>,
    sink: Option<Sink>,
    /// The cached broadcasts that its own fragment names.
    broadcasts: Vec<Arc<CachedBroadcast>>,
}

impl<'a> Lowering<'a> {
    pub fn new(attempt: &'a Attempt, spools: bool) -> Lowering<'a> {
        Lowering { attempt, spools, stages: Vec::new() }
    }

    /// What the gateway reads of the fragment.
    pub fn top(&mut self, Gather { fragment, order }: &Gather) -> Result<Sources> {
        let (attempt, plan) = (self.attempt, &fragment.plan);
        let mut top = self.producer(fragment, plan.clone(), None)?;
        let merges = !Arc::ptr_eq(&merge_again(plan, plan.clone())?, plan);
        let shrinks = merges && (order.is_none() || plan.fetch().is_some());
        // As intermediate aggregators do for a fragment without exchanges. A task that writes must
        // not be replaced for any reader but the gateway.
        if (shrinks || (order.is_none() && !self.spools))
            && let Some(size) = group_size(attempt, top.tasks.len())
        {
            let machines = attempt.node().peers.machines();
            let groups = Bounds::of_sizes(machines.groups(size, &top.tasks).map(<[_]>::len));
            let (sources, tasks) = self.combined(top, groups, 1);
            top = if shrinks {
                let receive = Receive { sources, max_rows: None };
                let merging = merge_again(plan, receive.plan(plan.schema(), Vec::new()))?;
                self.running(attempt.context.next_fragment(), &merging, None, tasks)?
            } else {
                self.relay(sources, tasks)
            };
        }
        Ok(self.crossed(top, Bounds::singly(0..1)))
    }

    /// Routes a fragment's tasks, and lowers the exchanges of its `plan`.
    fn producer(
        &mut self,
        fragment: &Fragment,
        plan: Plan,
        shuffle: Option<Shuffle>,
    ) -> Result<Producer> {
        let mut tasks = self.route(fragment);
        tasks.sort_by_key(|(worker, _)| *worker);
        let lower = |node: Plan| {
            let Some(exchange) = Exchange::of(&node) else { return Ok(Transformed::no(node)) };
            let (tuning, peers) = (&self.attempt.context.tuning, &self.attempt.node().peers);
            let max_rows = tuning.max_received(exchange, tasks.len(), peers.processes());
            let receive = Receive { sources: self.exchange(exchange, &tasks)?, max_rows };
            Ok(Transformed::yes(receive.plan(node.schema(), Vec::new())))
        };
        let plan = plan.transform_up(lower).data()?;
        self.running(fragment.id, &plan, shuffle, tasks)
    }

    fn running(
        &self,
        id: FragmentId,
        plan: &Plan,
        shuffle: Option<Shuffle>,
        tasks: Vec<Assignment>,
    ) -> Result<Producer> {
        let encoded = Codec::Whole.write(plan)?;
        check_stage(plan, &encoded, self.attempt.environment().functions())?;
        let (sink, broadcasts) = (Sink::of(plan).cloned(), GatewayBroadcast::cached_in(plan));
        Ok(Producer { id, work: StageWork::Plan { encoded, shuffle }, tasks, sink, broadcasts })
    }

    fn route(&self, fragment: &Fragment) -> Vec<Assignment> {
        let (attempt, layout) = (self.attempt, &self.attempt.context.layout);
        let is_large =
            fragment.rows >= attempt.context.tuning.rows_per_task * layout.worker_count() as f64;
        let sink = Sink::of(&fragment.plan).filter(|sink| sink.restarts.is_some());
        let written = sink.map(|it| layout.slices_for_filter(&it.grant.table, &Filter::default()));
        let (node, scanned) = (attempt.node(), fragment.slices(layout));
        let tasks = match written {
            // Each task then writes to its own slices, and to no other task's.
            Some(written) if self.spools || is_large => {
                let slices = BTreeSet::from_iter(scanned.into_iter().chain(written));
                attempt.retry_state.assign(node, &node.council.map(), slices)
            }
            // The same, where a few tasks would each have to call hundreds of workers.
            Some(written)
                if scanned.is_empty()
                    && attempt.may_span_workers()
                    && fragment.rows >= written.len() as f64
                    && node.peers.processes() < layout.worker_count() =>
            {
                let division = Division::ONE_FOR_EACH_PROCESS;
                attempt.retry_state.divide(node, &node.council.map(), written, division)
            }
            _ if self.spools => attempt.route_by(fragment, true, Division::ByWorker),
            _ => attempt.route(fragment, true),
        };
        if !self.spools {
            return tasks;
        }
        // A worker's slices have their other copies on different peers, and a task moves whole.
        let singly = |(worker, slices): Assignment| match slices.is_empty() {
            true => vec![(worker, slices)],
            false => slices.into_iter().map(|slice| (worker, vec![slice])).collect(),
        };
        tasks.into_iter().flat_map(singly).collect()
    }

    /// Where each of `readers` gets its rows of an exchange.
    fn exchange(&mut self, exchange: &Exchange, readers: &[Assignment]) -> Result<Sources> {
        let (attempt, Exchange { fragment, partitioning, skew, rows }) = (self.attempt, exchange);
        let (plan, shuffle) = match partitioning {
            RowPartitioning::Broadcast => (fragment.plan.clone(), None),
            RowPartitioning::Shuffle(keys, hashing) => {
                let (plan, keys) = with_key_columns(fragment.plan.clone(), keys.clone())?;
                let width = fragment.plan.schema().fields().len();
                let mut ranges = self.buckets_of(readers);
                ranges.dedup_by_key(|(_, reader)| *reader);
                (plan, Some(Shuffle { keys, hashing: *hashing, ranges, width, skew: skew.clone() }))
            }
        };
        // A join may give far more rows than it takes in.
        let fragment = Fragment { rows: fragment.rows.max(*rows), ..fragment.clone() };
        let mut producer = self.producer(&fragment, plan, shuffle)?;
        let (machines, tuning) = (attempt.node().peers.machines(), &attempt.context.tuning);
        let relays = Relays::between([&producer.tasks, readers], *rows, &machines, tuning);
        if let Some(groups) = relays.producers {
            let (sources, tasks) = self.combined(producer, groups, readers.len());
            producer = self.relay(sources, tasks);
        }
        let Some(groups) = relays.consumers else {
            return Ok(self.crossed(producer, Bounds::singly(0..readers.len())));
        };
        // Combining relays run on the first worker of their group, so these take the last.
        let last = |group| self.relay_among(readers[groups.members(group)].iter().rev());
        let tasks = (0..groups.groups()).map(last).collect();
        let sources = self.crossed(producer, groups.clone());
        let relay = self.relay(sources, tasks);
        let each = readers.len().div_ceil(groups.groups());
        Ok(self.close(relay, Lanes::ToMembers(groups.clone()), Wiring::Spread(groups), each))
    }

    /// A slice's buckets go to the task that scans it. Those of a slice that none scans may go to
    /// any, so long as every exchange into the fragment agrees.
    fn buckets_of(&self, readers: &[Assignment]) -> Vec<(Bucket, usize)> {
        let scanning = readers
            .iter()
            .enumerate()
            .flat_map(|(task, (_, slices))| slices.iter().map(move |&(slice, _)| (slice, task)));
        let (scanning, tasks) = (scanning.collect::<HashMap<_, _>>(), readers.len());
        if scanning.is_empty() {
            let first = |task| Bucket((u64::from(BUCKETS) * task as u64 / tasks as u64) as u32);
            return (0..tasks).map(|task| (first(task), task)).collect();
        }
        let slices = self.attempt.context.layout.slices();
        let ranges = slices.iter().enumerate().map(|(nth, slice)| {
            let task = scanning.get(&slice.id).copied();
            (slice.first_bucket, task.unwrap_or(nth * tasks / slices.len()))
        });
        ranges.collect()
    }

    /// Tasks that each read all the rows of one group of producers, and what they read. The rows
    /// are for so many `consumers`.
    fn combined(
        &mut self,
        producer: Producer,
        groups: Bounds,
        consumers: usize,
    ) -> (Sources, Vec<Assignment>) {
        let first = |group| self.relay_among(producer.tasks[groups.members(group)].iter());
        let tasks = Vec::from_iter((0..groups.groups()).map(first));
        let each = producer.tasks.len().div_ceil(tasks.len());
        let lanes = Lanes::ToGroups(Bounds::of_sizes([consumers]));
        (self.close(producer, lanes, Wiring::Combined(groups), each), tasks)
    }

    /// A task beside the first of a group that is not on a slow machine, if any is not.
    fn relay_among<'t>(&self, group: impl Iterator<Item = &'t Assignment>) -> Assignment {
        let speeds = self.attempt.node().speeds();
        let worker = group.map(|(worker, _)| *worker).min_by_key(|&it| speeds.is_slow(it));
        (worker.expect("a group has a task"), Vec::new())
    }

    fn relay(&self, sources: Sources, tasks: Vec<Assignment>) -> Producer {
        let (id, work) = (self.attempt.context.next_fragment(), StageWork::Relay(sources));
        Producer { id, work, tasks, sink: None, broadcasts: Vec::new() }
    }

    /// Gives every producer a lane for each of these groups of consumers.
    fn crossed(&mut self, producer: Producer, groups: Bounds) -> Sources {
        let readers = groups.groups();
        let most_lanes = readers.max(producer.tasks.len());
        self.close(producer, Lanes::ToGroups(groups), Wiring::Crossed { readers }, most_lanes)
    }

    /// Records the stage. A task at either end of its lanes has at most `most_lanes` of them.
    fn close(
        &mut self,
        Producer { id, work, tasks, sink, broadcasts }: Producer,
        lanes: Lanes,
        wiring: Wiring,
        most_lanes: usize,
    ) -> Sources {
        assert!(self.stages.iter().all(|it| it.encoded.id != id), "a fragment has one reader");
        let spread = self.attempt.node().peers.processes().max(tasks.len());
        let shares = self.attempt.context.layout.worker_count() / spread;
        let in_flight = BYTES_IN_FLIGHT * shares.clamp(1, MAX_SHARES_IN_FLIGHT);
        let mut page_bytes = (in_flight / most_lanes).clamp(PAGE_BYTES / 16, PAGE_BYTES);
        if self.attempt.caller.query.is_frugal {
            page_bytes /= FRUGAL_FRACTION;
        }
        let encoded = EncodedStage {
            id,
            stage: codec::encode(&Stage { work, page_bytes }),
            broadcasts: broadcasts.iter().map(|broadcast| broadcast.name).collect(),
            lanes,
        };
        let workers = tasks.iter().map(|(worker, _)| *worker).collect();
        self.stages.push(RoutedStage { encoded, tasks, sink, broadcasts });
        Sources { stage: id, workers, wiring }
    }
}

/// `plan`, with a further column for each key that is not one already, and the keys' columns.
fn with_key_columns(mut plan: Plan, keys: Vec<Expression>) -> Result<(Plan, Vec<usize>)> {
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
