//! The gateway's side.

use std::path::PathBuf;
use std::pin::Pin;
use std::task::{Context, Poll};

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use futures::Stream;
use serde::{Deserialize, Serialize};
use understudy_council::Client;
use understudy_dialect::SqlError;
use understudy_host::Host;
use understudy_rows::TableId;
use understudy_transaction::{BulkAction, BulkGrant, ReadView, Transaction, TransactionError};

/// What queries may use on one node, gateway or worker.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This node's share of `worker_memory` for queries.
    pub memory_bytes: usize,
    /// Where queries that outgrow it spill. Emptied at each start.
    pub spill_directory: PathBuf,
    /// Threads for each of the three lanes. None starts before it is needed.
    pub threads: usize,
}

/// Runs one gateway's queries. Clones share everything.
#[derive(Clone)]
pub struct Engine {}

/// A query's result. Dropping it stops the work on every node.
pub struct Rows {}

impl Stream for Rows {
    type Item = Result<RecordBatch, SqlError>;
    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        todo!()
    }
}

/// One thing to do with each row of a writing query. Most statements have one; `MERGE` has several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub action: BulkAction,
    /// The query's columns that make the row to write, or for a delete its key.
    pub columns: Vec<usize>,
    /// A boolean column of the query: rows for which it is not true are left out.
    pub when: Option<usize>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    Query(#[from] SqlError),
    /// Kept as it is, because only the caller can put names to its tables and keys.
    #[error(transparent)]
    Transaction(#[from] TransactionError),
}

impl Engine {
    /// Serves [`Service::Query`](understudy_host::Service), on which workers ask whether queries still run.
    pub fn new(host: Host, council: Client, settings: Settings) -> Engine {
        todo!()
    }

    /// The functions and rules that every node has. Optimize plans with this, or with a copy that has more:
    /// other functions, and tables other than [`StoredTable`](crate::StoredTable), run on the gateway.
    pub fn state(&self) -> &SessionState {
        todo!()
    }

    /// Starts an optimized plan. Hold the view's snapshot until the rows are dropped.
    pub fn run(&self, plan: LogicalPlan, view: ReadView) -> Rows {
        todo!()
    }

    /// Writes the rows of an optimized plan from the nodes that produce them, and counts the rows written.
    /// If one of those nodes is lost, the statement is undone and run again.
    pub async fn write(
        &self,
        plan: LogicalPlan,
        outputs: Vec<Output>,
        transaction: &mut Transaction,
        grant: BulkGrant,
        view: ReadView,
    ) -> Result<u64, WriteError> {
        todo!()
    }

    /// The lines of `EXPLAIN`: which workers run what. To `analyze` runs the plan, and adds how many rows moved.
    pub async fn explain(
        &self,
        plan: LogicalPlan,
        view: ReadView,
        analyze: bool,
    ) -> Result<Vec<String>, SqlError> {
        todo!()
    }

    /// Forgets the table's cached size, as after `COPY` or `ANALYZE`.
    pub fn forget_size(&self, table: TableId) {
        todo!()
    }
}
