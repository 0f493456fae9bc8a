//! Which types convert to which, and when; and the type that several values have in common.

use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, lit};
use understudy_functions::{self as functions, call};
use understudy_rewrite::nodes::{of_each_element, text, witness};
use understudy_values::types::MAX_PRECISION;
use understudy_values::{Format, Numeric, Result, SqlState, SqlType};

use super::{Binder, Typed};

/// How firmly a conversion is asked for. Each allows all that those before it do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// Numbers convert implicitly to those later in this list, as do dates and timestamps in the next.
const NUMBERS: [SqlType; 6] = [
    SqlType::Int2,
    SqlType::Int4,
    SqlType::Int8,
    SqlType::Numeric,
    SqlType::Float4,
    SqlType::Float8,
];
const MOMENTS: [SqlType; 3] = [SqlType::Date, SqlType::Timestamp, SqlType::TimestampTz];

/// Whether a value's text may mean another day under another `DateStyle`.
fn has_date(sql_type: SqlType) -> bool {
    MOMENTS.contains(&sql_type.element().unwrap_or(sql_type))
}

fn has_relative_word(text: &str) -> bool {
    let lower = text.to_ascii_lowercase();
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| lower.contains(word))
}

/// Whether reading this text as that type may depend on when the transaction began.
fn may_be_relative(written: &Typed, to: SqlType) -> bool {
    (has_date(to) || to.element().unwrap_or(to) == SqlType::Time)
        && written.text().is_none_or(has_relative_word)
}

/// As a function that reads or writes values of any type is told it.
fn type_name(sql_type: SqlType) -> Expr {
    text(sql_type.to_string().replace("character[", "bpchar["))
}

fn is_cut_silently(sql_type: SqlType) -> bool {
    matches!(sql_type, SqlType::Name | SqlType::Letter)
}

/// PostgreSQL makes a `name` of a `char(n)` or a `varchar` implicitly, but not the reverse.
fn gives_way_to_name(earlier: SqlType, later: SqlType) -> bool {
    let types = earlier.element().zip(later.element()).unwrap_or((earlier, later));
    matches!(types, (SqlType::Char(_) | SqlType::Varchar(_), SqlType::Name))
}

pub fn can_cast(from: SqlType, to: SqlType, coercion: Coercion) -> bool {
    use SqlType::{Bool, Int4, Interval, Json, Jsonb, Oid, Time, Timestamp, TimestampTz, Unknown};
    let (from, to) = (from.unconstrained(), to.unconstrained());
    if let (Some(from), Some(to)) = (from.element(), to.element()) {
        return can_cast(from, to, coercion);
    }
    let widens = |order: &[SqlType]| {
        Some(order.iter().position(|&t| t == from)? <= order.iter().position(|&t| t == to)?)
    };
    let needed = match (from, to, widens(&NUMBERS).or_else(|| widens(&MOMENTS))) {
        _ if from == to || (from.is_text() && to.is_text()) || (from.is_integer() && to == Oid) => {
            Coercion::Implicit
        }
        // It is no string to PostgreSQL, so nothing is converted by way of its text.
        (SqlType::Letter, other, _) | (other, SqlType::Letter, _)
            if !matches!(other, Int4 | Unknown) =>
        {
            return false;
        }
        _ if to.is_alias() && (from.is_integer() || from == Oid) => Coercion::Implicit,
        (_, SqlType::RegClass, _) if from.is_text() => Coercion::Implicit,
        (_, Oid, _) if from.is_alias() => Coercion::Implicit,
        _ if from.is_alias() && to.is_integer() => Coercion::Assignment,
        (Json, Jsonb, _) | (Jsonb, Json, _) => Coercion::Assignment,
        (Jsonb, ..) if to.is_number() || to == Bool => Coercion::Explicit,
        (Unknown, ..) | (Time, Interval, _) | (.., Some(true)) => Coercion::Implicit,
        (Timestamp | TimestampTz | Interval, Time, _) | (.., Some(false)) => Coercion::Assignment,
        _ if to.is_text() || (from == Oid && to.is_integer()) => Coercion::Assignment,
        (Int4, Bool, _) | (Bool, Int4, _) => Coercion::Explicit,
        _ if from.is_text() => Coercion::Explicit,
        _ => return false,
    };
    needed <= coercion
}

