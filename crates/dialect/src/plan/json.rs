//! The functions of `json` and `jsonb` that take values of any type, or any number of them.

use datafusion::logical_expr::Expr;

use super::casts::Coercion;
use super::literals::array_of;
use super::nodes::text;
use super::{Planner, Typed};
use crate::functions::call;
use crate::{Result, SqlError, SqlType};

/// Of the two types, the one that a function's name speaks of.
pub fn type_in(name: &str) -> SqlType {
    if name.contains("jsonb") { SqlType::Jsonb } else { SqlType::Json }
}

pub fn makes_rows(name: &str) -> bool {
    matches!(name.replace("jsonb", "json").as_str(), "json_array_elements" | "json_array_elements_text")
}

impl Planner<'_> {
    pub(super) fn json_form(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let mut all_as_json = |arguments: &[Typed]| {
            arguments.iter().map(|value| self.as_json(value.clone())).collect::<Result<Vec<_>>>()
        };
        let built = match (name.replace("jsonb", "json").as_str(), arguments) {
            ("to_json", [value]) => self.as_json(value.clone())?,
            ("json_build_array", _) => call("json_array_of", all_as_json(arguments)?),
            ("json_build_object", _) if arguments.len() % 2 == 1 => {
                return Err(SqlError::invalid_parameter("argument list must have even number of elements"));
            }
            ("json_build_object", _) => {
                let mut texts = all_as_json(arguments)?;
                for (name, given) in texts.iter_mut().zip(arguments).step_by(2) {
                    if given.sql_type.is_number() || given.sql_type == SqlType::Bool {
                        *name = call(
                            "json_quoted_text",
                            [self.cast(given.clone(), SqlType::Text, Coercion::Explicit)?.expr],
                        );
                    }
                }
                call("json_object_of", texts)
            }
            (form @ ("json_extract_path" | "json_extract_path_text"), [json, steps @ ..]) => {
                let json = self.coerce(json.clone(), type_in(name))?;
                let steps = steps.iter().map(|step| Ok(self.coerce(step.clone(), SqlType::Text)?.expr));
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
            array if array.element().is_some() => return Err(SqlError::unsupported("an array in json")),
            _ => "json_quoted_text",
        };
        Ok(call(function, [self.padded(value)?]))
    }

    /// From the texts of a group's values, which are JSON, separated by commas.
    pub(super) fn json_array_around(&mut self, name: &str, elements: Typed) -> Result<Typed> {
        let bracket = |bracket| Typed::new(text(bracket), SqlType::Text);
        let opened = self.call("concatenate", &[bracket("["), elements])?;
        let closed = self.call("concatenate", &[opened, bracket("]")])?;
        self.cast(Typed::new(closed.expr, SqlType::Json), type_in(name), Coercion::Explicit)
    }
}
