//! The keyed path: a fast path for point reads and writes, which bypasses the query engine.
//!
//! It takes `INSERT .. VALUES`, and a `SELECT`, `UPDATE` or `DELETE` of one table whose condition
//! fixes the primary key or the distribution columns. It also takes `INSERT .. SELECT` and `MERGE`
//! if their rows come with the statement. The statement's expressions are compiled once. Running it
//! reads or locks the rows, evaluates the expressions at the gateway, and buffers the changes in
//! the transaction. Nothing is optimized, and no plan is sent to a worker. An insert, or an update
//! that only adds, first tries to do without the rows: see `additions`.
//!
//! Two rules keep its answers the same as those of the general planner:
//!
//! - It never decides that a statement is invalid. Whatever it cannot compile, for any reason, goes
//!   to the general planner, which either runs it or reports the error.
//! - It may give up while running, if it finds too many rows, but only before it has changed any.
//!
//! It checks the primary key, `NOT NULL` and `CHECK`. It leaves `UNIQUE` and foreign keys to
//! `statements::integrity`, and reports the changed rows for that purpose.

mod additions;
mod insert;
mod lookup;
mod merge;
mod projection;
mod row_constraints;
mod select;
mod selected;
mod serials;
mod source;
mod update;

use std::sync::Arc;

use arrow::array::RecordBatch;
use understudy_catalog::Table;
use understudy_catalog::sequences::Drawn;
use understudy_query::{Explanation, Step};
use understudy_rows::{Key, Row};
use understudy_syntax::{Action, Command};
use understudy_transaction::{Operations, StatementHistory, Transaction};
use understudy_values::Result;

pub use insert::Insert;
use projection::Projection;
pub use projection::named_items;
pub use row_constraints::RowConstraints;
pub use serials::SerialSource;

use crate::expression::{Arguments, Compiler};

/// A `COPY` or an `INSERT .. SELECT` of more rows than this takes the bulk path, which costs less
/// for each row but more for each slice.
pub const MAX_LOADED_ROWS: usize = 2_000;

#[derive(Debug)]
pub enum Keyed {
    Select(select::Select),
    Insert(Insert),
    Update(update::Update),
    Merge(merge::Merge),
}

/// How many rows a statement found or changed, and what it shows of them.
pub struct KeyedResult {
    pub count: u64,
    pub rows: Option<RecordBatch>,
    /// Present only [if they are needed](Arguments::lists_changes_of).
    pub changed_rows: Option<ChangedRows>,
}

/// A change that need not see its rows, and has yet to be sent.
pub struct Evaluated<'k> {
    pub operations: Operations,
    pub history: &'k StatementHistory,
    /// What its `RETURNING` gives, if the operations are admitted.
    pub shown: Option<RecordBatch>,
}

impl Keyed {
    /// Returns `None` if the statement does not have a form that this path takes.
    pub fn compile(compiler: &mut Compiler, command: &Command) -> Result<Option<Keyed>> {
        Ok(match command {
            Command::Select { query, lock, .. } => {
                select::Select::compile(compiler, query, lock.as_ref().map(|(mode, _)| *mode))?
                    .map(Keyed::Select)
            }
            Command::Change(change) if change.with.is_none() => match change.action {
                Action::Insert { .. } => Insert::compile(compiler, change)?.map(Keyed::Insert),
                Action::Merge { .. } => merge::Merge::compile(compiler, change)?.map(Keyed::Merge),
                Action::Search { .. } => {
                    update::Update::compile(compiler, change)?.map(Keyed::Update)
                }
            },
            _ => None,
        })
    }

    /// Returns `None`, having changed nothing, if there are too many rows for this path.
    pub async fn run(
        &self,
        transaction: &mut Transaction,
        arguments: Arguments<'_>,
        serials: SerialSource<'_>,
    ) -> Result<Option<KeyedResult>> {
        match self {
            Keyed::Select(select) => select.run(transaction, arguments).await,
            Keyed::Insert(insert) => insert.run(transaction, arguments, serials).await,
            Keyed::Update(update) => update.run(transaction, arguments).await,
            Keyed::Merge(merge) => merge.run(transaction, arguments).await,
        }
    }

    /// All that the statement does, if it is a change that need not see its rows. This sends
    /// nothing to a slice. The serials that it takes are noted in `drawn`, even if it fails. A
    /// table with constraints that span rows gets only plain inserts, which the caller must check.
    pub async fn operations(
        &self,
        transaction: &Transaction,
        arguments: Arguments<'_>,
        serials: SerialSource<'_>,
        drawn: &mut Vec<Drawn>,
    ) -> Result<Option<Evaluated<'_>>> {
        match self {
            Keyed::Insert(it) => it.operations(transaction, arguments, (serials, drawn)).await,
            Keyed::Update(update) => Ok(update
                .operations(arguments)?
                .map(|(operations, history)| Evaluated { operations, history, shown: None })),
            Keyed::Select(_) | Keyed::Merge(_) => Ok(None),
        }
    }

    pub fn has_serials(&self) -> bool {
        matches!(self, Keyed::Insert(insert) if insert.has_serials())
    }

    pub fn table(&self) -> &Arc<Table> {
        match self {
            Keyed::Select(select) => &select.lookup.table,
            Keyed::Insert(insert) => &insert.constraints.table,
            Keyed::Update(update) => &update.lookup.table,
            Keyed::Merge(merge) => &merge.lookup.table,
        }
    }

    /// The select list or the `RETURNING` list, if there is one.
    pub fn shown(&self) -> Option<&Projection> {
        match self {
            Keyed::Select(select) => Some(&select.list),
            Keyed::Insert(insert) => insert.returning.as_ref(),
            Keyed::Update(update) => update.returning.as_ref(),
            Keyed::Merge(_) => None,
        }
    }

    /// How the rows are found, for `EXPLAIN`.
    pub fn explanation(&self, verb: &str) -> Explanation {
        let how = match self {
            Keyed::Select(select) => select.lookup.explain(),
            Keyed::Insert(Insert { selected: Some(_), .. }) => "Rows: as given".to_owned(),
            Keyed::Insert(insert) => format!("Rows: {}", insert.rows.len()),
            Keyed::Update(update) => update.lookup.explain(),
            Keyed::Merge(merge) => merge.lookup.explain(),
        };
        let on = format!("on {}", self.table().name);
        Explanation::of(Step::new(
            format!("Keyed {verb}"),
            on,
            vec![Step::new(how, "", Vec::new())],
        ))
    }
}

impl Arguments<'_> {
    fn lists_changes_of(self, table: &Table) -> bool {
        self.lists_changes || table.has_cross_row_constraints()
    }
}

/// The old and the new version of each row. An insert has no old one, and a delete no new one.
pub type ChangedRows = Vec<(Option<Row>, Option<Row>)>;

/// Puts the rows in the order in which the statement named their `keys`. That decides whether a
/// reference is checked before or after an action on its own table.
fn in_order_of(keys: &[Key], table: &Table, rows: Option<ChangedRows>) -> Option<ChangedRows> {
    let mut rows = rows?;
    if table.keys_to_itself().next().is_some() {
        let places: foldhash::HashMap<&Key, usize> = keys.iter().zip(0..).collect();
        rows.sort_by_cached_key(|(old, new)| {
            places.get(&table.shape.key_of(old.as_ref().or(new.as_ref())?))
        });
    }
    Some(rows)
}
