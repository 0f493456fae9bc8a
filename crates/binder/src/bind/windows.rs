//! Window definitions and functions, and the plan nodes that compute them.

use std::sync::Arc;

use datafusion::common::{Column, ScalarValue};
use datafusion::functions_window::{all_default_window_functions, row_number::row_number_udwf};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, cast, lit,
};
use understudy_functions::{Exclusion, excluding};
use understudy_parser::{EXCLUSION_MARK, ast};
use understudy_rewrite::nodes;
use understudy_rewrite::orderings::{calls_giving_order, gives_order};
use understudy_values::interval::Interval;
use understudy_values::{Result, SqlError, SqlState, SqlType, identifier};

use super::casts::Coercion;
use super::comparison::sort_key;
use super::overloads::no_function;
use super::sql_functions::Call;
use super::volatility::{is_volatile, once_per_row};
use super::{Binder, Typed};

/// Each may inherit from the one before, which is followed by recursion.
const MAX_NAMED_WINDOWS: usize = 200;

/// DataFusion plans a window in a time that grows as the cube of these, and cannot be stopped.
const MAX_PARTITION_KEYS: usize = 16;

/// Likewise for the calls from which it derives an order of the rows. More are computed in steps,
/// which are quicker to plan but take more memory, since each holds the answers of those before it.
const MAX_CALLS_GIVING_ORDER: usize = 200;
const CALLS_IN_A_STEP: usize = 32;

pub fn is_window_function(name: &str) -> bool {
    "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value \
     nth_value"
        .split(' ')
        .any(|known| known == name)
}

#[derive(Clone)]
pub struct Window {
    partition: Vec<Expr>,
    order: Vec<SortExpr>,
    frame: WindowFrame,
    exclusion: Option<Exclusion>,
}

