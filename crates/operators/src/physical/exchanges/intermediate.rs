//! The second level of a two-level scatter, which runs on an intermediate aggregator.

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use understudy_dispatch::{Batches, Copies, Job, Scatter};

use crate::environment::provided;
use crate::physical::{Operation, Plan, RunningTask, relabel};

/// Runs a job on a group of workers, and gives their rows for the aggregator to merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IntermediateGather {
    pub job: Job,
    pub copies: Copies,
}

impl Operation for IntermediateGather {
    const NAME: &str = "IntermediateGather";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let running = provided::<RunningTask>(&context)?;
        let job = Job {
            broadcasts: running.broadcasts.clone(),
            schema: Some(schema.clone()),
            ..self.job.clone()
        };
        let streams = Scatter::among(running.caller.clone(), job, self.copies.clone());
        Ok(streams.try_flatten_unordered(None).map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for IntermediateGather {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Gather {} slices for the gateway", self.copies.roles.len())
    }
}
