//! Reusing a distributed plan for other values and another snapshot.
//!
//! A [`ReusablePlan`] is a finished plan with everything that belonged to one run taken out.
//! Running it again takes three steps, and none of them plans anything:
//!
//! 1. Each scan gets the filter that the new values give it, and each parameter in an expression
//!    its value.
//! 2. Each gateway broadcast is fetched again, in the order in which the planner fetched it, and
//!    restricts the same scans as it did then.
//! 3. Every node is copied without its state. They are few, since the plan is kept
//!    [compiled](understudy_operators::compiled).
//!
//! The invariant is that nothing else in the plan depends on a value or on a row. That is checked
//! against a list of the nodes that may appear, so a plan with any other is never reused. What the
//! planner may have concluded from a filter is in the [key](crate::planning::DistributedPlans).

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::memory::{DataSourceExec, MemorySourceConfig};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use understudy_functions::Effects;
use understudy_operators::compiled::{Values, compile, reads_whole_inputs};
use understudy_operators::parameters::{can_take_values, positions_in, with_values};
use understudy_operators::{
    CollectKeys, Concat, Expression, Fragment, GatewayBroadcast, Gather, Kept, Keys, Operation,
    Outline, Payload, PerPart, Plan, Restriction, RuntimeFilter, Scan, ScanOrigin, nodes_of,
    with_like_inputs,
};

use super::Distributor;
use super::aggregates::window_partition;
use super::gateway_broadcasts::Fetched;
use super::placement::Placed;
use crate::planning::context::PlanNotes;
use crate::planning::lineage::{Join, scanned_row_by_row};
use crate::planning::{BoundPlan, Estimator, Executor, PlanContext};

/// The plan was chosen for the rows that each broadcast had. If one has this many times as many,
/// and more than a few, the query is planned again.
const MAX_GROWTH: f64 = 8.0;
const FEW_ROWS: f64 = 32.0;

/// About what a node takes, and each of its columns and of the nodes of its expressions.
const NODE_BYTES: usize = 2048;
const PART_BYTES: usize = 384;

/// A distributed plan that holds no rows and no state.
pub struct ReusablePlan {
    /// Each with the parameters in its expressions.
    broadcasts: Vec<(Fetch, BTreeSet<usize>)>,
    plan: Plan,
    notes: PlanNotes,
    /// About how much memory it takes.
    pub bytes: usize,
}

/// How the planner came by the rows of one gateway broadcast.
#[derive(Clone)]
pub(in crate::planning) struct Fetch {
    pub(super) source: Placed,
    pub(super) once: bool,
    /// Present if the rows may be in the table cache.
    pub(super) outline: Option<Outline>,
    pub(super) rows: f64,
}

impl ReusablePlan {
    /// `plan` must have just been distributed for `bound`, in this context.
    pub fn of(plan: &Plan, bound: &BoundPlan, context: &PlanContext) -> Result<Option<Self>> {
        let mut notes = context.notes.lock().clone();
        let broadcasts = std::mem::take(&mut notes.fetches);
        let plans = broadcasts.iter().map(|fetch| &fetch.source.plan).chain([plan]);
        let nodes = Vec::from_iter(plans.flat_map(with_fragments));
        // The rows of a list are computed when it is planned.
        let varies = |node: &LogicalPlan| {
            Ok(matches!(node, LogicalPlan::Values(_)) && Effects::of_node(node).is_volatile)
        };
        if notes.depends_on_rows
            || bound.outline().exists(varies)?
            || !nodes.iter().all(|node| is_reusable(node, bound) && can_take_values(node))
        {
            return Ok(None);
        }
        let bytes = nodes.into_iter().map(bytes_of).sum::<Result<_>>()?;
        let keep = |mut fetch: Fetch| {
            let source = copy(&fetch.source.plan, &without_rows)?;
            let parameters = positions_in(&source);
            fetch.source.plan = if context.tuning.always_staged {
                source
            } else if !fetch.source.is_on_workers() {
                compiled(&source, bound.values())?
            } else if scanned_row_by_row(&source).is_none() {
                Kept::over(&source, bound.values(), true)?
            } else {
                // The caches of broadcasts must see its operators, so that it seldom runs.
                source
            };
            Ok((fetch, parameters))
        };
        let broadcasts = broadcasts.into_iter().map(keep).collect::<Result<_>>()?;
        let plan = Self::compiled(&copy(plan, &without_rows)?, bound, context)?;
        Ok(Some(ReusablePlan { broadcasts, plan, notes, bytes }))
    }

