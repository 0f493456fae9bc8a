//! Statements as they are sent: prepared with typed parameters, or as plain text.

use std::borrow::Cow;
use std::error::Error;
use std::fmt;

use bytes::BytesMut;
use rust_decimal::Decimal;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

use crate::grocery::calendar::{Day, date};

/// A statement that each connection prepares once, and the values for one execution of it.
pub struct Prepared {
    pub text: Cow<'static, str>,
    pub parameters: Vec<Parameter>,
}

impl Prepared {
    pub fn new(text: impl Into<Cow<'static, str>>, parameters: impl Into<Vec<Parameter>>) -> Self {
        Self { text: text.into(), parameters: parameters.into() }
    }

    /// The statement with a literal in place of each `$n`.
    pub fn with_values_written_in(&self) -> String {
        let mut pieces = self.text.split('$');
        let mut text = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            let (number, rest) =
                piece.split_at(piece.bytes().take_while(u8::is_ascii_digit).count());
            text += &match self.parameters
                [number.parse::<usize>().expect("a number follows each $") - 1]
            {
                Parameter::Int(value) => value.to_string(),
                Parameter::BigInt(value) => value.to_string(),
                Parameter::Date(day) => format!("'{}'", date(day)),
                Parameter::Cents(cents) => Money(cents.into()).to_string(),
            };
            text += rest;
        }
        text
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Parameter {
    Int(i32),
    BigInt(i64),
    Date(Day),
    Cents(i32),
}

impl Parameter {
    pub fn sql_type(&self) -> Type {
        match self {
            Self::Int(_) => Type::INT4,
            Self::BigInt(_) => Type::INT8,
            Self::Date(_) => Type::DATE,
            Self::Cents(_) => Type::NUMERIC,
        }
    }
}

impl ToSql for Parameter {
    fn to_sql(
        &self,
        sql_type: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        match *self {
            Self::Int(value) => value.to_sql_checked(sql_type, out),
            Self::BigInt(value) => value.to_sql_checked(sql_type, out),
            Self::Date(day) => date(day).to_sql_checked(sql_type, out),
            Self::Cents(cents) => Decimal::new(cents.into(), 2).to_sql_checked(sql_type, out),
        }
    }

    // Which type is acceptable depends on the variant, so it is checked above.
    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

/// A number of cents, not negative, written as a decimal.
pub struct Money(pub i64);

impl fmt::Display for Money {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}.{:02}", self.0 / 100, self.0 % 100)
    }
}
