//! Security barriers: no expression of a view's reader is computed for a row that the view hides.
//!
//! An optimizer is free to test `secret::int > 0` before the view's own condition, and the failing
//! cast then quotes a hidden row. A [`Barrier`] over the view's plan stops that. No rule knows the
//! node, so none moves anything through it, including rules that are yet to be written.
//!
//! The one exception is made here. A *leakproof* condition can neither fail nor have an effect, so
//! it reveals nothing about the rows that it rejects. It may pass, and so scans can still skip
//! data.
//!
//! `OFFSET 0` and `MATERIALIZED` get a barrier too, since that is what they are written for.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Extension, Filter, LogicalPlan, Operator, UserDefinedLogicalNodeCore,
};

/// Passes on its input's rows unchanged.
#[derive(Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Barrier {
    input: LogicalPlan,
}

impl Barrier {
    pub fn over(input: LogicalPlan) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(Barrier { input }) })
    }

    /// The barrier that is the plan's top node, if it is one.
    pub fn of(plan: &LogicalPlan) -> Option<&Barrier> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    /// Moves beneath this barrier the leakproof conditions of `filters`, which are all the nodes
    /// from there down to it.
    pub fn admit(&self, filters: &LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let (mut conditions, mut node) = (Vec::new(), filters);
        while let LogicalPlan::Filter(filter) = node {
            conditions.splice(0..0, split_conjunction(&filter.predicate).into_iter().cloned());
            node = &filter.input;
        }
        let (below, above): (Vec<_>, Vec<_>) = conditions
            .into_iter()
            .partition(|it| is_leakproof_over(it, &self.input, &mut Seen::new()));
        if below.is_empty() {
            return Ok(Transformed::no(filters.clone()));
        }
        let filtered = |conditions, input| match conjunction(conditions) {
            Some(condition) => Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter),
            None => Ok(input),
        };
        filtered(above, Barrier::over(filtered(below, self.input.clone())?)).map(Transformed::yes)
    }
}

/// The columns that have been looked at, by their nodes and positions. One that is used twice at
/// each level would otherwise be reached by exponentially many paths.
type Seen = HashSet<(*const LogicalPlan, usize)>;

/// Whether `expr` stays leakproof however far it is pushed into `input`. Pushing it down replaces
/// its columns by the expressions that compute them, so those count too.
#[recursive::recursive]
fn is_leakproof_over(expr: &Expr, input: &LogicalPlan, seen: &mut Seen) -> bool {
    let may_leak = expr.exists(|part| {
        understudy_values::checkpoint()?;
        Ok(!is_leakproof_node(part, input.schema()))
    });
    matches!(may_leak, Ok(false))
        && expr.column_refs().into_iter().all(|it| is_leakproof_column(it, input, seen))
}

fn is_leakproof_column(column: &Column, plan: &LogicalPlan, seen: &mut Seen) -> bool {
    let Some(index) = plan.schema().maybe_index_of_column(column) else { return false };
    // The search would have ended if it were not.
    if !seen.insert((plan, index)) {
        return true;
    }
    match plan {
        LogicalPlan::Projection(projection) => {
            is_leakproof_over(&projection.expr[index], &projection.input, seen)
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            plan.inputs().iter().all(|input| {
                is_leakproof_over(&input.schema().qualified_field(index).into(), input, seen)
            })
        }
        // No condition is pushed beneath a grouping set, nor one on an aggregate's result.
        LogicalPlan::Aggregate(aggregate) => match aggregate.group_expr.get(index) {
            None | Some(Expr::GroupingSet(_)) => true,
            Some(key) => is_leakproof_over(key, &aggregate.input, seen),
        },
        // The others pass their inputs' columns on by name. A condition stops at any that they add.
        _ => {
            let mut holders =
                plan.inputs().into_iter().filter(|input| input.schema().has_column(column));
            holders.all(|input| is_leakproof_over(&Expr::Column(column.clone()), input, seen))
        }
    }
}

/// A whitelist. No function is on it but that for `IN`, and no arithmetic, which can overflow.
pub fn is_leakproof_node(part: &Expr, schema: &DFSchema) -> bool {
    use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
    match part {
        Expr::BinaryExpr(binary) => {
            matches!(
                binary.op,
                Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | And | Or
            )
        }
        Expr::Cast(cast) => {
            cast.expr.get_type(schema).is_ok_and(|from| widens(&from, cast.field.data_type()))
        }
        Expr::ScalarFunction(call) => call.name() == understudy_functions::IS_LISTED,
        Expr::Alias(_)
        | Expr::Placeholder(_)
        | Expr::Column(_)
        | Expr::Literal(..)
        | Expr::Between(_)
        | Expr::InList(_)
        | Expr::Not(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_) => true,
        _ => false,
    }
}

fn widens(from: &DataType, to: &DataType) -> bool {
    use DataType::{Decimal128, Float32, Float64, Int16, Int32, Int64};
    match (from, to) {
        (Int16, Int32) | (Int16 | Int32, Int64) | (Int16 | Int32 | Int64 | Float32, Float64) => {
            true
        }
        (&Decimal128(precision, scale), &Decimal128(wider, finer)) => {
            scale <= finer
                && i16::from(precision) - i16::from(scale) <= i16::from(wider) - i16::from(finer)
        }
        _ => false,
    }
}

impl UserDefinedLogicalNodeCore for Barrier {
    fn name(&self) -> &str {
        "Barrier"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Barrier")
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Barrier> {
        Ok(Barrier { input: inputs.remove(0) })
    }

    /// Columns that nobody uses need not be read.
    fn necessary_children_exprs(&self, wanted: &[usize]) -> Option<Vec<Vec<usize>>> {
        Some(vec![wanted.to_vec()])
    }

    fn supports_limit_pushdown(&self) -> bool {
        true
    }
}
