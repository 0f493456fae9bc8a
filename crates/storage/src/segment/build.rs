//! Writing segments from rows in memory. Bulk writes, flushes and compactions all end here.
//!
//! The caller has already sorted the rows by key, in order to find duplicates or versions. That
//! order becomes the key index. A stable sort by the table's sort order then gives the order of the
//! file. Rows that would overfill one segment are cut into several that do not overlap.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt32Array};
use arrow::error::ArrowError;
use understudy_formats::Encoded;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{Column, TableShape};

use super::filter::KeyFilter;
use super::index::{Entry, encode_page};
use super::parquet::FileWriter;
use super::{CREATED, Directory, REPLACED, Segment};
use crate::Result;
use crate::column::{decoded_bytes, take};
use crate::file::Piece;
use crate::interned::intern;
use crate::key::{self, Keys};
use crate::settings::weight;
use crate::store::Store;
use crate::zone_map::{SUMMARIZED_COLUMNS, ZoneMap, ZoneMaps};

const QUANTILES: usize = 9;
/// A segment's summary stays in memory, and is in every checkpoint. So its keys are cut short.
const MAX_SUMMARY_KEY_BYTES: usize = 256;

/// A version's [`CREATED`] and [`REPLACED`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Stamps {
    pub created: Timestamp,
    pub replaced: Timestamp,
}

impl Stamps {
    fn latest(self) -> Timestamp {
        self.created.max(self.replaced)
    }

    fn is_replaced(self) -> bool {
        self.replaced != Timestamp(0)
    }
}

/// The rows to be written, which are not yet in the table's sort order.
pub(crate) struct Unsorted<'a> {
    pub shape: &'a TableShape,
    /// An array for each column of the shape.
    pub arrays: &'a [ArrayRef],
    /// Each row's index key.
    pub keys: &'a Keys,
    /// The rows to write, in the order of the index.
    pub by_key: &'a [u32],
    /// The stamps of each row. It may be empty if no row has any.
    pub stamps: &'a [Stamps],
    /// The key index serves only writers, so it leaves out the stamps up to this.
    pub horizon: Timestamp,
}

pub(crate) struct Built {
    pub segments: Vec<Arc<Segment>>,
    /// For each row, its offset in the concatenation of the segments.
    pub offsets: Vec<u32>,
}

pub(crate) fn build(store: &Store, slice: SliceId, rows: &Unsorted<'_>) -> Result<Built> {
    let order_columns = rows.shape.order.iter().map(|&position| &rows.arrays[position]);
    let (order_keys, sorted) = if rows.shape.order == key::index_columns(rows.shape) {
        (Cow::Borrowed(rows.keys), Cow::Borrowed(rows.by_key))
    } else {
        let order_keys = Keys::of_columns(order_columns, rows.keys.len());
        let sorted = order_keys.sort(rows.by_key.iter().copied());
        (Cow::Owned(order_keys), Cow::Owned(sorted))
    };
    let mut offsets = vec![u32::MAX; rows.keys.len()];
    for (offset, &row) in sorted.iter().enumerate() {
        offsets[row as usize] = offset as u32;
    }

    let full = store.settings.segment_rows;
    let bytes = rows.arrays.iter().map(|array| decoded_bytes(array)).sum();
    let count = ((weight(sorted.len(), bytes) + full / 2) / full).max(1);
    let rows_each = sorted.len().div_ceil(count).max(1);
    let mut indexes = Vec::from_iter((0..count).map(|_| Vec::with_capacity(rows_each)));
    for &row in rows.by_key {
        let offset = offsets[row as usize] as usize;
        indexes[offset / rows_each].push((row, (offset % rows_each) as u32));
    }

    let write = |(sorted, index): (&[u32], &Vec<(u32, u32)>)| {
        SegmentBuilder { store, rows, order_keys: &order_keys, sorted, index }.write(slice)
    };
    let segments = sorted.chunks(rows_each).zip(&indexes).map(write).collect::<Result<_>>()?;
    Ok(Built { segments, offsets })
}

/// A short key that is not greater than `key`.
fn cut_down(key: &[u8]) -> &[u8] {
    &key[..key.len().min(MAX_SUMMARY_KEY_BYTES)]
}

/// A short key that is not less than `key`.
fn cut_up(key: &[u8]) -> Vec<u8> {
    match cut_down(key).iter().rposition(|&byte| byte < u8::MAX) {
        Some(last) if key.len() > MAX_SUMMARY_KEY_BYTES => {
            [&key[..last], &[key[last] + 1]].concat()
        }
        _ => key.to_vec(),
    }
}

/// Writes one segment's share of the rows.
struct SegmentBuilder<'a> {
    store: &'a Store,
    rows: &'a Unsorted<'a>,
    order_keys: &'a Keys,
    /// The rows in the order of the file.
    sorted: &'a [u32],
    /// The rows in the order of the index, each with its position in the file.
    index: &'a [(u32, u32)],
}

