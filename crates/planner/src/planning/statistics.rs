//! Table statistics, extrapolated from the samples of a few workers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use datafusion::arrow::array::ArrayRef;
use understudy_dispatch::{ColumnSample, Sample, Tally};
use understudy_rows::{ColumnId, ColumnType, Spread, TableShape, Value, array_of};

/// A value that is sampled less often than this may be common only by chance.
const MIN_COMMON: usize = 16;
/// A value with so many times the average's rows is estimated by itself.
const OUTSIZED: f64 = 2.0;
/// Workers are sampled until they have given about so many rows between them.
pub const ENOUGH_SAMPLED: u64 = 1000;

#[derive(Debug, Default)]
pub struct TableSize {
    pub rows: f64,
    pub live_rows: f64,
    pub columns: HashMap<ColumnId, ColumnSize>,
}

#[derive(Debug, Default)]
pub struct ColumnSize {
    /// The values that are known to have far more rows than most, as a busy day has, and their
    /// shares.
    pub outsized: Vec<(Value, f64)>,
    pub distinct: f64,
    /// The average length of its texts or binary values.
    pub heap_bytes: f64,
    /// The share of the rows that have its most common value other than null, if that stands out.
    pub commonest: f64,
    /// The values that stand out, each as an array of one, with its share of the rows.
    pub popular: Vec<(ArrayRef, f64)>,
    pub range: Option<(f64, f64)>,
}

/// `counts` give the rows on some of the table's `all_slices`. `samples` describe its columns, and
/// come from the fullest workers, in order.
pub fn extrapolate(
    table: &TableShape,
    counts: &[Sample],
    samples: &[Sample],
    all_slices: usize,
    all_workers: usize,
) -> TableSize {
    let counted: usize = counts.iter().map(|sample| sample.slices).sum();
    let counted_rows: u64 = counts.iter().map(|sample| sample.rows).sum();
    let rows = counted_rows as f64 * all_slices as f64 / counted as f64;
    let size = |position: usize| {
        let column = &table.columns[position];
        let found = || {
            samples
                .iter()
                .flat_map(|sample| &sample.columns)
                .filter(|found| found.column == column.id)
        };
        // A worker sees only a few values of the column that chooses workers, and each of those has
        // as many rows again on each of its other workers.
        if let Some(Spread { leading: 1, workers }) = table.spread
            && table.distribution[0] == position
            && all_workers > workers as usize
            && let Some(found) = found().next().filter(|found| found.sampled > 0)
        {
            let distinct = found.tally.different() * all_workers as f64 / f64::from(workers);
            let seen = samples[0].rows as f64 * f64::from(workers) / rows.max(1.0);
            let commonest = (seen * found.commonest as f64 / found.sampled as f64).min(1.0);
            return (
                column.id,
                ColumnSize {
                    distinct: distinct.min(rows).max(1.0),
                    commonest,
                    ..ColumnSize::default()
                },
            );
        }
        let ranges = found().filter_map(|found| found.range.as_ref());
        let ranges =
            ranges.filter_map(|(least, greatest)| Some((magnitude(least)?, magnitude(greatest)?)));
        let range = ranges.reduce(|(a, b), (c, d)| (a.min(c), b.max(d)));
        let pooled = Pooled::of(found());
        let whole = matches!(
            column.column_type,
            ColumnType::Int16 | ColumnType::Int32 | ColumnType::Int64 | ColumnType::Date
        );
        let distinct = match range {
            _ if table.key == [position] || pooled.sampled == 0 && range.is_none() => rows,
            Some((least, greatest)) if whole => greatest - least + 1.0,
            // Each worker sees other values of a distribution column, so its repeats prove little.
            _ if table.distribution == [position] => pooled.scaled_to(rows),
            _ => pooled.distinct_among(rows),
        };
        // A sample takes the first rows of segments, so it exaggerates the column by which they are
        // sorted.
        let is_fair = table.order.first() != Some(&position);
        let share_if_common =
            |count| (is_fair && count >= MIN_COMMON).then(|| count as f64 / pooled.sampled as f64);
        let commonest = share_if_common(pooled.commonest).unwrap_or(0.0);
        let heap_bytes = pooled.heap_bytes as f64 / pooled.sampled.max(1) as f64;
        let filling = found().next().into_iter().flat_map(|fullest| &fullest.filling);
        let outsized = filling.filter(|(_, share)| share * distinct > OUTSIZED).cloned().collect();
        let popular = pooled.popular.iter().filter_map(|&(value, count)| {
            Some((array_of(column.column_type, [value]).ok()?, share_if_common(count)?))
        });
        let (distinct, popular) = (distinct.min(rows).max(1.0), popular.collect());
        (column.id, ColumnSize { outsized, distinct, heap_bytes, commonest, popular, range })
    };
    let live_rows = counts.iter().map(|sample| sample.live_rows).sum::<u64>() as f64
        * all_slices as f64
        / counted as f64;
    TableSize { rows, live_rows, columns: (0..table.columns.len()).map(size).collect() }
}

