//! The join that takes any condition and any number of rows: an indexed block nested loop.
//!
//! It runs the joins that have no keys, those under [`Indexing`], and the pieces of a hash join
//! that no hashing can divide.
//!
//! The left side is kept in memory, and the right streams past it. Whatever [lookups] the condition
//! allows get an [index] of the left rows, so that a join on `OR`, on a range, on `= ANY` or on the
//! nulls of `NOT IN` does not test every pair. Indexes only propose pairs, and the whole condition
//! is then tested on each of those, once.
//!
//! A left side that is too large for memory is taken a [block] at a time. The right side is then
//! spooled, and read again for each block. Neither input is ever run twice.

mod block;
mod index;
mod lookups;
mod nearest;

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::stream::Peekable;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_values::{checkpoint, held_bytes};

use super::pairing::Pairing;
use super::spilled_join::divisible_join;
use crate::environment::{Environment, provided};
use crate::physical::bounds::sort_memory::cut;
use crate::physical::{Operation, Plan};
use block::{BYTES_PER_ROW, Block, Search};
use index::BYTES_PER_ENTRY;
use lookups::{Lookup, Lookups};
pub use nearest::Nearest;
use understudy_dispatch::{Batches, Spool, Spooled, gathered, unshared, yielding};
use understudy_host::miniature::scaled;

/// A block, with its indexes, takes about this fraction of the memory for queries at most.
const BLOCK_SHARE: usize = 16;
/// Sorting an index cannot be stopped, and takes some tens of milliseconds for this many rows.
const MAX_BLOCK_ROWS: usize = 1 << 20;
/// Most of a condition's many lookups are for rows with nulls, and have small indexes or none.
const MAX_EXPECTED_INDEXES: usize = 4;

#[derive(Debug)]
pub(crate) struct LoopJoin {
    pairing: Pairing,
    lookups: Lookups,
    nearest: Option<Nearest>,
}

/// Has the join beneath it run as a [`LoopJoin`]. The planner adds it where keys have so many
/// duplicates that the rest of the condition is worth an index, or where few pairs are wanted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Indexing {
    pub nearest: Option<Nearest>,
}

impl Indexing {
    /// Whether an index could leave few of the pairs whose keys are equal.
    pub fn suits(join: &Plan) -> bool {
        let filter = divisible_join(join).and_then(HashJoinExec::filter);
        filter.is_some_and(|filter| Lookups::of(filter).all.iter().all(Lookup::is_selective))
    }
}

impl Operation for Indexing {
    const NAME: &str = "Indexing";
}

impl fmt::Display for Indexing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.nearest {
            Some(Nearest { count, .. }) => {
                write!(formatter, "With an index, for the nearest {count}")
            }
            None => formatter.write_str("With an index on the whole condition"),
        }
    }
}

impl LoopJoin {
    /// Does over `inputs` what `join` does, which is any of DataFusion's three.
    pub fn standing_in_for(join: &Plan, inputs: Vec<Plan>, nearest: Option<Nearest>) -> Plan {
        let (pairing, nearest) = (Pairing::of(join), nearest.filter(|it| it.suits(join)));
        LoopJoin { lookups: Lookups::of(&pairing.filter), pairing, nearest }
            .in_place_of(join, inputs)
    }

    /// About what the indexes take for the elements of these left rows' arrays.
    fn element_bytes(&self, rows: &RecordBatch) -> usize {
        let of_elements = |it: &&Lookup| matches!(it.element, Some((0, _)));
        let indexes = self.lookups.all.iter().filter(of_elements).count();
        let arrays = rows.columns().iter().filter_map(|column| column.as_list_opt::<i32>());
        let elements = arrays.map(|it| (it.offsets()[rows.num_rows()] - it.offsets()[0]) as usize);
        BYTES_PER_ENTRY * indexes.min(MAX_EXPECTED_INDEXES) * elements.sum::<usize>()
    }
}

impl Operation for LoopJoin {
    const NAME: &str = "LoopJoin";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let batch_rows = context.session_config().batch_size();
        let max_bytes = provided::<Environment>(&context)?.memory_bytes() / BLOCK_SHARE;
        let join = self.clone();
        let within_block = move |rows: RecordBatch| {
            let blocks = join.element_bytes(&rows).div_ceil(max_bytes).max(1);
            let each = rows.num_rows().div_ceil(blocks);
            cut(rows, each)
        };
        let left = inputs[0].execute(0, context.clone())?.map_ok(within_block).try_flatten();
        let run = Run {
            join: self,
            max_bytes,
            left: left.boxed().peekable(),
            left_schema: inputs[0].schema(),
            right: inputs[1].execute(0, context.clone())?,
            context,
            block: None,
            is_last_block: false,
            search: None,
            spooled: None,
            position: 0,
        };
        let step = async |mut run: Run| Ok(run.step().await?.map(|rows| (rows, run)));
        let steps = yielding(stream::try_unfold(run, step).boxed());
        let rows = steps.try_filter(|rows| std::future::ready(rows.num_rows() > 0));
        let rows = rows.map_ok(move |rows| cut(rows, 2 * batch_rows));
        let rows = rows.map(|rows: Result<Batches>| rows).try_flatten();
        Ok(gathered(rows.boxed(), schema, batch_rows))
    }
}

