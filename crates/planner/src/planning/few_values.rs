//! Expressions that have few values however many their columns have, such as the hour of a time.
//!
//! People group by these. Without this a week of hours would be taken for millions of groups, and
//! be shuffled.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal,
};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use understudy_functions::EXTRACT;
use understudy_operators::Expression;

/// The times in a table are taken to span so many years at most.
const YEARS: f64 = 10.0;

/// About the most values that the expression can have. `of_column` gives that of a column.
pub(super) fn most_values(expression: &Expression, of_column: &impl Fn(usize) -> f64) -> f64 {
    if is_volatile(expression) { f64::INFINITY } else { of_part(expression, of_column) }
}

fn of_part(part: &Expression, of_column: &impl Fn(usize) -> f64) -> f64 {
    if let Some(column) = part.downcast_ref::<Column>() {
        return of_column(column.index());
    } else if let Some(case) = part.downcast_ref::<CaseExpr>() {
        let results = case.when_then_expr().iter().map(|(_, then)| then).chain(case.else_expr());
        return results.map(|result| of_part(result, of_column)).sum();
    }
    let compares = |it: &BinaryExpr| it.op().supports_propagation() || it.op().is_logic_operator();
    let is_test = part.downcast_ref().is_some_and(compares)
        || part.is::<IsNullExpr>()
        || part.is::<IsNotNullExpr>()
        || part.is::<InListExpr>();
    let own = if is_test { Some(2.0) } else { part.downcast_ref().and_then(of_call) };
    let of_arguments = part.children().into_iter().map(|it| of_part(it, of_column));
    own.unwrap_or(f64::INFINITY).min(of_arguments.product())
}

fn of_call(call: &ScalarFunctionExpr) -> Option<f64> {
    let constant = |nth: usize| Some(call.args().get(nth)?.downcast_ref::<Literal>()?.value());
    let unit = || Some(constant(0)?.try_as_str()??.to_ascii_lowercase());
    Some(match call.name() {
        _ if *call.return_type() == DataType::Boolean => 2.0,
        EXTRACT => match &*unit()? {
            "quarter" => 4.0,
            "dow" | "isodow" => 7.0,
            "month" => 12.0,
            "hour" => 24.0,
            "day" => 31.0,
            "week" => 53.0,
            "minute" => 60.0,
            "doy" => 366.0,
            "year" | "isoyear" | "decade" | "century" => YEARS,
            _ => return None,
        },
        "cast_timestamp_date" | "cast_timestamptz_date" => YEARS * 365.0,
        name if name.starts_with("date_trunc_text_timestamp") => match &*unit()? {
            "year" => YEARS,
            "quarter" => YEARS * 4.0,
            "month" => YEARS * 12.0,
            "week" => YEARS * 52.0,
            "day" => YEARS * 365.0,
            "hour" => YEARS * 365.0 * 24.0,
            _ => return None,
        },
        name if name.starts_with("modulo_int") || name.starts_with("mod_int") => {
            let ScalarValue::Float64(divisor) = constant(1)?.cast_to(&DataType::Float64).ok()?
            else {
                return None;
            };
            divisor?.abs().max(1.0)
        }
        _ => return None,
    })
}
