//! `COPY .. FROM STDIN`.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use understudy_compiler::keyed::{Insert, KeyedResult, MAX_LOADED_ROWS};
use understudy_files::text::{BlockSplitter, CopyOptions, Origin, TextBlock};
use understudy_rows::value_at;
use understudy_syntax::Name;
use understudy_transaction::{BulkAction, BulkWriter};
use understudy_values::{Result, SqlError};

use super::decoder::{BadRow, Block, Decoder};
use crate::context::StatementContext;
use crate::statements::integrity::{TableChange, enforce_constraints, lock_for_checks};
use crate::statements::response::Response;

/// How many blocks of one stream are decoded at once. When they are all waiting, so does the
/// client.
const BLOCKS_IN_FLIGHT: usize = 8;
const WRITER_BYTES: usize = 128 << 20;

type Task<T> = AbortOnDropHandle<Result<T>>;

/// So little is decoded faster than it could be handed to another thread.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// Dropping it stops the tasks. What they had written goes with the transaction's rollback.
pub struct CopyIn {
    decoder: Arc<Decoder>,
    /// Whether a default calls a sequence, and so may block the thread that decodes.
    may_wait: bool,
    splitter: BlockSplitter,
    /// `None` until the stream has proved too large for the keyed path.
    bulk: Option<BulkLoad>,
}

/// A task that takes blocks, in order, as they are decoded, and writes them in bulk.
struct BulkLoad {
    blocks: mpsc::Sender<Task<Result<Block, BadRow>>>,
    writer: Task<u64>,
}

impl CopyIn {
    pub fn start(
        context: &mut StatementContext<'_>,
        table: &Name,
        columns: &[String],
        options: &CopyOptions,
    ) -> Result<CopyIn> {
        let scope = context.scope();
        let decoder = Arc::new(Decoder::new(&scope, table, columns, options)?);
        let table = &decoder.constraints.table;
        context.may_write("COPY FROM", Some(table))?;
        scope.notes.lock().dependencies.declare_private(context.transaction);
        let may_wait = scope.notes.lock().uses_sequences;
        let splitter = BlockSplitter::new(options.clone(), Origin::Client);
        Ok(CopyIn { decoder, may_wait, splitter, bulk: None })
    }

    pub fn response(&self) -> Response {
        Response::CopyIn {
            format: self.decoder.options.format.of_values(),
            columns: self.decoder.given.len(),
        }
    }

    pub async fn feed(&mut self, context: &mut StatementContext<'_>, chunk: Bytes) -> Result<()> {
        let Some(block) = self.splitter.push(&chunk)? else { return Ok(()) };
        let decoding = self.decode(context, block);
        if self.may_wait {
            // Blocks that were decoded side by side would draw their numbers out of order.
            let decoded = decoding.await;
            return self.load_in_bulk(context, std::future::ready(decoded)).await;
        }
        self.load_in_bulk(context, decoding).await
    }

    /// Writes the last rows, checks the constraints that span rows, and returns the number of rows.
    pub async fn finish(mut self, context: &mut StatementContext<'_>) -> Result<u64> {
        let (table, last) = (self.decoder.constraints.table.clone(), self.splitter.finish()?);
        let decoded = match last.rows.len() <= MAX_INLINE_BYTES && !self.may_wait {
            true => self.decoder.decode(&last),
            false => self.decode(context, last).await?,
        };
        let (count, changed_rows) = match self.load_by_key(context, &decoded).await? {
            Some(KeyedResult { count, changed_rows, .. }) => (count, changed_rows),
            None => {
                self.load_in_bulk(context, std::future::ready(Ok(decoded))).await?;
                let BulkLoad { blocks, writer } = self.bulk.expect("it has just been used");
                drop(blocks);
                let count = writer.await.map_err(SqlError::internal)??;
                context.services.engine().forget_size(table.shape.id);
                (count, None)
            }
        };
        self.decoder.warning.get().into_iter().for_each(|it| context.client.warn(it.clone()));
        if table.has_cross_row_constraints() || !context.client.open_rows.is_empty() {
            context.next_statement().await?;
            enforce_constraints(context, [TableChange::inserting(table, changed_rows)]).await?;
        }
        Ok(count)
    }

