//! The keys of one side of a join, as bits that are several times quicker to test than its hash
//! table.

use std::fmt;

use bytes::Bytes;
use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Date32Type, Int16Type, Int32Type, Int64Type};
use serde::{Deserialize, Serialize};
use understudy_host::miniature::scaled;
use xxhash_rust::xxh3::xxh3_64;

/// A filter for up to this many keys fits a core's cache even with a word for each, and then errs
/// less.
const FEW_KEYS: usize = 32 << 10;
const KEYS_IN_A_WORD: usize = 4;

/// Being exact is worth this many times the size, and this many words are always affordable.
const WORTH_OF_EXACTNESS: usize = 4;
const FEW_WORDS: usize = 4 << 10;

/// Holds every key that it was made from, and no null. Unless it is exact, it also holds about one
/// in a hundred others.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeySet {
    /// With this there is a bit for each number from it on. Without, the words are a Bloom filter.
    least: Option<i64>,
    words: Bytes,
}

/// Runs `$body` with `$key` as a function from a row of `$column` to a number that stands for its
/// value.
macro_rules! with_keys {
    ($column:expr, $key:ident => $body:expr) => {
        match $column.data_type() {
            DataType::Int16 => with_keys!($column, Int16Type, $key => $body),
            DataType::Int32 => with_keys!($column, Int32Type, $key => $body),
            DataType::Date32 => with_keys!($column, Date32Type, $key => $body),
            DataType::Int64 => with_keys!($column, Int64Type, $key => $body),
            _ => {
                let texts = $column.as_string_view();
                let $key = |row: usize| xxh3_64(texts.value(row).as_bytes()) as i64;
                $body
            }
        }
    };
    ($column:expr, $type:ty, $key:ident => $body:expr) => {{
        let values = &$column.as_primitive::<$type>().values()[..];
        #[allow(clippy::useless_conversion)]
        let $key = |row: usize| i64::from(values[row]);
        $body
    }};
}

impl KeySet {
    pub fn can_hold(data_type: &DataType) -> bool {
        use DataType::*;
        matches!(data_type, Int16 | Int32 | Int64 | Date32 | Utf8View)
    }

    pub fn of(columns: &[ArrayRef]) -> KeySet {
        let mut keys = Vec::with_capacity(columns.iter().map(|column| column.len()).sum());
        for column in columns {
            with_keys!(column, key => match column.nulls() {
                Some(nulls) => keys.extend(nulls.valid_indices().map(key)),
                None => keys.extend((0..column.len()).map(key)),
            });
        }
        let hashed =
            keys.len().min(scaled(FEW_KEYS)).max(keys.len() / KEYS_IN_A_WORD).next_power_of_two();
        let (least, greatest) =
            (keys.iter().min().map_or(0, |&key| key), keys.iter().max().map_or(0, |&key| key));
        let exact = greatest.abs_diff(least) / 64 + 1;
        let are_numbers = columns.iter().all(|column| *column.data_type() != DataType::Utf8View);
        let is_exact =
            are_numbers && exact <= (hashed * WORTH_OF_EXACTNESS).max(scaled(FEW_WORDS)) as u64;

        let mut words = vec![[0; 8]; if is_exact { exact as usize } else { hashed }];
        for key in keys {
            let (word, bits) =
                if is_exact { exact_place(key, least) } else { hashed_place(key, hashed) };
            words[word] = (u64::from_le_bytes(words[word]) | bits).to_le_bytes();
        }
        KeySet { least: is_exact.then_some(least), words: words.into_flattened().into() }
    }

    /// How many different keys there are, if the set holds no others.
    pub fn exact_count(&self) -> Option<usize> {
        let counts =
            self.words().iter().map(|&word| u64::from_le_bytes(word).count_ones() as usize);
        self.least.map(|_| counts.sum())
    }

