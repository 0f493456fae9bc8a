//! `EXPLAIN`, which shows the path that a statement takes and the plan that the workers would run.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_dialect::{Result, ResultColumn, SqlError};
use understudy_query::BoundPlan;

use super::execute::execute;
use super::planning::bind_values;
use super::response::Response;
use crate::context::StatementContext;
use crate::error::{failed, no_parameter};
use crate::plan::{ExecutionPath, Plan};
use crate::results::text_columns;
use crate::scope::{CONCEALED_PLAN, Concealment};
use crate::syntax::{Change, Parsed};

pub async fn explain(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    plan: &Arc<Plan>,
    values: &[ScalarValue],
    analyze: bool,
) -> Result<Response> {
    let verb = statement.command.change().map_or("SELECT", Change::verb);
    let heading = |path| plan.table().map(|table| format!("{path} {verb} on {}", table.name));
    let forbidding = if analyze { Concealment::Execution } else { Concealment::Everything };
    let is_concealed = plan.dependencies.concealment >= forbidding;
    let mut lines = match &plan.path {
        ExecutionPath::Unbound if plan.parameter_types.len() > values.len() => {
            return Err(no_parameter(values.len() + 1));
        }
        ExecutionPath::Unbound | ExecutionPath::Rejected => {
            let bound = bind_values(context, statement, plan, values).await?;
            return Box::pin(explain(context, statement, &bound, values, analyze)).await;
        }
        _ if is_concealed => vec![CONCEALED_PLAN.to_owned()],
        ExecutionPath::Keyed(keyed) => {
            heading("Keyed").into_iter().chain([format!("  {}", keyed.explain())]).collect()
        }
        ExecutionPath::Bulk(write) => {
            let below = explain_query(context, write.query.plan.clone().into(), false)
                .await?
                .into_iter()
                .map(|line| format!("  {line}"));
            heading("Bulk").into_iter().chain(below).collect()
        }
        ExecutionPath::Query(custom) => explain_query(context, custom.as_custom(), analyze).await?,
        ExecutionPath::ModifyingWith(_) => {
            return Err(SqlError::unsupported("EXPLAIN of a statement with a change in WITH"));
        }
    };
    if analyze && (is_concealed || !matches!(plan.path, ExecutionPath::Query(_))) {
        let started = tokio::time::Instant::now();
        let tag = execute(context, statement, plan, values).await?.drain().await?;
        lines.push(format!("Result: {tag}"));
        lines.push(format!("Execution Time: {:.3} ms", started.elapsed().as_secs_f64() * 1e3));
    }
    context.client.text_rows(explain_columns(), vec![lines], "EXPLAIN").map(Response::Rows)
}

async fn explain_query(
    context: &mut StatementContext<'_>,
    query: BoundPlan,
    analyze: bool,
) -> Result<Vec<String>> {
    let view = context
        .transaction
        .view(if analyze { query.reads() } else { &[] })
        .await
        .map_err(failed)?;
    context.engine().explain(query, view, analyze).await
}

pub fn explain_columns() -> Arc<[ResultColumn]> {
    text_columns(&["QUERY PLAN"])
}
