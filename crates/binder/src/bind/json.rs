//! The functions of `json` and `jsonb` that take values of any type, or any number of them.

use datafusion::logical_expr::{Expr, lit};
use understudy_functions::call;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlType};

use super::casts::Coercion;
use super::literals::array_of;
use super::{Binder, Typed};

/// Of the two types, the one that a function's name speaks of.
pub fn type_in(name: &str) -> SqlType {
    if name.contains("jsonb") { SqlType::Jsonb } else { SqlType::Json }
}

/// The names of the columns, if the function makes rows. One without a name takes the function's.
pub fn columns_made(name: &str) -> Option<&'static [&'static str]> {
    match name.replace("jsonb", "json").as_str() {
        "json_array_elements" | "json_array_elements_text" => Some(&["value"]),
        "json_each" | "json_each_text" => Some(&["key", "value"]),
        "json_object_keys" => Some(&[]),
        "aclexplode" => Some(&["grantor", "grantee", "privilege_type", "is_grantable"]),
        "pg_options_to_table" => Some(&["option_name", "option_value"]),
        "pg_partition_tree" => Some(&["relid", "parentrelid", "isleaf", "level"]),
        _ => None,
    }
}

pub fn makes_records(name: &str) -> bool {
    matches!(name.replace("jsonb", "json").as_str(), "json_to_record" | "json_to_recordset")
}

pub fn takes_records(name: &str) -> bool {
    matches!(
        name.replace("jsonb", "json").as_str(),
        "to_json" | "row_to_json" | "json_build_array" | "json_build_object"
    )
}

impl Binder<'_> {
    pub(super) fn json_form(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let mut all_as_json = |arguments: &[Typed]| {
            arguments.iter().map(|value| self.as_json(value.clone())).collect::<Result<Vec<_>>>()
        };
        let built = match (name.replace("jsonb", "json").as_str(), arguments) {
            ("to_json", [value]) => self.as_json(value.clone())?,
            ("row_to_json", [record]) if record.sql_type == SqlType::Json => record.expr.clone(),
            ("row_to_json", [record, _]) if record.sql_type == SqlType::Json => {
                return Err(SqlError::unsupported("row_to_json with line feeds"));
            }
            ("array_to_json", [array]) if array.sql_type.element().is_some() => {
                self.as_json(array.clone())?
            }
            ("json_build_array", _) => call("json_array_of", all_as_json(arguments)?),
            ("json_build_object", _) if arguments.len() % 2 == 1 => {
                return Err(SqlError::invalid_parameter(
                    "argument list must have even number of elements",
                ));
            }
            ("json_build_object", _) => {
                let members = arguments.chunks(2).map(|pair| self.json_member(&pair[0], &pair[1]));
                call("json_object_of", members.collect::<Result<Vec<_>>>()?.concat())
            }
            (form @ ("json_extract_path" | "json_extract_path_text"), [json, steps @ ..]) => {
                let json = self.coerce(json.clone(), type_in(name))?;
                let steps =
                    steps.iter().map(|step| Ok(self.coerce(step.clone(), SqlType::Text)?.expr));
                let path = array_of(steps.collect::<Result<_>>()?, SqlType::Text);
                return self.call(&form.replace("_extract", ""), &[json, path]).map(Some);
            }
            _ => return Ok(None),
        };
        self.cast(Typed::new(built, SqlType::Json), type_in(name), Coercion::Explicit).map(Some)
    }

    /// The text of a value as JSON; null for null.
    pub(super) fn as_json(&mut self, value: Typed) -> Result<Expr> {
        let value = self.known(value)?;
        let function = match value.sql_type {
            SqlType::Json | SqlType::Jsonb => return Ok(value.expr),
            SqlType::Bool => return Ok(self.cast(value, SqlType::Text, Coercion::Explicit)?.expr),
            SqlType::Timestamp | SqlType::TimestampTz => "json_of_moment_text",
            number if number.is_number() => "json_of_number_text",
            array if let Some(element) = array.element() => {
                let texts = self.printed_elements(value)?.expr;
                let kind = if element.is_number() { "number" } else { element.name() };
                return Ok(call("json_of_array_text_text", [texts, text(kind)]));
            }
            _ => "json_quoted_text",
        };
        Ok(call(function, [self.padded(value)?]))
    }

    /// The texts of a name and its value.
    pub(super) fn json_member(&mut self, name: &Typed, value: &Typed) -> Result<[Expr; 2]> {
        if name.sql_type.element().is_some()
            || matches!(name.sql_type, SqlType::Json | SqlType::Jsonb)
        {
            return Err(SqlError::invalid_parameter(
                "key value must be scalar, not array, composite, or json",
            ));
        }
        let name = match name.sql_type.is_number() || name.sql_type == SqlType::Bool {
            true => self.cast(name.clone(), SqlType::Text, Coercion::Explicit)?,
            false => name.clone(),
        };
        Ok([self.as_json(name)?, self.as_json(value.clone())?])
    }

    /// Each row among the arguments becomes an object. Also says whether the first was one.
    pub(super) fn json_arguments(
        &mut self,
        written: &[ast::FunctionArg],
    ) -> Result<(Vec<Typed>, bool)> {
        let (mut arguments, mut starts_with_record) = (Vec::new(), false);
        for argument in written {
            let record = self.padding_scale(false, |binder| binder.record_argument(argument))?;
            starts_with_record |= record.is_some() && arguments.is_empty();
            arguments.push(match record {
                Some(record) => self.record_as_json(&record)?,
                None => self
                    .padding_scale(false, |binder| binder.bind(super::calls::unnamed(argument)?))?,
            });
        }
        Ok((arguments, starts_with_record))
    }

    /// The members of an object that a column definition list names, each read as its type.
    pub(super) fn json_fields(
        &mut self,
        object: &Typed,
        columns: &[ast::TableAliasColumnDef],
    ) -> Result<Vec<Typed>> {
        let unlisted = || {
            SqlError::syntax(
                "a column definition list is required for functions returning \"record\"",
            )
        };
        if columns.is_empty() {
            return Err(unlisted());
        }
        let object = self.call("json_as_object ", std::slice::from_ref(object))?;
        let field = |column: &ast::TableAliasColumnDef| {
            understudy_values::checkpoint()?;
            let sql_type = SqlType::from_ast(column.data_type.as_ref().ok_or_else(unlisted)?)?;
            super::query::refuse(&[(
                sql_type.element().is_some(),
                "an array in a column definition list",
            )])?;
            let operands = [
                object.clone(),
                Typed::new(text(understudy_values::identifier(&column.name)), SqlType::Text),
            ];
            let mut member = self.call("json_part_text", &operands)?;
            if matches!(sql_type, SqlType::Json | SqlType::Jsonb) {
                let (is_present, part) =
                    (member.expr.is_not_null(), self.call("json_part", &operands)?.expr);
                member.expr = nodes::case(vec![(is_present, part)], lit(SqlType::Text.null()));
            }
            // Text that is too long is an error here, and is not cut short.
            self.cast(
                member,
                sql_type,
                if sql_type.is_text() { Coercion::Assignment } else { Coercion::Explicit },
            )
        };
        columns.iter().map(field).collect()
    }

    /// From the joined texts of a group's values, or of its members.
    pub(super) fn json_around(
        &mut self,
        name: &str,
        [open, close]: [&str; 2],
        inside: Expr,
    ) -> Result<Typed> {
        let opened = call("concatenate_text_text", [text(open), inside]);
        let closed = call("concatenate_text_text", [opened, text(close)]);
        self.cast(Typed::new(closed, SqlType::Json), type_in(name), Coercion::Explicit)
    }
}
