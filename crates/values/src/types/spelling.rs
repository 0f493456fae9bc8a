//! Types as they are written in statements and shown in messages.

use std::fmt;

use sqlparser::ast::{self, ArrayElemTypeDef};

use super::{CATALOG, MAX_PRECISION, SqlType};
use crate::{Result, SqlError, SqlState};

impl SqlType {
    /// The type that a statement names. `serial` and its kin are not types, and are the caller's to
    /// handle.
    pub fn from_ast(data_type: &ast::DataType) -> Result<SqlType> {
        if let ast::DataType::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::AngleBracket(element),
        ) = data_type
        {
            return match SqlType::from_ast(element)? {
                SqlType::Array(_) => Err(SqlError::unsupported("an array of several dimensions")),
                element => Ok(element.array()),
            };
        }
        SqlType::from_name(&data_type.to_string())
    }

    /// The elements' type, if this names an array whose elements have a length or a precision. An
    /// array's own type does not keep it.
    pub fn constrained_element(data_type: &ast::DataType) -> Option<SqlType> {
        let ast::DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) = data_type else {
            return None;
        };
        SqlType::from_ast(element).ok().filter(|element| element.unconstrained() != *element)
    }

    /// As [`SqlType::from_ast`], but a time may keep fewer than six decimals of a second. Their
    /// number is no part of its type.
    pub fn with_precision(data_type: &ast::DataType) -> Result<(SqlType, Option<u8>)> {
        let spelling = data_type.to_string();
        let parts =
            spelling.split_once('(').and_then(|(head, rest)| Some((head, rest.split_once(')')?)));
        if let Some((head, (digits, tail))) = parts
            && let (Ok(precision @ 0..=5), Ok(time)) =
                (digits.parse(), SqlType::from_name(&format!("{head}{tail}")))
            && matches!(time, SqlType::Time | SqlType::Timestamp | SqlType::TimestampTz)
        {
            return Ok((time, Some(precision)));
        }
        Ok((SqlType::from_ast(data_type)?, None))
    }

    /// A type from any of its spellings, such as `int`, `pg_catalog.int4` or `character
    /// varying(20)`.
    pub fn from_name(spelling: &str) -> Result<SqlType> {
        let lower = spelling.to_ascii_lowercase().replace("\"char\"", "'char'").replace('"', "");
        let lower = lower.trim_start_matches("pg_catalog.");
        if lower.ends_with("[]") {
            return Ok(SqlType::from_name(lower.trim_end_matches("[]"))?.array());
        }
        if let Some(Ok(element)) =
            lower.strip_prefix('_').filter(|rest| !rest.starts_with('_')).map(SqlType::from_name)
        {
            return Ok(element.array());
        }
        let (head, rest) = lower.split_once('(').unwrap_or((lower, ")"));
        let (modifiers, tail) = rest.split_once(')').unwrap_or((rest, ""));
        let modifiers: Vec<i64> = (modifiers.split(',').filter(|number| !number.is_empty()))
            .map(|number| {
                number.trim().parse().map_err(|_| SqlError::syntax("invalid type modifier"))
            })
            .collect::<Result<_>>()?;
        let length = |length: i64| match length {
            1..=10_485_760 => Ok(Some(length as u32)),
            _ => {
                Err(SqlError::invalid_parameter(format!("length for type {head} is out of range")))
            }
        };
        let name = format!("{}{tail}", head.trim_end());
        Ok(match (name.as_str(), modifiers.as_slice()) {
            ("'char'", []) => SqlType::Letter,
            ("information_schema.cardinal_number", []) => SqlType::Int4,
            ("information_schema.character_data", []) => SqlType::Varchar(None),
            ("information_schema.sql_identifier", []) => SqlType::Name,
            ("information_schema.yes_or_no", []) => SqlType::Varchar(Some(3)),
            ("int", []) => SqlType::Int4,
            ("float", [] | [25..=53]) => SqlType::Float8,
            ("float", [1..=24]) => SqlType::Float4,
            ("decimal" | "dec", []) => SqlType::Numeric,
            ("numeric" | "decimal" | "dec", &[precision]) => SqlType::decimal(precision, 0)?,
            ("numeric" | "decimal" | "dec", &[precision, scale]) => {
                SqlType::decimal(precision, scale)?
            }
            ("char varying", []) => SqlType::Varchar(None),
            ("varchar" | "character varying" | "char varying", &[n]) => {
                SqlType::Varchar(length(n)?)
            }
            ("char" | "character", []) => SqlType::Char(Some(1)),
            ("char" | "character" | "bpchar", &[n]) => SqlType::Char(length(n)?),
            (name, modifiers) => {
                let known = CATALOG.iter().find(|entry| entry.3 == name || entry.4 == name);
                match (known.map(|entry| entry.0), modifiers) {
                    (Some(sql_type), []) => sql_type,
                    (Some(sql_type), [6..=i64::MAX]) if sql_type.is_temporal() => sql_type,
                    (None, _) if !is_unsupported_type(name.trim_start_matches('_')) => {
                        return Err(SqlState::UNDEFINED_OBJECT
                            .error(format!("type \"{name}\" does not exist")));
                    }
                    _ => return Err(SqlError::unsupported(format!("type {lower}"))),
                }
            }
        })
    }

    fn decimal(precision: i64, scale: i64) -> Result<SqlType> {
        if !(1..=1000).contains(&precision) {
            let message = format!("NUMERIC precision {precision} must be between 1 and 1000");
            return Err(SqlError::invalid_parameter(message));
        }
        if precision > MAX_PRECISION.into() || !(0..=precision).contains(&scale) {
            return Err(SqlError::unsupported(format!("type numeric({precision},{scale})"))
                .with_hint(
                    "Use a precision of at most 38 and a scale within it, or numeric with neither.",
                ));
        }
        Ok(SqlType::Decimal { precision: precision as u8, scale: scale as i8 })
    }
}

fn is_unsupported_type(name: &str) -> bool {
    // The grammar has spellings of its own for some types, such as `bit varying` and `interval
    // year`.
    let first = name.split(' ').next().unwrap_or(name);
    crate::postgres_names::has_type(first) || matches!(first, "nchar" | "national")
}

impl fmt::Display for SqlType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(CATALOG[self.catalog_position()].4)?;
        match self {
            SqlType::Decimal { precision, scale } => write!(formatter, "({precision},{scale})"),
            SqlType::Varchar(Some(length)) | SqlType::Char(Some(length)) => {
                write!(formatter, "({length})")
            }
            SqlType::Array(_) => formatter.write_str("[]"),
            _ => Ok(()),
        }
    }
}
