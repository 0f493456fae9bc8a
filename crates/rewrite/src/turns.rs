//! Shaping a plan so that its calls can be made in PostgreSQL's order, one row after another.
//!
//! The gateway can give single rows to a projection or a filter, and can wait there for a
//! [subplan](crate::subplan). So subplans are moved into those, and so are the calls of sequences
//! if their [order shows](Effects::depends_on_order).
//!
//! A row must then get from a `nextval` to a `currval` before the next is begun, unless a sort or a
//! grouping lies between, which takes in all its rows in PostgreSQL too. So a join between the two
//! becomes an [`Apply`], and a `WITH` query is computed only as far as it has been read. Where some
//! other step would read ahead, the statement is refused.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Values, lit,
};
use understudy_functions::{Effects, call};
use understudy_values::{Result, SqlError};

use crate::lists::map_named;
use crate::logic::lazy_case;
use crate::markers::{KEPT_ORDER, is_kept_order, is_single_row, is_subquery};
use crate::nodes::{self, named};
use crate::shared::{new_id, reads_last_round};
use crate::subplan::{effects_of_statement, is_subplan, subplan_calls};
use crate::{Apply, Runs, Shared, Subplan, is_repeatable};

/// For a statement that is about to be optimized. `None` if it needs no change.
pub(crate) fn with_calls_in_turn(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let statement = effects_of_statement(plan);
    let has_subplans = statement.is_volatile && nodes::plan_contains(plan, is_subplan);
    if !statement.depends_on_order() && !has_subplans {
        return Ok(None);
    }
    let turns = Turns { statement, mentions: Mentions::of(plan), within: None };
    let plan = turns.rewrite(plan.clone(), Effects::default())?;
    Mentions::of(&plan).with_kept_rows(plan, statement).map(Some)
}

pub fn disputed() -> SqlError {
    SqlError::unsupported(
        "currval or lastval that may come before or after its statement's nextval",
    )
    .with_hint("Select the number as a column where nextval is called.")
}

/// Whether the node takes in all its rows before it gives one, in PostgreSQL too.
pub fn ends_calls(node: &LogicalPlan) -> bool {
    let sorts = |call: &Expr| {
        let is_unasked = matches!(call, Expr::Alias(it) if it.name.starts_with(KEPT_ORDER));
        !is_unasked && nodes::contains(call, has_window_keys)
    };
    match node {
        LogicalPlan::Aggregate(_) => true,
        LogicalPlan::Sort(sort) => !is_kept_order(sort),
        LogicalPlan::Window(window) => window.window_expr.iter().all(sorts),
        _ => false,
    }
}

fn has_window_keys(part: &Expr) -> bool {
    matches!(part, Expr::WindowFunction(call)
        if call.params.partition_by.len() + call.params.order_by.len() > 0)
}

#[derive(Clone)]
struct Turns {
    statement: Effects,
    mentions: Mentions,
    /// How the subplan is run that is being rewritten, if one is.
    within: Option<Runs>,
}

