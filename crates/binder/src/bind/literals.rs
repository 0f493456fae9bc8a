//! Constants, parameters, written casts and array constructors.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use understudy_functions::call;
use understudy_parser::ast;
use understudy_rewrite::nodes::{text, witness};
use understudy_values::interval::{Interval, Unit};
use understudy_values::interval_input::Fields;
use understudy_values::{Numeric, Result, SqlError, SqlState, SqlType};

use super::casts::{Coercion, exact_constant, placeholder};
use super::{Binder, Typed};

const MAX_PARAMETERS: usize = u16::MAX as usize;

/// The narrowest of `integer`, `bigint` and `numeric` that holds it.
pub fn number(digits: &str) -> Result<Typed> {
    if let Ok(whole) = digits.parse::<i64>() {
        let narrow = i32::try_from(whole).map(|narrow| Typed::new(lit(narrow), SqlType::Int4));
        return Ok(narrow.unwrap_or_else(|_| Typed::new(lit(whole), SqlType::Int8)));
    }
    let exact = Numeric::parse(digits)?;
    Ok(exact_constant(&exact).unwrap_or_else(|| {
        Typed::constant(ScalarValue::BinaryView(Some(exact.to_bytes())), SqlType::Numeric)
    }))
}

impl Binder<'_> {
    pub(super) fn literal(&mut self, value: &ast::Value) -> Result<Typed> {
        use ast::Value;
        match value {
            Value::Number(digits, false) => number(digits),
            Value::Boolean(truth) => Ok(Typed::boolean(lit(*truth))),
            Value::Null => Ok(Typed::null(SqlType::Unknown)),
            Value::SingleQuotedString(string)
            | Value::EscapedStringLiteral(string)
            | Value::UnicodeStringLiteral(string)
            | Value::DollarQuotedString(ast::DollarQuotedString { value: string, .. }) => {
                Ok(Typed::new(
                    text(understudy_values::primitive::utf8(string.as_bytes())?),
                    SqlType::Unknown,
                ))
            }
            Value::NationalStringLiteral(string) => Ok(Typed::new(
                text(understudy_values::primitive::utf8(string.as_bytes())?),
                SqlType::Char(None),
            )),
            Value::Placeholder(name) => self.parameter(name),
            other => Err(SqlError::unsupported(format!("the constant {other}"))),
        }
    }

    fn parameter(&mut self, name: &str) -> Result<Typed> {
        let missing =
            || SqlState::UNDEFINED_PARAMETER.error(format!("there is no parameter {name}"));
        let number = name.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok());
        let index =
            number.filter(|number| (1..=MAX_PARAMETERS).contains(number)).ok_or_else(missing)? - 1;
        if let Some(call) = self.calls.last() {
            return call.argument(index).ok_or_else(missing);
        }
        if self.parameter_types.len() <= index {
            self.parameter_types.resize(index + 1, None);
        }
        match self.known_parameter(index) {
            None if self.parameter_values.is_none() => Ok(placeholder(index, SqlType::Unknown)),
            known => known.ok_or_else(missing),
        }
    }

    /// `None` if its type is not known yet.
    pub(super) fn known_parameter(&self, index: usize) -> Option<Typed> {
        let sql_type = (*self.parameter_types.get(index)?)?;
        Some(match self.parameter_values.and_then(|values| values.get(index)) {
            Some(value) => Typed::constant(value.clone(), sql_type),
            None => placeholder(index, sql_type),
        })
    }

    /// `INTERVAL '..' [field [TO field]]`.
    pub(super) fn interval(&mut self, interval: &ast::Interval) -> Result<Typed> {
        let fields = [&interval.leading_field, &interval.last_field]
            .into_iter()
            .flatten()
            .map(ToString::to_string);
        let precision = interval.leading_precision.or(interval.fractional_seconds_precision);
        self.as_interval(&interval.value, &Vec::from_iter(fields).join(" TO "), precision)
    }

    /// The last of the `fields` is the unit of a bare number in a constant, and the smallest that
    /// is kept.
    fn as_interval(
        &mut self,
        operand: &ast::Expr,
        fields: &str,
        precision: Option<u64>,
    ) -> Result<Typed> {
        let (value, fields) = (self.bind(operand)?, fields.to_ascii_lowercase());
        if fields.is_empty() && precision.is_none() {
            return self.cast(value, SqlType::Interval, Coercion::Explicit);
        }
        let (first, last) = fields.split_once(" to ").unwrap_or((&fields, &fields));
        let fields = match (Unit::parse(first), Unit::parse(last)) {
            (None, None) => Fields::ALL,
            (Some(first), Some(last))
                if first >= last && (first >= Unit::Month) == (last >= Unit::Month) =>
            {
                Fields { first, last }
            }
            _ => return Err(SqlError::syntax(format!("syntax error at or near \"{last}\""))),
        };
        let span = match value.text().filter(|_| value.sql_type == SqlType::Unknown) {
            Some(text) => {
                let span =
                    ScalarValue::IntervalMonthDayNano(Some(Interval::parse(text, fields)?.into()));
                Typed::constant(span, SqlType::Interval)
            }
            None => self.cast(value, SqlType::Interval, Coercion::Explicit)?,
        };
        let precision =
            Typed::new(lit(precision.map_or(6, |digits| digits.min(6) as i32)), SqlType::Int4);
        self.call("fit_interval ", &[span, Typed::new(text(last), SqlType::Text), precision])
    }

    pub(super) fn written_cast(
        &mut self,
        operand: &ast::Expr,
        data_type: &ast::DataType,
    ) -> Result<Typed> {
        if let ast::DataType::Interval { fields, precision } = data_type {
            return self.as_interval(
                operand,
                &fields.map(|fields| fields.to_string()).unwrap_or_default(),
                *precision,
            );
        }
        if let ast::DataType::Custom(name, _) = data_type
            && SqlType::from_ast(data_type)
                .is_err_and(|error| error.state == SqlState::UNDEFINED_OBJECT)
            && let name = understudy_parser::name_parts(name)
            && (self.catalog.relation(&name).is_ok_and(|found| found.is_some())
                || understudy_values::postgres_names::has_relation(&name.join(".")))
        {
            return Err(SqlError::unsupported("a table's row as a type"));
        }
        if let Some(shape) = wide_decimal(data_type) {
            return self.as_wide_decimal(operand, shape);
        }
        let (target, precision) = SqlType::with_precision(data_type)?;
        let constrained = SqlType::constrained_element(data_type);
        if target.is_integer()
            && let Some(whole) = self.through_bits(operand, target)?
        {
            return Ok(whole);
        } else if target.is_text()
            && let Some(record) = self.record(operand)?
        {
            let written = self.record_as_text(&record)?;
            return self.cast(written, target, Coercion::Explicit);
        }
        if let (ast::Expr::Array(array), Some(element)) = (operand, target.element()) {
            let elements = array.elem.iter().map(|item| {
                let item = self.bind(item)?;
                let item = self.cast(item, constrained.unwrap_or(element), Coercion::Explicit)?;
                Ok(self.element(item)?.expr)
            });
            return Ok(array_of(elements.collect::<Result<_>>()?, element));
        }
        let operand = self.padding_scale(false, |binder| binder.bind(operand))?;
        let value = self.cast(operand, target, Coercion::Explicit)?;
        if let Some(element) = constrained {
            let texts = self.cast(value, SqlType::TEXT_ARRAY, Coercion::Explicit)?.expr;
            let fitted = call("fit_elements_text_text", [texts, text(element.to_string())]);
            return self.cast(Typed::new(fitted, SqlType::TEXT_ARRAY), target, Coercion::Explicit);
        }
        Ok(Typed::new(
            precision.into_iter().fold(value.expr, understudy_functions::rounded),
            target,
        ))
    }

    /// Too wide to be held with a fixed scale, so it is held as a plain `numeric` that has been
    /// rounded and checked.
    fn as_wide_decimal(
        &mut self,
        operand: &ast::Expr,
        (precision, scale): (i32, i32),
    ) -> Result<Typed> {
        let value = self.padding_scale(false, |binder| binder.bind(operand))?;
        let value = self.cast(value, SqlType::Numeric, Coercion::Explicit)?.expr;
        Ok(Typed::new(
            call("fit_numeric_numeric_int4_int4", [value, lit(precision), lit(scale)]),
            SqlType::Numeric,
        ))
    }

    /// `('x' || md5(..))::bit(64)::bigint`, by which tools make a number of a hash. There is no
    /// other use of `bit`.
    fn through_bits(&mut self, operand: &ast::Expr, target: SqlType) -> Result<Option<Typed>> {
        let ast::Expr::Cast { expr, data_type: ast::DataType::Bit(Some(count)), .. } =
            super::expression::unparenthesized(operand)
        else {
            return Ok(None);
        };
        let digits = self.bind_known(expr)?;
        if !digits.sql_type.is_text()
            || !matches!((target, count), (SqlType::Int4, 1..=32) | (SqlType::Int8, 1..=64))
        {
            return Ok(None);
        }
        let bits =
            self.call("leading_bits", &[digits, Typed::new(lit(*count as i32), SqlType::Int4)])?;
        if target == SqlType::Int4 {
            self.call("low_bits", &[bits]).map(Some)
        } else {
            Ok(Some(bits))
        }
    }

    pub(super) fn array(&mut self, items: &[ast::Expr]) -> Result<Typed> {
        if items.is_empty() {
            return Err(
                SqlState::INDETERMINATE_DATATYPE.error("cannot determine type of empty array")
            );
        }
        let items = self.bind_all(items)?;
        let element = self.common_type(&items.iter().collect::<Vec<_>>(), "ARRAY")?;
        let elements = items.into_iter().map(|item| {
            let item = self.coerce(item, element)?;
            Ok(self.element(item)?.expr)
        });
        Ok(array_of(elements.collect::<Result<_>>()?, element))
    }

    /// A value as an array holds it.
    pub(super) fn element(&mut self, value: Typed) -> Result<Typed> {
        let value = self.known(value)?;
        if value.sql_type.element().is_some() {
            return Err(SqlError::unsupported("an array of several dimensions"));
        }
        let held = value.sql_type.unconstrained();
        self.coerce(value, held)
    }
}

/// The precision and scale of a `numeric` of more digits than a column can have.
pub fn wide_decimal(data_type: &ast::DataType) -> Option<(i32, i32)> {
    let (ast::DataType::Numeric(shape) | ast::DataType::Decimal(shape)) = data_type else {
        return None;
    };
    match *shape {
        ast::ExactNumberInfo::Precision(precision @ 39..=1000) => Some((precision as i32, 0)),
        ast::ExactNumberInfo::PrecisionAndScale(precision @ 39..=1000, scale @ 0..=1000) => {
            Some((precision as i32, scale as i32))
        }
        _ => None,
    }
}

pub fn array_of(elements: Vec<Expr>, element: SqlType) -> Typed {
    Typed::new(
        if elements.is_empty() {
            witness(element.array())
        } else {
            call("array_of_values", elements)
        },
        element.array(),
    )
}
