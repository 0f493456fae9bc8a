//! Planning: choosing how a query or a change is run.
//!
//! A keyed statement is compiled once, whatever the values of its parameters. Any other statement
//! is optimized only when the values are known, since they decide which workers and segments it
//! reads. Until then its plan is [`ExecutionPath::Unbound`], and gives only the types of its
//! parameters and results. In PostgreSQL's terms, keyed plans are generic and all others are
//! custom.
//!
//! A plan is immutable and may be shared by many sessions. It is logical: the `query` crate chooses
//! the join order and divides the work among the workers when the plan is run.

mod cache;

use std::sync::Arc;
use std::time::Duration;

use datafusion::common::ScalarValue;
use understudy_budget::{measured, with_room_for_copies};
use understudy_dialect::{Result, ResultColumn, SqlError, SqlType};
use understudy_transaction::LockMode;

pub use cache::{PlanCache, PlanKey};

use crate::bulk::{self, BulkWrite, ModifyingWith};
use crate::catalog::Table;
use crate::expression::Compiler;
use crate::keyed::Keyed;
use crate::query::Query;
use crate::scope::{Dependencies, Environment, Scope};
use crate::services::PLAN_COPIES;
use crate::syntax::Command;

/// A planned statement, with what is needed to tell whether the plan is still valid.
#[derive(Debug)]
pub struct Plan {
    pub environment: Environment,
    pub dependencies: Dependencies,
    pub parameter_types: Arc<[SqlType]>,
    /// `None` if it gives no rows.
    pub columns: Option<Arc<[ResultColumn]>>,
    pub path: ExecutionPath,
    /// How long it waits before it runs, for `pg_sleep`.
    pub pause: Duration,
    /// The memory that it takes, once it has been measured.
    pub bytes: usize,
    /// Whether a literal in it, such as `'today'`, depends on the time or the zone.
    pub has_session_literals: bool,
}

/// How a statement is run.
#[derive(Debug)]
pub enum ExecutionPath {
    /// The statement names its rows by key, and is evaluated at the gateway.
    Keyed(Box<Keyed>),
    /// A query for the workers.
    Query(Query),
    /// A query whose rows the workers write to a table.
    Bulk(Box<BulkWrite>),
    /// A statement with changes in `WITH`. Its parts are planned as it runs, since each may read
    /// the rows that earlier parts have staged.
    ModifyingWith(ModifyingWith),
    /// The statement cannot be optimized until the values of its parameters are known.
    Unbound,
}

impl Plan {
    /// `None` unless the statement can take the keyed path. Cheap enough to try on any thread.
    pub fn keyed(scope: &Scope, command: &Command, declared: &[Option<SqlType>]) -> Option<Plan> {
        scope.notes.lock().locks_rows = lock_of(command).is_some();
        let mut compiler = Compiler::new(scope, declared);
        let keyed = scope.with_waiting(false, || Keyed::compile(&mut compiler, command)).ok()??;
        if keyed.table().has_arrays() || !compiler.binder.pause().is_zero() {
            return None;
        }
        let columns = keyed.shown().map(|list| list.columns.clone());
        Plan::new(&compiler, columns, ExecutionPath::Keyed(Box::new(keyed))).ok()
    }

    /// A plan for the workers. With `values`, every parameter's type must be declared.
    pub fn general(
        scope: &Scope,
        command: &Command,
        declared: &[Option<SqlType>],
        values: Option<&[ScalarValue]>,
    ) -> Result<Plan> {
        scope.notes.lock().locks_rows = lock_of(command).is_some();
        let mut compiler = Compiler::new(scope, declared);
        if let Some(values) = values {
            compiler.binder = compiler.binder.with_values(values);
        }
        let is_bound = |compiler: &Compiler| {
            Ok::<_, SqlError>(values.is_some() || compiler.binder.parameter_types()?.is_empty())
        };
        let state = scope.services.engine().state();
        let (columns, path) = match command {
            Command::Select { query, .. } => {
                let planned = compiler.binder.query(query)?;
                let query = is_bound(&compiler)?
                    .then(|| Query::optimize(state, &planned.plan))
                    .transpose()?;
                (Some(planned.columns.into()), query.map(ExecutionPath::Query))
            }
            Command::Change(change) => {
                let lowered = bulk::lower(&mut compiler, change)?;
                let columns = lowered.returning.as_ref().map(|list| list.columns.clone());
                let write =
                    is_bound(&compiler)?.then(|| BulkWrite::new(state, lowered)).transpose()?;
                (columns, write.map(|write| ExecutionPath::Bulk(Box::new(write))))
            }
            Command::ModifyingWith(parts) => {
                let (with, columns) = ModifyingWith::describe(&mut compiler, parts)?;
                (columns, Some(ExecutionPath::ModifyingWith(with)))
            }
            _ => return Err(SqlError::internal("only queries and changes have plans")),
        };
        Plan::new(&compiler, columns, path.unwrap_or(ExecutionPath::Unbound))
    }

    /// Calls `make`, and records the size of the plan. Its memory is charged to the sessions that
    /// keep it, and not to the one that happened to make it.
    pub fn measured<E>(make: impl FnOnce() -> Result<Plan, E>) -> Result<Plan, E> {
        let (plan, bytes) = measured(|| with_room_for_copies(PLAN_COPIES, make));
        Ok(Plan { bytes, ..plan? })
    }

    fn new(
        compiler: &Compiler,
        columns: Option<Arc<[ResultColumn]>>,
        path: ExecutionPath,
    ) -> Result<Plan> {
        // Constant folding ignores errors, so it may have ignored a cancellation or a timeout.
        understudy_dialect::checkpoint()?;
        let mut dependencies = compiler.scope.notes.lock().dependencies.clone();
        dependencies.is_single_use |= compiler.binder.is_momentary();
        let parameter_types = compiler.binder.parameter_types()?.into();
        Ok(Plan {
            environment: compiler.scope.environment.clone(),
            dependencies,
            parameter_types,
            columns,
            path,
            pause: compiler.binder.pause(),
            bytes: 0,
            has_session_literals: compiler.binder.has_session_literals(),
        })
    }

    /// The table that it changes, or finds rows of by key.
    pub fn table(&self) -> Option<&Table> {
        match &self.path {
            ExecutionPath::Keyed(keyed) => Some(keyed.table()),
            ExecutionPath::Bulk(write) => Some(write.table()),
            ExecutionPath::Query(_) | ExecutionPath::ModifyingWith(_) | ExecutionPath::Unbound => {
                None
            }
        }
    }
}

/// The lock that a statement takes on the rows that it only reads.
pub fn lock_of(command: &Command) -> Option<LockMode> {
    if let Command::Select { lock, .. } = command { *lock } else { None }
}
