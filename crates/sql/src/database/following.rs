//! The catalog's part in following a series of backups.
//!
//! Each backup is one transaction. It changes the rows of the tables that are kept, makes the
//! catalog equal to the backup's, and moves the entry that says how far the system has got. It
//! relies on that entry, so no backup is applied twice or after a promotion, whoever tries.
//!
//! As in a [restore](super::image), objects keep their oids, and tables and counters get new ids.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_catalog::access::date_every_link;
use understudy_catalog::error::failed;
use understudy_catalog::sequences::{self, COUNTERS};
use understudy_catalog::{self as catalog, Body, Entries, FOLLOWING, Oid, Relation, Relying};
use understudy_council::CatalogChange;
use understudy_files::Location;
use understudy_formats::Encoded;
use understudy_jobs::Workers;
use understudy_jobs::backup::{Applied, Increment, Progress};
use understudy_placement::{NodeId, TransactionId};
use understudy_rows::TableId;
use understudy_transaction::{Audience, CatalogEntry, Transaction};
use understudy_values::{Result, SqlError, SqlState};

use super::Database;
use super::image::{is_bookkeeping, named_table};

/// The prefix of the entries that give the follower's own table for each that it holds.
const HELD: &str = "following/";

/// What a follower's catalog says of its following.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Following {
    pub from: Location,
    /// `None` until the first backup has been loaded.
    pub applied: Option<Applied>,
    /// Stands for the gateway's process that does the work. Any other may take its place.
    applier: TransactionId,
}

type Wanted = BTreeMap<String, CatalogEntry>;

impl Following {
    fn of(catalog: &impl Entries) -> Result<Option<Following>> {
        let entry = catalog.read(FOLLOWING.to_owned());
        entry.map(|it| serde_json::from_slice(it.bytes()).map_err(SqlError::internal)).transpose()
    }

    fn store(&self, transaction: &mut Transaction) -> Result<()> {
        let value = serde_json::to_string(self).map_err(SqlError::internal)?.into();
        transaction.change_catalog_for(Audience::Users, FOLLOWING.to_owned(), Some(plain(value)));
        Ok(())
    }
}

fn plain(value: Encoded) -> CatalogEntry {
    CatalogEntry { value, table: None }
}

/// By the ids that they have in the backups.
fn held_tables(transaction: &Transaction) -> BTreeMap<TableId, TableId> {
    let pair = |(key, entry): (&str, &CatalogEntry)| {
        let ids = [&key[HELD.len()..], str::from_utf8(entry.value.bytes()).ok()?];
        Some((TableId(ids[0].parse().ok()?), TableId(ids[1].parse().ok()?)))
    };
    transaction.catalog().scan(HELD).filter_map(pair).collect()
}

fn overtaken() -> SqlError {
    SqlState::SERIALIZATION_FAILURE.error("another gateway has applied a backup, or is about to")
}

impl Database {
    fn as_applier(&self) -> TransactionId {
        let NodeId::Gateway(gateway) = self.host().node else {
            unreachable!("only a gateway has a database")
        };
        TransactionId { gateway, incarnation: self.0.incarnation, sequence: 0 }
    }

    /// As far as this gateway has heard.
    pub fn following(&self) -> Option<Following> {
        Following::of(&self.council().latest_catalog()).ok()?
    }

    /// Whether the system follows a series, and no other gateway that is alive does the work.
    pub fn should_apply(&self) -> bool {
        let applier = self.following().map(|it| it.applier);
        applier.is_some_and(|it| it == self.as_applier() || self.council().is_orphan(it))
    }

    /// Makes an empty system a follower.
    pub async fn begin_following(&self, from: Location) -> Result<()> {
        let mut transaction = self.begin_in_empty_system(0).await?;
        Following { from, applied: None, applier: self.as_applier() }.store(&mut transaction)?;
        transaction.commit().await.map(drop).map_err(failed)
    }

    /// Has this gateway do the work, if the system is a follower. Also gives the tables that it
    /// holds, by their ids in the backups.
    pub async fn take_up_following(&self) -> Result<Option<(Following, BTreeSet<TableId>)>> {
        let mut transaction = self.begin_reading().await?;
        let Some(mut following) = Following::of(transaction.catalog())? else { return Ok(None) };
        let held = held_tables(&transaction).into_keys().collect();
        if std::mem::replace(&mut following.applier, self.as_applier()) != self.as_applier() {
            following.store(&mut transaction)?;
            transaction.commit().await.map_err(failed)?;
        }
        Ok(Some((following, held)))
    }

    /// Makes the system an ordinary one, with the backup that it had `before`.
    pub async fn end_following(&self, before: &Following) -> Result<()> {
        let mut transaction = self.begin_from(before).await?;
        for (key, _) in transaction.catalog().clone().scan(FOLLOWING) {
            transaction.change_catalog_for(Audience::Users, key.to_owned(), None);
        }
        transaction.commit().await.map(drop).map_err(failed)
    }

    async fn begin_from(&self, before: &Following) -> Result<Transaction> {
        let transaction = self.begin_reading().await?;
        let is_same = Following::of(&Relying(transaction.catalog()))?.as_ref() == Some(before);
        is_same.then_some(transaction).ok_or_else(overtaken)
    }

