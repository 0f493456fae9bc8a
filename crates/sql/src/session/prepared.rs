//! Prepared statements: describing them, naming them, and starting them with their values.

use std::sync::{Arc, Weak};

use datafusion::common::ScalarValue;
use understudy_budget::Charge;
use understudy_compiler::plan::Plan;
use understudy_compiler::scope::PastTimes;
use understudy_syntax::{Call, Command, Parsed};
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlState, SqlType};

use super::Session;
use super::run::{Execution, Retries};
use super::utility::CREATE_STATEMENT;
use crate::activity::{TransactionStatus, now};
use crate::results::{Tag, text_columns};
use crate::statements::{
    BindPoint, Candidate, Response, explain_columns, find_plan, shared_candidate,
};

const DATA_EXCEPTION_CLASS: &str = "22";

/// A statement whose parameters and results are known. Cheap to clone; planned again when the
/// catalog changes.
#[derive(Clone, Debug)]
pub struct Prepared {
    statement: Parsed,
    parameter_types: Arc<[SqlType]>,
    columns: Option<Arc<[ResultColumn]>>,
    /// The plan that gave the columns, for as long as anything else keeps it.
    described_by: Weak<Plan>,
    reads_rows: bool,
    gains_by_early_start: bool,
    /// The plan of the query or change, or of the one inside an `EXPLAIN` or `DECLARE`. A statement
    /// that was described by its shortcut has none.
    plan: Option<Arc<Plan>>,
    /// Charges its syntax tree and plan to the session, from when it is named until its last portal
    /// is closed.
    charge: Option<Arc<Charge>>,
    /// The time and time zone in which it was prepared, which give literals their values.
    context: Context,
}

impl Prepared {
    /// One that has no parameters, and the columns of `plan`, which it does not keep.
    fn new(statement: Parsed, plan: Option<&Arc<Plan>>, context: Context) -> Prepared {
        Prepared {
            statement,
            parameter_types: Arc::default(),
            columns: plan.and_then(|plan| plan.columns.clone()),
            described_by: plan.map(Arc::downgrade).unwrap_or_default(),
            reads_rows: plan.is_some_and(|plan| plan.reads_rows()),
            gains_by_early_start: plan.is_some_and(|plan| plan.gains_by_early_start()),
            plan: None,
            charge: None,
            context,
        }
    }

    pub(super) fn plan(&self) -> Option<&Arc<Plan>> {
        self.plan.as_ref()
    }

    pub(super) fn described_by(&self) -> Option<Arc<Plan>> {
        self.described_by.upgrade()
    }

    pub(super) fn with_columns(&self, columns: Option<Arc<[ResultColumn]>>) -> Prepared {
        Prepared { columns, ..self.clone() }
    }

    pub(super) fn with<'e>(&'e self, values: &'e [ScalarValue]) -> Execution<'e> {
        Execution { prepared: Some(self), values, ..Execution::of(&self.statement) }
    }

    pub fn parsed(&self) -> &Parsed {
        &self.statement
    }

    /// Whether it is a query that takes no locks, and [gains](Plan::gains_by_early_start) by that.
    pub fn may_start_early(&self) -> bool {
        self.gains_by_early_start
            && matches!(*self.statement.command, Command::Select { lock: None, .. })
    }

    pub fn parameter_types(&self) -> &[SqlType] {
        &self.parameter_types
    }

    /// `None` for a statement that gives no rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.columns.as_deref()
    }
}

impl Session {
    /// Infers the parameter types that the client left open, and the result's columns.
    pub async fn prepare(
        &mut self,
        parsed: &Parsed,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let interrupt = self.start_statement(parsed)?;
        self.client.report_truncation(&parsed.truncated_names);
        interrupt.guard(self.describe_for_client(parsed, declared)).await
    }

