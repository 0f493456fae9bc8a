//! Gateway broadcasts: small inputs that the gateway computes while planning, and sends to every
//! task.
//!
//! An *inline* broadcast travels inside the fragment's plan. Unless it is tiny, a table goes as a
//! *cached* broadcast instead, which workers keep, so that only its hash travels.
//!
//! An input that only filters and projects a table also goes into the [table
//! cache](crate::planning::TableCache).

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::{
    SortColumn, concat_batches, lexsort_to_indices, take_record_batch,
};
use datafusion::common::Result;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::TryStreamExt;
use understudy_operators::{
    GatewayBroadcast, LastRound, Operation, Outline, Payload, Plan, Scan, nodes_of,
};
use understudy_values::held_bytes;

use super::placement::{Place, Placed};
use super::{Distributor, Fetch};
use crate::planning::dimensions::MAX_ROWS_TO_CACHE_LOOKUPS;
use crate::planning::lineage::{is_deterministic, scanned_row_by_row};
use crate::planning::{BroadcastRows, CacheDependency};

/// The most that a gateway broadcast is expected to carry to all tasks together.
const MAX_TOTAL_INLINE_BYTES: f64 = (256 << 20) as f64;

/// With fewer workers than this, an inline broadcast may be larger in proportion.
const WORKERS_AT_MIN_INLINE: usize = 128;

/// A broadcast is abandoned if its rows turn out this many times as large as the planner allows.
const MAX_OVERRUN: f64 = 4.0;

/// The operator that gives a broadcast's rows to a task, and those rows.
pub(super) type Fetched = (Placed, RecordBatch);

