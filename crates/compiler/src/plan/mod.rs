//! Planning: choosing how a query or a change is run.
//!
//! A keyed statement is compiled once, whatever the values of its parameters. Any other statement
//! with parameters first gets a plan that has no path, and gives only the types of its parameters
//! and results. It is then optimized in one of two ways, which are named as in PostgreSQL. A
//! *custom* plan has the values written in. A *generic* plan, which only a query can have, serves
//! all values.
//!
//! A plan is immutable and may be shared by many sessions. It is logical: the `query` crate chooses
//! the join order and divides the work among the workers when the plan is run.

mod cache;

use std::borrow::Cow;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use understudy_binder::LockedTables;
use understudy_budget::{measured, uncounted, with_room_for_copies};
use understudy_catalog::Table;
use understudy_functions::{Effects, has_effect};
use understudy_query::GenericPlan;
use understudy_rewrite::subplan::is_subplan;
use understudy_rewrite::{Materialization, Parameters, nodes};
use understudy_syntax::Command;
use understudy_transaction::LockMode;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

pub use cache::{PlanCache, PlanKey};

use crate::bulk::{self, BulkWrite, ModifyingWith};
use crate::expression::Compiler;
use crate::keyed::Keyed;
use crate::query::optimize;
use crate::scope::{Dependencies, Environment, Scope};
use crate::services::PLAN_COPIES;

/// A planned statement, with what is needed to tell whether the plan is still valid.
#[derive(Debug)]
pub struct Plan {
    pub environment: Environment,
    pub dependencies: Dependencies,
    pub parameter_types: Arc<[SqlType]>,
    /// `None` if it gives no rows.
    pub columns: Option<Arc<[ResultColumn]>>,
    /// `None` if it cannot be optimized until the values of its parameters are known.
    pub path: Option<ExecutionPath>,
    /// How long it waits before it runs, for `pg_sleep`.
    pub pause: Duration,
    /// The memory that it takes, once it has been measured.
    pub bytes: usize,
    /// Whether a literal in it, such as `'today'`, depends on the time or the zone.
    pub has_session_literals: bool,
    /// Its text for the history of queries, as it was when it was first run.
    pub shown: OnceLock<Arc<str>>,
}

/// How a statement is run.
#[derive(Debug)]
pub enum ExecutionPath {
    /// The statement names its rows by key, and is evaluated at the gateway.
    Keyed(Box<Keyed>),
    /// A query for the workers.
    Query(Arc<GenericPlan>),
    /// A query whose rows the workers write to a table.
    Bulk(Box<BulkWrite>),
    /// A statement with changes in `WITH`. Its parts are planned as it runs, since each may read
    /// the rows that earlier parts have staged.
    ModifyingWith(ModifyingWith),
}

/// What the cache keeps under a key.
#[derive(Clone)]
pub enum Planned {
    Plan(Arc<Plan>),
    /// Statements of this shape must be planned as they are written, for as long as the catalog
    /// entries that were read on the way stay the same. The number is the size of those.
    Rejected(Arc<Dependencies>, usize),
}

impl Planned {
    /// Plans a shape, or rejects it if it has no plan that can be used again.
    pub fn of_shape(scope: &Scope, make: impl FnOnce() -> Result<Plan>) -> Result<Planned> {
        let planned = Plan::measured(|| match make()? {
            plan if !plan.dependencies.is_single_use && plan.pause.is_zero() => Ok(plan),
            _ => Err(SqlError::unsupported("a generic plan that serves only once")),
        });
        // Neither these errors nor a lack of memory say anything about the shape.
        understudy_values::checkpoint()?;
        match planned {
            Err(reason) if reason.state != SqlState::OUT_OF_MEMORY => {
                tracing::debug!(?reason, "a shape has no generic plan");
                scope.services.plans_made().fetch_add(1, Ordering::Relaxed);
                let (mut read, bytes) = measured(|| scope.notes.lock().dependencies.clone());
                read.is_single_use = false;
                Ok(Planned::Rejected(uncounted(|| Arc::new(read)), bytes))
            }
            planned => planned.map(|plan| Planned::Plan(Arc::new(plan))),
        }
    }

