//! Comparisons of values, rows and lists.
//!
//! A column compared with a constant is left bare wherever that is exact, with the constant brought
//! to the column's type, so that the test can choose slices and skip segments. `amount < 1.005`
//! becomes `amount < 1.01`, and a date compared with noon is compared with the day before or after.

use arrow::array::Array;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::functions::core::{greatest, least};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, lit};
use understudy_functions::{self as functions, call};
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text, witness};
use understudy_rewrite::zeros::both_zeros;
use understudy_values::types::MAX_PRECISION;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::casts::{Coercion, can_cast, decimal, digits};
use super::expression::{Matching, negated_if, unparenthesized};
use super::long_lists::any_of;
use super::overloads::no_operator;
use super::volatility::for_each_copy;
use super::written_keys::{labelled, split_label};
use super::{Binder, Typed};

/// An ordering of rows nests once for each field.
const MAX_ROW_WIDTH: usize = 64;

pub fn operator(symbol: &str) -> Option<Operator> {
    Some(match symbol {
        "=" => Operator::Eq,
        "<>" | "!=" => Operator::NotEq,
        "<" => Operator::Lt,
        "<=" => Operator::LtEq,
        ">" => Operator::Gt,
        ">=" => Operator::GtEq,
        _ => return None,
    })
}

/// What to compare, hash or sort in place of the value, so that equal values are identical.
pub fn key(value: &Typed) -> Result<Expr> {
    Ok(match value.sql_type {
        SqlType::Json => {
            return Err(SqlState::UNDEFINED_FUNCTION
                .error("could not identify an equality operator for type json"));
        }
        SqlType::Numeric | SqlType::Interval | SqlType::Jsonb => {
            call(&format!("key_{}", value.sql_type.name()), [value.expr.clone()])
        }
        SqlType::Char(None) => call("rtrim_text", [value.expr.clone()]),
        array if let Some(element) = array.element().filter(|it| !it.can_be_key()) => {
            let (function, keys) = match element {
                SqlType::Numeric => ("key_numeric", array),
                SqlType::Interval => ("key_interval", array),
                SqlType::Jsonb => ("key_jsonb", SqlType::Bytea.array()),
                SqlType::Char(None) => ("rtrim_text", array),
                _ => {
                    let message =
                        format!("could not identify an equality operator for type {array}");
                    return Err(SqlState::UNDEFINED_FUNCTION.error(message));
                }
            };
            nodes::of_each_element(function, value.expr.clone(), keys)
        }
        array if array.element().is_some_and(SqlType::is_float) => {
            call("array_key", [value.expr.clone()])
        }
        _ => value.expr.clone(),
    })
}

/// As [`key`], for sorting. Arrow would put a float's two zeros apart, and an array's null elements
/// wherever null arrays go, when they are greater than any other. A `"char"` beyond ASCII is held
/// as a text that begins with a backslash.
pub fn sort_key(value: &Typed) -> Result<Expr> {
    Ok(match value.sql_type {
        float if float.is_float() => call(&format!("key_{}", float.name()), [value.expr.clone()]),
        SqlType::Letter => call("letter_rank_text", [value.expr.clone()]),
        array if array.element() == Some(SqlType::Letter) => {
            call("array_order", [call("letter_ranks_text", [value.expr.clone()])])
        }
        SqlType::Array(_) => call("array_order", [key(value)?]),
        _ => key(value)?,
    })
}

/// The name of a kind of [`ast::Expr::Named`], a form that PostgreSQL's grammar never makes.
pub const SPELLED_ALIKE: &str = "spelled alike";

/// For a caller that builds a query: a value in place of `expr`, whose text is the same just where
/// the values of `expr` are equal.
pub fn spelled_alike(expr: ast::Expr) -> ast::Expr {
    ast::Expr::Named { expr: Box::new(expr), name: SPELLED_ALIKE.into() }
}

/// What [`spelled_alike`] means.
pub fn with_one_spelling(value: Typed) -> Result<Typed> {
    if value.sql_type.can_be_key() && !value.sql_type.is_float() {
        return Ok(value);
    }
    // It encodes any value as bytes, and not only an array.
    Ok(Typed::new(call("array_order", [sort_key(&value)?]), SqlType::Bytea))
}

