//! One task of a load: some pieces of files, into the table.
//!
//! It runs on a worker, unless the table's defaults or checks call something that only a session
//! has, such as a sequence. A task needs no message to stop it, since it keeps asking the gateway
//! whether its statement has ended.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::execution::SessionState;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use understudy_binder::{Binder, NoTables};
use understudy_catalog::{Relation, Table};
use understudy_files::progress::{Counts, MeterId, Reporter};
use understudy_files::text::CopyOptions;
use understudy_files::{FileFormat, aside_with_budget};
use understudy_host::{Host, Service};
use understudy_jobs::pieces::Piece;
use understudy_jobs::{TASKS_PER_WORKER, task_failure};
use understudy_query::Serving;
use understudy_rows::{Value, value_at};
use understudy_transaction::{BulkAction, BulkGrant, BulkWriter, TransactionError};
use understudy_values::{Context, Result, SqlError, SqlState};
use understudy_worker::Worker;

use super::reading::{PieceReader, RowConsumer};
use super::rejects::Reject;
use crate::statements::copy::decoder::Decoder;

/// The part of a worker's memory that the writers of its tasks share. It is small, because a slice
/// holds each row several times over while it sorts and encodes it.
const BUFFER_SHARE: usize = 32;
const MAX_BUFFER_BYTES: usize = 128 << 20;

/// What all the tasks of a load have in common.
#[derive(Serialize, Deserialize)]
pub struct LoadSpec {
    pub relation: Relation,
    pub columns: Vec<String>,
    pub format: FileFormat,
    pub context: Context,
    /// How many bad rows the whole load may have.
    pub reject_limit: u64,
    pub keeps_rejects: bool,
}

#[derive(Serialize, Deserialize)]
pub struct LoadTask {
    pub spec: Arc<LoadSpec>,
    pub pieces: Vec<Piece>,
    pub grant: BulkGrant,
    pub meter: MeterId,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Loaded {
    pub counts: Counts,
    /// Unless they are to be kept, only the last.
    pub rejects: Vec<Reject>,
    pub warning: Option<SqlError>,
}

impl LoadSpec {
    /// The options with which values are decoded, none of which a Parquet file uses.
    pub fn options(&self) -> CopyOptions {
        match &self.format {
            FileFormat::Text(options) => options.clone(),
            FileFormat::Parquet => CopyOptions::of(understudy_files::text::CopyFormat::Binary),
        }
    }

    /// The decoder that a worker can make. It fails if the table needs a session's functions.
    pub fn decoder(&self, state: &SessionState) -> Result<Decoder> {
        let binder = Binder::new(&NoTables, self.context, &[]);
        let table = Table::new(self.relation.clone())?;
        Decoder::compile(binder, state, self.context, table, &self.columns, &self.options())
    }

    /// The error for the bad row that is one too many.
    pub fn too_many(&self, last: Reject) -> SqlError {
        let (error, limit) = (last.into_error(&self.relation.name), self.reject_limit);
        match limit {
            0 => error,
            _ => error.with_hint(format!("More rows are bad than REJECT_LIMIT ({limit}) allows.")),
        }
    }
}

/// Runs the tasks of loads on `worker`, for as long as its host lives. `threads` is its share of
/// the machine's cores.
pub fn serve_loads(worker: Worker, queries: Serving, memory_bytes: usize, threads: usize) {
    // The tasks of all loads take turns, so together they keep within the same memory.
    let at_once = threads.clamp(1, TASKS_PER_WORKER);
    let (turns, host) = (Arc::new(Semaphore::new(at_once)), worker.host().clone());
    let buffer_bytes = MAX_BUFFER_BYTES.min(memory_bytes / BUFFER_SHARE / at_once);
    host.serve(Service::Files, move |_, task: LoadTask| {
        let (worker, queries, turns) = (worker.clone(), queries.clone(), turns.clone());
        let writer = worker.bulk_writer(task.grant.clone(), buffer_bytes);
        let revoked = writer.until_revoked();
        let running = async move {
            let _turn = turns.acquire().await;
            let spec = task.spec.clone();
            let compiling = aside_with_budget(move || {
                let state = queries.state().clone();
                Ok::<_, SqlError>((spec.decoder(&state)?, state))
            });
            let (decoder, state) = compiling.await?;
            task.run(worker.host(), Arc::new(decoder), state, writer, buffer_bytes).await
        };
        async move {
            tokio::select! {
                biased;
                loaded = running => loaded,
                reason = revoked => Err(task_failure(reason)),
            }
        }
    });
}

impl LoadTask {
    /// Returns once all its rows are durable.
    pub async fn run(
        self,
        host: &Host,
        decoder: Arc<Decoder>,
        state: SessionState,
        mut writer: BulkWriter,
        memory_bytes: usize,
    ) -> Result<Loaded> {
        let job = Arc::new(Job { task: self, decoder, state, memory_bytes });
        let (sender, mut batches) = mpsc::channel(2);
        let (host, reading) = (host.clone(), job.clone());
        let reading = aside_with_budget(move || reading.load(host, sender));
        let writing = async move {
            while let Some(batch) = batches.recv().await {
                let Some(batch) = batch else { return writer.finish().await.map(drop) };
                writer.write(BulkAction::Insert, batch).await?;
            }
            Ok(())
        };
        let (loaded, written) = tokio::join!(reading, writing);
        let Err(error) = written else { return loaded };
        let key = match &error {
            TransactionError::GatewayUnreachable(_) => return Err(task_failure(error)),
            TransactionError::DuplicateKey { key, .. } => Some(key.clone()),
            _ => None,
        };
        let error = job.decoder.constraints.table.failure(error, job.decoder.context.time_zone);
        match key {
            Some(key) => aside_with_budget(move || Err(job.locate(&key, error))).await,
            None => Err(error),
        }
    }
}

struct Job {
    task: LoadTask,
    decoder: Arc<Decoder>,
    state: SessionState,
    memory_bytes: usize,
}

impl Job {
    fn reader(&self) -> PieceReader<'_> {
        let spec = &self.task.spec;
        PieceReader {
            decoder: &self.decoder,
            state: &self.state,
            format: &spec.format,
            memory_bytes: self.memory_bytes,
            rows_at_once: 1.into(),
        }
    }