    /// A reusable plan in the form in which it is kept.
    pub fn compiled(plan: &Plan, bound: &BoundPlan, context: &PlanContext) -> Result<Plan> {
        match context.tuning.always_staged {
            true => Ok(plan.clone()),
            false => compiled(plan, bound.values()),
        }
    }

    /// The plan for the gateway to run with these values, or `None` if some broadcast has outgrown
    /// it.
    pub async fn instantiate(
        &self,
        bound: &BoundPlan,
        estimator: &Estimator,
        context: &PlanContext,
        executor: &dyn Executor,
    ) -> Result<Option<Plan>> {
        let distributor = Distributor {
            materializes: None,
            estimator,
            context,
            executor,
            ordered: true,
            writes: false,
        };
        *context.notes.lock() = self.notes.clone();
        let mut fetched = Vec::new();
        for (Fetch { source, once, outline, rows }, parameters) in &self.broadcasts {
            let plan = copy(&source.plan, &|node, it| distributor.fill(node, it, bound, &fetched))?;
            // The outline of a plan covers the values in its expressions.
            let values = parameters.iter().map(|&position| &bound.values()[position]);
            let outline = outline.map(|outline| outline.with_values(values)).transpose()?;
            let source = Placed { plan, ..source.clone() };
            let is_whole = |scan: &Scan| scan.filter.conditions.is_empty();
            let recurs = outline.is_some()
                && parameters.is_empty()
                && scanned_row_by_row(&source.plan).is_some_and(is_whole);
            match distributor.fetch_rows(&source, *once, outline, recurs).await? {
                Some(now) if now.0.rows <= rows.max(FEW_ROWS) * MAX_GROWTH => fetched.push(now),
                _ => {
                    context.notes.lock().start_again();
                    return Ok(None);
                }
            }
        }
        copy(&self.plan, &|node, inputs| distributor.fill(node, inputs, bound, &fetched)).map(Some)
    }
}

impl Distributor<'_> {
    /// `node` over these inputs, with what belongs to this run put back.
    fn fill(
        &self,
        node: &Plan,
        inputs: Vec<Plan>,
        bound: &BoundPlan,
        fetched: &[Fetched],
    ) -> Result<Plan> {
        Ok(if let Some(scan) = Scan::of(node) {
            let read = scan.origin.read.expect("a reusable scan is one of the query's reads");
            let origin = ScanOrigin { read: Some(read), restrictions: Vec::new() };
            let filter = bound.reads()[read].1.clone();
            let mut plan = Scan { filter, origin, ..scan.clone() }.in_place_of(node, inputs);
            for Restriction { broadcast, column, condition } in &scan.origin.restrictions {
                plan = self.restrict(&plan, *column, &fetched[*broadcast], condition)?;
            }
            plan
        } else if let Some(broadcast) = GatewayBroadcast::of(node) {
            let now = GatewayBroadcast::of(&fetched[broadcast.number].0.plan);
            now.expect("a fetch gives a broadcast").clone().in_place_of(node, inputs)
        } else {
            with_values(node, inputs, bound.values())?
        })
    }
}

/// Compiles a plan of the gateway, and the fragments that it gathers.
fn compiled(plan: &Plan, values: &Values) -> Result<Plan> {
    fn with_kept_fragments(plan: &Plan, values: &Values, is_read_whole: bool) -> Result<Plan> {
        if let Some(Gather { fragment, order }) = Gather::of(plan) {
            let kept = Kept::over(&fragment.plan, values, is_read_whole)?;
            let fragment = Fragment { plan: kept, ..fragment.clone() };
            return Ok(Gather { fragment, order: order.clone() }.in_place_of(plan, Vec::new()));
        }
        let is_whole = reads_whole_inputs(plan, is_read_whole);
        let inputs =
            plan.children().into_iter().map(|it| with_kept_fragments(it, values, is_whole));
        with_like_inputs(plan, inputs.collect::<Result<_>>()?)
    }
    compile(&with_kept_fragments(plan, values, true)?, values, true)
}

