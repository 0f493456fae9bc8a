//! Statements that change the catalog.
//!
//! They are transactional: nobody else sees a change before it commits, and whoever wrote while relying on the
//! old entry, and commits later, gets `40001`. Where a statement also depends on a table's rows, or throws them
//! away, it first locks the table, so that it waits for writers in progress instead of losing their work.

mod alter;
mod columns;
mod comment;
mod create;
mod drop;
mod indexes;
mod like;
mod materialized;
mod names;
mod sequences;

use understudy_dialect::{Result, SqlState};
use understudy_rows::TableId;

pub use drop::{remove_within, sweep_schemas};

use crate::access::Object;
use crate::catalog::{self, Oid, Relation};
use crate::error::failed;
use crate::syntax::Definition;
use crate::work::Work;

impl Work<'_> {
    /// Gives the command tag.
    pub async fn define(&mut self, definition: &Definition) -> Result<String> {
        let user = &self.client.identity;
        self.transaction.charge_catalog_to((!user.is_superuser).then_some(user.role.oid.0));
        let tag = self.apply_definition(definition).await?;
        self.transaction.catalog().check_own_size().map_err(failed)?;
        Ok(tag)
    }

    async fn apply_definition(&mut self, definition: &Definition) -> Result<String> {
        let tag = definition.tag();
        self.may_write(&tag, None)?;
        self.scope().may_define(definition)?;
        match definition {
            Definition::Access(change) => self.change_access(change).await?,
            Definition::CreateTable(table) => {
                if let Some(count) = self.create_table(table).await? {
                    return Ok(format!("SELECT {count}"));
                }
            }
            Definition::CreateView(view) => self.create_view(view).await?,
            Definition::CreateSchema { name, if_not_exists, owner } => {
                self.create_schema(name, *if_not_exists, owner.as_deref()).await?
            }
            Definition::Alter { kind, name, if_exists, alterations } => {
                self.alter(*kind, name, *if_exists, alterations).await?;
            }
            Definition::Drop { kind, names, if_exists, cascade } => {
                self.drop(*kind, names, *if_exists, *cascade).await?
            }
            Definition::Truncate { names, restart, cascade } => {
                self.truncate(names, *restart, *cascade).await?
            }
            Definition::Refresh(name) => self.refresh(name).await?,
            Definition::CreateSequence { name, temporary, if_not_exists, options } => {
                let place = self.scope().place(name, *temporary)?;
                match self.ensure_free(&place.0, &place.1) {
                    Err(taken) => self.client.excuse(taken, *if_not_exists)?,
                    Ok(()) => drop(
                        self.create_sequence(place, options, self.sequence_owner(options.owner.as_ref())?)
                            .await?,
                    ),
                }
            }
            Definition::Comment { kind, name, text } => self.comment(*kind, name, text.as_deref())?,
            Definition::CreateIndex { table, if_not_exists, index } => {
                self.create_index(table, index, *if_not_exists).await?
            }
        }
        Ok(tag)
    }

    pub async fn new_oid(&self) -> Result<Oid> {
        Ok(Oid::numbered(self.database.council().allocate_ids(1).await.map_err(failed)?.start))
    }

    /// An id for the rows of a table in `schema`. A temporary table's says whose quota they count against.
    async fn new_table_id(&mut self, schema: &str) -> Result<TableId> {
        let owner = schema.starts_with(catalog::TEMPORARY_PREFIX).then_some(self.client.identity.role.oid.0);
        self.transaction.create_table_for(owner).await.map_err(failed)
    }

    fn ensure_free(&self, schema: &str, name: &str) -> Result<()> {
        match self.scope().find_in(schema, name)? {
            Some(_) => Err(SqlState::DUPLICATE_TABLE.error(format!("relation \"{name}\" already exists"))),
            None => Ok(()),
        }
    }

    /// Makes the user the owner of a relation that it has just created.
    fn own(&mut self, relation: &Relation) {
        if !relation.is_temporary() {
            Object::Relation(relation.oid).give_to(self.transaction, self.client.identity.role.clone());
        }
    }

    fn store(&mut self, relation: &Relation) {
        self.client.has_temporary_schema |= relation.is_temporary();
        catalog::store(self.transaction, relation);
    }
}
