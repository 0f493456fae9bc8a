//! Sums, differences and products of exact numbers, in 64 bits and with no test for each row.
//!
//! A block's zone maps bound its values, and so they bound any such expression of them. If those
//! bounds fit both 64 bits and the expression's type, no row can overflow. Otherwise the block is
//! left to the functions themselves, which also raise any error.

use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, Literal};
use understudy_storage::{Narrow, vectorized};

use super::rows::Rows;
use crate::operators::Expression;

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    /// To another type, with no fewer digits after the point.
    Convert,
    Add,
    Subtract,
    Multiply,
}

/// A node of an expression, with its operands and its type.
fn operation_of(expression: &Expression) -> Option<(Operator, &[Expression], &DataType)> {
    if let Some(cast) = expression.downcast_ref::<CastExpr>() {
        return Some((Operator::Convert, std::slice::from_ref(cast.expr()), cast.cast_type()));
    }
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    let of_integers = ["_int2_int2", "_int4_int4", "_int8_int8"];
    let of_integers = of_integers.iter().find_map(|types| call.name().strip_suffix(types));
    let (operator, operands) = match of_integers.or(call.name().strip_prefix("decimal_"))? {
        "from_integer" | "from_decimal" => (Operator::Convert, 1),
        "add" => (Operator::Add, 2),
        "subtract" => (Operator::Subtract, 2),
        "multiply" => (Operator::Multiply, 2),
        _ => return None,
    };
    Some((operator, call.args().get(..operands)?, call.return_type()))
}

/// The digits after the point of an exact type, and the greatest size of its unscaled values.
fn scale_and_limit(data_type: &DataType) -> Option<(i8, i128)> {
    Some(match *data_type {
        DataType::Int16 => (0, i16::MAX.into()),
        DataType::Int32 => (0, i32::MAX.into()),
        DataType::Int64 => (0, i64::MAX.into()),
        DataType::Decimal128(digits, scale) => (scale, 10_i128.checked_pow(digits.into())? - 1),
        _ => return None,
    })
}

fn constant_of(expression: &Expression) -> Option<Term> {
    let (value, scale) = match *expression.downcast_ref::<Literal>()?.value() {
        ScalarValue::Int16(value) => (value?.into(), 0),
        ScalarValue::Int32(value) => (value?.into(), 0),
        ScalarValue::Int64(value) => (value?, 0),
        ScalarValue::Decimal128(value, _, scale) => (value?.try_into().ok()?, scale),
        _ => return None,
    };
    Some(Term { column: None, factor: 0, offset: value, bounds: [value; 2], scale })
}

fn is_arithmetic(expression: &Expression) -> bool {
    match operation_of(expression) {
        Some((_, operands, data_type)) => {
            scale_and_limit(data_type).is_some() && operands.iter().all(is_arithmetic)
        }
        None => expression.is::<Column>() || constant_of(expression).is_some(),
    }
}

/// Gives `None` if the expression is of another kind, or might overflow for these rows.
pub(super) fn evaluate(expression: &Expression, rows: &Rows) -> Result<Option<Narrow>> {
    if let Some(column) = expression.downcast_ref::<Column>() {
        return rows.narrow(column.index());
    }
    let Some((.., data_type)) = operation_of(expression).filter(|_| is_arithmetic(expression))
    else {
        return Ok(None);
    };
    Ok(term_of(expression, rows)?.and_then(|term| {
        let (of_value, mut narrow) = (term.of_value(), term.column?);
        if (term.factor, term.offset) != (1, 0) {
            let values = narrow.values.iter();
            narrow.values = vectorized(values.map(move |&value| of_value(value))).into();
        }
        Some(Narrow { bounds: term.bounds, data_type: data_type.clone(), ..narrow })
    }))
}

fn term_of(expression: &Expression, rows: &Rows) -> Result<Option<Term>> {
    if let Some(column) = expression.downcast_ref::<Column>() {
        return Ok(rows.narrow(column.index())?.and_then(|column| {
            let (bounds, (scale, _)) = (column.bounds, scale_and_limit(&column.data_type)?);
            Some(Term { column: Some(column), factor: 1, offset: 0, bounds, scale })
        }));
    }
    let Some((operator, operands, data_type)) = operation_of(expression) else {
        return Ok(constant_of(expression));
    };
    let terms = operands.iter().map(|operand| term_of(operand, rows));
    Ok(terms.collect::<Result<Option<_>>>()?.and_then(|terms| apply(operator, terms, data_type)))
}

