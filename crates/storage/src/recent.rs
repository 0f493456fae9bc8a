//! Recent rows (the memtable): an append-only run of versions in memory, which a flush will turn
//! into a segment.
//!
//! The last few versions are kept as rows, in the *tail*. A full tail becomes a *chunk* of Arrow
//! arrays, and chunks of similar size are merged, as the digits of a binary counter carry. A run is
//! therefore a handful of chunks. A scan reads them as it does a segment's blocks, and a reader can
//! take its own copy of the run by copying a few pointers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::ArrayRef;
use arrow::compute::concat;
use arrow::datatypes::ToByteSlice;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use understudy_host::miniature::scaled;
use understudy_rows::{Column, ColumnType, Row, TableShape, Value, array_of};
use xxhash_rust::xxh3::xxh3_128;

use crate::column::{check_types, row_bytes, stored_value};
use crate::key::{self, IndexKey};
use crate::zone_map::ZoneMap;

const TAIL_ROWS: usize = 64;
const MAX_CHUNK_ROWS: usize = 8 << 10;
/// Making a tail's arrays takes about as long as this many searches of its rows.
const SEARCHES_TO_EARN_ARRAYS: usize = 3;

/// A row whose values have been checked against its columns.
pub(crate) type SharedRow = Arc<[Value]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Run {
    pub chunks: Vec<Arc<Chunk>>,
    pub tail: Vec<SharedRow>,
    pub tail_columns: Arc<[Column]>,
    /// Those of the tail's columns of fixed width that have been read since it last changed.
    tail_arrays: OnceLock<Box<[OnceLock<ArrayRef>]>>,
    /// One is set by each search of the tail's rows since then.
    tail_searches: [OnceLock<()>; SEARCHES_TO_EARN_ARRAYS],
    pub rows: u32,
    pub decoded_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct Chunk {
    /// No other chunk that this process has made has the same. It is neither saved nor replicated.
    pub serial: u64,
    pub start: u32,
    pub rows: usize,
    pub columns: Arc<[Column]>,
    pub arrays: Vec<ArrayRef>,
    pub zone_maps: Vec<ZoneMap>,
    /// The last set that was [hashed](Self::hash_of), and its hash. A set that has a weak reference
    /// moves when it is changed, so its address stands for its contents.
    last_hashed: Mutex<(Weak<RoaringBitmap>, u128)>,
}

fn next_serial() -> u64 {
    static MADE: AtomicU64 = AtomicU64::new(0);
    MADE.fetch_add(1, Ordering::Relaxed)
}

impl Run {
    pub fn append(&mut self, columns: &[Column], rows: &[SharedRow]) {
        if *self.tail_columns != *columns {
            self.seal_tail();
            self.tail_columns = columns.into();
        }
        self.tail.extend_from_slice(rows);
        (self.tail_arrays, self.tail_searches) = Default::default();
        self.rows += rows.len() as u32;
        self.decoded_bytes += rows.iter().map(|row| row_bytes(row)).sum::<usize>();
        if self.tail.len() >= TAIL_ROWS {
            self.seal_tail();
        }
    }

    /// An estimate, which counts what each column of a chunk and each value of the tail costs.
    pub fn memory_bytes(&self) -> usize {
        const ARRAY_BYTES: usize = 256;
        let arrays: usize = self.chunks.iter().map(|chunk| chunk.arrays.len()).sum();
        let tail_values = (self.tail.len() + 1) * self.tail_columns.len();
        self.decoded_bytes + arrays * ARRAY_BYTES + tail_values * size_of::<Value>()
    }

    pub fn tail_start(&self) -> u32 {
        self.rows - self.tail.len() as u32
    }

    pub fn tail_array(&self, index: usize) -> ArrayRef {
        if !self.keeps_tail_array(index) {
            return self.new_tail_array(index);
        }
        // They outlive the statement that asks, which must not be charged for them.
        understudy_budget::uncounted(|| {
            let none = || self.tail_columns.iter().map(|_| OnceLock::new()).collect();
            self.tail_arrays.get_or_init(none)[index]
                .get_or_init(|| self.new_tail_array(index))
                .clone()
        })
    }

    fn keeps_tail_array(&self, index: usize) -> bool {
        !matches!(self.tail_columns[index].column_type, ColumnType::Text | ColumnType::Bytes)
    }

    pub fn kept_tail_array(&self, index: usize) -> Option<&ArrayRef> {
        self.tail_arrays.get()?[index].get()
    }

    /// Notes a search of these columns of the tail, and says whether to make it in their arrays.
    /// Each row is a miss of the processor's cache, so a tail that seldom changes earns them.
    pub fn searches_tail_arrays(&self, mut columns: impl Iterator<Item = usize> + Clone) -> bool {
        columns.clone().all(|index| self.kept_tail_array(index).is_some())
            || (self.tail_searches.iter().all(|search| search.set(()).is_err())
                && columns.all(|index| self.keeps_tail_array(index)))
    }

    fn new_tail_array(&self, index: usize) -> ArrayRef {
        array_of(self.tail_columns[index].column_type, self.tail.iter().map(|row| &row[index]))
            .expect("rows are checked when their write is planned")
    }

    fn seal_tail(&mut self) {
        if self.tail.is_empty() {
            return;
        }
        let arrays: Vec<_> =
            (0..self.tail_columns.len()).map(|index| self.new_tail_array(index)).collect();
        let mut chunk = Chunk {
            serial: next_serial(),
            start: self.tail_start(),
            rows: self.tail.len(),
            columns: self.tail_columns.clone(),
            zone_maps: arrays.iter().map(|array| ZoneMap::of(array)).collect(),
            arrays,
            last_hashed: Mutex::default(),
        };
        self.tail.clear();
        (self.tail_arrays, self.tail_searches) = Default::default();
        while let Some(earlier) = self.chunks.pop_if(|earlier| earlier.should_absorb(&chunk)) {
            chunk = earlier.followed_by(&chunk);
        }
        self.chunks.push(Arc::new(chunk));
    }

    /// The chunk that holds `position`, or `None` if the position is in the tail.
    pub fn chunk_containing(&self, position: u32) -> Option<&Chunk> {
        let earlier =
            self.chunks.partition_point(|chunk| chunk.start + chunk.rows as u32 <= position);
        self.chunks.get(earlier).map(Arc::as_ref)
    }

    pub fn row(&self, columns: &[Column], position: u32) -> Row {
        match self.chunk_containing(position) {
            Some(chunk) => {
                let offset = (position - chunk.start) as usize;
                project(&chunk.columns, columns, |index| stored_value(&chunk.arrays[index], offset))
            }
            None => {
                let row = &self.tail[(position - self.tail_start()) as usize];
                project(&self.tail_columns, columns, |index| row[index].clone())
            }
        }
    }

    /// Every column that some row was written with, perhaps more than once.
    pub fn columns(&self) -> impl Iterator<Item = &Column> {
        self.chunks.iter().flat_map(|chunk| chunk.columns.iter()).chain(self.tail_columns.iter())
    }
}

/// A row of the `wanted` columns, given the value of each `stored` one by its index.
pub(crate) fn project(stored: &[Column], wanted: &[Column], value: impl Fn(usize) -> Value) -> Row {
    let value_of = |column: &Column| match stored.iter().position(|stored| stored == column) {
        Some(index) => value(index),
        None => column.missing.clone(),
    };
    wanted.iter().map(value_of).collect()
}

impl Chunk {
    /// A hash of those of its positions that are in `hidden`.
    pub fn hash_of(&self, hidden: &Arc<RoaringBitmap>) -> u128 {
        if let (set, hash) = &*self.last_hashed.lock()
            && std::ptr::eq(set.as_ptr(), Arc::as_ptr(hidden))
        {
            return *hash;
        }
        let own = self.start..self.start + self.rows as u32;
        let mut positions = vec![0; hidden.range_cardinality(own.clone()) as usize];
        let hash = xxh3_128(hidden.range(own).next_many(&mut positions).to_byte_slice());
        *self.last_hashed.lock() = (Arc::downgrade(hidden), hash);
        hash
    }

    fn should_absorb(&self, next: &Chunk) -> bool {
        self.rows < 2 * next.rows
            && self.rows + next.rows <= scaled(MAX_CHUNK_ROWS)
            && self.columns == next.columns
    }

    fn followed_by(&self, next: &Chunk) -> Chunk {
        let join = |(ours, theirs): (&ArrayRef, &ArrayRef)| {
            concat(&[ours, theirs]).expect("the types are equal")
        };
        Chunk {
            last_hashed: Mutex::default(),
            serial: next_serial(),
            start: self.start,
            rows: self.rows + next.rows,
            columns: self.columns.clone(),
            arrays: self.arrays.iter().zip(&next.arrays).map(join).collect(),
            zone_maps: self
                .zone_maps
                .iter()
                .zip(&next.zone_maps)
                .map(|(ours, theirs)| ours.followed_by(theirs))
                .collect(),
        }
    }

    fn to_rows(&self) -> Vec<SharedRow> {
        (0..self.rows)
            .map(|row| self.arrays.iter().map(|array| stored_value(array, row)).collect())
            .collect()
    }
}

/// A run is saved as the appends that rebuild it.
impl Serialize for Run {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let chunks = self.chunks.iter().map(|chunk| (&chunk.columns, chunk.to_rows()));
        serializer.collect_seq(chunks.chain([(&self.tail_columns, self.tail.clone())]))
    }
}