/// Several workers' samples of one column, taken together. Among thousands of workers, each has
/// only a few rows of a small table.
#[derive(Default)]
struct Pooled<'s> {
    sampled: usize,
    nulls: usize,
    tally: Tally,
    commonest: usize,
    heap_bytes: usize,
    /// From the most common.
    popular: Vec<(&'s Value, usize)>,
}

impl<'s> Pooled<'s> {
    fn of(samples: impl Iterator<Item = &'s ColumnSample>) -> Pooled<'s> {
        let (mut pooled, mut popular) = (Pooled::default(), BTreeMap::new());
        for sample in samples {
            pooled.sampled += sample.sampled;
            pooled.nulls += sample.nulls;
            pooled.tally.merge(&sample.tally);
            pooled.heap_bytes += sample.heap_bytes;
            pooled.commonest = pooled.commonest.max(sample.commonest);
            for (value, count) in &sample.popular {
                *popular.entry(value).or_insert(0) += count;
            }
        }
        pooled.popular.extend(popular);
        pooled.popular.sort_by_key(|&(_, count)| Reverse(count));
        let first = pooled.popular.iter().find(|(value, _)| !value.is_null());
        pooled.commonest = pooled.commonest.max(first.map_or(0, |&(_, count)| count));
        pooled
    }

    /// The different values among so many rows, if they repeat no more than those sampled do.
    fn scaled_to(&self, rows: f64) -> f64 {
        if self.sampled == 0 { rows } else { rows * self.tally.different() / self.sampled as f64 }
    }

    /// Values that were seen just once or twice tell of those not seen at all (Chao, 1984). Under
    /// skew that falls short, which is the costlier mistake. So a full sample whose values mostly
    /// differ is scaled up instead.
    fn distinct_among(&self, rows: f64) -> f64 {
        let (different, values) = (self.tally.different(), (self.sampled - self.nulls) as f64);
        let [once, twice] = [1, 2].map(|rows| self.tally.seen_in(rows));
        let is_full = self.sampled as u64 >= ENOUGH_SAMPLED;
        if once == different || (is_full && different * 2.0 > values) {
            return self.scaled_to(rows);
        }
        let unseen = once * (once - 1.0) / (2.0 * (twice + 1.0));
        (different + unseen).min(self.scaled_to(rows)) + f64::from(self.nulls > 0)
    }
}

/// Where a value lies on a line, if its type has one.
pub(super) fn magnitude(value: &Value) -> Option<f64> {
    match value {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Numeric(unscaled) => Some(*unscaled as f64),
        Value::Float(float) => Some(float.0).filter(|float| float.is_finite()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    fn hash(value: impl std::hash::Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
    }

    /// The estimate for a million rows, from so many workers' samples of so many rows each.
    fn estimate(workers: u64, rows: u64, value: impl Fn(u64) -> u64) -> f64 {
        let sample = |worker: u64| {
            let mut tally = Tally::default();
            (0..rows).for_each(|row| tally.add(hash(value(hash((worker, row)))) as u32, 1));
            ColumnSample {
                column: ColumnId(0),
                range: None,
                filling: Vec::new(),
                sampled: rows as usize,
                tally,
                nulls: 0,
                commonest: 0,
                heap_bytes: 0,
                popular: Vec::new(),
            }
        };
        Pooled::of(Vec::from_iter((0..workers).map(sample)).iter()).distinct_among(1e6)
    }

    #[test]
    fn few_values_are_seen_as_few_however_thinly_the_rows_are_spread() {
        for (workers, rows) in [(16, 6), (16, 60), (2, 3000)] {
            for values in [1, 10, 100] {
                let ratio = estimate(workers, rows, |random| random % values) / values as f64;
                assert!((0.6..1.6).contains(&ratio), "{workers} of {rows}, {values}: {ratio}");
            }
            let unique = estimate(workers, rows, |random| random);
            assert!(unique > 0.8e6, "{workers} of {rows}: {unique}");
        }
    }

    #[test]
    fn one_common_value_does_not_hide_that_the_others_differ() {
        let estimate = estimate(2, 3000, |random| if random % 4 > 0 { 0 } else { random });
        assert!((2e5..3e5).contains(&estimate), "{estimate}");
    }
}