/// The whole digits and the decimals of a type that fits a fixed-scale decimal.
pub fn digits(sql_type: SqlType) -> Option<(u8, u8)> {
    match sql_type {
        SqlType::Int2 => Some((5, 0)),
        SqlType::Int4 => Some((10, 0)),
        SqlType::Int8 => Some((19, 0)),
        SqlType::Decimal { precision, scale } => Some((precision - scale as u8, scale as u8)),
        _ => None,
    }
}

pub fn decimal(whole: u8, scale: u8) -> SqlType {
    SqlType::Decimal { precision: (whole + scale).clamp(1, MAX_PRECISION), scale: scale as i8 }
}

/// An exact constant as the narrowest decimal that holds it with its scale. Anything else is left
/// alone.
pub fn narrowed(value: Typed) -> Typed {
    let exact = match (value.sql_type, value.expr.as_literal()) {
        (SqlType::Numeric, Some(ScalarValue::BinaryView(Some(bytes)))) => {
            Numeric::from_bytes(bytes)
        }
        (SqlType::Numeric, Some(_)) => return Typed::null(decimal(1, 0)),
        (SqlType::Int4, Some(&ScalarValue::Int32(Some(whole)))) => Numeric::new(whole, 0),
        _ => return value,
    };
    exact_constant(&exact).unwrap_or(value)
}

pub fn exact_constant(value: &Numeric) -> Option<Typed> {
    let unscaled =
        value.to_unscaled(value.scale(), understudy_values::numeric::Rounding::TowardZero)?;
    let precision = (unscaled.unsigned_abs().checked_ilog10().unwrap_or(0) + 1).max(value.scale());
    let (precision, scale) = (
        u8::try_from(precision).ok().filter(|&digits| digits <= MAX_PRECISION)?,
        value.scale() as i8,
    );
    Some(Typed::constant(
        ScalarValue::Decimal128(Some(unscaled), precision, scale),
        SqlType::Decimal { precision, scale },
    ))
}

/// One array is converted to another through its text. This is where that would give other
/// elements.
fn differs_through_text(from: SqlType, to: SqlType) -> bool {
    match from.element().zip(to.element()) {
        Some((from, to)) if from == to || to.is_text() => false,
        Some((SqlType::Float4 | SqlType::Float8 | SqlType::Bool | SqlType::Interval, _)) => true,
        Some((SqlType::Numeric, to)) => to.is_integer(),
        Some((SqlType::Int4, SqlType::Bool) | (SqlType::Jsonb, _)) => true,
        _ => false,
    }
}

/// Arrow's own cast, for the conversions that cannot fail. The optimiser can see through it.
fn widen(expr: Expr, to: SqlType) -> Result<Expr> {
    Ok(match expr {
        Expr::Literal(value, _) => lit(value.cast_to(&to.arrow())?),
        expr => datafusion::logical_expr::cast(expr, to.arrow()),
    })
}

