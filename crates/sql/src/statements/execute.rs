//! Running one statement inside a transaction: finding its plan, and following it.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_dialect::Result;
use understudy_transaction::LockMode;

use super::bulk::{run_bulk_write, run_chain};
use super::integrity::{Touch, prepare_for, uphold};
use super::planning::bind_values;
use super::response::Response;
use crate::catalog::Table;
use crate::context::StatementContext;
use crate::error::{failed, no_parameter};
use crate::expression::Arguments;
use crate::plan::{Plan, Route, lock_of};
use crate::query::Query;
use crate::results::{Batches, Tag, one_batch};
use crate::syntax::{Change, Parsed};

pub async fn execute(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    plan: &Plan,
    values: &[ScalarValue],
) -> Result<Response> {
    if plan.parameter_types.len() > values.len() {
        return Err(no_parameter(plan.parameter_types.len()));
    }
    plan.dependencies.declare_private(context.transaction);
    let command = &*statement.command;
    let verb = command.change().map(Change::verb);
    if let Some(table) = plan.table().filter(|_| verb.is_some()) {
        context.may_write(verb.unwrap_or_default(), Some(table))?;
    } else if lock_of(command).is_some() {
        context.may_write("SELECT FOR UPDATE", None)?;
    }
    if !plan.pause.is_zero() && !matches!(plan.route, Route::Unbound) {
        Box::pin(tokio::time::sleep(plan.pause)).await;
    }
    let touch = |table: &Arc<Table>, rows| Some(Touch::of(table.clone(), command.change()?, rows));
    let done = match &plan.route {
        Route::Keyed(keyed) => {
            let mut effected =
                keyed.run(context.transaction, Arguments { values, context: context.evaluation }).await?;
            if let Some(rows) = effected.as_mut().and_then(|effected| effected.touched.take()) {
                Box::pin(uphold(context, touch(keyed.table(), Some(rows)))).await?;
            }
            effected.map(|effected| (effected.count, effected.rows.map(one_batch)))
        }
        Route::Query(query) => Some((0, Some(Box::pin(run_query(context, query, lock_of(command))).await?))),
        Route::Bulk(write) => {
            Box::pin(prepare_for(context, touch(write.table(), None))).await?;
            let written = Box::pin(run_bulk_write(context, write)).await?;
            let touch = touch(write.table(), None).filter(|_| written.count > 0);
            Box::pin(uphold(context, touch.map(|touch| touch.with(written.transition)))).await?;
            Some((written.count, written.returned))
        }
        Route::Chain(chain) => {
            Some(Box::pin(run_chain(context, chain, command.parts(), &plan.parameter_types, values)).await?)
        }
        Route::Unbound => None,
    };
    let Some((count, batches)) = done else {
        let bound = bind_values(context, statement, plan, values).await?;
        context.client.activity.follow(&bound);
        return Box::pin(execute(context, statement, &bound, values)).await;
    };
    // The zero is where PostgreSQL once gave the new row's oid.
    let tag = verb.map(|verb| format!("{verb} {}{count}", if verb == "INSERT" { "0 " } else { "" }));
    Ok(match batches.zip(plan.columns.clone()) {
        Some((batches, columns)) => Response::Rows(context.client.rows(
            columns,
            batches,
            tag.map_or(Tag::Counting("SELECT"), Tag::Fixed),
        )),
        None => Response::Done(tag.unwrap_or_default()),
    })
}

pub async fn run_query(
    context: &mut StatementContext<'_>,
    query: &Query,
    lock: Option<LockMode>,
) -> Result<Batches> {
    if let Some(mode) = lock {
        for (table, filter) in &query.reads {
            context.transaction.lock_where(table, filter, mode).await.map_err(failed)?;
        }
    }
    context.stream(query).await
}