impl Window {
    pub fn over(&self, function: WindowFunctionDefinition, arguments: Vec<Expr>) -> Expr {
        if self.is_reversed_range() {
            let [start, end] = [const { WindowFrameBound::CurrentRow }; 2];
            let frame = WindowFrame::new_bounds(WindowFrameUnits::Groups, start, end);
            let of_peers =
                Window { frame, ..self.clone() }.call(function.clone(), arguments.clone());
            let is_null = self.order[0].expr.clone().is_null();
            return nodes::case(
                vec![(is_null, of_peers)],
                self.clone().emptied().call(function, arguments),
            );
        }
        let Some(ends_at_peers) = self.ends_at_peers() else {
            return self.call(function, arguments);
        };
        let (start, end) = (self.frame.start_bound.clone(), WindowFrameBound::CurrentRow);
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Range, start, end);
        let to_peers = Window { frame, ..self.clone() }.call(function.clone(), arguments.clone());
        nodes::case(vec![(ends_at_peers, to_peers)], self.call(function, arguments))
    }

    /// DataFusion refuses a frame that ends before it starts, so it gets another empty one.
    fn emptied(self) -> Window {
        let [start, end] = [const { WindowFrameBound::CurrentRow }; 2];
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
        Window { frame, exclusion: Some(Exclusion::CurrentRow), ..self }
    }

    /// Whether it is a `RANGE` that ends before it starts, for every key but null.
    fn is_reversed_range(&self) -> bool {
        use ScalarValue::{Decimal128, IntervalMonthDayNano};
        use WindowFrameBound::{Following, Preceding};
        let ((Preceding(far), Preceding(near)) | (Following(near), Following(far))) =
            (&self.frame.start_bound, &self.frame.end_bound)
        else {
            return false;
        };
        match (near, far) {
            (Decimal128(Some(near), ..), Decimal128(Some(far), ..)) => near > far,
            (IntervalMonthDayNano(Some(near)), IntervalMonthDayNano(Some(far))) => {
                near > far && near.days >= far.days && near.nanoseconds >= far.nanoseconds
            }
            _ => false,
        }
    }

    /// Whether it is a `RANGE` with months that can end before it starts, although its months do
    /// not. DataFusion compares only those, and would give such a frame a negative length.
    fn may_be_reversed_by_days(&self) -> bool {
        use ScalarValue::IntervalMonthDayNano as Span;
        let place = |bound: &WindowFrameBound| {
            let (sign, span) = match *bound {
                WindowFrameBound::Preceding(Span(span)) => (-1, span?.into()),
                WindowFrameBound::Following(Span(span)) => (1, span?.into()),
                WindowFrameBound::CurrentRow => (0, Interval::ZERO),
                _ => return None,
            };
            let rest = Interval { months: 0, ..span }.total_microseconds();
            Some((sign * i128::from(span.months), sign * rest))
        };
        let (Some(start), Some(end)) =
            (place(&self.frame.start_bound), place(&self.frame.end_bound))
        else {
            return false;
        };
        let months = end.0 - start.0;
        const FEWEST_DAYS_IN_MONTHS: [i128; 12] =
            [0, 28, 59, 89, 120, 150, 181, 212, 242, 273, 303, 334];
        let fewest_days = months / 12 * 365 + FEWEST_DAYS_IN_MONTHS[months.rem_euclid(12) as usize];
        let day = Interval { days: 1, ..Interval::ZERO }.total_microseconds();
        (start.0, end.0) != (0, 0) && months >= 0 && fewest_days * day + end.1 < start.1
    }

    /// For a `RANGE` that ends before its row: the test for a key that the offset does not move, as
    /// a null is not. Its frame ends with its last peer, but DataFusion would not wait for the
    /// peers in later batches.
    fn ends_at_peers(&self) -> Option<Expr> {
        let (WindowFrameUnits::Range, WindowFrameBound::Preceding(offset), [key]) =
            (self.frame.units, &self.frame.end_bound, &self.order[..])
        else {
            return None;
        };
        let (measure, offset) = (key.expr.clone(), lit(offset.clone()));
        if !matches!(offset, Expr::Literal(ScalarValue::Float64(_), _)) {
            return Some(measure.is_null());
        }
        let end = if key.asc { measure.clone() - offset } else { measure.clone() + offset };
        Some(end.eq(measure).is_not_false())
    }

    fn call(&self, function: WindowFunctionDefinition, arguments: Vec<Expr>) -> Expr {
        let mut call = match self.exclusion.and_then(|it| Some((it, excluding(function.name())?))) {
            Some((exclusion, function)) => {
                WindowFunction::new(function, [vec![lit(exclusion as u8)], arguments].concat())
            }
            None => WindowFunction::new(function, arguments),
        };
        call.params.partition_by = self.partition.clone();
        call.params.order_by = self.order.clone();
        call.params.window_frame = self.frame.clone();
        call.into()
    }
}

/// Where a key and its offset overflow, DataFusion ends the frame at the edge of the partition,
/// beyond the nulls. So integers are measured in a type that holds the sum of any two.
const WIDE_INTEGER: SqlType = SqlType::Decimal { precision: 20, scale: 0 };

/// Added to a decimal of 38 digits, it may not fit in 128 bits.
const MIN_OVERFLOWING_OFFSET: i128 = 7 * 10_i128.pow(37);

/// For the same reason, so many years of months and as many of days take no measure of a time out
/// of the calendar's range, nor a finite one as far as an infinity's.
const MAX_OFFSET_YEARS: u32 = 25_000;

/// The type of the offsets of `RANGE` over a key of this type.
fn offset_type(key_type: SqlType) -> Result<SqlType> {
    use SqlType::{Date, Interval, Time, Timestamp, TimestampTz};
    match key_type {
        SqlType::Int2 | SqlType::Int4 | SqlType::Int8 => Ok(SqlType::Int8),
        SqlType::Float4 | SqlType::Float8 => Ok(SqlType::Float8),
        SqlType::Decimal { .. } => Ok(key_type),
        Date | Time | Timestamp | TimestampTz | Interval => Ok(Interval),
        other => Err(SqlError::unsupported(format!("RANGE with an offset over type {other}"))),
    }
}

