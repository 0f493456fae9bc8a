//! Aggregate functions, each written as an expression over a few that DataFusion runs well.
//!
//! An exact average is a sum divided by a count; an exact variance comes from the count, the sum
//! and the sum of squares; an ordered aggregate finishes an array of its group. So each has
//! PostgreSQL's answer and scale with no accumulator of its own, splits into partial and final
//! stages, and serves as a window function too.

use std::sync::Arc;

use datafusion::functions_aggregate::{all_default_aggregate_functions, count, min_max, sum};
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::{AggregateUDF, Expr, SortExpr, lit};
use understudy_functions::{CHECKED_SUM, GATHER, GATHER_FRAME, call, fold};
use understudy_parser::ast::{
    self, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};
use understudy_rewrite::markers::has_subquery;
use understudy_rewrite::nodes::{self, text};
use understudy_rewrite::subplan::is_subplan;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::casts::{Coercion, decimal, digits};
use super::comparison::{key, sort_key};
use super::overloads::no_function;
use super::scales::Padded;
use super::scope::{Clause, ScopeColumn};
use super::select::sort_by;
use super::statistics::statistic;
use super::windows::Window;
use super::{Binder, Typed};

/// DataFusion's sum of decimals adds this many digits, and is used only where they fit.
const SPARE_DIGITS: u8 = 10;

pub fn is_aggregate(name: &str) -> bool {
    const NAMES: &str = "count sum avg min max bool_and bool_or every bit_and bit_or bit_xor \
                         array_agg string_agg stddev \
        stddev_samp stddev_pop variance var_samp var_pop corr covar_pop covar_samp regr_avgx \
        regr_avgy regr_count \
        regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy percentile_cont \
        percentile_disc mode median approx_count_distinct approx_percentile \
        json_agg jsonb_agg json_object_agg jsonb_object_agg";
    NAMES.split(' ').any(|known| known == name)
}

fn built_in(name: &str) -> Arc<AggregateUDF> {
    let is_named = |function: &Arc<AggregateUDF>| {
        function.name() == name || function.aliases().iter().any(|alias| alias == name)
    };
    all_default_aggregate_functions()
        .into_iter()
        .find(is_named)
        .expect("DataFusion has this aggregate")
}

/// With an operand, the optimizer does not turn a boolean `CASE` into `AND` and `OR`.
fn only_if(condition: &Expr, value: Expr) -> Expr {
    let branch = (Box::new(condition.clone()), Box::new(value));
    Expr::Case(Case::new(Some(Box::new(lit(true))), vec![branch], None))
}

/// The clauses of one call, which apply to every aggregate that it is made of.
#[derive(Clone, Default)]
pub struct Gathering {
    distinct: bool,
    filter: Option<Expr>,
    pub(super) order: Vec<SortExpr>,
    window: Option<Window>,
}

impl Gathering {
    pub(super) fn of(&self, function: Arc<AggregateUDF>, arguments: Vec<Expr>) -> Expr {
        let gathers = function == *GATHER;
        let function =
            if gathers && self.window.is_some() { GATHER_FRAME.clone() } else { function };
        let order = if gathers { self.order.clone() } else { Vec::new() };
        match (&self.window, self.filter.clone()) {
            (Some(window), None) => window.over(function.into(), arguments),
            // A window's own filter is lost when DataFusion sends its plan to a worker.
            (Some(window), Some(filter)) => {
                let arguments = arguments.into_iter().map(|argument| only_if(&filter, argument));
                let gathered = window.over(function.clone().into(), arguments.collect());
                match gathers {
                    true => call(
                        "array_where",
                        [gathered, window.over(function.into(), vec![filter.is_true()])],
                    ),
                    false => gathered,
                }
            }
            (None, filter) => {
                let filter = filter.map(Box::new);
                let arguments = arguments.into_iter().map(|it| self.guarded(it)).collect();
                let order =
                    order.iter().map(|key| key.with_expr(self.guarded(key.expr.clone()))).collect();
                Expr::AggregateFunction(AggregateFunction::new_udf(
                    function,
                    arguments,
                    self.distinct,
                    filter,
                    order,
                    None,
                ))
            }
        }
    }

