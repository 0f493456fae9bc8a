//! What a running body needs of its session.

use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion_common::ScalarValue;
use futures::stream::BoxStream;
use understudy_parser::Variables;
use understudy_values::{Result, ResultColumn, SqlError, SqlType};

/// A value, and its type.
#[derive(Clone, Debug)]
pub struct Datum {
    pub value: ScalarValue,
    pub sql_type: SqlType,
}

impl Datum {
    pub fn null(sql_type: SqlType) -> Datum {
        Datum { value: sql_type.null(), sql_type }
    }

    pub fn text(text: impl Into<String>) -> Datum {
        Datum { value: ScalarValue::Utf8View(Some(text.into())), sql_type: SqlType::Text }
    }

    pub(crate) fn boolean(is_true: bool) -> Datum {
        Datum { value: is_true.into(), sql_type: SqlType::Bool }
    }
}

/// The type of a variable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Declared {
    pub sql_type: SqlType,
    /// The decimals of a second that a time keeps, if not all.
    pub precision: Option<u8>,
}

impl From<SqlType> for Declared {
    fn from(sql_type: SqlType) -> Declared {
        Declared { sql_type, precision: None }
    }
}

/// What is done with a statement's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    /// They are read before anything else is run.
    AtOnce,
    /// They must stay as they are while other statements run, even across a commit.
    Later,
}

pub struct Rows {
    pub columns: Arc<[ResultColumn]>,
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

#[derive(Default)]
pub struct Outcome {
    pub rows: Option<Rows>,
    /// The rows that it has changed or copied.
    pub count: u64,
    /// Whether it is an `INSERT`, `UPDATE`, `DELETE` or `MERGE`.
    pub is_change: bool,
    /// For a `CALL`, which of the statement's parameters was given for each of its columns.
    pub outputs: Option<Vec<Option<usize>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Debug,
    Log,
    Info,
    Notice,
    Warning,
}

#[async_trait]
pub trait Host: Send {
    /// A statement that has been parsed, and whatever is kept from one run of it to the next.
    type Statement: Send;

    /// The statements of a text. It notes in `variables` which of them become their parameters.
    fn parse(&mut self, text: &str, variables: &mut Variables) -> Result<Vec<Self::Statement>>;

    /// Has a query compute no more rows than these, since later ones might have effects or errors.
    /// Any other statement is left as it is.
    fn limit(&self, statement: &mut Self::Statement, rows: usize);

    /// The value of a query that only selects one expression, if that can be had without running
    /// the query.
    fn compute(&mut self, query: &mut Self::Statement, values: &[Datum]) -> Result<Option<Datum>>;

    /// `may_commit` tells a procedure that it calls whether that can end the transaction.
    async fn run(
        &mut self,
        statement: &mut Self::Statement,
        values: &[Datum],
        wanted: Wanted,
        may_commit: bool,
    ) -> Result<Outcome>;

    /// As an assignment does, or else by way of text. The result's type has no length or precision.
    fn convert(&self, datum: Datum, to: Declared) -> Result<Datum>;

    /// As a client would be sent it. `None` for null.
    fn show(&self, datum: &Datum) -> Result<Option<String>>;

    /// The names and types of a table's or a view's columns.
    async fn columns_of(&mut self, table: &[String]) -> Result<Vec<(String, Declared)>>;

    /// `None` if there is no such type.
    fn type_named(&self, written: &str) -> Result<Option<Declared>>;

    async fn notify(&mut self, level: Level, notice: SqlError) -> Result<()>;

    /// Starts a subtransaction, within any that is open.
    async fn save(&mut self) -> Result<()>;

    /// Ends the innermost subtransaction.
    async fn release(&mut self, undoes: bool) -> Result<()>;

    /// Ends the transaction, which has no subtransaction open. Another takes its place.
    async fn end_transaction(&mut self, commits: bool, chains: bool) -> Result<()>;

    /// Called before each step. It lets other work run, and fails if the call must stop.
    async fn pause(&mut self) -> Result<()>;
}
