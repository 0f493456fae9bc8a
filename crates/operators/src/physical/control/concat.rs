//! `UNION ALL`, and anything else that would have several partitions, as one.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use futures::StreamExt;
use understudy_dispatch::Batches;

use crate::physical::{Operation, Plan, effects_within, relabel};

/// All partitions of all inputs, in no order. Every task runs every branch, over its own slices.
#[derive(Debug)]
pub struct Concat;

impl Operation for Concat {
    const NAME: &str = "Concat";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let mut streams = Vec::new();
        for input in inputs {
            for partition in 0..input.output_partitioning().partition_count() {
                streams.push(input.execute(partition, context.clone())?);
            }
        }
        let batches = match effects_within(inputs).is_observable() {
            // The order in which the inputs are read would show.
            true => futures::stream::iter(streams).flatten().left_stream(),
            false => futures::stream::select_all(streams).right_stream(),
        };
        Ok(batches.map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for Concat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
