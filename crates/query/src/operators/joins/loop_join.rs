//! Switching off what DataFusion's nested-loop join does when its left side does not fit in memory.
//!
//! It would run that side a second time, which gives other rows if the side keeps any state, and
//! then join it in chunks, which can lose the unmatched rows. It tries that only if its runtime has
//! a disk. So it is given one without, and fails with 53200. Its inputs may still spill.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, make_array};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::scalar::copy_array_data;
use datafusion::execution::TaskContext;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnv;
use futures::StreamExt;
use understudy_values::held_bytes;

use crate::batches::{Batches, compact};
use crate::node::{Node, provided};
use crate::operators::{Operation, Plan, with_like_inputs};

/// For a nested-loop join that is about to be run.
pub(crate) fn only_in_memory(join: Plan) -> Result<Plan> {
    let input = |(input, is_kept): (&Plan, bool)| {
        WithDisk { is_kept }.in_place_of(input, vec![input.clone()])
    };
    let inputs = join.children().into_iter().zip([true, false]).map(input).collect();
    Ok(WithoutDisk.in_place_of(&join, vec![with_like_inputs(&join, inputs)?]))
}

#[derive(Debug)]
struct WithoutDisk;

impl Operation for WithoutDisk {
    const NAME: &str = "WithoutDisk";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled).build()?;
        let runtime =
            RuntimeEnv { disk_manager: Arc::new(no_disk), ..(*context.runtime_env()).clone() };
        let node = provided::<Node>(&context)?;
        let context = node.context_with(context.session_config().clone(), Arc::new(runtime));
        Ok(inputs[0].execute(0, context)?)
    }
}

/// Runs an input of the join with the node's own runtime again.
#[derive(Debug)]
struct WithDisk {
    /// Whether the join keeps all of its batches.
    is_kept: bool,
}

impl Operation for WithDisk {
    const NAME: &str = "WithDisk";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let context = provided::<Node>(&context)?.context(context.session_config().clone());
        let batches = inputs[0].execute(0, context)?;
        Ok(if self.is_kept { batches.map(|it| unshared(it?)).boxed() } else { batches })
    }
}

/// The join is charged for all the buffers of each batch. Where batches are slices of one, as an
/// aggregate's are, it would be refused rows that fit many times over.
pub(crate) fn unshared(batch: RecordBatch) -> Result<RecordBatch> {
    let own_bytes: usize = batch.columns().iter().map(|column| held_bytes(column)).sum();
    if batch.get_array_memory_size() <= 2 * own_bytes {
        return Ok(batch);
    }
    let copy = |column: &ArrayRef| make_array(copy_array_data(&column.to_data()));
    let columns = batch.columns().iter().map(copy).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    compact(&RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

impl fmt::Display for WithoutDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Display for WithDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