impl Turns {
    /// `above` are the calls that are made for each of the node's rows, as it arrives.
    #[recursive::recursive]
    fn rewrite(&self, node: LogicalPlan, mut above: Effects) -> Result<LogicalPlan> {
        let (own, has_subplan) = (Effects::of_node(&node), nodes::node_contains(&node, is_subplan));
        let is_in_turn = self.statement.depends_on_order() && own.uses_sequences();
        let is_awaited =
            || (above | own).meets(node.inputs().into_iter().map(Effects::of_plan).sum());
        let node = match &node {
            LogicalPlan::Join(join)
                if has_subplan || is_in_turn || is_awaited() || sides_meet(join) =>
            {
                let is_lazy =
                    has_subplan || is_awaited() || sides_meet(join) || own.meets(own | above);
                refuse_if_undecided(join, above | own)?;
                match with_calls_above(join)? {
                    Some(filtered) => return self.rewrite(filtered, above),
                    None if is_lazy => return self.rewrite(as_apply(join, self.within)?, above),
                    None => node,
                }
            }
            // The joins that had mixed its rows are about to keep their order.
            LogicalPlan::Sort(sort) if is_kept_order(sort) && is_awaited() => {
                return self.rewrite(sort.input.as_ref().clone(), above);
            }
            LogicalPlan::Window(window) => {
                let reads_ahead = |part: &Expr| {
                    has_window_keys(part)
                        || matches!(part, Expr::WindowFunction(it) if it.fun.name() != "row_number")
                };
                let reads_ahead =
                    window.window_expr.iter().any(|it| nodes::contains(it, reads_ahead));
                if above.meets(own) || (reads_ahead && !ends_calls(&node) && is_awaited()) {
                    return Err(disputed());
                } else if has_subplan || own.meets(own) {
                    return self.rewrite(with_calls_beneath(node)?, above);
                }
                node
            }
            LogicalPlan::Aggregate(_) if has_subplan || is_in_turn => with_calls_beneath(node)?,
            // DataFusion computes a list when it is planned, and column by column.
            LogicalPlan::Values(list)
                if has_subplan || is_in_turn || (self.within.is_some() && own.is_volatile) =>
            {
                return self.rewrite(computed_by_place(list)?, above);
            }
            // How far a join reads a `WITH` query, if at all, depends on PostgreSQL's plan.
            LogicalPlan::Union(_) if node.exists(|it| self.joins_copied_draws(it))? => {
                return Err(disputed());
            }
            // No part of it may become the key of a join.
            LogicalPlan::Filter(filter) if has_subplan => {
                let hide = |test: &Expr| match nodes::contains(test, is_subplan) {
                    true => call("unchanged", [test.clone()]),
                    false => test.clone(),
                };
                let tests = split_conjunction(&filter.predicate).into_iter().map(hide);
                nodes::filter(filter.input.as_ref().clone(), tests.collect())?
            }
            _ => {
                if let Some(shared) =
                    Shared::of(&node).filter(|it| self.mentions.0[&it.id].count > 1)
                {
                    // Its other copy is read to the end by a join.
                    if !self.mentions.0[&shared.id].is_kept && is_awaited() {
                        return Err(disputed());
                    }
                    above = self.statement;
                }
                node
            }
        };
        let beside = if Apply::of(&node).is_some() { above } else { Effects::default() };
        let node = map_subplans(node, |subplan| {
            let within = Turns { within: Some(subplan.runs), ..self.clone() };
            let above = if subplan.runs == Runs::OnceWhole { Effects::default() } else { beside };
            within.rewrite(subplan.plan.clone(), above)
        })?;
        let own = Effects::of_node(&node);
        let below = if ends_calls(&node) { own } else { above | own };
        Ok(node.map_children(|input| Ok(Transformed::yes(self.rewrite(input, below)?)))?.data)
    }

    fn joins_copied_draws(&self, node: &LogicalPlan) -> datafusion::common::Result<bool> {
        let is_copied = |it: &LogicalPlan| {
            Ok(Shared::of(it).is_some_and(|shared| self.mentions.0[&shared.id].count > 1)
                && (Effects::of_plan(it).draws & self.statement.reads).any())
        };
        Ok(matches!(node, LogicalPlan::Join(_)) && node.exists(is_copied)?)
    }
}

