//! Table statistics, extrapolated from the samples of a few workers.

use std::collections::HashMap;

use datafusion::arrow::array::ArrayRef;
use understudy_dispatch::Sample;
use understudy_rows::{ColumnId, ColumnType, Spread, TableShape, Value, array_of};

/// A value that is sampled less often than this may be common only by chance.
const MIN_COMMON: usize = 16;
/// A value with so many times the average's rows is estimated by itself.
const OUTSIZED: f64 = 2.0;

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
            let distinct = (found.different * all_workers) as f64 / f64::from(workers);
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
        let fullest = found().max_by_key(|found| found.sampled).filter(|found| found.sampled > 0);
        let whole = matches!(
            column.column_type,
            ColumnType::Int16 | ColumnType::Int32 | ColumnType::Int64 | ColumnType::Date
        );
        let distinct = match (range, fullest) {
            _ if table.key == [position] => rows,
            (Some((least, greatest)), _) if whole => greatest - least + 1.0,
            // Each worker sees other values of a distribution column, so its repeats prove little.
            (_, Some(found))
                if found.different * 2 <= found.sampled - found.nulls
                    && table.distribution != [position] =>
            {
                found.different as f64
            }
            (_, Some(found)) => rows * found.different as f64 / found.sampled as f64,
            (_, None) => rows,
        };
        // A sample takes the first rows of segments, so it exaggerates the column by which they are
        // sorted.
        let unsorted = fullest.filter(|_| table.order.first() != Some(&position));
        let skewed = unsorted.filter(|found| found.commonest >= MIN_COMMON);
        let commonest = skewed.map_or(0.0, |found| found.commonest as f64 / found.sampled as f64);
        let heap_bytes = fullest.map_or(0.0, |it| it.heap_bytes as f64 / it.sampled as f64);
        let filling = fullest.into_iter().flat_map(|found| &found.filling);
        let outsized = filling.filter(|(_, share)| share * distinct > OUTSIZED).cloned().collect();
        let popular = unsorted.into_iter().flat_map(|found| {
            let common = found.popular.iter().filter(|(_, count)| *count >= MIN_COMMON);
            common.filter_map(|(value, count)| {
                let share = *count as f64 / found.sampled as f64;
                Some((array_of(column.column_type, [value]).ok()?, share))
            })
        });
        let (distinct, popular) = (distinct.min(rows).max(1.0), popular.collect());
        (column.id, ColumnSize { outsized, distinct, heap_bytes, commonest, popular, range })
    };
    let live_rows = counts.iter().map(|sample| sample.live_rows).sum::<u64>() as f64
        * all_slices as f64
        / counted as f64;
    TableSize { rows, live_rows, columns: (0..table.columns.len()).map(size).collect() }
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