impl<'de> Deserialize<'de> for Run {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Run, D::Error> {
        let mut run = Run::default();
        for (columns, rows) in Vec::<(Vec<Column>, Vec<SharedRow>)>::deserialize(deserializer)? {
            let check =
                |row: &SharedRow| check_types(row, columns.iter().map(|column| column.column_type));
            rows.iter().try_for_each(check).map_err(serde::de::Error::custom)?;
            run.append(&columns, &rows);
        }
        Ok(run)
    }
}

/// A hash index from each key to its versions in a run. Only writers use it, and they hold the
/// slice's lock, so it is never copied.
#[derive(Default)]
pub(crate) struct RunIndex {
    newest: HashMap<IndexKey, u32, FixedState>,
    /// For each position, that of the previous version of the same key.
    previous: Vec<Option<u32>>,
    /// An estimate.
    pub memory_bytes: usize,
}

impl RunIndex {
    pub fn of(shape: &TableShape, run: &Run) -> RunIndex {
        let columns: Vec<_> =
            key::index_columns(shape).iter().map(|&at| shape.columns[at].clone()).collect();
        let (mut index, mut buffer) = (RunIndex::default(), Vec::new());
        for position in 0..run.rows {
            index.push(&run.row(&columns, position), &mut buffer);
        }
        index
    }

