//! A row's keys as one number, its *code*. Equal keys have equal codes.
//!
//! Integers, dates, times and decimals are *packed* if their ranges allow: each key is a digit,
//! counted from the least value that the indexed rows have. Equal codes then mean equal keys, and a
//! value outside those ranges has no code. The first key is the highest digit, so codes are in the
//! order of their keys. Any other keys are hashed.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion_common::hash_utils::{RandomState, create_hashes};
use datafusion_common::{NullEquality, Result, internal_err};
use fearless_simd::{Level, dispatch};

use super::filter;
use super::sorted::LastKey;

/// It is set in the code of a row that can match no other.
pub(super) const NO_CODE: u64 = 1 << 63;

pub(super) struct Coding {
    /// One for each key, if they are packed.
    digits: Option<Vec<Digit>>,
    nulls: NullEquality,
    /// Every code is less than this.
    pub limit: u64,
}

struct Digit {
    least: i64,
    /// How many values there are from the least to the greatest.
    values: u64,
    /// Whether null comes after those.
    has_null: bool,
    /// What a step of this digit adds to the code.
    place: u64,
}

/// Evaluates `$body` with `$values` as the integers of `$column`, if that is what it holds.
macro_rules! with_integers {
    ($column:expr, $values:ident => $body:expr) => {
        match $column.data_type() {
            DataType::Int16 => with_integers!($column, i16, $values => $body),
            DataType::Int32 | DataType::Date32 => with_integers!($column, i32, $values => $body),
            DataType::Int64 | DataType::Time64(_) | DataType::Timestamp(..) => {
                with_integers!($column, i64, $values => $body)
            }
            DataType::Decimal128(..) => with_integers!($column, i128, $values => $body),
            _ => None,
        }
    };
    ($column:expr, $type:ty, $values:ident => $body:expr) => {{
        let data = $column.to_data();
        let $values = &data.buffer::<$type>(0)[..data.len()];
        Some($body)
    }};
}
pub(super) use with_integers;

fn nulls_of(column: &ArrayRef) -> Option<NullBuffer> {
    column.logical_nulls().filter(|nulls| nulls.null_count() > 0)
}

/// The least and the greatest value that is not null, if there is one.
fn bounds_of<T>(values: &[T], nulls: Option<&NullBuffer>) -> Option<[i128; 2]>
where
    T: ArrowNativeType + Ord + Into<i128>,
{
    let widen = |[least, greatest]: [T; 2], value: T| [least.min(value), greatest.max(value)];
    let bounds = match nulls {
        None => dispatch!(Level::new(), _ => {
            let mut bounds = [*values.first()?; 2];
            for &value in values {
                bounds = widen(bounds, value);
            }
            Some(bounds)
        })?,
        Some(nulls) => {
            let mut valid = nulls.valid_indices().map(|row| values[row]);
            let first = valid.next()?;
            valid.fold([first; 2], widen)
        }
    };
    Some(bounds.map(Into::into))
}

impl Coding {
    /// For the indexed rows, which have these keys. No code has more than `bits`.
    pub fn new(keys: &[ArrayRef], nulls: NullEquality, bits: u32) -> Coding {
        let mut limit = 1_u64;
        let digit = |key: &ArrayRef| {
            let absent = nulls_of(key);
            let bounds = with_integers!(key, values => bounds_of(values, absent.as_ref()))?;
            let [least, greatest] = bounds.unwrap_or([0, -1]).map(|it| i64::try_from(it).ok());
            let values = u64::try_from(i128::from(greatest?) - i128::from(least?) + 1).ok()?;
            let has_null = absent.is_some() && nulls == NullEquality::NullEqualsNull;
            let digit = Digit { least: least?, values, has_null, place: limit };
            let radix = values.checked_add(has_null.into())?.max(1);
            limit = limit.checked_mul(radix).filter(|&limit| limit <= 1 << bits)?;
            Some(digit)
        };
        let mut digits: Option<Vec<_>> = keys.iter().rev().map(digit).collect();
        digits.iter_mut().for_each(|digits| digits.reverse());
        Coding { limit: if digits.is_some() { limit } else { 1 << bits }, digits, nulls }
    }

    pub fn is_packed(&self) -> bool {
        self.digits.is_some()
    }

    /// If they are packed.
    pub fn last_key(&self) -> Option<LastKey> {
        self.digits.as_ref()?.last().map(|it| LastKey { least: it.least, values: it.values })
    }

    /// What a [filter](super::filter) takes in place of packed codes, since it is quicker to make.
    pub fn sketches(&self, keys: &[ArrayRef]) -> Option<Vec<u32>> {
        self.digits.as_ref()?;
        let mut sketches = vec![0; keys[0].len()];
        for key in keys {
            with_integers!(key, values => add_to_sketches(values, nulls_of(key), &mut sketches))?;
        }
        Some(sketches)
    }

    /// Packed keys may lack their last, which then counts as its least value.
    pub fn codes(&self, keys: &[ArrayRef]) -> Result<Vec<u64>> {
        let mut codes = vec![0; keys[0].len()];
        let Some(digits) = &self.digits else {
            create_hashes(keys, &RandomState::default(), &mut codes)?;
            codes.iter_mut().for_each(|code| *code &= self.limit - 1);
            if self.nulls == NullEquality::NullEqualsNothing {
                for nulls in keys.iter().filter_map(nulls_of) {
                    (!nulls.inner()).set_indices().for_each(|row| codes[row] |= NO_CODE);
                }
            }
            return Ok(codes);
        };
        for (digit, key) in digits.iter().zip(keys) {
            let nulls = nulls_of(key);
            if with_integers!(key, values => digit.add(values, nulls, &mut codes)).is_none() {
                return internal_err!("integers are joined to {}", key.data_type());
            }
        }
        Ok(codes)
    }
}

/// A null counts as zero, whatever lies beneath it.
fn add_to_sketches<T>(keys: &[T], nulls: Option<NullBuffer>, sketches: &mut [u32])
where
    T: Copy + Into<i128>,
{
    let each = sketches.iter_mut().zip(keys);
    match nulls {
        None => dispatch!(Level::new(), _ => {
            for (sketch, &key) in each {
                *sketch = filter::with_value(*sketch, key.into() as i64);
            }
        }),
        Some(nulls) => each.zip(&nulls).for_each(|((sketch, &key), is_valid)| {
            *sketch = filter::with_value(*sketch, if is_valid { key.into() as i64 } else { 0 });
        }),
    }
}

impl Digit {
    fn add<T: Copy + Into<i128>>(&self, keys: &[T], nulls: Option<NullBuffer>, codes: &mut [u64]) {
        let &Digit { least, values, has_null, place } = self;
        let with_value = move |code: u64, key: T| {
            let key: i128 = key.into();
            let digit = (key as i64).wrapping_sub(least) as u64;
            let is_known = (digit < values) & (i128::from(key as i64) == key);
            if is_known { code + digit * place } else { code | NO_CODE }
        };
        let with_null = |code: u64| if has_null { code + values * place } else { code | NO_CODE };
        let each = codes.iter_mut().zip(keys);
        match nulls {
            None => dispatch!(Level::new(), _ => {
                #[expect(clippy::redundant_locals, reason = "no write to a code can alias a copy")]
                let with_value = with_value;
                for (code, &key) in each {
                    *code = with_value(*code, key);
                }
            }),
            Some(nulls) => each.zip(&nulls).for_each(|((code, &key), is_valid)| {
                *code = if is_valid { with_value(*code, key) } else { with_null(*code) }
            }),
        }
    }
}
