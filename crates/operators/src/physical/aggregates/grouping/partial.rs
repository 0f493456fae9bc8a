//! An aggregate whose states will be merged, and which may therefore give a group many times.
//!
//! Grouping sets are computed in *levels*. The first groups the rows by all the keys, and each
//! other merges the states of a level that has more keys. So a rollup hashes a row once, and after
//! that only groups. The premise is that of any partial aggregate: merging a group's states gives
//! what its rows would have.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::array::{RecordBatch, UInt64Array, new_null_array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::PhysicalGroupBy;
use futures::{StreamExt, stream};
use understudy_dispatch::Batches;
use understudy_host::miniature::{Shortcut, scaled};

use super::table::{Aggregation, Output, Pieces, Table};
use crate::physical::reading::rows::Rows;
use crate::physical::reading::source::{Source, Turn, in_turns};

/// A table is judged after each so many rows. It does not pay if over this part of them were new.
const TRIAL_ROWS: usize = 16 << 10;
const MAX_NEW_PERCENT: usize = 80;
/// It then gets only one row in so many. Those let it grow until it does pay, if it ever will.
const SAMPLED: usize = 8;

/// Whether each set's number fits 64 bits. It has a bit for each key that the set lacks, and above
/// those how many equal sets came before.
pub(super) fn can_number(sets: &PhysicalGroupBy) -> bool {
    sets.expr().len() + sets.groups().len().next_power_of_two().ilog2() as usize <= 63
}

pub(super) fn aggregate(
    source: Source,
    aggregation: Arc<Aggregation>,
    sets: Option<&PhysicalGroupBy>,
    schema: SchemaRef,
    context: &Arc<TaskContext>,
) -> Result<Batches> {
    let levels = match sets {
        Some(sets) => levels_of(sets, aggregation, context)?,
        None => {
            let output = Output { schema: schema.clone(), is_final: false };
            vec![Level::new(aggregation, output, Vec::new(), vec![None], context)?]
        }
    };
    let mut running = Running { levels, schema, context: context.clone(), work: Vec::new() };
    let mut source = Some(source);
    let turns = stream::poll_fn(move |task| {
        if let Some((level, work)) = running.work.pop() {
            return Poll::Ready(Some(running.carry_out(level, work)));
        }
        let (Some(input), Some(first)) = (&mut source, &mut running.levels[0].table) else {
            return Poll::Ready(None);
        };
        match ready!(input.poll_turn(task, &mut |zone, rows| first.settle(zone, rows)))? {
            Turn::Rows(rows) => return Poll::Ready(Some(running.carry_out(0, Work::Add(rows)))),
            Turn::Nothing => {}
            Turn::End => {
                source = None;
                running.work.extend((0..running.levels.len()).rev().map(|it| (it, Work::Finish)));
            }
        }
        Poll::Ready(Some(Ok(None)))
    });
    Ok(in_turns(turns).boxed())
}

/// Each level comes after the one that it reads.
fn levels_of(
    sets: &PhysicalGroupBy,
    aggregation: Arc<Aggregation>,
    context: &TaskContext,
) -> Result<Vec<Level>> {
    let count = aggregation.keys.len();
    let mut numbers = BTreeMap::from([((0, 0), Vec::new())]);
    for set in sets.groups() {
        let lacking = set.iter().fold(0_u64, |bits, &lacks| bits << 1 | u64::from(lacks));
        let equal = numbers.entry((lacking.count_ones(), lacking)).or_default();
        equal.push(Some((equal.len() as u64) << count | lacking));
    }
    let (mut levels, mut lacks) = (Vec::<Level>::new(), Vec::<u64>::new());
    for ((_, lacking), numbers) in numbers {
        let keys = Vec::from_iter((0..count).filter(|key| lacking >> (count - 1 - key) & 1 == 0));
        let finer = (0..levels.len()).filter(|&it| lacks[it] & !lacking == 0);
        let own = match finer.min_by_key(|&it| Reverse(lacks[it].count_ones())) {
            None => aggregation.clone(),
            Some(finer) => {
                let finer = &mut levels[finer];
                finer.readers.push(lacks.len());
                let kept = (0..finer.keys.len()).filter(|&at| keys.contains(&finer.keys[at]));
                let table = finer.table.as_ref().expect("it has not been finished");
                table.aggregation.merging(&Vec::from_iter(kept))
            }
        };
        levels.push(Level::new(own.clone(), own.states(), keys, numbers, context)?);
        lacks.push(lacking);
    }
    Ok(levels)
}

