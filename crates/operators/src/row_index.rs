//! One side of a hash join, with the index of its keys.

use std::hash::Hash;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{NullEquality, Result};
use datafusion::physical_expr::PhysicalExpr;
use understudy_kernels::{Arrival, KeyIndex};
use xxhash_rust::xxh3::Xxh3;

pub struct RowIndex {
    pub rows: RecordBatch,
    pub keys: KeyIndex,
    /// Of any keys that are kept and are not among the rows' columns.
    key_bytes: usize,
}

impl RowIndex {
    /// As [`KeyIndex::new`].
    pub fn new(
        rows: RecordBatch,
        keys: Vec<ArrayRef>,
        nulls: NullEquality,
        arrival: Arrival,
        reserve: &mut dyn FnMut(usize) -> Result<()>,
    ) -> Result<RowIndex> {
        let is_apart = |key: &&ArrayRef| !rows.columns().iter().any(|it| Arc::ptr_eq(it, key));
        let bytes = keys.iter().filter(is_apart).map(|key| key.get_array_memory_size()).sum();
        let keys = KeyIndex::new(keys, nulls, arrival, reserve)?;
        Ok(RowIndex { key_bytes: if keys.keeps_keys() { bytes } else { 0 }, rows, keys })
    }

    /// A hash of all that the index of a whole broadcast depends on, but for its rows.
    pub fn name(keys: &[Arc<dyn PhysicalExpr>], nulls: NullEquality, schema: &SchemaRef) -> u128 {
        let mut hasher = Xxh3::new();
        (keys, nulls, schema).hash(&mut hasher);
        hasher.digest128()
    }

    /// About what it takes, with its rows.
    pub fn bytes(&self) -> usize {
        const FIXED_BYTES: usize = 1 << 10;
        FIXED_BYTES + self.keys.bytes() + self.key_bytes + get_record_batch_memory_size(&self.rows)
    }
}
