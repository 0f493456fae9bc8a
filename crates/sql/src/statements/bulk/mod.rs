//! Running a bulk change: take predicate locks, then have the workers compute and write the rows.
//!
//! A change that reads its target first takes exclusive range locks on all that its query can read
//! of that table. The query never reads more of the target than has been locked.
//!
//! Most changes then take one step. Some need their rows more than once: when keys change, all
//! deletes must precede all inserts, and `RETURNING` and foreign key actions need what was really
//! written. A query need not give the same rows twice, so in those cases it is materialized in a
//! private *staging table*, which the later steps read. No step holds all its rows in memory or
//! sends them through the gateway.

mod key_swaps;
mod matching;
mod modifying_with;
mod scan_conditions;
mod whole_segments;

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::FutureExt;
use understudy_catalog::error::{UPSERT, affected_twice, failed};
use understudy_compiler::bulk::{BulkWrite, Lowered, RepeatedKey, name_at};
use understudy_compiler::query::Query;
use understudy_compiler::targets::Arbiter;
use understudy_compiler::transition::{NewReferences, Transition};
use understudy_query::{Output, StoredTable, WriteError, new_row_id};
use understudy_rows::{Column, ColumnId, ColumnType, Filter, Spread, TableShape, Value};
use understudy_transaction::{BulkAction, BulkGrant, LockMode, TransactionError};
use understudy_values::{Result, SqlError, SqlType};

use key_swaps::refuse_swaps;
pub use modifying_with::run_modifying_with;
use scan_conditions::add_scan_conditions;
use whole_segments::delete_whole_segments;

use crate::context::StatementContext;
use crate::results::Batches;

/// Up to this many rows of `RETURNING` that have no order of their own are sorted into the one in
/// which they were staged.
const MAX_ROWS_IN_ORDER: u64 = 8192;
/// How often a staging table is placed anew to avoid the slices that are down.
const MAX_PLACEMENTS: usize = 64;
/// A staged row may hold a new row, the old one and one of the source, each of the largest size.
const ROWS_IN_A_STAGED_ROW: usize = 3;
/// And this much beside them, for its id and the like.
const STAGED_EXTRA_BYTES: usize = 1 << 10;

/// A change's rows, in a staging table.
pub struct Staged {
    pub count: u64,
    pub scan: LogicalPlan,
}

/// What a change did.
pub struct Written {
    pub count: u64,
    /// The rows of `RETURNING`.
    pub returned: Option<Batches>,
    pub transition: Option<Transition>,
    /// Kept if the rows were staged, as they are wherever the change may call for an action.
    pub references: Option<NewReferences>,
    /// Its rows, if they were staged.
    pub staged: Option<Staged>,
}

/// Runs a change from start to finish, through a staging table if it needs one or `must_stage`.
pub async fn run_bulk_write(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    must_stage: bool,
) -> Result<Written> {
    let Lowered { moves_keys, returning, transition, updated_keys, .. } = &write.lowered;
    if must_stage
        || *moves_keys
        || returning.is_some()
        || transition.is_some()
        || !updated_keys.is_empty()
    {
        let staged = stage_rows(context, write).await?;
        let count = apply_staged(context, write, &staged).await?;
        let returned = returned_rows(context, write, &staged).await?;
        return Ok(Written {
            count,
            returned,
            transition: write.transition(&staged.scan)?,
            references: write.references(&staged.scan)?,
            staged: Some(staged),
        });
    }
    let query = lock_target(context, write).await?;
    let count = delete_whole_segments(context, write, &query).boxed().await?
        + write_step(context, write, &write.table().shape, &query, write.lowered.outputs.clone())
            .await?;
    Ok(Written { count, returned: None, transition: None, references: None, staged: None })
}

/// Runs the query into a staging table, and does not change the target yet.
pub async fn stage_rows(context: &mut StatementContext<'_>, write: &BulkWrite) -> Result<Staged> {
    let query = lock_target(context, write).await?;
    let Staging { shape, scan, rows, output } = Staging::new(context, query).await?;
    Ok(Staged { count: write_step(context, write, &shape, &rows, vec![output]).await?, scan })
}

