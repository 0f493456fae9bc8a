//! Dimension tables: small tables, such as the products, that joins only look up.
//!
//! The premise is that such a table is joined again and again, and seldom changes. The gateway
//! then keeps its rows, and the workers keep its broadcast and their index of it. A join that looks
//! it up moves nothing, hashes nothing and needs no second round. That is cheaper than any other
//! plan however few rows the other side has, so it is chosen without comparing estimates.
//!
//! A table qualifies only if all three caches have room for it, and if the rows that the query
//! wants of it do not depend on values that seldom recur.

use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_budget::plan::queries::{BROADCASTS, HASH_TABLES, SMALL_TABLES};
use understudy_budget::plan::worker::QUERIES;
use understudy_host::miniature::scaled;
use understudy_operators::{
    MAX_HASH_TABLE_SHARE, Operation, Plan, Scan, max_label_slots, nodes_of,
};
use understudy_placement::Layout;
use understudy_rows::{ColumnType, Condition, TableId, Test};
use understudy_values::VIEW_BYTES;

use super::estimate::Estimator;
use super::lineage::{Join, as_column, is_repeatable, origin};
use super::{PlanContext, TableCache};

/// Each value of a condition gets a broadcast of its own, so its column must have few.
const MAX_VARIANTS: f64 = 64.0;

/// One table may take this fraction of a cache, which leaves room for others.
const CACHE_SHARE: usize = 2;

/// A lookup by key is not worth fetching a larger table than this: a second round, which visits a
/// worker for each row, costs it little.
pub(super) const MAX_ROWS_TO_CACHE_LOOKUPS: f64 = 50e3;
const MAX_ROWS_OF_LOOKUP: f64 = 1024.0;

/// A text of up to this many bytes lies within its view.
const MAX_INLINE_BYTES: f64 = 12.0;

/// What the nodes can keep of a dimension table.
pub(super) struct Room {
    table_cache: Arc<TableCache>,
    layout: Arc<Layout>,
    bytes: f64,
    /// The limit for one that needs a hash table, because an array cannot index its keys.
    hashed_bytes: f64,
}

impl Estimator {
    /// Lets the plan count on dimension tables being kept, by the context's gateway and by workers
    /// that each have so much memory. That is wrong for a write, whose joins keep no index.
    pub fn with_dimensions(mut self, context: &PlanContext, worker_bytes: usize) -> Estimator {
        let (worker, gateway) = (QUERIES.of(worker_bytes), context.environment.memory_bytes());
        // The table cache has the rows both as arrays and encoded.
        let cached = BROADCASTS.of(worker).min(SMALL_TABLES.of(gateway) / 2) / CACHE_SHARE;
        let bytes = context.tuning.max_cached_broadcast_bytes().min(cached as f64);
        let hashed = HASH_TABLES.of(worker.min(gateway)) / MAX_HASH_TABLE_SHARE / CACHE_SHARE;
        let table_cache = context.table_cache.clone().filter(|_| !context.spills_joins);
        self.room = table_cache.map(|table_cache| Room {
            table_cache,
            layout: context.layout.clone(),
            bytes,
            hashed_bytes: bytes.min(hashed as f64),
        });
        self
    }

    /// Whether a join is likely to get this table's rows from the gateway.
    pub(super) fn is_broadcast(&self, table: TableId) -> bool {
        self.table_rows(table) <= MAX_ROWS_TO_CACHE_LOOKUPS
            || self.room.as_ref().is_some_and(|room| room.table_cache.is_unchanged(table))
    }

