//! Running a lowered change: lock what it may touch, then have the workers compute and write its rows.
//!
//! When keys move, all deletes must precede all inserts, and `RETURNING` must show what was really written. A
//! query need not give the same rows twice, so for these it is run once into a private *staging* table, which
//! the further steps read. No step holds its rows in memory or sends them through the gateway.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{Field, Schema};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::StreamExt;
use understudy_dialect::{Result, SqlError, SqlType};
use understudy_query::{Output, StoredTable, WriteError, new_row_id};
use understudy_rows::{Column, ColumnId, ColumnType, TableShape, Value};
use understudy_transaction::{BulkAction, LockMode, TransactionError};

use super::layout::{Lowered, Twice};
use crate::catalog::Table;
use crate::error::{UPSERT, affected_twice, failed};
use crate::keyed::{Arguments, Inputs};
use crate::plan::Query;
use crate::response::Batches;
use crate::work::Work;

#[derive(Debug)]
pub struct BulkWrite {
    lowered: Arc<Lowered>,
    pub query: Query,
}

/// How many rows were written, and the staging table's scan if there is one.
type Written = (u64, Option<LogicalPlan>);

impl BulkWrite {
    pub fn new(state: &SessionState, lowered: Lowered) -> Result<BulkWrite> {
        Ok(BulkWrite { query: Query::optimize(state, &lowered.plan)?, lowered: Arc::new(lowered) })
    }

    pub fn table(&self) -> &Table {
        &self.lowered.table
    }

    /// Gives the number of rows changed, and those of `RETURNING`.
    pub async fn run(&self, work: &mut Work<'_>) -> Result<(u64, Option<Batches>)> {
        let shape = &self.table().shape;
        if self.lowered.twice != Twice::Duplicate {
            for (_, filter) in self.query.reads.iter().filter(|(read, _)| read.id == shape.id) {
                work.transaction.lock_where(shape, filter, LockMode::Exclusive).await.map_err(failed)?;
            }
        }
        let written = self.write(work).await;
        let (count, staged) = written.map_err(|error| self.explain_failure(error, work))?;
        work.database.engine().forget_size(shape.id);
        match staged.filter(|_| self.lowered.returning.is_some()) {
            Some(staged) => Ok((count, Some(self.returned(work, staged).await?))),
            None => Ok((count, None)),
        }
    }

    async fn write(&self, work: &mut Work<'_>) -> Result<Written, WriteError> {
        let (Lowered { table, outputs, moves_keys, returning, .. }, query) = (&*self.lowered, &self.query);
        if !moves_keys && returning.is_none() {
            return Ok((self.step(work, &table.shape, query, outputs.clone()).await?, None));
        }
        let (staging, scan) = staging_table(work, &query.plan).await?;
        let all =
            Output { action: BulkAction::Insert, columns: (0..staging.columns.len()).collect(), when: None };
        let columns = query.plan.schema().columns().into_iter().map(Expr::Column).chain([new_row_id()]);
        let numbered =
            LogicalPlanBuilder::new(query.plan.clone()).project(columns).and_then(|plan| plan.build());
        let numbered = Query { plan: numbered.map_err(SqlError::from)?, reads: query.reads.clone() };
        let count = self.step(work, &staging, &numbered, vec![all]).await?;
        let staged = work.database.optimize(scan.clone()).await?;
        for step in outputs.chunk_by(|_, later| later.action != BulkAction::Insert) {
            self.step(work, &table.shape, &staged, step.to_vec()).await?;
        }
        Ok((count, Some(scan)))
    }

    async fn returned(&self, work: &mut Work<'_>, staged: LogicalPlan) -> Result<Batches> {
        let query = work.database.optimize(staged).await?;
        work.next_statement().await?;
        let (lowered, context) = (self.lowered.clone(), work.context);
        let show = move |batch: Result<arrow::array::RecordBatch>| {
            let batch = batch?;
            let inputs: Vec<ArrayRef> =
                lowered.returned.iter().map(|&index| batch.column(index).clone()).collect();
            let list = lowered.returning.as_ref().expect("only asked of a statement with RETURNING");
            list.batch(Inputs::Arrays(&inputs, batch.num_rows()), Arguments::none(context))
        };
        Ok(work.stream(&query).await?.map(show).boxed())
    }

    /// One step, which sees those before it.
    async fn step(
        &self,
        work: &mut Work<'_>,
        into: &Arc<TableShape>,
        query: &Query,
        outputs: Vec<Output>,
    ) -> Result<u64, WriteError> {
        work.next_statement().await?;
        // Asked for even when staging, so that the reads are locked as for writing the table itself.
        let mut grant = work.transaction.bulk_grant(&self.table().shape).await?;
        if into.id != grant.table.id {
            grant = work.transaction.bulk_grant(into).await?;
        }
        grant.once_only = matches!(self.lowered.twice, Twice::Fail(_));
        let view = work.transaction.view(&query.reads).await?;
        work.database.engine().write(query.plan.clone(), outputs, work.transaction, grant, view).await
    }

    fn explain_failure(&self, error: WriteError, work: &Work) -> SqlError {
        use TransactionError::{ChangedTwice, DuplicateKey};
        match (error, self.lowered.twice) {
            (WriteError::Query(error), _) => error,
            (WriteError::Transaction(ChangedTwice { .. }), Twice::Fail(command)) => affected_twice(command),
            // The table was locked and searched for each key, so a duplicate can only be the statement's own.
            (WriteError::Transaction(DuplicateKey { .. }), Twice::Fail(UPSERT))
                if !self.lowered.moves_keys =>
            {
                affected_twice(UPSERT)
            }
            (WriteError::Transaction(error), _) => self.table().failure(error, work.context.time_zone),
        }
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
        .map(|column| Field::new(column.id.0.to_string(), column.column_type.arrow(), true))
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
