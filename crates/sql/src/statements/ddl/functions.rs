//! `CREATE FUNCTION`. A function is kept as a relation named by its signature, so it is owned,
//! dropped, commented on and backed up as a view is.

use understudy_binder::{Binder, Returns};
use understudy_values::{Result, SqlError, SqlState};

use super::{ensure_free, give_to_user, new_oid, store_relation};
use crate::catalog::{Body, FunctionReads, Oid, Relation, TEMPORARY_PREFIX};
use crate::context::StatementContext;
use crate::scope::{Needed, Purpose, Scope};
use crate::syntax::{FunctionDefinition, Name};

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
    keeps_names: bool,
) -> Result<()> {
    let scope = context.scope();
    let (schema, name) = scope.resolve_new_name(name, false)?;
    if schema.starts_with(TEMPORARY_PREFIX) {
        return Err(SqlError::unsupported("a temporary function"));
    }
    let must_bind = scope.checks_function_bodies()?;
    let mut reads = FunctionReads::default();
    if must_bind || keeps_names {
        let (scope, function) = (scope.fork(), function.clone());
        let checking = move || {
            let bind = |needed| {
                let scope = scope.fork().with_purpose(Purpose::Checking).needing(needed);
                // It has no oid yet, and no call can mean it.
                let function = scope.for_binder(Oid(0), "", &function)?;
                Binder::new(&scope, scope.context, &[]).check_function(&function)?;
                scope.take_reads()
            };
            if must_bind {
                bind(Needed::Definitions)?;
            }
            // What the functions that it calls read is their own affair. But a call may stand where
            // a constant is needed, as in `ntile`, and only its body gives that.
            let own_reads = || bind(Needed::Signatures).or_else(|_| bind(Needed::Definitions));
            match keeps_names.then(own_reads) {
                Some(Ok(reads)) => Ok(reads),
                Some(Err(mistake)) if must_bind => Err(mistake),
                _ => Ok(FunctionReads::default()),
            }
        };
        reads = context.services.on_planning_thread(checking).await?;
    }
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
    let relation = Relation { oid, schema, name, body: Body::Function(function.clone()) };
    store_relation(context, &relation);
    reads.store(context.transaction, oid)?;
    if old.is_none() {
        give_to_user(context, &relation)?;
    }
    Ok(())
}
