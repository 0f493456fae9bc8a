//! The walk over an expression's syntax, and the logical operators.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, Operator, lit, not};
use understudy_functions::{call, like};
use understudy_parser::ast::{self, BinaryOperator, UnaryOperator};
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::{Binder, Typed, literals};

/// Some forms repeat an operand, so nesting them doubles the tree at each level.
const MAX_NODES: usize = 200_000;

/// The constants of `IN` lists are counted apart, since one list alone may have as many.
const MAX_LISTED_CONSTANTS: usize = 5 * understudy_rewrite::lists::MAX_LISTED_ITEMS;

fn check_size(expr: &Expr) -> Result<()> {
    let (mut nodes, mut listed) = (0, 0);
    expr.apply(|part| {
        nodes += 1;
        if let Expr::InList(it) = part {
            listed += it.list.iter().filter(|item| item.as_literal().is_some()).count();
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    if nodes - listed <= MAX_NODES && listed <= MAX_LISTED_CONSTANTS {
        Ok(())
    } else {
        Err(understudy_values::error::too_deep())
    }
}

/// Text has one order, which goes by these names.
pub fn check_collation(name: &[String]) -> Result<()> {
    match name.last().map(String::as_str) {
        Some("C" | "POSIX" | "default" | "ucs_basic") => Ok(()),
        _ => Err(SqlError::unsupported(format!("the collation \"{}\"", name.join(".")))),
    }
}

pub fn negated_if(negated: bool, expr: Expr) -> Typed {
    Typed::boolean(if negated { not(expr) } else { expr })
}

pub fn unparenthesized(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

impl Binder<'_> {
    #[recursive::recursive]
    pub(super) fn bind(&mut self, expr: &ast::Expr) -> Result<Typed> {
        understudy_values::checkpoint()?;
        if let Some(comparisons) = self.between_as_comparisons(expr) {
            return self.bind(&comparisons);
        }
        let pause = self.pause;
        let form = |binder: &mut Self| binder.matchable(expr, |binder| binder.bind_form(expr));
        let bound = self.as_operand(expr, |binder| binder.with_operands_once(expr, form))?;
        if matches!(expr, ast::Expr::Case { .. })
            && nodes::contains(&bound.expr, |part| matches!(part, Expr::Unnest(_)))
        {
            return Err(SqlError::unsupported("a set-returning function in CASE"));
        }
        if self.pause != pause && matches!(bound.expr, Expr::Case(_) | Expr::BinaryExpr(_)) {
            return Err(SqlError::unsupported("pg_sleep under a condition"));
        }
        if !matches!(expr, ast::Expr::Value(_) | ast::Expr::Identifier(_) | ast::Expr::Nested(_)) {
            check_size(&bound.expr)?;
        }
        Ok(bound)
    }

    pub(super) fn bind_all<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Vec<Typed>> {
        exprs.into_iter().map(|expr| self.bind(expr)).collect()
    }

    pub(super) fn bind_known(&mut self, expr: &ast::Expr) -> Result<Typed> {
        let value = self.bind(expr)?;
        self.known(value)
    }

    /// An expression that `construct` needs to be boolean.
    pub(super) fn condition(&mut self, expr: &ast::Expr, construct: &str) -> Result<Expr> {
        let value = self.bind(expr)?;
        if !matches!(value.sql_type, SqlType::Bool | SqlType::Unknown) {
            let found = value.sql_type.unconstrained();
            return Err(SqlState::DATATYPE_MISMATCH
                .error(format!("argument of {construct} must be type boolean, not type {found}")));
        }
        Ok(self.coerce(value, SqlType::Bool)?.expr)
    }

    fn bind_form(&mut self, expr: &ast::Expr) -> Result<Typed> {
        use ast::Expr as Form;
        let mut test = |operand, construct, test: fn(Expr) -> Expr| {
            Ok(Typed::boolean(test(self.condition(operand, construct)?)))
        };
        match expr {
            Form::IsTrue(operand) => test(operand, "IS TRUE", Expr::is_true),
            Form::IsNotTrue(operand) => test(operand, "IS NOT TRUE", Expr::is_not_true),
            Form::IsFalse(operand) => test(operand, "IS FALSE", Expr::is_false),
            Form::IsNotFalse(operand) => test(operand, "IS NOT FALSE", Expr::is_not_false),
            Form::IsUnknown(operand) => test(operand, "IS UNKNOWN", Expr::is_null),
            Form::IsNotUnknown(operand) => test(operand, "IS NOT UNKNOWN", Expr::is_not_null),
            Form::UnaryOp { op: UnaryOperator::Not, expr } => test(expr, "NOT", not),
            Form::IsNull(operand) => self.every_field(operand, Expr::is_null),
            Form::IsNotNull(operand) => self.every_field(operand, Expr::is_not_null),

            Form::Identifier(name) => self.bare_name(name),
            Form::CompoundIdentifier(parts) => self.column(parts),
            Form::Nested(inner) => self.bind(inner),
            Form::Value(value) => {
                self.literal(&value.value).map(|bound| self.label_literal(bound, value.span))
            }
            Form::TypedString(typed) => {
                let literal = Form::Value(typed.value.clone());
                match typed.data_type {
                    // Only in a cast or a column does a bare `char` mean `char(1)`.
                    ast::DataType::Char(None) | ast::DataType::Character(None) => {
                        let text = self.bind(&literal)?;
                        self.coerce(text, SqlType::Char(None))
                    }
                    _ => self.written_cast(&literal, &typed.data_type),
                }
            }
            Form::Interval(interval) => self.interval(interval),
            Form::Array(array) if array.named => self.array(&array.elem),
            Form::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } => self.written_cast(expr, data_type),
            Form::Cast {
                kind: ast::CastKind::TryCast,
                expr,
                data_type,
                array: false,
                format: None,
            } => self.try_cast(expr, data_type),
            Form::Collate { expr, collation } => {
                check_collation(&understudy_parser::name_parts(collation))
                    .and_then(|()| self.bind(expr))
            }

            Form::UnaryOp { op, expr } => self.unary(op, expr),
            Form::BinaryOp { left, op, right } => self.binary(left, op, right),
            Form::IsDistinctFrom(left, right) => {
                self.comparison(left, Operator::IsDistinctFrom, right)
            }
            Form::IsNotDistinctFrom(left, right) => {
                self.comparison(left, Operator::IsNotDistinctFrom, right)
            }
            Form::Between { expr, negated, low, high } => self.between(expr, *negated, low, high),
            Form::InList { expr, list, negated } => {
                Ok(negated_if(*negated, self.in_list(expr, list)?))
            }
            Form::InSubquery { expr, subquery, negated } => {
                Ok(negated_if(*negated, self.any_row(expr, Operator::Eq, subquery)?))
            }
            Form::AnyOp { left, compare_op, right, .. } => {
                self.quantified(left, compare_op, right, false)
            }
            Form::AllOp { left, compare_op, right } => {
                self.quantified(left, compare_op, right, true)
            }
            Form::Exists { subquery, negated } => Ok(negated_if(*negated, self.exists(subquery)?)),
            Form::Subquery(query) => self.scalar_subquery(query),
            // The parser takes the `ALL` for a function.
            Form::Like { negated, expr: operand, pattern, escape_char: None, any: false }
            | Form::ILike { negated, expr: operand, pattern, escape_char: None, any: false }
                if let Form::Function(all) = &**pattern
                    && understudy_parser::name_parts(&all.name) == ["all"]
                    && let [patterns] = super::calls::plain_arguments(all)?[..] =>
            {
                let symbol = format!(
                    "{}~~{}",
                    if *negated { "!" } else { "" },
                    if matches!(expr, Form::ILike { .. }) { "*" } else { "" }
                );
                self.quantified(operand, &BinaryOperator::Custom(symbol), patterns, true)
            }
            Form::Like { negated, any: false, expr: operand, pattern, escape_char }
            | Form::ILike { negated, any: false, expr: operand, pattern, escape_char }
            | Form::SimilarTo { negated, expr: operand, pattern, escape_char } => {
                let matching = match expr {
                    Form::Like { .. } => Matching::Like,
                    Form::ILike { .. } => Matching::LikeInAnyCase,
                    _ => Matching::Similar,
                };
                let escape =
                    escape_char.as_ref().map(|escape| self.literal(&escape.value)).transpose()?;
                Ok(negated_if(*negated, self.matches(operand, matching, pattern, escape)?))
            }
            Form::Like { negated, any: true, expr, pattern, escape_char: None } => {
                let operator = if *negated {
                    BinaryOperator::PGNotLikeMatch
                } else {
                    BinaryOperator::PGLikeMatch
                };
                self.quantified(expr, &operator, pattern, false)
            }
            Form::ILike { negated, any: true, expr, pattern, escape_char: None } => {
                let operator = if *negated {
                    BinaryOperator::PGNotILikeMatch
                } else {
                    BinaryOperator::PGILikeMatch
                };
                self.quantified(expr, &operator, pattern, false)
            }
            Form::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Form::Function(function) => self.function(function),
            Form::Named { expr, name } if name.value == super::scope::WITHOUT_TABLE => {
                self.bind_without_table(expr)
            }
            Form::Named { expr, name } if name.value == super::comparison::SPELLED_ALIKE => {
                let value = self.bind(expr)?;
                super::comparison::with_one_spelling(self.known(value)?)
            }
            Form::Named { name, .. } if name.value == super::borrowed::TRIED => {
                Ok(self.tried_operand())
            }
            Form::Named { expr, name } => self.shared_value(&name.value, expr),
            _ => self.keyword_call(expr),
        }
    }

    fn every_field(&mut self, row: &ast::Expr, test: fn(Expr) -> Expr) -> Result<Typed> {
        let fields = match self.record(row)? {
            Some(record) => record.fields.into_iter().map(|(_, value)| value).collect(),
            None => vec![self.bind(row)?],
        };
        let fields = fields.into_iter().map(|field| Ok(test(self.known(field)?.expr)));
        Ok(Typed::boolean(nodes::all(fields.collect::<Result<_>>()?)))
    }

    fn unary(&mut self, operator: &UnaryOperator, operand: &ast::Expr) -> Result<Typed> {
        // The sign is part of a constant, or the least integer could not be written as one.
        if let (UnaryOperator::Minus, ast::Expr::Value(value)) =
            (operator, unparenthesized(operand))
            && let ast::Value::Number(digits, _) = &value.value
        {
            return literals::number(&format!("-{digits}"));
        }
        let operand = self.bind(operand)?;
        let name = match operator {
            UnaryOperator::Plus if operand.sql_type.is_number() => return Ok(operand),
            UnaryOperator::Minus => "negate",
            UnaryOperator::BitwiseNot => "bitwise_not",
            UnaryOperator::PGAbs => "abs",
            UnaryOperator::PGSquareRoot if operand.sql_type.is_number() => {
                let float = self.coerce(operand, SqlType::Float8)?;
                return self.call("sqrt", &[float]);
            }
            UnaryOperator::PGSquareRoot => "sqrt",
            UnaryOperator::PGCubeRoot => "cbrt",
            _ => "",
        };
        self.operator(name, &operator.to_string(), vec![operand])
    }

    fn binary(
        &mut self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
    ) -> Result<Typed> {
        let symbol = match operator {
            BinaryOperator::And => return self.logical(left, Operator::And, right),
            BinaryOperator::Or => return self.logical(left, Operator::Or, right),
            BinaryOperator::Overlaps => return self.overlaps(left, right),
            BinaryOperator::PGCustomBinaryOperator(parts) => {
                parts.last().cloned().unwrap_or_default()
            }
            other => other.to_string(),
        };
        if let Some(comparison) = super::comparison::operator(&symbol) {
            return self.comparison(left, comparison, right);
        }
        if let Some(matching) = Matching::of_symbol(symbol.trim_start_matches('!')) {
            return Ok(negated_if(
                symbol.starts_with('!'),
                self.matches(left, matching, right, None)?,
            ));
        }
        if symbol == "||" {
            let operands = self.padding_scale(false, |binder| binder.bind_all([left, right]))?;
            return self.concatenation(operands);
        }
        let name = match symbol.as_str() {
            "+" => "add",
            "-" => "subtract",
            "*" => "multiply",
            "/" => "divide",
            "%" => "modulo",
            "^" => "power",
            "&" => "bitwise_and",
            "|" => "bitwise_or",
            "#" => "bitwise_xor",
            "<<" => "shift_left",
            ">>" => "shift_right",
            "->" => "json_part",
            "->>" => "json_part_text",
            "#>" => "json_path",
            "#>>" => "json_path_text",
            "@>" => "jsonb_contains",
            "<@" => "jsonb_contained",
            "?" => "jsonb_exists",
            "?|" => "jsonb_exists_any",
            "?&" => "jsonb_exists_all",
            "#-" => "jsonb_delete_path",
            "^@" => "starts_with",
            _ => "",
        };
        let operands = self.bind_all([left, right])?;
        let is_array = |operand: &Typed| operand.sql_type.element().is_some();
        let name = match symbol.as_str() {
            "@>" | "<@" | "&&" if operands.iter().any(is_array) => {
                return self.array_test(&symbol, operands);
            }
            "-" if operands[0].sql_type == SqlType::Jsonb && is_array(&operands[1]) => {
                "jsonb_delete_all"
            }
            "-" if operands[0].sql_type == SqlType::Jsonb => "jsonb_delete",
            _ => name,
        };
        self.operator(name, &symbol, operands)
    }

    fn logical(
        &mut self,
        left: &ast::Expr,
        operator: Operator,
        right: &ast::Expr,
    ) -> Result<Typed> {
        let name = operator.to_string();
        Ok(Typed::boolean(understudy_rewrite::logic::connect(
            self.condition(left, &name)?,
            operator,
            self.condition(right, &name)?,
        )))
    }

    pub(super) fn matches(
        &mut self,
        operand: &ast::Expr,
        matching: Matching,
        pattern: &ast::Expr,
        escape: Option<Typed>,
    ) -> Result<Expr> {
        let (operand, pattern) = (self.bind(operand)?, self.bind(pattern)?);
        self.match_values(operand, matching, pattern, escape)
    }

    pub(super) fn match_values(
        &mut self,
        operand: Typed,
        matching: Matching,
        pattern: Typed,
        escape: Option<Typed>,
    ) -> Result<Expr> {
        if [&operand, &pattern]
            .iter()
            .any(|side| !side.sql_type.is_text() && side.sql_type != SqlType::Unknown)
        {
            let symbol = if matches!(matching, Matching::Like | Matching::LikeInAnyCase) {
                "~~"
            } else {
                "~"
            };
            return Err(super::overloads::no_operator(symbol, &[operand, pattern]));
        }
        // A pattern sees the padding of `character(n)`, but a plain prefix cannot tell.
        let is_prefix = matching == Matching::Like
            && pattern
                .text()
                .is_some_and(|text| text.ends_with('%') && !text.contains([' ', '_', '\\']));
        let operand = if is_prefix {
            self.coerce(operand, SqlType::Text)?.expr
        } else {
            self.padded(operand)?
        };
        let has_no_escapes =
            escape.is_none() && pattern.text().is_some_and(|text| !text.contains('\\'));
        let pattern = self.coerce(pattern, SqlType::Text)?.expr;
        let escape = escape.map_or(Ok(text("\\")), |escape| {
            self.coerce(escape, SqlType::Text).map(|it| it.expr)
        })?;
        Ok(match matching {
            Matching::Like | Matching::LikeInAnyCase => {
                let pattern = if has_no_escapes {
                    pattern
                } else {
                    call("like_escape_text_text", [pattern, escape])
                };
                like(operand, pattern, matching == Matching::LikeInAnyCase)
            }
            Matching::Similar => call(
                "regexp_like_text_text",
                [operand, call("similar_to_escape_text_text", [pattern, escape])],
            ),
            Matching::Regex => call("regexp_like_text_text", [operand, pattern]),
            Matching::RegexInAnyCase => {
                call("regexp_like_text_text_text", [operand, pattern, text("i")])
            }
        })
    }

    /// Any value as its type prints it, which for `character(n)` includes the padding that a cast
    /// drops.
    pub(super) fn padded(&mut self, value: Typed) -> Result<Expr> {
        Ok(match value.sql_type {
            SqlType::Char(Some(width)) => call("rpad_text_int4", [value.expr, lit(width as i32)]),
            SqlType::Char(None) => value.expr,
            SqlType::Bool => {
                call("text_of", [value.expr, text("bool"), self.zone_for(SqlType::Bool)])
            }
            _ => self.cast(value, SqlType::Text, super::Coercion::Explicit)?.expr,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Matching {
    Like,
    LikeInAnyCase,
    Similar,
    Regex,
    RegexInAnyCase,
}

/// DataFusion's name for each, and for its negation. They only stand for it within the binder.
const MATCHING_OPERATORS: [(Matching, [Operator; 2]); 4] = [
    (Matching::Like, [Operator::LikeMatch, Operator::NotLikeMatch]),
    (Matching::LikeInAnyCase, [Operator::ILikeMatch, Operator::NotILikeMatch]),
    (Matching::Regex, [Operator::RegexMatch, Operator::RegexNotMatch]),
    (Matching::RegexInAnyCase, [Operator::RegexIMatch, Operator::RegexNotIMatch]),
];

impl Matching {
    /// The operator for a symbol such as `!~~`, or its `opposite`.
    pub fn operator(symbol: &str, opposite: bool) -> Option<Operator> {
        let matching = Matching::of_symbol(symbol.trim_start_matches('!'))?;
        let (_, operators) = MATCHING_OPERATORS.iter().find(|it| it.0 == matching)?;
        Some(operators[usize::from(symbol.starts_with('!') != opposite)])
    }

    /// Also says whether it is negated.
    pub fn of_operator(operator: Operator) -> Option<(Matching, bool)> {
        let (matching, [plain, _]) =
            MATCHING_OPERATORS.iter().find(|it| it.1.contains(&operator))?;
        Some((*matching, operator != *plain))
    }

    pub fn of_symbol(symbol: &str) -> Option<Matching> {
        match symbol {
            "~~" => Some(Matching::Like),
            "~~*" => Some(Matching::LikeInAnyCase),
            "~" => Some(Matching::Regex),
            "~*" => Some(Matching::RegexInAnyCase),
            _ => None,
        }
    }
}
