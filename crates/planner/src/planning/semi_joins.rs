//! `x IN (SELECT ..)` is a condition on the table that `x` comes from, so it is tested before that
//! table is joined.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_operators::{Plan, with_inputs};

use super::lineage::{Join, column_of, origin};

pub(super) fn lower(plan: Plan) -> Result<Plan> {
    let lower =
        |node: Plan| Ok(one_step_down(&node)?.map_or(Transformed::no(node), Transformed::yes));
    plan.transform_down(lower).data()
}

fn one_step_down(node: &Plan) -> Result<Option<Plan>> {
    let is_plain = |join: &&HashJoinExec| {
        *join.join_type() == JoinType::LeftSemi
            && join.filter().is_none()
            && join.projection.is_none()
    };
    let Some(semi) = node.downcast_ref::<HashJoinExec>().filter(is_plain) else { return Ok(None) };
    let below = semi.left();
    let chooses_columns = (below.downcast_ref::<ProjectionExec>()).is_some_and(|projection| {
        projection.expr().iter().all(|column| column.expr.is::<Column>())
    });
    let sources =
        semi.on().iter().map(|(key, _)| origin(below, key.downcast_ref::<Column>()?.index()));
    let sources = sources.collect::<Option<Vec<_>>>().unwrap_or_default();
    let Some(&(side, _)) = sources.first() else { return Ok(None) };
    if !(chooses_columns || Join::of(below).is_some_and(|join| join.kind == JoinType::Inner))
        || sources.iter().any(|&(other, _)| other != side)
    {
        return Ok(None);
    }
    let mut inputs: Vec<_> = below.children().into_iter().cloned().collect();
    let on = sources
        .iter()
        .zip(semi.on())
        .map(|(&(_, column), (_, key))| (column_of(&inputs[side], column), key.clone()));
    let (on, sides) = (on.collect(), vec![inputs[side].clone(), semi.right().clone()]);
    inputs[side] = semi
        .builder()
        .reset_state()
        .with_new_children(sides)?
        .with_on(on)
        .recompute_properties()
        .build_exec()?;
    with_inputs(below, inputs).map(Some)
}
