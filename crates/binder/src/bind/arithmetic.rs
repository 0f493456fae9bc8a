//! The result types of arithmetic on numbers.
//!
//! Where PostgreSQL's result scale follows from the operands' types alone (sums, differences,
//! products and remainders, and rounding to a constant place), the result is a fixed-scale decimal
//! and runs on 128-bit integers. Everything else on numerics falls through to the overloads of
//! unconstrained `numeric`.

use datafusion::common::ScalarValue;
use understudy_functions::call;
use understudy_rewrite::nodes::witness;
use understudy_values::types::MAX_PRECISION;
use understudy_values::{Result, SqlType};

use super::casts::{Coercion, decimal, digits, narrowed};
use super::{Binder, Typed};

/// A result whose type could need more digits than these is unconstrained instead. Between 38 and
/// this, it is computed in 38 digits, which real values of the operands' types all but never
/// exceed.
const MAX_NOMINAL_DIGITS: u8 = 50;
const MAX_CROWDED_SCALE: u8 = 12;
const MAX_CROWDED_CONSTANT: u8 = 10;

impl Binder<'_> {
    /// `None` leaves the choice to the overloads.
    pub(super) fn arithmetic(&mut self, name: &str, operands: &[Typed]) -> Result<Option<Typed>> {
        if !operands.iter().all(|operand| operand.sql_type.is_number()) {
            return Ok(None);
        }
        match (name, operands) {
            (
                "add" | "subtract" | "multiply" | "divide" | "modulo" | "mod" | "bitwise_and"
                | "bitwise_or" | "bitwise_xor",
                [left, right],
            ) => {
                if left.sql_type.is_integer() && right.sql_type.is_integer() {
                    let common = self.common_type(&[left, right], name)?;
                    let operands =
                        [self.coerce(left.clone(), common)?, self.coerce(right.clone(), common)?];
                    return self.overloaded(name, &operands);
                }
                if left.sql_type != right.sql_type
                    && (left.sql_type.is_float() || right.sql_type.is_float())
                    && !name.starts_with(['b'])
                    && !name.starts_with("mod")
                {
                    let operands = [
                        self.coerce(left.clone(), SqlType::Float8)?,
                        self.coerce(right.clone(), SqlType::Float8)?,
                    ];
                    return self.overloaded(name, &operands);
                }
                self.fixed_scale(name, narrowed(left.clone()), narrowed(right.clone()))
            }
            ("negate" | "abs", [Typed { expr, sql_type: sql_type @ SqlType::Decimal { .. } }]) => {
                Ok(Some(Typed::new(call(&format!("decimal_{name}"), [expr.clone()]), *sql_type)))
            }
            ("round", [value, places @ ..]) => {
                let places = match places {
                    [] => 0,
                    [places]
                        if let Some(&ScalarValue::Int32(Some(places @ 0..=38))) =
                            places.expr.as_literal() =>
                    {
                        places as u8
                    }
                    _ => return Ok(None),
                };
                match (value.sql_type, digits(value.sql_type)) {
                    (SqlType::Decimal { .. }, Some((whole, _)))
                        if whole + places < MAX_PRECISION =>
                    {
                        self.cast(value.clone(), decimal(whole + 1, places), Coercion::Explicit)
                            .map(Some)
                    }
                    _ => Ok(None),
                }
            }
            _ => Ok(None),
        }
    }

    fn fixed_scale(&mut self, name: &str, left: Typed, right: Typed) -> Result<Option<Typed>> {
        let (Some(ours), Some(theirs)) = (digits(left.sql_type), digits(right.sql_type)) else {
            return Ok(None);
        };
        let (name, whole, scale) = match name {
            "add" | "subtract" => (name, ours.0.max(theirs.0) + 1, ours.1.max(theirs.1)),
            "multiply" => (name, ours.0 + theirs.0, ours.1 + theirs.1),
            "modulo" | "mod" => ("modulo", ours.0.max(theirs.0), ours.1.max(theirs.1)),
            _ => return Ok(None),
        };
        // A constant has all the digits of its type, so one that is large makes an overflow likely.
        let is_large = |value: &Typed, whole| {
            value.expr.as_literal().is_some() && whole > MAX_CROWDED_CONSTANT
        };
        let is_crowded = whole + scale > MAX_NOMINAL_DIGITS
            || scale > MAX_CROWDED_SCALE
            || is_large(&left, ours.0)
            || is_large(&right, theirs.0);
        if whole + scale > MAX_PRECISION && is_crowded {
            return Ok(None);
        }
        let (left, right) = (
            self.coerce(left, decimal(ours.0, ours.1))?,
            self.coerce(right, decimal(theirs.0, theirs.1))?,
        );
        let result = decimal(whole, scale);
        Ok(Some(Typed::new(
            call(&format!("decimal_{name}"), [left.expr, right.expr, witness(result)]),
            result,
        )))
    }
}
