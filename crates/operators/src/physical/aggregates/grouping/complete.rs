//! An aggregate that gives each group once.
//!
//! When the pool refuses its table, the states are divided among some files by a hash of their
//! keys, and the table starts again. At the end each file is aggregated by itself in the same way.
//! A group's states stay in the order in which its rows came.

use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::array::UInt32Array;
use datafusion::arrow::compute::take_record_batch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, Spool, is_frugal};

use super::groups::hash_table;
use super::table::{Aggregation, Output, Table};
use crate::physical::reading::source::{Source, Turn, in_turns};

const FILES: usize = 16;
/// If a part that has been divided so many times is refused too, its size is not the cause.
const MAX_DIVISIONS: u64 = 4;

/// The rows of `source` are a part that has been divided so many times.
pub(super) fn aggregate(
    mut source: Source,
    aggregation: Arc<Aggregation>,
    output: Output,
    context: Arc<TaskContext>,
    divisions: u64,
) -> Result<Batches> {
    let (mut table, mut files) = (Table::new(aggregation.clone(), &context)?, Vec::new());
    let aggregating = async move {
        let turns = stream::poll_fn(|task| {
            match ready!(source.poll_turn(task, &mut |_, _| false))? {
                Turn::Rows(rows) => table.add(&rows)?,
                Turn::Nothing => {}
                Turn::End => return Poll::Ready(None),
            }
            // One group may pass a frugal operator's small share, as far as the statement's budget.
            let is_one_group = divisions > 0 && table.len() == 1;
            if let Some(refusal) = table.lack_of_room()?.filter(|_| !(is_one_group && is_frugal()))
            {
                if divisions == MAX_DIVISIONS || is_one_group {
                    return Poll::Ready(Some(Err(refusal)));
                }
                spill(table.take()?, &mut files, divisions, &context)?;
            }
            Poll::Ready(Some(Ok(None::<()>)))
        });
        in_turns(turns).boxed().try_next().await?;
        drop(source);
        if files.is_empty() {
            return Result::Ok(stream::iter(table.finish(&output)?.pieces(&context)).boxed());
        }
        spill(table, &mut files, divisions, &context)?;
        let merging = aggregation.merging(&Vec::from_iter(0..aggregation.keys.len()));
        let merge = move |file: Spool| {
            let states = Source::of_batches(stream::iter(file.drain()?).boxed());
            aggregate(states, merging.clone(), output.clone(), context.clone(), divisions + 1)
        };
        Ok(stream::iter(files).map(merge).try_flatten().boxed())
    };
    Ok(aggregating.try_flatten_stream().boxed())
}

fn spill(
    table: Table,
    files: &mut Vec<Spool>,
    divisions: u64,
    context: &TaskContext,
) -> Result<()> {
    files.resize_with(FILES, || Spool::on_disk(&context.runtime_env()));
    let aggregation = table.aggregation.clone();
    let hasher = hash_table(&aggregation.fields)?;
    let states = table.finish(&aggregation.states())?;
    let (count, step) = (states.all.num_rows(), states.batch_rows(context));
    let mut rows_of = vec![Vec::new(); FILES];
    for start in (0..count).step_by(step) {
        let part = states.all.slice(start, step.min(count - start));
        // Each division needs a hash of its own, and the table has the first.
        for (row, hash) in
            (start..).zip(hasher.hashes(&part.columns()[..aggregation.keys.len()], divisions + 1)?)
        {
            rows_of[hash as usize % FILES].push(row as u32);
        }
    }
    for (file, rows) in files.iter_mut().zip(rows_of) {
        for rows in rows.chunks(step) {
            file.push(take_record_batch(&states.all, &UInt32Array::from(rows.to_vec()))?)?;
        }
    }
    Ok(())
}
