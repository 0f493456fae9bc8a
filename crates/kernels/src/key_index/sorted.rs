//! The distinct codes of an index in ascending order, for a join whose other side comes in order.
//!
//! A batch in order can match only a short stretch of the codes. Each of those is looked for in the
//! batch, so the many rows without a match cost nothing but the check of their order. If the
//! batch's leading keys come as runs, they are coded once for each run.
//!
//! Order is checked for each batch. One that lacks it has its rows looked for among the codes.

use std::hint::select_unpredictable;
use std::ops::Range;

use datafusion_common::Result;
use fearless_simd::{Level, dispatch};
use understudy_values::checkpoint;

use super::coding::NO_CODE;
use super::slots::row_bits;
use super::{Duplicates, Found, NO_ROW};
use crate::{LISTED_AT_ONCE, select};

/// A pass of the radix sort writes to as many places as the nearest cache has lines.
const RADIX_BITS: usize = 9;
/// If a batch spans more codes than this for each of its rows, it is the rows that are looked for.
const MAX_CODES_PER_ROW: usize = 2;
/// The places of so many binary searches stay in registers.
const SEARCHES_AT_ONCE: usize = 8;

pub(super) struct Sorted(Vec<i64>);

/// The values that the last key has in the index. It is the lowest digit of a code.
#[derive(Clone, Copy)]
pub(super) struct LastKey {
    pub least: i64,
    pub values: u64,
}

/// Rows whose keys differ only in the last.
struct Run {
    start: u32,
    end: u32,
    /// The code that they would have with the least last key.
    prefix: i64,
}

/// A binary search for the first value that is not less than `target`. It ends with `at` there, or
/// else at `end`, which is never zero.
struct Search {
    at: u32,
    end: u32,
    target: i64,
}

impl Sorted {
    pub fn max_bytes(rows: usize) -> usize {
        3 * (rows + LISTED_AT_ONCE) * size_of::<u64>()
    }

