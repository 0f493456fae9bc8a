//! Where each node of a plan runs.
//!
//! Going up from the scans, rows stay on their workers for as long as that is known to be right,
//! and move only when a node needs rows that lie apart to be together. A node that this module does
//! not know runs at the gateway over all of its input, which is always right.
//!
//! One rule makes the rest simple: within a fragment, every hashed row is in the task that owns its
//! *bucket*. That holds for stored rows and for shuffled ones, since both use the storage hash.

mod aggregates;
mod gateway_broadcasts;
mod joins;
mod placement;
mod reuse;
mod runtime_filters;
mod scalar_subqueries;
mod scan_conditions;
mod skew;
mod wrong_estimates;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::physical_expr::{LexOrdering, OrderingRequirements, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use futures::FutureExt;
use futures::future::BoxFuture;
use understudy_dispatch::Skew;
use understudy_host::miniature::scaled;
use understudy_operators::{
    Barrier, Concat, DistinctBits, Exchange, Expression, Foremost, Fragment, Gather, Indexing,
    LastRound, Materialize, MaterializedScan, Operation, Plan, RowPartitioning, RuntimeFilter,
    Scan, Sink, ToFiles, effects_within, is_sorted, with_inputs,
};
use understudy_placement::Hashing;
use understudy_rewrite::shared::new_id;
use understudy_rows::ColumnType;

use super::common_subplans::{is_same, repeated_in};
use super::lineage::{Join, column_of};
use super::materialized::{ReadOften, can_run_first};
use super::{Estimator, Executor, PlanContext};
use placement::{Key, Place, Placed, is_hashable};
pub(super) use reuse::Fetch;
pub use reuse::ReusablePlan;
pub(super) use wrong_estimates::Oversized;

/// A slice logs a smaller batch value by value, which costs several times what a segment does.
const SEGMENT_ROWS: f64 = 2048.0;

/// Gives the plan for the gateway to run, whose leaves are the `Gather`s of its fragments. This may
/// take time, because the small inputs that the gateway broadcasts are computed on the way, so that
/// their rows can shape the rest of the plan.
pub async fn distribute(
    plan: &Plan,
    sink: Option<Sink>,
    estimator: &Estimator,
    context: &PlanContext,
    executor: &dyn Executor,
) -> Result<Plan> {
    let writes = sink.is_some();
    if context.may_materialize() {
        let repeated = repeated_in(plan, estimator, context.tuning.max_recomputed_rows);
        context.notes.lock().repeated.extend(repeated.into_iter().map(|it| (it, new_id())));
    }
    let distributor =
        Distributor { materializes: None, estimator, context, executor, ordered: !writes, writes };
    let mut placed = distributor.place(plan).await?;
    if let Some(mut sink) = sink {
        // Exchanges that are not spooled start again as a whole, and may have tasks without slices.
        sink.local_row_ids = sink.local_row_ids.filter(|_| context.spools_exchanges);
        let is_in_place = |placed: &Placed| {
            sink.local_row_ids.is_some() || placed.writes_in_place(&sink.grant.table, &sink.outputs)
        };
        if !is_in_place(&placed) {
            placed = distributor.bring_to_slices(placed, &sink, estimator.of(plan).rows);
        }
        if !is_in_place(&placed) {
            sink.restarts = None;
            // No task that writes could be replaced, and the gateway need never be.
            if context.deposits_rows {
                placed = distributor.gather(placed, None);
            }
        }
        placed.plan = sink.over(placed.plan);
    }
    Ok(distributor.gather(placed, None).plan)
}

/// As [`distribute`], for a plan whose rows are to stay where they are computed. If that is on
/// workers, this says so, and the result gives their
/// [`Partition`](understudy_operators::Partition)s, or the rows themselves if they are to be
/// deposited.
pub(super) async fn distribute_in_place(
    plan: &Plan,
    estimator: &Estimator,
    context: &PlanContext,
    executor: &dyn Executor,
) -> Result<(Plan, bool)> {
    let distributor = Distributor {
        materializes: Some(plan),
        estimator,
        context,
        executor,
        ordered: true,
        writes: false,
    };
    let mut placed = distributor.place(plan).await?;
    let is_on_workers = placed.is_on_workers();
    if is_on_workers && !context.deposits_rows {
        placed.plan = Materialize::over(placed.plan);
    }
    Ok((distributor.gather(placed, None).plan, is_on_workers))
}

/// The state of one bottom-up pass over a plan.
#[derive(Clone, Copy)]
struct Distributor<'d> {
    /// The plan that is being materialized, which must not be taken for one of its own readers.
    materializes: Option<&'d Plan>,
    estimator: &'d Estimator,
    context: &'d PlanContext,
    executor: &'d dyn Executor,
    /// Whether anything above can observe the order of rows. A table that is being written cannot.
    ordered: bool,
    /// A sink divides its own joins into pieces, for which it must find them as they are.
    writes: bool,
}

