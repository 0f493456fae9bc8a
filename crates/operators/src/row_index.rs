//! A hash index of the rows of one batch, for the joins of compiled plans.

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Date32Type, Int32Type, Int64Type};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{NullEquality, Result};
use datafusion::physical_plan::joins::utils::JoinKeyComparator;

/// Ends a chain.
const NO_ROW: u32 = u32::MAX;

/// 2^64 divided by the golden ratio, which spreads consecutive integers evenly.
const SPREAD: u64 = 0x9E37_79B9_7F4A_7C15;

/// Its keys must not be floats, which can be equal without having the same bits.
pub struct RowIndex {
    pub rows: RecordBatch,
    keys: Vec<ArrayRef>,
    nulls: NullEquality,
    /// The first row of each bucket. Their number is a power of two, and at least two.
    buckets: Vec<u32>,
    /// A code is multiplied by this, and the top bits are then its bucket.
    spread: u64,
    /// For each row, its code and the next row of its bucket.
    chains: Vec<(u64, u32)>,
}

/// A number for each row, which is equal for equal keys.
struct Codes {
    codes: Vec<u64>,
    /// Whether it is equal only for those.
    are_exact: bool,
    /// Which rows can match at all.
    can_match: Option<NullBuffer>,
}

impl Codes {
    fn of(keys: &[ArrayRef], nulls: NullEquality) -> Result<Codes> {
        let nulls_differ = nulls == NullEquality::NullEqualsNothing;
        let widened = |values: &[i32]| Vec::from_iter(values.iter().map(|&it| it as u64));
        let exact = match keys {
            [key] if nulls_differ => match key.data_type() {
                DataType::Int32 => Some(widened(key.as_primitive::<Int32Type>().values())),
                DataType::Date32 => Some(widened(key.as_primitive::<Date32Type>().values())),
                DataType::Int64 => {
                    let values = key.as_primitive::<Int64Type>().values();
                    Some(values.iter().map(|&it| it as u64).collect())
                }
                _ => None,
            },
            _ => None,
        };
        let valid = keys.iter().filter(|_| nulls_differ).map(|key| key.logical_nulls());
        let can_match = valid.fold(None, |all, one| NullBuffer::union(all.as_ref(), one.as_ref()));
        if let Some(codes) = exact {
            return Ok(Codes { codes, are_exact: true, can_match });
        }
        let mut codes = vec![0; keys[0].len()];
        create_hashes(keys, &RandomState::default(), &mut codes)?;
        Ok(Codes { codes, are_exact: false, can_match })
    }

    /// The rows that can match, with their codes.
    fn rows(&self) -> impl DoubleEndedIterator<Item = (usize, u64)> {
        let can_match = |row| self.can_match.as_ref().is_none_or(|it| it.is_valid(row));
        self.codes.iter().copied().enumerate().filter(move |&(row, _)| can_match(row))
    }
}

impl RowIndex {
    /// There must be at least one key.
    pub fn new(rows: RecordBatch, keys: Vec<ArrayRef>, nulls: NullEquality) -> Result<RowIndex> {
        let codes = Codes::of(&keys, nulls)?;
        let buckets = vec![NO_ROW; 2 * rows.num_rows().next_power_of_two()];
        let chains = vec![(0, NO_ROW); rows.num_rows()];
        // Keys of a small range get a bucket each, by their lowest bits.
        let all = || codes.rows().map(|(_, code)| code);
        let is_dense = all()
            .max()
            .zip(all().min())
            .is_some_and(|(high, low)| high - low < buckets.len() as u64);
        let spread = if is_dense { 1 << (u64::BITS - buckets.len().ilog2()) } else { SPREAD };
        let mut index = RowIndex { rows, keys, nulls, buckets, spread, chains };
        for (row, code) in codes.rows().rev() {
            let bucket = index.bucket_of(code);
            index.chains[row] = (code, std::mem::replace(&mut index.buckets[bucket], row as u32));
        }
        Ok(index)
    }

    fn bucket_of(&self, code: u64) -> usize {
        (code.wrapping_mul(self.spread) >> (u64::BITS - self.buckets.len().ilog2())) as usize
    }

    /// Each pair of rows with equal keys, in the order of `keys`: the indexed rows, and then
    /// theirs. Gives `None` if there are more than `max_pairs`.
    pub fn pairs(&self, keys: &[ArrayRef], max_pairs: usize) -> Result<Option<[Vec<u32>; 2]>> {
        let codes = Codes::of(keys, self.nulls)?;
        let comparator = (!codes.are_exact).then(|| {
            let any_order = vec![SortOptions::default(); keys.len()];
            JoinKeyComparator::new(&self.keys, keys, &any_order, self.nulls)
        });
        let comparator = comparator.transpose()?;
        let [mut ours, mut theirs] = [(); 2].map(|()| Vec::with_capacity(codes.codes.len()));
        for (row, code) in codes.rows() {
            let mut candidate = self.buckets[self.bucket_of(code)];
            while let Some(&(own_code, next)) = self.chains.get(candidate as usize) {
                let is_equal = |it: &JoinKeyComparator| it.is_equal(candidate as usize, row);
                if own_code == code && comparator.as_ref().is_none_or(is_equal) {
                    ours.push(candidate);
                    theirs.push(row as u32);
                }
                candidate = next;
            }
            if ours.len() > max_pairs {
                return Ok(None);
            }
        }
        Ok(Some([ours, theirs]))
    }

    /// About what it takes, with its rows.
    pub fn bytes(&self) -> usize {
        const FIXED_BYTES: usize = 1 << 10;
        let own = size_of_val(&*self.buckets) + size_of_val(&*self.chains);
        FIXED_BYTES + own + get_record_batch_memory_size(&self.rows)
    }
}
