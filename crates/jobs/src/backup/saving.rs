//! A backup, as its gateway runs it.
//!
//! Either copy of a slice can write its file, so a dead worker costs only time. A worker writes
//! under a name of its own in `unfinished/`, and the gateway moves the file into place: one that
//! was given up on can finish late and disturb nothing. A store cannot move a large file, so
//! there each keeps its own name, and only the manifest says which belong to the backup.

use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_budget::blame::UNNUMBERED;
use understudy_files::{Location, aside};
use understudy_host::{REFUSAL_DUE, Retry, Service, Setback};
use understudy_placement::{Epoch, SliceId};
use understudy_transaction::ReadView;
use understudy_values::{SqlError, SqlState};

use super::destination::{Destination, Owner, TABLES, UNFINISHED};
use super::files::{Direction, FileTask, Outcome, numbered};
use super::image::{Image, NamedTable, Tables};
use super::manifest::{Manifest, SavedTable, within};
use super::{JobId, Progress, Result, Summary, Unsigned};
use crate::{TRY_AGAIN, Workers};

/// The `snapshot` is taken once the destination has been claimed.
pub async fn save(
    workers: &Workers,
    job: JobId,
    snapshot: impl Future<Output = Result<(Image, Tables, ReadView)>>,
    to: &Location,
    progress: &Mutex<Progress>,
) -> Result<()> {
    let root = to.clone();
    if job.attempt > 0
        && let Ok(manifest) =
            aside(move || Manifest::read(&root, |_, _| None, Unsigned::Refused)).await
        && manifest.command == Some(job.command)
    {
        // The gateway of an earlier attempt died before it could say that it had finished.
        manifest.check_files(to).await?;
        progress.lock().tables = manifest.tables.len();
        progress.lock().count(manifest.files().iter().map(|(_, summary)| summary));
        let unfinished = to.join(UNFINISHED);
        return aside(move || unfinished.remove()).await;
    }
    let root = to.clone();
    let destination = aside(move || Destination::claim(root, job)).await?;
    let saved = save_tables(workers, job, snapshot.await, &destination.owner, progress).await;
    let root = to.clone();
    aside(move || {
        let completed = saved.and_then(|manifest| {
            root.join(TABLES).sync_folder()?;
            root.parent().sync_folder()?;
            let (mut retry, damage) =
                (Retry::default(), Setback::Damage { is_being_repaired: false });
            loop {
                destination.owner.confirm()?;
                match destination.owner.complete(&manifest) {
                    Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                        std::thread::sleep(retry.after(damage, Instant::now()).ok_or(error)?);
                    }
                    written => return written,
                }
            }
        });
        destination.close();
        completed
    })
    .await
}

async fn save_tables(
    workers: &Workers,
    job: JobId,
    snapshot: Result<(Image, Tables, ReadView)>,
    owner: &Owner,
    progress: &Mutex<Progress>,
) -> Result<Manifest> {
    let (to, tag) = (&owner.root, job.tag());
    // The transaction holds the snapshot until the backup ends.
    let (image, Tables { transaction: _transaction, tables, .. }, view) = snapshot?;
    let (mut manifest, layout) =
        (Manifest::new(image, job.command), workers.council.map().layout.clone());
    let total_files = (tables.len() * layout.slices().len()) as u64;
    *progress.lock() = Progress { tables: tables.len(), total_files, ..Progress::default() };

    for (position, table) in tables.iter().enumerate() {
        let directory =
            Path::new(TABLES).join(directory_name(&table.schema, &table.name, position));
        let save = async |slice: SliceId| {
            let name_of = |attempt: u64| match to.is_local() {
                true => Path::new(UNFINISHED).join(format!("{attempt:016x}")),
                false => directory.join(format!("slice-{}-{tag}-{attempt:x}.parquet", slice.0)),
            };
            // Even an empty table gets one file, which shows its columns.
            let even_if_empty = slice.0 == 0;
            let task = |epoch| Direction::Write { slice, epoch, view: view.clone(), even_if_empty };
            let (written, Outcome::Written(files)) =
                save_slice(workers, table, slice, task, to, name_of).await?
            else {
                return Err(SqlError::internal("a worker wrote no files"));
            };
            progress.lock().count(&files);
            let name = directory.join(format!("slice-{}.parquet", slice.0));
            let path = |first: &Path, nth| PathBuf::from(numbered(&first.to_string_lossy(), nth));
            let files = files.into_iter().enumerate();
            Ok(Vec::from_iter(files.map(|(nth, it)| (path(&written, nth), path(&name, nth), it))))
        };
        let saved = try_join_all(layout.slices().iter().map(|slice| save(slice.id))).await?;
        let owner = owner.clone();
        let files =
            aside(move || move_into_place(&owner, &directory, saved.into_iter().flatten())).await?;
        manifest.tables.push(SavedTable {
            schema: table.schema.clone(),
            name: table.name.clone(),
            files,
        });
    }
    // The first files may have been removed since they were written, which may be hours ago.
    manifest.check_files(to).await?;
    Ok(manifest)
}

