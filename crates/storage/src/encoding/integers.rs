//! Signed integers of up to 64 bits, to which every other encoding comes down.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

use super::dictionary::dictionary_of;
use super::input::Input;
use super::packed::Packed;
use super::packing::{self, width_of};
use crate::column::{bisect, bits, bits_of_runs};
use crate::key::put_number;
use crate::store::DecodeResult;
use crate::vectors::{ends_of, with_vectors};

const PACKED: usize = 0;
const CODED: usize = 1;
const RUNS: usize = 2;

/// About what the length of a run takes.
const LENGTH_BITS: usize = 6;
/// A dictionary is given up once it has an entry for every so many rows.
const ROWS_PER_CODE: usize = 16;

/// A block's integers, in a form that can be tested and added without being decoded.
pub enum Integers {
    /// Frame of reference: each value is `base + step * offset`. A width of zero is a constant.
    Packed {
        /// The least value.
        base: i64,
        /// It is at least one. Timestamps in whole seconds, for example, have a million.
        step: u64,
        /// One for each row.
        offsets: Packed,
    },
    /// Runs of equal values.
    Runs {
        /// For each run, the row after its last. They ascend strictly.
        ends: Vec<u16>,
        /// One for each run. They are not runs themselves.
        values: Box<Integers>,
    },
    /// A dictionary, for a few values that lie far apart.
    Coded {
        /// For each row, an index into `values`.
        codes: Packed,
        /// There is one for every code that the width allows, though some may be unused.
        values: Vec<i64>,
    },
}

impl Integers {
    /// Appends the encoding that suits `values` best. Their number is not stored.
    pub(crate) fn write(values: &[i64], into: &mut Vec<u8>) {
        assert!(values.len() <= super::MAX_ROWS, "a block's rows are numbered in 16 bits");
        let pairs = || values.iter().zip(values.get(1..).unwrap_or_default());
        let runs = 1 + with_vectors(|| pairs().filter(|(one, next)| one != next).count());
        let (least, span) = extent(if runs == 1 { &values[..values.len().min(1)] } else { values });
        // Runs take longer to decode, so they must halve the values and save a quarter of the bits.
        let (rows, width) = (values.len(), width_of(span));
        if 2 * runs > rows || 4 * runs * (width + LENGTH_BITS) >= 3 * rows * width {
            return write_without_runs(values, (least, span), into);
        }
        let (mut ends, mut run) = (vec![0; runs], 0);
        for (end, (one, next)) in (1..).zip(pairs()) {
            ends[run] = end;
            run += usize::from(one != next);
        }
        ends[runs - 1] = values.len();
        let starts = [0].iter().chain(&ends);
        let lengths = Vec::from_iter(ends.iter().zip(starts).map(|(end, at)| (end - at) as i64));
        into.push(RUNS as u8);
        put_number(runs as u64, into);
        for list in [lengths, ends.iter().map(|end| values[end - 1]).collect()] {
            write_without_runs(&list, extent(&list), into);
        }
    }

    pub(crate) fn read(input: &mut Input, rows: usize) -> DecodeResult<Integers> {
        Integers::read_up_to(RUNS, input, rows)
    }

    /// Each encoding is made only of those with lesser tags, which bounds the recursion.
    fn read_up_to(last_tag: usize, input: &mut Input, rows: usize) -> DecodeResult<Integers> {
        Ok(match input.count(last_tag)? {
            PACKED => {
                let (zigzag, step) = (input.number()?, input.number()?.max(1));
                let base = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
                Integers::Packed { base, step, offsets: packing::read(input, rows)? }
            }
            CODED => {
                let count = input.count(rows)?;
                let mut values = Integers::read_up_to(PACKED, input, count)?.map(0..count, |it| it);
                let codes = packing::read(input, rows)?;
                if count == 0 || codes.width() > width_of(count as u64) {
                    return Err("a dictionary lacks most of its codes".into());
                }
                values.resize(1 << codes.width(), values[0]);
                Integers::Coded { codes, values }
            }
            _ => {
                let runs = input.count(rows)?;
                let lengths = Integers::read_up_to(CODED, input, runs)?;
                let (mut ends, mut total) = (lengths.map(0..runs, |it| it as u16), 0);
                let has_empty_run = ends.contains(&0);
                for end in &mut ends {
                    total += usize::from(*end);
                    *end = total as u16;
                }
                if has_empty_run || total != rows {
                    return Err("runs do not cover their block".into());
                }
                Integers::Runs { ends, values: Integers::read_up_to(CODED, input, runs)?.into() }
            }
        })
    }

