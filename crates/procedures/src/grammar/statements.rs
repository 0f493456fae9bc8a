//! The statements of PL/pgSQL.

use understudy_values::{Result, SqlError, SqlState, checkpoint};

use super::{MAX_DEPTH, Reader};
use crate::host::Level;
use crate::lexer::Kind;
use crate::program::{Action, Command, Destination, Diagnostic, Loop, Raise, Sql, Statement};

const LEVELS: [(&str, Option<Level>); 6] = [
    ("debug", Some(Level::Debug)),
    ("log", Some(Level::Log)),
    ("info", Some(Level::Info)),
    ("notice", Some(Level::Notice)),
    ("warning", Some(Level::Warning)),
    ("exception", None),
];

const OPTIONS: [(&str, Diagnostic); 4] = [
    ("errcode", Diagnostic::State),
    ("message", Diagnostic::Message),
    ("detail", Diagnostic::Detail),
    ("hint", Diagnostic::Hint),
];

const STACKED: [(&str, Diagnostic); 5] = [
    ("returned_sqlstate", Diagnostic::State),
    ("message_text", Diagnostic::Message),
    ("pg_exception_detail", Diagnostic::Detail),
    ("pg_exception_hint", Diagnostic::Hint),
    ("pg_exception_context", Diagnostic::Context),
];

/// The variable that holds the value of a simple `CASE`.
const CASE_VALUE: &str = "value of CASE";

