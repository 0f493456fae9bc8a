//! Turning a plan that refers to an outer query's columns into one that does not, and conditions to
//! join it by.
//!
//! There are two ways. *Lifting* moves the correlated tests up out of the plan, which is all that
//! most subqueries need and costs nothing. Where it cannot be done, a [dependent
//! join](super::dependent_join) brings the distinct outer values (the domain) in at the bottom and
//! carries them up through every node, so that the plan runs once for all of them: the method of
//! Neumann and Kemper's "Unnesting Arbitrary Queries". It reads the outer rows twice, so they are
//! [shared](understudy_rewrite::materialization).
//!
//! Either way, outer rows with equal values get one answer between them. A subquery that calls a
//! volatile function, and [may yet be joined](super::subplans), must be computed for each. So the
//! outer rows are first made to differ by a tag.
//!
//! Neither way keeps the order of rows, so whatever relies on it is first [told to
//! sort](super::row_order).
//!
//! References to queries further out are left alone; their turn comes when the enclosing subquery
//! is joined.

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Join, JoinType, Limit, LogicalPlan, Operator,
    SortExpr, lit,
};
use understudy_functions::{can_fail, is_volatile_call};
use understudy_rewrite::lists::map_named;
use understudy_rewrite::logic::lazy_case;
use understudy_rewrite::nodes::{self, named};
use understudy_rewrite::shared::Shared;
use understudy_rewrite::{Apply, Barrier, Runs, Subplan};
use understudy_values::{Result, SqlError, SqlType};

use super::comparison::sort_key;
use super::dependent_join::matching;
use super::query::sorted;
use super::{Binder, Coercion, Typed};

pub fn is_reference(part: &Expr, outer: &DFSchema) -> bool {
    matches!(part, Expr::OuterReferenceColumn(_, column) if outer.has_column(column))
}

pub fn refers_to(expr: &Expr, outer: &DFSchema) -> bool {
    nodes::contains(expr, |part| is_reference(part, outer))
}

pub fn is_correlated(plan: &LogicalPlan, outer: &DFSchema) -> bool {
    nodes::plan_contains(plan, |part| is_reference(part, outer))
}

/// The columns of `outer` to which the plan refers.
pub fn references_in(plan: &LogicalPlan, outer: &DFSchema) -> Result<Vec<Expr>> {
    let mut references = nodes::outer_references(plan);
    references.retain(|reference| is_reference(reference, outer));
    nodes::rewrite_each(&mut references, |reference| localized(reference, outer))?;
    Ok(nodes::find_all(&references, |_| true))
}

/// Replaces the references to each outer column by the expression that it is paired with.
pub fn with_references(plan: LogicalPlan, pairs: &[(Expr, Expr)]) -> Result<LogicalPlan> {
    let replacement = |part: &Expr| {
        let Expr::OuterReferenceColumn(_, column) = part else { return None };
        pairs.iter().find(|(old, _)| old.try_as_col() == Some(column)).map(|(_, new)| new.clone())
    };
    let replace =
        |part: Expr| Ok(replacement(&part).map_or(Transformed::no(part), Transformed::yes));
    let in_node = |node| {
        map_named(node, |part| replacement(part).is_some(), |expr| expr.transform_up(replace))
    };
    Ok(plan.transform_up(in_node)?.data)
}

/// The expression as it reads once the outer rows are joined.
pub fn localized(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    nodes::replace(expr, |part| match part {
        Expr::OuterReferenceColumn(_, column) if outer.has_column(column) => {
            Ok(Some(Expr::Column(column.clone())))
        }
        _ => Ok(None),
    })
}

/// The opposite of [`localized`]: the expression as it reads within a subquery of `outer`.
pub fn correlated(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    nodes::replace(expr, |part| match part {
        Expr::Column(column) if outer.has_column(column) => {
            Ok(Some(Expr::OuterReferenceColumn(part.to_field(outer)?.1, column.clone())))
        }
        _ => Ok(None),
    })
}

