//! A page of a segment's key index.
//!
//! It is stored as a block is: each column of the key by itself, and then the positions and the
//! stamps. Sorted keys are mostly runs and small differences, as are the positions of rows that
//! were written together, so an entry often takes less than a byte.

use arrow::array::ArrayRef;
use bytes::Bytes;
use understudy_placement::Timestamp;
use understudy_rows::ColumnType;

use crate::encoding::{ColumnWriter, Input, Integers, MAX_ROWS, StoredColumn};
use crate::key::{Keys, put_number};
use crate::store::{DecodeResult, Decoded};

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub position: u32,
    pub replaced: bool,
    /// The later of the version's two stamps.
    pub stamp: Timestamp,
}

#[derive(Default)]
pub(super) struct Page {
    pub keys: Keys,
    pub entries: Vec<Entry>,
}

impl Page {
    pub fn write(key: impl Iterator<Item = ArrayRef>, entries: &[Entry], into: &mut Vec<u8>) {
        put_number(entries.len() as u64, into);
        // With no blocks to share the cost, nothing is trained.
        key.for_each(|array| _ = ColumnWriter::new(0).write(&array, into));
        Integers::write(&Vec::from_iter(entries.iter().map(|it| it.position.into())), into);
        Integers::write(&Vec::from_iter(entries.iter().map(|it| it.replaced.into())), into);
        Integers::write(&Vec::from_iter(entries.iter().map(|it| it.stamp.0 as i64)), into);
    }

    pub fn read(bytes: Bytes, key_types: &[ColumnType]) -> DecodeResult<Page> {
        let mut input = Input::new(bytes);
        let (rows, mut key) = (input.count(MAX_ROWS)?, Vec::new());
        for &column_type in key_types {
            key.push(StoredColumn::read(&mut input, column_type, rows)?.slice(0..rows)?);
        }
        let mut next = || Integers::read(&mut input, rows);
        let positions = next()?.map(0..rows, |position| position as u32);
        let replaced = next()?.map(0..rows, |replaced| replaced != 0);
        let stamps = next()?.map(0..rows, |stamp| Timestamp(stamp as u64));
        let entries = positions.into_iter().zip(replaced).zip(stamps);
        let entry = |((position, replaced), stamp)| Entry { position, replaced, stamp };
        Ok(Page { keys: Keys::of_columns(&key, rows), entries: entries.map(entry).collect() })
    }
}

impl Decoded for Page {
    fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + self.entries.capacity() * size_of::<Entry>()
    }
}