/// The same for every row: a literal, or a parameter that will become one.
pub fn is_constant(value: &Typed) -> bool {
    !nodes::contains(&value.expr, |part| {
        matches!(
            part,
            Expr::Column(_)
                | Expr::OuterReferenceColumn(..)
                | Expr::AggregateFunction(_)
                | Expr::WindowFunction(_)
        )
    }) && !understudy_rewrite::markers::has_subquery(&value.expr)
}

/// Which value of the left side's type stands in for a right side that falls between two of them.
fn neighbour(operator: Operator) -> &'static str {
    match operator {
        Operator::Gt | Operator::LtEq => "below",
        Operator::Lt | Operator::GtEq => "above",
        _ => "equal",
    }
}

impl Binder<'_> {
    /// The fields of a row constructor, or the one value of any other expression.
    pub(super) fn fields(&mut self, expr: &ast::Expr) -> Result<Vec<Typed>> {
        match unparenthesized(expr) {
            ast::Expr::Tuple(fields) => self.bind_all(fields),
            ast::Expr::Function(row) if understudy_parser::name_parts(&row.name) == ["row"] => {
                self.bind_all(super::calls::plain_arguments(row)?)
            }
            single => Ok(vec![self.bind(single)?]),
        }
    }

    pub(super) fn comparison(
        &mut self,
        left: &ast::Expr,
        operator: Operator,
        right: &ast::Expr,
    ) -> Result<Typed> {
        let lefts = self.fields(left)?;
        let rights = match unparenthesized(right) {
            ast::Expr::Subquery(query) if lefts.len() > 1 => self.row_subquery(query)?,
            _ => self.fields(right)?,
        };
        let (lefts, rights) = match operator {
            Operator::IsDistinctFrom | Operator::IsNotDistinctFrom => {
                (self.each_repeated(lefts), self.each_repeated(rights))
            }
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq if lefts.len() > 1 => {
                (self.each_repeated(lefts), self.each_repeated(rights))
            }
            _ => (lefts, rights),
        };
        self.compare_rows(lefts, operator, rights).map(Typed::boolean)
    }

    pub(super) fn between(
        &mut self,
        value: &ast::Expr,
        negated: bool,
        low: &ast::Expr,
        high: &ast::Expr,
    ) -> Result<Typed> {
        let (mut value, low, high) = (self.fields(value)?, self.fields(low)?, self.fields(high)?);
        for_each_copy(&mut value);
        let value = self.each_repeated(value);
        let mut test = |operator, end| self.compare_rows(value.clone(), operator, end);
        Ok(Typed::boolean(match negated {
            false => test(Operator::GtEq, low)?.and(test(Operator::LtEq, high)?),
            true => test(Operator::Lt, low)?.or(test(Operator::Gt, high)?),
        }))
    }

    /// Periods are open at their ends. One whose start alone is null is taken the other way round.
    pub(super) fn overlaps(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Typed> {
        let mut ends = Vec::new();
        for period in [left, right] {
            let fields = self.fields(period)?;
            let Ok([start, mut end]) = <[Typed; 2]>::try_from(self.each_repeated(fields)) else {
                return Err(SqlError::syntax("wrong number of parameters in OVERLAPS"));
            };
            if end.sql_type == SqlType::Interval {
                end = self.operator("add", "+", vec![start.clone(), end])?;
            }
            ends.extend([start, end]);
        }
        let (ends, sql_type) = self.unify(ends, "OVERLAPS")?;
        let period = |ends: &[Expr]| {
            let is_whole = ends[0].clone().is_not_null().and(ends[1].clone().is_not_null());
            let end =
                nodes::case(vec![(is_whole, greatest().call(ends.to_vec()))], lit(sql_type.null()));
            (least().call(ends.to_vec()), end)
        };
        let ((start, end), (other_start, other_end)) = (period(&ends[..2]), period(&ends[2..]));
        let ends_first = end.clone().lt(other_end.clone());
        let ends_last = other_end.clone().lt(end.clone());
        let branches = vec![
            (
                start.clone().gt(other_start.clone()),
                start.clone().lt(other_end.clone()).or(ends_first),
            ),
            (start.clone().lt(other_start.clone()), other_start.lt(end.clone()).or(ends_last)),
            (end.is_not_null().and(other_end.is_not_null()), lit(true)),
        ];
        Ok(Typed::boolean(understudy_rewrite::logic::lazy_case(
            branches,
            lit(SqlType::Bool.null()),
        )))
    }

    pub(super) fn compare_rows(
        &mut self,
        lefts: Vec<Typed>,
        operator: Operator,
        rights: Vec<Typed>,
    ) -> Result<Expr> {
        if lefts.len() > MAX_ROW_WIDTH {
            return Err(understudy_values::error::too_deep());
        }
        if lefts.len() != rights.len() || lefts.is_empty() {
            return Err(SqlError::syntax("unequal number of entries in row expressions"));
        }
        if lefts.len() > 1 && Matching::of_operator(operator).is_some() {
            return Err(SqlError::unsupported("matching a row with patterns"));
        }
        let mut pairs = lefts.into_iter().zip(rights);
        let strict = match operator {
            Operator::Lt | Operator::LtEq => Operator::Lt,
            Operator::Gt | Operator::GtEq => Operator::Gt,
            _ => {
                let tests = pairs
                    .map(|(left, right)| self.compare(left, operator, right))
                    .collect::<Result<_>>()?;
                let needs_all = matches!(operator, Operator::Eq | Operator::IsNotDistinctFrom);
                return Ok(if needs_all { nodes::all(tests) } else { nodes::any(tests) });
            }
        };
        let (left, right) = pairs.next_back().expect("checked above");
        let last = self.compare(left, operator, right)?;
        pairs.try_rfold(last, |rest, (left, right)| {
            let tied = self.compare(left.clone(), Operator::Eq, right.clone())?;
            Ok(self.compare(left, strict, right)?.or(tied.and(rest)))
        })
    }

    pub(super) fn compare(
        &mut self,
        left: Typed,
        operator: Operator,
        right: Typed,
    ) -> Result<Expr> {
        understudy_values::checkpoint()?;
        let (left, right) = (self.refreshed(left), self.refreshed(right));
        if let Some((matching, negated)) = Matching::of_operator(operator) {
            return Ok(negated_if(negated, self.match_values(left, matching, right, None)?).expr);
        }
        let (left, right) = match (left.sql_type, right.sql_type) {
            (SqlType::Unknown, SqlType::Unknown) => (self.known(left)?, self.known(right)?),
            (SqlType::Unknown, other) => (self.coerce(left, compared_as(other))?, right),
            (other, SqlType::Unknown) => (left, self.coerce(right, compared_as(other))?),
            _ => (left, right),
        };
        let (ours, theirs) = (left.sql_type, right.sql_type);
        if !can_cast(ours, theirs, Coercion::Implicit)
            && !can_cast(theirs, ours, Coercion::Implicit)
        {
            let symbol = if let Operator::IsDistinctFrom | Operator::IsNotDistinctFrom = operator {
                Operator::Eq
            } else {
                operator
            };
            return Err(no_operator(&symbol.to_string().replace("!=", "<>"), &[left, right]));
        }
        if ours == SqlType::Json || ours == SqlType::Void {
            return Err(no_operator(&operator.to_string().replace("!=", "<>"), &[left, right]));
        }
        let (left, right) = (admitting_infinity(left, theirs), admitting_infinity(right, ours));
        // From here on it is the right side that gives way.
        let gives_way = |value: &Typed| (is_constant(value), value.sql_type == SqlType::Numeric);
        let (left, operator, right) = match gives_way(&left) > gives_way(&right) {
            true => (right, operator.swap().unwrap_or(operator), left),
            false => (left, operator, right),
        };
        let may_join = !is_constant(&right);
        let (left, right) = self.comparable(left, operator, right)?;
        Ok(match operator {
            Operator::IsNotDistinctFrom if may_join => nodes::not_distinct(left, right),
            Operator::IsDistinctFrom if may_join => !nodes::not_distinct(left, right),
            _ => binary_expr(left, operator, right),
        })
    }

    fn comparable(
        &mut self,
        left: Typed,
        operator: Operator,
        right: Typed,
    ) -> Result<(Expr, Expr)> {
        use SqlType::{Char, Date, Numeric, Timestamp, TimestampTz, Varchar};
        let (ours, theirs, constant) = (left.sql_type, right.sql_type, is_constant(&right));
        if ours.is_integer()
            && ours != theirs
            && let Some(whole) = self.exactly_as(&right, ours)
        {
            return Ok((left.expr, whole));
        }
        let common = match (ours, theirs) {
            _ if ours == theirs => ours,
            (Char(_), Varchar(_)) => {
                return Ok((key(&left)?, key(&Typed::new(right.expr, Char(None)))?));
            }
            (Varchar(_), Char(_)) => {
                return Ok((key(&Typed::new(left.expr, Char(None)))?, key(&right)?));
            }
            _ if ours.is_alias() => ours,
            _ if theirs.is_alias() => theirs,
            _ if ours.is_text() => SqlType::Text,
            _ if ours.is_float() || theirs.is_float() => SqlType::Float8,
            _ if ours.is_integer() && theirs.is_integer() => {
                self.common_type(&[&left, &right], "comparison")?
            }
            (Date | Timestamp, TimestampTz) if constant && self.context.time_zone.is_fixed() => {
                let local = self.cast(right, Timestamp, Coercion::Explicit)?;
                return self.comparable(left, operator, local);
            }
            (Date, Timestamp) if constant => {
                return Ok((
                    left.expr,
                    call(&format!("date_{}_timestamp", neighbour(operator)), [right.expr]),
                ));
            }
            (Date, Timestamp | TimestampTz) => {
                return Ok((self.date_compared_with(left, theirs)?, right.expr));
            }
            (Timestamp | TimestampTz, Date) => {
                return Ok((left.expr, self.date_compared_with(right, ours)?));
            }
            _ => match (digits(ours), digits(theirs)) {
                (Some((whole, scale)), known)
                    if theirs == Numeric || (constant && known.is_some()) =>
                {
                    let left = self.coerce(left, decimal(whole, scale))?;
                    let stand_in = call(
                        &format!("decimal_{}", neighbour(operator)),
                        [right.expr, witness(left.sql_type)],
                    );
                    return Ok((left.expr, stand_in));
                }
                (Some(ours), Some(theirs))
                    if ours.0.max(theirs.0) + ours.1.max(theirs.1) <= MAX_PRECISION =>
                {
                    decimal(ours.0.max(theirs.0), ours.1.max(theirs.1))
                }
                _ if can_cast(theirs, ours, Coercion::Implicit) && !ours.is_integer() => {
                    ours.unconstrained()
                }
                _ => theirs.unconstrained(),
            },
        };
        let has_own_order = common.element().is_some() || common == SqlType::Letter;
        let key = if has_own_order && neighbour(operator) != "equal" { sort_key } else { key };
        Ok((key(&self.coerce(left, common)?)?, key(&self.coerce(right, common)?)?))
    }

    /// Unlike a cast, this cannot fail.
    fn date_compared_with(&mut self, date: Typed, other: SqlType) -> Result<Expr> {
        let is_local = other == SqlType::Timestamp;
        Ok(self
            .call(if is_local { "compared_midnight " } else { "compared_instant " }, &[date])?
            .expr)
    }

    /// An exact literal as an integer of that type, if it is one.
    fn exactly_as(&mut self, value: &Typed, integer: SqlType) -> Option<Expr> {
        value
            .expr
            .as_literal()
            .filter(|_| value.sql_type.is_number() && !value.sql_type.is_float())?;
        let whole = self.cast(value.clone(), integer, Coercion::Explicit).ok()?.expr;
        let exact = |number: &Expr| {
            functions::evaluate(&call(
                "key_numeric",
                [call("cast_numeric_numeric", [number.clone()])],
            ))?
            .ok()
        };
        (value.sql_type.is_integer() || exact(&whole)? == exact(&value.expr)?)
            .then_some(whole)
            .filter(|whole| whole.as_literal().is_some())
    }

    pub(super) fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        let value = self.fields(value)?;
        let mut value = self.each_repeated(value);
        let mut items = list.iter().map(|item| self.fields(item)).collect::<Result<Vec<_>>>()?;
        if value.len() > 1 || items.iter().flatten().all(|item| item.expr.any_column_refs()) {
            for_each_copy(&mut value);
        }
        // Several constants first take the type that they have in common with the value, which one
        // alone would not. Here a constant is whatever uses no column of this very query.
        let is_affected =
            |sql_type| matches!(sql_type, SqlType::Char(_) | SqlType::Float4 | SqlType::Unknown);
        if let [value] = &mut value[..]
            && (is_affected(value.sql_type)
                || items.iter().flatten().any(|item| is_affected(item.sql_type)))
        {
            let own = &self.scopes.last().expect("expressions are bound within a scope").columns;
            let varies = |expr: &Expr| {
                expr.any_column_refs()
                    || (understudy_rewrite::markers::has_subquery(expr)
                        && own.iter().any(|known| {
                            self.subqueries_use(std::slice::from_ref(expr), &known.column)
                        }))
            };
            let (others, constants): (Vec<_>, Vec<_>) =
                items.iter_mut().flatten().partition(|item| varies(&item.expr));
            if let Some(notes) = self.literal_notes.as_mut().filter(|_| constants.len() > 1) {
                notes.lists.push(super::ConstantList {
                    span: ast::Spanned::span(&list[0]),
                    sought: value.sql_type,
                    has_varying_text: others.iter().any(|item| item.sql_type == SqlType::Text),
                });
            }
            let all = Vec::from_iter(
                [&*value].into_iter().chain(constants.iter().map(|constant| &**constant)),
            );
            let common =
                self.common_type(&all, "IN").ok().filter(|_| constants.len() > 1).map(compared_as);
            for side in constants
                .into_iter()
                .chain(Some(value).filter(|value| value.sql_type == SqlType::Unknown))
            {
                match (common, side.sql_type) {
                    (Some(SqlType::Char(_)), SqlType::Text) => side.sql_type = SqlType::Char(None),
                    (Some(common), SqlType::Unknown)
                    | (Some(common @ SqlType::Text), SqlType::Char(_))
                    | (Some(common @ SqlType::Float4), _) => {
                        *side = self.coerce(side.clone(), common)?;
                    }
                    _ => {}
                }
            }
        }
        let tests =
            items.into_iter().map(|item| self.compare_rows(value.clone(), Operator::Eq, item));
        any_of(Operator::Eq, tests)
    }

    /// `left op ANY (..)`, or `ALL`, which is the negation of `ANY` with the opposite operator.
    pub(super) fn quantified(
        &mut self,
        left: &ast::Expr,
        written: &ast::BinaryOperator,
        right: &ast::Expr,
        all: bool,
    ) -> Result<Typed> {
        let symbol = written.to_string();
        let Some(operator) = operator(&symbol) else {
            if let ast::Expr::Subquery(query) = unparenthesized(right) {
                let unknown = || format!("{symbol} with ANY or ALL of a subquery");
                let operator = Matching::operator(&symbol, all);
                let operator = operator.ok_or_else(|| SqlError::unsupported(unknown()))?;
                return Ok(negated_if(all, self.any_row(left, operator, query)?));
            }
            let (value, patterns) = (self.bind(left)?, self.bind(right)?);
            let patterns = literal_elements(&self.coerce(patterns, SqlType::TEXT_ARRAY)?)?;
            let (Some(matching), Some(patterns)) =
                (Matching::of_symbol(symbol.trim_start_matches('!')), patterns)
            else {
                return Err(SqlError::unsupported(format!("{symbol} with ANY or ALL here")));
            };
            let test = |pattern| {
                understudy_values::checkpoint()?;
                Ok(negated_if(
                    symbol.starts_with('!'),
                    self.match_values(value.clone(), matching, pattern, None)?,
                )
                .expr)
            };
            let tests = patterns.into_iter().map(test).collect::<Result<_>>()?;
            return Ok(Typed::boolean(if all { nodes::all(tests) } else { nodes::any(tests) }));
        };
        let operator =
            if all { operator.negate().expect("comparisons have opposites") } else { operator };
        let any = match unparenthesized(right) {
            ast::Expr::Subquery(query) => self.any_row(left, operator, query)?,
            ast::Expr::Function(ast::Function {
                name,
                args: ast::FunctionArguments::Subquery(query),
                ..
            }) if understudy_parser::name_parts(name) == ["array"] => {
                self.any_row(left, operator, query)?
            }
            array => {
                let (value, array) = (self.bind(left)?, self.bind(array)?);
                self.any_element(value, operator, array)?
            }
        };
        Ok(negated_if(all, any))
    }

    fn any_element(&mut self, mut value: Typed, operator: Operator, array: Typed) -> Result<Expr> {
        let mut array = self.refreshed(array);
        if array.sql_type == SqlType::Unknown {
            value = self.known(value)?;
            array = self.coerce(array, compared_as(value.sql_type).array())?;
        }
        let not_an_array =
            || SqlState::WRONG_OBJECT_TYPE.error("op ANY/ALL (array) requires array on right side");
        let mut element = array.sql_type.element().ok_or_else(not_an_array)?;
        if let Some(elements) = each_literal_element(&array)? {
            let tests = elements.map(|item| self.compare(value.clone(), operator, item?));
            return any_of(operator, tests);
        }
        self.compare(value.clone(), operator, Typed::null(element))?;
        let is_lifted = self.parameter_values.is_some()
            && understudy_rewrite::parameter_of(&array.expr).is_some();
        if is_lifted && operator == Operator::Eq {
            return self.listed_in_parameter(value, array);
        }
        if element == SqlType::Jsonb {
            value = Typed::new(key(&self.coerce(value, element)?)?, SqlType::Bytea);
            element = SqlType::Bytea;
            array = Typed::new(key(&array)?, element.array());
        }
        // As for single values, trailing blanks do not count on the other side of a `char`.
        match (value.sql_type, element) {
            (SqlType::Unknown | SqlType::Varchar(_), SqlType::Char(_)) => {
                value = self.coerce(value, SqlType::Char(None))?;
            }
            (SqlType::Char(_), SqlType::Varchar(_)) => {
                array = self.coerce(array, SqlType::Char(None).array())?;
            }
            _ => {}
        }
        if element == SqlType::Letter && [element, SqlType::Unknown].contains(&value.sql_type) {
            value = Typed::new(sort_key(&self.coerce(value, element)?)?, SqlType::Text);
            array = Typed::new(call("letter_ranks_text", [array.expr]), SqlType::TEXT_ARRAY);
        }
        let common = self.common_type(&[&value, &Typed::null(element)], "ANY")?.unconstrained();
        let common = match common {
            _ if common.is_text() => SqlType::Text,
            SqlType::Float4 if ![element, SqlType::Unknown].contains(&value.sql_type) => {
                SqlType::Float8
            }
            _ => common,
        };
        let signs =
            if operator == Operator::NotEq { "<>".to_owned() } else { operator.to_string() };
        let array = self.coerce(array, common.array())?.expr;
        let arguments = [array, self.coerce(value, common)?.expr, text(signs), text(common.name())];
        Ok(call("array_holds", arguments))
    }

    /// `value = ANY ($n)` in a generic plan, which becomes an `IN` list when the array is known.
    /// That is possible only for types whose equal values are identical.
    fn listed_in_parameter(&mut self, value: Typed, array: Typed) -> Result<Expr> {
        use SqlType::{Date, Text, Timestamp, TimestampTz, Uuid, Varchar};
        let element = array.sql_type.element().map_or(SqlType::Unknown, compared_as);
        let common = match (value.sql_type, element) {
            (ours, theirs) if ours.is_integer() && theirs.is_integer() => {
                self.common_type(&[&value, &Typed::null(theirs)], "ANY")?
            }
            (Text | Varchar(_), Text) => Text,
            (ours @ (Date | Timestamp | TimestampTz | Uuid), theirs) if ours == theirs => ours,
            _ => return Err(SqlError::unsupported("a generic plan for an array of this type")),
        };
        let sides = [self.coerce(value, common)?, self.coerce(array, common.array())?];
        Ok(functions::named(functions::IS_LISTED).unfolded(sides.map(|side| side.expr).into()))
    }
}

