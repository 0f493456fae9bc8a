//! Running a lowered change: lock what it may touch, then have the workers compute and write its rows.
//!
//! When keys move, all deletes must precede all inserts, and `RETURNING` and foreign keys need what was really written. A
//! query need not give the same rows twice, so for these it is run once into a private *staging* table, which
//! the further steps read. No step holds its rows in memory or sends them through the gateway.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use understudy_dialect::{Result, SqlError, SqlType};
use understudy_query::{Output, StoredTable, WriteError, new_row_id};
use understudy_rows::{Column, ColumnId, ColumnType, TableShape, Value};
use understudy_transaction::{BulkAction, LockMode, TransactionError};

use super::layout::{Lowered, Twice, name_at};
use super::narrow::narrow;
use super::returning::Returning;
use crate::catalog::Table;
use crate::error::{UPSERT, affected_twice, failed};
use crate::integrity::Transition;
use crate::plan::Query;
use crate::response::Batches;
use crate::work::Work;

const MOST_ROWS_IN_ORDER: u64 = 8192;

#[derive(Debug)]
pub struct BulkWrite {
    lowered: Lowered,
    pub query: Query,
}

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
}

impl BulkWrite {
    pub fn new(state: &SessionState, lowered: Lowered) -> Result<BulkWrite> {
        // A plain `DELETE` gives only keys.
        let has_rows = lowered.returning.is_some()
            || lowered.outputs.iter().any(|output| output.action != BulkAction::Delete);
        let plan = if has_rows { lowered.table.pack(lowered.plan.clone())? } else { lowered.plan.clone() };
        Ok(BulkWrite { query: Query::optimize(state, &plan)?, lowered })
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.lowered.table
    }

    pub fn returning(&self) -> Option<&Returning> {
        self.lowered.returning.as_ref()
    }

    pub async fn run(&self, work: &mut Work<'_>) -> Result<Written> {
        if self.lowered.moves_keys || self.returning().is_some() || self.lowered.transition.is_some() {
            let staged = self.stage(work).await?;
            self.apply(work, &staged).await?;
            let returned = self.returned(work, &staged).await?;
            return Ok(Written { count: staged.count, returned, transition: self.transition(&staged)? });
        }
        let query = self.lock(work).await?;
        let count = self.step(work, &self.table().shape, &query, self.lowered.outputs.clone()).await?;
        Ok(Written { count, returned: None, transition: None })
    }

    /// What the actions of foreign keys need to know of the staged rows, if anything.
    pub fn transition(&self, staged: &Staged) -> Result<Option<Transition>> {
        self.lowered.transition.as_ref().map(|layout| layout.over(staged.scan.clone())).transpose()
    }

    /// Runs the query, and changes nothing yet.
    pub async fn stage(&self, work: &mut Work<'_>) -> Result<Staged> {
        let query = self.lock(work).await?;
        let Staging { shape, scan, rows, output } = Staging::new(work, query).await?;
        Ok(Staged { count: self.step(work, &shape, &rows, vec![output]).await?, scan })
    }

    pub async fn apply(&self, work: &mut Work<'_>, staged: &Staged) -> Result<()> {
        let query = work.database.optimize(staged.scan.clone()).await?;
        for outputs in self.lowered.outputs.chunk_by(|_, later| later.action != BulkAction::Insert) {
            self.step(work, &self.table().shape, &query, outputs.to_vec()).await?;
        }
        Ok(())
    }

    pub async fn returned(&self, work: &mut Work<'_>, staged: &Staged) -> Result<Option<Batches>> {
        let Some(returning) = self.returning() else { return Ok(None) };
        // The ids of one batch are consecutive, and clients match a few returned rows to what they sent by their order.
        let id = staged.scan.schema().columns().pop().filter(|_| staged.count <= MOST_ROWS_IN_ORDER);
        let rows = match id {
            Some(id) => LogicalPlanBuilder::new(staged.scan.clone()).sort_by([Expr::Column(id)])?.build()?,
            None => staged.scan.clone(),
        };
        let query = work.database.optimize(returning.of(self.table().unpack(rows)?)?).await?;
        work.next_statement().await?;
        work.stream(&query).await.map(Some)
    }

