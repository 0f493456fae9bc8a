//! `EXPLAIN`, which shows the path that a statement takes and the plan that the workers would run.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_catalog::error::{failed, no_parameter};
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_compiler::scope::{CONCEALED_PLAN, Concealment};
use understudy_query::{BoundPlan, Explanation, Step, milliseconds};
use understudy_syntax::{Change, ExplainOptions, Parsed};
use understudy_values::{Result, ResultColumn, SqlError, SqlType};

use super::execute::execute;
use super::planning::bind_values;
use super::response::Response;
use crate::context::StatementContext;

/// What PostgreSQL guesses for a value of varying length.
const TEXT_BYTES: usize = 32;

pub async fn explain(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    plan: Arc<Plan>,
    values: &[ScalarValue],
    options: ExplainOptions,
) -> Result<Response> {
    let analyze = options.analyze;
    let verb = statement.command.change().map_or("SELECT", Change::verb);
    let forbidding = if analyze { Concealment::Execution } else { Concealment::Everything };
    let is_concealed = plan.dependencies.concealment >= forbidding;
    let mut explanation = match &plan.path {
        None if plan.parameter_types.len() > values.len() => {
            return Err(no_parameter(values.len() + 1));
        }
        None => {
            let bound = bind_values(context, statement, &plan, values).await?;
            return Box::pin(explain(context, statement, bound, values, options)).await;
        }
        _ if is_concealed => Explanation::of(Step::new(CONCEALED_PLAN, "", Vec::new())),
        Some(ExecutionPath::Keyed(keyed)) => keyed.explanation(verb),
        Some(ExecutionPath::Bulk(write)) => {
            let below = explain_query(context, write.query.plan.clone().into(), false).await?.plan;
            let on = format!("on {}", write.table().name);
            Explanation::of(Step::new(format!("Bulk {verb}"), on, vec![below]))
        }
        Some(ExecutionPath::Query(custom)) => {
            explain_query(context, custom.as_custom(), analyze).await?
        }
        Some(ExecutionPath::ModifyingWith(_)) => {
            return Err(SqlError::unsupported("EXPLAIN of a statement with a change in WITH"));
        }
    };
    if options.shows_estimates && !analyze && !is_concealed && verb == "SELECT" {
        let bytes = |it: &ResultColumn| usize::try_from(it.sql_type.size()).unwrap_or(TEXT_BYTES);
        explanation.plan.add_cost(plan.columns.iter().flat_map(|all| all.iter().map(bytes)).sum());
    }
    if analyze && (is_concealed || !matches!(plan.path, Some(ExecutionPath::Query(_)))) {
        let started = tokio::time::Instant::now();
        explanation.result = Some(execute(context, statement, plan, values).await?.drain().await?);
        explanation.execution_time = Some(milliseconds(started.elapsed()));
    }
    explanation.plan.for_each(&|step| {
        step.estimated_rows.take_if(|_| !options.shows_estimates);
        step.processor_time.take_if(|_| !options.shows_times);
        step.slowest.take_if(|_| !options.shows_times);
        step.elapsed_time.take_if(|_| !options.shows_times);
    });
    explanation.execution_time.take_if(|_| !options.shows_summary);
    let lines = match options.is_json {
        true => vec![serde_json::to_string_pretty(&[explanation]).map_err(SqlError::internal)?],
        false => explanation.lines(),
    };
    context.client.text_rows(explain_columns(options), vec![lines], "EXPLAIN").map(Response::Rows)
}

async fn explain_query(
    context: &mut StatementContext<'_>,
    query: BoundPlan,
    analyze: bool,
) -> Result<Explanation> {
    let view = context
        .transaction
        .view(if analyze { query.reads() } else { &[] })
        .await
        .map_err(failed)?;
    context.engine().explain(query, view, analyze).await
}

pub fn explain_columns(options: ExplainOptions) -> Arc<[ResultColumn]> {
    let sql_type = if options.is_json { SqlType::Json } else { SqlType::Text };
    Arc::new([ResultColumn { name: "QUERY PLAN".to_owned(), sql_type }])
}