/// Replaces the plan of each subplan that the node calls, unless that has been optimized.
fn map_subplans(
    node: LogicalPlan,
    rewrite: impl Fn(&Subplan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let replace = |part: Expr| match (&part, Subplan::called_by(&part)) {
        (Expr::ScalarFunction(call), Some(old)) if old.generic.get().is_none() => Ok(
            Transformed::yes(Subplan::with_id(old.id, rewrite(old)?, old.runs, call.args.clone())),
        ),
        _ => Ok(Transformed::no(part)),
    };
    Ok(map_named(node, is_subplan, |expr| expr.transform_up(replace))?.data)
}

fn has_turn(part: &Expr) -> bool {
    is_subplan(part) || Effects::of_call(part).uses_sequences()
}

fn sides_meet(join: &Join) -> bool {
    Effects::of_plan(&join.left).meets(Effects::of_plan(&join.right))
}

/// For a join whose rows meet the calls `above`. PostgreSQL may hash a side before it draws a
/// number there. And it runs a subquery only when an expression reaches it.
fn refuse_if_undecided(join: &Join, above: Effects) -> Result<()> {
    let is_read_early = |side: &Arc<LogicalPlan>| reads_for_each_row(side, above);
    let is_late = is_subquery(&join.right) && above.meets(Effects::of_plan(&join.right));
    if is_late || [&join.left, &join.right].into_iter().any(is_read_early) {
        return Err(disputed());
    }
    Ok(())
}

/// Whether the plan reads a number that `above` draws, for one of several rows after another.
#[recursive::recursive]
fn reads_for_each_row(plan: &LogicalPlan, above: Effects) -> bool {
    let reads = (Effects::of_node(plan).reads & above.draws).any();
    !ends_calls(plan)
        && !is_single_row(plan)
        && (reads || plan.inputs().into_iter().any(|input| reads_for_each_row(input, above)))
}

/// An inner join beneath a filter, which has taken those of its conditions that make calls.
fn with_calls_above(join: &Join) -> Result<Option<LogicalPlan>> {
    let tests = join.filter.iter().flat_map(split_conjunction).cloned();
    let (calling, plain): (Vec<_>, _) = tests.partition(|test| nodes::contains(test, has_turn));
    if join.join_type != JoinType::Inner || calling.is_empty() {
        return Ok(None);
    }
    let filter = understudy_parser::balanced(plain, &Expr::and);
    nodes::filter(LogicalPlan::Join(Join { filter, ..join.clone() }), calling).map(Some)
}

/// The same rows, found for one row of one side after another.
fn as_apply(join: &Join, within: Option<Runs>) -> Result<LogicalPlan> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right};
    let (mut outer, mut inner) = (join.left.as_ref().clone(), join.right.as_ref().clone());
    let calls = |side: &LogicalPlan| Effects::of_plan(side).uses_sequences();
    match join.join_type {
        Inner if calls(&outer) || !calls(&inner) => {}
        Inner | Right => std::mem::swap(&mut outer, &mut inner),
        Left | LeftSemi | LeftAnti => {}
        _ => return Err(SqlError::unsupported("a FULL JOIN whose rows must come one at a time")),
    }
    let is_placeholder = |part: &Expr| matches!(part, Expr::Placeholder(_));
    // PostgreSQL would hash these rows.
    if !is_repeatable(&inner) {
        // They could not be kept for just one run of the subplan around them.
        if within == Some(Runs::EachTime) || nodes::plan_contains(&inner, is_placeholder) {
            return Err(disputed());
        }
        inner = Apply::over(nodes::one_row(), Subplan::call(inner, Runs::OnceWhole, &[])?, false)?;
    }
    let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let mut tests = Vec::from_iter(keys.chain(join.filter.clone()));
    // Within a subplan, its own placeholders are passed on like the outer row's columns.
    let mut passed = Vec::new();
    let mut refer = |part: &Expr| {
        let is_outer = match part {
            Expr::Column(column) => outer.schema().has_column(column),
            other => matches!(other, Expr::Placeholder(_)),
        };
        if !is_outer {
            return Ok(None);
        }
        let field = Arc::new(Field::new("", part.get_type(outer.schema())?, true));
        let name = Column::new_unqualified(format!("outer {part}"));
        passed.push((Expr::OuterReferenceColumn(field, name), part.clone()));
        Ok(passed.last().map(|(reference, _)| reference.clone()))
    };
    nodes::rewrite_each(&mut tests, |test| nodes::replace(test, &mut refer))?;
    let mut pass_on = |part: Expr| match is_placeholder(&part) {
        true => Ok(Transformed::yes(refer(&part)?.expect("a placeholder is passed on"))),
        false => Ok(Transformed::no(part)),
    };
    let inner =
        inner.transform_up(|it| map_named(it, is_placeholder, |it| it.transform_up(&mut pass_on)));
    let matches = nodes::filter(inner?.data, tests)?;
    let call_of = |plan| nodes::substitute(Subplan::call(plan, Runs::EachTime, &[])?, &passed);
    if let kind @ (LeftSemi | LeftAnti) = join.join_type {
        let found = call_of(nodes::any_row(matches)?)?;
        return nodes::filter(
            outer,
            vec![if kind == LeftSemi { found.is_not_null() } else { found.is_null() }],
        );
    }
    let rows = Apply::over(outer, call_of(matches)?, join.join_type != Inner)?;
    nodes::project(rows, join.schema.columns().into_iter().map(Expr::Column).collect())
}

