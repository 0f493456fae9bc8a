//! The groups that are in memory, with their totals.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::common::{DataFusionError, Result, resources_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::physical_expr::expressions::Column;
use understudy_dispatch::copy_rows;
use understudy_host::miniature::{Shortcut, scaled};
use understudy_storage::Zone;
use understudy_values::held_bytes;

use super::groups::Groups;
use super::sums;
use super::tally::{Combinations, Tally};
use super::totals::{Function, Total};
use crate::physical::Expression;
use crate::physical::bounds::sort_memory::BATCH_SHARE;
use crate::physical::reading::rows::Rows;

/// Groups, and the bytes and the elements of their values, are numbered in 32 bits.
const MAX_BYTES: usize = 2 << 30;

/// Fewer rows do not repay the setting up of a tally.
const MIN_TALLIED_ROWS: usize = 256;
const UNTALLIED_BLOCKS: usize = 15;

/// What a table groups by, and what it computes.
#[derive(Debug)]
pub(super) struct Aggregation {
    pub keys: Vec<Expression>,
    /// Of the keys.
    pub fields: Vec<FieldRef>,
    pub functions: Vec<Function>,
}

/// The keys, and then either each function's result or its partial state.
#[derive(Clone)]
pub(super) struct Output {
    pub schema: SchemaRef,
    pub is_final: bool,
}

impl Aggregation {
    pub fn states(&self) -> Output {
        let fields = self.fields.iter().chain(self.functions.iter().flat_map(|it| &it.state));
        let fields = fields.map(|it| Field::new("", it.data_type().clone(), true));
        Output { schema: Arc::new(Schema::new(Vec::from_iter(fields))), is_final: false }
    }

    /// One that merges the [states](Self::states) of this one, by the keys at these positions.
    pub fn merging(&self, keys: &[usize]) -> Arc<Aggregation> {
        Arc::new(Aggregation {
            keys: keys.iter().map(|&it| Arc::new(Column::new("", it)) as Expression).collect(),
            fields: keys.iter().map(|&it| self.fields[it].clone()).collect(),
            functions: Function::merging(&self.functions, self.keys.len()),
        })
    }
}

pub(super) struct Table {
    pub aggregation: Arc<Aggregation>,
    groups: Groups,
    /// How many rows each group has, if anything is counted. Most counts are just that.
    rows: Option<Vec<i64>>,
    totals: Vec<Total>,
    /// How many more blocks are added without trying a tally, since the last did not suit one.
    untallied: usize,
    memory: MemoryReservation,
}

impl Table {
    pub fn new(aggregation: Arc<Aggregation>, context: &TaskContext) -> Result<Table> {
        let consumer = MemoryConsumer::new("Grouping").with_can_spill(true);
        let groups = Groups::new(&aggregation.fields)?;
        Table::with_groups(aggregation, groups, consumer.register(context.memory_pool()))
    }

    fn with_groups(
        aggregation: Arc<Aggregation>,
        groups: Groups,
        memory: MemoryReservation,
    ) -> Result<Table> {
        let has_keys = !aggregation.keys.is_empty();
        let totals = aggregation.functions.iter().map(|it| Total::new(it, has_keys));
        let totals = totals.collect::<Result<Vec<_>>>()?;
        let rows = totals.iter().any(|total| matches!(total, Total::Count(_))).then(Vec::new);
        Ok(Table { aggregation, groups, rows, totals, untallied: 0, memory })
    }

    /// Leaves an empty table in its place.
    pub fn take(&mut self) -> Result<Table> {
        let groups = Groups::new(&self.aggregation.fields)?;
        let empty = Table::with_groups(self.aggregation.clone(), groups, self.memory.new_empty())?;
        Ok(std::mem::replace(self, empty))
    }

