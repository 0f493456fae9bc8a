//! An export, as its gateway runs it.
//!
//! Files are written under hidden names, and are moved into place only once the query has ended
//! well. So a task that was given up on can finish late and disturb nothing, and an export that
//! fails leaves no file that looks like data. If the gateway dies between two moves, it leaves the
//! mark of [`Parts`], by which a load knows that files are missing. Of exports that overlap in one
//! folder, the first to finish its query succeeds, and the others fail before they move anything.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use understudy_files::progress::Counts;
use understudy_files::text::named_by;
use understudy_files::{self as files, FileFormat, Location, Parts, WrittenFile, aside};
use understudy_query::{exported_files, exporting, reads};
use understudy_values::{Result, SqlError, SqlState};

use super::permitted;
use crate::access::RoleId;
use crate::activity::CopyReport;
use crate::context::StatementContext;
use crate::plan::{ExecutionPath, lock_of};
use crate::query::Query;
use crate::statements::response::Response;
use crate::statements::{current_plan, execute};
use crate::syntax::Export;

/// For rows that the gateway writes itself.
const BUFFER_BYTES: usize = 32 << 20;
const MOVES_AT_ONCE: usize = 16;

/// Runs `COPY .. TO` files, and returns the number of rows.
pub async fn export(context: &mut StatementContext<'_>, statement: &Export) -> Result<u64> {
    let location = permitted(context, &statement.path, RoleId::file_writers())?;
    let plan = current_plan(context, &statement.source, None).await?;
    context.client.activity.set_plan(&plan);
    context.client.memory.use_plan(plan.bytes);
    let columns = (plan.columns.clone().filter(|columns| !columns.is_empty()))
        .ok_or_else(|| SqlError::unsupported("COPY of a statement that returns no rows"))?;
    check_names(&statement.format, &Vec::from_iter(columns.iter().map(|it| &*it.name)))?;

    let (host, meter) =
        (context.services.host().clone(), context.services.meters().start(Counts::default()));
    context.client.activity.set_copy(CopyReport::default(), meter.clone());
    let number = host.random();
    let mut output = aside(move || Output::prepare(location, number)).await?;
    let export = files::Export {
        location: output.unfinished.clone(),
        is_folder: output.is_folder,
        format: statement.format.clone(),
        compression: statement.compression,
        columns,
        time_zone: context.evaluation.time_zone,
        meter: meter.id,
    };
    let is_plain = lock_of(&statement.source.command).is_none() && plan.pause.is_zero();
    let mut written: Vec<WrittenFile> = match &plan.path {
        ExecutionPath::Query(query) if output.is_folder && is_plain => {
            plan.dependencies.declare_private(context.transaction);
            let writing = exporting(query.logical().clone(), export.clone())?;
            let query = Query { reads: reads(&writing), plan: writing };
            let results = context.stream(&query).await?;
            results.map_ok(|batch| exported_files(&batch)).try_concat().await?
        }
        _ => match Box::pin(execute(context, &statement.source, &plan, &[])).await? {
            Response::Rows(rows) => export.write(&host, BUFFER_BYTES, rows.batches).await?,
            _ => return Err(SqlError::internal("a statement with columns gave no rows")),
        },
    };
    if written.is_empty() {
        // Even no rows get one file, which shows the columns.
        let location = export.location.join("empty");
        let export = files::Export { location, is_folder: false, ..export.clone() };
        written = export.write::<SqlError>(&host, BUFFER_BYTES, stream::empty()).await?;
    }
    output.publish(&written, &export.extension()).await?;
    Ok(written.iter().map(|file| file.rows).sum())
}

fn check_names(format: &FileFormat, names: &[&str]) -> Result<()> {
    let repeated = (1..names.len()).find(|&index| names[..index].contains(&names[index]));
    match (format, repeated) {
        (FileFormat::Text(options), _) => named_by(&options.force_quote, names).map(drop),
        (FileFormat::Parquet, None) => Ok(()),
        (FileFormat::Parquet, Some(index)) => Err(SqlState::DUPLICATE_COLUMN
            .error(format!("column \"{}\" specified more than once", names[index]))),
    }
}

