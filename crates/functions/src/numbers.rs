//! Arithmetic and mathematics. Overflow and division by zero are errors for every type.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Int16Type, Int32Type, Int64Type};
use understudy_values::numeric::Rounding;
use understudy_values::{Numeric, NumericColumn, Result, SqlError, SqlState, SqlType, held_bytes};

use super::columns::check_growth;
use super::{Call, Kernel, Library, Returns};

macro_rules! integer_operators {
    ($library:ident, $rust:ty, $arrow:ty, $sql:expr) => {{
        fn fit(value: Option<$rust>) -> Result<$rust> {
            value.ok_or_else(|| SqlError::out_of_range($sql))
        }
        fn combine(
            call: &Call,
            operation: impl Fn($rust, $rust) -> Option<$rust>,
        ) -> Result<ArrayRef> {
            let quick = call.quickly::<$arrow>(|left, right| {
                operation(left, right).map_or((0, false), |value| (value, true))
            });
            let (left, right) = (call.argument::<$rust>(0)?, call.argument::<$rust>(1)?);
            quick.map_or_else(
                || call.rows(|row| fit(operation(left(row), right(row))).map(Some)),
                Ok,
            )
        }
        $library
            .overload(&["add"], &[$sql, $sql], $sql, |call| combine(call, <$rust>::checked_add));
        $library.overload(&["subtract"], &[$sql, $sql], $sql, |call| {
            combine(call, <$rust>::checked_sub)
        });
        $library.overload(&["multiply"], &[$sql, $sql], $sql, |call| {
            combine(call, <$rust>::checked_mul)
        });
        functions! { $library;
            "divide"(left: $rust, right: $rust) -> $rust { fit(left.checked_div(divisor(right)?))? }
            "modulo" | "mod"(left: $rust, right: $rust) -> $rust {
                left.wrapping_rem(divisor(right)?)
            }
            "negate"(value: $rust) -> $rust { fit(value.checked_neg())? }
            "abs"(value: $rust) -> $rust { fit(value.checked_abs())? }
            "bitwise_and"(left: $rust, right: $rust) -> $rust { left & right }
            "bitwise_or"(left: $rust, right: $rust) -> $rust { left | right }
            "bitwise_xor"(left: $rust, right: $rust) -> $rust { left ^ right }
            "bitwise_not"(value: $rust) -> $rust { !value }
        }
    }};
}

macro_rules! float_operators {
    ($library:ident, $rust:ty) => {{
        /// Finite operands may not give an infinite result, nor nonzero factors a zero.
        fn fit(result: $rust, left: $rust, right: $rust, multiplicative: bool) -> Result<$rust> {
            let finite = left.is_finite() && right.is_finite();
            check_float(
                result.into(),
                finite,
                multiplicative && finite && left != 0.0 && right != 0.0,
            )
            .map(|_| result)
        }
        functions! { $library;
            "add"(left: $rust, right: $rust) -> $rust { fit(left + right, left, right, false)? }
            "subtract"(left: $rust, right: $rust) -> $rust {
                fit(left - right, left, right, false)?
            }
            "multiply"(left: $rust, right: $rust) -> $rust { fit(left * right, left, right, true)? }
            "divide"(left: $rust, right: $rust) -> $rust {
                if left.is_nan() { left } else { fit(left / divisor(right)?, left, right, true)? }
            }
            "negate"(value: $rust) -> $rust { -value }
            "abs"(value: $rust) -> $rust { value.abs() }
            "key"(value: $rust) -> $rust { value + 0.0 }
        }
    }};
}

