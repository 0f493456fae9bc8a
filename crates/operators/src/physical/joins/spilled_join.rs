//! A hash join done in pieces, for a query whose hash tables have not fitted in memory.
//!
//! If the hashed side proves small after all, nothing changes. Otherwise both sides are partitioned
//! into files by the hash of their keys, so rows that match are in files of one number. The files
//! are then joined a few at a time. This is put into a plan where it runs, by a sink or by
//! [`Spilling`].
//!
//! A file that is too large is partitioned again. That cannot divide the rows of one key,
//! or those whose keys are null, so a file with most of the rows goes to a [`LoopJoin`]. So does a
//! cross join.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{DataFusionError, Result};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::{SpillFile, TaskContext};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics, Time};
use datafusion::physical_plan::repartition::BatchPartitioner;
use datafusion::physical_plan::{ExecutionPlanProperties, SpillManager};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_dispatch::Batches;

use super::hash_join::{HashJoin, with_own_hash_joins};
use super::loop_join::LoopJoin;
use crate::environment::{Environment, provided};
use crate::physical::{Expression, Operation, Plan};

/// How many files each round of partitioning makes. A row goes to the remainder of its hash, so the
/// numbers have no common factor.
const FILES: [usize; 4] = [64, 17, 13, 11];

/// A piece's left side is kept to this fraction of the memory for queries. Its hash table
/// may be several times as large, and other tasks have theirs.
const PIECE_SHARE: usize = 32;

pub(crate) fn with_spilled_joins(plan: Plan) -> Result<Plan> {
    let replace = |node: Plan| {
        let (schema, sides) = (node.schema(), node.children().into_iter().cloned().collect());
        if node.is::<CrossJoinExec>() && node.output_ordering().is_none() {
            return Ok(Transformed::yes(LoopJoin::standing_in_for(&node, sides, None)));
        } else if divisible_join(&node).is_none() {
            return Ok(Transformed::no(node));
        }
        Ok(Transformed::yes(SpilledJoin { join: node, depth: 0 }.plan(schema, sides)))
    };
    with_own_hash_joins(&plan.transform_up(replace).data()?)
}

/// `NOT IN` must see all of a side at once, and a node above may rely on the order that a join
/// passes on.
pub(crate) fn divisible_join(node: &Plan) -> Option<&HashJoinExec> {
    let join = node.downcast_ref::<HashJoinExec>()?;
    (!join.null_aware && node.output_ordering().is_none() && node.fetch().is_none()).then_some(join)
}

/// Runs the joins beneath it in pieces.
#[derive(Debug)]
pub struct Spilling;

impl Operation for Spilling {
    const NAME: &str = "Spilling";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(with_spilled_joins(inputs[0].clone())?.execute(0, context)?.boxed())
    }
}

impl fmt::Display for Spilling {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("In pieces, through the disk")
    }
}

#[derive(Debug)]
struct SpilledJoin {
    /// The hash join that is run on each piece.
    join: Plan,
    /// How often the rows have been partitioned already.
    depth: usize,
}

/// The rows of some files.
struct Spilled {
    files: Vec<Arc<dyn SpillFile>>,
    bytes: usize,
}

