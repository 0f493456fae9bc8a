//! The order of joins, and the side of each that is held in memory.
//!
//! A tree of inner joins is taken apart into its inputs and its conditions. Then, until one input is left, the
//! two whose join gives the fewest rows are joined, the smaller on the left, where DataFusion builds its table.
//! Other joins keep their place, and only have their sides swapped.

use std::sync::Arc;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::{conjunction, split_conjunction};
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, HashJoinExecBuilder, NestedLoopJoinExec, PartitionMode,
};
use datafusion::physical_plan::projection::ProjectionExec;

use super::estimate::{Estimate, Estimator, matches};
use super::lineage::{Join, column_of, columns_in, substitute};
use crate::operators::{Expression, Plan, with_inputs};

pub(super) fn rewrite(plan: &Plan, estimator: &Estimator) -> Result<Plan> {
    if is_inner_join(plan) {
        let mut graph = Graph { estimator, inputs: Vec::new(), conditions: Vec::new(), columns: 0 };
        let output = graph.take_apart(plan)?;
        let joined = graph.put_together(&output)?;
        let schema = plan.schema();
        let columns =
            output.iter().zip(schema.fields()).map(|(&id, field)| (joined.column(id), field.name().clone()));
        return Ok(Arc::new(ProjectionExec::try_new(columns, joined.plan.clone())?));
    }
    let inputs = plan.children().into_iter().map(|input| rewrite(input, estimator)).collect::<Result<_>>()?;
    let plan = with_inputs(plan, inputs)?;
    let Some(Join { sides: [left, right], kind, null_aware: false, .. }) = Join::of(&plan) else {
        return Ok(plan);
    };
    let bytes = |side: &Plan| estimator.of(side).bytes(&side.schema());
    match (plan.downcast_ref::<HashJoinExec>(), plan.downcast_ref::<NestedLoopJoinExec>()) {
        _ if !kind.supports_swap() || bytes(left) <= bytes(right) => Ok(plan),
        (Some(join), _) => join.swap_inputs(PartitionMode::CollectLeft),
        (_, Some(join)) => join.swap_inputs(),
        _ => Ok(plan),
    }
}

/// Also true of a choice of such a join's columns.
fn is_inner_join(plan: &Plan) -> bool {
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        return projection.expr().iter().all(|column| column.expr.is::<Column>())
            && is_inner_join(projection.input());
    }
    let hash_join = plan.downcast_ref::<HashJoinExec>();
    let nulls_match = hash_join.is_some_and(|join| join.null_equality() == NullEquality::NullEqualsNull);
    Join::of(plan).is_some_and(|join| join.kind == JoinType::Inner && !nulls_match)
}

/// Each column of each input has an id, and the conditions' columns are these ids.
struct Graph<'e> {
    estimator: &'e Estimator,
    inputs: Vec<Input>,
    conditions: Vec<Condition>,
    columns: usize,
}

struct Input {
    plan: Plan,
    ids: Vec<usize>,
    estimate: Estimate,
}

struct Condition {
    expression: Expression,
    ids: Vec<usize>,
    /// If it can be a key of a hash join, its two sides.
    equates: Option<[Expression; 2]>,
}

impl Input {
    fn has(&self, id: &usize) -> bool {
        self.ids.contains(id)
    }

    fn position(&self, id: usize) -> usize {
        self.ids
            .iter()
            .position(|&known| known == id)
            .expect("columns are kept for as long as they are needed")
    }

    fn column(&self, id: usize) -> Expression {
        column_of(&self.plan, self.position(id))
    }

    /// The expression over this input, if it has all that the expression uses.
    fn localize(&self, expression: &Expression) -> Option<Expression> {
        let ids = columns_in(expression);
        let complete = !ids.is_empty() && ids.iter().all(|id| self.has(id));
        complete.then(|| substitute(expression, |id| self.column(id)).ok())?
    }
}

impl Condition {
    fn key(&self, left: &Input, right: &Input) -> Option<(Expression, Expression)> {
        let [one, other] = self.equates.as_ref().filter(|_| self.is_within(left, right))?;
        let oriented = |one, other| Some((left.localize(one)?, right.localize(other)?));
        oriented(one, other).or_else(|| oriented(other, one))
    }

    fn is_within(&self, left: &Input, right: &Input) -> bool {
        self.ids.iter().all(|id| left.has(id) || right.has(id))
    }
}

