//! The first step of counting distinct integers: each group's values, as the words of a bitmap.
//!
//! The input has some keys and then some arguments. A row of the output has a group's keys, the
//! number of an argument, a word's position in that argument's bitmap, and the word. Like a partial
//! aggregate, it may give a word many times, so it empties its tables when memory is short. Its
//! reader merges those with `bit_or`. A group that has only nulls gets a word of zero.
//!
//! Where a task's threads share a scan, each would give most of the same words. So a thread that
//! ends before the others leaves its bitmaps to the last of them.

use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, compact};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_kernels::{Bitmaps, Words};
use understudy_storage::Narrow;

use super::groups::Groups;
use super::table::Pieces;
use crate::physical::reading::queue::Shared;
use crate::physical::reading::rows::{Rows, Values};
use crate::physical::reading::source::{Source, Turn, in_turns};
use crate::physical::{Expression, Operation, Plan};

/// Tables are emptied at this size, since larger ones would seldom drop enough to pay for it.
const MAX_BYTES: usize = 32 << 20;
/// A table that grows has its old slots beside twice as many new ones.
const COPIES: usize = 3;
const MIN_WORDS_OF_OWN_BATCH: usize = 2048;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DistinctBits {
    /// How many of the input's columns are keys.
    pub keys: usize,
}

impl DistinctBits {
    pub fn can_count(data_type: &DataType) -> bool {
        matches!(data_type, DataType::Int16 | DataType::Int32 | DataType::Int64 | DataType::Date32)
    }

    pub fn over(self, input: Plan) -> Plan {
        let own =
            [("argument", DataType::Int32), ("word", DataType::Int64), ("bits", DataType::Int64)];
        let mut fields = input.schema().fields()[..self.keys].to_vec();
        fields.extend(own.map(|(name, data_type)| Arc::new(Field::new(name, data_type, false))));
        self.plan(Arc::new(Schema::new(fields)), vec![input])
    }
}

impl Operation for DistinctBits {
    const NAME: &str = "DistinctBits";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Shortcut::DistinctBits.note();
        let columns = 0..inputs[0].schema().fields().len();
        let mut keys = Vec::from_iter(columns.map(|it| Arc::new(Column::new("", it)) as _));
        let arguments = keys.split_off(self.keys);
        let consumer = MemoryConsumer::new(Self::NAME).with_can_spill(true);
        let mut tables = Tables {
            groups: Groups::new(&schema.fields()[..self.keys])?,
            bitmaps: arguments.iter().map(|_| Bitmaps::default()).collect(),
            memory: consumer.register(context.memory_pool()),
            batch_rows: context.session_config().batch_size(),
            keys,
            arguments,
            schema,
        };
        let threads = Shared::of_pipeline(&inputs[0], &context);
        threads.bitmaps.0.lock().running += 1;
        let mut source = Some(Source::of(&inputs[0], context)?);
        let mut leaving: Pieces = Box::new(std::iter::empty());
        let turns = stream::poll_fn(move |task| {
            if let Some(piece) = leaving.next() {
                return Poll::Ready(Some(piece.map(Some)));
            }
            let Some(input) = &mut source else { return Poll::Ready(None) };
            match ready!(input.poll_turn(task, &mut |_, _| false))? {
                Turn::Rows(rows) if tables.add(&rows)? => {}
                Turn::Rows(_) => leaving = tables.take()?,
                Turn::Nothing => {}
                Turn::End => (source, leaving) = (None, tables.finish(&threads.bitmaps)?),
            }
            Poll::Ready(Some(Ok(None)))
        });
        Ok(in_turns(turns).boxed())
    }
}

/// What the threads of one pipeline have left for the last of them.
#[derive(Default)]
pub(crate) struct Bequests(Mutex<Threads>);

#[derive(Default)]
struct Threads {
    running: usize,
    left: Vec<Taken>,
}

/// The contents of some tables.
struct Taken {
    keys: Vec<ArrayRef>,
    groups: usize,
    /// For each argument.
    words: Vec<Words>,
    memory: MemoryReservation,
}

struct Tables {
    keys: Vec<Expression>,
    arguments: Vec<Expression>,
    groups: Groups,
    /// One for each argument, with a set for each group.
    bitmaps: Vec<Bitmaps>,
    memory: MemoryReservation,
    schema: SchemaRef,
    batch_rows: usize,
}

