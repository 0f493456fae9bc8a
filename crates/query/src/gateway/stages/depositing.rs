//! Making a fragment's exchanges repeatable, so that their tasks can be replaced one by one.
//!
//! A fragment whose rows might differ from run to run is first run by itself, with the gateway as
//! its only reader. That uses the rows of exactly one run of each task, and
//! [deposits](understudy_dispatch::Deposit) them. The exchange then reads the deposit in place of
//! the fragment.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryFutureExt};
use understudy_dispatch::{Batches, FragmentId};
use understudy_operators::{
    Concat, Exchange, Expression, Fragment, GatewayBroadcast, Gather, Location, MaterializedScan,
    Operation, Plan, Scan, nodes_of,
};

use crate::gateway::Attempt;

pub(super) fn gather(
    attempt: Arc<Attempt>,
    Gather { fragment, order }: &Gather,
    context: Arc<TaskContext>,
) -> Batches {
    let (fragment, order) = (fragment.clone(), order.clone());
    let starting = async move {
        let mut locations = HashMap::new();
        for varying in varying_beneath(&fragment) {
            let whole = Gather { fragment: varying.clone(), order: None };
            let rows = gather(attempt.clone(), &whole, context.clone());
            let (location, _) = Location::deposit(attempt.node(), rows, &varying).await?;
            locations.insert(varying.id, location);
        }
        let fragment = reading_deposits(&attempt, &fragment, &locations)?;
        let rows = super::run(attempt, &Gather { fragment, order }, &context)?;
        // The deposits last for as long as tasks may read them.
        Ok(rows.inspect(move |_| _ = &locations))
    };
    starting.try_flatten_stream().boxed()
}

/// The highest of the fragments beneath this one whose rows might differ between runs.
fn varying_beneath(fragment: &Fragment) -> Vec<Fragment> {
    let highest = |Exchange { fragment, .. }: &Exchange| match nodes_of(&fragment.plan).all(repeats)
    {
        true => varying_beneath(fragment),
        false => vec![fragment.clone()],
    };
    fragment.exchanges().flat_map(highest).collect()
}

/// Whether the node is sure to give the same rows whenever its inputs do. To doubt it only costs
/// time, so just the nodes that most of a plan's rows pass through are named.
fn repeats(node: &Plan) -> bool {
    let is_known = Scan::of(node).is_some()
        || MaterializedScan::of(node).is_some()
        || Exchange::of(node).is_some()
        || GatewayBroadcast::of(node).is_some()
        || Concat::of(node).is_some()
        || node.is::<CooperativeExec>()
        || node.is::<ProjectionExec>()
        || node.is::<FilterExec>()
        || node.is::<HashJoinExec>();
    let stop_at_volatile = &mut |expression: &Expression| match is_volatile(expression) {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    };
    is_known
        && node.fetch().is_none()
        && matches!(node.apply_expressions(stop_at_volatile), Ok(TreeNodeRecursion::Continue))
}

fn reading_deposits(
    attempt: &Attempt,
    fragment: &Fragment,
    locations: &HashMap<FragmentId, Location>,
) -> Result<Fragment> {
    if let Some(location) = locations.get(&fragment.id).cloned() {
        let schema = fragment.plan.schema();
        let columns = (0..schema.fields().len()).collect();
        let plan = MaterializedScan { number: 0, location, columns }.plan(schema, Vec::new());
        return Ok(Fragment::new(attempt.context.next_fragment(), plan, fragment.rows));
    }
    let replace = |node: Plan| {
        let Some(exchange) = Exchange::of(&node) else { return Ok(Transformed::no(node)) };
        let fragment = reading_deposits(attempt, &exchange.fragment, locations)?;
        let exchange = Exchange { fragment, ..exchange.clone() };
        Ok(Transformed::yes(exchange.in_place_of(&node, Vec::new())))
    };
    Ok(Fragment { plan: fragment.plan.clone().transform_up(replace).data()?, ..fragment.clone() })
}