    fn decode(
        &self,
        context: &StatementContext<'_>,
        block: TextBlock,
    ) -> impl Future<Output = Result<Result<Block, BadRow>>> + use<> {
        let (services, decoder) = (context.services.clone(), self.decoder.clone());
        async move { services.compute(move || decoder.decode(&block)).await }
    }

    /// `None`, having changed nothing, unless `last` is the whole stream and is small.
    async fn load_by_key(
        &self,
        context: &mut StatementContext<'_>,
        last: &Result<Block, BadRow>,
    ) -> Result<Option<KeyedResult>> {
        let table = &self.decoder.constraints.table;
        let batch = match last {
            _ if self.bulk.is_some() => return Ok(None),
            Err(bad) => return Err(self.decoder.locate(bad.clone(), 0)),
            Ok(block) if block.rows.num_rows() > MAX_LOADED_ROWS => return Ok(None),
            // The checks could not search for arrays by their stored form.
            Ok(_) if table.has_arrays() && table.has_cross_row_constraints() => return Ok(None),
            Ok(block) => &block.rows,
        };
        let row = |index| batch.columns().iter().map(|column| value_at(column, index)).collect();
        let rows = (0..batch.num_rows()).map(row).collect::<Result<_, _>>()?;
        Insert::load(context.transaction, table.clone(), rows, self.decoder.context).await
    }

    async fn load_in_bulk(
        &mut self,
        context: &mut StatementContext<'_>,
        decoding: impl Future<Output = Result<Result<Block, BadRow>>> + Send + 'static,
    ) -> Result<()> {
        let bulk = match &mut self.bulk {
            Some(bulk) => bulk,
            none => none.insert(BulkLoad::start(context, self.decoder.clone()).await?),
        };
        // The writer stops listening only when it has failed.
        let Ok(slot) = bulk.blocks.reserve().await else {
            return (&mut bulk.writer).await.map_err(SqlError::internal)?.map(drop);
        };
        slot.send(AbortOnDropHandle::new(tokio::spawn(decoding)));
        Ok(())
    }
}

impl BulkLoad {
    async fn start(context: &mut StatementContext<'_>, decoder: Arc<Decoder>) -> Result<BulkLoad> {
        let (table, services) = (&decoder.constraints.table, context.services);
        lock_for_checks(context, Some(TableChange::loading(table.clone()))).await?;
        let grant = context.bulk_grant(table).await?;
        // A worker holds each batch several times over while it decodes, sorts and encodes it.
        let held_back = WRITER_BYTES.min((services.all_workers_bytes() / 16) as usize);
        let writer =
            BulkWriter::new(services.host().clone(), services.council().clone(), grant, held_back);
        let (blocks, decoded) = mpsc::channel(BLOCKS_IN_FLIGHT);
        let writer = AbortOnDropHandle::new(tokio::spawn(write(decoder, decoded, writer)));
        Ok(BulkLoad { blocks, writer })
    }
}

/// Takes the blocks in order, so the first bad line is the one that is named.
async fn write(
    decoder: Arc<Decoder>,
    mut blocks: mpsc::Receiver<Task<Result<Block, BadRow>>>,
    mut writer: BulkWriter,
) -> Result<u64> {
    let failure = |error| decoder.constraints.table.failure(error, decoder.context.time_zone);
    let (mut lines, mut has_ended) = (0, false);
    while let Some(block) = blocks.recv().await {
        if !has_ended {
            let block = block
                .await
                .map_err(SqlError::internal)??
                .map_err(|bad| decoder.locate(bad, lines))?;
            (lines, has_ended) = (lines + block.lines, block.ends_data);
            if block.rows.num_rows() > 0 {
                writer.write(BulkAction::Insert, block.rows).await.map_err(failure)?;
            }
        }
    }
    writer.finish().await.map_err(failure)
}
