//! The grammar of bodies: blocks, their declarations, and the names that are in scope.

mod pieces;
mod statements;

use understudy_values::{Result, SqlError, SqlState};

use crate::conditions::{Condition, state_with_code, states_named};
use crate::lexer::{Kind, Token, tokens};
use crate::program::{
    Action, Block, Command, Declaration, Destination, Label, Language, Parameter, Piece, Program,
    Slot, Statement, Target, Variable, WrittenType,
};

/// Reading and running recurse once for each statement that encloses another.
const MAX_DEPTH: usize = 32;

/// The names that a block, a loop or the procedure itself declares.
struct Scope {
    label: Label,
    name: Option<String>,
    is_loop: bool,
    variables: Vec<(String, Slot)>,
}

struct Reader<'b> {
    body: &'b str,
    tokens: Vec<Token<'b>>,
    at: usize,
    /// Outermost first.
    scopes: Vec<Scope>,
    labels: usize,
    depth: usize,
    variables: Vec<Variable>,
    pieces: Vec<Piece>,
}

impl Program {
    /// `name` is the procedure's, and `title` what an error's context calls it.
    pub fn read(
        (name, title): (&str, &str),
        language: Language,
        parameters: &[Parameter],
        body: &str,
    ) -> Result<Program> {
        let mut reader = Reader {
            body,
            tokens: tokens(body)?,
            at: 0,
            scopes: Vec::new(),
            labels: 0,
            depth: 0,
            variables: Vec::new(),
            pieces: Vec::new(),
        };
        reader.enter(Some(name.to_owned()), false);
        let mut count = 0;
        for parameter in parameters {
            // A body in SQL cannot name a parameter that is only an output.
            let is_named = parameter.is_input || language == Language::PlPgSql;
            let slot = reader.declare(if is_named { parameter.name } else { "" });
            if is_named {
                count += 1;
                reader.alias(&format!("${count}"), slot);
            }
        }
        let mut program = Program {
            title: title.to_owned(),
            language,
            parameters: parameters.iter().map(|parameter| parameter.sql_type).collect(),
            variables: Vec::new(),
            prefers_columns: language == Language::Sql,
            pieces: Vec::new(),
            body: Vec::new(),
        };
        let body = match language {
            Language::Sql => reader.list_of_sql(parameters),
            Language::PlPgSql => reader.outermost_block(&mut program.prefers_columns),
        };
        let body = body.map_err(|error| error.within(program.context(reader.token().line)))?;
        Ok(Program { variables: reader.variables, pieces: reader.pieces, body, ..program })
    }
}