    /// Sends the good rows, and then `None` if there was no error.
    fn load(&self, host: Host, batches: mpsc::Sender<Option<RecordBatch>>) -> Result<Loaded> {
        let LoadTask { spec, pieces, meter, .. } = &self.task;
        let reporter = Reporter::new(host.clone(), *meter);
        let mut loader = Loader { spec, host, reporter, batches, loaded: Loaded::default() };
        pieces.iter().try_for_each(|piece| self.reader().read(piece, &mut loader))?;
        loader.send(None)?;
        loader.loaded.counts.bytes = pieces.iter().map(Piece::bytes).sum();
        loader.loaded.warning = self.decoder.warning.get().cloned();
        Ok(loader.loaded)
    }

    /// Adds a file and a line to the error for a duplicate key. A slice found the duplicate among
    /// many rows, so the pieces are read again. Of two lines with the key, the later is named.
    fn locate(&self, key: &[Value], error: SqlError) -> SqlError {
        let table = &self.decoder.constraints.table;
        let mut place = None;
        for piece in &self.task.pieces {
            let mut finder = KeyFinder { positions: &table.shape.key, key, line: None };
            _ = self.reader().read(piece, &mut finder);
            place = finder.line.map(|line| (piece.file.location.to_string(), line)).or(place);
        }
        let Some((file, line)) = place else { return error };
        Reject { file, line, column: None, error, data: String::new() }.into_error(&table.name)
    }
}

struct Loader<'l> {
    spec: &'l LoadSpec,
    host: Host,
    reporter: Reporter,
    batches: mpsc::Sender<Option<RecordBatch>>,
    loaded: Loaded,
}

impl Loader<'_> {
    /// The writer stops listening only when it has failed, and its own error is then reported.
    fn send(&self, batch: Option<RecordBatch>) -> Result<()> {
        let stopped = |_| SqlState::QUERY_CANCELED.error("the load has stopped");
        self.batches.blocking_send(batch).map_err(stopped)
    }
}

impl RowConsumer for Loader<'_> {
    fn accept(&mut self, rows: RecordBatch, _: &dyn Fn(usize) -> u64) -> Result<()> {
        self.advance(Counts { rows: rows.num_rows() as u64, ..Counts::default() });
        self.host.make_way();
        self.send(Some(rows))
    }

    fn reject(&mut self, reject: Reject) -> Result<()> {
        if self.loaded.counts.rejected_rows == self.spec.reject_limit {
            return Err(self.spec.too_many(reject));
        }
        self.advance(Counts { rejected_rows: 1, ..Counts::default() });
        if !self.spec.keeps_rejects {
            self.loaded.rejects.clear();
        }
        self.loaded.rejects.push(reject.clipped());
        Ok(())
    }

    fn advance(&mut self, counts: Counts) {
        self.loaded.counts += counts;
        self.reporter.add(counts);
    }
}

struct KeyFinder<'k> {
    positions: &'k [usize],
    key: &'k [Value],
    line: Option<u64>,
}

impl RowConsumer for KeyFinder<'_> {
    fn accept(&mut self, rows: RecordBatch, line_of: &dyn Fn(usize) -> u64) -> Result<()> {
        let has_key = |&row: &usize| {
            (self.positions.iter().zip(self.key))
                .all(|(&at, part)| value_at(rows.column(at), row).is_ok_and(|it| it == *part))
        };
        self.line = (0..rows.num_rows()).rfind(has_key).map(line_of).or(self.line);
        Ok(())
    }

    fn reject(&mut self, _: Reject) -> Result<()> {
        Ok(())
    }

    fn advance(&mut self, _: Counts) {}
}