    /// Gives the query to run, which reads no more of the table than has been locked.
    async fn lock(&self, work: &mut Work<'_>) -> Result<Query> {
        if self.lowered.twice == Twice::Duplicate {
            return Ok(self.query.clone());
        }
        let shape = &self.table().shape;
        let query = narrow(work, &self.query, shape.id).await?;
        for (_, filter) in query.reads.iter().filter(|(read, _)| read.id == shape.id) {
            work.transaction.lock_where(shape, filter, LockMode::Exclusive).await.map_err(failed)?;
        }
        Ok(query)
    }

    /// One step, which sees those before it.
    async fn step(
        &self,
        work: &mut Work<'_>,
        into: &Arc<TableShape>,
        query: &Query,
        outputs: Vec<Output>,
    ) -> Result<u64> {
        work.next_statement().await?;
        // Asked for even when staging, so that the reads are locked as for writing the table itself.
        let mut grant = work.transaction.bulk_grant(&self.table().shape).await.map_err(failed)?;
        if into.id != grant.table.id {
            grant = work.transaction.bulk_grant(into).await.map_err(failed)?;
        }
        grant.once_only = matches!(self.lowered.twice, Twice::Fail(_));
        let view = work.transaction.view(&query.reads).await.map_err(failed)?;
        let engine = work.engine();
        let written = engine.write(query.plan.clone(), outputs, work.transaction, grant, view).await;
        engine.forget_size(into.id);
        written.map_err(|error| self.explain_failure(error, work))
    }

    fn explain_failure(&self, error: WriteError, work: &Work) -> SqlError {
        use TransactionError::{ChangedTwice, DuplicateKey};
        match (error, self.lowered.twice) {
            (WriteError::Query(error), _) => error,
            (WriteError::Transaction(ChangedTwice { .. }), Twice::Fail(command)) => affected_twice(command),
            // The table was locked and searched for each key, so a duplicate can only be the statement's own.
            (WriteError::Transaction(DuplicateKey { .. }), Twice::Fail(UPSERT))
                if !self.lowered.moves_keys && self.lowered.is_arbitrated_by_key =>
            {
                affected_twice(UPSERT)
            }
            (WriteError::Transaction(error), _) => self.table().failure(error, work.context.time_zone),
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
    pub async fn new(work: &mut Work<'_>, Query { plan, reads }: Query) -> Result<Staging> {
        let (shape, scan) = staging_table(work, &plan).await?;
        let output =
            Output { action: BulkAction::Insert, columns: (0..shape.columns.len()).collect(), when: None };
        let columns = plan.schema().columns().into_iter().map(Expr::Column).chain([new_row_id()]);
        let rows = Query { plan: LogicalPlanBuilder::new(plan).project(columns)?.build()?, reads };
        Ok(Staging { shape, scan, rows, output })
    }
}

/// A table for the plan's columns and a row id, and a scan of it. No catalog entry owns it, so it ends with
/// the transaction.
async fn staging_table(work: &mut Work<'_>, plan: &LogicalPlan) -> Result<(Arc<TableShape>, LogicalPlan)> {
    let types = plan.schema().fields().iter().map(|field| SqlType::from_field(field)?.column_type());
    let column = |(id, column_type): (u32, Result<_>)| {
        Ok(Column { id: ColumnId(id), column_type: column_type?, missing: Value::Null })
    };
    let columns: Vec<_> =
        (0..).zip(types.chain([Ok(ColumnType::Bytes)])).map(column).collect::<Result<_>>()?;
    let fields: Vec<_> = columns
        .iter()
        .map(|column| Field::new(name_at(column.id.0 as usize), column.column_type.arrow(), true))
        .collect();
    let (id, key) = (work.transaction.create_table().await.map_err(failed)?, vec![columns.len() - 1]);
    let shape = Arc::new(TableShape { id, columns, distribution: key.clone(), order: key.clone(), key });
    let source = provider_as_source(Arc::new(StoredTable::new(
        "staging",
        shape.clone(),
        Arc::new(Schema::new(fields)),
    )));
    Ok((shape, LogicalPlanBuilder::scan("staging", source, None)?.build()?))
}
