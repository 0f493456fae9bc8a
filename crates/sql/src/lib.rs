//! Statements: what a gateway does between reading a client's message and answering it.
//!
//! A simple query is [`Session::parse`], then [`Session::prepare`] and [`Session::execute`] for each
//! statement, then [`Session::sync`]. The extended protocol makes the same calls, one for each message.
//! Whatever error the client is told of, wherever it arose, must also be reported with [`Session::fail`].
#![allow(unused, clippy::todo)]

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use understudy_dialect::{Context, Format, Result, ResultColumn, SqlError, SqlType};
use understudy_host::Host;

/// What an operator may choose about a gateway's statements.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Bytes for the parts of queries that run on the gateway.
    pub memory_bytes: usize,
    /// Where those parts spill.
    pub spill_directory: std::path::PathBuf,
}

/// What all the sessions of one gateway share. Clones share everything.
#[derive(Clone)]
pub struct Database {}

/// What a client says when it connects.
#[derive(Clone, Debug, Default)]
pub struct Login {
    pub user: String,
    pub database: String,
    /// The other start-up parameters, `options` included.
    pub parameters: Vec<(String, String)>,
}

/// Lets another connection cancel a session's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelKey {
    pub process_id: i32,
    pub secret: i32,
}

impl Database {
    /// Registers with the council, through a client that has not registered yet, and starts the
    /// transaction coordinator and the query engine.
    pub async fn start(
        host: &Host,
        council: understudy_council::Client,
        settings: Settings,
    ) -> Result<Database> {
        todo!()
    }

    pub fn connect(&self, login: Login) -> Result<Session> {
        todo!()
    }

    /// Fails the statement that the session is running, if any, with `57014`. A wrong key does nothing.
    pub fn cancel(&self, key: CancelKey) {
        todo!()
    }
}

/// One statement, parsed. Cheap to clone.
#[derive(Clone)]
pub struct Parsed {}

/// A statement whose parameters and results are known. Cheap to clone; planned again when the catalog changes.
#[derive(Clone)]
pub struct Prepared {}

impl Prepared {
    pub fn parameter_types(&self) -> &[SqlType] {
        todo!()
    }

    /// `None` for a statement that gives no rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    InTransaction,
    Failed,
}

#[derive(Clone, Debug)]
pub struct Notice {
    /// `NOTICE` or `WARNING`.
    pub severity: &'static str,
    pub report: SqlError,
}

/// How a statement answers.
pub enum Response {
    Rows(Rows),
    /// With its command tag, such as `UPDATE 3`.
    Done(String),
    /// Feed it with [`Session::copy_data`], and end it with [`Session::copy_done`] or [`Session::fail`].
    CopyIn {
        format: Format,
        columns: usize,
    },
    CopyOut(CopyOut),
    /// The statement was empty.
    Empty,
}

/// A statement's rows. They may be read later, as a suspended portal's are, until their transaction ends.
/// Dropping them stops the query.
pub struct Rows {}

impl Rows {
    pub fn columns(&self) -> &[ResultColumn] {
        todo!()
    }

    /// Honours cancel and `statement_timeout`. May be dropped and called again without losing rows.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        todo!()
    }

    /// The command tag, given how many rows the client was sent.
    pub fn tag(&self, sent: u64) -> String {
        todo!()
    }
}

/// The data of `COPY .. TO STDOUT`.
pub struct CopyOut {}

impl CopyOut {
    pub fn format(&self) -> Format {
        todo!()
    }

    pub fn columns(&self) -> usize {
        todo!()
    }

    /// Some rows, each to be sent as one `CopyData` message.
    pub async fn next(&mut self) -> Result<Option<Vec<Bytes>>> {
        todo!()
    }

    /// The command tag, once `next` has given `None`.
    pub fn tag(&self) -> String {
        todo!()
    }
}

/// One client's connection. Dropping it, even in the middle of a call, rolls back its transaction.
pub struct Session {}

impl Session {
    pub fn cancel_key(&self) -> CancelKey {
        todo!()
    }

    /// The reported parameters that changed since the last call; all of them at the first.
    pub fn take_parameter_changes(&mut self) -> Vec<(&'static str, String)> {
        todo!()
    }

    pub fn take_notices(&mut self) -> Vec<Notice> {
        todo!()
    }

    pub fn status(&self) -> TransactionStatus {
        todo!()
    }

    /// What decoding parameters and encoding results depend on.
    pub fn context(&self) -> Context {
        todo!()
    }

    /// Splits and parses a query string. Gives at least one statement, which may be the empty one.
    pub fn parse(&self, sql: &str) -> Result<Vec<Parsed>> {
        todo!()
    }

    /// Infers the parameter types that the client left open, and the result's columns.
    pub async fn prepare(&mut self, parsed: &Parsed, declared: &[Option<SqlType>]) -> Result<Prepared> {
        todo!()
    }

    /// Runs a statement of a simple query: `prepare` and `execute` in one, and cheaper.
    pub async fn run(&mut self, parsed: &Parsed) -> Result<Response> {
        todo!()
    }

    /// Outside `BEGIN`, this opens an implicit transaction that lasts until [`Session::sync`].
    pub async fn execute(&mut self, prepared: &Prepared, values: &[ScalarValue]) -> Result<Response> {
        todo!()
    }

    pub async fn copy_data(&mut self, chunk: Bytes) -> Result<()> {
        todo!()
    }

    /// Gives the command tag.
    pub async fn copy_done(&mut self) -> Result<String> {
        todo!()
    }

    /// Commits the implicit transaction, if there is one. Call it at `Sync`, and in a simple query before
    /// sending the last statement's tag. An error here has already rolled back.
    pub async fn sync(&mut self) -> Result<()> {
        todo!()
    }

    /// The client is being told of an error: rolls back an implicit transaction, or fails an explicit one.
    pub async fn fail(&mut self) {
        todo!()
    }

    /// Names a statement. The protocol and `PREPARE` share these names; only the empty one may be reused.
    pub fn name_statement(&mut self, name: &str, prepared: Prepared) -> Result<()> {
        todo!()
    }

    /// `26000` if there is none.
    pub fn named_statement(&self, name: &str) -> Result<Prepared> {
        todo!()
    }

    pub fn close_statement(&mut self, name: &str) {
        todo!()
    }
}