impl SegmentBuilder<'_> {
    fn write(&self, slice: SliceId) -> Result<Arc<Segment>> {
        assert_eq!(self.index.len(), self.sorted.len(), "the key index lists each version once");
        let stamps = || self.sorted.iter().map(|&row| self.stamps_of(row));
        let newest_stamp = stamps().map(Stamps::latest).max().unwrap_or_default();
        let stamped = newest_stamp != Timestamp(0);
        let mut columns = self.rows.shape.columns.clone();
        columns.extend([CREATED, REPLACED].into_iter().filter(|_| stamped));

        let block_rows = self.store.settings.block_rows;
        let blocks: Vec<_> =
            self.sorted.chunks(block_rows).map(|rows| self.gather(rows, stamped)).collect();
        let (bytes, directory, zone_maps) =
            self.encode(&columns, &blocks).map_err(ArrowError::from)?;

        let mut key_range = Keys::default();
        key_range.push(cut_down(self.key_of(self.index[0].0)));
        key_range.push(&cut_up(self.key_of(self.index[self.index.len() - 1].0)));
        let segment = Segment {
            file: self.store.new_file(slice),
            file_bytes: bytes.len() as u64,
            rows: self.sorted.len() as u32,
            decoded_bytes: blocks.iter().flatten().map(|(array, _)| decoded_bytes(array)).sum(),
            block_rows: block_rows as u32,
            columns: intern(Arc::new(columns)),
            zone_maps: self.summarize(zone_maps),
            key_range,
            quantiles: self.quantiles(),
            newest_stamp,
            before_images: stamps().filter(|stamps| stamps.is_replaced()).count() as u32,
            directory,
        };
        self.store.write(segment, bytes)
    }

    fn summarize(&self, zone_maps: Vec<ZoneMap>) -> ZoneMaps {
        let TableShape { columns, key, order, .. } = self.rows.shape;
        let shorten = |(position, zone_map): (usize, ZoneMap)| {
            let is_far = (SUMMARIZED_COLUMNS..columns.len()).contains(&position);
            match is_far && !key.contains(&position) && !order.contains(&position) {
                true => zone_map.without_bounds(),
                false => zone_map,
            }
        };
        zone_maps.into_iter().enumerate().map(shorten).collect()
    }

    fn gather(&self, rows: &[u32], stamped: bool) -> Vec<(ArrayRef, ZoneMap)> {
        let indices = UInt32Array::from(rows.to_vec());
        let mut arrays: Vec<ArrayRef> =
            self.rows.arrays.iter().map(|array| take(array, &indices)).collect();
        if stamped {
            let stamps = || rows.iter().map(|&row| self.stamps_of(row));
            arrays.push(Arc::new(Int64Array::from_iter_values(
                stamps().map(|of| of.created.0 as i64),
            )));
            arrays.push(Arc::new(Int64Array::from_iter_values(
                stamps().map(|of| of.replaced.0 as i64),
            )));
        }
        arrays.into_iter().map(|array| (array.clone(), ZoneMap::of(&array))).collect()
    }

    /// Returns the bytes of the file, the location of its directory, and the zone map of each whole
    /// column.
    fn encode(
        &self,
        columns: &[Column],
        blocks: &[Vec<(ArrayRef, ZoneMap)>],
    ) -> parquet::errors::Result<(Vec<u8>, Piece, Vec<ZoneMap>)> {
        let whole = |column: usize| {
            blocks[1..]
                .iter()
                .fold(blocks[0][column].1.clone(), |all, block| all.followed_by(&block[column].1))
        };
        let zone_maps: Vec<ZoneMap> = (0..columns.len()).map(whole).collect();
        let mut writer = FileWriter::new(
            columns.iter().zip(zone_maps.iter().map(|zone_map| zone_map.has_nulls)),
            &self.rows.shape.key,
        )?;

        let mut listed_blocks = Vec::new();
        for block in blocks {
            let (arrays, zone_maps): (Vec<_>, Vec<_>) = block.iter().cloned().unzip();
            listed_blocks.push(writer.write_block(&arrays)?.into_iter().zip(zone_maps).collect());
        }

        let (mut index_pages, mut last_key_of_page, mut bytes) =
            (Vec::new(), Keys::default(), Vec::new());
        for page in self.index.chunks(self.store.settings.index_page_keys) {
            bytes.clear();
            encode_page(page.iter().map(|&(row, position)| self.entry(row, position)), &mut bytes);
            index_pages.push(writer.write_piece(&bytes)?);
            last_key_of_page.push(self.key_of(page[page.len() - 1].0));
        }

        let filter = writer.write_piece(&self.filter().0)?;
        let directory = Directory { blocks: listed_blocks, index_pages, last_key_of_page, filter };
        let directory = writer.write_piece(Encoded::of(&directory).bytes())?;
        Ok((writer.finish()?, directory, zone_maps))
    }

    fn entry(&self, row: u32, position: u32) -> (&[u8], Entry) {
        let stamps = self.stamps_of(row);
        let stamp = Some(stamps.latest()).filter(|it| *it > self.rows.horizon).unwrap_or_default();
        (self.key_of(row), Entry { position, replaced: stamps.is_replaced(), stamp })
    }

    fn filter(&self) -> KeyFilter {
        let prefix_columns = key::prefix_columns(self.rows.shape);
        let mut hashes = Vec::with_capacity(self.index.len());
        let mut last_prefix = None;
        for key in self.index.iter().map(|&(row, _)| self.key_of(row)) {
            hashes.push(KeyFilter::hash(key));
            if prefix_columns < self.rows.shape.key.len()
                && !last_prefix.is_some_and(|last| key.starts_with(last))
            {
                hashes.push(KeyFilter::hash(last_prefix.insert(key::prefix(key, prefix_columns))));
            }
        }
        KeyFilter::of(&hashes)
    }

    /// Takes each key from the middle of an equal share of the rows, so that a few outliers at
    /// either end do not count.
    fn quantiles(&self) -> Keys {
        let mut quantiles = Keys::default();
        for share in 0..QUANTILES {
            let row = self.sorted[(2 * share + 1) * self.sorted.len() / (2 * QUANTILES)];
            let parts = [self.order_keys.get(row as usize), self.key_of(row)];
            quantiles.push(cut_down(&parts.map(cut_down).concat()));
        }
        quantiles
    }

    fn key_of(&self, row: u32) -> &[u8] {
        self.rows.keys.get(row as usize)
    }

    fn stamps_of(&self, row: u32) -> Stamps {
        self.rows.stamps.get(row as usize).copied().unwrap_or_default()
    }
}