pub(super) fn declare(library: &mut Library) {
    integer_operators!(library, i16, Int16Type, SqlType::Int2);
    integer_operators!(library, i32, Int32Type, SqlType::Int4);
    integer_operators!(library, i64, Int64Type, SqlType::Int8);
    float_operators!(library, f32);
    float_operators!(library, f64);
    functions! { library;
        "shift_left"(value: i16, bits: i32) -> i16 {
            i32::from(value).wrapping_shl(bits as u32) as i16
        }
        "shift_right"(value: i16, bits: i32) -> i16 {
            i32::from(value).wrapping_shr(bits as u32) as i16
        }
        "shift_left"(value: i32, bits: i32) -> i32 { value.wrapping_shl(bits as u32) }
        "shift_left"(value: i64, bits: i32) -> i64 { value.wrapping_shl(bits as u32) }
        "shift_right"(value: i32, bits: i32) -> i32 { value.wrapping_shr(bits as u32) }
        "shift_right"(value: i64, bits: i32) -> i64 { value.wrapping_shr(bits as u32) }
        "gcd"(left: i32, right: i32) -> i32 {
            narrow::<i32>(gcd(left.into(), right.into()), SqlType::Int4)?
        }
        "gcd"(left: i64, right: i64) -> i64 {
            narrow::<i64>(gcd(left.into(), right.into()), SqlType::Int8)?
        }
        "lcm"(left: i32, right: i32) -> i32 {
            narrow::<i32>(lcm(left.into(), right.into()), SqlType::Int4)?
        }
        "lcm"(left: i64, right: i64) -> i64 {
            narrow::<i64>(lcm(left.into(), right.into()), SqlType::Int8)?
        }
        "factorial"(count: i64) -> Numeric {
            let count = Some(count).filter(|count| (0..=32_000).contains(count))
                .ok_or_else(|| SqlError::out_of_range("factorial"))?;
            (1..=count).try_fold(Numeric::from(1), |product, factor| {
                understudy_values::checkpoint()?;
                product.times(&factor.into())
            })?
        }
    }
    declare_floats(library);
    declare_numerics(library);
}

fn declare_floats(library: &mut Library) {
    functions! { library;
        "round"(value: f64) -> f64 { value.round_ties_even() }
        "trunc"(value: f64) -> f64 { value.trunc() }
        "floor"(value: f64) -> f64 { value.floor() }
        "ceil" | "ceiling"(value: f64) -> f64 { value.ceil() }
        "sign"(value: f64) -> f64 { f64::from(i8::from(value > 0.0) - i8::from(value < 0.0)) }
        "sqrt"(value: f64) -> f64 {
            if value < 0.0 { Err(bad_power("cannot take square root of a negative \
                number"))? } else { value.sqrt() }
        }
        "cbrt"(value: f64) -> f64 { value.cbrt() }
        "exp"(value: f64) -> f64 { check_float(value.exp(), value.is_finite(), value.is_finite())? }
        "ln"(value: f64) -> f64 { positive(value)?.ln() }
        "log" | "log10"(value: f64) -> f64 { positive(value)?.log10() }
        "power" | "pow"(base: f64, exponent: f64) -> f64 { power(base, exponent)? }
        "pi"() -> f64 { std::f64::consts::PI }
        "random"() -> f64 { rand::random::<f64>() }
        "degrees"(angle: f64) -> f64 {
            check_float(angle / (std::f64::consts::PI / 180.0), angle.is_finite(), false)?
        }
        "radians"(angle: f64) -> f64 { check_float(angle.to_radians(), false, angle != 0.0)? }
        "sin"(angle: f64) -> f64 { in_domain(angle, f64::sin)? }
        "cos"(angle: f64) -> f64 { in_domain(angle, f64::cos)? }
        "tan"(angle: f64) -> f64 { in_domain(angle, f64::tan)? }
        "cot"(angle: f64) -> f64 { 1.0 / in_domain(angle, f64::tan)? }
        "asin"(value: f64) -> f64 { in_domain(value, f64::asin)? }
        "acos"(value: f64) -> f64 { in_domain(value, f64::acos)? }
        "atan"(value: f64) -> f64 { value.atan() }
        "atan2"(rise: f64, run: f64) -> f64 { rise.atan2(run) }
        "sinh"(value: f64) -> f64 { value.sinh() }
        "cosh"(value: f64) -> f64 { value.cosh() }
        "tanh"(value: f64) -> f64 { value.tanh() }
        "width_bucket"(value: f64, first: f64, last: f64, count: i32) -> i32 {
            check_buckets(count, !value.is_nan() && first.is_finite() && last.is_finite()
                && first != last)?;
            match (value == last || (value > last) == (last > first), value != first
                && (value < first) == (first < last)) {
                (true, _) => count + 1,
                (_, true) => 0,
                _ => (f64::from(count) * (value - first) / (last - first) + 1.0) as i32,
            }
        }
        // Integers that order as the floats do, for `min` and `max`, whose own kernels lose NaN and
        // the infinities.
        "float_rank"(value: f64) -> i64 { flip_negative(value.to_bits() as i64) }
        "float_of_rank"(rank: i64) -> f64 { f64::from_bits(flip_negative(rank) as u64) }
        // PostgreSQL's average also sums the squares of the deviations, and fails if they overflow.
        "total_for_average"(total: f64, least: f64, greatest: f64) -> f64 {
            let are_finite = least.is_finite() && greatest.is_finite();
            check_float((greatest - least).powi(2), are_finite, false).map(|_| total)?
        }
        "checked_total"(total: f64, largest: f64) -> f64 {
            check_float(total.abs().min(f64::INFINITY), largest.is_finite(), false).map(|_| total)?
        }
    }
}