struct Run {
    join: Arc<LoopJoin>,
    context: Arc<TaskContext>,
    /// The size of a block.
    max_bytes: usize,
    left: Peekable<Batches>,
    left_schema: SchemaRef,
    /// The right rows that the block has yet to meet.
    right: Batches,
    block: Option<Block>,
    is_last_block: bool,
    search: Option<Search>,
    /// If there are several blocks: all the right rows, and which of them have matched.
    spooled: Option<(Arc<Spooled>, BooleanBufferBuilder)>,
    /// How many right rows came before those of the search.
    position: usize,
}

impl Run {
    /// Does a bounded amount of work, which may give no rows. Gives `None` at the end.
    async fn step(&mut self) -> Result<Option<RecordBatch>> {
        checkpoint()?;
        let Some(block) = &mut self.block else {
            if self.is_last_block {
                return Ok(None);
            }
            self.start_block().await?;
            return Ok(Some(self.join.pairing.no_rows()));
        };
        if let Some(Search { rows, is_matched, .. }) = self.search.take_if(|it| it.is_finished()) {
            if let Some((_, matches)) = &mut self.spooled {
                (self.position..).zip(&is_matched).for_each(|(at, &it)| matches.set_bit(at, it));
            }
            self.position += rows.num_rows();
            if self.is_last_block {
                return self.join.pairing.alone(1, &rows, &is_matched).map(Some);
            }
        } else if let Some(search) = &mut self.search {
            return block.step(search, self.context.session_config().batch_size()).map(Some);
        } else if !block.is_settled()
            && let Some(rows) = self.right.try_next().await?
        {
            let mut is_matched = vec![false; rows.num_rows()];
            if let Some((_, matches)) = &self.spooled {
                (self.position..)
                    .zip(&mut is_matched)
                    .for_each(|(at, it)| *it = matches.get_bit(at));
            }
            self.search = Some(block.search(rows, is_matched)?);
        } else {
            return self.block.take().map(Block::finish).transpose();
        }
        Ok(Some(self.join.pairing.no_rows()))
    }

    async fn start_block(&mut self) -> Result<()> {
        let max_bytes = self.max_bytes;
        let memory = MemoryConsumer::new(LoopJoin::NAME).register(self.context.memory_pool());
        let index_bytes = BYTES_PER_ENTRY * self.join.lookups.all.len().min(MAX_EXPECTED_INDEXES);
        let (mut batches, mut rows, mut expanded_bytes) = (Vec::new(), 0, 0);
        let is_empty = |it: &Result<RecordBatch>| it.as_ref().is_ok_and(|it| it.num_rows() == 0);
        loop {
            let has_room = rows < scaled(MAX_BLOCK_ROWS) && expanded_bytes <= max_bytes;
            let next = Pin::new(&mut self.left).next_if(|it| has_room || is_empty(it)).await;
            let Some(batch) = next else { break };
            let batch = unshared(batch?)?;
            let bytes = batch.columns().iter().map(|column| held_bytes(column)).sum::<usize>();
            // Many views may be of one long text, which only an index of a range would copy.
            memory.try_grow(
                bytes.min(batch.get_array_memory_size()) + BYTES_PER_ROW * batch.num_rows(),
            )?;
            expanded_bytes += bytes + (BYTES_PER_ROW + index_bytes) * batch.num_rows();
            expanded_bytes += self.join.element_bytes(&batch);
            rows += batch.num_rows();
            batches.push(batch);
        }
        self.is_last_block = Pin::new(&mut self.left).peek().await.is_none();
        let rows = concat_batches(&self.left_schema, &std::mem::take(&mut batches))?;
        self.block = Some(Block::new(self.join.clone(), rows, memory)?);
        if !self.is_last_block && self.spooled.is_none() {
            let right = std::mem::replace(&mut self.right, stream::empty().boxed());
            let right = Spool::new(&self.context.runtime_env()).hold(right, max_bytes / 4).await?;
            let mut matches = BooleanBufferBuilder::new(right.rows);
            matches.append_n(right.rows, false);
            self.spooled = Some((Arc::new(right), matches));
        }
        if let Some((right, _)) = &self.spooled {
            (self.right, self.position) = (right.clone().read_all()?, 0);
        }
        Ok(())
    }
}

impl fmt::Display for LoopJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
