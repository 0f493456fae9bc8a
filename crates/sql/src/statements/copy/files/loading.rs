//! A load, as its gateway runs it: in [`Rounds`] of tasks.

use std::sync::Arc;

use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use understudy_catalog::access::RoleId;
use understudy_catalog::error::failed;
use understudy_compiler::services::Services;
use understudy_files::aside_with_budget;
use understudy_files::progress::MeterId;
use understudy_host::Service;
use understudy_jobs::pieces::{Piece, divide};
use understudy_jobs::{Rounds, TASKS_PER_WORKER};
use understudy_placement::WorkerId;
use understudy_syntax::Load;
use understudy_transaction::{BulkGrant, BulkWriter};
use understudy_values::{Result, SqlState};

use super::task::{LoadSpec, LoadTask, Loaded};
use super::{permitted, rejects};
use crate::activity::CopyReport;
use crate::context::StatementContext;
use crate::statements::copy::decoder::Decoder;
use crate::statements::integrity::{TableChange, enforce_constraints, lock_for_checks};

const TASKS_AT_THE_GATEWAY: usize = 4;
const MAX_GATEWAY_BUFFER_BYTES: usize = 32 << 20;

/// Runs `COPY .. FROM` files, and returns the number of rows.
pub async fn load(context: &mut StatementContext<'_>, statement: &Load) -> Result<u64> {
    let location = permitted(context, &statement.path, RoleId::predefined(RoleId::FILE_READERS))?;
    let (scope, services) = (context.scope(), context.services.clone());
    let spec = Arc::new(LoadSpec {
        relation: scope.require(&statement.table)?,
        columns: statement.columns.clone(),
        format: statement.format.clone(),
        context: scope.context,
        reject_limit: statement.rejects.limit,
        keeps_rejects: statement.rejects.table.is_some(),
    });
    let decoder = Decoder::new(&scope, &statement.table, &spec.columns, &spec.options())?;
    let table = decoder.constraints.table.clone();
    context.may_write("COPY FROM", Some(&table))?;
    scope.notes.lock().dependencies.declare_private(context.transaction);
    let reject_table = match &statement.rejects.table {
        Some(name) => Some(rejects::table_for(context, name).await?),
        None => None,
    };
    let names = Vec::from_iter(table.columns.iter().map(|column| column.name.to_lowercase()));
    let is_column = move |name: &str| names.contains(&name.to_lowercase());
    let are_plain = statement.has_plain_files;
    let files = aside_with_budget(move || location.files(is_column, are_plain)).await?;
    if files.is_empty() {
        let message = format!("no file matches \"{}\"", statement.path);
        return Err(SqlState::UNDEFINED_FILE.error(message));
    }
    lock_for_checks(context, Some(TableChange::loading(table.clone()))).await?;

    let needs_session = spec.decoder(services.engine().state()).is_err();
    let runners = match needs_session {
        // Rows that draw from a sequence must be read one after another.
        true if scope.notes.lock().uses_sequences => 1,
        true => TASKS_AT_THE_GATEWAY,
        false => services.council().map().layout.worker_count() * TASKS_PER_WORKER,
    };
    let (tasks, decoder) = (divide(&files, &statement.format, runners), Arc::new(decoder));
    let total_bytes = files.iter().map(|file| file.bytes).sum();
    let report = CopyReport { table: Some(table.oid.0), total_bytes, ..CopyReport::default() };
    let mut rounds = Rounds::new(services.workers(), tasks.len());
    let mut loaded = Loaded::default();
    while !rounds.is_finished() {
        let meter = services.meters().start(loaded.counts);
        context.client.activity.set_copy(report.clone(), meter.clone());
        let before = context.transaction.retry_point();
        let round = Round {
            services: &services,
            spec: &spec,
            tasks: &tasks,
            grant: context.bulk_grant(&table).await?,
            meter: meter.id,
            rejected_before: loaded.counts.rejected_rows,
            loaded: Mutex::default(),
        };
        if needs_session {
            round.run_all_here(&decoder, runners).await?;
        } else if !rounds.run_next(|task, worker| round.run_on(task, worker)).await? {
            context.transaction.retry_from(&before).await.map_err(failed)?;
            continue;
        }
        let more = round.loaded.into_inner();
        loaded.counts += more.counts;
        loaded.warning = loaded.warning.or(more.warning);
        loaded.rejects.extend(more.rejects.into_iter().filter(|_| reject_table.is_some()));
        if needs_session {
            break;
        }
    }
    services.engine().forget_size(table.shape.id);

    context.next_statement().await?;
    enforce_constraints(context, [TableChange::loading(table)]).await?;
    loaded.warning.into_iter().for_each(|warning| context.client.warn(warning));
    if let count @ 1.. = loaded.counts.rejected_rows {
        let rows = if count == 1 { "row was" } else { "rows were" };
        context.client.notice(format!("{count} bad {rows} skipped"));
        if let Some(reject_table) = reject_table {
            rejects::keep(context, reject_table, &loaded.rejects).await?;
        }
    }
    Ok(loaded.counts.rows)
}

struct Round<'r> {
    services: &'r Services,
    spec: &'r Arc<LoadSpec>,
    tasks: &'r [Vec<Piece>],
    grant: BulkGrant,
    meter: MeterId,
    rejected_before: u64,
    loaded: Mutex<Loaded>,
}

impl Round<'_> {
    fn task(&self, number: usize) -> LoadTask {
        let (spec, pieces) = (self.spec.clone(), self.tasks[number].clone());
        LoadTask { spec, pieces, grant: self.grant.clone(), meter: self.meter }
    }

    fn add(&self, mut more: Loaded) -> Result<()> {
        let sum = &mut *self.loaded.lock();
        sum.counts += more.counts;
        sum.warning = sum.warning.take().or(more.warning);
        if self.rejected_before + sum.counts.rejected_rows > self.spec.reject_limit
            && let Some(last) = more.rejects.pop()
        {
            return Err(self.spec.too_many(last));
        }
        sum.rejects.append(&mut more.rejects);
        Ok(())
    }

    /// The gateway cannot be lost without its transaction, so one round does for all the tasks.
    async fn run_all_here(&self, decoder: &Arc<Decoder>, at_once: usize) -> Result<()> {
        let (services, host) = (self.services, self.services.host());
        let bytes = MAX_GATEWAY_BUFFER_BYTES.min(services.all_workers_bytes() as usize / 64);
        let run = |number| async move {
            let (council, grant) = (services.council().clone(), self.grant.clone());
            let writer = BulkWriter::new(host.clone(), council, grant, bytes);
            let state = services.engine().state().clone();
            self.add(self.task(number).run(host, decoder.clone(), state, writer, bytes).await?)
        };
        let numbers = stream::iter((0..self.tasks.len()).map(Ok));
        numbers.try_for_each_concurrent(at_once, run).await
    }

    async fn run_on(&self, number: usize, worker: WorkerId) -> Result<()> {
        self.add(self.services.workers().ask(worker, Service::Files, self.task(number)).await?)
    }
}
