//! A top-N's share in its scan.
//!
//! The sort itself stays as it is. Beneath it, [`Best`] keeps the keys of the N best rows that it
//! has passed on, and drops any row that is no better than all of them. It does so before the row's
//! other columns are decoded. The last of those keys is also the scan's
//! [threshold](super::ranking), even through joins. That is right because N rows that are at least
//! as good have already gone to the sort.

use std::collections::BinaryHeap;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use understudy_dispatch::{Batches, Failure};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_rows::value_at;
use understudy_storage::Chosen;
use understudy_values::{held_bytes, reserve};

use super::parallel::scan_beneath;
use super::queue::Shared;
use super::ranking::{Rank, Ranking, is_ranked};
use super::rows::{Rows, can_compute};
use super::source::Source;
use crate::physical::bounds::kept_values::keeps_little;
use crate::physical::{Operation, Plan, Scan, effects_within};

/// A longer top-N drops too few rows to repay a second heap.
const MAX_LIMIT: usize = 16 << 10;
/// Past this the keys are no longer replaced, so the threshold stays where it is.
const MAX_KEY_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct Best {
    order: LexOrdering,
    limit: usize,
    scan: Plan,
    ranking: Arc<Ranking>,
}

/// The keys of the best rows that any thread has passed on.
#[derive(Default)]
pub(super) struct Leaders {
    /// Present if a top-N reads the scan, and is ordered first by one of its columns.
    pub ranking: Option<Arc<Ranking>>,
    /// The ranks of the last of the rows, once there are enough.
    pub threshold: Option<Arc<[Rank]>>,
    /// Each row's keys in Arrow's row format, and its ranks.
    heap: BinaryHeap<(Vec<u8>, Arc<[Rank]>)>,
    key_bytes: usize,
}

impl Best {
    /// The node to put between `plan` and its input, if `plan` is a top-N of a pipeline.
    pub fn beneath(plan: &Plan) -> Option<Best> {
        let sort = plan.downcast_ref::<SortExec>()?;
        let limit = sort.fetch().filter(|limit| (1..=scaled(MAX_LIMIT)).contains(limit))?;
        let (input, order) = (sort.input(), sort.expr().clone());
        let (scan, schema) = (scan_beneath(input)?.clone(), input.schema());
        let keys = Vec::from_iter(order.iter().map(|key| key.expr.clone()));
        if !keys.iter().all(|key| can_compute(key, &schema))
            || !keeps_little(keys, &schema)
            || effects_within([input]).acts
        {
            return None;
        }
        let stored = |key: &PhysicalSortExpr| {
            let column = scanned_as(input, key.expr.downcast_ref::<Column>()?.index())?;
            is_ranked(scan.schema().field(column).data_type()).then_some((column, key.options))
        };
        let keys = Vec::from_iter(order.iter().map_while(stored));
        let ranking = Arc::new(Ranking { is_complete: keys.len() == order.len(), keys });
        Some(Best { order, limit, scan, ranking })
    }

    /// Keeps the rows that are among the best so far.
    fn admit(&self, rows: &mut Rows, converter: &RowConverter, shared: &Shared) -> Result<()> {
        Shortcut::TopRowsInScan.note();
        let keys = self.order.iter().map(|key| rows.evaluate(&key.expr)?.into_array());
        let keys = keys.collect::<Result<Vec<_>>>()?;
        reserve(keys.iter().map(|key| held_bytes(key)).sum())?;
        let encoded = converter.convert_columns(&keys)?;
        let key_of = |&row: &u32| encoded.row(row as usize).data();
        let mut admitted = Vec::from_iter(0..rows.len() as u32);
        let last = shared.leaders.lock().last(self.limit).map(|(key, _)| key.clone());
        if let Some(last) = last {
            admitted.retain(|row| key_of(row) < &last[..]);
        }
        if admitted.len() > self.limit {
            admitted.select_nth_unstable_by_key(self.limit, |row| (key_of(row), *row));
            admitted.truncate(self.limit);
            admitted.sort_unstable();
        }
        let mut leaders = shared.leaders.lock();
        for row in &admitted {
            if leaders.key_bytes + key_of(row).len() > MAX_KEY_BYTES {
                break;
            }
            let ranks = self.ranking.keys.iter().zip(&keys).map(|(&(_, options), key)| {
                value_at(key, *row as usize).map(|value| Rank::of(value, options))
            });
            let ranks = ranks.collect::<Result<_, _>>().map_err(Failure::internal)?;
            leaders.push(key_of(row), ranks, self.limit);
        }
        drop(leaders);
        rows.retain(&Chosen::listed(admitted));
        Ok(())
    }
}

impl Leaders {
    fn last(&self, limit: usize) -> Option<&(Vec<u8>, Arc<[Rank]>)> {
        self.heap.peek().filter(|_| self.heap.len() == limit)
    }

    fn push(&mut self, key: &[u8], ranks: Arc<[Rank]>, limit: usize) {
        self.key_bytes += key.len();
        self.heap.push((key.to_vec(), ranks));
        if self.heap.len() > limit {
            self.key_bytes -= self.heap.pop().map_or(0, |(key, _)| key.len());
        }
        self.threshold = self.last(limit).map(|(_, ranks)| ranks.clone());
    }
}

/// Which of its scan's columns a column of a pipeline repeats, if any.
pub(crate) fn scanned_as(plan: &Plan, column: usize) -> Option<usize> {
    let projected = |projection: Option<&[usize]>| projection.map_or(column, |it| it[column]);
    let below = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        projection.expr()[column].expr.downcast_ref::<Column>()?.index()
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        projected(filter.projection().as_deref())
    } else if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
        let has_left = matches!(join.join_type(), JoinType::Inner | JoinType::Right);
        let left = if has_left { join.left().schema().fields().len() } else { 0 };
        let right = projected(join.projection.as_deref()).checked_sub(left);
        right.filter(|&it| it < join.right().schema().fields().len())?
    } else if Scan::of(plan).is_some() {
        return Some(column);
    } else {
        super::steps::keeps_columns(plan).then_some(column)?
    };
    scanned_as(plan.children().pop()?, below)
}

impl Operation for Best {
    const NAME: &str = "Best";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let shared = Shared::of(Scan::of(&self.scan).expect("it is a scan"), &context);
        shared.leaders.lock().ranking = Some(self.ranking.clone()).filter(|it| !it.keys.is_empty());
        let field = |key: &PhysicalSortExpr| {
            Ok(SortField::new_with_options(key.expr.data_type(&schema)?, key.options))
        };
        let converter = RowConverter::new(self.order.iter().map(field).collect::<Result<_>>()?)?;
        let mut source = Source::of(&inputs[0], context)?;
        source.then(Box::new(move |rows| self.admit(rows, &converter, &shared)));
        Ok(source.into_batches(schema))
    }
}

impl fmt::Display for Best {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
