//! What PostgreSQL lacks and other warehouses have: `TRY_CAST`, `median`, `IGNORE NULLS` and a few
//! of Teradata's functions. A user's function of the same name always comes first.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit};
use understudy_functions::{Effects, Failure, NEXT_PRESENT, NTH_PRESENT, call};
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlType};

use super::aggregates::{Gathering, refuse_distinct};
use super::casts::{Coercion, named_placeholder};
use super::overloads::no_function;
use super::query::refuse;
use super::windows::Window;
use super::{Binder, Typed};

/// The name of a kind of [`ast::Expr::Named`], which stands for an operand that is already bound.
pub const TRIED: &str = "operand of TRY_CAST";

pub fn is_borrowed(function: &str) -> bool {
    matches!(function, "add_months" | "last_day" | "median" | "nullifzero" | "nvl" | "zeroifnull")
}

/// `IGNORE NULLS` or `RESPECT NULLS`, within the parentheses or after them.
pub fn null_treatment(function: &ast::Function) -> Option<ast::NullTreatment> {
    let ast::FunctionArguments::List(list) = &function.args else { return None };
    let within = list.clauses.iter().find_map(|clause| match clause {
        ast::FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => Some(*treatment),
        _ => None,
    });
    within.or(function.null_treatment)
}

fn integer(value: i32) -> Typed {
    Typed::new(lit(value), SqlType::Int4)
}

fn string(value: &str) -> Typed {
    Typed::new(text(value), SqlType::Text)
}