/// What an aggregation's counts must be replaced by where a join found no group: over no rows a
/// count is zero, and every other aggregate is null.
pub fn counts_as_zero(aggregate: &Aggregate) -> Vec<(Expr, Expr)> {
    let is_count = |call: &Expr| {
        matches!(call.clone().unalias(), Expr::AggregateFunction(call)
        if matches!(call.func.name(), "count" | "approx_distinct"))
    };
    let or_zero = |(qualifier, field): (_, &FieldRef)| {
        let count = Expr::Column(Column::from((qualifier, field)));
        let zero = ScalarValue::new_zero(field.data_type()).expect("a count is a number");
        (count.clone(), nodes::coalesce(count, lit(zero)))
    };
    let results = aggregate.schema.iter().skip(aggregate.group_expr.len());
    let counts = results.zip(&aggregate.aggr_expr).filter(|(_, call)| is_count(call));
    counts.map(|(count, _)| or_zero(count)).collect()
}

/// The order that a query's plan gives its rows in.
pub fn order_of(plan: &LogicalPlan) -> Vec<SortExpr> {
    match plan {
        LogicalPlan::Sort(sort) => sort.expr.clone(),
        LogicalPlan::Limit(limit) => order_of(&limit.input),
        _ if Barrier::of(plan).is_some() => order_of(plan.inputs()[0]),
        _ => Vec::new(),
    }
}

/// A plan, and conditions over its columns and the outer ones.
pub type Freed = (LogicalPlan, Vec<Expr>);

/// A plan, the keys of its groups, and conditions over those keys and the outer columns.
type Keyed = (LogicalPlan, Vec<Expr>, Vec<Expr>);