impl Distributor<'_> {
    /// The same rows on workers, unless they are at the gateway and too many to send.
    pub(super) async fn move_to_workers(&self, placed: &Placed) -> Result<Option<Placed>> {
        if placed.is_on_workers() {
            return Ok(Some(placed.clone()));
        }
        Ok(self
            .broadcast_from_gateway(placed, true)
            .await?
            .map(|(broadcast_input, _)| broadcast_input))
    }

    /// Whether workers would keep these rows, so that broadcasting them again sends nothing.
    pub(super) fn is_cached_by_workers(&self, placed: &Placed) -> bool {
        scanned_row_by_row(&placed.plan).is_some() && nodes_of(&placed.plan).all(is_deterministic)
    }

    /// The most of these rows that may be broadcast.
    pub(super) fn gateway_broadcast_bytes(&self, placed: &Placed) -> f64 {
        if self.is_cached_by_workers(placed) {
            return self.context.tuning.cached_broadcast_bytes(self.estimator.workers);
        }
        self.inline_bytes()
    }

    /// The most that may go to every task inside its plan.
    pub(super) fn inline_bytes(&self) -> f64 {
        self.context
            .tuning
            .gateway_broadcast_bytes
            .min(MAX_TOTAL_INLINE_BYTES / self.estimator.workers as f64)
    }

    /// The one scan that these rows come from, if they may go into the table cache.
    pub(super) fn cacheable_scan<'p>(&self, placed: &'p Placed) -> Option<&'p Scan> {
        let scan = scanned_row_by_row(&placed.plan)
            .filter(|_| nodes_of(&placed.plan).all(is_deterministic))?;
        self.context
            .table_cache
            .as_deref()
            .is_some_and(|table_cache| table_cache.is_unchanged(scan.table.id))
            .then_some(scan)
    }

    /// Computes the rows now, or finds them in the cache. Gives `None` if they are too many, or if
    /// they differ with each step of a recursive query. With `once`, only one task produces them.
    pub(super) async fn broadcast_from_gateway(
        &self,
        placed: &Placed,
        once: bool,
    ) -> Result<Option<Fetched>> {
        // A lookup by key in a large table is seldom repeated, and would only push other rows out.
        let is_lookup = |scan: &Scan| {
            self.estimator.table_rows(scan.table.id) > MAX_ROWS_TO_CACHE_LOOKUPS
                && self.context.layout.slices_for_filter(&scan.table, &scan.filter).len() == 1
                && self.estimator.dimension_bytes(&placed.plan).is_none()
        };
        let is_cacheable = self.cacheable_scan(placed).is_some_and(|scan| !is_lookup(scan))
            && self.context.executes;
        let outline = is_cacheable.then(|| Outline::of(&placed.plan)).transpose()?;
        self.fetch_rows(placed, once, outline, false).await
    }

    /// As [`broadcast_from_gateway`](Self::broadcast_from_gateway). The table cache is used only if
    /// the plan's `outline` is given. `recurs` says that later runs will want the same rows.
    pub(super) async fn fetch_rows(
        &self,
        placed: &Placed,
        once: bool,
        outline: Option<Outline>,
        recurs: bool,
    ) -> Result<Option<Fetched>> {
        let source = self.gather(placed.clone(), None).plan;
        if self.is_oversized(placed) || nodes_of(&source).any(|it| LastRound::of(it).is_some()) {
            return Ok(None);
        }
        let fetched = match self.cacheable_scan(placed).zip(outline) {
            Some(scan) => self.cached_or_computed(scan, placed, &source).await?,
            None => self.compute(placed, &source).await?,
        };
        let Some(fetched) = fetched else { return Ok(None) };
        let (schema, rows) = (source.schema(), fetched.rows.num_rows() as f64);
        let max_inline = self.context.tuning.min_cached_broadcast_bytes
            * if recurs { 1 } else { WORKERS_AT_MIN_INLINE.div_ceil(self.estimator.workers) };
        let is_worth_caching = fetched.broadcast.encoded().len() > max_inline;
        let payload = match self.is_cached_by_workers(placed) && is_worth_caching {
            true => Payload::Cached(fetched.broadcast.name, Some(fetched.broadcast.clone())),
            false => Payload::Inline(fetched.broadcast.name, fetched.broadcast.encoded().clone()),
        };
        let number = self.context.note_fetch(Fetch { source: placed.clone(), once, outline, rows });
        let broadcast_input = GatewayBroadcast {
            payload,
            once,
            lookup_keys: fetched.lookup_keys.clone(),
            rows: Some(fetched.rows.clone()),
            number,
            source: Some(source),
        };
        let plan = broadcast_input.plan(schema, Vec::new());
        Ok(Some((Placed { plan, place: Place::Workers(None), rows }, fetched.rows.clone())))
    }

    async fn cached_or_computed(
        &self,
        (scan, outline): (&Scan, Outline),
        placed: &Placed,
        source: &Plan,
    ) -> Result<Option<Arc<BroadcastRows>>> {
        let fingerprint = outline.fingerprint(scan);
        let table_cache = self.context.table_cache.as_deref().expect("the scan is cacheable");
        if let Some((fetched, _)) = table_cache.get(fingerprint, self.context.snapshot).await {
            return Ok(Some(fetched));
        }
        let fetched = self.compute(placed, source).await?;
        if let Some(fetched) = fetched.clone() {
            let dependency = CacheDependency { table: scan.table.id, since: self.context.snapshot };
            table_cache.insert(fingerprint, fetched, dependency);
        }
        Ok(fetched)
    }

    async fn compute(&self, placed: &Placed, source: &Plan) -> Result<Option<Arc<BroadcastRows>>> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let of_dimension = self.estimator.dimension_bytes(&placed.plan).unwrap_or(0.0);
        let max_bytes = self.gateway_broadcast_bytes(placed).max(of_dimension) * MAX_OVERRUN;
        // A join keeps what it has seen, and this plan may have to run again.
        let mut computing = self.executor.fetch(&reset_plan_states(source.clone())?).await?;
        while let Some(batch) = computing.try_next().await? {
            let sizes = batch.columns().iter().map(|column| held_bytes(column));
            bytes += batch.num_rows() + sizes.sum::<usize>();
            batches.push(batch);
            if bytes as f64 > max_bytes {
                self.note_oversized(placed, batches.iter().map(RecordBatch::num_rows).sum());
                return Ok(None);
            }
        }
        let rows = concat_batches(&source.schema(), &batches)?;
        let is_sorted = rows.num_rows() > 1 && self.is_cached_by_workers(placed);
        BroadcastRows::new(&if is_sorted { in_order(rows) } else { rows }).map(Some)
    }
}

/// In one order if they can be sorted, so that every gateway makes the same broadcast of the same
/// rows.
fn in_order(rows: RecordBatch) -> RecordBatch {
    let columns: Vec<_> = rows
        .columns()
        .iter()
        .map(|values| SortColumn { values: values.clone(), options: None })
        .collect();
    lexsort_to_indices(&columns, None)
        .and_then(|order| take_record_batch(&rows, &order))
        .unwrap_or(rows)
}
