//! The catalog's part in incremental backups, and in restoring a time that lies between two.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use understudy_catalog::access::{Object, Rights, RowSecurity};
use understudy_catalog::error::failed;
use understudy_catalog::sequences;
use understudy_catalog::{self as catalog, Body, Entries, LAST_BACKUP, Relation, TableDefinition};
use understudy_formats::{Encoded, Format};
use understudy_jobs::backup::{Image, NamedTable, RestorePlan, Tables};
use understudy_placement::Timestamp;
use understudy_rows::{ColumnId, TableId};
use understudy_transaction::{Audience, CatalogEntry, Coordinator, Transaction};
use understudy_values::{Result, SqlError, SqlState};

use super::image::{RESTORED_BY, is_bookkeeping, named_table, tables_of};
use super::review::{administrator, title};
use super::{Database, TableChoice};
use crate::statements::drop_relations;

/// For so many seconds a command can learn that its restore has committed.
const RESTORES_REMEMBERED_FOR: u64 = 7 * 24 * 3600;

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
        let Image { entries, next_id } = plan.image.clone();
        let mut entries = BTreeMap::from_iter(entries);
        for (key, former) in &plan.former_entries {
            revert(&mut entries, key, former, choice.is_none())?;
        }
        entries.retain(|key, _| !is_bookkeeping(key));
        let relations = entries.iter().filter(|(key, _)| catalog::oid_in_key(key).is_some());
        let relations: Vec<Relation> =
            relations.map(|(_, value)| catalog::decode(value)).collect::<Result<_>>()?;
        for sequence in relations.iter().filter_map(Relation::sequence) {
            sequences::skip_leased(&mut entries, &plan.leased, sequence)?;
        }
        let image = Image { entries: Vec::from_iter(entries), next_id };
        match choice {
            Some(choice) => self.begin_restore_of_table(image, choice).await,
            None => {
                let mut made = self.begin_restore(image, Format::CURRENT).await?;
                drop_defaults_of_temporary_sequences(&mut made.transaction, plan)?;
                let mut made = self.leave_out(made.transaction, &plan.left_out).await?;
                made.warnings.extend(later_views(plan)?);
                Ok(made)
            }
        }
    }

    /// Drops the tables that have these keys, with what depends on them, and warns of each.
    async fn leave_out(&self, mut transaction: Transaction, keys: &[String]) -> Result<Tables> {
        let mut warnings = Vec::new();
        for key in keys {
            // It may have gone with an earlier one.
            let Some(table) = transaction.catalog().decoded::<Relation>(key.clone())? else {
                continue;
            };
            let lack = format!("the backup lacks the rows of {}", title(&table));
            let (mut client, policies) =
                (administrator()?, RowSecurity::all(transaction.catalog())?);
            let context = &mut self.context(&mut transaction, &mut client);
            drop_relations(context, vec![table], true).await?;
            for (oid, before) in policies {
                let catalog = transaction.catalog();
                if catalog.peek(&catalog::relation_key(oid)).is_some()
                    && RowSecurity::of(catalog, oid)?.policies.len() < before.policies.len()
                {
                    return Err(SqlState::SNAPSHOT_TOO_OLD
                        .error(format!("{lack}, which a policy of another table needs"))
                        .with_hint("Restore another time, or single tables with --table."));
                }
            }
            let cascades = client.notices.iter().map(|it| format!("; {}", it.report.message));
            let cascades = String::from_iter(cascades);
            warnings.push(format!("{lack}, which was dropped later, and is left out{cascades}"));
        }
        Ok(Tables { warnings, ..tables_of(transaction)? })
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
    /// Their history then begins at a timestamp, or else now.
    pub async fn forget_staging(&self, tables: &[TableId], upto: Option<Timestamp>) -> Result<()> {
        let upto = match upto {
            Some(upto) => upto,
            None => self.council().timestamp().await.map_err(failed)?.timestamp,
        };
        let cuts = tables.iter().map(|&table| (table, upto)).collect();
        self.council().cut_history(cuts).await.map_err(failed)
    }

    /// Commits the transaction that makes a restore's objects, and gives its timestamp.
    pub async fn commit_restore(
        &self,
        mut transaction: Transaction,
        command: u64,
    ) -> Result<Option<Timestamp>> {
        catalog::refuse_on_follower(transaction.catalog(), "a restore")?;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let entry = CatalogEntry { value: now.to_string().into(), table: None };
        transaction.change_catalog_for(Audience::Users, restored_by(command), Some(entry));
        let timestamp = transaction.commit().await.map_err(failed)?;
        // A failure leaves them for the next time.
        _ = self.forget_old_restores().await;
        Ok(timestamp)
    }

    async fn forget_old_restores(&self) -> Result<()> {
        let mut transaction = self.begin_reading().await?;
        for (key, entry) in transaction.catalog().clone().scan(RESTORED_BY) {
            if seconds_since(entry) > Some(RESTORES_REMEMBERED_FOR) {
                transaction.change_catalog_for(Audience::Users, key.to_owned(), None);
            }
        }
        transaction.commit().await.map(drop).map_err(failed)
    }

    /// Whether any gateway has committed this command's restore.
    pub async fn has_restored(&self, command: u64) -> Result<bool> {
        Ok(self.begin_reading().await?.catalog().get(&restored_by(command)).is_some())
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
        seconds_since(self.council().latest_catalog().get(LAST_BACKUP)?)
    }
}

