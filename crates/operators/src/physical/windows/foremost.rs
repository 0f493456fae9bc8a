//! Drops rows that cannot be among the first few of their partition, before they are moved or
//! sorted.
//!
//! A row is dropped only if enough rows of its partition that come before it are passed on. That is
//! right for any part of the rows, so it may stop dropping whenever it likes. Peers keep their
//! order.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, AsArray, Int32Array, RecordBatch, UInt32Array, make_comparator,
};
use datafusion::arrow::compute::{SortOptions, cast, concat_batches};
use datafusion::arrow::datatypes::{DataType, Int64Type, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, copy_rows};
use understudy_functions::{KeyTable, sorted_positions};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_values::held_bytes;

use crate::physical::bounds::sort_memory::cut;
use crate::physical::{Operation, Plan};

/// The waiting rows are sorted once they are so many, and twice as many as the last sort left.
const MIN_SORTED_ROWS: usize = 8192;
/// With more, sorting them again and again costs more than it saves.
const MAX_KEPT_ROWS: usize = 128 << 10;
/// Sorting a row takes its copies, and so much more.
const COPIES: usize = 3;
const BYTES_PER_ROW: usize = 64;

/// Its numbers are positions of columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Foremost {
    /// Not empty.
    pub partition: Vec<usize>,
    /// Each with whether it descends, and whether nulls come first.
    pub order: Vec<(usize, bool, bool)>,
    /// Holds the greatest rank that is wanted, which is the same in every row.
    pub limit: usize,
    /// Whether peers have one rank.
    pub keeps_peers: bool,
}

impl Operation for Foremost {
    const NAME: &str = "Foremost";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let mut input = inputs[0].execute(0, context.clone())?.fuse();
        let consumer = MemoryConsumer::new(Self::NAME).with_can_spill(true);
        let memory = consumer.register(context.memory_pool());
        let types = self.partition.iter().map(|&it| schema.field(it).data_type().clone());
        let (mut table, mut held) = (KeyTable::new(types)?, Held::default());
        let sifting = async move {
            while let Some(batch) = input.try_next().await? {
                held.admit(&self, &batch, table.find(batch.project(&self.partition)?.columns())?)?;
                let bytes = COPIES * held.bytes + BYTES_PER_ROW * held.groups.len();
                if memory.try_resize(bytes + table.memory_bytes()).is_err()
                    || held.sorted_rows.max(table.len()) > scaled(MAX_KEPT_ROWS)
                {
                    let unsorted = stream::iter(held.batches).map(Ok);
                    return Result::Ok(unsorted.chain(input).boxed());
                } else if held.groups.len() >= scaled(MIN_SORTED_ROWS) + 3 * held.sorted_rows {
                    held.sift(&self, table.len())?;
                }
            }
            held.sift(&self, table.len())?;
            Ok(stream::iter(held.batches).map(Ok).boxed())
        };
        let batch_rows = context.session_config().batch_size();
        Ok(sifting.try_flatten_stream().map_ok(move |it| cut(it, batch_rows)).try_flatten().boxed())
    }
}

impl Foremost {
    fn keys<'b>(
        &self,
        batch: &'b RecordBatch,
    ) -> impl Iterator<Item = (&'b ArrayRef, SortOptions)> {
        let key = |&(at, descends, nulls_first)| {
            (batch.column(at), SortOptions::new(descends, nulls_first))
        };
        self.order.iter().map(key)
    }
}

#[derive(Default)]
struct Held {
    /// The first has the rows that the latest sort left.
    batches: Vec<RecordBatch>,
    sorted_rows: usize,
    bytes: usize,
    /// The number of each row's partition.
    groups: Vec<i32>,
    /// For each partition that has enough rows in the first batch, the last of those.
    last_rows: Vec<Option<u32>>,
}

impl Held {
    fn admit(&mut self, of: &Foremost, batch: &RecordBatch, groups: Vec<u32>) -> Result<()> {
        let mut rows = Vec::from_iter(0..groups.len() as u32);
        if let Some(((new, options), (old, _))) =
            self.batches.first().and_then(|old| of.keys(batch).zip(of.keys(old)).next())
        {
            let compare = make_comparator(new, old, options)?;
            rows.retain(|&row| match self.last_rows.get(groups[row as usize] as usize) {
                Some(&Some(last)) => compare(row as usize, last as usize).is_le(),
                _ => true,
            });
        }
        self.groups.extend(rows.iter().map(|&row| groups[row as usize] as i32));
        self.keep(batch, rows)
    }

    fn keep(&mut self, batch: &RecordBatch, rows: Vec<u32>) -> Result<()> {
        if !rows.is_empty() {
            let kept = copy_rows(batch, &UInt32Array::from(rows))?;
            self.bytes += kept.columns().iter().map(|column| held_bytes(column)).sum::<usize>();
            self.batches.push(kept);
        }
        Ok(())
    }

    fn sift(&mut self, of: &Foremost, partitions: usize) -> Result<()> {
        Shortcut::ForemostRows.note();
        let Held { batches, groups, .. } = std::mem::take(self);
        let Some(first) = batches.first() else { return Ok(()) };
        let limit = cast(&first.column(of.limit).slice(0, 1), &DataType::Int64)?;
        let limit = limit.as_primitive::<Int64Type>().iter().flatten().next();
        let limit = limit.map_or(usize::MAX, |limit| limit.max(1) as usize);
        let (all, groups) =
            (concat_batches(first.schema_ref(), &batches)?, Int32Array::from(groups));
        drop(batches);
        let by_group = (Arc::new(groups.clone()) as ArrayRef, SortOptions::default());
        let keys = [by_group].into_iter().chain(of.keys(&all).map(|(key, it)| (key.clone(), it)));
        let positions = sorted_positions(groups.len() as u32, keys)?;
        let comparators = of.keys(&all).map(|(key, options)| make_comparator(key, key, options));
        let comparators = comparators.collect::<Result<Vec<_>, _>>()?;
        let group_of = |&row: &u32| groups.value(row as usize) as usize;
        let mut rows = Vec::new();
        self.last_rows = vec![None; partitions];
        for partition in positions.chunk_by(|one, other| group_of(one) == group_of(other)) {
            let Some((first, later)) = partition.split_at_checked(limit) else {
                rows.extend(partition);
                continue;
            };
            let last = first[limit - 1];
            let is_peer = |&&row: &&u32| {
                of.keeps_peers
                    && comparators.iter().all(|it| it(row as usize, last as usize).is_eq())
            };
            rows.extend(first.iter().chain(later.iter().take_while(is_peer)));
            self.last_rows[group_of(&last)] = Some(rows.len() as u32 - 1);
        }
        self.groups = rows.iter().map(|row| group_of(row) as i32).collect();
        self.sorted_rows = rows.len();
        self.keep(&all, rows)
    }
}

impl fmt::Display for Foremost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Top of each partition")
    }
}
