//! Arithmetic on exact numbers, in 64 bits and with no test for each row.
//!
//! A block's zone maps bound its values, and so they bound any such expression of them. If those
//! bounds fit both 64 bits and the expression's type, no row can overflow. Otherwise the block is
//! left to the functions themselves, which also raise any error.
//!
//! Every branch of a `CASE` is computed for every row. The arithmetic cannot fail, but a condition
//! may, so a branch can have no `CASE` with such a condition.

use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, Literal};
use understudy_storage::{Narrow, vectorized};

use super::choices::Choice;
use super::rows::Rows;
use crate::physical::Expression;

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    /// To another type. A decimal with fewer digits is rounded half away from zero.
    Convert,
    Add,
    Subtract,
    Multiply,
    /// These two take integers, and only a positive constant as the divisor. So they cannot fail.
    Divide,
    Remainder,
    Negate,
    Abs,
    Least,
    Greatest,
    /// The first operand, or the second where that is null.
    Coalesce,
    /// The number of digits after the point.
    Scale,
}

/// A node of an expression, with its operands and its type.
fn operation_of(expression: &Expression) -> Option<(Operator, &[Expression], &DataType)> {
    if let Some(cast) = expression.downcast_ref::<CastExpr>() {
        return Some((Operator::Convert, std::slice::from_ref(cast.expr()), cast.cast_type()));
    }
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    match (call.name(), call.args()) {
        ("first_present", both @ [_, _]) => {
            return Some((Operator::Coalesce, both, call.return_type()));
        }
        ("least", both @ [_, _]) => return Some((Operator::Least, both, call.return_type())),
        ("greatest", both @ [_, _]) => return Some((Operator::Greatest, both, call.return_type())),
        ("scale_held", value) => return Some((Operator::Scale, value, call.return_type())),
        _ => {}
    }
    let of_integers = ["_int2_int2", "_int4_int4", "_int8_int8"];
    let of_integers = of_integers.iter().find_map(|types| call.name().strip_suffix(types));
    let has_divisor = || call.args().get(1).and_then(constant_of).is_some_and(|it| it.offset > 0);
    let (operator, operands) = match of_integers.or(call.name().strip_prefix("decimal_"))? {
        "from_integer" | "from_decimal" => (Operator::Convert, 1),
        "negate" => (Operator::Negate, 1),
        "abs" => (Operator::Abs, 1),
        "add" => (Operator::Add, 2),
        "subtract" => (Operator::Subtract, 2),
        "multiply" => (Operator::Multiply, 2),
        "divide" if of_integers.is_some() && has_divisor() => (Operator::Divide, 2),
        "modulo" | "mod" if of_integers.is_some() && has_divisor() => (Operator::Remainder, 2),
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

/// `is_guarded` says that some rows may have no use for its value, so that it must not fail.
fn is_arithmetic(expression: &Expression, is_guarded: bool) -> bool {
    match operation_of(expression) {
        Some((_, operands, data_type)) => {
            scale_and_limit(data_type).is_some()
                && operands.iter().all(|it| is_arithmetic(it, is_guarded))
        }
        None if let Some(choice) = Choice::of(expression) => {
            !(is_guarded && choice.can_fail())
                && choice.results().flatten().all(|it| is_arithmetic(it, true))
        }
        None => expression.is::<Column>() || constant_of(expression).is_some(),
    }
}

/// Gives `None` if the expression is of another kind, or might overflow for these rows.
pub(super) fn evaluate(expression: &Expression, rows: &Rows) -> Result<Option<Narrow>> {
    if let Some(column) = expression.downcast_ref::<Column>() {
        return rows.narrow(column.index());
    }
    let data_type = operation_of(expression).map(|(.., data_type)| data_type);
    if !is_arithmetic(expression, false) {
        return Ok(None);
    }
    Ok(term_of(expression, rows)?.and_then(|term| {
        let (of_value, mut narrow) = (term.of_value(), term.column?);
        if (term.factor, term.offset) != (1, 0) {
            let values = narrow.values.iter();
            narrow.values = vectorized(values.map(move |&value| of_value(value))).into();
        }
        let data_type = data_type.unwrap_or(&narrow.data_type).clone();
        Some(Narrow { bounds: term.bounds, data_type, ..narrow })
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
        return Choice::of(expression)
            .map_or_else(|| Ok(constant_of(expression)), |it| term_of_choice(&it, rows));
    };
    let terms = operands.iter().map(|operand| term_of(operand, rows));
    Ok(terms.collect::<Result<Option<_>>>()?.and_then(|terms| apply(operator, terms, data_type)))
}

fn term_of_choice(choice: &Choice, rows: &Rows) -> Result<Option<Term>> {
    let (mut terms, mut data_type) = (Vec::new(), None);
    for result in choice.results() {
        let Some(result) = result else {
            terms.push(None);
            continue;
        };
        let Some(term) = term_of(result, rows)? else { return Ok(None) };
        // All the results have one type.
        data_type = match (operation_of(result), result.downcast_ref::<Literal>()) {
            (Some((.., own)), _) => Some(own.clone()),
            (_, Some(constant)) => Some(constant.value().data_type()),
            _ => term.column.as_ref().map(|column| column.data_type.clone()),
        };
        terms.push(Some(term));
    }
    let Some(data_type) = data_type else { return Ok(None) };
    Ok(Term::chosen(&terms, &choice.branches(rows)?, data_type))
}

fn apply(operator: Operator, mut terms: Vec<Term>, data_type: &DataType) -> Option<Term> {
    let ((scale, limit), last) = (scale_and_limit(data_type)?, terms.pop()?);
    let result = match operator {
        Operator::Convert if scale < last.scale && !data_type.is_integer() => {
            let unit = 10_i64.checked_pow(last.scale.abs_diff(scale).into())?;
            last.bounds[0].checked_sub(unit).and(last.bounds[1].checked_add(unit))?;
            let rounded = move |value: i64| (value + unit / 2 * value.signum()) / unit;
            Term { scale, bounds: last.bounds.map(rounded), ..last.map(rounded)? }
        }
        Operator::Negate => last.times_constant(-1)?,
        Operator::Abs => {
            let bounds = [0, last.bounds[0].checked_abs()?.max(last.bounds[1])];
            Term { bounds, ..last.map(i64::abs)? }
        }
        Operator::Least => terms.pop()?.extreme(last, i64::min)?,
        Operator::Greatest => terms.pop()?.extreme(last, i64::max)?,
        Operator::Convert => last.with_scale(scale)?,
        Operator::Add => terms.pop()?.with_scale(scale)?.plus(last.with_scale(scale)?)?,
        Operator::Subtract => {
            terms.pop()?.with_scale(scale)?.plus(last.with_scale(scale)?.times_constant(-1)?)?
        }
        Operator::Multiply => terms.pop()?.times(last)?,
        Operator::Divide => terms.pop()?.divided(last.offset, false)?,
        Operator::Remainder => terms.pop()?.divided(last.offset, true)?,
        Operator::Scale => {
            let digits = last.scale.into();
            Term { factor: 0, offset: digits, bounds: [digits; 2], scale: 0, ..last }
        }
        Operator::Coalesce => {
            let first = terms.pop()?;
            match &first.column.as_ref()?.nulls {
                Some(valid) => {
                    let taken = Vec::from_iter(valid.iter().map(|it| u32::from(!it)));
                    Term::chosen(&[Some(first), Some(last)], &taken, data_type.clone())?
                }
                None => first,
            }
        }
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

    /// For each row, the value of the term that it takes. `None` stands for null.
    fn chosen(terms: &[Option<Term>], taken: &[u32], data_type: DataType) -> Option<Term> {
        let (scale, _) = scale_and_limit(&data_type)?;
        let (mut values, mut nulls) = (vec![0; taken.len()], None);
        let mut bounds = [i64::MAX, i64::MIN];
        for (nth, term) in (0..).zip(terms) {
            let others = || BooleanBuffer::collect_bool(taken.len(), |row| taken[row] != nth);
            let Some(term) = term else {
                nulls = NullBuffer::union(nulls.as_ref(), Some(&others().into()));
                continue;
            };
            (term.scale == scale).then_some(())?;
            bounds = [bounds[0].min(term.bounds[0]), bounds[1].max(term.bounds[1])];
            let (of_value, so_far) = (term.of_value(), values.iter().zip(taken));
            let with =
                move |(&old, &taken): (&i64, &u32), new: i64| old | new & -i64::from(taken == nth);
            values = match &term.column {
                Some(own) => vectorized(
                    so_far.zip(&own.values[..]).map(move |(it, &new)| with(it, of_value(new))),
                ),
                None => vectorized(so_far.map(move |it| with(it, of_value(0)))),
            };
            if let Some(valid) = term.column.as_ref().and_then(|own| own.nulls.as_ref()) {
                nulls =
                    NullBuffer::union(nulls.as_ref(), Some(&(&others() | valid.inner()).into()));
            }
        }
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let column = Some(Narrow { values: values.into(), nulls, bounds, data_type });
        Some(Term { column, factor: 1, offset: 0, bounds, scale })
    }

    /// The function is shown only values within the bounds. The caller supplies the new ones.
    fn map(self, function: impl Fn(i64) -> i64) -> Option<Term> {
        let (of_value, [least, greatest], own) = (self.of_value(), self.bounds, self.column?);
        let each =
            own.values.iter().map(move |&it| function(of_value(it).max(least).min(greatest)));
        let column = Some(Narrow { values: vectorized(each).into(), ..own });
        Some(Term { column, factor: 1, offset: 0, bounds: self.bounds, scale: self.scale })
    }

    /// The quotient by a positive number, or the remainder. Numbers of 32 bits are multiplied by
    /// its reciprocal, which is exact if that is rounded up and has 64 bits.
    fn divided(self, by: i64, is_remainder: bool) -> Option<Term> {
        let [least, greatest] = self.bounds;
        let result = move |value: i64, quotient: i64| match is_remainder {
            true => value - quotient * by,
            false => quotient,
        };
        let term = if least >= 0 && by > 1 && greatest.max(by) <= u32::MAX.into() {
            let reciprocal = u128::from(u64::MAX / by as u64 + 1);
            self.map(move |value| {
                result(value, ((reciprocal * (value as u64 as u128)) >> 64) as i64)
            })?
        } else {
            self.map(move |value| result(value, value / by))?
        };
        let bounds = match is_remainder {
            true => [least.clamp(1 - by, 0), greatest.clamp(0, by - 1)],
            false => [least / by, greatest / by],
        };
        Some(Term { bounds, ..term })
    }

    /// Gives `None` if there are nulls, which `least` and `greatest` pass over.
    fn extreme(self, other: Term, pick: impl Fn(i64, i64) -> i64 + Copy) -> Option<Term> {
        let has_nulls = |term: &Term| term.column.as_ref().is_some_and(|it| it.nulls.is_some());
        if has_nulls(&self) || has_nulls(&other) || self.scale != other.scale {
            return None;
        }
        let bounds = [0, 1].map(|end| pick(self.bounds[end], other.bounds[end]));
        let picked = match (&self.column, &other.column) {
            (_, None) => self.map(move |value| pick(value, other.offset))?,
            (None, _) => other.map(move |value| pick(value, self.offset))?,
            _ => self.combined(other, pick)?,
        };
        Some(Term { bounds, ..picked })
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