    /// The value of one row.
    pub fn get(&self, row: usize) -> i64 {
        match self {
            Integers::Packed { base, step, offsets } => widen(*base, *step, offsets.get(row)),
            Integers::Runs { ends, values } => values.get(run_of(ends, row)),
            Integers::Coded { codes, values } => values[codes.get(row) as usize],
        }
    }

    /// The values of consecutive rows, each converted as it is unpacked.
    pub fn map<T: Copy>(&self, rows: Range<usize>, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        match *self {
            Integers::Packed { base, step: 1, ref offsets } => {
                offsets.map(rows, move |offset| convert(widen(base, 1, offset)))
            }
            Integers::Packed { base, step, ref offsets } => {
                offsets.map(rows, move |offset| convert(widen(base, step, offset)))
            }
            Integers::Coded { ref codes, ref values } => {
                codes.map(rows, move |code| convert(values[code as usize]))
            }
            Integers::Runs { ref ends, ref values } => {
                let runs = runs_of(ends, &rows);
                repeat(&values.map(runs.clone(), convert), &ends[runs], rows)
            }
        }
    }

    /// The values of some rows, which must be in ascending order.
    pub fn take<T: Copy>(&self, rows: &[u32], convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        /// A search among the runs takes as long as expanding this many rows.
        const ROWS_PER_SEARCH: usize = 16;
        let (Some(&first), Some(&last)) = (rows.first(), rows.last()) else { return Vec::new() };
        let span = first as usize..last as usize + 1;
        match *self {
            Integers::Packed { base, step, ref offsets } => {
                offsets.take(rows, move |offset| convert(widen(base, step, offset)))
            }
            Integers::Coded { ref codes, ref values } => {
                codes.take(rows, move |code| convert(values[code as usize]))
            }
            Integers::Runs { .. } if rows.len() * ROWS_PER_SEARCH < span.len() => {
                rows.iter().map(|&row| convert(self.get(row as usize))).collect()
            }
            Integers::Runs { .. } => {
                let all = self.map(span, convert);
                rows.iter().map(|&row| all[(row - first) as usize]).collect()
            }
        }
    }

    /// A bit for each of `rows`, which is set if its value lies from `low` to `high`.
    pub fn between(&self, rows: Range<usize>, low: i64, high: i64) -> BooleanBuffer {
        match *self {
            Integers::Packed { base, .. } if high < base => BooleanBuffer::new_unset(rows.len()),
            Integers::Packed { base, step, ref offsets } => {
                let [low, high] = [low.max(base), high].map(|bound| bound.abs_diff(base));
                offsets.between(rows, low.div_ceil(step), high / step)
            }
            Integers::Coded { .. } => {
                bits(&self.map(rows, move |value| (low <= value) & (value <= high)), |it| it)
            }
            Integers::Runs { ref ends, ref values } => {
                let runs = runs_of(ends, &rows);
                let passes = values.map(runs.clone(), move |it| (low <= it) & (it <= high));
                let ends = ends[runs].iter().map(|&end| usize::from(end) - rows.start);
                bits_of_runs(rows.len(), ends.zip(passes))
            }
        }
    }

    /// The first of `rows` whose value is not `before`, or their end. The values must ascend.
    pub fn partition_point(&self, rows: Range<usize>, before: impl Fn(i64) -> bool) -> usize {
        let Integers::Runs { ends, values } = self else {
            return bisect(rows, |row| before(self.get(row)));
        };
        let run = bisect(0..ends.len(), |run| before(values.get(run)));
        ends[..run].last().map_or(0, |&end| usize::from(end)).clamp(rows.start, rows.end)
    }