impl Binder<'_> {
    /// Only the errors of the cast itself give null, and not those of its operand.
    pub(super) fn try_cast(&mut self, operand: &ast::Expr, to: &ast::DataType) -> Result<Typed> {
        let operand = self.padding_scale(false, |binder| binder.bind_known(operand))?;
        self.tried_type = operand.sql_type;
        let nothing = Box::new(ast::Expr::value(ast::Value::Null));
        let cast =
            self.written_cast(&ast::Expr::Named { expr: nothing, name: TRIED.into() }, to)?;
        let is_alias = |it: SqlType| it.element().unwrap_or(it).is_alias();
        if is_alias(operand.sql_type) || is_alias(cast.sql_type) {
            let (from, to) = (operand.sql_type, cast.sql_type);
            return Err(SqlError::unsupported(format!("TRY_CAST from {from} to {to}")));
        }
        let (stand_in, no_columns) = (self.tried_operand().expr, DFSchema::empty());
        let excuse = |part: Expr| match &part {
            Expr::ScalarFunction(step)
                if Effects::of_function(&step.func).failure != Failure::Never
                    && nodes::contains(&part, |it| *it == stand_in) =>
            {
                let witness = lit(ScalarValue::new_default(&part.get_type(&no_columns)?)?);
                let arguments = [step.args.clone(), vec![text(step.name()), witness]].concat();
                Ok(Transformed::yes(call("null_if_invalid", arguments)))
            }
            _ => Ok(Transformed::no(part)),
        };
        let excused = cast.expr.transform_up(excuse)?.data;
        Ok(Typed::new(nodes::substitute(excused, &[(stand_in, operand.expr)])?, cast.sql_type))
    }

    pub(super) fn tried_operand(&self) -> Typed {
        named_placeholder(format!("${TRIED}"), self.tried_type)
    }

    pub(super) fn borrowed_call(&mut self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        let is_number = |it: &Typed| it.sql_type.is_number() || it.sql_type == SqlType::Unknown;
        match (name, arguments) {
            ("nvl", [_, _]) => self.scalar_call("coalesce", arguments.to_vec()),
            ("zeroifnull" | "nullifzero", [value]) if is_number(value) => {
                let zero = Typed::new(lit(0i16), SqlType::Int2);
                let value = match value.sql_type {
                    SqlType::Unknown => self.coerce(value.clone(), SqlType::Numeric)?,
                    _ => value.clone(),
                };
                let zero = self.cast(zero, value.sql_type, Coercion::Explicit)?;
                let name = if name == "nullifzero" { "nullif" } else { "coalesce" };
                self.scalar_call(name, vec![value, zero])
            }
            ("add_months", [moment, months])
                if let Some(moment) = self.as_moment(moment)?
                    && (months.sql_type.is_integer() || months.sql_type == SqlType::Unknown) =>
            {
                let months = self.cast(months.clone(), SqlType::Int4, Coercion::Assignment)?;
                let (sql_type, span) = (moment.sql_type, self.span(months, 0)?);
                let later = self.operator("add", "+", vec![moment, span])?;
                self.cast(later, sql_type, Coercion::Assignment)
            }
            ("last_day", [moment]) if let Some(moment) = self.as_moment(moment)? => {
                let local = self.cast(moment, SqlType::Timestamp, Coercion::Assignment)?;
                let first = self.scalar_call("date_trunc", vec![string("month"), local])?;
                let span = self.span(integer(1), -1)?;
                let last = self.operator("add", "+", vec![first, span])?;
                self.cast(last, SqlType::Date, Coercion::Assignment)
            }
            _ => Err(no_function(name, arguments)),
        }
    }

    fn span(&mut self, months: Typed, days: i32) -> Result<Typed> {
        let mut fields = vec![integer(0); 7];
        (fields[1], fields[3]) = (months, integer(days));
        self.call("make_interval", &fields)
    }

    /// A bare string is a date, unless it has a time of day.
    fn as_moment(&mut self, value: &Typed) -> Result<Option<Typed>> {
        use SqlType::{Date, Timestamp, TimestampTz, Unknown};
        let value = self.refreshed(value.clone());
        match value.sql_type {
            Date | Timestamp | TimestampTz => Ok(Some(value)),
            Unknown => {
                let has_time = value.text().is_some_and(|it| it.contains(':'));
                self.coerce(value, if has_time { Timestamp } else { Date }).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// As in DuckDB, it is halfway between the two middle values if its type has such a thing, and
    /// otherwise the lower one. A `numeric(p, s)` is rounded down to its scale.
    pub(super) fn median(&mut self, value: Typed, gathering: &Gathering) -> Result<Typed> {
        use SqlType::{Date, Decimal, Float4, Float8, Interval, Numeric, Time, Timestamp};
        refuse_distinct("median", gathering)?;
        refuse(&[(gathering.is_window(), "median over a window")])?;
        let half = super::literals::number("0.5")?;
        let middle = |binder: &mut Self, name, value: &Typed, ascending| {
            let order = super::comparison::sort_key(value)?.sort(ascending, false);
            let half = std::slice::from_ref(&half);
            let found = binder.order_statistic(name, half, value.clone(), order, gathering)?;
            found.ok_or_else(|| no_function("median", std::slice::from_ref(value)))
        };
        match value.sql_type {
            Interval => middle(self, "percentile_cont", &value, true),
            number if number.is_integer() || number.is_float() => {
                let float = self.coerce(value, Float8)?;
                let median = middle(self, "percentile_cont", &float, true)?;
                self.cast(
                    median,
                    if number == Float4 { Float4 } else { Float8 },
                    Coercion::Explicit,
                )
            }
            Date => {
                let midnight = self.coerce(value, Timestamp)?;
                self.median(midnight, gathering)
            }
            SqlType::TimestampTz => {
                let local = self.call("timezone", &[string("UTC"), value])?;
                let median = self.median(local, gathering)?;
                self.call("timezone", &[string("UTC"), median])
            }
            sql_type @ (Decimal { .. } | Numeric | Time | Timestamp) => {
                let low = middle(self, "percentile_disc", &value, true)?;
                let high = middle(self, "percentile_disc", &value, false)?;
                let gap = self.operator("subtract", "-", vec![high, low.clone()])?;
                let mut step = self.operator("multiply", "*", vec![gap, half.clone()])?;
                if let Decimal { scale, .. } = sql_type {
                    step = self.scalar_call("trunc", vec![step, integer(scale.into())])?;
                }
                let median = self.operator("add", "+", vec![low, step])?;
                self.cast(median, sql_type, Coercion::Assignment)
            }
            _ => middle(self, "percentile_disc", &value, true),
        }
    }

    pub(super) fn ignoring_nulls(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        window: &Window,
    ) -> Result<Typed> {
        let is_shift = matches!(name, "lag" | "lead");
        let (value, count, default) = match (name, &arguments[..]) {
            ("first_value" | "last_value" | "lag" | "lead", [value]) => (value, lit(1i64), None),
            ("nth_value" | "lag" | "lead", [value, count]) => {
                (value, self.constant_count(name, count)?, None)
            }
            ("lag" | "lead", [value, count, default]) => {
                (value, self.constant_count(name, count)?, Some(default))
            }
            _ => return Err(no_function(name, &arguments)),
        };
        let is_unchecked = name == "nth_value" && count.as_literal().is_none();
        refuse(&[(
            is_unchecked,
            "nth_value with IGNORE NULLS and a count that is not a constant",
        )])?;
        let mut count = Typed::new(count, SqlType::Int8);
        if matches!(name, "last_value" | "lag") {
            count = self.operator("negate", "-", vec![count])?;
        }
        let choices = [value].into_iter().chain(default).cloned().collect();
        let (mut choices, sql_type) = self.unify(choices, name)?;
        let function = if is_shift { &NEXT_PRESENT } else { &NTH_PRESENT };
        let arguments = vec![choices.remove(0), count.expr.clone()];
        let picked = window.over(std::sync::Arc::clone(function).into(), arguments);
        let Some(default) = choices.pop() else { return Ok(Typed::new(picked, sql_type)) };
        let moves = self.compare(count, Operator::NotEq, integer(0))?;
        let is_missing = picked.clone().is_null().and(moves);
        Ok(Typed::new(nodes::case(vec![(is_missing, default)], picked), sql_type))
    }
}