/// An aggregation or a window, over projections that have taken its calls.
fn with_calls_beneath(node: LogicalPlan) -> Result<LogicalPlan> {
    let (mut input, columns) = (node.inputs()[0].clone(), nodes::columns_of(&node));
    let mut moved = |expr: Expr| -> Result<Expr> {
        let column = Column::new_unqualified(format!("called beforehand {}", new_id()));
        input = nodes::extend(input.clone(), vec![named(expr, &column)])?;
        Ok(Expr::Column(column))
    };
    // Several grouping sets may have one key.
    let mut keys = HashMap::new();
    let rewritten = map_named(node, has_turn, |expr| {
        let is_step =
            |it: &Expr| matches!(it, Expr::AggregateFunction(_) | Expr::WindowFunction(_));
        let is_key = !nodes::contains(&expr, is_step);
        expr.transform_down(|mut part| {
            if let Expr::AggregateFunction(call) = &mut part
                && let Some(filter) = &mut call.params.filter
            {
                if nodes::contains(filter, has_turn) {
                    **filter = moved(std::mem::take(filter))?;
                }
                for argument in
                    call.params.args.iter_mut().filter(|it| nodes::contains(it, has_turn))
                {
                    let branch = vec![(filter.clone(), Box::new(std::mem::take(argument)))];
                    *argument = Expr::Case(Case::new(Some(Box::new(lit(true))), branch, None));
                }
            }
            if is_step(&part) || matches!(part, Expr::Alias(_)) {
                return Ok(Transformed::yes(part));
            } else if let Some(column) = keys.get(&part).filter(|_| is_key) {
                part = Expr::clone(column);
            } else if nodes::contains(&part, has_turn) {
                let column = moved(part.clone())?;
                keys.extend(is_key.then(|| (part, column.clone())));
                part = column;
            }
            Ok(Transformed::new(part, true, TreeNodeRecursion::Jump))
        })
    })?;
    let node = rewritten.data.map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
    match node {
        LogicalPlan::Window(_) => nodes::project(node.recompute_schema()?, columns),
        _ => Ok(node),
    }
}

