//! The grammar of statements.
//!
//! Queries and expressions are read by the dialect's parser. Everything around them is read here,
//! into types that have a field only for what is honoured. A general parser accepts the clauses of
//! a dozen databases, and each one that a caller forgets to look at is silently ignored; here a
//! clause that is not read is an error by construction.

pub mod build;
mod changes;
mod commands;
mod copy;
mod ddl;
mod lexer;
mod literal_rows;
mod old_formats;
mod privileges;
mod queries;
mod reader;
mod shape;
pub mod variables;

use std::num::NonZeroU64;
use std::sync::Arc;

use datafusion_common::ScalarValue;
use sqlparser::tokenizer::Token;
use understudy_binder::LockedTables;
use understudy_parser::{Tokens, Variables, ast};
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError, SqlType};

pub use changes::{Action, Arm, Assignment, Change, Conflict, ConflictTarget, Effect};
pub use copy::{Export, Load, StreamOptions};
pub use ddl::access::{AccessChange, Password, RoleOption, Target, VariableChange};
pub use ddl::definitions::{
    Alteration, ColumnSpec, Constraint, Definition, Distribution, Kind, Likeness, NewTable, NewView,
};
pub use ddl::functions::FunctionDefinition;
pub use ddl::grants::{Granting, invalid_grant};
pub use ddl::links::{
    ForeignKeySpec, Generated, IndexKind, IndexSpec, KeyOrder, ReferentialAction, SequenceOptions,
};
pub use ddl::parse_layout;
pub use ddl::policies::{PolicyAction, PolicyChange, PolicyClauses};
pub use ddl::procedures::{Call, Mode, Parameter, ProcedureDefinition};
pub use lexer::{Lexed, lex};
pub use literal_rows::LiteralRows;
pub use privileges::Privileges;
use reader::Reader;
pub use shape::{Lifted, Shape};

/// The parts of a possibly qualified name.
pub type Name = Vec<String>;

/// One statement, parsed. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Parsed {
    pub text: Arc<str>,
    pub command: Arc<Command>,
    /// The memory that both take, if it was parsed under a budget.
    pub bytes: usize,
    /// The identifiers of the whole query string that were too long. Only its first statement has
    /// them.
    pub truncated_names: Vec<String>,
    /// The error for a form in a definition that only a dump of an earlier release may have.
    pub invalid_form: Option<Box<SqlError>>,
    /// Present if the text was not parsed. `command` is then the shortcut's, which tells what kind
    /// of statement this is but lacks its values.
    pub shortcut: Option<Shortcut>,
}

/// A tree that many statements share, and the literals that one of them would put into it.
#[derive(Clone, Debug)]
pub enum Shortcut {
    Shape(Lifted),
    Template(Arc<Templated>),
}

impl Parsed {
    fn new(text: impl Into<Arc<str>>, command: Command) -> Parsed {
        Parsed {
            text: text.into(),
            command: Arc::new(command),
            truncated_names: Vec::new(),
            invalid_form: None,
            bytes: 0,
            shortcut: None,
        }
    }

    /// If it is a query, has it stop after so many rows. It must not have been cloned yet.
    pub fn limit_rows(&mut self, rows: usize) {
        let mut command = Arc::get_mut(&mut self.command);
        if let Some(Command::ModifyingWith(parts)) = command {
            command = parts.last_mut().and_then(Arc::get_mut);
        }
        if let Command::Select { query, .. } = command.expect("it has just been parsed") {
            build::limit(query, rows);
            // The text is the key of its plans, and no client's has this character.
            self.text = format!("{}\0{rows}", self.text).into();
        }
    }

    /// The cursor that it moves without giving rows, and by how many.
    pub fn as_move(&self) -> Option<(&str, NonZeroU64)> {
        match &*self.command {
            Command::Fetch { name, count, send: false } => Some((name, NonZeroU64::new(*count)?)),
            _ => None,
        }
    }

    /// Whether it matters that a query begins before this statement. It could get other rows after
    /// a change, and after a savepoint it would be closed by a rollback to that.
    pub fn affects_later_queries(&self) -> bool {
        match &*self.command {
            Command::Control(control) => matches!(control, Control::Savepoint(_)),
            Command::Empty
            | Command::Select { .. }
            | Command::Set { .. }
            | Command::Reset(_)
            | Command::Show(_)
            | Command::Prepare { .. }
            | Command::Deallocate(_)
            | Command::Fetch { .. }
            | Command::Close(_) => false,
            _ => true,
        }
    }

