//! The catalog's part in a backup and in a restore. No statement reaches any of this.
//!
//! An [`Image`] is every entry of the catalog as it is stored, so whatever the catalog learns to
//! hold is backed up without a change here. Objects keep their oids. Only the ids of tables and
//! of counters are made anew. The workers of the new system may remember having dropped a table of
//! the same number, and its gateways may still hold a lease on a counter of the same number.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use understudy_catalog::error::failed;
use understudy_catalog::sequences;
use understudy_catalog::{
    self as catalog, Body, LAST_BACKUP, Oid, RESTORED, TEMPORARY_PREFIX, Table,
};
use understudy_council::CatalogChange;
use understudy_formats::{Encoded, Format};
use understudy_jobs::backup::{Image, NamedTable, RESTORING, Tables};
use understudy_rows::Filter;
use understudy_transaction::{CatalogEntry, ReadView, Transaction};
use understudy_values::{Result, SqlState, SqlType};

use super::Database;
use crate::statements::remove_within;

/// A `setval` just after a backup's snapshot may take a sequence back behind that snapshot's rows,
/// so another is taken, up to this many times. One that is set all the time is saved as it is.
const MAX_REPEATS: usize = 8;
/// The prefix of the entries by which a command that has lost its gateway learns that its restore
/// has committed.
pub(super) const RESTORED_BY: &str = "restored_by/";

impl Database {
    /// Everything but temporary relations, at one snapshot. The transaction is not to be committed.
    pub async fn begin_backup(&self) -> Result<(Image, Tables, ReadView)> {
        let mut repeats_left = MAX_REPEATS;
        loop {
            let mut transaction = self.0.services.coordinator().begin();
            transaction.next_statement().await.map_err(failed)?;
            remove_within(&mut transaction, |schema| schema.starts_with(TEMPORARY_PREFIX))?;
            let catalog = transaction.catalog();
            let entries =
                catalog.scan("").map(|(key, entry)| (key.to_owned(), entry.value.clone()));
            let mut entries = BTreeMap::from_iter(entries);
            entries.retain(|key, _| !is_bookkeeping(key) && !key.starts_with(CatalogChange::DATED));
            // A backup is a reader like any other: no commit may be backdated behind its back.
            entries.keys().for_each(|key| catalog.rely_on(key));
            catalog.note_listing("");
            let sequences = catalog::sequences(catalog)?;
            let mut all = tables_of(transaction)?;
            let reads = Vec::from_iter(
                all.tables.iter().map(|table| (table.shape.clone(), Filter::default())),
            );
            let view = all.transaction.view(&reads).await;
            if !all.transaction.take_catalog_refresh() {
                // Only now is the snapshot final, and the counters must be past all of its rows.
                let sequences = sequences.iter().filter_map(|relation| relation.sequence());
                let counters = sequences.map(|sequence| self.0.services.counters().saved(sequence));
                let mut was_set = false;
                for (key, now) in try_join_all(counters).await?.into_iter().flatten() {
                    let Some(then) = entries.insert(key, now.clone()) else { continue };
                    was_set |= sequences::was_set_between(&then, &now)?;
                }
                if was_set && repeats_left > 0 {
                    repeats_left -= 1;
                    continue;
                }
                let entries = Vec::from_iter(entries);
                let next_id = self.council().allocate_ids(1).await.map_err(failed)?.end;
                return Ok((Image { entries, next_id }, all, view.map_err(failed)?));
            }
        }
    }

    /// A transaction that has made the image's objects, with no rows yet. Their SQL was written
    /// under the `rules` of that format's release.
    pub async fn begin_restore(&self, image: Image, rules: Format) -> Result<Tables> {
        let mut transaction = self.begin_in_empty_system(image.next_id).await?;
        for (key, value) in image.entries {
            transaction.change_catalog(key, Some(CatalogEntry { value, table: None }));
        }
        for mut relation in catalog::relations(transaction.catalog())? {
            match &mut relation.body {
                Body::Table(table) => {
                    table.id = transaction.create_table().await.map_err(failed)?
                }
                Body::Sequence(sequence) => {
                    let id = self.council().allocate_ids(1).await.map_err(failed)?.start;
                    sequences::renumber(&mut transaction, sequence, Oid::numbered(id));
                }
                _ => continue,
            }
            catalog::store(&mut transaction, &relation);
        }
        let warnings = match rules < Format(8) {
            true => self.keep_former_rows(&mut transaction).await?,
            false => Vec::new(),
        };
        Ok(Tables { warnings, ..tables_of(transaction)? })
    }

    /// A transaction that will bring objects with numbers below `next_id`.
    pub(super) async fn begin_in_empty_system(&self, next_id: u64) -> Result<Transaction> {
        // First, so that nothing made from now on can have the oid of one of them.
        let next = self.skip_ids_below(next_id).await?;
        let mut transaction = self.begin_reading().await?;
        catalog::refuse_on_follower(transaction.catalog(), "a restore")?;
        transaction.catalog().note_listing("");
        // Counters outlast their sequences, and dates the rights that are the default again.
        let lasting = [sequences::COUNTERS, CatalogChange::DATED];
        let is_object =
            |key: &str| !is_bookkeeping(key) && !lasting.iter().any(|it| key.starts_with(it));
        if transaction.catalog().scan("").any(|(key, _)| is_object(key)) {
            let message = "the system is not empty: it has tables, views, schemas, roles or grants";
            return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(message));
        }
        let restored = CatalogEntry { value: Encoded::of(&next), table: None };
        transaction.change_catalog(RESTORED.to_owned(), Some(restored));
        Ok(transaction)
    }

    /// Gives the next number that the council will give out.
    pub(super) async fn skip_ids_below(&self, least: u64) -> Result<u64> {
        let (mut wanted, mut next) = (1, 0);
        while wanted > 0 {
            next = self.council().allocate_ids(wanted).await.map_err(failed)?.end;
            wanted = least.saturating_sub(next).try_into().unwrap_or(u32::MAX);
        }
        Ok(next)
    }
}

/// Whether the entry tells of this system's own backups, restores and sessions, which concern no
/// other.
pub(super) fn is_bookkeeping(key: &str) -> bool {
    [RESTORED, LAST_BACKUP].contains(&key)
        || [RESTORING, RESTORED_BY, catalog::FOLLOWING, catalog::advisory::PREFIX]
            .iter()
            .any(|prefix| key.starts_with(prefix))
}

pub(super) fn named_table(relation: catalog::Relation) -> Result<NamedTable> {
    let Table { schema, name, shape, columns, .. } = &*Table::new(relation)?;
    // Parquet cannot count the rows of a table with no columns, so that one keeps its row ids.
    let saved = columns.iter().enumerate().filter(|(_, it)| !it.hidden || columns.len() == 1);
    let numerics = saved.clone().enumerate().filter(|(_, (_, it))| it.sql_type == SqlType::Numeric);
    let numerics = numerics.map(|(index, _)| index).collect();
    let saved = saved.map(|(position, it)| (position, it.name.clone())).collect();
    Ok(NamedTable {
        schema: schema.clone(),
        name: name.clone(),
        shape: shape.clone(),
        saved,
        numerics,
    })
}

pub(super) fn tables_of(transaction: Transaction) -> Result<Tables> {
    let mut tables = Vec::new();
    for relation in catalog::relations(transaction.catalog())? {
        if let Body::Table(_) = relation.body {
            tables.push(named_table(relation)?);
        }
    }
    Ok(Tables { transaction, tables, warnings: Vec::new() })
}
