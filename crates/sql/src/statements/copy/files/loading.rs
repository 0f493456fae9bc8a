//! A load, as its gateway runs it.
//!
//! Nobody knows which of its rows a lost worker had sent, and bulk writes can be undone only by
//! statement number. So the tasks go in *rounds*, each under a number of its own. A round that
//! loses a worker is undone and run again by the others, and the earlier rounds stand.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::try_join_all;
use parking_lot::Mutex;
use understudy_dialect::{Result, SqlError, SqlState};
use understudy_files::aside_with_budget;
use understudy_files::progress::MeterId;
use understudy_host::{DOWN_AFTER, Service};
use understudy_placement::{Member, WorkerId};
use understudy_transaction::{BulkGrant, BulkWriter};

use super::pieces::{Piece, divide};
use super::task::{LoadSpec, LoadTask, Loaded, TASKS_PER_WORKER};
use super::{permitted, rejects};
use crate::access::RoleId;
use crate::activity::CopyReport;
use crate::context::StatementContext;
use crate::error::failed;
use crate::services::Services;
use crate::statements::copy::decoder::Decoder;
use crate::statements::integrity::{TableChange, enforce_constraints, lock_for_checks};
use crate::syntax::Load;

/// A round has so many tasks for each that can run at once, so that few stand idle at its end.
const TURNS_PER_ROUND: usize = 4;
/// A round that has lost so many workers may well be what kills them.
const MAX_ATTEMPTS: usize = 8;
const TASKS_AT_THE_GATEWAY: usize = 4;
const MAX_GATEWAY_BUFFER_BYTES: usize = 32 << 20;

/// Runs `COPY .. FROM` files, and returns the number of rows.
pub async fn load(context: &mut StatementContext<'_>, statement: &Load) -> Result<u64> {
    let location = permitted(context, &statement.path, RoleId::file_readers())?;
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
    let files = aside_with_budget(move || location.files()).await?;
    if files.is_empty() {
        let message = format!("no file matches \"{}\"", statement.path);
        return Err(SqlState::UNDEFINED_FILE.error(message));
    }
    lock_for_checks(context, Some(TableChange::loading(table.clone()))).await?;

    let needs_session = spec.decoder(services.engine().state()).is_err();
    let decoder = needs_session.then(|| Arc::new(decoder));
    let is_ordered = scope.notes.lock().uses_sequences;
    let mut run = Run { services, spec, decoder, is_ordered, lost: BTreeSet::new() };
    let tasks = divide(&files, &statement.format, run.runners()?.len());
    let total_bytes = files.iter().map(|file| file.bytes).sum();
    let report = CopyReport { table: Some(table.oid.0), total_bytes, ..CopyReport::default() };
    let (mut loaded, mut rest, mut attempts) = (Loaded::default(), &tasks[..], 0);
    while !rest.is_empty() {
        let runners = run.runners()?;
        let (round, later) = rest.split_at(rest.len().min(runners.len() * TURNS_PER_ROUND));
        let meter = run.services.meters().start(loaded.counts);
        context.client.activity.set_copy(report.clone(), meter.clone());
        let before = context.transaction.savepoint();
        let grant = context.transaction.bulk_grant(&table.shape).await.map_err(failed)?;
        let rejected = loaded.counts.rejected_rows;
        match run.round(round, &runners, &grant, meter.id, rejected).await {
            Ok(more) => {
                loaded.counts += more.counts;
                loaded.rejects.extend(more.rejects.into_iter().filter(|_| reject_table.is_some()));
                (rest, attempts) = (later, 0);
            }
            Err(Failure::Lost(member)) if attempts < MAX_ATTEMPTS => {
                tracing::info!(worker = %member.worker, "a load goes on without a worker");
                run.lost.insert(member);
                attempts += 1;
                context.transaction.rollback_to(&before).await.map_err(failed)?;
            }
            Err(Failure::Lost(member)) => return Err(no_workers(Some(member.worker))),
            Err(Failure::Sql(error)) => return Err(error),
        }
    }
    run.services.engine().forget_size(table.shape.id);

    context.next_statement().await?;
    enforce_constraints(context, [TableChange::loading(table)]).await?;
    if let count @ 1.. = loaded.counts.rejected_rows {
        let rows = if count == 1 { "row was" } else { "rows were" };
        context.client.notice(format!("{count} bad {rows} skipped"));
        if let Some(reject_table) = reject_table {
            rejects::keep(context, reject_table, &loaded.rejects).await?;
        }
    }
    Ok(loaded.counts.rows)
}

