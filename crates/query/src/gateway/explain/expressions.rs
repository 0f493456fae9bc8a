//! Physical expressions, written much as they would be in SQL.
//!
//! The text is for people, and is not meant to be read back. It leaves out conversions between
//! types, the arguments that the binder adds to its own functions, and the totals of rollups.

use std::sync::Arc;

use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, IsNullExpr, Literal,
};
use datafusion::physical_expr::{PhysicalSortExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::fmt_sql;
use understudy_functions::quick_form;
use understudy_operators::{Expression, WEIGHT_NAME};

/// Any one expression is cut short here, so that a long list of values does not hide the plan.
const MAX_BYTES: usize = 300;

const OPERATORS: [(&str, &str); 6] = [
    ("add", "+"),
    ("subtract", "-"),
    ("multiply", "*"),
    ("divide", "/"),
    ("modulo", "%"),
    ("concatenate", "||"),
];

/// Functions whose names begin so give their first argument, perhaps as another type.
const CONVERSIONS: [&str; 6] =
    ["cast_", "decimal_from_", "decimal_to_", "text_of", "unchanged", "require "];

/// An overload's name ends with one of these for each of its parameters.
const TYPES: [&str; 17] = [
    "int2",
    "int4",
    "int8",
    "float4",
    "float8",
    "numeric",
    "text",
    "bool",
    "bytea",
    "date",
    "time",
    "timestamp",
    "timestamptz",
    "interval",
    "uuid",
    "json",
    "jsonb",
];

/// `columns` are what to call the columns that the expression reads.
pub(super) fn text(expression: &Expression, columns: &[String]) -> String {
    let mut text = written(expression, columns).0;
    if text.len() > MAX_BYTES {
        text.truncate(text.floor_char_boundary(MAX_BYTES));
        text += " ..";
    }
    text
}

pub(super) fn list<'e>(
    all: impl IntoIterator<Item = &'e Expression>,
    columns: &[String],
) -> String {
    Vec::from_iter(all.into_iter().map(|it| text(it, columns))).join(", ")
}

pub(super) fn ordering(order: &[PhysicalSortExpr], columns: &[String]) -> String {
    let key = |PhysicalSortExpr { expr, options }: &PhysicalSortExpr| {
        let direction = match (options.descending, options.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        text(expr, columns) + direction
    };
    Vec::from_iter(order.iter().map(key)).join(", ")
}

/// What a stored row gives, if the expression takes a rollup's total from a group's row instead.
pub(super) fn of_stored_row<'e>(
    expression: &'e Expression,
    columns: &[String],
) -> Option<&'e Expression> {
    let case = expression.downcast_ref::<CaseExpr>()?;
    let ([(test, value)], Some(_)) = (case.when_then_expr(), case.else_expr()) else { return None };
    let tested = test.downcast_ref::<IsNullExpr>()?.arg().downcast_ref::<Column>()?;
    let name = columns.get(tested.index())?.rsplit('.').next()?;
    (name.trim_end_matches('_') == WEIGHT_NAME).then_some(value)
}

/// Also says whether it needs parentheses to be an operand.
fn written(expression: &Expression, columns: &[String]) -> (String, bool) {
    let expression = quick_form(of_stored_row(expression, columns).unwrap_or(expression));
    let operand = |operand: &Expression| match written(operand, columns) {
        (text, true) => format!("({text})"),
        (text, false) => text,
    };
    if let Some(column) = expression.downcast_ref::<Column>() {
        return (
            columns.get(column.index()).map_or(column.name(), String::as_str).to_owned(),
            false,
        );
    } else if let Some(literal) = expression.downcast_ref::<Literal>() {
        return match literal.value().try_as_str().flatten() {
            Some(text) => (format!("'{}'", text.replace('\'', "''")), false),
            None => (literal.to_string(), false),
        };
    } else if let Some(cast) = expression.downcast_ref::<CastExpr>() {
        return written(cast.expr(), columns);
    } else if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
        let (sign, binds) = (binary.op(), binary.op().precedence());
        let side = |side: &Expression| match quick_form(side)
            .downcast_ref::<BinaryExpr>()
            .map(BinaryExpr::op)
        {
            Some(inner) if inner.precedence() > binds => written(side, columns).0,
            Some(inner) if inner == sign && sign.is_logic_operator() => written(side, columns).0,
            _ => operand(side),
        };
        return (format!("{} {sign} {}", side(binary.left()), side(binary.right())), true);
    }
    let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() else {
        // DataFusion can write the rest, once their parts stand in as the names of columns.
        let part = |part: &Expression| Arc::new(Column::new(&operand(part), 0)) as Expression;
        let parts = expression.children().into_iter().map(part).collect();
        let outline = expression.clone().with_new_children(parts).unwrap_or(expression.clone());
        return (fmt_sql(&*outline).to_string(), false);
    };
    let (name, arguments) = (without_types(call.name(), call.args().len()), call.args());
    let sign = OPERATORS.iter().find(|(word, _)| *word == name.trim_start_matches("decimal_"));
    match (arguments, sign) {
        ([first, ..], _) if CONVERSIONS.iter().any(|it| call.name().starts_with(it)) => {
            written(first, columns)
        }
        ([left, right, ..], Some((_, sign))) => {
            (format!("{} {sign} {}", operand(left), operand(right)), true)
        }
        _ => (
            format!("{}({})", name.replace("first_present", "coalesce"), list(arguments, columns)),
            false,
        ),
    }
}

fn without_types(mut name: &str, arguments: usize) -> &str {
    for _ in 0..arguments.max(1) {
        let shorter = name.rsplit_once('_').filter(|(_, last)| TYPES.contains(last));
        name = shorter.map_or(name, |(shorter, _)| shorter);
    }
    name
}
