//! Changes that have been evaluated, and are held back so that they can be sent together.
//!
//! A held statement has had no effect, except to draw serials, and those can be given back. So it
//! can always be forgotten, and run again in the ordinary way.
//!
//! Inserts into a table with `UNIQUE` or foreign keys go only with each other. They are checked as
//! one statement of all their rows would be, and are undone if that fails.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use understudy_catalog::Table;
use understudy_catalog::error::failed;
use understudy_catalog::sequences::{Counters, Drawn};
use understudy_compiler::expression::Arguments;
use understudy_compiler::keyed::{Evaluated, SerialSource};
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_compiler::scope::LastSequenceValues;
use understudy_host::probe;
use understudy_syntax::Parsed;
use understudy_transaction::{Joining, Together, Transaction};
use understudy_values::{Result, SqlState};

use super::execute::{Candidate, admit};
use super::integrity::{TableChange, enforce_constraints};
use crate::context::{ClientState, StatementContext};

/// A check of many more values would read its whole table.
const MAX_CHECKED_ROWS: usize = 1_000;

#[derive(Default)]
pub struct Held {
    together: Together,
    pub statements: Vec<(Parsed, Arc<Plan>)>,
    /// The table that they all insert into, if their rows must be checked against others.
    checked: Option<Arc<Table>>,
    /// The rows that the latest returns, if it has a `RETURNING`.
    pub shown: Option<RecordBatch>,
    drawn: Vec<Drawn>,
    /// What `currval` and `lastval` gave before anything was drawn.
    last_values: Option<LastSequenceValues>,
}

impl Held {
    pub fn is_full(&self) -> bool {
        self.together.is_full()
    }

    /// Puts a statement with the others, if it can go with them.
    fn join(
        &mut self,
        transaction: &Transaction,
        table: &Arc<Table>,
        Evaluated { operations, history, shown }: Evaluated,
    ) -> Joining {
        let needs_checks = operations.columns.is_empty() && table.has_cross_row_constraints();
        let has_room = self.together.rows() + operations.rows.len() <= MAX_CHECKED_ROWS;
        let fits = match &self.checked {
            Some(checked) => needs_checks && checked.oid == table.oid && has_room,
            None => !needs_checks || self.statements.is_empty(),
        };
        if !fits {
            return Joining::AfterThese;
        }
        let joining = transaction.join(&mut self.together, operations, history);
        if needs_checks && joining == Joining::Joined {
            self.checked = Some(table.clone());
        }
        self.shown = shown;
        joining
    }

    /// Evaluates one more statement. Unless it has joined, it has had no effect.
    pub async fn add(
        &mut self,
        context: &mut StatementContext<'_>,
        statement: &Parsed,
        candidate: Candidate<'_>,
    ) -> Result<Joining> {
        let Candidate { plan, values, repetitions, .. } = &candidate;
        // Only a plan that serves once can call a function that acts, other than `set_config`.
        let (Some(ExecutionPath::Keyed(keyed)), false) =
            (&plan.path, plan.dependencies.is_single_use)
        else {
            return Ok(Joining::Alone);
        };
        admit(context, &candidate)?;
        let (counters, client) = (context.services.counters(), &*context.client);
        if keyed.has_serials() {
            self.last_values.get_or_insert_with(|| client.identity.last_values.lock().clone());
        }
        let serials =
            SerialSource { counters, identity: &client.identity, moments: &client.moments };
        let (repetitions, drawn_before) = (*repetitions, self.drawn.len());
        let arguments =
            Arguments { values, repetitions, context: context.evaluation, lists_changes: false };
        let evaluated =
            keyed.operations(context.transaction, arguments, serials, &mut self.drawn).await;
        let sets_variables = !client.pending_settings.take().is_empty();
        let joining = evaluated.map(|operations| match operations.filter(|_| !sets_variables) {
            Some(evaluated) => self.join(context.transaction, keyed.table(), evaluated),
            None => Joining::Alone,
        });
        match joining {
            Ok(Joining::Joined) => self.statements.push((statement.clone(), plan.clone())),
            _ => counters.give_back(self.drawn.drain(drawn_before..)),
        }
        joining
    }

    /// Runs them, and gives their tags. `None` if they have had no effect.
    pub async fn send(
        &mut self,
        context: &mut StatementContext<'_>,
    ) -> Result<Option<Vec<String>>> {
        let together = std::mem::take(&mut self.together);
        let counts = match self.checked.take() {
            Some(table) => Box::pin(insert_and_check(context, table, together)).await?,
            None => context.transaction.try_together(together).await.map_err(failed)?,
        };
        let tag = |((statement, plan), count): (&(Parsed, Arc<Plan>), u64)| {
            let change = statement.command.change().expect("only changes are held");
            if let Some(table) = plan.table().filter(|_| count > 0 && change.may_overwrite()) {
                context.transaction.note_overwrite(table.shape.id);
            }
            change.tag(count)
        };
        Ok(counts.map(|counts| self.statements.iter().zip(counts).map(tag).collect()))
    }

    /// Leaves the sequences as if the statements had never been evaluated.
    pub fn forget(self, counters: &Counters, client: &ClientState) {
        counters.give_back(self.drawn.into_iter());
        if let Some(before) = self.last_values {
            *client.identity.last_values.lock() = before;
        }
    }
}

async fn insert_and_check(
    context: &mut StatementContext<'_>,
    table: Arc<Table>,
    mut inserts: Together,
) -> Result<Option<Vec<u64>>> {
    let rows = inserts.keep_for_checks().into_iter().map(|row| (None, Some(row))).collect();
    let before = context.transaction.retry_point();
    let Some(counts) = context.transaction.try_together(inserts).await.map_err(failed)? else {
        return Ok(None);
    };
    let change = TableChange::inserting(table, Some(rows));
    let Err(error) = enforce_constraints(context, [change]).await else {
        probe!("sql: inserts share their checks");
        return Ok(Some(counts));
    };
    // Any error but these four is some row's, whose statement must be found.
    if [SqlState::QUERY_CANCELED, SqlState::SYSTEM_ERROR].contains(&error.state) {
        return Err(error);
    }
    context.transaction.retry_from(&before).await.map_err(failed)?;
    match error.state {
        SqlState::SERIALIZATION_FAILURE | SqlState::DEADLOCK_DETECTED => Err(error),
        _ => Ok(None),
    }
}