    /// Prepares a statement that has been described and not run, for a client that will go by that
    /// `first` description. An implicit transaction, which must have done nothing else, begins anew
    /// unless the description would then be wrong.
    pub async fn prepare_again(
        &mut self,
        first: &Prepared,
        parsed: &Parsed,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let session = self.client.identity.process_id;
        if self.status() == TransactionStatus::Idle
            && let Some(open) = self.open.as_mut().filter(|open| open.is_unseen())
        {
            let renewed = self.services.coordinator().begin_for(session);
            let earlier = std::mem::replace(&mut open.transaction, renewed);
            open.started = now();
            *self.client.moments.as_of.lock() = PastTimes::from_now();
            let again = self.prepare(parsed, declared).await?;
            if (&again.parameter_types, &again.columns) == (&first.parameter_types, &first.columns)
            {
                return Ok(again);
            }
            self.open()?.transaction = earlier;
        }
        self.prepare(parsed, declared).await
    }

    /// As [`describe`](Self::describe), but the client may be told of a failure.
    pub(super) async fn describe_for_client(
        &mut self,
        parsed: &Parsed,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let mut retries = Retries::default();
        loop {
            let refusal = match self.describe(parsed, declared).await {
                Err(refusal) => refusal,
                prepared => return prepared,
            };
            // The error may say that a table is missing, which is a read of the catalog.
            match self.confirm(Err(refusal), false).await {
                Err(error) if self.may_retry(&parsed.command, &error, &mut retries) => {}
                refused => return refused,
            }
        }
    }

    /// Finds the types of a statement's parameters and results, which may require planning it.
    pub(super) async fn describe(
        &mut self,
        parsed: &Parsed,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        if let Command::Call(call) = &*parsed.command
            && let Call::Procedure { .. } = **call
        {
            let bound = Box::pin(self.bind_call(parsed, declared.to_vec(), |it, _| Ok(it))).await?;
            let (columns, parameter_types) = (bound.columns(), bound.parameter_types);
            let prepared = Prepared::new(parsed.clone(), None, self.context());
            return Ok(Prepared { parameter_types, columns, ..prepared });
        }
        let planned = match &*parsed.command {
            Command::Explain { statement: inner, .. } | Command::Declare { query: inner, .. } => {
                Some(inner)
            }
            command => command.has_plan().then_some(parsed),
        };
        let mut prepared = match planned {
            Some(planned) => {
                let context = &mut self.statement_context().await?;
                if let Some(shortcut) = parsed.shortcut.as_ref().filter(|_| declared.is_empty())
                    && let Some(Candidate { plan, values, .. }) =
                        shared_candidate(context, shortcut, (&[], &[])).await?
                {
                    let statement = parsed.keeping(&plan.parameter_types, values.into_owned());
                    return Ok(Prepared::new(statement, Some(&plan), self.context()));
                }
                let written = context.as_written(parsed)?.into_owned();
                let planned = if parsed.shortcut.is_some() { &written } else { planned };
                let plan = find_plan(context, planned, declared.to_vec(), None).await?;
                // A plan that lists the catalog is made again when it is run.
                context.transaction.dismiss_listing();
                let prepared = Prepared::new(written, Some(&plan), self.context());
                let parameter_types = plan.parameter_types.clone();
                Prepared { parameter_types, plan: Some(plan), ..prepared }
            }
            None => Prepared::new(parsed.clone(), None, self.context()),
        };
        prepared.columns = match &*parsed.command {
            Command::Explain { options, .. } => Some(explain_columns(*options)),
            Command::Show(name) => Some(self.show(name.as_deref())?.columns),
            Command::ShowCreate(..) => Some(text_columns(&[CREATE_STATEMENT])),
            Command::Fetch { name, send: true, .. } => self.cursor_columns(name),
            Command::Execute { name, .. } => self.named_statement(name)?.columns,
            command => prepared.columns.filter(|_| command.has_plan()),
        };
        if planned.is_none() && !declared.is_empty() {
            return Err(SqlError::unsupported("a parameter in this kind of statement"));
        }
        Ok(prepared)
    }