impl<'b> Reader<'b> {
    fn ahead(&self, count: usize) -> &Token<'b> {
        &self.tokens[(self.at + count).min(self.tokens.len() - 1)]
    }

    fn token(&self) -> &Token<'b> {
        self.ahead(0)
    }

    /// Whether these keywords or symbols, separated by spaces, come next.
    fn sees(&self, phrase: &str) -> bool {
        phrase.split(' ').enumerate().all(|(count, expected)| self.ahead(count).is(expected))
    }

    fn take(&mut self, phrase: &str) -> bool {
        let is_seen = self.sees(phrase);
        self.at += if is_seen { phrase.split(' ').count() } else { 0 };
        is_seen
    }

    fn take_any(&mut self, phrases: &[&'static str]) -> Option<&'static str> {
        phrases.iter().copied().find(|phrase| self.take(phrase))
    }

    fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.take(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn unexpected(&self) -> SqlError {
        SqlError::syntax(match self.token() {
            Token { kind: Kind::End, .. } => "syntax error at end of input".to_owned(),
            token => format!("syntax error at or near \"{}\"", token.text),
        })
    }

    fn name(&mut self) -> Result<String> {
        let name = self.token().name().map(str::to_owned).ok_or_else(|| self.unexpected())?;
        self.at += 1;
        Ok(name)
    }

    fn dotted_name(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.name()?];
        while self.take(".") {
            parts.push(self.name()?);
        }
        Ok(parts)
    }

    fn enter(&mut self, name: Option<String>, is_loop: bool) -> Label {
        self.labels += 1;
        self.scopes.push(Scope { label: self.labels, name, is_loop, variables: Vec::new() });
        self.labels
    }

    /// Reads the label that may follow `END`, and forgets the names that were declared.
    fn leave(&mut self) -> Result<()> {
        let own = self.scopes.pop().and_then(|scope| scope.name);
        match self.token().name() {
            Some(written) if own.as_deref() != Some(written) => {
                Err(SqlError::syntax(format!("end label \"{written}\" is not its block's label")))
            }
            Some(_) => self.name().map(drop),
            None => Ok(()),
        }
    }

    fn declare(&mut self, name: &str) -> Slot {
        self.variables.push(Variable { name: name.to_owned(), ..Variable::default() });
        self.alias(name, self.variables.len() - 1)
    }

    fn alias(&mut self, name: &str, slot: Slot) -> Slot {
        self.scopes.last_mut().expect("a body has a scope").variables.push((name.to_owned(), slot));
        slot
    }

    fn find(&self, label: Option<&str>, name: &str) -> Option<Slot> {
        self.find_all(label, name).next()
    }

    /// From the innermost outwards.
    fn find_all(&self, label: Option<&str>, name: &str) -> impl Iterator<Item = Slot> {
        let scopes = self.scopes.iter().rev();
        let scopes = scopes.filter(move |scope| label.is_none() || scope.name.as_deref() == label);
        scopes.flat_map(|scope| &scope.variables).filter(move |it| it.0 == name).map(|it| it.1)
    }

    fn target(&mut self) -> Result<Target> {
        let parts = self.dotted_name()?;
        let labelled = match &parts[..] {
            [label, name, rest @ ..] => self.find(Some(label), name).map(|slot| (slot, rest)),
            _ => None,
        };
        let found = labelled.or_else(|| Some((self.find(None, &parts[0])?, &parts[1..])));
        let Some((slot, field @ ([] | [_]))) = found else {
            return Err(SqlError::syntax(format!(
                "\"{}\" is not a known variable",
                parts.join(".")
            )));
        };
        if self.variables[slot].is_constant {
            let message =
                format!("variable \"{}\" is declared CONSTANT", self.variables[slot].name);
            return Err(SqlState::new("22005").error(message));
        }
        Ok(Target { slot, field: field.first().cloned() })
    }

    fn targets(&mut self) -> Result<Vec<Target>> {
        let mut targets = vec![self.target()?];
        while self.take(",") {
            targets.push(self.target()?);
        }
        Ok(targets)
    }

    /// The body of a procedure in SQL. The first row of its last statement gives the outputs.
    fn list_of_sql(&mut self, parameters: &[Parameter]) -> Result<Vec<Statement>> {
        // It takes the place of `FOUND`.
        self.declare("");
        let mut statements = Vec::new();
        while self.token().kind != Kind::End {
            if !self.take(";") {
                let (line, range) = (self.token().line, self.until(&[";", ""])?);
                let action = Action::Perform(self.piece("", range, 0..0, "")?);
                statements.push(Statement { line, action });
            }
        }
        let outputs = (0..parameters.len()).filter(|&slot| parameters[slot].is_output);
        let targets = Vec::from_iter(outputs.map(|slot| Target { slot, field: None }));
        if let Some(Statement { action, .. }) =
            statements.last_mut().filter(|_| !targets.is_empty())
            && let Action::Perform(sql) = *action
        {
            self.pieces[sql].rows_read = Some(1);
            let destination = Destination { targets, is_strict: false };
            *action = Action::Run(Command::Written(sql), Some(destination));
        }
        Ok(statements)
    }

    fn outermost_block(&mut self, prefers_columns: &mut bool) -> Result<Vec<Statement>> {
        self.declare("found");
        while self.take("#") {
            match self.take_any(&["variable_conflict use_column", "variable_conflict error"]) {
                Some(option) => *prefers_columns = option.ends_with("column"),
                None => {
                    let option = [self.ahead(0).text, self.ahead(1).text].join(" ");
                    return Err(SqlError::unsupported(format!("the option #{option}")));
                }
            }
        }
        let (line, label) = (self.token().line, self.label()?);
        let action = Action::Block(self.block(label)?);
        self.take(";");
        match self.token().kind {
            Kind::End => Ok(vec![Statement { line, action }]),
            _ => Err(self.unexpected()),
        }
    }

    fn label(&mut self) -> Result<Option<String>> {
        let read =
            |reader: &mut Self| reader.name().and_then(|it| reader.expect(">>").map(|()| it));
        self.take("<<").then(|| read(self)).transpose()
    }

    fn block(&mut self, name: Option<String>) -> Result<Block> {
        let (label, mut declarations) = (self.enter(name, false), Vec::new());
        if self.take("declare") {
            while !self.sees("begin") {
                if !self.take("declare") {
                    declarations.extend(self.declaration()?);
                }
            }
        }
        self.expect("begin")?;
        let body = self.statements(&["end", "exception"])?;
        let (mut handlers, error_slot) = (Vec::new(), self.variables.len());
        if self.take("exception") {
            self.enter(None, false);
            for name in ["sqlstate", "sqlerrm"] {
                let slot = self.declare(name);
                self.variables[slot].is_constant = true;
            }
            while handlers.is_empty() || !self.sees("end") {
                self.expect("when")?;
                handlers.push((self.conditions()?, self.statements(&["end", "when"])?));
            }
            self.scopes.pop();
        }
        self.expect("end")?;
        self.leave()?;
        Ok(Block { label, declarations, body, handlers, error_slot })
    }

    /// Up to and including `THEN`.
    fn conditions(&mut self) -> Result<Vec<Condition>> {
        let mut conditions = Vec::new();
        loop {
            match self.take("others") {
                true => conditions.push(Condition::Others),
                false => conditions.extend(self.condition()?.0.into_iter().map(Condition::State)),
            }
            if !self.take("or") {
                return self.expect("then").map(|()| conditions);
            }
        }
    }

    /// The codes of a condition, and how it was written.
    fn condition(&mut self) -> Result<(Vec<SqlState>, String)> {
        if !self.take("sqlstate") {
            let name = self.name()?;
            return Ok((states_named(&name)?, name));
        }
        let code = self.token().text.trim_matches('\'');
        let state = state_with_code(code).filter(|_| self.token().kind == Kind::Text);
        self.at += 1;
        Ok((vec![state.ok_or_else(|| SqlError::syntax("invalid SQLSTATE code"))?], code.to_owned()))
    }

    /// `None` for an alias.
    fn declaration(&mut self) -> Result<Option<Declaration>> {
        let (line, name) = (self.token().line, self.name()?);
        if self.scopes.last().is_some_and(|it| it.variables.iter().any(|(own, _)| *own == name)) {
            return Err(SqlError::syntax(format!("duplicate declaration of \"{name}\"")));
        } else if self.take("alias for") {
            let Target { slot, field: None } = self.target()? else {
                return Err(self.unexpected());
            };
            self.alias(&name, slot);
            return self.expect(";").map(|()| None);
        } else if ["cursor", "scroll", "no scroll", "refcursor"].iter().any(|it| self.sees(it)) {
            return Err(SqlError::unsupported("a cursor in PL/pgSQL")
                .with_hint("Use FOR .. IN SELECT .. LOOP."));
        }
        let (is_constant, written_type) = (self.take("constant"), self.written_type()?);
        if self.take("collate") {
            return Err(SqlError::unsupported("COLLATE in a variable's declaration"));
        }
        let is_not_null = self.take("not null");
        let has_default = self.take_any(&[":=", "=", "default"]).is_some();
        let default = has_default.then(|| self.expression(&[";"])).transpose()?;
        if is_not_null && !has_default {
            return Err(SqlState::NULL_VALUE_NOT_ALLOWED.error(format!(
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            )));
        }
        self.expect(";")?;
        let slot = self.declare(&name);
        self.variables[slot] = Variable { name, is_constant, is_not_null };
        Ok(Some(Declaration { slot, line, written_type, default }))
    }

    fn written_type(&mut self) -> Result<WrittenType> {
        let start = self.at;
        let mut parts = self.dotted_name()?;
        if self.take("% rowtype") {
            return Ok(WrittenType::OfTable { table: parts, column: None });
        } else if self.take("% type") {
            let column = parts.pop();
            let label = parts.first().map(String::as_str).filter(|_| parts.len() == 1);
            let variable = column.as_ref().filter(|_| parts.len() < 2);
            return match variable.and_then(|name| self.find(label, name)) {
                Some(slot) => Ok(WrittenType::Like(slot)),
                None if parts.is_empty() => Err(SqlError::syntax("%TYPE names no variable")),
                None => Ok(WrittenType::OfTable { table: parts, column }),
            };
        } else if parts == ["record"] {
            return Ok(WrittenType::Record);
        }
        self.at = start;
        let range = self.until(&[";", ":=", "=", "default", "not", "collate"])?;
        Ok(WrittenType::Named(self.text_of(range).to_owned()))
    }
}
