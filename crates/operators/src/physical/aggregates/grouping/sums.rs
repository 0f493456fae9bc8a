//! The loops that count and add up the rows of each group.

use std::ops::AddAssign;

use datafusion::arrow::array::Int64Array;
use understudy_storage::{Codes, Narrow, sums_of_runs, with_vectors};
use understudy_values::decimal::within_38_digits;
use understudy_values::{SqlError, SqlType};

/// Up to this many groups, a pass with vector instructions for each is quicker than one in which
/// each row waits for the last addition to its group.
const FEW_GROUPS: usize = 8;

pub(super) fn count(counts: &mut Vec<i64>, ids: &Codes, groups: usize) {
    counts.resize(groups, 0);
    let each = &ids.codes[..];
    if ids.ends.is_some() {
        ids.runs().for_each(|(rows, id)| counts[id as usize] += rows.len() as i64);
    } else if groups <= FEW_GROUPS {
        for (group, count) in (0..).zip(counts) {
            let ours = || each.iter().map(|&id| u32::from(id == group)).sum::<u32>();
            *count += i64::from(with_vectors(ours));
        }
    } else {
        each.iter().for_each(|&id| counts[id as usize] += 1);
    }
}

pub(super) fn count_one_group(counts: &mut Vec<i64>, rows: usize) {
    counts.resize(1, 0);
    counts[0] += rows as i64;
}

/// Adds each amount to the total of its group.
pub(super) fn add_each<T: Copy + Default + AddAssign>(
    totals: &mut Vec<T>,
    groups: usize,
    ids: &[u32],
    amounts: &[T],
) {
    totals.resize(groups, T::default());
    ids.iter().zip(amounts).for_each(|(&id, &amount)| totals[id as usize] += amount);
}

/// Merges partial counts.
pub(super) fn add_counts(
    counts: &mut [i64],
    ids: &Codes,
    partial: &Int64Array,
) -> understudy_values::Result<()> {
    for (&id, more) in ids.of_each_row().iter().zip(partial) {
        let count = &mut counts[id as usize];
        let sum = count.checked_add(more.unwrap_or(0));
        *count = sum.ok_or_else(|| SqlError::out_of_range(SqlType::Int8))?;
    }
    Ok(())
}

/// The values must have no nulls. No number of them could overflow a total of 38 digits by enough
/// to wrap it, so the totals are checked only at the end.
pub(super) fn add_narrow(totals: &mut [i128], ids: &Codes, values: &Narrow) {
    let size = values.bounds[0].unsigned_abs().max(values.bounds[1].unsigned_abs());
    let (values, each) = (&values.values[..], &ids.codes[..]);
    let sum_fits = size.checked_mul(values.len() as u64).is_some_and(|it| it <= i64::MAX as u64);
    match &ids.ends {
        Some(ends) if sum_fits => {
            let sums: Vec<i64> = sums_of_runs(values, ends);
            each.iter().zip(sums).for_each(|(&id, sum)| totals[id as usize] += i128::from(sum));
        }
        None if sum_fits && totals.len() <= FEW_GROUPS => {
            for (group, total) in (0..).zip(totals) {
                let ours = move |(&id, &value): (&u32, &i64)| value & -i64::from(id == group);
                *total +=
                    i128::from(with_vectors(|| each.iter().zip(values).map(ours).sum::<i64>()));
            }
        }
        _ => {
            for (&id, &value) in ids.of_each_row().iter().zip(values) {
                totals[id as usize] += i128::from(value);
            }
        }
    }
}

pub(super) fn add_wide(
    totals: &mut [i128],
    ids: &Codes,
    values: &[i128],
) -> understudy_values::Result<()> {
    for (&id, &value) in ids.of_each_row().iter().zip(values) {
        let total = &mut totals[id as usize];
        *total = match i64::try_from(value) {
            Ok(_) => *total + value,
            Err(_) => within_38_digits(total.checked_add(value))?,
        };
    }
    Ok(())
}
