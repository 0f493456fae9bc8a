//! Sorting rows as plain 64-bit integers.
//!
//! Each key becomes an unsigned number that orders as it does, of just as many bits as the range of
//! its values needs. A text's number is its rank among the distinct texts. A row's numbers are
//! joined into one string of bits, which is cut into *words* that leave room for the row's
//! position. The rows are sorted by their first words, and only those that tie by their next.
//!
//! The order is Arrow's, so floats are in their total order and texts in that of their bytes. Rows
//! with equal keys stay in the order in which they came.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::row::{RowConverter, SortField};
use understudy_values::error::checkpoint_or_unwind;
use understudy_values::{Result, checkpoint, reserve};

use super::KeyTable;
use super::row_format::encoded_rows;

/// So many words are sorted in a few milliseconds, and so need no checkpoint.
const MAX_SORTED_AT_ONCE: usize = 1 << 19;

/// The ends of so many buckets, as a power of two, stay in the cache while they are filled.
const MAX_BUCKET_BITS: u32 = 13;

/// The positions of the rows, in the order of their keys.
pub fn sorted_positions(
    rows: u32,
    keys: impl IntoIterator<Item = (ArrayRef, SortOptions)>,
) -> Result<Vec<u32>> {
    let position_bits = bits_of(rows.into());
    let mut words = Words { rows: rows as usize, position_bits, each: Vec::new(), free_bits: 0 };
    if rows > 1 {
        keys.into_iter().try_for_each(|(key, options)| words.add_key(&key, options))?;
    }
    let Some(first) = words.each.first() else { return Ok((0..rows).collect()) };
    let (mut entries, ends) = in_buckets(first, position_bits);
    for bucket in ends.windows(2).filter(|ends| ends[1] - ends[0] > 1) {
        let bucket = &mut entries[bucket[0] as usize..bucket[1] as usize];
        sort_by_words(bucket, &words.each, position_bits)?;
    }
    Ok(entries.iter().map(|entry| (entry & mask(position_bits)) as u32).collect())
}

fn bits_of(greatest: u128) -> u32 {
    u128::BITS - greatest.leading_zeros()
}

fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}

/// One pass of a radix sort by the words' highest bits. Gives an entry for each row, which is its
/// word and then its position, and where the buckets begin and end.
fn in_buckets(words: &[u64], position_bits: u32) -> (Vec<u64>, Vec<u32>) {
    let bucket_bits = position_bits.saturating_sub(4).min(MAX_BUCKET_BITS);
    let word_bits = bits_of(words.iter().fold(0, |all, word| all | word).into());
    let bucket = |word: u64| (word >> word_bits.saturating_sub(bucket_bits)) as usize;
    let (mut entries, mut ends) = (vec![0; words.len()], vec![0_u32; (1 << bucket_bits) + 2]);
    words.iter().for_each(|&word| ends[bucket(word) + 2] += 1);
    (1..ends.len()).for_each(|at| ends[at] += ends[at - 1]);
    for (position, &word) in (0..).zip(words) {
        let end = &mut ends[bucket(word) + 1];
        entries[*end as usize] = word << position_bits | position;
        *end += 1;
    }
    (entries, ends)
}

/// The entries have their first words.
fn sort_by_words(entries: &mut [u64], words: &[Vec<u64>], position_bits: u32) -> Result<()> {
    // Ranges of the entries whose words tie, each with how many words that is.
    let mut ties = vec![(0..entries.len(), 0)];
    while let Some((range, depth)) = ties.pop() {
        let (mut start, tied, word) = (range.start, &mut entries[range], &words[depth][..]);
        for entry in tied.iter_mut().take_while(|_| depth > 0) {
            let position = *entry & mask(position_bits);
            *entry = word[position as usize] << position_bits | position;
        }
        sort(tied)?;
        if depth + 1 < words.len() {
            for run in tied.chunk_by(|one, other| (one ^ other) >> position_bits == 0) {
                ties.extend((run.len() > 1).then_some((start..start + run.len(), depth + 1)));
                start += run.len();
            }
        }
    }
    Ok(())
}

fn sort(entries: &mut [u64]) -> Result<()> {
    checkpoint()?;
    if entries.len() <= MAX_SORTED_AT_ONCE {
        entries.sort_unstable();
    } else if !entries.is_sorted() {
        let (lower, _, upper) = entries.select_nth_unstable(entries.len() / 2);
        sort(lower)?;
        sort(upper)?;
    }
    Ok(())
}

