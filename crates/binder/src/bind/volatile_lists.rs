//! Computing the volatile parts of a correlated subquery again for each outer row.
//!
//! PostgreSQL runs the whole of such a subquery each time. [Decorrelation](super::decorrelate)
//! computes once whatever part refers to no outer column, so in `LATERAL (VALUES (nextval('s'), k),
//! (nextval('s'), 0))` all the second rows would have one number. Such parts are therefore made to
//! refer to the outer rows.
//!
//! PostgreSQL does keep the rows of a `WITH` query, of a function in `FROM` and of an uncorrelated
//! subquery, so those are left alone. Whether a call over a table or a series is made again, if it
//! has no effects, depends on [what lies above it](super::pairing).

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use understudy_functions as functions;
use understudy_functions::{has_effect, is_volatile_call};
use understudy_rewrite::materialization::share;
use understudy_rewrite::nodes;
use understudy_rewrite::shared::Shared;
use understudy_values::Result;

use super::Binder;
use super::decorrelate::is_correlated;
use super::pairing::{Reading, Usage};

/// One pass over a subquery.
struct Pass<'p> {
    outer: &'p DFSchema,
    /// Always true, but refers to all the outer columns that the subquery does.
    test: Expr,
    /// What became of each shared subplan, by its id.
    shared: HashMap<u64, LogicalPlan>,
}

impl Binder<'_> {
    /// The same plan, whose volatile parts refer to all the outer columns that it refers to.
    pub(super) fn with_lists_for_each_row(
        &mut self,
        plan: LogicalPlan,
        outer: &DFSchema,
        usage: Usage,
    ) -> Result<LogicalPlan> {
        if !nodes::plan_contains(&plan, is_volatile_call)
            || !plan.exists(|node| Ok(is_run_apart(node) && is_correlated(node, outer)))?
        {
            return Ok(plan);
        }
        let reading = Reading::of(&plan, usage, false);
        self.with_calls_repeated(plan, outer, &reading)
    }

    /// The same for a subquery that is about to be shared, which would hide its calls.
    pub(super) fn with_calls_for_each_row(
        &mut self,
        mut plan: LogicalPlan,
        usage: Usage,
    ) -> Result<LogicalPlan> {
        if !nodes::plan_contains(&plan, is_volatile_call) {
            return Ok(plan);
        }
        let mut outer = DFSchema::empty();
        for reference in outer_references(&plan)? {
            let Expr::OuterReferenceColumn(field, column) = reference else { continue };
            let field = Arc::new(field.as_ref().clone().with_name(&column.name));
            let fields = vec![(column.relation, field)];
            outer.merge(&DFSchema::new_with_metadata(fields, HashMap::new())?);
        }
        if !outer.fields().is_empty() {
            let reading = Reading::of(&plan, usage, true);
            plan = self.with_calls_repeated(plan, &outer, &reading)?;
        }
        self.keep_shared_rows(&plan)?;
        Ok(plan)
    }

    /// Sees to it that no query around this one has its shared rows computed more often.
    pub(super) fn keep_shared_rows(&mut self, plan: &LogicalPlan) -> Result<()> {
        let own = shared_ids(plan)?;
        self.shared_outer_rows.retain(|id| !own.contains(id));
        Ok(())
    }

    /// [Shares](share) a subquery's outer rows. PostgreSQL does not keep such rows, so they are
    /// noted, in case their own query turns out to be correlated.
    pub(super) fn share_outer_rows(&mut self, rows: &mut LogicalPlan, used: &[Expr]) -> Result<()> {
        let earlier = shared_ids(rows)?;
        *rows = share(rows.clone(), used)?;
        self.shared_outer_rows.extend(shared_ids(rows)?.difference(&earlier));
        Ok(())
    }

    fn with_calls_repeated(
        &mut self,
        plan: LogicalPlan,
        outer: &DFSchema,
        reading: &Reading,
    ) -> Result<LogicalPlan> {
        let test = always_true(outer_references(&plan)?);
        let mut pass = Pass { outer, test, shared: HashMap::new() };
        let plan = self.with_calls_after(&mut pass, plan, reading)?;
        if pass.shared.is_empty() {
            return Ok(plan);
        }
        // All copies must stay the same, even those within other shared rows.
        let replace = |node: LogicalPlan| {
            let new = Shared::of(&node).and_then(|shared| pass.shared.get(&shared.id));
            Ok(new.cloned().map_or(Transformed::no(node), Transformed::yes))
        };
        Ok(plan.transform_down(replace)?.data)
    }

    /// Puts a test of the outer rows beneath the volatile calls that do not depend on them yet.
    #[recursive::recursive]
    fn with_calls_after(
        &mut self,
        pass: &mut Pass,
        mut node: LogicalPlan,
        reading: &Reading,
    ) -> Result<LogicalPlan> {
        if let Some(Shared { id, input }) = Shared::of(&node) {
            if self.shared_outer_rows.contains(id) && !pass.shared.contains_key(id) {
                let below = reading.beneath(&node, 0, pass.outer)?;
                let input = self.with_calls_after(pass, input.clone(), &below)?;
                pass.shared.insert(*id, Shared { id: *id, input }.into_plan());
            }
            return Ok(node);
        }
        let is_free = !is_correlated(&node, pass.outer);
        if is_free && self.is_computed_once(&node, reading, pass.outer)? {
            return Ok(node);
        }
        let calls = is_free && nodes::node_contains(&node, is_volatile_call);
        let always_varies = calls
            && (node.inputs().into_iter().all(has_listed_rows)
                || nodes::node_contains(&node, has_effect));
        if always_varies && let LogicalPlan::Values(list) = node {
            node = self.computed_by_place(list)?;
        }
        let mut inputs = Vec::new();
        for (nth, input) in node.inputs().into_iter().enumerate() {
            let below = reading.beneath(&node, nth, pass.outer)?;
            let tests = match below.keys() {
                _ if always_varies => vec![pass.test.clone()],
                Some(keys) if calls && reading.sees_call_of(&node) => {
                    [vec![pass.test.clone()], keys].concat()
                }
                _ => Vec::new(),
            };
            inputs.push(nodes::filter(self.with_calls_after(pass, input.clone(), &below)?, tests)?);
        }
        // Decorrelation takes only constants for a limit.
        if let LogicalPlan::Limit(limit) = &node
            && node.expressions().iter().any(|count| count.as_literal().is_none())
            && is_free
            && is_correlated(&inputs[0], pass.outer)
        {
            let (skip, fetch) = (limit.skip.as_deref().cloned(), limit.fetch.as_deref().cloned());
            let kept = self.limit_by_numbering(inputs.remove(0), skip, fetch, false)?;
            return nodes::project(kept, nodes::columns_of(&node));
        }
        let mut inputs = inputs.into_iter();
        Ok(node.map_children(|_| Ok(Transformed::yes(inputs.next().expect("one for each"))))?.data)
    }

    /// Whether it is a function in `FROM`, or a node beneath which there can be no outer reference.
    fn is_computed_once(
        &self,
        node: &LogicalPlan,
        reading: &Reading,
        outer: &DFSchema,
    ) -> Result<bool> {
        Ok(match node {
            LogicalPlan::Projection(_) => self.function_columns.contains(&node.schema().columns()),
            // Decorrelation refuses such a reference, which is better than repeating the values.
            LogicalPlan::Aggregate(grouped) => {
                matches!(grouped.group_expr[..], [Expr::GroupingSet(_)])
                    && !nodes::plan_contains(node, has_effect)
                    && reading.beneath(node, 0, outer)?.keys().is_none()
            }
            _ => matches!(node, LogicalPlan::RecursiveQuery(_)),
        })
    }
}

