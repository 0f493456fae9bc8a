//! Parameters in a logical plan, which is optimized once and then given other values each time.
//!
//! The optimizer sees a parameter as a placeholder of some type, and so cannot make a plan that is
//! right for only some values. Two things are done first, so that the plan is as good as one made
//! for literals, and is as right:
//!
//! - An expression of parameters alone, such as a conversion to a column's type, becomes one
//!   parameter. A scan then sees a bare comparison, and can apply it.
//! - A list with parameters becomes a call of `is_listed`. DataFusion intersects `IN` lists by
//!   comparing their items as they are written, and would take `$1` and `$2` to differ.
//!
//! A parameter is never null. Values for which one would be do not [suit](Parameters::evaluate) the
//! plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result as EngineResult, ScalarValue};
use datafusion::logical_expr::expr::{InList, Placeholder};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, Operator, lit, not,
};
use understudy_functions::{self as functions, IS_LISTED, PARAMETER};
use understudy_values::Result;

/// The id of the placeholder for the transaction's start.
pub const NOW: &str = "$now";

/// A longer list is worth a hash table, which needs its values.
const MAX_UNROLLED_ITEMS: usize = 8;

/// How each parameter of a plan is computed from those of its statement, and from the time.
#[derive(Clone, Debug, Default)]
pub struct Parameters(Vec<Expr>);

impl Parameters {
    /// Readies a bound plan for the optimizer. The plan's placeholders are numbered afresh.
    pub fn extract(plan: LogicalPlan) -> Result<(LogicalPlan, Parameters)> {
        let mut parameters = Parameters::default();
        let plan = map_expressions(plan, |expr, _| {
            expr.transform_down(|part| parameters.replace(part))?
                .transform_data(|expr| expr.transform_up(|part| Ok(hide_list(part))))
        })?;
        Ok((plan, parameters))
    }