    /// DataFusion computes an aggregate's arguments even for the rows that its filter rejects,
    /// where they may fail or have an effect.
    fn guarded(&self, value: Expr) -> Expr {
        let is_computed = |part: &Expr| {
            !matches!(part, Expr::Column(_) | Expr::Literal(..) | Expr::Placeholder(_))
        };
        // Some aggregates must be able to see that an argument is a constant.
        let varies = value.any_column_refs() || value.contains_outer() || value.is_volatile();
        match &self.filter {
            Some(filter) if varies && nodes::contains(&value, is_computed) => {
                only_if(filter, value)
            }
            _ => value,
        }
    }

    pub(super) fn is_window(&self) -> bool {
        self.window.is_some()
    }

    pub(super) fn without_nulls(&self, value: &Expr) -> Gathering {
        let tests = self.filter.iter().cloned().chain([self.guarded(value.clone()).is_not_null()]);
        Gathering { filter: Some(nodes::all(tests.collect())), ..self.clone() }
    }

    /// `DISTINCT` gives the values in order even unasked, as it does in PostgreSQL.
    fn array(&self, value: &Typed) -> Result<Expr> {
        let order = match self.order.as_slice() {
            order if !self.distinct => order.to_vec(),
            _ if value.sql_type == SqlType::Letter => {
                let ranks = self.array(&Typed::new(sort_key(value)?, SqlType::Text))?;
                return Ok(call("letters_of_ranks_text", [ranks]));
            }
            _ if !value.sql_type.can_be_key() => {
                return Err(SqlError::unsupported(format!(
                    "gathering the distinct values of type {}",
                    value.sql_type
                )));
            }
            [] => vec![value.expr.clone().sort(true, false)],
            [given, later @ ..]
                if given.expr == sort_key(value)?
                    && later.iter().all(|it| it.expr == given.expr) =>
            {
                vec![given.with_expr(value.expr.clone())]
            }
            _ => {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in \
                               argument list";
                return Err(SqlState::INVALID_COLUMN_REFERENCE.error(message));
            }
        };
        let array =
            Gathering { order, ..self.clone() }.of(GATHER.clone(), vec![value.expr.clone()]);
        let has_two_zeros = self.distinct && value.sql_type.is_float();
        Ok(if has_two_zeros { call("array_with_one_zero", [array]) } else { array })
    }

    pub(super) fn count(&self, value: &Typed) -> Result<Typed> {
        let counted = if self.distinct { sort_key(value)? } else { value.expr.clone() };
        Ok(Typed::new(self.of(count::count_udaf(), vec![counted]), SqlType::Int8))
    }
}