impl Tables {
    /// Says whether there is room for more.
    fn add(&mut self, rows: &Rows) -> Result<bool> {
        let groups = self.groups.find(&self.keys, rows)?.of_each_row();
        for (bitmaps, argument) in self.bitmaps.iter_mut().zip(&self.arguments) {
            let narrow = match rows.evaluate_as_number(argument)? {
                Values::Narrow(narrow) => narrow,
                values => Narrow::of(&values.into_array()?).expect("only integers are counted"),
            };
            bitmaps.add(&groups, &narrow.values, narrow.nulls.as_ref());
        }
        self.has_room()
    }

    fn has_room(&mut self) -> Result<bool> {
        let bytes: usize = self.bitmaps.iter().map(Bitmaps::bytes).sum();
        match self.memory.try_resize(COPIES * bytes + self.groups.memory_bytes()) {
            Err(DataFusionError::ResourcesExhausted(_)) => Ok(false),
            other => other.map(|()| bytes + self.groups.memory_bytes() <= scaled(MAX_BYTES)),
        }
    }

    /// Gives all the words that no other thread will.
    fn finish(&mut self, bequests: &Bequests) -> Result<Pieces> {
        // Only words that lie close together are likely to be in several threads.
        let are_dense = Vec::from_iter(self.bitmaps.iter().map(Bitmaps::is_dense));
        let mut threads = bequests.0.lock();
        threads.running -= 1;
        if threads.running > 0 {
            let mut own = self.take_contents()?;
            let words = own.words.iter_mut().zip(are_dense);
            let words = words.map(|(it, is_dense)| is_dense.then(|| std::mem::take(it)));
            let words = words.map(Option::unwrap_or_default).collect();
            let memory = own.memory.split(own.memory.size() / 2);
            threads.left.push(Taken { keys: own.keys.clone(), groups: own.groups, words, memory });
            drop(threads);
            return Ok(self.pieces(own));
        }
        let (left, mut pieces) = (std::mem::take(&mut threads.left), Vec::new());
        drop(threads);
        for Taken { keys, groups, mut words, memory: _memory } in left {
            if groups > 0 {
                Shortcut::MergedBitmaps.note();
                let ours = self.groups.find(&self.keys, &Rows::of_arrays(keys, groups))?;
                let ours = ours.of_each_row();
                for (bitmaps, words) in self.bitmaps.iter_mut().zip(&mut words) {
                    words.sets.iter_mut().for_each(|set| *set = ours[*set as usize]);
                    bitmaps.add_words(words);
                }
                if !self.has_room()? {
                    pieces.push(self.take()?);
                }
            }
        }
        pieces.push(self.take()?);
        Ok(Box::new(pieces.into_iter().flatten()))
    }

    /// Leaves the tables empty.
    fn take(&mut self) -> Result<Pieces> {
        self.take_contents().map(|taken| self.pieces(taken))
    }

    fn take_contents(&mut self) -> Result<Taken> {
        let empty = Groups::new(&self.schema.fields()[..self.keys.len()])?;
        let groups = std::mem::replace(&mut self.groups, empty);
        let words = self.bitmaps.iter_mut().map(|it| std::mem::take(it).into_words()).collect();
        let (count, memory) = (groups.len(), self.memory.take());
        let keys = if count == 0 { Vec::new() } else { groups.into_keys()? };
        Ok(Taken { keys, groups: count, words, memory })
    }

    fn pieces(&self, Taken { keys, groups, words: mut all, memory }: Taken) -> Pieces {
        let mut has_word = vec![false; groups];
        all.iter().flat_map(|words| &words.sets).for_each(|&set| has_word[set as usize] = true);
        let Words { sets, positions, bits } = &mut all[0];
        sets.extend((0..).zip(has_word).filter(|(_, has_word)| !has_word).map(|(set, _)| set));
        positions.resize(sets.len(), 0);
        bits.resize(sets.len(), 0);

        let (mut parts, schema) = (Vec::new(), self.schema.clone());
        for (argument, words) in all.iter_mut().enumerate() {
            // A batch of one group is sent without a copy of its keys for each word.
            let ends = match groups * scaled(MIN_WORDS_OF_OWN_BATCH) <= words.sets.len() {
                true => words.sort_by_set(groups),
                false => vec![words.sets.len()],
            };
            for (&start, &end) in [0].iter().chain(&ends).zip(&ends) {
                let starts = (start..end).step_by(self.batch_rows);
                parts.extend(starts.map(|it| (argument, it..end.min(it + self.batch_rows))));
            }
        }
        Box::new(parts.into_iter().map(move |(argument, part)| {
            let (Words { sets, positions, bits }, _memory) = (&all[argument], &memory);
            let sets = UInt32Array::from(sets[part.clone()].to_vec());
            let mut columns = take_arrays(&keys, &sets, None)?;
            columns.push(Arc::new(Int32Array::from_value(argument as i32, part.len())));
            let numbers = |all: &Vec<i64>| Arc::new(Int64Array::from(all[part.clone()].to_vec()));
            columns.extend([positions, bits].map(|all| numbers(all) as ArrayRef));
            compact(&RecordBatch::try_new(schema.clone(), columns)?)
        }))
    }
}

