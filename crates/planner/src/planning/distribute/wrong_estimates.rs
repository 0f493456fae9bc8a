//! What keeps a wrong estimate from bringing a large table to one node.
//!
//! The planner takes rows to be few in two ways, and checks both.
//!
//! - It has them fetched for a gateway broadcast, which is abandoned if they prove too many. They
//!   are then *oversized*. Their join counts them, and chooses its strategy again.
//! - It gathers them, with a limit. A gather that passes its limit ends the attempt, and the next
//!   one is planned [without trust](crate::planning::Tuning::distrustful) in any estimate. A
//!   broadcast between workers and a shuffle to a few of them have [such a limit
//!   too](crate::planning::Tuning::max_received).
//!
//! Rows that are at the gateway already, and too many to broadcast, are deposited there for workers
//! to fetch. So they need not draw a larger input to the gateway after them.

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::TryStreamExt;
use understudy_host::miniature::Shortcut;
use understudy_operators::{Fragment, Gather, Location, Operation, Plan, effects_within};

use super::Distributor;
use super::placement::{Place, Placed};
use crate::planning::aggregation::{aggregate, call, group_by};
use crate::planning::materialized::{can_run_first, scan_of_all};
use crate::planning::tuning::MAX_UNDERESTIMATE;

/// A deposited row is written, fetched and exchanged, where a gathered one is only sent.
const DEPOSIT_COST: f64 = 3.0;

/// Rows that cost this many exchanges to gather stay on their workers, however many are thought to
/// be at the gateway. That may be the wrong estimate.
const MAX_GATHERED_EXCHANGES: f64 = 8.0;

/// Rows whose gateway broadcast was abandoned.
#[derive(Clone)]
pub(in crate::planning) struct Oversized {
    plan: Plan,
    /// How many had come by then. It is taken by the join that goes on to count them.
    seen: Option<f64>,
}

impl Distributor<'_> {
    pub(super) fn note_oversized(&self, placed: &Placed, seen: usize) {
        let oversized = Oversized { plan: placed.plan.clone(), seen: Some(seen as f64) };
        self.context.notes.lock().oversized.push(oversized);
        self.context.note_dependence_on_rows();
    }

    pub(super) fn is_oversized(&self, placed: &Placed) -> bool {
        self.context.notes.lock().oversized.iter().any(|it| Plan::ptr_eq(&it.plan, &placed.plan))
    }

    /// If the rows of `node`, as `placed`, have proved oversized since this was last asked, it
    /// corrects their estimate and says so.
    pub(super) async fn recount(&self, node: &Plan, placed: &mut Placed) -> Result<bool> {
        let seen = (self.context.notes.lock().oversized.iter_mut())
            .find(|it| Plan::ptr_eq(&it.plan, &placed.plan))
            .and_then(|it| it.seen.take());
        let Some(seen) = seen else { return Ok(false) };
        Shortcut::RecountedSide.note();
        let rows = if !placed.is_on_workers() {
            // A deposit will count them.
            self.estimator.of(node).rows
        } else if effects_within([node]).is_observable() {
            self.estimator.rows_stored(node)
        } else {
            self.count(placed).await?
        };
        self.estimator.observe(node, rows.max(seen));
        placed.rows = placed.rows.max(rows);
        Ok(true)
    }

    async fn count(&self, placed: &Placed) -> Result<f64> {
        let count = call(count_udaf(), vec![lit(1_i64)], "count", &placed.plan)?;
        let total = aggregate(placed.plan.clone(), group_by(&[]), vec![(count, None)])?;
        let total = self.gather(placed.clone().under(total.children()[0])?, None).under(&total)?;
        let batches = self.executor.fetch(&reset_plan_states(total.plan)?).await?;
        let batches: Vec<RecordBatch> = batches.try_collect().await?;
        let counts =
            batches.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values());
        Ok(counts.sum::<i64>() as f64)
    }

    /// Gathers rows only because they are thought to be about so few.
    pub(super) fn gather_few(&self, placed: Placed, rows: f64) -> Placed {
        if !placed.is_on_workers() || !self.context.tuning.limits_rows {
            return self.gather(placed, None);
        }
        // Starting again loses what the workers have done, so the gateway first does as much.
        let limit = MAX_UNDERESTIMATE * rows.max(self.context.tuning.gather_rows)
            + placed.rows / self.estimator.workers as f64;
        let schema = placed.plan.schema();
        let fragment = Fragment { max_gathered: Some(limit as usize), ..self.close(placed) };
        Placed::at_gateway(Gather { fragment, order: None }.plan(schema, Vec::new()))
    }

    /// Whether so many bytes at the gateway should go to the workers, to meet so many there.
    pub(super) fn is_worth_depositing(&self, at_gateway: f64, on_workers: f64) -> bool {
        let exchange = self.context.tuning.exchange_bytes;
        self.context.tuning.distrusts_estimates
            || on_workers > DEPOSIT_COST * at_gateway + exchange
            || (exchange > 0.0 && on_workers > MAX_GATHERED_EXCHANGES * exchange)
    }

    /// Moves rows from the gateway to the workers of `readers`. The gateway keeps them in a file,
    /// from which tasks fetch a part each. If there prove to be none, they stay at the gateway,
    /// since a fragment must visit some slice.
    pub(super) async fn deposit(&self, rows: &Plan, readers: &Placed) -> Result<Placed> {
        assert!(can_run_first(rows));
        let Distributor { estimator, context, executor, .. } = *self;
        let batches = executor.fetch(&reset_plan_states(rows.clone())?).await?;
        let readers = self.close(readers.clone());
        let (location, count) =
            Location::deposit(&context.environment.node, batches, &readers).await?;
        context.notes.lock().deposits.push(location.clone());
        context.note_materialization(rows.clone());
        let number = estimator.note_materialized(rows, context.executes.then_some(count));
        let plan = scan_of_all(number, location, rows.schema());
        if context.executes && count == 0 {
            return Ok(Placed::at_gateway(plan));
        }
        Ok(Placed { rows: estimator.of(&plan).rows, plan, place: Place::Workers(None) })
    }
}
