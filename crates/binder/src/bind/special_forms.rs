//! The functions whose types no fixed signature describes: conditionals, the clock, and those that
//! take any type or any array.

use std::time::Duration;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator, lit};
use understudy_functions::{Field, call, is_large};
use understudy_parser::ast;
use understudy_rewrite::logic::lazy_case;
use understudy_rewrite::nodes::{self, case, text, witness};
use understudy_values::{Result, SqlError, SqlType};

use super::casts::{Coercion, can_cast};
use super::overloads::{no_function, no_operator};
use super::volatility::is_volatile;
use super::{Binder, Typed};

impl Binder<'_> {
    pub(super) fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Typed> {
        let operand = operand.map(|operand| self.bind_known(operand)).transpose()?;
        let operand = operand.map(|operand| self.repeated(operand));
        let mut conditions = Vec::new();
        for ast::CaseWhen { condition, .. } in branches {
            conditions.push(match &operand {
                Some(operand) => self
                    .bind(condition)
                    .and_then(|choice| self.compare(operand.clone(), Operator::Eq, choice))?,
                None => self.condition(condition, "CASE/WHEN")?,
            });
        }
        let (otherwise, results, sql_type) = self.case_results(branches, otherwise)?;
        // A choice among constants becomes boolean if the optimizer moves a comparison into it.
        let is_constant = |result: &Expr| !result.any_column_refs();
        let may_be_boolean = sql_type == SqlType::Bool
            || (results.len() > 1 && results.iter().chain([&otherwise]).all(is_constant));
        let choose = if may_be_boolean { lazy_case } else { case };
        Ok(Typed::new(choose(conditions.into_iter().zip(results).collect(), otherwise), sql_type))
    }

    /// `ELSE` comes first, as it does in PostgreSQL's choice of a type.
    fn case_results(
        &mut self,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<(Expr, Vec<Expr>, SqlType)> {
        let mut results = vec![
            otherwise
                .map_or(Ok(Typed::null(SqlType::Unknown)), |otherwise| self.bind(otherwise))?,
        ];
        results.extend(self.bind_all(branches.iter().map(|branch| &branch.result))?);
        let (mut results, sql_type) = self.unify(results, "CASE")?;
        Ok((results.remove(0), results, sql_type))
    }

    pub(super) fn concatenation(&mut self, operands: Vec<Typed>) -> Result<Typed> {
        let types: Vec<SqlType> =
            operands.iter().map(|operand| self.refreshed(operand.clone()).sql_type).collect();
        if types.iter().any(|sql_type| sql_type.element().is_some()) {
            return self.joined_arrays(operands, &types);
        } else if types.contains(&SqlType::Jsonb) && !types.iter().any(|it| it.is_text()) {
            return self.call("jsonb_concat", &operands);
        }
        if let Some(result) = self.overloaded("concatenate", &operands)? {
            return Ok(result);
        }
        if !types.iter().any(|&sql_type| can_cast(sql_type, SqlType::Text, Coercion::Implicit)) {
            return Err(no_operator("||", &operands));
        }
        let texts = operands
            .into_iter()
            .map(|operand| self.cast(operand, SqlType::Text, Coercion::Explicit))
            .collect::<Result<Vec<_>>>()?;
        self.call("concatenate", &texts)
    }

    pub(super) fn now(&mut self, sql_type: SqlType) -> Result<Typed> {
        if self.leaves_now_open {
            let now = super::casts::named_placeholder(Self::NOW.into(), SqlType::TimestampTz);
            return self.cast(now, sql_type, Coercion::Explicit);
        }
        self.momentary = true;
        let now = ScalarValue::TimestampMicrosecond(Some(self.context.now), Some("+00:00".into()));
        self.cast(Typed::constant(now, SqlType::TimestampTz), sql_type, Coercion::Explicit)
    }

    pub(super) fn special_form(
        &mut self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        let upper = || name.to_ascii_uppercase();
        Ok(Some(match (name, arguments) {
            // With nothing to be lazy about in the second choice, the first need not be computed
            // twice.
            ("coalesce", [_, second])
                if matches!(second.expr, Expr::Literal(..) | Expr::Column(_)) =>
            {
                let (values, sql_type) = self.unify(arguments.to_vec(), &upper())?;
                Typed::new(call("first_present", values), sql_type)
            }
            // Nested, so that each choice is computed only for the rows that get as far as it.
            ("coalesce", [_, ..])
                if arguments.iter().any(|it| is_volatile(&it.expr) || is_large(&it.expr)) =>
            {
                let choices = self.each_repeated(arguments.to_vec());
                let (values, sql_type) = self.unify(choices, &upper())?;
                let first_of =
                    values.into_iter().rev().reduce(|later, first| nodes::coalesce(first, later));
                Typed::new(first_of.expect("there is at least one"), sql_type)
            }
            ("coalesce", [_, ..]) => {
                let (mut values, sql_type) = self.unify(arguments.to_vec(), &upper())?;
                let last = values.pop().expect("there is at least one");
                let choose = if sql_type == SqlType::Bool { lazy_case } else { case };
                Typed::new(
                    choose(
                        values
                            .into_iter()
                            .map(|value| (value.clone().is_not_null(), value))
                            .collect(),
                        last,
                    ),
                    sql_type,
                )
            }
            ("nullif", [value, unwanted]) => self.null_if(value, unwanted)?,
            ("greatest" | "least", [_, ..]) => self.extreme(arguments.to_vec(), &upper())?,

            ("now" | "current_timestamp" | "transaction_timestamp", []) => {
                self.now(SqlType::TimestampTz)?
            }
            ("localtimestamp", []) => self.now(SqlType::Timestamp)?,
            ("current_timestamp" | "localtimestamp" | "localtime", [precision])
                if let Some(&ScalarValue::Int32(Some(precision @ 0..))) =
                    precision.expr.as_literal() =>
            {
                let now = self.scalar_call(name, Vec::new())?;
                Typed::new(
                    understudy_functions::rounded(now.expr, precision.min(6) as u8),
                    now.sql_type,
                )
            }
            ("pg_sleep", [seconds]) => self.sleep(seconds)?,
            ("timezone", [offset @ Typed { sql_type: SqlType::Interval, .. }, moment]) => {
                self.at_offset(offset, moment)?
            }
            ("quote_literal", [value])
                if !value.sql_type.is_text() && value.sql_type != SqlType::Unknown =>
            {
                let written = self.cast(value.clone(), SqlType::Text, Coercion::Explicit)?;
                self.call(name, &[written])?
            }
            ("quote_nullable", [value]) => {
                let written = self.cast(value.clone(), SqlType::Text, Coercion::Explicit)?;
                let quoted = self.call("quote_literal", &[written])?.expr;
                Typed::new(call("first_present", [quoted, text("NULL")]), SqlType::Text)
            }
            ("string_to_array", [whole, delimiter, null @ ..]) if null.len() <= 1 => {
                self.split(whole, delimiter, null.first())?
            }
            ("array_prepend", [item, array]) if let Some(element) = array.sql_type.element() => {
                let item = if item.sql_type == SqlType::Unknown {
                    self.coerce(item.clone(), element)?
                } else {
                    item.clone()
                };
                self.concatenation(vec![item, array.clone()])?
            }
            ("pg_size_pretty", [size]) if size.sql_type.unconstrained() == SqlType::Numeric => {
                let whole = self.cast(size.clone(), SqlType::Int8, Coercion::Explicit)?;
                self.scalar_call(name, vec![whole])?
            }
            ("current_date", []) => self.now(SqlType::Date)?,
            ("localtime", []) => self.now(SqlType::Time)?,
            ("statement_timestamp", []) => {
                self.momentary = true;
                let now = Some(self.context.statement_start);
                Typed::constant(
                    ScalarValue::TimestampMicrosecond(now, Some("+00:00".into())),
                    SqlType::TimestampTz,
                )
            }
            ("age", [earlier]) => {
                let today = self.now(SqlType::Date)?;
                self.call("age", &[today, earlier.clone()])?
            }
            ("extract", [field, source]) => self.extract(field, source.clone())?,
            ("date_part", [field, source]) => {
                let source = if source.sql_type == SqlType::Date {
                    self.coerce(source.clone(), SqlType::Timestamp)?
                } else {
                    source.clone()
                };
                let exact = self.extract(field, source)?;
                self.coerce(exact, SqlType::Float8)?
            }

            ("concat" | "concat_ws" | "format", [_, ..]) => {
                let mut texts = if name == "concat" { vec![text("")] } else { Vec::new() };
                for argument in arguments {
                    // The separator or the template is a `text`, and so loses any padding.
                    texts.push(match argument.sql_type {
                        SqlType::Char(_) if texts.is_empty() => {
                            self.coerce(argument.clone(), SqlType::Text)?.expr
                        }
                        _ => self.padded(argument.clone())?,
                    });
                }
                Typed::new(
                    call(if name == "format" { "format_texts" } else { "join_texts" }, texts),
                    SqlType::Text,
                )
            }
            ("octet_length", [value @ Typed { sql_type: SqlType::Char(_), .. }]) => {
                Typed::new(call("octet_length_text", [self.padded(value.clone())?]), SqlType::Int4)
            }
            ("pg_typeof", [value]) => {
                // An aggregate within it still makes the query one of groups.
                let (oid, value) =
                    (lit(i64::from(self.refreshed(value.clone()).sql_type.oid())), &value.expr);
                let varies = nodes::contains(value, |part| {
                    matches!(part, Expr::AggregateFunction(_) | Expr::Unnest(_) | Expr::Column(_))
                });
                let tests = Vec::from_iter(varies.then(|| (value.clone().is_null(), oid.clone())));
                Typed::new(case(tests, oid), SqlType::RegType)
            }
            ("num_nulls" | "num_nonnulls", [_, ..]) => {
                let mut counts = Vec::new();
                for argument in arguments {
                    let is_null = self.known(argument.clone())?.expr.is_null();
                    counts.push(call(
                        "cast_bool_int4",
                        [if name == "num_nulls" { is_null } else { !is_null }],
                    ));
                }
                Typed::new(
                    understudy_parser::balanced(counts, &|left, right| {
                        call("add_int4_int4", [left, right])
                    })
                    .unwrap_or(lit(0)),
                    SqlType::Int4,
                )
            }
            (
                "generate_series"
                | "generate_subscripts"
                | "unnest"
                | "regexp_split_to_table"
                | "string_to_table"
                | "regexp_matches",
                _,
            ) => self.set_in_select_list(name, arguments)?,
            _ if super::json::columns_made(name).is_some() => {
                self.set_in_select_list(name, arguments)?
            }
            _ if name.contains("json") => return self.json_form(name, arguments),
            ("grouping", [_, ..]) => self.grouping(arguments)?,
            (_, [array, rest @ ..]) if array.sql_type.element().is_some() => {
                return self.array_function(name, array, rest);
            }
            _ => return Ok(None),
        }))
    }

    fn sleep(&mut self, seconds: &Typed) -> Result<Typed> {
        // The statement waits once, before it runs. PostgreSQL would wait for each row.
        super::query::refuse(&[(
            !self.scope().columns.is_empty(),
            "pg_sleep for each row of a table",
        )])?;
        let seconds = self.coerce(seconds.clone(), SqlType::Float8)?.expr;
        match understudy_functions::evaluate(&seconds).transpose()? {
            Some(ScalarValue::Float64(Some(seconds @ 0.0..))) => {
                self.pause += Duration::from_secs_f64(seconds.min(u32::MAX.into()));
            }
            Some(ScalarValue::Float64(None)) => return Ok(Typed::null(SqlType::Void)),
            None if !nodes::contains(&seconds, |part| matches!(part, Expr::Placeholder(_))) => {
                return Err(SqlError::unsupported("pg_sleep for a time that is not a constant"));
            }
            // The pause is known only to a plan that has the values written in.
            None => self.momentary = true,
            Some(_) => {}
        }
        Ok(Typed::new(text(""), SqlType::Void))
    }

    /// `AT TIME ZONE INTERVAL`, which counts east.
    fn at_offset(&mut self, offset: &Typed, moment: &Typed) -> Result<Typed> {
        let offset = self.call("zone_offset ", std::slice::from_ref(offset))?;
        let in_utc =
            self.call("timezone", &[Typed::new(text("UTC"), SqlType::Text), moment.clone()])?;
        self.call(
            if in_utc.sql_type == SqlType::Timestamp { "add" } else { "subtract" },
            &[in_utc, offset],
        )
    }

    /// The result has the first argument's type, after any promotion that the comparison needed.
    fn null_if(&mut self, value: &Typed, unwanted: &Typed) -> Result<Typed> {
        let value = &self.repeated(value.clone());
        let equal = self.compare(value.clone(), Operator::Eq, unwanted.clone())?;
        let (ours, theirs) =
            (self.refreshed(value.clone()).sql_type, unwanted.sql_type.unconstrained());
        let sql_type = match ours {
            SqlType::Unknown if theirs != SqlType::Unknown => theirs,
            SqlType::Varchar(_) if theirs == SqlType::Char(None) => theirs,
            SqlType::Char(_) if matches!(theirs, SqlType::Text | SqlType::Name) => SqlType::Text,
            SqlType::Unknown | SqlType::Varchar(_) => SqlType::Text,
            _ if ours.is_integer() && theirs == SqlType::Numeric => super::casts::decimal(19, 0),
            _ if ours.is_number() && !ours.is_float() && theirs.is_float() => SqlType::Float8,
            _ => ours,
        };
        Ok(Typed::new(
            case(vec![(equal, lit(sql_type.null()))], self.coerce(value.clone(), sql_type)?.expr),
            sql_type,
        ))
    }

    /// The first value that no later one beats. Nulls are passed over.
    fn extreme(&mut self, values: Vec<Typed>, name: &str) -> Result<Typed> {
        let values = self.each_repeated(values);
        let (values, sql_type) = self.unify(values, name)?;
        let greatest = name == "GREATEST";
        if sql_type.sorts_as_stored() {
            let function = if greatest {
                datafusion::functions::core::greatest()
            } else {
                datafusion::functions::core::least()
            };
            return Ok(Typed::new(function.call(values), sql_type));
        }
        let mut branches = Vec::new();
        for (position, value) in values.iter().enumerate() {
            let mut unbeaten = vec![value.clone().is_not_null()];
            for later in &values[position + 1..] {
                let operator = if greatest { Operator::Gt } else { Operator::Lt };
                unbeaten.push(
                    self.compare(
                        Typed::new(later.clone(), sql_type),
                        operator,
                        Typed::new(value.clone(), sql_type),
                    )?
                    .is_not_true(),
                );
            }
            branches.push((nodes::all(unbeaten), value.clone()));
        }
        Ok(Typed::new(case(branches, lit(sql_type.null())), sql_type))
    }

    fn extract(&mut self, field: &Typed, source: Typed) -> Result<Typed> {
        use SqlType::{Date, Interval, Time, Timestamp, TimestampTz};
        if !matches!(source.sql_type, Date | Time | Timestamp | TimestampTz | Interval) {
            return Err(no_function("extract", &[field.clone(), source]));
        }
        let name = field.text().ok_or_else(|| {
            SqlError::unsupported("a field of a date that is not named by a constant")
        })?;
        let sql_type = Field::parse(name, source.sql_type)?.result_type(source.sql_type);
        Ok(Typed::new(
            call(
                understudy_functions::EXTRACT,
                [
                    text(name.to_ascii_lowercase()),
                    source.expr,
                    self.zone_for(source.sql_type),
                    witness(sql_type),
                ],
            ),
            sql_type,
        ))
    }
}
