//! The two zeros of a float, which SQL takes to be equal.
//!
//! DataFusion compares them rightly in a plain comparison. But its optimizer orders constants by
//! their bits when it drops the weaker of two conditions, and so does an `IN` list when it runs.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, lit};

use crate::lists::map_named;

/// Applies [`with_equal_zeros`] to one node of a plan.
pub fn node_with_equal_zeros(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(map_named(plan, |part| both_zeros(part).is_some(), with_equal_zeros)?.data)
}

/// Makes `0` of every `-0` that is compared, and gives both zeros to a list that has one.
pub fn with_equal_zeros(expr: Expr) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    expr.transform_up(|mut part| {
        let mut has_changed = false;
        match &mut part {
            Expr::BinaryExpr(test)
                if matches!(
                    test.op,
                    Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
                ) =>
            {
                for side in [&mut *test.left, &mut *test.right] {
                    if let Some([positive, _]) = both_zeros(side).filter(|it| it[1] == *side) {
                        (*side, has_changed) = (positive, true);
                    }
                }
            }
            Expr::InList(list) => {
                for zero in list.list.iter().find_map(both_zeros).into_iter().flatten() {
                    if !list.list.contains(&zero) {
                        list.list.push(zero);
                        has_changed = true;
                    }
                }
            }
            _ => {}
        }
        Ok(Transformed::new_transformed(part, has_changed))
    })
}

/// `0` and `-0`, if this is either of them.
pub fn both_zeros(constant: &Expr) -> Option<[Expr; 2]> {
    match *constant.as_literal()? {
        ScalarValue::Float64(Some(0.0)) => Some([0.0_f64, -0.0].map(lit)),
        ScalarValue::Float32(Some(0.0)) => Some([0.0_f32, -0.0].map(lit)),
        _ => None,
    }
}