fn declare_numerics(library: &mut Library) {
    functions! { library;
        "add"(left: Numeric, right: Numeric) -> Numeric { left.plus(&right)? }
        "subtract"(left: Numeric, right: Numeric) -> Numeric { left.minus(&right)? }
        "multiply"(left: Numeric, right: Numeric) -> Numeric { left.times(&right)? }
        "divide"(left: Numeric, right: Numeric) -> Numeric { left.divide(&right)? }
        "modulo" | "mod"(left: Numeric, right: Numeric) -> Numeric { left.remainder(&right)? }
        "div"(left: Numeric, right: Numeric) -> Numeric {
            left.divide_to(&right, 0, Rounding::TowardZero)?
        }
        "negate"(value: Numeric) -> Numeric { value.negate() }
        "abs"(value: Numeric) -> Numeric { value.abs() }
        "sign"(value: Numeric) -> Numeric {
            if let Numeric::NaN = value { value } else { Numeric::new(value.signum(), 0) }
        }
        "round"(value: Numeric) -> Numeric { value.round(0) }
        "round"(value: Numeric, scale: i32) -> Numeric { value.round(scale) }
        "trunc"(value: Numeric) -> Numeric { value.rescale(0, Rounding::TowardZero) }
        "trunc"(value: Numeric, scale: i32) -> Numeric {
            value.rescale(scale, Rounding::TowardZero)
        }
        "floor"(value: Numeric) -> Numeric { value.rescale(0, Rounding::Floor) }
        "ceil" | "ceiling"(value: Numeric) -> Numeric { value.rescale(0, Rounding::Ceiling) }
        "scale"(value: Numeric) -> i32 { value.is_finite().then(|| value.scale() as i32) }
        "min_scale"(value: Numeric) -> i32 {
            value.is_finite().then(|| value.trim_scale().scale() as i32)
        }
        "trim_scale"(value: Numeric) -> Numeric { value.trim_scale() }
        "sqrt"(value: Numeric) -> Numeric { value.sqrt()? }
        "exp"(value: Numeric) -> Numeric { value.exp()? }
        "ln"(value: Numeric) -> Numeric { value.ln()? }
        "log" | "log10"(value: Numeric) -> Numeric { value.log(&10.into())? }
        "log"(base: Numeric, value: Numeric) -> Numeric { value.log(&base)? }
        "power" | "pow"(base: Numeric, exponent: Numeric) -> Numeric { base.power(&exponent)? }
        "fit_numeric"(value: Numeric, precision: i32, scale: i32) -> Numeric {
            let (rounded, bound) =
                (value.round(scale), Numeric::parse(&format!("1e{}", precision - scale))?);
            if !matches!(rounded, Numeric::NaN) && rounded.clone().abs().compare(&bound).is_ge() {
                return Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("numeric field overflow"));
            }
            rounded
        }
        "width_bucket"(value: Numeric, first: Numeric, last: Numeric, count: i32) -> i32 {
            let width = last.minus(&first)?;
            check_buckets(count, !matches!(value, Numeric::NaN) && width.is_finite()
                && width.signum() != 0)?;
            let below = value.minus(&first)?.times(&i64::from(count).into())?
                .divide_to(&width, 0, Rounding::Floor)?;
            below.to_f64().clamp(-1.0, count.into()) as i32 + 1
        }
        "variance_of"(count: i64, sum: Numeric, squares: Numeric, sample: bool, root: bool)
            -> Numeric {
            Numeric::variance(count, &sum, &squares, sample, root)?
        }
    }
    let key = |call: &Call| {
        let values = call.column(0)?;
        let bytes = held_bytes(&values);
        check_growth(bytes, bytes)?;
        Ok(Arc::new(NumericColumn::keys(values.as_binary_view())) as ArrayRef)
    };
    library.add(Kernel::new("key_numeric".to_owned(), Returns::LikeFirst, key).strict());
}

