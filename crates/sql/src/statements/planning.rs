//! Finding a statement's plan: in its prepared statement, in the plan cache, or by planning.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_dialect::{Result, SqlType};

use crate::context::StatementContext;
use crate::plan::{Plan, PlanKey};
use crate::syntax::Parsed;

/// A statement up to this long is tried on the keyed path on the session's own thread, because that
/// costs less than moving to a planning thread.
const MAX_INLINE_TEXT_BYTES: usize = 1024;

/// Whether the plan was made with this session's settings and from the catalog entries that this
/// transaction sees.
pub fn is_plan_valid(context: &StatementContext<'_>, plan: &Plan) -> bool {
    plan.environment == context.client.environment()
        && plan.dependencies.are_valid_in(context.transaction)
}

/// Returns the cached plan if it is valid, and otherwise plans the statement and caches the result.
/// The keyed path is tried first, unless `values` asks for a plan with those parameters bound.
pub async fn find_plan(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    declared: Vec<Option<SqlType>>,
    values: Option<&[ScalarValue]>,
) -> Result<Arc<Plan>> {
    let environment = context.client.environment();
    let key = PlanKey {
        text: statement.text.clone(),
        environment,
        declared,
        values: values.map(<[_]>::to_vec),
    };
    if let Some(plan) = context.plans.get(&key).filter(|plan| is_plan_valid(context, plan)) {
        return Ok(plan);
    }
    let (scope, command) = (context.scope(), statement.command.clone());
    let (may_be_keyed, is_short) =
        (values.is_none(), statement.text.len() <= MAX_INLINE_TEXT_BYTES);
    let (plan, key) = match (may_be_keyed && is_short)
        .then(|| Plan::measured(|| Plan::keyed(&scope, &command, &key.declared).ok_or(())).ok())
        .flatten()
    {
        Some(plan) => (plan, key),
        None => {
            let planning = move || {
                let keyed = || {
                    (may_be_keyed && !is_short)
                        .then(|| Plan::keyed(&scope, &command, &key.declared))
                };
                let general =
                    || Plan::general(&scope, &command, &key.declared, key.values.as_deref());
                Ok((Plan::measured(|| keyed().flatten().map_or_else(general, Ok))?, key))
            };
            context.services.on_planning_thread(planning).await?
        }
    };
    let plan = Arc::new(plan);
    context.plans.insert(&key, &plan);
    Ok(plan)
}

/// Plans a statement again now that the values of its parameters are known.
pub async fn bind_values(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    plan: &Plan,
    values: &[ScalarValue],
) -> Result<Arc<Plan>> {
    let declared = plan.parameter_types.iter().copied().map(Some).collect();
    find_plan(context, statement, declared, Some(values)).await
}

/// The plan that a statement was prepared with if that still holds, or else one with the same
/// parameter types.
pub async fn current_plan(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    prepared: Option<&Arc<Plan>>,
) -> Result<Arc<Plan>> {
    match prepared {
        Some(plan) if is_plan_valid(context, plan) => Ok(plan.clone()),
        _ => {
            let declared =
                prepared.iter().flat_map(|plan| plan.parameter_types.iter().copied().map(Some));
            find_plan(context, statement, declared.collect(), None).await
        }
    }
}
