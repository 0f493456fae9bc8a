//! `CREATE FUNCTION`. A function is kept as a relation named by its signature, so it is owned,
//! dropped, commented on and backed up as a view is.

use understudy_binder::{Binder, Returns};
use understudy_catalog::{Body, FunctionReads, Oid, Relation, TEMPORARY_PREFIX, ViewDefinition};
use understudy_compiler::scope::{Needed, Purpose, Scope};
use understudy_syntax::{FunctionDefinition, Name};
use understudy_values::{Result, SqlError, SqlState};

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
    let (own_scope, written) = (scope.fork(), function.clone());
    let defining = move || {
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
    let old = scope.function_in(&schema, &function.name, function.parameters.len())?;
    let oid = match &old {
        Some(old) if old.name != name => {
            return Err(SqlError::unsupported(
                "two functions with the same name and number of parameters",
            ));
        }
        Some(_) if !or_replace => {
            let message = format!("function {name} already exists with same argument types");
            return Err(SqlState::new("42723").error(message));
        }
        Some(old) => {
            scope.must_own_relation(old)?;
            if old.function().is_none_or(|old| old.returns != function.returns) {
                let message = "cannot change return type of existing function";
                return Err(SqlState::new("42P13").error(message));
            }
            old.oid
        }
        None => {
            ensure_free(context, &schema, &name)?;
            new_oid(context).await?
        }
    };
    let relation = Relation { oid, schema, name, body: Body::Function(function) };
    store_relation(context, &relation);
    reads.store(context.transaction, oid)?;
    if old.is_none() {
        give_to_user(context, &relation)?;
    }
    Ok(())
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
