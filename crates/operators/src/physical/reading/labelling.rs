//! Joins that only look up each row's key in a small table, as a sale's product is looked up.
//!
//! The premise is that the table is a gateway broadcast which has no key twice. The gateway has
//! checked that on the very rows that it sends, so no constraint is relied on. An inner join or a
//! semi-join then just drops some rows of its other side and adds columns to the rest. That makes
//! it a [step](super::steps): the scan's columns stay undecoded, and the table's come as codes.

use std::fmt;
use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::joins::HashJoinExec;
use understudy_budget::uncounted;
use understudy_dispatch::{Batches, BroadcastHash};
use understudy_host::miniature::Shortcut;
use understudy_storage::{Coded, with_vectors};
use xxhash_rust::xxh3::Xxh3;

use super::rows::{Rows, Values};
use super::source::Source;
use super::steps::{Change, scan_of_blocks};
use crate::environment::{Environment, HashTable, provided};
use crate::label_index::{Finder, LabelIndex, NO_LABEL, NamedIndex};
use crate::physical::bounds::repetition::widest_value;
use crate::physical::{
    CollectKeys, Expression, GatewayBroadcast, Operation, Plan, Sink, Spilling, with_like_inputs,
};

/// A longer value in each row would need the guards that are put around DataFusion's joins.
const MAX_VALUE_BYTES: usize = 256;

/// The columns by which a broadcast of these rows can be looked up.
pub fn lookup_keys(rows: &RecordBatch) -> Vec<usize> {
    let is_short =
        |it: &ArrayRef| !it.data_type().is_nested() && widest_value(it) <= MAX_VALUE_BYTES;
    if !rows.columns().iter().all(is_short) {
        return Vec::new();
    }
    // With no key at all, a hash join need not read its other side.
    let suits = |keys: &ArrayRef| keys.null_count() < keys.len() && LabelIndex::suits(keys);
    (0..rows.num_columns()).filter(|&it| suits(rows.column(it))).collect()
}

