//! Running a lowered change: lock what it may touch, then have the workers compute and write its rows.
//!
//! Two things would make every statement slow if they were always provided for, so they are not.
//!
//! - A join may match one row twice. Rather than prove that it cannot, or sort the rows to find out, the
//!   statement is run as if it could not. The slices notice a second change of a row, and only then is it
//!   undone and run again, keeping one match of each.
//! - When keys move, all deletes must precede all inserts, and `RETURNING` must show what was really written.
//!   The query may not give the same rows twice, so for these it is run once into a private *staging* table,
//!   which the further steps read.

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
use crate::error::{affected_twice, failed};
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
        let start = work.transaction.savepoint();
        let mut outcome = self.attempt(work, &self.query).await;
        if let (Err(WriteError::Transaction(error)), Some(once)) = (&outcome, &self.lowered.once)
            && self.is_second_match(error)
        {
            work.transaction.rollback_to(&start).await.map_err(failed)?;
            let once = work.database.optimize(once.clone()).await?;
            outcome = self.attempt(work, &once).await;
        }
        let (count, staged) = outcome.map_err(|error| self.explain_failure(error, work))?;
        work.database.engine().forget_size(shape.id);
        match staged.filter(|_| self.lowered.returning.is_some()) {
            Some(staged) => Ok((count, Some(self.returned(work, staged).await?))),
            None => Ok((count, None)),
        }
    }

    async fn attempt(&self, work: &mut Work<'_>, query: &Query) -> Result<Written, WriteError> {
        let Lowered { table, outputs, moves_keys, returning, .. } = &*self.lowered;
        if !moves_keys && returning.is_none() {
            return Ok((write(work, &table.shape, query, outputs.clone(), None).await?, None));
        }
        let (staging, scan) = staging_table(work, &query.plan).await?;
        let all = Output { action: BulkAction::Insert, columns: (0..staging.columns.len()).collect(), when: None };
        let columns = query.plan.schema().columns().into_iter().map(Expr::Column).chain([new_row_id()]);
        let numbered = LogicalPlanBuilder::new(query.plan.clone()).project(columns).and_then(|plan| plan.build());
        let numbered = Query { plan: numbered.map_err(SqlError::from)?, reads: query.reads.clone() };
        let count = write(work, &staging, &numbered, vec![all], Some(&table.shape)).await?;
        let staged = work.database.optimize(scan.clone()).await?;
        for step in outputs.chunk_by(|earlier, _| earlier.action != BulkAction::Delete) {
            write(work, &table.shape, &staged, step.to_vec(), None).await?;
        }
        Ok((count, Some(scan)))
    }

    async fn returned(&self, work: &mut Work<'_>, staged: LogicalPlan) -> Result<Batches> {
        let query = work.database.optimize(staged).await?;
        work.next_statement().await?;
        let (lowered, context) = (self.lowered.clone(), work.context);
        let show = move |batch: Result<arrow::array::RecordBatch>| {
            let batch = batch?;
            let inputs: Vec<ArrayRef> = lowered.returned.iter().map(|&index| batch.column(index).clone()).collect();
            let list = lowered.returning.as_ref().expect("only asked of a statement with RETURNING");
            list.batch(Inputs::Arrays(&inputs, batch.num_rows()), Arguments::none(context))
        };
        Ok(work.stream(&query).await?.map(show).boxed())
    }

    /// Under `ON CONFLICT` the table was locked and searched, so a duplicate can only be the statement's own.
    fn is_second_match(&self, error: &TransactionError) -> bool {
        match (error, self.lowered.twice) {
            (TransactionError::DuplicateKey { .. }, Twice::InsertOne) => true,
            (TransactionError::DuplicateKey { .. }, Twice::FailUpsert) => !self.lowered.moves_keys,
            (TransactionError::ChangedTwice { .. }, twice) => twice != Twice::Duplicate,
            _ => false,
        }
    }

    fn explain_failure(&self, error: WriteError, work: &Work) -> SqlError {
        match (error, self.lowered.twice) {
            (WriteError::Query(error), _) => error,
            (WriteError::Transaction(error), Twice::FailMerge) if self.is_second_match(&error) => affected_twice("MERGE"),
            (WriteError::Transaction(error), Twice::FailUpsert) if self.is_second_match(&error) => {
                affected_twice("ON CONFLICT DO UPDATE")
            }
            (WriteError::Transaction(error), _) => self.table().failure(error, work.context.time_zone),
        }
    }
}

/// One step, which sees those before it. If its rows are `bound_for` another table, its reads are protected
/// as they would be in writing that one.
async fn write(
    work: &mut Work<'_>,
    table: &Arc<TableShape>,
    query: &Query,
    outputs: Vec<Output>,
    bound_for: Option<&Arc<TableShape>>,
) -> Result<u64, WriteError> {
    work.next_statement().await?;
    if let Some(destination) = bound_for {
        work.transaction.bulk_grant(destination).await?;
    }
    let grant = work.transaction.bulk_grant(table).await?;
    let view = work.transaction.view(&query.reads).await?;
    work.database.engine().write(query.plan.clone(), outputs, work.transaction, grant, view).await
}

/// A table for the plan's columns and a row id, and a scan of it. No catalog entry owns it, so it ends with
/// the transaction.
async fn staging_table(work: &mut Work<'_>, plan: &LogicalPlan) -> Result<(Arc<TableShape>, LogicalPlan)> {
    let types = plan.schema().fields().iter().map(|field| SqlType::from_field(field)?.column_type());
    let column = |(id, column_type): (u32, Result<_>)| Ok(Column { id: ColumnId(id), column_type: column_type?, missing: Value::Null });
    let columns: Vec<_> = (0..).zip(types.chain([Ok(ColumnType::Bytes)])).map(column).collect::<Result<_>>()?;
    let fields: Vec<_> = columns.iter().map(|column| Field::new(column.id.0.to_string(), column.column_type.arrow(), true)).collect();
    let (id, key) = (work.transaction.create_table().await.map_err(failed)?, vec![columns.len() - 1]);
    let shape = Arc::new(TableShape { id, columns, distribution: key.clone(), order: key.clone(), key });
    let source = provider_as_source(Arc::new(StoredTable::new("staging", shape.clone(), Arc::new(Schema::new(fields)))));
    Ok((shape, LogicalPlanBuilder::scan("staging", source, None)?.build()?))
}