/// Writes staged rows to the target, with the inserts after all the deletes. Gives the count of
/// changed rows.
pub async fn apply_staged(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    staged: &Staged,
) -> Result<u64> {
    for key in write.lowered.updated_keys.iter().filter(|_| staged.count > 1) {
        refuse_swaps(context, key, staged).await?;
    }
    let (query, mut count) = (context.optimize(staged.scan.clone()).await?, staged.count);
    for outputs in write.lowered.outputs.chunk_by(|_, later| later.action != BulkAction::Insert) {
        let written =
            write_step(context, write, &write.table().shape, &query, outputs.to_vec()).await?;
        // A row that a join has matched twice may be staged twice, and its slice changes it once.
        if write.lowered.repeated_key == RepeatedKey::ChangeOnce && !write.lowered.moves_keys {
            count = written;
        }
    }
    Ok(count)
}

/// The staged rows, in the order in which they were proposed if they had one, and the column that
/// they are sorted by.
fn rows_in_order(write: &BulkWrite, staged: &Staged) -> Result<(LogicalPlan, Option<Expr>)> {
    let mut columns = staged.scan.schema().columns();
    let order = match write.lowered.ordinal {
        Some(ordinal) => Some(columns.swap_remove(ordinal)),
        // The ids of one batch are consecutive, so a few rows keep the order of their query.
        None => columns.pop().filter(|_| staged.count <= MAX_ROWS_IN_ORDER),
    };
    let (mut rows, order) = (LogicalPlanBuilder::new(staged.scan.clone()), order.map(Expr::Column));
    if let Some(order) = &order {
        rows = rows.sort_by([order.clone()])?;
    }
    Ok((write.table().unpack(rows.build()?)?, order))
}

pub async fn returned_rows(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    staged: &Staged,
) -> Result<Option<Batches>> {
    let Some(returning) = write.returning() else { return Ok(None) };
    let query = context.optimize(returning.of(rows_in_order(write, staged)?.0)?).await?;
    context.next_statement().await?;
    context.stream(&query).await.map(Some)
}

/// Locks the rows that the change may read of its target, and returns the query to run.
async fn lock_target(context: &mut StatementContext<'_>, write: &BulkWrite) -> Result<Query> {
    if write.lowered.repeated_key == RepeatedKey::Duplicate {
        return Ok(write.query.clone());
    }
    let shape = &write.table().shape;
    let query = add_scan_conditions(context, &write.query, shape.id).await?;
    for (_, filter) in query.reads.iter().filter(|(read, _)| read.id == shape.id) {
        context.transaction.lock_where(shape, filter, LockMode::Exclusive).await.map_err(failed)?;
    }
    Ok(query)
}

/// Runs a query whose rows the workers write to `into`. It sees the writes of earlier steps.
async fn write_step(
    context: &mut StatementContext<'_>,
    write: &BulkWrite,
    into: &Arc<TableShape>,
    query: &Query,
    outputs: Vec<Output>,
) -> Result<u64> {
    context.next_statement().await?;
    // The target's grant is requested even when staging, so that the reads are locked as for
    // writing the table itself.
    let mut grant = context.bulk_grant(write.table()).await?;
    if into.id != grant.table.id {
        grant = staging_grant(context, into).await?;
    } else if outputs.iter().any(|output| output.action == BulkAction::Delete) {
        context.transaction.note_removal(into.id);
    }
    grant.once_only = matches!(write.lowered.repeated_key, RepeatedKey::Fail(_));
    let view = context.transaction.view(&query.reads).await.map_err(failed)?;
    let engine = context.engine();
    let written = engine.write(query.plan.clone(), outputs, context.transaction, grant, view).await;
    engine.forget_size(into.id);
    written.map_err(|error| explain_failure(context, write, error))
}

async fn staging_grant(
    context: &mut StatementContext<'_>,
    staging: &Arc<TableShape>,
) -> Result<BulkGrant> {
    let mut grant = context.transaction.bulk_grant(staging).await.map_err(failed)?;
    grant.max_row_bytes =
        grant.max_row_bytes.saturating_mul(ROWS_IN_A_STAGED_ROW).saturating_add(STAGED_EXTRA_BYTES);
    Ok(grant)
}

fn explain_failure(
    context: &StatementContext<'_>,
    write: &BulkWrite,
    error: WriteError,
) -> SqlError {
    use TransactionError::{ChangedTwice, DuplicateKey};
    match (error, write.lowered.repeated_key) {
        (WriteError::Query(error), _) => error,
        (WriteError::Transaction(ChangedTwice { .. }), RepeatedKey::Fail(command)) => {
            affected_twice(command)
        }
        (WriteError::Transaction(DuplicateKey { .. }), _)
            if write.lowered.kept_arbiters.iter().any(|it| matches!(it, Arbiter::PrimaryKey)) =>
        {
            affected_twice(UPSERT)
        }
        (WriteError::Transaction(error), _) => {
            write.table().failure(error, context.evaluation.time_zone)
        }
    }
}