    /// Whether it is an insert or an update that gives no rows, and so might be sent to its slices
    /// together with others.
    pub fn may_be_held(&self) -> bool {
        let Command::Change(change) = &*self.command else { return false };
        let may_be_operations = matches!(
            change.action,
            Action::Insert { .. } | Action::Search { effect: Effect::Update(_), .. }
        );
        // An insert knows its rows beforehand, and showing their columns has no effect.
        let is_known = |item: &ast::SelectItem| {
            matches!(change.action, Action::Insert { conflict: None, .. })
                && match item {
                    ast::SelectItem::UnnamedExpr(expr)
                    | ast::SelectItem::ExprWithAlias { expr, .. } => {
                        matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_))
                    }
                    other => matches!(other, ast::SelectItem::Wildcard(_)),
                }
        };
        may_be_operations && change.with.is_none() && change.returning.iter().all(is_known)
    }

    /// The statement as it is prepared, with a plan that has these parameters. That is when a
    /// template's literals get their values.
    pub fn keeping(&self, types: &Arc<[SqlType]>, values: Vec<ScalarValue>) -> Parsed {
        let Some(Shortcut::Template(templated)) = &self.shortcut else { return self.clone() };
        let bytes = self.bytes + values.iter().map(ScalarValue::size).sum::<usize>();
        let kept = Templated { converted: Some((types.clone(), values)), ..(**templated).clone() };
        Parsed { bytes, shortcut: Some(Shortcut::Template(Arc::new(kept))), ..self.clone() }
    }
}

impl From<Shortcut> for Parsed {
    fn from(shortcut: Shortcut) -> Parsed {
        let (shared, text, of_rows) = match &shortcut {
            Shortcut::Shape(lifted) => (&lifted.shape.statement, &lifted.text, 0),
            Shortcut::Template(it) => (&it.template, &it.text, it.rows.bytes()),
        };
        Parsed {
            text: text.clone(),
            command: shared.command.clone(),
            bytes: shared.bytes + text.len() + of_rows,
            truncated_names: Vec::new(),
            invalid_form: None,
            shortcut: Some(shortcut),
        }
    }
}

#[derive(Debug)]
pub enum Command {
    Empty,
    Select {
        query: Box<ast::Query>,
        lock: Option<(LockMode, LockedTables)>,
        never_waits: bool,
    },
    Change(Box<Change>),
    /// The items of a `WITH` that holds changes, and last the statement that it belongs to. Each
    /// part finds what an earlier one gave under the name that [`build::provided`] gives its index.
    ModifyingWith(Vec<Arc<Command>>),
    Define(Box<Definition>),
    Control(Control),
    /// `CALL` or `DO`.
    Call(Box<Call>),
    CopyFrom {
        table: Name,
        columns: Vec<String>,
        options: StreamOptions,
    },
    CopyTo {
        source: Parsed,
        options: StreamOptions,
    },
    /// `COPY .. FROM` files.
    Load(Box<Load>),
    /// `COPY .. TO` files.
    Export(Box<Export>),
    Explain {
        statement: Parsed,
        options: ExplainOptions,
    },
    Lock {
        tables: Vec<Name>,
        mode: Option<LockMode>,
        never_waits: bool,
    },
    /// `ANALYZE` or `VACUUM`, by its tag. No tables means all.
    Maintain {
        tag: &'static str,
        tables: Vec<Name>,
    },
    /// `VACUUM FULL`, likewise.
    Erase(Vec<Name>),
    /// `None` restores the default.
    Set {
        name: String,
        value: Option<Vec<String>>,
        local: bool,
    },
    /// `None` stands for `ALL`, here and below.
    Reset(Option<String>),
    Show(Option<String>),
    ShowCreate(Kind, Name),
    Prepare {
        name: String,
        types: Vec<SqlType>,
        statement: Parsed,
    },
    Execute {
        name: String,
        arguments: Vec<ast::Expr>,
    },
    Deallocate(Option<String>),
    Discard(Discard),
    Declare {
        name: String,
        is_held: bool,
        query: Parsed,
    },
    /// `MOVE` is a fetch that does not `send`.
    Fetch {
        name: String,
        count: u64,
        send: bool,
    },
    Close(Option<String>),
    /// Connection pools send it. There is no `LISTEN`, so there is never anything to stop.
    Unlisten,
}