/// The warning of the views that were made between the plan's time and its backup. Clients may by
/// now read the restored tables through them.
fn later_views(plan: &RestorePlan) -> Result<Option<String>> {
    const MAX_NAMES: usize = 20;
    let mut names = Vec::new();
    for (_, entry) in plan.later_entries.iter().filter(|it| catalog::oid_in_key(it.0).is_some()) {
        if let Relation { schema, name, body: Body::View(_), .. } = catalog::decode(entry)? {
            names.push(format!("{schema}.{name}"));
        }
    }
    let more = names.split_off(names.len().min(MAX_NAMES)).len();
    names.extend((more > 0).then(|| format!("and {more} more")));
    let list = (!names.is_empty()).then(|| names.join(", "));
    Ok(list
        .map(|list| format!("these views were made after that time, so are not restored: {list}")))
}

/// The catalog's history has no temporary sequences, but it has the defaults that called them. A
/// [reverted](revert) table is not of the catalog's time, and may lack a permanent sequence too.
fn drop_defaults_of_temporary_sequences(
    transaction: &mut Transaction,
    plan: &RestorePlan,
) -> Result<()> {
    for mut relation in catalog::relations(transaction.catalog())? {
        let key = catalog::relation_key(relation.oid);
        let is_reverted = plan.former_entries.iter().any(|(reverted, _)| *reverted == key);
        let Body::Table(table) = &mut relation.body else { continue };
        let is_missing = |oid| transaction.catalog().peek(&catalog::relation_key(oid)).is_none();
        let columns = table.columns.iter_mut().filter(|_| !is_reverted);
        let dropped = columns.filter_map(|column| {
            column.default.take_if(|default| catalog::sequences_called(default).any(is_missing))
        });
        if dropped.count() > 0 {
            catalog::store(transaction, &relation);
        }
    }
    Ok(())
}

fn restored_by(command: u64) -> String {
    format!("{RESTORED_BY}{command:016x}")
}

fn seconds_since(entry: &CatalogEntry) -> Option<u64> {
    let then = str::from_utf8(entry.value.bytes()).ok()?.parse().ok()?;
    Some(UNIX_EPOCH.elapsed().ok()?.as_secs().saturating_sub(then))
}

/// For a backup of format 9: gives a table the definition with which its rows were stored before
/// `TRUNCATE` or a rewrite replaced them. It keeps its name, and its ties to other objects.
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
