//! Planning a query that was bound to a portal some statements ago.
//!
//! In PostgreSQL such a query reads the tables as they were at `Bind`, but has its effects, such as
//! locks or a `setval`, at `Execute`. So it is planned now with the catalog and the search path of
//! then, and reads beneath the rows that its transaction has written since.

use std::sync::Arc;

use understudy_compiler::plan::{ExecutionPath, Plan, lock_of};
use understudy_compiler::scope::Scope;
use understudy_syntax::Parsed;
use understudy_transaction::ReadPoint;
use understudy_values::{Result, SqlError, SqlState};

use super::planning::{Parameters, declared};
use crate::context::StatementContext;

/// What decided the rows of a query when it was bound.
#[derive(Clone, Debug)]
pub struct BindPoint {
    pub(crate) changes: ReadPoint,
    pub(crate) search_path: Arc<[String]>,
}

/// The plan is never keyed, since that path sees all changes, and is of no use to the cache.
pub async fn plan_as_bound(
    context: &mut StatementContext<'_>,
    query: &Parsed,
    (types, values): Parameters<'_>,
    point: &BindPoint,
) -> Result<Arc<Plan>> {
    let mut scope =
        Scope { catalog: context.transaction.look_back_to(&point.changes), ..context.scope() };
    scope.environment.search_path = point.search_path.clone();
    scope.notes.lock().present_catalog = Some(context.transaction.catalog().clone());
    // A listing would be run again with the present catalog and path.
    scope.catalog.note_unrepeatable();
    let (command, types, values) = (query.command.clone(), declared(types), values.to_vec());
    let planning = move || {
        let plan = Plan::measured(|| Plan::general(&scope, &command, &types, Some(&values)))?;
        let reads_in_function = scope.notes.lock().reads_in_function;
        Ok((Arc::new(plan), reads_in_function, scope.calls_volatile_function()?))
    };
    let (plan, reads_in_function, is_volatile) =
        context.services.on_planning_thread(planning).await?;
    let Some(ExecutionPath::Query(planned)) = &plan.path else {
        return Err(SqlError::internal("a query with its values has no plan"));
    };
    let tables = understudy_query::reads(planned.logical());
    let mut tables = tables.iter().filter(|it| it.0.as_of.is_none()).map(|(table, _)| table.id);
    let (transaction, since) = (&*context.transaction, &point.changes);
    // One plan cannot read both states. PostgreSQL leaves out a row to be locked that has been
    // replaced since. It looks up the names in a function's body at the call, and a volatile one
    // also sees the rows that its query does not.
    if lock_of(&query.command).is_some()
        && tables.clone().any(|table| transaction.has_overwritten_since(since, table))
    {
        return Err(outdated("locks rows"));
    } else if reads_in_function
        && (is_volatile && tables.any(|table| transaction.has_written_since(since, table))
            || !plan.dependencies.are_unchanged_in(transaction)
            || point.search_path != context.client.variables.search_path)
    {
        return Err(outdated("reads within a function"));
    }
    Ok(plan)
}

fn outdated(what: &str) -> SqlError {
    SqlState::FEATURE_NOT_SUPPORTED
        .error(format!("cannot execute a portal that {what} after a change to what it reads"))
        .with_hint("Execute the portal before the change, or bind it afterwards.")
}
