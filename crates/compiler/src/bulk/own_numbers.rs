//! Giving `currval` and `lastval` the number that their own row drew, where a change must take in
//! all its rows between the two: to write them before `RETURNING`, or to compare their keys.
//!
//! The number is read just after the row has drawn it, and is carried up as one more column. That
//! early reading is a *probe*: the same call with one more argument, which never fails.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, ident, lit};
use understudy_functions::{Declared, Effects};
use understudy_rewrite::nodes;
use understudy_rewrite::shared::new_id;
use understudy_rewrite::subplan::is_subplan;
use understudy_rewrite::turns::disputed;
use understudy_values::Result;

/// For `exprs` that will be computed over all of `rows` at once. Adds a column for each of their
/// reads, which `column` names by its position and its present name.
pub fn carry_numbers(
    mut rows: LogicalPlan,
    exprs: &mut [Expr],
    column: impl Fn(usize, &str) -> Expr,
) -> Result<LogicalPlan> {
    let (own, earlier) = (exprs.iter().map(Effects::of).sum::<Effects>(), Effects::of_plan(&rows));
    if (own.draws & earlier.reads).any() {
        return Err(disputed());
    }
    let is_read = |part: &Expr| (Effects::of_call(part).reads & earlier.draws).any();
    for read in nodes::find_all(&*exprs, is_read) {
        let Expr::ScalarFunction(call) = &read else { unreachable!("only a call has effects") };
        if read.any_column_refs()
            || is_subplan(&read)
            || (Effects::of_call(&read).reads & own.draws).any()
        {
            return Err(disputed());
        }
        let probe = call.func.call([call.args.clone(), vec![lit(true)]].concat());
        let at = rows.schema().fields().len();
        let name = format!("drawn number {}", new_id());
        rows = with_number(&rows, &probe, &name)?;
        // It is called only to fail, for a row that has no number.
        let effects = Effects { is_volatile: true, acts: true, ..Effects::default() };
        let failing = Declared { function: call.func.clone(), effects }.call(call.args.clone());
        let pair = [(read.clone(), nodes::coalesce(column(at, &name), failing))];
        nodes::rewrite_each(&mut *exprs, |expr| nodes::substitute(expr, &pair))?;
    }
    Ok(rows)
}

/// The same for the values that a query selects.
pub fn with_numbers_carried(query: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(mut list) = query else { return Ok(query) };
    let rows = carry_numbers(list.input.as_ref().clone(), &mut list.expr, |_, name| ident(name))?;
    nodes::project(rows, list.expr)
}

/// The same rows with a last column of this name, for what `probe` gives just after each has drawn
/// its number. The joins and windows that follow may take in all their rows first.
fn with_number(plan: &LogicalPlan, probe: &Expr, name: &str) -> Result<LogicalPlan> {
    use LogicalPlan::{Filter, Join, Projection, SubqueryAlias, Window};
    let draws = |effects: Effects| (effects.draws & Effects::of(probe).reads).any();
    let inputs = plan.inputs();
    let drawing =
        Vec::from_iter((0..inputs.len()).filter(|&at| draws(Effects::of_plan(inputs[at]))));
    let passes_on =
        matches!(plan, Projection(_) | Filter(_) | Window(_) | Join(_) | SubqueryAlias(_));
    if !passes_on || drawing != [0] || draws(Effects::of_node(plan)) {
        // A projection above would be merged with this one, and might make the probe come first.
        let probed = nodes::extend(plan.clone(), vec![probe.clone().alias(name)])?;
        return nodes::filter(probed, vec![nodes::keeping(ident(name))]);
    }
    let mut first = Some(with_number(inputs[0], probe, name)?);
    let replace = |old| Ok(first.take().map_or(Transformed::no(old), Transformed::yes));
    let mut node = plan.clone().map_children(replace)?.data;
    if let Projection(projection) = &mut node {
        projection.expr.push(ident(name));
    }
    let node = node.recompute_schema()?;
    let number = Expr::from(node.schema().qualified_field_with_unqualified_name(name)?).alias(name);
    nodes::project(node, [nodes::columns_of(plan), vec![number]].concat())
}
