//! Reading a hash join's left side into an index.
//!
//! A dashboard that joins a few rows to 20,000 products would spend most of that join on hashing
//! the products. So the index of a cached broadcast is kept from one query to the next. A broadcast
//! is named by a hash of its rows, so that index can never be stale.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, NullArray, RecordBatch, RecordBatchOptions, new_empty_array,
};
use datafusion::arrow::compute::{concat, concat_batches};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{DataFusionError, JoinSide, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::expressions::Column;
use futures::future::{BoxFuture, Shared, ready};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_budget::uncounted;
use understudy_dispatch::{Batches, BroadcastHash, unshared};
use understudy_host::miniature::Shortcut;
use understudy_kernels::Arrival;
use understudy_placement::SliceId;
use understudy_values::checkpoint;

use super::HashJoin;
use super::by_slice::{Divider, Placing};
use super::hoisting::Hoisting;
use crate::environment::{Environment, HashTable, provided};
use crate::physical::joins::pairing::Pairing;
use crate::physical::{Expression, Operation, Plan, columns_for};
use crate::row_index::RowIndex;

/// An index is kept only if its broadcast takes at most this fraction of the room for them. Any
/// other is built from its query's own memory.
pub const MAX_HASH_TABLE_SHARE: usize = 8;

/// It is begun by the first run that waits for it, and goes on in whichever runs are waiting.
pub(super) type Coming<T> = Shared<BoxFuture<'static, Result<Arc<T>, Arc<DataFusionError>>>>;

pub(super) fn coming<T: Send + Sync + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Coming<T> {
    work.map_ok(Arc::new).map_err(Arc::new).boxed().shared()
}

pub(super) enum Left {
    Whole(Arc<Built>),
    /// The rows that may match those of [each slice](super::by_slice) of the right side.
    BySlice(HashMap<SliceId, Coming<Built>>),
}

pub(super) struct Built {
    pub index: Arc<RowIndex>,
    pub hoisting: Hoisting,
    /// Absent if the index is kept.
    _memory: Option<MemoryReservation>,
}

impl Left {
    fn kept(index: Arc<RowIndex>) -> Left {
        Left::Whole(Arc::new(Built { index, hoisting: Hoisting::default(), _memory: None }))
    }

    pub fn of(
        pairing: Arc<Pairing>,
        left: &Plan,
        broadcast: Option<BroadcastHash>,
        placing: Option<Placing>,
        context: Arc<TaskContext>,
    ) -> Result<BoxFuture<'static, Result<Left>>> {
        let keys = Vec::from_iter(pairing.on.iter().map(|(key, _)| key.clone()));
        let schema = left.schema();
        let Some(broadcast) = broadcast else {
            let batches = left.execute(0, context.clone())?;
            return Ok(Left::reading(pairing, keys, batches, schema, placing, context).boxed());
        };
        let environment = provided::<Environment>(&context)?;
        let name = (broadcast, RowIndex::name(&keys, pairing.nulls, &schema));
        if let Some(HashTable::OfRows(index)) = environment.hash_tables().get(&name) {
            Shortcut::KeptHashTable.note();
            return Ok(ready(Ok(Left::kept(index))).boxed());
        }
        let batches = left.execute(0, context.clone())?;
        Ok(Box::pin(async move {
            let batches: Vec<_> = batches.try_collect().await?;
            let bytes: usize = batches.iter().map(RecordBatch::get_array_memory_size).sum();
            if bytes as u64 > environment.hash_tables().capacity() / MAX_HASH_TABLE_SHARE as u64 {
                let batches = stream::iter(batches).map(Ok).boxed();
                return Left::reading(pairing, keys, batches, schema, placing, context).await;
            }
            // It outlives the query.
            uncounted(|| {
                let rows = concat_batches(&schema, &batches)?;
                let keys = columns_for(&keys, &rows)?;
                let (nulls, arrival) = (pairing.nulls, Arrival::Unordered);
                let index = Arc::new(RowIndex::new(rows, keys, nulls, arrival, &mut |_| Ok(()))?);
                environment.hash_tables().insert(name, HashTable::OfRows(index.clone()));
                Ok(Left::kept(index))
            })
        }))
    }

    /// Keeps only the columns that the join needs. The others become columns of nulls, which take
    /// no room.
    async fn reading(
        pairing: Arc<Pairing>,
        keys: Vec<Expression>,
        mut batches: Batches,
        schema: SchemaRef,
        placing: Option<Placing>,
        context: Arc<TaskContext>,
    ) -> Result<Left> {
        let memory = MemoryConsumer::new(HashJoin::NAME).register(context.memory_pool());
        let width = schema.fields().len();
        let needed =
            Vec::from_iter((0..width).filter(|&it| pairing.needs_column(JoinSide::Left, it)));
        // Those columns, and then any keys that are not among them.
        let mut held = Vec::from_iter(needed.iter().map(|&it| Arc::new(Column::new("", it)) as _));
        let place_of = |key: &Expression| {
            let column = key.downcast_ref::<Column>().map(Column::index);
            needed.iter().position(|&it| Some(it) == column).unwrap_or_else(|| {
                held.push(key.clone());
                held.len() - 1
            })
        };
        let key_places = Vec::from_iter(keys.iter().map(place_of));

        let mut divider = Divider::new(placing, &key_places, held.len());
        while let Some(batch) = batches.try_next().await? {
            if batch.num_rows() > 0 {
                let batch = unshared(batch_of(columns_for(&held, &batch)?, batch.num_rows())?)?;
                memory.try_grow(get_record_batch_memory_size(&batch))?;
                divider.add(batch)?;
            }
        }
        drop(batches);
        let arrival = divider.arrival();
        let (slices, mut pieces) = divider.finish();
        // The parts of a column are freed once every piece has made it whole.
        for (column, expression) in held.iter().enumerate() {
            for parts in pieces.iter_mut().map(|piece| &mut piece[column]) {
                checkpoint()?;
                *parts = vec![match &parts[..] {
                    [] => new_empty_array(&expression.data_type(&schema)?),
                    parts => concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?,
                }];
            }
        }
        let mut rows_left: usize = pieces.iter().map(|piece| piece[0][0].len()).sum();
        let mut indexing = |piece: Vec<Vec<ArrayRef>>| {
            let held = Vec::from_iter(piece.into_iter().flatten());
            let (count, nulls) = (held[0].len(), pairing.nulls);
            let column = |position| match needed.binary_search(&position) {
                Ok(nth) => held[nth].clone(),
                Err(_) => Arc::new(NullArray::new(count)),
            };
            let rows = batch_of((0..width).map(column).collect(), count);
            let keys = key_places.iter().map(|&nth| held[nth].clone()).collect();
            let share = memory.size() as u128 * count as u128 / rows_left.max(1) as u128;
            let memory = memory.split(share as usize);
            rows_left -= count;
            async move {
                let index =
                    RowIndex::new(rows?, keys, nulls, arrival, &mut |it| memory.try_grow(it))?;
                memory.resize(index.bytes().min(memory.size()));
                Ok(Built {
                    index: Arc::new(index),
                    hoisting: Hoisting::default(),
                    _memory: Some(memory),
                })
            }
        };
        Ok(match slices {
            None => Left::Whole(Arc::new(indexing(pieces.remove(0)).await?)),
            Some(slices) => {
                let pieces = pieces.into_iter().map(|piece| coming(indexing(piece)));
                Left::BySlice(slices.into_iter().zip(pieces).collect())
            }
        })
    }
}

pub(super) fn batch_of(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields = columns.iter().map(|it| Field::new("", it.data_type().clone(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
}