    /// What it takes beside the piece that it was read from.
    pub(crate) fn heap_bytes(&self) -> usize {
        match self {
            Integers::Packed { offsets, .. } => offsets.heap_bytes(),
            Integers::Runs { ends, values } => {
                size_of_val(ends.as_slice()) + size_of::<Integers>() + values.heap_bytes()
            }
            Integers::Coded { codes, values } => codes.heap_bytes() + size_of_val(&**values),
        }
    }
}

/// An offset may exceed `i64::MAX`, though the value never does.
#[inline]
fn widen(base: i64, step: u64, offset: u64) -> i64 {
    base.wrapping_add_unsigned(step.wrapping_mul(offset))
}

fn run_of(ends: &[u16], row: usize) -> usize {
    ends.partition_point(|&end| usize::from(end) <= row)
}

fn runs_of(ends: &[u16], rows: &Range<usize>) -> Range<usize> {
    if rows.is_empty() { 0..0 } else { run_of(ends, rows.start)..run_of(ends, rows.end - 1) + 1 }
}

/// Expands the runs that cover `rows`.
pub(crate) fn repeat<T: Copy>(
    values: &[T],
    ends: &[impl ArrowNativeType],
    rows: Range<usize>,
) -> Vec<T> {
    /// Each run writes this many at a time, and the next overwrites the excess. A short run then
    /// costs no branch that depends on its length.
    const STRIDE: usize = 16;
    let Some(&first) = values.first() else { return Vec::new() };
    let mut all = vec![first; rows.len() + if values.len() > 1 { STRIDE } else { 0 }];
    for (&value, bounds) in values[1..].iter().zip(ends.windows(2)) {
        let [mut row, end] = [0, 1].map(|nth| bounds[nth].as_usize().min(rows.end) - rows.start);
        while row < end {
            all[row..row + STRIDE].fill(value);
            row += STRIDE;
        }
    }
    all.truncate(rows.len());
    all
}

/// The least value, and its distance from the greatest.
fn extent(values: &[i64]) -> (i64, u64) {
    let [least, greatest] = ends_of(values).unwrap_or_default();
    (least, greatest.abs_diff(least))
}

fn write_without_runs(values: &[i64], (least, span): (i64, u64), into: &mut Vec<u8>) {
    let start = into.len();
    write_packed(values, (least, span), into);
    // A dictionary takes longer to decode, so its codes may have only half as many bits. Narrow
    // values are not worth the attempt.
    let code_bits = (into.len() - start) * 8 / values.len().max(1) / 2;
    let most = (values.len() / ROWS_PER_CODE).min(1 << code_bits.min(16));
    if code_bits >= 4
        && let Some((codes, distinct)) = dictionary_of(values.iter().copied(), most)
        && !distinct.is_empty()
    {
        into.truncate(start);
        into.push(CODED as u8);
        put_number(distinct.len() as u64, into);
        write_packed(&distinct, extent(&distinct), into);
        packing::write(codes.iter().map(|&code| code as u64), distinct.len() as u64 - 1, into);
    }
}

fn write_packed(values: &[i64], (least, span): (i64, u64), into: &mut Vec<u8>) {
    let offsets = values.iter().map(move |value| value.wrapping_sub(least) as u64);
    // Euclid's algorithm, which for most lists reaches one within a few values.
    let mut step = span.max(1);
    for mut offset in offsets.clone() {
        if step == 1 {
            break;
        }
        while let remainder @ 1.. = offset % step {
            (offset, step) = (step, remainder);
        }
    }
    into.push(PACKED as u8);
    put_number((least << 1 ^ least >> 63) as u64, into);
    put_number(step, into);
    match step {
        1 => packing::write(offsets, span, into),
        _ => packing::write(offsets.map(|offset| offset / step), span / step, into),
    }
}