/// Lets `extract` take an infinite date, if all that matters is how its result compares with an
/// integer.
fn admitting_infinity(value: Typed, other: SqlType) -> Typed {
    use understudy_functions::{EXTRACT, EXTRACT_TO_COMPARE};
    if let Some((inner, label)) = split_label(&value.expr) {
        let inner = admitting_infinity(Typed::new(inner.clone(), value.sql_type), other);
        return Typed::new(labelled(inner.expr, label), value.sql_type);
    }
    match (value.expr, other) {
        (Expr::ScalarFunction(it), SqlType::Int2 | SqlType::Int4) if it.name() == EXTRACT => {
            Typed::new(understudy_functions::call(EXTRACT_TO_COMPARE, it.args), value.sql_type)
        }
        (expr, _) => Typed::new(expr, value.sql_type),
    }
}

/// The type that a literal or parameter takes when it is compared with a value of this type.
fn compared_as(other: SqlType) -> SqlType {
    if let SqlType::Varchar(_) = other { SqlType::Text } else { other.unconstrained() }
}

pub fn literal_elements(array: &Typed) -> Result<Option<Vec<Typed>>> {
    let Some(elements) = each_literal_element(array)? else { return Ok(None) };
    understudy_values::reserve(elements.len() * size_of::<Typed>())?;
    elements.collect::<Result<_>>().map(Some)
}

