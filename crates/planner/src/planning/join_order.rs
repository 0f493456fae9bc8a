//! The order of joins, and the side of each that is held in memory.
//!
//! A tree of inner joins is taken apart into its inputs and its conditions. Then, until one input
//! is left, the two whose join gives the fewest rows are joined, the smaller on the left, where
//! DataFusion builds its table. Equalities that follow from others count as conditions too. Other
//! joins keep their place, and only have their sides swapped. A [dimension
//! table](super::dimensions) goes on the left even if it is the larger, unless nothing need move.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::{conjunction, split_conjunction};
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, HashJoinExecBuilder, NestedLoopJoinExec, PartitionMode,
};
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_host::miniature::scaled;
use understudy_operators::{Expression, Indexing, Operation, Plan, with_inputs};

use super::estimate::{Estimate, Estimator, matches};
use super::likely_distribution::likely_distribution;
use super::lineage::{Join, column_of, columns_in, is_deterministic, substitute};

/// A side with so few rows is simply copied to the other.
const TINY_ROWS: f64 = 10_000.0;

/// Of two joins that give about as many rows, the one that moves none comes first.
const WEIGHT_OF_MOVING: f64 = 2.0;

pub(super) fn rewrite(plan: &Plan, estimator: &Estimator) -> Result<Plan> {
    // It names a column of its join's left side, and relies on what the right side is.
    if Indexing::of(plan).is_some() {
        return Ok(plan.clone());
    }
    if is_inner_join(plan) {
        let mut graph =
            Graph { estimator, inputs: Vec::new(), conditions: Vec::new(), types: Vec::new() };
        let mut output = graph.take_apart(plan)?;
        graph.infer_equalities();
        let joined = graph.put_together(&mut output)?;
        let schema = plan.schema();
        let columns = output
            .iter()
            .zip(schema.fields())
            .map(|(&id, field)| (joined.column(id), field.name().clone()));
        return Ok(Arc::new(ProjectionExec::try_new(columns, joined.plan.clone())?));
    }
    let inputs = plan
        .children()
        .into_iter()
        .map(|input| rewrite(input, estimator))
        .collect::<Result<_>>()?;
    let plan = with_inputs(plan, inputs)?;
    let Some(join) = Join::of(&plan).filter(|join| !join.null_aware) else { return Ok(plan) };
    let cost =
        |side: usize| estimator.of(join.sides[side]).hashing_cost(&join.sides[side].schema());
    let stays = |side: usize| {
        let (columns, keys) = (likely_distribution(join.sides[side]), join.key_columns(side));
        !columns.is_empty() && columns.iter().all(|&column| keys.contains(&Some(column)))
    };
    let looked_up = estimator.side_to_look_up(&join).filter(|_| !(stays(0) && stays(1)));
    let swaps = looked_up.map_or_else(|| cost(0) > cost(1), |side| side == 1);
    if swaps { swapped(&plan) } else { Ok(plan) }
}

/// A join with its sides the other way round, if they can be. It may get a projection above it.
pub(super) fn swapped(plan: &Plan) -> Result<Plan> {
    let can_swap = Join::of(plan).is_some_and(|it| it.kind.supports_swap() && !it.null_aware);
    match (plan.downcast_ref::<HashJoinExec>(), plan.downcast_ref::<NestedLoopJoinExec>()) {
        (Some(join), _) if can_swap => join.swap_inputs(PartitionMode::CollectLeft),
        (_, Some(join)) if can_swap => join.swap_inputs(),
        _ => Ok(plan.clone()),
    }
}

/// Also true of a choice of such a join's columns.
fn is_inner_join(plan: &Plan) -> bool {
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        return projection.expr().iter().all(|column| column.expr.is::<Column>())
            && is_inner_join(projection.input());
    }
    let hash_join = plan.downcast_ref::<HashJoinExec>();
    let nulls_match =
        hash_join.is_some_and(|join| join.null_equality() == NullEquality::NullEqualsNull);
    // A volatile condition is tested once for each pair of the rows that it was written for.
    Join::of(plan).is_some_and(|join| join.kind == JoinType::Inner && !nulls_match)
        && is_deterministic(plan)
}

/// Each column of each input has an id, and the conditions' columns are these ids.
struct Graph<'e> {
    estimator: &'e Estimator,
    inputs: Vec<Input>,
    conditions: Vec<Condition>,
    /// By id.
    types: Vec<DataType>,
}

struct Input {
    plan: Plan,
    ids: Vec<usize>,
    estimate: Estimate,
    /// The ids of the columns by which its rows will probably be distributed.
    likely_distribution: Vec<usize>,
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

fn by_id(id: usize) -> Expression {
    Arc::new(Column::new("", id))
}

impl Condition {
    fn equating(one: Expression, other: Expression) -> Condition {
        let expression: Expression =
            Arc::new(BinaryExpr::new(one.clone(), Operator::Eq, other.clone()));
        Condition { ids: columns_in(&expression), expression, equates: Some([one, other]) }
    }