fn apply(operator: Operator, mut terms: Vec<Term>, data_type: &DataType) -> Option<Term> {
    let ((scale, limit), last) = (scale_and_limit(data_type)?, terms.pop()?);
    let result = match operator {
        Operator::Convert => last.with_scale(scale)?,
        Operator::Add => terms.pop()?.with_scale(scale)?.plus(last.with_scale(scale)?)?,
        Operator::Subtract => {
            terms.pop()?.with_scale(scale)?.plus(last.with_scale(scale)?.times_constant(-1)?)?
        }
        Operator::Multiply => terms.pop()?.times(last)?,
    };
    let fits = result.bounds.iter().all(|&bound| i128::from(bound).abs() <= limit);
    (fits && result.scale == scale).then_some(result)
}

/// `factor * column + offset`, so that a constant costs no pass over the rows. That arithmetic
/// wraps, and is exact because its result is within `bounds`.
struct Term {
    column: Option<Narrow>,
    factor: i64,
    offset: i64,
    bounds: [i64; 2],
    scale: i8,
}

impl Term {
    fn of_value(&self) -> impl Fn(i64) -> i64 + Copy + use<> {
        let Term { factor, offset, .. } = *self;
        move |value| value.wrapping_mul(factor).wrapping_add(offset)
    }

    fn with_scale(self, scale: i8) -> Option<Term> {
        let factor = 10_i64.checked_pow(scale.checked_sub(self.scale)?.try_into().ok()?)?;
        Some(Term { scale, ..self.times_constant(factor)? })
    }

    fn times_constant(self, by: i64) -> Option<Term> {
        let (factor, offset) = (self.factor.wrapping_mul(by), self.offset.wrapping_mul(by));
        Some(Term { factor, offset, bounds: product_bounds(self.bounds, [by; 2])?, ..self })
    }

    fn plus(self, other: Term) -> Option<Term> {
        let bound = |end: usize| self.bounds[end].checked_add(other.bounds[end]);
        let (bounds, offset) = ([bound(0)?, bound(1)?], self.offset.wrapping_add(other.offset));
        Some(match (&self.column, &other.column) {
            (_, None) => Term { offset, bounds, ..self },
            (None, _) => Term { offset, bounds, ..other },
            _ => Term { bounds, ..self.combined(other, i64::wrapping_add)? },
        })
    }

    fn times(self, other: Term) -> Option<Term> {
        let bounds = product_bounds(self.bounds, other.bounds)?;
        let scale = self.scale.checked_add(other.scale)?;
        let product = match (&self.column, &other.column) {
            (_, None) => self.times_constant(other.offset)?,
            (None, _) => other.times_constant(self.offset)?,
            _ => self.combined(other, i64::wrapping_mul)?,
        };
        Some(Term { bounds, scale, ..product })
    }

    /// One pass over both columns. The caller supplies the bounds.
    fn combined(self, other: Term, combine: impl Fn(i64, i64) -> i64) -> Option<Term> {
        let (of_ours, of_theirs) = (self.of_value(), other.of_value());
        let (ours, theirs) = (self.column?, other.column?);
        let pairs = ours.values.iter().zip(theirs.values.iter());
        let values =
            vectorized(pairs.map(move |(&one, &other)| combine(of_ours(one), of_theirs(other))));
        let nulls = NullBuffer::union(ours.nulls.as_ref(), theirs.nulls.as_ref());
        let column = Some(Narrow { values: values.into(), nulls, ..ours });
        Some(Term { column, factor: 1, offset: 0, bounds: self.bounds, scale: self.scale })
    }
}

fn product_bounds([a, b]: [i64; 2], [c, d]: [i64; 2]) -> Option<[i64; 2]> {
    let corners = [a.checked_mul(c)?, a.checked_mul(d)?, b.checked_mul(c)?, b.checked_mul(d)?];
    Some([*corners.iter().min()?, *corners.iter().max()?])
}
