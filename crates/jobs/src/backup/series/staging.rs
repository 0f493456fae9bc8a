//! A restore that can be resumed.
//!
//! The rows go to *staged* tables, which no definition names yet, so that nobody can see them. Each
//! round of files is a transaction, which also moves the table's *mark*: an entry in the catalog
//! that says how many of its files have been applied. So no file is applied twice, whoever dies and
//! however many run the same restore. A last transaction makes the definitions, gives them the
//! staged tables, and removes the marks.
//!
//! A mark's key names the backup, the timestamp and the table that the rows come from. So a restore
//! can find only rows that it would have loaded itself. A salvage may give up staged rows and
//! keep their mark, so a mark counts only until the next salvage.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use understudy_placement::Timestamp;
use understudy_rows::{TableId, TableShape};
use understudy_transaction::{Audience, CatalogEntry, Coordinator, Transaction};
use understudy_values::{Result, SqlError, SqlState};

use super::past_of_rows;
use super::planning::{RestorePlan, TablePlan};
use crate::backup::manifest::within;
use crate::backup::restoring::{Loading, grant_for};
use crate::backup::{NamedTable, Progress, damaged};
use crate::{Rounds, Workers, council_failure, task_failure};

/// The prefix of the marks' keys.
pub const RESTORING: &str = "restoring/";

#[derive(Clone, Copy, PartialEq, Eq)]
struct Mark {
    table: TableId,
    files_applied: usize,
    /// The last salvage before the first of those files.
    salvaged: Timestamp,
}

/// Stands for rows that have all been staged.
#[must_use]
pub struct Staged {
    /// The last salvage before any of them.
    salvaged: Timestamp,
}

impl Staged {
    /// Fails if some of them may have been given up.
    pub async fn confirm(self, workers: &Workers) -> Result<()> {
        match past_of_rows(workers).await?.salvaged() == self.salvaged {
            true => Ok(()),
            false => Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                .error("a salvage may have given up rows while they were being restored")
                .with_hint("Run the restore again.")),
        }
    }
}

impl Mark {
    fn of(entry: &CatalogEntry) -> Option<Mark> {
        let words = str::from_utf8(entry.value.bytes()).ok()?.split(' ');
        let mut numbers = words.map_while(|word| word.parse::<u64>().ok());
        Some(Mark {
            table: TableId(numbers.next()?),
            files_applied: numbers.next()? as usize,
            // A mark from before format 11 lacks it, and counts only if there has been no salvage.
            salvaged: Timestamp(numbers.next().unwrap_or(0)),
        })
    }

    fn read(transaction: &Transaction, key: &str) -> Option<Mark> {
        transaction.catalog().get(key).and_then(Mark::of)
    }

    /// The entry does not own the table, since the council would drop that with it.
    fn write(transaction: &mut Transaction, key: String, mark: Option<Mark>) {
        let text = mark.map(|it| format!("{} {} {}", it.table.0, it.files_applied, it.salvaged.0));
        let entry = text.map(|text| CatalogEntry { value: text.into(), table: None });
        transaction.change_catalog_for(Audience::Users, key, entry);
    }
}

impl TablePlan {
    fn key(&self) -> String {
        format!("{RESTORING}{}", self.source)
    }

    fn file_count(&self) -> usize {
        self.steps.iter().map(Vec::len).sum()
    }
}

impl RestorePlan {
    fn plan_for(&self, table: &NamedTable) -> Result<&TablePlan> {
        let plan = self.tables.get(&(table.schema.clone(), table.name.clone()));
        plan.ok_or_else(|| damaged(&self.root, format!("lists no files for {}", table.name)))
    }

    /// Fills a staged table for each of `tables`, from wherever an earlier attempt stopped.
    pub async fn stage(
        &self,
        workers: &Workers,
        coordinator: &Coordinator,
        tables: &[NamedTable],
        progress: &Mutex<Progress>,
    ) -> Result<Staged> {
        let (salvaged, own) = (past_of_rows(workers).await?.salvaged(), self.keys());
        let is_outdated = |key: &str, mark: &Mark| own.contains(key) && mark.salvaged < salvaged;
        discard(workers, coordinator, is_outdated).await?;
        let total_files = self.tables.values().map(|plan| plan.file_count() as u64).sum();
        *progress.lock() = Progress {
            tables: tables.len(),
            total_files,
            is_of_series: true,
            ..Progress::default()
        };
        for table in tables {
            if self.plan_for(table)?.file_count() > 0 {
                self.stage_table(workers, coordinator, table, salvaged, progress).await?;
            }
        }
        Ok(Staged { salvaged })
    }