/// A null array has one null element.
fn each_literal_element(
    array: &Typed,
) -> Result<Option<impl ExactSizeIterator<Item = Result<Typed>> + use<>>> {
    let (Some(ScalarValue::List(list)), Some(element)) =
        (array.expr.as_literal(), array.sql_type.element())
    else {
        return Ok(None);
    };
    let values = if list.is_null(0) { element.null().to_array()? } else { list.value(0) };
    understudy_values::reserve(understudy_values::held_bytes(&values))?;
    Ok(Some((0..values.len()).map(move |index| {
        Ok(Typed::constant(ScalarValue::try_from_array(&values, index)?, element))
    })))
}

/// Any of the tests. If each sets the same value equal to something, the constants among those make
/// one `IN`.
pub fn one_of(tests: Vec<Expr>) -> Expr {
    let sides = |test: &Expr| match test {
        Expr::BinaryExpr(equality)
            if equality.op == Operator::Eq
                && !equality.right.any_column_refs()
                && !equality.right.contains_outer() =>
        {
            Some(((*equality.left).clone(), (*equality.right).clone()))
        }
        _ => None,
    };
    let pairs: Vec<(Expr, Expr)> = tests.iter().map_while(sides).collect();
    if tests.len() < 2
        || pairs.len() < tests.len()
        || pairs.iter().any(|(value, _)| *value != pairs[0].0)
    {
        return nodes::any(tests);
    }
    let value = pairs[0].0.clone();
    let (nulls, items): (Vec<Expr>, Vec<Expr>) = pairs
        .into_iter()
        .map(|(_, item)| item)
        .partition(|item| item.as_literal().is_some_and(ScalarValue::is_null));
    let (mut listed, others): (Vec<Expr>, Vec<Expr>) = items.into_iter().partition(may_be_listed);
    // A list compares the bits of floats, in which there are two zeros.
    listed.extend(listed.iter().find_map(both_zeros).into_iter().flatten());
    let list = (!listed.is_empty()).then(|| value.clone().in_list(listed, false));
    let others = others.into_iter().map(|item| value.clone().eq(item));
    let null = (!nulls.is_empty()).then(|| lit(SqlType::Bool.null()));
    nodes::any(list.into_iter().chain(others).chain(null).collect())
}

/// DataFusion computes the items of a list over no rows, and takes any value that it gets for a
/// constant. A `CASE` then gives its last branch, whatever its conditions are. A float must be
/// known already, since a zero needs the other zero beside it.
fn may_be_listed(item: &Expr) -> bool {
    let may_vary = |part: &Expr| match part {
        Expr::Literal(..) | Expr::Placeholder(_) | Expr::Cast(_) => false,
        Expr::ScalarFunction(_) => part.is_volatile_node(),
        _ => true,
    };
    item.as_literal().is_some()
        || (!nodes::contains(item, may_vary)
            && item.get_type(&DFSchema::empty()).is_ok_and(|held| !held.is_floating()))
}
