//! `CREATE FUNCTION`, and the signatures by which other statements name a function.

use serde::{Deserialize, Serialize};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;
use understudy_binder::Returns;
use understudy_parser::ast::DataType;
use understudy_parser::{SqlText, name_parts};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::definitions::Definition;
use crate::Name;
use crate::reader::Reader;

/// As in PostgreSQL.
const MAX_PARAMETERS: usize = 100;

/// A function written in SQL, as the catalog keeps it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FunctionDefinition {
    /// Without its schema or its parameters.
    pub name: String,
    /// A parameter's name may be empty. No type here has a length or a precision.
    pub parameters: Vec<(String, SqlType)>,
    pub returns: Returns,
    pub is_strict: bool,
    /// What its author declared, as `pg_proc` spells it. Plans go by the body instead.
    pub volatility: char,
    pub body: SqlText,
    /// Whether the body was given by `RETURN`, so that all its names and literals were bound when
    /// the function was made. Up to format 9 only its tables were.
    #[serde(deserialize_with = "crate::old_formats::keeps_names")]
    pub keeps_names: bool,
}

/// What a function is called among its schema's relations, such as `margin(integer, numeric)`.
pub fn signature(name: &str, parameters: &[(String, SqlType)]) -> String {
    let types = Vec::from_iter(parameters.iter().map(|(_, sql_type)| sql_type.to_string()));
    format!("{name}({})", types.join(", "))
}

impl Reader<'_> {
    pub(crate) fn create_function(&mut self, or_replace: bool) -> Result<Definition> {
        let (mut name, parameters) = (self.name()?, self.parameters()?);
        self.expect("RETURNS")?;
        let mut rows_of = None;
        let returns = match self.take_any(&["TABLE", "SETOF"]) {
            Some("TABLE") => Returns::Rows(self.parameters()?),
            Some(_) => {
                let written = self.tokens.read(Parser::parse_data_type)?;
                match (SqlType::from_ast(&written), written) {
                    (Err(error), DataType::Custom(name, _))
                        if error.state == SqlState::UNDEFINED_OBJECT =>
                    {
                        rows_of = Some(name_parts(&name));
                        Returns::Rows(Vec::new())
                    }
                    (known, _) => Returns::Rows(vec![(String::new(), known?.unconstrained())]),
                }
            }
            None => Returns::Value(self.plain_type()?),
        };
        let (mut is_strict, mut volatility, mut is_sql, mut body) = (false, 'v', false, None);
        let mut keeps_names = false;
        while !self.is_at_end() {
            match self.take_any(&FUNCTION_OPTIONS) {
                Some("AS") => body = Some(function_body(&self.value()?)),
                Some("RETURN") => {
                    let value = self.sql_text(Self::expression)?;
                    (is_sql, keeps_names) = (true, true);
                    body = Some(Ok(SqlText::of("SELECT ").text(&value)));
                }
                Some("LANGUAGE") => match self.value()?.to_ascii_lowercase().as_str() {
                    "sql" => is_sql = true,
                    other => return Err(SqlError::unsupported(format!("the language {other}"))),
                },
                Some("STRICT" | "RETURNS NULL ON NULL INPUT") => is_strict = true,
                Some("IMMUTABLE") => volatility = 'i',
                Some("STABLE") => volatility = 's',
                // A call is replaced by the body, and the planner then judges that for itself.
                Some("COST" | "ROWS" | "PARALLEL") => drop(self.value()?),
                Some(_) => {}
                None => return Err(self.unsupported("CREATE FUNCTION ..")),
            }
        }
        let missing = |what| SqlState::new("42P13").error(format!("no {what} specified"));
        if !is_sql {
            return Err(missing("language"));
        }
        let body = body.ok_or_else(|| missing("function body"))??;
        let own = name.pop().expect("a name has a part");
        name.push(signature(&own, &parameters));
        let function = FunctionDefinition {
            name: own,
            parameters,
            returns,
            is_strict,
            volatility,
            body,
            keeps_names,
        };
        Ok(Definition::CreateFunction { name, or_replace, function, rows_of })
    }

    /// A function's name, which ends in its signature if its parameters are listed.
    pub(crate) fn function_name(&mut self) -> Result<Name> {
        let mut name = self.name()?;
        if let (Some(own), Token::LParen) = (name.last_mut(), self.token()) {
            *own = signature(own, &self.parameters()?);
        }
        Ok(name)
    }

    fn parameters(&mut self) -> Result<Vec<(String, SqlType)>> {
        let parameters = self.parenthesized(|reader| match reader.token() {
            Token::RParen => Ok(Vec::new()),
            _ => reader.list(Self::parameter),
        })?;
        if parameters.len() > MAX_PARAMETERS {
            let message = format!("functions cannot have more than {MAX_PARAMETERS} arguments");
            return Err(SqlState::new("54023").error(message));
        }
        Ok(parameters)
    }

    fn parameter(&mut self) -> Result<(String, SqlType)> {
        self.refuse(&["OUT", "INOUT", "VARIADIC"], "a function's parameters")?;
        self.take("IN");
        let starts_type = TYPES_OF_SEVERAL_WORDS.iter().any(|words| self.sees(words));
        let is_named = matches!(self.tokens.parser.peek_nth_token_ref(1).token, Token::Word(_));
        let name = if is_named && !starts_type { self.identifier()? } else { String::new() };
        let sql_type = self.plain_type()?;
        if self.sees("DEFAULT") || *self.token() == Token::Eq {
            return Err(SqlError::unsupported("a default for a function's parameter"));
        }
        Ok((name, sql_type))
    }

    fn plain_type(&mut self) -> Result<SqlType> {
        Ok(self.sql_type()?.unconstrained())
    }
}

const FUNCTION_OPTIONS: [&str; 14] = [
    "AS",
    "RETURN",
    "LANGUAGE",
    "STRICT",
    "RETURNS NULL ON NULL INPUT",
    "CALLED ON NULL INPUT",
    "IMMUTABLE",
    "STABLE",
    "VOLATILE",
    "COST",
    "ROWS",
    "PARALLEL",
    "SECURITY INVOKER",
    "NOT LEAKPROOF",
];

const TYPES_OF_SEVERAL_WORDS: [&str; 6] = [
    "DOUBLE PRECISION",
    "CHARACTER VARYING",
    "TIME WITH",
    "TIME WITHOUT",
    "TIMESTAMP WITH",
    "TIMESTAMP WITHOUT",
];

fn function_body(text: &str) -> Result<SqlText> {
    let read = || {
        let mut reader = Reader::new(text)?;
        reader.start_statement();
        reader.refuse(&["INSERT", "UPDATE", "DELETE", "MERGE"], "a function's body:")?;
        let query = reader.sql_text(Reader::query)?;
        reader.end_statement()?;
        match reader.start_statement() {
            true => Err(SqlError::unsupported("a function of several statements")),
            false => Ok(query),
        }
    };
    read().map_err(|error| SqlError { position: None, ..error })
}