fn divisor<N: Default + PartialEq>(value: N) -> Result<N> {
    if value == N::default() { Err(SqlError::division_by_zero()) } else { Ok(value) }
}

pub(super) fn narrow<N: TryFrom<i128>>(value: i128, sql_type: SqlType) -> Result<N> {
    N::try_from(value).map_err(|_| SqlError::out_of_range(sql_type))
}

fn gcd(left: i128, right: i128) -> i128 {
    if right == 0 { left.abs() } else { gcd(right, left % right) }
}

fn lcm(left: i128, right: i128) -> i128 {
    (left * right).abs() / gcd(left, right).max(1)
}

pub(super) fn flip_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

pub(super) fn check_float(result: f64, must_be_finite: bool, must_be_nonzero: bool) -> Result<f64> {
    let fail =
        |how| Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error(format!("value out of range: {how}")));
    match result {
        _ if must_be_finite && result.is_infinite() => fail("overflow"),
        0.0 if must_be_nonzero => fail("underflow"),
        _ => Ok(result),
    }
}

fn in_domain(value: f64, function: fn(f64) -> f64) -> Result<f64> {
    Some(function(value))
        .filter(|result| !result.is_nan() || value.is_nan())
        .ok_or_else(|| SqlError::out_of_range("input is"))
}

fn positive(value: f64) -> Result<f64> {
    if value <= 0.0 {
        let what = if value == 0.0 { "zero" } else { "a negative number" };
        return Err(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM
            .error(format!("cannot take logarithm of {what}")));
    }
    Ok(value)
}

fn bad_power(message: &str) -> SqlError {
    SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION.error(message)
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        return Err(bad_power("zero raised to a negative power is undefined"));
    }
    if base < 0.0 && exponent.is_finite() && exponent.fract() != 0.0 {
        return Err(bad_power(
            "a negative number raised to a non-integer power yields a complex result",
        ));
    }
    let finite = base.is_finite() && exponent.is_finite();
    check_float(base.powf(exponent), finite, finite && base != 0.0)
}

fn check_buckets(count: i32, sound_bounds: bool) -> Result<()> {
    let message =
        "width_bucket needs a positive count, distinct finite bounds and a value that is not NaN";
    let sound = sound_bounds && (1..i32::MAX).contains(&count);
    if sound { Ok(()) } else { Err(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET.error(message)) }
}