    /// Another table, in which each of these rows is a group.
    pub fn of_each(&self, rows: &Rows) -> Result<Table> {
        let (aggregation, memory) = (self.aggregation.clone(), self.memory.new_empty());
        let mut table = Table::with_groups(aggregation, Groups::Each(Vec::new()), memory)?;
        table.add(rows).map(|()| table)
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn add(&mut self, rows: &Rows) -> Result<()> {
        if self.untallied > 0 {
            self.untallied -= 1;
        } else if rows.len() >= scaled(MIN_TALLIED_ROWS) {
            match self.tally(rows)? {
                Some(tally) => return self.add_tally(tally),
                None => self.untallied = UNTALLIED_BLOCKS,
            }
        }
        let ids = self.groups.find(&self.aggregation.keys, rows)?;
        let groups = self.groups.len();
        for (total, function) in self.totals.iter_mut().zip(&self.aggregation.functions) {
            total.add(function, rows, &ids, groups, self.rows.as_deref().unwrap_or_default())?;
        }
        self.rows.iter_mut().for_each(|counts| sums::count(counts, &ids, groups));
        Ok(())
    }

    /// `None` unless the keys are few codes, and the functions count and sum what is never null.
    fn tally(&self, rows: &Rows) -> Result<Option<Tally>> {
        let Aggregation { keys, functions, .. } = &*self.aggregation;
        let (zone, mut coded, mut summands) = (rows.zone(), Vec::new(), Vec::new());
        if matches!(self.groups, Groups::One | Groups::Each(_))
            || !functions.iter().all(|it| it.may_be_tallied(zone.as_ref()))
        {
            return Ok(None);
        }
        for key in keys {
            let Some(key) = rows.once_for_each_value(key)? else { return Ok(None) };
            coded.push(key);
        }
        let Some(combinations) = Combinations::of(coded, rows.len()) else { return Ok(None) };
        for function in functions {
            let Some(summand) = function.summand(rows)? else { return Ok(None) };
            summands.push(summand);
        }
        combinations.tally(&summands)
    }

    fn add_tally(&mut self, Tally { keys, counts, sums }: Tally) -> Result<()> {
        Shortcut::Tally.note();
        let columns = (0..keys.len()).map(|it| Arc::new(Column::new("", it)) as Expression);
        let ids =
            self.groups.find(&Vec::from_iter(columns), &Rows::of_arrays(keys, counts.len()))?;
        let (ids, groups) = (ids.of_each_row(), self.groups.len());
        for (total, sums) in self.totals.iter_mut().zip(&sums) {
            total.add_tallied(&ids, groups, &counts, sums);
        }
        self.rows.iter_mut().for_each(|all| sums::add_each(all, groups, &ids, &counts));
        Ok(())
    }

    /// Adds a zone's rows without reading them, if every function can.
    pub fn settle(&mut self, zone: &Zone<'_>, rows: &dyn Fn() -> Option<usize>) -> bool {
        let Aggregation { keys, functions, .. } = &*self.aggregation;
        let mut each = self.totals.iter().zip(functions);
        if !keys.is_empty() || !each.all(|(it, of)| it.can_settle(of, zone, rows)) {
            return false;
        }
        let counted = if self.rows.is_some() { rows().unwrap_or(0) } else { 0 };
        self.rows.iter_mut().for_each(|counts| sums::count_one_group(counts, counted));
        let each = self.totals.iter_mut().zip(functions);
        each.for_each(|(total, function)| total.settle(function, zone, rows));
        true
    }

    /// Asks the pool for what the table now takes. Gives the refusal, if there is one.
    pub fn lack_of_room(&mut self) -> Result<Option<DataFusionError>> {
        let of_totals: usize = self.totals.iter().map(Total::memory_bytes).sum();
        let bytes = self.groups.memory_bytes() + self.groups.len() * size_of::<i64>() + of_totals;
        if bytes > MAX_BYTES && self.len() > 1 {
            return Ok(Some(resources_datafusion_err!("a grouping is too large")));
        }
        match self.memory.try_resize(bytes.max(self.memory.size())) {
            Err(refusal @ DataFusionError::ResourcesExhausted(_)) => Ok(Some(refusal)),
            other => other.map(|()| None),
        }
    }

    pub fn finish(self, Output { schema, is_final }: &Output) -> Result<Finished> {
        let (groups, _memory) = (self.groups.len(), self.memory);
        if groups == 0 {
            return Ok(Finished { all: RecordBatch::new_empty(schema.clone()), _memory });
        }
        let (mut columns, rows) = (self.groups.into_keys()?, self.rows.unwrap_or_default());
        for total in self.totals {
            let data_type = schema.field(columns.len()).data_type();
            columns.extend(total.finish(*is_final, data_type, groups, &rows)?);
        }
        let options = RecordBatchOptions::new().with_row_count(Some(groups));
        let all = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
        Ok(Finished { all, _memory })
    }
}

pub(super) type Pieces = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// A row for each group of a table, whose memory it keeps.
pub(super) struct Finished {
    pub all: RecordBatch,
    _memory: MemoryReservation,
}

impl Finished {
    /// How many of its rows make a batch.
    pub fn batch_rows(&self, context: &TaskContext) -> usize {
        let usual = context.session_config().batch_size();
        let MemoryLimit::Finite(pool) = context.memory_pool().memory_limit() else { return usual };
        let bytes: usize = self.all.columns().iter().map(|column| held_bytes(column)).sum();
        (pool / BATCH_SHARE * self.all.num_rows() / bytes.max(1)).clamp(1, usual)
    }

    /// They share no buffer, since whoever keeps one is charged for all that it refers to.
    pub fn pieces(self, context: &TaskContext) -> Pieces {
        let (count, step) = (self.all.num_rows(), self.batch_rows(context));
        Box::new((0..count).step_by(step).map(move |start| {
            let Finished { all, _memory } = &self;
            if count <= step {
                return Ok(all.clone());
            }
            let rows = UInt32Array::from_iter_values(start as u32..count.min(start + step) as u32);
            copy_rows(all, &rows)
        }))
    }
}
