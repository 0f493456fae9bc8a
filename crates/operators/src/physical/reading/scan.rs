//! Reading a stored table.
//!
//! A scan reads the slices that its task was given, and no others. It cannot run outside a task,
//! and the worker refuses a slice of which it holds no current copy: a task in the wrong place
//! fails, and never comes back short.

use std::fmt;
use std::ops::Bound;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, Failure, PriorityPool};
use understudy_placement::{Epoch, SliceId};
use understudy_rows::{ColumnId, ColumnType, Condition, Filter, TableShape, Test, Value, array_of};
use understudy_storage::{PartView, TableView};
use understudy_transaction::ReadView;

use super::at_once::try_join_mostly_ready;
use super::source::Source;
use crate::physical::Holders;
use crate::physical::{Operation, Plan, RollupAccess, RunningTask, ViewGroups};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub table: Arc<TableShape>,
    pub projection: Vec<usize>,
    pub filter: Filter,
    /// The columns that have secondary indexes.
    pub indexed: Vec<ColumnId>,
    /// Whether it is expected to give enough rows to keep several threads busy.
    pub is_large: bool,
    /// Present if it may give a rollup's groups in place of rows.
    pub groups: Option<Arc<ViewGroups>>,
    #[serde(skip)]
    pub rollup: RollupAccess,
    /// What `EXPLAIN` calls that rollup, and about what share of the rows is left with it.
    #[serde(skip)]
    pub view: Option<(String, f64)>,
    /// The table's name and schema, for `EXPLAIN`. Workers have no use for them.
    #[serde(skip)]
    pub names: Option<(String, SchemaRef)>,
    #[serde(skip)]
    pub origin: ScanOrigin,
}

/// Where a scan's filter came from, so that the gateway can make it again for other values.
#[derive(Clone, Debug, Default)]
pub struct ScanOrigin {
    /// Which of the query's reads it is. `None` if the query has materializations.
    pub read: Option<usize>,
    pub restrictions: Vec<Restriction>,
}

/// A condition on one of a scan's columns that follows from the rows of a gateway broadcast.
#[derive(Clone)]
pub struct Restriction {
    pub broadcast: usize,
    pub column: usize,
    pub condition: ConditionOfRows,
}

/// Takes the scan, its column and the rows. It is always right to give no condition.
pub type ConditionOfRows =
    Arc<dyn Fn(&Scan, usize, &RecordBatch) -> Option<Condition> + Send + Sync>;

impl fmt::Debug for Restriction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "column {} by broadcast {}", self.column, self.broadcast)
    }
}

/// Some parts, each with its slice.
pub(crate) type Parts = Vec<(SliceId, PartView)>;

impl Scan {
    /// One that uses no index or view, and is none of a query's reads.
    pub fn plain(table: Arc<TableShape>, projection: Vec<usize>, filter: Filter) -> Scan {
        let (indexed, is_large, groups, rollup, view, names, origin) = Default::default();
        Scan { table, projection, filter, indexed, is_large, groups, rollup, view, names, origin }
    }

    /// Whether its rollup has keys that stand for classes. It then gives groups only if the columns
    /// of those keys go straight into lookups.
    pub fn has_labelled_keys(&self) -> bool {
        self.groups.as_ref().is_some_and(|it| !it.definition.labelled.is_empty())
    }

    /// Whether it is worth several threads from the start. The gateway puts a large one in the
    /// quick pool only if it has learned that the estimate is too high.
    pub fn is_long_in(&self, running: &RunningTask) -> bool {
        self.is_large && running.task.pool > PriorityPool::Quick
    }

    /// A view of each slice, which is right for the rows that pass the filter. It takes the slices'
    /// locks, so it must not run at low priority.
    pub async fn open_views(
        &self,
        holders: &Holders,
        view: &ReadView,
        slices: &[(SliceId, Epoch)],
    ) -> Result<Vec<TableView>, Failure> {
        let open = |&(slice, epoch): &(SliceId, Epoch)| {
            let (worker, table) = (holders.of(slice), self.table.clone());
            let opening = worker.open_view(slice, epoch, view.clone(), table, &self.filter);
            opening.map(move |outcome| holders.opened(slice, outcome))
        };
        try_join_mostly_ready(slices.iter().map(open)).await
    }

    /// A view of each of the task's slices.
    pub(crate) async fn views(
        &self,
        running: &Arc<RunningTask>,
    ) -> Result<Vec<TableView>, Failure> {
        let (scan, owned) = (self.clone(), running.clone());
        let opening = async move {
            scan.open_views(&owned.holders, &owned.task.view, &owned.task.slices).await
        };
        running.caller.node.pools.run_at_high_priority(opening).await
    }

    /// The parts of those views that may hold rows for this scan.
    pub(crate) fn parts_in(&self, views: &[TableView], running: &RunningTask) -> Parts {
        let parts = |(&(slice, _), view): (&_, &TableView)| {
            view.parts(&self.filter).into_iter().map(move |part| (slice, part))
        };
        running.task.slices.iter().zip(views).flat_map(parts).collect()
    }

    pub async fn parts(&self, running: &Arc<RunningTask>) -> Result<Parts, Failure> {
        Ok(self.parts_in(&self.views(running).await?, running))
    }
}

impl Operation for Scan {
    const NAME: &str = "Scan";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(Source::of_scan(self, &context)?.into_batches(schema))
    }
}

impl fmt::Display for Scan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((table, schema)) = &self.names else {
            return write!(formatter, "Scan {}", self.table.id);
        };
        let name = |position: usize| schema.field(position).name().as_str();
        let columns: Vec<_> = self.projection.iter().map(|&position| name(position)).collect();
        write!(formatter, "Scan {table} ({})", columns.join(", "))?;
        if let Some((view, _)) = &self.view {
            write!(formatter, " using {view}")?;
        }
        for (nth, condition) in self.filter.conditions.iter().enumerate() {
            let position = self.table.position_of(condition.column).ok_or(fmt::Error)?;
            let test = describe(&condition.test, self.table.columns[position].column_type);
            write!(
                formatter,
                " {} {} {test}",
                if nth == 0 { "where" } else { "and" },
                name(position)
            )?;
            if matches!(condition.test, Test::OneOf(_)) && self.indexed.contains(&condition.column)
            {
                formatter.write_str(" by index")?;
            }
        }
        Ok(())
    }
}

fn describe(test: &Test, column_type: ColumnType) -> String {
    let show = |value: &Value| {
        let array = array_of(column_type, [value]).ok();
        let text = array.and_then(|array| {
            datafusion::arrow::util::display::array_value_to_string(&array, 0).ok()
        });
        text.unwrap_or_else(|| format!("{value:?}"))
    };
    let bound = |bound: &Bound<Value>, sign: &str| match bound {
        Bound::Included(value) => Some(format!("{sign}= {}", show(value))),
        Bound::Excluded(value) => Some(format!("{sign} {}", show(value))),
        Bound::Unbounded => None,
    };
    match test {
        Test::OneOf(values) if values.len() == 1 => format!("= {}", show(&values[0])),
        Test::OneOf(values) if values.len() > 8 => format!("in ({} values)", values.len()),
        Test::OneOf(values) => {
            format!("in ({})", values.iter().map(show).collect::<Vec<_>>().join(", "))
        }
        Test::Between(low, high) => [bound(low, ">"), bound(high, "<")]
            .into_iter()
            .flatten()
            .collect::<Vec<_>>()
            .join(" and "),
    }
}
