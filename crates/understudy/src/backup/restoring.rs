//! A restore, as its gateway runs it.
//!
//! The files are dealt out to the workers, which send each row to the slice where it now belongs.
//! Nobody knows how far a lost worker had got, so its table is rolled back and read again by the
//! others.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use parking_lot::Mutex;
use understudy_files::Location;
use understudy_placement::WorkerId;
use understudy_sql::{Database, TableChoice, Tables};

use super::files::{Columns, Direction};
use super::manifest::{Manifest, damaged, within};
use super::{BackupError, FileTask, Progress, Result, SendFileTask, aside, database_error};

pub async fn run(
    database: &Database,
    from: &Location,
    choice: Option<&TableChoice>,
    send_task: SendFileTask,
    progress: &Mutex<Progress>,
) -> Result<()> {
    let root = from.clone();
    let mut manifest = aside(move || Manifest::read(&root)).await?;
    manifest.tables.retain(|it| choice.is_none_or(|choice| choice.is(&it.schema, &it.name)));
    let (root, saved) = (from.clone(), manifest.tables.clone());
    aside(move || saved.iter().try_for_each(|table| table.check_files(&root))).await?;
    let begun = match choice {
        Some(choice) => database.begin_restore_of_table(manifest.image(from)?, choice).await,
        None => database.begin_restore(manifest.image(from)?).await,
    };
    let Tables { mut transaction, tables } = begun?;
    let total_files = manifest.tables.iter().map(|table| table.files.len() as u64).sum();
    *progress.lock() = Progress { tables: tables.len(), total_files, ..Progress::default() };

    let mut lost = BTreeSet::new();
    for table in &tables {
        let saved = manifest
            .tables
            .iter()
            .find(|it| choice.is_some() || (&it.schema, &it.name) == (&table.schema, &table.name));
        let saved =
            saved.ok_or_else(|| damaged(from, format!("lists no files for {}", table.name)))?;
        transaction.next_statement().await.map_err(database_error)?;
        let (before, progress_before) = (transaction.savepoint(), *progress.lock());
        loop {
            let grant = transaction.bulk_grant(&table.shape).await.map_err(database_error)?;
            let readers = readers(database, &lost)?;
            let reads = saved.files.iter().zip(readers.into_iter().cycle()).map(
                |((file, summary), worker)| {
                    let direction =
                        Direction::Read { expected: summary.clone(), grant: grant.clone() };
                    let task = FileTask {
                        path: within(from, file),
                        columns: Columns::of(table),
                        direction,
                    };
                    async move {
                        let read = send_task(database.host(), worker, task).await;
                        read.map(|file| progress.lock().count(file.as_ref()))
                            .map_err(|error| (worker, error))
                    }
                },
            );
            match try_join_all(reads).await {
                Ok(_) => break,
                Err((worker, BackupError::Unavailable(_))) => lost.insert(worker),
                Err((_, error)) => return Err(error),
            };
            transaction.rollback_to(&before).await.map_err(database_error)?;
            *progress.lock() = progress_before;
        }
    }
    transaction.commit().await.map(drop).map_err(database_error)
}

/// The workers that hold a current copy of something, and have not let this restore down.
fn readers(database: &Database, lost: &BTreeSet<WorkerId>) -> Result<Vec<WorkerId>> {
    let map = database.council().map();
    let copies = map.layout.slices().iter().flat_map(|slice| map.roles(slice.id).copies());
    let current: BTreeSet<_> = copies.map(|copy| copy.worker).collect();
    match Vec::from_iter(current.difference(lost).copied()) {
        readers if readers.is_empty() => {
            Err(BackupError::Unavailable("no worker is left to read files".into()))
        }
        readers => Ok(readers),
    }
}
