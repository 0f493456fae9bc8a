//! The nodes that this crate adds to DataFusion's plans.
//!
//! Each implements [`Operation`], and gets what it needs from its `context`. Every node of every
//! plan here has one partition, because parallelism comes from tasks. A task is then a single
//! future, which is cheap to start and can be moved between priority pools.

mod aggregates;
mod bounds;
pub mod compiled;
mod context;
mod control;
mod exchanges;
mod holders;
mod joins;
mod lightness;
mod measured;
mod order;
mod packed_sort;
pub mod parameters;
mod reading;
mod shipping;
mod streak;
mod windows;
mod writing;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeIterator, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{
    EquivalenceProperties, LexOrdering, PhysicalExpr, ScalarFunctionExpr,
};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning,
    PlanProperties, ReplaceChildrenOptions,
};
use understudy_functions::Effects;

pub use context::{FragmentRunner, RunFragment, RunningTask};
use control::apply::Apply;
pub use control::barrier::Barrier;
pub use control::concat::Concat;
pub use control::in_turn::InTurn;
pub use exchanges::intermediate::IntermediateGather;
pub use holders::Holders;
pub use shipping::codec::{Codec, Outline};
pub use writing::restarts::Restarts;

pub use aggregates::grouping::distinct_bits::DistinctBits;
pub use aggregates::grouping::grouper::grouper_of;

pub use aggregates::part_cache::PartCache;
pub use aggregates::per_part::PerPart;
pub use aggregates::rollups::RollupAccess;
pub use aggregates::rollups::groups::{MIN_ROWS_PER_GROUP, ViewGroups, WEIGHT, WEIGHT_NAME};
use control::given::Given;
pub use control::materialize::{Location, Materialize, MaterializedScan, Partition};
pub use control::recursion::LastRound;
use control::row_by_row::RowByRow;
pub use control::row_by_row::with_single_rows;
use datafusion::physical_expr::expressions::Literal;
pub use exchanges::edges::{
    Exchange, Fragment, GatewayBroadcast, Gather, Payload, RowPartitioning,
};
pub use exchanges::receive::Receive;
pub use joins::hash_join::MAX_HASH_TABLE_SHARE;
pub use joins::key_set::KeySet;
pub use joins::loop_join::{Indexing, Nearest};
pub use joins::runtime_filter::{CollectKeys, CollectedKeys, KeyFilter, Keys, RuntimeFilter};
pub use joins::spilled_join::Spilling;
pub use lightness::is_light;
pub use measured::{Steps, measured, step_for, steps_of};
pub use order::is_sorted;
pub use reading::labelling::lookup_keys;
pub use reading::parallel::{probes, suits_threads};
pub use reading::scan::{ConditionOfRows, Restriction, Scan, ScanOrigin};
pub use shipping::kept::{Kept, pack, pack_merging};
pub use shipping::round_trip::check_stage;
pub use shipping::template::{DecodedTemplate, PlanTemplates};
use understudy_dispatch::{Batches, in_safe_batches, yielding};
pub use windows::foremost::Foremost;
pub use writing::export::ToFiles;
pub use writing::export::{exported_files, exporting};
pub use writing::sink::Output;
pub use writing::sink::{RenewedGrant, Sink};

pub type Plan = Arc<dyn ExecutionPlan>;
pub type Expression = Arc<dyn PhysicalExpr>;

/// All that differs between our nodes. `Display` gives the line of `EXPLAIN`.
pub trait Operation: fmt::Debug + fmt::Display + Send + Sync + Sized + 'static {
    const NAME: &str;

    /// A node that only marks its one input for other rewrites passes its rows on.
    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(inputs[0].execute(0, context)?)
    }

    /// The order in which the rows come, if any.
    fn ordering(&self) -> Option<&LexOrdering> {
        None
    }

    /// A copy that has forgotten its earlier runs, if it remembers any.
    fn afresh(&self) -> Option<Self> {
        None
    }

    fn plan(self, schema: SchemaRef, inputs: Vec<Plan>) -> Plan {
        let equivalences =
            EquivalenceProperties::new_with_orderings(schema, self.ordering().cloned());
        let one = Partitioning::UnknownPartitioning(1);
        let properties =
            PlanProperties::new(equivalences, one, EmissionType::Incremental, Boundedness::Bounded);
        Arc::new(Operator { operation: Arc::new(self), inputs, properties: Arc::new(properties) })
    }

    /// Like [`plan`](Self::plan), with the very properties of another node, so that nodes above
    /// need not change. Properties are not sent to workers, so a node that will be sent must not
    /// take any in this way.
    fn in_place_of(self, other: &Plan, inputs: Vec<Plan>) -> Plan {
        Arc::new(Operator {
            operation: Arc::new(self),
            inputs,
            properties: other.properties().clone(),
        })
    }

    /// The operation of `plan`'s top node, if it is of this kind.
    fn of(plan: &Plan) -> Option<&Self> {
        plan.downcast_ref::<Operator<Self>>().map(|operator| &*operator.operation)
    }

    /// The same, for one who outlives the plan.
    fn shared_of(plan: &Plan) -> Option<Arc<Self>> {
        plan.downcast_ref::<Operator<Self>>().map(|operator| operator.operation.clone())
    }
}

#[derive(Debug)]
struct Operator<T> {
    operation: Arc<T>,
    inputs: Vec<Plan>,
    properties: Arc<PlanProperties>,
}

impl<T: Operation> DisplayAs for Operator<T> {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.operation, formatter)
    }
}

