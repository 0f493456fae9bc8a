//! A scan of a table whose rows are all at the gateway.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::StreamExt;
use understudy_storage::passing;

use super::{Operation, Plan, Scan, relabel};
use crate::batches::Batches;

/// Its input has every row and column of the table.
#[derive(Debug)]
pub(crate) struct CachedScan(pub Scan);

impl CachedScan {
    fn from(&self, mut rows: RecordBatch) -> Result<RecordBatch> {
        let Scan { table, projection, filter, .. } = &self.0;
        for condition in &filter.conditions {
            let position = table.position_of(condition.column);
            let position =
                position.ok_or_else(|| internal_datafusion_err!("a filter of another table"))?;
            let passes = BooleanArray::from(passing(rows.column(position), &condition.test));
            rows = filter_record_batch(&rows, &passes)?;
        }
        Ok(rows.project(projection)?)
    }
}

impl Operation for CachedScan {
    const NAME: &str = "CachedScan";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(inputs[0]
            .execute(0, context)?
            .map(move |rows| relabel(self.from(rows?)?, &schema))
            .boxed())
    }
}

impl fmt::Display for CachedScan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, at the gateway", self.0)
    }
}
