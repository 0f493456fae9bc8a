//! Recognizing the constants that can be [lifted](crate::Lifter), and binding them at each
//! execution.

use std::ops::ControlFlow;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use understudy_functions as functions;
use understudy_parser::{ast, walk};
use understudy_values::{Numeric, SqlType};

use super::calls::function_name;
use super::scope::{Clause, Scope};
use super::{Binder, Typed};

/// The functions that give the transaction's start.
const CLOCKS: [&str; 6] = [
    "now",
    "current_date",
    "current_timestamp",
    "transaction_timestamp",
    "localtime",
    "localtimestamp",
];

/// The functions without overloads that the binder reduces to a value.
const SPECIAL_FORMS: [&str; 4] = ["coalesce", "concat", "date_part", "age"];

/// Whether the expression reads no row, and each of its values passes the test. This is only a
/// forecast that binding it will give a literal.
pub fn looks_constant(expr: &ast::Expr, is_allowed: impl Fn(&ast::Expr) -> bool) -> bool {
    use ast::BinaryOperator::{And, Or};
    use ast::Expr::*;
    let is_suitable = |part: &ast::Expr| match part {
        Value(_) => is_allowed(part),
        Function(call) => is_foldable(&function_name(&call.name)),
        Subquery(query) => lone_expression(query).is_some(),
        BinaryOp { op, .. } => !matches!(op, And | Or),
        Nested(_) | TypedString(_) | Interval(_) | Array(_) => true,
        UnaryOp { .. } | Cast { .. } | Extract { .. } | AtTimeZone { .. } => true,
        _ => false,
    };
    let visit = |part: &_| {
        if is_suitable(part) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    walk::visit_expressions(expr, visit).is_continue()
}

/// Whether it is a constant that would have the same value in any transaction, given the same
/// parameters. PostgreSQL computes those while it plans.
pub fn looks_immutable(expr: &ast::Expr) -> bool {
    let stop_at_clock = |part: &ast::Expr| match part {
        ast::Expr::Function(call)
            if let name = function_name(&call.name)
                && (CLOCKS.contains(&&*name) || name == "age") =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    looks_constant(expr, |_| true) && walk::visit_expressions(expr, stop_at_clock).is_continue()
}

fn is_foldable(function: &str) -> bool {
    let overloads = functions::overloads(function);
    let is_immutable = SqlType::from_name(function).is_ok()
        || (!overloads.is_empty() && overloads.iter().all(|it| it.function.is_immutable()));
    // Any other name is likely to be that of a user's function, which a lifted constant cannot
    // call.
    CLOCKS.contains(&function)
        || SPECIAL_FORMS.contains(&function)
        || (is_immutable && super::sql_functions::is_built_in(function))
}

/// The `x` of a query that is only `SELECT x`, as some tools write around every constant.
pub fn lone_expression(query: &ast::Query) -> Option<&ast::Expr> {
    let ast::SetExpr::Select(select) = &*query.body else { return None };
    let ([ast::SelectItem::UnnamedExpr(expr)], []) = (&select.projection[..], &select.from[..])
    else {
        return None;
    };
    // Any of its dozens of other clauses would show.
    (query.to_string() == format!("SELECT {expr}")).then_some(expr)
}

impl Binder<'_> {
    /// The value and the type of a constant. `None` if it has none that a parameter can stand for:
    /// it fails, is null, or holds a word such as `'today'`, whose value belongs to the moment at
    /// which the statement was prepared. A bare string is of unknown type.
    ///
    /// Every decimal is given as a plain `numeric`, so that `9.99` and `10.5` share a plan.
    pub fn constant(&mut self, expr: &ast::Expr) -> Option<(ScalarValue, SqlType)> {
        let bound = match expr {
            ast::Expr::Value(literal) => self.literal(&literal.value),
            _ => self
                .within(Scope::default(), Clause::Plain("a constant"), |it| it.bind(expr))
                .map(|it| it.0),
        };
        match self.as_parameter(bound.ok()?)? {
            (ScalarValue::Decimal128(Some(unscaled), _, scale), _) => {
                let exact = Numeric::new(unscaled, u32::try_from(scale).ok()?);
                Some((ScalarValue::BinaryView(Some(exact.to_bytes())), SqlType::Numeric))
            }
            other => Some(other),
        }
    }

    /// A string of unknown type as a value of the type that its parameter was found to have.
    pub fn read_as(&mut self, string: ScalarValue, sql_type: SqlType) -> Option<ScalarValue> {
        let typed = self.coerce(Typed::constant(string, SqlType::Unknown), sql_type).ok()?;
        self.as_parameter(typed).map(|(value, _)| value)
    }

    fn as_parameter(&self, bound: Typed) -> Option<(ScalarValue, SqlType)> {
        let Expr::Literal(value, _) = bound.expr else { return None };
        (!value.is_null() && !self.has_relative_literals).then_some((value, bound.sql_type))
    }
}
