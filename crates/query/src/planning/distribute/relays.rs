//! Small inputs that the gateway computes while planning, and sends out inside the next fragment's plan.
//!
//! One that only filters and projects a table is [kept](crate::running::Kept) for later queries. In a wide system, a
//! query that reads nothing but small tables is answered from kept copies of them, and wakes no worker.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use datafusion::common::Result;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::work_table::WorkTableExec;
use futures::TryStreamExt;
use understudy_rows::Filter;

use super::Distributor;
use super::placement::{Place, Placed};
use crate::operators::{Codec, Load, Operation, Picked, Plan, Premise, Relayed, Scan, nodes_of};
use crate::planning::estimate::Estimate;
use crate::planning::lineage::{is_steady, scanned_row_by_row};
use crate::running::Relay;
use crate::transport::{Parcel, compact, encode_batches};

/// The most that a relay is expected to carry to all tasks together.
const RELAY_TOTAL_BYTES: f64 = (256 << 20) as f64;

/// A wide system's workers keep rows that the gateway keeps, so those may be this many times as large as others.
const PARCEL_ALLOWANCE: f64 = 4.0;

/// A relay that turns out this many times as large as any is expected to be is abandoned.
const RELAY_OVERRUN: f64 = 4.0;

/// The gateway alone gets through this many rows in less time than it takes to ask every worker of a wide system.
const SMALL_TABLE_ROWS: f64 = 50e3;

/// A relay, and its rows.
pub(super) type Fetched = (Placed, RecordBatch);