/// Whether PostgreSQL runs a subquery with this correlated node by itself. It makes anything
/// simpler part of the outer query, and may then read a list once.
pub fn is_run_apart(node: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Join, Limit, Projection, Sort, Unnest, Window};
    let Projection(results) = node else { return !matches!(node, Filter(_) | Join(_)) };
    // A select list is computed above its own query's other steps.
    let step = beneath_filters(&results.input);
    matches!(step, Limit(_) | Sort(_) | Unnest(_) | Window(_))
        || is_aggregated(step)
        || nodes::node_contains(node, is_volatile_call)
}

/// Whether the plan's own query has aggregates. Those of a derived table lie beneath one more
/// projection.
pub fn is_aggregated(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Projection(renamed) = beneath_filters(plan) else { return false };
    matches!(&*renamed.input, LogicalPlan::Aggregate(it) if !it.aggr_expr.is_empty())
}

fn beneath_filters(mut plan: &LogicalPlan) -> &LogicalPlan {
    while let LogicalPlan::Filter(filter) = plan {
        plan = &filter.input;
    }
    plan
}

fn shared_ids(plan: &LogicalPlan) -> Result<HashSet<u64>> {
    let mut ids = HashSet::new();
    plan.apply(|node| {
        Ok(match Shared::of(node) {
            Some(shared) if !ids.insert(shared.id) => TreeNodeRecursion::Jump,
            _ => TreeNodeRecursion::Continue,
        })
    })?;
    Ok(ids)
}

fn outer_references(plan: &LogicalPlan) -> Result<Vec<Expr>> {
    let mut exprs = Vec::new();
    plan.apply(|node| {
        exprs.extend(node.expressions());
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(nodes::find_all(&exprs, |it| matches!(it, Expr::OuterReferenceColumn(..))))
}

fn always_true(references: Vec<Expr>) -> Expr {
    functions::call("unchanged", [vec![lit(true)], references].concat())
}

/// Whether the number of its rows depends only on how the query is written.
#[recursive::recursive]
fn has_listed_rows(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(_) | LogicalPlan::Unnest(_) => false,
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => true,
        _ => plan.inputs().into_iter().all(has_listed_rows),
    }
}
