//! Sorting rows by some of their columns, in the order that their [keys](crate::key) would have.
//!
//! Most tables are ordered by a few dates and numbers, which have narrow ranges within one batch.
//! Their distances from the least values are then laid side by side in one word, above the row's
//! place in the list. Such words are several times quicker than keys to make and to sort.

use arrow::array::{Array, ArrayRef};

use crate::column::Native;
use crate::key::Keys;
use crate::vectors::{ends_of, vectorized};

/// `rows` in the order of one or more `columns`. Those that are equal in all keep their order.
pub(crate) fn sorted_by(columns: &[&ArrayRef], rows: &[u32]) -> Vec<u32> {
    sorted_as_words(columns, rows).unwrap_or_else(|| keys_of(columns).sort(rows.iter().copied()))
}

/// The key that `columns` give each row, and all the rows [sorted by](sorted_by) those.
pub(crate) fn keys_in_order(columns: &[&ArrayRef]) -> (Keys, Vec<u32>) {
    let (keys, rows) = (keys_of(columns), Vec::from_iter(0..columns[0].len() as u32));
    let sorted = sorted_as_words(columns, &rows).unwrap_or_else(|| keys.sort(rows));
    (keys, sorted)
}

fn keys_of(columns: &[&ArrayRef]) -> Keys {
    Keys::of_columns(columns.iter().copied(), columns[0].len())
}

fn sorted_as_words(columns: &[&ArrayRef], rows: &[u32]) -> Option<Vec<u32>> {
    let place_bits = bits_for(rows.len() as u64);
    let words = words_of(columns, columns[0].len(), u64::BITS - place_bits)?;
    if rows.is_sorted_by_key(|&row| words[row as usize]) {
        return Some(rows.to_vec());
    }
    let entry = |(place, &row): (usize, &u32)| words[row as usize] << place_bits | place as u64;
    let mut entries = Vec::from_iter(rows.iter().enumerate().map(entry));
    // Unlike the unstable sort, this one merges the sorted runs that a compaction has read.
    entries.sort();
    Some(entries.iter().map(|entry| rows[(entry & ((1 << place_bits) - 1)) as usize]).collect())
}

fn bits_for(greatest: u64) -> u32 {
    u64::BITS - greatest.leading_zeros()
}

/// A word for each row, if the columns are integers with no nulls whose ranges fit `free_bits`.
fn words_of(columns: &[&ArrayRef], rows: usize, mut free_bits: u32) -> Option<Vec<u64>> {
    columns.iter().try_fold(vec![0; rows], |words, column| match Native::of(column) {
        _ if column.null_count() > 0 => None,
        Native::I16(values) => followed_by(&words, values, &mut free_bits),
        Native::I32(values) => followed_by(&words, values, &mut free_bits),
        Native::I64(values) => followed_by(&words, values, &mut free_bits),
        _ => None,
    })
}

fn followed_by<T>(words: &[u64], values: &[T], free_bits: &mut u32) -> Option<Vec<u64>>
where
    T: Copy + Ord + Into<i64>,
{
    let [least, greatest]: [i64; 2] = ends_of(values)?.map(T::into);
    let bits = bits_for(greatest.abs_diff(least));
    *free_bits = free_bits.checked_sub(bits)?;
    let append = move |(&word, &value): (&u64, &T)| {
        word.unbounded_shl(bits) | value.into().wrapping_sub(least) as u64
    };
    Some(vectorized(words.iter().zip(values).map(append)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int16Array, Int32Array, Int64Array};

    use super::*;

    #[test]
    fn words_sort_as_keys_do_up_to_the_last_bit_that_fits() {
        let scatter = |nth: i64| nth.wrapping_mul(0x9e37_79b9_7f4a_7c15_u64 as i64);
        let rows = Vec::from_iter((0..200).map(|nth| nth * 7 % 300));
        let few = Int16Array::from_iter_values((0..300).map(|nth| nth % 3 - 1));
        let sparse = Int32Array::from_iter((0..300).map(|nth| (nth % 5 > 0).then_some(nth % 2)));
        let (few, sparse) = (Arc::new(few) as ArrayRef, Arc::new(sparse) as ArrayRef);
        for shift in 0..64 {
            let values = (0..300).map(|nth| scatter(nth / 2) >> shift);
            let wide = Arc::new(Int64Array::from_iter_values(values)) as ArrayRef;
            for columns in [[&few, &wide], [&wide, &few], [&few, &few], [&wide, &sparse]] {
                let by_keys = Keys::of_columns(columns, 300).sort(rows.clone());
                assert_eq!(sorted_by(&columns, &rows), by_keys);
            }
        }
    }
}
