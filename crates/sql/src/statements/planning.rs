//! Finding a statement's plan: in its prepared statement, in the plan cache, or by planning.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_compiler::plan::{Plan, PlanKey, Planned};
use understudy_syntax::Parsed;
use understudy_values::{Result, SqlType};

use crate::context::StatementContext;

/// A statement up to this long is tried on the keyed path on the session's own thread, because that
/// costs less than moving to a planning thread, where it could also wait behind queries.
const MAX_INLINE_TEXT_BYTES: usize = 1024;

/// The types and the values of the client's own parameters.
pub type Parameters<'p> = (&'p [SqlType], &'p [ScalarValue]);

pub fn declared(types: &[SqlType]) -> Vec<Option<SqlType>> {
    types.iter().copied().map(Some).collect()
}

/// The plan that a statement was prepared with, if that was made with this session's settings and
/// from the catalog entries that this transaction sees. Otherwise one with the same parameter
/// types.
pub async fn current_plan(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    prepared: Option<&Arc<Plan>>,
) -> Result<Arc<Plan>> {
    if let Some(plan) = prepared
        && plan.environment == context.client.environment()
        && plan.dependencies.are_valid_in(context.transaction)
    {
        return Ok(plan.clone());
    }
    let types = prepared.map_or(&[][..], |plan| &plan.parameter_types);
    find_plan(context, statement, declared(types), None).await
}

/// Plans a statement again now that the values of its parameters are known.
pub async fn bind_values(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    plan: &Plan,
    values: &[ScalarValue],
) -> Result<Arc<Plan>> {
    find_plan(context, statement, declared(&plan.parameter_types), Some(values)).await
}

/// Returns the cached plan if it is valid, and otherwise plans the statement and caches the result.
/// The keyed path is tried first, unless `values` asks for a plan with those parameters bound.
pub async fn find_plan(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    declared: Vec<Option<SqlType>>,
    values: Option<&[ScalarValue]>,
) -> Result<Arc<Plan>> {
    assert!(statement.shortcut.is_none(), "a shared tree is not planned under another's text");
    let key = key_of(context, statement, declared, values.map(<[_]>::to_vec));
    let planned = match cached_plan(context, &key) {
        Some(planned) => planned,
        None => Box::pin(make_plan(context, statement, key, Purpose::Statement)).await?,
    };
    Ok(planned.into_plan().expect("only a shape is rejected, and no statement has its text"))
}

pub fn key_of(
    context: &StatementContext<'_>,
    statement: &Parsed,
    declared: Vec<Option<SqlType>>,
    values: Option<Vec<ScalarValue>>,
) -> PlanKey {
    let (text, environment) = (statement.text.clone(), context.client.environment());
    PlanKey { text, environment, declared, values }
}

/// What is cached under this key, if it is valid.
pub fn cached_plan(context: &StatementContext<'_>, key: &PlanKey) -> Option<Planned> {
    context.plans.get(key).filter(|it| it.dependencies().are_valid_in(context.transaction))
}

/// What a plan is made for.
pub enum Purpose {
    Statement,
    /// To run a shape if it is keyed, and otherwise to learn the types of its parameters.
    Shape,
    /// To serve all the values of a shape, if it serves these as well as their custom plan does.
    Generic {
        custom: Arc<Plan>,
        values: Vec<ScalarValue>,
    },
}

/// Plans a statement or a shape, and caches the result. If a crowd of sessions wants the same plan
/// at once, one makes it for all.
pub async fn make_plan(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    key: PlanKey,
    purpose: Purpose,
) -> Result<Planned> {
    let (command, is_short) =
        (statement.command.clone(), statement.text.len() <= MAX_INLINE_TEXT_BYTES);
    let keyed = || Plan::keyed(&context.scope(), &command, &key.declared).ok_or(());
    if let Some(Ok(plan)) = (is_short && key.values.is_none()).then(|| Plan::measured(keyed))
        && (matches!(purpose, Purpose::Statement) || !plan.dependencies.is_single_use)
    {
        let planned = Planned::Plan(Arc::new(plan));
        context.plans.insert(&key, &planned);
        return Ok(planned);
    }
    let _making = context.plans.claim_or_wait(&key).await;
    if let Some(planned) = cached_plan(context, &key) {
        return Ok(planned);
    }
    let scope = context.scope();
    let planning = move || {
        let (declared, bound) = (&key.declared, key.values.as_deref());
        let keyed = || Plan::keyed(&scope, &command, declared);
        let generic = || Plan::generic(&scope, &command, declared, bound);
        let planned = match purpose {
            Purpose::Statement => {
                let general = || Plan::general(&scope, &command, declared, bound);
                let keyed = || (!is_short && bound.is_none()).then(keyed)?;
                Planned::Plan(Arc::new(Plan::measured(|| keyed().map_or_else(general, Ok))?))
            }
            Purpose::Shape => Planned::of_shape(&scope, || keyed().map_or_else(generic, Ok))?,
            Purpose::Generic { custom, values } => Planned::of_shape(&scope, || {
                generic()?.if_as_good_as(&custom, &values, scope.context.now)
            })?,
        };
        Ok((planned, key))
    };
    let (planned, key) = context.services.on_planning_thread(planning).await?;
    context.plans.insert(&key, &planned);
    Ok(planned)
}