fn misuse(message: impl Into<String>) -> SqlError {
    SqlState::WINDOWING_ERROR.error(message)
}

impl Binder<'_> {
    /// The specification, with whatever it inherits from a named window among the first `visible`.
    fn complete_window(
        &mut self,
        mut spec: ast::WindowSpec,
        visible: usize,
    ) -> Result<(ast::WindowSpec, Option<Exclusion>)> {
        let (exclusion, inherited) = split_name(spec.window_name.take());
        let Some(name) = inherited else { return Ok((spec, exclusion)) };
        nodes::check_width(self.scope().windows.len(), MAX_NAMED_WINDOWS, "named windows")?;
        let position = self
            .scope()
            .windows
            .iter()
            .take(visible)
            .position(|definition| identifier(&definition.0) == name);
        let position = position.ok_or_else(|| {
            SqlState::UNDEFINED_OBJECT.error(format!("window \"{name}\" does not exist"))
        })?;
        let (base, base_exclusion) = match self.scope().windows[position].1.clone() {
            ast::NamedWindowExpr::WindowSpec(base) => self.complete_window(base, position)?,
            ast::NamedWindowExpr::NamedWindow(other) => {
                self.complete_window(reference_to(other), position)?
            }
        };
        let changes = !spec.order_by.is_empty() || spec.window_frame.is_some();
        if !spec.partition_by.is_empty()
            || (!spec.order_by.is_empty() && !base.order_by.is_empty())
            || (changes && base.window_frame.is_some())
        {
            return Err(misuse(format!("cannot override a clause of window \"{name}\"")));
        }
        let spec = ast::WindowSpec {
            order_by: [base.order_by, spec.order_by].concat(),
            window_frame: spec.window_frame.or(base.window_frame),
            ..base
        };
        Ok((spec, exclusion.or(base_exclusion)))
    }

    pub(super) fn window(&mut self, over: &ast::WindowType) -> Result<Window> {
        let mut window = self.apart_from_form(|binder| binder.bind_window(over))?;
        // A key is computed once to sort by, and would be again to find its peers.
        let keys =
            window.partition.iter_mut().chain(window.order.iter_mut().map(|key| &mut key.expr));
        for key in keys.filter(|key| is_volatile(key)) {
            *key = once_per_row("window", std::mem::take(key));
        }
        Ok(window)
    }

    fn bind_window(&mut self, over: &ast::WindowType) -> Result<Window> {
        let spec = match over {
            ast::WindowType::WindowSpec(spec) => spec.clone(),
            ast::WindowType::NamedWindow(name) => reference_to(name.clone()),
        };
        let (spec, exclusion) = self.complete_window(spec, usize::MAX)?;
        nodes::check_width(
            spec.partition_by.len() + spec.order_by.len(),
            nodes::MAX_SORT_KEYS,
            "sort keys",
        )?;
        let partition = spec
            .partition_by
            .iter()
            .map(|expr| sort_key(&self.bind_known(expr)?))
            .collect::<Result<_>>()?;
        let mut order = self.sort_keys(&spec.order_by)?;
        let written = spec.window_frame.unwrap_or_default();
        let (start, end) =
            (written.start_bound, written.end_bound.unwrap_or(ast::WindowFrameBound::CurrentRow));
        let place = |bound: &ast::WindowFrameBound| match bound {
            ast::WindowFrameBound::Preceding(offset) => i32::from(offset.is_some()),
            ast::WindowFrameBound::CurrentRow => 2,
            ast::WindowFrameBound::Following(offset) => 4 - i32::from(offset.is_some()),
        };
        let places = (place(&start), place(&end));
        if places.0 == 4 || places.1 == 0 || places.0 > places.1 {
            return Err(misuse("a frame cannot end before it starts"));
        }
        let excludes_row = places.1 < 2 || places.0 > 2;
        let has_offset = places.0 % 2 == 1 || places.1 % 2 == 1;
        let (units, key_type) = match (written.units, spec.order_by.as_slice()) {
            (ast::WindowFrameUnits::Rows, _) => (WindowFrameUnits::Rows, None),
            (ast::WindowFrameUnits::Groups, []) => {
                return Err(misuse("GROUPS mode requires an ORDER BY clause"));
            }
            (ast::WindowFrameUnits::Range, [key]) if has_offset => {
                let (measure, key_type) = self.range_measure(&key.expr, excludes_row)?;
                order[0].expr = measure;
                (WindowFrameUnits::Range, Some(key_type))
            }
            (ast::WindowFrameUnits::Range, _) if has_offset => {
                return Err(misuse(
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column",
                ));
            }
            // With no order, every row is a peer of every other.
            (_, []) => {
                return Ok(Window { partition, order, frame: WindowFrame::new(None), exclusion });
            }
            // Without an offset a range is a number of peer groups, which needs no arithmetic on
            // the key.
            _ if places == (0, 4) => {
                return Ok(Window { partition, order, frame: WindowFrame::new(None), exclusion });
            }
            _ => (WindowFrameUnits::Groups, None),
        };
        let frame = WindowFrame::new_bounds(
            units,
            self.frame_bound(&start, key_type)?,
            self.frame_bound(&end, key_type)?,
        );
        let is_empty = match (&frame.start_bound, &frame.end_bound) {
            (WindowFrameBound::Preceding(far), WindowFrameBound::Preceding(near))
            | (WindowFrameBound::Following(near), WindowFrameBound::Following(far)) => {
                key_type.is_none() && places.0 == places.1 && near > far
            }
            _ => false,
        };
        let window = Window { partition, order, frame, exclusion };
        if window.may_be_reversed_by_days() && !window.is_reversed_range() {
            let what = "a RANGE frame of months that can end before it starts";
            return Err(SqlError::unsupported(what).with_hint("Give both offsets in one unit."));
        }
        Ok(if is_empty { window.emptied() } else { window })
    }

    /// The sort key in a type that DataFusion can add an offset to, and the key's own type.
    /// `excludes_row` is for a frame that lies wholly before or after its row.
    fn range_measure(&mut self, key: &ast::Expr, excludes_row: bool) -> Result<(Expr, SqlType)> {
        let key = self.bind_known(key)?;
        let key_type = key.sql_type;
        let measure = match key_type {
            _ if key_type.is_integer() => {
                return Ok((self.coerce(key, WIDE_INTEGER)?.expr, key_type));
            }
            SqlType::TimestampTz if !self.context.time_zone.is_fixed() => {
                self.call("timezone", &[Typed::new(nodes::text("UTC"), SqlType::Text), key])?
            }
            SqlType::Date | SqlType::Timestamp | SqlType::TimestampTz => {
                self.cast(key, SqlType::Timestamp, Coercion::Explicit)?
            }
            SqlType::Time | SqlType::Interval => self.call("length_as_timestamp ", &[key])?,
            _ => return Ok((sort_key(&self.coerce(key, offset_type(key_type)?)?)?, key_type)),
        };
        let name = if excludes_row { "finite_frame_measure " } else { "frame_measure " };
        Ok((self.call(name, &[measure])?.expr, key_type))
    }

    /// An offset of `RANGE`, as it is to be added to the measure of a key of this type.
    fn range_span(&self, span: Interval, key_type: SqlType) -> Result<Interval> {
        match key_type {
            SqlType::Interval => span.in_days(),
            SqlType::Time => Ok(Interval { microseconds: span.microseconds, ..Interval::ZERO }),
            SqlType::TimestampTz
                if !self.context.time_zone.is_fixed() && (span.months, span.days) != (0, 0) =>
            {
                Err(SqlError::unsupported(
                    "RANGE with an offset of days or months in a time zone whose offset changes",
                )
                .with_hint(
                    "Order by the value AT TIME ZONE that zone, or give the offset in hours.",
                ))
            }
            _ if span.months.unsigned_abs() > 12 * MAX_OFFSET_YEARS
                || span.days.unsigned_abs() > 365 * MAX_OFFSET_YEARS =>
            {
                Err(SqlError::unsupported("RANGE with an offset of more than 25,000 years"))
            }
            // It may point to either side of its row. A negative total has an error of its own.
            _ if span.months < 0 && span.total_microseconds() >= 0 && !self.is_outlining() => {
                Err(SqlError::unsupported("RANGE with an offset that has negative months"))
            }
            _ => Ok(span),
        }
    }

    /// `key_type` is given for `RANGE`.
    fn frame_bound(
        &mut self,
        bound: &ast::WindowFrameBound,
        key_type: Option<SqlType>,
    ) -> Result<WindowFrameBound> {
        let range_type = key_type.map(offset_type).transpose()?;
        let mut offset = |written: &Option<Box<ast::Expr>>| -> Result<ScalarValue> {
            let Some(written) = written else { return Ok(ScalarValue::UInt64(None)) };
            let (given, sql_type) = (self.bind(written)?, range_type.unwrap_or(SqlType::Int8));
            let scale = |sql_type| super::casts::digits(sql_type).map(|(_, scale)| scale);
            let is_rounded = range_type.is_some()
                && scale(sql_type).is_some()
                && scale(given.sql_type) > scale(sql_type);
            let value = self.cast(given, sql_type, Coercion::Assignment)?;
            // A function's body is checked with nulls in the place of its parameters.
            let may_be_parameter = self.calls.last().is_some_and(Call::has_null_argument);
            if value.is_null() && !may_be_parameter {
                return Err(SqlState::NULL_VALUE_NOT_ALLOWED.error("frame offset must not be null"));
            }
            let value = value.expr.as_literal().filter(|it| !is_rounded && !it.is_null()).cloned();
            let mut value = value.ok_or_else(|| {
                SqlError::unsupported("a frame offset that is not a constant of the key's type")
            })?;
            let is_negative = match value {
                ScalarValue::IntervalMonthDayNano(Some(ref mut span)) => {
                    *span = self.range_span((*span).into(), key_type.unwrap_or(sql_type))?.into();
                    Interval::from(*span).total_microseconds() < 0
                }
                ScalarValue::Float64(Some(f64::INFINITY)) => {
                    return Err(SqlError::unsupported("an infinite frame offset"));
                }
                ScalarValue::Decimal128(Some(MIN_OVERFLOWING_OFFSET..), ..) => {
                    return Err(SqlError::unsupported("a frame offset of 38 digits"));
                }
                ScalarValue::Float64(Some(offset)) => offset < 0.0 || offset.is_nan(),
                _ => value < ScalarValue::new_default(&sql_type.arrow())?,
            };
            if is_negative {
                return Err(SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE
                    .error("frame offset must not be negative"));
            }
            Ok(if key_type.is_some_and(SqlType::is_integer) {
                value.cast_to(&WIDE_INTEGER.arrow())?
            } else if range_type.is_some() {
                value
            } else {
                value.cast_to(&arrow::datatypes::DataType::UInt64)?
            })
        };
        Ok(match bound {
            ast::WindowFrameBound::CurrentRow => WindowFrameBound::CurrentRow,
            ast::WindowFrameBound::Preceding(written) => {
                WindowFrameBound::Preceding(offset(written)?)
            }
            ast::WindowFrameBound::Following(written) => {
                WindowFrameBound::Following(offset(written)?)
            }
        })
    }

    pub(super) fn window_function(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        window: &Window,
    ) -> Result<Typed> {
        let function = all_default_window_functions()
            .into_iter()
            .find(|function| function.name() == name)
            .expect("DataFusion has it");
        let over = |arguments| window.over(function.clone().into(), arguments);
        let whole = |expr, sql_type: SqlType| Typed::new(cast(expr, sql_type.arrow()), sql_type);
        Ok(match (name, arguments.as_slice()) {
            ("row_number" | "rank" | "dense_rank", []) => whole(over(Vec::new()), SqlType::Int8),
            ("percent_rank" | "cume_dist", []) => Typed::new(over(Vec::new()), SqlType::Float8),
            ("ntile", [buckets]) => {
                whole(over(vec![self.constant_count(name, buckets)?]), SqlType::Int4)
            }
            ("first_value" | "last_value" | "lag" | "lead", [value]) => {
                let value = self.known(value.clone())?;
                Typed::new(over(vec![value.expr]), value.sql_type)
            }
            ("nth_value" | "lag" | "lead", [value, count]) => {
                let value = self.known(value.clone())?;
                Typed::new(
                    over(vec![value.expr, self.constant_count(name, count)?]),
                    value.sql_type,
                )
            }
            ("lag" | "lead", [value, count, default]) => {
                // DataFusion takes only a constant default, so whether the row exists is asked
                // separately.
                let (count, (values, sql_type)) = (
                    self.constant_count(name, count)?,
                    self.unify(vec![value.clone(), default.clone()], name)?,
                );
                let [value, default] = <[Expr; 2]>::try_from(values).expect("two were given");
                let exists = over(vec![value.clone().is_null(), count.clone()]).is_not_null();
                Typed::new(nodes::case(vec![(exists, over(vec![value, count]))], default), sql_type)
            }
            _ => return Err(no_function(name, &arguments)),
        })
    }

    pub(super) fn constant_count(&mut self, name: &str, count: &Typed) -> Result<Expr> {
        let count = self.coerce(count.clone(), SqlType::Int4)?;
        match count.expr {
            Expr::Literal(ScalarValue::Int32(Some(..=0)), _)
                if matches!(name, "ntile" | "nth_value") =>
            {
                Err(SqlState::new(if name == "ntile" { "22014" } else { "22016" })
                    .error(format!("argument of {name} must be greater than zero")))
            }
            Expr::Literal(ScalarValue::Int32(Some(count)), _) => Ok(lit(i64::from(count))),
            Expr::Placeholder(_) => Ok(self.coerce(count, SqlType::Int8)?.expr),
            _ => Err(SqlError::unsupported(format!("{name} with a count that is not a constant"))),
        }
    }

    /// Computes the window functions in `exprs`, with a node for each distinct partitioning and
    /// order.
    pub(super) fn compute_windows(
        &mut self,
        mut plan: LogicalPlan,
        exprs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        let mut calls =
            nodes::find_all(exprs.iter(), |part| matches!(part, Expr::WindowFunction(_)));
        let arrangement = |call: &Expr| match call {
            Expr::WindowFunction(call) => {
                Some((call.params.partition_by.clone(), call.params.order_by.clone()))
            }
            _ => None,
        };
        let giving = calls.iter().filter(|call| gives_order(call, plan.schema())).count();
        let has_many = giving > 0 && giving + calls_giving_order(&plan) > MAX_CALLS_GIVING_ORDER;
        let mut computed = Vec::new();
        while let Some(first) = calls.first().map(arrangement) {
            let alike = Vec::from_iter(calls.extract_if(.., |call| arrangement(call) == first));
            let are_many = has_many && alike.iter().any(|call| gives_order(call, plan.schema()));
            // DataFusion cannot always tell that rows which are sorted by an expression are
            // partitioned by it. And several nodes share one sort, and so one order among peers,
            // only if its keys are columns.
            let ((mut partition, mut order), mut keys) = (first.unwrap_or_default(), Vec::new());
            let sort_keys = order.iter_mut().map(|key| &mut key.expr).filter(|_| are_many);
            for key in partition.iter_mut().chain(sort_keys).filter(|it| it.try_as_col().is_none())
            {
                let column = self.fresh("partition");
                keys.push(nodes::named(
                    std::mem::replace(key, Expr::Column(column.clone())),
                    &column,
                ));
            }
            let mut named = Vec::new();
            for call in alike {
                let (column, mut by_columns) = (self.fresh("window"), call.clone());
                if let Expr::WindowFunction(by_columns) = &mut by_columns {
                    by_columns.params.partition_by.clone_from(&partition);
                    by_columns.params.order_by.clone_from(&order);
                }
                named.push(nodes::named(by_columns, &column));
                computed.push((call, Expr::Column(column)));
            }
            plan = nodes::extend(plan, keys)?;
            plan = if are_many { in_steps(plan, named)? } else { window_node(plan, named)? };
        }
        if !computed.is_empty() {
            nodes::rewrite_each(exprs, |expr| nodes::substitute(expr, &computed))?;
        }
        Ok(plan)
    }

    /// Adds each row's position within its partition, as an unsigned integer from one.
    pub(super) fn numbered(
        &mut self,
        plan: LogicalPlan,
        partition: Vec<Expr>,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Column)> {
        self.numbered_as("position", plan, partition, order)
    }

    /// The same, in a column whose name begins with `name`.
    pub(super) fn numbered_as(
        &mut self,
        name: &str,
        plan: LogicalPlan,
        partition: Vec<Expr>,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Column)> {
        let (window, column) = (
            Window { partition, order, frame: WindowFrame::new(None), exclusion: None },
            self.fresh(name),
        );
        let call = window.over(row_number_udwf().into(), Vec::new());
        Ok((window_node(plan, vec![nodes::named(call, &column)])?, column))
    }

    /// Adds each row's rank among all, as [`numbered`](Self::numbered) does its position.
    pub(super) fn ranked(
        &mut self,
        plan: LogicalPlan,
        order: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Column)> {
        let frame = WindowFrame::new(None);
        let (window, column) =
            (Window { partition: Vec::new(), order, frame, exclusion: None }, self.fresh("rank"));
        let call = window.over(datafusion::functions_window::rank::rank_udwf().into(), Vec::new());
        Ok((window_node(plan, vec![nodes::named(call, &column)])?, column))
    }
}

