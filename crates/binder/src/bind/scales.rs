//! Sums of values whose scale differs from row to row, such as `CASE .. THEN amount ELSE 0 END`.
//!
//! Exact values of that kind are slow to compute. So all are *padded* to one scale and added as
//! 128-bit integers, and the total is then given the greatest scale that any of them really had,
//! which is cheap to find.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use understudy_functions::call;
use understudy_parser::ast;
use understudy_rewrite::nodes;
use understudy_values::{Result, SqlType};

use super::{Binder, Typed};

pub struct Padded {
    pub value: Typed,
    /// The scale that each row's value would have had. Null where the value is.
    pub scale: Typed,
}

impl Binder<'_> {
    /// `exact` is `written` as it was bound without padding.
    pub(super) fn with_padding(
        &mut self,
        written: &ast::Expr,
        exact: &Typed,
    ) -> Result<Option<Padded>> {
        if exact.sql_type != SqlType::Numeric
            || exact.expr.is_volatile()
            || understudy_rewrite::markers::has_subquery(&exact.expr)
        {
            return Ok(None);
        }
        let value = self.padding_scale(true, |binder| binder.bind(written))?;
        let is_fixed = matches!(value.sql_type, SqlType::Decimal { .. });
        Ok(is_fixed
            .then(|| Padded { value, scale: Typed::new(scale_of(&exact.expr), SqlType::Int4) }))
    }
}

#[recursive::recursive]
fn scale_of(exact: &Expr) -> Expr {
    match exact {
        Expr::Case(case) => {
            let mut case = case.clone();
            let results =
                case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
            results.for_each(|result| **result = scale_of(result));
            Expr::Case(case)
        }
        Expr::ScalarFunction(function) => match (function.name(), &function.args[..]) {
            ("cast_numeric_numeric" | "negate_numeric" | "abs_numeric", [value]) => scale_of(value),
            ("add_numeric_numeric" | "subtract_numeric_numeric", [left, right]) => {
                call("greater_scale_int4_int4", [scale_of(left), scale_of(right)])
            }
            ("first_present", [first, second]) => {
                call("first_present", [scale_of(first), scale_of(second)])
            }
            ("multiply_numeric_numeric", [left, right]) => {
                call("add_int4_int4", [scale_of(left), scale_of(right)])
            }
            (
                "round_numeric_int4",
                [value, places @ Expr::Literal(ScalarValue::Int32(Some(0..)), _)],
            ) => nodes::case(
                vec![(scale_of(value).is_not_null(), places.clone())],
                lit(SqlType::Int4.null()),
            ),
            _ => call("scale_held", [exact.clone()]),
        },
        _ => call("scale_held", [exact.clone()]),
    }
}
