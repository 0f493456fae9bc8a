//! A restore, as its gateway runs it.
//!
//! The files are dealt out in [`Rounds`] to the workers, which send each row to the slice where it
//! now belongs. A worker cannot refuse rows that it is sent, and large ones from many files might
//! all go to one. So files that prove to have large rows take turns, and send them one by one.

use parking_lot::Mutex;
use understudy_files::Location;
use understudy_jobs::{Rounds, TaskFailure};
use understudy_sql::{Database, TableChoice, Tables};

use super::files::{Columns, Direction};
use super::manifest::{Manifest, damaged, within};
use super::{BackupError, FileTask, Progress, Result, SendFileTask, aside, database_error};

/// A backup's rows may be this many times the largest that can be written. One that was allowed may
/// have grown by a column's default, and there is room while no other is in flight.
const ROW_ALLOWANCE: usize = 2;

/// Gives the warnings for the operator.
pub async fn run(
    database: &Database,
    from: &Location,
    choice: Option<&TableChoice>,
    send_task: SendFileTask,
    progress: &Mutex<Progress>,
) -> Result<Vec<String>> {
    let root = from.clone();
    let mut manifest = aside(move || Manifest::read(&root)).await?;
    manifest.tables.retain(|it| choice.is_none_or(|choice| choice.is(&it.schema, &it.name)));
    manifest.check_files(from).await?;
    let image = manifest.image(from)?;
    let has_old_rules = image.has_old_rules();
    let begun = match choice {
        Some(choice) => database.begin_restore_of_table(image, choice).await,
        None => database.begin_restore(image).await,
    };
    let Tables { mut transaction, tables, mut warnings } = begun?;
    let total_files = manifest.tables.iter().map(|table| table.files.len() as u64).sum();
    *progress.lock() = Progress { tables: tables.len(), total_files, ..Progress::default() };

    let (host, council) = (database.host(), database.council());
    let turn = &tokio::sync::Mutex::new(());
    for table in &tables {
        let saved = manifest
            .tables
            .iter()
            .find(|it| choice.is_some() || (&it.schema, &it.name) == (&table.schema, &table.name));
        let saved =
            saved.ok_or_else(|| damaged(from, format!("lists no files for {}", table.name)))?;
        transaction.next_statement().await.map_err(database_error)?;
        let mut rounds = Rounds::new(host.clone(), council.clone(), saved.files.len());
        while !rounds.is_finished() {
            let (before, progress_before) = (transaction.savepoint(), *progress.lock());
            let mut grant = transaction.bulk_grant(&table.shape).await.map_err(database_error)?;
            grant.max_row_bytes = grant.max_row_bytes.saturating_mul(ROW_ALLOWANCE);
            grant.is_restoring = true;
            let grant = &grant;
            let read = |number: usize, worker| {
                let (file, summary) = &saved.files[number];
                let send = move |alone_from| {
                    let (expected, grant) = (summary.clone(), grant.clone());
                    let direction = Direction::Read { expected, grant, alone_from };
                    let (path, columns) = (within(from, file), Columns::of(table));
                    send_task(database, worker, FileTask { path, columns, direction })
                };
                async move {
                    let mut outcome = send(None).await;
                    if let Err(BackupError::NeedsTurn(stored)) = outcome {
                        let _turn = turn.lock().await;
                        outcome = send(Some(stored)).await;
                    }
                    match outcome {
                        Ok(file) => progress.lock().count(file.as_ref()),
                        Err(BackupError::Unavailable(_)) => return Err(TaskFailure::Lost),
                        Err(error) => return Err(TaskFailure::Final(error)),
                    }
                    Ok(())
                }
            };
            if !rounds.run_next(read).await? {
                transaction.retry_from(&before).await.map_err(database_error)?;
                *progress.lock() = progress_before;
            }
        }
    }
    transaction.commit().await.map_err(database_error)?;
    progress.lock().is_reviewing = true;
    let unreviewed = |error| vec![format!("the definitions could not be checked: {error}")];
    warnings
        .extend(database.review_restore(choice, has_old_rules).await.unwrap_or_else(unreviewed));
    progress.lock().is_reviewing = false;
    Ok(warnings)
}