impl Reader<'_> {
    /// Reads as far as one of `ends`.
    pub(super) fn statements(&mut self, ends: &[&str]) -> Result<Vec<Statement>> {
        if self.depth == MAX_DEPTH {
            let message = format!("statements can be nested at most {MAX_DEPTH} deep");
            return Err(SqlState::STATEMENT_TOO_COMPLEX.error(message));
        }
        self.depth += 1;
        let mut statements = Vec::new();
        while !ends.iter().any(|end| self.sees(end)) {
            checkpoint()?;
            let line = self.token().line;
            statements.extend(self.actions()?.into_iter().map(|action| Statement { line, action }));
            self.expect(";")?;
        }
        self.depth -= 1;
        Ok(statements)
    }

    fn sees_assignment(&self) -> bool {
        let mut count = 1;
        while self.ahead(count).is(".") {
            count += 2;
        }
        self.token().name().is_some() && [":=", "=", "["].iter().any(|it| self.ahead(count).is(it))
    }

    /// What one statement does.
    fn actions(&mut self) -> Result<Vec<Action>> {
        if self.sees_assignment() {
            let target = self.target()?;
            if self.take_any(&[":=", "="]).is_none() {
                return Err(SqlError::unsupported("an assignment to an element of an array"));
            }
            return Ok(vec![Action::Assign(target, self.expression(&[";"])?)]);
        }
        let label = self.label()?;
        let word =
            if let Kind::Word(word) = &self.token().kind { word.clone() } else { String::new() };
        let read: fn(&mut Self) -> Result<Action> = match &*word {
            "declare" | "begin" => return Ok(vec![Action::Block(self.block(label)?)]),
            "loop" | "while" | "for" | "foreach" => return Ok(vec![self.repetition(label)?]),
            _ if label.is_some() => return Err(self.unexpected()),
            "end" | "else" | "elsif" | "when" | "exception" => return Err(self.unexpected()),
            "null" => return self.expect("null").map(|()| Vec::new()),
            "case" => return self.case(),
            "if" => Self::conditional,
            "exit" => |reader| reader.leaving(false),
            "continue" => |reader| reader.leaving(true),
            "return" => |reader| match reader.sees(";") {
                true => Ok(Action::Return),
                false => Err(SqlError::syntax("RETURN cannot have a parameter in a procedure")),
            },
            "perform" => |reader| reader.expression(&[";"]).map(Action::Perform),
            "execute" => Self::execution,
            "get" => Self::diagnostics,
            "raise" => Self::raise,
            "assert" => |reader| {
                let condition = reader.expression(&[",", ";"])?;
                let message = reader.take(",").then(|| reader.expression(&[";"])).transpose()?;
                Ok(Action::Assert { condition, message })
            },
            "commit" => |reader| Ok(reader.ending(true)),
            "rollback" => |reader| Ok(reader.ending(false)),
            "open" | "fetch" | "move" | "close" => {
                return Err(SqlError::unsupported("a cursor in PL/pgSQL"));
            }
            _ => return Ok(vec![self.sql_statement()?]),
        };
        self.at += 1;
        Ok(vec![read(self)?])
    }

    fn ending(&mut self, commits: bool) -> Action {
        let chains = self.take_any(&["and chain", "and no chain"]) == Some("and chain");
        Action::End { commits, chains }
    }

    fn conditional(&mut self) -> Result<Action> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.take_any(&["elsif", "elseif"]).is_some() {
            let condition = self.expression(&["then"])?;
            self.expect("then")?;
            branches.push((condition, self.statements(&["elsif", "elseif", "else", "end"])?));
        }
        let otherwise = if self.take("else") { self.statements(&["end"])? } else { Vec::new() };
        self.expect("end if").map(|()| Action::If(branches, otherwise))
    }

    fn case(&mut self) -> Result<Vec<Action>> {
        let line = self.token().line;
        self.expect("case")?;
        let value = (!self.sees("when")).then(|| self.expression(&["when"])).transpose()?;
        self.enter(None, false);
        let remembered = value.map(|value| (self.declare(CASE_VALUE), value));
        let mut branches = Vec::new();
        while branches.is_empty() || self.sees("when") {
            self.expect("when")?;
            let range = self.until(&["then"])?;
            let condition = match remembered {
                None => self.piece("SELECT ", range, 0..0, "")?,
                Some((slot, _)) => {
                    let sql =
                        self.piece(&format!("SELECT \"{CASE_VALUE}\" IN ("), range, 0..0, ")")?;
                    self.pieces[sql].names.push((vec![CASE_VALUE.to_owned()], slot));
                    sql
                }
            };
            self.expect("then")?;
            branches.push((condition, self.statements(&["when", "else", "end"])?));
        }
        let action = Action::Fail(SqlState::new("20000"), "case not found");
        let otherwise = match self.take("else") {
            true => self.statements(&["end"])?,
            false => vec![Statement { line, action }],
        };
        self.scopes.pop();
        self.expect("end case")?;
        let remembering = remembered.map(|(slot, value)| Action::Remember(slot, value));
        Ok(remembering.into_iter().chain([Action::If(branches, otherwise)]).collect())
    }

    fn repetition(&mut self, name: Option<String>) -> Result<Action> {
        let label = self.enter(name, true);
        let kind = match self.take_any(&["while", "for", "foreach"]) {
            None => Loop::Forever,
            Some("while") => Loop::While(self.expression(&["loop"])?),
            Some("for") => self.for_loop()?,
            Some(_) => {
                let target = self.target()?;
                if self.sees("slice") {
                    return Err(SqlError::unsupported("FOREACH .. SLICE"));
                }
                self.expect("in array")?;
                Loop::Elements(target, self.expression(&["loop"])?)
            }
        };
        self.expect("loop")?;
        let body = self.statements(&["end"])?;
        self.expect("end loop")?;
        self.leave().map(|()| Action::Loop { label, kind, body })
    }

    /// Only what follows `IN` tells whether the name before it is declared by the loop.
    fn for_loop(&mut self) -> Result<Loop> {
        let names = self.until(&["in"])?;
        self.expect("in")?;
        let command = if self.take("execute") {
            self.computed(&["loop"], &mut None)?
        } else {
            let (is_reversed, range) = (self.take("reverse"), self.until(&["..", "loop"])?);
            if self.take("..") {
                let first = self.piece("SELECT ", range, 0..0, "")?;
                let last = self.expression(&["by", "loop"])?;
                let step = self.take("by").then(|| self.expression(&["loop"])).transpose()?;
                let name = self.tokens[names.start].name().filter(|_| names.len() == 1);
                let name = name.map(str::to_owned).ok_or_else(|| {
                    SqlError::syntax("integer FOR loop must have only one target variable")
                })?;
                return Ok(Loop::Count {
                    counter: self.declare(&name),
                    first,
                    last,
                    step,
                    is_reversed,
                });
            } else if is_reversed {
                return Err(SqlError::syntax("cannot specify REVERSE in query FOR loop"));
            }
            Command::Written(self.piece("", range, 0..0, "")?)
        };
        let end = std::mem::replace(&mut self.at, names.start);
        let targets = self.targets()?;
        self.expect("in")?;
        self.at = end;
        Ok(Loop::Rows(targets, command))
    }

    fn leaving(&mut self, continues: bool) -> Result<Action> {
        let name = (!self.sees(";") && !self.sees("when")).then(|| self.name()).transpose()?;
        // The outermost scope is the procedure's, which is no block.
        let mut scopes = self.scopes[1..].iter().rev();
        let scope = scopes.find(|it| if name.is_some() { it.name == name } else { it.is_loop });
        let Some(label) = scope.filter(|it| it.is_loop || !continues).map(|it| it.label) else {
            let verb = if continues { "CONTINUE" } else { "EXIT" };
            return Err(SqlError::syntax(match name {
                Some(name) => format!("{verb} is in no loop or block with the label \"{name}\""),
                None => format!("{verb} cannot be used outside a loop"),
            }));
        };
        let condition = self.take("when").then(|| self.expression(&[";"])).transpose()?;
        Ok(Action::Leave { label, continues, condition })
    }

    fn destination(&mut self) -> Result<Destination> {
        Ok(Destination { is_strict: self.take("strict"), targets: self.targets()? })
    }

    fn execution(&mut self) -> Result<Action> {
        let mut destination = None;
        Ok(Action::Run(self.computed(&[";", "into"], &mut destination)?, destination))
    }

    /// What follows `EXECUTE`. It may have a destination if `INTO` is among the `ends`.
    fn computed(
        &mut self,
        ends: &[&str],
        destination: &mut Option<Destination>,
    ) -> Result<Command> {
        let ends = [ends, &["using", ","]].concat();
        let (text, mut using) = (self.expression(&ends)?, Vec::new());
        loop {
            if destination.is_none() && ends.contains(&"into") && self.take("into") {
                *destination = Some(self.destination()?);
            } else if self.take(if using.is_empty() { "using" } else { "," }) {
                using.push(self.expression(&ends)?);
            } else {
                return Ok(Command::Computed { text, using });
            }
        }
    }

    fn sql_statement(&mut self) -> Result<Action> {
        let range = self.until(&[";"])?;
        let is_destination = |&at: &usize| {
            let names_table =
                ["insert", "merge", "as", "."].iter().any(|it| self.tokens[at - 1].is(it));
            self.tokens[at].is("into") && !names_table
        };
        let (mut gap, mut destination) = (0..0, None);
        if let Some(at) = range.clone().skip(1).find(is_destination) {
            self.at = at + 1;
            destination = Some(self.destination()?);
            gap = at..std::mem::replace(&mut self.at, range.end);
        }
        let sql = self.piece("", range, gap, "")?;
        self.pieces[sql].rows_read = destination.as_ref().map(|it| 1 + usize::from(it.is_strict));
        Ok(Action::Run(Command::Written(sql), destination))
    }

    fn diagnostics(&mut self) -> Result<Action> {
        let known = match self.take_any(&["stacked", "current"]) {
            Some("stacked") => &STACKED[..],
            _ => &[("row_count", Diagnostic::RowCount)],
        };
        self.expect("diagnostics")?;
        let mut items = Vec::new();
        while items.is_empty() || self.take(",") {
            let target = self.target()?;
            self.take_any(&[":=", "="]).ok_or_else(|| self.unexpected())?;
            items.push((target, self.item(known, "GET DIAGNOSTICS")?));
        }
        Ok(Action::Diagnose(items))
    }

    fn item(&mut self, known: &[(&str, Diagnostic)], statement: &str) -> Result<Diagnostic> {
        let name = self.name()?;
        let unknown = || SqlError::unsupported(format!("{} in {statement}", name.to_uppercase()));
        known.iter().find(|it| it.0 == name).map(|it| it.1).ok_or_else(unknown)
    }

    fn raise(&mut self) -> Result<Action> {
        if self.sees(";") {
            return Ok(Action::RaiseAgain);
        }
        let level = LEVELS.iter().find(|(word, _)| self.take(word)).and_then(|it| it.1);
        let mut raise = Raise { level, ..Raise::default() };
        if self.token().kind == Kind::Text {
            raise.format = self.format()?;
        } else if !self.sees("using") {
            raise.condition = self.condition().map(|(states, name)| Some((states[0], name)))?;
        }
        while self.take(if raise.options.is_empty() { "using" } else { "," }) {
            let option = self.item(&OPTIONS, "RAISE .. USING")?;
            self.take_any(&[":=", "="]).ok_or_else(|| self.unexpected())?;
            let is_repeated = raise.options.iter().any(|it| it.0 == option)
                || option == Diagnostic::Message && !raise.format.is_empty()
                || option == Diagnostic::State && raise.condition.is_some();
            if is_repeated {
                return Err(SqlError::syntax("RAISE option already specified"));
            }
            raise.options.push((option, self.expression(&[",", ";"])?));
        }
        Ok(Action::Raise(raise))
    }

    fn format(&mut self) -> Result<Vec<Sql>> {
        let places = self.token().text.replace("%%", "").matches('%').count();
        let mut parts = Vec::new();
        while parts.is_empty() || self.take(",") {
            parts.push(self.expression(&[",", ";", "using"])?);
        }
        match (parts.len() - 1).cmp(&places) {
            std::cmp::Ordering::Less => {
                Err(SqlError::syntax("too few parameters specified for RAISE"))
            }
            std::cmp::Ordering::Equal => Ok(parts),
            _ => Err(SqlError::syntax("too many parameters specified for RAISE")),
        }
    }
}
