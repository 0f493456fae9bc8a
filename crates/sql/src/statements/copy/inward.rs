//! `COPY .. FROM STDIN`.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use understudy_dialect::{ColumnDecoder, Context, Result, SqlError, pack_column, round_column};
use understudy_query::row_ids;
use understudy_transaction::{BulkAction, BulkWriter};

use super::blocks::BlockSplitter;
use super::fields::Fields;
use super::{malformed, named_by};
use crate::catalog::{ColumnDefinition, Table};
use crate::context::StatementContext;
use crate::error::failed;
use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs};
use crate::keyed::RowConstraints;
use crate::scope::Scope;
use crate::services::Services;
use crate::statements::integrity::{TableChange, lock_for_checks};
use crate::statements::response::Response;
use crate::syntax::{CopyOptions, Name, Privileges};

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

/// Turns the rows of a block into whole, checked rows of the table.
struct Decoder {
    constraints: RowConstraints,
    options: CopyOptions,
    context: Context,
    given: Vec<Given>,
    /// The positions of the columns that the data does not give, and their defaults.
    defaults: Vec<(usize, CompiledExpression)>,
}

struct Given {
    position: usize,
    force_null: bool,
    force_not_null: bool,
}

struct Block {
    rows: RecordBatch,
    /// Its rows, and a header if it had one.
    lines: u64,
    ends_data: bool,
}

/// Lines are counted from zero within the block, since blocks do not know how many went before.
struct BadRow {
    line: u64,
    column: Option<usize>,
    error: SqlError,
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

impl Decoder {
    fn new(
        scope: &Scope,
        table: &Name,
        columns: &[String],
        options: &CopyOptions,
    ) -> Result<Decoder> {
        let (table, compiler) =
            (scope.writable_table(table, Privileges::INSERT)?, &mut Compiler::new(scope, &[]));
        let positions = table.positions(columns)?;
        let names: Vec<_> =
            positions.iter().map(|&position| &*table.columns[position].name).collect();
        let forced = named_by(&options.force_null, &names)?
            .into_iter()
            .zip(named_by(&options.force_not_null, &names)?);
        let given =
            positions.iter().zip(forced).map(|(&position, (force_null, force_not_null))| Given {
                position,
                force_null,
                force_not_null,
            });
        let absent = (0..table.columns.len()).filter(|position| !positions.contains(position));
        let default = |position| {
            Ok((
                position,
                compiler.compile(
                    &table.default_of(position)?,
                    &[],
                    Some(&table.target(position)),
                )?,
            ))
        };
        Ok(Decoder {
            given: given.collect(),
            defaults: absent.map(default).collect::<Result<_>>()?,
            constraints: RowConstraints::compile(compiler, table)?,
            options: options.clone(),
            context: scope.context,
        })
    }

    fn decode(&self, block: &[u8], has_header: bool) -> Result<Block, BadRow> {
        let column = |given: &Given| {
            ColumnDecoder::new(
                self.constraints.table.columns[given.position].sql_type,
                self.options.format.of_values(),
                self.context,
            )
        };
        let mut columns: Vec<_> = self.given.iter().map(column).collect();
        let (mut fields, mut line) = (Fields::new(block, &self.options), 0);
        let bad = |line, column| move |error| BadRow { line, column, error };
        if has_header && fields.start_row().map_err(bad(0, None))? {
            while !fields.next().map_err(bad(0, None))?.is_last {}
            line += 1;
        }
        let first_row = line;
        while fields.start_row().map_err(bad(line, None))? {
            self.decode_row(&mut fields, &mut columns).map_err(|(column, error)| BadRow {
                line,
                column,
                error,
            })?;
            line += 1;
        }
        let count = (line - first_row) as usize;
        let arrays = self
            .complete(columns.iter_mut().map(ColumnDecoder::finish), count)
            .map_err(bad(first_row, None))?;
        let violation = self
            .constraints
            .violation(Inputs::Arrays(&arrays, count), Arguments::none(self.context));
        if let Some((index, error)) = violation.map_err(bad(first_row, None))? {
            return Err(BadRow { line: first_row + index as u64, column: None, error });
        }
        let table = &self.constraints.table;
        let packed = arrays
            .iter()
            .zip(&table.columns)
            .map(|(array, column)| pack_column(array, column.sql_type));
        let rows = packed
            .collect::<Result<_>>()
            .and_then(|arrays| Ok(RecordBatch::try_new(table.shape.schema(), arrays)?));
        Ok(Block {
            rows: rows.map_err(bad(first_row, None))?,
            lines: line,
            ends_data: fields.has_ended,
        })
    }

    /// An error comes with the position of its column, if it is about one value.
    fn decode_row(
        &self,
        fields: &mut Fields,
        columns: &mut [ColumnDecoder],
    ) -> Result<(), (Option<usize>, SqlError)> {
        let mut is_over = false;
        for (given, column) in self.given.iter().zip(columns) {
            if is_over {
                let name = &self.constraints.table.columns[given.position].name;
                return Err((None, malformed(format!("missing data for column \"{name}\""))));
            }
            let field = fields.next().map_err(|error| (None, error))?;
            let is_null = match field.is_null {
                true => !given.force_not_null,
                false => given.force_null && field.bytes == self.options.null.as_bytes(),
            };
            column
                .push((!is_null).then_some(field.bytes))
                .map_err(|error| (Some(given.position), error))?;
            is_over = field.is_last;
        }
        if is_over {
            Ok(())
        } else {
            Err((None, malformed("extra data after last expected column")))
        }
    }

    /// All the table's columns, in its order.
    fn complete(
        &self,
        given: impl Iterator<Item = ArrayRef>,
        count: usize,
    ) -> Result<Vec<ArrayRef>> {
        let mut arrays: Vec<_> = self.given.iter().map(|given| given.position).zip(given).collect();
        for (position, default) in &self.defaults {
            let array = match self.constraints.table.row_id() == Some(*position) {
                true => row_ids(count),
                false => {
                    default.array(Inputs::Arrays(&[], count), Arguments::none(self.context))?
                }
            };
            arrays.push((*position, array));
        }
        arrays.sort_by_key(|(position, _)| *position);
        let rounded =
            |((_, array), column): ((_, ArrayRef), &ColumnDefinition)| match column.precision {
                Some(precision) => round_column(&array, precision),
                None => Ok(array),
            };
        arrays.into_iter().zip(&self.constraints.table.definition.columns).map(rounded).collect()
    }

    fn locate(&self, BadRow { line, column, error }: BadRow, lines_before: u64) -> SqlError {
        let table = &self.constraints.table;
        let column = column
            .map_or(String::new(), |position| format!(", column {}", table.columns[position].name));
        let place = format!("COPY {}, line {}{column}", table.name, lines_before + line + 1);
        let detail =
            error.detail.as_ref().map_or(place.clone(), |detail| format!("{place}: {detail}"));
        error.with_detail(detail)
    }
}