impl Binder<'_> {
    pub(super) fn coerce(&mut self, value: Typed, to: SqlType) -> Result<Typed> {
        self.cast(value, to, Coercion::Implicit)
    }

    /// What is still of unknown type when nothing else will give it one is text.
    pub(super) fn known(&mut self, value: Typed) -> Result<Typed> {
        let value = self.refreshed(value);
        if value.sql_type == SqlType::Unknown {
            self.coerce(value, SqlType::Text)
        } else {
            Ok(value)
        }
    }

    /// A parameter may have been given a type since this use of it was bound.
    pub(super) fn refreshed(&self, value: Typed) -> Typed {
        match parameter_index(&value).and_then(|index| Some((index, self.parameter_types[index]?)))
        {
            Some((index, sql_type)) => placeholder(index, sql_type),
            None => value,
        }
    }

    pub(super) fn cast(&mut self, value: Typed, to: SqlType, coercion: Coercion) -> Result<Typed> {
        let mut value = self.refreshed(value);
        self.note_literal(&mut value, to);
        let from = value.sql_type;
        if from == to {
            return Ok(value);
        }
        if !can_cast(from, to, coercion) {
            let state = if coercion == Coercion::Explicit {
                SqlState::CANNOT_COERCE
            } else {
                SqlState::DATATYPE_MISMATCH
            };
            return Err(state.error(format!(
                "cannot cast type {} to {}",
                from.unconstrained(),
                to.unconstrained()
            )));
        }
        let is_letter_code = matches!(
            from.element().zip(to.element()).unwrap_or((from, to)),
            (SqlType::Letter, SqlType::Int4) | (SqlType::Int4, SqlType::Letter)
        );
        if is_letter_code || (!value.is_null() && differs_through_text(from, to)) {
            return Err(understudy_values::SqlError::unsupported(format!(
                "converting {from} to {to}"
            )));
        }
        if value.is_null() {
            return Ok(Typed::null(to));
        }
        if [from, to].iter().any(|side| side.element().unwrap_or(*side).is_alias()) {
            return self.cast_alias(value, to, coercion);
        }
        if from == SqlType::Unknown {
            let typed = self.give_type(&value, to.unconstrained())?;
            return self.cast(typed, to, coercion);
        }
        if from.element().unwrap_or(from).is_text() && may_be_relative(&value, to) {
            let written = self.convert(value.expr, from, SqlType::Text, true)?;
            let now = self.now(SqlType::TimestampTz)?.expr;
            return Ok(Typed::new(self.value_of_text(written, to, Some(now)), to));
        }
        Ok(Typed::new(self.convert(value.expr, from, to, coercion == Coercion::Explicit)?, to))
    }

    /// The elements of an array as their type prints them, which is not always as it casts them.
    pub(super) fn printed_elements(&mut self, mut array: Typed) -> Result<Typed> {
        if let Some(SqlType::Char(_) | SqlType::Bool) = array.sql_type.element() {
            array = self.cast(array, SqlType::Text, Coercion::Explicit)?;
        }
        self.cast(array, SqlType::TEXT_ARRAY, Coercion::Explicit)
    }

    /// `now` is needed only if the text may hold a word such as `today`.
    fn value_of_text(&self, written: Expr, to: SqlType, now: Option<Expr>) -> Expr {
        let order = lit(self.context.is_day_first && has_date(to));
        let zone = if now.is_some() { self.zone() } else { self.zone_for(to) };
        let arguments = [written, type_name(to), zone, order].into_iter().chain(now);
        call("value_of_text", Vec::from_iter(arguments.chain([witness(to)])))
    }

    fn give_type(&mut self, unknown: &Typed, to: SqlType) -> Result<Typed> {
        if let Some(index) = parameter_index(unknown) {
            self.parameter_types[index] = Some(to);
            return Ok(placeholder(index, to));
        }
        let literal = unknown.text().unwrap_or_default();
        if is_cut_silently(to) {
            return Ok(Typed::new(
                self.convert(unknown.expr.clone(), SqlType::Text, to, false)?,
                to,
            ));
        } else if to.is_text() {
            return Ok(Typed::new(unknown.expr.clone(), to));
        }
        let is_relative = has_relative_word(literal);
        self.momentary |= is_relative;
        self.has_relative_literals |= is_relative;
        self.has_session_literals |= is_relative || has_date(to);
        Ok(Typed::constant(
            understudy_values::decode(
                Some(literal.as_bytes()),
                to,
                Format::Text,
                self.literal_context,
            )?,
            to,
        ))
    }

    fn convert(&self, expr: Expr, from: SqlType, to: SqlType, explicit: bool) -> Result<Expr> {
        use SqlType::{Bool, Char, Decimal, Float4, Float8, Int8, Numeric, Oid, Text, Varchar};
        let via = |step: SqlType, expr| {
            self.convert(self.convert(expr, from, step, explicit)?, step, to, explicit)
        };
        let always_fits =
            digits(from).zip(digits(to)).is_some_and(|(from, to)| from.0 <= to.0 && from.1 <= to.1);
        Ok(match (from, to) {
            _ if from == to => expr,
            (Oid, Int8) => expr,
            (Int8, Oid) => call("oid_from_bigint", [expr]),
            (Oid, SqlType::Int4) => call("oid_to_integer", [expr]),
            // Its text is read as the oid with the same bits, if it is negative.
            (_, Oid) if from.is_integer() => via(Text, expr)?,
            (Oid, _) if to.is_integer() => via(Int8, expr)?,
            (Char(Some(width)), Char(None)) => call("rpad_text_int4", [expr, lit(width as i32)]),
            (Char(Some(_)), SqlType::Bytea | SqlType::Letter) => via(Char(None), expr)?,
            (Char(None), Text) => call("rtrim_text", [expr]),
            (Char(None), _) if to.is_text() && to != SqlType::Letter => via(Text, expr)?,
            (_, Varchar(Some(_)) | Char(Some(_)) | SqlType::Name | SqlType::Letter)
                if from.is_text() =>
            {
                call("fit_text", [expr, text(to.to_string()), lit(explicit)])
            }
            _ if from.is_text() && to.is_text() => expr,
            (SqlType::Json | SqlType::Jsonb, Text | SqlType::Json) => expr,
            (SqlType::Json, SqlType::Jsonb) => call("json_normalized_text", [expr]),
            (SqlType::Jsonb, _) if !to.is_text() => {
                let (kind, held) = if to == Bool { ("boolean", Bool) } else { ("number", Numeric) };
                let scalar = self.convert(
                    call("jsonb_scalar_jsonb_text", [expr, text(kind)]),
                    Text,
                    held,
                    true,
                )?;
                self.convert(scalar, held, to, true)?
            }
            (Bool, Text) => call("cast_bool_text", [expr]),
            (_, Text) => call("text_of", [expr, type_name(from), self.zone_for(from)]),
            _ if to.is_text() => via(Text, expr)?,
            // A cast drops the padding of an element, and spells out a boolean.
            _ if let (Some(element @ (Char(_) | Bool)), Some(wanted)) =
                (from.element(), to.element())
                && wanted.is_text()
                && (element == Bool || !matches!(wanted, Char(None) | SqlType::Letter)) =>
            {
                let texts = match element {
                    Bool => {
                        let printed = self.convert(expr, from, Text, true)?;
                        let printed = self.value_of_text(printed, SqlType::TEXT_ARRAY, None);
                        call("spelled_booleans_text", [printed])
                    }
                    _ => call("trimmed_elements_text", [expr]),
                };
                self.convert(texts, SqlType::TEXT_ARRAY, to, explicit)?
            }
            (SqlType::Array(_), _) if to.element().is_some_and(is_cut_silently) => via(Text, expr)?,
            _ if matches!(to.element(), Some(SqlType::Json | SqlType::Jsonb))
                && !from.is_text() =>
            {
                via(Text, expr)?
            }
            _ if (from.element(), to.element()) == (Some(Oid), Some(SqlType::Int4)) => {
                of_each_element("oid_to_integer", expr, to)
            }
            _ if (from.element(), to.element()) == (Some(Int8), Some(Oid)) => {
                of_each_element("oid_from_bigint", expr, to)
            }
            _ if from.element().is_some() && from.arrow() == to.arrow() => expr,
            (SqlType::Int2Vector, _) => via(SqlType::Int2.array(), expr)?,
            (SqlType::OidVector, _) => via(Oid.array(), expr)?,
            (SqlType::Array(_), _) => via(Text, expr)?,
            _ if from.is_text() => self.value_of_text(expr, to, None),
            (_, Decimal { .. }) if always_fits => widen(expr, to)?,
            (Decimal { .. }, Decimal { .. }) => call("decimal_from_decimal", [expr, witness(to)]),
            (_, Decimal { .. }) if from.is_integer() => {
                call("decimal_from_integer", [widen(expr, Int8)?, witness(to)])
            }
            (Numeric, Decimal { .. }) => call("decimal_from_numeric", [expr, witness(to)]),
            (_, Decimal { .. }) => via(Numeric, expr)?,
            (Decimal { .. }, Float8) => call("decimal_to_float8", [expr]),
            (_, Numeric) if digits(from).is_some() => call("cast_numeric_numeric", [expr]),
            (Float4, Float8) => widen(expr, to)?,
            (Float4, _) if to.is_integer() => via(Float8, expr)?,
            _ if from.is_integer() && (always_fits || to.is_float()) => widen(expr, to)?,
            _ => {
                let fits = |cast: &&functions::Overload| {
                    cast.parameters == [from.unconstrained()] && cast.returns == to
                };
                let cast = functions::overloads("cast")
                    .iter()
                    .find(fits)
                    .expect("every allowed cast is listed");
                cast.function
                    .apply([expr].into_iter().chain(cast.takes_zone.then(|| self.zone())).collect())
            }
        })
    }

    /// The type of a `CASE`, `UNION` or the like, named by `construct`, that has these values as
    /// its choices.
    pub(super) fn common_type(&self, values: &[&Typed], construct: &str) -> Result<SqlType> {
        let types: Vec<SqlType> = values
            .iter()
            .map(|&value| match value.sql_type {
                SqlType::Unknown => self.refreshed(value.clone()).sql_type,
                known => known,
            })
            .collect();
        let mut known = types.iter().copied().filter(|&sql_type| sql_type != SqlType::Unknown);
        let first = known.next().unwrap_or(SqlType::Text);
        let common =
            known.try_fold(first.unconstrained(), |common, next| match next.unconstrained() {
                // Any other text would be cut to one byte.
                next if next.is_text() && common == SqlType::Letter => Ok(next),
                next if gives_way_to_name(common, next) => Ok(next),
                next if can_cast(next, common, Coercion::Implicit) => Ok(common),
                next if can_cast(common, next, Coercion::Implicit) => Ok(next),
                next => Err(SqlState::DATATYPE_MISMATCH
                    .error(format!("{construct} types {common} and {next} cannot be matched"))),
            })?;
        let present = || values.iter().zip(&types).filter(|(value, _)| !value.is_null());
        if first.unconstrained() == common && present().all(|(_, &sql_type)| sql_type == first) {
            return Ok(first);
        }
        if common != SqlType::Numeric {
            return Ok(common);
        }
        let shapes: Option<Vec<(u8, u8)>> =
            present().map(|(_, &sql_type)| digits(sql_type)).collect();
        let shapes = shapes.unwrap_or_default();
        Ok(
            match (
                shapes.iter().map(|shape| shape.0).max(),
                shapes.iter().map(|shape| shape.1).max(),
            ) {
                (Some(whole), Some(scale))
                    if whole + scale <= MAX_PRECISION
                        && (self.may_pad_scale || shapes.iter().all(|shape| shape.1 == scale)) =>
                {
                    decimal(whole, scale)
                }
                _ => SqlType::Numeric,
            },
        )
    }

    /// The values, each converted to their common type.
    pub(super) fn unify(
        &mut self,
        values: Vec<Typed>,
        construct: &str,
    ) -> Result<(Vec<Expr>, SqlType)> {
        let common = self.common_type(&values.iter().collect::<Vec<_>>(), construct)?;
        Ok((
            values
                .into_iter()
                .map(|value| Ok(self.coerce(value, common)?.expr))
                .collect::<Result<_>>()?,
            common,
        ))
    }
}

pub fn placeholder(index: usize, sql_type: SqlType) -> Typed {
    named_placeholder(format!("${}", index + 1), sql_type)
}

pub fn named_placeholder(id: String, sql_type: SqlType) -> Typed {
    let field = Field::new("", sql_type.arrow(), true).into();
    Typed::new(Expr::Placeholder(Placeholder::new_with_field(id, Some(field))), sql_type)
}

/// The position of a parameter that had no type when it was bound.
fn parameter_index(value: &Typed) -> Option<usize> {
    match (&value.expr, value.sql_type) {
        (Expr::Placeholder(parameter), SqlType::Unknown) => {
            Some(parameter.id[1..].parse::<usize>().ok()? - 1)
        }
        _ => None,
    }
}