    /// The two columns that it equates, if their being equal makes them the same in every way.
    fn twins(&self, types: &[DataType]) -> Option<[usize; 2]> {
        use DataType::*;
        let [one, other] =
            self.equates.as_ref()?.each_ref().map(|side| side.downcast_ref::<Column>());
        let [one, other] = [one?.index(), other?.index()];
        let is_plain = matches!(
            types[one],
            Int16 | Int32 | Int64 | Date32 | Decimal128(..) | Timestamp(..) | Utf8View
        );
        (is_plain && types[one] == types[other]).then_some([one, other])
    }

    fn replace(&mut self, old: usize, new: usize) -> Result<()> {
        if self.ids.contains(&old) {
            for expression in self.equates.iter_mut().flatten().chain([&mut self.expression]) {
                *expression = substitute(expression, |id| by_id(if id == old { new } else { id }))?;
            }
            self.ids = columns_in(&self.expression);
        }
        Ok(())
    }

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
            let ids: Vec<_> = (self.types.len()..).take(plan.schema().fields().len()).collect();
            self.types.extend(plan.schema().fields().iter().map(|field| field.data_type().clone()));
            let likely_distribution =
                likely_distribution(&plan).into_iter().map(|column| ids[column]).collect();
            self.inputs.push(Input {
                estimate: self.estimator.of(&plan),
                plan,
                ids: ids.clone(),
                likely_distribution,
            });
            return Ok(ids);
        }
        let sides = plan
            .children()
            .into_iter()
            .map(|side| self.take_apart(side))
            .collect::<Result<Vec<_>>>()?;
        for (left, right) in Join::of(plan).map_or(&[][..], |join| join.on) {
            let left = substitute(left, |column| by_id(sides[0][column]))?;
            let right = substitute(right, |column| by_id(sides[1][column]))?;
            self.conditions.push(Condition::equating(left, right));
        }
        if let Some(filter) = Join::of(plan).and_then(|join| join.filter) {
            let id_of = |ColumnIndex { index, side }: &ColumnIndex| {
                sides[usize::from(*side == JoinSide::Right)][*index]
            };
            for condition in split_conjunction(filter.expression()) {
                let expression =
                    substitute(condition, |column| by_id(id_of(&filter.column_indices()[column])))?;
                self.conditions.push(Condition {
                    ids: columns_in(&expression),
                    expression,
                    equates: None,
                });
            }
        }
        let id_of =
            |column| super::lineage::origin(plan, column).map(|(side, column)| sides[side][column]);
        Ok((0..plan.schema().fields().len())
            .map(|column| id_of(column).expect("an inner join adds no column"))
            .collect())
    }

    /// From `a = b` and `b = c`, `a = c`, so that any two of their inputs can be joined first.
    fn infer_equalities(&mut self) {
        let written: Vec<_> =
            self.conditions.iter().filter_map(|condition| condition.twins(&self.types)).collect();
        let mut classes: Vec<BTreeSet<usize>> = Vec::new();
        for twins in &written {
            let met = classes.extract_if(.., |class| twins.iter().any(|id| class.contains(id)));
            let class = met.flatten().chain(*twins).collect();
            classes.push(class);
        }
        for class in &classes {
            for (&one, &other) in
                class.iter().flat_map(|one| class.range(one + 1..).map(move |other| (one, other)))
            {
                let is_known = written.contains(&[one, other]) || written.contains(&[other, one]);
                if !is_known
                    && !self.inputs.iter().any(|input| input.has(&one) && input.has(&other))
                {
                    self.conditions.push(Condition::equating(by_id(one), by_id(other)));
                }
            }
        }
    }

    /// Lets one column stand for another from now on.
    fn identify(&mut self, old: usize, new: usize, output: &mut [usize]) -> Result<()> {
        output.iter_mut().filter(|id| **id == old).for_each(|id| *id = new);
        self.conditions.iter_mut().try_for_each(|condition| condition.replace(old, new))?;
        let (types, mut seen) = (&self.types, BTreeSet::new());
        self.conditions.retain(|condition| {
            condition.twins(types).is_none() || seen.insert(condition.ids.clone())
        });
        Ok(())
    }

    fn put_together(mut self, output: &mut [usize]) -> Result<Input> {
        while self.inputs.len() > 1 {
            let pairs = (0..self.inputs.len())
                .flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
            let costed = pairs.map(|(earlier, later)| {
                (self.cost(&self.inputs[earlier], &self.inputs[later]), earlier, later)
            });
            let (_, earlier, later) = costed.min().expect("there are two inputs");
            let mut pair = [self.inputs.remove(later), self.inputs.remove(earlier)];
            pair.sort_by_key(|input| input.estimate.hashing_cost(&input.plan.schema()) as u64);
            let looked_up = self.side_to_look_up(&pair[0], &pair[1]);
            pair.rotate_left(looked_up.unwrap_or(0));
            let joined = self.join(&pair[0], &pair[1], looked_up.is_some(), output)?;
            self.inputs.push(joined);
        }
        assert!(self.conditions.is_empty());
        Ok(self.inputs.remove(0))
    }

    fn side_to_look_up(&self, left: &Input, right: &Input) -> Option<usize> {
        let conditions = self.conditions.iter().filter(|it| it.is_within(left, right));
        let on: Vec<_> = conditions.map(|it| it.key(left, right)).collect::<Option<_>>()?;
        let side = self.estimator.side_to_look_up(&Join::inner([&left.plan, &right.plan], &on));
        side.filter(|_| !(self.stays(left, right) && self.stays(right, left)))
    }

    /// A join without keys comes last, however small it looks.
    fn cost(&self, one: &Input, other: &Input) -> (bool, u64) {
        let on: Vec<_> =
            self.conditions.iter().filter_map(|condition| condition.key(one, other)).collect();
        let is_tiny = one.estimate.rows.min(other.estimate.rows) <= scaled(TINY_ROWS);
        let is_local = is_tiny || (self.stays(one, other) && self.stays(other, one));
        let weight = if is_local { 1.0 } else { WEIGHT_OF_MOVING };
        (on.is_empty(), (matches(&one.estimate, &other.estimate, &on) * weight) as u64)
    }

    /// Whether `input` is distributed by columns on which it is joined to `other`.
    fn stays(&self, input: &Input, other: &Input) -> bool {
        let is_key = |id: &usize| {
            let mut keys = self.conditions.iter().filter(|condition| condition.equates.is_some());
            keys.any(|key| key.ids.contains(id) && key.is_within(input, other))
        };
        !input.likely_distribution.is_empty() && input.likely_distribution.iter().all(is_key)
    }

    /// Applies every condition that it can, and keeps only the columns that are still needed.
    fn join(
        &mut self,
        left: &Input,
        right: &Input,
        is_lookup: bool,
        output: &mut [usize],
    ) -> Result<Input> {
        let moves_right = !is_lookup
            && left.estimate.rows > scaled(TINY_ROWS)
            && self.stays(left, right)
            && !self.stays(right, left);
        let mut likely_distribution =
            if moves_right { left } else { right }.likely_distribution.clone();
        let (mut on, mut others, mut twins) = (Vec::new(), Vec::new(), Vec::new());
        for condition in
            self.conditions.extract_if(.., |condition| condition.is_within(left, right))
        {
            twins.extend(condition.twins(&self.types));
            match condition.key(left, right) {
                Some(key) => on.push(key),
                None => others.push(condition.expression),
            }
        }
        // The right side's columns stream through the join, where the left's must be looked up.
        for [one, other] in twins {
            let (old, new) = if left.has(&one) { (one, other) } else { (other, one) };
            self.identify(old, new, output)?;
            likely_distribution.iter_mut().filter(|id| **id == old).for_each(|id| *id = new);
        }
        let filter = (!others.is_empty())
            .then(|| join_filter(&conjunction(others), left, right))
            .transpose()?;

        let mut ids = [&left.ids[..], &right.ids].concat();
        let needed = |id: &usize| {
            output.contains(id) || self.conditions.iter().any(|later| later.ids.contains(id))
        };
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
                Arc::new(NestedLoopJoinExec::try_new(
                    left,
                    right,
                    filter,
                    &JoinType::Inner,
                    Some(kept),
                )?)
            } else {
                let join =
                    HashJoinExecBuilder::new(left, right, on, JoinType::Inner).with_filter(filter);
                join.with_projection(Some(kept))
                    .with_partition_mode(PartitionMode::CollectLeft)
                    .build_exec()?
            }
        };
        Ok(Input { estimate: self.estimator.of(&plan), plan, ids, likely_distribution })
    }
}

fn join_filter(condition: &Expression, left: &Input, right: &Input) -> Result<JoinFilter> {
    let mut ids = columns_in(condition);
    // DataFusion expects the left side's columns first.
    ids.sort_by_key(|id| right.has(id));
    let locate = |id: &usize| {
        let (side, input) =
            if left.has(id) { (JoinSide::Left, left) } else { (JoinSide::Right, right) };
        let index = input.position(*id);
        (ColumnIndex { index, side }, input.plan.schema().fields()[index].clone())
    };
    let (indices, fields): (Vec<_>, Vec<_>) = ids.iter().map(locate).unzip();
    let expression = substitute(condition, |id| {
        let position =
            ids.iter().position(|&known| known == id).expect("these are the condition's columns");
        Arc::new(Column::new(fields[position].name(), position))
    })?;
    Ok(JoinFilter::new(expression, indices, Arc::new(Schema::new(fields))))
}