/// Computes the calls a few at a time. The answers of each step pass through a function, about
/// whose order DataFusion knows nothing, so the orders that it has derived do not add up.
fn in_steps(mut plan: LogicalPlan, calls: Vec<Expr>) -> Result<LogicalPlan> {
    let (giving, others): (Vec<_>, Vec<_>) =
        calls.into_iter().partition(|call| gives_order(call, plan.schema()));
    for step in giving.chunks(CALLS_IN_A_STEP) {
        plan = window_node(plan, step.to_vec())?;
        let mut columns = nodes::columns_of(&plan);
        for answer in columns.iter_mut().rev().take(step.len()) {
            let name = answer.qualified_name().1;
            *answer = understudy_functions::call("unchanged", [answer.clone()]).alias(name);
        }
        plan = nodes::project(plan, columns)?;
    }
    if others.is_empty() { Ok(plan) } else { window_node(plan, others) }
}

/// The calls must all have one partitioning. If that has many keys, the later ones become a single
/// new column of the input.
pub fn window_node(mut input: LogicalPlan, mut calls: Vec<Expr>) -> Result<LogicalPlan> {
    let mut joined = None;
    for call in &mut calls {
        if let Expr::Alias(alias) = call
            && let Expr::WindowFunction(call) = &mut *alias.expr
            && call.params.partition_by.len() > MAX_PARTITION_KEYS
        {
            let later = call.params.partition_by.split_off(MAX_PARTITION_KEYS - 1);
            // A window that is decorrelated is made again, over more columns and with more keys.
            let name = format!("keys {} of {}", input.schema().fields().len(), alias.name);
            let (column, _) = joined.get_or_insert((Column::new_unqualified(name), later));
            call.params.partition_by.push(Expr::Column(column.clone()));
        }
    }
    if let Some((column, keys)) = joined {
        let key = understudy_functions::call("row_key", keys);
        input = nodes::extend(input, vec![nodes::named(key, &column)])?;
    }
    Ok(LogicalPlan::Window(datafusion::logical_expr::Window::try_new(calls, Arc::new(input))?))
}

