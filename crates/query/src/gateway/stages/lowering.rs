//! Turning fragments into the library's stages, and exchanges into its boundaries.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ExecutionPlanProperties, Partitioning};
use datafusion_distributed::{
    BroadcastExec, NetworkBoundary, NetworkBroadcastExec, NetworkCoalesceExec, NetworkShuffleExec,
    Stage,
};
use understudy_placement::{BUCKETS, Bucket, Hashing, WorkerId};
use understudy_rows::Filter;
use uuid::Uuid;

use super::coordinator::RoutedStage;
use super::relays::Relays;
use crate::dispatch::Assignment;
use crate::gateway::Attempt;
use crate::operators::{
    Concat, Exchange, Expression, Fragment, FromRelay, GatewayBroadcast, Gather, Operation, Plan,
    Routes, RowPartitioning, Sink, StageHead,
};
use crate::planner::merge_again;
use crate::pools::PriorityPool;
use crate::transport::{CachedBroadcast, FragmentId, PAGE_BYTES};

/// About how much waits at one end of a boundary, in a page for each of its streams.
const BYTES_IN_FLIGHT: usize = 2 << 20;

pub(super) struct Lowering<'a> {
    attempt: &'a Attempt,
    pool: PriorityPool,
    spools: bool,
    /// Names this run of the stages. An attempt may run a fragment several times.
    pub run: Uuid,
    pub stages: HashMap<FragmentId, RoutedStage>,
}

/// A stage whose tasks are routed, but whose readers are not yet known.
struct Producer {
    id: FragmentId,
    plan: Plan,
    /// See [`StageHead::computes_keys`].
    computes_keys: bool,
    tasks: Vec<Assignment>,
    /// The cached broadcasts that its own fragment names.
    broadcasts: Vec<Arc<CachedBroadcast>>,
}

/// Ranges of buckets, each by its first, and the reader that takes it.
type BucketRanges = Vec<(Bucket, usize)>;

/// How a producer's rows are divided between its readers.
struct Division {
    readers: usize,
    /// For a shuffle: the columns that are hashed, how, and where the rows then go.
    shuffle: Option<(Vec<usize>, Hashing, BucketRanges)>,
    /// How many of the producer's columns the readers get.
    width: usize,
}