impl Binder<'_> {
    pub(super) fn aggregate_or_window(
        &mut self,
        name: &str,
        function: &ast::Function,
    ) -> Result<Typed> {
        let clause = self.scope().clause;
        let misplaced = |state: SqlState, kind| {
            Err(state.error(format!("{kind} functions are not allowed in {}", clause.name())))
        };
        if function.over.is_some() {
            return match clause {
                Clause::Results => self.aggregate_call(name, function, Clause::Having),
                _ => misplaced(SqlState::WINDOWING_ERROR, "window"),
            };
        }
        let is_allowed = matches!(clause, Clause::Results | Clause::Having);
        if is_allowed || self.scopes.len() > 1 {
            let bound = self.aggregate_call(
                name,
                function,
                Clause::Plain("the arguments of an aggregate"),
            )?;
            if let Some(level) = self.outer_level_of(&bound.expr) {
                return self.outer_aggregate(level, name, function);
            } else if is_allowed {
                return Ok(bound);
            }
        }
        misplaced(SqlState::GROUPING_ERROR, "aggregate")
    }

    /// An aggregate belongs to the innermost query whose columns it uses anywhere, even in a
    /// subquery or its `FILTER`. This gives that query's position among the scopes, unless it is
    /// the current one.
    fn outer_level_of(&self, aggregate: &Expr) -> Option<usize> {
        let current = self.scopes.len() - 1;
        if current == 0 || !(aggregate.contains_outer() || has_subquery(aggregate)) {
            return None;
        }
        let is_used = |known: &ScopeColumn| {
            let names_it = |part: &Expr| {
                matches!(part, Expr::Column(
                column) | Expr::OuterReferenceColumn(_, column) if *column == known.column)
            };
            nodes::contains(aggregate, names_it)
                || self.subqueries_use(std::slice::from_ref(aggregate), &known.column)
        };
        self.scopes
            .iter()
            .rposition(|scope| scope.columns.iter().any(is_used))
            .filter(|&level| level < current)
    }

    /// The outer query computes it as one more column, to which this one refers like any other.
    fn outer_aggregate(
        &mut self,
        level: usize,
        name: &str,
        function: &ast::Function,
    ) -> Result<Typed> {
        let inner = self.scopes.split_off(level + 1);
        let bound = self.aggregate_or_window(name, function);
        self.scopes.extend(inner);
        let (Typed { expr, sql_type }, column) = (bound?, self.fresh(name));
        let misplaced = || {
            SqlState::GROUPING_ERROR.error(
                "aggregate functions are not allowed in FROM clause of their own query level",
            )
        };
        self.scopes[level]
            .aggregates_for_subqueries
            .as_mut()
            .ok_or_else(misplaced)?
            .push(nodes::named(expr, &column));
        let field = Arc::new(arrow::datatypes::Field::new("", sql_type.arrow(), true));
        Ok(Typed::new(Expr::OuterReferenceColumn(field, column), sql_type))
    }

    fn aggregate_call(
        &mut self,
        name: &str,
        function: &ast::Function,
        inner_clause: Clause,
    ) -> Result<Typed> {
        let FunctionArguments::List(list) = &function.args else {
            return Err(no_function(name, &[]));
        };
        self.in_clause(inner_clause, |binder| {
            let (arguments, starts_with_record) = binder
                .over_groups_if(!function.within_group.is_empty(), |binder| {
                    binder.aggregate_arguments(name, &list.args)
                })?;
            let gathering = binder.gathering(function, list, &arguments)?;
            if super::windows::is_window_function(name) {
                super::query::refuse(&[(
                    !function.within_group.is_empty(),
                    "a hypothetical-set aggregate",
                )])?;
                let needs_over = || {
                    SqlState::WRONG_OBJECT_TYPE
                        .error(format!("window function {name} requires an OVER clause"))
                };
                if gathering.filter.is_some() {
                    return Err(SqlError::unsupported(format!("{name} with FILTER")));
                }
                let window = gathering.window.ok_or_else(needs_over)?;
                return match super::borrowed::null_treatment(function) {
                    Some(ast::NullTreatment::IgnoreNulls) => {
                        binder.ignoring_nulls(name, arguments, &window)
                    }
                    _ => binder.window_function(name, arguments, &window),
                };
            }
            let padded = match (name, list.args.as_slice()) {
                // A window's argument may be a key of `GROUP BY`, which it must go on matching.
                ("sum" | "avg", [written]) if !gathering.distinct && !gathering.is_window() => {
                    binder.with_padding(super::calls::unnamed(written)?, &arguments[0])?
                }
                _ => None,
            };
            let total = match function.within_group.as_slice() {
                [] if let Some(padded) = padded => {
                    binder.total_of_padded(name, padded, &gathering).map(Some)
                }
                [] if name.starts_with("json") => {
                    binder.json_aggregate(name, &arguments, starts_with_record, &gathering)
                }
                [] if let ("median", [value]) = (name, &arguments[..]) => {
                    let value = binder.known(value.clone())?;
                    binder.median(value, &gathering).map(Some)
                }
                [] => binder.aggregate(name, &arguments, &gathering),
                [order] => binder.ordered_set(name, &arguments, order, &gathering),
                _ => Ok(None),
            }?;
            if let Some(filter) = &gathering.filter {
                // A fraction or a delimiter is computed once, and not for each row.
                let direct = arguments.iter().skip(match name {
                    _ if !function.within_group.is_empty() => 0,
                    "string_agg" | "approx_percentile" => 1,
                    _ => arguments.len(),
                });
                let spared = Vec::from_iter(direct.map(|it| &it.expr).chain([filter]));
                binder.guard_operands(&spared, |value| only_if(filter, value));
            }
            total.ok_or_else(|| no_function(name, &arguments))
        })
    }

    /// Also says whether the first is a row that has become JSON.
    fn aggregate_arguments(
        &mut self,
        name: &str,
        written: &[FunctionArg],
    ) -> Result<(Vec<Typed>, bool)> {
        let arguments = match (name, written) {
            _ if name.starts_with("json") => return self.json_arguments(written),
            ("count", [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) => {
                vec![Typed::new(lit(1i64), SqlType::Int8)]
            }
            ("count", [row]) if let Some(record) = self.record_argument(row)? => {
                let keys = record.fields.iter().map(|(_, field)| {
                    let field = self.known(field.clone())?;
                    // A row may be counted although it cannot be compared.
                    if field.sql_type == SqlType::Json { Ok(field.expr) } else { sort_key(&field) }
                });
                vec![
                    record.guarding(
                        call("row_key", keys.collect::<Result<Vec<_>>>()?),
                        SqlType::Bytea,
                    )?,
                ]
            }
            _ => self.padding_scale(false, |binder| {
                written
                    .iter()
                    .map(|argument| binder.bind(super::calls::unnamed(argument)?))
                    .collect()
            })?,
        };
        Ok((arguments, false))
    }

    fn json_aggregate(
        &mut self,
        name: &str,
        arguments: &[Typed],
        of_records: bool,
        gathering: &Gathering,
    ) -> Result<Option<Typed>> {
        let (texts, brackets, separator) = match (name.ends_with("object_agg"), arguments) {
            (false, [value]) if gathering.distinct => {
                let distinct =
                    self.aggregate("array_agg", std::slice::from_ref(value), gathering)?;
                let Some(array) = distinct.filter(|_| name == "jsonb_agg") else {
                    return refuse_distinct(name, gathering).map(|()| None);
                };
                return self.scalar_call("to_jsonb", vec![array]).map(Some);
            }
            (false, [value]) => {
                let breaks_lines = of_records || value.sql_type.element().is_some();
                (
                    nodes::coalesce(self.as_json(value.clone())?, text("null")),
                    ["[", "]"],
                    if breaks_lines { ", \n " } else { ", " },
                )
            }
            (true, [key, value]) => {
                (call("json_member", self.json_member(key, value)?), ["{ ", " }"], ", ")
            }
            _ => return Ok(None),
        };
        refuse_distinct(name, gathering)?;
        let joined = call(
            "array_joined",
            [gathering.array(&Typed::new(texts, SqlType::Text))?, text(separator)],
        );
        self.json_around(name, brackets, joined).map(Some)
    }

    fn gathering(
        &mut self,
        function: &ast::Function,
        list: &ast::FunctionArgumentList,
        arguments: &[Typed],
    ) -> Result<Gathering> {
        let distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        let order = match list.clauses.as_slice() {
            [] | [FunctionArgumentClause::IgnoreOrRespectNulls(_)] => Vec::new(),
            // A subquery that was bound again would not equal itself.
            [FunctionArgumentClause::OrderBy(order)]
                if distinct
                    && let ([written, ..], [value, ..]) = (&list.args[..], arguments)
                    && (has_subquery(&value.expr) || nodes::contains(&value.expr, is_subplan))
                    && super::calls::unnamed(written).is_ok_and(|it| *it == order[0].expr) =>
            {
                [vec![sort_by(value, &order[0])?], self.sort_keys(&order[1..])?].concat()
            }
            [FunctionArgumentClause::OrderBy(order)] => self.sort_keys(order)?,
            [other, ..] => return Err(SqlError::unsupported(other)),
        };
        if function.over.is_some()
            && (distinct || !order.is_empty() || !function.within_group.is_empty())
        {
            return Err(SqlError::unsupported(
                "DISTINCT or ORDER BY within a window function's arguments",
            ));
        }
        let filter =
            function.filter.as_ref().map(|filter| self.condition(filter, "FILTER")).transpose()?;
        Ok(Gathering {
            distinct,
            filter,
            order,
            window: function.over.as_ref().map(|over| self.window(over)).transpose()?,
        })
    }

    fn aggregate(
        &mut self,
        name: &str,
        arguments: &[Typed],
        gathering: &Gathering,
    ) -> Result<Option<Typed>> {
        let Some(first) = arguments.first() else { return Ok(None) };
        let value = match name {
            "bool_and" | "bool_or" | "every" if first.sql_type == SqlType::Unknown => {
                self.coerce(first.clone(), SqlType::Bool)?
            }
            _ => self.known(first.clone())?,
        };
        let sql_type = value.sql_type;
        let summable = sql_type.is_number() || sql_type == SqlType::Interval;
        Ok(Some(match (name, &arguments[1..]) {
            ("count", []) => gathering.count(&value)?,
            ("approx_count_distinct" | "approx_percentile", others) => {
                return self.approximate(name, value, others, gathering);
            }
            ("sum", []) if summable => self.sum(value, gathering)?,
            ("avg", []) if sql_type.is_float() => {
                let value = self.coerce(value, SqlType::Float8)?;
                let count = gathering.count(&value)?;
                let mut total = self.sum(value.clone(), gathering)?;
                if sql_type == SqlType::Float8 {
                    let least = self.extreme_of(false, value.clone(), gathering)?;
                    let greatest = self.extreme_of(true, value, gathering)?;
                    total = self.call("total_for_average", &[total, least, greatest])?;
                }
                let average = self.call("divide", &[total, count])?;
                self.call("key", &[average])?
            }
            // The times are summed apart, since their total may be too long for an interval.
            ("avg", []) if sql_type == SqlType::Interval => {
                let value = std::slice::from_ref(&value);
                let days = self.call("without_time ", value)?;
                let time = self.call("microseconds ", value)?;
                let (days, time) = (self.sum(days, gathering)?, self.sum(time, gathering)?);
                let time = self.cast(time, SqlType::Int8, Coercion::Explicit)?;
                self.call("mean_interval ", &[days, time, gathering.count(&value[0])?])?
            }
            ("avg", []) if summable => {
                let (count, total) = (gathering.count(&value)?, self.sum(value, gathering)?);
                let total = if total.sql_type == SqlType::Int8 {
                    self.coerce(total, decimal(19, 0))?
                } else {
                    total
                };
                self.call("divide", &[total, count])?
            }
            ("min" | "max", [])
                if !matches!(sql_type, SqlType::Bool | SqlType::Json | SqlType::Jsonb) =>
            {
                self.extreme_of(name == "max", value, gathering)?
            }
            ("bool_and" | "bool_or" | "every", []) if sql_type == SqlType::Bool => {
                let as_number = Typed::new(call("cast_bool_int4", [value.expr]), SqlType::Int4);
                Typed::boolean(
                    self.extreme_of(name == "bool_or", as_number, gathering)?.expr.eq(lit(1)),
                )
            }
            ("bit_and" | "bit_or" | "bit_xor", [])
                if sql_type.is_integer() && gathering.window.is_some() =>
            {
                let bits = gathering.of(
                    fold(&format!("frame_{name}")),
                    vec![self.coerce(value, SqlType::Int8)?.expr],
                );
                self.cast(Typed::new(bits, SqlType::Int8), sql_type, Coercion::Explicit)?
            }
            // With groups, DataFusion's own ignores `DISTINCT`.
            ("bit_xor", []) if sql_type.is_integer() && gathering.distinct => {
                let value = self.coerce(value, SqlType::Int8)?.expr;
                let distinct = gathering.without_nulls(&value);
                let distinct = Gathering { order: Vec::new(), ..distinct };
                let bits = call("array_xor", [distinct.of(GATHER.clone(), vec![value])]);
                self.cast(Typed::new(bits, SqlType::Int8), sql_type, Coercion::Explicit)?
            }
            ("bit_and" | "bit_or" | "bit_xor", []) if sql_type.is_integer() => {
                // A repeated value changes nothing in the other two.
                let gathering = Gathering { distinct: false, ..gathering.clone() };
                Typed::new(gathering.of(built_in(name), vec![value.expr]), sql_type)
            }
            ("array_agg", []) => {
                let mut gathered = gathering.array(&value)?;
                if let SqlType::Char(Some(width)) = sql_type {
                    gathered = call("padded_to_text_int4", [gathered, lit(width as i32)]);
                }
                match sql_type {
                    SqlType::Decimal { .. } => {
                        Typed::new(call("numerics_of_decimals", [gathered]), sql_type.array())
                    }
                    SqlType::Array(_) => {
                        return Err(SqlError::unsupported("an array of several dimensions"));
                    }
                    _ => Typed::new(gathered, sql_type.array()),
                }
            }

            ("string_agg", [delimiter]) if sql_type.is_text() => {
                let delimiter =
                    nodes::coalesce(self.coerce(delimiter.clone(), SqlType::Text)?.expr, text(""));
                if delimiter.any_column_refs() {
                    return Err(SqlError::unsupported("string_agg with a delimiter that varies"));
                }
                let mut present = gathering.clone();
                // In PostgreSQL, a key that repeats the argument is converted to text with it.
                if sql_type == SqlType::Letter {
                    let rank = sort_key(&value)?;
                    let keys = present.order.iter_mut().filter(|key| key.expr == rank);
                    keys.for_each(|key| key.expr = value.expr.clone());
                }
                let value = self.coerce(value, SqlType::Text)?;
                let texts = present.without_nulls(&value.expr).array(&value)?;
                Typed::new(call("array_joined", [texts, delimiter]), SqlType::Text)
            }
            ("stddev" | "stddev_samp" | "stddev_pop" | "variance" | "var_samp" | "var_pop", [])
                if sql_type.is_number() =>
            {
                self.variance(value, !name.ends_with("pop"), name.starts_with("stddev"), gathering)?
            }
            (_, [other])
                if name.starts_with("co") && name != "count" || name.starts_with("regr") =>
            {
                let (Ok(first), Ok(second)) = (
                    self.coerce(value, SqlType::Float8),
                    self.coerce(other.clone(), SqlType::Float8),
                ) else {
                    return Ok(None);
                };
                refuse_distinct(name, gathering)?;
                match name {
                    "regr_count" => gathering.without_nulls(&first.expr).count(&second)?,
                    _ => statistic(
                        name,
                        gathering.of(fold("paired_moments"), vec![first.expr, second.expr]),
                    ),
                }
            }
            _ => return Ok(None),
        }))
    }

    /// The sum or the average.
    fn total_of_padded(
        &mut self,
        name: &str,
        Padded { value, scale }: Padded,
        gathering: &Gathering,
    ) -> Result<Typed> {
        let count = gathering.count(&value)?;
        let parts = [self.sum(value, gathering)?, self.extreme_of(true, scale, gathering)?];
        let total = self.call("round", &parts)?;
        if name == "avg" { self.call("divide", &[total, count]) } else { Ok(total) }
    }

    pub(super) fn sum(&mut self, value: Typed, gathering: &Gathering) -> Result<Typed> {
        // DataFusion's sum wraps around. That of a group is replaced when its plan is run.
        let function = if gathering.is_window() { fold(CHECKED_SUM) } else { sum::sum_udaf() };
        let plain = |value: Typed| gathering.of(function.clone(), vec![value.expr]);
        Ok(match (value.sql_type, digits(value.sql_type)) {
            (SqlType::Int2 | SqlType::Int4, _) => {
                Typed::new(plain(self.coerce(value, SqlType::Int8)?), SqlType::Int8)
            }
            (float @ (SqlType::Float4 | SqlType::Float8), _) => {
                if !gathering.distinct {
                    return Ok(Typed::new(
                        gathering.of(fold("exact_sum"), vec![value.expr]),
                        float,
                    ));
                }
                let value = self.coerce(value, SqlType::Float8)?;
                let size = self.call("abs", std::slice::from_ref(&value))?;
                let parts = [
                    Typed::new(plain(value), SqlType::Float8),
                    self.extreme_of(true, size, gathering)?,
                ];
                let total = self.call("checked_total", &parts)?;
                self.cast(total, float, Coercion::Explicit)?
            }
            (_, Some((whole, scale)))
                if whole + scale + SPARE_DIGITS <= understudy_values::types::MAX_PRECISION =>
            {
                // The optimiser may split the sum in two, which widens it again, so its type is
                // pinned.
                let (total, sql_type) = (
                    plain(self.coerce(value, decimal(whole, scale))?),
                    decimal(whole + SPARE_DIGITS, scale),
                );
                Typed::new(
                    call("decimal_from_decimal", [total, nodes::witness(sql_type)]),
                    sql_type,
                )
            }
            (SqlType::Interval, _) if gathering.distinct => {
                return Err(SqlError::unsupported("a sum of distinct intervals"));
            }
            _ if gathering.distinct => {
                let value = self.coerce(value, SqlType::Numeric)?;
                let total = gathering.of(fold("exact_sum"), vec![key(&value)?]);
                let total = Typed::new(total, SqlType::Numeric);
                // Keys have lost their scale, which a sum takes from its widest finite term.
                let scale = self.call("scale", &[value])?;
                let mut widest = self.extreme_of(true, scale, gathering)?;
                widest.expr = nodes::coalesce(widest.expr, lit(0));
                self.call("round", &[total, widest])?
            }
            (sql_type, shape) => {
                let result = shape.map_or(sql_type, |(_, scale)| {
                    decimal(understudy_values::types::MAX_PRECISION, scale)
                });
                Typed::new(gathering.of(fold("exact_sum"), vec![value.expr]), result)
            }
        })
    }

    fn extreme_of(&mut self, greatest: bool, value: Typed, gathering: &Gathering) -> Result<Typed> {
        let gathering = Gathering { distinct: false, ..gathering.clone() };
        let extreme = |expr| {
            gathering
                .of(if greatest { min_max::max_udaf() } else { min_max::min_udaf() }, vec![expr])
        };
        Ok(match value.sql_type {
            float @ (SqlType::Float4 | SqlType::Float8) => {
                let rank = extreme(self.call("float_rank", &[value])?.expr);
                self.cast(
                    Typed::new(call("float_of_rank_int8", [rank]), SqlType::Float8),
                    float,
                    Coercion::Explicit,
                )?
            }
            SqlType::Interval => {
                let function = fold(if greatest { "greatest_interval" } else { "least_interval" });
                Typed::new(gathering.of(function, vec![value.expr]), SqlType::Interval)
            }
            SqlType::Array(_) => return Err(SqlError::unsupported("the least or greatest array")),
            SqlType::Varchar(_) => Typed::new(extreme(value.expr), SqlType::Text),
            sql_type => Typed::new(extreme(value.expr), sql_type),
        })
    }
}

pub fn refuse_distinct(what: &str, gathering: &Gathering) -> Result<()> {
    if gathering.distinct {
        Err(SqlError::unsupported(format!("DISTINCT in {what}")))
    } else {
        Ok(())
    }
}
