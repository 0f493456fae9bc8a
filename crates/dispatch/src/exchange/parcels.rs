//! Batches into parcels, and pages of parcels into batches.
//!
//! A parcel is an address, a number of rows and a length, each as a variable-length integer, and
//! then one run of [bare columns](crate::transport::ColumnWriter). A page is some whole parcels.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::SchemaRef;
use bytes::{Buf, Bytes};
use datafusion_common::{Result, internal_datafusion_err, internal_err};
use prost::encoding::{decode_varint, encode_varint};
use std::sync::Arc;
use understudy_placement::{BUCKETS, Bucket, Layout};
use understudy_values::{held_bytes, reserve};

use crate::failure::Failure;
use crate::transport::{ColumnWriter, Destination, Run, Shuffle, read_runs};

/// Fewer than one row in this many has to look further than its cell for its range of buckets.
const CELLS_PER_RANGE: usize = 16;

pub struct Parcel<'b> {
    /// `None` if it is for all of them.
    pub consumer: Option<usize>,
    pub run: Run<'b>,
    /// All of its bytes.
    pub whole: &'b [u8],
}

impl<'b> Parcel<'b> {
    pub fn all_in(mut page: &'b [u8]) -> impl Iterator<Item = Result<Parcel<'b>>> {
        let garbled = || internal_datafusion_err!("a page of an exchange is garbled");
        std::iter::from_fn(move || {
            (!page.is_empty()).then(|| Parcel::take_from(&mut page).ok_or_else(garbled))
        })
    }

    fn take_from(page: &mut &'b [u8]) -> Option<Parcel<'b>> {
        let before = *page;
        let mut number = || decode_varint(page).ok().map(|number| number as usize);
        let (address, rows, length) = (number()?, number()?, number()?);
        let run = (rows, page.split_off(..length)?);
        let whole = &before[..before.len() - page.len()];
        Some(Parcel { consumer: address.checked_sub(1), run, whole })
    }
}

/// Makes parcels of one producer's batches.
pub struct Packer {
    schema: SchemaRef,
    sorter: Option<Sorter>,
}

/// Finds the consumer of each row of a shuffle.
pub struct Sorter {
    shuffle: Shuffle,
    layout: Arc<Layout>,
    consumers: usize,
    producer: usize,
    /// Equal cells of the buckets, each with the range in which it begins.
    cells: Vec<u32>,
}

impl Packer {
    pub fn new(
        schema: SchemaRef,
        shuffle: Option<Shuffle>,
        layout: Arc<Layout>,
        producer: usize,
    ) -> Packer {
        Packer { schema, sorter: shuffle.map(|shuffle| Sorter::new(shuffle, layout, producer)) }
    }

    pub fn pack(&self, batch: &RecordBatch) -> Result<Bytes> {
        // Consumers go by the plan's types, and would misread any others.
        let mut columns = batch.columns().iter().zip(self.schema.fields());
        if batch.num_columns() != self.schema.fields().len()
            || !columns.all(|(column, field)| column.data_type().equals_datatype(field.data_type()))
        {
            return internal_err!("a stage gives {} for {}", batch.schema(), self.schema);
        }
        // For the parcels, and for the page that they are copied to.
        reserve(2 * batch.columns().iter().map(|column| held_bytes(column)).sum::<usize>())?;
        let (mut parcels, mut run) = (Vec::new(), Vec::new());
        let mut write = |writer: &ColumnWriter, address: usize, rows: Range<usize>| {
            run.clear();
            writer.write(rows.clone(), &mut run)?;
            for number in [address, rows.len(), run.len()] {
                encode_varint(number as u64, &mut parcels);
            }
            parcels.extend_from_slice(&run);
            Result::<_>::Ok(())
        };
        match &self.sorter {
            _ if batch.num_rows() == 0 => {}
            None => write(&ColumnWriter::new(batch.columns()), 0, 0..batch.num_rows())?,
            Some(sorter) => {
                let (sorted, ends) = sorter.sort(batch)?;
                let (writer, mut start) = (ColumnWriter::new(&sorted), 0);
                for (address, end) in (1..=sorter.consumers).chain([0]).zip(ends) {
                    if start < end {
                        write(&writer, address, start..end)?;
                    }
                    start = end;
                }
            }
        }
        Ok(parcels.into())
    }
}

impl Sorter {
    pub fn new(shuffle: Shuffle, layout: Arc<Layout>, producer: usize) -> Sorter {
        let ranges = &shuffle.ranges;
        assert!(ranges.is_sorted() && ranges[0].0 == Bucket(0));
        let count = (ranges.len() * CELLS_PER_RANGE).next_power_of_two().min(BUCKETS as usize);
        let mut range = 0;
        let cells = (0..BUCKETS).step_by(BUCKETS as usize / count).map(|first| {
            range = range_of(Bucket(first), ranges, range);
            range as u32
        });
        let cells = cells.collect();
        let consumers = ranges.iter().map(|(_, consumer)| consumer + 1).max().unwrap_or_default();
        Sorter { shuffle, layout, consumers, producer, cells }
    }

    /// The columns that are sent, with their rows in order of consumer, and where each one's end.
    /// The rows that are for all of them come last.
    pub fn sort(&self, batch: &RecordBatch) -> Result<(Vec<ArrayRef>, Vec<usize>)> {
        let Shuffle { keys, hashing, ranges, width, skew } = &self.shuffle;
        let keys = Vec::from_iter(keys.iter().map(|&key| batch.column(key).clone()));
        let buckets = self.layout.buckets_of(*hashing, &keys).map_err(Failure::internal)?;
        assert_eq!(buckets.len(), batch.num_rows(), "a shuffle has a key");
        let cell_bits = BUCKETS.ilog2() - self.cells.len().ilog2();
        let mut consumers = Vec::from_iter(buckets.iter().map(|&bucket| {
            let earliest = self.cells[(bucket.0 >> cell_bits) as usize] as usize;
            ranges[range_of(bucket, ranges, earliest)].1 as u32
        }));
        if let Some(place) = self.place_of(skew.popular_go) {
            let rows = (0..buckets.len()).filter(|&row| skew.popular.contains(&buckets[row]));
            rows.for_each(|row| consumers[row] = place);
        }
        if let Some(place) = self.place_of(skew.nulls_go) {
            for nulls in keys.iter().filter_map(|key| key.nulls()) {
                (!nulls.inner()).set_indices().for_each(|row| consumers[row] = place);
            }
        }
        let (mut next, mut total) = (vec![0; self.consumers + 2], 0);
        consumers.iter().for_each(|&consumer| next[consumer as usize] += 1);
        next.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        let mut order = vec![0; consumers.len()];
        for (row, consumer) in (0..).zip(consumers) {
            let place = &mut next[consumer as usize];
            order[*place] = row;
            *place += 1;
        }
        order.truncate(next[self.consumers]);
        Ok((take_arrays(&batch.columns()[..*width], &UInt32Array::from(order), None)?, next))
    }

    /// A consumer, or one of the two places after the last.
    fn place_of(&self, destination: Destination) -> Option<u32> {
        let place = match destination {
            Destination::ByHash => return None,
            Destination::Anywhere => self.producer % self.consumers,
            Destination::Everywhere => self.consumers,
            Destination::Nowhere => self.consumers + 1,
        };
        Some(place as u32)
    }
}

/// Which range has the bucket, given that none before the `earliest` does.
fn range_of(bucket: Bucket, ranges: &[(Bucket, usize)], earliest: usize) -> usize {
    earliest + ranges[earliest + 1..].iter().take_while(|(first, _)| *first <= bucket).count()
}

/// The rows of a page, in batches of about `batch_rows`.
pub(super) fn unpack(
    mut page: Bytes,
    schema: SchemaRef,
    batch_rows: usize,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let next_batch = move |page: &mut Bytes| {
        let (mut runs, mut rows, mut bytes) = (Vec::new(), 0, 0);
        for parcel in Parcel::all_in(page) {
            let Parcel { run, whole, .. } = parcel?;
            if rows > 0 && rows + run.0 > batch_rows {
                break;
            }
            (rows, bytes) = (rows + run.0, bytes + whole.len());
            runs.push(run);
        }
        reserve(bytes)?;
        let batch = read_runs(&mut runs, schema.clone());
        page.advance(bytes);
        batch
    };
    std::iter::from_fn(move || {
        (!page.is_empty()).then(|| next_batch(&mut page).inspect_err(|_| page.clear()))
    })
}
