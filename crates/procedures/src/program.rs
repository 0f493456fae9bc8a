//! A body once it has been read. Each name of a variable has become its [`Slot`].

use understudy_values::{SqlState, SqlType};

use crate::conditions::Condition;
use crate::host::Level;

/// A variable's place in the frame of a call. The parameters come first, and then `FOUND`.
pub type Slot = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    Sql,
    PlPgSql,
}

pub struct Parameter<'p> {
    /// May be empty.
    pub name: &'p str,
    pub sql_type: SqlType,
    pub is_input: bool,
    pub is_output: bool,
}

/// What a procedure or a `DO` runs.
#[derive(Debug)]
pub struct Program {
    /// What an error's context calls it.
    pub(crate) title: String,
    pub(crate) language: Language,
    pub(crate) parameters: Vec<SqlType>,
    pub(crate) variables: Vec<Variable>,
    /// Whether a name that is both a column's and a variable's means the column, and is no error.
    pub(crate) prefers_columns: bool,
    /// Each piece of SQL, by its number.
    pub(crate) pieces: Vec<Piece>,
    pub(crate) body: Vec<Statement>,
}

#[derive(Debug, Default)]
pub struct Variable {
    pub name: String,
    pub is_constant: bool,
    pub is_not_null: bool,
}

/// A statement. An expression is kept as the query that selects it.
#[derive(Debug)]
pub struct Piece {
    pub text: String,
    pub line: u32,
    /// The variables that it may name, each with a way to spell it. Of those that are spelled
    /// alike, the innermost is first.
    pub names: Vec<(Vec<String>, Slot)>,
    /// The variables that `$1`, `$2` and so on mean, as far as it names any.
    pub numbered: Vec<Slot>,
    /// How many of its rows are read, if not all.
    pub rows_read: Option<usize>,
}

/// The number of a [`Piece`].
pub type Sql = usize;

#[derive(Debug)]
pub struct Statement {
    pub line: u32,
    pub action: Action,
}

/// A variable, or one field of a record.
#[derive(Clone, Debug)]
pub struct Target {
    pub slot: Slot,
    pub field: Option<String>,
}

#[derive(Debug)]
pub struct Destination {
    pub targets: Vec<Target>,
    pub is_strict: bool,
}

/// A statement that is written in the body, or one that is computed.
#[derive(Debug)]
pub enum Command {
    Written(Sql),
    Computed { text: Sql, using: Vec<Sql> },
}

/// A block or a loop that `EXIT` or `CONTINUE` can name.
pub type Label = usize;

#[derive(Debug)]
pub enum Action {
    Block(Block),
    Assign(Target, Sql),
    /// Runs the statements of the first condition that holds, or else the last list.
    If(Vec<(Sql, Vec<Statement>)>, Vec<Statement>),
    /// Gives a variable the value of an expression, whatever its type.
    Remember(Slot, Sql),
    Loop {
        label: Label,
        kind: Loop,
        body: Vec<Statement>,
    },
    Leave {
        label: Label,
        continues: bool,
        condition: Option<Sql>,
    },
    Return,
    Run(Command, Option<Destination>),
    /// A statement whose rows, if any, are dropped.
    Perform(Sql),
    Diagnose(Vec<(Target, Diagnostic)>),
    Raise(Raise),
    /// Raises the error that is being handled.
    RaiseAgain,
    Fail(SqlState, &'static str),
    Assert {
        condition: Sql,
        message: Option<Sql>,
    },
    End {
        commits: bool,
        chains: bool,
    },
}

#[derive(Debug)]
pub struct Block {
    pub label: Label,
    pub declarations: Vec<Declaration>,
    pub body: Vec<Statement>,
    pub handlers: Vec<(Vec<Condition>, Vec<Statement>)>,
    /// `SQLSTATE`, and in the next slot `SQLERRM`, if it has handlers.
    pub error_slot: Slot,
}

#[derive(Debug)]
pub struct Declaration {
    pub slot: Slot,
    pub line: u32,
    pub written_type: WrittenType,
    pub default: Option<Sql>,
}

#[derive(Debug)]
pub enum WrittenType {
    /// A type's name, or a table's.
    Named(String),
    Record,
    /// `variable%TYPE`.
    Like(Slot),
    /// `table%ROWTYPE`, or `table.column%TYPE`.
    OfTable {
        table: Vec<String>,
        column: Option<String>,
    },
}

#[derive(Debug)]
pub enum Loop {
    Forever,
    While(Sql),
    Count { counter: Slot, first: Sql, last: Sql, step: Option<Sql>, is_reversed: bool },
    Rows(Vec<Target>, Command),
    Elements(Target, Sql),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diagnostic {
    RowCount,
    State,
    Message,
    Detail,
    Hint,
    Context,
}

#[derive(Debug, Default)]
pub struct Raise {
    /// `None` for an error.
    pub level: Option<Level>,
    /// The code, and how it was written.
    pub condition: Option<(SqlState, String)>,
    /// The format, and then a value for each `%` in it.
    pub format: Vec<Sql>,
    pub options: Vec<(Diagnostic, Sql)>,
}

impl Program {
    /// The text of each statement in it, and that of a query for each expression, with its line.
    pub fn sql(&self) -> impl Iterator<Item = (&str, u32)> {
        self.pieces.iter().map(|piece| (&*piece.text, piece.line))
    }

    /// What an error says of where it arose.
    pub fn context(&self, line: u32) -> String {
        match self.language {
            Language::Sql => format!("SQL function {} line {line}", self.title),
            Language::PlPgSql => format!("PL/pgSQL function {} line {line}", self.title),
        }
    }
}