impl Distributor<'_> {
    /// The same rows on workers, unless they are at the gateway and too many to send.
    pub(super) async fn spread(&self, placed: &Placed) -> Result<Option<Placed>> {
        if placed.is_on_workers() {
            return Ok(Some(placed.clone()));
        }
        Ok(self.relay(placed, true).await?.map(|(relayed, _)| relayed))
    }

    /// False also if its scans name their slices, since they then wake few workers anyway.
    pub(super) fn reads_only_small_tables(&self, plan: &Plan) -> bool {
        let Some(kept) = self.attempt.kept().filter(|_| self.attempt.is_wide()) else { return false };
        let (layout, scans) = (self.attempt.layout(), || nodes_of(plan).filter_map(Scan::of));
        let is_small = |scan: &Scan| {
            let rows = self.estimator.table_rows(scan.table.id);
            let whole = Estimate { rows, domains: Vec::new() }.bytes(&scan.table.schema());
            rows <= SMALL_TABLE_ROWS
                && whole < self.attempt.tuning().relay_bytes
                && kept.is_calm(scan.table.id)
        };
        let is_everywhere =
            |scan: &Scan| layout.slices_for_filter(&scan.table, &scan.filter).len() == layout.slices().len();
        scans().all(is_small) && scans().any(is_everywhere)
    }

    /// The whole table is kept, so that it serves whatever is asked of it next.
    pub(super) async fn scan_at_home(&self, node: &Plan, scan: &Scan) -> Result<Option<Placed>> {
        if !self.stays_home {
            return Ok(None);
        }
        let projection = (0..scan.table.columns.len()).collect();
        let whole = Scan { projection, filter: Filter::default(), ..scan.clone() };
        let placed = self.scan(&whole.clone().plan(scan.table.schema(), Vec::new()), &whole);
        let picked = |(relayed, _): Fetched| Picked(scan.clone()).plan(node.schema(), vec![relayed.plan]);
        Ok(self.relay(&placed, false).await?.map(picked).map(Placed::at_gateway))
    }

    /// Whether workers would keep these rows, so that relaying them again sends nothing.
    pub(super) fn goes_as_parcel(&self, placed: &Placed) -> bool {
        self.attempt.is_wide()
            && scanned_row_by_row(&placed.plan).is_some()
            && nodes_of(&placed.plan).all(is_steady)
    }

    /// The most of these rows that may be relayed.
    pub(super) fn relay_bytes(&self, placed: &Placed) -> f64 {
        if self.goes_as_parcel(placed) {
            return self.attempt.tuning().relay_bytes * PARCEL_ALLOWANCE;
        }
        self.inline_bytes()
    }

    /// The most that may go to every task inside its plan.
    pub(super) fn inline_bytes(&self) -> f64 {
        self.attempt.tuning().relay_bytes.min(RELAY_TOTAL_BYTES / self.estimator.workers as f64)
    }

    /// The scan on which alone these rows depend, if they are worth keeping.
    pub(super) fn keepable<'p>(&self, placed: &'p Placed) -> Option<&'p Scan> {
        let scan = scanned_row_by_row(&placed.plan).filter(|_| nodes_of(&placed.plan).all(is_steady))?;
        self.attempt.kept().is_some_and(|kept| kept.is_calm(scan.table.id)).then_some(scan)
    }

    /// Finds the rows now. Gives up if they are too many, or if they differ with each step of a recursive query.
    pub(super) async fn relay(&self, placed: &Placed, once: bool) -> Result<Option<Fetched>> {
        let source = self.gather(placed.clone(), None).plan;
        if nodes_of(&source).any(|node| node.is::<WorkTableExec>()) {
            return Ok(None);
        }
        let relay = match self.keepable(placed).filter(|_| self.attempt.executes()) {
            Some(scan) => self.kept_or_computed(scan, placed, &source).await?,
            None => self.compute(placed, &source).await?,
        };
        let Some(relay) = relay else { return Ok(None) };
        let (schema, rows) = (source.schema(), relay.rows.num_rows() as f64);
        let is_worth_keeping = relay.parcel.encoded().len() > self.attempt.tuning().least_parcel_bytes;
        let load = match self.goes_as_parcel(placed) && is_worth_keeping {
            true => Load::Parcel(relay.parcel.name, Some(relay.parcel.clone())),
            false => Load::Inline(relay.parcel.encoded().clone()),
        };
        let relayed = Relayed { load, once, source: Some(source) };
        let plan = relayed.plan(schema, Vec::new());
        Ok(Some((Placed { plan, place: Place::Workers(None), rows }, relay.rows.clone())))
    }

    async fn kept_or_computed(
        &self,
        scan: &Scan,
        placed: &Placed,
        source: &Plan,
    ) -> Result<Option<Arc<Relay>>> {
        let fingerprint = Codec::fingerprint(&placed.plan)?;
        if let Some(relay) = self.attempt.assume_kept(fingerprint) {
            return Ok(Some(relay));
        }
        let relay = self.compute(placed, source).await?;
        if let Some((kept, relay)) = self.attempt.kept().zip(relay.clone()) {
            let (table, filter) = (scan.table.clone(), scan.filter.clone());
            kept.keep(fingerprint, relay, Premise { table, filter, since: self.attempt.snapshot() });
        }
        Ok(relay)
    }

    async fn compute(&self, placed: &Placed, source: &Plan) -> Result<Option<Arc<Relay>>> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        // A join keeps what it has seen, and this plan may have to run again.
        let mut computing = self.attempt.execute(&reset_plan_states(source.clone())?).await?;
        while let Some(batch) = computing.try_next().await? {
            let sizes = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
            bytes += batch.num_rows() + sizes.sum::<Result<usize, _>>()?;
            if bytes as f64 > self.relay_bytes(placed) * RELAY_OVERRUN {
                return Ok(None);
            }
            batches.push(batch);
        }
        let rows = concat_batches(&source.schema(), &batches)?;
        let rows = compact(&if self.goes_as_parcel(placed) { in_order(rows) } else { rows })?;
        Ok(Some(Arc::new(Relay { parcel: Parcel::new(encode_batches([&rows])?), rows })))
    }
}

/// In one order if they can be sorted, so that every gateway makes the same parcel of the same rows.
fn in_order(rows: RecordBatch) -> RecordBatch {
    let columns: Vec<_> =
        rows.columns().iter().map(|values| SortColumn { values: values.clone(), options: None }).collect();
    lexsort_to_indices(&columns, None).and_then(|order| take_record_batch(&rows, &order)).unwrap_or(rows)
}
