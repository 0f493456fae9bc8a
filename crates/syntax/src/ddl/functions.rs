//! `CREATE FUNCTION`, and the signatures by which other statements name a function.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;
use understudy_binder::Returns;
use understudy_parser::ast::DataType;
use understudy_parser::{SqlText, Tokens, name_parts};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::definitions::Definition;
use super::procedures::{Mode, Parameter};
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
    /// Those of its last parameters. The catalog keeps them beside the rest.
    #[serde(skip)]
    pub defaults: Vec<SqlText>,
}

impl FunctionDefinition {
    /// How many arguments a call may have.
    pub fn argument_counts(&self) -> RangeInclusive<usize> {
        self.parameters.len() - self.defaults.len()..=self.parameters.len()
    }
}

/// What a function is called among its schema's relations, such as `margin(integer, numeric)`.
pub fn signature(name: &str, parameters: &[Parameter]) -> String {
    let inputs = parameters.iter().filter(|parameter| parameter.mode != Mode::Out);
    let types = Vec::from_iter(inputs.map(|parameter| parameter.sql_type.to_string()));
    format!("{name}({})", types.join(", "))
}

impl Reader<'_> {
    pub(crate) fn create_function(&mut self, or_replace: bool) -> Result<Definition> {
        let (mut name, written) = (self.name()?, self.parameters()?);
        let parameters = inputs(&written)?;
        self.expect("RETURNS")?;
        let mut rows_of = None;
        let returns = match self.take_any(&["TABLE", "SETOF"]) {
            Some("TABLE") => match self.parameters()? {
                columns if columns.iter().all(|it| it.default.is_none()) => {
                    Returns::Rows(inputs(&columns)?)
                }
                _ => {
                    return Err(SqlError::syntax(
                        "a column of RETURNS TABLE cannot have a default",
                    ));
                }
            },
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
                    other => {
                        let error =
                            SqlError::unsupported(format!("a function in the language {other}"));
                        return Err(error.with_hint("Write it in SQL, or as a procedure."));
                    }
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
        name.push(signature(&own, &written));
        let function = FunctionDefinition {
            name: own,
            parameters,
            returns,
            is_strict,
            volatility,
            body,
            keeps_names,
            defaults: written.into_iter().filter_map(|parameter| parameter.default).collect(),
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

    pub(super) fn parameters(&mut self) -> Result<Vec<Parameter>> {
        let parameters = self.parenthesized(|reader| match reader.token() {
            Token::RParen => Ok(Vec::new()),
            _ => reader.list(Self::parameter),
        })?;
        if parameters.len() > MAX_PARAMETERS {
            let message = format!("functions cannot have more than {MAX_PARAMETERS} arguments");
            return Err(SqlState::new("54023").error(message));
        }
        let invalid = |message: String| Err(SqlState::new("42P13").error(message));
        for (at, Parameter { name, default, .. }) in parameters.iter().enumerate() {
            let mut earlier = parameters[..at].iter();
            if default.is_none() && earlier.clone().any(|it| it.default.is_some()) {
                return invalid(
                    "parameters after one with a default must also have defaults".into(),
                );
            } else if !name.is_empty() && earlier.any(|it| it.name == *name) {
                return invalid(format!("parameter name \"{name}\" used more than once"));
            }
        }
        Ok(parameters)
    }

    fn parameter(&mut self) -> Result<Parameter> {
        let mut mode = self.mode()?;
        let starts_type = TYPES_OF_SEVERAL_WORDS.iter().any(|words| self.sees(words));
        let is_named = matches!(self.tokens.parser.peek_nth_token_ref(1).token, Token::Word(_))
            && !self.sees_ahead(1, "DEFAULT");
        let name = if is_named && !starts_type { self.identifier()? } else { String::new() };
        if mode.is_none() {
            mode = self.mode()?;
        }
        let (mode, sql_type) = (mode.unwrap_or(Mode::In), self.plain_type()?);
        let has_default = self.take("DEFAULT") || self.take_token(Token::Eq);
        let default = has_default.then(|| self.sql_text(Self::expression)).transpose()?;
        if has_default && mode == Mode::Out {
            return Err(
                SqlState::new("42P13").error("only input parameters can have default values")
            );
        }
        Ok(Parameter { name, sql_type, mode, default })
    }

    fn mode(&mut self) -> Result<Option<Mode>> {
        self.refuse(&["VARIADIC"], "a list of parameters")?;
        let modes =
            [("INOUT", Mode::InOut), ("IN OUT", Mode::InOut), ("IN", Mode::In), ("OUT", Mode::Out)];
        Ok(modes.into_iter().find(|(words, _)| self.take(words)).map(|(_, mode)| mode))
    }

    fn plain_type(&mut self) -> Result<SqlType> {
        Ok(self.sql_type()?.unconstrained())
    }
}

/// A function has no other parameters.
fn inputs(parameters: &[Parameter]) -> Result<Vec<(String, SqlType)>> {
    let input = |parameter: &Parameter| match parameter.mode {
        Mode::In => Ok((parameter.name.clone(), parameter.sql_type)),
        _ => Err(SqlError::unsupported("OUT or INOUT in a function's parameters")),
    };
    parameters.iter().map(input).collect()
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
    let read = |tokens| {
        let mut reader = Reader::of(text, tokens);
        reader.start_statement();
        reader.refuse(&["INSERT", "UPDATE", "DELETE", "MERGE"], "a function's body")?;
        let query = reader.sql_text(Reader::query)?;
        reader.end_statement()?;
        match reader.start_statement() {
            true => Err(SqlError::unsupported("a function of several statements")),
            false => Ok(query),
        }
    };
    Tokens::either_way(text, read).map_err(|error| SqlError { position: None, ..error })
}