/// For a plan that is about to be run.
pub(crate) fn with_labelling(plan: &Plan) -> Result<Plan> {
    // These take the joins beneath them apart.
    if Sink::of(plan).is_some() || Spilling::of(plan).is_some() {
        return Ok(plan.clone());
    }
    let mut inputs = plan.children().into_iter().map(with_labelling).collect::<Result<Vec<_>>>()?;
    if let Some(labelling) = Labelling::standing_in_for(plan, &inputs) {
        return Ok(labelling.in_place_of(plan, inputs.split_off(1)));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// Stands in for a hash join, and has its right side as its only input.
#[derive(Debug)]
pub(crate) struct Labelling {
    table: Plan,
    /// The table's key, and the input's.
    pub keys: [usize; 2],
    /// The table's columns that are wanted. They are put after the input's.
    pub added: Vec<usize>,
    /// The join's columns, among all of those.
    pub projection: Vec<Expression>,
    /// One task may run this node for each of its segments, or on each of its threads.
    labels: OnceLock<(Arc<LabelIndex>, Vec<ArrayRef>)>,
}

impl Labelling {
    pub fn standing_in_for(plan: &Plan, inputs: &[Plan]) -> Option<Labelling> {
        let (join, [table, input]) = (plan.downcast_ref::<HashJoinExec>()?, inputs.as_array()?);
        // A runtime filter without keys passes every row, and on blocks this drops them as cheaply.
        let is_needless = CollectKeys::of(table).is_some() && scan_of_blocks(input).is_some();
        let table = if is_needless { table.children()[0] } else { table };
        let broadcast = GatewayBroadcast::of(table).filter(|it| !it.once)?;
        let [(ours, theirs)] = join.on() else { return None };
        let [ours, theirs] =
            [ours, theirs].map(|it| it.downcast_ref::<Column>().map(Column::index));
        let keys = [ours?, theirs?];
        let (left, right) = (table.schema(), input.schema());
        let is_plain = broadcast.lookup_keys.contains(&keys[0])
            && left.field(keys[0]).data_type() == right.field(keys[1]).data_type()
            && join.null_equality() == NullEquality::NullEqualsNothing
            && join.filter().is_none()
            && input.output_ordering().is_none()
            && plan.fetch().is_none();
        let from_table = match join.join_type() {
            JoinType::Inner if is_plain => left.fields().len(),
            JoinType::RightSemi if is_plain => 0,
            _ => return None,
        };
        let (mut added, width) = (Vec::new(), right.fields().len());
        let column = |nth: usize| {
            let joined = join.projection.as_ref().map_or(nth, |projection| projection[nth]);
            let position = match joined.checked_sub(from_table) {
                Some(position) => position,
                None if joined == keys[0] => keys[1],
                None => {
                    added.push(joined);
                    width + added.len() - 1
                }
            };
            Arc::new(Column::new("", position)) as Expression
        };
        let projection = (0..plan.schema().fields().len()).map(column).collect();
        Some(Labelling { table: table.clone(), keys, added, projection, labels: OnceLock::new() })
    }

    /// The index, which the node keeps under the broadcast's name, and the values of its labels.
    fn labels(&self, context: &TaskContext) -> Result<&(Arc<LabelIndex>, Vec<ArrayRef>)> {
        if let Some(labels) = self.labels.get() {
            return Ok(labels);
        }
        let broadcast = GatewayBroadcast::of(&self.table).expect("the table is a broadcast");
        let rows = concat_batches(&self.table.schema(), &broadcast.batches(context)?)?;
        let columns = Vec::from_iter(self.added.iter().map(|&it| rows.column(it).clone()));
        let (environment, name) = (provided::<Environment>(context)?, self.name());
        let index = match environment.hash_tables().get(&name) {
            Some(HashTable::Labels(index)) => index,
            // It outlives the query.
            _ => uncounted(|| {
                let index = Arc::new(LabelIndex::new(rows.column(self.keys[0]), &columns)?);
                environment.hash_tables().insert(name, HashTable::Labels(index.clone()));
                Result::<_>::Ok(index)
            })?,
        };
        let values = index.labels(columns)?;
        Ok(self.labels.get_or_init(|| (index, values)))
    }

    /// Stands for the broadcast's rows, and for what is looked up in them.
    fn name(&self) -> (BroadcastHash, u128) {
        let broadcast = GatewayBroadcast::of(&self.table).expect("the table is a broadcast");
        let mut how = Xxh3::new();
        (Self::NAME, self.keys[0], &self.added).hash(&mut how);
        (broadcast.name(), how.digest128())
    }

    /// What it does with each key, for a rollup to compare with its classes.
    pub fn index(&self, context: &TaskContext) -> Result<NamedIndex> {
        let mut name = Xxh3::new();
        self.name().hash(&mut name);
        Ok(NamedIndex { name: name.digest128(), index: self.labels(context)?.0.clone() })
    }

    pub(super) fn step(self: Arc<Self>, context: Arc<TaskContext>) -> Change {
        Box::new(move |rows| self.label(rows, &context))
    }

    /// Its rows, before they are made into batches.
    pub fn source(self: Arc<Self>, input: &Plan, context: Arc<TaskContext>) -> Result<Source> {
        let mut source = Source::of(input, context.clone())?;
        source.then(self.step(context));
        Ok(source)
    }

    fn label(&self, rows: &mut Rows, context: &TaskContext) -> Result<()> {
        Shortcut::Labelling.note();
        let ((index, values), key) = (self.labels(context)?, self.keys[1]);
        let mut found = match index.finder() {
            Finder::Few(slots) => rows.codes_by(key, NO_LABEL, move |key| slots.label(key))?,
            Finder::Many(slots) => rows.codes_by(key, NO_LABEL, move |key| slots.label(key))?,
        };
        let is_missing = |any, &label| any | (label == NO_LABEL);
        if with_vectors(|| found.codes.iter().fold(false, is_missing)) {
            let matching = found.passing_by(|label| label != NO_LABEL);
            rows.retain(&matching);
            found = found.narrowed(&matching);
        }
        for values in values {
            let coded = Coded::new(found.clone(), values.clone());
            rows.push(match index.has_few_labels() {
                true => Values::Coded(coded),
                false => Values::Array(coded.to_array()),
            });
        }
        rows.project(&self.projection)
    }
}

impl Operation for Labelling {
    const NAME: &str = "Labelling";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(self.source(&inputs[0], context)?.into_batches(schema))
    }
}

impl fmt::Display for Labelling {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
