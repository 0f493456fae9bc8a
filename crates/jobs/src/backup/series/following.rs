//! What a system that *follows* a series must read to go from one backup to the next.
//!
//! A table that it holds is *kept*, and gets only its changes. Those are a backup's own layers, or
//! the part of a new chain's bases that is later than the backup before. Any other table is
//! [staged](super::staging) whole: one that is new or rewritten, or whose history fell short.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_files::Location;
use understudy_host::SystemId;
use understudy_placement::Timestamp;
use understudy_rows::TableId;
use understudy_transaction::Transaction;
use understudy_values::{Result, SqlError, SqlState};

use super::planning::{RestorePlan, Step, check_steps, steps_to};
use super::{Backup, Series, StoredTable, past_of_rows};
use crate::Workers;
use crate::backup::manifest::within;
use crate::backup::restoring::load_files;
use crate::backup::{NamedTable, Progress, damaged};

/// The backup whose snapshot a follower has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    pub number: u64,
    id: u64,
    system: SystemId,
    snapshot: Timestamp,
    /// In microseconds since 1970.
    pub time: i64,
    /// The follower's own [last salvage](last_salvage) before it. A later one may have lost rows.
    pub salvaged: Timestamp,
}

/// The way to one backup. Its tables' ids are those of the system that made it.
pub struct Increment {
    pub applied: Applied,
    /// Has the backup's catalog, and the tables that are not kept.
    pub plan: RestorePlan,
    kept: BTreeMap<TableId, Vec<Step>>,
}

pub async fn last_salvage(workers: &Workers) -> Result<Timestamp> {
    Ok(past_of_rows(workers).await?.salvaged())
}

impl Series {
    pub fn last(&self) -> Option<u64> {
        self.numbers.last().copied()
    }

    /// Whether there is, or has been, a backup after this one. Unless it `lists` them, it may miss
    /// those that come after a gap.
    pub fn goes_beyond(root: &Location, number: u64, lists: bool) -> Result<bool> {
        let has = |number| Series::at(root).manifest_of(number).size().map(|it| it.is_some());
        if has(number + 1)? || has(number + 2)? {
            return Ok(true);
        } else if !lists && has(number)? {
            return Ok(false);
        }
        match Series::list(root)?.last() {
            Some(last) if last >= number => Ok(last > number),
            _ => Err(SqlState::UNDEFINED_FILE.error(format!("{root} has lost backup {number}"))),
        }
    }

    /// The last backup after this one that begins a chain, and whose manifest is whole.
    pub fn last_chain_after(&self, number: u64) -> Result<Option<u64>> {
        for &later in self.numbers.iter().rev().take_while(|&&it| it > number) {
            match self.read(later) {
                Ok(backup) if backup.begins_chain() => return Ok(Some(later)),
                Err(error) if error.state != SqlState::DATA_CORRUPTED => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }
}

impl Backup {
    /// Whether its layers give all that has happened to a table since that backup.
    fn continues(&self, before: &Applied, table: &StoredTable) -> bool {
        let mut layers = table.layers.iter().flat_map(|(_, layers)| layers);
        self.number == before.number + 1
            && match self.parent {
                Some(_) => !layers.any(|layer| layer.is_base),
                None => {
                    !self.follows_loss
                        && (self.known_from.max(table.earliest)..=self.snapshot)
                            .contains(&before.snapshot)
                        && self.salvaged.iter().all(|gap| gap.end <= before.snapshot)
                }
            }
    }
}

impl Increment {
    /// From the backup `before`, of which these tables are `held`. It reads only manifests.
    pub fn to(
        root: &Location,
        number: u64,
        before: Option<Applied>,
        held: &BTreeSet<TableId>,
        salvaged: Timestamp,
    ) -> Result<Increment> {
        let series = Series::at(root);
        let backup = series.read(number)?;
        if backup.is_in_doubt() {
            return Err(SqlError::unsupported("following the backups of release 1edc6bb1")
                .with_hint("The next backup to that path begins a chain that can be followed."));
        } else if before.is_some_and(|it| it.system != backup.system) {
            let message = format!("{root} now holds the backups of another system");
            return Err(SqlState::UNDEFINED_FILE.error(message));
        } else if before.is_some_and(|it| {
            it.number + 1 == number && backup.parent.is_some_and(|parent| parent != it.id)
        }) {
            return Err(damaged(&series.manifest_of(number), "follows another backup"));
        }
        let before = before.filter(|it| it.salvaged == salvaged);
        let (mut kept, mut loaded) = (BTreeMap::new(), BTreeSet::new());
        for table in backup.tables.iter().filter(|it| it.is_in_snapshot) {
            match before.filter(|it| held.contains(&table.id) && backup.continues(it, table)) {
                Some(before) => {
                    let (place, alone) =
                        (backup.place_in_snapshot(table), std::slice::from_ref(&backup));
                    kept.insert(table.id, steps_to(&place, alone, Some(before.snapshot)));
                }
                None => _ = loaded.insert(table.id),
            }
        }
        // A table has no layers from before the first backup that lists it.
        let chain =
            series.chain_while(backup, |it| it.tables.iter().any(|it| loaded.contains(&it.id)))?;
        let backup = chain.last().expect("a chain has a backup");
        let whole = |table: &StoredTable| {
            (table.name.clone(), backup.table_plan(&backup.place_in_snapshot(table), None, &chain))
        };
        let tables = backup.tables.iter().filter(|it| loaded.contains(&it.id)).map(whole).collect();
        let plan = RestorePlan::new(root.clone(), backup.image.decode(root)?, tables);
        let &Backup { id, system, snapshot, covers: (_, time), .. } = backup;
        Ok(Increment {
            applied: Applied { number, id, system, snapshot, time, salvaged },
            plan,
            kept,
        })
    }

    pub fn keeps(&self, table: TableId) -> bool {
        self.kept.contains_key(&table)
    }

    /// The kept tables that have changes.
    pub fn changed(&self) -> impl Iterator<Item = TableId> {
        self.kept.iter().filter(|(_, steps)| !steps.is_empty()).map(|(table, _)| *table)
    }

    /// Makes sure that every file which it needs is there.
    pub async fn check_files(&self) -> Result<()> {
        self.plan.check_files().await?;
        let steps = Vec::from_iter(self.kept.values().flatten());
        check_steps(&self.plan.root, steps.into_iter()).await
    }

    /// Gives the changes of the kept table `source` to the follower's own.
    pub async fn change(
        &self,
        workers: &Workers,
        transaction: &mut Transaction,
        (source, own): (TableId, &NamedTable),
        progress: &Mutex<Progress>,
    ) -> Result<()> {
        for step in &self.kept[&source] {
            let mut files = Vec::new();
            for (file, summary, selection) in step {
                files.push((within(&self.plan.root, file), summary, Some(selection)));
            }
            progress.lock().total_files += files.len() as u64;
            load_files(workers, transaction, own, &files, progress).await?;
        }
        Ok(())
    }
}
