//! `CREATE FUNCTION`. A function is kept as a relation named by its signature, so it is owned,
//! dropped, commented on and backed up as a view is.

use understudy_binder::{Binder, Returns};
use understudy_catalog::{Body, FunctionReads, Oid, Relation, TEMPORARY_PREFIX, ViewDefinition};
use understudy_compiler::scope::{Needed, Purpose, Scope};
use understudy_parser::SqlText;
use understudy_syntax::{FunctionDefinition, Name};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::columns::compile_default;
use super::{ensure_free, give_to_user, new_oid, store_relation};
use crate::context::StatementContext;

/// `RETURNS SETOF` a table is `RETURNS TABLE` of the columns that the table has now.
pub(super) fn with_rows_of(
    scope: &Scope,
    function: &FunctionDefinition,
    table: Option<&Name>,
) -> Result<FunctionDefinition> {
    let Some(name) = table else { return Ok(function.clone()) };
    let columns = match scope.find(name)?.map(|relation| relation.body) {
        Some(Body::View(view)) => view.columns,
        Some(Body::Table(table)) => {
            let visible = table.columns.into_iter().filter(|column| !column.is_hidden());
            visible.map(|column| (column.name, column.sql_type)).collect()
        }
        _ => {
            let message = format!("type \"{}\" does not exist", name.join("."));
            return Err(SqlState::UNDEFINED_OBJECT.error(message));
        }
    };
    let plain = columns.into_iter().map(|(name, sql_type)| (name, sql_type.unconstrained()));
    Ok(FunctionDefinition { returns: Returns::Rows(plain.collect()), ..function.clone() })
}

pub(super) async fn create_function(
    context: &mut StatementContext<'_>,
    name: &Name,
    or_replace: bool,
    function: &FunctionDefinition,
) -> Result<()> {
    let scope = context.scope();
    let (schema, name) = scope.resolve_new_name(name, false)?;
    if schema.starts_with(TEMPORARY_PREFIX) {
        return Err(SqlError::unsupported("a temporary function"));
    }
    let must_bind = scope.checks_function_bodies()?;
    let (own_scope, mut written) = (scope.fork(), function.clone());
    let defining = move || {
        let optional = &written.parameters[*written.argument_counts().start()..];
        for (default, (name, sql_type)) in written.defaults.iter_mut().zip(optional) {
            *default = parameter_default(&own_scope.fork(), name, *sql_type, default)?;
        }
        let checking = |needed| own_scope.fork().with_purpose(Purpose::Checking).needing(needed);
        if must_bind {
            let scope = checking(Needed::Definitions);
            bind_body(&scope, &mut Binder::new(&scope, scope.context, &[]), &written)?;
        }
        // A call may stand where a constant is needed, as in `ntile`, and only its body gives that.
        let fix = |needed| with_fixed_meaning(&checking(needed), &written);
        let fixed = || fix(Needed::Signatures).or_else(|_| fix(Needed::Definitions));
        match written.keeps_names.then(fixed) {
            Some(outcome) if outcome.is_ok() || must_bind => outcome,
            _ => Ok((FunctionDefinition { keeps_names: false, ..written }, Default::default())),
        }
    };
    let (function, reads) = context.services.on_planning_thread(defining).await?;
    let old = replaced_routine(context, (&schema, &name), or_replace)?;
    refuse_rival_of_used(&context.scope(), (&schema, &name), &function, old.as_ref())?;
    let oid = match old.as_ref().map(|old| (old.oid, old.function())) {
        Some((_, Some(old))) if old.returns != function.returns => {
            return Err(cannot_change("change return type"));
        }
        Some((_, Some(old))) if old.defaults.len() > function.defaults.len() => {
            return Err(cannot_change("remove parameter defaults"));
        }
        Some((oid, Some(_))) => oid,
        Some(_) => return Err(other_kind()),
        None => new_oid(context).await?,
    };
    let relation = Relation { oid, schema, name, body: Body::Function(function) };
    store_relation(context, &relation);
    reads.store(context.transaction, oid)?;
    if old.is_none() {
        give_to_user(context, &relation)?;
    }
    Ok(())
}