impl Binder<'_> {
    /// The result must be joined to `outer` as this leaves it, which may have a further column.
    pub(super) fn decorrelate(
        &mut self,
        plan: LogicalPlan,
        outer: &mut LogicalPlan,
    ) -> Result<Freed> {
        self.decorrelate_for(plan, outer, JoinType::Left)
    }

    /// An inner join needs no [guarded keys](guard_keys), since its tests of the outer rows are
    /// made beneath it. A key that also read their tables could keep it from being reordered.
    fn decorrelate_for(
        &mut self,
        plan: LogicalPlan,
        outer: &mut LogicalPlan,
        join: JoinType,
    ) -> Result<Freed> {
        let plan = self.decorrelate_shared(plan, outer)?;
        let plan = self.with_explicit_order(plan, outer.schema())?;
        let plan = computed_only_for_matches(plan, outer)?;
        let row_tag = self.tag_rows_if_volatile(&plan, outer)?;
        if row_tag.is_none()
            && let Some((plan, mut conditions)) = self.lift(&plan, outer.schema())?
        {
            if join != JoinType::Inner {
                guard_keys(&mut conditions, outer.schema())?;
            }
            nodes::rewrite_each(&mut conditions, |condition| localized(condition, outer.schema()))?;
            return Ok((plan, conditions));
        }
        let plan = self.referring_to_bits(plan, outer)?;
        let domain = self.domain(&plan, outer, row_tag)?;
        let (plan, columns) = self.push_domain_down(&plan, &domain)?;
        Ok((plan, matching(&domain.references, &columns)))
    }

    /// An aggregation without keys, with a row for each outer value that has any input. If it
    /// `only_tests` whether there is any, it may be given just one row of that input.
    pub(super) fn decorrelate_aggregate(
        &mut self,
        aggregate: &Aggregate,
        outer: &mut LogicalPlan,
        only_tests: bool,
    ) -> Result<Freed> {
        let plan = self.decorrelate_shared(LogicalPlan::Aggregate(aggregate.clone()), outer)?;
        let plan = self.with_explicit_order(plan, outer.schema())?;
        let plan = tested_only_for_matches(computed_only_for_matches(plan, outer)?, outer)?;
        let LogicalPlan::Aggregate(aggregate) = &plan else {
            unreachable!("only its input and its calls have changed")
        };
        let row_tag = self.tag_rows_if_volatile(&plan, outer)?;
        if row_tag.is_none()
            && let Some((plan, mut conditions)) = self.lift_aggregate(aggregate, outer.schema())?
        {
            guard_keys(&mut conditions, outer.schema())?;
            nodes::rewrite_each(&mut conditions, |condition| localized(condition, outer.schema()))?;
            return Ok((plan, conditions));
        }
        let plan = self.referring_to_bits(plan.clone(), outer)?;
        let LogicalPlan::Aggregate(aggregate) = &plan else { unreachable!("it keeps its nodes") };
        let lifted = match only_tests && row_tag.is_none() {
            true => self.lift(&aggregate.input, outer.schema())?,
            false => None,
        };
        let domain = self.domain(&plan, outer, row_tag)?;
        let (input, columns) = match lifted {
            Some((rows, conditions)) => self.values_with_match(&domain, rows, &conditions)?,
            None => self.push_domain_down(&aggregate.input, &domain)?,
        };
        Ok((
            nodes::aggregate(input, columns.clone(), domain.bind_aggregates(aggregate, &columns)?)?,
            matching(&domain.references, &columns),
        ))
    }

    /// A domain would take a float's two zeros for one value. So the plan is made to refer to new
    /// columns of `outer`, which hold its floats as integers.
    fn referring_to_bits(
        &mut self,
        plan: LogicalPlan,
        outer: &mut LogicalPlan,
    ) -> Result<LogicalPlan> {
        let mut pairs = Vec::new();
        for column in references_in(&plan, outer.schema())? {
            let sql_type = match column.get_type(outer.schema())? {
                DataType::Float32 => SqlType::Float4,
                DataType::Float64 => SqlType::Float8,
                _ => continue,
            };
            let bits = self.call("float_rank", &[Typed::new(column.clone(), sql_type)])?.expr;
            let bits = correlated(self.add_column(outer, bits)?, outer.schema())?;
            let float = self.call("float_of_rank", &[Typed::new(bits, SqlType::Int8)])?;
            pairs.push((column, self.cast(float, sql_type, Coercion::Explicit)?.expr));
        }
        with_references(plan, &pairs)
    }

    /// Each outer row beside each of the rows that `plan` gives for it.
    pub(super) fn join_laterally(
        &mut self,
        mut outer: LogicalPlan,
        plan: LogicalPlan,
    ) -> Result<LogicalPlan> {
        if let Some(grafted) = graft(&plan, &outer)? {
            return Ok(grafted);
        }
        let (plan, conditions) = self.decorrelate_for(plan, &mut outer, JoinType::Inner)?;
        nodes::join(outer, plan, JoinType::Inner, conditions)
    }

    /// Moves the references to `outer` out of shared subplans. Each is decorrelated once, for all
    /// outer rows, and each of its copies picks from that result the rows for its own outer row.
    fn decorrelate_shared(
        &mut self,
        plan: LogicalPlan,
        outer: &mut LogicalPlan,
    ) -> Result<LogicalPlan> {
        let replace = |node: LogicalPlan| {
            let Some(Shared { id, input, .. }) = Shared::of(&node) else {
                return Ok(Transformed::no(node));
            };
            if !is_correlated(input, outer.schema()) {
                return Ok(Transformed::new(node, false, TreeNodeRecursion::Jump));
            }
            if !self.decorrelated.contains_key(id) {
                let rows = self.decorrelate_shared(input.clone(), outer)?;
                let (rows, order) = self.ordered(&rows)?;
                let (rows, mut conditions) = self.decorrelate_for(rows, outer, JoinType::Inner)?;
                nodes::rewrite_each(&mut conditions, |condition| {
                    correlated(condition, outer.schema())
                })?;
                self.decorrelated.insert(*id, ((Shared::over(rows), conditions), order));
            }
            let ((rows, mut conditions), mut order) = self.decorrelated[id].clone();
            let (mut columns, mut pairs) = (nodes::columns_of(input), Vec::new());
            let used = conditions.iter().chain(order.iter().map(|key| &key.expr));
            for key in nodes::find_all(used, |part| matches!(part, Expr::Column(_))) {
                let own = self.fresh("key");
                columns.push(named(key.clone(), &own));
                pairs.push((key, Expr::Column(own)));
            }
            let used = conditions.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr));
            nodes::rewrite_each(used, |expr| nodes::substitute(expr, &pairs))?;
            let picked = sorted(nodes::filter(nodes::project(rows, columns)?, conditions)?, order)?;
            Ok(Transformed::new(
                nodes::project(picked, nodes::columns_of(input))?,
                true,
                TreeNodeRecursion::Jump,
            ))
        };
        Ok(plan.transform_down(replace)?.data)
    }

    /// If `plan` calls a volatile function on rows that depend on `outer`, gives `outer` a column
    /// in which no two rows are equal, and returns it.
    fn tag_rows_if_volatile(
        &mut self,
        plan: &LogicalPlan,
        outer: &mut LogicalPlan,
    ) -> Result<Option<Expr>> {
        let varies = |node: &LogicalPlan| {
            Ok(nodes::node_contains(node, is_volatile_call) && is_correlated(node, outer.schema()))
        };
        if !plan.exists(varies)? {
            return Ok(None);
        }
        let unique = self.call("gen_random_uuid", &[])?.expr;
        self.add_column(outer, unique).map(Some)
    }

    #[recursive::recursive]
    fn lift(&mut self, plan: &LogicalPlan, outer: &DFSchema) -> Result<Option<Freed>> {
        if !is_correlated(plan, outer) {
            return Ok(Some((plan.clone(), Vec::new())));
        }
        let is_plain = !nodes::node_contains(plan, |part| is_reference(part, outer));
        let split = |condition: Option<&Expr>| -> (Vec<Expr>, Vec<Expr>) {
            condition
                .cloned()
                .into_iter()
                .flat_map(split_conjunction_owned)
                .partition(|test| refers_to(test, outer))
        };
        Ok(Some(match plan {
            LogicalPlan::Filter(filter) => {
                let (Some((input, below)), (lifted, kept)) =
                    (self.lift(&filter.input, outer)?, split(Some(&filter.predicate)))
                else {
                    return Ok(None);
                };
                (nodes::filter(input, kept)?, [below, lifted].concat())
            }
            LogicalPlan::Projection(projection) if is_plain => {
                let Some((input, lifted)) = self.lift(&projection.input, outer)? else {
                    return Ok(None);
                };
                let needed = nodes::find_all(&lifted, |part| {
                    part.try_as_col().is_some_and(|column| !plan.schema().has_column(column))
                });
                (nodes::project(input, [projection.expr.clone(), needed].concat())?, lifted)
            }
            LogicalPlan::Sort(sort) => return self.lift(&sort.input, outer),
            LogicalPlan::Aggregate(aggregate) if !aggregate.group_expr.is_empty() => {
                return self.lift_aggregate(aggregate, outer);
            }
            LogicalPlan::Join(Join { left, right, filter, join_type, .. }) => {
                let (Some((left, ours)), Some((right, theirs))) =
                    (self.lift(left, outer)?, self.lift(right, outer)?)
                else {
                    return Ok(None);
                };
                let (lifted, kept) = split(filter.as_ref());
                let only_left_matters = theirs.is_empty()
                    && lifted.is_empty()
                    && !matches!(join_type, JoinType::Right | JoinType::Full);
                if *join_type != JoinType::Inner && !only_left_matters {
                    return Ok(None);
                }
                (nodes::join(left, right, *join_type, kept)?, [ours, theirs, lifted].concat())
            }
            LogicalPlan::Limit(limit) if is_plain => {
                let Some((input, lifted)) = self.lift(&limit.input, outer)? else {
                    return Ok(None);
                };
                let Some((input, keys, lifted)) = self.keys_of(input, lifted, outer)? else {
                    return Ok(None);
                };
                (self.limit_each(input, keys, limit)?, lifted)
            }
            _ => return Ok(None),
        }))
    }

    fn lift_aggregate(&mut self, aggregate: &Aggregate, outer: &DFSchema) -> Result<Option<Freed>> {
        let is_obstacle =
            |expr: &Expr| refers_to(expr, outer) || matches!(expr, Expr::GroupingSet(_));
        if aggregate.group_expr.iter().chain(&aggregate.aggr_expr).any(is_obstacle) {
            return Ok(None);
        }
        let Some((input, lifted)) = self.lift(&aggregate.input, outer)? else { return Ok(None) };
        let Some((input, keys, lifted)) = self.keys_of(input, lifted, outer)? else {
            return Ok(None);
        };
        Ok(Some((
            nodes::aggregate(
                input,
                [aggregate.group_expr.clone(), keys].concat(),
                aggregate.aggr_expr.clone(),
            )?,
            lifted,
        )))
    }

    /// If every test sets something of `input` equal to something of the outer query, the rows for
    /// one outer row are one group. Gives the input with its keys computed, the keys, and the tests
    /// in terms of them.
    fn keys_of(
        &mut self,
        input: LogicalPlan,
        mut tests: Vec<Expr>,
        outer: &DFSchema,
    ) -> Result<Option<Keyed>> {
        let (mut computed, mut keys) = (Vec::new(), Vec::new());
        for test in tests.iter_mut().filter(|test| test.any_column_refs()) {
            let Expr::BinaryExpr(equality) = &*test else { return Ok(None) };
            let (inner, other) = if equality.left.any_column_refs() {
                (&equality.left, &equality.right)
            } else {
                (&equality.right, &equality.left)
            };
            if equality.op != Operator::Eq || refers_to(inner, outer) || other.any_column_refs() {
                return Ok(None);
            }
            let key = self.fresh("key");
            computed.push(named((**inner).clone(), &key));
            keys.push(Expr::Column(key.clone()));
            *test = (**other).clone().eq(Expr::Column(key));
        }
        Ok(Some((nodes::extend(input, computed)?, keys, tests)))
    }

    /// Applies a limit within each group.
    pub(super) fn limit_each(
        &mut self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        limit: &Limit,
    ) -> Result<LogicalPlan> {
        let count = |count: &Option<Box<Expr>>| match count.as_deref() {
            None => Ok(None),
            Some(Expr::Literal(ScalarValue::Int64(Some(count)), _)) => Ok(Some(*count as u64)),
            Some(_) => Err(SqlError::unsupported(
                "a correlated subquery's LIMIT or OFFSET that is not a constant",
            )),
        };
        let (skip, fetch) = (count(&limit.skip)?.unwrap_or(0), count(&limit.fetch)?);
        // A window tells a float's two zeros apart, and the join above it does not.
        let with_one_zero = |key: Expr| match key.get_type(input.schema())? {
            DataType::Float32 => sort_key(&Typed::new(key, SqlType::Float4)),
            DataType::Float64 => sort_key(&Typed::new(key, SqlType::Float8)),
            _ => Ok(key),
        };
        let keys = keys.into_iter().map(with_one_zero).collect::<Result<_>>()?;
        let (numbered, position) = self.numbered(input, keys, order_of(&limit.input))?;
        let last = fetch.map(|fetch| Expr::Column(position.clone()).lt_eq(lit(skip + fetch)));
        nodes::filter(
            numbered,
            [Expr::Column(position).gt(lit(skip))].into_iter().chain(last).collect(),
        )
    }
}

