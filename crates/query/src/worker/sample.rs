//! A glance at a table, for the planner: how many rows, and about how many different values in each
//! column.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use understudy_dispatch::{ColumnSample, Failure, Sample, Tally};
use understudy_placement::{Epoch, SliceId};
use understudy_rows::{ColumnId, Condition, Filter, TableShape, Test, Value, value_at};
use understudy_storage::PartView;
use understudy_transaction::ReadView;
use understudy_worker::Worker;

const DRAWS: usize = 8;
const ROWS_PER_DRAW: usize = 384;
const MAX_FILLING: usize = 32;
const MAX_POPULAR: usize = 16;
const MAX_POPULAR_BYTES: usize = 128;

pub(super) async fn take(
    worker: Worker,
    table: Arc<TableShape>,
    view: ReadView,
    slices: Vec<(SliceId, Epoch)>,
    with_columns: bool,
) -> Result<Sample, Failure> {
    // A view for no rows waits for no transaction. It may be wrong about those in doubt, which an
    // estimate can bear.
    let nothing =
        Condition { column: table.columns[table.key[0]].id, test: Test::OneOf(Vec::new()) };
    let nothing = Filter { conditions: vec![nothing] };
    let mut parts = Vec::new();
    for &(slice, epoch) in &slices {
        let view = worker.open_view(slice, epoch, view.clone(), table.clone(), &nothing).await;
        parts.extend(
            view.map_err(|error| Failure::reading(worker.id(), error))?.parts(&Filter::default()),
        );
    }
    let rows = parts.iter().map(|part| part.stored_rows() as u64).sum();
    let columns = if with_columns { columns(&table, &parts).await } else { Vec::new() };
    let live_rows = parts.iter().map(|part| part.live_rows() as u64).sum();
    Ok(Sample { slices: slices.len(), rows, live_rows, columns })
}

/// Zone maps show these exactly, where a sample of a sorted column would mislead.
fn filling(parts: &[PartView], column: ColumnId) -> Vec<(Value, f64)> {
    let mut rows = BTreeMap::new();
    for part in parts {
        if let Some((only, _)) = part.bounds(column).filter(|(least, most)| least == most) {
            *rows.entry(only).or_insert(0) += part.stored_rows();
        }
    }
    let (mut rows, all) = (Vec::from_iter(rows), parts.iter().map(PartView::stored_rows));
    rows.sort_by_key(|&(_, rows)| Reverse(rows));
    let all = all.sum::<usize>() as f64;
    rows.iter().take(MAX_FILLING).map(|&(value, rows)| (value.clone(), rows as f64 / all)).collect()
}

/// A sample has no budget, so of a long value it keeps only enough to tell it from others.
#[derive(PartialEq, Eq, Hash)]
enum Sampled {
    Short(Value),
    Long(u64),
}

impl Sampled {
    fn of(value: Value) -> Sampled {
        match value.heap_bytes() {
            ..MAX_POPULAR_BYTES => Sampled::Short(value),
            _ => Sampled::Long(hash_of(value)),
        }
    }

    fn is_null(&self) -> bool {
        self.value().is_some_and(Value::is_null)
    }

    fn value(&self) -> Option<&Value> {
        if let Sampled::Short(value) = self { Some(value) } else { None }
    }
}

/// It is the same on every worker.
fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// How many rows to take from each of the parts that have so many. A part is drawn in proportion to
/// its rows, since a few small ones, such as the latest load's, can be quite unlike the table.
fn quotas(rows: &[usize]) -> Vec<usize> {
    let all: usize = rows.iter().sum();
    let draws_within = |rows: usize| (rows * DRAWS + all / 2) / all.max(1);
    let mut before = 0;
    let quota = |&rows: &usize| {
        before += rows;
        ((draws_within(before) - draws_within(before - rows)) * ROWS_PER_DRAW).min(rows)
    };
    rows.iter().map(quota).collect()
}

async fn columns(table: &TableShape, parts: &[PartView]) -> Vec<ColumnSample> {
    // A table that a transaction is still filling has no live rows.
    let is_filling = parts.iter().all(|part| part.live_rows() == 0);
    let rows = if is_filling { PartView::stored_rows } else { PartView::live_rows };
    let quotas = quotas(&Vec::from_iter(parts.iter().map(rows)));
    let mut samples = Vec::with_capacity(table.columns.len());
    for (position, column) in table.columns.iter().enumerate() {
        let (mut values, mut heap_bytes) = (Vec::new(), 0);
        for (part, &quota) in parts.iter().zip(&quotas).filter(|(_, quota)| **quota > 0) {
            // A damaged part is for a real query to report.
            let Some(Ok(batch)) = part.scan(&[position], &Filter::default()).next() else {
                continue;
            };
            let rows = (0..batch.num_rows()).step_by(batch.num_rows().div_ceil(quota).max(1));
            let found = rows.filter_map(|row| value_at(batch.column(0), row).ok());
            values.extend(found.inspect(|it| heap_bytes += it.heap_bytes()).map(Sampled::of));
            drop(batch);
            tokio::task::yield_now().await;
        }
        let bounds =
            parts.iter().filter_map(|part| part.bounds(column.id)).flat_map(<[&Value; 2]>::from);
        let known = values.iter().filter_map(Sampled::value).chain(bounds);
        let known = known.filter(|value| !value.is_null());
        let mut counts = HashMap::new();
        values.iter().for_each(|value| *counts.entry(value).or_insert(0) += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_unstable_by_key(|&(_, count)| Reverse(count));
        let repeated = counts.iter().take(MAX_POPULAR).filter(|(_, count)| *count > 1);
        let popular = repeated.filter_map(|&(it, count)| Some((it.value()?.clone(), count)));
        let mut tally = Tally::default();
        for &(value, count) in counts.iter().filter(|(it, _)| !it.is_null()) {
            tally.add(hash_of(value) as u32, count as u32);
        }
        samples.push(ColumnSample {
            column: column.id,
            range: known.clone().min().cloned().zip(known.max().cloned()),
            filling: filling(parts, column.id),
            sampled: values.len(),
            tally,
            nulls: values.iter().filter(|it| it.is_null()).count(),
            commonest: counts.iter().find(|(it, _)| !it.is_null()).map_or(0, |&(_, count)| count),
            heap_bytes,
            popular: popular.collect(),
        });
    }
    samples
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_sampled_in_proportion_to_their_rows() {
        let half = DRAWS * ROWS_PER_DRAW / 2;
        assert_eq!(quotas(&[900, 300_000, 900, 900, 300_000, 900]), [0, half, 0, 0, half, 0]);
        assert_eq!(quotas(&[2, 0, 3, 1]), [2, 0, 3, 1]);
        assert_eq!(quotas(&[1000; 500]).iter().sum::<usize>(), 2 * half);
        assert_eq!(quotas(&[0, 0]), [0, 0]);
    }
}
