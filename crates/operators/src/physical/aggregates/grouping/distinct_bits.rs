//! The first step of counting distinct integers: each group's values, as the words of a bitmap.
//!
//! The input has some keys and then some arguments. A row of the output has a group's keys, the
//! number of an argument, a word's position in that argument's bitmap, and the word. Like a partial
//! aggregate, it may give a word many times, so it empties its tables when memory is short. Its
//! reader merges those with `bit_or`. A group that has only nulls gets a word of zero.

use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::array::{ArrayRef, Int16Array, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, compact};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_kernels::{Bitmaps, Words};
use understudy_storage::Narrow;

use super::groups::Groups;
use super::table::Pieces;
use crate::physical::reading::rows::{Rows, Values};
use crate::physical::reading::source::{Source, Turn, in_turns};
use crate::physical::{Expression, Operation, Plan};

/// Tables are emptied at this size, since larger ones would seldom drop enough to pay for it.
const MAX_BYTES: usize = 32 << 20;
/// A table that grows has its old slots beside twice as many new ones.
const COPIES: usize = 3;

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
            [("argument", DataType::Int16), ("word", DataType::Int64), ("bits", DataType::Int64)];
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
                Turn::End => (source, leaving) = (None, tables.take()?),
            }
            Poll::Ready(Some(Ok(None)))
        });
        Ok(in_turns(turns).boxed())
    }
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
        let bytes: usize = self.bitmaps.iter().map(Bitmaps::bytes).sum();
        match self.memory.try_resize(COPIES * bytes + self.groups.memory_bytes()) {
            Err(DataFusionError::ResourcesExhausted(_)) => Ok(false),
            other => other.map(|()| bytes + self.groups.memory_bytes() <= scaled(MAX_BYTES)),
        }
    }

    /// Leaves the tables empty.
    fn take(&mut self) -> Result<Pieces> {
        let empty = Groups::new(&self.schema.fields()[..self.keys.len()])?;
        let groups = std::mem::replace(&mut self.groups, empty);
        let mut has_word = vec![false; groups.len()];
        if has_word.is_empty() {
            return Ok(Box::new(std::iter::empty()));
        }
        let mut all =
            Vec::from_iter(self.bitmaps.iter_mut().map(|it| std::mem::take(it).into_words()));
        all.iter().flat_map(|words| &words.sets).for_each(|&set| has_word[set as usize] = true);
        let Words { sets, positions, bits } = &mut all[0];
        sets.extend((0..).zip(has_word).filter(|(_, has_word)| !has_word).map(|(set, _)| set));
        positions.resize(sets.len(), 0);
        bits.resize(sets.len(), 0);

        let (keys, memory, step) = (groups.into_keys()?, self.memory.take(), self.batch_rows);
        let starts = all.iter().enumerate().flat_map(|(argument, words)| {
            (0..words.sets.len()).step_by(step).map(move |start| (argument, start))
        });
        let (starts, schema) = (Vec::from_iter(starts), self.schema.clone());
        Ok(Box::new(starts.into_iter().map(move |(argument, start)| {
            let (Words { sets, positions, bits }, _memory) = (&all[argument], &memory);
            let part = start..sets.len().min(start + step);
            let sets = UInt32Array::from(sets[part.clone()].to_vec());
            let mut columns = take_arrays(&keys, &sets, None)?;
            columns.push(Arc::new(Int16Array::from_value(argument as i16, part.len())));
            let numbers = |all: &Vec<i64>| Arc::new(Int64Array::from(all[part.clone()].to_vec()));
            columns.extend([positions, bits].map(|all| numbers(all) as ArrayRef));
            compact(&RecordBatch::try_new(schema.clone(), columns)?)
        })))
    }
}

impl fmt::Display for DistinctBits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Bitmaps")
    }
}