/// A join computes its keys before its other conditions. So a key of the outer rows that can fail
/// is made null, which matches nothing, for those that the lifted tests of them alone reject.
fn guard_keys(lifted: &mut [Expr], outer: &DFSchema) -> Result<()> {
    let may_fail = |part: &Expr| nodes::contains(part, can_fail);
    let guards = lifted.iter().filter(|test| !test.any_column_refs() && !may_fail(test));
    let rejections = Vec::from_iter(guards.map(|test| test.clone().is_not_true()));
    if rejections.is_empty() {
        return Ok(());
    }
    for test in lifted.iter_mut().filter(|test| test.any_column_refs()) {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { continue };
        for key in [left, right].into_iter().filter(|it| !it.any_column_refs() && may_fail(it)) {
            let null = lit(ScalarValue::try_from(key.get_type(outer)?)?);
            let branches = rejections.iter().map(|test| (test.clone(), null.clone())).collect();
            **key = lazy_case(branches, std::mem::take(key));
        }
    }
    Ok(())
}

/// Keeps what can fail from the rows that match no outer row, by a barrier beneath it. No condition
/// is then lifted past it, and it does not become the key of a join that is still to drop rows.
fn computed_only_for_matches(plan: LogicalPlan, outer: &LogicalPlan) -> Result<LogicalPlan> {
    let protect = |node: LogicalPlan| {
        let may_fail = matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_))
            && nodes::node_contains(&node, |part| can_fail(part) && part.any_column_refs())
            && is_correlated(&node, outer.schema());
        match may_fail {
            true => node.map_children(|input| Ok(Transformed::yes(Barrier::over(input)))),
            false => Ok(Transformed::no(node)),
        }
    };
    Ok(plan.transform_up(protect)?.data)
}