enum Failure {
    Lost(Member),
    Sql(SqlError),
}

struct Run {
    services: Services,
    spec: Arc<LoadSpec>,
    /// Present if the tasks must run at the gateway.
    decoder: Option<Arc<Decoder>>,
    /// Whether the rows draw from a sequence, and so must be read one after another.
    is_ordered: bool,
    /// A worker that has restarted is another member, and is used again.
    lost: BTreeSet<Member>,
}

/// Where one task at a time is run. `None` is the gateway.
type Runner = Option<Member>;

impl Run {
    fn runners(&self) -> Result<Vec<Runner>> {
        if self.decoder.is_some() {
            return Ok(vec![None; if self.is_ordered { 1 } else { TASKS_AT_THE_GATEWAY }]);
        }
        let map = self.services.council().map();
        let copies = map.layout.slices().iter().flat_map(|slice| map.roles(slice.id).copies());
        let mut workers = Vec::from_iter(BTreeSet::from_iter(copies));
        workers.retain(|member| !self.lost.contains(member));
        // Small loads have few tasks, which should not all go to the same workers.
        let first = (self.services.host().random() as usize).checked_rem(workers.len());
        workers.rotate_left(first.ok_or_else(|| no_workers(None))?);
        Ok(workers.repeat(TASKS_PER_WORKER).into_iter().map(Some).collect())
    }

    /// Each runner takes the next task as soon as it is free.
    async fn round(
        &self,
        tasks: &[Vec<Piece>],
        runners: &[Runner],
        grant: &BulkGrant,
        meter: MeterId,
        rejected_before: u64,
    ) -> Result<Loaded, Failure> {
        let (next, all) = (AtomicUsize::new(0), Mutex::new(Loaded::default()));
        let (next, sum) = (&next, &all);
        let work = |&runner: &Runner| async move {
            while let Some(pieces) = tasks.get(next.fetch_add(1, Ordering::Relaxed)) {
                let (spec, pieces, grant) = (self.spec.clone(), pieces.clone(), grant.clone());
                let mut more = self.run(LoadTask { spec, pieces, grant, meter }, runner).await?;
                let sum = &mut *sum.lock();
                sum.counts += more.counts;
                if rejected_before + sum.counts.rejected_rows > self.spec.reject_limit
                    && let Some(last) = more.rejects.pop()
                {
                    return Err(Failure::Sql(self.spec.too_many(last)));
                }
                sum.rejects.append(&mut more.rejects);
            }
            Ok(())
        };
        try_join_all(runners.iter().map(work).collect::<Vec<_>>()).await?;
        Ok(all.into_inner())
    }

    async fn run(&self, task: LoadTask, runner: Runner) -> Result<Loaded, Failure> {
        let (services, host) = (&self.services, self.services.host());
        let Some(member) = runner else {
            let decoder = self.decoder.clone().expect("the gateway has a decoder");
            let bytes = MAX_GATEWAY_BUFFER_BYTES.min(services.all_workers_bytes() as usize / 64);
            let (council, grant) = (services.council().clone(), task.grant.clone());
            let writer = BulkWriter::new(host.clone(), council, grant, bytes);
            let state = services.engine().state().clone();
            return task.run(host, decoder, state, writer, bytes).await.map_err(Failure::Sql);
        };
        let worker = member.worker.into();
        let fell_silent = async {
            tokio::time::sleep(DOWN_AFTER / 4).await;
            host.until_silent(worker, DOWN_AFTER / 2).await;
        };
        tokio::select! {
            reply = host.call::<_, Result<Loaded>>(worker, Service::Files, &task) => {
                reply.map_err(|_| Failure::Lost(member))?.map_err(Failure::Sql)
            }
            () = fell_silent => Err(Failure::Lost(member)),
        }
    }
}

fn no_workers(last: Option<WorkerId>) -> SqlError {
    let last = last.map_or(String::new(), |worker| format!(", the last of them {worker}"));
    SqlState::SYSTEM_ERROR.error(format!("the load has lost too many workers{last}"))
}