/// An empty staging table, and how to fill it with a query's rows.
pub(super) struct Staging {
    pub shape: Arc<TableShape>,
    pub scan: LogicalPlan,
    /// The query, with an id after each row.
    pub rows: Query,
    pub output: Output,
}

impl Staging {
    pub async fn new(
        context: &mut StatementContext<'_>,
        Query { plan, reads }: Query,
    ) -> Result<Staging> {
        let (shape, scan) = staging_table(context, &plan).await?;
        let output = Output {
            action: BulkAction::Insert,
            columns: (0..shape.columns.len()).collect(),
            when: None,
        };
        let columns = plan.schema().columns().into_iter().map(Expr::Column).chain([new_row_id()]);
        let rows = Query { plan: LogicalPlanBuilder::new(plan).project(columns)?.build()?, reads };
        Ok(Staging { shape, scan, rows, output })
    }

    /// Runs the query, for rows that are no change to any table.
    pub async fn fill(self, context: &mut StatementContext<'_>) -> Result<Staged> {
        let Staging { shape, scan, rows, output } = self;
        context.next_statement().await?;
        let grant = staging_grant(context, &shape).await?;
        let view = context.transaction.view(&rows.reads).await.map_err(failed)?;
        let engine = context.engine();
        match engine.write(rows.plan, vec![output], context.transaction, grant, view).await {
            Ok(count) => Ok(Staged { count, scan }),
            Err(WriteError::Query(error)) => Err(error),
            Err(WriteError::Transaction(error)) => Err(failed(error)),
        }
    }
}

/// A table for the plan's columns and a row id, and a scan of it. No catalog entry owns it, so it
/// ends with the transaction.
async fn staging_table(
    context: &mut StatementContext<'_>,
    plan: &LogicalPlan,
) -> Result<(Arc<TableShape>, LogicalPlan)> {
    let types =
        plan.schema().fields().iter().map(|field| SqlType::from_field(field)?.column_type());
    let column = |(id, column_type): (u32, Result<_>)| {
        Ok(Column { id: ColumnId(id), column_type: column_type?, missing: Value::Null })
    };
    let columns: Vec<_> =
        (0..).zip(types.chain([Ok(ColumnType::Bytes)])).map(column).collect::<Result<_>>()?;
    let fields: Vec<_> = columns
        .iter()
        .map(|column| Field::new(name_at(column.id.0 as usize), column.column_type.arrow(), true))
        .collect();
    let (id, key) =
        (context.transaction.create_table().await.map_err(failed)?, vec![columns.len() - 1]);
    let shape = TableShape {
        id,
        columns,
        distribution: key.clone(),
        spread: None,
        as_of: None,
        order: key.clone(),
        key,
    };
    let shape = Arc::new(on_slices_that_are_up(context, shape).await?);
    let source = provider_as_source(Arc::new(StoredTable::new(
        "staging",
        shape.clone(),
        Arc::new(Schema::new(fields)),
    )));
    Ok((shape, LogicalPlanBuilder::scan("staging", source, None)?.build()?))
}

/// Narrows a staging table until it lies on no slice that seems to be down. A narrow table's id
/// picks its slices, so each try takes a new one.
async fn on_slices_that_are_up(
    context: &mut StatementContext<'_>,
    mut shape: TableShape,
) -> Result<TableShape> {
    let map = context.services.council().map();
    let down = context.services.host().slices_that_seem_down(&map);
    let is_up = |shape: &TableShape| {
        let slices = || map.layout.slices_for_filter(shape, &Filter::default());
        down.is_empty() || !slices().iter().any(|slice| down.contains(slice))
    };
    let mut workers = map.layout.worker_count() as u32;
    for _ in 0..MAX_PLACEMENTS {
        if is_up(&shape) {
            break;
        }
        shape.id = context.transaction.create_table().await.map_err(failed)?;
        shape.spread = Some(Spread { leading: 0, workers });
        workers = workers.div_ceil(2);
    }
    Ok(shape)
}
