//! Executing the plan of a query, or of `INSERT`, `UPDATE`, `DELETE` or `MERGE`.
//!
//! The plan's [`ExecutionPath`] says where the work is done. A keyed statement is evaluated here at
//! the gateway, and its changes are buffered in the transaction. A query is handed to the engine,
//! which runs it on the workers. A bulk change is a query whose rows the workers write. After
//! either kind of change, the constraints that span rows are enforced.
//!
//! Three cases need a second plan, with the parameters' values bound: a plan that was waiting for
//! those values, a generic plan that they do not suit, and a keyed statement that found too many
//! rows. None has changed anything by then.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use futures::future::select;
use understudy_catalog::Table;
use understudy_catalog::error::{failed, no_parameter};
use understudy_compiler::expression::Arguments;
use understudy_compiler::keyed::SerialSource;
use understudy_compiler::plan::{ExecutionPath, Plan, lock_of};
use understudy_compiler::scope::Dependencies;
use understudy_query::BoundPlan;
use understudy_syntax::{Change, Command, Parsed};
use understudy_transaction::LockMode;
use understudy_values::Result;

use super::bulk::run_modifying_with;
use super::integrity::{
    TableChange, enforce_constraints, lock_for_checks_within, write_for_checks,
};
use super::listing::explain_listing;
use super::outage::until_surprised;
use super::planning::bind_values;
use super::response::Response;
use crate::context::StatementContext;
use crate::results::{Batches, Rows, Tag, one_batch};

/// One way to run a statement: a tree, a plan of it, and the values of that plan's parameters.
pub struct Candidate<'c> {
    pub command: &'c Command,
    pub plan: Arc<Plan>,
    pub values: Cow<'c, [ScalarValue]>,
    /// See [`Arguments::repetitions`].
    pub repetitions: usize,
}

/// Runs a statement as it was written: with `plan`, or else with a custom plan for these values.
pub async fn execute(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    plan: Arc<Plan>,
    values: &[ScalarValue],
) -> Result<Response> {
    let command = &statement.command;
    let mut candidate = Candidate { command, plan, values: values.into(), repetitions: 1 };
    if let Some(response) = run_candidate(context, &candidate).await? {
        return Ok(response);
    }
    candidate.plan = Box::pin(bind_values(context, statement, &candidate.plan, values)).await?;
    let response = Box::pin(run_candidate(context, &candidate)).await?;
    Ok(response.expect("a custom plan suits its own values"))
}

/// Fails unless the transaction may run the candidate.
pub(super) fn admit(context: &mut StatementContext<'_>, candidate: &Candidate<'_>) -> Result<()> {
    let &Candidate { command, ref plan, ref values, repetitions } = candidate;
    assert!(repetitions == 1 || plan.is_keyed(), "only the keyed path can repeat a row");
    context.client.memory.use_plan(plan.bytes);
    if plan.parameter_types.len() > values.len() {
        return Err(no_parameter(plan.parameter_types.len()));
    }
    plan.dependencies.declare_private(context.transaction);
    match command.change().zip(plan.table()) {
        Some((change, table)) => context.may_write(change.verb(), Some(table)),
        None if lock_of(command).is_some() => context.may_write("SELECT FOR UPDATE", None),
        None => Ok(()),
    }
}