impl fmt::Display for DistinctBits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Bitmaps")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use datafusion::arrow::array::AsArray;
    use datafusion::arrow::datatypes::{Int32Type, Int64Type};
    use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
    use datafusion::physical_plan::empty::EmptyExec;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    /// For one key and two arguments.
    fn tables(pool: &Arc<dyn MemoryPool>) -> Result<Tables> {
        let input = Schema::new(vec![Field::new("", DataType::Int64, true); 3]);
        let schema = DistinctBits { keys: 1 }.over(Arc::new(EmptyExec::new(input.into()))).schema();
        let column = |it| Arc::new(Column::new("", it)) as Expression;
        Ok(Tables {
            keys: vec![column(0)],
            arguments: vec![column(1), column(2)],
            groups: Groups::new(&schema.fields()[..1])?,
            bitmaps: vec![Bitmaps::default(), Bitmaps::default()],
            memory: MemoryConsumer::new("").register(pool),
            schema,
            batch_rows: 100,
        })
    }

    /// Each thread meets other groups, in another order. The first argument is dense, the second is
    /// not, and group 0 has only nulls.
    #[test]
    fn the_last_thread_gives_the_dense_words_of_all_under_their_own_keys() -> Result<()> {
        for seed in 0..200 {
            let mut drawn = 0_u64;
            let mut below = |end: u64| {
                drawn += 1;
                (xxh3_64_with_seed(&drawn.to_le_bytes(), seed) % end) as i64
            };
            let (threads, has_room) = (2 + below(4) as usize, seed % 4 > 0);
            let pool: Arc<dyn MemoryPool> =
                Arc::new(GreedyMemoryPool::new(if has_room { 1 << 30 } else { 0 }));
            let bequests = Bequests(Mutex::new(Threads { running: threads, left: Vec::new() }));
            let (mut expected, mut found) = (BTreeSet::new(), BTreeSet::new());
            let (mut groups, mut given_groups, mut dense) =
                (BTreeSet::new(), BTreeSet::new(), vec![]);
            for thread in 1..=threads {
                let (count, first) = ([0, 3, 400][below(3) as usize], below(5));
                let rows = Vec::from_iter((0..count).map(|_| {
                    let key = Some(first + below(6)).filter(|&it| it != 4);
                    let values = [below(900) - 300, below(1 << 50)];
                    let [near, far] = values.map(|it| (key != Some(0) && it % 7 > 0).then_some(it));
                    [key, near, far]
                }));
                for &[key, near, far] in &rows {
                    groups.insert(key);
                    let values = [(0, near), (1, far)].into_iter();
                    expected.extend(values.filter_map(|(nth, value)| Some((key, nth, value?))));
                }
                let column = |nth: usize| {
                    Arc::new(Int64Array::from_iter(rows.iter().map(|it| it[nth]))) as _
                };
                let mut own = tables(&pool)?;
                if count > 0 {
                    own.add(&Rows::of_arrays((0..3).map(column).collect(), count))?;
                }
                for batch in own.finish(&bequests)? {
                    let batch = batch?;
                    let [keys, words, bits] =
                        [0, 2, 3].map(|it| batch.column(it).as_primitive::<Int64Type>());
                    for (row, key) in keys.iter().enumerate() {
                        let nth = batch.column(1).as_primitive::<Int32Type>().value(row);
                        let (word, bits) = (words.value(row), bits.value(row));
                        let ones = (0..64).filter(|bit| bits >> bit & 1 == 1);
                        found.extend(ones.map(|bit| (key, nth, 64 * word + bit)));
                        given_groups.insert(key);
                        if nth == 0 && bits != 0 {
                            assert_eq!(thread, threads, "seed {seed}: they are left to the last");
                            dense.push((key, word));
                        }
                    }
                }
            }
            assert_eq!((found, given_groups), (expected, groups), "seed {seed}");
            assert!(!has_room || BTreeSet::from_iter(&dense).len() == dense.len(), "seed {seed}");
            assert_eq!(pool.reserved(), 0);
        }
        Ok(())
    }
}
