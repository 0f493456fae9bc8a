//! `DROP` and `TRUNCATE`. Neither touches a row: workers let a table's rows go once no snapshot can see an
//! entry that owns them.

use std::time::Duration;

use understudy_dialect::{Result, SqlError, SqlState};
use understudy_transaction::{LockMode, Transaction};

use crate::Database;
use crate::access::Object;
use crate::catalog::{self, BUILT_IN_SCHEMAS, Body, Relation, Table};
use crate::error::failed;
use crate::syntax::{Kind, Name};
use crate::work::Work;

const SWEEP_PAUSE: Duration = Duration::from_secs(5);

impl Work<'_> {
    pub(super) async fn drop(
        &mut self,
        kind: Kind,
        names: &[Name],
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let mut doomed = Vec::new();
        for name in names {
            if kind == Kind::Schema {
                doomed.extend(self.drop_schema(&name.join("."), if_exists, cascade)?);
            } else if let Some(relation) = self.scope().find(name)? {
                relation.expect_kind(kind)?;
                doomed.push(relation);
            } else {
                let missing =
                    SqlState::UNDEFINED_TABLE.error(format!("{kind} \"{}\" does not exist", name.join(".")));
                self.client.excuse(missing, if_exists)?;
            }
        }
        self.drop_relations(doomed, cascade).await
    }

    /// Gives the relations that were in it.
    fn drop_schema(&mut self, schema: &str, if_exists: bool, cascade: bool) -> Result<Vec<Relation>> {
        if BUILT_IN_SCHEMAS.contains(&schema) {
            return Err(SqlError::unsupported(format!("dropping the schema {schema}")));
        } else if !self.scope().has_schema(schema) {
            let missing = SqlState::INVALID_SCHEMA_NAME.error(format!("schema \"{schema}\" does not exist"));
            return self.client.excuse(missing, if_exists).map(|()| Vec::new());
        }
        catalog::rely_on_members(self.transaction.catalog(), schema);
        let mut members = catalog::relations(self.transaction.catalog())?;
        members.retain(|relation| relation.schema == schema);
        if let Some(member) = members.first().filter(|_| !cascade) {
            return Err(still_needed(&format!("schema {schema}"), member));
        }
        let oid = self.scope().schema_oid(schema)?;
        catalog::remove_comments(self.transaction, oid);
        Object::Schema(schema).forget(self.transaction);
        self.transaction.change_catalog(catalog::schema_key(schema), None);
        Ok(members)
    }

    pub(super) async fn drop_relations(&mut self, mut doomed: Vec<Relation>, cascade: bool) -> Result<()> {
        let mut others = catalog::relations(self.transaction.catalog())?;
        others.retain(|other| doomed.iter().all(|relation| relation.oid != other.oid));
        while let Some(relation) = doomed.pop() {
            catalog::rely_on_views_of(self.transaction.catalog(), relation.oid);
            for view in others.extract_if(.., |other| other.depends_on(relation.oid)) {
                if !cascade {
                    return Err(still_needed(&format!("{} {}", relation.kind(), relation.name), &view));
                }
                self.client.notice(format!("drop cascades to view {}", view.name));
                doomed.push(view);
            }
            catalog::remove(self.transaction, &relation);
            catalog::remove_comments(self.transaction, relation.oid);
            Object::Relation(relation.oid).forget(self.transaction);
            if relation.kind() == Kind::Table {
                self.lock_table(&*Table::new(relation)?, LockMode::Exclusive).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn truncate(&mut self, names: &[Name]) -> Result<()> {
        for name in names {
            let mut relation = self.scope().require(name)?;
            self.lock_table(&*Table::new(relation.clone())?, LockMode::Exclusive).await?;
            if let Body::Table(table) = &mut relation.body {
                table.id = self.transaction.create_table().await.map_err(failed)?;
            }
            self.store(&relation);
        }
        Ok(())
    }

    pub fn drop_temporary_relations(&mut self) -> Result<()> {
        remove_within(self.transaction, |schema| *schema == *self.client.identity.temporary_schema)
    }
}

pub(super) fn still_needed(what: &str, by: &Relation) -> SqlError {
    SqlState::DEPENDENT_OBJECTS_STILL_EXIST
        .error(format!("cannot drop {what} because other objects depend on it"))
        .with_detail(format!("{} {} depends on {what}", by.kind(), by.name))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

/// Drops, in the background, what is in the temporary schemas of sessions that have ended.
pub fn sweep_schemas(database: &Database, is_abandoned: impl Fn(&str) -> bool + Send + Sync + 'static) {
    let coordinator = database.coordinator().clone();
    database.host().spawn(async move {
        loop {
            let mut transaction = coordinator.begin();
            let swept = async {
                transaction.next_statement().await.map_err(failed)?;
                remove_within(&mut transaction, &is_abandoned)?;
                transaction.commit().await.map_err(failed)
            };
            match swept.await {
                Ok(_) => return,
                Err(error) => tracing::warn!(%error, "temporary tables could not be dropped yet"),
            }
            tokio::time::sleep(SWEEP_PAUSE).await;
        }
    });
}

pub fn remove_within(transaction: &mut Transaction, is_doomed: impl Fn(&str) -> bool) -> Result<()> {
    let relations = catalog::relations(transaction.catalog())?;
    for relation in relations.iter().filter(|relation| is_doomed(&relation.schema)) {
        catalog::remove(transaction, relation);
        catalog::remove_comments(transaction, relation.oid);
    }
    Ok(())
}