/// The frame's `EXCLUDE` clause, which the parser has put in this name, and the name itself.
fn split_name(name: Option<ast::Ident>) -> (Option<Exclusion>, Option<String>) {
    let marked = name.as_ref().and_then(|name| name.value.strip_prefix(EXCLUSION_MARK));
    let Some((clause, inherited)) = marked.and_then(|rest| rest.split_once(EXCLUSION_MARK)) else {
        return (None, name.as_ref().map(identifier));
    };
    let exclusion = match clause {
        "current row" => Some(Exclusion::CurrentRow),
        "group" => Some(Exclusion::Group),
        "ties" => Some(Exclusion::Ties),
        _ => None,
    };
    (exclusion, Some(inherited.to_owned()).filter(|name| !name.is_empty()))
}

fn reference_to(name: ast::Ident) -> ast::WindowSpec {
    ast::WindowSpec {
        window_name: Some(name),
        partition_by: Vec::new(),
        order_by: Vec::new(),
        window_frame: None,
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Decimal128Array, Int64Array};
    use arrow::datatypes::{Field, Schema};
    use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
    use datafusion::physical_expr::aggregate::AggregateExprBuilder;
    use datafusion::physical_expr::expressions::col;

    use super::*;
    use crate::NoTables;
    use understudy_parser::parse_query;
    use understudy_values::Context;

    fn only_call(sql: &str) -> WindowFunction {
        let mut binder = Binder::new(&NoTables, Context::default(), &[]);
        let (plan, mut calls) = (binder.query(&parse_query(sql).unwrap()).unwrap().plan, vec![]);
        let collect = |node: &LogicalPlan| {
            if let LogicalPlan::Window(window) = node {
                calls.extend(window.window_expr.iter().cloned().map(Expr::unalias));
            }
            Ok(TreeNodeRecursion::Continue)
        };
        plan.apply(collect).unwrap();
        let [Expr::WindowFunction(call)] = &calls[..] else { panic!("{calls:?}") };
        *call.clone()
    }

    /// Each of the two values stands for the total of billions of rows.
    #[test]
    fn a_sum_over_a_frame_fails_and_does_not_wrap_around() {
        let integers: ArrayRef = Arc::new(Int64Array::from_value(i64::MAX, 2));
        let decimals = Decimal128Array::from_value(10_i128.pow(38) - 1, 2);
        let decimals: ArrayRef = Arc::new(decimals.with_precision_and_scale(28, 0).unwrap());
        for (sql_type, values) in [("int", integers), ("bigint", decimals)] {
            let call = only_call(&format!("SELECT sum(1::{sql_type}) OVER ()"));
            let WindowFunctionDefinition::AggregateUDF(function) = call.fun else { panic!() };
            let schema = Schema::new(vec![Field::new("n", values.data_type().clone(), true)]);
            let sum = AggregateExprBuilder::new(function, vec![col("n", &schema).unwrap()]);
            let sum = sum.schema(Arc::new(schema)).alias("sum").build().unwrap();
            for total in [sum.create_accumulator(), sum.create_sliding_accumulator()] {
                let mut total = total.unwrap();
                let added = total.update_batch(std::slice::from_ref(&values));
                assert!(added.and_then(|()| total.evaluate()).is_err(), "{sql_type}");
            }
        }
    }

    #[test]
    fn a_window_is_planned_with_few_partition_keys() {
        let keys = Vec::from_iter((0..400).map(|n| format!("g + {n}"))).join(", ");
        for list in
            [format!("DISTINCT ON ({keys}) g"), format!("rank() OVER (PARTITION BY {keys})")]
        {
            let call = only_call(&format!("SELECT {list} FROM (VALUES (1), (2)) v (g)"));
            assert!(call.params.partition_by.len() <= 16);
        }
    }
}