/// Likewise for the subquery's tests that can fail. PostgreSQL makes them after the correlated
/// ones, except where it turns the subquery into a join.
fn tested_only_for_matches(plan: LogicalPlan, outer: &LogicalPlan) -> Result<LogicalPlan> {
    let may_fail = |test: &Expr| nodes::contains(test, |it| can_fail(it) && it.any_column_refs());
    let protect = |node: LogicalPlan| {
        let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
        let (failing, safe): (Vec<_>, Vec<_>) =
            split_conjunction_owned(filter.predicate.clone()).into_iter().partition(may_fail);
        if failing.is_empty() || !safe.iter().any(|test| refers_to(test, outer.schema())) {
            return Ok(Transformed::no(node));
        }
        let matches = Barrier::over(nodes::filter(filter.input.as_ref().clone(), safe)?);
        Ok(Transformed::yes(nodes::filter(matches, failing)?))
    };
    Ok(plan.transform_up(protect)?.data)
}

/// A subplan that is run once would be run once for all the outer rows.
fn is_graftable(node: &LogicalPlan) -> bool {
    let is_once = |part: &Expr| Subplan::called_by(part).is_some_and(|it| it.runs == Runs::Once);
    (matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Unnest(_))
        || Apply::of(node).is_some())
        && !nodes::node_contains(node, is_once)
}

