//! Writing segments from rows in memory. Bulk writes, flushes and compactions all end here.
//!
//! The caller has already sorted the rows by key, in order to find duplicates or versions. That
//! order becomes the key index. A stable sort by the table's sort order then gives the order of the
//! file. Rows that would overfill one segment are cut into several that do not overlap.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt32Array};
use understudy_formats::{Encoded, Format};
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{TableShape, Value};

use super::filter::KeyFilter;
use super::index_page::{Entry, Page};
use super::{CREATED, Directory, Footer, KeyIndex, REPLACED, Segment};
use crate::Result;
use crate::column::{decoded_bytes, decoded_bytes_by_row, stored_value, take};
use crate::encoding::ColumnWriter;
use crate::file::{HEADER_BYTES, Piece, append_footer};
use crate::interned::intern;
use crate::key::{self, Keys};
use crate::settings::{ORDINARY_ROW_BYTES, weight};
use crate::sorting::sorted_by;
use crate::store::Store;
use crate::zone_map::{SUMMARIZED_COLUMNS, ZoneMap, ZoneMaps};

/// The size of a page of the filter, in words for each key in a page of the index.
const FILTER_PAGE_WORDS_PER_KEY: usize = 2;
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
    let order = Vec::from_iter(rows.shape.order.iter().map(|&position| &rows.arrays[position]));
    let sorted = match key::index_columns(rows.shape).starts_with(&rows.shape.order) {
        true => Cow::Borrowed(rows.by_key),
        false => Cow::Owned(sorted_by(&order, rows.by_key)),
    };
    let mut offsets = vec![u32::MAX; rows.keys.len()];
    for (offset, &row) in sorted.iter().enumerate() {
        offsets[row as usize] = offset as u32;
    }

    let starts = segment_starts(rows, &sorted, store.settings.segment_rows);
    let ends = starts.iter().copied().skip(1).chain([sorted.len()]);
    let shares = Vec::from_iter(starts.iter().zip(ends).map(|(&start, end)| &sorted[start..end]));
    let mut indexes = Vec::from_iter(shares.iter().map(|share| Vec::with_capacity(share.len())));
    for &row in rows.by_key {
        let offset = offsets[row as usize] as usize;
        let nth = starts.partition_point(|&start| start <= offset) - 1;
        indexes[nth].push((row, (offset - starts[nth]) as u32));
    }

    let write = |(sorted, index): (&[u32], &Vec<(u32, u32)>)| {
        SegmentBuilder { store, rows, sorted, index }.write(slice)
    };
    let segments = shares.into_iter().zip(&indexes).map(write).collect::<Result<_>>()?;
    Ok(Built { segments, offsets })
}

/// Where in `sorted` each segment begins. They get equal shares of the weight, and not of the rows,
/// because the table's order may bring all its wide rows together.
fn segment_starts(rows: &Unsorted<'_>, sorted: &[u32], full: usize) -> Vec<usize> {
    let by_row = decoded_bytes_by_row(rows.arrays, rows.keys.len());
    let bytes = || sorted.iter().map(|&row| by_row[row as usize]);
    let count = ((weight(sorted.len(), bytes().sum()) + full / 2) / full).max(1);
    let sizes = || bytes().map(|bytes| bytes.max(ORDINARY_ROW_BYTES));
    let share = sizes().sum::<usize>().div_ceil(count).next_multiple_of(ORDINARY_ROW_BYTES);
    let (mut starts, mut before, mut next_start) = (Vec::with_capacity(count), 0, 0);
    for (offset, size) in sizes().enumerate() {
        if before >= next_start {
            starts.push(offset);
            next_start = (before / share + 1) * share;
        }
        before += size;
    }
    starts
}

