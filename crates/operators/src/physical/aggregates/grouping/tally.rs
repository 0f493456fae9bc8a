//! Counting and summing a block's rows by their codes, in one pass.
//!
//! If a block's keys are codes with few combinations, its rows are *tallied*: added up by their
//! combination before any group is looked for. Only the combinations that occur then go to the
//! table, with its wide totals.
//!
//! The bounds of the block's values say how many bits each of its sums can need. So the count and
//! the sums are fields of one word of 64 bits, or of a few, and one addition serves them all. Each
//! value is taken as its distance from the least, so no field borrows from the next.

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::common::Result;
use understudy_storage::{Coded, Codes, Narrow, vectorized, with_vectors};

/// A tally must have so many rows for each possible combination.
const ROWS_PER_COMBINATION: usize = 4;
/// Rows take turns among so many copies of a small tally, so that one seldom waits for the last.
const COPIES: usize = 4;
const MAX_COPIED_WORDS: usize = 512;
/// So many words are put together at a time, and stay in the processor's nearest cache.
const ROWS_PER_STEP: usize = 1024;

/// What an exact sum adds for each row. None is null.
pub(super) enum Summand {
    Constant(i64),
    Each(Narrow),
}

/// The combination of some keys' codes that each row has.
pub(super) struct Combinations {
    keys: Vec<Coded>,
    codes: Codes,
    possible: usize,
}

/// A block's totals for each combination that it has.
pub(super) struct Tally {
    pub keys: Vec<ArrayRef>,
    pub counts: Vec<i64>,
    /// For each summand in turn.
    pub sums: Vec<Vec<i128>>,
}

/// Where a sum lies in its word.
#[derive(Clone, Copy)]
struct Field<'v> {
    summand: usize,
    values: &'v [i64],
    least: i64,
    shift: u32,
    bits: u32,
}

/// Numbers the combinations of aligned codes, of which each key has so many.
pub(super) fn mixed(keys: &[&Coded]) -> Codes {
    let (ends, each) = Codes::aligned(&Vec::from_iter(keys.iter().map(|key| &key.codes)));
    let mut mixed = Codes { ends, codes: each[0].clone() };
    for (key, codes) in keys.iter().zip(&each).skip(1) {
        let (radix, pairs) = (key.values.len() as u32, mixed.codes.iter().zip(codes.iter()));
        mixed.codes = vectorized(pairs.map(move |(high, low)| high * radix + low)).into();
    }
    mixed
}

/// For each key, its own code in each of some [mixed] ones.
pub(super) fn unmixed(keys: &[&Coded], combinations: impl Iterator<Item = u32>) -> Vec<Vec<u32>> {
    let mut all = vec![Vec::new(); keys.len()];
    for mut combination in combinations {
        for (key, codes) in keys.iter().zip(&mut all).rev() {
            codes.push(combination % key.values.len() as u32);
            combination /= key.values.len() as u32;
        }
    }
    all
}

impl Combinations {
    /// `None` if they may be many, or lie in runs, which are added up faster as they are.
    pub fn of(keys: Vec<Coded>, rows: usize) -> Option<Combinations> {
        let possible = keys.iter().try_fold(1_usize, |all, key| all.checked_mul(key.values.len()));
        let possible = possible.filter(|&it| it <= rows / ROWS_PER_COMBINATION)?;
        keys.iter().any(|key| key.codes.ends.is_none()).then(|| {
            let codes = mixed(&Vec::from_iter(&keys));
            Combinations { keys, codes, possible }
        })
    }

    /// `None` if some sum might need more than a word.
    pub fn tally(&self, summands: &[Summand]) -> Result<Option<Tally>> {
        let codes = &self.codes.codes[..];
        let count_bits = bits_of(codes.len() as u64);
        let Some(words) = words_for(summands, codes.len(), count_bits) else { return Ok(None) };
        let add = |(nth, fields): (usize, &Vec<Field<'_>>)| {
            added_up(codes, self.possible, u64::from(nth == 0), fields)
        };
        let totals = Vec::from_iter(words.iter().enumerate().map(add));
        let used = Vec::from_iter((0..self.possible).filter(|&it| totals[0][it] != 0));
        let counts = used.iter().map(|&it| low_bits(totals[0][it], count_bits) as i64);
        let counts = Vec::from_iter(counts);
        // Each sum begins as if every row had the least value.
        let of_least = |summand: &Summand| {
            let (Summand::Constant(least) | Summand::Each(Narrow { bounds: [least, _], .. })) =
                summand;
            Vec::from_iter(counts.iter().map(|&rows| i128::from(rows) * i128::from(*least)))
        };
        let mut sums = Vec::from_iter(summands.iter().map(of_least));
        for (fields, totals) in words.iter().zip(&totals) {
            for &Field { summand, shift, bits, .. } in fields {
                for (sum, &combination) in sums[summand].iter_mut().zip(&used) {
                    *sum += i128::from(low_bits(totals[combination] >> shift, bits));
                }
            }
        }
        let codes = unmixed(&Vec::from_iter(&self.keys), used.iter().map(|&it| it as u32));
        let values = |(key, codes): (&Coded, _)| take(&key.values, &UInt32Array::from(codes), None);
        let keys = self.keys.iter().zip(codes).map(values).collect::<Result<_, _>>()?;
        Ok(Some(Tally { keys, counts, sums }))
    }
}

fn bits_of(greatest: u64) -> u32 {
    u64::BITS - greatest.leading_zeros()
}

