//! The worker's part in validating the table cache: checking that a table has had no commit since
//! the gateway read it.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::{Filter, TableShape};

use super::scan::open_views;
use super::{Operation, Plan, RunningTask};
use crate::batches::Batches;
use crate::failure::Failure;
use crate::node::provided;

/// The condition that those rows of a table which pass a filter are as they were at the snapshot
/// `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CacheDependency {
    pub table: Arc<TableShape>,
    pub filter: Filter,
    pub since: Timestamp,
}

/// Fails with [`Failure::StaleCache`] unless the dependencies hold in the task's slices. Only then
/// does it give the rows of its input, if it has one, so any page from the task proves that they
/// hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ValidateCache {
    pub dependencies: Vec<CacheDependency>,
}

impl Operation for ValidateCache {
    const NAME: &str = "ValidateCache";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, input) = (provided::<RunningTask>(&context)?, inputs.first().cloned());
        let batches = async move {
            for CacheDependency { table, filter, since } in &self.dependencies {
                let views = open_views(&running, table, filter).await?;
                if views.iter().any(|(_, view)| view.latest_commit() > *since) {
                    return Err(Failure::StaleCache(table.id).into());
                }
            }
            Result::<Batches>::Ok(match input {
                Some(input) => input.execute(0, context)?.boxed(),
                None => futures::stream::empty().boxed(),
            })
        };
        Ok(batches.try_flatten_stream().boxed())
    }
}

impl fmt::Display for ValidateCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Validate that {} cached tables are unchanged", self.dependencies.len())
    }
}
