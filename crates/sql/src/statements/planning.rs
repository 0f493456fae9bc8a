//! Finding a statement's plan: in its prepared statement, in the plan cache, or by planning.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_values::{Result, SqlType};

use crate::context::StatementContext;
use crate::plan::{Plan, PlanKey};
use crate::scope::Scope;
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
    assert!(statement.lifted.is_none(), "a shape's tree is not planned under another's text");
    let environment = context.client.environment();
    let key = PlanKey {
        text: statement.text.clone(),
        environment,
        declared,
        values: values.map(<[_]>::to_vec),
    };
    if let Some(plan) = cached_plan(context, &key) {
        return Ok(plan);
    }
    let command = statement.command.clone();
    let (may_be_keyed, is_short) =
        (values.is_none(), statement.text.len() <= MAX_INLINE_TEXT_BYTES);
    if let Some(plan) = may_be_keyed.then(|| keyed_in_place(context, statement, &key)).flatten() {
        return Ok(context.plans.insert(&key, plan));
    }
    let make = move |scope: &Scope, key: &PlanKey| {
        let keyed =
            (may_be_keyed && !is_short).then(|| Plan::keyed(scope, &command, &key.declared));
        let general = || Plan::general(scope, &command, &key.declared, key.values.as_deref());
        keyed.flatten().map_or_else(general, Ok)
    };
    plan_for_key(context, key, make).await
}

/// The plan of a short statement on the keyed path. It needs no planning thread, and so does not
/// wait behind the queries that do.
pub fn keyed_in_place(
    context: &StatementContext<'_>,
    statement: &Parsed,
    key: &PlanKey,
) -> Option<Plan> {
    let keyed = || Plan::keyed(&context.scope(), &statement.command, &key.declared).ok_or(());
    (statement.text.len() <= MAX_INLINE_TEXT_BYTES).then(|| Plan::measured(keyed).ok())?
}

/// The plan that is cached under this key, if it is valid.
pub fn cached_plan(context: &StatementContext<'_>, key: &PlanKey) -> Option<Arc<Plan>> {
    context.plans.get(key).filter(|plan| plan.dependencies.are_valid_in(context.transaction))
}

/// Calls `make` on a planning thread, and caches its plan. If a crowd of sessions wants the same
/// plan at once, one makes it for all.
pub async fn plan_for_key(
    context: &mut StatementContext<'_>,
    key: PlanKey,
    make: impl FnOnce(&Scope, &PlanKey) -> Result<Plan> + Send + 'static,
) -> Result<Arc<Plan>> {
    let _making = context.plans.claim_or_wait(&key).await;
    if let Some(plan) = cached_plan(context, &key) {
        return Ok(plan);
    }
    let scope = context.scope();
    let planning = move || Ok((Plan::measured(|| make(&scope, &key))?, key));
    let (plan, key) = context.services.on_planning_thread(planning).await?;
    Ok(context.plans.insert(&key, plan))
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