/// The same rows, as a projection that computes their volatile values over a list of the rest.
fn computed_by_place(list: &Values) -> Result<LogicalPlan> {
    let (id, mut rows) = (new_id(), list.values.clone());
    let place = Column::new_unqualified(format!("place {id}"));
    let (mut slots, mut results, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    for (at, (table, field)) in list.schema.iter().enumerate() {
        let slot = Column::new_unqualified(format!("listed {id} {at}"));
        // Each has the first of some consecutive places in which one expression gives the value.
        let mut runs = Vec::<(u64, Expr)>::new();
        for (place, row) in (0..).zip(&mut rows) {
            let value = match row[at].is_volatile() {
                true => {
                    std::mem::replace(&mut row[at], lit(ScalarValue::try_from(field.data_type())?))
                }
                false => Expr::Column(slot.clone()),
            };
            if runs.last().is_none_or(|(_, last)| *last != value) {
                runs.push((place, value));
            }
        }
        let result = by_place(&Expr::Column(place.clone()), &runs);
        kept.extend(
            Effects::of(&result).is_observable().then(|| nodes::keeping((table, field).into())),
        );
        results.push(result.alias_qualified(table.cloned(), field.name()));
        slots.push((slot, field.data_type().clone()));
    }
    (0u64..).zip(&mut rows).for_each(|(place, row)| row.push(lit(place)));
    slots.push((place, arrow::datatypes::DataType::UInt64));
    let rows = nodes::filter(nodes::project(nodes::constant_rows(rows, &slots)?, results)?, kept)?;
    // No condition is pushed beneath a limit, where it would spare calls.
    Ok(LogicalPlanBuilder::new(rows).limit(0, Some(i64::MAX as usize))?.build()?)
}

/// A binary search, since there may be thousands of runs.
fn by_place(place: &Expr, runs: &[(u64, Expr)]) -> Expr {
    if let [(_, only)] = runs {
        return only.clone();
    }
    let (earlier, later) = runs.split_at(runs.len() / 2);
    let is_earlier = place.clone().lt(lit(later[0].0));
    lazy_case(vec![(is_earlier, by_place(place, earlier))], by_place(place, later))
}

/// Where the copies of each [`Shared`] subplan are, by its id.
#[derive(Clone)]
struct Mentions(Arc<HashMap<u64, Copies>>);

#[derive(Default)]
struct Copies {
    count: usize,
    is_kept: bool,
    /// The ids of the subplans that have them. The statement's own plan has none.
    places: HashSet<Option<u64>>,
    /// Whether one of those may be run again while the rows must be kept.
    is_run_again: bool,
}

impl Mentions {
    fn of(plan: &LogicalPlan) -> Mentions {
        #[recursive::recursive]
        fn visit(node: &LogicalPlan, place: (Option<u64>, bool), all: &mut HashMap<u64, Copies>) {
            if let Some(shared) = Shared::of(node) {
                let copies = all.entry(shared.id).or_default();
                copies.places.insert(place.0);
                copies.is_kept |= shared.is_kept;
                copies.is_run_again |= place.1;
                copies.count += 1;
                if copies.count > 1 {
                    return;
                }
            }
            let is_within_kept = Shared::of(node).is_some_and(|it| it.is_kept);
            for subplan in subplan_calls(node).iter().filter_map(Subplan::called_by) {
                visit(&subplan.plan, (Some(subplan.id), subplan.runs != Runs::EachCall), all);
            }
            let place = (place.0, place.1 && !is_within_kept);
            node.inputs().into_iter().for_each(|input| visit(input, place, all));
        }
        let mut all = HashMap::new();
        visit(plan, (None, false), &mut all);
        Mentions(Arc::new(all))
    }

    /// Makes a subplan that is run once of whatever shared rows cannot be materialized beforehand,
    /// for one run of one plan.
    fn with_kept_rows(&self, plan: LogicalPlan, statement: Effects) -> Result<LogicalPlan> {
        let rewrite = |node: LogicalPlan| {
            let node = map_subplans(node, |subplan| match reads_last_round(&subplan.plan) {
                true => Err(SqlError::unsupported("a recursive reference in such a subquery")),
                false => self.with_kept_rows(subplan.plan.clone(), statement),
            })?;
            let Some(shared) = Shared::of(&node) else { return Ok(Transformed::yes(node)) };
            let Some(copies) = self.0.get(&shared.id) else { return Ok(Transformed::yes(node)) };
            let is_read_apart = copies.places.len() > 1;
            let is_lazy = copies.count > 1 && Effects::of_plan(&shared.input).meets(statement);
            if copies.is_kept && (is_read_apart || copies.is_run_again || is_lazy) {
                let once =
                    Subplan::with_id(shared.id, shared.input.clone(), Runs::Once, Vec::new());
                return Ok(Transformed::yes(Apply::over(nodes::one_row(), once, false)?));
            } else if is_read_apart {
                let what = "reading rows that vary both within and outside a volatile subquery";
                return Err(SqlError::unsupported(what).into());
            }
            Ok(Transformed::yes(node))
        };
        Ok(plan.transform_up(rewrite)?.data)
    }
}