fn low_bits(word: u64, bits: u32) -> u64 {
    word & u64::MAX.unbounded_shr(u64::BITS - bits)
}

/// The fields of each word. The first begins with the count. A sum of equal values needs none.
fn words_for(summands: &[Summand], rows: usize, count_bits: u32) -> Option<Vec<Vec<Field<'_>>>> {
    let (mut words, mut taken) = (vec![Vec::new()], vec![count_bits]);
    for (summand, values) in summands.iter().enumerate() {
        let Summand::Each(Narrow { values, bounds: [least, greatest], .. }) = values else {
            continue;
        };
        let bits @ 1.. = bits_of(greatest.abs_diff(*least).checked_mul(rows as u64)?) else {
            continue;
        };
        let word = taken.iter().position(|it| it + bits <= u64::BITS).unwrap_or_else(|| {
            words.push(Vec::new());
            taken.push(0);
            words.len() - 1
        });
        words[word].push(Field { summand, values, least: *least, shift: taken[word], bits });
        taken[word] += bits;
    }
    Some(words)
}

/// For each code, the sum of its rows' words. Each word is `first` and its fields.
fn added_up(codes: &[u32], possible: usize, first: u64, fields: &[Field<'_>]) -> Vec<u64> {
    let width = possible.next_power_of_two();
    let copies = if width * COPIES <= MAX_COPIED_WORDS { COPIES } else { 1 };
    let (mut all, mut words) = (vec![0_u64; width * copies], [0; ROWS_PER_STEP]);
    // The mask changes no code, and spares a test of each.
    let mask = all.len() - 1;
    let totals = &mut all[..=mask];
    let starts: [usize; COPIES] = std::array::from_fn(|copy| copy % copies * width);
    for (step, codes) in codes.chunks(ROWS_PER_STEP).enumerate() {
        let words = &mut words[..codes.len()];
        with_vectors(|| {
            words.fill(first);
            for &Field { values, least, shift, .. } in fields {
                for (word, value) in words.iter_mut().zip(&values[step * ROWS_PER_STEP..]) {
                    *word |= (value.wrapping_sub(least) as u64) << shift;
                }
            }
        });
        let ((codes, last_codes), (words, last_words)) =
            (codes.as_chunks::<COPIES>(), words.as_chunks::<COPIES>());
        for (codes, words) in codes.iter().zip(words) {
            for copy in 0..COPIES {
                totals[(starts[copy] + codes[copy] as usize) & mask] += words[copy];
            }
        }
        for (&code, word) in last_codes.iter().zip(last_words) {
            totals[code as usize] += word;
        }
    }
    (0..possible).map(|code| all[code..].iter().step_by(width).sum()).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use datafusion::arrow::array::{AsArray, Int64Array};
    use datafusion::arrow::datatypes::Int64Type;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn integers(values: impl Iterator<Item = i64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(values))
    }

    /// With one code, every field of its word is as full as it can be.
    #[test]
    fn a_tally_equals_plain_sums_whatever_the_widths_of_its_fields() -> Result<()> {
        let mut draws = (0_u64..).map(|it| xxh3_64(&it.to_le_bytes()));
        let mut below = |limit: u64| draws.next().unwrap() % limit;
        let (mut tallied, mut declined) = (0, 0);
        for _ in 0..400 {
            let rows = [1023, 1024, 2047, 2051][below(4) as usize];
            let radices = [[1, 1], [1, 3], [5, 7], [3, 80]][below(4) as usize];
            let codes = radices.map(|it| Vec::from_iter((0..rows).map(|_| below(it) as u32)));
            let key = |nth: usize| {
                Coded::new(Codes::each(codes[nth].clone()), integers(0..radices[nth] as i64))
            };
            let column = |_| {
                let (range, least) = (1 << below(57), (below(1 << 62) as i64) - (1 << 61));
                let is_full = below(2) == 0;
                let above = |row| if is_full && row > 0 { range - 1 } else { below(range) };
                Vec::from_iter((0..rows).map(above).map(|it| least + it as i64))
            };
            let columns = [0, 1, 2].map(column);
            let narrow = |it: &Vec<i64>| Narrow::of(&integers(it.iter().copied())).unwrap();
            let each = columns.iter().map(narrow).map(Summand::Each);
            let summands = Vec::from_iter(each.chain([Summand::Constant(-3)]));
            let combinations = Combinations::of(vec![key(0), key(1)], rows).unwrap();
            let Some(Tally { keys, counts, sums }) = combinations.tally(&summands)? else {
                declined += 1;
                continue;
            };
            let mut expected = BTreeMap::<_, [i128; 5]>::new();
            for row in 0..rows {
                let values = [1, columns[0][row], columns[1][row], columns[2][row], -3];
                let totals =
                    expected.entry([0, 1].map(|it| i64::from(codes[it][row]))).or_default();
                totals.iter_mut().zip(values).for_each(|(total, it)| *total += i128::from(it));
            }
            let found = (0..counts.len()).map(|at| {
                let key = [0, 1].map(|it| keys[it].as_primitive::<Int64Type>().value(at));
                (key, [counts[at].into(), sums[0][at], sums[1][at], sums[2][at], sums[3][at]])
            });
            assert_eq!(BTreeMap::from_iter(found), expected);
            tallied += 1;
        }
        assert!(tallied > 200 && declined > 10, "{tallied} and {declined}");
        Ok(())
    }
}
