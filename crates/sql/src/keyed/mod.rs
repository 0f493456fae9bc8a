//! The keyed path: statements that name their rows, and so need no query.
//!
//! An `INSERT .. VALUES`, and a `SELECT`, `UPDATE` or `DELETE` of one table whose condition fixes its key or
//! its distribution columns, is compiled once into [`CompiledExpression`]s. Running it reads or locks those rows,
//! evaluates the formulas at the gateway and buffers the changes: no plan is made, optimized or sent.
//!
//! This path is only ever a short cut. Whatever it cannot compile, for any reason, goes to the general
//! planner, which either runs it or reports the error that the client sees. It may also give up while
//! running, if the rows prove too many, but only before it has changed any.

mod insert;
mod lookup;
mod projection;
mod row_constraints;
mod select;
mod source;
mod update;

use std::sync::Arc;

use arrow::array::RecordBatch;
use understudy_dialect::Result;
use understudy_rows::Row;
use understudy_transaction::Transaction;

use projection::Projection;
pub use projection::named_items;
pub use row_constraints::RowConstraints;

use crate::catalog::Table;
use crate::expression::{Arguments, Compiler};
use crate::syntax::{Action, Command};

#[derive(Debug)]
pub enum Keyed {
    Select(select::Select),
    Insert(insert::Insert),
    Update(update::Update),
}

/// How many rows a statement found or changed, and what it shows of them.
pub struct KeyedResult {
    pub count: u64,
    pub rows: Option<RecordBatch>,
    /// Only of a table that [is linked](Table::has_cross_row_constraints).
    pub changed_rows: Option<ChangedRows>,
}

impl Keyed {
    pub fn compile(compiler: &mut Compiler, command: &Command) -> Result<Option<Keyed>> {
        Ok(match command {
            Command::Select { query, lock, .. } => {
                select::Select::compile(compiler, query, *lock)?.map(Keyed::Select)
            }
            Command::Change(change) if change.with.is_none() => match change.action {
                Action::Insert { .. } => insert::Insert::compile(compiler, change)?.map(Keyed::Insert),
                _ => update::Update::compile(compiler, change)?.map(Keyed::Update),
            },
            _ => None,
        })
    }

    /// `None` if the statement is for the general planner after all.
    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
    ) -> Result<Option<KeyedResult>> {
        match self {
            Keyed::Select(select) => select.run(transaction, arguments).await,
            Keyed::Insert(insert) => insert.run(transaction, arguments).await,
            Keyed::Update(update) => update.run(transaction, arguments).await,
        }
    }

    pub fn table(&self) -> &Arc<Table> {
        match self {
            Keyed::Select(select) => &select.lookup.table,
            Keyed::Insert(insert) => &insert.constraints.table,
            Keyed::Update(update) => &update.lookup.table,
        }
    }

    pub fn shown(&self) -> Option<&Projection> {
        match self {
            Keyed::Select(select) => Some(&select.list),
            Keyed::Insert(insert) => insert.returning.as_ref(),
            Keyed::Update(update) => update.returning.as_ref(),
        }
    }

    /// How the rows are found, for `EXPLAIN`.
    pub fn explain(&self) -> String {
        match self {
            Keyed::Select(select) => select.lookup.explain(),
            Keyed::Insert(insert) => format!("Rows: {}", insert.rows.len()),
            Keyed::Update(update) => update.lookup.explain(),
        }
    }
}

/// Each row as it was and as it is, where it was and is.
pub type ChangedRows = Vec<(Option<Row>, Option<Row>)>;
