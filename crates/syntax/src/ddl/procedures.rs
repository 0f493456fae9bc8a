//! `CREATE PROCEDURE`, `CALL` and `DO`. A body is only a string here.

use serde::{Deserialize, Serialize};
use sqlparser::tokenizer::Token;
use understudy_parser::{SqlText, ast};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::definitions::Definition;
use super::functions::signature;
use crate::reader::Reader;
use crate::variables::{ROLE_VARIABLES, join_values, validate_default};
use crate::{Command, Name};

/// A procedure, as the catalog keeps it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcedureDefinition {
    /// Without its schema or its parameters.
    pub name: String,
    pub parameters: Vec<Parameter>,
    /// Otherwise it is a list of SQL statements.
    pub is_plpgsql: bool,
    pub body: String,
    /// Whether it runs with its owner's privileges, and not its caller's.
    pub is_security_definer: bool,
    /// The variables that it sets for the length of a call.
    pub settings: Vec<(String, String)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parameter {
    /// May be empty.
    pub name: String,
    /// It has no length or precision.
    pub sql_type: SqlType,
    pub mode: Mode,
    pub default: Option<SqlText>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    In,
    Out,
    InOut,
}

#[derive(Debug)]
pub enum Call {
    /// Each argument has its parameter's name, if it is given by that.
    Procedure { name: Name, arguments: Vec<(Option<String>, ast::Expr)> },
    /// The body of a `DO`.
    Block(String),
}

impl ProcedureDefinition {
    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.mode != Mode::In)
    }
}

impl Reader<'_> {
    pub(crate) fn create_procedure(&mut self, or_replace: bool) -> Result<Definition> {
        let (mut name, parameters) = (self.name()?, self.parameters()?);
        let (mut language, mut body, mut is_security_definer) = (None, None, false);
        let mut settings = Vec::<(String, String)>::new();
        while !self.is_at_end() {
            self.refuse(&["BEGIN ATOMIC", "TRANSFORM"], "CREATE PROCEDURE")?;
            self.take("EXTERNAL");
            match self.take_any(&["AS", "LANGUAGE", "SECURITY DEFINER", "SECURITY INVOKER", "SET"])
            {
                Some("AS") => body = Some(self.quoted_body()?),
                Some("LANGUAGE") => language = Some(self.language(&["sql", "plpgsql"])?),
                Some("SET") => {
                    let (variable, value) = self.setting()?;
                    settings.retain(|(earlier, _)| *earlier != variable);
                    settings.extend(value.map(|value| (variable, value)));
                }
                Some(security) => is_security_definer = security == "SECURITY DEFINER",
                None => return Err(self.unsupported("CREATE PROCEDURE ..")),
            }
        }
        let missing = |what| SqlState::new("42P13").error(format!("no {what} specified"));
        let is_plpgsql = language.ok_or_else(|| missing("language"))? == "plpgsql";
        let body = body.ok_or_else(|| missing("function body"))?;
        let own = name.pop().expect("a name has a part");
        name.push(signature(&own, &parameters));
        let procedure = ProcedureDefinition {
            name: own,
            parameters,
            is_plpgsql,
            body,
            is_security_definer,
            settings,
        };
        Ok(Definition::CreateProcedure { name, or_replace, procedure })
    }

    fn quoted_body(&mut self) -> Result<String> {
        if matches!(self.token(), Token::Word(_) | Token::Number(..) | Token::Minus) {
            return Err(self.unexpected());
        }
        self.value()
    }

    fn language(&mut self, known: &[&str]) -> Result<String> {
        match self.value()?.to_ascii_lowercase() {
            language if known.contains(&&*language) => Ok(language),
            other => Err(SqlError::unsupported(format!("a body in the language {other}"))),
        }
    }

    /// A variable's own spelling of its name, and its value unless that is the default.
    fn setting(&mut self) -> Result<(String, Option<String>)> {
        let name = self.variable()?;
        self.refuse(&["FROM CURRENT"], "a procedure's SET")?;
        if ROLE_VARIABLES.contains(&&*name) {
            return Err(SqlError::unsupported(format!("{name} in a procedure's SET")));
        }
        let Some(values) = self.assigned_values(&name)? else { return Ok((name, None)) };
        let value = join_values(&name, &values)?;
        Ok((validate_default(&name, &value)?, Some(value)))
    }

    pub(crate) fn call(&mut self) -> Result<Command> {
        let name = self.name()?;
        let arguments = self.parenthesized(|reader| match reader.token() {
            Token::RParen => Ok(Vec::new()),
            _ => reader.list(Self::argument),
        })?;
        if arguments.windows(2).any(|pair| pair[0].0.is_some() && pair[1].0.is_none()) {
            return Err(SqlError::syntax("positional argument cannot follow named argument"));
        }
        Ok(Command::Call(Box::new(Call::Procedure { name, arguments })))
    }

    fn argument(&mut self) -> Result<(Option<String>, ast::Expr)> {
        let mut name = None;
        if let Token::RArrow | Token::Assignment = self.tokens.parser.peek_nth_token_ref(1).token {
            name = Some(self.identifier()?);
            self.tokens.parser.advance_token();
        }
        Ok((name, self.expression()?))
    }

    /// What follows `DO`.
    pub(crate) fn block(&mut self) -> Result<Command> {
        let language = |reader: &mut Self| reader.language(&["plpgsql"]);
        let (first, body) = (self.after("LANGUAGE", language)?, self.quoted_body()?);
        if first.is_none() {
            self.after("LANGUAGE", language)?;
        }
        Ok(Command::Call(Box::new(Call::Block(body))))
    }
}