    /// Those of `rows`, or of all rows, whose value in `column` is held.
    pub fn passing(&self, column: &ArrayRef, rows: Option<Vec<u32>>) -> Vec<u32> {
        let words = self.words();
        let holds = |(word, bits): (usize, u64)| {
            words.get(word).map_or(0, |&word| u64::from_le_bytes(word)) & bits == bits
        };
        let count = column.len();
        let mut passing = with_keys!(column, key => match self.least {
            Some(least) => select(count, rows, |row| holds(exact_place(key(row), least))),
            None => select(count, rows, |row| holds(hashed_place(key(row), words.len()))),
        });
        if let Some(nulls) = column.nulls() {
            passing.retain(|&row| nulls.is_valid(row as usize));
        }
        passing
    }

    /// Whether it holds a number, in a form that a loop can vectorize. Only an exact set has one.
    pub fn exact_test(&self) -> Option<impl Fn(i64) -> bool + Copy> {
        let (least, words) = (self.least?, self.words());
        let last = words.len().checked_sub(1)?;
        Some(move |key| {
            let (word, bit) = exact_place(key, least);
            (word <= last) & (u64::from_le_bytes(words[..=last][word.min(last)]) & bit != 0)
        })
    }

    fn words(&self) -> &[[u8; 8]] {
        self.words.as_chunks().0
    }
}

/// A key below `least` lands beyond the last word.
fn exact_place(key: i64, least: i64) -> (usize, u64) {
    let offset = key.wrapping_sub(least) as u64;
    ((offset / 64) as usize, 1 << (offset % 64))
}

/// Two bits of one word, so that a test touches memory once.
fn hashed_place(key: i64, words: usize) -> (usize, u64) {
    let product = u128::from(key as u64) * 0x9e37_79b9_7f4a_7c15;
    let hash = (product >> 64) as u64 ^ product as u64;
    ((hash >> 32) as usize & (words - 1), 1 << (hash % 64) | 1 << (hash / 64 % 64))
}

/// Has no branch on the outcome of a test, which could not be predicted.
fn select(count: usize, rows: Option<Vec<u32>>, passes: impl Fn(usize) -> bool) -> Vec<u32> {
    let mut kept = 0;
    let mut passing = match rows {
        Some(mut rows) => {
            for nth in 0..rows.len() {
                let row = rows[nth];
                rows[kept] = row;
                kept += usize::from(passes(row as usize));
            }
            rows
        }
        None => {
            let mut rows = vec![0; count];
            for row in 0..count {
                rows[kept] = row as u32;
                kept += usize::from(passes(row));
            }
            rows
        }
    };
    passing.truncate(kept);
    passing
}

impl fmt::Debug for KeySet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeySet of {} bytes", self.words.len())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{Int32Array, Int64Array, StringViewArray};

    use super::*;

    #[test]
    fn close_numbers_are_held_exactly_whatever_their_width() {
        let keys =
            KeySet::of(&[Arc::new(Int32Array::from(vec![Some(-3), None, Some(70), Some(-3)]))]);
        let tested = [Some(i64::MIN), Some(-4), Some(-3), None, Some(0), Some(70), Some(i64::MAX)];
        let tested: ArrayRef = Arc::new(Int64Array::from(tested.to_vec()));
        assert_eq!((keys.exact_count(), keys.passing(&tested, None)), (Some(2), vec![2, 5]));
        assert_eq!(keys.passing(&tested, Some(vec![0, 3, 5])), [5]);
    }

    #[test]
    fn scattered_keys_all_pass_and_few_others_do() {
        let numbers = |step: i64, from| {
            Arc::new(Int64Array::from_iter_values((0..100_000).map(|n| n * step + from))) as _
        };
        let texts = |stem| {
            Arc::new(StringViewArray::from_iter_values((0..100_000).map(|n| format!("{stem}{n}"))))
                as _
        };
        let pairs: [(ArrayRef, ArrayRef); 3] = [
            (numbers(1000, 0), numbers(1000, 1)),
            (numbers(1 << 32, 0), numbers(1 << 32, 1 << 60)),
            (texts("a"), texts("b")),
        ];
        for (held, others) in pairs {
            let keys = KeySet::of(std::slice::from_ref(&held));
            assert_eq!((keys.exact_count(), keys.passing(&held, None).len()), (None, held.len()));
            assert!(keys.passing(&others, None).len() < 2_000);
        }
    }
}