impl<'a> Lowering<'a> {
    pub fn new(attempt: &'a Attempt, pool: PriorityPool, spools: bool) -> Lowering<'a> {
        let run = Uuid::from_u64_pair(attempt.caller.query.number, attempt.node().host.random());
        Lowering { attempt, pool, spools, run, stages: HashMap::new() }
    }

    /// The plan with which the gateway reads the fragment.
    pub fn top(&mut self, Gather { fragment, order }: &Gather) -> Result<Plan> {
        let mut top = self.producer(fragment, fragment.plan.clone())?;
        let merges = !Arc::ptr_eq(&merge_again(&fragment.plan, top.plan.clone())?, &top.plan);
        let shrinks = merges && (order.is_none() || fragment.plan.fetch().is_some());
        if shrinks && top.tasks.len() > self.attempt.context.tuning.max_direct_tasks {
            // As intermediate aggregators do for a fragment without exchanges.
            let group_size = top.tasks.len().isqrt();
            top = self.combined(top, group_size)?;
            top.plan = merge_again(&fragment.plan, top.plan)?;
        }
        let gathered = self.coalesced(top, 1)?;
        Ok(match order.clone() {
            Some(order) => Arc::new(SortPreservingMergeExec::new(order, gathered)),
            None => Arc::new(CoalescePartitionsExec::new(gathered)),
        })
    }

    /// Routes a fragment's tasks, and lowers the exchanges of its `plan`.
    fn producer(&mut self, fragment: &Fragment, plan: Plan) -> Result<Producer> {
        let tasks = self.route(fragment);
        let lower = |node: Plan| match Exchange::of(&node) {
            Some(exchange) => self.exchange(exchange, &tasks).map(Transformed::yes),
            None => Ok(Transformed::no(node)),
        };
        let plan = plan.transform_up(lower).data()?;
        assert_eq!(plan.output_partitioning().partition_count(), 1);
        let broadcasts = GatewayBroadcast::cached_in(&fragment.plan);
        let computes_keys = plan.schema().fields().len() > fragment.plan.schema().fields().len();
        Ok(Producer { id: fragment.id, plan, computes_keys, tasks, broadcasts })
    }

    fn route(&self, fragment: &Fragment) -> Vec<Assignment> {
        let (attempt, layout) = (self.attempt, &self.attempt.context.layout);
        let is_large =
            fragment.rows >= attempt.context.tuning.rows_per_task * layout.worker_count() as f64;
        let tasks = match Sink::of(&fragment.plan).filter(|sink| sink.restarts.is_some()) {
            // Each task then writes to its own slices, and to no other task's.
            Some(sink) if self.spools || is_large => {
                let written = layout.slices_for_filter(&sink.grant.table, &Filter::default());
                let slices =
                    BTreeSet::from_iter(fragment.slices(layout).into_iter().chain(written));
                attempt.retry_state.assign(attempt.node(), &attempt.node().council.map(), slices)
            }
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

    /// The plan with which each of `readers` gets its rows of an exchange.
    fn exchange(&mut self, exchange: &Exchange, readers: &[Assignment]) -> Result<Plan> {
        let Exchange { fragment, partitioning, rows } = exchange;
        let width = fragment.plan.schema().fields().len();
        let (plan, shuffle) = match partitioning {
            RowPartitioning::Broadcast => (fragment.plan.clone(), None),
            RowPartitioning::Shuffle(keys, hashing) => {
                let (plan, keys) = with_key_columns(fragment.plan.clone(), keys.clone())?;
                (plan, Some((keys, *hashing, self.buckets_of(readers))))
            }
        };
        let division = |readers, width, reader_for: &dyn Fn(usize) -> usize| {
            let shuffle = shuffle.as_ref().map(|(keys, hashing, ranges)| {
                let ranges = ranges.iter().map(|&(first, reader)| (first, reader_for(reader)));
                (keys.clone(), *hashing, ranges.collect())
            });
            Division { readers, shuffle, width }
        };
        let mut producer = self.producer(fragment, plan)?;
        let Relays { producers_each, consumers_each } = Relays::between(
            producer.tasks.len(),
            readers.len(),
            *rows,
            &self.attempt.context.tuning,
        );
        if producers_each > 1 {
            producer = self.combined(producer, producers_each)?;
        }
        if consumers_each == 1 {
            return self.crossed(producer, division(readers.len(), width, &|reader| reader));
        }

        // Combining relays run on the first worker of their group, so these take the last.
        let last = |group: &[Assignment]| (group[group.len() - 1].0, Vec::new());
        let tasks: Vec<_> = readers.chunks(consumers_each).map(last).collect();
        let with_keys = producer.plan.schema().fields().len();
        let by_group = division(tasks.len(), with_keys, &|reader| reader / consumers_each);
        let plan = self.crossed(producer, by_group)?;
        let relay = self.relay(plan, tasks);
        self.spread(relay, division(consumers_each, width, &|reader| reader % consumers_each))
    }

    /// A slice's buckets go to the task that scans it. Those of a slice that none scans may go to
    /// any, so long as every exchange into the fragment agrees.
    fn buckets_of(&self, readers: &[Assignment]) -> BucketRanges {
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

    /// A stage of relays, each of which gives all the rows of up to `group_size` producers.
    fn combined(&mut self, producer: Producer, group_size: usize) -> Result<Producer> {
        let (workers, schema) = (Vec::from_iter(producer.workers()), producer.plan.schema());
        let relays = workers.len().div_ceil(group_size);
        // The library makes its groups as even as they can be, with the larger ones first.
        let (smaller, larger_groups) = (workers.len() / relays, workers.len() % relays);
        let first =
            |relay: usize| (workers[relay * smaller + relay.min(larger_groups)], Vec::new());
        let plan = Concat.plan(schema, vec![self.coalesced(producer, relays)?]);
        Ok(self.relay(plan, (0..relays).map(first).collect()))
    }

    fn relay(&self, plan: Plan, tasks: Vec<Assignment>) -> Producer {
        Producer {
            id: self.attempt.context.next_fragment(),
            plan,
            computes_keys: false,
            tasks,
            broadcasts: Vec::new(),
        }
    }

    /// The boundary at which each of `readers` gets a partition from each producer of its group.
    fn coalesced(&mut self, producer: Producer, readers: usize) -> Result<Plan> {
        let (tasks, width) = (producer.tasks.len(), producer.plan.schema().fields().len());
        let head = StageHead {
            fragment: producer.id,
            computes_keys: producer.computes_keys,
            shuffle: None,
        };
        let head = head.over(producer.plan.clone(), width);
        let boundary = NetworkCoalesceExec::try_new(head.clone(), tasks, readers)?;
        self.close(producer, head, &boundary, tasks.div_ceil(readers))
    }

    /// The boundary at which each reader gets its rows from every producer.
    fn crossed(&mut self, producer: Producer, division: Division) -> Result<Plan> {
        let (tasks, head) = (producer.tasks.len(), division.head(&producer)?);
        // A boundary is made for one reader, and finds the others' partitions by their numbers.
        let for_one = division.partitioned(head.clone(), 1)?;
        let boundary: Box<dyn NetworkBoundary> = match division.shuffle {
            Some(_) => Box::new(NetworkShuffleExec::try_new(for_one, tasks)?),
            None => Box::new(NetworkBroadcastExec::try_new(for_one, tasks)?),
        };
        let for_all = division.partitioned(head, division.readers)?;
        let streams = tasks.max(division.readers);
        division.without_token(self.close(producer, for_all, &*boundary, streams)?)
    }

    /// The boundary at which each reader gets its rows from its own group's relay alone.
    fn spread(&mut self, relay: Producer, division: Division) -> Result<Plan> {
        let plan = division.partitioned(division.head(&relay)?, division.readers)?;
        let relays = relay.tasks.len();
        let boundary = NetworkCoalesceExec::try_new(plan.clone(), relays, relays)?;
        let boundary = self.close(relay, plan, &boundary, division.readers)?;
        division.without_token(FromRelay.plan(boundary.schema(), vec![boundary]))
    }

    /// Records that the producer's tasks run `plan`, and gives the boundary that reads them. One
    /// task has at most so many `streams` of it.
    fn close(
        &mut self,
        Producer { id, tasks, plan: own, broadcasts, .. }: Producer,
        plan: Plan,
        boundary: &dyn NetworkBoundary,
        streams: usize,
    ) -> Result<Plan> {
        let Stage::Local(mut stage) = boundary.input_stage().clone() else {
            return internal_err!("a new stage has not been sent anywhere");
        };
        (stage.query_id, stage.num, stage.plan) = (self.run, id as usize, plan);
        let routed = RoutedStage {
            tasks,
            pool: self.pool,
            page_bytes: (BYTES_IN_FLIGHT / streams).clamp(PAGE_BYTES / 16, PAGE_BYTES),
            sink: Sink::of(&own).cloned(),
            broadcasts,
        };
        assert!(self.stages.insert(id, routed).is_none(), "a fragment is read in one place");
        Ok(boundary.with_input_stage(Stage::Local(stage))?)
    }
}

impl Producer {
    fn workers(&self) -> impl Iterator<Item = WorkerId> {
        self.tasks.iter().map(|(worker, _)| *worker)
    }
}

impl Division {
    fn head(&self, producer: &Producer) -> Result<Plan> {
        let shuffle = self.shuffle.clone().map(|(keys, hashing, ranges)| {
            Routes::new(self.readers, ranges).map(|routes| (keys, hashing, routes))
        });
        let head = StageHead {
            fragment: producer.id,
            computes_keys: producer.computes_keys,
            shuffle: shuffle.transpose()?,
        };
        Ok(head.over(producer.plan.clone(), self.width))
    }

    fn partitioned(&self, head: Plan, partitions: usize) -> Result<Plan> {
        if self.shuffle.is_none() {
            return Ok(Arc::new(BroadcastExec::new(head, partitions)));
        }
        let token = Arc::new(Column::new(StageHead::TOKEN, self.width));
        Ok(Arc::new(RepartitionExec::try_new(head, Partitioning::Hash(vec![token], partitions))?))
    }

    fn without_token(&self, arrived: Plan) -> Result<Plan> {
        if self.shuffle.is_none() {
            return Ok(arrived);
        }
        Ok(Arc::new(ProjectionExec::try_new(first_columns(&arrived, self.width), arrived)?))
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