    pub fn append(&mut self, shape: &TableShape, rows: &[SharedRow]) {
        let (columns, mut buffer) = (key::index_columns(shape), Vec::with_capacity(64));
        for row in rows {
            self.push(columns.iter().map(|&at| &row[at]), &mut buffer);
        }
    }

    fn push<'v>(&mut self, key: impl IntoIterator<Item = &'v Value>, buffer: &mut Vec<u8>) {
        buffer.clear();
        key.into_iter().for_each(|value| key::encode(value, buffer));
        self.memory_bytes += 2 * size_of::<(IndexKey, u32)>() + buffer.len();
        let position = self.previous.len() as u32;
        self.previous.push(self.newest.insert(IndexKey::from_slice(buffer), position));
    }

    /// The distinct keys of the run, in no particular order.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.newest.keys().map(IndexKey::as_slice)
    }

    /// The positions of a key's versions, newest first.
    pub fn versions(&self, key: &[u8]) -> impl Iterator<Item = u32> {
        std::iter::successors(self.newest.get(key).copied(), |&position| {
            self.previous[position as usize]
        })
    }
}

#[cfg(test)]
mod tests {
    use understudy_host::codec::{decode, encode};
    use understudy_rows::{ColumnId, ColumnType};

    use super::*;

    #[test]
    fn a_saved_row_of_the_wrong_width_or_type_does_not_decode() {
        let column =
            |id| Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Null };
        let decodes = |row: &[Value]| {
            let saved = vec![(vec![column(0), column(1)], vec![row])];
            decode::<Run>(&encode(&saved)).is_ok()
        };
        assert!(decodes(&[Value::Integer(1), Value::Integer(2)]));
        assert!(!decodes(&[Value::Integer(1)]));
        assert!(!decodes(&[Value::Integer(1), Value::Text("two".into())]));
    }

    #[test]
    fn a_chunk_hashes_exactly_its_own_hidden_positions_and_follows_their_changes() {
        let column =
            Column { id: ColumnId(0), column_type: ColumnType::Int32, missing: Value::Null };
        let mut run = Run::default();
        for rows in [7001, 3003] {
            run.append(std::slice::from_ref(&column), &vec![[Value::Null].into(); rows]);
        }
        let (chunk, own) = (&run.chunks[1], 7001..10_004);
        for step in [1, 2, 9] {
            let mut hidden = Arc::new(RoaringBitmap::from_iter((0..12_000).step_by(step)));
            Arc::make_mut(&mut hidden).optimize();
            for changed in [0, 7001, 8000, 10_003, 10_004] {
                let positions = Vec::from_iter(hidden.iter().filter(|it| own.contains(it)));
                let expected = xxh3_128(positions.to_byte_slice());
                assert_eq!([chunk.hash_of(&hidden), chunk.hash_of(&hidden)], [expected; 2]);
                let hidden = Arc::make_mut(&mut hidden);
                _ = hidden.remove(changed) || hidden.insert(changed);
            }
        }
    }
}