    /// The size of the plan's rows, if they are those of a dimension table.
    pub(super) fn dimension_bytes(&self, plan: &Plan) -> Option<f64> {
        let (room, (node, scan)) = (self.room.as_ref()?, columns_of_scan(plan)?);
        let size = self.size(scan.table.id).filter(|_| scan.groups.is_none())?;
        let recurs = |condition: &Condition| {
            matches!(&condition.test, Test::OneOf(values) if values.len() == 1)
                && self.distinct(scan.table.id, condition.column) <= MAX_VARIANTS
        };
        let width = |&position: &usize| {
            let column = &scan.table.columns[position];
            let text = size.columns.get(&column.id).map_or(0.0, |it| it.heap_bytes);
            let fixed = column.column_type.arrow().primitive_width().unwrap_or(VIEW_BYTES);
            fixed as f64 + if text > MAX_INLINE_BYTES { text } else { 0.0 }
        };
        let bytes = self.of(node).rows * scan.projection.iter().map(width).sum::<f64>();
        let is_kept = bytes < room.bytes
            && scan.filter.conditions.iter().all(recurs)
            && room.table_cache.is_unchanged(scan.table.id);
        is_kept.then_some(bytes)
    }

    /// Whether this side is a dimension table whose index would be kept, were it the left side.
    pub(super) fn can_look_up(&self, join: &Join, side: usize) -> bool {
        let probes = !join.on.is_empty() && join.filter.is_none() && !join.null_aware;
        let Some(room) = self.room.as_ref().filter(|_| probes && !join.preserves(side)) else {
            return false;
        };
        self.dimension_bytes(join.sides[side])
            .is_some_and(|bytes| bytes <= room.hashed_bytes || self.can_label(join, side))
    }

    /// Whether an array could index this side, were it broadcast. This is only a forecast: the
    /// gateway checks the rows themselves.
    pub(super) fn can_label(&self, join: &Join, side: usize) -> bool {
        use ColumnType::{Date, Int16, Int32, Int64};
        use JoinType::{Inner, LeftSemi, RightSemi};
        let has_close_keys = || {
            let (node, scan) = columns_of_scan(join.sides[side])?;
            let (mut plan, mut column) = (join.sides[side], join.key_columns(side)[0]?);
            while Scan::of(plan).is_none() {
                (column, plan) = (origin(plan, column)?.1, plan.children()[0]);
            }
            let position = scan.projection[column];
            let key = &scan.table.columns[position];
            let (least, greatest) = self.size(scan.table.id)?.columns.get(&key.id)?.range?;
            Some(
                scan.table.key == [position]
                    && matches!(key.column_type, Int16 | Int32 | Int64 | Date)
                    && greatest - least < max_label_slots(self.of(node).rows as usize) as f64,
            )
        };
        matches!(join.on, [(left, right)] if left.is::<Column>() && right.is::<Column>())
            && matches!(join.kind, Inner | LeftSemi | RightSemi)
            && join.nulls_differ
            && join.filter.is_none()
            && has_close_keys() == Some(true)
    }

    /// The side that should be the left one, if the other streams the rows of a larger table.
    pub(super) fn side_to_look_up(&self, join: &Join) -> Option<usize> {
        let room = self.room.as_ref()?;
        (0..2).filter(|&side| self.can_look_up(join, side)).find(|&side| {
            let (facts, dimension) = (join.sides[1 - side], columns_of_scan(join.sides[side]));
            let rows = dimension.map_or(0.0, |(_, scan)| self.table_rows(scan.table.id));
            let is_by_key = |node: &Plan, scan: &Scan| {
                rows > scaled(MAX_ROWS_TO_CACHE_LOOKUPS)
                    && self.of(node).rows <= MAX_ROWS_OF_LOOKUP
                    && room.layout.slices_for_filter(&scan.table, &scan.filter).len() <= 1
            };
            let is_larger = |node: &Plan| {
                Scan::of(node).is_some_and(|scan| {
                    self.table_rows(scan.table.id) > rows && !is_by_key(node, scan)
                })
            };
            is_repeatable(facts) && nodes_of(facts).any(is_larger)
        })
    }
}

/// The scan and its node, if the plan only picks among its columns.
fn columns_of_scan(plan: &Plan) -> Option<(&Plan, &Scan)> {
    let Some(projection) = plan.downcast_ref::<ProjectionExec>() else {
        return Some((plan, Scan::of(plan)?));
    };
    let picks =
        projection.expr().iter().all(|it| as_column(&it.expr, projection.input()).is_some());
    columns_of_scan(projection.input()).filter(|_| picks)
}