    pub fn dependencies(&self) -> &Dependencies {
        match self {
            Planned::Plan(plan) => &plan.dependencies,
            Planned::Rejected(dependencies, _) => dependencies,
        }
    }

    pub fn into_plan(self) -> Option<Arc<Plan>> {
        if let Planned::Plan(plan) = self { Some(plan) } else { None }
    }
}

impl Plan {
    /// `None` unless the statement can take the keyed path. Cheap enough to try on any thread.
    pub fn keyed(scope: &Scope, command: &Command, declared: &[Option<SqlType>]) -> Option<Plan> {
        let mut compiler = Compiler::new(scope, declared);
        compiler.binder = compiler.binder.leaving_now_open();
        let keyed = scope.with_waiting(false, || Keyed::compile(&mut compiler, command)).ok()??;
        if keyed.table().has_arrays() || !compiler.binder.pause().is_zero() {
            return None;
        }
        let columns = keyed.shown().map(|list| list.columns.clone());
        Plan::new(&compiler, columns, Some(ExecutionPath::Keyed(Box::new(keyed)))).ok()
    }

    /// A plan for the workers. With `values`, every parameter's type must be declared.
    pub fn general(
        scope: &Scope,
        command: &Command,
        declared: &[Option<SqlType>],
        values: Option<&[ScalarValue]>,
    ) -> Result<Plan> {
        scope.with_policies_that_fit(|| Plan::try_general(scope, command, declared, values))
    }

    fn try_general(
        scope: &Scope,
        command: &Command,
        declared: &[Option<SqlType>],
        values: Option<&[ScalarValue]>,
    ) -> Result<Plan> {
        let fresh = |effects| {
            let mut binder = Compiler::new(scope, declared).binder.knowing(effects);
            binder = binder.locking(locked_tables_of(command));
            if let Some(values) = values {
                binder = binder.with_values(values);
            }
            Compiler { scope, binder }
        };
        let mut compiler = fresh(Effects::default());
        let is_bound = |compiler: &Compiler| {
            Ok::<_, SqlError>(values.is_some() || compiler.binder.parameter_types()?.is_empty())
        };
        let state = || optimizer_for(scope);
        let (columns, path) = match command {
            Command::Select { query, .. } => {
                let bind = |effects| fresh(effects).with(|it| it.binder.query(query));
                let planned;
                (compiler, planned) = scope.bind_statement(bind, |it| &it.1.plan)?;
                let query = is_bound(&compiler)?
                    .then(|| optimize(&state(), &planned.plan))
                    .transpose()?
                    .map(|plan| GenericPlan::new(plan, Parameters::default()));
                (Some(planned.columns.into()), query.map(ExecutionPath::Query))
            }
            Command::Change(change) => {
                let bind = |effects| fresh(effects).with(|it| bulk::lower(it, change));
                let lowered;
                (compiler, lowered) = scope.bind_statement(bind, |it| &it.1.plan)?;
                let columns = lowered.returning.as_ref().map(|list| list.columns.clone());
                let write =
                    is_bound(&compiler)?.then(|| BulkWrite::new(&state(), lowered)).transpose()?;
                (columns, write.map(|write| ExecutionPath::Bulk(Box::new(write))))
            }
            Command::ModifyingWith(parts) => {
                let (with, columns) = ModifyingWith::describe(&mut compiler, parts)?;
                (columns, Some(ExecutionPath::ModifyingWith(with)))
            }
            _ => return Err(SqlError::internal("only queries and changes have plans")),
        };
        Plan::new(&compiler, columns, path)
    }

