//! A restore, as its gateway runs it.
//!
//! The files are dealt out in [`Rounds`] to the workers, which send each row to the slice where it
//! now belongs. A worker cannot refuse rows that it is sent, and large ones from many files might
//! all go to one. So files that prove to have large rows take turns, and send them one by one.

use parking_lot::Mutex;
use understudy_files::Location;
use understudy_formats::Format;
use understudy_host::Service;
use understudy_placement::WorkerId;
use understudy_transaction::{BulkAction, BulkGrant, Transaction};

use super::files::{Direction, FileTask, Outcome};
use super::image::{NamedTable, Tables};
use super::manifest::{Manifest, within};
use super::versions::Selection;
use super::{Progress, Result, Summary, damaged};
use crate::{Rounds, Workers, task_failure};

/// A backup's rows may be this many times the largest that can be written. One that was allowed may
/// have grown by a column's default, and there is room while no other is in flight.
const ROW_ALLOWANCE: usize = 2;

/// Fills the tables, and leaves the transaction to be committed.
pub async fn restore_rows(
    workers: &Workers,
    manifest: &Manifest,
    from: &Location,
    Tables { transaction, tables, .. }: &mut Tables,
    progress: &Mutex<Progress>,
) -> Result<()> {
    let total_files = manifest.tables.iter().map(|table| table.files.len() as u64).sum();
    *progress.lock() = Progress { tables: tables.len(), total_files, ..Progress::default() };
    if manifest.rules < Format(10) {
        // Those releases wrote each number in its stored form.
        tables.iter_mut().for_each(|table| table.numerics.clear());
    }
    for table in &*tables {
        let saved =
            manifest.tables.iter().find(|it| it.schema == table.schema && it.name == table.name);
        let saved =
            saved.ok_or_else(|| damaged(from, format!("lists no files for {}", table.name)))?;
        let files = saved.files.iter().map(|(file, summary)| (within(from, file), summary, None));
        load_files(workers, transaction, table, &Vec::from_iter(files), progress).await?;
    }
    Ok(())
}

/// Applies the files to a table, in any order, as one statement of the transaction.
pub async fn load_files(
    workers: &Workers,
    transaction: &mut Transaction,
    table: &NamedTable,
    files: &[(Location, &Summary, Option<&Selection>)],
    progress: &Mutex<Progress>,
) -> Result<()> {
    let turn = &tokio::sync::Mutex::new(());
    transaction.next_statement().await.map_err(task_failure)?;
    let mut rounds = Rounds::new(workers.clone(), files.len());
    while !rounds.is_finished() {
        let (before, progress_before) = (transaction.savepoint(), *progress.lock());
        let grant = grant_for(transaction, table).await?;
        let loading = &Loading { workers, table, grant, turn, progress };
        let read = |number: usize, worker| {
            let (ref path, summary, selection) = files[number];
            loading.read(worker, path.clone(), summary, selection)
        };
        if !rounds.run_next(read).await? {
            transaction.retry_from(&before).await.map_err(task_failure)?;
            *progress.lock() = progress_before;
        }
    }
    Ok(())
}

pub async fn grant_for(transaction: &mut Transaction, table: &NamedTable) -> Result<BulkGrant> {
    let mut grant = transaction.bulk_grant(&table.shape).await.map_err(task_failure)?;
    grant.max_row_bytes = grant.max_row_bytes.saturating_mul(ROW_ALLOWANCE);
    grant.is_restoring = true;
    Ok(grant)
}

/// One round of a table's files.
pub struct Loading<'l> {
    pub workers: &'l Workers,
    pub table: &'l NamedTable,
    pub grant: BulkGrant,
    pub turn: &'l tokio::sync::Mutex<()>,
    pub progress: &'l Mutex<Progress>,
}

impl Loading<'_> {
    pub async fn read(
        &self,
        worker: WorkerId,
        path: Location,
        summary: &Summary,
        selection: Option<&Selection>,
    ) -> Result<()> {
        let send = |alone_from| {
            let (expected, grant, selection) =
                (summary.clone(), self.grant.clone(), selection.cloned());
            let direction = Direction::Read { expected, grant, alone_from, selection };
            let task = FileTask { path: path.clone(), table: self.table.clone(), direction };
            self.workers.ask(worker, Service::Backup, task)
        };
        if let Outcome::NeedsTurn(stored) = send(None).await? {
            let _turn = self.turn.lock().await;
            send(Some(stored)).await?;
        }
        // A file with removals is read twice, and its rows count once.
        let inserts = selection.is_none_or(|it| it.action == BulkAction::Insert);
        self.progress.lock().count(inserts.then_some(summary));
        Ok(())
    }
}
