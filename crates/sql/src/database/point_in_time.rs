//! The catalog's part in incremental backups, and in restoring a time that lies between two.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use understudy_formats::Encoded;
use understudy_jobs::backup::{Image, NamedTable, RestorePlan, Tables};
use understudy_rows::{ColumnId, TableId};
use understudy_transaction::{Audience, CatalogEntry, Coordinator};
use understudy_values::{Result, SqlError};

use super::image::named_table;
use super::{Database, TableChoice};
use crate::access::{Object, Rights};
use crate::catalog::{self, Body, LAST_BACKUP, Relation, TableDefinition};
use crate::error::failed;

/// The table that an entry of the catalog defines.
pub fn table_in_entry(entry: &Encoded) -> Result<NamedTable> {
    named_table(catalog::decode(entry)?)
}

impl Database {
    pub fn coordinator(&self) -> &Coordinator {
        self.0.services.coordinator()
    }

    /// A transaction that has made the plan's objects, with no rows yet.
    pub async fn begin_planned_restore(
        &self,
        plan: &RestorePlan,
        choice: Option<&TableChoice>,
    ) -> Result<Tables> {
        let Image { entries, next_id } = plan.image()?;
        let mut entries = BTreeMap::from_iter(entries);
        for (key, former) in &plan.former_entries {
            revert(&mut entries, key, former, choice.is_none())?;
        }
        let image = Image { entries: Vec::from_iter(entries), next_id };
        match choice {
            Some(choice) => self.begin_restore_of_table(image, choice).await,
            None => self.begin_restore(image).await,
        }
    }

    /// The same, but its tables have the rows that have been staged for them, whose ids come too.
    pub async fn finish_planned_restore(
        &self,
        plan: &RestorePlan,
        choice: Option<&TableChoice>,
    ) -> Result<(Tables, Vec<TableId>)> {
        let (mut made, mut ids) = (self.begin_planned_restore(plan, choice).await?, Vec::new());
        let empty = BTreeMap::from_iter(made.tables.iter().map(|table| (table.shape.id, table)));
        for mut relation in catalog::relations(made.transaction.catalog())? {
            if let Body::Table(definition) = &mut relation.body
                && let Some(table) = empty.get(&definition.id)
                && let Some(staged) = plan.take_staged(&mut made.transaction, table)?
            {
                definition.id = staged;
                ids.push(staged);
                catalog::store(&mut made.transaction, &relation);
            }
        }
        Ok((made, ids))
    }

    /// Keeps `AS OF` from showing these tables half filled, with rows that a later layer removed.
    pub async fn forget_staging(&self, tables: Vec<TableId>) -> Result<()> {
        let now = self.council().timestamp().await.map_err(failed)?.timestamp;
        let cuts = tables.into_iter().map(|table| (table, now)).collect();
        self.council().cut_history(cuts).await.map_err(failed)
    }

    /// Records that a backup is complete, which began so many seconds after 1970 did.
    pub async fn note_backup(&self, began: u64) -> Result<()> {
        let mut transaction = self.coordinator().begin();
        transaction.next_statement().await.map_err(failed)?;
        let entry = CatalogEntry { value: began.to_string().into(), table: None };
        transaction.change_catalog_for(Audience::Users, LAST_BACKUP.to_owned(), Some(entry));
        transaction.commit().await.map(drop).map_err(failed)
    }

    /// The seconds since the last complete backup began, as far as this gateway has heard.
    pub fn backup_age(&self) -> Option<u64> {
        let catalog = self.council().latest_catalog();
        let began = str::from_utf8(catalog.get(LAST_BACKUP)?.value.bytes()).ok()?.parse().ok()?;
        Some(UNIX_EPOCH.elapsed().ok()?.as_secs().saturating_sub(began))
    }
}

/// Gives a table the definition with which its rows were stored before `TRUNCATE` or a rewrite
/// replaced them. It keeps its name, and its ties to other objects.
fn revert(
    entries: &mut BTreeMap<String, Encoded>,
    key: &str,
    former: &Encoded,
    keeps_foreign_keys: bool,
) -> Result<()> {
    let read = |key: &str| entries.get(key).map(catalog::decode::<Relation>).transpose();
    let no_table = || SqlError::internal(format!("a backup has no table under {key}"));
    let (relation, former) =
        (read(key)?.ok_or_else(no_table)?, catalog::decode::<Relation>(former)?);
    let (latest, former) = relation.table().zip(former.table()).ok_or_else(no_table)?;
    let mut tied = Vec::from_iter(latest.foreign_keys.iter().flat_map(|it| it.columns.clone()));
    for &referrer in &latest.referrers {
        let referrer = read(&catalog::relation_key(referrer))?;
        let keys = referrer.iter().filter_map(Relation::table).flat_map(|it| &it.foreign_keys);
        tied.extend(keys.filter(|it| it.parent == relation.oid).flat_map(|it| &it.referenced));
    }
    let type_in = |table: &TableDefinition, id: ColumnId| {
        table.columns.iter().find(|column| column.id == id).map(|column| column.sql_type)
    };
    if keeps_foreign_keys && tied.iter().any(|&id| type_in(latest, id) != type_in(former, id)) {
        let feature = format!(
            "restoring a time before the columns of a foreign key were changed in \"{}\"",
            relation.name
        );
        return Err(SqlError::unsupported(feature).with_hint(
            "Restore the time of the backup before it, or single tables with --table.",
        ));
    }
    let (foreign_keys, referrers) = (latest.foreign_keys.clone(), latest.referrers.clone());
    // Views and policies may name later columns by their ids, which no new column may take.
    let (query, next_column) = (latest.query.clone(), latest.next_column.max(former.next_column));
    let table = TableDefinition { foreign_keys, referrers, query, next_column, ..former.clone() };
    if let Some(entry) = entries.get_mut(&Object::Relation(relation.oid).key()) {
        let mut rights: Rights = catalog::decode(entry)?;
        rights.grants.retain(|it| it.column.is_none_or(|id| type_in(former, id).is_some()));
        *entry = Encoded::of(&rights);
    }
    // That is the time of a later `REFRESH`.
    entries.remove(&catalog::refreshed_key(relation.oid));
    // Those of the former definition are made when it is stored.
    catalog::pointers(&relation).iter().for_each(|pointer| _ = entries.remove(pointer));
    entries.insert(key.to_owned(), Encoded::of(&Relation { body: Body::Table(table), ..relation }));
    Ok(())
}