    async fn stage_table(
        &self,
        workers: &Workers,
        coordinator: &Coordinator,
        table: &NamedTable,
        salvaged: Timestamp,
        progress: &Mutex<Progress>,
    ) -> Result<()> {
        let (plan, turn) = (self.plan_for(table)?, &tokio::sync::Mutex::new(()));
        let mut committed = Mark::read(&begin(coordinator).await?, &plan.key());
        let mut mark = match committed {
            Some(mark) => mark,
            None => {
                let ids = workers.council.allocate_ids(1).await.map_err(council_failure)?;
                Mark { table: TableId(ids.start), files_applied: 0, salvaged }
            }
        };
        progress.lock().files += mark.files_applied as u64;
        let shape = TableShape { id: mark.table, ..TableShape::clone(&table.shape) }.into();
        let (table, mut to_skip) = (&NamedTable { shape, ..table.clone() }, mark.files_applied);
        for step in &plan.steps {
            let (applied, left) = step.split_at(to_skip.min(step.len()));
            to_skip -= applied.len();
            let (mut rounds, before) =
                (Rounds::new(workers.clone(), left.len()), mark.files_applied);
            while !rounds.is_finished() {
                let mut transaction = begin(coordinator).await?;
                if Mark::read(&transaction, &plan.key()) != committed {
                    return Err(overtaken());
                }
                let progress_before = *progress.lock();
                let grant = grant_for(&mut transaction, table).await?;
                let loading = &Loading { workers, table, grant, turn, progress };
                let read = |number: usize, worker| {
                    let (file, summary, selection) = &left[number];
                    loading.read(worker, within(&self.root, file), summary, Some(selection))
                };
                let mut outcome = rounds.run_next(read).await;
                let moved = Mark { files_applied: before + rounds.finished(), ..mark };
                if let Ok(true) = outcome {
                    Mark::write(&mut transaction, plan.key(), Some(moved));
                    outcome = transaction.commit().await.map(|_| true).map_err(task_failure);
                }
                match outcome {
                    Ok(true) => (mark, committed) = (moved, Some(moved)),
                    Err(error) if !(is_too_large(&error) && rounds.halve()) => return Err(error),
                    _ => *progress.lock() = progress_before,
                }
            }
        }
        Ok(())
    }

    /// The staged rows of `table`, unless it has no files. They must be given a definition in this
    /// transaction, which removes their mark.
    pub fn take_staged(
        &self,
        transaction: &mut Transaction,
        table: &NamedTable,
    ) -> Result<Option<TableId>> {
        let plan = self.plan_for(table)?;
        let mark = Mark::read(transaction, &plan.key());
        if mark.map_or(0, |mark| mark.files_applied) != plan.file_count() {
            return Err(overtaken());
        }
        Ok(mark.map(|mark| mark.table).inspect(|_| Mark::write(transaction, plan.key(), None)))
    }

    /// Drops the tables that have been staged for it.
    pub async fn discard(&self, workers: &Workers, coordinator: &Coordinator) -> Result<()> {
        let own = self.keys();
        discard(workers, coordinator, |key, _| own.contains(key)).await.map(drop)
    }

    fn keys(&self) -> BTreeSet<String> {
        self.tables.values().map(TablePlan::key).collect()
    }
}

/// Drops the tables that unfinished restores have staged, and gives their number.
pub async fn discard_unfinished(workers: &Workers, coordinator: &Coordinator) -> Result<usize> {
    discard(workers, coordinator, |_, _| true).await
}

async fn discard(
    workers: &Workers,
    coordinator: &Coordinator,
    is_chosen: impl Fn(&str, &Mark) -> bool,
) -> Result<usize> {
    // First each mark gets a key that no restore looks for. It goes only once its rows have.
    let discarded = |mark: &Mark| format!("{RESTORING}discarded-{}", mark.table.0);
    let mut transaction = begin(coordinator).await?;
    let mut marks = Vec::new();
    for (key, entry) in transaction.catalog().clone().scan(RESTORING) {
        let Some(mark) = Mark::of(entry).filter(|mark| is_chosen(key, mark)) else { continue };
        Mark::write(&mut transaction, key.to_owned(), None);
        Mark::write(&mut transaction, discarded(&mark), Some(mark));
        marks.push(mark);
    }
    if marks.is_empty() {
        return Ok(0);
    }
    transaction.commit().await.map_err(task_failure)?;
    let tables = Vec::from_iter(marks.iter().map(|mark| mark.table));
    workers.council.discard_tables(tables).await.map_err(council_failure)?;
    let mut transaction = begin(coordinator).await?;
    marks.iter().for_each(|mark| Mark::write(&mut transaction, discarded(mark), None));
    transaction.commit().await.map_err(task_failure)?;
    Ok(marks.len())
}

async fn begin(coordinator: &Coordinator) -> Result<Transaction> {
    let mut transaction = coordinator.begin();
    transaction.next_statement().await.map_err(task_failure)?;
    Ok(transaction)
}

/// Whether a round's removals may have outgrown the undo budget, or the journals' memory.
pub fn is_too_large(error: &SqlError) -> bool {
    [SqlState::CONFIGURATION_LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY].contains(&error.state)
}

fn overtaken() -> SqlError {
    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
        .error("another command has continued this restore, or has discarded it")
}
