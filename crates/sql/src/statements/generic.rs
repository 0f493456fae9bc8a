//! Running a statement with a *generic* plan, which serves every statement of its
//! [shape](crate::syntax::Shape).
//!
//! The statement is treated as if its client had prepared the shape and sent the lifted constants
//! as parameters. A keyed statement then needs nothing more. A query gets a plan that was optimized
//! without the constants' values, and that is kept only if it is [as good
//! as](understudy_query::BoundPlan::is_as_good_as) the *custom* plan for the first values.
//!
//! A generic plan never decides that a statement is invalid. If a constant has no value, the shape
//! cannot be planned or the values do not suit its plan, nothing has been done yet, and the
//! statement is planned as it was written. So its errors are those of its own text.

use std::cell::OnceCell;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_binder::{Binder, BuiltInRival, Catalog, NoTables, Relation, SqlFunction};
use understudy_values::{Result, SqlError, SqlType};

use super::execute::run_plan;
use super::planning::{cached_plan, find_plan, keyed_in_place, plan_for_key};
use super::response::Response;
use crate::context::StatementContext;
use crate::plan::{ExecutionPath, Plan, PlanKey};
use crate::scope::Scope;
use crate::syntax::{Command, Lifted};

/// Plans and runs the statement, or gives `None` if it needs a custom plan. `types` and `values`
/// are those of the client's own parameters.
pub async fn run_generic(
    context: &mut StatementContext<'_>,
    lifted: &Lifted,
    (types, values): (&[SqlType], &[ScalarValue]),
) -> Result<Option<Response>> {
    let Some((mut plan, all_values)) = describe_shape(context, lifted, (types, values)).await?
    else {
        return Ok(None);
    };
    let command = &*lifted.shape.statement.command;
    if let Some(response) = run_plan(context, command, &plan, &all_values).await? {
        return Ok(Some(response));
    }
    if !matches!(command, Command::Select { .. }) {
        return Ok(None);
    }
    // The client's parameters that were not lifted are bound as literals, and so are in the key.
    let kept = |(value, &is_kept): (&ScalarValue, _)| match is_kept {
        true => value.clone(),
        false => ScalarValue::Null,
    };
    let key = PlanKey {
        text: lifted.shape.statement.text.clone(),
        environment: context.client.environment(),
        declared: plan.parameter_types.iter().copied().map(Some).collect(),
        values: Some(values.iter().zip(&lifted.shape.keeps_parameter).map(kept).collect()),
    };
    plan = match cached_plan(context, &key) {
        Some(plan) => plan,
        None if lifted.shape.keeps_parameter.contains(&true)
            && !is_worth_planning(context, &key) =>
        {
            return Ok(None);
        }
        None => Box::pin(plan_query(context, lifted, key, (types, values), &all_values)).await?,
    };
    run_plan(context, command, &plan, &all_values).await
}

/// The plan that the shape would be prepared with, and the values of all its parameters.
pub async fn describe_shape(
    context: &mut StatementContext<'_>,
    lifted: &Lifted,
    (types, values): (&[SqlType], &[ScalarValue]),
) -> Result<Option<(Arc<Plan>, Vec<ScalarValue>)>> {
    let own = lifted.shape.keeps_parameter.len();
    let Some((types, values)) = types.get(..own).zip(values.get(..own)) else { return Ok(None) };
    let declared: Vec<_> = types.iter().copied().map(Some).collect();
    let evaluation = context.evaluation;
    let literals = context.client.prepared_in.unwrap_or(evaluation);
    let constants = {
        let functions = NoCalls { context, scope: OnceCell::new() };
        let binder = Binder::new(&functions, evaluation, &declared).with_values(values);
        lifted.constants(&mut binder.reading_literals_in(literals))
    };
    let Some(constants) = constants else { return Ok(None) };
    let known = |(_, sql_type): &(_, SqlType)| Some(*sql_type).filter(|it| *it != SqlType::Unknown);
    let key = PlanKey {
        text: lifted.shape.statement.text.clone(),
        environment: context.client.environment(),
        declared: declared.into_iter().chain(constants.iter().map(known)).collect(),
        values: None,
    };
    let plan = match cached_plan(context, &key) {
        Some(plan) => plan,
        // The shape has recurred, but perhaps not for this user or with these types.
        None if !is_worth_planning(context, &key) => return Ok(None),
        None => {
            let command = lifted.shape.statement.command.clone();
            let describe = move |scope: &Scope, key: &PlanKey| {
                let general = || Plan::generic(scope, &command, &key.declared, None);
                Plan::or_rejection(
                    scope,
                    Plan::keyed(scope, &command, &key.declared).map_or_else(general, Ok),
                )
            };
            let keyed = keyed_in_place(context, &lifted.shape.statement, &key);
            match keyed.filter(|plan| !plan.dependencies.is_single_use) {
                Some(plan) => context.plans.insert(&key, plan),
                None => Box::pin(plan_for_key(context, key, describe)).await?,
            }
        }
    };
    if matches!(plan.path, ExecutionPath::Rejected) {
        return Ok(None);
    }
    let mut binder = Binder::new(&NoTables, evaluation, &[]).reading_literals_in(literals);
    let typed = |((value, sql_type), &wanted)| match sql_type {
        SqlType::Unknown => binder.read_as(value, wanted),
        _ => Some(value),
    };
    let constants = constants.into_iter().zip(&plan.parameter_types[own..]).map(typed);
    let all_values: Option<Vec<_>> = values.iter().cloned().map(Some).chain(constants).collect();
    Ok(all_values.map(|all_values| (plan, all_values)))
}

/// The catalog of a lifted constant. It has no tables, and a call that means a user's function
/// fails, so that the statement is planned as it was written.
struct NoCalls<'c, 's> {
    context: &'c StatementContext<'s>,
    /// Few constants call any function.
    scope: OnceCell<Scope>,
}

impl Catalog for NoCalls<'_, '_> {
    fn relation(&self, _: &[String]) -> Result<Option<Relation>> {
        Ok(None)
    }

    fn sql_functions(
        &self,
        name: &[String],
        arguments: usize,
        rival: BuiltInRival,
    ) -> Result<Vec<SqlFunction<'_>>> {
        self.scope.get_or_init(|| self.context.scope()).sql_functions(name, arguments, rival)
    }

    fn use_function(&self, _: &[String], _: &SqlFunction) -> Result<()> {
        Err(SqlError::unsupported("a function written in SQL in a lifted constant"))
    }
}

fn is_worth_planning(context: &StatementContext<'_>, key: &PlanKey) -> bool {
    context.plans.is_worth_keeping(key, context.client.variables.plan_cache_mode())
}

/// Makes the generic plan of a query, or a note that it has none worth using.
async fn plan_query(
    context: &mut StatementContext<'_>,
    lifted: &Lifted,
    key: PlanKey,
    (types, values): (&[SqlType], &[ScalarValue]),
    all_values: &[ScalarValue],
) -> Result<Arc<Plan>> {
    let written = context.as_written(&lifted.text)?;
    let declared = types.iter().copied().map(Some).collect();
    let custom = find_plan(context, &written, declared, Some(values)).await?;
    let (command, all_values) = (lifted.shape.statement.command.clone(), all_values.to_vec());
    let optimize = move |scope: &Scope, key: &PlanKey| {
        let generic = Plan::generic(scope, &command, &key.declared, key.values.as_deref());
        Plan::or_rejection(
            scope,
            generic.and_then(|plan| plan.if_as_good_as(&custom, &all_values, scope.context.now)),
        )
    };
    plan_for_key(context, key, optimize).await
}
