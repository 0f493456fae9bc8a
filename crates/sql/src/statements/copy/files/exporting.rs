//! An export: a query whose rows go to files, which [`Output`] then puts in place.

use futures::{TryStreamExt, stream};
use understudy_catalog::access::RoleId;
use understudy_compiler::plan::{ExecutionPath, lock_of};
use understudy_compiler::query::Query;
use understudy_files::progress::Counts;
use understudy_files::text::named_by;
use understudy_files::{self as files, FileFormat, WrittenFile, aside};
use understudy_jobs::export::Output;
use understudy_query::{exported_files, exporting, reads};
use understudy_syntax::Export;
use understudy_values::{Result, SqlError, SqlState};

use super::permitted;
use crate::activity::CopyReport;
use crate::context::StatementContext;
use crate::statements::response::Response;
use crate::statements::{current_plan, execute};

/// For rows that the gateway writes itself.
const BUFFER_BYTES: usize = 32 << 20;

/// Runs `COPY .. TO` files, and returns the number of rows.
pub async fn export(context: &mut StatementContext<'_>, statement: &Export) -> Result<u64> {
    let location = permitted(context, &statement.path, RoleId::predefined(RoleId::FILE_WRITERS))?;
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
    let last_step = context.client.interrupt.last_step();
    let is_plain = lock_of(&statement.source.command).is_none() && plan.pause.is_zero();
    let mut written: Vec<WrittenFile> = match &plan.path {
        Some(ExecutionPath::Query(query)) if output.is_folder && is_plain => {
            plan.dependencies.declare_private(context.transaction);
            let writing = exporting(query.logical().clone(), export.clone())?;
            let query = Query { reads: reads(&writing), plan: writing };
            let results = context.stream(&query).await?;
            results.map_ok(|batch| exported_files(&batch)).try_concat().await?
        }
        _ => match Box::pin(execute(context, &statement.source, plan, &[])).await? {
            Response::Rows(rows) => {
                let step = last_step.clone();
                let permission = Box::new(move || step.begin());
                export.write_with_permission(&host, BUFFER_BYTES, rows.batches, permission).await?
            }
            _ => return Err(SqlError::internal("a statement with columns gave no rows")),
        },
    };
    if written.is_empty() {
        // Even no rows get one file, which shows the columns.
        let location = export.location.join("empty");
        let export = files::Export { location, is_folder: false, ..export.clone() };
        written = export.write::<SqlError>(&host, BUFFER_BYTES, stream::empty()).await?;
    }
    last_step.begin()?;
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
