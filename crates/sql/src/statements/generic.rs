//! The candidates that a statement shares with all others of its [shape](understudy_syntax::Shape)
//! or its [template](understudy_syntax::Templated).
//!
//! The statement is treated as if its client had prepared the shared tree and sent the literals as
//! parameters. A keyed statement then needs nothing more. A query gets a *generic* plan, which was
//! optimized without the constants' values, and is kept only if it is [as good
//! as](understudy_query::BoundPlan::is_as_good_as) the *custom* plan for the first values.
//!
//! A shared plan never decides that a statement is invalid. If a literal has no value or the tree
//! cannot be planned, there is just no such candidate.

use std::borrow::Cow;
use std::cell::OnceCell;

use datafusion::common::ScalarValue;
use understudy_binder::{Binder, BuiltInRival, Catalog, NoTables, Relation, SqlFunction};
use understudy_compiler::plan::PlanKey;
use understudy_compiler::scope::Scope;
use understudy_syntax::{Command, Lifted, Parsed, Shortcut, Templated};
use understudy_values::{Result, SqlError, SqlType};

use super::execute::Candidate;
use super::planning::{Parameters, Purpose, cached_plan, declared, find_plan, key_of, make_plan};
use crate::context::StatementContext;

/// The plan that the shared tree would be prepared with, and the values of all its parameters.
pub async fn shared_candidate<'s>(
    context: &mut StatementContext<'_>,
    shortcut: &'s Shortcut,
    parameters: Parameters<'_>,
) -> Result<Option<Candidate<'s>>> {
    match shortcut {
        Shortcut::Shape(lifted) => of_shape(context, lifted, parameters).await,
        Shortcut::Template(templated) => Ok(of_template(context, templated).await),
    }
}

/// Only the keyed path can repeat a row.
async fn of_template<'s>(
    context: &mut StatementContext<'_>,
    Templated { text, template, rows, converted }: &'s Templated,
) -> Option<Candidate<'s>> {
    let plan = find_plan(context, template, rows.declared.clone(), None).await;
    let plan = plan.ok().filter(|plan| plan.is_keyed())?;
    let literals = context.client.prepared_in.unwrap_or(context.evaluation);
    let values = match converted {
        Some((types, values)) if *types == plan.parameter_types => values.into(),
        _ => rows.values(text, &plan.parameter_types, literals)?.into(),
    };
    Some(Candidate { command: &template.command, plan, values, repetitions: rows.count() })
}

async fn of_shape<'s>(
    context: &mut StatementContext<'_>,
    lifted: &'s Lifted,
    (types, values): Parameters<'_>,
) -> Result<Option<Candidate<'s>>> {
    let (shape, own) = (&lifted.shape.statement, lifted.shape.keeps_parameter.len());
    let Some((types, values)) = types.get(..own).zip(values.get(..own)) else { return Ok(None) };
    let (mut declared, evaluation) = (declared(types), context.evaluation);
    let literals = context.client.prepared_in.unwrap_or(evaluation);
    let constants = {
        let functions = NoCalls { context, scope: OnceCell::new() };
        let binder = Binder::new(&functions, evaluation, &declared).with_values(values);
        lifted.constants(&mut binder.reading_literals_in(literals))
    };
    let Some(constants) = constants else { return Ok(None) };
    let known = |(_, sql_type): &(_, SqlType)| Some(*sql_type).filter(|it| *it != SqlType::Unknown);
    declared.extend(constants.iter().map(known));
    let key = key_of(context, shape, declared, None);
    let planned = match cached_plan(context, &key) {
        Some(planned) => planned,
        // The shape has recurred, but perhaps not for this user or with these types.
        None if !is_worth_planning(context, &key) => return Ok(None),
        None => Box::pin(make_plan(context, shape, key, Purpose::Shape)).await?,
    };
    let Some(plan) = planned.into_plan() else { return Ok(None) };
    let mut binder = Binder::new(&NoTables, evaluation, &[]).reading_literals_in(literals);
    let typed = |((value, sql_type), &wanted)| match sql_type {
        SqlType::Unknown => binder.read_as(value, wanted),
        _ => Some(value),
    };
    let constants = constants.into_iter().zip(&plan.parameter_types[own..]).map(typed);
    let values: Option<Cow<_>> = values.iter().cloned().map(Some).chain(constants).collect();
    Ok(values.map(|values| Candidate { command: &shape.command, plan, values, repetitions: 1 }))
}

/// Gives the shared candidate of a query its generic plan, and returns whether it has one.
pub async fn make_generic(
    context: &mut StatementContext<'_>,
    statement: &Parsed,
    shortcut: &Shortcut,
    (types, values): Parameters<'_>,
    candidate: &mut Candidate<'_>,
) -> Result<bool> {
    let (Shortcut::Shape(Lifted { shape, .. }), Command::Select { .. }) =
        (shortcut, candidate.command)
    else {
        return Ok(false);
    };
    // The client's parameters that were not lifted are bound as literals, and so are in the key.
    let kept = |(value, &is_kept): (&ScalarValue, _)| match is_kept {
        true => value.clone(),
        false => ScalarValue::Null,
    };
    let kept = values.iter().zip(&shape.keeps_parameter).map(kept).collect();
    let all_types = declared(&candidate.plan.parameter_types);
    let key = key_of(context, &shape.statement, all_types, Some(kept));
    let planned = match cached_plan(context, &key) {
        Some(planned) => planned,
        None if shape.keeps_parameter.contains(&true) && !is_worth_planning(context, &key) => {
            return Ok(false);
        }
        None => {
            let written = context.as_written(statement)?;
            let custom = find_plan(context, &written, declared(types), Some(values)).await?;
            let purpose = Purpose::Generic { custom, values: candidate.values.to_vec() };
            Box::pin(make_plan(context, &shape.statement, key, purpose)).await?
        }
    };
    Ok(planned.into_plan().map(|plan| candidate.plan = plan).is_some())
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

    fn use_function(&self, _: &[String], _: usize, _: &SqlFunction) -> Result<()> {
        Err(SqlError::unsupported("a function written in SQL in a lifted constant"))
    }
}

fn is_worth_planning(context: &StatementContext<'_>, key: &PlanKey) -> bool {
    context.plans.is_worth_keeping(key, context.client.variables.plan_cache_mode())
}
