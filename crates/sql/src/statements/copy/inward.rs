//! `COPY .. FROM STDIN`.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use understudy_dialect::{Result, SqlError};
use understudy_files::text::{BlockSplitter, CopyOptions};
use understudy_transaction::{BulkAction, BulkWriter};

use super::decoder::{BadRow, Block, Decoder};
use crate::catalog::Table;
use crate::context::StatementContext;
use crate::error::failed;
use crate::services::Services;
use crate::statements::integrity::{TableChange, lock_for_checks};
use crate::statements::response::Response;
use crate::syntax::Name;

/// How many blocks of one stream are decoded at once. When they are all waiting, so does the
/// client.
const BLOCKS_IN_FLIGHT: usize = 8;
const WRITER_BYTES: usize = 128 << 20;

type Task<T> = AbortOnDropHandle<Result<T>>;

/// Dropping it stops the tasks. What they had written goes with the transaction's rollback.
pub struct CopyIn {
    services: Services,
    decoder: Arc<Decoder>,
    splitter: BlockSplitter,
    awaits_header: bool,
    blocks: mpsc::Sender<Task<Result<Block, BadRow>>>,
    writer: Task<u64>,
}

impl CopyIn {
    pub async fn start(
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
        lock_for_checks(context, Some(TableChange::loading(table.clone()))).await?;
        let grant = context.transaction.bulk_grant(&table.shape).await.map_err(failed)?;
        let services = context.services.clone();
        // A worker holds each batch several times over while it decodes, sorts and encodes it.
        let held_back = WRITER_BYTES.min((services.all_workers_bytes() / 16) as usize);
        let writer =
            BulkWriter::new(services.host().clone(), services.council().clone(), grant, held_back);
        let (blocks, decoded) = mpsc::channel(BLOCKS_IN_FLIGHT);
        let writer = AbortOnDropHandle::new(tokio::spawn(write(decoder.clone(), decoded, writer)));
        Ok(CopyIn {
            services,
            decoder,
            splitter: BlockSplitter::new(options.clone()),
            awaits_header: options.header,
            blocks,
            writer,
        })
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.decoder.constraints.table
    }

    pub fn response(&self) -> Response {
        Response::CopyIn {
            format: self.decoder.options.format.of_values(),
            columns: self.decoder.given.len(),
        }
    }

    pub async fn feed(&mut self, chunk: Bytes) -> Result<()> {
        match self.splitter.push(&chunk)? {
            Some(block) => self.decode(block).await,
            None => Ok(()),
        }
    }

    /// Returns the number of rows, once they are all durable.
    pub async fn finish(mut self) -> Result<u64> {
        let last = self.splitter.finish()?;
        self.decode(last).await?;
        drop(self.blocks);
        let count = self.writer.await.map_err(SqlError::internal)??;
        self.services.engine().forget_size(self.decoder.constraints.table.shape.id);
        Ok(count)
    }

    async fn decode(&mut self, block: Bytes) -> Result<()> {
        // The writer stops listening only when it has failed.
        let Ok(slot) = self.blocks.reserve().await else {
            return (&mut self.writer).await.map_err(SqlError::internal)?.map(drop);
        };
        let (services, decoder, has_header) =
            (self.services.clone(), self.decoder.clone(), std::mem::take(&mut self.awaits_header));
        let decoding =
            async move { services.compute(move || decoder.decode(&block, has_header)).await };
        slot.send(AbortOnDropHandle::new(tokio::spawn(decoding)));
        Ok(())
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
