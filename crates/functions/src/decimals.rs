//! Exact arithmetic on fixed-scale decimals. The planner chooses each result's scale by
//! PostgreSQL's rules and passes it as the type of the last argument. A result that needs more than
//! 38 digits is refused.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{DataType, Decimal128Type};
use understudy_values::decimal::{POWERS_OF_TEN, within_38_digits};
use understudy_values::numeric::Rounding;
use understudy_values::{Numeric, Result, SqlError, SqlType};

use super::{Call, Kernel, Library, Returns};
use crate::Failure;

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "greater_scale"(one: i32, other: i32) -> i32 { one.max(other) }
    }
    let remainder = Kernel::new("decimal_modulo".to_owned(), Returns::LikeLast, modulo);
    library.add(remainder.strict().failing(Failure::ByDivisor));
    let mut strict = |name: &str, returns, run| {
        drop(library.add(Kernel::new(name.to_owned(), returns, run).strict()))
    };
    strict("decimal_add", Returns::LikeLast, |call| add(call, 1));
    strict("decimal_subtract", Returns::LikeLast, |call| add(call, -1));
    strict("decimal_multiply", Returns::LikeLast, multiply);
    strict("decimal_negate", Returns::LikeFirst, |call| unary(call, |value| Ok(-value)));
    strict("decimal_abs", Returns::LikeFirst, |call| unary(call, |value| Ok(value.abs())));
    strict("decimal_from_decimal", Returns::LikeLast, |call| {
        let (target, scale) = (Call::shape(call.result), scale_of(call, 0));
        unary(call, |value| target.refit(value, scale))
    });
    strict("decimal_from_integer", Returns::LikeLast, from_integer);
    strict("decimal_from_numeric", Returns::LikeLast, |call| {
        let (target, value) = (Call::shape(call.result), call.argument::<Numeric>(0)?);
        call.rows(|row| target.fit(&value(row)).map(Some))
    });
    strict("decimal_to_float8", Returns::Always(SqlType::Float8), |call| {
        let (scale, value) = (scale_of(call, 0), call.argument::<i128>(0)?);
        call.rows(|row| Ok(Some(understudy_values::decimal::to_f64(value(row), scale))))
    });
    strict("scale_held", Returns::Always(SqlType::Int4), scale_held);
    strict("decimal_below", Returns::LikeLast, |call| neighbour(call, Some(Rounding::Floor)));
    strict("decimal_above", Returns::LikeLast, |call| neighbour(call, Some(Rounding::Ceiling)));
    strict("decimal_equal", Returns::LikeLast, |call| neighbour(call, None));
}

fn scale_of(call: &Call, position: usize) -> i8 {
    Call::shape(call.arguments[position].array.data_type()).scale
}

/// The scale of an exact number of any type, which for most of them the type alone tells.
fn scale_held(call: &Call) -> Result<ArrayRef> {
    let value = call.argument::<Numeric>(0)?;
    match *call.arguments[0].array.data_type() {
        DataType::BinaryView => call.rows(|row| Ok(Some(value(row).scale() as i32))),
        DataType::Decimal128(_, scale) => call.rows(|_| Ok(Some(i32::from(scale)))),
        _ => call.rows(|_| Ok(Some(0_i32))),
    }
}

fn unary(call: &Call, compute: impl Fn(i128) -> Result<i128>) -> Result<ArrayRef> {
    let value = call.argument::<i128>(0)?;
    call.rows(|row| compute(value(row)).map(Some))
}

fn binary(call: &Call, compute: impl Fn(i128, i128) -> Option<i128>) -> Result<ArrayRef> {
    let (left, right) = (call.argument::<i128>(0)?, call.argument::<i128>(1)?);
    call.rows(|row| within_38_digits(compute(left(row), right(row))).map(Some))
}

/// What brings each operand to the result's scale.
fn factors(call: &Call) -> [i128; 2] {
    [0, 1].map(|position| {
        POWERS_OF_TEN[(Call::shape(call.result).scale - scale_of(call, position)) as usize]
    })
}

fn is_short(value: i128) -> bool {
    i128::from(value as i64) == value
}

/// One machine multiplication, right if both operands are short, and then always within 38 digits.
fn short_product(left: i128, right: i128) -> i128 {
    i128::from(left as i64) * i128::from(right as i64)
}

fn add(call: &Call, sign: i128) -> Result<ArrayRef> {
    let [left_factor, right_factor] = factors(call);
    let short_factors = is_short(left_factor) && is_short(right_factor);
    let right_factor = right_factor * sign;
    let quick = call.quickly::<Decimal128Type>(|left, right| {
        let sum = short_product(left, left_factor).wrapping_add(short_product(right, right_factor));
        (sum, short_factors & is_short(left) & is_short(right))
    });
    quick.map_or_else(
        || {
            binary(call, |left, right| {
                left.checked_mul(left_factor)?.checked_add(right.checked_mul(right_factor)?)
            })
        },
        Ok,
    )
}

fn multiply(call: &Call) -> Result<ArrayRef> {
    let quick = call.quickly::<Decimal128Type>(|left, right| {
        (short_product(left, right), is_short(left) & is_short(right))
    });
    quick.map_or_else(|| binary(call, i128::checked_mul), Ok)
}

fn modulo(call: &Call) -> Result<ArrayRef> {
    let [left_factor, right_factor] = factors(call);
    let (left, right) = (call.argument::<i128>(0)?, call.argument::<i128>(1)?);
    call.rows(|row| {
        match (left(row).checked_mul(left_factor), right(row).checked_mul(right_factor)) {
            (_, Some(0)) => Err(SqlError::division_by_zero()),
            (dividend, divisor) => within_38_digits(
                dividend.zip(divisor).map(|(dividend, divisor)| dividend % divisor),
            )
            .map(Some),
        }
    })
}

fn from_integer(call: &Call) -> Result<ArrayRef> {
    let (target, value) = (Call::shape(call.result), call.argument::<i64>(0)?);
    call.rows(|row| target.refit(value(row).into(), 0).map(Some))
}

/// The value of the result's type that stands in for any number in a comparison with that type: the
/// nearest one below or above it, or the equal one. Where there is none, it is just outside the
/// type's range.
fn neighbour(call: &Call, rounding: Option<Rounding>) -> Result<ArrayRef> {
    let (target, value) = (Call::shape(call.result), call.argument::<Numeric>(0)?);
    let nearest = |value: &Numeric, rounding| match value.to_unscaled(target.scale as u32, rounding)
    {
        Some(unscaled) => unscaled.clamp(-target.limit(), target.limit()),
        None => target.limit() * i128::from(value.signum()),
    };
    call.rows(|row| {
        let value = value(row);
        let below = nearest(&value, rounding.unwrap_or(Rounding::Floor));
        Ok(Some(if rounding.is_some() || below == nearest(&value, Rounding::Ceiling) {
            below
        } else {
            target.limit()
        }))
    })
}
