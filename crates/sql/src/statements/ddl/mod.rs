//! Statements that change the catalog.
//!
//! They are transactional: nobody else sees a change before it commits, and whoever wrote while
//! relying on the old entry, and commits later, gets `40001`. Where a statement also depends on a
//! table's rows, or throws them away, it first locks the table, so that it waits for writers in
//! progress instead of losing their work.

mod alter;
mod changes_in_with;
mod columns;
mod comment;
mod create;
mod drop;
mod functions;
mod grants;
mod incremental;
mod indexes;
mod like;
mod materialized;
mod names;
mod owners;
mod policies;
mod primary_key;
mod procedures;
mod refilling;
mod retyping;
mod rewinding;
mod rewriting;
mod roles;
mod sequences;

use understudy_catalog::access::Object;
use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, Oid, Relation};
use understudy_compiler::scope::Scope;
use understudy_syntax::Definition;
use understudy_values::{Result, SqlState};

use understudy_rows::TableId;

use alter::alter;
use comment::comment_on;
pub(super) use create::fill;
use create::{create_schema, create_table, create_view};
use drop::{drop_objects, truncate};
pub use drop::{drop_relations, drop_temporary_relations, remove_within, sweep_schemas};
use indexes::create_index;
use materialized::{await_turn, refresh};
pub use names::invented_name;
pub use procedures::{check_syntax, program_of};
pub use refilling::{Refilled, Salvage, refill};
pub use rewinding::{RewindPlan, lock_all_tables};
pub(super) use rewriting::record_rewrites;
use roles::change_access;
use sequences::{create_sequence, sequence_owner};

use crate::context::StatementContext;

/// Returns the command tag.
pub async fn define(context: &mut StatementContext<'_>, definition: &Definition) -> Result<String> {
    context.transaction.charge_catalog_to(context.client.identity.catalog_author());
    let tag = apply_definition(context, definition).await?;
    context.transaction.catalog().check_own_size().map_err(failed)?;
    Ok(tag)
}

async fn apply_definition(
    context: &mut StatementContext<'_>,
    definition: &Definition,
) -> Result<String> {
    let tag = definition.tag();
    context.may_write(&tag, None)?;
    await_turn(context, definition).await?;
    context.scope().may_define(definition)?;
    match definition {
        Definition::Access(change) => change_access(context, change).await?,
        Definition::CreateTable(table) => {
            if let Some(count) = create_table(context, table).await? {
                return Ok(format!("SELECT {count}"));
            }
        }
        Definition::CreateView(view) => create_view(context, view).await?,
        Definition::CreateFunction { name, or_replace, function, rows_of } => {
            let function = &functions::with_rows_of(&context.scope(), function, rows_of.as_ref())?;
            functions::create_function(context, name, *or_replace, function).await?
        }
        Definition::CreateProcedure { name, or_replace, procedure } => {
            procedures::create_procedure(context, name, *or_replace, procedure).await?
        }
        Definition::CreateSchema { name, if_not_exists, owner } => {
            create_schema(context, name, *if_not_exists, owner.as_deref()).await?
        }
        Definition::Alter { kind, name, if_exists, alterations } => {
            alter(context, *kind, name, *if_exists, alterations).await?;
        }
        Definition::Drop { kind, names, if_exists, cascade } => {
            drop_objects(context, *kind, names, *if_exists, *cascade).await?
        }
        Definition::Truncate { names, restart, cascade } => {
            truncate(context, names, *restart, *cascade).await?
        }
        Definition::Refresh(name) => refresh(context, name).await?,
        Definition::CreateSequence { name, temporary, if_not_exists, options } => {
            let place = context.scope().resolve_new_name(name, *temporary)?;
            match ensure_free(context, &place.0, &place.1) {
                Err(taken) => context.client.fail_or_skip(taken, *if_not_exists)?,
                Ok(()) => drop(
                    create_sequence(
                        context,
                        place,
                        options,
                        sequence_owner(
                            context,
                            &context.client.identity.role,
                            options.owner.as_ref(),
                        )?,
                    )
                    .await?,
                ),
            }
        }
        Definition::Comment { kind, name, text } => {
            comment_on(context, *kind, name, text.as_deref())?
        }
        Definition::CreateIndex { table, if_not_exists, index } => {
            create_index(context, table, index, *if_not_exists).await?
        }
    }
    Ok(tag)
}

pub async fn new_oid(context: &StatementContext<'_>) -> Result<Oid> {
    let number = context.services.council().allocate_ids(1).await.map_err(failed)?.start;
    Ok(catalog::take_oid(context.transaction, number))
}

/// An id for the rows of a table in `schema`. A temporary table's says whose quota they count
/// against.
async fn new_table_id(context: &mut StatementContext<'_>, schema: &str) -> Result<TableId> {
    let owner = schema
        .starts_with(catalog::TEMPORARY_PREFIX)
        .then_some(context.client.identity.login.oid.0);
    context.transaction.create_table_for(owner).await.map_err(failed)
}

fn ensure_free(context: &StatementContext<'_>, schema: &str, name: &str) -> Result<()> {
    ensure_free_in(&context.scope(), schema, name)
}

/// Relations and indexes share the names of a schema.
fn is_taken_in(scope: &Scope, schema: &str, name: &str) -> Result<bool> {
    Ok(scope.find_in(schema, name)?.is_some()
        || catalog::holder_of_index(&scope.catalog, schema, name)?.is_some())
}

fn ensure_free_in(scope: &Scope, schema: &str, name: &str) -> Result<()> {
    if is_taken_in(scope, schema, name)? {
        return Err(SqlState::DUPLICATE_TABLE.error(format!("relation \"{name}\" already exists")));
    }
    Ok(())
}

/// Makes the user the owner of a relation that it has just created.
fn give_to_user(context: &mut StatementContext<'_>, relation: &Relation) -> Result<()> {
    let identity = &context.client.identity;
    let object = Object::of(relation, &identity.login);
    object.give_to(context.transaction, &identity.role, (relation.kind(), &relation.schema))?;
    match identity.caller.as_ref().filter(|_| relation.view().is_some() && !relation.is_temporary())
    {
        Some(author) => object.date_author(context.transaction, author, Default::default()),
        None => Ok(()),
    }
}

fn store_relation(context: &mut StatementContext<'_>, relation: &Relation) {
    context.client.has_temporary_schema |= relation.is_temporary();
    catalog::store(context.transaction, relation);
}
