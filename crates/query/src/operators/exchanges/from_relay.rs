//! A consumer's end of an exchange whose rows come through a spreading relay.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion_distributed::DistributedTaskContext;
use futures::StreamExt;

use crate::batches::Batches;
use crate::node::{Node, provided};
use crate::operators::{Operation, Plan};

/// Its input is a boundary that pairs each relay with one reader, and has a partition for each
/// member of that relay's group. The task takes the place of its group's reader, and reads its own
/// partition alone.
#[derive(Debug)]
pub(crate) struct FromRelay;

impl Operation for FromRelay {
    const NAME: &str = "FromRelay";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let group_size = inputs[0].output_partitioning().partition_count();
        let task = provided::<DistributedTaskContext>(&context)?;
        let group = DistributedTaskContext {
            task_index: task.task_index / group_size,
            task_count: task.task_count.div_ceil(group_size),
        };
        let config = context.session_config().clone().with_extension(Arc::new(group));
        let context = provided::<Node>(&context)?.context(config);
        Ok(inputs[0].execute(task.task_index % group_size, context)?.boxed())
    }
}

impl fmt::Display for FromRelay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
