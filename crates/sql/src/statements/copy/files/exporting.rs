//! An export, as its gateway runs it.
//!
//! Files are written under hidden names, and are moved into place only once the query has ended
//! well. So a task that was given up on can finish late and disturb nothing, and an export that
//! fails leaves no file that looks like data.

use futures::{StreamExt, TryStreamExt, stream};
use understudy_dialect::{Result, SqlError, SqlState};
use understudy_files::progress::Counts;
use understudy_files::text::named_by;
use understudy_files::{self as files, FileFormat, Location, WrittenFile, aside};
use understudy_query::{exported_files, exporting, reads};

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
    let (has_slash, number) = (statement.path.ends_with('/'), host.random());
    let mut output = aside(move || Output::prepare(location, has_slash, number)).await?;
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
    number: u64,
    /// The folder or the file that is written first.
    unfinished: Location,
    leftovers: Vec<Location>,
}

impl Output {
    fn prepare(destination: Location, has_slash: bool, number: u64) -> Result<Output> {
        let is_folder = has_slash || destination.is_folder()?;
        let hidden = format!("_unfinished-{number:016x}");
        let unfinished = match is_folder {
            true => destination.join(&hidden),
            false if destination.is_local() => destination.parent().join(&hidden),
            // An object appears only when it is whole.
            false => destination.clone(),
        };
        if is_folder {
            if !destination.visible_contents()?.is_empty() {
                return Err(SqlState::DUPLICATE_FILE
                    .error(format!("\"{destination}\" is not empty"))
                    .with_hint("Old files would be taken for part of this export."));
            }
            unfinished.create_folder()?;
        }
        let leftovers = Vec::from_iter((unfinished != destination).then(|| unfinished.clone()));
        Ok(Output { destination, is_folder, number, unfinished, leftovers })
    }

    async fn publish(&mut self, written: &[WrittenFile], extension: &str) -> Result<()> {
        let in_folder = |(index, file): (usize, &WrittenFile)| {
            let name = format!("part-{index:05}-{:08x}{extension}", self.number as u32);
            (self.unfinished.join(&file.name), self.destination.join(&name))
        };
        let (moves, folder): (Vec<_>, _) = match self.is_folder {
            true => (written.iter().enumerate().map(in_folder).collect(), self.destination.clone()),
            false if self.unfinished == self.destination => return Ok(()),
            false => (
                vec![(self.unfinished.clone(), self.destination.clone())],
                self.destination.parent(),
            ),
        };
        self.leftovers.extend(moves.iter().filter(|_| self.is_folder).map(|(_, to)| to.clone()));
        let moving = stream::iter(moves).map(|(from, to)| aside(move || from.rename(&to)));
        moving.buffer_unordered(MOVES_AT_ONCE).try_collect::<()>().await?;
        let unfinished = self.unfinished.clone();
        let finishing = aside(move || {
            // A task that was given up on may still be writing there, which does no harm.
            _ = unfinished.remove();
            folder.sync_folder()
        });
        finishing.await.map(|()| self.leftovers.clear())
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        let leftovers = std::mem::take(&mut self.leftovers);
        if !leftovers.is_empty() {
            drop(aside(move || leftovers.iter().rev().try_for_each(Location::remove)));
        }
    }
}