struct Words {
    rows: usize,
    position_bits: u32,
    /// Each has a word for every row.
    each: Vec<Vec<u64>>,
    /// In the last of them.
    free_bits: u32,
}

/// The bits of a column's values, whatever they stand for.
fn native<T: ArrowNativeType>(column: &ArrayRef) -> ScalarBuffer<T> {
    let data = column.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

impl Words {
    fn add_key(&mut self, key: &ArrayRef, options: SortOptions) -> Result<()> {
        use DataType::*;
        let nulls = key.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        let (nulls, descends) = (nulls.as_ref(), options.descending);
        if let Some(nulls) = nulls {
            self.add_bits(1, nulls.iter().map(|it| u128::from(it == options.nulls_first)))?;
        }
        match key.data_type() {
            Boolean => self.add(key.as_boolean().values().iter(), nulls, descends),
            Int16 => self.add(native::<i16>(key).iter().copied(), nulls, descends),
            Int32 | Date32 => self.add(native::<i32>(key).iter().copied(), nulls, descends),
            Int64 | Time64(_) | Timestamp(..) => {
                self.add(native::<i64>(key).iter().copied(), nulls, descends)
            }
            UInt64 => self.add(native::<u64>(key).iter().copied(), nulls, descends),
            Decimal128(..) => self.add(native::<i128>(key).iter().copied(), nulls, descends),
            Float32 => {
                let ordered = |&bits: &i32| if bits < 0 { bits ^ i32::MAX } else { bits };
                self.add(native(key).iter().map(ordered), nulls, descends)
            }
            Float64 => {
                let ordered = |&bits: &i64| super::numbers::flip_negative(bits);
                self.add(native(key).iter().map(ordered), nulls, descends)
            }
            Utf8View | BinaryView => {
                let ranks = ranks(cast(key, &BinaryView)?.as_binary_view())?;
                self.add(ranks.iter().copied(), nulls, descends)
            }
            other => {
                let field = SortField::new_with_options(other.clone(), options);
                let bytes =
                    encoded_rows(&RowConverter::new(vec![field])?, std::slice::from_ref(key))?;
                self.add(ranks(&bytes)?.iter().copied(), nulls, false)
            }
        }
    }

    /// What lies beneath a null counts for nothing.
    fn add<T: Ord + Copy + Into<i128>>(
        &mut self,
        values: impl Iterator<Item = T> + Clone,
        nulls: Option<&NullBuffer>,
        descends: bool,
    ) -> Result<()> {
        let Some(nulls) = nulls else { return self.add_present(values, descends) };
        let each = values.zip(nulls.iter());
        let Some((any, _)) = each.clone().find(|(_, is_valid)| *is_valid) else { return Ok(()) };
        self.add_present(each.map(|(it, is_valid)| if is_valid { it } else { any }), descends)
    }

    fn add_present<T: Ord + Copy + Into<i128>>(
        &mut self,
        values: impl Iterator<Item = T> + Clone,
        descends: bool,
    ) -> Result<()> {
        let Some(first) = values.clone().next() else { return Ok(()) };
        let widen = |(least, greatest): (T, T), it: T| (least.min(it), greatest.max(it));
        let (least, greatest) = values.clone().fold((first, first), widen);
        let origin: i128 = if descends { greatest.into() } else { least.into() };
        let bits = bits_of(greatest.into().abs_diff(least.into()));
        self.add_bits(bits, values.map(|value| value.into().abs_diff(origin)))
    }

    fn add_bits(
        &mut self,
        mut bits: u32,
        of_rows: impl Iterator<Item = u128> + Clone,
    ) -> Result<()> {
        while bits > 0 {
            checkpoint()?;
            if self.free_bits == 0 {
                reserve(self.rows * size_of::<u64>())?;
                self.each.push(vec![0; self.rows]);
                self.free_bits = u64::BITS - self.position_bits;
            }
            let taken = bits.min(self.free_bits);
            (bits, self.free_bits) = (bits - taken, self.free_bits - taken);
            let words = self.each.last_mut().expect("a word has room");
            for (word, number) in words.iter_mut().zip(of_rows.clone()) {
                *word = *word << taken | (number >> bits) as u64 & mask(taken);
            }
        }
        Ok(())
    }
}

/// For each row, how many distinct values are less than its own. That of a null means nothing.
fn ranks(values: &BinaryViewArray) -> Result<Vec<u32>> {
    let mut known = KeyTable::new([DataType::BinaryView].into_iter())?;
    let mut codes = known.find(&[Arc::new(values.clone())])?;
    let known = known.into_keys()?.remove(0);
    reserve(known.len() * size_of::<(u64, &[u8], u32)>())?;
    let distinct = known.as_binary_view().iter().zip(0_u32..);
    let mut distinct = Vec::from_iter(distinct.map(|(it, code)| (0, it.unwrap_or_default(), code)));
    // Most comparisons are settled by the first eight bytes that are not common to all.
    let first = distinct.last().map_or(&[][..], |it| it.1);
    let common = distinct.iter().fold(first.len(), |common, (_, value, _)| {
        first[..common].iter().zip(*value).take_while(|(one, other)| one == other).count()
    });
    for (head, value, _) in &mut distinct {
        let mut bytes = [0; 8];
        bytes.iter_mut().zip(&value[common..]).for_each(|(slot, byte)| *slot = *byte);
        *head = u64::from_be_bytes(bytes);
    }
    understudy_budget::catch_stop(|| {
        let mut comparisons = 0_u8;
        distinct.sort_unstable_by(|one, other| {
            comparisons = comparisons.wrapping_add(1);
            if comparisons == 0 {
                checkpoint_or_unwind();
            }
            one.cmp(other)
        });
    })?;
    let mut ranks = vec![0; distinct.len()];
    (0..).zip(&distinct).for_each(|(rank, &(.., code))| ranks[code as usize] = rank);
    codes.iter_mut().for_each(|code| *code = ranks[*code as usize]);
    Ok(codes)
}

#[cfg(test)]
mod tests {
    use arrow::array::*;
    use arrow::compute::{SortColumn, lexsort_to_indices, take};
    use arrow::datatypes::Int32Type;

    use super::*;

    #[test]
    fn any_three_keys_give_the_order_of_arrows_stable_sort() {
        const ROWS: u32 = 300;
        let floats = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0, 0.0, -1.5, 1e-300];
        let texts = ["a text of some length", "a text of some lengtH", "a text", "a text\0", "a é"];
        let lists =
            [vec![], vec![None], vec![Some(1)], vec![Some(1), None], vec![Some(1), Some(0)]];
        let samples: [ArrayRef; 9] = [
            Arc::new(BooleanArray::from(vec![true, false])),
            Arc::new(Int16Array::from(vec![7])),
            Arc::new(Date32Array::from(vec![i32::MIN, -1, 0, i32::MAX])),
            Arc::new(Int64Array::from(vec![i64::MIN, -1, 0, 1, i64::MAX])),
            Arc::new(Decimal128Array::from(vec![i128::MIN, -1, 1 << 64, i128::MAX])),
            Arc::new(Float32Array::from_iter_values(floats.map(|it| it as f32))),
            Arc::new(Float64Array::from_iter_values(floats)),
            Arc::new(StringViewArray::from_iter_values(texts)),
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists.map(Some))),
        ];
        let mut state = 1_u64;
        let mut draw = |count: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % count
        };
        for choice in 0..9 * 9 * 9 {
            let keys = [choice / 81, choice / 9 % 9, choice % 9].map(|nth| {
                let (sample, nulls) = (&samples[nth], draw(2));
                let picks = (0..ROWS + 3).map(|_| draw(sample.len() + nulls));
                let picks = picks.map(|it| (it < sample.len()).then_some(it as u32));
                let key = take(sample, &UInt32Array::from_iter(picks), None).unwrap();
                (key.slice(3, ROWS as usize), SortOptions::new(draw(2) == 0, draw(2) == 0))
            });
            let positions: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..ROWS));
            let columns = keys.iter().cloned().chain([(positions, SortOptions::default())]);
            let columns = columns.map(|(values, it)| SortColumn { values, options: Some(it) });
            let expected = lexsort_to_indices(&Vec::from_iter(columns), None).unwrap();
            assert_eq!(sorted_positions(ROWS, keys).unwrap(), expected.values()[..], "{choice}");
        }
    }
}