impl Operation for SpilledJoin {
    const NAME: &str = "SpilledJoin";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let max_bytes = provided::<Environment>(&context)?.memory_bytes() / PIECE_SHARE;
        let (left, right) = (inputs[0].clone(), inputs[1].clone());
        let joined = async move {
            let join =
                self.join.downcast_ref::<HashJoinExec>().expect("only a hash join is spilled");
            let (left_keys, right_keys) = join.on().iter().cloned().unzip();
            let files = FILES[self.depth];
            let (mut hashed, mut held, mut bytes) =
                (left.execute(0, context.clone())?.fuse(), Vec::new(), 0);
            while bytes <= max_bytes {
                let Some(batch) = hashed.try_next().await? else {
                    let held = MemorySourceConfig::try_new_exec(&[held], left.schema(), None)?;
                    let whole = HashJoin::standing_in_for(&self.join, vec![held, right]);
                    return Ok(whole.execute(0, context)?.boxed());
                };
                bytes += get_record_batch_memory_size(&batch);
                held.push(batch);
            }
            let hashed = stream::iter(held).map(Ok).chain(hashed).boxed();
            let ours =
                partition_to_files(hashed, left.schema(), left_keys, files, &context).await?;
            let all_bytes: usize = ours.iter().map(|file| file.bytes).sum();
            let streamed = right.execute(0, context.clone())?.boxed();
            let partitioned = ours.into_iter().zip(
                partition_to_files(streamed, right.schema(), right_keys, files, &context).await?,
            );
            let join_piece = move |(ours, theirs): (Spilled, Spilled)| {
                let bytes = ours.bytes;
                let sides = vec![
                    ours.plan(left.schema(), Vec::new()),
                    theirs.plan(right.schema(), Vec::new()),
                ];
                let piece = if bytes <= 2 * max_bytes {
                    HashJoin::standing_in_for(&self.join, sides)
                } else if bytes > all_bytes / 2 || self.depth + 1 == FILES.len() {
                    LoopJoin::standing_in_for(&self.join, sides, None)
                } else {
                    SpilledJoin { join: self.join.clone(), depth: self.depth + 1 }
                        .plan(self.join.schema(), sides)
                };
                piece.execute(0, context.clone())
            };
            Ok::<_, DataFusionError>(
                stream::iter(pieces(partitioned, max_bytes)).map(join_piece).try_flatten().boxed(),
            )
        };
        Ok(joined.try_flatten_stream().boxed())
    }
}

async fn partition_to_files(
    mut batches: Batches,
    schema: SchemaRef,
    keys: Vec<Expression>,
    count: usize,
    context: &Arc<TaskContext>,
) -> Result<Vec<Spilled>> {
    let spills = spill_manager(context, schema);
    let mut files = (0..count)
        .map(|_| Ok((spills.create_in_progress_file(SpilledJoin::NAME)?, 0)))
        .collect::<Result<Vec<_>>>()?;
    let mut partitioner = BatchPartitioner::new_hash_partitioner(keys, count, Time::new())?;
    while let Some(batch) = batches.try_next().await? {
        partitioner.partition(batch, |number, rows| {
            let (file, bytes) = &mut files[number];
            file.append_batch(&rows).map(|more| *bytes += more)
        })?;
    }
    files
        .into_iter()
        .map(|(mut file, bytes)| Ok(Spilled { files: Vec::from_iter(file.finish()?), bytes }))
        .collect()
}

fn pieces(
    partitioned: impl Iterator<Item = (Spilled, Spilled)>,
    max_bytes: usize,
) -> Vec<(Spilled, Spilled)> {
    let mut pieces: Vec<(Spilled, Spilled)> = Vec::new();
    for (left, right) in partitioned {
        match pieces.last_mut().filter(|(held, _)| held.bytes + left.bytes <= max_bytes) {
            Some((held, streamed)) => {
                held.bytes += left.bytes;
                held.files.extend(left.files);
                streamed.files.extend(right.files);
            }
            None => pieces.push((left, right)),
        }
    }
    pieces
}

fn spill_manager(context: &TaskContext, schema: SchemaRef) -> SpillManager {
    SpillManager::new(
        context.runtime_env(),
        SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0),
        schema,
    )
}

impl Operation for Spilled {
    const NAME: &str = "Spilled";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let spills = spill_manager(&context, schema);
        let read = move |file| spills.read_spill_as_stream_unbuffered(file, None);
        Ok(stream::iter(self.files.clone()).map(read).try_flatten().boxed())
    }
}

impl fmt::Display for SpilledJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Debug for Spilled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self}: {} files", self.files.len())
    }
}

impl fmt::Display for Spilled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
