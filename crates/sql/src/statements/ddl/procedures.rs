//! `CREATE PROCEDURE`. As a function is, a procedure is kept as a relation named by its signature.

use understudy_catalog::{Body, Relation, TEMPORARY_PREFIX};
use understudy_parser::Variables;
use understudy_procedures::{Language, Parameter, Program};
use understudy_syntax::{Mode, Name, ProcedureDefinition};
use understudy_values::{Result, SqlError};

use super::functions::{cannot_change, parameter_default, replaced_routine};
use super::{give_to_user, new_oid, store_relation};
use crate::context::StatementContext;

/// `title` is what the contexts of its errors call it.
pub fn program_of(procedure: &ProcedureDefinition, title: &str) -> Result<Program> {
    let parameters = Vec::from_iter(procedure.parameters.iter().map(|it| Parameter {
        name: &it.name,
        sql_type: it.sql_type,
        is_input: it.mode != Mode::Out,
        is_output: it.mode != Mode::In,
    }));
    let language = if procedure.is_plpgsql { Language::PlPgSql } else { Language::Sql };
    Program::read((&procedure.name, title), language, &parameters, &procedure.body)
}

/// Fails if any of its SQL cannot be parsed. Its names are looked up only when it is run.
#[expect(clippy::disallowed_methods, reason = "these are a client's statements")]
pub fn check_syntax(program: &Program) -> Result<()> {
    program.sql().try_for_each(|(text, line)| {
        let parsed = understudy_syntax::parse_in_procedure(text, &mut Variables::default());
        parsed.map(drop).map_err(|error| error.within(program.context(line)))
    })
}

pub(super) async fn create_procedure(
    context: &mut StatementContext<'_>,
    name: &Name,
    or_replace: bool,
    written: &ProcedureDefinition,
) -> Result<()> {
    let scope = context.scope();
    let (schema, name) = scope.resolve_new_name(name, false)?;
    if schema.starts_with(TEMPORARY_PREFIX) {
        return Err(SqlError::unsupported("a temporary procedure"));
    }
    let (own_scope, mut procedure, title) = (scope.fork(), written.clone(), name.clone());
    let defining = move || {
        if own_scope.checks_function_bodies()? {
            check_syntax(&program_of(&procedure, &title)?)?;
        }
        for parameter in &mut procedure.parameters {
            if let Some(default) = &mut parameter.default {
                *default =
                    parameter_default(&own_scope, &parameter.name, parameter.sql_type, default)?;
            }
        }
        Ok(procedure)
    };
    let procedure = context.services.on_planning_thread(defining).await?;
    let old = replaced_routine(context, (&schema, &name), or_replace)?;
    let outputs = |it: &ProcedureDefinition| Vec::from_iter(it.outputs().map(|it| it.sql_type));
    let oid = match old.as_ref().map(|old| (old.oid, old.procedure())) {
        Some((oid, Some(old))) if outputs(old) == outputs(&procedure) => oid,
        Some((_, Some(_))) => return Err(cannot_change("change the outputs")),
        Some(_) => return Err(super::functions::other_kind()),
        None => new_oid(context).await?,
    };
    let relation = Relation { oid, schema, name, body: Body::Procedure(procedure) };
    store_relation(context, &relation);
    if old.is_none() { give_to_user(context, &relation) } else { Ok(()) }
}
