//! Which scans a rollup's groups can answer, and the rows that they become.

use std::cmp::Ordering;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, BooleanArray, RecordBatch, new_null_array};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};
use understudy_host::miniature::scaled;
use understudy_rollups::Definition;
use understudy_rows::{ColumnId, Condition, Filter, Test, Value};
use understudy_storage::passing;

use crate::physical::Scan;

/// How many rows a group's row stands for. The view's other totals have the ids that follow, and no
/// table has had so many columns.
pub const WEIGHT: ColumnId = ColumnId(1 << 31);
/// What a plan calls that column.
pub const WEIGHT_NAME: &str = "group_rows";

/// A group's row costs about as much to aggregate as this many stored rows, which stay packed.
pub const MIN_ROWS_PER_GROUP: usize = 8;
const BATCH_ROWS: usize = 8192;

/// What a scan must know of its rollup.
#[derive(Debug, Serialize, Deserialize)]
pub struct ViewGroups {
    /// Its recipe is an encoded plan: a partial aggregate, over filters, over one scan.
    pub definition: Arc<Definition>,
    /// The filter of that scan.
    pub filter: Filter,
    /// For each of the plan's columns, the one that it fills in a group's row, if any.
    pub columns: Vec<Option<ColumnId>>,
    /// So many of the first have the same value in all of a group's rows. The labelled keys follow.
    pub plain_keys: usize,
    /// The table's columns that each key is computed from. The plan's columns begin with the keys.
    pub key_sources: Vec<Vec<ColumnId>>,
}

impl ViewGroups {
    fn position_of(&self, column: ColumnId) -> Option<usize> {
        self.columns.iter().position(|it| *it == Some(column))
    }

    pub fn position_of_key(&self, column: ColumnId) -> Option<usize> {
        self.position_of(column).filter(|&position| position < self.plain_keys)
    }

    /// Whether `scan` gives a column in which a group's row has the value of only one of its rows.
    pub(crate) fn has_samples_for(&self, scan: &Scan) -> bool {
        let mut columns = scan.projection.iter().map(|&position| scan.table.columns[position].id);
        let first_sample = self.plain_keys + self.definition.labelled.len();
        columns.any(|it| it < WEIGHT && self.position_of(it) >= Some(first_sample))
    }

    /// Whether the groups have every row that passes `filter`, and each passes it whole or not at
    /// all. `passes_all` says that of a condition which every row is known to meet.
    pub fn can_answer(&self, filter: &Filter, passes_all: impl Fn(&Condition) -> bool) -> bool {
        let keeps_groups_whole = |it: &Condition| {
            self.position_of_key(it.column).is_some() || implies(&self.filter, it) || passes_all(it)
        };
        self.filter.conditions.iter().all(|it| implies(filter, it))
            && filter.conditions.iter().all(keeps_groups_whole)
    }

    /// What `scan` gives for some groups. Of its conditions, only the `open` ones can fail.
    pub(super) fn rows(
        &self,
        mut groups: RecordBatch,
        open: &[&Condition],
        scan: &Scan,
    ) -> Result<Vec<RecordBatch>> {
        let tests = open.iter().filter_map(|it| Some((self.position_of_key(it.column)?, &it.test)));
        let passes = tests.map(|(key, test)| passing(groups.column(key), test));
        if let Some(passes) = passes.reduce(|all, one| &all & &one) {
            groups = filter_record_batch(&groups, &BooleanArray::from(passes))?;
        }
        // With no keys there is a group even for no rows.
        let (count, is_empty_total) = (groups.num_rows(), |weights: &[i64]| weights == [0]);
        if count == 0
            || (self.key_sources.is_empty()
                && is_empty_total(groups.column(0).as_primitive::<Int64Type>().values()))
        {
            return Ok(Vec::new());
        }
        let columns = scan.projection.iter().map(|&position| {
            let column = &scan.table.columns[position];
            match self.position_of(column.id) {
                Some(position) => groups.column(position).clone(),
                None => new_null_array(&column.column_type.arrow(), count),
            }
        });
        let schema = scan.table.schema_of(scan.projection.iter().copied());
        let whole = RecordBatch::try_new(schema, columns.collect())?;
        let from = |first| whole.slice(first, scaled(BATCH_ROWS).min(count - first));
        Ok((0..count).step_by(scaled(BATCH_ROWS)).map(from).collect())
    }
}

/// Whether every row that passes the filter is sure to meet the condition.
fn implies(filter: &Filter, condition: &Condition) -> bool {
    let is_within = |ours: &Bound<Value>, theirs: &Bound<Value>, inside| match (ours, theirs) {
        (_, Unbounded) => true,
        (Unbounded, _) => false,
        (Included(ours), Excluded(theirs)) => ours.cmp(theirs) == inside,
        (Included(ours) | Excluded(ours), Included(theirs) | Excluded(theirs)) => {
            ours == theirs || ours.cmp(theirs) == inside
        }
    };
    let mut on_column = filter.conditions.iter().filter(|it| it.column == condition.column);
    on_column.any(|known| match (&known.test, &condition.test) {
        (Test::OneOf(values), test) => values.iter().all(|value| test.passes(value)),
        (Test::Between(low, high), Test::Between(least, greatest)) => {
            is_within(low, least, Ordering::Greater) && is_within(high, greatest, Ordering::Less)
        }
        (Test::Between(..), Test::OneOf(_)) => false,
    })
}