/// Where an export goes. Dropping it removes whatever has not been published whole.
struct Output {
    destination: Location,
    is_folder: bool,
    /// The names of its files, if it is a folder.
    parts: Parts,
    may_hold_lock: bool,
    /// The folder or the file that is written first.
    unfinished: Location,
    /// Removed last first.
    leftovers: Vec<Location>,
    /// Read-locked by each step of publishing, so that none happens after the cleaning up.
    is_abandoned: Arc<RwLock<bool>>,
}

impl Output {
    fn prepare(destination: Location, number: u64) -> Result<Output> {
        let is_folder = destination.names_folder() || destination.is_folder()?;
        let hidden = format!("_unfinished-{number:016x}");
        let unfinished = match is_folder {
            true => destination.join(&hidden),
            false if destination.is_local() => destination.parent().join(&hidden),
            // An object appears only when it is whole.
            false => destination.clone(),
        };
        let parts = Parts { folder: destination.clone(), number: number as u32 };
        if is_folder {
            parts.ensure_folder_is_empty()?;
            unfinished.create_folder()?;
        }
        let leftovers = Vec::from_iter((unfinished != destination).then(|| unfinished.clone()));
        Ok(Output {
            destination,
            is_folder,
            parts,
            may_hold_lock: false,
            unfinished,
            leftovers,
            is_abandoned: Arc::default(),
        })
    }

    async fn publish(&mut self, written: &[WrittenFile], extension: &str) -> Result<()> {
        let (unfinished, destination) = (self.unfinished.clone(), self.destination.clone());
        if self.is_folder {
            self.publish_parts(written, extension).await?;
        } else if unfinished != destination {
            let moving = move || {
                unfinished.rename(&destination).and_then(|()| destination.parent().sync_folder())
            };
            self.step(moving).await?;
        }
        self.leftovers.clear();
        Ok(())
    }

    async fn publish_parts(&mut self, written: &[WrittenFile], extension: &str) -> Result<()> {
        let (parts, locking) = (self.parts.clone(), self.parts.clone());
        self.may_hold_lock = true;
        self.step(move || locking.lock()).await?;
        let move_of = |(index, file): (usize, &WrittenFile)| {
            (self.unfinished.join(&file.name), parts.file(index, extension))
        };
        let moves: Vec<_> = written.iter().enumerate().map(move_of).collect();
        self.leftovers.push(parts.mark());
        self.leftovers.extend(moves.iter().map(|(_, to)| to.clone()));

        let (mark, folder) = (parts.mark(), parts.folder.clone());
        let note =
            b"An export to this folder has not finished, and some of its files are missing.\n";
        self.step(move || mark.claim(note).and_then(|()| folder.sync_folder())).await?;
        let moving = stream::iter(moves).map(|(from, to)| self.step(move || from.rename(&to)));
        moving.buffer_unordered(MOVES_AT_ONCE).try_collect::<()>().await?;
        let unfinished = self.unfinished.clone();
        let finishing = move || {
            // A task that was given up on may still be writing there, which does no harm.
            _ = unfinished.remove();
            parts.unlock()?;
            // The moves must be durable before the mark's removal is.
            parts.folder.sync_folder()?;
            parts.mark().remove()?;
            parts.folder.sync_folder()
        };
        self.step(finishing).await
    }

    fn step<F>(&self, work: F) -> impl Future<Output = Result<()>> + use<F>
    where
        F: FnOnce() -> Result<()> + Send + 'static,
    {
        let is_abandoned = self.is_abandoned.clone();
        aside(move || {
            let is_abandoned = is_abandoned.read();
            if *is_abandoned { Ok(()) } else { work() }
        })
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        let (leftovers, is_abandoned) =
            (std::mem::take(&mut self.leftovers), self.is_abandoned.clone());
        if !leftovers.is_empty() {
            let locked = self.may_hold_lock.then(|| self.parts.clone());
            drop(aside(move || {
                *is_abandoned.write() = true;
                let removed = leftovers.iter().rev().try_for_each(Location::remove);
                locked.as_ref().map_or(Ok(()), Parts::unlock).and(removed)
            }));
        }
    }
}