struct Level {
    /// `None` once it has been finished.
    table: Option<Table>,
    output: Output,
    /// Which of all the keys it has.
    keys: Vec<usize>,
    /// The numbers of the sets that it stands for. A plain grouping has one set, with no number.
    sets: Vec<Option<u64>>,
    /// The levels that merge its states.
    readers: Vec<usize>,
    gain: Gain,
}

/// Whether a table has been making its rows much fewer.
#[derive(Default)]
struct Gain {
    offered_rows: usize,
    taken_rows: usize,
    trial_rows: usize,
    trial_groups: usize,
    is_poor: bool,
}

impl Level {
    fn new(
        aggregation: Arc<Aggregation>,
        output: Output,
        keys: Vec<usize>,
        sets: Vec<Option<u64>>,
        context: &TaskContext,
    ) -> Result<Level> {
        understudy_values::checkpoint()?;
        let table = Some(Table::new(aggregation, context)?);
        Ok(Level { table, output, keys, sets, readers: Vec::new(), gain: Gain::default() })
    }

    /// Gives any groups that are to leave now.
    fn add(&mut self, rows: &Rows) -> Result<Option<Table>> {
        let (table, gain) = (self.table.as_mut().expect("it is finished last"), &mut self.gain);
        gain.offered_rows += rows.len();
        if gain.is_poor && gain.taken_rows * SAMPLED > gain.offered_rows {
            Shortcut::UngroupedStates.note();
            return table.of_each(rows).map(Some);
        }
        let before = table.len();
        table.add(rows)?;
        gain.taken_rows += rows.len();
        gain.trial_rows += rows.len();
        gain.trial_groups += table.len() - before;
        if gain.trial_rows >= scaled(TRIAL_ROWS) {
            gain.is_poor = gain.trial_groups * 100 > gain.trial_rows * MAX_NEW_PERCENT;
            (gain.trial_rows, gain.trial_groups) = (0, 0);
        }
        table.lack_of_room()?.map(|_| table.take()).transpose()
    }
}

enum Work {
    Add(Rows),
    Finish,
    /// Hands each piece to the level's sets and readers.
    PassOn(Pieces),
    Give(RecordBatch, Option<u64>),
}

struct Running {
    levels: Vec<Level>,
    schema: SchemaRef,
    context: Arc<TaskContext>,
    /// What the levels have to do before another row is read, last first.
    work: Vec<(usize, Work)>,
}

impl Running {
    fn carry_out(&mut self, nth: usize, work: Work) -> Result<Option<RecordBatch>> {
        let level = &mut self.levels[nth];
        let leaving = match work {
            Work::Add(rows) => level.add(&rows)?,
            Work::Finish => level.table.take(),
            Work::PassOn(mut pieces) => {
                let Some(piece) = pieces.next().transpose()? else { return Ok(None) };
                self.work.push((nth, Work::PassOn(pieces)));
                let merge = |&reader| (reader, Work::Add(Rows::of_batch(piece.clone())));
                self.work.extend(level.readers.iter().map(merge));
                self.work.extend(level.sets.iter().map(|&it| (nth, Work::Give(piece.clone(), it))));
                None
            }
            Work::Give(states, None) => return Ok(Some(states)),
            Work::Give(states, Some(set)) => {
                return as_set(&states, &level.keys, set, &self.schema).map(Some);
            }
        };
        if let Some(table) = leaving {
            self.work.push((nth, Work::PassOn(table.finish(&level.output)?.pieces(&self.context))));
        }
        Ok(None)
    }
}

/// The states with null for each key that they lack, and then their set's number.
fn as_set(
    states: &RecordBatch,
    keys: &[usize],
    set: u64,
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let (rows, (own, totals)) = (states.num_rows(), states.columns().split_at(keys.len()));
    let count = schema.fields().len() - totals.len() - 1;
    let key = |key| match keys.binary_search(&key) {
        Ok(at) => own[at].clone(),
        Err(_) => new_null_array(schema.field(key).data_type(), rows),
    };
    let number = cast(&UInt64Array::from_value(set, rows), schema.field(count).data_type())?;
    let columns = (0..count).map(key).chain([number]).chain(totals.iter().cloned());
    Ok(RecordBatch::try_new(schema.clone(), columns.collect())?)
}