    /// Takes each row's code, which is less than `limit` if it has one. The lists of rows are
    /// numbered as the distinct codes are.
    pub fn new(mut codes: Vec<u64>, limit: u64) -> Result<(Sorted, Duplicates)> {
        let (shift, mut kept) = (row_bits(codes.len()), 0);
        for row in 0..codes.len() {
            let code = codes[row];
            codes[kept] = code << shift | row as u64;
            kept += usize::from(code < NO_CODE);
        }
        codes.truncate(kept);
        let entries = radix_sorted(codes, shift..shift + u64::BITS - (limit - 1).leading_zeros())?;

        let (mut codes, mut starts) = (vec![0; kept], vec![0; kept + 1]);
        let (mut distinct, mut previous) = (0, NO_CODE);
        for (entry, end) in entries.iter().zip(1..) {
            let code = entry >> shift;
            distinct += usize::from(std::mem::replace(&mut previous, code) != code);
            (codes[distinct - 1], starts[distinct]) = (code as i64, end);
        }
        codes.truncate(distinct);
        codes.shrink_to_fit();
        starts.truncate(distinct + 1);
        starts.shrink_to_fit();
        let rows = entries.iter().map(|entry| (entry & !(!0 << shift)) as u32);
        let rows = rows.chain([0; LISTED_AT_ONCE]).collect();
        Ok((Sorted(codes), Duplicates { starts, rows }))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// For a batch in any order.
    pub fn find(&self, codes: &[u64]) -> Found {
        let rows = select(codes.len(), |row| codes[row] < NO_CODE);
        let codes = Vec::from_iter(rows.iter().map(|&row| codes[row as usize] as i64));
        let (Some(&least), Some(&greatest)) = (codes.iter().min(), codes.iter().max()) else {
            return Found::none();
        };
        let whole = LastKey { least: 0, values: greatest as u64 + 1 };
        if let Some(mut found) = self.merge(&[codes.len() as u32], &[0], &codes, whole) {
            found.rows.iter_mut().for_each(|row| *row = rows[*row as usize]);
            return found;
        }
        let spanned = self.between(least..greatest + 1);
        if spanned.is_empty() {
            return Found::none();
        }
        let (at, end) = (spanned.start as u32, spanned.end as u32);
        let mut searches = Vec::from_iter(codes.iter().map(|&target| Search { at, end, target }));
        carry_out(&mut searches, &self.0, spanned.len());
        let list = |it: &Search| {
            select_unpredictable(self.0.get(it.at as usize) == Some(&it.target), it.at, NO_ROW)
        };
        Found::among(rows, searches.iter().map(list).collect())
    }

    /// For a batch whose runs have these `ends` and `prefixes`, and whose rows have these last
    /// keys. Gives `None` if it is out of order, or spans too many codes.
    pub fn merge<T: Copy + Ord + Into<i128>>(
        &self,
        ends: &[u32],
        prefixes: &[u64],
        keys: &[T],
        LastKey { least, values }: LastKey,
    ) -> Option<Found> {
        let each = [0].iter().chain(ends).zip(ends).zip(prefixes).filter(|it| *it.1 < NO_CODE);
        let mut runs = Vec::with_capacity(ends.len());
        runs.extend(each.map(|((&start, &end), &it)| Run { start, end, prefix: it as i64 }));
        if !runs.is_sorted_by(|one, next| one.prefix < next.prefix) || !ascend_within(ends, keys) {
            return None;
        }
        let (Some(first), Some(last)) = (runs.first(), runs.last()) else {
            return Some(Found::none());
        };
        let digit = |row: u32| keys[row as usize].into().saturating_sub(least.into());
        let clamped = |digit: i128| digit.clamp(0, values.into()) as i64;
        let low = first.prefix + clamped(digit(first.start));
        let high = last.prefix + clamped(digit(last.end - 1).saturating_add(1));
        let spanned = self.between(low..high);
        let codes = &self.0[spanned.clone()];
        if codes.is_empty() {
            return Some(Found::none());
        } else if codes.len() > MAX_CODES_PER_ROW * keys.len() {
            return None;
        }

        let search = |(&code, nth): (&i64, u32)| {
            let Run { start, end, prefix } = runs[nth as usize];
            // The batch may have no run with this code's leading keys.
            let at = select_unpredictable(((code - prefix) as u64) < values, start, end);
            Search { at, end, target: least.wrapping_add(code - prefix) }
        };
        let mut searches = Vec::from_iter(codes.iter().zip(runs_of(codes, &runs)).map(search));
        let longest = runs.iter().fold(0, |longest, run| longest.max(run.end - run.start));
        carry_out(&mut searches, keys, longest as usize);

        let [mut rows, mut lists] = [(); 2].map(|()| Vec::with_capacity(codes.len()));
        for (Search { mut at, end, target }, list) in searches.into_iter().zip(spanned) {
            while at < end && keys[at as usize].into() == i128::from(target) {
                rows.push(at);
                lists.push(list as u32);
                at += 1;
            }
        }
        Some(Found { rows, lists, taken: (0, 0) })
    }

    /// The positions of the codes in a range.
    fn between(&self, codes: Range<i64>) -> Range<usize> {
        let position = |bound| self.0.partition_point(|&code| code < bound);
        position(codes.start)..position(codes.end)
    }
}

/// Whether the keys fall only where a run ends.
fn ascend_within<T: Copy + Ord>(ends: &[u32], keys: &[T]) -> bool {
    let falls = dispatch!(Level::new(), _ => {
        let mut falls = 0;
        for (key, next) in keys.iter().zip(&keys[1..]) {
            falls += u32::from(key > next);
        }
        falls
    });
    let falls_at = |&end: &u32| u32::from(keys[end as usize - 1] > keys[end as usize]);
    falls == ends[..ends.len() - 1].iter().map(falls_at).sum::<u32>()
}

/// For each code, the last run whose prefix is no greater. The first run's is no greater than any.
fn runs_of(codes: &[i64], runs: &[Run]) -> Vec<u32> {
    let (mut numbers, mut nth, mut run) = (vec![0; codes.len()], 0, 0);
    while let (Some(&code), Some(next)) = (codes.get(nth), runs.get(run + 1)) {
        let is_beyond = next.prefix <= code;
        numbers[nth] = run as u32;
        (nth, run) = (nth + usize::from(!is_beyond), run + usize::from(is_beyond));
    }
    numbers[nth..].fill(run as u32);
    numbers
}

/// None of them may begin with more than `longest` values before its end.
fn carry_out<T: Copy + Into<i128>>(searches: &mut [Search], values: &[T], longest: usize) {
    let (groups, rest) = searches.as_chunks_mut::<SEARCHES_AT_ONCE>();
    groups.iter_mut().for_each(|group| in_step(group, values, longest));
    rest.iter_mut().for_each(|one| in_step(std::array::from_mut(one), values, longest));
}

/// Each search takes one step in turn, so that none waits for its own last load.
#[inline(always)]
fn in_step<T, const COUNT: usize>(searches: &mut [Search; COUNT], values: &[T], longest: usize)
where
    T: Copy + Into<i128>,
{
    let (mut places, mut step) = (searches.each_ref().map(|it| it.at), 1 << longest.ilog2());
    while step > 0 {
        for (at, Search { end, target, .. }) in places.iter_mut().zip(&*searches) {
            let next = (*at + step).min(*end);
            let is_before = values[next as usize - 1].into() < i128::from(*target);
            *at = select_unpredictable(is_before, next, *at);
        }
        step /= 2;
    }
    searches.iter_mut().zip(places).for_each(|(search, at)| search.at = at);
}

/// In the order of these bits. Those beneath them must ascend already, and those above be zero.
fn radix_sorted(mut entries: Vec<u64>, bits: Range<u32>) -> Result<Vec<u64>> {
    if entries.is_sorted() {
        return Ok(entries);
    }
    let mut sorted = vec![0; entries.len()];
    for shift in bits.step_by(RADIX_BITS) {
        checkpoint()?;
        let digit = |entry: u64| (entry >> shift) as usize % (1 << RADIX_BITS);
        let (mut next, mut total) = ([0_u32; 1 << RADIX_BITS], 0);
        entries.iter().for_each(|&entry| next[digit(entry)] += 1);
        next.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        for &entry in &entries {
            let place = &mut next[digit(entry)];
            sorted[*place as usize] = entry;
            *place += 1;
        }
        std::mem::swap(&mut entries, &mut sorted);
    }
    Ok(entries)
}