impl Command {
    /// Whether it is a query or a change of rows.
    pub fn has_plan(&self) -> bool {
        matches!(self, Command::Select { .. } | Command::Change(_) | Command::ModifyingWith(_))
    }

    /// The parts of a statement that has changes in `WITH`. Any other statement has none.
    pub fn parts(&self) -> &[Arc<Command>] {
        if let Command::ModifyingWith(parts) = self { parts } else { &[] }
    }

    /// Whether it is one of the ways in which a session can give memory back.
    pub fn may_free_memory(&self) -> bool {
        match self {
            Command::Control(control) => {
                !matches!(control, Control::Savepoint(_) | Control::Begin { .. })
            }
            Command::Deallocate(_)
            | Command::Discard(_)
            | Command::Close(_)
            | Command::Fetch { .. } => true,
            _ => false,
        }
    }

    /// The change that gives the statement its tag, if one does.
    pub fn change(&self) -> Option<&Change> {
        match self {
            Command::Change(change) => Some(change),
            Command::ModifyingWith(parts) => parts.last()?.change(),
            _ => None,
        }
    }
}

/// A change whose `VALUES` list has not been parsed, but [taken out](literal_rows) of its text.
#[derive(Clone, Debug)]
pub struct Templated {
    pub text: Arc<str>,
    pub template: Parsed,
    pub rows: Arc<LiteralRows>,
    /// For a prepared statement, the types that the template's parameters had when it was
    /// prepared, and the literals as values of those types.
    pub converted: Option<(Arc<[SqlType]>, Vec<ScalarValue>)>,
}

#[derive(Clone, Copy, Debug)]
pub struct ExplainOptions {
    pub analyze: bool,
    pub is_json: bool,
    /// `COSTS`.
    pub shows_estimates: bool,
    pub shows_times: bool,
    pub shows_summary: bool,
    /// Whether it asks for something that is never shown, such as `BUFFERS`.
    pub asks_for_detail: bool,
}

/// Isolation levels are accepted and not kept, since every transaction gets the strongest.
#[derive(Debug)]
pub enum Control {
    Begin { tag: &'static str, read_only: Option<bool> },
    SetTransaction { read_only: Option<bool>, for_session: bool },
    SetSnapshot(String),
    Commit { chain: bool },
    Rollback { chain: bool },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    All,
    Plans,
    Sequences,
    Temporary,
}

/// Returns at least one statement, which may be the empty one.
#[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
pub fn parse(sql: &str) -> Result<Vec<Parsed>> {
    parse_in_procedure(sql, &mut Variables::default())
}

/// As in PostgreSQL, only these statements can name a procedure's variables.
const TAKE_VARIABLES: [&str; 9] =
    ["SELECT", "WITH", "VALUES", "INSERT", "UPDATE", "DELETE", "MERGE", "CALL", "CREATE"];

/// As [`parse`], and notes which of the variables the text names.
pub fn parse_in_procedure(sql: &str, variables: &mut Variables) -> Result<Vec<Parsed>> {
    let read = |tokens| {
        let (mut reader, mut statements) = (Reader::of(sql, tokens), Vec::new());
        if *reader.token() == Token::LParen || TAKE_VARIABLES.iter().any(|it| reader.sees(it)) {
            reader.tokens.variables = variables.clone();
        }
        while reader.start_statement() {
            understudy_values::checkpoint()?;
            statements.push(reader.statement()?);
            reader.end_statement()?;
        }
        if statements.is_empty() {
            statements.push(Parsed::new("", Command::Empty));
        }
        statements[0].truncated_names = reader.tokens.truncated_names;
        Ok((statements, reader.tokens.variables))
    };
    let statements;
    (statements, *variables) = Tokens::either_way(sql, read)?;
    Ok(statements)
}

/// The whole text as the type of a variable or a column, with the decimals of a second that it
/// keeps.
pub fn parse_type(text: &str) -> Result<(SqlType, Option<u8>)> {
    let mut reader = Reader::new(text)?;
    let data_type = reader.tokens.read(sqlparser::parser::Parser::parse_data_type)?;
    reader.expect_token(Token::EOF)?;
    SqlType::with_precision(&data_type)
}