impl<T: Operation> ExecutionPlan for Operator<T> {
    fn name(&self) -> &str {
        T::NAME
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Expression) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, inputs: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Operator {
            operation: self.operation.afresh().map_or_else(|| self.operation.clone(), Arc::new),
            inputs,
            properties: self.properties.clone(),
        }))
    }

    fn reset_state(self: Arc<Self>) -> Result<Plan> {
        let Some(operation) = self.operation.afresh().map(Arc::new) else { return Ok(self) };
        let (inputs, properties) = (self.inputs.clone(), self.properties.clone());
        Ok(Arc::new(Operator { operation, inputs, properties }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        assert_eq!(partition, 0, "{} has one partition", T::NAME);
        let batches =
            in_safe_batches(self.operation.clone().run(&self.inputs, self.schema(), context)?);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), yielding(batches))))
    }
}

/// The rewrites that a worker makes to its own copy of a plan, just before running it.
/// `shown` is the part of it that is a fragment of the plan that `EXPLAIN` shows, if any part is.
pub fn for_this_worker(plan: &Plan, shown: Option<&Plan>, running: &RunningTask) -> Result<Plan> {
    let plan = aggregates::per_part::only_if_repeated(plan, running)?;
    let plan = compiled::expanded_over_large_scans(&plan)?;
    aggregates::rollups::lookups::note_lookups(&plan)?;
    let ready = for_running(&reading::parallel::with_threads(plan)?)?;
    let Some(shown) = shown.filter(|_| running.caller.query.is_analyzed) else { return Ok(ready) };
    let steps = steps_of(shown, running.task.fragment);
    measured(&ready, &steps, &running.caller.row_counts, Some(running.worker.id()))
}

/// The rewrites that both gateways and workers make to a plan just before running it.
pub fn for_running(plan: &Plan) -> Result<Plan> {
    if compiled::is_ready(plan) {
        return Ok(plan.clone());
    }
    let plan = control::recursion::with_own_recursion(&order::without_assumed_order(plan)?)?;
    let plan = reading::labelling::with_labelling(&plan)?;
    let plan =
        joins::deduplicate::before_semi_joins(&aggregates::grouping::with_own_groupings(&plan)?)?;
    let plan = bounds::sort_memory::with_sized_batches(&plan)?;
    joins::hash_join::with_own_hash_joins(&bounds::checked::with_checkpoints(
        &bounds::window_memory::within_memory(&plan)?,
    )?)
}

/// A fragment's plan made ready to run over `rows`, which stand for what each of its scans gives,
/// from the top down.
pub fn over_rows(plan: &Plan, rows: Vec<RecordBatch>) -> Result<Plan> {
    fn replace(plan: &Plan, rows: &mut std::vec::IntoIter<RecordBatch>) -> Result<Plan> {
        if Scan::of(plan).is_some() {
            let batch =
                Some(rows.next().expect("each scan has rows")).filter(|it| it.num_rows() > 0);
            let batches = Box::pin(futures::stream::iter(batch.map(Ok)));
            return Ok(Given::once(batches).in_place_of(plan, Vec::new()));
        }
        if PerPart::of(plan).is_some() {
            return replace(PerPart::partial_beneath(plan), rows);
        } else if Kept::of(plan).is_some() {
            return replace(plan.children()[0], rows);
        }
        let inputs = plan.children().into_iter().map(|input| replace(input, rows));
        with_like_inputs(plan, inputs.collect::<Result<_>>()?)
    }
    for_running(&replace(plan, &mut rows.into_iter())?)
}

/// The same columns under the names that `schema` gives them.
pub fn relabel(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let (_, columns, rows) = batch.into_parts();
    let options = datafusion::arrow::array::RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// The values of the expressions for a batch's rows.
fn columns_for(expressions: &[Expression], batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    expressions.iter().map(|it| it.evaluate(batch)?.into_array(batch.num_rows())).collect()
}

/// `plan`'s top node over other inputs.
pub fn with_inputs(plan: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
    if plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return Ok(plan.clone());
    }
    plan.clone()
        .replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))
}

/// A fresh copy of `plan`'s top node, over inputs with the properties that its own have. Much the
/// cheaper.
pub fn with_like_inputs(plan: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
    plan.clone()
        .replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))?
        .reset_state()
}

/// The effects of the calls that a node itself makes.
pub fn effects_of(node: &Plan) -> Effects {
    let mut effects = Effects::default();
    let mut visit = |expression: &Expression| {
        expression.apply(|part| {
            if let Some(call) = part.downcast_ref::<ScalarFunctionExpr>() {
                let is_by_constant = call.args().get(1).is_some_and(|it| it.is::<Literal>());
                effects = effects | Effects::of_function(call.fun()).divided(is_by_constant);
            }
            Ok(TreeNodeRecursion::Continue)
        })
    };
    let visited = match (Apply::of(node), RowByRow::of(node)) {
        (Some(apply), _) => visit(&apply.call),
        (_, Some(rows)) => rows.expressions.iter().apply_until_stop(visit),
        _ => node.apply_expressions(&mut visit),
    };
    visited.expect("the visitor does not fail");
    effects
}

/// Those of all the nodes of these plans, as far as their fragment goes.
pub fn effects_within<'p>(plans: impl IntoIterator<Item = &'p Plan>) -> Effects {
    plans.into_iter().flat_map(nodes_of).map(effects_of).sum()
}

/// Every node of one fragment, from the top down.
pub fn nodes_of(plan: &Plan) -> impl Iterator<Item = &Plan> {
    // Most nodes have one input, and then the stack is never allocated.
    let (mut next, mut unvisited) = (Some(plan), Vec::new());
    std::iter::from_fn(move || {
        let node = next.or_else(|| unvisited.pop())?;
        let mut inputs = node.children().into_iter();
        next = inputs.next();
        unvisited.extend(inputs.rev());
        Some(node)
    })
}