/// Gives the statement's rows or its command tag. Gives `None`, having changed nothing, if it needs
/// another plan for these values.
pub async fn run_candidate(
    context: &mut StatementContext<'_>,
    candidate: &Candidate<'_>,
) -> Result<Option<Response>> {
    let &Candidate { command, ref plan, ref values, repetitions } = candidate;
    context.client.activity.set_plan(plan);
    admit(context, candidate)?;
    let Some(path) = &plan.path else { return Ok(None) };
    if !plan.pause.is_zero() {
        Box::pin(tokio::time::sleep(plan.pause)).await;
    }
    let table_change =
        |table: &Arc<Table>, rows| Some(TableChange::of(table.clone(), command.change()?, rows));
    // The rare branches are boxed, so that the future of a keyed statement stays small.
    let done = match path {
        ExecutionPath::Keyed(keyed) => {
            let (counters, identity) = (context.services.counters(), &*context.client.identity);
            let serials = SerialSource { counters, identity, moments: &context.client.moments };
            let lists_changes = !context.client.open_rows.is_empty();
            let arguments =
                Arguments { values, repetitions, context: context.evaluation, lists_changes };
            let mut result = keyed.run(context.transaction, arguments, serials).await?;
            if result.as_ref().is_some_and(|result| result.count > 0)
                && command.change().is_some_and(Change::may_overwrite)
            {
                context.transaction.note_overwrite(keyed.table().shape.id);
            }
            if let Some(rows) = result.as_mut().and_then(|result| result.changed_rows.take()) {
                Box::pin(enforce_constraints(context, table_change(keyed.table(), Some(rows))))
                    .await?;
            }
            result.map(|result| (result.count, result.rows.map(one_batch)))
        }
        ExecutionPath::Query(generic) => match generic.bind(values, context.evaluation.now) {
            Some(query) => {
                context.client.activity.set_query(&query);
                explain_listing(context, command, (plan, &query), values);
                let lock = lock_of(command).map(|mode| (mode, &plan.dependencies));
                Some((0, Some(Box::pin(run_query(context, query, lock)).await?)))
            }
            None => None,
        },
        ExecutionPath::Bulk(write) => {
            // Unlike a keyed change, it may copy rows to where its user can read them.
            if write.returning().is_none() {
                Box::pin(context.confirm_access(&plan.dependencies)).await?;
            }
            context.scope().note_access_to(write.table().oid);
            let surprise = until_surprised(context);
            let changing = async {
                let (change, reads) = (table_change(write.table(), None), &write.query.reads);
                Box::pin(lock_for_checks_within(context, change, reads)).await?;
                let mut change = table_change(write.table(), None);
                let written = Box::pin(write_for_checks(context, write, change.as_mut())).await?;
                let change = change.filter(|_| written.count > 0).map(|change| {
                    change.with(written.transition).referring(written.references).searching(reads)
                });
                if let Some(change) = change.as_ref().filter(|_| written.count > 1) {
                    change.refuse_if_seen_by(&plan.dependencies.volatile_reads)?;
                }
                Box::pin(enforce_constraints(context, change)).await?;
                Ok((written.count, written.returned))
            };
            let (done, _) = select(Box::pin(changing), Box::pin(surprise)).await.factor_first();
            Some(done.map_err(|error| plan.dependencies.redacted(error))?)
        }
        ExecutionPath::ModifyingWith(with) => {
            let (surprise, types) = (until_surprised(context), &plan.parameter_types);
            let changing = run_modifying_with(context, with, command.parts(), types, values);
            let (done, _) = select(Box::pin(changing), Box::pin(surprise)).await.factor_first();
            Some(done.map_err(|error| plan.dependencies.redacted(error))?)
        }
    };
    let Some((count, batches)) = done else { return Ok(None) };
    let mut draws = None;
    let batches = batches.map(|rows| match (path, &plan.dependencies.drawer) {
        (ExecutionPath::Query(_), Some(own)) => {
            let (rows, drawn) = context.with_draws_checked(rows, Some(own.clone()));
            draws = Some(drawn);
            rows
        }
        // A change makes more plans as it runs.
        (ExecutionPath::Bulk(_), Some(_)) | (ExecutionPath::ModifyingWith(_), _) => {
            context.with_draws_checked(rows, None).0
        }
        (ExecutionPath::Keyed(_), _) | (_, None) => rows,
    });
    let tag = command.change().map(|change| change.tag(count));
    Ok(Some(match batches.zip(plan.columns.clone()) {
        Some((batches, columns)) => {
            let tag = tag.map_or(Tag::Counting("SELECT"), Tag::Fixed);
            let (mut rows, locks) =
                (context.client.rows(columns, batches, tag), lock_of(command).is_some());
            if locks || (command.change().is_none() && !plan.dependencies.volatile_reads.is_empty())
            {
                rows.to_watch = Some((plan.clone(), locks));
            }
            Response::Rows(Rows { draws, ..rows })
        }
        None => Response::Done(tag.unwrap_or_default()),
    }))
}

/// Starts a query. With `lock`, for `FOR UPDATE` or `FOR SHARE`, it first locks all the rows that
/// the query can read of the tables that its plan locks.
pub async fn run_query(
    context: &mut StatementContext<'_>,
    query: BoundPlan,
    lock: Option<(LockMode, &Dependencies)>,
) -> Result<Batches> {
    if let Some((mode, Dependencies { locked_tables, .. })) = lock {
        for (table, filter) in query.reads().iter().filter(|it| locked_tables.contains(&it.0.id)) {
            // Through a view, the user may lock a table that it may not write.
            context.transaction.lock_as_asked(table, filter, mode).await.map_err(failed)?;
        }
    }
    let view = context.transaction.view(query.reads()).await.map_err(failed)?;
    Ok(context.stream_at(query, view))
}
