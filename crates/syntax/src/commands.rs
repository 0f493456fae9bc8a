//! Which statement comes next, and the grammar of those that concern only the session.

use sqlparser::tokenizer::Token;
use understudy_budget::current_bytes;
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError};

use super::ddl::definitions::Definition;
use super::reader::Reader;
use super::variables::TABLE_METHOD;
use super::{Command, Control, Discard, Parsed};

/// First words of PostgreSQL's other statements, which deserve `0A000` and not a syntax error.
const OTHER_STATEMENTS: &str = "CHECKPOINT CLUSTER IMPORT LISTEN LOAD NOTIFY REINDEX SECURITY";

impl Reader<'_> {
    pub(super) fn statement(&mut self) -> Result<Parsed> {
        self.parsed(Self::command)
    }

    pub(super) fn parsed(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<Command>,
    ) -> Result<Parsed> {
        let bytes_before = current_bytes();
        let (command, text) = self.with_text(step)?;
        let harmless = match &command {
            Command::Define(definition) => definition.harmless_text(),
            _ => None,
        };
        let text = harmless.as_deref().unwrap_or(text);
        // The text is the key of its plans.
        let parsed = match self.tokens.variables.signature() {
            none if none.is_empty() => Parsed::new(text, command),
            signature => Parsed::new(text.to_owned() + &signature, command),
        };
        let invalid_form = self.tokens.invalid_form.take().map(Box::new);
        Ok(Parsed { bytes: current_bytes().saturating_sub(bytes_before), invalid_form, ..parsed })
    }

    fn command(&mut self) -> Result<Command> {
        if let Some(change) = self.access_change()? {
            return Ok(Command::Define(Box::new(Definition::Access(change))));
        }
        let first = match self.token() {
            Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_uppercase(),
            _ => return self.data_command(),
        };
        let rest: fn(&mut Self) -> Result<Command> = match first.as_str() {
            "BEGIN" => |reader| reader.begin("BEGIN"),
            "START" => |reader| reader.begin("START TRANSACTION"),
            "COMMIT" | "END" => {
                |reader| Ok(Command::Control(Control::Commit { chain: reader.chain()? }))
            }
            "ROLLBACK" | "ABORT" => Self::rollback,
            "SAVEPOINT" => |reader| Ok(Command::Control(Control::Savepoint(reader.identifier()?))),
            "RELEASE" => |reader| Ok(Command::Control(Control::Release(reader.savepoint_name()?))),
            "CREATE" => |reader| Ok(Command::Define(Box::new(reader.create()?))),
            "ALTER" => |reader| Ok(Command::Define(Box::new(reader.alter()?))),
            "DROP" => |reader| Ok(Command::Define(Box::new(reader.drop()?))),
            "TRUNCATE" => |reader| Ok(Command::Define(Box::new(reader.truncate()?))),
            "COMMENT" => |reader| Ok(Command::Define(Box::new(reader.comment()?))),
            "REFRESH" => |reader| Ok(Command::Define(Box::new(reader.refresh()?))),
            "CALL" => Self::call,
            "DO" => Self::block,
            "COPY" => Self::copy,
            "EXPLAIN" => Self::explain,
            "LOCK" => Self::lock,
            "ANALYZE" | "ANALYSE" => |reader| reader.maintain("ANALYZE"),
            "VACUUM" => |reader| reader.maintain("VACUUM"),
            "SET" => Self::set,
            "RESET" => |reader| Ok(Command::Reset(reader.unless_all(Self::variable)?)),
            "SHOW" if self.sees("SHOW CREATE") => Self::show_create,
            "SHOW" => |reader| Ok(Command::Show(reader.unless_all(Self::variable)?)),
            "PREPARE" => Self::prepare,
            "EXECUTE" => Self::execute,
            "DEALLOCATE" => Self::deallocate,
            "DISCARD" => Self::discard,
            "DECLARE" => Self::declare,
            "FETCH" => |reader| reader.fetch(true),
            "MOVE" => |reader| reader.fetch(false),
            "UNLISTEN" => |reader| match reader.take_token(Token::Mul) {
                true => Ok(Command::Unlisten),
                false => reader.identifier().map(|_| Command::Unlisten),
            },
            "CLOSE" => |reader| Ok(Command::Close(reader.unless_all(Self::identifier)?)),
            other if OTHER_STATEMENTS.split(' ').any(|word| word == other) => {
                return Err(SqlError::unsupported(first));
            }
            _ => return self.data_command(),
        };
        self.tokens.parser.advance_token();
        rest(self)
    }

    fn begin(&mut self, tag: &'static str) -> Result<Command> {
        self.take_any(&["WORK", "TRANSACTION"]);
        Ok(Command::Control(Control::Begin { tag, read_only: self.transaction_modes()? }))
    }

    /// Whether the modes ask for a read-only transaction, if they say. A reader never has to wait
    /// for a safe snapshot, so `DEFERRABLE` holds without asking.
    fn transaction_modes(&mut self) -> Result<Option<bool>> {
        let mut read_only = None;
        while !self.is_at_end() {
            if self.take("ISOLATION LEVEL") {
                let levels =
                    ["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED", "READ UNCOMMITTED"];
                self.take_any(&levels).ok_or_else(|| self.unexpected())?;
            } else if let Some(access) = self.take_any(&["READ ONLY", "READ WRITE"]) {
                read_only = Some(access == "READ ONLY");
            } else {
                self.take("NOT");
                self.expect("DEFERRABLE")?;
            }
            self.take_token(Token::Comma);
        }
        Ok(read_only)
    }

    fn chain(&mut self) -> Result<bool> {
        self.refuse(&["PREPARED"], "COMMIT and ROLLBACK")?;
        self.take_any(&["WORK", "TRANSACTION"]);
        Ok(self.take_any(&["AND CHAIN", "AND NO CHAIN"]) == Some("AND CHAIN"))
    }

    fn rollback(&mut self) -> Result<Command> {
        let chain = self.chain()?;
        Ok(Command::Control(match !chain && self.take("TO") {
            true => Control::RollbackTo(self.savepoint_name()?),
            false => Control::Rollback { chain },
        }))
    }

    fn savepoint_name(&mut self) -> Result<String> {
        self.take("SAVEPOINT");
        self.identifier()
    }

    pub(super) fn unless_all(
        &mut self,
        one: fn(&mut Self) -> Result<String>,
    ) -> Result<Option<String>> {
        (!self.take("ALL")).then(|| one(self)).transpose()
    }

    pub(super) fn variable(&mut self) -> Result<String> {
        let spelled_out = [
            ("TIME ZONE", "timezone"),
            ("TRANSACTION ISOLATION LEVEL", "transaction_isolation"),
            ("SESSION AUTHORIZATION", "session_authorization"),
            ("NAMES", "client_encoding"),
            ("SCHEMA", "search_path"),
        ];
        match spelled_out.into_iter().find(|(phrase, _)| self.take(phrase)) {
            Some((_, name)) => Ok(name.to_owned()),
            None => Ok(self.name()?.join(".").to_ascii_lowercase()),
        }
    }

    fn set(&mut self) -> Result<Command> {
        if self.take("TRANSACTION SNAPSHOT") {
            return Ok(Command::Control(Control::SetSnapshot(self.value()?)));
        }
        self.refuse(&["CONSTRAINTS"], "SET")?;
        let for_session = self.take("SESSION CHARACTERISTICS AS");
        let local = !self.sees("SESSION AUTHORIZATION")
            && self.take_any(&["SESSION", "LOCAL"]) == Some("LOCAL");
        if self.take("TRANSACTION") {
            let read_only = self.transaction_modes()?;
            return Ok(Command::Control(Control::SetTransaction { read_only, for_session }));
        }
        let name = self.variable()?;
        Ok(Command::Set { value: self.assigned_values(&name)?, name, local })
    }

    /// What follows the variable's name in a `SET`. `None` stands for its default.
    pub(super) fn assigned_values(&mut self, name: &str) -> Result<Option<Vec<String>>> {
        if !self.take("TO") {
            self.take_token(Token::Eq);
        }
        self.refuse(&["INTERVAL"], "SET")?;
        // A layout may be longer than any other name.
        if name == TABLE_METHOD
            && matches!(self.token(), Token::Word(it) if it.quote_style.is_some())
        {
            let (_, written) = self.with_text(Self::identifier)?;
            let quoted = written.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
            let whole = quoted.ok_or_else(|| self.unexpected())?.replace("\"\"", "\"");
            self.tokens.truncated_names.retain(|long| *long != whole);
            return Ok(Some(vec![whole]));
        }
        let is_default = self.take("DEFAULT") || (name == "timezone" && self.take("LOCAL"));
        (!is_default).then(|| self.list(Self::value)).transpose()
    }

    fn explain(&mut self) -> Result<Command> {
        let mut options = super::ExplainOptions {
            analyze: self.take_any(&["ANALYZE", "ANALYSE"]).is_some(),
            asks_for_detail: self.take("VERBOSE"),
            is_json: false,
            shows_estimates: true,
            shows_times: true,
            shows_summary: true,
        };
        let opens_query = ["SELECT", "WITH", "VALUES"].iter().any(|word| self.sees_ahead(1, word))
            || self.tokens.parser.peek_nth_token_ref(1).token == Token::LParen;
        if !opens_query {
            self.optional_list(|reader| {
                match reader.identifier()?.as_str() {
                    "analyze" | "analyse" => options.analyze = reader.switch("analyze")?,
                    "costs" => options.shows_estimates = reader.switch("costs")?,
                    "timing" => options.shows_times = reader.switch("timing")?,
                    "summary" => options.shows_summary = reader.switch("summary")?,
                    "format" => match reader.value()?.to_lowercase().as_str() {
                        format @ ("text" | "json") => options.is_json = format == "json",
                        other => {
                            return Err(SqlError::unsupported(format!(
                                "EXPLAIN format \"{other}\""
                            )));
                        }
                    },
                    detail @ ("verbose" | "buffers" | "settings" | "wal") => {
                        options.asks_for_detail |= reader.switch(detail)?;
                    }
                    other => {
                        return Err(SqlError::unsupported(format!("EXPLAIN option \"{other}\"")));
                    }
                }
                Ok(())
            })?;
        }
        self.refuse(&["CREATE", "DECLARE", "EXECUTE"], "EXPLAIN")?;
        Ok(Command::Explain { statement: self.parsed(Self::data_command)?, options })
    }

    /// Readers are never blocked, so each mode comes down to what it denies to writers.
    fn lock(&mut self) -> Result<Command> {
        self.take("TABLE");
        let tables = self.list(Self::table_name)?;
        let modes = [
            ("ACCESS SHARE", None),
            ("ROW SHARE", None),
            ("ROW EXCLUSIVE", None),
            ("SHARE UPDATE EXCLUSIVE", None),
            ("SHARE ROW EXCLUSIVE", Some(LockMode::Exclusive)),
            ("SHARE", Some(LockMode::Shared)),
            ("EXCLUSIVE", Some(LockMode::Exclusive)),
            ("ACCESS EXCLUSIVE", Some(LockMode::Exclusive)),
        ];
        let mode = self.after("IN", |reader| {
            let found = modes.into_iter().find(|(phrase, _)| reader.take(phrase));
            let (_, mode) = found.ok_or_else(|| reader.unexpected())?;
            reader.expect("MODE").map(|()| mode)
        })?;
        Ok(Command::Lock {
            tables,
            never_waits: self.take("NOWAIT"),
            mode: mode.unwrap_or(Some(LockMode::Exclusive)),
        })
    }

    fn maintain(&mut self, tag: &'static str) -> Result<Command> {
        let known = &["FULL", "FREEZE", "ANALYZE"][usize::from(tag != "VACUUM")..];
        let options = self.optional_list(|reader| match reader.take_any(known) {
            Some(option) => reader.switch(option).map(|is_on| is_on && option == "FULL"),
            None => Err(reader.unsupported(tag)),
        })?;
        let is_full = options.contains(&true) || tag == "VACUUM" && self.take("FULL");
        self.take("FREEZE");
        self.refuse(&["VERBOSE"], tag)?;
        self.take("ANALYZE");
        let table = |reader: &mut Self| {
            let name = reader.name()?;
            // Statistics are forgotten for a whole table, which covers any of its columns.
            reader.optional_list(Self::identifier).map(|_| name)
        };
        let tables = if self.is_at_end() { Vec::new() } else { self.list(table)? };
        Ok(if is_full { Command::Erase(tables) } else { Command::Maintain { tag, tables } })
    }

    fn prepare(&mut self) -> Result<Command> {
        self.refuse(&["TRANSACTION"], "PREPARE")?;
        let name = self.identifier()?;
        let types = self.optional_list(|reader| Ok(reader.sql_type()?.unconstrained()))?;
        self.expect("AS")?;
        Ok(Command::Prepare { name, types, statement: self.parsed(Self::data_command)? })
    }

    fn execute(&mut self) -> Result<Command> {
        Ok(Command::Execute {
            name: self.identifier()?,
            arguments: self.optional_list(Self::expression)?,
        })
    }

    fn deallocate(&mut self) -> Result<Command> {
        self.take("PREPARE");
        Ok(Command::Deallocate(self.unless_all(Self::identifier)?))
    }

    fn discard(&mut self) -> Result<Command> {
        Ok(Command::Discard(
            match self.take_any(&["ALL", "PLANS", "SEQUENCES", "TEMP", "TEMPORARY"]) {
                Some("ALL") => Discard::All,
                Some("SEQUENCES") => Discard::Sequences,
                Some("PLANS") => Discard::Plans,
                Some(_) => Discard::Temporary,
                None => return Err(self.unsupported("DISCARD")),
            },
        ))
    }

    fn declare(&mut self) -> Result<Command> {
        let name = self.identifier()?;
        while self.take_any(&["INSENSITIVE", "ASENSITIVE", "NO SCROLL"]).is_some() {}
        self.refuse(&["BINARY", "SCROLL"], "DECLARE")?;
        self.expect("CURSOR")?;
        let is_held = self.take_any(&["WITH HOLD", "WITHOUT HOLD"]) == Some("WITH HOLD");
        self.expect("FOR")?;
        let query = self.parsed(Self::data_command)?;
        match *query.command {
            Command::Select { .. } => Ok(Command::Declare { name, query, is_held }),
            _ => Err(SqlError::syntax("a cursor must be declared for a query")),
        }
    }

    fn fetch(&mut self, send: bool) -> Result<Command> {
        self.refuse(
            &["PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD"],
            "FETCH and MOVE",
        )?;
        self.take_any(&["NEXT", "FORWARD"]);
        let count = match self.token() {
            Token::Number(..) | Token::Minus => {
                (self.value()?.parse().ok().filter(|&count| count > 0)).ok_or_else(|| {
                    SqlError::unsupported("a count that is not positive in FETCH and MOVE")
                })?
            }
            _ if self.sees("ALL") => self.expect("ALL").map(|()| u64::MAX)?,
            _ => 1,
        };
        self.take_any(&["FROM", "IN"]);
        Ok(Command::Fetch { name: self.identifier()?, count, send })
    }
}