/// Whether [`graft`] gives a plan.
pub fn can_graft(mut plan: &LogicalPlan) -> bool {
    while is_graftable(plan) {
        plan = plan.inputs()[0];
    }
    matches!(plan, LogicalPlan::EmptyRelation(empty) if empty.produce_one_row)
}

/// A plan that reads no table, such as a function in `FROM`, computed directly over the outer rows.
fn graft(plan: &LogicalPlan, outer: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let input = match (plan, plan.inputs().as_slice()) {
        (LogicalPlan::EmptyRelation(empty), _) if empty.produce_one_row => {
            return Ok(Some(outer.clone()));
        }
        (_, [input]) if is_graftable(plan) => graft(input, outer)?,
        _ => None,
    };
    let Some(input) = input else { return Ok(None) };
    let mut exprs = plan.expressions();
    nodes::rewrite_each(&mut exprs, |expr| localized(expr, outer.schema()))?;
    Ok(Some(match plan {
        LogicalPlan::Unnest(unnest) => nodes::unnest(input, unnest.exec_columns.clone())?,
        LogicalPlan::Filter(_) => nodes::filter(input, exprs)?,
        _ if let Some(apply) = Apply::of(plan) => {
            Apply::over(input, exprs.remove(0), apply.is_outer)?
        }
        _ => nodes::project(input, [nodes::columns_of(outer), exprs].concat())?,
    }))
}