fn without_rows(node: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
    let Some(broadcast) = GatewayBroadcast::of(node) else { return with_like_inputs(node, inputs) };
    let payload = Payload::Inline(0, Bytes::new());
    Ok(GatewayBroadcast {
        payload,
        lookup_keys: Vec::new(),
        rows: None,
        source: None,
        ..*broadcast
    }
    .in_place_of(node, inputs))
}

/// Rebuilds a plan and the fragments that it gathers, from the leaves up.
fn copy(plan: &Plan, rebuild: &impl Fn(&Plan, Vec<Plan>) -> Result<Plan>) -> Result<Plan> {
    if let Some(Gather { fragment, order }) = Gather::of(plan) {
        let fragment = Fragment { plan: copy(&fragment.plan, rebuild)?, ..fragment.clone() };
        return Ok(Gather { fragment, order: order.clone() }.in_place_of(plan, Vec::new()));
    }
    let inputs = plan.children().into_iter().map(|input| copy(input, rebuild));
    rebuild(plan, inputs.collect::<Result<_>>()?)
}

/// The nodes of a plan and of the fragments that it gathers.
fn with_fragments(plan: &Plan) -> Vec<&Plan> {
    let gathered = nodes_of(plan).filter_map(Gather::of);
    nodes_of(plan).chain(gathered.flat_map(|it| with_fragments(&it.fragment.plan))).collect()
}

fn is_reusable(node: &Plan, bound: &BoundPlan) -> bool {
    if let Some(Scan { origin, filter, .. }) = Scan::of(node) {
        // Filling it in again must be able to give the filter that it has.
        let is_explained =
            |read: usize| !origin.restrictions.is_empty() || *filter == bound.reads()[read].1;
        return origin.read.is_some_and(is_explained);
    }
    let has_no_keys = |RuntimeFilter(filters): &RuntimeFilter| {
        filters.iter().all(|filter| matches!(filter.keys, Keys::Collected { .. }))
    };
    node.is::<ProjectionExec>()
        || node.is::<FilterExec>()
        || node.is::<AggregateExec>()
        || node.is::<SortExec>()
        || node.is::<GlobalLimitExec>()
        || node.is::<LocalLimitExec>()
        || node.is::<CooperativeExec>()
        || node.is::<UnnestExec>()
        || node.is::<EmptyExec>()
        || written_rows(node).is_some()
        || node.is::<PlaceholderRowExec>()
        || window_partition(node).is_some()
        || Join::of(node).is_some()
        || Concat::of(node).is_some()
        || Gather::of(node).is_some()
        || GatewayBroadcast::of(node).is_some()
        || PerPart::of(node).is_some()
        || CollectKeys::of(node).is_some()
        || RuntimeFilter::of(node).is_some_and(has_no_keys)
}

/// The rows of a `VALUES` list.
fn written_rows(node: &Plan) -> Option<&[Vec<RecordBatch>]> {
    let source = node.downcast_ref::<DataSourceExec>()?.data_source();
    source.downcast_ref().map(MemorySourceConfig::partitions)
}

fn bytes_of(node: &Plan) -> Result<usize> {
    let mut bytes = NODE_BYTES + PART_BYTES * node.schema().fields().len();
    bytes += written_rows(node)
        .into_iter()
        .flatten()
        .flatten()
        .map(RecordBatch::get_array_memory_size)
        .sum::<usize>();
    for condition in Scan::of(node).iter().flat_map(|scan| &scan.filter.conditions) {
        bytes += understudy_host::codec::encode(condition).len() * size_of::<u64>();
    }
    node.apply_expressions(&mut |expression: &Expression| {
        expression.apply(|part: &Arc<_>| {
            bytes += PART_BYTES + part.downcast_ref::<Literal>().map_or(0, |it| it.value().size());
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(bytes)
}