    /// A plan for a query whose first parameters have these values, and whose others may have any,
    /// as may `now()`. Without `values` it is left unbound.
    pub fn generic(
        scope: &Scope,
        command: &Command,
        declared: &[Option<SqlType>],
        values: Option<&[ScalarValue]>,
    ) -> Result<Plan> {
        let Command::Select { query, .. } = command else {
            return Err(SqlError::unsupported("a generic plan for a bulk change"));
        };
        scope.notes.lock().leaves_now_open = true;
        let mut compiler = Compiler::new(scope, declared);
        compiler.binder = compiler.binder.leaving_now_open().locking(locked_tables_of(command));
        if let Some(values) = values {
            compiler.binder = compiler.binder.with_values(values);
        }
        let bound = compiler.binder.query(query)?;
        if values.is_none() {
            return Plan::new(&compiler, Some(bound.columns.into()), None);
        }
        // A subplan numbers its own parameters, and a second binding would need the values.
        if nodes::plan_contains(&bound.plan, |part| is_subplan(part) || has_effect(part)) {
            return Err(SqlError::unsupported("a generic plan with effects"));
        }
        let (plan, parameters) = Parameters::extract(bound.plan)?;
        let plan = optimize(&optimizer_for(scope), &plan)?;
        if !Materialization::all_in(&plan).is_empty() {
            return Err(SqlError::unsupported("a generic plan with a materialization"));
        }
        let path = ExecutionPath::Query(GenericPlan::new(plan, parameters));
        Plan::new(&compiler, Some(bound.columns.into()), Some(path))
    }

    /// This generic plan, unless the custom plan for these values is better.
    pub fn if_as_good_as(self, custom: &Plan, values: &[ScalarValue], now: i64) -> Result<Plan> {
        if let (Some(ExecutionPath::Query(ours)), Some(ExecutionPath::Query(theirs))) =
            (&self.path, &custom.path)
            && ours.bind(values, now).is_some_and(|ours| ours.is_as_good_as(&theirs.as_custom()))
            && self.columns == custom.columns
        {
            return Ok(self);
        }
        Err(SqlError::unsupported("a generic plan that is worse than the custom one"))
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
        path: Option<ExecutionPath>,
    ) -> Result<Plan> {
        // Constant folding ignores errors, so it may have ignored a cancellation or a timeout.
        understudy_values::checkpoint()?;
        compiler.scope.services.plans_made().fetch_add(1, Ordering::Relaxed);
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
            shown: OnceLock::new(),
            has_session_literals: compiler.binder.has_session_literals(),
        })
    }

    /// Whether it can be run as it is, now and again later.
    pub fn is_ready(&self) -> bool {
        !self.dependencies.is_single_use && self.path.is_some()
    }

    pub fn is_keyed(&self) -> bool {
        matches!(self.path, Some(ExecutionPath::Keyed(_)))
    }

    /// Whether a change could alter its rows.
    pub fn reads_rows(&self) -> bool {
        self.is_keyed() || self.dependencies.reads_rows
    }

    /// Whether it reads rows, and nothing else would show that it had begun.
    pub fn gains_by_early_start(&self) -> bool {
        self.reads_rows() && !self.dependencies.has_effects && self.pause.is_zero()
    }

    /// The table that it changes, or finds rows of by key.
    pub fn table(&self) -> Option<&Table> {
        match self.path.as_ref()? {
            ExecutionPath::Keyed(keyed) => Some(keyed.table()),
            ExecutionPath::Bulk(write) => Some(write.table()),
            _ => None,
        }
    }
}

/// The lock that a statement takes on the rows that it only reads.
pub fn lock_of(command: &Command) -> Option<LockMode> {
    if let Command::Select { lock: Some((mode, _)), .. } = command { Some(*mode) } else { None }
}

fn locked_tables_of(command: &Command) -> LockedTables {
    match command {
        Command::Select { lock: Some((_, tables)), .. } => tables.clone(),
        _ => LockedTables::default(),
    }
}

/// For a statement that has been bound in this scope.
fn optimizer_for(scope: &Scope) -> Cow<'_, SessionState> {
    let state = scope.services.engine().state();
    match scope.environment.forbids_optional_rules && !scope.notes.lock().has_denied_expressions {
        true => Cow::Owned(understudy_rewrite::without_optional_rules(state)),
        false => Cow::Borrowed(state),
    }
}