/// Nothing records what a default uses, and a function's body may repeat it.
pub(super) fn parameter_default(
    scope: &Scope,
    name: &str,
    sql_type: SqlType,
    written: &SqlText,
) -> Result<SqlText> {
    let (text, compiled) = compile_default(scope, name, sql_type, written)?;
    if compiled.is_volatile() {
        return Err(SqlError::unsupported("a volatile default for a parameter"));
    } else if sql_type.is_alias() {
        return Err(SqlError::unsupported(format!("a default for a parameter of type {sql_type}")));
    }
    Ok(text)
}

/// A dump has a stored call as it was written, so a later overload could take it on a restore.
fn refuse_rival_of_used(
    scope: &Scope,
    (schema, signature): (&str, &str),
    function: &FunctionDefinition,
    replaced: Option<&Relation>,
) -> Result<()> {
    let took = replaced.and_then(Relation::function).map(FunctionDefinition::argument_counts);
    let is_new = |count: &usize| took.as_ref().is_none_or(|counts| !counts.contains(count));
    for other in understudy_catalog::routines_named(&scope.catalog, schema, &function.name)? {
        let Some(counts) = other.function().map(FunctionDefinition::argument_counts) else {
            continue;
        };
        let competes = function.argument_counts().any(|it| is_new(&it) && counts.contains(&it));
        if competes
            && !(understudy_catalog::dependents_of(&scope.catalog, other.oid)?.is_empty()
                && scope.policies_using(other.oid, None)?.is_empty())
        {
            let what = format!("making {signature} while a definition calls {}", other.name);
            return Err(SqlError::unsupported(what).with_hint(
                "Make all the overloads before the views, policies and functions that call one.",
            ));
        }
    }
    Ok(())
}

/// The function or procedure that has this signature already, if the statement may replace it.
pub(super) fn replaced_routine(
    context: &StatementContext<'_>,
    (schema, signature): (&str, &str),
    or_replace: bool,
) -> Result<Option<Relation>> {
    let scope = context.scope();
    match scope.find_in(schema, signature)?.filter(|old| old.kind().is_routine()) {
        Some(old) if or_replace => scope.must_own_relation(&old).map(|()| Some(old)),
        Some(_) => {
            let message = format!("function {signature} already exists with same argument types");
            Err(SqlState::new("42723").error(message))
        }
        None => ensure_free(context, schema, signature).map(|()| None),
    }
}

pub(super) fn cannot_change(how: &str) -> SqlError {
    SqlState::new("42P13").error(format!("cannot {how} of existing function"))
}

pub(super) fn other_kind() -> SqlError {
    SqlState::WRONG_OBJECT_TYPE.error("cannot change routine kind")
}

/// The function has no oid yet, and no call can mean it.
fn bind_body<'s>(
    scope: &'s Scope,
    binder: &mut Binder<'s>,
    function: &FunctionDefinition,
) -> Result<()> {
    binder.check_function(&scope.for_binder(Oid(0), "", function)?)
}

/// Settles, as for a view, all in the body that depends on the session.
fn with_fixed_meaning(
    scope: &Scope,
    written: &FunctionDefinition,
) -> Result<(FunctionDefinition, FunctionReads)> {
    let new_binder = || Binder::new(scope, scope.context, &[]).assuming_keys();
    let mut binder = new_binder().noting_literals();
    bind_body(scope, &mut binder, written)?;
    let body = scope.with_noted_values(&written.body, binder)?;
    let function = FunctionDefinition { body: body.clone(), ..written.clone() };
    scope.notes.lock().bindings.clear();
    bind_body(scope, &mut new_binder(), &function)?;
    let bindings = scope.take_bindings(&body)?;
    let as_view = ViewDefinition { query: body, columns: Vec::new(), bindings };
    Ok((function, FunctionReads(as_view.own_bindings()?.into_iter().cloned().collect())))
}