    fn replace(&mut self, expr: Expr) -> EngineResult<Transformed<Expr>> {
        if !is_computable(&expr) || !has_parameter(&expr) {
            return Ok(Transformed::no(expr));
        }
        let field = Field::new("", expr.get_type(&DFSchema::empty())?, true);
        let position = self.0.iter().position(|known| *known == expr).unwrap_or_else(|| {
            self.0.push(expr);
            self.0.len() - 1
        });
        let placeholder =
            Placeholder::new_with_field(format!("${}", position + 1), Some(field.into()));
        Ok(Transformed::new(Expr::Placeholder(placeholder), true, TreeNodeRecursion::Jump))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The values of the plan's parameters. `None` if one cannot be computed, is null, or is a list
    /// that is empty, holds a null, or is too long for `IN`.
    pub fn evaluate(&self, of_statement: &[ScalarValue], now: i64) -> Option<Vec<ScalarValue>> {
        let suits = |value: &ScalarValue| match value {
            ScalarValue::List(list) if list.is_valid(0) => {
                (1..=crate::lists::max_listed_items()).contains(&list.value(0).len())
                    && list.value(0).null_count() == 0
            }
            _ => !value.is_null(),
        };
        self.0.iter().map(|expr| compute(expr, of_statement, now).filter(suits)).collect()
    }
}

/// Which parameter this is, from zero, if it is one.
pub fn parameter_of(expr: &Expr) -> Option<usize> {
    let Expr::Placeholder(placeholder) = expr else { return None };
    placeholder.id.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

/// Whether there is a parameter anywhere in it.
pub fn has_parameter(expr: &Expr) -> bool {
    matches!(expr.exists(|part| Ok(matches!(part, Expr::Placeholder(_)))), Ok(true))
}

/// The expression with these values of the plan's parameters written in.
pub fn with_values(expr: Expr, values: &[ScalarValue]) -> EngineResult<Expr> {
    substitute(expr, |position, _| Ok(lit(values[position].clone()))).map(|it| it.data)
}

/// The expression with some value of the right type for each parameter.
pub fn with_any_values(expr: Expr) -> EngineResult<Expr> {
    let any = |_, data_type: &DataType| match data_type {
        DataType::List(item) => {
            let items = [ScalarValue::new_default(item.data_type())?];
            Ok(ScalarValue::List(ScalarValue::new_list_nullable(&items, item.data_type())))
        }
        _ => ScalarValue::new_default(data_type),
    };
    substitute(expr, |position, data_type| any(position, data_type).map(lit)).map(|it| it.data)
}

/// The plan with these values of its parameters. Those that are `fixed` become literals, as all do
/// in a scan. The others become calls of [`PARAMETER`], which can be given other values later.
pub fn plan_with_values(
    plan: LogicalPlan,
    values: &[ScalarValue],
    fixed: &BTreeSet<usize>,
) -> EngineResult<LogicalPlan> {
    map_expressions(plan, |expr, is_in_scan| {
        substitute(expr, |position, _| {
            let value = lit(values[position].clone());
            Ok(match is_in_scan || fixed.contains(&position) {
                true => value,
                false => functions::named(PARAMETER).unfolded(vec![lit(position as u64), value]),
            })
        })
    })
}

/// The parameters whose values a physical plan must be made for. The others are only in scans,
/// filters, projections and the calls of unordered aggregates, which are easily given new ones.
pub fn fixed_parameters(plan: &LogicalPlan) -> EngineResult<BTreeSet<usize>> {
    let mut fixed = BTreeSet::new();
    let mut fix_all_in = |expr: &Expr| {
        expr.apply(|part| {
            fixed.extend(parameter_of(part));
            Ok(TreeNodeRecursion::Continue)
        })
    };
    let needs_values = |part: &Expr| match part {
        // With one item, that is an array of any length.
        Expr::ScalarFunction(call) if call.name() == IS_LISTED => {
            !(2..=MAX_UNROLLED_ITEMS).contains(&(call.args.len() - 1)) || part.is_volatile()
        }
        Expr::Placeholder(it) => it.field.as_ref().is_none_or(|it| it.data_type().is_nested()),
        Expr::AggregateFunction(call) => !call.params.order_by.is_empty(),
        _ => false,
    };
    plan.apply(|node| {
        let is_flexible = |expr: &Expr| match node {
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => true,
            LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.contains(expr),
            _ => false,
        };
        node.apply_expressions(|expr| match node {
            LogicalPlan::TableScan(_) => Ok(TreeNodeRecursion::Continue),
            _ if !is_flexible(expr) => fix_all_in(expr),
            _ => expr.apply(|part| match needs_values(part) {
                true => fix_all_in(part),
                false => Ok(TreeNodeRecursion::Continue),
            }),
        })
    })?;
    Ok(fixed)
}

fn substitute(
    expr: Expr,
    value: impl Fn(usize, &DataType) -> EngineResult<Expr>,
) -> EngineResult<Transformed<Expr>> {
    expr.transform_up(|part| match (parameter_of(&part), part) {
        (Some(position), Expr::Placeholder(Placeholder { field: Some(field), .. })) => {
            value(position, field.data_type()).map(Transformed::yes)
        }
        (_, Expr::ScalarFunction(call)) if call.name() == IS_LISTED => {
            show_list(call.args).map(Transformed::yes)
        }
        (_, other) => Ok(Transformed::no(other)),
    })
}

/// Rewrites every expression that has a parameter, and keeps the names by which the nodes above
/// know them. `rewrite` is also told whether the expression is a scan's.
fn map_expressions(
    plan: LogicalPlan,
    mut rewrite: impl FnMut(Expr, bool) -> EngineResult<Transformed<Expr>>,
) -> EngineResult<LogicalPlan> {
    let rewritten = plan.transform_up(|node| {
        let names = NamePreserver::new(&node);
        let is_scan = matches!(node, LogicalPlan::TableScan(_));
        node.map_expressions(|expr| {
            if !has_parameter(&expr) {
                return Ok(Transformed::no(expr));
            }
            let name = names.save(&expr);
            Ok(rewrite(expr, is_scan)?.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(rewritten?.data)
}

fn hide_list(expr: Expr) -> Transformed<Expr> {
    match expr {
        Expr::InList(InList { expr, mut list, negated }) if list.iter().any(has_parameter) => {
            let listed = match list.len() {
                1 => (*expr).eq(list.remove(0)),
                _ => functions::named(IS_LISTED).unfolded([vec![*expr], list].concat()),
            };
            Transformed::yes(if negated { not(listed) } else { listed })
        }
        other => Transformed::no(other),
    }
}

/// The first argument is what is tested. Each of the others is an item, or an array of items if it
/// is the only one.
fn show_list(mut arguments: Vec<Expr>) -> EngineResult<Expr> {
    let tested = arguments.remove(0);
    if let [Expr::Literal(ScalarValue::List(list), _)] = &arguments[..] {
        let items = list.value(0);
        let item = |index| ScalarValue::try_from_array(&items, index).map(lit);
        arguments = (0..items.len()).map(item).collect::<EngineResult<_>>()?;
    }
    let is_parameter =
        |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.name() == PARAMETER);
    if !arguments.iter().any(is_parameter) {
        return Ok(tested.in_list(arguments, false));
    }
    let tests = arguments.into_iter().map(|item| tested.clone().eq(item));
    Ok(tests.reduce(Expr::or).expect("it has an item"))
}

#[recursive::recursive]
pub(crate) fn is_computable(expr: &Expr) -> bool {
    match expr {
        Expr::Placeholder(_) | Expr::Literal(..) => true,
        Expr::Cast(cast) => is_computable(&cast.expr),
        Expr::ScalarFunction(call) => {
            functions::is_built_in(call.name())
                && call.name() != IS_LISTED
                && !expr.is_volatile_node()
                && call.args.iter().all(is_computable)
        }
        _ => false,
    }
}

#[recursive::recursive]
fn compute(expr: &Expr, values: &[ScalarValue], now: i64) -> Option<ScalarValue> {
    match expr {
        Expr::Literal(value, _) => Some(value.clone()),
        Expr::Cast(cast) => compute(&cast.expr, values, now)?.cast_to(cast.field.data_type()).ok(),
        Expr::ScalarFunction(call) => {
            let arguments =
                call.args.iter().map(|argument| compute(argument, values, now).map(lit));
            match functions::call(call.name(), arguments.collect::<Option<Vec<_>>>()?) {
                Expr::Literal(value, _) => Some(value),
                _ => None,
            }
        }
        Expr::Placeholder(placeholder) if placeholder.id == NOW => {
            Some(ScalarValue::TimestampMicrosecond(Some(now), Some("+00:00".into())))
        }
        _ => values.get(parameter_of(expr)?).cloned(),
    }
}

/// Copies a filter's tests of a join key, against parameters, to the other side of the outer, semi
/// or anti join beneath it. DataFusion does that only for a test that it can evaluate.
pub fn test_both_sides(plan: LogicalPlan) -> EngineResult<LogicalPlan> {
    let LogicalPlan::Filter(filter) = &plan else { return Ok(plan) };
    let LogicalPlan::Join(join) = &*filter.input else { return Ok(plan) };
    let keeps_left = match join.join_type {
        _ if join.null_aware => return Ok(plan),
        JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => true,
        JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => false,
        JoinType::Inner | JoinType::Full => return Ok(plan),
    };
    let mut copies = Vec::new();
    for test in split_conjunction(&filter.predicate) {
        for (left, right) in &join.on {
            let (kept, other) = if keeps_left { (left, right) } else { (right, left) };
            if matches!((kept, other), (Expr::Column(_), Expr::Column(_))) {
                copies.extend(retargeted(test, kept, other));
            }
        }
    }
    let Some(copies) = conjunction(copies) else { return Ok(plan) };
    let mut join: Join = join.clone();
    let other = if keeps_left { &mut join.right } else { &mut join.left };
    *other = Arc::new(LogicalPlan::Filter(Filter::try_new(copies, other.clone())?));
    Filter::try_new(filter.predicate.clone(), Arc::new(LogicalPlan::Join(join)))
        .map(LogicalPlan::Filter)
}

/// The same test of `to`, if `test` compares `from` with parameters.
fn retargeted(test: &Expr, from: &Expr, to: &Expr) -> Option<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let mut test = Some(test).filter(|test| has_parameter(test))?.clone();
    let (tested, operands) = match &mut test {
        Expr::BinaryExpr(binary) if matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) => {
            (&mut *binary.left, std::slice::from_mut(&mut *binary.right))
        }
        Expr::ScalarFunction(call) if call.name() == IS_LISTED => call.args.split_first_mut()?,
        _ => return None,
    };
    if tested != from || !operands.iter().all(is_computable) {
        return None;
    }
    *tested = to.clone();
    Some(test)
}