    /// Goes from the backup that the system had `before` to the increment's.
    pub async fn apply_backup(
        &self,
        workers: &Workers,
        before: &Following,
        increment: &Increment,
        progress: &Mutex<Progress>,
    ) -> Result<()> {
        let (plan, mut relations, mut loaded) = (&increment.plan, Vec::new(), Vec::new());
        let mut saved = BTreeMap::from_iter(plan.image.entries.iter().cloned());
        saved.retain(|key, _| !is_bookkeeping(key));
        for (_, value) in saved.iter().filter(|(key, _)| catalog::oid_in_key(key).is_some()) {
            let relation: Relation = catalog::decode(value)?;
            if relation.table().is_some_and(|table| !increment.keeps(table.id)) {
                loaded.push(named_table(relation.clone())?);
            }
            relations.push(relation);
        }
        self.skip_ids_below(plan.image.next_id).await?;
        let staged = plan.stage(workers, self.coordinator(), &loaded, progress).await?;
        progress.lock().tables = relations.iter().filter_map(Relation::table).count();

        let mut transaction = self.begin_from(before).await?;
        let others = saved.iter().filter(|(key, _)| !key.starts_with(COUNTERS));
        let mut wanted =
            Wanted::from_iter(others.map(|(key, it)| (key.clone(), plain(it.clone()))));
        let (mut held, mut replaced) = (held_tables(&transaction), Vec::new());
        let changed = BTreeSet::from_iter(increment.changed());
        for mut relation in relations {
            let (key, as_saved) = (catalog::relation_key(relation.oid), relation.clone());
            match &mut relation.body {
                Body::Table(table) => {
                    let source = table.id;
                    table.id = if increment.keeps(source) {
                        held.remove(&source).ok_or_else(overtaken)?
                    } else {
                        let own =
                            match plan.take_staged(&mut transaction, &named_table(as_saved)?)? {
                                Some(staged) => staged,
                                None => transaction.create_table().await.map_err(failed)?,
                            };
                        replaced.push(own);
                        own
                    };
                    wanted.insert(
                        format!("{HELD}{}", source.0),
                        plain(table.id.0.to_string().into()),
                    );
                    if changed.contains(&source) {
                        let own = &named_table(relation.clone())?;
                        increment
                            .change(workers, &mut transaction, (source, own), progress)
                            .await?;
                    }
                }
                Body::Sequence(sequence) => {
                    let own = transaction.catalog().decoded::<Relation>(key.clone())?;
                    let counter = match own.as_ref().and_then(Relation::sequence) {
                        Some(own) => own.counter,
                        None => Oid::numbered(self.skip_ids_below(0).await? - 1),
                    };
                    let origin = sequences::renumbered(&saved, sequence, counter);
                    wanted.extend(origin.map(|(key, value)| (key, plain(value))));
                }
                _ => continue,
            }
            // A backup of an earlier release may lack some.
            let pointers = catalog::pointers(&relation).into_iter();
            wanted.extend(pointers.map(|key| (key, plain(Encoded::default()))));
            let table = relation.table().map(|table| table.id);
            wanted.insert(key, CatalogEntry { value: Encoded::of(&relation), table });
        }
        make_catalog(&mut transaction, wanted)?;
        Following { applied: Some(increment.applied), ..before.clone() }.store(&mut transaction)?;

        // A backup does not say how a rewrite converted the rows, so `AS OF` must not go past one.
        // The history is ended before the commit too, since the gateway may not outlive that.
        if !replaced.is_empty() {
            let both = Vec::from_iter(replaced.iter().copied().chain(held.into_values()));
            self.forget_staging(&both, None).await?;
        }
        staged.confirm(workers).await?;
        let committed = transaction.commit().await.map_err(failed)?;
        if replaced.is_empty() { Ok(()) } else { self.forget_staging(&replaced, committed).await }
    }
}

/// Changes the entries that differ, apart from those that concern only this system.
fn make_catalog(transaction: &mut Transaction, wanted: Wanted) -> Result<()> {
    let own = transaction.catalog().clone();
    let is_followed = |key: &str| {
        key.starts_with(HELD) || !is_bookkeeping(key) && !key.starts_with(CatalogChange::DATED)
    };
    let gone = own.scan("").filter(|(key, _)| is_followed(key) && !wanted.contains_key(*key));
    let gone = Vec::from_iter(gone.map(|(key, _)| (key.to_owned(), None)));
    let new = wanted.into_iter().filter(|(key, entry)| own.peek(key) != Some(entry));
    let mut may_open_rows = false;
    for (key, entry) in new.map(|(key, entry)| (key, Some(entry))).chain(gone) {
        let is_routine = [COUNTERS, HELD, "refreshed/"].iter().any(|it| key.starts_with(it));
        may_open_rows |= !is_routine && entry.as_ref().is_none_or(|it| it.table.is_none());
        let audience = if is_routine { Audience::Users } else { Audience::Everybody };
        transaction.change_catalog_for(audience, key, entry);
    }
    if may_open_rows { date_every_link(transaction) } else { Ok(()) }
}