    /// What a query that is bound now must later be executed with. As in PostgreSQL, any other
    /// statement sees all that precedes its execution.
    pub fn bind_point(&self, prepared: &Prepared) -> Option<BindPoint> {
        let is_query = matches!(*prepared.statement.command, Command::Select { .. });
        (is_query && prepared.reads_rows).then(|| BindPoint {
            changes: self.open.as_ref().map(|it| it.transaction.read_point()).unwrap_or_default(),
            search_path: self.client.variables.search_path.clone(),
        })
    }

    pub(super) fn has_changed_since(&self, point: &BindPoint) -> bool {
        self.client.variables.search_path != point.search_path
            || self.open.as_ref().is_some_and(|it| it.transaction.has_changed_since(&point.changes))
    }

    /// Outside `BEGIN`, this opens an implicit transaction that lasts until [`Session::sync`].
    pub async fn execute(
        &mut self,
        prepared: &Prepared,
        values: &[ScalarValue],
        bound_at: Option<&BindPoint>,
    ) -> Result<Response> {
        self.answer(Execution { bound_at, ..prepared.with(values) }, Retries::default()).await
    }

    /// Fixes what a query will see, as `DECLARE` does, without waiting for its rows. They may never
    /// be asked for, so an error in computing them is kept in their place.
    pub async fn start_early(
        &mut self,
        query: &Prepared,
        values: &[ScalarValue],
        bound_at: Option<&BindPoint>,
    ) -> Result<Response> {
        let execution = Execution { bound_at, is_early: true, ..query.with(values) };
        match self.answer(execution, Retries::default()).await {
            Err(error)
                if error.state.code().starts_with(DATA_EXCEPTION_CLASS)
                    || error.state == SqlState::FEATURE_NOT_SUPPORTED =>
            {
                let columns = query.columns.clone().unwrap_or_default();
                let batches = Box::pin(futures::stream::iter([Err(error)]));
                Ok(Response::Rows(self.client.rows(columns, batches, Tag::Counting("SELECT"))))
            }
            started => started,
        }
    }

    /// Makes the running statement's literals keep the values that they had when it was prepared.
    pub(super) fn resume(&mut self, prepared: &Prepared) {
        let has_moved = prepared.context.time_zone != self.client.variables.time_zone
            || prepared.context.is_day_first != self.client.variables.is_day_first;
        let keeps_values = match &prepared.plan {
            Some(it) => it.has_session_literals && (has_moved || it.dependencies.is_single_use),
            None => prepared.statement.shortcut.is_some() && has_moved,
        };
        if keeps_values {
            self.client.prepared_in = Some(prepared.context);
        }
    }

    /// Names a statement. The protocol and `PREPARE` share these names; only the empty one may be
    /// reused.
    pub fn name_statement(&mut self, name: &str, mut prepared: Prepared) -> Result<()> {
        if !name.is_empty() && self.statements.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlState::DUPLICATE_PREPARED_STATEMENT.error(message));
        }
        self.statements.remove(name);
        if !(name.is_empty() && prepared.statement.command.may_free_memory()) {
            let bytes =
                prepared.statement.bytes + prepared.plan.as_ref().map_or(0, |plan| plan.bytes);
            prepared.charge = Some(self.client.memory.keep(bytes)?);
        }
        self.statements.insert(name.to_owned(), prepared);
        Ok(())
    }

    /// `26000` if there is none.
    pub fn named_statement(&self, name: &str) -> Result<Prepared> {
        self.statements.get(name).cloned().ok_or_else(|| {
            SqlState::INVALID_SQL_STATEMENT_NAME
                .error(format!("prepared statement \"{name}\" does not exist"))
        })
    }

    /// Whether there is such a statement, and it [may be held](Parsed::may_be_held).
    pub fn may_hold_statement(&self, name: &str) -> bool {
        self.statements.get(name).is_some_and(|prepared| prepared.statement.may_be_held())
    }

    /// Brings back what [`named_statement`](Self::named_statement) once gave for the empty name.
    pub fn restore_unnamed_statement(&mut self, earlier: Option<Prepared>) {
        self.statements.remove("");
        self.statements.extend(earlier.map(|prepared| (String::new(), prepared)));
    }

    pub fn close_statement(&mut self, name: &str) {
        self.statements.remove(name);
    }
}
