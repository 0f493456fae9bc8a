//! The second level of a two-level scatter, which runs on an intermediate aggregator.

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use understudy_placement::{Roles, SliceId};

use crate::batches::Batches;
use crate::dispatch::{Job, RetryState, Scatter};
use crate::node::provided;
use crate::operators::{Operation, Plan, RunningTask, relabel};

/// Runs a job on a group of workers, and gives their rows for the aggregator to merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IntermediateGather {
    pub job: Job,
    pub copies: BTreeMap<SliceId, Roles>,
}

impl Operation for IntermediateGather {
    const NAME: &str = "IntermediateGather";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, retry_state) = (provided::<RunningTask>(&context)?, RetryState::default());
        let copies = self.copies.iter().map(|(&slice, roles)| (slice, roles));
        let assignments = retry_state.choose_copies(&running.caller.node, copies);
        let job = Job {
            broadcasts: running.broadcasts.clone(),
            schema: Some(schema.clone()),
            ..self.job.clone()
        };
        let streams = Scatter::start(
            running.caller.clone(),
            job,
            Some(self.copies.clone()),
            assignments,
            &retry_state,
        );
        Ok(streams.try_flatten_unordered(None).map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for IntermediateGather {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Gather {} slices for the gateway", self.copies.len())
    }
}
