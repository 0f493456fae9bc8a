//! Finding a batch's distinct values, so that a costly function is called once for each.
//!
//! The premise is that the function's answer for a row depends on the bits of that row's arguments
//! alone. So `-0` and `0` are two values here, as are `1.0` and `1.00`. The function sees only
//! values that some row has, in the order of their first rows, and so fails just as it would have.

use std::hash::Hash;

use arrow::array::{Array, ArrayRef, AsArray, GenericByteViewArray, UInt32Array};
use arrow::datatypes::{ByteViewType, DataType};
use foldhash::{HashMap, HashMapExt};

/// How the names begin of the functions that take several times as long as a hash lookup.
const COSTLY: &str = "age_ date_trunc exp_numeric format_texts ilike_any initcap json like_any \
    ln_numeric log_numeric md5 power_numeric regex replace reverse sha similar sqrt_numeric \
    substring_text_text text_of to_char to_date to_number to_timestamp_text translate \
    value_of_text";

const MIN_ROWS: usize = 16;

/// The search is given up unless so many of the first rows are repeats, as they are when the values
/// are drawn evenly from about 6,000.
const TRIAL_ROWS: usize = 512;
const MIN_TRIAL_REPEATS: usize = 20;

pub fn is_costly(function: &str) -> bool {
    COSTLY.split(' ').any(|start| function.starts_with(start))
}

pub struct Repeats {
    /// Where each distinct value first occurs. Null is one of them.
    pub first_rows: UInt32Array,
    /// For each row, the position of its value among those.
    pub codes: UInt32Array,
}

impl Repeats {
    /// Gives `None` if too few values are repeated.
    pub fn of(column: &ArrayRef) -> Option<Repeats> {
        match column.data_type() {
            _ if column.len() < MIN_ROWS => None,
            DataType::Utf8View => of_views(column.as_string_view()),
            DataType::BinaryView => of_views(column.as_binary_view()),
            other => match other.primitive_width()? {
                2 => of_width::<2>(column),
                4 => of_width::<4>(column),
                8 => of_width::<8>(column),
                16 => of_width::<16>(column),
                _ => None,
            },
        }
    }
}

fn of_views<T: ByteViewType>(column: &GenericByteViewArray<T>) -> Option<Repeats> {
    match column.data_buffers().is_empty() {
        true => by_key(column, |row| column.views()[row]),
        false => by_key(column, |row| AsRef::<[u8]>::as_ref(column.value(row))),
    }
}

fn of_width<const BYTES: usize>(column: &ArrayRef) -> Option<Repeats> {
    let data = column.to_data();
    let values = &data.buffers()[0].as_chunks::<BYTES>().0[data.offset()..];
    by_key(column, |row| {
        let mut bits = [0; 16];
        bits[..BYTES].copy_from_slice(&values[row]);
        u128::from_le_bytes(bits)
    })
}

fn by_key<K: Hash + Eq + Copy>(column: &dyn Array, key: impl Fn(usize) -> K) -> Option<Repeats> {
    let (rows, nulls) = (column.len(), column.nulls());
    let mut known = HashMap::with_capacity(rows.min(2 * TRIAL_ROWS));
    let (mut first_rows, mut codes) = (Vec::new(), Vec::with_capacity(rows));
    let mut null_code = None;
    for row in 0..rows {
        if row == TRIAL_ROWS && first_rows.len() + MIN_TRIAL_REPEATS > row {
            return None;
        }
        let new_code = || {
            first_rows.push(row as u32);
            first_rows.len() as u32 - 1
        };
        codes.push(match nulls.is_some_and(|nulls| nulls.is_null(row)) {
            true => *null_code.get_or_insert_with(new_code),
            false => *known.entry(key(row)).or_insert_with(new_code),
        });
    }
    let has_repeats = first_rows.len() < rows;
    has_repeats.then(|| Repeats { first_rows: first_rows.into(), codes: codes.into() })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int32Array, StringViewArray};
    use arrow::compute::take;

    use super::*;

    #[test]
    fn the_distinct_values_give_back_the_column() {
        let floats = [Some(0.0), Some(-0.0), None, Some(f64::NAN)].repeat(300);
        let short = [Some(""), None, Some("a"), Some("A")].repeat(300);
        let long = [Some(""), None, Some("a text of some length"), Some("a text of some lengtH")];
        let columns: [ArrayRef; 4] = [
            Arc::new(Float64Array::from(floats)),
            Arc::new(Int32Array::from([Some(0), None, Some(-1), Some(1 << 16)].repeat(300))),
            Arc::new(StringViewArray::from(short)),
            Arc::new(StringViewArray::from(long.repeat(300))),
        ];
        for column in columns.map(|column| column.slice(3, 1000)) {
            let Repeats { first_rows, codes } = Repeats::of(&column).unwrap();
            assert_eq!(first_rows.values(), &[0, 1, 2, 3]);
            let distinct = take(&column, &first_rows, None).unwrap();
            assert_eq!(&take(&distinct, &codes, None).unwrap(), &column);
        }
    }

    #[test]
    fn the_search_ends_early_if_the_first_rows_all_differ() {
        let column: ArrayRef = Arc::new(Int32Array::from_iter_values((0..2000).map(|n| n % 1000)));
        assert!(Repeats::of(&column).is_none());
    }
}
