//! The functions and operators of arrays, which take elements of any type.

use datafusion::logical_expr::{Expr, lit};
use understudy_functions::call;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, case};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::casts::Coercion;
use super::comparison::key;
use super::literals::array_of;
use super::{Binder, Typed};

impl Binder<'_> {
    pub(super) fn array_function(
        &mut self,
        name: &str,
        array: &Typed,
        rest: &[Typed],
    ) -> Result<Option<Typed>> {
        let size = || call("array_size", [array.expr.clone()]);
        Ok(Some(match (name, rest) {
            ("cardinality", []) => Typed::new(size(), SqlType::Int4),
            ("array_length" | "array_upper" | "array_lower", [dimension]) => {
                let exists = self
                    .coerce(dimension.clone(), SqlType::Int4)?
                    .expr
                    .eq(lit(1))
                    .and(size().gt(lit(0)));
                let first = lit(i32::from(!array.sql_type.is_vector()));
                let bound = match name {
                    "array_lower" => first,
                    "array_upper" => size() + first - lit(1),
                    _ => size(),
                };
                Typed::new(case(vec![(exists, bound)], lit(SqlType::Int4.null())), SqlType::Int4)
            }
            ("array_position" | "array_remove", [sought]) => {
                let element = array.sql_type.element().unwrap_or(SqlType::Text);
                let sought = key(&self.coerce(sought.clone(), element)?)?;
                if name == "array_remove" {
                    let arguments = match element.can_be_key() {
                        true => vec![array.expr.clone(), sought],
                        false => {
                            let array = self.repeated(array.clone());
                            vec![array.expr.clone(), sought, key(&array)?]
                        }
                    };
                    return Ok(Some(Typed::new(call("array_without", arguments), element.array())));
                }
                let position = call("array_place_of", [key(array)?, sought]);
                Typed::new(position - lit(i32::from(array.sql_type.is_vector())), SqlType::Int4)
            }
            ("array_cat", [other]) => self.concatenation(vec![array.clone(), other.clone()])?,
            ("array_append", [item]) => {
                let item =
                    self.coerce(item.clone(), array.sql_type.element().unwrap_or(SqlType::Text))?;
                self.concatenation(vec![array.clone(), item])?
            }
            ("array_to_string", [delimiter]) => {
                let texts = self.printed_elements(array.clone())?.expr;
                Typed::new(
                    call(
                        "array_joined",
                        [texts, self.coerce(delimiter.clone(), SqlType::Text)?.expr],
                    ),
                    SqlType::Text,
                )
            }
            ("array_to_string", [delimiter, for_nulls]) => {
                let texts = self.printed_elements(array.clone())?;
                let for_nulls = self.coerce(for_nulls.clone(), SqlType::Text)?.expr;
                let filled = call("nulls_filled_text_text", [texts.expr.clone(), for_nulls]);
                let texts = Typed::new(nodes::coalesce(filled, texts.expr), SqlType::TEXT_ARRAY);
                return self.array_function(name, &texts, std::slice::from_ref(delimiter));
            }
            ("array_ndims", []) => Typed::new(
                case(vec![(size().gt(lit(0)), lit(1))], lit(SqlType::Int4.null())),
                SqlType::Int4,
            ),
            _ => return Ok(None),
        }))
    }

    /// `string_to_array`, to which a null delimiter means each character.
    pub(super) fn split(
        &mut self,
        whole: &Typed,
        delimiter: &Typed,
        null: Option<&Typed>,
    ) -> Result<Typed> {
        let mut parts = self.call("string_to_array", &[whole.clone(), delimiter.clone()])?;
        if delimiter.text().is_none() {
            let is_null = self.coerce(delimiter.clone(), SqlType::Text)?.expr.is_null();
            let characters = self.call("characters_of", std::slice::from_ref(whole))?;
            parts.expr = case(vec![(is_null, characters.expr)], parts.expr);
        }
        if let Some(null) = null {
            parts.expr = nodes::coalesce(
                self.call("nulls_made", &[parts.clone(), null.clone()])?.expr,
                parts.expr,
            );
        }
        Ok(parts)
    }

    /// `@>`, `<@` and `&&`.
    pub(super) fn array_test(&mut self, symbol: &str, mut operands: Vec<Typed>) -> Result<Typed> {
        if symbol == "<@" {
            operands.reverse();
        }
        let (arrays, sql_type) = self.unify(operands, symbol)?;
        if sql_type.element().is_none() {
            return Err(SqlError::unsupported(format!(
                "the operator {symbol} for type {sql_type}"
            )));
        }
        let keys = arrays.into_iter().map(|array| key(&Typed::new(array, sql_type)));
        let arrays = keys.collect::<Result<Vec<_>>>()?;
        Ok(Typed::boolean(call(
            if symbol == "&&" { "array_contains_any" } else { "array_contains_all" },
            arrays,
        )))
    }

    /// `||`, where one of `types` is an array's.
    pub(super) fn joined_arrays(
        &mut self,
        operands: Vec<Typed>,
        types: &[SqlType],
    ) -> Result<Typed> {
        let of_elements =
            Vec::from_iter(types.iter().map(|&it| Typed::null(it.element().unwrap_or(it))));
        let element = self.common_type(&Vec::from_iter(&of_elements), "||")?.unconstrained();
        let as_array = |(operand, sql_type): (Typed, &SqlType)| match sql_type {
            SqlType::Unknown | SqlType::Array(_) => Ok(self.coerce(operand, element.array())?.expr),
            _ => Ok(array_of(vec![self.coerce(operand, element)?.expr], element).expr),
        };
        let arrays = operands.into_iter().zip(types).map(as_array).collect::<Result<Vec<_>>>()?;
        Ok(Typed::new(call("array_followed_by", arrays), element.array()))
    }

    /// `value[index]` and `value[first:last]`.
    pub(super) fn subscript(
        &mut self,
        root: &ast::Expr,
        chain: &[ast::AccessExpr],
    ) -> Result<Typed> {
        use ast::AccessExpr::{Dot, Subscript};
        let mut value = match (root, chain) {
            (ast::Expr::Nested(record), [Dot(ast::Expr::Identifier(field))]) => {
                return self.field_of(record, &understudy_values::identifier(field));
            }
            _ => self.bind(root)?,
        };
        for link in chain {
            value = match link {
                Subscript(ast::Subscript::Index { index }) if value.sql_type == SqlType::Jsonb => {
                    let step = self
                        .bind(index)
                        .and_then(|index| self.cast(index, SqlType::Text, Coercion::Explicit))?;
                    self.call("json_path", &[value, array_of(vec![step.expr], SqlType::Text)])?
                }
                Subscript(subscript) if chain.len() == 1 => self.part_of_array(value, subscript)?,
                _ => {
                    return Err(SqlError::unsupported(
                        "an array of several dimensions or a field of a record",
                    ));
                }
            };
        }
        Ok(value)
    }

    fn part_of_array(&mut self, array: Typed, subscript: &ast::Subscript) -> Result<Typed> {
        // PostgreSQL takes a name for an array of letters, counted from zero.
        if let (SqlType::Name, ast::Subscript::Index { index }) = (array.sql_type, subscript) {
            let (index, one) = (self.bind(index)?, Typed::new(lit(1), SqlType::Int4));
            let index = self.coerce(index, SqlType::Int4)?;
            let start = self.call("add", &[index, one.clone()])?;
            return Ok(Typed::new(
                self.call("substr", &[array, start, one])?.expr,
                SqlType::Letter,
            ));
        }
        let not_an_array = || {
            SqlState::DATATYPE_MISMATCH.error(format!("cannot subscript type {}", array.sql_type))
        };
        let element = array.sql_type.element().ok_or_else(not_an_array)?;
        let mut place = |index: &ast::Expr| -> Result<Expr> {
            let index = self
                .bind(index)
                .and_then(|index| self.cast(index, SqlType::Int4, Coercion::Assignment))?
                .expr;
            Ok(if array.sql_type.is_vector() {
                call("add_int4_int4", [index, lit(1)])
            } else {
                index
            })
        };
        match subscript {
            ast::Subscript::Index { index } => {
                Ok(Typed::new(call("array_at", [array.expr.clone(), place(index)?]), element))
            }
            ast::Subscript::Slice { lower_bound, upper_bound, stride: None } => {
                let first = lower_bound.as_ref().map_or(Ok(lit(1)), &mut place)?;
                let last = upper_bound.as_ref().map_or(Ok(lit(i32::MAX)), &mut place)?;
                Ok(Typed::new(call("array_between", [array.expr, first, last]), element.array()))
            }
            ast::Subscript::Slice { .. } => Err(SqlError::syntax("syntax error at or near \":\"")),
        }
    }
}