/// Some rows of an array. Those that came in order are not copied.
fn pick(array: &ArrayRef, rows: &UInt32Array) -> ArrayRef {
    let pairs = rows.values().iter().zip(&rows.values()[1..]);
    let follow = pairs.fold(true, |all, (&row, &next)| all & (row.wrapping_add(1) == next));
    if follow { array.slice(rows.value(0) as usize, rows.len()) } else { take(array, rows) }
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

/// Assembles a file's columns in memory, one after another.
struct FileBuilder {
    /// The rows of each block.
    rows: Vec<UInt32Array>,
    bytes: Vec<u8>,
    blocks: Vec<Vec<(Piece, ZoneMap)>>,
    /// That of each whole column.
    zone_maps: Vec<ZoneMap>,
    decoded_bytes: usize,
}

impl FileBuilder {
    fn new(sorted: &[u32], block_rows: usize) -> FileBuilder {
        let rows = Vec::from_iter(sorted.chunks(block_rows).map(|rows| rows.to_vec().into()));
        let (bytes, blocks) = (vec![0; HEADER_BYTES], vec![Vec::new(); rows.len()]);
        FileBuilder { rows, bytes, blocks, zone_maps: Vec::new(), decoded_bytes: 0 }
    }

    fn add_column(&mut self, values_of: impl Fn(&UInt32Array) -> ArrayRef) {
        let (mut writer, mut whole) = (ColumnWriter::new(self.rows.len()), None::<ZoneMap>);
        for (rows, block) in self.rows.iter().zip(&mut self.blocks) {
            let array = values_of(rows);
            let mut telling = None;
            let piece = Piece::append(&mut self.bytes, |into| telling = writer.write(&array, into));
            let zone_map =
                ZoneMap::of(&telling.map_or(array.clone(), |it| take(&array, &it.into())));
            whole = Some(whole.map_or_else(|| zone_map.clone(), |it| it.followed_by(&zone_map)));
            self.decoded_bytes += decoded_bytes(&array);
            block.push((piece, zone_map));
        }
        self.zone_maps.extend(whole);
    }
}

/// Writes one segment's share of the rows.
struct SegmentBuilder<'a> {
    store: &'a Store,
    rows: &'a Unsorted<'a>,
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
        let mut file = FileBuilder::new(self.sorted, block_rows);
        for array in self.rows.arrays {
            file.add_column(|rows| pick(array, rows));
        }
        let both: [fn(Stamps) -> Timestamp; 2] = [|it| it.created, |it| it.replaced];
        for stamp in both.into_iter().filter(|_| stamped) {
            file.add_column(|rows| {
                let stamps = rows.values().iter().map(|&row| stamp(self.stamps_of(row)).0 as i64);
                Arc::new(Int64Array::from_iter_values(stamps))
            });
        }
        let FileBuilder { mut bytes, blocks, zone_maps, decoded_bytes, .. } = file;
        let key_index = Encoded::of(&self.write_key_index(&zone_maps, &mut bytes));
        let key_index = Piece::append(&mut bytes, |into| into.extend(key_index.bytes()));
        let directory = Encoded::of(&Directory { blocks, key_index });
        let directory = Piece::append(&mut bytes, |into| into.extend(directory.bytes()));
        let (rows, block_rows) = (self.sorted.len() as u32, block_rows as u32);
        let footer = Footer { format: Format::CURRENT, columns, rows, block_rows, directory };
        append_footer(&mut bytes, &footer);

        let mut key_range = Keys::default();
        key_range.push(cut_down(self.key_of(self.index[0].0)));
        key_range.push(&cut_up(self.key_of(self.index[self.index.len() - 1].0)));
        let segment = Segment {
            file: self.store.new_file(slice),
            file_bytes: bytes.len() as u64,
            rows,
            decoded_bytes,
            block_rows,
            columns: intern(Arc::new(footer.columns)),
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

    /// Appends the pages of the key index and of its filter.
    fn write_key_index(&self, zone_maps: &[ZoneMap], file: &mut Vec<u8>) -> KeyIndex {
        let (Unsorted { shape, arrays, .. }, settings) = (self.rows, &self.store.settings);
        let (key, prefix_columns) = (key::index_columns(shape), key::prefix_columns(shape));
        let (mut pages, mut last_key_of_page) = (Vec::new(), Keys::default());
        for page in self.index.chunks(settings.index_page_keys) {
            let rows = UInt32Array::from_iter_values(page.iter().map(|&(row, _)| row));
            let entries = Vec::from_iter(page.iter().map(|&(row, at)| self.entry(row, at)));
            let key = key.iter().map(|&position| pick(&arrays[position], &rows));
            pages.push(Piece::append(file, |into| Page::write(key, &entries, into)));
            last_key_of_page.push(self.key_of(page[page.len() - 1].0));
        }

        let keys = || self.index.iter().map(|&(row, _)| self.key_of(row));
        let (mut hashes, mut last_prefix) = (Vec::new(), None);
        for whole in keys().take_while(|_| prefix_columns < key.len()) {
            if !last_prefix.is_some_and(|last| whole.starts_with(last)) {
                hashes
                    .push(KeyFilter::hash(last_prefix.insert(key::prefix(whole, prefix_columns))));
            }
        }
        let later = key[prefix_columns..].iter().map(|&position| &zone_maps[position]);
        let filtered_columns = self.is_dense(hashes.len(), later).then_some(prefix_columns);
        if filtered_columns.is_none() {
            hashes.extend(keys().map(KeyFilter::hash));
        }
        let filter =
            KeyFilter::write(&hashes, FILTER_PAGE_WORDS_PER_KEY * settings.index_page_keys, file);
        let key_types = key.iter().map(|&position| shape.columns[position].column_type).collect();
        KeyIndex { key_types, pages, last_key_of_page, filter, filtered_columns }
    }

    /// Whether the segment holds a good share of all the keys that its `prefixes` and the zone maps
    /// of the key's `later` columns allow, as it does of the lines of its receipts. A filter of
    /// whole keys would then rule out little that one of the prefixes does not.
    fn is_dense<'z>(&self, prefixes: usize, mut later: impl Iterator<Item = &'z ZoneMap>) -> bool {
        const POSSIBLE_PER_KEY: u64 = 16;
        let possible =
            later.try_fold(prefixes as u64, |keys, zone_map| match zone_map.bounds()? {
                (Value::Integer(low), Value::Integer(high)) => {
                    keys.checked_mul(high.abs_diff(*low).checked_add(1)?)
                }
                _ => None,
            });
        possible
            .is_some_and(|keys| (1..=POSSIBLE_PER_KEY * self.index.len() as u64).contains(&keys))
    }

    fn entry(&self, row: u32, position: u32) -> Entry {
        let stamps = self.stamps_of(row);
        let stamp = Some(stamps.latest()).filter(|it| *it > self.rows.horizon).unwrap_or_default();
        Entry { position, replaced: stamps.is_replaced(), stamp }
    }

    /// Takes each key from the middle of an equal share of the rows, so that a few outliers at
    /// either end do not count.
    fn quantiles(&self) -> Keys {
        let (Unsorted { shape, arrays, .. }, mut quantiles) = (self.rows, Keys::default());
        for share in 0..QUANTILES {
            let row = self.sorted[(2 * share + 1) * self.sorted.len() / (2 * QUANTILES)];
            let mut order_key = Vec::new();
            for &position in &shape.order {
                key::encode(&stored_value(&arrays[position], row as usize), &mut order_key);
            }
            let parts = [&order_key[..], self.key_of(row)];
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