/// Has either copy of the slice run a task, and gives the path that it was told to write.
pub async fn save_slice(
    workers: &Workers,
    table: &NamedTable,
    slice: SliceId,
    direction: impl Fn(Epoch) -> Direction,
    root: &Location,
    name_of: impl Fn(u64) -> PathBuf,
) -> Result<(PathBuf, Outcome)> {
    let (Workers { host, council }, mut retry) = (workers, Retry::default());
    loop {
        let roles = *council.map().roles(slice);
        let worker =
            roles.standby.filter(|_| retry.losses() % 2 == 1).unwrap_or(roles.acting).worker;
        let path = name_of(host.random());
        let direction = direction(roles.epoch);
        let task = FileTask { path: within(root, &path), table: table.clone(), direction };
        let error = match workers.ask(worker, Service::Backup, task).await {
            Ok(outcome) => return Ok((path, outcome)),
            Err(error) => error,
        };
        let setback = match error.state {
            TRY_AGAIN => Setback::Passing,
            SqlState::DATA_CORRUPTED => Setback::Damage { is_being_repaired: false },
            _ => return Err(error),
        };
        let (map, now) = (council.map(), Instant::now());
        retry.note_loss(&map, worker, now);
        let pause = retry.after(setback, now);
        // So much work is at stake that an outage is waited out for as long as any may be.
        if (host.is_slice_down(&map, slice) && retry.failing_for(now) >= REFUSAL_DUE)
            || host.is_killing_workers(&retry, &[UNNUMBERED]).await
        {
            return Err(error);
        }
        sleep(pause.ok_or(error)?).await;
        _ = council.refresh_map().await;
    }
}

fn move_into_place(
    owner: &Owner,
    directory: &Path,
    saved: impl Iterator<Item = (PathBuf, PathBuf, Summary)>,
) -> Result<Vec<(PathBuf, Summary)>> {
    owner.confirm()?;
    let root = &owner.root;
    let (directory, mut files) = (within(root, directory), Vec::new());
    directory.create_folder()?;
    for (written, name, summary) in saved {
        if root.is_local() {
            within(root, &written).rename(&within(root, &name))?;
        }
        files.push((if root.is_local() { name } else { written }, summary));
    }
    directory.sync_folder()?;
    Ok(files)
}

/// `SCHEMA.TABLE`. If escaping makes that too long for a file system, it is cut short, and the
/// table's position in the backup keeps it unique.
fn directory_name(schema: &str, table: &str, position: usize) -> String {
    const MAX_BYTES: usize = 200;
    let name = format!("{}.{}", escape(schema), escape(table));
    match name.len() > MAX_BYTES {
        true => format!("{}-{position}", &name[..name.floor_char_boundary(MAX_BYTES)]),
        false => name,
    }
}

/// A name may hold any character, and must stay one harmless part of a path.
fn escape(name: &str) -> String {
    let escaped = |character: char| match character.is_alphanumeric() || character == '_' {
        true => character.to_string(),
        false => character.to_string().bytes().map(|byte| format!("%{byte:02X}")).collect(),
    };
    name.chars().map(escaped).collect()
}