impl Distributor<'_> {
    /// Decides where `node` runs, after doing so for its inputs, and moves their rows there.
    fn place<'p>(&'p self, node: &'p Plan) -> BoxFuture<'p, Result<Placed>> {
        async move {
            if Barrier::of(node).is_some() {
                return self.place(node.children()[0]).await;
            }
            if let Some((often, rows)) = self.read_often(node) {
                let Distributor { estimator, context, executor, .. } = *self;
                let reader = often.reader(rows, estimator, context, executor).await?;
                estimator.observe(node, estimator.of(&reader).rows);
                return self.place(&reader).await;
            }
            if let Some(scan) = Scan::of(node) {
                return Ok(self.scan(node, scan));
            }
            if MaterializedScan::of(node).is_some_and(|scan| scan.slices().next().is_some()) {
                let rows = self.estimator.of(node).rows;
                return Ok(Placed { plan: node.clone(), place: Place::Workers(None), rows });
            }
            if let Some(indexing) = Indexing::of(node) {
                return self.ordering().nearest_join(node, indexing).await;
            }
            if self.runs_on_workers(node) {
                if let Some(join) = Join::of(node) {
                    return self.ordering().join(node, join).await;
                } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
                    return self.ordering().aggregate(node, aggregate).await;
                } else if let Some(keys) = aggregates::window_partition(node) {
                    return self.ordering().window(node, keys).await;
                } else if let Some(sort) = node.downcast_ref::<SortExec>() {
                    return self.sort(node, sort).await;
                } else if let Some(limit) = node.downcast_ref::<GlobalLimitExec>() {
                    return self.ordering().limit(node, limit).await;
                } else if Concat::of(node).is_some() {
                    return self.concat(node).await;
                } else if node.is::<ProjectionExec>()
                    || node.is::<FilterExec>()
                    || node.is::<UnnestExec>()
                    || RuntimeFilter::of(node).is_some()
                    || Foremost::of(node).is_some()
                    || DistinctBits::of(node).is_some()
                    || ToFiles::of(node).is_some()
                {
                    return self.place(node.children()[0]).await?.under(node);
                }
            }
            let mut inputs = Vec::new();
            for input in node.children() {
                inputs.push(self.gather(self.ordering().place(input).await?, None).plan);
            }
            Ok(Placed::at_gateway(rebuild(node, inputs)?))
        }
        .boxed()
    }

    /// The rows of `node`, if it is one of their several readers.
    fn read_often<'p>(&self, node: &'p Plan) -> Option<(ReadOften, &'p Plan)> {
        if let Some(&ReadOften(id)) = ReadOften::of(node) {
            return Some((ReadOften(id), node.children()[0]));
        }
        let notes = self.context.notes.lock();
        let (_, id) = notes.repeated.iter().find(|(repeated, _)| is_same(repeated, node))?;
        let is_reader = self.materializes.is_none_or(|rows| !Arc::ptr_eq(node, rows));
        is_reader.then_some((ReadOften(*id), node))
    }

    fn ordering(&self) -> Self {
        Distributor { ordered: true, ..*self }
    }

    /// Shuffles rows to the workers that will store them. Otherwise each task writes to every
    /// slice, which among many workers takes too many streams, and cannot be undone task by task.
    fn bring_to_slices(&self, placed: Placed, sink: &Sink, rows: f64) -> Placed {
        let table = &sink.grant.table;
        let column = |&position: &usize| {
            let column = sink.outputs.first()?.column_for(table, position)?;
            let agreed = sink
                .outputs
                .iter()
                .all(|output| output.column_for(table, position) == Some(column));
            Some(column_of(&placed.plan, column))
                .filter(|key| agreed && is_hashable(key, &placed.plan))
        };
        let keys = table.distribution.iter().map(column).collect::<Option<Vec<_>>>();
        // Without a shuffle, every row may take a message of its own.
        let streams = rows.min(self.estimator.workers.pow(2) as f64);
        let saves_streams = streams > self.context.tuning.min_streams as f64;
        // Or a slice may get too few rows from each task for a segment, yet enough from them all.
        let tasks = self.context.tasks_for(placed.rows, true) as f64;
        let of_slice = rows / self.context.layout.slices().len() as f64;
        // An error beneath a shuffle cannot name its row, which is no loss if that has no key.
        let is_id = |&position: &usize| table.columns[position].column_type == ColumnType::Bytes;
        let makes_segments = table.key.iter().any(is_id)
            && (0.5..2.0 * tasks).contains(&(of_slice / scaled(SEGMENT_ROWS)));
        let pays = placed.is_on_workers()
            && (saves_streams || makes_segments || self.context.spools_exchanges);
        match keys.filter(|keys| pays && !keys.is_empty()) {
            Some(keys) => {
                self.exchange(placed, RowPartitioning::Shuffle(keys, Hashing::of(table)), rows)
            }
            None => placed,
        }
    }

    fn scan(&self, node: &Plan, scan: &Scan) -> Placed {
        // Where the rows are known to be would then follow from the rows of a broadcast.
        let mut restricted = scan.origin.restrictions.iter().map(|it| scan.projection[it.column]);
        if restricted.any(|position| scan.table.distribution.contains(&position)) {
            self.context.note_dependence_on_rows();
        }
        if self.context.layout.slices_for_filter(&scan.table, &scan.filter).is_empty() {
            return Placed::at_gateway(Arc::new(EmptyExec::new(node.schema())));
        }
        Placed {
            plan: match self.is_large(node) {
                true => Scan { is_large: true, ..scan.clone() }.in_place_of(node, Vec::new()),
                false => node.clone(),
            },
            place: Place::Workers(Key::stored(scan)),
            rows: self.estimator.of(node).rows,
        }
    }

    /// Whether a scan gives many rows on each of the workers that it visits.
    fn is_large(&self, node: &Plan) -> bool {
        let layout = &self.context.layout;
        let visited = |scan: &Scan| layout.slices_for_filter(&scan.table, &scan.filter).len();
        let workers = Scan::of(node).map_or(usize::MAX, visited).clamp(1, layout.worker_count());
        self.estimator.of(node).rows >= self.context.tuning.large_scan_rows * workers as f64
    }

    /// Each task sorts, or keeps its top rows, and the gateway merges.
    async fn sort(&self, node: &Plan, sort: &SortExec) -> Result<Placed> {
        if !self.ordered && sort.fetch().is_none() {
            return self.place(sort.input()).await;
        }
        let sorted = self.ordering().place(sort.input()).await?.under(node)?;
        self.context.expect_work(if sort.fetch().is_none() {
            self.estimator.of(node).rows
        } else {
            0.0
        });
        let mut merged = self.gather(sorted, Some(sort.expr().clone()));
        if let Some(fetch) = sort.fetch() {
            merged.plan = Arc::new(GlobalLimitExec::new(merged.plan, 0, Some(fetch)));
        }
        Ok(merged)
    }

    async fn limit(&self, node: &Plan, limit: &GlobalLimitExec) -> Result<Placed> {
        let mut input = self.place(limit.input()).await?;
        // DataFusion encodes a task's limit in 32 bits. It only saves work, so it can be left out.
        let each = limit.fetch().map(|fetch| limit.skip().saturating_add(fetch));
        if let Some(each) = each.filter(|&it| input.is_on_workers() && it <= u32::MAX as usize) {
            input.plan = Arc::new(LocalLimitExec::new(input.plan, each));
        }
        self.gather(input, None).under(node)
    }

    async fn concat(&self, node: &Plan) -> Result<Placed> {
        let mut branches = Vec::new();
        for branch in node.children() {
            branches.push(self.place(branch).await?);
        }
        // Branches at the gateway would be run at once to move them, and before those that precede.
        let effects = effects_within(branches.iter().map(|branch| &branch.plan));
        let bytes = |branch: &Placed| self.estimator.of(&branch.plan).bytes(&node.schema());
        let staying = branches.iter().filter(|it| it.is_on_workers());
        if let Some(largest) = staying.max_by(|one, other| bytes(one).total_cmp(&bytes(other)))
            && !effects.depends_on_order()
        {
            let mut on_workers = Vec::new();
            for branch in &branches {
                let mut moved = self.move_to_workers(branch).await?;
                if moved.is_none()
                    && can_run_first(&branch.plan)
                    && self.is_worth_depositing(bytes(branch), bytes(largest))
                {
                    let deposited = self.deposit(&branch.plan, largest).await?;
                    moved = self.move_to_workers(&deposited).await?;
                }
                let Some(moved) = moved else { break };
                on_workers.push(moved);
            }
            if on_workers.len() == branches.len() {
                let rows = on_workers.iter().map(|branch| branch.rows).sum();
                let plan =
                    with_inputs(node, on_workers.into_iter().map(|branch| branch.plan).collect())?;
                return Ok(Placed { plan, place: Place::Workers(None), rows });
            }
        }
        let branches = branches.into_iter().map(|branch| self.gather(branch, None).plan).collect();
        Ok(Placed::at_gateway(with_inputs(node, branches)?))
    }

    /// Whether workers know every function that the node calls. Those of a session are known only
    /// at its gateway.
    fn runs_on_workers(&self, node: &Plan) -> bool {
        let known = self.context.environment.state().scalar_functions();
        let is_unknown = |expression: &Expression| {
            let call = expression.downcast_ref::<ScalarFunctionExpr>();
            Ok(call.is_some_and(|call| {
                known.get(call.name()).is_none_or(|known| **known != *call.fun())
            }))
        };
        let stop_at_unknown = &mut |expression: &Expression| {
            Ok(if expression.exists(is_unknown)? {
                TreeNodeRecursion::Stop
            } else {
                TreeNodeRecursion::Continue
            })
        };
        matches!(node.apply_expressions(stop_at_unknown), Ok(TreeNodeRecursion::Continue))
    }

    /// Ends the fragment that has been growing on the workers.
    fn close(&self, placed: Placed) -> Fragment {
        Fragment::new(self.context.next_fragment(), placed.plan, placed.rows)
    }

    /// Brings the rows to the gateway, unless they are there already. `order` merges sorted tasks.
    fn gather(&self, placed: Placed, order: Option<LexOrdering>) -> Placed {
        if !placed.is_on_workers() {
            return placed;
        }
        let schema = placed.plan.schema();
        Placed::at_gateway(Gather { fragment: self.close(placed), order }.plan(schema, Vec::new()))
    }

    /// Ends a fragment with a shuffle or a broadcast of about `rows` rows, from workers to workers.
    fn exchange(&self, placed: Placed, partitioning: RowPartitioning, rows: f64) -> Placed {
        self.skewed_exchange(placed, partitioning, Skew::default(), rows)
    }

    fn skewed_exchange(
        &self,
        placed: Placed,
        partitioning: RowPartitioning,
        skew: Skew,
        rows: f64,
    ) -> Placed {
        assert!(placed.is_on_workers());
        self.context.expect_work(rows);
        // The readers are as many as the rows call for.
        let tuning = &self.context.tuning;
        let for_all = tuning.rows_per_task * self.estimator.workers as f64;
        let is_shuffled = matches!(partitioning, RowPartitioning::Shuffle(..));
        let rows = if tuning.distrusts_estimates && is_shuffled { rows.max(for_all) } else { rows };
        let key = match &partitioning {
            RowPartitioning::Broadcast => None,
            RowPartitioning::Shuffle(keys, hashing) => {
                Key::shuffled(keys, *hashing, &placed.plan).despite(&skew)
            }
        };
        let schema = placed.plan.schema();
        let plan = Exchange { fragment: self.close(placed), partitioning, skew, rows }
            .plan(schema, Vec::new());
        Placed { plan, place: Place::Workers(key), rows }
    }
}

/// `node` over other inputs, sorted if it needs them so.
fn rebuild(node: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
    let node = with_inputs(node, inputs)?;
    let mut sorted = Vec::new();
    for (input, required) in node.children().into_iter().zip(node.required_input_ordering()) {
        let missing = match required {
            Some(hard @ OrderingRequirements::Hard(_)) => {
                Some(hard.into_single()).filter(|order| !is_sorted(input, order))
            }
            // An aggregate sorts its own values anyway, so here DataFusion's guess will do.
            Some(soft) => {
                let (order, inferred) = (soft.into_single(), input.equivalence_properties());
                (!inferred.ordering_satisfy_requirement(order.clone())?).then_some(order)
            }
            None => None,
        };
        sorted.push(match missing {
            Some(order) => Arc::new(SortExec::new(order.into(), input.clone())),
            None => input.clone(),
        });
    }
    let node = with_inputs(&node, sorted)?;
    // These can make rows for ever without reading any, and must still give up their thread now and
    // then.
    let is_ours = Scan::of(&node).is_some() || LastRound::of(&node).is_some();
    let productive = Join::of(&node).is_some() || (node.children().is_empty() && !is_ours);
    Ok(if productive { Arc::new(CooperativeExec::new(node)) } else { node })
}