impl Graph<'_> {
    /// Gives the ids of the plan's columns.
    fn take_apart(&mut self, plan: &Plan) -> Result<Vec<usize>> {
        if !is_inner_join(plan) {
            let plan = rewrite(plan, self.estimator)?;
            let ids: Vec<_> = (self.columns..).take(plan.schema().fields().len()).collect();
            self.columns += ids.len();
            self.inputs.push(Input { estimate: self.estimator.of(&plan), plan, ids: ids.clone() });
            return Ok(ids);
        }
        let sides =
            plan.children().into_iter().map(|side| self.take_apart(side)).collect::<Result<Vec<_>>>()?;
        let by_id = |id: usize| Arc::new(Column::new("", id)) as Expression;
        for (left, right) in Join::of(plan).map_or(&[][..], |join| join.on) {
            let left = substitute(left, |column| by_id(sides[0][column]))?;
            let right = substitute(right, |column| by_id(sides[1][column]))?;
            let expression: Expression = Arc::new(BinaryExpr::new(left.clone(), Operator::Eq, right.clone()));
            self.conditions.push(Condition {
                ids: columns_in(&expression),
                expression,
                equates: Some([left, right]),
            });
        }
        let filter = (plan.downcast_ref::<HashJoinExec>().and_then(HashJoinExec::filter))
            .or_else(|| plan.downcast_ref::<NestedLoopJoinExec>()?.filter());
        if let Some(filter) = filter {
            let id_of = |ColumnIndex { index, side }: &ColumnIndex| {
                sides[usize::from(*side == JoinSide::Right)][*index]
            };
            for condition in split_conjunction(filter.expression()) {
                let expression =
                    substitute(condition, |column| by_id(id_of(&filter.column_indices()[column])))?;
                self.conditions.push(Condition { ids: columns_in(&expression), expression, equates: None });
            }
        }
        let id_of = |column| super::lineage::origin(plan, column).map(|(side, column)| sides[side][column]);
        Ok((0..plan.schema().fields().len())
            .map(|column| id_of(column).expect("an inner join adds no column"))
            .collect())
    }

    fn put_together(mut self, output: &[usize]) -> Result<Input> {
        while self.inputs.len() > 1 {
            let pairs =
                (0..self.inputs.len()).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
            let costed = pairs.map(|(earlier, later)| {
                (self.cost(&self.inputs[earlier], &self.inputs[later]), earlier, later)
            });
            let (_, earlier, later) = costed.min().expect("there are two inputs");
            let mut pair = [self.inputs.remove(later), self.inputs.remove(earlier)];
            pair.sort_by_key(|input| input.estimate.bytes(&input.plan.schema()) as u64);
            let joined = self.join(&pair[0], &pair[1], output)?;
            self.inputs.push(joined);
        }
        assert!(self.conditions.is_empty());
        Ok(self.inputs.remove(0))
    }

    /// A join without keys comes last, however small it looks.
    fn cost(&self, one: &Input, other: &Input) -> (bool, u64) {
        let on: Vec<_> = self.conditions.iter().filter_map(|condition| condition.key(one, other)).collect();
        (on.is_empty(), matches(&one.estimate, &other.estimate, &on) as u64)
    }

    /// Applies every condition that it can, and keeps only the columns that are still needed.
    fn join(&mut self, left: &Input, right: &Input, output: &[usize]) -> Result<Input> {
        let (mut on, mut others) = (Vec::new(), Vec::new());
        for condition in self.conditions.extract_if(.., |condition| condition.is_within(left, right)) {
            match condition.key(left, right) {
                Some(key) => on.push(key),
                None => others.push(condition.expression),
            }
        }
        let filter =
            (!others.is_empty()).then(|| join_filter(&conjunction(others), left, right)).transpose()?;

        let mut ids = [&left.ids[..], &right.ids].concat();
        let needed =
            |id: &usize| output.contains(id) || self.conditions.iter().any(|later| later.ids.contains(id));
        let mut kept: Vec<_> = (0..ids.len()).filter(|&position| needed(&ids[position])).collect();
        if kept.is_empty() {
            kept.extend(ids.len().checked_sub(1));
        }
        let (left, right) = (left.plan.clone(), right.plan.clone());
        let plan: Plan = if on.is_empty() && filter.is_none() {
            Arc::new(CrossJoinExec::new(left, right))
        } else {
            ids = kept.iter().map(|&position| ids[position]).collect();
            if on.is_empty() {
                Arc::new(NestedLoopJoinExec::try_new(left, right, filter, &JoinType::Inner, Some(kept))?)
            } else {
                let join = HashJoinExecBuilder::new(left, right, on, JoinType::Inner).with_filter(filter);
                join.with_projection(Some(kept))
                    .with_partition_mode(PartitionMode::CollectLeft)
                    .build_exec()?
            }
        };
        Ok(Input { estimate: self.estimator.of(&plan), plan, ids })
    }
}

fn join_filter(condition: &Expression, left: &Input, right: &Input) -> Result<JoinFilter> {
    let mut ids = columns_in(condition);
    // DataFusion expects the left side's columns first.
    ids.sort_by_key(|id| right.has(id));
    let locate = |id: &usize| {
        let (side, input) = if left.has(id) { (JoinSide::Left, left) } else { (JoinSide::Right, right) };
        let index = input.position(*id);
        (ColumnIndex { index, side }, input.plan.schema().fields()[index].clone())
    };
    let (indices, fields): (Vec<_>, Vec<_>) = ids.iter().map(locate).unzip();
    let expression = substitute(condition, |id| {
        let position = ids.iter().position(|&known| known == id).expect("these are the condition's columns");
        Arc::new(Column::new(fields[position].name(), position))
    })?;
    Ok(JoinFilter::new(expression, indices, Arc::new(Schema::new(fields))))
}
